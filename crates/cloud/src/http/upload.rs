//! A device's upload, which is logged chunk by chunk while it is still arriving.
//!
//! So a slow link holds a few seconds of its data in memory and no more, and a cut loses only the
//! frame that it falls in.

mod chunk;
mod dates;
mod envelopes;
mod overruled;
mod stream;
mod writer_call;
mod writes;

use std::sync::Arc;
use std::time::Duration;

use axum::Extension;
use axum::body::{Body, HttpBody};
use axum::extract::{Request, State};
use axum::http::HeaderValue;
use axum::http::request::Parts;
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use cellsync_protocol::v2::{self, UploadReply};
use cellsync_protocol::{WireError, routes};
use cellsync_region::caller::Caller;
use cellsync_server::ApiError;
use chunk::Chunk;
use envelopes::Envelopes;
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep};
pub(super) use writer_call::serve_writer_call;

use super::auth::{Access, Need, token_revoked};
use super::defer::BodyEnd;
use super::relay::admit;
use super::sync::reply;
use super::{Answer, RegionName, Shared, refuse, seats, too_old};
use crate::admission::{Exchange, Permit, Reservation};
use crate::node::Cloud;

/// The most uploads that one device may have open on a node. A cut one lingers for a while.
const MAX_OPEN: usize = 8;
/// An upload ends at a chunk that took this long to log. The rest has to be let in anew.
const OVERLOADED: Duration = Duration::from_secs(6);

pub(super) async fn upload(
    State(cloud): Shared,
    RegionName(region): RegionName,
    Extension(body_end): Extension<BodyEnd>,
    mut request: Request,
) -> Answer<Response> {
    let declared = request.body().size_hint().upper().map_or(usize::MAX, |bytes| bytes as usize);
    let is_stream = stream::is_stream(request.headers());
    let admitted =
        Access::likely(&cloud, Need::Token, request.headers()).await.and_then(|access| {
            let permit = Arc::new(access.permit(&cloud, &cloud.uploads, MAX_OPEN)?);
            Ok((permit, reserve(&cloud, &region, if is_stream { 0 } else { declared })?, access))
        });
    let (permit, reservation, access) = match admitted {
        Ok(admitted) => admitted,
        Err(error) => return Ok(refuse(request, error).await),
    };
    if let Some(exchange) = request.extensions_mut().remove::<Exchange>() {
        exchange.claim(permit.clone(), None);
    }
    let caller = access.caller(&cloud, request.headers()).expect("its token was checked");
    let dim = access.control().collection().map_or(0, |collection| collection.dim);
    let device = { access }.device;
    let (mut parts, body) = request.into_parts();
    if is_stream {
        copy_out_of_buffer(&mut parts);
    }
    // A node of 0.4.0 places every device by its own name, and would send it back.
    let is_spread = cloud.is_crowded(&region) || !cloud.cluster.is_of_one_build();
    let placed_by = if is_spread { device.clone() } else { region.clone() };
    let uploader =
        Uploader { cloud, region, parts, device, placed_by, caller, dim, _permit: permit };
    if is_stream {
        return Ok(stream::answer(Arc::new(uploader), body));
    }
    let (cloud, caller) = (uploader.cloud.clone(), uploader.caller.clone());
    let receive =
        async move { uploader.receive(body, reservation, body_end, Turn::default()).await };
    // The server drops a request whose connection breaks, and the frames that did arrive with it.
    cloud.context.detach(caller.asks_for(Box::pin(receive))).await?
}

/// A request's head is slices of its connection's buffer. While they live, the body needs another.
fn copy_out_of_buffer(head: &mut Parts) {
    head.uri = head.uri.to_string().parse().expect("it was a URI");
    for value in head.headers.values_mut() {
        *value = HeaderValue::from_bytes(value.as_bytes()).expect("it was a header's value");
    }
}

/// Uploads that were let in with no memory would all want theirs a few seconds later.
fn reserve(cloud: &Cloud, region: &str, declared_bytes: usize) -> Answer<Reservation> {
    admit(cloud, region, declared_bytes.min(cloud.context.tuning.upload_reserve_bytes))
}

/// An upload's turn to be logged. In a stream that comes once the upload ahead has been.
#[derive(Default)]
struct Turn {
    ahead: Option<oneshot::Receiver<()>>,
    behind: Option<oneshot::Sender<()>>,
}

