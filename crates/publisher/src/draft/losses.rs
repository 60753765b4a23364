//! Publishing on from a snapshot that has lost part of a tree.
//!
//! Codes are made anew from the originals, timestamps and receipts from each other, and what only saves
//! tablets a download is dropped. Lost originals can't be made again, so a draft does without the work that
//! would only read them to save bytes or recall.

use std::collections::BTreeMap;

use cellsync_codec::Key;
use cellsync_protocol::v2::Receipt;
use cellsync_region::history::History;
use cellsync_store::Result;

use super::Draft;
use super::batch_check::RegionCheck;
use crate::snapshot::{Snapshot, Trees};
use crate::storage::{Blobs, RunWriter, Tree, decode_cbor, encode, unless_damaged};
use crate::timestamps::{CaptureKey, IdState};
use crate::{receipts, receipts_v1};

/// What a snapshot is known to have lost a part of.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Losses {
    /// Originals, or their pending payloads.
    pub originals: bool,
    /// Any tree that follows from the originals.
    pub codes: bool,
    centroids: bool,
    /// Packs, or the catalogs that they are merged by.
    packs: bool,
    links: bool,
    timestamps: bool,
    receipts: bool,
    receipts_v1: bool,
    digests: bool,
}

impl Losses {
    pub async fn of(snapshot: &Snapshot, blobs: &Blobs) -> Result<Losses> {
        blobs.forget_mended_losses().await?;
        let any = async |trees: Vec<&Tree>| -> Result<bool> {
            for tree in trees {
                if tree.has_lost_part(blobs).await? {
                    return Ok(true);
                }
            }
            Ok(false)
        };
        let Trees { originals, catalog, cells, table, anchors, anchor_uses, packs, links, .. } =
            &snapshot.trees;
        let old_catalogs = snapshot.epoch_ends.iter().map(|(_, catalog)| catalog);
        Ok(Losses {
            originals: any(vec![originals, &snapshot.trees.pending_payloads]).await?,
            codes: any(vec![catalog, cells, table, anchors, anchor_uses]).await?,
            centroids: snapshot.centroids.is_some_and(|extent| blobs.damage.is_lost(&extent)),
            packs: any(old_catalogs.chain([packs]).collect()).await?,
            links: any(vec![links]).await?,
            timestamps: any(vec![&snapshot.trees.timestamps]).await?,
            receipts: any(vec![&snapshot.trees.receipts]).await?,
            receipts_v1: any(vec![&snapshot.trees.receipts_v1]).await?,
            digests: any(vec![&snapshot.trees.digests]).await?,
        })
    }

    /// Whether a tree is lost together with the one that it could be made from.
    pub fn include_a_pair(self) -> bool {
        (self.originals && self.codes) || (self.timestamps && self.receipts)
    }
}

