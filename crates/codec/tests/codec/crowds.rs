//! Codes keep recall where the distances within a group say too little of what it takes.

use cellsync_codec::{
    Budget, Metric, RecallSample, Space, encode_group_within, kmeans, odd_points, probes,
};
use rand::seq::IndexedRandom;

use crate::region::Region;
use crate::{near, nested, seeded};

pub const DIM: usize = 320;

#[test]
fn copies_are_refined_once_for_the_writes_beside_them() {
    let mut random = seeded(1);
    let note = near(&[0.0; DIM], 1.0, &mut random);
    let mut vectors = nested(&[0.0; DIM], &[(300, 1.0)], &mut random);
    vectors.extend(vec![note.clone(); 5000]);
    let mut region = Region::of(Metric::Cosine, &vectors);
    region.add(&[near(&note, 1e-5, &mut random)]);
    let mended = region.mended;
    region.add(&[near(&note, 1e-5, &mut random)]);
    assert_eq!(region.mended, mended);
}

#[test]
fn large_families_of_copies_are_told_apart() {
    let mut random = seeded(2);
    let note = near(&[0.0; DIM], 1.0, &mut random);
    let region = Region::of(Metric::Cosine, &nested(&note, &[(8, 3e-4), (2500, 0.0)], &mut random));
    let mut apart = Region::new(DIM, Metric::Cosine);
    nested(&note, &[(8, 3e-4), (100, 0.0)], &mut random)
        .chunks(100)
        .for_each(|family| apart.take_in(family));
    let queries = nested(&note, &[(60, 0.7)], &mut random);
    for recall in [region, apart].map(|region| region.recall(&queries)) {
        assert!(recall >= 0.96, "{recall}");
    }
}

#[test]
fn a_short_query_under_l2_ranks_points_of_one_length() {
    let mut random = seeded(3);
    let mut vectors = nested(&[0.0; DIM], &[(20, 1.0), (100, 1.0)], &mut random);
    for vector in &mut vectors {
        let length = vector.iter().map(|value| value * value).sum::<f32>().sqrt();
        vector.iter_mut().for_each(|value| *value /= length);
    }
    let queries = nested(&[0.0; DIM], &[(200, 0.1)], &mut random);
    let recall = Region::of(Metric::L2, &vectors).recall(&queries);
    assert!(recall >= 0.96, "{recall}");
}

#[test]
fn probes_show_what_a_few_huge_directions_cost_under_dot() {
    let mut random = seeded(4);
    let mut vectors = nested(&[0.0; DIM], &[(2000, 1.0)], &mut random);
    let space = Space::new(DIM, Metric::Dot, 1).unwrap();
    assert!(!is_odd(&space, &vectors[..128].concat()));

    // Projecting turns them, so that they lie along none of the dimensions.
    vectors.iter_mut().flat_map(|vector| &mut vector[..3]).for_each(|value| *value *= 500.0);
    let turned = Region::new(DIM, Metric::Dot);
    let vectors = Vec::from_iter(vectors.iter().map(|vector| turned.project(vector)));
    // Under l2 the encoder heeds no such directions, as that of 0.2.0 didn't under dot.
    let Region { anchors, points, codes, .. } = Region::of(Metric::L2, &vectors);
    let mut region = Region { points, codes, ..turned };
    anchors.iter().for_each(|(id, anchor)| region.anchors.insert(id, anchor.clone()).unwrap());
    assert_probes_show_a_loss(&region, 0.02);
}

/// Vectors that were scaled to unit length, and then shifted by `offset`.
fn shell(offset: &[f32], count: usize, seed: u64) -> Vec<Vec<f32>> {
    shell_of(offset, &[(count, 1.0)], seed)
}

