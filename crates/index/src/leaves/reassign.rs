//! Assigning rows that lie together, for much less than routing each one through every branch costs.
//!
//! Each row looks only at some leaves. The rows that this serves worst are then routed in full, for
//! as long as that keeps finding them much nearer leaves.

use std::sync::Arc;

use cellsync_codec::kmeans;
use cellsync_kernels::dense::{self, Least, Panel, Rounded};
use cellsync_kernels::{Isa, signs};

use super::assign::{Assignment, CANDIDATES};
use super::branch::Branch;
use super::centroid::Centroid;
use super::nearer::NearerLeaves;
use super::points::Points;
use super::route::{LeafPosition, Router};
use crate::records::{Records, Row};

/// A routed leaf is much nearer if its squared distance is under this share of the best one's so far.
const MUCH_NEARER: f32 = 0.85;

/// How hard a round looks for each row's leaves.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Effort {
    /// For moving the centroids: the nearest of those around the cluster's own.
    Rough,
    /// For making the leaves. The nearest leaf may be about another topic than the cluster's, so
    /// each row looks through branches of its own.
    Final,
}

/// How many centroids a rough round compares a cluster with.
const NEIGHBOURS: usize = 192;

/// How many of the branches nearest to it a row looks through in the final round, besides those of
/// so many leaves around its cluster.
const SEARCHED_BRANCHES: usize = 20;
const KNOWN_LEAVES: usize = 8;

/// How many rows of a cluster are routed in full at least, and again for each that gains much by it.
const ROUTED_ROWS: usize = 3;

/// The branches that rows are assigned among.
pub(super) struct Targets<'a> {
    branches: &'a [Arc<Branch>],
    /// Their centroids, measured from their `middle`.
    panel: Panel,
    middle: Vec<f32>,
}

