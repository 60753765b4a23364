//! Reranking: choosing the candidates that are worth scoring, and keeping the best.

use std::f32::consts::FRAC_1_SQRT_2;

use super::Part;
use super::batch::{Harvests, Sample, Taken, count_newer};
use super::doubts::Contender;
use super::matches::MatchTask;
use super::score::{Finalist, Scoring, Share, Wanted};
use super::workers::{SHARES, Workers};
use crate::filter::Selection;
use crate::records::{Records, Row};

/// So many rows are worth waking the helpers for, and so many make a share.
const WAKING_ROWS: usize = 512;
const SHARE_ROWS: usize = 8;

/// So many candidates are worth sharing out, to choose a batch of them.
const SHARED_CANDIDATES: usize = 2048;

/// How many candidates' memory each list keeps from one search to the next. New memory would cost page faults.
pub(super) const KEPT_CANDIDATES: usize = 1 << 14;

/// Scoring one candidate in this many takes as long as choosing a batch of them, unless it waits for the disk.
/// So a smaller batch would save nothing.
const LEAST_BATCH_ONE_IN: usize = 64;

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
    pub fn wanted(&self) -> Wanted {
        let at_most = self.estimate + SUSPECT_ERRORS * self.error;
        Wanted { part: self.part, row: self.row, at_most }
    }

    /// The distance that lies `margin` standard errors under its estimate.
    pub fn bound(&self, margin: f32) -> f32 {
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
    /// A part and a row that may be no hit.
    excluded: Option<(u32, Row)>,
    /// The `k` nearest rows so far, nearest first. A finalist or a contender stands at its upper bound.
    best: Vec<Scored>,
    uses_outlines: bool,
    finalists: Vec<Finalist>,
    pub contenders: Vec<Contender>,
    k: usize,
    /// How many codes and outlines have been scored, and their bytes.
    pub scored: usize,
    pub outlined: usize,
    pub bytes: usize,
    /// Scratch: each harvest's part of a batch, and the whole.
    taken: [Taken; SHARES],
    batch: Vec<Wanted>,
}

impl Reranker {
    pub fn start(&mut self, point: &[f32], k: usize, uses_outlines: bool) {
        self.shares.iter_mut().for_each(|share| share.has_query = false);
        point.clone_into(&mut self.point);
        self.excluded = None;
        for rows in self.taken.iter_mut().map(|taken| &mut taken.rows).chain([&mut self.batch]) {
            rows.truncate(KEPT_CANDIDATES);
            rows.shrink_to(KEPT_CANDIDATES);
        }
        self.best.clear();
        self.finalists.clear();
        self.contenders.clear();
        self.contenders.shrink_to(KEPT_CANDIDATES);
        self.uses_outlines = uses_outlines;
        (self.k, self.scored, self.outlined, self.bytes) = (k, 0, 0, 0);
    }

    /// Keeps a row out of the hits.
    pub fn exclude(&mut self, part: u32, row: Row) {
        self.excluded = Some((part, row));
    }

    pub fn best(&self) -> &[Scored] {
        &self.best
    }

    /// The distance to beat.
    pub fn limit(&self) -> f32 {
        self.best.get(self.k - 1).map_or(f32::INFINITY, |worst| worst.distance)
    }

