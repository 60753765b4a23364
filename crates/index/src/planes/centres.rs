//! The points that queries are centred on. Any would keep the recall, and good ones save reading.

use std::sync::Arc;

use cellsync_codec::kmeans::{self, Centroids};
use cellsync_kernels::{Isa, dense};

use crate::blob_store::Trust;
use crate::leaves::{Branch, Leaf};

/// How many leaves' centroids stand for them all.
const SAMPLED_LEAVES: usize = 1024;

/// One in this many is left out as the longest, since one long row could move a mean anywhere.
const LONGEST_ONE_IN: usize = 32;

const MOST_CENTRES: usize = 4;

/// More centres are taken only if they leave this share of the rows' squared distances from them.
/// A query that lies far from a centre is longer for it, so slight gains turn into losses.
const WORTHWHILE: f32 = 0.8;

/// The mean of an index's rows, or a few means if the rows lie in groups far apart.
#[derive(Debug)]
pub(crate) struct Centres {
    points: Vec<Arc<[f32]>>,
    /// How many rows the index had.
    pub rows: usize,
}

impl Centres {
    /// Tries one centre and several.
    pub fn choose(width: usize, branches: &[Arc<Branch>], rows: usize) -> Centres {
        let intact = branches.iter().filter(|branch| branch.is_intact(Trust::NONE));
        let all = Vec::from_iter(intact.flat_map(|branch| &branch.leaves));
        let stride = all.len().div_ceil(SAMPLED_LEAVES).max(1);
        let mut sample: Vec<&Leaf> = all.into_iter().step_by(stride).collect();
        sample.sort_by(|a, b| a.centroid.shape.square.total_cmp(&b.centroid.shape.square));
        sample.truncate(sample.len() - sample.len() / LONGEST_ONE_IN);
        let mut points = vec![0.0; sample.len().max(1) * width];
        for (leaf, point) in sample.iter().zip(points.chunks_mut(width)) {
            leaf.centroid.decode(point);
        }
        let within: f32 = sample.iter().map(|leaf| leaf.centroid.shape.variance).sum();
        let spread = |centres: &Centres| {
            let away = |point| squared_distance(point, &centres.nearest(point));
            within + points.chunks(width).map(away).sum::<f32>()
        };
        let of =
            |flat: &[f32]| Centres { points: flat.chunks(width).map(Arc::from).collect(), rows };
        let mut best = of(&kmeans::mean(points.chunks(width)));
        for count in 2..=MOST_CENTRES.min(branches.len()) {
            let more = of(Centroids::train(width, &points, count, 1).centres());
            if spread(&more) < WORTHWHILE * spread(&best) {
                best = more;
            }
        }
        best
    }

    pub fn nearest(&self, point: &[f32]) -> Arc<[f32]> {
        let away = |centre: &&Arc<[f32]>| squared_distance(point, centre).to_bits();
        self.points.iter().min_by_key(away).expect("there is a centre").clone()
    }
}

fn squared_distance(a: &[f32], b: &[f32]) -> f32 {
    dense::squared_distance(Isa::best(), a, b)
}
