//! The journal: its two files, its growth, and what it costs.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use cellsync::{Engine, Tuning};
use cellsync_host::{Disk, Fault, MemoryDisk, files::read};

use crate::fixture::*;

fn halves() -> [PathBuf; 2] {
    ["a", "b"].map(|half| Path::new(FOLDER).join(format!("captures/@journal.{half}")))
}

/// Where a file's two copies begin.
fn copies(disk: &MemoryDisk, half: &Path) -> [u64; 2] {
    [0, disk.open(half).unwrap().size().unwrap() / 2]
}

/// Where the last batch of the journal ends, in each copy.
fn end_of(disk: &MemoryDisk, half: &Path) -> u64 {
    let bytes = read(disk, half).unwrap().unwrap();
    bytes[..bytes.len() / 2].iter().rposition(|&byte| byte != 0).unwrap() as u64 + 1
}

fn flip_in_both_copies(disk: &MemoryDisk, half: &Path, byte: u64) {
    copies(disk, half).iter().for_each(|copy| disk.flip_bit(half, 8 * (copy + byte)).unwrap());
}

fn reopen(disk: &Arc<MemoryDisk>) -> Engine {
    open(disk, &enrolled(Tuning::default())).unwrap()
}

/// A killed device with the captures 0 to 9, whose last calls deleted 0, 1 and 2.
fn with_deletes() -> Arc<MemoryDisk> {
    let disk = MemoryDisk::new(1);
    let engine = reopen(&disk);
    add(&engine, 0..10).unwrap();
    (0..3).for_each(|number| delete(&engine, [number]).unwrap());
    disk
}

#[test]
fn any_flipped_bit_of_one_file_is_found_by_verify_and_loses_no_delete() {
    let original = with_deletes();
    for half in halves() {
        let bits = |copy| (8 * copy..8 * (copy + end_of(&original, &half))).step_by(3);
        for bit in copies(&original, &half).into_iter().flat_map(bits) {
            let disk = original.copy(1);
            disk.flip_bit(&half, bit).unwrap();
            assert_eq!(verify(&disk).len(), 1, "bit {bit}");
            let engine = reopen(&disk);
            assert_eq!((found(&engine), engine.status().pending), (set(3..10), 13), "bit {bit}");
        }
    }
}

#[test]
fn damage_to_both_files_in_different_records_loses_no_delete() {
    let (original, [a, b]) = (with_deletes(), halves());
    for (early, late) in [(&a, &b), (&b, &a)] {
        let disk = original.copy(1);
        flip_in_both_copies(&disk, early, 20);
        flip_in_both_copies(&disk, late, end_of(&disk, late) - 20);
        let engine = reopen(&disk);
        assert_eq!((found(&engine), engine.status().damage), (set(3..10), Vec::new()));
        drop(engine);
        assert_eq!(verify(&disk), [""; 0], "the open has not mended them");
    }
}

#[test]
fn a_batch_whose_sync_failed_before_a_kill_leaves_no_hole_in_either_file() {
    let original = with_deletes();
    for (seed, lost) in (0..40).flat_map(|seed| halves().map(|half| (seed, half))) {
        let disk = original.copy(seed);
        let engine = reopen(&disk);
        delete(&engine, [3]).unwrap();
        disk.inject(seed % 8, Fault::SyncError);
        _ = delete(&engine, [4]);
        disk.restart();
        let engine = reopen(&disk);
        delete(&engine, 4..6).and_then(|_| delete(&engine, [6])).unwrap();
        disk.lose_power();
        disk.remove_file(&lost).unwrap();
        let engine = reopen(&disk);
        assert_eq!((found(&engine), engine.status().damage), (set(7..10), Vec::new()), "{seed}");
    }
}

#[test]
fn a_record_that_each_copy_has_lost_in_another_place_is_put_together() {
    let (original, [a, b]) = (with_deletes(), halves());
    // A copy with no shift is gone with its file.
    for shifts in [&[0, 1, 2, 3][..], &[0, 0, 3, 3], &[0, 3]] {
        for byte in (0..end_of(&original, &a) - 3).step_by(5) {
            let disk = original.copy(1);
            let places = [&a, &b].map(|half| copies(&disk, half).map(|copy| (half, copy)));
            for ((half, copy), shift) in places.as_flattened().iter().zip(shifts) {
                disk.flip_bit(half, 8 * (copy + byte + shift)).unwrap();
            }
            if shifts.len() == 2 {
                disk.remove_file(&b).unwrap();
            }
            assert_eq!(verify(&disk), ["a copy of the journal is damaged"], "{byte} {shifts:?}");
            let engine = reopen(&disk);
            assert_eq!((found(&engine), engine.status().damage), (set(3..10), Vec::new()));
            drop(engine);
            assert_eq!(verify(&disk), [""; 0], "the open has not mended them");
        }
    }
}

