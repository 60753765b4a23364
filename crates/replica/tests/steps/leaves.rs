//! A new replica makes its final leaves as its records arrive.

use std::sync::Arc;

use cellsync_host::{Fault, MemoryDisk};
use cellsync_index::{Query, Snapshot, search};
use cellsync_protocol::{AnchorList, seal};
use cellsync_replica::Bundle;
use futures::TryStreamExt;
use futures::executor::block_on;

use crate::origin::{Origin, collection};
use crate::{assert_holds, open, take};

const RECORDS: usize = 6000;

pub fn file_of(origin: &Arc<Origin>) -> Vec<u8> {
    let sections =
        Bundle::sections(collection(), "r".into(), origin.manifest.clone(), None, origin.clone());
    block_on(sections.try_collect::<Vec<_>>()).unwrap().concat()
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
fn a_bundle_seeds_a_replica_whatever_is_left_of_an_earlier_releases_hint() {
    let origin = Arc::new(Origin::new(0..RECORDS));
    let hint = seal(&AnchorList(Vec::new()));
    for hint in [&[], &hint[..3], &hint[..hint.len() - 1], &hint] {
        let bundle = Bundle::open([&file_of(&origin), hint].concat().into()).unwrap();
        let mut replica = open(&MemoryDisk::new(2));
        take(&mut replica, bundle.step(), &bundle).unwrap();
        assert_holds(&replica, &origin);
        assert_finds(&replica.view().snapshot, &origin);
    }
}

#[test]
fn a_seeding_that_loses_power_goes_on() {
    let origin = Arc::new(Origin::new(0..RECORDS));
    let bundle = Bundle::open(file_of(&origin).into()).unwrap();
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
        assert_holds(&replica, &origin);
        assert_finds(&replica.view().snapshot, &origin);
    }
}
