//! Sending a device's writes: deletes first, and then adds.
//!
//! The cloud logs each write once, whatever came before it. So any write may be sent at any time, and
//! a request that is lost, late or repeated does no harm.

use std::collections::BTreeMap;
use std::pin::Pin;
use std::time::Duration;

use cellsync_protocol::v2::{StreamStatus, UploadHead, UploadReply, Witness, open, seal};
use cellsync_protocol::{MAX_UPLOAD_STREAMS, StreamId, WireError, routes};
use futures::FutureExt;
use futures::future::{BoxFuture, MaybeDone, maybe_done};
use tokio::time::{Instant, sleep_until};

use crate::batch::{Batch, BatchPlan, Destination, WriteSet, to_announce};
use crate::budget::{Budget, MESSAGE_BYTES};
use crate::decide::is_assignment;
use crate::failure::{Attempt, Failure};
use crate::link::{Purpose, Request};
use crate::pace::{Pace, Sample};
use crate::queue::{Goal, Queue, Setbacks};
use crate::reply::STALE;
use crate::survey::Survey;
use crate::syncer::Activity;
use crate::{Contact, Error, Region, Statuses, Stream, Syncer, Tablet};

/// A reply, and its statuses with their streams.
type Answer = (UploadReply, Vec<(StreamId, StreamStatus)>);

/// What uploads remember between requests.
#[derive(Default)]
pub struct Uploads {
    pace: Pace,
    /// The last upload, until a reply shows what has arrived of it.
    unanswered: Option<Unanswered>,
    /// The writes of uploads whose replies alone seem to be lost. A follower's reply will tell.
    in_doubt: WriteSet,
    /// Whether the link seems to last for only one exchange at a time, so that writes must go with
    /// the first request after a cut. The cloud skips those that it has.
    is_link_brief: bool,
    /// Whether the next request does so. If that is cut too, only a question can show what arrived.
    may_skip_asking: bool,
    /// A request that set off before the last one was answered.
    follower: Option<InFlight>,
    /// By stream, the last write that the cloud has heard of.
    announced: BTreeMap<StreamId, u64>,
    setbacks: Setbacks,
    /// How often a request that any region takes has been turned down. It then tries the next region.
    detours: usize,
    /// The survey that is under way.
    pub survey: Option<Survey>,
}

impl Uploads {
    pub fn drop_follower(&mut self) {
        self.follower = None;
    }

    pub fn start_from_survey(&mut self, statuses: &Statuses) {
        (self.follower, self.survey) = (None, None);
        self.announced = statuses.iter().map(|(id, status)| (*id, status.announced)).collect();
        self.note_arrivals(statuses);
    }

    /// Learns from a request with no frames what had arrived of the last upload.
    fn note_arrivals(&mut self, statuses: &Statuses) {
        self.in_doubt = WriteSet::default();
        let cut = self.unanswered.take().filter(|upload| upload.tests_link);
        if cut.is_some_and(|upload| upload.carried.logged_of_all(statuses).0 == 0) {
            // Perhaps a proxy passes on only whole bodies, or the link was cut too soon.
            self.pace.shorten();
            self.is_link_brief = true;
        }
    }
}

struct Unanswered {
    destination: Destination,
    carried: WriteSet,
    /// Whether its loss would show that requests are too long for the link. A follower comes after
    /// one that has got through, and a stall has shortened them already.
    tests_link: bool,
    /// Whether a question about it has failed too, for more than a cut.
    is_unanswerable: bool,
}

/// An upload that is under way.
struct InFlight {
    destination: Destination,
    carried: WriteSet,
    bytes: usize,
    start: Instant,
    reply: MaybeDone<BoxFuture<'static, Attempt<Answer>>>,
}

impl InFlight {
    fn has_failed(&mut self) -> bool {
        Pin::new(&mut self.reply).output_mut().is_some_and(|reply| reply.is_err())
    }
}

