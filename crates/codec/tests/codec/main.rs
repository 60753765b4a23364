//! The codec, through its public interface. Every test is seeded.

#![allow(clippy::disallowed_methods, reason = "it runs on real threads and clocks")]

mod crowds;
mod damage;
mod encoding;
mod errors;
mod format;
mod kmeans;
mod lopsided;
mod near_ties;
mod outline;
mod region;
mod screen;
mod space;
mod spare_bits;
mod trial;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rand_distr::StandardNormal;

fn seeded(seed: u64) -> ChaCha8Rng {
    ChaCha8Rng::seed_from_u64(seed)
}

/// `centre`, moved by about `length` in a random direction.
fn near(centre: &[f32], length: f32, random: &mut ChaCha8Rng) -> Vec<f32> {
    let deviation = length / (centre.len() as f32).sqrt();
    centre.iter().map(|value| value + deviation * random.sample::<f32, _>(StandardNormal)).collect()
}

/// Clusters of clusters around `centre`: each level has a number of children and their distance.
fn nested(centre: &[f32], levels: &[(usize, f32)], random: &mut ChaCha8Rng) -> Vec<Vec<f32>> {
    let Some((&(count, length), deeper)) = levels.split_first() else {
        return vec![centre.to_vec()];
    };
    (0..count).flat_map(|_| nested(&near(centre, length, random), deeper, random)).collect()
}

fn on_threads<T: Send>(threads: usize, job: impl FnOnce() -> T + Send) -> T {
    rayon::ThreadPoolBuilder::new().num_threads(threads).build().unwrap().install(job)
}
