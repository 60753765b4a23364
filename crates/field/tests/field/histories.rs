//! What becomes of a capture, whatever the cloud and the tablet did meanwhile.

use std::path::Path;

use bytes::Bytes;
use cellsync::{Error, ErrorKind};
use cellsync_host::Disk;
use cellsync_protocol::routes::TARGET_HEADER;
use cellsync_protocol::sealed_len;
use cellsync_protocol::v2::{Frame, open, seal};
use serde_json::json;

use crate::link::{Delivery, carries_writes, reply};
use crate::site::*;

const MODES: [&str; 2] = ["share", "hold"];

/// Lets the tablet's writes reach the cloud, and nothing more reach the tablet.
pub async fn upload_unheard(tablet: &Tablet) {
    let mut has_sent = false;
    tablet.link.intercept(move |request| {
        has_sent |= carries_writes(request);
        if has_sent || !request.uri().path().ends_with("/upload") {
            Delivery::ReplyCut(0)
        } else {
            Delivery::Passes
        }
    });
    tablet.try_sync(MINUTE).await.unwrap_err();
}

#[tokio::test(start_paused = true)]
async fn a_capture_deleted_after_its_reply_was_lost_stays_deleted() {
    for (mode, is_promoted, uploads_again) in
        MODES.into_iter().flat_map(|m| [(m, false, false), (m, false, true), (m, true, false)])
    {
        let site = Site::new(mode).await;
        let tablet = site.tablet().await;
        tablet.sync().await;
        tablet.add(100..103);
        upload_unheard(&tablet).await;
        if is_promoted {
            site.upsert("r", [("t/101".into(), 101)]).await;
        }
        let version = site.delete(&["t/101"]).await;
        assert_eq!(tablet.engine.status().pending, 3);

        tablet.link.intercept(move |request| {
            if uploads_again || !request.uri().path().ends_with("/upload") {
                Delivery::Passes
            } else {
                Delivery::Ignored
            }
        });
        // Only the reply to an upload confirms a write.
        assert_eq!(tablet.try_sync(MINUTE).await.is_ok(), uploads_again);
        let status = tablet.engine.status();
        assert_eq!((status.versions["r"], status.last_error.is_none()), (version, uploads_again));
        let tablet = tablet.restart(|disk, _| disk.lose_power());
        assert_eq!(tablet.found(), set((0..50).chain([100, 102])));
        tablet.link.heal();
        assert_eq!(tablet.sync().await.versions["r"], version);
        assert_eq!(site.feed("r").await, [100, 101, 102]);
    }
}

#[tokio::test(start_paused = true)]
async fn confirmation_alone_retires_neither_an_add_nor_a_delete() {
    let site = Site::new("share").await;
    let tablet = site.tablet().await;
    tablet.add(100..102);
    tablet.sync().await;
    tablet.engine.delete(&["t/100", "t/101"]).unwrap();
    tablet.try_add("101", 201).and_then(|_| tablet.try_add("102", 102)).unwrap();
    tablet.link.intercept(|request| {
        if request.uri().path().ends_with("/upload") { Delivery::Passes } else { Delivery::Ignored }
    });
    tablet.try_sync(MINUTE).await.unwrap_err();
    let (tablet, expected) = (tablet.restart(|_, _| {}), set((0..50).chain([201, 102])));
    assert_eq!((tablet.engine.status().pending, &tablet.found()), (0, &expected));
    tablet.link.heal();
    tablet.sync().await;
    assert_eq!(tablet.found(), expected);

    tablet.try_add("101", 201).unwrap();
    assert_eq!(tablet.try_add("101", 101).unwrap_err().kind(), ErrorKind::Conflict);
    assert_eq!(tablet.engine.status().pending, 0);
}