impl Draft<'_> {
    /// Replaces or drops what is lost, as far as a new version can. Devices compare cells to reach it.
    pub async fn replace_losses(&mut self, history: &dyn History) -> Result<()> {
        let Losses { originals, codes, centroids, packs, links, timestamps, receipts, .. } =
            self.losses;
        let parent = self.snapshot.manifest.version;
        if centroids && let Some(centroids) = self.shared.centroids(self.epoch).await? {
            self.snapshot.centroids =
                Some(self.writer.add(bytemuck::cast_slice(centroids.centres())));
            self.writer.upload_all().await?;
        }
        if packs || links {
            self.snapshot.forget_packs_before(parent);
            self.snapshot.epoch_ends.clear();
        }
        if links {
            self.snapshot.trees.links.trim(parent.into());
        }
        if self.losses.receipts_v1 {
            let (snapshot, writer) = (&mut self.snapshot, &mut self.writer);
            Box::pin(receipts_v1::remake(self.region, snapshot, writer, history)).await?;
        }
        if self.version == parent {
            return Ok(());
        }
        if self.losses.digests {
            self.salvage_digests().await?;
        }
        if codes && !originals {
            tracing::warn!(region = self.region.name, "encoding a region again, as codes are lost");
            self.drop_codes();
            self.snapshot.codes.end_recoding(self.version);
            let arrivals = self.route_all(self.snapshot.trees.originals.clone(), None).await?;
            self.encode(arrivals).await?;
            self.check_batches(0, RegionCheck::NotDue).await?;
            self.flush().await?;
        }
        match (timestamps, receipts) {
            (true, false) => self.timestamps_from_receipts().await,
            (false, true) => self.receipts_from_timestamps().await,
            _ => Ok(()),
        }
    }

    /// Nothing vouches for a version whose digest is lost. So devices compare their way here, as after a restore.
    async fn salvage_digests(&mut self) -> Result<()> {
        self.snapshot.restored_at = self.version;
        let digests = &mut self.snapshot.trees.digests;
        *digests = digests.sound_blocks(&mut self.writer).await?;
        digests.rewrite(&mut self.writer).await?;
        self.writer.upload_all().await
    }

    /// Writes the originals anew without their lost part, once every record in that has been deleted or
    /// written again. It reads the whole catalog.
    pub(super) async fn salvage_originals(&mut self) -> Result<()> {
        if !self.losses.originals || self.losses.codes {
            return Ok(());
        }
        self.flush().await?;
        let serials = Vec::from_iter(self.snapshot.live_serials(&self.blobs).await?);
        let pending = self.snapshot.pending_payloads(&self.blobs, serials.clone()).await;
        let Some(pending) = unless_damaged(pending)? else { return Ok(()) };
        let trees = &mut self.snapshot.trees;
        let sound = trees.originals.sound_blocks(&mut self.writer).await?;
        let mut run = RunWriter::default();
        let batches = sound.batches(&self.blobs, &serials).await?;
        for serials in &batches {
            if sound.get_many(&self.blobs, serials).await?.len() < serials.len() {
                return Ok(());
            }
        }
        for serials in batches {
            for (serial, original) in sound.get_many(&self.blobs, serials).await? {
                run.push(&mut self.writer, serial, Some(&original));
            }
            self.writer.upload_full().await?;
        }
        (trees.originals, self.losses.originals) = (run.finish(&mut self.writer).into(), false);
        trees.pending_payloads = Tree::default();
        self.edits.pending_payloads =
            pending.iter().map(|(&serial, payload)| (serial, Some(encode(payload)))).collect();
        self.flush().await
    }

    /// Receipts don't keep every delete, so an id's highest winner stands in for its tombstone.
    async fn timestamps_from_receipts(&mut self) -> Result<()> {
        self.snapshot.trees.timestamps = Tree::default();
        let (blobs, tree) = (self.blobs.clone(), self.snapshot.trees.receipts.clone());
        for device in receipts::devices(&blobs, &tree, u64::MAX).await? {
            let mut states = BTreeMap::<CaptureKey, IdState>::new();
            for receipt in
                receipts::in_entries(&receipts::entries(&blobs, &tree, device, 0, u64::MAX).await?)?
            {
                match receipt {
                    Receipt::Winner { key, timestamp, vector, is_promotion, .. } => {
                        let state = states.entry(CaptureKey { device, id: Key(key) }).or_default();
                        let tombstone = state.tombstone.max(Some(timestamp));
                        *state = IdState {
                            winner: timestamp,
                            vector,
                            tombstone,
                            is_promotion,
                            ..*state
                        };
                    }
                    Receipt::Cleared { timestamp } => {
                        states =
                            [(CaptureKey::all_of(device), IdState::deleted_at(timestamp))].into();
                    }
                    Receipt::Lost { .. } => {}
                }
            }
            states.into_iter().for_each(|(key, state)| self.set_state(key, state));
            self.flush_if_large().await?;
        }
        self.flush().await
    }

    /// Every device hears anew of all its ids, with this version. So no step leads to an earlier one.
    async fn receipts_from_timestamps(&mut self) -> Result<()> {
        self.snapshot.trees.receipts = Tree::default();
        self.snapshot.forget_versions_before(self.version);
        let mut scan = self.snapshot.trees.timestamps.scan(0, self.shared.tuning.blob_bytes);
        while let Some(entries) = scan.next(&self.blobs).await? {
            for (key, state) in entries {
                let (key, state) = (CaptureKey::from(key), decode_cbor::<IdState>(&state)?);
                if key == CaptureKey::all_of(key.device) {
                    self.receipts.push(key.device, Receipt::Cleared { timestamp: state.winner });
                    continue;
                }
                // One receipt has to do for all the ids with this key.
                let owner = state.owner.filter(|_| state.others.is_none());
                let state = IdState { owner, ..state };
                for state in state.tombstone.map(IdState::deleted_at).into_iter().chain([state]) {
                    self.receipts.push(key.device, state.receipt(key.id));
                }
            }
        }
        Ok(())
    }
}
