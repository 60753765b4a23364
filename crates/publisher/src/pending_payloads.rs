//! Patches of records whose originals are lost.
//!
//! A patch normally writes its record's original again. Where that original is lost, the record keeps its
//! serial number, so that a backup can still mend it, and the new payload is *pending* in a tree of its own.
//! Whatever reads an original's payload must apply that tree, which is almost always empty.

use std::collections::BTreeMap;

use bytes::Bytes;
use cellsync_store::Result;

use super::snapshot::{Original, Snapshot};
use super::storage::{Blobs, Entry, decode, encode};

impl Snapshot {
    /// Whether the original with this `serial` number may have a pending payload. It reads nothing.
    pub fn may_have_pending_payload(&self, serial: u128) -> bool {
        self.trees
            .pending_payloads
            .runs()
            .iter()
            .any(|run| (run.first..=run.last).contains(&serial))
    }

    /// The pending payloads of whichever of these `serials` have one.
    pub async fn pending_payloads(
        &self,
        blobs: &Blobs,
        mut serials: Vec<u128>,
    ) -> Result<BTreeMap<u128, String>> {
        serials.retain(|&serial| self.may_have_pending_payload(serial));
        serials.sort_unstable();
        let entries = Box::pin(self.trees.pending_payloads.get_many(blobs, &serials)).await?;
        entries.iter().map(|(serial, payload)| Ok((*serial, decode(payload)?))).collect()
    }

    /// Gives entries of the tree of `originals` their pending payloads.
    pub async fn with_pending_payloads(
        &self,
        blobs: &Blobs,
        mut originals: Vec<Entry>,
    ) -> Result<Vec<Entry>> {
        let serials = originals.iter().map(|(serial, _)| *serial).collect();
        let pending = self.pending_payloads(blobs, serials).await?;
        for (serial, original) in &mut originals {
            if let Some(payload) = pending.get(serial) {
                *original = encode(&Original { payload, ..decode(original)? });
            }
        }
        Ok(originals)
    }

    /// The originals with these rising `serials`, with their pending payloads.
    pub async fn originals_at(&self, blobs: &Blobs, serials: &[u128]) -> Result<Vec<Entry>> {
        let originals = self.trees.originals.get_many(blobs, serials).await?;
        self.with_pending_payloads(blobs, originals).await
    }

    /// Every pending payload, encoded, by its serial number.
    pub async fn all_pending_payloads(&self, blobs: &Blobs) -> Result<BTreeMap<u128, Bytes>> {
        Ok(BTreeMap::from_iter(self.trees.pending_payloads.read(blobs, vec![0..=u128::MAX]).await?))
    }
}
