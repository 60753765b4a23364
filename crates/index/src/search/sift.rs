//! Testing lines of planes, and estimating the rows that survive.

use std::borrow::Cow;
use std::f32::consts::FRAC_PI_2;
use std::mem::swap;

use bytemuck::{Zeroable, cast};
use cellsync_kernels::planes::{self, GROUPS, LINE_ROWS, Line, Products, Table, Test};
use cellsync_kernels::{Isa, prefetch_start};

use super::blocks::Harvest;
use super::reach::{Planed, Reach};
use super::rerank::{Candidate, WIDEST_MARGIN};
use super::scope::Scope;
use super::sieve::{Place, Sieve};
use super::traffic::Stage;
use crate::planes::{Centred, Groups, Tail, slot_bytes};

/// How many lines are counted together.
const BATCH_LINES: usize = 32;

/// One piece of other work in this many is the planning of a line. Memory would fall idle during two in a row.
const PLANNING_TURNS: usize = 4;

/// How many lines ahead of the one that is planned another's groups are fetched.
const GROUPS_AHEAD: usize = 3;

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
        let (mut opened, mut plane_lines, mut rows) = (0, 0, 0);
        for batch in batches.chain([&[][..]; 2]) {
            let planning = batch.first().map(|first| {
                let planed = &sieve.branches[first.branch as usize];
                (planed, &sieve.queries[planed.query])
            });
            let mut estimator =
                estimating.map(|it| Estimator::new(scope, it, survivors, self.limit));
            if let Some((planed, _)) = planning {
                batch.iter().take(GROUPS_AHEAD).for_each(|it| planed.prefetch_line(it.line));
            }
            let mut places = (0..batch.len()).map(|at| &batch[at..]);
            planned.clear();
            let mut turn = 0;
            let mut step = || {
                turn += 1;
                let estimator = estimator.as_mut().filter(|it| !it.products.is_empty());
                if turn % PLANNING_TURNS == 0
                    && let Some((branch, places)) = planning.zip(places.next())
                {
                    self.plan(branch, places, planned);
                } else if let Some(estimator) = estimator {
                    estimator.advance(scope, harvest);
                }
            };
            found.clear();
            if let Some((Planed { planes, .. }, query)) = counting {
                let planes = (planes.planes(), planes.stride());
                planes::count_while(isa, &query.prepared, planes, tests, found, &mut step);
            }
            while let Some(estimator) = estimator.as_mut().filter(|it| !it.products.is_empty()) {
                estimator.advance(scope, harvest);
            }
            if let Some(branch) = planning {
                places.for_each(|places| self.plan(branch, places, planned));
            }
            plane_lines += planned.iter().map(|test| usize::from(test.planes)).sum::<usize>();
            (opened, rows) = (opened + batch.len(), rows + found.len());
            (counting, estimating) = (planning, counting);
            swap(planned, tests);
            swap(found, survivors);
        }
        harvest.scanned += rows;
        scope.traffic.add(Stage::Measure, opened * size_of::<Groups>());
        scope.traffic.add(Stage::Planes, plane_lines * LINE_ROWS / 8);
        scope.traffic.add(Stage::Scan, rows * slot_bytes);
    }

    /// Adds the test of the first of some `places` to `tests`, unless it can have no hit.
    #[inline(never)]
    fn plan(&self, (planed, query): Branch<'_>, places: &[Place], tests: &mut Vec<Test>) {
        let (line, matches) = (places[0].line, planed.matches.as_ref().map(|it| &it.lines));
        places.get(GROUPS_AHEAD).inspect(|later| planed.prefetch_line(later.line));
        if let Some(next) = places.get(1) {
            let leaves = &planed.planes.groups[next.line as usize].leaves;
            prefetch_start(&planed.reaches[usize::from(leaves[GROUPS - 1])..]);
        }
        let is_empty = |line: &Line| line.0.iter().fold(0, |all, open| all | open) == 0;
        let matches = matches.map(|matches| &matches[line as usize]);
        if matches.is_some_and(is_empty) {
            return;
        }
        let (mut test, bins) = Isa::best().widen(
            #[inline(always)]
            || self.open(planed, query, line),
        );
        if let Some(matches) = matches {
            test.open.0.iter_mut().zip(matches.0).for_each(|(open, matches)| *open &= matches);
        }
        if !is_empty(&test.open) {
            let [dither, _] = query.prepared.dithers(line);
            self.table.plan(Isa::best(), &bins, dither, &mut test);
            tests.push(test);
        }
    }

    /// A test of those of a line's groups that may have a hit, and the bins of their least cosines.
    ///
    /// Each loop over the groups is simple, so that it is done in vectors.
    #[inline(always)]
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
        let [_, dither] = query.prepared.dithers(line);
        for group in 0..GROUPS {
            bins[group] = planes::dithered_bin(cosines[group], dither);
        }
        (test, bins)
    }
}

/// Estimates the survivors of one batch, four at a time.
struct Estimator<'a> {
    products: Products<'a>,
    codes: &'a [u8],
    slot_bytes: usize,
    reaches: &'a [Reach],
    pull: f32,
    margin: f32,
    limit: f32,
}

impl<'a> Estimator<'a> {
    fn new(scope: &Scope<'_>, (planed, query): Branch<'a>, slots: &'a [u32], limit: f32) -> Self {
        let (codes, slot_bytes) = (planed.planes.codes(), slot_bytes(scope.query.width()));
        Estimator {
            products: Products::new(Isa::best(), &query.prepared, codes, slot_bytes, slots),
            codes,
            slot_bytes,
            reaches: &planed.reaches,
            pull: query.pull,
            margin: scope.part.rule.margin,
            limit,
        }
    }

    /// Adds the candidates among the next four, of which there must be one.
    ///
    /// It takes each step for all four, since a core that runs in order would wait after each of one row's.
    #[inline(never)]
    fn advance(&mut self, scope: &Scope<'_>, harvest: &mut Harvest) {
        let Some((slots, products)) = self.products.next() else { return };
        let Estimator { codes, slot_bytes, reaches, pull, margin, limit, .. } = *self;
        let mut tails = [Tail::zeroed(); 4];
        for at in 0..4 {
            let bytes = codes[..(slots[at] as usize + 1) * slot_bytes].last_chunk();
            tails[at] = cast::<[u8; size_of::<Tail>()], _>(*bytes.expect("a slot has a tail"));
        }
        let reach = |at: usize| &reaches[tails[at].leaf()];
        let reaches = [reach(0), reach(1), reach(2), reach(3)];
        let [mut estimates, mut errors, mut bounds] = [[0.0; 4]; 3];
        for at in 0..4 {
            let (Reach { terms, rounding, .. }, tail) = (reaches[at], tails[at]);
            estimates[at] = terms.known(tail.add) - pull * tail.shift - tail.scale() * products[at];
            errors[at] = tail.scale() * terms.error + rounding * WIDEST_MARGIN.recip();
            bounds[at] = estimates[at] - margin * errors[at];
        }
        for at in 0..4 {
            if bounds[at] <= limit
                && (at == 0 || slots[at] != slots[at - 1])
                && scope.selection.is_none_or(|matches| matches.contains(tails[at].row))
            {
                // A margin that is wider than reranking's counts as a greater error.
                let error = (margin * WIDEST_MARGIN.recip()).max(1.0) * errors[at];
                let (estimate, part, row) = (estimates[at], scope.number, tails[at].row);
                harvest.candidates.push(Candidate { estimate, error, part, row });
            }
        }
    }
}
