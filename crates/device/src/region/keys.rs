//! Telling a retried add from another capture with the same key. Where the device can't, it says
//! that they differ: the app can mend a conflict, but not a capture that was dropped.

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
                if let Some(shown) = shown.filter(|shown| shown.get(&id).is_none()) {
                    let is_gone = shown.is_complete();
                    return Ok(if is_gone { KeyMatch::Nothing } else { KeyMatch::Other });
                }
                if let Some(held) = self.read_one(slot.number)? {
                    let held = Content { payload: &held.payload, vector: &held.vector };
                    return Ok(KeyMatch::same_if(content == held));
                }
                return self.match_unread(add.key, content, slot.number);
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
    fn match_unread(&self, key: &str, add: Content<'_>, number: u64) -> Result<KeyMatch> {
        let state = self.state();
        let is_in_cloud = !self.context.is_plain && state.table.is_confirmed(number);
        let may_be_intact = state.table.fault(number) == Some(Fault::Unreadable);
        drop(state);
        let found = if is_in_cloud { self.match_by_code(key, add)? } else { KeyMatch::Nothing };
        Ok(if found == KeyMatch::Nothing && may_be_intact { KeyMatch::Other } else { found })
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
