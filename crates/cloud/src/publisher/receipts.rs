//! Each device's receipts, by the published version that they come with.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use cellsync_codec::Key;
use cellsync_protocol::{Receipt, split_capture_id};

use super::snapshot::IdHash;
use super::storage::{Blobs, Edits, Tree, decode, encode};
use crate::Result;

/// The version under which an empty entry says that a device has logged writes.
const KNOWN: u64 = 0;

fn entry(device: Key, version: u64) -> u128 {
    u128::from(device.0) << 64 | u128::from(version)
}

fn span(device: &str, after: u64, through: u64) -> RangeInclusive<u128> {
    let device = Key::of(device);
    entry(device, after.saturating_add(1))..=entry(device, through)
}

/// A device's receipts of the versions above `after`, up to `through`.
pub async fn read(
    blobs: &Blobs,
    tree: &Tree,
    device: &str,
    after: u64,
    through: u64,
) -> Result<Vec<Receipt>> {
    let mut receipts = Vec::new();
    if after < through {
        for (_, entry) in tree.read(blobs, vec![span(device, after, through)]).await? {
            decode::<Vec<Receipt>>(&entry)?.into_iter().for_each(|one| append(&mut receipts, one));
        }
    }
    Ok(receipts)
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

/// The receipts of one snapshot.
#[derive(Default)]
pub struct NewReceipts {
    pub receipts: BTreeMap<(Key, u64), Vec<Receipt>>,
    /// The devices that have a `Logged` among them.
    writers: BTreeSet<Key>,
    /// Every device that has logged writes, if that was looked up.
    known: Option<BTreeSet<Key>>,
    /// Their ids that a rollback is writing, and so may bring back.
    pub rewritten: BTreeMap<IdHash, String>,
}

impl NewReceipts {
    pub fn logged(&mut self, device: &str, version: u64, receipt: Receipt) {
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
        if device.zip(self.known.as_ref()).is_some_and(|(it, known)| known.contains(&it)) {
            self.rewritten.insert(IdHash::of(id), id.into());
        }
    }

    /// Notes that a rollback has brought back the record of `id`.
    pub fn revived(&mut self, id: &str, version: u64) {
        self.tell_owner(id, Receipt::revived(Key::of(id)), version);
    }

    fn tell_owner(&mut self, id: &str, key: Key, version: u64) {
        let Some(device) = split_capture_id(id).map(|(device, _)| Key::of(device)) else { return };
        let is_unknown = self.known.as_ref().is_some_and(|known| !known.contains(&device));
        if !is_unknown || self.writers.contains(&device) {
            self.receipts.entry((device, version)).or_default().push(Receipt::Touched(key));
        }
    }

    /// Tells every device that has logged writes that the region was deleted.
    pub async fn cleared(&mut self, blobs: &Blobs, tree: &Tree, version: u64) -> Result<()> {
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
        let entries = |&(device, version)| [entry(device, KNOWN), entry(device, version)];
        let keys: BTreeSet<u128> = self.receipts.keys().flat_map(entries).collect();
        let stored = tree.get_many(blobs, &Vec::from_iter(keys)).await?;
        let stored = BTreeMap::from_iter(stored);
        for ((device, version), later) in self.receipts {
            if !stored.contains_key(&entry(device, KNOWN)) {
                if !self.writers.contains(&device) {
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
