//! Moving regions to a new epoch.

use std::sync::Arc;

use cellsync_admin::Retrained;
use cellsync_publisher::Training;
use cellsync_region::Write;
use futures::{StreamExt, TryStreamExt, stream};

use super::Cloud;
use crate::Result;
use crate::control::Control;

/// Regions that one node publishes at once during a retrain.
const PARALLEL_REGIONS: usize = 4;

impl Cloud {
    /// Trains the next epoch, unless there is one past the epoch to `replace`, and returns once every
    /// region has published it.
    pub async fn retrain(
        self: &Arc<Self>,
        control: &Control,
        replace: Option<u32>,
    ) -> Result<Retrained> {
        if control.collection().is_none() {
            return Ok(Retrained::TooFewRecords {
                records: 0,
                needed: self.context.tuning.publish.fewest_to_train,
            });
        }
        let regions: Vec<String> = control.regions.iter().cloned().collect();
        self.publish_regions(control, &regions, 0).await?;
        let epoch = match self.vectors(control)?.publisher.train_once(&regions, replace).await? {
            Training::Trained(epoch) => epoch,
            Training::TooFew { records, needed } => {
                return Ok(Retrained::TooFewRecords { records, needed });
            }
            Training::Worse { canary, factor } => return Ok(Retrained::Worse { canary, factor }),
        };
        tracing::info!(epoch = epoch.number, canary = epoch.canary, "rolling out an epoch");
        self.publish_regions(control, &[epoch.canary], epoch.number).await?;
        self.publish_regions(control, &regions, epoch.number).await?;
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

    /// Has each region's writer publish its head, on `epoch` or a later one.
    pub async fn publish_regions(
        &self,
        control: &Control,
        regions: &[String],
        epoch: u32,
    ) -> Result<()> {
        let publish = |region: String| async move {
            match self.cluster.ask_to_publish(&region, epoch).await {
                true => Ok(()),
                false => self.publish_here(control, &region, epoch).await,
            }
        };
        let at_once = PARALLEL_REGIONS * self.cluster.nodes_up();
        stream::iter(regions.to_vec()).map(publish).buffer_unordered(at_once).try_collect().await
    }

    /// The same for one region, on this node.
    pub async fn publish_here(&self, control: &Control, region: &str, epoch: u32) -> Result<()> {
        let served = self.served(control, region)?;
        let _turn = match epoch > served.log().seen().await?.state.epoch {
            true => served.publication.turn_for_whole_region().await?,
            false => None,
        };
        self.follow_epoch(region, epoch).await?;
        served.catch_up().await.map(drop)
    }
}
