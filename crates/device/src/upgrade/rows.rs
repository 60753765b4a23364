//! Turning an old log and its ledger into entries of the journal. Nothing here does IO.

use std::collections::BTreeMap;
use std::ops::Range;

use cellsync_protocol::v2::{self, SeqSet};
use cellsync_protocol::{Receipts, seal};
use rangemap::{RangeMap, RangeSet};

use super::files::OldLog;
use super::ledger::{self, Evidence, Ledger, Skip, State, Unanswered};
use super::remains::{OutOfTurn, Remains};
use crate::log::{Fault, Line, Segment};
use crate::table::{
    Deletion, Entry, Failure, HomeFacts, LogName, Moment, Refusal, Reread, Row, Slot, Staged,
    UNSEEN_WRITES, Unseen, WriteState,
};

/// What a ledger knew of a write.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Known {
    state: State,
    is_confirmed: bool,
    /// Whether later writes may have reached the cloud, or receipts the device, without it.
    is_out_of_turn: bool,
}

/// The ledger's word on each write that is still needed.
struct Knowledge {
    writes: RangeMap<u64, Known>,
    out_of_turn: OutOfTurn,
    /// The highest number that was given out or left free.
    last: u64,
}

fn only(number: u64) -> Range<u64> {
    number..number + 1
}

impl Knowledge {
    fn of(old: &OldLog) -> Knowledge {
        let (ledger, last_line) = (&old.ledger, old.lines.keys().next_back().copied());
        let begun = old.segments.keys().next_back().map_or(0, |it| it.first.saturating_sub(1));
        let last = ledger.written().max(begun).max(last_line.unwrap_or(0));
        let mut this =
            Knowledge { writes: RangeMap::new(), out_of_turn: OutOfTurn::default(), last };

        let kept = ledger.runs().filter_map(|(numbers, state)| Some((numbers, state?)));
        // Without its ledger, a log's gaps may be of writes that it has forgotten.
        let unsaved = match old.has_ledger {
            true => Vec::from_iter(std::iter::once(ledger.written() + 1..last + 1)),
            false => old.lines.keys().copied().map(only).collect(),
        };
        for (Range { start, end }, state) in
            kept.chain(unsaved.into_iter().map(|it| (it, State::Live)))
        {
            let unconfirmed = ledger.confirmed.saturating_add(1).clamp(start, end.max(start));
            for (numbers, is_confirmed) in [(start..unconfirmed, true), (unconfirmed..end, false)] {
                this.note(numbers, Known { state, is_confirmed, is_out_of_turn: false });
            }
        }
        for run in ledger.absence.runs.iter().filter(|run| run.evidence != Evidence::Expired) {
            let known =
                Known { state: run.state, is_confirmed: run.is_confirmed, is_out_of_turn: true };
            this.note(run.numbers.clone(), known);
            if let Some(base) = run.hidden_after.filter(|_| !run.is_confirmed) {
                this.out_of_turn
                    .stepped_over
                    .insert(run.numbers.start.max(base + 1)..run.numbers.end);
            }
        }
        if !ledger.is_of_0_2 {
            this.take_back_dropped(old);
        }
        ledger.skipped.iter().for_each(|(&number, skip)| this.take_skip(number, skip));
        this.note_endings(old);
        this
    }

    fn note(&mut self, numbers: Range<u64>, known: Known) {
        if !numbers.is_empty() {
            self.writes.insert(numbers, known);
        }
    }

    /// Releases before 0.2.0 forgot the writes that an open couldn't read, just as they did those that
    /// had expired. So every forgotten write that the log still has is taken back, and a survey tells.
    fn take_back_dropped(&mut self, OldLog { ledger, lines, .. }: &OldLog) {
        let forgotten = Vec::from_iter(ledger.runs().filter(|it| it.1.is_none()).map(|it| it.0));
        let last_gone = forgotten.iter().cloned().flatten().rfind(|it| !lines.contains_key(it));
        let last_sure = ledger.confirmed_before_damage();
        for numbers in forgotten {
            let next = lines.get(&numbers.end).filter(|next| next.number <= ledger.confirmed);
            for (&number, line) in lines.range(numbers) {
                let state = match number {
                    _ if number <= ledger.ages.expired && !ledger.offered => continue,
                    // A write that has left the log may have deleted it.
                    _ if Some(number) < last_gone => State::Deleted,
                    _ if number <= ledger.ages.expired => State::EndedByCloud,
                    _ if number <= ledger.confirmed => State::Evicted,
                    _ => State::Live,
                };
                let is_confirmed = number <= last_sure;
                // One that has expired is searched no more, and so needs no receipts.
                let is_out_of_turn = state != State::EndedByCloud;
                self.note(only(number), Known { state, is_confirmed, is_out_of_turn });
                // Its stream's mark has passed it, whether or not it had arrived. A capture that
                // arrives twice does less harm than one that is lost.
                if state == State::Evicted
                    && !is_confirmed
                    && next.is_some_and(|it| it.stream == line.stream)
                {
                    self.out_of_turn.stepped_over.insert(only(number));
                }
            }
        }
    }

