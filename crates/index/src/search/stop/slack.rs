//! Slack: the codes that a search scans whatever its witnesses say.
//!
//! Hits can be too rare for any witness to show, as rows with a weak trait are among leaves about
//! subjects. A *doubtful* query may have such hits, and gets slack if the rows are few enough for that
//! to find them. A *lost* query shows stronger signs, and gets slack among any number of rows. See
//! journal/bugs/weak-traits.md.

use std::ops::Range;

use super::{FLOOR, Progress};

/// A doubtful query scans this many codes among up to the first number of rows, and none at the second.
const SLACK: f32 = 240_000.0;
const SLACK_ROWS: [f32; 2] = [1_200_000.0, 1_800_000.0];

/// Among no more rows, the slack is one pass over them all, which takes little longer.
const WHOLE_ROWS: f32 = 600_000.0;

/// A query is doubtful if it has had a hit past the floor with less [`Progress::guidance`] than this.
const SURE_GUIDANCE: f32 = 0.15;

/// A query is also doubtful until this many times [`Progress::in_rivals`], since an outlier's block ranks low in its leaf.
const RIVALS_BUDGET: f32 = 4.0;

/// A query that is foreign, or whose hits are weak, is lost if it has less guidance than this. A photo
/// of a new thing can be either, but has more.
const LOST_GUIDANCE: f32 = 0.4;

/// The [`Progress::remoteness`] of remote hits. Those of stored rows have about 2, and those of typed or
/// noisy queries up to 3.5. Past the range, blocks hold near-copies and say nothing of how rows vary.
const REMOTE: Range<f32> = 3.7..12.0;

/// The worst hit's squared distance grows about as this power of [`Progress::depth`].
const DISTANCE_POWER: f32 = 0.07;

/// Hits with more [`Progress::unlikeness`] are weak: a trait alone could bring a row as near. Typed text
/// has such hits too, so they count only if they are remote, or the index is easy.
const WEAK_UNLIKENESS: f32 = 0.5;

/// An index with a lower calibrated ceiling is easy. Its subjects lie apart, so its trials never had to
/// follow one into another. Generated embeddings have twice this, and text more.
const EASY_CEILING: f32 = 25_000.0;

/// A query is also lost once a hit has taken this many times the calibrated ceiling, since the trials
/// then say nothing of it.
const LOST_CEILINGS: f32 = 3.0;

/// A lost query scans this many times the codes that its latest hit took.
const PATIENCE: f32 = 6.0;

/// The slack of a search in an index whose calibration chose this `ceiling`.
pub(super) fn slack(now: &Progress, ceiling: f32) -> f32 {
    let ([few, many], all_rows) = (SLACK_ROWS, now.rows / now.share);
    let codes = if all_rows <= WHOLE_ROWS { SLACK.max(all_rows) } else { SLACK * now.size() };
    let full = codes * now.stretch() * now.share;
    if is_lost(now, ceiling) {
        return full.max(PATIENCE * now.latest_hit);
    }
    let most = full * ((many - all_rows) / (many - few)).clamp(0.0, 1.0);
    let is_unguided = now.latest_hit > FLOOR && now.guidance < SURE_GUIDANCE;
    if is_unguided || now.is_foreign { most } else { most.min(RIVALS_BUDGET * now.in_rivals) }
}

fn is_lost(now: &Progress, ceiling: f32) -> bool {
    let farther = libm::powf(now.depth.max(1.0), DISTANCE_POWER);
    let [remoteness, unlikeness] = [now.remoteness, now.unlikeness].map(|ratio| ratio / farther);
    let may_be_for_a_trait =
        unlikeness > WEAK_UNLIKENESS && (ceiling < EASY_CEILING || REMOTE.contains(&remoteness));
    ((now.is_foreign || may_be_for_a_trait) && now.guidance < LOST_GUIDANCE)
        || now.latest_hit > LOST_CEILINGS * ceiling * now.stretch()
}
