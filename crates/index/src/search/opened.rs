//! Opening leaves: estimating the centroids of their blocks, so that only the best need be scanned.

use cellsync_kernels::signs::LANES;
use cellsync_kernels::{prefetch, prefetch_start};

use super::blocks::{Block, OpenList};
use super::frontier::Frontier;
use super::scope::Scope;
use super::workers::Merge;
use crate::leaves::{Leaf, LocalTable, Probe};

/// How many leaves are being fetched while one is opened.
const LEAVES_AHEAD: usize = 4;

/// A block of an opened list.
#[derive(Clone, Copy, Debug)]
pub(super) struct BlockId {
    /// The list's position in [`Opened::lists`].
    list: u32,
    block: u32,
}

/// The leaves that a search has opened.
#[derive(Debug, Default)]
pub(super) struct Opened<'a> {
    lists: Vec<OpenList<'a>>,
    /// Their blocks that wait for a turn, and the first block of each [`LANES`] of those.
    pub frontier: Frontier,
    firsts: Vec<BlockId>,
    /// Those that are scanned whatever their rank.
    pub due: Vec<BlockId>,
    /// How many leaves there are, and how many blocks they have in all.
    pub leaves: usize,
    pub blocks: usize,
}

impl<'a> Opened<'a> {
    /// Starts with no leaf, and with the memory of an earlier `frontier`.
    pub fn new(mut frontier: Frontier) -> Self {
        frontier.clear();
        Opened { frontier, ..Opened::default() }
    }

    /// Opens leaves. Blocks that have no centroid are due, and so are the primary copies of any
    /// leaf that [`Scope::may_hold_query`].
    pub fn open(&mut self, scope: &Scope<'a>, probes: &[Probe], own_distance: f32) {
        scope.fetch(probes);
        let (query, mut local) = (scope.query, LocalTable::default());
        let leaves = probes.iter().map(|probe| scope.leaf(probe.position));
        let bases = Vec::from_iter(leaves.clone().map(|leaf| leaf.list(Leaf::BASE, query.width())));
        bases.iter().for_each(|base| prefetch_start(base.head));
        bases.iter().take(LEAVES_AHEAD).for_each(|base| prefetch(base.head));
        self.leaves += probes.len();
        for (at, ((probe, leaf), base)) in probes.iter().zip(leaves).zip(&bases).enumerate() {
            let (centroid, start) = (&leaf.centroid, self.frontier.lanes());
            let later = bases.get(at + LEAVES_AHEAD).map_or(&[][..], |base| base.head);
            let terms = query.terms(&centroid.shape, probe.distance);
            let mut intake = self.frontier.intake(query, base.variances);
            query.estimate(
                (centroid, &terms),
                [base.block_centroids, later],
                &mut local,
                &mut intake,
            );

            let (list, lanes) = (self.lists.len() as u32, self.frontier.lanes() - start);
            for vector in 0..lanes / LANES {
                self.firsts.push(BlockId { list, block: (vector * LANES) as u32 });
            }
            let due = match lanes {
                0 => base.block_count(),
                _ if scope.may_hold_query(probe, own_distance) => {
                    base.primaries().div_ceil(LANES) as u32
                }
                _ => 0,
            };
            (start..start + lanes.min(due as usize)).for_each(|lane| self.frontier.remove(lane));
            let terms = query.record_terms(&centroid.shape, probe.distance);
            self.add(OpenList::new(base, centroid, terms), due);
            if !leaf.blobs[Leaf::DELTA].is_empty() {
                let delta = leaf.list(Leaf::DELTA, query.width());
                self.add(OpenList::new(&delta, centroid, terms), delta.block_count());
            }
        }
    }

    /// Adds a list, whose first `due` blocks are due.
    #[inline]
    fn add(&mut self, list: OpenList<'a>, due: u32) {
        for block in 0..due {
            self.due.push(BlockId { list: self.lists.len() as u32, block });
        }
        self.blocks += list.block_count() as usize;
        self.lists.push(list);
    }

    /// Makes the blocks in some `lanes` of the frontier due.
    pub fn choose(&mut self, lanes: &[u32]) {
        self.due.extend(lanes.iter().map(|&lane| {
            let first = self.firsts[lane as usize / LANES];
            BlockId { block: first.block + lane % LANES as u32, ..first }
        }));
    }

    /// Finds the codes of `ids`.
    pub fn blocks_of(&self, ids: &[BlockId]) -> Vec<Block<'_>> {
        let mut blocks = Vec::with_capacity(ids.len());
        blocks.extend(ids.iter().filter_map(|id| self.lists[id.list as usize].block(id.block)));
        blocks
    }
}

impl Merge for Opened<'_> {
    fn merge(&mut self, mut later: Self) {
        let shift = |id: &BlockId| BlockId { list: id.list + self.lists.len() as u32, ..*id };
        self.firsts.extend(later.firsts.iter().map(shift));
        self.due.extend(later.due.iter().map(shift));
        self.lists.append(&mut later.lists);
        self.frontier.append(&mut later.frontier);
        self.leaves += later.leaves;
        self.blocks += later.blocks;
    }
}
