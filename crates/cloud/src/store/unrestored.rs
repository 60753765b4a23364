//! Telling a copy that `backup` has made from a store that devices may sync with.
//!
//! A copy lacks the settings, assignments and deletes that came after it. What devices sent it before
//! its restore would meet the wrong ones, and what it told them would be out of date.
//!
//! Earlier releases neither heed the mark nor remove it. So it lapses once one of them has written to
//! the logs, and a cloud that has gone on under such a release is not stopped by its upgrade.

use object_store::path::Path;
use serde::{Deserialize, Serialize};

use super::Store;
use crate::{Error, Result};

/// It has the copy's [`Ends`].
const MARK: &str = "unrestored-backup";
/// Beside the mark, it says that later slots are by a release that heeds that. Alone it means nothing,
/// so a write of it that lands late does no harm.
const WRITTEN: &str = "unrestored-writes";

/// How far a store's logs have come.
#[derive(Serialize, Deserialize)]
struct Ends {
    /// The control log's last slot and the regions', added up.
    slots: u64,
    /// The audit's, which even a node that only reads moves on.
    audit_slot: u64,
}

/// A copy that awaits its restore.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Unrestored {
    /// Its logs are as `backup` left them.
    Untouched,
    /// The back office, or a restore that hasn't finished, may have written to them.
    Written,
}

impl Error {
    /// What devices are told by the nodes of such a copy.
    pub(crate) fn unrestored() -> Error {
        Error::Unavailable(
            "the cloud's store is a backup, which serves no tablet until an operator has run \
             `cellsync restore --store THIS --lost-store OLD`, or `cellsync restore --accept-loss` \
             if the old store is gone"
                .into(),
        )
    }
}

impl Store {
    /// Marks this store as a copy, once it has all its slots.
    pub async fn mark_unrestored(&self) -> Result<()> {
        self.put_value(&MARK.into(), &self.ends().await?).await
    }

    /// There is none unless this is a copy that awaits its restore. A mark that has lapsed is removed.
    pub async fn unrestored(&self) -> Result<Option<Unrestored>> {
        let copied: Ends = match self.get_value(&MARK.into()).await {
            Ok(Some(ends)) => ends,
            Ok(None) => return Ok(None),
            Err(Error::Damaged(_)) => return Ok(Some(Unrestored::Written)),
            Err(error) => return Err(error),
        };
        if !self.is_written().await? && self.ends().await?.slots <= copied.slots {
            return Ok(Some(Unrestored::Untouched));
        }
        // Again, as the first write may have begun while the logs were listed.
        match self.is_written().await? {
            true => Ok(Some(Unrestored::Written)),
            false => self.delete(&MARK.into()).await.map(|()| None),
        }
    }

    /// Whether there is a mark, though it may have lapsed.
    pub async fn has_unrestored_mark(&self) -> Result<bool> {
        Ok(self.get(&MARK.into()).await?.is_some())
    }

    /// Whether this is an untouched copy, for a caller that has just had a lapsed mark removed.
    pub async fn is_untouched_copy(&self) -> Result<bool> {
        Ok(self.has_unrestored_mark().await? && !self.is_written().await?)
    }

    /// The last slot of the audit that a copy came with, while its mark says.
    pub async fn copied_audit_slot(&self) -> Result<Option<u64>> {
        match self.get_value::<Ends>(&MARK.into()).await {
            Err(Error::Damaged(_)) => Ok(None),
            ends => Ok(ends?.map(|ends| ends.audit_slot)),
        }
    }

    /// Keeps the writes that follow from ending a mark that still holds.
    pub async fn keep_unrestored(&self) -> Result<()> {
        match self.unrestored().await? {
            Some(Unrestored::Untouched) => self.put_value(&WRITTEN.into(), &()).await,
            _ => Ok(()),
        }
    }

    /// Opens a copy to devices.
    pub async fn mark_restored(&self) -> Result<()> {
        self.delete(&MARK.into()).await?;
        self.delete(&WRITTEN.into()).await
    }

    async fn is_written(&self) -> Result<bool> {
        Ok(self.get(&WRITTEN.into()).await?.is_some())
    }

    async fn ends(&self) -> Result<Ends> {
        let mut slots = self.last_slot("control".into()).await?;
        for region in self.list_folders(&"regions".into()).await? {
            slots = slots.saturating_add(self.last_slot(format!("regions/{region}")).await?);
        }
        Ok(Ends { slots, audit_slot: self.last_slot("audit".into()).await? })
    }

    async fn last_slot(&self, log: String) -> Result<u64> {
        Ok(self.list_numbers(&Path::from(format!("{log}/slots"))).await?.pop().unwrap_or(0))
    }
}
