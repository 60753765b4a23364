//! The journal: the table of writes, on the disk. It is the only place where a delete is stored.
//!
//! It is a run of *batches* of [`Entry`]s. The first batch is a snapshot of the whole table, and each
//! later one has what had changed by the next save. A batch counts whole or not at all. Once the
//! journal is full, a new snapshot begins the next *generation*.
//!
//! Each of two files holds two copies, in different sectors. So a copy survives a bad sector even
//! if a crash has torn the other file.

mod read;
mod record;
mod vote;

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use cellsync_host::{File, Host, is_unreadable};
use parking_lot::Mutex;

pub use read::Loaded;

use self::record::{Batch, Generation};
use crate::files::{if_found, is_full, open_or_create};
use crate::table::{Entry, Table};
use crate::{Error, Result};

/// No region has such a name.
const NAMES: [&str; 2] = ["@journal.a", "@journal.b"];
const TEMPORARY: &str = "@journal.tmp";
/// What one bad sector takes with it.
const PAGE_BYTES: u64 = 4096;
/// While the disk has room, a generation has this much for later batches, and half its snapshot's size.
const SPARE_BYTES: u64 = 16 << 10;
/// But a copy takes no more than this share of the free space for them.
const FREE_SHARE: u64 = 32;
/// A generation with less than this share of its snapshot's size to spare is soon full again.
const LEAST_SPARE_SHARE: u64 = 16;
/// The journal shrinks once the table has lost half of its writes and this many more.
const FEW_WRITES: usize = 256;
/// A disk with less free than this, beside room for new files, is short.
const AMPLE_BYTES: u64 = 1 << 20;

/// The files of a device's journal.
#[derive(Debug)]
pub struct Journal {
    host: Host,
    dir: PathBuf,
    /// The file that is less to be trusted comes first, and is written first.
    paths: [PathBuf; 2],
    generation: Generation,
    /// Both files, if each is known to hold all the batches. If not, the next save writes a snapshot.
    files: Option<[Arc<dyn File>; 2]>,
    /// Where the last batch ends.
    end: u64,
    /// That batch, if an open has only read it. After a failed sync, a file shows bytes that will
    /// never reach the disk, so the next batch is written together with it.
    last_read: Vec<u8>,
    /// The most writes that the table has had at a save of this generation.
    most_writes: usize,
}

impl Journal {
    /// Whether the folder `dir` has a file of a journal.
    pub fn is_in(host: &Host, dir: &Path) -> Result<bool> {
        let names = if_found(host.disk.list(dir))?.unwrap_or_default();
        Ok(names.iter().any(|name| NAMES.contains(&name.as_str())))
    }

    /// Durably makes an empty file, which tells a new folder from one that has lost its journal.
    pub fn create(&self) -> Result<()> {
        open_or_create(&*self.host.disk, &self.paths[0])?;
        Ok(self.host.disk.sync_dir(&self.dir)?)
    }

    /// Whether both files hold a whole table.
    pub fn is_on_disk(&self) -> bool {
        self.files.is_some()
    }

    /// Has the next save write both files anew.
    pub fn schedule_rewrite(&mut self) {
        self.files = None;
    }

    /// Makes the table durable as it is now, together with `further` entries that it has yet to take in.
    pub fn save(&mut self, table: &Mutex<Table>, further: &[Entry]) -> Result<()> {
        let writes = table.lock().write_count();
        if writes + FEW_WRITES < self.most_writes / 2 {
            self.schedule_rewrite();
        }
        self.most_writes = if self.is_on_disk() { self.most_writes.max(writes) } else { writes };
        // Someone may have removed a file, and whatever is written to it is lost.
        if let Some(files) =
            self.files.take().filter(|files| !files.iter().any(|it| it.is_removed()))
        {
            match self.append(&files, table, further) {
                Ok(()) => {
                    self.files = Some(files);
                    return Ok(());
                }
                // A file with a bad sector can be replaced.
                Err(error) if is_full(&error) || is_unreadable(&error) => {}
                Err(error) => return Err(error.into()),
            }
        }
        self.rewrite(table, further)
    }

    /// Appends what has changed. One file is synced before the other is touched, so a crash tears only one.
    fn append(
        &mut self,
        files: &[Arc<dyn File>],
        table: &Mutex<Table>,
        further: &[Entry],
    ) -> io::Result<()> {
        if further.is_empty() && !table.lock().is_unsaved() {
            return Ok(());
        }
        let mut batch = Batch::default();
        table.lock().take_changes(&mut |entry| batch.push(&entry));
        further.iter().for_each(|entry| batch.push(entry));
        let bytes = batch.seal(self.generation, self.end);
        let end = self.end + bytes.len() as u64;
        if end > self.generation.capacity {
            return Err(io::ErrorKind::StorageFull.into());
        }
        let bytes = [std::mem::take(&mut self.last_read), bytes].concat();
        let start = end - bytes.len() as u64;
        files.iter().try_for_each(|file| self.write_copies(&**file, start, &bytes))?;
        self.end = end;
        Ok(())
    }

