//! The disk as an open device uses it, which works around folders that can't be made or used.
//!
//! An empty folder holds nothing, so opening a log or an index mustn't fail because a full disk has no
//! room for one. Such a folder is *postponed*: it reads as empty, and is made with its first file.

mod budget;
mod downloads;
mod reserve;
mod spare_names;
mod unusable;

use std::collections::BTreeSet;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use cellsync_host::files::is_unusable;
use cellsync_host::{Disk, File, Lock, is_unreadable};
use parking_lot::Mutex;

pub use budget::{Claim, Claimant, DiskBudget, MEASURED_CAPTURES};
pub use downloads::KeptDownload;
pub use unusable::remove_discarded;

use self::unusable::DISCARDED;
use crate::files::{is_full, is_read_only};

#[derive(Debug)]
pub struct DeviceDisk {
    disk: Arc<dyn Disk>,
    /// The folder of the indexes. Only it and the folders under it are ever replaced.
    root: PathBuf,
    replacing: Mutex<()>,
    postponed: Mutex<BTreeSet<PathBuf>>,
    /// Whether a spare name has been spent, and not taken back.
    owes_names: AtomicBool,
}

impl DeviceDisk {
    pub fn new(disk: Arc<dyn Disk>, root: PathBuf) -> DeviceDisk {
        DeviceDisk {
            disk,
            root,
            replacing: Mutex::default(),
            postponed: Mutex::default(),
            owes_names: false.into(),
        }
    }

    /// Runs `make`, which takes a new name in `dir`.
    fn make_in<T>(&self, dir: &Path, make: impl Fn() -> io::Result<T>) -> io::Result<T> {
        let spend =
            || spare_names::spend_on(&*self.disk, folder_of(&self.root), &self.owes_names, &make);
        self.retry_in(dir, spend)
    }

    /// Takes back an inode that has just come free, before another app does.
    fn take_back_names(&self) {
        if self.owes_names.swap(false, Relaxed) {
            let held = spare_names::hold(&*self.disk, folder_of(&self.root));
            self.owes_names.fetch_or(held.is_err(), Relaxed);
        }
    }

    /// Whether `error` says only that `dir`, or a folder in it, is yet to be made.
    fn is_postponed(&self, dir: &Path, error: &io::Error) -> bool {
        error.kind() == ErrorKind::NotFound
            && self.postponed.lock().iter().any(|postponed| postponed.starts_with(dir))
    }

    fn make_folder(&self, dir: &Path) -> io::Result<()> {
        self.make_in(dir, || {
            self.disk.create_dir_all(dir)?;
            match dir.starts_with(&self.root).then(|| self.look_again(dir, || self.disk.list(dir)))
            {
                // After a read error, an index still finds its files by their names.
                Some(Err(error)) if is_unusable(&error) && !is_unreadable(&error) => Err(error),
                _ => Ok(()),
            }
        })
    }

    fn make_if_postponed(&self, dir: &Path) -> io::Result<()> {
        let postponed = &mut *self.postponed.lock();
        if postponed.contains(dir) {
            self.make_folder(dir)?;
            postponed.remove(dir);
        }
        Ok(())
    }
}

fn folder_of(path: &Path) -> &Path {
    path.parent().unwrap_or(path)
}

impl Disk for DeviceDisk {
    fn open(&self, path: &Path) -> io::Result<Arc<dyn File>> {
        self.look_again(path, || self.disk.open(path))
    }

    fn create(&self, path: &Path) -> io::Result<Arc<dyn File>> {
        self.make_if_postponed(folder_of(path))?;
        self.make_in(folder_of(path), || self.disk.create(path))
    }

    fn create_dir_all(&self, dir: &Path) -> io::Result<()> {
        match self.make_folder(dir) {
            Err(error) if is_full(&error) || is_read_only(&error) => {
                self.postponed.lock().insert(dir.to_owned());
                Ok(())
            }
            outcome => outcome,
        }
    }

    fn list(&self, dir: &Path) -> io::Result<Vec<String>> {
        match self.look_again(dir, || self.disk.list(dir)) {
            Err(error) if self.is_postponed(dir, &error) => Ok(Vec::new()),
            outcome => outcome,
        }
    }

    fn rename(&self, from: &Path, to: &Path) -> io::Result<()> {
        self.make_if_postponed(folder_of(to))?;
        self.disk.rename(from, to).inspect(|()| self.take_back_names())
    }

    fn remove_file(&self, path: &Path) -> io::Result<()> {
        self.retry_in(folder_of(path), || self.disk.remove_file(path))
            .inspect(|()| self.take_back_names())
    }

    fn remove_dir_all(&self, dir: &Path) -> io::Result<()> {
        let mut postponed = self.postponed.lock();
        if postponed.extract_if(.., |postponed| postponed.starts_with(dir)).count() > 0 {
            // The folder above may be yet to be made too.
            postponed.insert(folder_of(dir).to_owned());
        }
        drop(postponed);
        let is_discarded =
            || dir.file_name().is_some_and(|name| name.to_string_lossy().starts_with(DISCARDED));
        self.retry_in(folder_of(dir), || match self.disk.remove_dir_all(dir) {
            Err(error) if is_unusable(&error) && dir.starts_with(&self.root) && !is_discarded() => {
                self.discard(dir).map_err(|_| error)
            }
            outcome => outcome,
        })
    }

    fn sync_dir(&self, dir: &Path) -> io::Result<()> {
        match self.disk.sync_dir(dir) {
            Err(error) if self.is_postponed(dir, &error) => Ok(()),
            // It fails even if the folder is replaced, since what it should have saved is gone.
            outcome => outcome.inspect_err(|error| _ = is_unusable(error) && self.replace(dir)),
        }
    }

    fn free_bytes(&self, dir: &Path) -> io::Result<u64> {
        match (self.retry_in(dir, || self.disk.free_bytes(dir)), dir.parent()) {
            (Err(error), Some(above)) if self.is_postponed(dir, &error) => self.free_bytes(above),
            (outcome, _) => outcome,
        }
    }

    fn free_names(&self, dir: &Path) -> io::Result<u64> {
        self.disk.free_names(dir)
    }

    fn room(&self) -> Option<cellsync_host::Room> {
        self.disk.room()
    }

    fn offer_memory(&self, memory: &Arc<cellsync_host::OfferedMemory>) -> bool {
        self.disk.offer_memory(memory)
    }

    fn can_flush(&self, dir: &Path) -> bool {
        self.disk.can_flush(dir)
    }

    fn lock(&self, dir: &Path) -> io::Result<Lock> {
        self.disk.lock(dir)
    }
}
