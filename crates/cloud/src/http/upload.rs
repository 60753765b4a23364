//! A device's upload, which is logged chunk by chunk while it is still arriving.
//!
//! So a slow link holds a few seconds of its data in memory and no more, and a cut loses only the
//! frame that it falls in.

use std::sync::Arc;
use std::time::Duration;

use axum::body::{Body, BodyDataStream, HttpBody};
use axum::extract::{Request, State};
use axum::http::request::Parts;
use axum::response::Response;
use bytes::{Bytes, BytesMut};
use cellsync_protocol::{
    MAX_UPLOAD_BYTES, MAX_UPLOAD_STREAMS, UploadHead, UploadReply, WireError, open, seal,
    sealed_len, unseal,
};
use cellsync_server::{ApiError, discard};
use futures::StreamExt;
use tokio::time::{Instant, timeout_at};

use super::auth::{Access, Need};
use super::relay::{admit, forward, relayed, unknown_outcome};
use super::sync::reply;
use super::{Answer, RegionName, Shared, refuse};
use crate::admission::{Pass, Share};
use crate::cluster::Forwarded;
use crate::node::Cloud;
use crate::region::Upload;

/// The most uploads that one device may have open on a node. A cut one lingers for a while.
const MAX_OPEN: usize = 8;
/// Checking a chunk of this size takes less than handing it to another thread.
const SHORT_CHUNK_BYTES: usize = 128 << 10;
/// A body that sends nothing for this long counts as cut.
const STALL: Duration = Duration::from_secs(30);
/// So does one that takes this long, however it trickles.
const MAX_DURATION: Duration = Duration::from_secs(600);
/// An upload ends at a chunk that took this long to log. The rest has to be let in anew.
const OVERLOADED: Duration = Duration::from_secs(6);

pub(super) async fn upload(
    State(cloud): Shared,
    RegionName(region): RegionName,
    request: Request,
) -> Answer<Response> {
    // Uploads that were let in with nothing would all want their memory a few seconds later.
    let declared = request.body().size_hint().upper().map_or(usize::MAX, |bytes| bytes as usize);
    let reserve = declared.min(cloud.context.tuning.upload_reserve_bytes);
    let admitted =
        Access::likely(&cloud, Need::Token, request.headers()).await.and_then(|access| {
            Ok((access.pass(&cloud, &cloud.uploads, MAX_OPEN)?, admit(&cloud, &region, reserve)?))
        });
    let (pass, share) = match admitted {
        Ok(admitted) => admitted,
        Err(error) => return Ok(refuse(request, error).await),
    };
    let (parts, body) = request.into_parts();
    let receiver = Receiver { cloud: cloud.clone(), region, parts, _pass: pass };
    // The server drops a request whose connection breaks, and the frames that did arrive with it.
    cloud.context.detach(Box::pin(receiver.receive(Envelopes::new(body, share)))).await?
}

struct Receiver {
    cloud: Arc<Cloud>,
    region: String,
    parts: Parts,
    _pass: Pass,
}

