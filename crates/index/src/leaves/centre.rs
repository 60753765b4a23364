//! The point that a group's one-bit codes are measured from, and how a code is made.
//!
//! A code is `y`, the signs of `r = point - centre`. It stands for `s * y`, where
//! `s = |r|² / <r, y>` makes products with it unbiased (RaBitQ).

use std::f32::consts::FRAC_2_PI;

use bytemuck::{Pod, Zeroable};
use bytes::Bytes;
use cellsync_codec::{DIMS, Metric, kmeans};
use cellsync_kernels::signs::{self, Factors};
use cellsync_kernels::{Isa, dense};

/// A group whose radius is under this share of its centre's length is *tight*. Bytes would blur
/// its centre, and the query's shared table its codes, so it keeps floats and takes its own table.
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

/// The numbers that go with a centre's coordinates.
#[derive(Clone, Copy, Debug, Pod, Zeroable)]
#[repr(C)]
pub(crate) struct Shape {
    /// What one unit of a byte coordinate stands for, or 0 if the coordinates are floats.
    pub step: f32,
    /// The centre's squared length.
    pub square: f32,
    /// The mean squared distance of the members that it was made for. Under dot it is the greatest,
    /// since one long member outweighs any number of short ones.
    pub spread: f32,
    /// The squared distance of the farthest member that may be nearer to several other leaves, or
    /// [`Shape::NO_STRAYS`]. A query that is within this may be that member, so it scans the leaf.
    pub strays: f32,
}

impl Shape {
    pub const NO_STRAYS: f32 = -1.0;

    /// How many bytes the coordinates take.
    pub fn bytes(&self, width: usize) -> usize {
        if self.step == 0.0 { 4 * width } else { width }
    }
}

/// [`Shape::spread`].
pub(super) fn spread<'a>(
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

/// A group's centre. Codes are measured from exactly these coordinates, so rounding costs nothing.
#[derive(Clone, Debug)]
pub(crate) struct Centre {
    pub shape: Shape,
    /// Aligned to 4 at least.
    pub coordinates: Bytes,
}

impl Centre {
    /// The centre of `members`, which must not be empty. Any of them may be a stray.
    pub fn of<'a>(metric: Metric, members: impl Iterator<Item = &'a [f32]> + Clone) -> Centre {
        let isa = Isa::best();
        let mean = kmeans::mean(members.clone());
        let [spread, strays] =
            [metric, Metric::Dot].map(|metric| spread(metric, &mean, members.clone()));
        let square = dense::dot(isa, &mean, &mean);
        if spread <= TIGHT * TIGHT * square {
            return Centre {
                shape: Shape { step: 0.0, square, spread, strays },
                coordinates: aligned(&mean),
            };
        }
        let mut bytes = vec![0; mean.len()];
        let step = dense::quantize(isa, &mean, origin(mean.len()), &mut bytes);
        let square = dense::dot_i8(isa, &bytes, &bytes) as f32 * step * step;
        Centre { shape: Shape { step, square, spread, strays }, coordinates: aligned(&bytes) }
    }

    /// The coordinates of a tight group's centre.
    #[inline]
    pub fn floats(&self) -> Option<&[f32]> {
        (self.shape.step == 0.0).then(|| bytemuck::cast_slice(&self.coordinates))
    }

    /// Writes the centre as a point.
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

/// Makes codes around one centre.
pub(super) struct Encoder {
    metric: Metric,
    tight: bool,
    centre: Vec<f32>,
    signs: Vec<f32>,
}

impl Encoder {
    pub fn new(centre: &Centre, width: usize, metric: Metric) -> Encoder {
        let zeros = || vec![0.0; width];
        let tight = centre.floats().is_some();
        let mut encoder = Encoder { metric, tight, centre: zeros(), signs: zeros() };
        centre.decode(&mut encoder.centre);
        encoder
    }

    pub fn metric(&self) -> Metric {
        self.metric
    }

    /// `point - centre`.
    pub fn offset(&self, point: &[f32]) -> impl Iterator<Item = f32> {
        point.iter().zip(&self.centre).map(|(point, centre)| point - centre)
    }

    /// Appends an offset that has the signs of a block's `lane`, and about its member's length.
    pub fn guess_offset(&self, block: &[u8], lane: usize, offsets: &mut Vec<f32>) {
        let scale =
            Factors::read(block, lane).scale / if self.metric == Metric::Dot { 1.0 } else { 2.0 };
        let size = scale * FRAC_2_PI.sqrt();
        offsets.extend(
            signs::read_signs(block, lane).map(|positive| if positive { size } else { -size }),
        );
    }

    /// Writes the code of `point` to a block's `lane`.
    pub fn encode(&mut self, point: &[f32], block: &mut [u8], lane: usize) {
        self.encode_offset(&Vec::from_iter(self.offset(point)), block, lane);
    }

    /// The same, from its offset. [`super::Focus::terms`] is the other half of this arithmetic.
    pub fn encode_offset(&mut self, residual: &[f32], block: &mut [u8], lane: usize) {
        let dot = |a: &[f32], b: &[f32]| dense::dot(Isa::best(), a, b);
        let Encoder { centre, signs, .. } = self;
        for (sign, &residual) in signs.iter_mut().zip(residual) {
            *sign = if residual >= 0.0 { 1.0 } else { -1.0 };
        }
        let square = dot(residual, residual);
        let scale = square / dot(residual, signs).max(f32::MIN_POSITIVE);
        // The shared table gives <y, query> where <y, query - centre> is wanted.
        let shift = if self.tight { 0.0 } else { scale * dot(signs, centre) };
        let factors = match self.metric {
            Metric::Dot => Factors { add: shift - dot(residual, centre), scale },
            _ => Factors { add: square + 2.0 * shift, scale: 2.0 * scale },
        };
        signs::write_signs(block, lane, residual);
        factors.write(block, lane);
    }
}
