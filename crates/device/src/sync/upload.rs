//! Sending a region's writes.

use std::collections::BTreeSet;
use std::fmt;
use std::sync::Arc;

use cellsync_protocol::{
    Action, Frame, MAX_FRAME_WRITES, PackedVectors, Position, Refusal, StreamId, UploadHead,
    UploadReply, WireError, Write, capture_id, routes, seal,
};
use futures::FutureExt;
use futures::future::{BoxFuture, MaybeDone, maybe_done};
use tokio::time::{Instant, sleep_until};

use super::Cloud;
use super::failure::{Attempt, Failure};
use super::link::Request;
use super::pace::Pace;
use crate::context::Context;
use crate::engine::Activity;
use crate::region::Region;
use crate::table::Skip;
use crate::{Engine, Error, Result};

/// No more pending writes than this are just the latest captures, and no backlog.
const BACKLOG_WRITES: u64 = 64;

/// What uploads remember between requests.
#[derive(Debug, Default)]
pub struct Uploads {
    pace: Pace,
    /// The regions whose marks are known, because their last request was answered.
    known: BTreeSet<Arc<str>>,
    /// The region of a request that was cut, and its last confirmed write before that.
    cut: Option<(Arc<str>, u64)>,
    /// The end of the backlog that is being drained. No request runs past it, or the backlog would
    /// be confirmed only with the captures that have been made meanwhile.
    backlog: Option<(Arc<str>, u64)>,
    /// A request that set off before the last one was answered.
    follower: Option<Flight>,
}

impl Uploads {
    /// The last write to send for now. A new backlog begins once the cloud can be reached.
    fn backlog_end(&mut self, region: &Region, is_reached: bool) -> u64 {
        let table = &region.state().table;
        self.backlog
            .take_if(|(name, end)| *name != region.name || *end <= table.ledger().confirmed);
        if is_reached && table.pending() > BACKLOG_WRITES {
            self.backlog.get_or_insert((region.name.clone(), table.last()));
        }
        self.backlog.as_ref().map_or(u64::MAX, |(_, end)| *end)
    }
}

/// What a request carries.
#[derive(Debug)]
struct Cargo {
    region: Arc<Region>,
    head: UploadHead,
    bytes: usize,
    /// The number and name of its last write, if it has any.
    end: Option<(u64, Position)>,
    /// The last confirmed write when it was made.
    confirmed: u64,
}

/// A request that is under way.
struct Flight {
    cargo: Cargo,
    reply: MaybeDone<BoxFuture<'static, Attempt<UploadReply>>>,
}

impl fmt::Debug for Flight {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.cargo.fmt(f)
    }
}

impl Flight {
    fn new(cloud: &Cloud, pace: &Pace, cargo: Cargo, body: Vec<u8>) -> Flight {
        let request = Request {
            sending_time: pace.expected(cargo.bytes),
            seeks_writer: true,
            ..Request::post(routes::upload(&cargo.region.name), body)
        };
        let (link, nonce, streams) =
            (cloud.link.clone(), cargo.head.nonce, cargo.head.streams.len());
        let is_fresh =
            move |reply: &UploadReply| reply.nonce == nonce && reply.marks.len() == streams;
        Flight {
            cargo,
            reply: maybe_done(async move { link.ask(request, is_fresh).await }.boxed()),
        }
    }
}

impl Engine {
    /// Whether a region has writes up to `last` to send, or a reason to check the cloud's marks.
    pub(super) fn has_uploads(&self, cloud: &Cloud, region: &Region, last: u64) -> bool {
        cloud.doubted.lock().contains(&region.name)
            || region.state().table.unsent().next().is_some_and(|slot| slot.number <= last)
    }

