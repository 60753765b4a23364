//! One device's sync: its background loops, and what they share with the syncs that callers await.
//!
//! Uploads and downloads run side by side, each in its own *lane*. The loops and any number of
//! [`Syncer::sync`] calls take turns in a lane, one attempt each. A held poll waits outside it.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use cellsync_host::Host;
use cellsync_protocol::Token;
use futures::FutureExt;
use futures::future::{join, select_all};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::backoff::{Backoff, SharedBackoffs, jitter};
use crate::batch::{Destination, WriteSet};
use crate::budget::Budget;
use crate::download::Downloads;
use crate::failure::{Attempt, Failure};
use crate::hold::{HoldLength, PollRate};
use crate::link::Link;
use crate::pace::LONGEST_UPLOAD_BYTES;
use crate::queue::Goal;
use crate::rounds::{Rounds, Timing};
use crate::survey::Surveyed;
use crate::upload::{Uploaded, Uploads};
use crate::urls::{Urls, base_url};
use crate::{Error, LocalError, Region, Tablet, Transport};

/// The mean pause after the cloud has said that it has no step ready.
pub(crate) const WAIT_PAUSE: Duration = Duration::from_millis(200);
/// A node that is too busy relays for others, so this much of its `Retry-After` holds for every URL.
const SHARED_REST: Duration = Duration::from_secs(4);
/// One open in so many starts at a random URL. An app whose every life is too short to leave a lost
/// node would otherwise never reach another.
const BLIND_ONE_IN: u8 = 16;
/// A longer setting is as good as endless, and sums with it would overflow.
const LONGEST_WAIT: Duration = Duration::from_secs(365 * 24 * 3600);

/// Where the cloud is, and how patient to be with it.
#[derive(Clone, Debug)]
pub struct Settings {
    /// The URLs of its nodes or proxies. A sync talks to no others.
    pub urls: Vec<String>,
    /// Allows `http://` beyond loopback.
    // Off by default, as the network would see the keys and the data. It saves the handshakes and
    // certificates; that gain was not measured, though plain HTTP was the control in
    // journal/bugs/tls-on-a-brief-link.md. Turn it on only on a private network, behind a proxy
    // that ends TLS.
    pub allow_http: bool,
    /// The mean time between polls, if the region never rests.
    pub poll_interval: Duration,
    /// A request that makes next to no progress for this long has failed.
    pub stall_timeout: Duration,
    /// The most bytes in an upload, before the frame that runs over.
    pub upload_bytes: usize,
    /// Random, and the same at each open of one folder. It shows the cloud two devices with one token.
    pub folder_id: [u8; 4],
}

impl Default for Settings {
    fn default() -> Settings {
        Settings {
            urls: Vec::new(),
            allow_http: false,
            poll_interval: Duration::from_secs(5),
            stall_timeout: Duration::from_secs(10),
            upload_bytes: LONGEST_UPLOAD_BYTES,
            folder_id: [0; 4],
        }
    }
}

impl Settings {
    /// Checks the URLs, and returns them in their usual form.
    pub fn checked_urls(&self) -> Result<Vec<String>, Error> {
        self.urls.iter().map(|url| base_url(url, self.allow_http)).collect()
    }
}

/// Bytes of bodies.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Traffic {
    /// In requests.
    pub sent: u64,
    /// In replies.
    pub received: u64,
}

/// Work that can fail. If several do, the status shows the first.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Activity {
    Download(Arc<str>),
    /// A survey, or any other upload with no writes.
    Question,
    /// Its error stays until writes get through, however many questions are answered.
    Upload(Destination),
    /// Some writes can't be sent until an operator has acted.
    Stranded,
}

