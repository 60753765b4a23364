//! Queries along the directions in which a region's records vary least.
//!
//! A code's error is the same in every direction, while the scores in these lie far closer together.

//! Variances span more orders of magnitude than float32 has, so they are summed in float64.

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;

use crate::Space;
use crate::kmeans::mean;

/// A query is made of so many directions, or of a quarter of all.
const MIXED: usize = 10;
/// So many of the weakest are sought, since some may be all but empty.
const SOUGHT: usize = 32;
const ITERATIONS: usize = 4;
/// Under this share of the mean variance, a direction holds little but the rounding of float32.
const EMPTY: f64 = 1.0 / (32_768.0 * 32_768.0);
/// A real model leaves up to so many directions under this share, by its last normalization or as dead
/// dimensions. None of its own queries lies in those.
const FAINT: f64 = 1.0 / (256.0 * 256.0);
const MOST_UNUSED: usize = 4;
/// How many products are summed side by side.
const LANES: usize = 16;

/// The fewest points that show weak directions. Fewer have some by chance.
pub fn least_sample(space: &Space) -> usize {
    2 * space.dim()
}

/// So many queries, end to end and as long as the first of the `points`, if those have directions with
/// under a `weak` share of the mean variance.
pub(crate) fn queries(
    space: &Space,
    points: &[&[f32]],
    count: usize,
    weak: f32,
) -> Option<Vec<f32>> {
    let factor =
        cholesky((points.len() >= least_sample(space)).then(|| covariance(space, points))??);
    let variance = |direction: &[f64]| {
        let mut scores = vec![0.0; direction.len()];
        factor.iter().zip(direction).for_each(|(row, &by)| add(&mut scores, by, row));
        dot(&scores, &scores) - EMPTY
    };
    let weakest = weakest_directions(&factor).into_iter().map(|it| (variance(&it), it));
    let mut weakest = Vec::from_iter(weakest.filter(|it| it.0 > EMPTY));
    weakest.sort_by(|a, b| a.0.total_cmp(&b.0));
    let mixed = MIXED.min(space.dim().div_ceil(4));
    let faint = weakest.partition_point(|it| it.0 < FAINT);
    let used = match faint > MOST_UNUSED.min(mixed - 1) {
        true => &weakest[..faint],
        false => &weakest[faint..],
    };
    let used = &used[..mixed.min(used.len())];
    if used.iter().map(|it| it.0).sum::<f64>() >= f64::from(weak) * used.len() as f64 {
        return None;
    }
    let length = points[0].iter().map(|&it| f64::from(it) * f64::from(it)).sum::<f64>().sqrt();
    let (mut random, mut queries) =
        (ChaCha8Rng::seed_from_u64(0), vec![0.0; count * space.width()]);
    for query in queries.chunks_mut(space.width()) {
        let mut vector = vec![0.0; space.dim()];
        used.iter().for_each(|it| add(&mut vector, random.random_range(-1.0..1.0), &it.1));
        scale_to(length, &mut vector);
        space.project(&Vec::from_iter(vector.into_iter().map(|it| it as f32)), query).ok()?;
    }
    Some(queries)
}

/// The rows of the covariance up to its diagonal, scaled to a mean variance of 1. There are none if the
/// points are all equal.
fn covariance(space: &Space, points: &[&[f32]]) -> Option<Vec<Vec<f64>>> {
    let (centre, mut columns) = (mean(points.iter().copied()), vec![Vec::new(); space.dim()]);
    for point in points {
        let mut centred = Vec::from_iter(point.iter().zip(&centre).map(|(value, at)| value - at));
        columns
            .iter_mut()
            .zip(space.unproject(&mut centred).iter())
            .for_each(|(to, &it)| to.push(it));
    }
    let scale = space.dim() as f64 / columns.iter().map(|it| dot(it, it)).sum::<f64>();
    let row = |at: usize| columns[..=at].iter().map(|it| scale * dot(it, &columns[at])).collect();
    scale.is_finite().then(|| (0..columns.len()).into_par_iter().map(row).collect())
}

/// The eigenvectors with the least eigenvalues above [`EMPTY`], by inverse iteration.
fn weakest_directions(factor: &[Vec<f64>]) -> Vec<Vec<f64>> {
    let (dim, mut random) = (factor.len(), ChaCha8Rng::seed_from_u64(0));
    let start = |_| Vec::from_iter((0..dim).map(|_| random.random_range(-1.0..1.0)));
    let mut directions = Vec::from_iter((0..SOUGHT.min(dim)).map(start));
    for _ in 0..ITERATIONS {
        directions.par_iter_mut().for_each(|direction| {
            solve(factor, direction);
            solve(factor, direction);
            // Any number of empty directions would otherwise come first, and hide the weak ones.
            (0..4).for_each(|_| damp_empty(factor, direction));
        });
        for at in 0..directions.len() {
            let (weaker, rest) = directions.split_at_mut(at);
            // The second pass removes the rounding of the first.
            for unit in weaker.iter().chain(weaker.iter()) {
                let along = dot(&rest[0], unit);
                add(&mut rest[0], -along, unit);
            }
            scale_to(1.0, &mut rest[0]);
        }
    }
    directions
}

/// Multiplies the part of `direction` along each eigenvector by `variance / (variance + EMPTY)`.
fn damp_empty(factor: &[Vec<f64>], direction: &mut [f64]) {
    let mut solved = direction.to_vec();
    solve(factor, &mut solved);
    add(direction, -EMPTY, &solved);
}

/// The rows of the lower Cholesky factor of a covariance, with [`EMPTY`] added so that it has an inverse.
fn cholesky(mut rows: Vec<Vec<f64>>) -> Vec<Vec<f64>> {
    for at in 0..rows.len() {
        let (earlier, rest) = rows.split_at_mut(at);
        let (row, diagonal) = rest[0].split_at_mut(at);
        solve_lower(earlier, row);
        diagonal[0] = ((diagonal[0] - dot(row, row)).max(0.0) + EMPTY).sqrt();
    }
    rows
}

fn solve_lower(rows: &[Vec<f64>], values: &mut [f64]) {
    for (at, row) in rows.iter().enumerate() {
        values[at] = (values[at] - dot(&row[..at], &values[..at])) / row[at];
    }
}

/// Multiplies `values` by the inverse of the matrix that has this Cholesky `factor`.
fn solve(factor: &[Vec<f64>], values: &mut [f64]) {
    solve_lower(factor, values);
    for (at, row) in factor.iter().enumerate().rev() {
        values[at] /= row[at];
        let solved = values[at];
        add(&mut values[..at], -solved, row);
    }
}

/// The product of two slices of one length.
fn dot<T: Copy + Into<f64>>(a: &[T], b: &[T]) -> f64 {
    let ((a, a_rest), (b, b_rest)) = (a.as_chunks::<LANES>(), b.as_chunks::<LANES>());
    let mut sums = [0.0; LANES];
    for (a, b) in a.iter().zip(b) {
        sums = std::array::from_fn(|at| sums[at] + a[at].into() * b[at].into());
    }
    let rest = a_rest.iter().zip(b_rest).map(|(&a, &b)| a.into() * b.into());
    sums.into_iter().chain(rest).sum()
}

fn add(sum: &mut [f64], times: f64, values: &[f64]) {
    sum.iter_mut().zip(values).for_each(|(sum, value)| *sum += times * value);
}

fn scale_to(length: f64, values: &mut [f64]) {
    let scale = length / dot(values, values).sqrt();
    values.iter_mut().for_each(|value| *value *= scale);
}
