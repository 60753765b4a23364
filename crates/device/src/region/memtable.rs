//! Searching the live captures that the index lacks: the newest in memory, and any others in the log.

use std::collections::BTreeMap;
use std::sync::Arc;

use cellsync_index::Original;

use super::flush::Flusher;
use super::{Captures, READ_WRITES, Region, State};
use crate::Result;
use crate::log;
use crate::table::Slot;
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

    /// The live captures that the index lacks, by rising number.
    pub(super) fn unindexed(&self) -> impl Iterator<Item = u64> {
        self.captures.missing.iter().copied().chain(self.adds().live_after(self.captures.flushed))
    }

    /// Those that the memtable lacks too.
    fn backlog(&self) -> impl Iterator<Item = u64> {
        let memtable = &self.captures.memtable;
        self.unindexed()
            .filter(|number| memtable.binary_search_by_key(number, |it| it.number).is_err())
    }

    pub(super) fn has_backlog(&self) -> bool {
        !self.captures.missing.is_empty()
            || self.unindexed().nth(self.captures.memtable.len()).is_some()
    }

    /// Drops the captures that have ended, or that the index has, from the memtable.
    pub(super) fn trim_memtable(&mut self) {
        let (home, Captures { memtable, missing, flushed, .. }) = self.home_and_captures();
        let is_unindexed = |number| number > *flushed || missing.contains(&number);
        memtable.retain(|it| home.adds.is_live(it.number) && is_unindexed(it.number));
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
        let is_searched = |slot: &&Slot| {
            captures.is_behind
                || slot.number <= captures.flushed
                || hidden.is_some_and(|it| it.contains(&slot.key))
        };
        let mut segments = BTreeMap::<_, Vec<_>>::new();
        // A flush sets these aside as lost, but a full disk holds that up.
        let backlog = state.backlog().filter(|&it| adds.fault(it) != Some(log::Fault::Destroyed));
        for slot in backlog.filter_map(|number| adds.slot(number)).filter(is_searched) {
            let Some(segment) = state.home().segment_of(slot.number) else { continue };
            segments.entry(segment).or_default().push((slot.key, (slot.number, slot.location)));
        }
        let (log, space) = (self.log.clone(), self.context.space.clone());
        let view = self.context.view.load();
        let shown = view.region(&self.name).and_then(|shown| shown.unloaded.as_ref());
        let failed_reads = shown.map(|shown| shown.failed_reads.clone()).unwrap_or_default();
        (!segments.is_empty()).then_some(Unloaded { log, space, segments, failed_reads })
    }

    /// Puts the newest captures that the index lacks in the memtable. If that takes it past its limit,
    /// the flush is left to `flusher`. It uses no pool, whose threads may be starved.
    pub(super) fn fill_memtable(&self, flusher: Flusher) -> Result<()> {
        let state = self.state();
        let unindexed = Vec::from_iter(state.unindexed());
        let left_out =
            unindexed.iter().nth_back(state.count_fitting(unindexed.iter().rev().copied()));
        let numbers = Vec::from_iter(state.backlog().filter(|number| Some(number) > left_out));
        drop(state);
        let mut captures = Vec::with_capacity(numbers.len());
        for chunk in numbers.chunks(READ_WRITES) {
            let projected = self.read(chunk)?.into_iter().map(|read| self.project_read(read));
            captures.extend(self.numbered(chunk, projected.collect()).map(Arc::new));
        }

        let state = &mut self.state();
        state.captures.memtable.extend(captures);
        // A delete, a flush or another add may have come while they were being read.
        state.trim_memtable();
        state.captures.memtable.sort_by_key(|capture| capture.number);
        state.captures.memtable.dedup_by_key(|capture| capture.number);
        let kept = state.count_fitting(state.captures.memtable.iter().rev().map(|it| it.number));
        let excess = state.captures.memtable.len() - kept;
        state.captures.memtable.drain(..excess);
        state.captures.is_behind = state.has_backlog();
        let is_long = state.captures.memtable.len() > self.context.tuning.max_tail_records;
        state.captures.flusher = if is_long { flusher } else { Flusher::Add };
        self.publish(state);
        Ok(())
    }

    pub(super) fn project_read(&self, read: Option<log::Original>) -> Option<Original> {
        read.and_then(|read| self.project(&read.key, &read.payload, &read.vector).ok())
    }

    /// Gives captures their numbers. One that couldn't be read is set aside.
    pub(super) fn numbered(
        &self,
        numbers: &[u64],
        read: Vec<Option<Original>>,
    ) -> impl Iterator<Item = Unindexed> {
        numbers.iter().zip(read).filter_map(|(&number, original)| {
            if original.is_none() {
                self.context.table.lock().set_aside(&self.name, number);
            }
            Some(Unindexed { number, original: original? })
        })
    }
}
