//! Writes that land between another's check and its commit.

use std::time::Duration;

use cellsync_cloud::{ImportPart, Tuning};
use serde_json::{Value, json};
use tokio::time::{Instant, sleep, timeout};

use crate::rig::*;

const IMPORT: &str = "POST /v1/regions/north/import";
const CHANGE: &str = "POST /v1/regions/north/changes";
const DELETE: &str = "DELETE /v1/regions/north";

/// The body of an import of `ids`, which may not overwrite.
pub async fn stage(node: &Member, ids: impl IntoIterator<Item = impl ToString>) -> Value {
    let mut part = ImportPart::new();
    for id in ids.into_iter().map(|id| id.to_string()) {
        part.push(&id, "\"imported\"", &vector(&id));
    }
    let staged = node.send_bytes("POST /v1/regions/north/parts", part.finish()).await;
    json!({"parts": [serde_json::from_slice::<Value>(staged.body()).unwrap()["part"]]})
}

/// The status of a call whose commit sets out only after `rival` has ended.
async fn overtaken(node: &Member, line: &str, body: Value, rival: impl Future) -> u16 {
    let pause = Mishap::Frozen(Instant::now() + seconds(20));
    *node.link.mishap.lock() = Some(("regions/north/slots", pause));
    let rival = async {
        wait(1).await;
        rival.await;
    };
    tokio::join!(node.ask(line, body), rival).0.0
}

#[tokio::test(start_paused = true)]
async fn an_import_overwrites_no_capture_that_is_shared_after_its_check() {
    for (id, expected) in [("t/2", 409), ("t/3", 200)] {
        let cluster = Cluster::new(Tuning::default());
        let (slow, quick) = (cluster.start_idle().await, cluster.start_idle().await);
        let tablet = Tablet::enroll(&quick, "t", "north").await;
        tablet.capture(&quick, 1).await;
        let import = stage(&slow, ["a", id]).await;
        assert_eq!(overtaken(&slow, IMPORT, import, tablet.capture(&quick, 2)).await, expected);
        let record = quick.get("/v1/regions/north/records/t%2F2").await;
        assert_eq!(record["payload"], json!({"key": "2"}));
        assert_eq!(quick.region("north").await.1, if expected == 200 { 4 } else { 2 });
    }
}

#[tokio::test(start_paused = true)]
async fn steady_uploads_keep_no_import_out() {
    let node = Cluster::lone().await;
    let tablet = Tablet::enroll(&node, "t", "north").await;
    tablet.capture(&node, 1).await;
    let import = stage(&node, ["a", "t/rescued"]).await;
    *node.link.write_delay.lock() = Duration::from_millis(50);
    *node.link.read_delay.lock() = Duration::from_millis(20);
    let uploads = async {
        for seq in 2.. {
            tablet.capture(&node, seq).await;
        }
    };
    tokio::select! {
        biased;
        () = uploads => {}
        done = tokio::time::timeout(Duration::from_secs(600), node.ok(IMPORT, import)) => {
            done.expect("the import is kept out");
        }
    }
}

/// Two nodes whose region shares, where new regions have the `mode`.
async fn with_shared_region(mode: Option<&str>) -> (Member, Member) {
    let cluster = Cluster::new(Tuning::default());
    let (slow, quick) = (cluster.start_idle().await, cluster.start_idle().await);
    slow.upsert("north", &["a"]).await;
    quick.ok("PUT /v1/collection", json!({"captures": mode})).await;
    (slow, quick)
}

#[tokio::test(start_paused = true)]
async fn a_delete_of_ids_that_is_under_way_makes_no_deleted_region_exist_again() {
    for mode in [None, Some("hold")] {
        let (slow, quick) = with_shared_region(mode).await;
        let deletion = quick.ok(DELETE, Value::Null);
        assert_eq!(overtaken(&slow, CHANGE, json!({"delete": ["a"]}), deletion).await, 404);
        assert_eq!(quick.ask("GET /v1/regions/north", Value::Null).await.0, 404);
    }
}

