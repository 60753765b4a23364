//! The top k over several snapshots at once.
//!
//! A search `scan`s each snapshot's one-bit codes in rounds, the nearest leaves first, until the
//! `stop` rule ends it. Each code gives an estimate and a lower bound, and the rows whose
//! bounds could beat the worst hit are `rerank`ed by their full codes. Where a branch has planes, a
//! `sieve` first drops most rows by a few of their signs. Where a part has originals, those settle the
//! `doubts` that its codes leave. An answer depends only on the snapshots, those originals and the query.

mod batch;
mod blocks;
mod calibrate;
mod doubts;
mod hits;
mod lookahead;
mod matches;
mod primaries;
mod reach;
mod rerank;
mod scan;
mod scope;
mod score;
mod searcher;
mod sieve;
mod sift;
mod stop;
mod traffic;
mod unscanned;
mod workers;

use std::sync::Arc;

use cellsync_codec::Metric;
use cellsync_host::Paging;

pub(crate) use self::calibrate::{Calibrated, Trials};
pub use self::doubts::Originals;
pub(crate) use self::doubts::{Rivals, Settling, margin, rescore};
use self::rerank::Scored;
use self::searcher::{Searcher, Task};
pub(crate) use self::stop::StopRule;
pub use self::traffic::{Stage, searched_bytes};
pub(crate) use self::workers::Workers;
use crate::filter::Selection;
use crate::leaves::Branch;
use crate::records::{Records, StoredRecord};
use crate::{Filter, Snapshot};

/// What to look for.
#[derive(Clone, Copy, Debug)]
pub struct Query<'a> {
    /// The projected query vector.
    pub point: &'a [f32],
    /// How many hits.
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
    /// One-bit codes that were read whole.
    pub scanned: u32,
    /// Full codes scored.
    pub rescored: u32,
    /// Outlines scored in their place.
    pub outlined: u32,
    /// The bytes of the leaves and codes that each [`Stage`] read.
    pub bytes: [usize; Stage::ALL.len()],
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
    pub rows: usize,
    pub rule: StopRule,
    /// Whether the search can score its rows by their [`Originals`].
    pub has_originals: bool,
}

/// An index of no more rows is taken to be in memory, since finding out takes system calls.
const RESIDENT_ROWS: usize = 150_000;

impl Part<'_> {
    fn is_outlined(&self) -> bool {
        !self.records.outlines.is_empty()
    }

    /// [`Paging::watch`], if it is large.
    fn watch<T>(&self, paging: &mut Paging, pieces: usize, work: impl FnOnce(bool) -> T) -> T {
        if self.rows > RESIDENT_ROWS { paging.watch(pieces, work) } else { work(false) }
    }
}

/// A row whose squared length underflows has a smaller product with a query whose values are under 2.
const LEAST_PRODUCT: f32 = 2e-17;

/// A leaf keeps squares in bfloat16, which loses bits under about 1e-38 and has no step under 9e-41.
const LEAST_SQUARE: f32 = 1e-35;

/// Whether leaves can rank the rows up to the `worst` hit's distance.
fn can_leaves_rank(metric: Metric, worst: f32) -> bool {
    match metric {
        Metric::Dot => worst.abs() >= LEAST_PRODUCT,
        // Nothing is nearer than a copy of the query.
        Metric::Cosine | Metric::L2 => worst <= 0.0 || worst >= LEAST_SQUARE,
    }
}

/// Searches `parts`, which share one space, as if they were one index. It waits for no lock.
pub fn search<'a>(parts: &[&'a Snapshot], query: Query<'_>) -> Found<'a> {
    search_among(parts, query, None, Settling::default())
}

