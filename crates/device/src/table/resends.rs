//! What the device tells the cloud of the writes that a restore has lost, so that they count as at first.

use cellsync_protocol::StreamId;
use cellsync_protocol::v2::{Resent, SeqSet, Standing};
use cellsync_sync::Statuses;

use super::writes::only;
use super::{Home, Table};

impl Home {
    /// Notes which of the adds that `statuses` are about to confirm are held.
    pub(super) fn note_held(&mut self, statuses: &Statuses) {
        let holding = statuses.iter().filter(|(_, status)| status.is_held == Some(true));
        let (logged, _) = self.adds.logged_and_missing(&Vec::from_iter(holding.cloned()));
        for numbers in &logged & &self.adds.unconfirmed {
            self.facts.edit().held.get_or_insert_default().insert(numbers);
        }
    }

    /// Takes a receipt's word that an add is shared, as its region may have changed its mode since.
    pub(super) fn note_shared(&mut self, number: u64) {
        if let Some(held) = self.facts.held.as_ref().filter(|held| held.contains(number)) {
            let others = SeqSet::from_iter([0..number, number + 1..u64::MAX]);
            self.facts.edit().held = Some(held.intersection(&others));
        }
    }
}

impl Table {
    /// Keeps the time of the last reply before each restore that may have lost writes.
    pub(super) fn note_contact(&mut self, &Standing { time_floor, store_ms, .. }: &Standing) {
        // A reply of the lost history may come late.
        if self.heard.last_reply.is_some_and(|(floor, _)| floor > time_floor) {
            return;
        }
        let last = self.heard.edit_lazily().last_reply.replace((time_floor, store_ms));
        // Only such a restore moves the floor.
        if let Some((_, store_ms)) = last.filter(|&(floor, _)| floor < time_floor) {
            self.heard.edit().before_loss_ms = Some(store_ms);
        }
    }

    /// See [`cellsync_sync::Tablet::resent`].
    pub fn resent(&self, sent: &[(StreamId, SeqSet)]) -> Option<Resent> {
        let (store_ms, last_lost) = self.heard.before_loss_ms.zip(self.heard.last_lost)?;
        let mut resent = Resent { store_ms, ..Resent::default() };
        for (log, writes) in self.logs() {
            let held = log.home().and_then(|region| self.home(region).facts.held.as_ref());
            for (stream, seqs) in sent {
                let mut were_held = SeqSet::default();
                for at in seqs.ranges().flat_map(|seqs| writes.positions_in(*stream, seqs)) {
                    let slot = &writes.slots[at];
                    if slot.time <= last_lost && writes.time_of(slot) <= self.heard.time_floor {
                        resent.time = resent.time.max(writes.time_of(slot));
                    }
                    if held.is_some_and(|held| held.contains(slot.number)) {
                        were_held.insert(only(writes.write_id(slot).seq));
                    }
                }
                resent.held.extend(were_held.last().map(|_| (*stream, were_held)));
            }
        }
        (resent.time > 0 || !resent.held.is_empty()).then_some(resent)
    }
}
