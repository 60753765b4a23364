//! The back office's lists, counts and exports of payloads, its reviewers' keys, and the check of a
//! request's model.

use std::collections::BTreeSet;

use cellsync_cloud::Tuning;
use serde_json::{Value, json};

use crate::rig::*;

const RECORDS: usize = 50;
const CHANGE: &str = "POST /v1/regions/north/changes";

/// Every third record is of the manual `old`.
async fn node_with_manuals() -> Member {
    let node = Cluster::lone().await;
    let record = |n: usize| {
        let payload = json!({"manual": if n.is_multiple_of(3) { "old" } else { "new" }});
        json!({"id": n.to_string(), "vector": vector(&n.to_string()), "payload": payload})
    };
    node.ok(CHANGE, json!({"upsert": Vec::from_iter((0..RECORDS).map(record))})).await;
    node
}

async fn old_page(node: &Member, after: &Value, limit: usize) -> Value {
    let asked = json!({"filter": {"manual": "old"}, "after": after, "limit": limit});
    node.ok("POST /v1/regions/north/list", asked).await
}

#[tokio::test(start_paused = true)]
async fn the_store_and_a_replica_give_the_same_pages() {
    let mut answers = Vec::new();
    for is_warm in [false, true] {
        let after = json!("12");
        let node = node_with_manuals().await;
        if is_warm {
            old_page(&node, &after, 1).await;
            wait(10).await;
            assert_eq!(node.search_replicas().len(), 1);
        }
        answers.push(old_page(&node, &after, 3).await);
    }
    assert_eq!(answers[0], answers[1]);
    assert_eq!(answers[0]["records"][0]["payload"], json!({"manual": "old"}));
}

#[tokio::test(start_paused = true)]
async fn paging_gives_each_match_once_though_each_page_is_deleted() {
    let (node, mut after, mut listed) = (node_with_manuals().await, Value::Null, Vec::new());
    loop {
        let mut page = old_page(&node, &after, 4).await;
        node.ok(CHANGE, json!({"delete": ids(&page["records"])})).await;
        listed.extend(ids(&page["records"]));
        after = page["next"].take();
        if after.is_null() {
            break;
        }
    }
    listed.sort_by_key(|id| id.parse::<usize>().unwrap());
    assert_eq!(listed, Vec::from_iter((0..RECORDS).step_by(3).map(|n| n.to_string())));
    assert_eq!(old_page(&node, &Value::Null, 4).await["records"], json!([]));
}

#[tokio::test(start_paused = true)]
async fn a_count_covers_every_confirmed_write_with_or_without_a_replica() {
    let node = node_with_manuals().await;
    for patched in 1..=2 {
        let patch = json!({"id": patched.to_string(), "payload": {"manual": "old"}});
        let version = node.ok(CHANGE, json!({"patch": [patch]})).await["version"].take();
        let asked = json!({"filter": {"manual": ["old", "new"]}, "by": "manual"});
        let groups = json!([{"value": "new", "count": 33 - patched}, {"value": "old", "count": 17 + patched}]);
        assert_eq!(
            node.ok("POST /v1/regions/north/count", asked).await,
            json!({"version": version, "count": RECORDS, "groups": groups})
        );
        wait(10).await;
    }
    assert_eq!(node.ask("POST /v1/regions/north/count", json!({"by": ""})).await.0, 400);
    assert_eq!(node.ask("POST /v1/regions/north/list", json!({"limit": 0})).await.0, 400);
    assert_eq!(node.ask("POST /v1/regions/south/count", json!({})).await.0, 404);
}

#[tokio::test(start_paused = true)]
async fn an_export_without_vectors_has_each_id_and_payload() {
    let node = node_with_manuals().await;
    let export = node.send_bytes("GET /v1/regions/north/export?vectors=false", ()).await;
    let lines = BTreeSet::from_iter(str::from_utf8(export.body()).unwrap().lines());
    assert_eq!(lines.len(), RECORDS);
    assert!(lines.contains(r#"{"id":"3","payload":{"manual":"old"}}"#), "{lines:?}");
}

#[tokio::test(start_paused = true)]
async fn a_write_that_names_another_model_changes_nothing() {
    let node = Cluster::lone().await;
    let write =
        async |model: &str| node.ask(&format!("{CHANGE}?model={model}"), upserts(&["a"])).await;
    assert_eq!(write("e5").await.0, 409, "the collection names none");
    node.ok("PUT /v1/collection", json!({"dim": DIM, "model": "org/mini lm"})).await;
    let (status, refusal) = write("e5").await;
    assert!(status == 409 && refusal.to_string().contains("org/mini lm"), "{refusal}");
    assert_eq!(node.send_bytes("POST /v1/regions/north/parts?model=e5", "x").await.status(), 409);
    assert_eq!(node.ask("GET /v1/regions/north", Value::Null).await.0, 404);
    assert_eq!(write("org%2Fmini%20lm").await, (200, json!({"version": 1})));
}

#[tokio::test(start_paused = true)]
async fn a_reviewer_promotes_on_any_node_and_after_a_restore_until_revoked() {
    let cluster = Cluster::new(Tuning::default());
    let (one, other) = (cluster.start().await, cluster.start().await);
    one.hold("north").await;
    Tablet::enroll(&one, "t", "north").await.capture(&one, 1).await;
    let made = one.ok("POST /v1/keys", json!({"role": "reviewer", "name": "desk"})).await;
    let key = made["key"].as_str().unwrap();
    let keys = other.get("/v1/keys").await;
    let named = keys["keys"].as_array().unwrap().iter().filter(|key| !key["name"].is_null());
    assert_eq!(Vec::from_iter(named.map(|key| &key["role"])), ["reviewer"]);

    let restored = cluster.backup_by_command(&one).await.start().await;
    restored.ok("POST /v1/restore", json!({"accept_loss": true})).await;
    let captured = one.captured("north").await;
    for node in [&other, &restored] {
        let reviewer = node.with_key(key);
        let promoted =
            reviewer.ok("POST /v1/regions/north/promote", json!({"ids": captured})).await;
        assert_eq!(promoted["promoted"], json!(captured));
        assert_eq!(reviewer.ask(CHANGE, json!({"delete": captured})).await.0, 403);
        assert_eq!(reviewer.ask("DELETE /v1/devices/t?wipe=true", Value::Null).await.0, 403);
    }
    one.ok("DELETE /v1/keys/desk", Value::Null).await;
    let again = json!({"ids": captured});
    assert_eq!(other.with_key(key).ask("POST /v1/regions/north/promote", again).await.0, 401);
}
