//! Making new leaves for many rows at once. These are *loose*: their rows may be nearer to
//! other leaves, until the next rebuild.

use cellsync_kernels::{Isa, dense};
use rayon::prelude::*;

use super::new_leaf::{Batch, LEAF_ROWS, NewLeaf};
use super::points::{Points, divide, piece_len};
use super::route::Router;
use super::tree::{BRANCH_LEAVES, Tree};
use crate::Result;
use crate::blob_store::BlobStore;
use crate::records::{Records, Row};

/// How many consecutive rows of a first load are clustered together: about two cells.
const CLUSTERED_ROWS: usize = 2048;

/// How many of a new leaf's members are compared with the old leaves.
const SAMPLED: usize = 6;

/// What many records that arrive together are part of, which decides the care that their leaves get.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Load {
    /// They come in any order, and their leaves may have to last.
    #[default]
    Ordinary,
    /// They come cell by cell into a new index, which will be rebuilt at the end.
    First,
    /// The same, but the end will bring a hint in place of the rebuild.
    FirstWithHint,
}

impl Tree {
    /// Makes leaves for `rows`, and returns those that fit the old leaves better.
    pub(super) fn bulk_load(
        &mut self,
        rows: &[Row],
        load: Load,
        records: &Records,
        store: &mut BlobStore,
    ) -> Result<Vec<Row>> {
        let mut left = Vec::new();
        match load {
            Load::Ordinary => self.load_sorted(rows, &self.clone(), &mut left, records, store)?,
            Load::First | Load::FirstWithHint => {
                for rows in rows.chunks(BRANCH_LEAVES * LEAF_ROWS) {
                    self.load_in_order(rows, load, records, store)?;
                }
            }
        }
        Ok(left)
    }

    /// Makes a branch of rows whose neighbours in the list are about the same things.
    fn load_in_order(
        &mut self,
        rows: &[Row],
        load: Load,
        records: &Records,
        store: &mut BlobStore,
    ) -> Result<()> {
        let run_len = if load == Load::First { CLUSTERED_ROWS } else { LEAF_ROWS };
        let leaves_of = |rows: &[Row]| {
            let batch = Batch::decode(rows, records);
            let clusters = batch.points.cluster(rows.len().div_ceil(LEAF_ROWS));
            Vec::from_iter(clusters.iter().map(|cluster| batch.leaf(&self.space, cluster)))
        };
        let made: Vec<NewLeaf> = rows.par_chunks(run_len).flat_map_iter(leaves_of).collect();
        let leaves = made.into_iter().map(|leaf| leaf.store(self, store));
        let leaves = leaves.collect::<Result<Vec<_>>>()?;
        self.add_branch(&leaves, store)
    }

    /// Sorts `rows` into pieces by topic, and clusters each. Those that fit the leaves of `existing`
    /// better are `left`.
    fn load_sorted(
        &mut self,
        rows: &[Row],
        existing: &Tree,
        left: &mut Vec<Row>,
        records: &Records,
        store: &mut BlobStore,
    ) -> Result<()> {
        let piece = piece_len(self.width());
        if rows.len() > piece {
            let parts = (3 * rows.len()).div_ceil(2 * piece).min(piece / 32);
            let groups = divide(rows, parts, self.width(), |rows| Points::of_rows(records, rows));
            return groups
                .iter()
                .try_for_each(|rows| self.load_sorted(rows, existing, left, records, store));
        }
        let batch = Batch::decode(rows, records);
        let clusters = batch.points.cluster(rows.len().div_ceil(LEAF_ROWS));
        let worthwhile = |cluster: &Vec<usize>| {
            let leaf = batch.leaf(&self.space, cluster);
            existing.is_improved_by(&leaf, cluster, &batch.points).then_some(leaf)
        };
        let new_leaves: Vec<_> = clusters.par_iter().map(worthwhile).collect();
        let mut leaves = Vec::new();
        for (leaf, cluster) in new_leaves.into_iter().zip(clusters) {
            match leaf {
                Some(leaf) => leaves.push(leaf.store(self, store)?),
                None => left.extend(cluster.into_iter().map(|at| rows[at])),
            }
        }
        self.add(&leaves, store)
    }

    /// Whether a new leaf suits its members about as well as this tree's leaves do. A few rows on
    /// every topic make wide leaves, which a search for one of those rows would rank too low.
    fn is_improved_by(&self, leaf: &NewLeaf, cluster: &[usize], points: &Points) -> bool {
        if self.is_empty() {
            return true;
        }
        let sample = cluster.iter().step_by(cluster.len().div_ceil(SAMPLED));
        let sample: Vec<&[f32]> = sample.map(|&at| points.get(at)).collect();
        let mut centroid = vec![0.0; self.width()];
        leaf.centroid.decode(&mut centroid);
        let own: f32 =
            sample.iter().map(|p| dense::squared_distance(Isa::best(), p, &centroid)).sum();
        let mut router = Router::default();
        let nearest = |point| Some(router.nearest(&self.branches, point, 1).first()?.distance);
        let old: f32 = sample.iter().copied().filter_map(nearest).sum();
        // A centroid has been pulled towards each of its own members.
        let unpulled = 1.0 - 1.0 / cluster.len() as f32;
        own < 1.05 * old * unpulled * unpulled
    }
}
