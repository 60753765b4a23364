//! Keys that are deleted and added again while their first captures can't be read.

use std::path::PathBuf;

use cellsync_host::{Disk, Fault, MemoryDisk};
use serde_json::json;

use super::unreadable::{OUTAGES, Outage, files, sorted_feed, sync_past};
use crate::site::*;

fn replace(tablet: &Tablet, number: u64) {
    tablet.engine.delete(&["t/100"]).unwrap();
    tablet.try_add("100", number).unwrap();
}

/// A tablet with the unsent captures 100 to 139, and the segment that has the first.
async fn with_backlog(site: &Site) -> (Tablet, PathBuf) {
    let tablet = site.tablet().await;
    tablet.add(100..140);
    tablet.finish_upkeep();
    let (segment, _) = files(&tablet.disk, "log").swap_remove(0);
    (tablet, segment)
}

#[tokio::test(start_paused = true)]
async fn an_unreadable_add_reaches_the_feed_though_its_key_has_been_used_again() {
    for (mode, outage) in ["share", "hold"].into_iter().flat_map(|m| OUTAGES.map(|o| (m, o))) {
        for (early, restarts) in (0..3).flat_map(|early| [(early, false), (early, true)]) {
            let story = format!("{mode}, {outage:?}, {early}, {restarts}");
            let site = Site::new(mode).await;
            let (mut tablet, segment) = with_backlog(&site).await;
            (140..140 + early).for_each(|number| replace(&tablet, number));
            outage.begin(&tablet.disk, &segment);
            tablet.disk.sync_dir(segment.parent().unwrap()).unwrap();
            sync_past(&tablet).await;
            (140 + early..142).for_each(|number| replace(&tablet, number));
            if restarts {
                tablet = tablet.restart(|disk, _| disk.lose_power());
            }
            tablet.add([142]);
            sync_past(&tablet).await;
            assert!(
                site.feed("r").await.contains(&142) && tablet.found().contains(&141),
                "{story}"
            );

            outage.end(&tablet.disk, &segment);
            tablet.sync().await;
            let tablet = tablet.restart(|_, _| {});
            tablet.sync().await;
            assert_eq!(sorted_feed(&site).await, Vec::from_iter(100..143), "{story}");
            site.call("POST", "regions/r/promote", json!({"ids": ["t/100"]})).await;
            tablet.sync().await;
            assert_eq!(tablet.found(), set((0..50).chain(101..140).chain([141, 142])), "{story}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_power_loss_while_a_keys_adds_are_logged_again_loses_and_doubles_none() {
    for operation in 0..40 {
        let site = Site::new("share").await;
        let (tablet, segment) = with_backlog(&site).await;
        replace(&tablet, 140);
        Outage::ReadError.begin(&tablet.disk, &segment);
        sync_past(&tablet).await;
        Outage::ReadError.end(&tablet.disk, &segment);
        tablet.disk.inject(operation, Fault::PowerLoss);
        _ = tablet.try_sync(MINUTE).await;
        let tablet = tablet.restart(|_, _| {});
        tablet.sync().await;
        assert_eq!(sorted_feed(&site).await, Vec::from_iter(100..141), "{operation}");
        assert_eq!(tablet.found(), set((0..50).chain(101..141)), "{operation}");
    }
}

#[tokio::test(start_paused = true)]
async fn an_add_that_was_logged_again_is_not_sent_once_more_while_that_segment_is_away() {
    let site = Site::new("share").await;
    let (tablet, segment) = with_backlog(&site).await;
    tablet.engine.delete(&["t/100"]).unwrap();
    // They close the delete's segment.
    tablet.add(140..160);
    let earlier = files(&tablet.disk, "log").len() - 1;
    Outage::ReadError.begin(&tablet.disk, &segment);
    sync_past(&tablet).await;
    Outage::ReadError.end(&tablet.disk, &segment);
    tablet.sync().await;

    let later = ["log", "sum", "del"].into_iter().flat_map(|it| files(&tablet.disk, it));
    let first = files(&tablet.disk, "log").swap_remove(earlier).0.with_extension("");
    let later = Vec::from_iter(later.map(|(path, _)| path).filter(|it| *it >= first));
    let rename = |disk: &MemoryDisk, is_back: bool| {
        for path in &later {
            let away = path.with_added_extension("away");
            let (from, to) = if is_back { (&away, path) } else { (path, &away) };
            disk.rename(from, to).unwrap();
        }
    };
    let tablet = tablet.restart(|disk, _| rename(disk, false));
    sync_past(&tablet).await;
    tablet.restart(|disk, _| rename(disk, true)).sync().await;
    assert_eq!(sorted_feed(&site).await, Vec::from_iter(100..160));
}

/// The first capture under a key stays unreadable for two hours after the second is added.
async fn outlast_the_wait(site: &Site) -> (Tablet, PathBuf) {
    let (tablet, segment) = with_backlog(site).await;
    replace(&tablet, 140);
    Outage::ReadError.begin(&tablet.disk, &segment);
    sync_past(&tablet).await;
    tokio::time::advance(120 * MINUTE).await;
    tablet.finish_upkeep();
    sync_past(&tablet).await;
    (tablet, segment)
}

#[tokio::test(start_paused = true)]
async fn a_sector_that_stays_bad_holds_up_a_later_add_of_its_key_only_for_a_while() {
    let site = Site::new("share").await;
    let (tablet, segment) = outlast_the_wait(&site).await;
    assert!(site.feed("r").await.contains(&140));
    Outage::ReadError.end(&tablet.disk, &segment);
    tablet.sync().await;
    assert_eq!(tablet.found(), set((0..50).chain(101..141)));
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "the first capture never arrives")]
async fn an_add_reaches_the_feed_though_a_later_one_of_its_key_has_overtaken_it() {
    let site = Site::new("hold").await;
    let (tablet, segment) = outlast_the_wait(&site).await;
    Outage::ReadError.end(&tablet.disk, &segment);
    tablet.sync().await;
    assert!(site.feed("r").await.contains(&100), "the first capture never arrives");
}
