//! Nodes that are lost behind a balancer, which gives the tablet one URL for all of them.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use cellsync_protocol::routes::rank;
use tokio::time::{Instant, sleep};

use crate::link::{Delivery, carries_writes, reply};
use crate::site::*;

/// The times here are virtual, so they are the same on every machine.
#[tokio::test(start_paused = true)]
async fn a_node_that_is_lost_behind_one_url_stalls_a_drain_for_under_five_seconds() {
    let mut stalls = Vec::new();
    for quarter_seconds in 60..76 {
        let site = Site::with_dim("hold", 384).await;
        let tablet = site.tablet().await.restart(|_, options| options.tuning = Default::default());
        tablet.add(100..1100);
        tablet.link.throttle();
        tablet.run_in_background();
        sleep(SECOND * quarter_seconds / 4).await;
        let lost = Instant::now();
        tablet.link.lose_connections();
        sleep(30 * SECOND).await;
        tablet.sync().await;
        assert_eq!(site.feed("r").await, Vec::from_iter(100..1100));
        let uploads = tablet.link.uploads_that_arrived.lock();
        stalls.push(*uploads.iter().find(|&&sent| sent >= lost).unwrap() - lost);
    }
    stalls.sort();
    println!("from {:?} to {:?}", stalls[0], stalls[15]);
    assert!(stalls[15] < 5 * SECOND, "{stalls:?}");
}

#[tokio::test(start_paused = true)]
async fn a_sync_over_a_connection_to_a_lost_node_takes_under_five_seconds() {
    let site = Site::new("hold").await;
    let tablet = site.tablet().await;
    tablet.sync().await;
    site.delete(&["r0"]).await;
    tablet.add([100]);
    tablet.link.lose_connections();
    tablet.try_sync(5 * SECOND).await.unwrap();
    assert_eq!((tablet.found(), site.feed("r").await), (set((1..50).chain([100])), vec![100]));
}

