//! A file that holds disk space back, so that removals and compaction work on a full disk.

use std::io;

use super::folder::Folder;

const NAME: &str = "reserve";
/// A write can take a little more than its length: whole blocks, and a new file's header.
const MARGIN_BYTES: u64 = 8 << 10;

#[derive(Debug)]
pub(super) struct Reserve {
    folder: Folder,
    size: u64,
}

impl Reserve {
    pub fn open(folder: Folder) -> io::Result<Reserve> {
        let size = folder.open(NAME)?.map_or(Ok(0), |file| file.size())?;
        Ok(Reserve { folder, size })
    }

    pub fn size(&self) -> u64 {
        self.size
    }

    /// Holds at least `bytes`, and not many more.
    pub fn hold(&mut self, bytes: u64) -> io::Result<()> {
        if (bytes..=2 * bytes).contains(&self.size) {
            return Ok(());
        }
        let file = self.folder.open(NAME)?.map_or_else(|| self.folder.create(NAME), Ok)?;
        let outcome = if self.size < bytes {
            file.allocate(bytes.next_multiple_of(MARGIN_BYTES))
        } else {
            file.set_size(bytes)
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
        if lacking == 0 {
            return Ok(());
        }
        let Some(file) = self.folder.open(NAME)? else { return Ok(()) };
        if self.size + MARGIN_BYTES < lacking + floor {
            return Err(io::ErrorKind::StorageFull.into());
        }
        let size = self.size.saturating_sub(lacking);
        file.set_size(size).map(|()| self.size = size)
    }
}
