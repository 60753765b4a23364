//! An *outline*: the top few planes of a code, which tell nearly all of its distance from any query.
//!
//! The planes are scaled so that what they leave out is at right angles to the code's residual. The
//! rotation makes its direction random, so an estimate has no bias and a known error, whatever the data.

use bytemuck::{Pod, Zeroable};
use cellsync_kernels::trellis::{CoarsePoint, Coded, Top};
use cellsync_kernels::{Isa, dense};

use super::{LEAST_KEPT, Scorer};
use crate::code::{Code, storable_scale};
use crate::{Anchors, CODE_HEADER_BYTES, CodeError, Metric, Space};

/// A gain is stored in these units.
const GAIN_UNIT: f32 = 1.0 / 32768.0;

/// Under cosine a nearer code is measured by differences, whose error shrinks with the distance.
const NEAR: f32 = 0.25;

/// What float32 may lose of a distance, as a share of it.
const FLOAT_ERROR: f32 = 1e-6;

/// Where an outline has one more than its code's bits, in place of the fingerprint.
const BITS_AT: usize = CODE_HEADER_BYTES - 1;

/// An outline is a code's header, its top planes or all of them, and this.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, packed)]
struct Trailer {
    /// What the scale is multiplied by.
    gain: u16,
    /// The top 16 bits of how far the outline is from the code.
    gap: u16,
}