/// [`search`] among just the `selections`, if given: one for each part, of rows that pass the filter.
pub(crate) fn search_among<'a>(
    parts: &[&'a Snapshot],
    query: Query<'_>,
    selections: Option<Vec<Selection>>,
    settling: Settling<'_, '_>,
) -> Found<'a> {
    if parts.first().is_none_or(|part| part.anchors().space().metric() != Metric::Dot) {
        return search_as_it_is(parts, query, selections, settling, 0.0);
    }
    // Under dot a query's length changes no rank, but its square may underflow. A power of two scales exactly.
    let largest = query.point.iter().fold(f32::MIN_POSITIVE, |most, value| most.max(value.abs()));
    let unit = f32::from_bits(largest.to_bits() & f32::INFINITY.to_bits());
    let point = &Vec::from_iter(query.point.iter().map(|value| value / unit));
    let own_distance = parts[0].anchors().space().distance(point, query.point);
    let mut found =
        search_as_it_is(parts, Query { point, ..query }, selections, settling, own_distance);
    found.hits.iter_mut().for_each(|hit| hit.distance *= unit);
    found
}

fn search_as_it_is<'a>(
    parts: &[&'a Snapshot],
    query: Query<'_>,
    selections: Option<Vec<Selection>>,
    mut settling: Settling<'_, '_>,
    own_distance: f32,
) -> Found<'a> {
    let parts = Vec::from_iter(parts.iter().enumerate().map(|(at, part)| Part {
        has_originals: settling.of(at).is_some(),
        ..part.search_index.part(&part.records)
    }));
    let standby = parts.iter().any(scan::is_shared).then(workers::stand_by);
    let filter = query.filter.filter(|filter| !filter.is_empty());
    let select = |filter: &Filter| parts.iter().map(|part| filter.select(part.records)).collect();
    let selections = selections.or_else(|| filter.map(select));
    let wanted: usize = match &selections {
        None => parts.iter().map(|part| part.records.count()).sum(),
        Some(selections) => selections.iter().map(Selection::at_most).sum(),
    };
    let k = query.k.min(wanted);
    if k == 0 {
        return Found::default();
    }
    let (selections, metric) = (selections.as_deref(), parts[0].records.anchors().space().metric());
    // The stop rule is made for ten hits. Fewer would lower the limit, and so end it too soon.
    let sought = k.max(calibrate::K).min(wanted);
    let task = Task {
        parts: &parts,
        point: query.point,
        own_distance,
        k: sought,
        selections,
        hidden: None,
    };
    let records = |part: u32| parts[part as usize].records;
    let passes = |record: &StoredRecord<'_>| filter.is_none_or(|it| it.accepts(record.as_record()));
    let workers = || {
        let mut workers = Workers::default();
        if standby.is_some() {
            workers.share();
        }
        workers
    };
    let mut answer = |searcher: &Searcher, work: Work| {
        traffic::note_searched(work.bytes.iter().sum());
        let best = &searcher.best()[..k.min(searcher.best().len())];
        let best = settling.settle(&parts, query.point, best, searcher.contenders());
        let rows = Vec::from_iter(best.iter().map(|hit| (records(hit.part), hit.row)));
        let hit = |(hit, record): (&Scored, Option<_>)| {
            Some(Hit {
                part: hit.part as usize,
                distance: hit.distance,
                record: record.filter(passes)?,
            })
        };
        // The helpers have gone to sleep while the finalists were read.
        let is_outlined = parts.iter().any(Part::is_outlined);
        let workers = &mut if is_outlined { Workers::default() } else { workers() };
        let hits = Vec::from_iter(best.iter().zip(hits::read(&rows, workers)).filter_map(hit));
        Found { hits, work }
    };
    Searcher::with(|searcher| {
        let work = match selections {
            Some(_) if primaries::are_sparse(wanted, &parts) => {
                searcher.score_matches(task, workers())
            }
            _ => searcher.scan(task),
        };
        let found = answer(searcher, work);
        if found.hits.len() == k && can_leaves_rank(metric, found.hits[k - 1].distance) {
            return found;
        }
        // Only damage, a rare false match or tiny rows lead here. Speed is beside the point.
        let work = searcher
            .score_all(task, |part, row| records(part).checked(row).is_some_and(|it| passes(&it)));
        answer(searcher, work)
    })
}
