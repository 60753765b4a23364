//! The few writes that get a time of their own, since no [date](super::dating) can place them.
//!
//! Nobody else has seen the time of a write that is still *provisional*, so it may be *lifted*.

use std::collections::{BTreeMap, BTreeSet};

use cellsync_codec::Key;
use cellsync_protocol::v2::Standing;
use cellsync_sync::{Findings, Statuses};

use super::clock::time_of;
use super::dating::{EARLIEST_TIME, SLACK, agreed_time};
use super::uploads::among;
use super::writes::{only, runs};
use super::{Home, Reading, Slot, Table, Writes};

impl Writes {
    pub(super) fn set_time(&mut self, number: u64, time: u64) {
        self.notes.lifted.insert(number, time);
        self.unsaved.insert(only(number));
    }
}

impl Home {
    /// Makes final the writes that the cloud had confirmed in format 1 and has lost, and says whether
    /// there are any. Lifted, they would undo what the back office has written since.
    pub(super) fn finalize_lost(&mut self) -> bool {
        let mut has_lost = false;
        for writes in [&mut self.adds, &mut self.deletes] {
            let slots = writes.provisional_positions().map(|at| &writes.slots[at]);
            let lost = runs(slots.filter(|slot| self.remains.is_confirmed(writes.write_id(slot))));
            has_lost |= !lost.is_empty();
            lost.into_iter().for_each(|numbers| writes.make_final(numbers));
        }
        has_lost
    }

    /// Gives the time 0 to each provisional write of an earlier release whose key has a later write that
    /// is final. Lifted, it would undo that one. Now it loses to everything, and only joins the feed.
    pub(super) fn sink_overtaken(&mut self) {
        let converted = 0..self.facts.converted_through + 1;
        let logs = [&mut self.adds, &mut self.deletes];
        if logs.iter().all(|writes| among(&writes.provisional, &converted).is_empty()) {
            return;
        }
        let mut last_final = BTreeMap::new();
        for writes in &logs {
            let is_final = |slot: &&Slot| !writes.provisional.contains(&slot.number);
            for slot in writes.within(converted.clone()).iter().filter(is_final) {
                let last = last_final.entry(slot.key).or_insert(0);
                *last = slot.number.max(*last);
            }
        }
        for writes in logs {
            for at in Vec::from_iter(writes.provisional_positions()) {
                let Slot { number, key, .. } = writes.slots[at];
                if last_final.get(&key).is_some_and(|&last| last > number) {
                    writes.edit(at).time = 0;
                    writes.notes.lifted.remove(&number);
                    writes.make_final(only(number));
                }
            }
        }
    }
}

impl Table {
    /// Lifts an earlier release's unsent writes above all that the cloud has of the device's, if a
    /// wrong calendar may have put them under. Those releases kept no evidence of when they wrote.
    pub(super) fn lift_undatable(&mut self, findings: &Findings, reading: Reading, is_first: bool) {
        let now = agreed_time(&self.clock, findings, reading);
        // A log that can't be read may have writes of any time until now.
        let unread = if findings.damaged_regions.is_empty() { 0 } else { now };
        let highest = findings.standing.highest_time.max(unread);
        let floor = findings.standing.time_floor.max(findings.is_floor_used.into());
        let is_in_doubt =
            is_first || time_of(reading.calendar_ms) + SLACK < now || highest > now + SLACK;
        let needs_lift = |table: &Table| {
            table.logs().any(|(_, log)| {
                let slots = log.provisional_positions().map(|at| &log.slots[at]);
                let old = slots.filter(|slot| table.spans.at(slot.time).is_none());
                old.map(|slot| log.time_of(slot)).any(|time| match time {
                    0 => false,
                    1..EARLIEST_TIME => time <= highest.max(floor),
                    _ => time <= highest && is_in_doubt,
                })
            })
        };
        if needs_lift(self) {
            self.finalize_surveyed_opens(&findings.statuses);
            self.finalize_overtaken();
        }
        if needs_lift(self) {
            self.lift_above(highest.max(floor), |writes, slot| writes.is_provisional(slot.number));
        }
    }

