//! Kept writes that couldn't be read. That holds up no other write, and is never final.
//!
//! Uploads step over such a write, and then the cloud takes nothing under its name. So once it can
//! be read, it is *owed*. It is logged again as a new write, unless it has been [overtaken](super::overtaken).

use std::time::Duration;

use cellsync_codec::Key;
use serde::{Deserialize, Serialize};

use super::{Skip, Slot, WriteState, WriteTable};
use crate::log::Fault;

/// How long a write that the disk doesn't give is *awaited*: it is tried often, and a sync fails for
/// it. After that it is tried at each open and each daily check. Nothing else changes.
pub(super) const PATIENCE: Duration = Duration::from_secs(7 * 24 * 3600);

/// Why a write couldn't be read, and the age of the table when that began.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Noted {
    pub(super) fault: Fault,
    pub(super) since_ms: u64,
}

/// Which of the writes that couldn't be read to try again.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Retry {
    Awaited,
    All,
}

impl WriteTable {
    pub(super) fn is_awaited(&self, noted: &Noted) -> bool {
        let waited = Duration::from_millis(self.ledger.ages.now_ms - noted.since_ms);
        noted.fault == Fault::Unreadable && waited <= PATIENCE
    }

    /// Why the last read of a write failed, if it did.
    pub fn fault(&self, number: u64) -> Option<Fault> {
        self.ledger.faults.get(&number).map(|noted| noted.fault)
    }

    /// Whether the disk refused the last read of a write, however long ago that began.
    pub fn is_unreadable(&self, number: u64) -> bool {
        self.fault(number) == Some(Fault::Unreadable)
    }

    pub(super) fn is_destroyed(&self, number: u64) -> bool {
        self.fault(number) == Some(Fault::Destroyed)
    }

    fn is_overdue(&self, number: u64) -> bool {
        self.ledger.faults.get(&number).is_some_and(|noted| !self.is_awaited(noted))
    }

    /// Notes a failed read, and says whether that is news.
    pub fn note_fault(&mut self, number: u64, fault: Fault) -> bool {
        let is_news = self.fault(number) != Some(fault) && self.slot(number).is_some();
        if is_news {
            let ledger = self.edit_ledger();
            ledger.faults.insert(number, Noted { fault, since_ms: ledger.ages.now_ms });
            if number <= ledger.confirmed {
                ledger.skipped.entry(number).or_insert(Skip::DamagedAfterConfirmation);
            }
        }
        is_news
    }

    /// Notes that a write with a fault has been read. Returns whether it is to be searched again.
    pub fn note_readable(&mut self, number: u64) -> bool {
        let ledger = self.edit_ledger();
        ledger.faults.remove(&number);
        let subject = format!("write {number} ");
        ledger.damage.retain(|(_, description)| !description.starts_with(&subject));
        if let Some(Skip::DamagedAfterConfirmation) = ledger.skipped.get(&number) {
            ledger.skipped.remove(&number);
        }
        let is_unreadable = |&at: &usize| self.slots[at].state == WriteState::Unreadable;
        let position = self.position(number).filter(is_unreadable);
        position.inspect(|&at| self.set_state(at, WriteState::Live)).is_some()
    }

    /// Stops searching a capture that can be neither read nor found in the index, until it can.
    pub fn set_aside(&mut self, number: u64) {
        if let Some(position) = self.position(number).filter(|&at| self.slots[at].is_live()) {
            self.set_state(position, WriteState::Unreadable);
        }
    }

    /// Has uploads go on without a write that can't be read. Call it only once the marks have shown
    /// that the cloud lacks it.
    pub fn step_over(&mut self, number: u64) {
        let may_return = number <= self.ledger.suspects.once_confirmed && self.may_send_overtaken();
        let skip = if may_return { Skip::Passed } else { Skip::Damaged };
        self.edit_ledger().skipped.entry(number).or_insert(skip);
    }

    /// Has the writes tried again that an older release gave up.
    pub(super) fn retry_skipped(&mut self) {
        let (ledger, fault) = (&mut self.ledger, Fault::Unreadable);
        for (&number, skip) in &ledger.skipped {
            if matches!(skip, Skip::Damaged | Skip::DamagedAfterConfirmation) {
                ledger.faults.insert(number, Noted { fault, since_ms: ledger.ages.now_ms });
            }
        }
    }

    /// The writes to read again.
    pub fn to_retry(&self, retry: Retry) -> Vec<u64> {
        let faults = self.ledger.faults.iter();
        let due = faults.filter(|(_, noted)| retry == Retry::All || self.is_awaited(noted));
        due.map(|(&number, _)| number).collect()
    }

    /// Whether uploads have gone past this write, which the cloud may lack. The feed is owed every
    /// add, but a delete only matters as the last write to its key.
    pub fn is_owed(&self, slot: &Slot) -> bool {
        let is_last = || {
            self.newest(slot.key).is_some_and(|newest| newest.number == slot.number)
                && !self.ledger.replaced.contains(&slot.number)
        };
        self.ledger.skipped.get(&slot.number).is_some_and(Skip::may_be_owed)
            && (slot.has_ended() || is_last())
    }

