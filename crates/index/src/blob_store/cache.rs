//! Keeps what searches read in memory and mapped, as far as it fits.
//!
//! Searches use mappings that are advised as random, so that a fault reads one page. Linux then
//! stops noticing their reads, and under a memory cap would evict the oldest pages, however busy.
//! So the writer plans which extents should stay, and touches them whenever a few megabytes of
//! other data have passed through the cache. Each commit plans again, and queues what has gone.

use std::collections::{BTreeMap, BTreeSet};

use cellsync_host::Advice;

use super::volumes::{HUGE_PAGE_BYTES, Stream, Volumes};

/// What searches read, the most valuable first. A search reads ten times as many pages of leaves
/// as of records.
const SEARCHED: [Stream; 4] = [Stream::Brief, Stream::Leaves, Stream::Records, Stream::Filters];
/// Memory left out of the plan, for the program and for all that passes through.
const SLACK_BYTES: u64 = 24 << 20;
/// How much may pass through the cache between two touches.
const TOUCH_EVERY_BYTES: u64 = 4 << 20;
/// With this much memory to spare, touching is not worth its time.
const AMPLE_BYTES: u64 = 256 << 20;

/// A huge page's worth of a volume, or the rest of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Extent {
    /// Its stream's position in [`SEARCHED`].
    rank: usize,
    volume: u32,
    start: u64,
    end: u64,
}

impl Extent {
    fn len(&self) -> u64 {
        self.end - self.start
    }

    fn is_whole(&self) -> bool {
        self.len() == HUGE_PAGE_BYTES
    }

    fn advise(&self, volumes: &Volumes, from: u64, advice: Advice) {
        volumes.file(self.volume).inspect(|file| file.advise(from..self.end, advice));
    }

    /// Returns false if it is not all in memory.
    fn touch(&self, volumes: &Volumes) -> bool {
        volumes.file(self.volume).is_none_or(|file| file.touch(self.start..self.end))
    }
}

#[derive(Debug, Default)]
pub(super) struct Cache {
    plan: Vec<Extent>,
    /// The part of the plan that is yet to be warmed.
    cold: BTreeSet<Extent>,
    /// Each volume's size at the last review, if there was one.
    sizes: Option<BTreeMap<u32, u64>>,
    /// What the page cache could hold then, if it matters.
    limit: Option<u64>,
    is_tight: bool,
    passed_bytes: u64,
}

impl Cache {
    /// Plans anew, maps what was written since the last time, and queues what takes longer.
    pub fn review(
        &mut self,
        volumes: &Volumes,
        cache_bytes: impl FnOnce() -> u64,
        are_searches_paging: bool,
    ) {
        let mut plan = searched_extents(volumes);
        let total: u64 = plan.iter().map(Extent::len).sum();
        self.limit = (total >= HUGE_PAGE_BYTES).then(cache_bytes).filter(|&bytes| bytes < u64::MAX);
        let room = self.limit.map_or(u64::MAX, |limit| limit.saturating_sub(SLACK_BYTES));
        // When most of it can't stay, searches would soon evict whatever was loaded for them.
        let (mut planned, most) = (0, if room < total / 2 { 0 } else { room });
        plan.retain(|extent| {
            planned += extent.len();
            planned <= most
        });
        let is_tight = room < total + AMPLE_BYTES;

        let was_warm: BTreeSet<_> =
            self.plan.iter().filter(|old| !self.cold.contains(old)).collect();
        let mut cold = BTreeSet::new();
        for extent in plan.iter().filter(|extent| !was_warm.contains(extent)) {
            let old_size =
                self.sizes.as_ref().map(|sizes| *sizes.get(&extent.volume).unwrap_or(&0));
            let first_new = old_size.filter(|&size| size < extent.end);
            first_new.inspect(|&from| extent.advise(volumes, from.max(extent.start), Advice::Warm));
            if first_new.is_none() || extent.is_whole() {
                cold.insert(*extent);
            }
        }
        self.sizes = Some(SEARCHED.into_iter().flat_map(|stream| volumes.of(stream)).collect());
        (self.plan, self.cold, self.is_tight) = (plan, cold, is_tight || are_searches_paging);
        self.touch(volumes);
    }

    /// Notes that `bytes` were read or written.
    pub fn pass(&mut self, bytes: u64, volumes: &Volumes) {
        self.passed_bytes += bytes;
        if self.passed_bytes >= TOUCH_EVERY_BYTES {
            self.touch(volumes);
        }
    }

    /// Evicts the tables, and touches the plan. What is touched first would be evicted first.
    fn touch(&mut self, volumes: &Volumes) {
        self.passed_bytes = 0;
        if self.is_tight {
            for (volume, size) in volumes.of(Stream::Tables) {
                volumes.file(volume).inspect(|file| file.advise(0..size, Advice::Cold));
            }
            self.cold.extend(self.plan.iter().rev().filter(|extent| !extent.touch(volumes)));
        }
    }

    pub fn has_limit(&self) -> bool {
        self.limit.is_some()
    }

    pub fn is_starved(&self) -> bool {
        self.has_limit() && self.plan.is_empty()
    }

    pub fn is_cold(&self) -> bool {
        !self.cold.is_empty()
    }

    /// Warms one extent. It queues no other, so warming ends even if the plan was too hopeful.
    pub fn warm(&mut self, volumes: &Volumes) {
        let Some(extent) = self.cold.pop_first() else { return };
        let advice = if extent.is_whole() { Advice::Hot } else { Advice::Warm };
        extent.advise(volumes, extent.start, advice);
        if self.cold.is_empty() && self.is_tight {
            self.plan.iter().rev().for_each(|extent| _ = extent.touch(volumes));
        }
    }
}

/// What searches read, the most valuable first.
fn searched_extents(volumes: &Volumes) -> Vec<Extent> {
    let mut extents = Vec::new();
    for (rank, stream) in SEARCHED.into_iter().enumerate() {
        for (volume, size) in volumes.of(stream) {
            let starts = (0..size).step_by(HUGE_PAGE_BYTES as usize);
            let end = |start| size.min(start + HUGE_PAGE_BYTES);
            extents.extend(starts.map(|start| Extent { rank, volume, start, end: end(start) }));
        }
    }
    extents
}
