//! Choosing an index's [`StopRule`] from the index itself.
//!
//! A *trial* searches for the neighbours of a stored row under each rule. One exhaustive *sweep* of the
//! leaves then finds what several trials have missed, so that each leaf is read and checked once for all.

use std::sync::atomic::AtomicBool;

use cellsync_codec::Scorer;
use cellsync_kernels::prefetch;
use rayon::prelude::*;

use super::blocks::Harvest;
use super::rerank::Scored;
use super::scope::Scope;
use super::searcher::{Searcher, Task};
use super::stop::StopRule;
use super::traffic::Traffic;
use super::unscanned::Portion;
use super::{Part, primaries};
use crate::leaves::{LeafPosition, Points, PreparedQuery};
use crate::records::Row;

/// How many hits a trial looks for.
pub(super) const K: usize = 10;

/// How many trials a calibration has at most, and how many it runs in a step.
const TRIALS: usize = 256;
const STEP_TRIALS: usize = 32;

/// So many leaves stay in a core's own cache while each trial scans them.
const SWEPT_TOGETHER: usize = 8;
/// So many of their candidates' codes are fetched at once.
const FETCHED_CODES: usize = 32;

/// The rules that an index may get short of the exhaustive one, the quickest first.
const EFFORTS: [StopRule; 2] = [StopRule::USUAL, StopRule::CAREFUL];

/// The share of their top ten that trials must find. They are as easy as queries get.
const LEAST_RECALL: f32 = 0.985;

/// A rule, and the share of stored rows' neighbours that it found.
#[derive(Clone, Copy, Debug, serde::Serialize, serde::Deserialize)]
pub(crate) struct Calibrated {
    pub rule: StopRule,
    pub recall: f32,
}

/// A calibration under way.
#[derive(Debug)]
pub(crate) struct Trials {
    /// The rows that are to be tried, and their points.
    rows: Vec<Row>,
    points: Points,
    /// For each that has been, how many hits it missed at each of the [`EFFORTS`].
    misses: Vec<[usize; EFFORTS.len()]>,
}

impl Trials {
    /// Picks rows evenly from all over the index.
    pub fn new(Part { records, .. }: Part<'_>) -> Trials {
        let live = (0..records.end()).filter(|&row| records.is_live(row));
        let rows = Vec::from_iter(live.step_by(records.count().div_ceil(TRIALS).max(16)));
        Trials { points: Points::of_rows(records, &rows), rows, misses: Vec::new() }
    }

    /// Runs a few trials, and gives the rule after the last.
    pub fn step(&mut self, part: Part<'_>) -> Option<Calibrated> {
        let next = self.misses.len()..self.rows.len().min(self.misses.len() + STEP_TRIALS);
        if next.is_empty() {
            return Some(choose(&self.misses));
        }
        let start =
            |searcher: &mut _, at| Trial::start(searcher, part, self.rows[at], self.points.get(at));
        // A trial's scratch may grow far past a search's, so no thread keeps it.
        let trials: Vec<_> = next.into_par_iter().map_init(Searcher::default, start).collect();
        let missed = sweep(Part { rule: StopRule::EXHAUSTIVE, ..part }, &trials);
        let finish = |searcher: &mut _, (at, trial): (usize, &Trial)| {
            let own = missed.iter().filter(|(trial, _)| *trial == at);
            trial.misses(searcher, part, own.map(|&(_, distance)| distance))
        };
        self.misses.par_extend(trials.par_iter().enumerate().map_init(Searcher::default, finish));
        None
    }
}

/// The least effort at which the trials missed few enough.
fn choose(misses: &[[usize; EFFORTS.len()]]) -> Calibrated {
    let mut tried = EFFORTS.into_iter().enumerate().map(|(at, rule)| {
        let missed: usize = misses.iter().map(|trial| trial[at]).sum();
        Calibrated { rule, recall: 1.0 - missed as f32 / (K * misses.len().max(1)) as f32 }
    });
    let enough = tried.find(|it| it.recall >= LEAST_RECALL);
    enough.unwrap_or(Calibrated { rule: StopRule::EXHAUSTIVE, recall: 1.0 })
}

/// The search for one stored row's neighbours.
struct Trial {
    row: Row,
    query: PreparedQuery,
    own_distance: f32,
    /// What the least effort has found, nearest first.
    hits: Vec<Scored>,
}

impl Trial {
    fn start(searcher: &mut Searcher, part: Part<'_>, row: Row, point: &[f32]) -> Trial {
        let (space, mut query) = (part.records.anchors().space(), PreparedQuery::default());
        query.set(point, space.metric());
        let own_distance = space.distance(point, point);
        let trial = Trial { row, query, own_distance, hits: Vec::new() };
        Trial { hits: trial.search(searcher, Part { rule: EFFORTS[0], ..part }), ..trial }
    }

