//! Keeping in step with the cloud.
//!
//! Uploads and downloads run side by side, each in its own *lane*. The background loops and any
//! number of [`Engine::sync`] calls take turns in a lane, one attempt each.

mod download;
mod failure;
mod link;
pub mod transport;
mod upload;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use cellsync_host::Host;
use cellsync_protocol::Token;
use tokio::time::{Instant, sleep, sleep_until};

use self::failure::{Attempt, Backoff, jitter};
use self::link::Link;
use crate::engine::Activity;
use crate::region::Region;
use crate::{Engine, Error, Options, Progress, Result, Status, SyncOptions, Transport};

/// The mean pause after the cloud has said that it has no step ready.
const WAIT_PAUSE: Duration = Duration::from_millis(200);
/// The least time between two calls of a watcher.
const WATCH_INTERVAL: Duration = Duration::from_millis(200);

/// The cloud, and what is under way with it.
#[derive(Debug)]
pub(crate) struct Cloud {
    link: Link,
    uploads: tokio::sync::Mutex<Lane<upload::Uploads>>,
    downloads: Arc<tokio::sync::Mutex<Lane<download::Downloads>>>,
    /// The regions of which a poll has said that the cloud lacks confirmed writes.
    doubted: parking_lot::Mutex<BTreeSet<Arc<str>>>,
}

#[derive(Debug, Default)]
struct Lane<T> {
    work: T,
    /// When the cloud has asked to be tried again.
    not_before: Option<Instant>,
}

impl<T> Lane<T> {
    fn wait(&self) -> impl Future<Output = ()> + use<T> {
        let not_before = self.not_before;
        async move {
            if let Some(instant) = not_before.filter(|&instant| instant > Instant::now()) {
                sleep_until(instant).await;
            }
        }
    }
}

impl Cloud {
    /// The cloud that `options` name, if they name one.
    pub fn new(
        host: &Host,
        transport: Arc<dyn Transport>,
        token: Option<&Token>,
        options: &Options,
    ) -> Result<Option<Cloud>> {
        let urls = options.cloud.iter().map(|url| link::base_url(url, options.allow_http));
        let urls = urls.collect::<Result<Vec<_>>>()?;
        match token {
            _ if urls.is_empty() => Ok(None),
            None => Err(Error::Invalid("a cloud's URL needs a token".into())),
            Some(token) => {
                // Devices start at different URLs, which spreads their load.
                let first = u16::from_le_bytes(host.random()).into();
                let link = Link::new(transport, urls, first, token, options);
                let (uploads, downloads, doubted) = Default::default();
                Ok(Some(Cloud { link, uploads, downloads, doubted }))
            }
        }
    }

    /// The bytes sent and received so far.
    pub fn traffic(&self) -> (u64, u64) {
        (self.link.sent_bytes.load(Relaxed), self.link.received_bytes.load(Relaxed))
    }
}

/// One call of [`Engine::sync`].
struct Session<'a> {
    engine: &'a Engine,
    cloud: &'a Cloud,
    options: &'a SyncOptions,
    /// [`Cloud::traffic`] at the start.
    start: (u64, u64),
    /// Each region's last write at the start.
    goals: Vec<(Arc<Region>, u64)>,
}

impl Engine {
    /// See [`crate::Device::sync_with`].
    pub async fn sync(&self, options: SyncOptions) -> Result<Status> {
        if self.0.context.is_plain {
            return Ok(self.status());
        }
        let unreachable = || Error::Invalid("a sync needs a token and a cloud's URL".into());
        let cloud = self.0.cloud.as_ref().ok_or_else(unreachable)?;
        let regions = self.0.regions.load_full();
        let goals =
            regions.all.iter().map(|region| (region.clone(), region.state().book.last())).collect();
        let session =
            Session { engine: self, cloud, options: &options, start: cloud.traffic(), goals };
        let outcome = tokio::select! {
            biased;
            () = options.cancel.cancelled() => Err(Error::Cancelled),
            outcome = session.run() => outcome,
            () = session.watch() => Err(Error::Budget),
            () = sleep(options.timeout.unwrap_or(Duration::MAX)) => Err(self.time_out()),
        };
        session.tell_watcher();
        // What the ledger would say can be asked of the cloud again.
        _ = self
            .offload(move |_| regions.all.iter().try_for_each(|region| region.save_ledger()))
            .await;
        outcome.map(|()| self.status())
    }

