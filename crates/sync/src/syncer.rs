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
use futures::future::select_all;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, sleep_until};

use crate::budget::Budget;
use crate::download::Downloads;
use crate::failure::{Attempt, Backoff, Failure, jitter};
use crate::hold::{HoldLength, PollRate};
use crate::link::Link;
use crate::upload::Uploads;
use crate::urls::{Urls, base_url};
use crate::{Error, Region, Tablet, Transport};

/// The mean pause after the cloud has said that it has no step ready.
pub(crate) const WAIT_PAUSE: Duration = Duration::from_millis(200);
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
    // journal/tls-on-a-brief-link.md. Turn it on only on a private network, behind a proxy that
    // ends TLS.
    pub allow_http: bool,
    /// The mean time between polls, if the cloud holds none or the region never rests.
    pub poll_interval: Duration,
    /// A request that makes next to no progress for this long has failed.
    pub stall_timeout: Duration,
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

/// Work that can fail. If both do, the status shows the first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Activity {
    Download,
    Upload,
}

/// Keeps one device in step with the cloud. Its futures need a tokio runtime, and may be dropped at
/// any await.
pub struct Syncer<T: Tablet> {
    pub(crate) host: Host,
    pub(crate) tablet: Arc<T>,
    pub(crate) link: Arc<Link>,
    poll_interval: Duration,
    pub(crate) uploads: tokio::sync::Mutex<Lane<Uploads>>,
    pub(crate) downloads: Arc<tokio::sync::Mutex<Lane<Downloads<T::Region>>>>,
    /// The regions whose confirmed writes the cloud may have lost.
    pub(crate) to_recheck: Mutex<BTreeSet<Arc<str>>>,
    /// The regions of which a poll has brought the [`Briefing`](cellsync_protocol::Briefing).
    pub(crate) briefed: Mutex<BTreeSet<Arc<str>>>,
    /// When the former regions last joined them.
    pub(crate) rechecked_at: Mutex<Instant>,
    /// By region, the head that the cloud had when the device last began to catch up.
    pub(crate) goals: Mutex<BTreeMap<Arc<str>, u64>>,
    /// When a poll was last answered, or one that wasn't held last failed.
    pub(crate) polled_at: Mutex<Option<Instant>>,
    pub(crate) hold_length: Mutex<HoldLength>,
    /// Whether deletes have failed to follow the device, as on a full disk. They are then sent without.
    pub(crate) is_move_stuck: Mutex<bool>,
    /// Has held polls check that they still tell the truth about the device.
    pub(crate) changed: Notify,
    /// What is going wrong now, by activity and region.
    errors: Mutex<BTreeMap<(Activity, Arc<str>), String>>,
}

#[derive(Default)]
pub(crate) struct Lane<W> {
    pub work: W,
    /// When the cloud has asked to be tried again.
    not_before: Option<Instant>,
}

