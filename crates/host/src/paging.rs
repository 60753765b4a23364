//! Reading mapped bytes quickly when they may not be in memory.
//!
//! A page fault reads one page and waits for it. A reader who knows what comes next does far
//! better by asking for it all first. None of this changes what is read, so it needs no simulation.

use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use crate::real::system::{hints, read_ahead};

/// Waiting for one page takes about as long as asking for this many pieces does.
const FAULT_IN_FETCHES: f32 = 64.0;
/// A [`Paging`] goes by about this many of the latest pieces.
const RECENT_PIECES: f32 = 512.0;
const PAGE_BYTES: f32 = 4096.0;
/// Counting a batch's reads takes two system calls. So after this many batches that read nothing, only
/// one in that many is counted, until the process has been seen to read so many bytes elsewhere.
const QUIET_BATCHES: u32 = 8;
const COUNTED_ONE_IN: u32 = 32;
const ALERTING_BYTES: u64 = 64 << 10;

/// A quick disk serves a search's pages within this time.
const PATIENCE: Duration = Duration::from_millis(1);

/// Starts loading mapped bytes from the disk, and returns at once. It costs a system call.
pub fn fetch(bytes: &[u8]) {
    read_ahead(addresses_of(bytes));
}

/// Starts a [`Fetch`] of many pieces, and returns how many bytes it has asked for.
pub fn fetch_all<'a>(pieces: impl IntoIterator<Item = &'a [u8]>, gap_bytes: usize) -> usize {
    let fetch = Fetch::new(pieces, gap_bytes);
    fetch.start();
    fetch.0.iter().map(Range::len).sum()
}

/// Returns once some fetched pieces are in memory. It keeps its core at first, since a thread that
/// sleeps may then wait milliseconds for background work to give the core back.
#[allow(clippy::disallowed_methods, reason = "no result depends on how it waits")]
pub fn wait_for<'a>(pieces: impl IntoIterator<Item = &'a [u8]>) {
    let started = Instant::now();
    for piece in pieces.into_iter().filter(|piece| !piece.is_empty()) {
        while started.elapsed() < PATIENCE && !hints::uncached_runs(piece).is_empty() {
            std::hint::spin_loop();
        }
        std::hint::black_box(piece[0] | piece[piece.len() - 1]);
    }
}

/// A [`fetch`] of many pieces. It does no harm once they are unmapped, so any thread may start it later.
#[derive(Debug)]
pub struct Fetch(Vec<Range<usize>>);

impl Fetch {
    /// Pieces that lie within `gap_bytes` of each other share one request.
    pub fn new<'a>(pieces: impl IntoIterator<Item = &'a [u8]>, gap_bytes: usize) -> Fetch {
        let pieces = pieces.into_iter().filter(|piece| !piece.is_empty());
        let mut ranges: Vec<_> = pieces.map(addresses_of).collect();
        ranges.sort_unstable_by_key(|range| range.start);
        ranges.dedup_by(|next, merged| {
            let is_near = next.start.saturating_sub(merged.end) <= gap_bytes;
            if is_near {
                merged.end = merged.end.max(next.end);
            }
            is_near
        });
        Fetch(ranges)
    }

    /// Asks the disk for the pieces.
    pub fn start(&self) {
        self.0.iter().cloned().for_each(read_ahead);
    }
}

fn addresses_of(bytes: &[u8]) -> Range<usize> {
    bytes.as_ptr().addr()..bytes.as_ptr().addr() + bytes.len()
}

static PAGED_BYTES: AtomicU64 = AtomicU64::new(0);

/// How many bytes all of this process's [`Paging`]s have seen read from the disk. Only Linux and
/// Android tell such reads from other page faults, so elsewhere it stays zero.
pub fn paged_bytes() -> u64 {
    PAGED_BYTES.load(Relaxed)
}

/// Tells whether [`fetch`] is worth its cost for one kind of data, from how often that was on the disk.
#[derive(Clone, Copy, Debug, Default)]
pub struct Paging {
    pages_per_piece: f32,
    /// How many batches have passed since one was seen to read from the disk.
    quiet_batches: u32,
    /// [`paged_bytes`] after the last batch that was counted.
    paged_bytes: u64,
}

impl Paging {
    /// Runs `work`, which reads so many `pieces` on this thread, and tells it whether to fetch them first.
    pub fn watch<T>(&mut self, pieces: usize, work: impl FnOnce(bool) -> T) -> T {
        if hints::COUNTS_DISK_READS && !self.counts_next_batch(paged_bytes()) {
            return work(false);
        }
        self.count(pieces, work).0
    }

    /// Runs `work`, which fetches the pieces that the next [`Paging::watch`] will read. Returns
    /// whether it was seen to ask the disk for any.
    pub fn watch_ahead(&mut self, work: impl FnOnce()) -> bool {
        self.count(0, |_| work()).1 > 0
    }

    /// Also returns how many bytes `work` had loaded.
    fn count<T>(&mut self, pieces: usize, work: impl FnOnce(bool) -> T) -> (T, u64) {
        // A needless fetch costs a system call, and a missing one a wait for the disk.
        let Some(before) = hints::loaded_bytes() else { return (work(true), 0) };
        let outcome = work(self.is_likely());
        let bytes = hints::loaded_bytes().map_or(0, |after| after.saturating_sub(before));
        if bytes > 0 && hints::COUNTS_DISK_READS {
            PAGED_BYTES.fetch_add(bytes, Relaxed);
        }
        self.paged_bytes = paged_bytes();
        self.note(pieces as f32, bytes as f32 / PAGE_BYTES);
        (outcome, bytes)
    }

    fn counts_next_batch(&mut self, paged_bytes: u64) -> bool {
        self.quiet_batches = self.quiet_batches.wrapping_add(1);
        self.is_likely()
            || self.quiet_batches <= QUIET_BATCHES
            || self.quiet_batches.is_multiple_of(COUNTED_ONE_IN)
            || paged_bytes >= self.paged_bytes + ALERTING_BYTES
    }

    /// Whether the data has lately been on the disk often enough to fetch it.
    pub fn is_likely(self) -> bool {
        self.pages_per_piece * FAULT_IN_FETCHES > 1.0
    }

    fn note(&mut self, pieces: f32, pages: f32) {
        if pages > 0.0 {
            self.quiet_batches = 0;
        }
        let recent = self.pages_per_piece * RECENT_PIECES;
        self.pages_per_piece = ((recent + pages) / (RECENT_PIECES + pieces)).min(1.0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn few_batches_are_counted_until_the_process_reads_from_the_disk() {
        let counted = |paging: &mut Paging, batches, paged_bytes| {
            (0..batches).filter(|_| paging.counts_next_batch(paged_bytes)).count()
        };
        let paging = &mut Paging::default();
        assert!((20..50).contains(&counted(paging, 1000, 0)));
        assert_eq!(counted(paging, 1, 1 << 20), 1);
        paging.note(200.0, 1.0);
        assert_eq!(counted(paging, 8, 0), 8);
    }

    #[test]
    fn a_few_stray_reads_start_no_fetching_and_a_cold_file_does_at_once() {
        let mut paging = Paging::default();
        for _ in 0..100 {
            paging.note(200.0, 2.0);
            assert!(!paging.is_likely());
        }
        paging.note(16.0, 16.0);
        assert!(paging.is_likely());
        (0..5).for_each(|_| paging.note(200.0, 0.0));
        assert!(!paging.is_likely());
    }
}
