//! A round of a search with `text`: the best matches of the words, and the records nearest to any
//! vector, in one order of relevance.

use std::sync::Arc;

use cellsync_codec::Scorer;
use cellsync_kernels::prefetch;
use itertools::Itertools;
use rustc_hash::FxHashSet;

use super::sources::{Indexes, VisitUnindexed};
use super::{Candidate, Plan, Rank, Round};
use crate::records::{Records, Row};
use crate::search::{margin, rescore};
use crate::{
    DistanceScale, Filter, PayloadTerms, Ranker, Snapshot, TextQuery, WordCounts, WordScore,
};

/// Beside a vector, each index gives at least this many matches of the words, which spares most
/// searches a second one by the vector.
const LEAST_MATCHES: usize = 256;
/// The scale of distances needs so many.
const LEAST_NEAREST: usize = 11;

/// A row that has some of the words.
struct Match {
    rank: Rank,
    index: usize,
    row: Row,
    words: WordScore,
    /// How far its original's distance may be from its code's, if that can be read.
    margin: f32,
}

/// Weighs the words among all the records that a search covers, whatever its `filter`. That
/// decides only which of the text's codes have been found.
pub(super) fn weigh<'a>(
    text: &'a TextQuery,
    indexes: Indexes<'a>,
    filter: Option<&Filter>,
    unindexed: impl FnOnce(VisitUnindexed<'_>),
) -> Ranker<'a> {
    let mut counts = WordCounts::default();
    unindexed(&mut |_, original| {
        counts
            .add_payload(text, original, || filter.is_none_or(|it| it.matches(&original.payload)));
    });
    Ranker::filtered(text, &Vec::from_iter(indexes.iter().map(|(_, index)| *index)), filter, counts)
}

