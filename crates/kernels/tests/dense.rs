//! The dense and trellis kernels agree with plain arithmetic, and bit for bit with each other.

use std::fmt::Debug;
use std::panic::{RefUnwindSafe, catch_unwind};

use cellsync_kernels::Isa;
use cellsync_kernels::dense::{self, BATCH, Panel, Rotation};
use cellsync_kernels::trellis::{CURVE, CoarsePoint, Coded, MAX_BITS, RoundedPoint, Top, position};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

const WIDTHS: [usize; 6] = [64, 128, 192, 384, 832, 4096];

fn random(len: usize, seed: u64) -> Vec<f32> {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    (0..len).map(|_| rng.random_range(-1.0..1.0)).collect()
}

/// The reference's answer, once every other instruction set has given the same.
fn agreed<T: PartialEq + Debug>(run: impl Fn(Isa) -> T) -> T {
    let reference = run(Isa::SCALAR);
    for &isa in Isa::supported() {
        assert_eq!(run(isa), reference, "{isa:?}");
    }
    reference
}

fn dot(a: &[f32], b: &[f32]) -> f64 {
    a.iter().zip(b).map(|(&a, &b)| f64::from(a) * f64::from(b)).sum()
}

fn squared_distance(a: &[f32], b: &[f32]) -> f64 {
    dot(a, a) + dot(b, b) - 2.0 * dot(a, b)
}

#[track_caller]
fn assert_near(found: impl Into<f64>, expected: impl Into<f64>, tolerance: f64) {
    let (found, expected) = (found.into(), expected.into());
    assert!((found - expected).abs() <= tolerance, "{found} is not {expected}");
}

#[test]
fn products_and_distances() {
    for width in WIDTHS {
        let (batch, others) = (random(BATCH * width, 1), random(3 * width, 2));
        let batch: [&[f32]; BATCH] = std::array::from_fn(|i| &batch[i * width..][..width]);
        let table = agreed(|isa| {
            let mut table = [[0.0; BATCH]; 3];
            dense::squared_distances(isa, batch, &others, &mut table);
            table
        });
        for (b, distances) in others.chunks(width).zip(table) {
            for (a, distance) in batch.into_iter().zip(distances) {
                assert_near(agreed(|isa| dense::dot(isa, a, b)), dot(a, b), 1e-4);
                assert_near(distance, squared_distance(a, b), 1e-2);
                assert_near(agreed(|isa| dense::squared_distance(isa, a, b)), distance, 1e-2);
            }
        }
    }
}

#[test]
fn differences_add_up() {
    let [point, origin, start] = [1, 2, 3].map(|seed| random(192, seed));
    let sum = agreed(|isa| {
        let mut sum = start.clone();
        dense::add_difference(isa, &point, &origin, &mut sum);
        sum
    });
    assert!((0..192).all(|i| sum[i] == start[i] + (point[i] - origin[i])));
}

fn quantize(point: &[f32], origin: &[f32]) -> (f32, Vec<i8>) {
    agreed(|isa| {
        let mut rounded = vec![0; point.len()];
        (dense::quantize(isa, point, origin, &mut rounded), rounded)
    })
}

#[test]
fn eight_bit_values_round_to_nearest_and_multiply_exactly() {
    for width in WIDTHS {
        let (point, origin) = (random(width, 3), random(width, 4));
        let (step, rounded) = quantize(&point, &origin);
        for i in 0..width {
            assert_near(
                f32::from(rounded[i]) * step,
                point[i] - origin[i],
                0.501 * f64::from(step),
            );
        }
        assert_eq!(quantize(&point, &point).1, vec![0; width]);
        for other in [vec![127; width], vec![-127; width], rounded.clone()] {
            for one in [&rounded, &other] {
                let exact =
                    one.iter().zip(&other).map(|(&a, &b)| i32::from(a) * i32::from(b)).sum();
                assert_eq!(agreed(|isa| dense::dot_i8(isa, one, &other)), exact);
            }
        }
    }
}

