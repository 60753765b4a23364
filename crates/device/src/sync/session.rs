//! A sync that a caller waits for: what it must reach, and when it gives up.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep, timeout};

use super::download::Outcome;
use super::failure::{Backoff, Failure, jitter};
use super::{Cloud, WAIT_PAUSE};
use crate::engine::Activity;
use crate::region::Region;
use crate::{Engine, Error, Progress, Result, Status, SyncOptions};

/// The least time between two calls of a watcher.
const WATCH_INTERVAL: Duration = Duration::from_millis(200);

/// The most that a finished sync waits to tell the cloud so.
const LAST_WORD: Duration = Duration::from_secs(1);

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
        let goals = regions
            .all
            .iter()
            .map(|region| (region.clone(), region.state().table.last()))
            .collect();
        let session =
            Session { engine: self, cloud, options: &options, start: cloud.traffic(), goals };
        let versions = || self.0.context.view.load().versions.clone();
        let versions_before = versions();
        let outcome = tokio::select! {
            biased;
            () = options.cancel.cancelled() => Err(Error::Cancelled),
            outcome = session.run() => outcome,
            () = session.watch() => Err(Error::Budget),
            () = sleep(options.timeout.unwrap_or(Duration::MAX)) => Err(self.time_out()),
        };
        if outcome.is_ok() && versions() != versions_before {
            _ = timeout(LAST_WORD, self.show_standing(cloud)).await;
        }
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
                // The cloud keeps losing writes, or saying so.
                sleep(WAIT_PAUSE).await;
            }
        }
        for (region, last) in &self.goals {
            let table = &region.state().table;
            if let Some((_, id, reason)) = table.refusals().find(|(slot, ..)| slot.number <= *last)
            {
                return Err(Error::Refused { id: id.into(), reason: reason.into() });
            }
        }
        Ok(())
    }

    fn is_drained(&self) -> bool {
        !self.goals.iter().any(|(region, last)| self.engine.has_uploads(self.cloud, region, *last))
    }

    /// Uploads every region's writes. One that fails for good doesn't hold up the others.
    async fn drain(&self) -> Result<()> {
        let mut outcome = Ok(());
        for (region, last) in &self.goals {
            outcome = outcome.and(self.drain_region(region, *last).await);
        }
        outcome
    }

    async fn drain_region(&self, region: &Arc<Region>, last: u64) -> Result<()> {
        let (Session { engine, cloud, .. }, mut backoff) = (self, Backoff::default());
        while engine.has_uploads(cloud, region, last) {
            // The other half leaves room for the reply, and for downloads meanwhile.
            match engine.upload(cloud, region, last, self.bytes_left() / 2).await {
                Ok(()) => backoff.relax(),
                Err(failure) => self.pause_or_give_up(&mut backoff, failure).await?,
            }
        }
        Ok(())
    }

    /// Brings each region to the head that the cloud has now.
    async fn catch_up(&self) -> Result<()> {
        let Session { engine, cloud, .. } = self;
        let (mut heads, mut backoff) = (BTreeMap::new(), Backoff::default());
        loop {
            let regions = engine.0.regions.load_full();
            let mut behind =
                regions.assigned().iter().filter(|region| !self.has_reached(region, &heads));
            let Some(region) = behind.next() else { return Ok(()) };
            let received = cloud.traffic().1;
            match engine.download(cloud, region).await {
                Ok(Outcome { head, is_in_step, must_wait }) => {
                    backoff.relax();
                    if let Some(head) = head {
                        heads.entry(region.name.clone()).or_insert(head);
                    }
                    // In step and still incomplete means that upkeep has something to mend.
                    let needs_upkeep = is_in_step && !self.has_reached(region, &heads);
                    if needs_upkeep {
                        engine.offload(|engine| _ = engine.maintain()).await;
                    }
                    if must_wait || needs_upkeep {
                        sleep(jitter(&engine.0.context.host, WAIT_PAUSE)).await;
                    }
                }
                Err(failure) => {
                    if failure.is_after_progress(cloud.traffic().1 - received) {
                        backoff.relax();
                    }
                    self.pause_or_give_up(&mut backoff, failure).await?;
                }
            }
        }
    }

    fn has_reached(&self, region: &Region, heads: &BTreeMap<Arc<str>, u64>) -> bool {
        let view = self.engine.0.context.view.load();
        let view = view.region(&region.name).filter(|view| view.is_complete());
        let version = view.and_then(|view| view.version).map(|(version, _)| version);
        heads.get(&region.name).is_some_and(|&head| version >= Some(head))
    }

    async fn pause_or_give_up(&self, backoff: &mut Backoff, failure: Failure) -> Result<()> {
        let host = &self.engine.0.context.host;
        backoff.pause_or_give_up(host, failure, self.cloud.link.url_count()).await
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
        let (pending, count) = (engine.pending(), engine.0.context.view.load().count());
        watcher(Progress { sent_bytes, received_bytes, pending, count, target_count });
    }
}
