//! Calendars that are stepped, that were once far ahead, or that start afresh at each boot.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use cellsync::Engine;
use cellsync_host::{Host, MemoryDisk};
use serde_json::{Value, json};

use super::Calendar;
use super::unreadable::{Outage, files};
use crate::site::*;

const TODAY: u64 = 30_000;

/// Kills the process, and starts another on this day.
fn start_on(tablet: Tablet, day: u64) -> (Tablet, Arc<Calendar>) {
    let Tablet { disk, link, options, engine } = tablet;
    disk.restart();
    drop(engine);
    let calendar = Arc::new(Calendar(day.into()));
    let seed = 1000 + link.opens.fetch_add(1, Relaxed);
    let host = Host { clock: calendar.clone(), ..Host::simulated(disk.clone(), seed) };
    let engine = Engine::open(host, link.clone(), Path::new("/tablet"), &options).unwrap();
    let tablet = Tablet { disk, link, options, engine };
    tablet.finish_upkeep();
    (tablet, calendar)
}

/// Shares many captures, and returns the size of their log.
async fn share(tablet: &Tablet) -> u64 {
    tablet.add(100..300);
    tablet.sync().await;
    tablet.finish_upkeep();
    tablet.log_bytes()
}

#[tokio::test(start_paused = true)]
async fn a_calendar_that_is_stepped_or_swings_expires_no_original() {
    let site = Site::new("share").await;
    let (mut tablet, calendar) = start_on(site.tablet().await, TODAY);
    let whole = share(&tablet).await;
    for step in 1..=20 {
        calendar.0.store(TODAY + 2 * step, Relaxed);
        tablet.finish_upkeep();
    }
    for day in [0, TODAY].repeat(20) {
        tablet = start_on(tablet, day).0;
    }
    assert_eq!(tablet.log_bytes(), whole);
}

#[tokio::test(start_paused = true)]
async fn originals_expire_on_a_tablet_that_is_open_for_a_moment_each_day() {
    for first_day in [TODAY, TODAY + 3650] {
        let site = Site::new("share").await;
        let (tablet, _) = start_on(site.tablet().await, first_day);
        tablet.add([99]);
        tablet.engine.flush().unwrap();
        let (mut tablet, _) = start_on(tablet, TODAY);
        let whole = share(&tablet).await;
        for day in 1..=10 {
            tokio::time::advance(DAY).await;
            tablet = start_on(tablet, TODAY + day).0;
            tablet.sync().await;
            tablet.finish_upkeep();
            assert!(day > 7 || tablet.log_bytes() == whole, "on day {day}");
        }
        assert!(tablet.log_bytes() < whole / 10, "first opened on day {first_day}");
    }
}

