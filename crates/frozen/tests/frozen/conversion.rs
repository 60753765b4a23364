//! The first open of an earlier release's folder, through faults of the disk.

use cellsync::{Device, Options};
use cellsync_frozen::Recorder;
use cellsync_frozen::story::*;
use cellsync_host::{Disk, Fault, Host, MemoryDisk};

use super::RELEASE;
use crate::*;

const FOLDER: &str = "/tablet";
const LOG: &str = "/tablet/captures/north";

/// A disk that holds the frozen tablet's folder, all of it synced.
fn frozen_disk() -> Arc<MemoryDisk> {
    let disk = MemoryDisk::new(1);
    for (name, bytes) in read_files(&RELEASE.path("tablet")).unwrap() {
        let path = Path::new(FOLDER).join(name);
        disk.create_dir_all(path.parent().unwrap()).unwrap();
        let file = disk.create(&path).unwrap();
        file.write_at(0, &bytes).and_then(|()| file.sync()).unwrap();
        path.ancestors().skip(1).for_each(|dir| disk.sync_dir(dir).unwrap());
    }
    disk
}

fn open(disk: &Arc<MemoryDisk>, link: Arc<dyn Transport>, seed: u64) -> cellsync::Result<Engine> {
    let options = Options::synced("https://cloud.example", RELEASE.token("tablet"));
    Engine::open(Host::simulated(disk.clone(), seed), link, Path::new(FOLDER), &options)
}

fn pending_at_first() -> u64 {
    (PENDING.count() + DELETED_OFFLINE.len()) as u64
}

/// Syncs, and checks that the tablet ends as a sound one does, and that each capture arrives once.
async fn assert_syncs_whole(disk: &Arc<MemoryDisk>, cloud: &Cloud, case: &str) {
    let tablet = open(disk, Arc::new(Recorder::to(cloud.clone())), 99).unwrap();
    let status = tablet.sync(SyncOptions::within(Duration::from_secs(600))).await.unwrap();
    assert!(status.pending == 0 && status.complete, "{case}: {status:?}");
    let is_found = |n: &u64| tablet.get(&id(*n)).unwrap().is_some();
    let captures = BTreeSet::from_iter(CONFIRMED.chain(PENDING));
    let found = BTreeSet::from_iter(captures.iter().copied().filter(is_found));
    assert_eq!(
        (found, status.count),
        (&captures & &after_sync(), after_sync().len() as u64),
        "{case}"
    );
    let mut arrived = feed(cloud).await;
    arrived.sort_unstable();
    assert_eq!(arrived, Vec::from_iter(captures), "{case}");
}

#[tokio::test(start_paused = true)]
async fn a_fault_at_any_point_of_the_conversion_loses_nothing() {
    let (frozen, link) = (frozen_disk(), unused_link());
    let sound = frozen.copy(0);
    drop(open(&sound, link.clone(), 7).unwrap());
    for fault in [Fault::PowerLoss, Fault::Kill, Fault::Error] {
        for point in 0..sound.counters().changes {
            let disk = frozen.copy(point);
            disk.inject(point, fault);
            let opened = open(&disk, link.clone(), 7);
            disk.restart();
            drop(opened);
            let tablet = open(&disk, link.clone(), 8).unwrap();
            let status = tablet.status();
            let expected = (pending_at_first(), on_tablet().len() as u64, 2, true, Vec::new());
            let found = (
                status.pending,
                status.count,
                status.versions.len(),
                status.complete,
                status.damage,
            );
            assert_eq!(found, expected, "{fault:?} at {point}");
            let names = disk.list(Path::new(LOG)).unwrap();
            assert!(
                names.iter().all(|name| name.ends_with(".log")),
                "{fault:?} at {point}: {names:?}"
            );
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_folder_on_a_full_disk_is_searched_and_is_converted_once_there_is_room() {
    let disk = frozen_disk();
    disk.set_capacity(Some(disk.used_bytes()));
    for seed in 0..2 {
        let tablet = open(&disk, unused_link(), seed).unwrap();
        assert_eq!(tablet.status().pending, pending_at_first());
        assert_holds(&tablet, &on_tablet());
        disk.lose_power();
    }
    disk.set_capacity(None);
    assert_syncs_whole(&disk, &RELEASE.cloud("store").await, "").await;
}

#[tokio::test(start_paused = true)]
async fn a_segment_that_is_out_of_reach_at_the_conversion_comes_back_after_a_sync() {
    let frozen = frozen_disk();
    let names = frozen.list(Path::new(LOG)).unwrap();
    for stem in names.iter().filter_map(|name| name.strip_suffix(".log")) {
        for outage in ["its log is away", "all its files are away", "it has a bad sector"] {
            let (disk, cloud) = (frozen.copy(0), RELEASE.cloud("store").await);
            let log = Path::new(LOG).join(format!("{stem}.log"));
            let away = names.iter().filter(|name| match outage {
                "its log is away" => log.ends_with(name),
                "all its files are away" => name.starts_with(stem),
                _ => false,
            });
            let away =
                Vec::from_iter(away.map(|it| (Path::new(LOG).join(it), Path::new("/").join(it))));
            away.iter().for_each(|(path, elsewhere)| disk.rename(path, elsewhere).unwrap());
            if away.is_empty() {
                disk.break_sector(&log, 0).unwrap();
            }
            let tablet = open(&disk, Arc::new(Recorder::to(cloud.clone())), 7).unwrap();
            // It may say that it has left writes behind.
            _ = tablet.sync(SyncOptions::within(Duration::from_secs(600))).await;
            disk.restart();
            drop(tablet);

            away.iter().for_each(|(path, elsewhere)| disk.rename(elsewhere, path).unwrap());
            disk.mend_sectors(&log).unwrap();
            assert_syncs_whole(&disk, &cloud, &format!("{stem}: {outage}")).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_folder_that_has_lost_its_ledger_says_so_and_asks_the_cloud() {
    let disk = frozen_disk();
    for name in ["ledger.a", "ledger.b"] {
        disk.remove_file(&Path::new(LOG).join(name)).unwrap();
    }
    let status = open(&disk, unused_link(), 7).unwrap().status();
    assert!(status.damage.iter().any(|it| it.contains("ledger")), "{status:?}");
    assert!(!status.versions.contains_key("north"), "{status:?}");
    assert_syncs_whole(&disk, &RELEASE.cloud("store").await, "").await;
}

#[test]
fn an_export_reads_an_old_folder_and_changes_nothing() {
    let (dir, out) = (RELEASE.copy_of("tablet"), tempfile::tempdir().unwrap());
    let out = out.path().join("captures.jsonl");
    assert_eq!(Device::export(&dir, &out).unwrap().damage, [""; 0]);
    let lines = std::fs::read(out).unwrap();
    let captures = serde_json::Deserializer::from_slice(&lines).into_iter();
    let exported = BTreeSet::from_iter(captures.map(|capture| number(&capture.unwrap())));
    // The region's record has taken the promoted capture's place.
    let kept = on_tablet().into_iter().filter(|&n| n >= CONFIRMED.start && n != PROMOTED);
    assert_eq!(exported, kept.collect());
    assert_eq!(read_files(dir.path()).unwrap(), read_files(&RELEASE.path("tablet")).unwrap());
}
