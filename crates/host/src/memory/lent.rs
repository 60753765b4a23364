//! The bytes that a simulated file has lent. They are copies, which damage can still reach.

#![allow(unsafe_code)]

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU8};
use std::sync::{Arc, OnceLock, Weak};

use bytes::Bytes;
use parking_lot::Mutex;

use crate::LostPages;

const ALIGNMENT: usize = 64;

/// What a file's handle shares with the bytes that it has lent.
#[derive(Debug, Default)]
pub(super) struct Lender {
    pub has_bad_sectors: AtomicBool,
    pub lost_pages: OnceLock<LostPages>,
    /// Where each page starts that it has lent as zeros. As in a real mapping, they stay so.
    pub blank_pages: Mutex<BTreeSet<usize>>,
}

impl Lender {
    pub fn lose_page(&self, start: usize) {
        self.has_bad_sectors.store(true, Relaxed);
        if self.blank_pages.lock().insert(start) {
            self.lost_pages.get().inspect(|lost| lost.note());
        }
    }
}

#[derive(Debug)]
pub(super) struct Loan {
    /// Where the bytes lie in the file.
    pub range: Range<usize>,
    pub lender: Arc<Lender>,
    /// The bytes, after `padding` that aligns them.
    memory: Vec<AtomicU8>,
    padding: usize,
}

impl Loan {
    /// Changes each of its bytes that lie in `range` of the file, and says whether there were any.
    pub fn damage(&self, range: Range<usize>, change: impl Fn(u8) -> u8) -> bool {
        let shared = range.start.max(self.range.start)..range.end.min(self.range.end);
        for offset in shared.clone() {
            let byte = &self.memory[self.padding + offset - self.range.start];
            byte.store(change(byte.load(Relaxed)), Relaxed);
        }
        !shared.is_empty()
    }
}

struct Borrowed(Arc<Loan>);

impl AsRef<[u8]> for Borrowed {
    fn as_ref(&self) -> &[u8] {
        let memory = &self.0.memory[self.0.padding..];
        // SAFETY: an `AtomicU8` is laid out as a `u8`. Only injected damage changes the bytes, just
        // as a real disk's does under a mapping, and only while no other thread reads them.
        unsafe { std::slice::from_raw_parts(memory.as_ptr().cast(), memory.len()) }
    }
}

/// One file's loans.
#[derive(Debug, Default)]
pub(super) struct Loans(Vec<Weak<Loan>>);

impl Loans {
    /// Lends `range` of a file's `content`.
    pub fn lend(
        &mut self,
        content: &[u8],
        range: Range<usize>,
        lender: Arc<Lender>,
    ) -> (Bytes, Arc<Loan>) {
        let mut memory: Vec<AtomicU8> = Vec::with_capacity(range.len() + ALIGNMENT);
        let padding = range.start.wrapping_sub(memory.as_ptr().addr()) % ALIGNMENT;
        memory.resize_with(padding, AtomicU8::default);
        memory.extend(content[range.clone()].iter().copied().map(AtomicU8::new));
        let loan = Arc::new(Loan { range, lender, memory, padding });
        if self.0.len() == self.0.capacity() {
            self.0.retain(|loan| loan.strong_count() > 0);
            self.0.reserve(self.0.len());
        }
        self.0.push(Arc::downgrade(&loan));
        (Bytes::from_owner(Borrowed(loan.clone())), loan)
    }

    /// Those that are still in use.
    pub fn iter(&self) -> impl Iterator<Item = Arc<Loan>> {
        self.0.iter().filter_map(Weak::upgrade)
    }
}
