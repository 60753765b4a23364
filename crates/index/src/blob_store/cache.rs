//! Keeps what searches read in memory and mapped, as far as it fits.
//!
//! Searches use mappings that are advised as random, so that a fault reads one page. Linux then
//! stops noticing their reads, and under a memory cap would evict the oldest pages, however busy.
//! So the writer plans what fits and loads it. The leaves and the codes are *kept* if they fit
//! whole: it touches them before other data can fill the memory that they leave, and loads again
//! whatever of them has gone. The rest gives way to whatever searches read.
//!
//! Texts are never touched, so that the kernel takes them first. With nothing untouched in the cache,
//! it would take what was loaded first. Searches would need minutes to bring texts back, so commits do.
//!
//! Leaves that have planes are *unread*, and get only the memory that nothing else wants. Upkeep still
//! reads them, which pushes codes out. So when it has finished, it *tidies*: it evicts the unread leaves,
//! and loads codes into all the memory that is free.
//!
//! Codes that have outlines are left on the disk, as a search reads only a few. The texts then
//! take their turn, and more memory stays free, so that no search has to reclaim any. The kernel can take
//! the outlines too, so they are touched with what is kept.
//!
//! Leaves that are kept lose that advice. Searches that page their codes in can turn the whole cache
//! over between two touches, and then only the kernel is quick enough to keep the leaves.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use cellsync_host::{Advice, HUGE_PAGE_BYTES, fetch, paged_bytes, touch_offered_memory};
use rustc_hash::FxHashSet;

use super::Location;
use super::kind::Stream;
use super::segment_files::SegmentFiles;
use crate::memory_budget::Claim;

/// What searches read, the most valuable first. A search reads ten times as many pages of leaves
/// as of codes, and ten times as many codes as texts.
const SEARCHED: [Stream; 7] = {
    use Stream::*;
    [ShortLived, Anchors, Leaves, Records, Texts, Filters, Words]
};
/// Positions in that list.
const LEAVES_RANK: usize = 2;
pub(crate) const CODES_RANK: usize = 3;
const TEXTS_RANK: usize = 4;
/// The rank of leaves that have planes, or that no search can reach yet. They come after all else.
const UNREACHED_RANK: usize = SEARCHED.len();

/// Bytes by rank.
pub(crate) type RankBytes = [u64; UNREACHED_RANK + 1];

/// Memory left out of the plan, for the program and for all that passes through.
pub(crate) const SLACK_BYTES: u64 = 24 << 20;
/// And beside that for the codes that searches read between two reviews, if they go by outlines.
const FINALISTS_BYTES: u64 = 40 << 20;
/// How much may pass through the cache between two reviews, when memory is tight.
const REVIEW_EVERY_BYTES: u64 = 4 << 20;
/// If searches read this much from the disk, something else may have taken the memory.
const MOST_PAGED_BYTES: u64 = 40 << 20;
/// With this much memory to spare, touching is not worth its time.
const AMPLE_BYTES: u64 = 256 << 20;
/// Codes count as being in memory if no more than about one in this many is left out.
const CODES_LEFT_OUT_ONE_IN: u64 = 32;

/// Whether so many bytes of codes are that, of `all`.
pub(crate) fn are_nearly_all_codes(bytes: u64, all: u64) -> bool {
    all.saturating_sub(bytes) * CODES_LEFT_OUT_ONE_IN <= all
}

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
        self.rank <= CODES_RANK
    }

    fn is_whole(&self) -> bool {
        self.len() == HUGE_PAGE_BYTES
    }

    fn advise(&self, segments: &SegmentFiles, from: u64, advice: Advice) {
        segments.file(self.segment).inspect(|file| file.advise(from..self.end, advice));
    }

    fn uncached_bytes(&self, segments: &SegmentFiles) -> u64 {
        segments.file(self.segment).map_or(0, |file| file.uncached_bytes(self.start..self.end))
    }

    /// Returns false if it is not all in memory.
    fn touch(&self, segments: &SegmentFiles) -> bool {
        segments.file(self.segment).is_none_or(|file| file.touch(self.start..self.end))
    }
}

fn codes_among(extents: &[Extent]) -> impl Iterator<Item = &Extent> {
    extents.iter().filter(|extent| extent.rank == CODES_RANK)
}

fn texts_among(extents: &[Extent]) -> impl Iterator<Item = &Extent> {
    extents.iter().filter(|extent| extent.rank == TEXTS_RANK)
}

