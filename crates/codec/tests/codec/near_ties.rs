//! Where scores lie closer together than codes can tell, a hit that isn't among the true ten is all but as
//! good. `docs/promises.md` states the bound, and `journal/near-ties.md` says why recall can't be kept.

use cellsync_codec::{Metric, kmeans};
use rand::seq::IndexedRandom;

use crate::crowds::{DIM, over_regions};
use crate::region::{Outcome, Region};
use crate::{nested, seeded};

/// The promised bounds on the [`Outcome`]'s shortfalls.
const MOST_ON_AVERAGE: f32 = 0.002;
const MOST_FOR_ANY_QUERY: f32 = 0.005;

#[track_caller]
fn assert_hits_nearly_tie_with_the_best(outcome: Outcome) {
    assert!(outcome.mean_shortfall <= MOST_ON_AVERAGE, "{outcome:?}");
    assert!(outcome.worst_shortfall <= MOST_FOR_ANY_QUERY, "{outcome:?}");
}

#[test]
fn hits_for_one_saturated_dimension_nearly_tie_with_the_best() {
    let mut vectors = nested(&[0.0; 64], &[(2000, 20.0)], &mut seeded(19));
    vectors.iter_mut().flatten().for_each(|value| *value = value.tanh());
    let mut region = Region::new(64, Metric::Dot);
    region.budget.extra_bits = 5;
    region.add(&vectors);
    let axis = |axis| Vec::from_iter((0..64).map(|at| f32::from(at == axis)));
    assert_hits_nearly_tie_with_the_best(region.outcome(&Vec::from_iter((0..64).map(axis)), 0));
}

#[test]
fn hits_for_a_few_weak_directions_nearly_tie_with_the_best() {
    let mut vectors = nested(&[0.0; DIM], &[(1600, 1.0)], &mut seeded(7));
    vectors[..1500].iter_mut().flat_map(|it| &mut it[10..]).for_each(|value| *value *= 8.0);
    vectors[1500..].iter_mut().for_each(|query| query[10..].fill(0.0));
    // Projecting turns the weak directions, so that they lie along none of the dimensions.
    let turned = Region::new(DIM, Metric::Dot);
    let vectors = Vec::from_iter(vectors.iter().map(|vector| turned.project(vector)));
    let region = Region::of(Metric::Cosine, &vectors[..1500]);
    assert_hits_nearly_tie_with_the_best(region.outcome(&vectors[1500..], 0));
}

#[test]
fn hits_behind_a_filter_that_hides_the_best_nearly_tie_with_the_best_that_are_left() {
    let vectors = nested(&[0.0; DIM], &[(2100, 1.0)], &mut seeded(20));
    let region = Region::of(Metric::Cosine, &vectors[100..]);
    assert!(region.recall(&vectors[..100]) >= 0.95);
    assert_hits_nearly_tie_with_the_best(region.outcome(&vectors[..100], 500));
}

#[test]
fn hits_for_a_heavily_weighted_category_nearly_tie_with_the_best() {
    let mut vectors = nested(&[0.0; DIM], &[(2100, 1.0)], &mut seeded(21));
    let length = vectors[0].iter().map(|value| value * value).sum::<f32>().sqrt();
    for (row, vector) in vectors.iter_mut().enumerate() {
        let weight = if row < 100 { 20.0 } else { 1.0 };
        vector[..8].fill(0.0);
        vector[row % 8] = weight * length;
    }
    let region = Region::of(Metric::Dot, &vectors[100..]);
    assert_hits_nearly_tie_with_the_best(region.outcome(&vectors[..100], 0));
}

#[test]
fn hits_for_a_mean_of_thousands_of_unit_vectors_nearly_tie_with_the_best() {
    let mut random = seeded(22);
    let mut vectors = nested(&[0.0; DIM], &[(6000, 1.0)], &mut random);
    for vector in &mut vectors {
        let length = vector.iter().map(|value| value * value).sum::<f32>().sqrt();
        vector.iter_mut().for_each(|value| *value /= length);
    }
    let mean = |_| kmeans::mean(vectors.sample(&mut random, 5000).map(Vec::as_slice));
    let queries = Vec::from_iter((0..50).map(mean));
    assert_hits_nearly_tie_with_the_best(Region::of(Metric::L2, &vectors).outcome(&queries, 0));
}

#[test]
fn hits_among_lone_near_duplicates_in_many_regions_nearly_tie_with_the_best() {
    for distance in [0.02, 0.002] {
        let (whole, queries) = over_regions(16, 1, distance);
        assert_hits_nearly_tie_with_the_best(whole.outcome(&queries, 0));
    }
}
