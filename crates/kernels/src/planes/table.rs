//! How many disagreements to allow, so that a row at a given cosine is rarely dropped.
//!
//! Under a random rotation the query is a random direction, with sorted magnitudes `a`. A row at
//! the cosine `c` is `c * a + sqrt(1 - c²) * z`, where `z` is a random direction at right angles.
//! The table takes the first three cumulants of its disagreements, and from them their quantile.
//! It uses only `libm` and basic arithmetic, so it is the same on every processor.

use std::f64::consts::{FRAC_1_SQRT_2, FRAC_2_PI, PI};
use std::sync::OnceLock;

use super::{GROUPS, LINE_ROWS, MOST_PLANES, STEP, Test};
use crate::Isa;
use crate::simd::{LANES, Simd, dispatch};

/// Cosines from 0 to 1 fall into this many bins.
pub const BINS: usize = 128;

/// The numbers of planes that a test may read, with none as the first.
const STEPS: usize = MOST_PLANES / STEP + 1;

/// The numbers of planes that a plan chooses among, which fill one vector.
const CHOICES: [u8; LANES] = [0, 16, 24, 32, 40, 48, 56, 64, 72, 80, 96, 112, 136, 168, 208, 248];

/// A survivor costs as much as this many lines of planes: its row, and the look-up of its page.
const SURVIVOR_LINES: f32 = 2.0;

/// The bin of a least cosine. Those under 0, and NaN, are in the first, and those over 1 in the last.
#[inline(always)]
pub fn bin(cosine: f32) -> u8 {
    ((cosine * BINS as f32) as u8).min(BINS as u8 - 1)
}

/// What turns a row's `scale`, which is `|r|² / |r|₁`, into an estimate of `|r|`.
///
/// The estimate errs by `0.27 / sqrt(width)` of the length, and by the rounding of a bfloat16. A
/// [`Table`]'s risk covers that. It is no bound, so a cosine over 1 by it doesn't rule a row out.
pub fn length_per_scale(width: usize) -> f32 {
    (FRAC_2_PI * width as f64).sqrt() as f32
}

/// The most chance, over the rotation, that a row at the least cosine is dropped.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Risk(u8);

impl Risk {
    /// 0.2%, 0.5%, 1%, 1.5% and 2%.
    pub const ALL: [Risk; 5] = [Risk(0), Risk(1), Risk(2), Risk(3), Risk(4)];

    /// The highest level that is at most `chance`, or else the lowest.
    pub fn at_most(chance: f32) -> Risk {
        Risk::ALL.into_iter().rfind(|risk| risk.chance() <= chance).unwrap_or(Risk(0))
    }

    /// As a share of 1.
    pub fn chance(self) -> f32 {
        [0.002, 0.005, 0.01, 0.015, 0.02][usize::from(self.0)]
    }
}

/// For each of the [`CHOICES`], what an unrelated row is expected to cost as a survivor, in cache lines.
#[derive(Clone, Copy, Debug)]
#[repr(align(64))]
struct Costs([f32; LANES]);

/// The tests for one width and one risk. They hold for a cosine that was worked out from a row's
/// estimated length ([`length_per_scale`]), or from anything longer.
#[derive(Debug)]
pub struct Table {
    /// By step and bin.
    allowed: [[u8; BINS]; STEPS],
    /// By bin.
    costs: [Costs; BINS],
    /// By bin and step.
    passing: [[f32; STEPS]; BINS],
    /// By bin: the cheapest number of planes for a line of such groups, and its cost in lines.
    cheapest: [(u8, f32); BINS],
}

