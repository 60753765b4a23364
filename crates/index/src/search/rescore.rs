//! Scoring candidates from their full codes.

use cellsync_codec::Scorer;
use cellsync_kernels::{prefetch, prefetch_start};

use super::pool::{Candidate, Pool};
use super::rule::Brake;
use super::{Part, Work};
use crate::records::Records;

/// How many candidates take each of three dependent loads together: where a code lies, the code,
/// and its anchor.
const WAVE: usize = 16;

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
        let mut waves = Waves { parts, candidates, codes: [[&[]; _]; _] };
        for (position, &candidate) in candidates.iter().enumerate() {
            let worst = best.get(k - 1).map_or(f32::INFINITY, |worst| worst.distance);
            if candidate.bound >= worst {
                return false;
            }
            let wave = position / WAVE;
            if position.is_multiple_of(WAVE) {
                waves.start(wave, worst, scorers);
            }
            let long_shot = candidate.bound + LONG_SHOT * candidate.error > worst;
            if long_shot && scored.is_multiple_of(4) && enough(*scored, best) {
                return false;
            }
            work.rescored += 1;
            let (part, code) = (candidate.part as usize, waves.codes[wave % 2][position % WAVE]);
            let distance = scorers[part].distance(parts[part].records.anchors(), code);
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

/// Loads candidates' codes ahead of their scoring, a [`WAVE`] at a time.
struct Waves<'a> {
    parts: &'a [Part<'a>],
    candidates: &'a [Candidate],
    /// Those of an even wave and of an odd one.
    codes: [[&'a [u8]; WAVE]; 2],
}

impl Waves<'_> {
    /// Starts loading `wave`'s anchors, the next one's codes, and the places of the one after, for
    /// the candidates that could beat `worst`.
    #[inline]
    fn start(&mut self, wave: usize, worst: f32, scorers: &[Scorer]) {
        let Waves { parts, candidates, codes } = self;
        let records = |one: &Candidate| parts[one.part as usize].records;
        let hopeful = |wave: usize| {
            let all = candidates.chunks(WAVE).nth(wave).unwrap_or_default();
            &all[..all.partition_point(|one| one.bound < worst)]
        };
        let due = |lead: usize| if wave == 0 { 0 } else { wave + lead }..=wave + lead;
        due(2).flat_map(hopeful).for_each(|one| records(one).prefetch_place(one.row));
        for wave in due(1) {
            let ones = hopeful(wave);
            let codes = &mut codes[wave % 2][..ones.len()];
            for (code, one) in codes.iter_mut().zip(ones) {
                *code = records(one).code(one.row).unwrap_or_default();
            }
            codes.iter().for_each(|code| prefetch_start(code));
            codes.iter().for_each(|code| prefetch(code));
        }
        for (code, one) in codes[wave % 2].iter().zip(hopeful(wave)) {
            scorers[one.part as usize].prefetch(records(one).anchors(), code);
        }
    }
}