    fn search(&self, searcher: &mut Searcher, part: Part<'_>) -> Vec<Scored> {
        searcher.scan(Task {
            parts: &[part],
            point: self.query.point(),
            own_distance: self.own_distance,
            k: K,
            selections: None,
            hidden: Some(self.row),
        });
        searcher.best().to_vec()
    }

    /// The distances of the rows in some `leaves` that beat one of its hits, and are none of them.
    fn missed_in(&self, scope: &Scope<'_>, leaves: &[Portion], scorer: &mut Scorer) -> Vec<f32> {
        let limit = self.hits.get(K - 1).map_or(f32::INFINITY, |worst| worst.distance);
        let (records, mut harvest) = (scope.part.records, Harvest::default());
        primaries::scan_unchecked(scope, leaves, limit, &mut harvest);
        let is_new = |&row: &Row| {
            records.is_live(row) && row != self.row && self.hits.iter().all(|hit| hit.row != row)
        };
        let rows = harvest.candidates.iter().map(|one| one.row).filter(is_new);
        let (codes, mut missed) = (Vec::from_iter(rows.flat_map(|row| records.code(row))), vec![]);
        if !codes.is_empty() {
            scorer.set_query(records.anchors(), self.query.point());
            records.read_codes(&codes, || {
                codes.iter().take(FETCHED_CODES).for_each(|code| prefetch(code));
                let distances = codes.iter().map(|code| scorer.distance(records.anchors(), code));
                missed.extend(distances.filter(|&distance| distance < limit));
            });
        }
        missed
    }

    /// How many neighbours it misses at each of the [`EFFORTS`], given the distances that the first `missed`.
    fn misses(
        &self,
        searcher: &mut Searcher,
        part: Part<'_>,
        missed: impl Iterator<Item = f32>,
    ) -> [usize; EFFORTS.len()] {
        let mut all = Vec::from_iter(self.hits.iter().map(|hit| hit.distance).chain(missed));
        all.sort_unstable_by(f32::total_cmp);
        let worst = all.get(K - 1).copied().unwrap_or(f32::INFINITY);
        let count = |hits: &[Scored]| hits.iter().filter(|hit| hit.distance > worst).count();
        let mut misses = count(&self.hits);
        EFFORTS.map(|rule| {
            // A wider margin admits every row that a narrower one has found.
            if misses > 0 && rule != EFFORTS[0] {
                misses = count(&self.search(searcher, Part { rule, ..part }));
            }
            misses
        })
    }
}

/// Each distance that one of the `trials` has missed, with that trial's position.
fn sweep(part: Part<'_>, trials: &[Trial]) -> Vec<(usize, f32)> {
    let mut leaves = Vec::new();
    for (branch, it) in (0..).zip(part.branches) {
        let all = (0..it.leaves.len() as u32).map(|leaf| LeafPosition { branch, leaf });
        leaves.extend(all.map(Portion::whole));
    }
    let in_batch = |scorer: &mut Scorer, leaves: &[Portion]| {
        let (has_met_damage, traffic) = (&AtomicBool::new(false), &Traffic::default());
        let mut missed = Vec::new();
        for (at, trial @ Trial { query, own_distance, .. }) in trials.iter().enumerate() {
            let (own_distance, selection) = (*own_distance, None);
            let scope =
                Scope { part, number: 0, query, own_distance, selection, has_met_damage, traffic };
            if at == 0 {
                scope.fetch(leaves);
            }
            missed.extend(trial.missed_in(&scope, leaves, scorer).into_iter().map(|it| (at, it)));
            // Damage calls for a repair, after which the calibration starts again.
            if at + 1 == trials.len() {
                scope.check(leaves);
            }
        }
        missed
    };
    leaves.par_chunks(SWEPT_TOGETHER).map_init(Scorer::default, in_batch).flatten_iter().collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_least_effort_that_passes_is_chosen_with_its_own_recall_or_else_the_exhaustive_rule() {
        for (worst_trial, rule, recall) in [
            ([1, 0], StopRule::USUAL, 0.99),
            ([5, 1], StopRule::CAREFUL, 0.99),
            ([5, 2], StopRule::EXHAUSTIVE, 1.0),
        ] {
            let mut misses = [[0, 0]; 10];
            misses[0] = worst_trial;
            let chosen = choose(&misses);
            assert_eq!((chosen.rule, chosen.recall), (rule, recall));
        }
    }
}
