//! Ranking the leaves for a point, only as deep as the caller turns out to need.
//!
//! The branches' codes give an estimate for every leaf, and those with the best are then measured.
//! No branch is skipped: a small topic's leaf can hang from any, and a record that is placed without
//! seeing that leaf lands where no search for it would look.

use std::mem::replace;
use std::sync::Arc;

use cellsync_kernels::signs::{self, LANES};
use cellsync_kernels::{Isa, dense, prefetch, prefetch_start};

use super::aim::{Aim, Seen};
use super::branch::{Branch, Leaf, Strays};
use crate::search::Scored;

/// A record that is no stray was in one of its three nearest leaves when that leaf was made. This
/// many leave room for the leaves that have been made since.
const OWN_LEAVES: usize = 8;

/// An outlier is about as near to many leaves, whose order changes whenever their centres move. So
/// up to this many are its own, if their squared distances are within this ratio of the third's.
const TIED_LEAVES: usize = 24;
const TIED: f32 = 1.035;

/// Their estimates change too, so a query measures up to this many times the leaves that placing
/// does. Among few leaves, few can overtake one.
const DRIFT: usize = 4;
const MEASURED_ONE_IN: usize = 32;

/// How many standard errors an estimate may be too high by, in a leaf with strays, and in one
/// whose members chose it by much the same estimate.
const SURE: f32 = 4.5;
const UNLUCKY: f32 = 3.0;

/// How many centres are being fetched while one is measured.
const CENTRES_AHEAD: usize = 8;

/// A leaf's position, until the branches next change.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Place {
    pub branch: u32,
    pub leaf: u32,
}

impl Place {
    #[inline]
    pub fn of(self, branches: &[Arc<Branch>]) -> &Leaf {
        &branches[self.branch as usize].leaves[self.leaf as usize]
    }
}

/// A measured leaf.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Stop {
    /// [`Aim::rank`].
    pub rank: f32,
    /// [`Aim::distance`] to its centre.
    pub distance: f32,
    pub place: Place,
}

impl Stop {
    #[inline]
    pub fn seen(self, branches: &[Arc<Branch>]) -> Seen<'_> {
        Seen { centre: &self.place.of(branches).centre, distance: self.distance }
    }
}

/// How much of the tree is looked at to rank its first leaves.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Depth {
    /// Leaves to rank.
    pub ranked: usize,
    /// Leaves to measure for that.
    pub measured: usize,
}

impl Depth {
    /// How far a record's leaves are looked for. A query looks at least as far, or it could miss a
    /// record that lies right at it.
    pub const PLACING: Depth = Depth { ranked: 24, measured: 48 };
}

/// Reusing one avoids allocation.
#[derive(Debug, Default)]
pub(crate) struct Route {
    /// An estimate for each lane of the branches, or infinity once its leaf is measured.
    estimates: Vec<f32>,
    /// The first leaf of each block of `estimates`.
    blocks: Vec<Place>,
    /// Positions in `estimates`: of leaves whose strays may lie at the point, and of those to measure.
    doubtful: Vec<u32>,
    picked: Vec<u32>,
    measured: Vec<Stop>,
    /// Positions in `measured`, by rank. The first `ranked` are in their final order.
    order: Vec<Scored>,
    ranked: usize,
    asked: usize,
    own: usize,
}

impl Route {
    /// Starts on a new point or tree, with no leaf ranked.
    pub fn start(&mut self, branches: &[Arc<Branch>], aim: &mut Aim) {
        self.estimates.clear();
        self.blocks.clear();
        self.doubtful.clear();
        self.measured.clear();
        self.order.clear();
        self.ranked = 0;
        let metric = aim.metric();
        for (at, branch) in (0..).zip(branches) {
            if let Some(later) = branches.get(at as usize + 3) {
                prefetch(std::slice::from_ref::<Branch>(later));
            }
            let next = branches
                .get(at as usize + 1)
                .inspect(|next| prefetch(&next.centre.coordinates))
                .map(|next| next.codes(metric));
            let group = aim.see(&branch.centre);
            let blocks = [branch.codes(metric), next.unwrap_or_default()];
            let start = self.estimates.len();
            let focus = aim.focus(group);
            aim.estimate(&focus, blocks, &mut self.estimates);
            let margin = SURE * focus.error;
            for &Strays { leaf, shape, scale } in branch.strays.iter().filter(|_| aim.is_query()) {
                let lane = start + leaf as usize;
                if aim.may_be_stray(&shape, self.estimates[lane] - margin * scale) {
                    self.doubtful.push(lane as u32);
                }
            }
            if aim.needs_spreads() {
                aim.rank_each(&mut self.estimates[start..], branch.spreads.iter().copied());
            }
            let firsts = (0..branch.leaves.len() as u32).step_by(LANES);
            self.blocks.extend(firsts.map(|leaf| Place { branch: at, leaf }));
        }
    }

    /// The leaf at a position, if that many have been ranked.
    #[inline]
    pub fn get(&self, position: usize) -> Option<Stop> {
        self.order[..self.ranked].get(position).map(|scored| self.measured[scored.index()])
    }

    /// How many leaves were last asked for.
    #[inline]
    pub fn asked(&self) -> usize {
        self.asked
    }

