//! The points that queries are centred on. Any would keep the recall, so they are chosen for speed, by trial.
//!
//! A centre shortens the query, and so raises the cosine that a hit needs. But it also spreads the lifts
//! of a group's rows, and the group is tested for its least. So a slight mean is best left in.

use std::sync::Arc;

use cellsync_codec::Metric;
use cellsync_codec::kmeans::{self, Centroids};
use cellsync_kernels::planes::{GROUPS, TENTHS, Table, bin};
use cellsync_kernels::{Isa, dense};
use rayon::prelude::*;

use super::{Centred, Planes};
use crate::leaves::{Branch, Leaf, Points, PreparedQuery};
use crate::records::Records;

/// How many leaves' centroids stand for them all in the means.
const SAMPLED_LEAVES: usize = 1024;

/// One in this many is left out as the longest, since one long row could move a mean anywhere.
const LONGEST_ONE_IN: usize = 32;

/// The numbers of means that are tried besides the origin, and the shares of each.
const MEANS: [usize; 3] = [1, 2, 4];
const SHARES: [f32; 2] = [0.5, 1.0];

/// A trial has about so many queries, and the planes of about so many leaves.
const TRIED_QUERIES: usize = 32;
const TRIED_LEAVES: usize = 48;

/// A trial's query is a stored row. Its worst hit is taken to be this many times as far as its
/// centroid, in squares, which makes it a hard one.
const WORST_HIT: f32 = 1.5;

/// One centre for an index's rows, or a few if they lie in groups far apart.
#[derive(Debug)]
pub(crate) struct Centres {
    /// Each with the mean that it is a share of.
    points: Vec<(Arc<[f32]>, Vec<f32>)>,
    /// How many rows the index had.
    pub rows: usize,
}

impl Centres {
    /// Those with which a few queries would read the least.
    pub fn choose(branches: &[Arc<Branch>], records: &Records, rows: usize) -> Centres {
        let width = records.anchors().space().width();
        let of = |means: &[f32], share: f32| {
            let point = |mean: &[f32]| (mean.iter().map(|it| share * it).collect(), mean.to_vec());
            Centres { points: means.chunks(width).map(point).collect(), rows }
        };
        let mut leaves = sample(branches, SAMPLED_LEAVES);
        leaves.sort_by(|a, b| a.centroid.shape.square.total_cmp(&b.centroid.shape.square));
        leaves.truncate(leaves.len() - leaves.len() / LONGEST_ONE_IN);
        let mut points = vec![0.0; leaves.len() * width];
        for (leaf, point) in leaves.iter().zip(points.chunks_mut(width)) {
            leaf.centroid.decode(point);
        }
        let mut tried = vec![of(&vec![0.0; width], 0.0)];
        // Only damage makes a centroid that isn't finite.
        if !points.is_empty() && points.iter().all(|value| value.is_finite()) {
            for count in MEANS.into_iter().filter(|&count| count <= branches.len()) {
                let means = match count {
                    1 => kmeans::mean(points.chunks(width)),
                    _ => Centroids::train(width, &points, count, 1).centres().to_vec(),
                };
                tried.extend(SHARES.map(|share| of(&means, share)));
            }
        }
        let queries = queries(branches, records);
        let costs: Vec<_> =
            tried.par_iter().map(|it| it.cost(branches, records, &queries)).collect();
        let best = (0..tried.len()).min_by(|&a, &b| costs[a].total_cmp(&costs[b]));
        tried.swap_remove(best.expect("the origin is always tried"))
    }

    /// The one for a branch.
    pub fn of(&self, branch: &Branch) -> Arc<[f32]> {
        let mut middle = vec![0.0; self.points[0].1.len()];
        branch.centroid.decode(&mut middle);
        let away = |mean| dense::squared_distance(Isa::best(), &middle, mean).to_bits();
        self.points.iter().min_by_key(|(_, mean)| away(mean)).expect("there is a centre").0.clone()
    }

    /// What some of the leaves would cost the `queries`, each of which comes with its limit.
    fn cost(
        &self,
        branches: &[Arc<Branch>],
        records: &Records,
        queries: &[(PreparedQuery, f32)],
    ) -> f32 {
        let width = records.anchors().space().width();
        let (table, mut cost) = (Table::spread(width, [0.0; TENTHS]), 0.0);
        let centred = Vec::from_iter(self.points.iter().map(|(centre, _)| {
            Vec::from_iter(queries.iter().map(|(query, _)| Centred::new(query, centre)))
        }));
        for branch in branches.iter().step_by(branches.len().div_ceil(TRIED_LEAVES).max(1)) {
            let count = TRIED_LEAVES.div_ceil(branches.len()).min(branch.leaves.len());
            let leaves = &branch.leaves[..count];
            let Some(planes) = Planes::derive(leaves, self.of(branch), records) else { continue };
            let pairs = centred.iter().flat_map(|centred| centred.iter().zip(queries));
            for (centred, (query, limit)) in
                pairs.filter(|it| Arc::ptr_eq(it.0.centre, &planes.centre))
            {
                for (leaf, planed) in leaves.iter().zip(&planes.leaves) {
                    let reach = [query.distance(&leaf.centroid), centred.slack(planed)];
                    for group in (planed.first_group as usize..).take(planed.groups as usize) {
                        let (groups, at) = (&planes.groups[group / GROUPS], group % GROUPS);
                        let bounds = [groups.lifts[at], groups.reciprocals[at]];
                        let cosine = centred.least_cosine(reach, bounds, *limit);
                        cost += table.least_cost(bin(cosine), 1.0).min(width as f32);
                    }
                }
            }
        }
        cost
    }
}

/// About `count` leaves from all over the `branches`.
fn sample(branches: &[Arc<Branch>], count: usize) -> Vec<&Leaf> {
    let all = Vec::from_iter(branches.iter().flat_map(|branch| &branch.leaves));
    let stride = all.len().div_ceil(count).max(1);
    all.into_iter().step_by(stride).collect()
}

/// The queries of a trial, each with its limit.
fn queries(branches: &[Arc<Branch>], records: &Records) -> Vec<(PreparedQuery, f32)> {
    let space = records.anchors().space();
    let mut middle = vec![0.0; space.width()];
    let query = |leaf: &Leaf| {
        let row = leaf.members(space.width()).find(|&row| records.is_live(row))?;
        let (points, mut query) = (Points::of_rows(records, &[row]), PreparedQuery::default());
        let point = points.get(0);
        query.set(point, space.metric());
        leaf.centroid.decode(&mut middle);
        let square = WORST_HIT * dense::squared_distance(Isa::best(), point, &middle);
        let past_own = if space.metric() == Metric::Dot { square / 2.0 } else { square };
        Some((query, space.distance(point, point) + past_own))
    };
    sample(branches, TRIED_QUERIES).into_iter().filter_map(query).collect()
}
