//! What every part of a node shares.

mod claim;
mod clock;
mod killed;
mod metrics;
mod publish_tuning;
mod sightings;
mod tuning;

use std::sync::Arc;
use std::sync::atomic::AtomicU32;
use std::time::Duration;

use cellsync_host::Host;
pub(crate) use claim::is_claim;
pub use clock::{BootTime, Mark, Moment, StoreClock};
use futures::FutureExt;
use killed::KillSwitch;
pub use metrics::Metrics;
use object_store::ObjectStore;
pub use publish_tuning::PublishTuning;
pub use sightings::{Era, Sighting, Sightings};
use tokio::sync::{oneshot, watch};
use tokio::time::Instant;
pub use tuning::Tuning;

use crate::limits::{JobLimits, RateLimiter};
use crate::store::Store;
use crate::{Error, Result};

/// How far apart two calendars may be that are both right.
pub const CALENDAR_SKEW_MS: u64 = 60_000;

/// A node's surroundings, and the owner of its tasks.
#[derive(Debug)]
pub struct Context {
    /// The node's name in its cluster.
    pub name: String,
    pub host: Host,
    pub store: Store,
    pub clock: StoreClock,
    pub sightings: Sightings,
    pub tuning: Tuning,
    pub metrics: Arc<Metrics>,
    pub jobs: JobLimits,
    pub poll_rate: RateLimiter,
    pub commit_rate: RateLimiter,
    /// How many of its commands take the store's [claim] for theirs.
    claims: AtomicU32,
    /// When the last renewal of such a claim began.
    claim_renewed: watch::Sender<Instant>,
    started: Instant,
    killed: KillSwitch,
}

impl Context {
    pub fn new(name: &str, host: Host, objects: Arc<dyn ObjectStore>, tuning: Tuning) -> Arc<Self> {
        let metrics = Arc::new(Metrics::default());
        Arc::new(Context {
            name: name.into(),
            store: Store::new(objects, tuning.store_timeout, metrics.clone()),
            jobs: JobLimits::default(),
            poll_rate: RateLimiter::for_store_calls(tuning.pace),
            commit_rate: RateLimiter::for_store_calls(tuning.pace),
            clock: StoreClock::new(host.clock.unix_ms(), tuning.longest_restart()),
            sightings: Sightings::default(),
            claims: AtomicU32::new(0),
            claim_renewed: watch::Sender::new(Instant::now()),
            started: Instant::now(),
            killed: KillSwitch::default(),
            host,
            tuning,
            metrics,
        })
    }

    /// The [store's time](StoreClock). Whatever can expire is dated by this, and not by the calendar.
    pub fn steady_unix_ms(&self) -> u64 {
        self.clock.now_ms()
    }

    pub fn now(&self) -> Moment {
        Moment { store_ms: Some(self.steady_unix_ms()), unix_ms: self.host.clock.unix_ms() }
    }

    /// Takes in when another node wrote something. Releases before 0.2.0 gave no `store_ms`.
    pub fn note_time(&self, unix_ms: u64, store_ms: Option<u64>) -> Moment {
        self.clock.reach(store_ms.unwrap_or(0));
        let is_past = unix_ms <= self.steady_unix_ms() + CALENDAR_SKEW_MS;
        Moment { store_ms: store_ms.or(is_past.then_some(unix_ms)), unix_ms }
    }

    /// Whether a date is too far ahead to be of the store's time. Earlier releases dated all by
    /// their own calendars, and such a date says nothing of an age.
    pub fn is_in_future(&self, ms: u64) -> bool {
        ms > self.steady_unix_ms() + self.tuning.collect_interval.as_millis() as u64
    }

    /// How long the node has run.
    pub fn uptime(&self) -> Duration {
        self.started.elapsed()
    }

    /// What was logged before this time has passed its retention.
    pub fn expired_before_ms(&self) -> u64 {
        let retention = self.tuning.retention + self.clock.unproven();
        self.steady_unix_ms().saturating_sub(retention.as_millis() as u64)
    }

    /// Starts a task that ends, at the latest, when the node is killed.
    pub fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        tokio::spawn(self.until_killed(task));
    }

    /// Runs `work` to its end, even if the caller stops waiting for it.
    pub async fn detach<T: Send + 'static>(
        &self,
        work: impl Future<Output = T> + Send + 'static,
    ) -> Result<T> {
        let (sender, outcome) = oneshot::channel();
        self.spawn(work.map(|done| drop(sender.send(done))));
        outcome.await.map_err(|_| stopped())
    }

    /// Runs `work` until it ends or the node is killed, after which it takes no further step.
    pub fn until_killed<F: Future>(
        &self,
        work: F,
    ) -> impl Future<Output = Option<F::Output>> + use<F> {
        self.killed.guard(work)
    }

    pub fn kill(&self) {
        self.killed.throw();
    }
}

/// The error of work that the node dropped.
pub fn stopped() -> Error {
    Error::Unavailable("the node stopped before it finished".into())
}
