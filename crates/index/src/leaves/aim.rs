//! A point, prepared for measuring against centres and one-bit codes.

use std::iter::once;

use cellsync_codec::Metric;
use cellsync_kernels::signs::{self, Run, Table, Terms};
use cellsync_kernels::{Isa, dense};

use super::centre::{Centre, Shape, origin};
use super::sheet::Guide;

/// The standard error of `<y, v>` for a unit vector `v`: `sqrt(1 - 2/π)`.
const SIGN_ERROR: f32 = 0.603;

/// The rounding of tables and factors counts as at least this share of a group's radius in
/// [`Aim::arm`].
const LEAST_ARM: f32 = 0.3;

/// How much of its spread counts against a group: its members are farther than those of a narrow
/// group whose centre is as near.
const WARINESS: f32 = 0.35;

/// How much of its radius counts for a group under dot, where a wide one may hold a long point.
const BOLDNESS: f32 = 0.2;

/// How many standard deviations nearer than their groups' other members chance brings the best rows.
const FLUKE: f32 = 4.0;

/// How many times a record's squared distance from a centre that of a near copy may be.
const NEAR_COPY: f32 = 1.02;

/// How many tables' memory is kept from one point to the next.
const KEPT_TABLES: usize = 256;

/// Reusing one avoids allocation.
#[derive(Debug, Default)]
pub(crate) struct Aim {
    metric: Metric,
    point: Vec<f32>,
    square: f32,
    /// How much a group's width counts against it.
    wariness: f32,
    bytes: Vec<i8>,
    step: f32,
    /// The point's table, and then one for each tight group that has been focused on. Those after
    /// the `filled` ones are spare.
    tables: Vec<Table>,
    filled: usize,
    /// The point less a tight group's centre.
    shifted: Vec<f32>,
}

/// A group of codes, seen from an [`Aim`].
#[derive(Clone, Copy, Debug)]
pub(crate) struct Seen<'a> {
    pub centre: &'a Centre,
    /// [`Aim::distance`] to that centre.
    pub distance: f32,
}

impl Aim {
    /// Starts on a query.
    pub fn at_query(&mut self, point: &[f32], metric: Metric) {
        self.set(point, metric, WARINESS);
    }

    /// Starts on a point that is to be stored: groups are ranked by squared distance alone.
    pub fn at_record(&mut self, point: &[f32]) {
        self.set(point, Metric::L2, 0.0);
    }

    /// Ranks groups for a query whose neighbours are near it mostly by chance. A wide group then
    /// has little to offer for its width. `nearest` gives the scale.
    pub fn look_far(&mut self, nearest: Seen<'_>, dim: usize) {
        let luck = FLUKE * (nearest.distance / nearest.centre.shape.spread / dim as f32).sqrt();
        self.wariness = (1.0 - luck).max(WARINESS);
    }

    /// Whether distances alone would put groups in much the wrong order.
    pub fn needs_spreads(&self) -> bool {
        self.metric == Metric::Dot || self.wariness > WARINESS
    }

    fn set(&mut self, point: &[f32], metric: Metric, wariness: f32) {
        let isa = Isa::best();
        (self.metric, self.wariness) = (metric, wariness);
        point.clone_into(&mut self.point);
        self.square = dense::dot(isa, point, point);
        self.bytes.resize(point.len(), 0);
        self.step = dense::quantize(isa, point, origin(point.len()), &mut self.bytes);
        self.tables.resize_with(self.tables.len().clamp(1, KEPT_TABLES), Table::default);
        self.tables[0].fill(isa, point);
        self.filled = 1;
    }

    pub fn is_query(&self) -> bool {
        self.wariness > 0.0
    }

    pub fn width(&self) -> usize {
        self.point.len()
    }

    pub fn metric(&self) -> Metric {
        self.metric
    }

