//! The trial of a group's own records: each fresh one is a query, and its best hits are checked for near-ties.
//!
//! [`density`](super::density) expects scores to be spread as evenly as the records are. They are not where
//! distances fall into steps, as they do if a huge value marks missing readings. Each query is judged alone,
//! so that such a kind of record shows however rare it is, and pays only for itself.

use std::iter::repeat_n;

use cellsync_kernels::{Isa, dense};

use super::density::{Neighbourhood, floor, least_tolerance};
use super::{Group, distance};
use crate::space::{Metric, ROUNDING, Space};

/// How many of a query's best hits are looked at.
const HITS: usize = 21;
/// The hits that recall is promised for.
const TOP: usize = 10;
/// A swap among the best hits seldom changes the top ten, but one with the tenth does. It counts so many times.
const INTRUDER_WEIGHT: usize = 2;
/// Fewer gaps between hits are judged as if they were so many, lest chance decide.
const LEAST_GAPS: usize = 7;
/// A query is hard if codes swap this share of its neighbouring hits, which loses a recall of about 0.025.
/// Ordinary records stay far below it.
const HARD: f32 = 0.2;
/// The errors of settled codes hide some ties, so this share is enough to have their originals read.
const DOUBTFUL: f32 = 0.12;
/// The share that a hard query is brought down to.
const MENDED: f32 = 0.07;
/// An ordinary code's error is about this share of the least tolerance, because of its spare bits.
const USUAL_ERROR: f32 = 0.25;
/// Hits that are so many deviations of their errors apart keep their order.
const SAFE_DEVIATIONS: f32 = 2.5;

/// The gap between the scores of two hits.
#[derive(Clone, Copy)]
struct Gap {
    /// How many hits come before those.
    rank: usize,
    size: f32,
    /// The deviation that errors of 1 in both codes give it.
    exposure: f32,
    /// The error that ordinary codes have, if their records lie as far apart as these.
    usual_error: f32,
    /// Whether it is wider than the errors of settled codes could have made an exact tie.
    is_sure: bool,
}

/// Lowers the tolerance of each hard query and of its fresh hits. It returns the positions of the settled
/// codes that may be too coarse for one, which only their originals can tell.
pub(super) fn mark(
    space: &Space,
    group: &Group,
    neighbourhoods: &mut [Neighbourhood],
) -> Vec<usize> {
    let square = |at| dense::dot(Isa::best(), group.point(at), group.point(at));
    let (squared_lengths, mut doubted) = (Vec::from_iter((0..group.len()).map(square)), Vec::new());
    let error = |at: usize| match neighbourhoods.get(at) {
        Some(fresh) => USUAL_ERROR * fresh.tolerance,
        None => group.members[at].error,
    };
    let errors = Vec::from_iter((0..group.len()).map(error));
    for at in 0..group.fresh {
        let squares = &neighbourhoods[at].squares;
        let query = Query { space, group, at, squares, squared_lengths: &squared_lengths };
        let mut hits = query.best_hits();
        let pairs = hits.windows(2).enumerate();
        let mut gaps = Vec::from_iter(pairs.filter_map(|(rank, it)| query.gap(rank, it[0], it[1])));
        for (rival, gap) in query.intruders(&hits, &errors) {
            hits.push(rival);
            gaps.splice(..0, repeat_n(gap, INTRUDER_WEIGHT));
        }
        let Some(feared) = error_allowed(&gaps, DOUBTFUL) else { continue };
        let members = hits.iter().map(|&hit| &group.members[hit]);
        doubted.extend(members.filter(|it| it.error > feared).map(|it| it.position));

        gaps.retain(|gap| gap.is_sure);
        let Some(allowed) = error_allowed(&gaps, HARD) else { continue };
        for member in hits.into_iter().chain([at]).filter(|&member| member < group.fresh) {
            neighbourhoods[member].is_hard = true;
            neighbourhoods[member].limit_error(allowed.max(floor(squared_lengths[member].sqrt())));
        }
    }
    doubted
}

