//! A file that holds disk space back, so that removals and compaction work on a full disk.

use std::io;
use std::sync::Arc;

use cellsync_host::File;

use super::folder::Folder;

const NAME: &str = "reserve";
/// A write can take a little more than its length: whole blocks, and a new file's header.
const MARGIN_BYTES: u64 = 8 << 10;

#[derive(Debug)]
pub(super) struct Reserve {
    folder: Folder,
    file: Option<Arc<dyn File>>,
    size: u64,
}

impl Reserve {
    pub fn open(folder: Folder) -> io::Result<Reserve> {
        let file = folder.open(NAME)?;
        let size = file.as_ref().map_or(Ok(0), |file| file.size())?;
        Ok(Reserve { folder, file, size })
    }

    pub fn size(&self) -> u64 {
        self.size
    }

    /// Holds at least `bytes`, and not many more.
    pub fn hold(&mut self, bytes: u64) -> io::Result<()> {
        let file = match &self.file {
            Some(file) => file,
            None => self.file.insert(self.folder.create(NAME)?),
        };
        let outcome = match self.size {
            size if size < bytes => file.allocate(bytes.next_multiple_of(MARGIN_BYTES)),
            size if size > 2 * bytes => file.set_size(bytes),
            _ => return Ok(()),
        };
        self.size = file.size()?;
        outcome
    }

    /// Takes back as much of `bytes` as the disk has free.
    pub fn refill(&mut self, bytes: u64) -> io::Result<()> {
        let within_reach = (self.size + self.folder.free_bytes()?) / MARGIN_BYTES * MARGIN_BYTES;
        self.hold(bytes.min(within_reach.max(self.size)))
    }

    /// Gives up what the disk lacks for a write of `bytes`, unless that leaves less than `floor`.
    pub fn make_room(&mut self, bytes: u64, floor: u64) -> io::Result<()> {
        let lacking = (bytes + MARGIN_BYTES).saturating_sub(self.folder.free_bytes()?);
        let Some(file) = self.file.as_ref().filter(|_| lacking > 0) else { return Ok(()) };
        if self.size + MARGIN_BYTES < lacking + floor {
            return Err(io::ErrorKind::StorageFull.into());
        }
        let size = self.size.saturating_sub(lacking);
        file.set_size(size).map(|()| self.size = size)
    }
}
