//! Opening leaves: estimating the centroids of their blocks, so that only the best need be scanned.

use cellsync_kernels::signs::LANES;
use cellsync_kernels::{prefetch, prefetch_start};

use super::blocks::{self, Block, Harvest, OpenList};
use super::frontier::Frontier;
use super::scope::Scope;
use crate::leaves::{Leaf, LocalTable, Probe};

/// How many leaves are opened together.
pub(super) const BATCH_LEAVES: usize = 48;

/// How many leaves are being fetched while one is opened.
const LEAVES_AHEAD: usize = 4;

/// A block of an opened list.
#[derive(Clone, Copy, Debug)]
struct BlockId {
    /// The list's position in [`Batch::lists`].
    list: u32,
    block: u32,
}

/// Some leaves that a search has opened. One thread works on it at a time.
#[derive(Debug)]
pub(super) struct Batch<'a> {
    lists: Vec<OpenList<'a>>,
    /// Their blocks that wait for a turn, and the first block of each [`LANES`] of those.
    pub frontier: Frontier,
    firsts: Vec<BlockId>,
    /// Those that are scanned whatever their rank.
    due: Vec<BlockId>,
    /// How many blocks they have in all, and how many of those have been chosen.
    pub blocks: usize,
    pub chosen: usize,
    pub harvest: Harvest,
}

impl<'a> Batch<'a> {
    /// Starts with no leaf, and with the memory of an earlier `frontier`. The rest is allocated here,
    /// since threads that free each other's memory wait for the allocator's locks.
    pub fn new(mut frontier: Frontier) -> Self {
        frontier.clear();
        let harvest =
            Harvest { candidates: Vec::with_capacity(BATCH_LEAVES), ..Harvest::default() };
        let [firsts, due] = [3, 2].map(|each| Vec::with_capacity(each * BATCH_LEAVES));
        Batch {
            lists: Vec::with_capacity(2 * BATCH_LEAVES),
            frontier,
            firsts,
            due,
            blocks: 0,
            chosen: 0,
            harvest,
        }
    }

    /// How many blocks are due.
    pub fn due(&self) -> usize {
        self.due.len()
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

    /// Scans up to `most_due` of the blocks that are due, and those in some `lanes` of the frontier,
    /// for rows within `limit`.
    pub fn scan(&mut self, scope: &Scope<'_>, most_due: usize, lanes: &[u32], limit: f32) {
        let due = self.due.drain(..most_due.min(self.due.len()));
        let mut blocks = Vec::with_capacity(due.len() + lanes.len());
        self.chosen += due.len() + lanes.len();
        let ranked = lanes.iter().map(|&lane| {
            let first = self.firsts[lane as usize / LANES];
            BlockId { block: first.block + lane % LANES as u32, ..first }
        });
        due.chain(ranked)
            .for_each(|id| blocks.extend(self.lists[id.list as usize].block(id.block)));
        if let Some(selection) = scope.selection {
            Block::keep_matching(&mut blocks, selection);
        }
        blocks::scan(scope, &blocks, limit, &mut self.harvest);
    }
}
