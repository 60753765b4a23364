//! Scanning one index in rounds, the nearest leaves first, until none is left that could hold a hit.
//!
//! A round scans against the limit that it began with, so its leaves can be worked on side by side.
//! Their order changes only how soon the limit falls.

use cellsync_host::Paging;

use super::blocks::Harvest;
use super::scope::Scope;
use super::unscanned::Unscanned;
use super::workers::{SHARES, Workers};
use super::{Part, primaries};
use crate::filter::Selection;
use crate::leaves::LeafPosition;

/// How many leaves are asked of the disk together.
const BATCH_LEAVES: usize = 64;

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
}

/// They are kept from one search to the next, with what they have learnt of the disk.
#[derive(Debug, Default)]
pub(super) struct Shards([Shard; SHARES]);

impl Shards {
    fn scan(
        &mut self,
        scope: &Scope<'_>,
        leaves: &[LeafPosition],
        limit: f32,
        workers: &mut Workers,
        harvest: &mut Harvest,
    ) {
        let used = leaves.len().clamp(1, workers.shares());
        let batch_len = leaves.len().div_ceil(used * leaves.len().div_ceil(used * BATCH_LEAVES));
        let shards = &mut self.0[..used];
        workers.run(shards, |number, Shard { harvest, paging }| {
            for batch in leaves.chunks(batch_len).skip(number).step_by(used) {
                scope.read_leaves(paging, batch, || primaries::scan(scope, batch, limit, harvest));
            }
        });
        shards.iter_mut().for_each(|shard| harvest.take_from(&mut shard.harvest));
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
    /// How many leaves it has scanned.
    pub leaves: usize,
    unscanned: Unscanned,
}

impl<'a> Scan<'a> {
    /// Measures the leaves.
    pub fn start(scope: Scope<'a>, workers: &mut Workers) -> Scan<'a> {
        let unscanned = Unscanned::measure(&scope, workers);
        Scan { scope, leaves: 0, unscanned }
    }

    /// Scans one round for the rows that may be within `limit`, the distance of the worst hit so far.
    pub fn advance(
        &mut self,
        limit: f32,
        shards: &mut Shards,
        workers: &mut Workers,
        harvest: &mut Harvest,
    ) -> Round<'a> {
        if self.scope.part.rule.skips_leaves {
            self.unscanned.rule_out(limit);
        }
        if self.unscanned.is_empty() {
            return Round::Done;
        }
        // The first two rounds may give a limit that rules out most leaves.
        if let Some(matches) = self.scope.selection.filter(|_| self.leaves > GROWTH)
            && primaries::is_scoring_quicker(&self.scope.part, matches, self.unscanned.share())
        {
            self.unscanned = Unscanned::default();
            return Round::LeftMatches(matches);
        }
        let nearest = self.unscanned.take_nearest((GROWTH * self.leaves).max(1));
        self.leaves += nearest.len();
        shards.scan(&self.scope, &nearest, limit, workers, harvest);
        Round::Scanned
    }
}
