//! How local writes retire.

use std::collections::BTreeSet;

use cellsync_codec::Key;
use cellsync_protocol::{Position, Receipt};

use super::{Slot, WriteState, WriteTable};

impl WriteTable {
    /// Whether the cloud may have anything to say about these writes.
    pub fn expects_receipts(&self) -> bool {
        !self.slots.is_empty() || self.has_absent(&(0..u64::MAX))
    }

    /// Applies the staged receipts, now that their version is installed. Returns the captures that
    /// are live again, because what ended or evicted them may belong to a lost history.
    pub fn apply_staged(&mut self) -> Vec<u64> {
        let Some(staged) = self.edit_ledger().staged.take() else { return Vec::new() };
        self.miss_receipts(&staged.receipts, staged.restart);
        let mut revived = Vec::new();
        if staged.restart {
            (self.ledger.covered, self.ledger.receipts_through) = (0, 0);
            self.unconfirm_overtaken();
            revived.extend((0..self.slots.len()).filter(|&position| {
                let slot = &self.slots[position];
                matches!(slot.state, WriteState::Shared | WriteState::EndedByCloud)
                    || (slot.state == WriteState::Evicted && self.is_sendable(slot))
            }));
            revived.iter().for_each(|&position| self.set_state(position, WriteState::Live));
        }
        for receipt in staged.receipts {
            match receipt {
                Receipt::Logged { upto, shared } => self.cover(upto, shared),
                Receipt::Touched(key) if key == Receipt::whole_region() => {
                    for position in self.positions(0..self.ledger.covered + 1) {
                        let slot = &self.slots[position];
                        if !matches!(slot.state, WriteState::Delete | WriteState::Deleted)
                            && !self.is_withheld(slot)
                        {
                            self.set_state(position, WriteState::EndedByCloud);
                        }
                    }
                }
                Receipt::Touched(key) => {
                    let Some(position) = self.newest_position(key) else { continue };
                    let slot = &self.slots[position];
                    self.repeats.verdicts.remove(&slot.number);
                    let is_add = slot.state != WriteState::Delete;
                    if is_add && slot.number <= self.ledger.covered && !self.is_kept_back(slot) {
                        self.set_state(position, WriteState::EndedByCloud);
                    }
                }
            }
        }
        self.ledger.receipts_through = self.ledger.receipts_through.max(staged.through);
        let slots = revived.into_iter().map(|position| &self.slots[position]);
        slots.filter(|slot| slot.state == WriteState::Live).map(|slot| slot.number).collect()
    }

    /// Makes the captures live again that went with the region, and that the cloud has turned out to lack.
    pub fn revive_unconfirmed(&mut self) -> Vec<u64> {
        let is_let_go = |slot: &&Slot| {
            self.ledger.has_left && matches!(slot.state, WriteState::Evicted | WriteState::Shared)
        };
        let unconfirmed = self.sendable_after(self.ledger.confirmed).filter(is_let_go);
        self.revive(unconfirmed.map(|slot| slot.number).collect())
    }

    /// The same for those that a lower limit than `keep` has evicted, as a backup's may have, unless
    /// their keys are in use elsewhere.
    pub fn revive_below(&mut self, keep: u64, is_in_use: impl Fn(Key) -> bool) -> Vec<u64> {
        if self.ledger.evicted_under.take_if(|limit| *limit < keep).is_none() {
            return Vec::new();
        }
        let evicted = self
            .sendable_after(0)
            .filter(|slot| slot.state == WriteState::Evicted && !self.lacks_receipts(slot));
        self.revive(evicted.filter(|slot| !is_in_use(slot.key)).map(|slot| slot.number).collect())
    }

    fn revive(&mut self, numbers: Vec<u64>) -> Vec<u64> {
        for position in Vec::from_iter(numbers.iter().filter_map(|&number| self.position(number))) {
            self.set_state(position, WriteState::Live);
        }
        numbers
    }

    fn cover(&mut self, upto: Position, shared: bool) {
        let Some(stream) = self.streams.iter().rposition(|s| s.id == upto.stream) else { return };
        let end = self.number_in(stream, upto.seq);
        self.note_passed(0..self.streams[stream].base + 1);
        if shared {
            let start = self.ledger.covered.max(self.streams[stream].base);
            for position in self.positions(start + 1..end + 1) {
                let slot = &self.slots[position];
                if matches!(
                    slot.state,
                    WriteState::Live | WriteState::Evicted | WriteState::Unreadable
                ) && !self.is_kept_back(slot)
                    && !self.is_passed(slot)
                {
                    self.set_state(position, WriteState::Shared);
                }
            }
        }
        self.ledger.covered = self.ledger.covered.max(end);
        // The upload's own reply may have been lost.
        self.ledger.confirmed = self.ledger.confirmed.max(end);
        // The staged receipts have been saved.
        self.show_confirmed(end);
    }

