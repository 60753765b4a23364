//! Flipped bits, cut files and missing files, in every kind of file.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use cellsync_codec::{Key, Metric, Space};
use cellsync_host::{Disk, MemoryDisk};
use cellsync_index::{Error, Filter, Index, Query, search};
use rand::RngExt;
use rand::seq::IndexedRandom;
use serde_json::json;

use crate::model::{Change, DIR, Model, POOL, faults, open, random_point, rng, settle, used_disk};

fn files_named(disk: &MemoryDisk, part: &str) -> Vec<(PathBuf, u64)> {
    disk.files().into_iter().filter(|(path, _)| path.to_string_lossy().contains(part)).collect()
}

fn scrub(index: &mut Index) {
    while !index.scrub(100_000).unwrap() {}
    settle(index).unwrap();
}

/// Does what the download of lost records begins with.
fn give_up_refused_files(index: &mut Index) {
    index.give_up_refused_files();
    settle(index).unwrap();
}

/// Checks that the index has only records of `model`, says truly which, and can go on. Returns
/// how many it has lost.
fn recover(disk: &Arc<MemoryDisk>, mut index: Index, model: &Model) -> usize {
    scrub(&mut index);
    give_up_refused_files(&mut index);
    let mut kept = model.within(&index.snapshot());
    let lost = model.records.len() - kept.records.len();
    kept.check(&index.snapshot());
    assert_eq!(faults(disk), [""; 0]);
    kept.apply(&mut index, Change { inserts: 30, removals: 30, regroups: true }, u64::MAX).unwrap();
    disk.lose_power();
    kept.check(&open(disk).snapshot());
    lost
}

/// Flips a bit wherever a segment file holds `bytes`.
fn flip_in(disk: &MemoryDisk, bytes: &[u8]) {
    flip_after(disk, "0", bytes, 0);
}

/// Flips the bit that lies `bits` after each place where `bytes` start, in open indexes too.
fn flip_after(disk: &MemoryDisk, files: &str, bytes: &[u8], bits: u64) {
    for (path, size) in files_named(disk, files) {
        let content = disk.open(&path).unwrap().map(0..size).unwrap();
        for (offset, _) in content.windows(bytes.len()).enumerate().filter(|(_, w)| *w == bytes) {
            disk.flip_mapped_bit(&path, offset as u64 * 8 + bits).unwrap();
        }
    }
}

#[test]
fn a_flipped_bit_anywhere_is_survived_whether_or_not_the_index_is_open() {
    let (base, model) = used_disk(2300);
    let rng = &mut rng(1);
    for (path, size) in base.files() {
        for _ in 0..12 {
            let disk = base.copy(0);
            let early = rng.random_bool(0.5).then(|| open(&disk));
            disk.flip_mapped_bit(&path, rng.random_range(0..size * 8)).unwrap();
            recover(&disk, early.unwrap_or_else(|| open(&disk)), &model);
        }
    }
}

#[test]
fn an_unreadable_sector_anywhere_is_survived_and_its_file_is_given_up() {
    let (base, model) = used_disk(2300);
    let rng = &mut rng(4);
    for (path, size) in base.files() {
        for offset in [0, size - 1, rng.random_range(0..size), rng.random_range(0..size)] {
            let disk = base.copy(0);
            let early = rng.random_bool(0.5).then(|| open(&disk));
            disk.break_sector(&path, offset).unwrap();
            let lost = recover(&disk, early.unwrap_or_else(|| open(&disk)), &model);
            assert!(lost == 0 || !path.to_string_lossy().contains("journal"));
        }
    }
}

#[test]
fn a_commit_succeeds_though_the_end_of_a_file_that_it_appends_to_is_unreadable() {
    let (base, before) = used_disk(300);
    for (path, size) in base.files() {
        let (disk, mut model) = (base.copy(0), before.clone());
        let mut index = open(&disk);
        disk.break_sector(&path, size - 1).unwrap();
        model.apply(&mut index, Change::inserting(900), 0).unwrap();
        recover(&disk, index, &model);
    }
}

