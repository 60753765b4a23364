//! Residual lists, which hold most rows' second copies.
//!
//! A query misses a row's leaf when it asks for what sets the row apart there: its *residual*, the
//! row minus the leaf's centroid. Rows of many leaves have residuals that point the same way, as
//! notes on different machines do that name one fault. A residual list gathers such rows. It is
//! stored and searched as a leaf around their mean, but it is no row's own.

mod directions;
#[cfg(test)]
mod tests;

use std::ops::ControlFlow;

use cellsync_codec::{Space, kmeans};
use cellsync_kernels::{Isa, dense};
use rayon::prelude::*;

use self::directions::{BATCHES, Directions, Training, normalize};
use super::centroid::Centroid;
use super::new_leaf::{Batch, FEWEST_ROWS, NewLeaf};
use super::points::{Points, THREAD_POINTS, piece_len};
use super::posting_list::{Entry, Order};
use super::reassign::Cluster;
use super::route::{LeafPosition, Router};
use super::tree::Tree;
use crate::records::{Records, Row};

/// The share of the rows that a rebuild gives a second copy, which is what a tablet has room for.
const COPIED_SHARE: f32 = 0.75;

/// No copy is made whose [`Choice::lift`] is less. Its list would rank no better than chance.
const LEAST_LIFT: f32 = 0.1;

/// How many copies there are for each direction.
const DIRECTION_ROWS: usize = 224;

/// The most rows that a list is made with.
const MOST_ROWS: usize = 512;

/// Each batch of the training has one row in this many.
const BATCH_ONE_IN: usize = 2 * BATCHES;

/// About how many rows are routed in a step.
const STEP_ROWS: usize = 12_000;

/// A row, and the centroid of its own leaf.
pub(super) type Member<'a> = (Row, &'a Centroid);

/// The part of a rebuild that chooses the rows of each residual list.
#[derive(Debug)]
pub(super) struct Grouping {
    /// The new leaves. Each is dropped once its rows have been assigned.
    clusters: Vec<Cluster>,
    /// About the mean of all the rows.
    middle: Vec<f32>,
    stage: Stage,
}

#[derive(Debug)]
enum Stage {
    Training(Training),
    Assigning { directions: Directions, least_length: f32, groups: Vec<Vec<Row>> },
}

impl Grouping {
    /// Starts on the rows of `clusters`, unless they are too few for a list.
    pub fn new(space: &Space, clusters: Vec<Cluster>, records: &Records) -> Option<Grouping> {
        let rows = row_count(&clusters);
        let count = (COPIED_SHARE * rows as f32) as usize / DIRECTION_ROWS;
        // The limit keeps the time of a vast index's rebuild linear.
        let stride = rows.checked_div(count.min(piece_len(space.width())))?;
        let seeds = Vec::from_iter(members(&clusters).step_by(stride));
        let mut points = points_of(&seeds, records);
        let middle = kmeans::mean(points.iter());
        into_unit_residuals(&mut points, &seeds);
        Some(Grouping { clusters, middle, stage: Stage::Training(Training::new(space, points)) })
    }

    /// Takes one step, and returns what is left to do, or at last the rows of each direction.
    pub fn step(self, space: &Space, records: &Records) -> ControlFlow<Vec<Vec<Row>>, Grouping> {
        let Grouping { mut clusters, middle, stage } = self;
        let stage = match stage {
            Stage::Training(mut training) if training.batches < BATCHES => {
                train(&mut training, space, &clusters, records);
                Stage::Training(training)
            }
            Stage::Training(Training { directions, .. }) => {
                let stride = row_count(&clusters).div_ceil(STEP_ROWS);
                let sample = Vec::from_iter(members(&clusters).step_by(stride));
                let mut chosen = choose(&directions, &sample, &middle, records);
                chosen.sort_unstable_by(|a, b| b.length.total_cmp(&a.length));
                let least_length = chosen[(COPIED_SHARE * sample.len() as f32) as usize].length;
                let groups = vec![Vec::new(); directions.count()];
                Stage::Assigning { directions, least_length, groups }
            }
            Stage::Assigning { groups, .. } if clusters.is_empty() => {
                return ControlFlow::Break(groups);
            }
            Stage::Assigning { directions, least_length, mut groups } => {
                let some = take_rows(&mut clusters, STEP_ROWS, |cluster| cluster.rows.len());
                let some = Vec::from_iter(members(&some));
                let chosen = choose(&directions, &some, &middle, records);
                for (&(row, _), choice) in some.iter().zip(chosen) {
                    if choice.length >= least_length && choice.lift >= LEAST_LIFT {
                        push_sparingly(&mut groups[choice.direction], row);
                    }
                }
                Stage::Assigning { directions, least_length, groups }
            }
        };
        ControlFlow::Continue(Grouping { clusters, middle, stage })
    }
}

/// Runs a step's worth of batches.
fn train(training: &mut Training, space: &Space, clusters: &[Cluster], records: &Records) {
    let count = (STEP_ROWS * BATCH_ONE_IN).div_ceil(row_count(clusters));
    for number in (training.batches..BATCHES).take(count) {
        let batch = Vec::from_iter(members(clusters).skip(number).step_by(BATCH_ONE_IN));
        for piece in batch.chunks(piece_len(space.width()) / 4) {
            let mut points = points_of(piece, records);
            into_unit_residuals(&mut points, piece);
            training.add(&points);
        }
        training.end_batch(space);
    }
}

