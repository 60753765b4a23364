//! Undoing the back office's writes since an earlier version.
//!
//! The result is what the region would hold had only devices written since. Records come back with
//! the very codes that they had, so a tablet that never took the undone versions downloads none.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use cellsync_codec::{AnchorId, Anchors};
use cellsync_protocol::split_capture_id;

use super::Draft;
use super::changes::NetChanges;
use crate::publisher::metadata::RegionMetadata;
use crate::publisher::rollback::SKIPPED;
use crate::publisher::snapshot::{CatalogEntry, CodeQuality, Coded, IdHash, Snapshot};
use crate::publisher::storage::{Entry, Tree, decode};
use crate::region::Undone;
use crate::region::carried::Writer;
use crate::region::history::{Change, History};
use crate::{Error, Result};

/// What the log holds after the snapshot that a rollback starts from.
#[derive(Default)]
struct Since {
    /// The changes that lead on to the wanted version, which may never have been published alone.
    /// They are less than one snapshot's worth.
    up_to_version: Vec<Change>,
    /// Each id that a device wrote after that version, with the slot of its last such write.
    by_devices: BTreeMap<IdHash, u64>,
    /// The ids that anyone wrote after the versions that are undone. They stay as they are.
    rewritten: BTreeSet<IdHash>,
    /// The patches of other ids after those versions, each with its own. They are made again.
    patches: Vec<(u64, Change)>,
}

impl Since {
    fn spares(&self, id: &IdHash) -> bool {
        self.by_devices.contains_key(id) || self.rewritten.contains(id)
    }
}

/// How a snapshot differs from the one that a rollback starts from.
struct Difference {
    /// The ids whose records go.
    removed: Vec<u128>,
    /// The records that come back, in the trees of cells and of originals.
    keys: Vec<u128>,
    serials: Vec<u128>,
    /// Whether what is undone had the whole region encoded anew.
    was_encoded_anew: bool,
    /// If so, the records that are the same in both, in the tree of cells.
    unchanged: Vec<u128>,
    /// The serial numbers of the records that stay.
    spared: Vec<u128>,
}

