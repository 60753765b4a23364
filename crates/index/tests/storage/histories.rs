//! Random histories of commits, upkeep and faults.

use cellsync_host::{Fault, Host, MemoryDisk};
use cellsync_index::{Index, Snapshot};
use rand::RngExt;
use rand::seq::IndexedRandom;

use crate::model::{Change, Model, faults, open, rng, settle, space};

fn run(seed: u64, possible_faults: &[Fault]) {
    let (rng, disk) = (&mut rng(seed), MemoryDisk::new(seed));
    let (mut index, mut model) = (open(&disk), Model::default());
    // Failed commits that a crash may yet bring to light.
    let mut in_doubt: Vec<Model> = Vec::new();
    let mut old: Vec<(Snapshot, Model)> = Vec::new();
    for _ in 0..40 {
        if let Some(&fault) = possible_faults.choose(rng).filter(|_| rng.random_ratio(1, 3)) {
            disk.inject(rng.random_range(0..30), fault);
        }
        if !possible_faults.is_empty() && rng.random_ratio(1, 6) {
            let capacity = disk.used_bytes() + rng.random_range(0..40_000);
            disk.set_capacity(rng.random_ratio(1, 3).then_some(capacity));
        }
        match rng.random_range(0..10) {
            0..6 => {
                let mut next = model.clone();
                match next.apply(&mut index, Change::random(rng), rng.random()) {
                    Ok(()) => (model, in_doubt) = (next, Vec::new()),
                    Err(_) => in_doubt.push(next),
                }
            }
            6 => drop(settle(&mut index)),
            7 => drop(index.maintain()),
            8 => drop(index.scrub(50_000)),
            _ => old.push((index.snapshot(), model.clone())),
        }
        if disk.is_halted() || rng.random_ratio(1, 8) {
            drop(index);
            if rng.random() {
                disk.lose_power()
            } else {
                disk.restart()
            }
            index = open(&disk);
            let note = index.snapshot().note().to_vec();
            model = in_doubt.drain(..).find(|next| next.note == note).unwrap_or(model);
        }
        model.check(&index.snapshot());
    }
    old.iter().for_each(|(snapshot, model)| model.check(snapshot));
    disk.set_capacity(None);
    disk.lose_power();
    settle(&mut open(&disk)).unwrap();
    assert_eq!(faults(&disk), [""; 0]);
}

#[test]
fn an_index_follows_a_plain_map() {
    (0..8).for_each(|seed| run(seed, &[]));
}

#[test]
fn an_index_follows_a_plain_map_through_crashes_failed_writes_and_full_disks() {
    let faults = [Fault::PowerLoss, Fault::Kill, Fault::Error, Fault::SyncError];
    (100..140).for_each(|seed| run(seed, &faults));
}

#[test]
fn on_a_real_disk_removals_between_steps_of_compaction_last_and_old_snapshots_stay_whole() {
    let dir = tempfile::tempdir().unwrap();
    let open = || Index::open(Host::real().disk, dir.path(), space()).unwrap();
    let (mut index, mut model) = (open(), Model::default());
    model.apply(&mut index, Change::inserting(25_000), 0).unwrap();
    let (first, first_model) = (index.snapshot(), model.clone());
    let files = || std::fs::read_dir(dir.path()).unwrap().map(|entry| entry.unwrap().path());
    let old_files: Vec<_> = files().collect();
    std::thread::scope(|scope| {
        scope.spawn(|| (0..5).for_each(|_| first_model.check(&first)));
        model.apply(&mut index, Change::removing(20_000), 1).unwrap();
        for seed in 2..30 {
            index.maintain().unwrap();
            model.apply(&mut index, Change::removing(100), seed).unwrap();
        }
        settle(&mut index).unwrap();
    });
    assert!(old_files.iter().filter(|path| !path.exists()).count() > 3);
    first_model.check(&first);
    model.check(&open().snapshot());
}
