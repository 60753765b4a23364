//! The hint that spares a bundle's tablets the making of leaves. It is read off the region's
//! [search replica](super::search_replica), so nothing is stored and no publication waits for it.

use std::sync::Arc;

use cellsync_replica::Bundle;

use super::Publication;
use crate::Result;

/// A tablet makes the leaves of a smaller region in about a second.
const FEWEST_RECORDS: u64 = 10_000;

impl Publication {
    /// [`Bundle::hint_section`] at the newest version, unless the region is small or the node has no
    /// room for its replica. The first call makes that replica, which may take a minute.
    pub async fn leaf_hint(self: &Arc<Self>) -> Result<Option<Vec<u8>>> {
        let snapshot = self.covering(0).await?;
        if snapshot.manifest.count < FEWEST_RECORDS {
            return Ok(None);
        }
        // Replicas that were made side by side would evict each other.
        let _turn = self.shared.context.jobs.leaf_hints.acquire().await;
        let (replica, version) =
            (self.search_replica(snapshot.record_bytes), snapshot.manifest.version);
        self.advance_replica(&replica, version).await;
        let Some(records) = replica.settled_at(version).await else { return Ok(None) };
        Ok(self.shared.offload(move || Bundle::hint_section(&records)).await)
    }
}
