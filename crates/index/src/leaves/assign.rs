//! Choosing the leaves that hold a point's two copies.
//!
//! The primary copy goes to the nearest leaf. A query misses that leaf when it lies along the point's
//! residual, so the spilled copy goes to a near leaf from which the residual is at right angles to
//! that one (SOAR).

use std::sync::Arc;

use cellsync_codec::Metric;
use cellsync_kernels::groups::{greater, lesser};
use cellsync_kernels::{Isa, dense, signs};
use rayon::prelude::*;

use super::branch::Branch;
use super::centroid::Centroid;
use super::points::{Points, THREAD_POINTS};
use super::query::{LocalTable, PreparedQuery};
use super::route::{LeafPosition, Probe, Router};
use super::tree::Tree;
use crate::records::{Records, Row};

/// How much a second leaf loses for a residual that is parallel to the first.
const PARALLEL_LOSS: f32 = 3.0;

/// No copy is spilled if its loss is this many times the primary's squared distance. The limit is
/// higher for a point that lies far out in its leaf, since those are what hard queries miss.
const WORST_LOSS: f32 = 3.25;

/// How many of the nearest leaves a routed point considers for its spilled copy.
pub(super) const SPILL_CANDIDATES: usize = 32;

/// A member that is farther from its own centroid than from this many others is misplaced.
const NEAREST_LEAVES: usize = 3;

/// Squared distances within this ratio are as good as equal.
const SLIP: f32 = 1.02;

/// A point is tied if so many other leaves' squared distances are within this ratio of the nearest's.
const RIVALS: usize = 7;
const TIED: f32 = 1.06;

/// Where a point belongs.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Assignment {
    pub primary: LeafPosition,
    /// The squared distance to that leaf's centroid.
    pub distance: f32,
    pub spilled: Option<LeafPosition>,
    /// Whether many other leaves are about as near, so that its neighbours may be in any of them.
    pub is_tied: bool,
}

impl Assignment {
    /// The primary leaf, and then any other.
    pub(super) fn leaves(self) -> impl Iterator<Item = LeafPosition> {
        [self.primary].into_iter().chain(self.spilled)
    }

    /// Chooses from the leaves around a point, nearest first.
    pub(super) fn among(branches: &[Arc<Branch>], nearest: &[Probe]) -> Assignment {
        // Only a damaged branch ranks nothing, and then any leaf will do until it is mended.
        let Some((&Probe { position: primary, distance, .. }, others)) = nearest.split_first()
        else {
            return Assignment::default();
        };
        let usual = branches[primary.branch as usize].mean_variance(primary.leaf);
        let outlying = usual.map_or(1.0, |usual| lesser(greater(distance / usual, 1.0), 2.0));
        let (mut least, mut spilled) = (WORST_LOSS * outlying * distance, None);
        for other in others {
            if other.distance >= least {
                break;
            }
            let [a, b] = [primary, other.position].map(|leaf| &leaf.of(branches).centroid);
            // Searches read only the primary copies in a loose leaf.
            if b.shape.is_loose() {
                continue;
            }
            let product = (distance + other.distance - squared_distance(a, b)) / 2.0;
            let loss = other.distance + PARALLEL_LOSS * (product / distance) * product;
            if loss < least {
                (least, spilled) = (loss, Some(other.position));
            }
        }
        let mut rivals =
            others.iter().filter(|it| !it.position.of(branches).centroid.shape.is_loose());
        let is_tied = rivals.nth(RIVALS - 1).is_some_and(|last| last.distance < TIED * distance);
        Assignment { primary, distance, spilled, is_tied }
    }
}

impl Router {
    /// Where a point belongs among `branches`, of which there must be one at least.
    pub fn assign(&mut self, branches: &[Arc<Branch>], point: &[f32], spills: bool) -> Assignment {
        let count = if spills { SPILL_CANDIDATES } else { 1 };
        Assignment::among(branches, self.nearest(branches, point, count))
    }
}

