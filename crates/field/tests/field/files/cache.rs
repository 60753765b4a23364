//! Fetching files ahead of time, and keeping them.

use std::path::Path;
use std::sync::atomic::Ordering::Relaxed;

use cellsync::{ErrorKind, MAX_WANTED_FILES};
use cellsync_host::{Disk, Fault};
use object_store::ObjectStoreExt;
use tokio::time::sleep;

use super::*;
use crate::link::Delivery;

#[tokio::test(start_paused = true)]
async fn a_download_resumes_after_cuts_short_syncs_and_kills() {
    let (site, _) = site_with_files("hold").await;
    let (mut tablet, manual) = (site.tablet().await, photo(1, 1_200_000));
    let name = site.put_file("r", &manual).await;
    tablet.sync().await;
    tablet.engine.want_files(&[&name]).unwrap();
    tablet.link.throttle();
    tablet.link.intercept(|_| Delivery::ReplyCut(60_000));
    let (mut lives, mut received) = (0, 0);
    while tablet.engine.status().wanted_files == 1 {
        assert_eq!(tablet.engine.file(&name).unwrap(), None);
        _ = tablet.try_sync_files(7 * SECOND).await;
        (lives, received) = (lives + 1, received + tablet.engine.status().received_bytes);
        tablet = tablet.restart(|_, _| {});
        assert!(lives < 12);
    }
    assert!(tablet.engine.file(&name).unwrap() == Some(manual));
    assert!(received < 1_210_000, "{received}");
}

#[tokio::test(start_paused = true)]
async fn a_sync_of_files_keeps_to_its_bytes_and_tells_its_watcher() {
    let (site, _) = site_with_files("hold").await;
    let (tablet, manual) = (site.tablet().await, photo(1, 100_000));
    let name = site.put_file("r", &manual).await;
    tablet.sync().await;
    tablet.engine.want_files(&[&name]).unwrap();
    tablet.engine.put_file(&photo(2, 50_000)).unwrap();
    for _ in 0..4 {
        let (before, told) =
            (tablet.link.body_bytes.load(Relaxed), Arc::new(parking_lot::Mutex::new(0)));
        let mut options = SyncOptions { max_bytes: Some(30_000), ..SyncOptions::within(MINUTE) };
        let last = told.clone();
        options.watcher =
            Some(Arc::new(move |now| *last.lock() = now.sent_bytes + now.received_bytes));
        assert_eq!(tablet.engine.sync_files(options).await.unwrap_err().kind(), ErrorKind::Stopped);
        let moved = tablet.link.body_bytes.load(Relaxed) - before;
        assert!(moved <= 30_000 && moved == *told.lock(), "{moved} {told:?}");
    }
    assert!(tablet.engine.file(&name).unwrap() == Some(manual));
}

