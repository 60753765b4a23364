//! Keeping the index of captures equal to the table's live captures.

use std::collections::BTreeSet;
use std::sync::Arc;

use cellsync_codec::{CellSum, Key};
use cellsync_index::{Index, Original, Snapshot};
use cellsync_protocol::{StreamId, split_capture_id};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use super::{Region, State};
use crate::context::Context;
use crate::log::Segment;
use crate::table::WriteTable;
use crate::unloaded::Unloaded;
use crate::view::Unindexed;
use crate::{Result, log, sealed};

/// The vectors encoded at a time, which bounds a flush's memory.
const CHUNK_BYTES: usize = 3 << 20;
/// A plain index's chunks and commits are this many times as large, which rewrites fewer leaves.
const PLAIN_SIZE_FACTOR: usize = 16;
/// A commit takes in at most this many full memtables, so that an app which runs for seconds at a
/// time gets through any backlog.
const COMMIT_MEMTABLES: usize = 32;
/// The fewest vectors that are worth another thread.
const THREAD_POINTS: usize = 256;
/// The most that is put in the memtable by an open, or when the index can't take it.
const MAX_MEMTABLE_BYTES: usize = 32 << 20;

/// What each commit of the index says about itself.
#[derive(Default, Serialize, Deserialize)]
struct Note {
    flushed: u64,
    /// That write's stream. It tells this log from another copy's that has the same numbers.
    stream: Option<StreamId>,
    /// The keys that it should hold.
    keys: CellSum,
}

impl Note {
    fn at(table: &WriteTable, flushed: u64) -> Note {
        Note {
            flushed,
            stream: table.slot(flushed).and_then(|slot| table.name(slot)).map(|n| n.stream),
            keys: table.live_upto(flushed),
        }
    }

    fn of(snapshot: &Snapshot) -> Result<Note> {
        Ok(sealed::unseal::<Note>(snapshot.note(), 0)?.unwrap_or_default().0)
    }
}

/// Opens the index and says how far it has got. One that isn't of this log starts again empty.
pub fn open_index(context: &Context, region: &str, table: &WriteTable) -> Result<(Index, u64)> {
    let (disk, dir) = (&context.host.disk, context.folder.captures_index(region));
    let open = || Ok(Index::open(disk.clone(), &dir, context.space.clone())?);
    let index = context.reserve.retry_if_full(|| context.compute(open))?;
    let note = Note::of(&index.snapshot())?;
    let stream = Note::at(table, note.flushed).stream;
    if note.flushed <= table.last() && (stream.is_none() || stream == note.stream) {
        return Ok((index, note.flushed));
    }
    drop(index);
    disk.remove_dir_all(&dir)?;
    Ok((open()?, 0))
}

impl State {
    /// Shows the index's latest commit.
    fn show_index(&mut self, index: &Index) {
        self.drop_ended();
        let State { table, captures, .. } = self;
        captures.snapshot = index.snapshot().without(captures.stale.iter().copied());
        captures.is_busy = index.is_busy();
        let expected = table.live_upto(captures.flushed).count as usize;
        if captures.snapshot.count() + captures.missing.len() != expected {
            self.compare_index(index.snapshot());
        }
    }

    /// Shows an index that has just been opened. Usually only later writes have made any of it
    /// stale, and then its note adds up without a look at its keys.
    fn recover_index(&mut self, whole: Snapshot) -> Result<()> {
        let State { table, captures, .. } = self;
        let mut keys = Note::of(&whole)?.keys;
        let is_whole = whole.count() == keys.count as usize;
        let later: BTreeSet<_> =
            table.after(captures.flushed).iter().map(|slot| slot.key).collect();
        captures.stale = later.into_iter().filter(|&key| whole.contains(key)).collect();
        captures.stale.iter().for_each(|key| keys.remove(key.0));
        if is_whole && keys == table.live_upto(captures.flushed) {
            captures.snapshot = whole.without(captures.stale.iter().copied());
        } else {
            self.compare_index(whole);
        }
        Ok(())
    }

