//! Lloyd's rounds, with centres moved from starved clusters to crowded ones in between.

use std::collections::BinaryHeap;

use cellsync_kernels::{Isa, dense};
use rand::SeedableRng;
use rand::seq::{IndexedRandom, index};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;

use super::{Centroids, PARALLEL_WORK, mean, members};

/// A cluster gives up its centre to halve one that is more than this many times its size.
const IMBALANCE: usize = 5;
/// The last rounds move no centre, so that the moved ones settle.
const SETTLING_ROUNDS: usize = 2;

pub(super) fn train(width: usize, points: &[f32], k: usize, rounds: usize, seed: u64) -> Centroids {
    let count = points.len() / width;
    let picks = index::sample(&mut ChaCha8Rng::seed_from_u64(seed), count, k.clamp(1, count));
    let centres = picks.iter().flat_map(|i| &points[i * width..][..width]).copied().collect();
    let (trained, sizes) = refine(Centroids::new(width, centres), points, rounds.max(1), seed);
    if !sizes.contains(&0) {
        return trained;
    }
    // There were too few distinct points for all of the centres.
    let used = trained.centres.chunks(width).zip(sizes).filter(|&(_, size)| size > 0);
    Centroids::new(width, used.flat_map(|(centre, _)| centre).copied().collect())
}

/// Also returns how many points each centre is the mean of.
pub(super) fn refine(
    mut centroids: Centroids,
    points: &[f32],
    rounds: usize,
    seed: u64,
) -> (Centroids, Vec<usize>) {
    let width = centroids.width();
    let mut rng = ChaCha8Rng::seed_from_u64(!seed);
    let mut clusters = Vec::new();
    for round in 0..rounds {
        let mut next = members(centroids.count(), &centroids.assign(points));
        if round == 0 || round + SETTLING_ROUNDS < rounds {
            rebalance(width, points, &mut next, &mut rng);
        }
        if next == clusters {
            break;
        }
        clusters = next;
        let mut centres = centroids.centres;
        let recentre = |(centre, cluster): (&mut [f32], &Vec<usize>)| {
            if !cluster.is_empty() {
                centre
                    .copy_from_slice(&mean(cluster.iter().map(|i| &points[i * width..][..width])));
            }
        };
        if points.len() * 16 < PARALLEL_WORK {
            centres.chunks_mut(width).zip(&clusters).for_each(recentre);
        } else {
            centres.par_chunks_mut(width).zip(&clusters).for_each(recentre);
        }
        centroids = Centroids::new(width, centres);
    }
    (centroids, clusters.iter().map(Vec::len).collect())
}

/// Hands half of the largest cluster to the smallest, for as long as they are far apart in size.
/// The smallest's own points find another centre in the next round.
fn rebalance(width: usize, points: &[f32], clusters: &mut [Vec<usize>], rng: &mut ChaCha8Rng) {
    let mut by_size: Vec<_> = clusters.iter().map(Vec::len).zip(0..).collect();
    by_size.sort_unstable();
    let mut largest = BinaryHeap::from(by_size.clone());
    for (small_size, small) in by_size {
        loop {
            let Some((size, large)) = largest.pop() else { return };
            if size < 2 || size <= small_size * IMBALANCE || clusters[small].len() != small_size {
                return;
            }
            if let Some(half) = halve(width, points, &mut clusters[large], rng) {
                clusters[small] = half;
                largest.extend([large, small].map(|i| (clusters[i].len(), i)));
                break;
            }
        }
    }
}

/// Cuts `cluster` at the median along the line between two of its points, unless all are copies.
fn halve(
    width: usize,
    points: &[f32],
    cluster: &mut Vec<usize>,
    rng: &mut ChaCha8Rng,
) -> Option<Vec<usize>> {
    let point = |i: usize| &points[i * width..][..width];
    let distance = |a, b| dense::squared_distance(Isa::best(), point(a), point(b));
    let from = *cluster.choose(rng)?;
    let others: Vec<_> = cluster.iter().copied().filter(|&i| point(i) != point(from)).collect();
    let to = *others.choose(rng)?;
    let mut along: Vec<_> =
        cluster.iter().map(|&i| (distance(i, from) - distance(i, to), i)).collect();
    along.sort_by(|a, b| a.0.total_cmp(&b.0));
    *cluster = along.into_iter().map(|(_, i)| i).collect();
    Some(cluster.split_off(cluster.len() / 2))
}
