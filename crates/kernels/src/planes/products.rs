//! The products of scattered rows' signs with a query.

use std::array::from_fn;

use super::bits::Bits;
use super::{Query, row_bytes};
use crate::Isa;
use crate::cache::{prefetch, prefetch_at};
use crate::simd::dispatch;

/// How many rows are fetched ahead.
const AHEAD: usize = if cfg!(target_arch = "aarch64") { 8 } else { 24 };

/// Gives `<y, query>` for some chosen rows, where `y` is a row's signs as ±1, four rows at a time.
/// It fetches the rows ahead, so their factors are then in the cache.
#[derive(Debug)]
pub struct Products<'a> {
    isa: Isa,
    query: &'a Query,
    rows: &'a [u8],
    stride: usize,
    /// Those that are left. Each lies within `rows`.
    chosen: &'a [u32],
    is_one_line_each: bool,
}

impl<'a> Products<'a> {
    /// Starts on the `chosen` of some `rows`, which lie `stride` bytes apart.
    pub fn new(
        isa: Isa,
        query: &'a Query,
        rows: &'a [u8],
        stride: usize,
        chosen: &'a [u32],
    ) -> Self {
        let bytes = row_bytes(query.width());
        if let Some(last) = chosen.iter().copied().reduce(u32::max) {
            assert!(rows[(last as usize).saturating_mul(stride)..].len() >= bytes);
        }
        let is_one_line_each = bytes <= 64 && (stride | rows.as_ptr().addr()).is_multiple_of(64);
        let products = Products { isa, query, rows, stride, chosen, is_one_line_each };
        products.fetch(&chosen[..AHEAD.min(chosen.len())]);
        products
    }

    /// Whether all have been given.
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.chosen.is_empty()
    }

    #[inline(always)]
    fn fetch(&self, chosen: &[u32]) {
        let starts = chosen.iter().map(|&row| row as usize * self.stride);
        if self.is_one_line_each {
            return starts.for_each(|start| prefetch_at(self.rows, start));
        }
        starts.for_each(|start| prefetch(&self.rows[start..][..row_bytes(self.query.width())]));
    }
}

impl<'a> Iterator for Products<'a> {
    /// Four rows, and their products. The last row is repeated as often as it takes.
    type Item = ([u32; 4], [f32; 4]);

    #[inline(always)]
    fn next(&mut self) -> Option<Self::Item> {
        let rows = match self.chosen.first_chunk() {
            Some(four) => *four,
            None => {
                let last = *self.chosen.last()?;
                from_fn(|at| self.chosen.get(at).copied().unwrap_or(last))
            }
        };
        let (products, four) = (&*self, &rows);
        let four =
            dispatch!(self.isa, multiply(products: &Products<'_>, four: &[u32; 4]) -> [f32; 4]);
        // Fetching here, between this work and the caller's, keeps the most lines in flight.
        match self.chosen.get(AHEAD..AHEAD + 4) {
            Some(later) => self.fetch(later),
            None => self.fetch(self.chosen.get(AHEAD..).unwrap_or_default()),
        }
        self.chosen = self.chosen.get(4..).unwrap_or_default();
        Some((rows, four))
    }
}

/// Replaces `out` with all the [`Products`] of the `chosen` rows.
pub fn products(
    isa: Isa,
    query: &Query,
    rows: &[u8],
    stride: usize,
    chosen: &[u32],
    out: &mut Vec<f32>,
) {
    out.clear();
    Products::new(isa, query, rows, stride, chosen).for_each(|(_, four)| out.extend(four));
    out.truncate(chosen.len());
}

#[inline(always)]
fn multiply<S: Bits>(s: S, products: &Products<'_>, four: &[u32; 4]) -> [f32; 4] {
    let &Products { query, rows, stride, .. } = products;
    let mut starts = [rows.as_ptr().cast::<u64>(); 4];
    for (start, &row) in starts.iter_mut().zip(four) {
        *start = start.wrapping_byte_add(row as usize * stride);
    }
    let mut sums = bytemuck::Zeroable::zeroed();
    for (at, levels) in query.levels.iter().enumerate() {
        let mut words = [0; 4];
        for (word, start) in words.iter_mut().zip(starts) {
            // SAFETY: `Products::new` has checked that each chosen row has the query's width.
            *word = u64::from_le(unsafe { start.add(at).read_unaligned() });
        }
        sums = s.add_levels(sums, words, levels);
    }
    let mut out = [0.0; 4];
    for (out, positive) in out.iter_mut().zip(s.totals(sums)) {
        *out = (2 * positive - query.sum) as f32 * query.step;
    }
    out
}
