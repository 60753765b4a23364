//! The top few planes of a code, and products with them in 8-bit arithmetic. With four planes, those are
//! off by about a tenth of what a product with a random direction would be.

use std::array::from_fn;

use bytemuck::cast;

use super::{CURVE, Coded, position};
use crate::Isa;
use crate::simd::{LANES, Simd, blocks, blocks_mut, dispatch};

const PLANES: usize = 4;

/// For each number of top planes, the middle of the levels that each of their values stands for, in 127ths of the scale.
const LEVELS: [[i8; 1 << PLANES]; PLANES + 1] = {
    let (mut levels, mut at) = ([[0; _]; _], 0);
    while at < (PLANES + 1) << PLANES {
        let (planes, number) = (at >> PLANES, at % (1 << PLANES));
        let t = (2 * (number % (1 << planes)) + 1) as f32 / (1 << planes) as f32 - 1.0;
        levels[planes][number] = (127.0 * t * (CURVE[0] + CURVE[1] * t * t * t * t)).round() as i8;
        at += 1;
    }
    levels
};

/// A vector of which only the top planes count, four at the most.
#[derive(Clone, Copy, Debug)]
pub struct Top<'a>(
    /// A code, or just two or more of its top planes.
    pub Coded<'a>,
);

impl Top<'_> {
    /// Writes its values to `out`.
    pub fn decode(&self, isa: Isa, out: &mut [f32]) {
        #[inline(always)]
        fn kernel<S: Simd>(s: S, coded: &Coded, out: &mut [f32]) {
            let mut reader = Reader::new(s, coded, 128);
            for out in blocks_mut(out) {
                *out = cast(reader.next_values());
            }
        }
        let coded = self.checked(out.len());
        dispatch!(isa, kernel(coded: &Coded, out: &mut [f32]))
    }

    /// The squared distance to `point`, summed from differences so that nothing cancels.
    pub fn squared_distance(&self, isa: Isa, point: &[f32]) -> f32 {
        #[inline(always)]
        fn kernel<S: Simd>(s: S, coded: &Coded, point: &[f32]) -> f32 {
            let (mut reader, mut sums) = (Reader::new(s, coded, 128), [s.splat(0.0); 2]);
            for point in blocks(point) {
                let values = reader.next_values();
                for i in 0..4 {
                    let gap = s.sub(s.load(&point[i]), values[i]);
                    sums[i % 2] = s.mul_add(gap, gap, sums[i % 2]);
                }
            }
            s.sum(s.add(sums[0], sums[1]))
        }
        let coded = self.checked(point.len());
        dispatch!(isa, kernel(coded: &Coded, point: &[f32]) -> f32)
    }

    #[inline]
    fn checked(&self, width: usize) -> &Coded<'_> {
        assert!(self.0.bits >= 2);
        self.0.checked(width)
    }
}

/// Unpacks the top planes of one block after another.
struct Reader<'a, S: Simd> {
    s: S,
    left: Coded<'a>,
    levels: [u8; 1 << PLANES],
}

impl<'a, S: Simd> Reader<'a, S> {
    /// It adds a `bias` to each level.
    #[inline(always)]
    fn new(s: S, coded: &Coded<'a>, bias: u8) -> Self {
        let mut levels: [u8; 1 << PLANES] = cast(LEVELS[coded.bits.min(PLANES)]);
        for level in &mut levels {
            *level = level.wrapping_add(bias);
        }
        Reader { s, left: *coded, levels }
    }

    #[inline(always)]
    fn next_levels(&mut self) -> S::Ints {
        let (s, block);
        (s, (block, self.left.planes)) = (self.s, self.left.planes.split_at(self.left.bits));
        let numbers = match block.last_chunk::<PLANES>() {
            Some(top) => s.spread_four(top),
            None => s.spread([block[0], block[1]].map(u64::from_le_bytes), &block[2..]),
        };
        s.look_up(self.levels, numbers)
    }

    /// The bias must be 128. Bit 8 of the float `2^15` counts one.
    #[inline(always)]
    fn next_values(&mut self) -> [S::Floats; 4] {
        let (s, levels) = (self.s, self.next_levels());
        let (base, unit) = (s.splat(32768.0), s.splat(self.left.scale / 127.0));
        let mut values = [
            s.graft::<0>(base, levels),
            s.graft::<1>(base, levels),
            s.graft::<2>(base, levels),
            s.graft::<3>(base, levels),
        ];
        for value in &mut values {
            *value = s.mul(s.sub(*value, s.splat(32768.0 + 128.0)), unit);
        }
        values
    }
}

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
    /// The fewest bits a value of a code that has four top planes. The first is the path's.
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

    /// Its product with the [`Top`] of `coded`.
    #[inline]
    pub fn dot(&self, isa: Isa, coded: &Coded) -> f32 {
        let (top, point) = (Top(*coded), self);
        let coded = top.checked(self.blocks.len() * 64);
        let sum = dispatch!(isa, dot(coded: &Coded, point: &CoarsePoint) -> f32);
        sum * (self.step * coded.scale * 127f32.recip())
    }
}

#[inline(always)]
fn dot<S: Simd>(s: S, coded: &Coded, point: &CoarsePoint) -> f32 {
    let (mut reader, mut start) = (Reader::new(s, coded, S::BIAS), [0; LANES]);
    for (start, sum) in start.iter_mut().zip(point.lane_sums) {
        *start = -i32::from(S::BIAS) * sum;
    }
    let mut sums = cast(start);
    for values in &point.blocks {
        sums = s.dot4(sums, reader.next_levels(), cast(values.0));
    }
    s.sum(s.to_floats(sums))
}
