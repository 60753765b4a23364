//! Holding a poll open until there is something to say.
//!
//! The wait comes before the poll's checks. So it takes no admission slot, and the answer is as
//! fresh as any other: the token is checked, and the log is read, only once the wait is over.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use axum::body::{Body, to_bytes};
use axum::extract::{Request, State};
use axum::http::HeaderMap;
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use cellsync_protocol::Token;
use cellsync_protocol::routes::{
    self, KEEP_ALIVE_HEADER, KEEP_ALIVE_INTERVAL, RESUMED_MARK, SHORTEST_KEEP_ALIVE,
};
use cellsync_protocol::v2::HistoryId;
use cellsync_region::{Headline, RegionState};
use cellsync_server::{bearer, read_body};
use futures::{StreamExt, stream};
use tokio::time::timeout;

use super::auth::{Access, Need};
use super::defer::UNBUFFERED;
use super::relay::MAX_SYNC_BYTES;
use super::resumed::{Rereads, is_resumed};
use super::sync::{Answered, Freshness, answer, reply};
use super::{Answer, RegionName, Shared, apart};
use crate::cluster::PEER_KEY;
use crate::control::{Control, Device};
use crate::node::Cloud;

/// How many of one device's polls a node holds at once: one for each of its regions, and those that
/// it lost to a cut.
pub(super) const MAX_HELD_POLLS: usize = 64;

/// A resumed poll's first zero comes this soon. A refusal is mostly sooner, and so keeps its status.
const RESUMED_ZERO: Duration = Duration::from_millis(300);

/// For how long a poll asks to be held.
pub(super) fn asked_hold(headers: &HeaderMap) -> Option<Duration> {
    Some(
        seconds_in(headers, routes::HOLD_HEADER)?
            .min(Duration::from_secs(routes::MAX_HOLD_SECONDS)),
    )
}

fn seconds_in(headers: &HeaderMap, name: &str) -> Option<Duration> {
    headers.get(name)?.to_str().ok()?.parse().ok().map(Duration::from_secs)
}

/// Lets a poll go on once memory no longer says that its device is in step, or its hold is over.
pub(super) async fn hold(
    State((cloud, rereads)): State<(Arc<Cloud>, Rereads)>,
    RegionName(region): RegionName,
    request: Request,
    next: Next,
) -> Answer<Response> {
    let Some(hold) = asked_hold(request.headers()) else { return Ok(next.run(request).await) };
    let (parts, body) = request.into_parts();
    let body = read_body(body, MAX_SYNC_BYTES).await?;
    // Boxed, so that a poll that only waits carries no room for it.
    if let Some(idle) = Box::pin(Idle::check(&cloud, &region, &parts.headers, &body)).await
        && let Some(_held) = cloud.held_polls.enter(&idle.token.device, MAX_HELD_POLLS)
    {
        let has_fault = async {
            is_resumed(&parts.headers)
                && !Box::pin(rereads.find_no_fault(&cloud, &region, &parts.headers)).await
        };
        let is_news = |state: &_, control: &_| idle.is_over(state, control);
        tokio::select! {
            biased;
            () = cloud.wait_for_news(&region, hold, is_news) => {}
            true = has_fault => {}
        }
    }
    Ok(next.run(Request::from_parts(parts, body.into())).await)
}

/// What a device that has nothing to do knows already.
struct Idle {
    token: Token,
    enrolment: Device,
    history: Option<HistoryId>,
    drop_first: bool,
    headline: Headline,
}

impl Idle {
    /// There is none unless, as far as this node has seen, the poll's answer would tell nothing new.
    async fn check(
        cloud: &Arc<Cloud>,
        region: &str,
        headers: &HeaderMap,
        body: &[u8],
    ) -> Option<Idle> {
        let access = match is_resumed(headers) {
            true => Access::leased(cloud, headers).await.ok()?,
            false => Access::likely(cloud, Need::Token, headers).await.ok()?,
        };
        let token = bearer(headers).ok()?.parse().ok()?;
        let Answered { is_in_step, settings_tag, head, .. } =
            answer(cloud, &access, region, headers, body, Freshness::Seen).await.ok()?;
        let knows_settings = headers.get(routes::SETTINGS_HEADER).is_none_or(|tag| {
            tag.to_str().is_ok_and(|tag| tag.trim_end_matches(RESUMED_MARK) == settings_tag)
        });
        let (enrolment, history) = (access.enrolment().clone(), history_id(access.control()));
        (is_in_step && knows_settings).then_some(Idle {
            token,
            enrolment,
            history,
            drop_first: access.control().drops_first(&access.device),
            headline: head?.state.headline(),
        })
    }

    fn is_over(&self, state: &RegionState, control: &Control) -> bool {
        state.headline() != self.headline
            || control.holder(&self.token) != Some(&self.enrolment)
            || history_id(control) != self.history
            || control.drops_first(&self.token.device) != self.drop_first
    }
}

fn history_id(control: &Control) -> Option<HistoryId> {
    control.history().map(|history| history.id)
}

/// Keeps the connection of a long hold from looking idle. It runs on the node that has the device's
/// connection, because a relayed reply arrives whole.
pub(super) async fn keep_alive(State(cloud): Shared, request: Request, next: Next) -> Response {
    let is_long = asked_hold(request.headers()).is_some_and(|hold| hold > KEEP_ALIVE_INTERVAL);
    if !is_long || request.headers().contains_key(PEER_KEY) {
        return next.run(request).await;
    }
    let asked = seconds_in(request.headers(), KEEP_ALIVE_HEADER).unwrap_or(KEEP_ALIVE_INTERVAL);
    let interval = asked.clamp(SHORTEST_KEEP_ALIVE, KEEP_ALIVE_INTERVAL);
    let first = if is_resumed(request.headers()) { RESUMED_ZERO } else { interval };
    let mut answering = Box::pin(next.run(request));
    if let Ok(response) = timeout(first, &mut answering).await {
        return response;
    }
    let zero = || Bytes::from_static(&[0]);
    let rest = stream::unfold(Some(apart(&cloud, answering)), move |answering| async move {
        let mut answering = answering?;
        let Ok(response) = timeout(interval, &mut answering).await else {
            return Some((zero(), Some(answering)));
        };
        let message = response.filter(|response| response.status().is_success())?.into_body();
        Some((to_bytes(message, MAX_SYNC_BYTES).await.ok()?, None))
    });
    let body = stream::iter([zero()]).chain(rest).map(Ok::<_, Infallible>);
    let promised = [(KEEP_ALIVE_HEADER, interval.as_secs())];
    ([UNBUFFERED], promised, reply(Body::from_stream(body))).into_response()
}
