//! Making new leaves out of rows.

use cellsync_codec::Space;

use super::branch::Leaf;
use super::centroid::{Centroid, Encoder};
use super::grouping;
use super::points::Points;
use super::tree::{LISTS, Tree};
use super::{posting_list, shared_errors};
use crate::Result;
use crate::blob_store::{BlobId, BlobStore};
use crate::records::{Records, Row};

/// A leaf with fewer live rows isn't worth a visit.
pub(super) const FEWEST_ROWS: usize = 48;

/// A leaf with more rows is split.
pub(super) const MOST_ROWS: usize = 1024;

/// Rows and their points.
pub(super) struct Batch<'a> {
    pub rows: &'a [Row],
    pub points: Points,
}

/// A leaf that is yet to be stored.
pub(super) struct NewLeaf {
    pub centroid: Centroid,
    blob: Vec<u8>,
}

impl<'a> Batch<'a> {
    pub fn decode(rows: &'a [Row], records: &Records) -> Batch<'a> {
        Batch { rows, points: Points::of_rows(records, rows) }
    }

    /// Leaves for all the rows.
    pub fn leaves(&self, space: &Space, are_loose: bool) -> Vec<NewLeaf> {
        let clusters = grouping::leaf_clusters(&self.points);
        clusters.iter().map(|cluster| self.leaf(space, cluster, are_loose)).collect()
    }

    /// A leaf for the rows at some positions.
    pub fn leaf(&self, space: &Space, cluster: &[usize], is_loose: bool) -> NewLeaf {
        let points = cluster.iter().map(|&at| self.points.get(at));
        let mut centroid = Centroid::of(space.metric(), points.clone());
        let caution = shared_errors::caution(&centroid, &Vec::from_iter(points.clone()));
        centroid.shape.mark(caution, is_loose);
        let mut encoder = Encoder::new(&centroid, space.width(), space.metric());
        let members = cluster.iter().map(|&at| self.rows[at]).zip(points);
        let blob = posting_list::write(space.width(), &[], |_| true, &mut encoder, members);
        NewLeaf { centroid, blob }
    }
}

impl Tree {
    /// Puts leaves in the blob store. They are in no branch yet.
    pub(super) fn store(
        &mut self,
        leaves: impl IntoIterator<Item = NewLeaf>,
        store: &mut BlobStore,
    ) -> Result<Vec<Leaf>> {
        let stored = |NewLeaf { centroid, blob }| {
            let mut leaf = Leaf::bare(self.take_number(), centroid);
            let id = BlobId { kind: LISTS[Leaf::BASE], number: leaf.number };
            leaf.put(Leaf::BASE, Some(store.put_blob(id, &blob)?), self.radius_of(&blob));
            Ok(leaf)
        };
        leaves.into_iter().map(stored).collect()
    }
}
