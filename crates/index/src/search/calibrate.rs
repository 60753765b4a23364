//! Checking the [`StopRule`] on an index, and raising its effort if the index needs more.
//!
//! A *trial* searches for the neighbours of a stored row, under the rule and exhaustively.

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

/// The efforts that an index may get.
const EFFORTS: [f32; 4] = [1.0, 3.0, 9.0, 27.0];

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
            return Some(self.choose());
        }
        let run = |searcher: &mut _, at| misses(searcher, part, self.rows[at], self.points.get(at));
        // A trial's scratch grows far past a search's, so no thread keeps it.
        self.misses.par_extend(next.into_par_iter().map_init(Searcher::default, run));
        None
    }

    fn choose(&self) -> Calibrated {
        let outcome = |at: usize| {
            let missed: usize = self.misses.iter().map(|misses| misses[at]).sum();
            let recall = 1.0 - missed as f32 / (K * self.misses.len().max(1)) as f32;
            Calibrated { rule: StopRule { effort: EFFORTS[at] }, recall }
        };
        let enough = (0..EFFORTS.len()).map(outcome).find(|it| it.recall >= LEAST_RECALL);
        enough.unwrap_or_else(|| outcome(EFFORTS.len() - 1))
    }
}

/// How many of the neighbours of a `row` at `point` a search misses, at each of the [`EFFORTS`].
fn misses(
    searcher: &mut Searcher,
    part: Part<'_>,
    row: Row,
    point: &[f32],
) -> [usize; EFFORTS.len()] {
    let mut distances = |rule| {
        let parts = &[Part { rule, ..part }];
        searcher.scan(Task { parts, point, k: K, selections: None, hidden: Some(row) });
        Vec::from_iter(searcher.best().iter().map(|hit| hit.distance))
    };
    let worst = distances(StopRule::EXHAUSTIVE).pop().unwrap_or(f32::INFINITY);
    let mut missed = K;
    EFFORTS.map(|effort| {
        if missed > 0 {
            missed = distances(StopRule { effort }).iter().filter(|&&it| it > worst).count();
        }
        missed
    })
}
