//! What the cloud says of the device as a whole, and lifting the times that a wrong calendar made too low.
//!
//! Nobody else has seen the time of a write that is still *provisional*, so it may be raised. It
//! becomes *final* before the first request that carries or announces it.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use cellsync_codec::Key;
use cellsync_protocol::v2::{HistoryId, Standing, Witness};
use cellsync_protocol::{MAX_UPLOAD_STREAMS, StreamId};
use cellsync_sync::Statuses;
use minicbor::{Decode, Encode};

use super::uploads::among;
use super::writes::{only, runs};
use super::{Home, Reread, Slot, Table, Writes};
use crate::upgrade;

/// What the device has heard from the cloud, apart from any one write or region.
#[derive(Clone, Debug, Default, Encode, Decode)]
pub struct Heard {
    /// The store's history, as of the last survey.
    #[n(0)]
    pub history: Option<HistoryId>,
    /// That history's floor under the times of the back office's writes.
    #[n(1)]
    pub time_floor: u64,
    /// The newest witness of each region in that history.
    #[n(2)]
    pub witnesses: Vec<Witness>,
    /// The regions that are or have been the device's first.
    #[n(3)]
    pub write_regions: BTreeSet<String>,
    /// How many of the device's writes have lost to writes that it didn't know of.
    #[n(4)]
    pub overruled_writes: u64,
}

impl Writes {
    pub(super) fn make_final(&mut self, numbers: Range<u64>) {
        if !numbers.is_empty() && self.provisional.overlaps(&numbers) {
            self.provisional.remove(numbers);
            self.is_end_unsaved = true;
        }
    }

    fn provisional_positions(&self) -> impl Iterator<Item = usize> {
        let positions = self.provisional.iter().flat_map(|it| self.positions(it.clone()));
        positions.filter(|&at| !self.slots[at].is_expired)
    }

    /// Makes final what the cloud has seen announced. Returns the latest time among those writes
    /// that are numbered above `converted_through`.
    fn take_announcements(
        &mut self,
        last: &BTreeMap<StreamId, u64>,
        converted_through: u64,
    ) -> u64 {
        let (mut announced, mut latest) = (Vec::new(), 0);
        for (numbers, stream) in self.streams.iter() {
            let seqs = stream.seqs(numbers);
            let end = last.get(&stream.id).map_or(0, |last| last.saturating_add(1));
            let numbers = stream.numbers(&(seqs.start..end.clamp(seqs.start, seqs.end)));
            let newest = self.within(numbers.clone()).last();
            latest = latest
                .max(newest.filter(|it| it.number > converted_through).map_or(0, |it| it.time));
            announced.push(numbers);
        }
        announced.into_iter().for_each(|numbers| self.make_final(numbers));
        latest
    }

    /// Makes final the writes up to `time` that are numbered above `converted_through`.
    fn make_final_until(&mut self, time: u64, converted_through: u64) {
        let provisional = self.provisional_positions().map(|at| &self.slots[at]);
        let earlier = provisional.filter(|it| it.number > converted_through && it.time <= time);
        runs(earlier).into_iter().for_each(|numbers| self.make_final(numbers));
    }
}

impl Home {
    /// Gives the time 0 to each provisional write of an earlier release whose key has a later write that
    /// is final. Lifted, it would undo that one. Now it loses to everything, and only joins the feed.
    fn sink_overtaken(&mut self) {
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
                    writes.make_final(only(number));
                }
            }
        }
    }
}

impl Table {
    /// Notes which writes are of earlier opens. If the table `is_rebuilt` from the logs, any of them
    /// may have been announced.
    pub fn finish_open(&mut self, is_rebuilt: bool) {
        if is_rebuilt {
            self.finalize();
        }
        self.logs_mut().for_each(|writes| writes.last_at_open = writes.last);
    }

    /// Whether a write to this key has a time that isn't final.
    pub fn may_lift_write_to(&self, key: Key) -> bool {
        self.logs().any(|(_, log)| log.newest(key).is_some_and(|it| log.is_provisional(it.number)))
    }

    /// Takes what any reply says.
    pub fn take_standing(&mut self, standing: &Standing) {
        let clock = self.clock.edit_lazily();
        clock.observe(standing.highest_time.max(standing.time_floor));
        clock.now.store_ms = standing.store_ms;
        let history = self.heard.history;
        for new in standing.witnesses.iter().filter(|it| Some(it.history) == history) {
            let reach = |it: &Witness| (it.position.slot, it.control.slot);
            let known = self.heard.witnesses.iter().position(|it| it.region == new.region);
            if known.is_none_or(|at| reach(&self.heard.witnesses[at]) < reach(new)) {
                let witnesses = &mut self.heard.edit_lazily().witnesses;
                // The one that was heard of longest ago makes way, if any must.
                let full = (witnesses.len() >= MAX_UPLOAD_STREAMS).then_some(0);
                known.or(full).map(|at| witnesses.remove(at));
                witnesses.push(new.clone());
            }
        }
    }

