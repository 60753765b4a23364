//! A *share* is one round of a search, over the regions of one node.

use std::collections::BTreeMap;
use std::sync::Arc;

use axum::Extension;
use axum::body::Body;
use axum::extract::State;
use cellsync_index::{Candidate, PackedRound, Plan, Round, SearchRequest};
use cellsync_publisher::{Publication, RoundOutcome, search_regions};
use cellsync_server::{ApiError, MAX_BODY_BYTES, read_body};
use futures::{StreamExt, stream};
use serde::{Deserialize, Serialize};

use super::Search;
use super::request::parse_request;
use crate::control::Control;
use crate::http::auth::Access;
use crate::http::{Answer, Shared};
use crate::node::Cloud;
use crate::{Error, Result};

/// How many regions' logs one search reads at once.
const PARALLEL_LOGS: usize = 64;

/// What every node of a search makes its plan from.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Question {
    /// As the client sent it.
    pub body: Vec<u8>,
    pub liked: Option<Liked>,
}

/// The record that `like` names.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Liked {
    pub vector: Vec<f32>,
    pub region: String,
}

/// The version at which each of some regions must be searched.
pub(super) type Pins = BTreeMap<String, u64>;

/// One node's request to another. Its [`Pins`] follow it, but 0.3.0 neither sends nor reads those.
#[derive(Serialize, Deserialize)]
pub(super) struct Share {
    pub question: Question,
    pub round: PackedRound,
    pub regions: Vec<String>,
}

/// The answer to a [`Share`], or to several.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Findings {
    pub coverage: BTreeMap<String, Coverage>,
    /// Best first.
    pub best: Vec<Candidate>,
}

/// What a round has covered of a region. A search has covered the least of its rounds.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) enum Coverage {
    Failed,
    /// The region is deleted.
    Absent,
    Version(u64),
}

impl Findings {
    /// The regions that were searched, with their versions.
    pub fn versions(&self) -> impl Iterator<Item = (&String, u64)> {
        self.coverage.iter().filter_map(|(region, coverage)| match coverage {
            Coverage::Version(version) => Some((region, *version)),
            Coverage::Failed | Coverage::Absent => None,
        })
    }

    pub fn join(&mut self, round: &Round, other: Findings) {
        self.coverage.extend(other.coverage);
        round.join(&mut self.best, other.best);
    }
}

/// Searches a share for another node.
pub(in crate::http) async fn serve_share(
    State(cloud): Shared,
    Extension(access): Extension<Access>,
    body: Body,
) -> Answer<Vec<u8>> {
    let body = read_body(body, MAX_BODY_BYTES).await?;
    let (Share { question, round, regions }, rest) =
        postcard::take_from_bytes(&body).map_err(ApiError::invalid)?;
    let pinned = match rest {
        [] => Pins::new(),
        pins => postcard::from_bytes(pins).map_err(ApiError::invalid)?,
    };
    let (request, _) = parse_request(&question.body)?;
    let search = Search::new(&cloud, access.control(), question, request)?;
    let bytes = search.most_bytes(regions.len(), 1);
    search.catch_up_before_taking(bytes, &regions).await;
    let _room = cloud.shares.reserve("", "", bytes).await;
    let findings = Box::pin(search.here(&round.unpack(&search.plan), &pinned, regions)).await;
    postcard::to_stdvec(&findings).map_err(ApiError::internal)
}

impl<'a> Search<'a> {
    /// Checks `request`, which is the body of `question`, against the collection.
    pub(super) fn new(
        cloud: &'a Cloud,
        control: &'a Control,
        question: Question,
        request: SearchRequest<'static>,
    ) -> Answer<Search<'a>> {
        let unfixed = || ApiError::conflict("the collection has no records yet");
        let space =
            control.collection().ok_or_else(unfixed)?.space().map_err(ApiError::internal)?;
        let mut plan = Plan::new(request, &space, None).map_err(ApiError::invalid)?;
        if let Some(Liked { vector, region }) = &question.liked {
            let mut point = vec![0.0; space.width()];
            space.project(vector, &mut point).map_err(ApiError::invalid)?;
            plan.resolve_like(point, vec![region.as_str().into()]);
        }
        Ok(Search { cloud, control, question, plan: Arc::new(plan) })
    }

    /// Runs a round over `regions` on this node.
    pub(super) async fn here(
        &self,
        round: &Round,
        pinned: &Pins,
        regions: Vec<String>,
    ) -> Findings {
        let (mut coverage, published) = catch_up_all(self.cloud, self.control, regions).await;
        let RoundOutcome { versions, best } =
            search_regions(published, pinned, &self.plan, round).await;
        for (region, version) in versions {
            let covered = version.map_or_else(|error| failed(&region, &error), Coverage::Version);
            coverage.insert(region, covered);
        }
        Findings { coverage, best }
    }
}

/// Publishes every confirmed write of `regions`. It returns how far each got, and those to search.
pub(super) async fn catch_up_all(
    cloud: &Cloud,
    control: &Control,
    regions: Vec<String>,
) -> (BTreeMap<String, Coverage>, Vec<Arc<Publication>>) {
    let catch_up = |region: String| async move {
        let outcome = catch_up(cloud, control, &region).await;
        let (covered, published) = outcome.unwrap_or_else(|error| (failed(&region, &error), None));
        ((region, covered), published)
    };
    let (coverage, published): (_, Vec<_>) =
        stream::iter(regions).map(catch_up).buffered(PARALLEL_LOGS).unzip().await;
    (coverage, published.into_iter().flatten().collect())
}

async fn catch_up(
    cloud: &Cloud,
    control: &Control,
    region: &str,
) -> Result<(Coverage, Option<Arc<Publication>>)> {
    let version = match cloud.existing_region(control, region).await {
        Err(Error::NotFound(_)) => return Ok((Coverage::Absent, None)),
        head => head?.state.version,
    };
    let served = control.collection().map(|_| cloud.served(control, region)).transpose()?;
    if let Some(served) = &served {
        // The publish goes on by itself, and the other regions' hits don't wait for it.
        tokio::select! {
            biased;
            published = served.publish(version) => drop(published?),
            () = served.publication.until_stalled() => {
                return Err(Error::Unavailable("its publish has stalled".into()));
            }
        }
    }
    Ok((Coverage::Version(version), served.map(|served| served.publication.clone())))
}

fn failed(region: &str, error: &Error) -> Coverage {
    tracing::warn!(region, %error, "couldn't search a region");
    Coverage::Failed
}
