//! Upkeep of the capture log: closing segments, compaction, erasure and scrubbing.

use std::time::Duration;

use tokio::time::Instant;

use super::{READ_WRITES, Region, State};
use crate::Result;
use crate::log::{Fault, Location, Segment};
use crate::table::{Home, Retry};

/// The pauses between tries of adds that couldn't be read. Each is twice the last.
const RETRY_PAUSES: (Duration, Duration) = (Duration::from_secs(1), Duration::from_secs(60));

/// What the log's upkeep remembers between steps.
#[derive(Debug)]
pub(super) struct LogUpkeep {
    retry_at: Instant,
    retry_pause: Duration,
    /// The newest segment as of the last step. Those before it have left the page cache.
    newest: Option<Segment>,
}

impl LogUpkeep {
    pub fn new() -> LogUpkeep {
        LogUpkeep { retry_at: Instant::now(), retry_pause: RETRY_PAUSES.0, newest: None }
    }
}

impl Region {
    fn newest_is_full(&self, state: &State<'_>) -> bool {
        let newest = state.home().newest_segment();
        newest.is_some_and(|(_, size)| size >= self.context.tuning.segment_bytes.max(1))
    }

    pub(super) fn log_needs_upkeep(&self, state: &State<'_>) -> bool {
        self.newest_is_full(state) || !state.home().to_compact.is_empty()
    }

    pub(super) fn maintain_log(&self) -> Result<()> {
        let mut upkeep = self.upkeep.lock();
        let recovered = self.recover_if_due(&mut upkeep);
        let next = self.state().home_mut().to_compact.pop_front();
        if let Some(segment) = next {
            // Compacting an index may make the room that this lacks.
            let retry = |_: &_| self.state().home_mut().to_compact.push_back(segment);
            self.context.budget.retry_if_full(|| self.compact(segment)).inspect_err(retry)?;
        }
        self.close_if_full()?;
        self.evict_closed(&mut upkeep);
        recovered
    }

    fn close_if_full(&self) -> Result<()> {
        let is_full = self.newest_is_full(&self.state());
        if is_full { self.close_segment() } else { Ok(()) }
    }

    /// Takes the segments that have been closed since the last step out of the page cache.
    fn evict_closed(&self, upkeep: &mut LogUpkeep) {
        let state = self.state();
        let newest = state.home().newest_segment().map(|(newest, _)| newest);
        let Some((since, newest)) = std::mem::replace(&mut upkeep.newest, newest).zip(newest)
        else {
            return;
        };
        let closed =
            Vec::from_iter(state.home().segments().range(since..newest).map(|(it, _)| *it));
        drop(state);
        closed.into_iter().for_each(|segment| self.log.evict(segment));
    }

    fn recover_if_due(&self, upkeep: &mut LogUpkeep) -> Result<()> {
        let has_work = !self.to_retry(Retry::Awaited).is_empty();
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

    /// Leaves the files so that the next open is quick, once the journal has been saved.
    pub fn prepare_to_close(&self) -> Result<()> {
        let _upkeep = self.upkeep.lock();
        self.state().note_hidden(0);
        self.close_if_full()
    }

    /// Takes every expired add off the disk. The journal must have been told of them.
    pub fn erase_expired(&self) -> Result<()> {
        let _upkeep = self.upkeep.lock();
        // The index goes first, which makes room to copy the log's other adds.
        self.rebuild_index()?;
        self.remove_strays()?;
        // An add that is under way keeps the newest segment from being compacted at the first try.
        let next = || self.state().home().worth_compacting(true).pop_front();
        while let Some(segment) = next() {
            self.context.budget.retry_if_full(|| self.compact(segment))?;
        }
        let state = self.state();
        let segments = state.home().segments().keys().copied();
        let pinned = Vec::from_iter(segments.filter(|&it| state.home().is_pinned(it)));
        let newest = state.home().newest_segment().map(|(newest, _)| newest);
        drop(state);
        if pinned.last().is_some_and(|last| Some(*last) == newest) {
            // An add that is under way isn't in the table yet, and must not be blanked.
            self.close_segment()?;
        }
        for segment in pinned {
            self.log.blank(segment, |number| self.state().home().may_need(number))?;
        }
        self.log.sync_folder()
    }

    /// Removes the segments that were away when their adds expired, and have come back.
    fn remove_strays(&self) -> Result<()> {
        let mut strays = self.log.list()?;
        let state = self.state();
        let (known, newest) = (state.home().segments(), state.home().newest_segment());
        strays
            .retain(|it| !known.contains_key(it) && newest.is_some_and(|(newest, _)| *it < newest));
        drop(state);
        strays.into_iter().try_for_each(|segment| self.log.remove(segment))
    }

    /// Rewrites a segment with only the adds that haven't expired, or removes it.
    fn compact(&self, segment: Segment) -> Result<()> {
        let is_newest = |home: &Home| home.newest_segment().is_some_and(|(it, _)| it == segment);
        if is_newest(self.state().home()) {
            self.close_segment()?;
        }
        let state = self.state();
        let home = state.home();
        if is_newest(home) || home.is_pinned(segment) || !home.segments().contains_key(&segment) {
            return Ok(());
        }
        let is_intact = |(number, _): &(u64, Location)| home.adds.fault(*number).is_none();
        let (places, destroyed): (Vec<_>, Vec<_>) = home.places_in(segment).partition(is_intact);
        drop(state);
        // The journal must say that adds have expired before the log stops holding them.
        self.save_journal()?;
        if places.is_empty() && destroyed.is_empty() {
            self.log.remove(segment)?;
            self.state().home_mut().take_compaction(segment, &[], None);
            return Ok(());
        }
        let Some(locations) = self.log.write_compacted(segment, &places)? else {
            // Reading them notes which can't be.
            let numbers = Vec::from_iter(places.iter().map(|(number, _)| *number));
            return numbers.chunks(READ_WRITES).try_for_each(|chunk| self.read(chunk).map(drop));
        };
        let size = locations.iter().map(|location| location.bytes()).sum();
        let numbers = places.iter().chain(&destroyed).map(|(number, _)| *number);
        let locations = locations.into_iter().chain(std::iter::repeat(Location::default()));
        let moved = Vec::from_iter(numbers.zip(locations));

        let _files = self.files.write();
        self.log.install_compacted(segment)?;
        let state = &mut self.state();
        for (number, _) in moved.iter().filter(|(_, location)| location.bytes() == 0) {
            state.table.note_fault(&self.name, *number, Fault::Destroyed);
        }
        state.home_mut().take_compaction(segment, &moved, Some(size));
        // Searches may be reading from it.
        self.publish(state);
        Ok(())
    }

    /// Checks about `bytes` more of the log, from the add after `checked`, which it moves on.
    /// Returns true at the end of a pass.
    pub fn scrub_log(&self, checked: &mut u64, bytes: u64) -> Result<bool> {
        let _upkeep = self.upkeep.lock();
        let state = self.state();
        let slots = state.adds().after(*checked);
        let count = slots
            .first()
            .map_or(0, |first| (bytes / first.location.bytes().max(1024)) as usize + 1);
        let numbers: Vec<_> = slots.iter().take(count).map(|slot| slot.number).collect();
        let is_done = count >= slots.len();
        drop(state);
        self.read(&numbers)?;
        *checked = numbers.last().copied().filter(|_| !is_done).unwrap_or(0);
        if is_done && let Err(error) = self.recover_in_upkeep(Retry::All) {
            tracing::warn!(%error, "adds that couldn't be read can't be tried again yet");
        }
        drop(self.shown_state());
        Ok(is_done)
    }
}