    /// Takes a survey, whose statuses replace what the device believed. No add or delete may be under way.
    pub fn take_survey(&mut self, standing: &Standing, statuses: &Statuses, retention: Duration) {
        self.take_history(standing);
        self.take_standing(standing);
        for region in standing.regions.first().into_iter().chain(&standing.former_regions) {
            self.add_write_region(region);
        }
        let logged = BTreeMap::from_iter(statuses.iter().map(|(id, it)| (*id, &it.logged)));
        self.logs_mut().for_each(|writes| writes.unconfirm(&logged));
        self.confirm(statuses, retention);
        self.date_confirmations(retention);
        self.homes.values_mut().for_each(Home::review_held);
        self.take_announcements(statuses);
        upgrade::take_survey(self, statuses);
        self.lift(standing);
    }

    fn take_history(&mut self, Standing { history, time_floor, .. }: &Standing) {
        if self.heard.time_floor != *time_floor {
            self.heard.edit().time_floor = *time_floor;
        }
        if self.heard.history == Some(*history) {
            return;
        }
        self.heard.edit().witnesses.clear();
        if self.heard.edit().history.replace(*history).is_none() {
            return;
        }
        // The new history may have lost the announcements that a later copy of this folder made.
        self.deletes.make_final(0..self.deletes.last_at_open + 1);
        for home in self.homes.values_mut() {
            home.adds.make_final(home.facts.converted_through + 1..home.adds.last_at_open + 1);
            home.reread(Reread::Due);
        }
    }

    /// The final writes are always the earliest, so an announcement speaks for all before it.
    fn take_announcements(&mut self, statuses: &Statuses) {
        let last = BTreeMap::from_iter(statuses.iter().map(|(id, it)| (*id, it.announced)));
        let mut latest = self.deletes.take_announcements(&last, 0);
        for Home { adds, deletes, facts, .. } in self.homes.values_mut() {
            deletes.take_announcements(&last, facts.converted_through);
            latest = latest.max(adds.take_announcements(&last, facts.converted_through));
        }
        self.deletes.make_final_until(latest, 0);
        for home in self.homes.values_mut() {
            home.adds.make_final_until(latest, home.facts.converted_through);
            home.sink_overtaken();
        }
    }

    /// Makes final each write whose key has a later one that is final, as a receipt may have made it.
    /// Lifted alone, the earlier write would undo that one.
    fn finalize_overtaken(&mut self) {
        let mut last_final = BTreeMap::new();
        for (_, writes) in self.logs() {
            last_final.extend(writes.provisional_positions().map(|at| (writes.slots[at].key, 0)));
        }
        if last_final.is_empty() {
            return;
        }
        // The times of an earlier release's writes don't compare with another log's.
        let adds = self.homes.values().map(|home| (&home.adds, home.facts.converted_through));
        for (writes, converted_through) in adds.chain([(&self.deletes, 0)]) {
            let slots = writes.after(converted_through).iter();
            for slot in slots.filter(|slot| !writes.is_provisional(slot.number)) {
                last_final.entry(slot.key).and_modify(|time| *time = slot.time.max(*time));
            }
        }
        for writes in self.logs_mut() {
            let provisional = writes.provisional_positions().map(|at| &writes.slots[at]);
            let overtaken = runs(provisional.filter(|slot| slot.time < last_final[&slot.key]));
            overtaken.into_iter().for_each(|numbers| writes.make_final(numbers));
        }
    }

    /// Raises the provisional writes, in their order, above all that the cloud has of the device's.
    fn lift(&mut self, standing: &Standing) {
        self.finalize_overtaken();
        let mut logs = Vec::from_iter(self.logs_mut());
        let mut provisional = Vec::new();
        for (log, writes) in logs.iter().enumerate() {
            let timed = writes.provisional_positions().map(|at| (writes.slots[at].time, log, at));
            provisional.extend(timed.filter(|(time, ..)| *time > 0));
        }
        if provisional.iter().all(|(time, ..)| *time > standing.highest_time) {
            return;
        }
        provisional.sort_unstable();
        let mut previous = standing.highest_time.max(standing.time_floor);
        for (time, log, at) in provisional {
            previous = time.max(previous.saturating_add(1));
            if previous != time {
                logs[log].edit(at).time = previous;
            }
        }
        self.clock.edit().observe(previous);
        self.lifts += 1;
    }
}
