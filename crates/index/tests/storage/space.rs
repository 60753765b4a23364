//! What an index takes of the disk, and what it does when the disk is full.

use std::path::Path;

use cellsync_codec::{Key, Record};
use cellsync_host::{Host, MemoryDisk};
use cellsync_index::{Error, Index, Result};

use crate::model::{Change, Model, POOL, faults, open, settle, space, used_disk};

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
#[cfg(target_os = "linux")]
fn an_index_keeps_no_file_open_and_maps_little_more_than_its_files() {
    let dir = tempfile::tempdir().unwrap();
    let dir = dir.path().canonicalize().unwrap();
    let entries = |dir: &Path| std::fs::read_dir(dir).unwrap().map(|entry| entry.unwrap().path());
    let check = |_: &Index| {
        let mut open = entries(Path::new("/proc/self/fd")).filter_map(|fd| fd.read_link().ok());
        assert_eq!(open.find(|path| path.starts_with(&dir)), None);
        let maps = std::fs::read_to_string("/proc/self/maps").unwrap();
        let ours = maps.lines().filter(|line| line.contains(dir.to_str().unwrap()));
        let address = |line: &str, n| {
            u64::from_str_radix(line.split(['-', ' ']).nth(n).unwrap(), 16).unwrap()
        };
        let mapped: u64 = ours.map(|line| address(line, 1) - address(line, 0)).sum();
        let files: u64 = entries(&dir).map(|path| path.metadata().unwrap().len()).sum();
        assert!(mapped > files / 2 && mapped < files * 13 / 10, "{mapped} for {files}");
    };
    let mut index = Index::open(Host::real().disk, &dir, space()).unwrap();
    for seed in 0..4 {
        Model::default().apply(&mut index, Change::inserting(10_000), seed).unwrap();
    }
    check(&index);
    drop(index);
    check(&Index::open(Host::real().disk, &dir, space()).unwrap());
}

#[test]
fn payloads_are_compressed_even_after_their_shape_changes() {
    let disk = MemoryDisk::new(0);
    let mut index = open(&disk);
    let shapes = [
        r#"{"kind":"photo","inspector":"north crew","status":"open","asset":"transformer "#,
        r#"{"manual":"switchgear, volume 2","language":"en-GB","revision":"superseded","page":"#,
    ];
    let payload = |row: usize| format!(r#"{}"{row}"}}"#, shapes[usize::from(row >= 64 << 10)]);
    let mut fill = |rows: std::ops::Range<usize>| {
        let mut change = index.begin();
        POOL.anchors.iter().for_each(|(id, anchor)| change.add_anchor(*id, anchor).unwrap());
        for row in rows {
            let code = &POOL.codes[row % POOL.codes.len()];
            change
                .insert(0, Record { id: &row.to_string(), payload: &payload(row), code })
                .unwrap();
        }
        change.commit(b"").unwrap();
        let texts = disk
            .files()
            .into_iter()
            .filter(|(path, _)| path.extension().is_some_and(|e| e == "texts"));
        texts.map(|(_, size)| size as usize).sum::<usize>()
    };
    let (first, both) = (fill(0..64 << 10), fill(64 << 10..72 << 10));
    assert!(first < (64 << 10) * shapes[0].len() / 2, "{first}");
    assert!(both - first < (8 << 10) * shapes[1].len() / 2, "{}", both - first);
    let snapshot = open(&disk).snapshot();
    for row in (0..72 << 10).step_by(97) {
        assert_eq!(snapshot.get(&row.to_string()).unwrap().payload, payload(row));
    }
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
