//! Work that no caller waits for.

use std::time::Duration;

use tokio::time::{sleep, timeout};

use super::{Activity, Inner};
use crate::region::Region;
use crate::{Engine, Result};

/// What an idle step checks. At one step a second, a full tablet takes a few minutes.
const SCRUB_STEP_BYTES: u64 = 4 << 20;
/// Idle upkeep wakes this many times in each poll interval.
const WAKES_PER_POLL: u32 = 5;
const SCRUBS: [fn(&Region, u64) -> Result<bool>; 3] =
    [Region::scrub_log, Region::scrub_captures, Region::scrub_replica];

impl Engine {
    /// One short step of upkeep. Returns whether there is more.
    pub fn maintain(&self) -> Result<bool> {
        let Inner { context, regions, identity, .. } = &*self.0;
        let regions = regions.load_full();
        let mut outcome = Ok(());
        for region in &regions.all {
            let step = region.maintain();
            self.report(Activity::Upkeep, region, step.as_ref().err().map(ToString::to_string));
            outcome = outcome.and(step);
        }
        context.view.free_replaced();
        let log_bytes = regions.all.iter().map(|region| region.state().log_bytes()).max();
        outcome.and(
            context.reserve.refill(context.tuning.segment_bytes.min(log_bytes.unwrap_or(0))),
        )?;
        let (file, identity) = &mut *identity.lock();
        if !file.agree() && !context.reserve.is_short() {
            file.save(identity)?;
        }
        Ok(regions.all.iter().any(|region| region.is_busy()))
    }

    /// Checks about `bytes` more of the stored data. Upkeep and the next sync repair what it finds.
    /// Returns true at the end of each full pass.
    pub fn scrub(&self, bytes: u64) -> Result<bool> {
        let Inner { context, regions, scrubbed_parts, identity, .. } = &*self.0;
        let (regions, mut part) = (regions.load_full(), scrubbed_parts.lock());
        if SCRUBS[*part % SCRUBS.len()](&regions.all[*part / SCRUBS.len()], bytes)? {
            *part += 1;
        }
        if *part < regions.all.len() * SCRUBS.len() {
            return Ok(false);
        }
        *part = 0;
        let (file, identity) = &mut *identity.lock();
        identity.scrubbed_ms = context.host.clock.unix_ms();
        context.reserve.insist(|| file.save(identity))?;
        Ok(true)
    }

    fn scrub_is_due(&self) -> bool {
        let Inner { context, identity, .. } = &*self.0;
        let since_ms = context.host.clock.unix_ms().abs_diff(identity.lock().1.scrubbed_ms);
        Duration::from_millis(since_ms) >= context.tuning.scrub_interval
    }

    /// Runs upkeep whenever there is some, and scrubs when there is none.
    pub async fn maintain_forever(&self) {
        let context = &self.0.context;
        let idle = context.tuning.poll_interval / WAKES_PER_POLL;
        let step = |engine: &Engine| {
            let is_busy = engine.maintain()?;
            if !is_busy && engine.scrub_is_due() {
                engine.scrub(SCRUB_STEP_BYTES)?;
            }
            Result::Ok(is_busy)
        };
        loop {
            match self.offload(step).await {
                // The pause lets adds and installs take the locks.
                Ok(true) => sleep(Duration::from_millis(1)).await,
                Ok(false) => _ = timeout(idle, context.upkeep_is_due.notified()).await,
                Err(_) => sleep(idle).await,
            }
        }
    }

    /// Saves what a crash may lose harmlessly, such as which writes are confirmed.
    pub fn flush(&self) -> Result<()> {
        self.0.regions.load().all.iter().try_for_each(|region| region.wind_up())
    }
}
