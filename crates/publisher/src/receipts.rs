//! Each device's receipts, by the published version that they come with.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use cellsync_codec::Key;
use cellsync_protocol::v2::{IdCheck, Receipt, Timestamp};
use cellsync_store::Result;

use super::storage::{Blobs, Edits, Entry, Tree, decode_cbor, encode_cbor};

/// The key of a device's receipts of one version.
pub(super) fn entry(device: Key, version: u64) -> u128 {
    u128::from(device.0) << 64 | u128::from(version)
}

/// The key of the first version that has receipts for a device. These keys lie before all others,
/// so that listing the devices reads no receipts.
fn first_version_entry(device: Key) -> u128 {
    device.0.into()
}

/// A device's entries of the versions above `after`, up to `through`.
pub(super) async fn entries(
    blobs: &Blobs,
    tree: &Tree,
    device: Key,
    after: u64,
    through: u64,
) -> Result<Vec<Entry>> {
    if after >= through {
        return Ok(Vec::new());
    }
    tree.read(blobs, vec![entry(device, after + 1)..=entry(device, through)]).await
}

/// The keys of those [`entries`].
pub(super) fn span(device: Key, after: u64, through: u64) -> RangeInclusive<u128> {
    entry(device, after).saturating_add(1)..=entry(device, through)
}

/// Whether there are any such [`entries`]. It reads one block of each run at most.
pub(super) async fn has_entries(
    blobs: &Blobs,
    tree: &Tree,
    device: Key,
    after: u64,
    through: u64,
) -> Result<bool> {
    // An entry that was removed counts too, as a later one has superseded it.
    let (_, has_edge) = tree.blocks_around(blobs, span(device, after, through)).await?;
    Ok(has_edge || !entries(blobs, tree, device, after, through).await?.is_empty())
}

/// The first of those [`entries`] that fit in `bytes`, and one at least. If more follow, it also gives
/// the version of the last.
pub(super) async fn first_entries(
    blobs: &Blobs,
    tree: &Tree,
    span: RangeInclusive<u128>,
    bytes: usize,
) -> Result<(Vec<Entry>, Option<u64>)> {
    let scan = tree.scan(*span.start(), blobs.tuning.blob_bytes);
    let (mut scan, mut page, mut taken) =
        (scan.before(span.end().saturating_add(1)), Vec::<Entry>::new(), 0);
    while let Some(entries) = scan.next(blobs).await? {
        for entry in entries {
            taken += entry.1.len();
            if let Some(&(last, _)) = page.last().filter(|_| taken > bytes) {
                return Ok((page, Some(last as u64)));
            }
            page.push(entry);
        }
    }
    Ok((page, None))
}

/// The receipts in a device's consecutive `entries`. They are the same before and after [`condense`],
/// so a download of them can resume.
pub fn in_entries(entries: &[Entry]) -> Result<Vec<Receipt>> {
    let mut receipts = Vec::new();
    for (_, entry) in entries {
        receipts.extend(decode_cbor::<Vec<Receipt>>(entry)?);
    }
    LaterReceipts::default().drop_superseded(&mut receipts);
    Ok(receipts)
}

/// The keys of the devices that have receipts up to `through`, in rising order.
pub async fn devices(blobs: &Blobs, tree: &Tree, through: u64) -> Result<Vec<Key>> {
    let mut devices = Vec::new();
    for (device, first) in tree.read(blobs, vec![0..=u64::MAX.into()]).await? {
        if decode_cbor::<u64>(&first)? <= through {
            devices.push(Key(device as u64));
        }
    }
    Ok(devices)
}

/// The highest time in each device's receipts up to `through`. [`condense`] leaves that as it is.
pub async fn highest_times(blobs: &Blobs, tree: &Tree, through: u64) -> Result<BTreeMap<Key, u64>> {
    let mut scan = tree.scan(entry(Key(1), 0), blobs.tuning.blob_bytes);
    let mut times = BTreeMap::new();
    while let Some(entries) = scan.next(blobs).await? {
        for (key, value) in entries.into_iter().filter(|(key, _)| *key as u64 <= through) {
            let highest = times.entry(Key((key >> 64) as u64)).or_insert(0);
            for receipt in decode_cbor::<Vec<Receipt>>(&value)? {
                *highest = receipt.timestamp().time.max(*highest);
            }
        }
    }
    Ok(times)
}

