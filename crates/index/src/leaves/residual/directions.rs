//! The directions that many rows' residuals share, found by spherical k-means on small batches.

use cellsync_kernels::votes::Ballot;
use cellsync_kernels::{Isa, dense, prefetch};

use crate::leaves::centroid::origin;
use crate::leaves::points::Points;

/// How many batches train the directions.
pub(super) const BATCHES: usize = 64;

/// In these batches, a direction with under a quarter of the usual weight is given up to halve one
/// with over twice that. Earlier weights say too little, and later halves would have no time to part.
const BALANCING: std::ops::Range<usize> = BATCHES / 8..BATCHES * 7 / 8;
const STARVED: f32 = 0.25;
const CROWDED: f32 = 2.0;

/// How many of the directions with the most votes are measured, since votes are noisy.
const MEASURED: usize = 12;

/// Unit vectors, rounded to bytes.
#[derive(Debug)]
pub(super) struct Directions {
    width: usize,
    values: Vec<i8>,
    /// What one unit of each one's values stands for.
    steps: Vec<f32>,
    ballot: Ballot,
}

impl Directions {
    /// The directions of `vectors`.
    fn of(vectors: &Points) -> Directions {
        let (isa, width, mut values) = (Isa::best(), vectors.width, vec![0; vectors.values.len()]);
        let round = |(vector, values): (&[f32], &mut [i8])| {
            dense::quantize(isa, vector, origin(width), values);
            (dense::dot_i8(isa, values, values).max(1) as f32).sqrt().recip()
        };
        let steps = vectors.iter().zip(values.chunks_mut(width)).map(round).collect();
        Directions { width, ballot: Ballot::new(width, &values), values, steps }
    }

    fn get(&self, direction: usize) -> &[i8] {
        &self.values[direction * self.width..][..self.width]
    }

    /// For each of some unit vectors, the number of about the nearest direction, and their cosine.
    pub fn nearest(&self, units: &Points) -> Vec<(usize, f32)> {
        let (isa, mut rounded) = (Isa::best(), vec![0; self.width]);
        let measure = |(unit, leaders): (&[f32], Vec<u32>)| {
            let leaders = leaders.iter().map(|&direction| direction as usize);
            leaders.clone().for_each(|direction| prefetch(self.get(direction)));
            let step = dense::quantize(isa, unit, origin(self.width), &mut rounded);
            let cosine =
                |at| dense::dot_i8(isa, &rounded, self.get(at)) as f32 * step * self.steps[at];
            leaders
                .map(|at| (at, cosine(at)))
                .max_by(|a, b| a.1.total_cmp(&b.1))
                .unwrap_or_default()
        };
        units.iter().zip(self.ballot.leaders(isa, &units.values, MEASURED)).map(measure).collect()
    }

    /// Takes so many `times` a direction from a vector.
    pub fn subtract(&self, direction: usize, times: f32, vector: &mut [f32]) {
        let step = times * self.steps[direction];
        for (value, &byte) in vector.iter_mut().zip(self.get(direction)) {
            *value -= step * f32::from(byte);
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
    pub fn directions(&self) -> Directions {
        Directions::of(&self.sums)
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
    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    fn random_units(count: usize, seed: u64) -> Points {
        let (mut random, mut values) = (ChaCha8Rng::seed_from_u64(seed), vec![0.0; 128 * count]);
        values.fill_with(|| (0..4).map(|_| random.random_range(-1.0..1.0)).sum());
        values.chunks_mut(128).for_each(|unit| _ = normalize(unit));
        Points { width: 128, values }
    }

    #[test]
    fn each_direction_is_nearest_to_itself_and_leaves_nothing() {
        let mut units = random_units(1025, 1);
        let directions = Directions::of(&units);
        let found = directions.nearest(&units).into_iter().enumerate();
        for (unit, (number, (nearest, cosine))) in units.values.chunks_mut(128).zip(found) {
            directions.subtract(nearest, cosine, unit);
            assert!(nearest == number && normalize(unit) < 0.02);
        }
    }

    #[test]
    fn the_directions_found_for_random_vectors_are_nearly_as_near_as_the_nearest() {
        let (all, units) = (random_units(3000, 1), random_units(200, 2));
        let best =
            |unit| all.iter().map(|it| dense::dot(Isa::best(), it, unit)).fold(0.0, f32::max);
        let found: f32 = Directions::of(&all).nearest(&units).iter().map(|it| it.1).sum();
        assert!(found > 0.97 * units.iter().map(best).sum::<f32>());
    }
}