/// What one request has led to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Uploaded {
    /// The cloud has taken or refused writes.
    Writes,
    /// It has only answered questions, or there was nothing to do.
    Nothing,
}

impl<T: Tablet> Syncer<T> {
    /// Whether there are writes of `goal` to send, or a survey to make.
    pub(crate) fn has_uploads(&self, goal: &Goal) -> bool {
        let streams = self.tablet.streams();
        let is_survey_due = !streams.is_empty() && self.surveyed.lock().is_due();
        is_survey_due || !self.sendable(streams, goal).is_empty()
    }

    /// The streams that have unsent writes of `goal` which the cloud can take, with only those.
    pub(crate) fn sendable(&self, mut streams: Vec<Stream>, goal: &Goal) -> Vec<Stream> {
        let (surveyed, set_aside) = (self.surveyed.lock(), self.set_aside.lock());
        streams.retain_mut(|stream| {
            goal.trim(stream);
            set_aside.remove_from(stream);
            stream.unsent.last().is_some()
                && stream.home.as_ref().is_none_or(|home| surveyed.is_writable(home))
        });
        streams
    }

    /// Why some writes of `goal` stay pending though all that can be sent has been.
    pub(crate) fn why_stranded(&self, goal: &Goal) -> Option<Error> {
        let mut streams = self.tablet.streams();
        streams.iter_mut().for_each(|stream| goal.trim(stream));
        let surveyed = self.surveyed.lock();
        streams.iter().filter(|stream| stream.unsent.last().is_some()).find_map(|stream| {
            let is_needed =
                |region: &&String| stream.home.as_deref().is_none_or(|it| it == *region);
            match &stream.home {
                Some(home) if !surveyed.is_writable(home) => Some(Error::Unauthorized(format!(
                    "{home} has never been this device's first region, so its captures stay pending"
                ))),
                _ => surveyed.damaged_regions.iter().find(is_needed).cloned().map(Error::Forked),
            }
        })
    }

    pub(crate) fn witnesses(&self) -> Vec<Witness> {
        self.tablet.witnesses().into_iter().take(MAX_UPLOAD_STREAMS).collect()
    }

    /// Sees one request through: a survey, a question about the last upload, or the next writes.
    pub(crate) async fn upload(&self, goal: &Goal, budget: &Budget) -> Attempt<Uploaded> {
        let mut lane = self.uploads.lock().await;
        if !self.has_uploads(goal) {
            return Ok(Uploaded::Nothing);
        }
        lane.wait(self.link.ready_for_uploads()).await;
        let (activity, outcome) = self.upload_in(&mut lane.work, goal, budget).await;
        self.conclude(&mut lane, activity, &outcome);
        self.review_upload_errors();
        outcome
    }

    async fn upload_in(
        &self,
        uploads: &mut Uploads,
        goal: &Goal,
        budget: &Budget,
    ) -> (Activity, Attempt<Uploaded>) {
        let asked =
            |outcome: Attempt<()>| (Activity::Question, outcome.map(|()| Uploaded::Nothing));
        if uploads.survey.is_some() || self.surveyed.lock().is_due() {
            return asked(self.survey(uploads, budget).await);
        }
        let is_known = uploads.unanswered.is_none();
        if let Some(follower) = uploads.follower.take_if(|_| is_known) {
            let activity = Activity::Upload(follower.destination.clone());
            return (activity, self.await_reply(uploads, follower, true, goal, budget).await);
        }
        let Some(queue) = self.next_queue(uploads, goal, &WriteSet::default()) else {
            return asked(Ok(()));
        };
        uploads
            .unanswered
            .take_if(|it| it.is_unanswerable && it.destination != *queue.destination());
        let skips_asking = std::mem::take(&mut uploads.may_skip_asking) && queue.has_final_writes();
        if !skips_asking {
            if queue.needs_finalizing() && !self.surveyed.lock().may_finalize {
                return asked(self.survey(uploads, budget).await);
            }
            if uploads.unanswered.is_some() {
                return asked(self.ask_what_arrived(uploads, budget).await);
            }
        }
        uploads.follower = None;
        let activity = Activity::Upload(queue.destination().clone());
        let outcome = match self.prepare(uploads, queue, goal, &WriteSet::default(), budget).await {
            Ok(Some(upload)) => self.await_reply(uploads, upload, false, goal, budget).await,
            Ok(None) => Ok(Uploaded::Nothing),
            Err(failure) => Err(failure),
        };
        (activity, outcome)
    }

