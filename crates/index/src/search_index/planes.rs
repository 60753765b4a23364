//! When the branches' planes are derived.

use std::sync::Arc;

use cellsync_host::Disk;
use rayon::prelude::*;

use super::SearchIndex;
use crate::blob_store::BlobId;
use crate::leaves::Branch;
use crate::planes::{Centres, Cover, Planes, heap_bytes};
use crate::records::{Outlines, Records};

/// A scan of fewer rows takes no time.
const LEAST_ROWS: usize = 20_000;

/// About how many rows get their planes in one step.
const STEP_ROWS: usize = 250_000;

/// Planes can't be evicted, so an index gets them only if they leave this much memory for all else,
/// and half as much as the process's heap. That keeps a node's many replicas from filling it.
const SPARED_BYTES: u64 = 160 << 20;

/// Whether the heap may grow by the planes of so many `rows`. Outlines give way when memory gets
/// short, so they count only against the next step.
fn has_room_for(rows: usize, width: usize, disk: &dyn Disk) -> bool {
    let [bytes, step] = [rows, rows.min(STEP_ROWS)].map(|rows| heap_bytes(width, rows) as u64);
    let (cache, outlines) = (disk.cache_bytes(), Outlines::process_bytes());
    let heap = disk.heap_bytes().saturating_sub(outlines);
    cache.saturating_add(outlines) >= bytes + SPARED_BYTES.max((heap + bytes) / 2)
        && cache >= step + SPARED_BYTES / 2
}

impl SearchIndex {
    /// Whether [`SearchIndex::derive_planes`] has anything to do.
    pub fn lacks_planes(&self, records: &Records, disk: &dyn Disk) -> bool {
        !self.branches_due(records, disk).is_empty()
    }

    /// Derives the planes of a few branches, or notes their damage. Returns whether any had none before.
    pub fn derive_planes(&mut self, records: &Records, disk: &dyn Disk) -> bool {
        let (mut due, mut rows) = (self.branches_due(records, disk), 0);
        due.retain(|&at| {
            let has_room = rows < STEP_ROWS;
            rows += self.rows_of(&self.tree.branches[at]);
            has_room
        });
        let centres = self.centres(records);
        let branches = &self.tree.branches;
        let has_grown = due.iter().any(|&at| branches[at].cover.is_none());
        let derive = |branch: &Branch| {
            Planes::derive(&branch.leaves, centres.of(branch), records).map(Cover::new)
        };
        let derived: Vec<_> = due.par_iter().map(|&at| derive(&branches[at])).collect();
        self.replaced.retain(|planes| planes.strong_count() > 0);
        let former = due.iter().filter_map(|&at| branches[at].cover.as_ref());
        self.replaced.extend(former.map(|cover| Arc::downgrade(&cover.planes)));
        for (at, cover) in due.into_iter().zip(derived) {
            let is_intact = cover.is_some();
            self.tree.cover(at, cover);
            if !is_intact || self.tree.branches[at].cover.is_none() {
                records.note_damage();
            }
        }
        has_grown
    }

    /// Leaves searches to scan the leaves.
    pub fn drop_planes(&mut self) {
        self.tree.uncover();
    }

    /// The positions of the branches whose planes are missing or far behind, or else of one whose planes are worn.
    fn branches_due(&self, records: &Records, disk: &dyn Disk) -> Vec<usize> {
        let branches = &self.tree.branches;
        if self.tree.totals.rows < LEAST_ROWS {
            return Vec::new();
        }
        let is_due = |branch: &Branch| Cover::is_due(branch.cover.as_ref(), &branch.leaves);
        let mut due = Vec::from_iter((0..branches.len()).filter(|&at| is_due(&branches[at])));
        let bare = due.iter().map(|&at| &branches[at]).filter(|branch| branch.cover.is_none());
        let rows = bare.map(|it| self.rows_of(it)).sum();
        if rows > 0 && !has_room_for(rows, self.tree.width(), disk) {
            due.retain(|&at| branches[at].cover.is_some());
        }
        // Searches use the version before a download until it ends, so planes could come to take twice their memory.
        let are_doubled = self.replaced.iter().any(|planes| planes.strong_count() > 0);
        if are_doubled && !records.are_codes_in_memory() {
            due.retain(|&at| branches[at].cover.is_none());
        }
        if due.is_empty() && !are_doubled {
            let is_worn = |branch: &Arc<Branch>| branch.cover.as_ref().is_some_and(|it| it.is_worn);
            due.extend(branches.iter().position(is_worn));
        }
        due
    }

    /// The blobs that searches don't read, since planes answer for them.
    pub fn planed_blobs(&self) -> impl Iterator<Item = BlobId> {
        self.tree.planed_blobs()
    }

    fn rows_of(&self, branch: &Branch) -> usize {
        branch.leaves.iter().map(|leaf| leaf.len(self.tree.width())).sum()
    }

    /// Those of the planes that there are, unless the index has doubled since they were chosen.
    fn centres(&mut self, records: &Records) -> Arc<Centres> {
        let (tree, rows) = (&self.tree, self.tree.totals.rows);
        let has_planes = tree.branches.iter().any(|branch| branch.cover.is_some());
        self.centres.take_if(|centres| !has_planes || rows > 2 * centres.rows);
        let choose = || Arc::new(Centres::choose(&tree.branches, records, rows));
        self.centres.get_or_insert_with(choose).clone()
    }
}
