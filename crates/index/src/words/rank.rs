//! Ranks the records of several indexes by a query's words.
//!
//! A word's weight comes from how many live records have it, in all of those indexes together. So
//! a score depends on the records alone, and not on where or how they are stored.

use std::cmp::Reverse;

use super::query::{Role, TextQuery, WordCounts};
use super::term::{BREVITY_BITS, Term};
use super::top::Top;
use crate::Snapshot;
use crate::filter::Selection;
use crate::records::field_index::{Bitmap, Shard};
use crate::records::word_index::{Lookup, Postings};
use crate::records::{Records, Row};

/// A weight counts in these parts of a nat.
const WEIGHT_PER_NAT: f64 = 4.0;
/// Of a longer query's clues, the commonest are left out.
const MOST_CLUES: usize = 32;

/// A code is rare if at most this many records have it, or one in that many.
const RARE_RECORDS: usize = 64;
const RARE_ONE_IN: usize = 2000;
/// A typo's corrections are many codes, which together may be this many times as common.
const CORRECTIONS_PER_TYPO: usize = 16;

/// What a rare code adds to a score, in which all words together are worth less than 1.
const CODE_BONUS: u32 = 16;
const TYPO_BONUS: u32 = 4;
const INNER_CODE_BONUS: u32 = 1;

/// How well a record's strings match a query. Higher is better.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct WordScore(u32);

impl WordScore {
    /// Whether the record has any word that counts.
    pub fn is_match(self) -> bool {
        self.0 >> BREVITY_BITS > 0
    }
}

/// A query whose words have been weighed.
pub struct Ranker<'a> {
    query: &'a TextQuery,
    parts: Vec<Part<'a>>,
    /// What each clue adds to a [`WordScore`], and after those each bit of brevity.
    weights: Vec<u32>,
    /// A bonus of 1, in a [`WordScore`].
    unit: u32,
    /// What having all the words is worth, where being the nearest to the vector is worth 1.
    worth: f32,
}

impl<'a> Ranker<'a> {
    /// Weighs the words among the records of `parts` and the `unindexed` ones.
    pub fn new(query: &'a TextQuery, parts: &[&'a Snapshot], unindexed: WordCounts) -> Ranker<'a> {
        let mut parts = Vec::from_iter(parts.iter().map(|part| Part::new(&part.records, query)));
        let mut counts = unindexed;
        for (clue, suspect) in (query.terms.len()..).zip(&query.suspects) {
            let mut exact = suspect.exact.iter().map(|term| query.clue_of(term));
            if !exact.any(|it| counts.holders(it) > 0 || parts.iter().any(|part| part.has(it))) {
                parts.iter_mut().for_each(|part| part.lookup.find(suspect.corrections(), |_| clue));
            }
        }
        parts.iter().for_each(|part| part.count(query, &mut counts));

        let mut clues = Vec::from_iter((0..query.clues()).filter_map(|clue| {
            Some((Reverse(bonus(query, &counts, clue)?), counts.holders(clue), clue))
        }));
        clues.sort_unstable();
        clues.truncate(MOST_CLUES);
        let weight = |holders| weight(holders, counts.records) << BREVITY_BITS;
        let all_holders = clues.iter().map(|&(_, holders, _)| holders);
        let unit = all_holders.clone().map(weight).sum::<u32>() + (1 << BREVITY_BITS);
        let mut weights = vec![0; query.clues()];
        for &(Reverse(bonus), holders, clue) in &clues {
            weights[clue] = bonus * unit + weight(holders);
        }
        weights.extend((0..BREVITY_BITS).map(|bit| 1 << bit));
        // Words that few records have outweigh the vector. Ones that hundreds share must not drown it.
        let worth = 0.6 + 6.0 / (10 + all_holders.min().unwrap_or(0)) as f32;
        Ranker { query, parts, weights, unit, worth }
    }

    /// A record's score, from its payload.
    pub fn score(&self, payload: &str) -> WordScore {
        let (clues, brevity) = self.query.read(payload);
        let sum: u32 = clues.into_iter().map(|clue| self.weights[clue]).sum();
        WordScore(if sum == 0 { 0 } else { sum + brevity })
    }

    /// A hit's score. `nearness` is from a [`crate::DistanceScale`], if the search has a vector.
    /// The whole number is the bonus for rare codes, and the fraction is for all else.
    pub fn relevance(&self, WordScore(score): WordScore, nearness: Option<f32>) -> f32 {
        let Some(nearness) = nearness else { return score as f32 / self.unit as f32 };
        // The vector breaks ties, in place of brevity.
        let [held, all] = [score % self.unit, self.unit - 1].map(|sum| sum >> BREVITY_BITS);
        let words = self.worth * held as f32 / all.max(1) as f32;
        (score / self.unit) as f32 + (words + nearness) / 2.25
    }

    /// The `wanted` best matches among a part's records that pass `filter`, the best first.
    pub fn best_records(
        &self,
        part: usize,
        filter: Option<&crate::Filter>,
        wanted: usize,
    ) -> Vec<(crate::StoredRecord<'a>, WordScore)> {
        let records = self.parts[part].records;
        let best = self.best(part, filter.map(|filter| filter.select(records)).as_ref(), wanted);
        best.into_iter().filter_map(|(row, score)| Some((records.checked(row)?, score))).collect()
    }

    /// The `wanted` best matches among a part's live or selected rows, the best first.
    pub(crate) fn best(
        &self,
        part: usize,
        selection: Option<&Selection>,
        wanted: usize,
    ) -> Vec<(Row, WordScore)> {
        let (part, mut top) = (&self.parts[part], Top::new(wanted));
        let allowed = selection.map_or(part.records.live_words(), Selection::bits);
        let mut weighted = Vec::<(u32, Bitmap)>::new();
        for (shard, postings) in part.lookup.sound_shards() {
            let clues = by_clue(postings).map(|(clue, postings)| (self.weights[clue], postings));
            let clues = clues.filter(|&(weight, _)| weight > 0);
            if clues.clone().map(|(weight, _)| weight).sum::<u32>() <= top.threshold() {
                continue;
            }
            weighted.resize(clues.clone().count(), (0, [0; _]));
            for ((weight, postings), slot) in clues.zip(&mut weighted) {
                slot.0 = weight;
                unite(postings, &mut slot.1);
            }
            top.offer_shard(shard.rows().start, shard.bits_in(allowed), &weighted);
        }
        let rows = part.unindexed_rows().filter(|&row| selection.is_none_or(|it| it.contains(row)));
        part.records.visit(rows, |row, record| {
            let score = self.score(record.payload);
            if score.is_match() {
                top.offer(row, score.0);
            }
        });
        top.into_rows().map(|(row, sum)| (row, WordScore(sum))).collect()
    }
}

