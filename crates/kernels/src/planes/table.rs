//! The tests that a search chooses among, with what they risk and cost.

use std::f64::consts::FRAC_2_PI;
use std::sync::OnceLock;

use super::allowance::{Allowances, allowances};
use super::{GROUPS, LINE_ROWS, MOST_PLANES, Test};
use crate::Isa;
use crate::simd::{LANES, ROUNDER, Simd, dispatch};

/// Cosines from 0 to 1 fall into this many bins.
pub const BINS: usize = 128;

/// The numbers of planes that a plan chooses among, which fill one vector.
pub const CHOICES: [u8; LANES] =
    [0, 16, 24, 32, 40, 48, 56, 64, 72, 80, 96, 112, 136, 168, 208, MOST_PLANES as u8];

/// The most chance, over the rotation, that [`Table::careful`] drops a row at the least cosine.
pub const CAREFUL_RISK: f32 = 0.002;

/// The same for [`Table::near`]. What it leaves of [`MOST_LOSS`] is spread.
pub const NEAR_RISK: f32 = 0.008;

/// The most that [`Table::spread`] and any other tables before it lose, as a share of the hits.
pub const MOST_LOSS: f32 = 0.015;

/// No hit runs a greater risk, since near-copies of one query all lose it together.
const MOST_RISK: f32 = 0.05;

/// The share of the hits that are yet to be tested is counted in these.
pub const TENTHS: usize = 10;

/// A survivor costs as much as this many lines of planes: its row, and the look-up of its page.
const SURVIVOR_LINES: f32 = 2.0;

/// The bin of a least cosine. Those under 0, and NaN, are in the first, and those over 1 in the last.
#[inline(always)]
pub fn bin(cosine: f32) -> u8 {
    ((cosine * BINS as f32) as u8).min(BINS as u8 - 1)
}

/// The [`bin`] of a cosine that is not negative or, as often as the cosine is near it, the next one. That
/// is for a `dither` that is as likely to be any byte, whatever the row is. It has no branch.
#[inline(always)]
pub fn dithered_bin(cosine: f32, dither: u8) -> u8 {
    let (scaled, last) =
        (cosine * BINS as f32 + (f32::from(dither) / 256.0 - 0.5), (BINS - 1) as f32);
    (if scaled < last { scaled } else { last } + ROUNDER).to_bits() as u8
}

/// What turns a row's `scale`, which is `|r|² / |r|₁`, into an estimate of `|r|`.
///
/// The estimate errs by `0.27 / sqrt(width)` of the length, and by the rounding of a bfloat16. A
/// [`Table`]'s risk covers that. It is no bound, so a cosine over 1 by it doesn't rule a row out.
pub fn length_per_scale(width: usize) -> f32 {
    (FRAC_2_PI * width as f64).sqrt() as f32
}

/// The risk that each hit may run if up to so many `tenths` of them are yet to be tested.
pub fn risk_of_tenths(tenths: usize) -> f32 {
    (NEAR_RISK + (MOST_LOSS - NEAR_RISK) * TENTHS as f32 / tenths as f32).min(MOST_RISK)
}

/// For each of the [`CHOICES`], what an unrelated row is expected to cost as a survivor, in cache lines.
#[derive(Clone, Copy, Debug, bytemuck::Zeroable)]
#[repr(align(64))]
struct Costs([f32; LANES]);

/// The tests for one width. They hold for a cosine that was worked out from a row's estimated length
/// ([`length_per_scale`]), or from anything longer.
#[derive(Clone, Debug)]
pub struct Table {
    allowed: Box<Allowances>,
    /// By bin.
    costs: Box<[Costs; BINS]>,
}

/// What the tables of one width are made from.
struct Makings {
    careful: Table,
    near: Table,
    /// By [`risk_of_tenths`], from one tenth up.
    spread: Vec<Allowances>,
    /// For each of the [`CHOICES`], [`at_most_heads`].
    heads: [Vec<f32>; LANES],
}

impl Makings {
    /// The first call for a width takes about 2 ms.
    fn of(width: usize) -> &'static Makings {
        static ALL: [OnceLock<Box<Makings>>; 64] = [const { OnceLock::new() }; 64];
        assert!(width.is_multiple_of(64) && (64..=4096).contains(&width));
        ALL[width / 64 - 1].get_or_init(|| {
            let risks =
                [CAREFUL_RISK, NEAR_RISK].into_iter().chain((1..=TENTHS).map(risk_of_tenths));
            let (mut all, heads) = (allowances(width, risks), CHOICES.map(at_most_heads));
            let [careful, near] = [0, 1].map(|at| Table::priced(all[at].into(), &heads));
            Box::new(Makings { careful, near, spread: all.split_off(2), heads })
        })
    }
}

