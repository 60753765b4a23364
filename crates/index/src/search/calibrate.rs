//! Choosing an index's [`StopRule`] from the index itself.
//!
//! A *trial* searches for the neighbours of a stored row, under each rule and exhaustively.

use rayon::prelude::*;

use super::Part;
use super::searcher::{Searcher, Task};
use super::stop::StopRule;
use crate::leaves::Points;
use crate::records::Row;

/// How many hits a trial looks for.
pub(super) const K: usize = 10;

/// How many trials a calibration has at most, and how many it runs in a step.
const TRIALS: usize = 256;
const STEP_TRIALS: usize = 8;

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
        let run =
            |searcher: &mut _, at| try_row(searcher, part, self.rows[at], self.points.get(at));
        // A trial's scratch grows far past a search's, so no thread keeps it.
        self.misses.par_extend(next.into_par_iter().map_init(Searcher::default, run));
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

/// How many neighbours of a `row` at `point` a search misses, at each of the [`EFFORTS`].
fn try_row(
    searcher: &mut Searcher,
    part: Part<'_>,
    row: Row,
    point: &[f32],
) -> [usize; EFFORTS.len()] {
    let own_distance = part.records.anchors().space().distance(point, point);
    let mut search = |rule| {
        let parts = &[Part { rule, ..part }];
        searcher.scan(Task {
            parts,
            point,
            own_distance,
            k: K,
            selections: None,
            hidden: Some(row),
        });
        Vec::from_iter(searcher.best().iter().map(|hit| hit.distance))
    };
    let worst = search(StopRule::EXHAUSTIVE).pop().unwrap_or(f32::INFINITY);
    let mut missed = K;
    EFFORTS.map(|rule| {
        // A wider margin admits every row that a narrower one has found.
        if missed > 0 {
            missed = search(rule).iter().filter(|&&it| it > worst).count();
        }
        missed
    })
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