/// What should be in memory.
#[derive(Debug, Default)]
struct Plan {
    /// The most valuable first.
    extents: Vec<Extent>,
    /// The rest.
    left_out: Vec<Extent>,
    /// How many of the first are kept.
    kept: usize,
    /// The memory that those and the planned texts leave for all else, if it has a limit that matters.
    spare_bytes: Option<u64>,
    is_tight: bool,
    /// Whether the memory would hold under half of the leaves and codes.
    is_starved: bool,
}

impl Plan {
    /// Takes as many of the `searched` extents as fit in a page cache of `limit` bytes, of which
    /// other indexes take so many `ahead` of each rank.
    fn new(mut searched: Vec<Extent>, limit: Option<u64>, ahead: RankBytes) -> Plan {
        let bytes = |extents: &[Extent]| extents.iter().map(Extent::len).sum::<u64>();
        let room = limit.map_or(u64::MAX, |limit| limit.saturating_sub(SLACK_BYTES));
        let is_tight = room < ahead[UNREACHED_RANK] + bytes(&searched) + AMPLE_BYTES;
        let hot = bytes(&searched[..searched.partition_point(Extent::is_hot)]);
        // When not even the leaves can stay, searches would soon evict whatever was loaded for them.
        let leaves = bytes(&searched[..searched.partition_point(|it| it.rank <= LEAVES_RANK)]);
        let (mut planned, most) = (0, if room < leaves { 0 } else { room });
        let fits = |extent: &&Extent| {
            planned += extent.len();
            planned + ahead[extent.rank] <= most
        };
        let fitting = searched.iter().take_while(fits).count();
        let whole_ranks = searched.get(fitting).map_or(usize::MAX, |left_out| left_out.rank);
        let kept = searched.partition_point(|extent| extent.rank < whole_ranks && extent.is_hot());
        let with_texts = searched[..fitting].partition_point(|extent| extent.rank <= TEXTS_RANK);
        let lasting = &searched[..if whole_ranks < TEXTS_RANK { kept } else { with_texts }];
        let others = lasting.last().map_or(0, |last| ahead[last.rank]);
        let spare_bytes = limit.map(|limit| limit - others - bytes(lasting));
        let left_out = searched.split_off(fitting);
        let is_starved = room.saturating_sub(ahead[CODES_RANK]) < hot / 2;
        Plan { extents: searched, left_out, kept, spare_bytes, is_tight, is_starved }
    }

    /// Whether so many bytes, passing through the cache, could soon push out what is kept.
    fn is_threatened_by(&self, bytes: u64) -> bool {
        let allowed = |spare: u64| (spare / 2).clamp(REVIEW_EVERY_BYTES, MOST_PAGED_BYTES);
        self.spare_bytes.is_some_and(|spare| bytes > allowed(spare))
    }

    /// The planned codes to load again, given how many bytes of each extent are `uncached`.
    fn refill(&self, uncached: impl Fn(&Extent) -> u64) -> Vec<Extent> {
        let gaps = Vec::from_iter(self.extents.iter().map(|extent| (*extent, uncached(extent))));
        let unplanned = self.left_out.iter().map(|extent| extent.len() - uncached(extent));
        let mut free = gaps.iter().map(|(_, gap)| gap).sum::<u64>().saturating_sub(unplanned.sum());
        let codes = gaps.into_iter().filter(|(extent, gap)| extent.rank == CODES_RANK && *gap > 0);
        let fitting = codes.map_while(|(extent, gap)| {
            free = free.checked_sub(gap)?;
            Some(extent)
        });
        fitting.collect()
    }

    fn holds_nearly_all_codes(&self) -> bool {
        let codes = |extents| codes_among(extents).map(Extent::len).sum::<u64>();
        are_nearly_all_codes(codes(&self.extents), codes(&self.extents) + codes(&self.left_out))
    }

