//! The geometry of a collection: its dimension, metric and rotation.

use std::fmt;
use std::ops::RangeInclusive;
use std::str::FromStr;
use std::sync::Arc;

use cellsync_kernels::Isa;
use cellsync_kernels::dense::{self, Rotation};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// The dimensions that a collection may have.
pub const DIMS: RangeInclusive<usize> = 2..=4096;

/// The largest magnitude of a value under l2 and dot, so that no squared distance overflows.
pub const MAX_MAGNITUDE: f32 = 1e15;

/// Rounding leaves a point this share of its length from where it should be, at most.
pub(crate) const ROUNDING: f32 = 1e-6;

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

impl Metric {
    fn name(self) -> &'static str {
        match self {
            Metric::Cosine => "cosine",
            Metric::L2 => "l2",
            Metric::Dot => "dot",
        }
    }
}

impl fmt::Display for Metric {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(self.name())
    }
}

impl FromStr for Metric {
    type Err = UnknownMetric;

    fn from_str(name: &str) -> Result<Metric, UnknownMetric> {
        [Metric::Cosine, Metric::L2, Metric::Dot]
            .into_iter()
            .find(|metric| metric.name() == name)
            .ok_or_else(|| UnknownMetric(name.to_owned()))
    }
}

/// A name that is no [`Metric`]'s.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the metric is {0:?}, but must be cosine, l2 or dot")]
pub struct UnknownMetric(pub String);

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
    /// It holds NaN or an infinity.
    #[error("the vector's value at position {position} is NaN or infinite")]
    NotFinite {
        /// The first such value's, from 0.
        position: usize,
    },
    /// It holds a value beyond [`MAX_MAGNITUDE`], under l2 or dot.
    #[error("the vector's value at position {position} is {value:e}, beyond the limit of ±1e15")]
    TooLarge {
        /// The first such value's, from 0.
        position: usize,
        /// The value.
        value: f32,
    },
    /// It is all zeros, under cosine.
    #[error("the vector is all zeros, which has no direction for cosine to compare")]
    Zero,
}

/// Turns vectors into points. It is cheap to clone.
#[derive(Clone, Debug)]
pub struct Space {
    dim: usize,
    metric: Metric,
    rotation: Arc<Rotation>,
}

impl Space {
    /// The space whose rotation follows from `seed`, the same on every processor.
    pub fn new(dim: usize, metric: Metric, seed: u64) -> Result<Space, SpaceError> {
        if !DIMS.contains(&dim) {
            return Err(SpaceError(dim));
        }
        // Stored codes depend on these signs for ever, so they come from a specified hash.
        let mut tosses = 0u32;
        let coin = || {
            tosses += 1;
            xxh3_64_with_seed(&tosses.to_le_bytes(), seed) >> 63 == 1
        };
        Ok(Space { dim, metric, rotation: Arc::new(Rotation::new(dim.next_multiple_of(64), coin)) })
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
        if vector.len() != self.dim {
            return Err(VectorError::Length { expected: self.dim, found: vector.len() });
        }
        // Magnitudes order as their bits do, with infinity and NaN last; and this vectorizes.
        let magnitude = |value: &f32| value.abs().to_bits() as i32;
        let limit =
            magnitude(if self.metric == Metric::Cosine { &f32::MAX } else { &MAX_MAGNITUDE });
        let (any_bits, any_over) = vector
            .iter()
            .map(magnitude)
            .fold((0, 0), |(bits, over), value| (bits | value, over | (limit - value)));
        if any_over < 0
            && let Some(position) = vector.iter().position(|value| magnitude(value) > limit)
        {
            return Err(match vector[position] {
                value if value.is_finite() => VectorError::TooLarge { position, value },
                _ => VectorError::NotFinite { position },
            });
        }
        if any_bits == 0 && self.metric == Metric::Cosine {
            return Err(VectorError::Zero);
        }
        Ok(())
    }

    /// Writes the point of `vector` to `point`, which has [`Space::width`] values.
    pub fn project(&self, vector: &[f32], point: &mut [f32]) -> Result<(), VectorError> {
        self.check(vector)?;
        let (values, padding) = point.split_at_mut(self.dim);
        values.copy_from_slice(vector);
        padding.fill(0.0);
        if self.metric == Metric::Cosine {
            normalize(point);
        }
        match self.metric {
            // Only l2 can rank by differences that are a millionth of the vectors' lengths.
            Metric::L2 => self.rotation.apply_precisely(Isa::best(), point),
            Metric::Cosine | Metric::Dot => self.rotation.apply(Isa::best(), point),
        }
        Ok(())
    }

    /// Turns a point, or a difference of two, back to the user's own dimensions, in place.
    pub(crate) fn unproject<'a>(&self, point: &'a mut [f32]) -> &'a [f32] {
        self.rotation.undo(Isa::best(), point);
        &point[..self.dim]
    }

    /// Lower is nearer: the squared distance of two points, or under dot their negated product.
    pub fn distance(&self, a: &[f32], b: &[f32]) -> f32 {
        match self.metric {
            Metric::Cosine | Metric::L2 => dense::squared_distance(Isa::best(), a, b),
            Metric::Dot => -dense::dot(Isa::best(), a, b),
        }
    }

    /// The score that users see for a [`Space::distance`].
    pub fn score(&self, distance: f32) -> f32 {
        match self.metric {
            Metric::Cosine => (1.0 - distance / 2.0).max(-1.0),
            Metric::L2 => distance,
            Metric::Dot => 0.0 - distance,
        }
    }
}

/// Scales a finite point that isn't zero to unit length.
fn normalize(point: &mut [f32]) {
    let squared = dense::dot(Isa::best(), point, point);
    if (1e-30..1e30).contains(&squared) {
        let scale = squared.sqrt().recip();
        point.iter_mut().for_each(|value| *value *= scale);
    } else {
        // The squares underflow or overflow in single precision.
        let length = point.iter().map(|&value| f64::from(value).powi(2)).sum::<f64>().sqrt();
        point.iter_mut().for_each(|value| *value = (f64::from(*value) / length) as f32);
    }
}
