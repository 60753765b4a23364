//! Polling a region, and taking the step that the cloud names.

mod holding;
mod seeding;

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use cellsync_protocol::v2::{Doubt, Health, Poll, PollReply, Standing, seal};
use cellsync_protocol::{MAX_ERROR_BYTES, Next, Route, Step, routes};
use cellsync_replica::FirstRecords;
use tokio::sync::OwnedMutexGuard;
use tokio::time::{Instant, sleep};

use crate::budget::Budget;
use crate::decide::{Answer, Decision};
use crate::failure::{Attempt, Failure};
use crate::link::{Hold, Purpose, Request};
use crate::orders::Order;
use crate::remote::Remote;
use crate::syncer::{Activity, Lane};
use crate::{Contact, Cursor, Error, Region, Regions, Syncer, Tablet};

/// How long a step may keep another region waiting. Giving way costs it a connection.
const TURN_TIME: Duration = Duration::from_secs(15);
/// How long a held poll's reply may wait for its turn, before it is asked for anew.
const HELD_REPLY_LIFE: Duration = Duration::from_secs(2);
/// What a turn gets in any case, so that it gains ground however slow the link or the cloud is.
const LEAST_TURN_BYTES: u64 = 16 << 10;
/// What the poorest link carries in one request.
const DOUBTS_BYTES: usize = 4 << 10;

/// The steps that are between two turns, by region.
pub type Downloads<R> = BTreeMap<Arc<str>, (Step, <R as Region>::Download)>;

/// The right to change what the device holds. It is lent to each blocking call, which so keeps it
/// until it has finished, even if the future that made the call is dropped.
struct Turn<R: Region> {
    lane: Option<OwnedMutexGuard<Lane<Downloads<R>>>>,
    budget: Budget,
    /// Whether its caller has another region to see to.
    is_awaited: bool,
}

impl<R: Region> Turn<R> {
    fn lane(&mut self) -> &mut Lane<Downloads<R>> {
        self.lane.as_mut().expect("a turn is lent out only during an await")
    }

    /// How a region's step that is between two turns stands with its first records.
    fn first_records(&mut self, region: &R) -> FirstRecords {
        let work = self.lane().work.get(region.name());
        work.map(|(_, download)| R::first_records(download)).unwrap_or_default()
    }
}

/// The cloud's newest version of a region.
#[derive(Clone, Copy, Debug)]
pub struct Head {
    pub version: u64,
    /// A time of the calendar that is no later than the cloud's naming it.
    pub named_ms: u64,
}

/// What one turn at a region found out.
#[derive(Clone, Debug, Default)]
pub struct Outcome {
    /// The cloud's head, if this turn asked for it.
    pub head: Option<Head>,
    /// If the region has reached it, the reply's [`PollReply::settings_tag`].
    pub in_step: Option<String>,
    /// Whether the cloud had no step ready.
    pub must_wait: bool,
}

/// What a poll asks for, beside the next step.
pub enum PollKind {
    Plain,
    /// The cloud may wait for a change to the region, or to the settings with this tag.
    Held {
        hold: Hold,
        settings: String,
        /// There is one if it follows a cut. It is set once the cloud holds the poll again.
        resumed: Option<Arc<OnceLock<()>>>,
    },
    /// Whether the step under way, to this version, is still worth finishing.
    Beside {
        pending: u64,
    },
}

/// The reply to a held poll, and how the device stood when it was sent.
pub struct HeldReply<R> {
    regions: Arc<Regions<R>>,
    cursor: Cursor,
    answer: Answer,
    named_ms: u64,
}

impl<R> HeldReply<R> {
    /// Whether it tells a device that knows these `settings` anything.
    pub fn has_news(&self, settings: &str) -> bool {
        let Answer::Reply(reply) = &self.answer else { return true };
        reply.next != Next::InStep || reply.settings_tag() != settings
    }
}

