//! Choosing which points share a leaf.
//!
//! A search measures every centroid, so leaves should be few. But it can skip only a narrow one. So
//! k-means makes small *parts*, and those are joined again unless that would widen one by much.

use cellsync_codec::kmeans;
use cellsync_kernels::{Isa, dense};
use itertools::Itertools;

use super::points::Points;

/// How many points a part has on average.
const PART_POINTS: usize = 128;

/// A larger part is divided again, since k-means often gives two clusters one centroid.
const LARGE_PART_POINTS: usize = 192;

/// The most points of joined parts. It leaves them room to grow before they are split.
const JOINED_POINTS: usize = 768;

/// Joining may raise the mean squared distance of a part's points from their centroid by this factor.
const WIDENING: f32 = 1.3;

/// A part with fewer points says little of its width, and is judged by that of the largest.
const FEW_POINTS: usize = 16;

struct Part {
    members: Vec<usize>,
    mean: Vec<f32>,
    variance: f32,
}

/// The positions of the points that each leaf is to have.
pub(super) fn leaf_clusters(points: &Points) -> Vec<Vec<usize>> {
    let clusters = points.cluster(points.iter().len().div_ceil(PART_POINTS));
    if clusters.len() < 2 {
        return clusters;
    }
    let divided = |members: Vec<usize>| {
        if members.len() <= LARGE_PART_POINTS {
            return vec![members];
        }
        let values = Vec::from_iter(members.iter().map(|&at| points.get(at))).concat();
        let parts = Points { values, ..*points }.cluster(members.len().div_ceil(PART_POINTS));
        parts.iter().map(|part| part.iter().map(|&at| members[at]).collect()).collect()
    };
    let parts = clusters.into_iter().flat_map(divided);
    let parts = Vec::from_iter(parts.map(|members| Part::of(members, points)));
    let mut pairs = Vec::from_iter((0..parts.len()).array_combinations());
    pairs.sort_by_cached_key(|&[a, b]| distance(&parts[a].mean, &parts[b].mean).to_bits());
    // Each part's leaf, named by one of its parts.
    let mut leaves = Vec::from_iter(0..parts.len());
    for [a, b] in pairs {
        let (a, b) = (leaves[a], leaves[b]);
        let both = parts.iter().zip(&leaves).filter(|&(_, &leaf)| leaf == a || leaf == b);
        if a != b && may_join(&Vec::from_iter(both.map(|(part, _)| part))) {
            leaves.iter_mut().filter(|leaf| **leaf == b).for_each(|leaf| *leaf = a);
        }
    }
    let mut clusters = vec![Vec::new(); parts.len()];
    parts.into_iter().zip(leaves).for_each(|(part, leaf)| clusters[leaf].extend(part.members));
    clusters.retain(|cluster| !cluster.is_empty());
    clusters
}

impl Part {
    fn of(members: Vec<usize>, points: &Points) -> Part {
        let points = members.iter().map(|&at| points.get(at));
        let mean = kmeans::mean(points.clone());
        let variance = points.map(|point| distance(point, &mean) / members.len() as f32).sum();
        Part { members, mean, variance }
    }
}

fn may_join(parts: &[&Part]) -> bool {
    let count: usize = parts.iter().map(|part| part.members.len()).sum();
    if count > JOINED_POINTS {
        return false;
    }
    let mut mean = parts[0].mean.clone();
    for part in &parts[1..] {
        let share = part.members.len() as f32 / count as f32;
        for ((sum, value), first) in mean.iter_mut().zip(&part.mean).zip(&parts[0].mean) {
            *sum += share * (value - first);
        }
    }
    let largest = parts.iter().max_by_key(|part| part.members.len()).expect("there are two");
    parts.iter().all(|part| {
        let own = if part.members.len() < FEW_POINTS { largest.variance } else { part.variance };
        part.variance + distance(&part.mean, &mean) <= WIDENING * own
    })
}

fn distance(a: &[f32], b: &[f32]) -> f32 {
    dense::squared_distance(Isa::best(), a, b)
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    /// The leaves' sizes for 250 points around each of two centres.
    fn sizes(spread: f32) -> Vec<usize> {
        let mut random = ChaCha8Rng::seed_from_u64(1);
        let value = |at: usize| (at / 64 % 2) as f32 + spread * random.random_range(-1.0..1.0);
        let points = Points { width: 64, values: (0..500 * 64).map(value).collect() };
        leaf_clusters(&points).iter().map(Vec::len).collect()
    }

    #[test]
    fn wide_clusters_share_a_leaf_and_tight_ones_have_their_own() {
        assert_eq!(sizes(5.0), [500]);
        assert_eq!(sizes(0.1), [250, 250]);
    }
}
