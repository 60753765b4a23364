//! What a tablet shows once a part of its capture log has come back, or has proved to be lost.

use std::time::Duration;

use cellsync_host::Disk;
use serde_json::json;

use super::unreadable::{OUTAGES, Outage, files, sorted_feed, sync_past};
use super::{pass, rest};
use crate::link::Delivery;
use crate::site::*;

#[tokio::test(start_paused = true)]
async fn a_capture_hides_the_record_with_its_id_until_it_is_destroyed() {
    for is_blanked in [true, false] {
        let site = Site::new("hold").await;
        site.upsert("r", [("t/k".into(), 100)]).await;
        let tablet = site.tablet().await;
        tablet.try_add("k", 101).unwrap();
        tablet.sync().await;
        tablet.engine.flush().unwrap();
        assert_eq!(tablet.found(), set((0..50).chain([101])));
        let (segment, size) = files(&tablet.disk, "log").remove(0);
        let tablet = tablet.restart(|disk, _| Outage::ReadError.begin(disk, &segment));
        assert!(!tablet.engine.status().complete);

        if is_blanked {
            tablet.disk.open(&segment).unwrap().write_at(0, &vec![0; size as usize]).unwrap();
        } else {
            rest(&tablet).await;
            assert_eq!((sync_past(&tablet).await.complete, tablet.found()), (false, set(0..50)));
            // As a person gives up a file that will never come back.
            tablet.disk.remove_file(&segment).and_then(|()| tablet.disk.create(&segment)).unwrap();
            while !tablet.engine.scrub(1 << 20).unwrap() {}
        }
        assert!(sync_past(&tablet).await.complete, "{is_blanked}");
        assert_eq!(tablet.found(), set((0..50).chain([100])), "{is_blanked}");
    }
}

#[tokio::test(start_paused = true)]
async fn the_end_of_an_outage_leaves_an_earlier_loss_reported() {
    for outage in OUTAGES {
        let site = Site::new("share").await;
        let tablet = site.tablet().await;
        (100..103).for_each(|number| tablet.add([number]));
        tablet.engine.flush().unwrap();
        let (damaged, size) = files(&tablet.disk, "log").remove(0);
        let tablet = tablet.restart(|disk, options| {
            disk.flip_bit(&damaged, size / 2 * 8).unwrap();
            options.tuning.retention = MINUTE;
        });
        tablet.add(103..140);
        sync_past(&tablet).await;
        for _ in 0..20 {
            pass(&tablet, MINUTE).await;
        }
        assert!(tablet.disk.open(&damaged).is_err());
        let reports = tablet.engine.status().damage;
        assert!(!reports.is_empty());

        tablet.add([140]);
        tablet.engine.flush().unwrap();
        let (segment, _) = files(&tablet.disk, "log").pop().unwrap();
        let tablet = tablet.restart(|disk, _| outage.begin(disk, &segment));
        outage.end(&tablet.disk, &segment);
        assert_eq!(tablet.sync().await.damage, reports, "{outage:?}");
        assert_eq!(sorted_feed(&site).await, Vec::from_iter((100..141).filter(|&it| it != 101)));
    }
}

#[tokio::test(start_paused = true)]
async fn one_sync_sends_an_add_and_its_delete_that_have_both_come_back() {
    for mode in ["share", "hold"] {
        let site = Site::new(mode).await;
        let tablet = site.tablet().await;
        tablet.add(100..102);
        tablet.engine.delete(&["t/100"]).unwrap();
        tablet.engine.flush().unwrap();
        let paths = [files(&tablet.disk, "log").remove(0).0];
        let tablet =
            tablet.restart(|disk, _| paths.iter().for_each(|it| Outage::ReadError.begin(disk, it)));
        tablet.add([102]);
        sync_past(&tablet).await;

        paths.iter().for_each(|path| Outage::ReadError.end(&tablet.disk, path));
        assert_eq!(tablet.try_sync(MINUTE).await.unwrap().pending, 0, "{mode}");
        assert_eq!(sorted_feed(&site).await, [100, 101, 102]);
        assert_eq!(tablet.found(), set((0..50).chain([101, 102])));
    }
}

