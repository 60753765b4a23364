//! Reading a trellis-coded vector straight from its bit planes.
//!
//! With `bits` bits a value there are `2^(bits + 1)` levels. Each block of 64 values is `bits`
//! little-endian words: first the *path*, then one plane for each bit of `level number / 4`, lowest
//! first. The number's two low bits are not stored, but follow from the last four bits of the path
//! ([`subsets`]). Bit `i` of a word belongs to value [`position`]`(i)` of the block.

use bytemuck::cast;

use crate::Isa;
use crate::simd::{Simd, blocks, blocks_mut, dispatch};

/// The most bits a value.
pub const MAX_BITS: usize = 13;

/// A level is `scale * t * (c0 + c1 t^2 + c2 t^4)`, for `t` evenly spaced between -1 and 1. That
/// puts levels closer together near zero, where a rotated vector has most of its values.
pub const CURVE: [f32; 3] = [0.62, 0.10, 0.28];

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
        let coded = self.checked(from);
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
        let coded = self.checked(sum);
        dispatch!(isa, kernel(coded: &Coded, sum: &mut [f32]))
    }

    /// The squared distance to `point`, summed from differences so that nothing cancels.
    pub fn squared_distance(&self, isa: Isa, point: &[f32]) -> f32 {
        #[inline(always)]
        fn kernel<S: Simd>(s: S, coded: &Coded, point: &[f32]) -> f32 {
            let mut reader = Reader::new(s, coded, -coded.scale);
            let mut sum = s.splat(0.0);
            for point in blocks(point) {
                let block = reader.next_block();
                for i in 0..4 {
                    let gap = reader.add_levels(block[i], s.load(&point[i]));
                    sum = s.mul_add(gap, gap, sum);
                }
            }
            s.sum(sum)
        }
        let coded = self.checked(point);
        dispatch!(isa, kernel(coded: &Coded, point: &[f32]) -> f32)
    }

    /// The dot product with `point`.
    pub fn dot(&self, isa: Isa, point: &[f32]) -> f32 {
        #[inline(always)]
        fn kernel<S: Simd>(s: S, coded: &Coded, point: &[f32]) -> f32 {
            let mut reader = Reader::new(s, coded, coded.scale);
            let mut sum = s.splat(0.0);
            for point in blocks(point) {
                let block = reader.next_block();
                for i in 0..4 {
                    let levels = reader.add_levels(block[i], s.splat(0.0));
                    sum = s.mul_add(levels, s.load(&point[i]), sum);
                }
            }
            s.sum(sum)
        }
        let coded = self.checked(point);
        dispatch!(isa, kernel(coded: &Coded, point: &[f32]) -> f32)
    }

    fn checked(&self, point: &[f32]) -> &Self {
        assert!(self.bits <= MAX_BITS);
        assert_eq!(self.planes.len() * 64, self.bits * point.len());
        self
    }
}

/// Unpacks one block after another.
struct Reader<'a, S: Simd> {
    s: S,
    planes: &'a [[u8; 8]],
    bits: usize,
    previous_path: u64,
    /// From one level's `t` to the next.
    spacing: f32,
    curve: [S::Floats; 3],
}

impl<'a, S: Simd> Reader<'a, S> {
    #[inline(always)]
    fn new(s: S, coded: &Coded<'a>, scale: f32) -> Self {
        let Coded { planes, bits, .. } = *coded;
        let spacing = f32::from_bits((127 - bits as u32) << 23);
        let curve =
            [s.splat(scale * CURVE[0]), s.splat(scale * CURVE[1]), s.splat(scale * CURVE[2])];
        Reader { s, planes, bits, previous_path: 0, spacing, curve }
    }

    /// The next 64 values of `t`.
    #[inline(always)]
    fn next_block(&mut self) -> [S::Floats; 4] {
        if self.bits == 0 {
            return [self.s.splat(0.0); 4];
        }
        let (block, rest) = self.planes.split_at(self.bits);
        let path = u64::from_le_bytes(block[0]);
        let low = self.s.spread(subsets(path, self.previous_path), &block[1..]);
        (self.planes, self.previous_path) = (rest, path);
        let lowest = [self.s.splat(self.spacing / 2.0 - 1.0); 4];
        let t = self.add_bytes(low, self.spacing, lowest);
        if self.bits <= 7 {
            return t;
        }
        self.add_bytes(self.s.spread([0; 2], &block[7..]), self.spacing * 64.0, t)
    }

    #[inline(always)]
    fn add_bytes(&self, bytes: S::Ints, weight: f32, to: [S::Floats; 4]) -> [S::Floats; 4] {
        let (s, weight) = (self.s, self.s.splat(weight));
        [
            s.mul_add(s.to_floats(s.byte::<0>(bytes)), weight, to[0]),
            s.mul_add(s.to_floats(s.byte::<1>(bytes)), weight, to[1]),
            s.mul_add(s.to_floats(s.byte::<2>(bytes)), weight, to[2]),
            s.mul_add(s.to_floats(s.byte::<3>(bytes)), weight, to[3]),
        ]
    }

    /// Adds the levels at `t` to `to`, rounding only the result.
    #[inline(always)]
    fn add_levels(&self, t: S::Floats, to: S::Floats) -> S::Floats {
        let (s, [c0, c1, c2]) = (self.s, self.curve);
        let square = s.mul(t, t);
        s.mul_add(t, s.mul_add(s.mul_add(c2, square, c1), square, c0), to)
    }
}
