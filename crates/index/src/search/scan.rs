//! Scanning one index in rounds, the most promising codes first.
//!
//! Each round opens more leaves, and scans the best blocks of all that are open. A search that would
//! take in much of the index that way becomes *exhaustive*: it scans every primary copy once.

use cellsync_codec::Metric;
use cellsync_host::fetch_all;
use cellsync_kernels::groups::Optimism;
use cellsync_kernels::prefetch;
use cellsync_kernels::signs::LANES;

use super::blocks::{self, Block, Harvest, OpenList};
use super::frontier::Frontier;
use super::opened::Opened;
use super::stop::Progress;
use super::{Part, workers};
use crate::filter::Selection;
use crate::leaves::{
    Leaf, LeafLanes, LeafPosition, LooseLeaf, PostingList, PreparedQuery, Probe, Shape,
};

/// How many blocks are ranked for each that is scanned.
const RANKED_EACH: f32 = 3.5;

/// A row was assigned to its nearest leaf. This many leave room for the leaves made since then.
const OWN_LEAVES: usize = 6;

/// An outlier is about as near to many leaves, whose order changes whenever their centroids move. So
/// up to this many are its own, if their squared distances are within this ratio of the third's.
const TIED_LEAVES: usize = 24;
const TIED: f32 = 1.035;

/// Their estimates are noisy, so up to this many leaves are measured to find them.
const MEASURED_LEAVES: usize = 160;

/// How many standard errors a loose leaf's estimate may be too high by.
const LOOSE_MARGIN: f32 = 4.5;

/// How many times a record's squared distance from a centroid that of a near copy may be.
const NEAR_COPY: f32 = 1.02;

/// The codes that are scanned before there is any limit, so that each becomes a candidate.
const FIRST_CODES: usize = 256;

/// Real embeddings vary in few directions around a centroid. How often a member lies far towards a
/// query falls about as it would in this many dimensions, for text and photos alike.
const PLAUSIBLE_DIMENSIONS: f32 = 32.0;

/// A round of this many codes is shared among the cores, in chunks of so many leaves or blocks.
const LONG_ROUND_CODES: usize = 50_000;
const CHUNK_LEAVES: usize = 48;
const CHUNK_BLOCKS: usize = 256;

/// One part, as one search sees it.
#[derive(Clone, Copy)]
pub(super) struct Scope<'a> {
    pub part: Part<'a>,
    /// Its position among the parts.
    pub number: u32,
    pub query: &'a PreparedQuery,
    pub selection: Option<&'a Selection>,
    /// How many standard errors a row's lower bound lies under its estimate.
    pub margin: f32,
    /// Whether leaves are likely to be on the disk and not in memory.
    pub is_paging: bool,
}

impl<'a> Scope<'a> {
    #[inline]
    pub fn leaf(&self, position: LeafPosition) -> &'a Leaf {
        position.of(self.part.branches)
    }

    #[inline]
    pub fn lists(&self, position: LeafPosition) -> [PostingList<'a>; 2] {
        self.leaf(position).lists(self.query.width())
    }

    fn squared_distance(&self, probe: &Probe) -> f32 {
        self.query.squared_distance(&self.leaf(probe.position).centroid.shape, probe.distance)
    }

    /// Whether a leaf could hold a record that lies right at the query.
    #[inline]
    pub fn may_hold_query(&self, probe: &Probe, own_distance: f32) -> bool {
        self.squared_distance(probe) <= own_distance
            || self.is_within_radius(&self.leaf(probe.position).centroid.shape, probe.distance)
    }

    /// Asks the disk for some leaves at once, if they are likely to be there.
    pub fn fetch(&self, probes: &[Probe]) {
        if self.is_paging {
            let blobs = probes.iter().flat_map(|probe| &self.leaf(probe.position).blobs);
            fetch_all(blobs.map(|blob| &blob[..]), 0);
        }
    }

    /// Whether the query may be a member of a loose leaf at this distance, or a near copy of one.
    fn is_within_radius(&self, shape: &Shape, distance: f32) -> bool {
        self.query.squared_distance(shape, distance) < NEAR_COPY * shape.radius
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
    pub scope: Scope<'a>,
    lanes: LeafLanes,
    unopened: Frontier,
    opened: Opened<'a>,
    /// The average mean and variance of the leaves that were opened last.
    edge: Option<(f32, f32)>,
    /// A leaf whose squared distance is within this may hold a record that lies right at the query.
    own_distance: f32,
    /// The codes that were chosen, and how many of those passed the filter.
    chosen: usize,
    matched: usize,
    /// Once it is exhaustive, the leaves' lanes before this one have been scanned.
    exhausted: Option<usize>,
    /// Scratch.
    picked: Vec<u32>,
}

