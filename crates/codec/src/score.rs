//! The distance from a query to a code, without decoding it.

use crate::Anchors;

/// Scores codes against one query at a time. Reusing it avoids allocation.
#[derive(Debug, Default)]
pub struct Scorer {}

impl Scorer {
    /// Starts on a new query, or on another region's anchors.
    pub fn aim(&mut self, anchors: &Anchors, point: &[f32]) {
        todo!()
    }

    /// Starts loading what [`Scorer::distance`] will read besides `code` itself.
    pub fn prefetch(&self, anchors: &Anchors, code: &[u8]) {}

    /// The estimate of [`crate::Space::distance`], or infinity for a malformed code.
    pub fn distance(&mut self, anchors: &Anchors, code: &[u8]) -> f32 {
        todo!()
    }
}
