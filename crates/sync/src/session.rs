//! A sync that a caller waits for: what it must reach, and when it gives up.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout};
use tokio_util::sync::CancellationToken;

use crate::backoff::{Backoff, jitter};
use crate::budget::{Budget, MESSAGE_BYTES};
use crate::download::{Head, Outcome};
use crate::link::Polls;
use crate::queue::Goal;
use crate::syncer::{Activity, WAIT_PAUSE};
use crate::turns::Turns;
use crate::upload::Uploaded;
use crate::{Contact, Error, Region, Syncer, Tablet, Traffic};

/// The least time between two calls of a watcher.
const WATCH_INTERVAL: Duration = Duration::from_millis(200);
/// The most that a sync waits at its end to tell the cloud how far it has got.
pub(crate) const LAST_POLL_TIME: Duration = Duration::from_secs(1);
/// The least budget on which a sync must get somewhere.
const LEAST_BUDGET_BYTES: u64 = 10_000;

/// How far a sync has got.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Progress {
    /// Bytes of request bodies since the sync began.
    pub sent_bytes: u64,
    /// Bytes of reply bodies since the sync began.
    pub received_bytes: u64,
    /// Local writes that the cloud has yet to confirm.
    pub pending: u64,
    /// How many records a search covers.
    pub count: u64,
    /// How many records the regions will have after the downloads under way.
    pub target_count: u64,
}

/// Is told how a sync is going. It must return quickly.
pub type Watcher = Arc<dyn Fn(Progress) + Send + Sync>;

/// When a sync should give up, and who watches it. Whatever it has done by then is kept.
#[derive(Clone, Default)]
pub struct SyncOptions {
    /// The time allowed.
    pub timeout: Option<Duration>,
    /// The bytes allowed, sent and received together.
    pub max_bytes: Option<u64>,
    /// Cancel a clone of this to stop the sync.
    pub cancel: CancellationToken,
    /// Called a few times a second while bytes move, and at the end.
    pub watcher: Option<Watcher>,
}

impl SyncOptions {
    /// A sync that gives up after `timeout`.
    pub fn within(timeout: Duration) -> SyncOptions {
        SyncOptions { timeout: Some(timeout), ..SyncOptions::default() }
    }
}

impl fmt::Debug for SyncOptions {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("SyncOptions")
            .field("timeout", &self.timeout)
            .field("max_bytes", &self.max_bytes)
            .finish_non_exhaustive()
    }
}

/// One call of [`Syncer::sync`].
struct Session<'a, T: Tablet> {
    syncer: &'a Syncer<T>,
    options: &'a SyncOptions,
    start: Traffic,
    /// [`Link::polls`](crate::link::Link::polls) at the start.
    polls: Polls,
    budget: Budget,
    /// The writes that had been made at the start.
    goal: Goal,
}

impl<T: Tablet> Syncer<T> {
    /// Returns once every earlier write is confirmed or refused, and every write that the cloud had
    /// confirmed is installed. It retries through cuts, within the limits of `options`.
    pub async fn sync(&self, options: &SyncOptions) -> Result<(), Error> {
        let goal = Goal::of(&self.tablet.streams());
        self.tablet.ask_again();
        if self.why_stranded(&goal).is_some() {
            // An operator may have acted since the last one.
            self.surveyed.lock().make_due();
        }
        let (start, budget) = (self.traffic(), Budget::new(options.max_bytes));
        let session =
            Session { syncer: self, options, start, polls: self.link.polls(), budget, goal };
        let _hurry = options.timeout.and_then(|time| self.link.hurry(time));
        let versions_before = self.versions();
        let outcome = tokio::select! {
            biased;
            () = options.cancel.cancelled() => Err(Error::Cancelled),
            outcome = session.run() => outcome,
            never = self.link.ask_early() => match never {},
            () = session.watch() => Err(Error::Budget),
            () = sleep(options.timeout.unwrap_or(Duration::MAX)) => Err(self.time_out()),
        };
        let outcome = outcome.map_err(|error| match error {
            Error::Budget => session.why_no_budget_like_it_will_do().unwrap_or(error),
            error => error,
        });
        let has_news = match outcome {
            Ok(()) => self.versions() != versions_before,
            Err(Error::Budget) => self.followed().iter().any(|it| it.first_download().is_some()),
            Err(_) => false,
        };
        if has_news {
            _ = timeout(LAST_POLL_TIME, self.show_versions(&session.budget)).await;
        }
        session.tell_watcher();
        outcome
    }

    fn versions(&self) -> Vec<(Arc<str>, Option<u64>)> {
        let regions = self.tablet.regions();
        regions.assigned().iter().map(|region| (region.name().clone(), region.version())).collect()
    }

    /// The error for a sync that ran out of time. The status shows it until a poll is answered.
    fn time_out(&self) -> Error {
        let timeout = Error::Timeout { cause: None }.to_string();
        let cause = self.last_error().filter(|error| *error != timeout);
        if cause.is_none() {
            self.report(Activity::Download(self.first_region().name().clone()), Some(timeout));
        }
        Error::Timeout { cause }
    }
}

