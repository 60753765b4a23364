//! A vector as two AVX2 registers.

use std::arch::x86_64::*;

use bytemuck::cast;

use super::{Simd, graft_shuffle, intrinsics};

#[derive(Clone, Copy)]
pub(crate) struct Avx2(());

impl Avx2 {
    #[inline]
    #[target_feature(enable = "avx2,fma")]
    pub(crate) fn new() -> Avx2 {
        Avx2(())
    }
}

type Floats = [__m256; 2];
type Ints = [__m256i; 2];

/// Evaluates `$body` for both registers.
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
        ]
    };
}

impl Simd for Avx2 {
    type Floats = Floats;
    type Ints = Ints;

    const SUMS: usize = 4;

    intrinsics! {
        fn add(a: Floats, b: Floats) -> Floats { each!(i => _mm256_add_ps(a[i], b[i])) }
        fn sub(a: Floats, b: Floats) -> Floats { each!(i => _mm256_sub_ps(a[i], b[i])) }
        fn mul(a: Floats, b: Floats) -> Floats { each!(i => _mm256_mul_ps(a[i], b[i])) }
        fn min(a: Floats, b: Floats) -> Floats { each!(i => _mm256_min_ps(a[i], b[i])) }
        fn to_floats(a: Ints) -> Floats { each!(i => _mm256_cvtepi32_ps(a[i])) }

        fn mul_add(a: Floats, b: Floats, c: Floats) -> Floats {
            each!(i => _mm256_fmadd_ps(a[i], b[i], c[i]))
        }

        fn at_most(a: Floats, b: Floats) -> u16 {
            let halves = each!(i => _mm256_movemask_ps(_mm256_cmp_ps::<_CMP_LE_OQ>(a[i], b[i])));
            (halves[0] | halves[1] << 8) as u16
        }

        fn swap<const GAP>(a: Floats) -> Floats {
            each!(i => match GAP {
                1 => _mm256_permute_ps::<0b10_11_00_01>(a[i]),
                2 => _mm256_permute_ps::<0b01_00_11_10>(a[i]),
                4 => _mm256_permute2f128_ps::<1>(a[i], a[i]),
                _ => a[i ^ 1],
            })
        }

        fn graft<const BYTE>(base: Floats, a: Ints) -> Floats {
            let shuffle = cast([graft_shuffle(BYTE); 2]);
            each!(i => _mm256_or_ps(base[i], cast(_mm256_shuffle_epi8(a[i], shuffle))))
        }

        fn mul_fractions(a: Ints, b: Ints) -> Ints { each!(i => _mm256_mulhrs_epi16(a[i], b[i])) }

        fn rearrange(a: Ints, shift: u32, keep: u32, flip: u32) -> Ints {
            let [shift, keep, flip]: [__m256i; 3] = cast([[shift; 8], [keep; 8], [flip; 8]]);
            each!(i => _mm256_xor_si256(_mm256_and_si256(_mm256_sllv_epi32(a[i], shift), keep), flip))
        }

        fn dot2(sums: Ints, a: Ints, b: Ints) -> Ints {
            each!(i => _mm256_add_epi32(sums[i], _mm256_madd_epi16(a[i], b[i])))
        }

        fn dot4(sums: Ints, a: Ints, b: Ints) -> Ints {
            each!(i => {
                // The multiply wants one unsigned factor, so a's sign moves to b.
                let signed = _mm256_sign_epi8(b[i], a[i]);
                let pairs = _mm256_maddubs_epi16(_mm256_abs_epi8(a[i]), signed);
                _mm256_add_epi32(sums[i], _mm256_madd_epi16(pairs, _mm256_set1_epi16(1)))
            })
        }

        fn spread(low: [u64; 2], high: &[[u8; 8]]) -> Ints {
            const ONES: u64 = 0x0101_0101_0101_0101;
            let source: Ints = cast([0, ONES, 2 * ONES, 3 * ONES, 4 * ONES, 5 * ONES, 6 * ONES, 7 * ONES]);
            let bit: __m256i = cast([0x8040_2010_0804_0201_u64; 4]);
            let mut bytes = [_mm256_setzero_si256(); 2];
            for p in (0..2 + high.len().min(6)).rev() {
                let plane = if p < 2 { low[p] } else { u64::from_le_bytes(high[p - 2]) };
                let plane = _mm256_set1_epi64x(plane as i64);
                bytes = each!(i => {
                    let own = _mm256_and_si256(_mm256_shuffle_epi8(plane, source[i]), bit);
                    _mm256_sub_epi8(_mm256_add_epi8(bytes[i], bytes[i]), _mm256_cmpeq_epi8(own, bit))
                });
            }
            bytes
        }
    }
}
