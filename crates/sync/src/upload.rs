//! Sending a region's writes.

use std::collections::{BTreeMap, BTreeSet};
use std::pin::Pin;
use std::sync::Arc;
use std::time::Duration;

use cellsync_protocol::{Briefing, Position, UploadReply, WireError, open, routes};
use futures::FutureExt;
use futures::future::{BoxFuture, MaybeDone, maybe_done};
use tokio::time::{Instant, sleep_until};

use crate::budget::{Budget, MESSAGE_BYTES};
use crate::decide::is_assignment;
use crate::failure::{Attempt, Failure};
use crate::link::{Purpose, Request};
use crate::orders::Order;
use crate::pace::{Pace, Sample};
use crate::refusal::is_outdated;
use crate::reply::STALE;
use crate::syncer::Activity;
use crate::{Backlog, Batch, BatchPlan, Contact, LocalError, Region, Syncer, Tablet};

/// No more pending writes than this are just the latest captures, and no backlog.
const BACKLOG_WRITES: u64 = 64;

/// Enough for the marks and the writes, if those are turned away for each condition first.
const REQUESTS_FOR_DELETES: usize = 4;

/// What uploads remember between requests.
#[derive(Default)]
pub struct Uploads {
    pace: Pace,
    /// The regions whose marks are known, because their last request was answered.
    known: BTreeSet<Arc<str>>,
    /// For each region whose last writes got no reply, its last confirmed write before them.
    cut: BTreeMap<Arc<str>, u64>,
    /// Whether the link seems to last for only one exchange at a time, so that writes must go with
    /// the first request after a cut. The cloud skips those that it has.
    is_link_brief: bool,
    /// Whether the next request does so. If that is cut too, only the marks can show what arrived.
    may_skip_asking: bool,
    /// The end of the backlog that is being drained. No request runs past it, or the backlog would
    /// be confirmed only with the captures that have been made meanwhile.
    backlog: Option<(Arc<str>, u64)>,
    /// A request that set off before the last one was answered.
    follower: Option<InFlight>,
    /// Whether the last reply came from a cloud that logs the deletes of a device that it has moved.
    is_unguarded: bool,
    /// The last delete that a poll has gone before, for that reason.
    polled_for: Option<(Arc<str>, u64)>,
}

impl Uploads {
    /// The last write to send for now. A new backlog begins once the cloud can be reached.
    fn backlog_end(&mut self, region: &Arc<str>, backlog: Backlog, is_reached: bool) -> u64 {
        self.backlog.take_if(|(name, end)| name != region || *end <= backlog.confirmed);
        if is_reached && backlog.last.saturating_sub(backlog.confirmed) > BACKLOG_WRITES {
            self.backlog.get_or_insert((region.clone(), backlog.last));
        }
        self.backlog.as_ref().map_or(u64::MAX, |(_, end)| *end)
    }
}

/// A request that is under way.
struct InFlight {
    region: Arc<str>,
    batch: Batch,
    bytes: usize,
    start: Instant,
    reply: MaybeDone<BoxFuture<'static, Attempt<UploadReply>>>,
}

impl InFlight {
    /// Whether it has failed, or follows writes that the cloud doesn't have.
    fn is_futile(&mut self, confirmed: u64) -> bool {
        self.batch.follows() > confirmed || self.has_failed()
    }

    fn has_failed(&mut self) -> bool {
        Pin::new(&mut self.reply).output_mut().is_some_and(|reply| reply.is_err())
    }
}

impl<T: Tablet> Syncer<T> {
    /// Whether a region has writes up to `last` to send, or a reason to check the cloud's marks.
    pub(crate) fn has_uploads(&self, region: &T::Region, last: u64) -> bool {
        self.to_recheck.lock().contains(region.name())
            || region.backlog().first_unsent.is_some_and(|number| number <= last)
    }

    /// Sees one request through: for the marks if they aren't known, or else with the next writes.
    pub(crate) async fn upload(
        &self,
        region: &Arc<T::Region>,
        last: u64,
        budget: &Budget,
    ) -> Attempt<()> {
        Box::pin(self.upload_deletes_before(region, budget)).await;
        self.take_upload_turn(region, last, budget).await
    }

