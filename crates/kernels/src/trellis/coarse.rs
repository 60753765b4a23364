//! Products with the top four planes of a code, in 8-bit arithmetic. They are off by about a tenth of
//! what a product with a random direction would be.

use std::array::from_fn;

use bytemuck::cast;

use super::{CURVE, Coded, position};
use crate::Isa;
use crate::simd::{LANES, Simd, dispatch};

const PLANES: usize = 4;

/// The middle of the levels that each value of the top planes stands for, in 127ths of the scale.
const LEVELS: [i8; 1 << PLANES] = {
    let (mut levels, mut number) = ([0; _], 0);
    while number < levels.len() {
        let t = (2 * number + 1) as f32 / levels.len() as f32 - 1.0;
        levels[number] = (127.0 * t * (CURVE[0] + CURVE[1] * t * t * t * t)).round() as i8;
        number += 1;
    }
    levels
};

/// One block, in the order that planes unpack to.
#[derive(Clone, Copy, Debug)]
#[repr(align(64))]
struct Block([i8; 64]);

/// A point, rounded to a byte a value.
#[derive(Clone, Debug)]
pub struct CoarsePoint {
    blocks: Vec<Block>,
    /// The sum of each lane's bytes, which takes [`Simd::BIAS`] out of a product.
    lane_sums: [i32; LANES],
    step: f32,
}

impl CoarsePoint {
    /// The fewest bits a value that [`CoarsePoint::dot`] takes. The first is the path's.
    pub const MIN_BITS: usize = PLANES + 1;

    /// Rounds `point`.
    pub fn new(isa: Isa, point: &[f32]) -> CoarsePoint {
        let mut bytes = vec![0; point.len()];
        let step = crate::dense::quantize(isa, point, &vec![0.0; point.len()], &mut bytes);
        let reorder = |block: &[i8; 64]| Block(from_fn(|i| block[position(i)]));
        let blocks = Vec::from_iter(bytes.as_chunks().0.iter().map(reorder));
        let lane_sums = from_fn(|lane| {
            blocks.iter().flat_map(|block| block.0.as_chunks::<4>().0[lane]).map(i32::from).sum()
        });
        CoarsePoint { blocks, lane_sums, step }
    }

    /// Roughly the product with `coded`, which may also be just the top planes of such a vector.
    #[inline]
    pub fn dot(&self, isa: Isa, coded: &Coded) -> f32 {
        assert!(coded.bits >= PLANES);
        let (&Coded { planes, bits, scale }, point) = (coded.checked(self.blocks.len() * 64), self);
        let sum = dispatch!(isa, dot(planes: &[[u8; 8]], bits: usize, point: &CoarsePoint) -> f32);
        sum * (self.step * scale * 127f32.recip())
    }
}

#[inline(always)]
fn dot<S: Simd>(s: S, mut planes: &[[u8; 8]], bits: usize, point: &CoarsePoint) -> f32 {
    let (mut levels, mut start) = ([0; 1 << PLANES], [0; LANES]);
    for i in 0..LANES {
        levels[i] = S::BIAS.wrapping_add_signed(LEVELS[i]);
        start[i] = -i32::from(S::BIAS) * point.lane_sums[i];
    }
    let mut sums = cast(start);
    for values in &point.blocks {
        let (block, rest) = planes.split_at(bits);
        let Some(top) = block.last_chunk::<PLANES>() else { break };
        sums = s.dot4(sums, s.look_up(levels, s.spread_four(top)), cast(values.0));
        planes = rest;
    }
    s.sum(s.to_floats(sums))
}
