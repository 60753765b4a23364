//! Running a plan's rounds over indexes, and over records that are in none.

use std::sync::Arc;

use cellsync_codec::Record;
use rustc_hash::FxHashSet;

use super::groups::groups_of;
use super::{Candidate, HitPage, Plan, Round, Rounds};
use crate::{Hit, Original, Query, Snapshot, search};

/// Is called with each record that no index has, and with its region.
pub type VisitUnindexed<'a> = &'a mut dyn FnMut(&Arc<str>, &Original);

impl Plan<'_> {
    /// Searches some indexes, each with its region, and the records that `unindexed` visits.
    pub fn search(
        &self,
        indexes: &[(&Arc<str>, &Snapshot)],
        mut unindexed: impl FnMut(VisitUnindexed<'_>),
    ) -> HitPage {
        let mut rounds = Rounds::new(self);
        while let Some(round) = rounds.next_round() {
            rounds.take(self.nearest(round, indexes, &mut unindexed));
        }
        rounds.finish()
    }

    fn nearest(
        &self,
        round: &Round,
        indexes: &[(&Arc<str>, &Snapshot)],
        unindexed: impl FnOnce(VisitUnindexed<'_>),
    ) -> Vec<Candidate> {
        let (point, k, filter) = (&self.point, round.k, round.filter(self));
        let snapshots = Vec::from_iter(indexes.iter().map(|(_, snapshot)| *snapshot));
        let indexed = search(&snapshots, Query { point, k, filter }).hits.into_iter();
        let mut best = Vec::from_iter(indexed.map(|Hit { part, distance, record }| Candidate {
            distance,
            region: indexes[part].0.clone(),
            id: record.id,
            payload: record.payload,
        }));
        unindexed(&mut |region, original| {
            let distance = self.space.distance(point, &original.point);
            let is_near = best.get(k - 1).is_none_or(|worst| distance < worst.distance);
            if is_near && filter.is_none_or(|filter| filter.matches(&original.payload)) {
                let rank = best.partition_point(|other| other.distance <= distance);
                let (id, payload) = (original.id.clone(), original.payload.clone());
                best.insert(rank, Candidate { distance, region: region.clone(), id, payload });
                best.truncate(k);
            }
        });
        best
    }

    /// For a caller that scores every record itself: a round's candidates among some of a region's
    /// records, given with their distances.
    pub fn best_of(
        &self,
        round: &Round,
        region: &Arc<str>,
        mut scored: Vec<(f32, Record<'_>)>,
    ) -> Vec<Candidate> {
        scored.sort_by(|a, b| a.0.total_cmp(&b.0));
        let (filter, mut is_first) = (round.filter(self), self.first_of_its_groups());
        let wanted = scored.into_iter().filter(|&(_, record)| {
            filter.is_none_or(|filter| filter.accepts(record))
                && is_first(region, record.id, record.payload)
        });
        let candidate = |(distance, Record { id, payload, .. })| Candidate {
            distance,
            region: region.clone(),
            id: id.into(),
            payload: payload.into(),
        };
        wanted.take(round.k).map(candidate).collect()
    }

    /// Joins two results of [`Plan::best_of`].
    pub fn merge(&self, round: &Round, best: &mut Vec<Candidate>, more: Vec<Candidate>) {
        best.extend(more);
        best.sort_by(|a, b| a.distance.total_cmp(&b.distance));
        let mut is_first = self.first_of_its_groups();
        best.retain(|Candidate { region, id, payload, .. }| is_first(region, id, payload));
        best.truncate(round.k);
    }

    /// Tells whether a record's groups differ from those of each before it. If not, the record can't
    /// be a hit, and dropping it early spares a scan of every record a second round.
    fn first_of_its_groups(&self) -> impl FnMut(&Arc<str>, &str, &str) -> bool {
        let mut met = FxHashSet::default();
        move |region, id, payload| {
            let groups = groups_of(payload, self.group_by.as_deref());
            let hashes = Vec::from_iter(groups.iter().map(|group| group.hash));
            groups.is_empty() || self.is_liked(region, id) || met.insert(hashes)
        }
    }
}
