//! Handing a request to its region's writer, in a way that lets this node take it back.

use std::convert::Infallible;
use std::sync::Arc;

use axum::body::Body;
use axum::extract::{FromRequestParts, Request, State};
use axum::http::header::{AUTHORIZATION, CONNECTION, RETRY_AFTER, TRANSFER_ENCODING};
use axum::http::request::Parts;
use axum::http::{HeaderMap, HeaderName, HeaderValue, StatusCode, Uri};
use axum::middleware::Next;
use axum::response::Response;
use bytes::Bytes;
use cellsync_admin::{Action, IDEMPOTENCY_KEY};
use cellsync_protocol::v2::codes;
use cellsync_protocol::{Digest, Token, routes};
use cellsync_server::{ApiError, ErrorBody, MAX_BODY_BYTES, bearer, read_body};

use super::auth::{Access, Need};
use super::{Answer, RegionName, Shared, request_id};
use crate::admission::Reservation;
use crate::cluster::{Forwarded, PEER_KEY};
use crate::node::Cloud;
use crate::requests::{Once, Scope};

/// When a relayed write reached the cloud, by the store's time.
const ARRIVED_MS: &str = "cellsync-arrived";
/// The longest body of a poll or a fetch.
pub(super) const MAX_SYNC_BYTES: usize = 256 << 10;

/// Has the region's writer answer if it can.
pub(super) async fn relay(
    State((cloud, need)): State<(Arc<Cloud>, Need)>,
    RegionName(region): RegionName,
    request: Request,
    next: Next,
) -> Answer<Response> {
    let limit = if matches!(need, Need::Token) { MAX_SYNC_BYTES } else { MAX_BODY_BYTES };
    let (mut parts, body) = request.into_parts();
    let body = read_body(body, limit).await?;
    let writes = need.is_for_writers();
    if writes {
        name_request(&cloud, &mut parts);
    }
    let Forwarded { answer, in_doubt } = forward(&cloud, &region, &parts, || body.clone()).await;
    if in_doubt {
        parts.extensions.remove::<SoleCopy>();
    }
    let answer = match answer {
        Some(answer) => answer.map(Body::from),
        None => next.run(Request::from_parts(parts, body.into())).await,
    };
    if writes && in_doubt && answer.status().is_client_error() {
        Err(unknown_outcome())
    } else {
        Ok(answer)
    }
}

/// Tells a device which node writes its region. Relayed bytes cross the nodes' links twice as often.
///
/// A crowded region's devices are each sent to the node that takes their uploads instead.
pub(super) async fn name_writer(
    State(cloud): Shared,
    RegionName(region): RegionName,
    request: Request,
    next: Next,
) -> Response {
    let token = bearer(request.headers()).ok().filter(|_| cloud.is_crowded(&region));
    let ranked_by =
        token.and_then(|token| token.parse::<Token>().ok()).map_or(region, |token| token.device);
    let mut response = next.run(request).await;
    if response.status() != StatusCode::UNAUTHORIZED
        && let Ok(url) = cloud.cluster.writer_url(&ranked_by).try_into()
    {
        response.headers_mut().insert(routes::WRITER_HEADER, url);
    }
    response
}

impl Cloud {
    /// Whether a region's devices are spread over all nodes.
    pub(super) fn is_crowded(&self, region: &str) -> bool {
        self.control.seen().is_some_and(|tip| self.crowds.has(&tip.state, region))
    }
}

/// Stands in for a refusal, which would promise that nothing has changed.
pub(super) fn unknown_outcome() -> ApiError {
    ApiError::unavailable("the write was refused, but an earlier copy of it may have taken effect")
}

/// The writer's answer to a request, unless this node should serve it.
pub(super) async fn forward(
    cloud: &Cloud,
    region: &str,
    parts: &Parts,
    body: impl FnOnce() -> Bytes,
) -> Forwarded {
    if parts.headers.contains_key(PEER_KEY) || cloud.cluster.writer(region).is_none() {
        return Forwarded::default();
    }
    let path = parts.uri.path_and_query().map_or("/", |path| path.as_str());
    let mut request = Request::builder().method(&parts.method).uri(path);
    for (name, value) in parts.headers.iter().filter(|(name, _)| is_relayed(name)) {
        request = request.header(name, value);
    }
    let request = request.body(body()).expect("its parts come from a request");
    let mut forwarded = cloud.cluster.forward(region, &request).await;
    if let Some(answer) = &mut forwarded.answer {
        answer.headers_mut().remove(CONNECTION);
        answer.headers_mut().remove(TRANSFER_ENCODING);
    }
    forwarded
}

