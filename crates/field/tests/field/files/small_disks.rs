//! Regions, files and captures on a disk that is too small for all of them.

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::Path;

use cellsync::{Capture, Error, ErrorKind};
use cellsync_host::{Disk, MemoryDisk};
use rand::RngExt;

use super::*;

const DIM: usize = 128;

fn free_bytes(tablet: &Tablet) -> u64 {
    tablet.disk.free_bytes(Path::new("/tablet")).unwrap()
}

fn words(seed: u64, count: usize) -> String {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    Vec::from_iter((0..count).map(|_| format!("w{}", rng.random_range(0..3000)))).join(" ")
}

impl Site {
    /// Writes the records `r{number}` of region `r`, with the vectors of an `edition` and these payloads.
    async fn write(&self, numbers: Range<u64>, edition: u64, payload: impl Fn(u64) -> String) {
        let record = |n: u64| {
            let vector = vector(edition << 32 | n, self.dim);
            json!({"id": format!("r{n}"), "vector": vector, "payload": payload(n)})
        };
        for start in numbers.clone().step_by(2000) {
            let records = Vec::from_iter((start..numbers.end.min(start + 2000)).map(record));
            self.call("POST", "regions/r/changes", json!({"upsert": records})).await;
        }
    }

    async fn delete_all(&self, numbers: impl Iterator<Item = u64>) {
        let ids = Vec::from_iter(numbers.map(|n| format!("r{n}")));
        for ids in ids.chunks(2000) {
            self.call("POST", "regions/r/changes", json!({"delete": ids})).await;
        }
    }
}

impl Tablet {
    fn leave_free(&self, bytes: u64) {
        self.disk.set_capacity(Some(self.disk.used_bytes() + bytes));
    }

    fn has(&self, number: u64) -> bool {
        self.engine.get(&format!("r{number}")).unwrap().is_some()
    }

    fn received(&self) -> u64 {
        self.engine.status().received_bytes
    }
}

/// A site with so many records, its tablet in step, and what the tablet's disk holds.
async fn in_step(records: u64) -> (Site, Tablet, u64) {
    let site = Site::with_dim("hold", DIM).await;
    site.keep_files_in(Arc::new(InMemory::new()), true);
    site.write(0..records, 0, |n| n.to_string()).await;
    let tuning =
        cellsync::Tuning { reserve_bytes: 16 << 10, segment_bytes: 32 << 10, ..Default::default() };
    let tablet = site.tablet().await.restart(|_, options| options.tuning = tuning);
    tablet.sync().await;
    tablet.finish_upkeep();
    let used = tablet.disk.used_bytes();
    (site, tablet, used)
}

#[tokio::test(start_paused = true)]
async fn a_region_that_grows_behind_deletes_leaves_captures_their_room_through_restarts() {
    let (site, mut tablet, used) = in_step(4000).await;
    tablet.leave_free(used / 2);
    let mut arrived = 0;
    for round in 0..30 {
        site.write(4000 + round * 100..4100 + round * 100, 0, |n| n.to_string()).await;
        site.delete_all(round..round + 1).await;
        arrived += u64::from(tablet.try_sync(MINUTE).await.is_ok());
        assert_eq!(tablet.has(round), arrived <= round);
        tablet = tablet.restart(|_, _| {});
        tablet.finish_upkeep();
    }
    assert!((1..10).contains(&arrived), "{arrived}");
    assert!(free_bytes(&tablet) > used / 3, "{} of {used}", free_bytes(&tablet));

    // The versions between still don't fit.
    site.delete_all(4000..7000).await;
    assert_eq!(tablet.sync().await.count, 4000 - 30);
}

#[tokio::test(start_paused = true)]
async fn a_tablet_without_room_for_new_vectors_beside_the_old_keeps_its_whole_version() {
    let (site, mut tablet, used) = in_step(8000).await;
    tablet.leave_free(used * 3 / 4);
    site.write(0..8000, 1, |n| n.to_string()).await;
    site.delete_all(7..8).await;
    for life in 0..3 {
        let error = tablet.try_sync(MINUTE).await.unwrap_err();
        assert!(matches!(error, Error::RegionTooLarge(_)), "{error}");
        let status = tablet.engine.status();
        assert!(status.complete && status.count == 8000 + life * 10, "{status:?}");
        tablet.add(life * 10..life * 10 + 10);
        tablet = tablet.restart(|_, _| {});
    }
    tablet.disk.set_capacity(None);
    assert_eq!(tablet.sync().await.count, 7999 + 30);
}

#[tokio::test(start_paused = true)]
async fn a_change_that_does_not_fit_is_refused_within_its_first_quarter() {
    refuse_longer_payloads().await;
}