/// A deleted capture is out of reach for weeks, while its key and `others` are added. Returns
/// whether the later capture is still there once the first is back.
async fn outlives_a_returning_delete(others: u64) -> bool {
    let site = Site::new("share").await;
    let tablet = site.tablet().await;
    tablet.add(100..102);
    tablet.engine.delete(&["t/100"]).unwrap();
    tablet.engine.flush().unwrap();
    let paths = [files(&tablet.disk, "log").remove(0).0];
    let tablet =
        tablet.restart(|disk, _| paths.iter().for_each(|it| Outage::ReadError.begin(disk, it)));
    tablet.try_add("100", 102).unwrap();
    let numbers = Vec::from_iter(1000..1000 + others);
    numbers.chunks(4096).for_each(|numbers| tablet.add(numbers.iter().copied()));
    sync_past(&tablet).await;
    rest(&tablet).await;
    tablet.finish_upkeep();

    let tablet = tablet.restart(|disk, _| {
        paths.iter().for_each(|it| Outage::ReadError.end(disk, it));
    });
    for _ in 0..2 {
        tablet.sync().await;
    }
    assert!(tablet.engine.get("t/101").unwrap().is_some());
    assert_eq!(sorted_feed(&site).await, Vec::from_iter((100..103).chain(numbers)));
    tablet.engine.get("t/100").unwrap().is_some()
}

#[tokio::test(start_paused = true)]
async fn a_delete_that_comes_back_after_weeks_leaves_a_later_capture_of_its_key() {
    assert!(outlives_a_returning_delete(0).await);
}

#[tokio::test(start_paused = true)]
async fn a_delete_that_comes_back_after_very_many_writes_leaves_a_later_capture_of_its_key() {
    assert!(outlives_a_returning_delete(16 << 10).await, "the later capture is deleted");
}

#[tokio::test(start_paused = true)]
async fn a_destroyed_write_is_not_pending_again_once_its_segment_is_removed() {
    let site = Site::new("share").await;
    let tablet = site.tablet().await;
    tablet.add([100]);
    tablet.engine.flush().unwrap();
    let (segment, size) = files(&tablet.disk, "log").remove(0);
    let tablet = tablet.restart(|disk, _| disk.flip_bit(&segment, size / 2 * 8).unwrap());
    tablet.add([101]);
    tablet.engine.flush().unwrap();
    assert_eq!((files(&tablet.disk, "log").len(), tablet.engine.status().pending), (2, 1));
    // As when a kill follows its removal by upkeep.
    let tablet = tablet.restart(|disk, _| disk.remove_file(&segment).unwrap());
    let status = tablet.try_sync(MINUTE).await.unwrap();
    assert!(status.pending == 0 && status.complete && !status.damage.is_empty(), "{status:?}");
}

#[tokio::test(start_paused = true)]
async fn a_destroyed_write_that_compaction_leaves_out_at_the_end_is_not_awaited() {
    let site = Site::new("hold").await;
    let tablet = site.tablet().await;
    (100..104).for_each(|number| tablet.add([number]));
    let (segment, size) = files(&tablet.disk, "log").remove(0);
    let tablet = tablet.restart(|_, options| {
        (options.tuning.segment_bytes, options.tuning.retention) = (1, MINUTE);
    });
    tablet.finish_upkeep();
    tablet.engine.delete(&["t/100", "t/101", "t/102"]).unwrap();
    tablet.sync().await;
    tablet.disk.flip_bit(&segment, (size - 24) * 8).unwrap();
    for _ in 0..5 {
        pass(&tablet, MINUTE).await;
    }
    assert_eq!(tablet.disk.open(&segment).unwrap().size().unwrap(), 0);
    let tablet = tablet.restart(|disk, _| disk.lose_power());
    let status = tablet.try_sync(MINUTE).await.unwrap();
    assert!(status.complete && !status.damage.is_empty(), "{status:?}");
}

