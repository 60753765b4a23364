//! Journals that don't know what has been sent since, because they are lost or from a backup.

use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;

use cellsync_host::{Disk, MemoryDisk};
use cellsync_protocol::sealed_len;
use cellsync_protocol::v2::{self, Frame, Scope};
use serde_json::{Value, json};

use super::unreadable::{Outage, files, sorted_feed, sync_past};
use super::{journal_files, lose_journal, rest};
use crate::handover::only_polls;
use crate::link::Delivery;
use crate::site::*;

const MODES: [&str; 2] = ["share", "hold"];

/// Has uploads step over the first segment of these captures. It returns the disk from before.
async fn step_over(tablet: &Tablet, numbers: Range<u64>) -> (Arc<MemoryDisk>, PathBuf) {
    tablet.add(numbers);
    tablet.finish_upkeep();
    let (backup, (segment, _)) = (tablet.disk.copy(7), files(&tablet.disk, "log").remove(0));
    Outage::Away.begin(&tablet.disk, &segment);
    sync_past(tablet).await;
    (backup, segment)
}

/// Syncs for a while, in which every upload of deletes is lost, so that later adds overtake those.
async fn sync_without_deletes(tablet: &Tablet) {
    tablet.link.intercept(|request| {
        let body = request.body();
        let frames = &body[sealed_len(body).unwrap_or(0)..];
        match sealed_len(frames).map(|len| v2::open::<Frame>(&frames[..len])) {
            Ok(Ok(Frame { scope: Scope::WriteRegions, .. })) => Delivery::Ignored,
            _ => Delivery::Passes,
        }
    });
    _ = tablet.try_sync(10 * MINUTE).await;
    tablet.link.heal();
}

async fn poll_first(tablet: Tablet) -> Tablet {
    tablet.link.intercept(only_polls);
    _ = tablet.try_sync(MINUTE).await;
    tablet.link.heal();
    tablet.restart(|_, _| {})
}