impl Table {
    /// The table for `width`, a multiple of 64 up to 4,096. The first call for a width makes those
    /// of all risks, in about 2 ms.
    pub fn of(width: usize, risk: Risk) -> &'static Table {
        static TABLES: [OnceLock<Vec<Table>>; 64] = [const { OnceLock::new() }; 64];
        assert!(width.is_multiple_of(64) && (64..=4096).contains(&width));
        &TABLES[width / 64 - 1].get_or_init(|| tables(width))[usize::from(risk.0)]
    }

    /// The disagreements to allow among `planes` planes, for a least cosine in `bin`.
    #[inline]
    pub fn allowed(&self, planes: usize, bin: u8) -> u8 {
        self.allowed[planes / STEP][usize::from(bin)]
    }

    /// The share of unrelated rows that pass that test.
    #[inline]
    pub fn passing(&self, planes: usize, bin: u8) -> f32 {
        self.passing[usize::from(bin)][planes / STEP]
    }

    /// The cheapest number of planes for a full line whose groups are all in `bin`, and what they and
    /// the survivors cost, in cache lines. Scanning 512 codes in blocks costs `width + 32`.
    #[inline]
    pub fn cheapest(&self, bin: u8) -> (usize, f32) {
        let (planes, lines) = self.cheapest[usize::from(bin)];
        (planes.into(), lines)
    }

    /// Sets the cheapest `planes` and `allowed` for the `open` rows of `test`, given each group's bin.
    /// Returns the expected cost in cache lines, as [`Table::cheapest`] does. Few open rows get no
    /// planes, and so are read by row.
    pub fn plan(&self, isa: Isa, bins: &[u8; GROUPS], test: &mut Test) -> u32 {
        let table = self;
        dispatch!(isa, plan(table: &Table, bins: &[u8; GROUPS], test: &mut Test) -> u32)
    }
}

#[inline(always)]
fn plan<S: Simd>(s: S, table: &Table, bins: &[u8; GROUPS], test: &mut Test) -> u32 {
    let mut rows = [0.0; GROUPS];
    for (rows, open) in rows.iter_mut().zip(test.open.0) {
        *rows = open.count_ones() as f32;
    }
    let mut sums = [s.load(&CHOICES.map(f32::from)), s.splat(0.0)];
    for (bins, rows) in bins.as_chunks::<2>().0.iter().zip(rows.as_chunks::<2>().0) {
        let costs = [0, 1].map(|at| &table.costs[usize::from(bins[at]) % BINS].0);
        sums[0] = s.mul_add(s.load(costs[0]), s.splat(rows[0]), sums[0]);
        sums[1] = s.mul_add(s.load(costs[1]), s.splat(rows[1]), sums[1]);
    }
    let lines = s.add(sums[0], sums[1]);
    let least = s.least(lines);
    test.planes = CHOICES[s.at_most(lines, s.splat(least)).trailing_zeros() as usize];
    let of_bins = &table.allowed[usize::from(test.planes) / STEP];
    for (allowed, &bin) in test.allowed.iter_mut().zip(bins) {
        *allowed = of_bins[usize::from(bin) % BINS];
    }
    least as u32
}

/// The chance that a standard normal value is over `x`.
fn tail(x: f64) -> f64 {
    libm::erfc(x * FRAC_1_SQRT_2) / 2.0
}

fn density(x: f64) -> f64 {
    libm::exp(-x * x / 2.0) / (2.0 * PI).sqrt()
}

/// The inverse of [`tail`], for at most a half. Its logarithm is concave, so Newton's method converges.
fn quantile(chance: f64) -> f64 {
    (0..8).fold(1.0, |x, _| x + libm::log(tail(x) / chance) * tail(x) / density(x))
}

/// The first three cumulants of a row's disagreements.
#[derive(Clone, Copy, Default)]
struct Cumulants {
    mean: f64,
    variance: f64,
    /// The third cumulant over the second.
    skew: f64,
}

impl Cumulants {
    /// The least count that is exceeded no more often than a normal value exceeds `z`, by the
    /// Cornish-Fisher expansion.
    fn allowed(self, z: f64) -> f64 {
        (self.mean + z * self.variance.sqrt() + self.skew * (z * z - 1.0) / 6.0 - 0.5).ceil()
    }
}

