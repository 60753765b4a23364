//! A query, prepared for scanning.

use bytemuck::cast;

use super::Stripe;
use crate::Isa;
use crate::simd::{Simd, dispatch};

/// The largest entry. Four entries fit in a byte, and those of 4,096 coordinates in 16 bits.
const TOP: f32 = 63.0;

/// Adding this leaves a small float's nearest integer in the low bits.
const ROUND: f32 = 12_582_912.0;

/// For each of four coordinates, its sign in each of the 16 patterns.
const SIGNS: [[f32; 16]; 4] = {
    let mut signs = [[0.0; 16]; 4];
    let mut at = 0;
    while at < 64 {
        signs[at / 16][at % 16] = if (at % 16) >> (at / 16) & 1 == 1 { 1.0 } else { -1.0 };
        at += 1;
    }
    signs
};

/// The entries for 64 coordinates, at the same offsets as the bytes of signs that index them.
#[derive(Clone, Debug)]
#[repr(align(64))]
pub(super) struct Entries {
    pub low: Stripe,
    pub high: Stripe,
}

/// A query's product with every pattern of four signs, in six bits. Rounding errs by about 4% of
/// the query's length, where the signs themselves err by 60%.
#[derive(Clone, Debug, Default)]
pub struct Table {
    stripes: Vec<Entries>,
    pub(super) step: f32,
    pub(super) bias: f32,
}

impl Table {
    /// Prepares for `query`, whose length is a multiple of 64, up to 4,096.
    pub fn fill(&mut self, isa: Isa, query: &[f32]) {
        assert!(query.len().is_multiple_of(64) && query.len() <= 4096);
        let table = self;
        dispatch!(isa, fill(table: &mut Table, query: &[f32]));
    }

    /// The most that a product can be off by, through the rounding of the entries and of a code's two factors.
    pub fn most_rounding(&self) -> f32 {
        // No product is larger than the bias, and a bfloat16 is within one part in 256.
        -self.bias * (1.0 / TOP + 2.0 / 256.0)
    }

    pub(super) fn width(&self) -> usize {
        64 * self.stripes.len()
    }

    pub(super) fn stripes(&self) -> &[Entries] {
        &self.stripes
    }
}

#[inline(always)]
fn fill<S: Simd>(s: S, table: &mut Table, query: &[f32]) {
    // The least of all the products is that of the four with the greatest sum of magnitudes.
    let mut least = s.splat(-1e-30);
    for values in query.as_chunks().0 {
        let values = s.load(values);
        let ones = s.min(values, s.sub(s.splat(0.0), values));
        let twos = s.add(ones, s.swap::<1>(ones));
        least = s.min(least, s.add(twos, s.swap::<2>(twos)));
    }
    let least = s.least(least);
    table.step = -2.0 * least / TOP;
    table.bias = least * (query.len() / 4) as f32;

    let mut signs = [s.splat(table.step.recip()); 4];
    for (sign, pattern) in signs.iter_mut().zip(&SIGNS) {
        *sign = s.mul(*sign, s.load(pattern));
    }
    table.stripes.resize(query.len() / 64, Entries { low: [0; _], high: [0; _] });
    for (stripe, query) in table.stripes.iter_mut().zip(query.as_chunks::<64>().0) {
        let low = stripe.low.as_chunks_mut().0;
        let high = stripe.high.as_chunks_mut().0;
        for ((low, high), run) in low.iter_mut().zip(high).zip(query.as_chunks::<8>().0) {
            *low = entries(s, &run[..4], &signs);
            *high = entries(s, &run[4..], &signs);
        }
    }
}

#[inline(always)]
fn entries<S: Simd>(s: S, four: &[f32], signs: &[S::Floats; 4]) -> [u8; 16] {
    let mut sums = s.splat(TOP / 2.0);
    for (&value, &sign) in four.iter().zip(signs) {
        sums = s.mul_add(s.splat(value), sign, sums);
    }
    let rounded: [u32; 16] = cast(s.add(sums, s.splat(ROUND)));
    let mut entries = [0; 16];
    for (entry, rounded) in entries.iter_mut().zip(rounded) {
        *entry = rounded as u8;
    }
    entries
}
