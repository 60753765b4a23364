//! Rows that fit no leaf, as the first on a new topic don't.
//!
//! A row that lay far outside its leaf's spread would widen the radius, so that few searches could
//! rule the leaf out. Such a *stray* goes to a loose leaf instead.
//! Those split as other leaves do, until the next rebuild.

use std::collections::BTreeMap;

use cellsync_codec::Metric;

use super::assign::Assignment;
use super::branch::Leaf;
use super::centroid::Shape;
use super::new_leaf::Batch;
use super::points::Points;
use super::query::PreparedQuery;
use super::route::LeafPosition;
use super::tree::Tree;
use crate::Result;
use crate::blob_store::BlobStore;
use crate::records::{Records, Row};

/// A row fits a leaf if its squared distance is within this many times the members' mean.
const FIT: f32 = 1.2;

impl Tree {
    /// The leaves that are [loose](Shape::is_loose).
    pub(super) fn loose_leaves(&self) -> impl Iterator<Item = LeafPosition> {
        (0..).zip(self.branches.iter()).flat_map(|(branch, it)| {
            it.loose.iter().map(move |&leaf| LeafPosition { branch, leaf })
        })
    }

    /// How many rows those hold, live or dead.
    pub fn loose_rows(&self) -> usize {
        let lists = self.loose_leaves().flat_map(|at| self.leaf(at).lists(self.width()));
        lists.map(|list| list.rows.len()).sum()
    }

    /// Whether a row's nearest leaf has a spread that is true of it, and stands out from the others.
    pub(super) fn fits(&self, assigned: &Assignment) -> bool {
        let leaf = self.leaf(assigned.leaf);
        let Shape { variance, .. } = leaf.centroid.shape;
        let reach = match self.space.metric() {
            // There the variance is that of the farthest member, and the codes know the mean.
            Metric::Dot => variance.min(FIT * leaf.list(Leaf::BASE, self.width()).dot_spread()),
            _ => FIT * variance,
        };
        !assigned.is_tied && assigned.distance <= reach
    }

    /// Sorts some `leaves` by their squared distances from a point, nearest first.
    pub(super) fn sort_by_nearness(&self, leaves: &mut [LeafPosition], point: &[f32]) {
        let mut query = PreparedQuery::default();
        query.set(point, Metric::L2);
        leaves.sort_by_cached_key(|&at| (query.distance(&self.leaf(at).centroid).to_bits(), at));
    }

    /// Adds each stray to the `arrivals` of the nearest loose leaf, or makes the first such leaf.
    /// The other leaves keep their positions.
    pub(super) fn place_strays(
        &mut self,
        rows: &[Row],
        arrivals: &mut BTreeMap<LeafPosition, Vec<Row>>,
        records: &Records,
        store: &mut BlobStore,
    ) -> Result<()> {
        if rows.is_empty() {
            return Ok(());
        }
        let mut leaves = Vec::from_iter(self.loose_leaves());
        if leaves.is_empty() {
            let leaves = Batch::decode(rows, records).leaves(&self.space, true);
            let leaves = self.store(leaves, store)?;
            return self.add_branch(&leaves, store);
        }
        for (&row, point) in rows.iter().zip(Points::of_rows(records, rows).iter()) {
            self.sort_by_nearness(&mut leaves, point);
            arrivals.entry(leaves[0]).or_default().push(row);
        }
        Ok(())
    }
}
