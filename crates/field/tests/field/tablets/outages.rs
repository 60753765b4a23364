//! What else happens while a part of the capture log is out of reach.

use cellsync_host::Disk;
use serde_json::json;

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
        let paths = ["log", "del"].map(|extension| files(&tablet.disk, extension).remove(0).0);
        let mut tablet = tablet.restart(|disk, _| {
            outage.begin(disk, &paths[0]);
            Outage::ReadError.begin(disk, &paths[1]);
        });
        for _ in 0..2 {
            assert_eq!(tablet.found(), set(0..50), "{outage:?}, {is_delete}");
            tablet = tablet.restart(|_, _| {});
        }
        outage.end(&tablet.disk, &paths[0]);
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

#[tokio::test(start_paused = true)]
#[should_panic(expected = "the first capture never arrives")]
async fn an_unreadable_add_reaches_the_feed_though_its_key_has_been_used_again() {
    let site = Site::new("hold").await;
    let tablet = site.tablet().await;
    tablet.add(100..140);
    tablet.engine.delete(&["t/100"]).unwrap();
    tablet.try_add("100", 140).unwrap();
    let (segment, _) = files(&tablet.disk, "log").swap_remove(0);
    Outage::ReadError.begin(&tablet.disk, &segment);
    sync_past(&tablet).await;
    Outage::ReadError.end(&tablet.disk, &segment);
    tablet.sync().await;
    assert!(site.feed("r").await.contains(&100), "the first capture never arrives");
}
