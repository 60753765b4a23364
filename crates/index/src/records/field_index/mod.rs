//! The *field index*: an inverted index of the fields of payloads, for filters.
//!
//! It is cut into *shards* of consecutive rows, each one blob. A shard is never edited or merged:
//! it is made again from the records. Rows that no shard covers are filtered by their payloads.
//! Those are the last few, which wait until there are enough, and any whose shard can't be read,
//! as an earlier release's can't, until upkeep has indexed them again.

mod checks;
mod dictionary;
mod fresh;
mod payload;
mod places;
mod postings;
mod rare_paths;
mod rows_by_key;
mod shard;
mod time;
mod value;

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;

use super::{Records, Row, kind};
use crate::Result;
use crate::blob_store::{Blob, BlobId, BlobStore};
use crate::words::{PayloadTerms, TermCache};
use checks::ShardChecks;
pub(crate) use dictionary::{Dictionary, push_varint, take_varint};
pub(super) use fresh::FreshTexts;
pub(crate) use payload::Payload;
pub(crate) use places::{Circle, Places};
pub(crate) use postings::{Bitmap, Matches, no_rows, set};
pub(super) use rows_by_key::RowsByKey;
use shard::ShardWriter;
pub(crate) use shard::{SHARD_ROWS, Shard};
pub(crate) use time::{Clock, DATE_BYTES, NO_TIME, Time, Zone};
pub(crate) use value::{Kind, Place, Value, json_of_key, with_value};

/// Shards start and end on words of the liveness bitmap.
const WORD_ROWS: Row = 64;

#[derive(Clone, Debug, Default)]
pub(super) struct FieldIndex {
    /// In order. Each one's first row is also its blob's number.
    shards: Vec<Shard>,
    /// By its first row. Every commit that has the shard shares them.
    checks: BTreeMap<Row, Arc<ShardChecks>>,
    /// Each one's [word index](super::word_index), by its first row.
    words: BTreeMap<Row, Bytes>,
    /// The rows from here on are not indexed.
    pub end: Row,
    /// For each of the rows from `end` on.
    waiting_terms: Arc<[TermCache]>,
}

impl FieldIndex {
    pub fn load(store: &BlobStore, end: Row) -> FieldIndex {
        let words = store.blobs(kind::WORDS).map(|(first, blob)| (first, blob.unchecked().clone()));
        let mut index = FieldIndex { words: words.collect(), ..FieldIndex::default() };
        index.set_end(end);
        store.blobs(kind::SHARD).for_each(|(first, blob)| index.moved(first, blob));
        index
    }

    fn set_end(&mut self, end: Row) {
        self.end = end;
        self.waiting_terms = (0..WORD_ROWS).map(|_| TermCache::default()).collect();
    }

    pub fn moved(&mut self, first: Row, blob: Blob) {
        let shard = Shard::new(first, blob.unchecked().clone());
        self.checks.insert(first, Arc::new(ShardChecks::new(blob)));
        match self.shards.binary_search_by_key(&first, |shard| shard.rows().start) {
            Ok(position) => self.shards[position] = shard,
            Err(position) => self.shards.insert(position, shard),
        }
    }

    pub fn words_moved(&mut self, first: Row, bytes: Bytes) {
        self.words.insert(first, bytes);
    }

    fn readable(&self) -> impl Iterator<Item = &Shard> + Clone {
        self.shards.iter().filter(|shard| !shard.rows().is_empty())
    }

    /// The stretches of rows before `end` that no shard covers.
    fn gaps(&self, end: Row) -> impl Iterator<Item = Range<Row>> {
        let starts = [0].into_iter().chain(self.readable().map(|shard| shard.rows().end));
        let ends = self.readable().map(|shard| shard.rows().start).chain([end]);
        starts.zip(ends).map(|(start, end)| start..end).filter(|gap| !gap.is_empty())
    }
}

impl Records {
    /// The field index's shards, in order.
    pub fn shards(&self) -> impl Iterator<Item = &Shard> {
        let is_needed = |shard: &&Shard| !self.is_narrowed || self.count_among(shard.rows()) > 0;
        self.field_index.readable().filter(is_needed)
    }

    /// Whether a search may go by these `fields` of a shard. If not, the damage is noted.
    pub fn is_shard_intact(&self, shard: &Shard, fields: &[&str]) -> bool {
        let checks = &self.field_index.checks[&shard.rows().start];
        let is_intact = checks.pass(shard, fields, self.trust());
        if !is_intact {
            self.note_damage();
        }
        is_intact
    }

    /// A long shard that [`Records::is_shard_intact`] would have to read.
    pub fn unchecked_shard(&self) -> Option<&Shard> {
        self.shards().find(|it| self.field_index.checks[&it.rows().start].is_due(self.trust()))
    }

