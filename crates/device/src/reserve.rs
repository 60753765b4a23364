//! Keeping some of the disk for deletes and compaction, even when another app fills it.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use cellsync_host::Disk;
use parking_lot::Mutex;

use crate::files::{if_found, open_or_create};
use crate::{Error, Result};

/// The most that the reserve grows by in one step of upkeep.
const STEP_BYTES: u64 = 1 << 20;

/// A file of zeros that is given up when the disk is full.
#[derive(Debug)]
pub struct DiskReserve {
    disk: Arc<dyn Disk>,
    dir: PathBuf,
    /// Free space that adds and downloads leave alone, beside the reserve.
    margin: u64,
    /// How large the reserve should be, and how large it is.
    wanted: AtomicU64,
    held: AtomicU64,
    changing: Mutex<()>,
}

impl DiskReserve {
    pub fn open(disk: Arc<dyn Disk>, dir: &Path, margin: u64) -> Result<DiskReserve> {
        let (wanted, held, changing) = (margin.into(), 0.into(), Mutex::new(()));
        let reserve = DiskReserve { disk, dir: dir.to_owned(), margin, wanted, held, changing };
        if let Some(file) = if_found(reserve.disk.open(&reserve.path()))? {
            reserve.held.store(file.size()?, Relaxed);
        }
        Ok(reserve)
    }

    fn path(&self) -> PathBuf {
        self.dir.join("reserve")
    }

    pub fn free_bytes(&self) -> Result<u64> {
        Ok(self.disk.free_bytes(&self.dir)?)
    }

    /// Refuses a write of about `bytes` that would eat into what is kept free.
    pub fn admit(&self, bytes: u64) -> Result<()> {
        let owed = self.wanted.load(Relaxed).saturating_sub(self.held.load(Relaxed));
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
        Ok(bytes <= self.free_bytes()?.saturating_add(self.held.load(Relaxed)) / 2)
    }

    /// Gives up as much of the reserve as it takes to have `bytes` free.
    pub fn release_for(&self, bytes: u64) -> Result<()> {
        let _turn = self.changing.lock();
        let held = self.held.load(Relaxed);
        let kept = held.saturating_sub(bytes.saturating_sub(self.free_bytes()?));
        if kept == 0 {
            if_found(self.disk.remove_file(&self.path()))?;
        } else if kept < held {
            self.disk.open(&self.path())?.set_size(kept)?;
        }
        self.held.store(kept, Relaxed);
        Ok(())
    }

    /// Grows the reserve a step towards holding a compacted segment of `segment_bytes`.
    pub fn refill(&self, segment_bytes: u64) -> Result<()> {
        let _turn = self.changing.lock();
        // Whole multiples, so that the file isn't extended after every add.
        let wanted = self.margin + segment_bytes.next_multiple_of(self.margin.max(1));
        self.wanted.store(wanted, Relaxed);
        let held = self.held.load(Relaxed);
        let step = wanted.saturating_sub(held).min(STEP_BYTES);
        if step > 0 && !self.is_short() {
            let file = open_or_create(&*self.disk, &self.path())?;
            file.write_at(held, &vec![0; step as usize])?;
            file.sync()?;
            file.advise(held..held + step, cellsync_host::Advice::Passed);
            self.held.store(held + step, Relaxed);
        }
        Ok(())
    }
}
