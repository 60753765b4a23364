//! Letting the write with the highest timestamp win, and telling its device.

use std::collections::{BTreeMap, BTreeSet};

use cellsync_codec::Key;
use cellsync_protocol::v2::{IdCheck, Receipt, Timestamp, VectorHash};
use cellsync_protocol::{Dtype, split_capture_id};
use cellsync_region::DeviceTimes;
use cellsync_region::carried::Writer;
use cellsync_region::history::{Change, LoggedChange, PackedRecord};
use cellsync_store::Result;

use super::{Draft, EDIT_BYTES};
use crate::snapshot::{Original, floats};
use crate::storage::{Tree, decode_cbor, encode_cbor, unless_damaged};
use crate::timestamps;
use crate::timestamps::{CaptureKey, IdState, StampedWrite};

/// How many of an import's ids are looked up at once.
const IMPORTED_AT_ONCE: usize = 1 << 16;

/// The rows of an import that have devices' ids.
pub(super) struct ImportedCaptures<'a> {
    times: &'a DeviceTimes,
    dtype: Dtype,
    writes: Vec<StampedWrite>,
}

impl<'a> ImportedCaptures<'a> {
    pub fn new(times: &'a DeviceTimes, dtype: Dtype) -> ImportedCaptures<'a> {
        ImportedCaptures { times, dtype, writes: Vec::new() }
    }

    /// Takes in any row.
    pub fn add(&mut self, Original { id, vector, .. }: Original) {
        let time = split_capture_id(id).and_then(|(device, _)| self.times.get(device));
        self.writes.extend(time.and_then(|&time| {
            Some(StampedWrite {
                key: CaptureKey::of(id)?,
                check: IdCheck::of(id),
                timestamp: Timestamp::of_cloud(time),
                vector: Some(VectorHash::of(&floats(vector), self.dtype)),
                is_by_device: false,
            })
        }));
    }
}

impl Draft<'_> {
    /// Those of `changes` that take effect. A change with no timestamp always does.
    pub(super) async fn winners_among<'c>(
        &mut self,
        changes: &[&'c LoggedChange],
    ) -> Result<Vec<&'c LoggedChange>> {
        let writes = self.stamped_writes(changes).await?;
        let tree = self.snapshot.trees.timestamps.clone();
        let mut wins =
            self.order(&tree, &Vec::from_iter(writes.iter().flatten()), false).await?.into_iter();
        let mut takes_effect = |write: &Option<_>| write.is_none() || wins.next() == Some(true);
        let winners = changes.iter().zip(&writes).filter(|(_, write)| takes_effect(write));
        Ok(winners.map(|(change, _)| *change).collect())
    }

    /// One for each of `changes`, which is none unless that writes one id with a timestamp.
    pub(super) async fn stamped_writes(
        &self,
        changes: &[&LoggedChange],
    ) -> Result<Vec<Option<StampedWrite>>> {
        let is_stamped = |logged: &LoggedChange| logged.timestamp != Timestamp::NONE;
        let packed = Vec::from_iter(changes.iter().filter_map(|logged| match &logged.change {
            Change::PackedShare(record) if is_stamped(logged) => Some(record.vector()),
            _ => None,
        }));
        let mut packed_hashes = match packed.is_empty() {
            true => Vec::new().into_iter(),
            false => self.shared.offload(|| PackedRecord::hashes(packed)).await?.into_iter(),
        };
        let write = |logged: &&LoggedChange| {
            let LoggedChange { timestamp, ref change, .. } = **logged;
            let vector = match change {
                _ if !is_stamped(logged) => return None,
                Change::Upsert(record) | Change::Share(record) => {
                    Some(VectorHash::of(&record.vector, self.shared.dtype))
                }
                Change::PackedShare(_) => packed_hashes.next(),
                Change::Delete(_) | Change::DeviceDelete(_) => None,
                _ => return None,
            };
            let (id, is_by_device) = (change.id()?, change.writer() == Writer::Device);
            let (key, check) = (CaptureKey::of(id)?, IdCheck::of(id));
            Some(StampedWrite { key, check, timestamp, vector, is_by_device })
        };
        Ok(changes.iter().map(write).collect())
    }

    /// Stamps an import's ids. It beats all that the region has.
    pub(super) async fn stamp_imported(&mut self, imported: ImportedCaptures<'_>) -> Result<()> {
        // No id occurs twice, so no look-up needs what an earlier batch has written.
        let (tree, mut writes) = (self.snapshot.trees.timestamps.clone(), imported.writes);
        writes.sort_unstable_by_key(|write| write.key);
        for writes in writes.chunks(IMPORTED_AT_ONCE) {
            self.order(&tree, &Vec::from_iter(writes), true).await?;
            self.flush_if_large().await?;
        }
        Ok(())
    }

    /// Stamps the region's deletion, which stands for all of a device's writes up to its time. An id
    /// whose delete went ahead of its device's backlog keeps its higher time, against an older add.
    pub(super) async fn stamp_cleared(&mut self, times: &DeviceTimes) -> Result<()> {
        let before = std::mem::take(&mut self.snapshot.trees.timestamps);
        let cleared = times.iter().map(|(name, &time)| (Key::of(name), Timestamp::of_cloud(time)));
        let cleared = BTreeMap::from_iter(cleared);
        for (&device, &timestamp) in &cleared {
            self.set_state(CaptureKey::all_of(device), IdState::deleted_at(timestamp));
            self.receipts.push(device, Receipt::Cleared { timestamp });
        }
        let mut scan = before.scan(0, self.shared.tuning.blob_bytes);
        // Damage must not keep a region from being deleted.
        while let Some(entries) = unless_damaged(scan.next(&self.blobs).await)?.flatten() {
            for (key, state) in entries {
                let (key, IdState { winner, .. }) = (CaptureKey::from(key), decode_cbor(&state)?);
                if cleared.get(&key.device).is_some_and(|&cleared| winner > cleared) {
                    self.set_state(key, IdState::deleted_at(winner));
                    self.receipts.push(key.device, IdState::deleted_at(winner).receipt(key.id));
                }
            }
        }
        Ok(())
    }

    /// Ends each device's held captures up to its time, as the region's deletion would. That receipt
    /// makes a device forget all others, so those of its ids follow again.
    pub(super) async fn end_captures(&mut self, times: &DeviceTimes) -> Result<()> {
        self.flush().await?;
        for (name, &time) in times {
            let (all, timestamp) = (CaptureKey::all_of(Key::of(name)), Timestamp::of_cloud(time));
            let span = all.into()..=CaptureKey { id: Key(u64::MAX), ..all }.into();
            let mut states = BTreeMap::from([(all, IdState::default())]);
            for (key, state) in self.snapshot.trees.timestamps.read(&self.blobs, vec![span]).await?
            {
                states.insert(key.into(), decode_cbor(&state)?);
            }
            for (key, mut state) in states {
                if state.vector.is_none() && state.winner < timestamp {
                    state = IdState::deleted_at(timestamp);
                    self.set_state(key, state);
                }
                let cleared = (key == all).then_some(Receipt::Cleared { timestamp: state.winner });
                self.receipts.push(key.device, cleared.unwrap_or(state.receipt(key.id)));
            }
        }
        Ok(())
    }

    pub(super) fn set_state(&mut self, key: CaptureKey, state: IdState) {
        self.edit_bytes += EDIT_BYTES;
        self.edits.timestamps.insert(key.into(), Some(encode_cbor(&state)));
    }

    /// Takes in `writes`, which follow what `tree` has, and says of each whether it wins. If they
    /// `must_win`, each takes at least the time of its id's winner.
    async fn order(
        &mut self,
        tree: &Tree,
        writes: &[&StampedWrite],
        must_win: bool,
    ) -> Result<Vec<bool>> {
        let keys = BTreeSet::from_iter(writes.iter().map(|write| write.key));
        let before = timestamps::read(&self.blobs, tree, keys).await?;
        let (mut after, mut wins) = (BTreeMap::new(), Vec::new());
        for write in writes {
            let CaptureKey { device, id } = write.key;
            let state = after.entry(write.key).or_insert(before[&write.key]);
            let least = must_win.then_some(Timestamp::of_cloud(state.winner.time));
            let timestamp = least.map_or(write.timestamp, |least| least.max(write.timestamp));
            let has_won = state.take(&StampedWrite { timestamp, ..**write });
            if !has_won && write.is_by_device {
                self.receipts.push(device, Receipt::Lost { key: id.0, timestamp: write.timestamp });
            }
            // If another id's write is the higher, its receipt must do for this id too.
            let owner = state.owner.filter(|&owner| owner == write.check);
            self.receipts.push(device, IdState { owner, ..*state }.receipt(id));
            wins.push(has_won);
        }
        // Even an id that ends as it began needs its entry, as a rollback may stop between its writes.
        after.into_iter().for_each(|(key, state)| self.set_state(key, state));
        Ok(wins)
    }
}
