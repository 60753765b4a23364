//! Bringing all the leaves to the quality of one k-means over the whole index, a step at a time.
//!
//! A few quick rounds give each [`Cluster`]'s rows to their nearest centroids, and then move, split or
//! drop the centroids, all in memory. A last round finds each row's leaf and writes new leaves, beside
//! the old ones that searches go on using. Then they are swapped in. An
//! interrupted rebuild starts again.

use std::mem::replace;
use std::ops::ControlFlow;
use std::sync::Arc;

use cellsync_codec::Space;
use rayon::prelude::*;

use super::branch::{Branch, Leaf};
use super::centroid::Shape;
use super::new_leaf::{Batch, FEWEST_ROWS, NewLeaf, parts_for};
use super::points::piece_len;
use super::reassign::{Cluster, Effort, Targets};
use super::tree::{self, Totals, Tree};
use crate::Result;
use crate::blob_store::BlobStore;
use crate::records::{Records, Row};

/// The rounds that move the centroids. Eight would raise recall by about 0.003 at the same budget.
const ROUNDS: u32 = 2;

/// How many clusters are reassigned in a step.
const STEP_CLUSTERS: usize = 128;

/// A round splits a cluster of more rows, into parts of about so many.
const MOST_ROWS: usize = 288;
const PART_ROWS: usize = 165;

/// The rows that a leaf has been given.
type Members = Vec<Row>;

/// A rebuild under way.
#[derive(Debug, Default)]
pub(crate) struct Rebuild {
    /// It covers the rows before this.
    end: Row,
    /// After these, one more makes the leaves.
    rounds_left: u32,
    /// The centroids of this round.
    branches: Vec<Arc<Branch>>,
    /// The clusters whose rows are yet to be assigned to them.
    clusters: Vec<Cluster>,
    /// By branch and leaf of `branches`, until each branch is gathered.
    members: Vec<Vec<Members>>,
    /// What has been gathered: the next round's clusters, and at last each branch's leaves.
    next: Vec<Cluster>,
    leaves: Vec<Vec<Leaf>>,
    /// Rows that the new leaves have left out, or that damage had taken from the old ones.
    unplaced: Vec<Row>,
}

impl Rebuild {
    /// Starts from the leaves of a tree that has some. Damage to them can only misplace centroids.
    pub fn new(tree: &Tree, records: &Records, store: &mut BlobStore) -> Rebuild {
        // An abandoned rebuild may have left some.
        tree.drop_unused_blobs(store);
        let mut is_listed = vec![false; records.end() as usize];
        let cluster = |leaf: &Leaf| {
            let mut rows = Vec::from_iter(leaf.members(tree.width()));
            rows.retain(|&row| {
                records.is_live(row) && !replace(&mut is_listed[row as usize], true)
            });
            rows.shrink_to_fit();
            Cluster { centroid: leaf.centroid.clone(), rows }
        };
        let clusters = tree.leaves().map(cluster).collect();
        let lost =
            (0..records.end()).filter(|&row| records.is_live(row) && !is_listed[row as usize]);
        // Each round reads every record twice, in no order, which is slow if they are on the disk.
        let rounds = if store.is_starved() { 1 } else { ROUNDS };
        Rebuild {
            unplaced: lost.collect(),
            ..Rebuild::round(&tree.space, records.end(), rounds, clusters)
        }
    }

    fn round(space: &Space, end: Row, rounds_left: u32, clusters: Vec<Cluster>) -> Rebuild {
        // A centroid with too few rows is given up, unless all are such.
        let most = clusters.iter().map(|cluster| cluster.rows.len()).max().unwrap_or(0);
        let kept = clusters.iter().filter(|cluster| cluster.rows.len() >= most.min(FEWEST_ROWS));
        let target = |cluster: &Cluster| {
            // The leaves that a rebuild makes are not loose.
            let mut centroid = cluster.centroid.clone();
            centroid.shape.radius = Shape::NO_RADIUS;
            Leaf::bare(0, centroid)
        };
        let branches = routing_branches(space, &Vec::from_iter(kept.map(target)));
        let members = branches.iter().map(|branch| vec![Members::default(); branch.leaves.len()]);
        let members = members.collect();
        Rebuild { end, rounds_left, branches, clusters, members, ..Rebuild::default() }
    }

    /// Whether it is writing leaves, which no search reaches until the swap.
    pub fn is_making_leaves(&self) -> bool {
        self.rounds_left == 0 && self.clusters.is_empty() && !self.members.is_empty()
    }

    /// Takes one step, and returns what is left to do, or at last how many rows are loose.
    pub fn step(
        mut self,
        tree: &mut Tree,
        records: &Records,
        store: &mut BlobStore,
    ) -> Result<ControlFlow<usize, Rebuild>> {
        if !self.clusters.is_empty() {
            self.reassign(records);
        } else if let Some(members) = self.members.pop() {
            match self.rounds_left {
                0 => self.make_leaves(&members, tree, records, store)?,
                _ => self.move_centroids(&members, &tree.space, records),
            }
        } else if self.rounds_left == 0 {
            return self.swap(tree, records, store).map(ControlFlow::Break);
        } else if self.next.is_empty() {
            // Every row that it began with has died.
            return Ok(ControlFlow::Break(0));
        } else {
            drop(self.branches);
            let next = Rebuild::round(&tree.space, self.end, self.rounds_left - 1, self.next);
            self = Rebuild { unplaced: self.unplaced, ..next };
        }
        Ok(ControlFlow::Continue(self))
    }

