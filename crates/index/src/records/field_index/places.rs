//! A column of places: a ball tree with two levels, over points on a sphere.
//!
//! Working in three dimensions leaves no special case at the poles or the date line, and no
//! trigonometry in a search. The postings are in the order of a k-d tree, so the points of each
//! *bucket*, and the buckets of each *group*, lie together. A point is stored as 16-bit offsets
//! from its bucket's centre. One too near a circle's edge to tell is left to its payload.

use std::array;
use std::f64::consts::PI;
use std::ops::Range;

use bytemuck::{Pod, Zeroable};
use cellsync_host::fetch;
use cellsync_kernels::prefetch;

use super::postings::{Matches, Postings, PostingsWriter};
use super::shard::{Sections, section, values};
use super::value::Place;

/// The Earth's mean radius.
const EARTH_KM: f64 = 6371.0088;
/// The sphere's radius, in units of about 6 mm.
const SPHERE: f64 = (1 << 30) as f64;
const BUCKET_POINTS: usize = 32;
const GROUP_BUCKETS: usize = 32;
/// Several times the relative error of a distance that is worked out in float32.
const ROUNDING: f32 = 1e-6;

type Point = [f64; 3];

fn point(Place { lat, lon }: Place) -> Point {
    let ((sin_lat, cos_lat), (sin_lon, cos_lon)) =
        (lat.to_radians().sin_cos(), lon.to_radians().sin_cos());
    [cos_lat * cos_lon, cos_lat * sin_lon, sin_lat].map(|x| x * SPHERE)
}

fn squared_distance(a: Point, b: Point) -> f64 {
    (0..3).map(|axis| (a[axis] - b[axis]).powi(2)).sum()
}

/// The places within some distance of one, along the Earth's surface.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Circle {
    centre: Point,
    /// The straight distance from its centre to its edge.
    chord: f64,
}

impl Circle {
    pub fn new(centre: Place, km: f64) -> Circle {
        let angle = km / EARTH_KM;
        let chord = if angle < PI { 2.0 * (angle / 2.0).sin() } else { 4.0 };
        // The slack of a micrometre makes longitude 180 the same place as -180.
        Circle { centre: point(centre), chord: chord * SPHERE + 2e-4 }
    }

    pub fn contains(&self, place: Place) -> bool {
        squared_distance(self.centre, point(place)) <= self.chord.powi(2)
    }

    /// Whether a ball's points are all inside or all outside, unless it lies across the edge.
    #[inline]
    fn contains_ball(&self, ball: &Ball) -> Option<bool> {
        let distance = squared_distance(self.centre, ball.centre());
        let radius = f64::from(ball.radius);
        let is_inside = radius < self.chord && distance < (self.chord - radius).powi(2);
        (is_inside || distance > (self.chord + radius).powi(2)).then_some(is_inside)
    }
}

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, packed)]
struct Ball {
    centre: [i32; 3],
    radius: u32,
}

impl Ball {
    fn around(points: &[(Point, u16)]) -> Ball {
        let (least, most) = bounds(points.iter());
        let centre = array::from_fn(|axis| least[axis].midpoint(most[axis]) as i32);
        let distances =
            points.iter().map(|&(point, _)| squared_distance(point, centre.map(f64::from)));
        Ball { centre, radius: distances.fold(0.0, f64::max).sqrt() as u32 + 2 }
    }

    fn centre(&self) -> Point {
        { self.centre }.map(f64::from)
    }

    /// The unit of its points' offsets.
    fn step(&self) -> f64 {
        f64::from(self.radius) / f64::from(i16::MAX)
    }
}

/// A bucket's points, an axis at a time, so that testing them is vectorised.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, packed)]
struct Offsets([[i16; BUCKET_POINTS]; 3]);

/// A view of stored bytes, which may hold flipped bits.
pub(crate) struct Places<'a> {
    groups: &'a [Ball],
    buckets: &'a [Ball],
    postings: Postings<'a>,
    offsets: &'a [Offsets],
}

impl<'a> Places<'a> {
    pub(super) fn new((postings, [groups, buckets, offsets, _]): Sections<&'a [u8]>) -> Self {
        let postings = Postings::new(postings);
        Places {
            groups: values(groups),
            buckets: values(buckets),
            postings,
            offsets: values(offsets),
        }
    }

    /// Starts reading from the disk the tables that [`Places::fetch`] reads.
    pub fn fetch_tables(&self) {
        self.postings.fetch_chunks();
        fetch(bytemuck::cast_slice(self.groups));
    }

    /// Starts reading from the disk what marking `circle` will need.
    pub fn fetch(&self, circle: &Circle) {
        let verdicts = Vec::from_iter(self.groups.iter().map(|group| circle.contains_ball(group)));
        let mut end = 0;
        for alike in verdicts.chunk_by(|a, b| a == b) {
            let buckets = end..self.buckets.len().min(end + alike.len() * GROUP_BUCKETS);
            end = buckets.end;
            if alike[0] != Some(false) {
                fetch(self.postings.stored(self.positions(buckets.clone())).as_flattened());
            }
            if alike[0].is_none() {
                fetch(bytemuck::cast_slice(&self.buckets[buckets.clone()]));
                fetch(bytemuck::cast_slice(self.offsets.get(buckets).unwrap_or_default()));
            }
        }
    }

    fn positions(&self, buckets: Range<usize>) -> Range<usize> {
        buckets.start * BUCKET_POINTS..self.postings.len().min(buckets.end * BUCKET_POINTS)
    }

