//! Searching the live captures that the index lacks: the newest in memory, and any others in the log.

use std::collections::BTreeSet;
use std::sync::Arc;

use cellsync_index::Original;

use super::flush::Flusher;
use super::{READ_WRITES, Region, State};
use crate::Result;
use crate::log::{self, Segment};
use crate::unloaded::Unloaded;
use crate::view::Unindexed;

/// The most that is put in the memtable by an open, or when the index can't take it.
const MAX_MEMTABLE_BYTES: u64 = 32 << 20;
/// About what a capture takes there beyond the size of its entry in the log.
const OVERHEAD_BYTES: u64 = 128;

impl State<'_> {
    /// How many of these captures, from the first on, the memtable can hold.
    fn count_fitting(&self, numbers: impl Iterator<Item = u64>) -> usize {
        let mut bytes = 0;
        let fitting = numbers.take_while(|&number| {
            bytes += self.adds().slot(number).map_or(0, |it| it.location.bytes() + OVERHEAD_BYTES);
            bytes <= MAX_MEMTABLE_BYTES
        });
        fitting.count()
    }

    /// Whether it can hold all the captures that are newer than the index.
    pub(super) fn backlog_fits_memtable(&self) -> bool {
        let newer = || self.adds().live_after(self.captures.flushed);
        newer().nth(self.count_fitting(newer())).is_none()
    }

    pub(super) fn extend_memtable(&mut self, originals: Vec<Unindexed>) {
        // A delete, a flush or another add may have come while they were being read.
        let (flushed, missing) =
            (self.captures.flushed, BTreeSet::from_iter(self.captures.missing.clone()));
        let live = originals.into_iter().filter(|Unindexed { number, .. }| {
            self.adds().is_live(*number) && (*number > flushed || missing.contains(number))
        });
        let live = Vec::from_iter(live.map(Arc::new));
        self.captures.memtable.extend(live);
        self.captures.memtable.sort_by_key(|capture| capture.number);
        self.captures.memtable.dedup_by_key(|capture| capture.number);
        let kept = self.count_fitting(self.captures.memtable.iter().rev().map(|it| it.number));
        let excess = self.captures.memtable.len() - kept;
        self.captures.memtable.drain(..excess);
        self.captures.is_behind = self.has_backlog();
    }
}

impl Region {
    /// The captures that searches have to read from the log.
    pub(super) fn unloaded(&self, state: &State<'_>) -> Option<Unloaded> {
        let (adds, captures) = (state.adds(), &state.captures);
        let hidden =
            state.records.shown.as_ref().map(|it| &it.hidden).filter(|hidden| !hidden.is_empty());
        if !captures.is_behind && captures.missing.is_empty() && hidden.is_none() {
            return None;
        }
        // A large add isn't searched until it is indexed, but it can't leave a gap where it hides a record.
        let hides = |number| {
            hidden.zip(adds.slot(number)).is_some_and(|(hidden, slot)| hidden.contains(&slot.key))
        };
        let newer =
            adds.live_after(captures.flushed).filter(|&number| captures.is_behind || hides(number));
        let mut numbers = Vec::from_iter(captures.missing.iter().copied().chain(newer));
        numbers.sort_unstable();
        numbers.dedup();
        numbers.retain(|number| {
            captures.memtable.binary_search_by_key(number, |it| it.number).is_err()
        });
        let mut segments: Vec<(Segment, Vec<_>)> = Vec::new();
        for slot in numbers.iter().filter_map(|&number| adds.slot(number)).filter(|it| it.is_live())
        {
            let Some(segment) = state.home().segment_of(slot.number) else { continue };
            let capture = (slot.key, (slot.number, slot.location));
            match segments.last_mut() {
                Some((last, captures)) if *last == segment => captures.push(capture),
                _ => segments.push((segment, vec![capture])),
            }
        }
        let unloaded = |segments| Unloaded {
            log: self.log.clone(),
            space: self.context.space.clone(),
            segments,
        };
        Some(segments).filter(|segments| !segments.is_empty()).map(unloaded)
    }

    /// Puts the newest captures that the index lacks in the memtable. If that takes it past its limit,
    /// the flush is left to `flusher`.
    pub(super) fn fill_memtable(&self, flusher: Flusher) -> Result<()> {
        let state = self.state();
        let (adds, captures) = (state.adds(), &state.captures);
        let waiting =
            captures.missing.iter().copied().chain(adds.live_after(captures.flushed)).collect();
        drop(state);
        let originals = self.read_for_memtable(waiting)?;
        let state = &mut self.state();
        state.extend_memtable(originals);
        let is_long = state.captures.memtable.len() > self.context.tuning.max_tail_records;
        state.captures.flusher = if is_long { flusher } else { Flusher::Add };
        self.publish(state);
        Ok(())
    }

    /// Reads as many of the newest of these captures as the memtable can hold, except those that it
    /// has. It uses no pool, whose threads may be starved.
    pub(super) fn read_for_memtable(&self, mut numbers: Vec<u64>) -> Result<Vec<Unindexed>> {
        numbers.sort_unstable();
        let state = self.state();
        numbers.drain(..numbers.len() - state.count_fitting(numbers.iter().rev().copied()));
        let memtable = &state.captures.memtable;
        numbers.retain(|number| memtable.binary_search_by_key(number, |it| it.number).is_err());
        drop(state);
        let mut originals = Vec::with_capacity(numbers.len());
        for chunk in numbers.chunks(READ_WRITES) {
            let projected = self.read(chunk)?.into_iter().map(|read| self.project_read(read));
            originals.extend(self.unindexed(chunk, projected.collect()));
        }
        Ok(originals)
    }

    pub(super) fn project_read(&self, read: Option<log::Original>) -> Option<Original> {
        read.and_then(|read| self.project(&read.key, &read.payload, &read.vector).ok())
    }

    /// Gives captures their numbers. One that couldn't be read is set aside.
    pub(super) fn unindexed(&self, numbers: &[u64], read: Vec<Option<Original>>) -> Vec<Unindexed> {
        let mut originals = Vec::with_capacity(numbers.len());
        for (&number, original) in numbers.iter().zip(read) {
            match original {
                Some(original) => originals.push(Unindexed { number, original }),
                None => {
                    let mut state = self.state();
                    let age_ms = state.table.clock.now.age_ms;
                    state.home_mut().set_aside(number, age_ms);
                }
            }
        }
        originals
    }
}