impl<'a> Targets<'a> {
    pub fn new(branches: &'a [Arc<Branch>], width: usize) -> Targets<'a> {
        let centroids = Points::of(width, branches.iter().map(|branch| &branch.centroid));
        let middle = kmeans::mean(centroids.iter());
        Targets { branches, panel: Panel::new(Isa::best(), &centroids.values, &middle), middle }
    }

    /// A row for each of `points`, with about its squared distance to each branch.
    fn distances(&self, points: &[f32]) -> Vec<f32> {
        self.panel.distances(Isa::best(), &Rounded::new(Isa::best(), points, &self.middle))
    }
}

/// The rows that shared a leaf.
#[derive(Debug)]
pub(super) struct Cluster {
    pub centroid: Centroid,
    pub rows: Vec<Row>,
}

impl Cluster {
    /// The leaf of each live row among `targets`.
    pub fn reassign(
        &self,
        targets: &Targets<'_>,
        effort: Effort,
        records: &Records,
    ) -> Vec<(Row, Assignment)> {
        let rows = Vec::from_iter(self.rows.iter().copied().filter(|&row| records.is_live(row)));
        let points = Points::of_rows(records, &rows);
        rows.into_iter().zip(assign_around(&self.centroid, &points, targets, effort)).collect()
    }
}

fn assign_around(
    centroid: &Centroid,
    points: &Points,
    targets: &Targets<'_>,
    effort: Effort,
) -> Vec<Assignment> {
    let (branches, mut middle, mut router) =
        (targets.branches, vec![0.0; points.width], Router::default());
    centroid.decode(&mut middle);
    let count = if effort == Effort::Rough { NEIGHBOURS } else { KNOWN_LEAVES };
    let around = router.nearest_widely(branches, &middle, count);
    let mut near = Vec::from_iter(around.iter().map(|probe| probe.position));
    // Only damage leaves none, and then any leaf will do to start from.
    near.resize(near.len().max(1), LeafPosition::default());
    let mut assignments = match effort {
        Effort::Rough => nearest_among(&near, &middle, points, branches),
        Effort::Final => {
            let mut known = Vec::from_iter(near.iter().map(|leaf| leaf.branch));
            known.sort_unstable();
            known.dedup();
            let mut distances = targets.distances(&points.values);
            let (mut nearer, mut chosen) = (NearerLeaves::default(), Vec::new());
            let assign = |(point, distances): (_, &mut [f32])| {
                known.iter().for_each(|&branch| distances[branch as usize] = f32::INFINITY);
                signs::smallest(Isa::best(), distances, SEARCHED_BRANCHES, &mut chosen);
                chosen.extend(&known);
                nearer.nearest(branches, &chosen, point, near[0])
            };
            points.iter().zip(distances.chunks_mut(targets.panel.row_len())).map(assign).collect()
        }
    };

    let mut worst = Vec::from_iter(0..assignments.len());
    worst.sort_by_key(|&at| assignments[at].distance.to_bits());
    let (mut allowance, count) =
        (ROUTED_ROWS, if effort == Effort::Final { CANDIDATES } else { 1 });
    while let Some(at) = worst.pop_if(|_| allowance > 0) {
        let routed =
            Assignment::among(branches, router.nearest_widely(branches, points.get(at), count));
        let share = routed.distance / assignments[at].distance;
        allowance = allowance - 1 + if share < MUCH_NEARER { ROUTED_ROWS } else { 0 };
        if share < 1.0 {
            assignments[at] = routed;
        }
    }
    assignments
}

/// Assigns `points` to the nearest of some leaves, by one product of matrices. All are rounded to
/// bytes from their `middle`.
fn nearest_among(
    leaves: &[LeafPosition],
    middle: &[f32],
    points: &Points,
    branches: &[Arc<Branch>],
) -> Vec<Assignment> {
    let isa = Isa::best();
    let centroids = Points::of_centroids(points.width, leaves.iter().map(|leaf| leaf.of(branches)));
    let panel = Panel::new(isa, &points.values, middle);
    let mut nearest = Least::new(vec![f32::INFINITY; panel.row_len()]);
    let distances = panel.distances(isa, &Rounded::new(isa, &centroids.values, middle));
    distances.chunks(panel.row_len().max(1)).for_each(|row| nearest.offer(isa, row));
    let assignment = |(at, point)| {
        let leaf = nearest.row(at).unwrap_or(0);
        let distance = dense::squared_distance(isa, point, centroids.get(leaf));
        Assignment { leaf: leaves[leaf], distance, ..Assignment::default() }
    };
    points.iter().enumerate().map(assignment).collect()
}

#[cfg(test)]
mod tests {
    use cellsync_codec::{Metric, Space};
    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;
    use crate::leaves::branch::Leaf;
    use crate::leaves::rebuild::routing_branches;

    /// Leaves of one random point each, whose values are under `size(number)`.
    fn leaves(count: u32, size: impl Fn(u32) -> f32) -> (Vec<Leaf>, Vec<Arc<Branch>>) {
        let mut random = ChaCha8Rng::seed_from_u64(1);
        let leaf = |number: u32| {
            let point =
                Vec::from_iter((0..64).map(|_| size(number) * random.random_range(-1.0..1.0)));
            Leaf::bare(number, Centroid::of(Metric::L2, [&point[..]].into_iter()))
        };
        let leaves = Vec::from_iter((0..count).map(leaf));
        let branches = routing_branches(&Space::new(64, Metric::L2, 1).unwrap(), &leaves);
        (leaves, branches)
    }

    #[test]
    fn a_row_finds_its_leaf_among_the_neighbours_or_far_beyond_them() {
        const CROWD: u32 = NEIGHBOURS as u32 + 16;
        let (leaves, branches) =
            leaves(2 * CROWD, |number| if number < CROWD { 1.0 } else { 10.0 });
        let asked = [0, 0, 0, 0, 0, 0, 0, 0, CROWD, CROWD + 1, 2 * CROWD - 1];
        let points = Points::of_centroids(64, asked.iter().map(|&number| &leaves[number as usize]));
        let found = assign_around(
            &leaves[0].centroid,
            &points,
            &Targets::new(&branches, 64),
            Effort::Rough,
        );
        assert_eq!(Vec::from_iter(found.iter().map(|it| it.leaf.of(&branches).number)), asked);
    }
}