#[test]
fn a_panel_estimates_distances() {
    for (width, count) in [(64, 1), (192, 16), (384, 37)] {
        let (origin, centres) = (random(width, 5), random(count * width, 6));
        let points = random(BATCH * width, 7);
        let (steps, rounded): (Vec<_>, Vec<_>) =
            points.chunks(width).map(|point| quantize(point, &origin)).unzip();
        let rows = agreed(|isa| {
            let panel = Panel::new(isa, &centres, &origin);
            let mut rows = vec![0.0; BATCH * panel.row_len()];
            panel.estimate(isa, &rounded.concat(), steps[..].try_into().unwrap(), &mut rows);
            rows
        });
        for (point, row) in points.chunks(width).zip(rows.chunks(rows.len() / BATCH)) {
            for (centre, &estimate) in centres.chunks(width).zip(row) {
                let exact = squared_distance(point, centre) - squared_distance(point, &origin);
                assert_near(estimate, exact, 0.8);
            }
            assert!(row[count..].iter().all(|&padding| padding == f32::INFINITY));
        }
    }
}

#[test]
fn a_bound_admits_the_smallest() {
    for (len, n) in [(16, 1), (16, 16), (48, 20), (2048, 1), (2048, 2), (2048, 16), (2048, 500)] {
        let row = random(len, 8);
        let bound = agreed(|isa| dense::smallest_bound(isa, &row, n));
        let positions = agreed(|isa| {
            let mut positions = Vec::new();
            dense::positions_at_most(isa, &row, bound, &mut positions);
            positions
        });
        assert!(
            positions.iter().copied().eq((0..len as u32).filter(|&i| row[i as usize] <= bound))
        );
        assert!(positions.len() >= n && (n > 16 || positions.len() <= 2 * n));
    }
}

#[test]
fn a_rotation_keeps_products_and_spreads_every_axis() {
    for width in WIDTHS {
        let mut rng = ChaCha8Rng::seed_from_u64(9);
        let rotation = Rotation::new(width, || rng.random());
        let rotate = |point: &[f32]| {
            agreed(|isa| {
                let mut point = point.to_vec();
                rotation.apply(isa, &mut point);
                point
            })
        };
        let (a, b) = (random(width, 10), random(width, 11));
        assert_near(dot(&rotate(&a), &rotate(&b)), dot(&a, &b), 1e-3);
        let undone = agreed(|isa| {
            let mut point = rotate(&a);
            rotation.undo(isa, &mut point);
            point
        });
        undone.into_iter().zip(&a).for_each(|(undone, &value)| assert_near(undone, value, 1e-5));
        let precise = agreed(|isa| {
            let mut point = a.clone();
            rotation.apply_precisely(isa, &mut point);
            point
        });
        precise
            .into_iter()
            .zip(rotate(&a))
            .for_each(|(precise, quick)| assert_near(quick, precise, 2e-6));
        for axis in (0..width).step_by(width / 16 - 1) {
            let unit: Vec<_> = (0..width).map(|i| f32::from(i == axis)).collect();
            assert!(rotate(&unit).iter().all(|value| value.abs() * (width as f32).sqrt() < 6.0));
        }
    }
}

/// The format, one value at a time.
fn levels(coded: Coded) -> Vec<f32> {
    let bit = |i: usize, plane: usize| {
        u64::from_le_bytes(coded.planes[i / 64 * coded.bits + plane]) >> (i % 64) & 1
    };
    let mut levels = vec![0.0; coded.planes.len() / coded.bits * 64];
    for i in 0..levels.len() {
        let back = |steps| i.checked_sub(steps).map_or(0, |i| bit(i, 0));
        let stored: u64 = (1..coded.bits).map(|plane| bit(i, plane) << (plane + 1)).sum();
        let number = stored + 2 * (back(0) ^ back(1) ^ back(3)) + back(2);
        let t = (number as f32 + 0.5) / (1 << coded.bits) as f32 - 1.0;
        levels[i / 64 * 64 + position(i % 64)] =
            coded.scale * (CURVE[0] * t + CURVE[1] * t.powi(5));
    }
    levels
}