impl<T: Tablet> Session<'_, T> {
    async fn run(&self) -> Result<(), Error> {
        for round in 0.. {
            let was_drained = self.is_drained();
            // Beside uploads, downloads get half of the budget, so that neither can starve the other.
            let half = (!was_drained).then(|| self.budget.half());
            let for_downloads = half.as_ref().map_or(&self.budget, |half| &half.own);
            let (drained, caught_up) =
                tokio::join!(biased; self.drain(), self.catch_up(was_drained, for_downloads));
            drop(half);
            match drained {
                Err(Error::Budget) => self.drain().await?,
                // Only a poll hears of an order to wipe.
                Err(Error::Unauthorized(_)) if matches!(caught_up, Err(Error::Unauthorized(_))) => {
                    return caught_up;
                }
                drained => drained?,
            }
            // Only a poll made after the last upload shows what that upload has led to.
            if was_drained && (caught_up.is_err() || self.is_drained()) {
                return caught_up.and(self.syncer.why_stranded(&self.goal).map_or(Ok(()), Err));
            }
            if round > 1 {
                // The cloud keeps losing writes, or saying so.
                sleep(WAIT_PAUSE).await;
            }
        }
        Ok(())
    }

    /// A sync succeeds only once it has polled every region itself. So if fewer polls have taken its
    /// whole budget, no repeat of it ever will.
    fn why_no_budget_like_it_will_do(&self) -> Option<Error> {
        let allowed = self.options.max_bytes.filter(|&bytes| bytes >= LEAST_BUDGET_BYTES)?;
        let (now, regions) = (self.syncer.link.polls(), self.syncer.followed().len() as u64);
        let bytes = now.bytes - self.polls.bytes;
        let each = bytes.checked_div(now.count - self.polls.count)?;
        let Traffic { sent, received } = self.traffic();
        let has_only_polled = sent + received <= bytes + each;
        (has_only_polled && regions * each + MESSAGE_BYTES > allowed).then(|| {
            let enough = regions * (each + each / 4) + LEAST_BUDGET_BYTES;
            Error::Invalid(format!(
                "max_bytes is {allowed}, which is too few to ask about all {regions} regions: allow {enough}"
            ))
        })
    }

    fn is_drained(&self) -> bool {
        !self.syncer.has_uploads(&self.goal)
    }

    async fn drain(&self) -> Result<(), Error> {
        let (syncer, mut backoff) = (self.syncer, Backoff::default());
        while !self.is_drained() {
            match syncer.upload(&self.goal, &self.budget).await {
                Ok(Uploaded::Writes) => backoff.reset(),
                Ok(Uploaded::Nothing) => backoff.note_answer(),
                Err(failure) => {
                    let (region, urls) = (syncer.first_region(), syncer.link.url_count());
                    backoff.pause_or_give_up(&syncer.host, failure, region.name(), urls).await?;
                }
            }
        }
        Ok(())
    }

    /// Brings each region in turn to the head that the cloud has now. Beside a drain it stops when
    /// that does, since the next round's heads are the ones that count, and they only move further off.
    async fn catch_up(&self, was_drained: bool, budget: &Budget) -> Result<(), Error> {
        let (syncer, mut turns, mut heads) = (
            self.syncer,
            Turns::new(&self.syncer.host, self.syncer.link.url_count()),
            BTreeMap::new(),
        );
        while was_drained || !self.is_drained() {
            let followed = syncer.followed();
            let due = Vec::from_iter(followed.iter().filter(|it| !has_reached(&***it, &heads)));
            let Some(region) = turns.among(&due) else {
                return turns.outcome(syncer.tablet.regions().assigned().iter());
            };
            let (received, version) = (syncer.traffic().received, region.version());
            match syncer.download(region, None, budget, due.len() > 1, &turns.given_up()).await {
                Ok(Outcome { head, in_step, must_wait }) => {
                    turns.note_turn(&**region, in_step.is_some() || region.version() > version);
                    turns.pass();
                    if let Some(head) = head {
                        heads.entry(region.name().clone()).or_insert(head);
                    }
                    if in_step.is_none() && has_reached(&**region, &heads) {
                        // A step that took several turns has got there, with no poll to say so.
                        let named_ms = heads[region.name()].named_ms;
                        syncer.tablet.note(Contact::InStep(region.name(), named_ms));
                    }
                    let needs_repair = in_step.is_some() && !has_reached(&**region, &heads);
                    if needs_repair {
                        syncer.offload(region, |tablet, _| tablet.repair()).await;
                    }
                    if must_wait || needs_repair {
                        sleep(jitter(&syncer.host, WAIT_PAUSE)).await;
                    }
                }
                Err(failure) => {
                    if failure.is_after_progress(syncer.traffic().received - received) {
                        turns.note_turn(&**region, false);
                    }
                    turns.note_failure(&**region, failure).await;
                }
            }
        }
        Ok(())
    }

    fn traffic(&self) -> Traffic {
        let Traffic { sent, received } = self.syncer.traffic();
        Traffic { sent: sent - self.start.sent, received: received - self.start.received }
    }

    /// Keeps the watcher informed. It returns if more than the bytes allowed have moved all the same,
    /// as by the background loops.
    async fn watch(&self) {
        let mut told = Instant::now();
        loop {
            let moved = self.syncer.link.moved.notified();
            let Traffic { sent, received } = self.traffic();
            if self.options.max_bytes.is_some_and(|most| sent + received > most) {
                return;
            }
            moved.await;
            if told.elapsed() >= WATCH_INTERVAL {
                self.tell_watcher();
                told = Instant::now();
            }
        }
    }

    fn tell_watcher(&self) {
        let Some(watcher) = &self.options.watcher else { return };
        let Traffic { sent, received } = self.traffic();
        watcher(Progress {
            sent_bytes: sent,
            received_bytes: received,
            ..self.syncer.tablet.progress()
        });
    }
}

fn has_reached(region: &impl Region, heads: &BTreeMap<Arc<str>, Head>) -> bool {
    heads.get(region.name()).is_some_and(|head| region.version() >= Some(head.version))
}
