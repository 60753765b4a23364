//! Tablets' writes are carried over as their own, once, and never over a later write.

use cellsync_protocol::Next;

use super::*;

pub async fn promoted(node: &Member, id: &str) -> bool {
    let answer = node.promote_newest([id]).await;
    answer["promoted"] == json!([id])
}

async fn settings(node: &Member, region: &str) -> Value {
    let info = node.get(&format!("/v1/regions/{region}")).await;
    json!([info["captures"], info["keep_captures"]])
}

#[tokio::test(start_paused = true)]
async fn the_captures_of_a_wiped_tablet_are_carried_over_each_in_its_own_mode() {
    let lost = Cluster::new(Tuning::default());
    let node = lost.start_idle().await;
    let tablet = Tablet::enroll(&node, "t", "north").await;
    tablet.capture(&node, 1).await;
    let backup = lost.backup();
    tablet.capture(&node, 2).await;
    node.hold("north").await;
    tablet.capture(&node, 3).await;
    node.ok("PUT /v1/regions/north", json!({"captures": "share"})).await;
    node.ok("DELETE /v1/devices/t?wipe=true", Value::Null).await;

    let restored = backup.start_idle().await;
    restore(&restored, &lost, false).await.unwrap();
    let tablet = Tablet::enroll(&restored, "t", "north").await;
    assert_eq!(restored.captured("north").await, ["t/1", "t/2", "t/3"]);
    tablet.capture(&restored, 3).await;
    assert_eq!(restored.captured("north").await.len(), 3);
    assert_eq!(present(&restored, "t%2F1 t%2F2 t%2F3").await, "t%2F1 t%2F2");
    assert!(promoted(&restored, "t/3").await);
}

#[tokio::test(start_paused = true)]
async fn captures_that_a_tablet_could_not_send_again_are_carried_over_behind_its_later_ones() {
    for mode in ["share", "hold"] {
        let lost = Cluster::new(Tuning::default());
        let node = lost.start_idle().await;
        node.ok("PUT /v1/regions/north", json!({"captures": mode})).await;
        let (tablet, backup) = (Tablet::enroll(&node, "t", "north").await, lost.backup());
        let expired = Tablet::frame((1, 1), None, &[add("old"), add("gone")]);
        let kept = [Tablet::frame((1, 3), None, &[delete("gone"), add("new")])];
        tablet.upload(&node, &[], &[expired, kept[0].clone()]).await;

        let restored = backup.start_idle().await;
        tablet.upload(&restored, &[], &kept).await;
        restore(&restored, &lost, false).await.unwrap();
        assert_eq!(tablet.upload(&restored, &[1], &kept).await.marks, [4]);
        assert_eq!(restored.captured("north").await, ["t/new", "t/old", "t/gone"]);
        assert_eq!(promoted(&restored, "t/old").await, mode == "hold");
        assert!(!promoted(&restored, "t/gone").await);
        assert_eq!(present(&restored, "t%2Fold t%2Fgone").await, "t%2Fold");
    }
}

#[tokio::test(start_paused = true)]
async fn a_second_restore_repeats_nothing_however_much_was_written_since() {
    let lost = Cluster::new(Tuning { recent_requests: 2, ..Tuning::default() });
    let node = lost.start_idle().await;
    let good = node.upsert("north", &["a", "b"]).await;
    node.region("north").await;
    node.upsert("north", &["mistake"]).await;
    node.upsert("south", &["a"]).await;
    let backup = lost.backup();
    node.ok("POST /v1/regions/north/rollback", json!({"version": good})).await;
    node.ok(CHANGE, json!({"delete": ["a"]})).await;
    node.ok("DELETE /v1/regions/south", Value::Null).await;

    let restored = backup.start_idle().await;
    restore(&restored, &lost, false).await.unwrap();
    for id in ["a", "c", "d", "e"] {
        restored.upsert("north", &[id]).await;
        restored.upsert("south", &[id]).await;
    }
    assert_eq!(restore(&restored, &lost, false).await.unwrap(), Carried::default());
    assert_eq!(present(&restored, "a b c e mistake").await, "a b c e");
    assert_eq!(restored.region("south").await.1, 4);
}

#[tokio::test(start_paused = true)]
async fn a_lost_store_that_is_found_later_undoes_no_write_by_its_rollbacks_and_deleted_regions() {
    let lost = Cluster::new(Tuning::default());
    let node = lost.start_idle().await;
    let good = node.upsert("north", &["a", "b"]).await;
    node.region("north").await;
    node.upsert("north", &["mistake"]).await;
    node.upsert("south", &["old"]).await;
    let backup = lost.backup();
    node.ok("POST /v1/regions/north/rollback", json!({"version": good})).await;
    node.ok(CHANGE, json!({"delete": ["a", "b"]})).await;
    node.ok("DELETE /v1/regions/south", Value::Null).await;

    let restored = backup.start_idle().await;
    restored.ok("POST /v1/restore", json!({"accept_loss": true})).await;
    restored.upsert("north", &["a", "c"]).await;
    restored.upsert("south", &["new"]).await;
    restore(&restored, &lost, false).await.unwrap();
    assert_eq!(present(&restored, "a b c mistake").await, "a c");
    assert_eq!(restored.region("south").await.1, 1);
    restored.get("/v1/regions/south/records/new").await;
}

