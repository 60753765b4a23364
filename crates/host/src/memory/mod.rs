//! A disk in memory that fails in every way that [`Disk`] allows, from a seed.

mod file;
mod inode;
mod lent;
mod tree;

use std::collections::BTreeSet;
use std::fmt;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use parking_lot::{Mutex, MutexGuard};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use crate::{Disk, File, Lock};
use file::MemoryFile;
pub use tree::unix_path;
use tree::{SharedInode, Tree};

/// What [`MemoryDisk::inject`] does to a call that changes the disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    /// The power goes during the call. Every call fails until [`MemoryDisk::restart`].
    PowerLoss,
    /// The process dies during the call. Every call fails until [`MemoryDisk::restart`].
    Kill,
    /// The call fails. A write may be partly done. After a sync, reads still see the data, but
    /// some of it will never reach the medium.
    Error,
    /// Like [`Fault::Error`], but it waits for a sync.
    SyncError,
    /// The call succeeds, and a [read error that passes](MemoryDisk::blank_mapped_pages) follows it.
    PassingReadError,
}

/// What a [`MemoryDisk`] has been asked to do.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Counters {
    /// Calls that change the disk or sync it: the points at which a [`Fault`] can strike.
    pub changes: u64,
    /// Calls of [`File::write_at`].
    pub writes: u64,
    /// The bytes in them.
    pub bytes_written: u64,
    /// Syncs of files and of folders.
    pub syncs: u64,
    /// Injected faults that have struck.
    pub faults: u64,
    /// Reads and writes that a bad sector or a loose contact has failed.
    pub medium_errors: u64,
}

struct State {
    tree: Tree,
    rng: ChaCha8Rng,
    /// Counts the deaths of the process. Handles and locks of earlier lives are void.
    life: u64,
    halted: bool,
    failing_reads: u32,
    locks: BTreeSet<PathBuf>,
    capacity: Option<u64>,
    memory_bytes: Option<u64>,
    takes_offers: bool,
    is_uncached: bool,
    is_read_only: bool,
    names_need_room: bool,
    most_names: usize,
    /// The fault, and the value of `counters.changes` from which it strikes.
    injected: Option<(u64, Fault)>,
    counters: Counters,
}

impl State {
    fn end_life(&mut self) {
        self.life += 1;
        self.locks.clear();
    }

    fn lose_power(&mut self) {
        self.tree.lose_power(&mut self.rng);
        self.end_life();
    }

    fn blank_mapped_pages(&mut self) {
        self.tree.files.values().for_each(|inode| inode.lock().blank_lent_pages(&mut self.rng));
    }

    fn free_bytes(&self) -> u64 {
        self.capacity.map_or(1 << 40, |capacity| capacity.saturating_sub(self.tree.used_bytes()))
    }

    fn check_room_for_name(&self) -> io::Result<()> {
        let is_full = self.names_need_room && self.free_bytes() == 0
            || self.tree.name_count() >= self.most_names;
        if is_full { Err(io::ErrorKind::StorageFull.into()) } else { Ok(()) }
    }

    /// Counts one change, and carries it out, in part if a fault strikes it.
    fn change<T>(
        &mut self,
        is_sync: bool,
        partly: impl FnOnce(&mut State),
        wholly: impl FnOnce(&mut State) -> io::Result<T>,
    ) -> io::Result<T> {
        if self.is_read_only {
            return Err(io::ErrorKind::ReadOnlyFilesystem.into());
        }
        let now = self.counters.changes;
        self.counters.changes += 1;
        self.counters.syncs += u64::from(is_sync);
        let is_due = |&mut (from, fault): &mut (u64, Fault)| {
            from <= now && (is_sync || fault != Fault::SyncError)
        };
        let Some((_, fault)) = self.injected.take_if(is_due) else { return wholly(self) };
        self.counters.faults += 1;
        if fault == Fault::PassingReadError {
            let outcome = wholly(self);
            self.blank_mapped_pages();
            return outcome;
        }
        // A sync that a kill interrupts leaves its pages dirty.
        if !(is_sync && fault == Fault::Kill) {
            partly(self);
        }
        match fault {
            Fault::PowerLoss => self.lose_power(),
            Fault::Kill => self.end_life(),
            _ => return Err(io::Error::other("input/output error")),
        }
        self.halted = true;
        Err(dead())
    }
}

fn dead() -> io::Error {
    io::Error::other("the simulated process has died")
}

/// A simulated disk. Clones are the same disk.
#[derive(Clone)]
pub struct MemoryDisk(Arc<Mutex<State>>);

impl fmt::Debug for MemoryDisk {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("MemoryDisk")
    }
}

