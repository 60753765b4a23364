//! Keeping the index of captures equal to the book's live captures.

use std::collections::BTreeSet;
use std::sync::Arc;

use cellsync_codec::{CellSum, Key};
use cellsync_index::{Index, Original, Snapshot};
use cellsync_protocol::{StreamId, split_capture_id};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use super::{Region, State};
use crate::book::Book;
use crate::context::Context;
use crate::view::Fresh;
use crate::{Result, log, sealed};

/// The vectors encoded at a time, which bounds a fold's memory.
const CHUNK_BYTES: usize = 3 << 20;
/// A plain index takes this many times as much, since fewer chunks rewrite fewer leaves.
const PLAIN_CHUNK_FACTOR: usize = 16;
/// The fewest vectors that are worth another thread.
const THREAD_POINTS: usize = 256;
/// The most that is put in the tail by an open, or when the index can't take it.
const MAX_TAIL_BYTES: usize = 32 << 20;

/// What each commit of the index says about itself.
#[derive(Default, Serialize, Deserialize)]
struct Note {
    folded: u64,
    /// That write's stream. It tells this log from another copy's that has the same numbers.
    stream: Option<StreamId>,
    /// The keys that it should hold.
    keys: CellSum,
}

impl Note {
    fn at(book: &Book, folded: u64) -> Note {
        Note {
            folded,
            stream: book.slot(folded).and_then(|slot| book.name(slot)).map(|n| n.stream),
            keys: book.live_upto(folded),
        }
    }

    fn of(snapshot: &Snapshot) -> Result<Note> {
        Ok(sealed::unseal::<Note>(snapshot.note(), 0)?.unwrap_or_default().0)
    }
}

/// Opens the index and says how far it has got. One that isn't of this log starts again empty.
pub fn open_index(context: &Context, region: &str, book: &Book) -> Result<(Index, u64)> {
    let (disk, dir) = (&context.host.disk, context.folder.captures_index(region));
    let open = || Ok(Index::open(disk.clone(), &dir, context.space.clone())?);
    let index = context.room.insist(|| context.compute(open))?;
    let note = Note::of(&index.snapshot())?;
    let stream = Note::at(book, note.folded).stream;
    if note.folded <= book.last() && (stream.is_none() || stream == note.stream) {
        return Ok((index, note.folded));
    }
    drop(index);
    disk.remove_dir_all(&dir)?;
    Ok((open()?, 0))
}

impl State {
    /// Shows the index's latest commit.
    fn show_index(&mut self, index: &Index) {
        self.drop_ended();
        let State { book, captures, .. } = self;
        captures.snapshot = index.snapshot().without(captures.stale.iter().copied());
        captures.is_busy = index.is_busy();
        let expected = book.live_upto(captures.folded).count as usize;
        if captures.snapshot.count() + captures.missing.len() != expected {
            self.compare_index(index.snapshot());
        }
    }

    /// Shows an index that has just been opened. Usually only later writes have made any of it
    /// stale, and then its note adds up without a look at its keys.
    fn recover_index(&mut self, whole: Snapshot) -> Result<()> {
        let State { book, captures, .. } = self;
        let mut keys = Note::of(&whole)?.keys;
        let is_whole = whole.count() == keys.count as usize;
        let later: BTreeSet<_> = book.after(captures.folded).iter().map(|slot| slot.key).collect();
        captures.stale = later.into_iter().filter(|&key| whole.contains(key)).collect();
        captures.stale.iter().for_each(|key| keys.remove(key.0));
        if is_whole && keys == book.live_upto(captures.folded) {
            captures.snapshot = whole.without(captures.stale.iter().copied());
        } else {
            self.compare_index(whole);
        }
        Ok(())
    }

