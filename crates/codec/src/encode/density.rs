//! How crowded a point's neighbourhood is, and so how large an error its code may have.

use std::array::from_fn;
use std::rc::Rc;

use cellsync_kernels::Isa;
use cellsync_kernels::dense::{self, BATCH};

use super::{Group, Member, distance};

/// The share of its true neighbours that a query in a featureless crowd may lose to one width's
/// codes. Widths are rounded up, so the usual loss is 0.7 times this.
const LOSS: f32 = 0.02;
/// An error of `e` among points `d` apart loses up to this many times `e / d` of the neighbours.
const MAX_PRESSURE: f32 = 2.0;
/// The size of a crowd that has half of that pressure.
const HALF_PRESSURE_COUNT: f32 = 24.0;
/// Every ball counts for so many points at least. A pair seldom straddles the tenth place, but more of
/// its kind may lie in another region, or among a tablet's captures.
const LEAST_COUNT: f32 = 8.0;
/// A ball is an island if the next point lies this many times further out.
const ISLAND_GAP: f32 = 4.0;
/// Huge dimensions make a tolerance no more than this many times smaller.
const MOST_DOMINANCE: f32 = 256.0;
/// The most that a top ten's standing out counts for. Queries far from all points see none of it.
const MAX_CONTRAST: f32 = 1.15;
/// The hits that recall is promised for.
const TOP: u32 = 10;
/// So many copies of a point repay an anchor of any precision.
const MANY_COPIES: u32 = 16;
/// Squared distances are counted by their top bits: 32 shells to a doubling.
const SHELL_SHIFT: u32 = 18;
/// Two orders of summing a squared distance differ by less than this share of it, plus so much.
const ROUNDING: f32 = 1e-3;
const UNDERFLOW: f32 = 1e-36;

/// The points within some distance of one.
#[derive(Clone, Copy, Debug)]
pub(super) struct Ball {
    pub radius: f32,
    /// How many there are, with the one in the middle and its copies.
    pub count: u32,
}

/// What surrounds one point.
pub(super) struct Neighbourhood {
    /// By rising radius. The first has radius zero, and holds the point and its copies.
    pub balls: Vec<Ball>,
    /// The largest error that its code may have.
    pub tolerance: f32,
    /// The bits that it gets beyond that.
    pub spare_bits: usize,
    /// Whether it is a [hard query](super::ties), or among the hits of one.
    pub is_hard: bool,
    /// The centre of the [thin shell](super::shells) that it lies in, if any.
    pub shell_centre: Option<Rc<[f32]>>,
    /// The point's own position in its group, and its squared distance to each member.
    position: usize,
    pub squares: Vec<f32>,
}

impl Neighbourhood {
    /// Keeps its code's error under `most`. Spare bits can't be relied on for that, as the widest code has none.
    pub fn limit_error(&mut self, most: f32) {
        if most < self.tolerance / (1 << self.spare_bits) as f32 {
            (self.tolerance, self.spare_bits) = (most, 0);
        }
    }

    /// The positions of the members of `group` whose [`distance`] is within `radius`. A swollen cell
    /// fits no cache, so only those that rounding leaves in doubt are measured again.
    pub fn within(&self, group: &Group, radius: f32) -> Vec<usize> {
        let surely = radius * radius * (1.0 - ROUNDING) - UNDERFLOW;
        let possibly = radius * radius * (1.0 + ROUNDING) + UNDERFLOW;
        let is_within = |&at: &usize| {
            self.squares[at] < surely
                || (self.squares[at] <= possibly
                    && distance(group.point(self.position), group.point(at)) <= radius)
        };
        (0..group.len()).filter(is_within).collect()
    }
}

/// The neighbourhoods of the points at `positions`, and for each point the nearest of those that is
/// no copy of it: the squared distance, and which.
pub(super) fn survey(
    group: &Group,
    positions: &[usize],
) -> (Vec<Neighbourhood>, Vec<(f32, usize)>) {
    let mut neighbourhoods = Vec::with_capacity(positions.len());
    let mut nearest = vec![(f32::INFINITY, 0); group.len()];
    let mut table = vec![[0.0; BATCH]; group.len()];
    for batch in positions.chunks(BATCH) {
        let padded: [usize; BATCH] = from_fn(|i| batch[i % batch.len()]);
        let points = padded.map(|i| group.point(i));
        dense::squared_distances(Isa::best(), points, &group.points, &mut table);
        let column = |i| Vec::from_iter(table.iter().map(|row: &[f32; BATCH]| row[i]));
        let columns = Vec::from_iter((0..batch.len()).map(column));
        let fingerprints = padded.map(|i| group.members[i].fingerprint);
        for (j, distances) in table.iter_mut().enumerate() {
            for (i, (distance, fingerprint)) in distances.iter_mut().zip(fingerprints).enumerate() {
                // Copies tie, so nothing needs to tell them apart.
                if fingerprint == group.members[j].fingerprint {
                    *distance = 0.0;
                } else if *distance < nearest[j].0 {
                    nearest[j] = (*distance, neighbourhoods.len() + i);
                }
            }
        }
        for ((&position, squares), balls) in
            batch.iter().zip(columns).zip(balls(&table, &group.members))
        {
            let tolerance = tolerance(&balls, group.length(position), group.distance_without_huge)
                .min(tolerance_on_an_island(&balls, group.length(position), group))
                / group.fineness_of(position);
            neighbourhoods.push(Neighbourhood {
                balls,
                tolerance,
                spare_bits: group.spare_bits,
                is_hard: false,
                shell_centre: None,
                position,
                squares,
            });
        }
    }
    (neighbourhoods, nearest)
}