    /// Tries to send the deletes of other regions before a region's adds of their keys. Once such
    /// an add has arrived, the back office may copy it to where the delete would end it.
    async fn upload_deletes_before(&self, region: &Arc<T::Region>, budget: &Budget) {
        if region.last_delete_before(region).is_some() {
            self.offload(region, |tablet, region| tablet.repeat_deletes(region)).await;
        }
        let regions = self.tablet.regions();
        for other in regions.all.iter().filter(|other| !Arc::ptr_eq(other, region)) {
            for _ in 0..REQUESTS_FOR_DELETES {
                let Some(last) = other.last_delete_before(region) else { break };
                // Its own turn meets any failure again.
                if self.take_upload_turn(other, last, budget).await.is_err() {
                    return;
                }
            }
        }
    }

    async fn take_upload_turn(
        &self,
        region: &Arc<T::Region>,
        last: u64,
        budget: &Budget,
    ) -> Attempt<()> {
        let mut lane = self.uploads.lock().await;
        if !self.has_uploads(region, last) {
            return Ok(());
        }
        lane.wait().await;
        let outcome = self.upload_in(&mut lane.work, region, last, budget).await;
        self.conclude(&mut lane, Activity::Upload, region, &outcome);
        outcome
    }

    async fn upload_in(
        &self,
        uploads: &mut Uploads,
        region: &Arc<T::Region>,
        last: u64,
        budget: &Budget,
    ) -> Attempt<()> {
        let name = region.name();
        if uploads.is_unguarded && uploads.known.contains(name) {
            Box::pin(self.poll_before_deletes(uploads, region, budget)).await;
        }
        // Unknown until the reply, also if this future is dropped.
        let was_known = uploads.known.remove(name);
        let needs_recheck = self.to_recheck.lock().contains(name);
        let (knows_marks, full) = (was_known && !needs_recheck, uploads.pace.request_bytes());
        let last = last.min(uploads.backlog_end(name, region.backlog(), knows_marks));
        uploads.follower.take_if(|next| next.region != *name || needs_recheck);
        // If the request ahead has failed, its follower is of use only if the marks say so.
        let follower = uploads.follower.take_if(|_| knows_marks);
        let has_frames =
            knows_marks || (std::mem::take(&mut uploads.may_skip_asking) && !needs_recheck);
        let is_follower = follower.is_some();
        let InFlight { batch, bytes, start, mut reply, .. } = match follower {
            Some(follower) => follower,
            None => {
                let bytes = has_frames.then(|| uploads.pace.next_request_bytes());
                self.prepare(region, &uploads.pace, None, last, bytes, budget).await?
            }
        };
        if batch.end.is_some() {
            // Until the reply, also if this future is dropped.
            uploads.cut.insert(name.clone(), batch.confirmed());
            uploads.may_skip_asking = knows_marks && uploads.is_link_brief;
        }

        let started = Instant::now();
        // Other regions take turns with this one, and their requests would get in between.
        let is_rival =
            |other: &Arc<T::Region>| other.name() != name && self.has_uploads(other, u64::MAX);
        let wants_follower = knows_marks
            && batch.end.is_some_and(|(end, _)| end < last)
            && !self.tablet.regions().all.iter().any(is_rival);
        let follow = async {
            let at = uploads.pace.follow_at(bytes, start, is_follower);
            if let Some(at) = at.filter(|_| wants_follower) {
                sleep_until(at).await;
                // A short one might reach the log first. An error will come again in its turn.
                let bytes = Some(uploads.pace.next_request_bytes());
                let next =
                    self.prepare(region, &uploads.pace, batch.end, last, bytes, budget).await;
                let is_worth_it = |next: &InFlight| {
                    next.bytes >= full / 4 && budget.allows(next.bytes as u64 + MESSAGE_BYTES)
                };
                uploads.follower = next.ok().filter(is_worth_it);
            }
            if let Some(next) = &mut uploads.follower {
                (&mut next.reply).await;
            }
            std::future::pending().await
        };
        tokio::select! { biased; () = &mut reply => {} () = follow => {} }

        match Pin::new(&mut reply).take_output().expect("it has been awaited") {
            Ok(reply) if batch.end.is_some() => {
                uploads.cut.remove(name);
                uploads.may_skip_asking = false;
                uploads.is_link_brief &= !knows_marks;
                let connecting =
                    if knows_marks { Duration::ZERO } else { uploads.pace.connecting_time() };
                uploads.pace.answered(Sample {
                    bytes,
                    took: start.elapsed().saturating_sub(connecting),
                    is_follower,
                    logging_time: self.link.logging_time(),
                    is_all_logged: batch.is_logged(&reply),
                });
                uploads.follower.take_if(|_| !batch.is_logged(&reply));
                self.take_ack(uploads, region, batch, reply).await
            }
            Ok(reply) => {
                uploads.pace.asked(started.elapsed().saturating_sub(self.link.logging_time()));
                self.take_ack(uploads, region, batch, reply).await?;
                let confirmed = region.backlog().confirmed;
                uploads.follower.take_if(|next| next.is_futile(confirmed));
                Ok(())
            }
            // The cloud has gone back to before the device had this region, so it lacks its writes.
            Err(failure @ Failure::Forbidden(_)) => {
                // It then has none of its captures there for a former region's deletes to end.
                let is_first = Arc::ptr_eq(&self.tablet.regions().all[0], region);
                let mark = if !is_first && region.has_only_deletes() { u64::MAX } else { 0 };
                self.offload(region, move |_, region| assume_marks(region, mark)).await?;
                self.to_recheck.lock().remove(name);
                if region.backlog().first_unsent.is_some() { Err(failure) } else { Ok(()) }
            }
            Err(failure) => {
                if failure.refuses_token() {
                    self.tablet.note(Contact::Refused);
                }
                let is_cut = matches!(failure, Failure::Cut(_));
                uploads.may_skip_asking &= is_cut;
                // If only the reply was lost, the follower's will do, and the link needn't idle.
                let goes_on = uploads.follower.as_mut().is_some_and(|next| !next.has_failed());
                // Behind a balancer the two have different nodes, and the first may be gone.
                let is_same_node = self.link.url_count() > 1;
                if is_cut
                    && goes_on
                    && is_same_node
                    && knows_marks
                    && uploads.pace.has_arrived(bytes, start)
                {
                    uploads.known.insert(name.clone());
                    uploads.pace.reconnected();
                }
                if batch.end.is_some() && matches!(failure, Failure::Stalled) {
                    uploads.follower = None;
                    uploads.cut.remove(name);
                    uploads.pace.stalled();
                }
                Err(failure)
            }
        }
    }

