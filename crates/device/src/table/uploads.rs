//! Which writes to send, and what the cloud's marks say about them.

use std::collections::BTreeSet;
use std::iter::successors;

use cellsync_codec::Key;
use cellsync_protocol::{MAX_UPLOAD_STREAMS, Position, StreamId};

use super::absent::Unsent;
use super::{Skip, Slot, WriteState, WriteTable};

impl WriteTable {
    pub(super) fn is_sendable(&self, slot: &Slot) -> bool {
        !self.ledger.skipped.contains_key(&slot.number)
    }

    /// Whether the cloud lacks this write, even once later ones are confirmed.
    pub(super) fn is_withheld(&self, slot: &Slot) -> bool {
        self.ledger.skipped.get(&slot.number).is_some_and(Skip::is_withheld)
    }

    pub(super) fn is_in_doubt(&self, slot: &Slot) -> bool {
        matches!(
            self.ledger.skipped.get(&slot.number),
            Some(Skip::InDoubt | Skip::Passed | Skip::WrittenOff(_))
        )
    }

    pub(super) fn in_doubt(&self) -> impl Iterator<Item = &Slot> {
        let skipped = self.ledger.skipped.iter();
        let skipped = skipped.filter(|(_, skip)| matches!(skip, Skip::InDoubt | Skip::Unchecked));
        skipped.filter_map(|(&number, _)| self.slot(number))
    }

    /// Whether receipts say nothing of this write, which is still to reach the cloud.
    pub(super) fn is_kept_back(&self, slot: &Slot) -> bool {
        self.is_withheld(slot) && !self.is_in_doubt(slot) && !self.is_destroyed(slot.number)
    }

    pub(super) fn is_refused(&self, slot: &Slot) -> bool {
        matches!(self.ledger.skipped.get(&slot.number), Some(Skip::Refused { .. }))
    }

    /// The refused writes that no later one has replaced, each with its id and the reason.
    pub fn refusals(&self) -> impl Iterator<Item = (&Slot, &str, &str)> {
        self.ledger.skipped.iter().filter_map(|(&number, skip)| {
            let Skip::Refused { id, reason } = skip else { return None };
            let slot = self.newest(self.slot(number)?.key).filter(|slot| slot.number == number)?;
            Some((slot, id.as_str(), reason.as_str()))
        })
    }

    /// The writes to ask about, and then those to upload.
    pub fn unsent(&self) -> impl Iterator<Item = &Slot> {
        let earlier =
            self.in_doubt().chain(self.to_inquire()).chain(self.passed()).chain(self.overtaken());
        earlier.chain(self.sendable_after(self.ledger.confirmed))
    }

    /// The writes above `number` that uploads don't step over.
    pub fn sendable_after(&self, number: u64) -> impl Iterator<Item = &Slot> {
        self.after(number).iter().filter(|slot| self.is_sendable(slot))
    }

    /// Whether uploads leave out any write above `number`.
    pub fn steps_over_any(&self, number: u64) -> bool {
        self.ledger.skipped.range(number + 1..).next().is_some()
            || self.has_absent(&(number + 1..u64::MAX))
    }

    /// Stops counting as pending the confirmed writes up to `number`.
    pub fn show_confirmed(&mut self, number: u64) {
        self.shown_confirmed = self.shown_confirmed.max(number).min(self.ledger.confirmed);
    }

    /// How many writes the cloud has yet to confirm.
    pub fn pending(&self) -> u64 {
        let confirmed = self.shown_confirmed;
        let skipped = self.ledger.skipped.range(confirmed + 1..).map(|(&number, _)| number);
        let faulty = self.ledger.faults.range(confirmed + 1..).map(|(&number, _)| number);
        let destroyed = faulty.filter(|number| {
            self.is_destroyed(*number) && !self.ledger.skipped.contains_key(number)
        });
        let left_out =
            skipped.chain(destroyed).filter(|&number| self.slot(number).is_some()).count();
        (self.after(confirmed).len() - left_out + self.refusals().count()) as u64
            + self.left_behind()
    }

    /// Whether this is a capture that the cloud has yet to confirm, or has refused.
    pub fn is_pending(&self, slot: &Slot) -> bool {
        match slot.state {
            WriteState::Delete | WriteState::Deleted => false,
            _ if self.is_owed(slot) => self.is_left_behind(slot),
            state => {
                matches!(state, WriteState::Live | WriteState::Unreadable)
                    && ((slot.number > self.shown_confirmed && self.is_sendable(slot))
                        || self.is_refused(slot))
            }
        }
    }