    /// The unchecked bytes of a shard's word index.
    pub(super) fn word_index_of(&self, shard: &Shard) -> &[u8] {
        self.field_index.words.get(&shard.rows().start).map_or(&[], |bytes| bytes)
    }

    /// The terms of a row that has this payload.
    pub fn terms_of<'a>(&'a self, row: Row, payload: &'a str) -> PayloadTerms<'a> {
        let FieldIndex { end, waiting_terms, .. } = &self.field_index;
        let cache = row.checked_sub(*end).and_then(|at| waiting_terms.get(at as usize));
        PayloadTerms { payload, cache }
    }

    /// The live rows that no shard covers, in order.
    pub fn unindexed_rows(&self) -> impl Iterator<Item = Row> {
        self.field_index.gaps(self.end()).flat_map(|gap| self.live_among(gap))
    }

    /// Indexes the new rows, together with the last shards that are not much longer.
    pub(super) fn index_new_rows(
        &mut self,
        fresh: &mut FreshTexts,
        store: &mut BlobStore,
    ) -> Result<()> {
        let (mut start, end) = (self.field_index.end, self.end() / WORD_ROWS * WORD_ROWS);
        for shard in self.field_index.shards.iter().rev().take_while(|shard| !shard.is_full()) {
            let rows = shard.rows();
            let fits = (end - rows.start) as usize <= SHARD_ROWS;
            if rows.end == start && start - rows.start <= 2 * (end - start) && fits {
                start = rows.start;
            }
        }
        self.field_index.set_end(end);
        let outcome = self.index_with(start..end, fresh, store);
        fresh.clear();
        outcome
    }

    /// A shard's worth of rows to index again: ones that have no shard, or ones whose shard has
    /// lost a quarter of its records, or lacks some, as release 0.3.0 left it after a read error.
    pub(super) fn stale_shard(&self) -> Option<Range<Row>> {
        let is_stale = |shard: &&Shard| {
            !(shard.records() * 3 / 4..=shard.records()).contains(&self.count_among(shard.rows()))
        };
        let gap = self.field_index.gaps(self.field_index.end).next().map(first_shard_of);
        gap.or_else(|| self.shards().find(is_stale).map(Shard::rows))
    }

    pub(super) fn index_damaged_shards(&mut self, store: &mut BlobStore) -> Result<()> {
        let firsts: Vec<_> =
            self.field_index.shards.iter().map(|shard| shard.rows().start).collect();
        let nexts = firsts.iter().copied().skip(1).chain([self.field_index.end]);
        for (&first, next) in firsts.iter().zip(nexts) {
            if blobs_of(first).into_iter().any(|id| store.is_damaged(id)) {
                self.index(first..next, store)?;
            }
        }
        Ok(())
    }

    /// Replaces the shards that start in `rows`.
    pub(super) fn index(&mut self, rows: Range<Row>, store: &mut BlobStore) -> Result<()> {
        self.index_with(rows, &FreshTexts::default(), store)
    }

    fn index_with(
        &mut self,
        mut rows: Range<Row>,
        fresh: &FreshTexts,
        store: &mut BlobStore,
    ) -> Result<()> {
        let is_replaced = |shard: &mut Shard| rows.contains(&shard.rows().start);
        for shard in self.field_index.shards.extract_if(.., is_replaced) {
            let first = shard.rows().start;
            blobs_of(first).into_iter().for_each(|id| store.remove(id));
            self.field_index.checks.remove(&first);
            self.field_index.words.remove(&first);
        }
        while !rows.is_empty() {
            let Range { start: first, end } = first_shard_of(rows.clone());
            let mut shard = ShardWriter::default();
            while rows.start < end && !shard.is_full() {
                let word = rows.start..rows.start + WORD_ROWS;
                let mut push = |row: Row, texts: [&str; 2]| shard.push((row - first) as u16, texts);
                if fresh.has_all(&word) {
                    self.live_among(word).for_each(|row| push(row, fresh.get(row)));
                } else {
                    self.visit(self.live_among(word), |row, it| push(row, [it.id, it.payload]));
                }
                rows.start += WORD_ROWS;
            }
            let ([id, words_id], (fields, words)) =
                (blobs_of(first), shard.finish(rows.start - first));
            self.field_index.moved(first, store.put_blob(id, &fields)?);
            self.field_index.words_moved(first, store.put(words_id, &words)?);
        }
        Ok(())
    }
}

/// The blobs of the shard that starts at `first`: its columns, and its word index.
fn blobs_of(first: Row) -> [BlobId; 2] {
    [kind::SHARD, kind::WORDS].map(|kind| BlobId { kind, number: first })
}

fn first_shard_of(rows: Range<Row>) -> Range<Row> {
    rows.start..rows.end.min(rows.start.saturating_add(SHARD_ROWS as Row))
}