/// What an outline has of its code.
pub(super) enum Outline<'a> {
    Whole(&'a [u8]),
    /// A code whose planes are only the top ones, of so many.
    Top(Code<'a>, usize),
}

impl<'a> Outline<'a> {
    /// It touches only the header. An outline that was never written fails.
    #[inline(always)]
    pub fn parse(space: &Space, outline: &'a [u8]) -> Result<Outline<'a>, CodeError> {
        let code = &outline[..outline.len().saturating_sub(size_of::<Trailer>())];
        let bits = code.get(BITS_AT).and_then(|bits| bits.checked_sub(1)).ok_or(CodeError)?.into();
        match code.get(..CODE_HEADER_BYTES + bits * space.width() / 8) {
            Some(whole) => Ok(Outline::Whole(whole)),
            None => Ok(Outline::Top(Code::parse(space, code)?, bits)),
        }
    }
}

/// A distance, as far as an outline tells it.
#[derive(Clone, Copy, Debug)]
pub struct Estimate {
    /// Of [`Scorer::distance`].
    pub distance: f32,
    /// Its standard error.
    pub error: f32,
}

/// Makes the outlines of one size.
#[derive(Debug)]
pub struct Outliner<'a> {
    space: &'a Space,
    planes: usize,
    values: [Vec<f32>; 2],
}

impl<'a> Outliner<'a> {
    /// The length of an outline that has so many `planes`.
    pub fn outline_bytes(space: &Space, planes: usize) -> usize {
        CODE_HEADER_BYTES + planes * space.width() / 8 + size_of::<Trailer>()
    }

    /// Its outlines have so many `planes`, which must be from two to four.
    pub fn new(space: &'a Space, planes: usize) -> Outliner<'a> {
        let values = [(); 2].map(|()| vec![0.0; space.width()]);
        Outliner { space, planes, values }
    }

    /// Fills an `outline` from the `bytes` of a code.
    pub fn write(&mut self, bytes: &[u8], outline: &mut [u8]) -> Result<(), CodeError> {
        let (isa, Code { residual, .. }) = (Isa::best(), Code::parse(self.space, bytes)?);
        let (outline, trailer) = outline.split_at_mut(outline.len() - size_of::<Trailer>());
        let (header, top) = outline.split_at_mut(CODE_HEADER_BYTES);
        header.copy_from_slice(&bytes[..CODE_HEADER_BYTES]);
        header[BITS_AT] = residual.bits as u8 + 1;
        let (top, mut gain, mut gap) = (top.as_chunks_mut().0, 1.0, 0.0);
        if residual.bits <= self.planes {
            top[..residual.planes.len()].copy_from_slice(residual.planes);
        } else {
            let blocks = residual.planes.chunks_exact(residual.bits);
            for (top, block) in top.chunks_exact_mut(self.planes).zip(blocks) {
                top.copy_from_slice(&block[residual.bits - self.planes..]);
            }
            // At a scale of one, no square overflows or underflows.
            let [whole, rough] = &mut self.values;
            whole.fill(0.0);
            Coded { scale: 1.0, ..residual }.add_to(isa, whole);
            Top(Coded { planes: top, bits: self.planes, scale: 1.0 }).decode(isa, rough);
            gain = dense::dot(isa, whole, whole) / dense::dot(isa, whole, rough);
            gain = (gain.clamp(0.5, 1.5) / GAIN_UNIT).round() * GAIN_UNIT;
            rough.iter_mut().for_each(|value| *value *= gain);
            gap = residual.scale * dense::squared_distance(isa, whole, rough).sqrt();
        }
        trailer.copy_from_slice(bytemuck::bytes_of(&Trailer {
            gain: (gain / GAIN_UNIT) as u16,
            gap: (storable_scale(gap).to_bits() >> 16) as u16,
        }));
        Ok(())
    }
}

impl Scorer {
    /// What an `outline` says of its code's distance, unless it or its anchor is malformed.
    #[inline]
    pub fn estimate(&mut self, anchors: &Anchors, outline: &[u8]) -> Option<Estimate> {
        self.try_estimate(anchors, outline).ok().filter(|it| (it.distance + it.error).is_finite())
    }

    #[inline]
    fn try_estimate(&mut self, anchors: &Anchors, outline: &[u8]) -> Result<Estimate, CodeError> {
        let trailer = outline.last_chunk::<{ size_of::<Trailer>() }>().ok_or(CodeError)?;
        let Trailer { gain, gap } = bytemuck::cast(*trailer);
        let (space, gap) = (anchors.space(), f32::from_bits(u32::from(gap) << 16));
        let (mut code, bits) = match Outline::parse(space, outline)? {
            Outline::Whole(code) => {
                return Ok(Estimate { distance: self.try_distance(anchors, code)?, error: 0.0 });
            }
            Outline::Top(code, bits) => (code, bits),
        };
        let scale = code.residual.scale * f32::from(gain) * GAIN_UNIT;
        let (isa, top) = (Isa::best(), Coded { scale, ..code.residual });
        code.residual.bits = bits;
        let stretch = 1.0 + code.stretch;
        // Its product with a vector of unit length is off by this much.
        let spread = stretch * gap * self.spread;
        let estimate = |distance: f32, error: f32| {
            Ok(Estimate { distance, error: error + FLOAT_ERROR * distance.abs() })
        };
        if space.metric() != Metric::L2 {
            // Rounding the query to bytes adds under a hundredth to the variance.
            let with_anchor = self.anchor_product(anchors, &code)?;
            let query = &bytemuck::cast_slice(&self.rows)[..space.width()];
            let coarse = self.coarse.get_or_insert_with(|| CoarsePoint::new(isa, query));
            let product = stretch * (with_anchor + coarse.dot(isa, &top));
            if space.metric() == Metric::Dot {
                return estimate(-product, spread * self.length);
            } else if 2.0 - 2.0 * product > NEAR {
                return estimate(2.0 - 2.0 * product, 2.0 * spread + self.rounded.step());
            }
        }
        let square = Top(top).squared_distance(isa, self.difference(anchors, &code)?);
        let (to_code, own_error) = (square - gap * gap, code.error(space));
        let distance = (to_code - own_error * own_error).max(LEAST_KEPT * to_code);
        // A gap is rounded up by as much as a 128th.
        estimate(stretch * distance, 2.0 * spread * square.sqrt() + gap * gap / 128.0)
    }
}