    /// Whether it has room for the codes, and more than a few of them are still `uncached`.
    fn awaits_codes(&self, uncached: impl Fn(&Extent) -> u64) -> bool {
        let all = codes_among(&self.extents).map(Extent::len).sum();
        let cached = || all - codes_among(&self.extents).map(uncached).sum::<u64>();
        self.holds_nearly_all_codes() && !are_nearly_all_codes(cached(), all)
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
    /// What the last review evicted.
    evicted: Vec<Extent>,
    /// The files whose reads the kernel has been told to notice.
    watched: BTreeSet<u32>,
    /// The files of leaves from this number on hold ones that no search can reach yet.
    pub first_unreached: Option<u32>,
    /// The blobs that planes answer for, by where they lay. One that has been replaced lies elsewhere.
    pub planed: FxHashSet<(u32, u32)>,
    /// Whether memory is tight, and the writer has been at work since it last tidied.
    pub is_untidy: bool,
    /// Whether searches go by outlines of the codes.
    pub is_outlined: bool,
    /// Whether no search reads the index yet, so that it needs no memory.
    pub is_withheld: bool,
    /// Whether the codes were on the disk at open, and are yet to be warmed.
    awaits_codes: bool,
    /// Tells searches whether it does, or the plan leaves many codes out.
    pub are_codes_on_disk: Arc<AtomicBool>,
    /// And whether it leaves out leaves that have planes.
    pub are_planed_leaves_on_disk: Arc<AtomicBool>,
}

impl Cache {
    /// Plans anew, maps what was written since the last time, and queues what takes longer.
    pub fn review<'a>(
        &mut self,
        segments: &SegmentFiles,
        leaves: impl Iterator<Item = &'a Location>,
        claim: &Claim,
        are_searches_paging: bool,
    ) {
        let mut searched = self.searched_extents(segments, leaves);
        let is_planned = |extent: &Extent| !self.is_outlined || extent.rank < UNREACHED_RANK;
        let is_large = searched.iter().map(Extent::len).sum::<u64>() >= HUGE_PAGE_BYTES;
        let mut unplanned = searched.split_off(searched.partition_point(is_planned));
        let bytes_of = |stream| segments.of(stream).map(|(_, size)| size).sum::<u64>();
        claim.state(|needs| {
            needs.first_bytes = SEARCHED[..LEAVES_RANK].iter().copied().map(bytes_of).sum();
            (needs.code_bytes, needs.cached) = (bytes_of(Stream::Records), RankBytes::default());
            searched.iter().for_each(|extent| needs.cached[extent.rank] += extent.len());
        });
        let (limit, ahead) = is_large.then(|| claim.cache()).flatten().unzip();
        let set_aside = if self.is_outlined { FINALISTS_BYTES } else { 0 };
        let (limit, ahead) =
            (limit.map(|bytes| bytes.saturating_sub(set_aside)), ahead.unwrap_or_default());
        let old = std::mem::replace(&mut self.plan, Plan::new(searched, limit, ahead));
        self.plan.left_out.append(&mut unplanned);
        if self.is_outlined {
            self.plan.spare_bytes = Some(FINALISTS_BYTES);
        }
        self.plan.is_tight |= are_searches_paging || self.is_outlined;
        if self.sizes.is_none() && is_large {
            self.awaits_codes = self.plan.awaits_codes(|extent| extent.uncached_bytes(segments));
        }
        let lacks_leaves = self.plan.left_out.iter().any(|extent| extent.rank == UNREACHED_RANK);
        self.are_planed_leaves_on_disk.store(lacks_leaves && !self.planed.is_empty(), Relaxed);
        self.is_untidy |= !self.plan.left_out.is_empty() && !are_searches_paging;

        let mut cold = BTreeSet::new();
        let was_warm =
            |extent| old.extents.binary_search(extent).is_ok() && !self.cold.contains(extent);
        let first_new = |extent: &Extent| {
            let old_size = self.sizes.as_ref()?.get(&extent.segment).copied().unwrap_or(0);
            (old_size < extent.end).then_some(old_size)
        };
        for extent in self.plan.extents.iter().filter(|extent| !was_warm(extent)) {
            let first_new = first_new(extent);
            first_new
                .inspect(|&from| extent.advise(segments, from.max(extent.start), Advice::Warm));
            if first_new.is_none() || extent.is_whole() {
                cold.insert(*extent);
            }
        }
        // Left to itself, the kernel would as soon evict codes as the payloads that no longer fit.
        // Pages that aren't on the disk yet stay, so the next review evicts each extent once more.
        let mut evicted = Vec::new();
        for extent in self.plan.left_out.iter().filter(|extent| !extent.is_hot()) {
            evicted.extend(first_new(extent).map(|_| *extent));
            evicted.extend(old.extents.binary_search(extent).ok().map(|_| *extent));
        }
        let earlier = std::mem::replace(&mut self.evicted, evicted);
        for extent in earlier.iter().chain(&self.evicted) {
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
            touch_offered_memory();
            cold.extend(self.plan.kept().filter(|extent| !extent.touch(segments)));
            // The pages of past hits would fill the spare memory, and searches would have to reclaim it.
            let of_hits = if self.is_outlined { UNREACHED_RANK } else { TEXTS_RANK };
            let extents = self.plan.left_out.iter().filter(|it| it.rank == of_hits);
            extents.for_each(|it| it.advise(segments, it.start, Advice::Cold));
            (self.untouched_bytes, self.paged_bytes) = (0, paged_bytes());
        }
        if self.plan.is_tight && !are_searches_paging {
            for gone in texts_among(&self.plan.extents).filter(|it| it.uncached_bytes(segments) > 0)
            {
                // Linux takes a page that returns for a busy one, unless this makes it forget the page.
                gone.advise(segments, gone.start, Advice::Cold);
                cold.insert(*gone);
            }
        }
        self.sizes = Some(SEARCHED.into_iter().flat_map(|stream| segments.of(stream)).collect());
        self.cold = cold;
        self.tell_of_codes();
        self.watch_leaves(segments);
    }

