//! Bundles that meet a tablet which already has a past.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use cellsync::{ErrorKind, Watcher};
use cellsync_host::{Disk, Fault};
use cellsync_protocol::{seal, sealed_len};
use cellsync_replica::{Bundle, BundleHead};
use serde_json::{Value, json};

use crate::link::{Delivery, reply};
use crate::site::*;

async fn bundle(site: &Site) -> Bundle {
    Bundle::open(site.fetch("GET", "regions/r/bundle", Value::Null).await).unwrap()
}

/// Has the tablet killed when it has installed one part of a bundle.
async fn seed_one_part(tablet: &Tablet, bundle: &Bundle) {
    let (disk, calls) = (tablet.disk.clone(), AtomicU32::new(0));
    let kill_after_one_part: Watcher = Arc::new(move |_| {
        if calls.fetch_add(1, Relaxed) == 1 {
            disk.inject(0, Fault::Kill);
        }
    });
    tablet.engine.seed_watched(bundle, Some(&kill_after_one_part)).await.unwrap_err();
}

/// A bundle as the earlier releases wrote it, with nothing of its past.
async fn bundle_without_provenance(site: &Site) -> Bundle {
    let bytes = site.fetch("GET", "regions/r/bundle", Value::Null).await;
    let head = seal(&BundleHead::of(&bytes).unwrap());
    Bundle::open([&head, &bytes[sealed_len(&bytes).unwrap()..]].concat().into()).unwrap()
}

fn remove_index(tablet: Tablet) -> Tablet {
    tablet.restart(|disk, _| disk.remove_dir_all(Path::new("/tablet/index")).unwrap())
}

#[tokio::test(start_paused = true)]
async fn a_disk_from_before_its_uploads_claims_no_bundle_that_has_one_of_its_ids() {
    let site = Site::new("hold").await;
    let tablet = site.tablet().await;
    tablet.add(100..102);
    let old = tablet.copy(1);
    tablet.sync().await;
    site.upsert("r", [("t/100".into(), 200)]).await;
    old.add([102]);

    old.engine.seed(&bundle(&site).await).await.unwrap();
    assert!(old.engine.status().versions.is_empty());
    assert!(old.found().is_superset(&set((0..50).chain([101, 102]))));
    old.sync().await;
    assert_eq!(old.found(), set((0..50).chain([200, 101, 102])));
}

#[tokio::test(start_paused = true)]
async fn an_older_bundle_brings_back_nothing_that_a_newer_one_deleted() {
    let site = Site::new("hold").await;
    let (tablet, older) = (site.tablet().await, bundle(&site).await);
    site.delete(&["r0"]).await;
    let newer = bundle(&site).await;
    tablet.add([100]);
    tablet.engine.seed(&newer).await.unwrap();

    let tablet = remove_index(tablet);
    tablet.engine.seed(&older).await.unwrap();
    assert_eq!(tablet.found(), set([100]));
    tablet.engine.seed(&newer).await.unwrap();
    assert_eq!(tablet.found(), set((1..50).chain([100])));
}

#[tokio::test(start_paused = true)]
async fn a_bundle_that_has_no_room_leaves_the_tablet_its_version() {
    let site = Site::new("hold").await;
    let tablet = site.tablet().await;
    let before = tablet.sync().await;
    tablet.finish_upkeep();
    site.insert("r", 50..900).await;
    tablet.disk.set_capacity(Some(tablet.disk.used_bytes() + 4096));

    let refusal = tablet.engine.seed(&bundle(&site).await).await.unwrap_err();
    assert_eq!(refusal.kind(), ErrorKind::DiskFull);
    let now = tablet.engine.status();
    for status in [now, tablet.restart(|_, _| {}).engine.status()] {
        assert_eq!((&status.versions, status.complete), (&before.versions, true));
    }
}

