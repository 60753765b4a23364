//! Scanning some leaves, and judging whether to score a filter's matches instead.

use std::ops::Range;

use cellsync_kernels::prefetch;
use cellsync_kernels::signs::LANES;

use super::Part;
use super::blocks::{self, Harvest, OpenList};
use super::lookahead::Lookahead;
use super::scope::Scope;
use super::traffic::Stage;
use super::unscanned::Portion;
use crate::filter::Selection;
use crate::leaves::Leaf;

/// How many leaves lie between the one whose rows are tested and the one whose rows are fetched.
const LEAVES_AHEAD: usize = 1;
/// So many leaves fit a core's own cache.
const CHECKED_TOGETHER: usize = 16;

/// The time that testing a row takes, and that scoring a match does, as multiples of the time to scan a code.
const ROW_COST: f32 = 0.15;
const MATCH_COST: f32 = 7.0;

/// Scoring more matches than this is worth measuring the leaves first, which may rule most of them out.
const AFFORDABLE_MATCHES: f32 = 50_000.0;

/// A filter with no more matches than this has them all scored. Their codes may be on the disk.
const FEW_MATCHES: usize = 1500;

/// If no more than one row in this many matches, measuring the leaves takes as long as the matches' codes do.
const SPARSE_ONE_IN: usize = 128;

/// Whether a filter has so few `matches` in some `parts` that their leaves aren't worth measuring.
pub(super) fn are_sparse(matches: usize, parts: &[Part<'_>]) -> bool {
    let rows: usize = parts.iter().map(|part| part.rows).sum();
    let is_affordable = matches as f32 <= AFFORDABLE_MATCHES
        && parts.iter().all(|part| part.records.can_score_thousands());
    matches <= FEW_MATCHES || is_affordable && matches <= rows / SPARSE_ONE_IN
}

/// Whether scoring all of a `part`'s `matches` is quicker than scanning this `share` of its leaves,
/// and testing planes for as long as it takes to scan `sifted` rows.
pub(super) fn is_scoring_quicker(
    part: &Part<'_>,
    matches: &Selection,
    share: f32,
    sifted: f32,
) -> bool {
    let passing = (matches.at_most() as f32 / part.rows as f32).min(1.0);
    // Blocks that have no match are often passed over.
    let cost = 1.0 - (1.0 - passing).powi(LANES as i32) + ROW_COST;
    passing * MATCH_COST < share * cost + sifted / part.rows as f32
        && part.records.can_score_thousands()
}

/// Scans the selected rows in some leaves.
pub(super) fn scan(scope: &Scope<'_>, leaves: &[Portion], limit: f32, harvest: &mut Harvest) {
    for some in leaves.chunks(CHECKED_TOGETHER) {
        scan_unchecked(scope, some, limit, harvest);
        scope.check(some);
    }
}

pub(super) fn scan_unchecked(
    scope: &Scope<'_>,
    leaves: &[Portion],
    limit: f32,
    harvest: &mut Harvest,
) {
    let (query, mut lanes) = (scope.query, Vec::with_capacity(16 * leaves.len()));
    let matching = matching_lists(scope, leaves, &mut lanes);
    let mut scratch = vec![0.0; query.width()];
    let lists = Vec::from_iter(matching.into_iter().map(|(leaf, which, blocks)| {
        let (centroid, list) = (&leaf.centroid, leaf.list(which, query.width()));
        let distance = query.exact_distance(centroid, &mut scratch);
        let least = |radius| query.least_distance(&centroid.shape, distance, radius);
        let may_hold_query = leaf.radius().is_none_or(|it| least(it) <= scope.own_distance);
        let terms = query.record_terms(&centroid.shape, distance);
        (OpenList::new(&list, centroid, terms, may_hold_query), &lanes[blocks])
    }));
    scope
        .traffic
        .add(Stage::Measure, leaves.len() * size_of::<Leaf>() + lists.len() * query.width());
    blocks::scan(scope, lists.iter().flat_map(|(list, lanes)| list.spans(lanes)), limit, harvest);
}

/// The lists of some leaves that have selected rows. Each comes with a range of `lanes`,
/// to which this appends a word for each of its blocks, with a bit for each such row.
fn matching_lists<'a>(
    scope: &Scope<'a>,
    leaves: &[Portion],
    lanes: &mut Vec<u16>,
) -> Vec<(&'a Leaf, usize, Range<usize>)> {
    let (mut matching, mut row_bytes) = (Vec::with_capacity(2 * leaves.len()), 0);
    let lists = |(leaf, portion): (&'a Leaf, Portion)| {
        let present = portion.lists().filter(|&at| !leaf.blobs[at].is_empty());
        present.map(|which| (which, leaf.list(which, scope.query.width())))
    };
    let mut leaves = Lookahead::new(scope.leaves(leaves), |_| ());
    while let Some((leaf, portion)) = leaves.next() {
        if let Some(&later) = leaves.peek(LEAVES_AHEAD).filter(|_| scope.selection.is_some()) {
            lists(later).for_each(|(_, list)| prefetch(list.rows));
        }
        for (which, list) in lists((leaf, portion)) {
            let (start, rows) = (lanes.len(), list.rows);
            row_bytes += scope.selection.map_or(0, |_| size_of_val(rows));
            lanes.extend(rows.chunks(LANES).map(|rows| match scope.selection {
                Some(selection) => selection.test(rows),
                None => u16::MAX >> (LANES - rows.len()),
            }));
            if lanes[start..].iter().any(|&lanes| lanes != 0) {
                prefetch(&leaf.centroid.coordinates);
                matching.push((leaf, which, start..lanes.len()));
            }
        }
    }
    scope.traffic.add(Stage::Filter, row_bytes);
    matching
}
