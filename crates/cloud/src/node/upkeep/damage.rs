//! Mending the published blobs that this node's reads have found damaged, whoever writes their regions.

use cellsync_admin::Action;
use cellsync_protocol::Digest;
use cellsync_region::{Author, Batch, KeyId, Ticket, Write};

use crate::Result;
use crate::node::Cloud;

impl Cloud {
    /// Whether upkeep has yet to deal with a blob that a read has failed on.
    pub fn has_blobs_to_repair(&self) -> bool {
        let vectors = self.control.seen().and_then(|tip| self.vectors(&tip.state).ok());
        vectors.is_some_and(|vectors| !vectors.publisher.regions_to_repair().is_empty())
    }

    /// Makes each such blob again, or else has a version made that does without it.
    /// It tries every region, and returns the first failure.
    pub(super) async fn repair_blobs(&self) -> Result<()> {
        let Some(tip) = self.control.seen() else { return Ok(()) };
        let Ok(vectors) = self.vectors(&tip.state) else { return Ok(()) };
        let mut outcome = Ok(());
        for region in vectors.publisher.damaged_regions() {
            let mend = async {
                let served = self.served(&tip.state, &region)?;
                served.publication.repair(&served.replay).await?;
                served.publication.announce_losses(self.log_empty_version(&region)).await
            };
            outcome = outcome.and(self.unless_unrestored(mend).await);
        }
        outcome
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
