//! When a search has scanned enough.
//!
//! Leaves are scanned nearest first. A search stops once the next leaf is far enough behind the
//! first; the more it has found lately, the farther that must be. A few queries would go on for
//! very long, so there is also a cap, which is lifted whenever too many queries are hitting it.

use std::collections::VecDeque;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU32, AtomicUsize};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::Part;
use super::rescore::Best;

/// How far a search has come, as it is about to scan another leaf.
#[derive(Clone, Copy, Debug)]
pub(super) struct Progress {
    /// Codes scanned so far.
    pub scanned: u32,
    /// How far that leaf ranks behind the first, in [`crate::leaves::Aim::rank_unit`]s.
    pub gap: f32,
    /// The share of the best rows so far that came in the second half of the scan. On average it
    /// is about the share that is still to be found, whatever the data.
    pub late: f32,
}

/// How much farther a search reaches for what it has found lately.
const PATIENCE: f32 = 3.0;

/// A search that is still finding this much ignores the cap.
pub(super) const STILL_FINDING: f32 = 0.3;

impl Progress {
    /// The greatest [`Rule::reach`] that stops here, under a cap of `cap`.
    #[inline]
    pub fn pressure(&self, cap: f32) -> f32 {
        let spent = (self.scanned as f32 / cap).min(1.0).sqrt().sqrt();
        self.gap * spent / (1.0 + PATIENCE * self.late)
    }

    #[inline]
    pub fn is_capped(&self, cap: f32) -> bool {
        self.scanned as f32 >= cap && self.late < STILL_FINDING
    }
}

/// The thresholds that calibration chose for an index, and what it saw of them.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Rule {
    pub(super) reach: f32,
    /// Codes to scan for the top ten, as a share of the index's rows.
    pub(super) cap: f32,
    /// Candidates to score for the top ten.
    pub(super) depth: u32,
    /// The recall that the two caps seemed to cost: the mean of [`Progress::late`] where they
    /// stopped a search, and of 0 where they didn't.
    pub(super) forgone: f32,
    /// The share of the top ten that was found.
    pub recall: f32,
}

/// Decides when a search has done enough.
pub(super) trait Brake {
    /// Whether to skip the rest of a part's leaves.
    fn ends_scan(&mut self, part: u32, now: Progress) -> bool;

    /// Whether to skip the candidates after the first `scored`.
    fn ends_scoring(&mut self, scored: usize, best: &[Best]) -> bool;
}

/// The share of `best` that came from the second half of the `scored` candidates.
pub(super) fn scored_late(scored: usize, best: &[Best]) -> f32 {
    best.iter().filter(|best| best.position >= scored / 2).count() as f32 / best.len() as f32
}

/// Holds an unfiltered search to its parts' rules.
pub(super) struct Ruled<'a> {
    parts: &'a [Part<'a>],
    /// The search's `k` over ten, or 1.
    wider: f32,
    depth: usize,
    /// Whether the caps are lifted.
    strained: bool,
    /// What the caps cost, or would have: in the part being scanned, before it, and in scoring.
    forgone: Option<f32>,
    forgone_before: f32,
    forgone_in_scoring: Option<f32>,
}

impl<'a> Ruled<'a> {
    pub fn new(parts: &'a [Part<'a>], k: usize) -> Ruled<'a> {
        let strained = largest(parts).is_some_and(|(part, rule)| part.watch.is_strained(rule));
        let wider = (k as f32 / 10.0).max(1.0);
        let depth = parts.iter().filter_map(|part| Some(part.rule?.depth)).max();
        let depth = depth.map_or(usize::MAX, |depth| (depth as f32 * wider) as usize);
        Ruled {
            parts,
            wider,
            depth,
            strained,
            forgone: None,
            forgone_before: 0.0,
            forgone_in_scoring: None,
        }
    }

    /// Tells the largest part how the search went.
    pub fn finish(self, point: &[f32]) {
        let forgone = self.forgone.into_iter().chain(self.forgone_in_scoring).sum::<f32>();
        if let Some((part, rule)) = largest(self.parts) {
            part.watch.note(rule, point, self.forgone_before + forgone);
        }
    }
}

