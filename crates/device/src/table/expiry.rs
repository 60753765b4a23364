//! When an original is no longer needed.

use std::collections::BTreeMap;
use std::time::Duration;

use cellsync_codec::Key;
use serde::{Deserialize, Serialize};

use super::{Retry, Skip, Slot, Successor, WriteState, WriteTable};
use crate::log::Fault;

/// The time between two opens counts for at most this share of the retention, which is padded by as
/// much. So a clock that is set wrongly doesn't expire anything early.
const LONGEST_GAP: u32 = 7;
/// How finely the times of confirmations are remembered, as a share of the retention.
const STAMPS: u32 = 32;
/// How finely the clock is saved while anything waits for it, as a share of the retention.
const SAVES: u32 = 256;
/// How long the status lists damage, unless writes are still pending because of it.
const DAMAGE_LISTED: Duration = Duration::from_secs(7 * 24 * 3600);

/// A clock of the table's own, and when writes were confirmed by it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct RetentionClock {
    pub now_ms: u64,
    /// The date at `now_ms`.
    calendar_ms: u64,
    /// Rising: the writes up to a number had been confirmed at a time.
    stamps: Vec<(u64, u64)>,
    /// The writes up to this one have outlived the retention.
    pub expired: u64,
}

impl RetentionClock {
    /// The last write that is known to have been confirmed by `age_ms`.
    pub fn confirmed_by(&self, age_ms: u64) -> u64 {
        let earlier = self.stamps.iter().rfind(|(_, then)| *then <= age_ms);
        earlier.map_or(self.expired, |&(number, _)| number)
    }

    pub fn unconfirm_after(&mut self, confirmed: u64) {
        self.expired = self.expired.min(confirmed);
        self.stamps.iter_mut().for_each(|(number, _)| *number = confirmed.min(*number));
    }
}

fn millis(time: Duration) -> u64 {
    time.as_millis() as u64
}

impl WriteTable {
    /// Lets the time pass for which the device was closed, of which only the calendar can tell.
    pub fn tick_closed(&mut self, calendar_ms: u64, retention: Duration) {
        let (ledger, gap) = (&mut self.ledger, millis(retention / LONGEST_GAP));
        // A step back is made up for first, so that a clock which swings gains nothing.
        let step = calendar_ms.abs_diff(ledger.ages.calendar_ms).min(gap);
        let gained = if calendar_ms < ledger.ages.calendar_ms {
            ledger.calendar_debt_ms = (ledger.calendar_debt_ms + step).min(gap);
            0
        } else {
            let repaid = step.min(ledger.calendar_debt_ms);
            ledger.calendar_debt_ms -= repaid;
            step - repaid
        };
        self.advance(calendar_ms, gained, retention);
    }

    fn advance(&mut self, calendar_ms: u64, passed_ms: u64, retention: Duration) {
        let is_waiting = !self.ledger.ages.stamps.is_empty()
            || !self.ledger.damage.is_empty()
            || self.has_any_to_recover(Retry::Awaited);
        let (ages, unit) = (&mut self.ledger.ages, millis(retention / SAVES).max(1));
        let has_moved = ages.now_ms / unit != (ages.now_ms + passed_ms) / unit
            || calendar_ms.abs_diff(ages.calendar_ms) > unit;
        self.ledger_changed |= is_waiting && has_moved;
        (ages.now_ms, ages.calendar_ms) = (ages.now_ms + passed_ms, calendar_ms);
    }

    /// Lets time pass for which the device has been open, whatever the calendar has done meanwhile.
    /// Returns whether more writes have outlived the retention.
    pub fn tick(&mut self, calendar_ms: u64, passed: Duration, retention: Duration) -> bool {
        self.advance(calendar_ms, millis(passed), retention);
        let needs_person = !self.ledger.damage.is_empty() && self.left_behind() > 0;
        let (ledger, gap) = (&mut self.ledger, millis(retention / LONGEST_GAP));
        let ages = &mut ledger.ages;
        let (now, bucket) = (ages.now_ms, millis(retention / STAMPS).max(1));
        if ledger.confirmed > ages.stamps.last().map_or(ages.expired, |&(number, _)| number) {
            ages.stamps.pop_if(|(_, then)| *then / bucket == now / bucket);
            ages.stamps.push((ledger.confirmed, now));
            self.ledger_changed = true;
        }
        let is_old = |then: u64| now - then > millis(retention) + gap;
        let is_recent = |then: u64| now - then <= millis(DAMAGE_LISTED) + gap;
        ledger.damage.retain(|&(then, _)| needs_person || is_recent(then));
        let old = ages.stamps.partition_point(|&(_, then)| is_old(then));
        let Some((number, _)) = ages.stamps.drain(..old).next_back() else { return false };
        ages.expired = number;
        true
    }