    /// The error for a sync that ran out of time. The status shows it until a poll is answered.
    fn time_out(&self) -> Error {
        let timeout = Error::Timeout { cause: None }.to_string();
        let cause = self.trouble().filter(|trouble| *trouble != timeout);
        if cause.is_none() {
            self.report(Activity::Download, &self.0.regions.load().all[0], Some(timeout));
        }
        Error::Timeout { cause }
    }

    /// Uploads writes as they are made. Without a cloud it waits for ever.
    pub async fn upload_forever(&self) {
        let (context, mut backoff) = (&self.0.context, Backoff::default());
        let Some(cloud) = &self.0.cloud else { return std::future::pending().await };
        loop {
            let (mut has_moved, mut failure) = (false, None);
            for region in &self.0.regions.load_full().all {
                has_moved |= self.has_uploads(cloud, region, u64::MAX)
                    && self
                        .upload(cloud, region, u64::MAX, u64::MAX)
                        .await
                        .map_err(|f| failure = Some(f))
                        .is_ok();
            }
            match failure {
                _ if has_moved => backoff.relax(),
                Some(failure) => backoff.pause(&context.host, &failure).await,
                None => context.upload_is_due.notified().await,
            }
        }
    }

    /// Polls each region, and downloads what is new. Without a cloud it waits for ever.
    pub async fn download_forever(&self) {
        let (context, mut backoff) = (&self.0.context, Backoff::default());
        let Some(cloud) = &self.0.cloud else { return std::future::pending().await };
        loop {
            let (regions, received) = (self.0.regions.load_full(), cloud.traffic().1);
            let (mut pause, mut failure) = (context.tuning.poll_interval, None);
            for region in regions.assigned() {
                match self.download(cloud, region).await {
                    Ok(outcome) if outcome.is_in_step => {}
                    Ok(outcome) if outcome.must_wait => pause = pause.min(WAIT_PAUSE),
                    Ok(_) => pause = Duration::ZERO,
                    Err(error) => failure = Some(error),
                }
            }
            if failure
                .as_ref()
                .is_none_or(|failure| failure.is_after_progress(cloud.traffic().1 - received))
            {
                backoff.relax();
            }
            match failure {
                Some(failure) if !pause.is_zero() => backoff.pause(&context.host, &failure).await,
                _ if !Arc::ptr_eq(&regions, &self.0.regions.load()) => {}
                _ => sleep(jitter(&context.host, pause)).await,
            }
        }
    }

    /// Notes an attempt's outcome for the status, and any wish of the cloud's for a pause.
    fn conclude<T, U>(
        &self,
        lane: &mut Lane<T>,
        activity: Activity,
        region: &Region,
        outcome: &Attempt<U>,
    ) {
        let failure = outcome.as_ref().err();
        lane.not_before = failure
            .and_then(|failure| failure.retry_after())
            .map(|pause| Instant::now() + pause + jitter(&self.0.context.host, pause / 4));
        self.report(activity, region, failure.map(ToString::to_string));
    }
}