#[tokio::test(start_paused = true)]
async fn a_promoted_or_overwritten_capture_is_found_once_as_the_cloud_has_it() {
    let site = Site::new("hold").await;
    let tablet = site.tablet().await;
    tablet.add(100..103);
    tablet.sync().await;
    site.upsert("r", [("t/100".into(), 100), ("t/101".into(), 201), ("t/103".into(), 203)]).await;
    // This one is logged after the back office's write to its id, and so wins on its tablet.
    tablet.add([103]);
    tablet.sync().await;
    let mut expected = set((0..50).chain([100, 201, 102, 103]));
    assert_eq!(tablet.found(), expected);
    assert_eq!(tablet.found_in(cellsync::Scope::Captures), set([100, 201, 102, 103]));

    site.insert("r", [50]).await;
    tablet.engine.delete(&["t/100"]).unwrap();
    expected = &(&expected - &set([100])) | &set([50]);
    tablet.sync().await;
    assert_eq!(tablet.restart(|_, _| {}).found(), expected);
}

#[tokio::test(start_paused = true)]
async fn only_the_newest_confirmed_held_captures_are_searched() {
    let site = Site::new("hold").await;
    site.call("PUT", "regions/r", json!({"keep_captures": 5})).await;
    let tablet = site.tablet().await;
    tablet.sync().await;
    tablet.add(100..120);
    assert_eq!(tablet.found(), set((0..50).chain(100..120)));
    tablet.sync().await;
    tablet.add(120..130);
    assert_eq!(tablet.restart(|_, _| {}).found(), set((0..50).chain(115..130)));
}

#[tokio::test(start_paused = true)]
async fn a_record_shows_again_once_the_held_capture_that_hid_it_is_no_longer_searched() {
    let site = Site::new("hold").await;
    site.call("PUT", "regions/r", json!({"keep_captures": 2})).await;
    site.upsert("r", [("t/100".into(), 200)]).await;
    let tablet = site.tablet().await;
    tablet.add([100]);
    tablet.sync().await;
    assert_eq!(tablet.found(), set((0..50).chain([100])));
    tablet.add(101..103);
    tablet.sync().await;
    let expected = set((0..50).chain([200, 101, 102]));
    assert_eq!(tablet.found(), expected);
    assert_eq!(tablet.restart(|_, _| {}).found(), expected);
}

#[tokio::test(start_paused = true)]
async fn a_refused_capture_is_kept_and_named_and_those_behind_it_go() {
    for mode in MODES {
        let site = Site::new(mode).await;
        let tablet = site.tablet().await;
        tablet.add(100..120);
        // The device checks all that the cloud does, so the link has to spoil the payload.
        tablet.link.intercept(|request| {
            if carries_writes(request) {
                let mut rest = request.body().clone();
                let mut body = rest.split_to(sealed_len(&rest).unwrap()).to_vec();
                while let Ok(len) = sealed_len(&rest) {
                    let mut frame: Frame = open(&rest.split_to(len)).unwrap();
                    for write in frame.writes.iter_mut().filter(|write| write.key == "103") {
                        write.payload.iter_mut().for_each(|payload| *payload = "{".into());
                    }
                    body.extend(seal(&frame));
                }
                *request.body_mut() = Bytes::from(body);
            }
            Delivery::Passes
        });
        assert!(
            matches!(tablet.try_sync(MINUTE).await, Err(Error::Refused { id, .. }) if id == "t/103")
        );
        site.insert("r", [50]).await;
        let tablet = tablet.restart(|disk, _| disk.lose_power());
        assert_eq!(tablet.try_sync(MINUTE).await.unwrap_err().kind(), ErrorKind::Cloud);
        let status = tablet.engine.status();
        assert_eq!((status.pending, &*status.refused[0].id), (1, "t/103"));
        assert!(status.last_error.unwrap().contains("t/103"));
        assert_eq!(tablet.found(), set((0..51).chain(100..120)));
        assert_eq!(site.feed("r").await, Vec::from_iter((100..120).filter(|&n| n != 103)));

        tablet.engine.delete(&["t/103"]).unwrap();
        assert_eq!(tablet.sync().await.last_error, None);
    }
}

