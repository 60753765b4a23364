//! Making new leaves for many rows at once. Unless those are most of their cells, the leaves are
//! *loose*: their rows may be nearer to other leaves, until the next rebuild.

use cellsync_kernels::{Isa, dense};
use rayon::prelude::*;

use super::grouping;
use super::new_leaf::{Batch, NewLeaf};
use super::points::{Points, piece_len, towards_pieces};
use super::rebuild::Groups;
use super::route::Router;
use super::tree::Tree;
use crate::Result;
use crate::blob_store::BlobStore;
use crate::records::{Records, Row};

/// The fewest rows that are tried as new leaves.
pub(super) const BULK_ROWS: usize = 4096;

/// How many of a new leaf's members are compared with the old leaves.
const SAMPLED: usize = 6;

/// How many of some rows went into new leaves.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Loaded {
    /// Into those that a rebuild would make.
    pub settled: usize,
    pub loose: usize,
}

impl Tree {
    /// Makes leaves for `rows`, and returns those that fit the old leaves better.
    pub(super) fn bulk_load(
        &mut self,
        rows: &[Row],
        records: &Records,
        store: &mut BlobStore,
    ) -> Result<(Loaded, Vec<Row>)> {
        let mut cells = records.by_cell(rows.iter().copied());
        let held = |cell| records.sums().get(usize::from(cell)).map_or(0, |sum| sum.count as usize);
        // Rows that are under half of their cell would make wider leaves than it has.
        let scattered = cells.extract_if(.., |&cell, rows| 2 * rows.len() <= held(cell));
        let scattered = Vec::from_iter(scattered.flat_map(|(_, rows)| rows));
        let (mut groups, mut leaves) = (Groups::of_cells(cells.into_values()), Vec::new());
        while !groups.is_empty() {
            leaves.extend(groups.step(self, records, store)?);
        }
        self.add(&leaves, store)?;
        let mut left = Vec::new();
        if scattered.len() >= BULK_ROWS || self.is_empty() && !scattered.is_empty() {
            self.load_sorted(&scattered, &self.clone(), &mut left, records, store)?;
        } else {
            left.clone_from(&scattered);
        }
        let settled = rows.len() - scattered.len();
        Ok((Loaded { settled, loose: scattered.len() - left.len() }, left))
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
        if rows.len() > piece_len(self.width()) {
            return towards_pieces(rows, records)
                .iter()
                .try_for_each(|rows| self.load_sorted(rows, existing, left, records, store));
        }
        let batch = Batch::decode(rows, records);
        let clusters = grouping::leaf_clusters(&batch.points);
        let worthwhile = |cluster: &Vec<usize>| {
            let leaf = batch.leaf(&self.space, cluster, true);
            existing.is_improved_by(&leaf, cluster, &batch.points).then_some(leaf)
        };
        let new_leaves: Vec<_> = clusters.par_iter().map(worthwhile).collect();
        let mut leaves = Vec::new();
        for (leaf, cluster) in new_leaves.into_iter().zip(clusters) {
            match leaf {
                Some(leaf) => leaves.push(leaf),
                None => left.extend(cluster.into_iter().map(|at| rows[at])),
            }
        }
        let leaves = self.store(leaves, store)?;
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
