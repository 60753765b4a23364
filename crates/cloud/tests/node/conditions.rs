//! Changes that leave out the ids whose writes their sender hasn't seen.

use std::time::Duration;

use cellsync_cloud::Tuning;
use cellsync_protocol::v2::Write;
use serde_json::{Value, json};
use tokio::time::sleep;

use crate::rig::*;

const CHANGES: &str = "POST /v1/regions/north/changes";

async fn write(node: &Member, tablet: &Tablet, seq: u64, write: Write) {
    let frame = tablet.new_frame(node, (1, seq), &[write]).await;
    assert!(tablet.upload(node, &[1], &[frame]).await.logged[0].contains(seq));
}

#[tokio::test(start_paused = true)]
async fn a_condition_spares_each_id_that_was_written_since_or_has_a_held_capture() {
    let node = Cluster::lone().await;
    node.upsert("north", &["plain", "patched", "upserted", "deleted"]).await;
    let tablet = Tablet::enroll(&node, "t", "north").await;
    for (seq, key) in (1..).zip(["plain", "corrected", "held"]) {
        write(&node, &tablet, seq, add(key)).await;
    }
    node.hold("north").await;
    write(&node, &tablet, 4, add_with("held", "1")).await;
    let (seen, _) = node.region("north").await;

    node.ok(CHANGES, json!({"patch": [{"id": "patched", "payload": 1}], "delete": ["deleted"]}))
        .await;
    node.upsert("north", &["upserted"]).await;
    write(&node, &tablet, 5, delete("corrected")).await;

    let spared = ["patched", "upserted", "deleted", "t/corrected", "t/held"];
    let mut changes = upserts(&[&["plain", "t/plain", "new"], &spared[..]].concat());
    changes["unless_written_since"] = seen.into();
    let send = async || {
        let request = node.request(CHANGES).header("idempotency-key", "the same");
        let answer = node.send(request.body(changes.to_string().into()).unwrap()).await;
        serde_json::from_slice::<Value>(answer.body()).unwrap()
    };
    let answer = send().await;
    assert_eq!(answer["left_out"], json!(spared));
    assert_eq!(send().await, answer);

    assert_eq!(node.get("/v1/regions/north/records/patched").await["payload"], 1);
    assert_eq!(node.get("/v1/regions/north/records/t%2Fplain").await["payload"]["of"], "t/plain");
    assert_eq!(node.ask("GET /v1/regions/north/records/deleted", Value::Null).await.0, 404);
    assert_eq!(node.promote_newest(["t/held"]).await["promoted"], json!(["t/held"]));
}

#[tokio::test(start_paused = true)]
async fn a_condition_is_refused_if_the_log_cannot_say_which_ids_were_written() {
    let node = Cluster::lone().await;
    let first = node.upsert("north", &["a"]).await;
    let seen = node.upsert("north", &["b"]).await;
    node.ok("POST /v1/regions/north/rollback", json!({"version": first})).await;
    let before = node.region("north").await;
    for version in [seen, before.0 + 1] {
        let delete = json!({"delete": ["a"], "unless_written_since": version});
        assert_eq!(node.ask(CHANGES, delete).await.0, 409);
    }
    assert_eq!(node.region("north").await, before);
}

#[tokio::test(start_paused = true)]
async fn a_conditional_delete_never_ends_a_capture_that_another_node_confirms_meanwhile() {
    let (mut spared, mut deleted) = (0, 0);
    for later_ms in (0..1500).step_by(25) {
        let cluster = Cluster::new(Tuning::default());
        let (office, other) = (cluster.start_idle().await, cluster.start_idle().await);
        office.hold("north").await;
        let tablet = Tablet::enroll(&office, "t", "north").await;
        let seen = office.upsert("north", &["t/pole"]).await;
        let correction = [tablet.new_frame(&other, (1, 1), &[add_with("pole", "1")]).await];
        *office.link.write_delay.lock() = Duration::from_millis(300);

        let delete = json!({"delete": ["t/pole"], "unless_written_since": seen});
        let correct = async {
            sleep(Duration::from_millis(later_ms)).await;
            tablet.upload(&other, &[1], &correction).await;
            other.region("north").await.0
        };
        let (answer, version_with_correction) = tokio::join!(office.ok(CHANGES, delete), correct);
        if answer["left_out"] == json!(["t/pole"]) {
            assert_eq!(other.promote_newest(["t/pole"]).await["promoted"], json!(["t/pole"]));
            spared += 1;
        } else {
            assert!(
                answer["version"].as_u64() <= Some(version_with_correction),
                "at {later_ms} ms"
            );
            deleted += 1;
        }
    }
    assert!(spared > 5 && deleted > 5, "{spared} were spared, and {deleted} deleted");
}
