//! Fetching the next blocks while others are scanned. A scan waits on memory, not arithmetic.

/// Starts loading one of `steps` shares of `blocks` into the second-level cache.
///
/// A share is every `steps`th line, not a run of lines: loads from several pages at once give one
/// core about a fifth more bandwidth.
#[inline(always)]
pub(super) fn fetch(blocks: &[u8], step: usize, steps: usize) {
    let mut at = 64 * step;
    while let Some(line) = blocks.get(at) {
        let line = std::ptr::from_ref(line);
        #[cfg(target_arch = "x86_64")]
        // SAFETY: a prefetch never faults, and every x86-64 processor has it.
        unsafe {
            use std::arch::x86_64::{_MM_HINT_T1, _mm_prefetch};
            _mm_prefetch::<_MM_HINT_T1>(line.cast());
        }
        #[cfg(target_arch = "aarch64")]
        // SAFETY: a prefetch never faults, and changes no register or memory.
        unsafe {
            std::arch::asm!("prfm pldl2keep, [{}]", in(reg) line, options(nostack, readonly, preserves_flags));
        }
        at += 64 * steps;
    }
}
