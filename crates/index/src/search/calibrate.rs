//! Choosing the cheapest [`Rule`] that finds enough of the true neighbours.
//!
//! Stored rows stand in for queries. Each is searched far past any rule, noting its progress and where its top ten
//! turned up. Any rule can then be judged by arithmetic alone.

use rayon::prelude::*;

use super::rescore::Best;
use super::rule::{Brake, Progress, Rule, STILL_FINDING, scored_late};
use super::{Part, Searcher, Task, Work};
use crate::leaves::Points;
use crate::records::Row;

const K: usize = 10;

/// The share of the top ten that the leaves scanned must hold. Codes and bounds lose a little more.
const TARGET: f32 = 0.972;

/// The share of the top ten that may be lost by not scoring every candidate.
const SCORING_LOSS: f32 = 0.003;

/// The cap, over the least that would do if every query ran up to it. More lets the easy queries
/// stop sooner, so it trades the median against p99.
const SLACK: f32 = 1.15;

/// About what a query's own leaves hold.
const LEAST_CAP: f32 = 1536.0;

/// Stored rows can be far easier than any real query, so they can't talk the reach under this.
const LEAST_REACH: f32 = 0.2;

/// A gap that is safe for queries unlike any trial, such as new scenes among stored bursts.
const SAFE_GAP: f32 = 0.35;

/// A sample of `n` trials may lose only `1 - CAUTION / sqrt(n)` of what is allowed, which is about
/// two standard errors less.
const CAUTION: f32 = 5.5;

/// A calibration under way.
#[derive(Debug)]
pub(crate) struct Calibration {
    /// Stored rows that are yet to stand in for queries.
    rows: Vec<Row>,
    trials: Vec<Trial>,
}

#[derive(Debug)]
struct Trial {
    progress: Vec<Progress>,
    /// The true neighbours, and how many candidates were scored to be sure of them.
    best: Vec<Best>,
    scored: u32,
}

impl Calibration {
    /// One that takes many steps, and wastes little speed on doubt.
    pub fn full(part: Part<'_>) -> Calibration {
        Calibration::of(part, (part.records.count() / 16).min(2048))
    }

    /// One with fewer trials, for when each reads from the disk or a commit waits for them.
    pub fn brief(part: Part<'_>) -> Calibration {
        Calibration::of(part, (part.records.count() / 16).min(512))
    }

    /// A wider rule, from few trials and at once.
    pub fn hasty(part: Part<'_>) -> Rule {
        let mut calibration = Calibration::of(part, 160);
        loop {
            if let Some(rule) = calibration.step(part) {
                return rule;
            }
        }
    }

    fn of(part: Part<'_>, trials: usize) -> Calibration {
        let live = (0..part.records.end()).filter(|&row| part.records.is_live(row));
        // An odd stride is less likely to fall in step with the order that rows came in.
        let rows = live.step_by((part.records.count() / trials) | 1).collect();
        Calibration { rows, trials: Vec::new() }
    }

    /// Runs a few trials, and gives the rule after the last.
    pub fn step(&mut self, part: Part<'_>) -> Option<Rule> {
        const TRIALS: usize = 24;
        if self.rows.is_empty() {
            return Some(self.choose(part));
        }
        let rows = self.rows.split_off(self.rows.len().saturating_sub(TRIALS));
        let points = Points::of_rows(part.records, &rows);
        // A trial's scratch grows far past a search's, so no thread keeps it.
        let run = |searcher: &mut _, (at, &row)| Trial::run(searcher, part, points.get(at), row);
        self.trials.par_extend(rows.par_iter().enumerate().map_init(Searcher::default, run));
        None
    }

