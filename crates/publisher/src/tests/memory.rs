//! What publishing holds in memory.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::future::join_all;

use super::*;
use crate::draft::Draft;

/// A log that counts its reads, each of which takes ten seconds.
struct Counted<'a>(&'a ModelLog, AtomicUsize);

#[async_trait::async_trait]
impl History for Counted<'_> {
    async fn devices_of_format_1(&self) -> Result<Vec<String>> {
        self.0.devices_of_format_1().await
    }

    async fn floor(&self) -> Result<u64> {
        self.0.floor().await
    }

    async fn after(&self, slot: u64) -> Result<Vec<Commit>> {
        self.1.fetch_add(1, Relaxed);
        tokio::time::sleep(Duration::from_secs(10)).await;
        self.0.after(slot).await
    }
}

#[tokio::test(start_paused = true)]
async fn no_region_reads_its_log_while_it_waits_for_a_turn() {
    let mut world = World::new(1, PublishTuning::tiny());
    let (node, records) = (world.node(), world.records(0..5));
    world.log(records.into_iter().map(Change::Upsert));
    let log = Counted(&world.model, 0.into());
    let publish = async |n: u32| {
        node.region(&n.to_string()).publish(&log, Goal::Version(1)).await.unwrap().manifest.count
    };
    let (counts, reads) = tokio::join!(join_all((0..200).map(publish)), async {
        tokio::time::sleep(Duration::from_secs(5)).await;
        log.1.load(Relaxed)
    });
    // No more have read anything than the drafts that their share of the memory has room for.
    assert_eq!((counts, reads), (vec![5; 200], 58));
}

#[tokio::test(start_paused = true)]
async fn an_import_keeps_receipts_only_for_ids_that_begin_with_a_device() {
    let mut world = World::new(1, PublishTuning::tiny());
    let node = world.node();
    world.log([logged("t", 1, 1, true)]);
    world.publish(&node).await;
    let records = (0..100).map(|n| format!("doc{n}/0")).chain(["t/0".into()]);
    let records = Vec::from_iter(records.map(|id| world.record(id)));
    let region = node.region(REGION);
    let parts = vec![region.stage(part_of(&records)).await.unwrap()];

    let mut draft = Draft::new(&region, &region.refresh().await.unwrap(), 2).await.unwrap();
    let commit = Commit {
        slot: 2,
        changes: vec![unstamped(2, Change::Import { parts, times: DeviceTimes::new() })],
        version: 2,
    };
    draft.apply(&[commit], &world.model).await.unwrap();
    assert_eq!(draft.receipts_v1.receipts.len(), 1);
}
