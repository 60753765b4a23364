//! Ranks the records of several indexes by a query's words.
//!
//! A word's weight comes from how many live records have it, in all of those indexes together. So
//! a score depends on the records alone, and not on where or how they are stored.

use std::cmp::Reverse;

use super::part::Part;
use super::payload_terms::PayloadTerms;
use super::query::{CodeRun, Role, TextQuery, WordCounts};
use super::term::{BREVITY_BITS, Term};
use crate::Snapshot;
use crate::filter::Selection;
use crate::records::Row;
use crate::search::Workers;

/// A weight counts in these parts of a nat.
const WEIGHT_PER_NAT: f64 = 4.0;
/// Of a longer query's words and rare codes, the commonest are left out.
const MOST_WORDS: usize = 12;
const MOST_RARE_CODES: usize = 100;

/// A code is rare if at most this many records have it, or one in that many.
const RARE_RECORDS: usize = 100;
const RARE_ONE_IN: usize = 500;
/// A word is rare if a code would be, and if at most this many records have it, or one in that many.
const RARE_WORD_RECORDS: usize = 3;
const RARE_WORD_ONE_IN: usize = 100;
/// A typo's corrections are many codes, which together may be this many times as common.
const CORRECTIONS_PER_TYPO: usize = 16;

/// What a rare code adds to a score, in which all words together are worth less than 1.
const CODE_BONUS: u32 = 16;
const TYPO_BONUS: u32 = 4;
const INNER_CODE_BONUS: u32 = 1;

/// Having all of a query's words takes a near record this share of the way to the nearest.
const LIFT: f32 = 0.6;
/// That is halved at this nearness, six times as far past the nearest as the tenth, and soon ends.
const EDGE_OF_LIFT: f32 = 1.0 / 49.0;
/// The share of its nearness that it gains besides, which decides among records as near as the nearest.
const TIE_BREAK: f32 = 1e-3;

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
    /// The weight of all the common words. Beside a vector, each rare word weighs more.
    common: u32,
    /// What having all the words is then worth, where being the nearest to the vector is worth 1.
    worth: f32,
}

