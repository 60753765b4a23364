//! Who is asking, and whether they may.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::{MatchedPath, Request, State};
use axum::http::{HeaderMap, Method, StatusCode};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use cellsync_admin::{Action, Role};
use cellsync_protocol::v2::codes;
use cellsync_protocol::{Digest, Token, routes};
use cellsync_region::caller::{Caller, Credential};
use cellsync_region::{Author, KeyId};
use cellsync_server::{ApiError, bearer};
use cellsync_store::limits::DeviceRateLimiter;
use cellsync_store::log::Tip;
use futures::FutureExt;

use super::{Answer, refuse};
use crate::admission::{ConcurrencyLimit, Permit};
use crate::cluster::PEER_KEY;
use crate::control::{Control, Device};
use crate::node::{Cloud, LEASE};

/// A node that is cut off from the store says so after this long, and its clients try another.
const STORE_PATIENCE: Duration = Duration::from_secs(4);
/// The most requests that a node has under way for one device, and for one key.
const MAX_DEVICE_REQUESTS: usize = 32;
const MAX_KEY_REQUESTS: usize = 2048;

/// What a route asks of its callers.
#[derive(Clone, Copy)]
pub(super) enum Need {
    /// A key with at least this role.
    Role(Role),
    /// A device's token.
    Token,
    /// This node's peer key.
    Peer,
}

impl Need {
    /// Whether it asks for a key that can change something.
    pub fn is_for_writers(self) -> bool {
        matches!(self, Need::Role(role) if role > Role::ReadOnly)
    }

    /// How many requests one such caller may have under way.
    pub fn most_requests(self) -> usize {
        if matches!(self, Need::Token) { MAX_DEVICE_REQUESTS } else { MAX_KEY_REQUESTS }
    }
}

/// A request's right to be served. Handlers take it as an extension.
#[derive(Clone)]
pub(super) struct Access {
    tip: Arc<Tip<Control>>,
    /// The name of the device that asks, or else empty.
    pub device: String,
    key: KeyId,
}

impl Access {
    /// The control log's state when the request was let in.
    pub fn control(&self) -> &Control {
        &self.tip.state
    }

    pub fn control_tip(&self) -> &Tip<Control> {
        &self.tip
    }

    /// The key that asks, as the author of a write.
    pub fn author(&self, action: Action) -> Author {
        Author { key: self.key, action }
    }

    /// The record of the device that asks.
    pub fn enrolment(&self) -> &Device {
        &self.control().devices[&self.device]
    }

    /// The name under which its caller's requests and memory are counted. A device's new token
    /// inherits nothing that the last has left under way.
    pub fn account(&self) -> String {
        match self.device.is_empty() {
            true => format!("key {}", self.key),
            false => format!("token {}", self.enrolment().secret.expect("its token was checked")),
        }
    }

    /// The holder of the key or token in the `headers` that were checked. A peer has none.
    pub fn caller(&self, cloud: &Arc<Cloud>, headers: &HeaderMap) -> Option<Caller> {
        let credential = match self.device.is_empty() {
            true => Credential::Key(key_hash(headers).ok()?),
            false => Credential::Token(bearer(headers).ok()?.parse().ok()?),
        };
        Some(Caller::new(cloud.clone(), credential))
    }

    /// Counts the request among those `open`, unless its caller has `limit` there already, or is a device
    /// that asks too often.
    pub fn permit(&self, cloud: &Cloud, open: &ConcurrencyLimit, limit: usize) -> Answer<Permit> {
        if !self.device.is_empty() {
            check_rate(cloud, &self.device)?;
        }
        open.enter(&self.account(), limit).ok_or_else(|| busy(limit))
    }