#[test]
fn a_batch_that_is_cut_at_any_byte_of_the_first_file_is_no_fault_and_counts_whole_or_not_at_all() {
    let (after, [a, _]) = (with_deletes(), halves());
    let engine = reopen(&after);
    let before = after.copy(2);
    delete(&engine, 3..9).unwrap();
    let (bytes, end) = (read(&*after, &a).unwrap().unwrap(), end_of(&after, &a));
    for cut in end_of(&before, &a)..=end {
        let disk = before.copy(1);
        disk.open(&a).unwrap().write_at(0, &bytes[..cut as usize]).unwrap();
        assert_eq!(verify(&disk), [""; 0], "cut at {cut}");
        let engine = reopen(&disk);
        let expected = set(if cut == end { 9..10 } else { 3..10 });
        assert_eq!(
            (found(&engine), engine.status().damage),
            (expected, Vec::new()),
            "cut at {cut}"
        );
    }
}

#[test]
fn a_torn_batch_and_a_flipped_bit_in_the_other_files_slack_are_not_taken_for_a_loss() {
    let (disk, [a, b]) = (with_deletes(), halves());
    let end = end_of(&disk, &a);
    disk.open(&a).unwrap().write_at(end, &[0xab; 40]).unwrap();
    disk.flip_bit(&b, 8 * (end + 100)).unwrap();
    let engine = reopen(&disk);
    assert_eq!((found(&engine), engine.status().damage), (set(3..10), Vec::new()));
}

#[test]
fn a_record_that_both_files_have_lost_is_reported_and_costs_no_capture() {
    let original = with_deletes();
    for byte in (0..end_of(&original, &halves()[0])).step_by(7) {
        let disk = original.copy(1);
        halves().iter().for_each(|half| flip_in_both_copies(&disk, half, byte));
        assert_ne!(verify(&disk), [""; 0], "byte {byte}");
        let engine = reopen(&disk);
        let (kept, status) = (found(&engine), engine.status());
        assert!(kept.is_superset(&set(3..10)) && kept.len() <= 8, "byte {byte}: {kept:?}");
        assert!(status.pending >= 12 && !status.damage.is_empty(), "byte {byte}: {status:?}");
    }
}

#[test]
fn the_loss_of_one_file_and_of_any_sector_of_the_other_loses_no_delete() {
    let (original, [a, b]) = (MemoryDisk::new(1), halves());
    let engine = reopen(&original);
    add(&engine, 0..200).unwrap();
    (0..100).for_each(|number| delete(&engine, [number]).unwrap());
    assert!(end_of(&original, &a) > 2 * 4096);
    for (lost, bad) in [(&a, &b), (&b, &a)] {
        for offset in (0..original.open(bad).unwrap().size().unwrap()).step_by(4096) {
            let disk = original.copy(1);
            disk.remove_file(lost).and_then(|()| disk.break_sector(bad, offset)).unwrap();
            assert_eq!(found(&reopen(&disk)), set(100..200), "sector at {offset}");
        }
    }
}

#[test]
fn a_bad_sector_in_a_journal_that_a_full_disk_left_unwritten_fails_no_open() {
    let mut unwritten = 0;
    for capacity in (0..64 << 10).step_by(2048) {
        let original = MemoryDisk::new(1);
        original.set_capacity(Some(capacity));
        let Ok(engine) = open(&original, &enrolled(Tuning::default())) else { continue };
        let is_refused = delete(&engine, [0]).is_err();
        let is_empty = |half: &std::path::PathBuf| {
            read(&*original, half).unwrap().unwrap_or_default().is_empty()
        };
        unwritten += usize::from(is_refused && halves().iter().all(is_empty));
        for half in halves() {
            let bytes = read(&*original, &half).unwrap().unwrap_or_default();
            for offset in (0..bytes.len() as u64).step_by(4096) {
                let disk = original.copy(1);
                disk.break_sector(&half, offset).unwrap();
                let engine = reopen(&disk);
                add(&engine, 1..3).unwrap();
                delete(&engine, [1]).unwrap();
                disk.lose_power();
                assert_eq!(
                    found(&reopen(&disk)),
                    set(2..3),
                    "{capacity} bytes, sector at {offset}"
                );
            }
        }
    }
    assert!(unwritten > 0);
}

#[test]
fn a_journal_whose_only_records_lie_in_bad_sectors_is_not_taken_for_unwritten() {
    for is_cut in [false, true] {
        let (disk, [a, b]) = (with_deletes().copy(1), halves());
        disk.remove_file(&b).unwrap();
        assert!(end_of(&disk, &a) < 4096);
        copies(&disk, &a).iter().for_each(|&copy| disk.break_sector(&a, copy).unwrap());
        if is_cut {
            disk.open(&a).unwrap().set_size(4096).unwrap();
        }
        let error = open(&disk, &enrolled(Tuning::default())).map(drop).unwrap_err();
        assert!(error.to_string().contains("the disk refuses to read"), "{error}");
    }
}

