//! The receipts of sync format 1, for the devices that have uploaded in that format.
//!
//! Only those receipts tell what became of such uploads. This module, its tree and the draft's
//! `receipts_v1` go when 0.2.0's tablets are no longer served.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use bytes::Bytes;
use cellsync_codec::Key;
use cellsync_protocol::v1::{Receipt, Receipts};
use cellsync_protocol::{seal, split_capture_id};
use cellsync_region::history::{Change, LoggedChange, PackedRecord, RawRecord};
use cellsync_store::Result;

use super::Publication;
use super::publish::Latest;
use super::receipts::{entries, entry};
use super::snapshot::{IdHash, Trees};
use super::storage::{BlobWriter, Blobs, Edits, Tree, decode, encode};

/// The version under which an empty entry says that a device has logged writes.
const KNOWN: u64 = 0;
/// This device is known once entries have been lost. Any device may then have logged writes.
const ANY_DEVICE: Key = Key(0);

/// A device's receipts of the versions above `after`, up to `through`.
pub async fn read(
    blobs: &Blobs,
    tree: &Tree,
    device: &str,
    after: u64,
    through: u64,
) -> Result<Vec<Receipt>> {
    let mut receipts = Vec::new();
    for (_, entry) in entries(blobs, tree, Key::of(device), after, through).await? {
        decode::<Vec<Receipt>>(&entry)?.into_iter().for_each(|one| append(&mut receipts, one));
    }
    Ok(receipts)
}

impl Publication {
    /// The envelope of a device's receipts of the versions above `after`, up to `through`.
    pub(super) async fn receipts_v1(
        &self,
        device: &str,
        after: u64,
        through: u64,
    ) -> Result<Bytes> {
        let read = |snapshot: Latest| async move {
            read(&self.blobs, &snapshot.trees.receipts_v1, device, after, through).await
        };
        Ok(seal(&Receipts(self.reading_receipts(through, read).await?)).into())
    }

    /// All of a device's receipts, with those that wait for the version after the newest, which is
    /// `version` or a later one.
    pub async fn all_receipts(&self, device: &str, version: u64) -> Result<Vec<Receipt>> {
        self.reading(version, |snapshot| async move {
            read(&self.blobs, &snapshot.trees.receipts_v1, device, 0, u64::MAX).await
        })
        .await
    }

    /// Those of these captures' ids that a `version`, which was published alone, wrote or deleted.
    pub async fn touched_in(&self, version: u64, ids: &[String]) -> Result<Vec<String>> {
        let devices =
            &BTreeSet::from_iter(ids.iter().filter_map(|id| Some(split_capture_id(id)?.0)));
        self.reading(version, |snapshot| async move {
            let (tree, mut touched) = (&snapshot.trees.receipts_v1, BTreeSet::new());
            for device in devices {
                for receipt in read(&self.blobs, tree, device, version - 1, version).await? {
                    if let Receipt::Touched(key) = receipt {
                        touched.insert(key);
                    }
                }
            }
            Ok(ids.iter().filter(|id| touched.contains(&Key::of(id))).cloned().collect())
        })
        .await
    }
}

/// The keys of the devices that have receipts up to `through`, in rising order.
pub async fn devices(blobs: &Blobs, tree: &Tree, through: u64) -> Result<Vec<Key>> {
    with_entries(blobs, tree, KNOWN + 1..=through).await
}

async fn with_entries(
    blobs: &Blobs,
    tree: &Tree,
    versions: RangeInclusive<u64>,
) -> Result<Vec<Key>> {
    let (mut scan, mut devices) = (tree.scan(0, blobs.tuning.blob_bytes), Vec::new());
    while let Some(entries) = scan.next(blobs).await? {
        let due = entries.iter().filter(|(key, _)| versions.contains(&(*key as u64)));
        devices.extend(due.map(|(key, _)| Key((key >> 64) as u64)));
        devices.dedup();
    }
    Ok(devices)
}

/// Adds a receipt, in place of the last if it says all that one did.
fn append(receipts: &mut Vec<Receipt>, receipt: Receipt) {
    if receipts.last().is_some_and(|last| subsumes(&receipt, last)) {
        receipts.pop();
    }
    receipts.push(receipt);
}

