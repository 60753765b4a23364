//! Scanning one index in rounds, the most promising codes first.
//!
//! Each round opens more leaves, and scans the best blocks of all that are open. It scans against the
//! limit that it began with, so batches of leaves can be worked on side by side.

use cellsync_kernels::Isa;
use cellsync_kernels::signs::{self, LANES};

use super::blocks::Harvest;
use super::frontier::Frontier;
use super::opened::{BATCH_LEAVES, Batch};
use super::scope::Scope;
use super::stop::{FLOOR, Progress, StopRule};
use super::workers::Workers;
use super::{exhaustive, own};
use crate::leaves::LeafLanes;

/// How many blocks are ranked for each that is scanned.
const RANKED_EACH: f32 = 3.5;

/// A round takes a scan this many times as far at least and at most. A longer one would let in too
/// many candidates before the limit came down.
const LEAST_GROWTH: f32 = 1.15;
const MOST_GROWTH: f32 = 8.0;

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

/// How many batches' memory a thread keeps from one search to the next.
const KEPT_BATCHES: usize = 64;

/// How many standard errors a row's lower bound lies under its estimate, in an index of so many
/// `rows`, after so many codes were `chosen`.
pub(super) fn margin(rows: usize, chosen: usize) -> f32 {
    match (rows, chosen) {
        // Among so few rows, a margin that loses none costs next to nothing.
        (..=2048, _) => 5.0,
        // This loses about one true neighbour in 500.
        (_, ..=100_000) => 2.4,
        // The long scans that are left have candidates by the thousand, and the fewest neighbours.
        _ => 2.0,
    }
}

/// The large arrays of a [`Scan`], which a thread keeps from one search to the next.
#[derive(Debug, Default)]
pub(super) struct ScanMemory {
    lanes: LeafLanes,
    leaves: Frontier,
    blocks: Vec<Frontier>,
}

/// One part's share of a search.
pub(super) struct Scan<'a> {
    scope: Scope<'a>,
    lanes: LeafLanes,
    unopened: Frontier,
    opened: Vec<Batch<'a>>,
    /// How many leaves those have.
    leaves: usize,
    /// Memory for more of them.
    spare: Vec<Frontier>,
    /// The average mean and variance of the leaves that were opened last.
    edge: Option<(f32, f32)>,
    /// [`own::OwnLeaves::distance`].
    own_distance: f32,
    /// The codes that were chosen, and how many of those passed the filter.
    chosen: usize,
    matched: usize,
    /// Once it is exhaustive, the lanes of the leaves that it has yet to scan.
    exhaustive: Option<std::ops::Range<u32>>,
}

impl<'a> Scan<'a> {
    /// Ranks the leaves, opens the query's own, and scans a few of their blocks.
    pub fn start(scope: Scope<'a>, memory: ScanMemory, harvest: &mut Harvest) -> Scan<'a> {
        let ScanMemory { mut lanes, leaves: mut unopened, blocks: mut spare } = memory;
        unopened.clear();
        let own = own::rank_leaves(&scope, &mut lanes, &mut unopened);
        own.probes.iter().for_each(|probe| unopened.remove(probe.lane as usize));
        let batch = |probes| {
            let mut batch = Batch::new(spare.pop().unwrap_or_default());
            batch.open(&scope, probes, own.distance);
            batch
        };
        let mut opened = Vec::from_iter(own.probes.chunks(BATCH_LEAVES).map(batch));
        opened
            .iter_mut()
            .take(1)
            .for_each(|nearest| nearest.scan(&scope, FIRST_BLOCKS, &[], f32::INFINITY));
        let exhaustive =
            (scope.part.rule == StopRule::EXHAUSTIVE).then(|| 0..unopened.lanes() as u32);
        let (leaves, own_distance) = (own.probes.len(), own.distance);
        let mut scan = Scan {
            scope,
            lanes,
            unopened,
            opened,
            leaves,
            spare,
            edge: None,
            own_distance,
            chosen: 0,
            matched: 0,
            exhaustive,
        };
        scan.gather(harvest);
        scan
    }

    pub fn into_memory(mut self) -> ScanMemory {
        self.spare.extend(self.opened.into_iter().rev().map(|batch| batch.frontier));
        self.spare.drain(..self.spare.len().saturating_sub(KEPT_BATCHES));
        ScanMemory { lanes: self.lanes, leaves: self.unopened, blocks: self.spare }
    }

    pub fn scope(&self) -> &Scope<'a> {
        &self.scope
    }

