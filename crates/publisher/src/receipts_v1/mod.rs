//! The receipts of sync format 1, for the devices that have uploaded in that format.
//!
//! Only those receipts tell what became of such uploads. No tablet makes one now, but a folder that was
//! converted from 0.2.0 retires its old writes by them.

mod remake;
mod undo;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use bytes::Bytes;
use cellsync_codec::Key;
use cellsync_protocol::split_capture_id;
use cellsync_protocol::v1::{Position, Receipt};
use cellsync_region::history::{Change, LoggedChange, RawRecord};
use cellsync_store::{Error, Result};

pub use self::remake::remake;
pub use self::undo::{InForce, must_be_reread};
use super::Publication;
use super::receipts::{entries, entry};
use super::snapshot::{IdHash, Trees};
use super::storage::{Blobs, Edits, Entry, Tree, decode, encode};

/// The version under which an empty entry says that a device has logged writes.
const KNOWN: u64 = 0;

/// An empty entry. Under any version but [`KNOWN`] it is a gap: receipts up to there are lost for good.
fn no_receipts() -> Bytes {
    encode(&Vec::<Receipt>::new())
}

/// A device's entries of the versions above `after`, up to `through`. It fails if any may be lost.
pub async fn due(
    blobs: &Blobs,
    tree: &Tree,
    device: &str,
    after: u64,
    through: u64,
) -> Result<Vec<Entry>> {
    // A gap's entry stands at its end, which may lie beyond `through`.
    let end = if after < through { u64::MAX } else { through };
    let mut due = entries(blobs, tree, Key::of(device), after, end).await?;
    let empty = no_receipts();
    if let Some(&(gap, _)) = due.iter().rfind(|(_, entry)| *entry == empty) {
        return Err(Error::damaged(format!(
            "the receipts of {device:?} up to version {} are lost: once that tablet has uploaded \
             its captures, enroll it under a new name, in an empty folder",
            gap as u64
        )));
    }
    due.retain(|&(key, _)| key as u64 <= through);
    Ok(due)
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
    for (_, entry) in due(blobs, tree, device, after, through).await? {
        decode::<Vec<Receipt>>(&entry)?.into_iter().for_each(|one| append(&mut receipts, one));
    }
    Ok(receipts)
}

impl Publication {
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
    /// Each device's adds that a restore holds again.
    unshared: BTreeMap<Key, BTreeSet<Position>>,
    /// Each device's adds before which a restore has put a deletion of the region.
    spared: BTreeMap<Key, BTreeSet<Position>>,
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
            let replaces =
                shared_id(&logged.change).is_some_and(|id| !records.insert(IdHash::of(id)));
            self.take_in(logged, version, replaces);
            match &logged.change {
                Change::Upsert(RawRecord { id, .. }) => {
                    records.extend(split_capture_id(id).map(|_| IdHash::of(id)));
                }
                Change::Delete(id) | Change::DeviceDelete(id) | Change::Remove { id, .. } => {
                    records.remove(&IdHash::of(id));
                }
                Change::Clear { .. } | Change::EndCaptures { spared: Some(_), .. } => {
                    let mut devices = self.writers.clone();
                    devices.extend(with_entries(blobs, &parent.receipts_v1, KNOWN..=KNOWN).await?);
                    self.cleared(devices, version, &logged.change);
                }
                _ => {}
            }
        }
        Ok(())
    }

    /// Takes in a change to one id or stream, which may be a shared capture that `replaces` a record.
    fn take_in(&mut self, logged: &LoggedChange, version: u64, replaces: bool) {
        match &logged.change {
            Change::Upsert(RawRecord { id, .. })
            | Change::Delete(id)
            | Change::DeviceDelete(id)
            | Change::EndCapture(id) => self.touched(id, version),
            &Change::Logged { ref device, upto, shared } => {
                // No device stops between published versions, but a held capture's is later.
                let version = version.max(logged.version);
                self.logged(device, version, Receipt::Logged { upto, shared });
            }
            Change::Unshare { capture, .. } => {
                if let Some(((device, _), add)) = split_capture_id(&capture.id).zip(logged.add) {
                    let add = Position { stream: add.stream, seq: add.seq };
                    self.unshared.entry(Key::of(device)).or_default().insert(add);
                }
            }
            // The record may be the capture of another copy of the device, which has to hear of it.
            change => {
                if let Some(id) = shared_id(change).filter(|_| replaces) {
                    self.touched(id, version);
                }
            }
        }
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
        if self.is_of_known_device(id) {
            self.rewritten.insert(IdHash::of(id), id.into());
        }
    }

    fn is_of_known_device(&self, id: &str) -> bool {
        let device = split_capture_id(id).map(|(device, _)| Key::of(device));
        device.zip(self.known.as_ref()).is_some_and(|(device, known)| known.contains(&device))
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
        let is_unknown = self.known.as_ref().is_some_and(|known| !known.contains(&device));
        if !is_unknown || self.writers.contains(&device) {
            self.receipts.entry((device, version)).or_default().push(Receipt::Touched(key));
        }
    }

    /// Tells `devices` of a `deletion` of the region.
    fn cleared(&mut self, mut devices: BTreeSet<Key>, version: u64, deletion: &Change) {
        if let Change::EndCaptures { spared: Some(spared), .. } = deletion {
            for (name, &add) in spared.iter().filter(|(name, _)| devices.remove(&Key::of(name))) {
                self.spared.entry(Key::of(name)).or_default().insert(add);
            }
        }
        for device in devices {
            let receipts = self.receipts.entry((device, version)).or_default();
            receipts.push(Receipt::Touched(Receipt::whole_region()));
        }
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
                edits.insert(entry(device, KNOWN), Some(no_receipts()));
            }
            // Held captures' receipts wait under the next version, where more may join them.
            let edited = edits.get(&entry(device, version)).and_then(Option::as_ref);
            let earlier = edited.or(stored.get(&entry(device, version))).map(|entry| decode(entry));
            let mut receipts = earlier.transpose()?.unwrap_or_default();
            later.into_iter().for_each(|receipt| append(&mut receipts, receipt));
            edits.insert(entry(device, version), Some(encode(&receipts)));
        }
        for (device, adds) in self.unshared {
            mark_held(blobs, tree, device, adds, edits).await?;
        }
        for (device, adds) in self.spared {
            clear_before(blobs, tree, device, adds, edits).await?;
        }
        Ok(())
    }
}

