//! A query, prepared for planes and rows.

use super::MOST_PLANES;
use crate::Isa;

/// A query's largest coordinates, for [`count`](super::count), and its values in eight bits, for
/// [`products`](super::products).
#[derive(Clone, Debug, Default)]
pub struct Query {
    /// The largest coordinates, largest first, each with whether it is positive.
    pub(super) largest: Vec<(u16, bool)>,
    pub(super) levels: Vec<i8>,
    /// The sum of the levels.
    pub(super) sum: i32,
    /// What one level stands for.
    pub(super) step: f32,
}

impl Query {
    /// Prepares for `query`, whose length is a multiple of 64, up to 4,096.
    pub fn fill(&mut self, _: Isa, query: &[f32]) {
        assert!(!query.is_empty() && query.len().is_multiple_of(64) && query.len() <= 4096);
        let mut order = Vec::from_iter(0..query.len() as u16);
        order.sort_by_key(|&at| !query[usize::from(at)].abs().to_bits());
        order.truncate(MOST_PLANES);
        self.step = query[usize::from(order[0])].abs().max(1e-30) / 127.0;
        self.largest = Vec::from_iter(order.iter().map(|&at| (at, query[usize::from(at)] >= 0.0)));
        self.levels = Vec::from_iter(query.iter().map(|value| (value / self.step).round() as i8));
        self.sum = self.levels.iter().map(|&level| i32::from(level)).sum();
    }

    /// The most that a product can be off by, through the rounding of the query. As a rule it is
    /// off by 1% of the query's length.
    pub fn most_rounding(&self) -> f32 {
        self.step * self.width() as f32 / 2.0
    }

    pub(super) fn width(&self) -> usize {
        self.levels.len()
    }
}
