//! Arithmetic on whole points. Results have the same bits on every [`Isa`].
//!
//! Every function panics unless its points have one width, which is a multiple of 64.

mod panel;
mod rotation;

use bytemuck::{Zeroable, cast};

use crate::Isa;
use crate::simd::{LANES, ROUNDER, Simd, blocks, blocks_mut, dispatch};

pub(crate) use panel::append_at_most;
pub use panel::{Panel, Rounded, positions_at_most, smallest_bound};
pub use rotation::Rotation;

/// The dot product.
pub fn dot(isa: Isa, a: &[f32], b: &[f32]) -> f32 {
    #[inline(always)]
    fn kernel<S: Simd>(s: S, a: &[f32], b: &[f32]) -> f32 {
        let mut sums = [s.splat(0.0); 4];
        for (a, b) in blocks(a).iter().zip(blocks(b)) {
            for i in 0..4 {
                sums[i] = s.mul_add(s.load(&a[i]), s.load(&b[i]), sums[i]);
            }
        }
        s.sum4(sums)
    }
    assert_eq!(a.len(), b.len());
    dispatch!(isa, kernel(a: &[f32], b: &[f32]) -> f32)
}

/// The squared distance, summed from differences so that nothing cancels.
pub fn squared_distance(isa: Isa, a: &[f32], b: &[f32]) -> f32 {
    #[inline(always)]
    fn kernel<S: Simd>(s: S, a: &[f32], b: &[f32]) -> f32 {
        let mut sums = [s.splat(0.0); 4];
        for (a, b) in blocks(a).iter().zip(blocks(b)) {
            for i in 0..4 {
                let gap = s.sub(s.load(&a[i]), s.load(&b[i]));
                sums[i] = s.mul_add(gap, gap, sums[i]);
            }
        }
        s.sum4(sums)
    }
    assert_eq!(a.len(), b.len());
    dispatch!(isa, kernel(a: &[f32], b: &[f32]) -> f32)
}

/// Points that [`squared_distances`] compares in one pass over the others.
pub const BATCH: usize = 8;

/// Writes to `out[j][i]` the squared distance from `batch[i]` to point `j` of `others`.
pub fn squared_distances(
    isa: Isa,
    batch: [&[f32]; BATCH],
    others: &[f32],
    out: &mut [[f32; BATCH]],
) {
    #[inline(always)]
    fn kernel<S: Simd>(s: S, batch: [&[f32]; BATCH], others: &[f32], out: &mut [[f32; BATCH]]) {
        // Each is read once for every other point, so it pays to align and interleave them.
        let mut columns = vec![[s.splat(0.0); BATCH]; batch[0].len() / LANES];
        for i in 0..BATCH {
            for (column, vector) in columns.iter_mut().zip(batch[i].as_chunks().0) {
                column[i] = s.load(vector);
            }
        }
        for (other, out) in others.as_chunks().0.chunks_exact(columns.len()).zip(out) {
            for first in (0..BATCH).step_by(S::SUMS) {
                let mut sums = [s.splat(0.0); BATCH];
                for (vector, column) in other.iter().zip(&columns) {
                    for i in 0..S::SUMS {
                        let gap = s.sub(s.load(vector), column[first + i]);
                        sums[i] = s.mul_add(gap, gap, sums[i]);
                    }
                }
                for i in 0..S::SUMS {
                    out[first + i] = s.sum(sums[i]);
                }
            }
        }
    }
    let width = batch[0].len();
    assert!(width.is_multiple_of(64) && batch.iter().all(|point| point.len() == width));
    assert_eq!(others.len(), out.len() * width);
    dispatch!(isa, kernel(batch: [&[f32]; BATCH], others: &[f32], out: &mut [[f32; BATCH]]))
}

/// Adds `point - origin` to `sum`.
pub fn add_difference(isa: Isa, point: &[f32], origin: &[f32], sum: &mut [f32]) {
    #[inline(always)]
    fn kernel<S: Simd>(s: S, point: &[f32], origin: &[f32], sum: &mut [f32]) {
        for ((point, origin), sum) in blocks(point).iter().zip(blocks(origin)).zip(blocks_mut(sum))
        {
            for i in 0..4 {
                sum[i] = cast(s.add(s.load(&sum[i]), s.sub(s.load(&point[i]), s.load(&origin[i]))));
            }
        }
    }
    assert!(point.len() == sum.len() && origin.len() == sum.len());
    dispatch!(isa, kernel(point: &[f32], origin: &[f32], sum: &mut [f32]))
}

/// Rounds `point - origin` to whole steps from -127 to 127, and returns the step.
pub fn quantize(isa: Isa, point: &[f32], origin: &[f32], out: &mut [i8]) -> f32 {
    #[inline(always)]
    fn kernel<S: Simd>(s: S, point: &[f32], origin: &[f32], out: &mut [i8]) -> f32 {
        let (point, origin) = (blocks(point).as_flattened(), blocks(origin).as_flattened());
        let mut lowest = s.splat(-1e-30);
        for (point, origin) in point.iter().zip(origin) {
            let (point, origin) = (s.load(point), s.load(origin));
            lowest = s.min(lowest, s.min(s.sub(point, origin), s.sub(origin, point)));
        }
        let step = s.least(lowest) / -127.0;
        let per_step = s.splat(step.recip());
        for ((point, origin), out) in point.iter().zip(origin).zip(out.as_chunks_mut::<LANES>().0) {
            let gap = s.sub(s.load(point), s.load(origin));
            let rounded: [i32; LANES] = cast(s.mul_add(gap, per_step, s.splat(ROUNDER)));
            for i in 0..LANES {
                out[i] = rounded[i] as i8;
            }
        }
        step
    }
    assert!(point.len() == out.len() && origin.len() == out.len());
    dispatch!(isa, kernel(point: &[f32], origin: &[f32], out: &mut [i8]) -> f32)
}

/// The dot product of values from -127 to 127.
pub fn dot_i8(isa: Isa, a: &[i8], b: &[i8]) -> i32 {
    #[inline(always)]
    fn kernel<S: Simd>(s: S, a: &[i8], b: &[i8]) -> i32 {
        let (mut sums, mut excess) = (S::Ints::zeroed(), S::Ints::zeroed());
        for (a, b) in a.as_chunks::<64>().0.iter().zip(b.as_chunks::<64>().0) {
            sums = s.dot4(sums, biased::<S>(a), cast(*b));
            if S::BIAS != 0 {
                excess = s.dot4(excess, biased::<S>(&[0; 64]), cast(*b));
            }
        }
        let [sums, excess]: [[i32; LANES]; 2] = cast([sums, excess]);
        let mut total = 0;
        for i in 0..LANES {
            total += sums[i] - excess[i];
        }
        total
    }
    assert!(a.len() == b.len() && a.len().is_multiple_of(64));
    dispatch!(isa, kernel(a: &[i8], b: &[i8]) -> i32)
}

/// `values` as the first factor of [`Simd::dot4`].
#[inline(always)]
fn biased<S: Simd>(values: &[i8; 64]) -> S::Ints {
    let mut words: [u64; 8] = cast(*values);
    for word in &mut words {
        *word ^= u64::from_ne_bytes([S::BIAS; 8]);
    }
    cast(words)
}
