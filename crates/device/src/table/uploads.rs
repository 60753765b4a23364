//! Which writes to send, and what the cloud's marks say about them.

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
        self.slots[..self.position_after(self.ledger.confirmed)]
            .iter()
            .rfind(|s| self.is_sendable(s))
    }

    /// The number of the last confirmed write, and the name that the next upload must follow.
    pub fn confirmed(&self) -> (u64, Option<Position>) {
        (self.ledger.confirmed, self.last_confirmed().and_then(|slot| self.name(slot)))
    }

    /// The streams to ask about: that of the last confirmed write, and as many as fit after it.
    pub fn streams_to_ask(&self) -> Vec<StreamId> {
        let slot = self.last_confirmed().or_else(|| self.unsent().next());
        let first = slot.and_then(|slot| self.stream_position(slot.number));
        let streams = &self.streams[first.unwrap_or(self.streams.len())..];
        streams.iter().take(MAX_UPLOAD_STREAMS).map(|stream| stream.id).collect()
    }

    /// Takes the cloud's marks for `asked`. Each write is logged only after the one before it, so
    /// the newest mark speaks for all. If the cloud has none of these streams, and there are
    /// earlier writes, it returns false: they must be asked about next.
    pub fn take_marks(&mut self, asked: &[StreamId], marks: &[u64], confirmed_then: u64) -> bool {
        let find = |id: &StreamId| self.streams.iter().rposition(|stream| stream.id == *id);
        let mut logged = asked.iter().zip(marks).filter(|(_, mark)| **mark > 0);
        let newest =
            logged.next_back().and_then(|(id, &mark)| Some(self.number_in(find(id)?, mark)));
        let Some(confirmed) = newest.or_else(|| Some(self.streams[find(asked.first()?)?].base))
        else {
            return asked.is_empty();
        };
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