/// Keeps one device in step with the cloud. Its futures need a tokio runtime, and may be dropped at
/// any await.
pub struct Syncer<T: Tablet> {
    pub(crate) host: Host,
    pub(crate) tablet: Arc<T>,
    pub(crate) link: Arc<Link>,
    poll_interval: Duration,
    pub(crate) upload_bytes: usize,
    pub(crate) uploads: tokio::sync::Mutex<Lane<Uploads>>,
    pub(crate) downloads: Arc<tokio::sync::Mutex<Lane<Downloads<T::Region>>>>,
    pub(crate) surveyed: Mutex<Surveyed>,
    pub(crate) rounds: Mutex<Rounds>,
    /// Writes that a region with a damaged log can't take. They wait for the next survey.
    pub(crate) set_aside: Mutex<WriteSet>,
    /// Held during a call that changes the device's writes, which may outlast the future that made it.
    changing_writes: Arc<tokio::sync::Mutex<()>>,
    /// The former regions that the cloud no longer serves to the device.
    pub(crate) unserved: Mutex<BTreeSet<Arc<str>>>,
    /// By region, the head that the cloud had when the device last began to catch up.
    pub(crate) goals: Mutex<BTreeMap<Arc<str>, u64>>,
    /// By region, when a poll was last answered, or one that wasn't held last failed.
    pub(crate) polled_at: Mutex<BTreeMap<Arc<str>, Instant>>,
    /// When the answer to an upload last showed that the device's token and regions stand.
    pub(crate) had_no_order_at: Mutex<Option<Instant>>,
    pub(crate) hold_length: Mutex<HoldLength>,
    /// Has held polls check that they still tell the truth about the device.
    pub(crate) changed: Notify,
    /// Has a download give its turn to a seeding.
    pub(crate) seeding_waits: Notify,
    /// Ends the loops' pauses, once an attempt has succeeded after a failure.
    mended: Notify,
    shared_backoffs: Mutex<SharedBackoffs>,
    /// What is going wrong now.
    errors: Mutex<BTreeMap<Activity, String>>,
    /// The regions whose downloads are failing on the device, and so don't hold files back.
    pub(crate) stuck: Mutex<BTreeSet<Arc<str>>>,
}

#[derive(Default)]
pub(crate) struct Lane<W> {
    pub work: W,
    /// When the cloud has asked to be tried again, and a random time to add, so that a fleet spreads out.
    rest: Option<(Instant, Duration)>,
}

impl<W> Lane<W> {
    /// Waits for as long as the cloud has asked, and at least for `url_rest`.
    pub async fn wait(&mut self, link: &Link, url_rest: Duration) {
        link.rest_until(self.end_of_rest(url_rest)).await;
    }

    pub fn end_of_rest(&self, url_rest: Duration) -> Instant {
        let (end, spread) = self.rest.unwrap_or((Instant::now(), Duration::ZERO));
        if url_rest.is_zero() { end } else { end.max(Instant::now() + url_rest + spread) }
    }
}

impl<T: Tablet> Syncer<T> {
    /// It sends nothing until one of its futures runs.
    pub fn new(
        host: Host,
        tablet: Arc<T>,
        transport: Arc<dyn Transport>,
        token: &Token,
        settings: &Settings,
    ) -> Result<Syncer<T>, Error> {
        let mut urls = settings.checked_urls()?;
        if urls.is_empty() {
            return Err(Error::Invalid("a sync needs a cloud's URL".into()));
        }
        // Each device has an order of its own, so that a lost node's devices spread over all the rest.
        urls.sort_by_cached_key(|_| host.random::<4>());
        let mut urls = Urls::new(urls);
        let is_blind = host.random::<1>()[0].is_multiple_of(BLIND_ONE_IN);
        if let Some(region) = token.regions.first().filter(|_| !is_blind) {
            urls = urls.starting_at_writer_of(region);
        }
        let session = [settings.folder_id, host.random()].map(hex::encode).join(".");
        let stall_timeout = settings.stall_timeout.min(LONGEST_WAIT);
        let link = Link::new(transport, urls, token, session, stall_timeout);
        Ok(Syncer {
            host,
            tablet,
            link: Arc::new(link),
            poll_interval: settings.poll_interval.min(LONGEST_WAIT),
            upload_bytes: settings.upload_bytes,
            uploads: Default::default(),
            downloads: Default::default(),
            surveyed: Mutex::default(),
            rounds: Mutex::default(),
            set_aside: Mutex::default(),
            changing_writes: Arc::default(),
            unserved: Mutex::default(),
            goals: Mutex::default(),
            polled_at: Mutex::default(),
            had_no_order_at: Mutex::default(),
            hold_length: Mutex::default(),
            mended: Notify::new(),
            changed: Notify::new(),
            seeding_waits: Notify::new(),
            shared_backoffs: Mutex::default(),
            errors: Mutex::default(),
            stuck: Mutex::default(),
        })
    }

    /// The bytes sent and received so far.
    pub fn traffic(&self) -> Traffic {
        self.link.traffic()
    }

