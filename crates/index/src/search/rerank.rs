//! Reranking: scoring candidates from their full codes, and keeping the best.

use cellsync_codec::Scorer;
use cellsync_host::fetch_all;
use cellsync_kernels::{prefetch, prefetch_start};
use rustc_hash::FxHashSet;

use super::Part;
use crate::records::Row;

/// How many codes are loaded together. Their pages are then looked up together too.
const WAVE: usize = 16;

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
        self.scorers.resize_with(parts.len().max(self.scorers.len()), Scorer::default);
        for (scorer, part) in self.scorers.iter_mut().zip(parts) {
            scorer.aim(part.records.anchors(), point);
        }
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
            batch.extend(queue.drain(rest..).map(|one| (one.part, one.row)).filter(
                |&(part, row)| {
                    self.seen.insert((part, row)) && parts[part as usize].records.is_live(row)
                },
            ));
            self.score(parts, &batch);
            let limit = self.limit();
            queue.retain(|one| one.distance < limit);
            count *= 4;
        }
        self.queue = queue;
    }

    /// Scores `rows`, each with its part. None may have been scored before.
    pub fn score(&mut self, parts: &[Part<'_>], rows: &[(u32, Row)]) {
        let records = |part: u32| parts[part as usize].records;
        if self.is_paging {
            fetch_all(rows.iter().filter_map(|&(part, row)| records(part).code(row)), 0);
        }
        rows.iter().for_each(|&(part, row)| records(part).prefetch_place(row));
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
                self.scorers[part as usize].prefetch(records(part).anchors(), code);
            }
            for (&(part, row), code) in wave.iter().zip(codes) {
                let distance = self.scorers[part as usize].distance(records(part).anchors(), code);
                self.offer(Scored { distance, part, row });
            }
        }
        self.scored += rows.len();
    }

    #[inline]
    fn offer(&mut self, scored: Scored) {
        if scored.distance <= self.limit() && scored.distance.is_finite() {
            self.best.insert(self.best.partition_point(|other| *other < scored), scored);
            self.best.truncate(self.k);
        }
    }
}
