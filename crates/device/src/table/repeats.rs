//! Writes that the cloud may have under other names, or may lack though the marks have passed them.
//!
//! A ledger that is lost or has gone back doesn't know what uploads have stepped over, nor what was
//! logged again. And an add may be the app's retry of one that is absent. So the cloud is asked how
//! their ids stand. A write that would only repeat or undo another leaves its turn to a *stand-in*.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use cellsync_protocol::{AddsSince, Facts, Gap, Position, Question, Since};
use serde::{Deserialize, Serialize};

use super::{Ledger, Skip, Slot, WriteState, WriteTable};

/// A cloud that keeps generations leaves a question unanswered only if it fails to read something. So
/// writes go unasked once it has done that this many times in a row.
const MAX_UNANSWERED: u32 = 4;

/// The writes to ask about in their turn.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Suspects {
    /// The adds among these may be retries.
    retries: Range<u64>,
    /// These were unsent when the disk turned out to have gone back.
    pub of_old_disk: Range<u64>,
    /// Whether the cloud has said that uploads from this device step over writes.
    has_gaps: bool,
    /// The last write that was confirmed before the cloud went back. A restore may carry it over.
    pub once_confirmed: u64,
    /// The number and name that each unconfirmed write had at first, if it has been logged again.
    pub firsts: BTreeMap<u64, (u64, Position)>,
}

/// What this open has been told.
#[derive(Debug, Default)]
pub(super) struct Repeats {
    /// For each suspect, whether a stand-in goes in its place.
    pub verdicts: BTreeMap<u64, bool>,
    /// Whether the cloud has left a question about a passed write unanswered.
    pub is_unanswered: bool,
    /// How many inquiries in a row it has left so.
    unanswered: u32,
}

impl WriteTable {
    /// Takes the cloud's word on what uploads have stepped over. Call it before the marks are taken.
    pub fn take_gaps(&mut self, gaps: &[Gap]) {
        self.ledger_changed |= !std::mem::replace(&mut self.ledger.suspects.has_gaps, true);
        for Gap { stream, seqs } in gaps {
            let Some(at) = self.streams.iter().rposition(|it| it.id == *stream) else { continue };
            let [start, end] =
                [seqs.start, seqs.end].map(|seq| self.number_in(at, seq.saturating_sub(1)) + 1);
            self.note_passed(start..end);
            // Their marks would say that the cloud has them.
            for (_, skip) in self.ledger.skipped.range_mut(start..end.max(start)) {
                if let Skip::InDoubt = skip {
                    (*skip, self.ledger_changed) = (Skip::Passed, true);
                }
            }
        }
    }

    /// Notes that uploads have gone past the unconfirmed ones of these writes.
    pub(super) fn note_passed(&mut self, numbers: Range<u64>) {
        if self.ledger.suspects.has_gaps {
            let slots = self.within(numbers.start.max(self.ledger.confirmed + 1)..numbers.end);
            let news = slots.iter().filter(|slot| self.is_sendable(slot));
            for number in Vec::from_iter(news.map(|slot| slot.number)) {
                self.edit_ledger().skipped.insert(number, Skip::Passed);
            }
        }
    }

    pub(super) fn is_passed(&self, slot: &Slot) -> bool {
        matches!(self.ledger.skipped.get(&slot.number), Some(Skip::Passed))
    }

    /// The passed writes to ask about. That takes their keys, so they must be readable.
    pub(super) fn passed(&self) -> impl Iterator<Item = &Slot> {
        let skipped = self.ledger.skipped.keys().filter(|_| !self.repeats.is_unanswered);
        let readable = skipped.filter(|&&number| self.fault(number).is_none());
        readable.filter_map(|&number| self.slot(number)).filter(|slot| self.is_passed(slot))
    }

    /// Notes that an add may repeat one that the cloud has.
    pub(super) fn suspect_retry(&mut self, number: u64) {
        let (confirmed, retries) = (self.ledger.confirmed, &mut self.ledger.suspects.retries);
        let start = if retries.end > confirmed + 1 { retries.start.min(number) } else { number };
        if number > confirmed {
            *retries = start..retries.end.max(number + 1);
        }
    }

