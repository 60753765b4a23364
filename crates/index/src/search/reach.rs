//! What one query makes of a branch's planes: how well a row of each leaf must line up with it to be a hit.

use std::sync::Arc;

use cellsync_codec::Metric;
use cellsync_kernels::planes::Query;
use cellsync_kernels::{Isa, dense, prefetch};

use super::rerank::WIDEST_MARGIN;
use super::scope::Scope;
use super::unscanned::Portion;
use crate::leaves::{CodeTerms, Leaf, LeafPosition};
use crate::planes::{Change, Cover, Planes};

/// How many centroids are being fetched while one is measured.
const CENTROIDS_AHEAD: usize = 4;

/// The standard error of a cosine that is estimated from all the signs, times the root of the width: `sqrt(π/2 - 1)`.
const COSINE_ERROR: f32 = 0.756;

/// Five standard errors of a product with a vector that was rounded to bytes, as a share of its length.
const MOST_ROUNDING: f32 = 0.05;

/// The query, less some of a centre. See [`crate::planes`].
pub(super) struct Centred<'a> {
    pub centre: &'a Arc<[f32]>,
    pub prepared: Query,
    pub pull: f32,
    /// One over its length.
    reciprocal: f32,
}

impl<'a> Centred<'a> {
    pub fn new(scope: &Scope<'_>, centre: &'a Arc<[f32]>) -> Centred<'a> {
        let (isa, point) = (Isa::best(), scope.query.point());
        let pull = match scope.query.metric() {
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
        Centred { centre, prepared, pull, reciprocal }
    }

    /// The least cosine with it that a hit has, given [`Reach::least_distance_and_slack`] and a group's bounds.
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

/// A leaf of the planes, as one query sees it.
#[derive(Clone, Copy, Debug)]
pub(super) struct Reach {
    /// The query's distance from its centroid, and the most that this is likely to be off by.
    pub distance: f32,
    pub rounding: f32,
    /// A distance that none of its rows is under, or NaN if the planes don't answer for it.
    bound: f32,
    /// What its least cosines are lowered by, since its lifts are estimates.
    slack: f32,
    pub terms: CodeTerms,
    /// Its position in the branch.
    leaf: u32,
}

impl Reach {
    const NONE: Reach = Reach {
        distance: 0.0,
        rounding: 0.0,
        bound: f32::NAN,
        slack: 0.0,
        terms: CodeTerms::NONE,
        leaf: 0,
    };

    #[inline]
    pub fn is_within(&self, limit: f32) -> bool {
        self.bound <= limit
    }

    #[inline(always)]
    pub fn least_distance_and_slack(&self) -> [f32; 2] {
        [self.distance - self.rounding, self.slack]
    }
}

/// A branch that has planes.
pub(super) struct Planed<'a> {
    pub planes: &'a Planes,
    /// Its position among the part's branches, and that of its [`Centred`] query.
    branch: u32,
    pub query: usize,
    /// One for each of the planes' leaves.
    pub reaches: Vec<Reach>,
    /// One for each line.
    pub is_tested: Vec<bool>,
}

impl<'a> Planed<'a> {
    /// Measures its leaves, and appends whatever of them the planes can't answer for to `lacking`.
    pub fn measure(
        scope: &Scope<'a>,
        branch: u32,
        cover: &'a Cover,
        (number, query): (usize, &Centred<'_>),
        lacking: &mut Vec<Portion>,
    ) -> Planed<'a> {
        let (planes, leaves) = (&*cover.planes, &scope.part.branches[branch as usize].leaves);
        let mut reaches = vec![Reach::NONE; planes.leaves.len()];
        let error = WIDEST_MARGIN * COSINE_ERROR / (scope.query.width() as f32).sqrt();
        let most_rounding = query.prepared.most_rounding();
        for ((leaf, Leaf { centroid, .. }), place) in (0..).zip(leaves).zip(cover.places(leaves)) {
            let later = leaves.get(leaf as usize + CENTROIDS_AHEAD);
            later.inspect(|later| prefetch(&later.centroid.coordinates));
            let position = LeafPosition { branch, leaf };
            let Some((at, change)) = place else {
                lacking.push(Portion::whole(position));
                continue;
            };
            let (planed, shape) = (&planes.leaves[at], &centroid.shape);
            let distance = scope.query.distance(centroid);
            let terms = scope.query.record_terms(shape, distance);
            // Next to a centroid, rounding could hide the query's own record.
            let rounding = most_rounding + MOST_ROUNDING * query.pull * planed.rounded;
            if scope.part.rule.margin * terms.error < rounding {
                lacking.push(Portion::whole(position));
                continue;
            }
            lacking.extend((change == Change::Delta).then_some(Portion::delta(position)));
            // The error of a lift adds to that of the test, which is at least that of all the signs.
            let unknown = query.pull * planed.unknown * query.reciprocal;
            reaches[at] = Reach {
                distance,
                rounding: scope.query.likely_rounding(shape),
                bound: scope.query.least_distance(shape, distance, planed.radius),
                slack: error * ((1.0 + unknown * unknown).sqrt() - 1.0),
                terms,
                leaf,
            };
        }
        scope.count_measured(leaves.len());
        let is_tested = vec![false; planes.groups.len()];
        Planed { planes, branch, query: number, reaches, is_tested }
    }

    /// Whether a leaf may have a hit that is yet to be tested.
    #[inline]
    pub fn is_left(&self, leaf: usize, limit: f32) -> bool {
        self.reaches[leaf].is_within(limit)
            && self.is_tested[self.planes.leaves[leaf].lines()].contains(&false)
    }

    /// Leaves one of its leaves to the block scan.
    pub fn give_up(&mut self, leaf: usize) -> Portion {
        let leaf = std::mem::replace(&mut self.reaches[leaf], Reach::NONE).leaf;
        Portion::whole(LeafPosition { branch: self.branch, leaf })
    }
}