impl<'a> Ranker<'a> {
    /// Weighs the words among the records of `parts` and the `unindexed` ones.
    pub fn new(query: &'a TextQuery, parts: &[&'a Snapshot], unindexed: WordCounts) -> Ranker<'a> {
        let mut parts = Vec::from_iter(parts.iter().map(|part| Part::new(&part.records)));
        let damaged =
            |parts: &[Part<'_>]| parts.iter().flat_map(|it| it.lookup.damaged_shards()).count();
        let workers = &mut Workers::default();
        let counts = loop {
            let (before, counts) =
                (damaged(&parts), count(query, &mut parts, unindexed.clone(), workers));
            if damaged(&parts) == before {
                break counts;
            }
            // The next count takes the damaged shards' rows from their payloads.
            parts.iter_mut().for_each(Part::forget_clues);
        };
        let brevity = Vec::from_iter((0..BREVITY_BITS).map(Term::of_brevity));
        for part in &mut parts {
            part.lookup.drop_shards_without_postings();
            part.lookup.find_shared(&brevity, |bit| query.clues() + bit, workers, |_| ());
        }

        let clues = (0..query.clues())
            .filter(|&it| counts.holders(it) > 0 && is_needed(query, &counts, it));
        let mut clues = Vec::from_iter(
            clues.map(|it| (Reverse(bonus(query, &counts, it)), frequency(query, &counts, it), it)),
        );
        clues.sort_unstable();
        let codes = clues.partition_point(|&(Reverse(bonus), ..)| bonus > 0);
        clues.truncate(codes.min(MOST_RARE_CODES) + MOST_WORDS);
        let weight = |holders| weight(holders, counts.records) << BREVITY_BITS;
        let all_holders = clues.iter().map(|&(_, holders, _)| holders);
        let rare = most_rare_holders(&counts)
            .min(RARE_WORD_RECORDS.max(counts.records / RARE_WORD_ONE_IN));
        let common = all_holders.clone().filter(|&holders| holders > rare).map(weight).sum();
        let (mut weights, mut unit) = (vec![0; query.clues()], 1 << BREVITY_BITS);
        for &(Reverse(bonus), holders, clue) in &clues {
            let outweighs_common = query.is_beside_vector && bonus == 0 && holders <= rare;
            weights[clue] = weight(holders) + if outweighs_common { common } else { 0 };
            unit += weights[clue];
        }
        clues.iter().for_each(|&(Reverse(bonus), _, clue)| weights[clue] += bonus * unit);
        weights.extend((0..BREVITY_BITS).map(|bit| 1 << bit));
        // A word that very few records have outweighs the vector.
        let worth = 0.6 + 6.0 / (10 + all_holders.min().unwrap_or(0)) as f32;
        Ranker { query, parts, weights, unit, common, worth }
    }

    /// A record's score, from its payload.
    pub fn score<'p>(&self, payload: impl Into<PayloadTerms<'p>>) -> WordScore {
        let (clues, brevity) = self.query.read(payload.into());
        let sum: u32 = clues.into_iter().map(|clue| self.weights[clue]).sum();
        WordScore(if sum == 0 { 0 } else { sum + brevity })
    }

    /// A hit's score. `nearness` is from a [`crate::DistanceScale`], if the search has a vector.
    /// The whole number is the bonus for rare codes, and the fraction is for all else.
    pub fn relevance(&self, WordScore(score): WordScore, nearness: Option<f32>) -> f32 {
        let Some(nearness) = nearness else { return score as f32 / self.unit as f32 };
        // The vector breaks ties, in place of brevity.
        let [held, all] = [score % self.unit, self.unit - 1].map(|sum| sum >> BREVITY_BITS);
        let share = held as f32 / all.max(1) as f32;
        // So no common word lifts a record past the nearest, or brings in one that is far away.
        let lift = LIFT * share / (1.0 + (EDGE_OF_LIFT / nearness) * (EDGE_OF_LIFT / nearness));
        let lifted = (nearness + lift * (1.0 - nearness)) * (1.0 + TIE_BREAK * share);
        let for_rare_words =
            if held > self.common >> BREVITY_BITS { self.worth * share } else { 0.0 };
        (score / self.unit) as f32 + (lifted + for_rare_words) / 2.25
    }

    /// The highest score that isn't `enough`, given that all higher than one which is are too.
    pub(crate) fn highest_short_of(&self, enough: impl Fn(WordScore) -> bool) -> WordScore {
        let (mut short, mut beyond) =
            ((1 << BREVITY_BITS) - 1, self.weights.iter().sum::<u32>() + 1);
        while short + 1 < beyond {
            match u32::midpoint(short, beyond) {
                middle if enough(WordScore(middle)) => beyond = middle,
                middle => short = middle,
            }
        }
        WordScore(short)
    }

    /// Those of a part's live or selected rows that score over `least`.
    pub(crate) fn above(
        &self,
        part: usize,
        selection: Option<&Selection>,
        least: WordScore,
    ) -> Selection {
        let part = &self.parts[part];
        let allowed = selection.map_or(part.records.live_words(), Selection::bits);
        let mut bits = part.indexed_above(&self.weights, allowed, least.0);
        self.score_by_payloads(part, selection, |row, score| {
            bits[row as usize / 64] |= u64::from(score > least) << (row % 64);
        });
        Selection::of_bits(bits)
    }

    /// The `wanted` best matches among a part's live or selected rows, the best first.
    pub(crate) fn best(
        &self,
        part: usize,
        selection: Option<&Selection>,
        wanted: usize,
    ) -> Vec<(Row, WordScore)> {
        let part = &self.parts[part];
        let allowed = selection.map_or(part.records.live_words(), Selection::bits);
        let mut top = part.best_indexed(&self.weights, allowed, wanted);
        self.score_by_payloads(part, selection, |row, score| top.offer(row, score.0));
        top.into_rows().map(|(row, sum)| (row, WordScore(sum))).collect()
    }

    /// Visits the matches among the live or selected rows that the postings can't score.
    fn score_by_payloads(
        &self,
        part: &Part<'_>,
        selection: Option<&Selection>,
        mut visit: impl FnMut(Row, WordScore),
    ) {
        let rows = part.rows_to_read().filter(|&row| selection.is_none_or(|it| it.contains(row)));
        part.records.visit(rows, |row, record| {
            let score = self.score(part.records.terms_of(row, record.payload));
            if score.is_match() {
                visit(row, score);
            }
        });
    }
}

