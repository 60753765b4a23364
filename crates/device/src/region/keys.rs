//! Telling a retried add from another capture with the same key. Where the device can't for now,
//! the add fails and is to be tried again: success could drop a capture, and a conflict double it.

use cellsync_index::Filter;
use cellsync_protocol::capture_id;
use cellsync_protocol::v2::{VectorHash, WriteId};

use super::{NewAdd, Region};
use crate::log::Fault;
use crate::table::{Slot, WriteState};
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
        use WriteState::{Away, EndedByCloud, Live, Promoted, Shared, Unreadable};
        let state = self.shown_state();
        let (view, adds) = (self.context.view.load_full(), state.adds());
        let own = adds.newest(add.hash).copied().filter(|slot| !slot.is_expired);
        let own = own.map(|slot| (slot, Restored { id: adds.write_id(&slot), time: slot.time }));
        let has_fault = own.is_some_and(|(slot, _)| adds.fault(slot.number).is_some());
        let writes_here = state.table.writes_to(&self.name);
        let record_counts = state.records.shown.is_some()
            && writes_here != Some(false)
            && !state.table.overrides(&self.name, add.hash);
        let vector = state.home().vector_of_record(add.hash);
        let has_all_receipts = state.home().facts.reread.is_none();
        drop(state);

        let own_if = |states: &[WriteState]| own.filter(|(slot, _)| states.contains(&slot.state));
        let has_content = |(slot, _): &(Slot, _)| slot.content_hash == add.content_hash();
        if let Some((slot, restored)) = own_if(&[Live, Unreadable]) {
            return self.match_original(add, slot, restored);
        }
        if let Some((_, restored)) = own_if(&[Away]).filter(|it| has_fault && has_content(it)) {
            return Ok(KeyMatch::Unread(restored));
        }

        // Whatever has become of the device's own add, the region's record has the key now.
        let Some(shown) = view.region(&self.name).filter(|_| record_counts) else {
            return Ok(KeyMatch::Nothing);
        };
        let (device, source) = (&self.context.device, own_if(&[Shared, Promoted]));
        let records = shown.records.as_ref().filter(|records| records.may_have_ids_of(device));
        let record = records.and_then(|it| it.get(&capture_id(device, add.key)));
        let may_be_lacked = (vector.is_some() || source.is_some()) && !shown.is_complete();
        if record.is_none() && !may_be_lacked {
            // The add would hide the record of another of the device's ids with the same hash.
            let has_twin = records.filter(|it| it.contains(add.hash)).is_some_and(|records| {
                let own = records.list(&Filter::default().owned_by(device), None, usize::MAX);
                own.iter().any(|record| record.key() == add.hash)
            });
            return Ok(if has_twin { KeyMatch::Other } else { KeyMatch::Nothing });
        }
        if writes_here.is_none() {
            // Another vector is no retry, whether or not the device has ever written here.
            let point = self.project(add.key, add.payload, add.vector)?.point;
            return match shown.content_of(&capture_id(device, add.key))? {
                Some(content) if !content.may_be_upload_of(&point) => Ok(KeyMatch::Nothing),
                _ => Err(self.needs_sync(add)),
            };
        }
        let has_vector =
            vector.map(|it| it == VectorHash::of(add.vector, self.context.collection.dtype));
        let has_payload = record.map(|record| payload::are_same(add.payload, &record.payload));
        match (has_vector, has_payload, source) {
            (Some(false), ..) => Ok(KeyMatch::Other),
            (.., Some((slot, restored))) => match self.match_original(add, slot, restored)? {
                // The record has been patched.
                KeyMatch::Other => Ok(KeyMatch::same_if(has_vector.and(has_payload) == Some(true))),
                KeyMatch::Same | KeyMatch::Unread(_) if has_payload.is_none() => {
                    Err(self.needs_sync(add))
                }
                found => Ok(found),
            },
            (_, Some(false), _) => Ok(KeyMatch::Other),
            (Some(true), Some(true), _) => Ok(KeyMatch::Same),
            // No receipt gives the vector of a write without a timestamp.
            (None, Some(true), _) if has_all_receipts && shown.version.is_some() => {
                Ok(KeyMatch::same_if(own_if(&[EndedByCloud]).is_some_and(|it| has_content(&it))))
            }
            _ => Err(self.needs_sync(add)),
        }
    }

    fn match_original(&self, add: &NewAdd<'_>, slot: Slot, restored: Restored) -> Result<KeyMatch> {
        if let Some(original) = self.read_one(slot.number)? {
            // Another key may have the same hash.
            return Ok(KeyMatch::same_if(
                original.key == add.key && add.has_content(&original.payload, &original.vector),
            ));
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

    fn needs_sync(&self, add: &NewAdd<'_>) -> Error {
        Error::Damaged(format!(
            "record {}: only a sync can tell whether the region has this capture as {:?}; \
             try again after one, with the same key",
            add.index,
            capture_id(&self.context.device, add.key)
        ))
    }
}
