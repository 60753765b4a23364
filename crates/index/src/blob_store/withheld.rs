//! Keeping an index that no search reads yet out of the page cache.
//!
//! Under a memory cap, whatever it wrote would push out what searches read of the other indexes. The
//! kernel takes their outlines as readily as its own pages.

use cellsync_host::{Advice, Disk};

use super::BlobStore;
use super::kind::Stream;

/// A page cache this large holds a full region as it is staged and as it is written, beside another.
const AMPLE_CACHE_BYTES: u64 = 4 << 30;

/// How much passes through the cache between two evictions.
const PASSING_BYTES: usize = 8 << 20;

/// The streams that it evicts. The others are small, and each commit reads them.
const PASSING: [Stream; 6] = {
    use Stream::*;
    [Records, Tables, Filters, Leaves, Texts, Words]
};

/// Whether a region that passes through the page cache could push out what searches read.
pub fn is_cache_scarce(disk: &dyn Disk) -> bool {
    disk.room().is_some_and(|room| room.cache_bytes() < AMPLE_CACHE_BYTES)
}

/// How a withheld index stands, where the cache is scarce.
#[derive(Debug, Default)]
pub(super) struct Withheld {
    /// Since the last eviction.
    passed_bytes: usize,
}

impl BlobStore {
    /// Says whether it is to keep out of the page cache.
    pub fn set_withheld(&mut self, is_withheld: bool) {
        if is_withheld != self.withheld.is_some() {
            self.withheld = is_withheld.then(Withheld::default);
            self.cache.is_withheld = is_withheld;
            self.review_cache(false);
        }
    }

    /// Notes that a withheld index has written or read so many more `bytes`.
    pub fn evict_behind(&mut self, bytes: usize) {
        let Some(Withheld { passed_bytes }) = &mut self.withheld else { return };
        *passed_bytes += bytes;
        if *passed_bytes >= PASSING_BYTES {
            *passed_bytes = 0;
            for (segment, size) in PASSING.into_iter().flat_map(|it| self.segments.of(it)) {
                self.segments.file(segment).inspect(|file| file.advise(0..size, Advice::Cold));
            }
        }
    }
}