/// The error that codes may have, if ordinary ones swap over a share of `most` of the best hits. It is
/// enough that they do so among the first few, as the rest may be of an easier kind.
fn error_allowed(gaps: &[Gap], most: f32) -> Option<f32> {
    let swapped = |limit: f32| {
        let chance = |gap: &Gap| {
            let deviations = gap.size / (gap.exposure * gap.usual_error.min(limit));
            // This is close to the tail of a Gaussian, and the same on every platform.
            let short = (1.0 - deviations / SAFE_DEVIATIONS).max(0.0);
            short * short / 2.0
        };
        let share = |sum: &mut f32, gap: &Gap| {
            *sum += chance(gap);
            Some(*sum / (gap.rank + 1).max(LEAST_GAPS) as f32)
        };
        gaps.iter().scan(0.0, share).fold(0.0, f32::max)
    };
    let usual = gaps.iter().map(|gap| gap.usual_error).fold(0.0, f32::max);
    let mut halved = (1..f32::MANTISSA_DIGITS).map(|bits| usual / (1 << bits) as f32);
    (swapped(usual) > most).then(|| halved.find(|&limit| swapped(limit) <= MENDED))?
}

/// One of a group's fresh points, as a query.
struct Query<'a> {
    space: &'a Space,
    group: &'a Group,
    at: usize,
    /// Each member's squared distance from it, and from the origin.
    squares: &'a [f32],
    squared_lengths: &'a [f32],
}

impl Query<'_> {
    /// Lower is better. Under every metric, it changes as a squared distance does.
    fn score(&self, hit: usize) -> f32 {
        let is_dot = self.space.metric() == Metric::Dot;
        self.squares[hit] - if is_dot { self.squared_lengths[hit] } else { 0.0 }
    }

    /// Their positions, the best first.
    fn best_hits(&self) -> Vec<usize> {
        let (mut best, mut limit) = (Vec::<(f32, usize)>::with_capacity(HITS + 1), f32::INFINITY);
        for hit in 0..self.group.len() {
            let score = self.score(hit);
            if score < limit && hit != self.at {
                best.insert(best.partition_point(|it| it.0 <= score), (score, hit));
                best.truncate(HITS);
                limit = best.get(HITS - 1).map_or(limit, |last| last.0);
            }
        }
        best.into_iter().map(|(_, hit)| hit).collect()
    }

    /// The members beyond the best `hits` whose `errors` may carry them past the tenth, each with its gap to that.
    /// A coarse code does so if its score lies among a crowd of fine ones.
    fn intruders(&self, hits: &[usize], errors: &[f32]) -> Vec<(usize, Gap)> {
        let (Some(&tenth), Some(&last)) = (hits.get(TOP - 1), hits.get(HITS - 1)) else {
            return Vec::new();
        };
        let (top, last) = (self.score(tenth), self.score(last));
        let reach = SAFE_DEVIATIONS * (8.0 / self.group.width as f32).sqrt();
        let is_in_reach = |&rival: &usize| {
            let score = self.score(rival);
            let behind = (score - top) / reach;
            score > last && behind * (behind / self.squares[rival]) < errors[rival] * errors[rival]
        };
        let with_gap = |rival: usize| {
            Some((rival, Gap { usual_error: errors[rival], ..self.gap(0, tenth, rival)? }))
        };
        let rivals = (0..self.group.len()).filter(|&rival| rival != self.at).filter(is_in_reach);
        rivals.take(HITS).filter_map(with_gap).collect()
    }

    /// There is none between hits that tie in float32, since either is right.
    fn gap(&self, rank: usize, better: usize, worse: usize) -> Option<Gap> {
        let (group, size) = (self.group, self.score(worse) - self.score(better));
        let [first, second] = [better, worse].map(|hit| &group.members[hit]);
        let (square, own) = (self.squares[worse], self.squared_lengths[self.at]);
        let (other, per_value) = (self.squared_lengths[worse], (group.width as f32).sqrt().recip());
        let summed = square + if self.space.metric() == Metric::Dot { other } else { 0.0 };
        let moved = square.sqrt() * own.max(other).sqrt() * per_value;
        let rounding = 8.0 * f32::EPSILON * summed + 2.0 * ROUNDING * moved;
        // A code has no error along its own point, so only the rest of the query meets it.
        let along = (square + other - own) / (2.0 * other.sqrt()).max(f32::MIN_POSITIVE);
        let exposure = 8f32.sqrt() * (square - along * along).max(0.0).sqrt() * per_value;
        let apart = distance(group.point(better), group.point(worse));
        let blur = 2.0 * SAFE_DEVIATIONS * exposure * first.error.max(second.error);
        (size > rounding && first.fingerprint != second.fingerprint).then_some(Gap {
            rank,
            size,
            exposure,
            usual_error: USUAL_ERROR * least_tolerance(apart) / group.fineness,
            is_sure: size > rounding + blur,
        })
    }
}
