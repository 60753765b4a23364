//! A device's polls.

use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use axum::extract::{Request, State};
use axum::http::HeaderMap;
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use axum::{Extension, middleware};
use bytes::Bytes;
use cellsync_admin::{CaptureMode, FirstFilter};
use cellsync_protocol::v2::{self, LogPosition, Poll, PollReply};
use cellsync_protocol::{Kind, Next, Route, Step, WipeOrder, open, routes, seal, v1};
use cellsync_publisher::Holdings;
use cellsync_region::Head;
use cellsync_server::{ApiError, read_body};
use cellsync_store::Store;

use super::auth::{Access, Need};
use super::leaving::{has_overstayed, note_move, resume_move};
use super::relay::MAX_SYNC_BYTES;
use super::{Answer, RegionName, Shared, standing};
use crate::Error;
use crate::node::health::Report;
use crate::node::{Cloud, Served, Sign};

/// How long a poll waits for the head to be published. That usually saves it a second poll.
const PUBLISH_PATIENCE: Duration = Duration::from_secs(2);

/// A successful answer of the sync protocol.
pub(super) fn reply(bytes: impl Into<Body>) -> Response {
    ([(CONTENT_TYPE, routes::CONTENT_TYPE)], bytes.into()).into_response()
}

/// The order to wipe, as the answer to the poll in `body`. A lost tablet is never upgraded, so that
/// may be in format 1.
pub(super) fn wipe_order(body: &[u8]) -> Option<Response> {
    let nonce = v2::open(body).ok().map(|poll: Poll| poll.nonce);
    let nonce = nonce.or_else(|| open(body).ok().map(|poll: v1::Poll| poll.nonce))?;
    Some(reply(seal(&WipeOrder { nonce })))
}

/// Readies the store for a poll in format 2, before that is relayed to a node that may lack the format.
pub(super) async fn require_history(
    State(cloud): Shared,
    request: Request,
    next: middleware::Next,
) -> Answer<Response> {
    let (parts, body) = request.into_parts();
    let body = read_body(body, MAX_SYNC_BYTES).await?;
    if Kind::PollV2.is_kind_of(&body) {
        Access::likely(&cloud, Need::Token, &parts.headers).await?;
        standing::require_history(&cloud).await?;
    }
    Ok(next.run(Request::from_parts(parts, body.into())).await)
}

pub(super) async fn poll(
    State(cloud): Shared,
    Extension(access): Extension<Access>,
    RegionName(region): RegionName,
    headers: HeaderMap,
    body: Bytes,
) -> Answer<Response> {
    Ok(reply(answer(&cloud, &access, &region, &headers, &body, Freshness::Now).await?.sealed))
}

/// Which state of the region's log a poll is judged by.
#[derive(Clone, Copy)]
pub(super) enum Freshness {
    /// One that covers every confirmed write. Only this may be sent.
    Now,
    /// The last that this node has seen.
    Seen,
}

/// The reply to a poll, with what decides whether the poll may be held instead.
pub(super) struct Answered {
    pub sealed: Vec<u8>,
    pub is_in_step: bool,
    pub settings_tag: String,
    /// The state of the region that it rests on.
    pub head: Option<Head>,
}

/// What a device should do about a region.
struct Advice {
    /// There is none for a region that the device neither reads nor has written.
    head: Option<Head>,
    version: u64,
    keep_captures: u64,
    next: Next,
}

/// Answers the poll in `body`.
pub(super) async fn answer(
    cloud: &Arc<Cloud>,
    access: &Access,
    region: &str,
    headers: &HeaderMap,
    body: &[u8],
    freshness: Freshness,
) -> Answer<Answered> {
    let poll: Poll = v2::open(body).map_err(ApiError::invalid)?;
    standing::check_witnesses(cloud, &poll.witnesses).await?;
    let resumed = match freshness {
        Freshness::Now => Box::pin(resume_move(cloud, access, region, headers, poll.holds)).await?,
        Freshness::Seen => None,
    };
    let asks_last_write = poll.asks_last_write == Some(true);
    let (nonce, access) = (poll.nonce, resumed.as_ref().unwrap_or(access));
    let Advice { head, version, keep_captures, next } =
        advise(cloud, access, region, headers, poll, freshness).await?;
    let end = head.as_ref().map(|head| {
        let position = LogPosition { slot: head.slot, digest: head.digest };
        (region, position, head.state.highest_own_time(&access.device))
    });
    let dates = head.iter().map(|head| (head.state.latest_slot_ms, head.state.dated_after_ms));
    let mut standing = standing::standing(cloud, access, end.into_iter(), dates)?;
    standing.last_write_slot = head
        .as_ref()
        .filter(|_| asks_last_write)
        .and_then(|it| it.state.last_write_slot(&access.device));
    let holds_captures = head.as_ref().is_some_and(|head| head.state.mode == CaptureMode::Hold);
    let next_round_ms =
        holds_captures.then(|| cloud.region(region).next_round().as_millis() as u32);
    let reply = PollReply { nonce, standing, head: version, keep_captures, next, next_round_ms };
    Ok(Answered {
        sealed: v2::seal(&reply),
        is_in_step: reply.next == Next::InStep,
        settings_tag: reply.settings_tag(),
        head,
    })
}