#[tokio::test(start_paused = true)]
async fn a_cloud_from_a_backup_is_reported_and_sent_what_it_lost() {
    for mode in MODES {
        let mut site = Site::new(mode).await;
        let mut tablet = site.tablet().await;
        tablet.add(100..105);
        tablet.sync().await;
        let backup = site.store.fork();
        for first in [105, 110, 115] {
            tablet.add(first..first + 5);
            tablet = tablet.restart(|_, _| {});
        }
        tablet.sync().await;
        site.delete(&["t/100", "r0"]).await;
        let before = tablet.sync().await;

        site.go_back_to(backup).await;
        site.insert("r", [50]).await;
        assert!(matches!(tablet.try_sync(MINUTE).await, Err(Error::Forked(_))));
        let status = tablet.engine.status();
        assert!(status.last_error.unwrap().contains("cellsync restore"));
        assert_eq!(
            (status.versions, tablet.found()),
            (before.versions.clone(), set((1..50).chain(101..120)))
        );

        site.call("POST", "restore", json!({"accept_loss": true})).await;
        assert!(tablet.sync().await.versions["r"] > before.versions["r"]);
        assert_eq!(site.feed("r").await, Vec::from_iter(100..120));
        assert_eq!(tablet.found(), set((0..51).chain(100..120)));
        assert_eq!(tablet.restart(|_, _| {}).found(), set((0..51).chain(100..120)));
    }
}

