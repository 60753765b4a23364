//! Uploads whose bytes are stored by the node that receives them, in objects that regions share.

use cellsync_cloud::Tuning;
use cellsync_protocol::routes;
use futures::future::join_all;
use object_store::ObjectStoreExt;
use serde_json::json;
use tokio::time::Instant;

use crate::rig::*;
use crate::storage::acknowledge_all;
use crate::upgrade::start_node_of;

/// Every upload goes into a shared object.
pub fn sharing(tuning: Tuning) -> Tuning {
    Tuning { shared_upload_bytes: 1, upload_object_bytes: 1 << 20, ..tuning }
}

async fn add_one(tablet: &Tablet, node: &Member, key: &str) {
    let reply = tablet.upload(node, &[1], &[Tablet::frame((1, 1), None, &[add(key)])]).await;
    assert_eq!(reply.marks, [1]);
}

#[tokio::test(start_paused = true)]
async fn a_regions_bytes_stay_with_the_nodes_that_receive_them() {
    let cluster = Cluster::new(sharing(Tuning::default()));
    let nodes = [cluster.start().await, cluster.start().await, cluster.start().await];
    nodes[0].hold("north").await;
    let mut tablets = Vec::new();
    for n in 0..30 {
        tablets.push(Tablet::enroll(&nodes[0], &format!("t{n:02}"), "north").await);
    }
    let uploads = tablets.iter().zip(nodes.iter().cycle());
    join_all(uploads.map(|(tablet, node)| add_one(tablet, node, "k"))).await;

    let mut captured = nodes[1].captured("north").await;
    captured.sort();
    assert_eq!(captured, Vec::from_iter((0..30).map(|n| format!("t{n:02}/k"))));
    assert!((3..=6).contains(&cluster.stored("uploads").await.len()));
    let commits = join_all(nodes.iter().map(|node| node.metric("cellsync_captures_total"))).await;
    assert!(commits.contains(&30.0), "one node orders them all: {commits:?}");
}

/// Three nodes, and where one of them sends the uploads of each of a region's 90 tablets.
async fn upload_hints(cluster: &Cluster) -> ([Member; 3], Vec<String>) {
    let nodes = [cluster.start().await, cluster.start().await, cluster.start().await];
    nodes[0].hold("north").await;
    let (mut tablets, mut hints) = (Vec::new(), Vec::new());
    for n in 0..90 {
        tablets.push(Tablet::enroll(&nodes[0], &format!("t{n}"), "north").await);
    }
    wait(5).await;
    for tablet in tablets {
        let answer = tablet.send(&nodes[0], Tablet::body(&[], &[])).await;
        hints.push(answer.headers()[routes::UPLOAD_TO_HEADER].to_str().unwrap().to_owned());
        add_one(&tablet, &nodes[0], "k").await;
    }
    (nodes, hints)
}

#[tokio::test(start_paused = true)]
async fn a_crowded_regions_devices_are_spread_over_the_live_nodes() {
    let cluster = Cluster::new(Tuning { crowded_region_devices: 89, ..Tuning::default() });
    let (nodes, hints) = upload_hints(&cluster).await;
    for node in &nodes {
        assert!(hints.iter().filter(|url| **url == node.url).count() >= 20);
    }
}

#[tokio::test(start_paused = true)]
async fn any_other_regions_devices_are_sent_to_its_writer() {
    let cluster = Cluster::new(Tuning { crowded_region_devices: 90, ..Tuning::default() });
    let (nodes, hints) = upload_hints(&cluster).await;
    for node in &nodes {
        let sent_here = hints.iter().filter(|url| **url == node.url).count();
        assert_eq!(sent_here as f64, node.metric("cellsync_captures_total").await);
    }
}

