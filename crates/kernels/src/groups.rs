//! Ranking many groups of points that a query has yet to look into, and weighing what they may hold.
//!
//! A group is known by two numbers: the *mean* of its members' distances from the query, and their
//! *variance* around their centroid. A lane that holds no group has an infinite mean. Every slice
//! has a multiple of 16 values, none of them NaN, and results have the same bits on every [`Isa`].

use crate::Isa;
use crate::dense::append_at_most;
use crate::simd::{LANES, Simd, dispatch};

/// How much of a group's width counts in its favour.
#[derive(Clone, Copy, Debug)]
pub enum Optimism {
    /// This many times its variance.
    Variance(f32),
    /// This many times the root of its variance.
    Deviation(f32),
}

impl Optimism {
    /// A group's mean, less what its width counts for. Lower is better.
    #[inline(always)]
    pub fn rank(self, mean: f32, variance: f32) -> f32 {
        match self {
            Optimism::Variance(share) => mean - share * variance,
            Optimism::Deviation(share) => mean - share * variance.sqrt(),
        }
    }
}

/// Replaces `ranks` with each group's [`Optimism::rank`].
pub fn rank(isa: Isa, means: &[f32], variances: &[f32], optimism: Optimism, ranks: &mut Vec<f32>) {
    assert_eq!(means.len(), variances.len());
    ranks.resize(means.len(), 0.0);
    let by = optimism;
    dispatch!(isa, write_ranks(means: &[f32], variances: &[f32], by: Optimism, ranks: &mut [f32]))
}

/// Appends the lanes of the groups whose ranks are at most `worst`.
pub fn within(
    isa: Isa,
    means: &[f32],
    variances: &[f32],
    by: Optimism,
    worst: f32,
    lanes: &mut Vec<u32>,
) {
    #[inline(always)]
    fn kernel<S: Simd>(
        s: S,
        means: &[f32],
        variances: &[f32],
        by: Optimism,
        worst: f32,
        lanes: &mut Vec<u32>,
    ) {
        const RUN: usize = 512;
        let mut ranks = [0.0; RUN];
        for (at, (means, variances)) in means.chunks(RUN).zip(variances.chunks(RUN)).enumerate() {
            let earlier = lanes.len();
            write_ranks(s, means, variances, by, &mut ranks);
            append_at_most(s, &ranks[..means.len()], worst, lanes);
            for lane in &mut lanes[earlier..] {
                *lane += (at * RUN) as u32;
            }
        }
    }
    assert!(means.len() == variances.len() && means.len().is_multiple_of(LANES));
    dispatch!(isa, kernel(means: &[f32], variances: &[f32], by: Optimism, worst: f32, lanes: &mut Vec<u32>))
}

#[inline(always)]
fn write_ranks<S: Simd>(_: S, means: &[f32], variances: &[f32], by: Optimism, ranks: &mut [f32]) {
    for ((rank, &mean), &variance) in ranks.iter_mut().zip(means).zip(variances) {
        *rank = by.rank(mean, variance);
    }
}

/// How near a member must come, and how its direction from the centroid moves its distance.
///
/// A member is within `limit` if its residual has a cosine of `κ` or more with the query's, where
/// `κ² = (mean - limit)² / (4 * variance * r²)`. The squared length of the query's residual, `r²`, is
/// taken to be `mean - variance / 2`, kept within `residual`.
#[derive(Clone, Copy, Debug)]
pub struct Reach {
    /// The distance to beat.
    pub limit: f32,
    /// The least and the greatest `r²`.
    pub residual: [f32; 2],
}

/// For each number `d` in `dimensions`, about the sum over the groups of `exp(-d κ² / 2)`. That is how
/// the share of members within [`Reach`] falls if their residuals spread over `d` dimensions.
pub fn weigh(
    isa: Isa,
    means: &[f32],
    variances: &[f32],
    reach: Reach,
    dimensions: [f32; 2],
) -> [f32; 2] {
    assert!(means.len() == variances.len() && means.len().is_multiple_of(LANES));
    dispatch!(isa, sum(means: &[f32], variances: &[f32], reach: Reach, dimensions: [f32; 2]) -> [f32; 2])
}

/// `exp(-x)` is taken as `(1 - x / 2^n)^(2^n)`, by this many squarings.
const SQUARINGS: u32 = 7;
/// The greatest `x / 2^n`. More would give subnormal numbers, which some processors are slow at.
const STEEPEST: f32 = 0.45;

