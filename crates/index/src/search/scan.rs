//! Scanning one index in rounds, the most promising codes first.
//!
//! Each round opens more leaves, and scans the best blocks of all that are open. It scans against the
//! limit that it began with, so its shards can be worked on side by side.

use cellsync_kernels::Isa;
use cellsync_kernels::groups::Optimism;
use cellsync_kernels::signs::{self, LANES};

use super::blocks::Harvest;
use super::exhaustive::Method;
use super::frontier::Frontier;
use super::rerank::WIDEST_MARGIN;
use super::rivals::Squaring;
use super::scope::Scope;
use super::shard::{BATCH_LEAVES, Shard};
use super::stop::{FLOOR, Progress, StopRule};
use super::unopened::Unopened;
use super::witnesses::Witnesses;
use super::workers::{SHARES, Workers};
use super::{Part, exhaustive, own};
use crate::filter::Selection;
use crate::leaves::LeafPosition;

/// How many blocks are ranked for each that is scanned.
const RANKED_EACH: f32 = 3.5;

/// A round takes a scan this many times as far at least and at most. A longer one would date its
/// witnesses too roughly.
const LEAST_GROWTH: f32 = 1.15;
const MOST_GROWTH: f32 = 3.0;

/// Once a scan has chosen a code for one row in this many, its limit will fall little further.
const FIRM_ONE_IN: f32 = 20.0;

/// The blocks that are scanned before there is any limit, so that each of their rows is a candidate.
const FIRST_BLOCKS: usize = 16;

/// Real embeddings vary in few directions around a centroid. How often a member lies far towards a
/// query falls about as it would in this many dimensions, for text and photos alike.
const PLAUSIBLE_DIMENSIONS: f32 = 32.0;

/// Where hits lie, the normal distribution's tail is about this share of [`Frontier::weigh`]'s weight.
const NORMAL_TAIL: f32 = 0.1;

/// A scan with a budget of this many codes is shared among the cores.
const SHARED_BUDGET: f32 = 30_000.0;

/// An index with no more rows and no larger a share of the search's, such as a tablet's captures, is scanned
/// as if all its leaves were loose. That one pass is quicker than rounds of its own.
const SMALL_ROWS: usize = 25_000;
const SMALL_SHARE: f32 = 1.0 / 64.0;

/// Fewer leaves aren't worth a shard of their own, whose loads would have nothing to overlap with.
const SHARD_LEAVES: usize = 8;

/// A round's blocks are chosen by a threshold, from a sample of the ranks. About this many of all the blocks
/// that the scan will then have chosen are in the sample.
const SAMPLED_BLOCKS: usize = 500;

/// Among so few rows, a margin that loses no hit costs next to nothing.
const FEW_ROWS: usize = 2048;

/// How many standard errors a row's lower bound lies under its estimate, in an index of so many
/// `rows`, after so many codes were `chosen`.
pub(super) fn margin(rows: usize, chosen: usize) -> f32 {
    match (rows, chosen) {
        (..=FEW_ROWS, _) => 5.0,
        (_, ..=100_000) => WIDEST_MARGIN,
        // The long scans that are left have candidates by the thousand, and the fewest neighbours.
        _ => 2.0,
    }
}

/// Whether a hard query would be shared among the cores.
pub(super) fn may_be_shared(part: &Part<'_>) -> bool {
    part.rows as f32 >= 2.0 * SHARED_BUDGET
}

/// The large arrays of a [`Scan`], which a thread keeps from one search to the next.
#[derive(Debug, Default)]
pub(super) struct ScanMemory {
    unopened: Unopened,
    shards: Vec<Shard<'static>>,
}

/// One part's share of a search.
pub(super) struct Scan<'a> {
    scope: Scope<'a>,
    unopened: Unopened,
    shards: Vec<Shard<'a>>,
    /// How many of those have leaves.
    used: usize,
    /// The average mean and variance of the leaves that were opened last.
    edge: Option<(f32, f32)>,
    /// [`Frontier::quantiles`] of all the leaves.
    quantiles: Option<[f32; 2]>,
    /// [`own::OwnLeaves::distance`].
    own_distance: f32,
    /// [`own::OwnLeaves::rivals`].
    rivals: f32,
    /// [`own::OwnLeaves::is_foreign`].
    is_foreign: bool,
    squaring: Squaring,
    /// [`StopRule::trusts_widths`], as of the last round.
    trusts_widths: bool,
    /// The loose leaves, until it has scanned them. They count against no budget.
    loose: Vec<LeafPosition>,
    /// The codes that were chosen, and how many of those passed the filter.
    chosen: usize,
    matched: usize,
    /// How many had been chosen before the last round, or none if that was of the loose leaves.
    round_start: usize,
    /// The distance of the worst hit before this round.
    limit: f32,
    /// Once it is exhaustive, the leaves that it has yet to scan.
    exhaustive: Option<Vec<LeafPosition>>,
    /// The filter's matches, once it has ended because scoring them all is quicker.
    pub unscored_matches: Option<&'a Selection>,
}