fn is_relayed(name: &HeaderName) -> bool {
    name.as_str().starts_with("cellsync-")
        || [AUTHORIZATION.as_str(), IDEMPOTENCY_KEY, "prefer"].contains(&name.as_str())
}

/// The body of a writer's answer, or else its error.
pub(super) fn relayed(answer: Response<Bytes>) -> Answer<Bytes> {
    if answer.status().is_success() {
        return Ok(answer.into_body());
    }
    let retry_after = answer.headers().get(RETRY_AFTER);
    let retry_after_s = retry_after.and_then(|value| value.to_str().ok()?.parse().ok());
    let error = serde_json::from_slice::<ErrorBody>(answer.body()).ok().map(|body| body.error);
    let is_its_code = |code: &&str| error.as_ref().is_some_and(|error| error.code == *code);
    let code = codes::ALL.into_iter().find(is_its_code).unwrap_or("relayed");
    let message = error.map_or("the region's writer failed".into(), |error| error.message);
    Err(ApiError { retry_after_s, ..ApiError::new(answer.status(), code, message) })
}

/// Some of the node's memory for a write, or the refusal that says to come back.
pub(super) fn admit(cloud: &Cloud, region: &str, bytes: usize) -> Answer<Reservation> {
    cloud.budget.admit(region, bytes).ok_or_else(|| no_room(cloud, "writes to", region))
}

pub(super) fn no_room(cloud: &Cloud, kind: &str, region: &str) -> ApiError {
    let [spread] = cloud.context.host.random();
    let message = format!("this node has all the {kind} {region} that it can hold");
    ApiError::overloaded(message).retry_after(1 + u32::from(spread % 4))
}

/// Marks a request whose `Idempotency-Key` this node has made up, and no other node has seen.
#[derive(Clone)]
pub(super) struct SoleCopy;

/// Gives a write an `Idempotency-Key` if it has none, so that every node that tries it has the same.
/// It also dates the write, as a copy may wait in a paused node until that key is forgotten.
pub(super) fn name_request(cloud: &Cloud, parts: &mut Parts) {
    if !parts.headers.contains_key(PEER_KEY) {
        parts.headers.insert(ARRIVED_MS, cloud.context.steady_unix_ms().into());
    }
    if !parts.headers.contains_key(IDEMPOTENCY_KEY) {
        parts.headers.insert(IDEMPOTENCY_KEY, idempotency_key(cloud, &parts.headers));
        parts.extensions.insert(SoleCopy);
    }
}

/// What tells the copies of an admin write from other requests. Handlers extract it.
#[derive(Clone)]
pub(super) struct Repeats {
    cloud: Arc<Cloud>,
    access: Access,
    headers: HeaderMap,
    uri: Uri,
    is_repeatable: bool,
}

impl FromRequestParts<Arc<Cloud>> for Repeats {
    type Rejection = Infallible;

    async fn from_request_parts(parts: &mut Parts, cloud: &Arc<Cloud>) -> Result<Self, Infallible> {
        let is_repeatable = parts.headers.contains_key(IDEMPOTENCY_KEY)
            && parts.extensions.get::<SoleCopy>().is_none();
        let (headers, uri) = (parts.headers.clone(), parts.uri.clone());
        let access = parts.extensions.get().cloned().expect("the route has a guard");
        Ok(Repeats { cloud: cloud.clone(), access, headers, uri, is_repeatable })
    }
}

impl Repeats {
    /// A write of a region's records. Its id has no admin key, so a repeat may come with another.
    /// An `Idempotency-Key` that is used again with another body is a new write.
    pub fn of_records<'a>(&self, action: Action, region: &'a str, body: &[u8]) -> Once<'a> {
        let key = idempotency_key(&self.cloud, &self.headers);
        let id = Digest::of_value(&(key.as_bytes(), Digest::of(body)));
        self.named(id, action, Scope::Region(region))
    }

    /// Any other write.
    pub fn of<'a>(&self, action: Action, scope: Scope<'a>, body: &[u8]) -> Once<'a> {
        self.named(request_id(&self.cloud, &self.headers, &self.uri, body), action, scope)
    }

    pub fn named<'a>(&self, id: Digest, action: Action, scope: Scope<'a>) -> Once<'a> {
        let author = self.access.author(action);
        let arrived_ms = self.headers.get(ARRIVED_MS).and_then(|ms| ms.to_str().ok()?.parse().ok());
        Once { id, author, scope, is_repeatable: self.is_repeatable, arrived_ms }
    }
}

/// The client's own, or else a random one.
pub(super) fn idempotency_key(cloud: &Cloud, headers: &HeaderMap) -> HeaderValue {
    let random = || Digest(cloud.context.host.random()).to_string().try_into().expect("it is hex");
    headers.get(IDEMPOTENCY_KEY).cloned().unwrap_or_else(random)
}
