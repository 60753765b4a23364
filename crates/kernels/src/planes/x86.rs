//! [`Bits`] for AVX2 and AVX-512.

use std::arch::x86_64::*;

use bytemuck::cast;

use super::bits::Bits;
use super::query::Levels;
use crate::simd::avx2::Avx2;
use crate::simd::avx512::Avx512;
use crate::simd::intrinsics;

/// Eight copies of eight bytes of signs are shifted by these, and so give the levels' order.
const SHIFTS: [u64; 8] = [0, 1, 2, 3, 4, 5, 6, 7];

impl Bits for Avx2 {
    type Word = __m256i;
    /// Sixteen halves. Each takes four of every 64 levels, so those of 4,096 fit.
    type Sum = __m256i;

    intrinsics! {
        fn xor(a: __m256i, b: __m256i) -> __m256i { _mm256_xor_si256(a, b) }
        fn and(a: __m256i, b: __m256i) -> __m256i { _mm256_and_si256(a, b) }
        fn without(a: __m256i, b: __m256i) -> __m256i { _mm256_andnot_si256(b, a) }
        fn each_group(value: u32) -> __m256i { _mm256_set1_epi32(value as i32) }
        fn lacks(a: __m256i, mask: __m256i) -> __m256i {
            _mm256_cmpeq_epi32(_mm256_and_si256(a, mask), _mm256_setzero_si256())
        }

        fn add_levels(sums: [__m256i; 4], signs: [u64; 4], levels: &Levels) -> [__m256i; 4] {
            let (shifts, levels): ([__m256i; 2], [__m256i; 2]) = (cast(SHIFTS), cast(levels.0));
            let mut sums = sums;
            for row in 0..4 {
                for half in 0..2 {
                    let shifted = _mm256_srlv_epi64(_mm256_set1_epi64x(signs[row] as i64), shifts[half]);
                    let set = _mm256_and_si256(shifted, _mm256_set1_epi8(1));
                    sums[row] = _mm256_add_epi16(sums[row], _mm256_maddubs_epi16(set, levels[half]));
                }
            }
            sums
        }

        fn totals(sums: [__m256i; 4]) -> [i32; 4] {
            let mut sums = sums;
            for sum in &mut sums {
                *sum = _mm256_madd_epi16(*sum, _mm256_set1_epi16(1));
            }
            totals(sums)
        }
    }
}

impl Bits for Avx512 {
    type Word = __m512i;
    type Sum = __m512i;

    intrinsics! {
        fn xor(a: __m512i, b: __m512i) -> __m512i { _mm512_xor_si512(a, b) }
        fn and(a: __m512i, b: __m512i) -> __m512i { _mm512_and_si512(a, b) }
        fn without(a: __m512i, b: __m512i) -> __m512i { _mm512_andnot_si512(b, a) }
        fn select(mask: __m512i, a: __m512i, b: __m512i) -> __m512i {
            _mm512_ternarylogic_epi32::<0xca>(mask, a, b)
        }
        fn each_group(value: u32) -> __m512i { _mm512_set1_epi32(value as i32) }
        fn lacks(a: __m512i, mask: __m512i) -> __m512i { _mm512_movm_epi32(_mm512_testn_epi32_mask(a, mask)) }

        fn add_levels(sums: [__m512i; 4], signs: [u64; 4], levels: &Levels) -> [__m512i; 4] {
            let mut sums = sums;
            for row in 0..4 {
                let shifted = _mm512_srlv_epi64(_mm512_set1_epi64(signs[row] as i64), cast(SHIFTS));
                let set = _mm512_and_si512(shifted, _mm512_set1_epi8(1));
                sums[row] = _mm512_dpbusd_epi32(sums[row], set, cast(levels.0));
            }
            sums
        }

        fn totals(sums: [__m512i; 4]) -> [i32; 4] {
            let mut halves = [_mm256_setzero_si256(); 4];
            for (half, sum) in halves.iter_mut().zip(sums) {
                *half = _mm256_add_epi32(_mm512_castsi512_si256(sum), _mm512_extracti64x4_epi64::<1>(sum));
            }
            totals(halves)
        }
    }
}

#[inline]
#[target_feature(enable = "avx2")]
fn totals([a, b, c, d]: [__m256i; 4]) -> [i32; 4] {
    let both = _mm256_hadd_epi32(_mm256_hadd_epi32(a, b), _mm256_hadd_epi32(c, d));
    cast(_mm_add_epi32(_mm256_castsi256_si128(both), _mm256_extracti128_si256::<1>(both)))
}
