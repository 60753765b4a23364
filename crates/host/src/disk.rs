//! The file system, reduced to the calls whose crash behaviour cellsync reasons about.
//!
//! At a power loss, each write since its file's last [`File::sync`] may be kept, lost or torn at
//! a sector, in any order. So may each change to a folder since its last [`Disk::sync_dir`].
//! After a failed sync, the writes before it may never reach the disk, whatever later syncs say.

use std::any::Any;
use std::fmt::Debug;
use std::io;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;

use crate::real::system::UNREADABLE;
use crate::{LostPages, OfferedMemory, Room};

/// The least that the page cache reads, and so loses to one bad sector.
pub(crate) const PAGE_BYTES: usize = 4096;

/// The size and the alignment of a huge page.
pub const HUGE_PAGE_BYTES: u64 = 2 << 20;

/// Whether the disk refused to read or write a sector, or the file system found it corrupt.
pub fn is_unreadable(error: &io::Error) -> bool {
    error.raw_os_error().is_some_and(|code| UNREADABLE.contains(&code))
}

/// The error of a file that can no longer be used, after which its writer carries on in a new one.
pub fn unreadable() -> io::Error {
    io::Error::from_raw_os_error(UNREADABLE[0])
}

pub(crate) fn overwrites_lent_bytes() -> io::Error {
    io::Error::new(io::ErrorKind::ResourceBusy, "the change would alter bytes that are mapped")
}

/// Held for as long as a folder is in use.
pub type Lock = Box<dyn Any + Send + Sync>;

/// A file system. A full one fails with [`io::ErrorKind::StorageFull`].
pub trait Disk: Debug + Send + Sync {
    /// Opens an existing file to read and write. On a read-only disk, it is the writes that fail.
    fn open(&self, path: &Path) -> io::Result<Arc<dyn File>>;
    /// Opens an existing file that won't be written, and may be on a read-only medium.
    fn open_to_read(&self, path: &Path) -> io::Result<Arc<dyn File>> {
        self.open(path)
    }
    /// Creates an empty file that only its owner can read. It fails if the name is taken.
    fn create(&self, path: &Path) -> io::Result<Arc<dyn File>>;
    /// Creates a folder and its missing parents, durably.
    fn create_dir_all(&self, dir: &Path) -> io::Result<()>;
    /// The names in a folder, sorted, without any [litter](crate::litter).
    fn list(&self, dir: &Path) -> io::Result<Vec<String>>;
    /// Moves a file, replacing any at `to`.
    fn rename(&self, from: &Path, to: &Path) -> io::Result<()>;
    /// Removes a name. Open handles and mapped bytes stay valid.
    fn remove_file(&self, path: &Path) -> io::Result<()>;
    /// Removes a folder and all in it. A missing one is no error.
    fn remove_dir_all(&self, dir: &Path) -> io::Result<()>;
    /// Makes a folder's creations, renames and removals durable.
    fn sync_dir(&self, dir: &Path) -> io::Result<()>;
    /// Bytes that can still be written under `dir`.
    fn free_bytes(&self, dir: &Path) -> io::Result<u64>;
    /// How many more files can be made there. Some file systems set no limit.
    fn free_names(&self, _dir: &Path) -> io::Result<u64> {
        Ok(u64::MAX)
    }
    /// The memory that this process has for its indexes, if that is known. A simulated disk doesn't
    /// see the real process.
    fn room(&self) -> Option<Room> {
        None
    }
    /// Lets the system take the pages of some `memory` when it runs short, as it does those of files.
    /// Returns whether it can.
    fn offer_memory(&self, _memory: &Arc<OfferedMemory>) -> bool {
        false
    }
    /// False if `dir` is mounted so that no sync empties the drive's own cache. A power loss may
    /// then undo synced writes, unless the drive protects that cache.
    fn can_flush(&self, _dir: &Path) -> bool {
        true
    }
    /// Claims a folder, or fails with [`io::ErrorKind::WouldBlock`] if another has.
    fn lock(&self, dir: &Path) -> io::Result<Lock>;
}

