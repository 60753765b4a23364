//! Turning an old log and its ledger into entries of the journal. Nothing here does IO.

use std::collections::BTreeMap;
use std::ops::Range;

use cellsync_protocol::seal;
use cellsync_protocol::v1::Receipts;
use cellsync_protocol::v2::{self, SeqSet};
use rangemap::{RangeMap, RangeSet};

use super::files::OldLog;
use super::knowledge::{Knowledge, only};
use super::ledger::{self, Evidence, Ledger, Skip, State};
use super::remains::Remains;
use crate::Refused;
use crate::log::{Fault, Line, Segment};
use crate::table::{
    Deletion, Entry, Failure, HomeFacts, LogName, Moment, Notes, Reread, Slot, Staged,
    UNSEEN_WRITES, Unseen, WriteState,
};

/// The writes of one log, on their way into entries.
struct Converter<'a> {
    region: &'a str,
    ledger: &'a Ledger,
    is_plain: bool,
    knowledge: Knowledge,
    remains: Remains,
    /// The rows so far, the newest first, each in an entry of its own.
    entries: Vec<Entry>,
    provisional: RangeSet<u64>,
    /// For each key, what its writes so far say of the one before them.
    later: BTreeMap<u64, Later>,
}

#[derive(Clone, Copy, Default)]
struct Later {
    has_delete: bool,
    has_confirmed: bool,
    /// The content of the very next write, if that is an add.
    next_content: Option<u64>,
}

impl Converter<'_> {
    /// Takes a write, after all the later ones.
    fn take(&mut self, line: &Line) {
        let Some(&known) = self.knowledge.writes.get(&line.number) else { return };
        let (number, is_delete) = (line.number, line.deleted_key.is_some());
        let stream = self.knowledge.retries.get(&number).copied().unwrap_or(line.stream);
        let line = &Line { stream, ..line.clone() };
        let later = self.later.get(&line.key.0).copied();
        let own_name = line.stream.write_id(number);
        let line = if known.is_out_of_turn {
            // The app has made this add again, or 0.2.0 has logged it again.
            if !is_delete && later.is_some_and(|it| it.next_content == Some(line.content_hash)) {
                return;
            }
            let is_overtaken = match later {
                Some(later) => !is_delete || later.has_confirmed,
                None => self.ledger.replaced.contains(&number),
            };
            let first_name = self.ledger.suspects.firsts.get(&number).map(|(_, name)| *name);
            let Some(line) = self.knowledge.out_of_turn.prepare(line, first_name, is_overtaken)
            else {
                return;
            };
            line
        } else {
            line.clone()
        };

        let seen = self.later.entry(line.key.0).or_default();
        (seen.has_delete, seen.has_confirmed) =
            (seen.has_delete || is_delete, seen.has_confirmed || known.is_confirmed);
        if !self.ledger.precautions.contains(&number) {
            seen.next_content = (!is_delete && line.content_hash != 0).then_some(line.content_hash);
        }
        let is_logged = known.is_confirmed && !known.is_out_of_turn;
        let is_covered = is_logged && number <= self.ledger.covered;
        for (marks, applies) in
            [(&mut self.remains.confirmed, is_logged), (&mut self.remains.covered, is_covered)]
        {
            if applies && !self.is_plain {
                marks.entry(own_name.stream).or_insert(own_name.seq);
            }
        }
        let state = match known.state {
            _ if is_delete && later.is_some_and(|it| it.has_delete) => WriteState::Replaced,
            _ if is_delete => WriteState::Delete,
            _ if later.is_some() => WriteState::Replaced,
            State::EndedByCloud => WriteState::EndedByCloud,
            _ if line.time == 0 => WriteState::Replaced,
            State::Live | State::Unreadable | State::Delete => WriteState::Live,
            State::Shared => WriteState::Shared,
            State::Evicted => WriteState::Evicted,
            State::Deleted => WriteState::Replaced,
        };
        self.push(line, state, known.is_confirmed, is_covered);
    }

    fn push(&mut self, line: Line, state: WriteState, is_confirmed: bool, is_covered: bool) {
        let Line { number, stream, time, key, content_hash, location, deleted_key, .. } = line;
        let region = self.region.to_owned();
        let log = match deleted_key {
            Some(_) => LogName::Deletes(Some(region.clone())),
            None => LogName::Adds(region.clone()),
        };
        let slot = Slot { number, key, time, content_hash, location, state, is_expired: false };
        let settled_in = Vec::from_iter(is_covered.then_some(region));
        let mut notes = Notes::default();
        if let Some(Skip::Refused { id, reason }) = self.ledger.skipped.get(&number).cloned() {
            notes.refusals.insert(number, Refused { id, reason });
        }
        let deletion = deleted_key.filter(|_| !self.is_plain);
        notes.deletions.extend(deletion.map(|key| (number, Deletion { key, settled_in })));
        // Even a confirmed write isn't final: a restore may have lost it, and it must then be lifted.
        self.provisional.extend((time > 0 && !self.is_plain).then(|| only(number)));
        let confirmed = (is_confirmed && !self.is_plain).then(Moment::default);
        self.entries.push(Entry::Writes { log, stream, confirmed, slots: vec![slot], notes });
    }
}

