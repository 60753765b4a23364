//! Searching a region in the cloud.
//!
//! A [search replica](super::search_replica) answers in under a millisecond, but a large one takes a while
//! to make. Until it is there, a search scores every code, straight from the store.

use std::ops::RangeInclusive;
use std::sync::Arc;

use cellsync_codec::{Anchors, Record, Scorer};
use cellsync_index::{Filter, Query};
use futures::{StreamExt, TryStreamExt, stream};

use super::Publication;
use super::metadata::RegionMetadata;
use super::publish::Latest;
use super::snapshot::Coded;
use super::storage::{Entry, decode};
use crate::Result;

/// How many stretches of a region one scan reads and scores at once.
const PARALLEL_STRETCHES: usize = 8;

/// A [`Query`] that owns its parts.
pub(crate) struct SearchQuery {
    pub point: Vec<f32>,
    pub k: usize,
    pub filter: Option<Filter>,
}

/// One result.
pub(crate) struct Hit {
    pub distance: f32,
    pub id: String,
    pub payload: String,
}

impl Hit {
    fn new(distance: f32, record: Record) -> Hit {
        Hit { distance, id: record.id.into(), payload: record.payload.into() }
    }
}

impl Publication {
    /// The best hits in the snapshot in memory or a later one, and that version.
    pub async fn search(self: &Arc<Self>, query: SearchQuery) -> Result<(u64, Vec<Hit>)> {
        let (shared, snapshot) = (&self.shared, self.covering(0).await?);
        let (replica, version) =
            (self.search_replica(snapshot.record_bytes), snapshot.manifest.version);
        self.advance_replica(&replica, version).await;
        let query = Arc::new(query);
        // The replica may become ready while a scan waits for its turn.
        let _scan = match replica.at(version) {
            Some(_) => None,
            None => shared.context.jobs.scans.acquire().await.ok(),
        };
        if let Some((version, records)) = replica.at(version) {
            let (_turn, query) = (shared.context.jobs.searches.acquire().await, query.clone());
            if let Some(hits) = shared.offload(move || query.search_in(&records)).await {
                return Ok((version, hits));
            }
        }
        self.reading(version, |snapshot| self.scan(snapshot, &query)).await
    }

    async fn scan(&self, snapshot: Latest, query: &Arc<SearchQuery>) -> Result<(u64, Vec<Hit>)> {
        let (blobs, cells) = (&self.blobs, &snapshot.trees.cells);
        let (anchors, tuning) = (
            &RegionMetadata::load(&self.shared.space, blobs, &snapshot).await?.anchors,
            &blobs.tuning,
        );
        let blocks = cells.block_ranges(blobs).await?;
        let stretches = blocks.chunks(tuning.blob_bytes.div_ceil(tuning.block_bytes));
        let stretches =
            Vec::from_iter(stretches.map(|some| *some[0].start()..=*some[some.len() - 1].end()));
        let score = |stretch: RangeInclusive<u128>| async move {
            let (anchors, query) = (anchors.clone(), query.clone());
            let entries = cells.read(blobs, vec![stretch]).await?;
            self.shared.offload(move || query.score(&anchors, &entries)).await
        };
        let mut scored = stream::iter(stretches).map(score).buffered(PARALLEL_STRETCHES);
        let mut hits = Vec::new();
        while let Some(more) = scored.try_next().await? {
            hits.extend(more);
            hits.sort_by(|a, b| a.distance.total_cmp(&b.distance));
            hits.truncate(query.k);
        }
        Ok((snapshot.manifest.version, hits))
    }
}

impl SearchQuery {
    /// The hits in a replica, unless that turns out to be damaged.
    fn search_in(&self, snapshot: &cellsync_index::Snapshot) -> Option<Vec<Hit>> {
        let query = Query { point: &self.point, k: self.k, filter: self.filter.as_ref() };
        // Nothing is assumed of a node's disk, so its cache may go bad at any time.
        let snapshot = snapshot.clone().distrusted();
        let hits = cellsync_index::search(&[&snapshot], query).hits.into_iter();
        (!snapshot.is_damaged())
            .then(|| hits.map(|hit| Hit::new(hit.distance, hit.record.as_record())).collect())
    }

    /// The best of some entries of the tree of cells.
    fn score(&self, anchors: &Anchors, entries: &[Entry]) -> Result<Vec<Hit>> {
        let mut scorer = Scorer::default();
        scorer.set_query(anchors, &self.point);
        let mut scored = Vec::with_capacity(entries.len());
        for (_, coded) in entries {
            let Coded { record, .. } = decode(coded)?;
            scored.push((scorer.distance(anchors, record.code), record));
        }
        scored.retain(|one| one.0.is_finite());
        scored.sort_by(|a, b| a.0.total_cmp(&b.0));
        let accepted = |one: &(f32, Record)| self.filter.as_ref().is_none_or(|f| f.accepts(one.1));
        let best = scored.into_iter().filter(accepted).take(self.k);
        Ok(best.map(|(distance, record)| Hit::new(distance, record)).collect())
    }
}
