//! Writes that an open didn't find in the log, so that not even their keys are known.
//!
//! Their file may be away or unreadable for now. The ledger keeps their states, and what has happened
//! since that may concern them, so that they take their places again if they turn up.

#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use cellsync_codec::Key;
use cellsync_protocol::{Position, Receipt};
use serde::{Deserialize, Serialize};

use super::faults::{Noted, Retry};
use super::missed::{Event, Events, Finds, Missed};
use super::written_off::Unanswered;
use super::{Ledger, Skip, Slot, Successor, WriteState, WriteTable};
use crate::log::{Contents, Fault, Found, Line, Segment, UNSEEN_WRITES};

/// Ends the reports of damage that no returning write can take back.
const PERMANENT: &str = "; the damage is permanent";

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Absence {
    /// By rising number.
    runs: Vec<Run>,
    missed: Missed,
    /// The records that were hidden when they went missing, and that no other write hides.
    hidden: BTreeSet<Key>,
    /// The records whose deletes were unsent then, and haven't been logged again.
    deleted: BTreeMap<Key, Unsent>,
}

/// The last writes to a key, which the cloud lacks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Unsent {
    Delete,
    /// A delete, and then an add.
    Correction,
}

impl Absence {
    pub(super) fn is_empty(&self) -> bool {
        self.runs.is_empty()
    }
}

/// Absent writes of which the same is known.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct Run {
    numbers: Range<u64>,
    state: WriteState,
    evidence: Evidence,
    is_confirmed: bool,
    /// Whether later writes may have been uploaded without them.
    is_passed: bool,
    /// An older release has uploaded a later write of the stream with this base, so its mark says
    /// nothing of them.
    hidden_after: Option<u64>,
    /// Receipts had covered the writes up to this one before the event `first_missed`.
    covered: u64,
    first_missed: usize,
    /// Whether they can be read, and wait for word of what has happened since.
    is_held: bool,
    noted: Noted,
}

/// Why writes are thought to exist.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum Evidence {
    /// The ledger had them.
    Ledger,
    /// The log has room for them, where it couldn't be read.
    Room,
    /// The same, but nothing suggests that the room has any.
    EmptyRoom,
    /// The same, but its file won't open, so nothing tells either way.
    UnknownRoom,
    /// An older release forgot them before their time.
    WrittenOff,
    /// An older release forgot them, and their time is over. They are sought once, since only their
    /// streams' marks can tell whether that was right.
    Expired,
}

impl Evidence {
    fn is_forgotten(self) -> bool {
        matches!(self, Evidence::WrittenOff | Evidence::Expired)
    }
}

impl Run {
    fn overlaps(&self, numbers: &Range<u64>) -> bool {
        self.numbers.start < numbers.end && numbers.start < self.numbers.end
    }

    /// Whether the cloud may lack them, and the disk may yet give them.
    fn is_unsent(&self) -> bool {
        !self.is_confirmed && self.noted.fault == Fault::Unreadable
    }

    fn is_room(&self) -> bool {
        matches!(self.evidence, Evidence::Room | Evidence::EmptyRoom | Evidence::UnknownRoom)
    }

    /// How many writes it has at least.
    fn count(&self) -> u64 {
        match self.evidence {
            Evidence::Room if WriteTable::is_unseen_end(&self.numbers) => 1,
            Evidence::Ledger | Evidence::Room => self.numbers.end - self.numbers.start,
            Evidence::EmptyRoom
            | Evidence::UnknownRoom
            | Evidence::WrittenOff
            | Evidence::Expired => 0,
        }
    }

    /// Whether it has captures that searches should cover, and the disk may yet give.
    fn is_lacked(&self) -> bool {
        (self.count() > 0 || self.evidence == Evidence::UnknownRoom)
            && self.is_searched()
            && self.noted.fault == Fault::Unreadable
    }

    fn is_searched(&self) -> bool {
        matches!(self.state, WriteState::Live | WriteState::Unreadable)
    }
}

