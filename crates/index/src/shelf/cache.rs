//! Keeps what searches read in memory and mapped, as far as it fits.
//!
//! Searches use mappings that are advised as random, so that a fault reads one page. Linux then
//! stops noticing their reads, and under a memory cap would evict the oldest pages, however busy.
//! So each commit *reviews* the hot extents: it touches them, and queues those that have gone.

use std::collections::BTreeMap;
use std::ops::Range;

use cellsync_host::Advice;

use super::volumes::{Stream, Volumes};

/// The size of a huge page.
const EXTENT_BYTES: u64 = 2 << 20;
/// Memory left for all that passes through the page cache between two reviews.
const SLACK_BYTES: u64 = 48 << 20;
/// With less room than this share of the searched bytes, demand alone decides what is cached.
const LEAST_SHARE: u64 = 2;

#[derive(Debug)]
struct Extent {
    volume: u32,
    range: Range<u64>,
    advice: Advice,
}

#[derive(Debug, Default)]
pub(super) struct Cache {
    /// Extents to be warmed, the most urgent last.
    cold: Vec<Extent>,
    /// How far each volume had been written at the last review.
    reviewed: BTreeMap<u32, u64>,
    has_reviewed: bool,
}

impl Cache {
    /// Maps what was written since the last review, and queues what needs more than that.
    pub fn review(&mut self, volumes: &Volumes, cache_bytes: impl FnOnce() -> u64) {
        let searched: Vec<_> = [Stream::Leaves, Stream::Brief, Stream::Records]
            .into_iter()
            .flat_map(|stream| volumes.of(stream).map(move |(number, size)| (stream, number, size)))
            .collect();
        let total: u64 = searched.iter().map(|&(_, _, size)| size).sum();
        let mut room =
            if total < EXTENT_BYTES { total } else { cache_bytes().saturating_sub(SLACK_BYTES) };
        if room < total / LEAST_SHARE {
            room = 0;
        }
        let queued = std::mem::take(&mut self.cold);
        let reviewed = std::mem::take(&mut self.reviewed);
        for (stream, volume, size) in searched {
            let Some(file) = volumes.file(volume) else { continue };
            let (old_size, kept) = (reviewed.get(&volume).copied().unwrap_or(0), size.min(room));
            room -= kept;
            self.reviewed.insert(volume, size);
            if self.has_reviewed {
                file.advise(old_size.min(kept)..kept, Advice::Warm);
            }
            for start in (0..kept).step_by(EXTENT_BYTES as usize) {
                let range = start..kept.min(start + EXTENT_BYTES);
                let is_huge = range.end - start == EXTENT_BYTES && stream != Stream::Brief;
                let is_new = range.end > old_size && (is_huge || !self.has_reviewed);
                let is_queued =
                    queued.iter().any(|old| (old.volume, old.range.start) == (volume, start));
                // One page speaks for its extent, which is exact for a huge one.
                if !file.touch(start) || is_new || is_queued {
                    let advice = if is_huge { Advice::Hot } else { Advice::Warm };
                    self.cold.push(Extent { volume, range, advice });
                }
            }
        }
        self.cold.reverse();
        self.has_reviewed = true;
    }

    pub fn is_cold(&self) -> bool {
        !self.cold.is_empty()
    }

    /// Warms one extent.
    pub fn warm(&mut self, volumes: &Volumes) {
        let Some(Extent { volume, range, advice }) = self.cold.pop() else { return };
        if let Some(file) = volumes.file(volume) {
            file.advise(range.clone(), advice);
            file.touch(range.start);
        }
    }
}
