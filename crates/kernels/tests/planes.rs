//! The kernels for bit planes, held to their definitions on every instruction set.

use cellsync_kernels::Isa;
use cellsync_kernels::planes::{self, BINS, CHOICES, LINE_ROWS, Line, Query, Roster, Table, Test};
use cellsync_kernels::signs::{self, Factors, LANES};
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

const WIDTHS: [usize; 5] = [64, 192, 384, 448, 4096];

fn random_query(rng: &mut ChaCha8Rng, width: usize) -> Vec<f32> {
    Vec::from_iter((0..width).map(|_| rng.random_range(-1.0..1.0)))
}

fn prepared(isa: Isa, values: &[f32]) -> Query {
    let mut query = Query::default();
    query.fill(isa, &[1.0; 128]);
    query.fill(isa, values);
    query
}

fn has(line: &Line, row: usize) -> bool {
    line.0[row / 32] >> (row % 32) & 1 == 1
}

#[test]
fn planes_and_rows_have_the_signs_and_factors_of_their_blocks() {
    let rng = &mut ChaCha8Rng::seed_from_u64(1);
    for (width, &isa) in
        WIDTHS.into_iter().flat_map(|w| Isa::supported().iter().map(move |i| (w, i)))
    {
        let bytes = |at| if at == 5 { 0 } else { signs::block_bytes(width) };
        let blocks = Vec::from_iter(
            (0..30).map(|at| Vec::from_iter((0..bytes(at)).map(|_| rng.random::<u8>()))),
        );
        let blocks = Vec::from_iter(blocks.iter().map(Vec::as_slice));
        let mut lines = vec![Line([7; 16]); 3 * width];
        planes::write_line(isa, width, &blocks, &mut lines[1..], 3);
        assert!(lines.chunks(3).all(|three| three[0] == Line([7; 16]) && three[2] == three[0]));
        for row in 0..LINE_ROWS {
            let written = lines[1..].iter().step_by(3).map(|line| has(line, row));
            match blocks.get(row / LANES).filter(|block| !block.is_empty()) {
                Some(block) => assert!(written.eq(signs::read_signs(block, row % LANES))),
                None => assert!(written.eq(vec![false; width])),
            }
        }

        let stride = planes::row_bytes(width) + 1;
        let mut rows = vec![9; LANES * stride];
        planes::write_rows(isa, width, blocks[0], &mut rows, stride);
        for (lane, row) in rows.chunks(stride).enumerate() {
            let written = (0..width).map(|at| row[at / 8] >> (at % 8) & 1 == 1);
            assert!(written.eq(signs::read_signs(blocks[0], lane)));
            let [got, wanted] = [planes::row_factors(row, width), Factors::read(blocks[0], lane)];
            assert_eq!(format!("{got:?}"), format!("{wanted:?}"));
            assert_eq!(row[stride - 1], 9);
        }
    }
}

#[test]
fn the_survivors_are_the_open_rows_with_few_enough_disagreements() {
    let rng = &mut ChaCha8Rng::seed_from_u64(2);
    for width in WIDTHS {
        let (values, stride) = (random_query(rng, width), 5);
        let lines = Vec::from_iter((0..width * stride).map(|_| Line(rng.random())));
        let mut order = Vec::from_iter(0..width);
        order.sort_by(|&a, &b| values[b].abs().total_cmp(&values[a].abs()));
        for (most, count) in [(0, 3), (1, 0), (1, 1), (3, 33), (7, 70), (15, 9), (31, 40)] {
            let most = most.min(width / 8) as u8;
            let tests = Vec::from_iter((0..count).map(|_| {
                let planes = 8 * if count == 40 { most } else { rng.random_range(0..=most) };
                let allowed = [(); 16].map(|()| match rng.random_range(0..20) {
                    0 => 0,
                    1 if count > 9 => 255,
                    _ => (planes / 2).saturating_sub(rng.random_range(0..6)),
                });
                Test { open: Line(rng.random()), allowed, line: rng.random_range(0..5), planes }
            }));
            let mut wanted = vec![u32::MAX];
            for (test, row) in
                tests.iter().flat_map(|test| (0..LINE_ROWS).map(move |row| (test, row)))
            {
                let differs = |&&at: &&usize| {
                    has(&lines[at * stride + test.line as usize], row) != (values[at] >= 0.0)
                };
                let differing = order[..test.planes.into()].iter().filter(differs).count();
                if has(&test.open, row) && differing <= test.allowed[row / 32].into() {
                    wanted.push(512 * test.line + row as u32);
                }
            }
            let survivors = |isa| {
                let mut survivors = vec![u32::MAX];
                planes::count(isa, &prepared(isa, &values), &lines, stride, &tests, &mut survivors);
                survivors
            };
            let mut reference = survivors(Isa::SCALAR);
            assert!(Isa::supported().iter().all(|&isa| survivors(isa) == reference));
            reference[1..].sort_unstable();
            wanted[1..].sort_unstable();
            assert!(reference == wanted, "width {width}, {most} steps");
        }
    }
}

#[test]
#[should_panic = "lines"]
fn a_line_past_the_planes_is_refused() {
    let test = Test { line: 2, planes: 8, ..Test::default() };
    let query = prepared(Isa::best(), &[1.0; 64]);
    planes::count(Isa::best(), &query, &[Line::default(); 128], 2, &[test], &mut Vec::new());
}