    /// The writes whose turn it is, less those that are `in_flight`.
    fn next_queue(&self, uploads: &Uploads, goal: &Goal, in_flight: &WriteSet) -> Option<Queue> {
        let mut streams = self.tablet.streams();
        let (_, all) = to_announce(&streams, &uploads.announced, uploads.pace.request_bytes());
        streams.iter_mut().for_each(|stream| in_flight.remove_from(stream));
        Queue::next(self.sendable(streams, goal), &uploads.setbacks, all)
    }

    async fn ask_what_arrived(&self, uploads: &mut Uploads, budget: &Budget) -> Attempt<()> {
        let Some(Unanswered { destination, carried, .. }) = &uploads.unanswered else {
            return Ok(());
        };
        let head = UploadHead { questions: carried.questions().collect(), ..Default::default() };
        let destination = destination.clone();
        let answer = self.ask(uploads, &destination, head, budget).await;
        if answer.as_ref().is_err_and(|it| !matches!(it, Failure::Cut(_) | Failure::Budget)) {
            uploads.setbacks.note_failure(&destination);
            uploads.unanswered.iter_mut().for_each(|upload| upload.is_unanswerable = true);
        }
        let (reply, statuses) = answer?;
        uploads.note_arrivals(&statuses);
        uploads.follower.take_if(InFlight::has_failed);
        self.take_answer(uploads, (reply, statuses)).await.map(drop)
    }

    /// Sends a request with no frames.
    pub(crate) async fn ask(
        &self,
        uploads: &mut Uploads,
        destination: &Destination,
        head: UploadHead,
        budget: &Budget,
    ) -> Attempt<Answer> {
        let (head, started) = (UploadHead { nonce: self.host.random(), ..head }, Instant::now());
        let body = seal(&head);
        let reply = self.request(uploads, destination, &head, body, budget);
        let follower = async {
            if let Some(follower) = &mut uploads.follower {
                (&mut follower.reply).await;
            }
            std::future::pending().await
        };
        let answer = tokio::select! { biased; answer = reply => answer, never = follower => never };
        let answer =
            answer.inspect_err(|failure| self.note_refusal(uploads, destination, failure))?;
        uploads.pace.asked(started.elapsed().saturating_sub(self.link.logging_time()));
        Ok(answer)
    }

