//! Making leaves for whole cells, a step at a time.
//!
//! A cell's records lie near each other already, so each cell is clustered alone, and each record is
//! read once. A *rebuild* does that for all the rows. It writes the new leaves beside the old ones,
//! which searches go on using, and then swaps them in. An interrupted rebuild starts again.

use std::ops::ControlFlow;
use std::sync::Arc;

use parking_lot::Mutex;
use rayon::prelude::*;

use super::branch::Leaf;
use super::new_leaf::Batch;
use super::points::{Points, piece_len, towards_pieces};
use super::tree::{self, Totals, Tree};
use crate::Result;
use crate::blob_store::BlobStore;
use crate::records::{Records, Row};

/// About how many rows get their leaves in a step.
const STEP_ROWS: usize = 32_768;

/// Cells with fewer rows are clustered together.
const SMALL_CELL_ROWS: usize = 128;

/// Sets of rows that are yet to get leaves.
#[derive(Debug)]
pub(super) struct Groups(Vec<Vec<Row>>);

impl Groups {
    pub fn of_cells(cells: impl Iterator<Item = Vec<Row>>) -> Groups {
        let (small, mut groups): (Vec<_>, Vec<_>) =
            cells.partition(|rows| rows.len() < SMALL_CELL_ROWS);
        groups.push(small.concat());
        groups.retain(|rows| !rows.is_empty());
        groups.reverse();
        Groups(groups)
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Stores the leaves of some groups, or divides one that is too large to decode at once.
    pub fn step(
        &mut self,
        tree: &mut Tree,
        records: &Records,
        store: &mut BlobStore,
    ) -> Result<Vec<Leaf>> {
        let (mut taken, mut count) = (Vec::new(), 0);
        while let Some(mut rows) = self.0.pop_if(|_| count < STEP_ROWS) {
            rows.retain(|&row| records.is_live(row));
            count += rows.len();
            if rows.len() > piece_len(tree.width()) {
                self.0.extend(towards_pieces(&rows, records));
            } else if !rows.is_empty() {
                taken.push(rows);
            }
        }
        // A cell's points are too large for the allocator to keep, and fresh pages cost more than decoding.
        let spare = Mutex::new(Vec::new());
        let leaves_of = |rows: &Vec<Row>| {
            let values = spare.lock().pop().unwrap_or_default();
            let batch = Batch { rows, points: Points::of_rows_in(values, records, rows) };
            let leaves = batch.leaves(&tree.space, false);
            spare.lock().push(batch.points.values);
            leaves
        };
        let leaves: Vec<_> = taken.par_iter().flat_map_iter(leaves_of).collect();
        store.evict_behind(count * tree.width());
        tree.store(leaves, store)
    }
}

/// A rebuild under way.
#[derive(Debug)]
pub(crate) struct Rebuild {
    /// It covers the rows before this.
    end: Row,
    groups: Groups,
    /// They are bare. Compaction may move a blob, so each is looked up at the swap.
    leaves: Vec<Leaf>,
}

impl Rebuild {
    pub fn new(tree: &Tree, records: &Records, store: &mut BlobStore) -> Rebuild {
        // An abandoned rebuild may have left some.
        tree.drop_unused_blobs(store);
        let live = (0..records.end()).filter(|&row| records.is_live(row));
        let groups = Groups::of_cells(records.by_cell(live).into_values());
        Rebuild { end: records.end(), groups, leaves: Vec::new() }
    }

    /// Whether it is writing leaves, which no search reaches until the swap.
    pub fn is_making_leaves(&self) -> bool {
        !self.groups.is_empty()
    }

    /// Takes one step, and returns what is left to do, or at last how many rows are loose.
    pub fn step(
        mut self,
        tree: &mut Tree,
        records: &Records,
        store: &mut BlobStore,
    ) -> Result<ControlFlow<usize, Rebuild>> {
        if self.groups.is_empty() {
            return self.swap(tree, records, store).map(ControlFlow::Break);
        }
        let leaves = self.groups.step(tree, records, store)?;
        self.leaves.extend(leaves.into_iter().map(|leaf| Leaf::bare(leaf.number, leaf.centroid)));
        Ok(ControlFlow::Continue(self))
    }

    fn swap(mut self, tree: &mut Tree, records: &Records, store: &mut BlobStore) -> Result<usize> {
        self.leaves.iter_mut().for_each(|leaf| tree::attach(leaf, store));
        tree.has_gaps = self.leaves.iter().any(|leaf| leaf.blobs[Leaf::BASE].is_empty());
        tree.branches = Arc::default();
        tree.totals = Totals { next: tree.totals.next, ..Totals::default() };
        tree.add(&self.leaves, store)?;
        tree.drop_unused_blobs(store);
        let since = Vec::from_iter((self.end..records.end()).filter(|&row| records.is_live(row)));
        Ok(tree.insert(&since, records, store)?.loose)
    }
}
