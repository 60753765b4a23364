//! The allocator: mimalloc for a node and the load's drivers, and the system's for every other command.
//!
//! Under thousands of TLS connections, glibc's takes a quarter of a node's time. A tablet keeps the
//! system's, so that its heap is what an app that links the library would see.

#![allow(unsafe_code, reason = "an allocator can't be written without it")]

use std::alloc::{GlobalAlloc, Layout, System};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use libmimalloc_sys::{mi_any_heap_contains, mi_collect};
use mimalloc::MiMalloc;

const RELEASE_INTERVAL: Duration = Duration::from_secs(5);

#[global_allocator]
static ALLOCATOR: Switchable = Switchable(AtomicBool::new(false));

/// Takes all later allocations from mimalloc.
pub fn use_mimalloc() {
    ALLOCATOR.0.store(true, Relaxed);
    // It gives memory back only while more is freed, so an idle node would keep an import's.
    std::thread::spawn(|| {
        loop {
            std::thread::sleep(RELEASE_INTERVAL);
            // SAFETY: it releases only free memory, and any thread may call it.
            unsafe { mi_collect(true) };
        }
    });
}

/// Whether it has been switched to mimalloc. It is never switched back.
struct Switchable(AtomicBool);

impl Switchable {
    fn current(&self) -> &dyn GlobalAlloc {
        if self.0.load(Relaxed) { &MiMalloc } else { &System }
    }

    /// The allocator that a block came from. Whoever holds one of mimalloc's has seen the switch,
    /// since that came before the block did.
    fn owner(&self, block: *mut u8) -> &dyn GlobalAlloc {
        // SAFETY: mimalloc only looks the address up, and allows any.
        let is_mimallocs = self.0.load(Relaxed) && unsafe { mi_any_heap_contains(block.cast()) };
        if is_mimallocs { &MiMalloc } else { &System }
    }
}

// SAFETY: each call goes unchanged to one of two allocators, and a block always back to its own.
unsafe impl GlobalAlloc for Switchable {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller keeps the same contract.
        unsafe { self.current().alloc(layout) }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller keeps the same contract.
        unsafe { self.current().alloc_zeroed(layout) }
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        // SAFETY: the caller keeps the same contract, and the block is its owner's.
        unsafe { self.owner(block).realloc(block, layout, size) }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        // SAFETY: the caller keeps the same contract, and the block is its owner's.
        unsafe { self.owner(block).dealloc(block, layout) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn blocks_of_any_size_go_back_to_their_own_allocator_after_the_switch() {
        let sizes = [1, 100, 5000, 1 << 20, 40 << 20, 3 << 29];
        let mut blocks = Vec::from(sizes.map(|size| vec![0u8; size]));
        use_mimalloc();
        blocks.extend(sizes.map(|size| vec![0u8; size]));
        for (at, block) in blocks.iter_mut().enumerate() {
            // SAFETY: as in `owner`.
            assert_eq!(unsafe { mi_any_heap_contains(block.as_ptr().cast()) }, at >= sizes.len());
            block[0] = 7;
            block.truncate(1);
            block.shrink_to_fit();
            assert_eq!(block[..], [7]);
        }
    }
}
