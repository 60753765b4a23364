//! Seeding a device that is open, beside its syncs.

use std::path::Path;
use std::process;
use std::sync::Arc;

use cellsync::{CancellationToken, Engine, Error, Status, SyncOptions, Watcher};
use cellsync_host::{Disk, Host, MemoryDisk, RealDisk};
use serde_json::json;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};

use crate::site::{MINUTE, SECOND, Site, Tablet, set};

const FILE: &str = "/stick/bundle";

async fn stick_with(site: &Site, region: &str) -> Arc<MemoryDisk> {
    let bundle = site.fetch("GET", &format!("regions/{region}/bundle"), json!(null)).await;
    let stick = MemoryDisk::new(0);
    stick.create_dir_all(Path::new("/stick")).unwrap();
    stick.create(Path::new(FILE)).unwrap().write_at(0, &bundle).unwrap();
    stick
}

async fn seed(tablet: &Tablet, stick: &Arc<MemoryDisk>) -> cellsync::Result<Status> {
    tablet.engine.seed_in_turn(stick.clone(), FILE.into(), SyncOptions::default()).await
}

async fn bytes_of_a_sync(tablet: &Tablet) -> u64 {
    let before = tablet.engine.status().received_bytes;
    tablet.sync().await.received_bytes - before
}

/// A tablet of `r`, and a bundle of `b`, which takes 200 KB to download.
async fn tablet_and_other_bundle() -> (Site, Tablet, Arc<MemoryDisk>) {
    let site = Site::with_dim("hold", 384).await;
    site.insert("b", 1000..1600).await;
    let (tablet, stick) = (site.tablet().await, stick_with(&site, "b").await);
    tablet.sync().await;
    (site, tablet, stick)
}

#[tokio::test(start_paused = true)]
async fn a_seeding_takes_over_from_a_download_under_way() {
    let site = Site::with_dim("share", 384).await;
    site.insert("b", 1000..1600).await;
    let (tablet, stick) = (site.tablet_of(&["b"]).await, stick_with(&site, "b").await);
    site.insert("b", [1600]).await;
    tablet.link.throttle();
    tablet.run_in_background();
    sleep(3 * SECOND).await;
    assert!(!tablet.engine.status().complete);

    let began = Instant::now();
    assert!(seed(&tablet, &stick).await.unwrap().complete);
    assert!(began.elapsed() < SECOND, "it has waited for the download");
    tablet.add([7]);
    sleep(MINUTE).await;
    assert_eq!(tablet.found(), set((1000..=1600).chain([7])));
    assert_eq!(site.feed("b").await, [7]);
    assert!(tablet.engine.status().received_bytes < 100_000);
}

#[tokio::test(start_paused = true)]
async fn a_seeding_asks_whether_the_tablet_has_moved() {
    let (site, tablet, stick) = tablet_and_other_bundle().await;
    assert!(matches!(seed(&tablet, &stick).await, Err(Error::Mismatch(_))));
    site.call("PUT", "devices/t", json!({"regions": ["b"]})).await;
    assert_eq!(seed(&tablet, &stick).await.unwrap().regions, ["b"]);
    assert!(bytes_of_a_sync(&tablet).await < 5000);
    assert_eq!(tablet.found(), set(1000..1600));
}

#[tokio::test(start_paused = true)]
async fn a_bundle_that_was_named_before_the_move_is_installed_when_a_sync_hears_of_it() {
    let (site, tablet, stick) = tablet_and_other_bundle().await;
    tokio::spawn(tablet.engine.seed_after_move(stick, FILE.into()).unwrap());
    site.call("PUT", "devices/t", json!({"regions": ["b"]})).await;
    tablet.link.throttle();
    assert!(bytes_of_a_sync(&tablet).await < 5000);
    assert_eq!(tablet.found(), set(1000..1600));
}

#[tokio::test(start_paused = true)]
async fn a_seeding_obeys_a_wipe_and_a_wiped_tablet_takes_no_bundle() {
    let (site, tablet, other) = tablet_and_other_bundle().await;
    site.insert("r", 0..10).await;
    let own = stick_with(&site, "r").await;
    site.call("DELETE", "devices/t?wipe=true", json!({})).await;
    for stick in [other, own] {
        assert!(matches!(seed(&tablet, &stick).await, Err(Error::Unauthorized(_))));
        assert!(tablet.engine.status().wiped && tablet.found().is_empty());
    }
}

