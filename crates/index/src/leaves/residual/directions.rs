//! The directions that many rows' residuals share, found by spherical k-means on small batches.

use std::sync::Arc;

use cellsync_codec::Space;
use cellsync_kernels::{Isa, dense};
use rayon::prelude::*;

use crate::leaves::branch::{Branch, Leaf};
use crate::leaves::centroid::Centroid;
use crate::leaves::points::Points;
use crate::leaves::route::{LeafPosition, Router};

/// How many batches train the directions.
pub(super) const BATCHES: usize = 64;

/// In these batches, a direction with under a quarter of the usual weight is given up to halve one
/// with over twice that. Earlier weights say too little, and later halves would have no time to part.
const BALANCING: std::ops::Range<usize> = BATCHES / 8..BATCHES * 7 / 8;
const STARVED: f32 = 0.25;
const CROWDED: f32 = 2.0;

/// How many directions share a branch. Those are made side by side, and in little memory.
const BRANCH_DIRECTIONS: usize = 512;

/// Unit vectors, coded as the leaves of branches so that a [`Router`] finds the nearest.
#[derive(Debug)]
pub(super) struct Directions(Vec<Arc<Branch>>);

impl Directions {
    /// The number of the direction that is nearest to a `unit` vector, and their cosine.
    pub fn nearest(&self, router: &mut Router, unit: &[f32]) -> (usize, f32) {
        let number = |at: LeafPosition| at.branch as usize * BRANCH_DIRECTIONS + at.leaf as usize;
        let nearest = router.nearest(&self.0, unit, 1).first();
        nearest.map_or((0, 0.0), |it| (number(it.position), 1.0 - it.distance / 2.0))
    }

    /// Takes so many `times` a direction from a vector.
    pub fn subtract(&self, direction: usize, times: f32, vector: &mut [f32]) {
        let branch = &self.0[direction / BRANCH_DIRECTIONS];
        let Centroid { shape, coordinates } =
            &branch.leaves[direction % BRANCH_DIRECTIONS].centroid;
        for (value, byte) in vector.iter_mut().zip(&coordinates[..]) {
            *value -= times * shape.step * f32::from(byte.cast_signed());
        }
    }
}

/// The k-means, between two batches.
#[derive(Debug)]
pub(super) struct Training {
    /// For each direction, the weighted sum of the vectors that chose it, and the sum of the weights.
    sums: Points,
    weights: Vec<f32>,
    /// How many batches have ended.
    pub batches: usize,
}

impl Training {
    /// Starts with a direction for each of `seeds`, which must not be empty.
    pub fn new(seeds: Points) -> Training {
        Training { weights: vec![1.0; seeds.iter().len()], sums: seeds, batches: 0 }
    }

    /// The directions as they now are.
    pub fn directions(&self, space: &Space) -> Directions {
        let branch = |sums: &[f32]| {
            let leaves =
                sums.chunks(self.sums.width).map(|sum| Leaf::bare(0, Centroid::direction(sum)));
            Branch::in_memory(space, &Vec::from_iter(leaves))
        };
        Directions(
            self.sums.values.par_chunks(BRANCH_DIRECTIONS * self.sums.width).map(branch).collect(),
        )
    }

    /// Adds some unit vectors of a batch to the directions that they have `chosen`.
    pub fn add(&mut self, chosen: &[(usize, Vec<f32>)]) {
        let Training { sums: Points { width, values: sums }, weights, batches, .. } = self;
        let (width, usual) = (*width, weights.iter().sum::<f32>() / weights.len() as f32);
        let is_starved = |&at: &usize| BALANCING.contains(batches) && weights[at] < STARVED * usual;
        let mut starved = Vec::from_iter((0..weights.len()).filter(is_starved));
        for &(mut at, ref unit) in chosen {
            if let Some(half) = starved.pop_if(|_| weights[at] > CROWDED * usual) {
                sums[at * width..][..width].iter_mut().for_each(|sum| *sum /= 2.0);
                sums.copy_within(at * width..(at + 1) * width, half * width);
                weights[at] /= 2.0;
                (weights[half], at) = (weights[at], half);
            }
            sums[at * width..][..width].iter_mut().zip(unit).for_each(|(sum, value)| *sum += value);
            weights[at] += 1.0;
        }
    }

    /// A batch weighs about as the square of its number, since the first ones
    /// chose among poor directions.
    pub fn end_batch(&mut self) {
        self.batches += 1;
        let kept = self.batches as f32 / (self.batches + 2) as f32;
        self.sums.values.iter_mut().chain(&mut self.weights).for_each(|value| *value *= kept);
    }
}

/// Scales a vector to unit length, unless it has none. Returns the length that it had.
pub(super) fn normalize(vector: &mut [f32]) -> f32 {
    let length = dense::dot(Isa::best(), vector, vector).sqrt();
    let scale = if length > 0.0 { length.recip() } else { 0.0 };
    vector.iter_mut().for_each(|value| *value *= scale);
    length
}

#[cfg(test)]
mod tests {
    use cellsync_codec::Metric;
    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    #[test]
    fn each_direction_of_several_branches_is_nearest_to_itself_and_leaves_nothing() {
        let mut random = ChaCha8Rng::seed_from_u64(1);
        let mut values = vec![0.0; 64 * (2 * BRANCH_DIRECTIONS + 1)];
        values.fill_with(|| random.random_range(-1.0..1.0));
        let training = Training::new(Points { width: 64, values: values.clone() });
        let directions = training.directions(&Space::new(64, Metric::Dot, 1).unwrap());
        for (number, unit) in values.chunks_mut(64).enumerate() {
            normalize(unit);
            let (nearest, cosine) = directions.nearest(&mut Router::default(), unit);
            directions.subtract(nearest, cosine, unit);
            assert!(nearest == number && normalize(unit) < 0.02);
        }
    }
}