/// What is left of `numbers` without `taken`, which rise and lie within it.
fn without(
    numbers: Range<u64>,
    taken: impl Iterator<Item = u64>,
) -> impl Iterator<Item = Range<u64>> {
    let mut start = numbers.start;
    let gaps =
        taken.chain([numbers.end]).map(move |end| std::mem::replace(&mut start, end + 1)..end);
    gaps.filter(|gap| !gap.is_empty())
}

impl WriteTable {
    /// Notes the writes that the log lacks, and returns how many of them the ledger had.
    pub(super) fn note_absent(&mut self, contents: &Contents) -> u64 {
        let (written, mut start, mut expected) = (self.ledger.written(), 1, Vec::new());
        for &(count, state) in &self.ledger.states {
            match state {
                Some(state) => expected.push((start..start + count, state, Evidence::Ledger)),
                None if !self.ledger.is_current => {
                    let (end, kept) = (start + count, self.ledger.ages.expired + 1);
                    expected.push((start.max(kept)..end, WriteState::Live, Evidence::WrittenOff));
                    if self.ledger.offered {
                        expected.push((start..end.min(kept), WriteState::Live, Evidence::Expired));
                    }
                }
                None => {}
            }
            start += count;
        }
        // A file that is missing altogether may have had more writes than the ledger had seen.
        let has_lost_end = self.slot(self.last).is_none()
            && self.last == written
            && self.ledger.states.last().is_some_and(|(_, state)| state.is_some())
            && contents.segments.last().is_none_or(|newest| newest.fault.is_none());
        let present = contents.segments.last().map(Segment::name);
        let newest = present.max(self.ledger.segments.last().copied());
        let has_lost_end = has_lost_end || newest > present;
        // An earlier open may have left numbers free for that same segment.
        let last = self.last.max(newest.map_or(0, |(_, first)| first));
        let is_unseen = |run: &Run| run.is_room() && run.numbers.end > last;
        let mut unread: Vec<_> = (contents.segments.iter().enumerate())
            .filter(|(_, segment)| segment.fault == Some(Fault::Unreadable))
            .map(|(at, segment)| {
                let end = contents.segments.get(at + 1).map_or(self.last + 1, |next| next.first);
                segment.first.max(written + 1)..end
            })
            .collect();
        // Without its ledger, a log's gaps may be of writes that it has forgotten.
        if self.ledger.is_current {
            unread.clear();
            unread.push(written + 1..self.last + 1);
        }
        if (contents.has_unread_end || has_lost_end)
            && !self.ledger.absence.runs.iter().any(is_unseen)
        {
            let is_longer =
                contents.segments.last().zip(self.ledger.newest_bytes).is_some_and(
                    |(newest, bytes)| newest.size > bytes + contents.late_delete_bytes,
                );
            let has_unseen = is_longer || newest.is_some_and(|(_, first)| first > written);
            let has_size =
                newest == present && contents.segments.last().is_some_and(|it| it.size > 0);
            let evidence = match (has_unseen, has_size) {
                (true, _) => Evidence::Room,
                (false, true) => Evidence::EmptyRoom,
                (false, false) => Evidence::UnknownRoom,
            };
            let numbers = self.last + 1..self.last + 1 + UNSEEN_WRITES;
            expected.push((numbers, WriteState::Live, evidence));
            self.last += UNSEEN_WRITES;
        }
        expected.extend(unread.into_iter().map(|it| (it, WriteState::Live, Evidence::Room)));

        let (mut runs, mut lost, ledger) = (Vec::new(), 0, &self.ledger);
        let noted = Noted { fault: Fault::Unreadable, since_ms: ledger.ages.now_ms };
        let (covered, first_missed) = (ledger.covered, ledger.absence.missed.count());
        for (Range { start, end }, state, evidence) in expected {
            let unconfirmed = ledger.confirmed + 1;
            let unsure = match evidence {
                Evidence::Ledger | Evidence::Expired => unconfirmed,
                Evidence::Room | Evidence::EmptyRoom | Evidence::UnknownRoom => 0,
                Evidence::WrittenOff => unconfirmed.min(ledger.confirmed_before_damage() + 1),
            };
            for numbers in [
                start..end.min(unsure),
                start.max(unsure)..end.min(unconfirmed),
                start.max(unconfirmed)..end,
            ] {
                if numbers.is_empty() {
                    continue;
                }
                let is_behind = numbers.start < unconfirmed;
                // Uploads went on after those that were written off, and their receipts are gone.
                let is_stale = is_behind && evidence.is_forgotten();
                let state = if is_stale { WriteState::Evicted } else { state };
                let is_confirmed = numbers.start < unsure;
                let kept = self.within(numbers.clone()).iter().map(|slot| slot.number);
                let gaps = without(numbers, kept);
                for (numbers, is_passed) in gaps.flat_map(|gap| self.split_at_unsent(gap)) {
                    let is_confirmed = is_confirmed && !is_passed;
                    lost += (numbers.end - numbers.start) * u64::from(evidence == Evidence::Ledger);
                    let next = self.after(numbers.end - 1).first();
                    let next = next.filter(|it| it.number < unconfirmed);
                    let stream = next.and_then(|it| self.stream_of(it)).filter(|_| is_stale);
                    runs.push(Run {
                        hidden_after: stream.map(|stream| stream.base),
                        numbers,
                        state,
                        evidence,
                        is_confirmed,
                        is_passed: is_behind && (!is_confirmed || evidence == Evidence::Expired),
                        covered,
                        first_missed,
                        is_held: false,
                        noted,
                    });
                }
            }
        }
        if lost > 0 {
            let hidden = self.ledger.hidden_keys.iter().flat_map(|hidden| &hidden.keys);
            let mut hidden = BTreeSet::from_iter(hidden.copied());
            let hides = |slot: &&Slot| {
                slot.is_live()
                    || (slot.state == WriteState::Delete && slot.number > self.ledger.covered)
            };
            self.slots.iter().filter(hides).for_each(|slot| _ = hidden.remove(&slot.key));
            self.ledger.absence.hidden.append(&mut hidden);
            self.ledger.absence.deleted.extend(self.ledger.unsent_deletes.iter().copied());
        }
        if !runs.is_empty() {
            let all = &mut self.edit_ledger().absence.runs;
            all.extend(runs);
            all.sort_by_key(|run| run.numbers.start);
        }
        lost
    }

