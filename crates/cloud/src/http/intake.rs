//! The first step of a request that has a caller: counting it, and reading its whole body.
//!
//! A client decides when its body arrives. So no later step waits for that, and the check that
//! counts is made only once it is here.

use std::sync::Arc;

use axum::body::HttpBody;
use axum::extract::{Request, State};
use axum::http::{HeaderMap, StatusCode};
use axum::middleware::Next;
use axum::response::Response;
use cellsync_admin::{ImportPart, MAX_FILE_BYTES, Role};
use cellsync_protocol::Token;
use cellsync_server::{MAX_BODY_BYTES, MAX_SEARCH_BYTES, bearer, read_body_while};

use super::auth::{Access, Need, busy, revoked};
use super::hold::{MAX_HELD_POLLS, asked_hold};
use super::lookup::MAX_LOOKUP_BYTES;
use super::relay::{MAX_SYNC_BYTES, no_room};
use super::{Answer, refuse};
use crate::admission::{ConcurrencyLimit, Exchange, Reservation};
use crate::node::Cloud;

/// A body up to this long is let in whatever the load, so that large writes never crowd out reads.
pub(super) const SMALL_BYTES: usize = 16 << 10;
/// How many times its length a body takes in addition while it is parsed, or its fault is explained.
pub(super) const PARSING_FACTOR: usize = 3;

/// What all routes share.
#[derive(Clone)]
pub(super) struct Intake {
    cloud: Arc<Cloud>,
    open: ConcurrencyLimit,
    /// Apart, so that a device's idle regions leave it room to download.
    long_polls: ConcurrencyLimit,
}

/// An extension that names who a request's memory is counted against.
#[derive(Clone, Default)]
pub(super) struct Account(pub String);

/// An extension that holds the memory of a request's body, for work that outlasts the request.
#[derive(Clone)]
pub(super) struct BodyRoom {
    _reservation: Option<Arc<Reservation>>,
}

impl Intake {
    pub fn new(cloud: Arc<Cloud>) -> Intake {
        Intake { cloud, open: Default::default(), long_polls: Default::default() }
    }
}

pub(super) async fn take_in(
    State((intake, need)): State<(Intake, Need)>,
    mut request: Request,
    next: Next,
) -> Answer<Response> {
    let Intake { cloud, open, long_polls } = &intake;
    // A poll's answer may be the order to wipe, so a revoked device's goes on to the end.
    let is_poll = matches!(need, Need::Token) && request.uri().path().ends_with("/poll");
    let (account, caller) = match Box::pin(Access::likely(cloud, need, request.headers())).await {
        Ok(access) => (access.account(), access.caller(cloud, request.headers())),
        Err(error)
            if is_poll
                && has_token(request.headers())
                && error.status == StatusCode::UNAUTHORIZED =>
        {
            return Ok(next.run(request).await);
        }
        Err(error) => return Ok(refuse(request, error).await),
    };
    let (open, limit) = match asked_hold(request.headers()).filter(|_| is_poll) {
        Some(_) => (long_polls, MAX_HELD_POLLS + need.most_requests()),
        None => (open, need.most_requests()),
    };
    let Some(permit) = open.enter(&account, limit).map(Arc::new) else {
        return Ok(refuse(request, busy(limit)).await);
    };

    let (limit, region) = body_terms(need, request.uri().path());
    let full = || no_room(cloud, "requests to", if region.is_empty() { "it" } else { &region });
    // A device's are short, and it has few. One that is too long is refused unread.
    let is_counted =
        |bytes| !matches!(need, Need::Token) && (SMALL_BYTES + 1..=limit).contains(&bytes);
    let declared = request.body().size_hint().lower().try_into().unwrap_or(usize::MAX);
    let admit = |bytes| cloud.budget.admit_for(&account, &region, bytes).ok_or_else(full);
    let mut reservation = match is_counted(declared).then(|| admit(declared)).transpose() {
        Ok(reservation) => reservation,
        Err(error) => return Ok(refuse(request, error).await),
    };
    if let Some(exchange) = request.extensions_mut().remove::<Exchange>() {
        exchange.claim(permit.clone(), caller.clone().filter(|_| !is_poll));
    }
    // One of no stated length counts as it arrives.
    let has_room = |bytes| match &mut reservation {
        _ if bytes <= declared || !is_counted(bytes) => Ok(()),
        Some(reservation) => reservation.hold(bytes).then_some(()).ok_or_else(full),
        None => admit(bytes).map(|admitted| reservation = Some(admitted)),
    };
    let (mut parts, body) = request.into_parts();
    let read = async {
        tokio::select! {
            biased;
            body = read_body_while(body, limit, has_room) => body,
            () = caller.as_ref().expect("it needs a key or a token").until_revoked() => Err(revoked()),
        }
    };
    // Boxed, so that a held poll carries no room for it.
    let body = Box::pin(read).await?;
    if need.is_for_writers() && reservation.is_some() {
        let unpacked = unpacked_bytes(parts.uri.path(), &body);
        if unpacked > body.len() {
            drop(reservation);
            reservation = Some(admit(unpacked)?);
        }
    }
    let room = BodyRoom { _reservation: reservation.map(Arc::new) };
    parts.extensions.insert(room.clone());
    parts.extensions.insert(Account(account));
    Ok(next.run(Request::from_parts(parts, body.into())).await)
}

/// What an admin's body takes once it is parsed.
fn unpacked_bytes(path: &str, body: &[u8]) -> usize {
    match path.rsplit('/').next() {
        // A number may take two bytes as text. The parsing itself waits for memory of its own.
        Some("changes") => body.iter().filter(|&&byte| byte == b',').count() * size_of::<f32>(),
        Some("parts" | "files") => body.len(),
        _ => (1 + PARSING_FACTOR) * body.len(),
    }
}

fn has_token(headers: &HeaderMap) -> bool {
    bearer(headers).is_ok_and(|text| text.parse::<Token>().is_ok())
}

/// The longest body that a route takes, and the region that it writes to, if any.
fn body_terms(need: Need, path: &str) -> (usize, String) {
    let region = path.strip_prefix("/v1/regions/").and_then(|rest| rest.split('/').next());
    match need {
        Need::Role(Role::Admin | Role::Reviewer) => (
            match path.rsplit('/').next() {
                Some("parts") => ImportPart::MAX_BYTES,
                Some("files") => MAX_FILE_BYTES,
                _ => MAX_BODY_BYTES,
            },
            region.unwrap_or_default().into(),
        ),
        Need::Role(_) if path.ends_with("/captures/lookup") => (MAX_LOOKUP_BYTES, String::new()),
        Need::Role(_) => (MAX_SEARCH_BYTES, String::new()),
        Need::Token | Need::Peer => (MAX_SYNC_BYTES, String::new()),
    }
}