#[tokio::test(start_paused = true)]
async fn a_rollback_after_any_number_of_restores_leaves_a_tablets_delete_alone() {
    let mut lost = Cluster::new(Tuning::default());
    let node = lost.start_idle().await;
    node.upsert("north", &["a"]).await;
    let tablet = Tablet::enroll(&node, "t", "north").await;
    tablet.capture(&node, 1).await;
    let (version, monday) = (node.region("north").await.0, lost.backup());
    tablet.upload(&node, &[], &[Tablet::frame((1, 2), None, &[delete("1")])]).await;
    node.ok(CHANGE, json!({"delete": ["a"]})).await;

    for _ in 0..2 {
        let copy = monday.backup();
        let restored = copy.start_idle().await;
        for name in copy.stored("nodes").await.into_keys() {
            copy.objects.delete(&name.into()).await.unwrap();
        }
        restore(&restored, &lost, false).await.unwrap();
        restored.ok("POST /v1/regions/north/rollback", json!({"version": version})).await;
        assert_eq!(present(&restored, "a t%2F1").await, "a");
        lost = copy;
    }
}

#[tokio::test(start_paused = true)]
async fn a_lost_rollback_brings_back_a_record_and_the_capture_held_over_it() {
    let lost = Cluster::new(Tuning::default());
    let node = lost.start_idle().await;
    node.hold("north").await;
    let version = node.upsert("north", &["t/1"]).await;
    let tablet = Tablet::enroll(&node, "t", "north").await;
    tablet.capture(&node, 1).await;
    let backup = lost.backup();
    node.ok(CHANGE, json!({"delete": ["t/1"]})).await;
    node.ok("POST /v1/regions/north/rollback", json!({"version": version})).await;

    let restored = backup.start_idle().await;
    restore(&restored, &lost, false).await.unwrap();
    assert_eq!(present(&restored, "t%2F1").await, "t%2F1", "the record is back");
    assert!(promoted(&restored, "t/1").await);
}

#[tokio::test(start_paused = true)]
async fn a_new_capture_under_a_deleted_key_survives_a_restore_beside_a_running_node() {
    for (delay_ms, mode) in (0..1600).step_by(50).zip(["share", "hold"].into_iter().cycle()) {
        let lost = Cluster::new(Tuning::default());
        let node = lost.start_idle().await;
        node.ok("PUT /v1/regions/north", json!({"captures": mode})).await;
        let tablet = Tablet::enroll(&node, "t", "north").await;
        tablet.capture(&node, 1).await;
        let backup = lost.backup();
        node.ok(CHANGE, json!({"delete": ["t/1"]})).await;

        let (slow, other) = (backup.start_idle().await, backup.start_idle().await);
        *slow.link.write_delay.lock() = Duration::from_millis(100);
        let capture_anew = async {
            tokio::time::sleep(Duration::from_millis(delay_ms)).await;
            upload_through_closure(&tablet, &other, &[Tablet::frame((2, 1), None, &[add("1")])])
                .await
        };
        tokio::join!(biased; restore(&slow, &lost, false), capture_anew).0.unwrap();
        promoted(&other, "t/1").await;
        assert_eq!(present(&other, "t%2F1").await, "t%2F1", "{mode}, after {delay_ms} ms");
    }
}

#[tokio::test(start_paused = true)]
async fn a_restore_that_is_killed_at_any_point_is_finished_by_the_next() {
    let lost = Cluster::new(Tuning { commit_bytes: 1, ..Tuning::default() });
    let node = lost.start_idle().await;
    let good = node.upsert("north", &["a", "b"]).await;
    node.region("north").await;
    node.upsert("north", &["mistake"]).await;
    let (tablet, backup) = (Tablet::enroll(&node, "t", "north").await, lost.backup());
    tablet.capture(&node, 1).await;
    node.ok("POST /v1/regions/north/rollback", json!({"version": good})).await;
    tablet.capture(&node, 2).await;
    node.ok(CHANGE, json!({"delete": ["a", "t/1"]})).await;
    tablet.capture(&node, 3).await;

    for writes in 0..20 {
        let copy = backup.backup();
        let killed = copy.start_idle().await;
        *killed.link.write_delay.lock() = seconds(1);
        _ = tokio::time::timeout(seconds(writes), restore(&killed, &lost, false)).await;
        copy.kill(&killed);
        let restored = copy.start_idle().await;
        restore(&restored, &lost, false).await.unwrap();
        assert_eq!(restored.captured("north").await, ["t/1", "t/2", "t/3"]);
        assert_eq!(present(&restored, "a b mistake t%2F1 t%2F2").await, "b t%2F2", "{writes}");
    }
}

