//! Ruling out most pairs of a query and a point in 8-bit arithmetic, so that an exact search measures few.

use cellsync_codec::{Metric, Space, kmeans};
use cellsync_kernels::Isa;
use cellsync_kernels::dense::{self, Panel, Rounded};

/// Smaller estimates may have underflowed.
const LEAST_ERROR: f32 = 1e-30;

/// For each query, the rising positions of some `points`. They include all whose [`Space::distance`] is
/// within that query's limit. There must be a point.
pub fn within(space: &Space, queries: &[f32], limits: &[f32], points: &[f32]) -> Vec<Vec<u32>> {
    let (isa, width, is_dot) = (Isa::best(), space.width(), space.metric() == Metric::Dot);
    let origin = if is_dot || queries.is_empty() {
        vec![0.0; width]
    } else {
        kmeans::mean(queries.chunks(width))
    };
    let panel = Panel::new(isa, points, &origin);
    let mut estimates = panel.distances(isa, &Rounded::new(isa, queries, &origin));

    let square = |point| dense::squared_distance(isa, point, &origin);
    let squares = Vec::from_iter(points.chunks(width).map(square));
    let most_square = queries.chunks(width).map(square).chain(squares.clone()).fold(0.0, f32::max);
    let (all, mut rounded) = (queries.chunks(width).chain(points.chunks(width)), vec![0; width]);
    let step = all.map(|it| dense::quantize(isa, it, &origin, &mut rounded)).fold(0.0, f32::max);
    // Rounding moves a vector by `e`, at most half a step a value. An estimate is then off by at most
    // `4 * length * e + 2 * e²`, and `e` is at most about a quarter of the length.
    let error = (2.5 * most_square.sqrt() * step * (width as f32).sqrt()).max(LEAST_ERROR);

    let candidates = |((query, &limit), row): ((_, &f32), &mut [f32])| {
        // An estimate is of a squared distance, which is `|query|² + |point|² - 2 * product`.
        if is_dot {
            row.iter_mut().zip(&squares).for_each(|(estimate, square)| *estimate -= square);
        }
        let limit = if is_dot { square(query) + 2.0 * limit } else { limit };
        let mut positions = Vec::new();
        dense::positions_at_most(isa, row, limit + error, &mut positions);
        positions.retain(|&at| (at as usize) < squares.len());
        positions
    };
    let rows = estimates.chunks_mut(panel.row_len());
    queries.chunks(width).zip(limits).zip(rows).map(candidates).collect()
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    const WIDTH: usize = 64;

    /// Checks that each query's ten nearest are among its candidates, and returns the most that one has.
    fn most_candidates(metric: Metric, points: &[f32]) -> usize {
        let (space, queries) = (Space::new(WIDTH, metric, 1).unwrap(), &points[..50 * WIDTH]);
        let distances =
            |query| Vec::from_iter(points.chunks(WIDTH).map(|it| space.distance(query, it)));
        let tenth = |query| *distances(query).select_nth_unstable_by(9, f32::total_cmp).1;
        let limits = Vec::from_iter(queries.chunks(WIDTH).map(tenth));
        let candidates = within(&space, queries, &limits, points);
        for ((query, limit), candidates) in queries.chunks(WIDTH).zip(limits).zip(&candidates) {
            for (at, distance) in (0..).zip(distances(query)) {
                assert!(distance > limit || candidates.contains(&at), "{metric:?}");
            }
        }
        candidates.iter().map(Vec::len).max().unwrap()
    }

    #[test]
    fn no_point_within_a_limit_is_ruled_out_at_any_scale_and_most_others_are() {
        let mut random = ChaCha8Rng::seed_from_u64(1);
        let points = Vec::from_iter((0..500 * WIDTH).map(|_| random.random_range(-1.0..1.0)));
        for metric in [Metric::L2, Metric::Dot] {
            assert!(most_candidates(metric, &points) < 250);
            for (scale, offset) in [(1e-24, 0.0), (1e-20, 0.0), (1e15, 0.0), (1.0, 1e6)] {
                most_candidates(
                    metric,
                    &Vec::from_iter(points.iter().map(|it| it * scale + offset)),
                );
            }
        }
    }
}