/// Adds a shell of `clusters` that are encoded apart, as in cells of their own. No group shows that shell.
fn add_split_shell(region: &mut Region, offset: &[f32], clusters: usize, seed: u64) {
    let vectors = shell_of(offset, &[(clusters, 1.0), (256, 0.7)], seed);
    vectors.chunks(256).for_each(|cluster| region.take_in(cluster));
}

fn shell_of(offset: &[f32], shape: &[(usize, f32)], seed: u64) -> Vec<Vec<f32>> {
    let shift = |vector: Vec<f32>| {
        let length = vector.iter().map(|value| value * value).sum::<f32>().sqrt();
        vector.iter().zip(offset).map(|(value, offset)| value / length + offset).collect()
    };
    nested(&[0.0; DIM], shape, &mut seeded(seed)).into_iter().map(shift).collect()
}

#[test]
fn probes_show_what_a_thin_shell_costs_queries_near_its_centre() {
    let mut random = seeded(6);
    let offset = near(&[0.0; DIM], 3.0, &mut random);
    for metric in [Metric::Cosine, Metric::L2] {
        let is_probed = |vectors: &[Vec<f32>]| {
            let region = Region::of(metric, vectors);
            is_odd(&region.space, &region.points.concat())
        };
        assert!(!is_probed(&nested(&offset, &[(128, 1.0)], &mut random)));
        assert!(is_probed(&shell(&offset, 128, 1)), "{metric}");
    }
    let mut region = Region::new(DIM, Metric::L2);
    add_split_shell(&mut region, &offset, 20, 1);
    assert_probes_show_a_loss(&region, 0.03);
}

#[test]
fn more_suspects_than_can_be_compared_in_pairs_are_all_surveyed() {
    let region = Region::of(Metric::L2, &nested(&[0.0; 64], &[(2500, 1.0)], &mut seeded(10)));
    let codes = Vec::from_iter(region.codes.iter().map(Vec::as_slice));
    let finer = Budget { records: 0, extra_bits: 3, ..Budget::default() };
    let encoded = encode_group_within(&region.anchors, 1 << 20, &codes, &region.points[0], finer);
    assert!(encoded.too_coarse.len() > 2400 && encoded.too_coarse.is_sorted());
}

/// Whether a `sample` gets probes that count for more than its own points.
fn is_odd(space: &Space, sample: &[f32]) -> bool {
    probes(space, sample).iter().any(|kind| kind.weight > 1.0)
}

#[test]
fn means_are_probed_once_a_cloud_is_shifted() {
    for (shift, is_probed) in [(0.0, false), (0.2, true)] {
        let region = Region::of(Metric::L2, &nested(&[shift; DIM], &[(500, 1.0)], &mut seeded(13)));
        assert_eq!(!probes(&region.space, &region.points.concat()).is_empty(), is_probed);
    }
}

fn loss(region: &Region, queries: &[f32]) -> f32 {
    let codes = Vec::from_iter(region.codes.iter().map(Vec::as_slice));
    RecallSample::take(&region.anchors, queries, &region.points.concat(), &codes).loss()
}

fn worst_probe_loss(region: &Region) -> f32 {
    let probes = probes(&region.space, &region.points.concat());
    probes.iter().map(|kind| loss(region, &kind.points)).fold(0.0, f32::max)
}

#[track_caller]
fn assert_probes_show_a_loss(region: &Region, most_own_loss: f32) {
    let (own, worst) = (loss(region, &region.points[..128].concat()), worst_probe_loss(region));
    assert!(own < most_own_loss && worst > 0.05, "{own} and {worst}");
}

