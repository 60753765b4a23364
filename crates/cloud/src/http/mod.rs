//! A node's HTTP interface.
//!
//! A request passes [`intake`], then [`relay`], which may hand it to its region's writer, and then [`auth`].

mod auth;
mod bulk;
mod conflicts;
mod defer;
mod devices;
mod download;
mod feed;
mod files;
mod hold;
mod intake;
mod jobs;
mod keys;
mod leaving;
mod listing;
mod lookup;
mod model;
mod operate;
mod page;
mod regions;
mod relay;
mod replies;
mod resumed;
mod routes;
mod search;
mod seats;
mod standing;
mod streams;
mod sync;
mod too_old;
mod upload;

use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::extract::{FromRequestParts, MatchedPath, RawPathParams, Request, State};
use axum::http::header::CONNECTION;
use axum::http::request::Parts;
use axum::http::{HeaderMap, HeaderValue, StatusCode, Uri};
use axum::middleware::{Next, from_fn_with_state};
use axum::response::{IntoResponse, Response};
use cellsync_admin::IDEMPOTENCY_KEY;
use cellsync_protocol::{Digest, check_name};
use cellsync_server::{ApiError, MAX_RECORDS, bearer, discard, with_json_errors};
use cellsync_store::context::stopped;
use tokio::sync::oneshot;
use tokio::time::Instant;

use crate::admission::Exchange;
use crate::cluster::PEER_KEY;
use crate::node::Cloud;
use crate::{Error, FileStore, Node};

const DEFAULT_PAGE: usize = 1000;
/// A store that has answered nothing for this long counts as lost.
const STORE_STALL: Duration = Duration::from_secs(2);

/// A handler's result.
type Answer<T> = Result<T, ApiError>;
type Shared = State<Arc<Cloud>>;

impl Node {
    /// The admin API, the sync protocol and the fleet page. Every call about files is refused.
    pub fn router(&self) -> Router {
        self.router_with(None)
    }

    /// The same for a node that may have a store of `files`.
    pub fn router_with(&self, files: Option<FileStore>) -> Router {
        let cloud = self.cloud.clone();
        with_json_errors(routes::all(&cloud, files::Files(files.map(Arc::new))))
            .layer(from_fn_with_state(cloud.clone(), enter))
            .with_state(cloud)
    }
}

/// Every request's first and last step.
async fn enter(State(cloud): Shared, mut request: Request, next: Next) -> Response {
    // An empty key, as an unset variable gives, would make repeats of separate requests.
    if request.headers().get(IDEMPOTENCY_KEY).is_some_and(|key| key.is_empty()) {
        request.headers_mut().remove(IDEMPOTENCY_KEY);
    }
    let peer_key = request.headers().get(PEER_KEY).cloned();
    if let Some(key) = peer_key.as_ref().filter(|key| !cloud.cluster.is_own_key(key)) {
        cloud.cluster.hear_misdirected_ping(key, request.headers());
        let error = ApiError::new(StatusCode::MISDIRECTED_REQUEST, "misdirected", "wrong node");
        return refuse(request, error).await;
    }
    let _in_hand = cloud.cluster.take_in_hand(request.headers());
    if let Some(exchange) = peer_key.as_ref().and(request.extensions().get::<Exchange>()) {
        exchange.connection().note_peer();
    }
    let route = request.extensions().get().map_or("other", MatchedPath::as_str).to_owned();
    let started = Instant::now();
    let answer = async {
        let is_sync = request.uri().path().starts_with("/sync/");
        if is_sync && let Err(error) = check_restored(&cloud).await {
            return refuse(request, error).await;
        }
        let is_read = request.method().is_safe() || is_query(&route);
        let response = next.run(request).await;
        let has_failed = response.status() == StatusCode::INTERNAL_SERVER_ERROR;
        match has_failed && is_read && !is_sync && cloud.has_blobs_to_repair() {
            true => {
                ApiError::unavailable("the node has yet to repair a damaged object").into_response()
            }
            false => response,
        }
    };
    let Some(mut response) = cloud.context.until_killed(answer).await else {
        return ApiError::from(stopped()).into_response();
    };
    let (metrics, seconds) = (&cloud.context.metrics, started.elapsed().as_secs_f64());
    let status = response.status();
    tracing::debug!(route, status = status.as_u16(), seconds, "answered");
    metrics.request_seconds.get_or_create(&[("route", route.clone())]).observe(seconds);
    metrics.requests.get_or_create(&[("route", route), ("status", status.as_str().into())]).inc();
    // Behind a balancer, a client gets to another node only on another connection.
    // A deferred reply's own status comes too late to say so.
    let may_fail = status == StatusCode::SERVICE_UNAVAILABLE
        || response.headers().contains_key(cellsync_protocol::Deferred::HEADER);
    if may_fail && cloud.context.store.is_stalled(STORE_STALL) {
        response.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
    }
    if let Some(key) = peer_key {
        response.headers_mut().insert(PEER_KEY, key);
    }
    response
}

