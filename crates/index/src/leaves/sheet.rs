//! A blob of one-bit codes and the rows that they stand for.
//!
//! | Bytes | Content |
//! | --- | --- |
//! | whole blocks | the codes, the rows' first copies before their second ones |
//! | 4 for each code | its row |
//! | 4 | how many are first copies |

use cellsync_kernels::prefetch;
use cellsync_kernels::signs::{self, Factors, LANES, block_bytes};

use super::centre::Encoder;
use crate::records::Row;

/// One code's row, and which of the row's copies it is.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Entry {
    pub row: Row,
    pub first: bool,
}

/// A view of such a blob. Any bytes make one.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Sheet<'a> {
    pub blocks: &'a [u8],
    pub rows: &'a [[u8; 4]],
    firsts: &'a [u8; 4],
}

impl Default for Sheet<'_> {
    fn default() -> Self {
        Sheet { blocks: &[], rows: &[], firsts: &[0; 4] }
    }
}

impl<'a> Sheet<'a> {
    /// Finds the parts of a blob from its length, without touching it.
    #[inline]
    pub fn new(blob: &'a [u8], width: usize) -> Sheet<'a> {
        let (body, firsts) = blob.split_last_chunk().unwrap_or((&[], &[0; 4]));
        let blocks = body.len().div_ceil(block_bytes(width) + 4 * LANES) * block_bytes(width);
        let (blocks, rows) = body.split_at_checked(blocks).unwrap_or_default();
        Sheet { blocks, rows: rows.as_chunks().0, firsts }
    }

    pub fn firsts(&self) -> usize {
        (u32::from_le_bytes(*self.firsts) as usize).min(self.rows.len())
    }

    /// The same, cut to the first copies.
    #[inline]
    pub fn first_copies(self, width: usize) -> Sheet<'a> {
        let rows = &self.rows[..self.firsts()];
        Sheet {
            blocks: &self.blocks[..rows.len().div_ceil(LANES) * block_bytes(width)],
            rows,
            ..self
        }
    }

    /// Starts loading the count of first copies, and perhaps about as many rows.
    #[inline]
    pub fn prefetch(&self, rows: bool) {
        prefetch(self.firsts);
        prefetch(&self.rows[..if rows { self.rows.len() * 2 / 3 } else { 0 }]);
    }

    pub fn entries(self) -> impl Iterator<Item = Entry> + Clone {
        let firsts = self.firsts();
        let entry = move |(at, row): (usize, &[u8; 4])| Entry {
            row: Row::from_le_bytes(*row),
            first: at < firsts,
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

    /// Appends code `at` of `blocks`.
    fn copy(&mut self, blocks: &[u8], at: usize) {
        let from = &blocks[at / LANES * self.block_bytes..][..self.block_bytes];
        let (block, lane) = self.next_lane();
        signs::copy_lane(from, at % LANES, block, lane);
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

/// Makes a blob of the entries of `old` sheets that `keep` accepts, and of `fresh` points. It is
/// empty if there are none.
pub(super) fn write<'a>(
    width: usize,
    old: &[Sheet<'_>],
    keep: impl Fn(Row) -> bool,
    encoder: &mut Encoder,
    fresh: impl Iterator<Item = (Entry, &'a [f32])> + Clone,
) -> Vec<u8> {
    let (mut blocks, mut rows, mut firsts) = (Blocks::new(width), Vec::new(), 0);
    for first in [true, false] {
        firsts = rows.len() as u32;
        for sheet in old {
            for (at, entry) in sheet.entries().enumerate() {
                if entry.first == first && keep(entry.row) {
                    blocks.copy(sheet.blocks, at);
                    rows.push(entry.row);
                }
            }
        }
        for (entry, point) in fresh.clone().filter(|(entry, _)| entry.first == first) {
            blocks.encode(encoder, point);
            rows.push(entry.row);
        }
    }
    if !rows.is_empty() {
        blocks.bytes.extend(rows.into_iter().chain([firsts]).flat_map(u32::to_le_bytes));
    }
    blocks.bytes
}
