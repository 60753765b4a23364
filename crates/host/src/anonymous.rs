//! Memory in a mapping of its own. It can have huge pages, and goes back to the system at once.

use std::ops::{Deref, DerefMut, Range};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use memmap2::MmapMut;

use crate::HUGE_PAGE_BYTES;

static PINNED_BYTES: AtomicU64 = AtomicU64::new(0);

/// How much such memory the process has, but for what the kernel may take.
pub(crate) fn pinned_bytes() -> u64 {
    PINNED_BYTES.load(Relaxed)
}

/// Bytes that count towards [`pinned_bytes`] while this lives.
#[derive(Debug)]
pub(crate) struct Pinned(u64);

impl Pinned {
    fn new(bytes: u64) -> Pinned {
        PINNED_BYTES.fetch_add(bytes, Relaxed);
        Pinned(bytes)
    }
}

impl Drop for Pinned {
    fn drop(&mut self) {
        PINNED_BYTES.fetch_sub(self.0, Relaxed);
    }
}

/// Bytes that start at a page.
#[derive(Debug)]
pub struct AnonymousMemory {
    pub(crate) mapping: MmapMut,
    pub(crate) used: Range<usize>,
    pub(crate) pinned: Pinned,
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
        AnonymousMemory { mapping, used: start..start + bytes, pinned: Pinned::new(bytes as u64) }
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