/// The cumulants after each step, given the query's largest `magnitudes` in standard deviations.
fn cumulants(width: f64, magnitudes: &[f64], cosine: f64) -> Vec<Cumulants> {
    // The relative variance of a length that is estimated from a scale in bfloat16.
    let length_variance = (PI - 3.0) / 2.0 / width + 1.0 / (3.0 * 256.0 * 256.0);
    // Near 1 that error outweighs all else, and its effect is no longer linear.
    let cosine = cosine.min(1.0 - 4.0 * length_variance.sqrt());
    let slope = cosine / (1.0 - cosine * cosine).sqrt();
    let [mut mean, mut squares, mut third, mut pull, mut energy, mut weighted] = [0.0; 6];
    let mut all = vec![Cumulants::default()];
    for (step, magnitudes) in magnitudes.chunks_exact(STEP).enumerate() {
        let mut last = 0.0;
        for &a in magnitudes {
            last = tail(slope * a);
            mean += last;
            squares += last * last;
            third += last * (1.0 - last) * (1.0 - 2.0 * last);
            pull += density(slope * a) * a;
            energy += a * a - 1.0;
            weighted += last * (a * a - 1.0);
        }
        let planes = ((step + 1) * STEP) as f64;
        let independent = mean - squares;
        // `z` is at right angles to the query and has a fixed length, so its coordinates offset each other.
        let tied = pull * pull * (1.0 + slope * slope / 2.0) / width;
        // The query's largest magnitudes vary too, though its length is fixed.
        let (sum, along) = (mean - planes * last, weighted - energy * last);
        let spread = squares - 2.0 * last * mean + planes * last * last;
        let of_query = spread - (sum * sum + along * along / 2.0) / width;
        // An error in the length picks the allowance of another cosine.
        let shift = pull * slope * (1.0 + slope * slope);
        let variance = independent - tied + of_query.max(0.0) + shift * shift * length_variance;
        all.push(Cumulants {
            mean,
            variance,
            skew: if mean > 0.0 { third / independent } else { 1.0 },
        });
    }
    all
}

/// How many times more standard deviations to allow at `width`, since the rotation is not quite uniform.
///
/// Its rounds cover a power of two at the front, the middle and the back. Those overlap little in a
/// width of over one and a half times that, and in 192 the middle is the front. Sparse vectors then
/// mix poorly. `tests/plane_risk.rs` holds every width to its risk.
fn caution(width: usize) -> f64 {
    match width.saturating_sub(3 << (width.ilog2() - 1)) {
        0 if width != 192 => 1.02,
        over => 1.1 + over as f64 / 1500.0,
    }
}

/// For each count, the chance of at most as many heads in `tosses`.
fn at_most_heads(tosses: usize) -> Vec<f64> {
    let (mut exactly, mut sum) = (libm::exp2(-(tosses as f64)), 0.0);
    Vec::from_iter((0..=tosses).map(|heads| {
        sum += exactly;
        exactly *= (tosses - heads) as f64 / (heads + 1) as f64;
        sum
    }))
}

fn tables(width: usize) -> Vec<Table> {
    let ranks = 0..width.min(MOST_PLANES);
    let magnitudes =
        Vec::from_iter(ranks.map(|rank| quantile((rank as f64 + 0.5) / (2 * width) as f64)));
    let of_bin = |bin| cumulants(width as f64, &magnitudes, bin as f64 / BINS as f64);
    let by_bin = Vec::from_iter((0..BINS).map(of_bin));
    let heads = Vec::from_iter((0..STEPS).map(|step| at_most_heads(step * STEP)));
    Vec::from_iter(Risk::ALL.map(|risk| {
        let z = quantile(risk.chance().into()) * caution(width);
        // Steps past the width pass every row, so they are never the cheapest.
        let mut table = Table {
            allowed: [[u8::MAX; BINS]; STEPS],
            costs: [Costs([0.0; LANES]); BINS],
            passing: [[1.0; STEPS]; BINS],
            cheapest: [(0, f32::INFINITY); BINS],
        };
        for (bin, steps) in by_bin.iter().enumerate() {
            for (step, cumulants) in steps.iter().enumerate().skip(1) {
                // The first bin has negative cosines too, of which nothing can be said.
                let allowed = if bin == 0 { f64::MAX } else { cumulants.allowed(z) };
                let allowed = (allowed as usize).min(step * STEP);
                table.allowed[step][bin] = allowed as u8;
                table.passing[bin][step] = heads[step][allowed] as f32;
            }
            for (cost, planes) in table.costs[bin].0.iter_mut().zip(CHOICES) {
                *cost = table.passing[bin][usize::from(planes) / STEP] * SURVIVOR_LINES;
                let lines = f32::from(planes) + *cost * LINE_ROWS as f32;
                if lines < table.cheapest[bin].1 {
                    table.cheapest[bin] = (planes, lines);
                }
            }
        }
        table
    }))
}
