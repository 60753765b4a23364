//! A snapshot that turns up after a lossy restore overrides none of the writes since, unless told to.

use super::*;

/// A cloud with the tablet `t` and the record `a` in `north`, and its backup.
async fn cloud() -> (Cluster, Member, Cluster) {
    let cluster = Cluster::new(Tuning::default());
    let node = cluster.start_idle().await;
    for region in ["north", "south"] {
        node.upsert(region, &["a"]).await;
    }
    Tablet::enroll(&node, "t", "north").await;
    let backup = cluster.backup_by_command(&node).await;
    wait(5).await;
    (cluster, node, backup)
}

async fn restored_with_loss(backup: &Cluster) -> Member {
    wait(5).await;
    let node = backup.start_idle().await;
    node.ok("POST /v1/restore", json!({"accept_loss": true})).await;
    wait(5).await;
    node
}

/// Checks that the restore of the `snapshot` stops for `cause` and changes nothing, and restores its copy.
async fn restored_by_way_of_a_copy(snapshot: &Cluster, lost: &Cluster, cause: &str) -> Member {
    let node = snapshot.start_idle().await;
    let before = snapshot.stored("").await;
    let refusal = restore(&node, lost, false).await.unwrap_err().to_string();
    assert!(refusal.contains(cause) && refusal.contains("cellsync backup"), "{refusal}");
    assert!(before == snapshot.stored("").await);
    let restored = snapshot.backup_by_command(&node).await.start_idle().await;
    restore(&restored, lost, false).await.unwrap();
    restore_accepting(&node, lost, cause).await;
    restored
}

#[tokio::test(start_paused = true)]
async fn a_snapshots_setting_stops_the_restore_only_where_it_would_override_a_later_one() {
    let (snapshot, node, backup) = cloud().await;
    node.ok("PUT /v1/regions/north", json!({"captures": "share"})).await;
    let later = restored_with_loss(&backup).await;
    restore(&snapshot.backup().start_idle().await, &backup, false).await.unwrap();
    later.hold("north").await;
    let restored = restored_by_way_of_a_copy(&snapshot, &backup, "settings of north").await;
    assert_eq!(restored.get("/v1/regions/north").await["captures"], "hold");
}

#[tokio::test(start_paused = true)]
async fn a_snapshots_assignment_stops_the_restore_where_it_would_override_a_later_one() {
    let (snapshot, node, backup) = cloud().await;
    node.ok("PUT /v1/devices/t", json!({"regions": ["south"]})).await;
    let both = json!({"regions": ["north", "south"]});
    restored_with_loss(&backup).await.ok("PUT /v1/devices/t", both.clone()).await;
    let restored = restored_by_way_of_a_copy(&snapshot, &backup, "assignments").await;
    assert_eq!(restored.get("/v1/devices/t").await["regions"], both["regions"]);
}

#[tokio::test(start_paused = true)]
async fn a_snapshots_deletion_of_a_region_stops_the_restore_if_the_region_has_later_writes() {
    let (snapshot, node, backup) = cloud().await;
    node.ok("DELETE /v1/regions/south", Value::Null).await;
    let later = restored_with_loss(&backup).await;
    let tablet = Tablet::enroll(&later, "u", "south").await;
    let frame = tablet.new_frame(&later, (1, 1), &[add("later")]).await;
    tablet.upload(&later, &[], &[frame]).await;
    let restored = restored_by_way_of_a_copy(&snapshot, &backup, "deletion of south").await;
    assert_eq!(restored.captured("south").await, ["u/later"]);
}

#[tokio::test(start_paused = true)]
async fn a_snapshots_delete_that_is_dated_ahead_stops_the_restore_if_its_id_has_a_later_write() {
    let (snapshot, node, backup) = cloud().await;
    snapshot.kill(&node);
    let fast = snapshot.start_ahead(seconds(3600)).await;
    fast.ok(CHANGE, json!({"delete": ["u/later"]})).await;
    snapshot.kill(&fast);
    let later = restored_with_loss(&backup).await;
    let tablet = Tablet::enroll(&later, "u", "north").await;
    let frame = tablet.new_frame(&later, (1, 1), &[add("later")]).await;
    tablet.upload(&later, &[], &[frame]).await;
    let restored = restored_by_way_of_a_copy(&snapshot, &backup, "\"u/later\"").await;
    assert_eq!(present(&restored, "u%2Flater").await, "u%2Flater");
}

#[tokio::test(start_paused = true)]
async fn a_lost_delete_under_an_upsert_of_a_restored_store_outlasts_the_next_restore() {
    let (first, node, second) = cloud().await;
    let (third, restored) = (second.backup(), second.start_idle().await);
    restore(&restored, &first, false).await.unwrap();
    node.ok(CHANGE, json!({"delete": ["a"]})).await;
    restored.upsert("north", &["a"]).await;
    restore(&restored, &first, false).await.unwrap();
    assert_eq!(present(&restored, "a").await, "a");
    let last = third.start_idle().await;
    restore(&last, &second, false).await.unwrap();
    assert_eq!(present(&last, "a").await, "");
}
