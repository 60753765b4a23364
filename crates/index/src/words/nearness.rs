//! Puts distances on a scale that words' scores can be added to.

use serde::{Deserialize, Serialize};

/// The rank of the hit whose nearness is a quarter of the first's.
const REFERENCE_RANK: usize = 10;

/// What counts as near for one query. Distances have no scale of their own: it differs with the
/// metric, the model and the query.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct DistanceScale {
    nearest: f32,
    spread: f32,
}

impl DistanceScale {
    /// Takes the rising distances of the query's ten nearest records, or of as many as there are,
    /// and its distance from `itself`, which under dot isn't 0.
    pub fn of(distances: &[f32], itself: f32) -> DistanceScale {
        let nearest = distances.first().copied().unwrap_or_default();
        let reference = distances.iter().take(REFERENCE_RANK).next_back().unwrap_or(&nearest);
        // Ten copies of one frame would otherwise make all else infinitely far.
        let spread = (reference - nearest).max((nearest - itself).abs().min(nearest.abs()) / 64.0);
        DistanceScale { nearest, spread: if spread > 0.0 { spread } else { 1.0 } }
    }

    /// 1 for the nearest record and a quarter for the tenth. It falls towards 0 beyond that.
    pub fn nearness(self, distance: f32) -> f32 {
        let spreads = ((distance - self.nearest) / self.spread).max(0.0);
        1.0 / ((1.0 + spreads) * (1.0 + spreads))
    }
}
