//! Decoded points, held a piece at a time, and the clustering of any number of them.

use std::slice::ChunksExact;

use cellsync_codec::kmeans::{self, Centroids};
use cellsync_kernels::{Isa, dense, prefetch};
use rayon::prelude::*;

use super::branch::Leaf;
use crate::records::{Records, Row};

/// The memory that one piece of points takes.
const PIECE_BYTES: usize = 12 << 20;

/// The rounds of k-means that divide some points into leaves.
const ROUNDS: usize = 4;

/// The fewest points that are worth another thread.
pub(super) const THREAD_POINTS: usize = 64;

/// How many codes are being fetched while one is decoded.
const CODES_AHEAD: usize = 4;

/// Only damage makes a point's squared length greater, and then sums might overflow.
const MOST_SQUARE: f32 = 1e36;

/// How many points are decoded at once. It always covers an overfull leaf.
pub(super) fn piece_len(width: usize) -> usize {
    (PIECE_BYTES / (4 * width)).clamp(2048, 8192)
}

/// Points of one width.
#[derive(Debug)]
pub(crate) struct Points {
    pub(super) width: usize,
    pub(super) values: Vec<f32>,
}

impl Points {
    /// The points of `rows`. One whose code is damaged gets the origin: searches never return it.
    pub fn of_rows(records: &Records, rows: &[Row]) -> Points {
        Points::of_rows_in(Vec::new(), records, rows)
    }

    /// The same, in the memory of `values`.
    pub(super) fn of_rows_in(mut values: Vec<f32>, records: &Records, rows: &[Row]) -> Points {
        let width = records.anchors().space().width();
        values.resize(rows.len() * width, 0.0);
        let decode = |(points, rows): (&mut [f32], &[Row])| {
            rows.iter().for_each(|&row| records.prefetch_place(row));
            let codes =
                Vec::from_iter(rows.iter().map(|&row| records.code(row).unwrap_or_default()));
            records.read_codes(&codes, || {
                for (at, point) in points.chunks_mut(width).enumerate() {
                    codes.get(at + CODES_AHEAD).inspect(|later| prefetch(later));
                    let is_sound = records.anchors().decode(codes[at], point).is_ok()
                        && dense::dot(Isa::best(), point, point) < MOST_SQUARE;
                    if !is_sound {
                        point.fill(0.0);
                    }
                }
            });
        };
        let pieces =
            values.par_chunks_mut(THREAD_POINTS * width).zip(rows.par_chunks(THREAD_POINTS));
        pieces.with_min_len(8).for_each(decode);
        Points { width, values }
    }

    pub fn of_centroids<'a>(
        width: usize,
        leaves: impl ExactSizeIterator<Item = &'a Leaf>,
    ) -> Points {
        let mut values = vec![0.0; leaves.len() * width];
        for (point, leaf) in values.chunks_mut(width).zip(leaves) {
            leaf.centroid.decode(point);
        }
        Points { width, values }
    }

    pub fn get(&self, at: usize) -> &[f32] {
        &self.values[at * self.width..][..self.width]
    }

    pub fn iter(&self) -> ChunksExact<'_, f32> {
        self.values.chunks_exact(self.width)
    }

    /// The positions of the points in each of about `parts` clusters. See [`cap`] for their sizes.
    pub fn cluster(&self, parts: usize) -> Vec<Vec<usize>> {
        let count = self.iter().len();
        if parts <= 1 {
            return cap(vec![(0..count).collect()], count, 1);
        }
        let centroids = Centroids::train_for(self.width, &self.values, parts, ROUNDS, count as u64);
        cap(kmeans::members(centroids.count(), &centroids.assign(&self.values)), count, parts)
    }
}

/// Divides rows that are too many for a piece by topic. Most of the groups fit one.
pub(super) fn towards_pieces(rows: &[Row], records: &Records) -> Vec<Vec<Row>> {
    let width = records.anchors().space().width();
    let piece = piece_len(width);
    let parts = (3 * rows.len()).div_ceil(2 * piece).min(piece / 32);
    divide(rows, parts, width, |rows| Points::of_rows(records, rows))
}

/// Divides `items` into about `parts` clusters, with only a piece of their points in memory.
pub(super) fn divide<T: Clone>(
    items: &[T],
    parts: usize,
    width: usize,
    points_of: impl Fn(&[T]) -> Points,
) -> Vec<Vec<T>> {
    if parts <= 1 {
        return cap(vec![items.to_vec()], items.len(), 1);
    }
    let stride = items.len().div_ceil(piece_len(width));
    let sample: Vec<T> = items.iter().step_by(stride).cloned().collect();
    let centroids = Centroids::train(width, &points_of(&sample).values, parts, items.len() as u64);
    let mut clusters = vec![Vec::new(); centroids.count()];
    for piece in items.chunks(piece_len(width)) {
        for (item, (cluster, _)) in piece.iter().zip(centroids.assign(&points_of(piece).values)) {
            clusters[cluster as usize].push(item.clone());
        }
    }
    cap(clusters, items.len(), parts)
}

/// Drops empty clusters, and cuts up any that has over three times its share of `count`, or nearly
/// all of it. Copies of one point can't be told apart, yet a division must make progress.
fn cap<T: Clone>(clusters: Vec<Vec<T>>, count: usize, parts: usize) -> Vec<Vec<T>> {
    let share = count.div_ceil(parts);
    let most = (3 * share).min(count - count / 16).max(share);
    let mut capped = Vec::new();
    for cluster in clusters {
        match cluster.len() {
            0 => {}
            size if size <= most => capped.push(cluster),
            size => capped
                .extend(cluster.chunks(size.div_ceil(size.div_ceil(share))).map(<[T]>::to_vec)),
        }
    }
    capped
}
