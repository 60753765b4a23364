//! When a search has scanned enough.
//!
//! Blocks are scanned best first. A search stops once the next is far enough behind the first
//! leaf; the more it has found lately, the farther that must be. A few queries would go on for
//! very long, so there is also a cap, which stretches whenever it is costing too much recall.

use cellsync_kernels::signs::LANES;
use serde::{Deserialize, Serialize};

use super::Part;
use super::rescore::Best;
use crate::filter::Selection;

/// How far a search has come, as it is about to scan more blocks.
#[derive(Clone, Copy, Debug)]
pub(super) struct Progress {
    /// Leaves opened, blocks visited and codes scanned so far. Under a filter, only matching codes
    /// count.
    pub leaves: u32,
    pub blocks: u32,
    pub scanned: u32,
    /// How far those rank behind the first leaf, in [`crate::leaves::Aim::rank_unit`]s.
    pub gap: f32,
    /// The share of the best rows so far that came in the second half of the scan. On average it
    /// is about the share that is still to be found, whatever the data.
    pub late: f32,
    /// The share of them that this part has given.
    pub share: f32,
    /// The share of the next codes that chance alone would put among them.
    pub chance: f32,
    /// Whether those rows are all near-duplicates of the query.
    pub in_burst: bool,
}

/// How much farther a search reaches for what it has found lately.
const PATIENCE: f32 = 5.0;

/// A search that is still finding this much ignores the cap.
pub(super) const STILL_FINDING: f32 = 0.3;

/// No search ends while as many codes again would hold this share of its hits by chance alone.
const LEFT_TO_CHANCE: f32 = 0.05;

/// While as many codes again would hold this many hits by chance alone, the cap is [`THIN`] times as
/// wide. Such hits are of a topic with few rows, which lie apart, and few trials are like that.
const NEAR_CHANCE: f32 = 0.001;
const THIN: f32 = 8.0;

/// A search that is still among chance hits at this many times the cap gets a thorough walk too.
const LOST: f32 = 2.0;

/// Past this many times the cap, a search may end only when ever less is still turning up.
const OUTLIER: f32 = 4.0;

/// A search that has scanned this many times the cap has neighbours all over the index. A lull
/// there is luck, so only its gap can end it.
const HOPELESS: f32 = 8.0;

/// Near-duplicates share their signs, so one unlucky estimate loses them all. Among this few rows
/// they can be most of the answers, and bounds that are [`SURE`] cost next to nothing.
const FEW_ROWS: usize = 1024;
const SURE: f32 = 5.0;

/// A thorough walk that has scanned a code for every so many rows would mostly go on to a third of
/// them or more. Scanning every row once, in the order that they lie in, is then quicker.
const WHOLE_AT: usize = 24;

/// A walk that wasn't lost often ends within this many codes, however few the rows.
const SHORT_WALK: usize = 1 << 15;

impl Progress {
    /// Whether chance alone leaves few of the top `k` to be found.
    #[inline]
    pub fn is_past_luck(&self, k: f32) -> bool {
        self.chance * self.scanned as f32 <= LEFT_TO_CHANCE * k
    }

    /// The greatest [`Rule::reach`] that stops here, under a cap of `cap`.
    #[inline]
    pub fn pressure(&self, cap: f32) -> f32 {
        let spent = (self.scanned as f32 / cap).min(1.0).sqrt().sqrt();
        self.gap * spent / (1.0 + PATIENCE * self.late)
    }
}

