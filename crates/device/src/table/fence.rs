//! Making sure that the cloud will never log a write which it lacks now.
//!
//! A request may arrive however late, also one of an earlier open. So before the marks are taken to
//! say that the cloud lacks a write, the device raises its *generation*, which voids those requests.

use super::WriteTable;

/// What this open knows of the device's generation.
#[derive(Debug, Default)]
pub(super) struct Fence {
    /// As of the last reply.
    generation: u64,
    support: Support,
    /// Whether this open has raised it to that.
    is_raised: bool,
    /// Whether an upload has met a write that it must step over.
    is_wanted: bool,
    /// Until the first reply.
    pub last_at_open: u64,
}

/// Whether the cloud keeps generations and takes overtaken adds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Support {
    #[default]
    Unknown,
    Lacking,
    Present,
}

impl Fence {
    /// Whether the cloud has shown that it is of an earlier release, or has such a store.
    pub fn is_unsupported(&self) -> bool {
        self.support == Support::Lacking
    }

    /// Whether the marks are as final as this cloud can make them.
    fn stands(&self) -> bool {
        self.is_raised || self.support != Support::Present
    }
}

impl WriteTable {
    /// Whether the marks must wait for a raise, since they would decide on a write that uploads leave out.
    pub(super) fn needs_fence(&self) -> bool {
        !self.fence.stands()
            && (self.fence.is_wanted
                || self.in_doubt().next().is_some()
                || self.has_unconfirmed_absent())
    }

    /// Whether the last reply has shown that the cloud takes overtaken adds.
    pub fn may_send_overtaken(&self) -> bool {
        self.fence.support == Support::Present
    }

    /// Whether an upload may step over a write. If not, the next request for the marks sees to that.
    pub fn may_step_over(&mut self) -> bool {
        self.fence.is_wanted = true;
        self.fence.stands()
    }

    /// The generation of the next upload.
    pub fn generation(&self, has_frames: bool) -> u64 {
        self.fence.generation.saturating_add((!has_frames && self.needs_fence()).into())
    }

    /// Has the cloud asked again if an overtaken add is waiting for it to be upgraded.
    pub fn doubt_lack_of_support(&mut self) {
        self.repeats.is_unanswered = false;
        if self.fence.is_unsupported() {
            self.fence.support = Support::Unknown;
        }
    }

    /// Notes the generation that an upload is about to name, and says whether the ledger must be saved
    /// first. Otherwise a later open would take the device's own raise for another's.
    pub fn note_raise(&mut self, generation: u64) -> bool {
        let is_raise = generation > self.fence.generation;
        if is_raise {
            self.edit_ledger().generation = Some(generation);
        }
        is_raise
    }

    /// Call it once the marks of a reply have been taken. If the first shows a generation that the ledger
    /// hasn't seen, the disk may have gone back to before some of its writes were sent under other names.
    pub fn check_generation(&mut self) {
        let (generation, last) =
            (self.fence.generation, std::mem::take(&mut self.fence.last_at_open));
        let seen = self.ledger.generation.replace(generation);
        self.ledger_changed |= seen.unwrap_or(0) != generation;
        if seen.is_some_and(|seen| seen < generation) && last > self.ledger.confirmed {
            self.ledger.suspects.of_old_disk = self.ledger.confirmed + 1..last + 1;
        }
    }

    /// Takes the generation that an upload in `asked` was answered with.
    pub fn take_generation(&mut self, asked: Option<u64>, answered: Option<u64>) {
        let fence = &mut self.fence;
        fence.support = if answered.is_some() { Support::Present } else { Support::Lacking };
        let generation = answered.unwrap_or(0);
        if generation != fence.generation || generation == u64::MAX {
            fence.is_raised = asked == answered && generation >= fence.generation;
            fence.generation = generation;
        }
    }
}
