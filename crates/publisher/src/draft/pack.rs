//! Gathers a draft's changes into the pack that devices download.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use cellsync_codec::{AnchorId, Cell, Key};
use cellsync_protocol::{Anchor, CellDelta, Digest, Moves, Pack, seal};
use cellsync_store::Result;

use crate::snapshot::{Coded, IdHash, Savings};
use crate::storage::decode;
use crate::stored_pack::StoredPack;

/// Records are named by their keys in the tree of cells.
#[derive(Default)]
pub struct PackDraft {
    /// None once the pack has grown too large to be worth keeping.
    room_bytes: Option<usize>,
    /// Each with the hash of its code.
    removed: BTreeMap<u128, Digest>,
    inserted: BTreeMap<u128, (Bytes, Digest)>,
    /// Cells that gained a record and lost it again, and so have a new version all the same.
    unchanged: BTreeSet<Cell>,
    new_anchors: BTreeMap<AnchorId, Bytes>,
    dropped_anchors: Vec<AnchorId>,
    pub moves: Option<Moves>,
    pub savings: Savings,
}

impl PackDraft {
    pub fn new(most_bytes: usize) -> PackDraft {
        PackDraft { room_bytes: Some(most_bytes), ..PackDraft::default() }
    }

    pub fn insert(&mut self, key: u128, coded: &Bytes, code: &[u8]) {
        if self.has_room(coded.len()) {
            self.inserted.insert(key, (coded.clone(), Digest::of(code)));
        }
    }

    pub fn remove(&mut self, key: u128, code: &[u8]) {
        if !self.has_room(size_of::<Key>()) {
            return;
        }
        if self.inserted.remove(&key).is_some() {
            self.unchanged.insert(IdHash::split(key).0);
        } else {
            self.removed.insert(key, Digest::of(code));
        }
    }

    /// The rising [`IdHash`]es of the records that it removes.
    pub fn removed_ids(&self) -> Vec<u128> {
        let mut ids = Vec::from_iter(self.removed.keys().map(|&key| IdHash::split(key).1.0));
        ids.sort_unstable();
        ids
    }

    pub fn inserts(&self, key: u128) -> bool {
        self.inserted.contains_key(&key)
    }

    pub fn add_anchor(&mut self, id: AnchorId, anchor: &Bytes) {
        if self.has_room(anchor.len()) {
            self.new_anchors.insert(id, anchor.clone());
        }
    }

    pub fn drop_anchor(&mut self, id: AnchorId) {
        if self.has_room(size_of::<AnchorId>()) && self.new_anchors.remove(&id).is_none() {
            self.dropped_anchors.push(id);
        }
    }

    fn has_room(&mut self, bytes: usize) -> bool {
        match self.room_bytes.map(|room| room.checked_sub(bytes)) {
            Some(None) => *self = PackDraft::default(),
            left => self.room_bytes = left.flatten(),
        }
        self.room_bytes.is_some()
    }

    /// The pack's envelope, unless it grew too large.
    pub fn seal(&mut self, from: u64, to: u64) -> Result<Option<Bytes>> {
        if self.room_bytes.is_none() {
            return Ok(None);
        }
        let unchanged = self.unchanged.iter().map(|&cell| (cell, CellDelta::default()));
        let mut cells = BTreeMap::from_iter(unchanged);
        for (cell, id) in self.removed.keys().map(|&key| IdHash::split(key)) {
            cells.entry(cell).or_default().removed.push(id.key());
        }
        let (mut same_codes, mut new_codes) = (BTreeSet::new(), BTreeSet::new());
        for (key, (coded, code)) in &self.inserted {
            let (cell, id) = IdHash::split(*key);
            let record = decode::<Coded>(coded)?.record;
            cells.entry(cell).or_default().inserted.push(record);
            if self.removed.get(key) == Some(code) {
                same_codes.insert(id.key());
                self.savings.known_codes += record.code.len() as u64;
            } else {
                new_codes.insert(id.key());
            }
        }
        let same_codes = same_codes.difference(&new_codes).copied().collect();
        let pack = Pack {
            from,
            to,
            new_anchors: self.new_anchors.iter().map(|(&id, bytes)| Anchor { id, bytes }).collect(),
            dropped_anchors: self.dropped_anchors.clone(),
            moves: self.moves.clone(),
            cells: cells.into_iter().map(|(cell, delta)| CellDelta { cell, ..delta }).collect(),
        };
        Ok(Some(seal(&StoredPack { pack, same_codes }).into()))
    }
}
