//! How a new replica comes by its final leaves: from a bundle's hint, or before it claims a version.

use std::sync::{Arc, LazyLock};

use cellsync_host::{Fault, MemoryDisk};
use cellsync_index::{Query, Snapshot, search};
use cellsync_replica::{Bundle, Replica};
use futures::TryStreamExt;
use futures::executor::block_on;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::origin::{Origin, collection};
use crate::{assert_holds, in_step_with, open, take};

const RECORDS: usize = 6000;

/// The hint section of a replica of the first [`RECORDS`] records.
static HINT: LazyLock<Vec<u8>> = LazyLock::new(|| {
    let (_, replica) = in_step_with(&Origin::new(0..RECORDS));
    Bundle::hint_section(&replica.view().snapshot).unwrap()
});

fn file_of(origin: &Arc<Origin>) -> Vec<u8> {
    let sections =
        Bundle::sections(collection(), "r".into(), origin.manifest.clone(), origin.clone());
    block_on(sections.try_collect::<Vec<_>>()).unwrap().concat()
}

/// Seeds a replica, checks that it is whole, and says whether it needs no rebuild.
fn seeds_at_full_speed(origin: &Origin, file: &[u8], hint: &[u8]) -> bool {
    let bundle = Bundle::open([file, hint].concat().into()).unwrap();
    let mut replica = open(&MemoryDisk::new(2));
    take(&mut replica, bundle.step(), &bundle).unwrap();
    assert_holds(&replica, origin);
    assert_finds(&replica.view().snapshot, origin);
    replica.view().snapshot.is_settled()
}

/// Each of many records is found by its own vector.
fn assert_finds(snapshot: &Snapshot, origin: &Origin) {
    let mut point = vec![0.0; snapshot.anchors().space().width()];
    for record in origin.all().into_iter().step_by(7) {
        snapshot.anchors().decode(record.code, &mut point).unwrap();
        let found = search(&[snapshot], Query { point: &point, k: 1, filter: None });
        assert_eq!(found.hits[0].record.id, record.id);
    }
}

#[test]
fn a_hint_saves_the_rebuild_unless_it_is_too_stale() {
    for (changes, is_followed) in [(0, true), (RECORDS / 50, true), (RECORDS / 4, false)] {
        let mut origin = Origin::new(0..RECORDS);
        origin.publish(0..changes, RECORDS..RECORDS + changes, true);
        let origin = Arc::new(origin);
        assert_eq!(seeds_at_full_speed(&origin, &file_of(&origin), &HINT), is_followed);
    }
}

#[test]
fn a_hint_that_is_missing_cut_or_damaged_costs_only_the_rebuild() {
    let origin = Arc::new(Origin::new(0..RECORDS));
    let (file, mut damaged) = (file_of(&origin), HINT.clone());
    damaged[HINT.len() / 2] ^= 1;
    for hint in [&[], &HINT[..3], &HINT[..HINT.len() - 1], &damaged] {
        assert!(!seeds_at_full_speed(&origin, &file, hint));
    }
}

#[test]
fn a_wrong_hint_with_a_right_checksum_loses_no_record() {
    let origin = Arc::new(Origin::new(0..RECORDS));
    let (bundle, whole) = (Bundle::open(file_of(&origin).into()).unwrap(), in_step_with(&origin).1);
    let hint = whole.view().snapshot.leaf_hint().unwrap();
    for at in (0..hint.len() - 8).step_by(hint.len() / 12) {
        let mut wrong = hint[..hint.len() - 8].to_vec();
        wrong[at..].iter_mut().take(40).for_each(|byte| *byte ^= 1);
        wrong.extend(xxh3_64_with_seed(&wrong, 1).to_le_bytes());
        let disk = MemoryDisk::new(2);
        take(&mut open(&disk), bundle.step(), &bundle).unwrap();
        let dir = std::path::Path::new("/r/index");
        let mut index = cellsync_index::Index::open(disk, dir, crate::space()).unwrap();
        let mut change = index.begin();
        change.follow_hint(&wrong).unwrap();
        assert_finds(&change.commit(&[]).unwrap(), &origin);
    }
}

#[test]
fn a_seeding_that_loses_power_goes_on_and_still_follows_the_hint() {
    let origin = Arc::new(Origin::new(0..RECORDS));
    let bundle = Bundle::open([&file_of(&origin)[..], &HINT].concat().into()).unwrap();
    for writes in (0..).step_by(61) {
        let disk = MemoryDisk::new(writes);
        let mut replica = open(&disk);
        disk.inject(writes, Fault::PowerLoss);
        if take(&mut replica, bundle.step(), &bundle).is_ok() && !disk.is_halted() {
            break;
        }
        disk.restart();
        disk.lose_power();
        let mut replica = open(&disk);
        take(&mut replica, bundle.step(), &bundle).unwrap();
        assert!(replica.view().complete && replica.view().snapshot.is_settled());
    }
}

/// Installs parts until every record is there.
fn take_the_records(replica: &mut Replica, origin: &Origin) -> cellsync_replica::Download {
    let mut download = replica.begin(origin.comparison()).unwrap();
    while replica.view().snapshot.count() < RECORDS {
        replica.install(block_on(download.next(origin)).unwrap()).unwrap();
    }
    assert!(!replica.view().complete);
    download
}

#[test]
fn a_large_first_download_makes_its_leaves_before_it_claims_its_version() {
    let origin = Origin::new(0..RECORDS);
    let (_, replica) = in_step_with(&origin);
    assert!(replica.view().complete && replica.view().snapshot.is_settled());
}

/// A replica that has met some `trouble` between its last record and its version.
fn troubled(origin: &Origin, trouble: impl FnOnce(&MemoryDisk)) -> Replica {
    let disk = MemoryDisk::new(2);
    let mut replica = open(&disk);
    let download = take_the_records(&mut replica, origin);
    trouble(&disk);
    block_on(download.finish(origin, |part| std::future::ready(replica.install(part)))).unwrap();
    replica
}

#[test]
fn a_replica_waits_for_its_final_leaves_neither_after_a_restart_nor_after_a_failure() {
    let (origin, disk) = (Origin::new(0..RECORDS), MemoryDisk::new(1));
    take_the_records(&mut open(&disk), &origin);
    disk.lose_power();
    let mut restarted = open(&disk);
    take(&mut restarted, origin.comparison(), &origin).unwrap();

    for replica in [restarted, troubled(&origin, |disk| disk.inject(0, Fault::SyncError))] {
        assert_holds(&replica, &origin);
        assert!(!replica.view().snapshot.is_settled());
    }
    // Compaction may or may not make room for them.
    assert_holds(&troubled(&origin, |disk| disk.set_capacity(Some(disk.used_bytes()))), &origin);
}