/// Decides a device's next step, and notes its health.
async fn advise(
    cloud: &Arc<Cloud>,
    access: &Access,
    region: &str,
    headers: &HeaderMap,
    poll: Poll,
    freshness: Freshness,
) -> Answer<Advice> {
    let (name, device) = (&access.device, access.enrolment());
    if !device.reads(region) && matches!(freshness, Freshness::Now) {
        Box::pin(check_not_ahead(cloud, access, region, &poll)).await?;
    }
    let is_leaving = poll.holds.is_some()
        && access.control().may_download(name, region)
        && !(matches!(freshness, Freshness::Now)
            && Box::pin(has_overstayed(cloud, access, region)).await);
    let is_served = device.reads(region) || is_leaving;
    if !is_served && !device.writes(region) {
        return Ok(Advice {
            head: None,
            version: 0,
            keep_captures: u64::MAX,
            next: Next::Unassigned,
        });
    }
    let served = cloud.served(access.control(), region)?;
    let head = match freshness {
        Freshness::Now => {
            served.log().log().ask_for_gap_check();
            served.log().head_in_turn().await?
        }
        Freshness::Seen => served.log().seen().await?,
    };
    let (version, keep_captures) = (head.state.version, head.state.keep_captures);
    let mut next = Next::Unassigned;
    if is_served {
        next = next_step(&cloud.context.store, &served, name, headers, &poll, version).await?;
    }
    if next == Next::Forked && Box::pin(is_witnessed(&served, region, &poll)).await? {
        let holdings = Holdings::from(&poll).of_this_log();
        next = match poll.holds.is_some_and(|held| held.version == version) {
            // A device takes no step to another manifest of its own version.
            true => Box::pin(cloud.log_empty_version(region)).await.map(|()| Next::Wait)?,
            false => Box::pin(served.publication.next(name, holdings, version)).await?,
        };
    }
    if let (Next::Step(step), None) = (&mut next, poll.holds) {
        // An earlier release may have stored one that is now refused, as its sketch would be.
        let is_valid = |json: &&String| serde_json::from_str::<FirstFilter>(json).is_ok();
        step.first = access.control().first_filter(name).filter(is_valid).cloned();
    }
    if device.reads(region) {
        if poll.holds.is_some() {
            note_move(cloud, access, region, Sign::Arrived).await;
        }
        let v2::Health { pending, free_bytes, build, last_error, download, pending_files } =
            poll.health;
        let report = Report {
            at: cloud.context.now(),
            holds: poll.holds.map(|held| held.version),
            in_step: next == Next::InStep,
            forked: next == Next::Forked,
            download,
            pending_files,
            health: v1::Health { pending, free_bytes, build, last_error },
        };
        cloud.health.record(name, region, report);
    }
    Ok(Advice { head: Some(head), version, keep_captures, next })
}

/// The way on for a device that reads a region whose log is at version `head`.
async fn next_step(
    store: &Store,
    served: &Arc<Served>,
    device: &str,
    headers: &HeaderMap,
    poll: &Poll,
    head: u64,
) -> Answer<Next> {
    let version_in = |header| headers.get(header)?.to_str().ok()?.parse::<u64>().ok();
    let (goal, pending) = (version_in(routes::GOAL_HEADER), version_in(routes::PENDING_HEADER));
    // No step by packs goes past the goal, so waiting for the head would slow each one for nothing.
    let is_ahead = |goal: &u64| poll.holds.is_some_and(|held| held.version < *goal);
    let wanted = goal.filter(is_ahead).map_or(head, |goal| goal.min(head));
    let published = tokio::time::timeout(PUBLISH_PATIENCE, served.publish(wanted)).await;
    let failure = match published.ok().and_then(Result::err) {
        Some(error @ (Error::Store(_) | Error::Unavailable(_))) if store.refuses_writes() => {
            Some(error)
        }
        Some(error) => return Err(error.into()),
        None => None,
    };
    let next = served.publication.next_towards(device, poll, head, goal).await?;
    // The device gets what is published. Told to wait for the rest, it would poll five times a second.
    if let Some(error) = failure.filter(|_| !matches!(next, Next::Step(_))) {
        return Err(error.into());
    }
    // A comparison keeps what the last one has fetched, so starting again once costs little.
    if let (Some(pending), Next::Step(Step { target, route: Route::Compare, .. })) =
        (pending, &next)
        && served.publication.has_rollback_from(pending..target.version).await?
    {
        return Ok(Next::Abandon);
    }
    Ok(next)
}

/// Whether a poll's witness shows that its device's versions are of the log that the store has.
/// A slot's digest is proof enough, so a bundle's witness needs no signature.
async fn is_witnessed(served: &Served, region: &str, poll: &Poll) -> Answer<bool> {
    let claimed = poll.holds.map_or(0, |held| held.version).max(poll.receipts_through);
    // A device has one from a reply and one from a bundle at most.
    for witness in poll.witnesses.iter().filter(|it| it.region == region).take(2) {
        if served.log().had_reached(claimed, witness.position).await? {
            return Ok(true);
        }
    }
    Ok(false)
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
