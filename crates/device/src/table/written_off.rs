//! Writes that an older release dropped at an open, in the middle of a stream that it went on uploading.
//!
//! The stream's mark has passed them whether or not the cloud has them. So the cloud is asked
//! about each. If it has no trace of one, that is sent: a capture that arrives twice does less harm than one that is lost.

use cellsync_codec::Key;
use cellsync_protocol::{Inquiry, Position};
use serde::{Deserialize, Serialize};

use super::{Ledger, Skip, Slot, WriteState, WriteTable};

/// What becomes of such an add if the cloud can't answer, as an earlier release can't.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Unanswered {
    /// It was dropped before its time, and is pending.
    Send,
    /// The same, but it seems to have arrived, or has been deleted. It waits for an answer.
    Withhold,
    /// It may just have expired.
    SendIfAboveMark,
    /// A write that has left the log may have deleted it.
    Wait,
}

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
    /// Has them asked about. `has_record` says what the region has.
    pub fn settle_written_off(&mut self, has_record: impl Fn(Key) -> bool) {
        let mut numbers = std::mem::take(&mut self.written_off);
        numbers.sort_unstable();
        // Uploads go in order, so one that seems to have arrived speaks for those dropped with it before.
        for run in numbers.chunk_by(|a, b| a + 1 == *b) {
            let slots = Vec::from_iter(run.iter().filter_map(|&it| self.slot(it).copied()));
            let is_shown = |slot: &Slot| slot.state == WriteState::Evicted && has_record(slot.key);
            let arrived = slots.iter().rposition(is_shown).map_or(0, |last| last + 1);
            for (position, slot) in slots.iter().enumerate() {
                // A full disk has had deleted captures forgotten early, and rightly.
                let may_be_there = position < arrived || slot.state == WriteState::Deleted;
                let unanswered = if may_be_there { Unanswered::Withhold } else { Unanswered::Send };
                self.edit_ledger().skipped.insert(slot.number, Skip::WrittenOff(unanswered));
            }
        }
    }

    /// Whether an upgrade has taken this add back, though a delete or an overwrite may have ended it.
    pub(super) fn lacks_receipts(&self, slot: &Slot) -> bool {
        slot.state == WriteState::Evicted && slot.number <= self.ledger.taken_back
    }

    /// Whether it is such an add, and nothing suggests that an older release was wrong to forget it.
    pub fn seems_expired(&self, slot: &Slot) -> bool {
        let is_in_doubt =
            matches!(self.ledger.skipped.get(&slot.number), Some(Skip::WrittenOff(_)));
        self.lacks_receipts(slot)
            && slot.number <= self.ledger.ages.expired
            && !is_in_doubt
            && !self.is_owed(slot)
    }

    /// The adds to ask the cloud about. That takes their keys, so they must be readable.
    pub fn to_inquire(&self) -> impl Iterator<Item = &Slot> {
        let is_due = |(number, skip): &(&u64, &Skip)| match skip {
            Skip::WrittenOff(unanswered) => {
                self.fault(**number).is_none()
                    && (*unanswered == Unanswered::Send || !self.is_unanswered)
            }
            _ => false,
        };
        self.ledger.skipped.iter().filter(is_due).filter_map(|(&number, _)| self.slot(number))
    }

    /// Takes the cloud's answers about `adds`.
    pub fn take_answers(&mut self, adds: &[Position], answers: &[u64]) {
        let mut has_settled = false;
        for (&add, &answer) in adds.iter().zip(answers) {
            let Some(&Slot { number, .. }) = self.named(add) else { continue };
            let Some(&Skip::WrittenOff(unanswered)) = self.ledger.skipped.get(&number) else {
                continue;
            };
            let is_lacked = match (answer, unanswered) {
                (Inquiry::KNOWN, _) => false,
                (Inquiry::UNKNOWN, _)
                | (_, Unanswered::Send)
                | (Inquiry::TOUCHED, Unanswered::Withhold) => true,
                // The log may have had it. As a record it might undo a delete, so only the feed gets it.
                (Inquiry::TOUCHED, _) => {
                    self.ledger.replaced.insert(number);
                    self.set_state(self.position_after(number) - 1, WriteState::Deleted);
                    true
                }
                (mark, Unanswered::SendIfAboveMark) if mark < add.seq => true,
                _ => continue,
            };
            let skipped = &mut self.edit_ledger().skipped;
            match is_lacked {
                true => skipped.insert(number, Skip::Damaged),
                false => skipped.remove(&number),
            };
            has_settled = true;
        }
        self.is_unanswered |= !has_settled && !adds.is_empty();
    }
}
