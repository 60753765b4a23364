//! The few operations that differ between instruction sets, and their portable forms.

use bytemuck::Pod;

use super::query::Levels;
use crate::simd::scalar::Scalar;

/// A value of an implementing type proves that the processor has its instructions.
pub(super) trait Bits: Copy {
    /// One register of a line: a whole number of groups.
    type Word: Pod;
    /// One row's running sum of levels.
    type Sum: Pod;

    fn xor(self, a: Self::Word, b: Self::Word) -> Self::Word;
    fn and(self, a: Self::Word, b: Self::Word) -> Self::Word;
    /// The bits of `a` that are not in `b`.
    fn without(self, a: Self::Word, b: Self::Word) -> Self::Word;
    /// `a` where `mask` is set, and `b` elsewhere.
    #[inline(always)]
    fn select(self, mask: Self::Word, a: Self::Word, b: Self::Word) -> Self::Word {
        self.xor(self.and(mask, a), self.without(b, mask))
    }
    /// Each group is `value`.
    fn each_group(self, value: u32) -> Self::Word;
    /// Each group is all ones if it has no bit of `mask`, and otherwise zero.
    fn lacks(self, a: Self::Word, mask: Self::Word) -> Self::Word;

    /// Adds the `levels` whose bits are set in `signs`, for each of four rows.
    fn add_levels(self, sums: [Self::Sum; 4], signs: [u64; 4], levels: &Levels) -> [Self::Sum; 4];
    fn totals(self, sums: [Self::Sum; 4]) -> [i32; 4];
}

impl Bits for Scalar {
    type Word = u32;
    type Sum = i32;

    #[inline(always)]
    fn xor(self, a: u32, b: u32) -> u32 {
        a ^ b
    }

    #[inline(always)]
    fn and(self, a: u32, b: u32) -> u32 {
        a & b
    }

    #[inline(always)]
    fn without(self, a: u32, b: u32) -> u32 {
        a & !b
    }

    #[inline(always)]
    fn each_group(self, value: u32) -> u32 {
        value
    }

    #[inline(always)]
    fn lacks(self, a: u32, mask: u32) -> u32 {
        u32::from(a & mask == 0).wrapping_neg()
    }

    #[inline(always)]
    fn add_levels(self, mut sums: [i32; 4], signs: [u64; 4], levels: &Levels) -> [i32; 4] {
        for (sum, signs) in sums.iter_mut().zip(signs) {
            for (bit, levels) in levels.0.iter().enumerate() {
                for (byte, &level) in signs.to_le_bytes().into_iter().zip(levels) {
                    *sum += i32::from(byte >> bit & 1) * i32::from(level);
                }
            }
        }
        sums
    }

    #[inline(always)]
    fn totals(self, sums: [i32; 4]) -> [i32; 4] {
        sums
    }
}
