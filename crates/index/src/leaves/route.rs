//! Finding the leaves whose centroids are nearest to a point.
//!
//! The branches' codes give an estimate for every leaf, and those with the best are then measured.
//! No branch is skipped: a small topic's leaf can hang from any, and a record that is assigned
//! without seeing that leaf lands where no search for it would look.

use std::sync::Arc;

use cellsync_codec::Metric;
use cellsync_kernels::signs::{self, LANES, Sink};
use cellsync_kernels::{Isa, prefetch};

use super::branch::{Branch, Leaf};
use super::query::{CodeTerms, LocalTable, PreparedQuery};

/// How many centroids are being fetched while one is measured.
const CENTROIDS_AHEAD: usize = 8;

/// A leaf's position, until the branches next change.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct LeafPosition {
    pub branch: u32,
    pub leaf: u32,
}

impl LeafPosition {
    #[inline]
    pub fn of(self, branches: &[Arc<Branch>]) -> &Leaf {
        &branches[self.branch as usize].leaves[self.leaf as usize]
    }
}

/// A measured leaf.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Probe {
    pub position: LeafPosition,
    /// [`PreparedQuery::distance`] to its centroid.
    pub distance: f32,
}

/// Estimates the distances of the centroids of one branch's leaves.
pub(crate) struct BranchEstimator<'a> {
    query: &'a PreparedQuery,
    branch: &'a Branch,
    terms: CodeTerms,
    /// The codes of the next branch.
    next: &'a [u8],
    local: &'a mut LocalTable,
}

impl BranchEstimator<'_> {
    /// Gives `sink` whole blocks of estimates.
    #[inline]
    pub fn run(self, sink: &mut impl Sink) {
        let BranchEstimator { query, branch, terms, next, local } = self;
        query.estimate(
            (&branch.centroid, &terms),
            [branch.codes(query.metric()), next],
            local,
            sink,
        );
    }
}

/// Numbers the leaves by their *lanes*: their positions among all the estimates.
#[derive(Debug, Default)]
pub(crate) struct LeafLanes {
    /// The first leaf of each block of lanes.
    blocks: Vec<LeafPosition>,
    local: LocalTable,
}

impl LeafLanes {
    /// Has `each` estimate the leaves of the `chosen` branches in turn.
    pub fn estimate(
        &mut self,
        branches: &[Arc<Branch>],
        chosen: &[u32],
        query: &PreparedQuery,
        mut each: impl FnMut(&Branch, BranchEstimator<'_>),
    ) {
        self.blocks.clear();
        let ahead = |at: usize| chosen.get(at).map(|&number| &*branches[number as usize]);
        for (at, &number) in chosen.iter().enumerate() {
            ahead(at + 3).inspect(|&later| prefetch(std::slice::from_ref(later)));
            let next = ahead(at + 1).inspect(|next| prefetch(&next.centroid.coordinates));
            let next = next.map_or(&[][..], |next| next.codes(query.metric()));
            let branch = &*branches[number as usize];
            let terms = query.terms(&branch.centroid.shape, query.distance(&branch.centroid));
            each(branch, BranchEstimator { query, branch, terms, next, local: &mut self.local });
            for block in 0..branch.leaves.len().div_ceil(LANES) {
                self.blocks.push(LeafPosition { branch: number, leaf: (block * LANES) as u32 });
            }
        }
    }

    /// The leaf in a lane, if the lane is used.
    #[inline]
    pub fn position(&self, lane: u32) -> LeafPosition {
        let first = self.blocks[lane as usize / LANES];
        LeafPosition { leaf: first.leaf + lane % LANES as u32, ..first }
    }

    /// Measures the leaves in `lanes`.
    pub fn measure(
        &self,
        branches: &[Arc<Branch>],
        query: &PreparedQuery,
        lanes: &[u32],
    ) -> Vec<Probe> {
        let mut probes = Vec::with_capacity(lanes.len());
        for &lane in lanes {
            let position = self.position(lane);
            // A damaged block can make an unused lane look used.
            if let Some(leaf) =
                branches[position.branch as usize].leaves.get(position.leaf as usize)
            {
                prefetch(std::slice::from_ref(leaf));
                probes.push(Probe { position, distance: 0.0 });
            }
        }
        for at in 0..probes.len() + CENTROIDS_AHEAD {
            if let Some(later) = probes.get(at) {
                prefetch(&later.position.of(branches).centroid.coordinates);
            }
            if let Some(probe) = at.checked_sub(CENTROIDS_AHEAD).map(|at| &mut probes[at]) {
                probe.distance = query.distance(&probe.position.of(branches).centroid);
            }
        }
        probes
    }
}

/// Routes one record after another. Reusing one avoids allocation.
#[derive(Debug, Default)]
pub(super) struct Router {
    query: PreparedQuery,
    chosen: Vec<u32>,
    lanes: LeafLanes,
    estimates: Vec<f32>,
    picked: Vec<u32>,
    probes: Vec<Probe>,
}

impl Router {
    /// About the `count` leaves that are nearest by squared distance, nearest first.
    pub fn nearest(&mut self, branches: &[Arc<Branch>], point: &[f32], count: usize) -> &[Probe] {
        self.query.set(point, Metric::L2);
        self.chosen.clear();
        self.chosen.extend(0..branches.len() as u32);
        let Router { query, chosen, lanes, estimates, picked, probes } = self;
        estimates.clear();
        lanes.estimate(branches, chosen, query, |_, estimator| estimator.run(estimates));
        // The estimates are noisy, so more leaves are measured than wanted.
        signs::smallest(Isa::best(), estimates, 12 + count + count / 4, picked);
        *probes = lanes.measure(branches, query, picked);
        probes.sort_unstable_by_key(|probe| probe.distance.to_bits());
        &probes[..count.min(probes.len())]
    }
}
