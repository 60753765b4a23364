//! Making lost receipts of format 1 again from the region's log.
//!
//! The log has only the last weeks. A device that may have lost older receipts gets a *gap*, and is told
//! no further version unless it has already read past that.

use std::collections::{BTreeMap, BTreeSet};

use cellsync_codec::Key;
use cellsync_protocol::v1::Receipt;
use cellsync_protocol::{Digest, split_capture_id};
use cellsync_region::Undone;
use cellsync_region::history::{Change, Commit, History, RawRecord, Undo};
use cellsync_store::Result;
use futures::TryStreamExt;

use super::undo::{REREAD, masking};
use super::{KNOWN, NewReceipts, clear_before, mark_held, no_receipts, shared_id};
use crate::Publication;
use crate::import::read_staged;
use crate::receipts::{entries, entry};
use crate::snapshot::{IdHash, Original, Snapshot};
use crate::storage::{BlobWriter, Edits, decode, encode, unless_damaged};

/// Writes a snapshot's receipts anew without their lost part. Each device that may have had entries
/// there gets its receipts from the log.
pub async fn remake(
    region: &Publication,
    snapshot: &mut Snapshot,
    writer: &mut BlobWriter,
    history: &dyn History,
) -> Result<()> {
    let blobs = writer.blobs().clone();
    let lost = snapshot.trees.receipts_v1.lost_ranges(&blobs).await?;
    let last_lost_version = |device: Key| {
        let (first, last) = (entry(device, KNOWN), entry(device, u64::MAX));
        let ranges = lost.iter().filter(|keys| *keys.start() <= last && *keys.end() >= first);
        Some((device, ranges.map(|keys| last.min(*keys.end()) as u64).max()?))
    };
    let devices = history.devices_of_format_1().await?;
    let devices = devices.iter().filter_map(|name| last_lost_version(Key::of(name)));
    let devices = BTreeMap::from_iter(devices);

    let mut replayed = ReplayedReceipts::default();
    replayed.new.known = Some(devices.keys().copied().collect());
    replayed.read_log(region, snapshot, history).await?;
    replayed.mask_undone();

    let mut tree = snapshot.trees.receipts_v1.sound_blocks(writer).await?;
    let mut edits = Edits::new();
    for (device, last_lost) in devices {
        let unknown_through = replayed.unknown_through(device);
        let sound = entries(&blobs, &tree, device, unknown_through, u64::MAX).await?;
        edits.extend(sound.into_iter().map(|(key, _)| (key, None)));
        let remade = (device, unknown_through + 1)..=(device, u64::MAX);
        for (&(_, version), receipts) in replayed.new.receipts.range(remade) {
            edits.insert(entry(device, version), Some(encode(receipts)));
        }
        if let Some(adds) = replayed.new.unshared.remove(&device) {
            mark_held(&blobs, &tree, device, adds, &mut edits).await?;
        }
        if let Some(adds) = replayed.new.spared.remove(&device) {
            clear_before(&blobs, &tree, device, adds, &mut edits).await?;
        }
        let gap = unknown_through.min(last_lost);
        if gap > KNOWN {
            tracing::error!(region = region.name, gap, "a 0.2.0 tablet's old receipts are lost");
        }
        // The gap's entry at version 1 has a bundle of any version list the device.
        for version in [KNOWN, gap.min(1), gap] {
            edits.insert(entry(device, version), Some(no_receipts()));
        }
    }
    tree.append(writer, edits).await?;
    writer.upload_all().await?;
    tree.rewrite(writer).await?;
    snapshot.trees.receipts_v1 = tree;
    writer.upload_all().await
}

/// The receipts that the log alone shows.
///
/// The log doesn't say which records the region had, nor which writes won. So a shared capture counts as
/// replacing a record whenever it may have, and every write as a winner. A needless `Touched` ends only a
/// capture whose id its device has written again.
#[derive(Default)]
struct ReplayedReceipts {
    new: NewReceipts,
    /// The last version that may have receipts of slots that can't be read, or 0.
    unread_through: u64,
    /// By device, the last import since its first upload whose ids can't be read.
    unread_imports: BTreeMap<Key, u64>,
    /// The devices' ids that have been records.
    written: BTreeSet<IdHash>,
    /// The versions at which the back office has deleted devices' ids.
    deleted: BTreeMap<String, u64>,
    /// The receipts of the back office's writes: each one's version, its entry, and its place there.
    by_back_office: Vec<(u64, (Key, u64), usize)>,
    /// The version that each rollback made, and the one that it went back to.
    rollbacks: Vec<(u64, u64)>,
}

impl ReplayedReceipts {
    /// The last version at which `device` may lack receipts here, or 0.
    fn unknown_through(&self, device: Key) -> u64 {
        self.unread_through.max(self.unread_imports.get(&device).copied().unwrap_or(0))
    }

