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
        let width = records.anchors().space().width();
        let rows = Vec::from_iter(self.rows.iter().copied().filter(|&row| records.is_live(row)));
        let (points, mut centre) = (Points::of_rows(records, &rows), vec![0.0; width]);
        self.centre.decode(&mut centre);
        let near = homes::nearest(branches, &centre, NEIGHBOURS);
        let Some(last) = near.last() else { return Vec::new() };
        let reach = if near.len() < NEIGHBOURS { f32::INFINITY } else { MISFIT * last.distance };
        let centres = Points::of_centres(width, near.iter().map(|stop| stop.place.of(branches)));
        let best = Centroids::new(width, centres.values).assign(&points.values);
        let home = |(point, (nearest, distance)): (&[f32], (u32, f32))| {
            if distance <= reach {
                near[nearest as usize].place
            } else {
                homes::find(branches, &[point], false)[0].first
            }
        };
        rows.into_iter().zip(points.iter().zip(best).map(home)).collect()
    }
}
