//! The index's folder, with files named by plain names.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use cellsync_host::files::{self, if_found};
use cellsync_host::{Disk, File, unreadable};

#[derive(Clone, Debug)]
pub(super) struct Folder {
    disk: Arc<dyn Disk>,
    dir: PathBuf,
}

impl Folder {
    pub fn new(disk: Arc<dyn Disk>, dir: &Path) -> Folder {
        Folder { disk, dir: dir.to_owned() }
    }

    pub fn list(&self) -> io::Result<Vec<String>> {
        self.disk.list(&self.dir)
    }

    pub fn open(&self, name: &str) -> io::Result<Option<Arc<dyn File>>> {
        if_found(self.disk.open(&self.dir.join(name)))
    }

    /// A whole file, with zeros for any page that the disk refuses to read.
    pub fn read(&self, name: &str) -> io::Result<Option<Vec<u8>>> {
        files::read(&*self.disk, &self.dir.join(name))
    }

    /// Opens a file that should exist. One that someone has removed is like one with a bad sector.
    pub fn reopen(&self, name: &str) -> io::Result<Arc<dyn File>> {
        self.open(name)?.ok_or_else(unreadable)
    }

    /// Creates a file, and the folder too if someone has removed that.
    pub fn create(&self, name: &str) -> io::Result<Arc<dyn File>> {
        let create = || self.disk.create(&self.dir.join(name));
        if_found(create())?
            .map_or_else(|| self.disk.create_dir_all(&self.dir).and_then(|()| create()), Ok)
    }

    pub fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.disk.rename(&self.dir.join(from), &self.dir.join(to))
    }

    /// A missing file is no error.
    pub fn remove(&self, name: &str) -> io::Result<()> {
        if_found(self.disk.remove_file(&self.dir.join(name))).map(drop)
    }

    pub fn sync(&self) -> io::Result<()> {
        self.disk.sync_dir(&self.dir)
    }

    pub fn cache_bytes(&self) -> u64 {
        self.disk.cache_bytes()
    }
}