#[test]
fn a_journal_that_is_cut_to_a_bad_page_and_a_blank_one_is_not_taken_for_unwritten() {
    let (disk, [a, b]) = (with_deletes().copy(1), halves());
    disk.remove_file(&b).unwrap();
    disk.open(&a).unwrap().set_size(8192).unwrap();
    disk.break_sector(&a, 0).unwrap();
    assert!(open(&disk, &enrolled(Tuning::default())).is_err(), "its deletes are given up");
}

#[test]
fn a_lost_journal_is_reported_and_built_again_from_the_log() {
    let disk = with_deletes();
    halves().iter().for_each(|half| disk.remove_file(half).unwrap());
    let engine = reopen(&disk);
    assert_eq!((found(&engine), engine.status().pending), (set(0..10), 10));
    assert!(engine.status().last_error.unwrap().contains("the journal is lost"));
}

#[test]
fn a_delete_is_not_saved_to_files_that_have_been_removed() {
    let disk = with_deletes();
    let engine = reopen(&disk);
    halves().iter().for_each(|half| disk.remove_file(half).unwrap());
    delete(&engine, [3]).unwrap();
    drop(engine);
    disk.lose_power();
    assert_eq!(found(&reopen(&disk)), set(4..10));
}

#[test]
fn a_delete_is_one_write_of_each_copy_and_one_sync_of_each_file() {
    let disk = with_deletes();
    let engine = reopen(&disk);
    let before = disk.counters();
    delete(&engine, 3..6).unwrap();
    let after = disk.counters();
    assert_eq!((after.writes - before.writes, after.syncs - before.syncs), (4, 2));
}

/// Deletes one capture after another, as far as the disk lets it. Returns the last deleted.
fn churn(engine: &Engine, numbers: std::ops::Range<u64>) -> Option<u64> {
    let step = |number: &u64| delete(engine, [*number]).and_then(|()| engine.maintain()).is_ok();
    numbers.take_while(step).last()
}

#[test]
fn a_fault_at_any_point_of_a_compaction_loses_no_delete_with_or_without_room() {
    let (original, options) = (MemoryDisk::new(1), plain(Tuning::default()));
    let engine = open(&original, &options).unwrap();
    add(&engine, 0..200).and_then(|_| delete(&engine, 0..100)).unwrap();
    // The end of a check has the journal written anew.
    let check = |engine: &Engine| (0..100).any(|_| engine.scrub(1 << 20).unwrap_or(true));
    finish_upkeep(&engine).unwrap();
    drop(engine);
    for (fault, is_full) in [Fault::PowerLoss, Fault::Kill, Fault::Error, Fault::SyncError]
        .into_iter()
        .flat_map(|fault| [(fault, false), (fault, true)])
    {
        for after in 0.. {
            let disk = original.copy(after);
            let engine = open(&disk, &options).unwrap();
            check(&engine);
            disk.set_capacity(is_full.then(|| disk.used_bytes()));
            disk.inject(after, fault);
            let deleted = churn(&engine, 100..103).map_or(100, |last| last + 1);
            let has_struck = disk.counters().faults > 0;
            drop(engine);
            disk.restart();
            disk.lose_power();
            let engine = open(&disk, &options).unwrap();
            let (kept, story) = (found(&engine), format!("{fault:?} after {after}, {is_full}"));
            assert!([set(deleted..200), set(deleted + 1..200)].contains(&kept), "{story}");
            assert_eq!(engine.status().damage, [""; 0], "{story}");
            if !has_struck {
                assert!(after > 4 && deleted == 103, "{story}");
                break;
            }
        }
    }
}

#[test]
fn deletes_go_on_for_long_on_a_disk_that_gives_the_journal_no_room_to_grow() {
    let (disk, options) = (MemoryDisk::new(1), plain(Tuning { reserve_bytes: 0, ..tiny() }));
    let engine = open(&disk, &options).unwrap();
    add(&engine, 0..600).and_then(|_| engine.flush()).unwrap();
    let size = || files(&disk, "@journal").iter().map(|(_, size)| size).sum::<u64>();
    let before = size();
    for number in 0..500 {
        disk.set_capacity(Some(0));
        delete(&engine, [number]).unwrap_or_else(|error| panic!("{number}: {error}"));
        _ = engine.maintain();
    }
    assert!(size() <= before);
    drop(engine);
    disk.lose_power();
    assert_eq!(found(&open(&disk, &options).unwrap()), set(500..600));
}

#[test]
fn an_open_reads_no_closed_segment_that_the_journal_knows() {
    let (disk, options) = (MemoryDisk::new(1), enrolled(tiny()));
    let engine = open(&disk, &options).unwrap();
    add(&engine, 0..100)
        .and_then(|_| finish_upkeep(&engine))
        .and_then(|()| engine.flush())
        .unwrap();
    drop(engine);
    disk.break_sector(&files(&disk, ".log")[0].0, 0).unwrap();
    let engine = open(&disk, &options).unwrap();
    assert_eq!((found(&engine), engine.status().damage), (set(0..100), Vec::new()));
}
