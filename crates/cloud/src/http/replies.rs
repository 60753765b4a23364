//! Bounds the memory of large replies to key holders, from the moment they are made until their last
//! byte is sent. A reader that stalls keeps its reply for up to two minutes.

use std::sync::Arc;

use axum::body::{Body, HttpBody, to_bytes};
use axum::extract::{Request, State};
use axum::middleware::Next;
use axum::response::Response;
use bytes::Bytes;
use cellsync_server::ApiError;

use super::Answer;
use super::intake::Account;
use crate::admission::{Budget, Reservation};

/// A connection buffers as much anyway, so a reply of this size is never refused.
pub(super) const SMALL_BYTES: usize = 64 << 10;

/// One route's claim on the memory for replies. Handlers may take it as an extension.
#[derive(Clone)]
pub(super) struct ReplyRoom {
    pub budget: Arc<Budget>,
    pub route: &'static str,
    pub account: Account,
}

/// A reply's bytes, which count until the server drops them.
struct Counted {
    bytes: Bytes,
    _reservation: Reservation,
}

impl AsRef<[u8]> for Counted {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

impl ReplyRoom {
    /// Whether a large reply would be refused now.
    pub fn is_full(&self) -> bool {
        !self.budget.has_room_for(&self.account.0, self.route)
    }

    /// Counts `bytes` that a request holds, or refuses it. A small amount needs no room.
    pub fn take(&self, bytes: usize) -> Answer<Option<Reservation>> {
        let full = || {
            ApiError::overloaded("too many large reads are under way, or wait for their readers")
        };
        let admit = || self.budget.admit_for(&self.account.0, self.route, bytes).ok_or_else(full);
        (bytes > SMALL_BYTES).then(admit).transpose()
    }
}

/// Counts the reply of a request that changes nothing, or refuses it if there is no room.
pub(super) async fn count(
    State(mut room): State<ReplyRoom>,
    mut request: Request,
    next: Next,
) -> Answer<Response> {
    room.account = request.extensions().get().cloned().unwrap_or_default();
    request.extensions_mut().insert(room.clone());
    let response = next.run(request).await;
    let bytes = response.body().size_hint().exact().map_or(0, |bytes| bytes as usize);
    let Some(_reservation) = room.take(bytes)? else { return Ok(response) };
    let (parts, body) = response.into_parts();
    let bytes = to_bytes(body, bytes).await.map_err(ApiError::internal)?;
    Ok(Response::from_parts(parts, Body::from(Bytes::from_owner(Counted { bytes, _reservation }))))
}