impl Draft<'_> {
    /// Reads all that a rollback from `base` needs of it and of the log, and writes nothing.
    pub async fn rehearse_rollback(
        &self,
        base: &Snapshot,
        to: u64,
        until: u64,
        history: &dyn History,
    ) -> Result<()> {
        let since = self.read_since(base, to, until, history).await?;
        let Difference { mut keys, serials, unchanged, .. } = self.compare(base, &since).await?;
        keys.extend(unchanged);
        RegionMetadata::load(&self.shared.space, &self.blobs, base).await?;
        for (tree, mut keys) in [(&base.trees.cells, keys), (&base.trees.originals, serials)] {
            keys.sort_unstable();
            for keys in tree.batches(&self.blobs, &keys).await? {
                tree.get_many(&self.blobs, keys).await?;
            }
        }
        Ok(())
    }

    /// Notes that its version is that of a rollback which changes nothing.
    pub fn skip_rollback(&mut self) {
        self.edits.digests.insert(SKIPPED + u128::from(self.version), Some(Bytes::new()));
        self.is_skipped_rollback = true;
    }

    pub(super) async fn roll_back(&mut self, to: u64, history: &dyn History) -> Result<()> {
        self.roll_back_until(to, u64::MAX, history).await
    }

    /// Undoes the back office's writes after version `to`, but for ids written after `until`.
    pub(super) async fn roll_back_until(
        &mut self,
        to: u64,
        until: u64,
        history: &dyn History,
    ) -> Result<()> {
        if to >= self.snapshot.manifest.version {
            return Ok(());
        }
        let base = match self.region.rollback_base(&self.snapshot, to, history).await {
            Err(Error::Gone(cause)) => {
                // Stopping here would stop the region for good. The caller is not told of success.
                tracing::error!(version = self.version, cause, "a rollback was logged too late");
                self.skip_rollback();
                return Ok(());
            }
            base => base?.0,
        };
        let since = self.read_since(&base, to, until, history).await?;
        self.receipts.look_up_devices(&self.blobs, &self.snapshot.trees.receipts).await?;
        let before = self.snapshot.trees.catalog.clone();
        self.restore(&base, &since).await?;

        let mut net = NetChanges::default();
        since.up_to_version.iter().for_each(|change| net.add(change));
        net.0.retain(|id, _| !since.spares(id));
        since.up_to_version.iter().filter_map(Change::id).for_each(|id| self.note_revived(id));
        self.flush().await?;
        self.write(net).await?;
        self.write_again(&since.by_devices, history).await?;
        if !since.patches.is_empty() {
            let mut net = NetChanges::default();
            since.patches.iter().for_each(|(_, patch)| net.add(patch));
            self.flush().await?;
            self.write(net).await?;
        }
        self.tell_of_revived(&before).await
    }

    /// Gives devices a receipt for each of their ids that has a record now, and had none `before`.
    async fn tell_of_revived(&mut self, before: &Tree) -> Result<()> {
        let mut ids = std::mem::take(&mut self.receipts.rewritten);
        if ids.is_empty() {
            return Ok(());
        }
        self.flush().await?;
        let hashes = Vec::from_iter(ids.keys().map(|id| id.0));
        for (id, _) in before.get_many(&self.blobs, &hashes).await? {
            ids.remove(&IdHash(id));
        }
        let now = self.snapshot.trees.catalog.get_many(&self.blobs, &hashes).await?;
        let now = BTreeSet::from_iter(now.into_iter().map(|(id, _)| IdHash(id)));
        for (_, id) in ids.iter().filter(|(hash, _)| now.contains(hash)) {
            self.receipts.revived(id, self.version);
        }
        Ok(())
    }

    async fn read_since(
        &self,
        base: &Snapshot,
        to: u64,
        until: u64,
        history: &dyn History,
    ) -> Result<Since> {
        let (mut since, mut slot) = (Since::default(), base.slot);
        let (mut later, mut rollbacks) = (Vec::new(), Vec::new());
        while slot < self.snapshot.slot {
            let commits = history.after(slot).await?;
            if commits.is_empty() {
                return Err(Error::Damaged("the log ends before what was published of it".into()));
            }
            for commit in commits {
                slot = commit.slot;
                let changes = commit.changes.into_iter().filter(|_| slot <= self.snapshot.slot);
                for (version, change) in changes {
                    if version <= to {
                        since.up_to_version.push(change);
                    } else if version > until && matches!(change, Change::Patch { .. }) {
                        since.patches.push((version, change));
                    } else if version > until && change.writer() == Writer::BackOffice {
                        later.push((version, self.written_ids(&change).await?));
                        if let Change::Rollback { to } = change {
                            rollbacks.push((version, to));
                        }
                    } else if version > until {
                        since.rewritten.extend(written_by_device(&change));
                    } else if let Some(id) = written_by_device(&change) {
                        since.by_devices.insert(id, slot);
                    }
                }
            }
        }
        if !rollbacks.is_empty() {
            let skipped = self.snapshot.skipped_rollbacks(&self.blobs).await?;
            rollbacks.retain(|(version, _)| !skipped.contains(version));
        }
        let undone = Undone::by(&rollbacks);
        later.retain(|(version, _)| !undone.has(*version));
        since.rewritten.extend(later.into_iter().flat_map(|(_, ids)| ids));
        since.by_devices.retain(|id, _| !since.rewritten.contains(id));
        since.patches.retain(|(version, patch)| {
            let is_rewritten = |id| since.rewritten.contains(&IdHash::of(id));
            !undone.has(*version) && !patch.id().is_some_and(is_rewritten)
        });
        Ok(since)
    }

    async fn written_ids(&self, change: &Change) -> Result<Vec<IdHash>> {
        match change {
            Change::Import { parts } => self.region.imported_ids(parts).await,
            change => Ok(Vec::from_iter(change.id().map(IdHash::of))),
        }
    }

    async fn compare(&self, base: &Snapshot, since: &Since) -> Result<Difference> {
        let (blobs, bytes) = (self.blobs.clone(), self.shared.tuning.blob_bytes);
        let [mut removed, mut keys, mut serials, mut unchanged, mut spared] =
            [const { Vec::new() }; 5];
        let was_encoded_anew = self.snapshot.codes.extra_bits != base.codes.extra_bits;
        let catalogs = [&self.snapshot.trees.catalog, &base.trees.catalog];
        let mut scan = catalogs[0].scan_beside(catalogs[1], bytes);
        while let Some(pairs) = scan.next(&blobs).await? {
            for (id, pair) in pairs {
                let [now, then] =
                    pair.map(|entry| entry.map(|e| decode::<CatalogEntry>(&e)).transpose());
                let (now, then) = (now?, then?);
                if since.spares(&IdHash(id)) {
                    spared.extend(now.map(|now| u128::from(now.serial)));
                // A serial number stands for one content, for good.
                } else if now.map(|now| now.serial) != then.map(|then| then.serial) {
                    removed.extend(now.map(|_| id));
                    keys.extend(then.map(|then| IdHash(id).within(then.cell)));
                    serials.extend(then.map(|then| u128::from(then.serial)));
                } else if was_encoded_anew {
                    unchanged.extend(then.map(|then| IdHash(id).within(then.cell)));
                }
            }
        }
        Ok(Difference { removed, keys, serials, was_encoded_anew, unchanged, spared })
    }

    /// Gives every id that is not spared the record that it has in `base`, or none. If what is
    /// undone had the whole region encoded anew, that is undone too.
    async fn restore(&mut self, base: &Snapshot, since: &Since) -> Result<()> {
        let Difference {
            removed,
            mut keys,
            mut serials,
            was_encoded_anew,
            mut unchanged,
            mut spared,
        } = self.compare(base, since).await?;
        let blobs = self.blobs.clone();
        let bytes_before = self.snapshot.record_bytes;
        self.delete(&removed, &BTreeMap::new()).await?;
        let bytes_kept = self.snapshot.record_bytes;
        if was_encoded_anew && self.take_quality_of(base, spared.len(), keys.len()) {
            self.flush().await?;
            self.drop_codes();
            keys.append(&mut unchanged);
        } else {
            spared.clear();
        }

        keys.sort_unstable();
        let anchors = RegionMetadata::load(&self.shared.space, &blobs, base).await?.anchors;
        for keys in base.trees.cells.batches(&blobs, &keys).await? {
            let mut entries = base.trees.cells.get_many(&blobs, keys).await?;
            if base.manifest.epoch != self.epoch {
                entries = self.in_current_cells(&anchors, entries).await?;
            }
            self.restore_codes(&anchors, entries)?;
            self.flush_if_large().await?;
        }
        let savings = &mut self.pack.savings;
        savings.undone += bytes_before - bytes_kept;
        savings.restored += self.snapshot.record_bytes.saturating_sub(bytes_kept);
        savings.restored_from = base.pack_offset;

        serials.sort_unstable();
        for serials in base.trees.originals.batches(&blobs, &serials).await? {
            for (serial, original) in base.trees.originals.get_many(&blobs, serials).await? {
                self.edit_bytes += original.len();
                self.edits.originals.insert(serial, Some(original));
            }
            self.flush_if_large().await?;
        }
        self.encode_stored(spared).await
    }

    /// Goes back to codes as fine as those of `base`, and says so, unless the `spared` records alone
    /// would have had the region measured again. It is yet to get so many `returning` ones.
    fn take_quality_of(&mut self, base: &Snapshot, spared: usize, returning: usize) -> bool {
        let undone = (self.snapshot.next_serial - base.next_serial).saturating_sub(spared as u64);
        let then =
            CodeQuality { measured_at: base.codes.measured_at + undone, ..base.codes.clone() };
        let now = std::mem::replace(&mut self.snapshot.codes, then);
        let is_due = self.is_recall_check_due(returning as u64);
        if is_due {
            self.snapshot.codes = now;
        }
        !is_due
    }

    /// Encodes the originals with these `serials`, which have lost their codes.
    async fn encode_stored(&mut self, mut serials: Vec<u128>) -> Result<()> {
        serials.sort_unstable();
        let (blobs, originals) = (self.blobs.clone(), self.snapshot.trees.originals.clone());
        for serials in originals.batches(&blobs, &serials).await? {
            self.flush().await?;
            let arrivals = self.route(originals.get_many(&blobs, serials).await?).await?;
            self.encode(arrivals).await?;
        }
        Ok(())
    }

    fn note_revived(&mut self, id: &str) {
        if split_capture_id(id).is_some() {
            self.snapshot.revived_at = self.version;
            self.receipts.note_rewritten(id);
        }
    }

    /// Inserts `entries` of the tree of cells, and those of their `anchors` that have been dropped.
    fn restore_codes(&mut self, anchors: &Anchors, entries: Vec<Entry>) -> Result<()> {
        let mut needed = BTreeSet::<AnchorId>::new();
        for (_, coded) in &entries {
            let Coded { record, .. } = decode(coded)?;
            needed.extend(anchors.needed_by(record.code));
            self.note_revived(record.id);
        }
        for id in needed {
            if self.metadata.anchors.get(id).is_none() {
                let lost = || Error::Damaged("a kept version lacks an anchor".into());
                self.add_anchor(id, anchors.get(id).ok_or_else(lost)?.clone())?;
            }
        }
        entries.into_iter().try_for_each(|(key, coded)| {
            let (cell, id) = IdHash::split(key);
            self.insert(cell, id, coded)
        })
    }

    /// The same entries of an older epoch's tree of cells, under their keys in this epoch.
    async fn in_current_cells(&self, anchors: &Anchors, entries: Vec<Entry>) -> Result<Vec<Entry>> {
        let (router, anchors) = (self.router().await?, anchors.clone());
        let route = move || {
            let cells = router.cells_of_codes(&anchors, &entries)?;
            let moved =
                |((key, coded), cell): (Entry, _)| (IdHash::split(key).1.within(cell), coded);
            Ok(entries.into_iter().zip(cells).map(moved).collect())
        };
        self.shared.offload(route).await
    }

    /// Repeats the last write that a device made to each id, given its slot. That changes nothing
    /// unless the back office wrote the id afterwards.
    async fn write_again(
        &mut self,
        last: &BTreeMap<IdHash, u64>,
        history: &dyn History,
    ) -> Result<()> {
        let mut slots: BTreeSet<u64> = last.values().copied().collect();
        while let Some(&first) = slots.first() {
            let (commits, mut net) = (history.after(first - 1).await?, NetChanges::default());
            for commit in commits.iter().filter(|commit| slots.remove(&commit.slot)) {
                for (_, change) in &commit.changes {
                    if written_by_device(change)
                        .is_some_and(|id| last.get(&id) == Some(&commit.slot))
                    {
                        net.add(change);
                        change.id().into_iter().for_each(|id| self.receipts.note_rewritten(id));
                    }
                }
            }
            self.flush().await?;
            self.write(net).await?;
        }
        Ok(())
    }
}

fn written_by_device(change: &Change) -> Option<IdHash> {
    change.id().filter(|_| change.writer() == Writer::Device).map(IdHash::of)
}
