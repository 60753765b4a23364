//! Telling a region's log from a copy of another's, by the region that each entry names.

use super::entry::MAX_ENTRY_BYTES;
use super::{Log, SEGMENT, Segment, entries};
use crate::Result;

impl Log {
    /// Whether it began as another region's log, and has had no add of its own since. Deletes don't
    /// count, as an earlier release made them in every folder that it found.
    pub fn is_copy(&self) -> Result<bool> {
        let segments = self.list()?;
        let mut is_foreign = false;
        for &segment in &segments {
            let start = self.read_start(segment, MAX_ENTRY_BYTES as u64)?;
            if let Some((entry, _)) = entries(&start)?.first() {
                is_foreign = entry.region != &*self.region;
                break;
            }
        }
        for &segment in segments.iter().rev().take_while(|_| is_foreign) {
            let bytes = self.read_start(segment, u64::MAX)?;
            if let Some((add, _)) = entries(&bytes)?.iter().rfind(|it| !it.0.add.is_delete()) {
                return Ok(add.region != &*self.region);
            }
        }
        Ok(is_foreign)
    }

    fn read_start(&self, segment: Segment, most_bytes: u64) -> Result<Vec<u8>> {
        let file = self.disk.open(&self.path(segment, SEGMENT))?;
        let mut bytes = vec![0; file.size()?.min(most_bytes) as usize];
        file.read_at(0, &mut bytes)?;
        Ok(bytes)
    }
}