    /// Works out what the index lacks, and what it has too much.
    pub(super) fn compare_index(&mut self, whole: Snapshot) {
        let State { table, captures, .. } = self;
        let slots = table.within(0..captures.flushed + 1);
        let mut is_indexed = vec![false; slots.len()];
        captures.stale.clear();
        for key in whole.members().map(|member| member.key) {
            match table.newest_position(key) {
                Some(at) if slots.get(at).is_some_and(|slot| slot.is_live()) => {
                    is_indexed[at] = true
                }
                _ => captures.stale.push(key),
            }
        }
        let missing =
            slots.iter().zip(is_indexed).filter(|(slot, is_indexed)| slot.is_live() && !is_indexed);
        captures.missing = missing.map(|(slot, _)| slot.number).collect();
        captures.snapshot = whole.without(captures.stale.iter().copied());
    }

    fn extend_memtable(&mut self, originals: Vec<Unindexed>) {
        // A delete, a flush or another add may have come while they were being read.
        let (flushed, missing) =
            (self.captures.flushed, BTreeSet::from_iter(self.captures.missing.clone()));
        let live = originals.into_iter().filter(|Unindexed { number, .. }| {
            self.table.is_live(*number) && (*number > flushed || missing.contains(number))
        });
        self.captures.memtable.extend(live.map(Arc::new));
        self.captures.memtable.sort_by_key(|capture| capture.number);
        self.captures.memtable.dedup_by_key(|capture| capture.number);
        self.captures.is_behind = self.has_backlog();
    }

    /// Whether some live captures are neither in the index nor in the memtable.
    pub(super) fn has_backlog(&self) -> bool {
        let captures = &self.captures;
        !captures.missing.is_empty()
            || self.table.live_after(captures.flushed).nth(captures.memtable.len()).is_some()
    }
}

impl Region {
    pub(super) fn flush_is_due(&self, state: &State) -> bool {
        let captures = &state.captures;
        captures.memtable.len().max(captures.stale.len()) >= self.context.tuning.tail_records.max(1)
            || captures.is_behind
            || !captures.missing.is_empty()
    }

    /// The captures that searches have to read from the log.
    pub(super) fn unloaded(&self, state: &State) -> Option<Unloaded> {
        let State { table, captures, .. } = state;
        if !captures.is_behind && captures.missing.is_empty() {
            return None;
        }
        let newer = table.live_after(captures.flushed).filter(|_| captures.is_behind);
        let mut numbers = Vec::from_iter(captures.missing.iter().copied().chain(newer));
        numbers.sort_unstable();
        numbers.dedup();
        numbers.retain(|number| {
            captures.memtable.binary_search_by_key(number, |it| it.number).is_err()
        });
        let mut segments: Vec<(Segment, Vec<_>)> = Vec::new();
        for slot in
            numbers.iter().filter_map(|&number| table.slot(number)).filter(|it| it.is_live())
        {
            let Some(segment) = state.segment_of(slot.number) else { continue };
            match segments.last_mut() {
                Some((last, lines)) if last == segment => lines.push(slot.line()),
                _ => segments.push((*segment, vec![slot.line()])),
            }
        }
        Some(Unloaded { log: self.log.clone(), space: self.context.space.clone(), segments })
    }

    fn point_bytes(&self) -> usize {
        size_of::<f32>() * self.context.space.width()
    }

    /// Makes every live capture searchable after an open.
    pub(super) fn recover_captures(&self) -> Result<()> {
        let mut index = self.index.lock();
        let mut state = self.state();
        state.recover_index(index.snapshot())?;
        let State { table, captures, .. } = &*state;
        let fits_memtable = captures.missing.is_empty()
            && table.live_after(captures.flushed).count()
                <= MAX_MEMTABLE_BYTES / self.point_bytes();
        drop(state);
        let failed =
            |error: &_| tracing::warn!(%error, "the index of captures can't be rebuilt yet");
        if fits_memtable || self.flush(&mut index).inspect_err(failed).is_err() {
            self.fill_memtable()?;
        }
        Ok(())
    }

    /// Replaces the index by a new one, so that its files keep nothing of captures that have ended.
    pub(super) fn rebuild_index(&self) -> Result<()> {
        let Context { host, folder, space, .. } = &*self.context;
        let (mut index, dir) = (self.index.lock(), folder.captures_index(&self.name));
        // Searches find the live captures in the memtable until the new index has them.
        let live = self.state().table.live_after(0).collect();
        let originals = self.read_for_memtable(live)?;
        let mut state = self.state();
        state.drop_ended();
        state.captures.flushed = 0;
        state.compare_index(index.snapshot());
        state.extend_memtable(originals);
        self.publish(&mut state);
        drop(state);

        host.disk.remove_dir_all(&dir)?;
        host.disk.sync_dir(&folder.indexes(&self.name))?;
        *index = self.context.compute(|| Index::open(host.disk.clone(), &dir, space.clone()))?;
        let mut state = self.state();
        state.compare_index(index.snapshot());
        let has_backlog = state.has_backlog();
        drop(state);
        if has_backlog { self.flush(&mut index) } else { Ok(()) }
    }

