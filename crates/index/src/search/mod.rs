//! The top k over several snapshots at once.
//!
//! A search ranks each snapshot's leaves and `walk`s them, nearest first, until its `rule` says
//! that it has seen enough. One-bit codes give each row an estimate and a lower bound, the `pool`
//! keeps the rows whose bounds are good enough, and `rescore` orders those by their full codes.

mod calibrate;
mod pool;
mod rescore;
mod rule;
mod walk;

use std::cell::RefCell;
use std::sync::Arc;

use cellsync_codec::Record;

pub(crate) use self::calibrate::Calibration;
use self::pool::{Candidate, Pool};
use self::rescore::Rescorer;
use self::rule::Progress;
pub(crate) use self::rule::{Rule, Watch};
use self::walk::{Near, Walk};
use crate::leaves::{Aim, Branch, Route};
use crate::records::{Records, Row};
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
#[derive(Clone, Copy, Debug)]
pub struct Hit<'a> {
    /// The position of its snapshot among those searched.
    pub part: usize,
    /// Lower is nearer.
    pub distance: f32,
    /// The record, checked against its digest.
    pub record: Record<'a>,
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

/// Searches `parts`, which share one space, as if they were one index. It waits for no lock.
pub fn search<'a>(parts: &[&'a Snapshot], query: Query<'_>) -> Found<'a> {
    let parts: Vec<Part<'a>> = parts.iter().map(|part| part.leaves.part(&part.records)).collect();
    let k = query.k.min(MAX_K).min(parts.iter().map(|part| part.records.count()).sum());
    if k == 0 {
        return Found::default();
    }
    let (point, filter) = (query.point, query.filter.filter(|filter| !filter.is_empty()));
    let records = |part: u32| parts[part as usize].records;
    let sound = |part, row| {
        let record = records(part).checked(row)?;
        filter.is_none_or(|filter| filter.matches(record.payload)).then_some(record)
    };
    Searcher::with(|searcher| {
        let mut work = match filter {
            None => searcher
                .scan_by_rules(&parts, point, k, true, |part, row| records(part).is_live(row)),
            Some(filter) => searcher.scan_filtered(&parts, point, k, filter),
        };
        let mut hits = searcher.hits(sound);
        if hits.len() < if filter.is_some() { searcher.rescorer.best().len() } else { k } {
            // Only damage or a rare false match leaves a search short. Speed is beside the point.
            searcher.rescorer.start(&parts, point);
            for part in 0..parts.len() as u32 {
                let rows = (0..records(part).end()).filter(|&row| records(part).is_live(row));
                let rows = rows.filter(|&row| sound(part, row).is_some());
                searcher.score_all(&parts, part, rows, k, &mut work);
            }
            hits = searcher.hits(sound);
        }
        Found { hits, work }
    })
}

/// A thread's scratch memory.
#[derive(Default)]
struct Searcher {
    aim: Aim,
    routes: Vec<Route>,
    /// Each part's best rank and its number.
    order: Vec<(f32, u32)>,
    near: Vec<Near>,
    pool: Pool,
    rescorer: Rescorer,
}

impl Searcher {
    fn with<T>(work: impl FnOnce(&mut Searcher) -> T) -> T {
        thread_local!(static SEARCHER: RefCell<Searcher> = RefCell::default());
        SEARCHER.with_borrow_mut(work)
    }

    /// [`Searcher::scan`], each part until its rule is met.
    fn scan_by_rules(
        &mut self,
        parts: &[Part<'_>],
        point: &[f32],
        k: usize,
        capped: bool,
        wanted: impl Fn(u32, Row) -> bool,
    ) -> Work {
        let wider = (k as f32 / 10.0).max(1.0).sqrt();
        let enough = |part: &Part<'_>, now: Progress| {
            let Some(rule) = &part.rule else { return false };
            // Dead rows take up room in the leaves, but find nothing.
            let crowding = (part.firsts as f32 / part.records.count() as f32).sqrt();
            let cap = rule.cap * part.firsts as f32 * wider * crowding;
            let reached = now.pressure(cap) > rule.reach * crowding;
            if !capped {
                return reached;
            }
            let stop = reached || (now.is_capped(cap) && !part.watch.is_strained(rule));
            if stop {
                part.watch.note(rule, point, now.scanned as f32 >= cap);
            }
            stop
        };
        self.scan(parts, point, k, wanted, enough)
    }

    fn scan_filtered(
        &mut self,
        parts: &[Part<'_>],
        point: &[f32],
        k: usize,
        filter: &Filter,
    ) -> Work {
        let selections: Vec<_> = parts.iter().map(|part| filter.select(part.records)).collect();
        if selections.iter().map(|selection| selection.at_most()).sum::<usize>() > 8192 {
            return self.scan_by_rules(parts, point, k, false, |part, row| {
                selections[part as usize].contains(row)
            });
        }
        let mut work = Work::default();
        self.rescorer.start(parts, point);
        for (part, selection) in (0..).zip(&selections) {
            self.score_all(parts, part, selection.rows(), k, &mut work);
        }
        work
    }

    /// Leaves the top `k` `wanted` rows in the rescorer, scanning each part until it is `enough`.
    fn scan(
        &mut self,
        parts: &[Part<'_>],
        point: &[f32],
        k: usize,
        wanted: impl Fn(u32, Row) -> bool,
        mut enough: impl FnMut(&Part<'_>, Progress) -> bool,
    ) -> Work {
        let Searcher { aim, routes, order, near, pool, rescorer } = self;
        aim.at_query(point, parts[0].records.anchors().space().metric());
        routes.resize_with(parts.len().max(routes.len()), Route::default);
        order.clear();
        for ((number, part), route) in (0..).zip(parts).zip(&mut *routes) {
            route.start(part.branches, aim);
            route.deepen(part.branches, aim, walk::depth(walk::FIRST_LEAVES));
            order.extend(route.ranked().first().map(|first| (first.rank, number)));
        }
        order.sort_unstable_by(|a, b| a.0.total_cmp(&b.0));

        let mut work = Work::default();
        pool.start(k);
        for &(_, number) in &*order {
            let (part, route) = (parts[number as usize], &mut routes[number as usize]);
            let walk = Walk { part, number, aim, route, pool, near, best_rank: order[0].0 };
            walk.run(|row| wanted(number, row), |now| enough(&part, now), &mut work);
        }
        rescorer.start(parts, point);
        rescorer.score(parts, pool.finalists(|one| wanted(one.part, one.row)), k, &mut work);
        work
    }

    /// Offers the rescorer each of one part's `rows`.
    fn score_all(
        &mut self,
        parts: &[Part<'_>],
        part: u32,
        rows: impl Iterator<Item = Row>,
        k: usize,
        work: &mut Work,
    ) {
        let mut rows =
            rows.map(|row| Candidate { distance: f32::MIN, found_at: 0, part, row }).peekable();
        while rows.peek().is_some() {
            self.rescorer.score(parts, &rows.by_ref().take(1024).collect::<Vec<_>>(), k, work);
        }
    }

    /// Those of the rescorer's best that have a `sound` record.
    fn hits<'a>(&self, sound: impl Fn(u32, Row) -> Option<Record<'a>>) -> Vec<Hit<'a>> {
        let hit = |&Candidate { distance, part, row, .. }| {
            Some(Hit { part: part as usize, distance, record: sound(part, row)? })
        };
        let mut hits = Vec::with_capacity(self.rescorer.best().len());
        hits.extend(self.rescorer.best().iter().filter_map(hit));
        hits
    }
}
