//! Scanning blocks of one-bit codes.
//!
//! A code is the signs of a vector, read as `y`, a vector of ±1. A *block* holds [`LANES`] codes,
//! laid out alike for every processor:
//!
//! | Bytes | Content |
//! | --- | --- |
//! | `2 * width` | for each run of 8 coordinates, one byte of signs from each lane |
//! | 64 | for each lane, its two [`Factors`] as bfloat16: `scale`, then `add` |
//!
//! A [`Table`] holds a query's product with every pattern of four signs, so one byte shuffle
//! multiplies four coordinates of a whole block.

mod members;
#[cfg(target_arch = "aarch64")]
mod neon;
mod select;
mod table;
#[cfg(test)]
mod tests;
#[cfg(target_arch = "x86_64")]
mod x86;

use std::array::from_fn;

use half::bf16;

pub use self::members::members;
pub use self::select::{smallest, threshold};
use self::table::Entries;
pub use self::table::Table;
use crate::cache::prefetch_at;
use crate::simd::{Simd, dispatch};
use crate::{Isa, Level, prefetch};

/// Codes in a block.
pub const LANES: usize = 16;

const FACTOR_BYTES: usize = 4 * LANES;

/// The signs of 64 coordinates in every lane, or the table entries for half of those coordinates.
type Stripe = [u8; 8 * LANES];

/// Bytes in a block of codes of `width` coordinates, which is a multiple of 64.
pub const fn block_bytes(width: usize) -> usize {
    width / 8 * LANES + FACTOR_BYTES
}

/// The two numbers that turn a code's product with a query into a distance.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Factors {
    /// Added to the distance.
    pub add: f32,
    /// Multiplies the product.
    pub scale: f32,
}

impl Factors {
    /// Marks an unused lane, which is within no limit.
    pub const UNUSED: Factors = Factors { add: f32::NAN, scale: 0.0 };

    /// The factors of a block's `lane`.
    #[inline]
    pub fn read(block: &[u8], lane: usize) -> Factors {
        let half = |at| bf16::from_le_bytes([block[at], block[at + 1]]).to_f32();
        let at = block.len() - FACTOR_BYTES + 4 * lane;
        Factors { scale: half(at), add: half(at + 2) }
    }

    /// The scales of all a block's lanes.
    #[inline(always)]
    pub fn scales(block: &[u8]) -> [f32; LANES] {
        let words: [u32; LANES] =
            bytemuck::pod_read_unaligned(&block[block.len() - FACTOR_BYTES..]);
        let mut scales = [0.0; LANES];
        for lane in 0..LANES {
            scales[lane] = f32::from_bits(u32::from_le(words[lane]) << 16);
        }
        scales
    }

    /// Stores them, rounded, for a block's `lane`.
    pub fn write(self, block: &mut [u8], lane: usize) {
        let at = block.len() - FACTOR_BYTES + 4 * lane;
        block[at..at + 2].copy_from_slice(&bf16::from_f32(self.scale).to_le_bytes());
        block[at + 2..at + 4].copy_from_slice(&bf16::from_f32(self.add).to_le_bytes());
    }
}

/// Stores the signs of `vector` in a block's `lane`, and as 1 or -1 in `signs`. Zero counts as positive.
pub fn write_signs(isa: Isa, block: &mut [u8], lane: usize, vector: &[f32], signs: &mut [f32]) {
    #[inline(always)]
    fn kernel<S: Simd>(s: S, block: &mut [u8], lane: usize, vector: &[f32], signs: &mut [f32]) {
        let pairs_of_runs = block.as_chunks_mut::<{ 2 * LANES }>().0;
        for (bytes, values) in pairs_of_runs.iter_mut().zip(vector.as_chunks().0) {
            [bytes[lane], bytes[LANES + lane]] =
                s.at_most(s.splat(0.0), s.load(values)).to_le_bytes();
        }
        for (sign, &value) in signs.iter_mut().zip(vector) {
            *sign = if value >= 0.0 { 1.0 } else { -1.0 };
        }
    }
    assert!(block.len() == block_bytes(vector.len()) && signs.len() == vector.len());
    dispatch!(isa, kernel(block: &mut [u8], lane: usize, vector: &[f32], signs: &mut [f32]))
}

/// For each coordinate of a block's `lane`, whether it is positive.
pub fn read_signs(block: &[u8], lane: usize) -> impl Iterator<Item = bool> {
    let runs = block[..block.len() - FACTOR_BYTES].as_chunks::<LANES>().0;
    runs.iter().flat_map(move |bytes| from_fn::<_, 8, _>(|bit| bytes[lane] >> bit & 1 == 1))
}

/// Copies one lane's signs and factors between blocks.
pub fn copy_lane(from: &[u8], from_lane: usize, to: &mut [u8], to_lane: usize) {
    assert_eq!(from.len(), to.len());
    let signs = from[..from.len() - FACTOR_BYTES].as_chunks::<LANES>().0;
    for (to, from) in to.as_chunks_mut::<LANES>().0.iter_mut().zip(signs) {
        to[to_lane] = from[from_lane];
    }
    Factors::read(from, from_lane).write(to, to_lane);
}

/// How a scan turns a code into its *bound*, the distance that it is unlikely to be under:
/// `offset + weight * add - scale * (<y, query> + margin)`.
#[derive(Clone, Copy, Debug)]
pub struct Terms {
    /// The part of the distance that all the codes share.
    pub offset: f32,
    /// Multiplies [`Factors::add`].
    pub weight: f32,
    /// The error to allow for in the product.
    pub margin: f32,
    /// The highest bound of interest.
    pub limit: f32,
}