    /// About the date by which a write had been confirmed. It is the latest for one with no stamp yet.
    pub fn confirmed_at_ms(&self, slot: &Slot) -> u64 {
        let RetentionClock { now_ms, calendar_ms, stamps, expired } = &self.ledger.ages;
        match stamps.iter().find(|&&(number, _)| number >= slot.number) {
            _ if slot.number <= *expired => 0,
            Some((_, then)) => calendar_ms.saturating_sub(now_ms - then),
            None => u64::MAX,
        }
    }

    /// For a plain index, whose writes wait for no cloud.
    pub fn expire_all(&mut self) {
        let ledger = &mut self.ledger;
        (ledger.confirmed, ledger.covered, ledger.ages.expired) = (self.last, self.last, self.last);
    }

    /// Ends the retention of every confirmed write.
    pub fn expire_confirmed(&mut self) {
        let ledger = self.edit_ledger();
        ledger.ages.expired = ledger.confirmed;
        ledger.ages.stamps.clear();
    }

    /// The keys of the forgotten adds that the log's list lacks.
    pub fn unlisted(&self) -> &[Key] {
        &self.unlisted
    }

    /// Adds to those.
    pub fn list_as_forgotten(&mut self, keys: Vec<Key>) {
        self.unlisted.extend(keys);
    }

    /// Notes the list's length with the first `count` of those, or that it is no longer whole.
    pub fn note_listed(&mut self, count: usize, bytes: Option<u64>) {
        self.unlisted = self.unlisted.split_off(count);
        self.edit_ledger().forgotten_bytes = bytes;
    }

    /// Bytes of the log that [`WriteTable::forget`] might free.
    pub fn garbage_bytes(&self) -> u64 {
        self.garbage_bytes
    }

    /// The writes that have expired and are no longer searched. With `short_of_space`, a
    /// capture that this device deleted goes as soon as it is confirmed. One that the cloud ended
    /// stays, since it may have been promoted or replaced, and a restore would need it. A delete stays
    /// for as long as it may have to hide a record, also in a region that was left and may come back
    /// from an old bundle.
    fn spent(&self, short_of_space: bool) -> impl Iterator<Item = &Slot> {
        let ledger = &self.ledger;
        let may_be_resent = |slot: &Slot| match ledger.skipped.get(&slot.number) {
            Some(&Skip::InFeed { after }) => after > ledger.ages.expired,
            skip => matches!(skip, Some(Skip::Unchecked | Skip::Passed | Skip::WrittenOff(_))),
        };
        self.slots.iter().filter(move |slot| match slot.state {
            WriteState::Live => false,
            _ if self.fault(slot.number) == Some(Fault::Destroyed)
                && slot.state != WriteState::Delete =>
            {
                slot.number <= ledger.ages.expired
            }
            WriteState::Unreadable => false,
            _ if self.is_owed(slot) => false,
            _ if may_be_resent(slot) && !short_of_space => false,
            WriteState::Deleted if short_of_space => slot.number <= ledger.confirmed,
            WriteState::Delete if slot.number > ledger.covered => false,
            WriteState::Delete if self.is_refused(slot) && self.overrides(slot.key) => false,
            _ => slot.number <= ledger.ages.expired,
        })
    }

    /// The adds among those that may be the same capture as one that is still to be sent.
    pub fn to_digest(&self, short_of_space: bool) -> Vec<u64> {
        let first = self.ledger.successors.keys().copied().chain(self.first_unsent_absent()).min();
        let Some(first) = first else { return Vec::new() };
        let later = self.spent(short_of_space).filter(|slot| slot.number > first);
        later.filter(|it| it.state != WriteState::Delete).map(|slot| slot.number).collect()
    }

    /// Drops the spent writes, given the `digests` of those.
    pub fn forget(&mut self, short_of_space: bool, digests: &BTreeMap<u64, u64>) {
        let spent = Vec::from_iter(self.spent(short_of_space).copied());
        self.garbage_bytes = 0;
        self.forget_absent(&spent, digests);
        if spent.is_empty() {
            return;
        }
        self.note_replaced();
        for slot in &spent {
            self.ledger.lacks_shared |= slot.state == WriteState::Shared;
            self.ledger.skipped.remove(&slot.number);
            self.ledger.faults.remove(&slot.number);
            self.ledger.replaced.remove(&slot.number);
            self.ledger.successors.remove(&slot.number);
            self.ledger.out_of_turn.remove(&slot.number);
            self.ledger.precautions.remove(&slot.number);
        }
        for successor in self.ledger.successors.values_mut() {
            if let Successor::Kept(number) = *successor {
                *successor =
                    digests.get(&number).map_or(*successor, |&it| Successor::Forgotten(it));
            }
        }
        // The back office may yet undo what it did to an add, but not what the device did.
        let may_stand =
            |slot: &&Slot| !matches!(slot.state, WriteState::Delete | WriteState::Deleted);
        self.unlisted.extend(spent.iter().filter(may_stand).map(|slot| slot.key));
        let mut spent = spent.iter().peekable();
        self.slots.retain(|slot| spent.next_if(|next| next.number == slot.number).is_none());
        self.index_keys();
        self.drop_unused_streams();
        (self.states_changed, self.ledger_changed) = (true, true);
    }
}