#[tokio::test(start_paused = true)]
async fn regions_that_were_made_or_remade_since_the_backup_keep_their_settings_and_versions() {
    let lost = Cluster::new(Tuning::default());
    let node = lost.start_idle().await;
    for region in ["reused", "reloaded"] {
        node.upsert(region, &["old"]).await;
    }
    let backup = lost.backup();
    for region in ["reused", "reloaded"] {
        node.ok(&format!("DELETE /v1/regions/{region}"), Value::Null).await;
    }
    for region in ["reused", "new"] {
        let held = json!({"captures": "hold", "keep_captures": 5});
        node.ok(&format!("PUT /v1/regions/{region}"), held).await;
    }
    for region in ["reloaded", "loaded"] {
        node.upsert(region, &["a"]).await;
    }

    let restored = backup.start_idle().await;
    restore(&restored, &lost, false).await.unwrap();
    for region in ["reused", "new", "reloaded", "loaded"] {
        assert_eq!(settings(&restored, region).await, settings(&node, region).await, "{region}");
        let (version, count) = restored.region(region).await;
        assert!(version > node.region(region).await.0 && count == 0, "{region}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_tablet_that_takes_a_bundle_after_a_restore_reads_its_receipts_from_the_start() {
    let lost = Cluster::new(Tuning::default());
    let node = lost.start_idle().await;
    let (tablet, backup) = (Tablet::enroll(&node, "t", "north").await, lost.backup());
    let receipts_through = node.upsert("north", &["a"]).await;
    let restored = backup.start_idle().await;
    restore(&restored, &lost, false).await.unwrap();

    let step = async |poll| match tablet.poll(&restored, &poll).await.unwrap().next {
        Next::Step(step) => Some(step),
        _ => None,
    };
    let holds = Some(step(Poll::default()).await.unwrap().target.held());
    let seeded = step(Poll { holds, receipts_through, ..Poll::default() }).await;
    assert!(seeded.is_some_and(|step| step.restored));
}

#[tokio::test(start_paused = true)]
async fn a_lost_store_that_had_nothing_new_is_known_after_an_older_backup_is_restored() {
    let first = Cluster::new(Tuning::default());
    let node = first.start_idle().await;
    node.upsert("north", &["a"]).await;
    let older = first.backup();
    node.ok(CHANGE, json!({"delete": ["a"]})).await;
    let second = first.backup();
    restore(&second.start_idle().await, &first, false).await.unwrap();

    let third = older.start_idle().await;
    assert_eq!(restore(&third, &second, false).await.unwrap().deletes, 1);
    assert_eq!(restore(&third, &first, false).await.unwrap(), Carried::default());
}

#[tokio::test(start_paused = true)]
async fn a_rollback_whose_version_is_collected_during_a_restore_is_never_dropped_in_silence() {
    let mut refusals = 0;
    for delay_ms in (50..1500).step_by(100) {
        let (store_timeout, retention) = (seconds(3600), seconds(3600));
        let lost = Cluster::new(Tuning { store_timeout, retention, ..Tuning::tiny() });
        let node = lost.start_idle().await;
        let good = node.upsert("north", &["a"]).await;
        node.region("north").await;
        node.upsert("north", &["mistake"]).await;
        node.region("north").await;
        let backup = lost.backup();
        node.ok("POST /v1/regions/north/rollback", json!({"version": good})).await;

        let paused = backup.start_idle().await;
        *paused.link.write_delay.lock() = Duration::from_millis(100);
        _ = tokio::join!(restore(&paused, &lost, false), async {
            tokio::time::sleep(Duration::from_millis(delay_ms)).await;
            paused.link.cut.send_replace(true);
            let other = backup.start().await;
            wait(200).await;
            backup.kill(&other);
            paused.link.cut.send_replace(false);
        });
        let restored = backup.start_idle().await;
        match restore(&restored, &lost, false).await {
            Ok(_) => assert_eq!(present(&restored, "a mistake").await, "a", "{delay_ms} ms"),
            Err(_) => refusals += 1,
        }
    }
    assert!(refusals > 0);
}

#[tokio::test(start_paused = true)]
async fn a_lost_store_that_went_on_after_the_restore_gives_its_later_deletes() {
    let lost = Cluster::new(Tuning::default());
    let node = lost.start_idle().await;
    node.upsert("north", &["a", "b", "c"]).await;
    let restored = lost.backup().start_idle().await;
    node.ok(CHANGE, json!({"delete": ["a"]})).await;
    restore(&restored, &lost, false).await.unwrap();
    node.ok(CHANGE, json!({"delete": ["b", "c"]})).await;
    restored.upsert("north", &["a", "c"]).await;
    // The delete of `c` is logged under a repeat of its upsert.
    assert_eq!(restore(&restored, &lost, false).await.unwrap().deletes, 2);
    assert_eq!(present(&restored, "a b c").await, "a c");
}
