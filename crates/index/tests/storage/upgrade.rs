//! An index that 0.1.0 wrote, in format 1. The folder `format-1` holds one, with two full pages,
//! some fragments and some dead rows.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;

use cellsync_host::{Disk, Fault, MemoryDisk};
use cellsync_index::Filter;

use crate::crashes::sweep;
use crate::model::{Change, DIR, Model, Stored, faults, open, rng, settle};

const RECORDS: usize = 2265;

/// The model is read from the index, which checks each record against the digest that 0.1.0 stored.
fn old_disk() -> (Arc<MemoryDisk>, Model) {
    let disk = MemoryDisk::new(0);
    disk.create_dir_all(Path::new(DIR)).unwrap();
    for entry in std::fs::read_dir("tests/storage/format-1").unwrap().map(Result::unwrap) {
        let file = disk.create(&Path::new(DIR).join(entry.file_name())).unwrap();
        file.write_at(0, &std::fs::read(entry.path()).unwrap()).unwrap();
    }
    assert_eq!(faults(&disk), [""; 0]);
    let snapshot = open(&disk.copy(0)).snapshot();
    let cells: BTreeMap<_, _> =
        snapshot.members().map(|member| (member.key, member.cell)).collect();
    let records = snapshot.list(&Filter::default(), None, usize::MAX).into_iter().map(|record| {
        let (cell, code) = (cells[&record.key()], &*record.code.to_vec().leak());
        (record.id, Stored { cell, payload: record.payload, code })
    });
    let model =
        Model { records: records.collect(), note: snapshot.note().into(), ..Model::default() };
    assert_eq!(model.records.len(), RECORDS);
    (disk.copy(0), model)
}

/// Whether a mirror of the journal has a whole frame that 0.1.0 would refuse.
fn is_closed_to_format_1(disk: &MemoryDisk) -> bool {
    ["journal-a", "journal-b"].into_iter().any(|name| {
        let file = disk.open(&Path::new(DIR).join(name)).unwrap();
        let mut rest = &file.map(0..file.size().unwrap()).unwrap()[..];
        let number =
            |bytes: &[u8], at: usize| Some(u32::from_le_bytes(*bytes.get(at..)?.first_chunk()?));
        while let Some(frame) = number(rest, 12).and_then(|len| rest.split_off(..16 + len as usize))
        {
            if frame[..8] != xxhash_rust::xxh3::xxh3_64(&frame[8..]).to_le_bytes() {
                break;
            } else if number(frame, 8) != Some(1) {
                return true;
            }
        }
        false
    })
}

fn holds(disk: &MemoryDisk, bytes: &[u8]) -> bool {
    disk.files().iter().any(|(path, size)| {
        let content = disk.open(path).unwrap().map(0..*size).unwrap();
        content.windows(bytes.len()).any(|window| window == bytes)
    })
}

#[test]
fn an_index_of_format_1_answers_at_once_and_after_each_step_of_its_conversion() {
    let (disk, model) = old_disk();
    let mut index = open(&disk);
    let first = index.snapshot();
    while index.is_busy() {
        model.check(&index.snapshot());
        model.check(&open(&disk.copy(0)).snapshot());
        index.maintain().unwrap();
    }
    model.check(&index.snapshot());
    model.check(&first);
    assert_eq!(faults(&disk), [""; 0]);
    // In format 1, four bytes lay between each code and its id.
    for (id, stored) in model.records.iter().step_by(200) {
        let digest = first.get(id).unwrap().as_record().digest().to_le_bytes();
        assert!(!holds(&disk, &[stored.code, &digest[..4], &[id.len() as u8]].concat()));
    }
}

#[test]
fn the_conversion_from_format_1_survives_a_fault_at_each_write() {
    sweep(&old_disk(), |index, _| settle(index));
}

#[test]
fn an_index_of_format_1_takes_changes_at_any_point_of_its_conversion() {
    let (base, before) = old_disk();
    for seed in 0..8 {
        let (disk, mut model, rng) = (base.copy(seed), before.clone(), &mut rng(seed));
        for step in 0..4 {
            let mut index = open(&disk);
            (0..seed % 2).for_each(|_| index.maintain().unwrap());
            model.apply(&mut index, Change::random(rng), 10 * seed + step).unwrap();
            model.check(&index.snapshot());
            disk.lose_power();
        }
        let mut index = open(&disk);
        settle(&mut index).unwrap();
        model.check(&index.snapshot());
    }
}

#[test]
fn on_a_full_disk_it_answers_and_takes_removals_and_is_converted_later() {
    let (base, mut model) = old_disk();
    let disk = base.copy(0);
    drop(open(&disk));
    disk.set_capacity(Some(disk.used_bytes()));
    let mut index = open(&disk);
    assert!(settle(&mut index).unwrap_err().is_disk_full());
    model.apply(&mut index, Change::removing(5), 0).unwrap();
    model.check(&index.snapshot());
    disk.set_capacity(None);
    settle(&mut index).unwrap();
    model.check(&index.snapshot());
}

#[test]
fn the_old_release_is_shut_out_before_any_segment_file_is_added() {
    let (base, _) = old_disk();
    assert!(!is_closed_to_format_1(&base));
    let segment_files = |disk: &MemoryDisk| {
        let names = disk.list(Path::new(DIR)).unwrap().into_iter();
        names.filter(|name| name.starts_with('0')).collect::<Vec<_>>()
    };
    for point in 0..30 {
        let disk = base.copy(point);
        disk.inject(point, Fault::PowerLoss);
        let opened =
            cellsync_index::Index::open(disk.clone(), Path::new(DIR), crate::model::space());
        let _ = opened.and_then(|mut index| settle(&mut index));
        disk.lose_power();
        assert!(is_closed_to_format_1(&disk) || segment_files(&disk) == segment_files(&base));
        assert!(is_closed_to_format_1(&disk) || point < 10);
    }
}