    /// Whether these absent numbers are the ones left free after an end that couldn't be read.
    pub fn is_unseen_end(numbers: &Range<u64>) -> bool {
        numbers.end - numbers.start > UNSEEN_WRITES / 2
    }

    /// Parts absent writes by whether uploads have gone past them, and they are still to be sent.
    fn split_at_unsent(&self, numbers: Range<u64>) -> Vec<(Range<u64>, bool)> {
        let skipped = self.ledger.skipped.range(numbers.clone());
        let unsent = skipped.filter(|&(&number, skip)| {
            (skip.may_be_owed() || matches!(skip, Skip::Refused { .. }))
                && !self.is_destroyed(number)
        });
        let unsent = Vec::from_iter(unsent.map(|(&number, _)| number));
        let others = without(numbers, unsent.iter().copied()).map(|gap| (gap, false));
        let runs = unsent.chunk_by(|a, b| a + 1 == *b).map(|run| run[0]..run[run.len() - 1] + 1);
        runs.map(|run| (run, true)).chain(others).collect()
    }

    /// Whether any of these writes is absent.
    pub fn has_absent(&self, numbers: &Range<u64>) -> bool {
        self.ledger.absence.runs.iter().any(|run| run.overlaps(numbers))
    }

    /// How many of the writes that the ledger has seen are absent.
    pub fn absent_of_ledger(&self) -> u64 {
        let runs = self.ledger.absence.runs.iter();
        runs.filter(|run| run.evidence == Evidence::Ledger).map(Run::count).sum()
    }

