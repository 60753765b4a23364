//! Going back to a backup of a history that an earlier restore has replaced.

use super::*;

/// Tuesday's backup, restored after a store that had itself gone back to Monday's.
async fn after_two_restores(
    before_tuesday: impl AsyncFn(&Member, u64),
    after_tuesday: impl AsyncFn(&Member, u64),
) -> Member {
    let first = Cluster::new(Tuning::default());
    let node = first.start_idle().await;
    let (version, monday) = (node.upsert("north", &["a"]).await, first.backup());
    before_tuesday(&node, version).await;
    let (version, tuesday) = (node.upsert("north", &["b", "c"]).await, first.backup());
    after_tuesday(&node, version - 1).await;

    wait(60).await;
    let second = monday.start_idle().await;
    restore(&second, &first, false).await.unwrap();
    second.ok(CHANGE, json!({"delete": ["c"]})).await;
    let third = tuesday.start_idle().await;
    restore(&third, &monday, false).await.unwrap();
    third
}

async fn delete_b(node: &Member, _: u64) {
    node.ok(CHANGE, json!({"delete": ["b"]})).await;
}

async fn roll_back(node: &Member, version: u64) {
    node.ok("POST /v1/regions/north/rollback", json!({"version": version})).await;
}

async fn nothing(_: &Member, _: u64) {}

#[tokio::test(start_paused = true)]
async fn what_either_history_removed_after_the_backup_stays_removed() {
    assert_eq!(present(&after_two_restores(nothing, delete_b).await, "a b c").await, "a");
    assert_eq!(present(&after_two_restores(nothing, roll_back).await, "a b c").await, "a");
}

#[tokio::test(start_paused = true)]
async fn what_was_removed_before_the_backup_is_not_removed_again() {
    assert_eq!(present(&after_two_restores(delete_b, nothing).await, "a b c").await, "a b");
    let delete_region = async |node: &Member, _| {
        node.ok("DELETE /v1/regions/north", Value::Null).await;
    };
    assert_eq!(present(&after_two_restores(delete_region, nothing).await, "a b c").await, "b");
}

#[tokio::test(start_paused = true)]
async fn a_delete_that_an_older_backup_took_before_its_restore_holds_in_a_newer_one() {
    let first = Cluster::new(Tuning::default());
    let node = first.start_idle().await;
    node.upsert("north", &["a", "b", "c"]).await;
    let monday = first.backup();
    delete_b(&node, 0).await;
    let tuesday = first.backup();

    wait(600).await;
    let second = monday.start_idle().await;
    second.ok(CHANGE, json!({"delete": ["a"]})).await;
    restore(&second, &first, false).await.unwrap();
    let third = tuesday.start_idle().await;
    restore(&third, &monday, false).await.unwrap();
    assert_eq!(present(&third, "a b c").await, "c");
}

