//! All that a device has of one region: the log of its own writes, an index of its live captures
//! that is derived from that log, and a replica of the cloud's records.
//!
//! Each part has its own lock, which is held through its disk work. They meet in [`State`], whose
//! lock never is, so an add waits for neither a download nor upkeep. Locks are taken in the order of
//! [`Region`]'s fields.

mod deletes;
mod flush;
mod install;
mod keys;
mod memtable;
mod open;
mod recover;
mod sync;
mod trim;
mod upload;
mod write;

use std::collections::{BTreeSet, HashSet, VecDeque};
use std::sync::Arc;

use cellsync_codec::Key;
use cellsync_index::{Index, ReserveHandle, Snapshot};
use cellsync_replica::Replica;
use parking_lot::{Condvar, Mutex, MutexGuard, RwLock};

pub use keys::KeyMatch;
pub use open::{read_captures, verify};
pub use write::{Content, Write};

use crate::context::Context;
use crate::double_write::DoubleWriteFile;
use crate::log::{Fault, Log, Original, Segment};
use crate::table::WriteTable;
use crate::view::{RegionView, Unindexed};
use crate::{Error, Result};

/// How many writes a long read of the log holds in memory at a time.
pub const READ_WRITES: usize = 256;

#[derive(Debug)]
pub struct Region {
    pub name: Arc<str>,
    context: Arc<Context>,
    log: Log,
    replica: Mutex<Option<Replica>>,
    /// Held through each step of the log's upkeep.
    upkeep: Mutex<trim::LogUpkeep>,
    /// Held by the add whose turn it is to flush.
    flushing_add: Mutex<()>,
    /// The index of captures.
    index: Mutex<Index>,
    /// The end of the log.
    writes: Mutex<write::Writes>,
    /// Wakes the calls that wait there for a sync.
    synced: Condvar,
    /// Held to write while a segment is replaced, so that no read falls between two files.
    files: RwLock<()>,
    ledger: Mutex<DoubleWriteFile>,
    state: Mutex<State>,
}

/// All that a [`RegionView`] is made from.
#[derive(Debug)]
pub struct State {
    pub table: WriteTable,
    /// How many records the latest download leads to.
    pub target_count: Option<u64>,
    admission: sync::Admission,
    in_flight: upload::InFlight,
    /// How many held captures to search, as the last poll said.
    keep_captures: u64,
    segments: Vec<Segment>,
    /// The names of segments that are waiting for compaction.
    to_compact: VecDeque<(u32, u64)>,
    captures: Captures,
    records: Option<ReplicaState>,
    /// Whether answers are incomplete while there are no `records`.
    needs_records: bool,
    /// How many awaited writes a sync's caller has been told of.
    told_awaited: u64,
    last_at_open: u64,
    /// The number of the last write that was logged for an earlier one.
    logged_again: u64,
}

/// How the live captures are searched.
#[derive(Debug)]
struct Captures {
    /// The index, without `stale`.
    snapshot: Snapshot,
    /// The index has taken in the writes up to this one.
    flushed: u64,
    /// The live captures above `flushed`, except those of a large add that has yet to return.
    memtable: Vec<Arc<Unindexed>>,
    /// Keys to remove from the index.
    stale: Vec<Key>,
    /// Live captures up to `flushed` that the index lacks.
    missing: Vec<u64>,
    /// Whether captures that should be searchable by now are waiting for a flush. Searches read
    /// them from the log.
    is_behind: bool,
    flusher: flush::Flusher,
    is_busy: bool,
}

/// How the replica is searched.
#[derive(Debug)]
struct ReplicaState {
    /// What searches see: the replica without `hidden`.
    view: cellsync_replica::View,
    /// The replica's snapshot, with `hidden` too.
    whole: Snapshot,
    /// The replica's keys that a local write overrides.
    hidden: BTreeSet<Key>,
    /// The keys of deletes that may yet follow the device here. They override too.
    to_be_deleted: BTreeSet<Key>,
    /// The version that its records are of, also during a first download.
    version: u64,
    is_busy: bool,
}