impl<'a> Scan<'a> {
    pub fn new(scope: Scope<'a>, memory: ScanMemory) -> Scan<'a> {
        let ScanMemory { lanes, frontiers: [mut unopened, blocks] } = memory;
        unopened.clear();
        let (opened, picked) = (Opened::new(blocks), Vec::with_capacity(256));
        Scan {
            scope,
            lanes,
            unopened,
            opened,
            edge: None,
            own_distance: 0.0,
            chosen: 0,
            matched: 0,
            exhausted: None,
            picked,
        }
    }

    pub fn into_memory(self) -> ScanMemory {
        ScanMemory { lanes: self.lanes, frontiers: [self.unopened, self.opened.frontier] }
    }

    /// Ranks the leaves, opens those that could hold a record that lies right at the query, and scans
    /// a few of their blocks.
    pub fn start(&mut self, harvest: &mut Harvest) {
        let scope = &{ self.scope };
        let loose = self.estimate_leaves();
        let by_centroid = match scope.query.metric() {
            Metric::Dot => self.optimism(f32::INFINITY),
            _ => Optimism::Variance(1.0),
        };
        let count = (self.unopened.lanes() / 64).clamp(2 * TIED_LEAVES, MEASURED_LEAVES);
        self.unopened.pick(count, by_centroid, &mut self.picked);
        if !loose.is_empty() {
            self.picked.extend(loose);
            self.picked.sort_unstable();
            self.picked.dedup();
        }
        let mut probes = self.measure(&self.picked);
        let mut nearest = Vec::from_iter(probes.iter().map(|probe| scope.squared_distance(probe)));
        nearest.sort_unstable_by(f32::total_cmp);
        let nth = |n: usize| nearest.iter().take(n).next_back().copied().unwrap_or(0.0);
        self.own_distance = nth(OWN_LEAVES).max(TIED * nth(3)).min(nth(TIED_LEAVES));
        probes.retain(|probe| scope.may_hold_query(probe, self.own_distance));
        probes.sort_unstable_by(|a, b| a.distance.total_cmp(&b.distance));
        probes.iter().for_each(|probe| self.unopened.remove(probe.lane as usize));
        self.opened.open(scope, &probes, self.own_distance);
        let due = self.opened.due.len().min(FIRST_CODES / LANES);
        self.scan_due(due, f32::INFINITY, harvest);
    }

    /// Fills the frontier, and returns the lanes of the loose leaves that may reach to the query.
    fn estimate_leaves(&mut self) -> Vec<u32> {
        let scope = &{ self.scope };
        let (query, mut loose) = (scope.query, Vec::new());
        self.picked.extend(0..scope.part.branches.len() as u32);
        self.lanes.estimate(scope.part.branches, &self.picked, query, |branch, estimator| {
            let start = self.unopened.lanes();
            let error = estimator.error();
            estimator
                .run(&mut self.unopened.intake(query, bytemuck::cast_slice(&branch.variances)));
            for &LooseLeaf { leaf, shape, scale } in &branch.loose {
                let lane = start + leaf as usize;
                let width = if query.metric() == Metric::Dot { 0.0 } else { shape.variance };
                let least = self.unopened.mean(lane) - width - LOOSE_MARGIN * error * scale;
                if scope.is_within_radius(&shape, least) {
                    loose.push(lane as u32);
                }
            }
        });
        loose
    }

    /// The codes that have been chosen, whether or not a filter then spared them.
    pub fn chosen(&self) -> usize {
        self.chosen
    }

    pub fn leaves(&self) -> usize {
        self.opened.leaves
    }

    /// Whether there are codes that it will scan whatever its budget.
    pub fn has_due(&self) -> bool {
        self.exhausted.map_or(!self.opened.due.is_empty(), |lane| lane < self.unopened.lanes())
    }

    pub fn is_exhaustive(&self) -> bool {
        self.exhausted.is_some()
    }

    /// Where a search for `k` hits stands, if the worst so far is at `limit`.
    pub fn progress(&self, k: usize, limit: f32) -> Progress {
        let scope = &{ self.scope };
        let dim = scope.part.records.anchors().space().dim() as f32;
        let dimensions = [PLAUSIBLE_DIMENSIONS.min(dim), dim];
        let [leaves, blocks] = [&self.unopened, &self.opened.frontier]
            .map(|frontier| frontier.weigh(scope.query, limit, dimensions));
        let codes = |at: usize| leaves[at] * scope.part.codes_per_leaf + blocks[at] * LANES as f32;
        let rows = scope.part.rows as f32;
        let rarity = match scope.selection {
            Some(_) => (self.chosen + 1) as f32 / (self.matched + 1) as f32,
            None => rows / scope.part.records.count() as f32,
        };
        Progress {
            scanned: self.chosen as f32,
            depth: k as f32 / 10.0 * rarity,
            plausible: codes(0),
            // The normal distribution's tail is about this much of its density where hits lie.
            by_chance: codes(1) / 10.0,
        }
    }

    /// Makes the scan exhaustive if that reads fewer bytes than going on to `budget` would.
    pub fn plan(&mut self, budget: f32) {
        let scope = &{ self.scope };
        let rows = scope.part.rows as f32;
        let share = scope.selection.map_or(1.0, |selection| selection.at_most() as f32 / rows);
        // In codes: the blocks that have a match, the rows, and the centroids of blocks and leaves.
        let exhaustive = 1.0 - (1.0 - share.min(1.0)).powi(LANES as i32) + 0.08;
        let ranked = exhaustive + RANKED_EACH / 8.0;
        if budget * ranked > rows * exhaustive {
            self.exhausted.get_or_insert(0);
        }
    }

    /// Scans on until about `target` codes have been chosen, for rows within `limit`.
    pub fn advance(&mut self, target: usize, limit: f32, harvest: &mut Harvest) {
        let scope = &{ self.scope };
        let more = target.saturating_sub(self.chosen);
        if let Some(start) = self.exhausted {
            return self.scan_leaves(start, more, limit, harvest);
        }
        let optimism = self.optimism(limit);
        let count = self.leaves_to_open(target);
        self.edge = self.unopened.take(count, optimism, &mut self.picked).or(self.edge);
        let (lanes, own_distance) = (&self.lanes, self.own_distance);
        let is_long = more >= LONG_ROUND_CODES;
        workers::run(
            self.picked.chunks(CHUNK_LEAVES),
            is_long,
            &mut self.opened,
            |some, opened| {
                opened.open(
                    scope,
                    &lanes.measure(scope.part.branches, scope.query, some),
                    own_distance,
                );
            },
        );
        let count = more.div_ceil(LANES).saturating_sub(self.opened.due.len());
        self.opened.frontier.take(count, optimism, &mut self.picked);
        self.opened.choose(&self.picked);
        if self.opened.due.is_empty() {
            self.exhausted = Some(if self.unopened.is_empty() { usize::MAX } else { 0 });
        }
        self.scan_due(self.opened.due.len(), limit, harvest);
    }

    /// A group's members are the likelier to be within `limit`, the wider it is. The nearer that the
    /// groups at the edge of the search come to the limit, the less that width is worth.
    fn optimism(&self, limit: f32) -> Optimism {
        let scope = &{ self.scope };
        if scope.query.metric() == Metric::Dot {
            return Optimism::Deviation(0.2 * scope.query.squared_length().sqrt());
        }
        let edge = self.edge.filter(|_| limit.is_finite());
        let share = edge.map_or(1.0, |(mean, variance)| (mean - limit) / (2.0 * variance));
        Optimism::Variance(if share.is_nan() { 0.7 } else { share.clamp(0.2, 0.7) })
    }

    /// How many more leaves it takes to choose `codes` from.
    fn leaves_to_open(&self, codes: usize) -> usize {
        let scope = &{ self.scope };
        let unranked = RANKED_EACH * codes as f32 - (self.opened.blocks * LANES) as f32;
        (unranked / scope.part.codes_per_leaf).ceil() as usize
    }

    fn measure(&self, lanes: &[u32]) -> Vec<Probe> {
        let scope = &{ self.scope };
        self.lanes.measure(scope.part.branches, scope.query, lanes)
    }

    /// Scans the first `count` of the blocks that are due.
    fn scan_due(&mut self, count: usize, limit: f32, harvest: &mut Harvest) {
        let scope = &{ self.scope };
        let (opened, matched) = (&self.opened, harvest.matched);
        let is_long = count * LANES >= LONG_ROUND_CODES;
        workers::run(opened.due[..count].chunks(CHUNK_BLOCKS), is_long, harvest, |ids, harvest| {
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

    /// Scans about `codes` primary copies, in the leaves from the lane `start` on.
    fn scan_leaves(&mut self, start: usize, codes: usize, limit: f32, harvest: &mut Harvest) {
        let scope = &{ self.scope };
        let all = self.unopened.lanes();
        let end = all.min(start + 1 + codes.saturating_mul(all) / scope.part.rows.max(1));
        self.picked.clear();
        self.picked.extend(start as u32..end as u32);
        workers::run(
            self.picked.chunks(CHUNK_LEAVES),
            codes >= LONG_ROUND_CODES,
            harvest,
            |some, harvest| {
                scan_primaries(scope, &self.measure(some), limit, harvest);
            },
        );
        self.chosen += codes;
        self.exhausted = Some(end);
    }
}

/// Scans the primary copies of the selected rows in some leaves.
fn scan_primaries(scope: &Scope<'_>, probes: &[Probe], limit: f32, harvest: &mut Harvest) {
    scope.fetch(probes);
    let mut lists = Vec::with_capacity(2 * probes.len());
    for probe in probes {
        let centroid = &scope.leaf(probe.position).centroid;
        let terms = scope.query.record_terms(&centroid.shape, probe.distance);
        for list in scope.lists(probe.position).into_iter().filter(|list| !list.rows.is_empty()) {
            list.prefetch_primaries();
            lists.push((list, OpenList::new(&list, centroid, terms)));
        }
    }
    let (mut blocks, mut lanes) = (Vec::new(), Vec::new());
    for (at, (list, open)) in lists.iter().enumerate() {
        let Some(selection) = scope.selection else {
            blocks.extend(
                (0..list.primaries().div_ceil(LANES) as u32).filter_map(|at| open.block(at)),
            );
            continue;
        };
        lists.get(at + 4).inspect(|(later, _)| prefetch(later.primary_rows()));
        lanes.clear();
        selection.test(list.primary_rows(), &mut lanes);
        let matching = (0..).zip(&lanes).filter(|&(_, &lanes)| lanes != 0);
        blocks.extend(matching.filter_map(|(at, &lanes)| Some(open.block(at)?.only(lanes))));
    }
    blocks::scan(scope, &blocks, limit, harvest);
}
