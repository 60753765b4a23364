//! Searching a region in the cloud.
//!
//! A [search replica](super::search_replica) answers in under a millisecond, but a large one takes a while
//! to make. Until it is there, a search scores every code, straight from the store.

use std::ops::{ControlFlow, RangeInclusive};
use std::sync::Arc;

use cellsync_codec::Anchors;
use cellsync_index::{Candidate, HitPage, Plan, Round, Rounds, SearchRequest, Stretch, Survey};
use cellsync_region::history::RawRecord;
use cellsync_store::{Error, Result};
use futures::{StreamExt, TryStreamExt, stream};

use super::Publication;
use super::metadata::RegionMetadata;
use super::publish::Latest;
use super::snapshot::Coded;
use super::snapshot::Snapshot;
use super::storage::decode;

/// How many stretches of a region one scan reads and scores at once.
const PARALLEL_STRETCHES: usize = 8;

impl Publication {
    /// The hits in the snapshot in memory or a later one, and that version.
    pub async fn search(
        self: &Arc<Self>,
        request: SearchRequest<'static>,
    ) -> Result<(u64, HitPage)> {
        let mut least_version = 0;
        loop {
            let search = |snapshot| self.search_from(snapshot, request.clone());
            match self.reading(least_version, search).await? {
                ControlFlow::Break(answer) => return Ok(answer),
                ControlFlow::Continue(version) => least_version = version,
            }
        }
    }

    /// Searches `snapshot`, or a replica that has got further. The record that `like` names must be of
    /// the same version as the hits, so that search continues at the replica's version instead.
    async fn search_from(
        self: &Arc<Self>,
        snapshot: Latest,
        request: SearchRequest<'static>,
    ) -> Result<ControlFlow<(u64, HitPage), u64>> {
        let (shared, region) = (&self.shared, Arc::<str>::from(self.name.as_str()));
        let mut plan = Plan::new(request, &shared.space, None).map_err(Error::invalid)?;
        let (replica, version) =
            (self.search_replica(snapshot.record_bytes), snapshot.manifest.version);
        self.advance_replica(&replica, version).await;
        // The replica may become ready while a scan waits for its turn.
        let _scan = match replica.at(version) {
            Some(_) => None,
            None => shared.context.jobs.scans.acquire().await.ok(),
        };
        let replicated = replica.at(version);
        if let Some(like) = plan.like() {
            if let Some((reached, _)) = replicated
                && reached > version
            {
                return Ok(ControlFlow::Continue(reached));
            }
            let point = self.liked_point(&snapshot, &like.id).await?;
            plan.resolve_like(point, vec![region.clone()]);
        }
        let plan = Arc::new(plan);
        if let Some((version, records)) = replicated {
            let _turn = shared.context.jobs.searches.acquire().await;
            let (plan, region) = (plan.clone(), region.clone());
            let search = move || search_replica(&plan, &region, records);
            if let Some(page) = shared.offload(search).await {
                return Ok(ControlFlow::Break((version, page)));
            }
        }
        self.scan(snapshot, &plan, &region).await.map(ControlFlow::Break)
    }

    /// [`Publication::record`], and the version that was read.
    pub async fn versioned_record(&self, id: &str) -> Result<(u64, Option<RawRecord>)> {
        let read = |snapshot: Latest| async move {
            Ok((snapshot.manifest.version, self.record_in(&snapshot, id).await?))
        };
        self.reading(0, read).await
    }

    /// The projection of a record's original vector.
    async fn liked_point(&self, snapshot: &Latest, id: &str) -> Result<Vec<f32>> {
        let absent = || Error::NotFound(format!("like: there is no record {id:?}"));
        let record = self.record_in(snapshot, id).await?.ok_or_else(absent)?;
        let mut point = vec![0.0; self.shared.space.width()];
        self.shared.space.project(&record.vector, &mut point).map_err(Error::invalid)?;
        Ok(point)
    }