    /// Whether the cloud may lack any absent write.
    pub(super) fn has_unconfirmed_absent(&self) -> bool {
        let confirmed = self.ledger.confirmed;
        self.ledger
            .absence
            .runs
            .iter()
            .any(|run| !run.is_confirmed || run.numbers.end > confirmed + 1)
    }

    /// Whether any of these absent writes can be read, and has yet to be taken back.
    pub fn has_held(&self, numbers: &Range<u64>) -> bool {
        self.ledger.absence.runs.iter().any(|run| run.is_held && run.overlaps(numbers))
    }

    /// The numbers of the absent writes to look for.
    pub fn to_seek(&self, retry: Retry) -> Vec<Range<u64>> {
        let is_due = |run: &&Run| retry == Retry::All || self.is_awaited(&run.noted);
        self.ledger.absence.runs.iter().filter(is_due).map(|run| run.numbers.clone()).collect()
    }

    pub(super) fn absent_and_awaited(&self) -> u64 {
        let runs = self.ledger.absence.runs.iter();
        runs.filter(|run| run.is_unsent() && self.is_awaited(&run.noted)).map(Run::count).sum()
    }

    pub(super) fn absent_and_pending(&self) -> u64 {
        let pending = self.ledger.absence.runs.iter().filter(|run| {
            run.is_unsent() && (run.state != WriteState::Deleted || self.is_awaited(&run.noted))
        });
        pending.map(Run::count).sum()
    }

    pub fn lacks_absent_captures(&self) -> bool {
        self.ledger.absence.runs.iter().any(Run::is_lacked)
    }

    /// Whether an absent write may be what hides the record with this key.
    pub(super) fn absent_may_override(&self, key: Key) -> bool {
        self.ledger.absence.hidden.contains(&key) && self.may_lack_write_to(key)
    }

    /// Whether the record with this key has a delete that may be absent and unsent.
    pub fn may_lack_delete_of(&self, key: Key) -> bool {
        self.ledger.absence.deleted.contains_key(&key) && self.may_lack_write_to(key)
    }

    /// Takes in a call of the app's, before its `lines` are pushed. Its deletes replace absent ones.
    pub fn note_call(&mut self, lines: &[Line]) {
        for (at, delete) in lines.iter().enumerate().filter(|(_, line)| line.is_delete) {
            let unsent = self.ledger.absence.deleted.remove(&delete.key);
            let has_add = lines.get(at + 1).is_some_and(|add| add.key == delete.key);
            if has_add && unsent == Some(Unsent::Correction) {
                self.edit_ledger().precautions.insert(delete.number);
                self.suspect_retry(delete.number);
                self.suspect_retry(delete.number + 1);
            }
        }
    }

    /// The add that a write stands for: itself, or the one after a delete that was only a precaution.
    pub(super) fn as_add(&self, slot: &Slot) -> Option<u64> {
        match slot.state {
            WriteState::Delete => self.ledger.precautions.get(&slot.number).map(|it| it + 1),
            _ => Some(slot.number),
        }
    }

    /// Whether the last write to a key may be an absent one that searches lack.
    pub(super) fn may_lack_write_to(&self, key: Key) -> bool {
        let is_later = |run: &Run| self.newest(key).is_none_or(|it| it.number < run.numbers.start);
        self.ledger.absence.runs.iter().any(|run| run.is_lacked() && is_later(run))
    }

    pub fn missed(&self) -> &Missed {
        &self.ledger.absence.missed
    }

    pub fn edit_missed(&mut self) -> &mut Missed {
        &mut self.edit_ledger().absence.missed
    }

