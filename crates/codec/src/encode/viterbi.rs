//! Trellis-coded quantization: the sequence of levels nearest to a residual.
//!
//! The path's last three bits are the state, and each step may use one of two subsets of the
//! levels. Choosing the whole path at once saves half a bit a value over rounding each alone.

use std::array::from_fn;

use cellsync_kernels::trellis::{CURVE, Coded, position, subsets};

use super::axes::MOST_OUTSTANDING;
use super::length::{Arm, keep_along};
use crate::code::{ERROR_PER_LENGTH, SCALE_PER_DEVIATION, storable_scale};

const STATES: usize = 8;
/// The scale that gives the least error, relative to the residual's largest value.
const SCALE_PER_PEAK: f32 = 1.012;

/// The subset that a step uses, by the path's last four bits, the newest lowest.
const SUBSET: [usize; 2 * STATES] = {
    let mut table = [0; 2 * STATES];
    let mut recent = 0;
    while recent < 2 * STATES {
        let [low, high] = subsets((recent as u64).reverse_bits(), 0);
        table[recent] = ((low >> 63) + 2 * (high >> 63)) as usize;
        recent += 1;
    }
    table
};

/// The bits a value that bring a residual of `length` within `tolerance`, before rounding up.
pub(super) fn bits_needed(length: f32, tolerance: f32) -> f32 {
    if length <= tolerance { 0.0 } else { log2(ERROR_PER_LENGTH * length / tolerance) }
}

/// A logarithm that is the same on every platform, and good to 0.01.
pub(super) fn log2(value: f32) -> f32 {
    let bits = value.to_bits();
    let fraction = f32::from_bits(bits & 0x7f_ffff | 0x3f80_0000) - 1.0;
    (bits >> 23) as f32 - 127.0 + fraction + 0.34 * fraction * (1.0 - fraction)
}

/// A residual's planes and scale.
pub(super) struct Quantized {
    planes: Vec<[u8; 8]>,
    bits: usize,
    scale: f32,
}

impl Quantized {
    /// Codes `residual`, which has the given `length`, in `bits` bits a value. If the `point` that
    /// it is left of is given, the code keeps that point's length, and likewise its values along some `axes`.
    pub fn new(
        residual: &[f32],
        length: f32,
        bits: usize,
        point: Option<&[f32]>,
        axes: &[Vec<f32>],
    ) -> Quantized {
        let deviation = length / (residual.len() as f32).sqrt();
        if bits == 0 {
            let scale = storable_scale(SCALE_PER_DEVIATION * deviation);
            return Quantized { planes: Vec::new(), bits, scale };
        }
        let peak =
            residual.iter().map(|value| value.abs().to_bits()).max().map_or(0.0, f32::from_bits);
        let scale = storable_scale((peak * SCALE_PER_PEAK).max(f32::MIN_POSITIVE));
        let mut levels = best_levels(residual, bits, scale);
        let radii = point.map(|point| [point, residual].map(Arm::Radius));
        if !axes.is_empty() {
            let arms = Vec::from_iter(
                axes.iter().map(|it| Arm::Axis(it)).chain(radii.into_iter().flatten()),
            );
            let repeated: [_; MOST_OUTSTANDING + 2] =
                std::array::from_fn(|at| arms[at % arms.len()]);
            keep_along(repeated, levels.as_flattened_mut(), residual, bits, scale);
        } else if let Some(radii) = radii {
            keep_along(radii, levels.as_flattened_mut(), residual, bits, scale);
        }
        let mut planes = vec![[0; 8]; levels.len() * bits];
        for (levels, planes) in levels.iter().zip(planes.chunks_mut(bits)) {
            transpose(&levels.map(|level| level.quarter << 1 | level.path), planes);
        }
        Quantized { planes, bits, scale }
    }

    pub fn coded(&self) -> Coded<'_> {
        Coded { planes: &self.planes, bits: self.bits, scale: self.scale }
    }
}

/// One block's choices: for each subset and value, its nearest level.
struct Choices {
    /// The level's number, divided by four.
    quarters: [[u16; 64]; 4],
    squared_errors: [[f32; 64]; 4],
}

/// One value's level, in the order of the planes' bits.
#[derive(Clone, Copy, Default)]
pub(super) struct Level {
    /// Its number, divided by four. This can change without a change to any other level.
    pub quarter: u16,
    subset: u16,
    /// The path's bit.
    path: u16,
}

