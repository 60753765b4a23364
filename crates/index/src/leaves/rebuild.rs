//! Bringing all the leaves to the quality of one k-means over the whole index, a step at a time.
//!
//! A few quick rounds give each [`Cluster`]'s rows to their nearest centroids, and then move, split or
//! drop the centroids, all in memory. A last round finds both of each row's leaves and writes new
//! leaves, beside the old ones that searches go on using, and then swaps them. An interrupted
//! rebuild starts again.

use std::mem::replace;
use std::ops::ControlFlow;
use std::sync::Arc;

use cellsync_codec::Space;
use rayon::prelude::*;

use super::branch::{Branch, Leaf};
use super::centroid::{Shape, aligned};
use super::new_leaf::{Batch, FEWEST_ROWS, NewLeaf, parts_for};
use super::points::piece_len;
use super::posting_list::{Entry, Order};
use super::reassign::{Cluster, Effort, Targets};
use super::route::LeafPosition;
use super::tree::{self, Totals, Tree};
use crate::Result;
use crate::blob_store::BlobStore;
use crate::records::{Records, Row};

/// The rounds that move the centroids. Eight would raise recall by about 0.003 at the same budget.
const ROUNDS: u32 = 2;

/// How many clusters are reassigned in a step.
const STEP_CLUSTERS: usize = 128;

/// The primary and the spilled copies that a leaf has been given.
type Members = [Vec<Row>; 2];

/// A rebuild under way.
#[derive(Debug)]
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
    /// What has been gathered: the next round's clusters, or at last each branch's leaves.
    next: Vec<Cluster>,
    leaves: Vec<Vec<Leaf>>,
    /// Rows that those leaves have left out, or that damage had taken from the old ones.
    unplaced: Vec<Row>,
}

impl Rebuild {
    /// Starts from the leaves of a tree that has some. Damage to them can only misplace centroids.
    pub fn new(tree: &Tree, records: &Records, store: &mut BlobStore) -> Rebuild {
        // An abandoned rebuild may have left some.
        tree.drop_unused_blobs(store);
        let mut is_listed = vec![false; records.end() as usize];
        let cluster = |leaf: &Leaf| {
            let entries = leaf.lists(tree.width()).into_iter().flat_map(|list| list.entries());
            let mut rows = Vec::from_iter(entries.filter(|one| one.is_primary).map(|one| one.row));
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
            // No copy is spilled to a loose leaf, and those that a rebuild makes are not loose.
            let mut centroid = cluster.centroid.clone();
            centroid.shape.radius = Shape::NO_RADIUS;
            Leaf::bare(0, centroid)
        };
        let branches = routing_branches(space, &Vec::from_iter(kept.map(target)));
        let members = branches.iter().map(|branch| vec![Members::default(); branch.leaves.len()]);
        let (members, next, leaves, unplaced) =
            (members.collect(), Vec::new(), Vec::new(), Vec::new());
        Rebuild { end, rounds_left, branches, clusters, members, next, leaves, unplaced }
    }

    /// Whether its next step writes leaves, which no search reaches until the swap.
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
            for (copy, position) in assigned.leaves().enumerate() {
                self.enlist(row, copy, position);
            }
        }
    }

    fn enlist(&mut self, row: Row, copy: usize, position: LeafPosition) {
        let rows = &mut self.members[position.branch as usize][position.leaf as usize][copy];
        // Doubling would leave a third of a tablet's largest allocation unused.
        if rows.len() == rows.capacity() {
            rows.reserve_exact(16 + rows.len() / 8);
        }
        rows.push(row);
    }

    /// Makes the next round's clusters from the members of one branch.
    fn move_centroids(&mut self, members: &[Members], space: &Space, records: &Records) {
        let clusters = |entries: &[Entry]| -> Vec<Cluster> {
            let batch = Batch::decode(entries, records);
            // Leave room for the spilled copies, so that the last round seldom has to split.
            let clusters = batch.points.cluster(parts_for(entries.len(), 5 * entries.len() / 2));
            let cluster = |cluster: &Vec<usize>| Cluster {
                centroid: batch.centroid(space, cluster),
                rows: cluster.iter().map(|&at| entries[at].row).collect(),
            };
            clusters.iter().map(cluster).collect()
        };
        let groups = Vec::from_iter(members.iter().map(|members| live_entries(members, records)));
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
            let (entries, old) = (live_entries(members, records), old.centroid.clone());
            let primaries = entries.iter().filter(|entry| entry.is_primary).count();
            // Moving the centroid once more would misplace a few members, and each would start a delta.
            if primaries > 0 && parts_for(primaries, entries.len()) == 1 {
                return vec![Batch::decode(&entries, records).leaf_at(
                    &tree.space,
                    &old,
                    Order::Arranged,
                )];
            }
            let successors =
                |piece| Batch::decode(piece, records).successors(&tree.space, &old, &self.branches);
            entries.par_chunks(piece(&tree.space)).flat_map_iter(successors).collect()
        };
        let groups = members.par_iter().zip(&self.branches[self.members.len()].leaves);
        let mut leaves = Vec::new();
        for leaf in groups.flat_map_iter(new_leaves).collect::<Vec<_>>() {
            self.unplaced.extend(&leaf.evicted);
            // Compaction may move a stored blob, so it is looked up at the swap.
            let Leaf { number, centroid, .. } = leaf.store(tree, store)?;
            leaves.push(Leaf::bare(number, centroid));
        }
        self.leaves.push(leaves);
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

/// The most entries that one thread decodes at once.
fn piece(space: &Space) -> usize {
    piece_len(space.width()) / 4
}

fn live_entries([primaries, spilled]: &Members, records: &Records) -> Vec<Entry> {
    let of = |is_primary| move |&row| Entry { row, is_primary };
    let all = primaries.iter().map(of(true)).chain(spilled.iter().map(of(false)));
    all.filter(|entry| records.is_live(entry.row)).collect()
}

/// Branches for routing to `centroids`, kept in memory alone.
pub(super) fn routing_branches(space: &Space, centroids: &[Leaf]) -> Vec<Arc<Branch>> {
    let branch = |leaves: Vec<Leaf>| {
        let blob = aligned(&Branch::write(space, 0, &leaves));
        Arc::new(Branch::read(space, &blob).expect("the blob was made just now"))
    };
    tree::into_branches(space, centroids).into_par_iter().map(branch).collect()
}
