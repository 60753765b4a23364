//! Tablets whose token is revoked, with or without an order to wipe.

use std::path::Path;

use cellsync::{Bundle, Engine, ErrorKind, Options, SyncOptions};
use cellsync_host::{Disk, Fault, Host};
use serde_json::Value;

use crate::link::{Delivery, reply};
use crate::site::*;

/// A tablet with 50 records, 20 confirmed captures and 3 pending ones.
async fn in_use(site: &Site) -> Tablet {
    let tablet = site.tablet().await;
    tablet.add(7_000_100..7_000_120);
    tablet.sync().await;
    tablet.add(7_000_200..7_000_203);
    tablet.finish_upkeep();
    tablet
}

fn has_bytes(tablet: &Tablet, text: &str) -> bool {
    tablet.disk.files().into_iter().any(|(path, size)| {
        let bytes = tablet.disk.open(&path).unwrap().map(0..size).unwrap();
        bytes.windows(text.len()).any(|window| window == text.as_bytes())
    })
}

fn assert_wiped(tablet: &Tablet, story: &str) {
    let status = tablet.engine.status();
    assert!(status.revoked && status.wiped && status.versions.is_empty(), "{story}: {status:?}");
    assert_eq!((tablet.found(), status.pending), (set(7_000_200..7_000_203), 3), "{story}");
    assert!(has_bytes(tablet, "7000200") && !has_bytes(tablet, "70001"), "{story}");
    assert!(!has_bytes(tablet, "r49"), "{story}");
}

