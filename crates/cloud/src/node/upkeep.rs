//! What a node does unasked. Each duty is safe on any node at any time, so none needs a lock:
//! they go to a region's writer only so that they aren't done twice.

mod damage;
mod news;
mod uploads;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use cellsync_admin::CaptureMode;
use cellsync_store::catch_panic;
use futures::{StreamExt, TryFutureExt, stream};
use tokio::time::sleep;

use super::Cloud;
use crate::control::Control;
use crate::{Error, Result};

/// The duties that concern no one region go to the writer of this name, which no region can have.
pub(crate) const CLOUD_WIDE: &str = "/";
const PARALLEL_REGIONS: usize = 4;
/// How long a log's held captures may wait to be taken in, in rounds of publishing.
const ROUNDS_TO_FULL_PUBLISH: u32 = 12;
/// The same for admin writes to be copied into the audit. Reading the audit copies them at once.
const ROUNDS_TO_AUDIT: u32 = 120;

impl Cloud {
    /// Never returns.
    pub async fn upkeep(self: Arc<Self>) {
        let tuning = &self.context.tuning;
        let (heartbeat, publish) = (tuning.heartbeat_interval, tuning.publish_interval);
        tokio::join!(
            biased;
            self.every(heartbeat, "send a heartbeat", || async {
                self.cluster.until_beat_is_due().await;
                self.cluster.beat().await
            }),
            self.cluster.keep_pinging(),
            self.every(heartbeat, "tell writers of commits", || self.tell_writers()),
            self.every(tuning.health_interval, "save devices' health", || self.health.save()),
            self.every(tuning.clock_interval, "save the store's time", || self.save_clock()),
            self.every(publish, "note the logs' ends in the cache", || self.save_sightings()),
            self.every(heartbeat, "check whether the store has gone back", || async {
                is_open(self.check_sightings().await).map(drop)
            }),
            self.every(publish, "publish", || self.publish_own()),
            self.every(publish, "index captures' ids", || self.index_own()),
            self.every(publish, "repair blobs", || self.repair_blobs()),
            self.every(publish * ROUNDS_TO_FULL_PUBLISH, "keep up epochs", || {
                self.unless_unrestored(self.keep_up_epochs())
            }),
            self.every(publish * ROUNDS_TO_AUDIT, "update the audit", || async {
                match self.cluster.writer(CLOUD_WIDE) {
                    Some(_) => Ok(()),
                    None => self.update_audit().await,
                }
            }),
            self.every(tuning.collect_interval, "collect", || {
                self.unless_unrestored(self.collect_own())
            }),
        );
    }

    /// For a duty that writes to the logs. A store that awaits its restore keeps them as they are.
    async fn unless_unrestored(&self, duty: impl Future<Output = Result<()>>) -> Result<()> {
        let is_due = !self.is_unrestored().await? && is_open(self.check_open().await)?;
        if is_due { duty.await } else { Ok(()) }
    }

    /// Publishes what this node has logged, so that a poll seldom has to wait for it.
    async fn publish_own(&self) -> Result<()> {
        let Some(tip) = self.control.seen().filter(|_| !self.awaits_lost_objects()) else {
            return Ok(());
        };
        self.for_own_regions(published(&tip.state), "publish", |region| {
            let served = self.served(&tip.state, &region);
            async move {
                let served = served?;
                served.publish(served.log().seen().await?.state.version).await.map(drop)
            }
        })
        .await;
        Ok(())
    }

    /// Indexes the ids of held captures as they are logged, so that a promotion needn't.
    async fn index_own(&self) -> Result<()> {
        let Some(tip) = self.control.seen() else { return Ok(()) };
        let (control, mut regions) = (&tip.state, published(&tip.state));
        regions.retain(|name| {
            self.region(name).log().seen().is_some_and(|head| head.state.mode == CaptureMode::Hold)
        });
        self.for_own_regions(regions, "index captures' ids", |region| async move {
            self.served(control, &region)?.replay.update_id_index().await
        })
        .await;
        Ok(())
    }

    /// Finishes any rollout that a dead node left, and starts one when it is due. It also sends finer codes.
    async fn keep_up_epochs(self: &Arc<Self>) -> Result<()> {
        let control = &self.control.refresh().await?.state;
        if control.collection().is_none() {
            return Ok(());
        }
        let newest = self.vectors(control)?.publisher.newest_epoch().await?;
        let number = newest.as_ref().map_or(0, |epoch| epoch.number);
        let outgrown = self.for_own_regions(published(control), "publish", |region| async move {
            let served = self.served(control, &region)?;
            // No answer rests on it, so a read that a poll has made since the last round will do.
            let round = self.context.tuning.publish_interval * ROUNDS_TO_FULL_PUBLISH;
            let head = match served.log().log().read_within(round) {
                Some(head) => head,
                None => served.log().head().await?,
            };
            if number > head.state.epoch {
                self.publish_here(control, &region, number).await?;
            }
            let published = match served.publication.published(0).await? {
                known if known.slot >= head.slot => known,
                _ => served.publish_all().await?,
            };
            self.send_slice(&served, &region, &published).await?;
            Ok(published.outgrown)
        });
        let outgrown = outgrown.await.contains(&true);
        let interval_ms = self.context.tuning.retrain_interval.as_millis() as u64;
        let now_ms = self.context.steady_unix_ms();
        let due = newest.is_some_and(|epoch| now_ms.abs_diff(epoch.trained_unix_ms) >= interval_ms);
        if (outgrown || (due && self.cluster.writer(CLOUD_WIDE).is_none())) && self.may_retrain() {
            let outcome = self.retrain(control, None).await?;
            tracing::info!(?outcome, outgrown, "retrained");
        }
        Ok(())
    }

