//! The stop rule: what a search of one index may leave out.
//!
//! A search passes over a leaf only if the leaf's radius proves that it holds no hit, and over a row
//! only if the row's one-bit code, or enough of its signs, put it well behind the worst hit. Nothing
//! that a search has met says what the other leaves hold: see journal/stopping-by-proof.md.

use serde::{Deserialize, Serialize};

use super::rerank::WIDEST_MARGIN;

/// Among so few rows, a margin that loses no hit costs next to nothing.
const FEW_ROWS: usize = 2048;
const LOSSLESS_MARGIN: f32 = 5.0;

/// The share of its hits that reranking may risk at the least effort.
const USUAL_RISK: f32 = 0.006;

/// What calibration chose for an index.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct StopRule {
    /// How many standard errors a row's lower bound lies under its estimate.
    pub(super) margin: f32,
    /// Whether it passes over the leaves that can hold no hit, and tests rows by their planes.
    pub(super) skips_leaves: bool,
}

impl StopRule {
    /// The least effort. It assumes nothing of the leaves, so it also serves until they are calibrated.
    pub const USUAL: StopRule = StopRule { margin: WIDEST_MARGIN, skips_leaves: true };

    /// For hits that the one-bit codes hardly tell from the rows behind them.
    pub const CAREFUL: StopRule = StopRule { margin: 3.2, skips_leaves: true };

    /// What calibration measures the others against, and chooses if none will do.
    pub const EXHAUSTIVE: StopRule = StopRule { margin: 4.0, skips_leaves: false };

    /// The rule as it applies among so many `rows`.
    pub fn among(self, rows: usize) -> StopRule {
        if rows <= FEW_ROWS { StopRule { margin: LOSSLESS_MARGIN, ..self } } else { self }
    }

    /// Whether the planes may lose more than a careful test does, if it uses them.
    pub(super) fn spreads_risk(&self) -> bool {
        *self == StopRule::USUAL
    }

    /// The share of its hits that reranking may risk, to score fewer rows than the margin admits.
    pub(super) fn most_risk(&self) -> f32 {
        if *self == StopRule::USUAL { USUAL_RISK } else { 0.0 }
    }
}
