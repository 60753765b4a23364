//! How much disk space an index holds back, and what may spend it.

use std::io;
use std::sync::{Arc, Weak};

use cellsync_host::ReserveFile;

/// A write can take a little more than its length: whole blocks, and a new file's header.
const MARGIN_BYTES: u64 = 8 << 10;

/// Lets an index's owner borrow from its reserve, to prepare a removal on a full disk. The next
/// commit takes the space back. Once the index is closed, it has nothing to lend.
#[derive(Clone, Debug, Default)]
pub struct ReserveHandle(Weak<ReserveFile>);

impl ReserveHandle {
    /// How many bytes the reserve holds.
    pub fn size(&self) -> u64 {
        self.0.upgrade().map_or(0, |file| file.size())
    }

    /// Holds `bytes` again, after it has been spent from.
    pub fn grow_to(&self, bytes: u64) -> io::Result<()> {
        self.0
            .upgrade()
            .filter(|file| file.size() < bytes)
            .map_or(Ok(()), |file| file.resize(bytes))
    }

    /// Gives up as much as it takes for the disk to have `bytes` free, or else all.
    pub fn release_for(&self, bytes: u64) -> io::Result<()> {
        self.0.upgrade().map_or(Ok(()), |file| file.release_for(bytes))
    }
}

#[derive(Debug)]
pub(super) struct Reserve(pub Arc<ReserveFile>);

impl Reserve {
    pub fn handle(&self) -> ReserveHandle {
        ReserveHandle(Arc::downgrade(&self.0))
    }

    pub fn size(&self) -> u64 {
        self.0.size()
    }

    /// The free bytes of the disk and the reserve.
    pub fn room(&self) -> io::Result<u64> {
        Ok(self.0.free_bytes()? + self.size())
    }

    /// Holds at least `bytes`, and not many more.
    pub fn hold(&self, bytes: u64) -> io::Result<()> {
        match self.size() {
            size if size < bytes => self.0.resize(bytes.next_multiple_of(MARGIN_BYTES)),
            size if size > 2 * bytes => self.0.resize(bytes),
            _ => Ok(()),
        }
    }

    /// Takes back as much of `bytes` as the disk has free.
    pub fn refill(&self, bytes: u64) -> io::Result<()> {
        let within_reach = self.room()? / MARGIN_BYTES * MARGIN_BYTES;
        self.hold(bytes.min(within_reach.max(self.size())))
    }

    /// Gives up what the disk lacks for a write of `bytes`, unless that leaves less than `floor`.
    pub fn make_room(&self, bytes: u64, floor: u64) -> io::Result<()> {
        if self.0.free_bytes()? >= bytes + MARGIN_BYTES || self.size() == 0 && floor == 0 {
            Ok(())
        } else if self.room()? < bytes + floor {
            Err(io::ErrorKind::StorageFull.into())
        } else {
            self.0.release_for(bytes + MARGIN_BYTES)
        }
    }
}
