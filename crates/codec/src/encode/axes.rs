//! Telling when a few of the user's dimensions make up most of the distances in a group.
//!
//! A code's error is spread evenly over the dimensions. A query that is zero in the huge ones ranks by
//! the rest, which that error would drown.

use super::Group;
use crate::Space;

/// How many differences between members are looked at, at most and at least.
const MOST_PAIRS: usize = 32;
const LEAST_PAIRS: usize = 8;
/// A dimension counts if its squares are this many times what codes and rounding alone would give it.
const OVER_NOISE: f32 = 9.0;
/// Rounding leaves a point this share of its length from where it should be, at most.
const ROUNDING: f32 = 1e-6;
/// Some dimensions are huge if the mean square of all is this many times the lower quartile's.
const DOMINANCE: f32 = 2.5;

/// If some dimensions are huge, about how far apart the members would be were they like the rest.
pub(super) fn distance_without_huge(space: &Space, group: &Group) -> Option<f32> {
    let pairs = MOST_PAIRS.min(group.len() / 2);
    if pairs < LEAST_PAIRS {
        return None;
    }
    // Fresh points are exact, and so show smaller dimensions than codes do.
    let count = if group.fresh >= 2 * pairs { group.fresh } else { group.len() };
    let (mut squares, mut difference) = (vec![0.0; space.dim()], vec![0.0; group.width]);
    let mut noise = 0.0;
    for pair in 0..pairs {
        let [a, b] = [pair, pair + pairs].map(|at| at * count / (2 * pairs));
        for ((value, a), b) in difference.iter_mut().zip(group.point(a)).zip(group.point(b)) {
            *value = a - b;
        }
        for (square, value) in squares.iter_mut().zip(space.unproject(&mut difference)) {
            *square += value * value / pairs as f32;
        }
        for error in [a, b].map(|at| group.members[at].error + ROUNDING * group.length(at)) {
            noise += error * error / (pairs * group.width) as f32;
        }
    }
    // A dimension that never varies ranks nothing.
    squares.retain(|&square| square > OVER_NOISE * noise);
    let (count, sum) = (squares.len(), squares.iter().sum::<f32>());
    let small = *(count > 0).then(|| squares.select_nth_unstable_by(count / 4, f32::total_cmp))?.1;
    (sum > DOMINANCE * count as f32 * small).then(|| (group.width as f32 * small).sqrt())
}
