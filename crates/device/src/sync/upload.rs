//! Sending a region's writes, one request at a time.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use cellsync_protocol::{
    Action, Frame, MAX_FRAME_WRITES, MAX_UPLOAD_BYTES, PackedVectors, Refusal, StreamId,
    UploadHead, UploadReply, WireError, Write, capture_id, routes, seal,
};
use tokio::time::Instant;

use super::failure::{Attempt, Failure};
use super::link::Request;
use super::{Cloud, Lane};
use crate::book::Skip;
use crate::context::Context;
use crate::engine::Activity;
use crate::region::Region;
use crate::{Engine, Result};

/// How long a request should take. The link idles for one round trip after each, which at 200 ms
/// is 2.5% of it. A cut wastes no more of a long request than of a short one.
const REQUEST_TIME: Duration = Duration::from_secs(8);
/// A request has stalled once it has taken this many times as long as expected.
const STALL_FACTOR: f64 = 2.0;
/// The first guess of a link's speed, in bytes a second.
const FIRST_SPEED: f64 = 8_000.0;
const LEAST_SPEED: f64 = 250.0;
/// How much one request may raise the guess.
const MAX_SPEEDUP: f64 = 8.0;
/// Leaves room under [`MAX_UPLOAD_BYTES`] for the last frame, which may run over.
const MAX_REQUEST_BYTES: usize = MAX_UPLOAD_BYTES / 2;

/// What uploads remember between requests.
#[derive(Debug)]
pub struct Uploads {
    /// In bytes a second.
    speed: f64,
    /// The regions whose marks are known, because their last request was answered.
    known: BTreeSet<Arc<str>>,
    /// The region of a request that was cut, and its last confirmed write before that.
    cut: Option<(Arc<str>, u64)>,
}

impl Default for Uploads {
    fn default() -> Uploads {
        Uploads { speed: FIRST_SPEED, known: BTreeSet::new(), cut: None }
    }
}

impl Uploads {
    fn slow_down(&mut self, ceiling: f64) {
        self.speed = (self.speed / 2.0).clamp(LEAST_SPEED, ceiling);
    }
}

/// A request that is ready to go.
struct Upload {
    head: UploadHead,
    body: Vec<u8>,
    has_frames: bool,
    /// The last confirmed write when it was made.
    confirmed: u64,
}

impl Engine {
    /// Whether a region has writes up to `last` to send, or a reason to check the cloud's marks.
    pub(super) fn has_uploads(&self, cloud: &Cloud, region: &Region, last: u64) -> bool {
        cloud.doubted.lock().contains(&region.name)
            || region.state().book.unsent().next().is_some_and(|slot| slot.number <= last)
    }

    /// Makes one request of about `max_bytes` at most: for the marks if they aren't known, or else
    /// with the next writes.
    pub(super) async fn upload(
        &self,
        cloud: &Cloud,
        region: &Arc<Region>,
        last: u64,
        max_bytes: u64,
    ) -> Attempt<()> {
        let mut lane = cloud.uploads.lock().await;
        if !self.has_uploads(cloud, region, last) {
            return Ok(());
        }
        lane.wait().await;
        let outcome = self.upload_in(cloud, &mut lane, region, max_bytes).await;
        self.conclude(&mut lane, Activity::Upload, region, &outcome);
        outcome
    }

    async fn upload_in(
        &self,
        cloud: &Cloud,
        lane: &mut Lane<Uploads>,
        region: &Arc<Region>,
        max_bytes: u64,
    ) -> Attempt<()> {
        let uploads = &mut lane.work;
        // Unknown until the reply, also if this future is dropped.
        let knows_marks =
            uploads.known.remove(&region.name) && !cloud.doubted.lock().contains(&region.name);
        let wanted = (uploads.speed * REQUEST_TIME.as_secs_f64()).min(max_bytes as f64) as usize;
        let (bytes, source) =
            (knows_marks.then_some(wanted.min(MAX_REQUEST_BYTES)), region.clone());
        let Upload { head, body, has_frames, confirmed } =
            self.offload(move |engine| prepare(&engine.0.context, &source, bytes)).await?;

        let (size, started) = (body.len() as f64, Instant::now());
        let sending_time = Duration::from_secs_f64(STALL_FACTOR * size / uploads.speed);
        let request = Request { sending_time, ..Request::post(routes::upload(&region.name), body) };
        let is_fresh = |reply: &UploadReply| {
            reply.nonce == head.nonce && reply.marks.len() == head.streams.len()
        };
        let reply = match cloud.link.ask(request, is_fresh).await {
            Ok(reply) => reply,
            Err(failure) => {
                match failure {
                    Failure::Stalled if has_frames => uploads.slow_down(FIRST_SPEED),
                    _ if has_frames => uploads.cut = Some((region.name.clone(), confirmed)),
                    _ => {}
                }
                return Err(failure);
            }
        };
        let speed = size / started.elapsed().as_secs_f64().max(1e-3);
        // A small request mostly measures the round trip.
        if has_frames && (speed > uploads.speed || started.elapsed() > REQUEST_TIME / 2) {
            uploads.speed = speed.clamp(LEAST_SPEED, uploads.speed * MAX_SPEEDUP);
        }

        let (is_known, now_confirmed) = {
            let book = &mut region.state().book;
            (book.take_marks(&head.streams, &reply.marks, confirmed), book.ledger().confirmed)
        };
        if uploads.cut.take().is_some_and(|cut| cut == (region.name.clone(), now_confirmed)) {
            // Nothing of it arrived: perhaps a proxy passes on only whole bodies.
            uploads.slow_down(MAX_REQUEST_BYTES as f64 / REQUEST_TIME.as_secs_f64());
        }
        let is_stuck = has_frames && now_confirmed == confirmed && reply.refused.is_none();
        if let Some(refusal) = reply.refused {
            let region = region.clone();
            self.offload(move |engine| step_over(&engine.0.context, &region, refusal)).await?;
        }
        if is_known {
            uploads.known.insert(region.name.clone());
            cloud.doubted.lock().remove(&region.name);
        }
        if is_stuck {
            Err(WireError::Malformed("it confirms none of the writes sent").into())
        } else {
            Ok(())
        }
    }
}

