//! A tablet that is online with nothing to do. The times here are virtual.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use serde_json::json;
use tokio::time::{Instant, sleep};

use crate::link::{Delivery, Stretches, no_seat, reply};
use crate::site::*;

/// A tablet of these regions that has been syncing by itself for a minute.
async fn online(site: &Site, regions: &[&str], prepare: impl FnOnce(&Tablet)) -> Tablet {
    let tablet = site.tablet().await;
    let token = site.token("t", regions).await;
    let tablet = tablet.restart(|_, options| options.token = Some(token));
    tablet.link.throttle();
    prepare(&tablet);
    tablet.run_in_background();
    sleep(MINUTE).await;
    tablet
}

/// Deletes a record of each of ten minutes, and gives the longest that one took to reach the tablet.
async fn slowest_delete(site: &Site, tablet: &Tablet) -> Duration {
    let mut slowest = Duration::ZERO;
    for number in 0..10 {
        sleep(SECOND * (7 + 83 * number as u32)).await;
        site.delete(&[&format!("r{number}")]).await;
        let deleted = Instant::now();
        while tablet.found().contains(&number) {
            assert!(deleted.elapsed() < 2 * MINUTE, "the delete never arrives");
            sleep(SECOND / 20).await;
        }
        slowest = slowest.max(deleted.elapsed());
    }
    slowest
}

#[tokio::test(start_paused = true)]
async fn an_unchanged_region_costs_under_two_megabytes_a_day_and_a_delete_takes_under_two_seconds()
{
    let site = Site::new("hold").await;
    let tablet = online(&site, &["r"], |_| {}).await;
    let before = tablet.link.wire_bytes.load(Relaxed);
    sleep(DAY / 4).await;
    let bytes = 4 * (tablet.link.wire_bytes.load(Relaxed) - before);
    let slowest = slowest_delete(&site, &tablet).await;
    println!("{bytes} bytes a day; a delete takes {slowest:?} at most");
    assert!(bytes < 2_000_000 && slowest < 2 * SECOND);
    assert!(*tablet.link.longest_silence.lock() < 55 * SECOND);
    assert_eq!(tablet.engine.status().last_error, None);
}

#[tokio::test(start_paused = true)]
async fn several_regions_share_those_two_megabytes() {
    let site = Site::new("hold").await;
    for region in ["s", "t"] {
        site.insert(region, 200..210).await;
    }
    let tablet = online(&site, &["r", "s", "t"], |_| {}).await;
    let before = tablet.link.wire_bytes.load(Relaxed);
    sleep(DAY / 4).await;
    let bytes = 4 * (tablet.link.wire_bytes.load(Relaxed) - before);
    println!("{bytes} bytes a day");
    assert!(bytes < 2_000_000);
}

