//! When the branches' planes are derived.

use std::sync::{Arc, Weak};

use rayon::prelude::*;

use super::SearchIndex;
use crate::blob_store::BlobId;
use crate::leaves::Branch;
use crate::memory_budget::Claim;
use crate::planes::{Centres, Cover, Planes, heap_bytes};
use crate::records::Records;

/// A scan of fewer rows takes no time.
const LEAST_ROWS: usize = 20_000;

/// About how many rows get their planes in one step.
const STEP_ROWS: usize = 250_000;

/// What tells whether older snapshots still live.
#[derive(Clone, Debug, Default)]
pub(super) struct Elders {
    /// Planes that have been derived again, which those may keep in memory.
    replaced: Vec<Weak<Planes>>,
    /// Snapshots share this until a branch gets its first planes.
    era: Arc<()>,
    /// The earlier eras, whose snapshots scan leaves that this one doesn't.
    scanners: Vec<Weak<()>>,
}

impl SearchIndex {
    /// About how much memory all its planes take, whether or not it has them.
    pub fn planes_bytes(&self) -> u64 {
        let rows = self.tree.totals.rows;
        if rows < LEAST_ROWS { 0 } else { heap_bytes(self.tree.width(), rows) as u64 }
    }

    pub fn has_planes(&self) -> bool {
        self.tree.branches.iter().any(|branch| branch.cover.is_some())
    }

    /// Whether [`SearchIndex::derive_planes`] has anything to do.
    pub fn lacks_planes(&self, records: &Records, claim: &Claim) -> bool {
        !self.next_branches(records, claim).is_empty()
    }

    /// The few branches that are due and come first, if the budget has room for their planes.
    fn next_branches(&self, records: &Records, claim: &Claim) -> Vec<usize> {
        let (mut due, mut rows) = (self.branches_due(records), 0);
        due.retain(|&at| {
            let has_room = rows < STEP_ROWS;
            rows += if has_room { self.rows_of(&self.tree.branches[at]) } else { 0 };
            has_room
        });
        let bytes = heap_bytes(self.tree.width(), rows) as u64;
        if !due.is_empty() && !claim.may_derive_planes(bytes, self.has_planes()) {
            due.clear();
        }
        due
    }

    /// Derives the planes of a few branches, or notes their damage.
    pub fn derive_planes(&mut self, records: &Records, claim: &Claim) {
        let due = self.next_branches(records, claim);
        let centres = self.centres(records);
        let branches = &self.tree.branches;
        let has_grown = due.iter().any(|&at| branches[at].cover.is_none());
        let derive = |branch: &Branch| {
            Planes::derive(&branch.leaves, centres.of(branch), records).map(Cover::new)
        };
        let derived: Vec<_> = due.par_iter().map(|&at| derive(&branches[at])).collect();
        let former = due.iter().filter_map(|&at| branches[at].cover.as_ref());
        let mut former = Vec::from_iter(former.map(|cover| Arc::downgrade(&cover.planes)));
        for (at, cover) in due.into_iter().zip(derived) {
            let is_intact = cover.is_some();
            self.tree.cover(at, cover);
            if !is_intact || self.tree.branches[at].cover.is_none() {
                records.note_damage();
            }
        }
        // The parts of a branch that has divided share its planes, until the last gets its own.
        let covers = self.tree.branches.iter().filter_map(|branch| branch.cover.as_ref());
        former.retain(|old| !covers.clone().any(|it| old.as_ptr() == Arc::as_ptr(&it.planes)));
        let Elders { replaced, era, scanners } = &mut self.elders;
        replaced.retain(|planes| planes.strong_count() > 0);
        replaced.append(&mut former);
        if has_grown {
            scanners.retain(|era| era.strong_count() > 0);
            scanners.push(Arc::downgrade(&std::mem::take(era)));
        }
    }

    /// Leaves searches to scan the leaves.
    pub fn drop_planes(&mut self) {
        self.tree.uncover();
        self.elders = Elders::default();
    }

    /// Whether the last snapshot that scans leaves which have planes by now has just gone.
    pub fn has_outlived_scanners(&self) -> bool {
        !self.elders.scanners.is_empty() && !self.has_scanners()
    }

    /// Forgets such snapshots once all have gone, and says whether they have.
    pub fn outlive_scanners(&mut self) -> bool {
        if !self.has_scanners() {
            self.elders.scanners.clear();
        }
        self.elders.scanners.is_empty()
    }

    fn has_scanners(&self) -> bool {
        self.elders.scanners.iter().any(|era| era.strong_count() > 0)
    }

    /// The positions of the branches whose planes are missing or far behind, or else of one whose planes are worn.
    fn branches_due(&self, records: &Records) -> Vec<usize> {
        let branches = &self.tree.branches;
        if self.tree.totals.rows < LEAST_ROWS {
            return Vec::new();
        }
        let is_due = |branch: &Branch| Cover::is_due(branch.cover.as_ref(), &branch.leaves);
        let mut due = Vec::from_iter((0..branches.len()).filter(|&at| is_due(&branches[at])));
        // Searches use the version before a download until it ends, so planes could come to take twice their memory.
        let are_doubled = self.elders.replaced.iter().any(|planes| planes.strong_count() > 0);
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
        let (tree, rows, has_planes) = (&self.tree, self.tree.totals.rows, self.has_planes());
        self.centres.take_if(|centres| !has_planes || rows > 2 * centres.rows);
        let choose = || Arc::new(Centres::choose(&tree.branches, records, rows));
        self.centres.get_or_insert_with(choose).clone()
    }
}

#[cfg(test)]
mod tests {
    use cellsync_codec::{Metric, Space};

    use super::*;
    use crate::Snapshot;
    use crate::outlining::tests::{DIM, points, settled};

    #[test]
    fn a_branch_that_shares_its_planes_with_another_gets_new_ones_each_time_they_are_worn() {
        let space = Space::new(DIM, Metric::Cosine, 1).unwrap();
        let (index, disk) = settled(&space, &points(&space, 0.5, 21_000, 1));
        let Snapshot { records, mut search_index, .. } = index.snapshot();
        let (claim, part) = (Claim::new(disk), search_index.tree.branches[0].clone());
        drop(index);
        Arc::make_mut(&mut search_index.tree.branches).insert(0, part);
        for _ in 0..2 {
            let branch = Arc::make_mut(&mut Arc::make_mut(&mut search_index.tree.branches)[0]);
            branch.cover.as_mut().unwrap().is_worn = true;
            assert!(search_index.lacks_planes(&records, &claim));
            search_index.derive_planes(&records, &claim);
            assert!(!search_index.lacks_planes(&records, &claim));
        }
    }
}
