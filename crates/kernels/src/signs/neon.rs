//! The scan for NEON.

use std::arch::aarch64::*;

use bytemuck::{cast, pod_read_unaligned as load};

use super::{Block, Run, Sink, Table, each_block};

#[target_feature(enable = "neon")]
pub(super) fn scan<'a>(table: &Table, runs: impl Iterator<Item = Run<'a>>, sink: &mut impl Sink) {
    let nibble = vdupq_n_u8(15);
    each_block(table, runs, sink, |block @ Block { factors, terms, .. }| {
        let [step, base, offset, weight, limit] = terms.map(|value| vdupq_n_f32(value));
        let (mut first, mut second) = (vdupq_n_u16(0), vdupq_n_u16(0));
        for (signs, entries) in block.stripes(table) {
            let look_up = |at: usize| {
                let bytes: uint8x16_t = load(&signs[at..][..16]);
                vaddq_u8(
                    vqtbl1q_u8(load(&entries.low[at..][..16]), vandq_u8(bytes, nibble)),
                    vqtbl1q_u8(load(&entries.high[at..][..16]), vshrq_n_u8::<4>(bytes)),
                )
            };
            for at in [0, 32, 64, 96] {
                let four = vaddq_u8(look_up(at), look_up(at + 16));
                first = vaddw_u8(first, vget_low_u8(four));
                second = vaddw_high_u8(second, four);
            }
        }
        let sums = [
            vmovl_u16(vget_low_u16(first)),
            vmovl_high_u16(first),
            vmovl_u16(vget_low_u16(second)),
            vmovl_high_u16(second),
        ];
        let (mut bounds, mut within) = ([base; 4], vdupq_n_u32(0));
        for (quarter, sums) in sums.into_iter().enumerate() {
            let factors: uint32x4_t = load(&factors[16 * quarter..][..16]);
            let scale = cast(vshlq_n_u32::<16>(factors));
            let add = cast(vandq_u32(factors, vdupq_n_u32(!0xffff)));
            let product = vfmaq_f32(base, vcvtq_f32_u32(sums), step);
            bounds[quarter] = vfmsq_f32(vfmaq_f32(offset, weight, add), scale, product);
            let bits = cast([1_u32, 2, 4, 8].map(|bit| bit << (4 * quarter)));
            within = vorrq_u32(within, vandq_u32(vcleq_f32(bounds[quarter], limit), bits));
        }
        (cast(bounds), vaddvq_u32(within) as u16)
    });
}
