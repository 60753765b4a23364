//! Vectors whose topics drift: week by week, more of them are about things that didn't exist.

use std::ops::Range;

use crate::data::{Clusters, Shape, Vectors};
use xxhash_rust::xxh3::xxh3_64;

pub const DIM: usize = 384;
/// By this week, every new vector is about a new topic.
const WEEKS_TO_TURN: u64 = 52;

#[derive(Clone, Copy)]
pub enum Role {
    Record,
    Capture,
    Query,
}

/// The rows of one role that a week brings. A row's number is also its record's id or key.
pub fn rows(role: Role, week: u64, numbers: Range<u64>) -> impl Iterator<Item = u64> {
    numbers.map(move |number| week << 34 | (role as u64) << 32 | number)
}

pub struct DriftingVectors {
    old: Clusters,
    new: Clusters,
    /// The first rows, end to end. Exact search reads them every week.
    remembered: Vec<f32>,
}

impl DriftingVectors {
    pub fn new(rows_to_remember: u64) -> DriftingVectors {
        let topics = |seed| Clusters::new(Shape::embeddings(DIM), seed);
        let old = topics(1);
        DriftingVectors { remembered: old.rows(0..rows_to_remember), old, new: topics(2) }
    }
}

impl Vectors for DriftingVectors {
    fn dim(&self) -> usize {
        DIM
    }

    fn fill(&self, row: u64, out: &mut [f32]) {
        if let Some(values) = self.remembered.chunks(DIM).nth(row as usize) {
            return out.copy_from_slice(values);
        }
        // Neighbouring rows turn together, which keeps bursts whole.
        let turns_in =
            xxh3_64(&(row / Shape::embeddings(DIM).burst_rows).to_le_bytes()) % WEEKS_TO_TURN;
        if row >> 34 > turns_in { self.new.fill(row, out) } else { self.old.fill(row, out) }
    }
}
