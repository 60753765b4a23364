//! Tablets that die, fill up, lose files or keep bad time.

mod aftermath;
mod clocks;
mod confirmed;
mod corrections;
mod counts;
mod keys;
mod left;
mod long_past;
mod moves;
mod outages;
mod passed;
mod read_errors;
mod reused;
mod room;
mod seeding;
mod stuck;
mod unreadable;
mod unwritable;
mod upkeep_room;

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use cellsync::{Engine, ErrorKind, Progress, Watcher};
use cellsync_host::{Clock, Disk, Fault, Host, MemoryDisk};
use cellsync_replica::Bundle;
use parking_lot::Mutex;
use serde_json::{Value, json};

use crate::site::*;

/// Lets a tablet lie unused, and then hear the cloud's time, until the writes that it no longer
/// searches have expired.
async fn rest(tablet: &Tablet) {
    tablet.finish_upkeep();
    pass(tablet, 10 * DAY).await;
}

/// Lets time pass, both on a tablet and by what it hears from the cloud.
pub async fn pass(tablet: &Tablet, time: Duration) {
    tokio::time::advance(time).await;
    // It ends in a held poll, and reports no unreadable write as a sync does.
    _ = tokio::time::timeout(SECOND, tablet.engine.download_forever()).await;
    tablet.finish_upkeep();
}

fn journal_files() -> [PathBuf; 2] {
    ["a", "b"].map(|half| format!("/tablet/captures/@journal.{half}").into())
}

/// Breaks the first sector of each copy in a file of the journal.
fn break_both_copies(disk: &MemoryDisk, path: &Path) {
    let second = disk.open(path).unwrap().size().unwrap() / 2;
    [0, second].into_iter().for_each(|offset| disk.break_sector(path, offset).unwrap());
}

fn lose_journal(disk: &MemoryDisk) {
    journal_files().iter().for_each(|path| disk.remove_file(path).unwrap());
}

async fn reassign(site: &Site, tablet: &Tablet, region: &str) {
    site.call("PUT", "devices/t", json!({"regions": [region]})).await;
    tablet.sync().await;
}

#[tokio::test(start_paused = true)]
async fn adds_before_a_kill_are_found_and_reach_the_cloud_once() {
    let site = Site::new("share").await;
    let mut tablet = site.tablet().await;
    // More streams than one upload can name.
    for number in 100..400 {
        tablet.add([number]);
        tablet = tablet.restart(|_, _| {});
    }
    assert_eq!(tablet.found(), set(100..400));
    tablet.sync().await;
    assert_eq!(site.feed("r").await, Vec::from_iter(100..400));
}

#[tokio::test(start_paused = true)]
async fn a_fault_at_any_point_of_a_sync_leaves_one_version_with_its_receipts() {
    for (mode, has_synced) in [("share", true), ("hold", true), ("share", false)] {
        let site = Site::new(mode).await;
        let original = site.tablet().await;
        original.add(100..112);
        let old_version = original.sync().await.versions["r"];
        original.add(112..116);
        original.engine.delete(&["t/100"]).unwrap();
        original.copy(1).sync().await;
        // Enough records to train on, so that the sync also crosses an epoch.
        let inserted = site.insert("r", (50..60).chain(200..300)).await;
        assert_eq!(site.call("POST", "retrain", Value::Null).await["outcome"], "published");
        let new_version = site.delete(&["r0", "t/101", "t/112"]).await;
        let old = set((0..50).chain(101..116));
        let new = set((1..60).chain(102..112).chain(113..116).chain(200..300));
        let between = &old | &set((50..60).chain(200..300));
        let records = [
            (old_version, old),
            (inserted, between.clone()),
            (inserted + 1, between),
            (new_version, new.clone()),
        ];
        let records = BTreeMap::from(records);
        if !has_synced {
            original.disk.remove_dir_all(Path::new("/tablet/index")).unwrap();
        }

        for fault in [Fault::PowerLoss, Fault::Kill, Fault::Error, Fault::SyncError] {
            for after in 0.. {
                let tablet = original.copy(after);
                tablet.disk.inject(after, fault);
                let is_acknowledged = tablet.try_sync(MINUTE).await.is_ok();
                if tablet.disk.counters().faults == 0 {
                    assert!(is_acknowledged && after > 0);
                    break;
                }
                let tablet = tablet.restart(|_, _| {});
                let seen = tablet.engine.status().versions.get("r").copied();
                let tablet = tablet.restart(|disk, _| disk.lose_power());
                let story = format!("{mode}, {fault:?} after {after} changes");
                let version = tablet.engine.status().versions.get("r").copied();
                let least = if is_acknowledged { Some(new_version) } else { seen };
                assert!(version >= least, "{story}: it went back");
                match version {
                    Some(version) => assert_eq!(tablet.found(), records[&version], "{story}"),
                    None => assert!(
                        !has_synced && tablet.found().is_superset(&set(113..116)),
                        "{story}"
                    ),
                }
                tablet.sync().await;
                assert_eq!(tablet.found(), new, "{story}");
            }
        }
        assert_eq!(site.feed("r").await, Vec::from_iter(100..116));
    }
}

