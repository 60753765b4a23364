//! The top k over several snapshots at once.

use cellsync_codec::{Record, Scorer};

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

/// Searches `parts`, which share one space, as if they were one index. It takes no lock.
pub fn search<'a>(parts: &[&'a Snapshot], query: Query<'_>) -> Found<'a> {
    let mut scorer = Scorer::default();
    let mut scored = Vec::new();
    for (part, Snapshot { records, .. }) in parts.iter().enumerate() {
        scorer.aim(records.anchors(), query.point);
        for row in (0..records.end()).filter(|&row| records.is_live(row)) {
            let Some(code) = records.code(row) else { continue };
            scored.push((scorer.distance(records.anchors(), code), part, row));
        }
    }
    let work = Work { rescored: scored.len() as u32, ..Work::default() };
    scored.sort_by(|a, b| a.0.total_cmp(&b.0));
    let hits = scored.into_iter().filter_map(|(distance, part, row)| {
        Some(Hit { part, distance, record: parts[part].records.checked(row)? })
    });
    Found { hits: hits.take(query.k).collect(), work }
}
