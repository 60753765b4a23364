//! One thread's share of the leaves that a search has opened.
//!
//! Opening a leaf estimates the centroids of its blocks, so that only the best need be scanned.

use cellsync_host::Paging;
use cellsync_kernels::signs::LANES;
use cellsync_kernels::{prefetch, prefetch_start};

use super::blocks::{self, Block, Harvest, OpenList};
use super::exhaustive;
use super::frontier::Frontier;
use super::scope::Scope;
use super::traffic::Stage;
use crate::leaves::{Leaf, LocalTable, Probe};

/// How many leaves are measured together. What that loads is still in the nearest cache afterwards.
pub(super) const BATCH_LEAVES: usize = 64;

/// How many leaves are being fetched while one is opened.
const LEAVES_AHEAD: usize = 4;

/// How many lists' memory a shard keeps from one search to the next.
const KEPT_LISTS: usize = 384;

/// A block of an opened list.
#[derive(Clone, Copy, Debug)]
struct BlockId {
    /// The list's position in [`Shard::lists`].
    list: u32,
    block: u32,
}

/// Memory moves slowly between cores, so the same thread works on a shard in every round and search,
/// if it can, and no two shards have a cache line in common.
#[derive(Debug, Default)]
#[repr(align(128))]
pub(super) struct Shard<'a> {
    lists: Vec<OpenList<'a>>,
    /// Their blocks that wait for a turn, and the lane at which each list's begin.
    pub frontier: Frontier,
    first_lanes: Vec<u32>,
    /// The blocks that are scanned whatever their rank.
    due: Vec<BlockId>,
    /// How many codes those have.
    pub due_codes: usize,
    /// How many codes the lists have in all, and how many of those have been chosen. A short block
    /// counts for what it holds, so that a budget goes as far among many short deltas as among few.
    pub codes: usize,
    pub chosen: usize,
    pub harvest: Harvest,
    /// Some of the blocks' ranks.
    pub sample: Vec<f32>,
    /// [`Frontier::weigh`] of the blocks.
    pub weights: [f32; 2],
    paging: Paging,
}

impl<'a> Shard<'a> {
    /// An empty shard with the same memory.
    pub fn recycle<'b>(mut self) -> Shard<'b> {
        self.lists.clear();
        self.lists.shrink_to(KEPT_LISTS);
        self.frontier.clear();
        self.frontier.shrink_to(KEPT_LISTS * 2 * LANES);
        self.first_lanes.clear();
        self.due.clear();
        // Collecting reuses the allocation.
        let lists = self.lists.into_iter().map_while(|_| None).collect();
        let Shard { frontier, first_lanes, due, harvest, sample, paging, .. } = self;
        Shard { lists, frontier, first_lanes, due, harvest, sample, paging, ..Shard::default() }
    }

    /// Opens leaves. Blocks that have no centroid are due, and so are the primary copies of any
    /// leaf that [`Scope::may_hold_query`].
    pub fn open(&mut self, scope: &Scope<'a>, probes: &[Probe], own_distance: f32) {
        let mut paging = self.paging;
        scope
            .read_leaves(&mut paging, probes, || self.estimate_blocks(scope, probes, own_distance));
        self.paging = paging;
    }

    /// Scans the primary copies in some leaves, without opening them.
    pub fn scan_primaries(&mut self, scope: &Scope<'_>, probes: &[Probe], limit: f32) {
        let scan = || exhaustive::scan(scope, probes, limit, &mut self.harvest);
        scope.read_leaves(&mut self.paging, probes, scan);
    }

    fn estimate_blocks(&mut self, scope: &Scope<'a>, probes: &[Probe], own_distance: f32) {
        let (query, mut local) = (scope.query, LocalTable::default());
        let leaves = probes.iter().map(|probe| scope.leaf(probe.position));
        let bases = Vec::from_iter(leaves.clone().map(|leaf| leaf.list(Leaf::BASE, query.width())));
        scope.traffic.add(Stage::Open, bases.iter().map(|base| base.head.len()).sum());
        bases.iter().for_each(|base| prefetch_start(base.head));
        bases.iter().take(LEAVES_AHEAD).for_each(|base| prefetch(base.head));
        for (at, ((probe, leaf), base)) in probes.iter().zip(leaves).zip(&bases).enumerate() {
            let (centroid, start) = (&leaf.centroid, self.frontier.lanes());
            let later = bases.get(at + LEAVES_AHEAD).map_or(&[][..], |base| base.head);
            let terms = query.terms(&centroid.shape, probe.distance);
            let mut sink = self.frontier.sink(query, base.variances);
            query.estimate(
                (centroid, &terms),
                [base.block_centroids, later],
                &mut local,
                &mut sink,
            );
            self.frontier.truncate(start + base.block_count() as usize);

            let lanes = self.frontier.lanes() - start;
            let due = match lanes {
                0 => base.block_count(),
                _ if scope.may_hold_query(probe, own_distance) => {
                    base.primaries().div_ceil(LANES) as u32
                }
                _ => 0,
            };
            (start..start + lanes.min(due as usize)).for_each(|lane| self.frontier.remove(lane));
            let terms = query.record_terms(&centroid.shape, probe.distance);
            self.add(OpenList::new(base, centroid, terms), start, due);
            if !leaf.blobs[Leaf::DELTA].is_empty() {
                let delta = leaf.list(Leaf::DELTA, query.width());
                let list = OpenList::new(&delta, centroid, terms);
                self.add(list, start + lanes, delta.block_count());
            }
        }
        self.frontier.pad();
    }

    /// Adds a list, whose first `due` blocks are due.
    #[inline]
    fn add(&mut self, list: OpenList<'a>, first_lane: usize, due: u32) {
        for block in 0..due {
            self.due.push(BlockId { list: self.lists.len() as u32, block });
        }
        self.due_codes += list.len().min(due as usize * LANES);
        self.codes += list.len();
        self.first_lanes.push(first_lane as u32);
        self.lists.push(list);
    }

    /// Scans up to `most_due` of the blocks that are due, and those in some rising `lanes` of the
    /// frontier, for rows within `limit`.
    pub fn scan(&mut self, scope: &Scope<'_>, most_due: usize, lanes: &[u32], limit: f32) {
        let due = self.due.drain(..most_due.min(self.due.len()));
        let mut blocks = Vec::with_capacity(due.len() + lanes.len());
        let mut list = 0;
        let ranked = lanes.iter().map(|&lane| {
            list += self.first_lanes[list + 1..].iter().take_while(|&&first| first <= lane).count();
            BlockId { list: list as u32, block: lane - self.first_lanes[list] }
        });
        let block = |id: BlockId| self.lists[id.list as usize].block(id.block);
        let codes = |blocks: &[Block<'_>]| blocks.iter().map(Block::len).sum::<usize>();
        blocks.extend(due.filter_map(block));
        self.due_codes -= codes(&blocks);
        blocks.extend(ranked.filter_map(block));
        self.chosen += codes(&blocks);
        // What this reads from the disk counts against the leaves that were opened.
        scope.part.watch(&mut self.paging, 0, |_| {
            if let Some(selection) = scope.selection {
                scope.traffic.add(Stage::Filter, 4 * LANES * blocks.len());
                Block::keep_matching(&mut blocks, selection);
            }
            blocks::scan(scope, &blocks, limit, &mut self.harvest);
        });
    }
}
