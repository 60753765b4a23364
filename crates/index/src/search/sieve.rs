//! Searching the branches that have planes: which lines to test in each round, and at what risk.
//!
//! Every row is tested once against a limit that can only fall later, so a hit is dropped with at most
//! the chance of its round's table. Nothing else here bears on recall.

use std::sync::Arc;

use cellsync_kernels::planes::{GROUPS, LINE_ROWS, Risk, Table, bin};

use super::reach::{Centred, Planed};
use super::scope::Scope;
use super::sift::Sifting;
use super::unscanned::Portion;
use super::workers::Workers;

/// How many of the nearest leaves have been taken after each of the first rounds. They lower the
/// limit. The last round takes all the rest in the order of memory.
const NEAREST_LEAVES: [usize; 4] = [1, 8, 48, 256];

/// A round takes the least risk under which it expects to read no more than this.
const CHEAP_BYTES: f32 = 4e6;

/// Leaves that the planes can't tell apart go to the block scan if they hold one row in this many.
/// Fewer are read by row, which is sure to be in memory.
const UNTESTABLE_ONE_IN: f32 = 16.0;

/// Before a round that would cost this share of a block scan, a *scouting* round looks for far better
/// hits, as if no group needed less than this cosine. It vouches for nothing.
const SCOUTING_SHARE: f32 = 0.35;
const SCOUTING_COSINE: f32 = 0.45;

/// A line of one of a sieve's branches.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Place {
    pub branch: u32,
    pub line: u32,
}

/// One part's planes, as far as a search has got through them.
#[derive(Default)]
pub(super) struct Sieve<'a> {
    /// The query, for each centre.
    pub queries: Vec<Centred<'a>>,
    pub branches: Vec<Planed<'a>>,
    /// The distances and positions of the nearest leaves, nearest first.
    nearest: Vec<(f32, u32, u32)>,
    /// How many rounds there have been, not counting a scouting one.
    rounds: usize,
    has_scouted: bool,
    /// How many leaves it has taken.
    pub leaves: usize,
}

/// What a round is to do.
pub(super) struct Plan {
    /// Rising.
    pub lines: Vec<Place>,
    pub sifting: Sifting,
    /// Leaves that it leaves to the block scan.
    pub untestable: Vec<Portion>,
}

