//! A device's polls.

use std::time::Duration;

use axum::Extension;
use axum::body::Body;
use axum::extract::State;
use axum::http::HeaderMap;
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use cellsync_protocol::{
    Briefing, Next, Poll, PollReply, Route, Step, WipeOrder, open, routes, seal,
};
use cellsync_server::ApiError;

use super::auth::Access;
use super::{Answer, RegionName, Shared};
use crate::Error;
use crate::node::Cloud;
use crate::node::health::Report;

/// How long a poll waits for the head to be published. That usually saves it a second poll.
const PUBLISH_PATIENCE: Duration = Duration::from_secs(2);
/// The most former regions that a device is told of. It logs each delete once for each.
const MAX_FORMER_REGIONS: usize = 32;

/// A successful answer of the sync protocol.
pub(super) fn reply(bytes: impl Into<Body>) -> Response {
    ([(CONTENT_TYPE, routes::CONTENT_TYPE)], bytes.into()).into_response()
}

/// The order to wipe, as the answer to the poll in `body`.
pub(super) fn wipe_order(body: &[u8]) -> Option<Response> {
    let Poll { nonce, .. } = open(body).ok()?;
    Some(reply(seal(&WipeOrder { nonce })))
}

pub(super) async fn poll(
    State(cloud): Shared,
    Extension(access): Extension<Access>,
    RegionName(region): RegionName,
    headers: HeaderMap,
    body: Bytes,
) -> Answer<Response> {
    let poll = open(&body).map_err(ApiError::invalid)?;
    super::features::check_release(&headers)?;
    Ok(reply(seal(&answer(&cloud, &access, &region, &headers, poll, Freshness::Now).await?)))
}

/// Which state of the region's log a poll is judged by.
#[derive(Clone, Copy)]
pub(super) enum Freshness {
    /// One that covers every confirmed write. Only this may be sent.
    Now,
    /// The last that this node has seen.
    Seen,
}

/// The answer to a poll. It also notes the device's health.
pub(super) async fn answer(
    cloud: &Cloud,
    access: &Access,
    region: &str,
    headers: &HeaderMap,
    poll: Poll,
    freshness: Freshness,
) -> Answer<PollReply> {
    let (name, device) = (&access.device, access.enrolment());
    let mut answer = PollReply {
        nonce: poll.nonce,
        assigned: device.regions.clone(),
        head: 0,
        keep_captures: u64::MAX,
        lost_writes: false,
        next: Next::Unassigned,
        briefing: None,
    };
    if !device.reads(region) && matches!(freshness, Freshness::Now) {
        Box::pin(check_not_ahead(cloud, access, region, &poll)).await?;
    }
    if !device.reads(region) && !device.writes(region) {
        return Ok(answer);
    }
    let served = cloud.served(access.control(), region)?;
    let head = match freshness {
        Freshness::Now => served.log().head_in_turn().await?,
        Freshness::Seen => served.log().seen().await?,
    };
    (answer.head, answer.keep_captures) = (head.state.version, head.state.keep_captures);
    if let Some(wanted) = headers.get(Briefing::HEADER) {
        let mut briefing = Briefing { gaps: head.state.gaps(name), ..Briefing::default() };
        if wanted == Briefing::WITH_REGIONS {
            briefing.write_regions = Some(write_regions(access));
        }
        answer.briefing = Some(briefing).filter(|briefing| *briefing != Briefing::default());
    }
    if let Some(confirmed) = poll.confirmed {
        answer.lost_writes =
            served.log().marks(head, name, &[confirmed.stream]).await?[0] < confirmed.seq;
    }
    if device.reads(region) {
        let version_in = |header| headers.get(header)?.to_str().ok()?.parse::<u64>().ok();
        let (goal, pending) = (version_in(routes::GOAL_HEADER), version_in(routes::PENDING_HEADER));
        // No step by packs goes past the goal, so waiting for the head would slow each one for nothing.
        let is_ahead = |goal: &u64| poll.holds.is_some_and(|held| held.version < *goal);
        let wanted = goal.filter(is_ahead).map_or(answer.head, |goal| goal.min(answer.head));
        if let Ok(published) = tokio::time::timeout(PUBLISH_PATIENCE, served.publish(wanted)).await
        {
            published?;
        }
        let next = served.publication.next_towards(name, &poll, answer.head, goal);
        answer.next = next.await?;
        // A comparison keeps what the last one has fetched, so starting again once costs little.
        if let (Some(pending), Next::Step(Step { target, route: Route::Compare, .. })) =
            (pending, &answer.next)
            && served.publication.has_rollback_from(pending..target.version).await?
        {
            answer.next = Next::Abandon;
        }
        let report = Report {
            at: cloud.context.now(),
            holds: poll.holds.map(|held| held.version),
            in_step: answer.next == Next::InStep,
            forked: answer.next == Next::Forked,
            health: poll.health,
        };
        cloud.health.record(name, region, report);
    }
    Ok(answer)
}

/// Refuses to send a device away from a region of which it holds a later version than the store has.
/// The store has then gone back, and so may its assignments have. Any restore ends this.
async fn check_not_ahead(cloud: &Cloud, access: &Access, region: &str, poll: &Poll) -> Answer<()> {
    // No restore would raise the version of a region that the store doesn't name.
    let Some(held) = poll.holds.filter(|_| access.control().regions.contains(region)) else {
        return Ok(());
    };
    // A device must be able to leave a region whose log is damaged.
    match cloud.region(region).head_in_turn().await {
        Ok(head) if head.state.version < held.version => Err(Error::Conflict(format!(
            "the cloud has lost history of region {region}; the device keeps its regions until an \
             operator runs `cellsync restore`"
        )))?,
        Ok(_) | Err(Error::Damaged(_)) => Ok(()),
        Err(error) => Err(error)?,
    }
}

/// The regions in which a device's deletes are to be made: its first, and the last that were before.
pub(super) fn write_regions(access: &Access) -> Vec<String> {
    let (device, named) = (access.enrolment(), &access.control().regions);
    let first = &device.regions[0];
    let is_former = |name: &&String| *name != first && named.contains(name.as_str());
    let former = device.write_regions().iter().rev().filter(is_former).take(MAX_FORMER_REGIONS);
    named.get(first.as_str()).into_iter().chain(former).cloned().collect()
}
