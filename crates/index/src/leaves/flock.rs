//! Finding the nearest centres of rows that lie together, for a tenth of what routing costs.

use std::sync::Arc;

use cellsync_codec::kmeans::Centroids;

use super::branch::Branch;
use super::centre::Centre;
use super::homes;
use super::points::Points;
use super::route::Place;
use crate::records::{Records, Row};

/// How many centres around a flock's own are compared with all of its rows.
const NEIGHBOURS: usize = 384;

/// A row whose squared distance from the best of those is this many times the farthest one's from
/// the flock's centre has little to do with the flock, and is routed on its own.
const MISFIT: f32 = 2.0;

/// The rows that shared a leaf.
#[derive(Debug)]
pub(super) struct Flock {
    pub centre: Centre,
    pub rows: Vec<Row>,
}

impl Flock {
    /// For each live row, the leaf of `branches` that is very likely the nearest.
    pub fn disperse(&self, branches: &[Arc<Branch>], records: &Records) -> Vec<(Row, Place)> {
        let rows = Vec::from_iter(self.rows.iter().copied().filter(|&row| records.is_live(row)));
        let points = Points::of_rows(records, &rows);
        rows.into_iter().zip(homes_around(&self.centre, &points, branches)).collect()
    }
}

fn homes_around(centre: &Centre, points: &Points, branches: &[Arc<Branch>]) -> Vec<Place> {
    let mut middle = vec![0.0; points.width];
    centre.decode(&mut middle);
    let near = homes::nearest(branches, &middle, NEIGHBOURS);
    let Some(last) = near.last() else { return Vec::new() };
    let reach = if near.len() < NEIGHBOURS { f32::INFINITY } else { MISFIT * last.distance };
    let centres = Points::of_centres(points.width, near.iter().map(|stop| stop.place.of(branches)));
    let best = Centroids::new(points.width, centres.values).assign(&points.values);
    let home = |(point, (nearest, distance)): (&[f32], (u32, f32))| {
        if distance <= reach {
            near[nearest as usize].place
        } else {
            homes::find(branches, &[point], false)[0].first
        }
    };
    points.iter().zip(best).map(home).collect()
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
        const CROWD: u32 = NEIGHBOURS as u32 + 16;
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
        let asked = [0, CROWD, CROWD + 1, 2 * CROWD - 1];
        let points = Points::of_centres(64, asked.iter().map(|&number| &leaves[number as usize]));
        let homes = homes_around(own, &points, &branches);
        assert_eq!(Vec::from_iter(homes.iter().map(|home| home.of(&branches).number)), asked);
    }
}
