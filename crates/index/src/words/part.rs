//! One index, as one search for words reads it.

use std::cell::Cell;

use cellsync_kernels::{Isa, bitmaps};

use super::query::{TextQuery, WordCounts};
use super::term::Term;
use super::top::Top;
use crate::records::field_index::{Bitmap, Shard};
use crate::records::word_index::{Lookup, Postings, Rows};
use crate::records::{Records, Row, is_set};
use crate::search::Workers;

/// Looking up or weighing a term in a shard this many times is worth sharing among the cores.
const SHARED_TERMS: usize = 180;

/// An index, and its postings of the clues that have been looked up.
pub(super) struct Part<'a> {
    pub records: &'a Records,
    pub lookup: Lookup<'a>,
}

impl<'a> Part<'a> {
    pub fn new(records: &'a Records) -> Part<'a> {
        Part { records, lookup: Lookup::new(records, records.shards()) }
    }

    /// The live rows whose payloads must be read.
    pub fn unindexed_rows(&self) -> impl Iterator<Item = Row> {
        let damaged = self.lookup.damaged_shards().flat_map(Shard::rows);
        damaged.filter(|&row| self.records.is_live(row)).chain(self.records.unindexed_rows())
    }

    /// Counts all of its records, and the clues in the payloads that must be read.
    pub fn count_records(&self, query: &TextQuery, counts: &mut WordCounts) {
        let records = counts.records + self.records.count();
        let rows = self.unindexed_rows();
        self.records.visit(rows, |row, record| {
            counts.add_payload(query, self.records.terms_of(row, record.payload))
        });
        counts.records = records;
    }

    /// Looks up rising terms, each for a clue that is new, and counts the live rows that have them.
    pub fn count_clues(
        &mut self,
        terms: &[(Term, usize)],
        counts: &mut WordCounts,
        workers: &mut Workers,
    ) {
        let (terms, clues): (Vec<_>, Vec<_>) = terms.iter().copied().unzip();
        match terms.len() * self.lookup.sound_shards().count() {
            0 => return,
            SHARED_TERMS.. => workers.share(),
            _ => {}
        }
        let count = |found: &Lookup<'_>| {
            let (mut counts, scratch) = (WordCounts::default(), &mut [0; _]);
            for (shard, postings) in found.sound_shards() {
                let live = shard.bits_in(self.records.live_words());
                for (clue, postings) in by_clue(postings) {
                    counts.add(clue, count_live(postings, live, scratch));
                }
            }
            counts
        };
        let more = self.lookup.find_shared(&terms, |at| clues[at], workers, count);
        more.into_iter().for_each(|more| counts.merge(more));
    }

    /// The `wanted` best of the `allowed` rows in its sound shards, by the sums of their clues' `weights`.
    pub fn best_indexed(&self, weights: &[u32], allowed: &[u64], wanted: usize) -> Top {
        let (shards, mut workers) =
            (Vec::from_iter(self.lookup.sound_shards()), Workers::default());
        if shards.iter().map(|(_, postings)| postings.len()).sum::<usize>() >= SHARED_TERMS {
            workers.share();
        }
        let tops = workers.map_chunks(&shards, |shards| {
            let mut top = Top::new(wanted);
            offer_shards(shards, weights, allowed, &mut top);
            Vec::from_iter(top.into_rows())
        });
        let mut top = Top::new(wanted);
        tops.into_iter().flatten().for_each(|(row, sum)| top.offer(row, sum));
        top
    }
}

/// How many `live` rows have any of some `postings`.
fn count_live(postings: &[Postings<'_>], live: &[u64], scratch: &mut Bitmap) -> usize {
    if let [Postings { rows: rows @ (Rows::Plain(_) | Rows::Split { .. }), .. }] = postings {
        let mut count = 0;
        rows.for_each(|row| count += usize::from(is_set(live, row.into())));
        return count;
    }
    unite(postings, scratch);
    bitmaps::count_common(Isa::best(), scratch, live)
}

fn offer_shards(
    shards: &[(&Shard, &[Postings<'_>])],
    weights: &[u32],
    allowed: &[u64],
    top: &mut Top,
) {
    thread_local!(static SPARE: Cell<Vec<(u32, Bitmap)>> = Cell::default());
    let mut weighted = SPARE.take();
    for (shard, postings) in shards {
        let clues = by_clue(postings).map(|(clue, postings)| (weights[clue], postings));
        let clues = Vec::from_iter(clues.filter(|&(weight, _)| weight > 0));
        if clues.iter().map(|(weight, _)| weight).sum::<u32>() <= top.threshold() {
            continue;
        }
        weighted.resize_with(weighted.len().max(clues.len()), || (0, [0; _]));
        for (&(weight, postings), slot) in clues.iter().zip(&mut weighted) {
            slot.0 = weight;
            unite(postings, &mut slot.1);
        }
        top.offer_shard(shard.rows().start, shard.bits_in(allowed), &weighted[..clues.len()]);
    }
    SPARE.set(weighted);
}

fn by_clue<'p, 'a>(
    postings: &'p [Postings<'a>],
) -> impl Iterator<Item = (usize, &'p [Postings<'a>])> {
    postings.chunk_by(|a, b| a.term == b.term).map(|postings| (postings[0].term, postings))
}

fn unite(postings: &[Postings<'_>], rows: &mut Bitmap) {
    rows.fill(0);
    postings.iter().for_each(|one| one.rows.mark(rows));
}
