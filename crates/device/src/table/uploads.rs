//! Which writes to send, and which of them the cloud has.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use cellsync_protocol::v2::{SeqSet, WriteId};
use cellsync_sync::Statuses;
use rangemap::RangeSet;

use super::writes::{only, runs};
use super::{LogName, Moment, Slot, Table, WriteState, Writes};
use crate::Refused;
use crate::log::{Fault, Stream};

impl Stream {
    /// The sequence numbers of the writes with these numbers.
    pub(super) fn seqs(self, numbers: &Range<u64>) -> Range<u64> {
        self.write_id(numbers.start).seq..self.write_id(numbers.end).seq
    }

    pub(super) fn numbers(self, seqs: &Range<u64>) -> Range<u64> {
        seqs.start.wrapping_add(self.base)..seqs.end.wrapping_add(self.base)
    }

    /// Those of `numbers` whose sequence numbers are among `seqs`.
    pub(super) fn among(self, numbers: &Range<u64>, seqs: Range<u64>) -> Range<u64> {
        let own = self.seqs(numbers);
        let start = seqs.start.clamp(own.start, own.end);
        self.numbers(&(start..seqs.end.clamp(start, own.end)))
    }
}

/// The parts of `set` that lie within `numbers`.
pub(super) fn among(set: &RangeSet<u64>, numbers: &Range<u64>) -> Vec<Range<u64>> {
    let cut = |part: &Range<u64>| part.start.max(numbers.start)..part.end.min(numbers.end);
    set.overlapping(numbers).map(cut).collect()
}

impl Writes {
    /// The unconfirmed writes among `numbers`, less those that the cloud has refused.
    pub(super) fn wanted(&self, numbers: &Range<u64>) -> RangeSet<u64> {
        let mut wanted = RangeSet::from_iter(among(&self.unconfirmed, numbers));
        self.notes
            .refusals
            .range(numbers.clone())
            .for_each(|(&number, _)| wanted.remove(only(number)));
        wanted
    }

    /// The numbers that `statuses` show as logged, and those that they show as missing.
    pub(super) fn logged_and_missing(
        &self,
        statuses: &Statuses,
    ) -> (RangeSet<u64>, Vec<Range<u64>>) {
        let statuses = BTreeMap::from_iter(statuses.iter().map(|(id, status)| (id, status)));
        let (mut logged, mut missing) = (RangeSet::new(), Vec::new());
        for (numbers, stream) in self.streams.iter() {
            let Some(status) = statuses.get(&stream.id) else { continue };
            logged.insert(numbers.clone());
            missing.extend(
                status.logged.missing(stream.seqs(numbers)).iter().map(|it| stream.numbers(it)),
            );
        }
        missing.iter().for_each(|numbers| logged.remove(numbers.clone()));
        (logged, missing)
    }

    /// Confirms the writes that `statuses` show as logged, and says whether any was unconfirmed.
    fn confirm(&mut self, statuses: &Statuses, moment: Moment) -> bool {
        let (logged, _) = self.logged_and_missing(statuses);
        let logged = &logged & &self.unconfirmed;
        logged.iter().for_each(|numbers| self.set_confirmed(numbers.clone(), Some(moment)));
        logged.first().inspect(|numbers| self.confirmations.note(numbers.start)).is_some()
    }

    /// Takes back the confirmation of each write that `statuses` lack, and that can be sent again.
    pub(super) fn unconfirm(&mut self, statuses: &Statuses) {
        let (_, missing) = self.logged_and_missing(statuses);
        let slots = missing.into_iter().flat_map(|numbers| self.within(numbers));
        let lost = runs(slots.filter(|it| !it.is_expired && self.is_confirmed(it.number)));
        lost.into_iter().for_each(|numbers| self.set_confirmed(numbers, None));
    }

    /// Whether a write that is in `pending` counts as such. One that can never be sent doesn't, nor does
    /// one that waits in vain and that the app has given up.
    pub(super) fn counts_as_pending(&self, slot: &Slot, age_ms: u64) -> bool {
        let is_replaced = slot.state == WriteState::Replaced;
        match self.notes.failures.get(&slot.number) {
            _ if self.notes.refusals.contains_key(&slot.number) => !is_replaced,
            Some(failure) if failure.fault == Fault::Destroyed => false,
            Some(failure) => !is_replaced || failure.is_awaited(age_ms),
            None => true,
        }
    }

    fn pending_count(&self, age_ms: u64) -> u64 {
        let is_left_out = |number: &&u64| {
            self.pending.contains(number)
                && self.slot(**number).is_some_and(|slot| !self.counts_as_pending(slot, age_ms))
        };
        let failed = self.notes.failures.keys().filter(|it| !self.notes.refusals.contains_key(it));
        let left_out = failed.chain(self.notes.refusals.keys()).filter(is_left_out).count();
        self.pending.iter().map(|numbers| numbers.end - numbers.start).sum::<u64>()
            - left_out as u64
    }
}

