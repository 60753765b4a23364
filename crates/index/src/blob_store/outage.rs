//! Telling a disk that refused reads for a while from one that has lost them.
//!
//! A mapped page that fails once stays zeros. So a change starts from new mappings of any file that
//! has failed. One during which a page fails is not committed, and one that drops records is committed
//! only if its own failures last.
//!
//! Even that may pass. So if an open or upkeep drops records because the disk refuses some files, the
//! store is *provisional*: the last commit stays on the disk as it is, and a later open may find them again.

use std::io;

use cellsync_host::files::insist;
use cellsync_host::{Advice, LostPages, is_unreadable};

use super::folder::is_readable;
use super::journal::{Condition, MIRRORS};
use super::{Blob, BlobId, BlobStore, Purpose};

const PROBE_FILE: &str = "probe";

/// Says whether any of an index's mapped pages has turned into zeros since some moment.
#[derive(Clone, Debug)]
pub(crate) struct PageWatch {
    lost_pages: LostPages,
    count_then: usize,
}

impl PageWatch {
    /// Since before any page was mapped.
    pub(super) fn new(lost_pages: &LostPages) -> PageWatch {
        PageWatch { lost_pages: lost_pages.clone(), count_then: 0 }
    }

    fn restart(&mut self) {
        self.count_then = self.count();
    }

    #[inline]
    pub fn count(&self) -> usize {
        self.lost_pages.count()
    }

    pub fn has_lost_pages(&self) -> bool {
        self.count() != self.count_then
    }
}

/// The blobs of the files that had failed.
#[derive(Default)]
pub(crate) struct Reread {
    /// For their owners to take again.
    pub intact: Vec<(BlobId, Blob)>,
    /// Whether there are others.
    pub has_damage: bool,
}

impl BlobStore {
    /// Maps the files that have failed anew, and checks their blobs. That accounts for every page that
    /// has failed so far, so the [watch](BlobStore::page_watch) starts again. Call it between changes.
    pub fn read_again(&mut self) -> Reread {
        self.page_watch.restart();
        let failed = self.segments.failed_numbers();
        if failed.is_empty() {
            return Reread::default();
        }
        self.segments.reopen_failed(&failed);
        let inside = self.locations.iter().filter(|(_, it)| failed.contains(&it.segment));
        let mut intact = Vec::from_iter(inside.map(|(&id, location)| (id, self.blob_at(location))));
        let count = intact.len();
        loop {
            intact.retain(|(_, blob)| blob.checked().is_some());
            if !self.page_watch.has_lost_pages() {
                break;
            }
            // A bad sector fails the new mapping too, but only once.
            self.page_watch.restart();
        }
        let has_others = !self.segments.failed_numbers().is_subset(&failed);
        Reread { has_damage: intact.len() < count || has_others, intact }
    }

    /// Since the last [`BlobStore::read_again`].
    pub fn page_watch(&self) -> PageWatch {
        self.page_watch.clone()
    }

    /// Fails if a page has failed during the change, which may have taken its zeros for data. An
    /// open must succeed, and makes up for them by a repair.
    pub fn check_pages(&self) -> crate::Result<()> {
        match self.page_watch.has_lost_pages() && self.purpose != Purpose::Opening {
            true => Err(crate::Error::FailedRead),
            false => Ok(()),
        }
    }

    /// Whether the change under way has made leaves or shards. They leave out what they can't read.
    pub fn has_derived(&self) -> bool {
        self.has_derived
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
        if !self.has_loss || matches!(self.purpose, Purpose::Opening | Purpose::Unsaved) {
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
