//! Queries for measuring a region's recall that are harder on its codes than its own records are.
//!
//! A code suits queries whose scores differ about as much as the records do. Each kind of probe here
//! stands for queries whose scores differ far less, and is made only if a sample shows that they do.

use cellsync_kernels::{Isa, dense};
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::kmeans::{self, Centroids, mean};
use crate::space::{Metric, ROUNDING, Space};

/// The most probes of one kind.
pub(crate) const PROBES: usize = 128;

/// How many records' directions are taken out of the others.
const SPANNING: usize = 32;
/// Those directions dominate a record if less than this share of its squared length is left.
const MOST_LEFT: f32 = 0.1;
/// Less than this share is rounding.
const LEAST_LEFT: f32 = 1e-8;

/// A shell is thin under this [`Shell::thickness`]. A Gaussian cloud's is 1.
const THIN: f32 = 0.8;
/// A batch's shell is thin under this [`Shell::local_thickness`]. That measure is noisier, but a false
/// alarm costs only the shell a bit, and not its region.
const LOCALLY_THIN: f32 = 0.55;
/// Squared lengths that differ by less than this share were meant to be equal.
const SAME_LENGTH: f32 = 1e-3;
/// The fewest points of the sample that can show a shell.
pub(crate) const LEAST_SHELL: usize = 32;
/// A point is no part of a shell if its squared distance is off by this many times the usual one,
/// over the root of the dimension. That is 3.5 deviations of a Gaussian cloud.
const OUTLYING: f32 = 5.0;
/// Its probes are members drawn this many times nearer to the centre, as near as a mean of some hundred
/// is. A mean of a few would have those few for its hits, and so never meet the crowd.
const SHRINK: f32 = 16.0;

/// Real embeddings lie in a thicker shell, whose inner edge is sharp. Once they are shifted, the codes'
/// [`Shell::exposure`] leaves it under this thickness, which is otherwise 2.3 to 4.7.
const SHIFTED: f32 = 2.0;
/// Their probes are means of so many. One member would have its own neighbours for hits.
const MEAN_OF: usize = 16;

/// The best of a sample's scores are those between these shares of it. A Gaussian's span one deviation.
const BEST_ONE_IN: [usize; 2] = [512, 32];
/// They are crowded if they span less than this share of the records' usual deviation.
const CROWDED: f32 = 0.35;
/// Those of a negated record are under this share. Real embeddings have 0.7 or more.
const CROWDED_OPPOSITE: f32 = 0.5;
/// One dimension counts by itself only under this share, since a real model may have a weak one.
const CROWDED_ALONE: f32 = 0.15;
/// In a smaller sample, some of a real model's many dimensions seem crowded by chance.
const LEAST_FOR_DIMENSIONS: usize = 1200;

/// Queries of one kind.
#[derive(Clone, Debug)]
pub struct Probes {
    /// Their points, end to end.
    pub points: Vec<f32>,
    /// How many times their loss counts, beside that of a region's own records.
    pub weight: f32,
    /// How many of each one's best hits a filter hides.
    pub hidden: usize,
}

impl Probes {
    /// Queries without a filter.
    pub fn new(points: Vec<f32>, weight: f32) -> Probes {
        Probes { points, weight, hidden: 0 }
    }
}

/// For probes that only odd data gets. Searches for such queries lose more besides.
const HEAVY: f32 = 2.0;
/// For those that ordinary data may get too. They cost it bits only where the promise is at stake.
const LIGHT: f32 = 0.8;

/// The probes for a region that has these `sample` points. Most data needs none.
pub fn probes(space: &Space, sample: &[f32]) -> Vec<Probes> {
    let points = Vec::from_iter(sample.chunks(space.width()));
    let shells = thin_shells(space, sample, Shell::thickness, THIN);
    let kinds = [
        (shells.first().map(|shell| shell.probes(space, 1, SHRINK)), HEAVY),
        (in_a_shifted_cloud(space, &points), LIGHT),
        (opposites(space, &points), 1.0),
        (crowded_dimensions(space, &points), 1.0),
        (rests(space, &spread(&points, PROBES)), HEAVY),
    ];
    kinds.into_iter().filter_map(|(points, weight)| Some(Probes::new(points?, weight))).collect()
}

/// The points of a batch that need probes whatever else their region holds.
#[derive(Clone, Debug)]
pub struct OddPoints {
    /// Their positions in the batch, rising.
    pub positions: Vec<usize>,
    /// The queries that are hard on their codes.
    pub probes: Probes,
}

