//! The leaves that a search has yet to open.
//!
//! A search estimates them all, and goes through the estimates again in every round. So the branches
//! of a large index are dealt into *groves*, which threads work on side by side.

use cellsync_kernels::groups::Optimism;
use cellsync_kernels::signs::{self, LANES};
use cellsync_kernels::{Isa, prefetch, prefetch_ends, prefetch_start};

use super::frontier::Frontier;
use super::scope::Scope;
use super::stop::StopRule;
use super::traffic::Stage;
use super::workers::{SHARES, Workers};
use crate::leaves::{Branch, LeafLanes, LeafPosition, Probe};

/// A grove has at least this many branches, unless it is the only one.
const GROVE_BRANCHES: usize = 4;

/// One leaf in this many is sampled. An odd stride doesn't fall in step with the blocks.
const STRIDE: usize = 17;

/// The kinds of leaf that are in question.
#[derive(Clone, Copy)]
enum Among {
    Primary,
    All,
}

/// Estimates of leaves, the residual lists last.
#[derive(Debug, Default)]
struct Estimates {
    frontier: Frontier,
    primary_lanes: usize,
}

impl Estimates {
    fn end(&self, among: Among) -> usize {
        match among {
            Among::Primary => self.primary_lanes,
            Among::All => self.frontier.lanes(),
        }
    }
}

/// One thread's share of the branches.
#[derive(Debug, Default)]
#[repr(align(128))]
pub(super) struct Grove {
    lanes: LeafLanes,
    leaves: Estimates,
    loose: Vec<LeafPosition>,
    /// The lanes of the leaves that it offered last, and their estimates.
    offered: Vec<u32>,
    offers: Frontier,
}

impl Grove {
    /// Its frontier, and how many of the first lanes are of leaves that aren't residual lists.
    pub fn primary_leaves(&self) -> (&Frontier, usize) {
        (&self.leaves.frontier, self.leaves.primary_lanes)
    }

    /// Estimates the leaves of some `branches`, and offers a sample.
    fn estimate(&mut self, scope: &Scope<'_>, branches: &[u32]) {
        let Estimates { frontier, primary_lanes } = &mut self.leaves;
        let (query, trust) = (scope.query, scope.part.records.trust());
        let mut loose = Vec::new();
        frontier.clear();
        *primary_lanes = 0;
        let mut later = branches.iter().map(|&at| &scope.part.branches[at as usize]);
        for branch in later.clone() {
            prefetch_start(&branch.centroid.coordinates);
            prefetch_start(&branch.variances);
            prefetch_ends(branch.codes(query.metric()));
        }
        later.next().inspect(|first| prefetch(&first.variances));
        self.lanes.estimate(scope.part.branches, branches, query, |branch, estimator| {
            later.next().inspect(|next| prefetch(&next.variances));
            if !branch.is_intact(trust) {
                scope.note_damage();
            }
            let start = frontier.lanes() as u32;
            estimator.run(&mut frontier.sink(query, bytemuck::cast_slice(&branch.variances)));
            if scope.part.rule != StopRule::EXHAUSTIVE {
                loose.extend(branch.loose.iter().map(|leaf| start + leaf));
            }
            if !branch.is_residual {
                *primary_lanes = frontier.lanes();
            }
        });
        loose.iter().for_each(|&lane| frontier.remove(lane as usize));
        self.loose = loose.iter().map(|&lane| self.lanes.position(lane)).collect();
        let codes = frontier.lanes() / LANES * (signs::block_bytes(query.width()) + 4 * LANES);
        scope.traffic.add(Stage::Rank, codes + branches.len() * query.width());
        self.offered.clear();
        self.offered.extend((0..frontier.lanes() as u32).step_by(STRIDE));
        self.copy_offers();
    }

    fn copy_offers(&mut self) {
        self.offers.clear();
        self.offers.extend(&self.leaves.frontier, self.offered.iter().map(|&lane| lane as usize));
    }
}

/// Reusing one avoids allocation.
#[derive(Debug, Default)]
pub(super) struct Unopened {
    groves: Vec<Grove>,
    /// Some of all the leaves, opened or not.
    sample: Estimates,
    /// How many leaves have been taken out.
    taken: usize,
    /// Scratch.
    offers: Frontier,
}

impl Unopened {
    /// Starts with every leaf but the loose, which it returns.
    pub fn estimate(&mut self, scope: &Scope<'_>, workers: &mut Workers) -> Vec<LeafPosition> {
        let (branches, is_ranked) = (scope.part.branches, scope.part.rule != StopRule::EXHAUSTIVE);
        let count = (branches.len() / GROVE_BRANCHES).clamp(1, SHARES);
        if count > 1 {
            workers.share();
        }
        self.groves.resize_with(count, Grove::default);
        workers.run(&mut self.groves, |number, grove| {
            let mut own = Vec::from_iter((number as u32..branches.len() as u32).step_by(count));
            let branch = |&at: &u32| -> &Branch { &branches[at as usize] };
            own.iter().for_each(|at| prefetch(std::slice::from_ref(branch(at))));
            own.retain(|at| is_ranked || !branch(at).is_residual);
            own.sort_by_key(|at| branch(at).is_residual);
            grove.estimate(scope, &own);
        });
        let Estimates { frontier: sample, primary_lanes } = &mut self.sample;
        sample.clear();
        for is_residual in [false, true] {
            *primary_lanes = sample.lanes();
            for grove in &self.groves {
                let middle = grove.leaves.primary_lanes.div_ceil(STRIDE);
                sample.extend(
                    &grove.offers,
                    if is_residual { middle..grove.offered.len() } else { 0..middle },
                );
            }
            sample.pad();
        }
        self.taken = 0;
        self.groves.iter().flat_map(|grove| &grove.loose).copied().collect()
    }

