//! All that a device has of one region: the log of its adds, an index of its live captures that is
//! derived from that log, and a replica of the cloud's records.
//!
//! Each part has its own lock, which is held through its disk work. They meet in [`State`], whose
//! locks never are, so an add waits for neither a download nor upkeep. Locks are taken in the order of
//! [`Region`]'s fields, with the device's journal and then its table before `captures`.

mod admission;
mod flush;
mod install;
mod keys;
mod memtable;
mod open;
mod records;
mod recover;
mod sync;
mod trim;
mod write;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::AtomicU32;

use cellsync_codec::Key;
use cellsync_index::{Index, ReserveHandle, Snapshot};
use cellsync_replica::Replica;
use parking_lot::{Condvar, Mutex, MutexGuard, RwLock};

pub use keys::KeyMatch;
pub use open::log_of;
pub use recover::load_log;
pub use write::NewAdd;

use self::records::Records;
use crate::context::Context;
use crate::files::if_writable;
use crate::log::{Log, Original, Segment};
use crate::table::{Home, News, Reread, Table, Writes};
use crate::view::{LoggedOriginals, RegionView, Unindexed};
use crate::{Error, Result};

/// How many adds a long read of the log holds in memory at a time.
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
    end: Mutex<write::LogEnd>,
    /// Wakes the calls that wait there for a sync.
    synced: Condvar,
    /// Held to write while a segment is replaced, so that no read falls between two files.
    files: RwLock<()>,
    captures: Mutex<Captures>,
    records: Mutex<Records>,
    admission: Mutex<admission::Admission>,
    /// How many steps of upkeep have found the replica provisional.
    provisional_steps: AtomicU32,
}

/// All that a [`RegionView`] is made from, locked.
pub struct State<'a> {
    region: &'a Region,
    pub table: MutexGuard<'a, Table>,
    captures: MutexGuard<'a, Captures>,
    records: MutexGuard<'a, Records>,
}

/// How the live captures are searched.
#[derive(Debug)]
struct Captures {
    /// The index, without `stale`.
    snapshot: Snapshot,
    /// Where the log has their originals.
    originals: LoggedOriginals,
    /// The index has taken in the adds up to this one.
    flushed: u64,
    /// The live captures above `flushed`, except those of a large add that has yet to return.
    memtable: Vec<Arc<Unindexed>>,
    /// Keys to remove from the index.
    stale: Vec<Key>,
    /// Live captures up to `flushed` that the index lacks.
    missing: BTreeSet<u64>,
    /// Whether captures that should be searchable by now are waiting for a flush. Searches read
    /// them from the log.
    is_behind: bool,
    flusher: flush::Flusher,
    is_busy: bool,
    /// Whether news of the table has been taken in since the view was made.
    is_view_outdated: bool,
}

impl State<'_> {
    /// The region's part of the table.
    pub fn home(&self) -> &Home {
        self.table.home(&self.region.name)
    }

    pub fn home_mut(&mut self) -> &mut Home {
        self.table.home_mut(&self.region.name)
    }

    pub fn adds(&self) -> &Writes {
        &self.home().adds
    }

    fn home_and_captures(&mut self) -> (&Home, &mut Captures) {
        (self.table.home(&self.region.name), &mut self.captures)
    }

    /// Brings the captures and the records that are searched in line with the table.
    fn take_news(&mut self) {
        if self.home().news.is_empty() {
            return;
        }
        let News { ended, revived, touched, moved } = std::mem::take(&mut self.home_mut().news);
        let (home @ Home { adds, .. }, captures) = self.home_and_captures();
        if !moved.is_empty() {
            captures.originals.note(home, &moved);
        }
        if !ended.is_empty() {
            captures.memtable.retain(|capture| adds.is_live(capture.number));
            captures.missing.retain(|&number| adds.is_live(number));
            captures.snapshot = captures.snapshot.without(ended.iter().copied());
            captures.stale.extend(ended);
        }
        let flushed = captures.flushed;
        captures.is_behind |= revived.iter().any(|&number| adds.is_live(number));
        captures.missing.extend(revived.iter().filter(|&&it| it <= flushed && adds.is_live(it)));
        captures.is_view_outdated = true;
        self.records.review(&self.table, self.region, touched);
    }

    /// Whether the version that the receipts have reached may be named.
    fn version_with_receipts(&self) -> Option<u64> {
        let facts = &self.home().facts;
        (facts.reread < Some(Reread::Missed)).then_some(facts.receipts_through)
    }
}