#[test]
fn a_query_that_is_zero_in_huge_dimensions_ranks_by_the_others() {
    let cases = [
        (Metric::Dot, 3, 2000.0, 1500),
        (Metric::Dot, 200, 10.0, 1500),
        (Metric::Cosine, 64, 30.0, 7),
    ];
    for (metric, huge, size, batch) in cases {
        let mut random = seeded(7);
        let mut vectors = nested(&[0.0; DIM], &[(1500, 1.0)], &mut random);
        let mut queries = nested(&[0.0; DIM], &[(100, 1.0)], &mut random);
        vectors.iter_mut().flat_map(|vector| &mut vector[..huge]).for_each(|value| *value *= size);
        queries.iter_mut().for_each(|query| query[..huge].fill(0.0));
        let mut region = Region::new(DIM, metric);
        vectors.chunks(batch).for_each(|some| region.add(some));
        let recall = region.recall(&queries);
        assert!(recall >= 0.96, "{metric}, {huge} huge: {recall}");
    }
}

#[test]
fn dimensions_that_never_vary_cost_no_bits() {
    let mut vectors = nested(&[0.0; DIM], &[(1500, 1.0)], &mut seeded(8));
    let usual = Region::of(Metric::L2, &vectors).bits();
    vectors.iter_mut().for_each(|vector| vector[100..].fill(0.01));
    let mut region = Region::of(Metric::L2, &vectors[..500]);
    vectors[500..].chunks(10).for_each(|some| region.add(some));
    assert!(region.bits() < usual + 0.5, "{} and {usual}", region.bits());
}

#[test]
fn a_coarse_code_is_ranked_fairly_among_the_fine_codes_of_its_near_duplicates() {
    for metric in [Metric::Cosine, Metric::L2] {
        let mut random = seeded(9);
        let things = nested(&[0.0; DIM], &[(300, 1.0)], &mut random);
        let mut variants = |each| -> Vec<_> {
            things.iter().flat_map(|thing| nested(thing, &[(each, 0.02)], &mut random)).collect()
        };
        let mut whole = Region::of(metric, &variants(1));
        whole.take_in(&variants(12));
        let recall = whole.recall(&variants(1));
        assert!(recall >= 0.96, "{metric}: {recall}");
    }
}

/// Regions that each have so `many` near-duplicates of each thing, at some `distance`, and queries for those.
pub fn over_regions(
    fresh_bits: u8,
    regions: usize,
    many: usize,
    distance: f32,
) -> (Region, Vec<Vec<f32>>) {
    let mut random = seeded(5);
    let things = nested(&[0.0; DIM], &[(60, 1.0)], &mut random);
    let mut variants = |each| -> Vec<_> {
        things.iter().flat_map(|thing| nested(thing, &[(each, distance)], &mut random)).collect()
    };
    let mut whole = Region::new(DIM, Metric::Cosine);
    whole.budget.fresh_bits = fresh_bits;
    for number in 0..regions {
        let others = nested(&[0.0; DIM], &[(300, 1.0)], &mut seeded(100 + number as u64));
        whole.take_in(&[variants(many), others].concat());
    }
    (whole, variants(2))
}

#[test]
fn pairs_of_near_duplicates_are_told_from_those_of_other_regions() {
    for distance in [0.02, 0.1, 0.14, 0.2] {
        let (whole, queries) = over_regions(0, 16, 2, distance);
        let recall = whole.recall(&queries);
        assert!(recall >= 0.96, "at {distance}: {recall}");
    }
}

#[test]
fn a_query_ranks_by_a_few_small_dimensions_among_huge_ones() {
    let cases = [
        (Metric::Dot, 40, 30.0, 1500),
        (Metric::Dot, 1, 30.0, 1500),
        (Metric::Cosine, 4, 4.0, 1500),
        (Metric::Cosine, 10, 100.0, 7),
    ];
    for (metric, small, size, batch) in cases {
        let mut vectors = nested(&[0.0; DIM], &[(1600, 1.0)], &mut seeded(7));
        let mut queries = vectors.split_off(1500);
        vectors.iter_mut().flat_map(|vector| &mut vector[small..]).for_each(|value| *value *= size);
        queries.iter_mut().for_each(|query| query[small..].fill(0.0));
        let mut region = Region::new(DIM, metric);
        vectors.chunks(batch).for_each(|some| region.add(some));
        let recall = region.recall(&queries);
        assert!(recall >= 0.96, "{metric}, {small} small: {recall}");
    }
}