#[test]
fn a_split_copies_no_damaged_centroid_into_a_new_branch() {
    let (base, before) = used_disk(1000);
    for (path, size) in files_named(&base, ".leaves") {
        for offset in (0..size).step_by(4096) {
            let (disk, mut model) = (base.copy(0), before.clone());
            let mut index = open(&disk);
            disk.break_sector(&path, offset).unwrap();
            model.apply(&mut index, Change::inserting(900), 0).unwrap();
            while !index.scrub(100_000).unwrap() {}

            // A search for many scores nearly all, so only one for few relies on the centroids.
            let (snapshot, rng) = (index.snapshot(), &mut rng(5));
            for point in (0..50).map(|_| random_point(rng)) {
                let tenth = |k| {
                    let hits = search(&[&snapshot], Query { point: &point, k, filter: None }).hits;
                    hits[9].distance
                };
                assert_eq!(tenth(10), tenth(1000), "at byte {offset} of {path:?}");
            }
        }
    }
}

#[test]
fn a_sector_that_a_reader_found_unreadable_is_mended_without_a_scrub() {
    let (base, model) = used_disk(2300);
    // Readers map all that these hold. Other files also have blobs that only an open reads.
    for (path, size) in [".records", ".leaves"].map(|kind| files_named(&base, kind).remove(0)) {
        let disk = base.copy(0);
        let mut index = open(&disk);
        disk.break_sector(&path, size - 1).unwrap();
        settle(&mut index).unwrap();
        model.within(&index.snapshot()).check(&index.snapshot());
        give_up_refused_files(&mut index);
        assert_eq!(faults(&disk), [""; 0]);
    }
}

#[test]
fn the_anchors_digest_is_true_again_once_a_damaged_anchor_is_replaced() {
    let (disk, _) = used_disk(2300);
    let mut index = open(&disk);
    let whole = index.snapshot().anchors().digest();
    flip_after(&disk, "0", &POOL.anchors[0].1, 90);
    scrub(&mut index);
    assert_ne!(index.snapshot().anchors().digest(), whole);
    let mut change = index.begin();
    POOL.anchors.iter().for_each(|(id, anchor)| change.add_anchor(*id, anchor).unwrap());
    assert_eq!(change.anchors().digest(), whole);
}

#[test]
fn a_record_whose_anchor_goes_bad_in_an_open_index_is_withheld() {
    let (disk, model) = used_disk(2300);
    let snapshot = open(&disk).snapshot();
    let (anchor, bytes) = &POOL.anchors[0];
    let needs_it = |code| snapshot.anchors().needed_by(code).any(|id| id == *anchor);
    let (id, _) = model.records.iter().find(|(_, stored)| needs_it(stored.code)).unwrap();
    assert!(snapshot.get(id).is_some());
    flip_after(&disk, "0", bytes, 90);
    assert!(snapshot.get(id).is_none() && snapshot.is_damaged());
}

#[test]
fn a_key_entry_that_goes_bad_after_its_check_removes_no_other_record() {
    let (base, mut model) = used_disk(2300);
    let (id, stored) = model.records.pop_first().unwrap();
    // A bit of the entry's key, of its digest and of its row.
    for bit in [3, 70, 128] {
        let disk = base.copy(0);
        let mut index = open(&disk);
        let mut change = index.begin();
        change.regroup(|_| Some(stored.cell)).unwrap();
        assert!(change.commit(&model.note).unwrap().contains(Key::of(&id)));
        flip_after(&disk, "0", &Key::of(&id).0.to_le_bytes(), bit);
        assert!(index.snapshot().contains(Key::of(&id)));
        let mut change = index.begin();
        assert!(change.remove(stored.cell, Key::of(&id)).unwrap());
        model.records.values_mut().for_each(|other| other.cell = stored.cell);
        model.check(&change.commit(&model.note).unwrap());
    }
}

#[test]
fn a_scrub_ends_in_an_index_that_is_opened_anew_for_each_step() {
    let (disk, model) = used_disk(2300);
    let id = model.records.keys().nth(77).unwrap();
    flip_in(&disk, &Key::of(id).0.to_le_bytes());
    let steps = (0..1000).position(|_| {
        disk.restart();
        open(&disk).scrub(20_000).unwrap()
    });
    assert!(steps.unwrap() > 3);
    assert_eq!(faults(&disk), [""; 0]);
}

#[test]
fn writes_never_turn_damage_into_wrong_records() {
    let (base, model) = used_disk(1300);
    let rng = &mut rng(2);
    for (path, size) in files_named(&base, "0") {
        for seed in 0..30 {
            let disk = base.copy(0);
            disk.flip_bit(&path, rng.random_range(0..size * 8)).unwrap();
            let (mut index, mut model) = (open(&disk), model.clone());
            model.may_have_lost_records = true;
            for step in 0..3 {
                model.apply(&mut index, Change::random(rng), seed * 3 + step).unwrap();
                settle(&mut index).unwrap();
            }
            recover(&disk, index, &model);
        }
    }
}