impl<T: Tablet> Syncer<T> {
    /// Takes a turn at a region: more of its unfinished step, or else a poll and the step that it names.
    /// If it `is_awaited`, the caller has another region to see to. It waits for none that the caller has `given_up`.
    pub(crate) async fn download(
        &self,
        region: &Arc<T::Region>,
        held: Option<HeldReply<T::Region>>,
        budget: &Budget,
        is_awaited: bool,
        given_up: &[Arc<str>],
    ) -> Attempt<Outcome> {
        let asked = Instant::now();
        let lane = Some(self.downloads.clone().lock_owned().await);
        // What has changed during a long wait would otherwise wait for another turn.
        let held = held.filter(|_| asked.elapsed() < HELD_REPLY_LIFE);
        let mut turn = Turn { lane, budget: budget.clone(), is_awaited };
        if !self.is_followed(region) {
            return Ok(Outcome::default());
        }
        if self.gives_way_to_first_records(&mut turn, region, given_up) {
            return Ok(Outcome { must_wait: true, ..Outcome::default() });
        }
        let (began, mut outcome) = tokio::select! {
            biased;
            ended = async {
                turn.lane().wait(&self.link, self.link.ready_for_downloads()).await;
                (Instant::now(), self.download_in(&mut turn, region, held).await)
            } => ended,
            () = self.seeding_waits.notified() => return Ok(Outcome::default()),
        };
        let first = turn.first_records(region);
        if let Err(failure) = &outcome
            && let Some(order) = self.order_after(region, failure, began, first, budget).await
        {
            outcome = self.obey(&mut turn, region, order).await.map(|()| Outcome::default());
        }
        self.conclude(turn.lane(), Activity::Download(region.name().clone()), &outcome);
        // Receipts may have confirmed what an upload was failing to.
        self.review_upload_errors();
        if outcome.is_ok() && !self.tablet.regions().former().is_empty() {
            self.offload_in(&mut turn, region, |tablet, _| tablet.leave_former_regions()).await?;
            self.forget_unfollowed(&mut turn);
        }
        outcome
    }

    /// Whether a region has its first records, while another is still getting its own.
    fn gives_way_to_first_records(
        &self,
        turn: &mut Turn<T::Region>,
        region: &T::Region,
        given_up: &[Arc<str>],
    ) -> bool {
        matches!(turn.first_records(region), FirstRecords::At(_))
            && self.followed().iter().filter(|it| !given_up.contains(it.name())).any(|other| {
                turn.first_records(other) == FirstRecords::Coming && !self.has_download_error(other)
            })
    }

    /// The regions that are kept in step: the assigned ones, and any other for as long as it is
    /// searched and the cloud serves it.
    pub(crate) fn followed(&self) -> Vec<Arc<T::Region>> {
        let (regions, unserved) = (self.tablet.regions(), self.unserved.lock().clone());
        let former =
            regions.former().iter().filter(|it| it.is_searched() && !unserved.contains(it.name()));
        regions.assigned().iter().chain(former).cloned().collect()
    }

    pub(crate) fn is_followed(&self, region: &Arc<T::Region>) -> bool {
        self.followed().iter().any(|followed| Arc::ptr_eq(followed, region))
    }

    /// Drops the steps and the errors of the regions that are no longer followed.
    fn forget_unfollowed(&self, turn: &mut Turn<T::Region>) {
        for region in self.tablet.regions().former().iter().filter(|it| !self.is_followed(it)) {
            turn.lane().work.remove(region.name());
            self.report(Activity::Download(region.name().clone()), None);
        }
        self.recheck_held_polls();
    }

