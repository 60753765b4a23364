//! Reading mapped bytes quickly when they may not be in memory.
//!
//! A page fault reads one page and waits for it. A reader who knows what comes next does far
//! better by asking for it all first. None of this changes what is read, so it needs no simulation.

use crate::real::{advise_memory, system};

/// The kernel cuts a longer request to read ahead down to the device's limit.
const REQUEST_BYTES: usize = 128 << 10;
/// How many rounds a [`Paging`] stays on after the last one that read from the disk.
const PATIENCE_ROUNDS: u32 = 8;

/// Starts loading mapped bytes from the disk, and returns at once. It costs a system call.
pub fn fetch(bytes: &[u8]) {
    bytes.chunks(REQUEST_BYTES).for_each(|piece| _ = advise_memory(piece, libc::MADV_WILLNEED));
}

/// Waits for mapped bytes, and has them outlast the pages that are only read. It costs system calls.
pub fn keep(bytes: &[u8]) {
    system::promote(bytes);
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
        let before = std::mem::replace(&mut self.blocks_read, system::blocks_read());
        let has_read = before != self.blocks_read;
        self.rounds_left =
            if has_read { PATIENCE_ROUNDS } else { self.rounds_left.saturating_sub(1) };
        self.rounds_left > 0
    }
}