/// The highest timestamps among some of a device's receipts, which are read from the last backwards.
#[derive(Default)]
struct LaterReceipts {
    winners: BTreeMap<(u64, Option<IdCheck>), Timestamp>,
    cleared: Option<Timestamp>,
}

impl LaterReceipts {
    /// Takes in the `receipts` that come directly before, and drops those that tell nothing more.
    ///
    /// A `Winner` above all later ones stays: a rollback followed it, and it still ends the held
    /// captures below it. So does the `Winner` after a `Lost`, which tells what that write lost to.
    fn drop_superseded(&mut self, receipts: &mut Vec<Receipt>) {
        let mut is_kept = vec![true; receipts.len()];
        for (at, receipt) in receipts.iter().enumerate().rev() {
            match *receipt {
                Receipt::Winner { key, timestamp, check, .. } => {
                    let later = |check| self.winners.get(&(key, check)).copied();
                    let is_highest =
                        Some(timestamp) > later(check).max(later(None)).max(self.cleared);
                    if is_highest {
                        self.winners.insert((key, check), timestamp);
                    }
                    is_kept[at] =
                        is_highest || matches!(receipts[..at].last(), Some(Receipt::Lost { .. }));
                }
                Receipt::Cleared { timestamp } => {
                    is_kept[at] = Some(timestamp) > self.cleared;
                    self.cleared = self.cleared.max(Some(timestamp));
                }
                Receipt::Lost { .. } => {}
            }
        }
        let mut is_kept = is_kept.into_iter();
        receipts.retain(|_| is_kept.next() == Some(true));
    }
}

/// The receipts of one version, by device.
#[derive(Default)]
pub struct NewReceipts(BTreeMap<Key, Vec<Receipt>>);

impl NewReceipts {
    pub fn push(&mut self, device: Key, receipt: Receipt) {
        self.0.entry(device).or_default().push(receipt);
    }

    /// Adds the receipts to `edits`, under a `version` that `tree` doesn't have yet.
    pub async fn post(
        self,
        blobs: &Blobs,
        tree: &Tree,
        version: u64,
        edits: &mut Edits,
    ) -> Result<()> {
        let firsts = Vec::from_iter(self.0.keys().copied().map(first_version_entry));
        let listed = BTreeMap::from_iter(tree.get_many(blobs, &firsts).await?);
        for (device, mut receipts) in self.0 {
            if !listed.contains_key(&first_version_entry(device)) {
                edits.insert(first_version_entry(device), Some(encode_cbor(&version)));
            }
            LaterReceipts::default().drop_superseded(&mut receipts);
            edits.insert(entry(device, version), Some(encode_cbor(&receipts)));
        }
        Ok(())
    }
}

/// Removes the receipts that later ones up to `through` supersede. No step may still lead to a
/// version below `through`.
pub async fn condense(blobs: &Blobs, tree: &Tree, through: u64, edits: &mut Edits) -> Result<()> {
    let mut scan = tree.scan(entry(Key(1), 0), blobs.tuning.blob_bytes);
    let mut of_device = Vec::<Entry>::new();
    while let Some(entries) = scan.next(blobs).await? {
        for (key, value) in entries.into_iter().filter(|(key, _)| *key as u64 <= through) {
            if of_device.last().is_some_and(|(last, _)| last >> 64 != key >> 64) {
                condense_device(std::mem::take(&mut of_device), edits)?;
            }
            of_device.push((key, value));
        }
    }
    condense_device(of_device, edits)
}

fn condense_device(entries: Vec<Entry>, edits: &mut Edits) -> Result<()> {
    let mut later = LaterReceipts::default();
    for (key, value) in entries.into_iter().rev() {
        let mut receipts: Vec<Receipt> = decode_cbor(&value)?;
        let count = receipts.len();
        later.drop_superseded(&mut receipts);
        if receipts.len() < count {
            edits.insert(key, (!receipts.is_empty()).then(|| encode_cbor(&receipts)));
        }
    }
    Ok(())
}
