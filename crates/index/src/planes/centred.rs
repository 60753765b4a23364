//! A query, prepared for the planes around one centre.

use std::sync::Arc;

use cellsync_codec::Metric;
use cellsync_kernels::planes::Query;
use cellsync_kernels::{Isa, dense};

use super::{PlanedLeaf, Planes};
use crate::leaves::PreparedQuery;

/// The standard error of a cosine that is estimated from all the signs, times the root of the width: `sqrt(π/2 - 1)`.
const COSINE_ERROR: f32 = 0.756;

/// How many standard errors of a lift are allowed for. They are exceeded less often than a test fails.
const SLACK_ERRORS: f32 = 2.4;

/// The query, less some of a centre.
pub(crate) struct Centred<'a> {
    pub centre: &'a Arc<[f32]>,
    pub prepared: Query,
    pub pull: f32,
    /// One over its length.
    reciprocal: f32,
    /// [`SLACK_ERRORS`] as a cosine.
    error: f32,
}

impl<'a> Centred<'a> {
    pub fn new(query: &PreparedQuery, centre: &'a Arc<[f32]>) -> Centred<'a> {
        let (isa, point) = (Isa::best(), query.point());
        let pull = match query.metric() {
            // A group knows only its least lift, which says nothing if it is turned round.
            Metric::Dot => Some(dense::dot(isa, point, centre) / dense::dot(isa, centre, centre))
                .filter(|pull| pull.is_finite())
                .map_or(0.0, |pull| pull.max(0.0)),
            _ => 1.0,
        };
        let point = Vec::from_iter(point.iter().zip(centre.iter()).map(|(q, m)| q - pull * m));
        let mut prepared = Query::default();
        prepared.fill(isa, &point);
        let reciprocal = dense::dot(isa, &point, &point).sqrt().recip();
        let error = SLACK_ERRORS * COSINE_ERROR / (point.len() as f32).sqrt();
        Centred { centre, prepared, pull, reciprocal, error }
    }

    /// What a leaf's least cosines are lowered by, since its lifts are estimates. Their error adds to
    /// that of the test, which is at least that of all the signs.
    #[inline]
    pub fn slack(&self, leaf: &PlanedLeaf) -> f32 {
        let unknown = self.pull * leaf.unknown * self.reciprocal;
        // This is no less than `error * (sqrt(1 + unknown²) - 1)`.
        self.error * unknown * (unknown / 2.0).min(1.0)
    }

    /// The least that a cosine in some `planes` rises by, for each unit that a row is nearer.
    pub fn least_slope(&self, planes: &Planes) -> f32 {
        planes.least_reciprocal * self.reciprocal
    }

    /// The least cosine with it that a hit has, given a leaf's distance and slack, and a group's bounds.
    #[inline(always)]
    pub fn least_cosine(
        &self,
        [distance, slack]: [f32; 2],
        [lift, reciprocal]: [f32; 2],
        limit: f32,
    ) -> f32 {
        (distance + self.pull * lift - limit) * reciprocal * self.reciprocal - slack
    }
}
