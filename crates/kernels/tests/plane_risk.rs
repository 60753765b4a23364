//! How often the table's tests drop a row that is exactly at its cosine, under the product's rotation.

use cellsync_kernels::Isa;
use cellsync_kernels::dense::Rotation;
use cellsync_kernels::planes::{self, BINS, MOST_PLANES, Risk, STEP, Table};
use half::bf16;
use rand::{Rng, RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

const TRIED_BINS: [u8; 9] = [8, 16, 24, 32, 45, 64, 80, 100, 120];

/// Pairs of unit vectors at right angles: a query, and the rest of a row.
fn shapes(width: usize, rng: &mut ChaCha8Rng) -> Vec<(&'static str, [Vec<f32>; 2])> {
    let hot =
        |places: &[usize]| Vec::from_iter((0..width).map(|at| f32::from(places.contains(&at))));
    let mut noise = |span: std::ops::Range<usize>| {
        [(); 2].map(|()| {
            Vec::from_iter(
                (0..width).map(|at| f32::from(span.contains(&at)) * rng.random_range(-1.0..1.0)),
            )
        })
    };
    let (middle, last) = (width / 2, width - 1);
    let mut shapes = vec![
        ("dense", noise(0..width)),
        ("the first 32", noise(0..32)),
        ("the last 32", noise(width - 32..width)),
        ("the first two", [hot(&[0]), hot(&[1])]),
        ("the middle two", [hot(&[middle]), hot(&[middle - 1])]),
        ("the last two", [hot(&[last]), hot(&[last - 1])]),
        ("the first and the last", [hot(&[0]), hot(&[last])]),
        ("the last and the first", [hot(&[last]), hot(&[0])]),
        ("four of the first six", [hot(&[0, 1, 2, 3]), hot(&[2, 3, 4, 5])]),
    ];
    let dot = |a: &[f32], b: &[f32]| a.iter().zip(b).map(|(a, b)| a * b).sum::<f32>();
    for (_, [query, rest]) in &mut shapes {
        let along = dot(query, rest) / dot(query, query);
        rest.iter_mut().zip(&*query).for_each(|(rest, query)| *rest -= along * query);
        for vector in [query, rest] {
            let length = dot(vector, vector).sqrt();
            vector.iter_mut().for_each(|value| *value /= length);
        }
    }
    shapes
}

/// By tried bin, step and risk.
type Drops = [[[u32; Risk::ALL.len()]; MOST_PLANES / STEP]; TRIED_BINS.len()];

fn add_drops(query: &[f32], rest: &[f32], drops: &mut Drops) {
    let width = query.len();
    let tables = Risk::ALL.map(|risk| Table::of(width, risk));
    let mut order = Vec::from_iter((0..width).map(|at| (!query[at].abs().to_bits(), at)));
    order.select_nth_unstable(width.min(MOST_PLANES) - 1);
    order.truncate(MOST_PLANES);
    order.sort_unstable();
    for (bin, drops) in TRIED_BINS.into_iter().zip(drops) {
        let cosine = f32::from(bin) / BINS as f32;
        let sine = (1.0 - cosine * cosine).sqrt();
        let mut sums = [0.0_f32; 16];
        for (query, rest) in query.as_chunks::<16>().0.iter().zip(rest.as_chunks::<16>().0) {
            (0..16).for_each(|at| sums[at] += (cosine * query[at] + sine * rest[at]).abs());
        }
        let scale = bf16::from_f32(sums.iter().sum::<f32>().recip()).to_f32();
        // Rounding to the nearest bin takes away the slack that a bin's width gives.
        let estimated = cosine / (scale * planes::length_per_scale(width)) + 0.5 / BINS as f32;
        let (bin, mut differing) = (planes::bin(estimated), 0);
        for (step, (eight, drops)) in (1..).zip(order.chunks(STEP).zip(drops)) {
            for &(_, at) in eight {
                differing +=
                    u8::from((cosine * query[at] + sine * rest[at] >= 0.0) != (query[at] >= 0.0));
            }
            for (table, drops) in tables.iter().zip(drops) {
                *drops += u32::from(differing > table.allowed(step * STEP, bin));
            }
        }
    }
}

fn simulate(width: usize, draws: usize) -> Vec<(&'static str, Drops)> {
    let rng = &mut ChaCha8Rng::seed_from_u64(width as u64);
    let shapes = shapes(width, rng);
    let mut all = Vec::from_iter(shapes.iter().map(|&(name, _)| (name, Drops::default())));
    for _ in 0..draws {
        let (mut coins, mut tosses) = (0, 0_u32);
        let rotation = Rotation::new(width, || {
            coins = if tosses.is_multiple_of(64) { rng.next_u64() } else { coins >> 1 };
            tosses += 1;
            coins & 1 == 1
        });
        for ((_, pair), (_, drops)) in shapes.iter().zip(&mut all) {
            let mut pair = pair.clone();
            pair.iter_mut().for_each(|vector| rotation.apply(Isa::best(), vector));
            add_drops(&pair[0], &pair[1], drops);
        }
    }
    all
}

/// No test may drop more of any shape than its risk, but for the noise of `draws`.
fn assert_risks_hold(width: usize, draws: usize) {
    for (shape, drops) in simulate(width, draws) {
        for (bin, by_step) in TRIED_BINS.into_iter().zip(drops) {
            for (step, by_risk) in (1..).zip(by_step) {
                for (risk, dropped) in Risk::ALL.into_iter().zip(by_risk) {
                    let expected = risk.chance() * draws as f32;
                    assert!(
                        dropped as f32 <= expected + 4.0 * expected.sqrt() + 3.0,
                        "{dropped} of {shape} for {expected}: width {width}, bin {bin}, step {step}"
                    );
                }
            }
        }
    }
}

#[test]
#[cfg_attr(
    target_arch = "aarch64",
    ignore = "it is slow when emulated, and the tables are the same"
)]
fn rows_at_the_least_cosine_are_dropped_within_the_risk() {
    for (width, draws) in
        [(64, 8000), (192, 8000), (384, 8000), (960, 3000), (1984, 1000), (4032, 500)]
    {
        assert_risks_hold(width, draws);
    }
}