#[tokio::test(start_paused = true)]
async fn a_full_disk_refuses_adds_and_downloads_but_not_uploads_or_deletes() {
    let site = Site::with_dim("hold", 256).await;
    let tablet = site.tablet().await;
    let before = tablet.sync().await;
    tablet.add(100..300);
    (0..3).for_each(|_| tablet.finish_upkeep());
    site.insert("r", [50]).await;
    tablet.disk.set_capacity(Some(tablet.disk.used_bytes()));

    assert_eq!(tablet.try_add("late", 300).unwrap_err().kind(), ErrorKind::DiskFull);
    assert_eq!(tablet.try_sync(MINUTE).await.unwrap_err().kind(), ErrorKind::DiskFull);
    let status = tablet.engine.status();
    assert_eq!((status.pending, status.versions), (0, before.versions));
    assert!(status.last_error.unwrap().contains("disk is full"));
    assert_eq!(tablet.found(), set((0..50).chain(100..300)));

    tablet.engine.delete(&Vec::from_iter((100..290).map(|n| format!("t/{n}")))).unwrap();
    tablet.finish_upkeep();
    tablet.add([300]);
    tablet.sync().await;
    assert_eq!(tablet.found(), set((0..51).chain(290..301)));
    assert_eq!(site.feed("r").await, Vec::from_iter(100..301));
}

#[tokio::test(start_paused = true)]
async fn damaged_records_are_fetched_again_and_little_else() {
    let site = Site::with_dim("hold", 64).await;
    site.insert("r", 50..900).await;
    let tablet = site.tablet().await;
    let first_download = tablet.sync().await.received_bytes;
    let tablet = tablet.restart(|disk, _| {
        let mut files = disk
            .files()
            .into_iter()
            .map(|(path, size)| (disk.open(&path).unwrap().map(0..size).unwrap(), path));
        let (at, path) = files
            .find_map(|(bytes, path)| Some((bytes.windows(4).position(|w| w == b"r777")?, path)))
            .unwrap();
        disk.flip_bit(&path, 8 * (at as u64 + 20)).unwrap();
    });
    while !tablet.engine.scrub(1 << 20).unwrap() {}
    assert!(!tablet.engine.status().complete && tablet.found().len() > 800);
    assert!(tablet.sync().await.received_bytes < first_download / 4);
    assert_eq!(tablet.found(), set(0..900));
}

#[tokio::test(start_paused = true)]
async fn a_tablet_that_has_lost_its_journal_claims_no_version_until_it_has_its_receipts_again() {
    let site = Site::new("hold").await;
    let tablet = site.tablet().await;
    tablet.add(100..105);
    tablet.sync().await;
    site.delete(&["t/100"]).await;
    tablet.sync().await;
    let tablet = tablet.restart(|disk, _| lose_journal(disk));
    let status = tablet.engine.status();
    assert!(status.versions.is_empty() && !status.complete && status.last_error.is_some());
    tablet.sync().await;
    assert_eq!(tablet.found(), set((0..50).chain(101..105)));
    assert_eq!(site.feed("r").await, Vec::from_iter(100..105));
}

#[derive(Debug)]
struct Calendar(AtomicU64);

impl Clock for Calendar {
    fn unix_ms(&self) -> u64 {
        self.0.load(Relaxed) * DAY.as_millis() as u64
    }
}

