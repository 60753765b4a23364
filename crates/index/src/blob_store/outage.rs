//! Telling a disk that refused reads for a while from one that has lost them.
//!
//! A mapped page that fails once stays zeros. So a change starts from new mappings of any file that
//! has failed, and one that drops records is committed only if its own failures last.

use std::io;

use cellsync_host::files::insist;
use cellsync_host::{Advice, File, is_unreadable};

use super::{Blob, BlobId, BlobStore, Purpose};

const PROBE_FILE: &str = "probe";
const READ_BYTES: u64 = 1 << 20;

impl BlobStore {
    /// Maps the files that have failed anew, and returns their intact blobs, for their owners to
    /// take again. Call it between changes.
    pub fn read_again(&mut self) -> Vec<(BlobId, Blob)> {
        let reopened = self.segments.reopen_failed();
        if reopened.is_empty() {
            return Vec::new();
        }
        let inside = self.locations.iter().filter(|(_, it)| reopened.contains(&it.segment));
        let blobs = inside.map(|(&id, location)| (id, self.blob_at(location)));
        blobs.filter(|(_, blob)| blob.checked().is_some()).collect()
    }

    /// Leaves the last commit on the disk as it is, if the open couldn't get at some of its files.
    pub(super) fn spare_unusable_files(&mut self) {
        if !self.segments.has_unusable() || !self.journal.is_certain() || self.missing().is_empty()
        {
            return;
        }
        // Otherwise the repair may need the room that those files take.
        let bytes: u64 = self.locations.values().map(|location| location.padded_len()).sum();
        if self.room().is_ok_and(|room| room >= bytes + self.reserve_target()) {
            // An earlier such open has left its repair behind.
            self.segments.remove_empty();
            self.journal.fall_behind();
            self.is_provisional = true;
        }
    }

    /// Whether that is still so. No space is reclaimed meanwhile.
    pub fn is_provisional(&self) -> bool {
        self.is_provisional
    }

    /// Has the next commit give those files up, since it is more than upkeep and must be durable.
    pub fn give_up_unusable_files(&mut self) {
        self.is_provisional = false;
    }

    /// Notes that the change under way gives up data that it couldn't read.
    pub fn note_loss(&mut self) {
        self.has_loss = true;
    }

    /// Fails if an outage may be all that the change's loss is due to. An open must succeed anyway.
    pub(super) fn confirm_loss(&self) -> io::Result<()> {
        if !self.has_loss || self.purpose == Purpose::Opening {
            return Ok(());
        }
        let failed = Vec::from_iter(self.segments.failed().filter(|(file, _)| !file.is_removed()));
        if failed.is_empty() {
            return Ok(());
        }
        // In this order, a file that still fails has failed on both sides of a moment that the disk worked.
        match self.probe() {
            Err(error) if is_unreadable(&error) => Err(error),
            _ if failed.into_iter().any(|(file, size)| is_readable(file, size)) => {
                Err(io::Error::other("the disk refused to read the index for a while"))
            }
            _ => Ok(()),
        }
    }

    /// Writes a new file, and reads it back from the disk.
    fn probe(&self) -> io::Result<()> {
        self.folder.remove(PROBE_FILE)?;
        let file = self.folder.create(PROBE_FILE)?;
        let outcome = file.write_at(0, &[1]).and_then(|()| file.sync()).and_then(|()| {
            file.advise(0..READ_BYTES, Advice::Passed);
            insist(|| file.read_at(0, &mut [0]))
        });
        outcome.and(self.folder.remove(PROBE_FILE))
    }
}

fn is_readable(file: &dyn File, size: u64) -> bool {
    let mut buffer = vec![0; READ_BYTES as usize];
    (0..size).step_by(READ_BYTES as usize).all(|offset| {
        let len = READ_BYTES.min(size - offset) as usize;
        insist(|| file.read_at(offset, &mut buffer[..len])).is_ok()
    })
}
