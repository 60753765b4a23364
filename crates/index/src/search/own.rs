//! Finding the leaves that could hold a record that lies right at the query.
//!
//! Recall is a mean, but a search for a record's own vector should always find it. So the primary
//! copies in these leaves are scanned whatever their rank.

use cellsync_codec::Metric;
use cellsync_kernels::groups::Optimism;

use super::frontier::Frontier;
use super::rivals::{self, Squaring};
use super::scope::Scope;
use super::unopened::Unopened;
use super::workers::Workers;
use crate::leaves::LeafPosition;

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
    pub positions: Vec<LeafPosition>,
    /// Any other leaf whose squared distance turns out to be within this is one too.
    pub distance: f32,
    /// [`rivals::count`].
    pub rivals: f32,
    /// [`rivals::is_foreign`].
    pub is_foreign: bool,
    pub squaring: Squaring,
}

/// Finds the query's own leaves, and takes them out of the `unopened`. No residual list is a row's own.
pub(super) fn find(scope: &Scope<'_>, unopened: &mut Unopened, workers: &mut Workers) -> OwnLeaves {
    let query = scope.query;
    let by_centroid = match query.metric() {
        Metric::Dot => Frontier::optimism(query, None),
        _ => Optimism::Variance(1.0),
    };
    let count =
        (unopened.primary_lanes() / MEASURED_ONE_IN).clamp(4 * TIED_LEAVES, MEASURED_LEAVES);
    let mut probes = unopened.measure_best(scope, count, by_centroid, workers);
    let mut nearest = Vec::from_iter(probes.iter().map(|probe| scope.squared_distance(probe)));
    if nearest.len() > TIED_LEAVES {
        nearest.select_nth_unstable_by(TIED_LEAVES, f32::total_cmp);
        nearest.truncate(TIED_LEAVES);
    }
    nearest.sort_unstable_by(f32::total_cmp);
    let nth = |n: usize| nearest.iter().take(n).next_back().copied().unwrap_or(0.0);
    let distance = nth(OWN_LEAVES).max(TIED * nth(3)).min(nth(TIED_LEAVES));
    let (rivals, is_foreign) = (rivals::count(scope, &probes), rivals::is_foreign(scope, &probes));
    let squaring = Squaring::new(scope, &probes);
    probes.retain(|probe| scope.may_hold_query(probe, distance));
    probes.sort_unstable_by(|a, b| a.distance.total_cmp(&b.distance));
    probes.iter().for_each(|probe| unopened.remove(probe));
    OwnLeaves {
        positions: probes.iter().map(|probe| probe.position).collect(),
        distance,
        rivals,
        is_foreign,
        squaring,
    }
}
