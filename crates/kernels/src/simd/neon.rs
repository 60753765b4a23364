//! A vector as four NEON registers.

use std::arch::aarch64::*;
use std::arch::asm;

use bytemuck::cast;

use super::{Simd, graft_shuffle, intrinsics};

/// `DOT` tells whether the processor has the dot product instructions.
#[derive(Clone, Copy)]
pub(crate) struct Neon<const DOT: bool>(());

impl Neon<false> {
    pub(crate) const BASELINE: Self = Neon(());
}

impl Neon<true> {
    #[inline]
    #[target_feature(enable = "dotprod")]
    pub(crate) fn with_dot_product() -> Self {
        Neon(())
    }
}

type Floats = [float32x4_t; 4];
type Ints = [int32x4_t; 4];
/// Each half has its own sum, since NEON can't add up a pair of products in one instruction.
type PairSums = [[int32x4_t; 2]; 4];

/// Evaluates `$body` for all four registers.
macro_rules! each {
    ($i:ident => $body:expr) => {
        [
            {
                let $i = 0;
                $body
            },
            {
                let $i = 1;
                $body
            },
            {
                let $i = 2;
                $body
            },
            {
                let $i = 3;
                $body
            },
        ]
    };
}

/// `vdotq_s32`, which is not stable yet.
#[inline]
#[target_feature(enable = "dotprod")]
pub(crate) fn sdot(mut sums: int32x4_t, a: int8x16_t, b: int8x16_t) -> int32x4_t {
    // SAFETY: the feature is enabled, and the instruction touches only these registers.
    unsafe {
        asm!(
            "sdot {0:v}.4s, {1:v}.16b, {2:v}.16b",
            inout(vreg) sums, in(vreg) a, in(vreg) b,
            options(pure, nomem, nostack, preserves_flags),
        );
    }
    sums
}

impl<const DOT: bool> Simd for Neon<DOT> {
    type Floats = Floats;
    type Ints = Ints;
    type PairSums = PairSums;

    const SUMS: usize = 4;

    intrinsics! {
        fn add(a: Floats, b: Floats) -> Floats { each!(i => vaddq_f32(a[i], b[i])) }
        fn sub(a: Floats, b: Floats) -> Floats { each!(i => vsubq_f32(a[i], b[i])) }
        fn mul(a: Floats, b: Floats) -> Floats { each!(i => vmulq_f32(a[i], b[i])) }
        fn min(a: Floats, b: Floats) -> Floats { each!(i => vminq_f32(a[i], b[i])) }
        fn to_floats(a: Ints) -> Floats { each!(i => vcvtq_f32_s32(a[i])) }

        fn mul_add(a: Floats, b: Floats, c: Floats) -> Floats {
            each!(i => vfmaq_f32(c[i], a[i], b[i]))
        }

        fn at_most(a: Floats, b: Floats) -> u16 {
            let bits = each!(i => {
                let weights = cast([1u32 << (4 * i), 2 << (4 * i), 4 << (4 * i), 8 << (4 * i)]);
                vandq_u32(vcleq_f32(a[i], b[i]), weights)
            });
            vaddvq_u32(vorrq_u32(vorrq_u32(bits[0], bits[1]), vorrq_u32(bits[2], bits[3]))) as u16
        }

        fn swap<const GAP>(a: Floats) -> Floats {
            each!(i => match GAP {
                1 => vrev64q_f32(a[i]),
                2 => vextq_f32::<2>(a[i], a[i]),
                _ => a[i ^ (GAP / 4)],
            })
        }

        fn graft<const BYTE>(base: Floats, a: Ints) -> Floats {
            each!(i => cast(vqtbx1q_u8(cast(base[i]), cast(a[i]), cast(graft_shuffle(BYTE)))))
        }

        fn mul_fractions(a: Ints, b: Ints) -> Ints {
            each!(i => cast(vqrdmulhq_s16(cast(a[i]), cast(b[i]))))
        }

        fn rearrange(a: Ints, shift: u32, keep: u32, flip: u32) -> Ints {
            let [shift, keep, flip]: [int32x4_t; 3] = cast([[shift; 4], [keep; 4], [flip; 4]]);
            each!(i => veorq_s32(vandq_s32(vshlq_s32(a[i], shift), keep), flip))
        }

        fn look_up(table: [u8; 16], numbers: Ints) -> Ints {
            each!(i => cast(vqtbl1q_u8(cast(table), cast(numbers[i]))))
        }

        fn dot2(sums: PairSums, a: Ints, b: Ints) -> PairSums {
            each!(i => {
                let ([low, high], a, b) = (sums[i], cast(a[i]), cast(b[i]));
                [vmlal_s16(low, vget_low_s16(a), vget_low_s16(b)), vmlal_high_s16(high, a, b)]
            })
        }

        fn lane_sums(sums: PairSums) -> Ints {
            each!(i => vpaddq_s32(sums[i][0], sums[i][1]))
        }

        fn dot4(sums: Ints, a: Ints, b: Ints) -> Ints {
            each!(i => {
                let (a, b) = (cast(a[i]), cast(b[i]));
                if DOT {
                    sdot(sums[i], a, b)
                } else {
                    let low = vmull_s8(vget_low_s8(a), vget_low_s8(b));
                    vpadalq_s16(sums[i], vpaddq_s16(low, vmull_high_s8(a, b)))
                }
            })
        }

        fn spread(low: [u64; 2], high: &[[u8; 8]]) -> Ints {
            let pairs: [uint8x16_t; 4] = each!(i => match (i, high.get((2 * i as usize).saturating_sub(2)..)) {
                (0, _) => cast(low),
                (_, Some(&[first, second, ..])) => cast([first, second]),
                (_, Some(&[first])) => cast([first, [0; 8]]),
                _ => vdupq_n_u8(0),
            });
            // Transposes bits within bytes, between planes 4, 2 and 1 apart, and then the bytes.
            let ([a, c], [b, d]) = (exchange::<4>(pairs[0], pairs[2], 0x0f), exchange::<4>(pairs[1], pairs[3], 0x0f));
            let ([a, b], [c, d]) = (exchange::<2>(a, b, 0x33), exchange::<2>(c, d, 0x33));
            let fours = [interleave_four(a, b), interleave_four(c, d)];
            cast([vzipq_u32(fours[0][0], fours[1][0]), vzipq_u32(fours[0][1], fours[1][1])])
        }
    }
}

/// Trades the bits of `b` within `mask` for those of `a` that are `GAP` higher.
#[inline]
#[target_feature(enable = "neon")]
fn exchange<const GAP: i32>(a: uint8x16_t, b: uint8x16_t, mask: u8) -> [uint8x16_t; 2] {
    let mask = vdupq_n_u8(mask);
    [vbslq_u8(mask, a, vshlq_n_u8::<GAP>(b)), vbslq_u8(mask, vshrq_n_u8::<GAP>(a), b)]
}

/// The last exchange for two pairs of planes. Lane `j` of the result has byte `j` of all four.
#[inline]
#[target_feature(enable = "neon")]
fn interleave_four(a: uint8x16_t, b: uint8x16_t) -> [uint32x4_t; 2] {
    let (even, odd) = (vzip1q_u64(cast(a), cast(b)), vzip2q_u64(cast(a), cast(b)));
    let [even, odd] = exchange::<1>(cast(even), cast(odd), 0x55);
    cast(vzipq_u16(cast(vzip1q_u8(even, odd)), cast(vzip2q_u8(even, odd))))
}
