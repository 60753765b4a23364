//! The stop rule: how many codes a search of one index scans.
//!
//! A search goes on while further codes are likely enough to hold a hit. It judges that mainly by how
//! late its [`witnesses`](super::witnesses) turned up, which needs no model of the data. The constants
//! were fitted to traces of many kinds of data and query: see journal/witnesses.md.

mod slack;

use serde::{Deserialize, Serialize};

use self::slack::slack;

/// Every search scans this many codes, which take less time than ranking the leaves does.
pub(super) const FLOOR: f32 = 2048.0;

/// The codes that each [`Progress::late`] witness is worth, times the root of the
/// [`Progress::plausible`] codes. Two typed letters need this many, and most queries half.
const CODES_PER_WITNESS: f32 = 290.0;

/// The spreads that say what is plausible know nothing of a topic that is too small for a leaf. So each
/// code past the floor counts as this many plausible ones, and all of them as that many at least.
const DOUBT: f32 = 0.1;
const LEAST_DOUBT: f32 = 10.0;

/// That worth falls as a scan grows. Their ratio to this power is about how much further it will go.
const FORECAST_POWER: f32 = 0.4;

/// A search that has had no late witness may have been unlucky, so it counts this many more.
const UNSEEN_WITNESSES: f32 = 0.4;

/// No search for ten hits has a lower ceiling, whatever calibration sees.
const LEAST_CEILING: f32 = 65_000.0;

/// Calibration chooses none higher among up to [`FULL_ROWS`].
const MOST_CEILING: f32 = 330_000.0;

/// A full tablet's rows. Among more, budgets grow as the root of the rows, and ceilings as the rows.
const FULL_ROWS: f32 = 2e6;

/// The ceiling grows as this power of [`Progress::depth`].
const DEPTH_POWER: f32 = 0.35;

/// With more late witnesses than this, the leaves hardly lead to the hits, and the ceiling rises.
/// A scan in random order would have sixteen.
const UNGUIDED_WITNESSES: f32 = 4.0;

/// With less [`Progress::guidance`], hits may lie anywhere, as those of one word do among sparse
/// vectors. That has under 0.05, and typed queries of text embeddings over 0.1.
const LEAST_GUIDANCE: f32 = 0.1;

/// Until this many codes every search has late witnesses, however well the leaves lead to its hits.
const GUIDANCE_CODES: f32 = 10_000.0;

/// Widths are trusted in the rounds that start within this share of the ceiling.
const TRUSTED_SHARE: f32 = 0.6;

/// How many codes within reach by chance alone may be left unscanned, for each ten hits. Most rows
/// have two codes and only one need be scanned, but real data has luckier directions than chance.
const LEFT_TO_CHANCE: f32 = 0.15;

/// What calibration chose for an index.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct StopRule {
    /// Multiplies what a witness is worth. It is 1 unless trials missed too much.
    pub effort: f32,
    /// The most codes that a search of this index alone scans for ten hits, if the leaves lead to them.
    pub ceiling: f32,
}

/// Where a search of one index stands.
#[derive(Clone, Copy, Debug)]
pub(super) struct Progress {
    /// The codes scanned so far.
    pub scanned: f32,
    /// [`Witnesses::late`](super::witnesses::Witnesses::late).
    pub late: f32,
    /// How much nearer than usual the good leaves are, as a share of how much nearer the hits are.
    pub guidance: f32,
    /// [`Witnesses::latest_hit`](super::witnesses::Witnesses::latest_hit).
    pub latest_hit: f32,
    /// The worst hit's squared distance, over the median variance of the opened leaves' blocks.
    pub remoteness: f32,
    /// The worst hit's squared distance, over the usual row's.
    pub unlikeness: f32,
    /// [`rivals::is_foreign`](super::rivals::is_foreign).
    pub is_foreign: bool,
    /// The codes in the leaves that are about as near to the query as its nearest.
    pub in_rivals: f32,
    /// The hits wanted, over ten. A filter that passes one row in `n` multiplies it by `n`.
    pub depth: f32,
    /// This index's rows, and their share of all that the search covers.
    pub rows: f32,
    pub share: f32,
    /// The unscanned codes of all the indexes, each weighed by how plausibly it is nearer than the worst hit.
    pub plausible: f32,
    /// How many of this index's would be nearer if they lay around their centroids in random directions.
    pub by_chance: f32,
}

impl StopRule {
    /// For an index whose leaves can't be trusted to lead to hits: every search scans all of it.
    pub const EXHAUSTIVE: StopRule = StopRule { effort: f32::INFINITY, ceiling: f32::INFINITY };

    /// For sound leaves that calibration has yet to try.
    pub const CAUTIOUS: StopRule = StopRule { effort: 1.5, ceiling: f32::INFINITY };

    /// The rule for an older release's leaves. They have no residual lists, which typed words rely on.
    pub fn without_residual_lists(self) -> StopRule {
        StopRule { effort: self.effort.max(6.0), ceiling: self.ceiling.max(260_000.0) }
    }

