//! A restore judges its two stores by their logs.

use super::*;

async fn regions_of(node: &Member, device: &str) -> Value {
    node.get(&format!("/v1/devices/{device}")).await["regions"].take()
}

async fn assign(node: &Member, device: &str, region: &str) {
    node.ok(&format!("PUT /v1/devices/{device}"), json!({"regions": [region]})).await;
}

/// A cloud with three regions, and the tablets `t` and `u` in the first.
async fn cloud() -> (Cluster, Member, Tablet) {
    let cluster = Cluster::new(Tuning::default());
    let node = cluster.start_idle().await;
    for region in ["north", "south", "west"] {
        node.upsert(region, &["a"]).await;
    }
    Tablet::enroll(&node, "u", "north").await;
    let tablet = Tablet::enroll(&node, "t", "north").await;
    (cluster, node, tablet)
}

#[tokio::test(start_paused = true)]
async fn a_lost_store_that_is_known_to_lack_writes_stops_a_restore_that_changes_nothing() {
    let (lost, node, _) = cloud().await;
    let (copy, snapshot) = (lost.backup_by_command(&node).await, lost.backup());
    node.ok("DELETE /v1/devices/t", Value::Null).await;
    lost.put_back(&snapshot).await;
    assert_refused(&node, CHANGE, upserts(&["b"])).await;

    for (target, lost, cause) in [
        (copy.backup(), &lost, "has gone back"),
        (lost.backup(), &snapshot, "has gone back"),
        (copy.backup(), &copy, "is itself a backup"),
    ] {
        let restored = target.start_idle().await;
        let before = (target.stored("").await, lost.stored("").await);
        restore(&restored, lost, false).await.unwrap_err();
        assert!(before == (target.stored("").await, lost.stored("").await));
        restore_accepting(&restored, lost, cause).await;
        wait(1).await;
        restored.upsert("north", &["b"]).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_lost_store_that_is_behind_the_backup_undoes_none_of_its_decisions() {
    let (cluster, node, _) = cloud().await;
    let lost = cluster.backup();
    assign(&node, "t", "south").await;
    let restored = cluster.backup_by_command(&node).await.start_idle().await;
    restore_accepting(&restored, &lost, "the copy has writes that the lost store lacks").await;
    assert_eq!(regions_of(&restored, "t").await, json!(["south"]));
}

#[tokio::test(start_paused = true)]
async fn a_copy_of_a_snapshot_keeps_the_writes_that_the_snapshot_confirmed() {
    let (lost, node, tablet) = cloud().await;
    let snapshot = lost.backup();
    tablet.capture(&node, 1).await;
    let served = snapshot.start_idle().await;
    served.upsert("north", &["t/1"]).await;

    let restored = snapshot.backup_by_command(&served).await.start_idle().await;
    let carried = restore_accepting(&restored, &lost, "restore that snapshot itself").await;
    assert_eq!(carried.kept, ["the writes to these ids of north: t/1"]);
    assert_eq!(super::random::records(&restored).await["t/1"], json!({"of": "t/1"}));
}

#[tokio::test(start_paused = true)]
async fn a_newer_backup_keeps_all_that_nobody_decided_again_after_an_older_was_restored() {
    let (first, node, tablet) = cloud().await;
    let older = first.backup_by_command(&node).await;
    node.hold("north").await;
    tablet.capture(&node, 1).await;
    assign(&node, "u", "south").await;
    assign(&node, "t", "south").await;
    let newer = first.backup_by_command(&node).await;

    let second = older.start_idle().await;
    second.ok("POST /v1/restore", json!({"accept_loss": true})).await;
    tablet.capture(&second, 1).await;
    assign(&second, "t", "west").await;
    wait(60).await;
    let third = newer.start_idle().await;
    restore(&third, &older, false).await.unwrap();
    assert_eq!(regions_of(&third, "u").await, json!(["south"]));
    assert_eq!(regions_of(&third, "t").await, json!(["west"]));
    assert_eq!(present(&third, "a t%2F1").await, "a");
}

#[tokio::test(start_paused = true)]
async fn a_snapshots_promotion_revives_no_capture_that_the_lost_store_had_deleted() {
    let (lost, node, tablet) = cloud().await;
    node.hold("north").await;
    let frames = [1, 2, 3, 4].map(|seq| Tablet::frame((1, seq), None, &[add(&seq.to_string())]));
    tablet.upload(&node, &[], &frames[..3]).await;
    let snapshot = lost.backup().start_idle().await;
    tablet.upload(&node, &[], &frames[3..]).await;
    node.ok(CHANGE, json!({"delete": ["t/1", "t/4"]})).await;
    tablet.upload(&node, &[], &[Tablet::frame((1, 5), None, &[delete("2")])]).await;

    tablet.upload(&snapshot, &[], &frames[3..]).await;
    snapshot.promote_newest(["t/1", "t/2", "t/3", "t/4"]).await;
    restore(&snapshot, &lost, false).await.unwrap();
    assert_eq!(present(&snapshot, "t%2F1 t%2F2 t%2F3 t%2F4").await, "t%2F3");
}

#[tokio::test(start_paused = true)]
async fn a_restore_that_stops_lists_every_loss() {
    let (lost, node, _) = cloud().await;
    let restored = lost.backup_by_command(&node).await.start_idle().await;
    for region in ["north", "south", "west"] {
        node.upsert(region, &["b"]).await;
        let (last, _) = lost.stored(&format!("regions/{region}/slots")).await.pop_last().unwrap();
        lost.objects.put(&last.into(), "damaged".into()).await.unwrap();
    }
    let refusal = restore(&restored, &lost, false).await.unwrap_err().to_string();
    for region in ["north", "south", "west"] {
        assert!(refusal.contains(&format!("the writes to {region}")), "{refusal}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_drill_beside_a_cloud_that_goes_on_publishing_reports_no_loss() {
    let (live, node, _) = cloud().await;
    let restored = live.backup_by_command(&node).await.start_idle().await;
    let slowly = Link { slow_names: Some(("editions", seconds(1))).into(), ..live.link() };
    let drill = Restore { drill: true, ..Restore::default() };
    let publish = async {
        for id in 0..20 {
            wait(2).await;
            node.upsert("north", &[&id.to_string()]).await;
            node.region("north").await;
        }
    };
    tokio::join!(restored.node.restore_after(std::sync::Arc::new(slowly), drill), publish)
        .0
        .unwrap();
}

#[tokio::test(start_paused = true)]
async fn what_a_backup_decided_in_a_replaced_history_yields_to_the_history_after_it() {
    let (first, node, _) = cloud().await;
    let snapshot = first.backup();
    node.ok("DELETE /v1/regions/west", Value::Null).await;
    node.upsert("west", &["b", "c"]).await;
    node.ok("PUT /v1/regions/west", json!({"captures": "share", "keep_captures": 10})).await;
    let backup = first.backup_by_command(&node).await;

    let second = snapshot.start_idle().await;
    second.upsert("west", &["d"]).await;
    restore(&second, &first, false).await.unwrap();
    second.hold("west").await;
    second.ok("POST /v1/regions/west/changes", json!({"delete": ["b"]})).await;
    Tablet::enroll(&second, "w", "west").await.capture(&second, 1).await;
    wait(60).await;
    let third = backup.start_idle().await;
    restore(&third, &snapshot, false).await.unwrap();
    let west = third.get("/v1/regions/west").await;
    assert_eq!((&west["captures"], &west["count"]), (&json!("hold"), &json!(1)));
    assert_eq!(third.captured("west").await, ["w/1"]);
}

#[tokio::test(start_paused = true)]
async fn a_lost_order_to_drop_first_holds_in_a_snapshot_that_has_served() {
    let (lost, node, tablet) = cloud().await;
    let snapshot = lost.backup().start_idle().await;
    node.ok("PUT /v1/devices/t", json!({"regions": ["south"], "drop_first": true})).await;
    snapshot.ok("DELETE /v1/devices/u", Value::Null).await;
    restore(&snapshot, &lost, false).await.unwrap();
    let line = format!("GET {}", cellsync_protocol::routes::pack("north", Default::default()));
    for node in [&node, &snapshot] {
        assert_eq!(node.with_key(&tablet.token).send_bytes(&line, ()).await.status(), 403);
    }
}

#[tokio::test(start_paused = true)]
async fn a_lost_deletion_of_a_region_ends_the_held_captures_of_a_snapshot_that_has_served() {
    let (lost, node, tablet) = cloud().await;
    node.hold("north").await;
    tablet.capture(&node, 1).await;
    let snapshot = lost.backup().start_idle().await;
    let cursor = node.get("/v1/regions/north/captures").await["next"].take();
    node.ok("POST /v1/regions/north/captures/ack", json!({"cursor": cursor})).await;
    assign(&node, "t", "south").await;
    assign(&node, "u", "south").await;
    node.ok("DELETE /v1/regions/north", Value::Null).await;
    snapshot.upsert("north", &["b"]).await;
    restore(&snapshot, &lost, false).await.unwrap();
    snapshot.promote_newest(["t/1"]).await;
    assert_eq!(present(&snapshot, "a b t%2F1").await, "b");
}
