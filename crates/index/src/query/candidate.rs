//! A record that may be a hit, and the order of hits.

use std::cmp::Ordering;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

/// A record that may be a hit.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Candidate {
    /// Its place among the hits.
    pub rank: Rank,
    /// The record's region.
    pub region: Arc<str>,
    /// The record's id.
    pub id: String,
    /// JSON text, or empty for none.
    pub payload: String,
}

/// Sorts the best first: by relevance, and then by distance.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Rank {
    /// Higher is better. It is 0 in a search with no text.
    pub relevance: f32,
    /// Lower is better. It is 0 in a search with no vector.
    pub distance: f32,
}

impl Rank {
    pub(super) fn by_distance(distance: f32) -> Rank {
        Rank { relevance: 0.0, distance }
    }
}

impl Ord for Rank {
    #[inline]
    fn cmp(&self, other: &Rank) -> Ordering {
        other.relevance.total_cmp(&self.relevance).then(self.distance.total_cmp(&other.distance))
    }
}

impl PartialOrd for Rank {
    #[inline]
    fn partial_cmp(&self, other: &Rank) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Rank {
    fn eq(&self, other: &Rank) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Eq for Rank {}
