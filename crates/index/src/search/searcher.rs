//! The search loop: scan and rerank in turn, until no leaf is left that could hold a hit.

use std::sync::atomic::AtomicBool;

use parking_lot::Mutex;
use rustc_hash::FxHashSet;

use super::doubts::Contender;
use super::rerank::{Reranker, Scored};
use super::scan::{self, Round, Scan, Shards};
use super::scope::Scope;
use super::score::Wanted;
use super::traffic::{Stage, Traffic};
use super::workers::Workers;
use super::{Part, Work, hits};
use crate::blob_store::Trust;
use crate::filter::Selection;
use crate::leaves::PreparedQuery;
use crate::records::Row;

/// After so many codes a search has most of its hits, whose payloads can load while it goes on.
const MOST_HITS_KNOWN: usize = 1024;

/// These rounds are of the nearest leaves. Their finalists' codes can load during the long round that follows.
const NEAR_ROUNDS: usize = 5;

/// Any more are freed when their searches end.
const MOST_IDLE_SEARCHERS: usize = 8;

/// A query, made ready.
#[derive(Clone, Copy)]
pub(super) struct Task<'a> {
    pub parts: &'a [Part<'a>],
    pub point: &'a [f32],
    /// The distance of a record that has the query's own vector.
    pub own_distance: f32,
    pub k: usize,
    /// Under a filter, each part's live matches.
    pub selections: Option<&'a [Selection]>,
    /// A row of the first part that is not to be found.
    pub hidden: Option<Row>,
}

/// A search's scratch memory.
#[derive(Default)]
pub(super) struct Searcher {
    query: PreparedQuery,
    shards: Shards,
    reranker: Reranker,
}

impl Searcher {
    /// Lends the one that was used last. Each holds megabytes, so there are only as many as there have
    /// been searches at once, and not one for each thread.
    pub fn with<T>(work: impl FnOnce(&mut Searcher) -> T) -> T {
        #[allow(clippy::vec_box, reason = "a searcher is too large to move in each search")]
        static IDLE: Mutex<Vec<Box<Searcher>>> = Mutex::new(Vec::new());
        let idle = IDLE.try_lock().and_then(|mut idle| idle.pop());
        let mut searcher = idle.unwrap_or_default();
        let outcome = work(&mut searcher);
        if let Some(mut idle) = IDLE.try_lock().filter(|idle| idle.len() < MOST_IDLE_SEARCHERS) {
            idle.push(searcher);
        }
        outcome
    }

    /// The best rows of the last search, nearest first.
    pub fn best(&self) -> &[Scored] {
        self.reranker.best()
    }

    /// The rows that have originals and came within a limit of the last search, some more than once.
    pub fn contenders(&self) -> &[Contender] {
        &self.reranker.contenders
    }

    /// Searches the leaves, as far as each part's stop rule says. If the leaves prove damaged, it scores
    /// every row instead.
    pub fn scan(&mut self, task: Task<'_>) -> Work {
        by_outlines_or_else_without(|uses_outlines| self.try_scan(task, uses_outlines))
    }

