//! The top k over several snapshots at once.
//!
//! A search ranks each snapshot's leaves and `walk`s their best blocks, until its `rule` says
//! that it has seen enough. One-bit codes give each row an estimate and a lower bound, the `pool`
//! keeps the rows whose bounds are good enough, and `rescore` orders those by their full codes.

mod agenda;
mod calibrate;
mod intake;
mod pool;
mod rescore;
mod rule;
mod sweep;
mod walk;
mod watch;

use std::cell::RefCell;
use std::sync::Arc;

use cellsync_host::Paging;

use self::agenda::Agenda;
pub(crate) use self::calibrate::Calibration;
use self::intake::Intake;
pub(crate) use self::pool::Scored;
use self::pool::{Candidate, Pool};
use self::rescore::{Best, Rescorer};
pub(crate) use self::rule::Rule;
use self::rule::{Brake, Patient, Ruled, Thorough};
use self::walk::Walk;
pub(crate) use self::watch::Watch;
use crate::filter::Selection;
use crate::leaves::{Aim, Branch, Route};
use crate::records::{Records, Row, StoredRecord};
use crate::{Filter, Snapshot};

/// The most hits that one search returns.
pub const MAX_K: usize = 1000;

/// What to look for.
#[derive(Clone, Copy, Debug)]
pub struct Query<'a> {
    /// The projected query vector.
    pub point: &'a [f32],
    /// How many hits, up to [`MAX_K`].
    pub k: usize,
    /// Which records may be hits.
    pub filter: Option<&'a Filter>,
}

/// One result.
#[derive(Clone, Debug)]
pub struct Hit<'a> {
    /// The position of its snapshot among those searched.
    pub part: usize,
    /// Lower is nearer.
    pub distance: f32,
    /// The record, checked against its digest.
    pub record: StoredRecord<'a>,
}

/// What a search had to do.
#[derive(Clone, Copy, Debug, Default)]
pub struct Work {
    /// Leaves visited.
    pub leaves: u32,
    /// One-bit codes scanned in them.
    pub scanned: u32,
    /// Full codes scored.
    pub rescored: u32,
}

/// The answer to a [`Query`].
#[derive(Clone, Debug, Default)]
pub struct Found<'a> {
    /// Best first.
    pub hits: Vec<Hit<'a>>,
    /// What it took.
    pub work: Work,
}

/// One snapshot, as a search sees it.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Part<'a> {
    pub records: &'a Records,
    pub branches: &'a [Arc<Branch>],
    /// How many rows the leaves hold, live or dead.
    pub firsts: usize,
    /// Without one, every leaf is scanned.
    pub rule: Option<Rule>,
    pub watch: &'a Watch,
}

impl Part<'_> {
    fn dim(&self) -> usize {
        self.records.anchors().space().dim()
    }

    fn leaves(&self) -> usize {
        self.branches.iter().map(|branch| branch.leaves.len()).sum()
    }

    /// How many leaves to rank before scanning any: about two thirds of what the cap will open.
    fn first_leaves(&self) -> usize {
        let share = self.rule.map_or(1.0, |rule| 1.3 * rule.cap);
        (2 + (share * self.leaves() as f32) as usize).clamp(12, 192)
    }
}

/// An index of no more rows is taken to be in memory: asking costs a system call.
const RESIDENT_ROWS: usize = 150_000;

/// A filter with no more matches than this has them all scored, which takes up to 3 ms.
const FEW_MATCHES: usize = 30_000;

/// Hits that are within this many standard errors of each other are near-duplicates.
const BUNCHED: f32 = 0.1;

/// Searches `parts`, which share one space, as if they were one index. It waits for no lock.
pub fn search<'a>(parts: &[&'a Snapshot], query: Query<'_>) -> Found<'a> {
    let parts: Vec<Part<'a>> = parts.iter().map(|part| part.leaves.part(&part.records)).collect();
    let records = |part: u32| parts[part as usize].records;
    let filter = query.filter.filter(|filter| !filter.is_empty());
    let selections: Option<Vec<Selection>> =
        filter.map(|filter| parts.iter().map(|part| filter.select(part.records)).collect());
    let wanted: usize = match &selections {
        None => parts.iter().map(|part| part.records.count()).sum(),
        Some(selections) => selections.iter().map(Selection::at_most).sum(),
    };
    let k = query.k.min(MAX_K).min(wanted);
    if k == 0 {
        return Found::default();
    }
    let task = Task { parts: &parts, point: query.point, k, selections: selections.as_deref() };
    let sound = |part, row| {
        records(part)
            .checked(row)
            .filter(|record| filter.is_none_or(|filter| filter.accepts(record.as_record())))
    };
    Searcher::with(|searcher| {
        let mut work = Work::default();
        match task.selections {
            None => {
                let mut brake = Ruled::new(&parts, k);
                searcher.scan(task, |part, row| records(part).is_live(row), &mut brake, &mut work);
                brake.finish();
            }
            Some(_) if wanted <= FEW_MATCHES => searcher.score_all(task, |_, _| true, &mut work),
            Some(selections) => searcher.scan(
                task,
                |_, _| true,
                &mut Patient { parts: &parts, selections, k },
                &mut work,
            ),
        }
        let mut hits = searcher.hits(sound);
        if hits.len() < k {
            // Only damage or a rare false match leaves a search short. Speed is beside the point.
            searcher.score_all(task, |part, row| sound(part, row).is_some(), &mut work);
            hits = searcher.hits(sound);
        }
        Found { hits, work }
    })
}

/// A query, made ready.
#[derive(Clone, Copy)]
struct Task<'a> {
    parts: &'a [Part<'a>],
    point: &'a [f32],
    k: usize,
    /// Under a filter, each part's live matches.
    selections: Option<&'a [Selection]>,
}

