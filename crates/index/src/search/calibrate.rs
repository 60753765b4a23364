//! Choosing an index's [`StopRule`] from the index itself.
//!
//! A *trial* searches far past any rule, and notes where its top ten turned up. Any rule can then be
//! judged by arithmetic alone. A quarter of the trials are stored rows, which are as easy as queries get.
//! The others ask for a row's *residual*: what sets it apart from its leaf. Their neighbours are
//! scattered as those of a typed word are.

use cellsync_codec::kmeans;
use cellsync_kernels::{Isa, dense};
use rayon::prelude::*;

use super::Part;
use super::searcher::{Searcher, Task};
use super::stop::{FLOOR, Progress, StopRule, least_ceiling, most_ceiling};
use crate::leaves::{Leaf, Points};
use crate::records::Row;

/// How many hits a trial looks for.
pub(super) const K: usize = 10;

/// How many trials a calibration has at most, and how many it runs in a step.
const TRIALS: usize = 1280;
const STEP_TRIALS: usize = 16;

/// A rough rule comes from this many trials. Their ceiling is good to about a third, so it is raised.
const ROUGH_TRIALS: usize = 256;
const ROUGH_MARGIN: f32 = 1.5;

/// The share of their top ten that residual trials may miss at the ceiling, and that stored rows may.
/// The hardest typed queries miss a little more than residuals do, and the codes lose more besides.
const RESIDUAL_LOSS: f32 = 0.022;
const ROW_LOSS: f32 = 0.01;

/// The share of its top ten that a search may expect to miss when it only just stops early.
const EARLY_LOSS: f32 = 0.008;

/// Each round of a trial takes it this many times as far.
const GROWTH: f32 = 1.5;

/// A rule, and the share of stored rows' neighbours that it found.
#[derive(Clone, Copy, Debug, serde::Serialize, serde::Deserialize)]
pub(crate) struct Calibrated {
    pub rule: StopRule,
    pub recall: f32,
}

/// A calibration under way.
#[derive(Debug)]
pub(crate) struct Trials {
    /// The rows that are yet to be tried, each with its point or its residual.
    queries: Vec<TrialQuery>,
    trials: Vec<Trial>,
}

#[derive(Debug)]
struct TrialQuery {
    row: Row,
    point: Vec<f32>,
    is_residual: bool,
}

#[derive(Debug)]
struct Trial {
    is_residual: bool,
    /// How it stood after each round, and the share of its top ten that it had yet to meet.
    rounds: Vec<(Progress, f32)>,
    /// How far it got, unless it scanned everything.
    reach: Option<f32>,
}

impl Trials {
    /// Picks rows evenly from all the leaves.
    pub fn new(part: Part<'_>) -> Trials {
        let width = part.records.anchors().space().width();
        let leaves = || part.branches.iter().flat_map(|branch| &branch.leaves);
        let primaries = leaves().flat_map(|leaf| {
            let rows = leaf.lists(width).into_iter().flat_map(|list| list.primary_rows());
            rows.map(move |row| (leaf, Row::from_le_bytes(*row)))
        });
        let count = part.records.count();
        let live = primaries.filter(|&(_, row)| part.records.is_live(row));
        let (own_leaves, rows): (Vec<&Leaf>, Vec<Row>) =
            live.step_by((count / TRIALS.min(count / 16).max(1)).max(1)).unzip();
        let points = Points::of_rows(part.records, &rows);
        let centroids = Points::of_centroids(width, own_leaves.into_iter());
        let middle = if rows.is_empty() { Vec::new() } else { kmeans::mean(points.iter()) };
        let query = |(at, row)| {
            let (point, is_residual) = (points.get(at), at % 4 != 0);
            let point = match is_residual {
                true => residual_query(part, point, centroids.get(at), &middle),
                false => point.to_vec(),
            };
            TrialQuery { row, point, is_residual }
        };
        let mut queries = Vec::from_iter(rows.into_iter().enumerate().map(query));
        // The first few trials must be from all over the index too.
        queries.sort_by_key(|query| query.row.wrapping_mul(0x9E37_79B9));
        Trials { queries, trials: Vec::new() }
    }

    /// Runs a few trials, and gives the rule after the last.
    pub fn step(&mut self, part: Part<'_>) -> Option<Calibrated> {
        if self.queries.is_empty() {
            return Some(self.choose(part.rows));
        }
        let queries = self.queries.split_off(self.queries.len().saturating_sub(STEP_TRIALS));
        let run = |searcher: &mut _, query: &_| Trial::run(searcher, part, query);
        // A trial's scratch grows far past a search's, so no thread keeps it.
        self.trials.par_extend(queries.par_iter().map_init(Searcher::default, run));
        None
    }

    /// A cautious rule with no early stops, once enough trials have run for one.
    pub fn rough(&self, rows: usize) -> Option<Calibrated> {
        let Calibrated { rule, recall } =
            (self.trials.len() >= ROUGH_TRIALS).then(|| self.choose(rows))?;
        let rule = StopRule { ceiling: ROUGH_MARGIN * rule.ceiling, ..StopRule::EXHAUSTIVE };
        Some(Calibrated { rule, recall })
    }

