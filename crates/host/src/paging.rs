//! Reading mapped bytes quickly when they may not be in memory.
//!
//! A page fault reads one page and waits for it. A reader who knows what comes next does far
//! better by asking for it all first. None of this changes what is read, so it needs no simulation.

use std::cell::Cell;
use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use crate::real::{read_ahead, system};

/// The kernel cuts a request to read ahead down to the device's limit, which lies between these.
const REQUEST_BYTES: [usize; 2] = [2 << 20, 128 << 10];
/// The unit in which the system counts a thread's reads.
const BLOCK_BYTES: u64 = 512;
/// How many rounds a [`Paging`] stays on after the last one that read from the disk.
const PATIENCE_ROUNDS: u32 = 8;

/// Starts loading mapped bytes from the disk, and returns at once. It costs a system call.
pub fn fetch(bytes: &[u8]) {
    fetch_addresses(addresses_of(bytes));
}

/// [`fetch`] for many pieces. Those that lie within `gap_bytes` of each other share one request.
/// Returns how many bytes it has asked for.
pub fn fetch_all<'a>(pieces: impl IntoIterator<Item = &'a [u8]>, gap_bytes: usize) -> usize {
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
    ranges.iter().cloned().for_each(fetch_addresses);
    ranges.iter().map(Range::len).sum()
}

fn addresses_of(bytes: &[u8]) -> Range<usize> {
    bytes.as_ptr().addr()..bytes.as_ptr().addr() + bytes.len()
}

fn fetch_addresses(range: Range<usize>) {
    // Long requests are fewer, and the short ones then ask only for what those were denied.
    for (len, skip) in REQUEST_BYTES.into_iter().zip([0, 1]) {
        for start in range.clone().step_by(len).skip(skip) {
            read_ahead(start..range.end.min(start.saturating_add(len)));
        }
    }
}

static PAGED_BYTES: AtomicU64 = AtomicU64::new(0);

thread_local! {
    /// The blocks that this thread has read inside [`Paging::apart`].
    static BLOCKS_APART: Cell<i64> = const { Cell::new(0) };
}

fn blocks_read() -> i64 {
    system::blocks_read() - BLOCKS_APART.get()
}

/// How many bytes all of this process's [`Paging`]s have seen read from the disk.
pub fn paged_bytes() -> u64 {
    PAGED_BYTES.load(Relaxed)
}

/// Tells one thread whether [`fetch`] is worth its cost, from whether it has waited on the disk.
#[derive(Debug, Default)]
pub struct Paging {
    blocks_read: i64,
    rounds_left: u32,
}

impl Paging {
    /// Begins a round of work, such as a search, and says whether recent ones read from the disk.
    pub fn is_likely(&mut self) -> bool {
        let now = blocks_read();
        let before = std::mem::replace(&mut self.blocks_read, now);
        self.end_round(now - before);
        self.rounds_left > 0
    }

    /// Runs a round of `work` on bytes that may be on the disk while all others are in memory. It
    /// is told whether recent rounds read from the disk, and no other `Paging` sees what it reads.
    pub fn apart<T>(&mut self, work: impl FnOnce(bool) -> T) -> T {
        let before = blocks_read();
        let outcome = work(self.rounds_left > 0);
        let blocks = blocks_read() - before;
        BLOCKS_APART.set(BLOCKS_APART.get() + blocks);
        self.end_round(blocks);
        outcome
    }

    fn end_round(&mut self, blocks_read: i64) {
        self.rounds_left = self.rounds_left.saturating_sub(1);
        if blocks_read > 0 {
            self.rounds_left = PATIENCE_ROUNDS;
            PAGED_BYTES.fetch_add(blocks_read as u64 * BLOCK_BYTES, Relaxed);
        }
    }
}
