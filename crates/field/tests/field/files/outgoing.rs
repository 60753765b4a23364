//! A file that a tablet has saved reaches the cloud, whatever happens meanwhile.

use std::path::Path;
use std::sync::atomic::Ordering::Relaxed;

use axum::http::Method;
use cellsync::{Engine, ErrorKind, MAX_TABLET_FILE_BYTES};
use cellsync_host::{Disk, Fault, Host, MemoryDisk};
use futures::StreamExt;
use tokio::time::sleep;

use super::*;
use crate::link::{Delivery, reply};

#[tokio::test(start_paused = true)]
async fn a_file_is_readable_at_once_and_arrives_through_cuts_and_lost_replies() {
    let (site, _) = site_with_files("hold").await;
    let tablet = site.tablet().await;
    let photos = [0, 1, 58_000, MAX_TABLET_FILE_BYTES].map(|bytes| photo(1, bytes));
    for photo in &photos {
        assert_eq!(tablet.engine.put_file(photo).unwrap(), name_of(photo));
        assert_eq!(tablet.engine.file(&name_of(photo)).unwrap().as_ref(), Some(photo));
    }
    tablet.engine.put_file(&photos[2]).unwrap();
    assert_eq!(tablet.sync().await.pending_files, 4, "a plain sync doesn't wait for files");

    tablet.link.throttle();
    let mut uploads = 0;
    tablet.link.intercept(move |request| {
        if !is_about_files(request) || request.method() != Method::POST {
            return Delivery::Passes;
        }
        uploads += 1;
        match uploads % 5 {
            1 => Delivery::RequestCut(request.body().len() / 2),
            2 => Delivery::ReplyCut(0),
            3 => Delivery::ReplyCut(8),
            4 => {
                *request.body_mut() = [&request.body()[..], b"!"].concat().split_off(1).into();
                Delivery::Passes
            }
            _ => Delivery::Passes,
        }
    });
    assert_eq!(tablet.sync_files().await.last_error, None);
    assert_eq!(tablet.bytes_in("out"), 0);
    for photo in &photos {
        assert_eq!(site.file("r", &name_of(photo)).await.as_ref(), Some(photo));
        assert_eq!(tablet.engine.file(&name_of(photo)).unwrap().as_ref(), Some(photo));
    }
}

#[tokio::test(start_paused = true)]
async fn a_file_over_the_limit_and_a_name_that_is_a_path_are_refused() {
    let tablet = site_with_files("hold").await.0.tablet().await;
    let refusal = tablet.engine.put_file(&photo(1, MAX_TABLET_FILE_BYTES + 1)).unwrap_err();
    assert!(refusal.kind() == ErrorKind::Invalid && refusal.to_string().contains("262144"));
    assert_eq!(tablet.engine.file("../../identity").unwrap_err().kind(), ErrorKind::Invalid);
    assert!(tablet.engine.want_files(&[&name_of(b""), "photo.jpg"]).is_err());
    let status = tablet.engine.status();
    assert_eq!((status.pending_files, status.wanted_files), (0, 0));
}

#[tokio::test(start_paused = true)]
async fn no_reply_but_the_clouds_own_lets_a_tablet_drop_a_file() {
    let (site, _) = site_with_files("hold").await;
    let (tablet, photo) = (site.tablet().await, photo(1, 5000));
    let name = tablet.engine.put_file(&photo).unwrap();
    let earlier = cellsync_protocol::files::confirmation(FileName::of(&photo), b"another nonce");
    for body in [&b""[..], b"<html>Accept the terms</html>", &photo, &earlier.0] {
        let body = Bytes::copy_from_slice(body);
        tablet.link.intercept(move |request| {
            if !is_about_files(request) {
                return Delivery::Passes;
            }
            let nonce = request.headers()["cellsync-nonce"].to_str().unwrap();
            let headers = [("content-type", "application/x-cellsync"), ("cellsync-nonce", nonce)];
            let body = futures::stream::iter([Ok(body.clone())]).boxed();
            Delivery::Answered(reply(200, &headers, "").map(|_| body))
        });
        assert_eq!(tablet.try_sync_files(MINUTE).await.unwrap_err().kind(), ErrorKind::Timeout);
        assert_eq!(tablet.engine.status().pending_files, 1);
    }
    tablet.link.heal();
    tablet.sync_files().await;
    assert_eq!(site.file("r", &name).await, Some(photo));
}