    /// Starts loading the planned leaves.
    pub fn fetch_leaves(&self, segments: &SegmentFiles) {
        for extent in self.plan.extents.iter().filter(|extent| extent.rank == LEAVES_RANK) {
            let bytes =
                segments.file(extent.segment).map(|file| file.map(extent.start..extent.end));
            bytes.into_iter().flatten().for_each(|bytes| fetch(&bytes));
        }
    }

    fn tell_of_codes(&mut self) {
        self.awaits_codes &= self.cold.first().is_some_and(Extent::is_hot);
        let is_planned = !self.is_outlined && self.plan.holds_nearly_all_codes();
        self.are_codes_on_disk.store(self.awaits_codes || !is_planned, Relaxed);
    }

    /// Has the kernel notice reads of the leaves, if memory is tight and they are kept. A fault
    /// in such a file reads far around itself, so that begins only once they have been loaded.
    fn watch_leaves(&mut self, segments: &SegmentFiles) {
        let leaves = self.plan.kept().filter(|extent| extent.rank == LEAVES_RANK);
        let mut wanted = BTreeSet::from_iter(leaves.map(|extent| extent.segment));
        wanted.retain(|_| self.plan.is_tight);
        let unkept = self.plan.extents[self.plan.kept..].iter().chain(&self.plan.left_out);
        self.cold.iter().chain(unkept).for_each(|extent| _ = wanted.remove(&extent.segment));
        for number in wanted.symmetric_difference(&self.watched) {
            segments.file(*number).inspect(|file| file.watch_reads(wanted.contains(number)));
        }
        self.watched = wanted;
    }

    /// Evicts the leaves that have planes and no room, and queues as many of the codes that have gone
    /// as the free memory holds. Any more would only push others out.
    pub fn tidy(&mut self, segments: &SegmentFiles) {
        self.is_untidy = false;
        let is_planed =
            |extent: &&Extent| extent.rank == UNREACHED_RANK && !self.is_unreached(extent.segment);
        for extent in self.plan.left_out.iter().filter(is_planed) {
            extent.advise(segments, extent.start, Advice::Cold);
        }
        let gone = self.plan.refill(|extent| extent.uncached_bytes(segments));
        self.cold.extend(gone);
    }

    fn is_unreached(&self, segment: u32) -> bool {
        self.first_unreached.is_some_and(|first| segment >= first)
    }