    /// Scores those of the latest round's candidates whose estimates make them hits.
    pub fn rerank_likely(
        &mut self,
        parts: &[Part<'_>],
        harvests: &mut Harvests<'_>,
        workers: &mut Workers,
    ) {
        let reach = |it: &Reranker, _: &Sample| (WIDEST_MARGIN, it.limit());
        self.score_in_batches(parts, harvests, 2 * self.k, reach, workers);
    }

    /// Scores the candidates that have a fair chance of being hits. The more those are, the greater a
    /// share of the hits it risks, up to `most_risk`.
    pub fn rerank_rest(
        &mut self,
        parts: &[Part<'_>],
        harvests: &mut Harvests<'_>,
        most_risk: f32,
        workers: &mut Workers,
    ) {
        harvests.iter_mut().for_each(|harvest| harvest.old = 0);
        let reach = |it: &Reranker, left: &Sample| (it.margin(left, most_risk), f32::INFINITY);
        self.score_in_batches(parts, harvests, 10 * self.k, reach, workers);
    }

    /// Scores the newer candidates in batches that grow from `count`. Before each, `reach` gives the margin and
    /// the worst estimate. The best go first, since they lower the limit and so spare many of the rest.
    /// Those that it leaves are unscored, may still be hits, and are then old.
    fn score_in_batches(
        &mut self,
        parts: &[Part<'_>],
        harvests: &mut Harvests<'_>,
        mut count: usize,
        reach: impl Fn(&Reranker, &Sample) -> (f32, f32),
        workers: &mut Workers,
    ) {
        let (mut batch, mut worst) = (std::mem::take(&mut self.batch), f32::NEG_INFINITY);
        if parts.iter().all(|part| part.records.can_score_thousands()) {
            count = count.max(count_newer(harvests) / LEAST_BATCH_ONE_IN);
        }
        while worst < f32::INFINITY && count_newer(harvests) > 0 {
            let sample = Sample::of(harvests, count);
            let (limit, (margin, far)) = (self.limit(), reach(self, &sample));
            let is_due = |one: &Candidate| (one.bound(margin) < limit) & (one.estimate <= far);
            worst = sample.nth_estimate(is_due, count);
            let is_shared = count_newer(harvests) >= SHARED_CANDIDATES;
            let jobs = &mut Vec::from_iter(self.taken.iter_mut().zip(&mut *harvests));
            let alone = &mut Workers::default();
            (if is_shared { &mut *workers } else { alone }).run(jobs, |_, (taken, harvest)| {
                taken.fill(harvest, |one| is_due(one) & (one.estimate <= worst), limit);
            });
            batch.clear();
            self.taken.iter().for_each(|taken| batch.extend(&taken.rows[..taken.count]));
            if !batch.is_empty() {
                self.score(parts, &batch, workers);
            }
            count *= 4;
        }
        harvests.iter_mut().for_each(|harvest| harvest.old = harvest.candidates.len());
        self.batch = batch;
    }

    /// The narrowest margin whose risk is worth the scoring that it saves.
    fn margin(&self, &Sample { ref candidates, stride }: &Sample, most_risk: f32) -> f32 {
        let limit = self.limit();
        let (mut counts, mut errors) = ([0; MARGIN_STEPS], 0.0);
        for one in candidates.iter().filter(|one| one.bound(WIDEST_MARGIN) < limit) {
            let step = (one.estimate - limit) / (MARGIN_STEP * one.error);
            counts[(step as usize).min(MARGIN_STEPS - 1)] += stride;
            errors += one.error;
        }
        let left: usize = counts.iter().sum();
        let error = errors / (left / stride) as f32;
        let mut rows = self.scored + self.outlined + left;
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

    /// Scores `rows`.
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
        harvests: &mut Harvests<'_>,
        most_risk: f32,
        workers: &mut Workers,
    ) {
        let all = harvests.iter().flat_map(|harvest| &harvest.candidates);
        let mut hopeful = all.filter(|one| one.bound(WIDEST_MARGIN) < self.limit());
        if hopeful.nth(EARLY_CANDIDATES).is_none() {
            self.rerank_rest(parts, harvests, most_risk, workers);
        }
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

    /// Has the first `used` shares `work` against the present limit, and collects the rows that they scored.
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
        self.gather(used);
    }

    /// Collects what the first `used` shares have scored. A row that is scored again gets the same distance.
    fn gather(&mut self, used: usize) {
        let most = self.k;
        for share in &mut self.shares[..used] {
            self.scored += std::mem::take(&mut share.count);
            self.outlined += std::mem::take(&mut share.outlined);
            self.bytes += std::mem::take(&mut share.bytes);
            self.finalists.append(&mut share.finalists);
            self.contenders.append(&mut share.contenders);
            for one in share.scored.drain(..) {
                if self.best.get(most - 1).is_none_or(|worst| one < *worst)
                    && let at = self.best.partition_point(|other| *other < one)
                    && self.best.get(at) != Some(&one)
                    && self.excluded != Some((one.part, one.row))
                {
                    self.best.insert(at, one);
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