#[tokio::test(start_paused = true)]
async fn beside_a_node_of_the_last_release_devices_are_placed_as_that_places_them() {
    let cluster = Cluster::new(Tuning::default());
    let _old = start_node_of(&cluster, "0.4.0", 4, seconds(1) / 2).await;
    let (nodes, hints) = upload_hints(&cluster).await;
    assert!(nodes.iter().all(|node| hints.contains(&node.url)));
}

#[tokio::test(start_paused = true)]
async fn frames_that_overlap_what_is_logged_add_each_capture_once() {
    let node = Cluster::new(sharing(Tuning::default())).start().await;
    let tablet = Tablet::enroll(&node, "t", "north").await;
    node.upsert("north", &["a"]).await;
    let frame =
        |seq: u64, writes: &[_]| Tablet::frame((1, seq), (seq > 1).then(|| (1, seq - 1)), writes);
    let frames = [
        frame(1, &[add("1"), add("2")]),
        frame(3, &[delete("1"), add("4")]),
        frame(5, &[add("5"), delete("4")]),
    ];
    assert_eq!(tablet.upload(&node, &[1], &frames[2..]).await.marks, [0]);
    assert_eq!(tablet.upload(&node, &[1], &[frame(1, &[add("1")])]).await.marks, [1]);
    assert_eq!(tablet.upload(&node, &[1], &frames[..2]).await.marks, [6]);
    assert_eq!(tablet.upload(&node, &[1], &frames).await.marks, [6]);
    assert_eq!(node.captured("north").await, ["t/5", "t/1", "t/2", "t/4"]);
    assert_eq!(node.region("north").await.1, 3);
}

#[tokio::test(start_paused = true)]
async fn an_upload_that_overtakes_the_one_before_it_loses_neither() {
    let cluster = Cluster::new(sharing(Tuning::default()));
    let (slow, quick) = (cluster.start().await, cluster.start().await);
    quick.hold("north").await;
    let tablet = Tablet::enroll(&quick, "t", "north").await;
    slow.get("/v1/regions/north").await;
    *slow.link.mishap.lock() = Some(("uploads/", Mishap::Pause(seconds(2))));
    let follower = [Tablet::frame((1, 2), Some((1, 1)), &[add("2")])];
    let ((), reply) =
        tokio::join!(tablet.capture(&slow, 1), tablet.upload(&quick, &[1], &follower));
    assert!(reply.logged[0].contains(2));
    assert_eq!(tablet.upload(&quick, &[1], &[]).await.marks, [2]);
    assert_eq!(quick.captured("north").await, ["t/2", "t/1"]);
}

#[tokio::test(start_paused = true)]
async fn one_regions_unacknowledged_captures_delay_no_erasure_in_another() {
    let cluster = Cluster::new(sharing(Tuning::tiny()));
    let node = cluster.start().await;
    let mut tablets = Vec::new();
    for region in ["north", "south"] {
        node.hold(region).await;
        tablets.push(Tablet::enroll(&node, region, region).await);
    }
    tablets[0].capture(&node, 1).await;
    let frame = Tablet::frame((1, 2), None, &[add("the kept one")]);
    tokio::join!(
        async { tablets[0].upload(&node, &[], &[frame]).await },
        add_one(&tablets[1], &node, "the erased one"),
    );
    assert_eq!(cluster.stored("uploads").await.len(), 2, "the last two share an object");
    acknowledge_all(&node, "south").await;

    // The retention, one period and two collections.
    wait(120 + 5 + 2 * 30).await;
    assert!(cluster.stored("uploads").await.is_empty());
    assert!(!cluster.has_stored("the erased one").await);
    let new = cluster.start_idle().await;
    assert_eq!(new.captured("north").await, ["north/1", "north/the kept one"]);
    assert_eq!(new.get("/v1/verify").await["faults"], json!([]));

    acknowledge_all(&node, "north").await;
    wait(3 * 30).await;
    assert!(!cluster.has_stored("the kept one").await);
}

