//! Picking the smallest of many estimates, without a branch for each.

use super::LANES;
use crate::Isa;
use crate::simd::{Simd, dispatch};

/// Replaces `positions` with those of the `count` smallest finite `values`, or of all if there are
/// fewer, and perhaps of an eighth more. `values` has a multiple of [`LANES`], and no NaN.
pub fn smallest(isa: Isa, values: &[f32], count: usize, positions: &mut Vec<u32>) {
    assert!(values.len().is_multiple_of(LANES) && count > 0);
    let most = count + count / 8;
    positions.clear();
    dispatch!(isa, pick(values: &[f32], count: usize, most: usize, positions: &mut Vec<u32>));
    if positions.len() > most {
        let value = |at: &u32| values[*at as usize];
        positions.select_nth_unstable_by(count, |a, b| value(a).total_cmp(&value(b)));
        positions.truncate(count);
    }
}

#[inline(always)]
fn pick<S: Simd>(s: S, values: &[f32], count: usize, most: usize, positions: &mut Vec<u32>) {
    let vectors = values.as_chunks::<LANES>().0;
    // The least values of `count` groups bracket the threshold.
    let (mut low, mut high) = (f32::MAX, f32::MIN);
    let stripes = count.div_ceil(LANES);
    for stripe in 0..stripes {
        let mut least = s.splat(f32::MAX);
        for vector in vectors.iter().skip(stripe).step_by(stripes) {
            least = s.min(least, s.load(vector));
        }
        low = low.min(s.least(least));
        high = high.max(-s.least(s.sub(s.splat(0.0), least)));
    }
    if high == f32::MAX {
        high = greatest_finite(values);
    }
    for _ in 0..12 {
        let middle = low / 2.0 + high / 2.0;
        let mut under = 0;
        for vector in vectors {
            under += s.at_most(s.load(vector), s.splat(middle)).count_ones() as usize;
        }
        *(if under < count { &mut low } else { &mut high }) = middle;
        if (count..=most).contains(&under) {
            break;
        }
    }
    for (first, four) in (0..).step_by(4 * LANES).zip(vectors.chunks(4)) {
        let mut bits = 0;
        for vector in four.iter().rev() {
            bits = bits << LANES | u64::from(s.at_most(s.load(vector), s.splat(high)));
        }
        while bits != 0 {
            positions.push(first + bits.trailing_zeros());
            bits &= bits - 1;
        }
    }
}

#[inline(always)]
fn greatest_finite(values: &[f32]) -> f32 {
    let mut greatest = [f32::MIN; LANES];
    for vector in values.as_chunks::<LANES>().0 {
        for (greatest, &value) in greatest.iter_mut().zip(vector) {
            *greatest = if value > *greatest && value <= f32::MAX { value } else { *greatest };
        }
    }
    greatest.into_iter().fold(f32::MIN, f32::max)
}
