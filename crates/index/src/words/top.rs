//! The rows with the highest sums of weights, where each weight comes with a bitmap of rows.
//!
//! A common word is in too many rows to visit each. So sums are *bit-sliced*: one machine word holds
//! the same bit of 64 rows' sums, and a weight is added to them all by a few logical operations.
//! Only the rows that beat the worst so far are then visited.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use super::term::BREVITY_BITS;
use crate::records::field_index::Bitmap;
use crate::records::{Row, is_set, set_bits};

/// A bit for each of the rows that are summed at once.
type Lanes = [u64; 16];

pub(super) struct Top {
    /// The worst is on top. Of equal rows, the later is worse.
    heap: BinaryHeap<(Reverse<u32>, Row)>,
    wanted: usize,
}

impl Top {
    pub fn new(wanted: usize) -> Top {
        Top { heap: BinaryHeap::new(), wanted }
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
            let lanes = weighted.iter().map(|(weight, rows)| (*weight, &rows.as_chunks().0[chunk]));
            let above = sums_above(self.threshold(), lanes);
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

/// The lanes whose weights add up to more than `threshold`. Each sum starts at the threshold's
/// complement, so those are the ones that overflow.
fn sums_above<'a>(threshold: u32, weighted: impl Iterator<Item = (u32, &'a Lanes)>) -> Lanes {
    let width = threshold.ilog2() as usize + 1;
    let (mut sums, mut above) = ([Lanes::default(); u32::BITS as usize], Lanes::default());
    (0..width).filter(|bit| threshold >> bit & 1 == 0).for_each(|bit| sums[bit] = [u64::MAX; _]);
    for (weight, rows) in weighted {
        let carry = if weight > threshold { *rows } else { add(&mut sums[..width], weight, rows) };
        above = std::array::from_fn(|at| above[at] | carry[at]);
    }
    above
}

/// Adds `weight` to the sums of `rows`, and returns the lanes that overflow.
#[inline]
fn add(sums: &mut [Lanes], weight: u32, rows: &Lanes) -> Lanes {
    let mut carry = Lanes::default();
    for (bit, sum) in sums.iter_mut().enumerate().skip(weight.trailing_zeros() as usize) {
        let lanes = sum.iter_mut().zip(&mut carry).zip(rows);
        if weight >> bit & 1 == 0 {
            lanes.for_each(|((sum, carry), _)| (*sum, *carry) = (*sum ^ *carry, *sum & *carry));
        } else {
            // Only a lane of `rows` ever carries.
            lanes.for_each(|((sum, carry), row)| {
                (*sum, *carry) = (*sum ^ *carry ^ row, *carry | *sum & row);
            });
        }
    }
    carry
}
