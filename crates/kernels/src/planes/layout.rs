//! Turning blocks of signs into planes and rows.

use half::bf16;

use super::{LINE_ROWS, Line};
use crate::Isa;
use crate::signs::{Factors, LANES, block_bytes};

/// The bytes of a row that [`write_rows`] writes: the signs, and then the two factors. Rows may lie
/// further apart, so that each is in one cache line, and the bytes between are the caller's.
pub const fn row_bytes(width: usize) -> usize {
    width / 8 + 4
}

/// The factors of the row that `row` starts with.
#[inline(always)]
pub fn row_factors(row: &[u8], width: usize) -> Factors {
    let word = u32::from_le_bytes(*row[width / 8..].first_chunk().expect("a row has factors"));
    let half = |bits: u32| bf16::from_bits(bits as u16).to_f32();
    Factors { scale: half(word), add: half(word >> 16) }
}

/// Writes the 16 lanes of `block` as the first 16 of `rows`, which lie `stride` bytes apart.
pub fn write_rows(_: Isa, width: usize, block: &[u8], rows: &mut [u8], stride: usize) {
    assert!(block.len() == block_bytes(width) && stride >= row_bytes(width));
    let (signs, factors) = block.split_at(2 * width);
    for (lane, row) in rows[..LANES * stride].chunks_exact_mut(stride).enumerate() {
        for (byte, run) in row.iter_mut().zip(signs.as_chunks::<LANES>().0) {
            *byte = run[lane];
        }
        row[width / 8..][..4].copy_from_slice(&factors[4 * lane..][..4]);
    }
}

/// Writes one line of every plane, `planes[c * stride]`, from up to 32 `blocks` of 16 rows each.
/// An empty or missing block gives clear bits.
pub fn write_line(_: Isa, width: usize, blocks: &[&[u8]], planes: &mut [Line], stride: usize) {
    assert!(blocks.len() <= LINE_ROWS / LANES);
    assert!(blocks.iter().all(|block| block.is_empty() || block.len() == block_bytes(width)));
    for coordinate in 0..width {
        let mut line = Line::default();
        for (at, block) in blocks.iter().enumerate().filter(|(_, block)| !block.is_empty()) {
            for (lane, byte) in block[coordinate / 8 * LANES..][..LANES].iter().enumerate() {
                line.0[at / 2] |=
                    u32::from(byte >> (coordinate % 8) & 1) << (at % 2 * LANES + lane);
            }
        }
        planes[coordinate * stride] = line;
    }
}