#[tokio::test(start_paused = true)]
async fn a_fault_at_any_change_of_the_disk_costs_neither_a_wanted_name_nor_a_right_file() {
    let (site, _) = site_with_files("hold").await;
    let (fresh, manual) = (site.tablet().await, photo(1, 3500));
    let name = site.put_file("r", &manual).await;
    fresh.sync().await;
    for fault in [Fault::Kill, Fault::PowerLoss, Fault::Error, Fault::SyncError] {
        for after in 0.. {
            let tablet = fresh.copy(after);
            tablet.disk.inject(after, fault);
            let is_wanted = tablet.engine.want_files(&[&name]).is_ok();
            _ = tablet.try_sync_files(10 * SECOND).await;
            let has_struck = tablet.disk.counters().faults > 0;
            let tablet = tablet.restart(|disk, _| disk.lose_power());
            // A part that was torn shows only at its end, and a torn file only when it is read.
            for _ in 0..2 {
                assert!(tablet.engine.file(&name).unwrap().is_none_or(|file| file == manual));
                tablet.sync_files().await;
            }
            let is_there = tablet.engine.file(&name).unwrap().as_ref() == Some(&manual);
            assert!(is_there || !is_wanted, "{fault:?} after {after}");
            if !has_struck {
                break;
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_damaged_file_is_never_returned_and_is_fetched_again() {
    let (site, store) = site_with_files("hold").await;
    let (tablet, manual) = (site.tablet().await, photo(1, 9000));
    let name = site.put_file("r", &manual).await;
    let damages: [&dyn Fn(); 3] = [
        &|| tablet.disk.flip_bit(&cached(&name), 9).unwrap(),
        &|| tablet.disk.break_sector(&cached(&name), 5000).unwrap(),
        &|| tablet.disk.open(&cached(&name)).unwrap().set_size(100).unwrap(),
    ];
    tablet.fetch(&name).await.unwrap();
    for damage in damages {
        damage();
        assert_eq!(tablet.engine.file(&name).unwrap(), None);
        tablet.sync_files().await;
        assert!(tablet.engine.file(&name).unwrap().as_ref() == Some(&manual));
    }

    let other = site.other_tablet("u", &["r"]).await;
    for stored in [photo(2, 9000), manual[..100].into(), Vec::new()] {
        store.put(&format!("shared/r/{name}").into(), stored.into()).await.unwrap();
        assert_eq!(other.fetch(&name).await, None);
        assert!(other.engine.status().last_error.unwrap().contains("damaged"));
        let line = format!("GET /v1/regions/r/files/{name}");
        assert_eq!(site.ask_as(ADMIN_KEY, &line, "").await.0, 500);
    }
    site.put_file("r", &manual).await;
    assert_eq!(other.sync_files().await.last_error, None);
    assert!(other.engine.file(&name).unwrap() == Some(manual));
}

#[tokio::test(start_paused = true)]
async fn a_fault_as_a_damaged_file_is_dropped_leaves_it_wanted() {
    let (site, _) = site_with_files("hold").await;
    let (damaged, manual) = (site.tablet().await, photo(1, 3500));
    let name = site.put_file("r", &manual).await;
    damaged.fetch(&name).await.unwrap();
    damaged.disk.flip_bit(&cached(&name), 9).unwrap();
    for fault in [Fault::Kill, Fault::PowerLoss, Fault::Error, Fault::SyncError] {
        for after in 0..10 {
            let mut tablet = damaged.copy(after);
            tablet.disk.inject(after, fault);
            assert!(!matches!(tablet.engine.file(&name), Ok(Some(_))));
            if tablet.disk.is_halted() {
                tablet = tablet.restart(|_, _| {});
            } else if tablet.disk.counters().faults == 0 {
                tablet = tablet.restart(|disk, _| disk.lose_power());
            }
            // A file that is still in the cache is wanted again by the next read.
            assert_eq!(tablet.engine.file(&name).unwrap(), None);
            tablet.sync_files().await;
            let is_there = tablet.engine.file(&name).unwrap().as_ref() == Some(&manual);
            assert!(is_there, "{fault:?} after {after}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_name_stays_wanted_until_its_copy_in_the_cache_is_durable() {
    let (site, _) = site_with_files("hold").await;
    let (empty, manual) = (site.tablet().await, photo(1, 3500));
    let name = site.put_file("r", &manual).await;
    for seed in 0..40 {
        let tablet = empty.copy(seed);
        tablet.fetch(&name).await.unwrap();
        tablet.disk.flip_bit(&cached(&name), 9).unwrap();
        tablet.disk.inject(seed % 4, Fault::Kill);
        assert!(!matches!(tablet.engine.file(&name), Ok(Some(_))));
        let tablet = tablet.restart(|_, _| {});
        tablet.sync_files().await;

        let tablet = tablet.restart(|disk, _| disk.lose_power());
        tablet.sync_files().await;
        // The copy may be the damaged one, which only a read finds out.
        tablet.engine.file(&name).unwrap();
        tablet.sync_files().await;
        assert!(tablet.engine.file(&name).unwrap().as_ref() == Some(&manual), "seed {seed}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_want_that_is_repeated_after_a_failure_and_a_download_outlasts_a_power_loss() {
    let (site, _) = site_with_files("hold").await;
    let (empty, manual) = (site.tablet().await, photo(1, 3500));
    let name = site.put_file("r", &manual).await;
    for seed in 0..80 {
        let tablet = empty.copy(seed);
        tablet.disk.inject(seed % 8, Fault::Error);
        if tablet.engine.want_files(&[&name]).is_ok() {
            continue;
        }
        tablet.sync_files().await;
        tablet.engine.want_files(&[&name]).unwrap();

        let tablet = tablet.restart(|disk, _| disk.lose_power());
        tablet.sync_files().await;
        assert!(tablet.engine.file(&name).unwrap().as_ref() == Some(&manual), "seed {seed}");
    }
}

#[tokio::test(start_paused = true)]
async fn the_cache_keeps_to_its_limit_and_to_the_files_that_were_used_last() {
    let (site, _) = site_with_files("hold").await;
    let tablet = site.tablet().await.restart(|_, options| options.file_cache_bytes = 100 << 10);
    let favourite = site.put_file("r", &photo(0, 20_000)).await;
    tablet.fetch(&favourite).await.unwrap();
    for seed in 1..20 {
        let photo = photo(seed, 20_000);
        let name = match seed % 2 {
            0 => site.put_file("r", &photo).await,
            _ => tablet.engine.put_file(&photo).unwrap(),
        };
        assert!(tablet.fetch(&name).await == Some(photo));
        assert!(tablet.engine.file(&favourite).unwrap().is_some());
        assert!(tablet.bytes_in("") <= 100 << 10);
    }

    let too_large = site.put_file("r", &photo(0, 600_000)).await;
    assert_eq!(tablet.fetch(&too_large).await, None);
    let status = tablet.engine.status();
    assert!(status.wanted_files == 0 && status.last_error.unwrap().contains("doesn't fit"));
    assert!(tablet.engine.file(&favourite).unwrap().is_some() && tablet.bytes_in("") <= 100 << 10);
}

#[tokio::test(start_paused = true)]
async fn a_depot_fills_the_cache_by_copying_and_it_gives_way_on_a_full_disk() {
    let (site, _) = site_with_files("hold").await;
    let (tablet, photos) = (site.tablet().await, [1, 2, 3].map(|seed| photo(seed, 50_000)));
    let names = photos.each_ref().map(|photo| name_of(photo));
    tablet.engine.want_files(&names[..1]).unwrap();
    tablet.disk.create_dir_all(Path::new("/tablet/files/cache")).unwrap();
    for (name, photo) in names.iter().zip(&photos) {
        tablet.disk.create(&cached(name)).unwrap().write_at(0, photo).unwrap();
        assert!(tablet.engine.file(name).unwrap().as_ref() == Some(photo));
    }
    tablet.disk.create(&cached("packing-list.txt")).unwrap();
    tablet.engine.want_files(&names[1..]).unwrap();
    let received = tablet.sync().await.received_bytes;
    let status = tablet.sync_files().await;
    assert!(status.wanted_files == 0 && status.received_bytes < received + 1000, "{status:?}");
    assert_eq!(tablet.bytes_in("cache"), 150_000);

    tablet.finish_upkeep();
    tablet.disk.set_capacity(Some(tablet.disk.used_bytes() + 30_000));
    tablet.finish_upkeep();
    assert_eq!(tablet.bytes_in("cache"), 50_000);
    tablet.disk.set_capacity(Some(tablet.disk.used_bytes()));
    tablet.finish_upkeep();
    tablet.add(100..103);
}

#[tokio::test(start_paused = true)]
async fn a_name_that_the_cloud_lacks_is_asked_for_seldom_until_it_is_shared() {
    let (site, _) = site_with_files("hold").await;
    let (tablet, other) = (site.tablet().await, site.other_tablet("u", &["r"]).await);
    let name = other.engine.put_file(b"a fault").unwrap();
    other.sync_files().await;
    tablet.engine.want_files(&[&name]).unwrap();
    let _running = tablet.run_with_files();
    sleep(DAY / 2).await;
    assert_eq!((tablet.file_requests(), tablet.engine.status().last_error), (7, None));
    site.share("r", &[&name]).await;
    tablet.engine.want_files(&[&name]).unwrap();
    sleep(SECOND).await;
    assert_eq!(tablet.engine.file(&name).unwrap().unwrap(), b"a fault");
}

#[tokio::test(start_paused = true)]
async fn the_latest_names_go_first_and_the_oldest_are_forgotten() {
    let (site, _) = site_with_files("hold").await;
    let tablet = site.tablet().await;
    let names = Vec::from_iter((0..=MAX_WANTED_FILES).map(|n| name_of(&n.to_le_bytes())));
    assert_eq!(tablet.engine.want_files(&names).unwrap_err().kind(), ErrorKind::Invalid);
    tablet.engine.want_files(&names[1..]).unwrap();
    let urgent = site.put_file("r", b"on the screen now").await;
    tablet.engine.want_files(&[&urgent]).unwrap();
    assert_eq!(tablet.copy(0).engine.status().wanted_files, MAX_WANTED_FILES as u64);
    tablet.sync().await;
    tablet.link.throttle();
    tablet.try_sync_files(2 * SECOND).await.unwrap_err();
    assert!(tablet.engine.file(&urgent).unwrap().is_some());
}