    /// Works out what the index lacks, and what it has too much.
    fn compare_index(&mut self, whole: Snapshot) {
        let State { book, captures, .. } = self;
        let slots = book.within(0..captures.folded + 1);
        let mut is_indexed = vec![false; slots.len()];
        captures.stale.clear();
        for key in whole.members().map(|member| member.key) {
            match book.newest_position(key) {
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

    /// Whether some live captures are neither in the index nor in the tail.
    fn has_backlog(&self) -> bool {
        let captures = &self.captures;
        !captures.missing.is_empty()
            || self.book.live_after(captures.folded).nth(captures.tail.len()).is_some()
    }
}

impl Region {
    pub(super) fn fold_is_due(&self, state: &State) -> bool {
        let captures = &state.captures;
        captures.tail.len().max(captures.stale.len()) >= self.context.tuning.tail_records.max(1)
            || captures.is_behind
            || !captures.missing.is_empty()
    }

    fn point_bytes(&self) -> usize {
        size_of::<f32>() * self.context.space.width()
    }

    /// Makes every live capture searchable after an open.
    pub(super) fn recover_captures(&self) -> Result<()> {
        let mut index = self.index.lock();
        let mut state = self.state();
        state.recover_index(index.snapshot())?;
        let State { book, captures, .. } = &*state;
        let fits_tail = captures.missing.is_empty()
            && book.live_after(captures.folded).count() <= MAX_TAIL_BYTES / self.point_bytes();
        drop(state);
        let failed =
            |error: &_| tracing::warn!(%error, "the index of captures can't be rebuilt yet");
        // Searching the newest beats not opening, and answers say that they are incomplete.
        if fits_tail || self.fold(&mut index).inspect_err(failed).is_err() {
            self.fill_tail()?;
        }
        Ok(())
    }

    /// Puts the newest captures that the index lacks in the tail. The caller holds the index.
    fn fill_tail(&self) -> Result<()> {
        let state = self.state();
        let State { book, captures, .. } = &*state;
        let mut waiting: Vec<_> =
            captures.missing.iter().copied().chain(book.live_after(captures.folded)).collect();
        waiting.drain(..waiting.len().saturating_sub(MAX_TAIL_BYTES / self.point_bytes()));
        let in_tail: BTreeSet<_> = captures.tail.iter().map(|fresh| fresh.number).collect();
        waiting.retain(|number| !in_tail.contains(number));
        drop(state);

        let originals = self.originals(&waiting)?;
        let state = &mut *self.state();
        // A delete may have come while they were being read.
        let live = originals.into_iter().filter(|fresh| state.book.is_live(fresh.number));
        state.captures.tail.extend(live.map(Arc::new));
        state.captures.tail.sort_by_key(|fresh| fresh.number);
        state.captures.is_behind = state.has_backlog();
        self.publish(state);
        Ok(())
    }

    /// Returns once every durable add is searchable, and the tail is within its limit.
    pub fn settle_adds(&self) -> Result<()> {
        let limit = self.context.tuning.max_tail_records;
        let is_due = |state: &State| state.captures.tail.len() > limit || state.has_backlog();
        if !is_due(&self.state()) {
            return Ok(());
        }
        let mut index = self.index.lock();
        if !is_due(&self.state()) {
            return Ok(());
        }
        // A plain index that is being filled has no searches to spare, so it gets every core.
        let folded =
            if self.context.is_plain { self.fold_here(&mut index) } else { self.fold(&mut index) };
        // The adds are saved already, and a long tail only slows searches down.
        folded.or_else(|error| {
            self.fill_tail()?;
            if self.state().has_backlog() { Err(error) } else { Ok(()) }
        })
    }

    pub(super) fn tend_captures(&self) -> Result<()> {
        let Some(mut index) = self.index.try_lock() else { return Ok(()) };
        let is_short = self.context.room.is_short();
        let state = self.state();
        let is_due = self.fold_is_due(&state) || (is_short && !state.captures.stale.is_empty());
        drop(state);
        if is_due { self.fold(&mut index) } else { Ok(()) }
    }

    /// Takes a step of the index's own upkeep, and says whether there was one.
    pub(super) fn tend_index(&self) -> Result<bool> {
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
        let outcome = self.context.room.insist(|| Ok(self.context.compute(|| change(index))?));
        let state = &mut *self.state();
        state.show_index(index);
        self.publish(state);
        outcome
    }

    fn fold(&self, index: &mut Index) -> Result<()> {
        self.context.compute(|| self.fold_here(index))
    }

    /// Brings the index up to date with the book, in one commit.
    fn fold_here(&self, index: &mut Index) -> Result<()> {
        let mut state = self.state();
        state.drop_ended();
        let State { book, captures, .. } = &*state;
        let (old_note, note) = (Note::at(book, captures.folded), Note::at(book, book.last()));
        let (stale, missing) = (captures.stale.clone(), captures.missing.len());
        let mut numbers: Vec<_> =
            captures.missing.iter().copied().filter(|&n| book.is_live(n)).collect();
        numbers.sort_unstable();
        numbers.dedup();
        numbers.extend(book.live_after(captures.folded));
        drop(state);

        let outcome = self.commit(index, &stale, &numbers, &note);
        // Removing needs no room, and is what frees some.
        let has_removed = outcome.is_ok()
            || (!stale.is_empty() && self.commit(index, &stale, &[], &old_note).is_ok());
        let state = &mut *self.state();
        let captures = &mut state.captures;
        if has_removed {
            captures.stale.drain(..stale.len());
        }
        if outcome.is_ok() {
            captures.folded = note.folded;
            captures.tail.retain(|fresh| fresh.number > note.folded);
            captures.missing.drain(..missing);
        }
        state.show_index(index);
        state.captures.is_behind = outcome.is_err() && state.has_backlog();
        self.publish(state);
        self.context.upkeep_is_due.notify_one();
        outcome
    }

    fn commit(&self, index: &mut Index, stale: &[Key], numbers: &[u64], note: &Note) -> Result<()> {
        let mut change = index.begin();
        for &key in stale {
            change.remove(0, key)?;
        }
        let factor = if self.context.is_plain { PLAIN_CHUNK_FACTOR } else { 1 };
        for chunk in numbers.chunks((factor * CHUNK_BYTES / self.point_bytes()).max(1)) {
            let originals: Vec<_> =
                self.originals(chunk)?.into_iter().map(|fresh| fresh.original).collect();
            change.upsert_originals(&originals, &|id| self.point_of(id, note.folded))?;
        }
        change.commit(&sealed::seal(note))?;
        Ok(())
    }

    /// Reads and projects captures. One that can't be read stops being live.
    fn originals(&self, numbers: &[u64]) -> Result<Vec<Fresh>> {
        let project = |read: Option<log::Original>| {
            read.and_then(|read| self.project(&read.key, &read.payload, &read.vector).ok())
        };
        let projected =
            self.read(numbers)?.into_par_iter().with_min_len(THREAD_POINTS).map(project);
        let mut originals = Vec::with_capacity(numbers.len());
        for (&number, original) in numbers.iter().zip(projected.collect::<Vec<_>>()) {
            match original {
                Some(original) => originals.push(Fresh { number, original }),
                None => self.state().book.lose(number),
            }
        }
        Ok(originals)
    }

    /// The point of a capture that is in the index.
    fn point_of(&self, id: &str, folded: u64) -> Option<Vec<f32>> {
        let (_, key) = split_capture_id(id)?;
        let slot = self.state().book.newest(Key::of(id)).copied();
        let slot = slot.filter(|slot| slot.is_live() && slot.number <= folded)?;
        let read = self.read_one(slot.number).ok()??;
        self.project(key, "", &read.vector).ok().map(|Original { point, .. }| point)
    }
}
