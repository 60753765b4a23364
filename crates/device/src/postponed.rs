//! Folders that a full disk has no room for.
//!
//! An empty folder holds nothing, so opening a log or an index mustn't fail for want of one. It is
//! made with its first file instead, whose write reports the full disk.

use std::collections::BTreeSet;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use cellsync_host::{Disk, File, Lock};
use parking_lot::Mutex;

/// A disk on which such a folder reads as empty.
#[derive(Debug)]
pub struct PostponingDisk {
    disk: Arc<dyn Disk>,
    postponed: Mutex<BTreeSet<PathBuf>>,
}

impl PostponingDisk {
    pub fn new(disk: Arc<dyn Disk>) -> PostponingDisk {
        PostponingDisk { disk, postponed: Mutex::default() }
    }

    /// Whether `error` says only that `dir`, or a folder in it, is yet to be made.
    fn is_postponed(&self, dir: &Path, error: &io::Error) -> bool {
        error.kind() == ErrorKind::NotFound
            && self.postponed.lock().iter().any(|postponed| postponed.starts_with(dir))
    }

    fn make_folder_of(&self, file: &Path) -> io::Result<()> {
        let postponed = &mut *self.postponed.lock();
        if let Some(dir) = file.parent().filter(|dir| postponed.contains(*dir)) {
            self.disk.create_dir_all(dir)?;
            postponed.remove(dir);
        }
        Ok(())
    }
}

impl Disk for PostponingDisk {
    fn open(&self, path: &Path) -> io::Result<Arc<dyn File>> {
        self.disk.open(path)
    }

    fn create(&self, path: &Path) -> io::Result<Arc<dyn File>> {
        self.make_folder_of(path)?;
        self.disk.create(path)
    }

    fn create_dir_all(&self, dir: &Path) -> io::Result<()> {
        match self.disk.create_dir_all(dir) {
            Err(error) if crate::files::is_full(&error) => {
                self.postponed.lock().insert(dir.to_owned());
                Ok(())
            }
            outcome => outcome,
        }
    }

    fn list(&self, dir: &Path) -> io::Result<Vec<String>> {
        match self.disk.list(dir) {
            Err(error) if self.is_postponed(dir, &error) => Ok(Vec::new()),
            outcome => outcome,
        }
    }

    fn rename(&self, from: &Path, to: &Path) -> io::Result<()> {
        self.make_folder_of(to)?;
        self.disk.rename(from, to)
    }

    fn remove_file(&self, path: &Path) -> io::Result<()> {
        self.disk.remove_file(path)
    }

    fn remove_dir_all(&self, dir: &Path) -> io::Result<()> {
        let mut postponed = self.postponed.lock();
        if postponed.extract_if(.., |postponed| postponed.starts_with(dir)).count() > 0 {
            // The folder above may be yet to be made too.
            postponed.extend(dir.parent().map(Path::to_owned));
        }
        drop(postponed);
        self.disk.remove_dir_all(dir)
    }

    fn sync_dir(&self, dir: &Path) -> io::Result<()> {
        match self.disk.sync_dir(dir) {
            Err(error) if self.is_postponed(dir, &error) => Ok(()),
            outcome => outcome,
        }
    }

    fn free_bytes(&self, dir: &Path) -> io::Result<u64> {
        match (self.disk.free_bytes(dir), dir.parent()) {
            (Err(error), Some(above)) if self.is_postponed(dir, &error) => self.free_bytes(above),
            (outcome, _) => outcome,
        }
    }

    fn cache_bytes(&self) -> u64 {
        self.disk.cache_bytes()
    }

    fn can_flush(&self, dir: &Path) -> bool {
        self.disk.can_flush(dir)
    }

    fn lock(&self, dir: &Path) -> io::Result<Lock> {
        self.disk.lock(dir)
    }
}
