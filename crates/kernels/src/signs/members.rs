//! Testing a block's rows against a bitmap.

use super::LANES;
use crate::Isa;
use crate::cache::prefetch_at;
use crate::simd::{Simd, dispatch};

/// A bit for each of up to [`LANES`] little-endian `rows` that is set in `bitmap`. Rows past its end get
/// a bit of its last word, which should be zero.
#[inline]
pub fn members(isa: Isa, bitmap: &[u32], rows: &[[u8; 4]]) -> u16 {
    dispatch!(isa, test(bitmap: &[u32], rows: &[[u8; 4]]) -> u16)
}

#[inline(always)]
fn test<S: Simd>(_: S, bitmap: &[u32], rows: &[[u8; 4]]) -> u16 {
    // So short an index lets the compiler gather 16 words at once.
    let bitmap = &bitmap[..bitmap.len().min(1 << 27)];
    let last = bitmap.len().checked_sub(1).expect("the bitmap has a last word") as u32;
    let bit = |(lane, row): (usize, &[u8; 4])| {
        let row = u32::from_le_bytes(*row);
        (bitmap[(row / 32).min(last) as usize] >> (row % 32) & 1) << lane
    };
    // An in-order core would wait for one word after another.
    if cfg!(target_arch = "aarch64") {
        for &row in rows {
            prefetch_at(bytemuck::cast_slice(bitmap), u32::from_le_bytes(row) as usize / 8);
        }
    }
    // With no branch and a fixed length, this becomes one gather where there is such a thing.
    match rows.first_chunk::<LANES>() {
        Some(block) => block.iter().enumerate().map(bit).fold(0, |all, bit| all | bit) as u16,
        None => rows.iter().enumerate().map(bit).sum::<u32>() as u16,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_row_gets_its_bit_and_one_past_the_end_gets_none() {
        let rows = [0, 33, 1, 63, 64, u32::MAX].map(u32::to_le_bytes).repeat(3);
        for &isa in Isa::supported() {
            let test = |block| members(isa, &[1, 1 << 31 | 2, 0], block);
            let lanes = Vec::from_iter(rows.chunks(LANES).map(test));
            assert_eq!(lanes, [0b1011_0010_1100_1011, 0b00]);
        }
    }
}
