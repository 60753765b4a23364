//! Trying again what couldn't be read, and sending on what the cloud lacks of it.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use cellsync_codec::Key;
use cellsync_index::Filter;
use cellsync_protocol::{capture_id, split_capture_id};

use super::write::Origin;
use super::{Content, READ_WRITES, Region, State, Write};
use crate::Result;
use crate::log::{Found, Log, Original, Segment};
use crate::table::{Event, Finds, Retry, Slot, WriteState, WriteTable};

/// What segments hold, and which of their bytes may not be durable.
type Sought = (Finds, Vec<(Segment, Range<u64>)>);

/// What it takes to look for absent writes, so that the table needn't stay locked.
pub(super) struct Search {
    last: u64,
    sought: Vec<Range<u64>>,
    segments: Vec<(u32, u64)>,
    missed_bytes: u64,
}

impl Search {
    pub fn of(table: &WriteTable, retry: Retry) -> Search {
        let segments = table.ledger().segments.clone();
        let missed_bytes = table.missed().listed_bytes();
        Search { last: table.last(), sought: table.to_seek(retry), segments, missed_bytes }
    }

    /// Reads the segments that could hold them.
    pub fn run(self, log: &Log) -> Result<Sought> {
        let Search { last, sought, segments, missed_bytes } = self;
        let is_sought = |span: &Range<u64>| {
            sought.iter().any(|numbers| numbers.start < span.end && span.start < numbers.end)
        };
        // No open has accepted an end that it couldn't read, so a crash may have cut that short.
        let last_durable = |span: &Range<u64>| {
            let mut unseen =
                sought.iter().filter(|it| WriteTable::is_unseen_end(it) && span.start < it.end);
            let end = unseen.next().map_or(last + 1, |unseen| unseen.start);
            end.min(span.end).saturating_sub(1)
        };
        if sought.is_empty() {
            return Ok(Default::default());
        }
        let (found, unproven) = log.seek(&segments, last_durable, is_sought)?;
        let mut lines = found.iter().flat_map(|found| &found.lines);
        let has_any = lines.any(|line| is_sought(&(line.number..line.number + 1)));
        let mut finds = Finds::new(found);
        let take = |events: &[Event]| finds.events.take(events);
        finds.lacks_events = has_any && !log.read_missed(missed_bytes, take)?;
        Ok((finds, unproven))
    }
}

/// Notes how the segments were found, before `table` takes its writes back from them.
pub(super) fn take_segments(segments: &mut Vec<Segment>, finds: &Finds, table: &WriteTable) {
    for Found { segment, lines, .. } in &finds.segments {
        match segments.binary_search_by_key(&segment.name(), Segment::name) {
            Err(place) => segments.insert(place, *segment),
            // Its summary lacks them.
            Ok(at) if lines.iter().any(|it| table.has_absent(&(it.number..it.number + 1))) => {
                segments[at] = *segment;
            }
            Ok(at) => segments[at].fault = segment.fault,
        }
    }
}

impl State {
    /// Decides on the writes that an older release dropped, and of which no mark can tell.
    pub(super) fn settle_written_off(&mut self) {
        let State { table, records, .. } = self;
        table.settle_written_off(|key| records.as_ref().is_some_and(|it| it.whole.contains(key)));
    }
}

impl Region {
    /// Tries again the writes that couldn't be read, and logs anew those that the cloud lacks.
    pub fn recover(&self, retry: Retry) -> Result<()> {
        if !self.state().table.has_any_to_recover(retry) {
            return Ok(());
        }
        let _upkeep = self.upkeep.lock();
        self.recover_in_upkeep(retry)
    }

    /// The same, for a caller that holds the lock of the log's upkeep.
    pub(super) fn recover_in_upkeep(&self, retry: Retry) -> Result<()> {
        let search = Search::of(&self.state().table, retry);
        let (found, unproven) = search.run(&self.log)?;
        if !found.segments.is_empty() {
            self.log.prove(&unproven)?;
            self.change_captures(|state| {
                take_segments(&mut state.segments, &found, &state.table);
                let has_any = state.table.take_back(&found, !self.context.is_plain);
                state.settle_written_off();
                has_any
            })?;
        }
        self.read_again(retry)?;
        self.log_owed()
    }

    /// Reads the kept writes that have a fault.
    pub(super) fn read_again(&self, retry: Retry) -> Result<()> {
        let (numbers, mut readable) = (self.state().table.to_retry(retry), Vec::new());
        for numbers in numbers.chunks(READ_WRITES) {
            let read = numbers.iter().zip(self.read(numbers)?);
            readable.extend(read.filter_map(|(&number, original)| original.map(|_| number)));
        }
        if readable.is_empty() {
            return Ok(());
        }
        self.change_captures(|state| {
            readable.iter().filter(|&&number| state.table.note_readable(number)).count() > 0
        })
    }