    /// Takes in what is left of the slots that `snapshot` has published.
    async fn read_log(
        &mut self,
        region: &Publication,
        snapshot: &Snapshot,
        history: &dyn History,
    ) -> Result<()> {
        let newest = snapshot.manifest.version;
        let skipped = unless_damaged(region.skipped_rollbacks(newest).await)?.unwrap_or_default();
        let (mut slot, mut last_read) = (0, 0);
        while slot < snapshot.slot {
            let Some(commits) = unless_damaged(history.published_after(slot).await)? else {
                slot = (slot + 1).max(history.floor().await?.saturating_sub(1));
                continue;
            };
            slot = commits[commits.len() - 1].slot;
            for commit in commits.iter().filter(|commit| commit.slot <= snapshot.slot) {
                if commit.slot > last_read + 1 {
                    // The unread slots may end with held captures, whose receipts have the next version.
                    let next = commit.changes.first().map(|logged| logged.version);
                    self.unread_through = next.unwrap_or(commit.version + 1);
                }
                last_read = commit.slot;
                if commit.to_whole_region().is_none() || !skipped.contains(&commit.version) {
                    self.take_in(region, commit).await?;
                }
            }
        }
        if last_read < snapshot.slot {
            self.unread_through = newest + 1;
        }
        Ok(())
    }

    async fn take_in(&mut self, region: &Publication, commit: &Commit) -> Result<()> {
        let version = commit.version;
        for logged in &commit.changes {
            let change = &logged.change;
            let knows_all_writes = self.unread_through == 0 && self.unread_imports.is_empty();
            let is_first_write = change.id().is_some_and(|id| self.note_written(id));
            let replaces = shared_id(change).is_some() && !(is_first_write && knows_all_writes);
            self.new.take_in(logged, version, replaces);
            if let Change::Upsert(RawRecord { id, .. }) | Change::Delete(id) = change {
                self.note_by_back_office(id, logged.version, version);
            }
            match change {
                Change::Delete(id) if split_capture_id(id).is_some() => {
                    self.deleted.insert(id.clone(), logged.version);
                }
                Change::Rollback(undo) => {
                    self.rollbacks
                        .extend((*undo == Undo::to(undo.to)).then_some((version, undo.to)));
                    for (id, _) in self.deleted.iter().filter(|(_, at)| **at > undo.to) {
                        self.new.tell_owner(id, Receipt::revived(Key::of(id)), version);
                    }
                }
                Change::Import { parts, .. } => {
                    let read = unless_damaged(self.take_in_import(region, parts, version).await)?;
                    let untold = self.uploaders().into_iter().filter(|_| read.is_none());
                    self.unread_imports.extend(untold.map(|device| (device, version)));
                }
                Change::Clear { .. } | Change::EndCaptures { spared: Some(_), .. } => {
                    self.new.cleared(self.uploaders(), version, change)
                }
                _ => {}
            }
        }
        Ok(())
    }

    async fn take_in_import(
        &mut self,
        region: &Publication,
        parts: &[Digest],
        version: u64,
    ) -> Result<()> {
        // The empty snapshot accepts every part that the store still has.
        let staged = region.parts.load_logged(&Snapshot::default(), parts).await?;
        let mut parts = read_staged(&region.blobs, &staged.unwrap_or_default());
        while let Some(rows) = parts.try_next().await? {
            for (_, row) in rows {
                let Original { id, .. } = decode(&row)?;
                self.note_written(id);
                self.new.touched(id, version);
                self.note_by_back_office(id, version, version);
            }
        }
        Ok(())
    }

    /// Notes that the last receipt in the `entry` of that version is of a write to `id` at `version`.
    fn note_by_back_office(&mut self, id: &str, version: u64, entry: u64) {
        if let Some(name) = split_capture_id(id).map(|(device, _)| (Key::of(device), entry))
            && let Some(receipts) = self.new.receipts.get(&name)
        {
            self.by_back_office.push((version, name, receipts.len() - 1));
        }
    }

    /// Does to the receipts what the rollbacks had done.
    fn mask_undone(&mut self) {
        let (undone, mut rereads) = (Undone::by(&self.rollbacks), BTreeSet::new());
        for &(version, name, at) in self.by_back_office.iter().rev() {
            let receipts = self.new.receipts.entry(name).or_default();
            if let (Receipt::Touched(key), true) = (receipts[at], undone.has(version)) {
                receipts.splice(at..=at, masking(key));
            }
            let later = self.rollbacks.iter().filter(|(made, _)| *made > version);
            rereads.extend(later.map(|&(made, _)| (name.0, made)));
        }
        for name in rereads {
            self.new.receipts.entry(name).or_default().push(Receipt::Touched(REREAD));
        }
    }

    /// Says whether `id` is a device's, and is written for the first time.
    fn note_written(&mut self, id: &str) -> bool {
        self.new.is_of_known_device(id) && self.written.insert(IdHash::of(id))
    }

    /// The devices that may have uploaded so far.
    fn uploaders(&self) -> BTreeSet<Key> {
        let all = self.new.known.as_ref().filter(|_| self.unread_through > 0);
        all.unwrap_or(&self.new.writers).clone()
    }
}
