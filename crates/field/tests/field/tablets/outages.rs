//! What else happens while a part of the capture log is out of reach.

use std::sync::Arc;

use axum::http::Request;
use bytes::Bytes;
use cellsync::{Engine, List};
use cellsync_host::{Disk, Host};
use parking_lot::Mutex;
use serde_json::json;
use tower::ServiceExt;

use super::rest;
use super::unreadable::{OUTAGES, Outage, files, sorted_feed, sync_past};
use crate::link::{Delivery, carries_writes};
use crate::site::*;

#[tokio::test(start_paused = true)]
async fn a_write_whose_reply_was_lost_is_not_stepped_over_before_the_cloud_is_asked() {
    let site = Site::new("hold").await;
    let tablet = site.tablet().await;
    tablet.add(100..140);
    tablet.finish_upkeep();
    let (disk, (segment, _)) = (tablet.disk.clone(), files(&tablet.disk, "log").swap_remove(0));
    let (broken, mut uploads) = (segment.clone(), 0);
    // The first cut makes the link count as brief, so that a later retry carries writes at once.
    tablet.link.intercept(move |request| {
        uploads += u32::from(carries_writes(request));
        match uploads {
            1 if carries_writes(request) => Delivery::RequestCut(0),
            2 if carries_writes(request) => {
                Outage::ReadError.begin(&disk, &broken);
                Delivery::ReplyCut(0)
            }
            _ => Delivery::Passes,
        }
    });
    sync_past(&tablet).await;
    Outage::ReadError.end(&tablet.disk, &segment);
    tablet.sync().await;
    assert_eq!(sorted_feed(&site).await, Vec::from_iter(100..140));
}

#[tokio::test(start_paused = true)]
async fn writes_that_cannot_be_read_go_on_hiding_the_records_with_their_ids() {
    for (outage, is_delete) in OUTAGES.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let site = Site::new("hold").await;
        site.upsert("r", [("t/k".into(), 100)]).await;
        let tablet = site.tablet().await;
        tablet.add([101]);
        tablet.sync().await;
        tablet.engine.delete(&["t/k"]).unwrap();
        if !is_delete {
            tablet.try_add("k", 102).unwrap();
        }
        tablet.engine.flush().unwrap();
        let (segment, _) = files(&tablet.disk, "log").remove(0);
        let mut tablet = tablet.restart(|disk, _| outage.begin(disk, &segment));
        for _ in 0..2 {
            assert_eq!(tablet.found(), set(0..50), "{outage:?}, {is_delete}");
            tablet = tablet.restart(|_, _| {});
        }
        outage.end(&tablet.disk, &segment);
        tablet.sync().await;
        assert_eq!(tablet.found(), set((0..50).chain([101]).chain((!is_delete).then_some(102))));
    }
}

#[tokio::test(start_paused = true)]
async fn a_wipe_erases_a_segment_that_was_away_when_its_writes_expired() {
    let site = Site::new("share").await;
    let tablet = site.tablet().await;
    tablet.add(100..140);
    tablet.sync().await;
    tablet.finish_upkeep();
    let (segment, _) = files(&tablet.disk, "log").swap_remove(0);
    Outage::Away.begin(&tablet.disk, &segment);
    rest(&tablet).await;
    Outage::Away.end(&tablet.disk, &segment);
    site.call("DELETE", "devices/t?wipe=true", json!(null)).await;
    tablet.try_sync(MINUTE).await.unwrap_err();
    assert!(tablet.engine.status().wiped && tablet.disk.open(&segment).is_err());
}

#[tokio::test(start_paused = true)]
async fn writes_that_uploads_have_passed_stay_pending_through_an_open_and_a_wipe_that_miss_them() {
    let site = Site::new("hold").await;
    let tablet = site.tablet().await;
    tablet.add(100..140);
    let (segment, _) = files(&tablet.disk, "log").swap_remove(1);
    Outage::Away.begin(&tablet.disk, &segment);
    let pending = sync_past(&tablet).await.pending;
    let tablet = tablet.restart(|_, _| {});
    assert_eq!(tablet.engine.status().pending, pending);
    site.call("DELETE", "devices/t?wipe=true", json!(null)).await;
    tablet.try_sync(MINUTE).await.unwrap_err();

    let token = site.token("t", &["r"]).await;
    let tablet = tablet.restart(|disk, options| {
        Outage::Away.end(disk, &segment);
        options.token = Some(token);
    });
    tablet.sync().await;
    assert_eq!(sorted_feed(&site).await, Vec::from_iter(100..140));
}

