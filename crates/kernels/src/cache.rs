//! Hints to the processor's caches.

/// Starts loading every cache line of `data`.
#[inline(always)]
pub fn prefetch<T>(data: &[T]) {
    let start = data.as_ptr().cast::<u8>();
    let skew = start.addr() % 64;
    for offset in (0..skew + size_of_val(data)).step_by(64) {
        prefetch_line(start.wrapping_sub(skew).wrapping_add(offset));
    }
}

/// Starts loading the first cache line of `data`.
///
/// A prefetch holds up the instructions behind it until its page has been looked up, and in a large
/// index that takes longer than the load. A tight loop of these has many pages looked up at once.
#[inline(always)]
pub fn prefetch_start<T>(data: &[T]) {
    prefetch_line(data.as_ptr().cast());
}

/// [`prefetch_start`] for both ends of `bytes`, which may lie in two pages.
#[inline(always)]
pub fn prefetch_ends(bytes: &[u8]) {
    prefetch_at(bytes, 0);
    prefetch_at(bytes, bytes.len().saturating_sub(1));
}

/// Starts loading the cache line at an offset from the start of `bytes`. It may lie past their end.
#[inline(always)]
pub(crate) fn prefetch_at(bytes: &[u8], offset: usize) {
    prefetch_line(bytes.as_ptr().wrapping_add(offset));
}

#[inline(always)]
pub(crate) fn prefetch_line(line: *const u8) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: a prefetch never faults, and every x86-64 processor has it.
    unsafe {
        use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
        _mm_prefetch::<_MM_HINT_T0>(line.cast());
    }
    #[cfg(target_arch = "aarch64")]
    // SAFETY: a prefetch never faults, and changes no register or memory.
    unsafe {
        std::arch::asm!("prfm pldl1keep, [{}]", in(reg) line, options(nostack, readonly, preserves_flags));
    }
}