impl State {
    /// Stops searching the captures that the table says have ended.
    fn drop_ended(&mut self) {
        let State { table, captures, records, .. } = self;
        let ended = table.take_ended();
        if !ended.is_empty() {
            captures.memtable.retain(|capture| table.is_live(capture.number));
            captures.snapshot = captures.snapshot.without(ended.iter().copied());
            records.iter_mut().for_each(|records| records.uncover(table, &ended));
            captures.stale.extend(ended);
        }
    }

    /// Searches captures that are live again.
    fn search_again(&mut self, revived: &[u64]) {
        let Captures { flushed, is_behind, missing, .. } = &mut self.captures;
        *is_behind |= !revived.is_empty();
        missing.extend(revived.iter().filter(|&number| number <= flushed));
    }

    fn segment_of(&self, number: u64) -> Option<&Segment> {
        self.segments[..self.segments.partition_point(|segment| segment.first <= number)].last()
    }
}

impl Region {
    /// Locks the state. Don't touch the disk meanwhile.
    pub fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock()
    }

    /// Shows `state` to searches.
    fn publish(&self, state: &mut State) {
        state.drop_ended();
        let unloaded = self.unloaded(state);
        let State { table, captures, records, needs_records, .. } = state;
        let lacks_captures = table.lacks_captures();
        let lacked =
            self.context.view.load().region(&self.name).is_some_and(|it| it.lacks_captures);
        if let Some(records) = records.as_mut().filter(|_| lacked && !lacks_captures) {
            // A capture that is destroyed stops hiding the record with its id.
            records.uncover(table, &Vec::from_iter(records.hidden.iter().copied()));
        }
        let view = records.as_ref().map(|records| &records.view);
        let through = table.ledger().acknowledged();
        let manifest = view.and_then(|view| view.manifest.as_ref());
        // A version is claimed only with exactly its receipts. With too few, captures that it has
        // deleted are still searched. With too many, captures that it lacks have retired.
        let manifest = manifest.filter(|m| m.version == through);
        let is_whole = view.map_or(!*needs_records, |view| view.complete && manifest.is_some());
        // A replica that has gone back on its own holds records whose deletes were acknowledged.
        let current = records.as_ref().filter(|records| records.version >= through);
        self.context.view.publish(RegionView {
            name: self.name.clone(),
            records: current.map(|records| records.view.snapshot.clone()),
            captures: captures.snapshot.clone(),
            memtable: captures.memtable.clone(),
            unloaded,
            version: manifest.map(|manifest| (manifest.version, manifest.epoch)),
            complete: is_whole,
            lacks_captures,
        });
        if self.flush_is_due(state) {
            self.context.upkeep_is_due.notify_one();
        }
    }

    /// The space that the replica holds back. A delete borrows from it, since its compaction is what
    /// frees the deleted records.
    pub fn replica_reserve(&self) -> ReserveHandle {
        let records = &self.state().records;
        records.as_ref().map(|records| records.whole.reserve().clone()).unwrap_or_default()
    }

    /// Makes the ledger durable, if it has changed.
    pub fn save_ledger(&self) -> Result<()> {
        let mut file = self.ledger.lock();
        self.list_forgotten();
        let mut state = self.state();
        if file.copies_agree() && !state.table.is_unsaved() {
            return Ok(());
        }
        state.table.edit_ledger().hidden_keys =
            state.records.as_ref().and_then(ReplicaState::hidden_keys);
        let State { table, segments, .. } = &mut *state;
        table.name_segments(segments);
        let ledger = state.table.ledger_to_save();
        drop(state);
        let saved = self
            .context
            .reserve
            .retry_borrowing(&self.replica_reserve(), || file.save_as(ledger.format(), &ledger));
        // A disk that refuses the ledger mustn't keep writes pending.
        self.state().table.show_confirmed(ledger.confirmed);
        saved
    }

    /// Adds newly forgotten keys to the log's list. If that fails, any key may have been forgotten.
    fn list_forgotten(&self) {
        let state = self.state();
        let (keys, len) = (state.table.unlisted().to_vec(), state.table.ledger().forgotten_bytes);
        drop(state);
        if !keys.is_empty() {
            let len = len.filter(|_| !self.context.is_plain);
            let len = len.and_then(|len| self.log.note_forgotten(len, &keys).ok());
            self.state().table.note_listed(keys.len(), len);
        }
    }

    /// Durably lists keys as if the log had forgotten adds of them.
    pub fn remember_keys(&self, keys: Vec<Key>) -> Result<()> {
        self.state().table.list_as_forgotten(keys);
        self.save_ledger()
    }

    /// The same for any key at all.
    pub fn remember_every_key(&self) -> Result<()> {
        self.state().table.edit_ledger().forgotten_bytes = None;
        self.save_ledger()
    }

    /// Those of `keys` that may be of adds which the table doesn't have.
    pub fn may_have_had(&self, keys: Vec<Key>) -> Result<HashSet<Key>> {
        let state = self.state();
        let table = &state.table;
        let is_listed = table.unlisted().is_empty() && !table.has_absent(&(0..u64::MAX));
        let len = table.ledger().forgotten_bytes.filter(|_| is_listed);
        drop(state);
        match len {
            Some(0) => Ok(HashSet::new()),
            Some(len) => self.log.among_forgotten(len, keys),
            None => Ok(keys.into_iter().collect()),
        }
    }

    /// For work that a full disk must not stop. Upkeep tries again.
    pub fn save_ledger_if_room(&self) -> Result<()> {
        match self.save_ledger() {
            Err(Error::DiskFull) => Ok(()),
            outcome => outcome,
        }
    }

    /// Reads writes by rising number. One that is no longer kept comes back as `None`. So does one
    /// that can't be read, which is reported and tried again later.
    pub fn read(&self, numbers: &[u64]) -> Result<Vec<Option<Original>>> {
        let _files = self.files.read();
        let state = self.state();
        let locate = |&number| Some((*state.segment_of(number)?, state.table.slot(number)?.line()));
        let places: Vec<_> = numbers.iter().map(locate).collect();
        drop(state);

        let mut originals = Vec::with_capacity(numbers.len());
        for run in places.chunk_by(|a, b| a.map(|a| a.0) == b.map(|b| b.0)) {
            let Some((segment, _)) = run[0] else {
                originals.extend(run.iter().map(|_| None));
                continue;
            };
            let lines: Vec<_> = run.iter().flatten().map(|(_, line)| *line).collect();
            for (line, read) in lines.iter().zip(self.log.read(&segment, &lines)?) {
                originals.push(read.map_err(|fault| self.note_fault(line.number, fault)).ok());
            }
        }
        Ok(originals)
    }

    /// Reads one write.
    pub fn read_one(&self, number: u64) -> Result<Option<Original>> {
        Ok(self.read(&[number])?.pop().flatten())
    }

    fn note_fault(&self, number: u64, fault: Fault) {
        let table = &mut self.state().table;
        if table.note_fault(number, fault) {
            let is_in_cloud = !self.context.is_plain && table.is_confirmed(number);
            let outlook = match fault {
                _ if is_in_cloud => "the cloud has it",
                Fault::Unreadable => "it will be tried again",
                Fault::Destroyed => "it had no other copy",
            };
            let finding = if fault == Fault::Destroyed { "is damaged" } else { "can't be read" };
            table.report_damage(format!(
                "write {number} in the capture log of region {} {finding}; {outlook}",
                self.name
            ));
        }
    }

    /// Whether [`Region::maintain`] has work left.
    pub fn is_busy(&self) -> bool {
        let state = self.state();
        self.flush_is_due(&state)
            || state.captures.is_busy
            || state.records.as_ref().is_some_and(|records| records.is_busy)
            || self.log_needs_upkeep(&state)
    }

    /// One short step of each kind of upkeep. One kind's failure doesn't stop the others.
    pub fn maintain(&self) -> Result<()> {
        let log_bytes = self.state().log_bytes();
        let has_maintained = self.maintain_index();
        // On a full disk the index's own upkeep goes first, since it makes the room for a flush.
        let is_making_room = matches!(has_maintained, Ok(true)) && self.context.reserve.is_short();
        let flushed = if is_making_room { Ok(()) } else { self.flush_if_due() };
        match [has_maintained.map(drop), flushed, self.maintain_log(), self.maintain_replica()]
            .into_iter()
            .collect()
        {
            // The next step has more room, and shouldn't wait.
            Err(Error::DiskFull) if is_making_room || self.state().log_bytes() < log_bytes => {
                Ok(())
            }
            outcome => outcome,
        }
    }
}
