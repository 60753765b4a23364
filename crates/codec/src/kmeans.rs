//! Seeded k-means under squared distance. Results don't depend on the number of threads.

/// A set of centres, prepared for finding the nearest.
#[derive(Clone, Debug)]
pub struct Centroids {}

impl Centroids {
    /// Prepares `centres`, which are `width` values each.
    pub fn new(width: usize, centres: Vec<f32>) -> Centroids {
        todo!()
    }

    /// Finds at most `k` balanced clusters of `points`, which must not be empty.
    pub fn train(width: usize, points: &[f32], k: usize, seed: u64) -> Centroids {
        todo!()
    }

    /// Runs more rounds on `points`. Centres keep their numbers, so few points change cluster.
    pub fn refine(&self, points: &[f32], rounds: usize, seed: u64) -> Centroids {
        todo!()
    }

    /// How many centres there are.
    pub fn count(&self) -> usize {
        todo!()
    }

    /// The centres, flat.
    pub fn centres(&self) -> &[f32] {
        todo!()
    }

    /// Each point's nearest centre, and its squared distance.
    pub fn assign(&self, points: &[f32]) -> Vec<(u32, f32)> {
        todo!()
    }
}
