//! The products of scattered rows' signs with a query.

use super::Query;
use crate::Isa;

/// Replaces `out` with `<y, query>` for each of the `chosen` rows, where `y` is its signs as ±1.
/// Rows lie `stride` bytes apart. It fetches them ahead, so their factors are then in the cache.
pub fn products(
    _: Isa,
    query: &Query,
    rows: &[u8],
    stride: usize,
    chosen: &[u32],
    out: &mut Vec<f32>,
) {
    out.clear();
    out.extend(chosen.iter().map(|&row| {
        let signs = &rows[row as usize * stride..][..query.width() / 8];
        let mut positive = 0;
        for (byte, levels) in signs.iter().zip(query.levels.as_chunks::<8>().0) {
            for (bit, &level) in levels.iter().enumerate() {
                positive += i32::from(byte >> bit & 1) * i32::from(level);
            }
        }
        (2 * positive - query.sum) as f32 * query.step
    }));
}
