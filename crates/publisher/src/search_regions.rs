//! One round of a search over several of a node's regions.
//!
//! The regions that have replicas are searched as one index, so a region that is far from the query
//! costs little. The others are scanned in the store.

use std::collections::BTreeMap;
use std::sync::Arc;

use cellsync_index::{Candidate, Plan, Round};
use cellsync_store::Result;
use futures::future::join_all;
use futures::{StreamExt, stream};

use super::Publication;
use super::publish::Latest;
use super::search_replica::SearchReplica;

/// How many regions of one search wait to be scanned at once. Other searches get turns between them.
const PARALLEL_SCANS: usize = 2;

/// What a round found in some regions.
#[derive(Default)]
pub struct RoundOutcome {
    /// Each region's version that was searched, or why none was.
    pub versions: Vec<(String, Result<u64>)>,
    /// Best first.
    pub best: Vec<Candidate>,
}

/// A region whose replica has reached the version to search.
#[derive(Clone)]
struct WarmRegion {
    publication: Arc<Publication>,
    name: Arc<str>,
    version: u64,
    is_pinned: bool,
    records: cellsync_index::Snapshot,
    replica: Option<Arc<SearchReplica>>,
}

/// A region to search at `version`, or at a later one unless it is pinned.
struct Target {
    publication: Arc<Publication>,
    version: u64,
    is_pinned: bool,
    replica: Option<Arc<SearchReplica>>,
}

enum Reached {
    Replica(Box<WarmRegion>),
    Store(String, Result<(u64, Vec<Candidate>)>),
}

/// Runs `round` of a plan without `text`, over each region at its `pinned` version. One that has none
/// is searched at its snapshot in memory or a later one.
pub async fn search_regions(
    regions: Vec<Arc<Publication>>,
    pinned: &BTreeMap<String, u64>,
    plan: &Arc<Plan<'static>>,
    round: &Round,
) -> RoundOutcome {
    let mut outcome = RoundOutcome::default();
    let mut targets = start_replicas(regions, pinned, &mut outcome).await;
    while !targets.is_empty() {
        let reach = Vec::from_iter(targets.drain(..).map(|target| target.reach(plan, round)));
        let (mut reached, mut warm) = (stream::iter(reach).buffered(PARALLEL_SCANS), Vec::new());
        while let Some(region) = reached.next().await {
            match region {
                Reached::Replica(region) => warm.push(*region),
                Reached::Store(name, Err(error)) => outcome.versions.push((name, Err(error))),
                Reached::Store(name, Ok((version, best))) => {
                    round.join(&mut outcome.best, best);
                    outcome.versions.push((name, Ok(version)));
                }
            }
        }
        let best = search_together(warm.clone(), plan.clone(), round.clone()).await;
        if warm.iter().any(|region| region.records.is_damaged()) {
            // A damaged replica may have displaced the hits of a sound one.
            targets.extend(warm.into_iter().map(WarmRegion::into_retry));
        } else {
            round.join(&mut outcome.best, best);
            outcome.versions.extend(warm.iter().map(|it| (it.name.to_string(), Ok(it.version))));
        }
    }
    outcome
}

/// Sets each region's replica on its way, if it has room. A region that fails goes into `outcome`.
async fn start_replicas(
    regions: Vec<Arc<Publication>>,
    pinned: &BTreeMap<String, u64>,
    outcome: &mut RoundOutcome,
) -> Vec<Target> {
    let Some(shared) = regions.first().map(|region| &region.shared) else { return Vec::new() };
    let snapshots = join_all(regions.iter().map(|region| region.covering(0))).await;
    let (mut targets, mut sizes) = (Vec::new(), Vec::new());
    for (region, snapshot) in regions.iter().zip(snapshots) {
        match snapshot {
            Ok(snapshot) => {
                let (publication, pin) = (region.clone(), pinned.get(&region.name).copied());
                let version = pin.unwrap_or(snapshot.manifest.version);
                targets.push(Target {
                    publication,
                    version,
                    is_pinned: pin.is_some(),
                    replica: None,
                });
                sizes.push((region.name.as_str(), snapshot.record_bytes));
            }
            Err(error) => outcome.versions.push((region.name.clone(), Err(error))),
        }
    }
    let replicas = shared.search_replicas(&sizes);
    join_all(targets.into_iter().zip(replicas).map(|(target, replica)| target.start(replica))).await
}

impl Target {
    async fn start(self, replica: Option<Arc<SearchReplica>>) -> Target {
        if let Some(replica) = &replica {
            self.publication.advance_replica(replica, self.version).await;
        }
        Target { replica, ..self }
    }

    /// The region's replica if that is ready, and otherwise its candidates in the store.
    async fn reach(self, plan: &Arc<Plan<'static>>, round: &Round) -> Reached {
        let Target { publication, version, is_pinned, replica } = self;
        let name = Arc::from(publication.name.as_str());
        let ready = || {
            replica.as_ref()?.at(version).filter(|&(reached, _)| reached == version || !is_pinned)
        };
        let context = publication.shared.context.clone();
        // The replica may become ready while a scan waits for its turn.
        let _scan = match ready() {
            Some(_) => None,
            None => context.jobs.scans.acquire().await.ok(),
        };
        if let Some((version, records)) = ready() {
            let records = records.distrusted();
            let region = WarmRegion { publication, name, version, is_pinned, records, replica };
            return Reached::Replica(Box::new(region));
        }
        let (publication, name) = (&publication, &name);
        let scan = |newest: Latest| async move {
            let version = if is_pinned { version } else { newest.manifest.version };
            publication
                .scan_round(&publication.snapshot_at(&newest, version).await?, plan, round, name)
                .await
        };
        Reached::Store(name.to_string(), publication.reading(version, scan).await)
    }
}

impl WarmRegion {
    /// The region as a target again, without its replica if that is damaged.
    fn into_retry(self) -> Target {
        let WarmRegion { publication, version, is_pinned, records, replica, .. } = self;
        Target {
            publication,
            version,
            is_pinned,
            replica: replica.filter(|_| !records.is_damaged()),
        }
    }
}

async fn search_together(
    regions: Vec<WarmRegion>,
    plan: Arc<Plan<'static>>,
    round: Round,
) -> Vec<Candidate> {
    let Some(first) = regions.first() else { return Vec::new() };
    let shared = first.publication.shared.clone();
    let _turn = shared.context.jobs.searches.acquire().await;
    let search = move || {
        let filled = regions.iter().filter(|region| region.records.count() > 0);
        plan.nearest_in(&round, &Vec::from_iter(filled.map(|it| (&it.name, &it.records))))
    };
    shared.offload(search).await
}
