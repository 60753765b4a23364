//! Histories that go one past a fixed count.

use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use cellsync::Capture;
use cellsync_host::Disk;
use cellsync_protocol::{MAX_FRAME_WRITES, MAX_UPLOAD_STREAMS};

use super::rest;
use super::unreadable::sorted_feed;
use crate::link::{Delivery, carries_writes};
use crate::site::*;

const STREAMS: u64 = MAX_UPLOAD_STREAMS as u64;

/// A tablet whose log stays in one segment.
async fn roomy_tablet(site: &Site) -> Tablet {
    site.tablet().await.restart(|_, options| options.tuning = Default::default())
}

/// Starts the app once for each capture.
fn add_in_own_streams(mut tablet: Tablet, numbers: Range<u64>) -> Tablet {
    for number in numbers {
        tablet = tablet.restart(|_, _| {});
        tablet.add([number]);
    }
    tablet
}

fn first_segment(tablet: &Tablet) -> PathBuf {
    let paths = tablet.disk.files().into_iter().map(|(path, _)| path);
    paths.filter(|path| path.extension() == Some("log".as_ref())).min().unwrap()
}

#[tokio::test(start_paused = true)]
async fn a_cloud_that_goes_back_past_two_requests_of_streams_gets_each_write_again_once() {
    let (mut site, numbers) = (Site::new("hold").await, 1000..1002 + 2 * STREAMS);
    let tablet = roomy_tablet(&site).await;
    tablet.add([1000]);
    tablet.sync().await;
    let backup = site.store.fork();
    let tablet = add_in_own_streams(tablet, 1001..numbers.end);
    tablet.sync().await;
    site.go_back_to(backup).await;
    site.call("POST", "restore", serde_json::json!({"accept_loss": true})).await;
    tablet.add([numbers.end]);
    tokio::time::timeout(10 * MINUTE, tablet.engine.upload_forever()).await.unwrap_err();
    assert_eq!(sorted_feed(&site).await, Vec::from_iter(numbers.start..=numbers.end));
}

#[tokio::test(start_paused = true)]
async fn writes_in_doubt_in_more_streams_than_a_request_can_name_arrive_once() {
    let (site, middle) = (Site::new("hold").await, 1001 + STREAMS / 2);
    let tablet = add_in_own_streams(roomy_tablet(&site).await, 1000..middle);
    tablet.copy(1).sync().await;
    let tablet = add_in_own_streams(tablet, middle..1002 + STREAMS);
    tablet.engine.flush().unwrap();
    let (segment, away) = (first_segment(&tablet), PathBuf::from("/tablet/away"));
    let tablet = tablet.restart(|disk, _| disk.rename(&segment, &away).unwrap());
    tablet.add([1002 + STREAMS]);
    tablet.try_sync(MINUTE).await.unwrap_err();
    tablet.disk.rename(&away, &segment).unwrap();
    tablet.sync().await;
    let mut feed = site.feed("r").await;
    feed.sort_unstable();
    assert_eq!(feed, Vec::from_iter(1000..=1002 + STREAMS));
}

#[tokio::test(start_paused = true)]
async fn more_unreadable_writes_than_a_read_or_a_frame_takes_all_follow() {
    let (site, numbers) = (Site::new("share").await, 1000..1001 + 4 * MAX_FRAME_WRITES as u64);
    let tablet = roomy_tablet(&site).await;
    tablet.add(numbers.clone());
    let (segment, away) = (first_segment(&tablet), PathBuf::from("/tablet/away"));
    tablet.disk.rename(&segment, &away).unwrap();
    tablet.try_sync(MINUTE).await.unwrap_err();
    let status = tablet.engine.status();
    assert_eq!((status.pending, status.damage.len()), (numbers.end - numbers.start, 1));
    tablet.disk.rename(&away, &segment).unwrap();
    tablet.sync().await;
    assert_eq!(site.feed("r").await, Vec::from_iter(numbers));
}

#[tokio::test(start_paused = true)]
async fn unsent_captures_that_are_away_through_any_number_of_deletes_and_receipts_follow() {
    const EVENTS: u64 = (16 << 10) + 1;
    let site = Site::new("hold").await;
    let tablet = roomy_tablet(&site).await;
    tablet.add(100..103);
    tablet.engine.flush().unwrap();
    let (segment, away) = (first_segment(&tablet), PathBuf::from("/tablet/away"));
    let tablet = tablet.restart(|disk, _| disk.rename(&segment, &away).unwrap());
    tablet.engine.add(&[Capture::new(&vector(103, 8)).payload("103")]).unwrap();
    let ids = Vec::from_iter((102..102 + EVENTS).map(|number| format!("t/{number}")));
    tablet.engine.delete(&ids).unwrap();
    tablet.try_sync(10 * MINUTE).await.unwrap_err();
    rest(&tablet).await;
    rest(&tablet).await;

    let tablet = tablet.restart(|disk, _| disk.rename(&away, &segment).unwrap());
    tablet.sync().await;
    assert_eq!(site.feed("r").await, [103, 100, 101, 102]);
    assert_eq!(tablet.found(), set((0..50).chain([100, 101, 103])));
}

#[tokio::test(start_paused = true)]
async fn a_cloud_that_goes_back_past_many_streams_is_not_asked_about_each_in_turn() {
    let (mut site, numbers) = (Site::new("hold").await, 1000..1002 + 2 * STREAMS);
    let tablet = roomy_tablet(&site).await;
    tablet.add([1000]);
    tablet.sync().await;
    let backup = site.store.fork();
    let tablet = add_in_own_streams(tablet, 1001..numbers.end);
    tablet.sync().await;
    site.go_back_to(backup).await;
    site.call("POST", "restore", serde_json::json!({"accept_loss": true})).await;
    tablet.add([numbers.end]);
    let questions = Arc::new(AtomicU64::new(0));
    let counted = questions.clone();
    tablet.link.intercept(move |request| {
        let is_question = request.uri().path().ends_with("upload") && !carries_writes(request);
        counted.fetch_add(is_question.into(), Relaxed);
        Delivery::Passes
    });
    tokio::time::timeout(10 * MINUTE, tablet.engine.upload_forever()).await.unwrap_err();
    assert_eq!(sorted_feed(&site).await, Vec::from_iter(numbers.start..=numbers.end));
    assert!(questions.load(Relaxed) < 20, "it asked {questions:?} times");
}
