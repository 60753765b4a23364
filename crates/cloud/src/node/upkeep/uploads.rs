//! Erasing the [objects of uploads](cellsync_region::uploads) that have passed their retention.

use cellsync_region::uploads;
use futures::{StreamExt, TryStreamExt, stream};

use super::PARALLEL_REGIONS;
use crate::node::Cloud;
use crate::{Error, Result};

impl Cloud {
    pub(super) async fn collect_uploads(&self) -> Result<()> {
        let mut expired = uploads::expired(&self.context).await?;
        if expired.is_empty() {
            return Ok(());
        }
        // Read after the listing: a region exists before any object has its uploads.
        let control = &self.control.refresh().await?.state;
        let periods = &Vec::from_iter(expired.keys().copied());
        let release = |region: String| async move {
            let served = self.served(control, &region)?;
            // This only saves copying out what is due to go. The region's writer reports a failure.
            if let Ok(published) = served.publication.published(u64::MAX).await {
                _ = served.log().collect(published.slot).await;
            }
            let has_had_devices = || control.devices.values().any(|device| device.writes(&region));
            match served.log().release_uploads(periods).await {
                // A log that can't be read takes no fence. It needs none if nobody could upload to it.
                Err(Error::Damaged(_)) if !has_had_devices() => Ok(Default::default()),
                needed => needed,
            }
        };
        let regions = stream::iter(Vec::from_iter(control.regions.iter().cloned()));
        let needed = regions.map(release).buffer_unordered(PARALLEL_REGIONS).try_concat().await?;
        expired.retain(|period, _| !needed.contains(period));
        self.context.store.delete_all(expired.into_values().flatten().collect()).await
    }
}
