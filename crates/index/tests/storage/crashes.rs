//! A fault at each write in turn, for every kind of change.

use std::sync::Arc;

use cellsync_host::{Fault, MemoryDisk};
use cellsync_index::{Index, Result};

use crate::model::{Change, Model, faults, open, settle, used_disk};

/// Strikes each of `operation`'s changes to the disk. Afterwards the index must hold all of its
/// work or none, all if it returned, and must take another commit that lasts.
pub fn sweep(
    (base, before): &(Arc<MemoryDisk>, Model),
    operation: impl Fn(&mut Index, &mut Model) -> Result<()>,
) {
    for fault in [Fault::PowerLoss, Fault::Kill, Fault::Error] {
        for point in 0.. {
            let disk = base.copy(point);
            let (mut index, mut after) = (open(&disk), before.clone());
            disk.inject(point, fault);
            let outcome = operation(&mut index, &mut after);
            if disk.counters().faults == 0 {
                assert!(outcome.is_ok() && point > 3, "the operation wrote nothing");
                break;
            }
            if disk.is_halted() {
                disk.restart();
                assert_eq!(faults(&disk), [""; 0], "{fault:?} at {point} is no damage");
                index = open(&disk);
            }
            let is_applied = outcome.is_ok() || index.snapshot().note() == after.note;
            let mut model = if is_applied { after } else { before.clone() };
            model.check(&index.snapshot());

            model
                .apply(&mut index, Change { inserts: 2, removals: 2, regroups: false }, 2)
                .unwrap();
            disk.lose_power();
            model.check(&open(&disk).snapshot());
            assert_eq!(faults(&disk), [""; 0], "after {fault:?} at {point}");
        }
    }
}

fn sweep_change(start: &(Arc<MemoryDisk>, Model), change: Change) {
    sweep(start, |index, model| model.apply(index, change, 1));
}

/// Sweeps all the upkeep that `changes` call for.
fn sweep_upkeep(changes: impl IntoIterator<Item = Change>) {
    let (disk, mut model) = used_disk(1200);
    let mut index = open(&disk);
    for (change, seed) in changes.into_iter().zip(100..) {
        model.apply(&mut index, change, seed).unwrap();
    }
    sweep(&(disk, model), |index, _| settle(index));
}

#[test]
fn the_first_commit_is_atomic() {
    sweep_change(&(MemoryDisk::new(0), Model::default()), Change::inserting(50));
}

#[test]
fn a_commit_that_an_open_has_shown_survives_a_power_loss() {
    for (seed, point) in (0..8).flat_map(|seed| (0..50).map(move |point| (seed, point))) {
        let disk = MemoryDisk::new(seed);
        let mut index = open(&disk);
        disk.inject(point, Fault::Kill);
        let _ = Model::default().apply(&mut index, Change::inserting(5), 0);
        disk.restart();
        let shown = open(&disk).snapshot().count();
        disk.lose_power();
        assert_eq!(open(&disk).snapshot().count(), shown);
    }
}

#[test]
fn an_insert_is_atomic() {
    let start = used_disk(900);
    sweep_change(&start, Change::inserting(1));
    sweep_change(&start, Change::inserting(400));
}

#[test]
fn a_removal_is_atomic() {
    sweep_change(&used_disk(1200), Change::removing(100));
}

#[test]
fn a_regrouping_is_atomic() {
    sweep_change(&used_disk(1200), Change { regroups: true, ..Change::default() });
}

#[test]
fn splitting_leaves_loses_nothing() {
    sweep_upkeep([Change::inserting(60); 8]);
}

#[test]
fn compaction_revives_nothing() {
    sweep_upkeep([Change::removing(1000)]);
}
