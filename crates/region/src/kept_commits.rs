//! Keeping what a rollback's rehearsal has read of the log, until the rollback is published.
//!
//! Reads wait for a rollback once it is logged, and a log of many small slots takes long to read again.

use std::collections::{BTreeMap, BinaryHeap};
use std::sync::Arc;

use parking_lot::Mutex;

use super::Region;
use crate::history::Commit;

/// Beyond this the largest commits are read again, which takes the fewest calls of the store.
const MOST_BYTES: u64 = 64 << 20;

/// Commits that have been [replayed](crate::Replay) since it was made.
pub struct KeptCommits {
    /// Once a log has gone back, its slots' numbers may be those of other commits.
    rewinds: u64,
    kept: Mutex<Kept>,
}

#[derive(Default)]
struct Kept {
    /// By slot, each with the bytes that it counts for in a batch.
    commits: BTreeMap<u64, (Commit, u64)>,
    /// The memory that each takes, and its slot.
    by_size: BinaryHeap<(u64, u64)>,
    memory_bytes: u64,
}

impl KeptCommits {
    pub(super) fn get(&self, slot: u64) -> Option<(Commit, u64)> {
        self.kept.lock().commits.get(&slot).cloned()
    }

    pub(super) fn offer(&self, commit: &Commit, batch_bytes: u64, memory_bytes: u64) {
        let mut kept = self.kept.lock();
        if kept.commits.insert(commit.slot, (commit.clone(), batch_bytes)).is_none() {
            kept.memory_bytes += memory_bytes;
            kept.by_size.push((memory_bytes, commit.slot));
        }
        while kept.memory_bytes > MOST_BYTES
            && let Some((bytes, slot)) = kept.by_size.pop()
        {
            kept.memory_bytes -= bytes;
            kept.commits.remove(&slot);
        }
    }
}

impl Region {
    /// Keeps the commits that are replayed, until the result is dropped.
    pub fn keep_commits(&self) -> Arc<KeptCommits> {
        self.kept_commits().unwrap_or_else(|| {
            let rewinds = self.context.sightings.era().rewinds;
            let kept = Arc::new(KeptCommits { rewinds, kept: Mutex::default() });
            *self.kept_commits.lock() = Arc::downgrade(&kept);
            kept
        })
    }

    pub(super) fn kept_commits(&self) -> Option<Arc<KeptCommits>> {
        let kept = self.kept_commits.lock().upgrade()?;
        (kept.rewinds == self.context.sightings.era().rewinds).then_some(kept)
    }
}