/// The members of a `batch`'s thin shells. Most data has none.
pub fn odd_points(space: &Space, batch: &[f32]) -> Option<OddPoints> {
    let points = Vec::from_iter(batch.chunks(space.width()));
    let shells = thin_shells(space, batch, Shell::local_thickness, LOCALLY_THIN);
    let probes = shells.first()?.probes(space, 1, SHRINK);
    let is_member = |&at: &usize| shells.iter().any(|it| it.contains(space, points[at]));
    let positions = (0..points.len()).filter(is_member).collect();
    Some(OddPoints { positions, probes: Probes::new(probes, HEAVY) })
}

/// Up to `count` of `items`, evenly spaced.
pub(crate) fn spread<T: Copy>(items: &[T], count: usize) -> Vec<T> {
    items.iter().copied().step_by(items.len().div_ceil(count).max(1)).collect()
}

fn dot(a: &[f32], b: &[f32]) -> f32 {
    dense::dot(Isa::best(), a, b)
}

fn squared_distance(a: &[f32], b: &[f32]) -> f32 {
    dense::squared_distance(Isa::best(), a, b)
}

pub(crate) fn median(values: impl Iterator<Item = f32>) -> f32 {
    let mut values = Vec::from_iter(values);
    let middle = values.len() / 2;
    *values.select_nth_unstable_by(middle, f32::total_cmp).1
}

/// Points that were scaled to one length and then shifted lie in a thin shell. All are about as far
/// from a query near its centre, such as a mean of many. A region may have several shells, and records
/// in none, so each cluster is tried at every scale. This gives those whose `thickness` is under `limit`,
/// thinnest first.
fn thin_shells<'a>(
    space: &Space,
    sample: &'a [f32],
    thickness: fn(&Shell<'a>, &Space) -> f32,
    limit: f32,
) -> Vec<Shell<'a>> {
    let points = Vec::from_iter(sample.chunks(space.width()));
    let counts = (0..).map(|power| 1 << power).take_while(|k| k * LEAST_SHELL <= points.len());
    let clusters = counts.flat_map(|k| {
        let centroids = Centroids::train(space.width(), sample, k, k as u64);
        kmeans::members(centroids.count(), &centroids.assign(sample))
    });
    let shells = clusters.filter_map(|cluster| {
        Shell::of(space, &Vec::from_iter(cluster.into_iter().map(|at| points[at])), &points)
    });
    let thin = shells.map(|shell| (thickness(&shell, space), shell)).filter(|it| it.0 < limit);
    let mut thin = Vec::from_iter(thin);
    thin.sort_by(|a, b| a.0.total_cmp(&b.0));
    thin.into_iter().map(|(_, shell)| shell).collect()
}

/// Means of a few records, if the codes' errors tell on them in full.
fn in_a_shifted_cloud(space: &Space, points: &[&[f32]]) -> Option<Vec<f32>> {
    let shell = Shell::of(space, points, points)?;
    (shell.thickness(space) < SHIFTED * shell.exposure()).then(|| shell.probes(space, MEAN_OF, 1.0))
}

/// Only l2 heeds a query's length. Under the other metrics, `point` gets that of a `record`.
fn as_query(space: &Space, mut point: Vec<f32>, record: &[f32]) -> Vec<f32> {
    if space.metric() != Metric::L2 {
        let scale = (dot(record, record) / dot(&point, &point)).sqrt();
        point.iter_mut().for_each(|value| *value *= scale);
    }
    point
}

/// The points that are about as far from a centre.
pub(crate) struct Shell<'a> {
    pub centre: Vec<f32>,
    squared_radius: f32,
    members: Vec<&'a [f32]>,
}

