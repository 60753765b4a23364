//! Choosing the leaf that holds a point, which is the nearest.

use std::sync::Arc;

use cellsync_kernels::{Isa, signs};
use rayon::prelude::*;

use super::branch::Branch;
use super::points::{Points, THREAD_POINTS};
use super::query::{LocalTable, PreparedQuery};
use super::route::{LeafPosition, Probe, Router};
use super::tree::Tree;
use crate::records::{Records, Row};

/// How many of the nearest leaves a point is routed to. The estimates are noisy, and a point that fits
/// no leaf well is about as near to dozens.
const CANDIDATES: usize = 32;

/// How many of the nearest leaves a survey looks through.
const NEAREST_LEAVES: usize = 3;

/// A point is tied if so many other leaves' squared distances are within this ratio of the nearest's.
const RIVALS: usize = 7;
const TIED: f32 = 1.06;

/// Where a point belongs.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Assignment {
    pub leaf: LeafPosition,
    /// The squared distance to that leaf's centroid.
    pub distance: f32,
    /// Whether many other leaves are about as near, so that its neighbours may be in any of them.
    pub is_tied: bool,
}

impl Assignment {
    /// Chooses from the leaves around a point, nearest first.
    fn among(branches: &[Arc<Branch>], nearest: &[Probe]) -> Assignment {
        // Only a damaged branch ranks nothing, and then any leaf will do until it is mended.
        let Some((&Probe { position: leaf, distance, .. }, others)) = nearest.split_first() else {
            return Assignment::default();
        };
        let mut rivals =
            others.iter().filter(|it| !it.position.of(branches).centroid.shape.is_loose());
        let is_tied = rivals.nth(RIVALS - 1).is_some_and(|last| last.distance < TIED * distance);
        Assignment { leaf, distance, is_tied }
    }
}

impl Tree {
    /// The leaf of each row, with only a few points in memory.
    pub(super) fn assign(&self, rows: &[Row], records: &Records) -> Vec<Assignment> {
        let assign = |router: &mut Router, rows| {
            let points = Points::of_rows(records, rows);
            Vec::from_iter(points.iter().map(|point| {
                Assignment::among(&self.branches, router.nearest(&self.branches, point, CANDIDATES))
            }))
        };
        rows.par_chunks(THREAD_POINTS).map_init(Router::default, assign).flatten_iter().collect()
    }

    /// Each point's leaf, and about the `k` nearest rows by their one-bit codes, live or not. Those
    /// include its near-duplicates, which were given the same leaves.
    pub fn survey(&self, points: &[&[f32]], k: usize) -> Vec<(Assignment, Vec<Row>)> {
        let loose = Vec::from_iter(self.loose_leaves());
        let survey = |router: &mut Router, point: &&[f32]| {
            let leaves = router.nearest(&self.branches, point, CANDIDATES);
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
