//! Scanning one index in rounds, the most promising codes first.
//!
//! Each round opens more leaves, and scans the best blocks of all that are open. It scans against the
//! limit that it began with, so its shards can be worked on side by side.

use cellsync_kernels::Isa;
use cellsync_kernels::signs::{self, LANES};

use super::blocks::Harvest;
use super::exhaustive::Method;
use super::frontier::Frontier;
use super::rerank::WIDEST_MARGIN;
use super::scope::Scope;
use super::shard::{BATCH_LEAVES, Shard};
use super::stop::{FLOOR, Progress, StopRule};
use super::traffic::Stage;
use super::workers::{SHARES, Workers};
use super::{Part, exhaustive, own};
use crate::filter::Selection;
use crate::leaves::LeafLanes;

/// How many blocks are ranked for each that is scanned.
const RANKED_EACH: f32 = 3.5;

/// A round takes a scan this many times as far at least and at most. A longer one would let in too
/// many candidates before the limit came down.
const LEAST_GROWTH: f32 = 1.15;
const MOST_GROWTH: f32 = 8.0;

/// Past this many codes a round only doubles a scan, since its budget shrinks as the limit falls.
const LONG_ROUND: f32 = 65_536.0;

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

/// A round's blocks are chosen by a threshold, from a sample of the ranks with about this many under it.
const SAMPLED_BLOCKS: usize = 400;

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
    part.rule.ceiling.min(part.rows as f32) >= 2.0 * SHARED_BUDGET
}

/// The large arrays of a [`Scan`], which a thread keeps from one search to the next.
#[derive(Debug, Default)]
pub(super) struct ScanMemory {
    lanes: LeafLanes,
    leaves: Frontier,
    shards: Vec<Shard<'static>>,
}

/// One part's share of a search.
pub(super) struct Scan<'a> {
    scope: Scope<'a>,
    lanes: LeafLanes,
    unopened: Frontier,
    shards: Vec<Shard<'a>>,
    /// How many leaves those have.
    leaves: usize,
    /// The average mean and variance of the leaves that were opened last.
    edge: Option<(f32, f32)>,
    /// Their average mean before the last round.
    earlier_edge: Option<f32>,
    /// [`Frontier::quantiles`] of all the leaves.
    quantiles: Option<[f32; 2]>,
    /// [`Progress::guidance`].
    guidance: f32,
    /// [`own::OwnLeaves::distance`].
    own_distance: f32,
    /// [`own::OwnLeaves::rivals`].
    rivals: f32,
    /// The lanes of the loose leaves, until it has scanned them. They count against no budget.
    loose: Vec<u32>,
    /// The codes that were chosen, and how many of those passed the filter.
    chosen: usize,
    matched: usize,
    /// The limit of the last round, and how many codes had been chosen when a hit last lowered it.
    limit: f32,
    improved_at: usize,
    /// Once it is exhaustive, the lanes of the leaves that it has yet to scan.
    exhaustive: Option<std::ops::Range<u32>>,
    /// The filter's matches, once it has ended because scoring them all is quicker.
    pub unscored_matches: Option<&'a Selection>,
}

impl<'a> Scan<'a> {
    /// Ranks the leaves, opens the query's own, and scans a few of their blocks.
    pub fn start(scope: Scope<'a>, memory: ScanMemory, harvest: &mut Harvest) -> Scan<'a> {
        let ScanMemory { mut lanes, leaves: mut unopened, mut shards } = memory;
        unopened.clear();
        let own = own::rank_leaves(&scope, &mut lanes, &mut unopened);
        let (blocks, width) = (unopened.lanes() / LANES, scope.query.width());
        let centroids = scope.part.branches.len() * width;
        scope
            .traffic
            .add(Stage::Rank, blocks * (signs::block_bytes(width) + 4 * LANES) + centroids);
        let quantiles = unopened.quantiles();
        own.probes.iter().for_each(|probe| unopened.remove(probe.lane as usize));
        shards.resize_with(SHARES, Shard::default);
        let mut shards: Vec<Shard<'a>> = shards;
        shards[0].open(&scope, &own.probes, own.distance);
        shards[0].scan(&scope, FIRST_BLOCKS, &[], f32::INFINITY);
        let exhaustive =
            (scope.part.rule == StopRule::EXHAUSTIVE).then(|| 0..unopened.primary_lanes() as u32);
        let (leaves, own_distance) = (own.probes.len(), own.distance);
        let mut scan = Scan {
            scope,
            lanes,
            unopened,
            shards,
            leaves,
            edge: None,
            earlier_edge: None,
            quantiles,
            guidance: f32::INFINITY,
            own_distance,
            rivals: own.rivals,
            loose: own.loose,
            chosen: 0,
            matched: 0,
            limit: f32::INFINITY,
            improved_at: 0,
            exhaustive,
            unscored_matches: None,
        };
        scan.gather(harvest);
        scan
    }

    pub fn into_memory(self) -> ScanMemory {
        let shards = self.shards.into_iter().map(Shard::recycle).collect();
        ScanMemory { lanes: self.lanes, leaves: self.unopened, shards }
    }

    pub fn scope(&self) -> &Scope<'a> {
        &self.scope
    }

