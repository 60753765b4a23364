//! Scanning every primary copy once, for a search that ranking would take through much of the index.

use std::ops::Range;

use cellsync_kernels::prefetch;
use cellsync_kernels::signs::LANES;

use super::Part;
use super::blocks::{self, Harvest, OpenList};
use super::lookahead::Lookahead;
use super::scope::Scope;
use super::traffic::Stage;
use crate::leaves::{Branch, Leaf, LeafPosition};

/// How many leaves lie between the one whose rows are tested and the one whose rows are fetched.
const LEAVES_AHEAD: usize = 1;

/// The time that ranking takes for each code that it chooses, that testing a row takes, and that scoring
/// a match does, as multiples of the time to scan a code.
const RANKING_COST: f32 = 0.8;
const ROW_COST: f32 = 0.15;
const MATCH_COST: f32 = 7.0;

/// Scoring so many matches takes as long as a hard query with no filter. A budget may yet grow, and the
/// slowest searches are those that rank for long and then score the matches anyway. So for no more matches
/// a budget is taken to grow this many times.
const AFFORDABLE_MATCHES: f32 = 50_000.0;
const BUDGET_GROWTH: f32 = 3.5;

/// A filter with no more matches than this has them all scored. Their codes may be on the disk.
const FEW_MATCHES: usize = 1500;

/// If no more than one row in this many matches, even an easy query scans as much as the matches' codes take.
const SPARSE_ONE_IN: usize = 64;

/// Whether a filter has so few `matches` in some `parts` that their leaves aren't worth ranking.
pub(super) fn are_sparse(matches: usize, parts: &[Part<'_>]) -> bool {
    let rows: usize = parts.iter().map(|part| part.rows).sum();
    let is_affordable = matches as f32 <= AFFORDABLE_MATCHES
        && parts.iter().all(|part| part.records.are_codes_in_memory());
    matches <= FEW_MATCHES || is_affordable && matches <= rows / SPARSE_ONE_IN
}

/// A way to go on with a search of one part.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Method {
    /// Choosing codes by rank.
    Ranked,
    /// Scanning every primary copy.
    Exhaustive,
    /// Scoring the full codes of all a filter's matches.
    Matches,
}

/// The quickest way to do as well as choosing `budget` codes by rank would.
pub(super) fn quickest(scope: &Scope<'_>, budget: f32) -> Method {
    let rows = scope.part.rows as f32;
    let share = scope.selection.map_or(1.0, |selection| selection.at_most() as f32 / rows);
    // Only a block that has a match is read.
    let cost = 1.0 - (1.0 - share.min(1.0)).powi(LANES as i32) + ROW_COST;
    let (ranked, exhaustive) = (budget * (cost + RANKING_COST), rows * cost);
    let matches = share * rows;
    let feared = if matches <= AFFORDABLE_MATCHES { BUDGET_GROWTH * ranked } else { ranked };
    if scope.selection.is_some()
        && matches * MATCH_COST < feared.min(exhaustive)
        && scope.part.records.are_codes_in_memory()
    {
        Method::Matches
    } else if exhaustive < ranked {
        Method::Exhaustive
    } else {
        Method::Ranked
    }
}

/// All the leaves that aren't residual lists.
pub(super) fn leaves(scope: &Scope<'_>) -> Vec<LeafPosition> {
    let (branches, mut all) = (scope.part.branches, Vec::new());
    for branch in Branch::positions(branches, false) {
        let leaves = 0..branches[branch as usize].leaves.len() as u32;
        all.extend(leaves.map(|leaf| LeafPosition { branch, leaf }));
    }
    all
}

/// Scans the primary copies of the selected rows in some leaves.
pub(super) fn scan(scope: &Scope<'_>, leaves: &[LeafPosition], limit: f32, harvest: &mut Harvest) {
    let (query, mut lanes) = (scope.query, Vec::with_capacity(16 * leaves.len()));
    let matching = matching_lists(scope, leaves, &mut lanes);
    let lists = Vec::from_iter(matching.into_iter().map(|(leaf, which, blocks)| {
        let terms = query.record_terms(&leaf.centroid.shape, query.distance(&leaf.centroid));
        (OpenList::new(&leaf.list(which, query.width()), &leaf.centroid, terms), &lanes[blocks])
    }));
    scope
        .traffic
        .add(Stage::Measure, leaves.len() * size_of::<Leaf>() + lists.len() * query.width());
    let blocks = lists.iter().flat_map(|(list, lanes)| {
        (0..).zip(*lanes).filter_map(|(at, &lanes)| list.block(at)?.only(lanes))
    });
    blocks::scan(scope, blocks, limit, harvest);
}

/// The lists of some leaves that have primary copies of selected rows. Each comes with a range of `lanes`,
/// to which this appends a word for each of its blocks, with a bit for each such row.
fn matching_lists<'a>(
    scope: &Scope<'a>,
    leaves: &[LeafPosition],
    lanes: &mut Vec<u16>,
) -> Vec<(&'a Leaf, usize, Range<usize>)> {
    let (mut matching, mut row_bytes) = (Vec::with_capacity(2 * leaves.len()), 0);
    let lists = |leaf: &'a Leaf| {
        let present =
            [Leaf::BASE, Leaf::DELTA].into_iter().filter(|&at| !leaf.blobs[at].is_empty());
        present.map(|which| (which, leaf.list(which, scope.query.width())))
    };
    let mut leaves = Lookahead::new(scope.leaves(leaves), |&leaf| {
        lists(leaf).for_each(|(_, list)| list.prefetch_primaries());
    });
    while let Some(leaf) = leaves.next() {
        if let Some(later) = leaves.peek(LEAVES_AHEAD).filter(|_| scope.selection.is_some()) {
            lists(later).for_each(|(_, list)| prefetch(list.primary_rows()));
        }
        for (which, list) in lists(leaf) {
            let (start, rows) = (lanes.len(), list.primary_rows());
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