/// The stretches of writes that the ledger knew of, that are still needed, and that can't be read.
fn absent(old: &OldLog, knowledge: &mut Knowledge) -> Vec<Unseen> {
    let present = SeqSet::from_iter(old.lines.keys().copied().map(only));
    let mut stretches = RangeMap::new();
    for (numbers, known) in knowledge.writes.iter() {
        if !known.is_confirmed || matches!(known.state, State::Live | State::Unreadable) {
            let is_pending = !known.is_confirmed;
            let missing = present.missing(numbers.clone()).into_iter();
            stretches.extend(missing.map(|numbers| (numbers, (Fault::Unreadable, is_pending))));
        }
    }
    for run in &old.ledger.absence.runs {
        let fault = match run.fault.0 {
            ledger::Fault::Unreadable => Fault::Unreadable,
            ledger::Fault::Destroyed => Fault::Destroyed,
        };
        let has_writes = matches!(run.evidence, Evidence::Ledger | Evidence::Room);
        let within = Vec::from_iter(stretches.overlapping(&run.numbers).map(|(it, _)| it.clone()));
        let within = within
            .into_iter()
            .map(|it| it.start.max(run.numbers.start)..it.end.min(run.numbers.end));
        stretches.extend(within.map(|numbers| (numbers, (fault, has_writes && !run.is_confirmed))));
    }
    let has_room = old
        .ledger
        .absence
        .runs
        .iter()
        .any(|it| it.evidence != Evidence::Ledger && it.numbers.end > knowledge.last);
    if old.has_unread_end && !has_room {
        // It may have more writes than the ledger had seen.
        let numbers = knowledge.last + 1..knowledge.last + 1 + UNSEEN_WRITES;
        knowledge.last += UNSEEN_WRITES;
        let is_written = old.segments.keys().any(|it| it.first > old.ledger.written());
        stretches.insert(numbers, (Fault::Unreadable, is_written));
    }
    let unseen = |(numbers, (fault, is_written)): (Range<u64>, _)| {
        let (failure, latest_time) = (Failure { fault, since_ms: 0 }, numbers.end - 1);
        Unseen { numbers, failure, is_written, latest_time }
    };
    stretches.into_iter().map(unseen).collect()
}

/// The segments, and their sizes. One with the size 0 is read again by the open, which notes its faults.
fn segments(old: &OldLog, unseen: &[Unseen]) -> BTreeMap<Segment, u64> {
    let mut segments =
        BTreeMap::from_iter(old.segments.iter().map(|(it, size)| (*it, size.unwrap_or(0))));
    // A ledger before 0.2.0 names no segment, so a missing one needs a name that sorts just before its own.
    for Unseen { numbers, .. } in unseen.iter().filter(|_| !old.ledger.is_of_0_2) {
        let holder =
            old.segments.range(..Segment { first: numbers.start + 1, serial: 0 }).next_back();
        if holder.is_none_or(|(_, size)| size.is_some()) {
            let before = old.lines.range(..numbers.start).next_back();
            segments.insert(
                Segment { first: before.map_or(1, |(number, _)| number + 1), serial: 0 },
                0,
            );
        }
    }
    segments
}

/// All that the journal should have of an old log.
pub fn entries(region: &str, old: &OldLog, is_plain: bool) -> Vec<Entry> {
    let (ledger, mut knowledge) = (&old.ledger, Knowledge::of(old));
    let unseen = absent(old, &mut knowledge);
    let (remains, entries, provisional, later) = Default::default();
    let mut converter =
        Converter { region, ledger, is_plain, knowledge, remains, entries, provisional, later };
    old.lines.values().rev().for_each(|line| converter.take(line));
    let Converter { knowledge, mut remains, mut entries, provisional, .. } = converter;
    entries.reverse();
    remains.was_offered = ledger.offered || !old.has_ledger;
    remains.dropped = Some(knowledge.dropped.clone()).filter(|it| *it != Default::default());

    let name = || region.to_owned();
    let has_missed_receipts = knowledge.writes.iter().any(|(numbers, known)| {
        known.is_out_of_turn
            && !matches!(known.state, State::Deleted | State::EndedByCloud)
            && old
                .lines
                .range(numbers.clone())
                .any(|(&it, _)| !knowledge.out_of_turn.stepped_over.contains(it))
    });
    let (last, provisional) = (knowledge.last, Vec::from_iter(provisional));
    if !unseen.is_empty() {
        remains.out_of_turn = knowledge.out_of_turn;
    }
    for log in [LogName::Adds(name()), LogName::Deletes(Some(name()))] {
        entries.push(Entry::End { log, last, provisional: provisional.clone() });
    }
    entries.extend(
        segments(old, &unseen).into_iter().map(|(it, size)| Entry::Segment(name(), it, Some(size))),
    );
    let staged =
        ledger.staged.as_ref().map(|ledger::Staged { from, through, receipts, restart }| Staged {
            from: *from,
            through: *through,
            receipts: v2::Receipts {
                receipts: Vec::new(),
                of_format_1: Some(seal(&Receipts(receipts.clone()))),
            },
            restart: *restart,
        });
    let facts = HomeFacts {
        receipts_through: ledger.receipts_through.max(ledger.seeded.unwrap_or(0)),
        installed: ledger.installed,
        reread: (has_missed_receipts && ledger.receipts_through > 0).then_some(Reread::Missed),
        has_left: ledger.has_left,
        keep_captures: ledger.evicted_under,
        unseen,
        converted_through: last,
        in_step_ms: None,
        held: None,
        twins: None,
        doubted_ends: None,
        may_be_held_through: None,
        ended_holds: None,
    };
    entries.extend([
        Entry::Staged(name(), staged),
        Entry::Home(name(), facts),
        Entry::Remains(name(), remains),
    ]);
    entries
}