/// The balls around each point of a batch, from a histogram of its squared distances.
fn balls(table: &[[f32; BATCH]], members: &[Member]) -> [Vec<Ball>; BATCH] {
    let shell_of = |distance: &f32| (distance.to_bits() >> SHELL_SHIFT) as i32;
    let all = || table.as_flattened().iter().map(shell_of);
    let last = all().fold(0, i32::max);
    // The shell before the first in use counts what is at no distance.
    let first =
        (all().map(|shell| if shell == 0 { last } else { shell }).fold(last, i32::min) - 1).max(0);
    let mut shells = vec![[0; BATCH]; (last - first + 1) as usize];
    for (distances, member) in table.iter().zip(members) {
        for (i, distance) in distances.iter().enumerate() {
            shells[(shell_of(distance) - first).max(0) as usize][i] += member.copies;
        }
    }
    from_fn(|i| {
        let mut balls = vec![Ball { radius: 0.0, count: shells[0][i] }];
        for (shell, counts) in (first as u32..).zip(&shells).skip(1) {
            if counts[i] > 0 {
                let radius = f32::from_bits((shell + 1) << SHELL_SHIFT).sqrt();
                balls.push(Ball { radius, count: balls[balls.len() - 1].count + counts[i] });
            }
        }
        balls
    })
}

/// The least tolerance that a neighbour at `distance` can bring about.
pub(super) fn least_tolerance(distance: f32) -> f32 {
    LOSS * distance / MAX_PRESSURE
}

/// Below this error in a point of some `length`, rounding is all there is.
pub(super) fn floor(length: f32) -> f32 {
    (length * f32::EPSILON / 8.0).max(1e-30)
}

/// However few points an island has, it may be the fringe of a crowd that lies in another cell.
fn tolerance_on_an_island(balls: &[Ball], length: f32, group: &Group) -> f32 {
    let island = balls[1..].windows(2).find(|pair| pair[1].radius > ISLAND_GAP * pair[0].radius);
    let island = island.filter(|_| group.heeds_islands);
    island.map_or(f32::INFINITY, |pair| least_tolerance(pair[0].radius).max(floor(length)))
}

/// Near the tenth hit, two points swap places if their errors outweigh the gap between their
/// scores. Gaps shrink as a ball gets smaller or fuller, so the tightest ball decides.
fn tolerance(balls: &[Ball], length: f32, distance_without_huge: Option<f32>) -> f32 {
    // Users see scores, so these stay near the truth.
    let (floor, ceiling) = (floor(length), length / 32.0);
    let (copies, all) = (balls[0].count - 1, balls[balls.len() - 1].count);
    // So many copies fill a top ten, all of which is lost to any rival that another group holds. They
    // share an anchor, so they can be all but exact at little cost.
    let ceiling = if copies >= MANY_COPIES { length / (1 << 20) as f32 } else { ceiling };
    let others = &balls[1..];
    let radius_of =
        |count: u32| others.iter().find(|ball| ball.count >= count).map(|ball| ball.radius);
    let Some(median) = radius_of((all + copies).div_ceil(2)) else {
        return (length / 4096.0).min(ceiling).max(floor);
    };
    let top = radius_of(copies + TOP + 1);
    let tightest = others.iter().map(|ball| {
        let count = ((ball.count - copies) as f32 - 1.5).max(LEAST_COUNT);
        // Where the top ten stand out from a ball, few of its points compete with them.
        let contrast = top.map_or(1.0, |top| (ball.radius / top).clamp(1.0, MAX_CONTRAST));
        least_tolerance(ball.radius) * (count + HALF_PRESSURE_COUNT) / count * contrast * contrast
    });
    // A small group is taken as the start of a crowd.
    let crowd = if all - copies < 200 { least_tolerance(median) } else { ceiling };
    let tolerance = tightest.fold(crowd.min(ceiling), f32::min);
    let without_huge = distance_without_huge.map_or(tolerance, least_tolerance);
    without_huge.max(tolerance / MOST_DOMINANCE).min(tolerance).max(floor)
}