    /// What searches read, the most valuable first, given where the blobs of the `leaves` lie.
    fn searched_extents<'a>(
        &self,
        segments: &SegmentFiles,
        leaves: impl Iterator<Item = &'a Location>,
    ) -> Vec<Extent> {
        if self.is_withheld {
            return Vec::new();
        }
        let scanned = (!self.planed.is_empty()).then(|| {
            let bare = leaves.filter(|it| !self.planed.contains(&(it.segment, it.offset)));
            FxHashSet::from_iter(bare.flat_map(|it| {
                let (first, end) = (it.range().start / HUGE_PAGE_BYTES, it.range().end);
                (first..end.div_ceil(HUGE_PAGE_BYTES)).map(|at| (it.segment, at * HUGE_PAGE_BYTES))
            }))
        });
        let mut extents = Vec::new();
        for (rank, stream) in SEARCHED.into_iter().enumerate() {
            for (segment, size) in segments.of(stream) {
                extents.extend((0..size).step_by(HUGE_PAGE_BYTES as usize).map(|start| {
                    let is_unread = self.is_unreached(segment)
                        || scanned.as_ref().is_some_and(|all| !all.contains(&(segment, start)));
                    let rank = match rank {
                        LEAVES_RANK if is_unread => UNREACHED_RANK,
                        CODES_RANK if self.is_outlined => UNREACHED_RANK,
                        TEXTS_RANK if self.is_outlined => CODES_RANK,
                        _ => rank,
                    };
                    Extent { rank, segment, start, end: size.min(start + HUGE_PAGE_BYTES) }
                }));
            }
        }
        extents.sort_unstable();
        extents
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

    /// Whether the plan has no room for some of a blob.
    pub fn leaves_out(&self, blob: &Location) -> bool {
        let mut extents = self.plan.left_out.iter().filter(|extent| extent.segment == blob.segment);
        extents.any(|extent| extent.start < blob.range().end)
    }

    pub fn is_starved(&self) -> bool {
        self.plan.is_starved
    }

    pub fn is_cold(&self) -> bool {
        !self.cold.is_empty()
    }

    /// Warms one extent. It queues no other, so warming ends even if the plan was too hopeful.
    pub fn warm(&mut self, segments: &SegmentFiles) {
        let Some(extent) = self.cold.pop_first() else { return };
        let advice = if extent.is_whole() { Advice::Hot } else { Advice::Warm };
        extent.advise(segments, extent.start, advice);
        if self.awaits_codes {
            self.tell_of_codes();
        }
        if extent.rank == LEAVES_RANK {
            self.watch_leaves(segments);
        }
        if self.cold.is_empty() && self.plan.is_tight {
            self.plan.kept().for_each(|extent| _ = extent.touch(segments));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: u64 = 1 << 20;

    /// How many MiB are planned and kept, of 8 brief, 2 of anchors, 220 of leaves, 600 of codes,
    /// 150 of texts and 100 of filters.
    fn planned_and_kept(limit_mib: u64, ahead_mib: RankBytes) -> (usize, usize) {
        let ranks = [8, 2, 220, 600, 150, 100].into_iter().enumerate();
        let extents = ranks.flat_map(|(rank, count)| {
            (0..count).map(move |segment| Extent { rank, segment, start: 0, end: MIB })
        });
        let (limit, ahead) = (limit_mib * MIB + SLACK_BYTES, ahead_mib.map(|mib| mib * MIB));
        let plan = Plan::new(extents.collect(), Some(limit), ahead);
        (plan.extents.len(), plan.kept)
    }

    #[test]
    fn leaves_and_codes_are_kept_if_they_fit_whole_and_nothing_is_loaded_when_little_fits() {
        let alone = |limit_mib| planned_and_kept(limit_mib, RankBytes::default());
        assert_eq!(alone(2000), (1080, 830));
        assert_eq!(alone(1000), (1000, 830));
        assert_eq!(alone(900), (900, 830));
        assert_eq!(alone(450), (450, 230));
        assert_eq!(alone(200), (0, 0));
    }

    #[test]
    fn codes_are_loaded_again_only_into_memory_that_searches_have_not_filled() {
        let code = |segment| Extent { rank: CODES_RANK, segment, start: 0, end: MIB };
        let limit = Some(80 * MIB + SLACK_BYTES);
        let plan = Plan::new((0..100).map(code).collect(), limit, RankBytes::default());
        let refilled = |unplanned_gap| {
            plan.refill(|extent| match extent.segment {
                ..30 => MIB,
                30..80 => 0,
                _ => unplanned_gap,
            })
        };
        assert_eq!(refilled(MIB), Vec::from_iter((0..30).map(code)));
        assert_eq!(refilled(MIB / 2), Vec::from_iter((0..20).map(code)));
    }

    #[test]
    fn what_other_indexes_need_more_comes_first() {
        assert_eq!(planned_and_kept(900, [0, 0, 0, 30, 100, 100, 100, 100]), (830, 830));
        assert_eq!(planned_and_kept(900, [0, 0, 30, 100, 100, 100, 100, 100]), (800, 230));
        assert_eq!(planned_and_kept(900, [1080; _]), (0, 0));
    }
}
