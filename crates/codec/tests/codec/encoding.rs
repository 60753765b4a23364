//! Codes keep recall on data of any shape, at a bounded size.

use cellsync_codec::{
    Anchors, Budget, MAX_MAGNITUDE, Metric, RecallSample, encode_group, encode_group_within,
};
use rand::RngExt;
use rand::seq::{IndexedRandom, SliceRandom};

use crate::region::Region;
use crate::{near, nested, on_threads, seeded};

const DIM: usize = 320;
const METRICS: [Metric; 3] = [Metric::Cosine, Metric::L2, Metric::Dot];

/// Stored vectors and held-out queries of one shape.
fn sample(centre: &[f32], levels: &[(usize, f32)]) -> (Vec<Vec<f32>>, Vec<Vec<f32>>) {
    let mut random = seeded(1);
    let mut vectors = nested(centre, levels, &mut random);
    vectors.shuffle(&mut random);
    let queries = vectors.split_off(vectors.len() - 200);
    (vectors, queries)
}

#[track_caller]
fn assert_good(region: &Region, queries: &[Vec<f32>], max_bits: f64) {
    let (recall, bits) = (region.recall(queries), region.bits());
    let metric = region.space.metric();
    assert!(recall >= 0.975 && bits <= max_bits, "{metric}: recall {recall} at {bits} bits");
}

#[track_caller]
fn assert_shape_is_good(centre: &[f32], levels: &[(usize, f32)], max_bits: f64) {
    let (vectors, queries) = sample(centre, levels);
    for metric in METRICS {
        assert_good(&Region::of(metric, &vectors), &queries, max_bits);
    }
}

#[test]
fn clusters() {
    assert_shape_is_good(&[0.0; DIM], &[(2000, 1.0)], 8.5);
    assert_shape_is_good(&[0.0; DIM], &[(3, 1.0), (700, 0.7)], 8.5);
    assert_shape_is_good(&[0.0; DIM], &[(40, 1.0), (50, 0.05)], 8.5);
}

#[test]
fn bursts() {
    assert_shape_is_good(&[0.0; DIM], &[(800, 1.0), (2, 0.01)], 12.0);
    assert_shape_is_good(&[0.0; DIM], &[(250, 1.0), (8, 0.01)], 9.0);
    assert_shape_is_good(&[0.0; DIM], &[(60, 1.0), (30, 0.01)], 8.5);
    assert_shape_is_good(&[0.0; DIM], &[(3, 1.0), (20, 0.1), (30, 0.01)], 8.5);
}

#[test]
fn exact_copies_cost_little() {
    assert_shape_is_good(&[0.0; DIM], &[(500, 1.0), (4, 0.0)], 8.5);
    assert_shape_is_good(&[0.0; DIM], &[(20, 1.0), (100, 0.0)], 1.5);
    assert_shape_is_good(&[1.0; DIM], &[(6000, 0.0)], 1.0);
}

#[test]
fn a_large_common_offset() {
    assert_shape_is_good(&[2.0; DIM], &[(4, 1.0), (400, 0.7)], 8.5);
    let (vectors, queries) = sample(&[5000.0; DIM], &[(4, 1.0), (400, 0.7)]);
    assert_good(&Region::of(Metric::L2, &vectors), &queries, 8.5);
}

#[test]
fn lengths_that_vary_widely() {
    let (mut vectors, mut queries) = sample(&[0.0; DIM], &[(5, 1.0), (400, 0.7)]);
    let mut random = seeded(2);
    for vector in vectors.iter_mut().chain(&mut queries) {
        let length = 10f32.powf(random.random_range(-3.0..3.0));
        vector.iter_mut().for_each(|value| *value *= length);
    }
    for metric in METRICS {
        assert_good(&Region::of(metric, &vectors), &queries, 10.0);
    }
}

#[test]
fn few_and_many_dimensions() {
    for dim in [2, 3, 17, 65, 1000] {
        assert_shape_is_good(
            &vec![0.0; dim],
            &[(4, 1.0), (250, 0.5)],
            if dim < 4 { 12.5 } else { 11.0 },
        );
    }
}

#[test]
fn a_big_group_is_cut_up_the_same_way_on_any_number_of_threads() {
    let (vectors, queries) = sample(&[0.0; 64], &[(3, 1.0), (200, 0.5), (20, 0.01)]);
    let [one, four] =
        [1, 4].map(|threads| on_threads(threads, || Region::of(Metric::L2, &vectors)));
    assert!(one.codes == four.codes && one.anchors.digest() == four.anchors.digest());
    assert_good(&one, &queries, 9.5);
}

