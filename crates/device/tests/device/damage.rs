//! Files that are cut, zeroed, flipped, lost or older than the rest.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use cellsync::{Capture, Engine, Metric, Options, Tuning};
use cellsync_host::{Disk, Fault, MemoryDisk};
use proptest::prelude::*;
use proptest::test_runner::RngSeed;

use crate::fixture::*;

const INDEXES: &str = "/tablet/index";

/// A killed device with the calls 0..3, 3..4 and 4..7 in one segment. Also returns that segment,
/// and its size after each call.
fn three_calls() -> (Arc<MemoryDisk>, PathBuf, [u64; 3]) {
    let disk = MemoryDisk::new(1);
    let engine = open(&disk, &enrolled(Tuning::default())).unwrap();
    let sizes = [0..3, 3..4, 4..7].map(|numbers| {
        add(&engine, numbers).unwrap();
        files(&disk, ".log")[0].1
    });
    let segment = files(&disk, ".log")[0].0.clone();
    (disk, segment, sizes)
}

/// A device with captures in the index, the memtable and many segments, and with some deleted.
fn busy_device() -> Arc<MemoryDisk> {
    let disk = MemoryDisk::new(1);
    let engine = open(&disk, &enrolled(tiny())).unwrap();
    (0..12).try_for_each(|i| add(&engine, 5 * i..5 * i + 5).map(drop)).unwrap();
    delete(&engine, 0..10).unwrap();
    finish_upkeep(&engine).unwrap();
    add(&engine, 60..62).unwrap();
    engine.flush().unwrap();
    disk
}

fn scrub(engine: &Engine) {
    while !engine.scrub(1 << 20).unwrap() {}
    finish_upkeep(engine).unwrap();
}

fn replace_folder(disk: &MemoryDisk, from: &MemoryDisk, folder: &str) {
    disk.remove_dir_all(Path::new(folder)).unwrap();
    for (path, size) in files(from, folder) {
        disk.create_dir_all(path.parent().unwrap()).unwrap();
        let bytes = from.open(&path).unwrap().map(0..size).unwrap();
        disk.create(&path).unwrap().write_at(0, &bytes).unwrap();
    }
}

#[test]
fn a_tail_that_is_cut_or_zeroed_at_any_byte_keeps_every_whole_call() {
    let (original, segment, sizes) = three_calls();
    for (end, zeros) in
        (0..=sizes[2]).flat_map(|end| [(end, None), (end, Some(sizes[2])), (end, Some(4096))])
    {
        let disk = original.copy(1);
        let file = disk.open(&segment).unwrap();
        file.set_size(end).and_then(|()| file.set_size(zeros.unwrap_or(end))).unwrap();
        let whole = [0, 3, 4, 7][sizes.iter().filter(|&&size| size <= end).count()];
        let engine = open(&disk, &enrolled(Tuning::default())).unwrap();
        assert_eq!(
            (found(&engine), engine.status().last_error),
            (set(0..whole), None),
            "{end} {zeros:?}"
        );

        add(&engine, [9]).unwrap();
        drop(engine);
        let engine = open(&disk, &enrolled(Tuning::default())).unwrap();
        assert_eq!(
            (found(&engine), engine.status().last_error),
            (set((0..whole).chain([9])), None)
        );
    }
}

#[test]
fn any_flipped_bit_of_the_log_is_reported_and_costs_one_capture() {
    let (original, segment, sizes) = three_calls();
    for bit in 0..8 * sizes[2] {
        let disk = original.copy(1);
        disk.flip_bit(&segment, bit).unwrap();
        assert_eq!(verify(&disk).len(), 1, "bit {bit}");
        for reopenings in 0..3 {
            let engine = open(&disk, &enrolled(Tuning::default())).unwrap();
            add(&engine, [100 + reopenings]).unwrap();
            assert_eq!(found(&engine).len() as u64, 7 + reopenings, "bit {bit}");
            assert!(engine.status().last_error.unwrap().contains("damaged"));
        }
    }
}

#[test]
fn a_flipped_bit_just_before_a_torn_call_is_still_damage() {
    let (original, segment, sizes) = three_calls();
    for (byte, end) in (sizes[0]..sizes[1]).flat_map(|byte| [(byte, sizes[1] + 20), (byte, 4096)]) {
        let disk = original.copy(1);
        let file = disk.open(&segment).unwrap();
        file.set_size(sizes[1] + 20).and_then(|()| file.set_size(end)).unwrap();
        disk.flip_bit(&segment, 8 * byte).unwrap();
        let engine = open(&disk, &enrolled(Tuning::default())).unwrap();
        assert_eq!((found(&engine), engine.status().damage.len()), (set(0..3), 1), "byte {byte}");
    }
}

