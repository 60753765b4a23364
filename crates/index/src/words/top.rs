//! The rows with the highest sums of weights, where each weight comes with a bitmap of rows.
//!
//! A common word is in too many rows to visit each. So a kernel finds those that beat the worst so
//! far, thousands at a time, and only they are visited.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use cellsync_kernels::Isa;
use cellsync_kernels::bitmaps::{Adder, Lanes};

use super::term::BREVITY_BITS;
use crate::records::field_index::Bitmap;
use crate::records::{Row, is_set, set_bits};

pub(super) struct Top {
    /// The worst is on top. Of equal rows, the later is worse.
    heap: BinaryHeap<(Reverse<u32>, Row)>,
    wanted: usize,
    adder: Adder,
}

impl Top {
    pub fn new(wanted: usize) -> Top {
        Top { heap: BinaryHeap::new(), wanted, adder: Adder::default() }
    }

    /// The sum that a later row must beat. Brevity alone never does.
    pub fn threshold(&self) -> u32 {
        let worst = self.heap.peek().filter(|_| self.heap.len() >= self.wanted);
        worst.map_or((1 << BREVITY_BITS) - 1, |&(Reverse(sum), _)| sum)
    }

    pub fn offer(&mut self, row: Row, sum: u32) {
        if self.heap.len() < self.wanted {
            self.heap.push((Reverse(sum), row));
        } else if let Some(mut worst) = self.heap.peek_mut().filter(|it| (Reverse(sum), row) < **it)
        {
            *worst = (Reverse(sum), row);
        }
    }

    /// Offers the `allowed` rows of a shard that starts at `first`, and follows all offered so far.
    pub fn offer_shard(&mut self, first: Row, allowed: &[u64], weighted: &[(u32, Bitmap)]) {
        for (chunk, allowed) in allowed.chunks(size_of::<Lanes>() / 8).enumerate() {
            if allowed.iter().all(|&word| word == 0) {
                continue;
            }
            let threshold = self.threshold();
            let above = sums_above(&mut self.adder, threshold, weighted, chunk);
            for lane in set_bits(above.iter().zip(allowed).map(|(above, allowed)| above & allowed))
            {
                let row = (chunk * 8 * size_of::<Lanes>()) as Row + lane;
                let held =
                    weighted.iter().map(|(weight, rows)| weight * u32::from(is_set(rows, row)));
                self.offer(first + row, held.sum());
            }
        }
    }

    /// The best first.
    pub fn into_rows(self) -> impl Iterator<Item = (Row, u32)> {
        self.heap.into_sorted_vec().into_iter().map(|(Reverse(sum), row)| (row, sum))
    }
}

/// The rows of one `chunk` of a shard whose sums are over `least`.
pub(super) fn sums_above(
    adder: &mut Adder,
    least: u32,
    weighted: &[(u32, Bitmap)],
    chunk: usize,
) -> Lanes {
    let lanes = weighted.iter().map(|(weight, rows)| (*weight, &rows.as_chunks().0[chunk]));
    adder.sums_above(Isa::best(), least, &Vec::from_iter(lanes))
}
