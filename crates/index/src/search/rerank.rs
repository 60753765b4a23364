//! Reranking: choosing the candidates that are worth scoring, and keeping the best.

use std::f32::consts::FRAC_1_SQRT_2;

use rustc_hash::FxHashSet;

use super::Part;
use super::matches::MatchTask;
use super::score::{Finalist, Scoring, Share, Wanted};
use super::workers::{SHARES, Workers};
use crate::filter::Selection;
use crate::records::{Records, Row};

/// So many rows are worth waking the helpers for, and so many make a share.
const WAKING_ROWS: usize = 512;
const SHARE_ROWS: usize = 8;

/// How many rows' memory a thread keeps from one search to the next.
const KEPT_ROWS: usize = 2048;

/// A batch is chosen from a sample that has about this many of its rows.
const SAMPLED_ROWS: usize = 16;

/// A full code that is this many standard errors farther than its one-bit code said may be damaged.
const SUSPECT_ERRORS: f32 = 6.0;

/// No candidate is scored whose estimate is more standard errors past the limit. That loses about one
/// true neighbour in 1,000.
pub(super) const WIDEST_MARGIN: f32 = 2.4;

/// The margin is chosen in steps of this many standard errors.
const MARGIN_STEP: f32 = 0.1;
const MARGIN_STEPS: usize = 24;

/// A search risks one hit rather than score this many more candidates.
const ROWS_PER_HIT: f32 = 2500.0;

/// About how many of the hits stand for them all in [`Reranker::risk`].
const SAMPLED_HITS: usize = 16;

/// A margin is chosen from about this many candidates.
const SAMPLED_CANDIDATES: usize = 512;

/// Any more are not scored early to find the finalists, as a lower limit will probably spare most of them.
const EARLY_CANDIDATES: usize = 1024;

/// A row that a scan reported.
#[derive(Clone, Copy, Debug)]
pub(super) struct Candidate {
    /// The distance that its one-bit code gives, and the standard error of that.
    pub estimate: f32,
    pub error: f32,
    pub part: u32,
    pub row: Row,
}

impl Candidate {
    fn wanted(&self) -> Wanted {
        let at_most = self.estimate + SUSPECT_ERRORS * self.error;
        Wanted { part: self.part, row: self.row, at_most }
    }

