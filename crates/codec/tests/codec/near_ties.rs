//! Queries whose scores lie very close together around the tenth place. Where codes can't tell them apart, a
//! hit that isn't among the true ten is all but as good: see `docs/promises.md` and `journal/near-ties.md`.

use cellsync_codec::{Budget, Metric, Space, kmeans};
use rand::seq::IndexedRandom;

use crate::crowds::{DIM, over_regions};
use crate::region::{Outcome, Region};
use crate::{nested, seeded};

/// The promised bounds on the [`Outcome`]'s shortfalls.
const MOST_ON_AVERAGE: f32 = 0.002;
const MOST_FOR_ANY_QUERY: f32 = 0.005;

#[track_caller]
fn assert_hits_nearly_tie_with_the_best(outcome: &Outcome) {
    assert!(outcome.mean_shortfall <= MOST_ON_AVERAGE, "{outcome:?}");
    assert!(outcome.worst_shortfall <= MOST_FOR_ANY_QUERY, "{outcome:?}");
}

#[track_caller]
fn assert_recall(outcome: &Outcome) {
    assert_hits_nearly_tie_with_the_best(outcome);
    assert!(outcome.recall >= 0.95, "recall is only {}", outcome.recall);
}

#[test]
fn hits_for_one_saturated_dimension_nearly_tie_with_the_best() {
    let mut vectors = nested(&[0.0; 64], &[(2000, 20.0)], &mut seeded(19));
    vectors.iter_mut().flatten().for_each(|value| *value = value.tanh());
    let mut region = Region::new(64, Metric::Dot);
    region.budget.extra_bits = 5;
    region.add(&vectors);
    let axis = |axis| Vec::from_iter((0..64).map(|at| f32::from(at == axis)));
    assert_hits_nearly_tie_with_the_best(&region.outcome(&Vec::from_iter((0..64).map(axis)), 0));
}

/// [`Region::published`], or [`Region::of`] for the widths of release 0.3.0, which upgraded regions keep.
type Coder = fn(Metric, &[Vec<f32>]) -> Region;

fn behind(coder: Coder, hidden: usize, dim: usize) -> Outcome {
    let vectors = nested(&vec![0.0; dim], &[(2100, 1.0)], &mut seeded(20));
    let region = coder(Metric::Cosine, &vectors[100..]);
    assert!(region.recall(&vectors[..100]) >= 0.95);
    region.outcome(&vectors[..100], hidden)
}

#[test]
fn a_filter_that_hides_the_hundred_best_hits_keeps_recall() {
    [8, 16, 64, 128, 256, DIM, 384, 768]
        .into_iter()
        .for_each(|dim| assert_recall(&behind(Region::published, 100, dim)));
}

#[test]
fn hits_behind_a_filter_that_hides_the_best_nearly_tie_with_the_best_that_are_left() {
    assert_hits_nearly_tie_with_the_best(&behind(Region::published, 500, DIM));
    assert_hits_nearly_tie_with_the_best(&behind(Region::of, 500, DIM));
}

/// A known bug: see journal/bugs/open-old-codes-behind-hidden-hits.md.
#[test]
#[should_panic(expected = "recall is only")]
fn codes_as_wide_as_earlier_releases_made_keep_recall_behind_a_hundred_hidden_hits() {
    assert_recall(&behind(Region::of, 100, 384));
}

/// Queries along ten directions in which the records vary so many times less than in the others.
fn along_weak_directions(coder: Coder, weakness: f32) -> Outcome {
    let mut vectors = nested(&[0.0; DIM], &[(1600, 1.0)], &mut seeded(7));
    vectors[..1500].iter_mut().flat_map(|it| &mut it[10..]).for_each(|value| *value *= weakness);
    vectors[1500..].iter_mut().for_each(|query| query[10..].fill(0.0));
    // Projecting turns the weak directions, so that they lie along none of the dimensions.
    let turned = Region::new(DIM, Metric::Dot);
    let vectors = Vec::from_iter(vectors.iter().map(|vector| turned.project(vector)));
    coder(Metric::Cosine, &vectors[..1500]).outcome(&vectors[1500..], 0)
}

