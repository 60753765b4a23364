//! Which earlier versions a region can be rolled back to.

use cellsync_protocol::Digest;

use super::Publication;
use super::draft::Draft;
use super::snapshot::{IdHash, Link, Snapshot};
use super::storage::decode;
use crate::region::history::{Change, History};
use crate::{Error, Result};

impl Publication {
    /// Checks that the region could be rolled back to `version`, which is published.
    pub async fn check_rollback(&self, version: u64, history: &dyn History) -> Result<()> {
        let newest = self.refresh().await?;
        if version >= newest.manifest.version {
            return Ok(());
        }
        let window = self.shared.tuning.rollback_window;
        let with_slack = window + self.shared.context.clock.unproven();
        match self.rollback_base(&newest, version, history).await {
            Ok((_, superseded_ms)) if !self.has_lasted(superseded_ms, with_slack) => {
                self.check_readable(version, history).await
            }
            Ok(_) | Err(Error::Gone(_)) => Err(Error::Gone(format!(
                "version {version} is no longer kept: a region can be rolled back by {} days at most",
                window.as_secs() / 86_400
            ))),
            Err(error) => Err(error),
        }
    }

    /// Checks that nothing is damaged that a rollback to `version` reads.
    pub async fn check_readable(&self, version: u64, history: &dyn History) -> Result<()> {
        let (newest, rollback) = (self.refresh().await?, Change::Rollback { to: version });
        match self.damage_for(&newest, &rollback, history).await? {
            Some(cause) => Err(Error::Gone(format!("version {version} is damaged: {cause}"))),
            None => Ok(()),
        }
    }

    /// What is damaged or missing of an earlier version that is kept, and that `change` goes back to
    /// from `snapshot`.
    pub(super) async fn damage_for(
        &self,
        snapshot: &Snapshot,
        change: &Change,
        history: &dyn History,
    ) -> Result<Option<String>> {
        let (to, until) = match *change {
            Change::Rollback { to } => (to, u64::MAX),
            Change::LateRollback { to, until } => (to, until),
            _ => return Ok(None),
        };
        if to >= snapshot.manifest.version {
            return Ok(None);
        }
        let draft = Draft::new(self, snapshot, snapshot.manifest.version).await?;
        let rehearsal = match self.rollback_base(snapshot, to, history).await {
            Ok((base, _)) => draft.rehearse_rollback(&base, to, until, history).await,
            Err(Error::Gone(_)) => Ok(()),
            Err(error) => Err(error),
        };
        match rehearsal {
            Err(Error::Damaged(cause) | Error::Gone(cause)) => Ok(Some(cause)),
            rehearsal => rehearsal.map(|()| None),
        }
    }

    /// The versions of the rollbacks that have changed nothing, at least up to a published `version`.
    pub async fn skipped_rollbacks(&self, version: u64) -> Result<Vec<u64>> {
        Ok(self.covering(version).await?.skipped_rollbacks.clone())
    }

    /// Fails if the rollback that made this published `version` has changed nothing.
    pub async fn check_not_skipped(&self, version: u64) -> Result<()> {
        match self.skipped_rollbacks(version).await?.contains(&version) {
            true => Err(Error::Damaged("that version is damaged, so no record has changed".into())),
            false => Ok(()),
        }
    }

    /// Whether all that a rollback to `version` reads is still kept. Then no rollback to it so far
    /// can have been skipped.
    pub async fn keeps(&self, version: u64, history: &dyn History) -> Result<bool> {
        match self.rollback_base(&*self.refresh().await?, version, history).await {
            Err(Error::Gone(_)) => Ok(false),
            base => base.map(|_| true),
        }
    }

    /// The ids that an import wrote, for as long as its parts are stored.
    pub async fn imported_ids(&self, parts: &[Digest]) -> Result<Vec<IdHash>> {
        let staged = self.parts.load(&Snapshot::default(), parts).await?;
        Ok(staged.into_iter().flatten().flat_map(|part| part.ids).collect())
    }

    /// The last snapshot at or before `version`, which is below `newest`'s, and when it was
    /// superseded. It is [`Error::Gone`] if that, or the log after it, has been collected.
    pub(super) async fn rollback_base(
        &self,
        newest: &Snapshot,
        version: u64,
        history: &dyn History,
    ) -> Result<(Snapshot, u64)> {
        let gone = || Error::Gone(format!("version {version} is not kept"));
        let (from, link) =
            newest.trees.links.last_up_to(&self.blobs, version.into()).await?.ok_or_else(gone)?;
        let link: Link = decode(&link)?;
        if link.snapshot.max(1) < self.chain.floor().await? {
            return Err(gone());
        }
        let base = self.snapshot_at(newest, from as u64).await?;
        if base.slot + 1 < history.floor().await? {
            return Err(gone());
        }
        Ok((base, link.target.unix_ms))
    }
}