    /// Puts first the leaves that could hold a record that lies right at the point: the
    /// nearest few, and any whose strays are as far out as the point.
    pub fn rank_own(&mut self, branches: &[Arc<Branch>], aim: &Aim, depth: Depth) {
        let placing = Depth::PLACING.measured;
        let least = (self.estimates.len() / MEASURED_ONE_IN).clamp(placing, DRIFT * placing);
        self.pick(depth.measured.max(least));
        self.picked.append(&mut self.doubtful);
        self.measure(branches, aim);
        self.pick_rivals(branches, aim);
        self.measure(branches, aim);
        let shape = |stop: &Stop| &stop.place.of(branches).centre.shape;
        let by_distance = self.measured.iter().map(|stop| aim.squared(shape(stop), stop.distance));
        self.order.extend(by_distance.zip(0..).map(|(square, at)| Scored::new(square, at)));
        let nearest = Scored::sort_first(&mut self.order, TIED_LEAVES);
        let tied = self.order.get(2).map_or(0.0, |third| TIED * third.score());
        let ties = self.order[..nearest].partition_point(|leaf| leaf.score() < tied);
        self.ranked = ties.max(OWN_LEAVES).min(nearest);
        for position in 0..self.order.len() {
            let at = self.order[position].index();
            let stop = &self.measured[at];
            self.order[position] = Scored::new(stop.rank, at);
            if position >= self.ranked && aim.may_be_stray(shape(stop), stop.distance) {
                self.order.swap(position, self.ranked);
                self.ranked += 1;
            }
        }
        self.order[..self.ranked].sort_unstable();
        self.own = self.ranked;
        self.deepen(branches, aim, Depth { ranked: depth.ranked.max(self.own), measured: 0 });
    }

    /// How many leaves [`Route::rank_own`] put first.
    #[inline]
    pub fn own(&self) -> usize {
        self.own
    }

    /// Ranks more leaves, until there are `depth.ranked` or no more.
    pub fn deepen(&mut self, branches: &[Arc<Branch>], aim: &Aim, depth: Depth) {
        self.pick(depth.measured.saturating_sub(self.measured.len()));
        self.measure(branches, aim);
        let fresh = self.measured.iter().enumerate().skip(self.order.len());
        self.order.extend(fresh.map(|(at, stop)| Scored::new(stop.rank, at)));
        let more = depth.ranked.saturating_sub(self.ranked);
        let more = Scored::sort_first(&mut self.order[self.ranked..], more);
        for next in self.order[self.ranked..][..more].iter().filter(|_| aim.is_query()) {
            prefetch_start(&self.measured[next.index()].place.of(branches).blobs[Leaf::BASE]);
        }
        self.asked = depth.ranked;
        self.ranked = depth.ranked.min(self.order.len());
    }

    /// Every leaf, in about the order of their ranks. It measures no more of them.
    pub fn rough_order<'a>(&self, branches: &'a [Arc<Branch>]) -> Vec<&'a Leaf> {
        let unmeasured = self.estimates.iter().enumerate().filter(|(_, it)| **it < f32::INFINITY);
        let mut rest = Vec::from_iter(unmeasured.map(|(at, &estimate)| Scored::new(estimate, at)));
        rest.sort_unstable();
        let rest = rest.iter().filter_map(|lane| {
            let Place { branch, leaf } = self.blocks[lane.index() / LANES];
            branches[branch as usize].leaves.get(leaf as usize + lane.index() % LANES)
        });
        self.measured.iter().map(|stop| stop.place.of(branches)).chain(rest).collect()
    }

    /// Picks the leaves that could be among the three nearest, were their estimates unlucky.
    fn pick_rivals(&mut self, branches: &[Arc<Branch>], aim: &Aim) {
        // Under dot the estimates are of ranks.
        let estimated = self.measured.iter().map(|stop| stop.distance.min(stop.rank));
        self.order.extend(estimated.zip(0..).map(|(value, at)| Scored::new(value, at)));
        self.picked.clear();
        if self.order.len() > 2 {
            let third = *self.order.select_nth_unstable(2).1;
            let place = self.measured[third.index()].place;
            let branch = &branches[place.branch as usize];
            let group = aim.see(&branch.centre);
            let error = aim.error(group) * branch.scale(aim.metric(), aim.width(), place.leaf);
            let bound = (third.score() + UNLUCKY * error).min(f32::MAX);
            dense::positions_at_most(Isa::best(), &self.estimates, bound, &mut self.picked);
        }
        self.order.clear();
    }

    fn pick(&mut self, leaves: usize) {
        self.picked.clear();
        if leaves > 0 {
            signs::smallest(Isa::best(), &self.estimates, leaves, &mut self.picked);
        }
    }

    /// Measures those of the picked leaves that haven't been.
    fn measure(&mut self, branches: &[Arc<Branch>], aim: &Aim) {
        let known = self.measured.len();
        for at in self.picked.iter().map(|&at| at as usize) {
            let is_new = replace(&mut self.estimates[at], f32::INFINITY) < f32::INFINITY;
            let first = self.blocks[at / LANES];
            let place = Place { leaf: first.leaf + (at % LANES) as u32, ..first };
            // A damaged block can make an unused lane look used.
            let leaf = branches[place.branch as usize].leaves.get(place.leaf as usize);
            if let Some(leaf) = leaf.filter(|_| is_new) {
                prefetch(std::slice::from_ref(leaf));
                self.measured.push(Stop { rank: 0.0, distance: 0.0, place });
            }
        }
        let fresh = &mut self.measured[known..];
        for at in 0..fresh.len() + CENTRES_AHEAD {
            if let Some(later) = fresh.get(at) {
                prefetch(&later.place.of(branches).centre.coordinates);
            }
            if let Some(stop) = at.checked_sub(CENTRES_AHEAD).map(|at| &mut fresh[at]) {
                let centre = &stop.place.of(branches).centre;
                stop.distance = aim.distance(centre);
                stop.rank = aim.rank(stop.distance, centre.shape.spread);
            }
        }
    }
}
