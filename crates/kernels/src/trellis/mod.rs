//! Reading a trellis-coded vector straight from its bit planes.
//!
//! With `bits` bits a value there are `2^(bits + 1)` levels. Each block of 64 values is `bits`
//! little-endian words: first the *path*, then one plane for each bit of `level number / 4`, lowest
//! first. The number's two low bits are not stored, but follow from the last four bits of the path
//! ([`subsets`]). Bit `i` of a word belongs to value [`position`]`(i)` of the block.

mod coarse;
mod rough;

use bytemuck::cast;

use crate::Isa;
use crate::simd::{Simd, blocks, blocks_mut, dispatch};

pub use coarse::{CoarsePoint, Top};
pub use rough::RoundedPoint;

/// The most bits a value.
pub const MAX_BITS: usize = 13;

/// A level is `scale * t * (CURVE[0] + CURVE[1] * t^4)`, for `t` evenly spaced between -1 and 1. That
/// puts levels closer together near zero, where a rotated vector has most of its values.
pub const CURVE: [f32; 2] = [0.53, 0.47];

/// Which value of a block bit `i` of a plane belongs to. Each byte of a lane then makes a vector.
pub const fn position(i: usize) -> usize {
    i % 4 * 16 + i / 4
}

/// Bits 0 and 1 of 64 level numbers, from their path and the previous block's.
#[inline(always)]
pub const fn subsets(path: u64, previous: u64) -> [u64; 2] {
    let back_one = path << 1 | previous >> 63;
    let back_two = path << 2 | previous >> 62;
    let back_three = path << 3 | previous >> 61;
    [back_two, path ^ back_one ^ back_three]
}

/// A coded vector. Any bytes are valid planes.
#[derive(Clone, Copy, Debug)]
pub struct Coded<'a> {
    /// `bits` words for each block.
    pub planes: &'a [[u8; 8]],
    /// Up to [`MAX_BITS`]. With none, the vector is zero.
    pub bits: usize,
    /// What the outermost levels approach.
    pub scale: f32,
}

impl Coded<'_> {
    /// Writes `from` minus this vector to `out`.
    pub fn subtract(&self, isa: Isa, from: &[f32], out: &mut [f32]) {
        #[inline(always)]
        fn kernel<S: Simd>(s: S, coded: &Coded, from: &[f32], out: &mut [f32]) {
            let mut reader = Reader::new(s, coded, -coded.scale);
            for (from, out) in blocks(from).iter().zip(blocks_mut(out)) {
                let block = reader.next_block();
                for i in 0..4 {
                    out[i] = cast(reader.add_levels(block[i], s.load(&from[i])));
                }
            }
        }
        assert_eq!(from.len(), out.len());
        let coded = self.checked(from.len());
        dispatch!(isa, kernel(coded: &Coded, from: &[f32], out: &mut [f32]))
    }

    /// Adds this vector to `sum`.
    pub fn add_to(&self, isa: Isa, sum: &mut [f32]) {
        #[inline(always)]
        fn kernel<S: Simd>(s: S, coded: &Coded, sum: &mut [f32]) {
            let mut reader = Reader::new(s, coded, coded.scale);
            for sum in blocks_mut(sum) {
                let block = reader.next_block();
                for i in 0..4 {
                    sum[i] = cast(reader.add_levels(block[i], s.load(&sum[i])));
                }
            }
        }
        let coded = self.checked(sum.len());
        dispatch!(isa, kernel(coded: &Coded, sum: &mut [f32]))
    }

    /// The squared distance to `point`, summed from differences so that nothing cancels.
    pub fn squared_distance(&self, isa: Isa, point: &[f32]) -> f32 {
        #[inline(always)]
        fn kernel<S: Simd>(s: S, coded: &Coded, point: &[f32]) -> f32 {
            let mut reader = Reader::new(s, coded, -coded.scale);
            let mut sums = [s.splat(0.0); 2];
            for point in blocks(point) {
                let block = reader.next_block();
                for i in 0..4 {
                    let gap = reader.add_levels(block[i], s.load(&point[i]));
                    sums[i % 2] = s.mul_add(gap, gap, sums[i % 2]);
                }
            }
            s.sum(s.add(sums[0], sums[1]))
        }
        let coded = self.checked(point.len());
        dispatch!(isa, kernel(coded: &Coded, point: &[f32]) -> f32)
    }

    /// The dot product with `point`.
    pub fn dot(&self, isa: Isa, point: &[f32]) -> f32 {
        #[inline(always)]
        fn kernel<S: Simd>(s: S, coded: &Coded, point: &[f32]) -> f32 {
            let mut reader = Reader::new(s, coded, coded.scale);
            let mut sums = [s.splat(0.0); 2];
            for point in blocks(point) {
                let block = reader.next_block();
                for i in 0..4 {
                    let levels = reader.add_levels(block[i], s.splat(0.0));
                    sums[i % 2] = s.mul_add(levels, s.load(&point[i]), sums[i % 2]);
                }
            }
            s.sum(s.add(sums[0], sums[1]))
        }
        let coded = self.checked(point.len());
        dispatch!(isa, kernel(coded: &Coded, point: &[f32]) -> f32)
    }

    #[inline]
    fn checked(&self, width: usize) -> &Self {
        assert!(self.bits <= MAX_BITS);
        assert_eq!(self.planes.len() * 64, self.bits * width);
        self
    }
}