#[test]
fn bursts_that_arrive_one_frame_at_a_time_are_mended_once_or_twice() {
    let (vectors, queries) = sample(&[0.0; DIM], &[(30, 1.0), (30, 0.005)]);
    for metric in METRICS {
        let mut region = Region::new(DIM, metric);
        vectors.chunks(1).for_each(|vector| region.add(vector));
        let (recall, bits) = (region.recall(&queries), region.bits());
        assert!(recall >= 0.965 && bits <= 9.5, "{metric}: recall {recall} at {bits} bits");
        assert!((30..vectors.len()).contains(&region.mended), "{} mended", region.mended);
    }
}

#[test]
fn a_region_of_a_few_dozen_is_all_but_exact() {
    let (vectors, queries) = sample(&[0.0; 17], &[(5, 1.0), (52, 0.01)]);
    let mut region = Region::new(17, Metric::Cosine);
    vectors.chunks(2).for_each(|run| region.add(run));
    assert!(region.recall(&queries) >= 0.995);
}

#[test]
fn a_steady_group_needs_no_new_anchor_and_no_mending() {
    let (vectors, later) = sample(&[0.0; DIM], &[(2, 1.0), (500, 0.5)]);
    let mut region = Region::of(Metric::Cosine, &vectors);
    let digest = region.anchors.digest();
    later.chunks(1).chain(vectors[..20].chunks(1)).for_each(|vector| region.add(vector));
    assert_eq!((region.anchors.digest(), region.mended), (digest, 0));
}

#[test]
fn each_extra_bit_halves_the_error() {
    let region = Region::of(Metric::L2, &sample(&[0.0; DIM], &[(700, 1.0)]).0);
    let errors = [0, 1, 2].map(|extra_bits| {
        let mut anchors = Anchors::new(region.space.clone());
        let encoded = encode_group_within(
            &anchors,
            0,
            &[],
            &region.points.concat(),
            Budget { records: 0, extra_bits, ..Budget::default() },
        );
        encoded.anchors.into_iter().for_each(|(id, anchor)| anchors.insert(id, anchor).unwrap());
        let mut decoded = [0.0; DIM];
        let squares = encoded.codes.iter().zip(&region.points).map(|(code, point)| {
            anchors.decode(code, &mut decoded).unwrap();
            region.space.distance(point, &decoded)
        });
        squares.sum::<f32>().sqrt()
    });
    assert!(errors.windows(2).all(|pair| (1.9..2.1).contains(&(pair[0] / pair[1]))), "{errors:?}");
}

#[test]
fn renumbering_changes_no_point() {
    let vectors = nested(&[50.0; DIM], &[(6, 1.0), (40, 0.01)], &mut seeded(3));
    let region = Region::of(Metric::L2, &vectors[..120]);
    let settled = Vec::from_iter(region.codes.iter().map(Vec::as_slice));
    let fresh = Vec::from_iter(vectors[100..].iter().flat_map(|vector| region.project(vector)));
    let decoded = [500, 77, 9000].map(|first| {
        let (mut anchors, mut encoded) =
            (region.anchors.clone(), encode_group(&region.anchors, 500, &settled, &fresh));
        encoded.renumber(first);
        assert_eq!(encoded.anchors[0].0, first);
        encoded.anchors.into_iter().for_each(|(id, anchor)| anchors.insert(id, anchor).unwrap());
        let mut points = vec![0.0; fresh.len()];
        for (code, point) in encoded.codes.iter().zip(points.chunks_mut(DIM)) {
            anchors.decode(code, point).unwrap();
        }
        points
    });
    assert!(decoded[0] == decoded[1] && decoded[0] == decoded[2]);
}