#[inline(always)]
fn sum<S: Simd>(s: S, means: &[f32], variances: &[f32], reach: Reach, dims: [f32; 2]) -> [f32; 2] {
    let Reach { limit, residual: [least, most] } = reach;
    let mut sums = [s.splat(0.0); 2];
    for (means, variances) in
        means.as_chunks::<LANES>().0.iter().zip(variances.as_chunks::<LANES>().0)
    {
        let mut squared_cosines = [0.0; LANES];
        for lane in 0..LANES {
            let (mean, variance) = (means[lane], variances[lane]);
            let gap = greater(mean - limit, 0.0);
            let residual = lesser(greater(mean - 0.5 * variance, least), most);
            let scale = greater(4.0 * variance * residual, f32::MIN_POSITIVE);
            // An empty lane gives infinity or NaN, and either becomes a cosine that none can have.
            squared_cosines[lane] = lesser(gap * (gap / scale), f32::MAX);
            if mean == f32::INFINITY {
                squared_cosines[lane] = f32::MAX;
            }
        }
        for which in 0..2 {
            let slope = s.splat(dims[which] / (2 << SQUARINGS) as f32);
            let fall = s.min(s.mul(s.load(&squared_cosines), slope), s.splat(STEEPEST));
            let mut power = s.sub(s.splat(1.0), fall);
            for _ in 0..SQUARINGS {
                power = s.mul(power, power);
            }
            sums[which] = s.add(sums[which], power);
        }
    }
    [s.sum(sums[0]), s.sum(sums[1])]
}

/// Unlike `f32::min`, this is one instruction. It gives `b` if `a` is NaN.
#[inline(always)]
pub fn lesser(a: f32, b: f32) -> f32 {
    if a < b { a } else { b }
}

/// The same for `f32::max`.
#[inline(always)]
pub fn greater(a: f32, b: f32) -> f32 {
    if a > b { a } else { b }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn the_groups_within_a_rank_are_found_on_every_processor(
            groups in prop::collection::vec((0.0_f32..3.0, 0.0_f32..1.0), 1200),
            worst in 0.0_f32..2.0,
        ) {
            let (means, variances): (Vec<f32>, Vec<f32>) = groups.iter().copied().unzip();
            for by in [Optimism::Variance(0.3), Optimism::Deviation(0.3)] {
                let ranked = (0..).zip(&groups).filter(|(_, it)| by.rank(it.0, it.1) <= worst);
                let expected = Vec::from_iter(ranked.map(|(lane, _)| lane));
                for &isa in Isa::supported() {
                    let mut lanes = Vec::new();
                    within(isa, &means, &variances, by, worst, &mut lanes);
                    prop_assert_eq!(&lanes, &expected);
                }
            }
        }

        #[test]
        fn weights_are_near_their_formula_and_the_same_everywhere(
            groups in prop::collection::vec((0.0_f32..3.0, 0.01_f32..1.0), 1..60),
            limit in 0.0_f32..2.0,
        ) {
            let reach = Reach { limit, residual: [0.1, 1.0] };
            let weight = |&(mean, variance): &(f32, f32)| {
                let residual = (mean - variance / 2.0).clamp(0.1, 1.0);
                (-15.0 * (mean - limit).max(0.0).powi(2) / (4.0 * variance * residual)).exp()
            };
            let expected: f32 = groups.iter().map(weight).sum();
            let (mut means, mut variances): (Vec<f32>, Vec<f32>) = groups.into_iter().unzip();
            means.resize(64, f32::INFINITY);
            variances.resize(64, 0.0);
            let weigh = |&isa: &Isa| weigh(isa, &means, &variances, reach, [30.0, 384.0]);
            let all = Vec::from_iter(Isa::supported().iter().map(weigh));
            prop_assert!(all.iter().all(|&weights| weights == all[0]));
            prop_assert!((all[0][0] - expected).abs() < 0.02 * expected + 0.05);
            prop_assert!(all[0][1] <= all[0][0]);
        }
    }

    #[test]
    fn with_no_limit_every_group_counts_and_no_empty_lane_does() {
        let mut means = [f32::INFINITY; LANES];
        means[..3].fill(1.0);
        let reach = Reach { limit: f32::INFINITY, residual: [0.0, f32::INFINITY] };
        for &isa in Isa::supported() {
            assert_eq!(weigh(isa, &means, &[0.0; LANES], reach, [30.0, 384.0]), [3.0; 2]);
        }
    }
}
