//! Refusing the tablets of releases before 0.4.0.
//!
//! Their uploads don't say which writes they send again, so after a restore they could undo later
//! ones. The token is checked first, since a lost tablet is never upgraded and must still be wiped.

use axum::extract::{Request, State};
use axum::http::StatusCode;
use axum::middleware::Next;
use axum::response::Response;
use cellsync_protocol::v2::{self, UploadHead};
use cellsync_protocol::{Kind, open, v1};
use cellsync_server::{ApiError, read_body};

use super::auth::{Access, Need, check_rate};
use super::relay::MAX_SYNC_BYTES;
use super::{Answer, RegionName, Shared};
use crate::node::health::Report;

pub(super) fn refusal() -> ApiError {
    let message = "upgrade this tablet to cellsync 0.4.0 or later. Until then it doesn't sync, and \
                   keeps its captures";
    ApiError::new(StatusCode::CONFLICT, "tablet_too_old", message)
}

/// Whether the sealed head of an upload is such a tablet's.
pub(super) fn is_old_head(sealed: &[u8]) -> bool {
    Kind::UploadHead.is_kind_of(sealed)
        || Kind::OvertakenHead.is_kind_of(sealed)
        || v2::open(sealed).is_ok_and(|head: UploadHead| head.asks_mode.is_none())
}

/// Refuses such a tablet's poll before it is relayed, as a node of 0.4.0 would answer it. The fleet
/// view still gets its health, which shows an operator the tablets to upgrade.
pub(super) async fn refuse_poll(
    State(cloud): Shared,
    RegionName(region): RegionName,
    request: Request,
    next: Next,
) -> Answer<Response> {
    let (parts, body) = request.into_parts();
    let body = read_body(body, MAX_SYNC_BYTES).await?;
    let Some(v1::Poll { holds, health, .. }) = old_poll(&body) else {
        return Ok(next.run(Request::from_parts(parts, body.into())).await);
    };
    let access = Box::pin(Access::fresh(&cloud, Need::Token, &parts.headers)).await?;
    check_rate(&cloud, &access.device)?;
    if access.enrolment().reads(&region) {
        let (at, holds) = (cloud.context.now(), holds.map(|held| held.version));
        let report = Report {
            at,
            holds,
            in_step: false,
            forked: false,
            health,
            download: None,
            pending_files: None,
        };
        cloud.health.record(&access.device, &region, report);
    }
    Err(refusal())
}

/// The poll in `body`, if it is such a tablet's.
fn old_poll(body: &[u8]) -> Option<v1::Poll> {
    let Ok(v2::Poll { holds, health, .. }) = v2::open(body) else { return open(body).ok() };
    let v2::Health { pending, free_bytes, build, last_error, .. } = health;
    // Only 0.3.0 speaks format 2 among them. A tablet that can't read its own state names no build.
    build.starts_with("0.3.").then(|| v1::Poll {
        holds,
        health: v1::Health { pending, free_bytes, build, last_error },
        ..v1::Poll::default()
    })
}
