//! A device's polls.

use std::time::Duration;

use axum::Extension;
use axum::extract::State;
use axum::http::HeaderMap;
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use cellsync_protocol::{Features, Next, Poll, PollReply, WipeOrder, open, routes, seal};
use cellsync_server::ApiError;

use super::auth::Access;
use super::{Answer, RegionName, Shared};
use crate::node::health::Report;

/// How long a poll waits for the head to be published. That usually saves it a second poll.
const PUBLISH_PATIENCE: Duration = Duration::from_secs(2);

/// A successful answer of the sync protocol.
pub(super) fn reply(bytes: impl Into<Bytes>) -> Response {
    ([(CONTENT_TYPE, routes::CONTENT_TYPE)], bytes.into()).into_response()
}

/// What the device that sent a request understands.
pub(super) fn features(headers: &HeaderMap) -> Features {
    let named = headers.get(routes::FEATURES_HEADER);
    named.map(|names| Features::parse(names.as_bytes())).unwrap_or_default()
}

/// The order to wipe, as the answer to the poll in `body`, if its device would understand that.
#[expect(dead_code)]
pub(super) fn wipe_order(headers: &HeaderMap, body: &[u8]) -> Option<Response> {
    let Poll { nonce, .. } = open(body).ok().filter(|_| features(headers).wipe)?;
    Some(reply(seal(&WipeOrder { nonce })))
}

pub(super) async fn poll(
    State(cloud): Shared,
    Extension(access): Extension<Access>,
    RegionName(region): RegionName,
    body: Bytes,
) -> Answer<Response> {
    let poll: Poll = open(&body).map_err(ApiError::invalid)?;
    let (name, device) = (&access.device, access.enrolment());
    let mut answer = PollReply {
        nonce: poll.nonce,
        assigned: device.regions.clone(),
        head: 0,
        keep_captures: u64::MAX,
        lost_writes: false,
        next: Next::Unassigned,
    };
    if !device.reads(&region) && !device.writes(&region) {
        return Ok(reply(seal(&answer)));
    }
    let served = cloud.served(access.control(), &region)?;
    let head = served.log().head_in_turn().await?;
    (answer.head, answer.keep_captures) = (head.state.version, head.state.keep_captures);
    if let Some(confirmed) = poll.confirmed {
        answer.lost_writes =
            served.log().marks(head, name, &[confirmed.stream]).await?[0] < confirmed.seq;
    }
    if device.reads(&region) {
        if let Ok(published) =
            tokio::time::timeout(PUBLISH_PATIENCE, served.publish(answer.head)).await
        {
            published?;
        }
        answer.next = served.publication.next(name, &poll, answer.head).await?;
        let report = Report {
            unix_ms: cloud.context.host.clock.unix_ms(),
            holds: poll.holds.map(|held| held.version),
            in_step: answer.next == Next::InStep,
            forked: answer.next == Next::Forked,
            health: poll.health,
        };
        cloud.health.record(name, &region, report);
    }
    Ok(reply(seal(&answer)))
}
