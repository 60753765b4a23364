//! Sending a device's writes: deletes first, and then adds.
//!
//! The cloud logs each write once, whatever came before it. So any write may be sent at any time, and
//! a request that is lost, late or repeated does no harm.
//!
//! A busy cloud takes adds only from the devices that it has given a *seat*, and tells the others when
//! to return. Surveys and deletes wait only if they are given an appointment of their own.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use cellsync_protocol::v2::{Question, UploadHead, UploadReply, Witness, seal};
use cellsync_protocol::{MAX_UPLOAD_STREAMS, StreamId, WireError, routes};
use tokio::sync::MutexGuard;
use tokio::time::{Instant, sleep_until};

use crate::backlog::{self, Backlog};
use crate::batch::{Batch, BatchPlan, Destination, WriteSet, question_bytes, to_announce};
use crate::budget::{Budget, MESSAGE_BYTES};
use crate::failure::{Attempt, Failure};
use crate::inquiry::{Answer, Inquiry};
use crate::link::{Purpose, Request};
use crate::pace::Pace;
use crate::queue::{Goal, Queue, Setbacks};
use crate::survey::Survey;
use crate::syncer::{Activity, Lane};
use crate::{Contact, Error, Findings, Region, Statuses, Stream, Syncer, Tablet};

/// How often a device that waits for a seat looks for work that needs none.
const SEATLESS_WORK_CHECK: Duration = Duration::from_secs(1);

/// What uploads remember between requests.
#[derive(Default)]
pub struct Uploads {
    pub pace: Pace,
    /// The last uploads, until a reply shows what has arrived of them.
    pub unanswered: Option<Unanswered>,
    /// Whether the link seems to last for only one exchange at a time, so that writes must go with
    /// the first request after a cut. The cloud skips those that it has.
    is_link_brief: bool,
    /// Whether the next request does so. If that is cut too, only a question can show what arrived.
    may_skip_asking: bool,
    /// The stream that is under way, between two of its answers.
    pub backlog: Option<Backlog>,
    /// By stream, the last write that the cloud has heard of.
    announced: BTreeMap<StreamId, u64>,
    /// As the last survey gave it.
    time_floor: u64,
    setbacks: Setbacks,
    /// How often a request that any region takes has been turned down. It then tries the next region.
    detours: usize,
    /// The survey that is under way.
    pub survey: Option<Survey>,
    /// When adds may next be sent, if the last were refused a seat.
    appointment: Option<Instant>,
    /// When other requests may next be sent meanwhile, if one of those has been told to wait too.
    seatless_rest: Option<Instant>,
    /// Whether the last adds were refused a seat. The next then ask with one write, which wastes little.
    lacks_seat: bool,
    /// The most that the next check for conflicts may take, going by the last.
    check_bytes: Option<usize>,
}

impl Uploads {
    pub fn start_from_survey(&mut self, Findings { standing, statuses, .. }: &Findings) {
        self.time_floor = standing.time_floor;
        (self.backlog, self.survey) = (None, None);
        self.announced = statuses.iter().map(|(id, status)| (*id, status.announced)).collect();
        self.note_arrivals(statuses);
    }

    /// The first of some questions: as many as suit the link, and leave `budget` room for the reply.
    fn fitting(&self, questions: Vec<Question>, budget: &Budget) -> Vec<Question> {
        let (room, mut taken) = (budget.third_up_to(self.pace.question_bytes()), 0);
        let has_room = |question: &Question| {
            let has_room = taken <= room;
            taken += question_bytes(question);
            has_room
        };
        questions.into_iter().take(MAX_UPLOAD_STREAMS).take_while(has_room).collect()
    }

    /// The streams that the next upload announces, and whether those are all that need it.
    fn to_announce<'a>(&self, streams: &'a [Stream], budget: &Budget) -> (Vec<&'a Stream>, bool) {
        // No add goes before its appointment, so a delete can't leave its announcements to those.
        let bytes = if self.appointment.is_some() { usize::MAX } else { self.pace.upload_bytes() };
        to_announce(streams, &self.announced, budget.third_up_to(bytes))
    }

    fn asks_for_seat(&self, destination: &Destination) -> bool {
        self.lacks_seat && destination.is_some()
    }

    /// Learns from a request with no frames what had arrived of the last upload.
    fn note_arrivals(&mut self, statuses: &Statuses) {
        let cut = self.unanswered.take().filter(|upload| upload.tests_link);
        if cut.is_some_and(|upload| upload.carried.logged_of_all(statuses).0 == 0) {
            // Perhaps a proxy passes on only whole bodies, or the link was cut too soon.
            self.pace.shorten();
            self.is_link_brief = true;
        }
    }
}

