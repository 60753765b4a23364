//! Syncs that must gain ground, whatever keeps part of them from ending.

use std::time::Duration;

use cellsync::{Error, ErrorKind, Scope};
use cellsync_host::Disk;
use serde_json::json;
use tokio::time::Instant;

use crate::link::{Delivery, Stretches, reply};
use crate::site::*;

const MILLISECOND: Duration = Duration::from_millis(1);

#[tokio::test(start_paused = true)]
async fn a_backlog_drains_though_only_one_capture_fits_between_two_cuts() {
    for (dim, millis) in [(1536, 4000), (1536, 1200), (4096, 2500)] {
        let site = Site::with_dim("hold", dim).await;
        let tablet = site.tablet().await;
        tablet.sync().await;
        tablet.add(100..116);
        // 64 kbps.
        *tablet.link.pace.lock() = (Duration::from_micros(125), 20 * MILLISECOND);
        let (since, length) = (Instant::now(), millis * MILLISECOND);
        *tablet.link.stretches.lock() = Some(Stretches { since, length, handshake: MILLISECOND });
        tablet.try_sync(3 * MINUTE).await.unwrap();
        assert_eq!(site.feed("r").await, Vec::from_iter(100..116));
    }
}

#[tokio::test(start_paused = true)]
async fn captures_arrive_though_only_one_exchange_fits_between_two_cuts() {
    for captures in [1, 40] {
        let site = Site::with_dim("hold", 384).await;
        let tablet = site.tablet().await;
        tablet.add(100..100 + captures);
        let round_trip = 1200 * MILLISECOND;
        *tablet.link.pace.lock() = (Duration::from_micros(40), round_trip);
        let (since, length) = (Instant::now(), 4100 * MILLISECOND);
        *tablet.link.stretches.lock() =
            Some(Stretches { since, length, handshake: 2 * round_trip });
        tokio::time::timeout(5 * MINUTE, tablet.engine.upload_forever()).await.unwrap_err();
        assert_eq!(tablet.engine.status().pending, 0);
        assert_eq!(site.feed("r").await, Vec::from_iter(100..100 + captures));
    }
}

#[tokio::test(start_paused = true)]
async fn a_region_that_has_no_room_keeps_no_other_from_its_deletes() {
    let site = Site::new("hold").await;
    site.insert("s", 500..520).await;
    let (tablet, token) = (site.tablet().await, site.token("t", &["s", "r"]).await);
    let tablet = tablet.restart(|_, options| {
        (options.token, options.tuning) = (Some(token), Default::default());
    });
    tablet.sync().await;
    tablet.finish_upkeep();
    tablet.disk.set_capacity(Some(tablet.disk.used_bytes()));

    site.insert("s", [520]).await;
    site.delete(&["r0"]).await;
    assert_eq!(tablet.try_sync(MINUTE).await.unwrap_err().kind(), ErrorKind::DiskFull);
    assert_eq!(tablet.found_in(Scope::Region("r")), set(1..50));
}

#[tokio::test(start_paused = true)]
async fn captures_wait_while_a_restored_cloud_has_forgotten_their_regions_assignment() {
    let mut site = Site::new("hold").await;
    site.insert("s", 500..520).await;
    let (mut tablet, backup) = (site.tablet().await, site.store.fork());
    site.call("PUT", "devices/t", json!({"regions": ["s"]})).await;
    tablet.sync().await;
    for first in [100, 102, 104] {
        tablet.add(first..first + 2);
        tablet = tablet.restart(|_, _| {});
    }
    tablet.sync().await;

    site.go_back_to(backup).await;
    site.call("POST", "restore", json!({"accept_loss": true})).await;
    for _ in 0..2 {
        assert!(matches!(tablet.try_sync(MINUTE).await, Err(Error::Unauthorized(_))));
        let status = tablet.engine.status();
        assert_eq!((status.pending, status.revoked), (6, false));
        assert!(status.last_error.is_some());
        tablet = tablet.restart(|_, _| {});
    }
    site.call("PUT", "devices/t", json!({"regions": ["s"]})).await;
    tablet.sync().await;
    assert_eq!(site.feed("s").await, Vec::from_iter(100..106));
}