/// A device's entries, as `edits` leave them.
async fn edited_entries(
    blobs: &Blobs,
    tree: &Tree,
    device: Key,
    edits: &Edits,
) -> Result<BTreeMap<u128, Bytes>> {
    let mut all = BTreeMap::from_iter(entries(blobs, tree, device, KNOWN, u64::MAX).await?);
    let edited = edits.range(entry(device, KNOWN)..=entry(device, u64::MAX));
    all.retain(|key, _| !edits.contains_key(key));
    all.extend(edited.filter_map(|(key, value)| Some((*key, value.clone()?))));
    Ok(all)
}

/// Puts a deletion of the region just before the first receipt of each of these `adds`.
async fn clear_before(
    blobs: &Blobs,
    tree: &Tree,
    device: Key,
    mut adds: BTreeSet<Position>,
    edits: &mut Edits,
) -> Result<()> {
    let mut marks = BTreeMap::new();
    for (key, value) in edited_entries(blobs, tree, device, edits).await? {
        let mut receipts = Vec::new();
        for receipt in decode::<Vec<Receipt>>(&value)? {
            if let Receipt::Logged { upto, shared } = receipt {
                let mark = marks.entry(upto.stream).or_insert(0);
                for add in adds.extract_if(Position { seq: 0, ..upto }..=upto, |_| true) {
                    let upto = Position { seq: add.seq - 1, ..add };
                    receipts.extend((upto.seq > *mark).then_some(Receipt::Logged { upto, shared }));
                    receipts.push(Receipt::Touched(Receipt::whole_region()));
                }
                *mark = upto.seq.max(*mark);
            }
            receipts.push(receipt);
        }
        let cleared = encode(&receipts);
        edits.extend((cleared != value).then_some((key, Some(cleared))));
    }
    Ok(())
}

/// Splits the receipts that call these `adds` shared, so that they call them held. Their tablet
/// then reads its receipts from the start, and believes the first that covers an add.
async fn mark_held(
    blobs: &Blobs,
    tree: &Tree,
    device: Key,
    adds: BTreeSet<Position>,
    edits: &mut Edits,
) -> Result<()> {
    let mut marks = BTreeMap::new();
    for (key, value) in edited_entries(blobs, tree, device, edits).await? {
        let mut receipts = Vec::new();
        for receipt in decode::<Vec<Receipt>>(&value)? {
            let Receipt::Logged { upto, shared } = receipt else {
                receipts.push(receipt);
                continue;
            };
            let (mark, mut is_replaced) = (marks.entry(upto.stream).or_insert(0), false);
            for &add in
                adds.range(Position { seq: *mark + 1, ..upto }..).take_while(|it| **it <= upto)
            {
                if add.seq > *mark + 1 {
                    receipts.push(Receipt::Logged {
                        upto: Position { seq: add.seq - 1, ..add },
                        shared,
                    });
                }
                append(&mut receipts, Receipt::Logged { upto: add, shared: false });
                (*mark, is_replaced) = (add.seq, add == upto);
            }
            receipts.extend((!is_replaced).then_some(receipt));
            *mark = upto.seq.max(*mark);
        }
        let split = encode(&receipts);
        edits.extend((split != value).then_some((key, Some(split))));
    }
    Ok(())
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