#[tokio::test(start_paused = true)]
async fn the_daily_check_comes_on_a_tablet_whose_calendar_starts_afresh_at_each_boot() {
    let site = Site::new("hold").await;
    let mut tablet = site.tablet().await;
    tablet.options.tuning.poll_interval = 5 * MINUTE;
    tablet.add(100..140);
    tablet.finish_upkeep();
    let logs = tablet.disk.files().into_iter().map(|(path, _)| path);
    let first = logs.filter(|path| path.extension() == Some("log".as_ref())).min().unwrap();
    tablet.disk.flip_bit(&first, 300).unwrap();
    for shift in 1..=4 {
        // Each life's calendar starts at the same moment.
        tablet = tablet.restart(|_, _| {});
        tokio::time::timeout(DAY / 3, tablet.engine.maintain_forever()).await.unwrap_err();
        assert_eq!(tablet.engine.status().damage.is_empty(), shift < 4, "in shift {shift}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_calendar_that_is_stepped_before_each_open_expires_no_original() {
    let site = Site::new("share").await;
    let (mut tablet, _) = start_on(site.tablet().await, TODAY);
    let whole = share(&tablet).await;
    for step in 1..=10 {
        tablet = start_on(tablet, TODAY + step).0;
        tablet.sync().await;
        tablet.finish_upkeep();
    }
    assert_eq!(tablet.log_bytes(), whole, "they have expired");
}

#[tokio::test(start_paused = true)]
async fn an_original_expires_only_once_the_cloud_has_been_heard_to_agree() {
    let site = Site::new("share").await;
    let tablet = site.tablet().await;
    let whole = share(&tablet).await;
    tokio::time::advance(30 * DAY).await;
    tablet.finish_upkeep();
    assert_eq!(tablet.log_bytes(), whole);
    tablet.sync().await;
    tablet.finish_upkeep();
    assert!(tablet.log_bytes() < whole / 10);
}

/// A new image of a tablet, whose battery has been flat.
fn imaged_in_1970(tablet: &Tablet) -> Tablet {
    start_on(Tablet::on(MemoryDisk::new(2), tablet.link.clone(), tablet.options.clone()), 0).0
}

#[tokio::test(start_paused = true)]
async fn a_new_image_with_a_flat_battery_deletes_and_corrects_earlier_captures() {
    for (mode, restarts) in ["share", "hold"].into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let site = Site::new(mode).await;
        let first = site.tablet().await;
        first.add(100..102);
        first.sync().await;
        let mut tablet = imaged_in_1970(&first);
        tablet.engine.delete(&["t/100", "t/101"]).unwrap();
        tablet.try_add("101", 102).unwrap();
        if restarts {
            tablet = start_on(tablet, 0).0;
        }
        let status = tablet.sync().await;
        assert_eq!(status.overruled_writes, 0);
        assert!(status.clock_ahead_ms >= site.clock.unix_ms() - 60_000, "{status:?}");

        crate::writes::promote_newest(&site, "r", json!(["t/100", "t/101"])).await;
        let tablet = start_on(tablet, 0).0;
        tablet.sync().await;
        assert_eq!(tablet.found(), set((0..50).chain([102])), "{mode}, {restarts}");
        assert_eq!(site.call("GET", "regions/r", Value::Null).await["count"], 51);
        assert_eq!(tablet.engine.get("t/101").unwrap().unwrap().vector, Some(vector(102, 8)));
    }
}

#[tokio::test(start_paused = true)]
async fn a_lifted_delete_ends_no_correction_whose_file_was_missing_at_the_lift() {
    for mode in ["share", "hold"] {
        let site = Site::new(mode).await;
        let first = site.tablet().await;
        first.add([100]);
        first.sync().await;
        let tablet = imaged_in_1970(&first);
        tablet.engine.delete(&["t/100"]).unwrap();
        tablet.try_add("100", 101).unwrap();
        let (segment, _) = files(&tablet.disk, "log").remove(0);
        Outage::Away.begin(&tablet.disk, &segment);
        let (tablet, _) = start_on(tablet, 0);
        _ = tablet.try_sync(MINUTE).await;

        Outage::Away.end(&tablet.disk, &segment);
        let (tablet, _) = start_on(tablet, 0);
        tablet.sync().await;
        assert_eq!(site.feed("r").await, [100, 101], "{mode}");
        assert_eq!(tablet.found(), set((0..50).chain([101])), "{mode}: the correction is gone");
    }
}

#[tokio::test(start_paused = true)]
async fn a_lifted_delete_is_not_sent_while_the_journal_cannot_save_the_lift() {
    let site = Site::new("share").await;
    let first = site.tablet().await;
    first.add([100]);
    first.sync().await;
    let tablet = imaged_in_1970(&first);
    tablet.engine.delete(&["t/100"]).unwrap();
    tablet.try_add("100", 101).unwrap();
    tablet.disk.inject(0, cellsync_host::Fault::Kill);
    _ = tokio::time::timeout(30 * SECOND, tablet.engine.upload_forever()).await;

    let tablet = start_on(tablet, 0).0;
    assert_eq!(tablet.sync().await.overruled_writes, 0);
    assert_eq!(tablet.found(), set((0..50).chain([101])));
}

#[tokio::test(start_paused = true)]
async fn the_status_shows_how_far_a_calendar_that_was_once_ahead_has_left_the_clock() {
    let site = Site::new("hold").await;
    let (tablet, _) = start_on(site.tablet().await, TODAY + 3);
    tablet.add([100]);
    assert_eq!(tablet.engine.status().clock_ahead_ms, 0);
    let (tablet, _) = start_on(tablet, TODAY);
    assert_eq!(tablet.engine.status().clock_ahead_ms, 3 * DAY.as_millis() as u64);
}

#[tokio::test(start_paused = true)]
async fn the_status_counts_a_write_that_loses_to_one_of_another_copy_that_it_never_heard_of() {
    for (mode, deletes) in [("share", false), ("share", true), ("hold", true)] {
        let site = Site::new(mode).await;
        let (behind, _) = start_on(site.tablet().await, TODAY);
        behind.add([99]);
        behind.sync().await;
        let (ahead, _) = start_on(behind.copy(1), TODAY + 1);
        match deletes {
            true => behind.engine.delete(&["t/k"]).unwrap(),
            false => drop(behind.try_add("k", 100).unwrap()),
        }
        tokio::time::advance(SECOND).await;
        ahead.try_add("k", 101).unwrap();
        ahead.sync().await;
        site.call("POST", "regions/r/promote", json!({"ids": ["t/k"]})).await;
        _ = tokio::time::timeout(30 * SECOND, behind.engine.upload_forever()).await;
        for _ in 0..2 {
            assert_eq!(behind.sync().await.overruled_writes, 1, "{mode}, {deletes}");
        }
        assert_eq!(behind.found(), set((0..50).chain([99, 101])));
        assert_eq!(ahead.sync().await.overruled_writes, 0);
        assert_eq!(start_on(behind, TODAY).0.engine.status().overruled_writes, 1);
    }
}

#[tokio::test(start_paused = true)]
async fn a_later_write_beats_that_of_a_copy_whose_calendar_is_fast() {
    for (mode, deletes) in [("share", false), ("share", true), ("hold", true)] {
        let site = Site::new(mode).await;
        let (behind, _) = start_on(site.tablet().await, TODAY);
        behind.add([99]);
        behind.sync().await;
        let (ahead, _) = start_on(behind.copy(1), TODAY + 1);
        ahead.try_add("k", 101).unwrap();
        ahead.sync().await;
        site.call("POST", "regions/r/promote", json!({"ids": ["t/k"]})).await;
        tokio::time::advance(SECOND).await;
        match deletes {
            true => behind.engine.delete(&["t/k"]).unwrap(),
            false => drop(behind.try_add("k", 100).unwrap()),
        }
        _ = tokio::time::timeout(30 * SECOND, behind.engine.upload_forever()).await;
        assert_eq!(behind.sync().await.overruled_writes, 0, "{mode}, {deletes}");
        ahead.sync().await;
        for tablet in [&behind, &ahead] {
            assert_eq!(tablet.found(), set((0..50).chain([99]).chain((!deletes).then_some(100))));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn writes_that_the_tablet_or_the_back_office_replaces_later_are_not_counted_as_overruled() {
    for mode in ["share", "hold"] {
        let site = Site::new(mode).await;
        let tablet = site.tablet().await;
        tablet.add(100..104);
        tablet.engine.delete(&["t/100", "t/101"]).unwrap();
        tablet.try_add("101", 104).unwrap();
        tablet.sync().await;
        site.delete(&["t/102"]).await;
        site.upsert("r", [("t/100".into(), 105), ("t/103".into(), 106)]).await;
        assert_eq!(tablet.sync().await.overruled_writes, 0, "{mode}");
        assert_eq!(tablet.found(), set((0..50).chain(104..107)), "{mode}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_backup_from_before_a_lift_keeps_a_held_capture_that_followed_a_delete_of_its_key() {
    let site = Site::new("hold").await;
    let (first_image, _) = start_on(site.tablet().await, TODAY);
    let (tablet, _) = start_on(first_image.copy(1), 1);
    first_image.add([99]);
    first_image.sync().await;

    tablet.add([100]);
    tablet.engine.delete(&["t/100"]).unwrap();
    tablet.try_add("100", 200).unwrap();
    let backup = tablet.copy(2);
    tablet.sync().await;
    assert!(tablet.found().contains(&200));
    backup.sync().await;
    assert_eq!(site.feed("r").await, [99, 100, 200]);
    assert_eq!(backup.engine.status().overruled_writes > 0, !backup.found().contains(&200));
    assert!(backup.found().contains(&200), "the held capture is no longer searched");
}

#[tokio::test(start_paused = true)]
async fn a_delete_that_loses_in_a_region_that_was_left_counts_as_overruled() {
    let site = Site::new("share").await;
    site.insert("s", [500]).await;
    let (tablet, _) = start_on(site.tablet().await, 1);
    let (clone, _) = start_on(tablet.copy(1), TODAY);
    // A folder that has never synced would take its capture along to the new region.
    clone.sync().await;
    let (clone, _) = start_on(clone, TODAY);
    clone.add([100]);
    // A tablet with no write would leave its survey until after the clone's sync.
    tablet.engine.delete(&["t/99"]).unwrap();
    site.call("PUT", "devices/t", json!({"regions": ["s"]})).await;
    tablet.sync().await;
    clone.sync().await;
    assert_eq!(site.feed("r").await, [100]);

    tablet.engine.delete(&["t/100"]).unwrap();
    let status = tablet.sync().await;
    let has_lost = site.call("GET", "regions/r", Value::Null).await["count"] == 51;
    assert_eq!(status.pending, 0);
    assert_eq!(status.overruled_writes, u64::from(has_lost), "the lost delete isn't counted");
}

/// A tablet makes a `first_write` and syncs. It then adds a capture, which a copy of its folder sends
/// to a cloud that has later times, and deletes that capture.
async fn delete_an_add_that_a_copy_has_sent(first_write: impl FnOnce(&Tablet)) {
    let site = Site::new("share").await;
    let (tablet, _) = start_on(site.tablet().await, TODAY);
    let (ahead, _) = start_on(tablet.copy(1), TODAY + 1);
    first_write(&tablet);
    tablet.sync().await;
    ahead.add([99]);
    ahead.sync().await;

    tablet.add([100]);
    let copy = tablet.copy(2);
    copy.sync().await;
    assert!(site.feed("r").await.contains(&100));
    tablet.engine.delete(&["t/100"]).unwrap();
    for tablet in [tablet, copy] {
        let status = tablet.sync().await;
        assert!(!tablet.found().contains(&100), "the deleted capture is back");
        assert_eq!(status.overruled_writes, 0);
    }
}

#[tokio::test(start_paused = true)]
async fn a_copy_does_not_lift_an_add_over_the_originals_delete() {
    delete_an_add_that_a_copy_has_sent(|tablet| tablet.add([98])).await;
}

#[tokio::test(start_paused = true)]
async fn a_copy_does_not_lift_an_opens_first_add_over_the_originals_delete() {
    delete_an_add_that_a_copy_has_sent(|tablet| tablet.engine.delete(&["t/98"]).unwrap()).await;
}
