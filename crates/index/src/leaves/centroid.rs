//! The point that a group's one-bit codes are measured from, and how a code is made.
//!
//! A code is `y`, the signs of `r = point - centroid`. It stands for `s * y`, where
//! `s = |r|² / <r, y>` makes products with it unbiased (RaBitQ).

use bytemuck::{Pod, Zeroable};
use bytes::Bytes;
use cellsync_codec::{DIMS, Metric, kmeans};
use cellsync_kernels::signs::{self, Factors};
use cellsync_kernels::{Isa, dense};

use super::shared_errors;

/// A group whose radius is under this share of its centroid's length is *tight*. Bytes would blur
/// its centroid, and the query's shared table its codes, so it keeps floats and takes its own table.
const TIGHT: f32 = 0.2;

static ZEROS: [f32; *DIMS.end()] = [0.0; _];

/// The origin of a space.
pub(super) fn origin(width: usize) -> &'static [f32] {
    &ZEROS[..width]
}

/// A copy of `values` that is aligned as the blob store's blobs are.
pub(super) fn aligned(values: &[impl Pod]) -> Bytes {
    let bytes: &[u8] = bytemuck::cast_slice(values);
    let mut padded: Vec<u8> = Vec::with_capacity(bytes.len() + 63);
    let start = padded.as_ptr().align_offset(64);
    padded.resize(start, 0);
    padded.extend_from_slice(bytes);
    Bytes::from(padded).split_off(start)
}

/// The numbers that go with a centroid's coordinates.
#[derive(Clone, Copy, Debug, Pod, Zeroable)]
#[repr(C)]
pub(crate) struct Shape {
    /// What one unit of a byte coordinate stands for, or 0 if the coordinates are floats.
    pub step: f32,
    /// The centroid's squared length.
    pub square: f32,
    /// The mean squared distance of the members that it was made for. Under dot it is the greatest,
    /// since one long member outweighs any number of short ones.
    pub variance: f32,
    /// [`Shape::caution`], negated unless the leaf is loose.
    signed_caution: f32,
}

impl Shape {
    /// Makes it a leaf's.
    pub(super) fn mark(&mut self, caution: f32, is_loose: bool) {
        self.signed_caution = if is_loose { caution } else { -caution };
    }

    /// What its codes' errors count for, since they [may all be off together](shared_errors).
    /// A loose leaf of the leaves' format 8 or 9 has any number here.
    #[inline]
    pub fn caution(&self) -> f32 {
        self.signed_caution.abs().clamp(1.0, shared_errors::MOST_CAUTION)
    }

    /// Whether it is that of a list of spare copies, which the leaves' format 9 had.
    pub fn is_spare(&self) -> bool {
        self.signed_caution == -2.0
    }

    /// Whether its members are strays or came in bulk, so that they may be nearer to other leaves.
    #[inline]
    pub fn is_loose(&self) -> bool {
        self.signed_caution >= 0.0
    }

    /// Whether the coordinates are floats: see [`TIGHT`].
    #[inline]
    pub fn is_tight(&self) -> bool {
        self.step == 0.0
    }

    /// How many bytes the coordinates take.
    pub fn bytes(&self, width: usize) -> usize {
        if self.is_tight() { 4 * width } else { width }
    }
}

/// [`Shape::variance`].
fn variance<'a>(
    metric: Metric,
    mean: &[f32],
    members: impl Iterator<Item = &'a [f32]> + Clone,
) -> f32 {
    let count = members.clone().count() as f32;
    let squares = members.map(|member| dense::squared_distance(Isa::best(), member, mean));
    match metric {
        Metric::Dot => squares.fold(0.0, f32::max),
        _ => squares.map(|square| square / count).sum(),
    }
}

/// A group's centroid. Codes are measured from exactly these coordinates, so rounding costs nothing.
#[derive(Clone, Debug)]
pub(crate) struct Centroid {
    pub shape: Shape,
    /// Aligned to 4 at least.
    pub coordinates: Bytes,
}

impl Centroid {
    /// The centroid of `members`, which must not be empty.
    pub fn of<'a>(metric: Metric, members: impl Iterator<Item = &'a [f32]> + Clone) -> Centroid {
        let isa = Isa::best();
        let mean = kmeans::mean(members.clone());
        let (variance, signed_caution) = (variance(metric, &mean, members), 1.0);
        let square = dense::dot(isa, &mean, &mean);
        if variance <= TIGHT * TIGHT * square {
            return Centroid {
                shape: Shape { step: 0.0, square, variance, signed_caution },
                coordinates: aligned(&mean),
            };
        }
        let mut bytes = vec![0; mean.len()];
        let step = dense::quantize(isa, &mean, origin(mean.len()), &mut bytes);
        let square = dense::dot_i8(isa, &bytes, &bytes) as f32 * step * step;
        Centroid {
            shape: Shape { step, square, variance, signed_caution },
            coordinates: aligned(&bytes),
        }
    }

    /// The coordinates of a tight group's centroid.
    #[inline]
    pub fn floats(&self) -> Option<&[f32]> {
        self.shape.is_tight().then(|| bytemuck::cast_slice(&self.coordinates))
    }

    /// Writes the centroid as a point.
    pub fn decode(&self, point: &mut [f32]) {
        match self.floats() {
            Some(floats) => point.copy_from_slice(floats),
            None => {
                for (value, &byte) in point.iter_mut().zip(&self.coordinates[..]) {
                    *value = f32::from(byte.cast_signed()) * self.shape.step;
                }
            }
        }
    }
}

/// Makes codes around one centroid.
pub(super) struct Encoder {
    metric: Metric,
    tight: bool,
    centroid: Vec<f32>,
    residual: Vec<f32>,
    signs: Vec<f32>,
}

impl Encoder {
    pub fn new(centroid: &Centroid, width: usize, metric: Metric) -> Encoder {
        let zeros = || vec![0.0; width];
        let tight = centroid.floats().is_some();
        let mut encoder =
            Encoder { metric, tight, centroid: zeros(), residual: zeros(), signs: zeros() };
        centroid.decode(&mut encoder.centroid);
        encoder
    }

    /// Writes the code of `point` to a block's `lane`. [`super::CodeTerms`] is the other half of this arithmetic.
    pub fn encode(&mut self, point: &[f32], block: &mut [u8], lane: usize) {
        let dot = |a: &[f32], b: &[f32]| dense::dot(Isa::best(), a, b);
        let Encoder { centroid, residual, signs, .. } = self;
        for ((residual, point), centroid) in residual.iter_mut().zip(point).zip(&*centroid) {
            *residual = point - centroid;
        }
        signs::write_signs(Isa::best(), block, lane, residual, signs);
        let square = dot(residual, residual);
        let scale = square / dot(residual, signs).max(f32::MIN_POSITIVE);
        // The shared table gives <y, query> where <y, query - centroid> is wanted.
        let shift = if self.tight { 0.0 } else { scale * dot(signs, centroid) };
        let factors = match self.metric {
            Metric::Dot => Factors { add: shift - dot(residual, centroid), scale },
            _ => Factors { add: square + 2.0 * shift, scale: 2.0 * scale },
        };
        factors.write(block, lane);
    }
}
