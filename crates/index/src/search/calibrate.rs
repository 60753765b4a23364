//! Choosing the cheapest [`Rule`] that finds enough of the true neighbours.
//!
//! Each trial query is searched far past any rule, noting its progress and where its top ten
//! turned up. Any rule can then be judged by arithmetic alone.

use rayon::prelude::*;

use super::rule::{Progress, Rule};
use super::{Part, Searcher};
use crate::leaves::Points;
use crate::records::Row;

const K: usize = 10;

/// The share of the top ten that the leaves scanned must hold. Codes and bounds lose a little more.
const TARGET: f32 = 0.976;

/// The cap, over the least that would do if every query ran up to it. More lets the easy queries
/// stop sooner, so it trades the median against p99.
const SLACK: f32 = 1.3;

/// Stored rows can be far easier than any real query, so they can't talk the reach under this.
const LEAST_REACH: f32 = 0.2;

/// How widely one query's recall varies. A small sample aims higher by its standard error.
const RECALL_DEVIATION: f32 = 0.06;

/// A calibration under way.
#[derive(Debug)]
pub(crate) struct Calibration {
    /// Stored rows that are yet to stand in for queries.
    rows: Vec<Row>,
    real: Vec<Vec<f32>>,
    /// The trials of the stored rows, and of the real queries.
    trials: [Vec<Trial>; 2],
}

#[derive(Debug)]
struct Trial {
    progress: Vec<Progress>,
    /// How many codes had been scanned before the leaf of each true neighbour.
    found_at: Vec<u32>,
}

impl Calibration {
    /// One that takes many steps, and wastes little speed on doubt.
    pub fn full(part: Part<'_>) -> Calibration {
        Calibration::of(part, (part.records.count() / 16).min(1024), part.watch.recent())
    }

    /// A wider rule, from few trials and at once.
    pub fn hasty(part: Part<'_>) -> Rule {
        let mut calibration = Calibration::of(part, 96, Vec::new());
        loop {
            if let Some(rule) = calibration.step(part) {
                return rule;
            }
        }
    }

    fn of(part: Part<'_>, trials: usize, real: Vec<Vec<f32>>) -> Calibration {
        let live = (0..part.records.end()).filter(|&row| part.records.is_live(row));
        // An odd stride is less likely to fall in step with the order that rows came in.
        let rows = live.step_by((part.records.count() / trials) | 1).collect();
        Calibration { rows, real, trials: Default::default() }
    }

    /// Runs a few trials, and gives the rule after the last.
    pub fn step(&mut self, part: Part<'_>) -> Option<Rule> {
        const TRIALS: usize = 24;
        if !self.rows.is_empty() {
            let rows = self.rows.split_off(self.rows.len().saturating_sub(TRIALS));
            let points = Points::of_rows(part.records, &rows);
            let run = |(at, &row)| Trial::run(part, points.get(at), Some(row));
            self.trials[0].par_extend(rows.par_iter().enumerate().map(run));
        } else if !self.real.is_empty() {
            let points = self.real.split_off(self.real.len().saturating_sub(TRIALS));
            self.trials[1].par_extend(points.par_iter().map(|point| Trial::run(part, point, None)));
        } else {
            return Some(self.choose(part));
        }
        None
    }

    fn choose(&self, part: Part<'_>) -> Rule {
        let samples = || self.trials.iter().filter(|trials| trials.len() >= 32);
        let suffices = |reach: f32, cap: f32| {
            samples().all(|trials| {
                let target = TARGET + RECALL_DEVIATION / (trials.len() as f32).sqrt();
                judge(trials, reach, cap).0 >= target
            })
        };
        let rows = part.firsts.max(1) as f32;
        let cap = SLACK * least(256.0, 4.0 * rows, |cap| suffices(f32::INFINITY, cap));
        let reach = least(LEAST_REACH, 1e4, |reach| suffices(reach, cap));
        let outcomes = || samples().map(|trials| judge(trials, reach, cap));
        Rule {
            reach,
            cap: cap / rows,
            capped: outcomes().map(|outcome| outcome.1).fold(0.0, f32::max),
            recall: outcomes().map(|outcome| outcome.0).fold(1.0, f32::min),
        }
    }
}

/// About the least value from `low` to `high` that `suffices`, as all greater ones do.
fn least(mut low: f32, mut high: f32, suffices: impl Fn(f32) -> bool) -> f32 {
    while high > 1.01 * low {
        let middle = low.sqrt() * high.sqrt();
        *(if suffices(middle) { &mut high } else { &mut low }) = middle;
    }
    high
}

/// The mean recall under a rule, and the share of trials that hit its cap.
fn judge(trials: &[Trial], reach: f32, cap: f32) -> (f32, f32) {
    let (mut recall, mut capped) = (0.0, 0.0);
    for trial in trials {
        let stop =
            trial.progress.iter().find(|now| now.pressure(cap) > reach || now.is_capped(cap));
        let end = stop.map_or(u32::MAX, |stop| stop.scanned);
        recall += 1.0 - trial.found_at.iter().filter(|&&at| at >= end).count() as f32 / K as f32;
        capped += f32::from(end as f32 >= cap);
    }
    (recall / trials.len() as f32, capped / trials.len() as f32)
}

impl Trial {
    /// Searches for `point`, as if the row that it is `itself` weren't stored.
    fn run(part: Part<'_>, point: &[f32], itself: Option<Row>) -> Trial {
        let mut progress: Vec<Progress> = Vec::new();
        let mut last_find = 0;
        let least = (part.firsts as u32 / 16).max(1 << 15);
        let enough = |_: &Part<'_>, now: Progress| {
            if progress.last().is_none_or(|last| now.scanned > last.scanned + last.scanned / 32) {
                progress.push(now);
            }
            if now.late > 0.0 {
                last_find = now.scanned;
            }
            // Nothing has turned up in the last seven eighths of a long scan.
            now.scanned > least && now.scanned / 4 > last_find
        };
        let found_at = Searcher::with(|searcher| {
            let wanted = |_, row| Some(row) != itself && part.records.is_live(row);
            searcher.scan(&[part], point, K, wanted, enough);
            searcher.rescorer.best().iter().map(|best| best.found_at).collect()
        });
        Trial { progress, found_at }
    }
}