    /// Whether a write mustn't be sent until the cloud has been asked about it.
    pub fn awaits_verdict(&self, slot: &Slot) -> bool {
        let Suspects { retries, of_old_disk, .. } = &self.ledger.suspects;
        let may_be_retry = retries.contains(&slot.number) && self.as_add(slot).is_some();
        // A backup may owe a write that has been sent since, or a delete whose key has been added.
        let is_late = self.first_name(slot.number).is_some();
        (may_be_retry || is_late || of_old_disk.contains(&slot.number))
            && !self.repeats.verdicts.contains_key(&slot.number)
    }

    pub fn has_stand_in(&self, number: u64) -> bool {
        self.repeats.verdicts.get(&number) == Some(&true)
    }

    /// At most `limit` writes to ask about now. An id's facts hold only until its next write is sent.
    pub fn to_compare(&self, limit: usize) -> Vec<Slot> {
        let mut keys = BTreeSet::new();
        let next = self.sendable_after(self.ledger.confirmed);
        // Only its name can count against such a delete.
        let stands_alone =
            |slot: &Slot| self.as_add(slot).is_none() && self.question(slot) == Question::default();
        let next = next.take_while(|slot| {
            self.awaits_verdict(slot) && (keys.insert(slot.key) || stands_alone(slot))
        });
        self.passed().chain(next).take(limit).copied().collect()
    }

    /// The add whose content stands for a write: its own, or else the one that it deleted.
    pub fn add_of(&self, slot: &Slot) -> Option<u64> {
        let is_add = |it: &&Slot| it.key == slot.key && it.state != WriteState::Delete;
        let deleted = || Some(self.within(0..slot.number).iter().rfind(is_add)?.number);
        self.as_add(slot).or_else(deleted)
    }

    /// Notes that the write `number` is an `earlier` one, logged again.
    pub(super) fn note_first(&mut self, number: u64, earlier: u64) {
        let own = self.slot(earlier).and_then(|it| Some((earlier, self.name(it)?)));
        let firsts = &mut self.edit_ledger().suspects.firsts;
        let first = firsts.get(&earlier).copied().or(own);
        firsts.extend(first.map(|first| (number, first)));
    }

    /// Drops those notes once the cloud has the writes.
    pub fn forget_firsts(&mut self) {
        let Ledger { suspects, skipped, confirmed, .. } = &mut self.ledger;
        suspects.firsts.retain(|it, _| *it > *confirmed || skipped.contains_key(it));
    }

    /// The name that a write had at first, if it has been logged again.
    pub fn first_name(&self, number: u64) -> Option<Position> {
        self.ledger.suspects.firsts.get(&number).map(|&(_, name)| name)
    }

    /// That, or else its own.
    pub fn earliest_name(&self, slot: &Slot) -> Option<Position> {
        self.first_name(slot.number).or_else(|| self.name(slot))
    }

    /// What the cloud needs to know, to answer for a write.
    pub fn question(&self, slot: &Slot) -> Question {
        let (first_name, since) = (self.first_name(slot.number), self.unknown_since(slot));
        let last = self.newest(slot.key).and_then(|last| self.earliest_name(last));
        let last_name = last.filter(|&last| Some(last) != self.earliest_name(slot));
        Question { first_name, last_name, since, adds_since: self.adds_since(slot) }
    }

    /// From where on the device's adds are sure to be later than a delete, whichever disk made them.
    fn adds_since(&self, slot: &Slot) -> Option<AddsSince> {
        let Suspects { firsts, of_old_disk, .. } = &self.ledger.suspects;
        let own_name = self.name(slot).filter(|_| slot.state == WriteState::Delete)?;
        let (first, name) = firsts.get(&slot.number).copied().unwrap_or((slot.number, own_name));
        let is_old = of_old_disk.contains(&first) && !self.is_passed(slot);
        let is_logged = |it: &&Slot| it.number <= self.ledger.confirmed && !self.is_withheld(it);
        // The disk may have gone back between two streams, and a write that isn't kept may be the add.
        let earlier = self.within(0..if is_old { of_old_disk.start } else { first });
        let before = earlier.iter().rfind(is_logged).filter(|it| {
            self.stream_of(it).is_some_and(|stream| stream.id == name.stream)
                && self.within(it.number..first).len() as u64 == first - it.number
        });
        let later = self.within(first + 1..self.ledger.confirmed + 1);
        let write = self.name(before.or_else(|| later.iter().find(is_logged))?)?;
        let deleted = self.add_of(slot).and_then(|add| self.earliest_name(self.slot(add)?));
        Some(AddsSince { write, deleted })
    }

