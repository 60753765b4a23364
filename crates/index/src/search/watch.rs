//! What searches see of real queries, which may be harder than calibration's.
//!
//! Recall is promised on average. So searches keep a *debt*: the recall that the caps seem to have
//! cost beyond what calibration expected, less a small allowance for each query. While the debt is
//! more than chance explains, the caps stretch, as far as it takes for it to stop growing.

use std::collections::VecDeque;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU32, AtomicUsize};

use parking_lot::Mutex;

/// The recall that each query may lose beyond what is expected.
const ALLOWANCE: f32 = 0.012;

/// The debt, in whole answers, that chance explains.
const GRACE: f32 = 0.9;

/// The caps stretch by `e` to the power of this for each answer of debt beyond that.
const GAIN: f32 = 1.5;

/// The caps stretch no further than by `e` to the power of this.
const MOST_STRETCH: f32 = 6.0;

/// How many hard queries are kept for the next calibration.
const RECENT_QUERIES: usize = 256;

/// Shared by all the commits of an index.
#[derive(Debug, Default)]
pub(crate) struct Watch {
    /// The bits of a float.
    debt: AtomicU32,
    /// The latest queries that came while the caps were well stretched, and how many have come.
    recent: Mutex<VecDeque<Vec<f32>>>,
    strained: AtomicUsize,
}

impl Watch {
    /// What the caps are multiplied by.
    pub(super) fn stretch(&self) -> f32 {
        (GAIN * (f32::from_bits(self.debt.load(Relaxed)) - GRACE).max(0.0)).exp()
    }

    /// Notes a query whose caps cost it `forgone`, where trials' cost `expected`. It waits for
    /// nothing, so of racing notes some are lost.
    pub(super) fn note(&self, point: &[f32], forgone: f32, expected: f32) {
        // The harder queries are, the more they lose to the codes, and the less they can spare.
        let allowed = (expected + ALLOWANCE) / self.stretch().sqrt();
        let debt = f32::from_bits(self.debt.load(Relaxed)) + forgone - allowed;
        self.debt.store(debt.clamp(0.0, GRACE + MOST_STRETCH / GAIN).to_bits(), Relaxed);
        if debt > GRACE + 1.0 / GAIN
            && let Some(mut recent) = self.recent.try_lock()
        {
            self.strained.fetch_add(1, Relaxed);
            let full = recent.len() == RECENT_QUERIES;
            let mut slot = if full { recent.pop_front().unwrap_or_default() } else { Vec::new() };
            point.clone_into(&mut slot);
            recent.push_back(slot);
        }
    }

    /// Whether hard queries have been coming for long enough to calibrate for them.
    pub fn wants_calibration(&self) -> bool {
        self.strained.load(Relaxed) >= 4 * RECENT_QUERIES
    }

    /// Those queries, if so.
    pub(super) fn take_recent(&self) -> Vec<Vec<f32>> {
        let wanted = self.strained.swap(0, Relaxed) >= 4 * RECENT_QUERIES;
        let recent = std::mem::take(&mut *self.recent.lock());
        if wanted { recent.into() } else { Vec::new() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_caps_stretch_for_a_run_of_losses_but_not_for_a_few() {
        let watch = Watch::default();
        for query in 0..2000 {
            watch.note(&[1.0], if query % 10 < 2 { 0.18 } else { 0.0 }, 0.03);
            assert_eq!(watch.stretch(), 1.0);
        }
        (0..1100).for_each(|_| watch.note(&[2.0], 0.18, 0.03));
        assert!(watch.stretch() > 100.0 && watch.wants_calibration());
        assert_eq!(watch.take_recent(), vec![vec![2.0]; RECENT_QUERIES]);
        (0..800).for_each(|_| watch.note(&[3.0], 0.0, 0.03));
        assert!(watch.stretch() == 1.0 && watch.take_recent().is_empty());
    }
}
