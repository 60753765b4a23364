//! Running a plan's rounds over indexes, and over the few records that are in none.

use std::sync::Arc;

use super::{Candidate, HitPage, Plan, Rank, Round, Rounds, text};
use crate::filter::Selection;
use crate::search::{Rivals, Settling, search_among};
use crate::{Hit, Original, Query, Ranker, Snapshot};

/// Some indexes, each with its region.
pub type Indexes<'a> = &'a [(&'a Arc<str>, &'a Snapshot)];

/// Is called with each record that no index has, and with its region.
pub type VisitUnindexed<'a> = &'a mut dyn FnMut(&Arc<str>, &Original);

impl Plan<'_> {
    /// Searches some indexes, and the records that `unindexed` visits each time that it is called.
    pub fn search(
        &self,
        indexes: Indexes<'_>,
        unindexed: impl FnMut(VisitUnindexed<'_>),
    ) -> HitPage {
        self.run_rounds(indexes, unindexed).finish()
    }

    /// All of [`Plan::search`] but its last step.
    pub fn run_rounds(
        &self,
        indexes: Indexes<'_>,
        mut unindexed: impl FnMut(VisitUnindexed<'_>),
    ) -> Rounds<'_> {
        let filter = self.filter.as_deref();
        let mut ranker =
            self.text.as_ref().map(|text| text::weigh(text, indexes, filter, &mut unindexed));
        let mut rounds = Rounds::new(self);
        while let Some(round) = rounds.next_round() {
            ranker.iter_mut().filter(|_| round.doubts_guesses).for_each(Ranker::doubt_guesses);
            let mut best = match &ranker {
                Some(ranker) => self.most_relevant(round, indexes, ranker, &mut unindexed),
                None => {
                    let rivals = &mut |query: &[f32]| {
                        let mut distances = Vec::new();
                        unindexed(&mut |_, it| {
                            distances.push(self.space.distance(query, &it.point))
                        });
                        distances
                    };
                    self.nearest(round, indexes, None, Some(rivals))
                }
            };
            self.add_unindexed(round, ranker.as_ref(), &mut unindexed, &mut best);
            rounds.take_and_count(best, |filter| {
                indexes.iter().map(|(_, index)| index.count_matches(filter)).sum()
            });
        }
        rounds
    }

    /// A round's candidates among some indexes, best first, for a plan without `text`.
    pub fn nearest_in(&self, round: &Round, indexes: Indexes<'_>) -> Vec<Candidate> {
        self.nearest(round, indexes, None, None)
    }

    pub(super) fn nearest(
        &self,
        round: &Round,
        indexes: Indexes<'_>,
        selections: Option<Vec<Selection>>,
        rivals: Option<Rivals<'_>>,
    ) -> Vec<Candidate> {
        let point = self.point.as_ref().expect("like is resolved");
        let snapshots = Vec::from_iter(indexes.iter().map(|(_, snapshot)| *snapshot));
        let query = Query { point, k: round.k, filter: round.filter(self) };
        let found = search_among(
            &snapshots,
            query,
            selections,
            Settling { originals: &self.originals, rivals },
        );
        let candidate = |Hit { part, distance, record }| Candidate {
            rank: Rank::by_distance(distance),
            region: indexes[part].0.clone(),
            id: record.id,
            payload: record.payload,
        };
        found.hits.into_iter().map(candidate).collect()
    }

    /// Puts the unindexed records that belong there among a round's `best` candidates.
    pub(super) fn add_unindexed(
        &self,
        round: &Round,
        ranker: Option<&Ranker<'_>>,
        unindexed: impl FnOnce(VisitUnindexed<'_>),
        best: &mut Vec<Candidate>,
    ) {
        unindexed(&mut |region, original| {
            let Original { id, payload, point, .. } = original;
            let distance =
                self.point.as_ref().map_or(0.0, |query| self.space.distance(query, point));
            if let Some(rank) = self.rank(ranker, distance, original)
                && best.get(round.k - 1).is_none_or(|worst| rank < worst.rank)
                && round.filter(self).is_none_or(|filter| filter.matches(payload))
            {
                let place = best.partition_point(|other| other.rank <= rank);
                let (region, id, payload) = (region.clone(), id.clone(), payload.clone());
                best.insert(place, Candidate { rank, region, id, payload });
                best.truncate(round.k);
            }
        });
    }
}