    async fn take_ack(
        &self,
        uploads: &mut Uploads,
        region: &Arc<T::Region>,
        batch: Batch,
        reply: UploadReply,
    ) -> Attempt<()> {
        let (name, confirmed_before) = (region.name(), batch.confirmed());
        uploads.is_unguarded = reply.generation.is_none();
        let moved_to = reply.moved_to().filter(|names| is_assignment(names)).map(<[_]>::to_vec);
        let should_confirm =
            batch.has_writes() && reply.refused.is_none() && !reply.is_turned_away();
        if should_confirm && batch.has_deletes {
            *self.is_move_stuck.lock() = false;
        }
        let is_known =
            self.offload(region, move |_, region| region.apply_ack(&batch, reply)).await?;
        let confirmed = region.backlog().confirmed;
        if uploads.cut.remove(name) == Some(confirmed) {
            // Nothing of it arrived. Perhaps a proxy passes on only whole bodies, or it came too late.
            uploads.pace.shorten();
            uploads.is_link_brief = true;
        }
        if is_known {
            uploads.known.insert(name.clone());
            self.to_recheck.lock().remove(name);
        }
        if should_confirm && confirmed == confirmed_before {
            return Err(WireError::Malformed("it confirms none of the writes sent").into());
        }
        if is_known {
            self.hand_on_deletes(region, moved_to).await;
        }
        Ok(())
    }

    /// Has a region's unsent deletes follow a device that has been moved, before they are sent. Polls
    /// and upkeep report any failure.
    async fn hand_on_deletes(&self, region: &Arc<T::Region>, moved_to: Option<Vec<String>>) {
        let was_turned_away = moved_to.is_some();
        if let Some(names) = moved_to {
            _ = self.move_from(region, names).await;
        }
        let is_owed = || self.tablet.hands_on_deletes(region.name());
        if (was_turned_away || is_owed()) && !Arc::ptr_eq(&self.tablet.regions().all[0], region) {
            _ = self.offload(region, |tablet, region| tablet.hand_on_deletes(region)).await;
        }
        *self.is_move_stuck.lock() |= was_turned_away && is_owed();
    }