#[tokio::test(start_paused = true)]
async fn a_failed_write_at_a_first_upload_lets_no_bundle_show_a_deleted_capture() {
    for (fault, after) in
        [Fault::Error, Fault::SyncError].into_iter().flat_map(|f| [(f, 0), (f, 1)])
    {
        let site = Site::new("hold").await;
        let tablet = site.tablet().await;
        tablet.add([100]);
        tablet.disk.inject(after, fault);
        tokio::time::timeout(MINUTE, tablet.engine.upload_forever()).await.unwrap_err();
        assert_eq!(site.feed("r").await, [100]);
        site.delete(&["t/100"]).await;

        let tablet = tablet.restart(|disk, _| disk.lose_power());
        tablet.engine.seed(&bundle(&site).await).await.unwrap();
        assert!(tablet.engine.status().versions.is_empty(), "{fault:?} after {after} changes");
    }
}

#[tokio::test(start_paused = true)]
async fn a_bundles_record_never_gets_the_vector_of_the_capture_that_it_overwrote() {
    let site = Site::new("share").await;
    let tablet = site.tablet().await;
    tablet.add([100]);
    tablet.sync().await;
    let patch = json!({"patch": [{"id": "t/100", "payload": 150}]});
    site.call("POST", "regions/r/changes", patch).await;
    tablet.sync().await;
    let patched = tablet.engine.get("t/100").unwrap().unwrap();
    assert_eq!(patched.payload.as_deref(), Some("150"));
    assert_eq!(patched.vector, Some(vector(100, site.dim)));
    site.upsert("r", [("t/100".into(), 200)]).await;
    let bundle = bundle(&site).await;

    let tablet = remove_index(tablet);
    tablet.engine.seed(&bundle).await.unwrap();
    let record = tablet.engine.get("t/100").unwrap().unwrap();
    assert_eq!((record.payload.as_deref(), record.vector), (Some("200"), None));
}

#[tokio::test(start_paused = true)]
async fn a_disk_that_has_forgotten_its_uploads_names_no_version_that_deleted_one() {
    for mode in ["hold", "share"] {
        let site = Site::new(mode).await;
        let tablet = site.tablet().await;
        tablet.add(100..102);
        let old = tablet.copy(1);
        tablet.sync().await;
        site.delete(&["t/100"]).await;

        old.engine.seed(&bundle(&site).await).await.unwrap();
        assert!(old.engine.status().versions.is_empty(), "{mode}");
        old.sync().await;
        assert_eq!(old.found(), set((0..50).chain([101])));
    }
}

