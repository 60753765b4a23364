//! Products of a query with one-bit codes that lie apart, each in a cache line of its own.
//!
//! A *line* starts with the signs of a vector, a bit for each coordinate, read as `y`, a vector of ±1.
//! The query is rounded to 16 levels. Its product with `y` then follows from one whole number, the
//! *disagreement*: the sum of the levels where `y` is negative, and of 15 less the level elsewhere.

use crate::{Isa, Level, dense};

/// The bits of a level, and the highest level.
const BITS: usize = 4;
const TOP: u8 = 15;

/// The step that rounds normal values best, in standard deviations. It errs by a tenth of the
/// query's length, where the signs themselves err by 60%.
const STEP: f32 = 0.335;

/// A query, rounded. Reusing one avoids allocation.
#[derive(Clone, Debug, Default)]
pub struct Levels {
    levels: Vec<Run>,
    /// For each 128 coordinates, each bit of their levels. Zeros pad the last.
    planes: Vec<[[u64; 2]; BITS]>,
    step: f32,
}

/// The levels of 64 coordinates.
#[derive(Clone, Copy, Debug)]
#[repr(align(64))]
struct Run([u8; 64]);

impl Levels {
    /// Prepares for `query`, whose length is a multiple of 64, and whose values are about normal.
    pub fn fill(&mut self, isa: Isa, query: &[f32]) {
        let deviation = (dense::dot(isa, query, query) / query.len() as f32).sqrt();
        self.step = (STEP * deviation).max(f32::MIN_POSITIVE);
        let per_step = self.step.recip();
        let level = |value: f32| ((value * per_step + 8.0) as u8).min(TOP);
        self.levels.clear();
        self.levels.extend(query.as_chunks().0.iter().map(|run| Run(run.map(level))));
        self.planes.clear();
        self.planes.resize(self.levels.len().div_ceil(2), Default::default());
        for (at, Run(levels)) in self.levels.iter().enumerate() {
            for (bit, plane) in self.planes[at / 2].iter_mut().enumerate() {
                // The product moves the lowest bit of each byte to the top byte.
                let gather = |eight: [u8; 8]| {
                    let bits = u64::from_le_bytes(eight) >> bit & 0x0101_0101_0101_0101;
                    (bits.wrapping_mul(0x0102_0408_1020_4080) >> 56) as u8
                };
                let eights: [[u8; 8]; 8] = bytemuck::cast(*levels);
                plane[at % 2] = u64::from_le_bytes(eights.map(gather));
            }
        }
    }
}

/// The signs of `vector`, as a line starts with them. Zero counts as positive.
pub fn signs(vector: &[f32]) -> impl Iterator<Item = u8> {
    let byte = |run: &[f32; 8]| (0..8).fold(0, |byte, bit| byte | u8::from(run[bit] >= 0.0) << bit);
    vector.as_chunks().0.iter().map(byte)
}

/// Writes each line's product with the query.
pub fn multiply(isa: Isa, query: &Levels, lines: &[&[u8]], products: &mut [f32]) {
    match isa.level() {
        Level::Scalar => each_line(query, lines, products, |signs| count_bits(query, signs)),
        // SAFETY: an `Isa` proves that this processor runs its level.
        #[cfg(target_arch = "x86_64")]
        Level::Avx2 => unsafe { x86::multiply_avx2(query, lines, products) },
        // SAFETY: as above.
        #[cfg(target_arch = "x86_64")]
        Level::Avx512 => unsafe { x86::multiply_avx512(query, lines, products) },
        // SAFETY: as above.
        #[cfg(target_arch = "aarch64")]
        Level::Neon | Level::NeonDot => unsafe { neon::multiply(query, lines, products) },
    }
}

/// The loop that every level shares.
#[inline(always)]
fn each_line(
    query: &Levels,
    lines: &[&[u8]],
    products: &mut [f32],
    disagreement: impl Fn(&[[u8; 8]]) -> u32,
) {
    let runs = query.levels.len();
    let half = (32 * runs * usize::from(TOP)) as i32;
    for (line, product) in lines.iter().zip(products) {
        let agreement = half - disagreement(&line.as_chunks().0[..runs]).cast_signed();
        *product = agreement as f32 * query.step;
    }
}

#[inline(always)]
fn count_bits(query: &Levels, signs: &[[u8; 8]]) -> u32 {
    let mut counts = [0; BITS];
    for (at, &word) in signs.iter().enumerate() {
        for (count, plane) in counts.iter_mut().zip(&query.planes[at / 2]) {
            *count += (u64::from_le_bytes(word) ^ plane[at % 2]).count_ones();
        }
    }
    counts[0] + 2 * counts[1] + 4 * counts[2] + 8 * counts[3]
}

#[cfg(target_arch = "x86_64")]
mod x86 {
    use std::arch::x86_64::*;

    use bytemuck::cast;

    use super::{Levels, TOP, count_bits, each_line};

    #[target_feature(enable = "avx2,bmi2,popcnt")]
    pub fn multiply_avx2(query: &Levels, lines: &[&[u8]], products: &mut [f32]) {
        each_line(query, lines, products, |signs| count_bits(query, signs));
    }

    #[target_feature(enable = "avx512f,avx512bw,avx512vnni,bmi2,popcnt")]
    pub fn multiply_avx512(query: &Levels, lines: &[&[u8]], products: &mut [f32]) {
        let (top, ones) = (_mm512_set1_epi8(TOP.cast_signed()), _mm512_set1_epi8(1));
        each_line(query, lines, products, |signs| {
            let mut sums = _mm512_setzero_si512();
            for (&word, run) in signs.iter().zip(&query.levels) {
                let levels = cast(run.0);
                let terms = _mm512_mask_sub_epi8(levels, u64::from_le_bytes(word), top, levels);
                sums = _mm512_dpbusd_epi32(sums, terms, ones);
            }
            _mm512_reduce_add_epi32(sums).cast_unsigned()
        });
    }
}

#[cfg(target_arch = "aarch64")]
mod neon {
    use std::arch::aarch64::*;

    use bytemuck::cast;

    use super::{BITS, Levels, each_line};

    #[target_feature(enable = "neon")]
    pub fn multiply(query: &Levels, lines: &[&[u8]], products: &mut [f32]) {
        let add = |sums: uint16x8_t, signs: [[u8; 8]; 2], planes: &[[u64; 2]; BITS]| {
            let count = |bit: usize| vcntq_u8(veorq_u8(cast(signs), cast(planes[bit])));
            let weigh = |sum, bit: usize| vmlaq_u8(sum, count(bit), vdupq_n_u8(1 << bit));
            vpadalq_u8(sums, weigh(weigh(weigh(count(0), 1), 2), 3))
        };
        each_line(query, lines, products, |signs| {
            let (mut sums, (pairs, odd)) = (vdupq_n_u16(0), signs.as_chunks());
            for (&pair, planes) in pairs.iter().zip(&query.planes) {
                sums = add(sums, pair, planes);
            }
            if let [word] = *odd {
                sums = add(sums, [word, [0; 8]], &query.planes[pairs.len()]);
            }
            vaddlvq_u16(sums)
        });
    }
}

/// Starts loading a line into the second cache, which has room for more loads than the first.
#[inline(always)]
pub fn prefetch(line: &[u8]) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: a prefetch never faults, and every x86-64 processor has it.
    unsafe {
        use std::arch::x86_64::{_MM_HINT_T1, _mm_prefetch};
        _mm_prefetch::<_MM_HINT_T1>(line.as_ptr().cast());
    }
    #[cfg(not(target_arch = "x86_64"))]
    crate::prefetch_start(line);
}
