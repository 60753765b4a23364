//! Ranking the leaves for a point, only as deep as the caller turns out to need.
//!
//! The branches' centres are all measured. The nearest branches are *opened*: their codes give an
//! estimate for each of their leaves. The leaves with the best estimates are then measured.

use std::sync::Arc;

use cellsync_kernels::signs::LANES;
use cellsync_kernels::{Isa, dense, prefetch};

use super::aim::{Aim, Seen};
use super::branch::{Branch, Leaf};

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

/// A measured leaf, or a branch.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Stop {
    /// [`Aim::rank`].
    pub rank: f32,
    /// [`Aim::distance`] to its centre.
    pub distance: f32,
    pub place: Place,
}

/// How much of the tree is looked at to rank its first leaves.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Depth {
    /// Leaves to rank.
    pub ranked: usize,
    /// Leaves to measure for that.
    pub measured: usize,
    /// Leaves to estimate for that.
    pub estimated: usize,
}

/// Reusing one avoids allocation.
#[derive(Debug, Default)]
pub(crate) struct Route {
    /// Branches yet to be opened, the nearest last.
    closed: Vec<Stop>,
    /// An estimate for each lane of the opened branches, or infinity once its leaf is measured.
    estimates: Vec<f32>,
    /// The first leaf of each block of `estimates`.
    blocks: Vec<Place>,
    estimated: usize,
    picked: Vec<u32>,
    /// The measured leaves. The first `ranked` are in their final order.
    stops: Vec<Stop>,
    ranked: usize,
}

impl Route {
    /// Starts on a new point or tree, with no leaf ranked.
    pub fn start(&mut self, branches: &[Arc<Branch>], aim: &Aim) {
        self.closed.clear();
        self.estimates.clear();
        self.blocks.clear();
        self.stops.clear();
        (self.estimated, self.ranked) = (0, 0);
        branches.iter().for_each(|branch| prefetch(&branch.centre.coordinates));
        for (at, branch) in (0..).zip(branches) {
            let distance = aim.distance(&branch.centre);
            let rank = aim.rank(Seen { centre: &branch.centre, distance });
            self.closed.push(Stop { rank, distance, place: Place { branch: at, leaf: 0 } });
        }
        self.closed.sort_unstable_by(|a, b| b.rank.total_cmp(&a.rank));
    }

    /// The leaves ranked so far, nearest first.
    #[inline]
    pub fn ranked(&self) -> &[Stop] {
        &self.stops[..self.ranked]
    }

    /// Adds to [`Route::ranked`] until it has `depth.ranked` leaves, or all.
    pub fn deepen(&mut self, branches: &[Arc<Branch>], aim: &mut Aim, depth: Depth) {
        self.open(branches, aim, depth.estimated);
        self.measure(branches, aim, depth.measured);
        // A point's own leaf is the nearest by distance, and must not wait behind narrower ones.
        if self.ranked == 0 {
            let best = self.stops.iter().map(|stop| stop.rank).fold(f32::INFINITY, f32::min);
            if let Some(own) =
                self.stops.iter_mut().min_by(|a, b| a.distance.total_cmp(&b.distance))
            {
                own.rank = best;
            }
        }
        let by_rank = |a: &Stop, b: &Stop| a.rank.total_cmp(&b.rank);
        let unranked = &mut self.stops[self.ranked..];
        let more = depth.ranked.saturating_sub(self.ranked).min(unranked.len());
        if more < unranked.len() {
            unranked.select_nth_unstable_by(more, by_rank);
        }
        unranked[..more].sort_unstable_by(by_rank);
        self.ranked += more;
    }

    fn open(&mut self, branches: &[Arc<Branch>], aim: &mut Aim, leaves: usize) {
        while self.estimated < leaves
            && let Some(Stop { distance, place, .. }) = self.closed.pop()
        {
            let branch = &branches[place.branch as usize];
            let group = Seen { centre: &branch.centre, distance };
            aim.scan(group, branch.codes(aim.metric()), 0.0, f32::INFINITY, &mut self.estimates);
            let firsts = (0..branch.leaves.len() as u32).step_by(LANES);
            self.blocks.extend(firsts.map(|leaf| Place { leaf, ..place }));
            self.estimated += branch.leaves.len();
        }
    }

    fn measure(&mut self, branches: &[Arc<Branch>], aim: &Aim, leaves: usize) {
        let (isa, known) = (Isa::best(), self.stops.len());
        let wanted = leaves.min(self.estimated).saturating_sub(known);
        if wanted == 0 {
            return;
        }
        self.picked.clear();
        let bound = dense::smallest_bound(isa, &self.estimates, wanted).min(f32::MAX);
        dense::positions_at_most(isa, &self.estimates, bound, &mut self.picked);
        if self.picked.len() > wanted {
            let estimate = |at: &u32| self.estimates[*at as usize];
            self.picked.select_nth_unstable_by(wanted, |a, b| estimate(a).total_cmp(&estimate(b)));
            self.picked.truncate(wanted);
        }
        for at in self.picked.iter().map(|&at| at as usize) {
            self.estimates[at] = f32::INFINITY;
            let first = self.blocks[at / LANES];
            let place = Place { leaf: first.leaf + (at % LANES) as u32, ..first };
            // A damaged block can make an unused lane look used.
            if let Some(leaf) = branches[place.branch as usize].leaves.get(place.leaf as usize) {
                prefetch(std::slice::from_ref(&leaf.centre));
                self.stops.push(Stop { rank: 0.0, distance: 0.0, place });
            }
        }
        for stop in &self.stops[known..] {
            prefetch(&stop.place.of(branches).centre.coordinates);
        }
        for stop in &mut self.stops[known..] {
            let centre = &stop.place.of(branches).centre;
            stop.distance = aim.distance(centre);
            stop.rank = aim.rank(Seen { centre, distance: stop.distance });
        }
    }
}
