//! Links that drop, lie, stall or crawl.

mod budgets;
mod progress;
mod refusals;
mod status;
mod threads;
mod turns;
mod visits;

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use axum::http::Response;
use bytes::Bytes;
use cellsync::{Capture, Error, ErrorKind, SyncOptions};
use cellsync_protocol::routes::CONTENT_TYPE;
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::link::{Delivery, carries_writes, reply};
use crate::site::*;

#[tokio::test(start_paused = true)]
async fn fifty_lost_replies_leave_one_copy() {
    let site = Site::new("share").await;
    let tablet = site.tablet().await;
    tablet.add(100..120);
    let mut uploads = 0;
    tablet.link.intercept(move |request| {
        uploads += usize::from(request.uri().path().ends_with("/upload"));
        if carries_writes(request) || (2..52).contains(&uploads) {
            Delivery::ReplyCut(0)
        } else {
            Delivery::Passes
        }
    });
    for number in 120..170 {
        tablet.sync().await;
        tablet.add([number]);
    }
    tablet.sync().await;
    assert_eq!(site.feed("r").await, Vec::from_iter(100..170));
    assert_eq!(tablet.found(), set((0..50).chain(100..170)));
}

#[tokio::test(start_paused = true)]
async fn a_gateways_refusal_in_json_unconfirms_nothing_and_revokes_nothing() {
    let refusals = [
        (403, r#"{"error": {"code": 403, "message": "blocked", "status": "PERMISSION_DENIED"}}"#),
        (403, r#"{"error": {"code": "forbidden", "message": "Not authorized"}}"#),
        (401, r#"{"error": {"code": "InvalidAuthenticationToken", "message": "Log in"}}"#),
        (401, r#"{"error": {"message": "Log in"}}"#),
    ];
    for (status, body) in refusals {
        let site = Site::new("hold").await;
        let tablet = site.tablet().await;
        tablet.add(100..110);
        tablet.sync().await;
        tablet.add([110]);
        tablet.link.intercept(move |_| Delivery::Answered(reply(status, &[], body)));
        tablet.try_sync(MINUTE).await.unwrap_err();
        let status = tablet.engine.status();
        assert_eq!((status.pending, status.revoked), (1, false), "{body}");
    }
}

#[tokio::test(start_paused = true)]
async fn nor_does_a_401_that_has_the_clouds_own_code() {
    let site = Site::new("hold").await;
    let tablet = site.tablet().await;
    let body = r#"{"error": {"code": "unauthorized", "message": "Log in"}}"#;
    tablet.link.intercept(move |_| Delivery::Answered(reply(401, &[], body)));
    tablet.try_sync(MINUTE).await.unwrap_err();
    assert!(!tablet.engine.status().revoked, "it says revoked");
}

#[tokio::test(start_paused = true)]
async fn a_login_page_confirms_nothing_and_is_never_followed() {
    let pages = [
        || reply(200, &[("content-type", "text/html")], "<html>Log in to the Wi-Fi</html>"),
        || reply(200, &[("content-type", CONTENT_TYPE)], "<html>Log in to the Wi-Fi</html>"),
        || reply(200, &[("content-type", CONTENT_TYPE)], ""),
        || reply(302, &[("location", "https://portal/login")], ""),
        || reply(403, &[], "<html>Pay first</html>"),
    ];
    let site = Site::new("hold").await;
    let tablet = site.tablet().await;
    let before = tablet.sync().await;
    site.delete(&["r0"]).await;
    tablet.add(100..103);
    for page in pages {
        tablet.link.intercept(move |_| Delivery::Answered(page()));
        assert!(matches!(tablet.try_sync(MINUTE).await, Err(Error::Timeout { cause: Some(_) })));
        let status = tablet.engine.status();
        assert_eq!((status.pending, &status.versions), (3, &before.versions));
    }
    assert!(tablet.link.requests.lock().iter().all(|(_, url)| url.starts_with("https://a/")));
    tablet.link.heal();
    assert_eq!(tablet.sync().await.last_error, None);
    assert_eq!(tablet.found(), set((1..50).chain(100..103)));
}

#[tokio::test(start_paused = true)]
async fn a_server_that_stalls_or_trickles_is_left_for_the_next_url() {
    let trickle = || {
        let drip = stream::repeat(()).then(|()| async {
            sleep(SECOND).await;
            Ok(Bytes::from_static(b"C"))
        });
        Delivery::Answered(
            Response::builder().header("content-type", CONTENT_TYPE).body(drip.boxed()).unwrap(),
        )
    };
    for (stall, good) in
        [(|| Delivery::Ignored) as fn() -> Delivery, trickle].into_iter().zip(["a", "b"])
    {
        let site = Site::new("hold").await;
        let tablet =
            site.tablet().await.restart(|_, options| options.cloud.push("https://b".into()));
        tablet.link.intercept(move |_| stall());
        tablet.add(100..103);
        let error = tablet.try_sync(MINUTE).await.unwrap_err();
        assert!(error.to_string().contains("didn't answer in time"), "{error}");
        assert_eq!(tablet.found(), set(100..103));

        tablet.link.intercept(move |request| {
            if request.uri().host() == Some(good) { Delivery::Passes } else { stall() }
        });
        tablet.try_sync(MINUTE).await.unwrap();
        assert_eq!(site.feed("r").await, [100, 101, 102]);
    }
}

/// A tablet of two URLs that has been draining by itself for `time`.
async fn draining_for(site: &Site, time: Duration) -> Tablet {
    let tablet = site.tablet().await.restart(|_, options| {
        options.cloud.push("https://b".into());
        options.tuning = Default::default();
    });
    tablet.add(100..3100);
    tablet.link.throttle();
    tablet.run_in_background();
    sleep(time).await;
    tablet
}

fn hosts_of_uploads_since(tablet: &Tablet, since: Instant) -> Vec<(Duration, String)> {
    let requests = tablet.link.requests.lock();
    let uploads = requests.iter().filter(|(time, url)| *time >= since && url.ends_with("/upload"));
    uploads.map(|(time, url)| (*time - since, url.split('/').nth(2).unwrap().into())).collect()
}

/// The times here are virtual, so they are the same on every machine.
#[tokio::test(start_paused = true)]
async fn a_node_that_goes_silent_in_mid_upload_is_soon_left() {
    let mut waits = Vec::new();
    for half_seconds in 60..92 {
        let (site, began) = (Site::with_dim("hold", 384).await, Instant::now());
        let tablet = draining_for(&site, SECOND * half_seconds / 2).await;
        let (silent, since) = (hosts_of_uploads_since(&tablet, began).remove(0).1, Instant::now());
        *tablet.link.silent.lock() = Some(silent.clone());
        sleep(MINUTE).await;
        tablet.sync().await;
        assert_eq!(site.feed("r").await, Vec::from_iter(100..3100));
        let mut uploads = hosts_of_uploads_since(&tablet, since).into_iter();
        waits.push(uploads.find(|(_, host)| *host != silent).unwrap().0);
    }
    waits.sort();
    println!("from {:?} to {:?}, median {:?}", waits[0], waits[31], waits[16]);
    assert!(waits[31] < 5 * SECOND, "{waits:?}");
}

/// As when a paused node comes back, and the uploads that were given up drain through the same link.
#[tokio::test(start_paused = true)]
async fn a_link_that_was_slow_for_a_moment_does_not_put_off_the_next_failover() {
    let (site, began) = (Site::with_dim("hold", 384).await, Instant::now());
    let tablet = draining_for(&site, 30 * SECOND).await;
    tablet.link.pace.lock().0 *= 4;
    sleep(6 * SECOND).await;
    tablet.link.throttle();
    sleep(30 * SECOND).await;

    let (silent, since) = (hosts_of_uploads_since(&tablet, began).pop().unwrap().1, Instant::now());
    *tablet.link.silent.lock() = Some(silent.clone());
    sleep(20 * SECOND).await;
    let mut uploads = hosts_of_uploads_since(&tablet, since).into_iter();
    let (wait, _) = uploads.find(|(_, host)| *host != silent).unwrap();
    assert!(wait < 5 * SECOND, "{wait:?}");
}

/// The times here are virtual, so they are the same on every machine.
#[tokio::test(start_paused = true)]
async fn the_late_replies_of_a_paused_node_do_not_put_off_the_next_failover() {
    for seconds in 4..12 {
        let (site, began) = (Site::with_dim("hold", 384).await, Instant::now());
        let tablet = draining_for(&site, 30 * SECOND).await;
        let current = || hosts_of_uploads_since(&tablet, began).pop().unwrap().1;
        *tablet.link.paused.lock() = Some((current(), Instant::now() + seconds * SECOND));
        sleep(20 * SECOND).await;

        let (silent, since) = (current(), Instant::now());
        *tablet.link.silent.lock() = Some(silent.clone());
        sleep(20 * SECOND).await;
        let mut uploads = hosts_of_uploads_since(&tablet, since).into_iter();
        let (wait, _) = uploads.find(|(_, host)| *host != silent).unwrap();
        assert!(wait < 5 * SECOND, "{wait:?} after a pause of {seconds} s");
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_is_not_left_because_the_link_to_all_of_them_slows_down() {
    let (site, began) = (Site::with_dim("hold", 384).await, Instant::now());
    let tablet = draining_for(&site, MINUTE).await;
    let probes =
        || tablet.link.requests.lock().iter().filter(|r| r.1.ends_with("/healthz")).count();
    assert_eq!(probes(), 0);
    *tablet.link.pace.lock() = (Duration::from_micros(60), 5 * SECOND);
    tablet.sync().await;
    let uploads = hosts_of_uploads_since(&tablet, began);
    assert!(probes() > 0 && uploads.iter().all(|(_, host)| *host == uploads[0].1), "{uploads:?}");
}

#[tokio::test(start_paused = true)]
async fn retry_after_is_honoured_and_a_link_that_returns_is_used_at_once() {
    let site = Site::new("hold").await;
    let tablet = site.tablet().await;
    tablet.link.intercept(|_| Delivery::Answered(reply(503, &[("retry-after", "20")], "")));
    tablet.try_sync(5 * MINUTE).await.unwrap_err();
    let times: Vec<_> = tablet.link.requests.lock().iter().map(|(time, _)| *time).collect();
    assert!(times.len() > 5 && times.windows(2).all(|pair| pair[1] - pair[0] >= 20 * SECOND));

    tablet.link.intercept(|_| Delivery::RequestCut(0));
    tablet.add([100]);
    tablet.run_in_background();
    sleep(10 * MINUTE).await;
    tablet.link.heal();
    sleep(2 * SECOND).await;
    let status = tablet.engine.status();
    assert_eq!((status.pending, status.count, status.last_error), (0, 51, None));
}

#[tokio::test(start_paused = true)]
async fn downloads_that_are_always_cut_still_finish_even_through_a_proxy_that_ignores_ranges() {
    let site = Site::with_dim("hold", 128).await;
    let tablet = site.tablet().await;
    tablet.link.intercept(|_| Delivery::ReplyCut(1500));
    tablet.sync().await;
    let start = tablet.engine.status().received_bytes;
    site.insert("r", 50..400).await;
    let resumed = tablet.sync().await.received_bytes - start;

    site.insert("r", 400..750).await;
    let mut cuts = 0;
    tablet.link.intercept(move |request| {
        request.headers_mut().remove("range");
        cuts += 1;
        Delivery::ReplyCut(cuts * 5000)
    });
    let repeated = tablet.sync().await.received_bytes - start - resumed;
    assert_eq!(tablet.found(), set(0..750));
    assert!(resumed < 350 * 200 && repeated > 2 * resumed, "{resumed} and {repeated} bytes");
}

#[tokio::test(start_paused = true)]
async fn uploads_shrink_to_fit_a_proxy_that_drops_long_bodies_whole() {
    let site = Site::with_dim("hold", 128).await;
    let tablet = site.tablet().await;
    tablet.add(100..400);
    tablet.link.intercept(|request| {
        if request.body().len() > 10_000 { Delivery::RequestCut(0) } else { Delivery::Passes }
    });
    tablet.sync().await;
    assert_eq!(site.feed("r").await, Vec::from_iter(100..400));
}

/// The times here are virtual, so they are the same on every machine.
#[tokio::test(start_paused = true)]
async fn three_days_of_captures_drain_within_their_raw_time_through_cuts() {
    const CAPTURES: u64 = 15_000;
    const LINK_BYTES_PER_SECOND: u64 = 25_000;
    /// The link drops every half minute.
    const BYTES_PER_CUT: usize = 30 * LINK_BYTES_PER_SECOND as usize;
    let site = Site::with_dim("hold", 384).await;
    let tablet = site.tablet().await.restart(|_, options| options.tuning = Default::default());
    for first in (0..CAPTURES).step_by(1000) {
        let owned: Vec<_> = (first..first + 1000)
            .map(|n| (format!("{n:093}"), n.to_string(), vector(n, 384)))
            .collect();
        let captures = owned
            .iter()
            .map(|(key, payload, vector)| Capture::new(vector).key(key).payload(payload));
        tablet.engine.add(&captures.collect::<Vec<_>>()).unwrap();
    }
    let uncut = tablet.copy(1);
    let (mut left, carried) = (BYTES_PER_CUT, Arc::new(Mutex::new(0)));
    let counted = carried.clone();
    tablet.link.throttle();
    tablet.link.intercept(move |request| {
        let passed = request.body().len().min(left);
        *counted.lock() += passed as u64;
        left -= passed;
        if left > 0 {
            return Delivery::Passes;
        }
        left = BYTES_PER_CUT;
        Delivery::RequestCut(passed)
    });
    let (started, backup) = (Instant::now(), site.store.fork());
    tablet.sync().await;
    let (seconds, carried) = (started.elapsed().as_secs(), *carried.lock());
    assert_eq!(site.feed("r").await, Vec::from_iter(0..CAPTURES));

    let mut site = site;
    site.go_back_to(backup).await;
    uncut.link.heal();
    let started = Instant::now();
    let (needed, uncut_seconds) = (uncut.sync().await.sent_bytes, started.elapsed().as_secs());
    println!(
        "uncut: {needed} bytes in {uncut_seconds} s; with cuts: {carried} bytes in {seconds} s"
    );
    assert!(seconds <= CAPTURES * 1536 / LINK_BYTES_PER_SECOND);
    assert!(carried * 100 <= needed * 102, "over 2% was sent again");
    assert!(needed * 100 >= 99 * uncut_seconds * LINK_BYTES_PER_SECOND, "the link idled");
}

#[tokio::test(start_paused = true)]
async fn uploads_waste_little_on_lost_replies_or_a_link_that_changes_speed() {
    for more_urls in [&[][..], &["https://b"]] {
        drain_on_a_link_that_changes_speed(more_urls).await;
    }
}

async fn drain_on_a_link_that_changes_speed(more_urls: &[&str]) {
    const CAPTURES: u64 = 6_000;
    let site = Site::with_dim("hold", 384).await;
    let tablet = site.tablet().await.restart(|_, options| {
        options.cloud.extend(more_urls.iter().map(|&url| url.into()));
        options.tuning = Default::default();
    });
    tablet.add(0..CAPTURES);
    let (steady, backup) = (tablet.copy(1), site.store.fork());
    tablet.link.throttle();
    let (link, mut uploads) = (Arc::downgrade(&tablet.link), 0);
    tablet.link.intercept(move |request| {
        uploads += u64::from(carries_writes(request));
        let micros = [40, 40, 90, 30, 60][uploads as usize / 7 % 5];
        link.upgrade().unwrap().pace.lock().0 = Duration::from_micros(micros);
        if carries_writes(request) && uploads % 5 == 0 {
            Delivery::ReplyCut(0)
        } else {
            Delivery::Passes
        }
    });
    let sent = tablet.sync().await.sent_bytes;
    let carried = tablet.link.uplink_bytes.load(Relaxed);
    assert!((carried..carried * 105 / 100).contains(&sent), "{sent} reported, {carried} carried");
    assert_eq!(site.feed("r").await, Vec::from_iter(0..CAPTURES));

    let mut site = site;
    site.go_back_to(backup).await;
    steady.link.heal();
    let needed = steady.sync().await.sent_bytes;
    assert!(sent * 100 <= needed * 110, "{sent} bytes were sent, of {needed} needed");
}

#[tokio::test(start_paused = true)]
async fn uploads_go_to_the_writer_only_if_its_url_was_given_and_works() {
    let hosts_of_uploads = async |urls: &[&str], is_writer_reachable: bool| {
        let site = Site::new("hold").await;
        let cloud = urls.iter().map(|&url| url.to_owned()).collect();
        let tablet = site.tablet().await.restart(|_, options| options.cloud = cloud);
        let hosts = Arc::new(Mutex::new(Vec::new()));
        let seen = hosts.clone();
        tablet.link.intercept(move |request| {
            let host = request.uri().host().unwrap();
            seen.lock().extend(carries_writes(request).then(|| host.to_owned()));
            if host == "node" && !is_writer_reachable {
                Delivery::RequestCut(0)
            } else {
                Delivery::Passes
            }
        });
        for number in 100..110 {
            tablet.add([number]);
            tablet.sync().await;
        }
        assert_eq!(site.feed("r").await, Vec::from_iter(100..110));
        hosts.lock().iter().filter(|host| *host == "node").count()
    };
    for urls in
        [["https://node/", "https://a", "https://b"], ["https://a", "https://node", "https://b"]]
    {
        assert_eq!(hosts_of_uploads(&urls, true).await, 10);
        assert!(hosts_of_uploads(&urls, false).await <= 1);
    }
    assert_eq!(hosts_of_uploads(&["https://a", "https://b"], true).await, 0);
}

#[tokio::test(start_paused = true)]
async fn syncs_on_a_byte_budget_add_up_and_report_their_progress() {
    let site = Site::with_dim("hold", 128).await;
    site.insert("r", 50..500).await;
    let mut tablet = site.tablet().await;
    tablet.add(1000..1200);
    tablet.link.throttle();
    let reports = Arc::new(Mutex::new(Vec::new()));
    for attempt in 1.. {
        let seen = reports.clone();
        let watcher = Arc::new(move |progress| seen.lock().push(progress));
        let options = SyncOptions {
            max_bytes: Some(20_000),
            watcher: Some(watcher),
            ..SyncOptions::default()
        };
        match tablet.engine.sync(options).await {
            Err(error) => assert!(error.kind() == ErrorKind::Stopped && attempt < 20, "{error}"),
            Ok(_) => {
                assert!(attempt > 4);
                break;
            }
        }
        tablet = tablet.restart(|_, _| {});
    }
    let reports = reports.lock();
    assert!(reports.iter().all(|progress| progress.sent_bytes + progress.received_bytes < 25_000));
    assert!(reports.iter().any(|progress| progress.count < progress.target_count));
    assert!(reports.is_sorted_by_key(|progress| std::cmp::Reverse(progress.pending)));
    assert_eq!(tablet.found(), set((0..500).chain(1000..1200)));
}
