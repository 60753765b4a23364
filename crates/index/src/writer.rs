//! The single writer of an index folder.

mod memory;

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::path::Path;
use std::sync::Arc;

use cellsync_codec::Space;
use cellsync_host::Disk;

use crate::blob_store::{BlobStore, Findings, Garbage, Purpose, is_cache_scarce};
use crate::records::{Draft, Records};
use crate::search_index::{Maintenance, SearchIndex};
use crate::{Error, Result, Snapshot, Transaction, early_checks};

/// A task that found the disk full is tried again with this much more room, or with ample room.
const MORE_ROOM_BYTES: u64 = 16 << 10;
const AMPLE_ROOM_BYTES: u64 = 128 << 20;
/// More than a step of upkeep writes.
const STEP_ROOM_BYTES: u64 = 8 << 20;
/// One meets a bad sector, the repair in the next meets all the others, and the last knows them.
const TRIES_OF_A_CHANGE: usize = 3;
/// After so many steps that only load memory, other upkeep gets one. The kernel may undo them for ever.
const LOADING_STEPS_IN_A_ROW: usize = 15;

/// An open index folder. The caller holds the folder's lock.
///
/// Damage never fails an open, and never brings back an older commit or a removed record. The
/// index drops what it can't read, which shows in [`Snapshot::cells`]; at worst it opens empty.
#[derive(Debug)]
pub struct Index {
    store: BlobStore,
    last: Snapshot,
    maintenance: Maintenance,
    /// How far the key table has been purged.
    purge_cursor: usize,
    /// Tasks that found the disk full wait for more room, or for a change. Each try leaves
    /// garbage, and compacting that for ever would wear the flash out.
    room_needed: BTreeMap<Task, u64>,
    /// The free space that upkeep leaves alone, when it only makes search quick.
    left_free: Option<u64>,
    /// The bytes that the last rebuild had written when it was given up. The next waits for room for more.
    too_few_for_rebuild: u64,
    /// Whether blobs may have been written or mapped since the last [`early_checks`].
    has_unchecked_blobs: bool,
    disk: Arc<dyn Disk>,
    /// How many times since the last change deriving planes or outlines has met damage.
    failed_derivations: usize,
    /// How many of the last steps of upkeep only loaded memory.
    loading_steps: usize,
    /// See [`Index::set_withheld`].
    is_withheld: bool,
}

/// What an index takes of the disk.
#[derive(Clone, Copy, Debug, Default)]
pub struct Size {
    /// Its records, and all that is derived from them.
    pub live_bytes: u64,
    /// What compaction could free.
    pub garbage_bytes: u64,
}

/// A kind of upkeep.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Task {
    Repair,
    DerivePlanes,
    Outline,
    Warm,
    ReviewCache,
    Compact,
    SaveFromHeap,
    IndexFields,
    Convert,
    Purge,
    MaintainLeaves,
    Check,
    TidyCache,
}

impl Task {
    /// Whether it only decides what is in memory, and puts it there.
    fn is_loading(self) -> bool {
        use Task::*;
        matches!(self, DerivePlanes | Outline | Warm | ReviewCache | TidyCache)
    }
}

impl Index {
    /// Opens the last commit, or creates an empty index.
    pub fn open(disk: Arc<dyn Disk>, dir: &Path, space: Space) -> Result<Index> {
        let mut store = BlobStore::open(disk.clone(), dir)?;
        let (records, is_intact) = Records::load(&space, &store)?;
        let mut draft = Draft::new(records);
        if !is_intact || store.missing().iter().any(|id| !id.is_of_leaves()) {
            draft.repair(&mut store)?;
        }
        let search_index = SearchIndex::load(&space, &draft.records, &mut store)?;
        search_index.drop_unused_leaves(&mut store);
        let (note, reserve) = (store.label().note.clone(), store.reserve());
        let last = Snapshot { records: draft.records, search_index, note, reserve };
        let damaged = store.missing();
        let mut index = Index {
            store,
            last,
            maintenance: Maintenance::default(),
            purge_cursor: 0,
            room_needed: BTreeMap::new(),
            left_free: None,
            too_few_for_rebuild: 0,
            has_unchecked_blobs: true,
            disk,
            failed_derivations: 0,
            loading_steps: 0,
            is_withheld: false,
        };
        index.apply_findings(&Findings::of_damage(damaged))?;
        // Otherwise a failed page that cost no record leaves answers incomplete until upkeep runs.
        if index.last.records.page_watch.has_lost_pages() {
            index.read_again();
            // The commit above called it damaged, and the next open would believe that.
            index.store.set_purpose(Purpose::Opening);
            _ = index.apply_findings(&Findings::default());
        }
        // The others' first steps of upkeep should know of this one.
        index.claim();
        index.store.fetch_leaves();
        Ok(index)
    }

