//! Upkeep of the capture log: summaries, expiry, compaction and scrubbing.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use cellsync_host::Host;
use parking_lot::MutexGuard;
use tokio::time::Instant;

use super::{READ_WRITES, Region, State};
use crate::Result;
use crate::log::{Fault, Segment};
use crate::stopwatch::Stopwatch;
use crate::table::{Retry, Slot};

/// The pauses between tries of writes that couldn't be read. Each is twice the last.
const RETRY_PAUSES: (Duration, Duration) = (Duration::from_secs(1), Duration::from_secs(60));

/// What the log's upkeep remembers between steps.
#[derive(Debug)]
pub(super) struct LogUpkeep {
    stopwatch: Stopwatch,
    /// While the disk is short: the last write and the last confirmed one, as of the last search
    /// for something to free.
    pressure: Option<(u64, u64)>,
    /// The last write, as of the last step.
    last: u64,
    retry_at: Instant,
    retry_pause: Duration,
    /// Whether the log has a list of what absent writes have missed.
    has_missed: bool,
}

impl LogUpkeep {
    pub fn new(host: &Host) -> LogUpkeep {
        let now = Instant::now();
        LogUpkeep {
            stopwatch: Stopwatch::start(host),
            pressure: None,
            last: 0,
            retry_at: now,
            retry_pause: RETRY_PAUSES.0,
            has_missed: false,
        }
    }
}

/// The numbers that a segment can hold.
pub(super) fn span_of(segments: &[Segment], position: usize) -> Range<u64> {
    segments[position].first..segments.get(position + 1).map_or(u64::MAX, |next| next.first)
}

impl State {
    fn span(&self, position: usize) -> Range<u64> {
        span_of(&self.segments, position)
    }

    /// Whether a segment must stay as it is, for writes that the disk may yet give.
    fn is_pinned(&self, position: usize) -> bool {
        let (is_refused, span) =
            (self.segments[position].fault == Some(Fault::Unreadable), self.span(position));
        (is_refused && self.table.has_unread(&span)) || self.table.has_held(&span)
    }

    pub fn log_bytes(&self) -> u64 {
        self.segments.iter().map(|segment| segment.size).sum()
    }

    /// The names of the segments that compaction would halve, or shrink at all if `is_short`.
    fn segments_to_compact(&self, is_short: bool) -> VecDeque<(u32, u64)> {
        let is_worth_compacting = |&(position, segment): &(usize, &Segment)| {
            let slots = self.table.within(self.span(position));
            let kept: u64 = slots.iter().map(|slot| slot.location.bytes()).sum();
            let is_closed = position + 1 < self.segments.len();
            // Damaged writes take no bytes, so a segment of those alone can't get any smaller.
            let would_shrink = kept < segment.size || (is_closed && slots.is_empty());
            would_shrink
                && !self.is_pinned(position)
                && (is_short || (is_closed && kept <= segment.size / 2))
        };
        self.segments
            .iter()
            .enumerate()
            .filter(is_worth_compacting)
            .map(|(_, segment)| segment.name())
            .collect()
    }

    fn unsummarized(&self) -> Option<usize> {
        self.segments
            .split_last()?
            .1
            .iter()
            .position(|segment| !segment.has_summary && segment.fault != Some(Fault::Unreadable))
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
        let recovered = self.recover_if_due(&mut upkeep);
        self.vouch_for_last_call(&mut upkeep);
        // The ledger must say that writes are forgotten before the log stops holding them.
        self.save_ledger()?;
        self.list_missed(&mut upkeep);
        let name = self.state().to_compact.pop_front();
        if let Some(name) = name {
            // Compacting an index may make the room that this lacks.
            let retry = |_: &_| self.state().to_compact.push_back(name);
            self.context.reserve.retry_if_full(|| self.compact(name)).inspect_err(retry)?;
        }
        self.summarize().and(recovered)
    }

    /// Moves what absent writes have missed out of the ledger. If that fails, it stays there.
    fn list_missed(&self, upkeep: &mut LogUpkeep) {
        let state = self.state();
        let (len, is_saved) = (state.table.missed().listed_bytes(), !state.table.is_unsaved());
        let events = state.table.missed().to_list().map(<[_]>::to_vec);
        drop(state);
        if let Some(events) = events {
            if let Ok(len) = self.log.note_missed(len, &events) {
                self.state().table.edit_missed().note_listed(events.len(), len);
            }
            upkeep.has_missed = true;
        } else if is_saved && std::mem::replace(&mut upkeep.has_missed, len > 0) && len == 0 {
            self.log.remove_missed();
        }
    }

    /// Forgets the writes that are spent.
    fn forget(&self, is_short: bool) {
        let (numbers, mut digests) = (self.state().table.to_digest(is_short), BTreeMap::new());
        for numbers in numbers.chunks(READ_WRITES) {
            let read = numbers.iter().zip(self.read(numbers).unwrap_or_default());
            digests.extend(read.filter_map(|(&number, add)| Some((number, add?.digest()))));
        }
        self.state().table.forget(is_short, &digests);
    }

    fn recover_if_due(&self, upkeep: &mut LogUpkeep) -> Result<()> {
        let has_work = self.state().table.has_any_to_recover(Retry::Awaited);
        if !has_work {
            upkeep.retry_pause = RETRY_PAUSES.0;
        }
        if !has_work || Instant::now() < upkeep.retry_at {
            return Ok(());
        }
        upkeep.retry_at = Instant::now() + upkeep.retry_pause;
        upkeep.retry_pause = (2 * upkeep.retry_pause).min(RETRY_PAUSES.1);
        self.recover_in_upkeep(Retry::Awaited)
    }