    /// Marks the rows that have a place in `circle`.
    pub fn mark(&self, circle: &Circle, matches: &mut Matches) {
        let Places { groups, buckets, offsets, .. } = *self;
        let (mut inside, mut across) = (Vec::<Range<usize>>::new(), Vec::new());
        let mut add = |more: Range<usize>| match inside.last_mut() {
            Some(last) if last.end == more.start => last.end = more.end,
            _ => inside.push(more),
        };
        let groups = groups.iter().zip(buckets.chunks(GROUP_BUCKETS));
        for (first, (group, members)) in (0..).step_by(GROUP_BUCKETS).zip(groups) {
            if let Some(is_inside) = circle.contains_ball(group) {
                is_inside.then(|| add(self.positions(first..first + members.len())));
                continue;
            }
            for (number, ball) in (first..offsets.len()).zip(members) {
                let own = self.positions(number..number + 1);
                match circle.contains_ball(ball) {
                    Some(true) => add(own),
                    Some(false) => {}
                    None => {
                        prefetch(&offsets[number..=number]);
                        prefetch(self.postings.stored(own.clone()));
                        across.push((ball, &offsets[number], own));
                    }
                }
            }
        }
        self.postings.mark(&inside, &mut matches.sure);
        for (ball, offsets, own) in across {
            mark_bucket(circle, ball, offsets, self.postings.rows(own), matches);
        }
    }
}

fn mark_bucket(
    circle: &Circle,
    ball: &Ball,
    &Offsets([xs, ys, zs]): &Offsets,
    rows: impl Iterator<Item = u16> + Clone,
    matches: &mut Matches,
) {
    // All is in steps. Rounding an offset moves its point by less than one.
    let step = ball.step();
    let [x, y, z] =
        array::from_fn(|axis| ((circle.centre[axis] - ball.centre()[axis]) / step) as f32);
    let chord = (circle.chord / step) as f32;
    let margin = 1.0 + ROUNDING * chord;
    let (inner, outer) = ((chord - margin).max(0.0).powi(2), (chord + margin).powi(2));
    let distances: [f32; BUCKET_POINTS] = array::from_fn(|at| {
        let apart = |offset: i16, centre: f32| (f32::from(offset) - centre).powi(2);
        apart(xs[at], x) + apart(ys[at], y) + apart(zs[at], z)
    });
    for (row, &distance) in rows.clone().zip(&distances) {
        // A branch here would be mispredicted half the time.
        matches.sure[usize::from(row / 64)] |= u64::from(distance < inner) << (row % 64);
    }
    let is_unsure = |distance: f32| (inner <= distance) & (distance <= outer);
    if distances.iter().fold(false, |any, &distance| any | is_unsure(distance)) {
        let unsure = rows.zip(distances).filter(|&(_, distance)| is_unsure(distance));
        matches.unsure.extend(unsure.map(|(row, _)| row));
    }
}

/// A column of places in the making.
#[derive(Default)]
pub(super) struct PlacesWriter(Vec<(Point, u16)>);

impl PlacesWriter {
    /// Returns the bytes of heap that it took.
    pub fn push(&mut self, row: u16, place: Place) -> usize {
        self.0.push((point(place), row));
        size_of::<(Point, u16)>()
    }

    pub fn finish(mut self, shard_rows: usize) -> Sections<Vec<u8>> {
        sort_as_tree(&mut self.0);
        let balls = |points: usize| Vec::from_iter(self.0.chunks(points).map(Ball::around));
        let (groups, buckets) = (balls(BUCKET_POINTS * GROUP_BUCKETS), balls(BUCKET_POINTS));
        let offsets_of = |(points, ball): (&[(Point, u16)], &Ball)| {
            let (centre, step) = (ball.centre(), ball.step());
            let offset = |axis: usize, at: usize| {
                ((points[at.min(points.len() - 1)].0[axis] - centre[axis]) / step).round() as i16
            };
            Offsets(array::from_fn(|axis| array::from_fn(|at| offset(axis, at))))
        };
        let offsets: Vec<_> = self.0.chunks(BUCKET_POINTS).zip(&buckets).map(offsets_of).collect();
        let mut postings = PostingsWriter::new(shard_rows);
        self.0.iter().for_each(|&(_, row)| postings.push(row));
        (postings.finish(), [section(&groups), section(&buckets), section(&offsets), Vec::new()])
    }
}

/// Splits the points across their widest axis, again and again. Each first part is a power of two
/// long, so that every bucket and group is a subtree.
fn sort_as_tree(points: &mut [(Point, u16)]) {
    if points.len() <= BUCKET_POINTS {
        return;
    }
    // A sample shows the widest axis well enough.
    let (least, most) = bounds(points.iter().step_by(points.len() / BUCKET_POINTS));
    let width = |axis: &usize| most[*axis] - least[*axis];
    let axis = (0..3).max_by(|a, b| width(a).total_cmp(&width(b))).unwrap_or_default();
    let middle = points.len().next_power_of_two() / 2;
    points.select_nth_unstable_by(middle, |a, b| a.0[axis].total_cmp(&b.0[axis]));
    let (first, second) = points.split_at_mut(middle);
    [first, second].into_iter().for_each(sort_as_tree);
}

fn bounds<'a>(points: impl Iterator<Item = &'a (Point, u16)>) -> (Point, Point) {
    points.fold(([SPHERE; 3], [-SPHERE; 3]), |(least, most), (point, _)| {
        (array::from_fn(|i| least[i].min(point[i])), array::from_fn(|i| most[i].max(point[i])))
    })
}