/// The thresholds that calibration chose for an index, and what it saw of them.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Rule {
    /// The [`Progress::pressure`] that ends a search.
    pub(super) reach: f32,
    /// No search ends at a smaller gap. Hardly any trial did, so they say nothing of such queries.
    pub(super) least_gap: f32,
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
    /// Whether it must know when each row was first met. A row's two copies are compared only
    /// within a batch of candidates, so all are then one batch, even if they are on the disk.
    const DATES_ROWS: bool = false;
    /// Whether candidates are scored as they are met, which makes the pool's limit exact.
    const SCORES_AT_ONCE: bool = false;

    /// About how many candidates it will let be scored.
    fn depth(&self) -> usize {
        usize::MAX
    }

    /// How many standard errors a row's bound lies under its estimate.
    fn doubt(&self) -> f32 {
        doubt_at(self.depth())
    }

    /// Whether to skip the rest of a part's leaves.
    fn ends_scan(&mut self, part: u32, now: Progress) -> bool;

    /// Whether to scan every row of a part instead, after visiting so many of its `codes`.
    fn prefers_whole(&self, _part: &Part<'_>, _codes: usize) -> bool {
        false
    }

    /// Whether to skip the candidates after the first `scored`.
    fn ends_scoring(&mut self, _scored: usize, _best: &[Best]) -> bool {
        false
    }

    /// Whether it gave a scan up as lost among chance hits.
    fn is_lost(&self) -> bool {
        false
    }

    /// Whether a [`Thorough`] walk must follow, given whether estimates have flattered the leaders.
    fn is_unsure(&mut self, _flattered: bool) -> bool {
        false
    }
}

/// The more candidates one-bit codes leave, the nearer to the kth the true neighbours are, and the
/// likelier to be missed.
fn doubt_at(depth: usize) -> f32 {
    (2.0 + (depth as f32 / 32.0).ln() / 4.0).min(2.8)
}

/// The share of `best` that came from the second half of the `scored` candidates.
pub(super) fn scored_late(scored: usize, best: &[Best]) -> f32 {
    best.iter().filter(|best| best.position >= scored / 2).count() as f32 / best.len() as f32
}

/// Holds an unfiltered search to its parts' rules. The largest part keeps the watch for all.
pub(super) struct Ruled<'a> {
    parts: &'a [Part<'a>],
    /// The search's `k` over ten, or 1.
    wider: f32,
    /// [`Watch::stretch`].
    stretch: f32,
    depth: f32,
    /// How many times its cap the longest scan has been.
    overrun: f32,
    /// This search's share of [`Rule::forgone`].
    forgone: f32,
    /// Whether a cap has ended a scan, and whether one has been given up as lost among chance hits.
    capped: bool,
    lost: bool,
}

impl<'a> Ruled<'a> {
    pub fn new(parts: &'a [Part<'a>], k: usize) -> Ruled<'a> {
        let wider = (k as f32 / 10.0).max(1.0);
        let stretch = largest(parts).map_or(1.0, |part| part.watch.stretch());
        let depth = parts.iter().filter_map(|part| Some(part.rule?.depth)).max();
        let depth = depth.map_or(f32::MAX, |depth| depth as f32 * wider);
        Ruled {
            parts,
            wider,
            stretch,
            depth,
            overrun: 0.0,
            forgone: 0.0,
            capped: false,
            lost: false,
        }
    }

    /// Notes how the search went.
    pub fn finish(self) {
        if let Some(Part { rule: Some(rule), watch, .. }) = largest(self.parts) {
            watch.note(self.overrun, self.forgone, rule.forgone);
        }
    }

    fn forgo(&mut self, late: f32) -> bool {
        // A query that ran far past the cap is lost to p99 already, so it may as well be right.
        let ends =
            self.overrun < HOPELESS && late < STILL_FINDING * (OUTLIER / self.overrun).min(1.0);
        self.forgone += if ends { late } else { 0.0 };
        ends
    }
}

fn largest<'a>(parts: &'a [Part<'a>]) -> Option<&'a Part<'a>> {
    parts.iter().max_by_key(|part| part.firsts)
}

