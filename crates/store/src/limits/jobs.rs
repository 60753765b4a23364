//! How many jobs of each kind a node runs at once. The others wait, in the order of their arrival.
//!
//! Together with each job's own bound, these are what limits a node's memory.

use tokio::sync::Semaphore;

use super::{ByteLimit, bounds};

/// One node's permits, by kind of job.
#[derive(Debug)]
pub struct JobLimits {
    /// Decoding, checking or searching for a request. More would only take the processors from the
    /// commits and heartbeats.
    pub computing: Semaphore,
    /// The memory in which changes are parsed.
    pub parsing: ByteLimit,
    /// The memory in which pages of feeds are put together.
    pub feed_pages: ByteLimit,
    /// The memory for the bodies of slots that are searched for ids.
    pub log_searches: ByteLimit,
    /// The memory in which devices' receipts are read.
    pub receipts: ByteLimit,
    /// Reading a slot for the index of ids.
    pub indexed_slots: Semaphore,
    /// Putting together a page of a feed, the audit or the status, which takes tens of megabytes.
    pub pages: Semaphore,
    /// Publishing an import, an epoch or anything else that goes through a whole region.
    pub large_publishes: Semaphore,
    /// Logging such a change, and waiting until it is published.
    pub rollouts: Semaphore,
    /// Holding what was read of a log until it is published, which takes tens of megabytes.
    pub unpublished_reads: Semaphore,
    /// Publishing anything less.
    pub small_publishes: Semaphore,
    /// Publishing a few changes while the store is slow to take them, in place of those two permits.
    pub slow_publishes: Semaphore,
    /// Making small merged packs. One of a full step counts as eight.
    pub merges: Semaphore,
    /// Putting together a download of cells.
    pub downloads: Semaphore,
    /// Testing a region against a filter that its device hasn't been given, or no longer has.
    pub unassigned_sketches: Semaphore,
    /// Previewing an import, which holds all of its ids.
    pub previews: Semaphore,
    /// Verifying the whole store.
    pub verifications: Semaphore,
    /// Searching a region's search replica.
    pub searches: Semaphore,
    /// Reading a whole region for a search or a preview.
    pub scans: Semaphore,
    /// Filling a search replica.
    pub replica_fills: Semaphore,
}

impl Default for JobLimits {
    fn default() -> JobLimits {
        JobLimits {
            computing: Semaphore::new(8),
            parsing: ByteLimit::new(bounds::PARSING),
            feed_pages: ByteLimit::new(bounds::FEED_PAGES),
            log_searches: ByteLimit::new(bounds::LOG_SEARCHES),
            receipts: ByteLimit::new(bounds::RECEIPTS),
            indexed_slots: Semaphore::new(64),
            pages: Semaphore::new(8),
            large_publishes: Semaphore::new(1),
            rollouts: Semaphore::new(1),
            unpublished_reads: Semaphore::new(8),
            small_publishes: Semaphore::new(4),
            slow_publishes: Semaphore::new(32),
            merges: Semaphore::new(64),
            downloads: Semaphore::new(16),
            unassigned_sketches: Semaphore::new(1),
            previews: Semaphore::new(2),
            verifications: Semaphore::new(1),
            searches: Semaphore::new(8),
            scans: Semaphore::new(2),
            replica_fills: Semaphore::new(1),
        }
    }
}
