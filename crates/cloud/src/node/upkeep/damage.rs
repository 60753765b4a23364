//! Mending the published blobs that this node's reads have found damaged, whoever writes their regions.

use std::sync::Arc;
use std::time::Duration;

use cellsync_admin::Action;
use cellsync_protocol::Digest;
use cellsync_region::{Author, Batch, KeyId, Ticket, Write};
use tokio::time::timeout;

use crate::Result;
use crate::node::Cloud;

/// How long a request that has failed waits to hear whether its damage can be repaired.
const REPAIR_PATIENCE: Duration = Duration::from_secs(2);

impl Cloud {
    /// Repairs what is due. It says whether that is still under way, or the node has made more than
    /// `count` blobs again since its start.
    pub async fn repairs_more_than(self: &Arc<Self>, count: u64) -> bool {
        let cloud = self.clone();
        let repair = self.context.detach(async move { cloud.repair_blobs().await });
        timeout(REPAIR_PATIENCE, repair).await.is_err()
            || self.context.metrics.repaired_blobs.get() > count
    }

    /// Makes each such blob again, or else has a version made that does without it.
    pub(super) async fn repair_blobs(&self) -> Result<()> {
        let Some(tip) = self.control.seen() else { return Ok(()) };
        let Ok(vectors) = self.vectors(&tip.state) else { return Ok(()) };
        for region in vectors.publisher.regions_to_repair() {
            let served = self.served(&tip.state, &region)?;
            let mend = async {
                served.publication.repair(&served.replay).await?;
                served.publication.announce_losses(self.log_empty_version(&region)).await
            };
            self.unless_unrestored(mend).await?;
        }
        Ok(())
    }

    pub async fn log_empty_version(&self, region: &str) -> Result<()> {
        let log = self.region(region);
        let ticket = Ticket {
            request: Digest(self.context.host.random()),
            since_slot: log.head().await?.slot,
            author: Author { key: KeyId::default(), action: Action::Change },
        };
        log.submit(Write::Change(ticket, Batch::of_deletes([]))).await.map(drop)
    }
}