    async fn offload_in<V: Send + 'static>(
        &self,
        turn: &mut Turn<T::Region>,
        region: &Arc<T::Region>,
        work: impl FnOnce(&T, &T::Region) -> V + Send + 'static,
    ) -> V {
        self.offload_with_steps(turn, region, |tablet, region, _| work(tablet, region)).await
    }

    /// What `work` leaves among the steps between turns is kept, even if the sync ends meanwhile.
    async fn offload_with_steps<V: Send + 'static>(
        &self,
        turn: &mut Turn<T::Region>,
        region: &Arc<T::Region>,
        work: impl FnOnce(&T, &T::Region, &mut Downloads<T::Region>) -> V + Send + 'static,
    ) -> V {
        let mut lent = turn.lane.take().expect("a turn is lent out only during an await");
        let work = |tablet: &T, region: &T::Region| (work(tablet, region, &mut lent.work), lent);
        let (value, lent) = self.offload(region, work).await;
        turn.lane = Some(lent);
        value
    }

    async fn download_in(
        &self,
        turn: &mut Turn<T::Region>,
        region: &Arc<T::Region>,
        held: Option<HeldReply<T::Region>>,
    ) -> Attempt<Outcome> {
        if let Some((step, download)) = turn.lane().work.remove(region.name())
            && !region.should_begin_again(&download)
        {
            self.take_step(turn, region, step, Some(download)).await?;
            return Ok(Outcome::default());
        }
        let cursor = self.offload_in(turn, region, |_, region| region.cursor()).await?;
        if let Some(step) = cursor.unfinished_step() {
            self.take_step(turn, region, step, None).await?;
            return Ok(Outcome::default());
        }
        // Another sync may have taken a newer reply while the poll was held.
        let still_fits = |held: &HeldReply<_>| {
            Arc::ptr_eq(&held.regions, &self.tablet.regions()) && cursor.is_where(&held.cursor)
        };
        let (cursor, named_ms, asked_ms, answer) = match held.filter(still_fits) {
            Some(held) => (held.cursor, held.named_ms, None, held.answer),
            None => {
                let poll = self.poll_from(region, &cursor, &turn.budget).await?;
                let asked_ms = Some(self.tablet.steady_ms());
                let named_ms = self.host.clock.unix_ms();
                let answer = self.poll(region, &poll, PollKind::Plain, &turn.budget).await?;
                (cursor, named_ms, asked_ms, answer)
            }
        };
        match answer {
            Answer::Reply(reply) => {
                self.take_reply(turn, region, &cursor, reply, named_ms, asked_ms).await
            }
            Answer::Wipe => self.obey(turn, region, Order::Wipe).await.map(|()| Outcome::default()),
        }
    }

    async fn obey(
        &self,
        turn: &mut Turn<T::Region>,
        region: &Arc<T::Region>,
        order: Order,
    ) -> Attempt<()> {
        match order {
            Order::Assign(standing) => self.reassign(turn, region, standing).await,
            Order::Abandon => {
                turn.lane().work.remove(region.name());
                self.offload_in(turn, region, |_, region| region.abandon()).await;
                Ok(())
            }
            Order::RenewFirstRecords(later) => {
                if let Some((step, mut download)) = turn.lane().work.remove(region.name()) {
                    let renew = move |_: &T, region: &T::Region| {
                        region.renew_first_records(&mut download, &later);
                        download
                    };
                    let download = self.offload_in(turn, region, renew).await;
                    turn.lane().work.insert(region.name().clone(), (step, download));
                }
                Ok(())
            }
            Order::Wipe => {
                turn.lane().work.clear();
                self.offload_in(turn, region, |tablet, _| tablet.wipe()).await?;
                let cause = "it was revoked, and the device has been wiped".into();
                Err(Failure::Lasting(Error::Unauthorized(cause)))
            }
        }
    }

    async fn take_reply(
        &self,
        turn: &mut Turn<T::Region>,
        region: &Arc<T::Region>,
        cursor: &Cursor,
        reply: PollReply,
        named_ms: u64,
        asked_ms: Option<u64>,
    ) -> Attempt<Outcome> {
        let exchange_ms = asked_ms.map(|asked_ms| asked_ms..self.tablet.steady_ms());
        let settings = reply.settings_tag();
        let PollReply { standing, head, keep_captures, next, .. } = reply;
        let is_served = next != Next::Unassigned;
        let decision = cursor.decide(head, next)?;
        if self.calls_for_assigning(&standing) {
            self.reassign(turn, region, standing.clone()).await?;
        }
        if !is_served {
            self.unserved.lock().insert(region.name().clone());
        }
        if !self.is_followed(region) {
            return Ok(Outcome::default());
        }
        let skips_survey = matches!(&decision, Decision::Step(it) if self.skips_survey(region, it));
        if decision != Decision::Forked && !skips_survey && self.surveyed.lock().is_void() {
            let polled = exchange_ms.map(|exchange_ms| (&standing, exchange_ms));
            Box::pin(self.survey_before_installing(polled, &turn.budget)).await?;
            if !self.hear(&standing) {
                return Ok(Outcome { must_wait: true, ..Outcome::default() });
            }
        }
        let is_in_step = match decision {
            Decision::Step(step) => {
                region.note_head(head);
                let count = step.target.count;
                // The cloud serves a former region only to a device that holds a version of it.
                if cursor.should_start_over(&step.target)
                    && standing.regions.iter().any(|name| **name == **region.name())
                    && self
                        .offload_in(turn, region, move |_, region| region.forget_version(count))
                        .await
                {
                    // Only a poll that names no version gets the filter of the first records.
                    return Ok(Outcome::default());
                }
                let Some(step) = self.step_that_fits(turn, region, cursor, step, head).await?
                else {
                    return Ok(Outcome { must_wait: true, ..Outcome::default() });
                };
                let goal = self.goal(&**region).map_or(head, |goal| goal.min(head));
                self.goals.lock().insert(region.name().clone(), goal);
                let reaches_head = step.target.version >= head;
                let is_last = self.take_step(turn, region, step, None).await?;
                if skips_survey {
                    // Nothing is settled without one.
                    return Ok(Outcome::default());
                }
                is_last && reaches_head
            }
            Decision::Wait { head } => {
                let head = head.map(|version| Head { version, named_ms });
                return Ok(Outcome { head, in_step: None, must_wait: true });
            }
            Decision::Forked => {
                self.link.rotate(Purpose::Download);
                return Err(Failure::Lasting(Error::Forked(region.name().to_string())));
            }
            Decision::InStep => true,
        };
        if is_in_step {
            // No delete waits for this, and settling would let those adds expire.
            let mut doubts = [Doubt::IsHeld, Doubt::IsMissing].into_iter();
            if let Some(doubt) = doubts.find(|&doubt| region.has_doubts(doubt)) {
                Box::pin(self.ask_about_doubts(region, doubt, DOUBTS_BYTES, &turn.budget)).await?;
                self.tablet.upload_is_due().notify_one();
                return Ok(Outcome::default());
            }
            region.settle(head, cursor.confirmed, keep_captures);
            self.tablet.note(Contact::InStep(region.name(), named_ms));
        }
        let head = Some(Head { version: head, named_ms });
        Ok(Outcome { head, in_step: is_in_step.then_some(settings), must_wait: false })
    }

    /// The same step, or a comparison with the `head` if the disk is too tight for its pack. The
    /// versions between may be larger than the head is. There is none if the cloud has none ready.
    async fn step_that_fits(
        &self,
        turn: &mut Turn<T::Region>,
        region: &Arc<T::Region>,
        cursor: &Cursor,
        step: Step,
        head: u64,
    ) -> Attempt<Option<Step>> {
        let pack = step.clone();
        if !matches!(step.route, Route::Pack { .. })
            || !self.offload_in(turn, region, move |_, region| region.should_compare(&pack)).await
        {
            return Ok(Some(step));
        }
        let is_assigned = self.tablet.regions().assigned().iter().any(|it| Arc::ptr_eq(it, region));
        if step.target.version >= head || !is_assigned {
            return Ok(Some(Step { route: Route::Compare, ..step }));
        }
        // Only a poll that names no version is told the newest manifest.
        let unversioned = Cursor { manifest: None, ..cursor.clone() };
        let poll = self.poll_from(region, &unversioned, &turn.budget).await?;
        let answer = Box::pin(self.poll(region, &poll, PollKind::Plain, &turn.budget)).await?;
        // The next poll tells the cloud again what the device holds.
        self.polled_at.lock().remove(region.name());
        let Answer::Reply(reply) = answer else { return Ok(None) };
        Ok(match cursor.decide(reply.head, reply.next)? {
            Decision::Step(newest) => Some(Step { first: None, ..newest }),
            _ => None,
        })
    }

    async fn reassign(
        &self,
        turn: &mut Turn<T::Region>,
        region: &Arc<T::Region>,
        Standing { regions, drop_first, .. }: Standing,
    ) -> Attempt<()> {
        self.offload_in(turn, region, move |tablet, _| tablet.assign(&regions, drop_first)).await?;
        self.unserved.lock().clear();
        self.forget_unfollowed(turn);
        self.link.interrupted.notify_waiters();
        Ok(())
    }

    /// Polls only so that the fleet page shows how far the device has got.
    pub(crate) async fn show_versions(&self, budget: &Budget) -> Attempt<()> {
        for region in self.tablet.regions().assigned() {
            self.poll(region, &self.next_poll(region, budget).await?.1, PollKind::Plain, budget)
                .await?;
        }
        Ok(())
    }

    async fn next_poll(&self, region: &Arc<T::Region>, budget: &Budget) -> Attempt<(Cursor, Poll)> {
        let cursor = self.offload(region, |_, region| region.cursor()).await?;
        let poll = self.poll_from(region, &cursor, budget).await?;
        Ok((cursor, poll))
    }

    async fn poll_from(
        &self,
        region: &Arc<T::Region>,
        cursor: &Cursor,
        budget: &Budget,
    ) -> Attempt<Poll> {
        let health = self.offload(region, |tablet, _| tablet.health()).await?;
        Ok(self.poll_with(region, cursor, health, budget))
    }

    pub(crate) fn poll_with(
        &self,
        region: &T::Region,
        cursor: &Cursor,
        mut health: Health,
        budget: &Budget,
    ) -> Poll {
        health.download = region.first_download();
        health.last_error = self.last_error().or(health.last_error);
        if let Some(error) = &mut health.last_error {
            error.truncate(error.floor_char_boundary(MAX_ERROR_BYTES));
        }
        cursor.poll(
            self.host.random(),
            health,
            self.witnesses_for(|it| it == &**region.name(), budget),
        )
    }

    /// The version that a region is catching up to, unless it has reached that.
    fn goal(&self, region: &T::Region) -> Option<u64> {
        let goal = self.goals.lock().get(region.name()).copied();
        goal.filter(|&goal| Some(goal) > region.version())
    }

    pub(crate) async fn poll(
        &self,
        region: &T::Region,
        poll: &Poll,
        kind: PollKind,
        budget: &Budget,
    ) -> Attempt<Answer> {
        let goal = self.goal(region).map(|goal| (routes::GOAL_HEADER, goal.to_string()));
        let mut flag = None;
        let (hold, headers) = match kind {
            PollKind::Plain => (None, Vec::from_iter(goal)),
            PollKind::Held { hold, mut settings, resumed } => {
                settings.extend(resumed.as_ref().map(|_| routes::RESUMED_MARK));
                flag = resumed.map(|is_held| (routes::KEEP_ALIVE_HEADER, is_held));
                (Some(hold), vec![(routes::SETTINGS_HEADER, settings)])
            }
            PollKind::Beside { pending } => {
                let pending = (routes::PENDING_HEADER, pending.to_string());
                (None, goal.into_iter().chain([pending]).collect())
            }
        };
        let request = Request {
            headers,
            is_resumed: flag.is_some(),
            flag,
            ..Request::post(Purpose::Poll { hold }, routes::poll(region.name()), seal(poll), budget)
        };
        let answer = self.link.ask(request, |bytes| Answer::read(bytes, poll.nonce)).await;
        let was_sent = !matches!(answer, Err(Failure::Budget));
        if (hold.is_none() && was_sent) || matches!(answer, Ok(Answer::Reply(_))) {
            self.polled_at.lock().insert(region.name().clone(), Instant::now());
        }
        match &answer {
            Ok(Answer::Reply(reply)) => {
                self.tablet.note(Contact::Accepted);
                if self.hear(&reply.standing) && reply.next != Next::Unassigned {
                    region.note_mode(reply.next_round_ms.is_some());
                }
                self.note_receipts(region, reply);
                let next_round = reply.next_round_ms.map(|ms| Duration::from_millis(ms.into()));
                if self.rounds.lock().learn(region.name(), next_round) {
                    self.tablet.upload_is_due().notify_one();
                }
            }
            Err(failure) if !failure.refuses_token() => {}
            Ok(Answer::Wipe) | Err(_) => self.tablet.note(Contact::Refused),
        }
        answer
    }

    /// Resolves once a download has had its turn, and another region wants one.
    async fn until_turn_is_over(&self, is_awaited: bool) {
        let least = self.traffic().received + LEAST_TURN_BYTES;
        // Beside this and the turn, each that waits for the lane has a reference to it.
        let has_queue = || Arc::strong_count(&self.downloads) > 2;
        let is_wanted = || is_awaited || (has_queue() && self.followed().len() > 1);
        sleep(TURN_TIME).await;
        while !is_wanted() || self.traffic().received < least {
            sleep(TURN_TIME / 15).await;
        }
    }

    /// Takes a region's error out of the status whenever its download has gained ground. A turn may
    /// last for hours, and one that fails again says so.
    async fn clear_errors_as_bytes_come(&self, region: &T::Region) -> Infallible {
        loop {
            let least = self.traffic().received + LEAST_TURN_BYTES;
            while self.traffic().received < least {
                self.link.moved.notified().await;
            }
            self.report(Activity::Download(region.name().clone()), None);
        }
    }

    /// Downloads and installs one part of a step, and says whether that was the last. A part may take
    /// hours, so it gives way to other regions.
    async fn take_step(
        &self,
        turn: &mut Turn<T::Region>,
        region: &Arc<T::Region>,
        step: Step,
        download: Option<<T::Region as Region>::Download>,
    ) -> Attempt<bool> {
        if !self.skips_survey(region, &step) {
            Box::pin(self.survey_before_installing(None, &turn.budget)).await?;
        }
        let download = match download {
            Some(download) => download,
            None => {
                let step = step.clone();
                let begin = |_: &T, region: &T::Region, steps: &mut Downloads<T::Region>| {
                    let download = region.begin(step.clone());
                    download.map(|it| _ = steps.insert(region.name().clone(), (step, it)))
                };
                self.offload_with_steps(turn, region, begin).await?;
                turn.lane().work.remove(region.name()).expect("it has just begun").1
            }
        };
        let budget = &turn.budget.clone();
        let source = Remote { link: &self.link, region: &**region, host: &self.host, budget };
        let first = T::Region::first_records(&download);
        let is_pack = matches!(step.route, Route::Pack { .. });
        // It stays among the steps between turns, so that a sync's timeout loses none of it.
        let (is_awaited, entry) = (turn.is_awaited, turn.lane().work.entry(region.name().clone()));
        let mut kept = entry.insert_entry((step, download));
        let downloaded = tokio::select! {
            biased;
            part = region.download(&mut kept.get_mut().1, &source) => part,
            never = self.clear_errors_as_bytes_come(region) => match never {},
            order = Box::pin(self.until_order(region, first, is_pack, budget)) => {
                return self.obey(turn, region, order).await.map(|()| false);
            }
            () = self.until_turn_is_over(is_awaited) => return Ok(false),
        };
        let (step, download) = kept.remove();
        let part = match downloaded {
            Ok(part) => part,
            Err(error @ cellsync_replica::Error::Source(_)) => {
                let failure = Failure::from(error);
                // After a fault of the device's own, such as a full disk, the step begins afresh.
                if !matches!(failure, Failure::Local(_)) {
                    turn.lane().work.insert(region.name().clone(), (step, download));
                }
                return Err(failure);
            }
            Err(error @ cellsync_replica::Error::Index(_)) => return Err(error.into()),
            Err(error) => {
                if is_pack {
                    // The cloud then makes the same pack again, and what has arrived of it counts.
                    self.goals.lock().insert(region.name().clone(), step.target.version);
                }
                self.offload_in(turn, region, |_, region| region.abandon()).await;
                return Err(error.into());
            }
        };
        let installed = step.clone();
        let is_last = self
            .offload_in(turn, region, move |_, region| region.install(&installed, part))
            .await??;
        let first_now = T::Region::first_records(&download);
        if first == FirstRecords::Coming && first_now == FirstRecords::At(step.target.version) {
            // The step may be old, and no poll so far could have its first records renewed.
            self.polled_at.lock().remove(region.name());
        }
        if !is_last && first_now != FirstRecords::AheadOfTheRest {
            turn.lane().work.insert(region.name().clone(), (step, download));
        }
        Ok(is_last)
    }
}