    /// The last commit.
    pub fn snapshot(&self) -> Snapshot {
        self.last.clone()
    }

    /// Starts a change. Dropping it without a commit undoes it.
    pub fn begin(&mut self) -> Transaction<'_> {
        self.room_needed.clear();
        self.failed_derivations = 0;
        self.has_unchecked_blobs = true;
        self.give_up_refused_files();
        self.read_again();
        // Changes may follow each other with no upkeep between, as in a first download.
        self.free_memory();
        if self.last.search_index.has_outlived_scanners() {
            self.tidy_cache();
        }
        if self.lacks_planes() {
            self.derive_planes();
        }
        Transaction::new(&mut self.store, &mut self.last)
    }

    /// Whether records were dropped because the disk refused some files. Those are left as they
    /// are until the next [change](Index::begin), so another open may find the records again.
    pub fn is_provisional(&self) -> bool {
        self.store.is_provisional()
    }

    /// Whether the index is provisional, and the disk now gives a file that it refused.
    pub fn is_worth_opening_again(&self) -> bool {
        self.store.has_regained_a_file()
    }

    /// Fails if the disk can't give back even a new file, so that its refusals prove no loss.
    pub fn check_disk(&self) -> Result<()> {
        match self.store.probe() {
            Err(error) if cellsync_host::is_unreadable(&error) => Err(error.into()),
            _ => Ok(()),
        }
    }

    /// Takes the files that couldn't be read for lost.
    pub fn give_up_refused_files(&mut self) {
        self.store.give_up_refused_files();
    }

    /// Lets go of the zeros that stand for pages which the disk refused, where it now gives them.
    fn read_again(&mut self) {
        let reread = self.store.read_again();
        self.last.records.page_watch = self.store.page_watch();
        if reread.has_damage {
            self.last.records.note_damage();
        }
        for (id, blob) in reread.intact {
            if id.is_of_leaves() {
                self.last.search_index.moved(id, blob);
            } else {
                self.last.records.moved(id, &self.store);
            }
        }
    }

    /// Says whether it is still getting its first records. Meanwhile the process's other indexes
    /// have first call on the memory that its leaves don't need.
    pub fn set_loading(&self, is_loading: bool) {
        self.store.claim().set_loading(is_loading);
    }

    /// Says whether searches leave it out for now. It then gets no planes, and keeps out of the page cache.
    pub fn set_withheld(&mut self, is_withheld: bool) {
        if is_withheld != std::mem::replace(&mut self.is_withheld, is_withheld) {
            self.store.set_withheld(is_withheld && is_cache_scarce(&*self.disk));
        }
    }

    /// How many rows a search would have to scan for want of planes.
    pub fn unplaned_rows(&self) -> usize {
        self.last.search_index.unplaned_rows()
    }

    /// Derives planes until those are no more than `rows`, as far as memory allows.
    pub fn derive_planes_but_for(&mut self, rows: usize) {
        while self.unplaned_rows() > rows && self.lacks_planes() {
            self.derive_planes();
        }
    }

    /// Has the upkeep that only makes search quick wait, rather than leave the disk fewer free `bytes`.
    pub fn leave_free(&mut self, bytes: u64) {
        self.left_free = Some(bytes);
    }

    fn spare_bytes(&self) -> u64 {
        self.left_free.map_or(u64::MAX, |left| self.store.free_bytes().saturating_sub(left))
    }

    /// A rebuild writes all its leaves before it frees the old ones.
    fn rebuild_bytes(&self) -> u64 {
        self.store.leaf_bytes().max(self.too_few_for_rebuild) / 4 * 5
    }

    fn has_room_for_rebuild(&self) -> bool {
        self.spare_bytes() > self.rebuild_bytes()
    }

    /// The room that such upkeep needs next, beside what it leaves free.
    pub fn awaited_bytes(&self) -> u64 {
        let Snapshot { records, search_index, .. } = &self.last;
        let rebuilds = self.maintenance.is_rebuilding();
        if !rebuilds && search_index.needs_rebuild(records) {
            return self.rebuild_bytes() + 1;
        }
        let is_due = rebuilds
            || self.store.has_blobs_on_heap()
            || records.lacks_field_index()
            || records.needs_conversion();
        if is_due { STEP_ROOM_BYTES } else { 0 }
    }

    /// What it takes of the disk, apart from its reserve.
    pub fn size(&self) -> Size {
        let (live, garbage) = self.store.live_and_garbage_bytes();
        let dead: u64 = self.last.records.dead_bytes().iter().map(|&(_, bytes)| bytes).sum();
        Size { live_bytes: live.saturating_sub(dead), garbage_bytes: garbage + dead }
    }

    /// One short step of only the upkeep that frees disk. Returns false if there was none.
    pub fn reclaim(&mut self) -> Result<bool> {
        let left_free = self.left_free.replace(u64::MAX);
        let frees = |it: &Task| matches!(it, Task::Compact | Task::MaintainLeaves | Task::Purge);
        let tasks = Vec::from_iter(self.due_tasks().filter(frees));
        let outcome = self.run_first_with_room(tasks.iter().copied());
        self.left_free = left_free;
        outcome.map(|()| !tasks.is_empty())
    }

    /// Whether [`Index::maintain`] has anything to do.
    pub fn is_busy(&self) -> bool {
        self.due_tasks().next().is_some() || self.must_free_memory()
    }

    /// What is due, the most urgent first.
    fn due_tasks(&self) -> impl Iterator<Item = Task> + use<> {
        let Index { store, last: Snapshot { records, search_index, .. }, .. } = self;
        let garbage = match store.is_provisional() {
            true => Garbage::Slight,
            false => store.garbage(&records.dead_bytes()),
        };
        let may_rebuild = || self.has_room_for_rebuild();
        let tasks = [
            (Task::Repair, records.is_damaged()),
            (Task::DerivePlanes, self.lacks_planes()),
            (Task::TidyCache, search_index.has_outlived_scanners()),
            (Task::Outline, self.outlining_step().is_some()),
            (Task::Warm, store.is_cold()),
            (Task::ReviewCache, store.are_searches_paging()),
            (Task::Compact, garbage == Garbage::Pressing),
            (Task::SaveFromHeap, store.has_blobs_on_heap() && self.spare_bytes() > 0),
            // Until then, each filtered search reads every record.
            (Task::IndexFields, records.lacks_field_index() && self.spare_bytes() > 0),
            (Task::Convert, records.needs_conversion() && self.spare_bytes() > 0),
            (Task::MaintainLeaves, self.maintenance.has_work(search_index, records, may_rebuild)),
            (Task::Purge, records.needs_purge()),
            (Task::Compact, garbage == Garbage::Due),
            (
                Task::Check,
                self.has_unchecked_blobs && early_checks::are_worthwhile(&self.last, store),
            ),
            (Task::TidyCache, store.is_cache_untidy()),
        ];
        tasks.into_iter().filter(|&(_, is_due)| is_due).map(|(task, _)| task)
    }

    /// One short step of upkeep: dropping damage, warming, maintaining the leaves or reclaiming disk.
    /// Apart from damage, it changes no record.
    pub fn maintain(&mut self) -> Result<()> {
        // This needs no disk, so no task that is slow or keeps failing may come before it.
        if self.free_memory() {
            return Ok(());
        }
        let mut tasks = Vec::from_iter(self.due_tasks());
        if self.loading_steps >= LOADING_STEPS_IN_A_ROW {
            // The checks only load memory too, but they end.
            tasks.sort_by_key(|&task| task.is_loading() || task == Task::Check);
        }
        let is_loading = tasks.first().is_some_and(|task| task.is_loading());
        self.loading_steps = if is_loading { self.loading_steps + 1 } else { 0 };
        self.run_first_with_room(tasks.into_iter())
    }

    fn run_first_with_room(&mut self, tasks: impl Iterator<Item = Task>) -> Result<()> {
        let mut outcome = Ok(());
        for task in tasks {
            let room = self.store.room()?;
            if self.room_needed.get(&task).is_some_and(|&needed| room < needed) {
                outcome = Err(io::Error::from(ErrorKind::StorageFull).into());
                continue;
            }
            outcome = retry_failed_reads(|| self.run_task(task));
            // A task that the disk has no room for must not block one that would make room.
            if !outcome.as_ref().is_err_and(Error::is_disk_full) {
                break;
            }
            // A rebuild that fails gives back what it had taken.
            let room = room.max(self.store.room()?);
            self.room_needed.insert(task, (room + MORE_ROOM_BYTES).min(AMPLE_ROOM_BYTES));
        }
        outcome
    }

    /// Drops the damage without a write, for when [`Index::maintain`] can't. A restart may then lose
    /// sound records with it, so it is for an index whose owner can add them all again.
    pub fn repair_in_memory(&mut self) -> Result<()> {
        retry_failed_reads(|| {
            self.read_again();
            let mut change = Transaction::new(&mut self.store, &mut self.last);
            change.store.set_purpose(Purpose::Unsaved);
            change.repair()?;
            change.commit_upkeep()
        })
    }

    fn run_task(&mut self, task: Task) -> Result<()> {
        self.read_again();
        let task = match (task, self.last.is_damaged()) {
            // The disk has given every page again.
            (Task::Repair, false) => return Ok(()),
            // A job of many steps would remember what it made of the damage.
            (Task::MaintainLeaves, true) => Task::Repair,
            _ => task,
        };
        // A repair that leaves damage would otherwise take turns with the checks for ever.
        self.has_unchecked_blobs |= task != Task::Repair && !task.is_loading();
        let mut change = Transaction::new(&mut self.store, &mut self.last);
        let Transaction { store, draft, .. } = &mut change;
        match task {
            Task::Repair => change.repair()?,
            Task::DerivePlanes => {
                drop(change);
                self.derive_planes();
                return Ok(());
            }
            Task::Warm => {
                store.warm();
                return Ok(());
            }
            Task::ReviewCache => {
                store.review_cache(true);
                return Ok(());
            }
            Task::Outline => {
                drop(change);
                self.outlining_step().into_iter().for_each(|step| self.outline(step));
                return Ok(());
            }
            Task::TidyCache => {
                drop(change);
                self.tidy_cache();
                return Ok(());
            }
            Task::Check => {
                drop(change);
                self.has_unchecked_blobs = early_checks::step(&self.last, &self.store);
                return Ok(());
            }
            Task::Compact => {
                let findings = store.compact(&draft.records.dead_bytes())?;
                change.apply_findings(&findings)?;
            }
            Task::SaveFromHeap => {
                store.set_purpose(Purpose::Growing);
                let findings = store.save_from_heap()?;
                change.apply_findings(&findings)?;
            }
            Task::IndexFields => {
                store.set_purpose(Purpose::Growing);
                draft.index_fields(store)?;
            }
            Task::Convert => {
                store.set_purpose(Purpose::Growing);
                draft.convert(store)?;
            }
            Task::Purge => {
                store.set_purpose(Purpose::Shrinking);
                draft.purge(&mut self.purge_cursor, store)?;
            }
            Task::MaintainLeaves => {
                drop(change);
                return self.maintain_leaves();
            }
        }
        change.commit_upkeep()
    }

    /// Takes a step. A job that fails, or whose commit does, starts again.
    fn maintain_leaves(&mut self) -> Result<()> {
        let mut maintenance = std::mem::take(&mut self.maintenance);
        let (was_rebuilding, may_rebuild) =
            (maintenance.is_rebuilding(), self.has_room_for_rebuild());
        if was_rebuilding && self.spare_bytes() == 0 {
            return self.give_up_rebuild();
        }
        let mut change = Transaction::new(&mut self.store, &mut self.last);
        let Transaction { store, draft, search_index, .. } = &mut change;
        store.set_purpose(Purpose::Growing);
        let stepped = maintenance.step(search_index, &draft.records, store, may_rebuild);
        let outcome = stepped.and_then(|()| change.commit_upkeep());
        match outcome {
            Ok(()) => self.maintenance = maintenance,
            // If this fails too, the next rebuild or open frees its leaves.
            Err(_) if was_rebuilding => _ = self.give_up_rebuild(),
            Err(_) => {}
        }
        outcome
    }

    fn give_up_rebuild(&mut self) -> Result<()> {
        self.read_again();
        self.store.set_leaves_unreached(false);
        let before = self.store.leaf_bytes();
        let change = Transaction::new(&mut self.store, &mut self.last);
        change.search_index.drop_unused_leaves(change.store);
        self.too_few_for_rebuild = before - change.store.leaf_bytes();
        change.commit_upkeep()
    }

    /// Checks about `bytes` more of the stored blobs, and drops or repairs the damaged ones.
    /// Returns true at the end of each full pass. A pass goes on where it was after a restart.
    pub fn scrub(&mut self, bytes: u64) -> Result<bool> {
        let (findings, is_done) = self.store.scrub(bytes)?;
        retry_failed_reads(|| {
            self.read_again();
            self.apply_findings(&findings)
        })?;
        // If this fails, the next open only checks some blobs again.
        let _ = self.store.save_scrub_cursor();
        Ok(is_done)
    }

    fn apply_findings(&mut self, findings: &Findings) -> Result<()> {
        let mut change = Transaction::new(&mut self.store, &mut self.last);
        change.apply_findings(findings)?;
        change.commit_upkeep()
    }

    /// Reads a whole folder without changing it, and describes each fault.
    pub fn verify(disk: Arc<dyn Disk>, dir: &Path, space: Space) -> Result<Vec<String>> {
        let store = BlobStore::read(disk, dir)?;
        let (records, _) = Records::load(&space, &store)?;
        Ok([store.faults()?, records.faults()].concat())
    }
}

