//! Ranks the records of several indexes by a query's words.
//!
//! A word's weight comes from how many live records have it, in all of those indexes together. So
//! a score depends on the records alone, and not on where or how they are stored.

use itertools::Itertools;

use super::nearness::Placed;
use super::part::Part;
use super::payload_terms::PayloadTerms;
use super::query::{TextQuery, WordCounts};
use super::term::{BREVITY_BITS, Term};
use super::weights::{Weights, is_rare, most_rare_holders};
use crate::filter::Selection;
use crate::records::Row;
use crate::search::Workers;
use crate::{Filter, Snapshot};

/// How many of a query's codes may have a typo. Each has hundreds of corrections to look up.
const MOST_CORRECTED_CODES: usize = 4;

/// The share of its nearness that a record gains by having all the words. That decides among records
/// as near as the nearest.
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
    weights: Weights,
}

impl<'a> Ranker<'a> {
    /// Weighs the words among the records of `parts` and the `unindexed` ones.
    pub fn new(query: &'a TextQuery, parts: &[&'a Snapshot], unindexed: WordCounts) -> Ranker<'a> {
        Ranker::filtered(query, parts, None, unindexed)
    }

    /// The same, where a code counts as found only in a record that passes `filter`.
    pub(crate) fn filtered(
        query: &'a TextQuery,
        parts: &[&'a Snapshot],
        filter: Option<&Filter>,
        unindexed: WordCounts,
    ) -> Ranker<'a> {
        let mut parts = Vec::from_iter(parts.iter().map(|part| Part::new(&part.records, filter)));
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
        Ranker { query, parts, weights: Weights::new(query, &counts) }
    }

    /// From now on a record gets no bonus for a code that is one typo from the query's.
    pub fn doubt_guesses(&mut self) {
        self.weights.doubt_guesses(self.query);
    }

    /// The rows of a part that pass the filter that it was made with.
    pub(crate) fn passing(&self, part: usize) -> Option<&Selection> {
        self.parts[part].passing.as_ref()
    }

    /// A record's score, from its payload.
    pub fn score<'p>(&self, payload: impl Into<PayloadTerms<'p>>) -> WordScore {
        let (clues, brevity) = self.query.read(payload.into());
        let sum: u32 = clues.into_iter().map(|clue| self.weights.each[clue]).sum();
        WordScore(if sum == 0 { 0 } else { sum + brevity })
    }

    /// A hit's score. It is `placed` if the search has a vector.
    /// The whole number is the bonus for rare codes, and the fraction is for all else.
    pub fn relevance(&self, WordScore(score): WordScore, placed: Option<Placed>) -> f32 {
        let Weights { unit, common, worth, .. } = self.weights;
        let Some(placed) = placed else { return score as f32 / unit as f32 };
        // The vector breaks ties, in place of brevity.
        let [held, all] = [score % unit, unit - 1].map(|sum| sum >> BREVITY_BITS);
        let share = held as f32 / all.max(1) as f32;
        let lifted = placed.nearness(share) * (1.0 + TIE_BREAK * share);
        let for_rare_words = if held > common >> BREVITY_BITS { worth * share } else { 0.0 };
        (score / unit) as f32 + (lifted + for_rare_words) / 2.25
    }

    /// The highest score that isn't `enough`, given that all higher than one which is are too.
    pub(crate) fn highest_short_of(&self, enough: impl Fn(WordScore) -> bool) -> WordScore {
        let (mut short, mut beyond) =
            ((1 << BREVITY_BITS) - 1, self.weights.each.iter().sum::<u32>() + 1);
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
        let mut bits = part.indexed_above(&self.weights.each, allowed, least.0);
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
        let mut top = part.best_indexed(&self.weights.each, allowed, wanted);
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
        let is_rare_code = is_rare(query, &counts, run.forms[0]);
        let most = most_rare_holders(&counts);
        let searched = parts.iter().filter(|_| is_rare_code);
        let rows = Vec::from_iter(searched.map(|part| part.rows_with_pieces(query, run, most)));
        counts.add(query.pieces_of(clue), rows.iter().map(Vec::len).sum());
        // If too many payloads would have to be read, the pieces count by themselves, in every record alike.
        if is_rare_code && is_rare(query, &counts, query.pieces_of(clue)) {
            parts
                .iter_mut()
                .zip(rows)
                .for_each(|(part, rows)| part.count_run((clue, run), rows, &mut counts));
        } else {
            counts.forget(clue);
        }
    }
    let in_runs = query.runs().filter(|(clue, _)| counts.found.contains(clue));
    let found = &counts.found | &in_runs.map(|(_, run)| run.forms[0]).collect();
    let missing = query.suspects().filter(|(_, it)| !it.exact.iter().any(|it| found.contains(it)));
    let mut corrected = Vec::new();
    let codes = missing.chunk_by(|(_, suspect)| suspect.source);
    for (clue, suspect) in codes.into_iter().take(MOST_CORRECTED_CODES).flat_map(|code| code.1) {
        let terms = Vec::from_iter(suspect.corrections().iter().map(|&term| (term, clue)));
        parts.iter_mut().for_each(|part| part.count_clues(&terms, &mut counts, workers));
        corrected.push(clue);
    }
    let others = query.suspects().filter(|(clue, _)| !corrected.contains(clue));
    others.for_each(|(clue, _)| counts.forget(clue));
    counts
}
