//! Testing a line's rows against a bitmap.

use super::{GROUP_ROWS, GROUPS, LINE_ROWS, Line};
use crate::Isa;
use crate::cache::prefetch_at;
use crate::simd::{LANES, dispatch};

/// Closes each slot of a line whose little-endian row is not set in `bitmap`. Rows past its end get a bit
/// of its last word, which should be zero.
///
/// `rows` starts with the line's own. Those of the next line, which is likely to follow, are fetched meanwhile.
pub fn keep_members(isa: Isa, bitmap: &[u32], rows: &[[u8; 4]], open: &mut Line) {
    dispatch!(isa, keep(bitmap: &[u32], rows: &[[u8; 4]], open: &mut Line));
}

/// Only the loads from the bitmap can't be done in vectors everywhere, so they have a pass to themselves.
#[inline(always)]
fn keep<S>(_: S, bitmap: &[u32], rows: &[[u8; 4]], open: &mut Line) {
    // So short an index lets the compiler gather 16 words at once.
    let bitmap = &bitmap[..bitmap.len().min(1 << 27)];
    let last = bitmap.len().checked_sub(1).expect("the bitmap has a last word") as u32;
    let (own, next) = rows.split_first_chunk::<LINE_ROWS>().expect("a line has all its rows");
    let (own, next) = (own.as_chunks::<GROUP_ROWS>().0, next.as_flattened());
    let mut words = [[0; GROUP_ROWS]; GROUPS];
    for (places, rows) in words.iter_mut().zip(own) {
        for (place, row) in places.iter_mut().zip(rows) {
            *place = (u32::from_le_bytes(*row) / 32).min(last);
        }
    }
    for (at, words) in words.as_flattened_mut().as_chunks_mut::<LANES>().0.iter_mut().enumerate() {
        prefetch_at(next, at * size_of_val(words));
        for word in words {
            // SAFETY: no place is past `last`.
            *word = unsafe { *bitmap.get_unchecked(*word as usize) };
        }
    }
    for ((open, words), rows) in open.0.iter_mut().zip(&words).zip(own) {
        let mut members = 0;
        for slot in 0..GROUP_ROWS {
            members |= (words[slot] >> (u32::from_le_bytes(rows[slot]) % 32) & 1) << slot;
        }
        *open &= members;
    }
}
