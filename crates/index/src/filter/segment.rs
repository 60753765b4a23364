//! An inverted index of the payloads of consecutive rows, in one blob.
//!
//! After a header come the distinct terms, sorted, each with the end of its postings, and then the
//! postings. They are 16-bit rows, counted from the segment's first, or a bitmap if that is shorter.

use std::ops::{Range, RangeInclusive};

use bytemuck::{Pod, Zeroable};
use cellsync_codec::Record;

use super::term::Term;

/// The most rows that a segment spans.
pub(crate) const SEGMENT_ROWS: usize = 1 << 16;
/// Postings of exactly this length are a bitmap.
const BITMAP_LEN: usize = SEGMENT_ROWS / 16;
/// Bounds the heap, at 8 MB, for payloads with very many fields.
const MOST_POSTINGS: usize = 1 << 19;

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct Header {
    entries: u32,
    /// How many rows were live when it was written.
    records: u32,
}

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, packed)]
struct Entry {
    term: Term,
    postings_end: u32,
}

/// A segment in the making.
#[derive(Default)]
pub(crate) struct SegmentWriter {
    postings: Vec<(Term, u16)>,
    records: u32,
}

impl SegmentWriter {
    pub fn push(&mut self, row: u16, record: Record<'_>) {
        self.postings.extend(Term::all_of(record).map(|term| (term, row)));
        self.records += 1;
    }

    pub fn is_full(&self) -> bool {
        self.postings.len() >= MOST_POSTINGS
    }

    /// Its bytes, or `None` if no record had a term.
    pub fn finish(mut self) -> Option<Vec<u8>> {
        self.postings.sort_unstable();
        let (mut entries, mut postings) = (Vec::new(), Vec::<u16>::new());
        for group in self.postings.chunk_by(|a, b| a.0 == b.0) {
            let rows = group.iter().map(|&(_, row)| row);
            if group.len() < BITMAP_LEN {
                postings.extend(rows);
            } else {
                let mut bitmap = [0; BITMAP_LEN];
                rows.for_each(|row| bitmap[usize::from(row / 16)] |= 1 << (row % 16));
                postings.extend(bitmap);
            }
            entries.push(Entry { term: group[0].0, postings_end: postings.len() as u32 });
        }
        let header = Header { entries: entries.len() as u32, records: self.records };
        let (entries, postings) = (bytemuck::cast_slice(&entries), bytemuck::cast_slice(&postings));
        (header.entries > 0).then(|| [bytemuck::bytes_of(&header), entries, postings].concat())
    }
}

/// A view of a segment's bytes, which may hold flipped bits.
#[derive(Default)]
pub(crate) struct Segment<'a> {
    pub records: usize,
    entries: &'a [Entry],
    postings: &'a [u16],
}

impl<'a> Segment<'a> {
    /// Bytes that make no sense give an empty one.
    pub fn new(bytes: &'a [u8]) -> Segment<'a> {
        let parse = || {
            let (header, rest) = bytes.split_at_checked(size_of::<Header>())?;
            let Header { entries, records } = bytemuck::pod_read_unaligned(header);
            let (entries, postings) =
                rest.split_at_checked(entries as usize * size_of::<Entry>())?;
            let (entries, postings) =
                (bytemuck::cast_slice(entries), bytemuck::try_cast_slice(postings));
            Some(Segment { records: records as usize, entries, postings: postings.ok()? })
        };
        parse().unwrap_or_default()
    }

    /// Sets the bit of each row that has a term in one of `ranges`, which are sorted.
    pub(super) fn mark(&self, ranges: &[RangeInclusive<Term>], bits: &mut [u16; BITMAP_LEN]) {
        let mut end = 0;
        for range in ranges {
            let start = self.seek(end, |term| term < *range.start());
            end = self.seek(start, |term| term <= *range.end());
            self.mark_entries(start..end, bits);
        }
    }

    /// The first entry from `start` on whose term is not `before`. It is quick if that is near.
    fn seek(&self, mut start: usize, before: impl Fn(Term) -> bool) -> usize {
        let mut stride = 1;
        while self.entries.get(start + stride).is_some_and(|entry| before(entry.term)) {
            (start, stride) = (start + stride, 8 * stride);
        }
        let window = &self.entries[start..self.entries.len().min(start + stride)];
        start + window.partition_point(|entry| before(entry.term))
    }

    /// Neighbouring entries' postings are taken as one list, halved until it can hold no bitmap.
    fn mark_entries(&self, entries: Range<usize>, bits: &mut [u16; BITMAP_LEN]) {
        let start_of =
            |at: usize| at.checked_sub(1).map_or(0, |at| self.entries[at].postings_end as usize);
        let postings = self.postings.get(start_of(entries.start)..start_of(entries.end));
        match postings.unwrap_or_default() {
            rows if rows.len() < BITMAP_LEN => {
                rows.iter().for_each(|row| bits[usize::from(row / 16)] |= 1 << (row % 16));
            }
            bitmap if entries.len() == 1 => {
                bits.iter_mut().zip(bitmap).for_each(|(bits, more)| *bits |= more);
            }
            _ => {
                let middle = entries.start.midpoint(entries.end);
                self.mark_entries(entries.start..middle, bits);
                self.mark_entries(middle..entries.end, bits);
            }
        }
    }
}
