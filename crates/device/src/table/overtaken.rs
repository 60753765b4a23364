//! Adds that the cloud lacks, and whose keys have been written again since.
//!
//! The feed is owed every add, but logging such a one again would undo the later write. So it is sent
//! as *overtaken*, to the feed alone. Its name there follows from its own, so it arrives once.

use std::collections::BTreeMap;

use cellsync_protocol::StreamId;
use serde::{Deserialize, Serialize};

use super::{Skip, Slot, WriteState, WriteTable};
use crate::log::{Fault, Line};

/// A later add of a key that may be the same capture: the app's retry while the first was absent, or
/// the first logged again just before a crash.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Successor {
    Kept(u64),
    /// With its [digest](crate::log::Original::digest).
    Forgotten(u64),
}

impl Slot {
    /// Whether it is an add that a later write to its id has ended.
    pub(super) fn has_ended(&self) -> bool {
        matches!(self.state, WriteState::Deleted | WriteState::EndedByCloud)
    }
}

impl WriteTable {
    /// The overtaken adds that can be sent now.
    pub fn overtaken(&self) -> impl Iterator<Item = &Slot> {
        let can_compare = |slot: &Slot| match self.successor(slot.number) {
            Some(Successor::Kept(later)) => {
                self.fault(later) != Some(Fault::Unreadable)
                    && !self.has_absent(&(later..later + 1))
            }
            _ => true,
        };
        self.owed().filter(move |slot| {
            slot.has_ended()
                && self.is_ready(slot)
                && !self.fence.is_unsupported()
                && can_compare(slot)
        })
    }

    /// How many of them wait for the cloud to be upgraded.
    pub fn waiting_for_upgrade(&self) -> u64 {
        let is_waiting = |it: &&Slot| it.has_ended() && self.is_ready(it) && !self.is_last_add(it);
        self.owed().filter(|_| self.fence.is_unsupported()).filter(is_waiting).count() as u64
    }

    /// Whether this add can be logged again with its delete, for a cloud that takes no overtaken adds.
    pub(super) fn is_last_add(&self, slot: &Slot) -> bool {
        self.newest(slot.key).is_some_and(|newest| newest.state == WriteState::Delete)
            && slot.state == WriteState::Deleted
            && !self.is_replaced(slot)
    }

    fn is_replaced(&self, slot: &Slot) -> bool {
        self.ledger.replaced.contains(&slot.number)
            || self.replaced_deletes.get(&slot.key).is_some_and(|&delete| delete > slot.number)
    }

    pub(super) fn note_replaced(&mut self) {
        let skipped = self.ledger.skipped.iter().filter(|(_, skip)| skip.may_be_owed());
        let replaced = skipped.filter_map(|(&number, _)| self.slot(number)).filter(|it| {
            (it.has_ended() || it.state == WriteState::Delete) && self.is_replaced(it)
        });
        // A delete that a later one has repeated would be owed again whenever that is absent.
        let is_repeated = |slot: &&Slot| {
            let later = self.newest(slot.key).filter(|later| later.number > slot.number);
            slot.state == WriteState::Delete && later.is_some_and(|it| self.is_confirmed(it.number))
        };
        let skipped = self.ledger.skipped.keys().filter_map(|&number| self.slot(number));
        let repeated = Vec::from_iter(skipped.filter(is_repeated).map(|slot| slot.number));
        let replaced = Vec::from_iter(replaced.map(|it| it.number).chain(repeated.iter().copied()));
        for number in repeated {
            // Nor may it be logged again before a later add, and end the capture that has followed it.
            if let Some(skip) = self.ledger.skipped.get_mut(&number).filter(|it| it.may_be_owed()) {
                *skip = Skip::Repeated;
            }
        }
        let (ledger, deletes) = (&mut self.ledger, self.replaced_deletes.values());
        let is_unsent = |it: &&u64| **it > ledger.confirmed || ledger.skipped.contains_key(it);
        ledger.replaced.extend(deletes.filter(is_unsent).copied().chain(replaced));
    }

    pub fn successor(&self, number: u64) -> Option<Successor> {
        self.ledger.successors.get(&number).copied()
    }

    /// The last owed add of each key.
    fn owed_adds(&self) -> BTreeMap<cellsync_codec::Key, u64> {
        let adds = self.owed().filter(|slot| slot.state != WriteState::Delete);
        adds.map(|slot| (slot.key, slot.number)).collect()
    }

    /// Notes the adds that the ledger hasn't seen, and that may be owed ones logged again.
    pub(super) fn note_unseen_successors(&mut self) {
        let mut owed = self.owed_adds();
        let unseen = self.after(self.saved).iter().filter(|it| it.state != WriteState::Delete);
        let pairs = unseen.filter_map(|it| Some((owed.remove(&it.key)?, it.number)));
        for (first, later) in Vec::from_iter(pairs.filter(|(first, later)| first < later)) {
            self.ledger.successors.entry(first).or_insert(Successor::Kept(later));
        }
    }

    /// Takes in a call that logs owed writes again, before its `lines` are pushed.
    pub fn note_logged_again(&mut self, lines: &[Line]) {
        let owed = self.owed_adds();
        for (at, line) in lines.iter().enumerate() {
            let earlier = match line.is_delete {
                false => owed.get(&line.key).copied(),
                // It must end the add that is logged again with it, whatever came before.
                true if at > 0 && lines[at - 1].key == line.key => None,
                true => {
                    self.last_delete(line.key).filter(|it| self.ledger.skipped.contains_key(it))
                }
            };
            earlier.into_iter().for_each(|earlier| self.note_first(line.number, earlier));
        }
        for line in lines.iter().filter(|line| !line.is_delete) {
            let ledger = self.edit_ledger();
            ledger.skipped.extend(owed.get(&line.key).map(|&first| (first, Skip::Repeated)));
            ledger.out_of_turn.insert(line.number);
        }
    }

    fn last_delete(&self, key: cellsync_codec::Key) -> Option<u64> {
        let newest = self.newest(key).filter(|slot| slot.state == WriteState::Delete);
        newest.map(|slot| slot.number).or(self.replaced_deletes.get(&key).copied())
    }

    /// Notes that an add's successor is the same capture.
    pub fn note_repeated(&mut self, number: u64) {
        if let Some(Successor::Kept(later)) = self.successor(number) {
            self.ledger.out_of_turn.insert(later);
        }
        self.edit_ledger().skipped.insert(number, Skip::Repeated);
    }

    /// Takes in that the cloud has these streams of overtaken adds.
    pub(super) fn confirm_overtaken(&mut self, streams: &[StreamId]) {
        let is_among = |slot: &&Slot| {
            self.earliest_name(slot).is_some_and(|it| streams.contains(&it.overtaken().stream))
        };
        let after = self.last;
        for number in Vec::from_iter(self.owed().filter(is_among).map(|slot| slot.number)) {
            self.edit_ledger().skipped.insert(number, Skip::InFeed { after });
            // If the cloud goes back, it must be sent under this name again, which a restore carries over.
            self.ledger.replaced.insert(number);
            self.set_state(self.position_after(number) - 1, WriteState::Deleted);
        }
    }

    /// Notes that the cloud has gone back, and has overtaken adds sent again.
    pub(super) fn unconfirm_overtaken(&mut self) {
        self.repeats.verdicts.clear();
        let ledger = self.edit_ledger();
        ledger.suspects.once_confirmed = ledger.suspects.once_confirmed.max(ledger.confirmed);
        for skip in ledger.skipped.values_mut() {
            if let Skip::InFeed { .. } = skip {
                *skip = Skip::Damaged;
            }
        }
    }
}