#[test]
fn directions_as_weak_as_a_text_models_weakest_keep_recall() {
    assert_recall(&along_weak_directions(Region::published, 8.0));
    assert_hits_nearly_tie_with_the_best(&along_weak_directions(Region::of, 8.0));
}

#[test]
fn directions_that_are_fifty_times_weaker_than_the_rest_keep_recall() {
    assert_recall(&along_weak_directions(Region::imported, 50.0));
}

/// The publisher tries hard queries each time that a region has doubled.
#[test]
fn directions_that_are_fifty_times_weaker_keep_recall_in_a_region_that_upserts_fill() {
    let doubled_since_its_trial: Coder = |metric, vectors| {
        let (tried, later) = vectors.split_at(vectors.len() / 2);
        let mut region = Region::imported(metric, tried);
        later.chunks(500).for_each(|upserts| region.add(upserts));
        region
    };
    assert_recall(&along_weak_directions(doubled_since_its_trial, 50.0));
}

/// A record's category is this `share` of its length.
fn with_a_category(coder: Coder, metric: Metric, share: f32, query_weight: f32) -> Outcome {
    let mut vectors = nested(&[0.0; DIM], &[(2100, 1.0)], &mut seeded(21));
    let length = vectors[0].iter().map(|value| value * value).sum::<f32>().sqrt();
    for (row, vector) in vectors.iter_mut().enumerate() {
        let weight = if row < 100 { query_weight } else { share };
        vector[..8].fill(0.0);
        vector[row % 8] = weight * length;
    }
    coder(metric, &vectors[100..]).outcome(&vectors[..100], 0)
}

#[test]
fn a_heavily_weighted_category_keeps_recall() {
    for metric in [Metric::Dot, Metric::Cosine, Metric::L2] {
        for (share, query_weight) in [(1.0, 20.0), (1.0, 100.0), (0.4, 20.0)] {
            assert_recall(&with_a_category(Region::published, metric, share, query_weight));
        }
    }
    assert_hits_nearly_tie_with_the_best(&with_a_category(Region::of, Metric::Dot, 1.0, 20.0));
}

#[test]
fn each_of_three_categories_keeps_recall_under_a_heavy_weight() {
    let mut vectors = nested(&[0.0; DIM], &[(2150, 1.0)], &mut seeded(24));
    for (row, vector) in vectors.iter_mut().enumerate() {
        vector[..24].fill(0.0);
        for (field, values) in [5, 7, 8].into_iter().enumerate() {
            let weight = if row < 150 && row % 3 == field { 60.0 } else { 1.0 };
            vector[8 * field + row % values] = weight;
        }
    }
    for metric in [Metric::Dot, Metric::Cosine, Metric::L2] {
        assert_recall(&Region::published(metric, &vectors[150..]).outcome(&vectors[..150], 0));
    }
}

#[test]
fn bursts_with_an_outstanding_dimension_keep_recall() {
    let mut vectors = nested(&[0.0; DIM], &[(30, 1.0), (50, 0.03)], &mut seeded(25));
    vectors.iter_mut().for_each(|vector| vector[0] += 0.7);
    let queries = Vec::from_iter((0..150).rev().map(|at| vectors.remove(10 * at)));
    for metric in [Metric::Dot, Metric::Cosine, Metric::L2] {
        let unit = |vector: &Vec<f32>| {
            let length = vector.iter().map(|value| value * value).sum::<f32>().sqrt();
            vector.iter().map(|value| value / length).collect()
        };
        let region = Region::published(metric, &Vec::from_iter(vectors.iter().map(unit)));
        assert_recall(&region.outcome(&queries, 0));
    }
}

