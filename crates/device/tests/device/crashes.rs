//! A fault at each change to the disk in turn.

use std::collections::BTreeSet;
use std::ops::Range;

use cellsync::{Engine, Options};
use cellsync_host::{Fault, MemoryDisk};

use crate::fixture::*;

#[derive(Clone, Debug)]
enum Call {
    Add(Range<u64>),
    Delete(Range<u64>),
    Upkeep,
}

/// It fills the tail and segments, folds in upkeep and in an add, reuses keys and compacts the log.
const SCRIPT: [Call; 11] = [
    Call::Add(0..2),
    Call::Add(2..5),
    Call::Upkeep,
    Call::Delete(1..3),
    Call::Add(5..25),
    Call::Add(1..2),
    Call::Upkeep,
    Call::Delete(4..23),
    Call::Upkeep,
    Call::Add(10..14),
    Call::Upkeep,
];

impl Call {
    fn make(&self, engine: &Engine) -> cellsync::Result<()> {
        match self.clone() {
            Call::Add(numbers) => add(engine, numbers).map(drop),
            Call::Delete(numbers) => delete(engine, numbers),
            Call::Upkeep => finish_upkeep(engine),
        }
    }

    fn applied_to(&self, before: &BTreeSet<u64>) -> BTreeSet<u64> {
        match self.clone() {
            Call::Add(numbers) => before | &set(numbers),
            Call::Delete(numbers) => before - &set(numbers),
            Call::Upkeep => before.clone(),
        }
    }
}

/// Plays the script with one fault. A call that fails must leave all of its effect or none, and is
/// then made again. Returns whether the fault struck.
fn play(options: &Options, fault: Fault, after: u64, restarts: bool) -> bool {
    let disk = MemoryDisk::new(after);
    disk.inject(after, fault);
    let story = format!("{fault:?} after {after} changes");
    let reopen = || {
        disk.restart();
        // A failed sync may leave a hole in a file, which is damage. A crash leaves none.
        if matches!(fault, Fault::PowerLoss | Fault::Kill) {
            assert_eq!(verify(&disk), [""; 0], "{story}");
        }
        open(&disk, options).unwrap()
    };
    let mut engine = open(&disk, options).unwrap_or_else(|_| {
        disk.restart();
        open(&disk, options).unwrap()
    });
    let mut expected = BTreeSet::new();
    for call in &SCRIPT {
        let done = call.applied_to(&expected);
        if call.make(&engine).is_err() {
            if restarts || disk.is_halted() {
                drop(engine);
                engine = reopen();
            }
            assert!([&expected, &done].contains(&&found(&engine)), "{story}, in {call:?}");
            call.make(&engine).unwrap();
        }
        expected = done;
        assert_eq!(found(&engine), expected, "{story}, after {call:?}");
    }

    let has_struck = disk.counters().faults > 0;
    drop(engine);
    disk.restart();
    disk.lose_power();
    let engine = reopen();
    assert_eq!(found(&engine), expected, "{story}");
    let status = engine.status();
    assert_eq!(status.damage, [""; 0], "{story}");
    if options.token.is_some() {
        // A repeated delete is a write of its own, but no add may be there twice.
        assert!([51, 53, 70].contains(&status.pending), "{story}: {} pending", status.pending);
    }
    for number in expected {
        let record = engine.get(&format!("{}/{number}", status.device)).unwrap().unwrap();
        assert_eq!(record.vector, Some(vector(number)), "{story}");
    }
    has_struck
}

fn sweep(fault: Fault, restarts: bool) {
    for options in [plain(tiny()), enrolled(tiny())] {
        let points = (0..).take_while(|&after| play(&options, fault, after, restarts)).count();
        assert!(points > 20, "only {points} crash points");
    }
}

#[test]
fn power_is_lost_at_every_point() {
    sweep(Fault::PowerLoss, true);
}

#[test]
fn the_process_is_killed_at_every_point() {
    sweep(Fault::Kill, true);
}

#[test]
fn every_write_fails_in_turn() {
    sweep(Fault::Error, false);
    sweep(Fault::Error, true);
}

#[test]
fn every_sync_fails_in_turn() {
    sweep(Fault::SyncError, false);
    sweep(Fault::SyncError, true);
}

#[test]
fn a_retry_after_a_failed_sync_and_a_kill_is_durable() {
    for seed in 0..50 {
        let (disk, options) = (MemoryDisk::new(seed), enrolled(Default::default()));
        let engine = open(&disk, &options).unwrap();
        add(&engine, [0]).unwrap();
        disk.inject(0, Fault::SyncError);
        add(&engine, 1..20).unwrap_err();
        drop(engine);
        disk.restart();
        add(&open(&disk, &options).unwrap(), 1..20).unwrap();
        disk.lose_power();
        let engine = open(&disk, &options).unwrap();
        assert_eq!((found(&engine), engine.status().pending), (set(0..20), 20));
    }
}

#[test]
fn a_delete_after_a_failed_add_is_final() {
    for seed in 0..50 {
        let (disk, options) = (MemoryDisk::new(seed), plain(Default::default()));
        let engine = open(&disk, &options).unwrap();
        add(&engine, [0]).unwrap();
        disk.inject(0, Fault::SyncError);
        add(&engine, [1]).unwrap_err();
        delete(&engine, [1]).unwrap();
        disk.lose_power();
        assert_eq!(found(&open(&disk, &options).unwrap()), set([0]));
    }
}

#[test]
fn an_add_is_one_write_and_one_sync() {
    let disk = MemoryDisk::new(1);
    let engine = open(&disk, &enrolled(Default::default())).unwrap();
    add(&engine, [0]).unwrap();
    let before = disk.counters();
    for first in (1..201).step_by(10) {
        add(&engine, first..first + 10).unwrap();
    }
    assert_eq!(
        (disk.counters().writes - before.writes, disk.counters().syncs - before.syncs),
        (20, 20)
    );
}