#[tokio::test(start_paused = true)]
async fn captures_that_are_sent_late_displace_no_newer_held_one() {
    let site = Site::new("hold").await;
    site.call("PUT", "regions/r", json!({"keep_captures": 5})).await;
    let tablet = site.tablet().await;
    tablet.add(100..140);
    let (segment, _) = files(&tablet.disk, "log").remove(0);
    Outage::ReadError.begin(&tablet.disk, &segment);
    sync_past(&tablet).await;
    Outage::ReadError.end(&tablet.disk, &segment);
    tablet.sync().await;
    let tablet = tablet.restart(|_, _| {});
    tablet.sync().await;
    assert!(tablet.found().is_superset(&set(135..140)), "{:?}", tablet.found());

    tablet.add(140..145);
    for _ in 0..2 {
        tablet.sync().await;
    }
    assert!(tablet.found().is_superset(&set(140..145)));
}

/// The log's last write is destroyed before the journal has seen it. An outage follows after `pause`.
async fn check_unseen_loss_stays_reported(pause: Duration) {
    let site = Site::new("share").await;
    let tablet = site.tablet().await;
    tablet.add(100..102);
    let (segment, size) = files(&tablet.disk, "log").remove(0);
    let tablet = tablet.restart(|disk, _| disk.flip_bit(&segment, (size - 24) * 8).unwrap());
    let reports = tablet.engine.status().damage;
    assert!(!reports.is_empty());

    tokio::time::advance(pause).await;
    tablet.finish_upkeep();
    tablet.add([102]);
    tablet.engine.flush().unwrap();
    let (segment, _) = files(&tablet.disk, "log").pop().unwrap();
    let tablet = tablet.restart(|disk, _| Outage::ReadError.begin(disk, &segment));
    Outage::ReadError.end(&tablet.disk, &segment);
    assert_eq!(tablet.sync().await.damage, reports, "the report is withdrawn");
}

#[tokio::test(start_paused = true)]
async fn the_end_of_an_outage_leaves_damage_reported_that_the_journal_never_saw() {
    check_unseen_loss_stays_reported(MINUTE).await;
}

#[tokio::test(start_paused = true)]
async fn the_end_of_an_outage_that_follows_damage_at_once_leaves_it_reported() {
    check_unseen_loss_stays_reported(Duration::ZERO).await;
}

#[tokio::test(start_paused = true)]
async fn an_outage_of_many_segments_leaves_a_loss_reported() {
    let site = Site::new("share").await;
    let tablet = site.tablet().await;
    tablet.add(100..102);
    let (segment, size) = files(&tablet.disk, "log").remove(0);
    let tablet = tablet.restart(|disk, _| disk.flip_bit(&segment, (size - 24) * 8).unwrap());
    let reports = tablet.engine.status().damage;
    assert!(!reports.is_empty());

    for first in [102, 120, 138] {
        tablet.add(first..first + 18);
        tablet.finish_upkeep();
    }
    let later = files(&tablet.disk, "log").split_off(1);
    later.iter().for_each(|(segment, _)| Outage::Away.begin(&tablet.disk, segment));
    assert_eq!(sync_past(&tablet).await.damage.len(), 2);
    later.iter().for_each(|(segment, _)| Outage::Away.end(&tablet.disk, segment));
    assert_eq!(tablet.sync().await.damage, reports, "the report is withdrawn");
}

#[tokio::test(start_paused = true)]
async fn an_add_that_is_in_doubt_after_one_outage_is_not_taken_for_sent_after_the_next() {
    for (mode, outage) in ["share", "hold"].into_iter().flat_map(|m| OUTAGES.map(|o| (m, o))) {
        let site = Site::new(mode).await;
        let tablet = site.tablet().await;
        tablet.add([100]);
        tablet.engine.delete(&["t/100"]).unwrap();
        tablet.engine.flush().unwrap();
        let (segment, _) = files(&tablet.disk, "log").remove(0);
        let tablet = tablet.restart(|disk, _| outage.begin(disk, &segment));
        tablet.try_add("100", 101).unwrap();
        let tablet = tablet.restart(|disk, _| outage.end(disk, &segment));
        let tablet = tablet.restart(|disk, _| outage.begin(disk, &segment));
        sync_past(&tablet).await;
        outage.end(&tablet.disk, &segment);
        tablet.sync().await;
        assert_eq!(sorted_feed(&site).await, [100, 101], "{mode}, {outage:?}");
        assert_eq!(tablet.found(), set((0..50).chain([101])));
    }
}

