//! A snapshot that has taken writes before its restore, of which the lost store had some too.

use super::carrying::promoted;
use super::*;

const RECORD: &str = "/v1/regions/north/records/t%2F1";

/// A cloud that is about to be lost, its node, and its tablet `t` in a region with this `mode`.
async fn cloud(mode: &str) -> (Cluster, Member, Tablet) {
    let lost = Cluster::new(Tuning::default());
    let node = lost.start_idle().await;
    node.ok("PUT /v1/regions/north", json!({"captures": mode})).await;
    let tablet = Tablet::enroll(&node, "t", "north").await;
    (lost, node, tablet)
}

#[tokio::test(start_paused = true)]
async fn a_patch_that_a_snapshot_has_taken_outlasts_a_lost_capture() {
    let (lost, node, tablet) = cloud("share").await;
    tablet.capture(&node, 1).await;
    let snapshot = lost.backup().start_idle().await;
    tablet.upload(&node, &[], &[Tablet::frame((1, 2), None, &[delete("1"), add("1")])]).await;

    snapshot.ok(CHANGE, json!({"patch": [{"id": "t/1", "payload": "patched"}]})).await;
    restore(&snapshot, &lost, false).await.unwrap();
    assert_eq!(snapshot.get(RECORD).await["payload"], "patched", "the patch is undone");
}

/// A restored snapshot that took this `change` of `t/1`, and was then sent that lost capture again.
async fn sent_again_after(change: Value) -> Member {
    let (lost, node, tablet) = cloud("share").await;
    let snapshot = lost.backup().start_idle().await;
    tablet.capture(&node, 1).await;
    snapshot.ok(CHANGE, change).await;
    tablet.capture(&snapshot, 1).await;
    restore(&snapshot, &lost, false).await.unwrap();
    snapshot
}

#[tokio::test(start_paused = true)]
async fn a_capture_that_is_sent_again_to_a_snapshot_undoes_no_upsert() {
    let record = sent_again_after(upserts(&["t/1"])).await.get(RECORD).await;
    assert_eq!(record["payload"], json!({"of": "t/1"}), "the upsert is undone");
}

#[tokio::test(start_paused = true)]
async fn a_capture_that_is_sent_again_to_a_snapshot_undoes_no_delete() {
    let restored = sent_again_after(json!({"delete": ["t/1"]})).await;
    assert_eq!(present(&restored, "t%2F1").await, "", "the deleted capture is back");
}

#[tokio::test(start_paused = true)]
async fn a_capture_that_is_sent_again_to_a_snapshot_undoes_no_import() {
    let (lost, node, tablet) = cloud("share").await;
    let snapshot = lost.backup().start_idle().await;
    tablet.capture(&node, 1).await;
    let mut part = cellsync_cloud::ImportPart::new();
    part.push("t/1", "7", &vector("imported"));
    let staged = snapshot.send_bytes("POST /v1/regions/north/parts", part.finish()).await;
    let part = serde_json::from_slice::<Value>(staged.body()).unwrap()["part"].take();
    snapshot.ok("POST /v1/regions/north/import", json!({"parts": [part], "overwrite": true})).await;
    let imported = snapshot.get(RECORD).await["payload"].clone();
    tablet.capture(&snapshot, 1).await;
    restore(&snapshot, &lost, false).await.unwrap();
    assert_eq!(snapshot.get(RECORD).await["payload"], imported, "the import is undone");
}

/// Checks a capture that was confirmed in the mode `after`, and sent again to a snapshot from `before`.
async fn assert_mode_is_kept(before: &str, after: &str) {
    let (lost, node, tablet) = cloud(before).await;
    let snapshot = lost.backup().start_idle().await;
    node.ok("PUT /v1/regions/north", json!({"captures": after})).await;
    tablet.capture(&node, 1).await;
    tablet.capture(&snapshot, 1).await;
    let cursor = snapshot.get("/v1/regions/north/captures").await["next"].take();
    for _ in 0..2 {
        restore(&snapshot, &lost, false).await.unwrap();
        let (found, confirmed) = (present(&snapshot, "t%2F1").await, present(&node, "t%2F1").await);
        assert_eq!(found, confirmed, "it has the snapshot's mode");
    }
    assert_eq!(snapshot.captured("north").await, ["t/1"]);
    let promotion = json!({"ids": ["t/1"], "cursor": cursor});
    snapshot.ok("POST /v1/regions/north/promote", promotion).await;
    assert_eq!(present(&snapshot, "t%2F1").await, "t%2F1");
    assert!(!promoted(&snapshot, "t/1").await);
}

