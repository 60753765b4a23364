//! Ranking the leaves for a point, only as deep as the caller turns out to need.
//!
//! The branches' centres are all measured. The nearest branches are *opened*: their codes give an
//! estimate for each of their leaves. The leaves with the best estimates are then measured.

use std::sync::Arc;

use cellsync_codec::Metric;
use cellsync_kernels::signs::{self, LANES};
use cellsync_kernels::{Isa, prefetch};

use super::aim::{Aim, Seen};
use super::branch::{Branch, Leaf};
use super::tree::BRANCH_LEAVES;
use crate::search::Scored;

/// How many of the nearest leaves are ranked by distance alone.
const OWN_LEAVES: usize = 3;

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

impl Depth {
    /// How far a record's leaves are looked for. A query looks at least as far, or it could miss a
    /// record that lies right at it.
    pub const PLACING: Depth = Depth { ranked: 24, measured: 48, estimated: 4096 };
}

/// Reusing one avoids allocation.
#[derive(Debug, Default)]
pub(crate) struct Route {
    /// Each branch's distance, and its rank or infinity once it is opened.
    distances: Vec<f32>,
    closed: Vec<f32>,
    /// An estimate for each lane of the opened branches, or infinity once its leaf is measured.
    estimates: Vec<f32>,
    /// The first leaf of each block of `estimates`.
    blocks: Vec<Place>,
    estimated: usize,
    picked: Vec<u32>,
    measured: Vec<Stop>,
    /// Positions in `measured`, by rank. The first `ranked` are in their final order.
    order: Vec<Scored>,
    ranked: usize,
    asked: usize,
}

impl Route {
    /// Starts on a new point or tree, with no leaf ranked.
    pub fn start(&mut self, branches: &[Arc<Branch>], aim: &Aim) {
        for list in [&mut self.distances, &mut self.closed, &mut self.estimates] {
            list.clear();
        }
        self.blocks.clear();
        self.measured.clear();
        self.order.clear();
        (self.estimated, self.ranked) = (0, 0);
        for branch in branches {
            let distance = aim.distance(&branch.centre);
            self.distances.push(distance);
            // Squared distance alone picks the same branches for a query as for a record there.
            let bonus = if aim.metric() == Metric::Dot {
                aim.boldness() * branch.centre.shape.spread.sqrt()
            } else {
                0.0
            };
            self.closed.push((distance - bonus).min(f32::MAX));
        }
        self.closed.resize(branches.len().next_multiple_of(LANES), f32::INFINITY);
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

    /// Ranks more leaves, until there are `depth.ranked` or no more.
    pub fn deepen(&mut self, branches: &[Arc<Branch>], aim: &mut Aim, depth: Depth) {
        self.open(branches, aim, depth.estimated);
        let known = self.measured.len();
        self.measure(branches, aim, depth.measured);
        // A point's own leaf was the nearest by distance when it was stored, and must not wait
        // behind narrower ones.
        if known == 0 {
            let best = self.measured.iter().map(|stop| stop.rank).fold(f32::INFINITY, f32::min);
            let nearest =
                self.measured.iter().map(|stop| stop.distance).fold(f32::INFINITY, f32::min);
            let by_distance = self.measured.iter().enumerate();
            self.order.extend(by_distance.map(|(at, stop)| Scored::new(stop.distance, at)));
            if self.order.len() > OWN_LEAVES {
                self.order.select_nth_unstable(OWN_LEAVES);
            }
            for own in self.order.drain(..).take(OWN_LEAVES) {
                let stop = &mut self.measured[own.index()];
                stop.rank = stop.rank.min(best + (stop.distance - nearest));
            }
        }
        let fresh = self.measured.iter().enumerate().skip(known);
        self.order.extend(fresh.map(|(at, stop)| Scored::new(stop.rank, at)));
        self.order[self.ranked..].sort_unstable();
        self.asked = depth.ranked;
        self.ranked = depth.ranked.min(self.order.len());
    }

    fn open(&mut self, branches: &[Arc<Branch>], aim: &mut Aim, leaves: usize) {
        let metric = aim.metric();
        while self.estimated < leaves {
            let count = (leaves - self.estimated).div_ceil(BRANCH_LEAVES);
            signs::smallest(Isa::best(), &self.closed, count, &mut self.picked);
            if self.picked.is_empty() {
                return;
            }
            for (turn, &at) in self.picked.iter().enumerate() {
                let branch = &branches[at as usize];
                let next =
                    self.picked.get(turn + 1).map(|&next| branches[next as usize].codes(metric));
                let group = Seen { centre: &branch.centre, distance: self.distances[at as usize] };
                let blocks = [branch.codes(metric), next.unwrap_or_default()];
                let start = self.estimates.len();
                aim.lens(group).scan(blocks, 0.0, f32::INFINITY, &mut self.estimates);
                if metric == Metric::Dot {
                    for (estimate, radius) in self.estimates[start..].iter_mut().zip(&branch.radii)
                    {
                        *estimate -= aim.boldness() * radius;
                    }
                }
                let firsts = (0..branch.leaves.len() as u32).step_by(LANES);
                self.blocks.extend(firsts.map(|leaf| Place { branch: at, leaf }));
                self.estimated += branch.leaves.len();
                self.closed[at as usize] = f32::INFINITY;
            }
        }
    }

    fn measure(&mut self, branches: &[Arc<Branch>], aim: &Aim, leaves: usize) {
        let known = self.measured.len();
        if leaves.min(self.estimated) <= known {
            return;
        }
        signs::smallest(Isa::best(), &self.estimates, leaves - known, &mut self.picked);
        for at in self.picked.iter().map(|&at| at as usize) {
            self.estimates[at] = f32::INFINITY;
            let first = self.blocks[at / LANES];
            let place = Place { leaf: first.leaf + (at % LANES) as u32, ..first };
            // A damaged block can make an unused lane look used.
            if let Some(leaf) = branches[place.branch as usize].leaves.get(place.leaf as usize) {
                prefetch(std::slice::from_ref(&leaf.centre));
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
                stop.rank = aim.rank(Seen { centre, distance: stop.distance });
            }
        }
    }
}
