//! The rows that one search has met and that may be among its hits.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::hash::{BuildHasherDefault, Hasher};

use super::rescore::Best;
use crate::records::Row;

/// Candidates are thinned out when there are twice this many, beyond those needed for `k`.
const CROWD: usize = 32_768;

/// How many standard errors behind the kth leader another is of no more interest.
const CLEARLY: f32 = 1.5;

/// A score and a position in some list, packed so that they sort quickly, by score.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Scored(i64);

impl Scored {
    #[inline]
    pub fn new(score: f32, index: usize) -> Scored {
        Scored(i64::from(flip(score.to_bits().cast_signed())) << 32 | i64::from(index as u32))
    }

    /// Puts the lowest `count` first, in order, and returns how many that is.
    pub fn sort_first(all: &mut [Scored], count: usize) -> usize {
        let count = count.min(all.len());
        if count < all.len() {
            all.select_nth_unstable(count);
        }
        all[..count].sort_unstable();
        count
    }

    #[inline]
    pub fn score(self) -> f32 {
        f32::from_bits(flip((self.0 >> 32) as i32).cast_unsigned())
    }

    #[inline]
    pub fn index(self) -> usize {
        self.0 as u32 as usize
    }
}

/// Makes a float's bits order as integers do, and undoes that.
#[inline]
fn flip(bits: i32) -> i32 {
    bits ^ (bits >> 31 & i32::MAX)
}

/// A row that a scan reported.
#[derive(Clone, Copy, Debug)]
pub(super) struct Candidate {
    /// The distance that it is unlikely to be under.
    pub bound: f32,
    /// The distance that its one-bit code gives, and the standard error of that.
    pub estimate: f32,
    pub error: f32,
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
    /// The search's `k`, or ten. There are up to twice as many leaders, which steadies `late`.
    k: usize,
    /// How many leaders call for a tighter limit.
    settle_at: usize,
    /// The greatest [`Candidate::error`] of any row that has led.
    error: f32,
    /// The best estimates of distinct, wanted rows, each with one more than its
    /// [`Candidate::found_at`], or with 0 if it is of an earlier part.
    leaders: Vec<Scored>,
    /// The estimate that a row must beat to lead. It is infinite until there are enough leaders.
    limit: f32,
    /// Whether the leaders have been scored.
    is_exact: bool,
    /// Every row whose bound was within the limit of its day, wanted or not, and maybe twice.
    candidates: Vec<Candidate>,
    /// Positions in `candidates`, by estimate or by bound.
    queue: Vec<Scored>,
    /// The rows that have led, and later the finalists with their positions.
    seen: HashMap<u64, usize, BuildHasherDefault<Mixer>>,
    finalists: Vec<Candidate>,
}

impl Pool {
    /// Starts a search for the top `k`.
    pub fn start(&mut self, k: usize) {
        self.k = k.max(10);
        (self.settle_at, self.error) = (2 * self.k, 0.0);
        (self.limit, self.is_exact) = (f32::INFINITY, false);
        self.leaders.clear();
        self.candidates.clear();
        self.queue.clear();
        self.seen.clear();
        self.seen.shrink_to(128 * self.k);
    }

    /// Forgets every candidate, and makes rows that have been scored the leaders of a walk through
    /// `part`. The last of them sets the limit, which no estimate will lower.
    pub fn lead_with(&mut self, best: &[Best], part: u32) {
        let leader = |&Best { distance, candidate, .. }| {
            Scored::new(
                distance,
                if candidate.part == part { candidate.found_at as usize + 1 } else { 0 },
            )
        };
        self.leaders.clear();
        self.leaders.extend(best.iter().map(leader));
        self.limit = best.last().map_or(f32::INFINITY, |last| last.distance);
        self.is_exact = true;
        self.candidates.clear();
        self.queue.clear();
    }

    /// Starts on another part.
    pub fn next_part(&mut self) {
        self.leaders.iter_mut().for_each(|leader| *leader = Scored::new(leader.score(), 0));
    }

    #[inline]
    pub fn limit(&self) -> f32 {
        self.limit
    }

    /// The greatest standard error of any row that has led.
    pub fn error(&self) -> f32 {
        self.error
    }

