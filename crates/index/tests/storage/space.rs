//! What an index takes of the disk, and what it does when the disk is full.

use cellsync_codec::{Key, Record};
use cellsync_host::MemoryDisk;
use cellsync_index::{Error, Result};

use crate::model::{Change, Model, POOL, faults, open, settle, used_disk};

fn is_full<T>(outcome: Result<T>) -> bool {
    outcome.is_err_and(|error| error.is_disk_full())
}

#[test]
fn an_empty_index_writes_nothing_and_a_tiny_one_little() {
    let disk = MemoryDisk::new(0);
    let mut index = open(&disk);
    settle(&mut index).unwrap();
    assert!(index.scrub(1).unwrap());
    assert_eq!(disk.files(), []);
    Model::default().apply(&mut index, Change::inserting(20), 0).unwrap();
    assert!(disk.used_bytes() < 100_000, "{:?}", disk.files());
}

#[test]
fn a_commit_of_one_record_writes_a_few_kilobytes() {
    let (disk, mut model) = used_disk(20_000);
    let mut index = open(&disk);
    let before = disk.counters();
    for seed in 0..300 {
        model.apply(&mut index, Change::inserting(1), seed).unwrap();
        settle(&mut index).unwrap();
    }
    let after = disk.counters();
    assert!(after.bytes_written - before.bytes_written < 300 * 12_000, "{before:?} {after:?}");
    assert!(after.syncs - before.syncs < 300 * 5, "{before:?} {after:?}");
}

#[test]
fn space_comes_back_after_removals() {
    let (disk, mut model) = used_disk(30_000);
    let mut index = open(&disk);
    model.apply(&mut index, Change::removing(25_000), 0).unwrap();
    settle(&mut index).unwrap();
    model.check(&index.snapshot());
    let fresh = used_disk(model.records.len()).0.used_bytes();
    assert!(disk.used_bytes() < fresh * 3 / 2, "{} against {fresh}", disk.used_bytes());

    model.apply(&mut index, Change::removing(usize::MAX), 1).unwrap();
    settle(&mut index).unwrap();
    assert!(disk.used_bytes() < 200_000, "{:?}", disk.files());
}

#[test]
fn a_full_disk_refuses_inserts_but_takes_removals_which_free_space() {
    for records in [300, 3000, 20_000] {
        let (disk, mut model) = used_disk(records);
        let full = disk.used_bytes();
        disk.set_capacity(Some(full));
        let mut index = open(&disk);
        assert!(is_full(model.clone().apply(&mut index, Change::inserting(records / 4), 0)));
        model.check(&index.snapshot());

        for seed in 1..=10 {
            // Another program takes whatever comes free.
            disk.set_capacity(Some(disk.used_bytes()));
            let change = Change { inserts: 0, removals: records / 12, regroups: seed == 5 };
            model.apply(&mut index, change, seed).unwrap();
            for _ in 0..500 {
                let outcome = index.maintain();
                assert!(outcome.is_ok() || is_full(outcome));
            }
            let writes = disk.counters().writes;
            (0..50).for_each(|_| drop(index.maintain()));
            assert_eq!(disk.counters().writes, writes, "upkeep that can't succeed still writes");
        }
        assert!(disk.used_bytes() < full * 9 / 10, "{} of {full}", disk.used_bytes());
        disk.set_capacity(Some(full));
        model.apply(&mut index, Change::inserting(10), 11).unwrap();
        disk.lose_power();
        model.check(&open(&disk).snapshot());
    }
}

#[test]
fn a_disk_that_fills_at_any_byte_keeps_the_last_commit_and_gets_its_space_back() {
    let (base, before) = used_disk(1000);
    for room in (0..).step_by(3001) {
        let disk = base.copy(0);
        let (mut index, mut model) = (open(&disk), before.clone());
        disk.set_capacity(Some(disk.used_bytes() + room));
        let outcome = model.apply(&mut index, Change::inserting(500), 0);
        if outcome.is_ok() {
            return model.check(&index.snapshot());
        }
        assert!(is_full(outcome));
        model = before.clone();
        model.apply(&mut index, Change::removing(5), 1).unwrap();
        let outcome = settle(&mut index);
        assert!(outcome.is_ok() || is_full(outcome));
        disk.lose_power();
        model.check(&open(&disk).snapshot());
        assert_eq!(faults(&disk), [""; 0]);
    }
}

#[test]
fn a_dropped_transaction_and_a_refused_record_change_nothing() {
    let (disk, model) = used_disk(100);
    let mut index = open(&disk);
    let (id, stored) = model.records.first_key_value().unwrap();
    let record = Record { id: "new", payload: "", code: &POOL.codes[0] };
    let mut change = index.begin();
    (0..3000).for_each(|_| change.insert(0, record).unwrap());
    assert!(change.remove(stored.cell, Key::of(id)).unwrap());
    drop(change);
    model.check(&index.snapshot());

    let (long, mut change) = ("x".repeat(5000), index.begin());
    let bad = [Record { id: &long, ..record }, Record { payload: &long, ..record }];
    for record in bad.into_iter().chain([Record { code: &[1, 2, 3], ..record }]) {
        assert!(matches!(change.insert(0, record), Err(Error::Invalid(_))));
    }
    assert!(!change.remove(stored.cell + 1, Key::of(id)).unwrap());
    model.check(&change.commit(&model.note).unwrap());
    model.check(&open(&disk).snapshot());
}

#[test]
fn hidden_records_are_gone_from_one_snapshot_only() {
    let (disk, model) = used_disk(100);
    let whole = open(&disk).snapshot();
    let ids: Vec<_> = model.records.keys().take(2).collect();
    let rest = whole.without([Key::of(ids[0]), Key(1)]).without([Key::of(ids[1])]);
    let mut expected = model.clone();
    expected.records.retain(|id, _| !ids.contains(&id));
    assert_eq!(model.within(&rest), expected);
    assert_eq!(rest.count(), expected.records.len());
    assert!(!rest.contains(Key::of(ids[0])) && whole.contains(Key::of(ids[0])));
    expected.check_search(&rest);
    model.check(&whole);
}
