//! When an original is no longer needed.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::{Slot, WriteState, WriteTable};

/// A jump of the calendar counts for at most this share of the retention, which is padded by as
/// much. So a clock that is set wrongly doesn't expire anything early.
const LONGEST_GAP: u32 = 7;
/// How finely the times of confirmations are remembered, as a share of the retention.
const STAMPS: u32 = 32;
/// How long the status lists damage.
const DAMAGE_LISTED: Duration = Duration::from_secs(7 * 24 * 3600);

/// A clock of the table's own, and when writes were confirmed by it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct RetentionClock {
    pub now_ms: u64,
    /// The latest date ever seen. Only time beyond it counts, so a clock that swings counts once.
    calendar_ms: u64,
    /// Rising: the writes up to a number had been confirmed at a time.
    stamps: Vec<(u64, u64)>,
    /// The writes up to this one have outlived the retention.
    expired: u64,
}

impl RetentionClock {
    pub fn unconfirm_after(&mut self, confirmed: u64) {
        self.expired = self.expired.min(confirmed);
        self.stamps.iter_mut().for_each(|(number, _)| *number = confirmed.min(*number));
    }
}

impl WriteTable {
    /// Lets time pass: `running` for certain, and by the calendar also while the tablet was asleep
    /// or off. Returns whether more writes have outlived the retention.
    pub fn tick(&mut self, calendar_ms: u64, running: Duration, retention: Duration) -> bool {
        let millis = |time: Duration| time.as_millis() as u64;
        let (ledger, gap) = (&mut self.ledger, millis(retention / LONGEST_GAP));
        let ages = &mut ledger.ages;
        ages.now_ms += calendar_ms.saturating_sub(ages.calendar_ms).min(gap).max(millis(running));
        ages.calendar_ms = ages.calendar_ms.max(calendar_ms);

        let (now, bucket) = (ages.now_ms, millis(retention / STAMPS).max(1));
        if ledger.confirmed > ages.stamps.last().map_or(ages.expired, |&(number, _)| number) {
            ages.stamps.pop_if(|(_, then)| *then / bucket == now / bucket);
            ages.stamps.push((ledger.confirmed, now));
            self.ledger_changed = true;
        }
        let is_old = |then: u64| now - then > millis(retention) + gap;
        ledger.damage.retain(|&(then, _)| now - then <= millis(DAMAGE_LISTED) + gap);
        let old = ages.stamps.partition_point(|&(_, then)| is_old(then));
        let Some((number, _)) = ages.stamps.drain(..old).next_back() else { return false };
        ages.expired = number;
        true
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

    /// Bytes of the log that [`WriteTable::forget`] might free.
    pub fn garbage_bytes(&self) -> u64 {
        self.garbage_bytes
    }

    /// Drops the writes that have expired and are no longer searched. With `short_of_space`, a
    /// capture that this device deleted goes as soon as it is confirmed. One that the cloud ended
    /// stays, since it may have been promoted or replaced, and a restore would need it. A delete stays
    /// for as long as it may have to hide a record, also in a region that was left and may come back
    /// from an old bundle.
    pub fn forget(&mut self, short_of_space: bool) {
        let ledger = &self.ledger;
        let is_spent = |slot: &Slot| match slot.state {
            WriteState::Live => false,
            WriteState::Deleted if short_of_space => slot.number <= ledger.confirmed,
            WriteState::Delete if slot.number > ledger.covered => false,
            WriteState::Delete if self.is_refused(slot) && self.overrides(slot.key) => false,
            _ => slot.number <= ledger.ages.expired,
        };
        let spent: Vec<bool> = self.slots.iter().map(is_spent).collect();
        self.garbage_bytes = 0;
        if !spent.contains(&true) {
            return;
        }
        let (mut spent, ledger) = (spent.into_iter(), &mut self.ledger);
        self.slots.retain(|slot| {
            let is_spent = spent.next() == Some(true);
            if is_spent {
                ledger.lacks_shared |= slot.state == WriteState::Shared;
                ledger.skipped.remove(&slot.number);
            }
            !is_spent
        });
        self.index_keys();
        self.drop_unused_streams();
        (self.states_changed, self.ledger_changed) = (true, true);
    }
}
