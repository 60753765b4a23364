//! When a search has scanned enough.
//!
//! Leaves are scanned nearest first. A search stops once the next leaf is far enough behind the
//! first; the more it has found lately, the farther that must be. A few queries would go on for
//! very long, so there is also a cap, which is lifted whenever too many queries are hitting it.

use std::collections::VecDeque;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU32, AtomicUsize};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

/// How far a search has come, as it is about to scan another leaf.
#[derive(Clone, Copy, Debug)]
pub(super) struct Progress {
    /// Codes scanned so far.
    pub scanned: u32,
    /// How far that leaf ranks behind the first, in [`crate::leaves::Aim::rank_unit`]s.
    pub gap: f32,
    /// The share of the best rows so far that came in the second half of the scan. On average it
    /// is about the share that is still to be found, whatever the data.
    pub late: f32,
}

/// How much farther a search reaches for what it has found lately.
const PATIENCE: f32 = 3.0;

/// A search that is still finding this much ignores the cap.
const STILL_FINDING: f32 = 0.3;

impl Progress {
    /// The greatest [`Rule::reach`] that stops here, under a cap of `cap`.
    #[inline]
    pub fn pressure(&self, cap: f32) -> f32 {
        let spent = (self.scanned as f32 / cap).min(1.0).sqrt().sqrt();
        self.gap * spent / (1.0 + PATIENCE * self.late)
    }

    #[inline]
    pub fn is_capped(&self, cap: f32) -> bool {
        self.scanned as f32 >= cap && self.late < STILL_FINDING
    }
}

/// The thresholds that calibration chose for an index, and what it saw of them.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Rule {
    pub(super) reach: f32,
    /// Codes to scan for the top ten, as a share of the index's rows.
    pub(super) cap: f32,
    /// The share of queries that hit the cap.
    pub(super) capped: f32,
    /// The share of the top ten that was found.
    pub recall: f32,
}

/// How many real queries are kept for the next calibration.
pub(super) const RECENT_QUERIES: usize = 256;

/// What searches have seen of real queries, which may be harder than calibration's.
#[derive(Debug, Default)]
pub(crate) struct Watch {
    /// The bits of a running mean of whether a query hit the cap.
    capped: AtomicU32,
    /// Queries since the last calibration for which the cap was lifted.
    strained: AtomicUsize,
    recent: Mutex<VecDeque<Vec<f32>>>,
}

impl Watch {
    /// Whether so many queries are hitting the cap that it would cost them the promised recall.
    pub(super) fn is_strained(&self, rule: &Rule) -> bool {
        f32::from_bits(self.capped.load(Relaxed)) > rule.capped + 0.3
    }

    /// Notes a query without waiting for anything. Racing notes may be lost.
    pub(super) fn note(&self, rule: &Rule, point: &[f32], capped: bool) {
        let mean = f32::from_bits(self.capped.load(Relaxed));
        self.capped.store((mean + (f32::from(capped) - mean) / 24.0).max(1e-6).to_bits(), Relaxed);
        if self.is_strained(rule)
            && let Some(mut recent) = self.recent.try_lock()
        {
            self.strained.fetch_add(1, Relaxed);
            let full = recent.len() == RECENT_QUERIES;
            let mut slot = if full { recent.pop_front().unwrap_or_default() } else { Vec::new() };
            point.clone_into(&mut slot);
            recent.push_back(slot);
        }
    }

    /// The latest queries that came while searches were strained.
    pub(super) fn recent(&self) -> Vec<Vec<f32>> {
        self.recent.lock().iter().cloned().collect()
    }

    pub fn wants_calibration(&self) -> bool {
        self.strained.load(Relaxed) >= 2 * RECENT_QUERIES
    }

    pub fn calibrated(&self) {
        self.strained.store(0, Relaxed);
    }
}
