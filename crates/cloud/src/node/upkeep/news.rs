//! Waiting for a change on behalf of a held poll, at next to no cost in calls of the store.
//!
//! A node learns of its own commits at once, so a region's writer needn't look for any. Nothing
//! here makes an answer right: that takes a fresh read afterwards.

use std::sync::Arc;
use std::time::Duration;

use cellsync_region::RegionState;
use tokio::time::{Instant, sleep_until};
use xxhash_rust::xxh3::xxh3_64;

use crate::Result;
use crate::control::Control;
use crate::node::Cloud;
use crate::node::reachability::Reachability;

/// Shorter holds end just when they were asked to.
const SHORTEST_ALIGNED: Duration = Duration::from_secs(20);
/// Regions' holds end at this many moments, so that they share reads of the control log too.
const PHASES: u32 = 10;
/// How often held polls ask whether their node would still hear of news.
const CHECK_INTERVAL: Duration = Duration::from_secs(1);

impl Cloud {
    /// Returns once `is_news` holds for what this node has seen, or the node is leaving or unfit, and
    /// else within `hold`.
    pub async fn wait_for_news(
        &self,
        region: &str,
        hold: Duration,
        is_news: impl Fn(&RegionState, &Control) -> bool,
    ) {
        let log = self.region(region);
        let is_over = || match log.log().seen().zip(self.control.seen()) {
            Some((head, control)) => {
                is_news(&head.state, &control.state) || self.cluster.has_left()
            }
            None => true,
        };
        tokio::select! {
            biased;
            () = log.log().watch(is_over, || !self.cluster.is_sole_writer(region)) => {}
            () = self.control.watch(is_over, || true) => {}
            () = sleep_until(self.end_of_hold(region, hold)) => {}
            () = self.until_unfit_to_hold() => {}
        }
    }

    /// Resolves once this node stands aside or can't read the store. A sound store gets no call for it.
    ///
    /// One poll looks for all, since waking each every second would cost as much as its device's uploads.
    async fn until_unfit_to_hold(&self) {
        let Reachability { next_look, found_unfit, .. } = &self.reachability;
        let look_for_all = async {
            let mut due = next_look.lock().await;
            loop {
                let now = Instant::now();
                due.take_if(|due| *due + CHECK_INTERVAL < now);
                sleep_until(*due.get_or_insert(now + CHECK_INTERVAL)).await;
                let is_unfit = self.cluster.stands_aside()
                    || (self.context.store.is_stalled(CHECK_INTERVAL)
                        && !Box::pin(self.reachability.can_read(&self.context)).await);
                *due = None;
                if is_unfit {
                    return found_unfit.notify_waiters();
                }
            }
        };
        tokio::select! {
            biased;
            () = found_unfit.notified() => {}
            () = look_for_all => {}
        }
    }

    /// Tells regions' writers of the commits that this node has made in their place, as the polls
    /// that they hold would otherwise wait for their next read.
    pub(super) async fn tell_writers(self: &Arc<Self>) -> Result<()> {
        let Some(control) = self.control.seen() else { return Ok(()) };
        for region in &control.state.regions {
            // While this node stands in for the writer, the news has to keep.
            if self.cluster.writer(region).is_some() && self.region(region).take_news() {
                let (cloud, region) = (self.clone(), region.clone());
                self.context
                    .spawn(async move { _ = cloud.cluster.ask_to_publish(&region, 0).await });
            }
        }
        Ok(())
    }

    /// All equal holds in a region end together, so that one read of the store serves them all.
    fn end_of_hold(&self, region: &str, hold: Duration) -> Instant {
        if hold < SHORTEST_ALIGNED {
            return Instant::now() + hold;
        }
        let phase = hold / PHASES * (xxh3_64(region.as_bytes()) as u32 % PHASES);
        let since_last = (self.context.uptime() + phase).as_nanos() % hold.as_nanos();
        Instant::now() + hold - Duration::from_nanos(since_last as u64)
    }
}
