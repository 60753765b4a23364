//! The bits that a region's first import takes.

use cellsync_codec::{Metric, trial_probes};
use rand::RngExt;

use crate::region::Region;
use crate::{nested, seeded};

const METRICS: [Metric; 3] = [Metric::Cosine, Metric::L2, Metric::Dot];

#[test]
fn ordinary_data_takes_a_bit_at_most() {
    let shapes: [&[_]; 3] = [&[(2000, 1.0)], &[(40, 1.0), (50, 0.3)], &[(100, 1.0), (20, 0.01)]];
    for metric in METRICS {
        for (dim, shape) in [8, 64, 384].into_iter().flat_map(|dim| shapes.map(|it| (dim, it))) {
            let vectors = nested(&vec![0.0; dim], shape, &mut seeded(1));
            let bits = Region::imported(metric, &vectors).budget.extra_bits;
            assert!(bits <= 1, "{metric:?} {dim} {shape:?}: {bits}");
        }
    }
}

#[test]
fn marks_of_missing_values_keep_recall() {
    let mut random = seeded(2);
    let mut vectors = nested(&[0.0; 64], &[(20, 8.0), (105, 2.4)], &mut random);
    vectors.iter_mut().flatten().filter(|_| random.random_bool(0.3)).for_each(|it| *it = -9999.0);
    let queries = Vec::from_iter((0..100).rev().map(|at| vectors.remove(21 * at)));
    for metric in [Metric::L2, Metric::Dot] {
        assert!(Region::published(metric, &vectors).recall(&queries) < 0.95);
        let region = Region::imported(metric, &vectors);
        assert!(region.recall(&queries) >= 0.975);
    }
}

#[test]
fn empty_directions_are_not_weak_and_hide_no_weak_ones() {
    let kinds = |metric, weakness: f32| {
        let (region, turned) = (Region::new(128, metric), Region::new(128, Metric::Dot));
        let mut vectors = nested(&[0.0; 128], &[(1000, 1.0)], &mut seeded(3));
        for vector in &mut vectors {
            vector[..20].iter_mut().for_each(|value| *value *= 1e-4);
            vector[20..30].iter_mut().for_each(|value| *value /= weakness);
        }
        let points = vectors.iter().flat_map(|it| region.project(&turned.project(it)));
        trial_probes(&region.space, &Vec::from_iter(points)).len()
    };
    METRICS.into_iter().for_each(|metric| assert_eq!(kinds(metric, 1.0) + 1, kinds(metric, 30.0)));
}

#[test]
fn equal_tiny_and_huge_vectors_can_be_tried() {
    for metric in METRICS {
        assert_eq!(Region::imported(metric, &vec![vec![1.0; 20]; 200]).budget.extra_bits, 0);
        for scale in [1e-30, 1e14] {
            Region::imported(metric, &nested(&[0.0; 20], &[(200, scale)], &mut seeded(4)));
        }
    }
}
