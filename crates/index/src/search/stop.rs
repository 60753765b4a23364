//! The stop rule: how many codes a search of one index scans.
//!
//! A search goes on while further codes are likely enough to hold a hit. It judges that mainly by how
//! late its [`witnesses`](super::witnesses) turned up, which needs no model of the data. The constants
//! were fitted to traces of many kinds of data and query: see journal/witnesses.md.

use serde::{Deserialize, Serialize};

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

/// Hits can be too rare for any witness to show, as rows with a weak trait are among leaves about
/// subjects. So a doubtful query scans this many codes if the rows are few enough for that to find them.
/// The slack is whole up to the first number of rows, and gone at the second.
const SLACK: f32 = 240_000.0;
const SLACK_ROWS: [f32; 2] = [1_200_000.0, 1_800_000.0];

/// Among no more rows, the slack is one pass over them all, which takes little longer.
const WHOLE_ROWS: f32 = 600_000.0;

/// A query is doubtful if it has had a hit past the floor with less [`Progress::guidance`] than this.
const SURE_GUIDANCE: f32 = 0.15;

/// A foreign query is doubtful. With less guidance than this, it has all the slack among any number of
/// rows. A photo of a new thing can be foreign, but has more.
const FOREIGN_GUIDANCE: f32 = 0.4;

/// A query is also doubtful until this many times [`Progress::in_rivals`], since an outlier's block ranks low in its leaf.
const RIVALS_BUDGET: f32 = 4.0;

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
    /// Whether any of the hits turned up past the floor.
    pub has_late_hit: bool,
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
        let size = (now.rows / now.share / FULL_ROWS).max(1.0);
        let depth = libm::powf(now.depth.max(1.0), DEPTH_POWER);
        let witnesses = now.weighted_late() + UNSEEN_WITNESSES * now.share.sqrt();
        let plausible = now.plausible + (DOUBT * (now.scanned - FLOOR)).max(LEAST_DOUBT);
        let worth = self.effort * depth * CODES_PER_WITNESS * witnesses * (size * plausible).sqrt();
        let needed = now.scanned * libm::powf(worth / now.scanned.max(1.0), FORECAST_POWER);

        // What one index of all the rows would have.
        let ceiling = (self.ceiling / now.share.sqrt()).max(LEAST_CEILING * size);
        let ceiling = depth * ceiling.min(MOST_CEILING * size);
        // Several indexes share the ceiling by their sizes, or by where the witnesses lie.
        let unguided = now.weighted_late() / UNGUIDED_WITNESSES;
        let ceiling = ceiling * now.share.max(unguided).max(unguided * unguided);
        needed.min(ceiling).max(now.slack(depth)).max(now.chance_budget()).max(FLOOR)
    }
}

impl Progress {
    /// The codes to scan whatever the witnesses say, if ceilings are `depth` times as high.
    fn slack(&self, depth: f32) -> f32 {
        let ([few, many], all_rows) = (SLACK_ROWS, self.rows / self.share);
        let codes = if all_rows <= WHOLE_ROWS {
            SLACK.max(all_rows)
        } else if self.is_foreign && self.guidance < FOREIGN_GUIDANCE {
            SLACK
        } else {
            SLACK * ((many - all_rows) / (many - few)).clamp(0.0, 1.0)
        };
        let most = codes * depth * self.share;
        let is_unguided = self.has_late_hit && self.guidance < SURE_GUIDANCE;
        if is_unguided || self.is_foreign { most } else { most.min(RIVALS_BUDGET * self.in_rivals) }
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
        has_late_hit: false,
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
    fn a_small_index_beside_a_large_one_is_scanned_far_only_if_it_has_witnesses() {
        let small = Progress { scanned: FLOOR, rows: 20_000.0, share: 0.01, ..EASY };
        assert_eq!(RULE.budget(&small), FLOOR);
        assert!(RULE.budget(&Progress { late: 3.0, ..small }) > 2.0 * FLOOR);
    }
}
