//! Seeded k-means under squared distance. Results don't depend on the number of threads.
//!
//! Widths are multiples of 64, as [`crate::Space::width`] is. Big jobs use the current rayon pool,
//! and small ones stay on the calling thread.

mod lloyd;

use cellsync_kernels::Isa;
use cellsync_kernels::dense::{self, BATCH, Panel};
use rayon::prelude::*;

/// Rounds of training from scratch.
const ROUNDS: usize = 10;
/// Points that one task takes.
const TASK_POINTS: usize = 256;
/// Multiplications below which waking other threads costs more than it saves.
const PARALLEL_WORK: usize = 1 << 26;

/// A set of centres, prepared for finding the nearest.
#[derive(Clone, Debug)]
pub struct Centroids {
    centres: Vec<f32>,
    /// The centres' mean. Rounding from here keeps a common offset from using up the 8 bits.
    origin: Vec<f32>,
    panel: Panel,
}

impl Centroids {
    /// Prepares `centres`, which are `width` values each. There must be one at least.
    pub fn new(width: usize, centres: Vec<f32>) -> Centroids {
        let origin = mean(centres.chunks(width));
        Centroids { panel: Panel::new(Isa::best(), &centres, &origin), centres, origin }
    }

    /// Finds at most `k` balanced clusters of `points`, which must not be empty.
    pub fn train(width: usize, points: &[f32], k: usize, seed: u64) -> Centroids {
        Centroids::train_for(width, points, k, ROUNDS, seed)
    }

    /// [`Centroids::train`], in at most `rounds` rounds.
    pub fn train_for(
        width: usize,
        points: &[f32],
        k: usize,
        rounds: usize,
        seed: u64,
    ) -> Centroids {
        lloyd::train(width, points, k, rounds, seed)
    }

    /// Runs more rounds on `points`. Centres keep their numbers, so few points change cluster.
    pub fn refine(&self, points: &[f32], rounds: usize, seed: u64) -> Centroids {
        lloyd::refine(self.clone(), points, rounds, seed).0
    }

    /// How many centres there are.
    pub fn count(&self) -> usize {
        self.centres.len() / self.width()
    }

    /// The centres, flat.
    pub fn centres(&self) -> &[f32] {
        &self.centres
    }

    /// One centre.
    pub fn centre(&self, number: usize) -> &[f32] {
        &self.centres[number * self.width()..][..self.width()]
    }

    /// Each point's nearest centre, and its squared distance.
    pub fn assign(&self, points: &[f32]) -> Vec<(u32, f32)> {
        self.nearest(points, 1)
    }

    /// Each point's `n` nearest centres and their squared distances, nearest first, in one flat
    /// list. `n` is from 1 to [`Centroids::count`].
    pub fn nearest(&self, points: &[f32], n: usize) -> Vec<(u32, f32)> {
        assert!((1..=self.count()).contains(&n));
        let mut found = vec![(0, 0.0); points.len() / self.width() * n];
        if points.len() * self.panel.row_len() < PARALLEL_WORK {
            self.find(points, n, &mut found);
        } else {
            let tasks = points.par_chunks(TASK_POINTS * self.width());
            tasks.zip(found.par_chunks_mut(TASK_POINTS * n)).for_each(|(points, found)| {
                self.find(points, n, found);
            });
        }
        found
    }

    fn width(&self) -> usize {
        self.origin.len()
    }

    /// Estimates every distance in 8 bits, then measures those that rounding leaves in doubt.
    fn find(&self, points: &[f32], n: usize, found: &mut [(u32, f32)]) {
        let (isa, width, row_len) = (Isa::best(), self.width(), self.panel.row_len());
        let (mut rounded, mut steps) = (vec![0; BATCH * width], [0.0; BATCH]);
        let mut rows = vec![0.0; BATCH * row_len];
        let (mut candidates, mut measured) = (Vec::new(), Vec::new());
        for (batch, found) in points.chunks(BATCH * width).zip(found.chunks_mut(BATCH * n)) {
            for (i, point) in batch.chunks(width).enumerate() {
                steps[i] =
                    dense::quantize(isa, point, &self.origin, &mut rounded[i * width..][..width]);
            }
            self.panel.estimate(isa, &rounded, &steps, &mut rows);
            for (i, point) in batch.chunks(width).enumerate() {
                let row = &rows[i * row_len..][..row_len];
                let bound = dense::smallest_bound(isa, row, n);
                // Both factors are off by about 0.3 steps a value, times the centre's length. A
                // centre that can win is about as long as the point, or its estimate shows more.
                let squared_length = dense::squared_distance(isa, point, &self.origin);
                let doubt = steps[i] * 4.0 * (squared_length + bound.max(0.0)).sqrt();
                candidates.clear();
                dense::positions_at_most(isa, row, bound + doubt, &mut candidates);
                let real = candidates.iter().filter(|&&number| (number as usize) < self.count());
                measured.clear();
                measured.extend(real.map(|&number| {
                    (number, dense::squared_distance(isa, point, self.centre(number as usize)))
                }));
                measured.sort_unstable_by_key(|&(number, distance)| (distance.to_bits(), number));
                found[i * n..][..n].copy_from_slice(&measured[..n]);
            }
        }
    }
}

/// The mean of one point or more. It sums their differences from the first, so that an offset
/// costs no precision and copies give themselves back.
pub fn mean<'a>(points: impl IntoIterator<Item = &'a [f32]>) -> Vec<f32> {
    let mut points = points.into_iter();
    let first = points.next().expect("a mean needs a point");
    let (mut sum, mut count) = (vec![0.0; first.len()], 1);
    for point in points {
        dense::add_difference(Isa::best(), point, first, &mut sum);
        count += 1;
    }
    let share = (count as f32).recip();
    sum.iter_mut().zip(first).for_each(|(sum, first)| *sum = first + *sum * share);
    sum
}

/// The positions of each cluster's points, rising, from [`Centroids::assign`]'s answer.
pub fn members(count: usize, assigned: &[(u32, f32)]) -> Vec<Vec<usize>> {
    let mut members = vec![Vec::new(); count];
    for (position, &(cluster, _)) in assigned.iter().enumerate() {
        members[cluster as usize].push(position);
    }
    members
}