    /// How many leaves it has opened.
    pub fn leaves(&self) -> usize {
        self.leaves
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
        if limit < std::mem::replace(&mut self.limit, limit) {
            self.improved_at = self.chosen;
            if let Some(([near, usual], edge)) = self.quantiles.zip(self.earlier_edge) {
                self.guidance = (usual - near.min(edge)) / (usual - limit).max(0.0);
            }
        }
    }

    /// The budget that it must reach before the stop rule has a say, if it has yet to.
    pub fn committed_budget(&self) -> Option<f32> {
        match (&self.exhaustive, self.due()) {
            (Some(lanes), _) => Some(if lanes.is_empty() { 0.0 } else { f32::INFINITY }),
            (None, 0) => None,
            (None, due) => {
                Some(((self.chosen + due) as f32).max(FLOOR).max(LEAST_GROWTH * self.chosen as f32))
            }
        }
    }

    /// Where a search for `k` hits stands.
    pub fn progress(&mut self, k: usize, workers: &mut Workers) -> Progress {
        let Scope { part, query, selection, .. } = self.scope;
        let dim = part.records.anchors().space().dim() as f32;
        let dimensions = [PLAUSIBLE_DIMENSIONS.min(dim), dim];
        let shards = &mut self.shards[..workers.shares()];
        let weigh = |frontier: &Frontier| frontier.weigh(query, self.limit, dimensions);
        workers.run(shards, |_, shard| shard.weights = weigh(&shard.frontier));
        let leaves = weigh(&self.unopened);
        let [plausible, normal] = [0, 1].map(|at| {
            let blocks: f32 = shards.iter().map(|shard| shard.weights[at]).sum();
            leaves[at] * part.codes_per_leaf + blocks * LANES as f32
        });
        let rarity = match selection {
            Some(_) => (self.chosen + 1) as f32 / (self.matched + 1) as f32,
            None => part.rows as f32 / part.records.count() as f32,
        };
        let (scanned, depth) = (self.chosen as f32, k as f32 / 10.0 * rarity);
        Progress {
            scanned,
            improved_at: self.improved_at as f32,
            guidance: self.guidance,
            in_rivals: self.rivals * part.codes_per_leaf,
            depth,
            off_topic: rarity * self.scope.matches() as f32 / part.rows as f32,
            share: self.scope.share,
            plausible,
            by_chance: NORMAL_TAIL * normal,
        }
    }

