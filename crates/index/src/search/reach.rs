//! What one query makes of a branch's planes: how well a row of each leaf must line up with it to be a hit.

use cellsync_kernels::planes::{GROUP_ROWS, Marked};
use cellsync_kernels::{Isa, prefetch, prefetch_start};

use super::scope::Scope;
use super::traffic::Stage;
use super::unscanned::Portion;
use crate::filter::Selection;
use crate::leaves::{CodeTerms, Leaf, LeafPosition};
use crate::planes::{Centred, Change, Cover, Planes};

/// How many centroids are being fetched while one is measured.
const CENTROIDS_AHEAD: usize = 4;

/// Five standard errors of a product with a vector that was rounded to bytes, as a share of its length.
const MOST_ROUNDING: f32 = 0.05;

/// Finding the slots of more matches than this share of the rows takes longer than they save of the planes,
/// unless they lie together, in this share of the stretches of rows. Such matches may be far from the query.
const SPARSE_SHARE: f32 = 0.15;
const TOGETHER_SHARE: f32 = 0.5;

/// A leaf of the planes, as one query sees it.
#[derive(Clone, Copy, Debug)]
#[repr(align(32))]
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
    /// A filter's matches, if they are worth finding, and their share of the slots of the leaves that have any.
    pub matches: Option<Marked>,
    pub open_share: f32,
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
        let matches = scope.selection.map(Selection::bits).filter(|bitmap| {
            let [matching, beside] = planes.roster.sample(bitmap);
            matching <= SPARSE_SHARE || beside <= TOGETHER_SHARE
        });
        let matches = matches.map(|bitmap| planes.roster.mark(Isa::best(), bitmap));
        matches.iter().for_each(|matches| scope.traffic.add(Stage::Filter, matches.bytes));
        let has_matches = matches.as_ref().is_none_or(|matches| matches.count > 0);
        let (mut measured, mut groups) = (0, 0);
        prefetch(&planes.leaves);
        let most_rounding = query.prepared.most_rounding();
        for ((leaf, Leaf { centroid, .. }), place) in (0..).zip(leaves).zip(cover.places(leaves)) {
            let farther = leaves.get(leaf as usize + 2 * CENTROIDS_AHEAD);
            farther.inspect(|&farther| prefetch_start(std::slice::from_ref(farther)));
            let later = leaves.get(leaf as usize + CENTROIDS_AHEAD);
            later.filter(|_| has_matches).inspect(|later| prefetch(&later.centroid.coordinates));
            let position = LeafPosition { branch, leaf };
            let Some((at, change)) = place else {
                lacking.push(Portion::whole(position));
                continue;
            };
            let (planed, shape) = (&planes.leaves[at], &centroid.shape);
            if matches.as_ref().is_some_and(|matches| !planed.has_any(matches)) {
                lacking.extend((change == Change::Delta).then_some(Portion::delta(position)));
                continue;
            }
            (measured, groups) = (measured + 1, groups + planed.groups as usize);
            let distance = scope.query.distance(centroid);
            let terms = scope.query.record_terms(shape, distance);
            // Next to a centroid, rounding could hide the query's own record.
            let rounding = most_rounding + MOST_ROUNDING * query.pull * planed.rounded;
            if scope.part.rule.margin * terms.error < rounding {
                lacking.push(Portion::whole(position));
                continue;
            }
            lacking.extend((change == Change::Delta).then_some(Portion::delta(position)));
            reaches[at] = Reach {
                distance,
                rounding: scope.query.likely_rounding(shape, planed.length),
                bound: scope.query.least_distance_in_ball(
                    shape,
                    planed.length,
                    distance,
                    planed.radius,
                ),
                slack: query.slack(planed),
                terms,
                leaf,
            };
        }
        scope.count_measured(measured);
        let open_share = matches
            .as_ref()
            .map_or(1.0, |it| it.count as f32 / (groups * GROUP_ROWS).max(1) as f32);
        let is_tested = vec![false; planes.groups.len()];
        Planed { planes, branch, query: number, reaches, matches, open_share, is_tested }
    }

    /// The leaves that the planes answer for, as keys that sort by distance. The low half of each is its
    /// position, counted from `first`.
    pub fn keys(&self, first: u32) -> impl Iterator<Item = u64> {
        let answered = (first..).zip(&self.reaches).filter(|(_, reach)| reach.is_within(f32::MAX));
        answered.map(|(at, reach)| {
            let bits = reach.distance.to_bits();
            let rank = bits ^ ((bits.cast_signed() >> 31).cast_unsigned() | 1 << 31);
            u64::from(rank) << 32 | u64::from(at)
        })
    }

    /// Starts loading what is known of a leaf.
    #[inline]
    pub fn prefetch(&self, leaf: usize) {
        prefetch_start(&self.reaches[leaf..]);
        prefetch_start(&self.planes.leaves[leaf..]);
        prefetch_start(&self.is_tested);
    }

    /// Starts loading what planning a line reads.
    #[inline]
    pub fn prefetch_line(&self, line: u32) {
        prefetch(std::slice::from_ref(&self.planes.groups[line as usize]));
        self.matches.iter().for_each(|matches| prefetch_start(&matches.lines[line as usize..]));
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
