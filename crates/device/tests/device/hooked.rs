//! A simulated disk on which a test can refuse a call, or hold it up.

use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::{fmt, io};

use bytes::Bytes;
use cellsync::{Engine, Options, Result};
use cellsync_host::{Advice, Disk, File, Host, Lock, MemoryDisk, unix_path};

use crate::fixture::{FOLDER, Offline};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Call {
    Open,
    Write,
    List,
    SyncFolder,
    /// Removing a file, or renaming another over it.
    Remove,
}

type Hook = dyn Fn(Call, &str) -> io::Result<()> + Send + Sync;

#[derive(Clone)]
struct Hooked<T: ?Sized> {
    inner: Arc<T>,
    path: PathBuf,
    hook: Arc<Hook>,
}

/// Opens a device whose calls go ahead only once `hook` has let them.
pub fn open_hooked(
    disk: &Arc<MemoryDisk>,
    options: &Options,
    hook: impl Fn(Call, &str) -> io::Result<()> + Send + Sync + 'static,
) -> Result<Engine> {
    Engine::open(hooked_host(disk, hook), Arc::new(Offline), Path::new(FOLDER), options)
}

pub fn hooked_host(
    disk: &Arc<MemoryDisk>,
    hook: impl Fn(Call, &str) -> io::Result<()> + Send + Sync + 'static,
) -> Host {
    let hooked = Hooked { inner: disk.clone(), path: FOLDER.into(), hook: Arc::new(hook) };
    Host::simulated(Arc::new(hooked), disk.counters().changes)
}

impl<T: ?Sized> fmt::Debug for Hooked<T> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.path.fmt(formatter)
    }
}

impl<T: ?Sized> Hooked<T> {
    fn ask(&self, call: Call, path: &Path) -> io::Result<()> {
        (self.hook)(call, unix_path(path).to_str().unwrap())
    }
}

impl Hooked<MemoryDisk> {
    fn file(&self, path: &Path, inner: Arc<dyn File>) -> Arc<dyn File> {
        Arc::new(Hooked { inner, path: path.into(), hook: self.hook.clone() })
    }
}

impl Disk for Hooked<MemoryDisk> {
    fn open(&self, path: &Path) -> io::Result<Arc<dyn File>> {
        let file = self.inner.open(path)?;
        self.ask(Call::Open, path).map(|()| self.file(path, file))
    }

    fn create(&self, path: &Path) -> io::Result<Arc<dyn File>> {
        Ok(self.file(path, self.inner.create(path)?))
    }

    fn create_dir_all(&self, dir: &Path) -> io::Result<()> {
        self.inner.create_dir_all(dir)
    }

    fn list(&self, dir: &Path) -> io::Result<Vec<String>> {
        self.ask(Call::List, dir)?;
        self.inner.list(dir)
    }

    fn rename(&self, from: &Path, to: &Path) -> io::Result<()> {
        self.ask(Call::Remove, to)?;
        self.inner.rename(from, to)
    }

    fn remove_file(&self, path: &Path) -> io::Result<()> {
        self.ask(Call::Remove, path)?;
        self.inner.remove_file(path)
    }

    fn remove_dir_all(&self, dir: &Path) -> io::Result<()> {
        self.inner.remove_dir_all(dir)
    }

    fn sync_dir(&self, dir: &Path) -> io::Result<()> {
        self.ask(Call::SyncFolder, dir)?;
        self.inner.sync_dir(dir)
    }

    fn free_bytes(&self, dir: &Path) -> io::Result<u64> {
        self.inner.free_bytes(dir)
    }

    fn lock(&self, dir: &Path) -> io::Result<Lock> {
        self.inner.lock(dir)
    }
}

impl File for Hooked<dyn File> {
    fn size(&self) -> io::Result<u64> {
        self.inner.size()
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.inner.read_at(offset, buffer)
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.ask(Call::Write, &self.path)?;
        self.inner.write_at(offset, bytes)
    }

    fn set_size(&self, size: u64) -> io::Result<()> {
        self.inner.set_size(size)
    }

    fn sync(&self) -> io::Result<()> {
        self.inner.sync()
    }

    fn map(&self, range: Range<u64>) -> io::Result<Bytes> {
        self.inner.map(range)
    }

    fn is_removed(&self) -> bool {
        self.inner.is_removed()
    }

    fn has_bad_sectors(&self) -> bool {
        self.inner.has_bad_sectors()
    }

    fn advise(&self, range: Range<u64>, advice: Advice) {
        self.inner.advise(range, advice);
    }
}
