//! What an old ledger knew of each write, in the few terms that the conversion needs.

use std::collections::BTreeMap;
use std::ops::Range;

use rangemap::RangeMap;

use super::files::OldLog;
use super::ledger::{Evidence, Skip, State, Unanswered};
use super::remains::{Dropped, OutOfTurn};
use crate::log::{Line, Stream};

/// What a ledger knew of a write.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Known {
    pub state: State,
    pub is_confirmed: bool,
    /// Whether later writes may have reached the cloud, or receipts the device, without it.
    pub is_out_of_turn: bool,
}

/// The ledger's word on each write that is still needed.
pub struct Knowledge {
    pub writes: RangeMap<u64, Known>,
    pub out_of_turn: OutOfTurn,
    pub dropped: Dropped,
    /// The adds that take the ids of the adds which they repeat.
    pub retries: BTreeMap<u64, Stream>,
    /// The highest number that was given out or left free.
    pub last: u64,
}

pub fn only(number: u64) -> Range<u64> {
    number..number + 1
}

impl Knowledge {
    pub fn of(old: &OldLog) -> Knowledge {
        let (ledger, last_line) = (&old.ledger, old.lines.keys().next_back().copied());
        let begun = old.segments.keys().next_back().map_or(0, |it| it.first.saturating_sub(1));
        let last = ledger.written().max(begun).max(last_line.unwrap_or(0));
        let mut this = Knowledge {
            writes: RangeMap::new(),
            out_of_turn: OutOfTurn::default(),
            dropped: Dropped::default(),
            retries: BTreeMap::new(),
            last,
        };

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
        this.merge_retries(old);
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
                // Its stream's mark has passed it, whether or not it had arrived.
                let is_passed = next.is_some_and(|it| it.stream == line.stream);
                let is_doubted = is_passed && state == State::Evicted && !is_confirmed;
                if is_doubted {
                    self.out_of_turn.stepped_over.insert(only(number));
                }
                let Dropped { doubted, streams, unproven, suspected, .. } = &mut self.dropped;
                match line.deleted_key {
                    None if is_doubted => {
                        doubted.insert(only(number));
                        streams
                            .extend((streams.last() != Some(&line.stream)).then_some(line.stream));
                    }
                    None if is_passed && state == State::EndedByCloud => {
                        unproven.insert(only(number));
                        suspected.insert(only(number));
                    }
                    None if is_passed && state == State::Deleted => suspected.insert(only(number)),
                    _ => {}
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

    /// The app may have repeated an add while that was absent, and 0.2.0 would have asked the cloud
    /// before it sent the retry. Under the first one's id, the two are one write.
    fn merge_retries(&mut self, old: &OldLog) {
        let mut last: BTreeMap<u64, &Line> = BTreeMap::new();
        for line in old.lines.values() {
            let Some(&known) = self.writes.get(&line.number) else { continue };
            let Some(first) = last.insert(line.key.0, line) else { continue };
            let has_own_id = |add: &Line| {
                add.deleted_key.is_none() && !self.out_of_turn.stepped_over.contains(add.number)
            };
            let is_same = first.content_hash == line.content_hash && line.content_hash != 0;
            if is_same && !known.is_confirmed && has_own_id(first) && has_own_id(line) {
                let stream = self.retries.get(&first.number).copied().unwrap_or(first.stream);
                self.retries.insert(
                    line.number,
                    Stream::naming(line.number, stream.write_id(first.number)),
                );
                self.writes.remove(only(first.number));
                self.note(only(line.number), Known { is_out_of_turn: true, ..known });
            }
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