    /// After a restore that has lost writes, the back office's take the time of the restore, so that
    /// they beat what is sent again. What no history has ever had must still beat them.
    ///
    /// An earlier open's writes stay, as another copy of the folder may have sent or overruled them. So does
    /// a write that this one may have sent.
    /// Final writes can be lifted only while the floor `is_new`, since the cloud logs no request from before it.
    pub(super) fn lift_over_floor(&mut self, findings: &Findings, is_new: bool) {
        let Findings { standing, statuses, .. } = findings;
        let announced = BTreeMap::from_iter(statuses.iter().map(|(id, it)| (*id, it.announced)));
        let (deleted, mut never_sent) =
            (BTreeSet::from_iter(self.latest_deletes()), BTreeSet::new());
        for (log, writes) in self.logs() {
            let slots = writes.unconfirmed.iter().flat_map(|it| writes.within(it.clone()));
            let slots = slots.filter(|slot| self.loss_of(log, slot).is_none());
            never_sent.extend(slots.map(|slot| writes.write_id(slot)));
        }
        let is_unsent = |writes: &Writes, slot: &Slot| {
            let (id, is_provisional) = (writes.write_id(slot), writes.is_provisional(slot.number));
            never_sent.contains(&id)
                && announced.get(&id.stream) < Some(&id.seq)
                && writes.time_of(slot) > EARLIEST_TIME.max(standing.highest_time)
                && slot.number > writes.last_at_open
                && (is_provisional || is_new)
        };
        // No write may pass a later one of its key.
        let mut last_kept = BTreeMap::new();
        for (_, writes) in self.logs() {
            let kept = writes
                .slots
                .iter()
                .filter(|it| deleted.contains(&it.key) && !is_unsent(writes, it));
            for slot in kept {
                let time = last_kept.entry(slot.key).or_insert(0);
                *time = slot.time.max(*time);
            }
        }
        self.lift_above(standing.time_floor, |writes, slot| {
            is_unsent(writes, slot) && last_kept.get(&slot.key) < Some(&slot.time)
        });
    }

    /// Raises some writes above a time, in their order.
    fn lift_above(&mut self, mut previous: u64, is_chosen: impl Fn(&Writes, &Slot) -> bool) {
        let (mut logs, mut chosen) = (Vec::from_iter(self.logs_mut()), Vec::new());
        for (log, writes) in logs.iter().enumerate() {
            let slots = writes
                .slots
                .iter()
                .filter(|it| !it.is_expired && it.time > 0 && is_chosen(writes, it));
            chosen.extend(slots.map(|slot| (slot.time, log, slot.number, writes.time_of(slot))));
        }
        chosen.sort_unstable();
        let mut highest = None;
        for (_, log, number, time) in chosen {
            previous = time.max(previous.saturating_add(1));
            if previous != time {
                logs[log].set_time(number, previous);
                highest = Some(previous);
            }
        }
        if let Some(highest) = highest {
            self.observe(highest);
            self.lifts += 1;
        }
    }

