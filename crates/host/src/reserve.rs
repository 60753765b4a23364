//! A file that holds disk space back, so that deletes and compaction work on a full disk.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use parking_lot::Mutex;

use crate::Disk;
use crate::files::{if_found, if_usable, open_or_replace};

/// The file `reserve` of a folder. Its owner decides how large it should be, and when to spend it.
#[derive(Debug)]
pub struct ReserveFile {
    disk: Arc<dyn Disk>,
    dir: PathBuf,
    /// It can be read while the file is being changed.
    size: AtomicU64,
    changing: Mutex<()>,
}

impl ReserveFile {
    /// It creates nothing. A file that is unusable holds nothing, and is replaced when it should grow.
    pub fn open(disk: Arc<dyn Disk>, dir: &Path) -> io::Result<ReserveFile> {
        let reserve =
            ReserveFile { disk, dir: dir.to_owned(), size: 0.into(), changing: Mutex::new(()) };
        if let Some(Some(file)) = if_usable(if_found(reserve.disk.open(&reserve.path())))? {
            reserve.size.store(file.size()?, Relaxed);
        }
        Ok(reserve)
    }

    fn path(&self) -> PathBuf {
        self.dir.join("reserve")
    }

    /// How many bytes it holds.
    pub fn size(&self) -> u64 {
        self.size.load(Relaxed)
    }

    /// How many bytes the disk has free beside it.
    pub fn free_bytes(&self) -> io::Result<u64> {
        // Someone may have removed the folder, which its owner will then make again.
        let mut folders = self.dir.ancestors();
        let found = folders.find_map(|dir| if_found(self.disk.free_bytes(dir)).transpose());
        found.unwrap_or_else(|| Err(io::ErrorKind::NotFound.into()))
    }

    /// Holds exactly `bytes`. If the disk has no room for that, it may hold part.
    pub fn resize(&self, bytes: u64) -> io::Result<()> {
        let _turn = self.changing.lock();
        self.resize_in_turn(bytes)
    }

    /// Gives up as much as it takes for the disk to have `bytes` free, or else all.
    pub fn release_for(&self, bytes: u64) -> io::Result<()> {
        let _turn = self.changing.lock();
        self.resize_in_turn(self.size().saturating_sub(bytes.saturating_sub(self.free_bytes()?)))
    }

    fn resize_in_turn(&self, bytes: u64) -> io::Result<()> {
        if bytes == self.size() {
            return Ok(());
        }
        let file = open_or_replace(&*self.disk, &self.path())?;
        let outcome =
            if bytes > file.size()? { file.allocate(bytes) } else { file.set_size(bytes) };
        self.size.store(file.size()?, Relaxed);
        outcome
    }
}