#[tokio::test(start_paused = true)]
async fn a_shared_capture_that_is_sent_again_to_a_snapshot_that_holds_stays_shared() {
    assert_mode_is_kept("hold", "share").await;
}

#[tokio::test(start_paused = true)]
async fn a_held_capture_that_is_sent_again_to_a_snapshot_that_shares_stays_held() {
    assert_mode_is_kept("share", "hold").await;
}

#[tokio::test(start_paused = true)]
async fn a_held_capture_that_a_snapshot_has_shared_gives_way_to_the_older_record_of_its_id() {
    let (lost, node, tablet) = cloud("share").await;
    node.upsert("north", &["t/1"]).await;
    let snapshot = lost.backup().start_idle().await;
    node.hold("north").await;
    tablet.capture(&node, 1).await;
    tablet.capture(&snapshot, 1).await;
    let kept = restore(&snapshot, &lost, false).await.unwrap().kept;
    assert!(kept.iter().any(|it| it.ends_with("held again: t/1")), "{kept:?}");
    assert_eq!(present(&snapshot, "t%2F1").await, "t%2F1", "the older record is gone");
    assert_eq!(snapshot.get(RECORD).await["payload"], json!({"of": "t/1"}));
}

#[tokio::test(start_paused = true)]
async fn a_capture_is_held_again_though_the_version_before_it_has_been_collected() {
    let mut tuning = Tuning::default();
    (tuning.collect_interval, tuning.publish) =
        (Tuning::tiny().collect_interval, Tuning::tiny().publish);
    let lost = Cluster::new(tuning);
    let node = lost.start_idle().await;
    let before = node.upsert("north", &["a"]).await;
    let tablet = Tablet::enroll(&node, "t", "north").await;
    let snapshot = lost.backup().start().await;
    node.hold("north").await;
    tablet.capture(&node, 1).await;
    tablet.capture(&snapshot, 1).await;
    wait(900).await;
    let rollback = json!({"version": before});
    assert_eq!(snapshot.ask("POST /v1/regions/north/rollback", rollback).await.0, 410);
    restore(&snapshot, &lost, false).await.unwrap();
    assert_eq!(present(&snapshot, "a t%2F1").await, "a");
    assert!(promoted(&snapshot, "t/1").await);
}

#[tokio::test(start_paused = true)]
async fn the_record_under_a_wrongly_shared_capture_is_back_though_its_version_is_collected() {
    let Tuning { collect_interval, publish, .. } = Tuning::tiny();
    let lost = Cluster::new(Tuning { collect_interval, publish, ..Tuning::default() });
    let node = lost.start_idle().await;
    node.upsert("north", &["t/1"]).await;
    let tablet = Tablet::enroll(&node, "t", "north").await;
    let snapshot = lost.backup().start().await;
    node.hold("north").await;
    tablet.capture(&node, 1).await;
    tablet.capture(&snapshot, 1).await;
    wait(900).await;
    restore(&snapshot, &lost, false).await.unwrap();
    assert_eq!(present(&snapshot, "t%2F1").await, "t%2F1", "the older record is gone");
    assert_eq!(snapshot.get(RECORD).await["payload"], json!({"of": "t/1"}));

    let version = snapshot.region("north").await.0;
    assert!(promoted(&snapshot, "t/1").await);
    snapshot.ok("POST /v1/regions/north/rollback", json!({"version": version})).await;
    assert_eq!(snapshot.get(RECORD).await["payload"], json!({"of": "t/1"}));
}

