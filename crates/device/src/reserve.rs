//! Keeping some of the disk for deletes and compaction, even when another app fills it.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use cellsync_host::{Disk, ReserveFile};
use cellsync_index::ReserveHandle;
use parking_lot::RwLock;

use crate::disk::spare_names;
use crate::files::is_full;
use crate::{Error, Result};

/// The most that the reserve grows by in one step of upkeep.
const STEP_BYTES: u64 = 1 << 20;
/// The most that is taken back at once. It covers the whole reserve on default settings.
const TAKE_BACK_BYTES: u64 = 8 << 20;
/// What is given up first for work that found the disk full. Another app may take whatever is.
const FIRST_RELEASE_BYTES: u64 = 64 << 10;
/// More than any disk has, and little enough that sums with it don't overflow.
const MAX_MARGIN_BYTES: u64 = 1 << 60;
/// The first amount that is borrowed for a write of unknown size.
const LEAST_LOAN_BYTES: u64 = 4 << 10;

/// Space that is given up when the disk is full.
#[derive(Debug)]
pub struct DiskReserve {
    disk: Arc<dyn Disk>,
    dir: PathBuf,
    file: ReserveFile,
    /// Free space that adds and downloads leave alone, beside the reserve.
    margin: u64,
    /// How large the reserve should be.
    wanted: AtomicU64,
    /// Shared by all work that space has been given up for, so that it isn't taken back meanwhile.
    spending: RwLock<()>,
}

impl DiskReserve {
    pub fn open(disk: Arc<dyn Disk>, dir: &Path, margin: u64) -> Result<DiskReserve> {
        let (file, margin) = (ReserveFile::open(disk.clone(), dir)?, margin.min(MAX_MARGIN_BYTES));
        Ok(DiskReserve {
            disk,
            dir: dir.to_owned(),
            file,
            margin,
            wanted: margin.into(),
            spending: RwLock::new(()),
        })
    }

    pub fn free_bytes(&self) -> Result<u64> {
        Ok(self.file.free_bytes()?)
    }

    /// Refuses a write of about `bytes` that would eat into what is kept free.
    pub fn admit(&self, bytes: u64) -> Result<()> {
        let owed = self.wanted.load(Relaxed).saturating_sub(self.file.size());
        let needed = bytes.saturating_add(self.margin + owed);
        if self.free_bytes()? >= needed { Ok(()) } else { Err(Error::DiskFull) }
    }

    /// Whether adds are being refused, or are about to be.
    pub fn is_short(&self) -> bool {
        matches!(self.admit(self.margin), Err(Error::DiskFull))
    }

    /// Whether the disk is out of inodes. It first takes back those that it can.
    pub fn lacks_names(&self) -> bool {
        !self.is_short() && spare_names::hold(&*self.disk, &self.dir).is_err_and(|it| is_full(&it))
    }

    /// Runs `work`, and again with the reserve's space if the disk is full.
    pub fn retry_if_full<T>(&self, mut work: impl FnMut() -> Result<T>) -> Result<T> {
        let mut outcome = work();
        for bytes in [FIRST_RELEASE_BYTES, u64::MAX] {
            if !matches!(outcome, Err(Error::DiskFull)) {
                break;
            }
            let _spending = self.spending.read_recursive();
            self.file.release_for(self.free_bytes()?.saturating_add(bytes))?;
            outcome = work();
            if self.file.size() == 0 {
                break;
            }
        }
        outcome
    }

    /// Like [`DiskReserve::retry_if_full`], for work that a delete needs. If the reserve is spent,
    /// it borrows from an index's, a little at a time, since compaction needs the rest.
    pub fn retry_borrowing<T>(
        &self,
        lender: &ReserveHandle,
        mut work: impl FnMut() -> Result<T>,
    ) -> Result<T> {
        let _spending = self.spending.read_recursive();
        let (mut outcome, mut loan) = (self.retry_if_full(&mut work), LEAST_LOAN_BYTES);
        let mut has_more = lender.size() > 0;
        while has_more && matches!(outcome, Err(Error::DiskFull)) {
            has_more = loan < lender.size();
            lender.release_for(self.free_bytes()?.saturating_add(loan))?;
            (outcome, loan) = (work(), 2 * loan);
        }
        outcome
    }

    /// Half of the space that there is with this reserve and the `lender`'s given up. The rest is for
    /// the device's own deletes, and for compaction.
    pub fn most_to_spend(&self, lender: &ReserveHandle) -> Result<u64> {
        Ok(self.free_bytes()?.saturating_add(self.file.size() + lender.size()) / 2)
    }

    /// Runs `work` with `bytes` free, as far as the reserve goes.
    pub fn lend<T>(&self, bytes: u64, work: impl FnOnce() -> Result<T>) -> Result<T> {
        let _spending = self.spending.read_recursive();
        self.file.release_for(bytes)?;
        work()
    }

    /// Takes back what was given up and is still free, before another app does.
    pub fn take_back(&self) -> Result<()> {
        let Some(_alone) = self.spending.try_write() else { return Ok(()) };
        let size = self.file.size();
        let within_reach =
            self.wanted.load(Relaxed).min(size + self.free_bytes()?.min(TAKE_BACK_BYTES));
        Ok(self.file.resize(within_reach.max(size))?)
    }

    /// Grows the reserve a step towards holding a compacted segment of `segment_bytes`.
    pub fn refill(&self, segment_bytes: u64) -> Result<()> {
        // Whole multiples, so that the file isn't extended after every add.
        let wanted = self.margin + segment_bytes.next_multiple_of(self.margin.max(1));
        self.wanted.store(wanted, Relaxed);
        if self.file.size() < wanted && !self.is_short() {
            self.file.resize(wanted.min(self.file.size() + STEP_BYTES))?;
        }
        if !self.is_short() {
            // A disk that has no inodes to give is asked again at the next step.
            _ = spare_names::hold(&*self.disk, &self.dir);
        }
        Ok(())
    }
}
