//! Keeping some of the disk for deletes and compaction, even when another app fills it.

use std::sync::atomic::Ordering::Relaxed;

use cellsync_index::ReserveHandle;

use super::{DiskBudget, spare_names};
use crate::files::is_full;
use crate::{Error, Result};

/// The most that the reserve grows by in one step of upkeep.
const STEP_BYTES: u64 = 1 << 20;
/// The most that is taken back at once. It covers the whole reserve on default settings.
const TAKE_BACK_BYTES: u64 = 8 << 20;
/// What is given up first for work that found the disk full. Another app may take whatever is.
const FIRST_RELEASE_BYTES: u64 = 64 << 10;
/// What the cache of files gives up at a time for such work, in bytes and inodes.
const EVICTED: (u64, u64) = (16 << 20, 16);
/// The first amount that is borrowed for a write of unknown size.
const LEAST_LOAN_BYTES: u64 = 4 << 10;

impl DiskBudget {
    /// Whether the disk is out of inodes. It first takes back those that it can.
    pub fn lacks_names(&self) -> bool {
        !self.is_short() && spare_names::hold(&*self.disk, &self.dir).is_err_and(|it| is_full(&it))
    }

    /// Runs `work`, and again with the cache's space and then the reserve's if the disk is full.
    pub fn retry_if_full<T>(&self, mut work: impl FnMut() -> Result<T>) -> Result<T> {
        let mut outcome = work();
        let evict =
            || self.evict_for(self.free_bytes()?.saturating_add(EVICTED.0), EVICTED.1, None);
        if matches!(outcome, Err(Error::DiskFull)) && evict().unwrap_or(false) {
            outcome = work();
        }
        for bytes in [FIRST_RELEASE_BYTES, u64::MAX] {
            if !matches!(outcome, Err(Error::DiskFull)) {
                break;
            }
            let _spending = self.spending.read_recursive();
            self.reserve.release_for(self.free_bytes()?.saturating_add(bytes))?;
            outcome = work();
            if self.reserve.size() == 0 {
                break;
            }
        }
        outcome
    }

    /// Like [`DiskBudget::retry_if_full`], for work that a delete needs. If the reserve is spent,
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
        Ok(self.free_bytes()?.saturating_add(self.reserve.size() + lender.size()) / 2)
    }

    /// Runs `work` with `bytes` free, as far as the reserve goes.
    pub fn lend<T>(&self, bytes: u64, work: impl FnOnce() -> Result<T>) -> Result<T> {
        let _spending = self.spending.read_recursive();
        self.reserve.release_for(bytes)?;
        work()
    }

    /// Takes back what was given up and is still free, before another app does.
    pub fn take_back(&self) -> Result<()> {
        let Some(_alone) = self.spending.try_write() else { return Ok(()) };
        let size = self.reserve.size();
        let within_reach =
            self.wanted_reserve.load(Relaxed).min(size + self.free_bytes()?.min(TAKE_BACK_BYTES));
        Ok(self.reserve.resize(within_reach.max(size))?)
    }

    /// Grows the reserve a step towards holding a compacted segment of `segment_bytes`.
    pub fn refill(&self, segment_bytes: u64) -> Result<()> {
        // Whole multiples, so that the file isn't extended after every add.
        let wanted = self.margin + segment_bytes.next_multiple_of(self.margin.max(1));
        self.wanted_reserve.store(wanted, Relaxed);
        if self.reserve.size() < wanted && !self.is_short() {
            self.reserve.resize(wanted.min(self.reserve.size() + STEP_BYTES))?;
        }
        if !self.is_short() {
            // A disk that has no inodes to give is asked again at the next step.
            _ = spare_names::hold(&*self.disk, &self.dir);
        }
        Ok(())
    }
}