#[test]
fn trellis_codes_read_as_specified() {
    let mut rng = ChaCha8Rng::seed_from_u64(12);
    for width in [64, 384] {
        for bits in 1..=MAX_BITS {
            let planes: Vec<[u8; 8]> = (0..bits * width / 64).map(|_| rng.random()).collect();
            let coded = Coded { planes: &planes, bits, scale: 1.5 };
            let (levels, point) = (levels(coded), random(width, 13));
            let (sum, rest) = agreed(|isa| {
                let (mut sum, mut rest) = (point.clone(), vec![0.0; width]);
                coded.add_to(isa, &mut sum);
                coded.subtract(isa, &point, &mut rest);
                (sum, rest)
            });
            for i in 0..width {
                assert_near(sum[i], point[i] + levels[i], 1e-6);
                assert_near(rest[i], point[i] - levels[i], 1e-6);
            }
            assert_near(agreed(|isa| coded.dot(isa, &point)), dot(&point, &levels), 1e-4);
            let distance = agreed(|isa| coded.squared_distance(isa, &point));
            assert_near(distance, squared_distance(&point, &levels), 1e-3);
        }
    }
}

#[test]
fn rough_products_are_near_and_never_overflow() {
    let mut rng = ChaCha8Rng::seed_from_u64(14);
    for width in WIDTHS {
        for bits in 1..=RoundedPoint::MAX_BITS {
            let mixed: Vec<[u8; 8]> = (0..bits * width / 64).map(|_| rng.random()).collect();
            let axis: Vec<_> = (0..width).map(|i| f32::from(i == 40)).collect();
            for planes in [vec![[0; 8]; mixed.len()], vec![[255; 8]; mixed.len()], mixed] {
                let coded = Coded { planes: &planes, bits, scale: 0.5 };
                let levels = levels(coded);
                for point in [&random(width, 15), &vec![-3.0; width], &vec![0.0; width], &axis] {
                    let (step, product) = agreed(|isa| {
                        let mut rounded = RoundedPoint::default();
                        rounded.set(isa, point);
                        (rounded.step(), rounded.dot(isa, &coded))
                    });
                    let exact = dot(point, &levels);
                    let rounding = f64::from(step) * dot(&levels, &levels).sqrt();
                    assert_near(product, exact, 1.5 * rounding + 0.003 * exact.abs() + 2e-5);
                }
            }
        }
    }
}

#[test]
fn coarse_products_are_near_and_alike_on_every_processor() {
    let mut rng = ChaCha8Rng::seed_from_u64(17);
    for width in WIDTHS {
        for bits in CoarsePoint::MIN_BITS..=MAX_BITS {
            let planes: Vec<[u8; 8]> = (0..bits * width / 64).map(|_| rng.random()).collect();
            let coded = Coded { planes: &planes, bits, scale: 0.5 };
            let levels = levels(coded);
            for point in [&random(width, 18), &vec![-3.0; width], &vec![0.0; width], &levels] {
                let product = agreed(|isa| CoarsePoint::new(isa, point).dot(isa, &coded));
                let by_chance = (dot(point, point) * dot(&levels, &levels) / width as f64).sqrt();
                let exact = dot(point, &levels);
                assert_near(product, exact, 0.4 * by_chance + 0.03 * exact.abs());
            }
        }
    }
}

#[test]
fn top_planes_have_the_same_values_in_every_kernel_and_on_every_processor() {
    let mut rng = ChaCha8Rng::seed_from_u64(19);
    for width in WIDTHS {
        for bits in 2..=6 {
            let planes: Vec<[u8; 8]> = (0..bits * width / 64).map(|_| rng.random()).collect();
            let (coded, point) = (Coded { planes: &planes, bits, scale: 0.5 }, &random(width, 20));
            let values = agreed(|isa| {
                let mut values = vec![0.0; width];
                Top(coded).decode(isa, &mut values);
                values
            });
            let (product, square) = agreed(|isa| {
                let product = CoarsePoint::new(isa, point).dot(isa, &coded);
                (product, Top(coded).squared_distance(isa, point))
            });
            let (exact, squares) = (dot(point, &values), [point, &values].map(|it| dot(it, it)));
            assert_near(product, exact, 0.04 * (squares[0] * squares[1] / width as f64).sqrt());
            assert_near(square, squares[0] + squares[1] - 2.0 * exact, 1e-4 * f64::from(square));
        }
    }
}

/// Points at the limits of what a collection takes, and some that underflow.
fn extreme_points(width: usize) -> Vec<Vec<f32>> {
    let scaled = |by: f32| Vec::from_iter(random(width, 16).iter().map(|value| value * by));
    let cycle = |values: &[f32]| Vec::from_iter(values.iter().copied().cycle().take(width));
    let mut lone = vec![1e-20; width];
    lone[width - 1] = -6e16;
    let mixed = cycle(&[1e15, -1e-15, 0.0, f32::MIN_POSITIVE, -1e15, -0.0, 1e-45]);
    vec![scaled(1e15), scaled(1e-15), scaled(1e-40), cycle(&[-1e15]), cycle(&[-0.0]), mixed, lone]
}

