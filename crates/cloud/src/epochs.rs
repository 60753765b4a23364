//! Moving regions to a new epoch, and importing, which may need one first.

use std::sync::Arc;

use cellsync_protocol::Digest;
use futures::{StreamExt, TryStreamExt, stream};

use crate::api::{Imported, Retrained};
use crate::cloud::Cloud;
use crate::control::Control;
use crate::publisher::Training;
use crate::region::{Ticket, Write};
use crate::{Error, Result};

/// Regions that one node publishes at once during a retrain.
const PARALLEL_REGIONS: usize = 4;
/// How often an import is checked again because the region changed meanwhile.
const IMPORT_CHECKS: usize = 3;

impl Cloud {
    /// Trains the next epoch, and returns once every region has published it.
    pub async fn retrain(self: &Arc<Self>, control: &Control) -> Result<Retrained> {
        if control.collection().is_none() {
            return Ok(Retrained::TooFewRecords {
                records: 0,
                needed: self.context.tuning.publish.fewest_to_train,
            });
        }
        let regions: Vec<String> = control.regions.iter().cloned().collect();
        self.publish_regions(control, &regions, None).await?;
        let epoch = match self.vectors(control)?.publisher.train(&regions).await? {
            Training::Trained(epoch) => epoch,
            Training::TooFew { records, needed } => {
                return Ok(Retrained::TooFewRecords { records, needed });
            }
            Training::Worse { canary, factor } => return Ok(Retrained::Worse { canary, factor }),
        };
        tracing::info!(epoch = epoch.number, canary = epoch.canary, "rolling out an epoch");
        self.publish_regions(control, &[epoch.canary], Some(epoch.number)).await?;
        self.publish_regions(control, &regions, Some(epoch.number)).await?;
        Ok(Retrained::Published { epoch: epoch.number })
    }

    /// The number of the newest epoch, which is 0 before the first training.
    pub async fn newest_epoch(&self, control: &Control) -> Result<u32> {
        if control.collection().is_none() {
            return Ok(0);
        }
        Ok(self.vectors(control)?.publisher.newest_epoch().await?.map_or(0, |epoch| epoch.number))
    }

    /// Logs `epoch` in `region`, if it is on an older one.
    pub async fn follow_epoch(&self, region: &str, epoch: u32) -> Result<()> {
        let log = self.region(region);
        if epoch > log.seen().await?.state.epoch {
            log.write(Write::Epoch(epoch)).await?;
        }
        Ok(())
    }

    /// Makes staged `parts` one version of `region`, and publishes it.
    pub async fn import(
        &self,
        control: &Control,
        region: &str,
        ticket: Ticket,
        parts: Vec<Digest>,
        overwrite: bool,
    ) -> Result<Imported> {
        let version = self.log_import(control, region, ticket, &parts, overwrite).await?;
        let served = self.served(control, region)?;
        let count = served.publish(version).await?.manifest.count;
        // The log holds only the parts' names, so an import is confirmed by its publication.
        if !served.publication.accepts(&parts).await? {
            return Err(Error::Unavailable("the import's parts expired meanwhile".into()));
        }
        Ok(Imported { version, count })
    }

    async fn log_import(
        &self,
        control: &Control,
        region: &str,
        ticket: Ticket,
        parts: &[Digest],
        overwrite: bool,
    ) -> Result<u64> {
        let (vectors, served) = (self.vectors(control)?, self.served(control, region)?);
        for _ in 0..IMPORT_CHECKS {
            let (head, _) = served.catch_up().await?;
            if let Err(error) = served.publication.check_import(parts, overwrite).await {
                // What it collides with may be an earlier copy of this very request.
                return served.log().head().await?.state.answer_to(ticket.request).ok_or(error);
            }
            let control = self.prepare(control, region, None).await?;
            let regions: Vec<String> = control.regions.iter().cloned().collect();
            let epoch = vectors.publisher.epoch_for_import(&regions, region, parts).await?;
            self.follow_epoch(region, epoch).await?;

            let checked_at = (!overwrite).then_some(head.state.version);
            let write = Write::Import { ticket, parts: parts.into(), checked_at };
            if let Some(version) = served.log().submit(write).await?.version {
                return Ok(version);
            }
        }
        Err(Error::Unavailable(format!("{region} keeps changing while the import is checked")))
    }

    /// Has each region's writer publish its head, on `epoch` if there is one.
    pub async fn publish_regions(
        &self,
        control: &Control,
        regions: &[String],
        epoch: Option<u32>,
    ) -> Result<()> {
        let publish = |region: String| async move {
            self.follow_epoch(&region, epoch.unwrap_or(0)).await?;
            if !self.cluster.ask_to_publish(&region).await {
                self.served(control, &region)?.catch_up().await?;
            }
            Ok(())
        };
        let at_once = PARALLEL_REGIONS * self.cluster.nodes_up();
        stream::iter(regions.to_vec()).map(publish).buffer_unordered(at_once).try_collect().await
    }
}