impl Table {
    /// Each stream that has a write which could be sent, the oldest first.
    pub fn streams(&self) -> Vec<cellsync_sync::Stream> {
        let mut streams = BTreeMap::new();
        for (log, writes) in self.logs() {
            let home = log.home().map(Arc::<str>::from);
            for (numbers, &stream) in writes.streams.iter() {
                let mut unexpired =
                    writes.within(numbers.clone()).iter().filter(|it| !it.is_expired);
                let Some(first) = unexpired.next() else { continue };
                let last = stream.write_id(unexpired.next_back().unwrap_or(first).number).seq;
                let new = || cellsync_sync::Stream {
                    id: stream.id,
                    home: home.clone(),
                    last: 0,
                    last_final: u64::MAX,
                    unsent: SeqSet::default(),
                    has_unconfirmed: false,
                };
                let (time, all) = streams.entry(stream.id).or_insert_with(|| (first.time, new()));
                (*time, all.last) = (first.time.min(*time), last.max(all.last));
                if let Some(provisional) = among(&writes.provisional, numbers).first() {
                    all.last_final = all.last_final.min(stream.seqs(provisional).start - 1);
                }
                let mut wanted = writes.wanted(numbers);
                all.has_unconfirmed |= !wanted.is_empty();
                writes
                    .notes
                    .failures
                    .range(numbers.clone())
                    .for_each(|(&it, _)| wanted.remove(only(it)));
                wanted.iter().for_each(|numbers| all.unsent.insert(stream.seqs(numbers)));
            }
        }
        let mut streams = Vec::from_iter(streams.into_values());
        streams.sort_by_key(|(time, _)| *time);
        let finish = |(_, it): (u64, cellsync_sync::Stream)| cellsync_sync::Stream {
            last_final: it.last_final.min(it.last),
            ..it
        };
        streams.into_iter().map(finish).collect()
    }

    /// The unexpired write with this id, and the writes of its log that follow it in its stream.
    pub fn run_from(&self, id: WriteId) -> Option<(LogName<&str>, &Writes, &[Slot])> {
        self.logs().find_map(|(log, writes)| {
            let of_stream = writes.streams.iter().rev().filter(|(_, it)| it.id == id.stream);
            let mut runs = of_stream.map(|(numbers, stream)| {
                let first = id.seq.wrapping_add(stream.base);
                let slots = writes.within(first..numbers.end);
                let is_there = |it: &Slot| it.number == first && !it.is_expired;
                (numbers.contains(&first) && slots.first().is_some_and(is_there)).then_some(slots)
            });
            Some((log, writes, runs.find_map(|slots| slots)?))
        })
    }

    /// Makes the times of all writes so far final.
    pub fn finalize(&mut self) {
        self.logs_mut().for_each(|writes| writes.make_final(0..u64::MAX));
    }

    /// Takes the cloud's word that it has some writes. They stay pending until [`Table::show_confirmed`].
    pub fn confirm(&mut self, statuses: &Statuses, retention: Duration) {
        self.review_read_regions();
        let moment = self.confirmation_moment(retention);
        self.deletes.confirm(statuses, moment);
        for home in self.homes.values_mut() {
            home.deletes.confirm(statuses, moment);
            home.note_held(statuses);
            if home.adds.confirm(statuses, moment) && home.facts.has_left {
                home.review_held();
            }
        }
    }

    /// Stops counting the confirmed writes as pending. It follows a save, so that no crash makes a
    /// write pending again.
    pub fn show_confirmed(&mut self) {
        self.logs_mut().for_each(|writes| writes.pending = writes.unconfirmed.clone());
    }

    /// Notes that the cloud will never take a write.
    pub fn refuse(&mut self, id: WriteId, refusal: Refused) {
        let Some((log, _, [slot, ..])) = self.run_from(id) else { return };
        let (log, number) = (log.map(|&it| it.to_owned()), slot.number);
        let writes = self.log_mut(log.map(String::as_str));
        writes.notes.refusals.insert(number, refusal);
        writes.unsaved.insert(only(number));
    }

    /// The refused writes that no later one has replaced.
    pub fn refusals(&self) -> impl Iterator<Item = &Refused> {
        self.logs().flat_map(|(_, writes)| {
            writes.notes.refusals.iter().filter_map(|(&number, refusal)| {
                writes.slot(number).filter(|it| it.state != WriteState::Replaced).map(|_| refusal)
            })
        })
    }

    /// How many writes the cloud has yet to confirm. Adds of which the journal never heard count as one.
    pub fn pending(&self) -> u64 {
        let known = self.logs().map(|(_, writes)| writes.pending_count(self.clock.now.age_ms));
        let unseen = self.homes.values().flat_map(|home| &home.facts.unseen);
        let unseen = unseen.filter(|unseen| unseen.is_pending()).count() as u64;
        if self.is_plain { 0 } else { known.sum::<u64>() + unseen }
    }

    /// The captures of `region` that are pending.
    pub fn pending_captures(&self, region: &str) -> impl Iterator<Item = &Slot> {
        let adds = &self.home(region).adds;
        let pending = adds.pending.iter().flat_map(|numbers| adds.within(numbers.clone()));
        pending.filter(move |slot| {
            !self.is_plain
                && slot.state.is_held()
                && adds.counts_as_pending(slot, self.clock.now.age_ms)
        })
    }
}
