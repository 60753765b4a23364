//! A posting list: a blob of one-bit codes and the rows that they stand for.
//!
//! | Bytes | Content |
//! | --- | --- |
//! | whole blocks | the *block centroids*: a code for the mean of each block below, if there are over two |
//! | 4 for each lane of those | that block's variance, as in [`super::centroid::Shape`] |
//! | whole blocks | the codes, the rows' primary copies before any second ones |
//! | 4 for each code | its row |
//! | 4 | how many are primary copies |

use std::f32::consts::FRAC_2_PI;

use cellsync_codec::{Metric, Space, kmeans};
use cellsync_kernels::prefetch;
use cellsync_kernels::signs::{self, Factors, LANES, block_bytes};

use super::arrange;
use super::centroid::{Encoder, variance};
use crate::records::Row;

/// So few blocks are as quickly scanned as ranked.
const FEW_BLOCKS: usize = 2;

/// A stored scale has been rounded to eight bits, so the true one is at most this many times as large.
const SCALE_ROUNDING: f32 = 1.0 + 1.0 / 128.0;

/// One code's row, and which of the row's copies it is.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Entry {
    pub row: Row,
    pub is_primary: bool,
}

impl Entry {
    /// The primary copies of some rows.
    pub fn primaries(rows: &[Row]) -> Vec<Entry> {
        rows.iter().map(|&row| Entry { row, is_primary: true }).collect()
    }
}

/// A view of such a blob. Any bytes make one.
#[derive(Clone, Copy, Debug)]
pub(crate) struct PostingList<'a> {
    pub blocks: &'a [u8],
    pub block_bytes: usize,
    pub rows: &'a [[u8; 4]],
    primaries: &'a [u8; 4],
}

impl<'a> PostingList<'a> {
    /// Finds the parts of a blob from its length, without touching it.
    #[inline]
    pub fn new(blob: &'a [u8], width: usize) -> PostingList<'a> {
        let (mut body, primaries) = blob.split_last_chunk().unwrap_or((&[], &[0; 4]));
        let block_bytes = block_bytes(width);
        let all = body.len().div_ceil(block_bytes + 4 * LANES);
        let block_centroids = if all > FEW_BLOCKS { all.div_ceil(LANES + 1) } else { 0 };
        let sizes =
            [block_centroids * (block_bytes + 4 * LANES), (all - block_centroids) * block_bytes];
        let [_, blocks] = sizes.map(|size| body.split_off(..size).unwrap_or_default());
        let rows = if blocks.is_empty() { &[] } else { body.as_chunks().0 };
        PostingList { blocks, block_bytes, rows, primaries }
    }

    pub fn primaries(&self) -> usize {
        (u32::from_le_bytes(*self.primaries) as usize).min(self.rows.len())
    }

    /// A block's codes and its rows, of which there is one at least.
    #[inline]
    pub fn block(&self, at: usize) -> (&'a [u8], &'a [[u8; 4]]) {
        let rows = &self.rows[at * LANES..];
        (&self.blocks[at * self.block_bytes..][..self.block_bytes], &rows[..rows.len().min(LANES)])
    }

    /// The rows of the primary copies.
    #[inline]
    pub fn primary_rows(&self) -> &'a [[u8; 4]] {
        &self.rows[..self.primaries()]
    }

    /// About the mean squared distance of the primary copies from their centroid, if their codes are
    /// for the product.
    pub fn dot_spread(&self) -> f32 {
        let width = 8 * (self.block_bytes - block_bytes(0)) / LANES;
        let squares: f32 = self.primary_scales().map(|scale| scale * scale).sum();
        squares * FRAC_2_PI * width as f32 / self.primaries().max(1) as f32
    }

    /// A distance from their centroid that no primary copy exceeds. A residual's scale is its squared
    /// length over the sum of its magnitudes, and that sum is at most its length times the root of the
    /// width. So this is a bound for any residual, and about a quarter over for most.
    pub fn radius(&self, space: &Space) -> f32 {
        let stored_times = if space.metric() == Metric::Dot { 1.0 } else { 2.0 };
        let scale = self.primary_scales().fold(0.0, f32::max) / stored_times;
        SCALE_ROUNDING * scale * (space.width() as f32).sqrt()
    }

