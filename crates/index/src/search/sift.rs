//! Testing lines of planes, and estimating the rows that survive.

use std::borrow::Cow;
use std::f32::consts::FRAC_PI_2;
use std::mem::swap;

use cellsync_kernels::planes::{self, BINS, GROUP_ROWS, GROUPS, LINE_ROWS, Products, Table, Test};
use cellsync_kernels::signs::LANES;
use cellsync_kernels::{Isa, prefetch};

use super::blocks::Harvest;
use super::reach::Planed;
use super::rerank::{Candidate, WIDEST_MARGIN};
use super::scope::Scope;
use super::sieve::{Place, Sieve};
use super::traffic::Stage;
use crate::filter::Selection;
use crate::planes::{Centred, Groups, Rough, Tail, slot_bytes};

/// How many lines are counted together.
const BATCH_LINES: usize = 32;

/// How many lines ahead of the one that is planned another's groups are fetched.
const GROUPS_AHEAD: usize = 3;

/// What testing a line's rows against a filter costs, and then reading each match, in cache lines.
const FILTER_LINES: f32 = 48.0;
const MATCH_LINES: f32 = 2.0;

/// A line that costs more is tested against any filter, since matches often lie together.
const DEAR_LINES: f32 = 200.0;

/// How a round tests its lines.
pub(super) struct Sifting {
    pub table: Cow<'static, Table>,
    pub limit: f32,
}

/// Reusing one avoids allocation. Each has one list that is being filled, and one that is being used.
#[derive(Debug, Default)]
pub(super) struct Scratch {
    tests: [Vec<Test>; 2],
    survivors: [Vec<u32>; 2],
}

/// A branch, and the query as its planes want it.
type Branch<'a> = (&'a Planed<'a>, &'a Centred<'a>);

impl Sifting {
    /// What a line costs if its matches are all read, in cache lines.
    pub fn lines_by_filter(scope: &Scope<'_>) -> f32 {
        scope.selection.map_or(f32::INFINITY, |matches| {
            let passing = matches.at_most() as f32 / scope.part.rows as f32;
            FILTER_LINES + MATCH_LINES * passing * LINE_ROWS as f32
        })
    }

