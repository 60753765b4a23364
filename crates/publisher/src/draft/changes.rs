//! Taking a region's logged changes into a draft.

use std::collections::BTreeMap;

use bytes::Bytes;
use cellsync_codec::Record;
use cellsync_region::history::{Change, Commit, History, LoggedChange, PackedRecord};
use cellsync_store::Result;

use super::Draft;
use crate::repair::has_empty_version;
use crate::snapshot::{CatalogEntry, Coded, IdHash, Original};
use crate::storage::{Entry, decode, encode};

/// About what writing a record takes in memory besides its vector.
const RECORD_OVERHEAD_BYTES: usize = 256;

/// What some changes to one id come to.
#[derive(Clone, Copy)]
pub(super) enum NetChange<'a> {
    Put(Original<'a>),
    /// The same for a capture that is still packed, with the payload that it ends up with.
    PutPacked(&'a PackedRecord, &'a str),
    /// A new payload, if the region has the record.
    Patch(&'a str),
    Delete,
}

/// The net change to each id.
#[derive(Default)]
pub(super) struct NetChanges<'a>(pub BTreeMap<IdHash, NetChange<'a>>);

impl<'a> NetChanges<'a> {
    /// Takes in the next change. It ignores any but a change to one record.
    pub fn add(&mut self, change: &'a Change) {
        let Some(id) = change.id().map(IdHash::of) else { return };
        let net = match (change, self.0.get(&id)) {
            (Change::Upsert(record) | Change::Share(record), _) => NetChange::Put(record.into()),
            (Change::Patch { payload, .. }, Some(&NetChange::Put(original))) => {
                NetChange::Put(Original { payload, ..original })
            }
            (Change::PackedShare(record), _) => NetChange::PutPacked(record, &record.payload),
            (Change::Patch { payload, .. }, Some(&NetChange::PutPacked(record, _))) => {
                NetChange::PutPacked(record, payload)
            }
            (Change::Patch { payload, .. }, None | Some(NetChange::Patch(_))) => {
                NetChange::Patch(payload)
            }
            _ => NetChange::Delete,
        };
        self.0.insert(id, net);
    }
}