#[test]
#[ignore = "it takes a quarter of an hour, so run it after a change to the table or the rotation"]
fn the_risk_holds_at_every_width() {
    (64..=4096).step_by(64).for_each(|width| assert_risks_hold(width, 20_000));
}

#[test]
#[cfg_attr(target_arch = "aarch64", ignore = "as above")]
fn the_table_spends_most_of_its_risk() {
    let (draws, risk) = (3000, Risk::ALL[4]);
    let (_, dense) = simulate(384, draws)[0];
    let dropped: u32 = dense[..5].iter().flatten().map(|by_risk| by_risk[4]).sum();
    assert!(dropped as f32 > 0.5 * risk.chance() * (draws * 5 * MOST_PLANES / STEP) as f32);
}

#[test]
fn a_higher_cosine_or_risk_never_allows_more() {
    for (width, planes) in (64..=4096)
        .step_by(64)
        .flat_map(|it| (0..=MOST_PLANES).step_by(STEP).map(move |planes| (it, planes)))
    {
        let allowed = |risk, bin| Table::of(width, risk).allowed(planes, bin);
        for risk in Risk::ALL {
            assert!(usize::from(allowed(risk, 0)) >= planes);
            assert!(
                (0..BINS as u8).rev().map(|bin| allowed(risk, bin)).is_sorted(),
                "{width} {planes}"
            );
        }
        assert!(
            (0..BINS as u8).all(|bin| Risk::ALL
                .iter()
                .rev()
                .map(|&it| allowed(it, bin))
                .is_sorted())
        );
    }
}

#[test]
fn the_tables_are_the_same_on_every_processor() {
    let mut digest = 0_u64;
    for (width, risk) in [64, 384, 1984].into_iter().flat_map(|it| Risk::ALL.map(|risk| (it, risk)))
    {
        let table = Table::of(width, risk);
        for bin in 0..BINS as u8 {
            let allowed =
                (0..=MOST_PLANES).step_by(STEP).map(|planes| table.allowed(planes, bin).into());
            for value in allowed.chain([table.cheapest(bin).1.to_bits()]) {
                digest = digest.wrapping_mul(1_000_003).wrapping_add(value.into());
            }
        }
    }
    assert_eq!(digest, 9_541_369_029_384_059_374);
}
