//! The blob store's background work, in short steps: compacting, scrubbing and warming.

use std::ops::Bound;

use cellsync_host::Advice;
use xxhash_rust::xxh3::xxh3_64;

use super::journal::Condition;
use super::waste::{self, Waste};
use super::{BlobId, BlobStore, Place};
use crate::Result;

/// About the most that one step reads or writes.
const STEP_BYTES: u64 = 4 << 20;

/// What a step of upkeep has to tell the blobs' owners.
#[derive(Debug, Default)]
pub(crate) struct Findings {
    /// Blobs whose bytes should be taken from the blob store again.
    pub moved: Vec<BlobId>,
    /// Blobs that failed their checksums.
    pub damaged: Vec<BlobId>,
    /// Blobs to write again without their dead bytes.
    pub to_repack: Vec<BlobId>,
}

impl Findings {
    pub fn of_damage(damaged: Vec<BlobId>) -> Findings {
        Findings { moved: damaged.clone(), damaged, to_repack: Vec::new() }
    }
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

impl BlobStore {
    /// How due compaction is, given the blobs that have `dead` bytes inside.
    pub fn waste(&self, dead: &[(BlobId, u64)]) -> Waste {
        self.most_wasteful(dead).map_or(Waste::Slight, |(_, waste)| waste)
    }

    fn most_wasteful(&self, dead: &[(BlobId, u64)]) -> Option<(u32, Waste)> {
        let mut usage = self.volumes.usage();
        for (id, bytes) in dead {
            if let Some(volume) = usage.get_mut(&self.places[id].volume) {
                volume.live = volume.live.saturating_sub(*bytes);
                volume.wasted += bytes;
            }
        }
        waste::choose(&usage, self.is_short_of_space())
    }

    /// Moves some blobs out of the most wasteful volume. The commit that empties it deletes it.
    /// Those with `dead` bytes inside are left for their owner to write again, smaller.
    pub fn compact(&mut self, dead: &[(BlobId, u64)]) -> Result<Findings> {
        let Some((volume, _)) = self.most_wasteful(dead) else { return Ok(Findings::default()) };
        self.volumes.seal(volume);
        let inside = self.places.iter().filter(|(_, place)| place.volume == volume);
        self.relocate(take_bytes(inside, STEP_BYTES), dead)
    }

    /// Whether [`BlobStore::save_from_heap`] has anything to do.
    pub fn has_blobs_on_heap(&self) -> bool {
        self.volumes.has_any_on_heap()
    }

    /// Writes some of the blobs that the disk had no room for at open.
    pub fn save_from_heap(&mut self) -> Result<Findings> {
        let on_heap = self.places.iter().filter(|(_, place)| self.volumes.is_on_heap(place));
        self.relocate(take_bytes(on_heap, STEP_BYTES), &[])
    }

    fn relocate(
        &mut self,
        blobs: Vec<(BlobId, Place)>,
        dead: &[(BlobId, u64)],
    ) -> Result<Findings> {
        let mut findings = Findings::default();
        for (id, place) in blobs {
            if dead.iter().any(|&(with_dead, _)| with_dead == id) {
                findings.to_repack.push(id);
                continue;
            }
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
        let start = self.scrubbed.map_or(Bound::Unbounded, Bound::Excluded);
        let step = take_bytes(self.places.range((start, Bound::Unbounded)), bytes.max(1));
        let damaged = self.damaged_among(&step)?;
        let last = step.last().map(|&(id, _)| id);
        self.scrubbed = last.filter(|id| Some(id) != self.places.keys().next_back());
        let is_done = self.scrubbed.is_none();
        if is_done && !self.journal.is_intact()? {
            self.checkpoint(&self.label.clone())?;
        }
        Ok((Findings::of_damage(damaged), is_done))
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
            Condition::Absent | Condition::Sound | Condition::Uneven => None,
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

    /// Finds out what should be in memory and is not.
    pub fn review_cache(&mut self, are_searches_paging: bool) {
        self.cache.review(&self.volumes, || self.folder.cache_bytes(), are_searches_paging);
    }

    /// Whether the page cache has a limit that matters. A simulated disk has none.
    pub fn can_be_evicted(&self) -> bool {
        self.cache.has_limit()
    }

    /// Whether memory holds less than half of what searches read.
    pub fn is_starved(&self) -> bool {
        self.cache.is_starved()
    }

    /// Notes that about `bytes` were read that searches don't need.
    pub fn pass(&mut self, bytes: usize) {
        self.cache.pass(bytes as u64, &self.volumes);
    }

    /// Whether [`BlobStore::warm`] has anything to do.
    pub fn is_cold(&self) -> bool {
        self.cache.is_cold()
    }

    /// Loads and maps some more of what searches read.
    pub fn warm(&mut self) {
        self.cache.warm(&self.volumes);
    }
}
