//! The rows of a column, listed in the order of their values, so that the rows with a range of
//! values are a range of *positions* in the list.
//!
//! The list is cut into *chunks*, and a long chunk also has its rows as a bitmap. So marking a wide
//! range takes a few bitmaps, and single rows only at its two ends. A frequent value is a chunk of
//! its own, with a bitmap and a single position.

use std::ops::Range;

use bytemuck::{Pod, Zeroable};
use cellsync_host::fetch;

use super::shard::{SHARD_ROWS, section, values};

/// A bit for each row of a shard.
pub(crate) type Bitmap = [u64; SHARD_ROWS / 64];

/// A chunk has up to this many postings for each word of a bitmap, which adds a byte to each.
const CHUNK_POSTINGS_PER_WORD: usize = 8;
/// From this many on, a bitmap is no longer than the postings.
const BITMAP_POSTINGS_PER_WORD: usize = 4;
/// A small shard's thresholds are as if it had this many words, or it would be all chunks.
const LEAST_WORDS: usize = 32;

/// An empty bitmap, on the heap. A search runs on its caller's stack, which a few of them would fill.
pub(crate) fn no_rows() -> Box<Bitmap> {
    vec![0; SHARD_ROWS / 64].try_into().expect("it has that length")
}

/// The rows of a shard that pass a test.
pub(crate) struct Matches {
    pub sure: Box<Bitmap>,
    /// The index is too coarse to decide these few, so their payloads must.
    pub unsure: Vec<u16>,
}

impl Matches {
    /// Leaves a row to its payload, if it was sure.
    pub fn doubt(&mut self, row: u16) {
        if crate::records::is_set(&*self.sure, row.into()) {
            self.sure[usize::from(row / 64)] ^= 1 << (row % 64);
            self.unsure.push(row);
        }
    }
}

impl Default for Matches {
    fn default() -> Matches {
        Matches { sure: no_rows(), unsure: Vec::new() }
    }
}

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, packed)]
struct Chunk {
    /// The position after its last.
    end: u32,
    /// Its bitmap's first word, and its length in words, which is 0 if it has none.
    bitmap_start: u32,
    bitmap_words: u16,
    /// 1 if no row is in it twice, as one that holds a list may be.
    is_distinct: u16,
}

/// A view of stored bytes, which may hold flipped bits.
pub(super) struct Postings<'a> {
    rows: &'a [[u8; 2]],
    bitmaps: &'a [[u8; 8]],
    chunks: &'a [Chunk],
}

impl<'a> Postings<'a> {
    pub fn new([rows, bitmaps, chunks]: [&'a [u8]; 3]) -> Postings<'a> {
        Postings { rows: values(rows), bitmaps: values(bitmaps), chunks: values(chunks) }
    }

    pub fn len(&self) -> usize {
        self.rows.len()
    }

    /// The rows at some positions, none of which is a frequent value's.
    pub fn rows(&self, positions: Range<usize>) -> impl Iterator<Item = u16> + Clone + use<'a> {
        self.stored(positions).iter().copied().map(u16::from_le_bytes)
    }

    pub fn stored(&self, positions: Range<usize>) -> &'a [[u8; 2]] {
        self.rows.get(positions).unwrap_or_default()
    }

