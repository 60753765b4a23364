//! Which write decides each of the devices' ids: the one with the highest timestamp.
//!
//! The tree of timestamps has an entry for each id that a stamped write has touched, and keeps it
//! for good, because an older write may arrive at any time. It holds only hashes. A device's entries
//! lie together, so that an upload's look-ups read few blocks.

use std::collections::{BTreeMap, BTreeSet};

use cellsync_codec::Key;
use cellsync_protocol::split_capture_id;
use cellsync_protocol::v2::{IdCheck, Receipt, Timestamp, VectorHash};
use cellsync_store::Result;
use minicbor::{Decode, Encode};

use super::Publication;
use super::storage::{Blobs, Tree, decode_cbor};

/// Names an entry of the tree of timestamps.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct CaptureKey {
    pub device: Key,
    /// Of the whole id.
    pub id: Key,
}

impl CaptureKey {
    /// There is none for an id that can't be a device's.
    pub fn of(id: &str) -> Option<CaptureKey> {
        split_capture_id(id)
            .map(|(device, _)| CaptureKey { device: Key::of(device), id: Key::of(id) })
    }

    /// The entry for all of a device's ids that have none of their own. Deleting the region makes
    /// it, and it sorts before the others.
    pub fn all_of(device: Key) -> CaptureKey {
        CaptureKey { device, id: Key(0) }
    }
}

impl From<CaptureKey> for u128 {
    fn from(key: CaptureKey) -> u128 {
        u128::from(key.device.0) << 64 | u128::from(key.id.0)
    }
}

impl From<u128> for CaptureKey {
    fn from(key: u128) -> CaptureKey {
        CaptureKey { device: Key((key >> 64) as u64), id: Key(key as u64) }
    }
}

/// A write with a timestamp, as far as ordering it takes.
#[derive(Clone, Copy, Debug)]
pub struct StampedWrite {
    pub key: CaptureKey,
    pub check: IdCheck,
    pub timestamp: Timestamp,
    /// A delete has none.
    pub vector: Option<VectorHash>,
    pub is_by_device: bool,
}

/// What the stamped writes to one id come to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct IdState {
    /// Of the write that decides the record.
    #[n(0)]
    pub winner: Timestamp,
    /// Of the record, unless the winner is a delete.
    #[n(1)]
    pub vector: Option<VectorHash>,
    /// Of the highest delete. No rollback lowers it, and only release 0.3.0 goes by it.
    #[n(2)]
    pub tombstone: Option<Timestamp>,
    /// Whether the winner is a held add that the back office has promoted.
    #[n(3)]
    pub is_promotion: bool,
    /// Which of the ids with this key the winner wrote. Release 0.3.0 doesn't say, and it then counts for all.
    #[n(4)]
    pub owner: Option<IdCheck>,
    /// The highest timestamp that any other of them may have.
    #[n(5)]
    pub others: Option<Timestamp>,
}

impl Default for IdState {
    fn default() -> IdState {
        IdState {
            winner: Timestamp::NONE,
            vector: None,
            tombstone: None,
            is_promotion: false,
            owner: None,
            others: None,
        }
    }
}

impl IdState {
    /// The state after a delete that beats all earlier writes.
    pub fn deleted_at(timestamp: Timestamp) -> IdState {
        IdState { winner: timestamp, tombstone: Some(timestamp), ..IdState::default() }
    }

    /// Takes in the log's next write to the id, and says whether that write wins.
    pub fn take(&mut self, write: &StampedWrite) -> bool {
        if write.vector.is_none() {
            self.tombstone = self.tombstone.max(Some(write.timestamp));
        }
        let wins = write.timestamp.beats(self.winner_of(write.check));
        if write.timestamp.beats(self.winner) {
            if self.owner.replace(write.check) != Some(write.check) {
                self.others = Some(self.winner).filter(|&it| it != Timestamp::NONE);
            }
            (self.winner, self.vector) = (write.timestamp, write.vector);
            // No other write of the back office's has a device's timestamp.
            self.is_promotion = !write.is_by_device && !write.timestamp.is_of_cloud();
        } else if wins {
            self.others = Some(write.timestamp);
        }
        wins
    }

    /// No write to that id has a higher timestamp.
    fn winner_of(&self, id: IdCheck) -> Timestamp {
        match self.owner {
            Some(owner) if owner != id => self.others.unwrap_or(Timestamp::NONE),
            _ => self.winner,
        }
    }

    /// Whether the winner is above an `add`.
    pub fn beats(&self, add: Timestamp) -> bool {
        self.winner > add
    }

    pub fn receipt(self, id: Key) -> Receipt {
        let IdState { winner: timestamp, vector, is_promotion, owner: check, .. } = self;
        Receipt::Winner { key: id.0, timestamp, vector, is_promotion, check }
    }
}

impl Publication {
    /// The ids of those held `adds` that a record or a tombstone beats, at `version` or later.
    pub async fn beaten(&self, version: u64, adds: &[(String, Timestamp)]) -> Result<Vec<String>> {
        let keys = &BTreeSet::from_iter(adds.iter().filter_map(|(id, _)| CaptureKey::of(id)));
        let states = self
            .reading(version, |snapshot| async move {
                read(&self.blobs, &snapshot.trees.timestamps, keys.clone()).await
            })
            .await?;
        let is_beaten = |(id, add): &&(String, Timestamp)| {
            CaptureKey::of(id).is_some_and(|key| states[&key].winner_of(IdCheck::of(id)) > *add)
        };
        Ok(adds.iter().filter(is_beaten).map(|(id, _)| id.clone()).collect())
    }
}

/// The state of each of `keys` in a tree of timestamps.
pub async fn read(
    blobs: &Blobs,
    tree: &Tree,
    keys: BTreeSet<CaptureKey>,
) -> Result<BTreeMap<CaptureKey, IdState>> {
    let with_fallbacks = keys.iter().flat_map(|&key| [CaptureKey::all_of(key.device), key]);
    let wanted = Vec::from_iter(BTreeSet::from_iter(with_fallbacks.map(u128::from)));
    let stored = BTreeMap::from_iter(tree.get_many(blobs, &wanted).await?);
    let state = |key: CaptureKey| {
        let entry = [key, CaptureKey::all_of(key.device)].into_iter();
        let entry = entry.filter_map(|key| stored.get(&key.into())).next();
        Ok((key, entry.map(|entry| decode_cbor(entry)).transpose()?.unwrap_or_default()))
    };
    keys.into_iter().map(state).collect()
}
