//! Exact search over the originals, in double precision where it decides anything.

use anyhow::Result;
use cellsync_codec::{Metric, Space};
use rayon::prelude::*;

use super::sets::DataSet;
use crate::trials::TOP;

/// Rows that a pass in single precision keeps for each query.
const SHORTLIST: usize = 64;
/// Rows that meet all the queries at a time, which fits a core's cache.
const BLOCK_ROWS: usize = 512;

/// Knows each query's true tenth distance.
pub struct GroundTruth<'a> {
    set: &'a DataSet,
    tenths: Vec<f64>,
}

impl GroundTruth<'_> {
    pub fn new(set: &DataSet) -> Result<GroundTruth<'_>> {
        let space = Space::new(set.dim, set.metric, 0)?;
        let project = |vectors: &[f32]| {
            let mut points = vec![0.0; vectors.len() / set.dim * space.width()];
            let mut pairs = vectors.chunks(set.dim).zip(points.chunks_mut(space.width()));
            pairs.try_for_each(|(vector, point)| space.project(vector, point)).map(|()| points)
        };
        let queries = project(&set.queries)?;
        let mut shortlists = vec![Vec::<(f32, usize)>::new(); set.queries.len() / set.dim];
        for (number, block) in set.vectors.chunks(BLOCK_ROWS * set.dim).enumerate() {
            let points = project(block)?;
            shortlists.par_iter_mut().zip(queries.par_chunks(space.width())).for_each(
                |(best, query)| {
                    for (point, row) in points.chunks(space.width()).zip(number * BLOCK_ROWS..) {
                        let distance = space.distance(query, point);
                        if best.get(SHORTLIST - 1).is_none_or(|last| distance < last.0) {
                            best.insert(
                                best.partition_point(|other| other.0 <= distance),
                                (distance, row),
                            );
                            best.truncate(SHORTLIST);
                        }
                    }
                },
            );
        }
        let tenths = shortlists.iter().enumerate().map(|(query, best)| {
            let mut exact = Vec::from_iter(best.iter().map(|&(_, row)| distance(set, query, row)));
            exact.sort_by(f64::total_cmp);
            exact[TOP.min(exact.len()) - 1]
        });
        Ok(GroundTruth { set, tenths: tenths.collect() })
    }

    /// The recall of the `rows` found for a query. One that ties with the tenth, as a float32
    /// score, counts.
    pub fn recall(&self, query: usize, rows: &[u64]) -> f64 {
        let limit = self.tenths[query] + self.tenths[query].abs() * f64::from(f32::EPSILON);
        let right = rows.iter().filter(|&&row| distance(self.set, query, row as usize) <= limit);
        right.count() as f64 / TOP.min(self.set.rows()) as f64
    }
}

/// The score, with its sign set so that lower is nearer.
fn distance(set: &DataSet, query: usize, row: usize) -> f64 {
    let (query, row) = (&set.queries[query * set.dim..][..set.dim], &set.vectors[row * set.dim..]);
    let sum = |term: fn(f64, f64) -> f64| -> f64 {
        query.iter().zip(row).map(|(&a, &b)| term(a.into(), b.into())).sum()
    };
    match set.metric {
        Metric::Cosine => -sum(|a, b| a * b) / (sum(|a, _| a * a) * sum(|_, b| b * b)).sqrt(),
        Metric::L2 => sum(|a, b| (a - b).powi(2)),
        Metric::Dot => -sum(|a, b| a * b),
    }
}
