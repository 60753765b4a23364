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

    /// Trades the bits of `b` within `mask` for those of `a` that are `GAP` higher.
    #[inline(always)]
    fn exchange<const GAP: i32>(self, a: __m256i, b: __m256i, mask: u8) -> Ints {
        // SAFETY: `self` proves that the processor has the instructions.
        unsafe {
            let change = _mm256_and_si256(
                _mm256_xor_si256(_mm256_srli_epi64::<GAP>(a), b),
                cast([mask; 32]),
            );
            [_mm256_xor_si256(a, _mm256_slli_epi64::<GAP>(change)), _mm256_xor_si256(b, change)]
        }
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
    type PairSums = Ints;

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

        fn look_up(table: [u8; 16], numbers: Ints) -> Ints {
            each!(i => _mm256_shuffle_epi8(cast([table; 2]), numbers[i]))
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
    }

    /// Transposes bits within bytes, between planes 4, 2 and 1 apart, and then the bytes.
    #[inline(always)]
    fn spread(self, low: [u64; 2], high: &[[u8; 8]]) -> Ints {
        // SAFETY: `self` proves the instructions. The loads touch only the words that their masks
        // select, which are within `high`, and need no alignment.
        unsafe {
            let (count, start) =
                (_mm256_set1_epi64x(high.len() as i64), high.as_ptr().cast::<i64>());
            let [front, back] = each!(i => {
                let positions = cast([[i64::MAX, i64::MAX, 0, 1], [2, 3, 4, 5]][i]);
                let present = _mm256_cmpgt_epi64(count, positions);
                _mm256_maskload_epi64(start.wrapping_sub(2).wrapping_add(4 * i), present)
            });
            let front = _mm256_or_si256(front, _mm256_zextsi128_si256(cast(low)));
            let [a, b] = self.exchange::<4>(front, back, 0x0f);
            let (a, b) =
                (_mm256_permute2x128_si256::<0x20>(a, b), _mm256_permute2x128_si256::<0x31>(a, b));
            let [a, b] = self.exchange::<2>(a, b, 0x33);
            let [a, b] =
                self.exchange::<1>(_mm256_unpacklo_epi64(a, b), _mm256_unpackhi_epi64(a, b), 0x55);
            let (a, b) = (_mm256_unpacklo_epi8(a, b), _mm256_unpackhi_epi8(a, b));
            let halves = [_mm256_unpacklo_epi16(a, b), _mm256_unpackhi_epi16(a, b)];
            each!(i => _mm256_permutevar8x32_epi32(halves[i], cast([0, 4, 1, 5, 2, 6, 3, 7])))
        }
    }
}
