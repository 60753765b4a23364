//! Counting each row's disagreements with the query.

use super::{GROUP_ROWS, GROUPS, LINE_ROWS, Line, Query, STEP};
use crate::Isa;

/// What to ask of one line's rows.
#[derive(Clone, Copy, Debug, Default)]
pub struct Test {
    /// The rows that may survive.
    pub open: Line,
    /// For each group, the most disagreements that a survivor has. 255 passes every open row.
    pub allowed: [u8; GROUPS],
    /// Which line of the planes.
    pub line: u32,
    /// How many planes to read: a multiple of [`STEP`], up to the width and
    /// [`MOST_PLANES`](super::MOST_PLANES). With none, every open row survives.
    pub planes: u8,
}

/// Appends the survivors of `tests` in order, each as `512 * line + row`.
///
/// It fetches ahead within a call, so give it 16 lines or more where there are as many, in the order
/// of memory.
pub fn count(
    _: Isa,
    query: &Query,
    planes: &[Line],
    stride: usize,
    tests: &[Test],
    survivors: &mut Vec<u32>,
) {
    for test in tests {
        assert!(usize::from(test.planes).is_multiple_of(STEP));
        for group in 0..GROUPS {
            // Bit-sliced counters, which overflow at the first disagreement too many.
            let start = !test.allowed[group];
            let mut sums: [u32; 8] =
                std::array::from_fn(|bit| u32::from(start >> bit & 1).wrapping_neg());
            let mut open = test.open.0[group];
            for &(plane, positive) in &query.largest[..test.planes.into()] {
                let signs = planes[usize::from(plane) * stride + test.line as usize].0[group];
                let mut carry = if positive { !signs } else { signs };
                for sum in &mut sums {
                    (*sum, carry) = (*sum ^ carry, *sum & carry);
                }
                open &= !carry;
            }
            let first = test.line * LINE_ROWS as u32 + (group * GROUP_ROWS) as u32;
            while open != 0 {
                survivors.push(first + open.trailing_zeros());
                open &= open - 1;
            }
        }
    }
}
