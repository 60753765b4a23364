//! A read error that passes in the middle of a call or a change.

use cellsync_codec::Key;
use cellsync_host::{Fault, MemoryDisk};
use cellsync_index::{Filter, Index, Query, search};

use crate::model::{Change, Model, faults, open, random_point, rng, settle, used_disk};

/// Has every page of the files whose names have `part` fail once.
fn blank(disk: &MemoryDisk, part: &str) {
    for (path, size) in disk.files().iter().filter(|it| it.0.to_string_lossy().contains(part)) {
        (0..*size).step_by(4096).for_each(|offset| disk.break_sector(path, offset).unwrap());
        disk.mend_sectors(path).unwrap();
    }
}

fn filter(json: serde_json::Value) -> Filter {
    Filter::try_from(json).unwrap()
}

fn assert_each_is_found_by_its_point(index: &Index, model: &Model) {
    let snapshot = index.snapshot();
    for id in model.records.keys().step_by(7) {
        let record = snapshot.get(id).unwrap();
        let point = &snapshot.point_of(&record).unwrap();
        let hits = search(&[&snapshot], Query { point, k: 10, filter: None }).hits;
        assert!(hits.iter().any(|hit| hit.record.code == record.code), "{id}");
    }
}

#[test]
fn a_change_that_met_a_read_error_commits_nothing_that_it_made_of_zeros() {
    let (base, before) = used_disk(2300);
    for seed in 0..48 {
        let (disk, mut model) = (base.copy(seed), before.clone());
        let mut index = open(&disk);
        disk.inject(seed, Fault::PassingReadError);
        if model.apply(&mut index, Change::inserting(1500), 0).is_err() {
            model = before.clone();
            model.apply(&mut index, Change::inserting(1500), 0).unwrap();
        }
        drop(index);
        disk.restart();
        let index = open(&disk);
        model.check(&index.snapshot());
        assert_each_is_found_by_its_point(&index, &model);
        assert_eq!(faults(&disk), [""; 0]);
    }
}

#[test]
fn upkeep_that_met_a_read_error_commits_nothing_that_it_made_of_zeros() {
    let (base, mut model) = used_disk(2300);
    let change = Change { inserts: 1500, removals: 1200, regroups: false };
    model.apply(&mut open(&base), change, 0).unwrap();
    for seed in 0..32 {
        let disk = base.copy(seed);
        let mut index = open(&disk);
        disk.inject(3 * seed, Fault::PassingReadError);
        settle(&mut index).or_else(|_| settle(&mut index)).unwrap();
        model.check(&index.snapshot());
        assert_each_is_found_by_its_point(&index, &model);
    }
}

#[test]
fn a_snapshot_is_damaged_from_its_first_failed_page_until_upkeep_has_read_that_again() {
    let (disk, model) = used_disk(2300);
    let mut index = open(&disk);
    for part in [".records", ".texts", ".tables", ".leaves", ".brief"] {
        let old = index.snapshot();
        model.check(&old);
        blank(&disk, part);
        assert!(old.is_damaged() && index.is_busy(), "{part}");
        settle(&mut index).unwrap();
        assert!(old.is_damaged() && !index.snapshot().is_damaged(), "{part}");
    }
}

#[test]
fn a_key_that_cannot_be_looked_up_is_not_taken_for_absent() {
    let (disk, model) = used_disk(2300);
    let (snapshot, key) = (open(&disk).snapshot(), Key::of(model.records.keys().next().unwrap()));
    blank(&disk, "");
    assert!(snapshot.contains(key));
    assert!(snapshot.without([key]).count() < snapshot.count());
}

#[test]
fn a_filter_that_passes_nothing_survives_the_loss_of_the_last_liveness_bits() {
    let (disk, mut model) = (MemoryDisk::new(0), Model::default());
    let mut index = open(&disk);
    for (seed, inserts) in (0..).zip([9000, 200]) {
        model.apply(&mut index, Change::inserting(inserts), seed).unwrap();
    }
    drop(index);
    for (path, _) in disk.files().iter().filter(|it| it.0.to_string_lossy().ends_with(".brief")) {
        cellsync_host::Disk::remove_file(&*disk, path).unwrap();
    }
    let (damaged, other) = (open(&disk).snapshot(), MemoryDisk::new(0));
    let mut index = open(&other);
    let mut change = index.begin();
    let original = |number: u64| cellsync_index::Original {
        id: number.to_string(),
        payload: if number < 1000 { r#"{"n":-1}"# } else { "" }.into(),
        point: random_point(&mut rng(number)),
        terms: Default::default(),
    };
    change.upsert_originals(&Vec::from_iter((0..2000).map(original)), &|_| None).unwrap();
    let captures = change.commit(&[]).unwrap();
    let (point, filter) = (&random_point(&mut rng(0)), filter(serde_json::json!({"n": -1})));
    let found = search(&[&damaged, &captures], Query { point, k: 10, filter: Some(&filter) });
    assert_eq!(found.hits.len(), 10);
}

#[test]
fn zeros_that_only_an_old_snapshot_has_leave_the_newest_one_sound() {
    let (disk, _) = used_disk(2300);
    let mut index = open(&disk);
    settle(&mut index).unwrap();
    let old = index.snapshot();
    blank(&disk, "");
    index.maintain().unwrap();
    assert!(old.is_damaged() && !index.snapshot().is_damaged());
    old.members().for_each(drop);
    assert!(!index.snapshot().is_damaged(), "the newest snapshot passes for damaged");
}