impl Brake for Ruled<'_> {
    fn doubt(&self) -> f32 {
        let is_small = self.parts.iter().all(|part| part.firsts <= FEW_ROWS);
        if is_small { SURE } else { doubt_at(self.depth()) }
    }

    fn depth(&self) -> usize {
        (self.depth * self.stretch.max(self.overrun)) as usize
    }

    #[inline]
    fn ends_scan(&mut self, part: u32, now: Progress) -> bool {
        let part = &self.parts[part as usize];
        let Some(rule) = &part.rule else { return false };
        // Dead rows take up room in the leaves, but find nothing.
        let crowding = (part.firsts as f32 / part.records.count() as f32).sqrt();
        let cap = rule.cap * part.firsts as f32 * self.wider.sqrt() * crowding;
        self.overrun = self.overrun.max(now.scanned as f32 / cap);
        // A part that holds few of the neighbours is worth less work.
        let worth = || (cap * now.share.max(0.1).cbrt()).max(cap.min(2048.0));
        if !now.is_past_luck(10.0 * self.wider) {
            self.lost |= now.scanned as f32 > LOST * cap;
            // The thorough walk will then scan every row, so more of this one would be wasted.
            let is_futile = self.lost && now.scanned as usize > part.firsts / WHOLE_AT;
            return is_futile || now.scanned as f32 > THIN * cap;
        }
        if now.gap <= rule.least_gap || now.pressure(cap) > rule.reach * crowding {
            return now.gap > rule.least_gap;
        }
        let thin =
            if now.chance * now.scanned as f32 > NEAR_CHANCE * self.wider { THIN } else { 1.0 };
        let ends = now.scanned as f32 >= worth() * self.stretch * thin && self.forgo(now.late);
        self.capped |= ends;
        ends
    }

    #[inline]
    fn ends_scoring(&mut self, scored: usize, best: &[Best]) -> bool {
        scored >= self.depth() && (self.lost || self.forgo(scored_late(scored, best)))
    }

    fn is_lost(&self) -> bool {
        self.lost
    }

    fn is_unsure(&mut self, flattered: bool) -> bool {
        let is_unsure = self.lost || (self.capped && flattered);
        if is_unsure {
            self.forgone = 0.0;
        }
        is_unsure
    }
}

/// Stops the second walk of a search whose hits are little nearer than chance would bring rows.
/// Calibration knows nothing of such a query, but chance can be calculated.
pub(super) struct Thorough {
    pub k: usize,
    /// The codes that the first walk scanned.
    pub least: u32,
    /// Whether the hits are near-duplicates.
    pub is_bunched: bool,
    /// Whether the first walk was lost among chance hits.
    pub is_lost: bool,
}

/// Bounds needn't be wide against an exact limit.
const THOROUGH_DOUBT: f32 = 2.2;

/// The share of [`LEFT_TO_CHANCE`] that is left, since all of such a query's hits are chance ones.
const THOROUGH_SHARE: f32 = 0.2;

/// Real data has luckier directions than chance allows for, and they show as late hits.
const THOROUGH_LATE: f32 = 0.05;

impl Brake for Thorough {
    const SCORES_AT_ONCE: bool = true;

    fn doubt(&self) -> f32 {
        if self.is_bunched { SURE } else { THOROUGH_DOUBT }
    }

    fn prefers_whole(&self, part: &Part<'_>, codes: usize) -> bool {
        let long = part.firsts / WHOLE_AT;
        // It won't end before it has scanned as much as the first walk.
        codes > long.max(SHORT_WALK) || (self.is_lost && self.least as usize > long)
    }

    fn ends_scan(&mut self, _: u32, now: Progress) -> bool {
        now.blocks >= self.least / LANES as u32
            && now.late < THOROUGH_LATE
            && now.is_past_luck(THOROUGH_SHARE * self.k.max(10) as f32)
    }
}

/// Stops a filtered search. No calibration has seen its matches, which may lie anywhere, so it goes
/// on until the second half of those that it has met has given nothing, or later next to nothing.
pub(super) struct Patient<'a> {
    pub parts: &'a [Part<'a>],
    pub selections: &'a [Selection],
    pub k: usize,
}

/// After this many leaves, which take about a millisecond, one leader in twenty may be late, and
/// a smaller gap will do.
const TIRING_LEAVES: f32 = 700.0;

impl Brake for Patient<'_> {
    fn ends_scan(&mut self, part: u32, now: Progress) -> bool {
        let (selection, part) = (&self.selections[part as usize], &self.parts[part as usize]);
        let Some(rule) = &part.rule else { return false };
        // The matches are an index of their own, and a cap goes by about the root of the size.
        let size = selection.at_most() as f32 * part.firsts as f32 * self.k.max(10) as f32 / 10.0;
        // The more rows match, the more a search is like the trials.
        let share = selection.at_most() as f32 / part.firsts as f32;
        let tiredness = now.leaves as f32 / TIRING_LEAVES;
        now.scanned as f32 >= rule.cap * size.sqrt()
            && now.gap * tiredness.max(1.0) > rule.reach
            && now.late <= (tiredness / 20.0 + share / 6.0).min(0.15)
    }
}
