//! Choosing the next batch of candidates to score, from the harvests of a scan's shares.
//!
//! A hard query has a hundred thousand. So a sample sets the batch's bounds, and each core then goes through its own.

use super::blocks::Harvest;
use super::rerank::{Candidate, WIDEST_MARGIN, keep};
use super::score::Wanted;
use super::workers::SHARES;

/// A batch is chosen from a sample that has about this many of its rows.
const SAMPLED_ROWS: usize = 16;

/// A margin is chosen from about this many candidates.
const SAMPLED_CANDIDATES: usize = 512;

/// The first `count` of some `rows`. No two have a cache line in common.
#[derive(Debug, Default)]
#[repr(align(128))]
pub(super) struct Taken {
    pub rows: Vec<Wanted>,
    pub count: usize,
}

impl Taken {
    /// Takes those of a `harvest`'s newer candidates that are due, and drops those that the `limit` rules out.
    pub fn fill(&mut self, harvest: &mut Harvest, is_due: impl Fn(&Candidate) -> bool, limit: f32) {
        let (left, mut taken, mut kept) = (&mut harvest.candidates[harvest.old..], 0, 0);
        if self.rows.len() < left.len() {
            self.rows.resize(left.len(), left[0].wanted());
        }
        // A branch would often be mispredicted here.
        for at in 0..left.len() {
            let (one, is_taken) = (left[at], is_due(&left[at]));
            (self.rows[taken], left[kept]) = (one.wanted(), one);
            taken += usize::from(is_taken);
            kept += usize::from(!is_taken & (one.bound(WIDEST_MARGIN) < limit));
        }
        harvest.candidates.truncate(harvest.old + kept);
        self.count = taken;
    }
}

pub(super) type Harvests<'a> = [&'a mut Harvest; SHARES];

/// How many candidates reranking is not to pass over.
pub(super) fn count_newer(harvests: &Harvests<'_>) -> usize {
    harvests.iter().map(|harvest| harvest.candidates.len() - harvest.old).sum()
}

/// Some of those, each of which stands for `stride`.
pub(super) struct Sample {
    pub candidates: Vec<Candidate>,
    pub stride: usize,
}

impl Sample {
    /// It is large enough to choose a margin, and a batch of so many `rows`. Copying it first lets the loads
    /// from other cores' caches overlap.
    pub fn of(harvests: &Harvests<'_>, rows: usize) -> Sample {
        let count = count_newer(harvests);
        let stride = rows.div_ceil(SAMPLED_ROWS).min(count / SAMPLED_CANDIDATES + 1);
        let (mut candidates, mut first) = (Vec::with_capacity(count / stride + 1), 0);
        for newer in harvests.iter().map(|harvest| &harvest.candidates[harvest.old..]) {
            while let Some(&one) = newer.get(first) {
                candidates.push(one);
                first += stride;
            }
            first -= newer.len();
        }
        Sample { candidates, stride }
    }

    /// An estimate that about `count` of the candidates that are due are within.
    pub fn nth_estimate(mut self, is_due: impl Fn(&Candidate) -> bool, count: usize) -> f32 {
        keep(&mut self.candidates, is_due);
        if self.candidates.len() * self.stride <= count + count / 2 {
            return f32::INFINITY;
        }
        let order = |a: &Candidate, b: &Candidate| a.estimate.total_cmp(&b.estimate);
        self.candidates.select_nth_unstable_by(count / self.stride, order).1.estimate
    }
}
