//! The journal: the table of writes, on the disk. It is the only place where a delete is stored.
//!
//! Two files hold the same *batches* of [`Entry`]s. The first batch is a snapshot of the whole
//! table, and each later one has what had changed by the next save. A batch counts whole or not at
//! all. Once the batches outgrow the table, both files are written anew, as the next *generation*.

mod read;
mod record;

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
/// The files grow by whole pages.
const PAGE_BYTES: u64 = 4096;
/// The files keep this share of their length allocated beyond their end, which a full disk can't take.
const SLACK_SHARE: u64 = 8;
/// A journal of this size is never worth compacting while the disk has room.
const SMALL_BYTES: u64 = 32 << 10;
/// A disk with less free than this, beside room for two more copies, is short.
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
    /// Where the snapshot ends.
    snapshot_end: u64,
    /// Where the last batch ends.
    end: u64,
    /// How much longer the last snapshot was than [`Table::estimated_bytes`].
    underestimate: u64,
    /// Changes that the table has handed over, and that the disk had no room for.
    unsaved: Batch,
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
        // Someone may have removed a file, and whatever is written to it is lost.
        self.files.take_if(|files| files.iter().any(|file| file.is_removed()));
        let mut locked = table.lock();
        let needed = locked.estimated_bytes() + self.underestimate;
        let is_outgrown = self.end + self.unsaved.bytes() > needed + needed / 2 + SMALL_BYTES;
        let Some(files) = self.files.clone().filter(|_| !is_outgrown) else {
            drop(locked);
            return self.rewrite(table, further);
        };
        if !locked.is_unsaved() && self.unsaved.is_empty() && further.is_empty() {
            return Ok(());
        }
        locked.take_changes(&mut |entry| self.unsaved.push(&entry));
        drop(locked);

        let mut batch = std::mem::take(&mut self.unsaved);
        let changes = batch.len();
        further.iter().for_each(|entry| batch.push(entry));
        let bytes = batch.seal(self.generation, self.end);
        let end = self.end + bytes.len() as u64;
        let must_grow = files.iter().any(|file| file.size().is_ok_and(|size| size < end));
        let may_shrink = self.end - self.snapshot_end > self.end / (2 * SLACK_SHARE);
        if must_grow && may_shrink && self.is_disk_short(end) {
            return self.rewrite(table, further);
        }
        let appended = match files.iter().try_for_each(|file| allocate(&**file, end)) {
            Ok(()) => self.append(&files, &bytes),
            Err(error) if is_full(&error) => {
                batch.truncate(changes);
                self.unsaved = batch;
                return Err(Error::DiskFull);
            }
            Err(error) => {
                self.files = None;
                Err(error)
            }
        };
        match appended {
            // A file with a bad sector can be replaced.
            Err(error) if is_unreadable(&error) => self.rewrite(table, further),
            outcome => Ok(outcome?),
        }
    }

    /// Whether a journal of `len` bytes should stay in the space that it has. What is free then may
    /// be the reserve's, and what the journal gives up another app may take.
    fn is_disk_short(&self, len: u64) -> bool {
        self.host.disk.free_bytes(&self.dir).is_ok_and(|free| free < AMPLE_BYTES + 2 * len)
    }

    /// One file is synced before the other is touched, so a crash tears only one.
    fn append(&mut self, files: &[Arc<dyn File>; 2], bytes: &[u8]) -> io::Result<()> {
        let write =
            |file: &Arc<dyn File>| file.write_at(self.end, bytes).and_then(|()| file.sync());
        let outcome = files.iter().try_for_each(write);
        match outcome {
            Ok(()) => self.end += bytes.len() as u64,
            // After a failed sync, nothing says what the disk has.
            Err(_) => self.files = None,
        }
        outcome
    }

    /// Replaces both files by a snapshot.
    fn rewrite(&mut self, table: &Mutex<Table>, further: &[Entry]) -> Result<()> {
        (self.files, self.unsaved) = (None, Batch::default());
        let (mut batch, mut locked) = (Batch::default(), table.lock());
        locked.take_snapshot(&mut |entry| batch.push(&entry));
        let estimate = locked.estimated_bytes();
        drop(locked);
        further.iter().for_each(|entry| batch.push(entry));
        self.generation = self.generation.next(&self.host);
        let bytes = batch.seal(self.generation, 0);
        drop(batch);

        // A full disk may have had no room for the folder. One that is away must stay so.
        if if_found(self.host.disk.list(&self.dir))?.is_none() && self.end == 0 {
            self.host.disk.create_dir_all(&self.dir)?;
        }
        if_found(self.host.disk.remove_file(&self.dir.join(TEMPORARY)))?;
        let mut replace_next = || {
            let path = &self.paths[0];
            let file = match self
                .is_disk_short(bytes.len() as u64)
                .then(|| self.overwrite(path, &bytes))
            {
                Some(Err(error)) if is_unreadable(&error) => self.replace(path, &bytes),
                Some(outcome) => outcome,
                None => self.replace(path, &bytes),
            }?;
            self.host.disk.sync_dir(&self.dir)?;
            self.paths.reverse();
            io::Result::Ok(file)
        };
        self.files = Some([replace_next()?, replace_next()?]);
        (self.snapshot_end, self.end) = (bytes.len() as u64, bytes.len() as u64);
        self.underestimate = self.end.saturating_sub(estimate);
        Ok(())
    }

    /// Renames a new file over the old, so that there are two good copies at every moment.
    fn replace(&self, path: &Path, bytes: &[u8]) -> io::Result<Arc<dyn File>> {
        let (disk, temporary) = (&self.host.disk, self.dir.join(TEMPORARY));
        let file = disk.create(&temporary)?;
        let write = || {
            file.allocate(with_slack(bytes.len() as u64))?;
            file.write_at(0, bytes)?;
            file.sync()?;
            disk.rename(&temporary, path)
        };
        write().inspect_err(|_| _ = disk.remove_file(&temporary))?;
        Ok(file)
    }

    /// Writes over a file in place, which needs no free space.
    fn overwrite(&self, path: &Path, bytes: &[u8]) -> io::Result<Arc<dyn File>> {
        let file = open_or_create(&*self.host.disk, path)?;
        let (len, size) = (bytes.len() as u64, file.size()?);
        // The old batches stay as they are if there is no room for the new one.
        allocate(&*file, len)?;
        file.write_at(0, bytes)?;
        file.write_at(len, &vec![0; size.saturating_sub(len) as usize])?;
        file.sync()?;
        Ok(file)
    }
}

fn with_slack(len: u64) -> u64 {
    (len + (len / SLACK_SHARE).max(PAGE_BYTES / 2)).next_multiple_of(PAGE_BYTES)
}

/// Gives a file room for `len` bytes, and slack beyond them if the disk has it.
fn allocate(file: &dyn File, len: u64) -> io::Result<()> {
    if file.size()? >= len {
        return Ok(());
    }
    match file.allocate(with_slack(len)) {
        Err(error) if is_full(&error) => file.allocate(len),
        outcome => outcome,
    }
}
