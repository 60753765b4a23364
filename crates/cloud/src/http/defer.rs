//! Showing a device that its upload is still being worked on.
//!
//! A device that hears nothing must suppose that its node is lost, and send the upload elsewhere.
//! Doing so whenever the store is slow would load the cloud most when it can least bear it.

use std::convert::Infallible;
use std::sync::Arc;

use axum::body::{Body, to_bytes};
use axum::extract::{Request, State};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use cellsync_protocol::{Deferred, seal};
use futures::{Stream, StreamExt, stream};
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};

use super::relay::MAX_SYNC_BYTES;
use super::sync::reply;
use super::{Shared, apart};
use crate::cluster::PEER_KEY;
use crate::node::Cloud;

/// Without this header, nginx would keep the zeros to itself.
pub(super) const UNBUFFERED: (&str, &str) = ("x-accel-buffering", "no");

/// An extension by which a handler says that it has its request's last byte. No reply may begin
/// sooner, as a proxy would then stop sending the request.
#[derive(Clone, Default)]
pub(super) struct BodyEnd(Arc<Notify>);

impl BodyEnd {
    pub fn reached(&self) {
        self.0.notify_one();
    }
}

/// Turns an answer that is slow to come into a [`Deferred`] one.
pub(super) async fn defer(State(cloud): Shared, mut request: Request, next: Next) -> Response {
    // A node that relays it must see its true status, and defers the answer itself.
    let is_from_device = !request.headers().contains_key(PEER_KEY);
    let body_end = BodyEnd::default();
    request.extensions_mut().insert(body_end.clone());
    let mut answering = Box::pin(next.run(request));
    let is_slow = async {
        body_end.0.notified().await;
        sleep(Deferred::INTERVAL).await;
    };
    tokio::select! {
        biased;
        response = &mut answering => return response,
        () = is_slow, if is_from_device => {}
    }
    let answering = apart(&cloud, answering);
    let message = async { seal_response(answering.await?).await };
    let body = zeros_until(cloud, message).map(Ok::<_, Infallible>);
    ([UNBUFFERED, (Deferred::HEADER, "1")], reply(Body::from_stream(body))).into_response()
}

/// A node that is cut off from the store falls silent, so that its devices leave it.
fn zeros_until(
    cloud: Arc<Cloud>,
    message: impl Future<Output = Option<Bytes>>,
) -> impl Stream<Item = Bytes> {
    let zero = || Bytes::from_static(&[0]);
    let rest = stream::unfold(Some((cloud, Box::pin(message))), move |state| async move {
        let (cloud, mut message) = state?;
        loop {
            match timeout(Deferred::INTERVAL, &mut message).await {
                Ok(message) => return Some((message?, None)),
                Err(_) if cloud.context.store.is_stalled(super::STORE_STALL) => {}
                Err(_) => return Some((zero(), Some((cloud, message)))),
            }
        }
    });
    stream::iter([zero()]).chain(rest)
}

pub(super) async fn seal_response(response: Response) -> Option<Bytes> {
    let (head, body) = response.into_parts();
    let headers =
        head.headers.iter().map(|(name, value)| (name.to_string(), value.as_ref().into()));
    let (status, headers) = (head.status.as_u16(), headers.collect());
    let body = to_bytes(body, MAX_SYNC_BYTES).await.ok()?.into();
    Some(seal(&Deferred { status, headers, body }).into())
}