    /// Puts the newest captures that the index lacks in the memtable.
    fn fill_memtable(&self) -> Result<()> {
        let state = self.state();
        let State { table, captures, .. } = &*state;
        let waiting =
            captures.missing.iter().copied().chain(table.live_after(captures.flushed)).collect();
        drop(state);
        let originals = self.read_for_memtable(waiting)?;
        let state = &mut *self.state();
        state.extend_memtable(originals);
        state.captures.is_rebuilding =
            state.captures.memtable.len() > self.context.tuning.max_tail_records;
        self.publish(state);
        Ok(())
    }

    /// Reads as many of the last of these captures as the memtable can hold, except those that it has.
    fn read_for_memtable(&self, mut numbers: Vec<u64>) -> Result<Vec<Unindexed>> {
        numbers.drain(..numbers.len().saturating_sub(MAX_MEMTABLE_BYTES / self.point_bytes()));
        let in_memtable: BTreeSet<_> =
            self.state().captures.memtable.iter().map(|capture| capture.number).collect();
        numbers.retain(|number| !in_memtable.contains(number));
        self.originals(&numbers)
    }

    /// Returns once every durable add is searchable, and the memtable is within its limit.
    pub fn make_adds_searchable(&self) -> Result<()> {
        let limit = self.context.tuning.max_tail_records;
        let is_due = |state: &State| state.captures.memtable.len() > limit || state.has_backlog();
        let state = self.state();
        if !is_due(&state) {
            return Ok(());
        }
        let (is_rebuilding, has_backlog) = (state.captures.is_rebuilding, state.has_backlog());
        drop(state);
        if is_rebuilding {
            return if has_backlog { self.fill_memtable() } else { Ok(()) };
        }
        let mut index = self.index.lock();
        if !is_due(&self.state()) {
            return Ok(());
        }
        // A plain index that is being filled has no searches to spare, so it gets every core.
        let flushed = if self.context.is_plain {
            let index = &mut *index;
            self.context.compute_widely(|| self.flush_here(index))
        } else {
            self.flush(&mut index)
        };
        // The adds are saved already, and a long memtable only slows searches down.
        flushed.or_else(|_| self.fill_memtable())
    }

    pub(super) fn flush_if_due(&self) -> Result<()> {
        let Some(mut index) = self.index.try_lock() else { return Ok(()) };
        let is_short = self.context.reserve.is_short();
        let state = self.state();
        let is_due = self.flush_is_due(&state) || (is_short && !state.captures.stale.is_empty());
        drop(state);
        if is_due { self.flush(&mut index) } else { Ok(()) }
    }

    /// Takes a step of the index's own upkeep, and says whether there was one.
    pub(super) fn maintain_index(&self) -> Result<bool> {
        let Some(mut index) = self.index.try_lock() else { return Ok(false) };
        let is_busy = index.is_busy();
        self.state().captures.is_busy = is_busy;
        if is_busy {
            self.change_index(&mut index, Index::maintain)?;
        }
        Ok(is_busy)
    }

    /// Checks about `bytes` more of the index. Returns true at the end of a pass.
    pub fn scrub_captures(&self, bytes: u64) -> Result<bool> {
        self.change_index(&mut self.index.lock(), |index| index.scrub(bytes))
    }

    fn change_index<T: Send>(
        &self,
        index: &mut Index,
        change: impl Fn(&mut Index) -> cellsync_index::Result<T> + Sync,
    ) -> Result<T> {
        let outcome =
            self.context.reserve.retry_if_full(|| Ok(self.context.compute(|| change(index))?));
        let state = &mut *self.state();
        state.show_index(index);
        self.publish(state);
        outcome
    }

    fn flush(&self, index: &mut Index) -> Result<()> {
        self.context.compute(|| self.flush_here(index))
    }

    fn size_factor(&self) -> usize {
        if self.context.is_plain { PLAIN_SIZE_FACTOR } else { 1 }
    }

