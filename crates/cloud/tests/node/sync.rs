//! Polls, downloads, and what the status makes of them.

mod defer;
pub mod hold;
mod steady;
mod store_calls;
mod streams;
mod undo;

use axum::body::Body;
use cellsync_cloud::Tuning;
use cellsync_protocol::v2::{Health, Poll};
use cellsync_protocol::{
    Digest, Next, Pick, Resource, Route, Step, Table, open, records_name, routes, seal,
};
use serde_json::json;

use crate::rig::*;

/// Callers share a read only if it takes some time.
const STORE_LATENCY: std::time::Duration = std::time::Duration::from_millis(20);

/// How many reads of the store a node has made.
async fn reads(node: &Member) -> f64 {
    node.metric(r#"cellsync_store_call_seconds_count{kind="get"}"#).await
}

/// The step that a device is told to take from `poll`, which is then moved on as if it had.
pub async fn step(tablet: &Tablet, node: &Member, poll: &mut Poll) -> Step {
    let Next::Step(step) = tablet.poll(node, poll).await.unwrap().next else { panic!("no step") };
    (poll.holds, poll.receipts_through) = (Some(step.target.held()), step.target.version);
    step
}

#[tokio::test(start_paused = true)]
async fn a_stale_or_new_node_never_says_that_a_device_is_in_step() {
    let cluster = Cluster::new(Tuning::tiny());
    let (stale, writer) = (cluster.start_idle().await, cluster.start_idle().await);
    let (tablet, mut poll) = (Tablet::enroll(&stale, "t", "north").await, Poll::default());
    assert_eq!(step(&tablet, &stale, &mut poll).await.target.version, 0);
    assert_eq!(tablet.poll(&stale, &poll).await.unwrap().next, Next::InStep);

    for n in 0..30 {
        writer.upsert("north", &[&n.to_string()]).await;
    }
    for node in [stale, cluster.start_idle().await] {
        let reply = tablet.poll(&node, &poll).await.unwrap();
        assert!(reply.head == 30 && matches!(reply.next, Next::Step(_)), "{reply:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_pack_resumes_at_any_byte_and_can_be_cached() {
    let node = Cluster::lone().await;
    node.upsert("north", &["a"]).await;
    let (tablet, mut poll) = (Tablet::enroll(&node, "t", "north").await, Poll::default());
    step(&tablet, &node, &mut poll).await;
    node.upsert("north", &["b"]).await;
    let Route::Pack { digest, bytes } = step(&tablet, &node, &mut poll).await.route else {
        panic!()
    };

    let device = node.with_key(&tablet.token);
    let get = async |header: &str, value: String| {
        let request = device.request(&format!("GET {}", routes::pack("north", digest)));
        device.send(request.header(header, value).body(Body::empty()).unwrap()).await
    };
    let whole = get("accept", "*/*".into()).await;
    assert_eq!(Digest::of(whole.body()), digest);
    assert!(whole.headers()["cache-control"].to_str().unwrap().contains("no-cache"));
    for offset in 0..bytes as usize {
        let part = get("range", format!("bytes={offset}-")).await;
        assert_eq!((part.status().as_u16(), &part.body()[..]), (206, &whole.body()[offset..]));
    }
    assert_eq!(get("range", "bytes=2-4".into()).await.body(), &whole.body()[2..5]);
    assert_eq!(get("range", format!("bytes={bytes}-")).await.status(), 416);
    assert_eq!(get("if-none-match", format!("\"{digest}\"")).await.status(), 304);
    assert_eq!(get("range", format!("bytes=-{}", bytes + 1)).await.body(), whole.body());
    let unknown = format!("GET {}", routes::pack("north", Digest::default()));
    assert_eq!(device.send_bytes(&unknown, ()).await.status(), 410);
    // A proxy has to ask each time, so its copy is no use to a tablet that was revoked.
    node.ok("DELETE /v1/devices/t", serde_json::Value::Null).await;
    assert_eq!(get("if-none-match", format!("\"{digest}\"")).await.status(), 401);
}

#[tokio::test(start_paused = true)]
async fn records_are_served_only_under_their_own_name() {
    let node = Cluster::lone().await;
    node.upsert("north", &["a"]).await;
    let device = node.with_key(&Tablet::enroll(&node, "t", "north").await.token);
    node.region("north").await;
    node.upsert("north", &["b"]).await;
    node.region("north").await;
    let fetch = async |resource: &Resource| {
        device
            .send_bytes(&format!("POST {}", routes::fetch("north", 0)), seal(resource))
            .await
            .into_body()
    };
    let table: Table = open(&fetch(&Resource::Table { version: 1 }).await).unwrap();
    let picks = vec![Pick { cell: 0, positions: vec![0..1; 1] }];
    let line = format!("GET {}", routes::records("north", records_name(&table.cells, &picks)));
    for (version, status) in [(1, 200), (2, 410)] {
        let resource = Resource::Records { version, picks: picks.clone() };
        let request = device.request(&line).header(routes::RESOURCE_HEADER, resource.to_header());
        let answer = device.send(request.body(Body::empty()).unwrap()).await;
        assert_eq!(answer.status(), status);
        assert_eq!(*answer.body() == fetch(&resource).await, status == 200);
    }
}

#[tokio::test(start_paused = true)]
async fn a_shift_change_reads_the_store_seldom_even_on_a_node_that_has_just_taken_over() {
    const TABLETS: usize = 130;
    let cluster = Cluster::new(Tuning::default());
    let (first, mut fleet) = (cluster.start_idle().await, Vec::new());
    for number in 0..TABLETS {
        first.upsert("north", &[&number.to_string()]).await;
        let (tablet, mut poll) =
            (Tablet::enroll(&first, &format!("t{number}"), "north").await, Poll::default());
        tablet.capture(&first, 1).await;
        step(&tablet, &first, &mut poll).await;
        fleet.push((tablet, poll));
    }
    first.ok("POST /v1/retrain", json!(null)).await;
    first.upsert("north", &["last"]).await;
    first.region("north").await;

    let node = &cluster.start_idle().await;
    *node.link.read_delay.lock() = STORE_LATENCY;
    let before = reads(node).await;
    let catch_up = async |(tablet, mut poll): (Tablet, Poll)| {
        while let Next::Step(step) = tablet.poll(node, &poll).await.unwrap().next {
            let Route::Pack { digest, .. } = step.route else { panic!("{step:?}") };
            let line = format!("GET {}", routes::pack("north", digest));
            assert_eq!(node.with_key(&tablet.token).send_bytes(&line, ()).await.status(), 200);
            (poll.holds, poll.receipts_through) = (Some(step.target.held()), step.target.version);
        }
    };
    futures::future::join_all(fleet.into_iter().map(catch_up)).await;
    let reads = reads(node).await - before;
    assert!(reads < TABLETS as f64, "{reads} reads");
}

#[tokio::test(start_paused = true)]
async fn a_token_reads_only_its_own_regions() {
    let node = Cluster::lone().await;
    node.upsert("north", &["a"]).await;
    let tablet = Tablet::enroll(&node, "t", "north").await;
    step(&tablet, &node, &mut Poll::default()).await;
    let (device, fetch) =
        (node.with_key(&tablet.token), format!("POST {}", routes::fetch("north", 0)));
    let table = seal(&Resource::Table { version: 1 });
    assert_eq!(device.send_bytes(&fetch, table.clone()).await.status(), 200);

    node.hold("south").await;
    node.ok("PUT /v1/devices/t", json!({"regions": ["south"]})).await;
    // It has the old region until it holds the new one.
    let (moved, mut poll) = (Tablet { region: "south".into(), ..tablet.clone() }, Poll::default());
    step(&moved, &node, &mut poll).await;
    moved.poll(&node, &poll).await.unwrap();
    let reply = tablet.poll(&node, &Poll::default()).await.unwrap();
    assert_eq!((reply.next, reply.standing.regions), (Next::Unassigned, vec!["south".into()]));
    assert_eq!(device.send_bytes(&fetch, table).await.status(), 403);
    assert_eq!(device.send_bytes("GET /v1/regions/south", ()).await.status(), 401);
}

#[tokio::test(start_paused = true)]
async fn every_node_shows_what_devices_told_any_other() {
    let cluster = Cluster::new(Tuning::default());
    let (polled, asked) = (cluster.start().await, cluster.start_idle().await);
    let well = Health { free_bytes: 1 << 30, ..Health::default() };
    let cases = [
        ("behind", Health { pending: 3, ..well.clone() }),
        ("failing", Health { last_error: Some("é".repeat(500)), ..well.clone() }),
        ("in_step", well.clone()),
        ("short_of_space", Health { free_bytes: 1 << 20, ..well.clone() }),
    ];
    for (name, health) in cases {
        let (tablet, mut poll) =
            (Tablet::enroll(&polled, name, "north").await, Poll { health, ..Poll::default() });
        step(&tablet, &polled, &mut poll).await;
        tablet.poll(&polled, &poll).await.unwrap();
    }
    Tablet::enroll(&polled, "never_seen", "north").await;
    Tablet::enroll(&polled, "revoked", "north").await;
    polled.ok("DELETE /v1/devices/revoked", json!(null)).await;
    wait(30).await;

    let status = asked.get("/v1/status").await;
    let devices = status["devices"].as_array().unwrap();
    assert!(devices.len() == 6 && devices.iter().all(|d| d["name"] == d["condition"]), "{status}");
    assert_eq!(devices[1]["reason"], "é".repeat(40));

    cluster.kill(&polled);
    wait(5 * 24 * 3600).await;
    assert_eq!(asked.get("/v1/status").await["devices"][2]["condition"], "silent");
}
