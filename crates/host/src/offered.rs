//! Memory that can be *offered*: the kernel then takes its pages as it does the page cache's, and
//! leaves zeros in their place.
//!
//! Bytes that change at any moment can't be lent as `&[u8]`. So they are only copied out, by atomic
//! loads, and the reader learns afterwards whether the copy is sound.

use std::ops::Range;
use std::sync::atomic::Ordering::{Acquire, Relaxed};
use std::sync::atomic::{AtomicU64, fence};
use std::sync::{Arc, Weak};

use memmap2::MmapRaw;
use parking_lot::Mutex;

use crate::AnonymousMemory;
use crate::anonymous::Pinned;
use crate::disk::PAGE_BYTES;

const WORD_BYTES: usize = size_of::<u64>();

static OFFERED: Mutex<Vec<Weak<OfferedMemory>>> = Mutex::new(Vec::new());

/// Memory that is no longer written, and is fit for [`crate::Disk::offer_memory`].
#[derive(Debug)]
pub struct OfferedMemory {
    mapping: MmapRaw,
    used: Range<usize>,
    /// Until the kernel has accepted it.
    #[cfg_attr(not(any(target_os = "linux", target_os = "android")), allow(dead_code))]
    pinned: Mutex<Option<Pinned>>,
}

impl From<AnonymousMemory> for OfferedMemory {
    fn from(AnonymousMemory { mapping, used, pinned }: AnonymousMemory) -> OfferedMemory {
        OfferedMemory { mapping: mapping.into(), used, pinned: Some(pinned).into() }
    }
}

impl OfferedMemory {
    /// Its size.
    pub fn bytes(&self) -> usize {
        self.used.len()
    }

    /// A `range` of whole words that is no longer than a page. Neither its first word nor its last
    /// may have been written as zero.
    #[inline]
    pub fn piece(&self, range: Range<usize>) -> Piece<'_> {
        debug_assert!(range.len() <= PAGE_BYTES);
        debug_assert!((range.start | range.end).is_multiple_of(WORD_BYTES));
        Piece(&self.words()[range.start / WORD_BYTES..range.end / WORD_BYTES])
    }

    #[inline]
    #[allow(unsafe_code)]
    fn words(&self) -> &[Word] {
        // SAFETY: the bytes start at a page, and stay mapped while `self` lives. Nothing else refers
        // to them, and atomic words may change under a shared reference.
        unsafe {
            let start = self.mapping.as_mut_ptr().add(self.used.start);
            std::slice::from_raw_parts(start.cast(), self.used.len() / WORD_BYTES)
        }
    }

    /// Has the kernel take its pages now, as it would if memory ran short.
    #[doc(hidden)]
    pub fn page_out(&self) {
        #[cfg(any(target_os = "linux", target_os = "android"))]
        self.advise(crate::real::system::hints::MADV_PAGEOUT);
    }

    /// Returns whether the kernel has accepted it.
    #[cfg(any(target_os = "linux", target_os = "android"))]
    pub(crate) fn offer(self: &Arc<Self>) -> bool {
        // Before Linux 4.12, a system with no swap takes the pages at once.
        static IS_LAZY: std::sync::LazyLock<bool> = std::sync::LazyLock::new(|| {
            let mut page = AnonymousMemory::zeroed(WORD_BYTES);
            page[0] = 1;
            let page = OfferedMemory::from(page);
            page.advise(libc::MADV_FREE) && page.piece(0..WORD_BYTES).is_whole()
        });
        // Its huge pages stay. But small ones that the kernel later copied into one would be plain heap again.
        self.advise(libc::MADV_NOHUGEPAGE);
        let is_accepted = *IS_LAZY && self.advise(libc::MADV_FREE);
        if is_accepted && self.pinned.lock().take().is_some() {
            let mut all = OFFERED.lock();
            all.retain(|memory| memory.strong_count() > 0);
            all.push(Arc::downgrade(self));
        }
        is_accepted
    }

    #[cfg(any(target_os = "linux", target_os = "android"))]
    #[allow(unsafe_code)]
    fn advise(&self, advice: i32) -> bool {
        // SAFETY: the pages stay mapped. At most they turn to zeros, which their readers expect.
        unsafe { libc::madvise(self.mapping.as_mut_ptr().cast(), self.mapping.len(), advice) == 0 }
    }
}

/// Eight bytes of an [`OfferedMemory`].
#[derive(Debug)]
#[repr(transparent)]
pub struct Word(AtomicU64);

impl Word {
    #[inline]
    fn get(&self) -> u64 {
        self.0.load(Relaxed)
    }
}

/// See [`OfferedMemory::piece`].
#[derive(Clone, Copy, Debug)]
pub struct Piece<'a>(&'a [Word]);

impl<'a> Piece<'a> {
    /// Its size.
    #[inline]
    pub fn bytes(self) -> usize {
        size_of_val(self.0)
    }

    /// The words that have its first `bytes`, for prefetching.
    #[inline]
    pub fn head(self, bytes: usize) -> &'a [Word] {
        &self.0[..bytes.div_ceil(WORD_BYTES)]
    }

    /// Its first word, or zeros.
    #[inline]
    pub fn first_word(self) -> [u8; WORD_BYTES] {
        self.0[0].get().to_ne_bytes()
    }

    /// Copies as many of its first words as the `copy` holds. Returns whether they are as written.
    #[inline]
    #[must_use]
    pub fn copy_to(self, copy: &mut [u8]) -> bool {
        for (bytes, word) in copy.as_chunks_mut().0.iter_mut().zip(self.0) {
            *bytes = word.get().to_ne_bytes();
        }
        // A page that has gone never returns, so a look after the reads vouches for them.
        fence(Acquire);
        self.is_whole()
    }

    /// Whether the kernel has taken none of it so far.
    #[inline]
    pub fn is_whole(self) -> bool {
        let (Some(first), Some(last)) = (self.0.first(), self.0.last()) else { return false };
        let page = |word| std::ptr::from_ref::<Word>(word).addr() / PAGE_BYTES;
        first.get() != 0 && (page(first) == page(last) || last.get() != 0)
    }
}

fn offered() -> Vec<Arc<OfferedMemory>> {
    OFFERED.lock().iter().filter_map(Weak::upgrade).collect()
}

/// How much the kernel has accepted from this process, whether or not it has taken it.
pub(crate) fn offered_bytes() -> u64 {
    offered().iter().map(|memory| memory.bytes() as u64).sum()
}

/// Reads every offered page, so that the kernel takes those that nobody has read first.
pub fn touch_offered_memory() {
    for memory in offered() {
        let firsts = memory.words().iter().step_by(PAGE_BYTES / WORD_BYTES);
        std::hint::black_box(firsts.fold(0, |all, word| all | word.get()));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_copy_is_sound_unless_a_page_that_it_came_from_has_gone() {
        let mut memory = AnonymousMemory::zeroed(3 * PAGE_BYTES);
        memory.fill(1);
        memory[PAGE_BYTES..2 * PAGE_BYTES].fill(0);
        let (memory, mut copy) = (OfferedMemory::from(memory), [0; 200]);
        for start in (0..memory.bytes() - 200).step_by(WORD_BYTES) {
            let is_sound = memory.piece(start..start + 200).copy_to(&mut copy);
            assert_eq!(is_sound, copy == [1; 200], "{start}");
            assert_eq!(is_sound, start + 200 <= PAGE_BYTES || start >= 2 * PAGE_BYTES);
        }
    }
}