    /// Takes back the absent writes among `finds`, and says whether there were any. With
    /// `has_cloud`, each that uploads may have gone past is in doubt.
    pub fn take_back(&mut self, finds: &Finds, has_cloud: bool) -> bool {
        let (found, events) = (&finds.segments, finds.events.and_newest(self.missed()));
        let lines = Vec::from_iter(found.iter().flat_map(|found| &found.lines));
        let lines_of = |run: &Run| {
            let [start, end] = [run.numbers.start, run.numbers.end]
                .map(|number| lines.partition_point(|line| line.number < number));
            &lines[start..end]
        };
        let mut runs = std::mem::take(&mut self.ledger.absence.runs);
        // An older release may have been right to forget an add, whose delete has left the log.
        let written_off = runs.iter().filter(|run| run.evidence.is_forgotten());
        let gaps = written_off
            .flat_map(|run| without(run.numbers.clone(), lines_of(run).iter().map(|it| it.number)));
        let is_gone = |gap: &Range<u64>| {
            let segment = found.iter().find(|found| found.span.contains(&(gap.end - 1)));
            segment.is_none_or(|found| found.segment.fault != Some(Fault::Destroyed))
        };
        let trusted_from = gaps.filter(is_gone).last().map_or(0, |gap| gap.end);

        // It removed a closed segment once it had forgotten all of it, unless that was out of reach.
        let is_dropped =
            |it: &&Found| it.span.end < u64::MAX && self.within(it.span.clone()).is_empty();
        let dropped = Vec::from_iter(found.iter().filter(is_dropped).map(|it| it.span.clone()));
        let is_dropped = |number| has_cloud && dropped.iter().any(|span| span.contains(&number));

        // Reports from before these writes went missing are of other damage.
        let returned = runs.iter().filter(|run| !lines_of(run).is_empty());
        let missed_since = returned.map(|run| run.noted.since_ms).min().unwrap_or(0);
        let (had, mut left) = (self.slots.len(), Vec::new());
        let absent = Vec::from_iter(runs.iter().map(|run| run.numbers.clone()));
        let stays_absent = |number: &u64| {
            absent.iter().any(|numbers| numbers.contains(number))
                && lines.binary_search_by_key(number, |line| line.number).is_err()
        };
        for mut run in runs.drain(..) {
            run.is_held = finds.lacks_events && !lines_of(&run).is_empty();
            if run.is_held {
                left.push(run);
                continue;
            }
            let is_trusted = |number| !run.evidence.is_forgotten() || number >= trusted_from;
            let back = lines_of(&run)
                .iter()
                .filter(|it| is_trusted(it.number) || (run.is_passed && is_dropped(it.number)));
            for &&line in back.clone() {
                // A later write to its key that the table lacks.
                let unseen =
                    events.written(line.key).find(|it| *it > line.number && stays_absent(it));
                let later =
                    events.forgotten_after(line.key, line.number).or(unseen.map(|it| (it, None)));
                // Sending it would undo the later write.
                if line.is_delete && later.is_some() {
                    self.edit_ledger().skipped.remove(&line.number);
                    continue;
                }
                let streams = found.iter().flat_map(|found| &found.streams);
                let stream = streams.filter(|it| it.base < line.number).max_by_key(|it| it.base);
                let Some(&stream) = stream else { continue };
                let name = Position { stream: stream.id, seq: line.number - stream.base };
                let (mut slot, is_covered) = self.catch_up(line.into(), name, &run, &events);
                if let Some((_, digest)) = later {
                    slot.state = WriteState::Deleted;
                    self.ledger.replaced.insert(slot.number);
                    let successor = digest.map(|it| (slot.number, Successor::Forgotten(it)));
                    self.ledger.successors.extend(successor);
                }
                self.slots.push(slot);
                if run.evidence.is_forgotten() && run.state == WriteState::Evicted {
                    self.ledger.taken_back = self.ledger.taken_back.max(slot.number);
                }
                if is_covered {
                    // Its receipt came while the table didn't know its stream.
                    self.ledger.covered = self.ledger.covered.max(slot.number);
                    self.ledger.confirmed = self.ledger.confirmed.max(slot.number);
                    self.show_confirmed(slot.number);
                }
                if self.streams.last() != Some(&stream) {
                    self.streams.push(stream);
                }
                // If its key has a later add, that may be the app's retry, which goes in its place.
                let is_retried = !line.is_delete
                    && !run.is_confirmed
                    && run.state != WriteState::Deleted
                    && self.capture(line.key).is_some_and(|it| it.number > line.number);
                let is_passed = run.is_passed
                    || (!run.is_confirmed && line.number <= self.ledger.confirmed)
                    || (is_retried && !is_covered);
                let is_unsure = run.evidence == Evidence::Expired && is_dropped(line.number);
                if !is_trusted(line.number) || (is_unsure && !line.is_delete) {
                    let unanswered = match is_trusted(line.number) {
                        true => Unanswered::SendIfAboveMark,
                        false => Unanswered::Wait,
                    };
                    let skip = (!line.is_delete).then_some(Skip::WrittenOff(unanswered));
                    self.ledger.skipped.extend(skip.map(|skip| (line.number, skip)));
                } else if has_cloud && is_passed {
                    let skip = if run.is_confirmed { Skip::Unchecked } else { Skip::InDoubt };
                    self.ledger.skipped.entry(line.number).or_insert(skip);
                    if !run.is_confirmed && run.hidden_after.is_some_and(|base| line.number > base)
                    {
                        self.written_off.push(line.number);
                    }
                }
            }
            if run.evidence == Evidence::Expired {
                continue;
            }
            let has_returned = back.clone().next().is_some();
            for numbers in without(run.numbers.clone(), back.map(|line| line.number)) {
                let mut rest = Run { numbers, ..run.clone() };
                let holders = found.iter().filter(|found| rest.overlaps(&found.span));
                let was_sought = holders.clone().next().is_some();
                // A compaction leaves such a hole for a write that it finds destroyed.
                let has_later = |found: &Found| {
                    found.segment.size == 0
                        || found.lines.last().is_some_and(|it| it.number >= rest.numbers.end)
                };
                let is_hole = run.evidence == Evidence::Ledger
                    && holders
                        .clone()
                        .any(|it| it.span.start <= rest.numbers.start && has_later(it));
                // Where that was its last, only the ledger can tell.
                let is_hole = is_hole || rest.numbers.clone().all(|it| self.is_destroyed(it));
                let faults = Vec::from_iter(holders.filter_map(|found| found.segment.fault));
                let is_unread = faults.contains(&Fault::Unreadable);
                // If no segment has a fault, their file is missing. What was found destroyed stays so,
                // also once upkeep has removed its file.
                if !is_unread && (!faults.is_empty() || is_hole) {
                    rest.noted.fault = Fault::Destroyed;
                }
                if run.is_room() && run.evidence != Evidence::EmptyRoom && was_sought && !is_unread
                {
                    (rest.evidence, self.ledger_changed) = (Evidence::EmptyRoom, true);
                }
                let is_disproved = match run.evidence {
                    Evidence::Ledger => false,
                    _ if run.is_room() && has_returned => true,
                    _ => !self.is_awaited(&Noted { fault: Fault::Unreadable, ..rest.noted }),
                };
                left.extend((is_unread || !was_sought || !is_disproved).then_some(rest));
            }
        }
        self.ledger.absence.runs = left;
        let has_any = self.slots.len() > had;
        if has_any {
            self.slots.sort_by_key(|slot| slot.number);
            self.streams.sort_by_key(|stream| stream.base);
            self.streams.dedup();
            self.index_keys();
            self.ledger.hidden_keys = None;
            (self.states_changed, self.ledger_changed) = (true, true);
            let is_no_loss = |run: &Run| run.is_room() && run.noted.fault != Fault::Destroyed;
            if self.ledger.absence.runs.iter().all(is_no_loss)
                && found.iter().all(|it| it.segment.fault.is_none())
            {
                self.ledger
                    .damage
                    .retain(|(age, it)| *age < missed_since || !Self::tells_of_absence(it));
            }
        }
        // A delete that is no longer absent would be logged again in a later outage, though it has been sent.
        let mut deleted = std::mem::take(&mut self.ledger.absence.deleted);
        deleted.retain(|&key, _| self.may_lack_write_to(key));
        self.ledger.absence.deleted = deleted;
        self.tidy_absence();
        has_any
    }

