//! Logged imports that no snapshot has, and whose parts are lost.

use cellsync_cloud::Tuning;
use object_store::ObjectStoreExt;
use serde_json::{Value, json};

use crate::races::stage;
use crate::rig::*;

const IMPORT: &str = "POST /v1/regions/north/import";

/// A new node, after the store has lost all that was staged and published since the import of the record a.
/// `send` sends the import of the record b.
async fn node_after_loss(send: impl AsyncFn(&Member, Value)) -> Member {
    let cluster = Cluster::new(Tuning::default());
    let node = cluster.start_idle().await;
    node.ok(IMPORT, stage(&node, ["a"]).await).await;
    let kept = cluster.stored("published").await;
    send(&node, stage(&node, ["b"]).await).await;
    cluster.kill(&node);
    for name in cluster.stored("published").await.into_keys().filter(|it| !kept.contains_key(it)) {
        cluster.objects.delete(&name.into()).await.unwrap();
    }
    cluster.start_idle().await
}

/// Has `import` logged, and published only after its caller has got an error.
async fn abandon(node: &Member, import: Value) {
    *node.link.refused.lock() = Some("published/north/editions");
    assert_eq!(node.ask(IMPORT, import).await.0, 503);
    *node.link.refused.lock() = None;
    assert_eq!(node.region("north").await.1, 2);
}

async fn assert_asks_for_backup(node: Member) {
    let (status, answer) = node.ask("GET /v1/regions/north/records/b", Value::Null).await;
    assert!(status >= 500 && answer.to_string().contains("from a backup"), "{status} {answer}");
}

#[tokio::test(start_paused = true)]
async fn an_unconfirmed_import_whose_part_is_lost_is_skipped_and_can_be_made_again() {
    let node = node_after_loss(abandon).await;
    assert_eq!(node.region("north").await.1, 1);
    assert_eq!(node.ok(IMPORT, stage(&node, ["b"]).await).await["count"], 2);
}

#[tokio::test(start_paused = true)]
async fn a_confirmed_import_whose_part_and_snapshot_are_lost_is_never_skipped() {
    let confirm = async |node: &Member, import| _ = node.ok(IMPORT, import).await;
    assert_asks_for_backup(node_after_loss(confirm).await).await;
}

#[tokio::test(start_paused = true)]
async fn an_unconfirmed_import_whose_record_was_patched_is_never_skipped() {
    let abandon_and_patch = async |node: &Member, import| {
        abandon(node, import).await;
        let patch = json!({"patch": [{"id": "b", "payload": 1}]});
        node.ok("POST /v1/regions/north/changes", patch).await;
    };
    assert_asks_for_backup(node_after_loss(abandon_and_patch).await).await;
}
