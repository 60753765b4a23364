//! What a bundle says of its version's past.

use cellsync_replica::Provenance;
use cellsync_store::Result;

use super::storage::{decode, unless_damaged};
use super::{Publication, receipts, receipts_v1};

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
}
