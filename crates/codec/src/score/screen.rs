//! Ruling a code out by the first half of its values, its *head*.
//!
//! Points are rotated at random, so a head is a sample of the whole, and a fair one as far as the
//! rotation mixes. The anchor counts in full, and only the residual's part of a distance is sampled.

use cellsync_kernels::dense::Rotation;
use cellsync_kernels::trellis::{CoarsePoint, Coded, RoundedPoint};
use cellsync_kernels::{Isa, dense};

use super::outline::Outline;
use super::{Scorer, dot};
use crate::code::Code;
use crate::{Anchors, CODE_HEADER_BYTES, CodeError, Metric};

/// How many standard errors a bound lies under the estimate. About one code in 500 is nearer than its bound.
const MARGIN: f32 = 3.0;

/// So many are left beside the greatest bias that a head can have, which only a lopsided vector nears.
const MARGIN_PAST_BIAS: f32 = 2.0;

/// Under cosine, a fine code's distance is summed from differences. That may be less than rounded products
/// give, by up to this many of their steps.
const ROUNDING_STEPS: f32 = 8.0;

/// The values in a block of a code's planes.
const BLOCK: usize = 64;

/// Gives likely lower bounds on [`Scorer::distance`], from half of each code's bytes.
pub struct Screen<'a> {
    scorer: &'a mut Scorer,
    anchors: &'a Anchors,
    /// How many blocks a head has, and their share of all, in 256ths.
    blocks: usize,
    share: usize,
    isa: Isa,
    /// The query's head, for codes with enough bits and for the others.
    coarse: CoarsePoint,
    rounded: RoundedPoint,
    /// What turns a sum over a head into an estimate of the whole sum.
    gain: f32,
    /// How far off that estimate may be, for each unit of the residual's length or, under l2, of the sum.
    doubt: f32,
}

impl<'a> Screen<'a> {
    /// A screen for the `scorer`'s query, unless codes are too narrow or too poorly mixed to be halved.
    pub fn new(scorer: &'a mut Scorer, anchors: &'a Anchors) -> Option<Screen<'a>> {
        let width = anchors.space().width();
        let blocks = Some(width / BLOCK / 2).filter(|&blocks| blocks > 0)?;
        if Rotation::poor_mixing(width).is_some() {
            return None;
        }
        let (query, mut rounded) = (scorer.row(0, width), RoundedPoint::default());
        let head = &query[..blocks * BLOCK];
        let (isa, coarse) = (Isa::best(), CoarsePoint::new(Isa::best(), head));
        rounded.set(isa, head);
        let squares = |values: &[f32]| dense::dot(isa, values, values);
        let (least, most) = Rotation::shares_of_head(width, head.len());
        let (gain, variance, bias) = match anchors.space().metric() {
            Metric::L2 => (width as f32 / head.len() as f32, 2.0, 1.0 - most.recip()),
            Metric::Cosine | Metric::Dot => {
                // The gain makes up for the query's own share, but not for how its parts' shares differ.
                let bias = (most - least) / 2.0 * (squares(query) / (least * most)).sqrt();
                (squares(query) / squares(head), squares(query), bias)
            }
        };
        let error = (variance * (gain - 1.0) / width as f32).sqrt();
        let doubt = (MARGIN * error).max(bias + MARGIN_PAST_BIAS * error);
        let share = (256 * head.len()).div_ceil(width);
        Some(Screen { scorer, anchors, blocks, share, isa, coarse, rounded, gain, doubt })
    }

    /// The bytes of a `code` that [`Screen::bound`] reads. It touches none of them.
    #[inline]
    pub fn head<'c>(&self, code: &'c [u8]) -> &'c [u8] {
        let planes = code.len().saturating_sub(CODE_HEADER_BYTES);
        &code[..code.len().min(CODE_HEADER_BYTES + planes * self.share / 256)]
    }

    /// [`Scorer::prefetch`].
    #[inline]
    pub fn prefetch(&self, code: &[u8]) {
        self.scorer.prefetch(self.anchors, code);
    }

    /// A distance that `code` is very unlikely to be nearer than. It is minus infinity for a malformed code.
    #[inline]
    pub fn bound(&mut self, code: &[u8]) -> f32 {
        let code = Code::parse(self.anchors.space(), code);
        finite(code.and_then(|code| self.try_bound(code, code.residual.bits)))
    }

    /// Whether it can tell anything from outlines that have so many `planes`.
    pub fn reads_outlines(&self, planes: usize) -> bool {
        planes + 1 >= CoarsePoint::MIN_BITS && self.anchors.space().metric() != Metric::L2
    }

    /// The same bound from the head of a code's `outline`, which must be of a kind that it reads.
    #[inline]
    pub fn bound_by_outline(&mut self, outline: &[u8]) -> f32 {
        match Outline::parse(self.anchors.space(), outline) {
            Ok(Outline::Whole(code)) => self.bound(code),
            Ok(Outline::Top(code, bits)) => finite(self.try_bound(code, bits)),
            Err(error) => finite(Err(error)),
        }
    }

    /// The `code` may have only the top planes of its `bits`.
    #[inline(always)]
    fn try_bound(&mut self, mut code: Code<'_>, bits: usize) -> Result<f32, CodeError> {
        let (isa, space) = (self.isa, self.anchors.space());
        let Coded { planes, bits: present, .. } = code.residual;
        let head = Coded { planes: &planes[..self.blocks * present], ..code.residual };
        code.residual.bits = bits;
        let values = self.blocks * BLOCK;
        if space.metric() == Metric::L2 {
            let difference = self.scorer.difference(self.anchors, &code)?;
            let estimate = self.gain * head.squared_distance(isa, &difference[..values]);
            return Ok(estimate * (1.0 - self.doubt) - code.error(space).powi(2));
        }
        let with_head = match bits {
            CoarsePoint::MIN_BITS.. => self.coarse.dot(isa, &head),
            _ => dot(space, (self.scorer.row(0, values), &self.rounded), &head),
        };
        let with_residual = self.gain * with_head + self.doubt * code.reach(space);
        let product = self.scorer.anchor_product(self.anchors, &code)? + with_residual;
        let product = product + product * code.stretch;
        if space.metric() == Metric::Dot {
            return Ok(-product);
        }
        let rounding = ROUNDING_STEPS * self.scorer.rounded.step();
        Ok(2.0 - 2.0 * product - rounding - code.error(space).powi(2))
    }
}

#[inline]
fn finite(bound: Result<f32, CodeError>) -> f32 {
    bound.ok().filter(|bound| bound.is_finite()).unwrap_or(f32::NEG_INFINITY)
}
