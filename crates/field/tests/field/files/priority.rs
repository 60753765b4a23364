//! Files go behind captures, deletes and versions.

use std::sync::atomic::Ordering::Relaxed;

use tokio::time::{Instant, sleep};

use super::*;
use crate::link::Delivery;

async fn time_until(condition: impl Fn() -> bool) -> Duration {
    let began = Instant::now();
    while !condition() {
        assert!(began.elapsed() < 30 * MINUTE, "it never came about");
        sleep(Duration::from_millis(10)).await;
    }
    began.elapsed()
}

/// A tablet on a slow link, with `count` large files to send and as many to fetch.
async fn laden(site: &Site, count: u64) -> Tablet {
    let tablet = site.tablet().await;
    tablet.sync().await;
    for seed in 0..count {
        tablet.engine.put_file(&photo(seed, 256 << 10)).unwrap();
        let manual = site.put_file("r", &photo(100 + seed, 256 << 10)).await;
        tablet.engine.want_files(&[manual]).unwrap();
    }
    tablet.link.throttle();
    tablet
}

#[tokio::test(start_paused = true)]
async fn no_file_moves_until_a_shift_change_is_over() {
    let (site, _) = site_with_files("hold").await;
    let tablet = laden(&site, 2).await;
    tablet.add(1000..1200);
    let version = site.insert_large(100..400).await;
    let (tablet, mut requests) = (tablet.restart(|_, _| {}), 0);
    let engine = tablet.engine.clone();
    tablet.link.intercept(move |request| {
        let status = engine.status();
        let is_over = status.pending == 0 && status.versions["r"] >= version;
        assert!(is_over || !is_about_files(request), "{status:?}");
        requests += 1;
        if requests % 3 == 0 && !is_over { Delivery::ReplyCut(300) } else { Delivery::Passes }
    });
    let running = tablet.run_with_files();
    time_until(|| running.is_finished() || tablet.engine.status().pending_files == 0).await;
    time_until(|| running.is_finished() || tablet.engine.status().wanted_files == 0).await;
    assert!(!running.is_finished());
    tablet.link.heal();
}

#[tokio::test(start_paused = true)]
async fn files_under_way_give_way_to_captures_deletes_and_versions() {
    let mut times = Vec::new();
    for files in [0, 6] {
        let (site, _) = site_with_files("share").await;
        let tablet = laden(&site, files).await;
        let (_running, status) = (tablet.run_with_files(), || tablet.engine.status());
        sleep(3 * SECOND).await;
        tablet.add(1000..1300);
        let captures = time_until(|| status().pending == 0).await;
        sleep(5 * SECOND).await;
        tablet.engine.delete(&["t/1000"]).unwrap();
        let delete = time_until(|| status().pending == 0).await;
        sleep(5 * SECOND).await;
        let records = (100..700).map(|n| (name_of(&photo(n, 8)), n));
        let version = site.upsert("r", records).await;
        let download = time_until(|| status().versions["r"] >= version).await;
        assert_eq!(status().pending_files > 0 && status().wanted_files > 0, files > 0);
        times.push([captures, delete, download]);
        time_until(|| status().pending_files + status().wanted_files == 0).await;
    }
    // These are times of the virtual clock. A packet that is in the air takes 40 ms.
    for (alone, beside_files) in times[0].iter().zip(times[1]) {
        assert!(beside_files <= *alone + Duration::from_millis(300), "{times:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_failing_store_of_files_costs_captures_neither_time_nor_connections() {
    let (site, _) = site_with_files("share").await;
    let tablet = laden(&site, 1).await;
    let busy = r#"{"error": {"code": "unavailable", "message": "the store of files failed"}}"#;
    tablet.link.intercept(move |request| match is_about_files(request) {
        true => Delivery::Answered(crate::link::reply(503, &[("retry-after", "60")], busy)),
        false => Delivery::Passes,
    });
    let _running = tablet.run_with_files();
    sleep(5 * MINUTE).await;
    assert!((2..=10).contains(&tablet.file_requests()), "{}", tablet.file_requests());
    tablet.add([1000]);
    assert!(time_until(|| tablet.engine.status().pending == 0).await < 2 * SECOND);
    assert_eq!(tablet.link.reconnects.load(Relaxed), 0);
}

/// It prints how long the photos waited, for the manual.
#[tokio::test(start_paused = true)]
async fn photos_get_through_between_the_captures_of_a_shift() {
    for (mode, bytes) in [("hold", 58_000), ("share", 58_000), ("hold", 256 << 10)] {
        let (site, _) = site_with_files(mode).await;
        let (tablet, mut rng) = (laden(&site, 0).await, ChaCha8Rng::seed_from_u64(1));
        let (_running, began) = (tablet.run_with_files(), Instant::now());
        // An hour of 5,000 captures in eight, at random times, and a photo with each 50th.
        let (mut waiting, mut waits) = (std::collections::VecDeque::new(), Vec::new());
        for number in 0..625 {
            if number % 50 == 0 && number < 500 {
                tablet.engine.put_file(&photo(number, bytes)).unwrap();
                waiting.push_back(Instant::now());
            }
            tablet.add([1000 + number]);
            sleep((5760 * SECOND / 1000).mul_f64(rand::RngExt::sample(&mut rng, rand_distr::Exp1)))
                .await;
            let confirmed = waiting.len() - tablet.engine.status().pending_files as usize;
            waits.extend(waiting.drain(..confirmed).map(|since| since.elapsed().as_secs()));
        }
        let sent = tablet.link.uplink_bytes.load(Relaxed);
        println!("{mode}, {bytes} bytes: {waits:?} s, and {sent} bytes in {:?}", began.elapsed());
        assert!(waiting.is_empty() || bytes > 58_000);
    }
}

#[tokio::test(start_paused = true)]
async fn steady_versions_and_captures_neither_starve_a_photo_nor_waste_the_link() {
    for (mode, captures) in [("share", 0), ("share", 1), ("hold", 1), ("share", 50)] {
        let (site, _) = site_with_files(mode).await;
        let tablet = laden(&site, 0).await;
        let _running = tablet.run_with_files();
        tablet.engine.put_file(&photo(1, 200_000)).unwrap();
        for turn in 0..10 {
            sleep(3 * SECOND).await;
            match captures {
                0 => _ = site.insert("r", [100 + turn]).await,
                _ => tablet.add(1000 + turn * captures..1000 + (turn + 1) * captures),
            }
        }
        assert_eq!(tablet.engine.status().pending_files, 0, "{mode}, {captures}");
        assert!(tablet.link.uplink_bytes.load(Relaxed) < 400_000, "{mode}, {captures}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_link_that_was_fast_is_handed_a_whole_photo_only_once() {
    let (site, _) = site_with_files("share").await;
    let tablet = site.tablet().await;
    (0..4).for_each(|seed| _ = tablet.engine.put_file(&photo(seed, 256 << 10)).unwrap());
    tablet.sync_files().await;
    tablet.link.throttle();
    let (_running, earlier) = (tablet.run_with_files(), tablet.link.body_bytes.load(Relaxed));
    tablet.engine.put_file(&photo(4, 256 << 10)).unwrap();
    for turn in 0..4 {
        sleep(3 * SECOND).await;
        tablet.add(1000 + turn * 300..1300 + turn * 300);
        time_until(|| tablet.engine.status().pending == 0).await;
    }
    let handed_over = tablet.link.body_bytes.load(Relaxed) - earlier;
    assert!(handed_over < 3 * (256 << 10), "{handed_over}");
}
