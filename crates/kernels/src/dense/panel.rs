//! Comparing many points with many centres in 8-bit arithmetic, and picking out the nearest.

use bytemuck::{Zeroable, cast};

use super::{BATCH, biased, quantize, squared_distance};
use crate::Isa;
use crate::simd::{LANES, Simd, dispatch};

/// Four values of each of sixteen centres.
#[derive(Clone, Copy, Debug)]
#[repr(align(64))]
struct Quads([[i8; 4]; LANES]);

/// Centres, measured from an origin, rounded to 8 bits and interleaved in groups of sixteen.
#[derive(Clone, Debug)]
pub struct Panel {
    width: usize,
    quads: Vec<Quads>,
    steps: Vec<[f32; LANES]>,
    /// Infinite for the padding, so that it is nearest to nothing.
    squared_lengths: Vec<[f32; LANES]>,
}

/// Points, measured from an origin and rounded to 8 bits.
#[derive(Clone, Debug)]
pub struct Rounded {
    /// Both are padded to whole batches.
    values: Vec<i8>,
    steps: Vec<f32>,
    squared_lengths: Vec<f32>,
}

impl Rounded {
    /// Rounds `points`, each as wide as `origin`.
    pub fn new(isa: Isa, points: &[f32], origin: &[f32]) -> Rounded {
        let (width, points) = (origin.len(), points.chunks(origin.len()));
        let padded = points.len().next_multiple_of(BATCH);
        let (mut values, mut steps) = (vec![0; padded * width], vec![0.0; padded]);
        for ((point, values), step) in points.clone().zip(values.chunks_mut(width)).zip(&mut steps)
        {
            *step = quantize(isa, point, origin, values);
        }
        let squared_lengths = points.map(|point| squared_distance(isa, point, origin)).collect();
        Rounded { values, steps, squared_lengths }
    }
}

impl Panel {
    /// Prepares `centres`, each as wide as `origin`. The nearer the origin, the smaller the errors.
    pub fn new(isa: Isa, centres: &[f32], origin: &[f32]) -> Panel {
        let width = origin.len();
        let groups = (centres.len() / width).div_ceil(LANES);
        let mut panel = Panel {
            width,
            quads: vec![Quads([[0; 4]; LANES]); groups * width / 4],
            steps: vec![[0.0; LANES]; groups],
            squared_lengths: vec![[f32::INFINITY; LANES]; groups],
        };
        let mut rounded = vec![0; width];
        for (i, centre) in centres.chunks(width).enumerate() {
            let (group, lane) = (i / LANES, i % LANES);
            panel.steps[group][lane] = quantize(isa, centre, origin, &mut rounded);
            panel.squared_lengths[group][lane] = squared_distance(isa, centre, origin);
            for (quads, quad) in
                panel.quads[group * width / 4..].iter_mut().zip(rounded.as_chunks().0)
            {
                quads.0[lane] = *quad;
            }
        }
        panel
    }

    /// The length of a row of estimates: the number of centres, rounded up to a multiple of 16.
    pub fn row_len(&self) -> usize {
        self.steps.len() * LANES
    }

    /// A row for each of `points`, with about its squared distance to every centre. Each of the two
    /// stands for its offset from its own origin.
    pub fn distances(&self, isa: Isa, points: &Rounded) -> Vec<f32> {
        let row_len = self.row_len().max(1);
        let mut rows = vec![0.0; points.steps.len() * self.row_len()];
        let batches = points.values.chunks(BATCH * self.width).zip(points.steps.as_chunks().0);
        for (((values, steps), rows), squares) in
            batches.zip(rows.chunks_mut(BATCH * row_len)).zip(points.squared_lengths.chunks(BATCH))
        {
            self.estimate(isa, values, steps, rows);
            for (row, square) in rows.chunks_mut(row_len).zip(squares) {
                row.iter_mut().for_each(|distance| *distance += square);
            }
        }
        rows.truncate(points.squared_lengths.len() * row_len);
        rows
    }

    /// Writes a row for each of [`BATCH`] points: its squared distance to every centre, less that
    /// to the origin. `points` and `steps` come from [`quantize`] with the panel's origin.
    pub fn estimate(&self, isa: Isa, points: &[i8], steps: &[f32; BATCH], rows: &mut [f32]) {
        assert!(points.len() == BATCH * self.width && rows.len() == BATCH * self.row_len());
        let panel = self;
        dispatch!(isa, estimate(panel: &Panel, points: &[i8], steps: &[f32; BATCH], rows: &mut [f32]))
    }
}

