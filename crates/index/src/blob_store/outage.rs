//! Telling a disk that refused reads for a while from one that has lost them.
//!
//! A mapped page that fails once stays zeros. So a change starts from new mappings of any file that
//! has failed, and one that drops records is committed only if its own failures last.
//!
//! Even that may pass. So if an open or upkeep drops records because the disk refuses some files, the
//! store is *provisional*: the last commit stays on the disk as it is, and a later open may find them again.

use std::io;

use cellsync_host::files::insist;
use cellsync_host::{Advice, is_unreadable};

use super::folder::is_readable;
use super::journal::{Condition, MIRRORS};
use super::{Blob, BlobId, BlobStore, Purpose};

const PROBE_FILE: &str = "probe";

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

    /// Makes the store provisional if the disk has refused its journal, or wouldn't open a file in use.
    pub(super) fn spare_unopened_files(&mut self) {
        if self.condition_at_open == Condition::Lost {
            let mirrors = MIRRORS.into_iter().filter(|name| self.folder.is_refused(name));
            self.spare(mirrors.map(String::from).collect());
        } else if !self.missing().is_empty() {
            // An earlier such open has left its repair behind.
            self.segments.remove_empty();
            self.spare(self.segments.unusable().to_vec());
        }
    }

    /// Makes the store provisional if the upkeep that is about to be committed drops records after failed reads.
    pub fn spare_failed_files(&mut self) -> io::Result<()> {
        // An open may lose the very list of its records, and then notes no loss.
        let has_repaired = || self.replaced.keys().any(|id| !id.is_of_leaves());
        if self.has_loss || self.purpose == Purpose::Opening && has_repaired() {
            self.confirm_loss()?;
            self.has_loss = false;
            self.spare(self.segments.failed_names().collect());
        }
        Ok(())
    }

    fn spare(&mut self, refused: Vec<String>) {
        self.refused_files.extend(refused);
        if self.is_provisional() {
            self.journal.fall_behind();
        }
    }

    /// Whether commits stay out of the journal. No space is reclaimed meanwhile.
    pub fn is_provisional(&self) -> bool {
        !self.refused_files.is_empty()
    }

    /// Whether the disk now gives any of the files that made the store provisional.
    pub fn has_regained_a_file(&self) -> bool {
        self.refused_files.iter().any(|name| !self.folder.is_refused(name))
    }

    /// Ends a provisional state, and frees the room of what was refused. Call it between changes.
    pub fn give_up_refused_files(&mut self) {
        if self.is_provisional() {
            // If this fails, the next commit is a checkpoint too.
            _ = self.checkpoint(&self.label.clone());
            self.reclaim_space();
        }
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
    pub fn probe(&self) -> io::Result<()> {
        self.folder.remove(PROBE_FILE)?;
        let file = self.folder.create(PROBE_FILE)?;
        let outcome = file.write_at(0, &[1]).and_then(|()| file.sync()).and_then(|()| {
            file.advise(0..1, Advice::Passed);
            insist(|| file.read_at(0, &mut [0]))
        });
        outcome.and(self.folder.remove(PROBE_FILE))
    }
}
