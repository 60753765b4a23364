//! Every width, with vectors whose length lies at one end. The rotation doesn't quite even that out.

use cellsync_codec::{Metric, Scorer, Screen};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;

use crate::outline::outlines;
use crate::region::Region;
use crate::{near, seeded};

const RECORDS: usize = 40;

/// Of about unit length in the first third or the last, and zero elsewhere.
fn at_one_end(dim: usize, is_front: bool, random: &mut ChaCha8Rng) -> Vec<f32> {
    let mut vector = near(&vec![0.0; dim / 3], 1.0, random);
    vector.resize(dim, 0.0);
    if !is_front {
        vector.reverse();
    }
    vector
}

/// How often each kind of bound is wrong: a screen's, a screen's of outlines, and an outline's own.
fn shares_of_wrong_bounds(dim: usize, metric: Metric, is_front: bool) -> [f32; 3] {
    let random = &mut seeded(dim as u64);
    let vectors = Vec::from_iter((0..RECORDS).map(|_| at_one_end(dim, is_front, random)));
    let region = Region::published(metric, &vectors);
    let (rough, fine) = (outlines(&region, 2), outlines(&region, 4));
    let (scorer, mut wrong, mut count) = (&mut Scorer::default(), [0; 3], 0);
    for (row, vector) in vectors.iter().enumerate() {
        // Each query is like one record, and has a second part at the same end or the other.
        for is_front in [true, false] {
            let other = at_one_end(dim, is_front, random);
            let query = Vec::from_iter(vector.iter().zip(other).map(|(a, b)| a + b));
            scorer.set_query(&region.anchors, &region.project(&query));
            let distance = scorer.distance(&region.anchors, &region.codes[row]);
            let estimate = scorer.estimate(&region.anchors, &rough[row]).unwrap();
            wrong[2] += usize::from((estimate.distance - distance).abs() > 3.0 * estimate.error);
            if let Some(mut screen) = Screen::new(scorer, &region.anchors) {
                wrong[0] += usize::from(screen.bound(&region.codes[row]) > distance);
                let reads_outlines = screen.reads_outlines(4);
                wrong[1] +=
                    usize::from(reads_outlines && screen.bound_by_outline(&fine[row]) > distance);
            }
            count += 1;
        }
    }
    wrong.map(|wrong| wrong as f32 / count as f32)
}

#[test]
fn screens_and_outlines_keep_their_bounds_at_every_width() {
    let widths = Vec::from_iter((64..=4096).step_by(64));
    let cases = [Metric::L2, Metric::Cosine, Metric::Dot].map(|it| [(it, true), (it, false)]);
    for &(metric, is_front) in cases.as_flattened() {
        let shares = |&dim: &usize| (dim, shares_of_wrong_bounds(dim, metric, is_front));
        let all: Vec<_> = widths.par_iter().map(shares).collect();
        let means = [0, 1, 2].map(|kind| all.iter().map(|it| it.1[kind]).sum::<f32>() / 64.0);
        let bad = Vec::from_iter(all.iter().filter(|it| it.1.iter().any(|&share| share > 0.07)));
        assert!(
            bad.is_empty() && means.iter().all(|&it| it < 0.002),
            "{metric}: {means:?}, {bad:?}"
        );
    }
}
