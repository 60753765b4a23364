//! The rows that one search has met and that may be among its hits.

use std::collections::HashSet;
use std::hash::{BuildHasherDefault, Hasher};

use crate::records::Row;

/// Candidates are thinned out when there are this many, beyond those needed for `k`.
const CROWD: usize = 4096;

/// A row, and a distance that its one-bit code gave.
#[derive(Clone, Copy, Debug)]
pub(super) struct Candidate {
    pub distance: f32,
    /// How many of its part's codes had been scanned before its leaf.
    pub found_at: u32,
    pub part: u32,
    pub row: Row,
}

impl Candidate {
    #[inline]
    pub fn key(&self) -> u64 {
        u64::from(self.part) << 32 | u64::from(self.row)
    }
}

/// Sorts the `count` nearest to the front, the farthest of them last, and drops the rest.
pub(super) fn keep_nearest(candidates: &mut Vec<Candidate>, count: usize) {
    if candidates.len() >= count {
        candidates.select_nth_unstable_by(count - 1, |a, b| a.distance.total_cmp(&b.distance));
        candidates.truncate(count);
    }
}

/// Keys are row numbers, which nobody can choose, so one multiplication mixes them enough.
#[derive(Default)]
pub(super) struct Mixer(u64);

impl Hasher for Mixer {
    fn write(&mut self, bytes: &[u8]) {
        bytes.iter().for_each(|&byte| self.write_u64(byte.into()));
    }

    fn write_u64(&mut self, value: u64) {
        self.0 = (self.0 ^ value).wrapping_mul(0x9e37_79b9_7f4a_7c15).rotate_left(26);
    }

    fn finish(&self) -> u64 {
        self.0
    }
}

/// Reusing one avoids allocation.
#[derive(Debug, Default)]
pub(super) struct Pool {
    /// How many leaders there are to be.
    room: usize,
    /// The distinct, wanted rows with the best estimates.
    leaders: Vec<Candidate>,
    /// The estimate that a row must beat to lead. It is infinite until there are enough leaders.
    limit: f32,
    /// Every row whose bound was within the limit of its day, wanted or not, and maybe twice.
    candidates: Vec<Candidate>,
    seen: HashSet<u64, BuildHasherDefault<Mixer>>,
}

impl Pool {
    /// Starts a search for the top `k`.
    pub fn start(&mut self, k: usize) {
        // Estimates that won were lucky, so the true kth lies well behind the kth estimate.
        self.room = k.max(10) * 2;
        self.limit = f32::INFINITY;
        self.leaders.clear();
        self.candidates.clear();
        self.seen.clear();
        self.seen.shrink_to(64 * self.room);
    }

    #[inline]
    pub fn limit(&self) -> f32 {
        self.limit
    }

    /// Takes a row whose bound is within the limit. `wanted` is asked only if it would lead.
    #[inline]
    pub fn offer(&mut self, bound: Candidate, estimate: f32, wanted: impl FnOnce(Row) -> bool) {
        if estimate < self.limit {
            if !wanted(bound.row) {
                return;
            }
            if self.seen.insert(bound.key()) {
                self.leaders.push(Candidate { distance: estimate, ..bound });
            }
        }
        self.candidates.push(bound);
    }

    /// Tightens the limit after some offers.
    pub fn settle(&mut self) {
        let slack = if self.limit.is_finite() { 1 + self.room / 16 } else { 0 };
        if self.leaders.len() >= self.room + slack {
            keep_nearest(&mut self.leaders, self.room);
            self.limit = self.leaders[self.room - 1].distance;
        }
    }

    /// Bounds the candidates' memory, dropping first those that `wanted` refuses.
    pub fn thin(&mut self, wanted: impl Fn(&Candidate) -> bool) {
        let crowd = CROWD + 16 * self.room;
        if self.candidates.len() >= 2 * crowd {
            self.candidates
                .retain(|candidate| candidate.distance <= self.limit && wanted(candidate));
            keep_nearest(&mut self.candidates, crowd);
        }
    }

    /// The share of the leaders that `part` gave once it had scanned `since` codes.
    pub fn late(&self, part: u32, since: u32) -> f32 {
        let late = self.leaders.iter().filter(|led| led.part == part && led.found_at >= since);
        late.count() as f32 / self.leaders.len() as f32
    }

    /// The distinct candidates that are still within the limit and `wanted`, lowest bound first.
    pub fn finalists(&mut self, wanted: impl Fn(&Candidate) -> bool) -> &[Candidate] {
        let Pool { candidates, seen, limit, .. } = self;
        seen.clear();
        candidates.retain(|one| one.distance <= *limit && seen.insert(one.key()) && wanted(one));
        candidates.sort_unstable_by(|a, b| a.distance.total_cmp(&b.distance));
        candidates
    }
}