#[test]
fn scribbled_files_give_no_panic_and_no_record_that_was_not_stored() {
    let (base, model) = used_disk(2300);
    let (rng, files) = (&mut rng(3), files_named(&base, "0"));
    let filter = Filter::try_from(json!({"n": {"gte": 20}, "text": ["", "é"]})).unwrap();
    for round in 0..150 {
        let disk = base.copy(0);
        for (path, size) in files.sample(rng, 2) {
            for _ in 0..rng.random_range(1..20) {
                let fill = [0, 0xFF, rng.random()][rng.random_range(0..3usize)];
                let bytes = vec![fill; rng.random_range(1..600)];
                disk.open(path).unwrap().write_at(rng.random_range(0..*size), &bytes).unwrap();
            }
        }
        let index = open(&disk);
        let (snapshot, point) = (index.snapshot(), random_point(rng));
        for filter in [None, Some(&filter)] {
            for hit in search(&[&snapshot], Query { point: &point, k: 200, filter }).hits {
                let stored = &model.records[&hit.record.id];
                assert_eq!(
                    (hit.record.code, &*hit.record.payload),
                    (stored.code, &*stored.payload)
                );
            }
        }
        // Callers hide records by this list, so it must have all that can be read.
        let listed: BTreeSet<_> = snapshot.members().map(|member| member.key).collect();
        let unlisted = model.records.keys().filter(|id| !listed.contains(&Key::of(id)));
        assert!(unlisted.take(20).all(|id| snapshot.get(id).is_none()));
        if round % 5 == 0 {
            recover(&disk, index, &model);
        }
    }
}

#[test]
fn a_damaged_record_takes_no_other_with_it() {
    let (base, model) = used_disk(2300);
    let id = model.records.keys().nth(77).unwrap();
    let digest = open(&base).snapshot().get(id).unwrap().as_record().digest();
    // A record's text follows 32 bits of its digest.
    for bit in (0..24 * 8).step_by(9) {
        let disk = base.copy(0);
        flip_after(&disk, ".texts", &digest.to_le_bytes()[..4], bit);
        let mut index = open(&disk);
        if let Some(record) = index.snapshot().get(id) {
            // The frame's header has bits that mean nothing.
            assert!(bit / 8 == 5 && record.payload == model.records[id].payload, "bit {bit}");
            continue;
        }
        assert!(faults(&disk).contains(&"1 records can't be read".to_owned()));
        assert!(index.snapshot().is_damaged() && index.is_busy());
        index.maintain().unwrap();
        assert_eq!(index.snapshot().count(), model.records.len() - 1);
        assert_eq!(recover(&disk, index, &model), 1);
    }
}

#[test]
fn a_damaged_copy_of_a_dictionary_loses_no_record() {
    const DICTIONARY_MAGIC: [u8; 4] = [0x37, 0xA4, 0x30, 0xEC];
    let (base, model) = used_disk(2300);
    for files in [&[".texts"][..], &[".anchors", ".brief"]] {
        let disk = base.copy(0);
        files.iter().for_each(|files| flip_after(&disk, files, &DICTIONARY_MAGIC, 0));
        assert_eq!(faults(&disk).len(), 1);
        assert_eq!(recover(&disk, open(&disk), &model), 0);
    }
}

#[test]
fn a_damaged_key_table_hides_no_record_and_loses_none() {
    let (disk, model) = used_disk(2300);
    let id = model.records.keys().nth(77).unwrap();
    flip_in(&disk, &Key::of(id).0.to_le_bytes());
    let index = open(&disk);
    assert!(index.snapshot().get(id).is_some() && index.snapshot().is_damaged());
    assert_eq!(index.snapshot().without([Key::of(id)]).get(id), None);
    assert_eq!(recover(&disk, index, &model), 0);
}

