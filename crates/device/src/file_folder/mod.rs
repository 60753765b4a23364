//! A device's files, such as photos and manuals. Each is named by its hash.
//!
//! | Folder in `files` | Holds | Module |
//! | --- | --- | --- |
//! | `out` | the files that the cloud has yet to confirm | [`outbox`] |
//! | `wanted` | as much of each wanted file as has arrived, which may be nothing | [`cache`] |
//! | `cache` | whole files, which can be fetched again | [`cache`] |
//!
//! The first two listings are the queues, so the journal knows nothing of files. No folder is made
//! before its first file.

mod cache;
mod outbox;

use std::collections::BTreeSet;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use cellsync_host::Disk;
use cellsync_host::files::{if_found, if_usable, insist};
use cellsync_protocol::files::{FileName, MAX_FILE_BYTES};
use cellsync_sync::FileQueues;
pub use outbox::verify;
use parking_lot::Mutex;

use crate::Result;
use crate::context::Context;

pub use self::cache::MAX_WANTED_FILES;

const FILES: &str = "files";
const OUT: &str = "out";
const WANTED: &str = "wanted";
const CACHE: &str = "cache";
/// A file counts as whole blocks of this size, as it does on the disk.
const BLOCK_BYTES: u64 = 4 << 10;

#[derive(Debug)]
pub struct Files {
    context: Arc<Context>,
    /// Not the context's, which would spend the inodes that are kept for deletes.
    disk: Arc<dyn Disk>,
    root: PathBuf,
    cache_bytes: u64,
    pub queues: FileQueues,
    /// Whether the queues have been read from their folders.
    is_loaded: AtomicBool,
    /// The folders that this open has made durable.
    made: Mutex<BTreeSet<&'static str>>,
    /// Held through each change of `out`. Lock it before `cached_bytes`, and that before `made`.
    /// It says whether this open has made the [note](outbox) of unsent files durable.
    outbox: Mutex<bool>,
    /// What `out` takes, once that has been counted.
    unsent_bytes: Mutex<Option<u64>>,
    /// What `cache` and `wanted` take, once that has been counted. Held through each change of `cache`.
    cached_bytes: Mutex<Option<u64>>,
    uses: Mutex<cache::Uses>,
    /// The wanted names that are in the cache. They wait only for word of a delete.
    wanted_again: Mutex<BTreeSet<FileName>>,
    /// What is known of unsent files that have gone missing with their folder.
    loss: Mutex<Option<String>>,
    /// The regions that have been in step since the open.
    pub regions_in_step: Mutex<BTreeSet<String>>,
}

/// What reading a file has found.
enum Reading {
    Sound(Vec<u8>),
    Damaged,
    Missing,
}

impl Files {
    pub fn open(context: Arc<Context>, disk: Arc<dyn Disk>, cache_bytes: u64) -> Files {
        let files = Files {
            root: context.folder.0.join(FILES),
            context,
            disk,
            cache_bytes,
            queues: FileQueues::default(),
            is_loaded: false.into(),
            made: Mutex::default(),
            outbox: Mutex::default(),
            unsent_bytes: Mutex::default(),
            cached_bytes: Mutex::default(),
            uses: Mutex::default(),
            wanted_again: Mutex::default(),
            loss: Mutex::default(),
            regions_in_step: Mutex::default(),
        };
        // Searches can't wait for files. Upkeep tries again, and reports the error.
        _ = files.load();
        files
    }

    /// Reads the queues from their folders, unless that has been done.
    pub fn load(&self) -> Result<()> {
        if !self.is_loaded.load(Relaxed) {
            self.load_outbox()?;
            self.load_wanted()?;
            self.is_loaded.store(true, Relaxed);
            self.queues.have_grown.notify_waiters();
        }
        Ok(())
    }

    /// Makes a folder durably. One that exists may have been left unsynced by a kill.
    fn make_folder(&self, folder: &'static str) -> Result<()> {
        let (mut made, path) = (self.made.lock(), self.root.join(folder));
        if !made.contains(folder) || self.disk.free_bytes(&path).is_err() {
            made.remove(folder);
            self.disk.create_dir_all(&path)?;
            self.disk.sync_dir(&self.root)?;
            self.disk.sync_dir(&self.context.folder.0)?;
            made.insert(folder);
        }
        Ok(())
    }

    fn path(&self, folder: &str, name: FileName) -> PathBuf {
        self.root.join(folder).join(name.to_string())
    }

    fn size_of(&self, path: &Path) -> io::Result<Option<u64>> {
        let size = self.disk.open_to_read(path).and_then(|file| file.size());
        Ok(if_usable(if_found(size))?.flatten())
    }

    fn list(&self, folder: &str) -> io::Result<Vec<String>> {
        Ok(if_found(insist(|| self.disk.list(&self.root.join(folder))))?.unwrap_or_default())
    }

    /// The files in `cache` or `wanted`. Whatever else a copy has put there is left alone.
    fn names_in(&self, folder: &str) -> io::Result<Vec<FileName>> {
        Ok(self.list(folder)?.iter().filter_map(|name| name.parse().ok()).collect())
    }
}

fn in_blocks(bytes: u64) -> u64 {
    bytes.next_multiple_of(BLOCK_BYTES)
}

/// Reads the file that should have this `name`.
fn read(disk: &dyn Disk, path: &Path, name: FileName) -> io::Result<Reading> {
    let read = || {
        let file = disk.open_to_read(path)?;
        // Anything longer is no file of ours, and can't have the hash either.
        let mut bytes = vec![0; file.size()?.min(MAX_FILE_BYTES as u64 + 1) as usize];
        file.salvage_at(0, &mut bytes).map(|()| bytes)
    };
    Ok(match if_usable(if_found(read()))? {
        Some(None) => Reading::Missing,
        Some(Some(bytes)) if FileName::of(&bytes) == name => Reading::Sound(bytes),
        _ => Reading::Damaged,
    })
}
