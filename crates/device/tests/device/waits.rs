//! What an add or a sync must not wait for.

use std::sync::{Arc, mpsc};
use std::thread;
use std::time::Duration;

use cellsync::{Engine, SyncOptions, Tuning};
use cellsync_host::{Disk, Host, MemoryDisk};
use parking_lot::Mutex;

use crate::fixture::*;
use crate::hooked::*;

/// Only a call that would wait for ever takes this long.
const FOR_EVER: Duration = Duration::from_secs(60);

#[test]
fn adds_return_while_upkeep_is_stuck_in_the_index() {
    let (disk, gate) = (MemoryDisk::new(1), Arc::new(Mutex::new(())));
    let ((entered, has_entered), closed, hooks_gate) = (mpsc::channel(), gate.lock(), gate.clone());
    let engine = open_hooked(&disk, &enrolled(tiny()), move |call, path| {
        if call == Call::Write && path.contains("/own/") {
            _ = entered.send(());
            drop(hooks_gate.lock());
        }
        Ok(())
    });
    let (engine, (done, is_done)) = (&engine.unwrap(), mpsc::channel());
    add(engine, 0..4).unwrap();
    thread::scope(|scope| {
        scope.spawn(|| finish_upkeep(engine).unwrap());
        has_entered.recv().unwrap();
        scope.spawn(move || {
            (4..20).for_each(|number| drop(add(engine, [number]).unwrap()));
            add(engine, 20..50).unwrap();
            _ = done.send(found(engine));
        });
        let found_meanwhile = is_done.recv_timeout(FOR_EVER);
        drop(closed);
        assert_eq!(found_meanwhile, Ok(set(0..50)));
    });
    finish_upkeep(engine).unwrap();
    assert_eq!(found(engine), set(0..50));
}

#[test]
fn an_add_leaves_the_repair_of_the_index_to_upkeep() {
    let disk = MemoryDisk::new(1);
    let engine = open(&disk, &enrolled(tiny())).unwrap();
    add(&engine, 0..500).unwrap();
    engine.flush().unwrap();
    drop(engine);
    // The index is built again without what the log seems to lack.
    let (segment, _) = files(&disk, ".log").swap_remove(0);
    disk.rename(&segment, &segment.with_extension("away")).unwrap();
    disk.remove_dir_all("/tablet/index".as_ref()).unwrap();
    let engine = open(&disk, &enrolled(tiny())).unwrap();
    add(&engine, 500..510).unwrap();
    finish_upkeep(&engine).unwrap();
    disk.rename(&segment.with_extension("away"), &segment).unwrap();
    let index = files(&disk, "/own/");
    while !engine.scrub(1 << 20).unwrap() {}

    add(&engine, [510]).unwrap();
    assert_eq!((files(&disk, "/own/"), found(&engine)), (index, set(0..511)));
    finish_upkeep(&engine).unwrap();
    assert!(found(&engine) == set(0..511) && !engine.status().busy);
}

#[test]
fn a_sync_ends_at_its_timeout_or_cancellation_while_the_disk_hangs() {
    let (disk, gate) = (MemoryDisk::new(1), Arc::new(parking_lot::RwLock::new(())));
    let hook = {
        let gate = gate.clone();
        move |call, _: &str| {
            drop((call == Call::Write).then(|| gate.read()));
            Ok(())
        }
    };
    let host = Host { threads: true, ..hooked_host(&disk, hook) };
    let options = enrolled(Tuning::default());
    let engine = Engine::open(host, Arc::new(Offline), FOLDER.as_ref(), &options).unwrap();
    add(&engine, [1]).unwrap();
    let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build().unwrap();
    let _hangs = gate.write();
    let cancelled = SyncOptions::default();
    cancelled.cancel.cancel();
    for options in [SyncOptions::within(Duration::from_millis(200)), cancelled] {
        let sync = async { tokio::time::timeout(FOR_EVER, engine.sync(options)).await };
        runtime.block_on(sync).expect("it waits for the disk").unwrap_err();
    }
}
