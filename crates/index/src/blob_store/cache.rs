//! Keeps what searches read in memory and mapped, as far as it fits.
//!
//! Searches use mappings that are advised as random, so that a fault reads one page. Linux then
//! stops noticing their reads, and under a memory cap would evict the oldest pages, however busy.
//! So the writer plans what fits and loads it. The streams that fit whole are *kept*: it touches
//! them before other data can fill the memory that they leave, and loads again whatever of them
//! has gone. The rest is loaded once, and then gives way to whatever searches read.

use std::collections::{BTreeMap, BTreeSet};

use cellsync_host::{Advice, HUGE_PAGE_BYTES, paged_bytes};

use super::kind::Stream;
use super::segment_files::SegmentFiles;

/// What searches read, the most valuable first. A search reads ten times as many pages of leaves
/// as of codes, and ten times as many codes as texts.
const SEARCHED: [Stream; 6] = {
    use Stream::*;
    [ShortLived, Anchors, Leaves, Records, Texts, Filters]
};
/// How many of those streams every search reads much of.
const HOT_STREAMS: usize = 4;
/// Memory left out of the plan, for the program and for all that passes through.
const SLACK_BYTES: u64 = 24 << 20;
/// How much may pass through the cache between two reviews, when memory is tight.
const REVIEW_EVERY_BYTES: u64 = 4 << 20;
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

    fn is_hot(&self) -> bool {
        self.rank < HOT_STREAMS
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

/// What should be in memory.
#[derive(Debug, Default)]
struct Plan {
    /// The most valuable first.
    extents: Vec<Extent>,
    /// How many of the first are kept.
    kept: usize,
    /// The memory that those leave for all else, if it has a limit that matters.
    spare_bytes: Option<u64>,
    is_tight: bool,
}

impl Plan {
    /// Takes as many of the `searched` extents as fit in a page cache of `limit` bytes.
    fn new(mut searched: Vec<Extent>, limit: Option<u64>) -> Plan {
        let bytes = |extents: &[Extent]| extents.iter().map(Extent::len).sum::<u64>();
        let room = limit.map_or(u64::MAX, |limit| limit.saturating_sub(SLACK_BYTES));
        let is_tight = room < bytes(&searched) + AMPLE_BYTES;
        // When most of it can't stay, searches would soon evict whatever was loaded for them.
        let hot = bytes(&searched[..searched.partition_point(Extent::is_hot)]);
        let (mut planned, most) = (0, if room < hot / 2 { 0 } else { room });
        let fits = |extent: &&Extent| {
            planned += extent.len();
            planned <= most
        };
        let fitting = searched.iter().take_while(fits).count();
        let whole_ranks = searched.get(fitting).map_or(SEARCHED.len(), |left_out| left_out.rank);
        let kept = searched.partition_point(|extent| extent.rank < whole_ranks);
        searched.truncate(fitting);
        let spare_bytes = limit.map(|limit| limit - bytes(&searched[..kept]));
        Plan { extents: searched, kept, spare_bytes, is_tight }
    }

    /// Whether so many bytes, passing through the cache, could soon push out what is kept.
    fn is_threatened_by(&self, bytes: u64) -> bool {
        let allowed = |spare: u64| (spare / 2).clamp(REVIEW_EVERY_BYTES, MOST_PAGED_BYTES);
        self.spare_bytes.is_some_and(|spare| bytes > allowed(spare))
    }

    /// The least valuable first, since what is touched first is evicted first.
    fn kept(&self) -> impl Iterator<Item = &Extent> {
        self.extents[..self.kept].iter().rev()
    }
}

#[derive(Debug, Default)]
pub(super) struct Cache {
    plan: Plan,
    /// The part of the plan that is yet to be warmed.
    cold: BTreeSet<Extent>,
    /// Each segment file's size at the last review, if there was one.
    sizes: Option<BTreeMap<u32, u64>>,
    /// What the writer has read and written since then.
    passed_bytes: u64,
    /// What the writer read and wrote between the last touch and the last review.
    untouched_bytes: u64,
    /// [`paged_bytes`] at the last touch.
    paged_bytes: u64,
}

impl Cache {
    /// Plans anew, maps what was written since the last time, and queues what takes longer.
    pub fn review(
        &mut self,
        segments: &SegmentFiles,
        cache_bytes: impl FnOnce() -> u64,
        are_searches_paging: bool,
    ) {
        let searched = searched_extents(segments);
        let is_large = searched.iter().map(Extent::len).sum::<u64>() >= HUGE_PAGE_BYTES;
        let limit = is_large.then(cache_bytes).filter(|&bytes| bytes < u64::MAX);
        let old = std::mem::replace(&mut self.plan, Plan::new(searched, limit));
        self.plan.is_tight |= are_searches_paging;

        let mut cold = BTreeSet::new();
        let was_warm =
            |extent| old.extents.binary_search(extent).is_ok() && !self.cold.contains(extent);
        for extent in self.plan.extents.iter().filter(|extent| !was_warm(extent)) {
            let old_size =
                self.sizes.as_ref().map(|sizes| *sizes.get(&extent.segment).unwrap_or(&0));
            let first_new = old_size.filter(|&size| size < extent.end);
            first_new
                .inspect(|&from| extent.advise(segments, from.max(extent.start), Advice::Warm));
            if first_new.is_none() || extent.is_whole() {
                cold.insert(*extent);
            }
        }
        // Left to itself, the kernel would as soon evict codes as the payloads that no longer fit.
        let is_left_out = |extent: &&Extent| self.plan.extents.last() < Some(*extent);
        for extent in old.extents.iter().filter(is_left_out).filter(|extent| !extent.is_hot()) {
            extent.advise(segments, extent.start, Advice::Cold);
        }
        if self.plan.is_tight {
            for (segment, size) in segments.of(Stream::Tables) {
                segments.file(segment).inspect(|file| file.advise(0..size, Advice::Cold));
            }
        }
        self.untouched_bytes += std::mem::take(&mut self.passed_bytes);
        let is_due = are_searches_paging || self.plan.is_threatened_by(self.untouched_bytes);
        if self.plan.is_tight && is_due {
            cold.extend(self.plan.kept().filter(|extent| !extent.touch(segments)));
            (self.untouched_bytes, self.paged_bytes) = (0, paged_bytes());
        }
        self.sizes = Some(SEARCHED.into_iter().flat_map(|stream| segments.of(stream)).collect());
        self.cold = cold;
    }

    /// Notes that the writer has read or written `bytes`, and says whether a review is due.
    pub fn note_passing(&mut self, bytes: u64) -> bool {
        self.passed_bytes += bytes;
        self.passed_bytes >= if self.plan.is_tight { REVIEW_EVERY_BYTES } else { AMPLE_BYTES / 2 }
    }

    /// Whether searches have read so much from the disk that what is kept may be evicted next.
    pub fn is_threatened(&self) -> bool {
        self.plan.is_threatened_by(paged_bytes() - self.paged_bytes)
    }

    pub fn is_starved(&self) -> bool {
        self.plan.spare_bytes.is_some() && self.plan.extents.is_empty()
    }

    pub fn is_cold(&self) -> bool {
        !self.cold.is_empty()
    }

    /// Warms one extent. It queues no other, so warming ends even if the plan was too hopeful.
    pub fn warm(&mut self, segments: &SegmentFiles) {
        let Some(extent) = self.cold.pop_first() else { return };
        let advice = if extent.is_whole() { Advice::Hot } else { Advice::Warm };
        extent.advise(segments, extent.start, advice);
        if self.cold.is_empty() && self.plan.is_tight {
            self.plan.kept().for_each(|extent| _ = extent.touch(segments));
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

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: u64 = 1 << 20;

    /// How many MiB are planned and kept, of 8 brief, 2 of anchors, 220 of leaves, 600 of codes,
    /// 150 of texts and 100 of filters.
    fn planned_and_kept(limit_mib: u64) -> (usize, usize) {
        let ranks = [8, 2, 220, 600, 150, 100].into_iter().enumerate();
        let extents = ranks.flat_map(|(rank, count)| {
            (0..count).map(move |segment| Extent { rank, segment, start: 0, end: MIB })
        });
        let plan = Plan::new(extents.collect(), Some(limit_mib * MIB + SLACK_BYTES));
        (plan.extents.len(), plan.kept)
    }

    #[test]
    fn whole_streams_are_kept_by_rank_and_nothing_is_loaded_when_little_fits() {
        assert_eq!(planned_and_kept(2000), (1080, 1080));
        assert_eq!(planned_and_kept(1000), (1000, 980));
        assert_eq!(planned_and_kept(900), (900, 830));
        assert_eq!(planned_and_kept(450), (450, 230));
        assert_eq!(planned_and_kept(400), (0, 0));
    }
}