    fn reassign(&mut self, records: &Records) {
        let clusters = self.clusters.split_off(self.clusters.len().saturating_sub(STEP_CLUSTERS));
        let effort = if self.rounds_left == 0 { Effort::Final } else { Effort::Rough };
        let targets = Targets::new(&self.branches, records.anchors().space().width());
        let assignments =
            clusters.par_iter().flat_map_iter(|one| one.reassign(&targets, effort, records));
        for (row, assigned) in assignments.collect::<Vec<_>>() {
            let at = assigned.leaf;
            push_sparingly(&mut self.members[at.branch as usize][at.leaf as usize], row);
        }
    }

    /// Makes the next round's clusters from the members of one branch.
    fn move_centroids(&mut self, members: &[Members], space: &Space, records: &Records) {
        let clusters = |rows: &[Row]| -> Vec<Cluster> {
            let batch = Batch::decode(rows, records);
            let parts = (rows.len() + PART_ROWS / 2) / PART_ROWS;
            let clusters = batch.points.cluster(if rows.len() < MOST_ROWS { 1 } else { parts });
            let cluster = |cluster: &Vec<usize>| Cluster {
                centroid: batch.centroid(space, cluster),
                rows: cluster.iter().map(|&at| rows[at]).collect(),
            };
            clusters.iter().map(cluster).collect()
        };
        let groups = Vec::from_iter(members.iter().map(|members| live_rows(members, records)));
        let pieces = groups.par_iter().flat_map(|group| group.par_chunks(piece(space)));
        self.next.par_extend(pieces.flat_map_iter(clusters));
    }

    /// Stores new leaves for the members of one branch.
    fn make_leaves(
        &mut self,
        members: &[Members],
        tree: &mut Tree,
        records: &Records,
        store: &mut BlobStore,
    ) -> Result<()> {
        let new_leaves = |(members, old): (&Members, &Leaf)| -> Vec<NewLeaf> {
            // Every member was given to its nearest centroid.
            let (rows, old) = (live_rows(members, records), old.centroid.clone());
            // Moving the centroid once more would misplace a few members, and each would start a delta.
            if !rows.is_empty() && parts_for(rows.len()) == 1 {
                return vec![Batch::decode(&rows, records).leaf_at(&tree.space, &old)];
            }
            let successors =
                |piece| Batch::decode(piece, records).successors(&tree.space, &old, &self.branches);
            rows.par_chunks(piece(&tree.space)).flat_map_iter(successors).collect()
        };
        let groups = members.par_iter().zip(&self.branches[self.members.len()].leaves);
        let leaves: Vec<NewLeaf> = groups.flat_map_iter(new_leaves).collect();
        self.unplaced.extend(leaves.iter().flat_map(|leaf| &leaf.evicted));
        self.leaves.push(store_all(leaves, tree, store)?);
        Ok(())
    }

    fn swap(mut self, tree: &mut Tree, records: &Records, store: &mut BlobStore) -> Result<usize> {
        self.leaves.iter_mut().flatten().for_each(|leaf| tree::attach(leaf, store));
        tree.has_gaps = self.leaves.iter().flatten().any(|leaf| leaf.blobs[Leaf::BASE].is_empty());
        tree.branches = Arc::default();
        tree.totals = Totals { next: tree.totals.next, ..Totals::default() };
        // In the same branches, a leaf is estimated as it was when its rows chose it.
        self.leaves.iter().try_for_each(|leaves| tree.add_branch(leaves, store))?;
        tree.drop_unused_blobs(store);
        self.unplaced.retain(|&row| records.is_live(row));
        tree.insert_singly(&self.unplaced, records, store)?;
        let since: Vec<Row> =
            (self.end..records.end()).filter(|&row| records.is_live(row)).collect();
        tree.insert(&since, records, store)
    }
}

/// The most rows that one thread decodes at once.
fn piece(space: &Space) -> usize {
    piece_len(space.width()) / 4
}

fn live_rows(rows: &Members, records: &Records) -> Vec<Row> {
    rows.iter().copied().filter(|&row| records.is_live(row)).collect()
}

/// [`Vec::push`] without the doubling, which would leave a third of a rebuild's memory unused.
fn push_sparingly(rows: &mut Vec<Row>, row: Row) {
    if rows.len() == rows.capacity() {
        rows.reserve_exact(16 + rows.len() / 8);
    }
    rows.push(row);
}

/// Stores leaves, and returns them bare. Compaction may move a blob, so each is looked up at the swap.
fn store_all(leaves: Vec<NewLeaf>, tree: &mut Tree, store: &mut BlobStore) -> Result<Vec<Leaf>> {
    let stored = leaves.into_iter().map(|leaf| leaf.store(tree, store));
    stored.map(|leaf| leaf.map(|leaf| Leaf::bare(leaf.number, leaf.centroid))).collect()
}

/// Branches for routing to `centroids`, kept in memory alone.
pub(super) fn routing_branches(space: &Space, centroids: &[Leaf]) -> Vec<Arc<Branch>> {
    let groups = tree::into_branches(space, centroids).into_par_iter();
    groups.map(|leaves| Branch::in_memory(space, &leaves)).collect()
}
