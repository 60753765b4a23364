//! Syncs with a budget of bytes, measured where they are sent.

use std::sync::atomic::Ordering::Relaxed;

use cellsync::{ErrorKind, SyncOptions};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::link::{Delivery, carries_writes};
use crate::site::*;

/// Whether a sync on this budget, which it must keep, got in step.
async fn sync_within(tablet: &Tablet, max_bytes: u64) -> bool {
    let before = tablet.link.body_bytes.load(Relaxed);
    let options = SyncOptions { max_bytes: Some(max_bytes), ..SyncOptions::within(DAY) };
    let outcome = tablet.engine.sync(options).await;
    let used = tablet.link.body_bytes.load(Relaxed) - before;
    assert!(used <= max_bytes, "{used} bytes on a budget of {max_bytes}");
    outcome.inspect_err(|error| assert_eq!(error.kind(), ErrorKind::Stopped, "{error}")).is_ok()
}

async fn syncs_needed(tablet: &Tablet, max_bytes: u64) -> u64 {
    for count in 1..200 {
        if sync_within(tablet, max_bytes).await {
            return count;
        }
    }
    panic!("syncs of {max_bytes} bytes gain no ground");
}

#[tokio::test(start_paused = true)]
async fn no_download_is_sent_more_than_the_budget_and_none_of_it_is_wasted() {
    for (max_bytes, is_slow) in [(3000, false), (20_000, true), (50_000, false)] {
        let site = Site::with_dim("hold", 128).await;
        let tablet = site.tablet().await;
        if is_slow {
            tablet.link.throttle();
        }
        // A comparison, and then a pack.
        for numbers in [50..500, 500..1000] {
            site.insert("r", numbers).await;
            let whole = tablet.copy(1).sync().await.received_bytes;
            assert!(syncs_needed(&tablet, max_bytes).await <= 2 + 2 * whole / max_bytes);
        }
        assert_eq!(tablet.found(), set(0..1000));
    }
}

#[tokio::test(start_paused = true)]
async fn captures_go_up_on_any_budget_that_one_of_them_fits() {
    for (dim, max_bytes) in [(4096, 18_000), (4096, 40_000), (384, 3000), (384, 70_000)] {
        let site = Site::with_dim("hold", dim).await;
        let tablet = site.tablet().await;
        tablet.sync().await;
        tablet.add(100..130);
        site.insert("r", 50..60).await;
        tablet.link.throttle();
        assert!(syncs_needed(&tablet, max_bytes).await <= 50);
        assert_eq!(site.feed("r").await, Vec::from_iter(100..130));
    }
}

#[tokio::test(start_paused = true)]
async fn a_budget_holds_through_retries_and_below_the_size_of_a_capture() {
    let site = Site::with_dim("hold", 1536).await;
    let tablet = site.tablet().await;
    tablet.sync().await;
    tablet.add(100..110);
    tablet.link.intercept(|request| match carries_writes(request) {
        true => Delivery::Ignored,
        false => Delivery::Passes,
    });
    for max_bytes in [0, 1, 100, 2000, 30_000] {
        assert!(!sync_within(&tablet, max_bytes).await);
    }
}

#[tokio::test(start_paused = true)]
async fn budgets_of_any_size_add_up_through_cuts_kills_and_changes_to_two_regions() {
    for seed in 0..8 {
        let site = Site::with_dim("share", 64).await;
        site.insert("s", 500..600).await;
        let mut tablet = site.tablet_of(&["r", "s"]).await;
        let (mut random, mut cuts) =
            (ChaCha8Rng::seed_from_u64(seed), ChaCha8Rng::seed_from_u64(!seed));
        tablet.link.throttle();
        tablet.link.intercept(move |_| match cuts.random_range(0..8) {
            0 => Delivery::RequestCut(cuts.random_range(0..2000)),
            1 => Delivery::ReplyCut(cuts.random_range(0..2000)),
            _ => Delivery::Passes,
        });
        for turn in 0..20 {
            tablet.add(100 + 5 * turn..105 + 5 * turn);
            site.insert("s", 600 + 10 * turn..610 + 10 * turn).await;
            site.delete(&[&format!("r{turn}")]).await;
            sync_within(&tablet, random.random_range(0..6000)).await;
            if random.random_bool(0.3) {
                tablet = tablet.restart(|disk, _| disk.lose_power());
            }
        }
        syncs_needed(&tablet, if seed % 2 == 0 { 10_000 } else { u64::MAX }).await;
        assert_eq!(site.feed("r").await, Vec::from_iter(100..200), "seed {seed}");
        assert_eq!(tablet.found(), set((20..50).chain(100..200).chain(500..800)), "seed {seed}");
    }
}
