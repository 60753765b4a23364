//! Keeping the index of captures equal to the table's live captures.

use std::collections::BTreeSet;
use std::time::Duration;

use cellsync_codec::{CellSum, Key};
use cellsync_host::{MemoryDisk, is_unreadable};
use cellsync_index::{Index, Original, Snapshot};
use cellsync_protocol::{StreamId, split_capture_id};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use super::{Region, State};
use crate::context::Context;
use crate::disk::Claim;
use crate::files::is_read_only;
use crate::table::Home;
use crate::{Error, Result, sealed};

/// The vectors encoded at a time, which bounds a flush's memory.
const CHUNK_BYTES: usize = 3 << 20;
/// A plain index's chunks and commits are this many times as large, which rewrites fewer leaves.
const PLAIN_SIZE_FACTOR: usize = 16;
/// A commit takes in at most this many full memtables, so that an app which runs for seconds at a
/// time gets through any backlog.
const COMMIT_MEMTABLES: usize = 32;
/// An open looks up this many of the last deletes in the index, before it reads all of its keys.
const MAX_UNFLUSHED_DELETES: usize = 256;
/// The fewest vectors that are worth another thread.
const THREAD_POINTS: usize = 256;
/// How long an add waits for upkeep to let go of the index. Upkeep runs at a low priority, so on a
/// busy tablet one of its steps can take minutes.
const INDEX_PATIENCE: Duration = Duration::from_millis(250);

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
    fn at(home: &Home, flushed: u64) -> Note {
        let stream = home.adds.slot(flushed).map(|slot| home.adds.write_id(slot).stream);
        Note { flushed, stream, keys: home.live_upto(flushed) }
    }

    fn of(snapshot: &Snapshot) -> Result<Note> {
        Ok(sealed::unseal::<Note>(snapshot.note(), 0)?.unwrap_or_default().0)
    }
}

/// Who flushes a memtable that is past its limit.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Flusher {
    /// The add that has put it there.
    Add,
    /// Upkeep, which is slow to let go of the index, for as long as the memtable has room.
    UpkeepForNow,
    /// Upkeep, since there is more to flush than adds have brought.
    Upkeep,
}

/// Opens the index and says how far it has got. One that isn't of this log, or has a file that the
/// disk won't open, starts again empty.
pub fn open_index(context: &Context, region: &str) -> Result<(Index, u64)> {
    let (disk, dir) = (&context.host.disk, context.folder.captures_index(region));
    let open = || Ok(Index::open(disk.clone(), &dir, context.space.clone())?);
    match context.budget.retry_if_full(|| context.compute(open)) {
        Ok(index) => {
            let note = Note::of(&index.snapshot())?;
            let table = context.table.lock();
            let stream = Note::at(table.home(region), note.flushed).stream;
            if note.flushed <= table.home(region).adds.last()
                && (stream.is_none() || stream == note.stream)
            {
                return Ok((index, note.flushed));
            }
        }
        Err(Error::Io(error)) if is_unreadable(&error) => {}
        Err(error) => return Err(error),
    }
    match disk.remove_dir_all(&dir) {
        // An empty one stands in for it, so searches read the log.
        Err(error) if is_read_only(&error) => {
            let nowhere = MemoryDisk::new(0);
            let index = Index::open(nowhere.clone(), &dir, context.space.clone())?;
            nowhere.set_read_only(true);
            Ok((index, 0))
        }
        removed => removed.map_err(Error::from).and_then(|()| Ok((open()?, 0))),
    }
}

