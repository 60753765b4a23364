//! Choosing the settled codes that fresh points are compared with, where there are too many to decode at once.

use cellsync_kernels::{Isa, dense};
use rayon::prelude::*;

use super::copies::Copies;
use crate::Anchors;
use crate::kmeans::{self, Centroids};

/// So many codes are decoded at a time.
const DECODED_TOGETHER: usize = 256;
/// More fresh points are sorted into clusters of about this size, and a code is measured against one cluster.
const CLUSTER_POINTS: usize = 256;

/// The rising positions of `most` of the `settled` codes. Half are spread evenly, to show how crowded
/// the group is. The others are the nearest to the `fresh` points, each of which gets an equal turn.
pub fn likely_rivals(
    anchors: &Anchors,
    settled: &[&[u8]],
    fresh: &[f32],
    most: usize,
) -> Vec<usize> {
    if settled.len() <= most || fresh.is_empty() {
        return Vec::from_iter(0..settled.len().min(most));
    }
    let width = anchors.space().width();
    let fresh = Vec::from_iter(Copies::among(fresh.chunks(width)).distinct.iter().map(|it| it.0));
    let points = fresh.concat();
    let centroids =
        Centroids::train_for(width, &points, fresh.len().div_ceil(CLUSTER_POINTS), 2, 0);
    let clusters = kmeans::members(centroids.count(), &centroids.assign(&points));
    let nearest_fresh = |codes: &[&[u8]]| {
        let mut points = vec![0.0; codes.len() * width];
        // The encoder ignores a malformed code, wherever it seems to lie.
        codes
            .iter()
            .zip(points.chunks_mut(width))
            .for_each(|(code, to)| _ = anchors.decode(code, to));
        let assigned = points.chunks(width).zip(centroids.assign(&points));
        Vec::from_iter(assigned.map(|(point, (cluster, _))| {
            let square =
                |at: usize| dense::squared_distance(Isa::best(), point, fresh[at]).to_bits();
            let nearest = clusters[cluster as usize].iter().map(|&at| (square(at), at)).min();
            nearest.map_or((usize::MAX, 0), |(square, at)| (at, square))
        }))
    };
    let nearest: Vec<_> =
        settled.par_chunks(DECODED_TOGETHER).flat_map_iter(nearest_fresh).collect();
    let mut positions = Vec::from_iter(0..settled.len());
    positions.sort_by_key(|&at| nearest[at]);
    let stride = (2 * settled.len()).div_ceil(most.max(1));
    let is_spread = |at: usize| (settled.len() - 1 - at).is_multiple_of(stride);
    let queues = positions.chunk_by(|&a, &b| nearest[a].0 == nearest[b].0);
    let turns = queues.flat_map(|queue| (1..).zip(queue));
    let mut turns =
        Vec::from_iter(turns.map(|(turn, &at)| (if is_spread(at) { 0 } else { turn }, at)));
    turns.select_nth_unstable(most);
    let mut chosen = Vec::from_iter(turns[..most].iter().map(|&(_, at): &(usize, _)| at));
    chosen.sort_unstable();
    chosen
}
