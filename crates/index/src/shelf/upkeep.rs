//! The shelf's background work, in short steps: compacting, scrubbing and warming.

use std::collections::BTreeMap;
use std::ops::Bound;

use cellsync_host::Advice;
use xxhash_rust::xxh3::xxh3_64;

use super::journal::Condition;
use super::{BlobId, Place, Shelf};
use crate::Result;

/// About the most that one step reads or writes.
const STEP_BYTES: u64 = 4 << 20;
/// Garbage may be one part in this many of the live bytes.
const GARBAGE_RATIO: u64 = 25;
/// Less garbage than this is not worth a commit, while the disk has room.
const GARBAGE_SLACK_BYTES: u64 = 32 << 10;

/// What a step of upkeep has to tell the blobs' owners.
#[derive(Debug, Default)]
pub(crate) struct Findings {
    /// Blobs whose bytes should be taken from the shelf again.
    pub moved: Vec<BlobId>,
    /// Blobs that failed their checksums.
    pub damaged: Vec<BlobId>,
}

#[derive(Debug, Default)]
pub(super) struct Progress {
    /// The last blob that this pass of the scrub has checked.
    scrubbed: Option<BlobId>,
    /// The kinds that searches read.
    is_searched: Option<fn(u8) -> bool>,
    /// Blobs yet to be warmed, the most useful last.
    cold: Vec<BlobId>,
}

/// Takes items until their lengths add up to `bytes`.
fn take_bytes<'a>(
    places: impl Iterator<Item = (&'a BlobId, &'a Place)>,
    bytes: u64,
) -> Vec<(BlobId, Place)> {
    let (mut taken, mut total) = (Vec::new(), 0);
    for (&id, &place) in places {
        if total >= bytes {
            break;
        }
        total += place.padded_len();
        taken.push((id, place));
    }
    taken
}

impl Shelf {
    /// Whether compaction is due.
    pub fn is_wasteful(&self) -> bool {
        let allowed = self.volumes.live_bytes() / GARBAGE_RATIO + GARBAGE_SLACK_BYTES;
        self.volumes.garbage_bytes() > if self.is_short_of_space() { allowed / 8 } else { allowed }
    }

    /// Whether compaction should go before work that makes more garbage.
    pub fn is_very_wasteful(&self) -> bool {
        let is_far_over = self.volumes.garbage_bytes() > self.volumes.live_bytes() / 8;
        self.is_wasteful() && (is_far_over || self.is_short_of_space())
    }

    /// Moves some blobs out of the most wasteful volume. The commit that empties it deletes it.
    pub fn compact(&mut self) -> Result<Findings> {
        let mut findings = Findings::default();
        let Some(volume) = self.volumes.most_wasteful() else { return Ok(findings) };
        self.volumes.seal(volume);
        let inside = self.places.iter().filter(|(_, place)| place.volume == volume);
        for (id, place) in take_bytes(inside, STEP_BYTES) {
            // A damaged blob keeps its old checksum, so it stays known as damaged.
            let bytes = self.volumes.read(&place)?;
            self.store(id, id.lasting_stream(), &bytes, place.checksum)?;
            findings.moved.push(id);
            if xxh3_64(&bytes) != place.checksum {
                findings.damaged.push(id);
            }
        }
        Ok(findings)
    }

    /// Checks about `bytes` more of the blobs, and says whether that ended a pass. At the end of a
    /// pass it also checks the journal, and rewrites it if need be.
    pub fn scrub(&mut self, bytes: u64) -> Result<(Findings, bool)> {
        let start = self.progress.scrubbed.map_or(Bound::Unbounded, Bound::Excluded);
        let step = take_bytes(self.places.range((start, Bound::Unbounded)), bytes.max(1));
        let damaged = self.damaged_among(&step)?;
        let last = step.last().map(|&(id, _)| id);
        self.progress.scrubbed = last.filter(|id| Some(id) != self.places.keys().next_back());
        let is_done = self.progress.scrubbed.is_none();
        if is_done && !self.journal.is_intact()? {
            self.checkpoint(&self.label.clone())?;
        }
        Ok((Findings { moved: damaged.clone(), damaged }, is_done))
    }

    fn damaged_among(&self, blobs: &[(BlobId, Place)]) -> Result<Vec<BlobId>> {
        let mut damaged = Vec::new();
        for (id, place) in blobs {
            if xxh3_64(&self.volumes.read(place)?) != place.checksum {
                damaged.push(*id);
            }
            self.volumes.advise(place, Advice::Passed);
        }
        Ok(damaged)
    }

    /// Reads everything, and describes what is wrong.
    pub fn faults(&self) -> Result<Vec<String>> {
        let journal = match self.condition_at_open {
            Condition::Absent | Condition::Sound => None,
            Condition::OneCopy => Some("one copy of the journal is torn or damaged".to_owned()),
            Condition::Lost => Some("both copies of the journal are damaged".to_owned()),
        };
        let damaged = self.damaged_among(&take_bytes(self.places.iter(), u64::MAX))?;
        let blobs = damaged.iter().map(|id| {
            let Place { volume, offset, len, .. } = self.places[id];
            format!("the {len} bytes at {offset} in volume {volume} fail their checksum")
        });
        Ok(journal.into_iter().chain(blobs).collect())
    }

    /// From now on, keeps the kinds that searches read mapped. Higher kinds go first.
    pub fn keep_warm(&mut self, is_searched: fn(u8) -> bool) {
        self.progress.is_searched = Some(is_searched);
        self.progress.cold =
            self.places.keys().filter(|id| is_searched(id.kind)).copied().collect();
    }

    pub fn is_cold(&self) -> bool {
        !self.progress.cold.is_empty()
    }

    /// Maps some more of the blobs that searches read.
    pub fn warm(&mut self) {
        let mut warmed = 0;
        while warmed < STEP_BYTES
            && let Some(id) = self.progress.cold.pop()
        {
            if let Some(place) = self.places.get(&id) {
                self.volumes.advise(place, Advice::Warm);
                warmed += place.padded_len();
            }
        }
    }

    /// Maps a commit's new blobs before any search can reach them.
    pub(super) fn note_commit(&mut self, replaced: &BTreeMap<BlobId, Option<Place>>) {
        let Some(is_searched) = self.progress.is_searched else { return };
        let new = replaced.keys().filter(|id| is_searched(id.kind));
        for place in new.filter_map(|id| self.places.get(id)) {
            self.volumes.advise(place, Advice::Warm);
        }
    }
}