#[test]
fn a_thin_shell_is_probed_despite_a_few_outliers() {
    let mut vectors = shell(&near(&[0.0; DIM], 3.0, &mut seeded(6)), 128, 1);
    vectors.iter_mut().step_by(50).flatten().for_each(|value| *value *= 1.5);
    let region = Region::of(Metric::L2, &vectors);
    assert!(is_odd(&region.space, &region.points.concat()), "there are no probes");
}

#[test]
fn a_thin_shell_is_probed_among_other_records() {
    let mut random = seeded(11);
    let others = nested(&[0.0; DIM], &[(3, 3.0), (300, 1.0)], &mut random);
    let mut region = Region::of(Metric::L2, &others);
    for seed in 1..3 {
        add_split_shell(&mut region, &near(&[0.0; DIM], 3.0, &mut random), 24, seed);
    }
    assert_probes_show_a_loss(&region, 0.03);
}

#[test]
fn probes_show_what_near_ties_cost_a_negated_query() {
    let mut vectors = nested(&[0.0; 128], &[(2000, 1.0)], &mut seeded(12));
    vectors.iter_mut().flatten().for_each(|value| *value = (*value - 0.08).max(0.0));
    assert_probes_show_a_loss(&Region::of(Metric::Cosine, &vectors), 0.02);
}

#[test]
fn probes_of_a_thin_shell_lose_as_much_as_its_means_do() {
    let mut random = seeded(16);
    let offset = near(&[0.0; DIM], 3.0, &mut random);
    let region = Region::of(Metric::L2, &shell(&offset, 2000, 1));
    let suffered = 1.0 - region.recall(&nested(&offset, &[(100, 0.06)], &mut random)) as f32;
    let read = worst_probe_loss(&region);
    assert!(read > 0.75 * suffered, "{read} for {suffered}");
}

#[test]
fn probes_show_near_ties_though_some_values_are_a_little_negative() {
    let mut vectors = nested(&[0.0; 128], &[(2000, 1.0)], &mut seeded(12));
    let leak = |value: f32| value.max(0.001 * value);
    vectors.iter_mut().flatten().for_each(|value| *value = leak(*value - 0.12));
    assert_probes_show_a_loss(&Region::of(Metric::Cosine, &vectors), 0.02);
}

#[test]
fn probes_show_what_bounded_and_sparse_small_dimensions_cost() {
    let shapes: [fn(f32) -> f32; 2] =
        [|value| (40.0 * value).tanh() / 16.0, |value| (value - 0.07).max(0.0) / 10.0];
    for shape in shapes {
        let mut vectors = nested(&[0.0; DIM], &[(2000, 1.0)], &mut seeded(17));
        vectors.iter_mut().flat_map(|it| &mut it[..8]).for_each(|value| *value = shape(*value));
        assert_probes_show_a_loss(&Region::of(Metric::Dot, &vectors), 0.03);
    }
}

#[test]
fn means_of_small_shells_are_ranked_under_l2() {
    let mut random = seeded(20);
    let centres = nested(&[0.0; DIM], &[(7, 3.0)], &mut random);
    let shells = Vec::from_iter((0..).zip(&centres).map(|(seed, at)| shell(at, 150, seed)));
    let mean = |shell: &Vec<Vec<f32>>, random: &mut _| {
        kmeans::mean(shell.sample(random, 100).map(Vec::as_slice))
    };
    let queries = Vec::from_iter(shells.iter().cycle().take(140).map(|it| mean(it, &mut random)));
    let recall = Region::of(Metric::L2, &shells.concat()).recall(&queries);
    assert!(recall >= 0.96, "{recall}");
}