    /// How many leaves it has opened.
    pub fn leaves(&self) -> usize {
        self.leaves
    }

    /// The budget that it must reach before the stop rule has a say, if it has yet to.
    pub fn committed_budget(&self) -> Option<f32> {
        match (&self.exhaustive, self.due()) {
            (Some(lanes), _) => Some(if lanes.is_empty() { 0.0 } else { f32::INFINITY }),
            (None, 0) => None,
            (None, due) => Some(
                ((self.chosen + due * LANES) as f32)
                    .max(FLOOR)
                    .max(LEAST_GROWTH * self.chosen as f32),
            ),
        }
    }

    /// Where a search for `k` hits stands, if the worst so far is at `limit`.
    pub fn progress(&self, k: usize, limit: f32, workers: &mut Workers) -> Progress {
        let Scope { part, query, selection, .. } = self.scope;
        let dim = part.records.anchors().space().dim() as f32;
        let dimensions = [PLAUSIBLE_DIMENSIONS.min(dim), dim];
        let blocks = self.opened.iter().map(|batch| (&batch.frontier, LANES as f32));
        let all = [(&self.unopened, part.codes_per_leaf)].into_iter().chain(blocks);
        let mut jobs = Vec::from_iter(all.map(|(frontier, codes)| (frontier, [codes; 2])));
        workers.run(&mut jobs, |(frontier, codes)| {
            *codes = frontier.weigh(query, limit, dimensions).map(|weight| weight * codes[0]);
        });
        let [plausible, normal] =
            [0, 1].map(|at| jobs.iter().map(|(_, codes)| codes[at]).sum::<f32>());
        let rarity = match selection {
            Some(_) => (self.chosen + 1) as f32 / (self.matched + 1) as f32,
            None => part.rows as f32 / part.records.count() as f32,
        };
        let (scanned, depth) = (self.chosen as f32, k as f32 / 10.0 * rarity);
        Progress {
            scanned,
            depth,
            share: self.scope.share,
            plausible,
            by_chance: NORMAL_TAIL * normal,
        }
    }

    /// Scans one round towards `budget`, for rows within `limit`. Returns false if it has got there.
    pub fn advance(
        &mut self,
        budget: f32,
        limit: f32,
        workers: &mut Workers,
        harvest: &mut Harvest,
    ) -> bool {
        let chosen = self.chosen as f32;
        if budget < LEAST_GROWTH * chosen || budget == 0.0 {
            return false;
        }
        self.scope.margin = margin(self.scope.part.rows, self.chosen);
        let target = budget.min((MOST_GROWTH * chosen).max(FLOOR));
        if budget.min(self.scope.part.rows as f32) >= SHARED_BUDGET {
            workers.call_helpers();
        }
        let all = 0..self.unopened.lanes() as u32;
        // The budget shrinks as the limit falls, so the next few rounds alone are certain at first.
        let is_firm =
            budget == f32::INFINITY || chosen * FIRM_ONE_IN >= self.scope.part.rows as f32;
        let foreseen = if self.scope.selection.is_some() { 4.0 * target } else { target };
        let expected = if is_firm && chosen >= FLOOR / 2.0 { budget } else { budget.min(foreseen) };
        if exhaustive::is_cheaper(&self.scope, expected) {
            self.exhaustive.get_or_insert(all.clone());
        }
        if self.exhaustive.is_some() {
            self.scan_in_order((target - chosen) as usize, limit, workers, harvest);
            return true;
        }
        let before = self.chosen;
        self.scan_best(target as usize, limit, workers);
        self.gather(harvest);
        if self.chosen == before {
            // Nothing is left, unless damage has hidden some blocks' centroids.
            self.exhaustive = Some(if self.unopened.is_empty() { 0..0 } else { all });
        }
        true
    }

