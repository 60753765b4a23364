use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;

const WIDTHS: [usize; 5] = [64, 128, 384, 960, 4096];
const EVERYTHING: Terms = Terms { offset: 0.0, weight: 1.0, margin: 0.0, limit: f32::INFINITY };

fn vector(rng: &mut ChaCha8Rng, width: usize) -> Vec<f32> {
    (0..width).map(|_| rng.random_range(-1.0..1.0)).collect()
}

fn store_signs(block: &mut [u8], lane: usize, vector: &[f32]) {
    write_signs(Isa::best(), block, lane, vector, &mut vec![0.0; vector.len()]);
}

fn scanned(isa: Isa, query: &[f32], blocks: &[u8], terms: Terms) -> Vec<f32> {
    let (mut table, mut bounds) = (Table::default(), Vec::new());
    table.fill(isa, query);
    scan(isa, &table, [Run { blocks, next: blocks, terms }].into_iter(), &mut bounds);
    bounds
}

#[test]
fn every_level_writes_signs_that_read_back() {
    let mut values = vector(&mut ChaCha8Rng::seed_from_u64(4), 128);
    values[..2].copy_from_slice(&[0.0, -0.0]);
    let expected = Vec::from_iter(values.iter().map(|&value| value >= 0.0));
    for &isa in Isa::supported() {
        let (mut block, mut signs) = (vec![0; block_bytes(128)], [0.0; 128]);
        write_signs(isa, &mut block, 5, &values, &mut signs);
        assert_eq!(Vec::from_iter(read_signs(&block, 5)), expected, "{isa:?}");
        assert!(
            signs
                .iter()
                .zip(&expected)
                .all(|(&sign, &is_up)| sign == if is_up { 1.0 } else { -1.0 })
        );
    }
}

#[test]
fn every_level_matches_the_reference_on_any_bytes() {
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    for width in WIDTHS {
        let query = vector(&mut rng, width);
        let blocks: Vec<u8> = (0..5 * block_bytes(width) + 7).map(|_| rng.random()).collect();
        let terms = Terms { offset: 0.5, weight: -2.0, margin: 0.25, limit: 1.0 };
        let expected = scanned(Isa::SCALAR, &query, &blocks[1..], terms);
        assert!((10..70).contains(&expected.iter().filter(|&&bound| bound <= 1.0).count()));
        for &isa in Isa::supported() {
            assert_eq!(scanned(isa, &query, &blocks[1..], terms), expected, "{isa:?}");
        }
    }
}

#[test]
fn a_scan_gives_the_product_of_the_query_and_the_signs() {
    let mut rng = ChaCha8Rng::seed_from_u64(2);
    for width in WIDTHS {
        let query = vector(&mut rng, width);
        let length = query.iter().map(|value| value * value).sum::<f32>().sqrt();
        let mut block = vec![0; block_bytes(width)];
        let mut products = Vec::new();
        for lane in 0..LANES {
            let code = vector(&mut rng, width);
            store_signs(&mut block, lane, &code);
            Factors { add: 0.0, scale: -1.0 }.write(&mut block, lane);
            products.push(query.iter().zip(&code).map(|(q, c)| q * c.signum()).sum::<f32>());
        }
        for &isa in Isa::supported() {
            let bounds = scanned(isa, &query, &block, EVERYTHING);
            assert_eq!(bounds.len(), LANES);
            for (bound, product) in bounds.iter().zip(&products) {
                assert!((bound - product).abs() < 0.15 * length, "{isa:?} {width}");
            }
        }
    }
}

#[test]
fn the_largest_sum_does_not_overflow() {
    let ones = [1.0; 4096];
    let mut block = vec![0; block_bytes(4096)];
    for lane in 0..LANES {
        store_signs(&mut block, lane, &ones);
        Factors { add: 0.0, scale: -1.0 }.write(&mut block, lane);
    }
    for &isa in Isa::supported() {
        let bounds = scanned(isa, &ones, &block, EVERYTHING);
        assert!(bounds.len() == LANES && bounds.iter().all(|bound| (bound - 4096.0).abs() < 1.0));
    }
}

