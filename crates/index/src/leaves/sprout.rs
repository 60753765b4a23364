//! Making new leaves out of entries.

use std::sync::Arc;

use cellsync_codec::Space;

use super::branch::{Branch, Leaf};
use super::centre::{Centre, Encoder, Shape};
use super::homes;
use super::points::Points;
use super::sheet::{self, Entry};
use super::tree::{SHEETS, Tree};
use crate::Result;
use crate::blob_store::{BlobId, BlobStore};
use crate::records::{Records, Row};

/// How many first copies a leaf is made with.
pub(super) const LEAF_ROWS: usize = 192;

/// A leaf with fewer live first copies isn't worth a visit.
pub(super) const FEWEST_ROWS: usize = LEAF_ROWS / 4;

/// Into how many leaves these entries should go. A second copy weighs half as much as a first, and
/// a leaf is left whole until it weighs almost twice what it was made with.
pub(super) fn parts_for(firsts: usize, entries: usize) -> usize {
    let (weight, usual) = (firsts + entries, 3 * LEAF_ROWS);
    if 4 * weight < 7 * usual { 1 } else { (weight + usual / 2) / usual }
}

/// Entries and their points.
pub(super) struct Batch<'a> {
    pub entries: &'a [Entry],
    pub points: Points,
}

/// A leaf that is yet to be stored.
pub(super) struct Sprout {
    pub centre: Centre,
    blob: Vec<u8>,
    /// Rows whose first copies were left out, and must be inserted anew.
    pub evicted: Vec<Row>,
}

impl<'a> Batch<'a> {
    pub fn decode(entries: &'a [Entry], records: &Records) -> Batch<'a> {
        let rows: Vec<_> = entries.iter().map(|entry| entry.row).collect();
        Batch { entries, points: Points::of_rows(records, &rows) }
    }

    /// The positions of the entries, in as many clusters as they need leaves.
    fn clusters(&self) -> Vec<Vec<usize>> {
        let firsts = self.entries.iter().filter(|entry| entry.first).count();
        self.points.cluster(parts_for(firsts, self.entries.len()))
    }

    /// The centre of a cluster's first copies, or of its second ones if it has no others.
    pub fn centre(&self, space: &Space, cluster: &[usize]) -> Centre {
        let first = cluster.iter().any(|&at| self.entries[at].first);
        let members = cluster.iter().filter(|&&at| self.entries[at].first == first);
        Centre::of(space.metric(), members.map(|&at| self.points.get(at)))
    }

    pub fn sprout(&self, space: &Space, cluster: &[usize]) -> Sprout {
        self.sprout_around(space, self.centre(space, cluster), cluster)
    }

    fn sprout_around(&self, space: &Space, centre: Centre, cluster: &[usize]) -> Sprout {
        let mut encoder = Encoder::new(&centre, space.width(), space.metric());
        let members = cluster.iter().map(|&at| (self.entries[at], self.points.get(at)));
        let blob = sheet::write(space.width(), &[], |_| true, &mut encoder, members);
        Sprout { centre, blob, evicted: Vec::new() }
    }

    /// The leaves that succeed one in `branches`, which had these entries around its `old` centre.
    /// If that had no strays, they have none either.
    pub fn heirs(&self, space: &Space, old: &Centre, branches: &[Arc<Branch>]) -> Vec<Sprout> {
        let heir = |cluster: Vec<usize>| {
            if old.shape.strays >= 0.0 {
                return self.sprout(space, &cluster);
            }
            let mut centre = self.centre(space, &cluster);
            centre.shape.strays = Shape::NO_STRAYS;
            let (strays, kept): (Vec<usize>, Vec<usize>) = {
                let mut is_stray = homes::stray_test(branches, [old, &centre]);
                cluster
                    .iter()
                    .partition(|&&at| self.entries[at].first && is_stray(self.points.get(at)))
            };
            let evicted = strays.into_iter().map(|at| self.entries[at].row).collect();
            Sprout { evicted, ..self.sprout_around(space, centre, &kept) }
        };
        self.clusters().into_iter().map(heir).collect()
    }
}

impl Sprout {
    /// Puts it in the blob store. It is in no branch yet.
    pub fn store(self, tree: &mut Tree, store: &mut BlobStore) -> Result<Leaf> {
        let mut leaf = Leaf::bare(tree.take_number(), self.centre);
        let id = BlobId { kind: SHEETS[Leaf::BASE], number: leaf.number };
        leaf.blobs[Leaf::BASE] = store.put(id, &self.blob)?;
        Ok(leaf)
    }
}
