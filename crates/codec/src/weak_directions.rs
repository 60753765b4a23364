//! Queries along the directions in which a region's records vary least.
//!
//! A code's error is the same in every direction, while the scores in these lie far closer together.

use cellsync_kernels::{Isa, dense};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;

use crate::Space;
use crate::kmeans::mean;

/// A query is made of so many directions, or of a quarter of all.
const MIXED: usize = 10;
/// So many of the weakest are sought, since some may be empty.
const SOUGHT: usize = 48;
const ITERATIONS: usize = 6;
/// Directions are weak under this share of the mean variance. Queries along stronger ones are easier
/// than those behind hidden hits.
const WEAK: f32 = 1.0 / (6.0 * 6.0);
/// Under this share a direction holds only rounding, as does the one that a model's last normalization empties.
const EMPTY: f32 = 1.0 / (256.0 * 256.0);

/// The fewest points that show weak directions. Fewer have some by chance.
pub fn least_sample(space: &Space) -> usize {
    2 * space.dim()
}

/// So many queries, end to end and as long as the first of the `points`, if those have weak directions.
pub(crate) fn queries(space: &Space, points: &[&[f32]], count: usize) -> Option<Vec<f32>> {
    let columns = (points.len() >= least_sample(space)).then(|| columns(space, points))??;
    let variance = |direction: &[f32]| {
        let mut scores = vec![0.0; points.len()];
        columns.iter().zip(direction).for_each(|(column, &by)| add(&mut scores, by, column));
        dot(&scores, &scores)
    };
    let weakest = weakest_directions(&columns).into_iter().map(|it| (variance(&it), it));
    let weak = weakest.filter(|it| it.0 > EMPTY).take(MIXED.min(space.dim().div_ceil(4)));
    let (variances, directions): (Vec<f32>, Vec<_>) = weak.unzip();
    if variances.iter().sum::<f32>() >= WEAK * variances.len() as f32 {
        return None;
    }
    let (mut random, length) = (ChaCha8Rng::seed_from_u64(0), dot(points[0], points[0]).sqrt());
    let mut queries = vec![0.0; count * space.width()];
    for query in queries.chunks_mut(space.width()) {
        let mut vector = vec![0.0; space.dim()];
        directions.iter().for_each(|it| add(&mut vector, random.random_range(-1.0..1.0), it));
        scale_to(length, &mut vector);
        space.project(&vector, query).ok()?;
    }
    Some(queries)
}

/// Each dimension's values, centred and scaled so that their products are covariances with a mean
/// variance of 1. There are none if the points are all equal.
fn columns(space: &Space, points: &[&[f32]]) -> Option<Vec<Vec<f32>>> {
    let centre = mean(points.iter().copied());
    let (mut columns, mut squares) = (vec![Vec::new(); space.dim()], 0.0);
    for point in points {
        let mut centred = point.to_vec();
        add(&mut centred, -1.0, &centre);
        for (column, &value) in columns.iter_mut().zip(space.unproject(&mut centred).iter()) {
            column.push(value);
            squares += f64::from(value) * f64::from(value);
        }
    }
    let scale = (space.dim() as f64 / squares).sqrt() as f32;
    columns.iter_mut().flatten().for_each(|value| *value *= scale);
    scale.is_finite().then_some(columns)
}

/// The covariance's eigenvectors with the least eigenvalues, about in rising order, by inverse iteration.
fn weakest_directions(columns: &[Vec<f32>]) -> Vec<Vec<f32>> {
    let (dim, factor) = (columns.len(), cholesky(columns));
    let mut random = ChaCha8Rng::seed_from_u64(0);
    let start = |_| Vec::from_iter((0..dim).map(|_| random.random_range(-1.0..1.0)));
    let mut directions = Vec::from_iter((0..SOUGHT.min(dim)).map(start));
    for _ in 0..ITERATIONS {
        directions.par_iter_mut().for_each(|direction| solve(&factor, direction));
        for at in 0..directions.len() {
            let (weaker, rest) = directions.split_at_mut(at);
            for unit in weaker {
                let along = dot(&rest[0], unit);
                add(&mut rest[0], -along, unit);
            }
            scale_to(1.0, &mut rest[0]);
        }
    }
    directions
}

/// The rows of the lower Cholesky factor of the covariance, with [`EMPTY`] added so that it has an inverse.
fn cholesky(columns: &[Vec<f32>]) -> Vec<Vec<f32>> {
    let covariances = |at: usize| columns[..=at].iter().map(|it| dot(it, &columns[at])).collect();
    let mut rows: Vec<Vec<f32>> = (0..columns.len()).into_par_iter().map(covariances).collect();
    for at in 0..rows.len() {
        let (earlier, rest) = rows.split_at_mut(at);
        let (row, diagonal) = rest[0].split_at_mut(at);
        solve_lower(earlier, row);
        diagonal[0] = ((diagonal[0] - dot(row, row)).max(0.0) + EMPTY).sqrt();
    }
    rows
}

fn solve_lower(rows: &[Vec<f32>], values: &mut [f32]) {
    for (at, row) in rows.iter().enumerate() {
        values[at] = (values[at] - dot(&row[..at], &values[..at])) / row[at];
    }
}

/// Multiplies `values` by the inverse of the matrix that has this Cholesky `factor`.
fn solve(factor: &[Vec<f32>], values: &mut [f32]) {
    solve_lower(factor, values);
    for (at, row) in factor.iter().enumerate().rev() {
        values[at] /= row[at];
        let solved = values[at];
        add(&mut values[..at], -solved, row);
    }
}

/// The product of two slices of any one length.
fn dot(a: &[f32], b: &[f32]) -> f32 {
    let whole = a.len() / 64 * 64;
    let tail: f32 = a[whole..].iter().zip(&b[whole..]).map(|(a, b)| a * b).sum();
    dense::dot(Isa::best(), &a[..whole], &b[..whole]) + tail
}

fn add(sum: &mut [f32], times: f32, values: &[f32]) {
    sum.iter_mut().zip(values).for_each(|(sum, value)| *sum += times * value);
}

fn scale_to(length: f32, values: &mut [f32]) {
    let scale = length / dot(values, values).sqrt();
    values.iter_mut().for_each(|value| *value *= scale);
}