    /// Gives a write that has turned up the state that it would have had, and says whether a receipt
    /// has covered it.
    fn catch_up(&self, mut slot: Slot, name: Position, run: &Run, events: &Events) -> (Slot, bool) {
        if slot.state == WriteState::Delete {
            return (slot, false);
        }
        slot.state = if run.is_searched() { WriteState::Live } else { run.state };
        let was_covered = run.is_confirmed && slot.number <= run.covered;
        if self.is_kept_back(&slot) {
            return (slot, was_covered);
        }
        let covering = match was_covered {
            true => Some((run.first_missed, false)),
            false => events.covering(name, run.first_missed),
        };
        match covering {
            Some((at, _)) if events.is_touched(slot.key, at) => {
                slot.state = WriteState::EndedByCloud
            }
            Some((_, true)) if self.is_passed(&slot) => {}
            Some((_, true)) if matches!(slot.state, WriteState::Live | WriteState::Evicted) => {
                slot.state = WriteState::Shared;
            }
            _ => {}
        }
        (slot, covering.is_some())
    }

    /// Keeps receipts for the absent writes. With `restart` they replace all earlier ones.
    pub(super) fn miss_receipts(&mut self, receipts: &[Receipt], restart: bool) {
        let Absence { runs, missed, .. } = &mut self.ledger.absence;
        for run in runs.iter_mut().filter(|_| restart) {
            (run.covered, run.first_missed) = (0, missed.count());
            if matches!(run.state, WriteState::Shared | WriteState::EndedByCloud) {
                run.state = WriteState::Live;
            }
        }
        let Some(settled) = runs.iter().map(|run| run.first_missed).max() else { return };
        receipts.iter().for_each(|&receipt| missed.push(Event::Receipt(receipt), settled));
    }