    /// Scans one round towards `budget`. Returns false if it has got there.
    pub fn advance(&mut self, budget: f32, workers: &mut Workers, harvest: &mut Harvest) -> bool {
        let chosen = self.chosen as f32;
        let is_spent = budget < LEAST_GROWTH * chosen || budget == 0.0;
        if !is_spent && budget.min(self.scope.part.rows as f32) >= SHARED_BUDGET {
            workers.share();
        }
        // They wait for a limit that keeps most of them from being candidates.
        if !self.loose.is_empty() && (is_spent || chosen >= FLOOR / 2.0) {
            let loose = std::mem::take(&mut self.loose);
            self.scan_primaries(&loose, workers, harvest);
            return true;
        }
        if is_spent {
            return false;
        }
        self.scope.margin = margin(self.scope.part.rows, self.chosen);
        let next = (MOST_GROWTH * chosen).clamp(FLOOR, LONG_ROUND.max(2.0 * chosen));
        // A short last round would cost more than it saved.
        let target = if budget < 1.5 * next { budget } else { next };
        let all = 0..self.unopened.primary_lanes() as u32;
        // The budget shrinks as the limit falls, so the next few rounds alone are certain at first.
        let is_firm =
            budget == f32::INFINITY || chosen * FIRM_ONE_IN >= self.scope.part.rows as f32;
        let foreseen = if self.scope.selection.is_some() { 4.0 * target } else { target };
        let expected = if is_firm && chosen >= FLOOR / 2.0 { budget } else { budget.min(foreseen) };
        match exhaustive::quickest(&self.scope, expected) {
            Method::Ranked => {}
            Method::Exhaustive => _ = self.exhaustive.get_or_insert(all.clone()),
            Method::Matches => {
                (self.exhaustive, self.unscored_matches) = (Some(0..0), self.scope.selection);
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
            self.exhaustive = Some(if self.unopened.is_empty() { 0..0 } else { all });
        }
        true
    }

    /// Opens more leaves, and scans the best blocks until about `target` codes have been chosen.
    fn scan_best(&mut self, target: usize, workers: &mut Workers) {
        let Scan { ref scope, ref lanes, own_distance, limit, .. } = *self;
        let edge = self.edge.map(|(mean, variance)| (mean - limit, variance));
        let (optimism, mut picked) =
            (Frontier::optimism(scope.query, edge), Vec::with_capacity(256));
        let ranked: usize = self.shards.iter().map(|shard| shard.codes).sum();
        let count =
            ((RANKED_EACH * target as f32 - ranked as f32) / scope.part.codes_per_leaf).ceil();
        self.earlier_edge = self.edge.map(|(mean, _)| mean);
        self.edge = self.unopened.take(count as usize, optimism, &mut picked).or(self.edge);
        self.leaves += picked.len();

        let wanted = target.saturating_sub(self.chosen).div_ceil(LANES);
        // An odd stride doesn't fall in step with the lanes of a leaf.
        let stride = (wanted / SAMPLED_BLOCKS) | 1;
        let (shards, used) = (&mut self.shards[..workers.shares()], workers.shares());
        workers.run(shards, |number, shard| {
            let own = Vec::from_iter(picked.iter().copied().skip(number).step_by(used));
            for batch in own.chunks(BATCH_LEAVES) {
                shard.open(scope, &scope.measure(lanes, batch), own_distance);
            }
            shard.sample.clear();
            shard.sample.extend(shard.frontier.rank(optimism).iter().step_by(stride));
        });

        let due: usize = shards.iter().map(|shard| shard.due_codes).sum();
        let wanted = wanted.saturating_sub(due / LANES);
        let mut sample = Vec::from_iter(shards.iter().map(|shard| &shard.sample[..])).concat();
        sample.resize(sample.len().next_multiple_of(LANES), f32::INFINITY);
        let worst = signs::threshold(Isa::best(), &sample, wanted.div_ceil(stride).max(1));
        workers.run(shards, |_, shard| {
            let lanes = shard.frontier.take_ranked(worst, wanted);
            shard.scan(scope, usize::MAX, &lanes, limit);
        });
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
        let next = Vec::from_iter(self.exhaustive.iter_mut().flatten().take(count));
        self.scan_primaries(&next, workers, harvest);
        self.chosen += codes;
    }

    /// Scans the primary copies in the leaves of `some` lanes.
    fn scan_primaries(&mut self, some: &[u32], workers: &mut Workers, harvest: &mut Harvest) {
        let Scan { ref scope, ref lanes, limit, .. } = *self;
        let batch_len = some.len().div_ceil(workers.shares()).clamp(1, BATCH_LEAVES);
        let (shards, used) = (&mut self.shards[..workers.shares()], workers.shares());
        workers.run(shards, |number, shard| {
            for batch in some.chunks(batch_len).skip(number).step_by(used) {
                shard.scan_primaries(scope, &scope.measure(lanes, batch), limit);
            }
        });
        shards.iter_mut().for_each(|shard| harvest.take_from(&mut shard.harvest));
    }
}
