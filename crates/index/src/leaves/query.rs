//! A point, prepared for measuring against centroids and one-bit codes.

use std::iter::once;

use cellsync_codec::Metric;
use cellsync_kernels::signs::{self, Run, Sink, Table, Terms};
use cellsync_kernels::{Isa, dense};

use super::centroid::{Centroid, Shape, origin};

/// The standard error of `<y, v>` for a unit vector `v`: `sqrt(1 - 2/π)`.
pub(crate) const SIGN_ERROR: f32 = 0.603;

/// Tables and factors are rounded, so even a query that lies on a centroid has an error: that of a
/// residual whose squared length is this share of the members'.
const LEAST_RESIDUAL: f32 = 0.09;

/// Reusing one avoids allocation.
#[derive(Debug, Default)]
pub(crate) struct PreparedQuery {
    metric: Metric,
    point: Vec<f32>,
    squared_length: f32,
    /// The point, rounded to multiples of `step`.
    bytes: Vec<i8>,
    step: f32,
    table: Table,
}

/// What turns the codes around one centroid into distances from one query.
#[derive(Clone, Copy, Debug)]
pub(crate) struct CodeTerms {
    offset: f32,
    /// The query's part along the centroid is known exactly, so the codes need only estimate its
    /// residual, `point - along * centroid`.
    along: f32,
    /// The standard error of a code's distance, for each unit of the code's scale.
    pub error: f32,
}

impl CodeTerms {
    /// The terms for bounds that lie `margin` standard errors under the estimates.
    #[inline]
    pub fn bounds(&self, margin: f32, limit: f32) -> Terms {
        Terms { offset: self.offset, weight: self.along, margin: margin * self.error, limit }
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
        self.table.fill(isa, point);
    }

    #[inline]
    pub fn width(&self) -> usize {
        self.point.len()
    }

    #[inline]
    pub fn metric(&self) -> Metric {
        self.metric
    }

    pub fn squared_length(&self) -> f32 {
        self.squared_length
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

    /// The squared distance to a centroid at this [`PreparedQuery::distance`], whatever the metric.
    #[inline]
    pub fn squared_distance(&self, shape: &Shape, distance: f32) -> f32 {
        match self.metric {
            Metric::Dot => self.squared_length + shape.square + 2.0 * distance,
            _ => distance,
        }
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
        CodeTerms { offset: distance, along, error: error(residual, members) }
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
        CodeTerms { offset, along, error: error(1.0 - along * product, shape.variance) }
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