#[tokio::test(start_paused = true)]
async fn a_sync_that_meets_a_reassignment_at_any_moment_ends_complete() {
    for millis in (0..1600).step_by(100) {
        let site = Site::new("hold").await;
        site.insert("s", 500..520).await;
        let tablet = site.tablet().await;
        tablet.sync().await;
        tablet.link.throttle();
        site.insert("r", [50]).await;
        let reassign = async {
            tokio::time::sleep(millis * MILLISECOND).await;
            site.call("PUT", "devices/t", json!({"regions": ["s"]})).await;
            tablet.link.pace.lock().1 = 2 * MILLISECOND;
            tablet.run_in_background();
        };
        let (status, ()) = tokio::join!(tablet.sync(), reassign);
        assert!(status.regions.iter().all(|region| status.versions.contains_key(region)));
    }
}

#[tokio::test(start_paused = true)]
async fn a_refusal_that_only_an_upload_meets_shows_as_revoked() {
    let site = Site::new("hold").await;
    let tablet = site.tablet().await;
    tablet.add([100]);
    site.call("DELETE", "devices/t", json!(null)).await;
    tokio::time::timeout(SECOND, tablet.engine.upload_forever()).await.unwrap_err();
    assert!(tablet.engine.status().revoked);
}

#[tokio::test(start_paused = true)]
async fn a_pack_that_the_cloud_has_dropped_goes_on_from_the_same_byte() {
    let site = Site::with_dim("hold", 128).await;
    let tablet = site.tablet().await;
    tablet.sync().await;
    site.insert("r", 50..1500).await;
    let whole = tablet.copy(1).sync().await.received_bytes;
    tablet.link.pace.lock().0 = MILLISECOND;
    tablet.try_sync(MILLISECOND * whole as u32 * 3 / 4).await.unwrap_err();

    site.insert("r", [1500]).await;
    // Only a poll has the cloud make the pack again.
    let mut is_kept = false;
    tablet.link.intercept(move |request| {
        is_kept |= request.uri().path().ends_with("/poll");
        let is_served = is_kept || request.uri().path().ends_with("/upload");
        if is_served { Delivery::Passes } else { Delivery::Answered(reply(410, &[], "")) }
    });
    let rest = tablet.restart(|_, _| {}).sync().await.received_bytes;
    assert!(rest < whole / 2, "{rest} of {whole} bytes");
}

#[tokio::test(start_paused = true)]
async fn a_comparison_is_given_up_once_most_of_its_records_are_gone_again() {
    let site = Site::with_dim("hold", 128).await;
    site.insert("r", 50..3000).await;
    let tablet = site.tablet().await;
    let whole = tablet.copy(1).sync().await.received_bytes;
    tablet.link.pace.lock().0 = MILLISECOND;
    tablet.try_sync(10 * SECOND).await.unwrap_err();

    let ids = Vec::from_iter((100..3000).map(|number| format!("r{number}")));
    site.call("POST", "regions/r/changes", json!({"delete": ids})).await;
    let bytes = tablet.sync().await.received_bytes;
    assert!(bytes < whole / 2, "{bytes} of {whole} bytes");
    assert_eq!(tablet.found(), set(0..100));
}

