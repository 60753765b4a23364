//! A fast random rotation: rounds of sign flips and Walsh-Hadamard transforms.

use std::f32::consts::FRAC_1_SQRT_2;

use bytemuck::cast;

use crate::Isa;
use crate::simd::{Block, LANES, Simd, blocks, blocks_mut, dispatch};

const ROUNDS: usize = 4;

/// An orthogonal map that spreads any vector evenly over the coordinates.
///
/// The transform needs a power of two. For other widths it covers the front and the back of the
/// point in turn, and each round ends by mixing the two halves.
#[derive(Clone, Debug)]
pub struct Rotation {
    /// For each round and coordinate, a random sign times the scale that keeps lengths.
    factors: Vec<f32>,
}

impl Rotation {
    /// A rotation of `width` values, a multiple of 64, that follows from the tosses of `coin`.
    pub fn new(width: usize, mut coin: impl FnMut() -> bool) -> Rotation {
        assert!(width > 0 && width.is_multiple_of(64));
        let mixing = if width.is_power_of_two() { 1.0 } else { FRAC_1_SQRT_2 };
        let mut factors = Vec::with_capacity(ROUNDS * width);
        for round in 0..ROUNDS {
            let span = span(width, round);
            let inside = mixing / (span.len() as f32).sqrt();
            for i in 0..width {
                let scale = if span.contains(&i) { inside } else { mixing };
                factors.push(if coin() { scale } else { -scale });
            }
        }
        Rotation { factors }
    }

    /// Rotates `point` in place.
    pub fn apply(&self, isa: Isa, point: &mut [f32]) {
        assert_eq!(point.len() * ROUNDS, self.factors.len());
        let factors = &self.factors[..];
        dispatch!(isa, rotate(factors: &[f32], point: &mut [f32]))
    }
}

/// The coordinates that a round's transform covers.
#[inline(always)]
fn span(width: usize, round: usize) -> std::ops::Range<usize> {
    let len = 1 << width.ilog2();
    if round.is_multiple_of(2) { 0..len } else { width - len..width }
}

#[inline(always)]
fn rotate<S: Simd>(s: S, factors: &[f32], point: &mut [f32]) {
    let width = point.len();
    for (round, factors) in factors.chunks_exact(width).enumerate() {
        for (block, factors) in blocks_mut(point).iter_mut().zip(blocks(factors)) {
            for i in 0..4 {
                block[i] = cast(s.mul(s.load(&block[i]), s.load(&factors[i])));
            }
        }
        let covered = blocks_mut(&mut point[span(width, round)]);
        for block in covered.iter_mut() {
            transform_block(s, block);
        }
        let mut len = 2;
        while len <= covered.len() {
            for run in covered.chunks_exact_mut(len) {
                mix_halves(s, run.as_flattened_mut());
            }
            len *= 2;
        }
        if !width.is_power_of_two() {
            mix_halves(s, blocks_mut(point).as_flattened_mut());
        }
    }
}

/// The transform's first six stages, which stay in registers.
#[inline(always)]
fn transform_block<S: Simd>(s: S, block: &mut Block) {
    for vector in block.iter_mut() {
        let mixed = mix_lanes::<S, 2>(s, mix_lanes::<S, 1>(s, s.load(vector)));
        *vector = cast(mix_lanes::<S, 8>(s, mix_lanes::<S, 4>(s, mixed)));
    }
    mix_halves(s, &mut block[..2]);
    mix_halves(s, &mut block[2..]);
    mix_halves(s, block);
}

/// Replaces lanes `GAP` apart by their sum and difference.
#[inline(always)]
fn mix_lanes<S: Simd, const GAP: usize>(s: S, vector: S::Floats) -> S::Floats {
    let mut signs = [1.0; LANES];
    for (lane, sign) in signs.iter_mut().enumerate() {
        if lane & GAP != 0 {
            *sign = -1.0;
        }
    }
    s.mul_add(vector, s.load(&signs), s.swap::<GAP>(vector))
}

/// Replaces the two halves by their sum and difference.
#[inline(always)]
fn mix_halves<S: Simd>(s: S, vectors: &mut [[f32; LANES]]) {
    let (front, back) = vectors.split_at_mut(vectors.len() / 2);
    for (front, back) in front.iter_mut().zip(back) {
        let (a, b) = (s.load(front), s.load(back));
        (*front, *back) = (cast(s.add(a, b)), cast(s.sub(a, b)));
    }
}