    /// Waits for an upload's reply, and starts the next upload meanwhile if the link is steady.
    async fn await_reply(
        &self,
        uploads: &mut Uploads,
        InFlight { destination, carried, bytes, start, mut reply }: InFlight,
        is_follower: bool,
        goal: &Goal,
        budget: &Budget,
    ) -> Attempt<Uploaded> {
        // These hold until the reply, also if this future is dropped.
        let upload = Unanswered {
            destination: destination.clone(),
            carried: carried.clone(),
            tests_link: !is_follower,
            is_unanswerable: false,
        };
        let was_known = uploads.unanswered.replace(upload).is_none();
        uploads.may_skip_asking = was_known && uploads.is_link_brief;
        uploads.setbacks.note_cut(&destination);

        let follow = async {
            if let Some(at) =
                uploads.pace.follow_at(bytes, start, is_follower).filter(|_| was_known)
            {
                sleep_until(at).await;
                let mut in_flight = uploads.in_doubt.clone();
                in_flight.extend(&carried);
                uploads.follower =
                    self.follow(uploads, &destination, goal, &in_flight, budget).await;
            }
            if let Some(follower) = &mut uploads.follower {
                (&mut follower.reply).await;
            }
            std::future::pending().await
        };
        tokio::select! { biased; () = &mut reply => {} () = follow => {} }

        let answer = match Pin::new(&mut reply).take_output().expect("it has been awaited") {
            Ok(answer) => answer,
            Err(failure) => {
                self.note_refusal(uploads, &destination, &failure);
                let is_cut = matches!(failure, Failure::Cut(_));
                uploads.may_skip_asking &= is_cut;
                // If only the reply was lost, the follower's will do, and the link needn't idle.
                let goes_on = uploads.follower.as_mut().is_some_and(|next| !next.has_failed());
                // Behind a balancer the two have different nodes, and the first may be gone.
                let is_same_node = self.link.url_count() > 1;
                if is_cut && goes_on && is_same_node && uploads.pace.has_arrived(bytes, start) {
                    uploads.unanswered = None;
                    uploads.in_doubt.extend(&carried);
                    uploads.pace.reconnected();
                }
                if !is_cut {
                    uploads.setbacks.note_failure(&destination);
                }
                if matches!(failure, Failure::Stalled) {
                    uploads.follower = None;
                    uploads.unanswered.iter_mut().for_each(|upload| upload.tests_link = false);
                    uploads.pace.stalled();
                }
                return Err(failure);
            }
        };
        (uploads.unanswered, uploads.may_skip_asking) = (None, false);
        uploads.in_doubt = WriteSet::default();
        uploads.is_link_brief &= !was_known;
        let (logged, all) = carried.logged_of_all(&answer.1);
        let connecting = if was_known { Duration::ZERO } else { uploads.pace.connecting_time() };
        uploads.pace.answered(Sample {
            bytes,
            took: start.elapsed().saturating_sub(connecting),
            is_follower,
            logging_time: self.link.logging_time(),
            is_all_logged: logged == all,
        });
        let UploadReply { refused, damaged_regions, .. } = &answer.0;
        let is_explained = logged > 0 || refused.is_some() || !damaged_regions.is_empty();
        if logged < all && !damaged_regions.is_empty() {
            self.set_aside.lock().extend(&carried);
            self.surveyed.lock().damaged_regions.clone_from(damaged_regions);
        }
        if self.take_answer(uploads, answer).await? && !is_explained {
            uploads.setbacks.note_failure(&destination);
            return Err(WireError::Malformed("it confirms none of the writes sent").into());
        }
        uploads.setbacks.note_success(&destination);
        Ok(Uploaded::Writes)
    }

    /// The upload that should follow those `in_flight`, if any is worth it.
    async fn follow(
        &self,
        uploads: &mut Uploads,
        destination: &Destination,
        goal: &Goal,
        in_flight: &WriteSet,
        budget: &Budget,
    ) -> Option<InFlight> {
        let queue = self.next_queue(uploads, goal, in_flight)?;
        // An add that overtook a delete might be copied by the back office before that arrives.
        if queue.destination() != destination || !queue.has_final_writes() {
            return None;
        }
        let least_bytes = uploads.pace.request_bytes() / 4;
        // An error will come again in its turn.
        let next = self.prepare(uploads, queue, goal, in_flight, budget).await.ok()??;
        (next.bytes >= least_bytes && budget.allows(next.bytes as u64 + MESSAGE_BYTES))
            .then_some(next)
    }

    /// Passes a reply on to the device, unless it calls for a survey. Returns whether it has.
    async fn take_answer(&self, uploads: &mut Uploads, (reply, statuses): Answer) -> Attempt<bool> {
        if !self.hear(&reply.standing) {
            return Ok(false);
        }
        for (id, status) in &statuses {
            let announced = uploads.announced.entry(*id).or_default();
            *announced = status.announced.max(*announced);
        }
        self.change_writes(move |it| it.take_confirmations(&statuses, reply.refused)).await?;
        Ok(true)
    }