    /// Keeps the keys of the writes that the ledger is about to see, in case those go missing too.
    pub(super) fn miss_writes(&mut self) {
        let start = self.position_after(self.saved);
        if !self.ledger.absence.is_empty() {
            for &Slot { key, number, .. } in &self.slots[start..] {
                self.ledger.absence.missed.push(Event::Written { key, number }, 0);
            }
        }
    }

    /// Keeps what is left to know of the `forgotten` writes, and lets absent ones expire.
    pub(super) fn forget_absent(&mut self, forgotten: &[Slot], digests: &BTreeMap<u64, u64>) {
        let expired = self.ledger.ages.expired;
        self.give_up(|run| {
            !run.is_searched() && run.is_confirmed && run.numbers.end <= expired + 1
        });
        let Some(first) = self.ledger.absence.runs.first().map(|run| run.numbers.start) else {
            return;
        };
        for slot in forgotten.iter().filter(|slot| slot.number > first) {
            // An add that never reached the cloud has replaced nothing there.
            let is_precaution = self.ledger.precautions.contains(&slot.number);
            if !is_precaution && (slot.state == WriteState::Delete || !self.is_withheld(slot)) {
                let (Slot { key, number, .. }, digest) =
                    (*slot, digests.get(&slot.number).copied());
                self.ledger.absence.missed.push(Event::Forgotten { key, number, digest }, 0);
            }
        }
    }

    fn tidy_absence(&mut self) {
        if self.ledger.absence.is_empty() {
            self.ledger.absence = Absence::default();
        }
    }

