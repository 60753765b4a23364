//! Adds and deletes: one append and one sync each, which concurrent calls share.

use std::collections::{HashSet, VecDeque};
use std::io;
use std::sync::{Arc, OnceLock};

use cellsync_codec::Key;
use cellsync_index::Original;
use cellsync_protocol::capture_id;
use parking_lot::MutexGuard;

use super::{KeyMatch, Region};
use crate::log::{Appender, Change, Line, Segment, Unproven};
use crate::view::Unindexed;
use crate::{Error, Result, payload};

/// An open looks up each write that the ledger hasn't seen in the replica, with a read of the disk.
const MAX_LOOKUPS_AT_OPEN: u64 = 64;

/// A checked add or delete.
#[derive(Clone, Copy, Debug)]
pub struct Write<'a> {
    /// Its position in the caller's list.
    pub index: usize,
    pub hash: Key,
    pub key: &'a str,
    /// A delete has none.
    pub content: Option<Content<'a>>,
}

/// What an add saves. Two are equal however their payloads' JSON is spelled.
#[derive(Clone, Copy, Debug)]
pub struct Content<'a> {
    pub payload: &'a str,
    pub vector: &'a [f32],
}

impl Content<'_> {
    pub(super) fn of(add: &crate::log::Original) -> Content<'_> {
        Content { payload: &add.payload, vector: &add.vector }
    }
}

impl PartialEq for Content<'_> {
    fn eq(&self, other: &Self) -> bool {
        let [bits, others] = [self.vector, other.vector].map(bytemuck::cast_slice::<f32, u32>);
        bits == others && payload::are_same(self.payload, other.payload)
    }
}

impl<'a> Write<'a> {
    fn change(&self) -> Change<'a> {
        match self.content {
            Some(Content { payload, vector }) => Change::add(self.key, payload, vector),
            None => Change::delete(self.key),
        }
    }

    /// The error for adding this over other content.
    pub fn conflict(&self, device: &str) -> Error {
        Error::Conflict { index: self.index, id: capture_id(device, self.key) }
    }
}

/// The end of the log, and the calls that are waiting there for a sync.
#[derive(Debug)]
pub(super) struct Writes {
    appender: Appender,
    unsynced: VecDeque<Call>,
    unsynced_keys: HashSet<Key>,
    is_syncing: bool,
    /// What the open had no room to make durable. No call returns before it is.
    unproven: Option<Vec<Unproven>>,
}

/// Who makes a call.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Origin {
    App,
    Recovery,
}

#[derive(Debug)]
struct Call {
    lines: Vec<Line>,
    /// Its adds, unless they are too many for the memtable.
    originals: Vec<Original>,
    origin: Origin,
    outcome: Arc<OnceLock<std::result::Result<(), Arc<io::Error>>>>,
}

impl Writes {
    pub fn new(appender: Appender, unproven: Option<Vec<Unproven>>) -> Writes {
        Writes {
            appender,
            unsynced: VecDeque::new(),
            unsynced_keys: HashSet::new(),
            is_syncing: false,
            unproven,
        }
    }
}