#[tokio::test(start_paused = true)]
async fn a_saved_file_survives_a_fault_at_each_change_of_the_disk() {
    let (site, _) = site_with_files("hold").await;
    let fresh = site.tablet().await;
    fresh.sync().await;
    let mut seed = 0;
    for fault in [Fault::Kill, Fault::PowerLoss, Fault::Error, Fault::SyncError] {
        for after in 0.. {
            let (tablet, mut saved) = (fresh.copy(after), Vec::new());
            tablet.disk.inject(after, fault);
            for _ in 0..2 {
                seed += 1;
                let photo = photo(seed, 9000);
                // An app tries again after an error.
                saved.extend(
                    (0..2).any(|_| tablet.engine.put_file(&photo).is_ok()).then_some(photo),
                );
            }
            _ = tablet.try_sync_files(10 * SECOND).await;
            let has_struck = tablet.disk.counters().faults > 0;
            let tablet = tablet.restart(|disk, _| disk.lose_power());
            assert_eq!(tablet.sync_files().await.last_error, None, "{fault:?} after {after}");
            for photo in &saved {
                let arrived = site.file("r", &name_of(photo)).await;
                assert!(arrived.as_ref() == Some(photo), "{fault:?} after {after}");
            }
            if !has_struck {
                break;
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_file_is_durable_once_saved_though_a_kill_left_its_folder_unsynced() {
    let fresh = site_with_files("hold").await.0.tablet().await;
    let photo = photo(1, 9000);
    for (after, seed) in (0..12).flat_map(|after| (0..8).map(move |seed| (after, seed))) {
        let tablet = fresh.copy(seed);
        tablet.disk.inject(after, Fault::Kill);
        _ = tablet.engine.put_file(&photo);
        let tablet = tablet.restart(|_, _| {});
        let name = tablet.engine.put_file(&photo).unwrap();
        let tablet = tablet.restart(|disk, _| disk.lose_power());
        assert_eq!(tablet.engine.status().pending_files, 1, "a kill after {after}");
        assert!(tablet.engine.file(&name).unwrap().as_ref() == Some(&photo));
    }
}

#[tokio::test(start_paused = true)]
async fn a_power_loss_does_not_make_a_confirmed_file_pending_again() {
    let (site, _) = site_with_files("hold").await;
    let fresh = site.tablet().await;
    fresh.sync().await;
    for (seed, cache_bytes) in (0..16).zip([0, 1 << 20].into_iter().cycle()) {
        let tablet = fresh.copy(seed).restart(|_, options| options.file_cache_bytes = cache_bytes);
        tablet.engine.put_file(b"a fault").unwrap();
        tablet.sync_files().await;
        assert_eq!(tablet.restart(|disk, _| disk.lose_power()).engine.status().pending_files, 0);
    }
}

#[tokio::test(start_paused = true)]
async fn files_leave_a_full_disk_the_room_for_captures() {
    let (site, _) = site_with_files("hold").await;
    let tablet = site.tablet().await;
    let manual = site.put_file("r", &photo(0, 400_000)).await;
    tablet.fetch(&manual).await.unwrap();
    tablet.disk.set_capacity(Some(tablet.disk.used_bytes() + 1_100_000));
    let photos = (1..).map(|seed| photo(seed, 100_000));
    let saved = Vec::from_iter(photos.take_while(|photo| tablet.engine.put_file(photo).is_ok()));
    assert_eq!(saved.len(), 7, "the cache gives way to them");
    assert_eq!(tablet.engine.put_file(&photo(9, 100_000)).unwrap_err().kind(), ErrorKind::DiskFull);
    assert!(tablet.disk.free_bytes(Path::new("/tablet")).unwrap() >= 750_000, "half of the space");
    tablet.add(1000..1100);

    // Another app takes the rest, so that no version fits. Sending the files then frees some.
    site.insert_large(100..130).await;
    tablet.disk.set_capacity(Some(tablet.disk.used_bytes()));
    let (_running, engine) = (tablet.run_with_files(), tablet.engine.clone());
    tokio::spawn(async move { engine.maintain_forever().await });
    sleep(5 * MINUTE).await;
    let status = tablet.engine.status();
    assert_eq!(
        (status.pending_files, status.count, tablet.bytes_in("")),
        (0, 180, 0),
        "{status:?}"
    );
    for photo in &saved {
        assert!(site.file("r", &name_of(photo)).await.as_ref() == Some(photo));
    }
}

#[tokio::test(start_paused = true)]
async fn a_download_that_finds_no_room_keeps_no_file_on_the_tablet() {
    let (site, _) = site_with_files("hold").await;
    let tablet = site.tablet().await;
    tablet.sync().await;
    let name = tablet.engine.put_file(b"a fault").unwrap();
    site.insert_large(100..400).await;
    tablet.disk.set_capacity(Some(tablet.disk.used_bytes()));
    assert_eq!(tablet.try_sync_files(MINUTE).await.unwrap_err().kind(), ErrorKind::DiskFull);
    assert_eq!(site.file("r", &name).await.unwrap(), b"a fault");
}

#[tokio::test(start_paused = true)]
async fn a_damaged_outgoing_file_is_reported_and_kept_and_holds_up_no_other() {
    let (site, _) = site_with_files("hold").await;
    let (tablet, photos) = (site.tablet().await, [1, 2, 3].map(|seed| photo(seed, 9000)));
    let names = photos.each_ref().map(|photo| tablet.engine.put_file(photo).unwrap());
    let path = |name| PathBuf::from(format!("/tablet/files/out/{name}.r.out"));
    tablet.disk.flip_bit(&path(&names[0]), 77).unwrap();
    tablet.disk.break_sector(&path(&names[1]), 5000).unwrap();
    assert_eq!(tablet.engine.file(&names[0]).unwrap(), None);
    assert_eq!(tablet.try_sync_files(MINUTE).await.unwrap_err().kind(), ErrorKind::Storage);
    let status = tablet.engine.status();
    assert!(status.pending_files == 2 && status.last_error.unwrap().contains("damaged"));
    assert_eq!(site.file("r", &names[0]).await, None);
    assert!(site.file("r", &names[2]).await.is_some());

    let tablet = tablet.restart(|disk, _| {
        let host = Host::simulated(Arc::new(disk.clone()), 0);
        assert_eq!(Engine::verify(&host, Path::new("/tablet")).unwrap().len(), 2);
    });
    tablet.engine.put_file(&photos[0]).unwrap();
    tablet.disk.mend_sectors(&path(&names[1])).unwrap();
    assert_eq!(tablet.sync_files().await.last_error, None);
    assert!(site.file("r", &names[0]).await.is_some() && site.file("r", &names[1]).await.is_some());
}

#[tokio::test(start_paused = true)]
async fn a_file_stays_pending_while_its_folder_is_away_and_is_sent_once_that_is_back() {
    for reopens in [false, true] {
        let (site, _) = site_with_files("hold").await;
        let mut tablet = site.tablet().await;
        let name = tablet.engine.put_file(b"a fault").unwrap();
        let (folder, aside) = (Path::new("/tablet/files/out"), Path::new("/tablet/aside"));
        let path = folder.join(format!("{name}.r.out"));
        tablet.disk.rename(&path, aside).unwrap();
        tablet.disk.remove_dir_all(folder).unwrap();
        if reopens {
            tablet = tablet.restart(|_, _| {});
        } else {
            tablet.try_sync_files(MINUTE).await.expect_err("the file passes for confirmed");
            let status = tablet.engine.status();
            assert!(status.pending_files == 1 && status.last_error.unwrap().contains("missing"));
        }
        tablet.disk.create_dir_all(folder).unwrap();
        tablet.disk.rename(aside, &path).unwrap();
        assert_eq!(tablet.sync_files().await.last_error, None);
        assert!(site.file("r", &name).await.is_some(), "{reopens}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_file_goes_to_the_region_that_it_was_saved_in_though_its_tablet_has_moved() {
    let (site, _) = site_with_files("share").await;
    site.insert("s", 50..60).await;
    let (manual, tablet) = (site.put_file("r", b"a manual").await, site.tablet().await);
    let before = tablet.engine.put_file(b"before").unwrap();
    site.call("PUT", "devices/t", json!({"regions": ["s"]})).await;
    tablet.sync().await;
    let after = tablet.engine.put_file(b"after").unwrap();
    let tablet = tablet.restart(|_, _| {});
    assert_eq!(
        tablet.fetch(&manual).await,
        None,
        "it reads the files of a region that it has left"
    );
    assert!(site.file("r", &before).await.is_some() && site.file("s", &before).await.is_none());
    assert!(site.file("s", &after).await.is_some() && site.file("r", &after).await.is_none());
}

#[tokio::test(start_paused = true)]
async fn a_file_of_a_folder_that_was_erased_after_a_move_goes_to_the_present_region() {
    let (site, _) = site_with_files("share").await;
    site.insert("s", 50..60).await;
    let moved = site.tablet().await;
    site.call("PUT", "devices/t", json!({"regions": ["s"]})).await;
    moved.sync().await;
    let erased = Tablet::on(MemoryDisk::new(7), moved.link.clone(), moved.options.clone());
    let name = erased.engine.put_file(b"a photo").unwrap();
    erased.sync_files().await;
    assert!(site.file("s", &name).await.is_some() && site.file("r", &name).await.is_none());
}

#[tokio::test(start_paused = true)]
async fn a_wipe_empties_the_cache_and_keeps_unconfirmed_files_for_a_new_token() {
    let (site, _) = site_with_files("hold").await;
    let whole = site.tablet().await;
    let manual = site.put_file("r", &photo(0, 9000)).await;
    let confirmed = whole.engine.put_file(&photo(1, 9000)).unwrap();
    whole.fetch(&manual).await.unwrap();
    whole.engine.want_files(&[name_of(b"later")]).unwrap();
    let unconfirmed = whole.engine.put_file(&photo(2, 9000)).unwrap();
    site.call("DELETE", "devices/t?wipe=true", Value::Null).await;

    for after in 0.. {
        let tablet = whole.copy(after);
        tablet.disk.inject(after, Fault::PowerLoss);
        tablet.try_sync_files(MINUTE).await.unwrap_err();
        let has_struck = tablet.disk.is_halted();
        let tablet = tablet.restart(|disk, _| disk.lose_power());
        if !tablet.engine.status().wiped {
            tablet.try_sync_files(MINUTE).await.unwrap_err();
        }
        let status = tablet.engine.status();
        assert!(status.wiped && (status.pending_files, status.wanted_files) == (1, 0), "{after}");
        assert_eq!((tablet.bytes_in(""), tablet.bytes_in("out")), (9000, 9000), "{after}");
        assert!([&manual, &confirmed].iter().all(|it| tablet.engine.file(it).unwrap().is_none()));
        if !has_struck {
            let token = site.token("t", &["r"]).await;
            tablet.restart(|_, options| options.token = Some(token)).sync_files().await;
            return assert_eq!(site.file("r", &unconfirmed).await, Some(photo(2, 9000)));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn files_wait_cheaply_while_the_cloud_has_no_store_or_no_routes_for_them() {
    for has_routes in [true, false] {
        let site = Site::new("hold").await;
        let (tablet, photo) = (site.tablet().await, photo(1, 200_000));
        let name = tablet.engine.put_file(&photo).unwrap();
        tablet.engine.want_files(&[name_of(b"a manual")]).unwrap();
        let unknown = r#"{"error": {"code": "not_found", "message": "there is no GET"}}"#;
        tablet.link.intercept(move |request| match is_about_files(request) && !has_routes {
            true => Delivery::Answered(reply(404, &[], unknown)),
            false => Delivery::Passes,
        });
        let refusal = tablet.try_sync_files(MINUTE).await.unwrap_err();
        let cause = if has_routes { "--files" } else { "0.4.0" };
        assert!(refusal.kind() == ErrorKind::Cloud && refusal.to_string().contains(cause));

        let _running = tablet.run_with_files();
        sleep(DAY / 24).await;
        let earlier = tablet.file_requests();
        sleep(DAY / 24).await;
        assert!(tablet.file_requests() - earlier <= 32, "{}", tablet.file_requests() - earlier);
        assert!(tablet.link.body_bytes.load(Relaxed) < 60_000, "the file itself was sent");
        let status = tablet.engine.status();
        assert_eq!((status.pending_files, status.wanted_files), (1, 1));
        assert!(status.last_error.unwrap().contains(cause));

        tablet.link.heal();
        site.keep_files_in(Arc::new(InMemory::new()), true);
        sleep(10 * MINUTE).await;
        assert_eq!(site.file("r", &name).await, Some(photo));
        assert_eq!(tablet.engine.status().last_error, None);
    }
}

#[tokio::test(start_paused = true)]
async fn a_file_too_long_for_the_links_stretches_holds_up_no_other_and_is_tried_ever_less_often() {
    let (site, _) = site_with_files("hold").await;
    let tablet = site.tablet().await;
    tablet.link.throttle();
    tablet.link.intercept(|request| match request.body().len() > 60_000 {
        true => Delivery::RequestCut(60_000),
        false => Delivery::Passes,
    });
    tablet.engine.put_file(&photo(1, 200_000)).unwrap();
    let small = tablet.engine.put_file(&photo(2, 20_000)).unwrap();
    let _running = tablet.run_with_files();
    sleep(MINUTE).await;
    assert!(site.file("r", &small).await.is_some());
    sleep(120 * MINUTE).await;
    let earlier = tablet.link.uplink_bytes.load(Relaxed);
    sleep(60 * MINUTE).await;
    assert!(tablet.link.uplink_bytes.load(Relaxed) - earlier < 1_200_000);
}

#[tokio::test(start_paused = true)]
async fn a_restore_leaves_files_alone() {
    let (mut site, store) = site_with_files("hold").await;
    let tablet = site.tablet().await;
    let (backup, lost) = (site.store.fork(), site.store.clone());
    tablet.add(100..103);
    let confirmed = tablet.engine.put_file(b"confirmed").unwrap();
    tablet.sync_files().await;
    site.go_back_to(backup).await;
    site.keep_files_in(store, true);
    let waiting = tablet.engine.put_file(b"waiting").unwrap();
    tablet.try_sync_files(MINUTE).await.unwrap_err();
    site.restore_after(lost).await;
    tablet.sync_files().await;
    assert!(site.file("r", &confirmed).await.is_some() && site.file("r", &waiting).await.is_some());
}