#[tokio::test(start_paused = true)]
async fn a_delete_arrives_within_fifteen_seconds_of_the_silent_loss_of_the_node_that_holds_the_poll()
 {
    let site = Site::new("hold").await;
    let tablet = online(&site, &["r"], |_| {}).await;
    // Before the hold's first zero, and at each moment between two later ones.
    for number in 0..22 {
        sleep(SECOND * number as u32 + SECOND / 2).await;
        tablet.link.lose_connections();
        site.delete(&[&format!("r{number}")]).await;
        let lost = Instant::now();
        while tablet.found().contains(&number) {
            assert!(lost.elapsed() < 15 * SECOND, "{number}");
            sleep(SECOND / 20).await;
        }
        // So that the next hold is not the second in a row to miss its first zero.
        sleep(11 * SECOND).await;
        site.insert("r", [1000 + number]).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_delete_arrives_as_soon_after_each_loss_though_the_region_is_too_busy_for_any_zero() {
    let site = Site::new("hold").await;
    let tablet = online(&site, &["r"], |_| {}).await;
    for number in 0..3 {
        for _ in 0..4 {
            site.insert("r", [1000 + number]).await;
            site.delete(&[&format!("r{}", 1000 + number)]).await;
            sleep(3 * SECOND).await;
        }
        tablet.link.lose_connections();
        site.delete(&[&format!("r{number}")]).await;
        let lost = Instant::now();
        while tablet.found().contains(&number) {
            assert!(lost.elapsed() < 15 * SECOND, "{number}");
            sleep(SECOND / 20).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_delete_arrives_as_soon_if_the_next_node_is_lost_before_its_first_zero_too() {
    for (regions, between_zeros) in [(&["r"][..], 10 * SECOND), (&["r", "s"], 25 * SECOND)] {
        let site = Site::new("hold").await;
        site.insert("s", 200..210).await;
        let tablet = online(&site, regions, |_| {}).await;
        for (number, region) in (1000..).zip(regions) {
            site.insert(region, [number]).await;
        }
        sleep(3 * SECOND).await;
        tablet.link.lose_connections();
        sleep(between_zeros + 5 * SECOND).await;
        tablet.link.lose_connections();
        site.delete(&["r0"]).await;
        sleep(between_zeros + 5 * SECOND).await;
        assert!(!tablet.found().contains(&0), "{regions:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn bursts_of_changes_behind_a_proxy_that_buffers_cost_no_connections() {
    let site = Site::new("hold").await;
    let buffer = |tablet: &Tablet| *tablet.link.buffering_limit.lock() = Some(60 * MINUTE);
    let tablet = online(&site, &["r"], buffer).await;
    sleep(3 * MINUTE).await;
    let before = tablet.link.reconnects.load(Relaxed);
    for number in 0..60 {
        site.insert("r", [1000 + number]).await;
        sleep(SECOND * [3, 3, 20][number as usize % 3]).await;
    }
    assert_eq!(tablet.link.reconnects.load(Relaxed), before);
}

#[tokio::test(start_paused = true)]
async fn a_node_that_sends_its_zeros_less_often_costs_no_more_polls_after_a_minute() {
    let site = Site::new("hold").await;
    let as_of_0_4_0 = |tablet: &Tablet| {
        tablet.link.intercept(|request| {
            request.headers_mut().remove("cellsync-keep-alive");
            Delivery::Passes
        })
    };
    let tablet = online(&site, &["r"], as_of_0_4_0).await;
    let before = tablet.link.requests.lock().len();
    sleep(30 * MINUTE).await;
    assert_eq!(tablet.link.requests.lock().len() - before, 3);
}

#[tokio::test(start_paused = true)]
async fn no_write_sync_or_other_region_waits_behind_a_held_poll() {
    let site = Site::new("share").await;
    site.insert("s", 200..210).await;
    let tablet = online(&site, &["s", "r"], |_| {}).await;
    assert!(slowest_delete(&site, &tablet).await < 2 * SECOND);
    tablet.add([300]);
    sleep(2 * SECOND).await;
    assert_eq!((site.feed("s").await, tablet.engine.status().pending), (vec![300], 0));
    tablet.try_sync(2 * SECOND).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_reassignment_and_a_revocation_end_a_held_poll() {
    let site = Site::new("hold").await;
    site.insert("s", 200..210).await;
    let tablet = online(&site, &["r"], |_| {}).await;
    site.call("PUT", "devices/t", json!({"regions": ["s"]})).await;
    sleep(5 * SECOND).await;
    assert_eq!(tablet.found(), set(200..210));
    sleep(2 * MINUTE).await;
    site.call("DELETE", "devices/t", json!({})).await;
    sleep(5 * SECOND).await;
    assert!(tablet.engine.status().revoked);
}

#[tokio::test(start_paused = true)]
async fn surplus_captures_and_a_failed_syncs_error_do_not_outlast_a_held_poll() {
    let site = Site::new("hold").await;
    site.call("PUT", "regions/r", json!({"keep_captures": 5})).await;
    let tablet = online(&site, &["r"], |_| {}).await;
    tablet.add(100..110);
    sleep(5 * SECOND).await;
    assert_eq!(tablet.found(), set((0..50).chain(105..110)));

    tablet.link.intercept(|_| Delivery::Answered(reply(403, &[], "<html>Pay first</html>")));
    tablet.try_sync(SECOND).await.unwrap_err();
    tablet.link.heal();
    sleep(10 * SECOND).await;
    assert_eq!(tablet.engine.status().last_error, None);
}

#[tokio::test(start_paused = true)]
async fn holds_fit_a_proxy_that_buffers_replies_and_soon_gives_up() {
    for limit in [60, 30, 15] {
        let site = Site::new("hold").await;
        let buffer = |tablet: &Tablet| *tablet.link.buffering_limit.lock() = Some(limit * SECOND);
        let tablet = online(&site, &["r"], buffer).await;
        sleep(MINUTE).await;
        let before = tablet.link.requests.lock().len();
        sleep(30 * MINUTE).await;
        assert!(tablet.link.requests.lock().len() - before < 3600 / limit as usize);
        assert_eq!(tablet.engine.status().last_error, None);
        assert!(slowest_delete(&site, &tablet).await < 2 * SECOND, "{limit}");
    }
}

/// Counts the polls that don't ask to be held, from now on.
fn count_ordinary_polls(tablet: &Tablet) -> Arc<AtomicU64> {
    let polls = Arc::<AtomicU64>::default();
    let counted = polls.clone();
    tablet.link.intercept(move |request| {
        let is_ordinary = request.uri().path().ends_with("/poll")
            && !request.headers().contains_key("cellsync-hold");
        counted.fetch_add(is_ordinary.into(), Relaxed);
        Delivery::Passes
    });
    polls
}

fn cut_every(length: Duration, tablet: &Tablet) {
    let stretches = Stretches { since: Instant::now(), length, handshake: SECOND / 2 };
    *tablet.link.stretches.lock() = Some(stretches);
}

#[tokio::test(start_paused = true)]
async fn a_hold_is_resumed_after_each_cut_and_deletes_are_no_later_for_it() {
    let site = Site::new("hold").await;
    let tablet = online(&site, &["r"], |tablet| cut_every(101 * SECOND, tablet)).await;
    let polls = count_ordinary_polls(&tablet);
    assert!(slowest_delete(&site, &tablet).await < 3 * SECOND);
    assert!(polls.load(Relaxed) <= 3, "{polls:?} in an hour");
    assert_eq!(tablet.engine.status().last_error, None);
}

#[tokio::test(start_paused = true)]
async fn a_hold_that_is_resumed_at_a_lost_node_or_on_a_dead_link_soon_says_so() {
    for delivery in [|| Delivery::Ignored, || Delivery::RequestCut(0)] {
        let site = Site::new("hold").await;
        let tablet = online(&site, &["r"], |tablet| cut_every(61 * SECOND, tablet)).await;
        tablet.link.intercept(move |_| delivery());
        sleep(25 * SECOND).await;
        assert!(tablet.engine.status().last_error.is_some());
    }
}

#[tokio::test(start_paused = true)]
async fn a_cloud_that_holds_no_poll_gets_no_burst_of_them() {
    let site = Site::new("hold").await;
    let answer_at_once = |tablet: &Tablet| {
        tablet.link.intercept(|request| {
            request.headers_mut().remove("cellsync-hold");
            Delivery::Passes
        })
    };
    let tablet = online(&site, &["r"], answer_at_once).await;
    assert!(tablet.link.requests.lock().len() < 20);
    assert!(slowest_delete(&site, &tablet).await < 6 * SECOND);
}

#[tokio::test(start_paused = true)]
async fn a_sync_asks_once_before_its_appointment() {
    let site = Site::new("hold").await;
    let tablet = online(&site, &["r"], |_| {}).await;
    tablet.link.intercept(|_| no_seat());
    tablet.add([100]);
    tablet.try_sync(5 * SECOND).await.unwrap_err();
    let before = tablet.link.requests.lock().len();
    tablet.try_sync(40 * SECOND).await.unwrap_err();
    assert_eq!(tablet.link.requests.lock().len() - before, 2, "one for each lane");
    tablet.link.heal();
    tablet.try_sync(5 * SECOND).await.unwrap();
}
