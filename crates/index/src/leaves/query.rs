//! A point, prepared for measuring against centroids and one-bit codes.

use std::iter::once;

use cellsync_codec::Metric;
use cellsync_kernels::signs::{self, Run, Sink, Table, Terms};
use cellsync_kernels::{Isa, dense};

use super::centroid::{Centroid, Shape, origin};

/// The standard error of `<y, v>` for a unit vector `v`: `sqrt(1 - 2/π)`.
const SIGN_ERROR: f32 = 0.603;

/// The standard error of rounding to a whole number: `sqrt(1/12)`.
const ROUNDING_ERROR: f32 = 0.2887;

/// Tables and factors are rounded, so even a query that lies on a centroid has an error: that of a
/// residual whose squared length is this share of the members'.
const LEAST_RESIDUAL: f32 = 0.09;

/// Reusing one avoids allocation.
#[derive(Debug, Default)]
pub(crate) struct PreparedQuery {
    metric: Metric,
    point: Vec<f32>,
    squared_length: f32,
    length: f32,
    /// The point, rounded to multiples of `step`.
    bytes: Vec<i8>,
    step: f32,
    /// The most that the rounding has moved it.
    most_moved: f32,
    table: Table,
}

/// What turns the codes around one centroid into distances from one query.
#[derive(Clone, Copy, Debug)]
pub(crate) struct CodeTerms {
    offset: f32,
    /// The query's part along the centroid is known exactly, so the codes need only estimate its
    /// residual, `point - along * centroid`.
    pub along: f32,
    /// The standard error of a code's distance, for each unit of the code's scale.
    pub error: f32,
}

impl CodeTerms {
    pub const NONE: CodeTerms = CodeTerms { offset: 0.0, along: 0.0, error: 0.0 };

    /// The part of a code's estimate that doesn't depend on its signs.
    #[inline]
    pub fn known(&self, add: f32) -> f32 {
        self.offset + self.along * add
    }

    /// The terms for bounds that lie under the estimates by `margin` times each code's scale.
    #[inline]
    pub fn bounds(&self, margin: f32, limit: f32) -> Terms {
        Terms { offset: self.offset, weight: self.along, margin, limit }
    }
}

/// Scratch for the lookup table that a tight centroid's codes need.
#[derive(Debug, Default)]
pub(crate) struct LocalTable {
    residual: Vec<f32>,
    table: Table,
}

impl PreparedQuery {
    /// Starts on a point. A record that is to be assigned to leaves takes [`Metric::L2`].
    pub fn set(&mut self, point: &[f32], metric: Metric) {
        let isa = Isa::best();
        self.metric = metric;
        point.clone_into(&mut self.point);
        self.squared_length = dense::dot(isa, point, point);
        self.bytes.resize(point.len(), 0);
        self.step = dense::quantize(isa, point, origin(point.len()), &mut self.bytes);
        self.length = self.squared_length.sqrt();
        self.most_moved = self.step / 2.0 * (point.len() as f32).sqrt();
        self.table.fill(isa, point);
    }

    #[inline]
    pub fn width(&self) -> usize {
        self.point.len()
    }

    #[inline]
    pub fn point(&self) -> &[f32] {
        &self.point
    }

    #[inline]
    pub fn metric(&self) -> Metric {
        self.metric
    }

    /// [`cellsync_codec::Space::distance`] to a centroid.
    #[inline]
    pub fn distance(&self, centroid: &Centroid) -> f32 {
        let isa = Isa::best();
        let product = match (centroid.floats(), self.metric) {
            (Some(floats), Metric::Dot) => dense::dot(isa, &self.point, floats),
            (Some(floats), _) => return dense::squared_distance(isa, &self.point, floats),
            (None, _) => {
                let bytes = bytemuck::cast_slice(&centroid.coordinates);
                dense::dot_i8(isa, &self.bytes, bytes) as f32 * self.step * centroid.shape.step
            }
        };
        match self.metric {
            Metric::Dot => -product,
            _ => (self.squared_length + centroid.shape.square - 2.0 * product).max(0.0),
        }
    }

    /// Three standard errors of that distance to a centroid of this `length`, which come from rounding the point.
    #[inline]
    pub fn likely_rounding(&self, shape: &Shape, length: f32) -> f32 {
        let times = if self.metric == Metric::Dot { 3.0 } else { 6.0 };
        if shape.is_tight() { 0.0 } else { times * ROUNDING_ERROR * self.step * length }
    }

    /// The distance with no rounding of the point. The codes of the records next to a centroid claim
    /// smaller errors than that rounding makes.
    #[inline]
    pub fn exact_distance(&self, centroid: &Centroid, scratch: &mut [f32]) -> f32 {
        centroid.decode(scratch);
        match self.metric {
            Metric::Dot => -dense::dot(Isa::best(), &self.point, scratch),
            _ => dense::squared_distance(Isa::best(), &self.point, scratch),
        }
    }

    /// A distance that no record is under if it lies within `radius` of a centroid at this
    /// [`PreparedQuery::distance`]. It assumes nothing of the record's direction from there.
    #[inline]
    pub fn least_distance(&self, shape: &Shape, distance: f32, radius: f32) -> f32 {
        let length = shape.square.sqrt();
        if self.metric != Metric::Cosine || shape.is_tight() {
            return self.least_distance_in_ball(shape, length, distance, radius);
        }
        // On a sphere the records lie in a cap, and angles obey the triangle inequality.
        let cosine = |square: f32| (1.0 + shape.square - square) / (2.0 * length);
        let sine = |cosine: f32| (1.0 - cosine * cosine).max(0.0).sqrt();
        let [query, edge] = [distance - 2.0 * self.most_moved * length, radius * radius]
            .map(|it| cosine(it).clamp(-1.0, 1.0));
        if query < edge { 2.0 - 2.0 * (query * edge + sine(query) * sine(edge)) } else { 0.0 }
    }

