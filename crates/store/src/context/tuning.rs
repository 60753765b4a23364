//! A node's intervals, retentions and sizes.

use std::time::Duration;

use crate::context::PublishTuning;
use crate::limits::bounds;

/// The defaults suit production. A simulator shrinks them, to cross every threshold quickly.
#[derive(Clone, Debug)]
pub struct Tuning {
    /// How long one call of the object store may take.
    pub store_timeout: Duration,
    /// Slots of a log between its checkpoints.
    pub checkpoint_slots: u64,
    /// How long a region's log keeps its captures, and the records that were since deleted.
    pub retention: Duration,
    /// Whether a bucket with versioning will do, though it keeps what is erased.
    // Off by default, as such a bucket keeps erased records past their erasure date. It lets a node
    // use a bucket that must have versioning, which is no gain to measure. Turn it on only with a
    // lifecycle rule that expires old versions. See journal/bugs/suspended-versioning.md.
    pub allow_versioning: bool,
    /// Whether a whole listing has shown that a bucket with suspended versioning has no old versions.
    pub store_lists_no_versions: bool,
    /// Whether the store dates its objects by a clock that no node shares.
    pub store_has_own_clock: bool,
    /// How often the store is swept for what has passed its retention.
    pub collect_interval: Duration,
    /// How often a node saves the store's time. One calendar is believed for twice this.
    pub clock_interval: Duration,
    /// How often a node publishes what nobody has asked for yet.
    pub publish_interval: Duration,
    /// How often new centroids are trained.
    pub retrain_interval: Duration,
    /// How often a node asks after the others. Five missed beats count as death.
    pub heartbeat_interval: Duration,
    /// How often a node saves what it has heard of devices' health.
    pub health_interval: Duration,
    /// Streams of a device whose marks stay in a log's state. Older ones move to an archive.
    pub recent_streams: usize,
    /// How many streams a device may start in a region, for each token that it has been given.
    pub streams_per_token: usize,
    /// Back-office writes to a region whose request ids are remembered.
    pub recent_requests: usize,
    /// The mean time between a busy node's reads for polls, and between its commits of uploads.
    pub pace: Duration,
    /// The size at which a commit takes no more writes.
    pub commit_bytes: usize,
    /// The size of the objects that a long commit is cut into, to store them side by side.
    pub stripe_bytes: usize,
    /// The size at which the frames of an upload that is still arriving are logged.
    pub upload_chunk_bytes: usize,
    /// How long such frames wait at most.
    pub upload_chunk_delay: Duration,
    /// The memory set aside for an upload as it begins: what a tablet sends in that time.
    pub upload_reserve_bytes: usize,
    /// Frames of this size in all go into an object of uploads. Fewer go to the region's writer, as
    /// reading each of them back would take a request.
    pub shared_upload_bytes: usize,
    /// The size at which such an object takes no more.
    pub upload_object_bytes: usize,
    /// The least time between a node's objects of uploads that aren't full.
    pub upload_object_delay: Duration,
    /// A region with more devices has them spread over all nodes. The others' go to their writers, so
    /// that each pack is read and cached once, and no upload needs a call between nodes.
    pub crowded_region_devices: usize,
    /// How many large regions a verification or a restore works on at once. Two leave a node half of
    /// its calls of the store for other work.
    pub large_regions_at_once: u64,
    /// The bytes of writes that a node holds in memory before it refuses more.
    pub write_buffer_bytes: usize,
    /// The same for devices' downloads.
    pub download_buffer_bytes: usize,
    /// The publisher's own.
    pub publish: PublishTuning,
}

impl Default for Tuning {
    fn default() -> Tuning {
        Tuning {
            store_timeout: Duration::from_secs(30),
            checkpoint_slots: 64,
            retention: Duration::from_secs(30 * 24 * 3600),
            allow_versioning: false,
            store_lists_no_versions: false,
            store_has_own_clock: false,
            collect_interval: Duration::from_secs(6 * 3600),
            clock_interval: Duration::from_secs(1800),
            publish_interval: Duration::from_secs(5),
            retrain_interval: Duration::from_secs(7 * 24 * 3600),
            heartbeat_interval: Duration::from_millis(500),
            health_interval: Duration::from_secs(20),
            recent_streams: 8,
            streams_per_token: 1 << 20,
            recent_requests: 1024,
            pace: Duration::from_millis(40),
            commit_bytes: 64 << 20,
            stripe_bytes: 4 << 20,
            upload_chunk_bytes: 1 << 20,
            upload_chunk_delay: Duration::from_secs(4),
            upload_reserve_bytes: 100_000,
            shared_upload_bytes: 16 << 10,
            upload_object_bytes: 4 << 20,
            upload_object_delay: Duration::from_millis(100),
            crowded_region_devices: 500,
            large_regions_at_once: 2,
            write_buffer_bytes: bounds::WRITES,
            download_buffer_bytes: bounds::DOWNLOADS,
            publish: PublishTuning::default(),
        }
    }
}

impl Tuning {
    /// Thresholds so low that a few minutes and a hundred records cross them all, for simulations.
    pub fn tiny() -> Tuning {
        Tuning {
            store_timeout: Duration::from_secs(5),
            checkpoint_slots: 4,
            retention: Duration::from_secs(120),
            collect_interval: Duration::from_secs(30),
            clock_interval: Duration::from_secs(5),
            publish_interval: Duration::from_secs(2),
            recent_streams: 1,
            recent_requests: 16,
            commit_bytes: 4 << 10,
            stripe_bytes: 1 << 10,
            upload_chunk_bytes: 1 << 10,
            shared_upload_bytes: 200,
            upload_object_bytes: 2 << 10,
            crowded_region_devices: 2,
            publish: PublishTuning::tiny(),
            ..Tuning::default()
        }
    }
}