/// An open file.
pub trait File: Debug + Send + Sync {
    /// Its length in bytes.
    fn size(&self) -> io::Result<u64>;
    /// Fills `buffer` from `offset`.
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()>;
    /// Like [`File::read_at`], but a page that the disk refuses to read comes back as zeros. It is
    /// for bytes that have a checksum.
    fn salvage_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        match crate::files::insist(|| self.read_at(offset, buffer)) {
            Err(error) if is_unreadable(&error) => {}
            outcome => return outcome,
        }
        let first_len = buffer.len().min(PAGE_BYTES - (offset % PAGE_BYTES as u64) as usize);
        let ((first, rest), mut offset) = (buffer.split_at_mut(first_len), offset);
        for page in [first].into_iter().chain(rest.chunks_mut(PAGE_BYTES)) {
            match self.read_at(offset, page) {
                Err(error) if is_unreadable(&error) => page.fill(0),
                outcome => outcome?,
            }
            offset += page.len() as u64;
        }
        Ok(())
    }
    /// Writes all of `bytes` at `offset`.
    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()>;
    /// Cuts the file, or extends it with zeros. Windows refuses the cut while any bytes of the file
    /// are lent, or while another handle that has lent some is open.
    fn set_size(&self, size: u64) -> io::Result<()>;
    /// Extends the file with zeros that take up space on the disk.
    fn allocate(&self, size: u64) -> io::Result<()> {
        self.set_size(size)
    }
    /// Makes earlier writes durable.
    fn sync(&self) -> io::Result<()>;
    /// Lends written bytes, without a copy, at an address that is aligned as `range.start` is, up
    /// to 64. While they live, this handle refuses to write or cut the file before their end.
    ///
    /// A page that the disk refuses to read shows as zeros, so they need a checksum.
    fn map(&self, range: Range<u64>) -> io::Result<Bytes>;
    /// Has such pages counted in `lost`. Call it once, before any bytes are lent.
    fn count_lost_pages(&self, _lost: &LostPages) {}
    /// Says how large the file will grow, so that one mapping can serve it until then.
    fn expect_size(&self, _bytes: u64) {}
    /// Stops counting against the process's limit of open files, until the next write. Call it
    /// only when all is synced. If the file then loses its name, it counts as having bad sectors:
    /// what it had mapped can still be read, and it can't be written.
    fn close_descriptor(&self) {}
    /// Whether it has no name left, so that whatever is written to it is lost.
    fn is_removed(&self) -> bool {
        false
    }
    /// Whether the disk has refused a read through this handle, or through bytes that it has lent.
    fn has_bad_sectors(&self) -> bool {
        false
    }
    /// Tells the page cache what will happen to a range. It may be ignored.
    fn advise(&self, range: Range<u64>, advice: Advice);
    /// Says whether reads through its mappings count as uses, which keeps them in the page cache. A
    /// fault then reads up to some megabytes around itself, and not one page. At first they don't.
    fn watch_reads(&self, _are_watched: bool) {}
    /// About how much of `range` is not in the page cache, as far as the system tells.
    fn uncached_bytes(&self, _range: Range<u64>) -> u64 {
        0
    }

    /// Says whether a range is all in memory, and if so counts it as just used. Reads through a
    /// mapping don't count.
    fn touch(&self, _range: Range<u64>) -> bool {
        true
    }
}

/// A hint to the page cache.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Advice {
    /// Searches will read this: load and map it now, so that they take no page faults.
    Warm,
    /// Like `Warm`, for a range that is one huge page. It can take milliseconds.
    Hot,
    /// This was read or written in passing: free its memory, except where it has been mapped.
    Passed,
    /// This won't be read soon: unmap it, and free its memory.
    Cold,
}