#[tokio::test(start_paused = true)]
async fn an_add_that_is_in_doubt_after_one_outage_is_ended_by_a_delete_during_the_next() {
    for (mode, outage) in ["share", "hold"].into_iter().flat_map(|m| OUTAGES.map(|o| (m, o))) {
        let site = Site::new(mode).await;
        let tablet = site.tablet().await;
        tablet.add([100]);
        tablet.engine.flush().unwrap();
        let (backup, (segment, _)) = (tablet.disk.copy(7), files(&tablet.disk, "log").remove(0));
        tablet.sync().await;

        // It goes on as if it had heard no reply, and gets no receipts either.
        outage.begin(&backup, &segment);
        let tablet = Tablet::on(backup, tablet.link, tablet.options);
        tablet.link.intercept(|request| match request.uri().path().ends_with("/upload") {
            true => Delivery::Passes,
            false => Delivery::RequestCut(0),
        });
        tablet.add([101]);
        tablet.try_sync(MINUTE).await.unwrap_err();
        tablet.link.heal();
        let tablet = tablet.restart(|disk, _| outage.end(disk, &segment));
        let tablet = tablet.restart(|disk, _| outage.begin(disk, &segment));
        site.call("POST", "regions/r/changes", json!({"delete": ["t/100"]})).await;
        sync_past(&tablet).await;
        outage.end(&tablet.disk, &segment);
        tablet.sync().await;
        assert_eq!(tablet.found(), set((0..50).chain([101])), "{mode}, {outage:?}");
        assert_eq!(site.feed("r").await, [100, 101]);
    }
}

#[tokio::test(start_paused = true)]
async fn captures_that_come_back_while_the_cloud_is_asked_about_later_ones_stay_pending() {
    for outage in OUTAGES {
        let site = Site::new("share").await;
        let tablet = site.tablet().await;
        tablet.add(100..103);
        tablet.engine.flush().unwrap();
        let (segment, _) = files(&tablet.disk, "log").remove(0);
        let tablet = tablet.restart(|disk, _| outage.begin(disk, &segment));
        tablet.add([103]);
        let (disk, engine, mut is_back) = (tablet.disk.clone(), tablet.engine.clone(), false);
        tablet.link.intercept(move |request| {
            if !request.uri().path().ends_with("/upload") || std::mem::replace(&mut is_back, true) {
                return Delivery::RequestCut(0);
            }
            outage.end(&disk, &segment);
            while engine.maintain().unwrap() {}
            Delivery::Passes
        });
        tablet.try_sync(MINUTE).await.unwrap_err();
        let (arrived, status) = (site.feed("r").await.len() as u64, tablet.engine.status());
        assert_eq!(arrived + status.pending, 4, "{outage:?}");

        tablet.link.heal();
        tablet.sync().await;
        assert_eq!(sorted_feed(&site).await, Vec::from_iter(100..104));
    }
}

#[tokio::test(start_paused = true)]
async fn an_add_waits_for_no_earlier_add_of_its_key_that_is_absent() {
    let site = Site::new("hold").await;
    let tablet = site.tablet().await;
    tablet.add(100..140);
    tablet.finish_upkeep();
    let (segment, _) = files(&tablet.disk, "log").remove(0);
    Outage::ReadError.begin(&tablet.disk, &segment);
    tablet.engine.delete(&["t/100"]).unwrap();
    tablet.try_add("100", 140).unwrap();
    sync_past(&tablet).await;
    let tablet = tablet.restart(|_, options| options.tuning.retention = MINUTE);
    for _ in 0..5 {
        pass(&tablet, MINUTE).await;
    }
    Outage::ReadError.end(&tablet.disk, &segment);
    assert_eq!(tablet.try_sync(MINUTE).await.unwrap().pending, 0);
    assert!(site.feed("r").await.contains(&140));
}

