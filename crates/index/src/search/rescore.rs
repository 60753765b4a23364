//! Scoring candidates from their full codes.

use cellsync_codec::Scorer;
use cellsync_kernels::prefetch;

use super::pool::{Candidate, Pool};
use super::rule::Brake;
use super::{Part, Work};
use crate::records::Records;

/// How many candidates ahead each of three dependent loads is started: where a code lies, the
/// code, and its anchor.
const PLACES_AHEAD: usize = 24;
const CODES_AHEAD: usize = 12;
const ANCHORS_AHEAD: usize = 4;

/// How many candidates are read from the disk together. More would often be read in vain.
const PAGED_BATCH: usize = 20;

/// Scoring may be cut short only at a candidate whose bound is within this many of its standard
/// errors of the kth distance. Near-duplicates, which one-bit codes can't order, are seldom so.
const LONG_SHOT: f32 = 1.4;

/// A candidate that has been scored.
#[derive(Clone, Copy, Debug)]
pub(super) struct Best {
    pub distance: f32,
    pub candidate: Candidate,
    /// How many candidates were ahead of it.
    pub position: usize,
}

/// Reusing one avoids allocation.
#[derive(Debug, Default)]
pub(super) struct Rescorer {
    /// One for each part.
    scorers: Vec<Scorer>,
    /// The best so far, nearest first, and the earliest found of equals.
    best: Vec<Best>,
    scored: usize,
    k: usize,
    /// Whether records are likely to be on the disk and not in memory.
    paging: bool,
}

impl Rescorer {
    pub fn start(&mut self, parts: &[Part<'_>], point: &[f32], k: usize, paging: bool) {
        if self.scorers.len() < parts.len() {
            self.scorers.resize_with(parts.len(), Scorer::default);
        }
        for (scorer, part) in self.scorers.iter_mut().zip(parts) {
            scorer.aim(part.records.anchors(), point);
        }
        self.best.clear();
        (self.k, self.paging) = (k, paging);
    }

    pub fn best(&self) -> &[Best] {
        &self.best
    }

    pub fn is_paging(&self) -> bool {
        self.paging
    }

    /// Scores the pool's `wanted` candidates, for as long as they can get in and `brake` allows.
    pub fn drain<B: Brake>(
        &mut self,
        parts: &[Part<'_>],
        pool: &mut Pool,
        wanted: impl Fn(&Candidate) -> bool,
        brake: &mut B,
        work: &mut Work,
    ) {
        pool.close(brake.doubt());
        self.scored = 0;
        // Seldom are more candidates needed than the first batch, so the rest aren't even sorted.
        let is_paged = self.paging && !B::DATES_ROWS;
        let mut batch = if is_paged { PAGED_BATCH } else { brake.depth().saturating_mul(3) / 2 };
        while let Some(finalists) = pool.next_finalists(batch, &wanted) {
            if self.paging {
                self.fetch(parts, finalists);
            }
            if !self.score(parts, finalists, |scored, best| brake.ends_scoring(scored, best), work)
            {
                break;
            }
            batch = batch.saturating_add(if is_paged { 0 } else { batch / 4 });
        }
    }

    /// Asks the disk at once for the `candidates` that could get in, so that scoring waits twice and
    /// not for each.
    fn fetch(&self, parts: &[Part<'_>], candidates: &[Candidate]) {
        let worst = self.best.get(self.k - 1).map_or(f32::INFINITY, |worst| worst.distance);
        for stage in [Records::fetch_place, Records::fetch_record] {
            let hopeful = candidates.iter().filter(|one| one.bound < worst);
            hopeful.for_each(|one| stage(parts[one.part as usize].records, one.row));
        }
    }

    /// Merges `candidates`, lowest bound first, into the best `k`, until no more can get in or
    /// so many are `enough`. Returns whether it would take more.
    pub fn score(
        &mut self,
        parts: &[Part<'_>],
        candidates: &[Candidate],
        mut enough: impl FnMut(usize, &[Best]) -> bool,
        work: &mut Work,
    ) -> bool {
        let Rescorer { scorers, best, scored, k, .. } = self;
        let k = *k;
        let mut codes: [&[u8]; 16] = [&[]; _];
        for step in 0..candidates.len() + PLACES_AHEAD {
            let worst = best.get(k - 1).map_or(f32::INFINITY, |worst| worst.distance);
            let ahead = |lead: usize| {
                let position = (step + lead).checked_sub(PLACES_AHEAD)?;
                let candidate =
                    candidates.get(position).filter(|candidate| candidate.bound < worst)?;
                Some((position, candidate, parts[candidate.part as usize].records))
            };
            if let Some((_, candidate, records)) = ahead(PLACES_AHEAD) {
                records.prefetch_place(candidate.row);
            }
            if let Some((position, candidate, records)) = ahead(CODES_AHEAD) {
                codes[position % 16] = records.code(candidate.row).unwrap_or_default();
                prefetch(codes[position % 16]);
            }
            if let Some((position, candidate, records)) = ahead(ANCHORS_AHEAD) {
                scorers[candidate.part as usize].prefetch(records.anchors(), codes[position % 16]);
            }
            if step < PLACES_AHEAD {
                continue;
            }
            let Some((position, &candidate, records)) = ahead(0) else { return false };
            let long_shot = candidate.bound + LONG_SHOT * candidate.error > worst;
            if long_shot && scored.is_multiple_of(4) && enough(*scored, best) {
                return false;
            }
            work.rescored += 1;
            let distance =
                scorers[candidate.part as usize].distance(records.anchors(), codes[position % 16]);
            // A second walk meets again what the first found, and both copies of a row.
            let is_known = || {
                let equals = &best[best.partition_point(|other| other.distance < distance)..];
                let mut equals = equals.iter().take_while(|other| other.distance == distance);
                equals.any(|other| other.candidate.key() == candidate.key())
            };
            if distance <= worst && distance.is_finite() && !is_known() {
                let before = |other: &Best| {
                    (other.distance, other.candidate.found_at) <= (distance, candidate.found_at)
                };
                best.insert(
                    best.partition_point(before),
                    Best { distance, candidate, position: *scored },
                );
                best.truncate(k);
            }
            *scored += 1;
        }
        true
    }
}