    /// Hears of a move before deletes are sent. It tries once, so that no failing poll holds them up.
    async fn poll_before_deletes(
        &self,
        uploads: &mut Uploads,
        region: &Arc<T::Region>,
        budget: &Budget,
    ) {
        let name = region.name();
        let last = self.tablet.hands_on_deletes(name).then(|| region.last_unsent_delete());
        let due = last.flatten().map(|number| (name.clone(), number));
        if due.is_none() || std::mem::replace(&mut uploads.polled_for, due.clone()) == due {
            return;
        }
        let moved_to = match self.ask_for_order(region, false, budget).await {
            Some(Order::Assign(names)) if names[0] != **name => Some(names),
            _ => None,
        };
        self.hand_on_deletes(region, moved_to).await;
    }

    /// What the cloud should check before it logs a batch.
    fn conditions(
        &self,
        region: &T::Region,
        batch: &Batch,
        regions_tag: Option<String>,
    ) -> Vec<(&'static str, String)> {
        let if_first = batch.has_deletes
            && self.tablet.hands_on_deletes(region.name())
            && !*self.is_move_stuck.lock();
        let if_first = if_first.then(|| (Briefing::IF_FIRST_HEADER, "1".into()));
        let if_regions = regions_tag.map(|tag| (Briefing::IF_REGIONS_HEADER, tag));
        if_first.into_iter().chain(if_regions).collect()
    }

    /// Makes a request, which sets off when its reply is first awaited.
    async fn prepare(
        &self,
        region: &Arc<T::Region>,
        pace: &Pace,
        after: Option<(u64, Position)>,
        last: u64,
        bytes: Option<usize>,
        budget: &Budget,
    ) -> Attempt<InFlight> {
        let left = budget.left().map(|left| left.saturating_sub(MESSAGE_BYTES));
        let max_bytes = left.and_then(|left| left.try_into().ok()).unwrap_or(usize::MAX);
        let frame_bytes = pace.frame_bytes().min(max_bytes / 2);
        let plan = BatchPlan {
            nonce: self.host.random(),
            after,
            last,
            bytes,
            frame_bytes,
            max_bytes,
            generation: None,
        };
        let make = move |tablet: &T, region: &T::Region| {
            let batch = region.next_batch(plan)?;
            // A request for the marks brings the write regions, so that no frames are sent in vain.
            let is_due =
                batch.has_deletes || (!plan.has_frames() && region.last_unsent_delete().is_some());
            Ok::<_, LocalError>((batch, is_due.then(|| tablet.repeat_deletes(region)).flatten()))
        };
        let (mut batch, regions_tag) = self.offload(region, make).await?;
        let body = batch.take_body();
        if body.len() > max_bytes {
            return Err(Failure::Budget);
        }
        let (bytes, streams, link) = (body.len(), batch.streams().len(), self.link.clone());
        let purpose =
            Purpose::Upload { sending_time: pace.reply_time(bytes, link.features().defer) };
        let request = Request {
            headers: self.conditions(region, &batch, regions_tag),
            ..Request::post(purpose, routes::upload(region.name()), body, budget)
        };
        let read = move |bytes: &[u8]| {
            let is_fresh =
                |reply: &UploadReply| reply.nonce == plan.nonce && reply.marks.len() == streams;
            Some(open(bytes)?).filter(is_fresh).ok_or(STALE)
        };
        let body = request.body.clone().unwrap_or_default();
        let reply = async move {
            let reply = link.ask(request, read).await?;
            // Such a write stays pending, where a refusal would give it up.
            if reply.refused.as_ref().is_some_and(|refusal| is_outdated(refusal, &body)) {
                link.rotate(purpose);
                return Err(Failure::Outdated);
            }
            Ok(reply)
        };
        let reply = maybe_done(reply.boxed());
        Ok(InFlight { region: region.name().clone(), batch, bytes, start: Instant::now(), reply })
    }
}

/// Makes all of a region's writes pending, or none, as replies would in which each stream has `mark`.
fn assume_marks(region: &impl Region, mark: u64) -> Result<(), LocalError> {
    let plan = BatchPlan {
        nonce: [0; 8],
        after: None,
        last: u64::MAX,
        bytes: None,
        frame_bytes: 0,
        max_bytes: 0,
        generation: None,
    };
    loop {
        let batch = region.next_batch(plan)?;
        let marks = vec![mark; batch.streams().len()];
        let reply = UploadReply {
            nonce: plan.nonce,
            marks,
            refused: None,
            generation: None,
            briefing: None,
        };
        let (is_known, confirmed) = (region.apply_ack(&batch, reply)?, region.backlog().confirmed);
        let is_done = match mark {
            0 => is_known || confirmed >= batch.confirmed(),
            _ => confirmed <= batch.confirmed(),
        };
        if is_done {
            return Ok(());
        }
    }
}
