//! The blob store's background work, in short steps: compacting and warming.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use cellsync_host::Advice;
use xxhash_rust::xxh3::xxh3_64;

use super::garbage::{self, Garbage};
use super::kind::Stream;
use super::{BlobId, BlobStore, Location};
use crate::Result;
use crate::memory_budget::Claim;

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
pub(super) fn take_bytes<'a>(
    locations: impl Iterator<Item = (&'a BlobId, &'a Location)>,
    bytes: u64,
) -> Vec<(BlobId, Location)> {
    let (mut taken, mut total) = (Vec::new(), 0);
    for (&id, &location) in locations {
        if total >= bytes {
            break;
        }
        total += location.padded_len();
        taken.push((id, location));
    }
    taken
}

impl BlobStore {
    /// How due compaction is, given the blobs that have `dead` bytes inside.
    pub fn garbage(&self, dead: &[(BlobId, u64)]) -> Garbage {
        self.most_garbage(dead).map_or(Garbage::Slight, |(_, garbage)| garbage)
    }

    fn most_garbage(&self, dead: &[(BlobId, u64)]) -> Option<(u32, Garbage)> {
        let mut usage = self.segments.usage();
        for (id, bytes) in dead {
            if let Some(segment) = usage.get_mut(&self.locations[id].segment) {
                segment.live_bytes = segment.live_bytes.saturating_sub(*bytes);
                segment.garbage_bytes += bytes;
            }
        }
        garbage::choose(&usage, self.is_short_of_space())
    }

    /// Moves some blobs out of the segment file that needs it most. The commit that empties it
    /// deletes it. Those with `dead` bytes inside are left for their owner to write again, smaller.
    pub fn compact(&mut self, dead: &[(BlobId, u64)]) -> Result<Findings> {
        let Some((segment, _)) = self.most_garbage(dead) else { return Ok(Findings::default()) };
        self.segments.seal(segment);
        let inside = self.locations.iter().filter(|(_, location)| location.segment == segment);
        self.relocate(take_bytes(inside, STEP_BYTES), dead)
    }

    /// Whether [`BlobStore::save_from_heap`] has anything to do.
    pub fn has_blobs_on_heap(&self) -> bool {
        self.segments.has_any_on_heap()
    }

    /// Writes some of the blobs that the disk had no room for at open.
    pub fn save_from_heap(&mut self) -> Result<Findings> {
        let on_heap =
            self.locations.iter().filter(|(_, location)| self.segments.is_on_heap(location));
        self.relocate(take_bytes(on_heap, STEP_BYTES), &[])
    }

    fn relocate(
        &mut self,
        blobs: Vec<(BlobId, Location)>,
        dead: &[(BlobId, u64)],
    ) -> Result<Findings> {
        let mut findings = Findings::default();
        for (id, location) in blobs {
            if dead.iter().any(|&(with_dead, _)| with_dead == id) {
                findings.to_repack.push(id);
                continue;
            }
            // A damaged blob keeps its old checksum, so it stays known as damaged.
            let bytes = self.segments.read(&location)?;
            self.store(id, Stream::of(id.kind), &bytes, location.checksum)?;
            findings.moved.push(id);
            if xxh3_64(&bytes) != location.checksum {
                findings.damaged.push(id);
            }
        }
        Ok(findings)
    }

    /// Finds out what should be in memory and is not.
    pub fn review_cache(&mut self, are_searches_paging: bool) {
        let leaves = self.locations.iter().filter(|(id, _)| Stream::of(id.kind) == Stream::Leaves);
        let leaves = leaves.map(|(_, location)| location);
        self.cache.review(&self.segments, leaves, &self.claim, are_searches_paging);
    }

    /// Its claim on the process's memory.
    pub fn claim(&self) -> &Claim {
        &self.claim
    }

    /// Asks the disk for the leaves in the order of their files, if they have room. The first search
    /// reads them all, and would ask for each by itself.
    pub fn fetch_leaves(&self) {
        self.cache.fetch_leaves(&self.segments);
    }

    /// Says which blobs of the leaves searches no longer read.
    pub fn set_planed(&mut self, planed: impl Iterator<Item = BlobId>) {
        let locations = planed.filter_map(|id| self.locations.get(&id));
        self.cache.planed = locations.map(|it| (it.segment, it.offset)).collect();
    }

    /// Frees the memory of those if it is wanted, and queues the codes that then have room.
    pub fn tidy_cache(&mut self) {
        self.review_cache(false);
        self.cache.tidy(&self.segments);
    }

    /// Says whether searches go by outlines, and so read few codes.
    pub fn set_outlined(&mut self, is_outlined: bool) {
        self.cache.is_outlined = is_outlined;
        self.review_cache(false);
    }

    /// Frees the memory of some blobs.
    pub fn evict(&self, ids: &[BlobId]) {
        let locations = ids.iter().filter_map(|id| self.locations.get(id));
        locations.for_each(|location| self.segments.advise(location, Advice::Cold));
    }

    /// Whether upkeep may have pushed out what searches read, which [`BlobStore::tidy_cache`] mends.
    pub fn is_cache_untidy(&self) -> bool {
        self.cache.is_untidy
    }

    /// Keeps saying whether memory lacks room for the leaves that have planes.
    pub fn are_planed_leaves_on_disk(&self) -> Arc<AtomicBool> {
        self.cache.are_planed_leaves_on_disk.clone()
    }

    /// Whether searches have read enough from the disk to call for [`BlobStore::review_cache`].
    pub fn are_searches_paging(&self) -> bool {
        self.cache.is_threatened()
    }

    /// Whether memory holds less than half of what searches read.
    pub fn is_starved(&self) -> bool {
        self.cache.is_starved()
    }

    /// Keeps saying whether the codes are yet to be loaded, or memory lacks room for more than a few.
    pub fn are_codes_on_disk(&self) -> Arc<AtomicBool> {
        self.cache.are_codes_on_disk.clone()
    }

    /// Says whether the leaves that are written from now on are for a tree that isn't searched yet.
    /// Until they no longer are, they get only the memory that nothing else wants.
    pub fn set_leaves_unreached(&mut self, are_unreached: bool) {
        if are_unreached != self.cache.first_unreached.is_some() {
            let first = are_unreached.then(|| self.segments.start_afresh(Stream::Leaves));
            self.cache.first_unreached = first;
            self.review_cache(false);
        }
    }

    /// Notes that about `bytes` which searches don't need have passed through the page cache.
    pub fn note_passing(&mut self, bytes: usize) {
        if self.cache.note_passing(bytes as u64) {
            self.review_cache(false);
        }
    }

    /// Frees the memory of a blob that was read in passing, if there is no room to keep it.
    pub fn evict_unless_planned(&self, id: BlobId) {
        let unplanned = self.locations.get(&id).filter(|location| self.cache.leaves_out(location));
        unplanned.inspect(|location| self.segments.advise(location, Advice::Cold));
    }

    /// Whether [`BlobStore::warm`] has anything to do.
    pub fn is_cold(&self) -> bool {
        self.cache.is_cold()
    }

    /// Loads and maps some more of what searches read.
    pub fn warm(&mut self) {
        self.cache.warm(&self.segments);
    }
}