/// Refuses a copy's requests. For a device it comes before the check of its token, as a backup would
/// call a newer one wrong.
async fn check_restored(cloud: &Cloud) -> Answer<()> {
    if cloud.awaited_restore.is_over() {
        return Ok(());
    }
    match Box::pin(auth::promptly(cloud, cloud.is_unrestored())).await? {
        true => Err(Error::unrestored().into()),
        false => Ok(()),
    }
}

/// Starts `work` as a task, which ends with the future that is returned or with the node.
///
/// Work that goes on behind a reply's first bytes needs this. A reply's body is advanced only while
/// its client reads, and the work may be leading a read of the store that others wait for.
fn apart<T: Send + 'static, F: Future<Output = T> + Send + 'static>(
    cloud: &Cloud,
    work: F,
) -> impl Future<Output = Option<T>> + Unpin + use<T, F> {
    let (mut sender, outcome) = oneshot::channel();
    cloud.context.spawn(async move {
        tokio::select! {
            biased;
            () = sender.closed() => {}
            done = work => drop(sender.send(done)),
        }
    });
    futures::FutureExt::map(outcome, Result::ok)
}

/// Answers with `error` before the body has been read.
async fn refuse(request: Request, error: ApiError) -> Response {
    discard(request.into_body()).await;
    error.into_response()
}

/// Names a request and its repeats: those with the same key, `Idempotency-Key`, path and body.
fn request_id(cloud: &Cloud, headers: &HeaderMap, uri: &Uri, body: &[u8]) -> Digest {
    let (key, idempotency_key) = (bearer(headers).ok(), relay::idempotency_key(cloud, headers));
    Digest::of_value(&(key, idempotency_key.as_bytes(), uri.to_string(), Digest::of(body)))
}

/// Whether a POST to this path only reads.
fn is_query(path: &str) -> bool {
    ["/search", "/list", "/count", "/captures/lookup"].iter().any(|end| path.ends_with(end))
}

/// The checked `limit` of a request for a page.
fn page_size(limit: Option<usize>) -> Answer<usize> {
    match limit.unwrap_or(DEFAULT_PAGE) {
        limit @ 1..=MAX_RECORDS => Ok(limit),
        limit => {
            Err(ApiError::invalid(format!("limit is {limit}, but must be 1 to {MAX_RECORDS}")))
        }
    }
}

/// The checked name of the region in a request's path.
struct RegionName(String);

impl<S: Send + Sync> FromRequestParts<S> for RegionName {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> Answer<RegionName> {
        let params = RawPathParams::from_request_parts(parts, state).await;
        let params = params.map_err(|rejection| ApiError::invalid(rejection.body_text()))?;
        let (_, name) = params.iter().next().expect("the route starts with its region");
        check_name(name).map_err(ApiError::invalid)?;
        Ok(RegionName(name.into()))
    }
}
