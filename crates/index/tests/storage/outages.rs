//! A disk that refuses reads for a while, and has lost nothing.

use std::sync::Arc;

use cellsync_host::MemoryDisk;
use cellsync_index::Index;

use crate::model::{Change, Model, faults, open, settle, used_disk};

/// Turns every mapped page into zeros for good, while the files stay whole.
fn blank_mappings(disk: &MemoryDisk) {
    for (path, size) in disk.files() {
        (0..size).step_by(4096).for_each(|offset| disk.break_sector(&path, offset).unwrap());
    }
}

fn mend(disk: &MemoryDisk) {
    disk.fail_reads(0);
    disk.files().iter().for_each(|(path, _)| disk.mend_sectors(path).unwrap());
}

fn search_in_vain(index: &Index, model: &Model) {
    assert!(index.snapshot().get(model.records.keys().next().unwrap()).is_none());
}

#[test]
fn pages_that_failed_during_an_outage_are_read_again_before_a_repair() {
    let (base, before) = used_disk(2300);
    for first in ["upkeep", "scrub", "write"] {
        let (disk, mut model) = (base.copy(0), before.clone());
        let mut index = open(&disk);
        blank_mappings(&disk);
        search_in_vain(&index, &model);
        mend(&disk);
        match first {
            "scrub" => while !index.scrub(100_000).unwrap() {},
            "write" => model.apply(&mut index, Change::inserting(900), 0).unwrap(),
            _ => {}
        }
        settle(&mut index).unwrap();
        assert_eq!(index.snapshot().count(), model.records.len(), "{first}");
        model.check(&index.snapshot());
        assert_eq!(faults(&disk), [""; 0]);
    }
}

#[test]
fn no_record_is_dropped_while_the_disk_refuses_every_read() {
    let (disk, model) = used_disk(2300);
    let mut index = open(&disk);
    blank_mappings(&disk);
    disk.fail_reads(u32::MAX);
    search_in_vain(&index, &model);
    for _ in 0..3 {
        _ = (index.maintain(), index.scrub(100_000));
        assert_eq!(index.snapshot().count(), model.records.len());
    }
    mend(&disk);
    settle(&mut index).unwrap();
    model.check(&index.snapshot());
}

#[test]
fn a_repair_is_not_committed_if_the_outage_that_it_met_has_ended() {
    let (disk, model) = used_disk(2300);
    let mut index = open(&disk);
    let mut change = index.begin();
    blank_mappings(&disk);
    change.regroup(|member| Some(member.cell)).unwrap();
    mend(&disk);
    change.commit(&model.note).unwrap_err();
    settle(&mut index).unwrap();
    model.check(&index.snapshot());
}

/// Opens the index while the disk refuses the files whose names have `part`, and runs its upkeep.
fn open_while_refused(disk: &Arc<MemoryDisk>, part: &str) -> Index {
    for (path, size) in disk.files() {
        let sectors = (0..size).step_by(4096).filter(|_| path.to_string_lossy().contains(part));
        sectors.for_each(|offset| disk.break_sector(&path, offset).unwrap());
    }
    let mut index = open(disk);
    _ = (settle(&mut index), index.scrub(100_000));
    index
}

#[test]
fn records_outlast_an_open_at_which_every_page_is_refused() {
    let (base, model) = used_disk(2300);
    for part in ["", "journal", ".records", ".tables"] {
        let disk = base.copy(0);
        for _ in 0..2 {
            assert!(!open_while_refused(&disk, part).is_worth_opening_again(), "{part:?}");
        }
        let index = open_while_refused(&disk, part);
        mend(&disk);
        assert_eq!(index.is_worth_opening_again(), index.is_provisional(), "{part:?}");
        drop(index);
        let mut index = open(&disk);
        assert_eq!(index.snapshot().count(), model.records.len(), "{part:?}");
        settle(&mut index).unwrap();
        model.check(&index.snapshot());
        assert_eq!(faults(&disk), [""; 0]);
    }
}

#[test]
fn files_that_stay_refused_are_removed_once_they_are_given_up() {
    let (disk, _) = used_disk(2300);
    let bytes = || {
        let segments = disk.files().into_iter().filter(|(path, _)| path.extension().is_some());
        segments.map(|(_, size)| size).sum::<u64>()
    };
    let before = bytes();
    let mut index = open_while_refused(&disk, "journal");
    assert!(index.is_provisional() && bytes() >= before);
    index.give_up_refused_files();
    assert!(!index.is_provisional() && bytes() == 0);
}