    /// What is going wrong now. A download's error goes before an upload's.
    pub fn last_error(&self) -> Option<String> {
        self.errors.lock().values().next().cloned()
    }

    /// Ends any held poll that the device has outgrown, as by finding damage in its region.
    pub fn recheck_held_polls(&self) {
        self.changed.notify_waiters();
    }

    /// Uploads writes as they are made, or in their region's next [round](crate::rounds).
    pub async fn upload_forever(&self) {
        let mut backoff = Backoff::default();
        // The writes whose time has come, and those of them that must not wait in the cloud either.
        let (mut due, mut urgent) = (Goal::of(&[]), Goal::of(&[]));
        loop {
            let streams = self.tablet.streams();
            let unsent = self.sendable(streams.clone(), &Goal::default());
            let timing = self.rounds.lock().timing(&streams, &unsent);
            let mut wake_at = Instant::now() + LONGEST_WAIT;
            match timing {
                Timing::Idle => {}
                Timing::Round(start) if start > Instant::now() => wake_at = start,
                Timing::Round(_) | Timing::Urgent => {
                    self.rounds.lock().end_wait();
                    due = Goal::of(&unsent);
                }
            }
            if timing == Timing::Urgent {
                urgent = Goal::of(&unsent);
            }
            if self.has_uploads(&due) {
                let is_only_check = unsent.is_empty() && !self.surveyed.lock().is_due();
                let goal = Goal::all(self.sendable(unsent, &urgent).is_empty());
                match self.upload(&goal, &Budget::default()).await {
                    Ok(Uploaded::Writes) => backoff.reset(),
                    Ok(Uploaded::Nothing) => backoff.note_answer(),
                    // New writes don't wait out the pause after a check for conflicts.
                    Err(failure) if is_only_check => {
                        let pause = backoff.after(&self.host, &failure);
                        let is_due = self.tablet.upload_is_due().notified();
                        self.pause(timeout(pause, is_due).map(drop)).await
                    }
                    Err(failure) => self.pause(sleep(backoff.after(&self.host, &failure))).await,
                }
                continue;
            }
            backoff.reset();
            self.recheck_held_polls();
            let next_survey = self.surveyed.lock().due().unwrap_or(wake_at);
            _ = timeout_at(next_survey.min(wake_at), self.tablet.upload_is_due().notified()).await;
        }
    }

    /// Pauses a loop. After a long failure that may be minutes, unless other work shows that it is over.
    async fn pause(&self, pause: impl Future<Output = ()>) {
        let mended = async { tokio::join!(self.mended.notified(), sleep(SHARED_REST)) };
        tokio::select! { biased; _ = mended => {}, () = pause => {} }
    }

    /// Polls each region, and downloads what is new.
    pub async fn download_forever(&self) {
        loop {
            let regions = self.tablet.regions();
            let is_current = || Arc::ptr_eq(&regions, &self.tablet.regions());
            let followed = self.followed();
            let loops = followed.iter().map(|it| self.keep_in_step(it, &is_current).boxed());
            select_all(loops).await;
        }
    }

    /// Keeps one region in step for as long as it is followed, and the device's regions stay the same.
    async fn keep_in_step(&self, region: &Arc<T::Region>, is_current: &(impl Fn() -> bool + Sync)) {
        let (mut backoff, mut rate) = (Backoff::default(), PollRate::default());
        // While the region is in step, the tag of the settings that the cloud last gave.
        let mut settings = None::<String>;
        let mut shared_backoff = None;
        while is_current() && self.is_followed(region) {
            let mut held = None;
            if let Some(settings) = settings {
                sleep(rate.take(self.poll_interval, Instant::now())).await;
                let sent = Instant::now();
                held = self.hold_poll(region, settings.clone(), is_current).await;
                if let Some(held) = &held {
                    rate.note_answer(sent.elapsed(), held.has_news(&settings), self.poll_interval);
                }
            }
            let (received, version) = (self.traffic().received, region.version());
            let outcome = self.download(region, held, &Budget::default(), false, &[]).await;
            settings = outcome.as_ref().ok().and_then(|outcome| outcome.in_step.clone());
            match outcome {
                _ if !is_current() => {}
                Ok(outcome) => {
                    backoff.note_turn(outcome.in_step.is_some() || region.version() > version);
                    shared_backoff.take();
                    if outcome.must_wait {
                        sleep(jitter(&self.host, WAIT_PAUSE.min(self.poll_interval))).await;
                    }
                }
                Err(failure) => {
                    if failure.is_after_progress(self.traffic().received - received) {
                        backoff.note_turn(false);
                    }
                    let symptom = failure.costly_symptom().filter(|_| backoff.keeps_failing());
                    let own_pause = sleep(backoff.after(&self.host, &failure));
                    let Some(symptom) = symptom else {
                        self.pause(own_pause).await;
                        continue;
                    };
                    let shared = shared_backoff.insert(self.shared_backoffs.lock().join(symptom));
                    let in_turn = async {
                        let mut turn = shared.lock().await;
                        sleep(turn.after(&self.host, &failure)).await;
                    };
                    // A new symptom's backoff starts afresh, so the region's own goes on growing.
                    self.pause(join(own_pause, in_turn).map(drop)).await;
                }
            }
        }
    }