    fn bitmap(&self, chunk: &Chunk) -> &'a [[u8; 8]] {
        let start = chunk.bitmap_start as usize;
        self.bitmaps.get(start..start + usize::from(chunk.bitmap_words)).unwrap_or_default()
    }

    /// The position of each frequent value, rising, and how many `selected` rows have that value.
    pub fn count_frequent(&self, selected: &Bitmap) -> impl Iterator<Item = (usize, u64)> {
        let starts = [0].into_iter().chain(self.chunks.iter().map(|chunk| chunk.end as usize));
        let is_frequent = |&(start, chunk): &(usize, &Chunk)| {
            chunk.end as usize == start + 1 && chunk.bitmap_words > 0
        };
        starts.zip(self.chunks).filter(is_frequent).map(move |(position, chunk)| {
            let words = self.bitmap(chunk).iter().zip(selected);
            let both = words.map(|(&word, selected)| u64::from_le_bytes(word) & selected);
            (position, both.map(|word| u64::from(word.count_ones())).sum())
        })
    }

    /// Starts reading from the disk what [`Postings::list_bytes`] reads.
    pub fn fetch_chunks(&self) {
        fetch(bytemuck::cast_slice(self.chunks));
    }

    /// Appends the bytes that marking about these `positions` will read.
    pub fn list_bytes(&self, positions: Range<usize>, wanted: &mut Vec<&'a [u8]>) {
        let mut start = 0;
        for chunk in self.chunks {
            let end = chunk.end as usize;
            let inside = positions.start.max(start)..positions.end.min(end);
            let (is_most, is_all) = (2 * inside.len() > (start..end).len(), inside == (start..end));
            if is_most {
                wanted.push(self.bitmap(chunk).as_flattened());
            }
            if !is_all || chunk.bitmap_words == 0 {
                wanted.push(self.stored(if is_most { start..end } else { inside }).as_flattened());
            }
            start = end;
        }
    }

    /// Sets the bits of the rows at `ranges` of positions, which rise and don't overlap.
    pub fn mark(&self, mut ranges: &[Range<usize>], bits: &mut Bitmap) {
        let mut start = 0;
        for chunk in self.chunks {
            let end = chunk.end as usize;
            let inside = ranges.iter().take_while(|range| range.start < end);
            let inside = inside.map(|range| range.start.max(start)..range.end.min(end));
            self.mark_in(chunk, start..end, inside, bits);
            ranges = &ranges[ranges.partition_point(|range| range.end <= end)..];
            start = end;
        }
    }

    fn mark_in(
        &self,
        chunk: &Chunk,
        whole: Range<usize>,
        ranges: impl Iterator<Item = Range<usize>> + Clone,
        bits: &mut Bitmap,
    ) {
        let wanted: usize = ranges.clone().map(|range| range.len()).sum();
        let unwanted = whole.len().saturating_sub(wanted);
        let bitmap = self.bitmap(chunk).iter().copied().map(u64::from_le_bytes);
        let words = bitmap.len();
        if words > 0 && unwanted == 0 {
            bits.iter_mut().zip(bitmap).for_each(|(word, more)| *word |= more);
        } else if words > 0 && chunk.is_distinct == 1 && unwanted + words < wanted {
            let (mut left_out, mut next) = (no_rows(), whole.start);
            for range in ranges.chain(std::iter::once(whole.end..whole.end)) {
                self.rows(next..range.start).for_each(|row| set(&mut left_out, row));
                next = range.end;
            }
            let rest = bitmap.zip(&*left_out).map(|(word, left_out)| word & !left_out);
            bits.iter_mut().zip(rest).for_each(|(word, more)| *word |= more);
        } else {
            ranges.for_each(|range| self.rows(range).for_each(|row| set(bits, row)));
        }
    }
}

#[inline]
pub(crate) fn set(bits: &mut Bitmap, row: u16) {
    bits[usize::from(row / 64)] |= 1 << (row % 64);
}

/// Postings in the making.
pub(super) struct PostingsWriter {
    words: usize,
    chunks: Vec<Chunk>,
    bitmaps: Vec<u64>,
    rows: Vec<u16>,
}

impl PostingsWriter {
    pub fn new(shard_rows: usize) -> PostingsWriter {
        let (chunks, bitmaps, rows) = Default::default();
        PostingsWriter { words: shard_rows / 64, chunks, bitmaps, rows }
    }

    pub fn len(&self) -> usize {
        self.rows.len()
    }

    pub fn is_frequent(&self, rows: usize) -> bool {
        rows >= BITMAP_POSTINGS_PER_WORD * self.words.max(LEAST_WORDS)
    }

    /// Gives a row the next position.
    pub fn push(&mut self, row: u16) {
        self.rows.push(row);
        if self.open_chunk().len() >= CHUNK_POSTINGS_PER_WORD * self.words.max(LEAST_WORDS) {
            self.close_chunk();
        }
    }

    /// Gives all the rows of a frequent value the next position.
    pub fn push_frequent(&mut self, rows: &[u16]) {
        self.close_chunk();
        self.rows.push(rows[0]);
        self.add_chunk(rows);
    }

    fn open_chunk(&self) -> Range<usize> {
        self.chunks.last().map_or(0, |chunk| chunk.end as usize)..self.rows.len()
    }

    fn close_chunk(&mut self) {
        let rows = self.rows[self.open_chunk()].to_vec();
        if !rows.is_empty() {
            self.add_chunk(&rows);
        }
    }

    fn add_chunk(&mut self, rows: &[u16]) {
        let mut bitmap: Bitmap = [0; _];
        rows.iter().for_each(|&row| set(&mut bitmap, row));
        let words = if self.is_frequent(rows.len()) { self.words } else { 0 };
        self.chunks.push(Chunk {
            end: self.rows.len() as u32,
            bitmap_start: self.bitmaps.len() as u32,
            bitmap_words: words as u16,
            is_distinct: (crate::records::count_set(&bitmap[..words]) == rows.len()).into(),
        });
        self.bitmaps.extend(&bitmap[..words]);
    }

    pub fn finish(mut self) -> [Vec<u8>; 3] {
        self.close_chunk();
        [section(&self.rows), section(&self.bitmaps), section(&self.chunks)]
    }
}
