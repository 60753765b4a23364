//! Keeps what searches read in memory and mapped, as far as it fits.
//!
//! Searches use mappings that are advised as random, so that a fault reads one page. Linux then
//! stops noticing their reads, and under a memory cap would evict the oldest pages, however busy.
//! So the writer plans what fits and loads it. The streams that fit whole are *kept*: it touches
//! them whenever a few megabytes of other data have passed through the cache, and loads again what
//! has gone. The rest is loaded once, and then gives way to whatever searches read.

use std::collections::{BTreeMap, BTreeSet};

use cellsync_host::{Advice, paged_bytes};

use super::kind::Stream;
use super::segment_files::{HUGE_PAGE_BYTES, SegmentFiles};

/// What searches read, the most valuable first. A search reads ten times as many pages of leaves
/// as of codes, and ten times as many codes as texts.
const SEARCHED: [Stream; 6] = {
    use Stream::*;
    [Brief, Anchors, Leaves, Records, Texts, Filters]
};
/// How many of those streams every search reads much of.
const HOT_STREAMS: usize = 4;
/// Memory left out of the plan, for the program and for all that passes through.
const SLACK_BYTES: u64 = 24 << 20;
/// How much may pass through the cache between two touches.
const TOUCH_EVERY_BYTES: u64 = 4 << 20;
/// If searches read this much from the disk, something else may have taken the memory.
const MOST_PAGED_BYTES: u64 = 40 << 20;
/// With this much memory to spare, touching is not worth its time.
const AMPLE_BYTES: u64 = 256 << 20;

/// A huge page's worth of a segment file, or the rest of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Extent {
    /// Its stream's position in [`SEARCHED`].
    rank: usize,
    segment: u32,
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

    fn advise(&self, segments: &SegmentFiles, from: u64, advice: Advice) {
        segments.file(self.segment).inspect(|file| file.advise(from..self.end, advice));
    }

    /// Returns false if it is not all in memory.
    fn touch(&self, segments: &SegmentFiles) -> bool {
        segments.file(self.segment).is_none_or(|file| file.touch(self.start..self.end))
    }
}

#[derive(Debug, Default)]
pub(super) struct Cache {
    plan: Vec<Extent>,
    /// How many of the plan's first extents are kept.
    kept: usize,
    /// The memory that those leave for all else.
    spare_bytes: u64,
    /// [`paged_bytes`] at the last touch.
    paged_bytes: u64,
    /// The part of the plan that is yet to be warmed.
    cold: BTreeSet<Extent>,
    /// Each segment file's size at the last review, if there was one.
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
        segments: &SegmentFiles,
        cache_bytes: impl FnOnce() -> u64,
        are_searches_paging: bool,
    ) {
        let mut plan = searched_extents(segments);
        let total: u64 = plan.iter().map(Extent::len).sum();
        self.limit = (total >= HUGE_PAGE_BYTES).then(cache_bytes).filter(|&bytes| bytes < u64::MAX);
        let room = self.limit.map_or(u64::MAX, |limit| limit.saturating_sub(SLACK_BYTES));
        // When most of it can't stay, searches would soon evict whatever was loaded for them.
        let hot: u64 = plan.iter().filter(|one| one.rank < HOT_STREAMS).map(Extent::len).sum();
        let (mut planned, most) = (0, if room < hot / 2 { 0 } else { room });
        let first_left_out = plan.iter().position(|extent| {
            planned += extent.len();
            planned > most
        });
        self.kept = first_left_out
            .map_or(plan.len(), |first| plan.partition_point(|one| one.rank < plan[first].rank));
        plan.truncate(first_left_out.unwrap_or(usize::MAX));
        let kept_bytes: u64 = plan[..self.kept].iter().map(Extent::len).sum();
        self.spare_bytes = (room - kept_bytes).saturating_add(SLACK_BYTES);
        let is_tight = room < total + AMPLE_BYTES;

        let was_warm: BTreeSet<_> =
            self.plan.iter().filter(|old| !self.cold.contains(old)).collect();
        let mut cold = BTreeSet::new();
        for extent in plan.iter().filter(|extent| !was_warm.contains(extent)) {
            let old_size =
                self.sizes.as_ref().map(|sizes| *sizes.get(&extent.segment).unwrap_or(&0));
            let first_new = old_size.filter(|&size| size < extent.end);
            first_new
                .inspect(|&from| extent.advise(segments, from.max(extent.start), Advice::Warm));
            if first_new.is_none() || extent.is_whole() {
                cold.insert(*extent);
            }
        }
        self.sizes = Some(SEARCHED.into_iter().flat_map(|stream| segments.of(stream)).collect());
        (self.plan, self.cold, self.is_tight) = (plan, cold, is_tight || are_searches_paging);
        self.touch(segments);
    }

    /// Notes that `bytes` were read or written.
    pub fn pass(&mut self, bytes: u64, segments: &SegmentFiles) {
        self.passed_bytes += bytes;
        if self.passed_bytes >= TOUCH_EVERY_BYTES {
            self.touch(segments);
        }
    }

    /// Evicts the tables, and touches what is kept. What is touched first would be evicted first.
    fn touch(&mut self, segments: &SegmentFiles) {
        (self.passed_bytes, self.paged_bytes) = (0, paged_bytes());
        if self.is_tight {
            for (segment, size) in segments.of(Stream::Tables) {
                segments.file(segment).inspect(|file| file.advise(0..size, Advice::Cold));
            }
            let kept = self.plan[..self.kept].iter().rev();
            self.cold.extend(kept.filter(|extent| !extent.touch(segments)));
        }
    }

    /// Whether searches have read so much from the disk that what is kept may be evicted next.
    pub fn is_threatened(&self) -> bool {
        let allowed = (self.spare_bytes / 2).min(MOST_PAGED_BYTES);
        self.limit.is_some() && paged_bytes() - self.paged_bytes > allowed
    }

    pub fn is_starved(&self) -> bool {
        self.limit.is_some() && self.plan.is_empty()
    }

    pub fn is_cold(&self) -> bool {
        !self.cold.is_empty()
    }

    /// Warms one extent. It queues no other, so warming ends even if the plan was too hopeful.
    pub fn warm(&mut self, segments: &SegmentFiles) {
        let Some(extent) = self.cold.pop_first() else { return };
        let advice = if extent.is_whole() { Advice::Hot } else { Advice::Warm };
        extent.advise(segments, extent.start, advice);
        if self.cold.is_empty() && self.is_tight {
            self.plan[..self.kept].iter().rev().for_each(|extent| _ = extent.touch(segments));
        }
    }
}

/// What searches read, the most valuable first.
fn searched_extents(segments: &SegmentFiles) -> Vec<Extent> {
    let mut extents = Vec::new();
    for (rank, stream) in SEARCHED.into_iter().enumerate() {
        for (segment, size) in segments.of(stream) {
            let starts = (0..size).step_by(HUGE_PAGE_BYTES as usize);
            let end = |start| size.min(start + HUGE_PAGE_BYTES);
            extents.extend(starts.map(|start| Extent { rank, segment, start, end: end(start) }));
        }
    }
    extents
}
