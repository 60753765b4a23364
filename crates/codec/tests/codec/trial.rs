//! The bits that a region's first import takes.

use cellsync_codec::{CODE_HEADER_BYTES, Metric, trial_probes};
use rand::RngExt;
use rand::seq::SliceRandom;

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

/// Readings in clusters, of which the first so many have marks of missing values.
fn readings(count: usize, marked: usize) -> Vec<Vec<f32>> {
    let mut random = seeded(2);
    let mut vectors = nested(&[0.0; 64], &[(20, 8.0), (count / 20, 2.4)], &mut random);
    vectors.shuffle(&mut random);
    let values = vectors[..marked].iter_mut().flatten();
    values.filter(|_| random.random_bool(0.3)).for_each(|it| *it = -9999.0);
    vectors
}

#[test]
fn marks_of_missing_values_keep_recall() {
    let vectors = readings(2100, 2100);
    for metric in [Metric::L2, Metric::Dot] {
        for coder in [Region::published, Region::imported] {
            let recall = coder(metric, &vectors[100..]).recall(&vectors[..100]);
            assert!(recall >= 0.975, "{metric:?}: {recall}");
        }
    }
}

#[test]
fn a_rare_hard_kind_keeps_recall_and_pays_only_for_itself() {
    let vectors = readings(8100, 500);
    let (queries, easy) = (&vectors[..100], &vectors[500..]);
    let region = Region::published(Metric::L2, &vectors[100..]);
    assert!(region.recall(queries) >= 0.975, "{}", region.recall(queries));
    let alone = Region::published(Metric::L2, easy).codes.concat().len();
    assert!(region.codes[400..].concat().len() <= alone + alone / 50);
}

#[test]
fn a_hard_kind_that_comes_one_record_at_a_time_keeps_recall() {
    for (metric, hard) in METRICS.into_iter().flat_map(|it| [(it, 50), (it, 150), (it, 400)]) {
        let vectors = readings(1000, 100 + hard);
        let mut region = Region::published(metric, &vectors[100 + hard..]);
        vectors[100..][..hard].chunks(1).for_each(|one| region.add(one));
        let (recall, mended) = (region.recall(&vectors[..100]), region.mended);
        assert!(recall >= 0.97 && mended < 2 * hard, "{metric:?}, {hard}: {recall}, {mended}");
    }
}

#[test]
fn exact_ties_cost_no_bits_however_they_arrive() {
    let mut random = seeded(5);
    let mut vector = |_| Vec::from_iter((0..64).map(|_| f32::from(random.random_bool(0.3))));
    let vectors = Vec::from_iter((0..700).map(&mut vector));
    for metric in METRICS {
        let mut region = Region::published(metric, &vectors[..600]);
        vectors[600..].chunks(1).for_each(|one| region.add(one));
        let bits = region.codes.iter().map(|code| (code.len() - CODE_HEADER_BYTES) / 8).max();
        assert!(bits <= Some(11) && region.mended < 100, "{metric:?}: {bits:?}, {}", region.mended);
    }
}

/// Points of 128 dimensions, of which so many are `empty`, and some more are weaker than the rest.
fn kinds_of_query(metric: Metric, empty: usize, weak: usize, weakness: f32) -> usize {
    let (region, turned) = (Region::new(128, metric), Region::new(128, Metric::Dot));
    let mut vectors = nested(&[0.0; 128], &[(1000, 1.0)], &mut seeded(3));
    for vector in &mut vectors {
        vector[..empty].fill(0.0);
        vector[empty..][..weak].iter_mut().for_each(|value| *value /= weakness);
    }
    let points = vectors.iter().flat_map(|it| region.project(&turned.project(it)));
    trial_probes(&region.space, &Vec::from_iter(points)).len()
}

#[test]
fn empty_directions_are_not_weak_and_hide_no_weak_ones() {
    for (metric, empty) in METRICS.into_iter().flat_map(|it| [(it, 0), (it, 20), (it, 70)]) {
        let plain = kinds_of_query(metric, empty, 10, 1.0);
        for weakness in [30.0, 300.0, 10_000.0] {
            let kinds = kinds_of_query(metric, empty, 10, weakness);
            assert_eq!(kinds, plain + 1, "{metric:?}, {empty}, {weakness}");
        }
    }
}

#[test]
fn the_few_directions_that_a_model_leaves_all_but_empty_are_not_tried() {
    let kinds = |weakness| kinds_of_query(Metric::Cosine, 0, 4, weakness);
    assert_eq!(kinds(10_000.0), kinds(1.0));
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
