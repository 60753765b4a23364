//! A posting list: a blob of one-bit codes and the rows that they stand for.
//!
//! | Bytes | Content |
//! | --- | --- |
//! | whole blocks | the codes |
//! | 4 for each code | its row |
//! | 1 | nothing: it tells the blob from one of the leaves' format 8 or 9, whose length is a multiple of 4 |

use std::f32::consts::FRAC_2_PI;

use cellsync_codec::{Metric, Space};
use cellsync_kernels::signs::{self, Factors, LANES, block_bytes};

use super::centroid::Encoder;
use crate::records::Row;

/// A stored scale has been rounded to eight bits, so the true one is at most this many times as large.
const SCALE_ROUNDING: f32 = 1.0 + 1.0 / 128.0;

/// A view of such a blob. Any bytes make one.
#[derive(Clone, Copy, Debug)]
pub(crate) struct PostingList<'a> {
    pub blocks: &'a [u8],
    pub block_bytes: usize,
    pub rows: &'a [[u8; 4]],
}

impl<'a> PostingList<'a> {
    /// Finds the parts of a blob from its length, without touching it.
    #[inline]
    pub fn new(blob: &'a [u8], width: usize) -> PostingList<'a> {
        let block_bytes = block_bytes(width);
        if blob.len().is_multiple_of(4) {
            return PostingList::of_format_9(blob, block_bytes);
        }
        let body = &blob[..blob.len() - 1];
        let size = body.len().div_ceil(block_bytes + 4 * LANES) * block_bytes;
        let (blocks, rows) = body.split_at_checked(size).unwrap_or_default();
        PostingList { blocks, block_bytes, rows: rows.as_chunks().0 }
    }

    /// Such a blob serves until it is next written. If it has over two blocks, it starts with a code
    /// and a float for each, in whole blocks. It ends with a count, past which its rows are spare copies.
    fn of_format_9(blob: &'a [u8], block_bytes: usize) -> PostingList<'a> {
        let (body, count) = blob.split_last_chunk().unwrap_or((&[], &[0; 4]));
        let all = body.len().div_ceil(block_bytes + 4 * LANES);
        let unread = if all > 2 { all.div_ceil(LANES + 1) } else { 0 };
        let body = body.get(unread * (block_bytes + 4 * LANES)..).unwrap_or_default();
        let (blocks, rows) =
            body.split_at_checked((all - unread) * block_bytes).unwrap_or_default();
        let count = (u32::from_le_bytes(*count) as usize).min(rows.len() / 4);
        let blocks = &blocks[..count.div_ceil(LANES) * block_bytes];
        PostingList { blocks, block_bytes, rows: &rows.as_chunks().0[..count] }
    }

    /// A block's codes and its rows, of which there is one at least.
    #[inline]
    pub fn block(&self, at: usize) -> (&'a [u8], &'a [[u8; 4]]) {
        let rows = &self.rows[at * LANES..];
        (&self.blocks[at * self.block_bytes..][..self.block_bytes], &rows[..rows.len().min(LANES)])
    }

    /// About the mean squared distance of its rows from their centroid, if their codes are
    /// for the product.
    pub fn dot_spread(&self) -> f32 {
        let width = 8 * (self.block_bytes - block_bytes(0)) / LANES;
        let squares: f32 = self.scales().map(|scale| scale * scale).sum();
        squares * FRAC_2_PI * width as f32 / self.rows.len().max(1) as f32
    }

    /// A distance from their centroid that no row exceeds. A residual's scale is its squared
    /// length over the sum of its magnitudes, and that sum is at most its length times the root of the
    /// width. So this is a bound for any residual, and about a quarter over for most.
    pub fn radius(&self, space: &Space) -> f32 {
        let stored_times = if space.metric() == Metric::Dot { 1.0 } else { 2.0 };
        let scale = self.scales().fold(0.0, f32::max) / stored_times;
        SCALE_ROUNDING * scale * (space.width() as f32).sqrt()
    }

    fn scales(&self) -> impl Iterator<Item = f32> {
        self.blocks.chunks_exact(self.block_bytes).flat_map(Factors::scales).take(self.rows.len())
    }

    pub fn members(self) -> impl Iterator<Item = Row> + Clone {
        self.rows.iter().map(|row| Row::from_le_bytes(*row))
    }
}

/// Blocks of codes, filled one lane at a time.
#[derive(Debug)]
pub(super) struct Blocks {
    block_bytes: usize,
    count: usize,
    pub bytes: Vec<u8>,
}

impl Blocks {
    pub fn new(width: usize) -> Blocks {
        Blocks { block_bytes: block_bytes(width), count: 0, bytes: Vec::new() }
    }

    pub fn encode(&mut self, encoder: &mut Encoder, point: &[f32]) {
        let (block, lane) = self.next_lane();
        encoder.encode(point, block, lane);
    }

    /// Appends a lane of another block.
    fn copy(&mut self, from: &[u8], from_lane: usize) {
        let (block, lane) = self.next_lane();
        signs::copy_lane(from, from_lane, block, lane);
    }

    fn next_lane(&mut self) -> (&mut [u8], usize) {
        let (start, lane) = (self.count / LANES * self.block_bytes, self.count % LANES);
        if lane == 0 {
            self.bytes.resize(start + self.block_bytes, 0);
            (0..LANES).for_each(|lane| Factors::UNUSED.write(&mut self.bytes[start..], lane));
        }
        self.count += 1;
        (&mut self.bytes[start..], lane)
    }
}

/// Makes a blob of the rows of `old` lists that `keep` accepts, and of `fresh` points. It is
/// empty if there are none.
pub(super) fn write<'a>(
    width: usize,
    old: &[PostingList<'_>],
    keep: impl Fn(Row) -> bool,
    encoder: &mut Encoder,
    fresh: impl Iterator<Item = (Row, &'a [f32])>,
) -> Vec<u8> {
    let (mut blocks, mut rows) = (Blocks::new(width), Vec::new());
    for list in old {
        for (at, row) in list.members().enumerate().filter(|&(_, row)| keep(row)) {
            blocks.copy(list.block(at / LANES).0, at % LANES);
            rows.push(row);
        }
    }
    for (row, point) in fresh {
        blocks.encode(encoder, point);
        rows.push(row);
    }
    let mut blob = blocks.bytes;
    if !rows.is_empty() {
        blob.extend(rows.into_iter().flat_map(u32::to_le_bytes).chain([0]));
    }
    blob
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_list_of_format_9_reads_without_its_block_centroids_and_spare_copies() {
        let size = block_bytes(64);
        for (rows, kept, unread) in [(1, 1, 0), (32, 7, 0), (33, 33, 1), (257, 200, 2)] {
            let blocks = |count: usize| vec![2; count.div_ceil(LANES) * size];
            let mut blob = [vec![1; unread * (size + 4 * LANES)], blocks(rows as usize)].concat();
            blob.extend((0..rows).chain([kept]).flat_map(u32::to_le_bytes));
            let list = PostingList::new(&blob, 64);
            assert_eq!(list.blocks, blocks(kept as usize));
            assert!(list.members().eq(0..kept));
        }
    }
}
