//! Histories that go one past a fixed count, on default settings.

use cellsync_cloud::Tuning;
use cellsync_cloud::api::Restore;
use cellsync_protocol::MAX_FRAME_WRITES;
use cellsync_protocol::v2::Write;
use serde_json::{Value, json};

use crate::audit::{count, entries};
use crate::rig::*;

const CHANGE: &str = "POST /v1/regions/north/changes";

async fn idle_node() -> (Cluster, Member) {
    let cluster = Cluster::new(Tuning::default());
    let node = cluster.start_idle().await;
    (cluster, node)
}

/// Sends a request whose copies all have one key.
async fn send_once(node: &Member, key: &str, line: &str, body: Value) -> (u16, Value) {
    let body = if body.is_null() { String::new() } else { body.to_string() };
    let request = node.request(line).header("idempotency-key", key);
    let answer = node.send(request.body(body.into()).unwrap()).await;
    (answer.status().as_u16(), serde_json::from_slice(answer.body()).unwrap())
}

/// Uploads `writes` as a tablet's own from number `first` on, a frame at a time.
async fn upload(tablet: &Tablet, node: &Member, first: u64, writes: &[Write]) {
    let firsts = (first..).step_by(MAX_FRAME_WRITES);
    for (first, writes) in firsts.zip(writes.chunks(MAX_FRAME_WRITES)) {
        tablet.upload(node, &[], &[Tablet::frame((1, first), None, writes)]).await;
    }
}

#[tokio::test(start_paused = true)]
async fn more_writes_than_the_audit_copies_at_once_are_each_listed() {
    const WRITES: usize = 4097;
    let (_cluster, node) = idle_node().await;
    for _ in 0..WRITES {
        node.upsert("north", &["a"]).await;
    }
    assert_eq!(count(&node, "change").await, WRITES);
}

#[tokio::test(start_paused = true)]
async fn more_acknowledgements_than_the_audit_remembers_are_each_listed() {
    const ACKS: usize = 4097;
    let (_cluster, node) = idle_node().await;
    node.hold("north").await;
    for round in 1..=2 {
        for _ in 0..ACKS {
            node.ok("POST /v1/regions/north/captures/ack", json!({"cursor": "0-0-0"})).await;
        }
        let listed = entries(&node, 1000).await;
        assert_eq!(listed.iter().filter(|entry| entry["action"] == "ack").count(), round * ACKS);
    }
}

#[tokio::test(start_paused = true)]
async fn a_revocation_is_not_repeated_after_more_calls_than_a_node_keeps_verdicts_of() {
    let (cluster, node) = idle_node().await;
    Tablet::enroll(&node, "t", "north").await;
    let first = send_once(&node, "k", "DELETE /v1/devices/t", Value::Null).await;
    let heir = Tablet::enroll(&node, "t", "north").await;
    for number in 0..1025 {
        Tablet::enroll(&node, &format!("u{number}"), "north").await;
    }
    for node in [node, cluster.start_idle().await] {
        assert_eq!(send_once(&node, "k", "DELETE /v1/devices/t", Value::Null).await, first);
        heir.capture(&node, 1).await;
    }
}

#[tokio::test(start_paused = true)]
async fn repeats_and_promotions_are_right_after_more_slots_than_any_search_or_span_takes() {
    const SLOTS: u64 = (1 << 15) + 1;
    let (cluster, node) = idle_node().await;
    node.hold("north").await;
    let tablet = Tablet::enroll(&node, "t", "north").await;
    upload(&tablet, &node, 1, &[add("kept"), add("gone"), delete("gone")]).await;
    let first = send_once(&node, "k", CHANGE, upserts(&["a"])).await;
    for _ in 0..1025 {
        node.ok(CHANGE, json!({"delete": ["a"]})).await;
    }
    for seq in 4..=SLOTS {
        tablet.capture(&node, seq).await;
    }

    let node = cluster.start_idle().await;
    assert_eq!(send_once(&node, "k", CHANGE, upserts(&["a"])).await, first);
    let asked = json!({"ids": ["t/kept", "t/gone", "t/4", format!("t/{SLOTS}")]});
    let answer = node.ok("POST /v1/regions/north/promote", asked).await;
    assert_eq!(answer["skipped"], json!(["t/gone"]));
    assert_eq!(node.region("north").await.1, 3);
}

#[tokio::test(start_paused = true)]
async fn a_restore_carries_more_captures_and_deletes_than_a_commit_takes() {
    const KEYS: u64 = 4097;
    let (lost, node) = idle_node().await;
    let tablet = Tablet::enroll(&node, "t", "north").await;
    let (backup, keys) = (lost.backup(), Vec::from_iter((0..=KEYS).map(|key| key.to_string())));
    upload(&tablet, &node, 1, &Vec::from_iter(keys.iter().map(|key| add(key)))).await;
    let deletes = Vec::from_iter(keys[1..].iter().map(|key| delete(key)));
    upload(&tablet, &node, KEYS + 2, &deletes).await;

    let restored = backup.start_idle().await;
    restored.node.restore_after(lost.objects.clone(), Restore::default()).await.unwrap();
    assert_eq!(restored.captured("north").await, node.captured("north").await);
    assert_eq!(restored.region("north").await.1, 1);
}

#[tokio::test(start_paused = true)]
async fn more_long_commands_than_a_node_keeps_are_each_answered() {
    let (_cluster, node) = idle_node().await;
    let good = node.upsert("north", &["a"]).await;
    let roll_back = async |key: u32| {
        let (line, body) = ("POST /v1/regions/north/rollback", json!({"version": good}));
        send_once(&node, &key.to_string(), line, body).await
    };
    let first = roll_back(0).await;
    for key in 1..=1024 {
        assert_eq!(roll_back(key).await.0, 200);
    }
    node.upsert("north", &["b"]).await;
    assert_eq!(roll_back(0).await, first);
    assert_eq!(node.region("north").await.1, 2);
}