    /// Sees one request through: for the marks if they aren't known, or else with the next writes.
    /// It sends about `max_bytes` at most.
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
        let outcome = self.upload_in(cloud, &mut lane.work, region, last, max_bytes).await;
        self.conclude(&mut lane, Activity::Upload, region, &outcome);
        outcome
    }

    async fn upload_in(
        &self,
        cloud: &Cloud,
        uploads: &mut Uploads,
        region: &Arc<Region>,
        last: u64,
        max_bytes: u64,
    ) -> Attempt<()> {
        // Unknown until the reply, also if this future is dropped.
        let was_known = uploads.known.remove(&region.name);
        let is_doubted = cloud.doubted.lock().contains(&region.name);
        let (knows_marks, full) = (was_known && !is_doubted, uploads.pace.request_bytes());
        let last = last.min(uploads.backlog_end(region, knows_marks));
        let is_usable = |flight: &Flight| Arc::ptr_eq(&flight.cargo.region, region) && !is_doubted;
        let follower = uploads.follower.take().filter(is_usable);
        let followed = follower.is_some();
        let Flight { cargo, mut reply } = match follower {
            Some(follower) => follower,
            None => {
                let bytes = knows_marks.then_some((full as u64).min(max_bytes) as usize);
                let (cargo, body) = self.prepare(region, None, last, bytes).await?;
                Flight::new(cloud, &uploads.pace, cargo, body)
            }
        };

        let started = Instant::now();
        // Other regions take turns with this one, and their requests would get in between.
        let is_rival = |other: &Arc<Region>| {
            !Arc::ptr_eq(other, region) && self.has_uploads(cloud, other, u64::MAX)
        };
        let wants_follower = knows_marks
            && cargo.end.is_some_and(|(end, _)| end < last)
            && max_bytes >= 2 * full as u64
            && !self.0.regions.load().all.iter().any(is_rival);
        let follow = async {
            if let Some(delay) =
                uploads.pace.follow_after(cargo.bytes, followed).filter(|_| wants_follower)
            {
                sleep_until(started + delay).await;
                // A short one might reach the log first. An error will come again in its turn.
                let next = self.prepare(region, cargo.end, last, Some(full)).await.ok();
                if let Some((cargo, body)) = next.filter(|(cargo, _)| cargo.bytes >= full / 4) {
                    let follower = Flight::new(cloud, &uploads.pace, cargo, body);
                    (&mut uploads.follower.insert(follower).reply).await;
                }
            }
            std::future::pending().await
        };
        tokio::select! { biased; () = &mut reply => {} () = follow => {} }

        match std::pin::Pin::new(&mut reply).take_output().expect("it has been awaited") {
            Ok(reply) => {
                if let Some((_, position)) = cargo.end {
                    let mut marks = cargo.head.streams.iter().zip(&reply.marks);
                    let is_whole =
                        marks.any(|(id, &mark)| *id == position.stream && mark >= position.seq);
                    uploads.pace.answered(cargo.bytes, started.elapsed(), followed, is_whole);
                } else {
                    uploads.pace.asked(started.elapsed());
                }
                self.take_reply(cloud, uploads, cargo, reply).await
            }
            // A cloud that has gone back to before the device had this region can't be asked.
            Err(Failure::Lasting(Error::Unauthorized(_)))
                if is_doubted && region.state().table.unsent().next().is_none() =>
            {
                cloud.doubted.lock().remove(&region.name);
                Ok(())
            }
            Err(failure) => {
                match failure {
                    _ if cargo.end.is_none() => {}
                    Failure::Stalled => {
                        uploads.follower = None;
                        uploads.pace.stalled();
                    }
                    // If only the reply was lost, the follower's will say so.
                    _ => uploads.cut = Some((region.name.clone(), cargo.confirmed)),
                }
                Err(failure)
            }
        }
    }

    async fn take_reply(
        &self,
        cloud: &Cloud,
        uploads: &mut Uploads,
        Cargo { region, head, end, confirmed, .. }: Cargo,
        UploadReply { marks, refused, .. }: UploadReply,
    ) -> Attempt<()> {
        let (is_known, now_confirmed) = {
            let table = &mut region.state().table;
            (table.take_marks(&head.streams, &marks, confirmed), table.ledger().confirmed)
        };
        if uploads.cut.take().is_some_and(|cut| cut == (region.name.clone(), now_confirmed)) {
            // Nothing of it arrived: perhaps a proxy passes on only whole bodies.
            uploads.pace.shorten();
        }
        let is_stuck = end.is_some() && now_confirmed == confirmed && refused.is_none();
        if let Some(refusal) = refused {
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

    async fn prepare(
        &self,
        region: &Arc<Region>,
        behind: Option<(u64, Position)>,
        last: u64,
        bytes: Option<usize>,
    ) -> Result<(Cargo, Vec<u8>)> {
        let region = region.clone();
        self.offload(move |engine| prepare(&engine.0.context, region, behind, last, bytes)).await
    }
}

/// Makes a request with at least one frame and about `bytes` in all, or with no frames. It starts
/// after the write `behind`, or else after the last confirmed one, and ends with the frame of `last`.
fn prepare(
    context: &Context,
    region: Arc<Region>,
    behind: Option<(u64, Position)>,
    last: u64,
    bytes: Option<usize>,
) -> Result<(Cargo, Vec<u8>)> {
    let offers = bytes.is_some() && !region.state().table.ledger().offered;
    if offers {
        region.state().table.edit_ledger().offered = true;
        // It matters only to seeding, and a disk that stays full or broken must not stop uploads.
        _ = region.save_ledger().or_else(|_| region.save_ledger());
    }
    let state = region.state();
    let (streams, confirmed) = (state.table.streams_to_ask(), state.table.ledger().confirmed);
    let last_confirmed = state.table.last_confirmed().and_then(|slot| state.table.name(slot));
    let (mut sent, mut after) =
        behind.map_or((confirmed, last_confirmed), |(n, name)| (n, Some(name)));
    drop(state);

    let head = UploadHead { nonce: context.host.random(), streams };
    let mut body = seal(&head);
    let mut end = None;
    while bytes.is_some_and(|bytes| end.is_none() || (body.len() < bytes && sent < last)) {
        let numbers = next_frame(context, &region, sent, &head.streams);
        let originals: Vec<_> = region.read(&numbers)?.into_iter().map_while(|read| read).collect();
        let first = numbers.first().and_then(|&number| {
            let table = &region.state().table;
            table.name(table.slot(number)?)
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
        after = Some(Position { seq: first.seq + count - 1, ..first });
        sent = numbers[0] + count - 1;
        end = after.map(|name| (sent, name));
    }
    // Once a later write is logged, only the ledger tells that a damaged one wasn't.
    let steps_over = region.state().table.ledger().skipped.range(confirmed + 1..).next().is_some();
    if steps_over {
        region.save_ledger_if_room()?;
    }
    Ok((Cargo { region, head, bytes: body.len(), end, confirmed }, body))
}

/// The numbers of the next consecutive writes after `sent`, if they are of one of `streams`.
fn next_frame(context: &Context, region: &Region, sent: u64, streams: &[StreamId]) -> Vec<u64> {
    let table = &region.state().table;
    let mut slots = table.sendable_after(sent).peekable();
    let Some(&first) = slots.peek() else { return Vec::new() };
    let stream = table.stream_of(first).filter(|stream| streams.contains(&stream.id));
    let run = slots.zip(first.number..).take_while(|(slot, number)| {
        slot.number == *number && stream.is_some() && table.stream_of(slot) == stream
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
    let Some(number) = region.state().table.named(position).map(|slot| slot.number) else {
        return Ok(());
    };
    let Some(write) = region.read_one(number)? else { return Ok(()) };
    let id = capture_id(&context.device, &write.key);
    region.state().table.edit_ledger().skipped.insert(number, Skip::Refused { id, reason });
    region
        .save_ledger()
        .inspect_err(|_| _ = region.state().table.edit_ledger().skipped.remove(&number))
}
