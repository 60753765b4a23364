//! The gates for load: captures need a [seat](crate::admission::Seats), and at a packed node so does all
//! else that a device asks for, unless it is on a visit.
//!
//! Keys, checks of health and other nodes never come here. Nor is a token that doesn't work told to
//! return, as it may have an order to wipe.

use std::time::Duration;

use axum::body::HttpBody;
use axum::extract::{Request, State};
use axum::http::HeaderMap;
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use cellsync_protocol::routes::HOLD_HEADER;
use cellsync_region::open_frame;
use cellsync_server::ApiError;
use tokio::time::Instant;

use super::auth::Access;
use super::hold::asked_hold;
use super::{Answer, Shared, refuse};
use crate::admission::{Errand, Exchange};
use crate::cluster::PEER_KEY;
use crate::node::Cloud;

/// A longer download takes a tablet's link over ten seconds, which is no errand for a visit.
const LONG_DOWNLOAD_BYTES: u64 = 256 << 10;
/// With fewer devices at work, they are not what keeps a node's tasks late.
const LEAST_AT_WORK: usize = 128;

/// A device's leave to have some frames logged.
pub(super) struct Admitted<'a> {
    cloud: &'a Cloud,
    device: &'a str,
    /// There is none unless they take a seat here.
    began: Option<Instant>,
}

/// The first step of a device's request, unless that is an upload.
pub(super) async fn door(State(cloud): Shared, mut request: Request, next: Next) -> Response {
    let is_poll = request.uri().path().ends_with("/poll");
    let asks_hold = is_poll && asked_hold(request.headers()).is_some();
    let exchange = request.extensions().get::<Exchange>().filter(|_| asks_hold);
    if exchange.is_some_and(|exchange| !exchange.connection().try_to_hold()) {
        request.headers_mut().remove(HOLD_HEADER);
    }
    // What another node relays was let in there.
    if !cloud.seats.is_packed() || request.headers().contains_key(PEER_KEY) {
        return next.run(request).await;
    }
    let Ok(access) = Box::pin(Access::leased(&cloud, request.headers())).await else {
        return next.run(request).await;
    };
    let errand = match asks_hold {
        true => Errand::HeldPoll { regions: access.enrolment().regions.len() },
        false if is_poll => Errand::Poll,
        false => Errand::Download,
    };
    // A held poll must not keep a state of the control log alive.
    let device = { access }.device;
    if let Err(wait) = cloud.seats.let_in(&device, errand) {
        return refuse(request, come_back(wait)).await;
    }
    let response = next.run(request).await;
    // The later steps have just checked its token once more.
    match response.body().size_hint().lower() {
        bytes @ LONG_DOWNLOAD_BYTES.. if !is_poll => {
            let outcome = cloud.seats.let_in(&device, Errand::LongDownload { bytes });
            outcome.map_or_else(|wait| come_back(wait).into_response(), |()| response)
        }
        _ => response,
    }
}

/// Lets in the `frames` of an upload with these `headers`, or else says when to return. Only they tell
/// captures from a survey or a delete.
pub(super) async fn admit<'a>(
    cloud: &'a Cloud,
    device: &'a str,
    headers: &HeaderMap,
    frames: &[Bytes],
) -> Answer<Admitted<'a>> {
    let has_captures = |sealed: &Bytes| {
        open_frame(sealed).is_ok_and(|frame| frame.writes.iter().any(|it| it.payload.is_some()))
    };
    let takes_seat = match () {
        // What another node relays has its seat there.
        () if headers.contains_key(PEER_KEY) => Ok(false),
        () if !frames.is_empty() && cloud.seats.renew(device) => Ok(true),
        () if frames.iter().any(has_captures) => cloud.seats.ask(device).map(|()| true),
        () => cloud.seats.let_in(device, Errand::Survey).map(|()| false),
    };
    match takes_seat {
        Ok(takes_seat) => Ok(Admitted { cloud, device, began: takes_seat.then(Instant::now) }),
        Err(wait) => {
            Box::pin(Access::leased(cloud, headers)).await?;
            Err(come_back(wait))
        }
    }
}

fn come_back(wait: Duration) -> ApiError {
    let refusal = ApiError::overloaded("this node serves all the tablets that it can");
    refusal.retry_after(wait.as_secs_f64().ceil() as u32)
}

impl Admitted<'_> {
    /// Notes that the frames are logged, or have failed to be.
    pub fn end(self, is_confirmed: bool) {
        if let Some(began) = self.began {
            self.cloud.seats.note_upload(self.device, began, is_confirmed);
        }
    }
}

impl Cloud {
    /// Whether a late reply is no sign of a lost node just now, and no other node would be quicker.
    pub(crate) fn is_busy(&self) -> bool {
        let at_work = || self.uploads.callers() + self.requests.callers();
        let is_crowded = || at_work() >= LEAST_AT_WORK || self.seats.handshakes.is_backed_up();
        (self.seats.are_short() || (self.seats.are_tasks_late() && is_crowded()))
            && !self.cluster.others_have_time()
    }
}
