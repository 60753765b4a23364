//! Counting the writes that have lost to one which the device didn't know of when it made them.

use std::collections::BTreeSet;

use cellsync_codec::Key;
use cellsync_protocol::StreamId;
use cellsync_protocol::v2::{Receipt, SeqSet, Timestamp};
use cellsync_sync::Statuses;

use super::dating::EARLIEST_TIME;
use super::writes::only;
use super::{LogName, Slot, Table, WriteState, Writes};

impl Writes {
    /// Whether `timestamp` is this write's. A later copy of the folder may have lifted it.
    pub(super) fn is_timestamp_of(&self, slot: &Slot, timestamp: Timestamp) -> bool {
        timestamp.time >= self.time_of(slot)
            && timestamp == Timestamp::of_device(timestamp.time, self.write_id(slot).stream)
    }
}

impl Table {
    /// Counts the writes that a region's `receipts` show to be overruled, before those are applied.
    /// Each write counts once, however often its receipts are read.
    pub(super) fn count_overruled(&mut self, region: &str, receipts: &[Receipt]) {
        for log in [LogName::Adds(region), LogName::Deletes(None), LogName::Deletes(Some(region))] {
            for number in self.losers(region, self.log(log), receipts) {
                self.count_loser(log, number);
            }
        }
    }

    fn count_loser(&mut self, log: LogName<&str>, number: u64) {
        let writes = self.log_mut(log);
        if writes.notes.overruled.insert(number) {
            writes.unsaved.insert(only(number));
            self.heard.edit().overruled_writes += 1;
            tracing::warn!("a write has lost to one that the device didn't know of");
        }
    }

    /// Takes the `highest` time that the cloud has of the device's name, which may be another folder's.
    /// Only the reply to an upload tells of some losers, so an earlier write is sent until one has come.
    pub(super) fn note_rival(&mut self, highest: u64) {
        let has_it = |(_, log): (_, &Writes)| {
            log.slots.binary_search_by_key(&highest, |it| log.shifts.apply(it.time)).is_ok()
                || log.notes.lifted.values().any(|&time| time == highest)
        };
        if highest < EARLIEST_TIME || self.logs().any(has_it) {
            return;
        }
        let mut earlier = Vec::new();
        for (_, log) in self.logs() {
            let slots = log.unconfirmed.iter().flat_map(|numbers| log.within(numbers.clone()));
            let slots = slots.take_while(|slot| log.time_of(slot) < highest);
            earlier.extend(slots.map(|slot| log.write_id(slot)));
        }
        for id in earlier {
            if self.heard.unjudged.get(&id.stream).is_none_or(|seqs| !seqs.contains(id.seq)) {
                self.heard.edit().unjudged.entry(id.stream).or_default().insert(only(id.seq));
            }
        }
    }

    /// See [`cellsync_sync::Tablet::note_judged`].
    pub fn note_judged(&mut self, writes: &[(StreamId, SeqSet)]) {
        if self.heard.unjudged.is_empty() {
            return;
        }
        let kept = BTreeSet::from_iter(self.streams().iter().map(|stream| stream.id));
        let unjudged = &mut self.heard.edit_lazily().unjudged;
        for (stream, judged) in writes {
            if let Some(seqs) = unjudged.get_mut(stream) {
                *seqs = seqs.ranges().flat_map(|seqs| judged.missing(seqs)).collect();
            }
        }
        unjudged.retain(|stream, seqs| kept.contains(stream) && seqs.last().is_some());
    }

    /// The writes of a stream that are yet to be judged, and can be sent again.
    pub(super) fn unjudged(&self, stream: StreamId) -> SeqSet {
        let mut sendable = SeqSet::default();
        for seqs in self.heard.unjudged.get(&stream).iter().flat_map(|seqs| seqs.ranges()) {
            for (_, log) in self.logs() {
                let slots =
                    log.positions_in(stream, seqs.clone()).into_iter().map(|at| &log.slots[at]);
                for slot in slots.filter(|it| !it.is_expired && log.is_confirmed(it.number)) {
                    if log.fault(slot.number).is_none()
                        && !log.notes.refusals.contains_key(&slot.number)
                    {
                        sendable.insert(only(log.write_id(slot).seq));
                    }
                }
            }
        }
        sendable
    }

    /// Counts those of an upload's beaten writes that the device hasn't replaced itself.
    pub fn take_overruled(&mut self, statuses: &Statuses) {
        let mut beaten = Vec::new();
        for (stream, status) in statuses {
            for seqs in status.overruled.iter().flat_map(|seqs| seqs.ranges()) {
                for (_, log) in self.logs() {
                    let positions = log.positions_in(*stream, seqs.clone()).into_iter();
                    beaten.extend(positions.map(|at| log.write_id(&log.slots[at])));
                }
            }
        }
        for id in beaten {
            let Some((log, _, [slot, ..])) = self.run_from(id) else { continue };
            let is_later =
                |(_, log): (_, &Writes)| log.newest(slot.key).is_some_and(|it| it.time > slot.time);
            if slot.state != WriteState::Replaced && !self.logs().any(is_later) {
                let (log, number) = (log.map(|&it| it.to_owned()), slot.number);
                self.count_loser(log.map(String::as_str), number);
            }
        }
    }

    /// The numbers of those `writes` that are the last of their keys, and have lost in `region`.
    fn losers(&self, region: &str, writes: &Writes, receipts: &[Receipt]) -> Vec<u64> {
        let adds = &self.home(region).adds;
        let last_write = |key| {
            let slot = writes.newest(Key(key)).filter(|it| it.state != WriteState::Replaced)?;
            adds.newest(Key(key)).is_none_or(|add| add.time <= slot.time).then_some(slot)
        };
        let mut winners = BTreeSet::new();
        let loser = |receipt: &Receipt| match *receipt {
            Receipt::Lost { key, timestamp } => {
                last_write(key).filter(|slot| writes.is_timestamp_of(slot, timestamp))
            }
            // A held add gets no receipt of its own, and any other write may retire before it does.
            Receipt::Winner { key, timestamp: winner, vector, .. } => {
                // The cloud has ordered an earlier release's write by another time than it has here.
                let is_reordered = |slot: &&Slot| {
                    self.home(region).is_converted(slot)
                        && self.home(region).remains.is_confirmed(writes.write_id(slot))
                };
                let slot = last_write(key).filter(|it| vector.is_some() || !is_reordered(it))?;
                winners.extend(writes.is_timestamp_of(slot, winner).then_some(key));
                let is_open = slot.state.is_held()
                    || (self.is_write_region(region) && writes.is_unsettled(slot, region));
                // The back office is free to change what the cloud has confirmed.
                let is_unknown = !winner.is_of_cloud()
                    || winner.time == self.heard.time_floor
                    || !writes.is_confirmed(slot.number);
                let has_lost = winner > writes.timestamp(slot) && !winners.contains(&key);
                (is_open && is_unknown && has_lost).then_some(slot)
            }
            Receipt::Cleared { .. } => None,
        };
        receipts.iter().filter_map(loser).map(|slot| slot.number).collect()
    }
}