async fn refuse_longer_payloads() -> (Site, Tablet) {
    let (site, tablet, used) = in_step(4000).await;
    tablet.leave_free(used * 2);
    site.write(0..4000, 1, |n| words(n, 100)).await;
    let before = tablet.received();
    for _ in 0..3 {
        let error = tablet.try_sync(MINUTE).await.unwrap_err();
        assert!(matches!(error, Error::RegionTooLarge(_)), "{error}");
    }
    assert!(tablet.received() - before < 4000 * 750 / 4, "{}", tablet.received() - before);
    assert!(tablet.engine.status().complete && free_bytes(&tablet) > used * 19 / 10);
    (site, tablet)
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "RegionTooLarge")]
async fn long_payloads_that_compress_well_are_installed_on_a_disk_of_a_few_megabytes() {
    let (site, tablet) = refuse_longer_payloads().await;
    // These are longer on the link, and take next to nothing on the disk.
    site.write(0..4000, 2, |_| "x ".repeat(300)).await;
    assert_eq!(tablet.sync().await.count, 4000);
}

#[tokio::test(start_paused = true)]
async fn an_unfinished_download_gives_its_room_to_captures() {
    for restarts in [false, true] {
        let (site, mut tablet, _) = in_step(1000).await;
        site.write(0..8000, 1, |n| n.to_string()).await;
        let options = SyncOptions { max_bytes: Some(150_000), ..SyncOptions::within(MINUTE) };
        tablet.engine.sync(options).await.unwrap_err();
        if restarts {
            tablet = tablet.restart(|_, _| {});
        }
        tablet.leave_free(0);
        tablet.add(0..20);
        tablet.disk.set_capacity(None);
        assert_eq!(tablet.sync().await.count, 8020);
    }
}

#[tokio::test(start_paused = true)]
async fn the_cache_gives_its_room_to_a_region() {
    let (site, tablet, used) = in_step(2000).await;
    tablet.leave_free(used * 8);
    for seed in 0..used * 8 / 100_000 {
        tablet.fetch(&site.put_file("r", &photo(seed, 100_000)).await).await.unwrap();
    }
    let cached = tablet.bytes_in("cache");
    site.write(2000..7000, 0, |n| n.to_string()).await;
    assert_eq!(tablet.sync().await.count, 7000);
    assert!((1..cached - used).contains(&tablet.bytes_in("cache")), "{cached} of {used}");
}

#[tokio::test(start_paused = true)]
async fn small_files_leave_inodes_to_captures_and_the_cache_gives_its_own_up() {
    let (site, tablet, _) = in_step(100).await;
    tablet.disk.leave_inodes(400);
    for seed in 0..500 {
        tablet.fetch(&site.put_file("r", &photo(seed, 10)).await).await.unwrap();
    }
    let saved = (0..500).take_while(|&seed| tablet.engine.put_file(&photo(seed, 20)).is_ok());
    assert!((100..200).contains(&saved.count()));
    assert_eq!(tablet.bytes_in("cache"), 0);
    tablet.add(0..3000);
    site.delete_all(7..8).await;
    tablet.sync().await;
    assert!(!tablet.has(7));
}

#[tokio::test(start_paused = true)]
async fn photos_leave_room_for_a_week_of_captures_of_the_size_that_the_tablet_makes() {
    for count in [10, 60] {
        let site = Site::with_dim("hold", DIM).await;
        let tablet = site.other_tablet("t", &["r"]).await;
        let note = |n| json!({"note": words(n, count)}).to_string();
        let add = |numbers: Range<u64>| {
            let all = Vec::from_iter(numbers.map(|n| (vector(n, DIM), note(n))));
            for some in all.chunks(50) {
                let captures = some.iter().map(|(vector, note)| Capture::new(vector).payload(note));
                tablet.engine.add(&Vec::from_iter(captures)).unwrap();
            }
            tablet.finish_upkeep();
            tablet.disk.used_bytes()
        };
        let before = add(0..2000);
        let week = (add(2000..5500) - before) * 10;
        tablet.leave_free(week * 3);
        let mut photo = photo(0, 256 << 10);
        for seed in 0u64.. {
            photo[..8].copy_from_slice(&seed.to_le_bytes());
            if tablet.engine.put_file(&photo).is_err() {
                break;
            }
        }
        assert!(
            (week..week * 3 / 2).contains(&free_bytes(&tablet)),
            "{} for {week}",
            free_bytes(&tablet)
        );
    }
}

/// The disk of the random histories, and what their captures may take of it.
const CAPACITY: u64 = 8 << 20;
const MOST_CAPTURES: u64 = 1000;

