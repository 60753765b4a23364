//! Captures that a tablet has let go, and regions that it has left.

use cellsync_host::Disk;
use serde_json::{Value, json};

use super::{journal_files, reassign, rest};
use crate::site::*;

/// A tablet of `r` with the capture 100, and a region `s`.
async fn two_regions() -> (Site, Tablet) {
    let site = Site::new("share").await;
    let tablet = site.tablet().await;
    tablet.add([100]);
    tablet.sync().await;
    site.insert("s", [60]).await;
    (site, tablet)
}

#[tokio::test(start_paused = true)]
async fn a_delete_does_not_make_a_deleted_region_exist_again() {
    for has_default in [false, true] {
        let (site, tablet) = two_regions().await;
        reassign(&site, &tablet, "s").await;
        site.call("DELETE", "regions/r", Value::Null).await;
        if has_default {
            site.call("PUT", "collection", json!({"captures": "share"})).await;
        }
        tablet.engine.delete(&["t/100"]).unwrap();
        tablet.sync().await;
        site.call("PUT", "collection", json!({"captures": "hold"})).await;
        site.insert("r", [70]).await;
        assert_eq!(site.call("GET", "regions/r", Value::Null).await["captures"], "hold");
    }
}

#[tokio::test(start_paused = true)]
async fn captures_are_searched_through_a_backups_earlier_assignment_and_after_it() {
    for (captures, has_lost_store) in
        [("hold", true), ("hold", false), ("share", true), ("share", false)]
    {
        let (mut site, tablet) = two_regions().await;
        site.call("PUT", "regions/s", json!({"captures": captures})).await;
        let backup = site.store.fork();
        reassign(&site, &tablet, "s").await;
        tablet.add(200..220);
        tablet.sync().await;
        let lost = site.store.clone();
        site.go_back_to(backup).await;
        _ = tablet.try_sync(MINUTE).await;
        assert!(tablet.found().is_superset(&set(200..220)), "{captures}");

        if has_lost_store {
            site.restore_after(lost).await;
        } else {
            site.call("POST", "restore", json!({"accept_loss": true})).await;
            site.call("PUT", "devices/t", json!({"regions": ["s"]})).await;
        }
        tablet.sync().await;
        assert_eq!(tablet.found(), set([60].into_iter().chain(200..220)), "{captures}");
        assert_eq!(site.feed("s").await, Vec::from_iter(200..220));
    }
}

#[tokio::test(start_paused = true)]
async fn captures_that_a_backups_lower_limit_evicts_come_back_with_the_restore() {
    let mut site = Site::new("hold").await;
    let tablet = site.tablet().await;
    tablet.add(100..120);
    tablet.sync().await;
    site.call("PUT", "regions/r", json!({"keep_captures": 5})).await;
    let backup = site.store.fork();
    site.call("PUT", "regions/r", json!({"keep_captures": 50})).await;
    let lost = site.store.clone();
    site.go_back_to(backup).await;
    tablet.sync().await;
    site.restore_after(lost).await;
    tablet.sync().await;
    assert_eq!(tablet.found(), set((0..50).chain(100..120)));
}

#[tokio::test(start_paused = true)]
async fn a_higher_limit_brings_back_a_capture_whose_key_has_been_used_in_another_region() {
    let site = Site::new("hold").await;
    site.call("PUT", "regions/s", json!({"captures": "hold"})).await;
    site.call("PUT", "regions/r", json!({"keep_captures": 1})).await;
    let tablet = site.tablet().await;
    tablet.add(100..103);
    tablet.sync().await;
    site.call("PUT", "devices/t", json!({"regions": ["s", "r"]})).await;
    tablet.sync().await;
    tablet.try_add("100", 200).unwrap();
    site.call("PUT", "regions/r", json!({"keep_captures": 10})).await;
    tablet.sync().await;
    tablet.try_add("100", 200).unwrap();
    assert_eq!(tablet.found(), set((0..50).chain([100, 101, 102, 200])));
}

#[tokio::test(start_paused = true)]
async fn a_tablet_that_is_ahead_of_a_backup_keeps_its_region_until_the_restore() {
    capture_after_meeting_a_backup(true).await;
}

#[tokio::test(start_paused = true)]
async fn a_capture_goes_to_its_own_region_though_the_tablet_has_met_a_backup_before_its_restore() {
    capture_after_meeting_a_backup(false).await;
}