impl<'a> Scan<'a> {
    /// Ranks the leaves, opens the query's own, and scans a few of their blocks.
    pub fn start(
        scope: Scope<'a>,
        memory: ScanMemory,
        workers: &mut Workers,
        harvest: &mut Harvest,
    ) -> Scan<'a> {
        let ScanMemory { mut unopened, mut shards } = memory;
        let loose = unopened.estimate(&scope, workers);
        let quantiles = unopened.quantiles();
        shards.resize_with(SHARES, Shard::default);
        let exhaustive =
            (scope.part.rule == StopRule::EXHAUSTIVE).then(|| exhaustive::leaves(&scope));
        let mut scan = Scan {
            scope,
            unopened,
            shards,
            used: 1,
            edge: None,
            quantiles,
            own_distance: 0.0,
            rivals: 0.0,
            is_foreign: false,
            squaring: Squaring::NONE,
            trusts_widths: true,
            loose,
            chosen: 0,
            matched: 0,
            round_start: 0,
            limit: f32::INFINITY,
            exhaustive,
            unscored_matches: None,
        };
        let is_small = scope.part.rows <= SMALL_ROWS && scope.share <= SMALL_SHARE;
        // An earlier part's candidates will give the pass a limit.
        if is_small && !harvest.candidates.is_empty() {
            (scan.loose, scan.exhaustive) = (exhaustive::leaves(&scope), Some(Vec::new()));
        } else {
            scan.open_own_leaves(workers, harvest);
        }
        scan
    }

    fn open_own_leaves(&mut self, workers: &mut Workers, harvest: &mut Harvest) {
        let own = own::find(&self.scope, &mut self.unopened, workers);
        (self.own_distance, self.rivals) = (own.distance, own.rivals);
        (self.is_foreign, self.squaring) = (own.is_foreign, own.squaring);
        self.shards[0].open(&self.scope, &own.positions, own.distance);
        self.shards[0].scan(&self.scope, FIRST_BLOCKS, &[], f32::INFINITY);
        self.gather(harvest);
    }

    pub fn into_memory(self) -> ScanMemory {
        let shards = self.shards.into_iter().map(Shard::recycle).collect();
        ScanMemory { unopened: self.unopened, shards }
    }

    pub fn scope(&self) -> &Scope<'a> {
        &self.scope
    }

    /// How many leaves it has opened.
    pub fn leaves(&self) -> usize {
        self.unopened.taken()
    }

    /// The share of its hits that reranking may risk. A long ranked scan meets most of its hits twice,
    /// so it loses far fewer than it risks.
    pub fn most_risk(&self) -> f32 {
        let is_long = self.exhaustive.is_none() && self.chosen as f32 >= SHARED_BUDGET;
        match self.scope.part.rows {
            ..=FEW_ROWS => 0.0,
            _ if is_long => 0.03,
            _ => 0.006,
        }
    }

    /// Takes the distance of the worst hit so far, between two rounds.
    pub fn set_limit(&mut self, limit: f32) {
        self.limit = limit;
    }

    /// About how many codes it had chosen when it met a row of the last round. Near rows come ever
    /// more rarely, so that is before the round's middle.
    pub fn met_at(&self) -> f32 {
        (self.round_start as f32 * self.chosen as f32).sqrt()
    }

    /// The budget that it must reach before the stop rule has a say, if it has yet to.
    pub fn committed_budget(&self) -> Option<f32> {
        match (&self.exhaustive, self.due()) {
            (Some(left), _) => Some(if left.is_empty() { 0.0 } else { f32::INFINITY }),
            (None, _) if self.are_loose_leaves_due() => Some(0.0),
            (None, 0) => None,
            (None, due) => {
                Some(((self.chosen + due) as f32).max(FLOOR).max(LEAST_GROWTH * self.chosen as f32))
            }
        }
    }

    /// Where a search for `k` hits stands, with only this part's plausible codes.
    pub fn progress(&mut self, k: usize, witnesses: &Witnesses, workers: &mut Workers) -> Progress {
        let Scope { part, selection, .. } = self.scope;
        let dim = part.records.anchors().space().dim() as f32;
        let dimensions = [PLAUSIBLE_DIMENSIONS.min(dim), dim];
        let [plausible, normal] = self.weigh(dimensions, workers);
        let rarity = match selection {
            Some(_) => (self.chosen + 1) as f32 / (self.matched + 1) as f32,
            None => part.rows as f32 / part.records.count() as f32,
        };
        let (scanned, depth) = (self.chosen as f32, k as f32 / 10.0 * rarity);
        let worst = self.squaring.of_row(self.limit);
        let now = Progress {
            scanned,
            late: witnesses.late(self.scope.number, scanned, k),
            guidance: self.guidance(),
            latest_hit: witnesses.latest_hit(self.scope.number, k),
            remoteness: worst / self.usual_block_variance(),
            unlikeness: self
                .quantiles
                .map_or(0.0, |[_, usual]| worst / self.squaring.of_row(usual)),
            is_foreign: self.is_foreign,
            in_rivals: self.rivals * part.codes_per_leaf,
            depth,
            rows: part.rows as f32,
            share: self.scope.share,
            plausible,
            by_chance: NORMAL_TAIL * normal,
        };
        self.trusts_widths = part.rule.trusts_widths(&now);
        now
    }

    /// About the median variance of the opened leaves' blocks.
    fn usual_block_variance(&self) -> f32 {
        let mut variances =
            Vec::from_iter(self.shards.iter().map(|shard| &shard.block_variances[..])).concat();
        if variances.is_empty() {
            return f32::INFINITY;
        }
        let middle = variances.len() / 2;
        *variances.select_nth_unstable_by(middle, f32::total_cmp).1
    }

    /// [`Frontier::weigh`] of all the unscanned codes. A residual list's width says little of its rows,
    /// so each is taken to weigh as the average leaf does.
    fn weigh(&self, dimensions: [f32; 2], workers: &mut Workers) -> [f32; 2] {
        let (groves, Scope { part, query, .. }) = (self.unopened.groves(), self.scope);
        let leaf_codes = part.codes_per_leaf * self.unopened.lanes_per_primary();
        let weigh = |(frontier, end): (&Frontier, usize)| {
            frontier.weigh(end, query, self.limit, dimensions)
        };
        let sums = &mut [[0.0; 2]; SHARES][..self.used.max(groves.len())];
        workers.run(sums, |number, sums| {
            let leaves = groves.get(number).map_or([0.0; 2], |it| weigh(it.primary_leaves()));
            let blocks = &self.shards[number].frontier;
            let blocks = weigh((blocks, blocks.lanes()));
            *sums = [0, 1].map(|at| leaves[at] * leaf_codes + blocks[at] * LANES as f32);
        });
        [0, 1].map(|at| sums.iter().map(|sums| sums[at]).sum())
    }

    /// [`Progress::guidance`]. The good leaves are the nearest tenth, or those at the edge if they are nearer.
    fn guidance(&self) -> f32 {
        self.quantiles.zip(self.edge).map_or(f32::INFINITY, |([near, usual], (edge, _))| {
            (usual - near.min(edge)) / (usual - self.limit).max(0.0)
        })
    }

    /// Scans one round towards `budget`. Returns false if it has got there.
    pub fn advance(&mut self, budget: f32, workers: &mut Workers, harvest: &mut Harvest) -> bool {
        let chosen = self.chosen as f32;
        let is_spent = budget < LEAST_GROWTH * chosen || budget == 0.0;
        if !is_spent && budget.min(self.scope.part.rows as f32) >= SHARED_BUDGET {
            workers.share();
        }
        if self.are_loose_leaves_due() || (is_spent && !self.loose.is_empty()) {
            let loose = std::mem::take(&mut self.loose);
            self.scan_primaries(&loose, workers, harvest);
            self.round_start = 0;
            return true;
        }
        if is_spent {
            return false;
        }
        self.scope.margin = margin(self.scope.part.rows, self.chosen);
        self.round_start = self.chosen;
        let next = (MOST_GROWTH * chosen).max(FLOOR);
        // A short last round would cost more than it saved.
        let target = if budget < 1.5 * next { budget } else { next };
        // The budget shrinks as the limit falls, so the next few rounds alone are certain at first.
        let is_firm =
            budget == f32::INFINITY || chosen * FIRM_ONE_IN >= self.scope.part.rows as f32;
        let foreseen = if self.scope.selection.is_some() { 4.0 * target } else { target };
        let expected = if is_firm && chosen >= FLOOR / 2.0 { budget } else { budget.min(foreseen) };
        match exhaustive::quickest(&self.scope, expected) {
            Method::Ranked => {}
            Method::Exhaustive => {
                _ = self.exhaustive.get_or_insert_with(|| exhaustive::leaves(&self.scope))
            }
            Method::Matches => {
                (self.exhaustive, self.unscored_matches) = (Some(Vec::new()), self.scope.selection);
                return true;
            }
        }
        if self.exhaustive.is_some() {
            self.scan_in_order((target - chosen) as usize, workers, harvest);
            return true;
        }
        let before = self.chosen;
        self.scan_best(target as usize, workers);
        self.gather(harvest);
        if self.chosen == before {
            // Nothing is left, unless damage has hidden some blocks' centroids.
            let left = (!self.unopened.is_empty()).then(|| exhaustive::leaves(&self.scope));
            self.exhaustive = Some(left.unwrap_or_default());
        }
        true
    }

    /// Opens more leaves, and scans the best blocks until about `target` codes have been chosen.
    fn scan_best(&mut self, target: usize, workers: &mut Workers) {
        let Scan { ref scope, own_distance, limit, .. } = *self;
        let edge = self.edge.map(|(mean, variance)| (mean - limit, variance));
        let optimism = match self.trusts_widths {
            true => Frontier::optimism(scope.query, edge),
            false => Optimism::Variance(0.0),
        };
        let ranked: usize = self.shards.iter().map(|shard| shard.codes).sum();
        let count =
            ((RANKED_EACH * target as f32 - ranked as f32) / scope.part.codes_per_leaf).ceil();
        let (picked, edge) = self.unopened.take(count as usize, optimism, workers);
        self.edge = edge.or(self.edge);
        self.used = (picked.len() / SHARD_LEAVES).clamp(self.used, workers.shares());

        let wanted = target.saturating_sub(self.chosen).div_ceil(LANES);
        // An odd stride doesn't fall in step with the lanes of a leaf.
        let stride = (target / LANES / SAMPLED_BLOCKS) | 1;
        let (shards, used) = (&mut self.shards[..self.used], self.used);
        workers.run(shards, |number, shard| {
            let own = Vec::from_iter(picked.iter().copied().skip(number).step_by(used));
            shard.open(scope, &own, own_distance);
            shard.sample.clear();
            shard.sample.extend(shard.frontier.sample(optimism, stride));
        });

        let due: usize = shards.iter().map(|shard| shard.due_codes).sum();
        let wanted = wanted.saturating_sub(due / LANES);
        let mut sample = Vec::from_iter(shards.iter().map(|shard| &shard.sample[..])).concat();
        sample.resize(sample.len().next_multiple_of(LANES), f32::INFINITY);
        let worst = signs::threshold(Isa::best(), &sample, wanted.div_ceil(stride).max(1));
        workers.run(shards, |_, shard| {
            let lanes = shard.frontier.take_within(optimism, worst, wanted);
            shard.scan(scope, usize::MAX, &lanes, limit);
        });
    }

    /// They wait for a limit that keeps most of their rows from being candidates.
    fn are_loose_leaves_due(&self) -> bool {
        !self.loose.is_empty() && self.chosen as f32 >= FLOOR / 2.0
    }

    fn due(&self) -> usize {
        self.shards.iter().map(|shard| shard.due_codes).sum()
    }

    /// Collects what the shards have scanned.
    fn gather(&mut self, harvest: &mut Harvest) {
        for shard in &mut self.shards {
            self.chosen += std::mem::take(&mut shard.chosen);
            self.matched += shard.harvest.matched;
            harvest.take_from(&mut shard.harvest);
        }
    }

    /// Takes an exhaustive scan about `codes` further.
    fn scan_in_order(&mut self, codes: usize, workers: &mut Workers, harvest: &mut Harvest) {
        let share = codes as f32 / self.scope.part.rows as f32;
        let count = 1 + (share.min(1.0) * self.unopened.primary_lanes() as f32) as usize;
        let left = self.exhaustive.get_or_insert_default();
        let next = Vec::from_iter(left.drain(..count.min(left.len())));
        self.scan_primaries(&next, workers, harvest);
        self.chosen += codes;
    }

    /// Scans the primary copies in `some` leaves.
    fn scan_primaries(
        &mut self,
        some: &[LeafPosition],
        workers: &mut Workers,
        harvest: &mut Harvest,
    ) {
        let Scan { ref scope, limit, .. } = *self;
        let batch_len = some.len().div_ceil(workers.shares()).clamp(1, BATCH_LEAVES);
        let (shards, used) = (&mut self.shards[..workers.shares()], workers.shares());
        workers.run(shards, |number, shard| {
            for batch in some.chunks(batch_len).skip(number).step_by(used) {
                shard.scan_primaries(scope, batch, limit);
            }
        });
        shards.iter_mut().for_each(|shard| harvest.take_from(&mut shard.harvest));
    }
}