/// Unpacks one block after another.
struct Reader<'a, S: Simd> {
    s: S,
    planes: &'a [[u8; 8]],
    bits: usize,
    previous_path: u64,
    curve: [S::Floats; 2],
}

impl<'a, S: Simd> Reader<'a, S> {
    #[inline(always)]
    fn new(s: S, coded: &Coded<'a>, scale: f32) -> Self {
        let curve = [s.splat(scale * CURVE[0]), s.splat(scale * CURVE[1])];
        Reader { s, planes: coded.planes, bits: coded.bits, previous_path: 0, curve }
    }

    /// The next 64 values of `t`.
    #[inline(always)]
    fn next_block(&mut self) -> [S::Floats; 4] {
        let s = self.s;
        let (block, rest) = self.planes.split_at(self.bits);
        let Some((&path, planes)) = block.split_first() else { return [s.splat(0.0); 4] };
        let path = u64::from_le_bytes(path);
        let spacing = f32::from_bits((127 - self.bits as u32) << 23);
        let low = s.spread(subsets(path, self.previous_path), planes);
        let mut t = self.scale_bytes(low, spacing, spacing / 2.0 - 1.0);
        if planes.len() > 6 {
            let high = self.scale_bytes(s.spread([0; 2], &planes[6..]), spacing * 64.0, 0.0);
            for i in 0..4 {
                t[i] = s.add(t[i], high[i]);
            }
        }
        (self.planes, self.previous_path) = (rest, path);
        t
    }

    /// `byte * unit + offset`, exactly. Bit 8 of a float counts `unit`, a power of two, if the
    /// float is `2^15` times that; so the bytes need no conversion.
    #[inline(always)]
    fn scale_bytes(&self, bytes: S::Ints, unit: f32, offset: f32) -> [S::Floats; 4] {
        let s = self.s;
        let (base, excess) = (s.splat(unit * 32768.0), s.splat(unit * 32768.0 - offset));
        [
            s.sub(s.graft::<0>(base, bytes), excess),
            s.sub(s.graft::<1>(base, bytes), excess),
            s.sub(s.graft::<2>(base, bytes), excess),
            s.sub(s.graft::<3>(base, bytes), excess),
        ]
    }

    /// Adds the levels at `t` to `to`, rounding only the result.
    #[inline(always)]
    fn add_levels(&self, t: S::Floats, to: S::Floats) -> S::Floats {
        let (s, [linear, steep]) = (self.s, self.curve);
        let square = s.mul(t, t);
        s.mul_add(t, s.mul_add(s.mul(square, square), steep, linear), to)
    }
}