    pub fn groves(&self) -> &[Grove] {
        &self.groves
    }

    /// How many leaves have been taken out.
    pub fn taken(&self) -> usize {
        self.taken
    }

    pub fn is_empty(&self) -> bool {
        self.groves.iter().all(|grove| grove.leaves.frontier.is_empty())
    }

    /// How many lanes there are for each that isn't a residual list's.
    pub fn lanes_per_primary(&self) -> f32 {
        self.lanes(Among::All) as f32 / self.primary_lanes().max(1) as f32
    }

    /// How many lanes aren't those of residual lists.
    pub fn primary_lanes(&self) -> usize {
        self.lanes(Among::Primary)
    }

    fn lanes(&self, among: Among) -> usize {
        self.groves.iter().map(|grove| grove.leaves.end(among)).sum()
    }

    /// [`Frontier::quantiles`] of the leaves that aren't residual lists.
    pub fn quantiles(&self) -> Option<[f32; 2]> {
        let leaves = if let [only] = &self.groves[..] { &only.leaves } else { &self.sample };
        leaves.frontier.quantiles(leaves.primary_lanes)
    }

    /// Measures about the best `count` of the leaves that aren't residual lists.
    pub fn measure_best(
        &mut self,
        scope: &Scope<'_>,
        count: usize,
        by: Optimism,
        workers: &mut Workers,
    ) -> Vec<Probe> {
        let best = self.pick(Among::Primary, count, by, workers);
        let by_grove = Vec::from_iter(best.chunk_by(|a, b| a.0 == b.0));
        let mut probes = vec![Vec::new(); by_grove.len()];
        workers.run(&mut probes, |at, probes| {
            let (grove, lanes) = (by_grove[at][0].0, by_grove[at].iter().map(|one| one.1));
            *probes = scope.measure(&self.groves[grove].lanes, &Vec::from_iter(lanes));
            probes
                .iter_mut()
                .for_each(|probe| probe.lane = probe.lane * SHARES as u32 + grove as u32);
        });
        probes.concat()
    }

    /// Takes out a leaf that [`Unopened::measure_best`] gave.
    pub fn remove(&mut self, probe: &Probe) {
        let lane = probe.lane as usize;
        self.groves[lane % SHARES].leaves.frontier.remove(lane / SHARES);
        self.taken += 1;
    }

    /// Takes out about the best `count` leaves. It gives their average mean and variance too, if there were any.
    pub fn take(
        &mut self,
        count: usize,
        by: Optimism,
        workers: &mut Workers,
    ) -> (Vec<LeafPosition>, Option<(f32, f32)>) {
        let (mut mean, mut variance) = (0.0, 0.0);
        let best = self.pick(Among::All, count, by, workers).into_iter();
        let positions = Vec::from_iter(best.map(|(grove, lane)| {
            let Grove { lanes, leaves: Estimates { frontier, .. }, .. } = &mut self.groves[grove];
            let group = frontier.group(lane as usize);
            (mean, variance) = (mean + group.0, variance + group.1);
            frontier.remove(lane as usize);
            lanes.position(lane)
        }));
        self.taken += positions.len();
        let count = positions.len() as f32;
        (positions, (count > 0.0).then(|| (mean / count, variance / count)))
    }

    /// The groves and lanes of about the best `count` leaves.
    fn pick(
        &mut self,
        among: Among,
        count: usize,
        by: Optimism,
        workers: &mut Workers,
    ) -> Vec<(usize, u32)> {
        if count == 0 {
            return Vec::new();
        }
        self.call_for_offers(among, count, by, workers);
        let all = self.groves.iter().map(|grove| grove.offered.len()).sum();
        let (mut offered, mut best) = (Vec::with_capacity(all), Vec::with_capacity(all));
        self.offers.clear();
        for (number, grove) in self.groves.iter().enumerate() {
            offered.extend(grove.offered.iter().map(|&lane| (number, lane)));
            self.offers.extend(&grove.offers, 0..grove.offered.len());
        }
        self.offers.pad();
        self.offers.pick(count, by, &mut best);
        best.iter().map(|&at| offered[at as usize]).collect()
    }

    /// Has the groves offer their leaves within a rank that leaves `count` or a few more in all.
    fn call_for_offers(&mut self, among: Among, count: usize, by: Optimism, workers: &mut Workers) {
        let end = self.sample.end(among);
        let ranks = &self.sample.frontier.rank(by)[..end];
        let mut sampled = (self.taken + count) / STRIDE;
        loop {
            sampled += 2 * sampled.isqrt() + 3;
            let worst = signs::threshold(Isa::best(), ranks, sampled);
            workers.run(&mut self.groves, |_, grove| {
                let Grove { leaves, offered, .. } = grove;
                leaves.frontier.within(by, worst, leaves.end(among), offered);
                grove.copy_offers();
            });
            let offered: usize = self.groves.iter().map(|grove| grove.offered.len()).sum();
            if offered >= count || worst == f32::MAX {
                return;
            }
        }
    }
}
