//! Counting the leaves that a query's neighbours may have found nearest.
//!
//! A rebuild gives each row to its nearest leaf, however badly it fits there. So a topic that is too
//! small for a centroid lies scattered over all the leaves that are about as near, whatever their
//! spreads say, and calibration has too few trials on it to notice.

use cellsync_codec::Metric;

use super::scope::Scope;
use crate::leaves::{Leaf, Probe};

/// From a query to a neighbour, the gap between two leaves' squared distances changes by about twice
/// the nearest's, over the root of the dimension. This is two such deviations.
const SLIP: f32 = 4.0;

/// Wide vectors vary in fewer directions than they have values, so no more than this many count.
const MOST_DIMENSIONS: usize = 128;

/// A leaf holds only copies of one point if its variance is within this share of its squared length.
const ROUNDING: f32 = 1e-12;

/// A query is unlike a leaf's members if its squared distance is this many times theirs.
const UNLIKE: f32 = 2.0;

/// How many of the best leaves, which have these `probes`, are about as near as the nearest. If most
/// are, then so may be any number of others, and it is infinite.
pub(super) fn count(scope: &Scope<'_>, probes: &[Probe]) -> f32 {
    let distances = squared_distances(scope, probes);
    let dim = scope.part.records.anchors().space().dim().min(MOST_DIMENSIONS) as f32;
    let nearest = distances.iter().copied().fold(f32::INFINITY, f32::min);
    let reach = nearest * (1.0 + SLIP / dim.sqrt());
    let is_rival = |&(probe, &distance): &(&Probe, &f32)| {
        let shape = scope.leaf(probe.position).centroid.shape;
        distance < reach && shape.variance > ROUNDING * shape.square
    };
    let count = probes.iter().zip(&distances).filter(is_rival).count();
    if 2 * count > distances.len() { f32::INFINITY } else { count as f32 }
}

/// Whether the query is unlike the members of all the best leaves. Its neighbours may then be near it
/// for a reason that no leaf was made for.
pub(super) fn is_foreign(scope: &Scope<'_>, probes: &[Probe]) -> bool {
    probes.iter().zip(squared_distances(scope, probes)).all(|(probe, distance)| {
        let shape = scope.leaf(probe.position).centroid.shape;
        distance > UNLIKE * shape.variance + 1e-5 * shape.square
    })
}

/// Turns a query's distances into squared ones, which can be compared with variances.
#[derive(Clone, Copy, Debug)]
pub(super) struct Squaring {
    offset: f32,
    scale: f32,
}

impl Squaring {
    /// For every metric but dot, whose distances are squared already.
    pub const NONE: Squaring = Squaring { offset: 0.0, scale: 1.0 };

    /// Under dot a query's length means nothing, so it is taken to be that of the best leaf's members.
    pub fn new(scope: &Scope<'_>, probes: &[Probe]) -> Squaring {
        let (query, best) =
            (scope.query, probes.iter().min_by(|a, b| a.distance.total_cmp(&b.distance)));
        let Some(best) = best.filter(|_| query.metric() == Metric::Dot) else {
            return Squaring::NONE;
        };
        let leaf = scope.leaf(best.position);
        let members =
            leaf.centroid.shape.square + leaf.list(Leaf::BASE, query.width()).dot_spread();
        Squaring { offset: members, scale: 2.0 * (members / query.squared_length()).sqrt() }
    }

    /// The squared distance of a row, which under dot is taken to be as long as the query.
    pub fn of_row(self, distance: f32) -> f32 {
        2.0 * self.offset + self.scale * distance
    }
}

fn squared_distances(scope: &Scope<'_>, probes: &[Probe]) -> Vec<f32> {
    let Squaring { offset, scale } = Squaring::new(scope, probes);
    let square = |probe: &Probe| match scope.query.metric() {
        Metric::Dot => scope.leaf(probe.position).centroid.shape.square,
        _ => 0.0,
    };
    probes.iter().map(|probe| offset + square(probe) + scale * probe.distance).collect()
}