impl Receiver {
    async fn receive(self, mut envelopes: Envelopes) -> Answer<Response> {
        let (mut head, mut logged) = (None, None);
        let outcome = loop {
            let mut frames = envelopes.next_chunk(&self.cloud).await;
            if head.is_none() && !frames.is_empty() {
                head = Some(frames.remove(0));
            }
            let Some(head) = &head else {
                break Err(ApiError::invalid(envelopes.end.clone().unwrap_or(WireError::Cut)));
            };
            if !frames.is_empty() || (envelopes.end.is_some() && logged.is_none()) {
                let (began, has_frames) = (Instant::now(), !frames.is_empty());
                let answer = self.log(head, frames).await;
                // A query or a refusal is quick however slow the store is.
                if has_frames && (answer.is_ok() || began.elapsed() > OVERLOADED) {
                    self.cloud.budget.confirmed_after(began.elapsed());
                }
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
        envelopes.discard_rest().await;
        Ok(reply(seal(&outcome?)))
    }

    /// Has the region's writer log a chunk, as an upload of its own.
    async fn log(&self, head: &Bytes, frames: Vec<Bytes>) -> Answer<UploadReply> {
        let whole = || [std::slice::from_ref(head), &frames].concat().concat().into();
        let Forwarded { answer, in_doubt } =
            forward(&self.cloud, &self.region, &self.parts, whole).await;
        let outcome = match answer {
            None => self.log_here(head, frames).await,
            Some(answer) => {
                relayed(answer).and_then(|body| open(&body).map_err(ApiError::internal))
            }
        };
        outcome.map_err(|error| {
            if in_doubt && error.status.is_client_error() { unknown_outcome() } else { error }
        })
    }

    async fn log_here(&self, head: &[u8], frames: Vec<Bytes>) -> Answer<UploadReply> {
        let (cloud, region) = (&self.cloud, &self.region);
        let UploadHead { nonce, streams } = open(head).map_err(ApiError::invalid)?;
        if streams.len() > MAX_UPLOAD_STREAMS {
            return Err(ApiError::invalid(format!(
                "it may name {MAX_UPLOAD_STREAMS} streams at most"
            )));
        }
        let access = Access::fresh(cloud, Need::Token, &self.parts.headers).await?;
        if !access.enrolment().writes(region) {
            return Err(ApiError::forbidden("that region has never been this device's first"));
        }
        let (vectors, device) = (cloud.vectors(access.control())?, access.device.clone());
        let has_frames = !frames.is_empty();
        let is_short = frames.iter().map(Bytes::len).sum::<usize>() <= SHORT_CHUNK_BYTES;
        let check = move || Upload::check(&device, frames, &vectors.collection, &vectors.space);
        let (upload, refused) = if is_short { check() } else { cloud.compute(check).await }?;
        if has_frames {
            cloud.prepare(access.control(), region, None).await?;
        }
        let log = cloud.region(region);
        let marks = log.marks(log.upload(upload).await?, &access.device, &streams).await?;
        Ok(UploadReply { nonce, marks, refused })
    }
}

/// Cuts a body into whole envelopes.
struct Envelopes {
    body: BodyDataStream,
    share: Share,
    unsplit: BytesMut,
    received: usize,
    started: Instant,
    /// Why no more will come. A body that ends properly is [`WireError::Cut`] too.
    end: Option<WireError>,
}

impl Envelopes {
    fn new(body: Body, share: Share) -> Envelopes {
        let (body, started) = (body.into_data_stream(), Instant::now());
        Envelopes { body, share, unsplit: BytesMut::new(), received: 0, started, end: None }
    }

    /// The envelopes that arrive until they are due to be logged. There are none only at the end.
    async fn next_chunk(&mut self, cloud: &Cloud) -> Vec<Bytes> {
        let tuning = &cloud.context.tuning;
        let (mut chunk, mut bytes) = (Vec::new(), 0);
        let due = Instant::now() + tuning.upload_chunk_delay;
        while self.end.is_none() {
            let has_room = self.share.hold(bytes + self.unsplit.len());
            if !chunk.is_empty() && (bytes >= tuning.upload_chunk_bytes || !has_room) {
                break;
            }
            let stalled = (Instant::now() + STALL).min(self.started + MAX_DURATION);
            match timeout_at(if chunk.is_empty() { stalled } else { due }, self.body.next()).await {
                Ok(Some(Ok(data))) => self.unsplit.extend_from_slice(&data),
                Err(_) if !chunk.is_empty() => break,
                _ => self.end = Some(WireError::Cut),
            }
            while let Some(envelope) = self.split() {
                bytes += envelope.len();
                chunk.push(envelope);
            }
        }
        self.share.hold(bytes + self.unsplit.len());
        chunk
    }

    fn split(&mut self) -> Option<Bytes> {
        let checked = sealed_len(&self.unsplit).and_then(|len| {
            if self.received + len > MAX_UPLOAD_BYTES {
                return Err(WireError::Malformed("it is longer than an upload may be"));
            }
            unseal(self.unsplit.get(..len).ok_or(WireError::Cut)?).map(|_| len)
        });
        match checked {
            Ok(len) => {
                self.received += len;
                return Some(self.unsplit.split_to(len).freeze());
            }
            Err(WireError::Cut) => {}
            Err(error) => self.end = Some(error),
        }
        None
    }

    async fn discard_rest(self) {
        let Envelopes { body, share, end, .. } = self;
        drop(share);
        if end != Some(WireError::Cut) {
            discard(Body::from_stream(body)).await;
        }
    }
}
