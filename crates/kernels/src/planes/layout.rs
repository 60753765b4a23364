//! Turning blocks of signs into planes and rows.

use bytemuck::cast;

use super::{LINE_ROWS, Line};
use crate::Isa;
use crate::signs::{Factors, LANES, block_bytes};
use crate::simd::dispatch;

/// The bytes of a row that [`write_rows`] writes: the signs, and then the two factors. Rows may lie
/// further apart, so that each is in one cache line, and the bytes between are the caller's.
pub const fn row_bytes(width: usize) -> usize {
    width / 8 + 4
}

/// The factors of the row that `row` starts with.
#[inline(always)]
pub fn row_factors(row: &[u8], width: usize) -> Factors {
    let word = u32::from_le_bytes(*row[width / 8..].first_chunk().expect("a row has factors"));
    Factors { scale: f32::from_bits(word << 16), add: f32::from_bits(word & !0xffff) }
}

/// Writes the 16 lanes of `block` as the first 16 of `rows`, which lie `stride` bytes apart.
pub fn write_rows(isa: Isa, width: usize, block: &[u8], rows: &mut [u8], stride: usize) {
    #[inline(always)]
    fn kernel<S>(_: S, width: usize, block: &[u8], rows: &mut [u8], stride: usize) {
        let (signs, factors) = block.split_at(2 * width);
        for (at, stripe) in signs.as_chunks::<{ 8 * LANES }>().0.iter().enumerate() {
            let words = interleave(&interleave(&interleave(stripe)));
            for (lane, word) in words.as_chunks::<8>().0.iter().enumerate() {
                rows[lane * stride + 8 * at..][..8].copy_from_slice(word);
            }
        }
        for (lane, factors) in factors.as_chunks::<4>().0.iter().enumerate() {
            rows[lane * stride + width / 8..][..4].copy_from_slice(factors);
        }
    }
    assert!(
        width.is_multiple_of(64) && block.len() == block_bytes(width) && stride >= row_bytes(width)
    );
    dispatch!(isa, kernel(width: usize, block: &[u8], rows: &mut [u8], stride: usize));
}

/// Takes bytes from the two halves in turn. Doing so `n` times transposes `2^n` rows.
#[inline(always)]
fn interleave<const N: usize>(bytes: &[u8; N]) -> [u8; N] {
    let mut mixed = [0; N];
    for at in 0..N / 2 {
        (mixed[2 * at], mixed[2 * at + 1]) = (bytes[at], bytes[N / 2 + at]);
    }
    mixed
}

/// Writes one line of every plane, `planes[c * stride]`, from up to 32 `blocks` of 16 rows each.
/// An empty or missing block gives clear bits.
pub fn write_line(isa: Isa, width: usize, blocks: &[&[u8]], planes: &mut [Line], stride: usize) {
    #[inline(always)]
    fn kernel<S>(_: S, width: usize, blocks: &[&[u8]], planes: &mut [Line], stride: usize) {
        for run in 0..width / 8 {
            // Each word is eight coordinates of eight rows.
            let mut words = [[0_u64; 2]; LINE_ROWS / LANES];
            for (words, block) in words.iter_mut().zip(blocks) {
                if let Some(bytes) = block.as_chunks::<LANES>().0.get(run) {
                    *words = cast::<_, [[u8; 8]; 2]>(*bytes).map(u64::from_le_bytes);
                }
            }
            let words = words.as_flattened_mut();
            for word in words.iter_mut() {
                for (gap, mask) in
                    [(7, 0x00aa_00aa_00aa_00aa), (14, 0x0000_cccc_0000_cccc), (28, 0xf0f0_f0f0)]
                {
                    let change = (*word ^ *word >> gap) & mask;
                    *word ^= change ^ change << gap;
                }
            }
            let mut lines = [[0_u8; 64]; 8];
            for (at, word) in words.iter().enumerate() {
                for (line, byte) in lines.iter_mut().zip(word.to_le_bytes()) {
                    line[at] = byte;
                }
            }
            for (bit, line) in lines.into_iter().enumerate() {
                planes[(8 * run + bit) * stride] =
                    Line(cast::<_, [u32; 16]>(line).map(u32::from_le));
            }
        }
    }
    assert!(width.is_multiple_of(64) && blocks.len() <= LINE_ROWS / LANES);
    assert!(blocks.iter().all(|block| block.is_empty() || block.len() == block_bytes(width)));
    dispatch!(isa, kernel(width: usize, blocks: &[&[u8]], planes: &mut [Line], stride: usize));
}