#[tokio::test(start_paused = true)]
async fn in_random_histories_captures_go_on_and_a_region_that_fits_is_caught_up_with() {
    let seeds = std::env::var("SMALL_DISK_SEEDS").map_or(3, |it| it.parse().unwrap());
    let mut outcomes = BTreeMap::new();
    for seed in 0..seeds {
        Box::pin(play_history(seed, &mut outcomes)).await;
    }
    assert!(["taken", "refused"].iter().all(|it| outcomes.contains_key(it)), "{outcomes:?}");
}

async fn play_history(seed: u64, outcomes: &mut BTreeMap<&str, u64>) {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let (site, mut tablet, _) = in_step(2000).await;
    tablet.disk.set_capacity(Some(CAPACITY));
    tablet.disk.leave_inodes(600);
    let (mut records, mut captures) = (0..2000, 0);
    for turn in 1..=24 {
        let (len, count) = (records.end - records.start, [0, 0, 10, 60][rng.random_range(0..4)]);
        let payload = |n| words(n, count);
        match rng.random_range(0..9) {
            _ if len > 20_000 || turn == 24 => {
                let start = records.end - 1000;
                site.delete_all(records.start..start).await;
                records.start = start;
            }
            0..=2 => {
                let end = records.end + [20, 500, 3000, 7000][rng.random_range(0..4)];
                site.write(records.end..end, turn, payload).await;
                site.delete_all(records.start..records.start + 1).await;
                records = records.start + 1..end;
            }
            3 | 4 => site.write(records.clone(), turn, payload).await,
            5 => {
                let start = records.start + len.saturating_sub(1000) * rng.random_range(1..4) / 4;
                site.delete_all(records.start..start).await;
                records.start = start;
            }
            6 => {
                let bytes = [100, 200_000][rng.random_range(0..2)];
                for n in 0..20 {
                    let name = site.put_file("r", &photo(turn << 8 | n, bytes)).await;
                    _ = tablet.engine.want_files(&[name]);
                }
            }
            7 => (0..20).for_each(|n| _ = tablet.engine.put_file(&photo(turn << 8 | n, 150_000))),
            _ => {}
        }
        let max_bytes = rng.random_bool(0.4).then(|| rng.random_range(1000..1_000_000));
        let options = SyncOptions { max_bytes, ..SyncOptions::within(60 * MINUTE) };
        let outcome = tablet.engine.sync_files(options).await;
        let story = format!("seed {seed}, turn {turn}: {:?}", outcome.as_ref().err());
        match outcome.map_err(|error| error.kind()) {
            Ok(_) => *outcomes.entry("taken").or_default() += 1,
            Err(ErrorKind::DiskFull) => *outcomes.entry("refused").or_default() += 1,
            Err(ErrorKind::Stopped) => {}
            Err(_) => panic!("{story}"),
        }
        assert!(tablet.engine.status().complete, "{story}");
        match rng.random_range(0..4) {
            0 => tablet = tablet.restart(|_, _| {}),
            1 => tablet = tablet.restart(|disk, _| disk.lose_power()),
            _ => {}
        }
        for _ in 0..MOST_CAPTURES / 24 {
            assert!(tablet.try_add(&captures.to_string(), captures).is_ok(), "{story}");
            captures += 1;
        }
        tablet.finish_upkeep();
        if max_bytes.is_none() || turn == 24 {
            check_catches_up(&site, &tablet, &records, &story).await;
        }
    }
}

/// Another tablet with an endless disk shows what the region takes. It fits if that, its download
/// and the old index are well under half of what the first tablet's own captures leave.
async fn check_catches_up(site: &Site, tablet: &Tablet, records: &Range<u64>, story: &str) {
    _ = tablet.try_sync_files(60 * MINUTE).await;
    let Err(error) = tablet.try_sync(60 * MINUTE).await else {
        assert!(tablet.has(records.start) && tablet.has(records.end - 1), "{story}");
        assert!(records.start == 0 || !tablet.has(records.start - 1), "{story}");
        return;
    };
    let options = cellsync::Options::synced("https://a", site.token("u", &["r"]).await);
    let other = Tablet::on(MemoryDisk::new(2), site.link(), options);
    other.sync().await;
    let bytes_under = |tablet: &Tablet, part: &str| -> u64 {
        let files = tablet.disk.files().into_iter();
        files.filter(|(path, _)| path.to_string_lossy().contains(part)).map(|it| it.1).sum()
    };
    let own = bytes_under(tablet, "/captures/") + bytes_under(tablet, "/own/");
    let needed = 2 * bytes_under(&other, "/replica/") + bytes_under(tablet, "/replica/");
    assert!(needed > (CAPACITY - own) * 2 / 5, "{story}, and then {error} for {needed} bytes");
    assert!(tablet.engine.status().complete, "{story}");
}