    /// Whether these receipts show that another copy of this device has added to the region: writes
    /// that this one lacks, or ones that are logged out of turn.
    pub fn shows_other_copy(&self, receipts: &[Receipt]) -> bool {
        receipts.iter().any(|receipt| match *receipt {
            Receipt::Logged { upto, shared: true } if !upto.stream.is_overtaken() => {
                let stream = self.streams.iter().rposition(|s| s.id == upto.stream);
                stream.is_none_or(|i| {
                    let number = self.number_in(i, upto.seq);
                    number - self.streams[i].base < upto.seq || number <= self.ledger.covered
                })
            }
            _ => false,
        })
    }

    /// Adds a `Touched` for each held capture that is older than all that another copy has shared in
    /// these receipts, and whose key is among the `new` records. The cloud makes none for a new id.
    pub fn add_overwrites(&self, receipts: &mut Vec<Receipt>, mut new: BTreeSet<Key>) {
        let Some(first) = receipts.iter().position(|&it| self.shows_other_copy(&[it])) else {
            return;
        };
        let mut covered = self.ledger.covered;
        let mut held = Vec::from_iter([0..=covered]);
        for (at, receipt) in receipts.iter().enumerate() {
            match *receipt {
                // The record may be the back office's or a rollback's, and older than the capture.
                Receipt::Touched(key) => _ = [key, Receipt::revived(key)].map(|it| new.remove(&it)),
                Receipt::Logged { upto, shared } if at < first => {
                    let stream = self.streams.iter().rposition(|s| s.id == upto.stream);
                    let end = stream.map_or(0, |stream| self.number_in(stream, upto.seq));
                    held.extend((!shared).then_some(covered + 1..=end));
                    covered = covered.max(end);
                }
                Receipt::Logged { .. } => {}
            }
        }
        let is_held = |slot: &Slot| {
            matches!(slot.state, WriteState::Live | WriteState::Evicted | WriteState::Unreadable)
                && !self.is_withheld(slot)
                && held.iter().any(|numbers| numbers.contains(&slot.number))
        };
        new.retain(|&key| self.newest(key).is_some_and(is_held));
        receipts.splice(first..first, new.into_iter().map(Receipt::Touched));
    }

    /// How many live captures up to `held` the cloud has.
    pub fn evictable(&self, held: u64) -> usize {
        let held = held.min(self.ledger.confirmed);
        let skipped = self.ledger.skipped.keys().filter_map(|&number| self.slot(number));
        let skipped =
            skipped.filter(|slot| slot.is_live() && slot.number <= held && self.is_withheld(slot));
        self.live_upto(held).count as usize - skipped.count()
    }

    /// How many stay under a limit of `keep`. One that was logged again mustn't displace a newer one.
    pub fn limit(&self, keep: u64) -> u64 {
        let late = self.ledger.out_of_turn.iter().filter(|&&it| keep > 0 && self.is_live(it));
        keep.saturating_add(late.count() as u64)
    }

    /// Keeps only the newest `keep` live captures among those up to `held`.
    pub fn evict(&mut self, held: u64, keep: u64) {
        let held = held.min(self.ledger.confirmed);
        if keep == 0 {
            self.evict_unread(held);
        }
        if self.live() as u64 + u64::from(self.lacks_captures()) <= keep {
            return;
        }
        let keep = self.limit(keep);
        let Some(mut excess) = (self.evictable(held) as u64).checked_sub(keep) else { return };
        for position in 0..self.slots.len() {
            let slot = &self.slots[position];
            if slot.state == WriteState::Live && !self.is_withheld(slot) {
                if excess == 0 {
                    return self.evict_unread(held.min(slot.number));
                }
                self.set_state(position, WriteState::Evicted);
                excess -= 1;
            }
        }
    }

    /// Lets go of the captures up to `held` that aren't searched only because they can't be read.
    fn evict_unread(&mut self, held: u64) {
        self.evict_absent(held);
        let faulty =
            self.ledger.faults.range(..=held).filter_map(|(&number, _)| self.position(number));
        for position in Vec::from_iter(faulty) {
            let slot = &self.slots[position];
            if slot.state == WriteState::Unreadable && !self.is_withheld(slot) {
                self.set_state(position, WriteState::Evicted);
            }
        }
    }
}
