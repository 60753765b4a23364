//! Online tablets upload their held captures in rounds, which cost the store few objects.

use std::time::Duration;

use cellsync_host::MemoryDisk;
use futures::StreamExt;
use object_store::ObjectStore;
use serde_json::json;
use tokio::time::{Instant, sleep};

use crate::site::*;

/// A tablet of region `r` that has been syncing by itself for a while.
async fn online(site: &Site, name: &str) -> Tablet {
    let Tablet { link, mut options, .. } = site.tablet().await;
    options.token = Some(site.token(name, &["r"]).await);
    let tablet = Tablet::on(MemoryDisk::new(1), link, options);
    tablet.link.throttle();
    tablet.run_in_background();
    sleep(7 * SECOND).await;
    tablet
}

async fn time_to_confirm(tablet: &Tablet) -> Duration {
    let start = Instant::now();
    while tablet.engine.status().pending > 0 {
        assert!(start.elapsed() < MINUTE, "the writes are never confirmed");
        sleep(SECOND / 20).await;
    }
    start.elapsed()
}

/// A tablet whose capture 101 waits for a round that is far off.
async fn with_waiting_capture(site: &Site) -> Tablet {
    let tablet = online(site, "t").await;
    tablet.add([100]);
    assert!(time_to_confirm(&tablet).await < 30 * SECOND);
    tablet.add([101]);
    sleep(3 * SECOND).await;
    assert_eq!(tablet.engine.status().pending, 1);
    tablet
}

#[tokio::test(start_paused = true)]
async fn a_regions_online_tablets_share_one_object_for_each_round() {
    let site = Site::with_dim("hold", 384).await;
    let mut tablets = Vec::new();
    for number in 0..8 {
        tablets.push(online(&site, &format!("t{number}")).await);
    }
    let count_objects = || site.store.list(None).count();
    let before = count_objects().await;
    // The first tablet makes half of the captures, which is too many for one request of each round.
    for number in 100..400 {
        tablets[if number % 2 == 0 { 0 } else { 1 + number % 7 }].add([number as u64]);
        sleep(SECOND * 2 / 3).await;
    }
    sleep(30 * SECOND).await;
    let objects = count_objects().await - before;
    assert!(tablets.iter().all(|tablet| tablet.engine.status().pending == 0));
    assert_eq!(set(site.feed("r").await), set(100..400));
    assert!(objects <= 24, "{objects} objects in 11 rounds");
}

#[tokio::test(start_paused = true)]
async fn a_delete_is_sent_at_once_and_takes_a_waiting_capture_along() {
    let site = Site::new("hold").await;
    let tablet = with_waiting_capture(&site).await;
    tablet.engine.delete(&["t/100"]).unwrap();
    assert!(time_to_confirm(&tablet).await < SECOND);
}

#[tokio::test(start_paused = true)]
async fn a_backlog_is_sent_at_once_and_takes_a_waiting_capture_along() {
    let site = Site::new("hold").await;
    let tablet = with_waiting_capture(&site).await;
    tablet.add(200..270);
    assert!(time_to_confirm(&tablet).await < SECOND);
}

#[tokio::test(start_paused = true)]
async fn a_sync_sends_a_waiting_capture_at_once() {
    let site = Site::new("hold").await;
    let tablet = with_waiting_capture(&site).await;
    assert_eq!(tablet.try_sync(SECOND).await.unwrap().pending, 0);
}

#[tokio::test(start_paused = true)]
async fn no_capture_waits_once_its_region_shares_captures() {
    let site = Site::new("hold").await;
    let tablet = with_waiting_capture(&site).await;
    site.call("PUT", "regions/r", json!({"captures": "share"})).await;
    assert!(time_to_confirm(&tablet).await < SECOND);
    tablet.add([102]);
    assert!(time_to_confirm(&tablet).await < SECOND);
}
