//! A device's upload, which is logged chunk by chunk while it is still arriving.
//!
//! So a slow link holds a few seconds of its data in memory and no more, and a cut loses only the
//! frame that it falls in.

mod envelopes;
mod inquiry;
mod referral;

use std::sync::Arc;
use std::time::Duration;

use axum::Extension;
use axum::body::HttpBody;
use axum::extract::{Request, State};
use axum::http::request::Parts;
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use cellsync_protocol::{
    Briefing, MAX_UPLOAD_STREAMS, OvertakenHead, Refusal, UploadHead, UploadReply, WireError, open,
    routes, seal,
};
use cellsync_server::ApiError;
use futures::TryFutureExt;
use tokio::time::{Instant, sleep};

use super::auth::{Access, Need, revoked};
use super::defer::BodyEnd;
use super::relay::{admit, forward, relayed, unknown_outcome};
use super::sync::{reply, write_regions};
use super::{Answer, RegionName, Shared, refuse};
use crate::admission::{Caller, Exchange, Permit};
use crate::cluster::Forwarded;
use crate::node::Cloud;
use crate::region::{Checked, Upload};
use envelopes::{Envelopes, weight};
pub(super) use referral::log_reference;
use referral::{Referral, Standing};

/// The most uploads that one device may have open on a node. A cut one lingers for a while.
const MAX_OPEN: usize = 8;
/// Checking a chunk of this size takes less than handing it to another thread.
const SHORT_CHUNK_BYTES: usize = 128 << 10;
/// An upload ends at a chunk that took this long to log. The rest has to be let in anew.
const OVERLOADED: Duration = Duration::from_secs(6);