    /// Whether this is an add whose key has an earlier delete that uploads have stepped over. It
    /// mustn't overtake that, since a held add leaves the region's record as it is. An add that has
    /// been deleted may, since its own delete follows it.
    pub fn follows_unsent_delete(&self, slot: &Slot) -> bool {
        let delete = self.replaced_deletes.get(&slot.key).filter(|&&delete| delete < slot.number);
        !matches!(slot.state, WriteState::Delete | WriteState::Deleted)
            && delete.is_some_and(|it| {
                matches!(self.ledger.skipped.get(it), Some(Skip::Damaged | Skip::Passed))
            })
    }

    pub(super) fn owed(&self) -> impl Iterator<Item = &Slot> {
        let skipped = self.ledger.skipped.keys().filter_map(|&number| self.slot(number));
        skipped.filter(|slot| self.is_owed(slot))
    }

    /// The owed writes that are to be logged again now.
    pub fn to_log_again(&self) -> impl Iterator<Item = &Slot> {
        self.owed().filter(|slot| self.is_due_again(slot))
    }

    /// Whether this is one of those.
    pub fn is_due_again(&self, slot: &Slot) -> bool {
        self.is_owed(slot)
            && self.is_ready(slot)
            && (!slot.has_ended() || (self.fence.is_unsupported() && self.is_last_add(slot)))
    }

    /// Whether an owed write can be read, and the cloud is known to lack it.
    pub(super) fn is_ready(&self, slot: &Slot) -> bool {
        self.fault(slot.number).is_none() && !self.is_in_doubt(slot)
    }

    /// The owed deletes of which only the hash of the key is left.
    pub fn destroyed_deletes(&self) -> impl Iterator<Item = &Slot> {
        self.owed().filter(|slot| {
            slot.state == WriteState::Delete && self.fault(slot.number) == Some(Fault::Destroyed)
        })
    }

    /// Whether the cloud lacks a delete that the disk may soon give, or that is yet to be logged again.
    pub fn awaits_unsent_delete(&self) -> bool {
        let awaited = self.ledger.faults.iter().filter(|(_, noted)| self.is_awaited(noted));
        let mut slots =
            awaited.filter_map(|(&number, _)| self.slot(number)).chain(self.to_log_again());
        slots.any(|slot| slot.state == WriteState::Delete && !self.is_confirmed(slot.number))
    }

    /// Whether there is anything to read again, to look for or to log again.
    pub fn has_any_to_recover(&self, retry: Retry) -> bool {
        !self.to_retry(retry).is_empty()
            || !self.to_seek(retry).is_empty()
            || self.to_log_again().chain(self.destroyed_deletes()).next().is_some()
    }

    /// How many pending writes are waiting for the disk to give them.
    pub fn awaited(&self) -> u64 {
        let awaited = self.owed().filter(|slot| !self.is_overdue(slot.number));
        awaited.count() as u64 + self.absent_and_awaited()
    }

    /// How many pending writes uploads have to go on without. Deleting a capture that never comes
    /// back is how a person ends that.
    pub(super) fn left_behind(&self) -> u64 {
        let owed = self.owed().filter(|slot| self.is_left_behind(slot));
        owed.count() as u64 + self.absent_and_pending()
    }

    /// Whether the ledger must see a new call before it returns, in case that goes missing. Its deletes
    /// must go on hiding, and no earlier write that is yet to be sent again may undo it. An add
    /// overtakes one only if the app reuses a key that it can't see, so it must be known that one is.
    pub fn must_see_call(&self, has_deletes: bool) -> bool {
        let may_overtake = || self.has_unconfirmed_absent() || self.owed().next().is_some();
        self.absent_and_pending() > 0 || (has_deletes && (self.is_ledger_small() || may_overtake()))
    }

    /// The same for a call that writes these keys. A ledger that had seen only a correction's delete
    /// would take its retry for a new capture.
    pub fn must_see_correction(&self, mut keys: impl Iterator<Item = Key>) -> bool {
        self.is_ledger_small() && keys.any(|key| self.unsent_delete(key).is_some())
    }

    /// Whether an owed write is one of those.
    pub(super) fn is_left_behind(&self, slot: &Slot) -> bool {
        match slot.has_ended() {
            true => !self.is_overdue(slot.number),
            false => !self.is_destroyed(slot.number),
        }
    }

    /// Whether searches lack captures that may well be intact.
    pub fn lacks_captures(&self) -> bool {
        let is_lacking = |(&number, noted): (&u64, &Noted)| {
            noted.fault == Fault::Unreadable
                && self.slot(number).is_some_and(|slot| slot.state == WriteState::Unreadable)
        };
        self.ledger.faults.iter().any(is_lacking) || self.lacks_absent_captures()
    }

    /// Whether one of those may have this key.
    pub fn may_lack_capture(&self, key: Key) -> bool {
        let is_set_aside =
            |slot: &Slot| slot.state == WriteState::Unreadable && self.is_unreadable(slot.number);
        self.newest(key).is_some_and(is_set_aside) || self.may_lack_write_to(key)
    }

    /// Whether copying a segment's kept writes could leave some behind that are only unreadable.
    pub fn has_unread(&self, numbers: &std::ops::Range<u64>) -> bool {
        let mut faults = self.ledger.faults.range(numbers.clone());
        faults.any(|(_, noted)| noted.fault == Fault::Unreadable) || self.has_absent(numbers)
    }
}