#[tokio::test(start_paused = true)]
async fn originals_stay_for_a_week_after_confirmation_whatever_the_calendar_says() {
    let site = Site::new("share").await;
    let Tablet { disk, link, options, .. } = site.tablet().await;
    disk.restart();
    let calendar = Arc::new(Calendar(30_000.into()));
    let host = Host { clock: calendar.clone(), ..Host::simulated(disk.clone(), 9) };
    let engine = Engine::open(host, link.clone(), Path::new("/tablet"), &options).unwrap();
    let tablet = Tablet { disk, link, options, engine };
    tablet.add(100..300);
    tablet.sync().await;
    tablet.add([300]);
    tablet.finish_upkeep();
    let whole = tablet.log_bytes();

    for day in [0, 40_000, 30_000, 40_000, 0, 30_000] {
        calendar.0.store(day, Relaxed);
        tablet.finish_upkeep();
    }
    for day in 1..10 {
        pass(&tablet, DAY).await;
        assert!(day > 7 || tablet.log_bytes() == whole, "on day {day}");
    }
    assert!(tablet.log_bytes() < whole / 10);

    // The region's record still tells a retry from a conflict.
    tablet.add([100]);
    assert_eq!(tablet.try_add("100", 101).unwrap_err().kind(), ErrorKind::Conflict);
    tablet.restart(|_, _| {}).sync().await;
    assert_eq!(site.feed("r").await, Vec::from_iter(100..301));
}

#[tokio::test(start_paused = true)]
async fn deletes_from_the_cloud_reach_a_tablet_whose_disk_is_full() {
    let site = Site::with_dim("hold", 256).await;
    let tablet = site.tablet().await.restart(|_, options| options.tuning = Default::default());
    tablet.add(100..300);
    tablet.sync().await;
    (0..5).for_each(|_| tablet.finish_upkeep());
    tablet.disk.set_capacity(Some(tablet.disk.used_bytes()));
    let mut expected = tablet.found();
    for (id, number, also_inserts) in [("r0", 0, false), ("t/100", 100, false), ("r1", 1, true)] {
        assert_eq!(tablet.try_add("late", 300).unwrap_err().kind(), ErrorKind::DiskFull);
        if also_inserts {
            site.insert("r", 50..55).await;
            assert_eq!(tablet.try_sync(MINUTE).await.unwrap_err().kind(), ErrorKind::DiskFull);
            expected.extend(50..55);
        }
        let version = site.delete(&[id]).await;
        expected.remove(&number);
        assert_eq!(tablet.sync().await.versions["r"], version);
        assert_eq!(tablet.found(), expected);
    }
}

#[tokio::test(start_paused = true)]
async fn a_delete_behind_an_insert_may_borrow_from_the_replicas_reserve() {
    let site = Site::with_dim("hold", 256).await;
    site.insert("r", 50..400).await;
    let tablet = site.tablet().await;
    tablet.sync().await;
    (0..5).for_each(|_| tablet.finish_upkeep());
    tablet.disk.set_capacity(Some(tablet.disk.used_bytes()));
    site.insert("r", 400..420).await;
    let version = site.delete(&["r0"]).await;
    assert_eq!(tablet.sync().await.versions["r"], version);
    assert_eq!(tablet.found(), set(1..420));
}

#[tokio::test(start_paused = true)]
async fn upkeep_leaves_the_reserve_to_deletes_while_the_memtable_serves_the_captures() {
    let site = Site::new("hold").await;
    let tablet = site.tablet().await.restart(|_, options| options.tuning.reserve_bytes = 16 << 10);
    tablet.add(100..103);
    tablet.sync().await;
    (0..5).for_each(|_| tablet.finish_upkeep());
    let reserve_bytes = || tablet.disk.open(Path::new("/tablet/reserve")).unwrap().size().unwrap();
    let before = reserve_bytes();
    tablet.disk.set_capacity(Some(tablet.disk.used_bytes()));
    site.delete(&["t/100"]).await;
    tablet.sync().await;
    (0..10).for_each(|_| _ = tablet.engine.maintain());
    assert_eq!(tablet.found(), set((0..50).chain(101..103)));
    assert!(reserve_bytes() > before * 3 / 4, "{} of {before} are left", reserve_bytes());
}