#[inline(always)]
fn estimate<S: Simd>(s: S, panel: &Panel, points: &[i8], steps: &[f32; BATCH], rows: &mut [f32]) {
    let (depth, groups) = (panel.width / 4, panel.steps.len());
    let rows = rows.as_chunks_mut::<LANES>().0;
    for first in (0..BATCH).step_by(S::SUMS) {
        let mut quads: [&[[i8; 4]]; BATCH] = [&[]; BATCH];
        // Each sum starts at minus what the bias will add to it.
        let mut starts = [0; BATCH];
        for i in 0..S::SUMS {
            let point = &points[(first + i) * panel.width..][..panel.width];
            quads[i] = &point.as_chunks().0[..depth];
            for &value in point {
                starts[i] -= i32::from(value);
            }
            starts[i] *= i32::from(S::BIAS);
        }
        for (group, centres) in panel.quads.chunks_exact(depth).enumerate() {
            let mut sums = [S::Ints::zeroed(); BATCH];
            for i in 0..S::SUMS {
                sums[i] = cast([starts[i]; LANES]);
            }
            for d in 0..depth {
                let centres = biased::<S>(&cast(centres[d].0));
                for i in 0..S::SUMS {
                    sums[i] = s.dot4(sums[i], centres, cast([cast::<_, i32>(quads[i][d]); LANES]));
                }
            }
            for i in 0..S::SUMS {
                let factor = s.mul(s.load(&panel.steps[group]), s.splat(-2.0 * steps[first + i]));
                let lengths = s.load(&panel.squared_lengths[group]);
                rows[(first + i) * groups + group] =
                    cast(s.mul_add(s.to_floats(sums[i]), factor, lengths));
            }
        }
    }
}

/// A value that at least `n` of `row` are at most, and usually not many more. `row` has a
/// multiple of 16 values, none of them NaN, and `n` is from 1 to that many.
pub fn smallest_bound(isa: Isa, row: &[f32], n: usize) -> f32 {
    #[inline(always)]
    fn kernel<S: Simd>(s: S, row: &[f32], n: usize) -> f32 {
        const STRIPES: usize = 8;
        let vectors = row.as_chunks::<LANES>().0;
        // Each lane of each stripe yields its least value, and the nth of those is a bound.
        let stripes = n.div_ceil(4).min(STRIPES).min(vectors.len());
        let mut least = [[0.0; LANES]; STRIPES];
        for stripe in 0..stripes {
            let mut low = s.splat(f32::INFINITY);
            for vector in vectors[stripe..].iter().step_by(stripes) {
                low = s.min(low, s.load(vector));
            }
            if n == 1 {
                return s.least(low);
            }
            least[stripe] = cast(low);
        }
        let least = least[..stripes].as_flattened_mut();
        if n > least.len() {
            return f32::INFINITY;
        }
        *least.select_nth_unstable_by(n - 1, f32::total_cmp).1
    }
    assert!(row.len().is_multiple_of(LANES) && (1..=row.len()).contains(&n));
    dispatch!(isa, kernel(row: &[f32], n: usize) -> f32)
}

/// Appends the positions in `row` whose values are at most `bound`. `row` has a multiple of 16.
pub fn positions_at_most(isa: Isa, row: &[f32], bound: f32, positions: &mut Vec<u32>) {
    assert!(row.len().is_multiple_of(LANES));
    dispatch!(isa, append_at_most(row: &[f32], bound: f32, positions: &mut Vec<u32>))
}

/// [`positions_at_most`], for other kernels.
#[inline(always)]
pub(crate) fn append_at_most<S: Simd>(s: S, row: &[f32], bound: f32, positions: &mut Vec<u32>) {
    for (first, four) in (0..).step_by(4 * LANES).zip(row.as_chunks().0.chunks(4)) {
        let mut bits = 0;
        for vector in four.iter().rev() {
            bits = bits << LANES | u64::from(s.at_most(s.load(vector), s.splat(bound)));
        }
        while bits != 0 {
            positions.push(first + bits.trailing_zeros());
            bits &= bits - 1;
        }
    }
}