    fn choose(&self, part: Part<'_>) -> Rule {
        let trials = &self.trials;
        let meets = |share: f32, reach: f32, cap: f32, depth: f32| {
            let target = share + (1.0 - share) * CAUTION / (trials.len() as f32).sqrt();
            Limits { reach, cap, depth: depth as usize }.judge(trials).0 >= target
        };
        let (rows, any) = (part.firsts.max(1) as f32, f32::INFINITY);
        let depth = least(32.0, rows.max(64.0), |depth| meets(1.0 - SCORING_LOSS, any, any, depth));
        let cap = SLACK * least(LEAST_CAP, 4.0 * rows, |cap| meets(TARGET, any, cap, depth));
        let reach = least(LEAST_REACH, 1e4, |reach| meets(TARGET, reach, cap, depth));
        let limits = Limits { reach, cap, depth: depth as usize };
        let ((recall, forgone), least_gap) = (limits.judge(trials), limits.least_gap(trials));
        let depth = least_gap.map_or(u32::MAX, |_| depth as u32);
        Rule {
            reach,
            least_gap: least_gap.unwrap_or(SAFE_GAP),
            cap: cap / rows,
            depth,
            forgone,
            recall,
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

/// A [`Rule`] that is being tried.
struct Limits {
    reach: f32,
    cap: f32,
    depth: usize,
}

impl Limits {
    /// Where a trial would have ended, if it wouldn't have run on.
    fn stop<'a>(&self, trial: &'a Trial) -> Option<&'a Progress> {
        let capped = |now: &Progress| now.scanned as f32 >= self.cap && now.late < STILL_FINDING;
        trial.progress.iter().find(|now| {
            now.is_past_luck(K as f32) && (now.pressure(self.cap) > self.reach || capped(now))
        })
    }

    /// [`Rule::least_gap`]: one that only about one trial in 200 would have ended under. Trials
    /// in bursts say nothing of a query that is in none, so if most were there is no telling.
    fn least_gap(&self, trials: &[Trial]) -> Option<f32> {
        let stops: Vec<&Progress> = trials.iter().filter_map(|trial| self.stop(trial)).collect();
        let mut gaps: Vec<f32> =
            stops.iter().filter(|stop| !stop.in_burst).map(|stop| stop.gap).collect();
        gaps.sort_by(f32::total_cmp);
        (3 * gaps.len() > stops.len()).then(|| (0.9 * gaps[gaps.len() / 200]).min(SAFE_GAP))
    }

    /// The mean recall, and [`Rule::forgone`].
    fn judge(&self, trials: &[Trial]) -> (f32, f32) {
        let Limits { reach, cap, depth } = *self;
        let (mut lost, mut forgone) = (0, 0.0);
        for trial @ Trial { best, scored, .. } in trials {
            let stop = self.stop(trial);
            let end = stop.map_or(u32::MAX, |stop| stop.scanned);
            lost += best
                .iter()
                .filter(|best| best.candidate.found_at >= end || best.position >= depth)
                .count();
            forgone +=
                stop.filter(|stop| stop.pressure(cap) <= reach).map_or(0.0, |stop| stop.late);
            if *scored as usize > depth {
                forgone += scored_late(depth, best).min(STILL_FINDING);
            }
        }
        (1.0 - lost as f32 / (K * trials.len()) as f32, forgone / trials.len() as f32)
    }
}

/// Lets a search go on far past any rule, and notes its progress.
struct Recorder {
    progress: Vec<Progress>,
    /// Codes that are scanned in any case.
    least: u32,
    /// Codes scanned when something had last been found in the second half of them.
    last_late: u32,
}

impl Brake for Recorder {
    const DATES_ROWS: bool = true;

    fn ends_scan(&mut self, _: u32, now: Progress) -> bool {
        self.progress.push(now);
        if now.late > 0.0 {
            self.last_late = now.scanned;
        }
        // Nothing has turned up in the last seven eighths of a long scan.
        now.scanned > self.least && now.scanned / 4 > self.last_late
    }
}

impl Trial {
    /// Searches for `point`, as if the row that it is `itself` weren't stored.
    fn run(searcher: &mut Searcher, part: Part<'_>, point: &[f32], itself: Row) -> Trial {
        let least = (part.firsts as u32 / 16).max(1 << 15);
        let (mut recorder, mut work) =
            (Recorder { progress: Vec::new(), least, last_late: 0 }, Work::default());
        let task = Task { parts: &[part], point, k: K, selections: None };
        let wanted = |_, row| row != itself && part.records.is_live(row);
        searcher.scan(task, wanted, &mut recorder, &mut work);
        let best = searcher.rescorer.best().to_vec();
        Trial { progress: recorder.progress, best, scored: work.rescored }
    }
}