#[tokio::test(start_paused = true)]
async fn no_damage_to_a_replica_keeps_a_tablet_from_opening_or_from_its_next_version() {
    let site = Site::new("hold").await;
    let original = site.tablet().await;
    original.sync().await;
    original.finish_upkeep();
    site.insert("r", 50..60).await;
    original.sync().await;
    site.insert("r", 60..300).await;
    site.delete(&["r0", "r55"]).await;
    let files = original.disk.files().into_iter();
    let is_read =
        |path: &std::path::Path| path.starts_with("/tablet/index") && !path.ends_with("reserve");
    for (path, size) in files.filter(|(path, _)| is_read(path)) {
        for offset in (0..size).step_by(1 + size as usize / 150) {
            let tablet = original.copy(offset).restart(|disk, _| match offset % 5 {
                0 => disk.break_sector(&path, offset).unwrap(),
                1 => disk.open(&path).unwrap().set_size(offset).unwrap(),
                _ => disk.flip_bit(&path, 8 * offset + offset % 8).unwrap(),
            });
            let outcome = tablet.try_sync(MINUTE).await;
            assert!(outcome.is_ok(), "{path:?} at {offset}: {outcome:?}");
            // The search itself may be the first to meet the damage.
            tablet.found_in(Scope::All);
            tablet.sync().await;
            let expected = set((1..300).filter(|&number| number != 55));
            assert_eq!(tablet.found(), expected, "{path:?} at {offset}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_bad_sector_that_costs_a_replica_no_record_is_given_up_without_a_new_version() {
    let site = Site::new("share").await;
    let tablet = site.tablet().await;
    // A large commit puts the list of the ids' owners, which an open reads, in a file of filters.
    site.upsert("r", [("other/50".into(), 50)]).await;
    site.insert_large(100..300).await;
    tablet.sync().await;
    tablet.finish_upkeep();
    let tablet = tablet.restart(|disk, _| {
        let mut filters = disk.files();
        filters.retain(|(path, _)| path.extension() == Some("filters".as_ref()));
        assert!(!filters.is_empty());
        for (path, size) in filters {
            (0..size).step_by(512).for_each(|offset| disk.break_sector(&path, offset).unwrap());
        }
    });
    assert!(tablet.sync().await.complete);
    let host = cellsync_host::Host::simulated(tablet.disk.clone(), 0);
    tablet.restart(|_, _| {
        assert_eq!(cellsync::Engine::verify(&host, "/tablet".as_ref()).unwrap(), [""; 0]);
    });
}

#[tokio::test(start_paused = true)]
async fn a_comparison_of_scattered_records_gains_ground_between_cuts() {
    let site = Site::new("hold").await;
    for first in (0..3).map(|third| 10_000 * third) {
        site.insert("r", first..first + 10_000).await;
    }
    let tablet = site.tablet().await;
    tablet.sync().await;
    let version = site.upsert("r", (0..10_000).map(|n| (format!("r{}", 3 * n), 50_000 + n))).await;
    site.keep_up_for(50 * DAY).await;
    *tablet.link.pace.lock() = (Duration::from_micros(125), 20 * MILLISECOND);
    let (since, length) = (Instant::now(), 1200 * MILLISECOND);
    *tablet.link.stretches.lock() = Some(Stretches { since, length, handshake: MILLISECOND });
    assert!(tablet.try_sync(15 * MINUTE).await.unwrap().versions["r"] >= version);
}

#[tokio::test(start_paused = true)]
async fn a_pack_that_the_cloud_fails_to_read_gives_way_to_the_comparison_that_it_offers() {
    let site = Site::new("hold").await;
    let tablet = site.tablet().await;
    tablet.sync().await;
    site.delete(&["r0"]).await;
    tablet.link.intercept(|request| match request.uri().path().contains("/packs/") {
        true => Delivery::Answered(reply(500, &[], "")),
        false => Delivery::Passes,
    });
    tablet.try_sync(MINUTE).await.unwrap_err();
    site.keep_up_for(50 * DAY).await;
    tablet.sync().await;
    assert_eq!(tablet.found(), set(1..50));
}

#[tokio::test(start_paused = true)]
async fn deletes_go_on_arriving_while_another_app_takes_all_space_that_comes_free() {
    let site = Site::with_dim("hold", 384).await;
    site.insert("r", 50..600).await;
    let tablet = site.tablet().await.restart(|_, options| options.tuning = Default::default());
    tablet.add(1000..1100);
    tablet.sync().await;
    tablet.finish_upkeep();
    let fill = || tablet.disk.set_capacity(Some(tablet.disk.used_bytes()));
    for number in 0..400 {
        fill();
        if number % 4 == 0 {
            tablet.engine.delete(&[format!("t/{}", 1000 + number / 4)]).unwrap();
            fill();
        }
        site.delete(&[&format!("r{number}")]).await;
        tablet.sync().await;
        fill();
        (0..100).take_while(|_| tablet.engine.maintain().unwrap_or(false)).for_each(drop);
    }
    assert_eq!(tablet.found(), set(400..600));
}

#[tokio::test(start_paused = true)]
async fn deletes_arrive_on_a_disk_that_has_no_free_inodes() {
    let site = Site::new("hold").await;
    let mut tablet = site.tablet().await.restart(|_, it| it.tuning.reserve_bytes = 64 << 10);
    tablet.sync().await;
    tablet.finish_upkeep();
    tablet.disk.use_up_inodes();
    for number in 0..40 {
        if number == 30 {
            tablet.disk.use_up_inodes();
            tablet.disk.set_capacity(Some(tablet.disk.used_bytes()));
        }
        site.delete(&[&format!("r{number}")]).await;
        tablet.sync().await;
        _ = tablet.engine.maintain();
        if number == 20 {
            tablet = tablet.restart(|_, _| {});
        }
    }
    assert_eq!(tablet.found(), set(40..50));
}

#[tokio::test(start_paused = true)]
async fn a_sync_that_takes_several_turns_counts_as_the_last_sync() {
    let site = Site::new("hold").await;
    // More than a first download commits at once.
    site.insert_large(100..5100).await;
    let tablet = site.tablet().await;
    assert!(tablet.sync().await.last_sync_ms.is_some());
}