impl<'a> Sieve<'a> {
    /// Measures the leaves of the branches that have planes. Returns those that the planes can't answer for, too.
    pub fn measure(scope: &Scope<'a>, workers: &mut Workers) -> (Sieve<'a>, Vec<Portion>) {
        let (mut queries, mut jobs) = (Vec::<Centred<'a>>::new(), Vec::new());
        for at in 0..scope.part.branches.len() as u32 {
            let Some(cover) = scope.cover(at) else { continue };
            let centre = &cover.planes.centre;
            let known = queries.iter().position(|query| Arc::ptr_eq(query.centre, centre));
            let query = known.unwrap_or_else(|| {
                queries.push(Centred::new(scope, centre));
                queries.len() - 1
            });
            jobs.push((at, cover, query));
        }
        let share_len = jobs.len().div_ceil(workers.shares()).max(1);
        let mut shares = Vec::from_iter(jobs.chunks(share_len).map(|it| (it, vec![], vec![])));
        workers.run(&mut shares, |_, (jobs, branches, lacking)| {
            branches.extend(jobs.iter().map(|&(at, cover, query)| {
                Planed::measure(scope, at, cover, (query, &queries[query]), lacking)
            }));
        });
        let (mut sieve, mut lacking) = (Sieve { queries, ..Sieve::default() }, Vec::new());
        for (_, mut branches, mut portions) in shares {
            sieve.branches.append(&mut branches);
            lacking.append(&mut portions);
        }
        sieve.find_nearest();
        (sieve, lacking)
    }

    fn find_nearest(&mut self) {
        let all = self.branches.iter().map(|planed| planed.reaches.len()).sum();
        self.nearest.reserve(all);
        for (branch, planed) in (0..).zip(&self.branches) {
            let leaves = (0..).zip(&planed.reaches).filter(|(_, reach)| reach.is_within(f32::MAX));
            self.nearest.extend(leaves.map(|(leaf, reach)| (reach.distance, branch, leaf)));
        }
        let most = NEAREST_LEAVES[NEAREST_LEAVES.len() - 1];
        if self.nearest.len() > most {
            self.nearest.select_nth_unstable_by(most, |a, b| a.0.total_cmp(&b.0));
            self.nearest.truncate(most);
        }
        self.nearest.sort_unstable_by(|a, b| a.0.total_cmp(&b.0));
    }

    pub fn is_done(&self) -> bool {
        self.branches.is_empty() || self.rounds > NEAREST_LEAVES.len()
    }

    /// What is left would cost about as much as the block scan of this many rows.
    pub fn rows_left(&self, scope: &Scope<'_>, limit: f32) -> f32 {
        if self.is_done() {
            return 0.0;
        }
        let table = Table::of(scope.query.width(), Risk::at_most(scope.part.rule.plane_risk()));
        let lines = self.foresee(scope, &self.leaves_left(limit), table, limit);
        lines / block_scan_lines(scope) * LINE_ROWS as f32
    }

    /// Takes the next round's lines.
    pub fn plan(&mut self, scope: &Scope<'_>, limit: f32) -> Plan {
        let is_last = self.rounds == NEAREST_LEAVES.len();
        let leaves = if is_last { self.leaves_left(limit) } else { self.next_nearest(limit) };
        let (table, cost) = self.choose_table(scope, &leaves, limit);
        let mut sifting = Sifting { table, limit, least_cosine: 0.0 };
        let groups =
            leaves.iter().map(|&(branch, leaf)| self.branches[branch].planes.leaves[leaf].groups);
        let whole = groups.sum::<u32>() as f32 / GROUPS as f32 * block_scan_lines(scope);
        let is_worth_scouting = cost > SCOUTING_SHARE * whole && 64.0 * cost > CHEAP_BYTES;
        if is_last && is_worth_scouting && !std::mem::replace(&mut self.has_scouted, true) {
            sifting.table = Table::of(scope.query.width(), Risk::at_most(1.0));
            sifting.least_cosine = SCOUTING_COSINE;
            return Plan {
                lines: self.take_lines(&leaves, false),
                sifting,
                untestable: Vec::new(),
            };
        }
        self.rounds += 1;
        self.leaves += leaves.len();
        let (untestable, leaves) = self.give_up_untestable(scope, leaves, table, limit);
        Plan { lines: self.take_lines(&leaves, true), sifting, untestable }
    }

    fn next_nearest(&self, limit: f32) -> Vec<(usize, usize)> {
        let taken = self.rounds.checked_sub(1).map_or(0, |last| NEAREST_LEAVES[last]);
        let next = self.nearest.iter().take(NEAREST_LEAVES[self.rounds]).skip(taken);
        let next = next.map(|&(_, branch, leaf)| (branch as usize, leaf as usize));
        next.filter(|&(branch, leaf)| self.branches[branch].is_left(leaf, limit)).collect()
    }

    fn leaves_left(&self, limit: f32) -> Vec<(usize, usize)> {
        let mut left = Vec::with_capacity(self.branches.iter().map(|it| it.reaches.len()).sum());
        for (branch, planed) in self.branches.iter().enumerate() {
            let leaves = (0..planed.reaches.len()).filter(|&leaf| planed.is_left(leaf, limit));
            left.extend(leaves.map(|leaf| (branch, leaf)));
        }
        left
    }

    /// The table of the least risk that is cheap for these `leaves`, and the cache lines that it will read.
    fn choose_table(
        &self,
        scope: &Scope<'_>,
        leaves: &[(usize, usize)],
        limit: f32,
    ) -> (&'static Table, f32) {
        let mut chosen = None;
        for risk in Risk::ALL.into_iter().filter(|it| it.chance() <= scope.part.rule.plane_risk()) {
            let table = Table::of(scope.query.width(), risk);
            let (_, lines) = *chosen.insert((table, self.foresee(scope, leaves, table, limit)));
            if 64.0 * lines <= CHEAP_BYTES {
                break;
            }
        }
        chosen.expect("a rule with planes allows the least risk")
    }

    /// About how many cache lines some `leaves` will cost, going by a sample.
    fn foresee(
        &self,
        scope: &Scope<'_>,
        leaves: &[(usize, usize)],
        table: &Table,
        limit: f32,
    ) -> f32 {
        let (stride, most) = (leaves.len() / 128 + 1, most_lines(scope));
        let sample = leaves.iter().step_by(stride).map(|&(branch, leaf)| {
            let groups = self.branches[branch].planes.leaves[leaf].groups;
            groups as f32 * self.lines_per_line((branch, leaf), table, limit).min(most)
        });
        sample.sum::<f32>() * stride as f32 / GROUPS as f32
    }

    /// The cache lines that 512 rows like a leaf's cost.
    #[inline]
    fn lines_per_line(&self, (branch, leaf): (usize, usize), table: &Table, limit: f32) -> f32 {
        let planed = &self.branches[branch];
        let (query, typical) = (&self.queries[planed.query], planed.planes.leaves[leaf].typical);
        table.cheapest(bin(planed.reaches[leaf].least_cosine(query, typical, limit))).1
    }

    /// Parts `leaves` into those that the block scan reads more quickly, which it forgets, and the others.
    fn give_up_untestable(
        &mut self,
        scope: &Scope<'_>,
        mut leaves: Vec<(usize, usize)>,
        table: &Table,
        limit: f32,
    ) -> (Vec<Portion>, Vec<(usize, usize)>) {
        let whole = block_scan_lines(scope);
        let is_untestable = |sieve: &Sieve<'_>, &at: &(usize, usize)| {
            sieve.lines_per_line(at, table, limit) > whole
        };
        let stride = leaves.len() / 128 + 1;
        let count = leaves.iter().step_by(stride).filter(|at| is_untestable(self, at)).count();
        let all: usize = self.branches.iter().map(|planed| planed.reaches.len()).sum();
        if most_lines(scope) < whole || (count * stride) as f32 * UNTESTABLE_ONE_IN < all as f32 {
            return (Vec::new(), leaves);
        }
        let untestable = Vec::from_iter(leaves.extract_if(.., |at| is_untestable(self, at)));
        let give_up = |(branch, leaf): (usize, usize)| self.branches[branch].give_up(leaf);
        (untestable.into_iter().map(give_up).collect(), leaves)
    }

    /// The lines of some `leaves` that no round has tested `for_good`.
    fn take_lines(&mut self, leaves: &[(usize, usize)], for_good: bool) -> Vec<Place> {
        let mut lines = Vec::with_capacity(2 * leaves.len());
        for &(branch, leaf) in leaves {
            let Planed { planes, is_tested, .. } = &mut self.branches[branch];
            for line in planes.leaves[leaf].lines() {
                let place = Place { branch: branch as u32, line: line as u32 };
                if !is_tested[line] && lines.last() != Some(&place) {
                    is_tested[line] = for_good;
                    lines.push(place);
                }
            }
        }
        lines.sort_unstable();
        lines
    }
}

/// The cache lines that the block scan reads for 512 rows.
fn block_scan_lines(scope: &Scope<'_>) -> f32 {
    (scope.query.width() + 64) as f32
}

/// The most that a line costs: that, or else the testing of its rows against a filter and the reading of the matches.
fn most_lines(scope: &Scope<'_>) -> f32 {
    block_scan_lines(scope).min(Sifting::lines_by_filter(scope))
}