#[test]
fn means_of_small_shells_are_ranked_under_cosine() {
    let mut random = seeded(18);
    let centres = nested(&[0.0; DIM], &[(7, 10.0)], &mut random);
    let shells = Vec::from_iter((0..).zip(&centres).map(|(seed, at)| shell(at, 150, seed)));
    let mean =
        |shell: &Vec<Vec<f32>>| kmeans::mean(shell.sample(&mut random, 100).map(Vec::as_slice));
    let queries = Vec::from_iter(shells.iter().cycle().take(140).map(mean));
    let recall = Region::of(Metric::Cosine, &shells.concat()).recall(&queries);
    assert!(recall >= 0.96, "{recall}");
}

#[test]
fn ordinary_data_gets_no_heavy_probes() {
    let shapes: [&[_]; 4] = [
        &[(1024, 1.0)],
        &[(8, 1.0), (128, 0.7)],
        &[(40, 1.0), (25, 0.2)],
        &[(128, 1.0), (8, 0.02)],
    ];
    for (seed, shape) in (0..).zip(shapes) {
        let vectors = nested(&[0.0; DIM], shape, &mut seeded(seed));
        for metric in [Metric::Cosine, Metric::L2] {
            let region = Region::new(DIM, metric);
            let points = Vec::from_iter(vectors.iter().flat_map(|vector| region.project(vector)));
            assert!(!is_odd(&region.space, &points), "{metric}, {shape:?}");
            assert!(odd_points(&region.space, &points).is_none(), "{metric}, {shape:?}");
        }
    }
}

/// A tablet's own captures have no recall check to give them more bits.
#[test]
fn captures_in_a_thin_shell_are_ranked_for_a_query_near_its_centre() {
    let mut random = seeded(6);
    let offset = near(&[0.0; DIM], 3.0, &mut random);
    let captures = Region::captured(Metric::L2, &shell(&offset, 2000, 1));
    let recall = captures.recall(&nested(&offset, &[(100, 0.1)], &mut random));
    assert!(recall >= 0.95, "recall is only {recall}");
}

#[test]
fn records_whose_squares_underflow_are_ranked_under_dot() {
    for size in [1e-19, 1e-24, 1e-34] {
        let vectors = nested(&[0.0; DIM], &[(300, size)], &mut seeded(14));
        let queries = nested(&[0.0; DIM], &[(20, 1.0)], &mut seeded(15));
        let mut region = Region::of(Metric::Dot, &vectors[..290]);
        region.add(&vectors[290..]);
        let recall = region.recall(&queries);
        assert!(recall >= 0.95, "recall is only {recall} at {size}");
        assert!(size > 1e-20 || region.mended == 0, "the finest codes were made again");
    }
}

#[test]
fn captures_that_a_few_huge_directions_dominate_keep_recall_under_dot() {
    let mut vectors = nested(&[0.0; DIM], &[(1100, 1.0)], &mut seeded(23));
    vectors[100..].iter_mut().flat_map(|it| &mut it[..8]).for_each(|value| *value *= 3000.0);
    vectors[..100].iter_mut().for_each(|query| query[..8].fill(0.0));
    // Projecting turns the huge directions, so that they lie along none of the dimensions.
    let turned = Region::new(DIM, Metric::Dot);
    let vectors = Vec::from_iter(vectors.iter().map(|vector| turned.project(vector)));
    let recall = Region::captured(Metric::Dot, &vectors[100..]).recall(&vectors[..100]);
    assert!(recall >= 0.95, "recall is only {recall}");
}

#[test]
fn pairs_of_photos_get_the_bits_of_a_crowd_under_l2_alone() {
    let vectors = nested(&[0.0; DIM], &[(300, 1.0), (2, 0.15)], &mut seeded(26));
    let [l2, cosine] = [Metric::L2, Metric::Cosine].map(|it| Region::of(it, &vectors).bits());
    assert!(cosine + 0.5 < l2, "{cosine} and {l2}");
}
