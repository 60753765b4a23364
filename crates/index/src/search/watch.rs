//! What searches see of real queries, which may be harder than calibration's.
//!
//! Recall is promised on average. So searches keep a *debt*: the recall that the caps seem to have
//! cost beyond what calibration expected, less a small allowance for each query. While the debt is
//! more than chance explains, the caps stretch, as far as it takes for it to stop growing.

use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;

/// The recall that each query may lose beyond what is expected.
const ALLOWANCE: f32 = 0.012;

/// The debt, in whole answers, that chance explains.
const GRACE: f32 = 0.9;

/// The caps stretch by `e` to the power of this for each answer of debt beyond that.
const GAIN: f32 = 1.5;

/// The caps stretch no further than by `e` to the power of this.
const MOST_STRETCH: f32 = 6.0;

/// Shared by all the commits of an index.
#[derive(Debug, Default)]
pub(crate) struct Watch {
    /// The bits of a float.
    debt: AtomicU32,
}

impl Watch {
    /// What the caps are multiplied by.
    pub(super) fn stretch(&self) -> f32 {
        (GAIN * (f32::from_bits(self.debt.load(Relaxed)) - GRACE).max(0.0)).exp()
    }

    /// Notes a query that scanned `overrun` times its cap, and whose caps cost it `forgone` where
    /// trials' cost `expected`. It waits for nothing, so of racing notes some are lost.
    pub(super) fn note(&self, overrun: f32, forgone: f32, expected: f32) {
        // The harder queries are, the more they lose to the codes, and the less they can spare.
        let allowed = (expected + ALLOWANCE) / overrun.max(1.0).sqrt();
        let debt = f32::from_bits(self.debt.load(Relaxed)) + forgone - allowed;
        self.debt.store(debt.clamp(0.0, GRACE + MOST_STRETCH / GAIN).to_bits(), Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_caps_stretch_for_a_run_of_losses_but_not_for_a_few() {
        let watch = Watch::default();
        for query in 0..2000 {
            watch.note(1.0, if query % 10 < 2 { 0.18 } else { 0.0 }, 0.03);
            assert_eq!(watch.stretch(), 1.0);
        }
        (0..40).for_each(|_| watch.note(watch.stretch(), 0.18, 0.03));
        assert!(watch.stretch() > 100.0);
        (0..100).for_each(|_| watch.note(0.5, 0.0, 0.03));
        assert_eq!(watch.stretch(), 1.0);
    }
}
