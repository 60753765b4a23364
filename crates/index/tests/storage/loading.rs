//! Searches of a large index between its first load and the end of its upkeep.

use std::ops::Range;
use std::sync::Arc;

use cellsync_codec::{Metric, Record, Space, encode_group};
use cellsync_host::MemoryDisk;
use cellsync_index::{Index, Query, Snapshot, search};
use rand::RngExt;

use crate::model::{DIR, rng, settle};

const DIM: usize = 64;
const CELLS: u16 = 2048;
const CELL_ROWS: usize = 256;
const ROWS: u32 = CELLS as u32 * CELL_ROWS as u32;

fn space() -> Space {
    Space::new(DIM, Metric::L2, 1).unwrap()
}

/// Points around one centre for each cell.
fn points(cell: u16, numbers: Range<usize>) -> Vec<f32> {
    let (random, space) = (&mut rng(cell.into()), space());
    let centre = [(); DIM].map(|()| random.random::<f32>());
    let mut point = |_| {
        let mut point = vec![0.0; space.width()];
        space.project(&centre.map(|at| at + 0.4 * random.random::<f32>()), &mut point).unwrap();
        point
    };
    Vec::from_iter((0..numbers.end).map(&mut point))[numbers].concat()
}

fn loaded(disk: Arc<MemoryDisk>, cells: u16) -> Index {
    let mut index = Index::open(disk, DIR.as_ref(), space()).unwrap();
    let mut change = index.begin();
    for cell in 0..cells {
        let first_free = u32::from(cell) * CELL_ROWS as u32;
        let encoded = encode_group(change.anchors(), first_free, &[], &points(cell, 0..CELL_ROWS));
        encoded.anchors.iter().for_each(|(id, anchor)| change.add_anchor(*id, anchor).unwrap());
        for (number, code) in (first_free..).zip(&encoded.codes) {
            change.insert(cell, Record { id: &number.to_string(), payload: "", code }).unwrap();
        }
    }
    change.commit(&[]).unwrap();
    index
}

/// The ids that some new points find, and the most codes that any of those searches scans.
fn ask(snapshot: &Snapshot) -> (Vec<String>, u32) {
    let (mut ids, mut most) = (Vec::new(), 0);
    for cell in (0..CELLS).step_by(32) {
        let point = &points(cell, CELL_ROWS..CELL_ROWS + 1);
        let found = search(&[snapshot], Query { point, k: 10, filter: None });
        most = most.max(found.work.scanned);
        ids.extend(found.hits.into_iter().map(|hit| hit.record.id));
    }
    (ids, most)
}

/// The ids that [`ask`] should find. The cells lie far apart, so each point's are in its own.
fn true_ids() -> Vec<String> {
    let nearest = |cell: u16| {
        let points = points(cell, 0..CELL_ROWS + 1);
        let point = |number: usize| &points[number * DIM..][..DIM];
        let mut numbers = Vec::from_iter(0..CELL_ROWS);
        numbers.sort_by_key(|&it| space().distance(point(CELL_ROWS), point(it)).to_bits());
        numbers.into_iter().take(10).map(move |it| (usize::from(cell) * CELL_ROWS + it).to_string())
    };
    (0..CELLS).step_by(32).flat_map(nearest).collect()
}

#[test]
fn whole_cells_need_no_rebuild() {
    let disk = MemoryDisk::new(1);
    let mut index = loaded(disk.clone(), CELLS);
    let leaves = || {
        Vec::from_iter(
            disk.files()
                .into_iter()
                .filter(|(path, _)| path.extension().is_some_and(|it| it == "leaves")),
        )
    };
    let before = leaves();
    settle(&mut index).unwrap();
    assert!(index.snapshot().is_settled());
    assert_eq!(leaves(), before);
}

#[test]
fn a_first_load_is_searched_quickly_and_rightly_before_during_and_after_its_upkeep() {
    let (mut index, truth) = (loaded(MemoryDisk::new(1), CELLS), true_ids());
    let assert_quick_and_right = |snapshot: Snapshot| {
        let (ids, scanned) = ask(&snapshot);
        let right = ids.iter().filter(|id| truth.contains(id)).count();
        assert!(scanned < ROWS / 2 && right * 100 >= truth.len() * 97, "{scanned}, {right}");
    };

    assert!(!index.snapshot().is_settled());
    while !index.snapshot().is_settled() {
        assert_quick_and_right(index.snapshot());
        (0..20).for_each(|_| index.maintain().unwrap());
    }
    settle(&mut index).unwrap();
    assert!(index.snapshot().is_settled());
    assert_quick_and_right(index.snapshot());
}

#[test]
fn upkeep_checks_the_leaves_of_a_large_index_before_any_search() {
    let disk = MemoryDisk::new(1);
    settle(&mut loaded(disk.clone(), 600)).unwrap();
    let mut index = Index::open(disk.clone(), DIR.as_ref(), space()).unwrap();
    let mut leaves = disk.files();
    leaves.retain(|(path, _)| path.extension().is_some_and(|it| it == "leaves"));
    let (path, size) = leaves.iter().max_by_key(|(_, size)| size).unwrap();
    (1..10).for_each(|tenth| disk.flip_mapped_bit(path, 8 * size * tenth / 10).unwrap());
    let faults = || Index::verify(disk.clone(), DIR.as_ref(), space()).unwrap();
    assert!(!faults().is_empty());
    settle(&mut index).unwrap();
    assert_eq!(faults(), [""; 0]);
}