    /// Opens more leaves, and scans the best blocks until about `target` codes have been chosen.
    fn scan_best(&mut self, target: usize, limit: f32, workers: &mut Workers) {
        let Scan { ref scope, ref lanes, own_distance, .. } = *self;
        let edge = self.edge.map(|(mean, variance)| (mean - limit, variance));
        let (optimism, mut picked) =
            (Frontier::optimism(scope.query, edge), Vec::with_capacity(256));
        let ranked: usize = self.opened.iter().map(|batch| batch.blocks * LANES).sum();
        let count =
            ((RANKED_EACH * target as f32 - ranked as f32) / scope.part.codes_per_leaf).ceil();
        self.edge = self.unopened.take(count as usize, optimism, &mut picked).or(self.edge);
        self.leaves += picked.len();

        let wanted = target.saturating_sub(self.chosen).div_ceil(LANES);
        // An odd stride doesn't fall in step with the lanes of a leaf.
        let stride = (wanted / SAMPLED_BLOCKS) | 1;
        let fresh = picked.chunks(BATCH_LEAVES);
        let leaves = std::iter::repeat_n(&[][..], self.opened.len()).chain(fresh.clone());
        self.opened.extend(fresh.map(|_| Batch::new(self.spare.pop().unwrap_or_default())));
        let sample = || Vec::with_capacity(3 * BATCH_LEAVES * LANES / stride);
        let mut jobs = Vec::from_iter(
            self.opened.iter_mut().zip(leaves).map(|(batch, leaves)| (batch, leaves, sample())),
        );
        workers.run(&mut jobs, |(batch, leaves, sample)| {
            batch.open(scope, &scope.measure(lanes, leaves), own_distance);
            sample.extend(batch.frontier.rank(optimism).iter().step_by(stride));
        });

        let wanted = wanted.saturating_sub(jobs.iter().map(|(batch, ..)| batch.due()).sum());
        let mut sample = Vec::from_iter(jobs.iter().map(|(.., sample)| &sample[..])).concat();
        sample.resize(sample.len().next_multiple_of(LANES), f32::INFINITY);
        let worst = signs::threshold(Isa::best(), &sample, wanted.div_ceil(stride).max(1));
        workers.run(&mut self.opened, |batch| {
            let lanes = batch.frontier.take_ranked(worst, wanted);
            batch.scan(scope, usize::MAX, &lanes, limit);
        });
    }

    fn due(&self) -> usize {
        self.opened.iter().map(Batch::due).sum()
    }

    /// Collects what the batches have scanned.
    fn gather(&mut self, harvest: &mut Harvest) {
        for batch in &mut self.opened {
            self.chosen += std::mem::take(&mut batch.chosen) * LANES;
            self.matched += batch.harvest.matched;
            harvest.take_from(&mut batch.harvest);
        }
    }

    /// Takes an exhaustive scan about `codes` further.
    fn scan_in_order(
        &mut self,
        codes: usize,
        limit: f32,
        workers: &mut Workers,
        harvest: &mut Harvest,
    ) {
        let Scan { ref scope, ref lanes, .. } = *self;
        let share = codes as f32 / scope.part.rows as f32;
        let count = 1 + (share.min(1.0) * self.unopened.lanes() as f32) as usize;
        let next = Vec::from_iter(self.exhaustive.iter_mut().flatten().take(count));
        let mut jobs =
            Vec::from_iter(next.chunks(BATCH_LEAVES).map(|some| (some, Harvest::default())));
        workers.run(&mut jobs, |(some, harvest)| {
            exhaustive::scan(scope, &scope.measure(lanes, some), limit, harvest);
        });
        jobs.iter_mut().for_each(|(_, some)| harvest.take_from(some));
        self.chosen += codes;
    }
}
