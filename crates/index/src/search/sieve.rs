//! Searching the branches that have planes: which lines to test in each round, and at what risk.
//!
//! Every row is tested once against a limit that can only fall later, so a hit is dropped with at most
//! the chance of its round's table. The far round shares one budget with the near ones. All parts have it
//! before any of its rows are reranked, so it is one budget for them all. Nothing else here bears on recall.

use std::borrow::Cow;
use std::mem::replace;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use cellsync_kernels::planes::{GROUPS, LINE_ROWS, TENTHS, Table, bin};

use super::reach::Planed;
use super::rerank::Scored;
use super::scope::Scope;
use super::sift::Sifting;
use super::unscanned::Portion;
use super::workers::Workers;
use crate::planes::Centred;

/// How many of the nearest leaves have been taken after each of the first rounds. They lower the
/// limit. Then the *far round* takes all the rest in the order of memory.
const NEAREST_LEAVES: [usize; 5] = [1, 8, 32, 96, 256];

/// The far round is careful if that is expected to read no more than this.
const CHEAP_BYTES: f32 = 4e6;

/// So many of the near rounds are careful, since they are short and have most hits. So are all in an index
/// of few leaves.
const CAREFUL_ROUNDS: usize = 2;
const FEW_LEAVES: usize = 1024;

/// Leaves that the planes can't tell apart go to the block scan if they hold one row in this many.
/// Fewer are read by row, which is sure to be in memory.
const UNTESTABLE_ONE_IN: usize = 16;

/// A round's work is foreseen from about this many leaves.
const SAMPLED_LEAVES: usize = 128;

/// Positions among a sieve's branches, and among the leaves of that one's planes.
type LeafAt = (usize, usize);

/// Some leaves, each of which stands for `stride`.
struct Sample {
    leaves: Vec<LeafAt>,
    stride: usize,
}

