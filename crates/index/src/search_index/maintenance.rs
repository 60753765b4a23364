//! When the search index is purged, rebuilt and calibrated. Each job runs in short steps.

use std::ops::ControlFlow;

use super::{Drift, LOOSE_ONE_IN, SearchIndex, churn};
use crate::Result;
use crate::blob_store::BlobStore;
use crate::leaves::Rebuild;
use crate::records::Records;
use crate::search::Trials;

/// With fewer rows, every search scans every leaf, and it doesn't matter which rows share one.
const SMALL_ROWS: usize = 2048;

/// A rebuild starts when one row in this many has come or gone. It writes no more than the purges
/// that it saves.
const CHANGED_ONE_IN: usize = 10;

/// It also starts when the loose leaves, which every search scans, hold this many rows and one in that many.
const MOST_SCANNED: usize = 8192;
const SCANNED_ONE_IN: usize = 128;

/// The writer's state between steps. After a step whose commit fails, it must start afresh.
#[derive(Debug, Default)]
pub(crate) struct Maintenance {
    /// The job under way, and the [`SearchIndex::generation`] that it began in.
    job: Option<(Job, u64)>,
    /// The [`churn`] when the last purge ended. Another would free nothing until more rows change.
    purged_at: Option<u64>,
}

#[derive(Debug)]
enum Job {
    /// The branches before this one are still to be purged.
    Purge(u32),
    /// With the [`churn`] when it began.
    Rebuild(Box<Rebuild>, u64),
    Calibrate(Trials),
}

#[derive(Clone, Copy)]
enum Need {
    Purge,
    Rebuild,
    Calibration,
}

impl SearchIndex {
    /// Whether it needs neither a rebuild nor a calibration.
    pub fn is_settled(&self, records: &Records) -> bool {
        let is_calibrated = self.calibrated(records).is_some()
            && self.calibration.is_some_and(|last| last.rebuilt_at == self.drift.rebuilt_at);
        records.count() < SMALL_ROWS || (is_calibrated && !self.needs_rebuild(records))
    }

    pub(crate) fn needs_rebuild(&self, records: &Records) -> bool {
        let changed = churn(records).saturating_sub(self.drift.rebuilt_at) as usize;
        let worn = (CHANGED_ONE_IN * changed).max(LOOSE_ONE_IN * self.drift.loose);
        let is_slow =
            || self.tree.loose_rows() > MOST_SCANNED.max(records.count() / SCANNED_ONE_IN);
        records.count() >= SMALL_ROWS && (worn > records.count() || is_slow())
    }
}

impl Maintenance {
    /// Whether [`Maintenance::step`] has anything to do. It is quick.
    pub fn has_work(
        &self,
        index: &SearchIndex,
        records: &Records,
        may_rebuild: impl Fn() -> bool,
    ) -> bool {
        self.job.is_some() || self.need(index, records, may_rebuild).is_some()
    }

    pub fn is_rebuilding(&self) -> bool {
        matches!(self.job, Some((Job::Rebuild(..), _)))
    }

    fn need(
        &self,
        index: &SearchIndex,
        records: &Records,
        may_rebuild: impl Fn() -> bool,
    ) -> Option<Need> {
        let needs_rebuild = index.needs_rebuild(records);
        if needs_rebuild && may_rebuild() {
            Some(Need::Rebuild)
        } else if self.purged_at != Some(churn(records)) && index.tree.needs_purge(records) {
            Some(Need::Purge)
        } else if needs_rebuild {
            None
        } else {
            let is_unmeasured =
                records.count() >= SMALL_ROWS && index.estimated_recall(records).is_none();
            (is_unmeasured || !index.is_settled(records)).then_some(Need::Calibration)
        }
    }

    /// Takes one short step.
    pub fn step(
        &mut self,
        index: &mut SearchIndex,
        records: &Records,
        store: &mut BlobStore,
        may_rebuild: bool,
    ) -> Result<()> {
        let current = self.job.take().filter(|&(_, generation)| generation == index.generation);
        let job = match (current, self.need(index, records, || may_rebuild)) {
            (Some((job, _)), _) => job,
            (None, Some(Need::Purge)) => Job::Purge(u32::MAX),
            (None, Some(Need::Rebuild)) => {
                Job::Rebuild(Rebuild::new(&index.tree, records, store).into(), churn(records))
            }
            (None, Some(Need::Calibration)) => Job::Calibrate(Trials::new(index.part(records))),
            (None, None) => return Ok(()),
        };
        let before = index.tree.totals;
        let rest = self.advance(job, index, records, store);
        // Their last step is followed by their warming, and only then by the swap.
        store.set_leaves_unreached(
            matches!(&rest, Ok(Some(Job::Rebuild(it, _))) if it.is_making_leaves()),
        );
        self.job = rest?.map(|job| (job, index.generation));
        if self.job.is_some() && index.tree.totals == before && !index.tree.has_gaps {
            return Ok(());
        }
        index.finish(records, store)
    }

    /// Returns what is left of the job.
    fn advance(
        &mut self,
        job: Job,
        index: &mut SearchIndex,
        records: &Records,
        store: &mut BlobStore,
    ) -> Result<Option<Job>> {
        match job {
            Job::Purge(end) => {
                if let Some(branch) = end.min(index.tree.branches.len() as u32).checked_sub(1) {
                    index.tree.purge(branch, records, store)?;
                    return Ok(Some(Job::Purge(branch)));
                }
                index.tree.recount();
                self.purged_at = Some(churn(records));
            }
            Job::Rebuild(rebuild, began_at) => {
                match rebuild.step(&mut index.tree, records, store)? {
                    ControlFlow::Continue(rest) => {
                        return Ok(Some(Job::Rebuild(rest.into(), began_at)));
                    }
                    ControlFlow::Break(loose) => {
                        index.drift = Drift { rebuilt_at: began_at, loose };
                    }
                }
            }
            Job::Calibrate(mut trials) => {
                let Some(result) = trials.step(index.part(records)) else {
                    return Ok(Some(Job::Calibrate(trials)));
                };
                index.save_calibration(result, index.drift.rebuilt_at, records, store)?;
            }
        }
        Ok(None)
    }
}
