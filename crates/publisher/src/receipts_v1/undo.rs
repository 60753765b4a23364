//! Taking back the receipts of the writes that a rollback undoes.
//!
//! No receipt of format 1 revives a capture. So each that is undone is masked where it stands, with keys
//! of no id, and its tablet reads all its receipts again. A later rollback may unmask it.

use std::collections::{BTreeMap, BTreeSet};

use cellsync_codec::Key;
use cellsync_protocol::split_capture_id;
use cellsync_protocol::v1::Receipt;
use cellsync_region::carried::Writer;
use cellsync_region::history::Change;
use cellsync_store::Result;

use super::NewReceipts;
use crate::snapshot::Snapshot;
use crate::storage::{Blobs, Edits, Entry, decode, encode, unless_damaged};

/// It stands before a masked receipt, whose key it is mixed into.
const MASK: Key = Key(u64::from_le_bytes(*b"undone.."));
/// It is among the receipts of a rollback that has changed earlier ones.
pub(super) const REREAD: Key = Key(u64::from_le_bytes(*b"reread.."));

/// The ids that have a write which a rollback leaves in force, after the snapshot that it starts from.
#[derive(Default)]
pub struct InForce {
    /// The version of each one's last such write, and those of the undone writes after that.
    versions: BTreeMap<Key, (u64, Vec<u64>)>,
}

impl InForce {
    /// Takes in the log's next change, for a rollback `to` a version.
    pub fn add(&mut self, version: u64, change: &Change, to: u64) {
        let (id, stays) = match change {
            Change::EndCapture(id) => (Some(&**id), true),
            Change::Patch { .. } | Change::Remove { .. } => return,
            _ => (change.id(), version <= to || change.writer() == Writer::Device),
        };
        let Some(key) = id.filter(|id| split_capture_id(id).is_some()).map(Key::of) else { return };
        if stays {
            self.versions.insert(key, (version, Vec::new()));
        } else if let Some((_, undone)) = self.versions.get_mut(&key) {
            undone.push(version);
        }
    }

    /// How many of an id's last receipts are undone, among those above `after` and up to `through`.
    fn undone(&self, key: Key, after: u64, through: u64) -> usize {
        match self.versions.get(&key) {
            _ if key == Receipt::whole_region() => 0,
            Some((last, undone)) if *last > after => undone.partition_point(|&it| it <= through),
            _ => usize::MAX,
        }
    }
}

/// Whether a tablet that has yet to read these entries must read the earlier ones again.
pub fn must_be_reread(due: &[Entry]) -> bool {
    let has_mark = |receipts: Vec<Receipt>| receipts.contains(&Receipt::Touched(REREAD));
    due.iter().any(|(_, entry)| decode(entry).is_ok_and(has_mark))
}

/// An entry's receipts as they were made, and how many of each key's last ones are masked.
fn unmask(entry: &[u8]) -> Result<(Vec<Receipt>, BTreeMap<Key, usize>)> {
    let (mut receipts, mut masked) = (Vec::new(), BTreeMap::new());
    for mut receipt in decode::<Vec<Receipt>>(entry)? {
        if let Receipt::Touched(key) = &mut receipt
            && receipts.pop_if(|last| *last == Receipt::Touched(MASK)).is_some()
        {
            key.0 ^= MASK.0;
            *masked.entry(*key).or_default() += 1;
        }
        receipts.push(receipt);
    }
    Ok((receipts, masked))
}

/// What stands in the place of a key's receipt while that is undone.
pub(super) fn masking(key: Key) -> [Receipt; 2] {
    [MASK, Key(key.0 ^ MASK.0)].map(Receipt::Touched)
}

/// Masks so many of each key's last receipts as are `undone`.
fn mask(receipts: Vec<Receipt>, undone: impl Fn(Key) -> usize) -> Vec<Receipt> {
    let (mut due, mut masked) = (BTreeMap::new(), Vec::new());
    for receipt in receipts.into_iter().rev() {
        if let Receipt::Touched(key) = receipt
            && let count @ 1.. = due.entry(key).or_insert_with(|| undone(key))
        {
            *count -= 1;
            masked.extend(masking(key).into_iter().rev());
        } else {
            masked.push(receipt);
        }
    }
    masked.reverse();
    masked
}

impl NewReceipts {
    /// Puts in `edits` what the rollback of `version` changes, as it goes from `newest` back to `base`.
    pub async fn roll_back(
        &mut self,
        blobs: &Blobs,
        [newest, base]: [&Snapshot; 2],
        in_force: &InForce,
        version: u64,
        edits: &mut Edits,
    ) -> Result<()> {
        let (now, then) = (&newest.trees.receipts_v1, &base.trees.receipts_v1);
        let (mut scan, mut changed) =
            (now.scan_beside(then, blobs.tuning.blob_bytes), Edits::new());
        // An entry has the receipts of all versions since the device's entry before it.
        let mut previous = 0;
        loop {
            // Damaged receipts must not keep the records from being rolled back.
            let Some(next) = unless_damaged(scan.next(blobs).await)? else { return Ok(()) };
            let Some(pairs) = next else { break };
            for (name, [now, then]) in pairs {
                let Some(now) = now else { continue };
                let (receipts, _) = unmask(&now)?;
                // Held captures' receipts wait under the next version, whose own may be in a later entry.
                let waits =
                    receipts.iter().all(|it| matches!(it, Receipt::Logged { shared: false, .. }));
                let after =
                    std::mem::replace(&mut previous, (name as u64).saturating_sub(waits.into()));
                let (_, masked_then) = then.map(|it| unmask(&it)).transpose()?.unwrap_or_default();
                let undone = |key| match name as u64 <= base.manifest.version {
                    true => masked_then.get(&key).copied().unwrap_or(0),
                    false => in_force.undone(key, after, name as u64),
                };
                let entry = encode(&mask(receipts, undone));
                changed.extend((entry != now).then_some((name, Some(entry))));
            }
        }
        for device in BTreeSet::from_iter(changed.keys().map(|name| Key((name >> 64) as u64))) {
            self.receipts.entry((device, version)).or_default().push(Receipt::Touched(REREAD));
        }
        edits.extend(changed);
        Ok(())
    }
}