/// Makes a request with at least one frame and about `bytes` in all, or with no frames.
fn prepare(context: &Context, region: &Region, bytes: Option<usize>) -> Result<Upload> {
    let offers = bytes.is_some() && !region.state().book.ledger().offered;
    if offers {
        region.state().book.edit_ledger().offered = true;
        // It matters only to seeding, and a full disk must not stop uploads.
        _ = region.save_ledger();
    }
    let state = region.state();
    let (streams, confirmed) = (state.book.streams_to_ask(), state.book.ledger().confirmed);
    let mut after = state.book.last_confirmed().and_then(|slot| state.book.name(slot));
    drop(state);

    let head = UploadHead { nonce: context.host.random(), streams };
    let mut body = seal(&head);
    let (head_bytes, mut sent) = (body.len(), confirmed);
    while bytes.is_some_and(|bytes| body.len() == head_bytes || body.len() < bytes) {
        let numbers = next_frame(context, region, sent, &head.streams);
        let originals: Vec<_> = region.read(&numbers)?.into_iter().map_while(|read| read).collect();
        let first = numbers.first().and_then(|&number| {
            let book = &region.state().book;
            book.name(book.slot(number)?)
        });
        let Some(first) = first else { break };
        if originals.is_empty() {
            // Reading it has marked it as damaged, so the next frame starts after it.
            sent = numbers[0];
            continue;
        }
        let values: Vec<f32> = originals.iter().flat_map(|read| &read.vector).copied().collect();
        let count = originals.len() as u64;
        let writes = originals.into_iter().map(|read| {
            let action = if read.vector.is_empty() {
                Action::Delete
            } else {
                Action::Add { payload: read.payload }
            };
            Write { key: read.key, action }
        });
        let vectors = PackedVectors::pack(&values, context.collection.dtype);
        body.extend(seal(&Frame { first, after, writes: writes.collect(), vectors }));
        after = Some(cellsync_protocol::Position { seq: first.seq + count - 1, ..first });
        sent = numbers[0] + count - 1;
    }
    Ok(Upload { has_frames: body.len() > head_bytes, head, body, confirmed })
}

/// The numbers of the next consecutive writes after `sent`, if they are of one of `streams`.
fn next_frame(context: &Context, region: &Region, sent: u64, streams: &[StreamId]) -> Vec<u64> {
    let book = &region.state().book;
    let mut slots = book.sendable_after(sent).peekable();
    let Some(&first) = slots.peek() else { return Vec::new() };
    let stream = book.stream_of(first).filter(|stream| streams.contains(&stream.id));
    let run = slots.zip(first.number..).take_while(|(slot, number)| {
        slot.number == *number && stream.is_some() && book.stream_of(slot) == stream
    });
    run.map(|(_, number)| number)
        .take(context.tuning.frame_writes.clamp(1, MAX_FRAME_WRITES))
        .collect()
}

/// Notes a refusal durably, since the next request makes the write look logged.
fn step_over(
    context: &Context,
    region: &Region,
    Refusal { position, reason }: Refusal,
) -> Result<()> {
    let Some(number) = region.state().book.named(position).map(|slot| slot.number) else {
        return Ok(());
    };
    let Some(write) = region.read_one(number)? else { return Ok(()) };
    let id = capture_id(&context.device, &write.key);
    region.state().book.edit_ledger().skipped.insert(number, Skip::Refused { id, reason });
    region
        .save_ledger()
        .inspect_err(|_| _ = region.state().book.edit_ledger().skipped.remove(&number))
}
