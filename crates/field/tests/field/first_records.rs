//! A crew that is sent to another region, and needs the records near it before the rest. The times here are virtual.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use cellsync::{Filter, MAX_K, Search};
use serde_json::{Value, json};
use tokio::time::{Instant, sleep};

use crate::link::{Delivery, Stretches};
use crate::site::*;

const RECORDS: u64 = 2000;
const PADDING_BYTES: usize = 2000;
/// What 200 kbps take for one record.
const RECORD_TIME: Duration = Duration::from_micros(40 * PADDING_BYTES as u64);

/// A filter for every twentieth record.
fn near(place: u64) -> Value {
    json!({"at": {"near": {"lat": place, "lon": 0}, "km": 2}})
}

fn numbers_near(place: u64) -> BTreeSet<u64> {
    set((place..RECORDS).step_by(20))
}

/// Writes records by id and number. Each lies at the place `number % 20`.
async fn upsert(site: &Site, region: &str, records: impl IntoIterator<Item = (u64, u64)>) {
    let record = |(id, n): (u64, u64)| {
        let payload =
            json!({"n": n, "at": {"lat": n % 20, "lon": 0}, "x": "x".repeat(PADDING_BYTES)});
        json!({"id": format!("{region}{id}"), "vector": vector(n, site.dim), "payload": payload})
    };
    let changes = json!({"upsert": Vec::from_iter(records.into_iter().map(record))});
    site.call("POST", &format!("regions/{region}/changes"), changes).await;
}

/// A site whose region `storm` takes nearly three minutes to download, and a tablet of `r` on a slow link.
async fn before_the_storm() -> (Site, Tablet) {
    let site = Site::new("hold").await;
    upsert(&site, "storm", (0..RECORDS).zip(0..)).await;
    site.call("POST", "retrain", json!({})).await;
    let tablet = site.tablet().await;
    tablet.sync().await;
    tablet.link.throttle();
    (site, tablet)
}

async fn send_to_the_storm(site: &Site, place: u64) {
    site.call("PUT", "devices/t", json!({"regions": ["storm"], "first": near(place)})).await;
}

/// The numbers that a search finds near a place, and whether it is complete.
fn search_near(tablet: &Tablet, place: u64) -> (BTreeSet<u64>, bool) {
    let (query, filter) = (vector(0, 8), Filter::try_from(near(place)).unwrap());
    let found = tablet.engine.search(Search::new(&query, MAX_K).filter(&filter)).unwrap();
    let payloads = found.hits.iter().map(|hit| hit.payload.as_ref().unwrap().parse::<Value>());
    let numbers = set(payloads.map(|payload| payload.unwrap()["n"].as_u64().unwrap()));
    assert_eq!(numbers.len(), found.hits.len(), "a record is a hit twice");
    (numbers, found.complete)
}

/// Twice the time that these records take, and 10 s.
fn promised_time(numbers: &BTreeSet<u64>) -> Duration {
    2 * RECORD_TIME * numbers.len() as u32 + 10 * SECOND
}

/// What a tablet receives for `storm` with no filter and no fault.
async fn plain_download_bytes(site: &Site, like: &Tablet) -> u64 {
    let token = Some(site.token("plain", &["storm"]).await);
    let options = cellsync::Options { token, ..like.options.clone() };
    let tablet = Tablet::on(cellsync_host::MemoryDisk::new(2), like.link.clone(), options);
    tablet.sync().await.received_bytes
}

#[tokio::test(start_paused = true)]
async fn a_moved_tablet_searches_its_first_records_in_time_and_downloads_none_twice() {
    let (site, tablet) = before_the_storm().await;
    tablet.run_in_background();
    sleep(MINUTE).await;
    send_to_the_storm(&site, 3).await;
    sleep(promised_time(&numbers_near(3))).await;
    assert_eq!(search_near(&tablet, 3), (numbers_near(3), false));
    assert_eq!(search_near(&tablet, 4), (set([]), false));

    sleep(5 * MINUTE).await;
    let status = tablet.engine.status();
    assert_eq!((status.count, status.complete, status.last_error), (RECORDS, true, None));
    // The first records alone are 200 KB.
    assert!(status.received_bytes < plain_download_bytes(&site, &tablet).await + 50_000);
}

#[tokio::test(start_paused = true)]
async fn a_new_tablet_gets_the_first_records_of_each_region_before_the_rest_of_any() {
    let (site, like) = before_the_storm().await;
    // Enough for several commits.
    let more = set((0..1100).map(|n| RECORDS + 3 + 20 * n));
    upsert(&site, "flood", (0..).zip(more.iter().copied())).await;
    let device = json!({"name": "new", "regions": ["storm", "flood"], "first": near(3)});
    let tokens = site.call("POST", "devices", json!({"devices": [device]})).await;
    let token = tokens["tokens"][0].as_str().map(String::from);
    let options = cellsync::Options { token, ..like.options };
    let tablet = Tablet::on(cellsync_host::MemoryDisk::new(2), like.link, options);
    tablet.run_in_background();

    let (wanted, began) = (&more | &numbers_near(3), Instant::now());
    while tablet.engine.status().count < wanted.len() as u64 {
        assert!(began.elapsed() < promised_time(&wanted));
        sleep(SECOND).await;
    }
    let bytes = tablet.engine.status().received_bytes as usize;
    assert!(bytes < wanted.len() * PADDING_BYTES * 11 / 10, "{bytes} bytes came by then");
}