impl MemoryDisk {
    /// An empty disk, whose faults follow from `seed`.
    pub fn new(seed: u64) -> Arc<MemoryDisk> {
        Arc::new(MemoryDisk(Arc::new(Mutex::new(State {
            tree: Tree::default(),
            rng: ChaCha8Rng::seed_from_u64(seed),
            life: 0,
            halted: false,
            failing_reads: 0,
            locks: BTreeSet::new(),
            capacity: None,
            memory_bytes: None,
            takes_offers: false,
            is_uncached: false,
            is_read_only: false,
            names_need_room: false,
            most_names: usize::MAX,
            injected: None,
            counters: Counters::default(),
        }))))
    }

    /// A backup: a separate disk that durably holds the files as they read now.
    pub fn copy(&self, seed: u64) -> Arc<MemoryDisk> {
        let copy = MemoryDisk::new(seed);
        copy.0.lock().tree = self.0.lock().tree.copy();
        copy
    }

    /// Cuts the power and restarts. Each unsynced change is kept, lost or torn.
    pub fn lose_power(&self) {
        self.0.lock().lose_power();
        self.restart();
    }

    /// Kills the process, if a fault has not, and lets a new one start. Open files and locks are
    /// void, the page cache stays, and a fault that has yet to strike is called off.
    pub fn restart(&self) {
        let mut state = self.0.lock();
        state.end_life();
        state.halted = false;
        state.injected = None;
    }

    /// Lets `after` more changes succeed, and strikes the next. It replaces any earlier fault.
    pub fn inject(&self, after: u64, fault: Fault) {
        let mut state = self.0.lock();
        state.injected = Some((state.counters.changes.saturating_add(after), fault));
    }

    /// Whether a fault has ended the process, and [`MemoryDisk::restart`] is yet to be called.
    pub fn is_halted(&self) -> bool {
        self.0.lock().halted
    }

    /// Limits the total size of the files, or lifts the limit.
    pub fn set_capacity(&self, bytes: Option<u64>) {
        self.0.lock().capacity = bytes;
    }

    /// Sets the size of its [`Disk::room`]. Nothing is ever evicted.
    pub fn set_memory_bytes(&self, bytes: u64) {
        self.0.lock().memory_bytes = Some(bytes);
    }

    /// Has it accept offered memory, as Linux does. It never takes any.
    pub fn accept_offers(&self) {
        self.0.lock().takes_offers = true;
    }

    /// Has every file say that none of it is in memory, as after a boot, or stops that.
    pub fn set_uncached(&self, is_uncached: bool) {
        self.0.lock().is_uncached = is_uncached;
    }

    /// Refuses every change and every sync, as ext4 does once it has met an error, or stops that.
    pub fn set_read_only(&self, is_read_only: bool) {
        self.0.lock().is_read_only = is_read_only;
    }

    /// Has a full disk refuse new folders and empty files too, as XFS and btrfs do.
    pub fn need_room_for_names(&self) {
        self.0.lock().names_need_room = true;
    }

    /// Allows no more files and folders than it has now, as when another app has taken every inode.
    pub fn use_up_inodes(&self) {
        self.leave_inodes(0);
    }

    /// Allows only so many more files and folders than it has now.
    pub fn leave_inodes(&self, count: usize) {
        let mut state = self.0.lock();
        state.most_names = state.tree.name_count() + count;
    }

    /// The total size of the files.
    pub fn used_bytes(&self) -> u64 {
        self.0.lock().tree.used_bytes()
    }

    /// Every file's path and size, sorted by path.
    pub fn files(&self) -> Vec<(PathBuf, u64)> {
        let state = self.0.lock();
        let files = state.tree.files.iter();
        files.map(|(path, inode)| (path.clone(), inode.lock().cached.len() as u64)).collect()
    }

    /// Flips a file's `bit`, counted from its start. Bytes that were mapped before don't change.
    pub fn flip_bit(&self, path: &Path, bit: u64) -> io::Result<()> {
        self.0.lock().tree.file(path).map(|inode| inode.lock().flip_bit(bit as usize))
    }

    /// Like [`MemoryDisk::flip_bit`], but it also shows in the bytes that were mapped before, as
    /// when a page is evicted and read again. No other thread may be reading them.
    pub fn flip_mapped_bit(&self, path: &Path, bit: u64) -> io::Result<()> {
        self.flip_bit(path, bit)?;
        let (inode, byte) = (self.0.lock().tree.file(path)?, bit as usize / 8);
        for loan in inode.lock().loans.iter() {
            loan.damage(byte..byte + 1, |value| value ^ 1 << (bit % 8));
        }
        Ok(())
    }