async fn capture_after_meeting_a_backup(has_region_changed: bool) {
    let (mut site, tablet) = two_regions().await;
    let backup = site.store.fork();
    if has_region_changed {
        site.insert("s", [61]).await;
    }
    reassign(&site, &tablet, "s").await;
    let lost = site.store.clone();
    site.go_back_to(backup).await;
    _ = tablet.try_sync(MINUTE).await;
    site.restore_after(lost).await;
    tablet.add([101]);
    tablet.sync().await;
    assert_eq!(site.feed("s").await, [101], "it goes to the backup's region");
}

/// A tablet that has held the captures 100 to 129 in `r`, and has been lent to `s` for a while.
async fn lent(keep_captures: u64) -> (Site, Tablet) {
    let site = Site::new("hold").await;
    site.insert("s", [60]).await;
    site.call("PUT", "regions/r", json!({"keep_captures": keep_captures})).await;
    let tablet = site.tablet().await;
    tablet.add(100..120);
    tablet.sync().await;
    tablet.add(120..130);
    reassign(&site, &tablet, "s").await;
    rest(&tablet).await;
    assert_eq!(tablet.found(), set([60]));
    (site, tablet.restart(|disk, _| disk.lose_power()))
}

#[tokio::test(start_paused = true)]
async fn a_lent_tablet_comes_back_to_its_held_captures_less_those_that_have_ended() {
    let (site, tablet) = lent(100).await;
    tablet.engine.delete(&["t/100"]).unwrap();
    tablet.try_add("101", 200).unwrap();
    site.delete(&["t/102"]).await;
    reassign(&site, &tablet, "r").await;
    assert_eq!(tablet.found(), set((0..50).chain([101]).chain(103..130)));
    tablet.finish_upkeep();
    assert_eq!(tablet.restart(|_, _| {}).found(), set((0..50).chain([101]).chain(103..130)));
    assert_eq!(site.feed("r").await, Vec::from_iter(100..130));
}

#[tokio::test(start_paused = true)]
async fn a_lent_tablet_keeps_no_more_held_captures_than_their_region_allows() {
    let (site, tablet) = lent(5).await;
    site.call("PUT", "regions/r", json!({"keep_captures": 100})).await;
    reassign(&site, &tablet, "r").await;
    assert_eq!(tablet.found(), set((0..50).chain(125..130)));
}

#[tokio::test(start_paused = true)]
async fn a_wipe_erases_the_held_captures_of_a_region_that_the_tablet_has_left() {
    let (site, tablet) = lent(100).await;
    assert!(tablet.log_bytes() > 0);
    site.call("DELETE", "devices/t?wipe=true", Value::Null).await;
    tablet.try_sync(MINUTE).await.unwrap_err();
    assert_eq!((tablet.engine.status().wiped, tablet.log_bytes()), (true, 0));
}

#[tokio::test(start_paused = true)]
async fn an_old_bundle_of_a_former_region_shows_no_record_whose_delete_has_expired() {
    let (site, tablet) = two_regions().await;
    let bundle = site.fetch("GET", "regions/r/bundle", Value::Null).await;
    reassign(&site, &tablet, "s").await;
    tablet.engine.delete(&["t/100"]).unwrap();
    tablet.sync().await;
    rest(&tablet).await;
    let token = site.token("t", &["r"]).await;
    let tablet = tablet.restart(|_, options| options.token = Some(token));
    tablet.engine.seed(&cellsync::Bundle::open(bundle).unwrap()).await.unwrap();
    assert_eq!(tablet.found(), set((0..50).chain([60])));
    assert_eq!(tablet.restart(|_, _| {}).found(), set((0..50).chain([60])));
}

#[tokio::test(start_paused = true)]
async fn a_tablet_that_has_forgotten_a_delete_shows_its_other_records_after_one_sync() {
    let (site, tablet) = moved_with_an_expired_delete().await;
    site.upsert("r", [("t/101".into(), 101)]).await;
    let bundle = site.fetch("GET", "regions/r/bundle", Value::Null).await;
    let token = site.token("t", &["r"]).await;
    let tablet = tablet.restart(|_, options| options.token = Some(token));
    tablet.engine.seed(&cellsync::Bundle::open(bundle).unwrap()).await.unwrap();
    assert!(!tablet.engine.status().complete);
    tablet.sync().await;
    assert_eq!(
        (tablet.found(), tablet.engine.status().complete),
        (set((0..50).chain([101])), true)
    );
}

/// A tablet that has moved from `r` to `s`, and whose delete of the capture 100 has expired there.
async fn moved_with_an_expired_delete() -> (Site, Tablet) {
    let (site, tablet) = two_regions().await;
    site.upsert("u", [("t/100".into(), 100)]).await;
    reassign(&site, &tablet, "s").await;
    tablet.engine.delete(&["t/100"]).unwrap();
    tablet.sync().await;
    rest(&tablet).await;
    (site, tablet)
}

