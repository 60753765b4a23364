//! Memory in a mapping of its own. It can have huge pages, goes back to the system at once, and can be
//! *offered*: the kernel then takes its pages as it does the page cache's, and leaves zeros in their place.

use std::ops::{Deref, DerefMut, Range};
use std::sync::atomic::{Ordering::Acquire, fence};
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use memmap2::MmapMut;
use parking_lot::Mutex;

use crate::disk::PAGE_BYTES;
use crate::{HUGE_PAGE_BYTES, Instant};

static OFFERED: Mutex<Vec<Weak<AnonymousMemory>>> = Mutex::new(Vec::new());

/// Bytes that start at a page.
#[derive(Debug)]
pub struct AnonymousMemory {
    mapping: MmapMut,
    used: Range<usize>,
    offered_at: OnceLock<Instant>,
}

impl AnonymousMemory {
    /// So many zeros.
    pub fn zeroed(bytes: usize) -> AnonymousMemory {
        let huge = HUGE_PAGE_BYTES as usize;
        let spare = if bytes >= huge { huge } else { 0 };
        let mapping = MmapMut::map_anon(bytes + spare).expect("there is memory for them");
        let start = mapping.as_ptr().align_offset(spare.max(1));
        // A search reads a little of every plane and a few scattered codes, so finding pages takes
        // much of its time. Only whole huge pages are asked for, so that none is half empty.
        #[cfg(target_os = "linux")]
        let _ = mapping.advise_range(memmap2::Advice::HugePage, start, bytes / huge * huge);
        AnonymousMemory { mapping, used: start..start + bytes, offered_at: OnceLock::new() }
    }

    /// Whether the kernel was offered it less than so long ago.
    pub fn was_offered_within(&self, time: Duration) -> bool {
        self.offered_at.get().is_some_and(|at| at.elapsed() < time)
    }

    /// Whether all that has been read from a `range` of offered memory was as written. The range must be no
    /// longer than a page, and have been written with no zero at either end.
    #[inline]
    #[allow(unsafe_code)]
    pub fn is_still_whole(&self, range: Range<usize>) -> bool {
        debug_assert!(range.len() <= PAGE_BYTES);
        // A page that has gone never returns, so a look after the reads vouches for them.
        fence(Acquire);
        let next_page = (range.end - 1) / PAGE_BYTES > range.start / PAGE_BYTES;
        let ends = [range.start, if next_page { range.end - 1 } else { range.start }];
        // SAFETY: each is a reference to a byte.
        ends.iter().all(|&at| unsafe { std::ptr::read_volatile(&self[at]) } != 0)
    }

    #[cfg(any(target_os = "linux", target_os = "android"))]
    pub(crate) fn offer(self: &Arc<Self>) {
        // Before Linux 4.12, a system with no swap takes the pages at once.
        static IS_LAZY: std::sync::LazyLock<bool> = std::sync::LazyLock::new(|| {
            let mut page = AnonymousMemory::zeroed(1);
            page[0] = 1;
            page.free_lazily() && page.is_still_whole(0..1)
        });
        if *IS_LAZY && self.free_lazily() {
            self.offered_at.get_or_init(Instant::now);
            let mut all = OFFERED.lock();
            all.retain(|memory| memory.strong_count() > 0);
            all.push(Arc::downgrade(self));
        }
    }

    #[cfg(any(target_os = "linux", target_os = "android"))]
    #[allow(unsafe_code)]
    fn free_lazily(&self) -> bool {
        let (start, len) = (self.mapping.as_ptr().cast_mut().cast(), self.mapping.len());
        // SAFETY: the pages stay mapped, and hold only plain bytes. They may turn to zeros under a reader,
        // as an unreadable page of a mapped file does.
        unsafe {
            // Its huge pages stay. But small ones that the kernel later copied into one would be plain heap again.
            libc::madvise(start, len, libc::MADV_NOHUGEPAGE);
            libc::madvise(start, len, libc::MADV_FREE) == 0
        }
    }
}

fn offered() -> Vec<Arc<AnonymousMemory>> {
    OFFERED.lock().iter().filter_map(Weak::upgrade).collect()
}

/// How much this process has offered.
#[cfg(any(target_os = "linux", target_os = "android"))]
pub(crate) fn offered_bytes() -> u64 {
    offered().iter().map(|memory| memory.len() as u64).sum()
}

/// Reads every offered page, so that the kernel takes those that nobody has read first.
pub fn touch_offered_memory() {
    for memory in offered() {
        std::hint::black_box(memory.iter().step_by(PAGE_BYTES).fold(0, |all, byte| all | byte));
    }
}

impl Deref for AnonymousMemory {
    type Target = [u8];

    #[inline]
    fn deref(&self) -> &[u8] {
        &self.mapping[self.used.clone()]
    }
}

impl DerefMut for AnonymousMemory {
    fn deref_mut(&mut self) -> &mut [u8] {
        &mut self.mapping[self.used.clone()]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_range_is_whole_unless_a_page_that_it_lies_in_has_gone() {
        let mut memory = AnonymousMemory::zeroed(3 * PAGE_BYTES);
        memory.fill(1);
        memory[PAGE_BYTES..2 * PAGE_BYTES].fill(0);
        for start in 0..memory.len() - 200 {
            let range = start..start + 200;
            assert_eq!(memory.is_still_whole(range.clone()), !memory[range].contains(&0));
        }
    }
}
