//! How often the table's tests drop a row that is exactly at its cosine, under the product's rotation.

use cellsync_kernels::Isa;
use cellsync_kernels::dense::Rotation;
use cellsync_kernels::planes::{
    self, BINS, CAREFUL_RISK, CHOICES, MOST_LOSS, MOST_PLANES, NEAR_RISK, Query, TENTHS, Table,
    risk_of_tenths,
};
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

/// The table for hits that have no lead unless they are over so many `tenths`, and then a vast one.
fn spread_over(width: usize, tenths: usize) -> Table {
    Table::spread(width, std::array::from_fn(|at| f32::from(at >= tenths)))
}

/// Some tables, by rising risk.
type Tables = [(Table, f32); 5];

fn tables(width: usize) -> Tables {
    let spread = |tenths| (spread_over(width, tenths), risk_of_tenths(tenths));
    let fixed = |table: &Table, risk| (table.clone(), risk);
    [
        fixed(Table::careful(width), CAREFUL_RISK),
        fixed(Table::near(width), NEAR_RISK),
        spread(10),
        spread(5),
        spread(1),
    ]
}

/// By tried bin, choice and table.
type Drops = [[[u32; 5]; CHOICES.len()]; TRIED_BINS.len()];

fn add_drops(query: &[f32], rest: &[f32], tables: &Tables, drops: &mut Drops) {
    let (width, mut prepared) = (query.len(), Query::default());
    prepared.fill(Isa::best(), query);
    let [of_count, of_bin] = prepared.dithers(0);
    let mut order = Vec::from_iter((0..width).map(|at| (!query[at].abs().to_bits(), at)));
    order.select_nth_unstable(width.min(MOST_PLANES) - 1);
    order.truncate(MOST_PLANES);
    order.sort_unstable();
    for (bin, drops) in TRIED_BINS.into_iter().zip(drops) {
        let cosine = (f32::from(bin) + 0.4) / BINS as f32;
        let sine = (1.0 - cosine * cosine).sqrt();
        let mut sums = [0.0_f32; 16];
        for (query, rest) in query.as_chunks::<16>().0.iter().zip(rest.as_chunks::<16>().0) {
            (0..16).for_each(|at| sums[at] += (cosine * query[at] + sine * rest[at]).abs());
        }
        let scale = bf16::from_f32(sums.iter().sum::<f32>().recip()).to_f32();
        let estimated = cosine / (scale * planes::length_per_scale(width));
        let (bin, mut differing, mut read) = (planes::dithered_bin(estimated, of_bin), 0, 0);
        for (choice, (planes, drops)) in CHOICES.into_iter().zip(drops).enumerate() {
            let before = std::mem::replace(&mut read, order.len().min(planes.into()));
            for &(_, at) in &order[before..read] {
                differing +=
                    u8::from((cosine * query[at] + sine * rest[at] >= 0.0) != (query[at] >= 0.0));
            }
            for ((table, _), drops) in tables.iter().zip(drops) {
                *drops += u32::from(differing > table.allowed(choice, bin, of_count));
            }
        }
    }
}

fn simulate(width: usize, draws: usize) -> Vec<(&'static str, Drops)> {
    let rng = &mut ChaCha8Rng::seed_from_u64(width as u64);
    let (shapes, tables) = (shapes(width, rng), tables(width));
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
            add_drops(&pair[0], &pair[1], &tables, drops);
        }
    }
    all
}

/// No test may drop more of any shape than its risk, but for the noise of `draws`.
fn assert_risks_hold(width: usize, draws: usize) {
    let risks = tables(width).map(|(_, risk)| risk);
    for (shape, drops) in simulate(width, draws) {
        for (bin, by_choice) in TRIED_BINS.into_iter().zip(drops) {
            for (planes, by_risk) in CHOICES.into_iter().zip(by_choice) {
                for (risk, dropped) in risks.into_iter().zip(by_risk) {
                    let expected = risk * draws as f32;
                    assert!(
                        dropped as f32 <= expected + 4.0 * expected.sqrt() + 3.0,
                        "{dropped} of {shape} for {expected}: width {width}, bin {bin}, {planes} planes"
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
    let (draws, risk) = (3000, risk_of_tenths(5));
    let (_, dense) = simulate(384, draws)[0];
    let dropped: u32 = dense[..5].iter().flatten().map(|by_risk| by_risk[3]).sum();
    assert!(dropped as f32 > 0.7 * risk * (draws * 5 * (CHOICES.len() - 1)) as f32, "{dropped}");
}

/// The sum over every dither, which is the allowance in 256ths.
fn allowed(table: &Table, choice: usize, bin: u8) -> u32 {
    (0..=u8::MAX).map(|dither| u32::from(table.allowed(choice, bin, dither))).sum()
}

#[test]
fn a_higher_cosine_or_risk_never_allows_more() {
    for width in (64..=4096).step_by(64) {
        let tables = tables(width).map(|(table, _)| table);
        for (choice, planes) in CHOICES.into_iter().enumerate() {
            for table in &tables {
                assert_eq!(table.allowed(choice, 0, 0), planes);
                let by_bin = (0..BINS as u8).rev().map(|bin| allowed(table, choice, bin));
                assert!(by_bin.is_sorted(), "{width} {planes}");
            }
            for bin in 0..BINS as u8 {
                assert!(tables.iter().rev().map(|it| allowed(it, choice, bin)).is_sorted());
            }
        }
    }
}

#[test]
fn the_loss_is_bounded_however_many_hits_are_left_for_the_spread_test() {
    for tenths in 1..=TENTHS {
        let share = tenths as f32 / TENTHS as f32;
        assert!(share * risk_of_tenths(tenths) + (1.0 - share) * NEAR_RISK <= MOST_LOSS + 1e-6);
    }
}

#[test]
fn a_spread_table_allows_each_share_of_the_hits_what_its_lead_and_risk_call_for() {
    let rng = &mut ChaCha8Rng::seed_from_u64(1);
    let alone = Vec::from_iter((1..=TENTHS).map(|tenths| spread_over(384, tenths)));
    for most in [1.0, 3.0, 10.0, 30.0] {
        let mut leads = [(); TENTHS].map(|()| rng.random_range(0.0..most));
        leads[0] = 0.0;
        leads.sort_by(f32::total_cmp);
        let table = Table::spread(384, leads.map(|bins| bins / BINS as f32));
        for (choice, bin) in (0..CHOICES.len()).flat_map(|it| (1..70).map(move |bin| (it, bin))) {
            let called_for = alone.iter().zip(leads).map(|(alone, lead)| {
                let [here, next] = [0, 1]
                    .map(|more| allowed(alone, choice, (bin + lead as usize + more) as u8) as f32);
                here + lead.fract() * (next - here)
            });
            let spare = allowed(&table, choice, bin as u8) as f32 - called_for.fold(0.0, f32::max);
            assert!((-0.01..16.0).contains(&spare), "{spare} in bin {bin} for {leads:?}");
        }
    }
}

#[test]
fn the_tables_are_the_same_on_every_processor() {
    let mut digest = 0_u64;
    for (table, _) in [64, 384, 1984].into_iter().flat_map(tables) {
        for bin in 0..BINS as u8 {
            let allowed = (0..CHOICES.len()).map(|choice| allowed(&table, choice, bin));
            for value in allowed.chain([table.least_cost(bin, 1.0).to_bits()]) {
                digest = digest.wrapping_mul(1_000_003).wrapping_add(value.into());
            }
        }
    }
    assert_eq!(digest, 11_073_866_133_223_612_694);
}