/// A tablet whose seeding has a thread of its own, and a bundle of its region.
async fn tablet_with_threads() -> (Site, Engine, Arc<MemoryDisk>) {
    let site = Site::new("share").await;
    let (Tablet { link, options, .. }, stick) = (site.tablet().await, stick_with(&site, "r").await);
    let host = Host { threads: true, ..Host::simulated(MemoryDisk::new(2), 2) };
    (site, Engine::open(host, link, Path::new("/tablet"), &options).unwrap(), stick)
}

/// Options that tell of a seeding's beginning, and hold it up there until `may_go_on`.
fn held_until(may_go_on: impl Fn() -> bool + Send + Sync + 'static) -> (SyncOptions, Arc<Notify>) {
    let begun = Arc::new(Notify::new());
    let (tell, given_up) = (begun.clone(), Instant::now() + MINUTE);
    let watcher: Watcher = Arc::new(move |_| {
        tell.notify_one();
        while !may_go_on() && Instant::now() < given_up {
            std::hint::spin_loop();
        }
    });
    (SyncOptions { watcher: Some(watcher), ..SyncOptions::default() }, begun)
}

#[tokio::test]
async fn a_wipe_stops_a_seeding_that_keeps_a_sync_waiting() {
    let (site, engine, stick) = tablet_with_threads().await;
    site.call("DELETE", "devices/t?wipe=true", json!({})).await;
    let seeding = engine.clone();
    let (options, begun) = held_until(move || seeding.status().revoked);
    let sync = async {
        begun.notified().await;
        engine.sync(SyncOptions::within(2 * MINUTE)).await
    };
    let (seeded, _) = tokio::join!(engine.seed_in_turn(stick, FILE.into(), options), sync);
    assert!(matches!(seeded, Err(Error::Unauthorized(_))), "{seeded:?}");
    assert!(engine.status().wiped && engine.status().count == 0);
}

#[tokio::test]
async fn dropping_a_seeding_stops_it_and_the_next_finishes() {
    let (_site, engine, stick) = tablet_with_threads().await;
    let dropped = CancellationToken::new();
    let told = dropped.clone();
    let (options, begun) = held_until(move || told.is_cancelled());
    tokio::select! {
        _ = engine.seed_in_turn(stick.clone(), FILE.into(), options) => panic!("it is held up"),
        () = begun.notified() => {}
    }
    dropped.cancel();
    // A bundle that has been installed is skipped, and its watcher hears nothing.
    let (options, begun) = held_until(|| true);
    assert_eq!(engine.seed_in_turn(stick, FILE.into(), options).await.unwrap().count, 50);
    timeout(SECOND, begun.notified()).await.expect("the first has gone on");
}

#[tokio::test(start_paused = true)]
async fn a_bundle_that_is_cut_short_while_it_seeds_is_named_as_the_cause() {
    let site = Site::new("share").await;
    let bundle = site.fetch("GET", "regions/r/bundle", json!(null)).await;
    let Tablet { link, options, .. } = site.tablet().await;
    let host = Host::simulated(MemoryDisk::new(2), 2);
    let engine = Engine::open(host, link, Path::new("/tablet"), &options).unwrap();

    // Only a real file changes under its mapping.
    let path = Path::new(env!("CARGO_TARGET_TMPDIR")).join(format!("{}.bundle", process::id()));
    let file = RealDisk.create(&path).unwrap();
    file.write_at(0, &bundle).unwrap();
    let pull_out: Watcher = Arc::new(move |_| file.set_size(0).unwrap());
    let error = engine.seed_from(&RealDisk, &path, Some(&pull_out)).unwrap_err();
    RealDisk.remove_file(&path).unwrap();
    let named = format!("the bundle {} is unusable", path.display());
    assert!(matches!(&error, Error::Invalid(cause) if cause.starts_with(&named)), "{error}");
}
