//! Searching a region in the cloud.
//!
//! A [search replica](super::search_replica) answers in under a millisecond, but a large one takes a while
//! to make. Until it is there, a search scores every code, straight from the store.

use std::ops::RangeInclusive;
use std::sync::Arc;

use cellsync_codec::{Anchors, Scorer};
use cellsync_index::{Candidate, HitPage, Plan, Round, Rounds, SearchRequest};
use futures::{StreamExt, TryStreamExt, stream};

use super::Publication;
use super::metadata::RegionMetadata;
use super::publish::Latest;
use super::snapshot::Coded;
use super::storage::{Entry, decode};
use crate::{Error, Result};

/// How many stretches of a region one scan reads and scores at once.
const PARALLEL_STRETCHES: usize = 8;

impl Publication {
    /// The hits in the snapshot in memory or a later one, and that version.
    pub async fn search(
        self: &Arc<Self>,
        request: SearchRequest<'static>,
    ) -> Result<(u64, HitPage)> {
        let region = Arc::from(self.name.as_str());
        let plan = Arc::new(self.plan(request, &region).await?);
        let (shared, snapshot) = (&self.shared, self.covering(0).await?);
        let (replica, version) =
            (self.search_replica(snapshot.record_bytes), snapshot.manifest.version);
        self.advance_replica(&replica, version).await;
        // The replica may become ready while a scan waits for its turn.
        let _scan = match replica.at(version) {
            Some(_) => None,
            None => shared.context.jobs.scans.acquire().await.ok(),
        };
        if let Some((version, records)) = replica.at(version) {
            let _turn = shared.context.jobs.searches.acquire().await;
            let (plan, region) = (plan.clone(), region.clone());
            let search = move || search_replica(&plan, &region, records);
            if let Some(page) = shared.offload(search).await {
                return Ok((version, page));
            }
        }
        self.reading(version, |snapshot| self.scan(snapshot, &plan, &region)).await
    }

    /// Checks a request, and looks up the original vector of any `like`.
    async fn plan(
        &self,
        request: SearchRequest<'static>,
        region: &Arc<str>,
    ) -> Result<Plan<'static>> {
        let space = &self.shared.space;
        let mut plan = Plan::new(request, space, None).map_err(Error::invalid)?;
        if let Some(like) = plan.like() {
            let absent = || Error::NotFound(format!("like: there is no record {:?}", like.id));
            let record = self.record(&like.id).await?.ok_or_else(absent)?;
            let mut point = vec![0.0; space.width()];
            space.project(&record.vector, &mut point).map_err(Error::invalid)?;
            plan.resolve_like(point, vec![region.clone()]);
        }
        Ok(plan)
    }

    async fn scan(
        &self,
        snapshot: Latest,
        plan: &Arc<Plan<'static>>,
        region: &Arc<str>,
    ) -> Result<(u64, HitPage)> {
        let (blobs, cells) = (&self.blobs, &snapshot.trees.cells);
        let (anchors, tuning) = (
            &RegionMetadata::load(&self.shared.space, blobs, &snapshot).await?.anchors,
            &blobs.tuning,
        );
        let blocks = cells.block_ranges(blobs).await?;
        let stretches = blocks.chunks(tuning.blob_bytes.div_ceil(tuning.block_bytes));
        let stretches =
            Vec::from_iter(stretches.map(|some| *some[0].start()..=*some[some.len() - 1].end()));
        let mut rounds = Rounds::new(plan);
        while let Some(round) = rounds.next_round() {
            let score = |stretch: RangeInclusive<u128>| async move {
                let (anchors, plan) = (anchors.clone(), plan.clone());
                let (round, region) = (round.clone(), region.clone());
                let entries = cells.read(blobs, vec![stretch]).await?;
                self.shared
                    .offload(move || best_of(&plan, &round, &region, &anchors, &entries))
                    .await
            };
            let mut scored =
                stream::iter(stretches.clone()).map(score).buffered(PARALLEL_STRETCHES);
            let mut best = Vec::new();
            while let Some(more) = scored.try_next().await? {
                plan.merge(round, &mut best, more);
            }
            drop(scored);
            rounds.take(best);
        }
        Ok((snapshot.manifest.version, rounds.finish()))
    }
}

/// The hits in a replica, unless that turns out to be damaged.
fn search_replica(
    plan: &Plan<'_>,
    region: &Arc<str>,
    records: cellsync_index::Snapshot,
) -> Option<HitPage> {
    // Nothing is assumed of a node's disk, so its cache may go bad at any time.
    let records = records.distrusted();
    Some(plan.search(&[(region, &records)], |_| {})).filter(|_| !records.is_damaged())
}

/// The best of some entries of the tree of cells.
fn best_of(
    plan: &Plan<'_>,
    round: &Round,
    region: &Arc<str>,
    anchors: &Anchors,
    entries: &[Entry],
) -> Result<Vec<Candidate>> {
    let mut scorer = Scorer::default();
    scorer.set_query(anchors, plan.point());
    let mut scored = Vec::with_capacity(entries.len());
    for (_, coded) in entries {
        let Coded { record, .. } = decode(coded)?;
        scored.push((scorer.distance(anchors, record.code), record));
    }
    scored.retain(|one| one.0.is_finite());
    Ok(plan.best_of(round, region, scored))
}
