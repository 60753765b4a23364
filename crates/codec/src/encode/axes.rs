//! Telling when some of the user's dimensions make up most of the distances in a group.
//!
//! A code's error is spread evenly over the dimensions. A query that is zero in the huge ones ranks by
//! the rest, which that error would drown.

use super::Group;
use crate::probes::median;
use crate::space::{ROUNDING, Space};

/// How many differences between members are looked at, at most and at least.
const MOST_PAIRS: usize = 128;
const LEAST_PAIRS: usize = 8;
/// A dimension counts if its squares are this many times what codes and rounding alone would give it.
const OVER_NOISE: f32 = 9.0;
/// Some dimensions are huge if the mean square of all is this many times that of the small ones.
const DOMINANCE: f32 = 2.5;
/// So few dimensions count as the small ones. Fewer do only under this dominance, since a real model may
/// have one or two weak ones, which would cost all its codes a bit.
const FEW: usize = 3;
const DOMINANCE_OVER_FEWER: f32 = 16.0;
/// A value stands out if its square is this many times the mean of the point's others, as no Gaussian one is.
const OUTSTANDING: f32 = 36.0;
/// No more do in one point, nor more than one in eight.
pub(super) const MOST_OUTSTANDING: usize = 4;
/// A dimension is discrete if a third of so many members share a value in it.
const SAMPLED_FOR_TIES: usize = 36;

/// The dimensions in which many of a group's members have the very same value, as a category's do.
pub(super) fn discrete_dimensions(space: &Space, group: &Group) -> Vec<usize> {
    let (count, tied) = (SAMPLED_FOR_TIES, SAMPLED_FOR_TIES / 3);
    if group.len() < count {
        return Vec::new();
    }
    let sample = (0..count).map(|nth| nth * group.len() / count);
    let error = |at: usize| group.members[at].error + ROUNDING * group.length(at);
    let noise = median(sample.clone().map(error)) * (OVER_NOISE / group.width as f32).sqrt();
    let vector = |at| space.unproject(&mut group.point(at).to_vec()).to_vec();
    let vectors = Vec::from_iter(sample.map(vector));
    let is_discrete = |&at: &usize| {
        let mut values: [f32; SAMPLED_FOR_TIES] = std::array::from_fn(|nth| vectors[nth][at]);
        values.sort_unstable_by(f32::total_cmp);
        values.windows(tied).any(|run| run[tied - 1] - run[0] <= 2.0 * noise)
    };
    (0..space.dim()).filter(is_discrete).collect()
}

/// The directions of the few dimensions that stand out in a `point`, and of the `discrete` ones that it
/// uses if those are few too. A category that is joined to a vector is such a one, and a query that gives
/// it great weight multiplies the code's error there.
pub(super) fn outstanding_axes(space: &Space, point: &[f32], discrete: &[usize]) -> Vec<Vec<f32>> {
    let (mut vector, most) = (point.to_vec(), (space.dim() / 8).clamp(1, MOST_OUTSTANDING));
    let mut squares = Vec::from_iter(space.unproject(&mut vector).iter().map(|it| it * it));
    let rounding = ROUNDING * ROUNDING * squares.iter().sum::<f32>();
    let used = Vec::from_iter(discrete.iter().copied().filter(|&at| squares[at] > rounding));
    let take_largest = |_| {
        let bits = squares.iter().map(|square| square.to_bits()).max()?;
        let at = squares.iter().position(|square| square.to_bits() == bits)?;
        Some((std::mem::take(&mut squares[at]), at))
    };
    let largest = Vec::from_iter((0..most).filter_map(take_largest));
    let usual = squares.iter().sum::<f32>() / (space.dim() - most) as f32;
    let axis = |at: usize| {
        let (mut unit, mut axis) = (vec![0.0; space.dim()], vec![0.0; space.width()]);
        unit[at] = 1.0;
        space.project(&unit, &mut axis).ok().map(|()| axis)
    };
    let outstanding = largest.iter().filter(|&&(square, _)| square > OUTSTANDING * usual);
    let mut kept = Vec::from_iter(outstanding.map(|&(_, at)| at));
    let faint = Vec::from_iter(used.into_iter().filter(|at| !kept.contains(at)));
    if kept.len() + faint.len() <= most {
        kept.extend(faint);
    }
    kept.into_iter().filter_map(axis).collect()
}

/// If some dimensions are huge, about how far apart the members would be were they like the rest.
pub(super) fn distance_without_huge(space: &Space, group: &Group) -> Option<f32> {
    let pairs = MOST_PAIRS.min(group.len() / 2);
    if pairs < LEAST_PAIRS {
        return None;
    }
    // Fresh points are exact, and so show smaller dimensions than codes do.
    let count = if group.fresh >= 2 * pairs { group.fresh } else { group.len() };
    let (mut squares, mut difference) = (vec![0.0; space.dim()], vec![0.0; group.width]);
    // For each dimension, the pairs in which it differs by more than their noise.
    let mut differing = vec![0; space.dim()];
    let mut noise = 0.0;
    for pair in 0..pairs {
        let [a, b] = [pair, pair + pairs].map(|at| at * count / (2 * pairs));
        for ((value, a), b) in difference.iter_mut().zip(group.point(a)).zip(group.point(b)) {
            *value = a - b;
        }
        let errors = [a, b].map(|at| group.members[at].error + ROUNDING * group.length(at));
        let own_noise = (errors[0] * errors[0] + errors[1] * errors[1]) / group.width as f32;
        noise += own_noise / pairs as f32;
        let sums = squares.iter_mut().zip(&mut differing);
        for ((square, differing), value) in sums.zip(space.unproject(&mut difference)) {
            *square += value * value / pairs as f32;
            *differing += usize::from(value * value > OVER_NOISE * own_noise);
        }
    }
    // A dimension that never varies ranks nothing.
    let mut varying = Vec::from_iter(squares.into_iter().zip(differing));
    varying.retain(|&(square, _)| square > OVER_NOISE * noise);
    varying.sort_by(|a, b| a.0.total_cmp(&b.0));
    let mean = varying.iter().map(|&(square, _)| square).sum::<f32>() / varying.len() as f32;
    // One that is mostly zero seems small only because it is rare.
    let dense = varying.iter().filter(|&&(_, differing)| 3 * differing > pairs);
    let (smallest, luck) = (|rank| dense.clone().nth(rank), least_by_chance(pairs));
    let candidates = [
        (varying.get(varying.len() / 4), DOMINANCE),
        (smallest(FEW - 1), DOMINANCE / luck),
        (smallest(0), DOMINANCE_OVER_FEWER / luck),
    ];
    let dominated = candidates
        .into_iter()
        .filter_map(|(small, dominance)| Some(small?.0).filter(|square| mean > dominance * square));
    let small = dominated.reduce(f32::min)?;
    Some((group.width as f32 * small).sqrt())
}

/// The share of its expected value that a mean of so many squares is all but sure to reach: four
/// deviations down the chi-squared distribution, by Wilson and Hilferty's approximation.
fn least_by_chance(squares: usize) -> f32 {
    let variance = 2.0 / (9.0 * squares as f32);
    let root = 1.0 - variance - 4.0 * variance.sqrt();
    root * root * root
}
