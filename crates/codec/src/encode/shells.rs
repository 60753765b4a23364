//! Finding the members of a group that lie in a thin shell, as unit vectors do after a shift.
//!
//! Neighbours in a shell are all but equally far from a query near its centre, such as a mean of many
//! records. A group shows a shell however its records arrived, since they gather in one place.

use std::rc::Rc;

use super::Group;
use super::density::{Ball, Neighbourhood};
use crate::Space;
use crate::probes::{LEAST_SHELL, Shell, spread};

/// A ball is an island if the next point lies this many times further out.
const GAP: f32 = 1.1;
/// The most points that a shell's shape is taken from.
const SAMPLED: usize = 128;
/// Under this [`Shell::local_thickness`], tolerances shrink in proportion. A Gaussian cloud's is 1.
const THICK: f32 = 0.8;
/// The most that tolerances are divided by.
const MOST_THINNESS: f32 = 8.0;

/// A thin shell among a group's members.
struct ThinShell {
    centre: Rc<[f32]>,
    thinness: f32,
    positions: Vec<usize>,
}

/// Notes each member's thinnest shell, in `group` and in the `neighbourhoods` of its fresh points.
pub(super) fn mark(space: &Space, group: &mut Group, neighbourhoods: &mut [Neighbourhood]) {
    let clusters = clusters(group, neighbourhoods);
    let mut shells = Vec::from_iter(clusters.iter().filter_map(|it| thin_shell(space, group, it)));
    shells.sort_by(|a, b| a.thinness.total_cmp(&b.thinness));
    for ThinShell { centre, thinness, positions } in shells {
        for at in positions {
            group.members[at].thinness = thinness.min(MOST_THINNESS);
            if let Some(around) = neighbourhoods.get_mut(at) {
                around.shell_centre = Some(centre.clone());
            }
        }
    }
    for (around, member) in neighbourhoods.iter_mut().zip(&group.members) {
        around.tolerance /= member.thinness;
    }
}

/// The positions of each cluster that may be a shell: the whole group, and some balls around fresh points.
fn clusters(group: &Group, neighbourhoods: &[Neighbourhood]) -> Vec<Vec<usize>> {
    let mut clusters = vec![Vec::from_iter(0..group.len())];
    let mut is_covered = vec![false; group.len()];
    for (seed, around) in neighbourhoods.iter().enumerate() {
        if is_covered[seed] {
            continue;
        }
        let within = |radius| around.within(group, radius);
        let radii = radii(&around.balls);
        // A wider ball may hold other small clusters, which need seeds of their own.
        let narrowest = radii.first().copied().unwrap_or(f32::INFINITY);
        within(narrowest).into_iter().for_each(|at| is_covered[at] = true);
        clusters.extend(radii.into_iter().map(within));
    }
    clusters.sort_unstable();
    clusters.dedup();
    clusters
}

/// The rising radii of the islands among `balls`, and of the first ball that fills a sample. The latter
/// finds a shell that touches other records.
fn radii(balls: &[Ball]) -> Vec<f32> {
    let others = |ball: &Ball| (ball.count - balls[0].count) as usize;
    let is_due = |pair: &&[Ball]| {
        let is_island = pair[1].radius > GAP * pair[0].radius;
        let fills_sample = (others(&pair[0])..others(&pair[1])).contains(&SAMPLED);
        others(&pair[0]) >= LEAST_SHELL && (is_island || fills_sample)
    };
    balls.windows(2).filter(is_due).map(|pair| pair[0].radius).collect()
}

fn thin_shell(space: &Space, group: &Group, cluster: &[usize]) -> Option<ThinShell> {
    let sample = Vec::from_iter(spread(cluster, SAMPLED).into_iter().map(|at| group.point(at)));
    let shell = Shell::of(space, &sample, &sample).filter(Shell::is_shifted)?;
    let thinness = Some(THICK / shell.local_thickness(space)).filter(|&it| it > 1.0)?;
    let members = cluster.iter().copied().filter(|&at| shell.contains(space, group.point(at)));
    Some(ThinShell { positions: members.collect(), thinness, centre: shell.centre.into() })
}