    /// The codes that the search is likely to need in all. It ends once it has scanned that many.
    pub(super) fn budget(&self, now: &Progress) -> f32 {
        let witnesses = now.weighted_late() + UNSEEN_WITNESSES * now.share.sqrt();
        let plausible = now.plausible + (DOUBT * (now.scanned - FLOOR)).max(LEAST_DOUBT);
        let worth = self.effort
            * now.stretch()
            * CODES_PER_WITNESS
            * witnesses
            * (now.size() * plausible).sqrt();
        let needed = now.scanned * libm::powf(worth / now.scanned.max(1.0), FORECAST_POWER);

        // Several indexes share the ceiling by their sizes, or by where the witnesses lie.
        let unguided = now.weighted_late() / UNGUIDED_WITNESSES;
        let ceiling = self.whole_ceiling(now) * now.share.max(unguided).max(unguided * unguided);
        needed.min(ceiling).max(slack(now, self.ceiling)).max(now.chance_budget()).max(FLOOR)
    }

    /// Whether the next round is to favour wide leaves and blocks. Slack past the ceiling is for hits that
    /// widths don't lead to. Residual lists are the widest groups and would take it all, though a third of
    /// the rows are in none.
    pub(super) fn trusts_widths(&self, now: &Progress) -> bool {
        let trusted = TRUSTED_SHARE * self.whole_ceiling(now) * now.share;
        !(trusted..slack(now, self.ceiling)).contains(&now.scanned)
    }

    /// The ceiling that one index of all the search's rows would have.
    fn whole_ceiling(&self, now: &Progress) -> f32 {
        let ceiling = (self.ceiling / now.share.sqrt()).max(LEAST_CEILING * now.size());
        now.stretch() * ceiling.min(MOST_CEILING * now.size())
    }
}

impl Progress {
    /// How many full tablets the search covers, or 1 if it covers less.
    pub fn size(&self) -> f32 {
        (self.rows / self.share / FULL_ROWS).max(1.0)
    }

    /// How many times as far as a search for ten hits it goes.
    pub fn stretch(&self) -> f32 {
        libm::powf(self.depth.max(1.0), DEPTH_POWER)
    }

    /// The late witnesses. Each stands for many more if no leaf led to it, since they won't get rarer.
    fn weighted_late(&self) -> f32 {
        let is_unguided = self.scanned > GUIDANCE_CODES && self.guidance < LEAST_GUIDANCE;
        let lack = if is_unguided { LEAST_GUIDANCE / self.guidance.max(0.03) } else { 1.0 };
        self.late * lack.powi(4)
    }

    /// What takes a search past any ceiling: hits that are no nearer than chance brings rows.
    pub fn chance_budget(&self) -> f32 {
        self.scanned * self.by_chance / (LEFT_TO_CHANCE * self.depth * self.share)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const CEILING: f32 = 100_000.0;
    const RULE: StopRule = StopRule { effort: 1.0, ceiling: CEILING };
    const EASY: Progress = Progress {
        scanned: 20_000.0,
        late: 0.0,
        guidance: 0.3,
        latest_hit: 0.0,
        remoteness: 2.0,
        unlikeness: 0.6,
        is_foreign: false,
        in_rivals: 0.0,
        depth: 1.0,
        rows: FULL_ROWS,
        share: 1.0,
        plausible: 1000.0,
        by_chance: 0.0,
    };
    const HARD: Progress = Progress { scanned: CEILING, late: 3.0, plausible: 1e8, ..EASY };

    #[test]
    fn late_witnesses_keep_a_search_going_even_if_nothing_plausible_is_left() {
        assert!(RULE.budget(&EASY) < EASY.scanned);
        assert!(RULE.budget(&Progress { late: 5.0, plausible: 0.0, ..EASY }) > EASY.scanned);
    }

    #[test]
    fn a_filter_chance_or_unguided_hits_take_a_search_past_the_ceiling() {
        assert_eq!(RULE.budget(&HARD), CEILING);
        assert!(RULE.budget(&Progress { depth: 10.0, ..HARD }) > CEILING);
        assert!(RULE.budget(&Progress { by_chance: 5.0, ..HARD }) > CEILING);
        assert!(RULE.budget(&Progress { guidance: 0.04, ..HARD }) > FULL_ROWS / 2.0);
    }

    #[test]
    fn a_hit_far_past_the_calibrated_ceiling_takes_a_search_on_without_trusting_widths() {
        let now = Progress { latest_hit: 80_000.0, unlikeness: 0.3, ..HARD };
        assert!(RULE.budget(&now) == CEILING && RULE.trusts_widths(&now));
        let easy_index = StopRule { ceiling: 10_000.0, ..RULE };
        assert!(easy_index.budget(&now) > 4.0 * now.scanned && !easy_index.trusts_widths(&now));
    }

    #[test]
    fn remote_hits_get_slack_unless_they_are_far_nearer_than_the_usual_row() {
        let remote = Progress { remoteness: 5.0, ..EASY };
        assert!(RULE.budget(&remote) > CEILING);
        assert!(RULE.budget(&Progress { unlikeness: 0.3, ..remote }) < EASY.scanned);
    }

    #[test]
    fn a_small_index_beside_a_large_one_is_scanned_far_only_if_it_has_witnesses() {
        let small = Progress { scanned: FLOOR, rows: 20_000.0, share: 0.01, ..EASY };
        assert_eq!(RULE.budget(&small), FLOOR);
        assert!(RULE.budget(&Progress { late: 3.0, ..small }) > 2.0 * FLOOR);
    }
}