    /// Checks a request against everything that was revoked before it arrived. A closed cloud lets in
    /// no device.
    pub async fn fresh(cloud: &Cloud, need: Need, headers: &HeaderMap) -> Answer<Access> {
        if !matches!(need, Need::Peer) {
            bearer(headers)?;
        }
        let evidence = async {
            match need {
                Need::Token | Need::Role(_) => cloud.read_stored_evidence().await,
                Need::Peer => Ok(()),
            }
        };
        let reads = async {
            tokio::try_join!(biased; cloud.control.refresh_sharing_gap_check(), Box::pin(evidence))
        };
        let (tip, ()) = promptly(cloud, reads).await?;
        let tip = cloud.with_pending_revocations(tip);
        // A token that is known to be retired is told so, as it may have an order to wipe. One that
        // is unknown may be from the time that the store has lost.
        if matches!(need, Need::Token)
            && cloud.context.sightings.has_doubts()
            && !has_retired_token(&tip.state, headers)
        {
            Box::pin(cloud.check_sightings()).await?;
        }
        Access::check(cloud, tip, need, headers)
    }

    /// Checks a token against every revocation that has returned, since each waits out the [`LEASE`].
    /// So a busy node asks the store only twice a second. Other edits may be as late.
    pub async fn leased(cloud: &Cloud, headers: &HeaderMap) -> Answer<Access> {
        bearer(headers)?;
        promptly(cloud, Box::pin(cloud.read_stored_evidence())).await?;
        let has_doubts = cloud.context.sightings.has_doubts();
        let tip = cloud.control.checked_within(LEASE).filter(|_| !has_doubts);
        let tip = tip.map(|tip| cloud.with_pending_revocations(tip));
        match tip.map(|tip| Access::check(cloud, tip, Need::Token, headers)) {
            Some(Ok(access)) => Ok(access),
            // A token that a recent read doesn't know may have been given out since.
            _ => Access::fresh(cloud, Need::Token, headers).await,
        }
    }

    /// Lets in a request that this node has no reason to refuse, without asking the store. That
    /// is enough to read its body, but not to act on it.
    pub async fn likely(cloud: &Cloud, need: Need, headers: &HeaderMap) -> Answer<Access> {
        let seen = cloud.control.seen().map(|tip| cloud.with_pending_revocations(tip));
        match seen.map(|tip| Access::check(cloud, tip, need, headers)) {
            Some(Ok(access)) => Ok(access),
            _ => Access::fresh(cloud, need, headers).await,
        }
    }

    fn check(
        cloud: &Cloud,
        tip: Arc<Tip<Control>>,
        need: Need,
        headers: &HeaderMap,
    ) -> Answer<Access> {
        let (device, key) = match need {
            Need::Peer => check_peer(headers).map(|()| Default::default())?,
            Need::Role(needed) => match tip.state.role(key_hash(headers)?, cloud.startup_key) {
                Some(role) if role >= needed => (String::new(), key_id(headers)),
                Some(Role::Reviewer) => {
                    return Err(ApiError::forbidden("a reviewer's key can't do this"));
                }
                Some(_) => return Err(ApiError::forbidden("this key is read-only")),
                None => return Err(ApiError::unauthorized("the key is wrong or revoked")),
            },
            Need::Token => match bearer(headers)?.parse::<Token>() {
                Ok(token) if tip.state.holder(&token).is_some() => (token.device, KeyId::default()),
                _ => return Err(bad_token(routes::BAD_TOKEN)),
            },
        };
        Ok(Access { tip, device, key })
    }
}

/// Counts a request of `device`, unless that asks too often.
pub(super) fn check_rate(cloud: &Cloud, device: &str) -> Answer<()> {
    if cloud.device_rates.allows(device) {
        return Ok(());
    }
    let rate = DeviceRateLimiter::PER_SECOND;
    Err(ApiError::overloaded(format!("a device may make {rate} requests a second")))
}

