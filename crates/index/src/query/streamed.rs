//! Running a plan with no index, over a region whose records the caller reads in stretches.
//!
//! Each round is one pass over all the records. A search with `text` first takes another, the
//! *survey*, since a record's relevance depends on all the others.

use std::sync::Arc;

use cellsync_codec::{Anchors, Record, Scorer};
use rustc_hash::FxHashSet;

use super::groups::groups_of;
use super::{Candidate, Plan, Rank, Round};
use crate::{Filter, Ranker, WordCounts};

/// A survey keeps this many of the nearest records, which is enough to tell what counts as near.
const SURVEYED_NEAREST: usize = 16;

/// Some of a region's records.
#[derive(Clone, Copy, Debug)]
pub struct Stretch<'a> {
    /// The region's name.
    pub region: &'a Arc<str>,
    /// The anchors that the records' codes need.
    pub anchors: &'a Anchors,
    /// The records.
    pub records: &'a [Record<'a>],
}

/// What a search with `text` must know of some records before it can rank any.
#[derive(Debug, Default)]
pub struct Survey {
    counts: WordCounts,
    nearest: Vec<Candidate>,
}

impl Survey {
    /// Adds the survey of other records.
    pub fn merge(&mut self, other: Survey) {
        self.counts.merge(other.counts);
        self.nearest.extend(other.nearest);
        self.nearest.sort_by_key(|candidate| candidate.rank);
        self.nearest.truncate(SURVEYED_NEAREST);
    }
}

impl Plan<'_> {
    /// Whether the rounds need a survey of all the records. If not, an empty one does.
    pub fn needs_survey(&self) -> bool {
        self.text.is_some()
    }

    /// Surveys one stretch.
    pub fn survey(&self, stretch: Stretch<'_>) -> Survey {
        let mut counts = WordCounts::default();
        if let Some(text) = &self.text {
            for &record in stretch.records {
                let passes = || self.filter.as_ref().is_none_or(|filter| filter.accepts(record));
                counts.add_payload(text, record.payload, passes);
            }
        }
        let nearest = self.ranked(stretch, None, self.filter.as_deref()).take(SURVEYED_NEAREST);
        Survey { counts, nearest: nearest.collect() }
    }

    /// A round's candidates in one stretch, given the `survey` of the whole region.
    pub fn best_of(&self, round: &Round, survey: &Survey, stretch: Stretch<'_>) -> Vec<Candidate> {
        let mut ranker =
            self.text.as_ref().map(|text| Ranker::new(text, &[], survey.counts.clone()));
        ranker.iter_mut().filter(|_| round.doubts_guesses).for_each(Ranker::doubt_guesses);
        if ranker.is_some() && self.point.is_some() {
            self.learn_scale(&survey.nearest);
        }
        let ranked = self.ranked(stretch, ranker.as_ref(), round.filter(self));
        ranked.filter(self.first_of_its_groups()).take(round.k).collect()
    }

    /// Joins two results of [`Plan::best_of`].
    pub fn merge(&self, round: &Round, best: &mut Vec<Candidate>, more: Vec<Candidate>) {
        best.extend(more);
        best.sort_by_key(|candidate| candidate.rank);
        best.retain(self.first_of_its_groups());
        best.truncate(round.k);
    }

    /// The records of a stretch that pass `filter`, best first.
    fn ranked(
        &self,
        Stretch { region, anchors, records }: Stretch<'_>,
        ranker: Option<&Ranker<'_>>,
        filter: Option<&Filter>,
    ) -> impl Iterator<Item = Candidate> {
        let mut scorer = Scorer::default();
        self.point.iter().for_each(|point| scorer.set_query(anchors, point));
        let mut ranked = Vec::<(Rank, _)>::from_iter(records.iter().filter_map(|record| {
            let distance =
                self.point.as_ref().map_or(0.0, |_| scorer.distance(anchors, record.code));
            Some((
                self.rank(ranker, distance, record.payload).filter(|_| distance.is_finite())?,
                record,
            ))
        }));
        ranked.sort_by_key(|&(rank, _)| rank);
        let passing = ranked
            .into_iter()
            .filter(move |(_, record)| filter.is_none_or(|it| it.accepts(**record)));
        passing.map(move |(rank, record)| Candidate {
            rank,
            region: region.clone(),
            id: record.id.into(),
            payload: record.payload.into(),
        })
    }

    /// Tells whether a record's groups differ from those of each before it. If not, the record can't
    /// be a hit, and dropping it early spares a second round.
    fn first_of_its_groups(&self) -> impl FnMut(&Candidate) -> bool {
        let mut met = FxHashSet::default();
        move |candidate @ Candidate { region, id, payload, .. }| {
            let groups = groups_of(payload, self.group_by.as_deref(), self.cursor.names());
            let names = Vec::from_iter(groups.iter().map(|group| group.name));
            groups.is_empty()
                || self.is_liked(region, id)
                || self.has_shown(candidate)
                || met.insert(names)
        }
    }
}
