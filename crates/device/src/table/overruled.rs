//! Counting the writes that have lost to one which the device didn't know of when it made them.

use std::collections::BTreeSet;

use cellsync_codec::Key;
use cellsync_protocol::v2::{Receipt, Timestamp};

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

    pub(super) fn count_loser(&mut self, log: LogName<&str>, number: u64) {
        let writes = self.log_mut(log);
        if writes.notes.overruled.insert(number) {
            writes.unsaved.insert(only(number));
            self.heard.edit().overruled_writes += 1;
            tracing::warn!("a write has lost to one that the device didn't know of");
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