    fn give_up(&mut self, is_over: impl Fn(&Run) -> bool) {
        let Ledger { absence, forgotten_bytes, damage, .. } = &mut self.ledger;
        for run in absence.runs.extract_if(.., |run| is_over(run)) {
            if run.noted.fault == Fault::Destroyed {
                // Nothing else is left to tell these reports from those of a later outage.
                let reports = damage.iter_mut().filter(|(_, it)| Self::tells_of_absence(it));
                reports.for_each(|(_, description)| description.push_str(PERMANENT));
                self.ledger_changed = true;
            }
            // Their keys can't be listed.
            forgotten_bytes.take_if(|_| run.is_confirmed && run.state != WriteState::Deleted);
        }
        self.tidy_absence();
    }

    /// The first absent write that may yet have to be sent.
    pub(super) fn first_unsent_absent(&self) -> Option<u64> {
        let mut runs = self.ledger.absence.runs.iter();
        runs.find(|run| run.is_unsent()).map(|run| run.numbers.start)
    }

    pub(super) fn tells_of_absence(description: &str) -> bool {
        [" has lost ", " unreadable bytes "].iter().any(|words| description.contains(words))
            && !description.ends_with(PERMANENT)
    }

    /// Gives up the destroyed writes of a segment that has been copied without them.
    pub fn drop_destroyed(&mut self, span: &Range<u64>) {
        let is_gone = |run: &Run| {
            run.noted.fault == Fault::Destroyed
                && span.contains(&run.numbers.start)
                && run.numbers.end <= span.end
        };
        self.give_up(is_gone);
    }

    /// Lets go of the absent captures up to `held` that the cloud has.
    pub(super) fn evict_absent(&mut self, held: u64) {
        for run in &mut self.ledger.absence.runs {
            if run.is_confirmed && run.is_searched() && run.numbers.end <= held + 1 {
                (run.state, self.ledger_changed) = (WriteState::Evicted, true);
            }
        }
    }

    /// Takes in how far the cloud has got. Uploads will step over the absent writes after that, and
    /// where they go on in the same stream, its mark will no longer show it.
    pub(super) fn step_over_absent(&mut self) {
        let (confirmed, mut hidden) = (self.ledger.confirmed, Vec::new());
        for run in self.ledger.absence.runs.iter().filter(|run| run.numbers.end > confirmed + 1) {
            let next = self.after(run.numbers.end - 1).first().and_then(|it| self.stream_of(it));
            let from = next.map_or(u64::MAX, |stream| stream.base.max(confirmed) + 1);
            hidden.extend(run.numbers.start.max(from)..run.numbers.end);
        }
        // That settles a doubt from an earlier absence too.
        let skipped = &mut self.ledger.skipped;
        hidden.retain(|it| matches!(skipped.get(it), None | Some(Skip::InDoubt | Skip::Unchecked)));
        skipped.extend(hidden.iter().map(|&number| (number, Skip::Damaged)));
        self.ledger_changed |= !hidden.is_empty();
        for run in &mut self.ledger.absence.runs {
            // Of any others, the marks that were asked for say nothing.
            run.is_confirmed &= hidden.binary_search(&(run.numbers.end - 1)).is_err();
            self.ledger_changed |= !std::mem::replace(&mut run.is_passed, true);
        }
    }

    /// The adds that were deleted by a write which is destroyed, and had no second copy.
    pub fn lost_deletes(&self) -> Vec<u64> {
        let may_be_unsent = |run: &&Run| {
            run.noted.fault == Fault::Destroyed
                && (run.evidence != Evidence::Ledger || !run.is_confirmed)
        };
        let last = self.ledger.absence.runs.iter().rfind(may_be_unsent);
        let earlier = self.within(0..last.map_or(0, |run| run.numbers.end)).iter();
        let is_last_word = |slot: &&Slot| {
            slot.state == WriteState::Deleted
                && !self.ledger.replaced.contains(&slot.number)
                && self.newest(slot.key).is_some_and(|newest| newest.number == slot.number)
        };
        earlier.filter(is_last_word).map(|slot| slot.number).collect()
    }
}