    fn take_skip(&mut self, number: u64, skip: &Skip) {
        let Some(&Known { state, .. }) = self.writes.get(&number) else { return };
        let (is_confirmed, is_stepped_over) = match skip {
            Skip::Repeated => return self.writes.remove(only(number)),
            Skip::Refused { .. } | Skip::Damaged | Skip::Passed => (false, true),
            Skip::WrittenOff(Unanswered::Send) => (false, true),
            Skip::InDoubt => (false, false),
            Skip::InFeed { .. } => (true, true),
            Skip::DamagedAfterConfirmation => return,
            Skip::Unchecked | Skip::WrittenOff(_) => (true, false),
        };
        let may_be_deleted =
            matches!(skip, Skip::InFeed { .. } | Skip::WrittenOff(Unanswered::Wait));
        let state = match state {
            _ if may_be_deleted => State::Deleted,
            // Before 0.2.0, a receipt covered the writes that uploads had left out too.
            State::Shared | State::Evicted if !is_confirmed => State::Live,
            state => state,
        };
        self.note(only(number), Known { state, is_confirmed, is_out_of_turn: true });
        if is_stepped_over {
            self.out_of_turn.stepped_over.insert(only(number));
        }
    }

    /// Notes which writes that are out of turn have been overtaken by ones that the log may not show.
    fn note_endings(&mut self, old: &OldLog) {
        let OutOfTurn { ended, unkept_writes, .. } = &mut self.out_of_turn;
        for (numbers, known) in self.writes.iter() {
            let is_absent = || numbers.clone().any(|number| !old.lines.contains_key(&number));
            let is_unsure = old.written_meanwhile.is_none() && known.is_out_of_turn && is_absent();
            let has_ended = matches!(known.state, State::Deleted | State::EndedByCloud);
            if is_unsure || (has_ended && known.is_out_of_turn) {
                ended.insert(numbers.clone());
            }
        }
        let is_kept =
            |number: &u64| old.lines.contains_key(number) && self.writes.contains_key(number);
        let written = old.written_meanwhile.iter().flatten();
        unkept_writes.extend(written.filter(|(_, number)| !is_kept(number)));
    }
}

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
        let Line { number, stream, time, key, content_hash, location, deleted_key } = line;
        let region = self.region.to_owned();
        let log = match deleted_key {
            Some(_) => LogName::Deletes(Some(region.clone())),
            None => LogName::Adds(region.clone()),
        };
        let slot = Slot { number, key, time, content_hash, location, state, is_expired: false };
        let settled_in = Vec::from_iter(is_covered.then_some(region));
        let refusal = match self.ledger.skipped.get(&number).cloned() {
            Some(Skip::Refused { id, reason }) => Some(Refusal { id, reason }),
            _ => None,
        };
        let deletion =
            deleted_key.filter(|_| !self.is_plain).map(|key| Deletion { key, settled_in });
        let row = Row { deletion, refusal, ..Row::from(slot) };
        // Even a confirmed write isn't final: a restore may have lost it, and it must then be lifted.
        self.provisional.extend((time > 0 && !self.is_plain).then(|| only(number)));
        let confirmed = (is_confirmed && !self.is_plain).then(Moment::default);
        self.entries.push(Entry::Writes { log, stream, confirmed, rows: vec![row] });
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
    };
    entries.extend([
        Entry::Staged(name(), staged),
        Entry::Home(name(), facts),
        Entry::Remains(name(), remains),
    ]);
    entries
}
