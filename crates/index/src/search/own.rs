//! Finding the leaves that could hold a record that lies right at the query.
//!
//! Recall is a mean, but a search for a record's own vector should always find it. So the primary
//! copies in these leaves are scanned whatever their rank.

use cellsync_codec::Metric;
use cellsync_kernels::groups::Optimism;

use super::frontier::Frontier;
use super::rivals;
use super::scope::Scope;
use super::stop::StopRule;
use crate::leaves::{Branch, LeafLanes, Probe};

/// A row was assigned to its nearest leaf. This many leave room for the leaves made since then.
const OWN_LEAVES: usize = 6;

/// An outlier is about as near to many leaves, whose order changes whenever their centroids move. So
/// up to this many are its own, if their squared distances are within this ratio of the third's.
const TIED_LEAVES: usize = 24;
const TIED: f32 = 1.035;

/// Their estimates are noisy, so one leaf in this many is measured to find them, up to so many.
const MEASURED_ONE_IN: usize = 64;
const MEASURED_LEAVES: usize = 160;

/// The query's own leaves, nearest first.
pub(super) struct OwnLeaves {
    pub probes: Vec<Probe>,
    /// Any other leaf whose squared distance turns out to be within this is one too.
    pub distance: f32,
    /// The lanes of the loose leaves, which are every query's own.
    pub loose: Vec<u32>,
    /// [`rivals::count`].
    pub rivals: f32,
}

/// Puts every leaf but the loose on the frontier, and finds the query's own among them. The residual
/// lists follow, since none of them is a row's own.
pub(super) fn rank_leaves(
    scope: &Scope<'_>,
    lanes: &mut LeafLanes,
    leaves: &mut Frontier,
) -> OwnLeaves {
    let (query, branches, mut loose) = (scope.query, scope.part.branches, Vec::new());
    let is_ranked = scope.part.rule != StopRule::EXHAUSTIVE;
    let trust = scope.part.records.trust();
    if !branches.iter().all(|branch| branch.is_intact(trust)) {
        scope.note_damage();
    }
    let mut picked = Vec::from_iter(Branch::positions(branches, false));
    lanes.estimate(branches, &picked, query, |branch, estimator| {
        let start = leaves.lanes() as u32;
        estimator.run(&mut leaves.sink(query, bytemuck::cast_slice(&branch.variances)));
        if is_ranked {
            loose.extend(branch.loose.iter().map(|leaf| start + leaf));
        }
    });
    loose.iter().for_each(|&lane| leaves.remove(lane as usize));
    let by_centroid = match query.metric() {
        Metric::Dot => Frontier::optimism(query, None),
        _ => Optimism::Variance(1.0),
    };
    let count = (leaves.lanes() / MEASURED_ONE_IN).clamp(4 * TIED_LEAVES, MEASURED_LEAVES);
    leaves.pick(count, by_centroid, &mut picked);
    let mut probes = scope.measure(lanes, &picked);
    let mut nearest = Vec::from_iter(probes.iter().map(|probe| scope.squared_distance(probe)));
    if nearest.len() > TIED_LEAVES {
        nearest.select_nth_unstable_by(TIED_LEAVES, f32::total_cmp);
        nearest.truncate(TIED_LEAVES);
    }
    nearest.sort_unstable_by(f32::total_cmp);
    let nth = |n: usize| nearest.iter().take(n).next_back().copied().unwrap_or(0.0);
    let distance = nth(OWN_LEAVES).max(TIED * nth(3)).min(nth(TIED_LEAVES));
    let rivals = rivals::count(scope, &probes);
    probes.retain(|probe| scope.may_hold_query(probe, distance));
    probes.sort_unstable_by(|a, b| a.distance.total_cmp(&b.distance));
    leaves.start_residual_lists();
    let lists = Vec::from_iter(Branch::positions(branches, true).filter(|_| is_ranked));
    lanes.estimate_more(branches, &lists, query, |branch, estimator| {
        estimator.run(&mut leaves.sink(query, bytemuck::cast_slice(&branch.variances)));
    });
    OwnLeaves { probes, distance, loose, rivals }
}
