//! The one gate for load: an upload of captures needs a [seat](crate::admission::Seats).
//!
//! Polls, surveys, deletes and downloads never come here, or pass without one.

use axum::http::HeaderMap;
use bytes::Bytes;
use cellsync_region::open_frame;
use cellsync_server::ApiError;
use tokio::time::Instant;

use super::Answer;
use crate::cluster::PEER_KEY;
use crate::node::Cloud;

/// With fewer devices at work, they are not what keeps a node's tasks late.
const LEAST_AT_WORK: usize = 128;

/// A device's leave to have some frames logged.
pub(super) struct Admitted<'a> {
    cloud: &'a Cloud,
    device: &'a str,
    /// There is none unless they take a seat here.
    began: Option<Instant>,
}

/// Lets in the `frames` of a request with these `headers`, or else says when to return.
pub(super) fn admit<'a>(
    cloud: &'a Cloud,
    device: &'a str,
    headers: &HeaderMap,
    frames: &[Bytes],
) -> Answer<Admitted<'a>> {
    let has_captures = |sealed: &Bytes| {
        open_frame(sealed).is_ok_and(|frame| frame.writes.iter().any(|it| it.payload.is_some()))
    };
    // What another node relays has its seat there.
    let is_from_device = !frames.is_empty() && !headers.contains_key(PEER_KEY);
    let mut is_seated = is_from_device && cloud.seats.renew(device);
    if is_from_device && !is_seated && frames.iter().any(has_captures) {
        cloud.seats.ask(device).map_err(|wait| {
            let refusal = ApiError::overloaded("this node takes all the captures that it can");
            refusal.retry_after(wait.as_secs() as u32 + 1)
        })?;
        is_seated = true;
    }
    Ok(Admitted { cloud, device, began: is_seated.then(Instant::now) })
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