fn subsumes(later: &Receipt, earlier: &Receipt) -> bool {
    matches!(
        (later, earlier),
        (Receipt::Logged { upto: a, shared: x }, Receipt::Logged { upto: b, shared: y })
            if a.stream == b.stream && x == y && a.seq >= b.seq
    )
}

fn is_among(known: &BTreeSet<Key>, device: Key) -> bool {
    known.contains(&device) || known.contains(&ANY_DEVICE)
}

fn shared_id(change: &Change) -> Option<&str> {
    change.id().filter(|_| matches!(change, Change::Share(_) | Change::PackedShare(_)))
}

/// The receipts of one snapshot.
#[derive(Default)]
pub struct NewReceipts {
    pub receipts: BTreeMap<(Key, u64), Vec<Receipt>>,
    /// The devices that have a `Logged` among them.
    writers: BTreeSet<Key>,
    /// Every device that has logged writes, if that was looked up.
    known: Option<BTreeSet<Key>>,
    /// Their ids that a rollback is writing, and so may bring back.
    rewritten: BTreeMap<IdHash, String>,
}

impl NewReceipts {
    /// Takes in the `changes` that take effect in the snapshot of `version`, which follows `parent`.
    pub async fn add(
        &mut self,
        blobs: &Blobs,
        parent: &Trees,
        version: u64,
        changes: &[&LoggedChange],
    ) -> Result<()> {
        let shared = changes.iter().filter_map(|logged| shared_id(&logged.change));
        let shared = Vec::from_iter(BTreeSet::from_iter(shared.map(|id| IdHash::of(id).0)));
        let published = parent.catalog.get_many(blobs, &shared).await?;
        let mut records = BTreeSet::from_iter(published.into_iter().map(|(id, _)| IdHash(id)));
        for logged in changes {
            match &logged.change {
                // The record may be the capture of another copy of the device, which has to hear of it.
                Change::Share(RawRecord { id, .. })
                | Change::PackedShare(PackedRecord { id, .. }) => {
                    let replaces = !records.insert(IdHash::of(id));
                    replaces.then(|| self.touched(id, version));
                }
                Change::Upsert(RawRecord { id, .. }) => {
                    records.extend(split_capture_id(id).map(|_| IdHash::of(id)));
                    self.touched(id, version);
                }
                Change::Delete(id) | Change::DeviceDelete(id) => {
                    records.remove(&IdHash::of(id));
                    self.touched(id, version);
                }
                Change::Remove { id, .. } => _ = records.remove(&IdHash::of(id)),
                Change::EndCapture(id) => self.touched(id, version),
                &Change::Logged { ref device, upto, shared } => {
                    // No device stops between published versions, but a held capture's is later.
                    let version = version.max(logged.version);
                    self.logged(device, version, Receipt::Logged { upto, shared });
                }
                Change::Clear { .. } => self.cleared(blobs, &parent.receipts_v1, version).await?,
                _ => {}
            }
        }
        Ok(())
    }

    fn logged(&mut self, device: &str, version: u64, receipt: Receipt) {
        let device = Key::of(device);
        self.writers.insert(device);
        append(self.receipts.entry((device, version)).or_default(), receipt);
    }

    /// Readies it for millions of ids, of which each may have its own text before a slash.
    pub async fn look_up_devices(&mut self, blobs: &Blobs, tree: &Tree) -> Result<()> {
        self.known = Some(BTreeSet::from_iter(with_entries(blobs, tree, KNOWN..=KNOWN).await?));
        Ok(())
    }

    /// Notes that `id` was deleted or overwritten, in case it is a device's.
    pub fn touched(&mut self, id: &str, version: u64) {
        self.tell_owner(id, Key::of(id), version);
    }

    /// Notes that a rollback writes `id`. The devices must have been looked up.
    pub fn note_rewritten(&mut self, id: &str) {
        let device = split_capture_id(id).map(|(device, _)| Key::of(device));
        if device.zip(self.known.as_ref()).is_some_and(|(it, known)| is_among(known, it)) {
            self.rewritten.insert(IdHash::of(id), id.into());
        }
    }

