//! Puts distances on a scale that words' scores can be added to.

use cellsync_codec::{Metric, Space};
use serde::{Deserialize, Serialize};

/// The rank of the hit whose nearness is a quarter of the first's.
const REFERENCE_RANK: usize = 10;

/// Having all of a query's words takes a record this share of the way to the nearest one,
const LIFT_TO_NEAREST: f32 = 7.0 / 8.0;
/// or this share of the way to the query and so many spreads more, if that is less.
const LIFT_TO_QUERY: f32 = 0.25;
const LIFT_SPREADS: f32 = 3.0;
/// And they add at most this share to its product with the query, or so many deviations of a chance product.
const LIFT_OF_PRODUCT: f32 = 0.5;
const LIFT_DEVIATIONS: f32 = 2.5;

/// The distances that a query's vector fixes by itself.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Landmarks {
    /// From itself, which under dot isn't 0.
    pub itself: f32,
    /// From a vector of its length at right angles to it.
    unrelated: f32,
    /// The deviation of its cosine with a random vector.
    chance: f32,
}

impl Landmarks {
    pub fn of(space: &Space, point: &[f32]) -> Landmarks {
        let square: f32 = point.iter().map(|value| value * value).sum();
        let chance = (space.dim() as f32).sqrt().recip();
        match space.metric() {
            Metric::Dot => Landmarks { itself: -square, unrelated: 0.0, chance },
            _ => Landmarks { itself: 0.0, unrelated: 2.0 * square, chance },
        }
    }
}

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
        let spread = (reference - nearest).max(gap(nearest, itself) / 64.0);
        DistanceScale { nearest, spread: if spread > 0.0 { spread } else { 1.0 } }
    }

    /// 1 for the nearest record and a quarter for the tenth. It falls towards 0 beyond that.
    pub fn nearness(self, distance: f32) -> f32 {
        let spreads = ((distance - self.nearest) / self.spread).max(0.0);
        1.0 / ((1.0 + spreads) * (1.0 + spreads))
    }

    /// Where a record at `distance` stands.
    pub(crate) fn place(
        self,
        distance: f32,
        Landmarks { itself, unrelated, chance }: Landmarks,
    ) -> Placed {
        let behind = (distance - self.nearest).max(0.0);
        let gap = gap(self.nearest, itself);
        // A twin of the query stretches the spread over the whole space, but leaves no gap.
        let most = LIFT_TO_QUERY * (behind + gap) + gap.min(LIFT_SPREADS * self.spread);
        let mut lift = (LIFT_TO_NEAREST * behind).min(most);
        // A right angle says nothing if even the nearest lie past it, as around a short query under l2.
        if self.nearest + self.spread < unrelated {
            // Under dot only the nearest record's product says how long the records are.
            let whole_cosine = unrelated - self.nearest.min(0.0);
            let by_chance = LIFT_DEVIATIONS * chance * whole_cosine;
            lift = lift.min(by_chance.max(LIFT_OF_PRODUCT * (unrelated - distance)));
        }
        Placed { scale: self, distance, lift }
    }
}

/// How far the `nearest` record is from the query. Under dot a long query is far from all records,
/// and their product with it is the better measure.
fn gap(nearest: f32, itself: f32) -> f32 {
    (nearest - itself).abs().min(nearest.abs())
}

/// A record's distance on a [`DistanceScale`].
#[derive(Clone, Copy, Debug)]
pub struct Placed {
    scale: DistanceScale,
    distance: f32,
    /// How much nearer it counts if it has all the words.
    lift: f32,
}

impl Placed {
    /// Its nearness, if it has this `share` of the words' weight.
    pub(super) fn nearness(self, share: f32) -> f32 {
        self.scale.nearness(self.distance - share * self.lift)
    }
}