fn largest<'a>(parts: &'a [Part<'a>]) -> Option<(&'a Part<'a>, &'a Rule)> {
    let part = parts.iter().max_by_key(|part| part.firsts)?;
    Some((part, part.rule.as_ref()?))
}

impl Brake for Ruled<'_> {
    #[inline]
    fn ends_scan(&mut self, part: u32, now: Progress) -> bool {
        let part = &self.parts[part as usize];
        let Some(rule) = &part.rule else { return false };
        // Dead rows take up room in the leaves, but find nothing.
        let crowding = (part.firsts as f32 / part.records.count() as f32).sqrt();
        let cap = rule.cap * part.firsts as f32 * self.wider.sqrt() * crowding;
        let reached = now.pressure(cap) > rule.reach * crowding;
        if !reached && now.is_capped(cap) {
            self.forgone.get_or_insert(now.late);
        }
        let ends = reached || (self.forgone.is_some() && !self.strained);
        if ends {
            self.forgone_before += self.forgone.take().unwrap_or(0.0);
        }
        ends
    }

    #[inline]
    fn ends_scoring(&mut self, scored: usize, best: &[Best]) -> bool {
        if self.forgone_in_scoring.is_none() && scored >= self.depth {
            self.forgone_in_scoring =
                Some(scored_late(scored, best)).filter(|&late| late < STILL_FINDING);
        }
        self.forgone_in_scoring.is_some() && !self.strained
    }
}

/// Stops a filtered search. No calibration has seen its matches, which may lie anywhere, so it
/// goes on until the second half of the matches that it has met has given next to nothing.
pub(super) struct Patient<'a> {
    pub parts: &'a [Part<'a>],
    pub k: usize,
}

impl Brake for Patient<'_> {
    fn ends_scan(&mut self, part: u32, now: Progress) -> bool {
        let Some(rule) = &self.parts[part as usize].rule else { return false };
        now.scanned as usize >= 64 * self.k.max(10) && now.late <= 0.05 && now.gap > rule.reach
    }

    fn ends_scoring(&mut self, _: usize, _: &[Best]) -> bool {
        false
    }
}

/// The cap is lifted while it seems to cost real queries this much more recall than it did trials.
const STRAIN: f32 = 0.018;

/// How many real queries are kept for the next calibration.
pub(super) const RECENT_QUERIES: usize = 256;

/// What searches have seen of real queries, which may be harder than calibration's.
#[derive(Debug, Default)]
pub(crate) struct Watch {
    /// The bits of a running mean like [`Rule::forgone`].
    forgone: AtomicU32,
    /// Queries since the last calibration for which the cap was lifted.
    strained: AtomicUsize,
    recent: Mutex<VecDeque<Vec<f32>>>,
}

impl Watch {
    /// Whether so many queries are hitting the cap that it would cost them the promised recall.
    pub(super) fn is_strained(&self, rule: &Rule) -> bool {
        f32::from_bits(self.forgone.load(Relaxed)) > rule.forgone + STRAIN
    }

    /// Notes a query without waiting for anything. Racing notes may be lost.
    pub(super) fn note(&self, rule: &Rule, point: &[f32], forgone: f32) {
        let mean = f32::from_bits(self.forgone.load(Relaxed));
        self.forgone.store((mean + (forgone - mean) / 48.0).max(1e-6).to_bits(), Relaxed);
        if self.is_strained(rule)
            && let Some(mut recent) = self.recent.try_lock()
        {
            self.strained.fetch_add(1, Relaxed);
            let full = recent.len() == RECENT_QUERIES;
            let mut slot = if full { recent.pop_front().unwrap_or_default() } else { Vec::new() };
            point.clone_into(&mut slot);
            recent.push_back(slot);
        }
    }

    /// The latest queries that came while searches were strained.
    pub(super) fn recent(&self) -> Vec<Vec<f32>> {
        self.recent.lock().iter().cloned().collect()
    }

    pub fn wants_calibration(&self) -> bool {
        self.strained.load(Relaxed) >= 2 * RECENT_QUERIES
    }

    pub fn calibrated(&self) {
        self.strained.store(0, Relaxed);
    }
}
