//! A restore names the dropped writes whose repeats would undo what it has carried over.

use super::repairs::{Harm, harm, import};
use super::*;

fn patch(id: &str) -> Value {
    json!({"patch": [{"id": id, "payload": "patched"}]})
}

async fn left_out(node: &Member, lost: &Cluster) -> Value {
    json!(node.node.restore_after(lost.objects.clone(), Restore::default()).await.unwrap().left_out)
}

#[tokio::test(start_paused = true)]
async fn the_ids_that_were_written_again_after_a_dropped_write_are_named_by_every_run() {
    let lost = Cluster::new(Tuning::default());
    let node = lost.start_idle().await;
    node.upsert("north", &["patched", "only-deleted"]).await;
    let tablet = Tablet::enroll(&node, "t", "north").await;
    let frame = Tablet::frame((1, 1), None, &[add("late"), add("corrected"), add("annotated")]);
    tablet.upload(&node, &[], &[frame]).await;
    let copy = lost.backup_by_command(&node).await;
    let first_dropped = node.region("north").await.0 + 1;

    import(&node, &["imported", "imported-and-deleted"]).await;
    node.upsert("north", &["upserted", "back", "t/corrected", "t/annotated", "t/own"]).await;
    node.ok(CHANGE, patch("patched")).await;
    node.ok(CHANGE, json!({"delete": ["imported-and-deleted", "patched", "only-deleted", "back"]}))
        .await;
    node.upsert("north", &["back"]).await;
    let writes = [add("corrected"), add("annotated"), delete("own"), add("unrelated")];
    let frame = tablet.new_frame(&node, (2, 1), &writes).await;
    tablet.upload(&node, &[], &[frame]).await;
    let patched = node.ok(CHANGE, patch("t/annotated")).await["version"].take();
    // This capture is older than the upsert, and only arrives later.
    node.upsert("north", &["t/late"]).await;
    tablet.upload(&node, &[], &[Tablet::frame((1, 4), None, &[add("late")])]).await;
    let good = node.region("north").await.0;
    node.upsert("north", &["mistake"]).await;
    node.ok(CHANGE, json!({"delete": ["upserted"]})).await;
    let rollback = json!({"version": good});
    let rolled_back = node.ok("POST /v1/regions/north/rollback", rollback).await["version"].take();
    let deleted = node.upsert("south", &["a"]).await + 1;
    node.ok("DELETE /v1/regions/south", Value::Null).await;

    let named = json!([
        {"region": "north", "cause": "kept", "before_version": first_dropped},
        {"region": "north", "cause": "rolled_back", "after_version": good, "before_version": rolled_back},
        {"region": "north", "id": "imported-and-deleted", "cause": "deleted"},
        {"region": "north", "id": "patched", "cause": "deleted"},
        {"region": "north", "id": "t/annotated", "cause": "written_again", "before_version": patched},
        {"region": "north", "id": "t/corrected", "cause": "written_again"},
        {"region": "north", "id": "t/own", "cause": "deleted"},
        {"region": "south", "cause": "region_deleted", "before_version": deleted},
    ]);
    let restored = copy.start_idle().await;
    for _ in 0..2 {
        assert_eq!(left_out(&restored, &lost).await, named);
    }
}

#[tokio::test(start_paused = true)]
async fn a_snapshots_own_write_to_the_id_of_a_dropped_one_is_named() {
    let lost = Cluster::new(Tuning::default());
    let node = lost.start_idle().await;
    node.upsert("north", &["a"]).await;
    let snapshot = lost.backup().start_idle().await;
    let dropped = node.upsert("north", &["both", "lost"]).await;
    snapshot.upsert("north", &["both", "own"]).await;
    let named = json!([
        {"region": "north", "cause": "kept", "before_version": dropped},
        {"region": "north", "id": "both", "cause": "written_again"},
    ]);
    assert_eq!(left_out(&snapshot, &lost).await, named);
}

#[tokio::test(start_paused = true)]
async fn a_slot_that_is_given_up_leaves_out_what_is_published_and_the_ids_that_were_written_again()
{
    for is_published in [false, true] {
        let cluster = Cluster::new(Tuning::default());
        let node = cluster.start_idle().await;
        node.upsert("north", &["a"]).await;
        let tablet = Tablet::enroll(&node, "t", "north").await;
        node.region("north").await;
        let version = node.upsert("north", &["withdrawn", "t/corrected", "lost"]).await;
        let slot = cluster.stored("regions/north/slots").await.into_keys().last().unwrap();
        node.ok(CHANGE, json!({"delete": ["withdrawn"]})).await;
        let frame = tablet.new_frame(&node, (1, 1), &[add("corrected")]).await;
        tablet.upload(&node, &[], &[frame]).await;
        let named = match is_published {
            true => json!([
                {"region": "north", "cause": "kept", "before_version": node.region("north").await.0 + 1},
            ]),
            false => json!([
                {"region": "north", "cause": "kept", "before_version": version},
                {"region": "north", "id": "t/corrected", "cause": "written_again"},
                {"region": "north", "id": "withdrawn", "cause": "deleted"},
            ]),
        };
        cluster.kill(&node);
        harm(&cluster, &slot, Harm::Flip).await;

        let node = cluster.start_idle().await;
        let answer = node.ok("POST /v1/restore", json!({"accept_loss": true})).await;
        assert_eq!(answer["left_out"], named);
        assert_eq!(answer["faults"].to_string().contains("lost the writes"), !is_published);
        assert_eq!(super::random::records(&node).await.contains_key("lost"), is_published);
    }
}