pub struct Unanswered {
    destination: Destination,
    carried: WriteSet,
    /// Whether its loss would show that uploads are too long for the link. That is not so after one
    /// of the same stream has got through, or once a stall has shortened them.
    tests_link: bool,
    /// Whether a question about it has failed too, for more than a cut.
    is_unanswerable: bool,
}

impl Unanswered {
    pub fn new(destination: Destination, carried: WriteSet, tests_link: bool) -> Unanswered {
        Unanswered { destination, carried, tests_link, is_unanswerable: false }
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
    /// Whether there are writes of `goal` to send, or a survey or a check to make.
    pub(crate) fn has_uploads(&self, goal: &Goal) -> bool {
        let streams = self.tablet.streams();
        let is_survey_due = !streams.is_empty() && self.surveyed.lock().is_due();
        is_survey_due || self.tablet.is_check_due() || !self.sendable(streams, goal).is_empty()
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

    /// Sees one request through: a survey, a question about the last upload, or the next writes.
    pub(crate) async fn upload(&self, goal: &Goal, budget: &Budget) -> Attempt<Uploaded> {
        let Some(mut lane) = self.lane_once_due(goal, budget).await else {
            return Ok(Uploaded::Nothing);
        };
        let (activity, outcome) = self.upload_in(&mut lane.work, goal, budget).await;
        self.conclude_upload(&mut lane, activity, &outcome);
        self.review_upload_errors();
        outcome
    }

    /// The lane, once its next request may be sent, if there is any. It is free during a wait for a seat.
    async fn lane_once_due(
        &self,
        goal: &Goal,
        budget: &Budget,
    ) -> Option<MutexGuard<'_, Lane<Uploads>>> {
        loop {
            let mut lane = self.uploads.lock().await;
            if !self.has_uploads(goal) {
                return None;
            }
            let is_waived = self.link.take_waiver();
            lane.work.appointment.take_if(|at| is_waived || *at <= Instant::now());
            let appointment = lane.work.appointment;
            let Some(at) = appointment.filter(|_| self.needs_seat(&lane.work, goal, budget)) else {
                self.rest_unless_for_a_seat(&mut lane).await;
                return Some(lane);
            };
            drop(lane);
            sleep_until(at.min(Instant::now() + SEATLESS_WORK_CHECK)).await;
        }
    }

    /// Whether the next request is for adds.
    fn needs_seat(&self, uploads: &Uploads, goal: &Goal, budget: &Budget) -> bool {
        let is_surveying = uploads.survey.is_some() || self.surveyed.lock().is_due();
        let queue = self.next_queue(uploads, goal, &WriteSet::default(), budget);
        !is_surveying
            && uploads.backlog.is_none()
            && queue.is_some_and(|it| it.destination().is_some())
    }

    pub(crate) async fn rest_unless_for_a_seat(&self, lane: &mut Lane<Uploads>) {
        match (lane.work.appointment, lane.work.seatless_rest) {
            (None, _) => lane.wait(&self.link, self.link.ready_for_uploads()).await,
            (Some(appointment), Some(end)) if end < appointment => self.link.rest_until(end).await,
            (Some(_), Some(_)) => lane.wait(&self.link, self.link.ready_for_uploads()).await,
            (Some(_), None) => {}
        }
    }

    /// [`Syncer::conclude`], which also notes whether a rest is only for adds.
    pub(crate) fn conclude_upload<V>(
        &self,
        lane: &mut Lane<Uploads>,
        activity: Activity,
        outcome: &Attempt<V>,
    ) {
        let had_adds = matches!(activity, Activity::Upload(Some(_)));
        self.conclude(lane, activity, outcome);
        let failure = outcome.as_ref().err();
        let rest = failure.and_then(Failure::retry_after).filter(|_| !had_adds);
        lane.work.seatless_rest = rest.map(|rest| lane.end_of_rest(rest));
        if had_adds {
            let is_for_seat = failure.is_some_and(Failure::is_appointment);
            lane.work.appointment =
                is_for_seat.then(|| lane.end_of_rest(self.link.ready_for_uploads()));
        }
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
        if let Some(backlog) = uploads.backlog.take() {
            let activity = Activity::Upload(backlog.destination.clone());
            return (activity, self.stream_until_answer(uploads, backlog, goal, budget).await);
        }
        let Some(queue) = self.next_queue(uploads, goal, &WriteSet::default(), budget) else {
            return asked(self.check_for_conflicts(uploads, budget).await);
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
        let activity = Activity::Upload(queue.destination().clone());
        if let Some(outcome) = self.ask_before_sending(uploads, queue.destination(), budget).await {
            return (activity, outcome.map(|()| Uploaded::Nothing));
        }
        (activity, self.send_next(uploads, queue, goal, budget).await)
    }

    /// The writes whose turn it is, less those that are `in_flight`.
    pub(crate) fn next_queue(
        &self,
        uploads: &Uploads,
        goal: &Goal,
        in_flight: &WriteSet,
        budget: &Budget,
    ) -> Option<Queue> {
        let mut streams = self.tablet.streams();
        let (_, all) = uploads.to_announce(&streams, budget);
        streams.iter_mut().for_each(|stream| in_flight.remove_from(stream));
        Queue::next(
            self.sendable(streams, goal),
            &uploads.setbacks,
            all,
            uploads.appointment.is_some(),
        )
    }

    async fn ask_what_arrived(&self, uploads: &mut Uploads, budget: &Budget) -> Attempt<()> {
        let Some(Unanswered { destination, carried, .. }) = &uploads.unanswered else {
            return Ok(());
        };
        let questions = carried.questions().collect();
        let head = UploadHead {
            questions,
            witnesses: self.witnesses_of_writes(destination, budget),
            asks_others: Some(true),
            ..Default::default()
        };
        let destination = destination.clone();
        let answer = self.ask(uploads, &destination, head, budget).await;
        if answer.as_ref().is_err_and(|it| !matches!(it, Failure::Cut(_) | Failure::Budget)) {
            uploads.setbacks.note_failure(&destination);
            uploads.unanswered.iter_mut().for_each(|upload| upload.is_unanswerable = true);
        }
        let (reply, statuses) = answer?;
        uploads.note_arrivals(&statuses);
        self.take_answer(uploads, (reply, statuses)).await.map(drop)
    }

    /// Asks whether some confirmed writes have met any that the device didn't know of, if that is due.
    async fn check_for_conflicts(&self, uploads: &mut Uploads, budget: &Budget) -> Attempt<()> {
        if !self.tablet.is_check_due() {
            return Ok(());
        }
        let bytes = budget.third_up_to(uploads.pace.upload_bytes());
        let (tablet, bytes) =
            (self.tablet.clone(), uploads.check_bytes.unwrap_or(bytes).min(bytes));
        let (writes, check) = self.host.offload(move || tablet.next_check(bytes)).await?;
        // As a survey's reply does, this one shows how far each write region has got.
        let head = UploadHead { check: Some(check), survey: true, ..UploadHead::default() };
        // A slow store may need longer for this many keys than a node or the link waits.
        uploads.check_bytes = Some(seal(&head).len().min(bytes) / 2);
        let (UploadReply { standing, conflicts, comparisons, .. }, _) =
            self.ask(uploads, &None, head, budget).await?;
        uploads.check_bytes = Some(bytes.saturating_mul(2).max(MESSAGE_BYTES as usize));
        if self.hear(&standing) {
            let take = move |tablet: &T| {
                tablet.take_conflicts(&writes, conflicts, comparisons.unwrap_or_default());
                Ok(())
            };
            self.change_writes(take).await?;
            self.hear(&standing);
        }
        Ok(())
    }

    /// Sends a request with no frames, and with as many of its questions as fit.
    pub(crate) async fn ask(
        &self,
        uploads: &mut Uploads,
        destination: &Destination,
        head: UploadHead,
        budget: &Budget,
    ) -> Attempt<Answer> {
        // A node takes a head without this for one of release 0.3.0.
        let head = UploadHead { asks_mode: Some(true), ..head };
        // Parts cost more in all, and an app may close before its next sync.
        let is_affordable = budget.allows(seal(&head).len() as u64 + 2 * MESSAGE_BYTES);
        let limit = if is_affordable { &Budget::default() } else { budget };
        let head = UploadHead { questions: uploads.fitting(head.questions, limit), ..head };
        let (head, started) = (UploadHead { nonce: self.host.random(), ..head }, Instant::now());
        let (body, inquiry) = (seal(&head).into(), Inquiry::of(&head));
        let (room, taken) = (
            uploads.pace.question_bytes(),
            head.questions.iter().map(question_bytes).sum::<usize>(),
        );
        // This holds unless something answers, also if this future is dropped.
        uploads.pace.set_question_bytes(taken / 2);
        let answer = self.request(uploads, destination, body, &inquiry, budget).await;
        match answer {
            Ok(_) => uploads.pace.set_question_bytes(room.max(taken + taken / 2)),
            Err(Failure::Cut(_) | Failure::Stalled | Failure::Status { message: None, .. }) => {}
            Err(_) => uploads.pace.set_question_bytes(room),
        }
        let answer =
            answer.inspect_err(|failure| self.note_refusal(uploads, destination, failure))?;
        uploads.pace.asked(started.elapsed().saturating_sub(self.link.logging_time()));
        Ok(answer)
    }

    /// Sends the first writes of `queue`: as a stream if more follow, and else in one request.
    async fn send_next(
        &self,
        uploads: &mut Uploads,
        mut queue: Queue,
        goal: &Goal,
        budget: &Budget,
    ) -> Attempt<Uploaded> {
        if queue.needs_finalizing() && self.surveyed.lock().may_finalize {
            self.change_writes(T::finalize).await?;
            let renewed = self.next_queue(uploads, goal, &WriteSet::default(), budget);
            // The outcome counts for the caller's destination, so another needs a turn of its own.
            let Some(renewed) = renewed.filter(|it| it.destination() == queue.destination()) else {
                return Ok(Uploaded::Nothing);
            };
            queue = renewed;
        }
        let destination = queue.destination().clone();
        self.tablet.settle_frames(true);
        let witnesses = self.witnesses_of_writes(&destination, budget);
        let Some(batch) = self.read_batch(uploads, queue, witnesses, goal, budget).await? else {
            return Ok(Uploaded::Nothing);
        };
        // These hold until the reply, also if this future is dropped.
        let unanswered = Unanswered::new(destination.clone(), batch.carried.clone(), true);
        let was_known = uploads.unanswered.replace(unanswered).is_none();
        uploads.may_skip_asking = was_known && uploads.is_link_brief;
        uploads.setbacks.note_cut(&destination);
        let may_stream = uploads.pace.may_stream()
            && !uploads.is_link_brief
            && !uploads.asks_for_seat(&destination);
        if batch.is_full && may_stream && backlog::fits(budget, [&batch]) {
            let backlog = self.open_backlog(uploads, destination, batch, budget);
            return self.stream_until_answer(uploads, backlog, goal, budget).await;
        }

        let (Batch { body, inquiry, carried, .. }, started) = (batch, Instant::now());
        let answer = self.request(uploads, &destination, body.clone(), &inquiry, budget).await;
        let answer = answer.inspect_err(|it| self.note_failed_upload(uploads, &destination, it))?;
        (uploads.unanswered, uploads.may_skip_asking) = (None, false);
        uploads.is_link_brief &= !was_known;
        uploads
            .pace
            .sent_alone(body.len(), started.elapsed().saturating_sub(self.link.logging_time()));
        self.take_upload_answer(uploads, &destination, &carried, answer).await?;
        Ok(Uploaded::Writes)
    }

    pub(crate) fn note_failed_upload(
        &self,
        uploads: &mut Uploads,
        destination: &Destination,
        failure: &Failure,
    ) {
        self.note_refusal(uploads, destination, failure);
        if !matches!(failure, Failure::Cut(_)) {
            uploads.may_skip_asking = false;
            uploads.setbacks.note_failure(destination);
        }
        if failure.is_appointment() {
            // None of it was taken, and that says nothing of the link.
            uploads.unanswered = None;
            uploads.lacks_seat |= destination.is_some();
        }
        if matches!(failure, Failure::Stalled) {
            uploads.unanswered.iter_mut().for_each(|upload| upload.tests_link = false);
            uploads.pace.stalled();
        }
    }

    /// Takes the answer to an upload of the writes `carried`, and says whether all of them are logged.
    pub(crate) async fn take_upload_answer(
        &self,
        uploads: &mut Uploads,
        destination: &Destination,
        carried: &WriteSet,
        answer: Answer,
    ) -> Attempt<bool> {
        uploads.pace.answered(self.link.logging_time());
        uploads.lacks_seat &= destination.is_none();
        // The cloud logs nothing that was sent under an earlier floor.
        if answer.0.standing.time_floor > uploads.time_floor {
            self.tablet.settle_frames(false);
        }
        let (logged, all) = carried.logged_of_all(&answer.1);
        let UploadReply { refused, damaged_regions, .. } = &answer.0;
        let is_explained = logged > 0 || refused.is_some() || !damaged_regions.is_empty();
        if logged < all && !damaged_regions.is_empty() {
            self.set_aside.lock().extend(carried);
            self.surveyed.lock().damaged_regions.clone_from(damaged_regions);
        }
        let is_taken = self.take_answer(uploads, answer).await?;
        if is_taken && !is_explained {
            uploads.setbacks.note_failure(destination);
            return Err(WireError::Malformed("it confirms none of the writes sent").into());
        }
        uploads.setbacks.note_success(destination);
        Ok(logged == all)
    }

    /// Passes a reply on to the device, unless it calls for a survey. Returns whether it has.
    async fn take_answer(&self, uploads: &mut Uploads, (reply, statuses): Answer) -> Attempt<bool> {
        if !self.hear(&reply.standing) {
            return Ok(false);
        }
        if !self.calls_for_assigning(&reply.standing) {
            *self.had_no_order_at.lock() = Some(Instant::now());
        }
        for (id, status) in &statuses {
            let announced = uploads.announced.entry(*id).or_default();
            *announced = status.announced.max(*announced);
        }
        self.tablet.note_others(&reply.standing, reply.others_slots.as_deref(), &statuses);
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

    /// Makes an upload of the first writes of `queue`. There is none if no write can be read.
    pub(crate) async fn read_batch(
        &self,
        uploads: &mut Uploads,
        queue: Queue,
        witnesses: Vec<Witness>,
        goal: &Goal,
        budget: &Budget,
    ) -> Attempt<Option<Batch>> {
        uploads.pace.is_cloud_busy = self.link.is_cloud_busy();
        let left = budget.left().map(|left| left.saturating_sub(MESSAGE_BYTES));
        let max_bytes = left.and_then(|left| left.try_into().ok()).unwrap_or(usize::MAX);
        let (streams, destination) = (self.tablet.streams(), queue.destination().clone());
        let (announced, _) = uploads.to_announce(&streams, budget);
        let most_bytes = if uploads.asks_for_seat(&destination) { 1 } else { usize::MAX };
        let plan = BatchPlan {
            nonce: self.host.random(),
            can_wait: goal.can_wait,
            time_floor: uploads.time_floor,
            streams: queue.0,
            announced: announced.into_iter().cloned().collect(),
            witnesses,
            bytes: uploads.pace.next_upload_bytes().min(self.upload_bytes).min(most_bytes),
            frame_bytes: uploads.pace.frame_bytes().min(max_bytes / 2).min(most_bytes),
            max_bytes,
        };
        let tablet = self.tablet.clone();
        let batch = self.host.offload(move || plan.read(&*tablet)).await;
        let batch = batch.inspect_err(|_| uploads.setbacks.note_failure(&destination))?;
        if batch.carried.is_empty() {
            return Ok(None);
        }
        if batch.body.len() > max_bytes { Err(Failure::Budget) } else { Ok(Some(batch)) }
    }

    /// Any region takes deletes and questions, so those go to the device's first unless that has failed.
    pub(crate) fn region_for(&self, uploads: &Uploads, destination: &Destination) -> Arc<str> {
        let regions = &self.tablet.regions().all;
        destination.as_ref().unwrap_or(regions[uploads.detours % regions.len()].name()).clone()
    }

    async fn request(
        &self,
        uploads: &Uploads,
        destination: &Destination,
        body: Bytes,
        inquiry: &Inquiry,
        budget: &Budget,
    ) -> Attempt<Answer> {
        let sending_time = uploads.pace.reply_time(body.len(), self.link.has_been_answered());
        let path = routes::upload(&self.region_for(uploads, destination));
        let request = Request::post(Purpose::Upload { sending_time }, path, body, budget);
        self.link.ask(request, |message| inquiry.read_answer(message)).await
    }
}