/// Looks up and counts the clues that can matter.
fn count(
    query: &TextQuery,
    parts: &mut [Part<'_>],
    mut counts: WordCounts,
    workers: &mut Workers,
) -> WordCounts {
    parts.iter().for_each(|part| part.count_records(query, &mut counts));
    let terms = Vec::from_iter(query.terms.iter().copied().zip(0..));
    parts.iter_mut().for_each(|part| part.count_clues(&terms, &mut counts, workers));
    for (clue, run) in query.runs() {
        if is_needed(query, &counts, clue) {
            parts.iter_mut().for_each(|part| counts.add(clue, part.count_run(query, run)));
        }
    }
    for (clue, suspect) in (query.terms.len()..).zip(&query.suspects) {
        if is_needed(query, &counts, clue) {
            let terms = Vec::from_iter(suspect.corrections().iter().map(|&term| (term, clue)));
            parts.iter_mut().for_each(|part| part.count_clues(&terms, &mut counts, workers));
        }
    }
    counts
}

/// BM25's inverse document frequency.
fn weight(holders: usize, records: usize) -> u32 {
    let nats = libm::log((records as f64 + 1.0) / (holders as f64 + 0.5));
    1 + (nats * WEIGHT_PER_NAT) as u32
}

/// False for a clue that only stands in for a code which has been found. Once `ARR-7613` has,
/// records with just `ARR` or with `ARR-7614` are beside the point.
fn is_needed(query: &TextQuery, counts: &WordCounts, clue: usize) -> bool {
    if let Some(run) = query.run(clue) {
        return is_sought(query, counts, run);
    }
    match query.roles.get(clue) {
        Some(Role::PartOf(word)) => {
            let code = query.clue_of(word);
            let mut runs = query.runs().filter(|(_, run)| run.forms[0] == code);
            bonus(query, counts, code) != CODE_BONUS
                || runs.any(|(_, run)| !is_sought(query, counts, run))
        }
        Some(_) => true,
        None => {
            let has_run = |form| {
                query.runs().any(|(clue, run)| run.forms[0] == form && counts.holders(clue) > 0)
            };
            let exact = query.suspects[clue - query.terms.len()].exact.iter();
            exact
                .map(|term| query.clue_of(term))
                .all(|form| counts.holders(form) == 0 && !has_run(form))
        }
    }
}

/// Whether few payloads need be read to find a run. Otherwise its pieces count by themselves.
fn is_sought(query: &TextQuery, counts: &WordCounts, run: &CodeRun) -> bool {
    let rare = most_rare_holders(counts);
    frequency(query, counts, run.forms[0]) <= rare
        && run.pieces.iter().any(|piece| counts.holders(query.clue_of(piece)) <= rare)
}

/// How many records have a clue, in either of its forms.
fn frequency(query: &TextQuery, counts: &WordCounts, clue: usize) -> usize {
    let in_other_forms = match query.run(clue) {
        Some(run) => frequency(query, counts, run.forms[0]),
        None => query.other_form(clue).map_or(0, |other| counts.holders(other)),
    };
    counts.holders(clue) + in_other_forms
}

fn most_rare_holders(counts: &WordCounts) -> usize {
    RARE_RECORDS.max(counts.records / RARE_ONE_IN)
}

fn bonus(query: &TextQuery, counts: &WordCounts, clue: usize) -> u32 {
    let rare = most_rare_holders(counts);
    let (most_holders, bonus) = match query.roles.get(clue) {
        Some(Role::Word | Role::PartOf(_)) => return 0,
        Some(Role::Code) => (rare, CODE_BONUS),
        Some(Role::InnerCode) => (rare, INNER_CODE_BONUS),
        None => match query.run(clue) {
            Some(run) if run.may_be_prose => return 0,
            Some(_) => (rare, INNER_CODE_BONUS),
            None => (CORRECTIONS_PER_TYPO * rare, TYPO_BONUS),
        },
    };
    if (1..=most_holders).contains(&frequency(query, counts, clue)) { bonus } else { 0 }
}
