//! Queries for measuring a region's recall that are harder on its codes than its own records are.

use cellsync_kernels::{Isa, dense};

use crate::kmeans::mean;
use crate::{Metric, Space};

/// How many records' directions are taken out of the others.
const SPANNING: usize = 32;
/// Those directions dominate a record if less than this share of its squared length is left.
const MOST_LEFT: f32 = 0.1;
/// Less than this share is rounding.
const LEAST_LEFT: f32 = 1e-8;

/// Points lie in a shell if their squared distances from their centre vary under this many times the
/// mean, over the root of the dimension. Those of a Gaussian cloud vary by 1.4 such.
const THIN: f32 = 0.9;
/// How many times nearer to the centre its probes are. A mean of some hundred points is about as near.
const SHRINK: f32 = 16.0;

/// The probes, end to end, for a region that has these `sample` points. Most data needs none.
pub fn probes(space: &Space, sample: &[f32]) -> Vec<f32> {
    match space.metric() {
        Metric::Dot => rests(space, sample),
        Metric::Cosine | Metric::L2 => near_the_centre(space, sample),
    }
}

/// Points that were scaled to one length and then shifted lie in a thin shell. All are about as far
/// from a query near its centre, so the gaps between their scores are far smaller than between them.
fn near_the_centre(space: &Space, sample: &[f32]) -> Vec<f32> {
    let points = || sample.chunks(space.width());
    let count = points().count();
    if count < 2 {
        return Vec::new();
    }
    let onto_space = |mut point: Vec<f32>| {
        if space.metric() == Metric::Cosine {
            let length = dense::dot(Isa::best(), &point, &point).sqrt();
            point.iter_mut().for_each(|value| *value /= length);
        }
        point
    };
    let centre = onto_space(mean(points()));
    let squares = Vec::from_iter(points().map(|point| space.distance(point, &centre)));
    let usual: f32 = squares.iter().map(|square| square / count as f32).sum();
    let variance: f32 = squares.iter().map(|square| (square / usual - 1.0).powi(2)).sum();
    let is_shell = variance / count as f32 * (space.dim() as f32) < THIN * THIN;
    let shrink = |point: &[f32]| {
        onto_space(
            point.iter().zip(&centre).map(|(value, at)| at + (value - at) / SHRINK).collect(),
        )
    };
    if is_shell { points().flat_map(shrink).collect() } else { Vec::new() }
}

/// Under dot, a few directions may make up nearly all of each record, and so of the distances that set
/// a code's width. A query that lacks them sees only the rest. This gives that rest of most of the
/// `sample` points, end to end, or nothing if the data is not like that.
fn rests(space: &Space, sample: &[f32]) -> Vec<f32> {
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
