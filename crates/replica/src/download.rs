//! Getting one step's data onto the disk.

use std::sync::Arc;

use bytes::Bytes;
use cellsync_index::Snapshot;
use cellsync_protocol::{Pack, Receipt, Receipts, Resource, Route, Step, open};

use crate::compare::{Plan, record_batches};
use crate::staging::Staging;
use crate::{Error, Result, Source};

/// A first download is committed this many batches at a time, so that it is searchable as it comes
/// and never lies on the disk twice.
const BATCHES_PER_PART: usize = 6;

/// One step, from [`crate::Replica::begin`] until its last part.
#[derive(Debug)]
pub struct Download {
    pub(crate) step: Step,
    pub(crate) staging: Staging,
    /// The replica's version when the step began. Without one it has nothing to keep whole.
    pub(crate) from: Option<u64>,
    pub(crate) progress: Progress,
}

#[derive(Debug)]
pub(crate) enum Progress {
    /// The snapshot is let go once it has been compared, as it pins files that upkeep has replaced.
    Begun {
        base: Box<Snapshot>,
        regrouped: bool,
    },
    Planned {
        plan: Arc<Plan>,
        batches_done: usize,
    },
}

/// Downloaded data for one commit.
#[derive(Debug)]
pub struct Part {
    pub(crate) step: Step,
    pub(crate) staging: Staging,
    pub(crate) from: Option<u64>,
    pub(crate) content: Content,
    is_last: bool,
    receipts: Vec<Receipt>,
}

#[derive(Debug)]
pub(crate) enum Content {
    Nothing,
    Pack(Bytes),
    Batches { plan: Arc<Plan>, is_first: bool, batches: Vec<Bytes> },
}

impl Part {
    /// Whether installing it finishes the step.
    pub fn is_last(&self) -> bool {
        self.is_last
    }

    /// Whether installing it takes any record or capture out of the search.
    pub fn removes_records(&self) -> bool {
        let removes = match &self.content {
            Content::Nothing => false,
            Content::Pack(bytes) => open::<Pack>(bytes)
                .is_ok_and(|pack| pack.cells.iter().any(|delta| !delta.removed.is_empty())),
            Content::Batches { plan, is_first, .. } => *is_first && plan.placement.drops_any(),
        };
        removes || self.receipts.iter().any(|receipt| matches!(receipt, Receipt::Touched(_)))
    }

    /// The step's receipts, in the last part.
    pub fn receipts(&self) -> &[Receipt] {
        &self.receipts
    }
}

impl Download {
    /// Downloads until there is something to install. It can be cancelled and called again.
    pub async fn next(&mut self, source: &dyn Source) -> Result<Part> {
        let outcome = self.next_part(source).await;
        if let Err(Error::Wire(_)) = outcome {
            // A whole envelope that makes no sense would be found here again at every try.
            self.staging.clear()?;
        }
        outcome
    }

    async fn next_part(&mut self, source: &dyn Source) -> Result<Part> {
        let (content, is_last) = match self.step.route {
            Route::Stay => (Content::Nothing, true),
            Route::Pack { digest, .. } => {
                (Content::Pack(self.staging.fetch(source, &Resource::Pack(digest)).await?), true)
            }
            Route::Compare => self.next_batches(source).await?,
        };
        let Receipts(receipts) = match self.step.receipts_after {
            Some(after) if is_last => {
                let resource = Resource::Receipts { after, through: self.step.target.version };
                open(&self.staging.fetch(source, &resource).await?)?
            }
            _ => Receipts::default(),
        };
        if let (Progress::Planned { batches_done, .. }, Content::Batches { batches, .. }) =
            (&mut self.progress, &content)
        {
            *batches_done += batches.len();
        }
        let (step, staging) = (self.step.clone(), self.staging.clone());
        Ok(Part { step, staging, from: self.from, content, is_last, receipts })
    }

    async fn next_batches(&mut self, source: &dyn Source) -> Result<(Content, bool)> {
        let version = self.step.target.version;
        let (plan, done) = match &self.progress {
            Progress::Planned { plan, batches_done } => (plan.clone(), *batches_done),
            Progress::Begun { base, regrouped } => {
                let plan = Plan::make(base, *regrouped, version, &self.staging, source).await?;
                let plan = Arc::new(plan);
                self.progress = Progress::Planned { plan: plan.clone(), batches_done: 0 };
                (plan, 0)
            }
        };
        let most = if self.from.is_some() { usize::MAX } else { BATCHES_PER_PART };
        let mut wanted = record_batches(version, &plan.table, &plan.wanted).skip(done);
        let mut batches = Vec::new();
        for resource in wanted.by_ref().take(most) {
            batches.push(self.staging.fetch(source, &resource).await?);
        }
        let is_last = wanted.next().is_none();
        drop(wanted);
        Ok((Content::Batches { plan, is_first: done == 0, batches }, is_last))
    }
}
