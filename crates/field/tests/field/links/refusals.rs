//! What a failure that lasts costs a tablet, and what its status says meanwhile.

use std::sync::atomic::Ordering::Relaxed;

use serde_json::{Value, json};
use tokio::time::sleep;

use crate::link::{Delivery, carries_writes, has_captures, no_seat, reply};
use crate::site::*;

/// What a new connection costs at most, which the link doesn't count.
const HANDSHAKE_BYTES: u64 = 4000;

/// The bytes that a tablet moves in the next day, if each request needs a handshake.
async fn cost_of_a_day(tablet: &Tablet) -> u64 {
    let cost = || {
        tablet.link.wire_bytes.load(Relaxed)
            + HANDSHAKE_BYTES * tablet.link.requests.lock().len() as u64
    };
    let before = cost();
    sleep(DAY).await;
    cost() - before
}

/// Refuses with 401 and 403 by turns, and names each request in the message.
fn refuse_in_turn(tablet: &Tablet) {
    let mut number = 0u32;
    tablet.link.intercept(move |_| {
        number += 1;
        let body = json!({"error": {"code": "denied", "message": format!("request {number}")}});
        let status = [401, 403][number as usize % 2];
        Delivery::Answered(reply(status, &[], body.to_string().leak()))
    });
}

async fn with_a_backlog(site: &Site) -> Tablet {
    let tablet = site.tablet().await;
    tablet.sync().await;
    tablet.add(100..400);
    tablet
}

#[tokio::test(start_paused = true)]
async fn a_revoked_tablet_uses_under_ten_megabytes_a_day() {
    let site = Site::with_dim("hold", 384).await;
    let tablet = with_a_backlog(&site).await;
    site.call("DELETE", "devices/t", Value::Null).await;
    tablet.run_in_background();
    let bytes = cost_of_a_day(&tablet).await;
    assert!(bytes < 10_000_000 && tablet.engine.status().revoked, "{bytes} bytes");
}

