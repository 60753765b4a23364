//! When a write is no longer needed.
//!
//! A write first *expires*: an add's original or a delete's key goes, so that it can't be sent again.
//! It is *forgotten* as soon as its slot has no use either, which is mostly at once.
//!
//! A delete that a wipe has expired keeps its slot for the rest of its retention, as it must follow the
//! device to a new region. A record there gives its key back.

use std::time::Duration;

use cellsync_codec::Key;

use super::clock::millis;
use super::{Failure, Home, Moment, Reread, Slot, Table, WriteState, Writes};
use crate::log::Fault;

/// The time between two opens counts for at most this share of the retention, which is padded by as
/// much. So a calendar that is set wrongly once doesn't age anything early.
const LONGEST_GAP: u32 = 7;
/// How finely the moments of confirmations are remembered, as a share of the retention.
const MOMENTS: u32 = 32;
/// How finely the age is saved while anything waits for it, as a share of the retention.
const SAVES: u32 = 256;
/// How far back a rollback reaches, whatever retention the app has chosen.
const ROLLBACK_WINDOW: Duration = Duration::from_hours(7 * 24);
/// How far back a restore undoes promotions and keeps all else, with the cloud's default retention.
const RESTORE_WINDOW: Duration = Duration::from_hours(30 * 24);

/// How readily confirmed writes expire.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Urgency {
    /// Once the retention has passed.
    Routine,
    /// Also an add that the device has deleted, at once. No original waits for news of a restore.
    ShortOfSpace,
    /// All at once.
    Wipe,
}

/// Says which writes may expire now.
struct Judge {
    now: Moment,
    retention: Duration,
    urgency: Urgency,
    is_plain: bool,
    /// The store's time up to which the device has heard of rollbacks.
    in_step_ms: u64,
    /// Whether it hears of none until it comes back. What the cloud has ended is erased all the same.
    has_left: bool,
}

impl Judge {
    fn has_aged(&self, since_ms: u64) -> bool {
        let padded = millis(self.retention).saturating_add(millis(self.retention / LONGEST_GAP));
        self.urgency == Urgency::Wipe || self.now.age_ms.saturating_sub(since_ms) > padded
    }

    /// Whether the retention has passed, both by the device's age and by the store's time.
    fn has_outlived(&self, confirmed: &Moment) -> bool {
        let by_store = self.now.store_ms.saturating_sub(confirmed.store_ms);
        self.urgency == Urgency::Wipe
            || (self.has_aged(confirmed.age_ms)
                && confirmed.store_ms > 0
                && by_store > millis(self.retention))
    }

    fn is_spent(&self, writes: &Writes, slot: &Slot, is_add: bool) -> bool {
        let is_pressed = self.urgency != Urgency::Routine;
        let confirmed = || writes.confirmed_at.get(&slot.number);
        match (slot.state, writes.notes.failures.get(&slot.number)) {
            _ if slot.is_expired || slot.is_live() => false,
            (_, Some(&Failure { fault: Fault::Destroyed, since_ms }))
                if self.has_aged(since_ms) =>
            {
                true
            }
            (WriteState::Unreadable, _) => false,
            _ if self.is_plain => true,
            (WriteState::Replaced, _) if writes.notes.refusals.contains_key(&slot.number) => true,
            (WriteState::Replaced, _) if is_add && is_pressed => confirmed().is_some(),
            (WriteState::Away, _) => self.urgency == Urgency::Wipe,
            (WriteState::Promoted, _) if self.has_left && !is_pressed => false,
            // A rollback or a restore that has yet to be downloaded may have made it live again.
            (WriteState::Promoted | WriteState::EndedByCloud, _) => {
                let now = Moment { store_ms: self.in_step_ms, ..self.now };
                let window = if slot.state == WriteState::Promoted && !is_pressed {
                    RESTORE_WINDOW
                } else {
                    ROLLBACK_WINDOW
                };
                let then = Judge { now, retention: self.retention.max(window), ..*self };
                confirmed().is_some_and(|moment| then.has_outlived(moment))
            }
            _ => confirmed().is_some_and(|moment| self.has_outlived(moment)),
        }
    }