#[test]
fn copying_a_damaged_blob_does_not_hide_the_damage() {
    // The next insert merges the newest record's fragment.
    let (disk, before) = used_disk(100);
    let mut model = before.clone();
    model.apply(&mut open(&disk), Change::inserting(2), 0).unwrap();
    flip_in(
        &disk,
        model.records.keys().find(|id| !before.records.contains_key(*id)).unwrap().as_bytes(),
    );
    let mut index = open(&disk);
    model.apply(&mut index, Change::inserting(3), 1).unwrap();
    assert_eq!(recover(&disk, index, &model), 1);

    // Small commits soon have the key table's file compacted.
    let (disk, mut model) = (MemoryDisk::new(0), Model::default());
    model.apply(&mut open(&disk), Change::inserting(700), 0).unwrap();
    flip_in(&disk, &Key::of(model.records.keys().next().unwrap()).0.to_le_bytes());
    let mut index = open(&disk);
    for seed in 1..40 {
        model.apply(&mut index, Change::inserting(1), seed).unwrap();
        settle(&mut index).unwrap();
    }
    assert_eq!(recover(&disk, index, &model), 0);
}

#[test]
fn no_harm_to_one_journal_loses_a_commit() {
    let (base, model) = used_disk(40);
    for (path, size) in files_named(&base, "journal") {
        for offset in 0..size {
            let (flipped, cut) = (base.copy(0), base.copy(0));
            flipped.flip_bit(&path, offset * 8 + offset % 8).unwrap();
            cut.open(&path).unwrap().set_size(offset).unwrap();
            assert_eq!(faults(&flipped).len(), 1);
            for disk in [flipped, cut] {
                model.check(&open(&disk).snapshot());
                assert_eq!(faults(&disk), [""; 0]);
            }
        }
    }
}

#[test]
fn harm_to_both_journals_empties_the_index_and_brings_back_no_older_commit() {
    let (disk, _) = used_disk(100);
    for (path, size) in files_named(&disk, "journal") {
        disk.flip_bit(&path, size * 8 - 1).unwrap();
    }
    assert_eq!(recover(&disk, open(&disk), &Model::default()), 0);
}

#[test]
fn a_missing_or_cut_file_loses_only_what_it_held() {
    let (base, model) = used_disk(2300);
    for (path, size) in base.files() {
        let (missing, cut) = (base.copy(0), base.copy(0));
        missing.remove_file(&path).unwrap();
        cut.open(&path).unwrap().set_size(size / 2).unwrap();
        for disk in [missing, cut] {
            let index = open(&disk);
            // The sums must be true at once, so that the lost cells are fetched again.
            model.within(&index.snapshot()).check(&index.snapshot());
            let lost = recover(&disk, index, &model);
            let holds_records = path.extension().is_some_and(|kind| kind != "leaves");
            assert!(holds_records || lost == 0);
        }
    }
}

#[test]
fn a_damaged_index_opens_and_answers_on_a_disk_with_no_room_at_all() {
    let (base, model) = used_disk(2300);
    for (path, _) in base.files() {
        for restarts_while_full in [false, true] {
            let disk = base.copy(0);
            disk.remove_file(&Path::new(DIR).join("reserve")).unwrap();
            let _ = disk.remove_file(&path);
            disk.set_capacity(Some(disk.used_bytes()));
            let mut index = open(&disk);
            model.within(&index.snapshot()).check(&index.snapshot());
            let outcome = settle(&mut index);
            assert!(outcome.is_ok() || outcome.is_err_and(|error| error.is_disk_full()));
            if restarts_while_full {
                disk.lose_power();
                index = open(&disk);
            }
            disk.set_capacity(None);
            let mut model = model.within(&index.snapshot());
            model.apply(&mut index, Change::removing(1), 0).unwrap();
            assert_eq!(recover(&disk, index, &model), 0);
        }
    }
}

#[test]
fn an_index_of_another_space_or_a_newer_format_is_refused_and_left_alone() {
    let (disk, model) = used_disk(40);
    let open_as = |disk: &Arc<MemoryDisk>, dim| {
        Index::open(disk.clone(), Path::new(DIR), Space::new(dim, Metric::L2, 7).unwrap())
    };
    assert!(matches!(open_as(&disk, 100), Err(Error::Invalid(_))));
    model.check(&open(&disk).snapshot());

    let frame = [3u32.to_le_bytes(), [0; 4]].concat();
    let frame = [&xxhash_rust::xxh3::xxh3_64(&frame).to_le_bytes()[..], &frame].concat();
    disk.open(&Path::new(DIR).join("journal-b")).unwrap().write_at(0, &frame).unwrap();
    let before = disk.files();
    assert!(matches!(open_as(&disk, 16), Err(Error::Format(3))));
    assert_eq!(disk.files(), before);
}