/// The direction of a row's residual. Lengths are shares of the row's distance from the middle.
#[derive(Clone, Copy)]
struct Choice {
    direction: usize,
    /// The residual's length. The longer it is, the likelier a query is to miss the row's leaf.
    length: f32,
    /// How far the residual reaches in the direction.
    lift: f32,
}

fn choose(
    directions: &Directions,
    members: &[Member<'_>],
    middle: &[f32],
    records: &Records,
) -> Vec<Choice> {
    let choose = |router: &mut Router, members| {
        let mut points = points_of(members, records);
        let distance = |point| dense::squared_distance(Isa::best(), point, middle).sqrt();
        let distances = Vec::from_iter(points.iter().map(distance));
        let lengths = into_unit_residuals(&mut points, members);
        let choice = |((unit, length), distance): ((_, f32), f32)| {
            let (direction, cosine) = directions.nearest(router, unit);
            let length = length / distance.max(f32::MIN_POSITIVE);
            Choice { direction, length, lift: cosine * length }
        };
        Vec::from_iter(points.iter().zip(lengths).zip(distances).map(choice))
    };
    members.par_chunks(THREAD_POINTS).map_init(Router::default, choose).flatten_iter().collect()
}

/// Makes a step's worth of lists, out of the last `groups`.
pub(super) fn make_lists(
    space: &Space,
    groups: &mut Vec<Vec<Row>>,
    records: &Records,
) -> Vec<NewLeaf> {
    let lists = |rows: &[Row]| {
        let entries = Vec::from_iter(rows.iter().map(|&row| Entry { row, is_primary: false }));
        let batch = Batch::decode(&entries, records);
        let list = |cluster: Vec<usize>| batch.residual_list(space, &cluster, Order::Arranged);
        Vec::from_iter(batch.points.cluster(rows.len().div_ceil(MOST_ROWS)).into_iter().map(list))
    };
    let mut some = take_rows(groups, 2 * STEP_ROWS, Vec::len);
    some.iter_mut().for_each(|rows| rows.retain(|&row| records.is_live(row)));
    let pieces = some.par_iter().flat_map(|rows| rows.par_chunks(piece_len(space.width()) / 4));
    pieces.filter(|rows| rows.len() >= FEWEST_ROWS / 2).flat_map_iter(lists).collect()
}

impl Tree {
    /// For each new member, the residual list that a query along its residual would rank first, if
    /// there are lists. The directions themselves aren't kept.
    pub(super) fn residual_lists_for(
        &self,
        members: &[Member<'_>],
        records: &Records,
    ) -> Vec<(Row, LeafPosition)> {
        let branches = self.branches.iter().filter(|branch| branch.is_residual);
        let centroids = Vec::from_iter(branches.map(|branch| &branch.centroid));
        if centroids.is_empty() {
            return Vec::new();
        }
        let middle = kmeans::mean(Points::of(self.width(), centroids.into_iter()).iter());
        let route = |router: &mut Router, members| {
            let mut points = points_of(members, records);
            let lengths = into_unit_residuals(&mut points, members);
            let list = |((unit, length), &(row, _)): ((&[f32], f32), &Member<'_>)| {
                let along = unit.iter().zip(&middle).map(|(unit, middle)| middle + length * unit);
                Some((row, router.nearest_list(&self.branches, &Vec::from_iter(along))?))
            };
            Vec::from_iter(points.iter().zip(lengths).zip(members).filter_map(list))
        };
        members.par_chunks(THREAD_POINTS).map_init(Router::default, route).flatten_iter().collect()
    }
}

fn members(clusters: &[Cluster]) -> impl Iterator<Item = Member<'_>> {
    clusters.iter().flat_map(|cluster| cluster.rows.iter().map(|&row| (row, &cluster.centroid)))
}

fn row_count(clusters: &[Cluster]) -> usize {
    clusters.iter().map(|cluster| cluster.rows.len()).sum()
}

fn points_of(members: &[Member<'_>], records: &Records) -> Points {
    Points::of_rows(records, &Vec::from_iter(members.iter().map(|&(row, _)| row)))
}

/// Replaces the `points` of `members` by their residuals at unit length. Returns the true lengths.
fn into_unit_residuals(points: &mut Points, members: &[Member<'_>]) -> Vec<f32> {
    let mut own = vec![0.0; points.width];
    let subtract = |(point, (_, centroid)): (&mut [f32], &Member<'_>)| {
        centroid.decode(&mut own);
        point.iter_mut().zip(&own).for_each(|(value, own)| *value -= own);
        normalize(point)
    };
    points.values.chunks_mut(points.width).zip(members).map(subtract).collect()
}

/// Takes the last of `groups`, until they have `wanted` rows between them.
fn take_rows<T>(groups: &mut Vec<T>, wanted: usize, rows: impl Fn(&T) -> usize) -> Vec<T> {
    let (mut taken, mut count) = (Vec::new(), 0);
    while let Some(group) = groups.pop_if(|_| count < wanted) {
        count += rows(&group);
        taken.push(group);
    }
    taken
}

/// [`Vec::push`] without the doubling, which would leave a third of a rebuild's memory unused.
pub(super) fn push_sparingly(rows: &mut Vec<Row>, row: Row) {
    if rows.len() == rows.capacity() {
        rows.reserve_exact(16 + rows.len() / 8);
    }
    rows.push(row);
}
