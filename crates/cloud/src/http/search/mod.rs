//! `POST /v1/search`: one search over many regions.
//!
//! The node that is asked runs the search's [rounds](Rounds). It [spreads](spread) each over the
//! regions' writers, so that a region's search replica lives on one node, and joins their candidates.

mod request;
mod share;
mod spread;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use axum::Extension;
use axum::body::Body;
use axum::extract::State;
use axum::response::Response;
use bytes::Bytes;
use cellsync_index::{HitPage, Like, Plan, Rounds};
use cellsync_server::{ApiError, MAX_SEARCH_BYTES, read_body};
use tokio::time::Instant;

use self::request::parse_request;
pub(super) use self::share::serve_share;
use self::share::{Coverage, Liked, Pins, Question, catch_up_all};
use super::auth::Access;
use super::regions::{caught_up, hold_filter, page_response};
use super::replies::ReplyRoom;
use super::{Answer, Shared};
use crate::Error;
use crate::control::Control;
use crate::node::Cloud;

/// About what a search holds for each region, besides candidates.
const REGION_BYTES: usize = 2 << 10;
/// It takes dozens of searches of this size to keep another waiting.
const SMALL_SEARCH_BYTES: usize = 2 << 20;

/// A search under way, on any of its nodes.
struct Search<'a> {
    cloud: &'a Cloud,
    control: &'a Control,
    question: Question,
    plan: Arc<Plan<'static>>,
}

pub(super) async fn search(
    State(cloud): Shared,
    Extension(access): Extension<Access>,
    Extension(room): Extension<ReplyRoom>,
    body: Body,
) -> Answer<Response> {
    let (body, control) = (read_body(body, MAX_SEARCH_BYTES).await?, access.control());
    let (_filter, started) = (hold_filter(&room, control, &body)?, Instant::now());
    let (page, coverage) = Box::pin(find(&cloud, &access, body)).await?;
    let versions = coverage.iter().filter_map(|(region, coverage)| match coverage {
        Coverage::Version(version) => Some((region, version)),
        Coverage::Failed | Coverage::Absent => None,
    });
    let is_complete = coverage.values().all(|&coverage| coverage != Coverage::Failed);
    Ok(page_response(&page, &BTreeMap::from_iter(versions), is_complete, started))
}

/// The hits for a request's `body`, and how they cover each region.
async fn find(
    cloud: &Cloud,
    access: &Access,
    body: Bytes,
) -> Answer<(HitPage, BTreeMap<String, Coverage>)> {
    let control = access.control();
    let (request, named) = parse_request(&body)?;
    refuse_absent(&named, |region| !control.regions.contains(region))?;
    let regions = match &named {
        Some(named) => Vec::from_iter(named.iter().cloned()),
        None => Vec::from_iter(control.regions.iter().cloned()),
    };
    let (liked, pin) = match &request.like {
        Some(like) => Some(look_up(cloud, control, like, &regions).await?).unzip(),
        None => (None, None),
    };
    let pinned = Pins::from_iter(liked.as_ref().map(|liked| liked.region.clone()).zip(pin));
    let (page, coverage) = if control.collection().is_some() {
        let question = Question { body: body.into(), liked };
        let search = Search::new(cloud, control, question, request)?;
        let bytes = search.most_bytes(regions.len(), cloud.cluster.nodes_up());
        search.catch_up_before_taking(bytes, &regions).await;
        let _room = cloud.work.reserve(&access.account(), "", bytes).await;
        search.run(regions, pinned).await
    } else {
        (HitPage::default(), catch_up_all(cloud, control, regions).await.0)
    };
    refuse_absent(&named, |region| coverage.get(region) == Some(&Coverage::Absent))?;
    Ok((page, coverage))
}

impl Search<'_> {
    /// About the most that it holds on this node, when so many `nodes` search so many `regions`.
    fn most_bytes(&self, regions: usize, nodes: usize) -> usize {
        self.plan.most_bytes(1 + nodes.min(regions)) + regions * REGION_BYTES
    }

    /// Has a large search wait for its regions' publishes while it holds no memory. Otherwise one slow
    /// region would hold up the searches of all others.
    async fn catch_up_before_taking(&self, bytes: usize, regions: &[String]) {
        if bytes > SMALL_SEARCH_BYTES {
            let caught_up = Box::pin(catch_up_all(self.cloud, self.control, regions.to_vec()));
            _ = tokio::time::timeout(self.cloud.context.tuning.publish.stuck_after, caught_up)
                .await;
        }
    }

    /// Runs all the rounds at one version of each region: the `pinned` one, or else the first met.
    async fn run(
        &self,
        mut regions: Vec<String>,
        mut pinned: Pins,
    ) -> (HitPage, BTreeMap<String, Coverage>) {
        let (mut rounds, mut coverage) = (Rounds::new(&self.plan), BTreeMap::new());
        while let Some(round) = rounds.next_round() {
            let findings = self.spread(round, &pinned, regions.clone(), Vec::new()).await;
            let (is_first, asked) = (coverage.is_empty(), regions.len());
            pinned =
                findings.versions().map(|(region, version)| (region.clone(), version)).collect();
            regions.retain(|region| pinned.contains_key(region));
            coverage.extend(findings.coverage);
            if is_first || regions.len() == asked {
                rounds.take(findings.best);
            } else {
                // The earlier rounds may have taken hits from a region that is lost now.
                rounds = Rounds::new(&self.plan);
            }
        }
        (rounds.finish(), coverage)
    }
}

fn refuse_absent(named: &Option<BTreeSet<String>>, is_absent: impl Fn(&str) -> bool) -> Answer<()> {
    match named.iter().flatten().find(|region| is_absent(region)) {
        Some(region) => Err(ApiError::invalid(format!("regions: {}", Error::no_region(region)))),
        None => Ok(()),
    }
}

/// The record of `like`, in a search of `regions`, and the version that has it.
async fn look_up(
    cloud: &Cloud,
    control: &Control,
    Like { id, region }: &Like<'_>,
    regions: &[String],
) -> Answer<(Liked, u64)> {
    let region = match (region, regions) {
        (Some(region), _) => region.to_string(),
        (None, [only]) => only.clone(),
        (None, _) => return Err(ApiError::invalid("like needs the region of its record")),
    };
    let absent = || ApiError::not_found(format!("like: {region} has no record {id:?}"));
    let (served, _) = caught_up(cloud, control, &region).await?.1.ok_or_else(absent)?;
    let (version, record) = served.publication.versioned_record(id).await?;
    Ok((Liked { vector: record.ok_or_else(absent)?.vector, region }, version))
}