#[tokio::test(start_paused = true)]
async fn a_reference_that_comes_after_its_object_was_erased_is_never_logged() {
    let cluster = Cluster::new(sharing(Tuning { store_timeout: seconds(3600), ..Tuning::tiny() }));
    let (paused, other) = (cluster.start_idle().await, cluster.start().await);
    wait(5).await;
    other.hold("north").await;
    let tablet = Tablet::enroll(&other, "t", "north").await;
    let frozen = Mishap::Frozen(Instant::now() + seconds(200));
    *paused.link.mishap.lock() = Some(("regions/north/slots", frozen));
    let frames = [Tablet::frame((1, 1), None, &[add("late")])];
    tokio::join!(tablet.send(&paused, Tablet::body(&[1], &frames)), async {
        wait(1).await;
        assert_eq!(cluster.stored("uploads").await.len(), 1);
        wait(190).await;
        assert!(cluster.stored("uploads").await.is_empty(), "the orphan is erased");
    });

    tablet.upload(&other, &[1], &frames).await;
    assert_eq!(other.captured("north").await, ["t/late"]);
    assert_eq!(other.get("/v1/verify").await["faults"], json!([]));
}

#[tokio::test(start_paused = true)]
async fn a_slow_object_is_stored_under_another_name() {
    let cluster = Cluster::new(sharing(Tuning::default()));
    let node = cluster.start().await;
    node.hold("north").await;
    let tablet = Tablet::enroll(&node, "t", "north").await;
    tablet.capture(&node, 1).await;
    *node.link.mishap.lock() = Some(("uploads/", Mishap::Pause(seconds(20))));
    let started = Instant::now();
    tablet.capture(&node, 2).await;
    assert!(started.elapsed() < seconds(1));
    assert_eq!(cluster.start_idle().await.captured("north").await, ["t/1", "t/2"]);
}

#[tokio::test(start_paused = true)]
async fn a_damaged_or_missing_object_is_an_error_and_verify_names_it() {
    let cluster = Cluster::new(sharing(Tuning::default()));
    let node = cluster.start_idle().await;
    node.hold("north").await;
    Tablet::enroll(&node, "t", "north").await.capture(&node, 1).await;
    let (name, bytes) = cluster.stored("uploads").await.pop_first().unwrap();
    let (path, mut damaged) = (name.as_str().into(), bytes.to_vec());
    damaged[20] ^= 1;
    cluster.objects.put(&path, damaged.into()).await.unwrap();
    for _ in 0..2 {
        assert!(node.get("/v1/verify").await["faults"].to_string().contains(&name));
        assert_eq!(node.send_bytes("GET /v1/regions/north/captures", ()).await.status(), 500);
        cluster.objects.delete(&path).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn a_token_that_another_node_has_just_revoked_logs_nothing() {
    let cluster = Cluster::new(sharing(Tuning::default()));
    let (stale, other) = (cluster.start_idle().await, cluster.start_idle().await);
    stale.hold("north").await;
    let tablet = Tablet::enroll(&stale, "t", "north").await;
    assert!(other.send_bytes("DELETE /v1/devices/t", ()).await.status().is_success());
    let body = Tablet::body(&[1], &[Tablet::frame((1, 1), None, &[add("a")])]);
    assert_eq!(tablet.send(&stale, body).await.status(), 401);
    assert!(other.captured("north").await.is_empty());
}

#[tokio::test(start_paused = true)]
async fn an_object_that_seems_missing_for_a_moment_is_not_given_up() {
    let cluster = Cluster::new(sharing(Tuning::tiny()));
    let node = cluster.start().await;
    node.hold("north").await;
    Tablet::enroll(&node, "t", "north").await.capture(&node, 1).await;
    wait(60).await;
    *node.link.false_404s.lock() = Some((1, "uploads/", ""));
    wait(120 + 5 + 2 * 30).await;
    assert!(cluster.stored("uploads").await.is_empty());
    assert_eq!(cluster.start_idle().await.captured("north").await, ["t/1"]);
}
