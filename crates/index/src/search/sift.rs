//! Testing lines of planes, and estimating the rows that survive.

use std::borrow::Cow;
use std::f32::consts::FRAC_PI_2;
use std::mem::swap;

use cellsync_kernels::planes::{self, BINS, GROUP_ROWS, GROUPS, LINE_ROWS, Products, Table, Test};
use cellsync_kernels::{Isa, prefetch};

use super::blocks::Harvest;
use super::reach::{Planed, Reach};
use super::rerank::{Candidate, WIDEST_MARGIN};
use super::scope::Scope;
use super::sieve::{Place, Sieve};
use super::traffic::Stage;
use crate::planes::{Centred, END_BYTES, Groups, Rough, Tail, slot_bytes};

/// How many lines are counted together.
const BATCH_LINES: usize = 32;

/// How many lines ahead of the one that is planned another's groups are fetched.
const GROUPS_AHEAD: usize = 3;

/// What testing a line's rows against a filter costs, in cache lines.
const FILTER_LINES: f32 = 40.0;

/// A line that costs more is tested against any filter, since matches often lie together.
const DEAR_LINES: f32 = 200.0;

/// How a round tests its lines.
pub(super) struct Sifting {
    table: Cow<'static, Table>,
    limit: f32,
    /// A line that would cost more cache lines is first tested against the filter.
    filter_over: f32,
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
    /// What a line whose groups are all in `bin` costs, in cache lines, if it is first tested against the filter.
    pub fn lines_by_filter(scope: &Scope<'_>, table: &Table, bin: u8) -> f32 {
        scope.selection.map_or(f32::INFINITY, |matches| {
            FILTER_LINES + table.least_cost(bin, matches.at_most() as f32 / scope.part.rows as f32)
        })
    }

