//! The leaves that a search has neither scanned nor ruled out, and that no planes answer for.

use std::ops::Range;

use cellsync_kernels::prefetch;

use super::RESIDENT_ROWS;
use super::rerank::keep;
use super::scope::Scope;
use super::workers::Workers;
use crate::blob_store::Trust;
use crate::leaves::{Leaf, LeafPosition};

/// How many centroids are being fetched while one is measured.
const CENTROIDS_AHEAD: usize = 4;

/// Measuring fewer leaves is not worth sharing.
const SHARED_LEAVES: usize = 128;

/// A leaf, or only its delta if planes answer for its base.
#[derive(Clone, Copy, Debug)]
pub(super) struct Portion {
    pub position: LeafPosition,
    first_list: u8,
}

impl Portion {
    pub fn whole(position: LeafPosition) -> Portion {
        Portion { position, first_list: Leaf::BASE as u8 }
    }

    pub fn delta(position: LeafPosition) -> Portion {
        Portion { position, first_list: Leaf::DELTA as u8 }
    }

    /// Positions in [`Leaf::blobs`].
    #[inline]
    pub fn lists(self) -> Range<usize> {
        self.first_list.into()..Leaf::DELTA + 1
    }
}

/// A leaf, as far as its centroid and its radius tell.
#[derive(Clone, Copy, Debug)]
struct Measured {
    portion: Portion,
    /// The query's distance from its centroid, and one that none of its members is under.
    distance: f32,
    bound: f32,
}

#[derive(Debug, Default)]
pub(super) struct Unscanned {
    /// In the order in which they are stored.
    leaves: Vec<Measured>,
    /// How many leaves the index has.
    all: usize,
}

impl Unscanned {
    /// Starts with the branches that have no planes, and with what the others' planes are `lacking`.
    pub fn measure(scope: &Scope<'_>, lacking: &[Portion], workers: &mut Workers) -> Unscanned {
        let (mut portions, mut all) = (lacking.to_vec(), 0);
        for (branch, it) in (0..).zip(scope.part.branches) {
            let leaves = if scope.cover(branch).is_none() { it.leaves.len() as u32 } else { 0 };
            portions.extend((0..leaves).map(|leaf| Portion::whole(LeafPosition { branch, leaf })));
            all += it.leaves.len();
        }
        let branches =
            Vec::from_iter(portions.chunk_by(|a, b| a.position.branch == b.position.branch));
        let shares = if portions.len() < SHARED_LEAVES { 1 } else { workers.shares() };
        let share_len = branches.len().div_ceil(shares).max(1);
        let mut shares = Vec::from_iter(branches.chunks(share_len).map(|some| (some, Vec::new())));
        workers.run(&mut shares, |_, (branches, leaves)| {
            *leaves = branches.iter().flat_map(|some| measure_branch(scope, some)).collect();
        });
        let leaves = Vec::from_iter(shares.iter().map(|(_, leaves)| &leaves[..])).concat();
        Unscanned { all, leaves }
    }

    pub fn is_empty(&self) -> bool {
        self.leaves.is_empty()
    }

    pub fn clear(&mut self) {
        self.leaves.clear();
    }

    /// Their share of all the leaves.
    pub fn share(&self) -> f32 {
        self.leaves.len() as f32 / self.all as f32
    }

    /// Drops those that have no member within `limit`.
    pub fn rule_out(&mut self, limit: f32) {
        keep(&mut self.leaves, |leaf| leaf.bound <= limit);
    }

    /// Takes out the `count` whose centroids are nearest, and any that tie with them.
    pub fn take_nearest(&mut self, count: usize) -> Vec<Portion> {
        let mut distances = Vec::from_iter(self.leaves.iter().map(|leaf| leaf.distance));
        let last = count.min(distances.len()) - 1;
        let farthest = *distances.select_nth_unstable_by(last, f32::total_cmp).1;
        let nearest = self.leaves.extract_if(.., |leaf| leaf.distance.total_cmp(&farthest).is_le());
        nearest.map(|leaf| leaf.portion).collect()
    }
}

/// Measures some `portions` of one branch.
fn measure_branch(scope: &Scope<'_>, portions: &[Portion]) -> Vec<Measured> {
    let (query, records) = (scope.query, scope.part.records);
    let unread = portions.iter().filter(|it| scope.leaf(it.position).radius().is_none());
    let unread = Vec::from_iter(unread.map(|it| Portion::whole(it.position)));
    if !unread.is_empty() && scope.part.rows > RESIDENT_ROWS {
        scope.fetch(&unread);
    }
    if !unread.iter().all(|it| scope.leaf(it.position).learn_radius(records)) {
        scope.note_damage();
    }
    scope.count_measured(portions.len());
    let measured = Vec::from_iter(portions.iter().enumerate().map(|(at, &portion)| {
        let later = portions.get(at + CENTROIDS_AHEAD).map(|later| scope.leaf(later.position));
        later.inspect(|later| prefetch(&later.centroid.coordinates));
        let leaf = scope.leaf(portion.position);
        let distance = query.distance(&leaf.centroid);
        let bound = |radius| query.least_distance(&leaf.centroid.shape, distance, radius);
        Measured { portion, distance, bound: leaf.radius().map_or(f32::NEG_INFINITY, bound) }
    }));
    let branch = &scope.part.branches[portions[0].position.branch as usize];
    if branch.cover.is_none() && !branch.is_intact(Trust::NONE) {
        scope.note_damage();
    }
    measured
}
