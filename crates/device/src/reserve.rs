//! Keeping some of the disk for deletes and compaction, even when another app fills it.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use cellsync_host::{Disk, ReserveFile};

use crate::{Error, Result};

/// The most that the reserve grows by in one step of upkeep.
const STEP_BYTES: u64 = 1 << 20;

/// Space that is given up when the disk is full.
#[derive(Debug)]
pub struct DiskReserve {
    file: ReserveFile,
    /// Free space that adds and downloads leave alone, beside the reserve.
    margin: u64,
    /// How large the reserve should be.
    wanted: AtomicU64,
}

impl DiskReserve {
    pub fn open(disk: Arc<dyn Disk>, dir: &Path, margin: u64) -> Result<DiskReserve> {
        Ok(DiskReserve { file: ReserveFile::open(disk, dir)?, margin, wanted: margin.into() })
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

    /// Runs `work`, and again with the reserve's space if the disk is full.
    pub fn insist<T>(&self, mut work: impl FnMut() -> Result<T>) -> Result<T> {
        match work() {
            Err(Error::DiskFull) => {
                self.release_for(u64::MAX)?;
                work()
            }
            outcome => outcome,
        }
    }

    /// Whether `bytes` would fit in half of the space that there is with the reserve given up. The
    /// rest is for the device's own deletes.
    pub fn could_hold(&self, bytes: u64) -> Result<bool> {
        Ok(bytes <= self.free_bytes()?.saturating_add(self.file.size()) / 2)
    }

    /// Gives up as much of the reserve as it takes to have `bytes` free.
    pub fn release_for(&self, bytes: u64) -> Result<()> {
        Ok(self.file.release_for(bytes)?)
    }

    /// Grows the reserve a step towards holding a compacted segment of `segment_bytes`.
    pub fn refill(&self, segment_bytes: u64) -> Result<()> {
        // Whole multiples, so that the file isn't extended after every add.
        let wanted = self.margin + segment_bytes.next_multiple_of(self.margin.max(1));
        self.wanted.store(wanted, Relaxed);
        if self.file.size() < wanted && !self.is_short() {
            self.file.resize(wanted.min(self.file.size() + STEP_BYTES))?;
        }
        Ok(())
    }
}
