//! A tablet's regions take turns, so that none waits for ever behind another.

use std::time::Duration;

use cellsync::Scope;
use serde_json::json;
use tokio::time::Instant;

use crate::link::{Delivery, Stretches, reply};
use crate::site::*;

/// A tablet that has moved from `r` to `s`, with the captures 100 to 115 and 200 to 215 waiting for them.
async fn with_two_backlogs(site: &Site) -> Tablet {
    site.insert("s", [500]).await;
    let tablet = site.tablet().await;
    tablet.add(100..116);
    let token = site.token("t", &["s"]).await;
    let tablet = tablet.restart(|_, options| options.token = Some(token));
    tablet.add(200..216);
    tablet
}

#[tokio::test(start_paused = true)]
async fn a_region_whose_uploads_keep_failing_holds_up_no_others() {
    for (broken, sound, first) in [("s", "r", 100), ("r", "s", 200)] {
        let site = Site::new("hold").await;
        let tablet = with_two_backlogs(&site).await;
        tablet.link.intercept(move |request| {
            let is_broken = request.uri().path().ends_with(&format!("/{broken}/upload"));
            if is_broken { Delivery::Answered(reply(503, &[], "")) } else { Delivery::Passes }
        });
        tablet.try_sync(MINUTE).await.unwrap_err();
        assert_eq!(site.feed(sound).await, Vec::from_iter(first..first + 16));
    }
}

#[tokio::test(start_paused = true)]
async fn two_backlogs_drain_though_only_one_capture_fits_between_two_cuts() {
    let site = Site::with_dim("hold", 1536).await;
    let tablet = with_two_backlogs(&site).await;
    *tablet.link.pace.lock() = (Duration::from_micros(125), SECOND / 50);
    let (length, handshake) = (SECOND * 6 / 5, SECOND / 1000);
    *tablet.link.stretches.lock() = Some(Stretches { since: Instant::now(), length, handshake });
    tokio::time::timeout(5 * MINUTE, tablet.engine.upload_forever()).await.unwrap_err();
    assert_eq!(tablet.engine.status().pending, 0);
}

#[tokio::test(start_paused = true)]
async fn a_region_that_no_sync_can_catch_up_with_keeps_no_other_from_its_deletes() {
    for restarts in [false, true] {
        let site = Site::with_dim("hold", 128).await;
        site.insert("s", [500]).await;
        let mut tablet = site.tablet_of(&["s", "r"]).await;
        tablet.sync().await;
        tablet.link.throttle();
        site.delete(&["r0"]).await;
        for visit in 1..=12 {
            site.insert("s", visit * 1000..visit * 1000 + 500).await;
            tablet.try_sync(2 * SECOND).await.unwrap_err();
            tablet = if restarts { tablet.restart(|_, _| {}) } else { tablet };
        }
        assert_eq!(tablet.found_in(Scope::Region("r")), set(1..50));
    }
}

#[tokio::test(start_paused = true)]
async fn a_restore_has_a_running_tablet_offer_its_former_regions_captures_again() {
    let mut site = Site::new("hold").await;
    site.insert("s", [500]).await;
    let tablet = site.tablet_of(&["r", "s"]).await;
    tablet.sync().await;
    tablet.add(100..103);
    site.call("PUT", "devices/t", json!({"regions": ["s"]})).await;
    let backup = site.store.fork();
    tablet.sync().await;

    site.go_back_to(backup).await;
    site.call("POST", "restore", json!({"accept_loss": true})).await;
    tablet.sync().await;
    assert_eq!(site.feed("r").await, [100, 101, 102]);
}

#[tokio::test(start_paused = true)]
async fn a_long_download_gives_way_to_another_regions_delete() {
    // The larger takes a comparison, and the smaller a pack.
    for (in_background, records) in [(true, 900), (false, 900), (true, 10_000), (false, 10_000)] {
        let site = Site::new("hold").await;
        site.insert("s", [500]).await;
        let tablet = site.tablet_of(&["r", "s"]).await;
        let before = tablet.sync().await.received_bytes;
        tablet.link.throttle();
        if in_background {
            tablet.run_in_background();
            tokio::time::sleep(MINUTE).await;
        }
        site.insert_large(1000..1000 + records).await;
        let delete = || site.call("POST", "regions/s/changes", json!({"delete": ["r500"]}));
        if in_background {
            tokio::time::sleep(4 * SECOND).await;
            // This answers the held poll, so the delete isn't in its reply.
            site.insert("s", [501]).await;
            tokio::time::sleep(SECOND).await;
            delete().await;
            tokio::time::sleep(35 * SECOND).await;
        } else {
            tablet.try_sync(5 * SECOND).await.unwrap_err();
            delete().await;
            // A sync begins at either region.
            for seed in 0..4 {
                let copy = tablet.copy(seed);
                copy.link.throttle();
                copy.try_sync(35 * SECOND).await.unwrap_err();
                assert_eq!(copy.found_in(Scope::Region("s")), set([]));
            }
            tablet.try_sync(35 * SECOND).await.unwrap_err();
        }
        assert!(!tablet.found_in(Scope::Region("s")).contains(&500), "{in_background}, {records}");
        let bytes = tablet.try_sync(DAY).await.unwrap().received_bytes - before;
        assert!(bytes < records * 4300, "{records} records took {bytes} bytes");
    }
}