#[tokio::test(start_paused = true)]
async fn an_old_disk_searches_and_sends_a_passed_capture_though_its_receipts_come_first() {
    for mode in MODES {
        let site = Site::new(mode).await;
        let tablet = site.tablet().await;
        let (backup, _) = step_over(&tablet, 100..140).await;
        site.insert("r", [50]).await;
        let tablet = poll_first(Tablet::on(backup, tablet.link, tablet.options)).await;
        assert_eq!(tablet.found(), set((0..51).chain(100..140)), "{mode}");
        tablet.sync().await;
        assert_eq!(sorted_feed(&site).await, Vec::from_iter(100..140), "{mode}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_capture_that_was_passed_is_sent_once_after_the_journal_is_lost() {
    for (mode, case) in MODES.into_iter().flat_map(|mode| (0..8).map(move |case| (mode, case))) {
        let [ends_stream, was_sent, polls_first] = [1, 2, 4].map(|bit| case & bit > 0);
        let site = Site::new(mode).await;
        let mut tablet = site.tablet().await;
        let end = if ends_stream { 103 } else { 140 };
        let (_, segment) = step_over(&tablet, 100..end).await;
        tablet = tablet.restart(|_, _| {});
        tablet.add([end]);
        sync_past(&tablet).await;
        site.insert("r", [50]).await;
        Outage::Away.end(&tablet.disk, &segment);
        if was_sent {
            tablet.sync().await;
        }
        tablet = tablet.restart(|disk, _| lose_journal(disk));
        if polls_first {
            tablet = poll_first(tablet).await;
        }
        tablet.sync().await;
        assert_eq!(sorted_feed(&site).await, Vec::from_iter(100..=end), "{mode}, {case}");
        assert_eq!(tablet.found(), set((0..51).chain(100..=end)), "{mode}, {case}");
    }
}

#[tokio::test(start_paused = true)]
async fn an_old_disk_brings_back_no_capture_that_was_sent_late_and_then_deleted() {
    for (mode, end) in MODES.into_iter().flat_map(|mode| [(mode, 103), (mode, 140)]) {
        let site = Site::new(mode).await;
        let tablet = site.tablet().await;
        tablet.add([99]);
        tablet.sync().await;
        let (backup, segment) = step_over(&tablet, 100..end).await;
        let tablet = tablet.restart(|disk, _| Outage::Away.end(disk, &segment));
        tablet.sync().await;
        tablet.engine.delete(&["t/100"]).unwrap();
        tablet.sync().await;

        let tablet = Tablet::on(backup, tablet.link, tablet.options);
        tablet.sync().await;
        assert_eq!(tablet.found(), set((0..50).chain([99]).chain(101..end)), "{mode}, {end}");
        assert_eq!(sorted_feed(&site).await, Vec::from_iter(99..end), "{mode}, {end}");
    }
}

async fn check_feed_after_going_back(mode: &str, is_expired: bool) {
    let site = Site::new(mode).await;
    let tablet = site.tablet().await;
    let (backup, segment) = step_over(&tablet, 100..140).await;
    Outage::Away.end(&tablet.disk, &segment);
    tablet.sync().await;
    site.delete(&["t/100"]).await;
    if is_expired {
        site.keep_up_for(50 * DAY).await;
    }
    let before = site.feed("r").await;
    assert!(is_expired || sorted_feed(&site).await == Vec::from_iter(100..140));
    Tablet::on(backup, tablet.link, tablet.options).sync().await;
    assert_eq!(site.feed("r").await, before, "it arrives twice");
}

#[tokio::test(start_paused = true)]
async fn an_old_disk_doubles_no_capture_that_was_sent_late_and_then_deleted() {
    check_feed_after_going_back("hold", false).await;
    check_feed_after_going_back("share", false).await;
}

#[tokio::test(start_paused = true)]
async fn an_old_disk_doubles_no_capture_that_was_sent_late_though_the_log_has_expired() {
    check_feed_after_going_back("share", true).await;
}

#[tokio::test(start_paused = true)]
async fn an_old_disk_sends_a_passed_delete_unless_that_would_end_a_later_capture() {
    for case in 0..8 {
        let [ends_stream, is_added_again, polls_first] = [1, 2, 4].map(|bit| case & bit > 0);
        let site = Site::new("share").await;
        let mut tablet = site.tablet().await;
        tablet.add([100]);
        tablet.sync().await;
        tablet.engine.delete(&["t/100"]).unwrap();
        let end = if ends_stream { 101 } else { 140 };
        tablet.add(101..end);
        tablet.finish_upkeep();
        let (backup, (segment, _)) = (tablet.disk.copy(7), files(&tablet.disk, "log").remove(0));
        Outage::ReadError.begin(&tablet.disk, &segment);
        sync_without_deletes(&tablet).await;
        assert_eq!(
            site.call("GET", "regions/r/records/t%2F100", Value::Null).await["payload"],
            100
        );
        if is_added_again {
            tablet = tablet.restart(|disk, _| Outage::ReadError.end(disk, &segment));
            tablet.sync().await;
            tablet.try_add("100", 200).unwrap();
            tablet.sync().await;
        }

        let mut tablet = Tablet::on(backup, tablet.link, tablet.options);
        if polls_first {
            tablet = poll_first(tablet).await;
            assert!(!tablet.found().contains(&100), "{case}");
        }
        tablet.sync().await;
        let expected = set((0..50).chain(101..end).chain(is_added_again.then_some(200)));
        assert_eq!(tablet.found(), expected, "{case}");
        let count = &site.call("GET", "regions/r", Value::Null).await["count"];
        assert_eq!(*count, json!(expected.len()), "{case}");
    }
}

#[tokio::test(start_paused = true)]
async fn an_old_disk_sends_a_passed_capture_whose_key_had_been_deleted_before() {
    for (mode, end) in MODES.into_iter().flat_map(|mode| [(mode, 103), (mode, 140)]) {
        let site = Site::new(mode).await;
        let tablet = site.tablet().await;
        tablet.try_add("100", 99).unwrap();
        tablet.engine.delete(&["t/100"]).unwrap();
        tablet.sync().await;
        let (backup, _) = step_over(&tablet, 100..end).await;
        let tablet = Tablet::on(backup, tablet.link, tablet.options);
        tablet.sync().await;
        assert_eq!(tablet.found(), set((0..50).chain(100..end)), "{mode}, {end}");
        assert_eq!(sorted_feed(&site).await, Vec::from_iter(99..end), "{mode}, {end}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_capture_that_was_unreadable_while_a_restore_carried_it_over_is_not_sent_again() {
    for (knows_of_delete, restarts) in [(true, false), (false, false), (false, true)] {
        let mut site = Site::new("share").await;
        let mut tablet = site.tablet().await;
        let backup = site.store.fork();
        tablet.add(100..140);
        tablet.finish_upkeep();
        tablet.sync().await;
        site.delete(&["t/100"]).await;
        if knows_of_delete {
            tablet.sync().await;
        }

        let (lost, (segment, _)) = (site.store.clone(), files(&tablet.disk, "log").remove(0));
        site.go_back_to(backup).await;
        tablet = tablet.restart(|_, _| {});
        Outage::ReadError.begin(&tablet.disk, &segment);
        tablet.add([140]);
        for _ in 0..2 {
            _ = tablet.try_sync(MINUTE).await;
        }
        site.restore_after(lost).await;
        if restarts {
            tablet = tablet.restart(|disk, _| Outage::ReadError.end(disk, &segment));
        } else {
            sync_past(&tablet).await;
            Outage::ReadError.end(&tablet.disk, &segment);
        }
        tablet.sync().await;
        assert_eq!(tablet.found(), set((0..50).chain(101..141)), "{knows_of_delete}, {restarts}");
        assert_eq!(sorted_feed(&site).await, Vec::from_iter(100..141));
    }
}

#[tokio::test(start_paused = true)]
async fn an_old_disk_that_owes_captures_brings_back_none_that_was_sent_and_then_deleted() {
    for mode in MODES {
        let site = Site::new(mode).await;
        let tablet = site.tablet().await;
        let (_, segment) = step_over(&tablet, 100..140).await;
        Outage::Away.end(&tablet.disk, &segment);
        let backup = tablet.disk.copy(7);
        tablet.sync().await;
        site.delete(&["t/100"]).await;

        let tablet = Tablet::on(backup, tablet.link, tablet.options);
        tablet.sync().await;
        assert_eq!(tablet.found(), set((0..50).chain(101..140)), "{mode}");
        assert_eq!(sorted_feed(&site).await, Vec::from_iter(100..140), "{mode}");
    }
}

#[tokio::test(start_paused = true)]
async fn an_old_disk_sends_its_delete_of_a_record_that_the_back_office_had_written() {
    let site = Site::new("share").await;
    let tablet = site.tablet().await;
    tablet.add([99]);
    tablet.sync().await;
    site.upsert("r", [("t/99".into(), 98)]).await;
    tablet.sync().await;
    tablet.engine.delete(&["t/99"]).unwrap();
    let backup = tablet.disk.copy(7);
    for (path, _) in files(&tablet.disk, "log") {
        Outage::ReadError.begin(&tablet.disk, &path);
    }
    sync_without_deletes(&tablet).await;
    let tablet = Tablet::on(backup, tablet.link, tablet.options);
    tablet.sync().await;
    assert_eq!(tablet.found(), set(0..50));
}

#[tokio::test(start_paused = true)]
async fn writes_that_are_made_after_the_disk_went_back_are_not_taken_for_late_ones() {
    for (mode, adds_again) in MODES.into_iter().flat_map(|mode| [(mode, false), (mode, true)]) {
        let site = Site::new(mode).await;
        let tablet = site.tablet().await;
        tablet.add([99]);
        tablet.sync().await;
        let backup = tablet.disk.copy(7);
        step_over(&tablet, 100..140).await;
        for number in [200, 201] {
            site.upsert("r", [("t/99".into(), number)]).await;
        }

        let tablet = Tablet::on(backup, tablet.link, tablet.options);
        tablet.engine.delete(&["t/99"]).unwrap();
        if adds_again {
            tablet.try_add("99", 202).unwrap();
        }
        let tablet = tablet.restart(|_, _| {});
        tablet.sync().await;
        let found = Vec::from_iter(tablet.found().into_iter().filter(|&it| it >= 200));
        assert_eq!(found, Vec::from_iter(adds_again.then_some(202)), "{mode}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_forgotten_delete_does_not_end_the_absent_capture_that_followed_it() {
    for mode in MODES {
        let site = Site::new(mode).await;
        let tablet = site.tablet().await;
        tablet.add([100]);
        tablet.sync().await;
        let tablet = tablet.restart(|_, _| {});
        tablet.engine.delete(&["t/100"]).unwrap();
        tablet.try_add("100", 101).unwrap();
        tablet.engine.flush().unwrap();
        let (segment, _) = files(&tablet.disk, "log").remove(0);
        let tablet = tablet.restart(|disk, _| Outage::Away.begin(disk, &segment));
        tablet.add([102]);
        sync_past(&tablet).await;
        site.insert("r", [50]).await;
        sync_past(&tablet).await;
        rest(&tablet).await;

        let tablet = tablet.restart(|disk, _| Outage::Away.end(disk, &segment));
        tablet.sync().await;
        assert_eq!(tablet.found(), set((0..51).chain([101, 102])), "{mode}");
        assert_eq!(sorted_feed(&site).await, [100, 101, 102], "{mode}");
    }
}

/// Whether an old disk finds its unsent capture 100, which the lost one had sent late and seen deleted.
async fn found_with_a_stream_of_its_own(adds_after_going_back: bool) -> bool {
    let site = Site::new("share").await;
    let tablet = site.tablet().await;
    tablet.add([99]);
    tablet.sync().await;
    let (early, tablet) = (tablet.disk.copy(5), tablet.restart(|_, _| {}));
    let (late, segment) = step_over(&tablet, 100..101).await;
    let tablet = tablet.restart(|disk, _| Outage::Away.end(disk, &segment));
    tablet.sync().await;
    site.delete(&["t/100"]).await;

    let backup = if adds_after_going_back { early } else { late };
    let tablet = Tablet::on(backup, tablet.link, tablet.options);
    tablet.add([100]);
    let tablet = tablet.restart(|_, _| {});
    tablet.sync().await;
    tablet.found().contains(&100)
}

#[tokio::test(start_paused = true)]
async fn an_add_that_is_made_after_the_disk_went_back_is_a_new_capture() {
    assert!(found_with_a_stream_of_its_own(true).await);
}

#[tokio::test(start_paused = true)]
async fn an_old_disks_add_stays_deleted_though_it_was_the_only_one_of_its_stream() {
    assert!(!found_with_a_stream_of_its_own(false).await, "it is back");
}

/// The newest segment, if there is one, and the file of the journal that a delete goes to first.
fn newest_files(tablet: &Tablet) -> Vec<PathBuf> {
    let ([journal, _], segment) = (journal_files(), files(&tablet.disk, "log").pop());
    Vec::from_iter(segment.map(|(path, _)| path).into_iter().chain([journal]))
}

fn restart_without(tablet: Tablet, paths: &[PathBuf]) -> Tablet {
    tablet.restart(|disk, _| {
        paths.iter().for_each(|it| disk.rename(it, &it.with_added_extension("away")).unwrap())
    })
}

fn restart_with(tablet: Tablet, paths: &[PathBuf]) -> Tablet {
    tablet.restart(|disk, _| {
        paths.iter().for_each(|it| disk.rename(&it.with_added_extension("away"), it).unwrap())
    })
}

#[tokio::test(start_paused = true)]
async fn a_delete_that_was_repeated_is_not_sent_when_its_repeat_is_absent() {
    let site = Site::new("share").await;
    let tablet = site.tablet().await;
    tablet.add([100]);
    tablet.sync().await;
    tablet.engine.delete(&["t/100"]).unwrap();
    let first = newest_files(&tablet);
    let tablet = restart_without(tablet, &first);
    tablet.engine.delete(&["t/100"]).unwrap();
    sync_past(&tablet).await;
    let tablet = restart_with(tablet, &first);
    tablet.sync().await;
    site.upsert("r", [("t/100".into(), 200)]).await;
    tablet.sync().await;

    let second = newest_files(&tablet);
    let tablet = restart_without(tablet, &second);
    sync_past(&tablet).await;
    let tablet = restart_with(tablet, &second);
    tablet.sync().await;
    assert_eq!(tablet.found(), set((0..50).chain([200])));
}

#[tokio::test(start_paused = true)]
async fn a_delete_that_a_kill_has_followed_hides_its_record_while_the_newest_segment_is_absent() {
    let cases = [(101, false), (101, true), (140, false), (140, true)];
    for (mode, (end, has_upkeep)) in MODES.into_iter().flat_map(|mode| cases.map(|it| (mode, it))) {
        let site = Site::new(mode).await;
        let tablet = site.tablet().await;
        tablet.add(100..end);
        tablet.sync().await;
        if has_upkeep {
            tablet.finish_upkeep();
        }
        tablet.engine.delete(&["t/100"]).unwrap();
        let paths = newest_files(&tablet);
        let found = restart_without(tablet, &paths).found();
        assert!(!found.contains(&100), "it is returned: {mode}, {end}, {has_upkeep}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_delete_that_follows_thousands_of_others_hides_its_record_after_a_kill() {
    let site = Site::new("share").await;
    let tablet = site.tablet().await;
    tablet.add(100..4300);
    let scattered = Vec::from_iter((101..4300).step_by(2).map(|number| format!("t/{number}")));
    tablet.engine.delete(&scattered).unwrap();
    tablet.finish_upkeep();
    tablet.engine.delete(&["t/100"]).unwrap();
    let paths = newest_files(&tablet);
    let tablet = restart_without(tablet, &paths);
    assert!(!matches!(tablet.engine.get("t/100"), Ok(Some(_))), "it is returned");
}

#[tokio::test(start_paused = true)]
async fn an_old_disks_delete_ends_no_later_capture_though_the_cloud_has_never_seen_its_stream() {
    let site = Site::new("share").await;
    let tablet = site.tablet().await;
    tablet.add([100]);
    tablet.sync().await;
    let tablet = tablet.restart(|_, _| {});
    tablet.engine.delete(&["t/100"]).unwrap();
    let (backup, paths) = (tablet.disk.copy(7), newest_files(&tablet));
    let tablet = restart_without(tablet, &paths);
    tablet.engine.delete(&["t/100"]).unwrap();
    tablet.try_add("100", 200).unwrap();
    sync_past(&tablet).await;

    let tablet = Tablet::on(backup, tablet.link, tablet.options);
    tablet.sync().await;
    assert!(tablet.found().contains(&200), "the later capture is ended");
}

#[tokio::test(start_paused = true)]
async fn a_correction_that_is_retried_while_it_is_absent_arrives_once() {
    let site = Site::new("share").await;
    let tablet = site.tablet().await;
    tablet.add([100]);
    tablet.sync().await;
    tablet.engine.delete(&["t/100"]).unwrap();
    tablet.try_add("100", 101).unwrap();
    tablet.engine.flush().unwrap();
    let paths = newest_files(&tablet);
    let tablet = restart_without(tablet, &paths);
    tablet.try_add("100", 101).unwrap();
    sync_past(&tablet).await;
    restart_with(tablet, &paths).sync().await;
    assert_eq!(site.feed("r").await, [100, 101]);
}

/// A backup that owes a delete of `t/100`, which the tablet has gone on to add.
async fn owing_a_delete(site: &Site) -> Tablet {
    let tablet = site.tablet().await;
    tablet.engine.delete(&["t/100"]).unwrap();
    let paths = newest_files(&tablet);
    let tablet = restart_without(tablet, &paths);
    tablet.add([101]);
    sync_without_deletes(&tablet).await;
    let backup = tablet.disk.copy(7);
    tablet.add([100]);
    sync_without_deletes(&tablet).await;
    assert_eq!(site.feed("r").await, [101, 100], "the adds have overtaken the delete");
    restart_with(Tablet::on(backup, tablet.link, tablet.options), &paths)
}

async fn check_later_capture(tablet: Tablet) {
    tablet.sync().await;
    assert!(tablet.found().contains(&100), "the later capture is ended");
}

#[tokio::test(start_paused = true)]
async fn a_delete_that_a_backup_owes_ends_no_later_capture() {
    check_later_capture(owing_a_delete(&Site::new("share").await).await).await;
}

#[tokio::test(start_paused = true)]
async fn a_delete_that_a_backup_owes_ends_no_later_capture_once_the_log_has_expired() {
    let site = Site::new("share").await;
    let tablet = owing_a_delete(&site).await;
    site.keep_up_for(50 * DAY).await;
    check_later_capture(tablet).await;
}

/// Whether the cloud has this capture as the record or the held capture of `t/100`.
async fn has_capture(site: &Site, number: u64) -> bool {
    // A cursor means an id's last capture before it, so this takes the one just after `number`.
    let passed = site.feed("r").await.iter().rposition(|&it| it == number).map_or(0, |at| at + 1);
    let page =
        site.call("GET", &format!("regions/r/captures?limit={}", passed.max(1)), Value::Null).await;
    site.call("POST", "regions/r/promote", json!({"ids": ["t/100"], "cursor": page["next"]})).await;
    site.call("GET", "regions/r/records/t%2F100", Value::Null).await["payload"] == number
}

#[tokio::test(start_paused = true)]
async fn a_backups_delete_ends_the_capture_that_it_was_meant_for_and_no_later_one() {
    for (mode, case) in MODES.into_iter().flat_map(|mode| (0..24).map(move |case| (mode, case))) {
        let [is_owed, goes_on, is_sent_late] = [1, 2, 4].map(|bit| case & bit > 0);
        let later = [None, Some(200), Some(100)][case / 8];
        let site = Site::new(mode).await;
        let tablet = site.tablet().await;
        tablet.add([100]);
        tablet.sync().await;
        tablet.engine.delete(&["t/100"]).unwrap();
        let (mut backup, paths) = (tablet.disk.copy(7), newest_files(&tablet));
        let mut tablet = restart_without(tablet, &paths);
        if goes_on {
            tablet.add([101]);
        }
        sync_without_deletes(&tablet).await;
        if is_owed {
            backup = tablet.disk.copy(7);
            for path in &paths {
                backup.rename(&path.with_added_extension("away"), path).unwrap();
            }
        }
        if is_sent_late {
            tablet = restart_with(tablet, &paths);
            tablet.sync().await;
        }
        // A retry of the absent capture adds nothing.
        let later = later.filter(|&later| later != 100 || is_sent_late);
        if let Some(later) = later {
            tablet.try_add("100", later).unwrap();
            sync_without_deletes(&tablet).await;
        }

        let tablet = Tablet::on(backup, tablet.link, tablet.options);
        assert_eq!(tablet.sync().await.pending, 0);
        match later {
            Some(later) => assert!(has_capture(&site, later).await, "{mode}, {case}"),
            None => {
                crate::writes::promote_newest(&site, "r", json!(["t/100"])).await;
                tablet.sync().await;
                assert!(!tablet.found().contains(&100), "{mode}, {case}");
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_delete_that_is_sent_late_ends_a_capture_from_before_an_imaging() {
    for (mode, goes_on) in MODES.into_iter().flat_map(|mode| [(mode, false), (mode, true)]) {
        let site = Site::new(mode).await;
        let tablet = site.tablet().await;
        tablet.add([100]);
        tablet.sync().await;
        let tablet = Tablet::on(MemoryDisk::new(3), tablet.link, tablet.options);
        tablet.sync().await;
        tablet.engine.delete(&["t/100"]).unwrap();
        let paths = newest_files(&tablet);
        let tablet = restart_without(tablet, &paths);
        if goes_on {
            tablet.add([101]);
        }
        sync_without_deletes(&tablet).await;
        crate::writes::promote_newest(&site, "r", json!(["t/100"])).await;
        let tablet = restart_with(tablet, &paths);
        tablet.sync().await;
        assert_eq!(tablet.found(), set((0..50).chain(goes_on.then_some(101))), "{mode}");
    }
}

#[tokio::test(start_paused = true)]
async fn an_old_disk_brings_back_no_capture_that_was_deleted_or_corrected_while_it_was_absent() {
    for (mode, corrects) in MODES.into_iter().flat_map(|mode| [(mode, false), (mode, true)]) {
        let site = Site::new(mode).await;
        let tablet = site.tablet().await;
        tablet.add([100]);
        let (backup, segment) = (tablet.disk.copy(7), [files(&tablet.disk, "log").remove(0).0]);
        let tablet = restart_without(tablet, &segment);
        tablet.engine.delete(&["t/100"]).unwrap();
        if corrects {
            tablet.try_add("100", 200).unwrap();
        }
        sync_past(&tablet).await;
        let tablet = restart_with(tablet, &segment);
        tablet.sync().await;

        let tablet = Tablet::on(backup, tablet.link, tablet.options);
        tablet.sync().await;
        assert!(!tablet.found().contains(&100), "{mode}, {corrects}");
        assert!(!corrects || has_capture(&site, 200).await, "{mode}");
        let feed = Vec::from_iter([100].into_iter().chain(corrects.then_some(200)));
        assert_eq!(sorted_feed(&site).await, feed, "{mode}");
    }
}

#[tokio::test(start_paused = true)]
async fn an_old_disk_repeats_no_delete_that_was_sent_late_though_its_stream_is_unknown() {
    let site = Site::new("share").await;
    let tablet = site.tablet().await;
    tablet.add([100]);
    tablet.sync().await;
    let tablet = tablet.restart(|_, _| {});
    tablet.engine.delete(&["t/100"]).unwrap();
    let (backup, paths) = (tablet.disk.copy(7), newest_files(&tablet));
    let tablet = restart_without(tablet, &paths);
    tablet.add([101]);
    sync_without_deletes(&tablet).await;
    let tablet = restart_with(tablet, &paths);
    tablet.sync().await;
    tablet.try_add("100", 200).unwrap();
    tablet.sync().await;

    let tablet = Tablet::on(backup, tablet.link, tablet.options);
    tablet.sync().await;
    assert_eq!(tablet.found(), set((0..50).chain([101, 200])));
}

#[tokio::test(start_paused = true)]
async fn a_delete_that_is_made_after_the_disk_went_back_ends_what_the_lost_one_had_added() {
    let site = Site::new("share").await;
    let tablet = site.tablet().await;
    tablet.add([100]);
    tablet.sync().await;
    let (backup, tablet) = (tablet.disk.copy(7), tablet.restart(|_, _| {}));
    tablet.engine.delete(&["t/100"]).unwrap();
    let paths = newest_files(&tablet);
    let tablet = restart_without(tablet, &paths);
    tablet.engine.delete(&["t/100"]).unwrap();
    tablet.try_add("100", 200).unwrap();
    sync_past(&tablet).await;

    let tablet = Tablet::on(backup, tablet.link, tablet.options);
    tablet.engine.delete(&["t/100"]).unwrap();
    let tablet = tablet.restart(|_, _| {});
    tablet.sync().await;
    assert_eq!(tablet.found(), set(0..50));
}

#[tokio::test(start_paused = true)]
async fn a_new_image_sends_many_captures_and_their_deletes_in_few_requests() {
    let site = Site::new("share").await;
    let tablet = site.tablet().await;
    step_over(&tablet, 100..140).await;
    let tablet = Tablet::on(MemoryDisk::new(3), tablet.link, tablet.options);
    for number in 200..240 {
        tablet.add([number]);
        tablet.engine.delete(&[&format!("t/{number}")]).unwrap();
    }
    let tablet = tablet.restart(|_, _| {});
    tablet.link.requests.lock().clear();
    tablet.sync().await;
    assert!(tablet.found().iter().all(|&it| it < 200));
    assert!(sorted_feed(&site).await.ends_with(&Vec::from_iter(200..240)));
    let requests = tablet.link.requests.lock();
    assert!(requests.iter().filter(|(_, url)| url.ends_with("/upload")).count() < 10);
}

#[tokio::test(start_paused = true)]
async fn an_old_disk_leaves_the_last_of_several_corrections_that_was_sent_late() {
    for (mode, case) in MODES.into_iter().flat_map(|mode| (0..4).map(move |case| (mode, case))) {
        let [adds_between, restarts] = [1, 2].map(|bit| case & bit > 0);
        let site = Site::new(mode).await;
        let tablet = site.tablet().await;
        tablet.add([100]);
        tablet.sync().await;
        let mut tablet = tablet.restart(|_, _| {});
        tablet.engine.delete(&["t/100"]).unwrap();
        if adds_between {
            tablet.try_add("100", 199).unwrap();
        }
        if restarts {
            tablet = tablet.restart(|_, _| {});
        }
        tablet.engine.delete(&["t/100"]).unwrap();
        tablet.try_add("100", 200).unwrap();
        let (backup, paths) = (tablet.disk.copy(7), newest_files(&tablet));
        let tablet = restart_without(tablet, &paths);
        tablet.add([101]);
        sync_without_deletes(&tablet).await;
        let tablet = restart_with(tablet, &paths);
        tablet.sync().await;
        let feed = site.feed("r").await;

        Tablet::on(backup, tablet.link, tablet.options).sync().await;
        assert!(has_capture(&site, 200).await, "{mode}, {case}");
        assert_eq!(site.feed("r").await, feed, "{mode}, {case}");
    }
}

#[tokio::test(start_paused = true)]
async fn an_owed_delete_ends_no_correction_that_is_absent_in_its_turn() {
    for mode in MODES {
        let site = Site::new(mode).await;
        let tablet = site.tablet().await;
        tablet.engine.delete(&["t/100"]).unwrap();
        let first = newest_files(&tablet);
        let tablet = restart_without(tablet, &first);
        tablet.add([101]);
        sync_without_deletes(&tablet).await;
        let tablet = restart_with(tablet, &first);
        tablet.engine.delete(&["t/100"]).unwrap();
        tablet.try_add("100", 200).unwrap();
        tablet.engine.flush().unwrap();
        let second = newest_files(&tablet);
        let tablet = restart_without(tablet, &second);
        sync_past(&tablet).await;
        restart_with(tablet, &second).sync().await;
        assert!(has_capture(&site, 200).await, "{mode}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_backups_delete_ends_no_later_held_capture_after_many_opens() {
    let site = Site::new("hold").await;
    let tablet = site.tablet().await;
    tablet.engine.delete(&["t/100"]).unwrap();
    let paths = newest_files(&tablet);
    let mut tablet = restart_without(tablet, &paths);
    tablet.add([101]);
    sync_without_deletes(&tablet).await;
    let backup = tablet.disk.copy(7);
    for number in [100].into_iter().chain(102..140) {
        tablet = tablet.restart(|_, _| {});
        tablet.add([number]);
        sync_without_deletes(&tablet).await;
    }
    restart_with(Tablet::on(backup, tablet.link, tablet.options), &paths).sync().await;
    assert!(has_capture(&site, 100).await);
}

#[tokio::test(start_paused = true)]
async fn a_backup_doubles_no_correction_that_it_owes_and_no_capture_that_was_overtaken() {
    for (mode, corrects) in MODES.into_iter().flat_map(|mode| [(mode, false), (mode, true)]) {
        let site = Site::new(mode).await;
        let tablet = site.tablet().await;
        if corrects {
            tablet.add([100]);
            tablet.sync().await;
            tablet.engine.delete(&["t/100"]).unwrap();
        }
        tablet.try_add("100", 200).unwrap();
        tablet.engine.flush().unwrap();
        let paths = newest_files(&tablet);
        let tablet = restart_without(tablet, &paths);
        tablet.add([101]);
        sync_without_deletes(&tablet).await;
        let backup = tablet.disk.copy(7);
        if !corrects {
            tablet.engine.delete(&["t/100"]).unwrap();
        }
        let tablet = restart_with(tablet, &paths);
        tablet.sync().await;
        let (feed, found) = (site.feed("r").await, tablet.found());

        let tablet = restart_with(Tablet::on(backup, tablet.link, tablet.options), &paths);
        tablet.sync().await;
        assert_eq!((site.feed("r").await, tablet.found()), (feed, found), "{mode}, {corrects}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_backup_doubles_no_correction_though_its_first_uploads_get_no_answer() {
    let site = Site::new("share").await;
    let tablet = site.tablet().await;
    tablet.add([100]);
    tablet.sync().await;
    let tablet = tablet.restart(|_, _| {});
    tablet.engine.delete(&["t/100"]).unwrap();
    tablet.try_add("100", 200).unwrap();
    let paths = newest_files(&tablet);
    let tablet = restart_without(tablet, &paths);
    tablet.add([101]);
    sync_without_deletes(&tablet).await;
    let backup = tablet.disk.copy(7);
    let tablet = restart_with(tablet, &paths);
    tablet.sync().await;
    let feed = site.feed("r").await;

    let tablet = restart_with(Tablet::on(backup, tablet.link, tablet.options), &paths);
    let mut uploads = 0..3;
    tablet.link.intercept(move |request| {
        match request.uri().path().ends_with("/upload") && uploads.next().is_some() {
            true => Delivery::Ignored,
            false => Delivery::Passes,
        }
    });
    tablet.sync().await;
    super::assert_arrives_once(&site.feed("r").await, &feed);
}
