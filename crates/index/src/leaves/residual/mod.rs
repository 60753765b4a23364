//! Residual lists, which hold most rows' second copies.
//!
//! A query misses a row's leaf when it asks for what sets the row apart there: its *residual*, the
//! row minus the leaf's centroid. Rows of many leaves have residuals that point the same way, as
//! notes on different machines do that name one fault. A residual list gathers such rows. It is
//! stored as a leaf around their mean, but it is no row's own. Only release 0.3.0 searches these
//! lists, and its tablets get them in hints.
//!
//! A rebuild trains the `directions`, and `pursuit` then chooses each row's, if it needs any. Both
//! work on residuals after their `whitening`.

mod directions;
mod pursuit;
#[cfg(test)]
mod tests;
mod whitening;

use cellsync_codec::{Space, kmeans};
use rayon::prelude::*;

use self::directions::{BATCHES, Training, normalize};
use self::pursuit::Pursuit;
use self::whitening::{SAMPLED_EACH, Whitening};
use super::centroid::Centroid;
use super::new_leaf::{Batch, FEWEST_ROWS, NewLeaf};
use super::points::{Points, THREAD_POINTS, piece_len};
use super::posting_list::{Entry, Order};
use super::reassign::Cluster;
use super::route::{LeafPosition, Router};
use super::tree::Tree;
use crate::records::{Records, Row};

/// How many second copies a rebuild makes for each row, on average. A tablet has room for no more.
const COPIES_EACH: f32 = 0.75;

/// How many copies there are for each direction.
const DIRECTION_ROWS: usize = 224;

/// The most rows that a list is made with.
const MOST_ROWS: usize = 512;

/// Each batch of the training has one row in this many.
const BATCH_ONE_IN: usize = 2 * BATCHES;

/// After every so many batches, a sample of so many rows says again which residuals are long enough.
const RATIONED_EVERY: usize = BATCHES / 4;
const SAMPLED_ROWS: usize = 8000;

/// About how many rows are routed in a step.
const STEP_ROWS: usize = 12_000;

/// A row, and the centroid of its own leaf.
pub(super) type Member<'a> = (Row, &'a Centroid);

/// The part of a rebuild that chooses the rows of each residual list.
#[derive(Debug)]
pub(super) struct Grouping {
    /// The new leaves. Each is dropped once its rows have been assigned.
    clusters: Vec<Cluster>,
    pursuit: Pursuit,
    /// Until the directions are final.
    training: Option<Training>,
    /// The rows that each direction has been given.
    groups: Vec<Vec<Row>>,
}

impl Grouping {
    /// Starts on the rows of `clusters`, unless they are too few for a list.
    pub fn new(space: &Space, clusters: Vec<Cluster>, records: &Records) -> Option<Grouping> {
        let rows = row_count(&clusters);
        let count = (COPIES_EACH * rows as f32) as usize / DIRECTION_ROWS;
        // The limit keeps the time of a vast index's rebuild linear.
        let stride = rows.checked_div(count.min(piece_len(space.width())))?;
        let seeds = Vec::from_iter(members(&clusters).step_by(stride));
        let mut points = points_of(&seeds, records);
        let middle = kmeans::mean(points.iter());
        into_unit_residuals(&mut points, &seeds);
        let whitening = learn_whitening(space.width(), &clusters, records);
        whitening.as_ref().inspect(|it| it.apply(&mut points));
        let training = Training::new(points);
        let pursuit = Pursuit::new(training.directions(space), whitening, middle);
        let groups = vec![Vec::new(); seeds.len()];
        Some(Grouping { clusters, pursuit, training: Some(training), groups })
    }

    /// Takes one step, and after the last returns the rows of each direction.
    pub fn step(&mut self, space: &Space, records: &Records) -> Option<Vec<Vec<Row>>> {
        if let Some(mut training) = self.training.take() {
            let count = (STEP_ROWS * BATCH_ONE_IN).div_ceil(row_count(&self.clusters));
            for _ in (training.batches..BATCHES).take(count) {
                self.train(&mut training, space, records);
            }
            self.training = (training.batches < BATCHES).then_some(training);
            return None;
        }
        let some = take_rows(&mut self.clusters, STEP_ROWS, |cluster| cluster.rows.len());
        let some = Vec::from_iter(members(&some));
        for (direction, row) in self.pursuit.copies(&some, records, |it| (it.direction, it.row)) {
            push_sparingly(&mut self.groups[direction], row);
        }
        self.clusters.is_empty().then(|| std::mem::take(&mut self.groups))
    }

    /// Runs a batch, on just such residuals as will get copies.
    fn train(&mut self, training: &mut Training, space: &Space, records: &Records) {
        let batch = members(&self.clusters).skip(training.batches).step_by(BATCH_ONE_IN);
        for piece in Vec::from_iter(batch).chunks(piece_len(space.width()) / 4) {
            training
                .add(&self.pursuit.copies(piece, records, |it| (it.direction, it.unit.to_vec())));
        }
        training.end_batch();
        self.pursuit.directions = training.directions(space);
        if training.batches.is_multiple_of(RATIONED_EVERY) {
            let stride = row_count(&self.clusters).div_ceil(SAMPLED_ROWS);
            self.pursuit.ration(&Vec::from_iter(members(&self.clusters).step_by(stride)), records);
        }
    }
}

fn learn_whitening(width: usize, clusters: &[Cluster], records: &Records) -> Option<Whitening> {
    let stride = row_count(clusters).div_ceil(SAMPLED_EACH * width);
    let sample = Vec::from_iter(members(clusters).step_by(stride));
    let units = |piece| {
        let mut points = points_of(piece, records);
        into_unit_residuals(&mut points, piece);
        points
    };
    Whitening::learn(width, sample.chunks(4 * THREAD_POINTS).map(units))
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
