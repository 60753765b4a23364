//! Queries for measuring a region's recall that are harder on its codes than its own records are.

use cellsync_kernels::{Isa, dense};

use crate::{Metric, Space};

/// How many records' directions are taken out of the others.
const SPANNING: usize = 32;
/// Those directions dominate a record if less than this share of its squared length is left.
const MOST_LEFT: f32 = 0.1;
/// Less than this share is rounding.
const LEAST_LEFT: f32 = 1e-8;

/// Under dot, a few directions may make up nearly all of each record, and so of the distances that set
/// a code's width. A query that lacks them sees only the rest. This gives that rest of most of the
/// `sample` points, end to end, or nothing if the data is not like that.
pub fn probes(space: &Space, sample: &[f32]) -> Vec<f32> {
    if space.metric() != Metric::Dot {
        return Vec::new();
    }
    let dot = |a: &[f32], b: &[f32]| dense::dot(Isa::best(), a, b);
    let (mut basis, mut probes, mut tried) = (Vec::<Vec<f32>>::new(), Vec::new(), 0);
    for point in sample.chunks(space.width()) {
        let mut rest = point.to_vec();
        for unit in &basis {
            let along = dot(&rest, unit);
            rest.iter_mut().zip(unit).for_each(|(value, unit)| *value -= along * unit);
        }
        let (left, whole) = (dot(&rest, &rest), dot(point, point));
        if left <= LEAST_LEFT * whole {
            continue;
        }
        if basis.len() < SPANNING.min(space.dim() / 4) {
            basis.push(rest.iter().map(|value| value / left.sqrt()).collect());
        } else {
            tried += space.width();
            probes.extend(rest.iter().filter(|_| left < MOST_LEFT * whole));
        }
    }
    if 2 * probes.len() > tried { probes } else { Vec::new() }
}
