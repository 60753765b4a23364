//! What waits until a backup is finished: removing what the store has erased, and the notes that
//! must not be ahead of their logs.
//!
//! That the store lacks an object is never enough to remove it, as the store may have lost it. The
//! copy's own logs must show that it is no longer needed.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use cellsync_store::log::Floor;
use cellsync_store::with_retries;
use futures::{StreamExt, TryStreamExt, stream};
use object_store::path::Path;

use super::{Copier, PARALLEL_REGIONS, delete_many, for_each};
use crate::control::Control;
use crate::node::Cloud;
use crate::{Error, Result};

#[derive(Default)]
pub(super) struct Deferred {
    /// What the new backup doesn't need.
    pub obsolete: BTreeSet<Path>,
    /// The logs that have floors. Those get their copies last, as a discarded update's floors go again.
    pub collected_logs: BTreeSet<String>,
    /// The regions of which the copy has blobs or archives that the store lacks.
    pub to_sweep: BTreeSet<String>,
    /// By period, the objects of uploads that the store lacked before its logs were copied.
    pub gone_uploads: BTreeMap<u64, Vec<Path>>,
    /// The audit's notes that the store lacked before its log was copied.
    pub gone_audit_notes: Vec<Path>,
    /// The audit's notes, and how far the feeds were read and acknowledged, before the logs were copied.
    pub notes: BTreeMap<Path, Bytes>,
}

impl Copier<'_> {
    pub(super) fn note_obsolete(&self, paths: impl Iterator<Item = Path>) {
        self.deferred.lock().obsolete.extend(paths);
    }

    /// Does what was deferred. If this is interrupted, the next run finds the same to do.
    pub(super) async fn settle(&self, copy: &Cloud, control: &Control) -> Result<()> {
        let Deferred {
            mut obsolete,
            collected_logs,
            to_sweep,
            gone_uploads,
            gone_audit_notes,
            notes,
        } = std::mem::take(&mut *self.deferred.lock());
        for_each(notes, |note| self.put_note(note)).await?;
        for_each(collected_logs, |log| async move {
            let floor = Floor::new(self.to.clone(), &log.into());
            with_retries(|| floor.copy_raises()).await
        })
        .await?;
        let released = unless_damaged(released_uploads(copy, control, gone_uploads).await)?;
        obsolete.extend(released);
        // Only a new slot of the audit can have taken a note in.
        let audited = with_retries(|| copy.audit.log.refresh()).await.map(|tip| tip.slot);
        if unless_damaged(audited)? > self.run.last_slot("audit") {
            obsolete.extend(gone_audit_notes);
        }
        delete_many(self.to, obsolete).await?;
        for_each(to_sweep, |name| async move {
            unless_damaged(with_retries(|| sweep(copy, control, &name)).await)
        })
        .await
    }
}

/// Those of the `gone` uploads whose period every log that refers to it has fenced off. The store
/// has then erased them. The kept slots get their attachments from the copy's own objects.
async fn released_uploads(
    copy: &Cloud,
    control: &Control,
    mut gone: BTreeMap<u64, Vec<Path>>,
) -> Result<Vec<Path>> {
    let regions = Vec::from_iter(control.regions.iter().filter(|_| !gone.is_empty()).cloned());
    let head = |name: String| async move {
        let region = copy.region(&name);
        with_retries(|| region.seen()).await
    };
    let mut heads = stream::iter(regions).map(head).buffer_unordered(PARALLEL_REGIONS);
    while let Some(head) = heads.try_next().await? {
        let state = &head.state;
        gone.retain(|period, _| {
            *period <= state.uploads_fence || !state.upload_periods.contains_key(period)
        });
    }
    let regions = control.regions.iter().filter(|_| !gone.is_empty()).cloned();
    let periods = &Vec::from_iter(gone.keys().copied());
    for_each(Vec::from_iter(regions), |name| async move {
        let region = copy.region(&name);
        let head = region.seen().await?;
        for period in periods {
            if let Some(slots) = head.state.upload_periods.get(period) {
                with_retries(|| region.renew_attachments(slots.clone())).await?;
            }
        }
        Ok(())
    })
    .await?;
    Ok(gone.into_values().flatten().collect())
}

async fn sweep(copy: &Cloud, control: &Control, name: &str) -> Result<()> {
    let region = copy.region(name);
    region.collect_archives(&region.seen().await?.state).await?;
    match control.collection() {
        Some(_) => copy.served(control, name)?.publication.sweep_collected().await,
        None => Ok(()),
    }
}

/// A damaged log doesn't show what it needs, so all of that stays.
fn unless_damaged<T: Default>(outcome: Result<T>) -> Result<T> {
    match outcome {
        Err(Error::Damaged(fault)) => {
            tracing::warn!(%fault, "the backup keeps objects that the store no longer has");
            Ok(T::default())
        }
        outcome => outcome,
    }
}