    fn spent(&self, writes: &Writes, is_add: bool) -> Vec<usize> {
        (0..writes.slots.len())
            .filter(|&at| self.is_spent(writes, &writes.slots[at], is_add))
            .collect()
    }
}

impl Writes {
    /// Starts the retention of a confirmed write anew.
    pub(super) fn retain_from(&mut self, number: u64, now: Moment) {
        if self.confirmed_at.get(&number).is_some_and(|since| since.age_ms < now.age_ms) {
            self.set_confirmed(super::writes::only(number), Some(now));
        }
    }

    /// Drops the expired writes that `is_needed` has no use for.
    fn forget(&mut self, is_needed: impl Fn(&Writes, &Slot) -> bool) {
        let is_done = |at: &usize| self.slots[*at].is_expired && !is_needed(self, &self.slots[*at]);
        let done = Vec::from_iter((0..self.slots.len()).filter(is_done));
        if !done.is_empty() {
            done.into_iter().for_each(|at| self.edit(at).state = WriteState::Forgotten);
            self.sweep();
        }
    }
}

impl Table {
    /// The moment to note for a write that is confirmed now. Time alone expires nothing until this changes.
    pub fn confirmation_moment(&self, retention: Duration) -> Moment {
        self.clock.now.rounded_up(millis(retention / MOMENTS).max(1))
    }

    /// Starts the retention of the writes that an earlier release saw confirmed, by the store's time.
    pub(super) fn date_confirmations(&mut self, retention: Duration) {
        let store_ms = self.confirmation_moment(retention).store_ms;
        for writes in self.logs_mut().filter(|_| store_ms > 0) {
            let undated = writes.confirmed_at.iter().filter(|(_, moment)| moment.store_ms == 0);
            for (numbers, moment) in Vec::from_iter(undated.map(|(it, at)| (it.clone(), *at))) {
                writes.set_confirmed(numbers, Some(Moment { store_ms, ..moment }));
            }
        }
    }

    /// Lets the time pass for which the device was closed, of which only the calendar can tell.
    pub fn age_closed(&mut self, calendar_ms: u64, retention: Duration) {
        let gap = Duration::from_millis(calendar_ms.saturating_sub(self.clock.calendar_ms));
        self.age(calendar_ms, gap.min(retention / LONGEST_GAP), retention);
    }

    /// Lets time pass, whatever the calendar has done meanwhile.
    pub fn age(&mut self, calendar_ms: u64, passed: Duration, retention: Duration) {
        let (before, unit) = (*self.clock, millis(retention / SAVES).max(1));
        let age_ms = before.now.age_ms.saturating_add(millis(passed));
        let has_moved = before.now.age_ms / unit != age_ms / unit
            || calendar_ms.abs_diff(before.calendar_ms) > unit;
        let is_waiting = |(_, writes): (_, &Writes)| {
            !writes.notes.failures.is_empty()
                || writes.slots.iter().any(|slot| !slot.is_live() && !slot.is_expired)
        };
        let is_due = has_moved && (!self.reports.is_empty() || self.logs().any(is_waiting));
        let clock = if is_due { self.clock.edit() } else { self.clock.edit_lazily() };
        (clock.now.age_ms, clock.calendar_ms) = (age_ms, calendar_ms);
        self.drop_old_reports();
    }

    /// Whether an expiry is likely to free a fair share of some log, whose segments have this size.
    /// With none, any byte is worth it.
    pub fn has_garbage(&self, segment_bytes: Option<u64>) -> bool {
        let worthwhile =
            |home: &Home| segment_bytes.map_or(0, |it| (home.log_bytes() / 8).max(it / 2));
        self.homes.values().any(|home| home.garbage_bytes > worthwhile(home))
    }