/// Lets through only the requests that meet a route's need, and only the records that were read
/// while they did. Their bodies have arrived by now.
pub(super) async fn guard(
    State((cloud, need)): State<(Arc<Cloud>, Need)>,
    mut request: Request,
    next: Next,
) -> Response {
    let access = Access::fresh(&cloud, need, request.headers()).await;
    let permit = |access: &Access| access.permit(&cloud, &cloud.requests, need.most_requests());
    let (_permit, access) = match access.and_then(|access| Ok((permit(&access)?, access))) {
        Ok(admitted) => admitted,
        Err(error) => return refuse(request, error).await,
    };
    if let Err(error) = super::model::check(access.control(), request.uri()) {
        return refuse(request, error).await;
    }
    let caller = access.caller(&cloud, request.headers()).filter(|_| !matches!(need, Need::Peer));
    let may_write = need.is_for_writers() && !request.method().is_safe();
    let is_recovery = may_write && is_recovery(&request);
    let caller = if is_recovery { caller.map(Caller::recovering) } else { caller };
    // A read goes on either way, but where it publishes depends on the outcome.
    if !matches!(need, Need::Token)
        && let Err(error) = Box::pin(cloud.check_sightings()).await
        && may_write
        && !is_recovery
    {
        return refuse(request, error.into()).await;
    }
    if may_write
        && request.uri().path() != "/v1/restore"
        && let Err(error) = super::check_restored(&cloud).await
    {
        return refuse(request, error).await;
    }
    request.extensions_mut().insert(access);
    let is_read = match need {
        Need::Role(_) => !may_write,
        Need::Peer => !request.uri().path().ends_with("/publish"),
        Need::Token => false,
    };
    let serve = match is_read {
        true => Cloud::reading(next.run(request)).left_future(),
        false => next.run(request).right_future(),
    };
    let Some(caller) = caller else { return serve.await };
    let response = caller.asks_for(serve).await;
    if may_write || response.status().is_server_error() {
        return response;
    }
    // The request itself may have found that a region's log has gone back.
    if matches!(need, Need::Token)
        && let Err(error) = Box::pin(cloud.check_sightings()).await
    {
        return ApiError::from(error).into_response();
    }
    match promptly(&cloud, caller.has_access()).await {
        Ok(true) => response,
        Ok(false) if matches!(need, Need::Token) => token_revoked().into_response(),
        Ok(false) => revoked().into_response(),
        Err(error) => error.into_response(),
    }
}

/// Whether it is a revocation or a restore: the only writes that a closed cloud takes.
fn is_recovery(request: &Request) -> bool {
    match request.extensions().get().map(MatchedPath::as_str) {
        Some("/v1/devices/{name}" | "/v1/keys/{key_id}") => request.method() == Method::DELETE,
        route => route == Some("/v1/restore"),
    }
}

fn has_retired_token(control: &Control, headers: &HeaderMap) -> bool {
    let token = bearer(headers).ok().and_then(|token| token.parse::<Token>().ok());
    token.is_some_and(|token| control.has_retired(&token.device, Digest::of(&token.secret)))
}

pub(super) fn revoked() -> ApiError {
    ApiError::unauthorized(routes::JUST_REVOKED)
}

pub(super) fn token_revoked() -> ApiError {
    bad_token(routes::JUST_REVOKED)
}

fn bad_token(message: &str) -> ApiError {
    ApiError::new(StatusCode::UNAUTHORIZED, codes::BAD_TOKEN, message)
}

pub(super) fn busy(limit: usize) -> ApiError {
    ApiError::overloaded(format!("{limit} such requests are under way already"))
}

/// Bounds a request's first read of the store.
pub(super) async fn promptly<T>(
    cloud: &Cloud,
    read: impl Future<Output = crate::Result<T>>,
) -> Answer<T> {
    Ok(cloud.context.store.while_answering(STORE_PATIENCE, read).await.ok_or_else(cut_off)??)
}

pub(super) fn cut_off() -> ApiError {
    ApiError::unavailable("this node can't reach the object store")
}

/// Refuses a request without the peer key. Its value was checked as the request entered.
pub(super) fn check_peer(headers: &HeaderMap) -> Answer<()> {
    let stranger = || ApiError::unauthorized("only other nodes may ask this");
    headers.get(PEER_KEY).map(drop).ok_or_else(stranger)
}

/// The hash of a request's key.
pub(super) fn key_hash(headers: &HeaderMap) -> Answer<Digest> {
    Ok(Digest::of(bearer(headers)?.as_bytes()))
}

/// The id of the key of a request that has been let in.
pub(super) fn key_id(headers: &HeaderMap) -> KeyId {
    KeyId::of_hash(Digest::of(bearer(headers).unwrap_or_default().as_bytes()))
}