impl Region {
    /// Locks the state. Don't touch the disk meanwhile.
    pub fn state(&self) -> State<'_> {
        let table = self.context.table.lock();
        State { region: self, table, captures: self.captures.lock(), records: self.records.lock() }
    }

    /// Locks the state, once searches have been shown all of it.
    pub fn shown_state(&self) -> State<'_> {
        let mut state = self.state();
        let shown = self.context.view.load().region(&self.name).map(|it| it.lacks_captures);
        let is_outdated = state.captures.is_view_outdated
            || !state.home().news.is_empty()
            || shown != Some(state.home().lacks_captures());
        if is_outdated {
            self.publish(&mut state);
        }
        state
    }

    /// Shows `state` to searches.
    fn publish(&self, state: &mut State<'_>) {
        state.take_news();
        state.captures.is_view_outdated = false;
        let (captures, records) = (&state.captures, state.records.shown.as_ref());
        let view = records.map(|records| &records.view);
        let manifest = view.and_then(|view| view.manifest.as_ref());
        // A version is claimed only with exactly its receipts. With too few, captures that it has
        // deleted are still searched. With too many, captures that it lacks have retired.
        let manifest = manifest.filter(|it| Some(it.version) == state.version_with_receipts());
        let is_whole =
            view.map_or(!state.records.are_needed, |it| it.complete && manifest.is_some());
        // A replica that has gone back on its own holds records whose deletes were acknowledged.
        let current = records.filter(|it| it.version >= state.home().facts.receipts_through);
        self.context.view.publish(RegionView {
            name: self.name.clone(),
            records: current.map(|records| records.view.snapshot.clone()),
            first_records: view.and_then(|view| view.first_records.clone()),
            captures: captures.snapshot.clone(),
            originals: captures.originals.clone(),
            memtable: captures.memtable.clone(),
            unloaded: self.unloaded(state),
            version: manifest.map(|manifest| (manifest.version, manifest.epoch)),
            complete: is_whole,
            lacks_captures: state.home().lacks_captures(),
        });
        if self.flush_is_due(state) {
            self.context.upkeep_is_due.notify_one();
        }
    }

    /// The space that the replica holds back. A delete borrows from it, since its compaction is what
    /// frees the deleted records.
    pub fn replica_reserve(&self) -> ReserveHandle {
        let records = self.records.lock();
        records.shown.as_ref().map(|records| records.whole.reserve().clone()).unwrap_or_default()
    }

    /// Makes the table durable, if it has changed.
    fn save_journal(&self) -> Result<()> {
        self.context.save_journal(&self.replica_reserve())
    }

    /// For work that a full or read-only disk must not stop. Upkeep tries again.
    pub fn save_journal_if_room(&self) -> Result<()> {
        if_writable(self.save_journal())
    }

    /// Reads adds by rising number. One that has expired comes back as `None`. So does one that can't
    /// be read, which is noted and tried again later.
    pub fn read(&self, numbers: &[u64]) -> Result<Vec<Option<Original>>> {
        let _files = self.files.read();
        let table = self.context.table.lock();
        let home = table.home(&self.name);
        let locate = |&number: &u64| {
            let slot = home.adds.slot(number).filter(|slot| !slot.is_expired)?;
            // Only a damaged journal leaves an add with no segment, and no file has that name.
            let segment = home.segment_of(number).unwrap_or(Segment { first: 0, serial: 0 });
            Some((segment, (number, slot.location)))
        };
        let places = Vec::from_iter(numbers.iter().map(locate));
        let newest = home.newest_segment().map(|(newest, _)| newest);
        drop(table);

        let mut originals = Vec::with_capacity(numbers.len());
        for run in places.chunk_by(|a, b| a.map(|a| a.0) == b.map(|b| b.0)) {
            let Some((segment, _)) = run[0] else {
                originals.extend(run.iter().map(|_| None));
                continue;
            };
            let places = Vec::from_iter(run.iter().flatten().map(|(_, place)| *place));
            let read = self.log.read(segment, &places, Some(segment) != newest)?;
            let mut table = self.context.table.lock();
            for (&(number, _), read) in places.iter().zip(read) {
                match &read {
                    Ok(_) => table.home_mut(&self.name).note_readable(number),
                    Err(fault) => table.note_fault(&self.name, number, *fault),
                }
                originals.push(read.ok());
            }
        }
        Ok(originals)
    }

    /// Reads one add.
    pub fn read_one(&self, number: u64) -> Result<Option<Original>> {
        Ok(self.read(&[number])?.pop().flatten())
    }

    /// Whether [`Region::maintain`] has work left.
    pub fn is_busy(&self) -> bool {
        let state = self.state();
        self.flush_is_due(&state)
            || state.captures.is_busy
            || state.records.shown.as_ref().is_some_and(|records| records.is_busy)
            || self.log_needs_upkeep(&state)
    }

    /// One short step of each kind of upkeep. One kind's failure doesn't stop the others.
    pub fn maintain(&self) -> Result<()> {
        let log_bytes = self.shown_state().home().log_bytes();
        let has_maintained = self.maintain_index();
        // On a full disk the index's own upkeep goes first, since it makes the room for a flush.
        let is_short = self.context.budget.is_short();
        let is_making_room = matches!(has_maintained, Ok(true)) && is_short;
        let flushed = if is_making_room { Ok(()) } else { self.flush_if_due() };
        let steps =
            [has_maintained.map(drop), flushed, self.maintain_log(), self.maintain_replica()];
        if !is_short {
            self.state().note_hidden(records::MAX_LOOKUPS_AT_OPEN);
        }
        match steps.into_iter().collect() {
            // The next step has more room, and shouldn't wait.
            Err(Error::DiskFull)
                if is_making_room || self.state().home().log_bytes() < log_bytes =>
            {
                Ok(())
            }
            outcome => outcome,
        }
    }
}