    /// Measures the group around `centre`.
    #[inline]
    pub fn see<'a>(&self, centre: &'a Centre) -> Seen<'a> {
        Seen { centre, distance: self.distance(centre) }
    }

    /// [`cellsync_codec::Space::distance`] to a centre.
    #[inline]
    pub fn distance(&self, centre: &Centre) -> f32 {
        let isa = Isa::best();
        let product = match (centre.floats(), self.metric) {
            (Some(floats), Metric::Dot) => dense::dot(isa, &self.point, floats),
            (Some(floats), _) => return dense::squared_distance(isa, &self.point, floats),
            (None, _) => {
                let bytes = bytemuck::cast_slice(&centre.coordinates);
                dense::dot_i8(isa, &self.bytes, bytes) as f32 * self.step * centre.shape.step
            }
        };
        match self.metric {
            Metric::Dot => -product,
            _ => (self.square + centre.shape.square - 2.0 * product).max(0.0),
        }
    }

    /// The squared distance to a centre at this [`Aim::distance`], whatever the metric.
    #[inline]
    pub fn squared(&self, shape: &Shape, distance: f32) -> f32 {
        match self.metric {
            Metric::Dot => self.square + shape.square + 2.0 * distance,
            _ => distance,
        }
    }

    /// Whether the point may be one of a leaf's strays, or a near copy of one.
    #[inline]
    pub fn may_be_stray(&self, shape: &Shape, distance: f32) -> bool {
        self.squared(shape, distance) < NEAR_COPY * shape.strays
    }

    /// The part of the point that codes have to estimate is `point - along * centre`: what is
    /// parallel to the centre is known exactly.
    #[inline]
    fn along(&self, group: Seen<'_>) -> f32 {
        match self.metric {
            Metric::Dot => -group.distance / group.centre.shape.square.max(f32::MIN_POSITIVE),
            _ => 1.0,
        }
    }

    /// The length of `point - along * centre`, to which errors are proportional.
    #[inline]
    fn arm(&self, group: Seen<'_>) -> f32 {
        let shape = group.centre.shape;
        let (square, least) = match self.metric {
            Metric::Dot => (
                self.square + self.along(group) * group.distance,
                self.square * (shape.spread / shape.square).clamp(1e-3, 1.0),
            ),
            _ => (group.distance, shape.spread),
        };
        square.max(LEAST_ARM * LEAST_ARM * least).sqrt()
    }

    /// Under dot, how much each unit of a group's radius improves its rank.
    #[inline]
    fn boldness(&self) -> f32 {
        BOLDNESS * self.square.sqrt()
    }

    /// What groups are ranked by.
    #[inline]
    pub fn rank(&self, distance: f32, spread: f32) -> f32 {
        match self.metric {
            Metric::Dot => distance - self.boldness() * spread.sqrt(),
            _ => distance + self.wariness * spread.min(distance),
        }
    }

    /// Turns the `distances` of some groups into their ranks. Damage gives no NaN.
    #[inline]
    pub fn rank_each(&self, distances: &mut [f32], spreads: impl Iterator<Item = f32>) {
        for (distance, spread) in distances.iter_mut().zip(spreads) {
            *distance = self.rank(*distance, spread).min(f32::MAX);
        }
    }

    /// The share of a block's members that would be nearer than `limit` if they strayed from what
    /// its guide says in random directions. Any structure in the data only raises it.
    #[inline]
    pub fn chance(&self, leaf: Focus, rank: f32, guide: Guide, limit: f32, dim: usize) -> f32 {
        let (Guide { spread, scale }, arm) = (guide, leaf.error / SIGN_ERROR);
        let (usual, slope) = match self.metric {
            Metric::Dot => (rank + self.boldness() * spread.sqrt(), arm),
            _ => (rank + (1.0 - self.wariness) * spread, 2.0 * arm),
        };
        let variance = slope * slope * spread / dim as f32 + (scale * leaf.error).powi(2);
        let score = (usual - limit) / variance.sqrt();
        // Nearly the normal distribution's tail, but no product exceeds its factors' lengths.
        let most = 1.5 * dim as f32;
        match score {
            0.0..6.0 => {
                (1.0 - score * score / most).max(0.0).powf(most / 2.0) / (2.0 + 2.1 * score)
            }
            ..0.0 => 0.5,
            _ => 0.0,
        }
    }

    /// The unit in which two groups' ranks differ by about 1 when neighbours as far as `limit` can
    /// hardly be in the farther. A record is in the leaf nearest to it, so it must lie beyond the
    /// plane halfway between the two centres.
    #[inline]
    pub fn rank_unit(&self, group: Seen<'_>, limit: f32) -> f32 {
        match self.metric {
            Metric::Dot => 0.7 * self.square.sqrt() * group.centre.shape.spread.sqrt(),
            _ => limit.max(group.distance / 16.0).sqrt() * group.distance.sqrt(),
        }
    }

    /// Whether a neighbour as near as `limit` is a near-duplicate, on the scale of this group.
    #[inline]
    pub fn is_duplicate(&self, group: Seen<'_>, limit: f32) -> bool {
        // Under dot, its squared distance is known only if it is as long as the point.
        let neighbour =
            if self.metric == Metric::Dot { 2.0 * (self.square + limit) } else { limit };
        neighbour < self.squared(&group.centre.shape, group.distance) / 3.0
    }

    /// The standard error of the distance of one of a group's codes, for each unit of its scale.
    #[inline]
    pub fn error(&self, group: Seen<'_>) -> f32 {
        SIGN_ERROR * self.arm(group)
    }

    /// Prepares to scan a group's codes.
    #[inline]
    pub fn focus(&mut self, group: Seen<'_>) -> Focus {
        let along = self.along(group);
        let table = group.centre.floats().map_or(0, |centre| self.add_table(centre, along));
        Focus { table, offset: group.distance, along, error: self.error(group) }
    }

    fn add_table(&mut self, centre: &[f32], along: f32) -> u32 {
        self.shifted.clear();
        self.shifted.extend(self.point.iter().zip(centre).map(|(p, c)| p - along * c));
        self.filled += 1;
        self.tables.resize_with(self.tables.len().max(self.filled), Table::default);
        self.tables[self.filled - 1].fill(Isa::best(), &self.shifted);
        self.filled as u32 - 1
    }

    /// Sharpens the `focus` on a leaf for its rows. Under cosine they lie on a sphere, so their
    /// distances from the centre give their products with it, which codes needn't estimate.
    #[inline]
    pub fn sharpen(&self, focus: Focus, leaf: Seen<'_>) -> Focus {
        let Seen { centre: Centre { shape, .. }, distance } = leaf;
        let product = (1.0 + shape.square - distance) / 2.0;
        if self.metric != Metric::Cosine || focus.table != 0 || product >= shape.square {
            return focus;
        }
        let along = (product / shape.square).max(0.0);
        let arm = (1.0 - along * product).max(LEAST_ARM * LEAST_ARM * shape.spread).sqrt();
        let offset = distance + (1.0 - along) * (1.0 - shape.square);
        Focus { table: 0, offset, along, error: SIGN_ERROR * arm }
    }

    /// The table to scan a group's codes with.
    #[inline]
    pub fn table(&self, focus: &Focus) -> &Table {
        &self.tables[focus.table as usize]
    }

    /// Appends an estimate for each lane of a group's `blocks`, and meanwhile fetches `next`.
    #[inline]
    pub fn estimate(&self, focus: &Focus, [blocks, next]: [&[u8]; 2], estimates: &mut Vec<f32>) {
        let run = Run { blocks, next, terms: focus.terms(0.0, f32::INFINITY) };
        signs::scan(Isa::best(), self.table(focus), once(run), estimates);
    }
}

/// An [`Aim`], focused on one group.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Focus {
    /// Its position among the aim's tables.
    table: u32,
    offset: f32,
    along: f32,
    /// [`Aim::error`].
    pub error: f32,
}

impl Focus {
    /// The terms for bounds that lie `errors` standard errors under the estimates.
    #[inline]
    pub fn terms(&self, errors: f32, limit: f32) -> Terms {
        Terms { offset: self.offset, weight: self.along, margin: errors * self.error, limit }
    }

    #[inline]
    pub fn shares_table(&self, other: &Focus) -> bool {
        self.table == other.table
    }
}
