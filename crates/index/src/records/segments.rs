//! Keeps the payloads' inverted index in the blob store, a segment for each stretch of rows.
//!
//! A segment is never edited or merged: it is made again from the pages. Rows with nothing to
//! filter on have none, and the last few rows wait until there are enough.

use std::ops::Range;

use bytes::Bytes;

use super::{Records, Row, kind};
use crate::Result;
use crate::blob_store::{BlobId, BlobStore};
pub(super) use crate::filter::SEGMENT_ROWS;
use crate::filter::{Segment, SegmentWriter};

/// Segments start and end on words of the liveness bitmap.
const WORD_ROWS: Row = 64;

#[derive(Clone, Debug, Default)]
pub(super) struct Segments {
    /// Each with its first row, which is also its blob's number. It reaches to the next.
    list: Vec<(Row, Bytes)>,
    /// The rows from here on are not indexed.
    pub end: Row,
}

impl Segments {
    pub fn load(store: &BlobStore, end: Row) -> Segments {
        Segments { list: store.list(kind::SEGMENT), end }
    }

    pub fn moved(&mut self, first: Row, bytes: Bytes) {
        match self.list.binary_search_by_key(&first, |&(row, _)| row) {
            Ok(position) => self.list[position].1 = bytes,
            Err(position) => self.list.insert(position, (first, bytes)),
        }
    }

    /// Each segment, with all the rows up to the next one.
    fn iter(&self) -> impl Iterator<Item = (Range<Row>, Segment<'_>)> {
        let ends = self.list.iter().skip(1).map(|&(first, _)| first).chain([self.end]);
        self.list.iter().zip(ends).map(|((first, bytes), end)| (*first..end, Segment::new(bytes)))
    }
}

impl Records {
    /// Segments that together cover the indexed rows, and the rows that are not indexed.
    pub fn segments(&self) -> (impl Iterator<Item = (Range<Row>, Segment<'_>)>, Range<Row>) {
        let Segments { list, end } = &self.segments;
        let before_first = (0..list.first().map_or(*end, |&(first, _)| first), Segment::default());
        (std::iter::once(before_first).chain(self.segments.iter()), *end..self.end())
    }

    /// Indexes the new rows, together with the last segments that are not much longer.
    pub(super) fn index_new_rows(&mut self, store: &mut BlobStore) -> Result<()> {
        let (mut start, end) = (self.segments.end, self.end() / WORD_ROWS * WORD_ROWS);
        for &(first, _) in self.segments.list.iter().rev() {
            if start - first <= 2 * (end - start) && (end - first) as usize <= SEGMENT_ROWS {
                start = first;
            }
        }
        self.segments.end = end;
        self.index(start..end, store)
    }

    /// The rows of a segment that has lost a quarter of its records.
    pub(super) fn stale_segment(&self) -> Option<Range<Row>> {
        let is_stale = |(rows, segment): &(Range<Row>, Segment<'_>)| {
            self.count_among(spanned(rows)) < segment.records * 3 / 4
        };
        self.segments.iter().find(is_stale).map(|(rows, _)| spanned(&rows))
    }

    pub(super) fn index_damaged_segments(&mut self, store: &mut BlobStore) -> Result<()> {
        let all: Vec<_> = self.segments.iter().map(|(rows, _)| spanned(&rows)).collect();
        for rows in all {
            if store.is_damaged(BlobId { kind: kind::SEGMENT, number: rows.start }) {
                self.index(rows, store)?;
            }
        }
        Ok(())
    }

    /// Replaces the segments that start in `rows`.
    pub(super) fn index(&mut self, rows: Range<Row>, store: &mut BlobStore) -> Result<()> {
        for (number, _) in self.segments.list.extract_if(.., |(first, _)| rows.contains(first)) {
            store.remove(BlobId { kind: kind::SEGMENT, number });
        }
        let mut next = rows.start;
        while next < rows.end {
            let (first, end) = (next, spanned(&(next..rows.end)).end);
            let mut segment = SegmentWriter::default();
            while next < end && !segment.is_full() {
                let live = self.live_among(next..next + WORD_ROWS);
                self.visit(live, |row, record| segment.push((row - first) as u16, record));
                next += WORD_ROWS;
            }
            if let Some(bytes) = segment.finish() {
                let id = BlobId { kind: kind::SEGMENT, number: first };
                self.segments.moved(first, store.put(id, &bytes)?);
            }
        }
        Ok(())
    }
}

/// The part of `rows` that a segment at their start can speak for.
fn spanned(rows: &Range<Row>) -> Range<Row> {
    rows.start..rows.end.min(rows.start.saturating_add(SEGMENT_ROWS as Row))
}
