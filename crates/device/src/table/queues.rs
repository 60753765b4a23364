//! Adds that wait for an earlier add of their key, which was deleted and couldn't be read.
//!
//! Once the cloud has a later add of the key, the earlier one can't be sent: it would replace that.
//! So uploads step over them all, and one call logs them again in their order.

use std::collections::BTreeMap;
use std::time::Duration;

use cellsync_codec::Key;
use serde::{Deserialize, Serialize};

use super::{Skip, Slot, WriteState, WriteTable};
use crate::log::{Fault, Line};

/// A bad sector may never mend, and a capture that the app wants mustn't stay on a failing disk for
/// the sake of one that it has deleted.
const LONGEST_WAIT: Duration = Duration::from_secs(3600);

/// The adds of one key that the cloud lacks.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Queue {
    /// Rising.
    numbers: Vec<u64>,
    /// The age of the table when the first couldn't be read.
    since_ms: u64,
}

impl WriteTable {
    /// Steps over a write whose turn has come, and over the adds that must follow it.
    pub fn step_over_in_turn(&mut self, number: u64) {
        self.step_over(number);
        let Some(&Slot { key, state: WriteState::Deleted, .. }) = self.slot(number) else { return };
        if self.replaced_deletes.get(&key).is_some_and(|&delete| delete > number) {
            let later = self.sendable_after(number);
            let later = later.filter(|it| it.key == key && it.state != WriteState::Delete);
            for add in Vec::from_iter(later.map(|slot| slot.number)) {
                self.enqueue(key, number, add);
            }
        }
    }

    /// Has new adds wait if the cloud is owed a deleted add of their key. Call it before they are pushed.
    pub fn queue_behind_owed(&mut self, lines: &[Line]) {
        let is_deleted = |key| self.newest(key).is_some_and(|it| it.state == WriteState::Delete);
        let adds = lines.iter().filter(|line| !line.is_delete && is_deleted(line.key));
        let mut adds = BTreeMap::from_iter(adds.map(|line| (line.key, line.number)));
        if adds.is_empty() {
            return;
        }
        let owed =
            self.owed().filter(|it| it.state == WriteState::Deleted && !self.is_in_doubt(it));
        let waits = owed.filter_map(|it| Some((it.key, it.number, adds.remove(&it.key)?)));
        for (key, first, add) in Vec::from_iter(waits) {
            self.enqueue(key, first, add);
        }
    }

    fn enqueue(&mut self, key: Key, first: u64, number: u64) {
        if self.is_destroyed(first) && self.queue(key).is_empty() {
            return;
        }
        let ledger = self.edit_ledger();
        let since_ms = ledger.faults.get(&first).map_or(ledger.ages.now_ms, |it| it.since_ms);
        let queue = ledger.queues.entry(key).or_insert(Queue { numbers: vec![first], since_ms });
        queue.numbers.push(number);
        ledger.skipped.insert(number, Skip::Damaged);
    }

    /// Ends a key's queue if this add came after it, as when it has been logged again.
    pub(super) fn end_queue_before(&mut self, add: Slot) {
        if self.queue(add.key).last().is_some_and(|&last| last < add.number) {
            self.edit_ledger().queues.remove(&add.key);
        }
    }

    /// Whether adds are queued under any of these keys.
    pub fn queues_any(&self, mut keys: impl Iterator<Item = Key>) -> bool {
        keys.any(|key| self.ledger.queues.contains_key(&key))
    }

    /// The adds that are queued under a key.
    pub(super) fn queue(&self, key: Key) -> &[u64] {
        self.ledger.queues.get(&key).map_or(&[], |queue| &queue.numbers)
    }

    /// Whether this add is in a queue that can still be logged again, which takes its last.
    pub(super) fn is_queued(&self, slot: &Slot) -> bool {
        let queue = self.queue(slot.key);
        let may_be_read = |&last: &u64| self.is_readable(last) || self.is_out_of_reach(last);
        queue.contains(&slot.number) && queue.last().is_some_and(may_be_read)
    }

    fn is_readable(&self, number: u64) -> bool {
        self.slot(number).is_some() && self.fault(number).is_none()
    }

    fn is_out_of_reach(&self, number: u64) -> bool {
        let is_unreadable = self.fault(number) == Some(Fault::Unreadable);
        (is_unreadable && self.slot(number).is_some()) || self.has_absent(&(number..number + 1))
    }

    /// Whether an add must wait for another of its queue.
    pub(super) fn waits_in_queue(&self, slot: &Slot) -> bool {
        let Some(queue) = self.ledger.queues.get(&slot.key) else { return false };
        let is_patient =
            Duration::from_millis(self.ledger.ages.now_ms - queue.since_ms) <= LONGEST_WAIT;
        // Logging the others without the capture that stands would delete it.
        let stands = |number: u64| self.newest(slot.key).is_none_or(|it| it.number <= number);
        let holds_up = |&it: &u64| self.is_out_of_reach(it) && (is_patient || stands(it));
        queue.numbers.contains(&slot.number) && queue.numbers.iter().any(holds_up)
    }

    /// The writes that must be logged again in one call with this one.
    pub fn logged_again_with(&self, slot: &Slot) -> Vec<u64> {
        if !self.is_queued(slot) {
            return vec![slot.number];
        }
        self.queue(slot.key).iter().copied().filter(|&it| self.is_readable(it)).collect()
    }
}