    pub(crate) fn first_region(&self) -> Arc<T::Region> {
        self.tablet.regions().all[0].clone()
    }

    /// Runs a call that changes the device's writes, once any earlier one has finished.
    pub(crate) async fn change_writes(
        &self,
        change: impl FnOnce(&T) -> Result<(), LocalError> + Send + 'static,
    ) -> Attempt<()> {
        let turn = self.changing_writes.clone().lock_owned().await;
        let tablet = self.tablet.clone();
        Ok(self.host.offload(move || (change(&tablet), turn).0).await?)
    }

    /// Runs a call that may block. It keeps the device open until it has finished.
    pub(crate) async fn offload<V: Send + 'static>(
        &self,
        region: &Arc<T::Region>,
        work: impl FnOnce(&T, &T::Region) -> V + Send + 'static,
    ) -> V {
        let (region, tablet) = (region.clone(), self.tablet.clone());
        let work = move || {
            let value = work(&tablet, &region);
            // Whoever waits for the device to be let go expects its files to be closed by then.
            drop(region);
            value
        };
        self.host.offload(work).await
    }

    /// Notes an attempt's outcome for the status, and any wish of the cloud's for a pause.
    pub(crate) fn conclude<W, V>(
        &self,
        lane: &mut Lane<W>,
        activity: Activity,
        outcome: &Attempt<V>,
    ) {
        self.note_for_files(&activity, outcome);
        let failure = outcome.as_ref().err();
        match failure {
            Some(Failure::Budget) => return,
            None | Some(Failure::Local(_) | Failure::Gone | Failure::Mismatch) => {}
            Some(_) => self.surveyed.lock().may_finalize = false,
        }
        if let Some(pause) = failure.and_then(Failure::retry_after) {
            let shared = pause.min(SHARED_REST);
            let end = Instant::now() + shared + jitter(&self.host, shared / 4);
            lane.rest = Some((end, jitter(&self.host, pause / 4)));
        }
        if failure.is_none() && matches!(activity, Activity::Upload(_)) {
            self.report(Activity::Question, None);
        }
        self.report(activity, failure.map(ToString::to_string));
    }

    /// Notes what is going wrong with an activity, or that nothing is.
    pub(crate) fn report(&self, activity: Activity, error: Option<String>) {
        let mut errors = self.errors.lock();
        let Some(error) = error else {
            return errors.remove(&activity).map_or((), |_| self.mended.notify_waiters());
        };
        if !errors.contains_key(&activity) {
            tracing::warn!(?activity, "{error}");
        }
        errors.insert(activity, error);
        self.recheck_held_polls();
    }

    /// Forgets the errors of uploads that are no longer needed, and reports writes that can't be sent.
    pub(crate) fn review_upload_errors(&self) {
        let everything = Goal::default();
        let unsent = self.sendable(self.tablet.streams(), &everything);
        let has_uploads = !unsent.is_empty() || self.has_uploads(&everything);
        self.errors.lock().retain(|activity, _| match activity {
            Activity::Upload(destination) => unsent.iter().any(|it| it.home == *destination),
            Activity::Question => has_uploads,
            Activity::Download(_) | Activity::Stranded => true,
        });
        self.report(Activity::Stranded, self.why_stranded(&everything).map(|it| it.to_string()));
    }

    pub(crate) fn has_download_error(&self, region: &T::Region) -> bool {
        self.errors.lock().contains_key(&Activity::Download(region.name().clone()))
    }
}

impl<T: Tablet> fmt::Debug for Syncer<T> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Syncer").field("link", &self.link).finish_non_exhaustive()
    }
}