#[tokio::test(start_paused = true)]
async fn an_expired_delete_hides_no_record_that_a_new_first_region_still_has() {
    let (site, tablet) = moved_with_an_expired_delete().await;
    reassign(&site, &tablet, "u").await;
    assert_eq!(site.call("GET", "regions/u", Value::Null).await["count"], 1);
    assert_eq!(tablet.found(), set([100]), "it hides the record");

    // Without its replica, the tablet reads the region's receipts from the start.
    let tablet = tablet.restart(|disk, _| disk.remove_dir_all("/tablet/index".as_ref()).unwrap());
    tablet.sync().await;
    assert_eq!(tablet.found(), set([100]), "it hides the record");
}

/// The size of the journal once `count` deletes have expired, and the daily check has rewritten it.
async fn journal_bytes_after_deletes(has_moved: bool, count: u64) -> u64 {
    let (site, tablet) = two_regions().await;
    if has_moved {
        reassign(&site, &tablet, "s").await;
    }
    let ids = Vec::from_iter((0..count).map(|number| format!("t/gone-{number}")));
    tablet.engine.delete(&Vec::from_iter(ids.iter().map(String::as_str))).unwrap();
    tablet.sync().await;
    for _ in 0..3 {
        rest(&tablet).await;
    }
    tablet.disk.open(&journal_files()[0]).unwrap().size().unwrap()
}

#[tokio::test(start_paused = true)]
async fn expired_deletes_leave_the_journal_of_a_tablet_that_has_moved() {
    let bound = 2 * journal_bytes_after_deletes(false, 1).await;
    assert!(journal_bytes_after_deletes(false, 2000).await <= bound);
    let bytes = journal_bytes_after_deletes(true, 2000).await;
    assert!(bytes <= bound, "a tablet that has moved keeps them: {bytes} bytes");
}

#[tokio::test(start_paused = true)]
async fn a_capture_that_reaches_a_snapshot_too_keeps_the_mode_that_it_met_first() {
    for (stale, first) in [("hold", "share"), ("share", "hold")] {
        let mut site = Site::new(stale).await;
        let tablet = site.tablet().await;
        let snapshot = site.store.fork();
        site.call("PUT", "regions/r", json!({"captures": first})).await;
        tablet.add([100]);
        // This copy of the tablet never hears of the upload, so it has no witness of that.
        let unaware = tablet.copy(7);
        tablet.sync().await;
        let lost = site.store.clone();
        site.go_back_to(snapshot).await;
        unaware.sync().await;

        site.restore_after(lost).await;
        let count = async || site.call("GET", "regions/r", Value::Null).await["count"].take();
        assert_eq!(count().await, 50 + u64::from(first == "share"));
        for tablet in [&tablet, &unaware] {
            tablet.sync().await;
            assert_eq!(tablet.found(), set((0..50).chain([100])), "{first}");
        }
        assert_eq!(site.feed("r").await, [100]);
        let cursor = site.call("GET", "regions/r/captures", Value::Null).await["next"].take();
        site.call("POST", "regions/r/promote", json!({"ids": ["t/100"], "cursor": cursor})).await;
        assert_eq!(count().await, 51);
        site.delete(&["t/100"]).await;
        unaware.sync().await;
        assert_eq!(unaware.found(), set(0..50));
    }
}

#[tokio::test(start_paused = true)]
async fn a_tablet_searches_a_capture_that_is_held_again_over_the_record_that_came_back() {
    let mut site = Site::new("share").await;
    let tablet = site.tablet().await;
    tablet.add([99]);
    tablet.sync().await;
    tablet.add([100]);
    let first = site.upsert("r", [("t/100".into(), 70)]).await;
    site.upsert("r", [("t/100".into(), 71)]).await;
    let snapshot = site.store.fork();
    site.call("PUT", "regions/r", json!({"captures": "hold"})).await;
    let unaware = tablet.copy(7);
    tablet.sync().await;
    let lost = site.store.clone();
    site.go_back_to(snapshot).await;
    unaware.sync().await;

    site.restore_after(lost).await;
    for payload in [71, 70] {
        let record = site.call("GET", "regions/r/records/t%2F100", Value::Null).await;
        assert_eq!(record["payload"], payload);
        for tablet in [&tablet, &unaware] {
            tablet.sync().await;
            assert_eq!(tablet.found(), set((0..50).chain([99, 100])), "{payload}");
        }
        site.call("POST", "regions/r/rollback", json!({"version": first})).await;
    }
}