    /// From where on the history of a write's id is unknown to this ledger, if any is.
    fn unknown_since(&self, slot: &Slot) -> Option<Since> {
        let (Ledger { suspects, out_of_turn, confirmed, .. }, number) = (&self.ledger, slot.number);
        let end = if self.is_passed(slot) {
            number
        } else if suspects.of_old_disk.contains(&number) {
            suspects.of_old_disk.start
        } else {
            // A backup may owe what its folder has since logged again, in the same generation.
            out_of_turn.contains(&number).then_some(number.min(confirmed + 1))?
        };
        let is_in_turn = |it: &&Slot| !self.is_withheld(it) && !out_of_turn.contains(&it.number);
        let logged = self.within(0..end).iter().rfind(is_in_turn).filter(|logged| {
            // A write that isn't kept may have been a delete of its key. And one of a stream that the
            // cloud has never seen may have been made after the disk went back.
            self.within(logged.number..number).len() as u64 == number - logged.number
                && (!suspects.of_old_disk.contains(&number)
                    || self.is_passed(slot)
                    || self.stream_of(logged) == self.stream_of(slot))
        });
        let start = logged.or(self.is_passed(slot).then_some(slot))?;
        let between = self.within(logged.map_or(0, |it| it.number) + 1..number).iter();
        let deletes = between.filter(|it| it.key == slot.key && it.state == WriteState::Delete);
        Some(Since { write: self.name(start)?, own_deletes: deletes.count() as u64 })
    }

    /// Takes the cloud's answers about those writes.
    pub fn take_facts(&mut self, writes: &[Position], answers: &[u64]) {
        self.repeats.verdicts = self.repeats.verdicts.split_off(&(self.ledger.confirmed + 1));
        let is_answered = answers.iter().any(|&answer| Facts::from_answer(answer).is_some());
        let unanswered = if is_answered { 0 } else { self.repeats.unanswered.saturating_add(1) };
        self.repeats.unanswered = unanswered;
        if self.may_send_overtaken() && (1..MAX_UNANSWERED).contains(&unanswered) {
            return;
        }
        for (&name, &answer) in writes.iter().zip(answers) {
            let Some(&slot) = self.named(name) else { continue };
            match Facts::from_answer(answer) {
                Some(facts) if self.is_passed(&slot) || self.is_sendable(&slot) => {
                    self.judge(&slot, facts)
                }
                None if self.is_passed(&slot) => self.repeats.is_unanswered = true,
                _ => self.send_unasked(slot.number),
            }
        }
    }

    /// Lets a suspect go as it is. A capture that arrives twice does less harm than one that is lost.
    pub fn send_unasked(&mut self, number: u64) {
        self.repeats.verdicts.insert(number, false);
    }

    fn judge(&mut self, slot: &Slot, facts: Facts) {
        let (number, is_passed) = (slot.number, self.is_passed(slot));
        let is_replaced = facts.is_replaced
            && is_passed
            && self.unknown_since(slot).is_some_and(|it| it.own_deletes == 0);
        // Sending it could undo a later write to its id.
        let is_late = match slot.state {
            WriteState::Delete => {
                facts.is_logged || facts.is_added || (facts.is_touched && !facts.is_there)
            }
            _ => !facts.is_repeat && (facts.is_touched || facts.is_logged || is_replaced),
        };
        let is_add = slot.state != WriteState::Delete;
        if is_add && is_late {
            self.set_state(self.position_after(number) - 1, WriteState::Deleted);
            let ledger = self.edit_ledger();
            ledger.replaced.insert(number);
            ledger.skipped.insert(
                number,
                if facts.is_there || facts.is_logged { Skip::Repeated } else { Skip::Damaged },
            );
        } else if !is_passed {
            let is_retry = facts.is_repeat && self.as_add(slot).is_some();
            self.repeats.verdicts.insert(number, is_late || is_retry);
        } else if is_late {
            self.edit_ledger().skipped.remove(&number);
        } else {
            // A repeat is logged again too, for the receipt that its stand-in gets.
            self.edit_ledger().skipped.insert(number, Skip::Damaged);
        }
    }
}