#[test]
fn products_are_the_same_everywhere_and_near_the_exact_ones() {
    let rng = &mut ChaCha8Rng::seed_from_u64(3);
    for width in WIDTHS {
        let stride = planes::row_bytes(width);
        let mut rows = Vec::from_iter((0..50 * stride).map(|_| rng.random::<u8>()));
        rows[..stride].fill(255);
        let queries =
            [random_query(rng, width), vec![1.0; width], vec![-1e20; width], vec![0.0; width]];
        for (values, count) in queries.iter().flat_map(|it| [0, 1, 4, 63].map(|count| (it, count)))
        {
            let chosen = Vec::from_iter((0..count).map(|at| at * 7 % 50));
            let products = |isa| {
                let mut out = vec![1.0; 9];
                planes::products(isa, &prepared(isa, values), &rows, stride, &chosen, &mut out);
                out
            };
            let reference = products(Isa::SCALAR);
            assert!(Isa::supported().iter().all(|&isa| products(isa) == reference));
            assert_eq!(reference.len(), chosen.len());
            let length = values.iter().map(|&it| f64::from(it).powi(2)).sum::<f64>().sqrt();
            for (&row, product) in chosen.iter().zip(reference) {
                let sign = |at: usize| {
                    f64::from(rows[row as usize * stride + at / 8] >> (at % 8) & 1) * 2.0 - 1.0
                };
                let exact: f64 = (0..width).map(|at| sign(at) * f64::from(values[at])).sum();
                assert!((exact - f64::from(product)).abs() <= 0.02 * length + 1e-20);
            }
        }
    }
}

fn at_most_heads(tosses: u8, most: u8) -> f32 {
    let (mut exactly, mut sum) = (0.5_f64.powi(tosses.into()), 0.0);
    for heads in 0..=most {
        sum += exactly;
        exactly *= f64::from(tosses - heads) / f64::from(heads + 1);
    }
    sum as f32
}

#[test]
fn a_plan_is_the_cheapest_test_for_its_open_rows() {
    let rng = &mut ChaCha8Rng::seed_from_u64(4);
    for width in WIDTHS {
        let table = Table::careful(width);
        let passing = CHOICES.map(|planes| {
            let by_bin = |bin: u8| {
                let choice = CHOICES.binary_search(&planes).unwrap();
                let chances =
                    (0..=u8::MAX).map(|it| at_most_heads(planes, table.allowed(choice, bin, it)));
                chances.sum::<f32>() / 256.0
            };
            Vec::from_iter((0..BINS as u8).map(by_bin))
        });
        for (bin, open) in (0..BINS).flat_map(|bin| [1.0, 0.25, 0.0].map(|open| (bin, open))) {
            let cost = |choice: usize| {
                f32::from(CHOICES[choice]) + 2.0 * open * LINE_ROWS as f32 * passing[choice][bin]
            };
            let cheapest = (0..16).map(cost).fold(f32::MAX, f32::min);
            assert!((table.least_cost(bin as u8, open) - cheapest).abs() < 1.5, "{width}, {bin}");
        }
        for round in 0..200 {
            let least = rng.random_range(0..BINS as u8);
            let bins = [(); 16].map(|()| rng.random_range(least..BINS as u8));
            let mask = [u32::MAX, 0xff, 1, 0][round % 4];
            let open = Line([(); 16].map(|()| if rng.random_bool(0.8) { mask } else { 0 }));
            let cost = |choice: usize| {
                let rows = |group: usize| {
                    open.0[group].count_ones() as f32 * passing[choice][usize::from(bins[group])]
                };
                f32::from(CHOICES[choice]) + 2.0 * (0..16).map(rows).sum::<f32>()
            };
            let (cheapest, dither) = ((0..16).map(cost).fold(f32::MAX, f32::min), rng.random());
            for &isa in Isa::supported() {
                let mut test = Test { open, ..Test::default() };
                table.plan(isa, &bins, dither, &mut test);
                let choice = CHOICES.binary_search(&test.planes).unwrap();
                assert!(cost(choice) <= cheapest + 0.01);
                assert_eq!(test.allowed, bins.map(|bin| table.allowed(choice, bin, dither)));
            }
        }
    }
}

#[test]
fn a_roster_marks_just_the_slots_of_the_rows_in_a_bitmap() {
    let rng = &mut ChaCha8Rng::seed_from_u64(5);
    let row =
        |at: u32| (!at.is_multiple_of(10)).then_some(if at < 70_000 { at.max(2) } else { 40 * at });
    let mut rows = Vec::from_iter((0..150 * LINE_ROWS as u32).map(row));
    rows.shuffle(rng);
    let roster = Roster::new(&rows);
    let sparse = Vec::from_iter((0..46_000).map(|_| 1 << rng.random_range(0..64)));
    for bitmap in [sparse, vec![u64::MAX; 700], vec![u64::MAX / 3; 50_000], vec![]] {
        let is_set =
            |row| bitmap.get(row as usize / 64).is_some_and(|it| it >> (row % 64) & 1 == 1);
        let wanted = Vec::from_iter(rows.iter().map(|row| row.is_some_and(is_set)));
        let count = wanted.iter().filter(|is_wanted| **is_wanted).count();
        for &isa in Isa::supported() {
            let marked = roster.mark(isa, &bitmap);
            let bits = marked.lines.iter().flat_map(|line| (0..LINE_ROWS).map(|at| has(line, at)));
            assert!(bits.eq(wanted.iter().copied()) && marked.count == count);
        }
        let share = count as f32 / rows.iter().flatten().count() as f32;
        assert!((roster.sample(&bitmap)[0] - share).abs() < 0.1);
    }
}
