//! Reads the blobs and compares them with their checksums, a step at a time.
//!
//! A pass takes minutes, and an app may live for seconds, so a small file says how far it has come.
//! That file is never synced: whatever becomes of it, a pass only starts somewhere else.

use std::io;
use std::ops::Bound;

use cellsync_host::Advice;
use xxhash_rust::xxh3::xxh3_64;

use super::journal::Condition;
use super::upkeep::take_bytes;
use super::{BlobId, BlobStore, Findings, Location};
use crate::Result;

const CURSOR_FILE: &str = "scrub";

impl BlobStore {
    /// Checks about `bytes` more of the blobs, and says whether that ended a pass. At the end of a
    /// pass it also checks the journal, and rewrites it if need be.
    pub fn scrub(&mut self, bytes: u64) -> Result<(Findings, bool)> {
        let start = self.scrubbed.map_or(Bound::Unbounded, Bound::Excluded);
        let step = take_bytes(self.locations.range((start, Bound::Unbounded)), bytes.max(1));
        let damaged = self.damaged_among(&step)?;
        let last = step.last().map(|&(id, _)| id);
        self.scrubbed = last.filter(|id| Some(id) != self.locations.keys().next_back());
        let is_done = self.scrubbed.is_none();
        if is_done && !self.is_provisional() && !self.journal.is_intact()? {
            self.checkpoint(&self.label.clone())?;
        }
        Ok((Findings::of_damage(damaged), is_done))
    }

    /// Has the next open go on from the last step. Call it once that step's damage is dealt with.
    pub fn save_scrub_cursor(&self) -> io::Result<()> {
        self.folder.remove(CURSOR_FILE)?;
        let Some(last) = self.scrubbed else { return Ok(()) };
        let bytes = postcard::to_stdvec(&last).expect("plain data");
        self.folder.create(CURSOR_FILE)?.write_at(0, &bytes)
    }

    pub(super) fn load_scrub_cursor(&mut self) {
        let bytes = self.folder.read(CURSOR_FILE).ok().flatten();
        self.scrubbed = bytes.and_then(|bytes| postcard::from_bytes(&bytes).ok());
    }

    fn damaged_among(&self, blobs: &[(BlobId, Location)]) -> Result<Vec<BlobId>> {
        let mut damaged = Vec::new();
        for (id, location) in blobs {
            if xxh3_64(&self.segments.read(location)?) != location.checksum {
                damaged.push(*id);
            }
            self.segments.advise(location, Advice::Passed);
        }
        Ok(damaged)
    }

    /// Reads everything, and describes what is wrong.
    pub fn faults(&self) -> Result<Vec<String>> {
        let journal = match self.condition_at_open {
            Condition::Absent | Condition::Sound | Condition::Uneven => None,
            Condition::OneCopy => Some("one copy of the journal is damaged".to_owned()),
            Condition::Lost => Some("both copies of the journal are damaged".to_owned()),
        };
        let damaged = self.damaged_among(&take_bytes(self.locations.iter(), u64::MAX))?;
        let blobs = damaged.iter().map(|id| {
            let Location { segment, offset, len, .. } = self.locations[id];
            format!("the {len} bytes at {offset} in segment file {segment} fail their checksum")
        });
        Ok(journal.into_iter().chain(blobs).collect())
    }
}
