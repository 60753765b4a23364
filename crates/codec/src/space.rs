//! The geometry of a collection: its dimension, metric and rotation.

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

/// The dimensions that a collection may have.
pub const DIMS: RangeInclusive<usize> = 2..=4096;

/// How vectors are compared.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Metric {
    /// Cosine similarity.
    #[default]
    Cosine,
    /// Squared Euclidean distance.
    L2,
    /// Dot product.
    Dot,
}

/// A dimension outside [`DIMS`].
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("dim is {0}, but must be from 2 to 4096")]
pub struct SpaceError(pub usize);

/// Why a vector can't be stored or searched for.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum VectorError {
    /// It has the wrong number of values.
    #[error("the vector has {found} values, but the collection's have {expected}")]
    Length {
        /// The collection's dimension.
        expected: usize,
        /// The vector's.
        found: usize,
    },
}

/// Turns vectors into points. It is cheap to clone.
#[derive(Clone, Debug)]
pub struct Space {
    dim: usize,
    metric: Metric,
}

impl Space {
    /// The space whose rotation follows from `seed`, the same on every processor.
    pub fn new(dim: usize, metric: Metric, seed: u64) -> Result<Space, SpaceError> {
        Ok(Space { dim, metric })
    }

    /// Values in a user's vector.
    pub fn dim(&self) -> usize {
        self.dim
    }

    /// Values in a point: `dim`, rounded up to a multiple of 64.
    pub fn width(&self) -> usize {
        self.dim.next_multiple_of(64)
    }

    /// How vectors are compared.
    pub fn metric(&self) -> Metric {
        self.metric
    }

    /// Accepts exactly the vectors that [`Space::project`] does.
    pub fn check(&self, vector: &[f32]) -> Result<(), VectorError> {
        todo!()
    }

    /// Writes the point of `vector` to `point`.
    pub fn project(&self, vector: &[f32], point: &mut [f32]) -> Result<(), VectorError> {
        todo!()
    }

    /// Lower is nearer: the squared distance of two points, or under dot their negated product.
    pub fn distance(&self, a: &[f32], b: &[f32]) -> f32 {
        todo!()
    }

    /// The score that users see for a [`Space::distance`].
    pub fn score(&self, distance: f32) -> f32 {
        todo!()
    }
}