/// Cuts every upload with writes from now on, and returns the first.
async fn hold_up_upload(tablet: &Tablet) -> Request<Bytes> {
    let late = Arc::new(Mutex::new(None));
    let held = late.clone();
    tablet.link.intercept(move |request| {
        if !carries_writes(request) {
            return Delivery::Passes;
        }
        held.lock().get_or_insert_with(|| request.clone());
        Delivery::RequestCut(0)
    });
    tablet.try_sync(MINUTE).await.unwrap_err();
    late.lock().take().unwrap()
}

async fn deliver(tablet: &Tablet, request: Request<Bytes>) {
    let node = tablet.link.node.lock().clone();
    let Ok(reply) = node.oneshot(request.map(axum::body::Body::from)).await;
    axum::body::to_bytes(reply.into_body(), usize::MAX).await.unwrap();
}

/// An upload is held up on its way, its writes become unreadable, and then it reaches the cloud.
async fn feed_after_a_late_upload(restarts: bool, outage: Outage, at: usize) -> Vec<u64> {
    let site = Site::new("hold").await;
    let mut tablet = site.tablet().await;
    tablet.add(100..140);
    tablet.finish_upkeep();
    let late = hold_up_upload(&tablet).await;
    let (segment, _) = files(&tablet.disk, "log").swap_remove(at);
    outage.begin(&tablet.disk, &segment);
    if restarts {
        tablet = tablet.restart(|_, _| {});
    }
    tablet.try_sync(10 * MINUTE).await.unwrap_err();

    deliver(&tablet, late).await;
    assert!(restarts || site.feed("r").await.contains(&100));
    tablet.link.intercept(|_| Delivery::Passes);
    outage.end(&tablet.disk, &segment);
    tablet.sync().await;
    sorted_feed(&site).await
}

#[tokio::test(start_paused = true)]
async fn an_upload_that_is_logged_late_doubles_no_write_that_has_become_unreadable() {
    assert_eq!(
        feed_after_a_late_upload(false, Outage::ReadError, 0).await,
        Vec::from_iter(100..140)
    );
}

#[tokio::test(start_paused = true)]
async fn an_upload_that_is_logged_after_a_restart_doubles_no_write_that_has_become_unreadable() {
    for (outage, at) in OUTAGES.into_iter().flat_map(|it| [(it, 0), (it, 1), (it, 2)]) {
        let feed = feed_after_a_late_upload(true, outage, at).await;
        assert_eq!(feed, Vec::from_iter(100..140), "{outage:?}, {at}");
    }
}

