//! One index, as one search for words reads it.

use std::borrow::Cow;
use std::cell::Cell;
use std::collections::BTreeSet;

use cellsync_kernels::bitmaps::Adder;
use cellsync_kernels::{Isa, bitmaps};
use itertools::Itertools;

use super::query::{CodeRun, TextQuery, WordCounts};
use super::term::Term;
use super::top::{Top, sums_above};
use crate::Filter;
use crate::filter::Selection;
use crate::records::field_index::{Bitmap, Shard, no_rows};
use crate::records::word_index::{Lookup, Postings, Rows};
use crate::records::{Records, Row, is_set, set_bits};
use crate::search::Workers;

/// Looking up or weighing a term in a shard this many times is worth sharing among the cores.
const SHARED_TERMS: usize = 180;

/// An index, and its postings of the clues that have been looked up.
pub(super) struct Part<'a> {
    pub records: &'a Records,
    pub lookup: Lookup<'a>,
    /// The rows that pass the search's filter, if it has one.
    pub passing: Option<Selection>,
    /// The live rows of sound shards that have a clue which the postings don't show.
    rows_with_runs: BTreeSet<Row>,
}

impl<'a> Part<'a> {
    pub fn new(records: &'a Records, filter: Option<&Filter>) -> Part<'a> {
        Part {
            records,
            lookup: Lookup::new(records, records.shards()),
            passing: filter.map(|filter| filter.select(records)),
            rows_with_runs: BTreeSet::new(),
        }
    }

    /// Keeps only what it knows of damage.
    pub fn forget_clues(&mut self) {
        self.lookup.forget_postings();
        self.rows_with_runs.clear();
    }

    /// The live rows that the postings can't score.
    pub fn rows_to_read(&self) -> impl Iterator<Item = Row> {
        self.unindexed_rows().merge(self.rows_with_runs.iter().copied()).dedup()
    }

    /// The `allowed` rows that the postings of their shards can score.
    fn without_runs<'r>(&self, allowed: &'r [u64]) -> Cow<'r, [u64]> {
        let mut rest = Cow::Borrowed(allowed);
        for &row in self.rows_with_runs.iter().filter(|&&row| is_set(allowed, row)) {
            rest.to_mut()[row as usize / 64] ^= 1 << (row % 64);
        }
        rest
    }

    /// The live rows of sound shards that have all of a run's pieces, but no term for the run itself.
    /// It may stop once it has over `most`.
    pub fn rows_with_pieces(&self, query: &TextQuery, run: &CodeRun, most: usize) -> Vec<Row> {
        let pieces = BTreeSet::from_iter(run.pieces.iter().map(|piece| query.clue_of(piece)));
        let (mut found, scratch) = (Vec::new(), &mut *no_rows());
        for (shard, postings) in self.lookup.sound_shards() {
            let of = |clue: &usize| {
                let [start, end] =
                    [*clue, clue + 1].map(|at| postings.partition_point(|it| it.term < at));
                &postings[start..end]
            };
            if found.len() > most || pieces.iter().any(|piece| of(piece).is_empty()) {
                continue;
            }
            let mut rows = shard.bits_in(self.records.live_words()).to_vec();
            let forms = run.forms.iter().map(|form| (form, u64::MAX));
            for (clue, negation) in pieces.iter().map(|piece| (piece, 0)).chain(forms) {
                unite(of(clue), scratch);
                rows.iter_mut().zip(&*scratch).for_each(|(rows, own)| *rows &= own ^ negation);
            }
            found.extend(set_bits(rows.into_iter()).map(|row| shard.rows().start + row));
        }
        found
    }

    /// Reads those `rows`, and counts the ones that have the run with this clue.
    pub fn count_run(
        &mut self,
        (clue, run): (usize, &CodeRun),
        rows: Vec<Row>,
        counts: &mut WordCounts,
    ) {
        let Part { records, passing, rows_with_runs, .. } = self;
        records.visit(rows.into_iter(), |row, record| {
            if records.terms_of(row, record.payload).has_run(&run.pieces) {
                rows_with_runs.insert(row);
                counts.add(clue, 1);
                if passing.as_ref().is_none_or(|it| it.contains(row)) {
                    counts.found.insert(clue);
                }
            }
        });
    }

    /// The live rows whose payloads must be read.
    fn unindexed_rows(&self) -> impl Iterator<Item = Row> {
        let damaged = self.lookup.damaged_shards().flat_map(Shard::rows);
        damaged.filter(|&row| self.records.is_live(row)).chain(self.records.unindexed_rows())
    }

    /// Counts all of its records, and the clues in the payloads that must be read.
    pub fn count_records(&self, query: &TextQuery, counts: &mut WordCounts) {
        let records = counts.records + self.records.count();
        let rows = self.unindexed_rows();
        self.records.visit(rows, |row, record| {
            let passes = || self.passing.as_ref().is_none_or(|it| it.contains(row));
            counts.add_payload(query, self.records.terms_of(row, record.payload), passes);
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
            let (mut counts, scratch) = (WordCounts::default(), &mut *no_rows());
            for (shard, postings) in found.sound_shards() {
                let live = shard.bits_in(self.records.live_words());
                for (clue, postings) in by_clue(postings) {
                    let holders = count_live(postings, live, scratch);
                    let has_one = |passing: &Selection| {
                        count_live(postings, shard.bits_in(passing.bits()), scratch) > 0
                    };
                    counts.add(clue, holders);
                    if holders > 0
                        && !counts.found.contains(&clue)
                        && self.passing.as_ref().is_none_or(has_one)
                    {
                        counts.found.insert(clue);
                    }
                }
            }
            counts
        };
        let more = self.lookup.find_shared(&terms, |at| clues[at], workers, count);
        more.into_iter().for_each(|more| counts.merge(more));
    }

    /// The `wanted` best of the `allowed` rows in its sound shards, by the sums of their clues' `weights`.
    pub fn best_indexed(&self, weights: &[u32], allowed: &[u64], wanted: usize) -> Top {
        let allowed = &*self.without_runs(allowed);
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

    /// A bit for each of the `allowed` rows in its sound shards whose sum of `weights` is over `least`.
    pub fn indexed_above(&self, weights: &[u32], allowed: &[u64], least: u32) -> Vec<u64> {
        let (allowed, mut adder) = (self.without_runs(allowed), Adder::default());
        let (mut above, mut weighted) = (vec![0; allowed.len()], Vec::new());
        for (shard, postings) in self.lookup.sound_shards() {
            let Some(weighted) = weigh(postings, weights, least, &mut weighted) else { continue };
            let chunks = (0..).flat_map(|chunk| sums_above(&mut adder, least, weighted, chunk));
            let words = shard.bits_in(&allowed).iter().zip(chunks).map(|(a, b)| a & b);
            let own = above.iter_mut().skip(shard.rows().start as usize / 64);
            own.zip(words).for_each(|(own, word)| *own = word);
        }
        above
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
        if let Some(weighted) = weigh(postings, weights, top.threshold(), &mut weighted) {
            top.offer_shard(shard.rows().start, shard.bits_in(allowed), weighted);
        }
    }
    SPARE.set(weighted);
}

/// The weight and the rows of each of a shard's clues, unless all together weigh no more than `least`.
fn weigh<'s>(
    postings: &[Postings<'_>],
    weights: &[u32],
    least: u32,
    slots: &'s mut Vec<(u32, Bitmap)>,
) -> Option<&'s [(u32, Bitmap)]> {
    let clues = by_clue(postings).map(|(clue, postings)| (weights[clue], postings));
    let clues = Vec::from_iter(clues.filter(|&(weight, _)| weight > 0));
    if clues.iter().map(|(weight, _)| weight).sum::<u32>() <= least {
        return None;
    }
    slots.resize_with(slots.len().max(clues.len()), || (0, [0; _]));
    for (&(weight, postings), slot) in clues.iter().zip(&mut *slots) {
        slot.0 = weight;
        unite(postings, &mut slot.1);
    }
    Some(&slots[..clues.len()])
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
