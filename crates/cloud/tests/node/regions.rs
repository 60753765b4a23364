//! How regions come and go.

use cellsync_cloud::Tuning;
use cellsync_protocol::Digest;
use object_store::ObjectStoreExt;
use serde_json::{Value, json};

use crate::rig::*;
use crate::storage::acknowledge_all;
use crate::upgrade::sealed;

const DELETE: &str = "DELETE /v1/regions/north";

#[tokio::test(start_paused = true)]
async fn a_new_region_takes_the_collections_capture_mode_however_it_is_made() {
    let node = Cluster::lone().await;
    node.ok("PUT /v1/collection", json!({"dim": DIM, "metric": "l2"})).await;
    node.upsert("older", &["a"]).await;
    node.upsert("reused", &["a"]).await;
    let settings = node.ok("PUT /v1/collection", json!({"captures": "hold"})).await;
    assert_eq!((&settings["metric"], &settings["captures"]), (&json!("l2"), &json!("hold")));

    node.upsert("written", &["a"]).await;
    node.ok("PUT /v1/regions/put", json!({"keep_captures": 5})).await;
    node.ok("PUT /v1/regions/chosen", json!({"captures": "share"})).await;
    node.ok("DELETE /v1/regions/reused", Value::Null).await;
    node.upsert("reused", &["a"]).await;
    let enrolment = json!({"devices": [{"name": "t", "regions": ["uploaded"]}]});
    let token = node.ok("POST /v1/devices", enrolment).await["tokens"][0].as_str().unwrap().into();
    Tablet { token, region: "uploaded".into() }.capture(&node, 1).await;

    assert_eq!(node.region("uploaded").await, (0, 0));
    for region in node.get("/v1/status").await["regions"].as_array().unwrap() {
        let shares = region["name"] == "older" || region["name"] == "chosen";
        assert_eq!(region["captures"], if shares { "share" } else { "hold" }, "{region}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_region_is_deleted_only_when_nothing_needs_it_and_then_no_call_finds_it() {
    let cluster = Cluster::new(Tuning::default());
    let (node, other) = (cluster.start_idle().await, cluster.start_idle().await);
    node.hold("north").await;
    let version = node.upsert("north", &["a"]).await;
    Tablet::enroll(&node, "t", "north").await.capture(&node, 1).await;
    let refusal = async || {
        let (status, answer) = node.ask(DELETE, Value::Null).await;
        assert_eq!(status, 409);
        answer.to_string()
    };
    assert!(refusal().await.contains("such as t"));
    node.ok("DELETE /v1/devices/t", Value::Null).await;
    assert!(refusal().await.contains("not acknowledged"));
    acknowledge_all(&node, "north").await;
    for _ in 0..2 {
        let request = node.request(DELETE).header("idempotency-key", "1");
        assert_eq!(node.send(request.body(().into()).unwrap()).await.status(), 200);
    }

    let calls = [
        ("GET", "", Value::Null),
        ("DELETE", "", Value::Null),
        ("GET", "/records/a", Value::Null),
        ("GET", "/captures", Value::Null),
        ("GET", "/export", Value::Null),
        ("GET", "/bundle", Value::Null),
        ("POST", "/search", json!({"vector": vector("a")})),
        ("POST", "/changes", json!({"delete": ["a"]})),
        ("POST", "/promote", json!({"ids": ["t/1"]})),
        ("POST", "/rollback", json!({"version": version})),
    ];
    for (method, rest, body) in calls {
        let line = format!("{method} /v1/regions/north{rest}");
        assert_eq!(other.ask(&line, body).await.0, 404, "{line}");
    }
    other.ok("POST /v1/restore", json!({"accept_loss": true})).await;
    assert_eq!(other.get("/v1/status").await["regions"], json!([]));
    assert!(other.upsert("north", &["b"]).await > version);
    assert_eq!((other.region("north").await.1, other.captured("north").await.len()), (1, 0));
}

#[tokio::test(start_paused = true)]
async fn a_refused_change_leaves_the_collection_open() {
    let node = Cluster::lone().await;
    node.hold("north").await;
    let mut change = upserts(&["a"]);
    change["patch"] = json!([{"id": "absent", "payload": 1}]);
    assert_eq!(node.ask("POST /v1/regions/north/changes", change).await.0, 404);
    node.ok("PUT /v1/collection", json!({"dim": DIM + 1})).await;
}

#[tokio::test(start_paused = true)]
async fn of_deleting_a_region_and_moving_a_tablet_to_it_only_one_succeeds() {
    let moves = [
        ("PUT /v1/devices/t", json!({"regions": ["north"]})),
        (
            "POST /v1/devices",
            json!({"devices": [{"name": "t", "regions": ["north"], "replace": true}]}),
        ),
    ];
    for call in moves {
        let delete = (DELETE, Value::Null);
        let races = [(&delete, "regions/north/slots", &call), (&call, "control/slots", &delete)];
        for ((line, body), log, (quick_line, quick_body)) in races {
            let cluster = Cluster::new(Tuning::default());
            let (slow, quick) = (cluster.start_idle().await, cluster.start_idle().await);
            quick.upsert("north", &["a"]).await;
            Tablet::enroll(&quick, "t", "south").await;
            let pause = Mishap::Frozen(tokio::time::Instant::now() + seconds(10));
            *slow.link.mishap.lock() = Some((log, pause));
            let overtake = async {
                wait(1).await;
                quick.ok(quick_line, quick_body.clone()).await;
            };
            let ((status, answer), ()) = tokio::join!(slow.ask(line, body.clone()), overtake);
            assert_eq!(status, 409, "{line}: {answer}");
            let is_moved = quick.get("/v1/devices/t").await["regions"] == json!(["north"]);
            assert_eq!(quick.ask("GET /v1/regions/north", Value::Null).await.0 == 200, is_moved);
        }
    }
}

/// A region with no tablet, whose log has 3,000 shared captures in a slot each.
async fn busy_region() -> Cluster {
    let cluster = Cluster::new(Tuning::default());
    let node = cluster.start_idle().await;
    let tablet = Tablet::enroll(&node, "t", "north").await;
    for seq in 1..=3000 {
        tablet.capture(&node, seq).await;
    }
    node.ok("DELETE /v1/devices/t", Value::Null).await;
    cluster
}

/// How many requests of two minutes each it takes to delete the region, when a read takes a second.
async fn attempts_to_delete(cluster: &Cluster) -> Option<u32> {
    let node = cluster.start_idle().await;
    *node.link.read_delay.lock() = seconds(1);
    for attempt in 1..=8 {
        if tokio::time::timeout(seconds(120), node.ok(DELETE, Value::Null)).await.is_ok() {
            return Some(attempt);
        }
    }
    None
}

#[tokio::test(start_paused = true)]
async fn a_region_is_deleted_without_reading_what_it_has_shared() {
    assert_eq!(attempts_to_delete(&busy_region().await).await, Some(1));
}

#[tokio::test(start_paused = true)]
async fn a_search_for_an_older_releases_held_captures_goes_on_from_where_it_stopped() {
    let cluster = busy_region().await;
    for (path, bytes) in cluster.stored("regions/north/checkpoints").await {
        // An older state ends before it says which slot last held a capture. That takes two bytes,
        // the generations one, and the acknowledged cursor three.
        let value = &bytes[9..bytes.len() - size_of::<Digest>() - 6];
        cluster.objects.put(&path.into(), sealed(2, value).into()).await.unwrap();
    }
    let attempts = attempts_to_delete(&cluster).await;
    assert!(attempts.is_some_and(|attempts| attempts > 1), "{attempts:?}");
}

#[tokio::test(start_paused = true)]
async fn a_region_that_held_captures_before_or_after_it_shared_many_is_deleted_as_promptly() {
    for modes in [["hold", "share"], ["share", "hold"]] {
        let cluster = Cluster::new(Tuning::default());
        let node = cluster.start_idle().await;
        let (tablet, mut seqs) = (Tablet::enroll(&node, "t", "north").await, 1..);
        for mode in modes {
            node.ok("PUT /v1/regions/north", json!({"captures": mode})).await;
            for seq in seqs.by_ref().take(450) {
                tablet.capture(&node, seq).await;
            }
        }
        node.ok("DELETE /v1/devices/t", Value::Null).await;
        let slow = cluster.start_idle().await;
        *slow.link.read_delay.lock() = seconds(1);
        let refusal = tokio::time::timeout(seconds(120), slow.ask(DELETE, Value::Null));
        assert_eq!(refusal.await.unwrap().0, 409, "{modes:?}");
        acknowledge_all(&node, "north").await;
        assert_eq!(attempts_to_delete(&cluster).await, Some(1), "{modes:?}");
    }
}