#[tokio::test(start_paused = true)]
async fn the_sync_that_wipes_a_tablet_says_so_though_its_uploads_are_refused_too() {
    let site = Site::new("hold").await;
    let tablet = in_use(&site).await;
    site.call("DELETE", "devices/t?wipe=true", Value::Null).await;
    for _ in 0..2 {
        let error = tablet.try_sync(MINUTE).await.unwrap_err().to_string();
        assert!(error.contains("has been wiped"), "{error}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_wipe_leaves_only_unconfirmed_captures_which_a_new_token_delivers() {
    for mode in ["hold", "share"] {
        let site = Site::new(mode).await;
        let tablet = in_use(&site).await;
        assert!(has_bytes(&tablet, "70001") && has_bytes(&tablet, "r49"));
        let bundle =
            Bundle::open(site.fetch("GET", "regions/r/bundle", Value::Null).await).unwrap();
        site.call("DELETE", "devices/t?wipe=true", Value::Null).await;
        assert_eq!(tablet.try_sync(MINUTE).await.unwrap_err().kind(), ErrorKind::Cloud);
        assert_wiped(&tablet, mode);

        let tablet = tablet.restart(|disk, _| disk.lose_power());
        tablet.engine.seed(&bundle).await.unwrap();
        assert_wiped(&tablet, mode);

        let token = site.token("t", &["r"]).await;
        let tablet = tablet.restart(|_, options| options.token = Some(token));
        let status = tablet.sync().await;
        assert!(!status.revoked && !status.wiped);
        assert_eq!(
            site.feed("r").await,
            Vec::from_iter((7_000_100..7_000_120).chain(7_000_200..7_000_203))
        );
        assert_eq!(tablet.found().len(), if mode == "hold" { 53 } else { 73 });
    }
}

#[tokio::test(start_paused = true)]
async fn a_fault_at_any_point_of_a_wipe_leaves_it_undone_or_done() {
    let site = Site::new("hold").await;
    let original = in_use(&site).await;
    let everything = original.found();
    site.call("DELETE", "devices/t?wipe=true", Value::Null).await;
    for fault in [Fault::PowerLoss, Fault::Kill, Fault::Error, Fault::SyncError] {
        for after in 0.. {
            let (tablet, story) =
                (original.copy(after), format!("{fault:?} after {after} changes"));
            tablet.disk.inject(after, fault);
            tablet.try_sync(MINUTE).await.unwrap_err();
            if tablet.disk.counters().faults == 0 {
                break;
            }
            let tablet = tablet.restart(|disk, _| disk.lose_power());
            if tablet.found() == everything {
                tablet.try_sync(MINUTE).await.unwrap_err();
            }
            assert_wiped(&tablet, &story);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn unconfirmed_captures_are_searched_wherever_a_wipe_stops() {
    let site = Site::new("hold").await;
    let original = in_use(&site).await;
    // Enough of them to be in the index, which a wipe replaces.
    original.add(7_000_203..7_000_210);
    original.finish_upkeep();
    let unconfirmed = set(7_000_200..7_000_210);
    site.call("DELETE", "devices/t?wipe=true", Value::Null).await;
    for after in 0.. {
        let tablet = original.copy(after);
        // The disk takes no call from then on, so the last view stays as a search would have met it.
        tablet.disk.inject(after, Fault::Kill);
        tablet.try_sync(MINUTE).await.unwrap_err();
        assert!(tablet.found().is_superset(&unconfirmed), "after {after} changes");
        let status = tablet.engine.status();
        assert!(!status.complete || status.versions.contains_key("r"), "after {after} changes");
        if tablet.disk.counters().faults == 0 {
            return assert_eq!(tablet.found(), unconfirmed);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_wipe_ends_though_all_that_a_segment_keeps_is_damaged() {
    let site = Site::new("hold").await;
    let tablet = site.tablet().await;
    tablet.add([7_000_100]);
    tablet.sync().await;
    tablet.add([7_000_200]);
    let mut files = tablet.disk.files().into_iter();
    let (log, size) = files.find(|(path, _)| path.extension() == Some("log".as_ref())).unwrap();
    tablet.disk.flip_bit(&log, 8 * (size - 20)).unwrap();
    site.call("DELETE", "devices/t?wipe=true", Value::Null).await;
    // This would end a loop that never does.
    tablet.disk.inject(10_000, Fault::Kill);
    tablet.try_sync(MINUTE).await.unwrap_err();
    assert!(tablet.engine.status().wiped && !has_bytes(&tablet, "70001"));
    assert_eq!(tablet.disk.counters().faults, 0);
}

#[tokio::test(start_paused = true)]
async fn a_full_disk_does_not_stop_a_wipe() {
    let site = Site::new("hold").await;
    let tablet = in_use(&site).await;
    tablet.disk.remove_file(Path::new("/tablet/reserve")).unwrap();
    tablet.disk.set_capacity(Some(tablet.disk.used_bytes()));
    site.call("DELETE", "devices/t?wipe=true", Value::Null).await;
    tablet.try_sync(MINUTE).await.unwrap_err();
    assert_wiped(&tablet, "on a full disk");
}

#[tokio::test(start_paused = true)]
async fn no_bare_refusal_erases_anything_and_the_status_remembers_it() {
    let site = Site::new("hold").await;
    let tablet = in_use(&site).await;
    let (everything, last_sync_ms) = (tablet.found(), tablet.engine.status().last_sync_ms);
    assert!(last_sync_ms.is_some());

    tablet.link.intercept(|_| Delivery::Answered(reply(401, &[], "<html>wipe</html>")));
    tablet.try_sync(MINUTE).await.unwrap_err();
    assert!(!tablet.engine.status().revoked);

    tablet.link.heal();
    site.call("DELETE", "devices/t", Value::Null).await;
    assert_eq!(tablet.try_sync(MINUTE).await.unwrap_err().kind(), ErrorKind::Cloud);
    let tablet = tablet.restart(|disk, _| disk.lose_power());
    let status = tablet.engine.status();
    assert_eq!((status.revoked, status.wiped, status.last_sync_ms), (true, false, last_sync_ms));
    assert_eq!(tablet.found(), everything);
}

/// A tablet in use, in the middle of a download of a quarter of an hour.
async fn in_mid_download(site: &Site) -> Tablet {
    let tablet = site.tablet().await;
    tablet.sync().await;
    tablet.finish_upkeep();
    site.insert("r", 50..6000).await;
    tablet.link.pace.lock().0 = SECOND / 1000;
    tablet.try_sync(MINUTE).await.unwrap_err();
    tablet
}

#[tokio::test(start_paused = true)]
async fn a_wipe_arrives_though_a_download_has_no_room_to_go_on() {
    for restarts in [false, true] {
        let site = Site::with_dim("hold", 128).await;
        let tablet = in_mid_download(&site).await;
        let tablet = if restarts { tablet.restart(|_, _| {}) } else { tablet };
        tablet.disk.set_capacity(Some(tablet.disk.used_bytes()));
        tablet.try_sync(MINUTE).await.unwrap_err();

        site.call("DELETE", "devices/t?wipe=true", Value::Null).await;
        tablet.try_sync(10 * SECOND).await.unwrap_err();
        assert!(tablet.engine.status().wiped && tablet.found().is_empty());
    }
}

#[tokio::test(start_paused = true)]
async fn a_wipe_does_not_wait_for_the_end_of_a_long_download() {
    let site = Site::with_dim("hold", 128).await;
    let tablet = in_mid_download(&site).await;
    tablet.run_in_background();
    tokio::time::sleep(MINUTE).await;
    site.call("DELETE", "devices/t?wipe=true", Value::Null).await;
    tokio::time::sleep(MINUTE).await;
    assert!(tablet.engine.status().wiped && tablet.found().is_empty());
}

#[tokio::test(start_paused = true)]
async fn a_wipe_arrives_though_no_download_ever_gets_through() {
    let refusals: [fn() -> Delivery; 2] = [
        || Delivery::RequestCut(0),
        || Delivery::Answered(reply(503, &[("retry-after", "2")], "")),
    ];
    for refuse in refusals {
        let site = Site::with_dim("hold", 128).await;
        let tablet = in_mid_download(&site).await;
        tablet.link.intercept(move |request| {
            if request.uri().path().ends_with("/poll") { Delivery::Passes } else { refuse() }
        });
        site.call("DELETE", "devices/t?wipe=true", Value::Null).await;
        tablet.try_sync(MINUTE).await.unwrap_err();
        assert!(tablet.engine.status().wiped && tablet.found().is_empty());
    }
}

#[tokio::test(start_paused = true)]
async fn a_reassignment_reaches_a_tablet_whose_syncs_all_end_on_their_budget() {
    let site = Site::with_dim("hold", 128).await;
    site.insert("s", [500]).await;
    let mut tablet = in_mid_download(&site).await;
    site.call("PUT", "devices/t", serde_json::json!({"regions": ["r", "s"]})).await;
    tablet = tablet.restart(|_, _| {});
    let options = SyncOptions { max_bytes: Some(5000), ..SyncOptions::default() };
    tablet.engine.sync(options).await.unwrap_err();
    assert_eq!(tablet.engine.status().regions, ["r", "s"]);
}

#[tokio::test(start_paused = true)]
async fn a_wiped_tablet_says_so_wherever_a_repeated_order_stops() {
    let site = Site::new("hold").await;
    let original = in_use(&site).await;
    site.call("DELETE", "devices/t?wipe=true", Value::Null).await;
    original.try_sync(MINUTE).await.unwrap_err();
    for after in 0.. {
        let tablet = original.copy(after);
        // The disk takes no call from then on, so the status stays as an app would have met it.
        tablet.disk.inject(after, Fault::Kill);
        tablet.try_sync(MINUTE).await.unwrap_err();
        assert!(tablet.engine.status().wiped, "after {after} changes");
        if tablet.disk.counters().faults == 0 {
            break;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_wipe_erases_the_records_of_a_region_that_a_restored_folder_has_forgotten() {
    let site = Site::new("hold").await;
    let tablet = in_use(&site).await;
    site.call("PUT", "regions/s", serde_json::json!({})).await;
    let token = site.token("t", &["s"]).await;
    let tablet = tablet.restart(|disk, options| {
        disk.remove_dir_all(Path::new("/tablet/captures/r")).unwrap();
        options.token = Some(token);
    });
    site.call("DELETE", "devices/t?wipe=true", Value::Null).await;
    tablet.try_sync(MINUTE).await.unwrap_err();
    assert!(tablet.engine.status().wiped);
    assert!(!has_bytes(&tablet, "r49") && !has_bytes(&tablet, "70001"));
}

#[tokio::test(start_paused = true)]
async fn a_wiped_tablet_takes_a_bundle_with_its_new_token_wherever_that_is_killed() {
    let site = Site::new("hold").await;
    let original = site.tablet().await;
    original.sync().await;
    site.call("DELETE", "devices/t?wipe=true", Value::Null).await;
    original.try_sync(MINUTE).await.unwrap_err();
    let bundle = Bundle::open(site.fetch("GET", "regions/r/bundle", Value::Null).await).unwrap();
    let options = Options { token: Some(site.token("t", &["r"]).await), ..original.options };
    for after in 0.. {
        let disk = original.disk.copy(after);
        disk.inject(after, Fault::Kill);
        let (host, link) = (Host::simulated(disk.clone(), after), original.link.clone());
        if let Ok(engine) = Engine::open(host, link.clone(), Path::new("/tablet"), &options) {
            _ = engine.seed(&bundle).await;
        }
        let was_killed = disk.counters().faults > 0;
        disk.restart();
        let tablet = Tablet::on(disk, link, options.clone());
        tablet.engine.seed(&bundle).await.unwrap();
        let status = tablet.engine.status();
        assert!(status.complete && !status.wiped && !status.revoked, "after {after} changes");
        if !was_killed {
            break;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_wipe_reaches_every_region_in_the_middle_of_any_download_on_a_crawling_link() {
    for (is_first, is_manual) in [(true, true), (true, false), (false, true), (false, false)] {
        let site = Site::with_dim("hold", 128).await;
        site.insert("s", 500..520).await;
        let tablet = site.tablet_of(&["s", "r"]).await;
        if !is_first {
            tablet.sync().await;
        }
        site.insert("r", 1000..3000).await;
        *tablet.link.pace.lock() = (SECOND / 500, 2 * SECOND);
        if !is_manual {
            tablet.run_in_background();
        }
        let wipe = async {
            tokio::time::sleep(100 * SECOND).await;
            site.call("DELETE", "devices/t?wipe=true", Value::Null).await;
            tokio::time::sleep(45 * SECOND).await;
            assert!(tablet.engine.status().wiped && tablet.found().is_empty());
        };
        tokio::join!(wipe, async { is_manual && tablet.try_sync(DAY).await.is_ok() });
        assert!(!has_bytes(&tablet, "r10") && !has_bytes(&tablet, "r50"));
    }
}

#[tokio::test(start_paused = true)]
async fn a_wipe_ends_on_a_full_disk_with_no_reserve_whatever_the_journal_has_to_note() {
    for is_moving in [false, true] {
        let site = Site::new("hold").await;
        site.insert("s", 500..520).await;
        let tablet = in_use(&site).await;
        if is_moving {
            site.call("PUT", "devices/t", serde_json::json!({"regions": ["s"]})).await;
        }
        tablet.link.intercept(|request| match request.uri().path().ends_with("/poll") {
            true => Delivery::Passes,
            false => Delivery::Ignored,
        });
        let tablet = tablet.restart(|disk, _| {
            let files = disk.files().into_iter().map(|(path, _)| path);
            let reserves = files.filter(|path| path.ends_with("reserve"));
            reserves.for_each(|path| disk.remove_file(&path).unwrap());
            disk.need_room_for_names();
            disk.set_capacity(Some(disk.used_bytes() - 1));
        });
        _ = tablet.try_sync(MINUTE).await;
        site.call("DELETE", "devices/t?wipe=true", Value::Null).await;
        tablet.try_sync(MINUTE).await.unwrap_err();
        assert_wiped(&tablet, &format!("moving: {is_moving}"));
    }
}

#[tokio::test(start_paused = true)]
async fn a_wipe_frees_the_room_that_its_journal_needs() {
    let site = Site::new("hold").await;
    let tablet = in_use(&site).await.restart(|disk, _| {
        let files = disk.files().into_iter().map(|(path, _)| path);
        let lost = files.filter(|path| path.ends_with("reserve") || path.ends_with("@journal.b"));
        lost.for_each(|path| disk.remove_file(&path).unwrap());
        disk.set_capacity(Some(disk.used_bytes()));
    });
    site.call("DELETE", "devices/t?wipe=true", Value::Null).await;
    tablet.try_sync(MINUTE).await.unwrap_err();
    assert!(!has_bytes(&tablet, "r49") && !tablet.found().contains(&49));
}