    /// Makes the page of 4 KiB around `offset` unreadable, until it is overwritten whole or cut off.
    /// Reads of it fail, as do writes to part of it, and it is zeros in all mapped bytes. No other
    /// thread may be reading those.
    pub fn break_sector(&self, path: &Path, offset: u64) -> io::Result<()> {
        self.0.lock().tree.file(path).map(|inode| inode.lock().break_page(offset as usize))
    }

    /// Lets a file's unreadable pages be read again, as when a loose contact closes.
    pub fn mend_sectors(&self, path: &Path) -> io::Result<()> {
        self.0.lock().tree.file(path).map(|inode| inode.lock().mend_pages())
    }

    /// A read error that passes at once: some mapped pages turn into zeros, and the files stay whole.
    /// No other thread may be reading them.
    pub fn blank_mapped_pages(&self) {
        self.0.lock().blank_mapped_pages();
    }

    /// Has the next `count` reads of any file fail, as through a loose contact.
    pub fn fail_reads(&self, count: u32) {
        self.0.lock().failing_reads = count;
    }

    /// The totals since the disk was made.
    pub fn counters(&self) -> Counters {
        self.0.lock().counters
    }

    fn running(&self) -> io::Result<MutexGuard<'_, State>> {
        Some(self.0.lock()).filter(|state| !state.halted).ok_or_else(dead)
    }

    fn change_tree<T>(&self, change: impl FnOnce(&mut Tree) -> io::Result<T>) -> io::Result<T> {
        self.running()?.change(false, |_| {}, |state| change(&mut state.tree))
    }

    fn handle(&self, inode: SharedInode) -> Arc<dyn File> {
        Arc::new(MemoryFile::new(self.clone(), inode))
    }
}

impl Disk for MemoryDisk {
    fn open(&self, path: &Path) -> io::Result<Arc<dyn File>> {
        let inode = self.running()?.tree.file(path)?;
        Ok(self.handle(inode))
    }

    fn create(&self, path: &Path) -> io::Result<Arc<dyn File>> {
        self.running()?.check_room_for_name()?;
        let inode = self.change_tree(|tree| tree.create(path))?;
        Ok(self.handle(inode))
    }

    fn create_dir_all(&self, dir: &Path) -> io::Result<()> {
        let state = self.running()?;
        state.tree.check_folder(dir).or_else(|_| state.check_room_for_name())?;
        drop(state);
        self.change_tree(|tree| {
            tree.create_folders(dir);
            Ok(())
        })
    }

    fn list(&self, dir: &Path) -> io::Result<Vec<String>> {
        self.running()?.tree.list(dir)
    }

    fn rename(&self, from: &Path, to: &Path) -> io::Result<()> {
        self.change_tree(|tree| tree.rename(from, to))
    }

    fn remove_file(&self, path: &Path) -> io::Result<()> {
        self.change_tree(|tree| tree.remove(path))
    }

    fn remove_dir_all(&self, dir: &Path) -> io::Result<()> {
        self.change_tree(|tree| {
            tree.remove_folder(dir);
            Ok(())
        })
    }

    fn sync_dir(&self, dir: &Path) -> io::Result<()> {
        let sync = |state: &mut State| state.tree.check_folder(dir).map(|()| state.tree.sync(dir));
        self.running()?.change(true, |_| {}, sync)
    }

    fn free_bytes(&self, _dir: &Path) -> io::Result<u64> {
        Ok(self.running()?.free_bytes())
    }

    fn free_names(&self, _dir: &Path) -> io::Result<u64> {
        let state = self.running()?;
        Ok(state.most_names.saturating_sub(state.tree.name_count()) as u64)
    }

    fn room(&self) -> Option<crate::Room> {
        Some(crate::Room::empty(Arc::as_ptr(&self.0).addr(), self.0.lock().memory_bytes?))
    }

    fn offer_memory(&self, _memory: &Arc<crate::OfferedMemory>) -> bool {
        self.0.lock().takes_offers
    }

    fn lock(&self, dir: &Path) -> io::Result<Lock> {
        let mut state = self.running()?;
        state.tree.check_folder(dir)?;
        let dir = &*unix_path(dir);
        if !state.locks.insert(dir.to_owned()) {
            return Err(io::ErrorKind::WouldBlock.into());
        }
        Ok(Box::new(MemoryLock { disk: self.clone(), life: state.life, dir: dir.to_owned() }))
    }
}

struct MemoryLock {
    disk: MemoryDisk,
    life: u64,
    dir: PathBuf,
}

impl Drop for MemoryLock {
    fn drop(&mut self) {
        let mut state = self.disk.0.lock();
        if state.life == self.life {
            state.locks.remove(&self.dir);
        }
    }
}
