//! Picking the smallest of many estimates, without a branch for each.

use bytemuck::cast;

use super::LANES;
use crate::Isa;
use crate::dense::append_at_most;
use crate::simd::{Simd, dispatch};

/// When few values are wanted, all are first cut down to the least of each of this many groups for
/// each one wanted.
const GROUPS_EACH: usize = 6;

/// The most vectors of such groups.
const STRIPES: usize = 128;

/// When many are wanted, the threshold comes from a sample that has about this many of them.
const SAMPLED: usize = 160;

/// Replaces `positions` with those of about the `count` smallest finite `values`, or of all if there
/// are fewer. There may be an eighth more, or past 300 a few less. `values` has a multiple of
/// [`LANES`], and no NaN.
pub fn smallest(isa: Isa, values: &[f32], count: usize, positions: &mut Vec<u32>) {
    assert!(values.len().is_multiple_of(LANES) && count > 0);
    let most = count + count / 8;
    positions.clear();
    dispatch!(isa, pick(values: &[f32], count: usize, positions: &mut Vec<u32>));
    if positions.len() > most {
        let value = |at: &u32| values[*at as usize];
        positions.select_nth_unstable_by(count, |a, b| value(a).total_cmp(&value(b)));
        positions.truncate(count);
        positions.sort_unstable();
    }
}

/// A finite number that `count` of `values` are at most, and few more, or else all that are finite.
/// `values` has a multiple of [`LANES`], and no NaN.
pub fn threshold(isa: Isa, values: &[f32], count: usize) -> f32 {
    let vectors: &[[f32; LANES]] = bytemuck::cast_slice(values);
    dispatch!(isa, bisect(vectors: &[[f32; LANES]], count: usize) -> f32)
}

#[inline(always)]
fn pick<S: Simd>(s: S, values: &[f32], count: usize, positions: &mut Vec<u32>) {
    let vectors = values.as_chunks::<LANES>().0;
    // Few of the smallest share a group, so the groups' least values give nearly their threshold.
    let (mut groups, stripes) =
        ([[f32::INFINITY; LANES]; STRIPES], GROUPS_EACH * count / LANES + 1);
    let threshold = if stripes <= STRIPES && 2 * stripes <= vectors.len() {
        for vectors in vectors.chunks(stripes) {
            for (least, vector) in groups.iter_mut().zip(vectors) {
                *least = cast(s.min(s.load(least), s.load(vector)));
            }
        }
        bisect(s, &groups[..stripes], count)
    } else if count > 2 * SAMPLED && vectors.len() >= 2 * STRIPES {
        // An odd stride doesn't fall in step with the values' own grouping.
        let stride = (count / SAMPLED).min(vectors.len() / STRIPES) | 1;
        let sample = Vec::from_iter(vectors.iter().step_by(stride).copied());
        bisect(s, &sample, count * sample.len() / vectors.len())
    } else {
        bisect(s, vectors, count)
    };
    append_at_most(s, values, threshold, positions);
}

#[inline(always)]
fn bisect<S: Simd>(s: S, vectors: &[[f32; LANES]], count: usize) -> f32 {
    let (mut least, mut negated) = (s.splat(f32::MAX), s.splat(f32::MAX));
    for vector in vectors {
        let (value, finite) = (s.load(vector), s.min(s.load(vector), s.splat(f32::MAX)));
        least = s.min(least, value);
        // This is minus a finite value, and infinity for an infinite one.
        negated = s.min(negated, s.sub(s.sub(value, finite), finite));
    }
    let (mut low, mut high) = (s.least(least), -s.least(negated));
    let (mut threshold, mut admitted) = (f32::MAX, usize::MAX);
    for _ in 0..16 {
        let middle = low / 2.0 + high / 2.0;
        let mut under = 0;
        for vector in vectors {
            under += s.at_most(s.load(vector), s.splat(middle)).count_ones() as usize;
        }
        if under < count {
            low = middle;
        } else {
            (high, threshold, admitted) = (middle, middle, under);
        }
        if (count..=count + count / 24).contains(&under) {
            break;
        }
    }
    // Halving the range gets nowhere if a far outlier has stretched it.
    if admitted > count + count / 8 + LANES {
        exact(vectors.as_flattened(), count)
    } else {
        threshold
    }
}

#[cold]
fn exact(values: &[f32], count: usize) -> f32 {
    let mut finite = Vec::from_iter(values.iter().copied().filter(|value| value.is_finite()));
    if finite.len() <= count {
        return f32::MAX;
    }
    *finite.select_nth_unstable_by(count.saturating_sub(1), f32::total_cmp).1
}
