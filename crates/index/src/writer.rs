//! The single writer of an index folder.

use std::path::Path;
use std::sync::Arc;

use cellsync_codec::Space;
use cellsync_host::Disk;

use crate::{Result, Snapshot, Transaction};

/// An open index folder. The caller holds the folder's lock.
///
/// Damage never fails an open, and never brings back an older commit or a removed record. The
/// index drops what it can't read, which shows in [`Snapshot::cells`]; at worst it opens empty.
#[derive(Debug)]
pub struct Index {}

impl Index {
    /// Opens the last commit, or creates an empty index.
    pub fn open(disk: Arc<dyn Disk>, dir: &Path, space: Space) -> Result<Index> {
        todo!()
    }

    /// The last commit.
    pub fn snapshot(&self) -> Snapshot {
        todo!()
    }

    /// Starts a change. Dropping it without a commit undoes it.
    pub fn begin(&mut self) -> Transaction<'_> {
        todo!()
    }

    /// Whether [`Index::maintain`] has anything to do.
    pub fn is_busy(&self) -> bool {
        todo!()
    }

    /// One short step of upkeep: dropping damage, warming, tending leaves or reclaiming disk.
    /// Apart from damage, it changes no record.
    pub fn maintain(&mut self) -> Result<()> {
        todo!()
    }

    /// Checks about `bytes` more of the stored blobs, and drops or mends the damaged ones.
    /// Returns true at the end of each full pass.
    pub fn scrub(&mut self, bytes: u64) -> Result<bool> {
        todo!()
    }

    /// Reads a whole folder without changing it, and describes each fault.
    pub fn verify(disk: Arc<dyn Disk>, dir: &Path, space: Space) -> Result<Vec<String>> {
        todo!()
    }
}
