//! Adds: one append and one sync each, which concurrent calls share.

use std::collections::{HashSet, VecDeque};
use std::io;
use std::sync::{Arc, OnceLock};

use cellsync_codec::Key;
use cellsync_index::Original;
use cellsync_protocol::capture_id;
use cellsync_sync::Stream;
use parking_lot::MutexGuard;

use super::keys::Restored;
use super::recover::Unproven;
use super::{KeyMatch, Region};
use crate::disk::Claim;
use crate::files::if_found;
use crate::log::{Add, Addition, Appender, Line};
use crate::view::Unindexed;
use crate::{Error, Result, payload};

const ADDS_TAKEN_AT_ONCE: usize = 256;

/// A checked add.
#[derive(Clone, Copy, Debug)]
pub struct NewAdd<'a> {
    /// Its position in the caller's list.
    pub index: usize,
    pub hash: Key,
    pub key: &'a str,
    pub payload: &'a str,
    pub vector: &'a [f32],
}

impl<'a> NewAdd<'a> {
    fn to_log(self) -> Add<'a> {
        Add::new(self.key, self.payload, self.vector)
    }

    /// Whether it has this content, however the payload's JSON is spelled.
    pub fn has_content(&self, payload: &str, vector: &[f32]) -> bool {
        let [bits, others] = [self.vector, vector].map(bytemuck::cast_slice::<f32, u32>);
        bits == others && payload::are_same(self.payload, payload)
    }

    pub(super) fn content_hash(&self) -> u64 {
        self.to_log().content_hash()
    }

    /// The error for adding this over other content.
    pub fn conflict(&self, device: &str) -> Error {
        Error::Conflict { index: self.index, id: capture_id(device, self.key) }
    }
}

/// The end of the log, and the calls that are waiting there for a sync.
#[derive(Debug)]
pub(super) struct LogEnd {
    appender: Appender,
    unsynced: VecDeque<Call>,
    unsynced_keys: HashSet<Key>,
    is_syncing: bool,
    /// What the open had no room to make durable. No call returns before it is.
    unproven: Vec<Unproven>,
}

#[derive(Debug)]
struct Call {
    lines: Vec<Line>,
    /// Its adds, unless they are too many for the memtable.
    originals: Vec<Original>,
    outcome: Arc<OnceLock<std::result::Result<(), Arc<io::Error>>>>,
}

impl LogEnd {
    pub fn new(appender: Appender, unproven: Vec<Unproven>) -> LogEnd {
        let (unsynced, unsynced_keys) = Default::default();
        LogEnd { appender, unsynced, unsynced_keys, is_syncing: false, unproven }
    }
}

