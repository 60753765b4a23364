//! What a bundle has beside its version: that version's past, and a hint that spares its tablets the
//! making of leaves. The hint is read off the region's [search replica](super::search_replica), so
//! nothing is stored and no publication waits for it.

use std::sync::Arc;

use cellsync_replica::{Bundle, Provenance};
use cellsync_store::Result;

use super::storage::{decode, unless_damaged};
use super::{Publication, receipts, receipts_v1};

/// A tablet makes the leaves of a smaller region in about a second.
const FEWEST_RECORDS: u64 = 10_000;

impl Publication {
    /// The past of a version that can still be downloaded.
    pub(super) async fn past_of(&self, version: u64) -> Result<Provenance> {
        self.reading(version, |newest| async move {
            let restored_at = match newest.restored_at {
                later if later > version => self.snapshot_at(&newest, version).await?.restored_at,
                restored_at => restored_at,
            };
            let (blobs, trees) = (&self.blobs, &newest.trees);
            let mut devices = receipts::devices(blobs, &trees.receipts, version).await?;
            devices.extend(receipts_v1::devices(blobs, &trees.receipts_v1, version).await?);
            devices.sort_unstable();
            devices.dedup();
            let listed = Provenance::first_listed(version.max(1)).into()..=version.max(1).into();
            let mut ancestors = Vec::new();
            for (ancestor, digest) in newest.trees.digests.read(&self.blobs, vec![listed]).await? {
                ancestors.push((ancestor as u64, Provenance::fingerprint(decode(&digest)?)));
            }
            ancestors.retain(|&(ancestor, _)| ancestor <= version);
            let times = receipts::highest_times(blobs, &trees.receipts, version).await;
            Ok(Provenance { restored_at, devices, ancestors, times: unless_damaged(times)? })
        })
        .await
    }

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
