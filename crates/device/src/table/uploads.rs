//! Which writes to send, and what the cloud's marks say about them.

use std::iter::successors;

use cellsync_protocol::{MAX_UPLOAD_STREAMS, Position, StreamId};

use super::{Skip, Slot, WriteTable};

impl WriteTable {
    fn is_sendable(&self, slot: &Slot) -> bool {
        !self.ledger.skipped.contains_key(&slot.number)
    }

    /// Whether the cloud lacks this write, even once later ones are confirmed.
    pub(super) fn is_withheld(&self, slot: &Slot) -> bool {
        matches!(self.ledger.skipped.get(&slot.number), Some(Skip::Refused { .. } | Skip::Damaged))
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

    /// The writes to upload, in order.
    pub fn unsent(&self) -> impl Iterator<Item = &Slot> {
        self.sendable_after(self.ledger.confirmed)
    }

    /// The writes above `number` that uploads don't step over.
    pub fn sendable_after(&self, number: u64) -> impl Iterator<Item = &Slot> {
        self.after(number).iter().filter(|slot| self.is_sendable(slot))
    }

    /// How many writes the cloud has yet to confirm.
    pub fn pending(&self) -> u64 {
        let confirmed = self.ledger.confirmed;
        let skipped = self.ledger.skipped.range(confirmed + 1..);
        let skipped = skipped.filter(|(number, _)| self.slot(**number).is_some()).count();
        (self.after(confirmed).len() - skipped + self.refusals().count()) as u64
    }

    /// Whether this is a capture that the cloud has yet to confirm, or has refused.
    pub fn is_pending(&self, slot: &Slot) -> bool {
        slot.is_live() && (slot.number > self.ledger.confirmed || self.is_refused(slot))
    }

    /// Those captures.
    pub fn pending_captures(&self) -> impl Iterator<Item = &Slot> {
        let refused = self
            .refusals()
            .map(|(slot, ..)| slot)
            .filter(|slot| slot.number <= self.ledger.confirmed);
        refused.chain(self.after(self.ledger.confirmed)).filter(|slot| self.is_pending(slot))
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

    fn last_sendable(&self, upto: u64) -> Option<&Slot> {
        self.slots[..self.position_after(upto)].iter().rfind(|slot| self.is_sendable(slot))
    }

    /// The number of the last confirmed write, and the name that the next upload must follow.
    pub fn confirmed(&self) -> (u64, Option<Position>) {
        (self.ledger.confirmed, self.last_confirmed().and_then(|slot| self.name(slot)))
    }

    /// The streams to ask about: that of the last confirmed write, and as many as fit of those that
    /// have writes to send.
    pub fn streams_to_ask(&self) -> Vec<StreamId> {
        let first = self.last_confirmed().or_else(|| self.unsent().next());
        let next = |&stream: &usize| {
            self.stream_position(
                self.sendable_after(self.number_in(stream, u64::MAX)).next()?.number,
            )
        };
        let streams = successors(first.and_then(|slot| self.stream_position(slot.number)), next);
        streams.take(MAX_UPLOAD_STREAMS).map(|stream| self.streams[stream].id).collect()
    }

    /// Takes the cloud's marks for `asked`. Each write is logged only after the one before it, so
    /// the newest mark speaks for all. If the cloud has none of these streams, and there are
    /// earlier writes, it returns false: they must be asked about next.
    pub fn take_marks(&mut self, asked: &[StreamId], marks: &[u64], confirmed_then: u64) -> bool {
        let find = |id: &StreamId| self.streams.iter().rposition(|stream| stream.id == *id);
        let mut logged = asked.iter().zip(marks).filter(|(_, mark)| **mark > 0);
        let newest =
            logged.next_back().and_then(|(id, &mark)| Some(self.number_in(find(id)?, mark)));
        let Some(mut confirmed) = newest.or_else(|| Some(self.streams[find(asked.first()?)?].base))
        else {
            return asked.is_empty();
        };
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
            let ledger = self.edit_ledger();
            ledger.confirmed = confirmed;
            ledger.ages.unconfirm_after(confirmed);
            for (_, skip) in ledger.skipped.range_mut(confirmed + 1..) {
                if let Skip::DamagedAfterConfirmation = skip {
                    *skip = Skip::Damaged;
                }
            }
        }
        newest.is_some() || self.last_confirmed().is_none()
    }
}

#[cfg(test)]
mod tests {
    use cellsync_codec::Key;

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