#[tokio::test(start_paused = true)]
async fn changes_to_first_records_arrive_during_the_rest_and_hold_through_cuts_and_restarts() {
    for restarts in [false, true] {
        let (site, mut tablet) = before_the_storm().await;
        let plain_bytes = plain_download_bytes(&site, &tablet).await;
        let cuts = Stretches { since: Instant::now(), length: 4 * SECOND, handshake: SECOND / 2 };
        *tablet.link.stretches.lock() = Some(cuts);
        send_to_the_storm(&site, 3).await;

        let changed = &(&numbers_near(3) - &set([3, 23, 43])) | &set([5003, 5023, 5043]);
        let mut bytes = 0;
        for visit in 0.. {
            let outcome = tablet.try_sync(7 * SECOND).await;
            match visit {
                4 => {
                    assert_eq!(search_near(&tablet, 3), (numbers_near(3), false));
                    site.call("POST", "regions/storm/changes", json!({"delete": ["storm3"]})).await;
                    // One is overwritten, one moves away, one moves near, and one is new.
                    upsert(&site, "storm", [(23, 5003), (43, 5004), (4, 5023), (9000, 5043)]).await;
                }
                10 => assert_eq!(search_near(&tablet, 3), (changed.clone(), false)),
                11..60 => assert_eq!(search_near(&tablet, 3).0, changed),
                60 => panic!("the download never ends: {outcome:?}"),
                _ => {}
            }
            if outcome.is_ok() {
                break;
            }
            if restarts {
                bytes += tablet.engine.status().received_bytes;
                tablet = tablet.restart(|_, _| {});
            }
        }
        let status = tablet.engine.status();
        assert_eq!((status.count, search_near(&tablet, 3)), (RECORDS, (changed, true)));
        let extra = bytes + status.received_bytes - plain_bytes;
        assert!(extra < 100_000, "restarts: {restarts}, {extra} more bytes than a plain download");
    }
}

#[tokio::test(start_paused = true)]
async fn a_short_life_of_the_app_brings_a_delete_though_its_first_request_is_cut() {
    let (site, tablet) = before_the_storm().await;
    send_to_the_storm(&site, 3).await;
    tablet.try_sync(promised_time(&numbers_near(3))).await.unwrap_err();
    site.call("POST", "regions/storm/changes", json!({"delete": ["storm3"]})).await;

    let (tablet, mut cut) = (tablet.restart(|_, _| {}), Some(Delivery::RequestCut(0)));
    tablet.link.intercept(move |request| {
        cut.take_if(|_| request.uri().path().ends_with("/fetch")).unwrap_or(Delivery::Passes)
    });
    tablet.try_sync(5 * SECOND).await.unwrap_err();
    assert_eq!(search_near(&tablet, 3).0, &numbers_near(3) - &set([3]));
}

#[tokio::test(start_paused = true)]
async fn a_download_ends_though_its_first_records_never_stop_changing() {
    let (site, tablet) = before_the_storm().await;
    send_to_the_storm(&site, 3).await;
    tablet.run_in_background();
    sleep(145 * SECOND).await;
    for number in 0..300 {
        if search_near(&tablet, 3).1 {
            return assert!(number > 0, "the download has ended before the first change");
        }
        upsert(&site, "storm", [(3, 5003 + 20 * number)]).await;
        sleep(SECOND / 4).await;
    }
    panic!("the download never ends");
}

#[tokio::test(start_paused = true)]
async fn another_filter_takes_effect_in_the_middle_of_a_download() {
    let (site, tablet) = before_the_storm().await;
    send_to_the_storm(&site, 3).await;
    tablet.run_in_background();
    sleep(80 * SECOND).await;
    send_to_the_storm(&site, 9).await;
    sleep(30 * SECOND + promised_time(&numbers_near(9))).await;
    assert_eq!(search_near(&tablet, 9), (numbers_near(9), false));
    assert_eq!(search_near(&tablet, 3), (numbers_near(3), false));
    let bytes = tablet.sync().await.received_bytes;
    assert!(bytes < plain_download_bytes(&site, &tablet).await + 200_000, "{bytes}");
}

#[tokio::test(start_paused = true)]
async fn a_filter_that_matches_nothing_or_everything_leads_to_the_whole_region() {
    for first in [json!({"n": -1}), json!({"n": {"gte": 0}})] {
        let (site, tablet) = before_the_storm().await;
        site.call("PUT", "devices/t", json!({"regions": ["storm"], "first": first})).await;
        assert_eq!(tablet.sync().await.count, RECORDS);
        let bytes = tablet.link.body_bytes.load(Relaxed);
        assert!(bytes < plain_download_bytes(&site, &tablet).await * 21 / 20, "{first}: {bytes}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_tablet_that_has_seen_its_region_empty_gets_its_first_records_first() {
    for had_records in [false, true] {
        let site = Site::new("hold").await;
        site.call("PUT", "regions/storm", json!({"captures": "hold"})).await;
        let mut tablet = site.tablet().await;
        send_to_the_storm(&site, 3).await;
        if had_records {
            upsert(&site, "storm", [(0, 0)]).await;
            tablet.sync().await;
            site.call("POST", "regions/storm/changes", json!({"delete": ["storm0"]})).await;
        }
        let status = tablet.sync().await;
        assert_eq!((status.count, status.complete), (0, true));

        upsert(&site, "storm", (0..RECORDS).zip(0..)).await;
        tablet.link.throttle();
        tablet.try_sync(promised_time(&numbers_near(3))).await.unwrap_err();
        assert_eq!(search_near(&tablet, 3), (numbers_near(3), false));
        tablet = tablet.restart(|_, _| {});
        assert_eq!(search_near(&tablet, 3), (numbers_near(3), false));
        let status = tablet.try_sync(10 * MINUTE).await.unwrap();
        assert_eq!((status.count, status.complete), (RECORDS, true));
    }
}
