//! Upkeep of the capture log: summaries, expiry, compaction and scrubbing.

use std::collections::VecDeque;
use std::ops::Range;

use tokio::time::Instant;

use super::{Region, State};
use crate::Result;
use crate::log::Segment;
use crate::table::Slot;

/// What the log's upkeep remembers between steps.
#[derive(Debug)]
pub(super) struct LogUpkeep {
    ticked: Instant,
    /// While the disk is short: the last write and the last confirmed one, as of the last search
    /// for something to free.
    pressure: Option<(u64, u64)>,
}

impl LogUpkeep {
    pub fn new() -> LogUpkeep {
        LogUpkeep { ticked: Instant::now(), pressure: None }
    }
}

impl State {
    /// The numbers that a segment can hold.
    fn span(&self, position: usize) -> Range<u64> {
        let next = self.segments.get(position + 1);
        self.segments[position].first..next.map_or(u64::MAX, |next| next.first)
    }

    pub fn log_bytes(&self) -> u64 {
        self.segments.iter().map(|segment| segment.size).sum()
    }

    /// The serials of the segments that compaction would halve, or shrink at all if `is_short`.
    fn segments_to_compact(&self, is_short: bool) -> VecDeque<u32> {
        let is_worth_compacting = |&(position, segment): &(usize, &Segment)| {
            let slots = self.table.within(self.span(position));
            let kept: u64 = slots.iter().map(|slot| slot.location.bytes()).sum();
            let is_closed = position + 1 < self.segments.len();
            // Damaged writes take no bytes, so a segment of those alone can't get any smaller.
            let would_shrink = kept < segment.size || (is_closed && slots.is_empty());
            would_shrink && (is_short || (is_closed && kept <= segment.size / 2))
        };
        self.segments
            .iter()
            .enumerate()
            .filter(is_worth_compacting)
            .map(|(_, segment)| segment.serial)
            .collect()
    }

    fn unsummarized(&self) -> Option<usize> {
        self.segments.split_last()?.1.iter().position(|segment| !segment.has_summary)
    }
}

impl Region {
    fn newest_is_full(&self, state: &State) -> bool {
        state
            .segments
            .last()
            .is_some_and(|newest| newest.size >= self.context.tuning.segment_bytes.max(1))
    }

    pub(super) fn log_needs_upkeep(&self, state: &State) -> bool {
        self.newest_is_full(state) || state.unsummarized().is_some() || !state.to_compact.is_empty()
    }

    pub(super) fn maintain_log(&self) -> Result<()> {
        let mut upkeep = self.upkeep.lock();
        self.expire(&mut upkeep);
        // The ledger must say that writes are forgotten before the log stops holding them.
        self.save_ledger()?;
        let serial = self.state().to_compact.pop_front();
        if let Some(serial) = serial {
            // Compacting an index may make the room that this lacks.
            let retry = |_: &_| self.state().to_compact.push_back(serial);
            self.context.reserve.retry_if_full(|| self.compact(serial)).inspect_err(retry)?;
        }
        self.summarize()
    }

    /// Leaves the files so that the next open is quick and knows all that this one did.
    pub fn prepare_to_close(&self) -> Result<()> {
        let _upkeep = self.upkeep.lock();
        self.state().table.limit_lag(0);
        self.save_ledger()?;
        self.summarize()
    }

    /// Takes every confirmed capture off the disk. The region must have been left, so none is live.
    pub fn erase_confirmed(&self) -> Result<()> {
        let _upkeep = self.upkeep.lock();
        let mut state = self.state();
        state.table.expire_confirmed();
        state.table.forget(true);
        drop(state);
        self.save_ledger()?;
        // The index goes first, which makes room to copy the log's other writes.
        self.rebuild_index()?;
        // An add that is under way keeps the newest segment from being compacted at the first try.
        let next = || self.state().segments_to_compact(true).pop_front();
        while let Some(serial) = next() {
            self.context.reserve.retry_if_full(|| self.compact(serial))?;
        }
        Ok(self.log.disk.sync_dir(&self.log.dir)?)
    }