impl Plan<'_> {
    /// A round's candidates among some indexes, best first.
    pub(super) fn most_relevant(
        &self,
        round: &Round,
        indexes: Indexes<'_>,
        ranker: &Ranker<'_>,
        unindexed: impl FnOnce(VisitUnindexed<'_>),
    ) -> Vec<Candidate> {
        let select =
            |(_, index): &(_, &Snapshot)| Some(round.narrowed.as_ref()?.select(&index.records));
        let selections = Vec::from_iter(indexes.iter().map(select));
        let wanted = if self.point.is_some() { round.k.max(LEAST_MATCHES) } else { round.k };
        let parts =
            || (0..indexes.len()).map(|at| (at, selections[at].as_ref().or(ranker.passing(at))));
        let rows =
            Vec::from_iter(parts().map(|(part, selection)| ranker.best(part, selection, wanted)));
        // Each record that hasn't been ranked has no better words than these, and is no nearer than `reach`.
        let best_unranked = rows.iter().filter_map(|rows| Some(rows.get(wanted - 1)?.1)).max();
        let deeper = round.with_k(round.k.max(LEAST_NEAREST));
        let nearest = self.nearest_with_scale(&deeper, indexes, unindexed);
        let mut best = Vec::new();
        let mut reach = self.add_nearest(&deeper, ranker, nearest, &mut best);
        self.add_matches(round, indexes, ranker, rows, &mut best);

        // So it needs good enough words to be a hit. The nearest of those that have them raise that bar.
        let mut searched_above = None;
        while let (Some(distance), Some(worst)) = (reach, best.get(round.k - 1)) {
            let bar = ranker
                .highest_short_of(|words| self.rank_by_words(ranker, words, distance) < worst.rank);
            if best_unranked <= Some(bar) || searched_above.replace(bar) >= Some(bar) {
                break;
            }
            let above = parts().map(|(part, selection)| ranker.above(part, selection, bar));
            let nearest = self.nearest(round, indexes, Some(above.collect()), None);
            reach = self.add_nearest(round, ranker, nearest, &mut best);
        }
        best
    }

    /// Ranks a round's `nearest` records among the `best`. Returns how near any other can be.
    fn add_nearest(
        &self,
        round: &Round,
        ranker: &Ranker<'_>,
        mut nearest: Vec<Candidate>,
        best: &mut Vec<Candidate>,
    ) -> Option<f32> {
        let reach = nearest.get(round.k - 1).map(|last| last.rank.distance);
        let known = FxHashSet::from_iter(best.iter().map(|it| (&*it.region, it.id.as_str())));
        nearest.retain(|it| !known.contains(&(&*it.region, it.id.as_str())));
        best.extend(nearest.into_iter().map(|candidate| {
            let (words, distance) = (ranker.score(&candidate.payload), candidate.rank.distance);
            Candidate { rank: self.rank_by_words(ranker, words, distance), ..candidate }
        }));
        best.sort_by_key(|candidate| candidate.rank);
        best.truncate(round.k);
        reach
    }

    /// Ranks each index's `rows` with the best words among the `best`.
    fn add_matches(
        &self,
        round: &Round,
        indexes: Indexes<'_>,
        ranker: &Ranker<'_>,
        rows: Vec<Vec<(Row, WordScore)>>,
        best: &mut Vec<Candidate>,
    ) {
        let mut matches = self.matches(rows, indexes, ranker);
        let worst = best.get(round.k - 1).map(|worst| worst.rank);
        self.settle(round, indexes, ranker, worst, &mut matches);
        matches.retain(|one| worst.is_none_or(|worst| one.rank < worst));
        matches.sort_by_key(|one| one.rank);

        let records = |one: &Match| (&indexes[one.index].1.records, one.row);
        Records::expect_hits(&Vec::from_iter(matches.iter().take(round.k).map(records)));
        let known = FxHashSet::from_iter(best.iter().map(|it| (&*it.region, it.id.as_str())));
        let read = |&Match { rank, index, row, .. }: &Match| {
            let (region, snapshot) = indexes[index];
            let record = snapshot.records.checked(row)?;
            let is_new = !known.contains(&(&**region, record.id.as_str()));
            let passes = round.filter(self).is_none_or(|it| it.accepts(record.as_record()));
            let (region, id, payload) = (Arc::clone(region), record.id, record.payload);
            (is_new && passes).then_some(Candidate { rank, region, id, payload })
        };
        let matches = Vec::from_iter(matches.iter().filter_map(read).take(round.k));
        best.extend(matches);
        best.sort_by_key(|candidate| candidate.rank);
        best.truncate(round.k);
    }

    /// Ranks by its original each of the `matches` that has one, and may be a hit that beats the `worst`.
    fn settle(
        &self,
        round: &Round,
        indexes: Indexes<'_>,
        ranker: &Ranker<'_>,
        worst: Option<Rank>,
        matches: &mut [Match],
    ) {
        let has_doubts = matches.iter().any(|one| one.margin > 0.0);
        let Some(point) = self.point.as_ref().filter(|_| has_doubts) else { return };
        let moved = |one: &Match, margins: f32| {
            self.rank_by_words(ranker, one.words, one.rank.distance + margins * one.margin)
        };
        let sure = matches.iter().map(|one| moved(one, 1.0)).sorted().nth(round.k - 1);
        let bar = sure.into_iter().chain(worst).min();
        for (index, originals) in self.originals.iter().enumerate() {
            let Some(originals) = originals else { continue };
            let mut hopeful =
                Vec::from_iter(matches.iter_mut().filter(|one| {
                    one.index == index && bar.is_none_or(|bar| moved(one, -1.0) <= bar)
                }));
            let rows = Vec::from_iter(hopeful.iter().map(|one| one.row));
            rescore(&indexes[index].1.records, *originals, point, &rows, |at, distance| {
                hopeful[at].rank = self.rank_by_words(ranker, hopeful[at].words, distance);
            });
        }
    }

    /// The indexes' records that are nearest to any vector. The first round of the first page also
    /// learns from them, and from the unindexed records, what counts as near.
    fn nearest_with_scale(
        &self,
        round: &Round,
        indexes: Indexes<'_>,
        unindexed: impl FnOnce(VisitUnindexed<'_>),
    ) -> Vec<Candidate> {
        if self.point.is_none() {
            return Vec::new();
        }
        let nearest = self.nearest_in(round, indexes);
        if self.cursor.scale.get().is_none() {
            let mut all = nearest[..nearest.len().min(LEAST_NEAREST)].to_vec();
            self.add_unindexed(&round.with_k(LEAST_NEAREST), None, unindexed, &mut all);
            self.learn_scale(&all);
        }
        nearest
    }

    /// Fixes what counts as near, by the `nearest` records, unless an earlier page has.
    pub(super) fn learn_scale(&self, nearest: &[Candidate]) {
        let others = nearest.iter().filter(|it| !self.is_liked(&it.region, &it.id));
        let distances = Vec::from_iter(others.map(|candidate| candidate.rank.distance));
        self.cursor.scale.get_or_init(|| DistanceScale::of(&distances, self.landmarks.itself));
    }

    /// Ranks each index's best `rows`. It reads their codes, and none of their payloads.
    fn matches(
        &self,
        rows: Vec<Vec<(Row, WordScore)>>,
        indexes: Indexes<'_>,
        ranker: &Ranker<'_>,
    ) -> Vec<Match> {
        let mut matches = Vec::new();
        for (index, ((_, snapshot), best)) in indexes.iter().zip(rows).enumerate() {
            let distances = self.distances(&snapshot.records, &best);
            let has_originals = self.originals.get(index).is_some_and(Option::is_some);
            let sound =
                best.into_iter().zip(distances).filter(|(_, (distance, _))| distance.is_finite());
            matches.extend(sound.map(|((row, words), (distance, margin))| Match {
                rank: self.rank_by_words(ranker, words, distance),
                index,
                row,
                words,
                margin: if has_originals { margin } else { 0.0 },
            }));
        }
        matches
    }

    /// Each row's distance by its code, and the margin of that.
    fn distances(&self, records: &Records, rows: &[(Row, WordScore)]) -> Vec<(f32, f32)> {
        let mut distances = vec![(0.0, 0.0); rows.len()];
        let Some(point) = self.point.as_ref().filter(|_| !rows.is_empty()) else {
            return distances;
        };
        let codes =
            Vec::from_iter(rows.iter().map(|&(row, _)| records.code(row).unwrap_or_default()));
        records.read_codes(&codes, || {
            codes.iter().for_each(|code| prefetch(code));
            let mut scorer = Scorer::default();
            scorer.set_query(records.anchors(), point);
            for ((scored, code), &(row, _)) in distances.iter_mut().zip(&codes).zip(rows) {
                let distance = scorer.distance(records.anchors(), code);
                *scored = (distance, margin(&scorer, records.anchors(), code, distance));
                if !distance.is_finite() {
                    // This notes the damage, which the answer must own up to.
                    records.checked(row);
                }
            }
        });
        distances
    }

    /// The rank of a record at `distance`, or none if it can't be a hit. `ranker` has any words.
    pub(super) fn rank<'p>(
        &self,
        ranker: Option<&Ranker<'_>>,
        distance: f32,
        payload: impl Into<PayloadTerms<'p>>,
    ) -> Option<Rank> {
        let Some(ranker) = ranker else { return Some(Rank::by_distance(distance)) };
        let words = ranker.score(payload);
        (words.is_match() || self.point.is_some())
            .then(|| self.rank_by_words(ranker, words, distance))
    }

    fn rank_by_words(&self, ranker: &Ranker<'_>, words: WordScore, distance: f32) -> Rank {
        let placed = self.cursor.scale.get().map(|scale| scale.place(distance, self.landmarks));
        Rank { relevance: ranker.relevance(words, placed), distance }
    }
}
