//! The products of scattered rows' signs with a query.

use super::bits::Bits;
use super::{Query, row_bytes};
use crate::Isa;
use crate::cache::prefetch_at;
use crate::simd::dispatch;

/// How many rows are fetched ahead.
const AHEAD: usize = if cfg!(target_arch = "aarch64") { 8 } else { 24 };

/// Replaces `out` with `<y, query>` for each of the `chosen` rows, where `y` is its signs as ±1.
/// Rows lie `stride` bytes apart. It fetches them ahead, so their factors are then in the cache.
pub fn products(
    isa: Isa,
    query: &Query,
    rows: &[u8],
    stride: usize,
    chosen: &[u32],
    out: &mut Vec<f32>,
) {
    out.resize(chosen.len().next_multiple_of(4), 0.0);
    let fours = out.as_chunks_mut().0;
    dispatch!(isa, by_fours(query: &Query, rows: &[u8], stride: usize, chosen: &[u32], fours: &mut [[f32; 4]]));
    out.truncate(chosen.len());
}

#[inline(always)]
fn by_fours<S: Bits>(
    s: S,
    query: &Query,
    rows: &[u8],
    stride: usize,
    chosen: &[u32],
    out: &mut [[f32; 4]],
) {
    let bytes = row_bytes(query.width());
    let is_one_line =
        bytes <= 64 && stride.is_multiple_of(64) && rows.as_ptr().addr().is_multiple_of(64);
    let fetch = |row: u32| {
        let start = row as usize * stride;
        prefetch_at(rows, start);
        if !is_one_line {
            (64..bytes).step_by(64).for_each(|offset| prefetch_at(rows, start + offset));
            prefetch_at(rows, start + bytes - 1);
        }
    };
    chosen.iter().take(AHEAD).for_each(|&row| fetch(row));
    for (at, out) in (0..).step_by(4).zip(out) {
        let mut signs: [&[[u8; 8]]; 4] = [&[]; 4];
        for (row, signs) in (at..).zip(&mut signs) {
            if let Some(&later) = chosen.get(row + AHEAD) {
                fetch(later);
            }
            let start = chosen[row.min(chosen.len() - 1)] as usize * stride;
            *signs = &rows[start..].as_chunks().0[..query.levels.len()];
        }
        let mut sums = bytemuck::Zeroable::zeroed();
        for (at, levels) in query.levels.iter().enumerate() {
            let mut words = [0; 4];
            for (word, signs) in words.iter_mut().zip(signs) {
                *word = u64::from_le_bytes(signs[at]);
            }
            sums = s.add_levels(sums, words, levels);
        }
        for (out, positive) in out.iter_mut().zip(s.totals(sums)) {
            *out = (2 * positive - query.sum) as f32 * query.step;
        }
    }
}