    /// Expires the writes that are spent, and forgets those that it can. It reads the whole table.
    pub fn expire(&mut self, retention: Duration, urgency: Urgency) {
        let (now, is_plain) = (self.clock.now, self.is_plain);
        let judge =
            Judge { now, retention, urgency, is_plain, in_step_ms: now.store_ms, has_left: false };
        // An add that turns up with no entry must find the writes that came after it.
        let unseen = self.homes.values().flat_map(|home| &home.facts.unseen);
        let unseen_time = unseen.filter(|it| it.may_return()).map(|it| it.latest_time).min();
        let follows_unseen = |slot: &Slot| unseen_time.is_some_and(|time| slot.time > time);

        for (region, home) in &mut self.homes {
            let in_step_ms =
                if home.facts.has_left { now.store_ms } else { home.facts.in_step_ms.unwrap_or(0) };
            let judge = Judge { in_step_ms, has_left: home.facts.has_left, ..judge };
            for at in judge.spent(&home.adds, true) {
                if home.adds.slots[at].state.is_held() {
                    home.set_state(at, WriteState::Evicted);
                }
                home.adds.expire(at);
            }
            home.adds.forget(|_, slot| follows_unseen(slot));
            judge.spent(&home.deletes, false).into_iter().for_each(|at| home.deletes.expire(at));
            home.deletes.forget(|log, it| follows_unseen(it) || log.is_unsettled(it, region));
            home.garbage_bytes = 0;
            home.to_compact = home.worth_compacting(urgency != Urgency::Routine);
        }
        judge.spent(&self.deletes, false).into_iter().for_each(|at| self.deletes.expire(at));
        let mut searched = Vec::new();
        for region in &self.heard.write_regions {
            let Some(home) = self.homes.get_mut(region.as_str()) else { continue };
            let is_missed = |it: &Slot| it.is_expired && self.deletes.is_unsettled(it, region);
            if !home.facts.has_left {
                searched.push((region, home.facts.in_step_ms.unwrap_or(0)));
            } else if self.deletes.slots.iter().any(is_missed) {
                home.doubts_until = None;
                if !home.doubts_own_records() {
                    home.facts.edit().reread = Some(Reread::ForgottenDeletes);
                }
            }
        }
        self.deletes.forget(|log, slot| {
            let counts_at = |store_ms| {
                let (now, urgency) = (Moment { store_ms, ..now }, Urgency::Routine);
                let confirmed = log.confirmed_at.get(&slot.number);
                confirmed.is_some_and(|it| !Judge { now, urgency, ..judge }.has_outlived(it))
            };
            // A region that never got it sends no receipt, and has shown by then that it has no record.
            let may_hide = |&(region, in_step_ms): &(&String, u64)| {
                log.is_unsettled(slot, region) && counts_at(in_step_ms)
            };
            follows_unseen(slot)
                || (slot.state == WriteState::Delete && counts_at(now.store_ms))
                || searched.iter().any(may_hide)
        });
    }

    /// Whether an expired delete hides the record with this key in `region`.
    pub fn hides_by_expired_delete(&self, region: &str, key: Key) -> bool {
        let hides = |slot: &Slot| slot.is_expired && self.deletes.is_unsettled(slot, region);
        self.is_write_region(region) && self.deletes.newest(key).is_some_and(hides)
    }

    /// Gives an expired delete its key back, so that it is sent to the regions that lack it.
    pub fn renew_delete(&mut self, key: Key, name: &str) {
        let Some(at) = self.deletes.newest_position(key) else { return };
        let slot = self.deletes.edit(at);
        slot.is_expired = false;
        let number = slot.number;
        self.deletes.notes.deletions.entry(number).or_default().key = name.into();
        self.deletes.set_confirmed(super::writes::only(number), None);
    }
}