    async fn scan(
        &self,
        snapshot: Latest,
        plan: &Arc<Plan<'static>>,
        region: &Arc<str>,
    ) -> Result<(u64, HitPage)> {
        let store = self.stored(&snapshot, region).await?;
        let mut survey = Survey::default();
        if plan.needs_survey() {
            let plan = plan.clone();
            store.pass(move |stretch| plan.survey(stretch), |more| survey.merge(more)).await?;
        }
        let (survey, mut rounds) = (Arc::new(survey), Rounds::new(plan));
        while let Some(round) = rounds.next_round() {
            rounds.take(store.best_of(plan, round, &survey).await?);
        }
        Ok((snapshot.manifest.version, rounds.finish()))
    }

    /// One round's candidates in the store, for a plan without `text`, and their version.
    pub(super) async fn scan_round(
        &self,
        snapshot: &Snapshot,
        plan: &Arc<Plan<'static>>,
        round: &Round,
        region: &Arc<str>,
    ) -> Result<(u64, Vec<Candidate>)> {
        let store = self.stored(snapshot, region).await?;
        Ok((snapshot.manifest.version, store.best_of(plan, round, &Arc::default()).await?))
    }

    pub(super) async fn stored<'a>(
        &'a self,
        snapshot: &'a Snapshot,
        region: &'a Arc<str>,
    ) -> Result<StoredRegion<'a>> {
        let metadata = RegionMetadata::load(&self.shared.space, &self.blobs, snapshot).await?;
        Ok(StoredRegion { publication: self, snapshot, region, anchors: metadata.anchors.clone() })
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

/// One version of a region, as the store has it.
pub(super) struct StoredRegion<'a> {
    publication: &'a Publication,
    snapshot: &'a Snapshot,
    region: &'a Arc<str>,
    anchors: Anchors,
}

impl StoredRegion<'_> {
    /// A round's candidates, best first.
    async fn best_of(
        &self,
        plan: &Arc<Plan<'static>>,
        round: &Round,
        survey: &Arc<Survey>,
    ) -> Result<Vec<Candidate>> {
        let best_of = {
            let (plan, round, survey) = (plan.clone(), round.clone(), survey.clone());
            move |stretch: Stretch<'_>| plan.best_of(&round, &survey, stretch)
        };
        let mut best = Vec::new();
        self.pass(best_of, |more| plan.merge(round, &mut best, more)).await?;
        Ok(best)
    }

    /// Reads every record. It does `work` on several stretches at once, and `gather`s each outcome.
    pub(super) async fn pass<T: Send + 'static>(
        &self,
        work: impl Fn(Stretch<'_>) -> T + Clone + Send + Sync + 'static,
        mut gather: impl FnMut(T),
    ) -> Result<()> {
        let (Publication { blobs, shared, .. }, cells) =
            (self.publication, &self.snapshot.trees.cells);
        let (blocks, work) = (cells.block_ranges(blobs).await?, &work);
        let stretches = blocks.chunks(blobs.tuning.blob_bytes.div_ceil(blobs.tuning.block_bytes));
        let stretches =
            Vec::from_iter(stretches.map(|some| *some[0].start()..=*some[some.len() - 1].end()));
        let read = |stretch: RangeInclusive<u128>| async move {
            let (region, anchors, work) = (self.region.clone(), self.anchors.clone(), work.clone());
            let entries = cells.read(blobs, vec![stretch]).await?;
            let decode_and_work = move || -> Result<T> {
                let records = entries.iter().map(|(_, coded)| Ok(decode::<Coded>(coded)?.record));
                let records = &records.collect::<Result<Vec<_>>>()?;
                Ok(work(Stretch { region: &region, anchors: &anchors, records }))
            };
            shared.offload(decode_and_work).await
        };
        let mut outcomes = stream::iter(stretches).map(read).buffered(PARALLEL_STRETCHES);
        while let Some(outcome) = outcomes.try_next().await? {
            gather(outcome);
        }
        Ok(())
    }
}