    async fn collect_own(&self) -> Result<()> {
        self.update_audit_unless_damaged().await?;
        let tip = self.control.refresh().await?;
        let control = &tip.state;
        // A region that an import was abandoned for has staged parts, and yet doesn't exist.
        let mut regions = published(control);
        if control.collection().is_some() {
            regions.extend(self.vectors(control)?.publisher.stored_regions().await?);
        }
        self.for_own_regions(regions, "collect", |region| async move {
            let served = self.served(control, &region)?;
            let published = served.publish_all().await?;
            let log = served.log().collect(published.slot).await;
            log.and(served.publication.collect().await).and(served.collect_part_notes().await)
        })
        .await;
        match self.cluster.writer(CLOUD_WIDE) {
            Some(_) => Ok(()),
            None => self.collect_cloud_wide(control, tip.slot).await,
        }
    }

    /// Tries every duty, and returns the first failure.
    async fn collect_cloud_wide(&self, control: &Control, slot: u64) -> Result<()> {
        let mut outcomes = vec![self.health.collect().await];
        // Until then the oldest control slot must stay, as the collection's id will follow from it.
        if control.collection().is_some() {
            let keep_from =
                self.control.first_since(self.context.expired_before_ms(), slot, |_, _| false);
            outcomes.push(keep_from.and_then(|first| self.control.collect(first)).await);
            outcomes.push(self.vectors(control)?.publisher.collect_epochs().await);
            outcomes.push(self.collect_uploads().await);
        }
        outcomes.push(self.collect_jobs().await);
        outcomes.push(self.audit.collect().await);
        // Versioning may have been turned on since the node started. Then nothing was erased.
        if !self.context.tuning.allow_versioning {
            outcomes.push(self.context.store.check_unversioned(&super::clock::MARK.into()).await);
        }
        outcomes.into_iter().collect()
    }

    /// Does a duty for each of `regions` that this node writes. One's failure doesn't hold up the rest.
    async fn for_own_regions<T, F: Future<Output = Result<T>>>(
        &self,
        mut regions: BTreeSet<String>,
        duty: &str,
        work: impl Fn(String) -> F,
    ) -> Vec<T> {
        regions.retain(|region| self.cluster.writer(region).is_none());
        let attempts = stream::iter(regions).map(|region| {
            let outcome = catch_panic(work(region.clone()));
            outcome.inspect_err(move |error| {
                self.context.metrics.upkeep_failures.inc();
                tracing::warn!(region, %error, "couldn't {duty}");
            })
        });
        let outcomes: Vec<Result<T>> = attempts.buffer_unordered(PARALLEL_REGIONS).collect().await;
        outcomes.into_iter().flatten().collect()
    }

    /// A retrain that comes to nothing would otherwise be tried again every minute.
    fn may_retrain(&self) -> bool {
        let mut last = self.last_retrain.lock();
        let rested = last.is_none_or(|at| at.elapsed() >= self.context.tuning.collect_interval);
        if rested {
            *last = Some(tokio::time::Instant::now());
        }
        rested
    }

    async fn every<F>(&self, pause: Duration, duty: &str, work: impl Fn() -> F)
    where
        F: Future<Output = Result<()>>,
    {
        // At a random point, so that even a node that is often restarted gets round to it. But not
        // at once, when it has the most to catch up on.
        let [phase] = self.context.host.random();
        sleep(pause * u32::from(phase.max(32)) / 256).await;
        loop {
            if let Err(error) = catch_panic(work()).await {
                self.context.metrics.upkeep_failures.inc();
                tracing::warn!(%error, "couldn't {duty}");
            }
            sleep(pause).await;
        }
    }
}

fn is_open(checked: Result<()>) -> Result<bool> {
    match checked {
        Err(Error::RestoreNeeded(_)) => Ok(false),
        checked => checked.map(|()| true),
    }
}

/// The regions that have a publication: none until the collection is fixed.
fn published(control: &Control) -> BTreeSet<String> {
    control.collection().map(|_| control.regions.iter().cloned().collect()).unwrap_or_default()
}
