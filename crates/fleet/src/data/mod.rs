//! Vectors for workloads. Each has a row number and can be had again from it, so a history names
//! its vectors without holding them.

mod clusters;
mod files;

use std::ops::Range;

use rayon::prelude::*;

pub use clusters::{Clusters, Shape};
pub use files::Files;

/// The rows from here on are queries. No workload stores one.
pub const FIRST_QUERY: u64 = 1 << 48;

/// An endless table of vectors. A row always has the same values.
pub trait Vectors: Send + Sync {
    /// Values in a vector.
    fn dim(&self) -> usize;

    /// Writes a row into `out`, which has [`Vectors::dim`] values.
    fn fill(&self, row: u64, out: &mut [f32]);

    /// One row.
    fn row(&self, row: u64) -> Vec<f32> {
        let mut vector = vec![0.0; self.dim()];
        self.fill(row, &mut vector);
        vector
    }

    /// Consecutive rows, end to end.
    fn rows(&self, rows: Range<u64>) -> Vec<f32> {
        let mut values = vec![0.0; (rows.end - rows.start) as usize * self.dim()];
        let slots = values.par_chunks_mut(self.dim()).enumerate();
        slots.for_each(|(offset, out)| self.fill(rows.start + offset as u64, out));
        values
    }

    /// The first `count` held-out queries, end to end.
    fn queries(&self, count: u64) -> Vec<f32> {
        self.rows(FIRST_QUERY..FIRST_QUERY + count)
    }
}

/// Scales a vector to unit length.
pub(crate) fn normalize(vector: &mut [f32]) {
    let length = vector.iter().map(|&x| f64::from(x).powi(2)).sum::<f64>().sqrt() as f32;
    vector.iter_mut().for_each(|x| *x /= length);
}