impl Region {
    /// Makes writes with distinct keys durable: all of them, or none. Many adds at once are
    /// searchable only after [`Region::make_adds_searchable`].
    pub fn write(&self, batch: &[Write<'_>]) -> Result<()> {
        self.write_chosen(batch, Origin::App, || self.without_repeats(batch))
    }

    /// Writes those of `batch` that `choose` gives, once no other call can write to their keys.
    pub(super) fn write_chosen<'a>(
        &self,
        batch: &[Write<'a>],
        origin: Origin,
        choose: impl FnOnce() -> Result<Vec<Write<'a>>>,
    ) -> Result<()> {
        let tuning = &self.context.tuning;
        let mut writes = self.writes.lock();
        if let Some(unproven) = &writes.unproven {
            let _files = self.files.read();
            self.log.prove(unproven)?;
            writes.unproven = None;
        }
        writes.appender.check_segment();
        // Whether a key is free isn't known until the calls that use it have been synced.
        while batch.iter().any(|write| writes.unsynced_keys.contains(&write.hash))
            || (!writes.unsynced.is_empty() && !writes.appender.has_room(tuning.segment_bytes))
        {
            self.sync_log(&mut writes);
        }
        if writes.appender.is_in_doubt() && batch.iter().any(|write| write.content.is_none()) {
            // Even a delete of nothing must make sure that a failed add doesn't turn up later.
            self.start_segment(&mut writes)?;
        }
        let batch = choose()?;
        if batch.is_empty() {
            return Ok(());
        }
        let adds = batch.iter().filter_map(|write| Some((write.key, write.content?)));
        let bytes: usize =
            adds.clone().map(|(_, add)| size_of_val(add.vector) + add.payload.len()).sum();
        if bytes > 0 {
            // Half as much again, for the log's framing and the index.
            self.context.reserve.admit((bytes + bytes / 2) as u64)?;
        }
        let fresh = adds.filter(|_| batch.len() <= tuning.max_tail_records);
        let originals = fresh
            .map(|(key, add)| self.project(key, add.payload, add.vector))
            .collect::<Result<_>>()?;
        if !writes.appender.has_room(tuning.segment_bytes) {
            self.start_segment(&mut writes)?;
        }
        let changes: Vec<_> = batch.iter().map(Write::change).collect();
        let lines = writes.appender.append(&self.log, &changes)?;
        let outcome = Arc::new(OnceLock::new());
        writes.unsynced_keys.extend(lines.iter().map(|line| line.key));
        writes.unsynced.push_back(Call { lines, originals, origin, outcome: outcome.clone() });
        loop {
            match outcome.get() {
                None => self.sync_log(&mut writes),
                Some(Ok(())) => break,
                Some(Err(error)) => return Err(io::Error::new(error.kind(), error.clone()).into()),
            }
        }
        drop(writes);
        // Only the ledger can tell damage to such a call from a crash during it, and that an add has
        // been logged again in a segment that goes missing.
        let has_deletes = batch.iter().any(|write| write.content.is_none());
        let keys = batch.iter().map(|write| write.hash);
        if changes.iter().any(Change::may_look_torn)
            || origin == Origin::Recovery
            || self.state().table.must_see_call(has_deletes)
            || (!self.context.is_plain && self.state().table.must_see_correction(keys))
        {
            self.state().table.limit_lag(0);
            _ = self.save_ledger();
        }
        Ok(())
    }

    /// Leaves out retried adds, and deletes that a plain index can tell are of nothing.
    fn without_repeats<'a>(&self, batch: &[Write<'a>]) -> Result<Vec<Write<'a>>> {
        let mut needed = Vec::with_capacity(batch.len());
        for write in batch {
            let is_needed = if write.content.is_none() {
                !self.context.is_plain || self.may_have_capture(write.hash)
            } else {
                match self.match_key(write)? {
                    KeyMatch::Other => return Err(write.conflict(&self.context.device)),
                    found => found == KeyMatch::Nothing,
                }
            };
            // A held add would overtake that delete, and leave the record for good.
            if is_needed
                && write.content.is_some()
                && self.state().table.may_lack_delete_of(write.hash)
            {
                needed.push(Write { content: None, ..*write });
            }
            needed.extend(is_needed.then_some(*write));
        }
        Ok(needed)
    }

    fn may_have_capture(&self, key: Key) -> bool {
        let table = &self.state().table;
        table.capture(key).is_some() || table.has_absent(&(0..u64::MAX))
    }

    pub(super) fn project(&self, key: &str, payload: &str, vector: &[f32]) -> Result<Original> {
        let mut point = vec![0.0; self.context.space.width()];
        self.context.space.project(vector, &mut point)?;
        Ok(Original { id: capture_id(&self.context.device, key), payload: payload.into(), point })
    }

    /// Syncs every call appended so far, or waits for the sync that is under way.
    fn sync_log(&self, writes: &mut MutexGuard<'_, Writes>) {
        if writes.is_syncing {
            return self.synced.wait(writes);
        }
        let (covered, (files, end)) = (writes.unsynced.len(), writes.appender.begin_sync());
        writes.is_syncing = true;
        let outcome = MutexGuard::unlocked(writes, || {
            files.iter().try_for_each(|file| file.sync()).map_err(Arc::new)
        });
        writes.is_syncing = false;
        writes.appender.end_sync(outcome.is_ok().then_some(end));

        let Writes { appender, unsynced, unsynced_keys, .. } = &mut **writes;
        let decided = if outcome.is_ok() { covered } else { unsynced.len() };
        let mut calls: Vec<_> = unsynced.drain(..decided).collect();
        for line in calls.iter().flat_map(|call| &call.lines) {
            unsynced_keys.remove(&line.key);
        }
        unsynced_keys.shrink_to(self.context.tuning.max_tail_records);
        if outcome.is_ok() {
            self.publish_calls(appender, &mut calls);
        }
        calls.iter().for_each(|call| _ = call.outcome.set(outcome.clone()));
        self.synced.notify_all();
    }

    /// Shows calls that have become durable to searches and uploads.
    fn publish_calls(&self, appender: &Appender, calls: &mut [Call]) {
        let state = &mut *self.state();
        for Call { lines, originals, origin, .. } in calls {
            if *origin == Origin::Recovery {
                state.table.note_logged_again(lines);
            } else {
                state.table.note_call(lines);
            }
            lines.iter().for_each(|&line| state.table.push(appender.stream(), line));
            if *origin == Origin::Recovery {
                // A sync that ends now must see that these are still to be sent.
                state.logged_again = state.table.last();
            }
            let adds = lines.iter().filter(|line| !line.is_delete).zip(originals.drain(..));
            let fresh = adds.map(|(line, original)| Unindexed { number: line.number, original });
            state.captures.memtable.extend(fresh.map(Arc::new));
            if let Some(records) = &mut state.records {
                records.hide(&self.context.device, lines.iter().map(|line| line.key));
            }
            if let (Some(segment), Some(line)) = (state.segments.last_mut(), lines.last()) {
                segment.size = line.location.end();
            }
        }
        if state
            .records
            .as_ref()
            .is_some_and(|r| r.view.snapshot.may_have_ids_of(&self.context.device))
        {
            state.table.limit_lag(MAX_LOOKUPS_AT_OPEN);
        }
        self.publish(state);
        self.context.upload_is_due.notify_one();
    }

    fn start_segment(&self, writes: &mut Writes) -> Result<()> {
        let state = self.state();
        let newest = state.segments.last().map(Segment::name);
        let newest = newest.max(state.table.ledger().segments.last().copied());
        drop(state);
        let serial = newest.map_or(1, |(serial, _)| serial + 1);
        let segment = writes.appender.start_segment(&self.log, serial)?;
        let mut state = self.state();
        state.segments.push(segment);
        // Only the ledger can tell that a segment has gone missing. Upkeep tries again if this fails.
        state.table.edit_ledger();
        drop(state);
        _ = self.save_ledger();
        self.context.upkeep_is_due.notify_one();
        Ok(())
    }

    /// Closes the newest segment, so that it can be summarized or compacted.
    pub(super) fn close_segment(&self) -> Result<()> {
        let mut writes = self.writes.lock();
        // Calls that are in flight close it themselves once it is full.
        if writes.unsynced.is_empty() { self.start_segment(&mut writes) } else { Ok(()) }
    }
}