    /// Each call's entries show that the one before was synced. Once no more follow, the ledger must,
    /// or damage to the last could pass for a torn write.
    fn vouch_for_last_call(&self, upkeep: &mut LogUpkeep) {
        let has_room = !self.context.reserve.is_short();
        let table = &mut self.state().table;
        if std::mem::replace(&mut upkeep.last, table.last()) == table.last() && has_room {
            table.limit_lag(0);
        }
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
        self.state().table.expire_confirmed();
        self.forget(true);
        self.save_ledger()?;
        // The index goes first, which makes room to copy the log's other writes.
        self.rebuild_index()?;
        // An add that is under way keeps the newest segment from being compacted at the first try.
        let next = || self.state().segments_to_compact(true).pop_front();
        while let Some(name) = next() {
            self.context.reserve.retry_if_full(|| self.compact(name))?;
        }
        let state = self.state();
        let pinned = (0..state.segments.len()).filter(|&position| state.is_pinned(position));
        let pinned: Vec<_> = pinned.map(|position| state.segments[position]).collect();
        drop(state);
        for segment in pinned {
            self.log.blank(&segment, |number| {
                let table = &self.state().table;
                table.slot(number).is_some() || table.has_absent(&(number..number + 1))
            })?;
        }
        self.remove_strays()?;
        Ok(self.log.disk.sync_dir(&self.log.dir)?)
    }

    /// Removes the segments that were away when their writes were forgotten, and have come back.
    fn remove_strays(&self) -> Result<()> {
        let names = self.state().table.ledger().segments.clone();
        let mut strays = self.log.list(&names)?;
        let state = self.state();
        strays.retain(|(segment, span)| {
            let place = state.segments.binary_search_by_key(&segment.name(), Segment::name);
            place.is_err_and(|place| place < state.segments.len()) && !state.table.has_absent(span)
        });
        drop(state);
        strays.iter().try_for_each(|(segment, _)| self.log.remove(segment))
    }

    fn expire(&self, upkeep: &mut LogUpkeep) {
        let context = &self.context;
        let passed = upkeep.stopwatch.lap(&context.host);
        let (calendar_ms, is_short) = (context.host.clock.unix_ms(), context.reserve.is_short());
        let mut state = self.state();
        let has_aged = state.table.tick(calendar_ms, passed, context.tuning.retention);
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
            MutexGuard::unlocked(&mut state, || self.forget(is_short));
            state.to_compact = state.segments_to_compact(is_short);
        }
        // A read may have found that a capture which searches lack is destroyed.
        let view = context.view.load();
        if view
            .region(&self.name)
            .is_some_and(|it| it.lacks_captures != state.table.lacks_captures())
        {
            self.publish(&mut state);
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
            let has_summary = self.log.summarize(&segment, streams, lines)?;
            let segment = &mut self.state().segments[position];
            segment.has_summary = has_summary;
            segment.fault = if has_summary { segment.fault } else { Some(Fault::Unreadable) };
        }
    }

    /// Rewrites a segment with only the writes that are still kept, or removes it.
    fn compact(&self, name: (u32, u64)) -> Result<()> {
        if self.state().segments.last().is_some_and(|newest| newest.name() == name) {
            self.close_segment()?;
        }
        let state = self.state();
        let closed = &state.segments[..state.segments.len().saturating_sub(1)];
        let Some(position) = closed.iter().position(|segment| segment.name() == name) else {
            return Ok(());
        };
        if state.is_pinned(position) {
            return Ok(());
        }
        let (segment, span) = (state.segments[position], state.span(position));
        let lines: Vec<_> = state.table.within(span.clone()).iter().map(Slot::line).collect();
        drop(state);
        if lines.is_empty() {
            self.log.remove(&segment)?;
            let mut state = self.state();
            state.segments.remove(position);
            state.table.drop_destroyed(&span);
            return Ok(());
        }
        let Some(locations) = self.log.write_compacted(&segment, &lines)? else {
            // Reading them notes which can't be.
            let numbers: Vec<_> = lines.iter().map(|line| line.number).collect();
            numbers.chunks(READ_WRITES).try_for_each(|chunk| self.read(chunk).map(drop))?;
            self.state().segments[position].fault = Some(Fault::Unreadable);
            return Ok(());
        };
        // The copy has no trace of a destroyed write, so an open would take it for out of reach.
        let destroyed = lines.iter().zip(&locations).filter(|(_, moved)| moved.bytes() == 0);
        let destroyed = Vec::from_iter(destroyed.map(|(line, _)| line.number));
        if !destroyed.is_empty() {
            destroyed.into_iter().for_each(|number| self.note_fault(number, Fault::Destroyed));
            self.save_ledger()?;
        }
        if !lines.iter().any(|line| line.is_delete) {
            self.log.remove_copies(&segment)?;
        }
        let _files = self.files.write();
        self.state().segments[position].has_summary = false;
        self.log.install_compacted(&segment)?;
        let mut state = self.state();
        state.table.drop_destroyed(&span);
        state.table.relocate(span, &locations);
        state.segments[position].fault = None;
        state.segments[position].size = locations.iter().map(|location| location.bytes()).sum();
        // Searches may be reading from it.
        self.publish(&mut state);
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
            if let Err(error) = self.recover_in_upkeep(Retry::All) {
                tracing::warn!(%error, "writes that couldn't be read can't be recovered yet");
            }
            self.state().table.doubt_lack_of_support();
        }
        Ok(is_done)
    }
}
