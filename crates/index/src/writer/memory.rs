//! The writer's upkeep of planes and outlines. Nothing of them is stored, so it needs no commit.

use super::{Index, TRIES_OF_A_CHANGE};
use crate::Snapshot;
use crate::memory_budget::Claim;
use crate::outlining::{self, Step};

impl Index {
    /// Its claim on the process's memory, brought up to date.
    pub(super) fn claim(&self) -> &Claim {
        let Snapshot { records, search_index, .. } = &self.last;
        self.store.claim().state(|needs| {
            needs.planes_bytes = search_index.planes_bytes();
            needs.outline_bytes = outlining::needed_bytes(records);
        });
        self.store.claim()
    }

    /// Whether the next step of [`Index::maintain`] frees memory, which can't wait.
    pub fn must_free_memory(&self) -> bool {
        self.must_drop_outlines() || self.must_drop_planes()
    }

    fn must_drop_outlines(&self) -> bool {
        !self.last.records.outlines.is_empty() && self.outlining_step() == Some(Step::DropAtOnce)
    }

    fn must_drop_planes(&self) -> bool {
        self.last.search_index.has_planes() && self.claim().must_drop_planes()
    }

    /// Drops what the kernel can't take and the budget has no room for. Returns whether there was any.
    pub(super) fn free_memory(&mut self) -> bool {
        let (outlines, planes) = (self.must_drop_outlines(), self.must_drop_planes());
        if outlines {
            self.outline(Step::DropAtOnce);
        }
        if planes {
            self.last.search_index.drop_planes();
            self.tidy_cache();
        }
        if outlines || planes {
            self.claim().note_squeeze();
        }
        outlines || planes
    }

    /// Damage that no repair mends would otherwise keep it trying for ever.
    fn may_derive(&self) -> bool {
        self.failed_derivations < TRIES_OF_A_CHANGE && !self.last.is_damaged()
    }

    /// Whether [`Index::maintain`] has planes to derive.
    pub fn lacks_planes(&self) -> bool {
        let Snapshot { records, search_index, .. } = &self.last;
        !self.is_withheld && self.may_derive() && search_index.lacks_planes(records, self.claim())
    }

    pub(super) fn derive_planes(&mut self) {
        let Snapshot { records, search_index, .. } = &mut self.last;
        search_index.derive_planes(records, self.store.claim());
        self.failed_derivations += usize::from(records.is_damaged());
    }

    /// Lets the leaves that have planes go, unless a snapshot without those planes may still be
    /// searched, and fills the memory that is free.
    pub(super) fn tidy_cache(&mut self) {
        if self.last.search_index.outlive_scanners() {
            self.store.set_planed(self.last.search_index.planed_blobs());
        }
        self.store.tidy_cache();
    }

    pub(super) fn outlining_step(&self) -> Option<Step> {
        let Snapshot { records, search_index, .. } = &self.last;
        // Work on the leaves reads all the codes, and wants the memory for them.
        let is_settled =
            || !self.maintenance.has_work(search_index, records, || self.has_room_for_rebuild());
        let step = outlining::next_step(records, self.claim(), is_settled);
        step.filter(|step| matches!(step, Step::Drop | Step::DropAtOnce) || self.may_derive())
    }

    pub(crate) fn outline(&mut self, step: Step) {
        step.take(&mut self.last.records, &mut self.store, &*self.disk);
        self.failed_derivations += usize::from(self.last.is_damaged());
    }
}