/// A line of one of a sieve's branches.
#[derive(Clone, Copy, Debug)]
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
    /// The nearest leaves, nearest first.
    nearest: Vec<LeafAt>,
    /// How many rounds there have been.
    rounds: usize,
    /// About how many leaves it has taken.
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
        let mut firsts = vec![0];
        for at in 0..scope.part.branches.len() as u32 {
            let Some(cover) = scope.cover(at) else { continue };
            let centre = &cover.planes.centre;
            let known = queries.iter().position(|query| Arc::ptr_eq(query.centre, centre));
            let query = known.unwrap_or_else(|| {
                queries.push(Centred::new(scope.query, centre));
                queries.len() - 1
            });
            let first = firsts[jobs.len()];
            jobs.push((at, cover, query, first));
            firsts.push(first + cover.planes.leaves.len() as u32);
        }
        let used = workers.shares().min(jobs.len());
        let share = |at| &jobs[at * jobs.len() / used..(at + 1) * jobs.len() / used];
        let mut shares = Vec::from_iter((0..used).map(|at| (share(at), vec![], vec![], vec![])));
        workers.run(&mut shares, |_, (jobs, branches, lacking, keys)| {
            keys.reserve(jobs.iter().map(|(_, cover, ..)| cover.planes.leaves.len()).sum());
            branches.extend(jobs.iter().map(|&(at, cover, query, first)| {
                let planed = Planed::measure(scope, at, cover, (query, &queries[query]), lacking);
                keys.extend(planed.keys(first));
                planed
            }));
        });
        let (mut sieve, mut lacking) = (Sieve { queries, ..Sieve::default() }, Vec::new());
        let mut all_keys = Vec::with_capacity(firsts[jobs.len()] as usize);
        for (_, mut branches, mut portions, mut keys) in shares {
            sieve.branches.append(&mut branches);
            lacking.append(&mut portions);
            all_keys.append(&mut keys);
        }
        sieve.find_nearest(all_keys, &firsts);
        (sieve, lacking)
    }

    /// It is given the [`Planed::keys`] of all the branches, and where each one's are counted from.
    fn find_nearest(&mut self, mut keys: Vec<u64>, firsts: &[u32]) {
        let count = NEAREST_LEAVES[NEAREST_LEAVES.len() - 1];
        if keys.len() > count {
            keys.select_nth_unstable(count);
            keys.truncate(count);
        }
        keys.sort_unstable();
        self.nearest = Vec::from_iter(keys.iter().map(|&key| {
            let branch = firsts.partition_point(|&first| first <= key as u32) - 1;
            (branch, (key as u32 - firsts[branch]) as usize)
        }));
    }

    pub fn is_done(&self) -> bool {
        self.branches.is_empty() || self.rounds > NEAREST_LEAVES.len()
    }

    /// What is left would cost about as much as the block scan of this many rows.
    pub fn rows_left(&self, scope: &Scope<'_>, limit: f32) -> f32 {
        if self.is_done() {
            return 0.0;
        }
        let table = Table::careful(scope.query.width());
        let lines = self.foresee(scope, &self.sample_left(limit), table, limit);
        lines / block_scan_lines(scope) * LINE_ROWS as f32
    }

    /// Takes the next round's lines, given the `hits` so far and the `limit` that they set.
    pub fn plan(&mut self, scope: &Scope<'_>, hits: &[Scored], limit: f32) -> Plan {
        let (width, round) = (scope.query.width(), self.rounds);
        let (mut table, spreads) =
            (Cow::Borrowed(Table::careful(width)), scope.part.rule.spreads_risk());
        self.rounds += 1;
        if round < NEAREST_LEAVES.len() {
            if spreads && round >= CAREFUL_ROUNDS && self.leaf_count() > FEW_LEAVES {
                table = Cow::Borrowed(Table::near(width));
            }
            let lines = self.take_nearest(round, limit);
            return Plan { lines, sifting: Sifting { table, limit }, untestable: Vec::new() };
        }
        let sample = self.sample_left(limit);
        self.leaves += sample.leaves.len() * sample.stride;
        if spreads
            && limit.is_finite()
            && 64.0 * self.foresee(scope, &sample, &table, limit) > CHEAP_BYTES
        {
            let slopes =
                self.branches.iter().map(|it| self.queries[it.query].least_slope(it.planes));
            let slope = slopes.fold(f32::MAX, f32::min);
            table = Cow::Owned(Table::spread(width, rivals(hits).map(|it| (limit - it) * slope)));
        }
        let untestable = self.give_up_untestable(scope, &sample, &table, limit);
        Plan { lines: self.lines_left(limit), sifting: Sifting { table, limit }, untestable }
    }

    /// Some of the leaves that may have a hit which is yet to be tested.
    fn sample_left(&self, limit: f32) -> Sample {
        let (mut leaves, mut first) = (Vec::with_capacity(SAMPLED_LEAVES), 0);
        let stride = self.leaf_count() / SAMPLED_LEAVES + 1;
        for (branch, planed) in self.branches.iter().enumerate() {
            while first < planed.reaches.len() {
                planed.prefetch(first);
                leaves.push((branch, first));
                first += stride;
            }
            first -= planed.reaches.len();
        }
        leaves.retain(|&(branch, leaf)| self.branches[branch].is_left(leaf, limit));
        Sample { leaves, stride }
    }

    fn leaf_count(&self) -> usize {
        self.branches.iter().map(|planed| planed.reaches.len()).sum()
    }

    /// About how many cache lines some leaves will cost.
    fn foresee(&self, scope: &Scope<'_>, sample: &Sample, table: &Table, limit: f32) -> f32 {
        let most = block_scan_lines(scope);
        let costs = sample.leaves.iter().map(|&(branch, leaf)| {
            let groups = self.branches[branch].planes.leaves[leaf].groups;
            groups as f32 * self.lines_per_line((branch, leaf), table, limit).min(most)
        });
        costs.sum::<f32>() * sample.stride as f32 / GROUPS as f32
    }

    /// The cache lines that 512 rows like a leaf's cost.
    #[inline]
    fn lines_per_line(&self, (branch, leaf): LeafAt, table: &Table, limit: f32) -> f32 {
        let planed = &self.branches[branch];
        let (query, typical) = (&self.queries[planed.query], planed.planes.leaves[leaf].typical);
        let reach = planed.reaches[leaf].least_distance_and_slack();
        table.least_cost(bin(query.least_cosine(reach, typical, limit)), planed.open_share)
    }

    /// Takes out the leaves that the block scan reads more quickly, if a `sample` shows that they are many.
    fn give_up_untestable(
        &mut self,
        scope: &Scope<'_>,
        sample: &Sample,
        table: &Table,
        limit: f32,
    ) -> Vec<Portion> {
        let (whole, mut untestable) = (block_scan_lines(scope), Vec::new());
        let is_untestable = |sieve: &Sieve<'_>, at| sieve.lines_per_line(at, table, limit) > whole;
        let count = sample.leaves.iter().filter(|&&at| is_untestable(self, at)).count();
        let are_many = count * sample.stride * UNTESTABLE_ONE_IN >= self.leaf_count();
        let is_on_disk = scope.part.records.are_planed_leaves_on_disk.load(Relaxed);
        if are_many && !is_on_disk {
            for branch in 0..self.branches.len() {
                for leaf in 0..self.branches[branch].reaches.len() {
                    if self.branches[branch].is_left(leaf, limit)
                        && is_untestable(self, (branch, leaf))
                    {
                        untestable.push(self.branches[branch].give_up(leaf));
                    }
                }
            }
        }
        untestable
    }

    /// The lines of a `round`'s share of the nearest leaves that may have a hit, and that no round has taken yet.
    fn take_nearest(&mut self, round: usize, limit: f32) -> Vec<Place> {
        let taken = round.checked_sub(1).map_or(0, |last| NEAREST_LEAVES[last]);
        let leaves = self.nearest.iter().take(NEAREST_LEAVES[round]).skip(taken);
        let mut lines = Vec::with_capacity(2 * leaves.len());
        leaves.clone().for_each(|&(branch, leaf)| self.branches[branch].prefetch(leaf));
        for &(branch, leaf) in leaves {
            let Planed { planes, reaches, is_tested, .. } = &mut self.branches[branch];
            if reaches[leaf].is_within(limit) {
                self.leaves += 1;
                let own = planes.leaves[leaf].lines();
                let new = own.filter(|&line| !replace(&mut is_tested[line], true));
                lines.extend(new.map(|line| Place { branch: branch as u32, line: line as u32 }));
            }
        }
        lines.sort_unstable_by_key(|place| u64::from(place.branch) << 32 | u64::from(place.line));
        lines
    }

    /// All those that no round has taken, in the branches that may have a hit.
    fn lines_left(&self, limit: f32) -> Vec<Place> {
        let mut lines = Vec::with_capacity(self.branches.iter().map(|it| it.is_tested.len()).sum());
        for (branch, planed) in (0..).zip(&self.branches) {
            if planed.reaches.iter().any(|reach| reach.is_within(limit)) {
                let mut start = 0;
                for run in planed.is_tested.split(|&is_tested| is_tested) {
                    let end = start + run.len() as u32;
                    lines.extend((start..end).map(|line| Place { branch, line }));
                    start = end + 1;
                }
            }
        }
        lines
    }
}

/// For each `t`, a distance that every true hit is within, if over `t` tenths of the true hits are not among
/// the `hits` so far. Those push out as many, and so beat the best of these.
fn rivals(hits: &[Scored]) -> [f32; TENTHS] {
    std::array::from_fn(|t| hits[hits.len() - 1 - t * hits.len() / TENTHS].distance)
}

/// The cache lines that the block scan reads for 512 rows.
fn block_scan_lines(scope: &Scope<'_>) -> f32 {
    (scope.query.width() + 64) as f32
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn however_many_true_hits_are_yet_to_be_found_they_beat_their_tenths_rival() {
        for k in 10..=100 {
            let hit = |row| Scored { distance: row as f32, part: 0, row };
            let rivals = rivals(&Vec::from_iter((0..k).map(hit)));
            for unfound in 1..=k {
                let (best_pushed_out, tenths) = (hit(k - unfound), (10 * unfound).div_ceil(k));
                assert!(best_pushed_out.distance <= rivals[tenths as usize - 1]);
            }
        }
    }
}
