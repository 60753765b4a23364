//! Reranking: choosing the candidates that are worth scoring, and keeping the best.

use rustc_hash::FxHashSet;

use super::Part;
use super::score::{Share, Wanted};
use super::workers::{SHARES, Workers};
use crate::records::Row;

/// So many rows are worth waking the helpers for, and so many make a share.
const WAKING_ROWS: usize = 512;
const SHARE_ROWS: usize = 12;

/// How many rows' memory a thread keeps from one search to the next.
const KEPT_ROWS: usize = 2048;

/// A batch is chosen from a sample that has about this many of its rows.
const SAMPLED_ROWS: usize = 16;

/// A full code that is this many margins farther than its one-bit code said may be damaged.
const SUSPECT_MARGINS: f32 = 2.5;

/// A row that a scan reported.
#[derive(Clone, Copy, Debug)]
pub(super) struct Candidate {
    /// The distance that its one-bit code gives, and one that it is unlikely to be under.
    pub estimate: f32,
    pub bound: f32,
    pub part: u32,
    pub row: Row,
}

impl Candidate {
    fn wanted(&self) -> Wanted {
        let at_most = self.estimate + SUSPECT_MARGINS * (self.estimate - self.bound);
        Wanted { part: self.part, row: self.row, at_most }
    }
}

/// A row, and a distance. They sort by distance, and equals by part and row.
#[derive(Clone, Copy, Debug, PartialEq, PartialOrd)]
pub(super) struct Scored {
    pub distance: f32,
    pub part: u32,
    pub row: Row,
}

/// Reusing one avoids allocation.
#[derive(Debug, Default)]
pub(super) struct Reranker {
    shares: [Share; SHARES],
    point: Vec<f32>,
    /// The parts and rows that have been scored, or passed over for good.
    seen: FxHashSet<(u32, Row)>,
    /// The best `k` so far, nearest first.
    best: Vec<Scored>,
    k: usize,
    /// How many codes have been scored, and their bytes.
    pub scored: usize,
    pub bytes: usize,
    /// Scratch.
    queue: Vec<(f32, Wanted)>,
}

impl Reranker {
    pub fn start(&mut self, point: &[f32], k: usize) {
        self.shares.iter_mut().for_each(|share| share.has_query = false);
        point.clone_into(&mut self.point);
        self.seen.clear();
        self.seen.shrink_to(KEPT_ROWS);
        self.best.clear();
        (self.k, self.scored, self.bytes) = (k, 0, 0);
    }

    /// Keeps a row out of the hits.
    pub fn exclude(&mut self, part: u32, row: Row) {
        self.seen.insert((part, row));
    }

    pub fn best(&self) -> &[Scored] {
        &self.best
    }

    /// The distance to beat.
    pub fn limit(&self) -> f32 {
        self.best.get(self.k - 1).map_or(f32::INFINITY, |worst| worst.distance)
    }

    /// Scores each live candidate whose `distance`, an estimate or a bound, is under the limit.
    pub fn rerank(
        &mut self,
        parts: &[Part<'_>],
        candidates: &[Candidate],
        distance: impl Fn(&Candidate) -> f32,
        workers: &mut Workers,
    ) {
        let (mut queue, limit) = (std::mem::take(&mut self.queue), self.limit());
        queue.extend(candidates.iter().map(|one| (distance(one), one.wanted())));
        keep(&mut queue, |one| one.0 < limit);
        let (mut batch, mut count) = (Vec::new(), self.k + self.k / 2);
        // The best go first, since they lower the limit and so spare many of the rest.
        while !queue.is_empty() {
            let worst = nth_distance(&queue, count);
            let best = queue.iter().filter(|one| one.0 <= worst);
            batch.clear();
            batch.extend(best.map(|one| one.1));
            self.seen.reserve(batch.len());
            keep(&mut batch, |one| self.seen.insert((one.part, one.row)));
            self.score(parts, &batch, workers);
            let limit = self.limit();
            keep(&mut queue, |one| (one.0 > worst) & (one.0 < limit));
            count *= 4;
        }
        self.queue = queue;
    }

    /// Scores `rows`. None may have been scored before.
    pub fn score(&mut self, parts: &[Part<'_>], rows: &[Wanted], workers: &mut Workers) {
        if rows.len() >= WAKING_ROWS {
            workers.share();
        }
        let used = (rows.len() / SHARE_ROWS).clamp(1, workers.shares());
        let limit = self.limit();
        workers.run(&mut self.shares[..used], |number, share| {
            let rows = &rows[number * rows.len() / used..(number + 1) * rows.len() / used];
            share.score(parts, &self.point, rows, limit);
        });
        self.scored += self.shares[..used].iter().map(|share| share.count).sum::<usize>();
        self.bytes += self.shares[..used].iter().map(|share| share.bytes).sum::<usize>();
        for one in self.shares[..used].iter_mut().flat_map(|share| share.scored.drain(..)) {
            if self.best.get(self.k - 1).is_none_or(|worst| one < *worst) {
                self.best.insert(self.best.partition_point(|other| *other < one), one);
                self.best.truncate(self.k);
            }
        }
    }
}

/// A distance that about `count` of the `queue` are within, going by a sample.
fn nth_distance(queue: &[(f32, Wanted)], count: usize) -> f32 {
    if queue.len() <= count + count / 2 {
        return f32::INFINITY;
    }
    let stride = count.div_ceil(SAMPLED_ROWS);
    let mut sample = Vec::from_iter(queue.iter().step_by(stride).map(|one| one.0));
    *sample.select_nth_unstable_by(count / stride, f32::total_cmp).1
}

/// [`Vec::retain`] with no branch, which would often be mispredicted here.
pub(super) fn keep<T: Copy>(items: &mut Vec<T>, mut is_kept: impl FnMut(&T) -> bool) {
    let mut kept = 0;
    for at in 0..items.len() {
        let item = items[at];
        items[kept] = item;
        kept += usize::from(is_kept(&item));
    }
    items.truncate(kept);
}