#[test]
fn a_heavily_weighted_category_that_is_faint_in_the_records_keeps_recall() {
    let trickled: Coder = |metric, vectors| {
        let mut region = Region::published(metric, &vectors[..5]);
        vectors[5..].chunks(5).for_each(|few| region.add(few));
        region
    };
    for coder in [Region::published, trickled] {
        for metric in [Metric::Dot, Metric::Cosine, Metric::L2] {
            assert_recall(&with_a_category(coder, metric, 0.1, 100.0));
        }
    }
}

#[test]
fn a_mean_of_thousands_of_unit_vectors_keeps_recall() {
    let mut random = seeded(22);
    let mut vectors = nested(&[0.0; DIM], &[(6000, 1.0)], &mut random);
    for vector in &mut vectors {
        let length = vector.iter().map(|value| value * value).sum::<f32>().sqrt();
        vector.iter_mut().for_each(|value| *value /= length);
    }
    let mean = |_| kmeans::mean(vectors.sample(&mut random, 5000).map(Vec::as_slice));
    let queries = Vec::from_iter((0..50).map(mean));
    assert_recall(&Region::published(Metric::L2, &vectors).outcome(&queries, 0));
    assert_hits_nearly_tie_with_the_best(&Region::of(Metric::L2, &vectors).outcome(&queries, 0));
}

#[test]
fn hits_among_lone_near_duplicates_in_many_regions_nearly_tie_with_the_best() {
    for distance in [0.02, 0.002] {
        let (whole, queries) = over_regions(0, 16, 1, distance);
        assert_hits_nearly_tie_with_the_best(&whole.outcome(&queries, 0));
    }
}

#[test]
fn lone_near_duplicates_in_many_regions_keep_recall() {
    let (whole, queries) = over_regions(Budget::of_region(DIM, 1, 0).fresh_bits, 16, 1, 0.02);
    assert_recall(&whole.outcome(&queries, 0));
}

/// The recall of an exact search by cosines in single precision, against one in double precision.
fn recall_of_float32(region: &Region, queries: &[Vec<f32>]) -> f64 {
    let top = |distance: &dyn Fn(&[f32]) -> f64| {
        let distances = Vec::from_iter(region.points.iter().map(|point| distance(point)));
        let mut rows = Vec::from_iter(0..distances.len());
        rows.select_nth_unstable_by(9, |&a, &b| distances[a].total_cmp(&distances[b]));
        rows[..10].to_vec()
    };
    let products = Space::new(DIM, Metric::Dot, 1).unwrap();
    let found = queries.iter().map(|query| {
        let query = region.project(query);
        let square = |(a, b): (&f32, &f32)| (f64::from(*a) - f64::from(*b)).powi(2);
        let best = top(&|point| query.iter().zip(point).map(square).sum());
        let hits = top(&|point| products.distance(&query, point).into());
        hits.iter().filter(|row| best.contains(row)).count()
    });
    found.sum::<usize>() as f64 / (10 * queries.len()) as f64
}

#[test]
fn lone_duplicates_whose_cosines_float32_cannot_rank_are_ties() {
    let (whole, queries) = over_regions(Budget::of_region(DIM, 1, 0).fresh_bits, 16, 1, 0.002);
    assert!(recall_of_float32(&whole, &queries) < 0.95);
    let outcome = whole.outcome(&queries, 0);
    assert!(outcome.worst_shortfall < 1e-6, "{outcome:?}");
}

/// A known bug: see journal/bugs/open-duplicates-in-many-regions.md.
#[test]
#[should_panic(expected = "recall is only")]
fn lone_duplicates_that_are_all_but_equal_in_many_regions_keep_recall() {
    let (whole, queries) = over_regions(Budget::of_region(DIM, 1, 0).fresh_bits, 16, 1, 0.005);
    assert!(recall_of_float32(&whole, &queries) > 0.97);
    assert_recall(&whole.outcome(&queries, 0));
}