impl Region {
    /// Makes adds with distinct keys durable: all of them, or none. It leaves out retries, and unless
    /// it `takes_new` all but those that restore a capture. Many adds at once are searchable only
    /// after [`Region::make_adds_searchable`].
    pub fn add(&self, adds: &[NewAdd<'_>], takes_new: bool) -> Result<()> {
        self.append(adds, || self.without_retries(adds, takes_new))
    }

    /// Saves here the adds with these `numbers` in `other`, with their times. Each then ends there.
    pub fn take_over(&self, other: &Region, numbers: &[u64]) -> Result<()> {
        for numbers in numbers.chunks(ADDS_TAKEN_AT_ONCE) {
            let originals = other.read(numbers)?;
            let state = other.state();
            let moved = numbers.iter().zip(&originals).filter_map(|(&number, original)| {
                let (slot, original) = (state.adds().slot(number)?, original.as_ref()?);
                let (key, payload, vector) =
                    (&*original.key, &*original.payload, &*original.vector);
                let mut id = state.adds().write_id(slot);
                id.stream = Stream::id_once_moved(id.stream, &self.name);
                let add = NewAdd { index: 0, hash: slot.key, key, payload, vector };
                Some((add, Some(Restored { id, time: slot.time })))
            });
            let moved = Vec::from_iter(moved);
            drop(state);
            self.append(&Vec::from_iter(moved.iter().map(|(add, _)| *add)), || Ok(moved))?;
            self.make_adds_searchable()?;
            drop(other.shown_state());
        }
        Ok(())
    }

    /// Logs those of `adds` that `choose` gives, once no call with any of their keys is under way.
    fn append<'a>(
        &self,
        adds: &[NewAdd<'a>],
        choose: impl FnOnce() -> Result<Vec<(NewAdd<'a>, Option<Restored>)>>,
    ) -> Result<()> {
        let tuning = &self.context.tuning;
        let mut end = self.end.lock();
        if !end.unproven.is_empty() {
            let _files = self.files.read();
            end.unproven.iter().try_for_each(|(segment, bytes)| self.log.prove(*segment, bytes))?;
            end.unproven.clear();
        }
        end.appender.check_segment();
        // Whether a key is free isn't known until the calls that use it have been synced.
        while adds.iter().any(|add| end.unsynced_keys.contains(&add.hash))
            || (!end.unsynced.is_empty() && !end.appender.has_room(tuning.segment_bytes))
        {
            self.sync_log(&mut end);
        }
        let adds = choose()?;
        if adds.is_empty() {
            return Ok(());
        }
        let bytes: usize =
            adds.iter().map(|(it, _)| size_of_val(it.vector) + it.payload.len()).sum();
        // Half as much again, for the log's framing and the index.
        self.context.budget.admit(Claim::Capture, (bytes + bytes / 2) as u64)?;
        let fresh = adds.iter().filter(|_| adds.len() <= tuning.max_tail_records);
        let originals = fresh
            .map(|(add, _)| self.project(add.key, add.payload, add.vector))
            .collect::<Result<_>>()?;
        if !end.appender.has_room(tuning.segment_bytes) {
            self.start_segment(&mut end)?;
        }
        let additions = self.give_times(&adds);
        // An unseen add that comes back must find its retry in the journal.
        let needs_journal = self.context.table.lock().has_unseen_adds();
        let lines = end.appender.append(&self.log, &additions)?;
        let outcome = Arc::new(OnceLock::new());
        end.unsynced_keys.extend(lines.iter().map(|line| line.key));
        end.unsynced.push_back(Call { lines, originals, outcome: outcome.clone() });
        loop {
            match outcome.get() {
                None => self.sync_log(&mut end),
                Some(Ok(())) => break,
                Some(Err(error)) => return Err(io::Error::new(error.kind(), error.clone()).into()),
            }
        }
        drop(end);
        // Only the journal can tell damage to a call that may look torn from a crash during it.
        if needs_journal || additions.iter().any(|addition| addition.add.may_look_torn()) {
            _ = self.save_journal();
        }
        Ok(())
    }

    /// The adds to log, each with the write that it restores, if any.
    fn without_retries<'a>(
        &self,
        adds: &[NewAdd<'a>],
        takes_new: bool,
    ) -> Result<Vec<(NewAdd<'a>, Option<Restored>)>> {
        let mut needed = Vec::with_capacity(adds.len());
        for add in adds {
            match self.match_key(add)? {
                KeyMatch::Nothing if takes_new => needed.push((*add, None)),
                KeyMatch::Unread(restored) => needed.push((*add, Some(restored))),
                KeyMatch::Other if takes_new => return Err(add.conflict(&self.context.device)),
                KeyMatch::Nothing | KeyMatch::Same | KeyMatch::Other => {}
            }
        }
        Ok(needed)
    }

    fn give_times<'a>(&self, adds: &[(NewAdd<'a>, Option<Restored>)]) -> Vec<Addition<'a>> {
        let mut table = self.context.table.lock();
        let reading = self.context.read_clocks();
        let timed = adds.iter().map(|(add, restored)| {
            let time = restored.map_or_else(|| table.tick(reading), |restored| restored.time);
            let restores = restored.map(|restored| restored.id);
            Addition { add: add.to_log(), time, dating: table.dating_of(time), restores }
        });
        timed.collect()
    }

    pub(super) fn project(&self, key: &str, payload: &str, vector: &[f32]) -> Result<Original> {
        let mut point = vec![0.0; self.context.space.width()];
        self.context.space.project(vector, &mut point)?;
        Ok(Original {
            id: capture_id(&self.context.device, key),
            payload: payload.into(),
            point,
            terms: Default::default(),
        })
    }

    /// Syncs every call appended so far, or waits for the sync that is under way.
    fn sync_log(&self, end: &mut MutexGuard<'_, LogEnd>) {
        if end.is_syncing {
            return self.synced.wait(end);
        }
        let (covered, (file, reach)) = (end.unsynced.len(), end.appender.begin_sync());
        end.is_syncing = true;
        let outcome = MutexGuard::unlocked(end, || file.sync().map_err(Arc::new));
        end.is_syncing = false;
        end.appender.end_sync(outcome.is_ok().then_some(reach));

        let LogEnd { unsynced, unsynced_keys, .. } = &mut **end;
        let decided = if outcome.is_ok() { covered } else { unsynced.len() };
        let mut calls: Vec<_> = unsynced.drain(..decided).collect();
        for line in calls.iter().flat_map(|call| &call.lines) {
            unsynced_keys.remove(&line.key);
        }
        unsynced_keys.shrink_to(self.context.tuning.max_tail_records);
        if outcome.is_ok() {
            self.publish_calls(&mut calls);
        }
        calls.iter().for_each(|call| _ = call.outcome.set(outcome.clone()));
        self.synced.notify_all();
    }

    /// Shows calls that have become durable to searches and uploads.
    fn publish_calls(&self, calls: &mut [Call]) {
        let state = &mut self.state();
        for Call { lines, originals, .. } in calls {
            lines.iter().for_each(|line| state.table.push_add(&self.name, line));
            let (home, captures) = state.home_and_captures();
            let adds = lines.iter().zip(originals.drain(..));
            let fresh = adds.map(|(line, original)| Unindexed { number: line.number, original });
            captures.memtable.extend(fresh.filter(|it| home.adds.is_live(it.number)).map(Arc::new));
            if let Some(((newest, _), last)) = home.newest_segment().zip(lines.last()) {
                state.home_mut().set_segment(newest, Some(last.location.end()));
            }
        }
        self.publish(state);
        self.context.upload_is_due.notify_one();
    }

    fn start_segment(&self, end: &mut LogEnd) -> Result<()> {
        let serials = self.state().home().segments().keys().map(|segment| segment.serial).max();
        if if_found(self.log.disk.list(&self.log.dir))?.is_none() {
            // A former region's folder may be away. The device's own must not be made again.
            self.log.disk.list(&self.context.folder.logs())?;
            Region::make_folder(&self.context, &self.name)?;
        }
        let segment = end.appender.start_segment(&self.log, serials.map_or(1, |last| last + 1))?;
        self.state().home_mut().set_segment(segment, Some(0));
        // Only the journal can tell that a segment has gone missing. Upkeep tries again if this fails.
        _ = self.save_journal();
        self.context.upkeep_is_due.notify_one();
        Ok(())
    }

    /// Closes the newest segment, so that no open has to read it and it can be compacted.
    pub(super) fn close_segment(&self) -> Result<()> {
        let mut end = self.end.lock();
        // Calls that are in flight close it themselves once it is full.
        if end.unsynced.is_empty() { self.start_segment(&mut end) } else { Ok(()) }
    }

    /// Makes sure that no add which has failed turns up after a restart, so that its key stays free.
    pub fn cut_off_failed_adds(&self) -> Result<()> {
        let mut end = self.end.lock();
        let is_due = end.appender.is_in_doubt() && end.unsynced.is_empty();
        if is_due { self.start_segment(&mut end) } else { Ok(()) }
    }
}
