//! Telling a retried add from another capture with the same key. Where the device can't for now,
//! the add fails and is to be tried again: success could drop a capture, and a conflict double it.

use cellsync_codec::{fingerprint, fingerprint_in};
use cellsync_protocol::{PackedVectors, capture_id};

use super::{Content, Region, Write};
use crate::log::Fault;
use crate::table::WriteState;
use crate::{Error, Result, payload};

/// A code lies closer than this to its vector, as a share of that vector's squared length.
const CODE_TOLERANCE: f32 = 0.01;

/// What the device holds under an add's key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum KeyMatch {
    Nothing,
    Same,
    Other,
}

impl KeyMatch {
    fn same_if(is_same: bool) -> KeyMatch {
        if is_same { KeyMatch::Same } else { KeyMatch::Other }
    }
}

impl Region {
    /// Compares an add with the capture that has its key.
    pub fn match_key(&self, add: &Write<'_>) -> Result<KeyMatch> {
        let Some(content) = add.content else { return Ok(KeyMatch::Nothing) };
        let state = self.state();
        let (covered, expired) = (state.table.ledger().covered, state.table.ledger().expired());
        let may_lack_originals = state.table.may_lack_originals();
        let (slot, has_replica) = (state.table.newest(add.hash).copied(), state.records.is_some());
        let view = self.context.view.load_full();
        drop(state);
        let is_held = |state| match state {
            WriteState::Live | WriteState::Unreadable => true,
            state => state == WriteState::Shared && has_replica,
        };
        let only_code_is_left = match slot {
            Some(slot) if is_held(slot.state) => {
                // No receipt tells of a record that went with its whole region.
                let id = capture_id(&self.context.device, add.key);
                let shown = view.region(&self.name).filter(|_| slot.state == WriteState::Shared);
                let without_record = shown.filter(|shown| shown.get(&id).is_none());
                if without_record.is_some_and(|shown| shown.is_complete()) {
                    return Ok(KeyMatch::Nothing);
                }
                return match self.read_one(slot.number)? {
                    Some(held) if content != Content::of(&held) => Ok(KeyMatch::Other),
                    _ if without_record.is_some() => Err(Error::Damaged(format!(
                        "record {}: only a sync can tell whether the region still has {id:?}; \
                         try again after one, with the same key",
                        add.index
                    ))),
                    Some(_) => Ok(KeyMatch::Same),
                    None => self.match_unread(add, content, slot.number),
                };
            }
            // An upgrade has taken it back, without knowing whether it was shared.
            Some(slot)
                if slot.state == WriteState::Evicted && slot.number <= expired.min(covered) =>
            {
                may_lack_originals && has_replica
            }
            // In a region that is joined again, its record comes before the receipt that says so.
            Some(slot) => slot.state == WriteState::Evicted && slot.number > covered && has_replica,
            None => may_lack_originals && has_replica,
        };
        if only_code_is_left { self.match_by_code(add.key, content) } else { Ok(KeyMatch::Nothing) }
    }

    /// Makes sure that no add which has failed turns up after a restart, so that its key stays free.
    pub fn cut_off_failed_adds(&self) -> Result<()> {
        self.close_segment()
    }

    /// Compares an add with a capture whose original has just failed to be read.
    fn match_unread(&self, add: &Write<'_>, content: Content<'_>, number: u64) -> Result<KeyMatch> {
        let state = self.state();
        let is_in_cloud = !self.context.is_plain && state.table.is_confirmed(number);
        let may_be_intact = state.table.slot(number).is_some()
            && state.table.fault(number) != Some(Fault::Destroyed);
        drop(state);
        let found =
            if is_in_cloud { self.match_by_code(add.key, content)? } else { KeyMatch::Nothing };
        if found == KeyMatch::Nothing && may_be_intact {
            let (index, id) = (add.index, capture_id(&self.context.device, add.key));
            return Err(Error::Damaged(format!(
                "record {index}: the disk doesn't give the capture {id:?} for now; \
                 try again with the same key, or delete it first"
            )));
        }
        Ok(found)
    }

    fn match_by_code(&self, key: &str, add: Content<'_>) -> Result<KeyMatch> {
        let (device, view) = (&self.context.device, self.context.view.load());
        let snapshots = view.region(&self.name).into_iter().flat_map(|region| region.snapshots());
        let id = capture_id(device, key);
        let mut snapshots = snapshots.filter(|snapshot| snapshot.may_have_ids_of(device));
        let Some((record, anchors)) = snapshots.find_map(|s| Some((s.get(&id)?, s.anchors())))
        else {
            return Ok(KeyMatch::Nothing);
        };
        let dtype = self.context.collection.dtype;
        let uploaded = PackedVectors::pack(add.vector, dtype).unpack(add.vector.len(), dtype);
        let uploaded = uploaded.map_err(|error| Error::Invalid(error.to_string()))?;
        let point = self.project(key, "", add.vector)?.point;
        // The cloud's fingerprint is of the vector as it was uploaded, and in earlier releases of
        // that one's point. The device's is of the point as it was given.
        let is_copy = [&uploaded, &self.project(key, "", &uploaded)?.point, &point]
            .iter()
            .any(|values| fingerprint_in(record.code) == Some(fingerprint(values)));

        let mut held = vec![0.0; point.len()];
        let is_alike = payload::are_same(add.payload, &record.payload)
            && anchors.decode(record.code, &mut held).is_ok();
        let error: f32 = held.iter().zip(&point).map(|(a, b)| (a - b) * (a - b)).sum();
        let is_near = error <= CODE_TOLERANCE * point.iter().map(|x| x * x).sum::<f32>();
        Ok(KeyMatch::same_if(is_copy && is_alike && is_near))
    }
}