    fn note_refusal(&self, uploads: &mut Uploads, destination: &Destination, failure: &Failure) {
        match failure {
            Failure::Status { .. } if destination.is_none() => uploads.detours += 1,
            // The cloud has gone back to before the device had that region.
            Failure::Forbidden(_) => self.surveyed.lock().make_due(),
            failure if failure.refuses_token() => self.tablet.note(Contact::Refused),
            _ => {}
        }
    }

    /// Makes an upload, which sets off when its reply is first awaited. There is none if no write can be read.
    async fn prepare(
        &self,
        uploads: &mut Uploads,
        mut queue: Queue,
        goal: &Goal,
        in_flight: &WriteSet,
        budget: &Budget,
    ) -> Attempt<Option<InFlight>> {
        if queue.needs_finalizing() && self.surveyed.lock().may_finalize {
            self.change_writes(T::finalize).await?;
            let Some(renewed) = self.next_queue(uploads, goal, in_flight) else { return Ok(None) };
            queue = renewed;
        }
        let left = budget.left().map(|left| left.saturating_sub(MESSAGE_BYTES));
        let max_bytes = left.and_then(|left| left.try_into().ok()).unwrap_or(usize::MAX);
        let (streams, destination) = (self.tablet.streams(), queue.destination().clone());
        let (announced, _) =
            to_announce(&streams, &uploads.announced, uploads.pace.request_bytes());
        let plan = BatchPlan {
            nonce: self.host.random(),
            streams: queue.0,
            announced: announced.into_iter().cloned().collect(),
            ahead: in_flight.clone(),
            bytes: uploads.pace.next_request_bytes(),
            frame_bytes: uploads.pace.frame_bytes().min(max_bytes / 2),
            max_bytes,
        };
        let tablet = self.tablet.clone();
        let batch = self.host.offload(move || plan.read(&*tablet)).await;
        let Batch { head, frames, carried } =
            batch.inspect_err(|_| uploads.setbacks.note_failure(&destination))?;
        if carried.is_empty() {
            return Ok(None);
        }
        let head = UploadHead { can_wait: goal.can_wait, ..head };
        let body = [seal(&head), frames].concat();
        let bytes = body.len();
        if bytes > max_bytes {
            return Err(Failure::Budget);
        }
        let reply = maybe_done(self.request(uploads, &destination, &head, body, budget));
        Ok(Some(InFlight { destination, carried, bytes, start: Instant::now(), reply }))
    }

    /// Any region takes deletes and questions, so those go to the device's first unless that has failed.
    fn request(
        &self,
        Uploads { pace, detours, .. }: &Uploads,
        destination: &Destination,
        head: &UploadHead,
        body: Vec<u8>,
        budget: &Budget,
    ) -> BoxFuture<'static, Attempt<Answer>> {
        let regions = &self.tablet.regions().all;
        let region = destination.as_ref().unwrap_or(regions[detours % regions.len()].name());
        let sending_time = pace.reply_time(body.len(), self.link.has_been_answered());
        let request =
            Request::post(Purpose::Upload { sending_time }, routes::upload(region), body, budget);
        let (nonce, link) = (head.nonce, self.link.clone());
        let asked = Vec::from_iter(head.questions.iter().map(|question| question.stream));
        let read = move |bytes: &[u8]| {
            let mut reply: UploadReply = open(bytes)?;
            let statuses = std::mem::take(&mut reply.streams);
            let is_sound = reply.nonce == nonce
                && statuses.len() == asked.len()
                && is_assignment(&reply.standing.regions);
            is_sound.then(|| (reply, asked.iter().copied().zip(statuses).collect())).ok_or(STALE)
        };
        async move { link.ask(request, read).await }.boxed()
    }
}
