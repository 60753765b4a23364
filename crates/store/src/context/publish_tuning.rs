//! The publisher's sizes and retentions.

use std::time::Duration;

const HOUR: Duration = Duration::from_secs(3600);
const DAY: Duration = HOUR.saturating_mul(24);

/// How a node publishes. Nodes of one cluster may differ in everything but the retentions.
#[derive(Clone, Debug)]
pub struct PublishTuning {
    /// The memory that all regions' cached blocks, anchors and packs share.
    pub cache_bytes: usize,
    /// How much of a region one job works on at a time.
    pub batch_bytes: usize,
    /// The size of the records that have search replicas in the cache folder, besides those of
    /// the region searched last. A small disk lowers it.
    pub searched_bytes: u64,
    /// The unit in which stored trees are read.
    pub block_bytes: usize,
    /// The size at which a stored object is closed.
    pub blob_bytes: usize,
    /// The size up to which packs are merged into one step.
    pub step_bytes: u64,
    /// A change larger than this gets no pack, and devices compare cells instead.
    pub pack_bytes: usize,
    /// The back office's writes wait while this many of its records are logged and not published.
    pub backlog_records: u32,
    /// How many records an epoch has for each centroid, until it has `most_cells`.
    pub cell_records: u64,
    /// The most centroids in an epoch.
    pub most_cells: usize,
    /// The fewest records that an epoch is trained on.
    pub fewest_to_train: u64,
    /// Cells are encoded together until they have this many records.
    pub group_records: usize,
    /// The recall that a region may lose to its codes before they are all made finer.
    pub most_code_loss: f32,
    /// The recall that it may lose while those travel in slices. Past that they go in one version.
    pub most_paced_loss: f32,
    /// A publish that gets no further for so long is started again.
    pub stuck_after: Duration,
    /// For how long after it was superseded a version can be rolled back to.
    pub rollback_window: Duration,
    /// How long a superseded version can still be downloaded, and a staged part imported. It is
    /// longer than the window, so that a rollback that was accepted can be published.
    pub version_retention: Duration,
    /// How long a merged pack is kept. A poll makes it again if need be.
    pub merged_pack_retention: Duration,
    /// How long packs are kept. A device that was away for longer compares cells.
    pub pack_retention: Duration,
    /// How often a region that has lost records is rewritten without them.
    pub erase_every: Duration,
}

impl Default for PublishTuning {
    fn default() -> Self {
        PublishTuning {
            cache_bytes: 512 << 20,
            batch_bytes: 96 << 20,
            searched_bytes: 96 << 30,
            block_bytes: 64 << 10,
            blob_bytes: 8 << 20,
            step_bytes: 4 << 20,
            pack_bytes: 32 << 20,
            backlog_records: 20_000,
            cell_records: 1000,
            most_cells: 2048,
            fewest_to_train: 100,
            group_records: 500,
            most_code_loss: 0.025,
            most_paced_loss: 0.045,
            stuck_after: Duration::from_secs(60),
            rollback_window: 7 * DAY,
            version_retention: 8 * DAY,
            merged_pack_retention: DAY,
            pack_retention: 23 * DAY,
            erase_every: 14 * DAY,
        }
    }
}

impl PublishTuning {
    /// The most that a device downloads before it reaches a version that others stop at too.
    pub fn milestone_bytes(&self) -> u64 {
        self.step_bytes.div_ceil(16)
    }

    /// Thresholds so low that a hundred short records and a few minutes cross them all.
    pub fn tiny() -> Self {
        PublishTuning {
            cache_bytes: 64 << 10,
            batch_bytes: 8 << 10,
            searched_bytes: 0,
            block_bytes: 256,
            blob_bytes: 8 << 10,
            step_bytes: 2 << 10,
            pack_bytes: 8 << 10,
            backlog_records: 100,
            cell_records: 10,
            most_cells: 8,
            fewest_to_train: 8,
            group_records: 30,
            rollback_window: Duration::from_secs(90),
            version_retention: Duration::from_secs(120),
            merged_pack_retention: Duration::from_secs(120),
            pack_retention: Duration::from_secs(600),
            erase_every: Duration::from_secs(300),
            ..PublishTuning::default()
        }
    }
}