    /// Adds a candidate for each row of some `lines` that passes its test, and whose lower bound is within the limit.
    ///
    /// Counting mostly waits for memory. So while one batch is counted, the survivors of the last are
    /// estimated and the next is planned.
    pub fn sift<'l>(
        &self,
        scope: &Scope<'_>,
        sieve: &Sieve<'_>,
        lines: impl Iterator<Item = &'l [Place]>,
        Scratch { tests: [planned, tests], survivors: [found, survivors] }: &mut Scratch,
        harvest: &mut Harvest,
    ) {
        let (isa, slot_bytes) = (Isa::best(), slot_bytes(scope.query.width()));
        let filter_over = Sifting::lines_by_filter(scope).min(DEAR_LINES);
        let batches = lines.flat_map(|lines| lines.chunk_by(|a, b| a.branch == b.branch));
        let batches =
            batches.flat_map(|it| it.chunks(it.len().div_ceil(it.len().div_ceil(BATCH_LINES))));
        let (mut counting, mut estimating): (Option<Branch<'_>>, Option<Branch<'_>>) = (None, None);
        let (mut opened, mut plane_lines, mut filtered, mut rows) = (0, 0, 0, 0);
        let (mut rough, mut finer) = (Vec::new(), Vec::new());
        for batch in batches.chain([&[][..]; 2]) {
            let planning = batch.first().map(|first| {
                let planed = &sieve.branches[first.branch as usize];
                (planed, &sieve.queries[planed.query])
            });
            let mut products = estimating.map(|(planed, query)| {
                Products::new(isa, &query.prepared, planed.planes.codes(), slot_bytes, survivors)
            });
            let mut places = batch.iter();
            planned.clear();
            let mut step = || {
                if let Some((branch, four)) =
                    estimating.zip(products.as_mut().and_then(Products::next))
                {
                    self.estimate(scope, branch, four, harvest, &mut rough);
                } else if let Some((branch, place)) = planning.zip(places.next()) {
                    filtered +=
                        usize::from(self.plan(scope, branch, place.line, filter_over, planned));
                } else {
                    return false;
                }
                true
            };
            found.clear();
            if let Some((Planed { planes, .. }, query)) = counting {
                let planes = (planes.planes(), planes.stride());
                planes::count_while(isa, &query.prepared, planes, tests, found, &mut || _ = step());
            }
            while step() {}
            estimating.inspect(|&branch| refine(branch, &rough, &mut finer, harvest));
            rough.clear();
            plane_lines += planned.iter().map(|test| usize::from(test.planes)).sum::<usize>();
            (opened, rows) = (opened + batch.len(), rows + found.len());
            (counting, estimating) = (planning, counting);
            swap(planned, tests);
            swap(found, survivors);
        }
        harvest.scanned += rows;
        scope.traffic.add(Stage::Measure, opened * size_of::<Groups>());
        scope.traffic.add(Stage::Filter, filtered * LINE_ROWS * 4);
        scope.traffic.add(Stage::Planes, plane_lines * LINE_ROWS / 8);
        scope.traffic.add(Stage::Scan, rows * slot_bytes);
    }

    /// Adds a line's test to `tests`, unless it can have no hit. Returns whether it was tested against
    /// the filter, which is done if it would cost over `filter_over`.
    fn plan(
        &self,
        scope: &Scope<'_>,
        (planed, query): Branch<'_>,
        line: u32,
        filter_over: f32,
        tests: &mut Vec<Test>,
    ) -> bool {
        let (mut test, bins) = self.open(planed, query, line);
        let later = planed.planes.groups.get(line as usize + GROUPS_AHEAD);
        later.inspect(|&later| prefetch(std::slice::from_ref(later)));
        if test.open.0 == [0; GROUPS] {
            return false;
        }
        let dither = query.prepared.dither(line);
        let cost = self.table.plan(Isa::best(), &bins, dither, &mut test);
        let matches = scope.selection.filter(|_| cost as f32 > filter_over);
        if let Some(matches) = matches {
            let rows = &planed.planes.rows[line as usize * LINE_ROWS..][..LINE_ROWS];
            close_others(&mut test, rows, matches);
            self.table.plan(Isa::best(), &bins, dither, &mut test);
        }
        tests.push(test);
        matches.is_some()
    }

    /// A test of those of a line's groups that may have a hit, and the bins of their least cosines.
    #[inline]
    fn open(&self, planed: &Planed<'_>, query: &Centred<'_>, line: u32) -> (Test, [u8; GROUPS]) {
        let groups = &planed.planes.groups[line as usize];
        let (mut test, mut bins) = (Test { line, ..Test::default() }, [0; GROUPS]);
        let [mut distances, mut slacks] = [[0.0; GROUPS]; 2];
        for group in 0..GROUPS {
            let reach = &planed.reaches[usize::from(groups.leaves[group])];
            let count = if reach.is_within(self.limit) { groups.counts[group] } else { 0 };
            test.open.0[group] = ((1_u64 << count) - 1) as u32;
            [distances[group], slacks[group]] = reach.least_distance_and_slack();
        }
        if test.open.0 == [0; GROUPS] {
            return (test, bins);
        }
        // This loop is apart so that it is done in vectors.
        for group in 0..GROUPS {
            let bounds = [groups.lifts[group], groups.reciprocals[group]];
            let cosine = query.least_cosine([distances[group], slacks[group]], bounds, self.limit);
            let cosine = if cosine > 0.0 { cosine } else { 0.0 };
            // A row is at most `sqrt(π/2)` times as long as its scale suggests.
            test.open.0[group] &= if cosine * cosine <= FRAC_PI_2 { u32::MAX } else { 0 };
            bins[group] = bin_without_branches(cosine);
        }
        (test, bins)
    }

    #[inline]
    fn estimate(
        &self,
        scope: &Scope<'_>,
        (planed, query): Branch<'_>,
        (slots, products): (&[u32], [f32; 4]),
        harvest: &mut Harvest,
        rough: &mut Vec<Rough>,
    ) {
        let (width, codes) = (scope.query.width(), planed.planes.codes());
        let (slot_bytes, margin) = (slot_bytes(width), scope.part.rule.margin);
        for (&slot, product) in slots.iter().zip(products) {
            let code = &codes[slot as usize * slot_bytes..][..slot_bytes];
            let (Tail { row, add, shift }, scale) =
                (Tail::of(code), planes::row_factors(code, width).scale);
            let reach = &planed.reaches[planed.planes.leaf_of(slot as usize)];
            let estimate = reach.terms.known(add) - query.pull * shift - scale * product;
            let error = scale * reach.terms.error + reach.rounding * WIDEST_MARGIN.recip();
            if estimate - margin * error <= self.limit
                && scope.selection.is_none_or(|matches| matches.contains(row))
            {
                // A margin that is wider than reranking's counts as a greater error.
                let (error, part) = ((margin / WIDEST_MARGIN).max(1.0) * error, scope.number);
                harvest.candidates.push(Candidate { estimate, error, part, row });
                if planed.magnitudes.is_some() {
                    let (along, error) = (reach.terms.along, scale * reach.terms.error);
                    rough.push(Rough { slot, scale, product, along, error });
                }
            }
        }
    }
}

/// Gives the last candidates of a `harvest`, which are `rough`, the estimates of two bits a value.
fn refine(
    (planed, query): Branch<'_>,
    rough: &[Rough],
    products: &mut Vec<f32>,
    harvest: &mut Harvest,
) {
    let Some(magnitudes) = planed.magnitudes else { return };
    let changes = magnitudes.refine((&query.prepared, query.pull), rough, products);
    let first = harvest.candidates.len() - rough.len();
    for (candidate, (change, less_error)) in harvest.candidates[first..].iter_mut().zip(changes) {
        candidate.estimate += change;
        candidate.error -= less_error;
    }
}

/// [`planes::bin`] of a cosine that is not negative, or on an edge the one before.
#[inline(always)]
fn bin_without_branches(cosine: f32) -> u8 {
    /// Adding this leaves a small float's nearest integer in the low bits.
    const ROUND: f32 = 12_582_912.0;
    let (scaled, last) = (cosine * BINS as f32 - 0.5, (BINS - 1) as f32);
    (if scaled < last { scaled } else { last } + ROUND).to_bits() as u8
}

/// Leaves only the `matches` open in a test of a line with these `rows`.
fn close_others(test: &mut Test, rows: &[[u8; 4]], matches: &Selection) {
    prefetch(rows);
    for (open, rows) in test.open.0.iter_mut().zip(rows.chunks(GROUP_ROWS)) {
        if *open != 0 {
            let (low, high) = rows.split_at(LANES);
            *open &= u32::from(matches.test(low)) | u32::from(matches.test(high)) << LANES;
        }
    }
}
