//! Counting the bytes that a search reads, since memory sets its speed.

use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};

static SEARCHED_BYTES: AtomicU64 = AtomicU64::new(0);

/// The sum of [`super::Work::bytes`] over all this process's searches, apart from upkeep's own.
pub fn searched_bytes() -> u64 {
    SEARCHED_BYTES.load(Ordering::Relaxed)
}

pub(super) fn note_searched(bytes: usize) {
    SEARCHED_BYTES.fetch_add(bytes as u64, Ordering::Relaxed);
}

/// What a search reads bytes for.
#[derive(Clone, Copy, Debug)]
pub enum Stage {
    /// The leaves' centroids, and the bounds of their groups.
    Measure,
    /// The rows that are tested against a filter.
    Filter,
    /// The bit planes.
    Planes,
    /// The records' one-bit codes.
    Scan,
    /// Their full codes.
    Rerank,
}

impl Stage {
    /// In the order of [`super::Work::bytes`].
    pub const ALL: [Stage; 5] =
        [Stage::Measure, Stage::Filter, Stage::Planes, Stage::Scan, Stage::Rerank];
}

/// One search's bytes so far, by stage. Threads share it, so they add to it once for each batch.
#[derive(Debug, Default)]
#[repr(align(128))]
pub(super) struct Traffic([AtomicUsize; Stage::ALL.len()]);

impl Traffic {
    pub fn add(&self, stage: Stage, bytes: usize) {
        self.0[stage as usize].fetch_add(bytes, Ordering::Relaxed);
    }

    pub fn bytes(&self) -> [usize; Stage::ALL.len()] {
        self.0.each_ref().map(|bytes| bytes.load(Ordering::Relaxed))
    }
}