/// Any mix of sizes, scales and copies gives codes that decode near their originals and score as
/// they decode.
#[test]
fn random_groups_decode_and_score_near_the_truth() {
    for seed in 0..400 {
        let mut random = seeded(seed);
        let (dim, metric) =
            (*[2, 8, 64, 100, 192].choose(&mut random).unwrap(), METRICS[seed as usize % 3]);
        let unit = *[1e-12, 1e-3, 1.0, 1.0, 1e6, MAX_MAGNITUDE / 8.0].choose(&mut random).unwrap();
        let mut level = |most| {
            (
                random.random_range(1..=most),
                unit * [0.0, 1e-7, 1e-4, 0.01, 1.0].choose(&mut random).unwrap(),
            )
        };
        let levels = [level(4), level(4), level(4), level(12)];
        let centre = near(&vec![0.0; dim], unit, &mut random);
        let mut vectors = nested(&centre, &levels, &mut random);
        if metric != Metric::Cosine && seed % 5 == 0 {
            vectors.push(vec![0.0; dim]);
        }
        vectors.shuffle(&mut random);
        let mut region = Region::new(dim, metric);
        vectors
            .chunks(random.random_range(1..=vectors.len()).max(vectors.len() / 8))
            .for_each(|run| region.add(run));

        let length =
            |point: &[f32]| point.iter().map(|&value| f64::from(value).powi(2)).sum::<f64>().sqrt();
        let query = region.project(&centre);
        let mut decoded = query.clone();
        for ((code, point), estimate) in
            region.codes.iter().zip(&region.points).zip(region.estimates(&query))
        {
            region.anchors.decode(code, &mut decoded).unwrap();
            let error = length(&Vec::from_iter(point.iter().zip(&decoded).map(|(a, b)| a - b)));
            assert!(error <= 0.06 * length(point), "seed {seed}: {error} of {}", length(point));
            let gap = f64::from(estimate - region.space.distance(&query, &decoded)).abs();
            let rounding = 1e-5 * (length(&query) + length(point)).powi(2);
            assert!(
                gap <= rounding
                    + 2.0 * error * error
                    + 0.1 * error * f64::from(estimate.abs()).sqrt(),
                "seed {seed}"
            );
        }
    }
}

#[test]
fn an_exact_match_scores_one_under_cosine() {
    for count in [1, 2, 100, 1000] {
        let region =
            Region::of(Metric::Cosine, &nested(&[0.0; 384], &[(count, 1.0)], &mut seeded(4)));
        let score = region.space.score(region.estimates(&region.points[0])[0]);
        assert!((0.9998..=1.0).contains(&score), "{score}");
    }
}

#[test]
fn readings_show_the_loss_that_held_out_queries_suffer() {
    let (vectors, queries) = sample(&[0.0; DIM], &[(70, 1.0), (30, 0.02)]);
    let mut fine = Region::new(DIM, Metric::Cosine);
    fine.budget.extra_bits = 1;
    fine.add(&vectors);
    // Coded among strangers and apart from most of its burst, a point gets too few bits.
    let strangers = nested(&[0.0; DIM], &[(250, 1.0)], &mut seeded(6)).concat();
    let mut coarse = Region::of(Metric::Cosine, &vectors);
    for (points, codes) in coarse.points.chunks(20).zip(coarse.codes.chunks_mut(20)) {
        let mut encoded = encode_group_within(
            &coarse.anchors,
            1 << 20,
            &[],
            &[&points.concat()[..], &strangers].concat(),
            coarse.budget,
        );
        encoded.renumber(coarse.anchors.iter().last().map_or(0, |(id, _)| id + 1));
        encoded
            .anchors
            .into_iter()
            .for_each(|(id, anchor)| coarse.anchors.insert(id, anchor).unwrap());
        codes.clone_from_slice(&encoded.codes[..points.len()]);
    }
    for (region, expected) in [(fine, 0.002..0.02), (coarse, 0.1..0.5)] {
        let codes = Vec::from_iter(region.codes.iter().map(Vec::as_slice));
        let own = region.points[..100].concat();
        let groups = region.points.chunks(500).zip(codes.chunks(500));
        let samples = groups.map(|(points, codes)| {
            RecallSample::take(&region.anchors, &own, &points.concat(), codes)
        });
        let read = f64::from(samples.fold(RecallSample::default(), RecallSample::merge).loss());
        let suffered = 1.0 - region.recall(&queries);
        assert!(expected.contains(&read) && expected.contains(&suffered), "{read} {suffered}");
    }
}

#[test]
fn a_huge_region_saves_bytes_only_where_neighbours_stand_out() {
    let savings = [96, 384].map(|axes| {
        let mut vectors = nested(&vec![0.0; axes], &[(1000, 1.0)], &mut seeded(5));
        vectors.iter_mut().for_each(|vector| vector.resize(384, 0.0));
        let region = Region::of(Metric::Cosine, &vectors);
        let [small, huge] = [1000, 2_000_000].map(|records| {
            let (none, budget) = (
                Anchors::new(region.space.clone()),
                Budget { records, extra_bits: 0, ..Budget::default() },
            );
            encode_group_within(&none, 0, &[], &region.points.concat(), budget).codes.concat().len()
        });
        (small - huge) / region.points.len()
    });
    assert!((1..=48).contains(&savings[0]) && savings[1] == 0, "{savings:?}");
}
