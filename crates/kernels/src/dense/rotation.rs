//! A fast random rotation: rounds of sign flips and Walsh-Hadamard transforms.

use bytemuck::cast;

use crate::Isa;
use crate::simd::{Block, LANES, Simd, blocks, blocks_mut, dispatch};

/// The transform needs a power of two, so each round covers the front (0), the middle (1) or the
/// back (2) of the point.
const ROUNDS: [usize; 5] = [0, 2, 1, 0, 2];

/// An orthogonal map that spreads any vector over the coordinates. How evenly depends on the width:
/// see [`Rotation::poor_mixing`] and [`Rotation::shares_of_head`].
#[derive(Clone, Debug)]
pub struct Rotation {
    width: usize,
    /// For each round and covered value, a random sign times the scale that keeps lengths.
    factors: Vec<f32>,
}

impl Rotation {
    /// A rotation of `width` values, a multiple of 64, that follows from the tosses of `coin`.
    pub fn new(width: usize, mut coin: impl FnMut() -> bool) -> Rotation {
        assert!(width > 0 && width.is_multiple_of(64));
        let covered = 1 << width.ilog2();
        let scale = (covered as f32).sqrt().recip();
        let factors = (0..ROUNDS.len() * covered).map(|_| if coin() { scale } else { -scale });
        Rotation { width, factors: factors.collect() }
    }

    /// Whether a rotation of `width` mixes poorly, and if so by how many values it is too wide.
    ///
    /// Its rounds overlap little in a width of over one and a half times what each covers, and in 192
    /// the middle is the front. A vector then keeps much of its length at the end where it began.
    pub fn poor_mixing(width: usize) -> Option<usize> {
        let over = width.saturating_sub(3 << (width.ilog2() - 1));
        (over > 0 || width == 192).then_some(over)
    }

    /// The least and the most of a vector's squared length that lands in the first `head` of `width`
    /// values, as multiples of their fair share. These are means over the signs, so no draw evens them out.
    pub fn shares_of_head(width: usize, head: usize) -> (f32, f32) {
        let (all, len) = (width / 64, 1 << (width / 64).ilog2());
        let fair = head as f32 / width as f32;
        // How much of each block ends in the head, traced back through the rounds.
        let mut shares = Vec::from_iter((0..all).map(|block| f32::from(block < head / 64) / fair));
        for place in ROUNDS.into_iter().rev() {
            let covered = &mut shares[span(place, len, all)];
            covered.fill(covered.iter().sum::<f32>() / len as f32);
        }
        shares.iter().fold((1.0, 1.0), |(least, most), &it| (it.min(least), it.max(most)))
    }

    /// Rotates `point` in place.
    pub fn apply(&self, isa: Isa, point: &mut [f32]) {
        assert_eq!(point.len(), self.width);
        let (factors, point) = (blocks(&self.factors), blocks_mut(point));
        dispatch!(isa, rotate(factors: &[Block], point: &mut [Block]))
    }

    /// [`Rotation::apply`] in double precision: slower, but rounded once and not fifty times.
    pub fn apply_precisely(&self, isa: Isa, point: &mut [f32]) {
        assert_eq!(point.len(), self.width);
        let factors = blocks(&self.factors);
        dispatch!(isa, rotate_precisely(factors: &[Block], point: &mut [f32]))
    }

    /// The inverse of [`Rotation::apply`].
    pub fn undo(&self, isa: Isa, point: &mut [f32]) {
        assert_eq!(point.len(), self.width);
        let (factors, point) = (blocks(&self.factors), blocks_mut(point));
        dispatch!(isa, rotate_back(factors: &[Block], point: &mut [Block]))
    }
}

/// The blocks that a round covers: `len` of `all`.
#[inline(always)]
fn span(place: usize, len: usize, all: usize) -> std::ops::Range<usize> {
    let start = (all - len) * place / 2;
    start..start + len
}

#[inline(always)]
fn rotate_precisely<S: Simd>(_: S, factors: &[Block], point: &mut [f32]) {
    #[inline(always)]
    fn mix(values: &mut [f64], gap: usize) {
        for run in values.chunks_exact_mut(2 * gap) {
            let (front, back) = run.split_at_mut(gap);
            for (a, b) in front.iter_mut().zip(back) {
                (*a, *b) = (*a + *b, *a - *b);
            }
        }
    }
    let len = factors.len() / ROUNDS.len();
    let mut wide: Vec<f64> = point.iter().map(|&value| value.into()).collect();
    let blocks = wide.as_chunks_mut::<64>().0;
    for (place, factors) in ROUNDS.into_iter().zip(factors.chunks_exact(len)) {
        let covered = &mut blocks[span(place, len, point.len() / 64)];
        for (block, factors) in covered.iter_mut().zip(factors) {
            for (value, &factor) in block.iter_mut().zip(factors.as_flattened()) {
                *value *= f64::from(factor);
            }
            for stage in 0..6 {
                mix(block, 1 << stage);
            }
        }
        for stage in 0..len.ilog2() {
            mix(covered.as_flattened_mut(), 64 << stage);
        }
    }
    for (value, wide) in point.iter_mut().zip(wide) {
        *value = wide as f32;
    }
}

#[inline(always)]
fn rotate<S: Simd>(s: S, factors: &[Block], point: &mut [Block]) {
    let len = factors.len() / ROUNDS.len();
    for (place, factors) in ROUNDS.into_iter().zip(factors.chunks_exact(len)) {
        let span = span(place, len, point.len());
        let covered = &mut point[span];
        for (block, factors) in covered.iter_mut().zip(factors) {
            transform_block(s, block, factors);
        }
        mix_blocks(s, covered);
    }
}

/// The transform is its own inverse, so each round only has its signs last instead of first.
#[inline(always)]
fn rotate_back<S: Simd>(s: S, factors: &[Block], point: &mut [Block]) {
    let len = factors.len() / ROUNDS.len();
    for (place, factors) in ROUNDS.into_iter().zip(factors.chunks_exact(len)).rev() {
        let span = span(place, len, point.len());
        let covered = &mut point[span];
        for block in covered.iter_mut() {
            transform_block(s, block, &[[1.0; LANES]; _]);
        }
        mix_blocks(s, covered);
        for (vector, factors) in covered.as_flattened_mut().iter_mut().zip(factors.as_flattened()) {
            *vector = cast(s.mul(s.load(vector), s.load(factors)));
        }
    }
}

/// The transform's stages after the sixth.
#[inline(always)]
fn mix_blocks<S: Simd>(s: S, blocks: &mut [Block]) {
    for stage in 0..blocks.len().ilog2() {
        for run in blocks.chunks_exact_mut(2 << stage) {
            mix_halves(s, run.as_flattened_mut());
        }
    }
}

/// The sign flips and the transform's first six stages, which stay in registers.
#[inline(always)]
fn transform_block<S: Simd>(s: S, block: &mut Block, factors: &Block) {
    for (vector, factors) in block.iter_mut().zip(factors) {
        let flipped = s.mul(s.load(vector), s.load(factors));
        let mixed = mix_lanes::<S, 2>(s, mix_lanes::<S, 1>(s, flipped));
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