    fn expire(&self, upkeep: &mut LogUpkeep) {
        let context = &self.context;
        let running = std::mem::replace(&mut upkeep.ticked, Instant::now()).elapsed();
        let (calendar_ms, is_short) = (context.host.clock.unix_ms(), context.reserve.is_short());
        let state = &mut *self.state();
        let has_aged = state.table.tick(calendar_ms, running, context.tuning.retention);
        if context.is_plain {
            state.table.expire_all();
        }
        // Each pass reads the whole table, so it waits until it is likely to free a fair share.
        let worthwhile = if is_short {
            0
        } else {
            (state.log_bytes() / 8).max(context.tuning.segment_bytes / 2)
        };
        let pressure = is_short.then(|| (state.table.last(), state.table.ledger().confirmed));
        let is_pressed = std::mem::replace(&mut upkeep.pressure, pressure) != pressure;
        if has_aged || is_pressed || state.table.garbage_bytes() > worthwhile {
            state.table.forget(is_short);
            state.to_compact = state.segments_to_compact(is_short);
        }
    }

    fn summarize(&self) -> Result<()> {
        if self.newest_is_full(&self.state()) {
            self.close_segment()?;
        }
        loop {
            let state = self.state();
            let Some(position) = state.unsummarized() else { return Ok(()) };
            let (segment, slots) =
                (state.segments[position], state.table.within(state.span(position)));
            let mut streams: Vec<_> =
                slots.iter().filter_map(|slot| state.table.stream_of(slot)).collect();
            streams.dedup();
            let lines = slots.iter().map(Slot::line).collect();
            drop(state);
            self.log.summarize(&segment, streams, lines)?;
            self.state().segments[position].has_summary = true;
        }
    }

    /// Rewrites a segment with only the writes that are still kept, or removes it.
    fn compact(&self, serial: u32) -> Result<()> {
        if self.state().segments.last().is_some_and(|newest| newest.serial == serial) {
            self.close_segment()?;
        }
        let state = self.state();
        let closed = &state.segments[..state.segments.len().saturating_sub(1)];
        let Some(position) = closed.iter().position(|segment| segment.serial == serial) else {
            return Ok(());
        };
        let (segment, span) = (state.segments[position], state.span(position));
        let locations: Vec<_> =
            state.table.within(span.clone()).iter().map(|slot| slot.location).collect();
        drop(state);
        if locations.is_empty() {
            self.log.remove(&segment)?;
            self.state().segments.remove(position);
            return Ok(());
        }
        let locations = self.log.write_compacted(&segment, &locations)?;
        let _files = self.files.write();
        self.state().segments[position].has_summary = false;
        self.log.install_compacted(&segment)?;
        let mut state = self.state();
        state.table.relocate(span, &locations);
        state.segments[position].size = locations.iter().map(|location| location.bytes()).sum();
        Ok(())
    }

    /// Checks about `bytes` more of the log, from the write after `checked`, which it moves on.
    /// Returns true at the end of a pass.
    pub fn scrub_log(&self, checked: &mut u64, bytes: u64) -> Result<bool> {
        let _upkeep = self.upkeep.lock();
        let state = self.state();
        let slots = state.table.after(*checked);
        let count = slots
            .first()
            .map_or(0, |first| (bytes / first.location.bytes().max(1024)) as usize + 1);
        let numbers: Vec<_> = slots.iter().take(count).map(|slot| slot.number).collect();
        let is_done = count >= slots.len();
        drop(state);
        self.read(&numbers)?;
        *checked = numbers.last().copied().filter(|_| !is_done).unwrap_or(0);
        if is_done {
            self.ledger.lock().schedule_rewrite();
        }
        Ok(is_done)
    }
}