    fn choose(&self, rows: usize) -> Calibrated {
        let loss = |rule: StopRule, is_residual: bool| {
            let trials = self.trials.iter().filter(|trial| trial.is_residual == is_residual);
            trials.clone().map(|trial| trial.loss(rule)).sum::<f32>() / trials.count().max(1) as f32
        };
        let mut rule = StopRule { ceiling: least_ceiling(rows), tolerance: 0.0 };
        while rule.ceiling < most_ceiling(rows)
            && (loss(rule, true) > RESIDUAL_LOSS || loss(rule, false) > ROW_LOSS)
        {
            rule.ceiling *= 1.03;
        }
        rule.tolerance = self.tolerance(rule);
        Calibrated { rule, recall: 1.0 - loss(rule, false) }
    }

    /// The plausible codes left for each one scanned, up to which trials missed under [`EARLY_LOSS`].
    /// That must hold at the threshold itself, since all of a user's queries may lie there.
    fn tolerance(&self, rule: StopRule) -> f32 {
        let rounds = self.trials.iter().flat_map(|trial| &trial.rounds);
        let could_stop = |now: &Progress| {
            now.uncalibrated_budget() <= now.scanned && now.scanned < rule.budget(now)
        };
        let early = rounds.filter(|(now, _)| could_stop(now));
        let mut stops =
            Vec::from_iter(early.map(|(now, loss)| (now.plausible / now.scanned, *loss)));
        stops.sort_by(|a, b| a.0.total_cmp(&b.0));
        // Losses rise with the risk, so their running slack peaks where they cross the allowance.
        let (mut slack, mut peak) = (0.0, (0.0, 0.0));
        for (risk, loss) in stops {
            slack += EARLY_LOSS - loss;
            if slack > peak.0 {
                peak = (slack, risk);
            }
        }
        peak.1
    }
}

/// A point as far from the `middle` of the data as `point` is, but in the direction of its residual.
fn residual_query(part: Part<'_>, point: &[f32], centroid: &[f32], middle: &[f32]) -> Vec<f32> {
    let squared = |other| dense::squared_distance(Isa::best(), point, other);
    let stretch = (squared(middle) / squared(centroid)).sqrt();
    if !stretch.is_finite() {
        return point.to_vec();
    }
    let values = point.iter().zip(centroid).zip(middle);
    let mut query = Vec::from_iter(values.map(|((p, c), m)| m + stretch * (p - c)));
    if part.records.anchors().space().metric() == cellsync_codec::Metric::Cosine {
        let length = dense::dot(Isa::best(), &query, &query).sqrt().max(f32::MIN_POSITIVE);
        query.iter_mut().for_each(|value| *value /= length);
    }
    query
}

impl Trial {
    fn run(searcher: &mut Searcher, part: Part<'_>, query: &TrialQuery) -> Trial {
        let share = if query.is_residual { 0.3 } else { 0.1 };
        let far =
            StopRule { ceiling: (share * part.rows as f32).max(32.0 * FLOOR), tolerance: 0.0 };
        // Trials whose rounds ended at the same budgets would say nothing of those between.
        let mut growth = GROWTH * (1.0 + (query.row % 8) as f32 / 16.0);
        let mut rounds = Vec::new();
        let task = Task {
            parts: &[Part { rule: far, ..part }],
            point: &query.point,
            k: K,
            selections: None,
            hidden: Some(query.row),
        };
        let work = searcher.scan(task, |_, now, candidates| {
            rounds.push((*now, candidates));
            let budget = far.budget(now).min(std::mem::replace(&mut growth, GROWTH) * now.scanned);
            // Only an exhaustive scan shows the neighbours that ranking puts last of all.
            let is_last = now.scanned >= 0.8 * far.ceiling;
            if is_last && !query.is_residual { f32::INFINITY } else { budget }
        });
        let first_met = |row| searcher.candidates().iter().position(|one| one.row == row);
        let met = Vec::from_iter(searcher.best().iter().filter_map(|hit| first_met(hit.row)));
        let unmet =
            |candidates| met.iter().filter(|&&at| at >= candidates).count() as f32 / K as f32;
        let rounds = rounds.into_iter().map(|(now, candidates)| (now, unmet(candidates)));
        let reach = ((work.scanned as usize) < part.rows).then_some(work.scanned as f32);
        Trial { is_residual: query.is_residual, rounds: rounds.collect(), reach }
    }

    /// The share of its top ten that it would have missed under `rule`.
    fn loss(&self, rule: StopRule) -> f32 {
        let seen = self.loss_at(|now| rule.budget(now));
        // Each doubling of a scan halves its misses, so as many lie beyond it as it met in its last half.
        let unseen = |reach: f32| self.loss_at(|_| reach / 2.0) * (reach / rule.ceiling).min(1.0);
        seen + self.reach.map_or(0.0, unseen)
    }

    /// The share of the hits that it met only after a `budget`.
    fn loss_at(&self, budget: impl Fn(&Progress) -> f32) -> f32 {
        // A real search would end between two of its rounds, so take whichever is nearer.
        let last = self.rounds.iter().find(|(now, _)| budget(now) <= GROWTH.sqrt() * now.scanned);
        last.map_or(0.0, |&(_, loss)| loss)
    }
}