    /// Makes a change to the table, which says whether it has brought earlier writes back.
    fn change_captures(&self, change: impl FnOnce(&mut State) -> bool) -> Result<()> {
        let index = self.index.lock();
        let mut state = self.state();
        state.drop_ended();
        let has_more = change(&mut state);
        if has_more {
            // A write that has ended may share its key with a live one, so all is compared afresh.
            state.table.take_ended();
            let State { table, captures, records, .. } = &mut *state;
            captures.memtable.retain(|capture| table.is_live(capture.number));
            let keys =
                table.after(0).iter().map(|slot| slot.key).filter(|&key| table.overrides(key));
            if let Some(records) = records {
                records.uncover(table, &Vec::from_iter(records.hidden.iter().copied()));
                records.hide(&self.context.device, keys);
            }
            state.compare_index(index.snapshot());
            state.captures.is_behind = state.has_backlog();
        }
        self.publish(&mut state);
        drop((state, index));
        if !has_more {
            return Ok(());
        }
        self.context.upload_is_due.notify_one();
        self.make_adds_searchable()
    }

    /// Logs the owed writes again, and the deletes of which only the ledger is left to tell.
    pub(super) fn log_owed(&self) -> Result<()> {
        self.log_destroyed_deletes()?;
        let state = self.state();
        let owed = Vec::from_iter(state.table.to_log_again().map(|slot| slot.number));
        let deleted = state.table.lost_deletes();
        drop(state);
        if owed.is_empty() && deleted.is_empty() {
            return Ok(());
        }
        // An open must know that the first ones aren't to be sent.
        self.save_ledger()?;
        let at_once = self.context.tuning.max_tail_records.clamp(1, READ_WRITES);
        deleted.chunks(at_once).try_for_each(|chunk| self.log_again(chunk, true))?;
        owed.chunks(at_once).try_for_each(|chunk| self.log_again(chunk, false))
    }

    /// Logs anew the destroyed deletes whose keys an earlier write or a record of the region can give.
    fn log_destroyed_deletes(&self) -> Result<()> {
        let state = self.state();
        let lost =
            BTreeMap::from_iter(state.table.destroyed_deletes().map(|it| (it.key, it.number)));
        if lost.is_empty() {
            return Ok(());
        }
        let earlier = state.table.after(0).iter().filter(|slot| lost.contains_key(&slot.key));
        let earlier = Vec::from_iter(earlier.map(|slot| slot.number));
        let records = state.records.as_ref().map(|records| records.whole.clone());
        drop(state);

        let (device, mut ids) = (&self.context.device, BTreeSet::new());
        for numbers in earlier.chunks(READ_WRITES) {
            let read = self.read(numbers)?.into_iter().flatten();
            ids.extend(read.map(|write| capture_id(device, &write.key)));
        }
        if let Some(records) = records.filter(|it| lost.keys().any(|&key| it.contains(key))) {
            let own = records.list(&Filter::default().owned_by(device), None, records.count());
            ids.extend(own.into_iter().filter(|it| lost.contains_key(&it.key())).map(|it| it.id));
        }
        let batch = Vec::from_iter(ids.iter().enumerate().filter_map(|(index, id)| {
            Some(Write { index, hash: Key::of(id), key: split_capture_id(id)?.1, content: None })
        }));
        self.write_recovered(&batch, |table, write| {
            let newest = table.newest(write.hash).map(|slot| slot.number);
            Vec::from_iter((newest.as_ref() == lost.get(&write.hash)).then_some(write))
        })
    }

    /// Logs these writes anew, or else deletes of them, unless their keys have been written since.
    fn log_again(&self, numbers: &[u64], as_deletes: bool) -> Result<()> {
        let originals = self.read(numbers)?;
        let mut batch = Vec::new();
        for (index, original) in originals.iter().enumerate() {
            let Some(Original { is_delete, key, payload, vector }) = original else { continue };
            let hash = Key::of(&capture_id(&self.context.device, key));
            let content = (!is_delete && !as_deletes).then_some(Content { payload, vector });
            batch.push(Write { index, hash, key, content });
        }
        self.write_recovered(&batch, |table, write| {
            let delete = Write { content: None, ..write };
            let is_newest =
                |slot: &Slot| table.newest(slot.key).is_some_and(|it| it.number == slot.number);
            match table.slot(numbers[write.index]) {
                Some(slot) if as_deletes => Vec::from_iter(is_newest(slot).then_some(delete)),
                Some(slot) if table.is_due_again(slot) => match slot.state {
                    WriteState::Deleted => vec![write, delete],
                    _ if table.follows_unsent_delete(slot) => vec![delete, write],
                    _ => vec![write],
                },
                _ => Vec::new(),
            }
        })
    }

    /// Logs what `choose` makes of each of `batch`, once no other call can write to their keys.
    fn write_recovered<'a>(
        &self,
        batch: &[Write<'a>],
        choose: impl Fn(&WriteTable, Write<'a>) -> Vec<Write<'a>>,
    ) -> Result<()> {
        if batch.is_empty() {
            return Ok(());
        }
        self.write_chosen(batch, Origin::Recovery, || {
            let table = &self.state().table;
            Ok(batch.iter().flat_map(|&write| choose(table, write)).collect())
        })?;
        self.make_adds_searchable()
    }

    /// Whether uploads have yet to deal with a write that has been recovered.
    pub fn has_recovered_writes_to_send(&self) -> bool {
        let State { table, logged_again, .. } = &*self.state();
        table.unsent().next().is_some_and(|it| it.number <= *logged_again || table.is_owed(it))
    }

    /// How many pending writes the disk doesn't give, if that is more than at the last call.
    pub fn newly_awaited(&self) -> Option<u64> {
        let state = &mut *self.state();
        let awaited = state.table.awaited();
        (awaited > std::mem::replace(&mut state.told_awaited, awaited)).then_some(awaited)
    }
}