#[tokio::test(start_paused = true)]
async fn writes_that_have_been_out_of_reach_for_weeks_stay_pending_and_outlive_a_wipe() {
    for (mode, outage) in ["share", "hold"].into_iter().flat_map(|m| OUTAGES.map(|o| (m, o))) {
        let site = Site::new(mode).await;
        let tablet = site.tablet().await;
        tablet.add(100..140);
        let (segment, _) = files(&tablet.disk, "log").swap_remove(1);
        outage.begin(&tablet.disk, &segment);
        let pending = sync_past(&tablet).await.pending;
        rest(&tablet).await;
        assert_eq!(tablet.engine.status().pending, pending, "{mode}, {outage:?}");
        let tablet = tablet.restart(|_, _| {});
        rest(&tablet).await;
        let status = sync_past(&tablet).await;
        assert!(status.pending == pending && !status.damage.is_empty(), "{mode}, {status:?}");
        site.call("DELETE", "devices/t?wipe=true", json!(null)).await;
        tablet.try_sync(MINUTE).await.unwrap_err();

        let token = site.token("t", &["r"]).await;
        let tablet = tablet.restart(|disk, options| {
            outage.end(disk, &segment);
            options.token = Some(token);
        });
        tablet.sync().await;
        assert_eq!(sorted_feed(&site).await, Vec::from_iter(100..140), "{mode}, {outage:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_few_failed_reads_cost_no_write_its_turn() {
    for count in 1..16 {
        let site = Site::new("hold").await;
        let tablet = site.tablet().await;
        tablet.sync().await;
        tablet.add(100..140);
        tablet.finish_upkeep();
        tablet.disk.fail_reads(count);
        tokio::time::timeout(MINUTE, tablet.engine.upload_forever()).await.unwrap_err();
        assert_eq!(site.feed("r").await, Vec::from_iter(100..140), "{count}");
    }
}

#[tokio::test(start_paused = true)]
async fn unreadable_adds_that_the_journal_never_saw_are_pending() {
    let site = Site::new("hold").await;
    let tablet = site.tablet().await;
    tablet.add(100..103);
    let (segment, _) = files(&tablet.disk, "log").swap_remove(0);
    let status = tablet.restart(|disk, _| Outage::ReadError.begin(disk, &segment)).engine.status();
    assert!(!status.damage.is_empty());
    assert!(status.pending > 0, "they aren't counted");
}

#[tokio::test(start_paused = true)]
async fn pending_captures_are_listed_while_their_originals_cannot_be_read() {
    for outage in OUTAGES {
        let site = Site::new("share").await;
        let tablet = site.tablet().await;
        tablet.add(100..103);
        tablet.sync().await;
        tablet.add(103..140);
        tablet.finish_upkeep();
        outage.begin(&tablet.disk, &files(&tablet.disk, "log")[0].0);
        let (mut listed, mut next) = (Vec::<u64>::new(), String::new());
        for _ in 0..10 {
            let list = List { pending: true, after: Some(&next), limit: 5, ..List::default() };
            let page = tablet.engine.list(list).unwrap();
            listed.extend(page.records.iter().map(|it| it.id[2..].parse::<u64>().unwrap()));
            next = page.next;
        }
        listed.sort_unstable();
        assert_eq!(listed, Vec::from_iter(103..140), "{outage:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_tablet_that_lacks_an_unreadable_capture_is_still_incomplete_after_a_week() {
    let site = Site::new("hold").await;
    let tablet = site.tablet().await;
    tablet.add(100..140);
    tablet.finish_upkeep();
    Outage::ReadError.begin(&tablet.disk, &files(&tablet.disk, "log")[0].0);
    let tablet = tablet.restart(|disk, _| disk.remove_dir_all("/tablet/index".as_ref()).unwrap());
    _ = tablet.try_sync(MINUTE).await;
    rest(&tablet).await;
    let is_complete = tablet.try_sync(MINUTE).await.unwrap().complete;
    assert!(!is_complete || tablet.found().contains(&100), "it says that it is complete");
}

#[tokio::test(start_paused = true)]
async fn a_capture_that_is_deleted_while_it_is_unreadable_reaches_the_feed() {
    for case in 0..8 {
        let [is_deleted_first, restarts_before, restarts_after] =
            [1, 2, 4].map(|bit| case & bit > 0);
        let site = Site::new("hold").await;
        let mut tablet = site.tablet().await;
        tablet.add(100..140);
        tablet.finish_upkeep();
        let (segment, _) = files(&tablet.disk, "log").swap_remove(0);
        if is_deleted_first {
            tablet.engine.delete(&["t/100"]).unwrap();
        }
        Outage::ReadError.begin(&tablet.disk, &segment);
        if restarts_before {
            tablet = tablet.restart(|_, _| {});
        }
        _ = tablet.try_sync(MINUTE).await;
        tablet.engine.delete(&["t/100"]).unwrap();
        _ = tablet.try_sync(MINUTE).await;
        if restarts_after {
            tablet = tablet.restart(|_, _| {});
            _ = tablet.try_sync(MINUTE).await;
        }
        Outage::ReadError.end(&tablet.disk, &segment);
        tablet.sync().await;
        assert!(site.feed("r").await.contains(&100), "the sync ends without it in case {case}");
    }
}

#[tokio::test(start_paused = true)]
async fn an_unreadable_held_capture_is_no_longer_missed_once_enough_newer_ones_are_confirmed() {
    let site = Site::new("hold").await;
    site.call("PUT", "regions/r", json!({"keep_captures": 40})).await;
    let tablet = site.tablet().await;
    tablet.add(100..140);
    tablet.sync().await;
    tablet.finish_upkeep();
    let (segment, _) = files(&tablet.disk, "log").remove(0);
    let tablet = tablet.restart(|disk, _| {
        Outage::Away.begin(disk, &segment);
        disk.remove_dir_all("/tablet/index/r/own".as_ref()).unwrap();
    });
    rest(&tablet).await;
    assert!(!sync_past(&tablet).await.complete);
    tablet.add(140..180);
    assert!(sync_past(&tablet).await.complete);
}

#[tokio::test(start_paused = true)]
async fn a_late_upload_replaces_no_later_capture_though_the_only_segment_was_missing() {
    let site = Site::new("share").await;
    let tablet = site.tablet().await;
    tablet.add([100]);
    let late = hold_up_upload(&tablet).await;
    tablet.link.heal();
    let (segment, _) = files(&tablet.disk, "log").remove(0);
    let tablet = tablet.restart(|disk, _| Outage::Away.begin(disk, &segment));
    tablet.engine.delete(&["t/100"]).and_then(|()| tablet.try_add("100", 101)).unwrap();
    sync_past(&tablet).await;
    deliver(&tablet, late).await;
    Outage::Away.end(&tablet.disk, &segment);
    tablet.sync().await;
    assert_eq!((tablet.found(), site.feed("r").await), (set((0..50).chain([101])), vec![101, 100]));
}

#[tokio::test(start_paused = true)]
async fn answers_are_incomplete_while_the_newest_segment_is_missing() {
    let site = Site::new("share").await;
    let tablet = site.tablet().await;
    tablet.add([100]);
    tablet.sync().await;
    tablet.add(101..103);
    let (segment, _) = files(&tablet.disk, "log").remove(0);
    let tablet = tablet.restart(|disk, _| Outage::Away.begin(disk, &segment));
    assert!(!sync_past(&tablet).await.complete);
    Outage::Away.end(&tablet.disk, &segment);
    tablet.sync().await;
}

#[tokio::test(start_paused = true)]
async fn captures_that_can_be_read_again_are_sent_though_the_disk_is_full() {
    let site = Site::new("hold").await;
    let tablet = site.tablet().await;
    tablet.add(100..140);
    let (segment, _) = files(&tablet.disk, "log").remove(0);
    Outage::ReadError.begin(&tablet.disk, &segment);
    sync_past(&tablet).await;
    Outage::ReadError.end(&tablet.disk, &segment);
    tablet.disk.set_capacity(Some(0));
    tablet.sync().await;
    assert_eq!(sorted_feed(&site).await, Vec::from_iter(100..140));
}

#[tokio::test(start_paused = true)]
async fn a_disk_from_before_uploads_stepped_over_a_capture_still_sends_it() {
    let site = Site::new("hold").await;
    let tablet = site.tablet().await;
    tablet.add(100..140);
    tablet.finish_upkeep();
    let (backup, (segment, _)) = (tablet.disk.copy(7), files(&tablet.disk, "log").remove(0));
    Outage::ReadError.begin(&tablet.disk, &segment);
    sync_past(&tablet).await;

    let tablet = Tablet::on(backup, tablet.link, tablet.options);
    tablet.sync().await;
    assert_eq!(
        sorted_feed(&site).await,
        Vec::from_iter(100..140),
        "intact captures are never sent"
    );
}

#[tokio::test(start_paused = true)]
async fn a_late_upload_replaces_no_later_capture_after_a_restore() {
    let mut site = Site::new("share").await;
    let tablet = site.tablet().await;
    let backup = site.store.fork();
    tablet.add([100]);
    let late = hold_up_upload(&tablet).await;
    tablet.link.heal();
    let (segment, _) = files(&tablet.disk, "log").remove(0);
    let tablet = tablet.restart(|disk, _| Outage::Away.begin(disk, &segment));
    tablet.engine.delete(&["t/100"]).and_then(|()| tablet.try_add("100", 101)).unwrap();
    sync_past(&tablet).await;
    Outage::Away.end(&tablet.disk, &segment);
    tablet.sync().await;

    let lost = site.store.clone();
    site.go_back_to(backup).await;
    site.restore_after(lost).await;
    deliver(&tablet, late).await;
    tablet.sync().await;
    assert_eq!((tablet.found(), site.feed("r").await), (set((0..50).chain([101])), vec![101, 100]));
}

/// The first of these captures are sent after an outage, and then the disk goes back.
async fn feed_after_going_back(numbers: std::ops::Range<u64>) -> Vec<u64> {
    let site = Site::new("hold").await;
    let tablet = site.tablet().await;
    tablet.add(numbers);
    let (backup, (segment, _)) = (tablet.disk.copy(7), files(&tablet.disk, "log").remove(0));
    Outage::Away.begin(&tablet.disk, &segment);
    sync_past(&tablet).await;
    let tablet = tablet.restart(|disk, _| Outage::Away.end(disk, &segment));
    tablet.sync().await;

    Tablet::on(backup, tablet.link, tablet.options).sync().await;
    sorted_feed(&site).await
}

#[tokio::test(start_paused = true)]
async fn a_disk_from_before_a_capture_was_sent_late_does_not_send_it_once_more() {
    assert_eq!(feed_after_going_back(100..140).await, Vec::from_iter(100..140));
}

#[tokio::test(start_paused = true)]
async fn a_disk_from_before_the_last_capture_of_a_stream_was_sent_late_does_not_send_it_once_more()
{
    assert_eq!(feed_after_going_back(100..103).await, [100, 101, 102], "it arrives twice");
}

#[tokio::test(start_paused = true)]
async fn a_later_segment_that_is_lost_holds_up_no_capture_that_comes_back() {
    let site = Site::new("hold").await;
    let tablet = site.tablet().await;
    tablet.add(100..103);
    let (first, _) = files(&tablet.disk, "log").remove(0);
    let tablet = tablet.restart(|disk, _| Outage::Away.begin(disk, &first));
    tablet.add([103]);
    sync_past(&tablet).await;
    let tablet = tablet.restart(|disk, _| {
        disk.remove_file(&files(disk, "log")[0].0).unwrap();
        Outage::Away.end(disk, &first);
    });
    sync_past(&tablet).await;
    assert_eq!(
        (sorted_feed(&site).await, tablet.found()),
        (vec![100, 101, 102, 103], set((0..50).chain(100..103)))
    );
}

#[tokio::test(start_paused = true)]
async fn get_does_not_deny_a_capture_whose_segment_was_missing_at_the_open() {
    let site = Site::new("hold").await;
    let tablet = site.tablet().await;
    tablet.add([100]);
    tablet.engine.flush().unwrap();
    let (segment, _) = files(&tablet.disk, "log").remove(0);
    let tablet = tablet.restart(|disk, _| Outage::Away.begin(disk, &segment));
    assert!(!matches!(tablet.engine.get("t/100"), Ok(None)), "it is denied");
    tablet.engine.delete(&["t/100"]).unwrap();
    assert!(matches!([tablet.engine.get("t/100"), tablet.engine.get("r0")], [Ok(None), Ok(None)]));
}

#[tokio::test(start_paused = true)]
async fn list_does_not_leave_out_a_capture_whose_segment_was_missing_at_the_open() {
    let site = Site::new("hold").await;
    let tablet = site.tablet().await;
    tablet.add([100]);
    let (segment, _) = files(&tablet.disk, "log").remove(0);
    let tablet = tablet.restart(|disk, _| Outage::Away.begin(disk, &segment));
    let page = tablet.engine.list(List::default());
    assert!(!page.is_ok_and(|page| page.records.is_empty()), "it is left out");
}

#[tokio::test(start_paused = true)]
async fn an_export_warns_of_captures_that_an_earlier_open_has_missed() {
    let site = Site::new("hold").await;
    let tablet = site.tablet().await;
    tablet.add(100..103);
    tablet.engine.flush().unwrap();
    let (segment, _) = files(&tablet.disk, "log").remove(0);
    let tablet = tablet.restart(|disk, _| Outage::Away.begin(disk, &segment));
    tablet.add(200..600);
    tablet.finish_upkeep();
    let Tablet { disk, engine, .. } = tablet;
    drop(engine);
    let host = Host::simulated(disk, 1);
    let exported = Engine::export(&host, "/tablet".as_ref(), &mut Vec::new()).unwrap();
    assert_eq!((exported.captures, exported.damage.len()), (400, 1));
}

#[tokio::test(start_paused = true)]
async fn a_capture_that_was_found_destroyed_is_listed_only_if_it_counts_as_pending() {
    let site = Site::new("hold").await;
    let tablet = site.tablet().await;
    tablet.add([100]);
    let (segment, size) = files(&tablet.disk, "log").remove(0);
    for _ in 0..2 {
        tablet.disk.flip_bit(&segment, 8 * (size - 20)).unwrap();
        _ = tablet.engine.get("t/100");
    }
    let listed = tablet.engine.list(List { pending: true, ..List::default() }).unwrap().records;
    assert_eq!(listed.len() as u64, tablet.engine.status().pending);
}

#[tokio::test(start_paused = true)]
async fn a_delete_hides_and_ends_its_record_though_the_newest_segment_is_unreadable_and_a_held_add_follows()
 {
    let site = Site::new("share").await;
    let tablet = site.tablet().await;
    tablet.add(100..140);
    tablet.sync().await;
    site.call("PUT", "regions/r", json!({"captures": "hold"})).await;
    tablet.engine.delete(&["t/100"]).unwrap();
    tablet.engine.flush().unwrap();
    let (segment, _) = files(&tablet.disk, "log").pop().unwrap();
    let tablet = tablet.restart(|disk, _| Outage::ReadError.begin(disk, &segment));
    assert!(!tablet.found().contains(&100));
    tablet.try_add("100", 140).unwrap();
    sync_past(&tablet).await;
    assert_eq!(site.call("GET", "regions/r", json!(null)).await["count"], 89);
}

#[tokio::test(start_paused = true)]
async fn a_late_upload_replaces_no_later_capture_of_its_key() {
    let site = Site::new("share").await;
    let tablet = site.tablet().await;
    tablet.add([100]);
    let late = hold_up_upload(&tablet).await;
    tablet.link.heal();
    let (segment, _) = files(&tablet.disk, "log").remove(0);
    let tablet = tablet.restart(|disk, _| Outage::Away.begin(disk, &segment));
    tablet.engine.delete(&["t/100"]).and_then(|()| tablet.try_add("100", 101)).unwrap();
    sync_past(&tablet).await;
    deliver(&tablet, late).await;
    sync_past(&tablet).await;
    assert!(tablet.found().contains(&101), "the later capture is replaced");
}

#[tokio::test(start_paused = true)]
async fn a_late_upload_doubles_no_capture_that_was_missing_and_has_been_sent() {
    let site = Site::new("hold").await;
    let tablet = site.tablet().await;
    tablet.add([100]);
    let late = hold_up_upload(&tablet).await;
    tablet.link.heal();
    let (segment, _) = files(&tablet.disk, "log").remove(0);
    let tablet = tablet.restart(|disk, _| Outage::Away.begin(disk, &segment));
    tablet.add([101]);
    sync_past(&tablet).await;
    Outage::Away.end(&tablet.disk, &segment);
    tablet.sync().await;
    deliver(&tablet, late).await;
    assert_eq!(sorted_feed(&site).await, [100, 101], "it arrives twice");
}