    fn try_scan(&mut self, task: Task<'_>, uses_outlines: bool) -> Option<Work> {
        let Task { parts, point, selections, .. } = task;
        self.start(task, uses_outlines);
        let Searcher { query, shards, reranker } = self;
        query.set(point, parts[0].records.anchors().space().metric());
        let (trust, has_met_damage) = (Trust::current(), AtomicBool::new(false));
        let traffic = Traffic::default();
        let scopes = (0..).zip(parts).map(|(number, &part)| Scope {
            part,
            number,
            query,
            own_distance: task.own_distance,
            selection: selections.map(|selections| &selections[number as usize]),
            has_met_damage: &has_met_damage,
            traffic: &traffic,
        });
        let mut workers = Workers::default();
        if parts.iter().any(scan::is_shared) {
            workers.share();
        }
        let mut scans = Vec::with_capacity(parts.len());
        for scope in scopes.filter(|scope| scope.matches() > 0) {
            if !scope.part.branches.is_empty() {
                scans.push(Scan::start(scope, &mut workers));
            } else if let Some(matches) = scope.selection {
                reranker.score_matches(parts, scope.number, matches, &mut workers);
            } else {
                let live = Selection::of_bits(scope.part.records.live_words().to_vec());
                reranker.score_matches(parts, scope.number, &live, &mut workers);
            }
        }

        let largest = scans.iter().map(|scan| scan.scope.part).max_by_key(|part| part.rows);
        let most_risk = largest.map_or(0.0, |part| part.rule.most_risk());
        let is_outlined = uses_outlines && parts.iter().any(Part::is_outlined);
        let (mut rounds, mut is_going) = (0, true);
        let mut expected = FxHashSet::default();
        while std::mem::take(&mut is_going) {
            reranker.rerank_likely(parts, &mut shards.harvests(), &mut workers);
            if is_outlined && rounds == NEAR_ROUNDS {
                reranker.expect_finalists(parts, &mut shards.harvests(), most_risk, &mut workers);
            }
            rounds += 1;
            if shards.scanned() >= MOST_HITS_KNOWN {
                let new = reranker.best().iter().filter(|hit| expected.insert((hit.part, hit.row)));
                let rows = new.map(|hit| (parts[hit.part as usize].records, hit.row));
                hits::expect(&Vec::from_iter(rows), &mut workers);
            }
            for scan in &mut scans {
                match scan.advance(reranker, shards, &mut workers) {
                    Round::Scanned => is_going = true,
                    Round::LeftMatches(matches) => {
                        reranker.score_matches(parts, scan.scope.number, matches, &mut workers);
                    }
                    Round::Done => {}
                }
            }
        }
        let leaves: usize = scans.iter().map(Scan::leaves).sum();
        reranker.rerank_rest(parts, &mut shards.harvests(), most_risk, &mut workers);
        reranker.settle(parts, &mut workers).then_some(())?;
        // A page that failed just now may be of a leaf that had passed its check.
        if has_met_damage.into_inner() || trust != Trust::current() {
            drop(workers);
            return Some(self.score_all(task, |_, _| true));
        }
        traffic.add(Stage::Rerank, reranker.bytes);
        Some(Work {
            leaves: leaves as u32,
            scanned: shards.scanned() as u32,
            rescored: reranker.scored as u32,
            outlined: reranker.outlined as u32,
            bytes: traffic.bytes(),
        })
    }

    /// Scores every live or selected row that is `wanted`.
    pub fn score_all(&mut self, task: Task<'_>, wanted: impl Fn(u32, Row) -> bool) -> Work {
        self.start(task, false);
        let mut workers = Workers::default();
        for (part, Part { records, .. }) in (0..).zip(task.parts) {
            let rows: &mut dyn Iterator<Item = Row> = match task.selections {
                Some(selections) => &mut selections[part as usize].rows(),
                None => &mut (0..records.end()).filter(|&row| records.is_live(row)),
            };
            let rows =
                rows.filter(|&row| wanted(part, row) && (part, Some(row)) != (0, task.hidden));
            let mut rows = rows.map(|row| Wanted { part, row, at_most: f32::MAX }).peekable();
            while rows.peek().is_some() {
                self.reranker.score(
                    task.parts,
                    &Vec::from_iter(rows.by_ref().take(4096)),
                    &mut workers,
                );
            }
        }
        self.scoring_work()
    }

    /// Finds the best of a filter's matches by their full codes alone.
    pub fn score_matches(&mut self, task: Task<'_>, mut workers: Workers) -> Work {
        by_outlines_or_else_without(|uses_outlines| {
            self.start(task, uses_outlines);
            for (part, matches) in (0..).zip(task.selections.unwrap_or_default()) {
                self.reranker.score_matches(task.parts, part, matches, &mut workers);
            }
            self.reranker.settle(task.parts, &mut workers).then(|| self.scoring_work())
        })
    }

    /// The work of a search that scanned no leaves.
    fn scoring_work(&self) -> Work {
        let [rescored, outlined] =
            [self.reranker.scored, self.reranker.outlined].map(|it| it as u32);
        let mut work = Work { rescored, outlined, ..Work::default() };
        work.bytes[Stage::Rerank as usize] = self.reranker.bytes;
        work
    }

    /// Forgets the last search.
    fn start(&mut self, Task { point, k, hidden, .. }: Task<'_>, uses_outlines: bool) {
        self.reranker.start(point, k, uses_outlines);
        hidden.into_iter().for_each(|row| self.reranker.exclude(0, row));
        self.shards.clear();
    }
}

/// Outlines give a limit that is only likely to hold, and a `search` gives nothing if it didn't.
fn by_outlines_or_else_without(search: impl FnMut(bool) -> Option<Work>) -> Work {
    [true, false].into_iter().find_map(search).expect("full codes give a limit that holds")
}
