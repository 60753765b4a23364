//! A blob of one-bit codes and the rows that they stand for.
//!
//! | Bytes | Content |
//! | --- | --- |
//! | whole blocks | the *guides*: a code for the mean of each block below, if there are over two |
//! | 4 for each lane of those | that block's spread, as in [`super::centre::Shape`] |
//! | whole blocks | the codes, the rows' first copies before their second ones |
//! | 4 for each code | its row |
//! | 4 | how many are first copies |

use cellsync_codec::kmeans;
use cellsync_kernels::prefetch;
use cellsync_kernels::signs::{self, Factors, LANES, block_bytes};

use super::arrange;
use super::centre::{Encoder, spread};
use crate::records::Row;

/// So few blocks are as quickly scanned as ranked.
const UNGUIDED_BLOCKS: usize = 2;

/// One code's row, and which of the row's copies it is.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Entry {
    pub row: Row,
    pub first: bool,
}

/// How far a block's members may lie from where its guide puts their mean.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Guide {
    pub spread: f32,
    /// The [`Factors::scale`] of the guide's code.
    pub scale: f32,
}

/// A view of such a blob. Any bytes make one.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Sheet<'a> {
    /// The guides and spreads together.
    pub head: &'a [u8],
    pub guides: &'a [u8],
    spreads: &'a [[u8; 4]],
    pub blocks: &'a [u8],
    block_bytes: usize,
    pub rows: &'a [[u8; 4]],
    firsts: &'a [u8; 4],
}

impl<'a> Sheet<'a> {
    /// Finds the parts of a blob from its length, without touching it.
    #[inline]
    pub fn new(blob: &'a [u8], width: usize) -> Sheet<'a> {
        let (mut body, firsts) = blob.split_last_chunk().unwrap_or((&[], &[0; 4]));
        let block_bytes = block_bytes(width);
        let all = body.len().div_ceil(block_bytes + 4 * LANES);
        let guides = if all > UNGUIDED_BLOCKS { all.div_ceil(LANES + 1) } else { 0 };
        let sizes = [guides * block_bytes, guides * 4 * LANES, (all - guides) * block_bytes];
        let head = body.get(..sizes[0] + sizes[1]).unwrap_or_default();
        let [guides, spreads, blocks] =
            sizes.map(|size| body.split_off(..size).unwrap_or_default());
        let rows = if blocks.is_empty() { &[] } else { body.as_chunks().0 };
        Sheet { head, guides, spreads: spreads.as_chunks().0, blocks, block_bytes, rows, firsts }
    }

    pub fn firsts(&self) -> usize {
        (u32::from_le_bytes(*self.firsts) as usize).min(self.rows.len())
    }

    #[inline]
    pub fn block_count(&self) -> u32 {
        self.rows.len().div_ceil(LANES) as u32
    }

    /// A block's codes and its rows, of which there is one at least.
    #[inline]
    pub fn block(&self, at: usize) -> (&'a [u8], &'a [[u8; 4]]) {
        let rows = &self.rows[at * LANES..];
        (&self.blocks[at * self.block_bytes..][..self.block_bytes], &rows[..rows.len().min(LANES)])
    }

    /// The spread of each block that has a guide.
    #[inline]
    pub fn spreads(&self) -> impl Iterator<Item = f32> {
        self.spreads.iter().map(|&spread| f32::from_le_bytes(spread))
    }

    /// What is known of a block, which must have a guide.
    #[inline]
    pub fn guide(&self, block: u32) -> Guide {
        let (at, lane) = (block as usize / LANES, block as usize % LANES);
        let scale = Factors::read(&self.guides[..(at + 1) * self.block_bytes], lane).scale;
        Guide { spread: f32::from_le_bytes(self.spreads[block as usize]), scale }
    }

    /// The rows of the first copies.
    #[inline]
    pub fn first_rows(&self) -> &'a [[u8; 4]] {
        &self.rows[..self.firsts()]
    }

    /// Starts loading the count of first copies.
    #[inline]
    pub fn prefetch_firsts(&self) {
        prefetch(self.firsts);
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

    fn encode_offset(&mut self, encoder: &mut Encoder, offset: &[f32]) {
        let (block, lane) = self.next_lane();
        encoder.encode_offset(offset, block, lane);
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
    let mut arranged: Vec<f32> = Vec::new();
    for first in [true, false] {
        firsts = rows.len() as u32;
        // Each member's row and any code that it has, and its offset from the centre.
        let (mut members, mut offsets) = (Vec::new(), Vec::new());
        for sheet in old {
            for (at, entry) in sheet.entries().enumerate() {
                if entry.first == first && keep(entry.row) {
                    let (block, lane) = (sheet.block(at / LANES).0, at % LANES);
                    members.push((entry.row, Some((block, lane))));
                    encoder.guess_offset(block, lane, &mut offsets);
                }
            }
        }
        for (entry, point) in fresh.clone().filter(|(entry, _)| entry.first == first) {
            members.push((entry.row, None));
            offsets.extend(encoder.offset(point));
        }
        for at in arrange::order(width, &offsets, rows.len()) {
            let ((row, code), offset) = (members[at], &offsets[at * width..][..width]);
            match code {
                Some((block, lane)) => blocks.copy(block, lane),
                None => blocks.encode_offset(encoder, offset),
            }
            rows.push(row);
            arranged.extend(offset);
        }
    }
    let mut blob = guides(width, &arranged, encoder);
    if !rows.is_empty() {
        blob.append(&mut blocks.bytes);
        blob.extend(rows.into_iter().chain([firsts]).flat_map(u32::to_le_bytes));
    }
    blob
}

/// The guides and spreads for blocks whose members have these `offsets`.
fn guides(width: usize, offsets: &[f32], encoder: &mut Encoder) -> Vec<u8> {
    let (mut guides, mut spreads) = (Blocks::new(width), Vec::new());
    if offsets.len() > UNGUIDED_BLOCKS * LANES * width {
        for members in offsets.chunks(LANES * width) {
            let mean = kmeans::mean(members.chunks(width));
            guides.encode_offset(encoder, &mean);
            spreads.push(spread(encoder.metric(), &mean, members.chunks(width)));
        }
        spreads.resize(spreads.len().next_multiple_of(LANES), 0.0);
    }
    guides.bytes.extend(spreads.into_iter().flat_map(f32::to_le_bytes));
    guides.bytes
}