fn length(point: &[f32]) -> f64 {
    dot(point, point).sqrt()
}

/// What underflow may take from a sum of products.
const UNDERFLOW: f64 = 1e-37;

#[test]
fn dense_kernels_take_extreme_values() {
    for width in [64, 320, 4032, 4096] {
        let mut rng = ChaCha8Rng::seed_from_u64(17);
        let (rotation, points) = (Rotation::new(width, || rng.random()), extreme_points(width));
        for a in &points {
            for apply in [Rotation::apply, Rotation::apply_precisely] {
                let turned = agreed(|isa| {
                    let mut point = a.clone();
                    apply(&rotation, isa, &mut point);
                    point
                });
                assert_near(length(&turned), length(a), 1e-5 * length(a) + UNDERFLOW);
            }
            for b in &points {
                let (product, reach) = (agreed(|isa| dense::dot(isa, a, b)), length(a) + length(b));
                assert_near(product, dot(a, b), 1e-5 * length(a) * length(b) + UNDERFLOW);
                let square = agreed(|isa| dense::squared_distance(isa, a, b));
                assert_near(square, squared_distance(a, b), 1e-5 * reach * reach + UNDERFLOW);
                let (step, rounded) = quantize(a, b);
                for i in 0..width {
                    assert_near(f32::from(rounded[i]) * step, a[i] - b[i], 0.501 * f64::from(step));
                }
            }
        }
    }
}

#[test]
fn trellis_kernels_take_extreme_values() {
    let mut rng = ChaCha8Rng::seed_from_u64(18);
    for (width, bits) in [(64, 1), (64, MAX_BITS), (320, 2), (320, 7), (320, 8), (4032, 7)] {
        let mixed: Vec<[u8; 8]> = (0..bits * width / 64).map(|_| rng.random()).collect();
        for planes in [vec![[0; 8]; mixed.len()], vec![[255; 8]; mixed.len()], mixed] {
            for scale in [0.0, f32::MIN_POSITIVE, 1e-15, 1e16] {
                let coded = Coded { planes: &planes, bits, scale };
                let levels = levels(coded);
                for point in &extreme_points(width) {
                    let (both, reach) =
                        (length(point) * length(&levels), length(point) + length(&levels));
                    let exact = dot(point, &levels);
                    // Levels that underflow lose their last bits.
                    let slack = 1e-5 * both + UNDERFLOW * (1.0 + length(point));
                    assert_near(agreed(|isa| coded.dot(isa, point)), exact, slack);
                    let square = agreed(|isa| coded.squared_distance(isa, point));
                    assert_near(
                        square,
                        squared_distance(point, &levels),
                        1e-5 * reach * reach + UNDERFLOW,
                    );
                    if bits <= RoundedPoint::MAX_BITS {
                        let (step, rough) = agreed(|isa| {
                            let mut rounded = RoundedPoint::default();
                            rounded.set(isa, point);
                            (rounded.step(), rounded.dot(isa, &coded))
                        });
                        let rounding =
                            f64::from(step) * length(&levels) * (width as f64).sqrt() / 2.0;
                        assert_near(rough, exact, rounding + 0.003 * both + slack + 1e-33);
                    }
                }
            }
        }
    }
}

#[test]
fn a_length_that_is_no_whole_number_of_blocks_is_refused() {
    for &isa in Isa::supported() {
        for length in [1, 16, 63, 65, 112] {
            let point = &vec![1.0; length];
            let coded = Coded { planes: &[], bits: 0, scale: 1.0 };
            let kernels: [&(dyn Fn() -> f32 + RefUnwindSafe); 5] = [
                &|| dense::dot(isa, point, point),
                &|| dense::squared_distance(isa, point, point),
                &|| dense::quantize(isa, point, point, &mut vec![0; length]),
                &|| coded.dot(isa, point),
                &|| coded.squared_distance(isa, point),
            ];
            assert!(kernels.into_iter().all(|kernel| catch_unwind(kernel).is_err()));
        }
    }
}