/// BM25's inverse document frequency.
fn weight(holders: usize, records: usize) -> u32 {
    let nats = libm::log((records as f64 + 1.0) / (holders as f64 + 0.5));
    1 + (nats * WEIGHT_PER_NAT) as u32
}

/// A clue's bonus, or none if the clue doesn't count at all.
fn bonus(query: &TextQuery, counts: &WordCounts, clue: usize) -> Option<u32> {
    let rare = RARE_RECORDS.max(counts.records / RARE_ONE_IN);
    let holders = Some(counts.holders(clue)).filter(|&holders| holders > 0)?;
    let if_within = |most, bonus| Some(if holders <= most { bonus } else { 0 });
    match query.roles.get(clue) {
        Some(Role::Word) => Some(0),
        Some(Role::Code) => if_within(rare, CODE_BONUS),
        Some(Role::InnerCode) => if_within(rare, INNER_CODE_BONUS),
        // Once `ARR-7613` is found, other records with `ARR` are beside the point.
        Some(Role::PartOf(word)) => {
            (bonus(query, counts, query.clue_of(word)) != Some(CODE_BONUS)).then_some(0)
        }
        None => {
            let mut exact = query.suspects[clue - query.terms.len()].exact.iter();
            let is_typo = exact.all(|term| counts.holders(query.clue_of(term)) == 0);
            if_within(CORRECTIONS_PER_TYPO * rare, TYPO_BONUS).filter(|_| is_typo)
        }
    }
}

/// One index, and its postings of a query's clues and of brevity.
struct Part<'a> {
    records: &'a Records,
    lookup: Lookup<'a>,
}

impl<'a> Part<'a> {
    fn new(records: &'a Records, query: &TextQuery) -> Part<'a> {
        let mut lookup = Lookup::new(records, records.shards());
        let brevity = (0..BREVITY_BITS).map(Term::of_brevity);
        let terms = Vec::from_iter(query.terms.iter().copied().chain(brevity));
        lookup
            .find(&terms, |at| if at < query.terms.len() { at } else { at + query.suspects.len() });
        Part { records, lookup }
    }

    /// The live rows whose payloads must be read.
    fn unindexed_rows(&self) -> impl Iterator<Item = Row> {
        let damaged = self.lookup.damaged_shards().flat_map(Shard::rows);
        damaged.filter(|&row| self.records.is_live(row)).chain(self.records.unindexed_rows())
    }

    /// Whether the word index has a live row with the clue.
    fn has(&self, wanted: usize) -> bool {
        self.lookup.sound_shards().any(|(shard, postings)| {
            by_clue(postings).any(|(clue, it)| clue == wanted && self.holders(shard, it) > 0)
        })
    }

    fn count(&self, query: &TextQuery, counts: &mut WordCounts) {
        let records = counts.records + self.records.count();
        for (shard, postings) in self.lookup.sound_shards() {
            for (clue, postings) in by_clue(postings).filter(|&(clue, _)| clue < query.clues()) {
                counts.add(clue, self.holders(shard, postings));
            }
        }
        let rows = self.unindexed_rows();
        self.records.visit(rows, |_, record| counts.add_payload(query, record.payload));
        counts.records = records;
    }

    /// How many live rows are in any of a shard's `postings`.
    fn holders(&self, shard: &Shard, postings: &[Postings<'_>]) -> usize {
        let mut rows = [0; _];
        unite(postings, &mut rows);
        let live = shard.bits_in(self.records.live_words());
        rows.iter().zip(live).map(|(rows, live)| (rows & live).count_ones() as usize).sum()
    }
}

fn by_clue<'p, 'a>(
    postings: &'p [Postings<'a>],
) -> impl Iterator<Item = (usize, &'p [Postings<'a>])> + Clone {
    postings.chunk_by(|a, b| a.term == b.term).map(|postings| (postings[0].term, postings))
}

fn unite(postings: &[Postings<'_>], rows: &mut Bitmap) {
    rows.fill(0);
    postings.iter().for_each(|one| one.rows.mark(rows));
}