    /// Gives a receipt for each id that a rollback has written, if the catalog has it `now` and
    /// didn't `before`.
    pub async fn tell_of_revived(
        &mut self,
        blobs: &Blobs,
        [before, now]: [&Tree; 2],
        version: u64,
    ) -> Result<()> {
        let mut ids = std::mem::take(&mut self.rewritten);
        let hashes = Vec::from_iter(ids.keys().map(|id| id.0));
        for (hash, _) in before.get_many(blobs, &hashes).await? {
            ids.remove(&IdHash(hash));
        }
        for (hash, _) in now.get_many(blobs, &hashes).await? {
            if let Some(id) = ids.get(&IdHash(hash)) {
                self.tell_owner(id, Receipt::revived(Key::of(id)), version);
            }
        }
        Ok(())
    }

    fn tell_owner(&mut self, id: &str, key: Key, version: u64) {
        let Some(device) = split_capture_id(id).map(|(device, _)| Key::of(device)) else { return };
        let is_unknown = self.known.as_ref().is_some_and(|known| !is_among(known, device));
        if !is_unknown || self.writers.contains(&device) {
            self.receipts.entry((device, version)).or_default().push(Receipt::Touched(key));
        }
    }

    /// Tells every device that has logged writes that the region was deleted.
    async fn cleared(&mut self, blobs: &Blobs, tree: &Tree, version: u64) -> Result<()> {
        let mut devices = BTreeSet::from_iter(with_entries(blobs, tree, KNOWN..=KNOWN).await?);
        devices.extend(&self.writers);
        for device in devices {
            let receipts = self.receipts.entry((device, version)).or_default();
            receipts.push(Receipt::Touched(Receipt::whole_region()));
        }
        Ok(())
    }

    /// Adds them to `edits`, but only for devices that have logged writes.
    pub async fn post(self, blobs: &Blobs, tree: &Tree, edits: &mut Edits) -> Result<()> {
        let entries = |&(device, version)| {
            [entry(ANY_DEVICE, KNOWN), entry(device, KNOWN), entry(device, version)]
        };
        let keys: BTreeSet<u128> = self.receipts.keys().flat_map(entries).collect();
        let stored = tree.get_many(blobs, &Vec::from_iter(keys)).await?;
        let stored = BTreeMap::from_iter(stored);
        for ((device, version), later) in self.receipts {
            if !stored.contains_key(&entry(device, KNOWN)) {
                if !self.writers.contains(&device)
                    && !stored.contains_key(&entry(ANY_DEVICE, KNOWN))
                {
                    continue;
                }
                edits.insert(entry(device, KNOWN), Some(encode(&Vec::<Receipt>::new())));
            }
            // Held captures' receipts wait under the next version, where more may join them.
            let earlier = stored.get(&entry(device, version)).map(|entry| decode(entry));
            let mut receipts = earlier.transpose()?.unwrap_or_default();
            later.into_iter().for_each(|receipt| append(&mut receipts, receipt));
            edits.insert(entry(device, version), Some(encode(&receipts)));
        }
        Ok(())
    }
}

/// Writes `tree` anew without its lost part. Every device then counts as known.
pub async fn salvage(tree: &mut Tree, writer: &mut BlobWriter) -> Result<()> {
    *tree = tree.sound_blocks(writer).await?;
    tree.rewrite(writer).await?;
    let known = (entry(ANY_DEVICE, KNOWN), Some(encode(&Vec::<Receipt>::new())));
    tree.append(writer, [known].into()).await?;
    writer.upload_all().await
}

/// Removes the entries up to `through` that only say less than the entry after them. That delays
/// a receipt to a later version, so no step may still lead to a version below `through`.
pub async fn condense(blobs: &Blobs, tree: &Tree, through: u64, edits: &mut Edits) -> Result<()> {
    let mut scan = tree.scan(0, blobs.tuning.blob_bytes);
    let mut previous: Option<(u128, Receipt)> = None;
    while let Some(entries) = scan.next(blobs).await? {
        for (key, value) in entries {
            let receipts: Vec<Receipt> = decode(&value)?;
            // Every device's entries start with an empty one, so none is compared with another's.
            if let (Some((earlier_key, earlier)), Some(first)) = (previous, receipts.first())
                && key as u64 <= through
                && subsumes(first, &earlier)
            {
                edits.insert(earlier_key, None);
            }
            previous = <[Receipt; 1]>::try_from(receipts).ok().map(|[only]| (key, only));
        }
    }
    Ok(())
}
