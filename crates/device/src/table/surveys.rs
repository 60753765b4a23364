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
    /// Release 0.3.0 doesn't note this, and drops it.
    #[n(5)]
    opens: Option<Opens>,
}

/// Which of the folder's opens have made a survey.
#[derive(Clone, Copy, Debug, Default, PartialEq, Encode, Decode)]
struct Opens {
    /// Nothing was noted of the opens whose writes have times up to this.
    #[n(0)]
    unknown_through: u64,
    /// The clock's time at the end of the last earlier open that made one.
    #[n(1)]
    surveyed_through: u64,
    /// Whether the newest open has.
    #[n(2)]
    is_surveyed: bool,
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

    /// The numbers of the writes that the cloud has seen announced, given each stream's `last`.
    fn announced(&self, last: &BTreeMap<StreamId, u64>) -> Vec<Range<u64>> {
        let end = |id| last.get(id).map_or(0, |last| last.saturating_add(1));
        self.streams
            .iter()
            .map(|(numbers, stream)| stream.among(numbers, 0..end(&stream.id)))
            .collect()
    }

    fn make_final_if(&mut self, is_due: impl Fn(&&Slot) -> bool) {
        let due = runs(self.provisional_positions().map(|at| &self.slots[at]).filter(is_due));
        due.into_iter().for_each(|numbers| self.make_final(numbers));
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
        let time = self.clock.time;
        match self.heard.opens {
            None => {
                self.heard.edit_lazily().opens =
                    Some(Opens { unknown_through: time, ..Opens::default() });
            }
            Some(opens) if opens.is_surveyed => {
                self.heard.edit().opens =
                    Some(Opens { surveyed_through: time, is_surveyed: false, ..opens });
            }
            Some(_) => {}
        }
    }

    /// Notes that the next writes' times may be too low, as the calendar may be right again by the survey.
    pub(super) fn doubt_calendar(&mut self) {
        if self.clock.doubted_after.is_none() && !self.is_plain {
            self.clock.edit().doubted_after = Some(self.clock.time);
        }
    }

    /// Whether the journal may have yet to hear of that.
    pub fn has_unsaved_doubt(&self) -> bool {
        self.clock.doubted_after.is_some() && self.clock.is_due()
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
    pub fn take_survey(
        &mut self,
        standing: &Standing,
        statuses: &Statuses,
        calendar_ms: u64,
        retention: Duration,
    ) {
        if self.heard.history.is_none() {
            // A new image has had nothing to check its calendar against, and comes after its name's others.
            self.clock.edit_lazily().doubted_after = Some(0);
        }
        self.take_history(standing);
        self.take_standing(standing);
        for region in standing.regions.first().into_iter().chain(&standing.former_regions) {
            self.add_write_region(region);
        }
        self.logs_mut().for_each(|writes| writes.unconfirm(statuses));
        self.confirm(statuses, retention);
        self.date_confirmations(retention);
        self.homes.values_mut().for_each(Home::review_held);
        self.finalize_through(statuses.iter().map(|(id, it)| (*id, it.announced)).collect());
        self.homes.values_mut().for_each(Home::sink_overtaken);
        upgrade::take_survey(self, statuses);
        self.finalize_overtaken();
        if self.needs_lift(standing, calendar_ms) {
            self.finalize_surveyed_opens(statuses);
            self.finalize_overtaken();
        }
        if self.needs_lift(standing, calendar_ms) {
            self.lift(standing);
        }
        self.clock.edit_lazily().doubted_after = None;
        if let Some(opens) = self.heard.opens.filter(|opens| !opens.is_surveyed) {
            self.heard.edit().opens = Some(Opens { is_surveyed: true, ..opens });
        }
    }

    fn take_history(&mut self, Standing { history, time_floor, .. }: &Standing) {
        // Only a restore that may have lost writes moves the floor.
        let has_lost_writes = self.heard.time_floor != *time_floor;
        if has_lost_writes {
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
        for (writes, first) in self.current_logs().filter(|_| has_lost_writes) {
            writes.make_final(first..writes.last_at_open + 1);
        }
        self.homes.values_mut().for_each(|home| home.reread(Reread::Due));
    }

    /// Each log that this release writes to, and the first number that it has given out there. The
    /// times of earlier writes don't compare with another log's.
    fn current_logs(&mut self) -> impl Iterator<Item = (&mut Writes, u64)> {
        let adds = self.homes.values_mut().map(|it| (&mut it.adds, it.facts.converted_through + 1));
        adds.chain([(&mut self.deletes, 1)])
    }

    /// Makes final each stream's writes through its `last`, and all before them, as the final writes
    /// are always the earliest.
    fn finalize_through(&mut self, last: BTreeMap<StreamId, u64>) {
        for writes in self.logs_mut() {
            writes.announced(&last).into_iter().for_each(|numbers| writes.make_final(numbers));
        }
        let mut latest = None;
        for (writes, first) in self.current_logs() {
            for Range { start, end } in writes.announced(&last) {
                latest = latest.max(writes.within(start.max(first)..end).last().map(|it| it.time));
            }
        }
        for (writes, first) in self.current_logs() {
            writes.make_final_if(|slot| slot.number >= first && Some(slot.time) <= latest);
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

    /// Makes final the writes of each earlier open that had made a survey, and so has times above all
    /// that it knew of. It may also still run, in the folder that this one was copied from, and send later
    /// writes with no new survey. A lift would undo those.
    fn finalize_surveyed_opens(&mut self, statuses: &Statuses) {
        let Opens { unknown_through, surveyed_through, .. } = self.heard.opens.unwrap_or_default();
        let announced = statuses.iter().filter(|(_, it)| it.announced > 0);
        let announced = BTreeSet::from_iter(announced.map(|(id, _)| *id));
        let mut last = BTreeMap::new();
        for (writes, first) in self.current_logs() {
            for slot in writes.within(first..writes.last_at_open + 1) {
                let write = writes.write_id(slot);
                // Where the folder doesn't say, an announcement of the stream is the best sign.
                if slot.time <= surveyed_through
                    || (slot.time <= unknown_through && announced.contains(&write.stream))
                {
                    last.insert(write.stream, write.seq);
                }
            }
        }
        self.finalize_through(last);
    }

    /// Whether a wrong calendar may keep any provisional write under one that the cloud has of the device's.
    fn needs_lift(&self, standing: &Standing, calendar_ms: u64) -> bool {
        let is_too_low = |time| {
            (1..=standing.highest_time).contains(&time)
                && self.clock.doubts(time, standing, calendar_ms)
        };
        self.logs()
            .any(|(_, log)| log.provisional_positions().any(|at| is_too_low(log.slots[at].time)))
    }

    /// Raises the provisional writes, in their order, above all that the cloud has of the device's.
    fn lift(&mut self, standing: &Standing) {
        let mut logs = Vec::from_iter(self.logs_mut());
        let mut provisional = Vec::new();
        for (log, writes) in logs.iter().enumerate() {
            let timed = writes.provisional_positions().map(|at| (writes.slots[at].time, log, at));
            provisional.extend(timed.filter(|(time, ..)| *time > 0));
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
