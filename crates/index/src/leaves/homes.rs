//! Choosing the leaves that hold a point's two copies.
//!
//! The first copy goes to the nearest leaf. A query misses that leaf when it lies along the point's
//! offset from the leaf's centre, so the second goes to a near leaf from which the offset is at
//! right angles to that one (SOAR).

use std::sync::Arc;

use cellsync_kernels::{Isa, dense, signs};
use rayon::prelude::*;

use super::aim::Aim;
use super::branch::Branch;
use super::centre::Centre;
use super::points::{Points, THREAD_POINTS};
use super::route::{Depth, Place, Route};
use super::tree::Tree;
use crate::records::{Records, Row};

/// How much a second leaf loses for an offset that is parallel to the first.
const SKEW: f32 = 1.5;

/// A second copy is left out if its loss is this many times the first's distance: the point is so
/// deep in its own leaf that its neighbours will look there anyway.
const WORST_LOSS: f32 = 2.15;

/// Enough to find the nearest leaves. A member that is farther from its own than from all of them
/// is a stray.
const NEAREST: Depth = Depth { ranked: 3, measured: 16 };

/// Squared distances within this ratio are as good as equal.
const SLIP: f32 = 1.02;

/// Where a point belongs.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Homes {
    pub first: Place,
    /// The squared distance to that leaf's centre.
    pub distance: f32,
    pub second: Option<Place>,
}

impl Homes {
    /// The first, and then any second.
    pub(super) fn places(self) -> impl Iterator<Item = Place> {
        [self.first].into_iter().chain(self.second)
    }

    /// Chooses from the leaves around a point and their squared distances, nearest first.
    pub(super) fn among(
        branches: &[Arc<Branch>],
        mut nearest: impl Iterator<Item = (Place, f32)>,
    ) -> Homes {
        // Only a damaged branch ranks nothing, and then any leaf will do until it is mended.
        let Some((first, distance)) = nearest.next() else { return Homes::default() };
        let (mut least, mut second) = (WORST_LOSS * distance, None);
        for (place, other) in nearest {
            if other >= least {
                break;
            }
            let apart = squared_distance(&first.of(branches).centre, &place.of(branches).centre);
            let along = (distance + other - apart) / 2.0;
            let loss = other + SKEW * (along / distance) * along;
            if loss < least {
                (least, second) = (loss, Some(place));
            }
        }
        Homes { first, distance, second }
    }
}

/// The homes of each point among `branches`, of which there must be one at least.
pub(super) fn find(branches: &[Arc<Branch>], points: &[&[f32]], seconds: bool) -> Vec<Homes> {
    let points = points.par_iter().with_min_len(THREAD_POINTS);
    points
        .map_init(Finder::default, |finder, point| finder.find(branches, point, seconds))
        .collect()
}

/// Both homes of each row, with only a few points in memory.
pub(super) fn of_rows(branches: &[Arc<Branch>], rows: &[Row], records: &Records) -> Vec<Homes> {
    let homes = |rows| find(branches, &Vec::from_iter(Points::of_rows(records, rows).iter()), true);
    rows.par_chunks(THREAD_POINTS).flat_map_iter(homes).collect()
}

/// Each point's homes, and about the `k` nearest rows by their one-bit codes, live or not. Those
/// include its near-duplicates, which were given the same leaves.
pub(super) fn survey(tree: &Tree, points: &[&[f32]], k: usize) -> Vec<(Homes, Vec<Row>)> {
    let survey = |finder: &mut Finder, point: &&[f32]| {
        (finder.find(&tree.branches, point, true), finder.neighbours(tree, point, k))
    };
    points.par_iter().with_min_len(THREAD_POINTS / 4).map_init(Finder::default, survey).collect()
}

/// The `count` leaves that are nearest to a point, or all of them.
pub(super) fn nearest(branches: &[Arc<Branch>], point: &[f32], count: usize) -> Vec<Place> {
    let mut finder = Finder::default();
    finder.aim.at_record(point);
    finder.rank(branches, Depth { ranked: count, measured: count + count / 2 });
    (0..).map_while(|position| finder.route.get(position)).map(|stop| stop.place).collect()
}

/// Makes a test of whether a point, whose leaf in `branches` had an `old` centre, would be a stray
/// around a `new` one.
pub(super) fn stray_test(
    branches: &[Arc<Branch>],
    [old, new]: [&Centre; 2],
) -> impl FnMut(&[f32]) -> bool {
    let mut finder = Finder::default();
    move |point| {
        finder.aim.at_record(point);
        let [before, now] = [old, new].map(|centre| finder.aim.distance(centre));
        now > SLIP * before && {
            finder.rank(branches, NEAREST);
            finder.route.get(NEAREST.ranked - 1).is_some_and(|last| now > SLIP * last.distance)
        }
    }
}

/// Routes one point after another.
#[derive(Default)]
pub(super) struct Finder {
    aim: Aim,
    route: Route,
}

impl Finder {
    fn rank(&mut self, branches: &[Arc<Branch>], depth: Depth) {
        self.route.start(branches, &mut self.aim);
        self.route.deepen(branches, &self.aim, depth);
    }

    pub fn find(&mut self, branches: &[Arc<Branch>], point: &[f32], seconds: bool) -> Homes {
        self.aim.at_record(point);
        self.rank(branches, if seconds { Depth::PLACING } else { NEAREST });
        let stops = (0..).map_while(|position| self.route.get(position));
        let wanted = if seconds { usize::MAX } else { 1 };
        Homes::among(branches, stops.take(wanted).map(|stop| (stop.place, stop.distance)))
    }

    /// Scans the leaves that [`Finder::find`] has just ranked first.
    fn neighbours(&mut self, tree: &Tree, point: &[f32], k: usize) -> Vec<Row> {
        let (mut estimates, mut rows, mut best) = (Vec::new(), Vec::new(), Vec::new());
        self.aim.at_query(point, tree.space.metric());
        for stop in (0..NEAREST.ranked).map_while(|position| self.route.get(position)) {
            let leaf = tree.leaf(stop.place);
            let focus = self.aim.focus(self.aim.see(&leaf.centre));
            for sheet in leaf.sheets(tree.width()) {
                self.aim.estimate(&focus, [sheet.blocks, &[]], &mut estimates);
                rows.extend(sheet.rows.iter().map(Some));
                rows.resize(estimates.len(), None);
            }
        }
        signs::smallest(Isa::best(), &estimates, k, &mut best);
        best.iter().filter_map(|&at| Some(Row::from_le_bytes(*rows[at as usize]?))).collect()
    }
}

fn squared_distance(a: &Centre, b: &Centre) -> f32 {
    let isa = Isa::best();
    match (a.floats(), b.floats()) {
        (Some(a), Some(b)) => dense::squared_distance(isa, a, b),
        (None, None) => {
            let [x, y] = [a, b].map(|centre| bytemuck::cast_slice(&centre.coordinates));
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