    /// Brings the index up to date with the write table.
    fn flush_here(&self, index: &mut Index) -> Result<()> {
        while !self.flush_some(index)? {}
        Ok(())
    }

    /// Makes one commit towards that, and says whether it was the last.
    fn flush_some(&self, index: &mut Index) -> Result<bool> {
        let mut state = self.state();
        state.drop_ended();
        let State { table, captures, .. } = &*state;
        let most = (self.size_factor() * COMMIT_MEMTABLES)
            .saturating_mul(self.context.tuning.max_tail_records.max(1));
        let (stale, missing) = (captures.stale.clone(), captures.missing.len().min(most));
        let mut numbers: Vec<_> =
            captures.missing[..missing].iter().copied().filter(|&n| table.is_live(n)).collect();
        numbers.sort_unstable();
        numbers.dedup();
        let mut newer = table.live_after(captures.flushed);
        numbers.extend(newer.by_ref().take(most - missing));
        let left_out = newer.next();
        drop(newer);
        let is_last = left_out.is_none() && missing == captures.missing.len();
        let old_note = Note::at(table, captures.flushed);
        let note = Note::at(table, left_out.map_or(table.last(), |number| number - 1));
        let can_wait = !numbers.is_empty() && !state.has_backlog();
        drop(state);

        // Captures that the memtable serves mustn't take the space that the reserve gave up for a delete.
        let admitted = if can_wait { self.context.reserve.admit(0) } else { Ok(()) };
        let outcome = admitted.and_then(|()| self.commit(index, &stale, &numbers, &note));
        // Removing needs no room, and is what frees some.
        let has_removed = outcome.is_ok()
            || (!stale.is_empty() && self.commit(index, &stale, &[], &old_note).is_ok());
        let state = &mut *self.state();
        let captures = &mut state.captures;
        if has_removed {
            captures.stale.drain(..stale.len());
        }
        if outcome.is_ok() {
            captures.flushed = note.flushed;
            captures.missing.drain(..missing);
            // Those that this commit had no room for are searched here until the next.
            let waiting = BTreeSet::from_iter(&captures.missing);
            captures.memtable.retain(|capture| {
                capture.number > note.flushed || waiting.contains(&capture.number)
            });
        }
        state.show_index(index);
        state.captures.is_rebuilding &= outcome.is_err() || !is_last;
        state.captures.is_behind =
            (outcome.is_err() || (state.captures.is_behind && !is_last)) && state.has_backlog();
        self.publish(state);
        self.context.upkeep_is_due.notify_one();
        outcome.map(|()| is_last)
    }

    fn commit(&self, index: &mut Index, stale: &[Key], numbers: &[u64], note: &Note) -> Result<()> {
        let mut change = index.begin();
        for &key in stale {
            change.remove(0, key)?;
        }
        for chunk in numbers.chunks((self.size_factor() * CHUNK_BYTES / self.point_bytes()).max(1))
        {
            let originals: Vec<_> =
                self.originals(chunk)?.into_iter().map(|capture| capture.original).collect();
            change.upsert_originals(&originals, &|id| self.point_of(id, note.flushed))?;
        }
        change.commit(&sealed::seal(note))?;
        Ok(())
    }

    /// Reads and projects captures. One that can't be read is set aside.
    fn originals(&self, numbers: &[u64]) -> Result<Vec<Unindexed>> {
        let project = |read: Option<log::Original>| {
            read.and_then(|read| self.project(&read.key, &read.payload, &read.vector).ok())
        };
        let read = self.read(numbers)?.into_par_iter().with_min_len(THREAD_POINTS);
        let projected: Vec<_> = self.context.compute(|| read.map(project).collect());
        let mut originals = Vec::with_capacity(numbers.len());
        for (&number, original) in numbers.iter().zip(projected) {
            match original {
                Some(original) => originals.push(Unindexed { number, original }),
                None => self.state().table.set_aside(number),
            }
        }
        Ok(originals)
    }

    /// The point of a capture that is in the index.
    fn point_of(&self, id: &str, flushed: u64) -> Option<Vec<f32>> {
        let (_, key) = split_capture_id(id)?;
        let slot = self.state().table.newest(Key::of(id)).copied();
        let slot = slot.filter(|slot| slot.is_live() && slot.number <= flushed)?;
        let read = self.read_one(slot.number).ok()??;
        self.project(key, "", &read.vector).ok().map(|Original { point, .. }| point)
    }
}
