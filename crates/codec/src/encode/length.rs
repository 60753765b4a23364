//! Giving a code the length of its original, and its original's distance from the anchor.
//!
//! A short query under l2, such as a mean of many records, ranks points mostly by their lengths. A mean
//! of one cluster lies near the anchor, and under l2 or cosine ranks by the distances from there. So errors
//! along those two lines count for far more than any other. A few values move to their next levels to
//! remove them, which takes no bytes and needs nothing of a reader. The same moves keep the values of
//! [outstanding dimensions](super::axes::outstanding_axes).

use std::array::from_fn;

use cellsync_kernels::trellis::position;
use cellsync_kernels::{Isa, dense};

use super::viterbi::Level;

/// A squared error along the point counts this many times as much as one in each of the other directions.
const ALONG_WEIGHT: f32 = 5.0;
const MOST_MOVES_PER_ARM: usize = 4;

/// Putting one value a level of its subset up or down. Lengths are in units of the scale.
struct Move<const ARMS: usize> {
    at: usize,
    quarter: u16,
    /// What it adds to the squared error, and to the code along each arm.
    cost: f32,
    along: [f32; ARMS],
}

/// A line along which a code is to have no error.
#[derive(Clone, Copy)]
pub(super) enum Arm<'a> {
    /// From a centre to the point, whose distance from there is kept.
    Radius(&'a [f32]),
    Axis(&'a [f32]),
}

/// Moves some of the `levels` of a point's `residual`.
pub(super) fn keep_along<const ARMS: usize>(
    arms: [Arm<'_>; ARMS],
    levels: &mut [Level],
    residual: &[f32],
    bits: usize,
    scale: f32,
) {
    let lines = arms.map(|(Arm::Radius(line) | Arm::Axis(line))| line);
    let lengths = lines.map(|line| dense::dot(Isa::best(), line, line).sqrt());
    let (mut shortfall, mut squares, mut moves) =
        ([0.0; ARMS], 0.0, Vec::with_capacity(levels.len()));
    for (at, &level) in levels.iter().enumerate() {
        let place = at / 64 * 64 + position(at % 64);
        let direction: [f32; ARMS] = from_fn(|arm| lines[arm][place] / lengths[arm]);
        let value = level.value(bits);
        let error = residual[place] / scale - value;
        shortfall = from_fn(|arm| shortfall[arm] + direction[arm] * error);
        squares += error * error;
        // Only the level on the other side of the true value is near enough.
        let next = level.quarter.checked_add_signed(if error > 0.0 { 1 } else { -1 });
        if let Some(quarter) = next.filter(|&quarter| quarter < 1 << (bits - 1)) {
            let mut moved = level;
            moved.quarter = quarter;
            let step = moved.value(bits) - value;
            moves.push(Move {
                at,
                quarter,
                cost: step * (step - 2.0 * error),
                along: direction.map(|share| share * step),
            });
        }
    }
    // Errors at right angles to the point lengthen the code too.
    shortfall = from_fn(|arm| match arms[arm] {
        Arm::Radius(_) => shortfall[arm] - squares * scale / (2.0 * lengths[arm]),
        Arm::Axis(_) => shortfall[arm],
    });
    let weight = ALONG_WEIGHT * levels.len() as f32;
    for _ in 0..MOST_MOVES_PER_ARM * ARMS {
        let (mut most, mut best) = (0.0, None);
        for (number, Move { cost, along, .. }) in moves.iter().enumerate() {
            let mended = |arm: usize| along[arm] * (2.0 * shortfall[arm] - along[arm]);
            let gain = weight * (0..ARMS).map(mended).sum::<f32>() - cost;
            if gain > most {
                (most, best) = (gain, Some(number));
            }
        }
        let Some(Move { at, quarter, along, .. }) = best.map(|best| moves.swap_remove(best)) else {
            return;
        };
        levels[at].quarter = quarter;
        shortfall = from_fn(|arm| shortfall[arm] - along[arm]);
    }
}