    /// The distance that lies `margin` standard errors under its estimate.
    fn bound(&self, margin: f32) -> f32 {
        self.estimate - margin * self.error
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
    /// The `k` nearest rows so far, nearest first. A finalist stands at its upper bound.
    best: Vec<Scored>,
    uses_outlines: bool,
    finalists: Vec<Finalist>,
    k: usize,
    /// How many codes and outlines have been scored, and their bytes.
    pub scored: usize,
    pub outlined: usize,
    pub bytes: usize,
    /// Scratch.
    queue: Vec<Candidate>,
}

impl Reranker {
    pub fn start(&mut self, point: &[f32], k: usize, uses_outlines: bool) {
        self.shares.iter_mut().for_each(|share| share.has_query = false);
        point.clone_into(&mut self.point);
        self.seen.clear();
        self.seen.shrink_to(KEPT_ROWS);
        self.best.clear();
        self.finalists.clear();
        self.uses_outlines = uses_outlines;
        (self.k, self.scored, self.outlined, self.bytes) = (k, 0, 0, 0);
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

    /// Scores the candidates whose estimates make them hits.
    pub fn rerank_likely(
        &mut self,
        parts: &[Part<'_>],
        candidates: &[Candidate],
        workers: &mut Workers,
    ) {
        let reach = |it: &Reranker| (WIDEST_MARGIN, it.limit());
        self.enqueue(candidates, self.limit());
        self.score_in_batches(parts, 2 * self.k, reach, workers);
    }

    /// Scores the candidates that have a fair chance of being hits. The more those are, the greater a
    /// share of the hits it risks, up to `most_risk`.
    pub fn rerank_rest(
        &mut self,
        parts: &[Part<'_>],
        candidates: &[Candidate],
        most_risk: f32,
        workers: &mut Workers,
    ) {
        self.enqueue(candidates, f32::INFINITY);
        self.score_fair_chances(parts, most_risk, workers);
    }

    fn score_fair_chances(&mut self, parts: &[Part<'_>], most_risk: f32, workers: &mut Workers) {
        let reach = |it: &Reranker| (it.margin(most_risk), f32::INFINITY);
        self.score_in_batches(parts, 10 * self.k, reach, workers);
    }

    /// Queues the `candidates` that may be hits, and whose estimates are at most `far`.
    fn enqueue(&mut self, candidates: &[Candidate], far: f32) {
        let limit = self.limit();
        let is_kept = |one: &&Candidate| (one.bound(WIDEST_MARGIN) < limit) & (one.estimate <= far);
        self.queue.extend(candidates.iter().filter(is_kept));
    }

    /// Scores the queue in batches that grow from `count`. Before each, `reach` gives the margin and the
    /// worst estimate. The best go first, since they lower the limit and so spare many of the rest.
    fn score_in_batches(
        &mut self,
        parts: &[Part<'_>],
        mut count: usize,
        reach: impl Fn(&Reranker) -> (f32, f32),
        workers: &mut Workers,
    ) {
        let mut batch = Vec::with_capacity(self.queue.len());
        while !self.queue.is_empty() {
            let (limit, (margin, far)) = (self.limit(), reach(self));
            keep(&mut self.queue, |one| (one.bound(margin) < limit) & (one.estimate <= far));
            let worst = nth_estimate(&self.queue, count);
            batch.clear();
            let best = self.queue.iter().filter(|one| one.estimate <= worst);
            batch.extend(best.map(Candidate::wanted));
            keep(&mut self.queue, |one| one.estimate > worst);
            self.seen.reserve(batch.len());
            keep(&mut batch, |one| self.seen.insert((one.part, one.row)));
            self.score(parts, &batch, workers);
            count *= 4;
        }
    }

    /// The narrowest margin whose risk is worth the scoring that it saves.
    fn margin(&self, most_risk: f32) -> f32 {
        let limit = self.limit();
        let (mut counts, mut errors) = ([0; MARGIN_STEPS], 0.0);
        let stride = self.queue.len() / SAMPLED_CANDIDATES + 1;
        let sample = self.queue.iter().step_by(stride);
        let sampled = sample.len();
        for one in sample {
            let step = (one.estimate - limit) / (MARGIN_STEP * one.error);
            counts[(step as usize).min(MARGIN_STEPS - 1)] += stride;
            errors += one.error;
        }
        let error = errors / sampled as f32;
        let mut rows = self.scored + self.outlined + sampled * stride;
        let margins = counts.iter().enumerate().rev().map_while(|(step, count)| {
            rows -= count;
            let affordable = most_risk.min(rows as f32 / (ROWS_PER_HIT * self.k as f32));
            Some(step as f32 * MARGIN_STEP).filter(|&margin| self.risk(margin, error) < affordable)
        });
        margins.last().unwrap_or(WIDEST_MARGIN)
    }

    /// The share of the true hits whose estimates are likely to lie over `margin` errors past the limit.
    /// The hits so far show how far under the limit those lie. It is NaN until there are `k`.
    fn risk(&self, margin: f32, error: f32) -> f32 {
        let (limit, hits) = (self.limit(), self.best.get(..self.k).unwrap_or_default());
        let sample = hits.iter().rev().step_by(self.k.div_ceil(SAMPLED_HITS));
        let tails = sample.map(|hit| normal_tail(margin + (limit - hit.distance) / error));
        let count = tails.len() as f32;
        tails.sum::<f32>() / count
    }

    /// Scores `rows`. None may have been scored before.
    pub fn score(&mut self, parts: &[Part<'_>], rows: &[Wanted], workers: &mut Workers) {
        if rows.len() >= WAKING_ROWS {
            workers.share();
        }
        let used = (rows.len() / SHARE_ROWS).clamp(1, workers.shares());
        let (limit, uses_outlines) = (self.limit(), self.uses_outlines);
        let scoring = Scoring { parts, point: &self.point, limit, uses_outlines };
        let shares = &mut self.shares[..used];
        let of_share = |number| &rows[number * rows.len() / used..(number + 1) * rows.len() / used];
        // Each thread would otherwise wait for the disk in each of its shares, one after another.
        let is_paging = shares.iter().any(|share| share.paging.is_likely());
        if is_paging {
            workers.run(shares, |number, share| share.fetch(scoring, of_share(number)));
            if shares.iter().any(|share| share.awaits_disk) {
                workers.pause();
                scoring.wait_for(rows);
            }
        }
        workers.run(shares, |number, share| share.score(scoring, of_share(number), is_paging));
        self.gather(used);
    }

    /// Has the disk load the codes of the likely finalists so far, while the search goes on.
    pub fn expect_finalists(
        &mut self,
        parts: &[Part<'_>],
        candidates: &[Candidate],
        most_risk: f32,
        workers: &mut Workers,
    ) {
        self.enqueue(candidates, f32::INFINITY);
        if self.queue.len() <= EARLY_CANDIDATES {
            self.score_fair_chances(parts, most_risk, workers);
        }
        self.queue.clear();
        let likely = self.finalists.iter().filter(|one| one.likely_from <= self.limit());
        let scoring = Scoring { parts, point: &self.point, limit: 0.0, uses_outlines: false };
        workers.delegate(scoring.fetcher(&Vec::from_iter(likely.map(|one| one.wanted))));
    }

    /// Scores the finalists by their full codes, as a rule in one wait for the disk. Returns false if their
    /// upper bounds prove to have given too low a limit, so that the search may have passed over a hit.
    pub fn settle(&mut self, parts: &[Part<'_>], workers: &mut Workers) -> bool {
        let (limit, mut left) = (self.limit(), std::mem::take(&mut self.finalists));
        if left.is_empty() {
            return true;
        }
        keep(&mut left, |one| one.bound <= limit);
        let key = |one: &Finalist| (one.wanted.part, one.wanted.row);
        left.sort_unstable_by_key(key);
        left.dedup_by_key(|one| key(one));
        let hits = self.best.iter().map(|hit| (parts[hit.part as usize].records, hit.row));
        Records::expect_hits(&Vec::from_iter(hits));
        self.best.retain(|hit| left.binary_search_by_key(&(hit.part, hit.row), key).is_err());
        workers.dismiss();
        let likely = Vec::from_iter(left.extract_if(.., |one| one.likely_from <= limit));
        self.score_finalists(parts, &likely, limit);
        let exact = self.limit();
        keep(&mut left, |one| one.bound <= exact);
        self.score_finalists(parts, &left, limit);
        self.limit() <= limit
    }

    fn score_finalists(&mut self, parts: &[Part<'_>], finalists: &[Finalist], limit: f32) {
        let rows = Vec::from_iter(finalists.iter().map(|one| one.wanted));
        let scoring = Scoring { parts, point: &self.point, limit, uses_outlines: false };
        scoring.fetcher(&rows)();
        scoring.wait_for(&rows);
        self.shares[0].score(scoring, &rows, true);
        self.gather(1);
    }

    /// Finds the best of a `part`'s matches by their full codes.
    pub fn score_matches(
        &mut self,
        parts: &[Part<'_>],
        part: u32,
        matches: &Selection,
        workers: &mut Workers,
    ) {
        if matches.at_most() >= WAKING_ROWS {
            workers.share();
        }
        let used = (matches.at_most() / SHARE_ROWS).clamp(1, workers.shares());
        self.run_on_matches(parts, part, used, workers, |task, number, share| {
            share.screened = task.screen(share, matches.rows_of_share(number, used));
        });
        if self.shares[..used].iter().any(|share| !share.screened.is_empty()) {
            self.run_on_matches(parts, part, used, workers, |task, _, share| {
                let screened = std::mem::take(&mut share.screened);
                task.score(share, screened);
            });
        }
    }

    /// Has the first `used` shares `work` against the present limit, and collects the new rows that they scored.
    fn run_on_matches(
        &mut self,
        parts: &[Part<'_>],
        part: u32,
        used: usize,
        workers: &mut Workers,
        work: impl Fn(MatchTask<'_>, usize, &mut Share) + Sync,
    ) {
        let (limit, uses_outlines) = (self.limit(), self.uses_outlines);
        let scoring = Scoring { parts, point: &self.point, limit, uses_outlines };
        let task = MatchTask { scoring, part, k: self.k };
        workers.run(&mut self.shares[..used], |number, share| work(task, number, share));
        for share in &mut self.shares[..used] {
            share.scored.retain(|one| self.seen.insert((one.part, one.row)));
        }
        self.gather(used);
    }

    /// Collects what the first `used` shares have scored.
    fn gather(&mut self, used: usize) {
        let most = self.k;
        for share in &mut self.shares[..used] {
            self.scored += std::mem::take(&mut share.count);
            self.outlined += std::mem::take(&mut share.outlined);
            self.bytes += std::mem::take(&mut share.bytes);
            self.finalists.append(&mut share.finalists);
            for one in share.scored.drain(..) {
                if self.best.get(most - 1).is_none_or(|worst| one < *worst) {
                    self.best.insert(self.best.partition_point(|other| *other < one), one);
                    self.best.truncate(most);
                }
            }
        }
    }
}

/// The chance that a normal value is over so many standard `deviations`.
fn normal_tail(deviations: f32) -> f32 {
    libm::erfcf(deviations * FRAC_1_SQRT_2) / 2.0
}

/// An estimate that about `count` of the `queue` are within, going by a sample.
fn nth_estimate(queue: &[Candidate], count: usize) -> f32 {
    if queue.len() <= count + count / 2 {
        return f32::INFINITY;
    }
    let stride = count.div_ceil(SAMPLED_ROWS);
    let mut sample = Vec::from_iter(queue.iter().step_by(stride).map(|one| one.estimate));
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
