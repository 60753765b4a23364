//! Scoring candidates from their full codes.

use cellsync_codec::Scorer;
use cellsync_kernels::prefetch;

use super::pool::Candidate;
use super::{Part, Work};

/// How many candidates ahead each of the three dependent loads is started: where the code lies,
/// the code, and its anchor.
const LEADS: [usize; 3] = [24, 10, 3];

/// Reusing one avoids allocation.
#[derive(Debug, Default)]
pub(super) struct Rescorer {
    /// One for each part.
    scorers: Vec<Scorer>,
    /// The best so far with their true distances, nearest first, and the earliest found of equals.
    best: Vec<Candidate>,
}

impl Rescorer {
    pub fn start(&mut self, parts: &[Part<'_>], point: &[f32]) {
        if self.scorers.len() < parts.len() {
            self.scorers.resize_with(parts.len(), Scorer::default);
        }
        for (scorer, part) in self.scorers.iter_mut().zip(parts) {
            scorer.aim(part.records.anchors(), point);
        }
        self.best.clear();
    }

    pub fn best(&self) -> &[Candidate] {
        &self.best
    }

    /// Merges `candidates`, lowest bound first, into the best `k`, until no more can get in.
    pub fn score(
        &mut self,
        parts: &[Part<'_>],
        candidates: &[Candidate],
        k: usize,
        work: &mut Work,
    ) {
        let records = |candidate: &Candidate| parts[candidate.part as usize].records;
        let code =
            |candidate: &Candidate| records(candidate).code(candidate.row).unwrap_or_default();
        for step in 0..candidates.len() + LEADS[0] {
            let [place, bytes, anchor, now] = [LEADS[0], LEADS[1], LEADS[2], 0]
                .map(|lead| (step + lead).checked_sub(LEADS[0]).and_then(|at| candidates.get(at)));
            let worst = self.best.get(k - 1).map_or(f32::INFINITY, |worst| worst.distance);
            let hopeful = |candidate: &&Candidate| candidate.distance < worst;
            if let Some(candidate) = place.filter(hopeful) {
                records(candidate).prefetch_place(candidate.row);
            }
            if let Some(candidate) = bytes.filter(hopeful) {
                prefetch(code(candidate));
            }
            if let Some(candidate) = anchor.filter(hopeful) {
                self.scorers[candidate.part as usize]
                    .prefetch(records(candidate).anchors(), code(candidate));
            }
            let Some(candidate) = now else { continue };
            if !hopeful(&candidate) {
                break;
            }
            work.rescored += 1;
            let scorer = &mut self.scorers[candidate.part as usize];
            let distance = scorer.distance(records(candidate).anchors(), code(candidate));
            if distance <= worst && distance.is_finite() {
                let order = |other: &Candidate| {
                    (other.distance, other.found_at) <= (distance, candidate.found_at)
                };
                self.best
                    .insert(self.best.partition_point(order), Candidate { distance, ..*candidate });
                self.best.truncate(k);
            }
        }
    }
}