#[tokio::test(start_paused = true)]
async fn a_lasting_refusal_costs_under_ten_megabytes_a_day_however_many_regions_and_urls() {
    for count in [1, 8] {
        for refusal in
            ["certificate", "no nodes", "token", "gateway", "gateways that differ", "login page"]
        {
            let site = Site::with_dim("hold", 384).await;
            let names = Vec::from_iter((1..count).map(|number| format!("r{number}")));
            for name in &names {
                site.insert(name, 0..1).await;
            }
            let regions = Vec::from_iter(["r"].into_iter().chain(names.iter().map(|it| &**it)));
            let more_urls = ["https://b", "https://c"].map(String::from);
            let tablet = site.tablet_of(&regions).await.restart(|_, it| it.cloud.extend(more_urls));
            tablet.sync().await;
            tablet.add(100..400);
            match refusal {
                "certificate" => tablet.link.intercept(|_| Delivery::CertificateRefused),
                "no nodes" => tablet.link.intercept(|_| Delivery::HandshakeDropped),
                "token" => drop(site.call("DELETE", "devices/t", Value::Null).await),
                "gateway" => tablet.link.intercept(|_| Delivery::Answered(reply(403, &[], "No"))),
                "gateways that differ" => refuse_in_turn(&tablet),
                _ => tablet.link.intercept(|_| Delivery::Answered(reply(200, &[], "Log in"))),
            }
            tablet.run_in_background();
            let bytes = cost_of_a_day(&tablet).await;
            println!("{refusal}, {count} regions: {bytes} bytes");
            assert!(bytes < 10_000_000, "{refusal}, {count} regions: {bytes} bytes");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_gateway_that_refuses_for_a_day_costs_under_ten_megabytes_and_holds_up_nothing_after() {
    for (status, only_writes) in
        [(403, false), (503, false), (200, false), (413, true), (503, true)]
    {
        let site = Site::with_dim("hold", 384).await;
        let tablet = with_a_backlog(&site).await;
        tablet.link.intercept(move |request| match only_writes && !carries_writes(request) {
            true => Delivery::Passes,
            false => Delivery::Answered(reply(status, &[], "<html>No</html>")),
        });
        tablet.run_in_background();
        let bytes = cost_of_a_day(&tablet).await;
        assert!(bytes < 10_000_000, "{status}: {bytes} bytes");
        tablet.link.heal();
        sleep(8 * MINUTE).await;
        let status = tablet.engine.status();
        assert_eq!((status.pending, status.last_error), (0, None));
    }
}

#[tokio::test(start_paused = true)]
async fn a_long_retry_after_from_one_url_stops_no_other() {
    for closed in ["a", "b"] {
        let site = Site::new("hold").await;
        let tablet = site.tablet().await.restart(|_, it| it.cloud.push("https://b".into()));
        tablet.link.intercept(move |request| match request.uri().host() == Some(closed) {
            true => Delivery::Answered(reply(503, &[("retry-after", "3600")], "Back in an hour")),
            false => Delivery::Passes,
        });
        tablet.add(100..103);
        tablet.try_sync(15 * SECOND).await.unwrap();
        assert_eq!(site.feed("r").await, [100, 101, 102]);
    }
}

#[tokio::test(start_paused = true)]
async fn the_error_of_an_upload_stays_until_writes_get_through() {
    let site = Site::new("hold").await;
    let tablet = with_a_backlog(&site).await;
    tablet.link.intercept(|request| match carries_writes(request) {
        true => Delivery::Answered(reply(503, &[("retry-after", "1")], "")),
        false => Delivery::Passes,
    });
    tablet.run_in_background();
    sleep(SECOND).await;
    for _ in 0..3000 {
        sleep(SECOND / 100).await;
        assert!(tablet.engine.status().last_error.is_some_and(|error| error.contains("503")));
    }
    tablet.link.heal();
    assert_eq!(tablet.sync().await.last_error, None);
}

#[tokio::test(start_paused = true)]
async fn a_sync_with_a_snapshot_from_before_a_move_soon_ends_with_the_fork() {
    let mut site = Site::new("hold").await;
    site.insert("s", 200..210).await;
    let tablet = site.tablet_of(&["r", "s"]).await;
    tablet.sync().await;
    let snapshot = site.store.fork();
    for regions in [["s", "r"], ["r", "s"]] {
        site.call("PUT", "devices/t", serde_json::json!({"regions": regions})).await;
        site.insert(regions[0], [300 + regions[0].as_bytes()[0] as u64]).await;
        tablet.sync().await;
    }
    tablet.add([100]);
    tablet.engine.delete(&["t/100"]).unwrap();
    tablet.sync().await;

    site.go_back_to(snapshot).await;
    let before = tablet.link.requests.lock().len();
    let error = tablet.try_sync(MINUTE).await.unwrap_err();
    assert!(matches!(error, cellsync::Error::Forked(_)), "{error}");
    assert!(tablet.link.requests.lock().len() - before < 20);
}

#[tokio::test(start_paused = true)]
async fn a_tablet_that_waits_for_a_seat_keeps_its_appointments_and_sends_its_deletes_meanwhile() {
    let site = Site::with_dim("hold", 384).await;
    let tablet = site.tablet().await;
    tablet.add([99]);
    tablet.sync().await;
    tablet.add(100..400);
    let refused = std::sync::Arc::new(parking_lot::Mutex::new(Vec::new()));
    let noted = refused.clone();
    tablet.link.intercept(move |request| {
        // One capture is longer than any of these deletes' requests.
        if !carries_writes(request) || request.body().len() < 1000 {
            return Delivery::Passes;
        }
        noted.lock().push(request.body().len());
        let body = r#"{"error": {"code": "overloaded", "message": "no seat"}}"#;
        Delivery::Answered(reply(429, &[("retry-after", "60")], body))
    });
    tablet.run_in_background();
    sleep(15 * SECOND).await;
    tablet.engine.delete(&["t/99"]).unwrap();
    sleep(15 * SECOND).await;
    assert_eq!((tablet.engine.status().pending, refused.lock().len()), (300, 1));

    sleep(5 * MINUTE).await;
    let later = refused.lock()[1..].to_vec();
    assert!((3..=5).contains(&later.len()) && later.iter().all(|&bytes| bytes < 2500), "{later:?}");
    tablet.link.heal();
    sleep(90 * SECOND).await;
    assert_eq!(tablet.engine.status().pending, 0);
}

/// A tablet that was opened so often has no seat, and its delete fails once with this status.
async fn delete_with_no_seat(status: u16, retry_after: &'static str, opens: u64) {
    let site = Site::with_dim("hold", 384).await;
    let mut tablet = site.tablet().await;
    tablet.add([99]);
    tablet.sync().await;
    for number in 0..=opens {
        tablet = tablet.restart(|_, _| {});
        tablet.add([100 + number]);
    }
    let mut has_failed = false;
    tablet.link.intercept(move |request| {
        if has_captures(request.body()) {
            no_seat()
        } else if carries_writes(request) && !std::mem::replace(&mut has_failed, true) {
            Delivery::Answered(reply(status, &[("retry-after", retry_after)], ""))
        } else {
            Delivery::Passes
        }
    });
    tablet.run_in_background();
    sleep(10 * SECOND).await;
    tablet.engine.delete(&["t/99"]).unwrap();
    sleep(10 * SECOND).await;
    assert_eq!(tablet.engine.status().pending, opens + 1, "the delete waits: {status}, {opens}");
}

#[tokio::test(start_paused = true)]
async fn neither_a_failure_nor_a_hundred_earlier_opens_make_a_delete_wait_for_a_seat() {
    for (status, retry_after, opens) in [(502, "", 0), (503, "1", 0), (503, "1", 100)] {
        delete_with_no_seat(status, retry_after, opens).await;
    }
}

/// One upload can't announce so many streams.
#[tokio::test(start_paused = true)]
async fn two_hundred_earlier_opens_make_no_delete_wait_for_a_seat() {
    delete_with_no_seat(503, "1", 200).await;
}
