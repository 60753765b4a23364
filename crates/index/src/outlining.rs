//! When an index has [`Outlines`]: while its codes don't fit in memory, and those do.

use cellsync_host::Disk;

use crate::blob_store::BlobStore;
use crate::records::{Outlines, Records};

/// A smaller index's codes are too few to be what fills the memory.
const LEAST_ROWS: usize = 150_000;

/// The planes that outlines may have, the best first. Each one fewer doubles their error.
const PLANES: [usize; 3] = [4, 3, 2];

/// They must leave this much memory for all else, and a quarter as much as the process's heap, or the
/// kernel would keep taking their pages. They are dropped once a quarter of that has gone.
const SPARED_BYTES: u64 = 160 << 20;

/// What upkeep is to do about them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Step {
    /// With so many planes.
    Begin(usize),
    /// To new rows, or to those whose outlines the kernel has taken.
    Extend,
    Drop,
}

/// How a process's memory stands.
#[derive(Clone, Copy, Debug)]
struct Memory {
    cache: u64,
    heap: u64,
    /// The page cache that an index's codes and payloads would need.
    wanted: u64,
}

impl Memory {
    /// What must be left if the heap grows by so many `bytes`.
    fn spared(self, bytes: u64) -> u64 {
        SPARED_BYTES.max((self.heap + bytes) / 4)
    }

    /// The most planes that there is room for, given the `bytes` that each number takes.
    fn planes(self, bytes: impl Fn(usize) -> u64) -> Option<usize> {
        let fits = |&planes: &usize| self.cache >= bytes(planes) + self.spared(bytes(planes));
        PLANES.into_iter().find(fits).filter(|_| self.cache < self.wanted)
    }

    /// Whether outlines of so many `bytes` still have room, and the codes still wouldn't in their place.
    fn keeps(self, bytes: u64) -> bool {
        self.cache >= self.spared(0) / 4 * 3
            && self.cache.saturating_add(bytes) < self.wanted + SPARED_BYTES
    }
}

/// It begins only once the index `is_settled`.
pub(crate) fn next_step(
    records: &Records,
    store: &BlobStore,
    disk: &dyn Disk,
    is_settled: impl Fn() -> bool,
) -> Option<Step> {
    let memory = || Memory {
        cache: disk.cache_bytes(),
        heap: disk.heap_bytes(),
        wanted: store.bytes_up_to_codes() + store.payload_bytes(),
    };
    let (outlines, rows) = (&records.outlines, records.count());
    if !outlines.is_empty() {
        return match memory().keeps(outlines.bytes()) {
            true => outlines.lag(records.end()).then_some(Step::Extend),
            false => Some(Step::Drop),
        };
    }
    let codes_fit = records.are_codes_in_memory() || store.awaits_codes();
    if rows < LEAST_ROWS || codes_fit || store.is_loading() || !is_settled() {
        return None;
    }
    let bytes = |planes| (rows * Outlines::row_bytes(records.anchors().space(), planes)) as u64;
    memory().planes(bytes).map(Step::Begin)
}

impl Step {
    /// Nothing of it is stored, so it needs no commit.
    pub fn take(self, records: &mut Records, store: &mut BlobStore, disk: &dyn Disk) {
        match self {
            Step::Begin(planes) => {
                records.outlines = Outlines::new(records.anchors().space(), planes);
                records.derive_outlines(store, disk);
            }
            Step::Extend => records.derive_outlines(store, disk),
            Step::Drop => records.outlines = Outlines::default(),
        }
        store.set_outlined(!records.outlines.is_empty());
    }
}

#[cfg(test)]
mod tests;
