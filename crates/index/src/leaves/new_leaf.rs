//! Making new leaves out of rows.

use std::sync::Arc;

use cellsync_codec::Space;

use super::assign;
use super::branch::{Branch, Leaf};
use super::centroid::{Centroid, Encoder};
use super::points::Points;
use super::posting_list;
use super::tree::{LISTS, Tree};
use crate::Result;
use crate::blob_store::{BlobId, BlobStore};
use crate::records::{Records, Row};

/// How many rows a leaf is made with.
pub(super) const LEAF_ROWS: usize = 192;

/// A leaf with fewer live rows isn't worth a visit.
pub(super) const FEWEST_ROWS: usize = LEAF_ROWS / 4;

/// A leaf with more rows is split.
const MOST_ROWS: usize = 512;

/// Into how many leaves so many rows should go.
pub(super) fn parts_for(rows: usize) -> usize {
    if rows <= MOST_ROWS { 1 } else { 2 * rows / MOST_ROWS }
}

/// Rows and their points.
pub(super) struct Batch<'a> {
    pub rows: &'a [Row],
    pub points: Points,
}

/// A leaf that is yet to be stored.
pub(super) struct NewLeaf {
    pub centroid: Centroid,
    blob: Vec<u8>,
    /// Rows that were left out, and must be inserted anew.
    pub evicted: Vec<Row>,
}

impl<'a> Batch<'a> {
    pub fn decode(rows: &'a [Row], records: &Records) -> Batch<'a> {
        Batch { rows, points: Points::of_rows(records, rows) }
    }

    /// The positions of the rows, in as many clusters as they need leaves.
    pub fn clusters(&self) -> Vec<Vec<usize>> {
        self.points.cluster(parts_for(self.rows.len()))
    }

    pub fn centroid(&self, space: &Space, cluster: &[usize]) -> Centroid {
        Centroid::of(space.metric(), cluster.iter().map(|&at| self.points.get(at)))
    }

    pub fn leaf(&self, space: &Space, cluster: &[usize]) -> NewLeaf {
        self.leaf_around(space, self.centroid(space, cluster), cluster)
    }

    fn leaf_around(&self, space: &Space, centroid: Centroid, cluster: &[usize]) -> NewLeaf {
        let mut encoder = Encoder::new(&centroid, space.width(), space.metric());
        let members = cluster.iter().map(|&at| (self.rows[at], self.points.get(at)));
        let blob = posting_list::write(space.width(), &[], |_| true, &mut encoder, members);
        NewLeaf { centroid, blob, evicted: Vec::new() }
    }

    /// One leaf of all the rows, around the `centroid` that they chose.
    pub fn leaf_at(&self, space: &Space, centroid: &Centroid) -> NewLeaf {
        let centroid = centroid.for_assigned(space.metric(), space.width(), self.points.iter());
        self.leaf_around(space, centroid, &Vec::from_iter(0..self.rows.len()))
    }

    /// The leaves that succeed one in `branches`, which had these rows around its `old` centroid.
    /// Unless that was loose, misplaced members are left out so that they needn't be loose either.
    pub fn successors(
        &self,
        space: &Space,
        old: &Centroid,
        branches: &[Arc<Branch>],
    ) -> Vec<NewLeaf> {
        let successor = |cluster: Vec<usize>| {
            if old.shape.is_loose() {
                return self.leaf(space, &cluster);
            }
            let mut centroid = self.centroid(space, &cluster);
            centroid.shape.radius = old.shape.radius;
            let (misplaced, kept): (Vec<usize>, Vec<usize>) = {
                let mut is_misplaced = assign::misplacement_test(branches, [old, &centroid]);
                cluster.iter().partition(|&&at| is_misplaced(self.points.get(at)))
            };
            let evicted = misplaced.into_iter().map(|at| self.rows[at]).collect();
            NewLeaf { evicted, ..self.leaf_around(space, centroid, &kept) }
        };
        self.clusters().into_iter().map(successor).collect()
    }
}

impl NewLeaf {
    /// Puts it in the blob store. It is in no branch yet.
    pub fn store(self, tree: &mut Tree, store: &mut BlobStore) -> Result<Leaf> {
        let mut leaf = Leaf::bare(tree.take_number(), self.centroid);
        let id = BlobId { kind: LISTS[Leaf::BASE], number: leaf.number };
        leaf.set(Leaf::BASE, Some(store.put_blob(id, &self.blob)?));
        Ok(leaf)
    }
}