pub(super) async fn upload(
    State(cloud): Shared,
    RegionName(region): RegionName,
    Extension(body_end): Extension<BodyEnd>,
    mut request: Request,
) -> Answer<Response> {
    // Uploads that were let in with nothing would all want their memory a few seconds later.
    let declared = request.body().size_hint().upper().map_or(usize::MAX, |bytes| bytes as usize);
    let reserve = declared.min(cloud.context.tuning.upload_reserve_bytes);
    let admitted =
        Access::likely(&cloud, Need::Token, request.headers()).await.and_then(|access| {
            let permit = Arc::new(access.permit(&cloud, &cloud.uploads, MAX_OPEN)?);
            Ok((permit, admit(&cloud, &region, reserve)?, access))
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
    let (parts, body) = request.into_parts();
    let receiver = Receiver { cloud: cloud.clone(), region, parts, body_end, _permit: permit };
    // The server drops a request whose connection breaks, and the frames that did arrive with it.
    let receive =
        Box::pin(receiver.receive(Envelopes::new(body, reservation, dim), caller.clone()));
    let received = cloud.context.detach(caller.asks_for(receive));
    let (answer, last_read) = received.await??;

    let logging_ms = [(routes::LOGGING_HEADER, last_read.elapsed().as_millis().to_string())];
    // Ranking the nodes by the device's name spreads devices evenly, however uneven their regions are.
    let upload_to = [(routes::UPLOAD_TO_HEADER, cloud.cluster.writer_url(&device))];
    Ok((logging_ms, upload_to, reply(seal(&answer))).into_response())
}

struct Receiver {
    cloud: Arc<Cloud>,
    region: String,
    parts: Parts,
    body_end: BodyEnd,
    _permit: Arc<Permit>,
}

impl Receiver {
    /// The reply, and when the last of the body was read.
    async fn receive(
        self,
        mut envelopes: Envelopes,
        caller: Caller,
    ) -> Answer<(UploadReply, Instant)> {
        let (mut head, mut logged) = (None, None);
        let outcome = loop {
            // A chunk that comes in time is checked as it is logged.
            let is_revoked = async {
                sleep(self.cloud.context.tuning.upload_chunk_delay).await;
                caller.until_revoked().await;
            };
            let mut frames = tokio::select! {
                biased;
                frames = envelopes.next_chunk(&self.cloud) => frames,
                () = is_revoked => break logged.ok_or_else(revoked),
            };
            // After a fault in the body, the rest of it is yet to be discarded.
            if envelopes.end == Some(WireError::Cut) {
                self.body_end.reached();
            }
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
        let last_read = envelopes.last_read;
        envelopes.discard_rest().await;
        Ok((outcome?, last_read))
    }

    /// Logs a chunk, as an upload of its own, on the conditions that the device has set.
    async fn log(&self, head: &Bytes, frames: Vec<Bytes>) -> Answer<UploadReply> {
        let objection = Box::pin(self.objection(head)).await?;
        let frames = if objection.is_some() { Vec::new() } else { frames };
        let mut reply = self.log_frames(head, frames).await?;
        if let Some(objection) = objection.filter(|_| reply.generation.is_some()) {
            let gaps = reply.briefing.take().and_then(|briefing| briefing.gaps);
            reply.briefing = Some(Briefing { gaps, ..objection });
        }
        Ok(reply)
    }

    /// How the device's regions differ from what it takes them for, if it has asked and they do.
    async fn objection(&self, head: &[u8]) -> Answer<Option<Briefing>> {
        let headers = &self.parts.headers;
        let wants_first = headers.contains_key(Briefing::IF_FIRST_HEADER);
        let tag = headers.get(Briefing::IF_REGIONS_HEADER);
        if !(wants_first || tag.is_some()) || self.open_head(head)?.0.generation.is_none() {
            return Ok(None);
        }
        let access = self.authorize().await?;
        let regions = &access.enrolment().regions;
        let is_news = |names: &Vec<String>| {
            names.iter().any(|name| *name != self.region)
                && tag.is_some_and(|tag| *tag != Briefing::tag(names))
        };
        let objection = Briefing {
            moved_to: (wants_first && regions[0] != self.region).then(|| regions.clone()),
            write_regions: Some(write_regions(&access)).filter(is_news),
            gaps: None,
        };
        Ok(Some(objection).filter(|objection| *objection != Briefing::default()))
    }

    async fn log_frames(&self, head: &Bytes, frames: Vec<Bytes>) -> Answer<UploadReply> {
        if let Some(reply) = Box::pin(self.log_by_reference(head, &frames)).await? {
            return Ok(reply);
        }
        let whole = || [std::slice::from_ref(head), &frames].concat().concat().into();
        let Forwarded { answer, in_doubt } =
            forward(&self.cloud, &self.region, &self.parts, whole).await;
        let outcome = match answer {
            None => Box::pin(self.log_inline(head, frames)).await,
            Some(answer) => {
                relayed(answer).and_then(|body| open(&body).map_err(ApiError::internal))
            }
        };
        outcome.map_err(|error| {
            if in_doubt && error.status.is_client_error() { unknown_outcome() } else { error }
        })
    }

    /// Stores the frames from here, and passes the region's writer only a reference to them. There
    /// is no reply if they have to go to the writer instead.
    async fn log_by_reference(&self, head: &[u8], frames: &[Bytes]) -> Answer<Option<UploadReply>> {
        let (cloud, region, headers) = (&self.cloud, &self.region, &self.parts.headers);
        if total_bytes(frames) < cloud.context.tuning.shared_upload_bytes
            || cloud.cluster.stands_aside()
        {
            return Ok(None);
        }
        let access = Access::likely(cloud, Need::Token, headers).await?;
        // Collection fences only the regions that existed before an object did.
        if !access.enrolment().writes(region) || !access.control().regions.contains(region) {
            return Ok(None);
        }
        let (UploadHead { nonce, streams, generation }, is_overtaken) = self.open_head(head)?;
        if is_overtaken {
            return Ok(None);
        }
        let (checked, refused) = self.check(&access, frames.to_vec()).await?;
        if !checked.has_adds() {
            return Ok(None);
        }
        // Bytes that nothing refers to have no effect, so the token is checked while they travel.
        let store = checked.store(&cloud.upload_writer).map_err(ApiError::from);
        let (reference, _) = tokio::try_join!(biased; store, self.authorize())?;

        let referral = Referral { reference, streams, generation };
        let Forwarded { answer, in_doubt } = referral.forward(cloud, region, headers).await;
        let standing = match answer {
            None => referral.log(cloud, region).await,
            Some(answer) => relayed(answer)
                .and_then(|body| postcard::from_bytes(&body).map_err(ApiError::internal)),
        };
        match standing {
            Ok(Standing { marks, generation }) => {
                Ok(Some(UploadReply { nonce, marks, refused, generation, briefing: None }))
            }
            Err(error) if !error.status.is_client_error() => Err(error),
            Err(_) if in_doubt => Err(unknown_outcome()),
            // The object is fenced off, because this node was paused or its clock is far behind.
            Err(_) => Ok(None),
        }
    }

    async fn log_inline(&self, head: &[u8], frames: Vec<Bytes>) -> Answer<UploadReply> {
        let (access, has_frames) = (self.authorize().await?, !frames.is_empty());
        let (UploadHead { nonce, streams, generation }, is_overtaken) = self.open_head(head)?;
        if is_overtaken && generation.is_none() {
            return Err(ApiError::invalid("overtaken adds need a generation"));
        }
        let (mut checked, refused) = self.check(&access, frames).await?;
        (checked.generation, checked.is_overtaken) = (generation, is_overtaken);
        checked.leaves_deleted = !checked.has_adds();
        if has_frames
            && !(checked.leaves_deleted && access.control().regions.contains(&self.region))
        {
            self.cloud.prepare(access.control(), &self.region, None).await?;
        }
        let (mut marks, generation) =
            self.cloud.region(&self.region).upload(Upload::Inline(checked), &streams).await?;
        let mut gaps = None;
        if let Some(inquiry) = open(head).ok().filter(|_| !has_frames) {
            let served = self.cloud.served(access.control(), &self.region)?;
            Box::pin(inquiry::answer(&served, &access.device, inquiry, &mut marks)).await?;
        } else if !has_frames && generation > Some(0) {
            gaps = self.cloud.region(&self.region).seen().await?.state.gaps(&access.device);
        }
        let briefing = gaps.is_some().then(|| Briefing { gaps, ..Briefing::default() });
        Ok(UploadReply { nonce, marks, refused, generation, briefing })
    }

    /// It also says whether the upload is of overtaken adds.
    fn open_head(&self, sealed: &[u8]) -> Answer<(UploadHead, bool)> {
        let (head, is_overtaken): (UploadHead, _) = match open(sealed) {
            Ok(OvertakenHead(head)) => (head, true),
            Err(_) => (open(sealed).map_err(ApiError::invalid)?, false),
        };
        if head.streams.len() > MAX_UPLOAD_STREAMS {
            return Err(ApiError::invalid(format!(
                "it may name {MAX_UPLOAD_STREAMS} streams at most"
            )));
        }
        Ok((head, is_overtaken))
    }

    async fn authorize(&self) -> Answer<Access> {
        let access = Access::fresh(&self.cloud, Need::Token, &self.parts.headers).await?;
        if !access.enrolment().writes(&self.region) {
            return Err(ApiError::forbidden(routes::NEVER_FIRST));
        }
        Ok(access)
    }

    async fn check(
        &self,
        access: &Access,
        frames: Vec<Bytes>,
    ) -> Answer<(Checked, Option<Refusal>)> {
        let (vectors, device) = (self.cloud.vectors(access.control())?, access.device.clone());
        let weights = frames.iter().map(|frame| weight(frame, vectors.collection.dim));
        let is_short = total_bytes(&frames) <= SHORT_CHUNK_BYTES
            && weights.sum::<usize>() <= SHORT_CHUNK_BYTES;
        let check = move || Checked::new(&device, frames, &vectors.collection, &vectors.space);
        Ok(if is_short { check() } else { self.cloud.compute(check).await }?)
    }
}

fn total_bytes(frames: &[Bytes]) -> usize {
    frames.iter().map(Bytes::len).sum()
}