#[tokio::test(start_paused = true)]
async fn a_record_that_either_store_had_deleted_is_not_back_from_under_a_wrongly_shared_capture() {
    for is_deleted_by_snapshot in [false, true] {
        let Tuning { collect_interval, publish, .. } = Tuning::tiny();
        let lost = Cluster::new(Tuning { collect_interval, publish, ..Tuning::default() });
        let node = lost.start_idle().await;
        node.upsert("north", &["a", "t/1"]).await;
        node.region("north").await;
        let tablet = Tablet::enroll(&node, "t", "north").await;
        let snapshot = lost.backup().start().await;
        node.hold("north").await;
        let deleter = if is_deleted_by_snapshot { &snapshot } else { &node };
        deleter.ok(CHANGE, json!({"delete": ["t/1"]})).await;
        tablet.capture(&node, 1).await;
        tablet.capture(&snapshot, 1).await;
        wait(900).await;
        restore(&snapshot, &lost, false).await.unwrap();
        assert_eq!(present(&snapshot, "a t%2F1").await, "a", "{is_deleted_by_snapshot}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_snapshot_that_was_written_to_refuses_a_cursor_past_an_undone_promotion() {
    let (lost, node, tablet) = cloud("hold").await;
    let read_on = async |node: &Member| {
        let page = node.get("/v1/regions/north/captures").await;
        format!("GET /v1/regions/north/captures?after={}", page["next"].as_str().unwrap())
    };
    let mut reads = Vec::new();
    for seq in 1..=3 {
        tablet.capture(&node, seq).await;
        reads.push(read_on(&node).await);
    }
    let snapshot = lost.backup().start_idle().await;
    assert!(promoted(&node, "t/2").await);
    snapshot.upsert("north", &["a"]).await;

    for _ in 0..2 {
        restore(&snapshot, &lost, false).await.unwrap();
        reads.push(read_on(&snapshot).await);
        for (read, status) in reads.iter().zip([200, 410, 410, 200, 200]) {
            assert_eq!(snapshot.ask(read, Value::Null).await.0, status, "{read}");
        }
    }
    assert!(promoted(&snapshot, "t/2").await);
    assert_eq!(present(&snapshot, "a t%2F2").await, "a t%2F2");
}

#[tokio::test(start_paused = true)]
async fn a_rollback_after_a_restore_shares_no_capture_that_is_held_again() {
    let (lost, node, tablet) = cloud("share").await;
    let upserted = node.upsert("north", &["t/1"]).await;
    node.ok(CHANGE, json!({"patch": [{"id": "t/1", "payload": "patched"}]})).await;
    let snapshot = lost.backup().start_idle().await;
    node.hold("north").await;
    tablet.capture(&node, 1).await;
    tablet.capture(&snapshot, 1).await;
    restore(&snapshot, &lost, false).await.unwrap();
    assert_eq!(snapshot.get(RECORD).await["payload"], "patched");
    snapshot.ok("POST /v1/regions/north/rollback", json!({"version": upserted})).await;
    assert_eq!(snapshot.get(RECORD).await["payload"], json!({"of": "t/1"}));
    assert!(promoted(&snapshot, "t/1").await);
}

#[tokio::test(start_paused = true)]
async fn a_lost_deletion_of_a_region_is_carried_over_to_a_snapshot_that_was_written_to() {
    let (lost, node, _) = cloud("share").await;
    node.upsert("south", &["old"]).await;
    let snapshot = lost.backup().start_idle().await;
    node.ok("DELETE /v1/regions/south", Value::Null).await;
    snapshot.upsert("south", &["new"]).await;
    restore(&snapshot, &lost, false).await.unwrap();
    assert_eq!(snapshot.region("south").await.1, 1);
    snapshot.get("/v1/regions/south/records/new").await;
}

#[tokio::test(start_paused = true)]
async fn a_rollback_to_a_version_that_both_a_snapshot_and_the_lost_store_made_is_refused() {
    let (lost, node, _) = cloud("share").await;
    let shared = node.upsert("north", &["a"]).await;
    let snapshot = lost.backup().start_idle().await;
    let reused = node.upsert("north", &["b"]).await;
    assert_eq!(snapshot.upsert("north", &["c"]).await, reused);
    restore(&snapshot, &lost, false).await.unwrap();

    let rollback = "POST /v1/regions/north/rollback";
    assert_eq!(snapshot.ask(rollback, json!({"version": reused})).await.0, 410);
    snapshot.ok(rollback, json!({"version": shared})).await;
}
