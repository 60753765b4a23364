//! Choosing an index's [`StopRule`] from the index itself.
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

/// The ceiling is this many times the codes that nine trials in ten need. Typed words need about that
/// much more than stored rows, both with models whose leaves lead well to hits and with others.
const CEILING_MARGIN: f32 = 2.5;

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
    /// For each that has been, its outcome at each of the [`EFFORTS`].
    outcomes: Vec<[Outcome; EFFORTS.len()]>,
}

/// How many hits a trial missed, and how many codes it scanned.
#[derive(Clone, Copy, Debug)]
struct Outcome {
    missed: usize,
    scanned: u32,
}

impl Trials {
    /// Picks rows evenly from all over the index.
    pub fn new(Part { records, .. }: Part<'_>) -> Trials {
        let live = (0..records.end()).filter(|&row| records.is_live(row));
        let rows = Vec::from_iter(live.step_by(records.count().div_ceil(TRIALS).max(16)));
        Trials { points: Points::of_rows(records, &rows), rows, outcomes: Vec::new() }
    }

    /// Runs a few trials, and gives the rule after the last.
    pub fn step(&mut self, part: Part<'_>) -> Option<Calibrated> {
        let next = self.outcomes.len()..self.rows.len().min(self.outcomes.len() + STEP_TRIALS);
        if next.is_empty() {
            return Some(self.choose());
        }
        let run =
            |searcher: &mut _, at| try_row(searcher, part, self.rows[at], self.points.get(at));
        // A trial's scratch grows far past a search's, so no thread keeps it.
        self.outcomes.par_extend(next.into_par_iter().map_init(Searcher::default, run));
        None
    }

    fn choose(&self) -> Calibrated {
        let at_effort = |at: usize| {
            let mut outcomes = Vec::from_iter(self.outcomes.iter().map(|outcomes| outcomes[at]));
            outcomes.sort_by_key(|one| one.scanned);
            let needed = outcomes.get(outcomes.len() * 9 / 10).map_or(0, |one| one.scanned);
            let missed: usize = outcomes.iter().map(|one| one.missed).sum();
            Calibrated {
                rule: StopRule { effort: EFFORTS[at], ceiling: CEILING_MARGIN * needed as f32 },
                recall: 1.0 - missed as f32 / (K * outcomes.len().max(1)) as f32,
            }
        };
        let enough = (0..EFFORTS.len()).map(at_effort).find(|it| it.recall >= LEAST_RECALL);
        enough.unwrap_or_else(|| at_effort(EFFORTS.len() - 1))
    }
}

/// Searches for the neighbours of a `row` at `point`, at each of the [`EFFORTS`] until it misses none.
fn try_row(
    searcher: &mut Searcher,
    part: Part<'_>,
    row: Row,
    point: &[f32],
) -> [Outcome; EFFORTS.len()] {
    let mut search = |effort| {
        let parts = &[Part { rule: StopRule { effort, ceiling: f32::INFINITY }, ..part }];
        let work = searcher.scan(Task { parts, point, k: K, selections: None, hidden: Some(row) });
        (Vec::from_iter(searcher.best().iter().map(|hit| hit.distance)), work.scanned)
    };
    let worst = search(StopRule::EXHAUSTIVE.effort).0.pop().unwrap_or(f32::INFINITY);
    let mut outcome = Outcome { missed: K, scanned: 0 };
    EFFORTS.map(|effort| {
        if outcome.missed > 0 {
            let (distances, scanned) = search(effort);
            outcome =
                Outcome { missed: distances.iter().filter(|&&it| it > worst).count(), scanned };
        }
        outcome
    })
}