    /// Whether the cloud is known to have a write.
    pub fn is_confirmed(&self, number: u64) -> bool {
        number <= self.ledger.confirmed && self.slot(number).is_none_or(|it| !self.is_withheld(it))
    }

    /// What the cloud lacks of a key, if that includes a delete which no upload has overtaken.
    pub(super) fn unsent_delete(&self, key: Key) -> Option<Unsent> {
        let newest = self.newest(key).filter(|slot| !self.is_confirmed(slot.number))?;
        if newest.state == WriteState::Delete {
            return Some(Unsent::Delete);
        }
        let delete = self.replaced_deletes.get(&key)?;
        (!self.is_confirmed(*delete)).then_some(Unsent::Correction)
    }

    /// The captures that are pending.
    pub fn pending_captures(&self) -> impl Iterator<Item = &Slot> {
        let refused = self
            .refusals()
            .map(|(slot, ..)| slot)
            .chain(self.owed())
            .filter(|slot| slot.number <= self.shown_confirmed);
        refused.chain(self.after(self.shown_confirmed)).filter(|slot| {
            // The count leaves out one that was found destroyed, even if it can be read again.
            self.is_pending(slot) && (!self.is_destroyed(slot.number) || self.is_refused(slot))
        })
    }

    /// A write's name in the protocol.
    pub fn name(&self, slot: &Slot) -> Option<Position> {
        self.stream_of(slot)
            .map(|stream| Position { stream: stream.id, seq: slot.number - stream.base })
    }

    /// The write with this name.
    pub fn named(&self, name: Position) -> Option<&Slot> {
        let stream = self.streams.iter().rfind(|stream| stream.id == name.stream)?;
        self.slot(stream.base.checked_add(name.seq)?).filter(|slot| self.name(slot) == Some(name))
    }

    /// The last confirmed write that could be sent again.
    pub fn last_confirmed(&self) -> Option<&Slot> {
        self.last_sendable(self.ledger.confirmed)
    }

    /// The last confirmed write, whether or not it can be read.
    fn last_logged(&self) -> Option<&Slot> {
        self.within(0..self.ledger.confirmed + 1).iter().rfind(|slot| !self.is_withheld(slot))
    }

    fn last_sendable(&self, upto: u64) -> Option<&Slot> {
        self.slots[..self.position_after(upto)].iter().rfind(|slot| self.is_sendable(slot))
    }

    /// The number of the last confirmed write, and the name that the next upload must follow.
    pub fn confirmed(&self) -> (u64, Option<Position>) {
        (self.ledger.confirmed, self.last_confirmed().and_then(|slot| self.name(slot)))
    }

    /// The streams to ask about, in order: those of the last confirmed writes, and as many as fit of
    /// those that have writes in doubt or to send.
    pub fn streams_to_ask(&self) -> Vec<StreamId> {
        let stream_of = |slot: &Slot| self.stream_position(slot.number);
        let mut asked = BTreeSet::from_iter(self.in_doubt().filter_map(stream_of));
        asked = asked.into_iter().take(MAX_UPLOAD_STREAMS / 2).collect();
        asked.extend(self.last_logged().and_then(stream_of));
        if self.is_looking_back {
            let before =
                |&stream: &usize| stream_of(self.last_sendable(self.streams[stream].base)?);
            let earlier = successors(self.last_confirmed().and_then(stream_of), before);
            asked.extend(earlier.take(MAX_UPLOAD_STREAMS / 4));
        }
        let first =
            self.last_confirmed().or_else(|| self.sendable_after(self.ledger.confirmed).next());
        let next = |&stream: &usize| {
            stream_of(self.sendable_after(self.number_in(stream, u64::MAX)).next()?)
        };
        let room = MAX_UPLOAD_STREAMS - asked.len();
        asked.extend(successors(first.and_then(stream_of), next).take(room));
        asked.into_iter().map(|stream| self.streams[stream].id).collect()
    }

