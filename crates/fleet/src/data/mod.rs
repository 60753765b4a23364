//! Vectors for workloads. Each has a row number and can be had again from it, so a history names
//! its vectors without holding them.

mod clusters;
mod files;
pub mod payloads;

use std::ops::Range;

use rayon::prelude::*;

pub use clusters::{Clusters, Shape};
pub use files::Files;

/// The rows from here on are queries. No workload stores one.
pub const FIRST_QUERY: u64 = 1 << 48;

/// Each kind of query has this many rows to itself.
const ROWS_PER_KIND: u64 = 1 << 32;

/// Queries that are alike. Recall is promised for each kind alone.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Kind {
    /// What reports call it.
    pub name: String,
    /// The row of its first query.
    pub first_row: u64,
    /// How many queries it has.
    pub count: u64,
}

impl Kind {
    /// The name of every source's first kind: vectors like the stored ones, which aren't stored.
    pub const HELD_OUT: &str = "held-out";

    fn new(number: usize, name: &str, count: u64) -> Kind {
        let first_row = FIRST_QUERY + number as u64 * ROWS_PER_KIND;
        Kind { name: name.to_owned(), first_row, count: count.min(ROWS_PER_KIND) }
    }

    /// If the row is a query: the number of its kind, and its place in that kind.
    pub fn locate(row: u64) -> Option<(usize, u64)> {
        let offset = row.checked_sub(FIRST_QUERY)?;
        Some(((offset / ROWS_PER_KIND) as usize, offset % ROWS_PER_KIND))
    }

    /// The rows of its queries.
    pub fn rows(&self) -> Range<u64> {
        self.first_row..self.first_row + self.count
    }
}

/// An endless table of vectors. A row always has the same values.
pub trait Vectors: Send + Sync {
    /// Values in a vector.
    fn dim(&self) -> usize;

    /// Writes a row into `out`, which has [`Vectors::dim`] values.
    fn fill(&self, row: u64, out: &mut [f32]);

    /// Its kinds of query, by number.
    fn kinds(&self) -> Vec<Kind> {
        vec![Kind::new(0, Kind::HELD_OUT, ROWS_PER_KIND)]
    }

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