    /// The same for a centroid of this `length`, with no regard for a sphere, and so more quickly.
    #[inline]
    pub fn least_distance_in_ball(
        &self,
        shape: &Shape,
        length: f32,
        distance: f32,
        radius: f32,
    ) -> f32 {
        // The product with a centroid of bytes is that of the rounded point.
        let rounding = if shape.is_tight() { 0.0 } else { self.most_moved * length };
        let least = match self.metric {
            Metric::Dot => distance - rounding - self.length * radius,
            _ => ((distance - 2.0 * rounding).max(0.0).sqrt() - radius).max(0.0).powi(2),
        };
        if least.is_finite() { least } else { f32::NEG_INFINITY }
    }

    /// The terms for any codes around a centroid at this [`PreparedQuery::distance`].
    #[inline]
    pub fn terms(&self, shape: &Shape, distance: f32) -> CodeTerms {
        let (along, residual, members) = match self.metric {
            Metric::Dot => {
                let along = -distance / shape.square.max(f32::MIN_POSITIVE);
                let members =
                    self.squared_length * (shape.variance / shape.square).clamp(1e-3, 1.0);
                (along, self.squared_length + along * distance, members)
            }
            _ => (1.0, distance, shape.variance),
        };
        CodeTerms { offset: distance, along, error: shape.caution() * error(residual, members) }
    }

    /// Better terms for the codes of records. Under cosine they lie on a sphere, so their distances
    /// from the centroid give their products with it, which the codes then needn't estimate.
    #[inline]
    pub fn record_terms(&self, shape: &Shape, distance: f32) -> CodeTerms {
        let product = (1.0 + shape.square - distance) / 2.0;
        if self.metric != Metric::Cosine || shape.is_tight() || product >= shape.square {
            return self.terms(shape, distance);
        }
        let along = (product / shape.square).max(0.0);
        let offset = distance + (1.0 - along) * (1.0 - shape.square);
        let error = shape.caution() * error(1.0 - along * product, shape.variance);
        CodeTerms { offset, along, error }
    }

    /// The lookup table for the codes around a centroid. Only a tight one need be given.
    #[inline]
    pub fn table<'a>(
        &'a self,
        centroid: Option<&Centroid>,
        terms: &CodeTerms,
        local: &'a mut LocalTable,
    ) -> &'a Table {
        let Some(centroid) = centroid.and_then(Centroid::floats) else { return &self.table };
        local.residual.clear();
        local.residual.extend(self.point.iter().zip(centroid).map(|(p, c)| p - terms.along * c));
        local.table.fill(Isa::best(), &local.residual);
        &local.table
    }

    /// Gives `sink` the estimates of `blocks` around a centroid, and meanwhile fetches `next`.
    #[inline]
    pub fn estimate(
        &self,
        (centroid, terms): (&Centroid, &CodeTerms),
        [blocks, next]: [&[u8]; 2],
        local: &mut LocalTable,
        sink: &mut impl Sink,
    ) {
        let run = Run { blocks, next, terms: terms.bounds(0.0, f32::INFINITY) };
        signs::scan(Isa::best(), self.table(Some(centroid), terms, local), once(run), sink);
    }
}

/// [`CodeTerms::error`], from the squared lengths of the query's residual and of the members'.
#[inline]
fn error(residual: f32, members: f32) -> f32 {
    SIGN_ERROR * residual.max(LEAST_RESIDUAL * members).sqrt()
}

#[cfg(test)]
mod tests {
    use cellsync_codec::Space;
    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::super::centroid::Encoder;
    use super::super::posting_list::{self, PostingList};
    use super::*;

    /// The two members differ by as much in every coordinate, which leaves the radius nothing to spare.
    /// The queries lie on the line through them, where the triangle inequality leaves nothing either.
    #[test]
    fn no_member_of_a_leaf_is_nearer_than_its_least_distance() {
        let mut random = ChaCha8Rng::seed_from_u64(1);
        for round in 0..600 {
            let metric = [Metric::Cosine, Metric::L2, Metric::Dot][round % 3];
            let space = Space::new(64, metric, 1).unwrap();
            let middle = [(); 32].map(|()| random.random_range(-1.0_f32..1.0));
            let spread = random.random_range(-5.0_f32..1.0).exp();
            let point = |along: f32| {
                let point = middle.map(|it| [it + along * spread, it - along * spread]).concat();
                let length = dense::dot(Isa::best(), &point, &point).sqrt();
                let scale = if metric == Metric::Cosine { length } else { 1.0 };
                Vec::from_iter(point.iter().map(|value| value / scale))
            };
            let members = [point(-1.0), point(1.0)];
            let members = members.iter().map(Vec::as_slice);
            let centroid = Centroid::of(metric, members.clone());
            let entries = (0..2).zip(members.clone());
            let encoder = &mut Encoder::new(&centroid, 64, metric);
            let blob = posting_list::write(64, &[], |_| true, encoder, entries);
            let radius = PostingList::new(&blob, 64).radius(&space);
            for point in [1.0, 1.1, 3.0, 100.0].map(point) {
                let mut query = PreparedQuery::default();
                query.set(&point, metric);
                let least =
                    query.least_distance(&centroid.shape, query.distance(&centroid), radius);
                assert!(members.clone().all(|it| space.distance(&point, it) >= least), "{round}");
            }
        }
    }
}
