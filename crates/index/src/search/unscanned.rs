//! The leaves that a search has neither scanned nor ruled out.

use cellsync_kernels::prefetch;

use super::RESIDENT_ROWS;
use super::rerank::keep;
use super::scope::Scope;
use super::workers::Workers;
use crate::blob_store::Trust;
use crate::leaves::LeafPosition;

/// How many centroids are being fetched while one is measured.
const CENTROIDS_AHEAD: usize = 4;

/// A leaf, as far as its centroid and its radius tell.
#[derive(Clone, Copy, Debug)]
struct Measured {
    position: LeafPosition,
    /// The query's distance from its centroid, and one that none of its members is under.
    distance: f32,
    bound: f32,
}

#[derive(Debug, Default)]
pub(super) struct Unscanned {
    /// In the order in which they are stored.
    leaves: Vec<Measured>,
    /// How many there were at first.
    all: usize,
}

impl Unscanned {
    /// Starts with every leaf.
    pub fn measure(scope: &Scope<'_>, workers: &mut Workers) -> Unscanned {
        let branches = Vec::from_iter(0..scope.part.branches.len() as u32);
        let share_len = branches.len().div_ceil(workers.shares()).max(1);
        let mut shares = Vec::from_iter(branches.chunks(share_len).map(|some| (some, Vec::new())));
        workers.run(&mut shares, |_, (branches, leaves)| {
            *leaves = branches.iter().flat_map(|&at| measure_branch(scope, at)).collect();
        });
        let leaves = Vec::from_iter(shares.iter().map(|(_, leaves)| &leaves[..])).concat();
        Unscanned { all: leaves.len(), leaves }
    }

    pub fn is_empty(&self) -> bool {
        self.leaves.is_empty()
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
    pub fn take_nearest(&mut self, count: usize) -> Vec<LeafPosition> {
        let mut distances = Vec::from_iter(self.leaves.iter().map(|leaf| leaf.distance));
        let last = count.min(distances.len()) - 1;
        let farthest = *distances.select_nth_unstable_by(last, f32::total_cmp).1;
        let nearest = self.leaves.extract_if(.., |leaf| leaf.distance.total_cmp(&farthest).is_le());
        nearest.map(|leaf| leaf.position).collect()
    }
}

fn measure_branch(scope: &Scope<'_>, at: u32) -> Vec<Measured> {
    let (query, records) = (scope.query, scope.part.records);
    let branch = &scope.part.branches[at as usize];
    let leaves = (0..).map(|leaf| LeafPosition { branch: at, leaf }).zip(&branch.leaves);
    let unread = leaves.clone().filter(|(_, leaf)| leaf.radius().is_none());
    let unread = Vec::from_iter(unread.map(|(position, _)| position));
    if !unread.is_empty() && scope.part.rows > RESIDENT_ROWS {
        scope.fetch(&unread);
    }
    if !unread.iter().all(|&position| scope.leaf(position).learn_radius(records)) {
        scope.note_damage();
    }
    scope.count_measured(branch.leaves.len());
    let measured = Vec::from_iter(leaves.map(|(position, leaf)| {
        let later = branch.leaves.get(position.leaf as usize + CENTROIDS_AHEAD);
        later.inspect(|later| prefetch(&later.centroid.coordinates));
        let distance = query.distance(&leaf.centroid);
        let bound = |radius| query.least_distance(&leaf.centroid.shape, distance, radius);
        Measured { position, distance, bound: leaf.radius().map_or(f32::NEG_INFINITY, bound) }
    }));
    if !branch.is_intact(Trust::NONE) {
        scope.note_damage();
    }
    measured
}
