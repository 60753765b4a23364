//! An open file of a [`MemoryDisk`].

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::{fmt, io};

use bytes::Bytes;
use parking_lot::MutexGuard;
use rand::RngExt;

use super::lent::Lender;
use super::tree::SharedInode;
use super::{MemoryDisk, State, dead};
use crate::{Advice, File, LostPages};

pub(super) struct MemoryFile {
    disk: MemoryDisk,
    life: u64,
    inode: SharedInode,
    lender: Arc<Lender>,
    /// From [`File::close_descriptor`] until the next write.
    is_closed: AtomicBool,
}

impl fmt::Debug for MemoryFile {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("MemoryFile")
    }
}

impl MemoryFile {
    pub fn new(disk: MemoryDisk, inode: SharedInode) -> MemoryFile {
        let life = disk.0.lock().life;
        MemoryFile { disk, life, inode, lender: Arc::default(), is_closed: false.into() }
    }

    fn running(&self) -> io::Result<MutexGuard<'_, State>> {
        Some(self.disk.0.lock()).filter(|state| state.life == self.life).ok_or_else(dead)
    }

    /// Whether a real file would fail to open itself again, which counts as having bad sectors.
    fn finds_itself_removed(&self) -> bool {
        let is_removed = self.is_closed.load(Relaxed) && self.is_removed();
        self.lender.has_bad_sectors.fetch_or(is_removed, Relaxed);
        is_removed
    }

    fn reopen_to_write(&self) -> io::Result<()> {
        if self.finds_itself_removed() {
            return Err(crate::disk::unreadable());
        }
        self.is_closed.store(false, Relaxed);
        Ok(())
    }

    /// The size that the file can grow to.
    fn size_limit(&self, state: &State) -> u64 {
        let free = state.free_bytes();
        self.inode.lock().cached.len() as u64 + free
    }
}

impl File for MemoryFile {
    fn size(&self) -> io::Result<u64> {
        let _state = self.running()?;
        Ok(self.inode.lock().cached.len() as u64)
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.finds_itself_removed();
        let mut state = self.running()?;
        if let Some(left) = state.failing_reads.checked_sub(1) {
            state.failing_reads = left;
            state.counters.medium_errors += 1;
            self.lender.has_bad_sectors.store(true, Relaxed);
            return Err(crate::unreadable());
        }
        let inode = self.inode.lock();
        let bytes = inode.cached.get(offset as usize..).and_then(|rest| rest.get(..buffer.len()));
        buffer.copy_from_slice(bytes.ok_or(io::ErrorKind::UnexpectedEof)?);
        let outcome = inode.check_readable(offset as usize..offset as usize + buffer.len());
        outcome.inspect_err(|_| {
            buffer.fill(0);
            state.counters.medium_errors += 1;
            self.lender.has_bad_sectors.store(true, Relaxed);
        })
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.reopen_to_write()?;
        let mut state = self.running()?;
        self.inode.lock().check_not_lent(offset as usize, &self.lender)?;
        let range = offset as usize..offset as usize + bytes.len();
        self.inode
            .lock()
            .check_writable(range)
            .inspect_err(|_| state.counters.medium_errors += 1)?;
        state.counters.writes += 1;
        state.counters.bytes_written += bytes.len() as u64;
        let fitting = bytes.len().min(self.size_limit(&state).saturating_sub(offset) as usize);
        let write = |len: usize| self.inode.lock().write(offset as usize, &bytes[..len]);
        let partly = |state: &mut State| write(state.rng.random_range(0..=fitting));
        state.change(false, partly, |_| {
            write(fitting);
            if fitting == bytes.len() { Ok(()) } else { Err(io::ErrorKind::StorageFull.into()) }
        })
    }

    fn set_size(&self, size: u64) -> io::Result<()> {
        self.reopen_to_write()?;
        self.inode.lock().check_not_lent(size as usize, &self.lender)?;
        let resize = |state: &mut State| {
            if size > self.size_limit(state) {
                return Err(io::ErrorKind::StorageFull.into());
            }
            self.inode.lock().resize(size as usize);
            Ok(())
        };
        self.running()?.change(false, |_| {}, resize)
    }

    fn sync(&self) -> io::Result<()> {
        let partly = |state: &mut State| self.inode.lock().sync_partly(&mut state.rng);
        self.running()?.change(true, partly, |_| {
            self.inode.lock().sync();
            Ok(())
        })
    }

    fn map(&self, range: Range<u64>) -> io::Result<Bytes> {
        if range.end > self.size()? || range.start > range.end {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        Ok(self.inode.lock().lend(range.start as usize..range.end as usize, self.lender.clone()))
    }

    fn count_lost_pages(&self, lost: &LostPages) {
        self.lender.lost_pages.get_or_init(|| lost.clone());
    }

    fn close_descriptor(&self) {
        self.is_closed.store(true, Relaxed);
    }

    fn is_removed(&self) -> bool {
        let is_this = |inode: &SharedInode| Arc::ptr_eq(inode, &self.inode);
        self.running().is_ok_and(|state| !state.tree.files.values().any(is_this))
    }

    fn has_bad_sectors(&self) -> bool {
        self.lender.has_bad_sectors.load(Relaxed)
    }

    fn advise(&self, _range: Range<u64>, _advice: Advice) {}

    fn uncached_bytes(&self, range: Range<u64>) -> u64 {
        if self.disk.0.lock().is_uncached { range.end - range.start } else { 0 }
    }
}