#[tokio::test(start_paused = true)]
async fn a_write_that_is_under_way_makes_a_deleted_region_in_the_collections_mode() {
    for line in [CHANGE, IMPORT] {
        let (slow, quick) = with_shared_region(Some("hold")).await;
        let body = if line == IMPORT { stage(&slow, ["b"]).await } else { upserts(&["b"]) };
        assert_eq!(overtaken(&slow, line, body, quick.ok(DELETE, Value::Null)).await, 200);
        let region = quick.get("/v1/regions/north").await;
        assert_eq!((&region["captures"], &region["count"]), (&json!("hold"), &json!(1)), "{line}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_late_upload_to_an_unaware_node_makes_a_deleted_region_in_the_collections_mode() {
    // The second stores its frames apart from the log.
    for shared_upload_bytes in [usize::MAX, 1] {
        let cluster = Cluster::new(Tuning { shared_upload_bytes, ..Tuning::default() });
        let (unaware, other) = (cluster.start_idle().await, cluster.start_idle().await);
        let tablet = Tablet::enroll(&other, "t", "north").await;
        tablet.capture(&unaware, 1).await;
        other.ok("PUT /v1/collection", json!({"captures": "hold"})).await;
        other.hold("south").await;
        other.ok("PUT /v1/devices/t", json!({"regions": ["south"]})).await;
        other.ok(DELETE, Value::Null).await;
        tablet.capture(&unaware, 2).await;
        let region = other.get("/v1/regions/north").await;
        assert_eq!((&region["captures"], &region["count"]), (&json!("hold"), &json!(0)));
        assert_eq!(other.captured("north").await, ["t/2"]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_late_upload_to_a_deleted_region_that_held_its_captures_shares_none() {
    for is_aware in [false, true] {
        let cluster = Cluster::new(Tuning::default());
        let (unaware, other) = (cluster.start_idle().await, cluster.start_idle().await);
        other.ok("PUT /v1/collection", json!({"captures": "share"})).await;
        other.hold("north").await;
        let tablet = Tablet::enroll(&other, "t", "north").await;
        unaware.region("north").await;
        other.upsert("south", &["a"]).await;
        other.ok("PUT /v1/devices/t", json!({"regions": ["south"]})).await;
        other.ok(DELETE, Value::Null).await;
        tablet.capture(if is_aware { &other } else { &unaware }, 1).await;
        let region = other.get("/v1/regions/north").await;
        assert_eq!((&region["captures"], &region["count"]), (&json!("hold"), &json!(0)));
        assert_eq!(other.captured("north").await, ["t/1"]);
    }
}

#[tokio::test(start_paused = true)]
async fn an_import_is_published_whenever_its_caller_leaves_and_its_region_is_deleted() {
    for seed in 0..40 {
        let cluster = Cluster::new(Tuning::tiny());
        let node = cluster.start().await;
        let (first, next) = (stage(&node, 0..300).await, stage(&node, ["0"]).await);
        *node.link.tail.lock() = Some(Tail { seed, by_name: false });
        *node.link.read_delay.lock() = Duration::from_millis(seed % 7);
        let steps = async {
            let is_logged = async {
                while node.get("/v1/status").await["regions"][0]["version"].as_u64() <= Some(0) {
                    sleep(Duration::from_millis(20)).await;
                }
            };
            tokio::select! {
                biased;
                _ = node.ask(IMPORT, first) => {}
                () = is_logged => sleep(Duration::from_millis(seed * 37 % 500)).await,
            }
            // A call of the store may take longer than it is given.
            while node.ask(DELETE, Value::Null).await.0 == 503 {}
            while node.ask(IMPORT, next.clone()).await.0 == 503 {}
        };
        timeout(seconds(600), steps).await.unwrap_or_else(|_| panic!("seed {seed} hangs"));
        cluster.kill(&node);
    }
}
