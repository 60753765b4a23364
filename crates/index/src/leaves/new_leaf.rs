//! Making new leaves out of entries.

use std::sync::Arc;

use cellsync_codec::Space;

use super::assign;
use super::branch::{Branch, Leaf};
use super::centroid::{Centroid, Encoder, Shape};
use super::points::Points;
use super::posting_list::{self, Entry, Order, PostingList};
use super::reassign::Cluster;
use super::tree::{LISTS, Tree};
use crate::Result;
use crate::blob_store::{BlobId, BlobStore};
use crate::records::{Records, Row};

/// How many primary copies a leaf is made with.
pub(super) const LEAF_ROWS: usize = 192;

/// A leaf with fewer live rows isn't worth a visit.
pub(super) const FEWEST_ROWS: usize = LEAF_ROWS / 4;

/// A leaf with more entries is split.
const MOST_ENTRIES: usize = 512;

/// Into how many leaves so many entries should go.
pub(super) fn parts_for(entries: usize) -> usize {
    if entries <= MOST_ENTRIES { 1 } else { 2 * entries / MOST_ENTRIES }
}

/// Entries and their points.
pub(super) struct Batch<'a> {
    pub entries: &'a [Entry],
    pub points: Points,
}

/// A leaf that is yet to be stored.
pub(super) struct NewLeaf {
    pub centroid: Centroid,
    blob: Vec<u8>,
    /// Rows whose primary copies were left out, and must be inserted anew.
    pub evicted: Vec<Row>,
}

impl<'a> Batch<'a> {
    pub fn decode(entries: &'a [Entry], records: &Records) -> Batch<'a> {
        let rows: Vec<_> = entries.iter().map(|entry| entry.row).collect();
        Batch { entries, points: Points::of_rows(records, &rows) }
    }

    /// The positions of the entries, in as many clusters as they need leaves.
    pub fn clusters(&self) -> Vec<Vec<usize>> {
        self.points.cluster(parts_for(self.entries.len()))
    }

    /// The centroid of a cluster's primary copies, or of its second ones if it has no others.
    pub fn centroid(&self, space: &Space, cluster: &[usize]) -> Centroid {
        let has_primary = cluster.iter().any(|&at| self.entries[at].is_primary);
        let members = cluster.iter().filter(|&&at| self.entries[at].is_primary == has_primary);
        Centroid::of(space.metric(), members.map(|&at| self.points.get(at)))
    }

    pub fn leaf(&self, space: &Space, cluster: &[usize], order: Order) -> NewLeaf {
        self.leaf_around(space, self.centroid(space, cluster), cluster, order)
    }

    /// A residual list of some second copies, around their mean.
    pub fn residual_list(&self, space: &Space, cluster: &[usize], order: Order) -> NewLeaf {
        let mut centroid = self.centroid(space, cluster);
        centroid.shape.radius = Shape::RESIDUAL;
        self.leaf_around(space, centroid, cluster, order)
    }

    fn leaf_around(
        &self,
        space: &Space,
        centroid: Centroid,
        cluster: &[usize],
        order: Order,
    ) -> NewLeaf {
        let mut encoder = Encoder::new(&centroid, space.width(), space.metric());
        let members = cluster.iter().map(|&at| (self.entries[at], self.points.get(at)));
        let blob = posting_list::write(space.width(), &[], |_| true, &mut encoder, members, order);
        NewLeaf { centroid, blob, evicted: Vec::new() }
    }

    /// One leaf of all the entries, around the `centroid` that they chose.
    pub fn leaf_at(&self, space: &Space, centroid: &Centroid, order: Order) -> NewLeaf {
        let primaries = self.points.iter().zip(self.entries).filter(|(_, entry)| entry.is_primary);
        let centroid =
            centroid.for_assigned(space.metric(), space.width(), primaries.map(|it| it.0));
        self.leaf_around(space, centroid, &Vec::from_iter(0..self.entries.len()), order)
    }

    /// The leaves that succeed one in `branches`, which had these entries around its `old` centroid.
    /// Unless that was loose, misplaced members are left out so that they needn't be loose either.
    pub fn successors(
        &self,
        space: &Space,
        old: &Centroid,
        branches: &[Arc<Branch>],
    ) -> Vec<NewLeaf> {
        let successor = |cluster: Vec<usize>| {
            if old.shape.is_loose() {
                return self.leaf(space, &cluster, Order::Arranged);
            }
            let mut centroid = self.centroid(space, &cluster);
            centroid.shape.radius = old.shape.radius;
            let (misplaced, kept): (Vec<usize>, Vec<usize>) = {
                let mut is_misplaced = assign::misplacement_test(branches, [old, &centroid]);
                cluster.iter().partition(|&&at| {
                    self.entries[at].is_primary && is_misplaced(self.points.get(at))
                })
            };
            let evicted = misplaced.into_iter().map(|at| self.entries[at].row).collect();
            NewLeaf { evicted, ..self.leaf_around(space, centroid, &kept, Order::Arranged) }
        };
        self.clusters().into_iter().map(successor).collect()
    }
}

impl NewLeaf {
    /// Its centroid and its rows.
    pub fn cluster(&self, width: usize) -> Cluster {
        let rows = PostingList::new(&self.blob, width).entries().map(|entry| entry.row);
        Cluster { centroid: self.centroid.clone(), rows: rows.collect() }
    }

    /// Puts it in the blob store. It is in no branch yet.
    pub fn store(self, tree: &mut Tree, store: &mut BlobStore) -> Result<Leaf> {
        let mut leaf = Leaf::bare(tree.take_number(), self.centroid);
        let id = BlobId { kind: LISTS[Leaf::BASE], number: leaf.number };
        leaf.set(Leaf::BASE, Some(store.put_blob(id, &self.blob)?));
        Ok(leaf)
    }
}
