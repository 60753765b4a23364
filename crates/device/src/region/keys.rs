//! Telling a retried add from another capture with the same key. Where the device can't for now,
//! the add fails and is to be tried again: success could drop a capture, and a conflict double it.

use cellsync_protocol::capture_id;
use cellsync_protocol::v2::{VectorHash, WriteId};

use super::{NewAdd, Region};
use crate::log::Fault;
use crate::table::{Slot, WriteState};
use crate::view::RegionView;
use crate::{Error, Result, payload};

/// What the device holds under an add's key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum KeyMatch {
    Nothing,
    Same,
    /// The same capture, whose original the disk doesn't give. The add can restore it.
    Unread(Restored),
    Other,
}

/// The write that a retry saves again.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Restored {
    pub id: WriteId,
    pub time: u64,
}

impl KeyMatch {
    fn same_if(is_same: bool) -> KeyMatch {
        if is_same { KeyMatch::Same } else { KeyMatch::Other }
    }
}

impl Region {
    /// Compares an add with the capture that has its key in this region.
    pub fn match_key(&self, add: &NewAdd<'_>) -> Result<KeyMatch> {
        let state = self.shown_state();
        let (view, adds) = (self.context.view.load_full(), state.adds());
        let shown = view.region(&self.name).filter(|_| state.records.shown.is_some());
        let Some(&slot) = adds.newest(add.hash).filter(|slot| !slot.is_expired) else {
            let shown = shown.filter(|_| state.table.is_write_region(&self.name));
            let vector = state.home().vector_of_record(add.hash);
            let has_all_receipts = state.home().facts.reread.is_none();
            drop(state);
            let compare = |shown| self.match_record(add, shown, vector, has_all_receipts);
            return shown.map_or(Ok(KeyMatch::Nothing), compare);
        };
        let restored = Restored { id: adds.write_id(&slot), time: slot.time };
        let has_fault = adds.fault(slot.number).is_some();
        drop(state);

        match (slot.state, shown) {
            (WriteState::Live | WriteState::Unreadable, _) => {
                self.match_original(add, slot, restored)
            }
            (WriteState::Away, _) if has_fault && slot.content_hash == add.content_hash() => {
                Ok(KeyMatch::Unread(restored))
            }
            (WriteState::Shared | WriteState::Promoted, Some(shown)) => {
                let has_record = shown.get(&capture_id(&self.context.device, add.key)).is_some();
                if !has_record && shown.is_complete() {
                    return Ok(KeyMatch::Nothing);
                }
                match self.match_original(add, slot, restored)? {
                    KeyMatch::Same | KeyMatch::Unread(_) if !has_record => {
                        Err(self.needs_sync(add))
                    }
                    found => Ok(found),
                }
            }
            _ => Ok(KeyMatch::Nothing),
        }
    }

    fn match_original(&self, add: &NewAdd<'_>, slot: Slot, restored: Restored) -> Result<KeyMatch> {
        if let Some(original) = self.read_one(slot.number)? {
            return Ok(KeyMatch::same_if(add.has_content(&original.payload, &original.vector)));
        }
        let state = self.state();
        let is_in_cloud = !self.context.is_plain && state.adds().is_confirmed(slot.number);
        match state.adds().fault(slot.number) {
            Some(_) if slot.content_hash == add.content_hash() => Ok(KeyMatch::Unread(restored)),
            Some(Fault::Destroyed) if is_in_cloud && slot.state != WriteState::Unreadable => {
                Ok(KeyMatch::Other)
            }
            Some(Fault::Destroyed) => Ok(KeyMatch::Nothing),
            // Its payload may only be spelled differently, or it has just expired.
            _ => Err(Error::Damaged(format!(
                "record {}: the disk doesn't give the capture {:?} for now; \
                 try again with the same key, or delete it first",
                add.index,
                capture_id(&self.context.device, add.key)
            ))),
        }
    }

    /// Compares an add with the region's record, whose `vector` the receipts may have given.
    fn match_record(
        &self,
        add: &NewAdd<'_>,
        shown: &RegionView,
        vector: Option<VectorHash>,
        has_all_receipts: bool,
    ) -> Result<KeyMatch> {
        let device = &self.context.device;
        let records = shown.records.as_ref().filter(|records| records.may_have_ids_of(device));
        let Some(record) = records.and_then(|it| it.get(&capture_id(device, add.key))) else {
            return Ok(KeyMatch::Nothing);
        };
        if !payload::are_same(add.payload, &record.payload) {
            return Ok(KeyMatch::Other);
        }
        if vector.is_none() && !(has_all_receipts && shown.version.is_some()) {
            return Err(self.needs_sync(add));
        }
        let given = VectorHash::of(add.vector, self.context.collection.dtype);
        Ok(KeyMatch::same_if(vector == Some(given)))
    }

    fn needs_sync(&self, add: &NewAdd<'_>) -> Error {
        Error::Damaged(format!(
            "record {}: only a sync can tell whether the region has this capture as {:?}; \
             try again after one, with the same key",
            add.index,
            capture_id(&self.context.device, add.key)
        ))
    }
}