/// Takes the results of a scan.
pub trait Sink {
    /// Takes the next block's bounds, with a bit set in `within` for each that is within the
    /// limit. [`Factors::read`] reads `factors`.
    fn take(&mut self, bounds: [f32; LANES], within: u16, factors: &[u8]);
}

/// Keeps every bound, with infinity for unused lanes.
impl Sink for Vec<f32> {
    #[inline(always)]
    fn take(&mut self, bounds: [f32; LANES], _: u16, _: &[u8]) {
        self.extend(bounds.map(|bound| bound.min(f32::INFINITY)));
    }
}

/// The lanes whose bits are set, rising.
#[inline(always)]
pub fn lanes(mut bits: u16) -> impl Iterator<Item = usize> {
    std::iter::from_fn(move || {
        let lane = (bits != 0).then_some(bits.trailing_zeros() as usize);
        bits &= bits.wrapping_sub(1);
        lane
    })
}

/// Whole blocks that share their terms.
#[derive(Clone, Copy, Debug)]
pub struct Run<'a> {
    /// The blocks.
    pub blocks: &'a [u8],
    /// Bytes that will be scanned later, and are fetched meanwhile.
    pub next: &'a [u8],
    /// How their codes become bounds.
    pub terms: Terms,
}

/// Gives `sink` the bounds of each block of `runs`, in order.
#[inline]
pub fn scan<'a>(
    isa: Isa,
    table: &Table,
    runs: impl Iterator<Item = Run<'a>>,
    sink: &mut impl Sink,
) {
    match isa.level() {
        Level::Scalar => each_block(table, runs, sink, |block| scalar_bounds(table, block)),
        // SAFETY: an `Isa` proves that this processor runs its level.
        #[cfg(target_arch = "x86_64")]
        Level::Avx2 => unsafe { x86::scan_avx2(table, runs, sink) },
        // SAFETY: as above.
        #[cfg(target_arch = "x86_64")]
        Level::Avx512 => unsafe { x86::scan_avx512(table, runs, sink) },
        // SAFETY: as above.
        #[cfg(target_arch = "aarch64")]
        Level::Neon | Level::NeonDot => unsafe { neon::scan(table, runs, sink) },
    }
}

/// One block, taken apart.
#[derive(Clone, Copy)]
struct Block<'a> {
    signs: &'a [Stripe],
    factors: &'a [u8; FACTOR_BYTES],
    /// A block that will be scanned later.
    next: &'a [u8],
    /// `[step, base, offset, weight, limit]`. A sum of table entries stands for
    /// `<y, query> + margin` as `sum * step + base`.
    terms: [f32; 5],
}

impl<'a> Block<'a> {
    /// Each stripe of signs with its entries. Going through them fetches the later block. A
    /// core has few loads in flight, so asking for a whole block at once would stall its computing.
    #[inline(always)]
    fn stripes(self, table: &'a Table) -> impl Iterator<Item = (&'a Stripe, &'a Entries)> {
        prefetch_at(self.next, 0);
        self.signs.iter().zip(table.stripes()).enumerate().map(move |(at, stripe)| {
            prefetch_at(self.next, at * size_of::<Stripe>() + 64);
            prefetch_at(self.next, at * size_of::<Stripe>() + 128);
            stripe
        })
    }
}

/// The loop that every level shares. `bounds` gives a block's bounds, and a bit for each lane that
/// is within the limit.
#[inline(always)]
fn each_block<'a>(
    table: &Table,
    runs: impl Iterator<Item = Run<'a>>,
    sink: &mut impl Sink,
    bounds: impl Fn(Block<'_>) -> ([f32; LANES], u16),
) {
    let bytes = block_bytes(table.width());
    for Run { mut blocks, mut next, terms: Terms { offset, weight, margin, limit } } in runs {
        let terms = [table.step, table.bias + margin, offset, weight, limit];
        while let Some(block) = blocks.split_off(..bytes) {
            let (signs, factors) = block.split_last_chunk().expect("a block has factors");
            let (signs, next) = (signs.as_chunks().0, next.split_off(..bytes).unwrap_or(block));
            let (bounds, within) = bounds(Block { signs, factors, next, terms });
            sink.take(bounds, within, factors);
        }
        if !next.is_empty() {
            prefetch(next);
        }
    }
}

fn scalar_bounds(table: &Table, block: Block<'_>) -> ([f32; LANES], u16) {
    let mut sums = [0_u32; LANES];
    for (signs, entries) in block.stripes(table) {
        for (at, &byte) in signs.iter().enumerate() {
            let (run, lane) = (at / LANES * LANES, at % LANES);
            sums[lane] += u32::from(entries.low[run + usize::from(byte & 15)]);
            sums[lane] += u32::from(entries.high[run + usize::from(byte >> 4)]);
        }
    }
    let [step, base, offset, weight, limit] = block.terms;
    let bounds = from_fn(|lane| {
        let Factors { add, scale } = Factors::read(block.factors, lane);
        let product = libm::fmaf(sums[lane] as f32, step, base);
        libm::fmaf(-scale, product, libm::fmaf(weight, add, offset))
    });
    (bounds, (0..LANES).map(|lane| u16::from(bounds[lane] <= limit) << lane).sum())
}