    /// Takes a row whose bound is within the limit.
    #[inline]
    pub fn offer(&mut self, candidate: Candidate, estimate: f32) {
        if estimate < self.limit && !self.is_exact {
            self.queue.push(Scored::new(estimate, self.candidates.len()));
        }
        self.candidates.push(candidate);
    }

    /// Lets the `wanted` rows of the latest offers compete to lead, which tightens the limit.
    pub fn settle(&mut self, wanted: impl Fn(&Candidate) -> bool) {
        while !self.queue.is_empty() {
            // Of many, the best go first: most of the rest then needn't be looked up.
            let rest = self.queue.len().saturating_sub(3 * self.k);
            if rest > 0 {
                self.queue.select_nth_unstable_by(rest, |a, b| b.cmp(a));
            }
            for offered in self.queue.drain(rest..) {
                let candidate = &self.candidates[offered.index()];
                if wanted(candidate) && self.seen.insert(candidate.key(), 0).is_none() {
                    self.error = self.error.max(candidate.error);
                    self.leaders
                        .push(Scored::new(offered.score(), candidate.found_at as usize + 1));
                }
            }
            if self.leaders.len() >= self.settle_at {
                self.tighten();
            }
        }
        let crowd = CROWD + 32 * self.k;
        if self.candidates.len() >= 2 * crowd {
            self.candidates.retain(|candidate| candidate.bound <= self.limit && wanted(candidate));
            self.candidates.sort_by(|a, b| a.bound.total_cmp(&b.bound));
            self.candidates.truncate(crowd);
        }
    }

    /// Drops the leaders that there is no room for, or that are clearly behind the kth.
    fn tighten(&mut self) {
        self.leaders.sort_unstable();
        self.leaders.truncate(2 * self.k);
        let clear = self.leaders[self.k - 1].score() + CLEARLY * self.error;
        self.limit = self.limit.min(clear);
        if let Some(last) = self.leaders.get(2 * self.k - 1) {
            self.limit = self.limit.min(last.score());
        }
        let kept = self.leaders.partition_point(|leader| leader.score() <= self.limit);
        self.leaders.truncate(kept.max(self.k));
        self.settle_at = self.leaders.len() + 1 + self.k / 4;
        self.queue.retain(|offered| offered.score() < self.limit);
    }

    /// The shares of the leaders that this part gave: at all, and after scanning `since` codes.
    pub fn shares(&self, since: u32) -> [f32; 2] {
        [0, since].map(|since| {
            let given = self.leaders.iter().filter(|leader| leader.index() > since as usize);
            given.count() as f32 / self.leaders.len() as f32
        })
    }

    /// Ends the offers. The finalists are those whose bounds, at the final `doubt`, are within the
    /// limit.
    pub fn close(&mut self, doubt: f32) {
        let Pool { candidates, queue, limit, .. } = self;
        // Whether one is kept is a toss-up, so it is counted, not branched on.
        queue.resize(candidates.len(), Scored(0));
        let mut kept = 0;
        for (at, candidate) in candidates.iter_mut().enumerate() {
            candidate.bound = candidate.estimate - doubt * candidate.error;
            queue[kept] = Scored::new(candidate.bound, at);
            kept += usize::from(candidate.bound <= *limit);
        }
        queue.truncate(kept);
        self.seen.clear();
    }

    /// The distinct, `wanted` ones of the next `count` finalists, lowest bound first.
    pub fn next_finalists(
        &mut self,
        count: usize,
        wanted: impl Fn(&Candidate) -> bool,
    ) -> Option<&[Candidate]> {
        let Pool { candidates, queue, seen, finalists, .. } = self;
        if queue.is_empty() {
            return None;
        }
        let count = Scored::sort_first(queue, count);
        finalists.clear();
        for candidate in queue.drain(..count).map(|scored| &candidates[scored.index()]) {
            match seen.entry(candidate.key()) {
                Entry::Vacant(slot) if wanted(candidate) => {
                    slot.insert(finalists.len());
                    finalists.push(*candidate);
                }
                Entry::Vacant(_) => {}
                // Calibration needs to know when a row was first met.
                Entry::Occupied(slot) => {
                    if let Some(same) =
                        finalists.get_mut(*slot.get()).filter(|one| one.key() == candidate.key())
                    {
                        same.found_at = same.found_at.min(candidate.found_at);
                    }
                }
            }
        }
        Some(finalists)
    }
}