    /// Takes the cloud's marks for `asked`. Each write is logged only after the one before it, so
    /// the newest mark speaks for all. If the cloud has none of these streams, and there are
    /// earlier writes, it returns false: they must be asked about next. So must any left in doubt.
    pub fn take_marks(&mut self, asked: &[StreamId], marks: &[u64], confirmed_then: u64) -> bool {
        if asked.first().is_some_and(|stream| stream.is_overtaken()) {
            let logged = asked.iter().zip(marks).filter(|(_, mark)| **mark > 0);
            self.confirm_overtaken(&Vec::from_iter(logged.map(|(stream, _)| *stream)));
            return false;
        }
        self.settle_doubts(asked, marks);
        let find = |id: &StreamId| self.streams.iter().rposition(|stream| stream.id == *id);
        let mut logged = asked.iter().zip(marks).filter(|(_, mark)| **mark > 0);
        let newest =
            logged.next_back().and_then(|(id, &mark)| Some(self.number_in(find(id)?, mark)));
        let Some(mut confirmed) = newest.or_else(|| Some(self.streams[find(asked.first()?)?].base))
        else {
            return asked.is_empty() && !self.needs_fence();
        };
        // Absent writes may have come back while the request was out, and it didn't ask about those.
        let first_unconfirmed = self.sendable_after(self.ledger.confirmed).next();
        if newest.is_none() && first_unconfirmed.is_some_and(|slot| slot.number <= confirmed) {
            return false;
        }
        // After a restore, another copy of this folder may have sent only the writes that it still
        // had. The next upload follows the last write that is kept here, so that one must be logged.
        while let Some(last) = self.last_sendable(confirmed).and_then(|slot| self.name(slot))
            && let Some((_, &mark)) = asked.iter().zip(marks).find(|(id, _)| **id == last.stream)
            && let Some(stream) = find(&last.stream).filter(|_| mark < last.seq)
        {
            confirmed = self.number_in(stream, mark);
        }
        // A receipt that came while the request was out is newer than its reply.
        if confirmed > self.ledger.confirmed
            || (confirmed < self.ledger.confirmed && confirmed_then == self.ledger.confirmed)
        {
            if confirmed < self.ledger.confirmed {
                self.unconfirm_overtaken();
            }
            for (id, &mark) in asked.iter().zip(marks) {
                let Some(stream) = self.streams.iter().rposition(|it| it.id == *id) else {
                    continue;
                };
                let end = self.number_in(stream, u64::MAX).min(confirmed);
                self.note_passed(self.number_in(stream, mark) + 1..end + 1);
            }
            let ledger = self.edit_ledger();
            ledger.confirmed = confirmed;
            ledger.ages.unconfirm_after(confirmed);
            for (_, skip) in ledger.skipped.range_mut(confirmed + 1..) {
                if let Skip::DamagedAfterConfirmation = skip {
                    *skip = Skip::Unchecked;
                }
            }
            self.show_confirmed(0);
            self.settle_doubts(asked, marks);
        }
        self.is_looking_back = newest.is_none() && self.last_logged().is_some();
        let is_known = !self.is_looking_back && !self.needs_fence();
        if is_known {
            self.step_over_absent();
        }
        // A later write of its stream would hide whether the cloud has one that is in doubt.
        is_known && self.in_doubt().next().is_none()
    }

    fn settle_doubts(&mut self, asked: &[StreamId], marks: &[u64]) {
        if self.needs_fence() {
            return;
        }
        let verdict = |slot: &Slot| {
            let name = self.name(slot)?;
            let (_, &mark) = asked.iter().zip(marks).find(|(id, _)| **id == name.stream)?;
            Some((slot.number, name.seq <= mark))
        };
        for (number, is_logged) in Vec::from_iter(self.in_doubt().filter_map(verdict)) {
            self.edit_ledger().skipped.remove(&number);
            if !is_logged {
                self.step_over(number);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::log::{Line, Location, Stream};

    #[test]
    fn uploads_go_back_to_a_kept_write_that_another_copy_has_stepped_over() {
        let ids = [1, 2, 3].map(|byte| StreamId([byte; 12]));
        let mut table = WriteTable::default();
        // One write of each stream. The second can't be sent from this copy.
        for (base, id) in (0..).zip(ids) {
            let (key, location) = (Key(base), Location::default());
            table.push(
                Stream { id, base },
                Line { number: base + 1, key, location, is_delete: false },
            );
        }
        table.edit_ledger().skipped.insert(2, Skip::Damaged);

        table.take_marks(&ids, &[0, 7, 0], 0);
        assert_eq!(table.confirmed(), (0, None));
        table.take_marks(&ids, &[1, 7, 0], 0);
        assert_eq!(table.confirmed(), (2, Some(Position { stream: ids[0], seq: 1 })));
    }
}