/// Makes a change again if it has met a bad sector, which the next try knows of from its start.
fn retry_failed_reads(mut change: impl FnMut() -> Result<()>) -> Result<()> {
    let mut tries = std::iter::repeat_with(&mut change).take(TRIES_OF_A_CHANGE);
    tries.find(|it| !matches!(it, Err(Error::FailedRead))).unwrap_or(Err(Error::FailedRead))
}

impl Transaction<'_> {
    /// Drops the records that can't be read, and makes all else that is damaged again.
    pub(crate) fn repair(&mut self) -> Result<()> {
        self.draft.repair(self.store)?;
        let damaged = self.search_index.damaged(self.store);
        self.apply_findings(&Findings::of_damage(damaged))
    }

    /// Passes the blob store's findings to the owners of the blobs.
    fn apply_findings(&mut self, findings: &Findings) -> Result<()> {
        let Transaction { store, draft, search_index, .. } = self;
        for &id in &findings.moved {
            if !id.is_of_leaves() {
                draft.records.moved(id, store);
            } else if let Some(blob) = store.blob(id).filter(|_| !findings.damaged.contains(&id)) {
                search_index.moved(id, blob);
            }
        }
        findings.to_repack.iter().try_for_each(|&id| draft.repack_page(id, store))?;
        let (of_leaves, of_records): (Vec<_>, Vec<_>) =
            findings.damaged.iter().partition(|id| id.is_of_leaves());
        if !of_records.is_empty() {
            draft.repair(store)?;
        }
        if !of_leaves.is_empty() {
            search_index.repair(&of_leaves, &draft.records, store)?;
        }
        Ok(())
    }
}