#[tokio::test(start_paused = true)]
async fn a_tablet_without_a_replica_sees_that_the_cloud_has_gone_back() {
    for was_moved in [false, true] {
        let mut site = Site::new("hold").await;
        site.insert("s", [500]).await;
        let mut tablet = site.tablet().await;
        tablet.add([100]);
        tablet.sync().await;
        let (backup, lost) = (site.store.fork(), site.store.clone());
        for number in 50..53 {
            site.insert("r", [number]).await;
        }
        tablet.sync().await;
        if was_moved {
            site.call("PUT", "devices/t", json!({"regions": ["s"]})).await;
            tablet.sync().await;
        } else {
            tablet =
                tablet.restart(|disk, _| disk.remove_dir_all(Path::new("/tablet/index")).unwrap());
        }

        site.go_back_to(backup).await;
        site.delete(&["t/100"]).await;
        for number in 60..65 {
            site.call("GET", "regions/r/records/r0", json!(null)).await;
            site.insert("r", [number]).await;
        }
        assert!(matches!(tablet.try_sync(MINUTE).await, Err(Error::Forked(_))), "{was_moved}");
        site.restore_after(lost).await;
        site.call("PUT", "devices/t", json!({"regions": ["r"]})).await;
        tablet.sync().await;
        let found = tablet.found();
        assert!(found.contains(&64) && !found.contains(&100), "{was_moved}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_full_disk_keeps_promoted_and_overwritten_captures_for_a_cloud_from_a_backup() {
    for mode in MODES {
        let mut site = Site::new(mode).await;
        let tablet = site.tablet().await;
        let backup = site.store.fork();
        tablet.add(100..103);
        tablet.sync().await;
        site.call("POST", "regions/r/promote", json!({"ids": ["t/100", "t/101"]})).await;
        site.upsert("r", [("t/101".into(), 201)]).await;
        tablet.sync().await;
        tablet.disk.set_capacity(Some(tablet.disk.used_bytes()));
        (0..10).for_each(|_| _ = tablet.engine.maintain());
        tablet.disk.set_capacity(None);

        site.go_back_to(backup).await;
        site.call("POST", "restore", json!({"accept_loss": true})).await;
        tablet.sync().await;
        assert_eq!(site.feed("r").await, [100, 101, 102], "{mode}");
        assert_eq!(tablet.found(), set((0..50).chain(100..103)), "{mode}");
    }
}

#[tokio::test(start_paused = true)]
async fn an_old_disk_revives_no_deleted_capture_after_a_restore() {
    for mode in MODES {
        let mut site = Site::new(mode).await;
        let tablet = site.tablet().await;
        tablet.sync().await;
        let (backup, lost) = (site.store.fork(), site.store.clone());
        tablet.add([100, 101]);
        let old = tablet.copy(2);
        let tablet = tablet.restart(|_, _| {});
        tablet.engine.delete(&["t/101"]).unwrap();
        tablet.sync().await;
        // It erases the add, and so has only the delete to send again.
        tablet.disk.set_capacity(Some(tablet.disk.used_bytes()));
        (0..10).for_each(|_| _ = tablet.engine.maintain());
        tablet.disk.set_capacity(None);
        site.go_back_to(backup).await;
        assert!(matches!(tablet.try_sync(MINUTE).await, Err(Error::Forked(_))), "{mode}");
        assert!(site.feed("r").await.is_empty(), "{mode}");

        site.restore_after(lost).await;
        old.sync().await;
        assert_eq!(old.found(), set((0..50).chain([100])), "{mode}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_capture_that_went_with_its_region_is_not_held_after_a_restore() {
    for is_rolled_back in [true, false] {
        let mut site = Site::new("hold").await;
        let tablet = site.tablet().await;
        tablet.sync().await;
        site.insert("s", [500]).await;
        let (backup, lost) = (site.store.fork(), site.store.clone());
        site.call("PUT", "regions/r", json!({"captures": "share"})).await;
        let version = site.insert("r", [50]).await;
        tablet.add([100]);
        if !is_rolled_back {
            // One version both deletes the key and uses it again.
            tablet.engine.delete(&["t/100"]).unwrap();
            tablet.add([100]);
        }
        tablet.sync().await;
        if is_rolled_back {
            site.call("POST", "regions/r/rollback", json!({"version": version})).await;
        }
        site.call("PUT", "devices/t", json!({"regions": ["s"]})).await;
        site.call("DELETE", "regions/r", json!({})).await;
        site.call("PUT", "regions/r", json!({})).await;
        site.call("PUT", "devices/t", json!({"regions": ["r"]})).await;
        tablet.sync().await;

        site.go_back_to(backup).await;
        site.restore_after(lost).await;
        site.insert("r", [51]).await;
        site.call("PUT", "regions/r", json!({"captures": "hold"})).await;
        tablet.sync().await;
        assert_eq!(tablet.found(), set([51]), "rolled back: {is_rolled_back}");
    }
}

/// After a restore, a download that was begun before it can name what its version doesn't have.
#[tokio::test(start_paused = true)]
async fn a_download_that_the_cloud_calls_invalid_gives_way_to_a_poll() {
    let site = Site::new("hold").await;
    let (tablet, mut polls) = (site.tablet().await, 0);
    let invalid = r#"{"error": {"code": "invalid", "message": "the version has no anchor 1"}}"#;
    tablet.link.intercept(move |request| {
        polls += u32::from(request.uri().path().ends_with("/poll"));
        let is_refused = polls == 1 && request.uri().path().ends_with("/fetch");
        if is_refused { Delivery::Answered(reply(400, &[], invalid)) } else { Delivery::Passes }
    });
    tablet.sync().await;
    assert_eq!(tablet.found(), set(0..50));
}

#[tokio::test(start_paused = true)]
async fn two_copies_of_a_folder_lose_and_double_nothing() {
    for mode in MODES {
        let site = Site::new(mode).await;
        let tablet = site.tablet().await;
        tablet.add(100..105);
        let copy = tablet.copy(1);
        tablet.add(105..110);
        tablet.try_add("both", 110).unwrap();
        tablet.sync().await;
        copy.add(111..115);
        copy.try_add("both", 115).unwrap();
        copy.sync().await;
        assert_eq!(site.feed("r").await, Vec::from_iter(100..116));
        assert!(
            copy.found().is_superset(&set((100..105).chain(111..116)))
                && !copy.found().contains(&110)
        );
    }
}

#[tokio::test(start_paused = true)]
async fn a_record_that_a_rollback_revives_stays_hidden_behind_a_held_capture_with_its_id() {
    let site = Site::new("hold").await;
    let tablet = site.tablet().await;
    let version = site.upsert("r", [("t/x".into(), 100)]).await;
    site.delete(&["t/x"]).await;
    tablet.sync().await;
    tablet.try_add("x", 101).unwrap();
    tablet.sync().await;
    site.delete(&["r0"]).await;
    tablet.sync().await;
    site.call("POST", "regions/r/rollback", serde_json::json!({"version": version})).await;
    tablet.sync().await;
    assert_eq!(tablet.found(), set((0..50).chain([101])));
}

#[tokio::test(start_paused = true)]
async fn a_step_that_is_cut_by_the_loss_of_the_store_takes_no_receipts_of_another_history() {
    for (repeats_number, names_target) in [(false, true), (false, false), (true, true)] {
        let mut site = Site::new("hold").await;
        let tablet = site.tablet().await;
        tablet.add(100..105);
        tablet.sync().await;
        let backup = site.store.fork();
        let deleted = site.delete(&["t/100", "r0"]).await;
        let is_fetch =
            |request: &axum::http::Request<Bytes>| request.uri().path().ends_with("/fetch");
        let cut = move |request: &mut _| {
            if is_fetch(request) { Delivery::Ignored } else { Delivery::Passes }
        };
        tablet.link.intercept(cut);
        tablet.try_sync(MINUTE).await.unwrap_err();

        let lost = site.store.clone();
        site.go_back_to(backup).await;
        if repeats_number {
            assert_eq!(site.insert("r", [60]).await, deleted);
            site.call("GET", "regions/r/records/r60", json!(null)).await;
        }
        site.restore_after(lost).await;
        // The link lasts for the receipts, and for no poll after them.
        tablet.link.intercept(move |request| {
            if !names_target {
                request.headers_mut().remove(TARGET_HEADER);
            }
            if is_fetch(request) { Delivery::Passes } else { Delivery::Ignored }
        });
        tablet.try_sync(MINUTE).await.unwrap_err();
        let version = tablet.engine.status().versions["r"];
        assert!(version < deleted || !tablet.found().contains(&100), "{repeats_number}");
        tablet.link.heal();
        tablet.sync().await;
        assert!(!tablet.found().contains(&100));
    }
}

#[tokio::test(start_paused = true)]
async fn shared_captures_that_are_sent_again_during_a_restored_step_are_not_taken_for_held() {
    let mut site = Site::new("share").await;
    site.call("PUT", "regions/r", json!({"keep_captures": 2})).await;
    let tablet = site.tablet().await;
    let backup = site.store.fork();
    tablet.add(100..110);
    tablet.sync().await;
    site.go_back_to(backup).await;
    site.call("POST", "restore", json!({"accept_loss": true})).await;

    // The step's downloads are slow, and no later poll is answered.
    let (link, mut polls) = (std::sync::Arc::downgrade(&tablet.link), 0);
    tablet.link.intercept(move |request| {
        let path = request.uri().path();
        link.upgrade().unwrap().pace.lock().1 =
            if path.ends_with("/fetch") { SECOND } else { SECOND / 100 };
        polls += usize::from(path.ends_with("/poll"));
        if path.ends_with("/poll") && polls > 1 { Delivery::Ignored } else { Delivery::Passes }
    });
    let tablet = tablet.restart(|_, _| {});
    tablet.run_in_background();
    tokio::time::sleep(MINUTE).await;
    assert_eq!(site.feed("r").await, Vec::from_iter(100..110));
    assert_eq!(tablet.found(), set((0..50).chain(100..110)));
}

#[tokio::test(start_paused = true)]
async fn shared_captures_that_return_and_are_sent_during_a_step_are_not_taken_for_held() {
    let site = Site::new("share").await;
    site.call("PUT", "regions/r", json!({"keep_captures": 2})).await;
    let tablet = site.tablet().await;
    tablet.sync().await;
    tablet.add(100..110);
    let segment = Path::new("/tablet/captures/r/00000001-000000000001.log");
    let tablet = tablet.restart(|disk, _| disk.rename(segment, Path::new("/away")).unwrap());
    tablet.add([110]);
    _ = tablet.try_sync(MINUTE).await;
    site.insert("r", [50]).await;

    // The next step's downloads are slow, and no later poll is answered.
    let (link, mut polls) = (std::sync::Arc::downgrade(&tablet.link), 0);
    tablet.link.intercept(move |request| {
        let is_poll = request.uri().path().ends_with("/poll");
        let is_quick = is_poll || request.uri().path().ends_with("/upload");
        link.upgrade().unwrap().pace.lock().1 = if is_quick { SECOND / 100 } else { SECOND };
        polls += usize::from(is_poll);
        if is_poll && polls > 1 { Delivery::Ignored } else { Delivery::Passes }
    });
    tablet.run_in_background();
    tokio::time::sleep(SECOND / 2).await;
    tablet.disk.rename(Path::new("/away"), segment).unwrap();
    _ = tablet.try_sync(20 * SECOND).await;
    assert_eq!(set(site.feed("r").await), set(100..111));
    tablet.finish_upkeep();
    assert_eq!(tablet.found(), set((0..51).chain(100..111)));
}