#[test]
fn damage_to_a_call_of_vectors_with_many_zeros_is_not_taken_for_a_torn_write() {
    // One bit is told by the entry alone, as it must be in the log of an older release.
    for (bits, has_journal) in [(1, false), (3, true)] {
        let (disk, options) = (MemoryDisk::new(1), Options::embedded(384, Metric::L2));
        let engine = open(&disk, &options).unwrap();
        let padded = Vec::from_iter((0..20).map(|n| [vector(n), vec![0.0; 376]].concat()));
        engine.add(&Vec::from_iter(padded.iter().map(|values| Capture::new(values)))).unwrap();
        drop(engine);
        for (journal, _) in files(&disk, "@journal").iter().filter(|_| !has_journal) {
            disk.remove_file(journal).unwrap();
        }
        (0..bits).for_each(|bit| disk.flip_bit(&files(&disk, ".log")[0].0, 640 + bit).unwrap());
        let status = open(&disk, &options).unwrap().status();
        let is_reported = status.damage.iter().any(|report| report.contains("capture log"));
        assert!(status.count == 19 && is_reported, "{bits} bits: {status:?}");
    }
}

#[test]
fn a_blank_sector_in_the_last_call_is_damage_once_upkeep_has_seen_that_call() {
    let disk = MemoryDisk::new(1);
    let engine = open(&disk, &enrolled(Tuning::default())).unwrap();
    for numbers in [0..1, 1..20] {
        add(&engine, numbers).unwrap();
        (0..2).for_each(|_| _ = engine.maintain().unwrap());
    }
    drop(engine);
    disk.open(&files(&disk, ".log")[0].0).unwrap().write_at(512, &[0; 512]).unwrap();
    let engine = open(&disk, &enrolled(Tuning::default())).unwrap();
    assert!(found(&engine).is_superset(&set([0, 1, 19])) && !engine.status().damage.is_empty());
}

#[test]
fn a_zeroed_sector_in_the_middle_is_damage_and_both_sides_stay() {
    let disk = MemoryDisk::new(1);
    let engine = open(&disk, &enrolled(Tuning::default())).unwrap();
    (0..20).try_for_each(|number| add(&engine, [number]).map(drop)).unwrap();
    drop(engine);
    disk.open(&files(&disk, ".log")[0].0).unwrap().write_at(512, &[0; 512]).unwrap();
    let engine = open(&disk, &enrolled(Tuning::default())).unwrap();
    let kept = found(&engine);
    assert!(kept.is_superset(&set((0..4).chain(15..20))) && kept.len() < 20, "{kept:?}");
    assert_eq!(engine.status().damage.len(), 1);
}

#[test]
fn a_scrub_finds_damage_in_a_closed_segment_and_the_capture_stays_searchable() {
    let disk = busy_device();
    disk.flip_bit(&files(&disk, ".log")[2].0, 300).unwrap();
    let engine = open(&disk, &enrolled(tiny())).unwrap();
    assert_eq!((engine.status().damage.len(), engine.status().pending), (0, 72));
    scrub(&engine);
    assert_eq!((engine.status().damage.len(), engine.status().pending), (1, 71));
    assert_eq!(found(&engine), set(10..62));
}

#[test]
fn losing_any_one_file_but_a_segment_loses_nothing() {
    let original = busy_device();
    for (path, _) in
        original.files().iter().filter(|(path, _)| path.extension() != Some("log".as_ref()))
    {
        let disk = original.copy(1);
        disk.remove_file(path).unwrap();
        let engine = open(&disk, &enrolled(tiny())).unwrap();
        scrub(&engine);
        assert_eq!((found(&engine), engine.status().pending), (set(10..62), 72), "{path:?}");
    }
}

#[test]
fn a_lost_segment_is_reported_and_its_writes_stay_pending() {
    let disk = busy_device();
    disk.remove_file(&files(&disk, ".log")[2].0).unwrap();
    let status = open(&disk, &enrolled(tiny())).unwrap().status();
    assert!(status.last_error.as_ref().unwrap().contains("lost 10 writes"), "{status:?}");
    assert_eq!(status.pending, 72);
}

#[test]
fn the_index_follows_the_log_whichever_of_them_is_old_or_gone() {
    let old = busy_device();
    let new = old.copy(1);
    let engine = open(&new, &enrolled(tiny())).unwrap();
    delete(&engine, 10..20).and_then(|()| add(&engine, 100..120)).unwrap();
    finish_upkeep(&engine).unwrap();
    drop(engine);
    let current = set((20..62).chain(100..120));
    // Another copy has given the same numbers to other writes.
    let twin = old.copy(2);
    add(&open(&twin, &enrolled(tiny())).unwrap(), 200..230).unwrap();

    let cases = [
        (&old, INDEXES, &current),
        (&twin, INDEXES, &current),
        (&MemoryDisk::new(1), INDEXES, &current),
        (&old, "/tablet/captures", &set(10..62)),
    ];
    for (source, folder, expected) in cases {
        let disk = new.copy(1);
        replace_folder(&disk, source, folder);
        assert_eq!(&found(&open(&disk, &enrolled(tiny())).unwrap()), expected);
    }
}

