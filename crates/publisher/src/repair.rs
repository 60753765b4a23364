//! Making a damaged or missing blob again.
//!
//! A draft is a function of its parent snapshot and its commits. While the store has both, drafting
//! again under the same names gives the same bytes. The snapshot's checksums prove that before a
//! blob is replaced, so a repair makes no version and tablets see nothing of it.

use std::collections::BTreeSet;

use cellsync_region::history::{Commit, History};
use cellsync_store::Result;

use super::draft::Draft;
use super::snapshot::Snapshot;
use super::storage::{BlobId, Extent, unless_damaged};
use super::{Publication, Publisher};

impl Publisher {
    /// The regions in which this node has met damage that it hasn't examined yet.
    pub fn regions_to_repair(&self) -> Vec<String> {
        let regions = self.regions.lock();
        let suspected = regions.values().filter(|it| !it.blobs.damage.suspects().is_empty());
        suspected.map(|region| region.name.clone()).collect()
    }
}

impl Publication {
    /// Makes each suspect blob again, or else counts it as lost. It says whether there was any.
    pub async fn repair(&self, history: &dyn History) -> Result<bool> {
        let damage = &self.blobs.damage;
        if damage.suspects().is_empty() {
            return Ok(false);
        }
        let _alone = self.repairing.lock().await;
        // A blob that is suspected again once it was cleared is lost, so this loop ends.
        let mut cleared = BTreeSet::new();
        while let suspects @ [extent, ..] = &damage.suspects()[..] {
            let (blob, path) = (extent.blob, self.blobs.path(extent.blob));
            let is_new = !cleared.contains(&blob);
            if is_new && self.is_sound_or_collected(*extent).await? {
                damage.clear(blob);
                cleared.insert(blob);
            } else if is_new && unless_damaged(self.make_again(blob, history).await)? == Some(true)
            {
                tracing::warn!(%path, "made a damaged blob again");
                self.shared.context.metrics.repaired_blobs.inc();
                cleared.insert(blob);
            } else if damage.suspects().len() <= suspects.len() {
                // With a new suspect, that one may have been in the way, and is examined first.
                tracing::error!(%path, "a blob is lost: put it back from a backup");
                damage.give_up(blob);
            }
        }
        Ok(true)
    }

    /// Reading a snapshot that has been superseded may fail with nothing wrong.
    async fn is_sound_or_collected(&self, extent: Extent) -> Result<bool> {
        if unless_damaged(self.blobs.uncached().read_one(extent).await)?.is_some() {
            return Ok(true);
        }
        let is_recent = match extent.blob {
            BlobId::Snapshot { number, .. } => self.chain.floor().await? <= (number - 1).max(1),
            BlobId::Part(_) => false,
        };
        let newest = self.refresh().await?;
        if is_recent || newest.centroids.is_some_and(|centroids| centroids.blob == extent.blob) {
            return Ok(false);
        }
        let mut needed = BTreeSet::new();
        for run in Vec::from_iter(newest.every_tree().into_values().flat_map(|tree| tree.runs())) {
            unless_damaged(run.blobs(&self.blobs, &mut needed).await)?;
        }
        Ok(!needed.contains(&extent.blob))
    }

    /// Drafts the snapshot that `blob` was written for again. If that comes out the same, it stores
    /// those of its blobs that are damaged.
    async fn make_again(&self, blob: BlobId, history: &dyn History) -> Result<bool> {
        let BlobId::Snapshot { number, .. } = blob else { return Ok(false) };
        let (parent, made) = (self.numbered(number - 1).await?, self.numbered(number).await?);
        let commits = commits_between(history, parent.slot, made.slot).await?;
        let jobs = &self.shared.context.jobs;
        let is_large = commits.last().is_some_and(|last| self.is_large_job(&parent, last));
        let _turn =
            if is_large { &jobs.large_publishes } else { &jobs.small_publishes }.acquire().await;

        let mut draft = Draft::again(self, &parent, &made, blob).await?;
        let kept = draft.blobs().clone();
        draft.apply(&commits, history).await?;
        if made.versions_from > parent.versions_from {
            draft.expire_versions_before(made.versions_from).await?;
        }
        let (again, _) = draft.finish().await?;
        if (again.every_tree(), again.centroids) != (made.every_tree(), made.centroids) {
            return Ok(false);
        }
        Ok(kept.store_kept().await?.contains(&blob))
    }

    async fn numbered(&self, number: u64) -> Result<Snapshot> {
        Ok(match number {
            0 => Snapshot::default(),
            _ => self.chain.read(number, number).await?[0].entry.clone(),
        })
    }
}

/// The commits after the slot `after`, up to `last`.
async fn commits_between(history: &dyn History, mut after: u64, last: u64) -> Result<Vec<Commit>> {
    let mut commits = Vec::new();
    while after < last {
        let more = history.published_after(after).await?;
        after = more[more.len() - 1].slot;
        commits.extend(more.into_iter().filter(|commit| commit.slot <= last));
    }
    Ok(commits)
}
