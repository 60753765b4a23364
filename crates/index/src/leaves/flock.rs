//! Finding the homes of rows that lie together, for as little as a tenth of what routing costs.
//!
//! Rows are routed, the farthest out first, for as long as their homes keep turning up outside the
//! flock's neighbourhood. The rest are compared with that neighbourhood alone, in one batch.

use std::sync::Arc;

use cellsync_codec::kmeans::Centroids;
use cellsync_kernels::{Isa, dense};

use super::branch::Branch;
use super::centre::Centre;
use super::homes::{self, Finder, Homes};
use super::points::Points;
use super::route::Depth;
use crate::records::{Records, Row};

/// How hard a round looks for homes.
#[derive(Clone, Copy, Debug)]
pub(super) struct Care {
    /// How many centres around a flock's own make up its neighbourhood.
    neighbours: usize,
    /// How many rows are routed at least, and again for each that has a home outside.
    checks: usize,
    seconds: bool,
}

impl Care {
    /// For moving the centres.
    pub const ROUGH: Care = Care { neighbours: 384, checks: 4, seconds: false };
    /// For making the leaves, where a search for a row must find it.
    pub const FINAL: Care = Care { neighbours: 768, checks: 16, seconds: true };
}

/// The rows that shared a leaf.
#[derive(Debug)]
pub(super) struct Flock {
    pub centre: Centre,
    pub rows: Vec<Row>,
}

impl Flock {
    /// The homes of each live row among `branches`.
    pub fn disperse(
        &self,
        branches: &[Arc<Branch>],
        care: Care,
        records: &Records,
    ) -> Vec<(Row, Homes)> {
        let rows = Vec::from_iter(self.rows.iter().copied().filter(|&row| records.is_live(row)));
        let points = Points::of_rows(records, &rows);
        rows.into_iter().zip(homes_around(&self.centre, &points, branches, care)).collect()
    }
}

fn homes_around(
    centre: &Centre,
    points: &Points,
    branches: &[Arc<Branch>],
    care: Care,
) -> Vec<Homes> {
    let mut middle = vec![0.0; points.width];
    centre.decode(&mut middle);
    let mut near = homes::nearest(branches, &middle, care.neighbours);
    near.sort_unstable();
    let distance = |point| dense::squared_distance(Isa::best(), point, &middle);
    let mut waiting = Vec::from_iter(points.iter().map(distance).zip(0..));
    waiting.sort_by(|a, b| a.0.total_cmp(&b.0));

    let mut homes = vec![Homes::default(); waiting.len()];
    let (mut finder, mut checks) = (Finder::default(), care.checks);
    while let Some((_, at)) = waiting.pop_if(|_| checks > 0) {
        homes[at] = finder.find(branches, points.get(at), care.seconds);
        let is_near = homes[at].places().all(|place| near.binary_search(&place).is_ok());
        checks = checks - 1 + if is_near { 0 } else { care.checks };
    }
    if waiting.is_empty() {
        return homes;
    }

    let centres = Points::of_centres(points.width, near.iter().map(|place| place.of(branches)));
    let ranked = if care.seconds { Depth::PLACING.ranked.min(near.len()) } else { 1 };
    let nearest = Centroids::new(points.width, centres.values).nearest(&points.values, ranked);
    for (_, at) in waiting {
        let best = nearest[at * ranked..][..ranked].iter();
        homes[at] = Homes::among(branches, best.map(|&(leaf, far)| (near[leaf as usize], far)));
    }
    homes
}

#[cfg(test)]
mod tests {
    use cellsync_codec::{Metric, Space};
    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;
    use crate::leaves::branch::Leaf;
    use crate::leaves::regroup::guide;

    #[test]
    fn a_row_finds_its_leaf_among_the_neighbours_or_far_beyond_them() {
        const CROWD: u32 = Care::ROUGH.neighbours as u32 + 16;
        let (space, mut random) =
            (Space::new(64, Metric::L2, 1).unwrap(), ChaCha8Rng::seed_from_u64(1));
        // A crowd of leaves near the origin, and as many that are ten times as far out.
        let mut leaf = |number: u32| {
            let size = if number < CROWD { 1.0 } else { 10.0 };
            let point = Vec::from_iter((0..64).map(|_| random.random_range(-size..size)));
            Leaf::bare(number, Centre::of(Metric::L2, [&point[..]].into_iter()))
        };
        let leaves = Vec::from_iter((0..2 * CROWD).map(&mut leaf));
        let (branches, own) = (guide(&space, &leaves), &leaves[0].centre);
        let asked = [0, 0, 0, 0, 0, 0, 0, 0, CROWD, CROWD + 1, 2 * CROWD - 1];
        let points = Points::of_centres(64, asked.iter().map(|&number| &leaves[number as usize]));
        let homes = homes_around(own, &points, &branches, Care::ROUGH);
        assert_eq!(Vec::from_iter(homes.iter().map(|home| home.first.of(&branches).number)), asked);
    }
}