impl State<'_> {
    /// Shows the index's latest commit.
    fn show_index(&mut self, index: &Index) {
        self.take_news();
        let (home, captures) = self.home_and_captures();
        captures.snapshot = index.snapshot().without(captures.stale.iter().copied());
        captures.is_busy = index.is_busy();
        let expected = home.live_upto(captures.flushed).count as usize;
        if captures.snapshot.count() + captures.missing.len() != expected {
            self.compare_index(index.snapshot());
        }
    }

    /// Shows an index that has just been opened. Usually only later writes have made any of it
    /// stale, and then its note adds up without a look at its keys.
    fn recover_index(&mut self, whole: Snapshot) -> Result<()> {
        // All that the open has changed in the table is found here.
        self.take_news();
        let (table, home, flushed) = (&self.table, self.home(), self.captures.flushed);
        let (mut keys, live) = (Note::of(&whole)?.keys, home.live_upto(flushed));
        let is_whole = whole.count() == keys.count as usize;
        let is_live =
            |key| home.adds.newest(key).is_some_and(|it| it.is_live() && it.number <= flushed);
        let later_adds = home.adds.after(flushed).iter().map(|slot| slot.key);
        let deletes = table.latest_deletes().take(MAX_UNFLUSHED_DELETES);
        let (mut stale, mut candidates) = (BTreeSet::new(), deletes.chain(later_adds));
        while keys.count > live.count
            && let Some(key) = candidates.next()
        {
            if !is_live(key) && whole.contains(key) && stale.insert(key) {
                keys.remove(key.0);
            }
        }
        drop(candidates);
        let (home, captures) = self.home_and_captures();
        (captures.stale, captures.missing, captures.is_behind) =
            (Vec::from_iter(stale), BTreeSet::new(), false);
        if is_whole && keys == live {
            captures.snapshot = whole.without(captures.stale.iter().copied());
            captures.originals.note_all(home);
        } else {
            self.compare_index(whole);
        }
        Ok(())
    }

    /// Works out what the index lacks, and what it has too much.
    pub(super) fn compare_index(&mut self, whole: Snapshot) {
        let (home @ Home { adds, .. }, captures) = self.home_and_captures();
        captures.originals.note_all(home);
        let slots = adds.within(0..captures.flushed + 1);
        let mut is_indexed = vec![false; slots.len()];
        captures.stale.clear();
        for key in whole.members().map(|member| member.key) {
            match adds.newest_position(key) {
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
        // One that had ended and is live again may still be in the index.
        self.trim_memtable();
    }

    fn flusher(&self) -> Flusher {
        let captures = &self.captures;
        match captures.flusher {
            _ if captures.is_behind || !captures.missing.is_empty() => Flusher::Upkeep,
            Flusher::UpkeepForNow if !self.backlog_fits_memtable() => Flusher::Add,
            flusher => flusher,
        }
    }
}

impl Region {
    pub(super) fn flush_is_due(&self, state: &State<'_>) -> bool {
        let captures = &state.captures;
        captures.memtable.len().max(captures.stale.len()) >= self.context.tuning.tail_records.max(1)
            || captures.is_behind
            || !captures.missing.is_empty()
    }

    fn point_bytes(&self) -> usize {
        size_of::<f32>() * self.context.space.width()
    }

    /// Makes every live capture searchable after an open. A tablet's open doesn't wait for the index,
    /// since its captures are few enough to be read from the log meanwhile. A plain index's may not be.
    pub(super) fn recover_captures(&self) -> Result<()> {
        let mut index = self.index.lock();
        let mut state = self.state();
        state.recover_index(index.snapshot())?;
        let fits_memtable = state.captures.missing.is_empty() && state.backlog_fits_memtable();
        drop(state);
        let failed =
            |error: &_| tracing::warn!(%error, "the index of captures can't be rebuilt yet");
        let can_wait = fits_memtable || !self.context.is_plain;
        if can_wait || self.flush(&mut index).inspect_err(failed).is_err() {
            self.fill_memtable(Flusher::Upkeep)?;
        }
        Ok(())
    }

    /// Replaces the index by a new one, so that its files keep nothing of captures that have ended.
    pub(super) fn rebuild_index(&self) -> Result<()> {
        let mut index = self.index.lock();
        self.empty_index(&mut index)?;
        let has_backlog = self.state().has_backlog();
        if has_backlog { self.flush(&mut index) } else { Ok(()) }
    }

    /// Frees the index's room. Upkeep builds it again, as far as there is any.
    pub fn give_up_index(&self) -> Result<()> {
        self.empty_index(&mut self.index.lock())
    }

    fn empty_index(&self, index: &mut Index) -> Result<()> {
        let Context { host, folder, space, .. } = &*self.context;
        let dir = folder.captures_index(&self.name);
        let mut state = self.state();
        state.take_news();
        (state.captures.flushed, state.captures.is_behind) = (0, true);
        state.compare_index(index.snapshot());
        drop(state);
        // Searches find the live captures in the memtable until the new index has them.
        self.fill_memtable(Flusher::Upkeep)?;

        host.disk.remove_dir_all(&dir)?;
        host.disk.sync_dir(&folder.indexes(&self.name))?;
        *index = self.context.compute(|| Index::open(host.disk.clone(), &dir, space.clone()))?;
        let mut state = self.state();
        state.compare_index(index.snapshot());
        self.publish(&mut state);
        Ok(())
    }

    /// Returns once every durable add is searchable. It brings the memtable within its limit, unless
    /// that would mean waiting for upkeep or doing its work.
    pub fn make_adds_searchable(&self) -> Result<()> {
        let limit = self.context.tuning.max_tail_records;
        let due = || {
            let state = self.state();
            (state.captures.memtable.len() > limit || state.has_backlog()).then(|| state.flusher())
        };
        let mut turn = None;
        let mut index = loop {
            match due() {
                None => return Ok(()),
                Some(Flusher::Add) => {}
                Some(flusher) => return self.fill_memtable(flusher),
            }
            if turn.is_none() {
                // Adds do wait for each other, which keeps a bulk load from outrunning the index.
                turn = Some(self.flushing_add.lock());
                continue;
            }
            match self.index.try_lock_for(INDEX_PATIENCE) {
                Some(index) if due().is_some() => break index,
                Some(_) => {}
                None => self.state().captures.flusher = Flusher::UpkeepForNow,
            }
        };
        // A plain index that is being filled has no searches to spare, so it gets every core.
        let Context { is_plain, host, wide_pool, .. } = &*self.context;
        let flushed = if *is_plain && host.threads && wide_pool.get().is_some() {
            let index = &mut *index;
            self.context.compute_widely(|| self.flush_here(index))
        } else {
            self.flush(&mut index)
        };
        // The adds are saved already, and a long memtable only slows searches down.
        flushed.or_else(|_| self.fill_memtable(Flusher::Upkeep))
    }

    pub(super) fn flush_if_due(&self) -> Result<()> {
        let Some(mut index) = self.index.try_lock() else { return Ok(()) };
        let is_short = self.context.budget.is_short();
        let state = self.state();
        let is_due = self.flush_is_due(&state) || (is_short && !state.captures.stale.is_empty());
        drop(state);
        if is_due { self.flush(&mut index) } else { Ok(()) }
    }

    /// Takes a step of the index's own upkeep, and says whether there was one.
    pub(super) fn maintain_index(&self) -> Result<bool> {
        let Some(mut index) = self.index.try_lock() else { return Ok(false) };
        // With every capture indexed, a file that the disk has refused can only be in the way.
        let is_whole =
            |state: State<'_>| state.captures.missing.is_empty() && !state.home().lacks_captures();
        if index.is_provisional() && is_whole(self.state()) {
            index.give_up_refused_files();
        }
        let bytes = index.size().live_bytes;
        index.leave_free(self.context.budget.left_by_captures_index(bytes)?);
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
            self.context.budget.retry_if_full(|| Ok(self.context.compute(|| change(index))?));
        if outcome.is_err() && index.snapshot().is_damaged() {
            // Searches then read the captures that it has lost from the log.
            _ = self.context.compute(|| index.repair_in_memory());
        }
        let state = &mut self.state();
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
        state.take_news();
        let (home, adds, captures) = (state.home(), state.adds(), &state.captures);
        let most = (self.size_factor() * COMMIT_MEMTABLES)
            .saturating_mul(self.context.tuning.max_tail_records.max(1));
        let (stale, numbers) =
            (captures.stale.clone(), Vec::from_iter(state.unindexed().take(most)));
        let left_out = state.unindexed().nth(most);
        let flushed = left_out.map_or(adds.last(), |number| captures.flushed.max(number - 1));
        let (old_note, note) = (Note::at(home, captures.flushed), Note::at(home, flushed));
        let is_last = left_out.is_none();
        let can_wait = !numbers.is_empty() && !state.has_backlog();
        drop(state);

        // Captures that the memtable serves mustn't take the space that the reserve gave up for a delete.
        let admitted = if can_wait { self.context.budget.admit(Claim::Capture, 0) } else { Ok(()) };
        let outcome = admitted.and_then(|()| self.commit(index, &stale, &numbers, &note));
        // Removing needs no room, and is what frees some.
        let has_removed = outcome.is_ok()
            || (!stale.is_empty() && self.commit(index, &stale, &[], &old_note).is_ok());
        let state = &mut self.state();
        let (home, captures) = state.home_and_captures();
        if has_removed {
            captures.stale.drain(..stale.len());
        }
        if outcome.is_ok() {
            captures.flushed = note.flushed;
            captures.originals.note(home, &numbers);
            captures.missing.retain(|number| numbers.binary_search(number).is_err());
            state.trim_memtable();
        }
        state.show_index(index);
        if outcome.is_ok() && is_last {
            state.captures.flusher = Flusher::Add;
        }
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
            let read = self.read(chunk)?.into_par_iter().with_min_len(THREAD_POINTS);
            let projected = self.context.compute(|| read.map(|it| self.project_read(it)).collect());
            let originals = Vec::from_iter(self.numbered(chunk, projected).map(|it| it.original));
            change.upsert_originals(&originals, &|id| self.point_of(id, note.flushed))?;
        }
        change.commit(&sealed::seal(note))?;
        Ok(())
    }

    /// The point of a capture that is in the index.
    fn point_of(&self, id: &str, flushed: u64) -> Option<Vec<f32>> {
        let (_, key) = split_capture_id(id)?;
        let slot = self.state().adds().newest(Key::of(id)).copied();
        let slot = slot.filter(|slot| slot.is_live() && slot.number <= flushed)?;
        let read = self.read_one(slot.number).ok()??;
        self.project(key, "", &read.vector).ok().map(|Original { point, .. }| point)
    }
}