    fn primary_scales(&self) -> impl Iterator<Item = f32> {
        self.blocks.chunks_exact(self.block_bytes).flat_map(Factors::scales).take(self.primaries())
    }

    /// Starts loading the count of primary copies.
    #[inline]
    pub fn prefetch_primaries(&self) {
        prefetch(self.primaries);
    }

    pub fn entries(self) -> impl Iterator<Item = Entry> + Clone {
        let primaries = self.primaries();
        let entry = move |(at, row): (usize, &[u8; 4])| Entry {
            row: Row::from_le_bytes(*row),
            is_primary: at < primaries,
        };
        self.rows.iter().enumerate().map(entry)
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

    fn encode_residual(&mut self, encoder: &mut Encoder, residual: &[f32]) {
        let (block, lane) = self.next_lane();
        encoder.encode_residual(residual, block, lane);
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

/// The order of the members in a list that is written.
#[derive(Clone, Copy, Debug)]
pub(super) enum Order {
    /// Those that are alike share blocks.
    Arranged,
    /// They are in such an order already, or the list will be scanned whole until it is replaced.
    AsGiven,
}

/// Makes a blob of the entries of `old` lists that `keep` accepts, and of `fresh` points. It is
/// empty if there are none.
pub(super) fn write<'a>(
    width: usize,
    old: &[PostingList<'_>],
    keep: impl Fn(Row) -> bool,
    encoder: &mut Encoder,
    fresh: impl Iterator<Item = (Entry, &'a [f32])> + Clone,
    order: Order,
) -> Vec<u8> {
    let (mut blocks, mut rows, mut primaries) = (Blocks::new(width), Vec::new(), 0);
    // Each member's row and any code that it has, and its residual from the centroid.
    let most = old.iter().map(|list| list.rows.len()).sum::<usize>() + fresh.clone().count();
    let (mut members, mut residuals) = (Vec::new(), Vec::with_capacity(most * width));
    let mut arranged = Vec::new();
    for is_primary in [true, false] {
        primaries = rows.len() as u32;
        let start = members.len();
        for list in old {
            for (at, entry) in list.entries().enumerate() {
                if entry.is_primary == is_primary && keep(entry.row) {
                    let (block, lane) = (list.block(at / LANES).0, at % LANES);
                    members.push((entry.row, Some((block, lane))));
                    encoder.guess_residual(block, lane, &mut residuals);
                }
            }
        }
        for (entry, point) in fresh.clone().filter(|(entry, _)| entry.is_primary == is_primary) {
            members.push((entry.row, None));
            residuals.extend(encoder.residual(point));
        }
        let positions = match order {
            Order::Arranged => arrange::order(width, &residuals[start * width..], start),
            Order::AsGiven => Vec::from_iter(0..members.len() - start),
        };
        for at in positions.into_iter().map(|at| start + at) {
            let ((row, code), residual) = (members[at], &residuals[at * width..][..width]);
            match code {
                Some((block, lane)) => blocks.copy(block, lane),
                None => blocks.encode_residual(encoder, residual),
            }
            rows.push(row);
            arranged.push(at);
        }
    }
    let arranged = Vec::from_iter(arranged.into_iter().map(|at| &residuals[at * width..][..width]));
    let mut blob = block_centroids(width, &arranged, encoder);
    if !rows.is_empty() {
        blob.append(&mut blocks.bytes);
        blob.extend(rows.into_iter().chain([primaries]).flat_map(u32::to_le_bytes));
    }
    blob
}

/// The centroids and variances of blocks whose members have these `residuals`.
fn block_centroids(width: usize, residuals: &[&[f32]], encoder: &mut Encoder) -> Vec<u8> {
    let (mut block_centroids, mut variances) = (Blocks::new(width), Vec::new());
    if residuals.len() > FEW_BLOCKS * LANES {
        for members in residuals.chunks(LANES) {
            let mean = kmeans::mean(members.iter().copied());
            block_centroids.encode_residual(encoder, &mean);
            variances.push(variance(encoder.metric(), &mean, members.iter().copied()));
        }
        variances.resize(variances.len().next_multiple_of(LANES), 0.0);
    }
    block_centroids.bytes.extend(variances.into_iter().flat_map(f32::to_le_bytes));
    block_centroids.bytes
}