proptest! {
    #![proptest_config(ProptestConfig {
        rng_seed: RngSeed::Fixed(1), failure_persistence: None, cases: 400, ..Default::default()
    })]

    #[test]
    fn a_flipped_bit_outside_the_segments_is_mended(file: usize, bit: u64) {
        let disk = busy_device();
        let mut others = disk.files();
        others.retain(|(path, size)| *size > 0 && path.extension() != Some("log".as_ref()));
        let (path, size) = &others[file % others.len()];
        disk.flip_bit(path, bit % (8 * size)).unwrap();
        let engine = open(&disk, &enrolled(tiny())).unwrap();
        scrub(&engine);
        prop_assert_eq!((found(&engine), engine.status().pending), (set(10..62), 72), "{:?}", path);
    }

    #[test]
    fn any_bytes_in_any_of_the_captures_files_invent_nothing(file: usize, offset: u64, bytes: Vec<u8>) {
        let disk = busy_device();
        let files = files(&disk, "/captures/");
        let (path, size) = &files[file % files.len()];
        disk.open(path).unwrap().write_at(offset % (size + 1), &bytes).unwrap();
        let engine = open(&disk, &enrolled(tiny())).unwrap();
        scrub(&engine);
        let found = found(&engine);
        prop_assert!(found.is_subset(&set(10..62)) && found.len() >= 49, "{:?}", found);
    }
}

#[test]
fn an_unreadable_sector_in_any_file_stops_no_open_add_or_delete_and_no_loss_goes_unreported() {
    let original = busy_device();
    for (path, _) in original.files().into_iter().filter(|(_, size)| *size > 0) {
        let disk = original.copy(1);
        disk.break_sector(&path, 0).unwrap();
        let engine = open(&disk, &enrolled(tiny())).unwrap_or_else(|e| panic!("{path:?}: {e}"));
        // The first try may be what meets the sector.
        add(&engine, [100]).or_else(|_| add(&engine, [100])).unwrap();
        delete(&engine, [20]).unwrap();
        scrub(&engine);
        engine.flush().unwrap();
        let (kept, all) = (found(&engine), set((10..20).chain(21..62).chain([100])));
        let is_reported =
            path.extension() == Some("log".as_ref()) && !engine.status().damage.is_empty();
        assert!(kept == all || (is_reported && kept.contains(&100)), "{path:?}: {kept:?}");
    }
}

#[test]
fn an_add_leaves_a_long_rebuild_of_the_index_to_upkeep() {
    let (disk, options) = (MemoryDisk::new(1), enrolled(tiny()));
    add(&open(&disk, &options).unwrap(), 0..500).unwrap();
    disk.remove_dir_all(Path::new(INDEXES)).unwrap();
    let engine = open(&disk, &options).unwrap();
    add(&engine, [500]).and_then(|_| add(&engine, 501..520)).unwrap();
    assert_eq!((files(&disk, INDEXES), found(&engine)), (Vec::new(), set(0..520)));
    finish_upkeep(&engine).unwrap();
    assert!(!files(&disk, INDEXES).is_empty() && found(&engine) == set(0..520));
}

#[test]
fn a_lost_index_of_many_captures_is_rebuilt_by_lives_that_are_each_cut_short() {
    let (disk, options) = (MemoryDisk::new(1), enrolled(tiny()));
    add(&open(&disk, &options).unwrap(), 0..1000).unwrap();
    disk.remove_dir_all(Path::new(INDEXES)).unwrap();
    let whole = disk.copy(1);
    let before = whole.counters().changes;
    let live = |disk| open(disk, &options).and_then(|engine| engine.maintain());
    live(&whole).unwrap();
    let life = (whole.counters().changes - before) * 2 / 3;

    let is_rebuilt = (0..4).any(|_| {
        disk.restart();
        disk.inject(life, Fault::Kill);
        live(&disk).is_ok() && !disk.is_halted()
    });
    disk.restart();
    assert!(is_rebuilt && found(&open(&disk, &options).unwrap()) == set(0..1000));
}

#[test]
fn an_end_of_the_log_that_is_unreadable_and_then_blank_is_reported() {
    let disk = MemoryDisk::new(1);
    let engine = open(&disk, &enrolled(Tuning::default())).unwrap();
    add(&engine, [0]).unwrap();
    // It is killed before the journal hears of that add.
    let (disk, (segment, size)) = (disk.copy(1), files(&disk, ".log").remove(0));
    disk.break_sector(&segment, 0).unwrap();
    drop(open(&disk, &enrolled(Tuning::default())).unwrap());
    disk.mend_sectors(&segment).unwrap();
    disk.open(&segment).unwrap().write_at(0, &vec![0; size as usize]).unwrap();
    let status = open(&disk, &enrolled(Tuning::default())).unwrap().status();
    assert_eq!((status.pending, status.damage.len()), (0, 1), "{status:?}");
}
