//! What a bulk load reads from the store.

use super::*;
use crate::storage::disk_cache::{BULK_CHANGES, BULK_LOAD_PAUSE};

/// A node whose memory holds far less than the region, which has had `writes` large ones.
struct Load {
    world: World,
    node: Publisher,
    disk: Arc<MemoryDisk>,
    writes: u32,
}

impl Load {
    async fn begin() -> Load {
        let tuning = PublishTuning { cache_bytes: 16 << 10, ..PublishTuning::default() };
        let (mut world, disk) = (World::new(1, tuning), MemoryDisk::new(0));
        let mut load = Load { node: world.node_on(disk.clone()), world, disk, writes: 0 };
        for _ in 0..3 {
            load.write().await;
        }
        load
    }

    /// Publishes one more large write, and returns the bytes that this read from the store.
    async fn write(&mut self) -> u64 {
        let (read, count) =
            (&self.node.shared.context.metrics.store_read_bytes, BULK_CHANGES as u32);
        let records = self.world.records(self.writes * count..(self.writes + 1) * count);
        self.world.log(records.into_iter().map(Change::Upsert));
        self.writes += 1;
        let before = read.get();
        assert_eq!(self.world.publish(&self.node).await.count, u64::from(self.writes * count));
        read.get() - before
    }

    async fn check_on_a_tablet(mut self) {
        let other_node = self.world.node();
        Tablet::new("t").sync(&self.world, &other_node).await;
    }
}

/// The bytes of one write's vectors.
const ONE_WRITE: u64 = (BULK_CHANGES * DIM * size_of::<f32>()) as u64;

#[tokio::test(start_paused = true)]
async fn a_bulk_load_reads_its_earlier_writes_from_the_store_only_after_a_pause() {
    let mut load = Load::begin().await;
    assert!(load.write().await < ONE_WRITE);
    tokio::time::sleep(2 * BULK_LOAD_PAUSE).await;
    assert!(load.write().await > 4 * ONE_WRITE);
    load.check_on_a_tablet().await;
}

#[tokio::test(start_paused = true)]
async fn a_bulk_load_goes_on_from_the_store_when_the_disk_fails_or_fills() {
    let mut load = Load::begin().await;
    load.disk.fail_reads(u32::MAX);
    assert!(load.write().await > 3 * ONE_WRITE);
    load.disk.fail_reads(0);
    load.disk.set_capacity(Some(0));
    load.write().await;
    assert!(load.write().await > 5 * ONE_WRITE);
    load.check_on_a_tablet().await;
}

#[tokio::test(start_paused = true)]
async fn the_copies_of_a_bulk_load_hide_no_lost_blob_from_an_uncached_read() {
    let load = Load::begin().await;
    let region = load.node.region(REGION);
    for blob in region.blobs.list().await.unwrap() {
        region.blobs.context.store.put(&region.blobs.path(blob), "rot").await.unwrap();
    }
    let originals = &region.refresh().await.unwrap().trees.originals;
    assert!(originals.read(&region.blobs, vec![0..=u128::MAX]).await.is_ok());
    assert!(originals.read(&region.blobs.uncached(), vec![0..=u128::MAX]).await.is_err());
}
