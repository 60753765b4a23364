//! Keeping what a rollback's rehearsal has read of the log, until the rollback is published.
//!
//! Reads wait for a rollback once it is logged, and a log of many small slots takes long to read again.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;

use super::Region;
use crate::history::Commit;

/// Later commits are read again.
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
    memory_bytes: u64,
}

impl KeptCommits {
    pub(super) fn get(&self, slot: u64) -> Option<(Commit, u64)> {
        self.kept.lock().commits.get(&slot).cloned()
    }

    pub(super) fn offer(&self, commit: &Commit, batch_bytes: u64, memory_bytes: u64) {
        let mut kept = self.kept.lock();
        if kept.memory_bytes + memory_bytes <= MOST_BYTES {
            kept.memory_bytes += memory_bytes;
            kept.commits.insert(commit.slot, (commit.clone(), batch_bytes));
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
