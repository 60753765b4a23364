//! A vector as one AVX-512 register.

use std::arch::x86_64::*;

use bytemuck::cast;

use super::{Simd, graft_shuffle, intrinsics};

#[derive(Clone, Copy)]
pub(crate) struct Avx512(());

impl Avx512 {
    #[inline]
    #[target_feature(enable = "avx512f,avx512bw,avx512vbmi,avx512vnni,gfni")]
    pub(crate) fn new() -> Avx512 {
        Avx512(())
    }

    /// Bit `p` of byte `i` is bit `i` of word `p` of the `planes`.
    #[inline(always)]
    fn transpose(self, planes: __m512i) -> __m512i {
        // SAFETY: `self` proves the instructions.
        unsafe {
            let matrices = _mm512_permutexvar_epi8(cast(BYTE_OF_EACH_PLANE), planes);
            // Multiplying each 8 x 8 matrix by the unit vectors transposes it.
            _mm512_gf2p8affine_epi64_epi8::<0>(cast([0x8040_2010_0804_0201_u64; 8]), matrices)
        }
    }
}

/// Gathers byte `j` of all eight planes in word `j`, last plane first, as GFNI wants a matrix.
const BYTE_OF_EACH_PLANE: [u8; 64] = {
    let mut order = [0; 64];
    let mut i = 0;
    while i < 64 {
        order[i] = ((7 - i % 8) * 8 + i / 8) as u8;
        i += 1;
    }
    order
};

impl Simd for Avx512 {
    type Floats = __m512;
    type Ints = __m512i;
    type PairSums = __m512i;

    const SUMS: usize = 8;
    const BIAS: u8 = 128;

    intrinsics! {
        fn add(a: __m512, b: __m512) -> __m512 { _mm512_add_ps(a, b) }
        fn sub(a: __m512, b: __m512) -> __m512 { _mm512_sub_ps(a, b) }
        fn mul(a: __m512, b: __m512) -> __m512 { _mm512_mul_ps(a, b) }
        fn mul_add(a: __m512, b: __m512, c: __m512) -> __m512 { _mm512_fmadd_ps(a, b, c) }
        fn min(a: __m512, b: __m512) -> __m512 { _mm512_min_ps(a, b) }
        fn at_most(a: __m512, b: __m512) -> u16 { _mm512_cmp_ps_mask::<_CMP_LE_OQ>(a, b) }
        fn to_floats(a: __m512i) -> __m512 { _mm512_cvtepi32_ps(a) }

        fn swap<const GAP>(a: __m512) -> __m512 {
            match GAP {
                1 => _mm512_permute_ps::<0b10_11_00_01>(a),
                2 => _mm512_permute_ps::<0b01_00_11_10>(a),
                4 => _mm512_shuffle_f32x4::<0b10_11_00_01>(a, a),
                _ => _mm512_shuffle_f32x4::<0b01_00_11_10>(a, a),
            }
        }

        fn graft<const BYTE>(base: __m512, a: __m512i) -> __m512 {
            let shuffle = cast([graft_shuffle(BYTE); 4]);
            cast(_mm512_mask_shuffle_epi8(cast(base), 0x2222_2222_2222_2222, a, shuffle))
        }

        fn mul_fractions(a: __m512i, b: __m512i) -> __m512i { _mm512_mulhrs_epi16(a, b) }

        fn rearrange(a: __m512i, shift: u32, keep: u32, flip: u32) -> __m512i {
            let shifted = _mm512_sllv_epi32(a, cast([shift % 32; 16]));
            _mm512_xor_si512(_mm512_and_si512(shifted, cast([keep; 16])), cast([flip; 16]))
        }

        fn look_up(table: [u8; 16], numbers: __m512i) -> __m512i {
            _mm512_shuffle_epi8(cast([table; 4]), numbers)
        }

        fn dot2(sums: __m512i, a: __m512i, b: __m512i) -> __m512i {
            _mm512_dpwssd_epi32(sums, a, b)
        }

        fn dot4(sums: __m512i, biased: __m512i, b: __m512i) -> __m512i {
            _mm512_dpbusd_epi32(sums, biased, b)
        }
    }

    #[inline(always)]
    fn spread(self, low: [u64; 2], high: &[[u8; 8]]) -> __m512i {
        let present = ((1u8 << high.len().min(6)) - 1) << 2;
        // SAFETY: `self` proves the instructions. The load touches only the words that `present`
        // selects, which are the first of `high`, and needs no alignment.
        unsafe {
            let low = _mm512_zextsi128_si512(cast(low));
            let planes =
                _mm512_mask_loadu_epi64(low, present, high.as_ptr().wrapping_sub(2).cast());
            self.transpose(planes)
        }
    }

    /// A masked load waits even for a cache line that its mask leaves out, so this takes a short one.
    #[inline(always)]
    fn spread_four(self, planes: &[[u8; 8]; 4]) -> __m512i {
        // SAFETY: `self` proves the instructions.
        self.transpose(unsafe { _mm512_zextsi256_si512(cast(*planes)) })
    }
}
