//! Writes that an older release dropped at an open, in the middle of a stream that it went on uploading.
//!
//! The stream's mark has passed them whether or not the cloud has them. Where nothing else tells
//! either, they are sent: a capture that arrives twice does less harm than one that is lost.

use cellsync_codec::Key;

use super::{Ledger, Skip, Slot, WriteState, WriteTable};

impl Ledger {
    /// The last write that had been confirmed before any could have been dropped. An open that
    /// dropped some reported damage.
    pub(super) fn confirmed_before_damage(&self) -> u64 {
        let is_loss = |(_, description): &&(u64, String)| description.contains(" has lost ");
        match self.damage.iter().find(is_loss) {
            Some(&(age_ms, _)) => self.ages.confirmed_by(age_ms),
            None => self.ages.expired,
        }
    }
}

impl WriteTable {
    /// Has those logged again that the cloud may lack. `has_record` says what the region has.
    pub fn settle_written_off(&mut self, has_record: impl Fn(Key) -> bool) {
        let mut numbers = std::mem::take(&mut self.written_off);
        numbers.sort_unstable();
        // Uploads go in order, so one that has arrived speaks for those dropped with it before.
        for run in numbers.chunk_by(|a, b| a + 1 == *b) {
            let slots = Vec::from_iter(run.iter().filter_map(|&it| self.slot(it).copied()));
            let is_shown = |slot: &Slot| slot.state == WriteState::Evicted && has_record(slot.key);
            let arrived = slots.iter().rposition(is_shown).map_or(0, |last| last + 1);
            for (position, slot) in slots.iter().enumerate() {
                let skipped = &mut self.edit_ledger().skipped;
                // A full disk has had deleted captures forgotten early, and rightly.
                if position < arrived || slot.state == WriteState::Deleted {
                    skipped.remove(&slot.number);
                } else {
                    skipped.insert(slot.number, Skip::Damaged);
                }
            }
        }
    }
}
