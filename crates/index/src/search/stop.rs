//! The stop rule: how many codes a search of one index scans.

use serde::{Deserialize, Serialize};

/// Every search scans this many codes, which take less time than ranking the leaves does.
pub(super) const FLOOR: f32 = 2048.0;

/// How many codes within reach by chance alone may be left unscanned, for each ten hits. Most rows
/// have two codes and only one need be scanned, but real data has luckier directions than chance.
const LEFT_TO_CHANCE: f32 = 0.15;

/// The ceiling grows as this power of [`Progress::depth`].
const DEPTH_POWER: f32 = 0.35;

/// A search that has found a better hit in the last three quarters of its scan goes up to this many
/// times as far before it stops early. Such searches miss about four times as much. Hits within the
/// floor don't count, since every search has those.
const LATE_HIT_BUDGET: f32 = 2.0;

/// With less [`Progress::guidance`], hits may lie anywhere, as those of one word do among sparse
/// vectors. That has under 0.04, and typed queries of text embeddings over 0.08.
const LEAST_GUIDANCE: f32 = 0.06;

/// With less, a search is too near that case to stop before the ceiling.
const EARLY_GUIDANCE: f32 = 0.15;

/// No search stops early before this many times [`Progress::in_rivals`]. Blocks are chosen by their
/// ranks, and an outlier's block ranks low among those of its leaf.
const RIVALS_BUDGET: f32 = 4.0;

/// A hard query of a full tablet scans this many codes, so any search can afford to.
const AFFORDABLE: f32 = 200_000.0;

/// The thresholds that calibration chose for an index.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct StopRule {
    /// The budget for the top ten of a hard query.
    pub ceiling: f32,
    /// How many [`Progress::plausible`] codes may be left for each that was scanned.
    pub tolerance: f32,
}

/// Where a search of one index stands.
#[derive(Clone, Copy, Debug)]
pub(super) struct Progress {
    /// The codes scanned so far.
    pub scanned: f32,
    /// How many had been scanned when a better hit was last found.
    pub improved_at: f32,
    /// How much nearer than usual the good leaves were then, as a share of how much nearer the hits are.
    pub guidance: f32,
    /// The codes in the leaves that are about as near to the query as its nearest.
    pub in_rivals: f32,
    /// The hits wanted, over ten. A filter that passes one row in `n` multiplies it by `n`.
    pub depth: f32,
    /// How many times rarer a filter's matches are in what was scanned than in the whole index.
    pub off_topic: f32,
    /// This index's share of all the rows that the search covers, and so of the hits that it may lose.
    pub share: f32,
    /// The unscanned codes, each weighed by how plausibly it is nearer than the worst hit.
    pub plausible: f32,
    /// How many of them would be nearer if they lay around their centroids in random directions.
    pub by_chance: f32,
}

impl StopRule {
    /// For an index that calibration has yet to see: every search scans all of it.
    pub const EXHAUSTIVE: StopRule = StopRule { ceiling: f32::INFINITY, tolerance: 0.0 };

    /// The rule for an index that has this `share` of the rows that a search covers. Real queries can
    /// be harder than any trial, so a doubtful one stops no sooner than time demands.
    pub(super) fn with_slack(self, share: f32) -> StopRule {
        StopRule { ceiling: self.ceiling.max(share * AFFORDABLE), ..self }
    }

    /// The codes that the search needs in all. It ends once it has scanned that many.
    pub(super) fn budget(&self, now: &Progress) -> f32 {
        // A filter that leaves out the query's topic leaves only scattered hits.
        let depth = libm::powf(now.depth.max(1.0), DEPTH_POWER) * now.off_topic.max(1.0).sqrt();
        let ceiling = self.ceiling * depth;
        // It stops short of the ceiling only if little that is left could hold a better hit.
        let early = (now.scanned * now.plausible / (self.tolerance * now.share)).sqrt();
        // Hits that are still coming are likelier to go on coming than that weight says.
        let since_hit = if now.has_late_hit() { 4.0 * now.improved_at } else { 0.0 };
        let early = since_hit.min(LATE_HIT_BUDGET * early).max(early);
        let early = if now.is_guided_under(EARLY_GUIDANCE) { ceiling } else { early };
        // This trusts neither the spreads nor calibration.
        let early = early.max(RIVALS_BUDGET * now.in_rivals);
        ceiling.min(early).max(now.uncalibrated_budget()).max(FLOOR)
    }
}

