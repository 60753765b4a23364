//! Searches never have to scan what a download brings, and a download that they leave out costs them nothing.

use std::sync::Arc;

use cellsync_host::MemoryDisk;
use cellsync_index::{Query, Stage, search};
use cellsync_replica::Replica;
use futures::executor::block_on;

use crate::origin::Origin;
use crate::{assert_holds, open, take};

/// An index gets planes from 20,000 records on.
const RECORDS: usize = 26_000;

fn has_planes(replica: &Replica) -> bool {
    let snapshot = replica.view().snapshot;
    let point = &vec![0.1; snapshot.anchors().space().width()];
    let work = search(&[&snapshot], Query { point, k: 10, filter: None }).work;
    work.bytes[Stage::Planes as usize] > 0
}

/// Installs the parts of a first download until the replica is large enough for planes.
fn mostly_download(replica: &mut Replica, origin: &Origin) {
    let mut download = replica.begin(origin.comparison()).unwrap();
    while replica.view().snapshot.count() < 20_000 {
        replica.install(block_on(download.next(origin)).unwrap()).unwrap();
    }
    assert!(replica.view().manifest.is_none());
}

#[test]
fn a_part_comes_with_its_planes_and_a_restart_does_not_wait_for_the_next() {
    let (origin, disk) = (Origin::new(0..RECORDS), MemoryDisk::new(1));
    let mut replica = open(&disk);
    mostly_download(&mut replica, &origin);
    assert!(has_planes(&replica) && !replica.is_busy());

    drop(replica);
    let mut replica = open(&disk);
    assert!(!has_planes(&replica));
    replica.maintain().unwrap();
    assert!(has_planes(&replica));
}

#[test]
fn a_region_that_is_moved_to_gets_its_planes_only_once_it_is_searched() {
    let origin = Origin::new(0..RECORDS);
    let moving = || {
        let mut replica = open(&MemoryDisk::new(1));
        replica.set_moving(true);
        mostly_download(&mut replica, &origin);
        assert!(!has_planes(&replica) && !replica.is_busy());
        replica
    };
    let mut whole = moving();
    take(&mut whole, origin.comparison(), &origin).unwrap();
    assert_holds(&whole, &origin);
    assert!(has_planes(&whole));

    let mut left_alone = moving();
    left_alone.set_moving(false);
    left_alone.maintain().unwrap();
    assert!(has_planes(&left_alone));
}

#[test]
fn a_streamed_bundle_brings_and_renews_the_same_records() {
    let mut origin = Origin::new(0..600);
    let mut replica = open(&MemoryDisk::new(1));
    for _ in 0..2 {
        let shared = Arc::new(origin);
        let file = crate::leaves::file_of(&shared).into();
        let bundle = cellsync_replica::Bundle::open_with(file, true).unwrap();
        take(&mut replica, bundle.step(), &bundle).unwrap();
        assert_holds(&replica, &shared);
        origin = Arc::into_inner(shared).unwrap();
        origin.publish(0..0, origin.all().len()..origin.all().len() + 50, false);
    }
}