    pub fn new(scope: &Scope<'_>, table: Cow<'static, Table>, limit: f32) -> Sifting {
        let mut filter_over = f32::INFINITY;
        if scope.selection.is_some() {
            let bins: [u8; BINS] = std::array::from_fn(|bin| bin as u8);
            let by_filter = |bin| Sifting::lines_by_filter(scope, &table, bin);
            let dear = bins.partition_point(|&bin| by_filter(bin) < table.least_cost(bin, 1.0));
            filter_over = by_filter(dear.saturating_sub(1) as u8).min(DEAR_LINES);
        }
        Sifting { table, limit, filter_over }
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
            let mut estimator =
                estimating.map(|it| Estimator::new(scope, it, survivors, self.limit));
            let mut places = batch.iter();
            planned.clear();
            let mut step = || {
                if let Some(estimator) = estimator.as_mut().filter(|it| !it.products.is_empty()) {
                    estimator.advance(scope, harvest, &mut rough);
                } else if let Some((branch, place)) = planning.zip(places.next()) {
                    filtered += usize::from(self.plan(scope, branch, place.line, planned));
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

    /// Adds a line's test to `tests`, unless it can have no hit. Returns whether it was tested against the filter.
    #[inline(never)]
    fn plan(
        &self,
        scope: &Scope<'_>,
        (planed, query): Branch<'_>,
        line: u32,
        tests: &mut Vec<Test>,
    ) -> bool {
        let (mut test, bins) = self.open(planed, query, line);
        let later = planed.planes.groups.get(line as usize + GROUPS_AHEAD);
        later.inspect(|&later| prefetch(std::slice::from_ref(later)));
        if test.open.0.iter().fold(0, |all, open| all | open) == 0 {
            return false;
        }
        let dither = query.prepared.dither(line);
        let cost = self.table.plan(Isa::best(), &bins, dither, &mut test);
        let matches = scope.selection.filter(|_| cost as f32 > self.filter_over);
        if let Some(matches) = matches {
            let rows = &planed.planes.rows[line as usize * LINE_ROWS..];
            let bitmap = bytemuck::cast_slice(matches.bits());
            planes::keep_members(Isa::best(), bitmap, rows, &mut test.open);
            self.table.plan(Isa::best(), &bins, dither, &mut test);
        }
        tests.push(test);
        matches.is_some()
    }

    /// A test of those of a line's groups that may have a hit, and the bins of their least cosines.
    ///
    /// Each loop over the groups is simple, so that it is done in vectors.
    #[inline(never)]
    fn open(&self, planed: &Planed<'_>, query: &Centred<'_>, line: u32) -> (Test, [u8; GROUPS]) {
        let groups = &planed.planes.groups[line as usize];
        let (mut test, mut bins) = (Test { line, ..Test::default() }, [0; GROUPS]);
        let ([mut distances, mut slacks], mut is_within) = ([[0; GROUPS]; 2], [0; GROUPS]);
        let leaves = groups.leaves.map(u32::from);
        let reaches = &planed.reaches[leaves[0] as usize..=leaves[GROUPS - 1] as usize];
        for (leaf, reach) in (leaves[0]..).zip(reaches).filter(|it| it.1.is_within(self.limit)) {
            let [distance, slack] = reach.least_distance_and_slack().map(f32::to_bits);
            for group in 0..GROUPS {
                let is_own = u32::from(leaves[group] == leaf).wrapping_neg();
                distances[group] |= is_own & distance;
                slacks[group] |= is_own & slack;
                is_within[group] |= is_own;
            }
        }
        let mut cosines = [0.0; GROUPS];
        for group in 0..GROUPS {
            let reach = [f32::from_bits(distances[group]), f32::from_bits(slacks[group])];
            let bounds = [groups.lifts[group], groups.reciprocals[group]];
            let cosine = query.least_cosine(reach, bounds, self.limit);
            cosines[group] = if cosine > 0.0 { cosine } else { 0.0 };
        }
        for group in 0..GROUPS {
            // A row is at most `sqrt(π/2)` times as long as its scale suggests.
            let may_hit = u32::from(cosines[group] * cosines[group] <= FRAC_PI_2).wrapping_neg();
            let rows = !u32::MAX.unbounded_shl(groups.counts[group].into());
            test.open.0[group] = is_within[group] & may_hit & rows;
        }
        for group in 0..GROUPS {
            bins[group] = bin_without_branches(cosines[group]);
        }
        (test, bins)
    }
}

/// Estimates the survivors of one batch, four at a time.
struct Estimator<'a> {
    products: Products<'a>,
    codes: &'a [u8],
    slot_bytes: usize,
    groups: &'a [Groups],
    reaches: &'a [Reach],
    pull: f32,
    margin: f32,
    limit: f32,
    is_refined: bool,
}

impl<'a> Estimator<'a> {
    fn new(scope: &Scope<'_>, (planed, query): Branch<'a>, slots: &'a [u32], limit: f32) -> Self {
        let (codes, slot_bytes) = (planed.planes.codes(), slot_bytes(scope.query.width()));
        Estimator {
            products: Products::new(Isa::best(), &query.prepared, codes, slot_bytes, slots),
            codes,
            slot_bytes,
            groups: &planed.planes.groups,
            reaches: &planed.reaches,
            pull: query.pull,
            margin: scope.part.rule.margin,
            limit,
            is_refined: planed.magnitudes.is_some(),
        }
    }

    /// Adds the candidates among the next four, of which there must be one.
    ///
    /// It takes each step for all four, since a core that runs in order would wait after each of one row's.
    #[inline(never)]
    fn advance(&mut self, scope: &Scope<'_>, harvest: &mut Harvest, rough: &mut Vec<Rough>) {
        let Some((slots, products)) = self.products.next() else { return };
        let Estimator { codes, slot_bytes, groups, reaches, pull, margin, limit, .. } = *self;
        let mut leaves = [0; 4];
        let mut ends = [&[0; END_BYTES]; 4];
        for at in 0..4 {
            let slot = slots[at] as usize;
            leaves[at] = groups[slot / LINE_ROWS].leaves[slot / GROUP_ROWS % GROUPS];
            ends[at] = codes[..(slot + 1) * slot_bytes].last_chunk().expect("a slot has an end");
        }
        let reaches = leaves.map(|leaf| &reaches[usize::from(leaf)]);
        let [mut estimates, mut errors, mut bounds] = [[0.0; 4]; 3];
        for at in 0..4 {
            let (reach, (scale, Tail { add, shift, .. })) = (reaches[at], Tail::of(ends[at]));
            estimates[at] = reach.terms.known(add) - pull * shift - scale * products[at];
            errors[at] = scale * reach.terms.error + reach.rounding * WIDEST_MARGIN.recip();
            bounds[at] = estimates[at] - margin * errors[at];
        }
        let mut within = (0..4).fold(0_u32, |all, at| all | u32::from(bounds[at] <= limit) << at);
        while within != 0 {
            let at = within.trailing_zeros() as usize % 4;
            within &= within - 1;
            let (slot, (scale, Tail { row, .. })) = (slots[at], Tail::of(ends[at]));
            let is_padding = at > 0 && slot == slots[at - 1];
            if !is_padding && scope.selection.is_none_or(|matches| matches.contains(row)) {
                // A margin that is wider than reranking's counts as a greater error.
                let error = (margin * WIDEST_MARGIN.recip()).max(1.0) * errors[at];
                let (estimate, part) = (estimates[at], scope.number);
                harvest.candidates.push(Candidate { estimate, error, part, row });
                if self.is_refined {
                    let (along, error) = (reaches[at].terms.along, scale * reaches[at].terms.error);
                    rough.push(Rough { slot, scale, product: products[at], along, error });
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