#[tokio::test(start_paused = true)]
async fn a_connection_to_a_node_that_has_lost_its_store_is_not_used_again() {
    for status in [500, 502, 503, 504] {
        let site = Site::new("hold").await;
        let tablet = site.tablet().await;
        tablet.add([100]);
        let link = std::sync::Arc::downgrade(&tablet.link);
        tablet.link.intercept(move |_| match link.upgrade().unwrap().reconnects.load(Relaxed) {
            0 => Delivery::Answered(reply(status, &[], r#"{"error": {"message": "no store"}}"#)),
            _ => Delivery::Passes,
        });
        tablet.try_sync(SECOND).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn a_cloud_that_is_slow_to_confirm_is_not_sent_everything_twice() {
    let site = Site::with_dim("hold", 384).await;
    let tablet = site.tablet().await.restart(|_, options| options.tuning = Default::default());
    tablet.add(100..2100);
    tablet.link.throttle();
    *tablet.link.confirmation_time.lock() = Duration::from_secs(4);
    let sent = tablet.sync().await.sent_bytes;
    assert!(sent < 2000 * 1400, "{sent} bytes were sent");
}

/// The times here are virtual, so they are the same on every machine.
#[tokio::test(start_paused = true)]
async fn the_link_stays_full_while_confirmations_take_a_second() {
    let site = Site::with_dim("hold", 384).await;
    let tablet = site.tablet().await.restart(|_, options| options.tuning = Default::default());
    tablet.add(100..6100);
    tablet.link.throttle();
    *tablet.link.confirmation_time.lock() = SECOND;
    let started = Instant::now();
    let sent = tablet.sync().await.sent_bytes;
    let used = sent as f64 / 25_000.0 / started.elapsed().as_secs_f64();
    assert!(used > 0.96 && sent < 6000 * 1330, "{sent} bytes used {used} of the link");
    assert_eq!(tablet.link.reconnects.load(Relaxed), 0);
}

/// The times here are virtual, so they are the same on every machine.
#[tokio::test(start_paused = true)]
async fn a_slow_start_does_not_keep_the_link_idle() {
    let site = Site::with_dim("hold", 384).await;
    let tablet = site.tablet().await.restart(|_, options| options.tuning = Default::default());
    tablet.add(100..2100);
    *tablet.link.confirmation_time.lock() = SECOND;
    *tablet.link.pace.lock() = (Duration::from_micros(80), SECOND / 5);
    tablet.run_in_background();
    sleep(15 * SECOND).await;
    tablet.link.throttle();
    sleep(8 * SECOND).await;
    let before = tablet.engine.status().sent_bytes;
    sleep(40 * SECOND).await;
    let used = (tablet.engine.status().sent_bytes - before) as f64 / 25_000.0 / 40.0;
    assert!(used > 0.9, "{used} of the link");
}

/// The times here are virtual, so they are the same on every machine.
#[tokio::test(start_paused = true)]
async fn a_download_whose_node_falls_silent_resumes_within_five_seconds() {
    let site = Site::with_dim("hold", 384).await;
    site.insert("r", 1000..3000).await;
    let tablet = site.tablet().await;
    tablet.sync().await;
    site.insert("r", 3000..4000).await;
    tablet.link.throttle();
    let mut is_first = true;
    tablet.link.intercept(move |request| {
        if !request.uri().path().contains("/packs/") || !std::mem::take(&mut is_first) {
            return Delivery::Passes;
        }
        let head = reply(200, &[("content-type", cellsync_protocol::routes::CONTENT_TYPE)], "");
        Delivery::Answered(head.map(|_| Box::pin(futures::stream::pending()) as cellsync::Body))
    });
    tablet.link.requests.lock().clear();
    tablet.sync().await;
    let requests = tablet.link.requests.lock();
    let packs = Vec::from_iter(requests.iter().filter(|request| request.1.contains("/packs/")));
    assert!(packs[0].1 == packs[1].1 && packs[1].0 - packs[0].0 < 5 * SECOND, "{packs:?}");
}

/// The times here are virtual, so they are the same on every machine.
#[tokio::test(start_paused = true)]
async fn losing_every_tenth_reply_slows_a_drain_little() {
    let site = Site::with_dim("hold", 384).await;
    let tablet = site.tablet().await.restart(|_, options| {
        options.cloud.push("https://b".into());
        options.tuning = Default::default();
    });
    tablet.add(100..3100);
    tablet.link.throttle();
    *tablet.link.confirmation_time.lock() = SECOND / 2;
    let mut uploads = 0;
    tablet.link.intercept(move |request| {
        uploads += u32::from(carries_writes(request));
        let is_lost = carries_writes(request) && uploads % 10 == 0;
        if is_lost { Delivery::ReplyCut(0) } else { Delivery::Passes }
    });
    let started = Instant::now();
    let sent = tablet.sync().await.sent_bytes;
    // A lost reply resets the stream, so the frame that was crossing the link goes again.
    assert!(sent < 3000 * 1370, "{sent} bytes were sent");
    let used = 3000.0 * 1330.0 / 25_000.0 / started.elapsed().as_secs_f64();
    assert!(used > 0.96, "the captures used {used} of the link");
    assert_eq!(site.feed("r").await, Vec::from_iter(100..3100));
}

/// The times here are virtual, so they are the same on every machine.
#[tokio::test(start_paused = true)]
async fn wide_vectors_on_a_slow_link_stall_no_longer() {
    for quarter_seconds in (80..104).step_by(3) {
        let site = Site::with_dim("hold", 1536).await;
        let tablet = site.tablet().await.restart(|_, options| options.tuning = Default::default());
        tablet.add(100..200);
        *tablet.link.pace.lock() = (Duration::from_micros(125), SECOND / 5);
        tablet.run_in_background();
        sleep(SECOND * quarter_seconds / 4).await;
        let lost = Instant::now();
        tablet.link.lose_connections();
        sleep(30 * SECOND).await;
        let uploads = tablet.link.uploads_that_arrived.lock();
        let stall = *uploads.iter().find(|&&sent| sent >= lost).unwrap() - lost;
        assert!(stall < 4 * SECOND, "{stall:?}");
    }
}

/// The times here are virtual, so they are the same on every machine.
#[tokio::test(start_paused = true)]
async fn a_poll_that_was_slow_once_does_not_put_off_the_next_failover() {
    for seconds in [3, 5, 8] {
        let site = Site::new("hold").await;
        let urls = Vec::from(["https://a", "https://b", "https://c"].map(String::from));
        let tablet = site.tablet().await.restart(|_, options| options.cloud = urls);
        tablet.sync().await;
        for round_trip in [seconds * SECOND, SECOND / 5] {
            tablet.link.pace.lock().1 = round_trip;
            tablet.sync().await;
        }
        let (_, last) = tablet.link.requests.lock().pop().unwrap();
        *tablet.link.silent.lock() = last.split('/').nth(2).map(String::from);
        site.delete(&["r0"]).await;
        tablet.try_sync(5 * SECOND).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn a_returning_tablet_asks_only_its_regions_writer_though_that_takes_seconds_to_answer() {
    let site = Site::new("hold").await;
    let others = (0..).map(|number| format!("https://other-{number}"));
    let others = others.filter(|url| rank(url, "r") < rank("https://node", "r")).take(5);
    let cloud = others.chain(["https://node".into()]).collect();
    let mut tablet = site.tablet().await.restart(|_, options| options.cloud = cloud);
    let mut direct = 0;
    for number in 100..132 {
        tablet = tablet.restart(|_, _| {});
        tablet.link.throttle();
        tablet.link.requests.lock().clear();
        *tablet.link.paused.lock() = Some(("node".into(), Instant::now() + 4 * SECOND));
        tablet.add([number]);
        tablet.sync().await;
        let is_direct = |url: &str| url.starts_with("https://node/sync");
        direct += u32::from(tablet.link.requests.lock().iter().all(|(_, url)| is_direct(url)));
    }
    // A few opens start at a random URL.
    assert!(direct >= 26, "{direct}");
}

#[tokio::test(start_paused = true)]
async fn a_short_sync_after_each_open_gets_past_its_regions_lost_writer() {
    let site = Site::new("hold").await;
    let hosts = ["a", "b", "c"];
    let url = |host: &str| format!("https://{host}");
    let writer = hosts.into_iter().max_by_key(|host| rank(&url(host), "r")).unwrap();
    let mut tablet = site.tablet().await;
    *tablet.link.silent.lock() = Some(writer.into());
    for number in 100..108 {
        tablet = tablet.restart(|_, options| options.cloud = hosts.map(url).into());
        tablet.add([number]);
        tablet.try_sync(4 * SECOND).await.unwrap();
    }
    // The loops' requests are under way by the time of this one, and it waits behind them.
    tablet = tablet.restart(|_, _| {});
    tablet.add([108]);
    tablet.run_in_background();
    sleep(SECOND / 10).await;
    tablet.try_sync(4 * SECOND).await.unwrap();
    assert_eq!(site.feed("r").await, Vec::from_iter(100..109));
}
