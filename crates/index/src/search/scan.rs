//! Scanning one index in rounds, the nearest leaves first, until none is left that could hold a hit.
//!
//! A round scans against the limit that it began with, so its leaves can be worked on side by side.
//! Their order changes only how soon the limit falls.

use cellsync_host::Paging;

use super::blocks::Harvest;
use super::rerank::{KEPT_CANDIDATES, Reranker};
use super::scope::Scope;
use super::sieve::{Plan, Sieve};
use super::sift::Scratch;
use super::unscanned::{Portion, Unscanned};
use super::workers::{SHARES, Workers};
use super::{Part, primaries};
use crate::filter::Selection;

/// How many leaves are asked of the disk together.
const BATCH_LEAVES: usize = 64;

/// The most lines of planes in a row that go to one share. Long runs save looking up pages.
const BATCH_LINES: usize = 512;

/// The first round has no limit, so each of its rows is a candidate. It takes one leaf, and each later
/// round this many times as many as all before it.
const GROWTH: usize = 7;

/// Whether a search of it is shared among the cores.
pub(super) fn is_shared(part: &Part<'_>) -> bool {
    part.rows >= 60_000
}

/// One thread's share of the rounds. No two have a cache line in common.
#[derive(Debug, Default)]
#[repr(align(128))]
struct Shard {
    harvest: Harvest,
    paging: Paging,
    scratch: Scratch,
}

/// They are kept from one search to the next, with what they have learnt of the disk.
#[derive(Debug, Default)]
pub(super) struct Shards([Shard; SHARES]);

impl Shards {
    /// They stay apart, and so in the caches of the cores that have found them.
    pub fn harvests(&mut self) -> [&mut Harvest; SHARES] {
        self.0.each_mut().map(|shard| &mut shard.harvest)
    }

    /// How many codes have been scanned.
    pub fn scanned(&self) -> usize {
        self.0.iter().map(|shard| shard.harvest.scanned).sum()
    }

    /// Forgets the last search's harvests.
    pub fn clear(&mut self) {
        for Harvest { candidates, old, scanned } in self.harvests() {
            candidates.clear();
            candidates.shrink_to(KEPT_CANDIDATES);
            (*old, *scanned) = (0, 0);
        }
    }

    fn scan(&mut self, scope: &Scope<'_>, leaves: &[Portion], limit: f32, workers: &mut Workers) {
        let used = leaves.len().clamp(1, workers.shares());
        let batch_len = leaves.len().div_ceil(used * leaves.len().div_ceil(used * BATCH_LEAVES));
        let shards = &mut self.0[..used];
        workers.run(shards, |number, Shard { harvest, paging, .. }| {
            for batch in leaves.chunks(batch_len).skip(number).step_by(used) {
                scope.read_leaves(paging, batch, || primaries::scan(scope, batch, limit, harvest));
            }
        });
    }

    fn sift(
        &mut self,
        (scope, sieve): (&Scope<'_>, &Sieve<'_>),
        Plan { lines, sifting, .. }: &Plan,
        workers: &mut Workers,
    ) {
        let used = lines.len().clamp(1, workers.shares());
        let batch_len = lines.len().div_ceil(used * lines.len().div_ceil(used * BATCH_LINES));
        let shards = &mut self.0[..used];
        workers.run(shards, |number, Shard { harvest, scratch, .. }| {
            let batches = lines.chunks(batch_len).skip(number).step_by(used);
            sifting.sift(scope, sieve, batches, scratch, harvest);
        });
    }
}

/// What a round has done.
pub(super) enum Round<'a> {
    Scanned,
    /// It has ended the scan, because scoring all these matches of the filter is quicker.
    LeftMatches(&'a Selection),
    /// No leaf was left that could hold a hit.
    Done,
}

/// One part's share of a search.
pub(super) struct Scan<'a> {
    pub scope: Scope<'a>,
    /// How many leaves it has scanned by blocks, and how many rounds it has had.
    leaves: usize,
    rounds: usize,
    unscanned: Unscanned,
    sieve: Sieve<'a>,
}

impl<'a> Scan<'a> {
    /// Measures the leaves.
    pub fn start(scope: Scope<'a>, workers: &mut Workers) -> Scan<'a> {
        let (sieve, lacking) = Sieve::measure(&scope, workers);
        let unscanned = Unscanned::measure(&scope, &lacking, workers);
        Scan { scope, leaves: 0, rounds: 0, unscanned, sieve }
    }

    /// How many leaves it has visited.
    pub fn leaves(&self) -> usize {
        self.leaves + self.sieve.leaves
    }

    /// Scans one round for the rows that may beat the worst of the `reranker`'s hits so far.
    pub fn advance(
        &mut self,
        reranker: &Reranker,
        shards: &mut Shards,
        workers: &mut Workers,
    ) -> Round<'a> {
        let limit = reranker.limit();
        if self.scope.part.rule.skips_leaves {
            self.unscanned.rule_out(limit);
        }
        if self.unscanned.is_empty() && self.sieve.is_done() {
            return Round::Done;
        }
        let Scan { scope, unscanned, sieve, .. } = self;
        // The first two rounds may give a limit that rules out most leaves.
        if let Some(matches) = scope.selection.filter(|_| self.rounds >= 2)
            && let sifted = sieve.rows_left(scope, limit)
            && primaries::is_scoring_quicker(&scope.part, matches, unscanned.share(), sifted)
        {
            unscanned.clear();
            sieve.branches.clear();
            return Round::LeftMatches(matches);
        }
        self.rounds += 1;
        let mut leaves = Vec::new();
        if !sieve.is_done() {
            let plan = sieve.plan(scope, reranker.best(), limit);
            if !plan.lines.is_empty() {
                shards.sift((scope, sieve), &plan, workers);
            }
            leaves = plan.untestable;
        }
        if !unscanned.is_empty() {
            let nearest = unscanned.take_nearest((GROWTH * self.leaves).max(1));
            self.leaves += nearest.len();
            leaves.extend(nearest);
        }
        if !leaves.is_empty() {
            shards.scan(scope, &leaves, limit, workers);
        }
        Round::Scanned
    }
}