impl Tree {
    /// Both leaves of each row, with only a few points in memory.
    pub(super) fn assign(&self, rows: &[Row], records: &Records) -> Vec<Assignment> {
        let assign = |router: &mut Router, rows| {
            let points = Points::of_rows(records, rows);
            Vec::from_iter(points.iter().map(|point| router.assign(&self.branches, point, true)))
        };
        rows.par_chunks(THREAD_POINTS).map_init(Router::default, assign).flatten_iter().collect()
    }

    /// Each point's leaves, and about the `k` nearest rows by their one-bit codes, live or not. Those
    /// include its near-duplicates, which were given the same leaves.
    pub fn survey(&self, points: &[&[f32]], k: usize) -> Vec<(Assignment, Vec<Row>)> {
        let loose = Vec::from_iter(self.loose_leaves());
        let survey = |router: &mut Router, point: &&[f32]| {
            let leaves = router.nearest(&self.branches, point, SPILL_CANDIDATES);
            let mut nearest =
                Vec::from_iter(leaves.iter().take(NEAREST_LEAVES).map(|it| it.position));
            // Its near-duplicates may be strays, whose leaves need not be near.
            if nearest.iter().any(|&at| !self.leaf(at).centroid.shape.is_loose()) {
                let mut others =
                    Vec::from_iter(loose.iter().copied().filter(|at| !nearest.contains(at)));
                self.sort_by_nearness(&mut others, point);
                nearest.extend(others.into_iter().take(NEAREST_LEAVES));
            }
            (Assignment::among(&self.branches, leaves), self.nearest_rows(&nearest, point, k))
        };
        let points = points.par_iter().with_min_len(THREAD_POINTS / 4);
        points.map_init(Router::default, survey).collect()
    }

    /// About the `k` rows of `leaves` that are nearest to a point.
    fn nearest_rows(&self, leaves: &[LeafPosition], point: &[f32], k: usize) -> Vec<Row> {
        let (mut estimates, mut rows, mut best) = (Vec::new(), Vec::new(), Vec::new());
        let (mut query, mut local) = (PreparedQuery::default(), LocalTable::default());
        query.set(point, self.space.metric());
        for leaf in leaves.iter().map(|&position| self.leaf(position)) {
            let terms = query.terms(&leaf.centroid.shape, query.distance(&leaf.centroid));
            for list in leaf.lists(self.width()) {
                query.estimate(
                    (&leaf.centroid, &terms),
                    [list.blocks, &[]],
                    &mut local,
                    &mut estimates,
                );
                rows.extend(list.rows.iter().map(Some));
                rows.resize(estimates.len(), None);
            }
        }
        signs::smallest(Isa::best(), &estimates, k, &mut best);
        best.iter().filter_map(|&at| Some(Row::from_le_bytes(*rows[at as usize]?))).collect()
    }
}

/// Makes a test of whether a point, whose leaf in `branches` had an `old` centroid, would be
/// misplaced around a `new` one.
pub(super) fn misplacement_test(
    branches: &[Arc<Branch>],
    [old, new]: [&Centroid; 2],
) -> impl FnMut(&[f32]) -> bool {
    let (mut query, mut router) = (PreparedQuery::default(), Router::default());
    move |point| {
        query.set(point, Metric::L2);
        let [before, now] = [old, new].map(|centroid| query.distance(centroid));
        now > SLIP * before && {
            let nearest = router.nearest_widely(branches, point, NEAREST_LEAVES);
            nearest.get(NEAREST_LEAVES - 1).is_some_and(|last| now > SLIP * last.distance)
        }
    }
}

fn squared_distance(a: &Centroid, b: &Centroid) -> f32 {
    let isa = Isa::best();
    match (a.floats(), b.floats()) {
        (Some(a), Some(b)) => dense::squared_distance(isa, a, b),
        (None, None) => {
            let [x, y] = [a, b].map(|centroid| bytemuck::cast_slice(&centroid.coordinates));
            let product = dense::dot_i8(isa, x, y) as f32 * a.shape.step * b.shape.step;
            a.shape.square + b.shape.square - 2.0 * product
        }
        (Some(floats), None) => {
            let mut other = vec![0.0; floats.len()];
            b.decode(&mut other);
            dense::squared_distance(isa, floats, &other)
        }
        (None, Some(_)) => squared_distance(b, a),
    }
}