/// A thread's scratch memory.
#[derive(Default)]
struct Searcher {
    aim: Aim,
    routes: Vec<Route>,
    /// The parts, by the rank of their first leaves.
    order: Vec<Scored>,
    agenda: Agenda,
    pool: Pool,
    rescorer: Rescorer,
    paging: Paging,
}

impl Searcher {
    fn with<T>(work: impl FnOnce(&mut Searcher) -> T) -> T {
        thread_local!(static SEARCHER: RefCell<Searcher> = RefCell::default());
        SEARCHER.with_borrow_mut(work)
    }

    /// Leaves the best `wanted` rows in the rescorer, of those that it meets before `brake` acts.
    fn scan(
        &mut self,
        task: Task<'_>,
        wanted: impl Fn(u32, Row) -> bool,
        brake: &mut impl Brake,
        work: &mut Work,
    ) {
        let Task { parts, point, k, .. } = task;
        let wanted = |candidate: &Candidate| wanted(candidate.part, candidate.row);
        let paging =
            parts.iter().any(|part| part.firsts > RESIDENT_ROWS) && self.paging.is_likely();
        self.aim.at_query(point, parts[0].records.anchors().space().metric());
        self.rescorer.start(parts, point, k, paging);
        self.pool.start(k);
        self.walk(task, wanted, brake, work);
        self.rescorer.drain(parts, &mut self.pool, wanted, brake, work);

        // The best estimates were mostly lucky ones, and have shut out nearer rows. That happens
        // when no row is much nearer than the rest, or near-duplicates share one error.
        let best = self.rescorer.best();
        let Some((first, last)) = best.first().zip(best.get(k - 1)) else { return };
        let is_flattered = last.distance > self.pool.limit();
        let is_bunched = last.distance - first.distance < BUNCHED * self.pool.error();
        if (is_flattered && is_bunched) || brake.is_unsure(is_flattered) {
            let nearest = self.routes[self.order[0].index()].get(0);
            if let Some(stop) = nearest {
                let part = parts[self.order[0].index()];
                self.aim.look_far(stop.seen(part.branches), part.dim());
            }
            let mut brake =
                Thorough { k, least: work.scanned, is_bunched, is_lost: brake.is_lost() };
            self.walk(task, wanted, &mut brake, work);
        }
    }

    /// Takes every part's best blocks into the pool.
    fn walk<B: Brake>(
        &mut self,
        Task { parts, selections, .. }: Task<'_>,
        wanted: impl Fn(&Candidate) -> bool + Copy,
        brake: &mut B,
        work: &mut Work,
    ) {
        let Searcher { aim, routes, order, agenda, pool, rescorer, .. } = self;
        routes.resize_with(parts.len().max(routes.len()), Route::default);
        order.clear();
        for (number, (part, route)) in parts.iter().zip(&mut *routes).enumerate() {
            route.start(part.branches, aim);
            route.rank_own(part.branches, aim, walk::depth(part.first_leaves()));
            order.extend(route.get(0).map(|first| Scored::new(first.rank, number)));
        }
        order.sort_unstable();
        for number in order.iter().map(|part| part.index()) {
            let (part, route, paging) = (parts[number], &mut routes[number], rescorer.is_paging());
            let selection = selections.map(|selections| &selections[number]);
            pool.next_part();
            if B::SCORES_AT_ONCE {
                pool.lead_with(rescorer.best(), number as u32);
            }
            let settle = |pool: &mut Pool, brake: &mut B, work: &mut Work| {
                if B::SCORES_AT_ONCE {
                    rescorer.drain(parts, pool, wanted, brake, work);
                    pool.lead_with(rescorer.best(), number as u32);
                }
            };
            let intake = Intake { pool, part: number as u32, doubt: brake.doubt(), scanned: 0 };
            let best_rank = order[0].score();
            Walk { part, selection, aim, route, agenda, intake, best_rank, paging }
                .run(wanted, settle, brake, work);
        }
    }

    /// Leaves the best `wanted` rows in the rescorer, by scoring every live or selected one.
    fn score_all(&mut self, task: Task<'_>, wanted: impl Fn(u32, Row) -> bool, work: &mut Work) {
        let Task { parts, point, k, selections } = task;
        self.rescorer.start(parts, point, k, false);
        for (part, Part { records, .. }) in (0..).zip(parts) {
            let rows: &mut dyn Iterator<Item = Row> = match selections {
                Some(selections) => &mut selections[part as usize].rows(),
                None => &mut (0..records.end()).filter(|&row| records.is_live(row)),
            };
            let candidate = |row| Candidate {
                bound: f32::MIN,
                estimate: 0.0,
                error: 0.0,
                found_at: 0,
                part,
                row,
            };
            let mut candidates = rows.filter(|&row| wanted(part, row)).map(candidate).peekable();
            while candidates.peek().is_some() {
                let batch: Vec<Candidate> = candidates.by_ref().take(1024).collect();
                self.rescorer.score(parts, &batch, |_, _| false, work);
            }
        }
    }

    /// Those of the rescorer's best that have a `sound` record.
    fn hits<'a>(&self, sound: impl Fn(u32, Row) -> Option<StoredRecord<'a>>) -> Vec<Hit<'a>> {
        let hit = |&Best { distance, candidate: Candidate { part, row, .. }, .. }| {
            Some(Hit { part: part as usize, distance, record: sound(part, row)? })
        };
        let mut hits = Vec::with_capacity(self.rescorer.best().len());
        hits.extend(self.rescorer.best().iter().filter_map(hit));
        hits
    }
}
