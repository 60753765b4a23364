//! Scanning every primary copy once, for a search that ranking would take through much of the index.

use cellsync_kernels::prefetch;
use cellsync_kernels::signs::LANES;

use super::blocks::{self, Harvest, OpenList};
use super::scope::Scope;
use super::traffic::Stage;
use crate::leaves::Probe;

/// How many lists' rows are being fetched while one is tested against a filter.
const LISTS_AHEAD: usize = 4;

/// The time that ranking takes for each code that it chooses, that testing a row takes, and that scoring
/// a match does, as multiples of the time to scan a code.
const RANKING_COST: f32 = 0.8;
const ROW_COST: f32 = 0.15;
const MATCH_COST: f32 = 10.0;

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
    if share * rows * MATCH_COST < ranked.min(exhaustive)
    /*MEM*/
    {
        Method::Matches
    } else if exhaustive < ranked {
        Method::Exhaustive
    } else {
        Method::Ranked
    }
}

/// Scans the primary copies of the selected rows in some leaves.
pub(super) fn scan(scope: &Scope<'_>, probes: &[Probe], limit: f32, harvest: &mut Harvest) {
    let mut lists = Vec::with_capacity(2 * probes.len());
    for probe in probes {
        let leaf = scope.leaf(probe.position);
        let terms = scope.query.record_terms(&leaf.centroid.shape, probe.distance);
        for list in leaf.lists(scope.query.width()).iter().filter(|list| !list.rows.is_empty()) {
            list.prefetch_primaries();
            lists.push((*list, OpenList::new(list, &leaf.centroid, terms)));
        }
    }
    let (mut blocks, mut lanes) = (Vec::with_capacity(16 * probes.len()), Vec::new());
    for (at, (list, open)) in lists.iter().enumerate() {
        let Some(selection) = scope.selection else {
            let count = list.primaries().div_ceil(LANES) as u32;
            blocks.extend((0..count).filter_map(|at| open.block(at)));
            continue;
        };
        lists.get(at + LISTS_AHEAD).inspect(|(later, _)| prefetch(later.primary_rows()));
        lanes.clear();
        selection.test(list.primary_rows(), &mut lanes);
        let matching = (0..).zip(&lanes).filter(|&(_, &lanes)| lanes != 0);
        blocks.extend(matching.filter_map(|(at, &lanes)| Some(open.block(at)?.only(lanes))));
    }
    if scope.selection.is_some() {
        scope.traffic.add(Stage::Filter, lists.iter().map(|(list, _)| 4 * list.primaries()).sum());
    }
    blocks::scan(scope, &blocks, limit, harvest);
}
