//! How many jobs of each kind a node runs at once. The others wait.
//!
//! Together with each job's own bound, these are what limits a node's memory. A plain semaphore does only for
//! jobs that are all alike, and that no delete or revocation waits for.

use std::sync::Arc;

use tokio::sync::Semaphore;

use super::{Budget, bounds};

/// One node's permits, by kind of job.
#[derive(Debug)]
pub struct JobLimits {
    /// Decoding, checking or searching for a request. More would only take the processors from the
    /// commits and heartbeats.
    pub computing: Semaphore,
    /// The memory in which changes are parsed.
    pub parsing: Arc<Budget>,
    /// The memory in which pages of feeds are put together.
    pub feed_pages: Arc<Budget>,
    /// The memory for the bodies of slots that are searched for ids.
    pub log_searches: Arc<Budget>,
    /// The memory in which devices' receipts are read.
    pub receipts: Arc<Budget>,
    /// Reading a slot for the index of ids.
    pub indexed_slots: Semaphore,
    /// Putting together a page of a feed, the audit or the status, which takes tens of megabytes.
    pub pages: Arc<Budget>,
    /// Publishing an import, an epoch or anything else that goes through a whole region.
    pub large_publishes: Semaphore,
    /// Beginning such a job. What is logged by then finds no line for [`Self::large_publishes`].
    pub rollouts: Semaphore,
    /// The memory for publishing anything less.
    pub drafts: Arc<Budget>,
    /// Merging packs. One of a full step counts as eight, and the larger ones may take half.
    pub merges: Arc<Budget>,
    /// Putting together a download of cells: four for one device, and twelve for one region.
    pub downloads: Arc<Budget>,
    /// Testing a region against a filter that its device hasn't been given, or no longer has.
    pub unassigned_sketches: Arc<Budget>,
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
            parsing: Budget::without_shares(bounds::PARSING),
            feed_pages: Budget::without_shares(bounds::FEED_PAGES),
            log_searches: Budget::without_shares(bounds::LOG_SEARCHES),
            receipts: Budget::without_shares(bounds::RECEIPTS),
            indexed_slots: Semaphore::new(64),
            pages: Budget::without_shares(8),
            large_publishes: Semaphore::new(1),
            rollouts: Semaphore::new(1),
            drafts: Budget::with_caller_weight(bounds::DRAFTS, 0),
            merges: Budget::with_caller_weight(128, 0),
            downloads: Budget::with_caller_weight(24, 4),
            unassigned_sketches: Budget::without_shares(1),
            previews: Semaphore::new(2),
            verifications: Semaphore::new(1),
            searches: Semaphore::new(8),
            scans: Semaphore::new(2),
            replica_fills: Semaphore::new(1),
        }
    }
}
