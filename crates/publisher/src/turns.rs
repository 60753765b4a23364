//! The memory that a node's drafts share, short of those that go through a large region.
//!
//! A publish of a few changes never stands in line with larger ones, which may take half of it. Those
//! have a line for each size, so that a backlog of many regions holds up nothing but its like.

use std::sync::Arc;

use cellsync_region::history::{Change, Commit};
use cellsync_store::limits::{Budget, Reservation};
use futures::future::Either;

use super::Publication;
use super::snapshot::Snapshot;

const FEW_BYTES: usize = 16 << 20;
/// A draft, and what was read of the log for it.
const BULK_BYTES: usize = 300 << 20;
/// A copy of a region streams, but has several blobs on their way.
const COPY_BYTES: usize = 96 << 20;

/// How much of its log a region has yet to publish.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Size {
    Few,
    Batch,
    Backlog,
}

impl Size {
    /// The size of so many `changes`, which take `bytes` once they are read.
    pub fn of(changes: usize, bytes: u64) -> Size {
        let holds = |size: &Size| changes <= size.most_changes() && bytes <= size.most_bytes();
        [Size::Few, Size::Batch].into_iter().find(holds).unwrap_or(Size::Backlog)
    }

    fn most_changes(self) -> usize {
        match self {
            Size::Few => 500,
            Size::Batch => 10_000,
            Size::Backlog => usize::MAX,
        }
    }

    pub fn most_bytes(self) -> u64 {
        match self {
            Size::Few => 256 << 10,
            Size::Batch => 4 << 20,
            Size::Backlog => u64::MAX,
        }
    }
}

pub(super) fn count_changes(commits: &[Commit]) -> usize {
    commits.iter().map(|commit| commit.changes.len()).sum()
}

impl Publication {
    pub(super) async fn turn_to_draft(&self, size: Size) -> Reservation {
        match size {
            Size::Few => self.drafts().reserve("", "few", FEW_BYTES).await,
            Size::Batch => self.drafts().reserve("batch", "bulk", BULK_BYTES).await,
            Size::Backlog => self.drafts().reserve("backlog", "bulk", BULK_BYTES).await,
        }
    }

    /// The same, unless the job `is_large`.
    pub(super) async fn turn_for_job(&self, is_large: bool, size: Size) -> impl Send {
        match is_large {
            true => Either::Left(self.shared.context.jobs.large_publishes.acquire().await),
            false => Either::Right(self.turn_to_draft(size).await),
        }
    }

    /// For a copy of a `snapshot` that the region's next version waits for.
    pub(super) async fn turn_to_copy(&self, snapshot: &Snapshot) -> Reservation {
        let bytes = self.stored_bytes(snapshot);
        if bytes <= self.shared.tuning.blob_bytes as u64 {
            return self.turn_to_draft(Size::Few).await;
        }
        // It holds no more than the originals and the cells.
        self.drafts().reserve("copy", "bulk", COPY_BYTES.min(FEW_BYTES + 2 * bytes as usize)).await
    }

    /// Whether `commit` is a change to the whole region that takes more than a few changes would.
    pub(super) fn goes_through_many(&self, parent: &Snapshot, commit: &Commit) -> bool {
        match commit.to_whole_region() {
            Some(Change::Epoch(_)) => {
                self.stored_bytes(parent) > self.shared.tuning.blob_bytes as u64
            }
            change => change.is_some(),
        }
    }

    /// About what a snapshot's records and their vectors take.
    fn stored_bytes(&self, snapshot: &Snapshot) -> u64 {
        let vector_bytes = (self.shared.space.dim() * size_of::<f32>()) as u64;
        snapshot.record_bytes + snapshot.manifest.count * vector_bytes
    }

    fn drafts(&self) -> &Arc<Budget> {
        &self.shared.context.jobs.drafts
    }
}