#[tokio::test(start_paused = true)]
async fn one_wrong_calendar_neither_revives_a_delete_nor_drops_a_later_write() {
    for (misdated, days) in (0..4).flat_map(|step| [(step, -400), (step, 400)]) {
        let date = |node: &Member, step| {
            node.calendar.set_error_days(if step == misdated { days } else { 0 });
        };
        let first = Cluster::new(Tuning::default());
        let node = first.start_idle().await;
        node.upsert("north", &["a"]).await;
        let monday = first.backup();
        date(&node, 0);
        node.upsert("north", &["b"]).await;
        let tuesday = first.backup();

        wait(600).await;
        let second = monday.start_idle().await;
        date(&second, 1);
        restore(&second, &first, false).await.unwrap();
        second.ok(CHANGE, json!({"delete": ["a", "b"]})).await;
        wait(600).await;
        let third = tuesday.start_idle().await;
        date(&third, 2);
        third.upsert("north", &["a"]).await;
        date(&third, 3);
        restore(&third, &monday, false).await.unwrap();
        assert_eq!(present(&third, "a b").await, "a", "{misdated}, {days}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_delete_after_a_lossy_restore_follows_a_snapshots_old_upsert_and_precedes_its_new_one() {
    // The days by which the lossy restore's calendar is wrong, and that of the snapshot's node.
    for (days, old_is_deleted) in [([0, 0], true), ([0, -400], true), ([400, 0], false)] {
        let first = Cluster::new(Tuning::default());
        let node = first.start_idle().await;
        node.upsert("north", &["a", "b"]).await;
        let older = first.backup();
        node.upsert("north", &["a"]).await;
        let snapshot = first.backup();

        wait(600).await;
        let second = older.start_idle().await;
        second.calendar.set_error_days(days[0]);
        second.ok("POST /v1/restore", json!({"accept_loss": true})).await;
        second.ok(CHANGE, json!({"delete": ["a", "b"]})).await;
        wait(600).await;
        let third = snapshot.start_idle().await;
        third.calendar.set_error_days(days[1]);
        third.upsert("north", &["b"]).await;
        third.calendar.set_error_days(0);
        match days {
            [0, 0] => restore(&third, &older, false).await.unwrap(),
            _ => restore_accepting(&third, &older, "wrongly dated").await,
        };
        let right = if old_is_deleted { "b" } else { "a b" };
        assert_eq!(present(&third, "a b").await, right, "{days:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_token_that_was_revoked_under_a_wrong_date_stays_revoked() {
    let lost = Cluster::new(Tuning::default());
    let node = lost.start_idle().await;
    let (tablet, backup) = (Tablet::enroll(&node, "t", "north").await, lost.backup());
    node.ok("POST /v1/restore", json!({"accept_loss": true})).await;

    let restored = backup.start_idle().await;
    restored.calendar.set_error_days(-400);
    restored.ok("DELETE /v1/devices/t", Value::Null).await;
    restored.calendar.set_error_days(0);
    restore(&restored, &lost, false).await.unwrap();
    assert_eq!(tablet.poll(&restored, &Poll::default()).await, Err(401));
}

#[tokio::test(start_paused = true)]
async fn a_lost_rollback_to_a_version_that_the_backup_jumped_over_is_carried_over() {
    let first = Cluster::new(Tuning::default());
    let node = first.start_idle().await;
    node.upsert("north", &["a"]).await;
    let monday = first.backup();
    let (version, tuesday) = (node.upsert("north", &["b"]).await, first.backup());
    let second = monday.start_idle().await;
    restore(&second, &first, false).await.unwrap();
    second.upsert("north", &["c"]).await;

    wait(600).await;
    let third = tuesday.start_idle().await;
    restore(&third, &monday, false).await.unwrap();
    third.upsert("north", &["d"]).await;
    roll_back(&third, version).await;
    wait(600).await;
    let fourth = monday.backup().start_idle().await;
    restore(&fourth, &tuesday, false).await.unwrap();
    assert_eq!(present(&fourth, "a c d").await, "a");
}

#[tokio::test(start_paused = true)]
async fn a_newer_backup_is_restored_though_an_older_one_was_under_a_wrong_calendar() {
    let first = Cluster::new(Tuning::default());
    let node = first.start_idle().await;
    node.upsert("north", &["a"]).await;
    let monday = first.backup();
    node.upsert("north", &["b"]).await;
    let second = monday.start_idle().await;
    second.calendar.set_error_days(400);
    restore(&second, &first, false).await.unwrap();
    second.ok(CHANGE, json!({"delete": ["a"]})).await;
    let third = first.backup().start_idle().await;
    restore(&third, &monday, false).await.unwrap();
    assert_eq!(present(&third, "a b").await, "b");
}

#[tokio::test(start_paused = true)]
async fn a_second_restore_takes_back_a_rolled_back_delete_unless_the_back_office_has_written_since()
{
    for (writes_first, writes_since) in [(false, false), (true, false), (true, true)] {
        let lost = Cluster::new(Tuning::default());
        let node = lost.start_idle().await;
        let good = node.upsert("north", &["a"]).await;
        let backup = lost.backup();
        let restored = backup.backup().start_idle().await;
        node.ok(CHANGE, json!({"delete": ["a"]})).await;
        if writes_first {
            restored.upsert("north", &["b"]).await;
        }
        restore(&restored, &lost, false).await.unwrap();
        roll_back(&node, good).await;
        if writes_since {
            restored.upsert("north", &["b"]).await;
            restore_accepting(&restored, &lost, "the rollbacks of north").await;
        } else {
            restore(&restored, &lost, false).await.unwrap();
        }
        assert_eq!(present(&restored, "a").await == "a", !writes_since);
        assert_eq!(present(&restored, "b").await == "b", writes_first);

        let again = backup.start_idle().await;
        restore(&again, &lost, false).await.unwrap();
        assert_eq!(present(&again, "a").await, "a");
    }
}

#[tokio::test(start_paused = true)]
async fn a_lost_rollback_to_a_version_between_two_backups_is_carried_over() {
    let first = Cluster::new(Tuning::default());
    let node = first.start_idle().await;
    node.upsert("north", &["a", "b"]).await;
    let monday = first.backup_by_command(&node).await;
    delete_b(&node, 0).await;
    let tuesday = first.backup_by_command(&node).await;
    let second = monday.start_idle().await;
    assert_refused(&second, CHANGE, json!({"delete": ["a"]})).await;
    restore(&second, &first, false).await.unwrap();
    second.ok(CHANGE, json!({"delete": ["a"]})).await;

    let third = tuesday.start_idle().await;
    restore(&third, &monday, false).await.unwrap();
    roll_back(&third, 2).await;
    let fourth = monday.backup().start_idle().await;
    restore(&fourth, &tuesday, false).await.unwrap();
    assert_eq!(present(&fourth, "a b").await, "a");
}

#[tokio::test(start_paused = true)]
async fn a_backup_on_which_a_node_has_run_is_restored_after_one_under_a_wrong_calendar() {
    let first = Cluster::new(Tuning::default());
    let node = first.start_idle().await;
    node.upsert("north", &["a"]).await;
    let monday = first.backup();
    node.upsert("north", &["b"]).await;
    let tuesday = first.backup();
    node.upsert("north", &["c"]).await;
    let second = monday.start_idle().await;
    second.calendar.set_error_days(400);
    restore(&second, &first, false).await.unwrap();
    let third = tuesday.start_idle().await;
    restore(&third, &monday, false).await.unwrap();
    assert_eq!(present(&third, "a b c").await, "a b");
}

#[tokio::test(start_paused = true)]
async fn a_regions_deletion_holds_in_an_older_backup_and_then_in_a_newer_one() {
    let first = Cluster::new(Tuning::default());
    let node = first.start_idle().await;
    node.upsert("north", &["a"]).await;
    let monday = first.backup_by_command(&node).await;
    node.upsert("north", &["b"]).await;
    let tuesday = first.backup_by_command(&node).await;
    node.ok("DELETE /v1/regions/north", Value::Null).await;

    let second = monday.start_idle().await;
    assert_refused(&second, CHANGE, upserts(&["c"])).await;
    restore(&second, &first, false).await.unwrap();
    second.upsert("north", &["c"]).await;
    let third = tuesday.start_idle().await;
    restore(&third, &monday, false).await.unwrap();
    assert_eq!(present(&third, "a b").await, "", "a record of the deleted region is back");
}

#[tokio::test(start_paused = true)]
async fn a_backup_of_a_replaced_history_takes_the_deletes_of_the_one_that_replaced_it() {
    let first = Cluster::new(Tuning::default());
    let node = first.start_idle().await;
    node.upsert("north", &["a"]).await;
    let tablet = Tablet::enroll(&node, "t", "north").await;
    let monday = first.backup_by_command(&node).await;
    node.upsert("north", &["b", "c"]).await;
    node.upsert("south", &["a"]).await;
    node.ok("PUT /v1/devices/t", json!({"regions": ["south"]})).await;
    let tuesday = first.backup_by_command(&node).await;

    let second = monday.start_idle().await;
    second.ok("POST /v1/restore", json!({"accept_loss": true})).await;
    second.ok(CHANGE, json!({"delete": ["b"]})).await;
    tablet.capture(&second, 1).await;
    let third = tuesday.start_idle().await;
    restore(&third, &monday, false).await.unwrap();
    assert_eq!(present(&third, "a b c t%2F1").await, "a c t%2F1");
    assert_eq!(third.get("/v1/devices/t").await["regions"], json!(["south"]));
}