impl<W> Lane<W> {
    pub async fn wait(&mut self) {
        if let Some(instant) = self.not_before.filter(|&instant| instant > Instant::now()) {
            sleep_until(instant).await;
        }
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
        let urls = Urls::new(urls);
        let session = [settings.folder_id, host.random()].map(hex::encode).join(".");
        let stall_timeout = settings.stall_timeout.min(LONGEST_WAIT);
        let link = Link::new(transport, urls, token, session, stall_timeout);
        let syncer = Syncer {
            host,
            tablet,
            link: Arc::new(link),
            poll_interval: settings.poll_interval.min(LONGEST_WAIT),
            uploads: Default::default(),
            downloads: Default::default(),
            to_recheck: Mutex::default(),
            briefed: Mutex::default(),
            rechecked_at: Mutex::new(Instant::now()),
            goals: Mutex::default(),
            polled_at: Mutex::default(),
            hold_length: Mutex::default(),
            is_move_stuck: Mutex::default(),
            changed: Notify::new(),
            errors: Mutex::default(),
        };
        syncer.recheck_former_regions();
        Ok(syncer)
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

    /// Uploads writes as they are made.
    pub async fn upload_forever(&self) {
        let mut backoff = Backoff::default();
        loop {
            let (mut has_moved, mut failure) = (false, None);
            for region in &self.tablet.regions().all {
                if self.has_uploads(region, u64::MAX) {
                    match self.upload(region, u64::MAX, &Budget::default()).await {
                        Ok(()) => has_moved = true,
                        Err(error) => failure = Some(error),
                    }
                }
            }
            match failure {
                _ if has_moved => backoff.reset(),
                Some(failure) => backoff.pause(&self.host, &failure).await,
                None => {
                    self.recheck_held_polls();
                    self.tablet.upload_is_due().notified().await;
                }
            }
        }
    }

    /// Polls each region, and downloads what is new.
    pub async fn download_forever(&self) {
        loop {
            let regions = self.tablet.regions();
            let is_current = || Arc::ptr_eq(&regions, &self.tablet.regions());
            let loops =
                regions.assigned().iter().map(|region| self.follow(region, &is_current).boxed());
            select_all(loops).await;
        }
    }

    /// Keeps one region in step for as long as the device's regions stay the same.
    async fn follow(&self, region: &Arc<T::Region>, is_current: &(impl Fn() -> bool + Sync)) {
        let (mut backoff, mut rate) = (Backoff::default(), PollRate::default());
        // While the region is in step, the tag of the settings that the cloud last gave.
        let mut settings = None;
        while is_current() {
            let mut held = None;
            match settings {
                Some(settings) if self.link.features().hold => {
                    sleep(rate.take(self.poll_interval, Instant::now())).await;
                    held = self.hold_poll(region, settings).await;
                }
                Some(_) => sleep(jitter(&self.host, self.poll_interval)).await,
                None => {}
            }
            let received = self.traffic().received;
            let outcome = self.download(region, held, &Budget::default(), false).await;
            settings = outcome.as_ref().ok().and_then(|outcome| outcome.in_step.clone());
            match outcome {
                _ if !is_current() => {}
                Ok(outcome) => {
                    backoff.reset();
                    if outcome.must_wait {
                        sleep(jitter(&self.host, WAIT_PAUSE.min(self.poll_interval))).await;
                    }
                }
                Err(failure) => {
                    if failure.is_after_progress(self.traffic().received - received) {
                        backoff.reset();
                    }
                    backoff.pause(&self.host, &failure).await;
                }
            }
        }
    }

    /// Asks the cloud whether it still has the writes to former regions, which are not polled.
    pub(crate) fn recheck_former_regions(&self) {
        *self.rechecked_at.lock() = Instant::now();
        for region in self.tablet.regions().former() {
            if region.backlog().has_confirmed {
                self.recheck_marks(region);
            }
        }
    }

    /// Has the next upload check the cloud's marks for a region.
    pub(crate) fn recheck_marks(&self, region: &T::Region) {
        self.to_recheck.lock().insert(region.name().clone());
        self.tablet.upload_is_due().notify_one();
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
        region: &T::Region,
        outcome: &Attempt<V>,
    ) {
        let failure = outcome.as_ref().err();
        if matches!(failure, Some(Failure::Budget)) {
            return;
        }
        lane.not_before = failure
            .and_then(|failure| failure.retry_after())
            .map(|pause| Instant::now() + pause + jitter(&self.host, pause / 4));
        self.report(activity, region, failure.map(ToString::to_string));
    }

    /// Notes what is going wrong with an activity, or that nothing is.
    pub(crate) fn report(&self, activity: Activity, region: &T::Region, error: Option<String>) {
        let (mut errors, key) = (self.errors.lock(), (activity, region.name().clone()));
        let Some(error) = error else { return drop(errors.remove(&key)) };
        if !errors.contains_key(&key) {
            tracing::warn!(region = &**region.name(), ?activity, "{error}");
        }
        errors.insert(key, error);
        self.recheck_held_polls();
    }

    pub(crate) fn has_download_error(&self, region: &T::Region) -> bool {
        self.errors.lock().contains_key(&(Activity::Download, region.name().clone()))
    }
}

impl<T: Tablet> fmt::Debug for Syncer<T> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Syncer").field("link", &self.link).finish_non_exhaustive()
    }
}
