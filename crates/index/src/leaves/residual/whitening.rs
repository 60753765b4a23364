//! Evening out the variances of residuals, so that lists form along rare directions too.
//!
//! Real embeddings vary most in a few dozen directions, which stand for broad topics. Left alone,
//! k-means spends its lists on those, where the leaves already do well. A typed word lies in the many
//! weak directions, and so does what sets its hits apart.

use cellsync_kernels::Isa;
use cellsync_kernels::dense::{self, Panel, Rounded};

use super::directions::normalize;
use crate::leaves::centroid::origin;
use crate::leaves::points::Points;

/// How many residuals are sampled for each coordinate.
pub(super) const SAMPLED_EACH: usize = 24;

/// This share of the mean variance is added to each, so that a direction that holds only noise stays weak.
const RIDGE: f32 = 0.2;

/// Wider residuals stay as they are, since the work grows with the square of the width.
const MOST_WIDTH: usize = 1024;

/// The inverse of the Cholesky factor of the residuals' covariance.
#[derive(Debug)]
pub(super) struct Whitening {
    rows: Panel,
    squared_lengths: Vec<f32>,
}

impl Whitening {
    /// Learns from a `sample` of unit residuals, which comes in pieces, unless they are too wide.
    pub fn learn(width: usize, sample: impl Iterator<Item = Points>) -> Option<Whitening> {
        let rows = inverse_factor((width <= MOST_WIDTH).then(|| covariance(width, sample))?);
        let isa = Isa::best();
        let squared_lengths = rows.chunks(width).map(|row| dense::dot(isa, row, row)).collect();
        Some(Whitening { rows: Panel::new(isa, &rows, origin(width)), squared_lengths })
    }

    /// Whitens unit residuals, and scales them to unit length again.
    pub fn apply(&self, units: &mut Points) {
        let (isa, width) = (Isa::best(), units.width);
        // A panel's bytes multiply several times as fast as floats, but it gives only distances.
        units.values = self.rows.distances(isa, &Rounded::new(isa, &units.values, origin(width)));
        for unit in units.values.chunks_mut(width) {
            for (value, square) in unit.iter_mut().zip(&self.squared_lengths) {
                *value = 1.0 + square - *value;
            }
            normalize(unit);
        }
    }
}

/// The upper triangle of the covariance, with a mean variance of 1 before the [`RIDGE`].
fn covariance(width: usize, sample: impl Iterator<Item = Points>) -> Vec<Vec<f32>> {
    let mut sums = vec![vec![0.0; width]; width];
    for piece in sample {
        let mut columns = vec![vec![0.0; piece.iter().len().next_multiple_of(64)]; width];
        for (at, unit) in piece.iter().enumerate() {
            columns.iter_mut().zip(unit).for_each(|(column, &value)| column[at] = value);
        }
        for (at, sums) in sums.iter_mut().enumerate() {
            for (sum, column) in sums.iter_mut().zip(&columns).skip(at) {
                *sum += dense::dot(Isa::best(), &columns[at], column);
            }
        }
    }
    let scale = width as f32 / (0..width).map(|at| sums[at][at]).sum::<f32>().max(1.0);
    for (at, sums) in sums.iter_mut().enumerate() {
        sums.iter_mut().for_each(|sum| *sum *= scale);
        sums[at] += RIDGE;
    }
    sums
}

/// The rows of `L⁻¹`, where `L Lᵀ` has this upper triangle. Gaussian elimination turns that matrix
/// into `Lᵀ`, and so turns an identity beside it into `L⁻¹`.
fn inverse_factor(mut rows: Vec<Vec<f32>>) -> Vec<f32> {
    let width = rows.len();
    rows.iter_mut().for_each(|row| row.resize(2 * width, 0.0));
    for at in 0..width {
        let (done, below) = rows.split_at_mut(at + 1);
        let pivot = &mut done[at][at..=at + width];
        pivot[width] = 1.0;
        let scale = pivot[0].sqrt().recip();
        pivot.iter_mut().for_each(|value| *value *= scale);
        for (row, times) in below.iter_mut().zip(&pivot[1..]) {
            row[at..].iter_mut().zip(&*pivot).for_each(|(value, above)| *value -= times * above);
        }
    }
    rows.iter().flat_map(|row| &row[width..]).copied().collect()
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    const WIDTH: usize = 128;

    /// The mean squared cosine between one unit vector and the next.
    fn likeness(units: &Points) -> f32 {
        let pairs = units.iter().zip(units.iter().skip(1));
        let cosines = pairs.map(|(one, next)| dense::dot(Isa::best(), one, next));
        cosines.map(|cosine| cosine * cosine).sum::<f32>() / units.iter().len() as f32
    }

    fn whitened(values: Vec<f32>) -> Points {
        let mut units = Points { width: WIDTH, values: values.clone() };
        let sample = std::iter::once(Points { width: WIDTH, values });
        Whitening::learn(WIDTH, sample).unwrap().apply(&mut units);
        units
    }

    #[test]
    fn residuals_that_share_a_strong_direction_become_as_unlike_as_random_ones() {
        let mut random = ChaCha8Rng::seed_from_u64(1);
        let mut units = Points { width: WIDTH, values: vec![0.0; SAMPLED_EACH * WIDTH * WIDTH] };
        for unit in units.values.chunks_mut(WIDTH) {
            let shared: f32 = random.random_range(-1.0..1.0);
            unit.fill_with(|| shared + random.random_range(-1.0..1.0));
            normalize(unit);
        }
        assert!(likeness(&units) > 10.0 / WIDTH as f32);
        let likeness = likeness(&whitened(units.values));
        assert!((0.8..1.2).contains(&(likeness * WIDTH as f32)), "{likeness}");
    }

    #[test]
    fn residuals_that_are_all_equal_or_all_zero_stay_finite() {
        for value in [0.0, (WIDTH as f32).sqrt().recip()] {
            assert!(whitened(vec![value; 300 * WIDTH]).values.iter().all(|it| it.is_finite()));
        }
    }
}