    /// A write that was logged in format 1 had the cloud's time, and has only its number here. If a
    /// restore has lost it, it must pass those before it, but neither the floor nor its key's later writes.
    pub(super) fn place_lost_converted(&mut self, standing: &Standing) {
        let is_timeless = |writes: &Writes, slot: &Slot| writes.time_of(slot) <= slot.number;
        let lost_in = |writes: &Writes, through: u64| {
            let unconfirmed = among(&writes.unconfirmed, &(0..through + 1)).into_iter();
            let slots = unconfirmed.flat_map(|numbers| writes.within(numbers)).copied();
            Vec::from_iter(slots.filter(|it| {
                it.time > 0 && is_timeless(writes, it) && !writes.is_provisional(it.number)
            }))
        };
        let mut ceilings = BTreeMap::new();
        for home in self.homes.values() {
            let lost =
                [&home.adds, &home.deletes].map(|it| lost_in(it, home.facts.converted_through));
            ceilings.extend(lost.iter().flatten().map(|slot| (slot.key, u64::MAX)));
        }
        for (_, writes) in self.logs().filter(|_| !ceilings.is_empty()).collect::<Vec<_>>() {
            for slot in writes.slots.iter().filter(|slot| !is_timeless(writes, slot)) {
                ceilings.entry(slot.key).and_modify(|it| *it = writes.time_of(slot).min(*it));
            }
        }
        for home in self.homes.values_mut() {
            let through = home.facts.converted_through;
            for writes in [&mut home.adds, &mut home.deletes] {
                for Slot { number, key, .. } in lost_in(writes, through) {
                    let room = ceilings[&key].min(standing.time_floor).saturating_sub(through + 1);
                    let base = standing.highest_time.min(room);
                    if base > 0 {
                        writes.set_time(number, base + number);
                        self.lifts += 1;
                    }
                }
            }
        }
    }

    /// Keeps an add that has turned up late between the other writes of its key. Those were dated or
    /// lifted without it.
    pub(super) fn place_found_add(&mut self, region: &str, add: &Slot) {
        let (mut least, mut most) = (0, u64::MAX);
        for (writes, other) in self.last_writes_to(add.key).filter(|(_, it)| it.time != add.time) {
            if other.time < add.time {
                least = least.max(writes.time_of(other).saturating_add(1));
            } else if self.spans.at(other.time).is_none_or(|(_, it)| it.evidence.is_none()) {
                most = most.min(writes.time_of(other).saturating_sub(1));
            }
        }
        let time = self.home(region).adds.time_of(add);
        let is_dated = self.spans.at(add.time).is_none_or(|(_, span)| span.evidence.is_none());
        let placed = time.max(least).min(most);
        if is_dated && placed != time {
            self.home_mut(region).adds.set_time(add.number, placed);
            self.lifts += 1;
        }
        if is_dated {
            self.observe(placed);
        }
    }

    fn last_writes_to(&self, key: Key) -> impl Iterator<Item = (&Writes, &Slot)> {
        self.logs().filter_map(move |(_, writes)| Some((writes, writes.newest(key)?)))
    }

    /// Makes final each write whose key has a later one that is final, as a receipt may have made it.
    /// Lifted alone, the earlier write would undo that one.
    pub(super) fn finalize_overtaken(&mut self) {
        let mut last_final = BTreeMap::new();
        for (_, writes) in self.logs() {
            last_final.extend(writes.provisional_positions().map(|at| (writes.slots[at].key, 0)));
        }
        if last_final.is_empty() {
            return;
        }
        for (writes, first) in self.current_logs() {
            let slots = writes.within(first..u64::MAX).iter();
            for slot in slots.filter(|slot| !writes.is_provisional(slot.number)) {
                last_final.entry(slot.key).and_modify(|time| *time = slot.time.max(*time));
            }
        }
        for writes in self.logs_mut() {
            writes.make_final_if(|slot| slot.time < last_final[&slot.key]);
        }
    }

    /// Makes final an earlier release's writes whose streams were announced. Their open had made a
    /// survey. It may also still run, in the folder that this one was copied from, and send later
    /// writes with no new survey. A lift would undo those.
    fn finalize_surveyed_opens(&mut self, statuses: &Statuses) {
        let announced = statuses.iter().filter(|(_, it)| it.announced > 0);
        let announced = BTreeSet::from_iter(announced.map(|(id, _)| *id));
        let mut last = BTreeMap::new();
        for (writes, first) in self.current_logs() {
            let ids =
                writes.within(first..writes.last_at_open + 1).iter().map(|it| writes.write_id(it));
            last.extend(
                ids.filter(|id| announced.contains(&id.stream)).map(|id| (id.stream, id.seq)),
            );
        }
        self.finalize_through(last);
    }
}