    fn write_copies(&self, file: &dyn File, offset: u64, bytes: &[u8]) -> io::Result<()> {
        file.write_at(offset, bytes)?;
        file.write_at(self.generation.capacity + offset, bytes)?;
        file.sync()
    }

    /// Replaces both files by a snapshot.
    fn rewrite(&mut self, table: &Mutex<Table>, further: &[Entry]) -> Result<()> {
        self.last_read = Vec::new();
        let mut batch = Batch::default();
        table.lock().take_snapshot(&mut |entry| batch.push(&entry));
        further.iter().for_each(|entry| batch.push(entry));
        let (disk, (capacity, is_short)) =
            (self.host.disk.clone(), self.plan(batch.most_sealed_bytes()));
        self.generation = self.generation.next(&self.host, capacity);
        let mut bytes = batch.seal(self.generation, 0);
        let end = bytes.len() as u64;

        // A full disk may have had no room for the folder. One that is away must stay so.
        if if_found(disk.list(&self.dir))?.is_none() && self.end == 0 {
            disk.create_dir_all(&self.dir)?;
        }
        if_found(disk.remove_file(&self.dir.join(TEMPORARY)))?;
        // A disk with blocks to spare may be out of inodes.
        let is_short =
            is_short || disk.create(&self.dir.join(TEMPORARY)).is_err_and(|it| is_full(&it));
        if is_short {
            // The zeros erase the old batches.
            bytes.resize(capacity as usize, 0);
            // Neither file is written unless both have room, so a refused delete has no effect.
            self.allocate(2 * capacity)?;
        }
        let mut write_next = || {
            let path = &self.paths[0];
            // Writing in place needs no free space.
            let file = match is_short.then(|| self.write_snapshot(path, &bytes)) {
                Some(outcome) if !outcome.as_ref().is_err_and(is_unreadable) => outcome,
                _ => self.replace(path, &bytes),
            }?;
            disk.sync_dir(&self.dir)?;
            self.paths.reverse();
            io::Result::Ok(file)
        };
        (self.files, self.end) = (Some([write_next()?, write_next()?]), end);
        Ok(())
    }

    /// Grows both files to `size`, or fails if the disk is full.
    fn allocate(&self, size: u64) -> Result<()> {
        let mut were_empty = Vec::new();
        for path in self.paths.iter().filter(|path| self.size(path) < size) {
            let grown = open_or_create(&*self.host.disk, path).and_then(|file| {
                were_empty.extend(file.size().is_ok_and(|it| it == 0).then(|| file.clone()));
                file.allocate(size)
            });
            if grown.is_err_and(|it| is_full(&it)) {
                // An open can't tell a blank file with a bad sector from one whose records lie there.
                for file in were_empty {
                    _ = file.set_size(0).and_then(|()| file.sync());
                }
                return Err(Error::DiskFull);
            }
        }
        Ok(())
    }

    /// The least that its files must grow by to hold a first snapshot.
    pub fn lacking_bytes(&self, table: &Mutex<Table>) -> u64 {
        if self.is_on_disk() {
            return 0;
        }
        let mut batch = Batch::default();
        table.lock().take_snapshot(&mut |entry| batch.push(&entry));
        let size = 2 * batch.most_sealed_bytes().next_multiple_of(PAGE_BYTES);
        self.paths.iter().map(|path| size.saturating_sub(self.size(path))).sum()
    }

    /// The capacity for a snapshot of `len` bytes, and whether the disk is short.
    fn plan(&self, len: u64) -> (u64, bool) {
        let free = self.host.disk.free_bytes(&self.dir).unwrap_or(u64::MAX);
        let mut capacity = len + (SPARE_BYTES + len / 2).min(free / FREE_SHARE);
        let is_short = free < AMPLE_BYTES + 4 * capacity;
        if is_short {
            // What is free may be the reserve's, and what the journal gives up another app may take.
            let held = self.size(&self.paths[0]).min(self.size(&self.paths[1])) / 2;
            capacity =
                if len + len / LEAST_SPARE_SHARE <= held { held } else { capacity.max(held) };
        }
        (capacity.next_multiple_of(PAGE_BYTES), is_short)
    }

    fn size(&self, path: &Path) -> u64 {
        self.host.disk.open(path).and_then(|file| file.size()).unwrap_or(0)
    }

    /// Renames a new file over the old, so that there are two good files at every moment.
    fn replace(&self, path: &Path, bytes: &[u8]) -> io::Result<Arc<dyn File>> {
        let (disk, temporary) = (&self.host.disk, self.dir.join(TEMPORARY));
        self.write_snapshot(&temporary, bytes)
            .and_then(|file| disk.rename(&temporary, path).map(|()| file))
            .inspect_err(|_| _ = disk.remove_file(&temporary))
    }

    fn write_snapshot(&self, path: &Path, bytes: &[u8]) -> io::Result<Arc<dyn File>> {
        let (file, size) = (open_or_create(&*self.host.disk, path)?, 2 * self.generation.capacity);
        if file.size()? < size { file.allocate(size) } else { file.set_size(size) }?;
        self.write_copies(&*file, 0, bytes)?;
        Ok(file)
    }
}