#[tokio::test(start_paused = true)]
async fn deletes_go_on_while_another_app_takes_every_byte_that_comes_free() {
    for (dim, has_default_tuning) in [(8, false), (256, false), (256, true)] {
        let site = Site::with_dim("hold", dim).await;
        site.insert("r", 50..400).await;
        let mut tablet = site.tablet().await;
        if has_default_tuning {
            tablet = tablet.restart(|_, options| options.tuning = Default::default());
        }
        tablet.add(400..430);
        tablet.sync().await;
        (0..5).for_each(|_| tablet.finish_upkeep());
        let mut expected = tablet.found();
        for number in 0..300 {
            tablet.disk.set_capacity(Some(tablet.disk.used_bytes()));
            if number % 10 == 9 {
                let own = 400 + number / 10;
                let deleted = tablet.engine.delete(&[format!("t/{own}")]);
                deleted.unwrap_or_else(|error| panic!("{own} at {dim} dimensions: {error}"));
                expected.remove(&own);
            }
            let version = site.delete(&[&format!("r{number}")]).await;
            expected.remove(&number);
            let status = tablet.try_sync(MINUTE).await;
            let status = status.unwrap_or_else(|error| panic!("{number} at {dim}: {error}"));
            assert!(
                status.versions["r"] >= version && tablet.found() == expected,
                "{number} at {dim}"
            );
            // Upkeep that would add data is refused.
            assert!((0..1000).any(|_| !tablet.engine.maintain().unwrap_or(false)));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_bad_sector_that_starts_with_an_expired_write_and_takes_unsent_ones_is_reported() {
    let site = Site::new("share").await;
    let tablet = site.tablet().await;
    tablet.add([100]);
    tablet.sync().await;
    rest(&tablet).await;
    tablet.add(101..103);
    let tablet = tablet.restart(|disk, _| {
        let mut segments = disk.files();
        segments.retain(|(path, _)| path.extension() == Some("log".as_ref()));
        assert_eq!(segments.len(), 1);
        disk.break_sector(&segments[0].0, 0).unwrap();
    });
    assert_eq!(
        (tablet.found(), tablet.engine.status().damage.len()),
        (set((0..50).chain([100])), 1)
    );

    tablet.add([103]);
    let tablet = tablet.restart(|disk, _| disk.lose_power());
    assert_eq!(tablet.try_sync(MINUTE).await.unwrap_err().kind(), ErrorKind::Storage);
    for _ in 0..2 {
        let status = tablet.try_sync(MINUTE).await.unwrap();
        assert_eq!((status.damage.len(), status.pending, status.complete), (1, 1, false));
        assert_eq!(site.feed("r").await, [100, 103]);
        rest(&tablet).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_reimaged_tablet_tells_a_retry_from_a_conflict_by_the_shared_record() {
    let site = Site::new("share").await;
    let first = site.tablet().await;
    first.add(100..103);
    first.sync().await;
    let bundle = Bundle::open(site.fetch("GET", "regions/r/bundle", Value::Null).await).unwrap();
    for is_seeded in [false, true] {
        let tablet = Tablet::on(MemoryDisk::new(2), first.link.clone(), first.options.clone());
        if is_seeded {
            // Only the receipts have the hashes of the vectors.
            tablet.engine.seed(&bundle).await.unwrap();
            assert_eq!(tablet.try_add("100", 100).unwrap_err().kind(), ErrorKind::Storage);
            assert_eq!(tablet.try_add("101", 999).unwrap_err().kind(), ErrorKind::Conflict);
        }
        tablet.sync().await;
        let check = |tablet: &Tablet| {
            tablet.add([100]);
            assert_eq!(tablet.try_add("101", 999).unwrap_err().kind(), ErrorKind::Conflict);
            assert_eq!(tablet.engine.status().pending, 0);
        };
        check(&tablet);

        // It still can once it has forgotten writes of its own.
        tablet.engine.delete(&["t/none"]).unwrap();
        tablet.sync().await;
        rest(&tablet).await;
        check(&tablet.restart(|disk, _| disk.lose_power()));
    }
    assert_eq!(site.feed("r").await, [100, 101, 102]);
}

#[tokio::test(start_paused = true)]
async fn a_capture_that_is_damaged_after_its_confirmation_is_let_go_like_any_other() {
    let site = Site::new("hold").await;
    site.call("PUT", "regions/r", json!({"keep_captures": 5})).await;
    let tablet = site.tablet().await;
    tablet.add(100..105);
    tablet.sync().await;
    tablet.finish_upkeep();
    let logs = tablet
        .disk
        .files()
        .into_iter()
        .filter(|(path, _)| path.extension() == Some("log".as_ref()));
    tablet.disk.flip_bit(&logs.min().unwrap().0, 300).unwrap();
    while !tablet.engine.scrub(1 << 20).unwrap() {}
    assert!(tablet.engine.status().damage[0].contains("the cloud has it"));
    tablet.add(105..110);
    tablet.sync().await;
    assert_eq!(tablet.found(), set((0..50).chain(105..110)));
}

#[tokio::test(start_paused = true)]
async fn the_daily_check_ends_in_an_app_that_lives_for_ten_seconds_at_a_time() {
    let site = Site::new("hold").await;
    // At one part a second, its 24 logs and indexes take three lives.
    let regions = ["r", "s", "t", "u", "v", "w", "x", "z"];
    for region in &regions[1..] {
        site.insert(region, [777]).await;
    }
    let tablet = site.tablet().await;
    site.call("PUT", "devices/t", json!({"regions": ["z"]})).await;
    tablet.sync().await;
    tablet.add(100..120);
    site.call("PUT", "devices/t", json!({"regions": regions})).await;
    tablet.sync().await;
    tablet.finish_upkeep();
    let mut tablet = tablet.restart(|disk, _| {
        let is_log = |(path, _): &(PathBuf, u64)| {
            path.starts_with("/tablet/captures/z") && path.extension() == Some("log".as_ref())
        };
        disk.flip_bit(&disk.files().into_iter().filter(is_log).min().unwrap().0, 300).unwrap();
    });
    for life in 1.. {
        assert!(life <= 4, "the check never gets there");
        // Each life's calendar starts at the same moment.
        tablet = tablet.restart(|_, options| options.tuning.scrub_interval = Duration::ZERO);
        tokio::time::timeout(10 * SECOND, tablet.engine.maintain_forever()).await.unwrap_err();
        if !tablet.engine.status().damage.is_empty() {
            assert!(life > 1, "the test needs more to check");
            break;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn seeding_shows_its_progress_and_goes_on_from_where_a_crash_stopped_it() {
    let site = Site::new("hold").await;
    // Enough bytes for two commits.
    let record =
        |n| json!({"id": format!("r{n}"), "vector": vector(n, 8), "payload": "p".repeat(4000)});
    site.call(
        "POST",
        "regions/r/changes",
        json!({"upsert": Vec::from_iter((50..5000).map(record))}),
    )
    .await;
    let bundle = Bundle::open(site.fetch("GET", "regions/r/bundle", Value::Null).await).unwrap();
    let counts = Arc::new(Mutex::new(Vec::new()));
    let watcher = |disk: Option<Arc<MemoryDisk>>| -> Watcher {
        let counts = counts.clone();
        Arc::new(move |Progress { count, target_count, .. }| {
            assert_eq!(target_count, 5000);
            counts.lock().push(count);
            disk.iter().filter(|_| count > 0).for_each(|disk| disk.inject(3, Fault::PowerLoss));
        })
    };
    let tablet = site.tablet().await;
    tablet
        .engine
        .seed_watched(&bundle, Some(&watcher(Some(tablet.disk.clone()))))
        .await
        .unwrap_err();
    let reached = counts.lock().drain(..).next_back().unwrap();
    assert!(reached > 0);

    let tablet = tablet.restart(|_, _| {});
    tablet.engine.seed_watched(&bundle, Some(&watcher(None))).await.unwrap();
    let counts = counts.lock();
    assert!(
        counts.is_sorted() && counts[0] == reached && counts.last() == Some(&5000),
        "{counts:?}"
    );
    assert!(tablet.engine.status().complete);
}

#[tokio::test(start_paused = true)]
async fn uploads_pass_more_forgotten_streams_than_one_request_can_name() {
    let site = Site::new("hold").await;
    // One segment has all the writes, and too many are live for it to be compacted.
    let mut tablet = site.tablet().await.restart(|_, options| options.tuning = Default::default());
    tablet.add(100..500);
    let promoted = 1000..1001 + cellsync_protocol::MAX_UPLOAD_STREAMS as u64;
    for number in promoted.clone() {
        tablet = tablet.restart(|_, _| {});
        tablet.add([number]);
    }
    tablet.sync().await;
    let ids = Vec::from_iter(promoted.map(|number| format!("t/{number}")));
    site.call("POST", "regions/r/promote", json!({"ids": ids})).await;
    tablet.sync().await;
    rest(&tablet).await;

    let tablet = tablet.restart(|_, _| {});
    tablet.add([2000]);
    tablet.try_sync(10 * SECOND).await.unwrap();
    assert_eq!(site.feed("r").await.last(), Some(&2000));
}

#[tokio::test(start_paused = true)]
async fn a_torn_journal_and_a_bad_sector_in_its_twin_revive_no_deleted_capture() {
    let site = Site::new("share").await;
    let original = site.tablet().await;
    original.add([100]);
    original.sync().await;
    let version = site.delete(&["t/100"]).await;
    original.sync().await;
    let [a, b] = journal_files();
    for (torn, bad) in [(&a, &b), (&b, &a)] {
        let tablet = original.copy(1).restart(|disk, _| {
            let bytes = cellsync_host::files::read(disk, torn).unwrap().unwrap();
            let end = bytes.iter().rposition(|&byte| byte != 0).unwrap() + 1;
            disk.open(torn).unwrap().write_at(end as u64, &bytes[..20]).unwrap();
            disk.break_sector(bad, 0).unwrap();
        });
        assert_eq!(tablet.found(), set(0..50));
        assert_eq!(tablet.engine.status().versions["r"], version);
    }
}

#[tokio::test(start_paused = true)]
async fn a_journal_cut_to_its_first_bytes_and_bad_sectors_in_its_twin_revive_no_deleted_capture() {
    let site = Site::new("share").await;
    let original = site.tablet().await;
    original.add([100]);
    original.sync().await;
    let version = site.delete(&["t/100"]).await;
    original.sync().await;
    let [a, b] = journal_files();
    for (cut, bad) in [(&a, &b), (&b, &a)] {
        let tablet = original.copy(1).restart(|disk, options| {
            disk.open(cut).unwrap().set_size(20).unwrap();
            break_both_copies(disk, bad);
            // The only copies of the delete are in those sectors, so the open must wait for them.
            let host = Host::simulated(Arc::new(disk.clone()), 7);
            let opened = Engine::open(host, original.link.clone(), Path::new("/tablet"), options);
            assert_eq!(opened.unwrap_err().kind(), ErrorKind::Storage);
            disk.mend_sectors(bad).unwrap();
        });
        let status = tablet.engine.status();
        assert_eq!(tablet.found(), set(0..50), "the deleted capture is back: {status:?}");
        assert_eq!(status.versions["r"], version);
    }
}

#[tokio::test(start_paused = true)]
async fn a_cut_journal_and_a_blank_start_in_its_twin_revive_no_deleted_capture() {
    let site = Site::new("share").await;
    let tablet = site.tablet().await;
    tablet.add([100]);
    tablet.sync().await;
    site.delete(&["t/100"]).await;
    tablet.sync().await;
    let [cut, blank] = journal_files();
    let tablet = tablet.restart(|disk, _| {
        disk.open(&cut).unwrap().set_size(20).unwrap();
        disk.open(&blank).unwrap().write_at(0, &[0; 4096]).unwrap();
    });
    assert_eq!(tablet.found(), set(0..50), "the deleted capture is back");
}

#[tokio::test(start_paused = true)]
async fn a_replica_that_goes_back_behind_a_bundle_is_not_searched() {
    let site = Site::new("hold").await;
    let bundle = async || Bundle::open(site.fetch("GET", "regions/r/bundle", Value::Null).await);
    let tablet = site.tablet().await;
    tablet.add([100]);
    tablet.engine.seed(&bundle().await.unwrap()).await.unwrap();
    let old = tablet.disk.copy(1);
    site.delete(&["r0"]).await;
    tablet.engine.seed(&bundle().await.unwrap()).await.unwrap();

    let tablet = tablet.restart(|disk, _| {
        disk.remove_dir_all(Path::new("/tablet/index")).unwrap();
        for (path, size) in old.files().iter().filter(|file| file.0.starts_with("/tablet/index")) {
            disk.create_dir_all(path.parent().unwrap()).unwrap();
            let bytes = old.open(path).unwrap().map(0..*size).unwrap();
            disk.create(path).unwrap().write_at(0, &bytes).unwrap();
        }
    });
    assert_eq!((tablet.found(), tablet.engine.status().complete), (set([100]), false));
    tablet.sync().await;
    assert_eq!(tablet.found(), set((1..50).chain([100])));
}

/// Tells a loss from a double, so that a test of a known double doesn't pass for a loss.
#[track_caller]
fn assert_arrives_once(feed: &[u64], captures: &[u64]) {
    assert!(captures.iter().all(|capture| feed.contains(capture)), "one is lost: {feed:?}");
    assert_eq!(feed, captures, "it arrives twice");
}
