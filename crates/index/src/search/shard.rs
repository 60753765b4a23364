//! One thread's share of the leaves that a search has opened.
//!
//! Opening a leaf estimates the centroids of its blocks, so that only the best need be scanned.

use cellsync_host::Paging;
use cellsync_kernels::signs::LANES;
use cellsync_kernels::{prefetch, prefetch_ends, prefetch_start};

use super::blocks::{self, Harvest, OpenList};
use super::exhaustive;
use super::frontier::Frontier;
use super::lookahead::Lookahead;
use super::scope::Scope;
use super::traffic::Stage;
use crate::leaves::{Leaf, LeafPosition, LocalTable};

/// How many leaves are asked of the disk together.
pub(super) const BATCH_LEAVES: usize = 64;

/// How many leaves lie between the one that is opened and the one that is fetched meanwhile.
const LEAVES_AHEAD: usize = 2;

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
    /// Each lane's list.
    lane_lists: Vec<u32>,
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
    /// The variance of one block of each opened leaf that is no residual list.
    pub block_variances: Vec<f32>,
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
        self.lane_lists.clear();
        self.lane_lists.shrink_to(KEPT_LISTS * LANES);
        self.due.clear();
        self.block_variances.clear();
        // Collecting reuses the allocation.
        let lists = self.lists.into_iter().map_while(|_| None).collect();
        let Shard { frontier, first_lanes, lane_lists, due, harvest, sample, paging, .. } = self;
        Shard {
            lists,
            frontier,
            first_lanes,
            lane_lists,
            due,
            harvest,
            sample,
            block_variances: self.block_variances,
            paging,
            ..Shard::default()
        }
    }

    /// Opens leaves. Blocks that have no centroid are due, and so are the primary copies of any
    /// leaf that [`Scope::may_hold_query`].
    pub fn open(&mut self, scope: &Scope<'a>, leaves: &[LeafPosition], own_distance: f32) {
        let mut paging = self.paging;
        for batch in leaves.chunks(BATCH_LEAVES) {
            scope.read_leaves(&mut paging, batch, || {
                self.estimate_blocks(scope, batch, own_distance)
            });
        }
        self.paging = paging;
        self.frontier.pad();
    }

    /// Scans the primary copies in some leaves, without opening them.
    pub fn scan_primaries(&mut self, scope: &Scope<'_>, leaves: &[LeafPosition], limit: f32) {
        let scan = || exhaustive::scan(scope, leaves, limit, &mut self.harvest);
        scope.read_leaves(&mut self.paging, leaves, scan);
    }

    fn estimate_blocks(
        &mut self,
        scope: &Scope<'a>,
        positions: &[LeafPosition],
        own_distance: f32,
    ) {
        let (query, mut local, mut head_bytes) = (scope.query, LocalTable::default(), 0);
        let leaves =
            scope.leaves(positions).map(|leaf| (leaf, leaf.list(Leaf::BASE, query.width()).head));
        let mut leaves = Lookahead::new(leaves, |(leaf, head)| {
            prefetch_start(&leaf.centroid.coordinates);
            prefetch_ends(head);
        });
        for (leaf, head) in leaves.upcoming(LEAVES_AHEAD + 1) {
            prefetch(&leaf.centroid.coordinates);
            prefetch(head);
        }
        while let Some((leaf, head)) = leaves.next() {
            let later =
                leaves.peek(LEAVES_AHEAD).inspect(|later| prefetch(&later.0.centroid.coordinates));
            let later = later.map_or(&[][..], |later| later.1);
            let (centroid, start) = (&leaf.centroid, self.frontier.lanes());
            let (base, distance) =
                (&leaf.list(Leaf::BASE, query.width()), query.distance(centroid));
            let terms = query.terms(&centroid.shape, distance);
            let mut sink = self.frontier.sink(query, base.variances);
            query.estimate(
                (centroid, &terms),
                [base.block_centroids, later],
                &mut local,
                &mut sink,
            );
            head_bytes += head.len();
            if !centroid.shape.is_residual() {
                let middle = base.variances.get(base.primaries() / LANES / 2);
                self.block_variances.extend(middle.copied().map(f32::from_le_bytes));
            }
            self.frontier.truncate(start + base.block_count() as usize);

            let lanes = self.frontier.lanes() - start;
            let due = match lanes {
                0 => base.block_count(),
                _ if query.squared_distance(&centroid.shape, distance) <= own_distance => {
                    base.primaries().div_ceil(LANES) as u32
                }
                _ => 0,
            };
            (start..start + lanes.min(due as usize)).for_each(|lane| self.frontier.remove(lane));
            let terms = query.record_terms(&centroid.shape, distance);
            self.add(OpenList::new(base, centroid, terms), start, due);
            if !leaf.blobs[Leaf::DELTA].is_empty() {
                let delta = leaf.list(Leaf::DELTA, query.width());
                let list = OpenList::new(&delta, centroid, terms);
                self.add(list, start + lanes, delta.block_count());
            }
        }
        scope.count_measured(positions.len());
        scope.traffic.add(Stage::Open, head_bytes);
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
        self.lane_lists.resize(self.frontier.lanes(), self.lists.len() as u32);
        self.lists.push(list);
    }

    /// Scans up to `most_due` of the blocks that are due, and those in some rising `lanes` of the
    /// frontier, for rows within `limit`.
    pub fn scan(&mut self, scope: &Scope<'_>, most_due: usize, lanes: &[u32], limit: f32) {
        let due = self.due.drain(..most_due.min(self.due.len()));
        let ranked = lanes.iter().map(|&lane| {
            let list = self.lane_lists[lane as usize];
            BlockId { list, block: lane - self.first_lanes[list as usize] }
        });
        let block = |id: BlockId| self.lists[id.list as usize].block(id.block);
        let due_blocks = due.as_slice().iter().copied().filter_map(block);
        self.due_codes -= due_blocks.map(|block| block.len()).sum::<usize>();
        let blocks =
            due.chain(ranked).filter_map(block).inspect(|block| self.chosen += block.len());
        // What this reads from the disk counts against the leaves that were opened.
        scope.part.watch(&mut self.paging, 0, |_| match scope.selection {
            Some(selection) => {
                blocks::scan_matches(scope, selection, blocks, limit, &mut self.harvest)
            }
            None => blocks::scan(scope, blocks, limit, &mut self.harvest),
        });
    }
}
