//! Products with narrow codes in 16-bit arithmetic, which takes half the instructions of floats.

use bytemuck::{Zeroable, cast};

use super::{CURVE, Coded, subsets};
use crate::Isa;
use crate::simd::{LANES, ROUNDER, Simd, blocks, dispatch};

/// One block in the order that planes unpack to: lane `i` of vector `v` holds values `16 v + i`
/// and `16 v + 32 + i`.
#[derive(Clone, Copy, Debug)]
#[repr(align(64))]
struct Halves([[u32; LANES]; 2]);

/// A point, rounded as finely as lets its product with any code fit 32 bits a lane.
#[derive(Clone, Debug, Default)]
pub struct RoundedPoint {
    blocks: Vec<Halves>,
    step: f32,
}

impl RoundedPoint {
    /// The most bits a value that [`RoundedPoint::dot`] takes.
    pub const MAX_BITS: usize = 7;

    /// Becomes `point`, reusing its memory.
    pub fn set(&mut self, isa: Isa, point: &[f32]) {
        self.blocks.resize(point.len() / 64, Halves([[0; LANES]; 2]));
        let out = &mut self.blocks[..];
        self.step = dispatch!(isa, round(point: &[f32], out: &mut [Halves]) -> f32);
    }

    /// What its values are multiples of.
    pub fn step(&self) -> f32 {
        self.step
    }

    /// The product with `coded`. Its error is about 0.3 steps times the length of `coded`.
    #[inline]
    pub fn dot(&self, isa: Isa, coded: &Coded) -> f32 {
        assert!(coded.bits <= Self::MAX_BITS);
        let (coded, point) = (coded.checked(self.blocks.len() * 64), &self.blocks[..]);
        if coded.bits == 0 {
            return 0.0;
        }
        let sum = dispatch!(isa, dot(coded: &Coded, point: &[Halves]) -> f32);
        sum * (self.step * coded.scale / 32768.0)
    }
}

#[inline(always)]
fn round<S: Simd>(s: S, point: &[f32], out: &mut [Halves]) -> f32 {
    // Minus each lane's sum of magnitudes. Rounding adds up to half a step for each value.
    let mut sums = [s.splat(-1e-30); 4];
    for block in blocks(point) {
        for i in 0..4 {
            let values = s.load(&block[i]);
            sums[i] = s.add(sums[i], s.min(values, s.sub(s.splat(0.0), values)));
        }
    }
    let (front, back) = (s.add(sums[0], sums[1]), s.add(sums[2], sums[3]));
    // Half of a lane's sum fits 15 bits, so a value does too, and the lane's products fit 31.
    let largest = s.least(s.min(front, back));
    let step = largest / (out.len() as f32 * 2.0 - 32760.0);
    let (per_step, rounder) = (s.splat(step.recip()), s.splat(ROUNDER));
    for (block, out) in blocks(point).iter().zip(out) {
        for v in 0..2 {
            let low: [u32; LANES] = cast(s.mul_add(s.load(&block[v]), per_step, rounder));
            let high: [u32; LANES] = cast(s.mul_add(s.load(&block[v + 2]), per_step, rounder));
            for i in 0..LANES {
                out.0[v][i] = low[i] & 0xffff | high[i] << 16;
            }
        }
    }
    step
}

#[inline(always)]
fn dot<S: Simd>(s: S, coded: &Coded, point: &[Halves]) -> f32 {
    // A level's number goes to the top of a half. Flipping these bits centres it, and makes it `t`.
    let shift = (RoundedPoint::MAX_BITS - coded.bits) as u32;
    let flip = 0x8000_8000 | 0x0080_0080 << shift;
    let (mut linear, mut steep) = (S::PairSums::zeroed(), S::PairSums::zeroed());
    let (mut planes, mut previous_path) = (coded.planes, 0);
    for halves in point {
        let (block, rest) = planes.split_at(coded.bits);
        let path = u64::from_le_bytes(block[0]);
        let numbers = s.spread(subsets(path, previous_path), &block[1..]);
        for v in 0..2 {
            let t = s.rearrange(numbers, shift + 8 * (1 - v as u32), 0xff00_ff00, flip);
            let square = s.mul_fractions(t, t);
            let fifth = s.mul_fractions(s.mul_fractions(square, square), t);
            linear = s.dot2(linear, t, cast(halves.0[v]));
            steep = s.dot2(steep, fifth, cast(halves.0[v]));
        }
        (planes, previous_path) = (rest, path);
    }
    let linear = s.mul(s.to_floats(s.lane_sums(linear)), s.splat(CURVE[0]));
    s.sum(s.mul_add(s.to_floats(s.lane_sums(steep)), s.splat(CURVE[1]), linear))
}