impl Table {
    /// The table of [`CAREFUL_RISK`] for `width`, a multiple of 64 up to 4,096.
    pub fn careful(width: usize) -> &'static Table {
        &Makings::of(width).careful
    }

    /// That of [`NEAR_RISK`], for the rows that are tested before the hits are well known.
    pub fn near(width: usize) -> &'static Table {
        &Makings::of(width).near
    }

    /// A table that loses at most [`MOST_LOSS`], however many of the hits are yet to be tested.
    ///
    /// If few are, each may run a high risk. If many are, they push out many of the hits so far, and so
    /// are better than the least cosine. `leads[t]` is by how much at least, if they are over `t` tenths.
    pub fn spread(width: usize, leads: [f32; TENTHS]) -> Table {
        let (makings, mut allowed) = (Makings::of(width), bytemuck::zeroed_box::<Allowances>());
        for (of_risk, lead) in makings.spread.iter().zip(leads) {
            let shift = usize::from((lead * (256 * BINS) as f32) as u16).min(256 * (BINS - 1));
            let (bins, part) = (shift / 256, (shift % 256) as u32);
            for (allowed, of_risk) in allowed.iter_mut().zip(of_risk) {
                // The first bin's cosines may be far under 0, and then gain nothing from a lead.
                allowed[0] = of_risk[0];
                let (within, past) = allowed.split_at_mut(BINS - 1 - bins);
                let pairs = of_risk[bins..].iter().zip(&of_risk[bins + 1..]);
                for (allowed, (&here, &next)) in within.iter_mut().zip(pairs) {
                    let less = (u32::from(here - next) * part / 256) as u16;
                    *allowed = (here - less).max(*allowed);
                }
                past.iter_mut().for_each(|allowed| *allowed = of_risk[BINS - 1].max(*allowed));
            }
        }
        Table::priced(allowed, &makings.heads)
    }

    fn priced(allowed: Box<Allowances>, heads: &[Vec<f32>; LANES]) -> Table {
        let mut costs = bytemuck::zeroed_box::<[Costs; BINS]>();
        for (choice, (allowed, heads)) in allowed.iter().zip(heads).enumerate() {
            for (costs, &allowed) in costs.iter_mut().zip(allowed) {
                let (count, part) = (usize::from(allowed / 256), f32::from(allowed % 256) / 256.0);
                let passing = heads[count] + part * (heads[count + 1] - heads[count]);
                costs.0[choice] = passing * SURVIVOR_LINES;
            }
        }
        Table { allowed, costs }
    }

    /// The disagreements to allow under one of the [`CHOICES`], for a least cosine in `bin`.
    ///
    /// The count that would spend the risk is seldom whole, so a `dither` rounds it up or down. That must be
    /// as likely to be any byte, whatever the row is: see [`Query::dithers`](super::Query::dithers).
    #[inline(always)]
    pub fn allowed(&self, choice: usize, bin: u8, dither: u8) -> u8 {
        ((self.allowed[choice][usize::from(bin) % BINS] + u16::from(dither)) / 256) as u8
    }

    /// The least that a line costs whose groups are all in `bin`, and that has this share of `open` rows,
    /// in cache lines of planes and survivors. Scanning 512 codes in blocks costs `width + 32`.
    #[inline]
    pub fn least_cost(&self, bin: u8, open: f32) -> f32 {
        let mut lines = self.costs[usize::from(bin)].0;
        for (lines, planes) in lines.iter_mut().zip(CHOICES) {
            *lines = f32::from(planes) + *lines * (open * LINE_ROWS as f32);
        }
        lines.into_iter().fold(f32::INFINITY, f32::min)
    }

    /// Sets the cheapest `planes` and `allowed` for the `open` rows of `test`, given each group's bin.
    /// Few open rows get no planes, and so are read by row.
    pub fn plan(&self, isa: Isa, bins: &[u8; GROUPS], dither: u8, test: &mut Test) {
        let table = self;
        dispatch!(isa, plan(table: &Table, bins: &[u8; GROUPS], dither: u8, test: &mut Test));
    }
}

#[inline(always)]
fn plan<S: Simd>(s: S, table: &Table, bins: &[u8; GROUPS], dither: u8, test: &mut Test) {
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
    let choice = s.at_most(lines, s.splat(least)).trailing_zeros() as usize;
    test.planes = CHOICES[choice];
    for (allowed, &bin) in test.allowed.iter_mut().zip(bins) {
        *allowed = table.allowed(choice, bin, dither);
    }
}

/// For each count up to one more than the `tosses`, the chance of at most as many heads.
fn at_most_heads(tosses: u8) -> Vec<f32> {
    let tosses = usize::from(tosses);
    let (mut exactly, mut sum) = (libm::exp2(-(tosses as f64)), 0.0);
    Vec::from_iter((0..=tosses + 1).map(|heads| {
        sum += exactly;
        exactly *= tosses.saturating_sub(heads) as f64 / (heads + 1) as f64;
        // Multiplying by a subnormal float takes x86 a hundred times as long.
        sum.max(1e-12) as f32
    }))
}
