//! Times the codec's main calls at 384 dimensions, on one thread, with everything in cache.

#![allow(clippy::disallowed_methods, reason = "it runs on real threads and clocks")]

use std::hint::black_box;
use std::time::Instant;

use cellsync_codec::kmeans::Centroids;
use cellsync_codec::{Anchors, Metric, Scorer, Space, encode_group};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

const DIM: usize = 384;
const GROUP: usize = 1000;

/// Prints the median time of one of the `count` things that `job` does.
fn time<T>(name: &str, count: usize, mut job: impl FnMut() -> T) {
    let mut times = [0; 21].map(|_| {
        let start = Instant::now();
        black_box(job());
        start.elapsed()
    });
    times.sort();
    println!("{name:44} {:>8.1?}", times[times.len() / 2] / count as u32);
}

fn main() {
    rayon::ThreadPoolBuilder::new().num_threads(1).build_global().unwrap();
    let mut random = ChaCha8Rng::seed_from_u64(1);
    let vectors = Vec::from_iter((0..2048 * DIM).map(|_| random.random_range(-1.0..2.0)));
    let (mut points, mut scorer) = (vectors.clone(), Scorer::default());
    for metric in [Metric::Cosine, Metric::L2, Metric::Dot] {
        let space = Space::new(DIM, metric, 1).unwrap();
        let mut pairs = Vec::from_iter(vectors.chunks(DIM).zip(points.chunks_mut(DIM)));
        time(&format!("{metric}: project a vector"), pairs.len(), || {
            pairs.iter_mut().try_for_each(|(vector, point)| space.project(vector, point))
        });

        let (group, query) = (&points[..GROUP * DIM], &points[GROUP * DIM..][..DIM]);
        let mut anchors = Anchors::new(space);
        let encoded = encode_group(&anchors, 0, &[], group);
        encoded.anchors.into_iter().for_each(|(id, anchor)| anchors.insert(id, anchor).unwrap());
        let codes = Vec::from_iter(encoded.codes.iter().map(Vec::as_slice));
        time(&format!("{metric}: score a code"), GROUP, || {
            scorer.set_query(&anchors, query);
            codes.iter().map(|code| scorer.distance(&anchors, code)).sum::<f32>()
        });
        if metric == Metric::Cosine {
            let (none, mut point) = (Anchors::new(anchors.space().clone()), [0.0; DIM]);
            time("decode a code", GROUP, || {
                codes.iter().try_for_each(|code| anchors.decode(code, &mut point))
            });
            time("encode a point in a fresh group of 1,000", GROUP, || {
                encode_group(&none, 0, &[], group)
            });
            time("add one point to 1,000 settled codes", 1, || {
                encode_group(&anchors, 100, &codes, query)
            });
            time("k-means of 1,000 points into 8", 1, || Centroids::train(DIM, group, 8, 1));
            let centroids = Centroids::new(DIM, points.clone());
            time("find the nearest of 2,048 centres", GROUP, || centroids.assign(group));
        }
    }
}
