//! Writing [pending payloads](crate::pending_payloads), and moving them into originals that are back.

use std::collections::BTreeMap;

use cellsync_codec::Record;
use cellsync_store::Result;

use super::Draft;
use super::changes::{NetChange, NetChanges};
use crate::snapshot::{CatalogEntry, Coded, IdHash, Original};
use crate::storage::{Tree, decode, encode};

impl Draft<'_> {
    /// Makes the patches whose originals are lost, and takes them out of `changes`.
    pub(super) async fn patch_lost_originals(
        &mut self,
        changes: &mut NetChanges<'_>,
    ) -> Result<()> {
        let (trees, mut payloads) = (&self.snapshot.trees, BTreeMap::new());
        let mut lost = trees.originals.lost_ranges(&self.blobs).await?;
        lost.extend(trees.pending_payloads.lost_ranges(&self.blobs).await?);
        let patches = changes.0.iter().filter(|(_, change)| matches!(change, NetChange::Patch(_)));
        let ids = Vec::from_iter(patches.map(|(id, _)| id.0));
        for (id, entry) in trees.catalog.get_many(&self.blobs, &ids).await? {
            let CatalogEntry { cell, serial } = decode(&entry)?;
            if lost.iter().any(|range| range.contains(&serial.into()))
                && let Some(NetChange::Patch(payload)) = changes.0.remove(&IdHash(id))
            {
                payloads.insert(IdHash(id).within(cell), payload);
            }
        }
        if payloads.is_empty() {
            return Ok(());
        }
        let keys = Vec::from_iter(payloads.keys().copied());
        for (key, coded) in trees.cells.get_many(&self.blobs, &keys).await? {
            let ((cell, id), Coded { serial, record }) = (IdHash::split(key), decode(&coded)?);
            let payload = payloads[&key];
            self.remove(cell, id, &record);
            self.insert(cell, id, encode(&Coded { serial, record: Record { payload, ..record } }))?;
            self.edits.pending_payloads.insert(serial.into(), Some(encode(&payload)));
        }
        self.snapshot.unerased = Some(self.version);
        self.flush().await
    }

    /// Writes each original that has a pending payload again, so that its old payload can be erased.
    pub(super) async fn settle_pending_payloads(&mut self) -> Result<()> {
        if self.losses.originals || self.snapshot.trees.pending_payloads.runs().is_empty() {
            return Ok(());
        }
        let serials =
            Vec::from_iter(self.snapshot.all_pending_payloads(&self.blobs).await?.into_keys());
        let originals = self.snapshot.originals_at(&self.blobs, &serials).await?;
        let mut patched = BTreeMap::new();
        for (_, original) in &originals {
            let original: Original = decode(original)?;
            patched.insert(IdHash::of(original.id), original);
        }
        let ids = Vec::from_iter(patched.keys().map(|id| id.0));
        self.snapshot.trees.pending_payloads = Tree::default();
        self.delete(&ids, &patched).await?;
        self.flush().await
    }
}
