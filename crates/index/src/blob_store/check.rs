//! Checking a blob as searches read it, so that damage can't hide a record from them.
//!
//! A mapped page may be evicted, and come back wrong with no error. So a search relies on no earlier
//! check of the bytes that it reads, but only of the rest of their shard.

use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;

use cellsync_host::{fetch, unreadable_pages};
use xxhash_rust::xxh3::xxh3_64;

use super::FETCH_BYTES;

/// The bits of a [`Check`] that say under which [`Trust`] it last passed. The rest are a checksum's.
const PASSED: u32 = 0xff;

/// Which earlier checks a search relies on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Trust(Option<usize>);

impl Trust {
    pub const NONE: Trust = Trust(None);

    /// Those since the process last met a page that the disk couldn't read.
    pub fn current() -> Trust {
        Trust::after(unreadable_pages())
    }

    /// Those since a count of lost pages last changed.
    pub fn after(lost_pages: usize) -> Trust {
        Trust(Some(lost_pages))
    }

    /// What a [`Check`] has if it has passed.
    #[inline]
    fn mark(self) -> Option<u32> {
        Some(1 + (self.0? % PASSED as usize) as u32)
    }
}

/// What a blob should hash to, and whether it has. It is small enough to share a leaf's cache lines.
#[derive(Debug, Default)]
pub(crate) struct Check(AtomicU32);

impl Check {
    pub(super) fn new(checksum: u64) -> Check {
        Check(AtomicU32::new(checksum as u32 & !PASSED))
    }

    /// For bytes that are known to be right.
    pub fn of(bytes: &[u8]) -> Check {
        Check::new(xxh3_64(bytes))
    }

    /// Whether there was an earlier check that one may `trust`.
    #[inline]
    pub fn has_passed(&self, trust: Trust) -> bool {
        let state = self.0.load(Relaxed);
        trust.mark() == Some(state & PASSED)
    }

    /// Whether the blob's `bytes` are intact. It reads them unless it may `trust` an earlier check.
    #[inline]
    pub fn passes(&self, bytes: &[u8], trust: Trust) -> bool {
        if self.has_passed(trust) {
            return true;
        }
        let state = self.0.load(Relaxed);
        // A search asks for a leaf's pages itself, but only for a few of a shard's.
        if bytes.len() >= 16 * FETCH_BYTES {
            fetch(bytes);
        }
        let is_intact = xxh3_64(bytes) as u32 & !PASSED == state & !PASSED;
        if let Some(mark) = trust.mark() {
            self.0.store(state & !PASSED | if is_intact { mark } else { 0 }, Relaxed);
        }
        is_intact
    }
}

impl Clone for Check {
    fn clone(&self) -> Check {
        Check(AtomicU32::new(self.0.load(Relaxed)))
    }
}