impl Level {
    /// What it stands for, over the scale.
    pub fn value(self, bits: usize) -> f32 {
        let half = (1 << bits) as f32;
        curve((f32::from(4 * self.quarter + self.subset) + 0.5 - half) * half.recip())
    }
}

fn fourth(t: f32) -> f32 {
    (t * t) * (t * t)
}

fn curve(t: f32) -> f32 {
    t * (CURVE[0] + CURVE[1] * fourth(t))
}

fn best_levels(residual: &[f32], bits: usize, scale: f32) -> Vec<[Level; 64]> {
    let blocks: Vec<_> =
        residual.as_chunks().0.iter().map(|block| choices(block, bits, scale)).collect();

    // For each step, bit `state` is the oldest bit of the best way into that state.
    let mut origins = vec![[0u8; 64]; blocks.len()];
    let mut costs: [f32; STATES] = from_fn(|state| if state == 0 { 0.0 } else { f32::INFINITY });
    for (block, origins) in blocks.iter().zip(&mut origins) {
        for (i, origins) in origins.iter_mut().enumerate() {
            let way = |recent: usize| costs[recent / 2] + block.squared_errors[SUBSET[recent]][i];
            let (zero, one): ([f32; STATES], [f32; STATES]) =
                (from_fn(way), from_fn(|state| way(state + STATES)));
            *origins = (0..STATES).map(|state| u8::from(one[state] < zero[state]) << state).sum();
            costs =
                from_fn(|state| if one[state] < zero[state] { one[state] } else { zero[state] });
        }
    }

    let mut state = (0..STATES).min_by_key(|&state| costs[state].to_bits()).unwrap_or(0);
    let mut levels = vec![[Level::default(); 64]; blocks.len()];
    for ((block, origins), levels) in blocks.iter().zip(&origins).zip(&mut levels).rev() {
        for i in (0..64).rev() {
            let recent = state + STATES * usize::from(origins[i] >> state & 1);
            let (subset, path) = (SUBSET[recent], state as u16 & 1);
            levels[i] = Level { quarter: block.quarters[subset][i], subset: subset as u16, path };
            state = recent / 2;
        }
    }
    levels
}

fn choices(block: &[f32; 64], bits: usize, scale: f32) -> Choices {
    let [linear, steep] = CURVE;
    let values: [f32; 64] = from_fn(|i| block[position(i)] / scale);
    // Newton's method finds where on the curve each value lies.
    let mut places = values.map(|value| (value / linear).clamp(-1.0, 1.0));
    for _ in 0..3 + bits / 6 {
        for (t, value) in places.iter_mut().zip(values) {
            *t -= (curve(*t) - value) / (linear + 5.0 * steep * fourth(*t));
        }
    }
    let half = (1 << bits) as f32;
    let mut choices = Choices { quarters: [[0; 64]; 4], squared_errors: [[0.0; 64]; 4] };
    for subset in 0..4 {
        let first = subset as f32 + 0.5 - half;
        for i in 0..64 {
            /// Adding this leaves a small number, rounded, in the low bits of the sum.
            const ROUNDER: f32 = (1 << 23) as f32;
            let quarter = ((places[i] * half - first) / 4.0).clamp(0.0, half / 2.0 - 1.0) + ROUNDER;
            let error = values[i] - curve((first + 4.0 * (quarter - ROUNDER)) * half.recip());
            choices.quarters[subset][i] = quarter.to_bits() as u16;
            choices.squared_errors[subset][i] = error * error;
        }
    }
    choices
}

/// Makes bit `i` of plane `p` from bit `p` of value `i`.
fn transpose(values: &[u16; 64], planes: &mut [[u8; 8]]) {
    for (planes, shift) in planes.chunks_mut(8).zip([0, 8]) {
        let bytes = values.map(|value| (value >> shift) as u8);
        for (p, plane) in planes.iter_mut().enumerate() {
            for (out, &eight) in plane.iter_mut().zip(bytes.as_chunks().0) {
                // The product gathers the lowest bit of each byte in the top byte.
                let lowest = u64::from_le_bytes(eight) >> p & 0x0101_0101_0101_0101;
                *out = (lowest.wrapping_mul(0x0102_0408_1020_4080) >> 56) as u8;
            }
        }
    }
}