impl Draft<'_> {
    /// Takes in `commits` of `history`, which end at its version.
    pub async fn apply(&mut self, commits: &[Commit], history: &dyn History) -> Result<()> {
        self.replace_losses(history).await?;
        let has_empty_version = has_empty_version(&self.snapshot, commits);
        if has_empty_version {
            self.salvage_originals().await?;
        }
        let is_new_version = self.version > self.snapshot.manifest.version;
        let is_ordinary = commits.iter().all(|commit| commit.to_whole_region().is_none());
        if is_new_version && is_ordinary {
            Box::pin(self.settle_pending_payloads()).await?;
        }
        let first_serial = self.snapshot.next_serial;
        let changes = Vec::from_iter(commits.iter().flat_map(|commit| &commit.changes));
        let last = commits.last().map_or(self.snapshot.slot, |commit| commit.slot);
        let unshares =
            changes.iter().map(|it| &it.change).filter(|it| matches!(it, Change::Unshare { .. }));
        let unshares = Vec::from_iter(unshares);
        let unshared =
            Box::pin(self.replay_unshared(&unshares, &self.snapshot, last, history)).await?;
        let changes = self.winners_among(&changes).await?;
        self.receipts_v1.add(&self.blobs, &self.snapshot.trees, self.version, &changes).await?;
        let mut net = NetChanges::default();
        for LoggedChange { change, .. } in changes {
            match change {
                Change::Import { parts, times } => self.import(parts, times).await?,
                Change::Epoch(epoch) => self.repartition(*epoch).await?,
                Change::Rollback(undo) => self.roll_back(*undo, history).await?,
                Change::Clear { times } => {
                    self.stamp_cleared(times).await?;
                    self.clear().await?
                }
                Change::Unshare { .. } => self.snapshot.unshared_at = Some(self.version),
                Change::EndCaptures { times, spared } => {
                    // A receipt goes in among earlier ones, which must then be read again.
                    if spared.as_ref().is_some_and(|spared| !spared.is_empty()) {
                        self.snapshot.unshared_at = Some(self.version);
                    }
                    Box::pin(self.end_captures(times)).await?
                }
                Change::Restore => self.snapshot.restored_at = self.version,
                _ => net.add(change),
            }
        }
        self.write(net).await?;
        Box::pin(self.write_replayed(unshared)).await?;
        self.snapshot.slot = last;
        // An epoch's pack lists a move for each record that tablets have, and so can replace none.
        if !is_new_version || self.epoch != self.snapshot.manifest.epoch {
            return Ok(());
        }
        if is_ordinary {
            self.count_shrinkage();
        }
        if !self.losses.originals {
            Box::pin(self.check_recall(first_serial)).await?;
        }
        if is_ordinary && has_empty_version {
            Box::pin(self.recode_slice()).await?;
        }
        Ok(())
    }

    /// Makes `changes` to what the trees hold. Packed captures are unpacked a batch at a time.
    pub(super) async fn write(&mut self, mut changes: NetChanges<'_>) -> Result<()> {
        let mut packed = Vec::new();
        changes.0.retain(|_, change| {
            let NetChange::PutPacked(record, payload) = *change else { return true };
            packed.push((record, payload));
            false
        });
        self.write_unpacked(changes).await?;

        packed.sort_by_key(|(record, _)| record.frame_order());
        let record_bytes = self.shared.space.width() * size_of::<f32>() + RECORD_OVERHEAD_BYTES;
        for batch in packed.chunks((self.shared.tuning.batch_bytes / 3).div_ceil(record_bytes)) {
            let own = |&(record, payload): &(&PackedRecord, &str)| PackedRecord {
                payload: payload.into(),
                ..record.clone()
            };
            let batch = Vec::from_iter(batch.iter().map(own));
            let records = self.shared.offload(|| PackedRecord::unpack_all(batch)).await?;
            let puts = records.iter().map(|new| (IdHash::of(&new.id), NetChange::Put(new.into())));
            self.flush().await?;
            self.write_unpacked(NetChanges(puts.collect())).await?;
        }
        Ok(())
    }

    /// A record that stays as it is costs devices nothing, and one that keeps its vector keeps its code.
    async fn write_unpacked(&mut self, mut changes: NetChanges<'_>) -> Result<()> {
        if self.losses.originals {
            Box::pin(self.patch_lost_originals(&mut changes)).await?;
        }
        let kept = changes.0.iter().filter(|(_, change)| !matches!(change, NetChange::Delete));
        let compares =
            |change: &NetChange| !self.losses.originals || matches!(change, NetChange::Patch(_));
        let compared = kept.filter(|(_, change)| compares(change));
        let stored = self
            .snapshot
            .originals_of(&self.blobs, &Vec::from_iter(compared.map(|(id, _)| id.0)))
            .await?;
        let (mut removed, mut patched, mut fresh) = (Vec::new(), BTreeMap::new(), Vec::new());
        for (id, change) in changes.0 {
            let old = stored.get(&id).map(|old| decode::<Original>(old)).transpose()?;
            let new = match change {
                NetChange::Put(new) => Some(new),
                NetChange::Patch(payload) => old.map(|old| Original { payload, ..old }),
                NetChange::Delete => None,
                NetChange::PutPacked(..) => unreachable!("it has been unpacked"),
            };
            match (old, new) {
                (Some(old), Some(new)) if old == new => continue,
                (Some(old), Some(new)) if old.vector == new.vector => drop(patched.insert(id, new)),
                (_, new) => fresh.extend(new.map(|new| encode(&new))),
            }
            removed.push(id.0);
        }
        self.delete(&removed, &patched).await?;

        let fresh: Vec<Entry> =
            fresh.into_iter().map(|one| (self.add_original(one.clone()).into(), one)).collect();
        if !fresh.is_empty() {
            let arrivals = self.route(fresh).await?;
            self.encode(arrivals).await?;
        }
        Ok(())
    }

    /// Stores an encoded [`Original`] under the next serial number, and returns that.
    fn add_original(&mut self, original: Bytes) -> u64 {
        let serial = self.snapshot.next_serial;
        self.snapshot.next_serial += 1;
        self.edits.originals.insert(serial.into(), Some(original));
        serial
    }

    /// Removes whichever of these rising [`IdHash`]es the region has. Those that are `patched` come
    /// back with their codes.
    pub(super) async fn delete(
        &mut self,
        ids: &[u128],
        patched: &BTreeMap<IdHash, Original<'_>>,
    ) -> Result<()> {
        let (catalog, cells) = (&self.snapshot.trees.catalog, self.snapshot.trees.cells.clone());
        let mut keys = Vec::new();
        for ids in catalog.batches(&self.blobs, ids).await? {
            for (id, entry) in catalog.get_many(&self.blobs, ids).await? {
                keys.push(IdHash(id).within(decode::<CatalogEntry>(&entry)?.cell));
            }
        }
        keys.sort_unstable();
        for keys in cells.batches(&self.blobs, &keys).await? {
            for (key, coded) in cells.get_many(&self.blobs, keys).await? {
                let ((cell, id), Coded { serial, record }) = (IdHash::split(key), decode(&coded)?);
                self.remove(cell, id, &record);
                self.edits.originals.insert(serial.into(), None);
                if self.snapshot.may_have_pending_payload(serial.into()) {
                    self.edits.pending_payloads.insert(serial.into(), None);
                }
                self.snapshot.unerased = Some(self.version);
                if let Some(new) = patched.get(&id) {
                    let serial = self.add_original(encode(new));
                    // The next recall check is due after so many new vectors, and this is none.
                    self.snapshot.codes.measured_at += 1;
                    let record = Record { payload: new.payload, ..record };
                    self.insert(cell, id, encode(&Coded { serial, record }))?;
                }
            }
            self.flush_if_large().await?;
        }
        Ok(())
    }
}
