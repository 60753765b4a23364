//! A first download that brings some records ahead of the rest.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering::Relaxed;

use cellsync_host::{Fault, MemoryDisk};
use cellsync_protocol::{Resource, Step};
use cellsync_replica::{FirstRecords, Replica, Result, Sink, Source};
use futures::executor::block_on;

use crate::origin::{NEAR, Origin};
use crate::{assert_holds, open, take};

/// Versions 1 and 2 of a region. The second has lost the records below 15, and gained 20.
struct TwoVersions([Origin; 2]);

impl TwoVersions {
    fn new(retrain: bool) -> TwoVersions {
        let mut later = Origin::new(0..300);
        later.publish(0..15, 300..320, retrain);
        TwoVersions([Origin::new(0..300), later])
    }
}

#[async_trait::async_trait]
impl Source for TwoVersions {
    async fn read(&self, resource: &Resource, offset: u64, sink: &mut Sink<'_>) -> Result<()> {
        self.0[resource.version().unwrap() as usize - 1].read(resource, offset, sink).await
    }

    fn has_sketches(&self) -> bool {
        true
    }
}

fn near_first(origin: &Origin) -> Step {
    Step { first: Some(NEAR.into()), ..origin.comparison() }
}

/// Downloads the pending version or version 1, hears of version 2 after `parts`, and goes on to that.
fn download(replica: &mut Replica, versions: &TwoVersions, parts: usize) -> Result<()> {
    let [earlier, later] = versions.0.each_ref().map(near_first);
    let mut download = replica.begin(replica.pending().cloned().unwrap_or(earlier))?;
    for part in 1.. {
        replica.install(block_on(download.next(versions))?)?;
        let view = replica.view();
        let has = |id| view.snapshot.get(id).is_some();
        assert!(has("20") && has("0") != has("300"), "the first records are of no one version");
        match download.first_records() {
            _ if view.manifest.is_some() => break,
            FirstRecords::At(1) if part == parts => {
                replica.renew_first_records(&mut download, &later)
            }
            FirstRecords::AheadOfTheRest => {
                download = replica.begin(replica.pending().unwrap().clone())?;
            }
            _ => {}
        }
    }
    Ok(())
}

#[test]
fn first_records_take_no_byte_twice_whatever_the_cuts() {
    let sent = |cut_after| {
        let mut origin = Origin::new(0..300);
        origin.cut_after = cut_after;
        let mut replica = open(&MemoryDisk::new(1));
        take(&mut replica, near_first(&origin), &origin).unwrap();
        assert_holds(&replica, &origin);
        (origin.records_sent.into_inner(), origin.bytes_sent.into_inner())
    };
    let (records, uncut_bytes) = sent(usize::MAX);
    assert_eq!((records, sent(61).1), (300, uncut_bytes));
}

#[test]
fn first_records_follow_a_later_version_after_any_part_and_no_record_comes_twice() {
    for (retrain, parts) in [false, true].into_iter().flat_map(|it| [(it, 1), (it, 2), (it, 3)]) {
        let (versions, mut replica) = (TwoVersions::new(retrain), open(&MemoryDisk::new(1)));
        download(&mut replica, &versions, parts).unwrap();
        assert_holds(&replica, &versions.0[1]);
        let sent = versions.0.iter().map(|origin| origin.records_sent.load(Relaxed));
        assert_eq!(sent.sum::<usize>(), 320, "retrain: {retrain}, after {parts} parts");
    }
}

#[test]
fn power_lost_at_any_write_brings_no_deleted_first_record_back() {
    let versions = TwoVersions::new(false);
    for writes in 0.. {
        let disk = MemoryDisk::new(writes);
        let mut replica = open(&disk);
        disk.inject(writes, Fault::PowerLoss);
        _ = download(&mut replica, &versions, 2);
        if !disk.is_halted() {
            break;
        }
        let was_renewed = replica.view().snapshot.get("300").is_some();
        disk.restart();
        disk.lose_power();

        let mut replica = open(&disk);
        if replica.view().manifest.is_none() {
            download(&mut replica, &versions, if was_renewed { 0 } else { 1 }).unwrap();
        }
        assert_holds(&replica, &versions.0[1]);
    }
}

#[test]
fn a_read_error_that_passes_between_any_two_parts_brings_no_record_twice_and_none_back() {
    let versions = TwoVersions::new(false);
    let [earlier, later] = versions.0.each_ref().map(near_first);
    for (struck, is_fetched) in (1..4).flat_map(|part| [(part, false), (part, true)]) {
        let disk = MemoryDisk::new(1);
        let fail_every_page_once = || {
            for (path, size) in disk.files().iter().filter(|it| it.0.iter().any(|it| it == "index"))
            {
                (0..*size).step_by(4096).for_each(|at| disk.break_sector(path, at).unwrap());
                disk.mend_sectors(path).unwrap();
            }
        };
        let mut replica = open(&disk);
        let mut download = replica.begin(earlier.clone()).unwrap();
        for number in 0..4 {
            (number == struck && !is_fetched).then(fail_every_page_once);
            let part = block_on(download.next(&versions)).unwrap();
            (number == struck && is_fetched).then(fail_every_page_once);
            replica.install(part).unwrap();
            let snapshot = replica.view().snapshot;
            let keys = BTreeSet::from_iter(snapshot.members().map(|member| member.key));
            assert_eq!(keys.len(), snapshot.count(), "{struck} {is_fetched}");
            match number {
                0 => replica.renew_first_records(&mut download, &later),
                _ => assert!(snapshot.get("0").is_none(), "{struck} {is_fetched}"),
            }
        }
    }
}