#[tokio::test(start_paused = true)]
async fn a_kill_at_any_point_of_seeding_leaves_one_of_the_two_versions() {
    let site = Site::new("hold").await;
    let original = site.tablet().await;
    let old = original.sync().await.versions["r"];
    original.add([100]);
    let (new, bundle) = (site.delete(&["r0"]).await, bundle(&site).await);
    for after in 0.. {
        let tablet = original.copy(after);
        tablet.disk.inject(after, Fault::Kill);
        _ = tablet.engine.seed(&bundle).await;
        let was_killed = tablet.disk.counters().faults > 0;
        let tablet = tablet.restart(|disk, _| disk.lose_power());
        let status = tablet.engine.status();
        assert!(status.complete, "after {after} changes");
        let first = if status.versions["r"] == old { 0 } else { 1 };
        assert_eq!(tablet.found(), set((first..50).chain([100])));
        if !was_killed {
            return assert_eq!(status.versions["r"], new);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_bundle_from_a_copy_of_the_store_brings_back_nothing_that_the_tablet_has_seen_deleted() {
    for (is_restored, keeps_index) in [(true, true), (true, false), (false, true), (false, false)] {
        let mut site = Site::new("hold").await;
        let (tablet, copy) = (site.tablet().await, site.store.fork());
        site.delete(&["r0"]).await;
        let (before, live) = (tablet.sync().await, site.store.fork());

        site.go_back_to(copy).await;
        if is_restored {
            site.call("POST", "restore", json!({"accept_loss": true})).await;
        }
        for number in 50..53 {
            site.insert("r", [number]).await;
        }
        let bundle = bundle(&site).await;
        let tablet = tablet.restart(|disk, _| {
            if !keeps_index {
                disk.remove_dir_all(Path::new("/tablet/index")).unwrap();
            }
        });
        assert!(matches!(tablet.engine.seed(&bundle).await, Err(cellsync::Error::Mismatch(_))));
        assert!(!tablet.found().contains(&0));
        site.go_back_to(live).await;
        assert_eq!(tablet.sync().await.versions, before.versions);
    }
}

#[tokio::test(start_paused = true)]
async fn a_bundle_needs_no_network_and_gives_a_version_only_to_a_tablet_that_has_sent_nothing() {
    let site = Site::with_dim("hold", 64).await;
    site.insert("r", 50..500).await;
    let tablet = site.tablet().await;
    tablet.add(1000..1003);
    let (online, earlier) = (tablet.copy(1), bundle(&site).await);
    let first_download = online.sync().await.received_bytes;
    site.delete(&["t/1000"]).await;
    let (version, bundle) = (earlier.step().target.version, bundle(&site).await);

    tablet.link.intercept(|_| Delivery::Ignored);
    tablet.engine.seed(&earlier).await.unwrap();
    let tablet = tablet.restart(|disk, _| disk.lose_power());
    tablet.engine.seed(&earlier).await.unwrap();
    // It can't know that its copy has sent the captures, but this bundle does.
    tablet.engine.seed(&bundle).await.unwrap();
    let status = tablet.engine.status();
    assert_eq!((status.versions["r"], status.complete, status.count), (version, true, 503));
    // This one knows that it has sent captures, and the bundle can't say what became of them.
    let online = remove_index(online);
    online.engine.seed(&bundle).await.unwrap();
    assert!(online.engine.status().versions.is_empty() && online.found().is_superset(&set(0..500)));

    tablet.link.heal();
    site.insert("r", [500]).await;
    for tablet in [tablet, online] {
        assert!(tablet.sync().await.received_bytes < first_download / 10);
        assert_eq!(tablet.found(), set((0..501).chain(1001..1003)));
    }
    let stranger = Site::new("hold").await.tablet().await;
    assert_eq!(stranger.engine.seed(&bundle).await.unwrap_err().kind(), ErrorKind::Invalid);
}

#[tokio::test(start_paused = true)]
async fn an_earlier_releases_bundle_of_a_restore_drill_is_refused_too() {
    for keeps_index in [true, false] {
        let mut site = Site::new("hold").await;
        let (tablet, drill) = (site.tablet().await, site.store.fork());
        site.delete(&["r0"]).await;
        tablet.sync().await;
        site.insert("r", [50]).await;
        let live = bundle_without_provenance(&site).await;
        site.go_back_to(drill).await;
        site.call("POST", "restore", json!({"accept_loss": true})).await;

        let tablet = if keeps_index { tablet } else { remove_index(tablet) };
        let outcome = tablet.engine.seed(&bundle_without_provenance(&site).await).await;
        assert!(matches!(outcome, Err(cellsync::Error::Mismatch(_))));
        tablet.engine.seed(&live).await.unwrap();
        assert_eq!(tablet.found(), set(1..51));
    }
}

#[tokio::test(start_paused = true)]
async fn a_bundle_that_had_no_room_keeps_no_delete_from_a_full_disk() {
    for restarts in [false, true] {
        let site = Site::new("hold").await;
        let tablet = site.tablet().await.restart(|_, options| options.tuning = Default::default());
        tablet.sync().await;
        tablet.finish_upkeep();
        site.delete(&["r0"]).await;
        let bundle = bundle(&site).await;
        tablet.disk.set_capacity(Some(tablet.disk.used_bytes() + 4096));
        assert_eq!(tablet.engine.seed(&bundle).await.unwrap_err().kind(), ErrorKind::DiskFull);

        let tablet = if restarts { tablet.restart(|_, _| {}) } else { tablet };
        tablet.sync().await;
        assert_eq!(tablet.found(), set(1..50));
    }
}

#[tokio::test(start_paused = true)]
async fn seeding_that_was_killed_keeps_no_delete_from_a_disk_that_has_filled_up_since() {
    let site = Site::new("hold").await;
    let original = site.tablet().await.restart(|_, options| options.tuning = Default::default());
    original.sync().await;
    original.finish_upkeep();
    site.delete(&["r0"]).await;
    let bundle = bundle(&site).await;
    for after in 0.. {
        let tablet = original.copy(after);
        tablet.disk.inject(after, Fault::Kill);
        _ = tablet.engine.seed(&bundle).await;
        if tablet.disk.counters().faults == 0 {
            break;
        }
        let tablet = tablet.restart(|disk, _| disk.set_capacity(Some(disk.used_bytes())));
        tablet.sync().await;
        assert_eq!(tablet.found(), set(1..50), "after {after} changes");
    }
}

#[tokio::test(start_paused = true)]
async fn a_bundle_that_is_too_old_to_be_searched_replaces_no_newer_records() {
    let site = Site::new("hold").await;
    let (tablet, old) = (site.tablet().await, bundle(&site).await);
    site.delete(&["r0"]).await;
    tablet.sync().await;
    // Its first download is large enough to be searched part by part.
    site.insert_large(50..5000).await;
    let tablet = remove_index(tablet);
    tablet.link.throttle();
    tablet.try_sync(12 * MINUTE).await.unwrap_err();
    let count = tablet.engine.status().count;
    assert!(count > 0);
    tablet.engine.seed(&old).await.unwrap();
    assert_eq!(tablet.engine.status().count, count);
}

#[tokio::test(start_paused = true)]
async fn part_of_an_old_bundle_is_not_searched_as_the_download_that_follows_it() {
    let site = Site::new("hold").await;
    site.insert_large(50..5000).await;
    let (tablet, old) = (site.tablet().await, bundle(&site).await);
    let ids = Vec::from_iter((0..5000).map(|number| format!("r{number}")));
    site.call("POST", "regions/r/changes", json!({"delete": ids})).await;
    site.insert("r", [5000]).await;
    tablet.sync().await;

    let tablet = remove_index(tablet);
    seed_one_part(&tablet, &old).await;
    let (tablet, mut has_refused) = (tablet.restart(|_, _| {}), false);
    tablet.link.intercept(move |request| match request.uri().path().ends_with("/poll") {
        true => Delivery::Passes,
        false if std::mem::replace(&mut has_refused, true) => Delivery::Ignored,
        false => Delivery::Answered(reply(410, &[], "")),
    });
    tablet.try_sync(MINUTE).await.unwrap_err();
    assert_eq!(tablet.restart(|_, _| {}).engine.status().count, 0);
}

#[tokio::test(start_paused = true)]
async fn reading_receipts_again_takes_no_tablet_back_to_the_version_of_an_old_bundle() {
    let site = Site::new("hold").await;
    site.insert_large(50..5000).await;
    let (tablet, old) = (site.tablet().await, bundle(&site).await);
    let ids = Vec::from_iter((1..5000).map(|number| format!("r{number}")));
    site.call("POST", "regions/r/changes", json!({"delete": ids})).await;
    tablet.sync().await;

    let tablet = remove_index(tablet);
    seed_one_part(&tablet, &old).await;
    let tablet = tablet.restart(|_, _| {});
    // A tablet reads all its receipts again in a new history.
    site.call("POST", "restore", json!({"accept_loss": true})).await;
    // It hears of that history, and then fetches the rest of the bundle's version.
    for routes in [&["/upload"][..], &["/upload", "/fetch"]] {
        tablet.link.intercept(move |request| {
            let passes = routes.iter().any(|route| request.uri().path().ends_with(route));
            if passes { Delivery::Passes } else { Delivery::Ignored }
        });
        tablet.try_sync(MINUTE).await.unwrap_err();
        let status = tablet.engine.status();
        assert_eq!(status.count, 0, "deleted records are back at {:?}", status.versions);
    }
    tablet.link.heal();
    tablet.sync().await;
    assert_eq!(tablet.found(), set([0]));
}

#[tokio::test(start_paused = true)]
async fn a_bundle_shows_that_a_forgetful_disk_needs_receipts_however_its_capture_ended() {
    for (mode, end) in ["hold", "share"].into_iter().flat_map(|m| (0..4).map(move |end| (m, end))) {
        let site = Site::new(mode).await;
        let (tablet, version) = (site.tablet().await, site.insert("r", [50]).await);
        tablet.add([100]);
        let old = tablet.copy(1);
        tablet.sync().await;
        match end {
            0 => tablet.engine.delete(&["t/100"]).unwrap(),
            1 => _ = site.call("POST", "regions/r/rollback", json!({"version": version})).await,
            2 => _ = site.upsert("r", [("t/100".into(), 200)]).await,
            _ => {
                site.delete(&["t/100"]).await;
                site.keep_up_for(70 * DAY).await;
            }
        }
        tablet.sync().await;
        old.engine.seed(&bundle(&site).await).await.unwrap();
        // A rollback leaves a held capture as it is, so that one has no receipt.
        let is_untouched = (mode, end) == ("hold", 1);
        assert_eq!(old.engine.status().versions.is_empty(), !is_untouched, "{mode} {end}");
        assert!(!is_untouched || old.found().contains(&100));
    }
}

#[tokio::test(start_paused = true)]
async fn a_restore_of_the_live_store_takes_a_tablet_back_from_a_drill_with_its_captures() {
    let mut site = Site::new("hold").await;
    let (tablet, drill) = (site.tablet().await, site.store.fork());
    site.delete(&["r0"]).await;
    tablet.sync().await;
    let live = site.store.fork();
    site.go_back_to(drill).await;
    site.call("POST", "restore", json!({"accept_loss": true})).await;
    tablet.add([100]);
    tablet.sync().await;

    site.go_back_to(live).await;
    assert!(matches!(tablet.try_sync(MINUTE).await, Err(cellsync::Error::Forked(_))));
    site.call("POST", "restore", json!({"accept_loss": true})).await;
    tablet.sync().await;
    assert_eq!((tablet.found(), site.feed("r").await), (set((1..50).chain([100])), vec![100]));
}

/// The older store sees just what the live one does after a drill, and here must not take the tablet.
#[tokio::test(start_paused = true)]
async fn a_lost_store_that_comes_back_revives_nothing_that_was_deleted_since_its_restore() {
    let mut site = Site::new("hold").await;
    let (tablet, backup) = (site.tablet().await, site.store.fork());
    site.delete(&["r0"]).await;
    tablet.sync().await;
    let lost = site.store.fork();
    site.go_back_to(backup).await;
    site.call("POST", "restore", json!({"accept_loss": true})).await;
    site.delete(&["r0", "r1"]).await;
    tablet.sync().await;

    site.go_back_to(lost).await;
    assert!(matches!(tablet.try_sync(MINUTE).await, Err(cellsync::Error::Forked(_))));
    assert_eq!(tablet.found(), set(2..50));
}

#[tokio::test(start_paused = true)]
async fn a_tablet_that_has_met_the_node_of_a_restore_drill_follows_the_live_cloud_again() {
    let mut site = Site::new("hold").await;
    let (tablet, drill) = (site.tablet().await, site.store.fork());
    // A node makes a drill only on what `backup` has marked as a copy.
    object_store::ObjectStoreExt::put(&drill, &"unrestored-backup".into(), "".into())
        .await
        .unwrap();
    site.delete(&["r0"]).await;
    tablet.sync().await;
    let live = site.store.fork();
    site.go_back_to(drill).await;
    site.call("POST", "restore", json!({"accept_loss": true, "drill": true})).await;
    tablet.try_sync(MINUTE).await.unwrap_err();

    site.go_back_to(live).await;
    tablet.sync().await;
    assert_eq!(tablet.found(), set(1..50));
}
