//! Copies of a request whose first left no claim here: it is from another history, or too old, or
//! was taken by an earlier release.

use cellsync_cloud::Tuning;
use cellsync_cloud::api::Restore;
use object_store::ObjectStoreExt;
use serde_json::{Value, json};

use crate::rig::*;

const CHANGE: &str = "POST /v1/regions/north/changes";
const DAY: u64 = 24 * 3600;

async fn send(node: &Member, line: &str, body: &Value) -> u16 {
    let body = if body.is_null() { String::new() } else { body.to_string() };
    let request = node.request(line).header("idempotency-key", "the same");
    node.send(request.body(body.into()).unwrap()).await.status().as_u16()
}

/// Its states soon forget a request, and weeks pass quickly.
fn forgetful_cluster() -> Cluster {
    let hour = seconds(3600);
    Cluster::new(Tuning {
        recent_requests: 2,
        heartbeat_interval: hour,
        health_interval: hour,
        publish_interval: hour,
        ..Tuning::default()
    })
}

async fn delete_x_and_move_on(node: &Member) {
    node.ok(CHANGE, json!({"delete": ["x"]})).await;
    for _ in 0..4 {
        node.upsert("north", &["a"]).await;
    }
}

async fn has_x(node: &Member) -> bool {
    node.ask("GET /v1/regions/north/records/x", Value::Null).await.0 == 200
}

#[tokio::test(start_paused = true)]
async fn a_backup_repeats_no_success_of_a_write_that_it_lacks() {
    let writes = [
        ("DELETE /v1/devices/t", Value::Null),
        ("PUT /v1/regions/north", json!({"captures": "hold"})),
        ("POST /v1/regions/north/rollback", json!({"version": 0})),
    ];
    for (line, body) in writes {
        let live = forgetful_cluster();
        let node = live.start_idle().await;
        node.upsert("north", &["a"]).await;
        Tablet::enroll(&node, "t", "north").await;
        let backup = live.backup();
        assert_eq!(send(&node, line, &body).await, 200);
        // A backup copies the claims after the logs.
        for (name, claim) in live.stored("requests").await {
            backup.objects.put(&name.into(), claim.into()).await.unwrap();
        }
        assert_eq!(send(&backup.start_idle().await, line, &body).await, 409, "{line}");
    }
}

#[tokio::test(start_paused = true)]
async fn the_first_write_after_a_backup_does_not_run_again_after_a_restore() {
    for backup_age in [0, 25 * DAY] {
        let lost = forgetful_cluster();
        let node = lost.start_idle().await;
        node.upsert("north", &["a"]).await;
        let backup = lost.backup();
        wait(backup_age).await;
        assert_eq!(send(&node, CHANGE, &upserts(&["x"])).await, 200);
        delete_x_and_move_on(&node).await;
        lost.kill(&node);

        let node = backup.start_idle().await;
        node.node.restore_after(lost.objects.clone(), Restore::default()).await.unwrap();
        let status = send(&node, CHANGE, &upserts(&["x"])).await;
        assert!(!has_x(&node).await, "{status}, after {backup_age} s");
        assert_eq!(status, 409);
    }
}

#[tokio::test(start_paused = true)]
async fn a_relayed_copy_that_has_outlasted_its_claim_is_refused() {
    let cluster = forgetful_cluster();
    let nodes = [cluster.start().await, cluster.start().await];
    wait(DAY).await;
    nodes[0].upsert("north", &["a"]).await;
    let status = nodes[0].get("/v1/status").await;
    let at = usize::from(status["nodes"][1]["regions"] == 1);
    let (writer, other) = (&nodes[at], &nodes[1 - at]);

    writer.deaf.send_replace(true);
    other.upsert("north", &["x"]).await;
    delete_x_and_move_on(other).await;
    wait(20 * DAY).await;
    writer.deaf.send_replace(false);
    wait(60).await;
    assert!(!has_x(other).await);
}

#[tokio::test(start_paused = true)]
async fn a_repeat_whose_answer_has_been_collected_is_told_that_it_took_effect() {
    let cluster = Cluster::new(Tuning::tiny());
    let node = cluster.start().await;
    node.hold("north").await;
    Tablet::enroll(&node, "t", "north").await.capture(&node, 1).await;
    crate::storage::acknowledge_all(&node, "north").await;
    let (line, body) = ("POST /v1/regions/north/promote", json!({"ids": ["t/1"]}));
    *node.link.mishap.lock() = Some(("regions/north/slots", Mishap::Pause(seconds(2))));
    let keep_no_answer = async {
        tokio::time::sleep(seconds(1) / 10).await;
        *node.link.refused.lock() = Some("requests/");
    };
    assert_eq!(tokio::join!(send(&node, line, &body), keep_no_answer).0, 200);
    *node.link.refused.lock() = None;
    wait(900).await;

    let request = node.request(line).header("idempotency-key", "the same");
    let answer = node.send(request.body(body.to_string().into()).unwrap()).await;
    let text = str::from_utf8(answer.body()).unwrap();
    assert!(answer.status() == 409 && text.contains("took effect already"), "{text}");
}

#[tokio::test(start_paused = true)]
async fn a_paused_copy_of_a_retrain_replaces_no_answer() {
    let cluster = Cluster::new(Tuning::default());
    let (paused, node) = (cluster.start_idle().await, cluster.start_idle().await);
    let ids = Vec::from_iter((0..200).map(|n| n.to_string()));
    node.upsert("north", &Vec::from_iter(ids.iter().map(String::as_str))).await;
    let retrain = async |node: &Member| {
        let request = node.request("POST /v1/retrain").header("idempotency-key", "1");
        node.send(request.body(().into()).unwrap()).await.into_body()
    };
    let pause = Mishap::Frozen(tokio::time::Instant::now() + seconds(25));
    *paused.link.mishap.lock() = Some(("audit/notes", pause));
    let overtake = async {
        wait(1).await;
        let first = retrain(&node).await;
        assert_eq!(node.ok("POST /v1/retrain", Value::Null).await["epoch"], 2);
        first
    };
    let (late, first) = tokio::join!(retrain(&paused), overtake);
    assert_eq!([late, retrain(&cluster.start_idle().await).await], [first.clone(), first]);
}