/// No ceiling is lower, whatever calibration sees: real queries can be unlike all its trials.
/// A small index has the fewest trials, and scanning all of it takes about a tenth of a millisecond.
pub(super) fn least_ceiling(rows: usize) -> f32 {
    (140.0 * (rows as f32).sqrt()).min(rows as f32 / 10.0).max(16_384.0)
}

/// No ceiling is higher. Trials ask for more only where their neighbours are little nearer than chance
/// would bring them, and a search for such neighbours goes past any ceiling.
pub(super) fn most_ceiling(rows: usize) -> f32 {
    (rows / 6).max(rows.min(1 << 18)) as f32
}

impl Progress {
    fn has_late_hit(&self) -> bool {
        self.improved_at > 1.5 * FLOOR
    }

    /// Hits within the floor say nothing of how well the leaves lead to others.
    fn is_guided_under(&self, guidance: f32) -> bool {
        self.has_late_hit() && self.guidance < guidance
    }

    /// What takes a search past any ceiling: hits that the leaves don't lead to, or that are no nearer
    /// than chance brings rows.
    pub fn uncalibrated_budget(&self) -> f32 {
        if self.is_guided_under(LEAST_GUIDANCE) {
            return f32::INFINITY;
        }
        self.scanned * self.by_chance / (LEFT_TO_CHANCE * self.depth * self.share)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const RULE: StopRule = StopRule { ceiling: 200_000.0, tolerance: 0.1 };
    const EASY: Progress = Progress {
        scanned: 20_000.0,
        improved_at: FLOOR,
        guidance: 0.3,
        in_rivals: 0.0,
        depth: 1.0,
        off_topic: 1.0,
        share: 1.0,
        plausible: 1000.0,
        by_chance: 0.0,
    };
    const HARD: Progress = Progress { plausible: 1e9, ..EASY };

    #[test]
    fn a_late_hit_puts_off_an_early_stop_unless_nothing_plausible_is_left() {
        let late = Progress { improved_at: EASY.scanned, ..EASY };
        assert!(RULE.budget(&EASY) < EASY.scanned);
        assert!(RULE.budget(&late) > EASY.scanned);
        assert!(RULE.budget(&Progress { plausible: 10.0, ..late }) < EASY.scanned);
    }

    #[test]
    fn a_late_hit_that_no_leaf_led_to_has_everything_scanned() {
        let unguided = Progress { guidance: 0.02, ..EASY };
        assert!(RULE.budget(&unguided) < EASY.scanned);
        let late = Progress { improved_at: EASY.scanned, ..unguided };
        assert_eq!(RULE.budget(&late), f32::INFINITY);
        assert_eq!(RULE.budget(&Progress { guidance: 0.1, ..late }), RULE.ceiling);
    }

    #[test]
    fn only_a_filter_or_chance_takes_a_guided_search_past_the_ceiling() {
        let filtered = Progress { depth: 10.0, ..HARD };
        assert_eq!(RULE.budget(&Progress { improved_at: HARD.scanned, ..HARD }), RULE.ceiling);
        assert!(RULE.budget(&filtered) > RULE.ceiling);
        assert!(RULE.budget(&Progress { off_topic: 3.0, ..filtered }) > RULE.budget(&filtered));
        assert!(RULE.budget(&Progress { by_chance: 5.0, ..HARD }) > RULE.ceiling);
    }
}
