//! Numbers the distinct terms of a shard in the making.
//!
//! A general hash map spent half of all the indexing time waiting for memory. This one takes terms in
//! batches, so that their waits overlap.

use std::hash::BuildHasher;

use cellsync_kernels::prefetch_start;
use rustc_hash::FxBuildHasher;

use crate::words::Term;

const EMPTY: u32 = u32::MAX;

/// A term in a field.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct FieldTerm {
    pub term: Term,
    pub field: u32,
    hash: u32,
}

impl FieldTerm {
    #[inline]
    pub fn new(term: Term, field: u32) -> FieldTerm {
        FieldTerm { term, field, hash: FxBuildHasher.hash_one((term, field)) as u32 }
    }
}

#[derive(Default)]
pub(super) struct Vocabulary {
    /// By number.
    pub terms: Vec<FieldTerm>,
    /// Their numbers, by hash with linear probing. At most half are taken.
    slots: Vec<u32>,
}

impl Vocabulary {
    /// Appends the number of each of `batch`. A new term gets the next one.
    pub fn number(&mut self, batch: &[FieldTerm], numbers: &mut Vec<u32>) {
        self.reserve(batch.len());
        batch.iter().for_each(|term| prefetch_start(&self.slots[self.home(term)..]));
        for term in batch {
            let number = self.slots[self.home(term)] as usize;
            prefetch_start(&self.terms[number.min(self.terms.len())..]);
        }
        numbers.extend(batch.iter().map(|term| {
            let slot = self.probe(term, |number| self.terms[number] == *term);
            if self.slots[slot] == EMPTY {
                self.slots[slot] = self.terms.len() as u32;
                self.terms.push(*term);
            }
            self.slots[slot]
        }));
    }

    fn reserve(&mut self, more: usize) {
        let needed = 2 * (self.terms.len() + more);
        if self.slots.len() < needed {
            self.slots = vec![EMPTY; needed.next_power_of_two()];
            for (number, term) in (0..).zip(&self.terms) {
                let slot = self.probe(term, |_| false);
                self.slots[slot] = number;
            }
        }
    }

    fn home(&self, term: &FieldTerm) -> usize {
        term.hash as usize & (self.slots.len() - 1)
    }

    /// The first slot from a term's home on that is empty, or whose number `is_wanted`.
    #[inline]
    fn probe(&self, term: &FieldTerm, is_wanted: impl Fn(usize) -> bool) -> usize {
        let mut slot = self.home(term);
        while self.slots[slot] != EMPTY && !is_wanted(self.slots[slot] as usize) {
            slot = (slot + 1) & (self.slots.len() - 1);
        }
        slot
    }
}
