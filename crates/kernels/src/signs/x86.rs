//! The scan for AVX2 and AVX-512.

use std::arch::x86_64::*;

use bytemuck::{cast, pod_read_unaligned as load};

use super::{Block, Run, Sink, Table, each_block};

/// Gathers each lane's four bytes of a 64-byte row into one 32-bit word.
const BY_LANE: [u8; 64] = {
    let mut order = [0; 64];
    let mut at = 0;
    while at < 64 {
        order[at] = (at % 4 * 16 + at / 4) as u8;
        at += 1;
    }
    order
};

#[target_feature(enable = "avx512f,avx512bw,avx512vbmi,avx512vnni,gfni,bmi2,popcnt")]
pub(super) fn scan_avx512<'a>(
    table: &Table,
    runs: impl Iterator<Item = Run<'a>>,
    sink: &mut impl Sink,
) {
    let (nibble, ones) = (_mm512_set1_epi8(15), _mm512_set1_epi8(1));
    // The matrix of bits that shifts a byte right by four.
    let shift = _mm512_set1_epi64(0x1020_4080_0000_0000);
    each_block(table, runs, sink, |block @ Block { factors, terms, .. }| {
        let [step, base, offset, weight, limit] = terms.map(|value| _mm512_set1_ps(value));
        let mut sums = _mm512_setzero_si512();
        for (signs, entries) in block.stripes(table) {
            let look_up = |at: usize| {
                let bytes: __m512i = load(&signs[at..][..64]);
                let low = _mm512_and_si512(bytes, nibble);
                let high = _mm512_gf2p8affine_epi64_epi8::<0>(bytes, shift);
                _mm512_add_epi8(
                    _mm512_shuffle_epi8(load(&entries.low[at..][..64]), low),
                    _mm512_shuffle_epi8(load(&entries.high[at..][..64]), high),
                )
            };
            let four = _mm512_add_epi8(look_up(0), look_up(64));
            sums = _mm512_dpbusd_epi32(sums, _mm512_permutexvar_epi8(cast(BY_LANE), four), ones);
        }
        let factors: __m512i = load(factors);
        let scale = cast(_mm512_slli_epi32::<16>(factors));
        let add = cast(_mm512_and_si512(factors, _mm512_set1_epi32(!0xffff)));
        let product = _mm512_fmadd_ps(_mm512_cvtepi32_ps(sums), step, base);
        let bounds = _mm512_fnmadd_ps(scale, product, _mm512_fmadd_ps(weight, add, offset));
        (cast(bounds), _mm512_cmp_ps_mask::<_CMP_LE_OQ>(bounds, limit))
    });
}

#[target_feature(enable = "avx2,fma,bmi2,popcnt")]
pub(super) fn scan_avx2<'a>(
    table: &Table,
    runs: impl Iterator<Item = Run<'a>>,
    sink: &mut impl Sink,
) {
    let nibble = _mm256_set1_epi8(15);
    each_block(table, runs, sink, |block @ Block { factors, terms, .. }| {
        let [step, base, offset, weight, limit] = terms.map(|value| _mm256_set1_ps(value));
        // Bytes are summed in pairs, as 16-bit words. The odd lanes' share comes out afterwards.
        let (mut pairs, mut odd) = (_mm256_setzero_si256(), _mm256_setzero_si256());
        for (signs, entries) in block.stripes(table) {
            let look_up = |at: usize| {
                let bytes: __m256i = load(&signs[at..][..32]);
                let low = _mm256_and_si256(bytes, nibble);
                let high = _mm256_and_si256(_mm256_srli_epi16::<4>(bytes), nibble);
                _mm256_add_epi8(
                    _mm256_shuffle_epi8(load(&entries.low[at..][..32]), low),
                    _mm256_shuffle_epi8(load(&entries.high[at..][..32]), high),
                )
            };
            for at in [0, 64] {
                let four = _mm256_add_epi8(look_up(at), look_up(at + 32));
                pairs = _mm256_add_epi16(pairs, four);
                odd = _mm256_add_epi16(odd, _mm256_srli_epi16::<8>(four));
            }
        }
        let even = _mm256_sub_epi16(pairs, _mm256_slli_epi16::<8>(odd));
        let fold = |words: __m256i| {
            _mm_add_epi16(_mm256_castsi256_si128(words), _mm256_extracti128_si256::<1>(words))
        };
        let (even, odd) = (fold(even), fold(odd));
        let finish = |sums: __m128i, factors: &[u8]| {
            let factors: __m256i = load(factors);
            let scale = cast(_mm256_slli_epi32::<16>(factors));
            let add = cast(_mm256_and_si256(factors, _mm256_set1_epi32(!0xffff)));
            let sums = _mm256_cvtepi32_ps(_mm256_cvtepu16_epi32(sums));
            let product = _mm256_fmadd_ps(sums, step, base);
            let bounds = _mm256_fnmadd_ps(scale, product, _mm256_fmadd_ps(weight, add, offset));
            (bounds, _mm256_movemask_ps(_mm256_cmp_ps::<_CMP_LE_OQ>(bounds, limit)) as u16)
        };
        let first = finish(_mm_unpacklo_epi16(even, odd), &factors[..32]);
        let second = finish(_mm_unpackhi_epi16(even, odd), &factors[32..]);
        (cast([first.0, second.0]), first.1 | second.1 << 8)
    });
}
