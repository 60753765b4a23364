//! Patches and rollbacks, as the back office sees them.

use cellsync_cloud::Tuning;
use serde_json::{Value, json};

use crate::rig::*;

const CHANGES: &str = "POST /v1/regions/north/changes";
const ROLLBACK: &str = "POST /v1/regions/north/rollback";

async fn exported(node: &Member) -> Vec<String> {
    let lines = node.send_bytes("GET /v1/regions/north/export", ()).await.into_body();
    let records = serde_json::Deserializer::from_slice(&lines).into_iter::<Value>();
    let mut ids = ids(&records.map(Result::unwrap).collect());
    ids.sort();
    ids
}

#[tokio::test(start_paused = true)]
async fn a_patch_replaces_payloads_or_else_changes_nothing() {
    let node = Cluster::lone().await;
    node.upsert("north", &["a", "b"]).await;
    let before = node.get("/v1/regions/north/records/a").await;
    let patch = |id| json!({"id": id, "payload": {"fixed": true}});
    let wrong = [
        (json!({"patch": [patch("a"), patch("typo")], "delete": ["b"]}), 404, "typo"),
        (json!({"patch": [patch("a")], "delete": ["a"]}), 400, "same id"),
        (json!({"patch": [patch("a"), patch("a")]}), 400, "same id"),
        (json!({"patch": [{"id": "a"}]}), 400, "payload"),
    ];
    for (body, status, cause) in wrong {
        let answer = node.ask(CHANGES, body).await;
        assert!(answer.0 == status && answer.1.to_string().contains(cause), "{answer:?}");
    }
    assert_eq!(node.region("north").await, (1, 2));

    node.ok(CHANGES, json!({"patch": [patch("a"), {"id": "b", "payload": null}]})).await;
    let after = node.get("/v1/regions/north/records/a").await;
    assert_eq!((&after["vector"], &after["payload"]), (&before["vector"], &json!({"fixed": true})));
    assert_eq!(node.get("/v1/regions/north/records/b").await["payload"], Value::Null);
}

#[tokio::test(start_paused = true)]
async fn a_rollback_undoes_the_back_offices_writes_and_keeps_the_tablets() {
    // With no upkeep, versions are published together, and only when they are read.
    let node = Cluster::new(Tuning::default()).start_idle().await;
    let tablet = Tablet::enroll(&node, "t", "north").await;
    node.upsert("north", &["a"]).await;
    tablet.capture(&node, 1).await;
    let good = node.upsert("north", &["b"]).await;
    let later = Tablet::frame((1, 2), None, &[add("2"), delete("1")]);
    tablet.upload(&node, &[1], &[later]).await;
    node.upsert("north", &["bad"]).await;
    let bad = node.ok(CHANGES, json!({"delete": ["a", "b", "t/2"]})).await["version"].take();

    let version = node.ok(ROLLBACK, json!({"version": good})).await["version"].take();
    assert_eq!(exported(&node).await, ["a", "b", "t/2"]);
    assert_eq!(version, node.region("north").await.0);
    node.ok(ROLLBACK, json!({"version": bad})).await;
    assert_eq!(exported(&node).await, ["bad"]);

    let head = node.region("north").await;
    assert_eq!(node.ask(ROLLBACK, json!({"version": head.0 + 1})).await.0, 400);
    assert_eq!(node.ask("POST /v1/regions/typo/rollback", json!({"version": 0})).await.0, 404);
    wait(7 * 24 * 3600).await;
    assert_eq!(node.ask(ROLLBACK, json!({"version": good})).await.0, 410);
    assert_eq!(node.region("north").await, head);
}
