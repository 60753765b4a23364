//! Making a damaged or missing blob again.
//!
//! A draft is a function of its parent snapshot and its commits. While the store has both, drafting
//! again under the same names gives the same bytes. The snapshot's checksums prove that before a
//! blob is replaced, so a repair makes no version and tablets see nothing of it.
//!
//! Doing without a blob that is lost takes a new version. The node that finds the loss stores a note of it
//! and logs an empty version, which has whichever node publishes that read the note.

use std::collections::BTreeSet;

use cellsync_protocol::v2::Timestamp;
use cellsync_region::history::{Change, Commit, History, LoggedChange};
use cellsync_store::{Error, Result};
use object_store::path::Path;

use super::draft::{Draft, Losses};
use super::snapshot::Snapshot;
use super::storage::{BlobId, Damage, Extent, Unreadable, unless_damaged};
use super::turns::Size;
use super::{Publication, Publisher};

/// How many rounds of upkeep a read that has begun its answer waits for a repair.
const AWAITED_ROUNDS: u32 = 4;

impl Publisher {
    /// The regions in which this node has met damage that it hasn't dealt with yet.
    pub fn regions_to_repair(&self) -> Vec<String> {
        self.regions_whose(|damage| {
            !(damage.suspects().is_empty() && damage.new_losses().is_empty())
        })
    }

    /// The same, and those with lost blobs, which may have been put back.
    pub fn damaged_regions(&self) -> Vec<String> {
        self.regions_whose(|damage| !damage.suspects().is_empty() || damage.lost_blobs() > 0)
    }

    fn regions_whose(&self, is_due: fn(&Damage) -> bool) -> Vec<String> {
        let regions = self.regions.lock();
        regions.values().filter(|it| is_due(&it.blobs.damage)).map(|it| it.name.clone()).collect()
    }
}

