//! The metrics of tablets, and of captures that are not acknowledged.
//!
//! One node reports the tablets and each writer its own regions' captures, so sums over all nodes
//! are right. A node works them out only for a scrape that asks, and the less often the longer that takes.

use std::sync::Arc;
use std::time::Duration;

use cellsync_admin::{Condition, DeviceStatus};
use cellsync_region::Unacknowledged;
use tokio::time::{Instant, timeout};

use super::side_by_side::all_at_once;
use super::status::ONLINE_MS;
use super::{CLOUD_WIDE, Cloud};
use crate::control::Control;
use crate::{Error, Result};

/// A scrape waits so long for new figures, and otherwise gets the last.
const PATIENCE: Duration = Duration::from_secs(1);
/// The figures are kept for so many times as long as they took to work out, up to [`LONGEST_KEPT`].
const KEPT_FACTOR: u32 = 150;
const LONGEST_KEPT: Duration = Duration::from_mins(5);

impl Cloud {
    pub async fn update_fleet_metrics(self: &Arc<Self>) {
        let Ok(mut due) = self.fleet_metrics_due.clone().try_lock_owned() else { return };
        if Some(Instant::now()) < *due {
            return;
        }
        let cloud = self.clone();
        let update = self.context.detach(async move {
            let began = Instant::now();
            if let Err(error) = cloud.set_fleet_metrics().await {
                cloud.context.metrics.upkeep_failures.inc();
                cloud.context.metrics.clear_fleet();
                tracing::warn!(%error, "couldn't work out the fleet's metrics");
            }
            *due = Some(Instant::now() + LONGEST_KEPT.min(began.elapsed() * KEPT_FACTOR));
        });
        _ = timeout(PATIENCE, update).await;
    }

    /// Removes figures that no scrape has renewed for a long time.
    pub fn expire_fleet_metrics(&self) {
        let Ok(due) = self.fleet_metrics_due.try_lock() else { return };
        if due.is_some_and(|due| due.elapsed() > LONGEST_KEPT) {
            self.context.metrics.clear_fleet();
        }
    }

    async fn set_fleet_metrics(&self) -> Result<()> {
        let (metrics, control) = (&self.context.metrics, &self.control.refresh().await?.state);
        let status = match self.cluster.writer(CLOUD_WIDE) {
            Some(_) => None,
            None => Some(self.status(control).await?),
        };
        let unacknowledged = self.own_unacknowledged(control).await?;
        metrics.clear_fleet();
        if let Some(status) = status {
            self.set_tablet_metrics(&status.devices);
        }
        for (region, Unacknowledged { captures, age }) in unacknowledged {
            let labels = [("region", region)];
            metrics.unacknowledged_captures.get_or_create(&labels).set(captures as i64);
            metrics.unacknowledged_seconds.get_or_create(&labels).set(age.as_secs() as i64);
        }
        Ok(())
    }

    fn set_tablet_metrics(&self, devices: &[DeviceStatus]) {
        let (metrics, now_ms) = (&self.context.metrics, self.context.host.clock.unix_ms());
        for condition in Condition::ALL {
            let count = devices.iter().filter(|device| device.condition == condition).count();
            let name = serde_json::json!(condition).as_str().unwrap_or_default().into();
            metrics.tablets.get_or_create(&[("condition", name)]).set(count as i64);
        }
        let is_online = |device: &&DeviceStatus| {
            device.condition != Condition::Revoked
                && device.last_seen_unix_ms > Some(now_ms.saturating_sub(ONLINE_MS))
        };
        for device in devices.iter().filter(is_online) {
            let labels = [("region", device.regions.first().cloned().unwrap_or_default())];
            for (family, value) in [
                (&metrics.longest_download_bytes, device.backlog_bytes),
                (&metrics.most_pending_writes, device.pending),
                (&metrics.most_pending_files, device.pending_files),
            ] {
                let most = family.get_or_create_owned(&labels);
                most.set(most.get().max(value.unwrap_or(0).try_into().unwrap_or(i64::MAX)));
            }
        }
    }

    async fn own_unacknowledged(&self, control: &Control) -> Result<Vec<(String, Unacknowledged)>> {
        let read = |name: String| async move {
            match self.region(&name).unacknowledged().await {
                // Damage is for `verify` to report, and mustn't hide the other regions.
                Err(Error::Damaged(_) | Error::Gone(_)) => Ok(None),
                found => Ok(found?.map(|found| (name, found))),
            }
        };
        let own = control.regions.iter().filter(|name| self.cluster.writer(name).is_none());
        let reads = own.cloned().map(read).collect();
        Ok(all_at_once(reads).await?.into_iter().flatten().collect())
    }
}
