//! One simulated file: what the page cache holds, and what the medium does.

use std::collections::BTreeSet;
use std::io;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use rand::RngExt;
use rand_chacha::ChaCha8Rng;

use super::lent::{Lender, Loan, Loans};
use crate::disk::{PAGE_BYTES, overwrites_lent_bytes, unreadable};

const SECTOR_BYTES: usize = 512;

#[derive(Clone, Debug)]
enum Change {
    Write { offset: usize, bytes: Vec<u8> },
    Resize(usize),
}

impl Change {
    fn apply(&self, content: &mut Vec<u8>) {
        match self {
            Change::Write { offset, bytes } => write(content, *offset, bytes),
            Change::Resize(size) => content.resize(*size, 0),
        }
    }
}

fn write(content: &mut Vec<u8>, offset: usize, bytes: &[u8]) {
    content.resize(content.len().max(offset + bytes.len()), 0);
    content[offset..][..bytes.len()].copy_from_slice(bytes);
}

#[derive(Debug, Default)]
pub(super) struct Inode {
    /// What a read sees.
    pub cached: Vec<u8>,
    durable: Vec<u8>,
    unsynced: Vec<Change>,
    /// Where each page that can't be read starts.
    bad_pages: BTreeSet<usize>,
    pub loans: Loans,
}

fn lose_page(loan: &Loan, start: usize) {
    if loan.damage(start..start + PAGE_BYTES, |_| 0) {
        loan.lender.lose_page(start);
    }
}

impl Inode {
    pub fn write(&mut self, offset: usize, bytes: &[u8]) {
        if !bytes.is_empty() {
            self.change(Change::Write { offset, bytes: bytes.to_vec() });
        }
    }

    pub fn resize(&mut self, size: usize) {
        self.bad_pages.retain(|&page| page < size);
        self.change(Change::Resize(size));
    }

    fn change(&mut self, change: Change) {
        change.apply(&mut self.cached);
        self.unsynced.push(change);
    }

    pub fn sync(&mut self) {
        self.unsynced.drain(..).for_each(|change| change.apply(&mut self.durable));
    }

    /// Lets some of the unsynced changes reach the medium, and forgets the rest. Reads still see
    /// them all, as they do on Linux after a failed fsync.
    pub fn sync_partly(&mut self, rng: &mut ChaCha8Rng) {
        let keep = survival_odds(rng);
        for change in self.unsynced.drain(..) {
            match change {
                Change::Write { mut offset, bytes } if rng.random_bool(keep.min(1.0 - keep)) => {
                    let head = (offset.next_multiple_of(SECTOR_BYTES) - offset).min(bytes.len());
                    let (head, rest) = bytes.split_at(head);
                    for sector in [head].into_iter().chain(rest.chunks(SECTOR_BYTES)) {
                        if rng.random() {
                            write(&mut self.durable, offset, sector);
                        }
                        offset += sector.len();
                    }
                    if rng.random() {
                        // The new size got there without the data.
                        write(&mut self.durable, offset, &[]);
                    }
                }
                whole if rng.random_bool(keep) => whole.apply(&mut self.durable),
                _ => {}
            }
        }
    }

    pub fn lose_power(&mut self, rng: &mut ChaCha8Rng) {
        self.sync_partly(rng);
        self.cached.clone_from(&self.durable);
    }

    pub fn break_page(&mut self, offset: usize) {
        let start = offset / PAGE_BYTES * PAGE_BYTES;
        if start < self.cached.len() {
            self.bad_pages.insert(start);
            self.loans.iter().for_each(|loan| lose_page(&loan, start));
        }
    }

    /// Turns some of the pages that it has lent into zeros, and stays whole itself.
    pub fn blank_lent_pages(&self, rng: &mut ChaCha8Rng) {
        let keep = survival_odds(rng);
        for start in (0..self.cached.len()).step_by(PAGE_BYTES).filter(|_| !rng.random_bool(keep)) {
            self.loans.iter().for_each(|loan| lose_page(&loan, start));
        }
    }

    pub fn mend_pages(&mut self) {
        self.bad_pages.clear();
    }

    fn bad_pages_in(&self, range: Range<usize>) -> impl Iterator<Item = usize> {
        let pages = self.bad_pages.range(range.start / PAGE_BYTES * PAGE_BYTES..range.end);
        pages.copied().filter(move |_| !range.is_empty())
    }

    pub fn check_readable(&self, range: Range<usize>) -> io::Result<()> {
        self.bad_pages_in(range).next().map_or(Ok(()), |_| Err(unreadable()))
    }

    /// A write mends the bad pages that it covers whole. To change part of one, it must read it.
    pub fn check_writable(&mut self, range: Range<usize>) -> io::Result<()> {
        let size = self.cached.len();
        self.bad_pages
            .retain(|&page| page < range.start || size.min(page + PAGE_BYTES) > range.end);
        self.check_readable(range)
    }

    /// Fails if `lender` has lent bytes from `offset` on.
    pub fn check_not_lent(&self, offset: usize, lender: &Arc<Lender>) -> io::Result<()> {
        let is_in_use =
            |loan: Arc<Loan>| loan.range.end > offset && Arc::ptr_eq(&loan.lender, lender);
        let is_lent = offset < self.cached.len() && self.loans.iter().any(is_in_use);
        if is_lent { Err(overwrites_lent_bytes()) } else { Ok(()) }
    }

    pub fn lend(&mut self, range: Range<usize>, lender: Arc<Lender>) -> Bytes {
        let (bytes, loan) = self.loans.lend(&self.cached, range.clone(), lender);
        let blank = loan.lender.blank_pages.lock().clone();
        self.bad_pages_in(range).chain(blank).for_each(|start| lose_page(&loan, start));
        bytes
    }

    pub fn flip_bit(&mut self, bit: usize) {
        for content in [&mut self.cached, &mut self.durable] {
            if let Some(byte) = content.get_mut(bit / 8) {
                *byte ^= 1 << (bit % 8);
            }
        }
    }
}

/// How likely each unsynced change is to survive. "None" and "all" would be too rare by chance.
pub(super) fn survival_odds(rng: &mut ChaCha8Rng) -> f64 {
    [0.0, 0.5, 0.8, 1.0][rng.random_range(0..4usize)]
}
