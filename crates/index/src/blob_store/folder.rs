//! The index's folder, with files named by plain names.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use cellsync_host::files::{self, if_found, if_usable, insist};
use cellsync_host::{Disk, File, unreadable};

const READ_BYTES: u64 = 1 << 20;

#[derive(Clone, Debug)]
pub(super) struct Folder {
    disk: Arc<dyn Disk>,
    dir: PathBuf,
}

impl Folder {
    pub fn new(disk: Arc<dyn Disk>, dir: &Path) -> Folder {
        Folder { disk, dir: dir.to_owned() }
    }

    /// `None` if the disk won't say. Its files may still open.
    pub fn list(&self) -> io::Result<Option<Vec<String>>> {
        if_usable(self.disk.list(&self.dir))
    }

    /// A file that is unusable is as good as missing: all that it held can be made again.
    pub fn open(&self, name: &str) -> io::Result<Option<Arc<dyn File>>> {
        Ok(if_usable(if_found(self.disk.open(&self.dir.join(name))))?.flatten())
    }

    /// Whether a file is there, and can't be opened.
    pub fn is_unusable(&self, name: &str) -> bool {
        matches!(if_usable(self.disk.open(&self.dir.join(name))), Ok(None))
    }

    /// Whether a file is there, and the disk won't give all of it.
    pub fn is_refused(&self, name: &str) -> bool {
        match if_found(self.disk.open(&self.dir.join(name))) {
            Ok(Some(file)) => !file.size().is_ok_and(|size| is_readable(&*file, size)),
            outcome => outcome.is_err(),
        }
    }

    /// A whole file, with zeros for any page that the disk refuses to read. One that is unusable
    /// reads as a zero.
    pub fn read(&self, name: &str) -> io::Result<Option<Vec<u8>>> {
        Ok(if_usable(files::read(&*self.disk, &self.dir.join(name)))?.unwrap_or(Some(vec![0])))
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
        let rename = || self.disk.rename(&self.dir.join(from), &self.dir.join(to));
        match rename() {
            Err(error) if error.kind() == io::ErrorKind::IsADirectory => {
                self.remove(to).and_then(|()| rename())
            }
            outcome => outcome,
        }
    }

    /// A missing file is no error.
    pub fn remove(&self, name: &str) -> io::Result<()> {
        files::remove(&*self.disk, &self.dir.join(name))
    }

    pub fn sync(&self) -> io::Result<()> {
        self.disk.sync_dir(&self.dir)
    }
}

/// Whether the disk gives a file's first `size` bytes.
pub(super) fn is_readable(file: &dyn File, size: u64) -> bool {
    let mut buffer = vec![0; READ_BYTES.min(size) as usize];
    (0..size).step_by(READ_BYTES as usize).all(|offset| {
        let len = READ_BYTES.min(size - offset) as usize;
        insist(|| file.read_at(offset, &mut buffer[..len])).is_ok()
    })
}