impl<'a> Shell<'a> {
    /// The second time around, outliers no longer pull at the centre.
    pub fn of(space: &Space, cluster: &[&[f32]], points: &[&'a [f32]]) -> Option<Shell<'a>> {
        Shell::around(space, &Shell::around(space, cluster, points)?.members, points)
    }

    /// Those of all `points` that are as far from the centre of a `cluster` as its own are, if enough are.
    fn around(space: &Space, cluster: &[&[f32]], points: &[&'a [f32]]) -> Option<Shell<'a>> {
        let record = cluster.first()?;
        let centre = as_query(space, mean(cluster.iter().copied()), record);
        let squared_radius = median(cluster.iter().map(|point| squared_distance(point, &centre)));
        let shell = Shell { centre, squared_radius, members: Vec::new() };
        let members = Vec::from_iter(points.iter().copied().filter(|it| shell.contains(space, it)));
        (members.len() >= LEAST_SHELL).then_some(Shell { members, ..shell })
    }

    pub fn contains(&self, space: &Space, point: &[f32]) -> bool {
        let most = OUTLYING * self.squared_radius / (space.dim() as f32).sqrt();
        (squared_distance(point, &self.centre) - self.squared_radius).abs() < most
    }

    /// Whether it is no shell around the origin, from which codes keep their distances anyway.
    pub fn is_shifted(&self) -> bool {
        let squared_lengths = || self.members.iter().map(|point| dot(point, point));
        let usual = median(squared_lengths());
        let deviation = median(squared_lengths().map(|square| (square - usual).abs()));
        deviation > SAME_LENGTH * usual || 2.0 * self.squared_radius < usual
    }

    /// The most that the members' squared distances from the centre may vary, going by so few, beside
    /// what the spacing of neighbours would lead their codes to expect.
    fn thickness(&self, space: &Space) -> f32 {
        let Shell { centre, squared_radius, members } = self;
        let count = members.len() as f32;
        let off = |point| (squared_distance(point, centre) / squared_radius - 1.0).powi(2);
        let variance = members.iter().map(|point| off(point)).sum::<f32>() / count;
        let spacing = median(self.neighbours().into_iter().map(|(_, _, spacing)| spacing));
        let thickness = (variance * space.dim() as f32 * (squared_radius / spacing)).sqrt();
        thickness * (1.0 + 3.0 / count.sqrt())
    }

    /// The thickness between neighbours. It also shows a shell of a few clusters, which lie at different
    /// distances from their mean while the members of each all but tie.
    pub fn local_thickness(&self, space: &Space) -> f32 {
        let radius = |point| squared_distance(point, &self.centre) / self.squared_radius;
        let pairs = self.neighbours();
        let terms = pairs.iter().map(|&(point, nearest, spacing)| {
            (radius(point) - radius(nearest)).powi(2) / 2.0 * (self.squared_radius / spacing)
        });
        (terms.sum::<f32>() / pairs.len() as f32 * space.dim() as f32).sqrt()
    }

    /// Some members, each with the nearest that is no copy of it, and their squared distance up to a limit.
    fn neighbours(&self) -> Vec<(&'a [f32], &'a [f32], f32)> {
        let with_nearest = |point: &'a [f32]| {
            let others = self.members.iter().map(|&other| (other, squared_distance(point, other)));
            let nearest = others.filter(|it| it.1 > 0.0).min_by(|a, b| a.1.total_cmp(&b.1));
            let (nearest, square) = nearest.unwrap_or((point, f32::INFINITY));
            (point, nearest, square.min(2.0 * self.squared_radius))
        };
        spread(&self.members, LEAST_SHELL).into_iter().map(with_nearest).collect()
    }

    /// The share of a code's error that tells on a query at the centre. A code has none along its own point.
    fn exposure(&self) -> f32 {
        let Shell { centre, members, .. } = self;
        let along = |point: &&[f32]| {
            let product = dot(point, point) - dot(point, centre);
            product / squared_distance(point, centre) * (product / dot(point, point))
        };
        (1.0 - median(members.iter().map(along))).max(0.0).sqrt()
    }

    /// Means of `count` random members, drawn `shrink` times nearer to the centre.
    fn probes(&self, space: &Space, count: usize, shrink: f32) -> Vec<f32> {
        let mut random = ChaCha8Rng::seed_from_u64(0);
        let probe = |_| {
            let mean = mean(self.members.sample(&mut random, count).copied());
            let near = mean.iter().zip(&self.centre).map(|(value, at)| at + (value - at) / shrink);
            as_query(space, near.collect(), self.members[0])
        };
        (0..PROBES).flat_map(probe).collect()
    }
}

/// How much the `points` usually vary in one direction, if there are enough to tell their best apart.
fn deviation(space: &Space, points: &[&[f32]]) -> Option<f32> {
    let centre = (points.len() >= BEST_ONE_IN[0]).then(|| mean(points.iter().copied()))?;
    Some(
        (median(points.iter().map(|point| squared_distance(point, &centre))) / space.dim() as f32)
            .sqrt(),
    )
}

/// What the best of some `scores` span.
fn span_of_best(scores: impl Iterator<Item = f32>) -> f32 {
    let mut scores = Vec::from_iter(scores);
    let [high, low] = BEST_ONE_IN.map(|one_in| {
        let rank = scores.len() / one_in;
        *scores.select_nth_unstable_by(rank, |a, b| b.total_cmp(a)).1
    });
    high - low
}

/// Sparse vectors with hardly any negative values have products of about zero or more. So the best hits
/// of a negated one crowd at zero. This gives the negated points that are like that, if many are.
fn opposites(space: &Space, points: &[&[f32]]) -> Option<Vec<f32>> {
    let (usual, some) = (deviation(space, points)?, spread(points, PROBES));
    let is_crowded = |record: &&[f32]| {
        let span = span_of_best(points.iter().map(|point| -dot(record, point)));
        span < CROWDED_OPPOSITE * usual * dot(record, record).sqrt()
    };
    let crowded = Vec::from_iter(some.iter().copied().filter(is_crowded));
    (8 * crowded.len() > some.len()).then(|| crowded.concat().iter().map(|value| -value).collect())
}

/// A dimension's highest or lowest values are crowded if it is small, or has a bound. This gives queries
/// of one to three such dimensions.
fn crowded_dimensions(space: &Space, points: &[&[f32]]) -> Option<Vec<f32>> {
    let usual = deviation(space, points).filter(|_| points.len() >= LEAST_FOR_DIMENSIONS)?;
    let length = median(points.iter().map(|point| dot(point, point))).sqrt();
    let vectors =
        Vec::from_iter(points.iter().map(|it| space.unproject(&mut it.to_vec()).to_vec()));
    let ends = (0..space.dim()).flat_map(|at| [(at, 1.0), (at, -1.0)]);
    let spans =
        ends.map(|(at, sign)| (at, sign, span_of_best(vectors.iter().map(|it| sign * it[at]))));
    // Values that tie need no ranking.
    let crowded =
        Vec::from_iter(spans.filter(|it| (ROUNDING * length..CROWDED * usual).contains(&it.2)));
    let first = crowded.first()?.0;
    crowded.iter().find(|&&(at, _, span)| at != first || span < CROWDED_ALONE * usual)?;
    let mut random = ChaCha8Rng::seed_from_u64(0);
    let mut probes = vec![0.0; PROBES * space.width()];
    for (number, probe) in probes.chunks_mut(space.width()).enumerate() {
        let mut vector = vec![0.0; space.dim()];
        for &(at, sign, _) in crowded.sample(&mut random, 1 + number % 3) {
            vector[at] = sign * random.random_range(0.5..1.0);
        }
        space.project(&vector, probe).ok()?;
    }
    Some(probes)
}

/// Under dot, a few directions may make up nearly all of each record, and so of the distances that set
/// a code's width. A query that lacks them sees only the rest. This gives that rest of most of the
/// `sample` points, end to end, or nothing if the data is not like that.
fn rests(space: &Space, sample: &[&[f32]]) -> Option<Vec<f32>> {
    if space.metric() != Metric::Dot {
        return None;
    }
    let (mut span, mut probes, mut tried) = (Span::default(), Vec::new(), 0);
    for point in sample {
        let Some(rest) = span.rest_of(point) else { continue };
        if span.units.len() < Span::most_directions(space) {
            span.add(rest);
        } else {
            tried += space.width();
            if rest.length.powi(2) < MOST_LEFT * dot(point, point) {
                probes.extend(rest.values);
            }
        }
    }
    (2 * probes.len() > tried).then_some(probes)
}

/// The directions of a few points.
#[derive(Default)]
pub(crate) struct Span {
    /// An orthonormal basis.
    units: Vec<Vec<f32>>,
}

/// The part of a point that lies outside a [`Span`].
pub(crate) struct Rest {
    values: Vec<f32>,
    pub length: f32,
}

impl Span {
    /// How many directions count as a few.
    pub fn most_directions(space: &Space) -> usize {
        SPANNING.min(space.dim() / 4)
    }

    /// What is left of `point` without these directions, unless that is only rounding.
    pub fn rest_of(&self, point: &[f32]) -> Option<Rest> {
        let mut values = point.to_vec();
        for unit in &self.units {
            let along = dot(&values, unit);
            values.iter_mut().zip(unit).for_each(|(value, unit)| *value -= along * unit);
        }
        let left = dot(&values, &values);
        (left > LEAST_LEFT * dot(point, point)).then(|| Rest { values, length: left.sqrt() })
    }

    pub fn add(&mut self, rest: Rest) {
        self.units.push(rest.values.iter().map(|value| value / rest.length).collect());
    }
}
