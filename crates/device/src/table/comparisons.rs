//! Learning which of the folder's adds have met another folder's, whichever arrived first.
//!
//! A held add makes no version and no receipt. So each poll names the last slot in which the device's name
//! has written. If that write wasn't this folder's, it has a *twin*, and has the cloud compare their adds
//! after any write of either. A lone folder asks nothing.

use std::collections::BTreeMap;

use cellsync_protocol::MAX_UPLOAD_STREAMS;
use cellsync_protocol::v2::{Compared, Comparison, Overruled, Standing, Witness, WriteId};

use super::writes::only;
use super::{LogName, Slot, Table, WriteState};

/// The cloud looks only at a name's newest streams, so a poor link needn't carry them all.
const FEWEST_STREAMS: usize = 16;

impl Table {
    pub(super) fn compared(&self, region: &str) -> Compared {
        let first = Compared { through: self.heard.has_always_compared.then_some(0), twin_slot: 0 };
        self.heard.compared.get(region).copied().unwrap_or(first)
    }

    /// Takes the word of an upload's reply that only its own streams have written after `others_slot`.
    pub(super) fn note_upload(&mut self, witness: &Witness, others_slot: u64) {
        let Compared { through, twin_slot } = self.compared(&witness.region);
        if self.heard.history != Some(witness.history) || through >= Some(witness.position.slot) {
            return;
        }
        if twin_slot > 0 {
            self.uncompared.insert(witness.region.clone());
        } else if others_slot <= through.unwrap_or(0) {
            let compared = Compared { through: Some(witness.position.slot), twin_slot };
            self.heard.edit_lazily().compared.insert(witness.region.clone(), compared);
        }
    }

    /// Takes a poll's word on the name's last write. One that is under way may be the folder's own.
    pub(super) fn note_last_write(&mut self, standing: &Standing) {
        let (Some(slot), [Witness { history, region, .. }]) =
            (standing.last_write_slot, &standing.witnesses[..])
        else {
            return;
        };
        let Compared { through, twin_slot } = self.compared(region);
        if self.heard.history != Some(*history) || through >= Some(slot) || !self.has_sent_all() {
            return;
        }
        if self.logs().any(|(_, log)| !log.streams.is_empty()) {
            self.uncompared.insert(region.clone());
        } else {
            // With no adds to compare, it only has to know whether it has a twin.
            let twin_slot = if through.is_some() || twin_slot > 0 { slot } else { 0 };
            let compared = Compared { through: Some(slot), twin_slot };
            self.heard.edit_lazily().compared.insert(region.clone(), compared);
        }
    }

    /// Comes before the folder takes a new history, whose slots and winners may be others.
    pub(super) fn restart_comparisons(&mut self) {
        let heard = self.heard.edit();
        heard.has_always_compared = heard.history.is_none();
        heard.compared.values_mut().for_each(|it| it.through = None);
        for home in self.homes.values_mut() {
            for number in std::mem::take(&mut home.adds.notes.overwritten) {
                home.adds.unsaved.insert(only(number));
                // A region that has had no version has no receipts to judge the add again.
                for at in home.adds.positions(only(number)) {
                    let Slot { state, is_expired, .. } = home.adds.slots[at];
                    let is_ended = state == WriteState::EndedByCloud && !is_expired;
                    if is_ended && home.facts.receipts_through == 0 {
                        home.set_state(at, WriteState::Live);
                    }
                }
            }
        }
    }

    /// The last write of each of about `count` streams, the newest first.
    pub(super) fn newest_streams(&self, count: usize) -> Vec<WriteId> {
        let mut lasts = BTreeMap::new();
        for (_, log) in self.logs() {
            for (numbers, stream) in log.streams.iter() {
                let time = log.within(numbers.clone()).last().map(|slot| slot.time);
                let new = (time, stream.write_id(numbers.end - 1));
                let last = lasts.entry(stream.id).or_insert(new);
                *last = (new.0.max(last.0), new.1.max(last.1));
            }
        }
        let mut lasts = Vec::from_iter(lasts.into_values());
        lasts.sort_unstable();
        let count = count.clamp(FEWEST_STREAMS, MAX_UPLOAD_STREAMS);
        lasts.into_iter().rev().take(count).map(|(_, write)| write).collect()
    }

    /// Takes the answer to a check. A region that has given none is asked again at its next poll.
    pub fn take_comparisons(&mut self, device: &str, comparisons: Vec<Comparison>) {
        self.uncompared.clear();
        for Comparison { region, compared, has_more, conflicts, overruled } in comparisons {
            conflicts.into_iter().for_each(|conflict| self.note_conflict(device, conflict));
            overruled.into_iter().for_each(|loser| self.end_overruled(loser));
            // No reply may keep the folder asking for ever.
            if has_more && compared.through > self.compared(&region).through {
                self.uncompared.insert(region.clone());
            }
            self.heard.edit().compared.insert(region, compared);
        }
    }

    fn end_overruled(&mut self, Overruled { write, is_held }: Overruled) {
        let Some((LogName::Adds(region), number)) = self.last_of_its_key(write) else { return };
        self.count_loser(LogName::Adds(&region), number);
        let (now, home) = (self.clock.now, self.home_mut(&region));
        let at = home.adds.positions(only(number)).start;
        let state = home.adds.slots[at].state;
        if is_held && home.adds.notes.overwritten.insert(number) {
            home.adds.unsaved.insert(only(number));
            if state.is_held() || state == WriteState::Evicted {
                // A restore may lose the winner, and the original is then needed again.
                home.adds.retain_from(number, now);
                home.set_state(at, WriteState::EndedByCloud);
            }
        }
    }
}
