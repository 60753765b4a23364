//! Scanning one index in rounds, the most promising codes first.
//!
//! Each round opens more leaves, and scans the best blocks of all that are open. It scans against the
//! limit that it began with, so its chunks can run side by side.

use cellsync_kernels::signs::LANES;

use super::blocks::{self, Block, Harvest};
use super::frontier::Frontier;
use super::opened::Opened;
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

/// A scan with a budget of this many codes is shared among the cores, in chunks of so many leaves or
/// blocks.
const SHARED_BUDGET: f32 = 30_000.0;
const CHUNK_LEAVES: usize = 32;
const CHUNK_BLOCKS: usize = 192;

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
    frontiers: [Frontier; 2],
}

/// One part's share of a search.
pub(super) struct Scan<'a> {
    scope: Scope<'a>,
    lanes: LeafLanes,
    unopened: Frontier,
    opened: Opened<'a>,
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
        let ScanMemory { mut lanes, frontiers: [mut unopened, blocks] } = memory;
        unopened.clear();
        let own = own::rank_leaves(&scope, &mut lanes, &mut unopened);
        own.probes.iter().for_each(|probe| unopened.remove(probe.lane as usize));
        let mut opened = Opened::new(blocks);
        opened.open(&scope, &own.probes, own.distance);
        let (edge, own_distance, first) = (None, own.distance, opened.due.len().min(FIRST_BLOCKS));
        let mut scan = Scan {
            scope,
            lanes,
            unopened,
            opened,
            edge,
            own_distance,
            chosen: 0,
            matched: 0,
            exhaustive: None,
        };
        scan.scan_due(first, f32::INFINITY, &mut Workers::default(), harvest);
        if scope.part.rule == StopRule::EXHAUSTIVE {
            scan.exhaustive = Some(0..scan.unopened.lanes() as u32);
        }
        scan
    }

    pub fn into_memory(self) -> ScanMemory {
        ScanMemory { lanes: self.lanes, frontiers: [self.unopened, self.opened.frontier] }
    }

    pub fn scope(&self) -> &Scope<'a> {
        &self.scope
    }

    /// How many leaves it has opened.
    pub fn leaves(&self) -> usize {
        self.opened.leaves
    }

    /// The budget that it must reach before the stop rule has a say, if it has yet to.
    pub fn committed_budget(&self) -> Option<f32> {
        match (&self.exhaustive, self.opened.due.len()) {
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
    pub fn progress(&self, k: usize, limit: f32) -> Progress {
        let Scope { part, query, selection, .. } = self.scope;
        let dim = part.records.anchors().space().dim() as f32;
        let [leaves, blocks] = [&self.unopened, &self.opened.frontier]
            .map(|frontier| frontier.weigh(query, limit, [PLAUSIBLE_DIMENSIONS.min(dim), dim]));
        let [plausible, normal] =
            [0, 1].map(|at| leaves[at] * part.codes_per_leaf + blocks[at] * LANES as f32);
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
        self.choose(target as usize, limit, workers);
        if self.opened.due.is_empty() {
            // Nothing is left, unless damage has hidden some blocks' centroids.
            self.exhaustive = Some(if self.unopened.is_empty() { 0..0 } else { all });
        }
        self.scan_due(self.opened.due.len(), limit, workers, harvest);
        true
    }

    /// Opens more leaves, and makes the best blocks due until about `target` codes have been chosen.
    fn choose(&mut self, target: usize, limit: f32, workers: &mut Workers) {
        let Scan { ref scope, ref lanes, own_distance, .. } = *self;
        let edge = self.edge.map(|(mean, variance)| (mean - limit, variance));
        let (optimism, mut picked) =
            (Frontier::optimism(scope.query, edge), Vec::with_capacity(256));
        let unranked = RANKED_EACH * target as f32 - (self.opened.blocks * LANES) as f32;
        let count = (unranked / scope.part.codes_per_leaf).ceil() as usize;
        self.edge = self.unopened.take(count, optimism, &mut picked).or(self.edge);
        workers.run(picked.chunks(CHUNK_LEAVES), &mut self.opened, |some, opened| {
            opened.open(scope, &scope.measure(lanes, some), own_distance);
        });
        let count = target.saturating_sub(self.chosen).div_ceil(LANES);
        self.opened.frontier.take(
            count.saturating_sub(self.opened.due.len()),
            optimism,
            &mut picked,
        );
        self.opened.choose(&picked);
    }

    /// Scans the first `count` of the blocks that are due.
    fn scan_due(&mut self, count: usize, limit: f32, workers: &mut Workers, harvest: &mut Harvest) {
        let (Scan { scope, opened, .. }, matched) = (&*self, harvest.matched);
        workers.run(opened.due[..count].chunks(CHUNK_BLOCKS), harvest, |ids, harvest| {
            let mut blocks = opened.blocks_of(ids);
            if let Some(selection) = scope.selection {
                Block::keep_matching(&mut blocks, selection);
            }
            blocks::scan(scope, &blocks, limit, harvest);
        });
        self.opened.due.drain(..count);
        self.chosen += count * LANES;
        self.matched += harvest.matched - matched;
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
        workers.run(next.chunks(CHUNK_LEAVES), harvest, |some, harvest| {
            exhaustive::scan(scope, &scope.measure(lanes, some), limit, harvest);
        });
        self.chosen += codes;
    }
}