impl Session<'_> {
    async fn run(&self) -> Result<()> {
        for round in 0.. {
            let was_drained = self.is_drained();
            let (drained, caught_up) = tokio::join!(biased; self.drain(), self.catch_up());
            drained?;
            // Only a poll made after the last upload shows what that upload has led to.
            if was_drained && self.is_drained() {
                caught_up?;
                break;
            }
            if round > 1 {
                sleep(WAIT_PAUSE).await;
            }
        }
        for (region, last) in &self.goals {
            let book = &region.state().book;
            if let Some((_, id, reason)) = book.refusals().find(|(slot, ..)| slot.number <= *last) {
                return Err(Error::Refused { id: id.into(), reason: reason.into() });
            }
        }
        Ok(())
    }

    fn is_drained(&self) -> bool {
        !self.goals.iter().any(|(region, last)| self.engine.has_uploads(self.cloud, region, *last))
    }

    async fn drain(&self) -> Result<()> {
        let Session { engine, cloud, .. } = self;
        let mut outcome = Ok(());
        for (region, last) in &self.goals {
            let mut backoff = Backoff::default();
            while engine.has_uploads(cloud, region, *last) {
                // The other half leaves room for the reply, and for downloads meanwhile.
                match engine.upload(cloud, region, *last, self.bytes_left() / 2).await {
                    Ok(()) => backoff.relax(),
                    Err(failure) => {
                        if let Err(error) = backoff
                            .pause_or_give_up(
                                &engine.0.context.host,
                                failure,
                                cloud.link.url_count(),
                            )
                            .await
                        {
                            outcome = Err(error);
                            break;
                        }
                    }
                }
            }
        }
        outcome
    }

    /// Brings each region to the head that the cloud has now.
    async fn catch_up(&self) -> Result<()> {
        let Session { engine, cloud, .. } = self;
        let context = &engine.0.context;
        let (mut heads, mut backoff) = (BTreeMap::new(), Backoff::default());
        loop {
            let regions = engine.0.regions.load_full();
            let is_behind = |region: &&Arc<Region>| {
                let view = context.board.load();
                let view = view.region(&region.name).filter(|view| view.is_complete());
                let version = view.and_then(|view| view.version).map(|(version, _)| version);
                heads.get(&region.name).is_none_or(|&head| version < Some(head))
            };
            let Some(region) = regions.assigned().iter().find(is_behind) else { return Ok(()) };
            let received = cloud.traffic().1;
            match engine.download(cloud, region).await {
                Ok(outcome) => {
                    backoff.relax();
                    let is_first = !heads.contains_key(&region.name);
                    if let Some(head) = outcome.head.filter(|_| is_first) {
                        heads.insert(region.name.clone(), head);
                    }
                    // In step and still behind means that upkeep has something to mend.
                    if outcome.must_wait || (outcome.is_in_step && !is_first) {
                        engine.offload(|engine| _ = engine.maintain()).await;
                        sleep(jitter(&context.host, WAIT_PAUSE)).await;
                    }
                }
                Err(failure) => {
                    if failure.is_after_progress(cloud.traffic().1 - received) {
                        backoff.relax();
                    }
                    backoff
                        .pause_or_give_up(&context.host, failure, cloud.link.url_count())
                        .await?;
                }
            }
        }
    }

    fn traffic(&self) -> (u64, u64) {
        let (sent, received) = self.cloud.traffic();
        (sent - self.start.0, received - self.start.1)
    }

    fn bytes_left(&self) -> u64 {
        let (sent, received) = self.traffic();
        self.options.max_bytes.unwrap_or(u64::MAX).saturating_sub(sent + received)
    }

    /// Keeps the watcher informed, and returns when the bytes allowed are used up.
    async fn watch(&self) {
        let mut told = Instant::now();
        loop {
            let moved = self.cloud.link.moved.notified();
            if self.bytes_left() == 0 {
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
        let (engine, (sent_bytes, received_bytes)) = (self.engine, self.traffic());
        let target_count =
            engine.0.regions.load().assigned().iter().filter_map(|r| r.state().target_count).sum();
        let (pending, count) = (engine.pending(), engine.0.context.board.load().count());
        watcher(Progress { sent_bytes, received_bytes, pending, count, target_count });
    }
}
