//! Reranking: scoring candidates from their full codes, and keeping the best.

use cellsync_codec::Scorer;
use cellsync_host::fetch_all;
use cellsync_kernels::{prefetch, prefetch_start};
use rustc_hash::FxHashSet;

use super::Part;
use super::workers::Workers;
use crate::records::Row;

/// How many codes are loaded together. Their pages are then looked up together too.
const WAVE: usize = 16;

/// More rows than this are shared among the cores, in chunks of a quarter as many.
const SHARED_ROWS: usize = 1024;

/// A row that a scan reported.
#[derive(Clone, Copy, Debug)]
pub(super) struct Candidate {
    /// The distance that its one-bit code gives, and one that it is unlikely to be under.
    pub estimate: f32,
    pub bound: f32,
    pub part: u32,
    pub row: Row,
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
    /// One for each part.
    scorers: Vec<Scorer>,
    point: Vec<f32>,
    /// The parts and rows that have been scored, or passed over for good.
    seen: FxHashSet<(u32, Row)>,
    /// The best `k` so far, nearest first.
    best: Vec<Scored>,
    k: usize,
    /// Whether codes are likely to be on the disk and not in memory.
    is_paging: bool,
    /// How many codes have been scored.
    pub scored: usize,
    /// Scratch.
    queue: Vec<Scored>,
}

impl Reranker {
    pub fn start(&mut self, parts: &[Part<'_>], point: &[f32], k: usize, is_paging: bool) {
        aim(&mut self.scorers, parts, point);
        point.clone_into(&mut self.point);
        self.seen.clear();
        self.seen.shrink_to(1024);
        self.best.clear();
        (self.k, self.is_paging, self.scored) = (k, is_paging, 0);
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
        let hopeful = candidates.iter().filter(|one| distance(one) < limit);
        queue.extend(hopeful.map(|one| Scored {
            distance: distance(one),
            part: one.part,
            row: one.row,
        }));
        let (mut batch, mut count) = (Vec::new(), self.k + self.k / 2);
        // The best go first, since they lower the limit and so spare many of the rest.
        while !queue.is_empty() {
            let rest = queue.len().saturating_sub(count);
            if rest > 0 {
                queue.select_nth_unstable_by(rest, |a, b| b.distance.total_cmp(&a.distance));
            }
            batch.clear();
            batch.extend(queue.drain(rest..).map(|one| (one.part, one.row)));
            batch.retain(|&(part, row)| {
                self.seen.insert((part, row)) & parts[part as usize].records.is_live(row)
            });
            self.score(parts, &batch, workers);
            let limit = self.limit();
            queue.retain(|one| one.distance < limit);
            count *= 4;
        }
        self.queue = queue;
    }

    /// Scores `rows`, each with its part. None may have been scored before.
    pub fn score(&mut self, parts: &[Part<'_>], rows: &[(u32, Row)], workers: &mut Workers) {
        let (mut scored, is_paging, limit) = (Vec::new(), self.is_paging, self.limit());
        if rows.len() <= SHARED_ROWS {
            score(parts, &mut self.scorers, is_paging, rows, limit, &mut scored);
        } else {
            workers.call_helpers();
            let mut jobs =
                Vec::from_iter(rows.chunks(SHARED_ROWS / 4).map(|rows| (rows, Vec::new())));
            workers.run(&mut jobs, |(rows, scored)| {
                let mut scorers = Vec::new();
                aim(&mut scorers, parts, &self.point);
                score(parts, &mut scorers, is_paging, rows, limit, scored);
            });
            scored.extend(jobs.into_iter().flat_map(|(_, scored)| scored));
        }
        for one in scored {
            if one.distance <= self.limit() {
                self.best.insert(self.best.partition_point(|other| *other < one), one);
                self.best.truncate(self.k);
            }
        }
        self.scored += rows.len();
    }
}

/// Readies a scorer for each part.
fn aim(scorers: &mut Vec<Scorer>, parts: &[Part<'_>], point: &[f32]) {
    scorers.resize_with(parts.len().max(scorers.len()), Scorer::default);
    for (scorer, part) in scorers.iter_mut().zip(parts) {
        scorer.aim(part.records.anchors(), point);
    }
}

/// Appends those of `rows` that are within `limit`, and whose codes are sound.
fn score(
    parts: &[Part<'_>],
    scorers: &mut [Scorer],
    is_paging: bool,
    rows: &[(u32, Row)],
    limit: f32,
    scored: &mut Vec<Scored>,
) {
    let records = |part: u32| parts[part as usize].records;
    rows.iter().for_each(|&(part, row)| records(part).prefetch_place(row));
    if is_paging {
        fetch_all(rows.iter().filter_map(|&(part, row)| records(part).code(row)), 0);
    }
    let load = |wave: &[(u32, Row)]| {
        let mut codes = [&[][..]; WAVE];
        for (code, &(part, row)) in codes.iter_mut().zip(wave) {
            *code = records(part).code(row).unwrap_or_default();
        }
        codes[..wave.len()].iter().for_each(|code| prefetch_start(code));
        codes[..wave.len()].iter().for_each(|code| prefetch(code));
        codes
    };
    let mut later = rows.chunks(WAVE).map(load);
    let mut loaded = later.next();
    for wave in rows.chunks(WAVE) {
        let codes = std::mem::replace(&mut loaded, later.next()).unwrap_or_default();
        for (&(part, _), code) in wave.iter().zip(codes) {
            scorers[part as usize].prefetch(records(part).anchors(), code);
        }
        for (&(part, row), code) in wave.iter().zip(codes) {
            let distance = scorers[part as usize].distance(records(part).anchors(), code);
            if distance <= limit && distance.is_finite() {
                scored.push(Scored { distance, part, row });
            }
        }
    }
}