impl Publication {
    /// Makes each suspect blob again, or else counts it as lost. It says whether there was any.
    /// If the store lists one that it doesn't find, those that can't be made again stay suspects, and it fails.
    pub async fn repair(&self, history: &dyn History) -> Result<bool> {
        let damage = &self.blobs.damage;
        if damage.suspects().is_empty() {
            return Ok(false);
        }
        let _alone = self.repairing.lock().await;
        // A blob that is suspected again once it was cleared is lost or put off, so this loop ends.
        let (mut cleared, mut put_off) = (BTreeSet::new(), Vec::new());
        while let suspects = damage.suspects()
            && let Some(extent) = suspects.iter().find(|it| !put_off.contains(&it.blob))
        {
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
                // Doing without a blob can't be undone, so a 404 alone is not believed.
                if !put_off.is_empty() || (damage.is_missing(blob) && self.is_listed(blob).await?) {
                    put_off.push(blob);
                } else {
                    tracing::error!(%path, "a blob is lost: put it back from a backup");
                    damage.give_up(blob);
                }
            }
        }
        let Some(&unfound) = put_off.first() else { return Ok(true) };
        Err(Error::Unavailable(format!(
            "the store lists {} but doesn't find it: if that lasts, put the object back or delete it",
            self.blobs.path(unfound)
        )))
    }

    /// Runs `log_empty_version` if a new version could do without what this node has newly found lost.
    pub async fn announce_losses(
        &self,
        log_empty_version: impl Future<Output = Result<()>>,
    ) -> Result<()> {
        self.blobs.forget_mended_losses().await?;
        let unreadable = self.blobs.damage.new_losses();
        if unreadable.is_empty() {
            return Ok(());
        }
        let losses = Losses::of(&*self.refresh().await?, &self.blobs).await?;
        if losses != Losses::default() && !losses.include_a_pair() {
            self.shared.context.store.put_value(&self.note_of_losses(), &unreadable).await?;
            log_empty_version.await?;
        }
        self.blobs.damage.acknowledge(&unreadable);
        Ok(())
    }

    /// Examines what any node has last announced as lost. This node's cache may hide that from its reads.
    /// A repair waits for a turn, so first the caller has to `give_up_turn`.
    pub(super) async fn examine_announced_losses(
        &self,
        history: &dyn History,
        give_up_turn: impl FnOnce(),
    ) -> Result<()> {
        let note = self.shared.context.store.get_value::<Vec<_>>(&self.note_of_losses()).await;
        for Unreadable { extent, is_missing } in unless_damaged(note)?.flatten().unwrap_or_default()
        {
            self.blobs.damage.suspect(extent, is_missing);
        }
        if !self.blobs.damage.suspects().is_empty() {
            give_up_turn();
            self.repair(history).await?;
        }
        self.blobs.damage.acknowledge(&self.blobs.damage.new_losses());
        Ok(())
    }

    fn note_of_losses(&self) -> Path {
        self.folder.clone().join("lost")
    }

    /// Refuses the back office's `changes` if publishing them needs what this node knows to be gone for
    /// good. Only then does it read anything.
    pub async fn rehearse_changes<C: Iterator<Item = Change>>(
        &self,
        changes: impl FnOnce() -> Result<C>,
        history: &dyn History,
    ) -> Result<()> {
        if self.blobs.damage.lost_blobs() == 0 {
            return Ok(());
        }
        let newest = self.refresh().await?;
        if !Losses::of(&newest, &self.blobs).await?.include_a_pair() {
            return Ok(());
        }
        let (version, timestamp) = (newest.manifest.version + 1, Timestamp::of_cloud(u64::MAX));
        let changes = changes()?
            .map(|change| LoggedChange { version, timestamp, add: None, change })
            .collect();
        let commits = [Commit { slot: newest.slot + 1, changes, version }];
        let rehearsal = async {
            let _turn = self.turn_to_draft(Size::Batch).await;
            let mut draft = Draft::new(self, &newest, version).await?;
            draft.apply(&commits, history).await?;
            draft.finish().await.map(drop)
        };
        match rehearsal.await {
            Err(Error::Damaged(cause) | Error::Gone(cause)) => Err(needs_backup(&cause)),
            outcome => outcome,
        }
    }

    /// Repeats a `read` that has met a suspect blob, until upkeep has dealt with that or is overdue.
    pub(super) async fn outlasting_repairs<T, F: Future<Output = Result<T>>>(
        &self,
        read: impl Fn() -> F,
    ) -> Result<T> {
        let round = self.shared.context.tuning.publish_interval;
        for _ in 0..AWAITED_ROUNDS {
            match read().await {
                Err(Error::Damaged(_) | Error::Gone(_))
                    if !self.blobs.damage.suspects().is_empty() =>
                {
                    tokio::time::sleep(round).await;
                }
                outcome => return outcome,
            }
        }
        read().await
    }

    async fn is_listed(&self, blob: BlobId) -> Result<bool> {
        Ok(self.blobs.list().await?.contains(&blob))
    }

    /// Reading a snapshot that has been superseded may fail with nothing wrong.
    async fn is_sound_or_collected(&self, extent: Extent) -> Result<bool> {
        match self.blobs.uncached().read_one(extent).await {
            Ok(_) => return Ok(true),
            Err(Error::Gone(_)) if self.is_listed(extent.blob).await? => return Ok(false),
            Err(Error::Gone(_) | Error::Damaged(_)) => {}
            Err(error) => return Err(error),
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
        let is_large = commits.last().is_some_and(|last| self.is_large_job(&parent, last));
        let _turn = self.turn_for_job(is_large, Size::Batch).await;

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

/// The error for damage that nothing in the store can mend.
pub(super) fn needs_backup(cause: &str) -> Error {
    Error::damaged(format!("{cause}: put that object back from a backup"))
}

/// Whether one of the `commits` that follow `parent` makes a version and changes nothing.
pub(super) fn has_empty_version(parent: &Snapshot, commits: &[Commit]) -> bool {
    let before = [parent.manifest.version].into_iter().chain(commits.iter().map(|it| it.version));
    commits.iter().zip(before).any(|(it, before)| it.version > before && it.changes.is_empty())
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
