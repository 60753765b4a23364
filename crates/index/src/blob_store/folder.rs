//! The index's folder, with files named by plain names.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use cellsync_host::{Disk, File};

#[derive(Clone, Debug)]
pub(super) struct Folder {
    disk: Arc<dyn Disk>,
    dir: PathBuf,
}

fn unless_missing<T>(outcome: io::Result<T>) -> io::Result<Option<T>> {
    match outcome {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        outcome => outcome.map(Some),
    }
}

impl Folder {
    pub fn new(disk: Arc<dyn Disk>, dir: &Path) -> Folder {
        Folder { disk, dir: dir.to_owned() }
    }

    pub fn list(&self) -> io::Result<Vec<String>> {
        self.disk.list(&self.dir)
    }

    pub fn open(&self, name: &str) -> io::Result<Option<Arc<dyn File>>> {
        unless_missing(self.disk.open(&self.dir.join(name)))
    }

    /// A whole file, with zeros for any page that the disk refuses to read.
    pub fn read(&self, name: &str) -> io::Result<Option<Vec<u8>>> {
        let Some(file) = self.open(name)? else { return Ok(None) };
        let mut bytes = vec![0; file.size()? as usize];
        file.salvage_at(0, &mut bytes).map(|()| Some(bytes))
    }

    /// Opens a file that must exist.
    pub fn reopen(&self, name: &str) -> io::Result<Arc<dyn File>> {
        self.disk.open(&self.dir.join(name))
    }

    pub fn create(&self, name: &str) -> io::Result<Arc<dyn File>> {
        self.disk.create(&self.dir.join(name))
    }

    pub fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.disk.rename(&self.dir.join(from), &self.dir.join(to))
    }

    /// A missing file is no error.
    pub fn remove(&self, name: &str) -> io::Result<()> {
        unless_missing(self.disk.remove_file(&self.dir.join(name))).map(drop)
    }

    pub fn sync(&self) -> io::Result<()> {
        self.disk.sync_dir(&self.dir)
    }

    pub fn cache_bytes(&self) -> u64 {
        self.disk.cache_bytes()
    }

    pub fn free_bytes(&self) -> io::Result<u64> {
        self.disk.free_bytes(&self.dir)
    }
}