#[test]
fn a_copied_lane_scans_alike_and_unused_lanes_never_show() {
    let mut rng = ChaCha8Rng::seed_from_u64(3);
    let query = vector(&mut rng, 128);
    let mut from = vec![0; block_bytes(128)];
    (0..LANES).for_each(|lane| Factors::UNUSED.write(&mut from, lane));
    let mut to = from.clone();
    store_signs(&mut from, 3, &vector(&mut rng, 128));
    Factors { add: 1.5, scale: 0.25 }.write(&mut from, 3);
    copy_lane(&from, 3, &mut to, 14);
    for &isa in Isa::supported() {
        let mut expected = [f32::INFINITY; LANES];
        expected[14] = scanned(isa, &query, &from, EVERYTHING)[3];
        assert!(expected[14].is_finite());
        assert_eq!(scanned(isa, &query, &to, EVERYTHING), expected);
    }
}

#[test]
fn the_smallest_values_are_picked_whatever_the_ties_and_gaps() {
    let mut rng = ChaCha8Rng::seed_from_u64(4);
    for round in 0..300 {
        let (levels, unused) = ([1, 3, 1 << 20][round % 3], [0.0, 0.1, 0.95][round / 3 % 3]);
        let length = LANES * rng.random_range(0..100);
        let value = |_| match rng.random_bool(unused) {
            true => f32::INFINITY,
            false => (rng.random_range(-levels..levels) as f32).powi(3),
        };
        let values: Vec<f32> = (0..length).map(value).collect();
        let mut sorted: Vec<f32> =
            values.iter().copied().filter(|value| value.is_finite()).collect();
        sorted.sort_by(f32::total_cmp);
        let count = rng.random_range(1..300);
        for &isa in Isa::supported() {
            let mut positions = vec![7];
            smallest(isa, &values, count, &mut positions);
            let mut picked: Vec<f32> = positions.iter().map(|&at| values[at as usize]).collect();
            picked.sort_by(f32::total_cmp);
            assert!((count.min(sorted.len())..=count + count / 8).contains(&picked.len()));
            assert_eq!(picked, sorted[..picked.len()]);
        }
    }
}

#[test]
fn a_scan_takes_queries_of_any_size() {
    let mut rng = ChaCha8Rng::seed_from_u64(4);
    for width in [64, 320, 4032] {
        let (query, mut block) = (vector(&mut rng, width), vec![0; block_bytes(width)]);
        for lane in 0..LANES {
            store_signs(&mut block, lane, &vector(&mut rng, width));
            Factors { add: 0.0, scale: -1.0 }.write(&mut block, lane);
        }
        let usual = scanned(Isa::SCALAR, &query, &block, EVERYTHING);
        for size in [0.0, 1e-42, 2_f32.powi(-80), 2_f32.powi(55)] {
            let query = Vec::from_iter(query.iter().map(|value| value * size));
            for &isa in Isa::supported() {
                let bounds = scanned(isa, &query, &block, EVERYTHING);
                let is_right = |(bound, usual): (&f32, &f32)| {
                    (bound - usual * size).abs() < 1e-27 + 1e-3 * size
                };
                assert!(
                    bounds.len() == LANES && bounds.iter().zip(&usual).all(is_right),
                    "{isa:?} {size}"
                );
            }
        }
    }
}

#[test]
fn a_threshold_admits_few_more_than_it_should_beside_far_outliers() {
    let mut values = vector(&mut ChaCha8Rng::seed_from_u64(5), 1600);
    for outliers in [[1e6, 0.0], [0.0, -1e6], [-1e30, 1e30]] {
        values[..2].copy_from_slice(&outliers);
        for &isa in Isa::supported() {
            let threshold = threshold(isa, &values, 400);
            let admitted = values.iter().filter(|&&value| value <= threshold).count();
            assert!((400..=450).contains(&admitted), "{isa:?}, {outliers:?}: {admitted}");
        }
    }
}
