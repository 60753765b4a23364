//! [`Bits`] for NEON.

use std::arch::aarch64::*;

use bytemuck::cast;

use super::bits::Bits;
use super::query::Levels;
use crate::simd::intrinsics;
use crate::simd::neon::{Neon, sdot};

type Word = uint32x4_t;
type Sums = [int32x4_t; 4];

/// Two copies of eight bytes of signs meet these, and so give the levels' order.
const BITS: [[u8; 8]; 8] = [[1; 8], [2; 8], [4; 8], [8; 8], [16; 8], [32; 8], [64; 8], [128; 8]];

impl<const DOT: bool> Bits for Neon<DOT> {
    type Word = Word;
    type Sum = int32x4_t;

    /// `vbslq_u32`, which the compiler would otherwise take apart into three instructions.
    #[inline(always)]
    fn select(self, mut mask: Word, a: Word, b: Word) -> Word {
        // SAFETY: the instruction touches only these registers.
        unsafe {
            std::arch::asm!(
                "bsl {0:v}.16b, {1:v}.16b, {2:v}.16b",
                inout(vreg) mask, in(vreg) a, in(vreg) b,
                options(pure, nomem, nostack, preserves_flags),
            );
        }
        mask
    }

    intrinsics! {
        fn xor(a: Word, b: Word) -> Word { veorq_u32(a, b) }
        fn and(a: Word, b: Word) -> Word { vandq_u32(a, b) }
        fn without(a: Word, b: Word) -> Word { vbicq_u32(a, b) }
        fn each_group(value: u32) -> Word { vdupq_n_u32(value) }
        fn lacks(a: Word, mask: Word) -> Word { vceqzq_u32(vandq_u32(a, mask)) }

        // A set bit becomes -1, so the sums are negated.
        fn add_levels(sums: Sums, signs: [u64; 4], levels: &Levels) -> Sums {
            let (bits, (signs, levels)) = (cast::<_, [uint8x16_t; 4]>(BITS), load(signs, levels));
            let (mut sums, mut halves) = (sums, [vdupq_n_s16(0); 4]);
            for part in 0..4 {
                let mut set = [vdupq_n_s8(0); 4];
                for row in 0..4 {
                    set[row] = cast(test(signs[row], bits[part]));
                }
                for row in 0..4 {
                    if DOT {
                        sums[row] = sdot(sums[row], set[row], levels[part]);
                    } else {
                        halves[row] = vpadalq_s8(halves[row], vandq_s8(set[row], levels[part]));
                    }
                }
            }
            if !DOT {
                for row in 0..4 {
                    sums[row] = vpadalq_s16(sums[row], halves[row]);
                }
            }
            sums
        }

        fn totals(sums: Sums) -> [i32; 4] {
            let totals = vpaddq_s32(vpaddq_s32(sums[0], sums[1]), vpaddq_s32(sums[2], sums[3]));
            cast(if DOT { vnegq_s32(totals) } else { totals })
        }
    }
}

/// Two copies of each row's `signs`, and the `levels`. The compiler would put each load just before its
/// first use, where a core that runs in order waits for it.
#[inline(always)]
fn load(signs: [u64; 4], levels: &Levels) -> ([uint8x16_t; 4], [int8x16_t; 4]) {
    let (a, b, c, d, e, f, g, h);
    // SAFETY: it reads only the 64 bytes of `levels`.
    unsafe {
        std::arch::asm!(
            "ldr {4:q}, [{levels}]", "dup {0:v}.2d, {8}",
            "ldr {5:q}, [{levels}, #16]", "dup {1:v}.2d, {9}",
            "ldr {6:q}, [{levels}, #32]", "dup {2:v}.2d, {10}",
            "ldr {7:q}, [{levels}, #48]", "dup {3:v}.2d, {11}",
            out(vreg) a, out(vreg) b, out(vreg) c, out(vreg) d,
            out(vreg) e, out(vreg) f, out(vreg) g, out(vreg) h,
            in(reg) signs[0], in(reg) signs[1], in(reg) signs[2], in(reg) signs[3],
            levels = in(reg) levels,
            options(pure, readonly, nostack, preserves_flags),
        );
    }
    ([a, b, c, d], [e, f, g, h])
}

/// `vtstq_u8`, which the compiler would otherwise make two instructions of.
#[inline(always)]
fn test(a: uint8x16_t, b: uint8x16_t) -> uint8x16_t {
    let set;
    // SAFETY: the instruction touches only these registers.
    unsafe {
        std::arch::asm!(
            "cmtst {0:v}.16b, {1:v}.16b, {2:v}.16b",
            lateout(vreg) set, in(vreg) a, in(vreg) b,
            options(pure, nomem, nostack, preserves_flags),
        );
    }
    set
}