impl Turn {
    /// The turn that comes after this one.
    fn next(&mut self) -> Turn {
        let (sender, receiver) = oneshot::channel();
        self.behind = Some(sender);
        Turn { ahead: Some(receiver), behind: None }
    }

    fn pass_on(self) {
        self.behind.into_iter().for_each(|behind| _ = behind.send(()));
    }

    async fn wait(&mut self) -> Answer<()> {
        let Some(ahead) = self.ahead.take() else { return Ok(()) };
        ahead.await.map_err(|_| ApiError::unavailable("the upload ahead of it has failed"))
    }
}

/// A device's request that has been let in, with one upload or a stream of them.
struct Uploader {
    cloud: Arc<Cloud>,
    region: String,
    parts: Parts,
    device: String,
    /// The name whose writer should take its uploads. That of its region spares a call between nodes
    /// for each, and its own spreads a crowded region's devices.
    placed_by: String,
    caller: Caller,
    dim: usize,
    _permit: Arc<Permit>,
}

impl Uploader {
    /// Reads, logs and answers one upload.
    async fn receive(
        &self,
        body: Body,
        reservation: Reservation,
        body_end: BodyEnd,
        mut turn: Turn,
    ) -> Answer<Response> {
        let envelopes = Envelopes::new(body, reservation, self.dim);
        let (answer, last_read) = self.log_chunks(envelopes, body_end, &mut turn).await?;
        turn.pass_on();
        let logging_ms = [(routes::LOGGING_HEADER, last_read.elapsed().as_millis().to_string())];
        Ok((logging_ms, self.upload_to(), reply(v2::seal(&answer))).into_response())
    }

    fn upload_to(&self) -> [(&'static str, String); 1] {
        [(routes::UPLOAD_TO_HEADER, self.cloud.cluster.upload_url(&self.placed_by))]
    }

    /// The reply, and when the last of the body was read.
    async fn log_chunks(
        &self,
        mut envelopes: Envelopes,
        body_end: BodyEnd,
        turn: &mut Turn,
    ) -> Answer<(UploadReply, Instant)> {
        let (mut head, mut logged) = (None, None);
        let outcome = loop {
            // A chunk that comes in time is checked as it is logged.
            let is_revoked = async {
                sleep(self.cloud.context.tuning.upload_chunk_delay).await;
                self.caller.until_revoked().await;
            };
            let (mut frames, weight) = tokio::select! {
                biased;
                frames = envelopes.next_chunk(&self.cloud) => frames,
                () = is_revoked => break logged.ok_or_else(token_revoked),
            };
            // After a fault in the body, the rest of it is yet to be discarded.
            if envelopes.end == Some(WireError::Cut) {
                body_end.reached();
            }
            if head.is_none() && !frames.is_empty() {
                head = Some(frames.remove(0));
            }
            let Some(head) = &head else {
                break Err(ApiError::invalid(envelopes.end.clone().unwrap_or(WireError::Cut)));
            };
            if !frames.is_empty() || (envelopes.end.is_some() && logged.is_none()) {
                turn.wait().await?;
                let admitted =
                    seats::admit(&self.cloud, &self.device, &self.parts.headers, &frames).await;
                let admitted = match admitted {
                    Ok(admitted) => admitted,
                    Err(refusal) => break logged.ok_or(refusal),
                };
                let began = Instant::now();
                let answer = self.log(head, frames, weight).await;
                admitted.end(answer.is_ok());
                match answer {
                    Ok(answer) if answer.refused.is_some() || began.elapsed() > OVERLOADED => {
                        break Ok(answer);
                    }
                    Ok(answer) => logged = Some(answer),
                    // A 4xx would say that nothing has changed.
                    Err(error) if error.status.is_client_error() => break logged.ok_or(error),
                    Err(error) => break Err(error),
                }
            }
            if envelopes.end.is_some() {
                break Ok(logged.expect("the last chunk is always logged"));
            }
        };
        let last_read = envelopes.last_read;
        envelopes.discard_rest().await;
        Ok((outcome?, last_read))
    }

    async fn log(&self, head: &Bytes, frames: Vec<Bytes>, weight: usize) -> Answer<UploadReply> {
        let Uploader { cloud, region, parts: request, .. } = self;
        let chunk = Chunk { cloud, region, request, head, frames, weight };
        if too_old::is_old_head(head) {
            Box::pin(chunk.authorize()).await?;
            return Err(too_old::refusal());
        }
        Box::pin(writes::log(&chunk)).await
    }
}