#[tokio::test(start_paused = true)]
async fn a_deleted_capture_that_is_unreadable_for_longer_than_its_delete_is_kept_reaches_the_feed()
{
    for (mode, outage) in ["share", "hold"].into_iter().flat_map(|m| OUTAGES.map(|o| (m, o))) {
        let site = Site::new(mode).await;
        let tablet = site.tablet().await;
        tablet.add(100..140);
        tablet.engine.delete(&["t/100"]).unwrap();
        tablet.finish_upkeep();
        let (segment, _) = files(&tablet.disk, "log").remove(0);
        outage.begin(&tablet.disk, &segment);
        sync_past(&tablet).await;
        rest(&tablet).await;
        let tablet = tablet.restart(|disk, _| outage.end(disk, &segment));
        tablet.sync().await;
        assert_eq!(sorted_feed(&site).await, Vec::from_iter(100..140), "{mode}, {outage:?}");
        assert_eq!(tablet.found(), set((0..50).chain(101..140)));
    }
}

#[tokio::test(start_paused = true)]
async fn a_torn_add_is_no_damage_though_its_segment_is_out_of_reach_at_the_next_open() {
    for outage in OUTAGES {
        let site = Site::new("share").await;
        let tablet = site.tablet().await;
        tablet.add([100]);
        let (segment, size) = files(&tablet.disk, "log").remove(0);
        tablet.add([101]);
        let tablet = tablet.restart(|disk, _| {
            disk.open(&segment).unwrap().set_size(size + 20).unwrap();
            outage.begin(disk, &segment);
        });
        let tablet = tablet.restart(|disk, _| outage.end(disk, &segment));
        tablet.sync().await;
        assert_eq!(tablet.restart(|_, _| {}).engine.status().damage, [""; 0], "{outage:?}");
        assert_eq!(site.feed("r").await, [100]);
    }
}

#[tokio::test(start_paused = true)]
async fn blanked_adds_are_destroyed_though_a_delete_comes_before_them() {
    let site = Site::new("hold").await;
    let tablet = site.tablet().await;
    tablet.engine.delete(&["t/99"]).unwrap();
    tablet.add(100..103);
    tablet.engine.flush().unwrap();
    let (segment, size) = files(&tablet.disk, "log").remove(0);
    let tablet = tablet.restart(|disk, _| Outage::ReadError.begin(disk, &segment));
    tablet.add([103]);
    tablet.disk.open(&segment).unwrap().write_at(0, &vec![0; size as usize]).unwrap();
    assert!(!tablet.sync().await.damage.is_empty());
}

/// A tablet whose disk has gone back to before uploads stepped over its capture 100.
async fn from_before_a_step_over(site: &Site) -> Tablet {
    let tablet = site.tablet().await;
    tablet.add(100..140);
    tablet.finish_upkeep();
    let (backup, (segment, _)) = (tablet.disk.copy(7), files(&tablet.disk, "log").remove(0));
    Outage::Away.begin(&tablet.disk, &segment);
    sync_past(&tablet).await;
    Tablet::on(backup, tablet.link, tablet.options)
}

#[tokio::test(start_paused = true)]
async fn an_old_disk_sends_a_capture_that_its_later_self_could_not_read() {
    let site = Site::new("hold").await;
    from_before_a_step_over(&site).await.sync().await;
    assert!(site.feed("r").await.contains(&100), "it is never sent");
}

#[tokio::test(start_paused = true)]
async fn an_old_disk_searches_a_passed_capture_until_the_version_that_deletes_it() {
    let site = Site::new("hold").await;
    let tablet = from_before_a_step_over(&site).await;
    site.delete(&["t/100"]).await;
    let versions = tablet.engine.status().versions;
    tablet.link.intercept(|request| match request.uri().path().ends_with("/upload") {
        true => Delivery::Passes,
        false => Delivery::RequestCut(0),
    });
    tablet.try_sync(MINUTE).await.unwrap_err();
    assert_eq!(tablet.engine.status().versions, versions);
    assert!(tablet.found().contains(&100), "it goes early");
}
