//! What upkeep does about an index's [`Outlines`], as the budget of memory has it.

use cellsync_host::Disk;

use crate::blob_store::BlobStore;
use crate::memory_budget::{Claim, OUTLINE_PLANES, Verdict};
use crate::records::{Outlines, Records};

/// A smaller index's codes are too few to be what fills the memory.
const LEAST_ROWS: usize = 150_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Step {
    /// With so many planes.
    Begin(usize),
    /// To new rows, or to those whose outlines the kernel has taken.
    Extend,
    Drop,
    /// Before any other work.
    DropAtOnce,
}

fn may_have_outlines(records: &Records) -> bool {
    records.count() >= LEAST_ROWS || !records.outlines.is_empty()
}

/// See [`crate::memory_budget::Needs::outline_bytes`].
pub(crate) fn needed_bytes(records: &Records) -> [u64; 3] {
    let rows = if may_have_outlines(records) { records.count().max(1) } else { 0 };
    let row_bytes = |planes| Outlines::row_bytes(records.anchors().space(), planes);
    OUTLINE_PLANES.map(|planes| rows as u64 * row_bytes(planes) as u64)
}

/// It begins only once the index `is_settled`.
pub(crate) fn next_step(
    records: &Records,
    claim: &Claim,
    is_settled: impl Fn() -> bool,
) -> Option<Step> {
    let outlines = may_have_outlines(records).then_some(&records.outlines)?;
    if outlines.is_empty() {
        return claim.outlines_to_begin().filter(|_| is_settled()).map(Step::Begin);
    }
    match claim.judge_outlines(outlines.planes, outlines.are_offered()) {
        Verdict::Grow => outlines.lag(records.end()).then_some(Step::Extend),
        Verdict::Keep => None,
        Verdict::Drop => Some(Step::Drop),
        Verdict::DropAtOnce => Some(Step::DropAtOnce),
    }
}

impl Step {
    /// Nothing of it is stored, so it needs no commit.
    pub fn take(self, records: &mut Records, store: &mut BlobStore, disk: &dyn Disk) {
        match self {
            Step::Begin(planes) => {
                records.outlines = Outlines::new(records.anchors().space(), planes);
                records.derive_outlines(store, disk);
            }
            Step::Extend => records.derive_outlines(store, disk),
            Step::Drop | Step::DropAtOnce => records.outlines = Outlines::default(),
        }
        store.set_outlined(!records.outlines.is_empty());
    }
}

#[cfg(test)]
pub(crate) mod tests;
