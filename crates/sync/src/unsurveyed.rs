//! Downloading while the cloud answers polls and fails surveys, as it does if its store only reads.
//!
//! A survey records the dates of the device's writes, and receipts are compared with those. A step with
//! no receipts says nothing about any of the device's ids, so in a known history it needs no survey.

use std::collections::BTreeMap;
use std::sync::Arc;

use cellsync_protocol::v2::PollReply;
use cellsync_protocol::{Next, Step};

use crate::failure::Failure;
use crate::{Region, Syncer, Tablet};

/// What may be installed though no survey holds.
#[derive(Debug, Default)]
pub struct Unsurveyed {
    has_cloud_failed: bool,
    /// By region, the version up to which the last poll has shown that there are no new receipts.
    no_receipts_through: BTreeMap<Arc<str>, u64>,
}

impl<T: Tablet> Syncer<T> {
    pub(crate) fn note_failed_survey(&self, failure: &Failure) {
        self.surveyed.lock().unsurveyed.has_cloud_failed |=
            matches!(failure, Failure::Status { status, .. } if status.is_server_error());
    }

    /// Learns from the reply to a poll of `region` which steps bring no receipts.
    pub(crate) fn note_receipts(&self, region: &T::Region, reply: &PollReply) {
        if !self.surveyed.lock().is_void() {
            return;
        }
        // A bundle's witness names no history.
        let histories = [reply.standing.history, Default::default()];
        let is_known = self.tablet.witnesses().iter().all(|it| histories.contains(&it.history));
        let through = &mut self.surveyed.lock().unsurveyed.no_receipts_through;
        match &reply.next {
            Next::Step(Step { target, receipts_after: None, restored: false, .. }) if is_known => {
                through.insert(region.name().clone(), target.version)
            }
            _ => through.remove(region.name()),
        };
    }

    /// Whether `step` is taken without the survey that is due before it.
    pub(crate) fn skips_survey(&self, region: &T::Region, step: &Step) -> bool {
        let surveyed = self.surveyed.lock();
        let Unsurveyed { has_cloud_failed, no_receipts_through } = &surveyed.unsurveyed;
        surveyed.is_void()
            && *has_cloud_failed
            && !step.restored
            && no_receipts_through.get(region.name()) >= Some(&step.target.version)
    }
}
