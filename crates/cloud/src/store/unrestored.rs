//! Telling a copy that `backup` has made from a store that devices may sync with.
//!
//! A copy lacks the settings, assignments and deletes that came after it. What devices sent it before
//! its restore would meet the wrong ones, and what it told them would be out of date.
//!
//! Earlier releases neither heed the mark nor remove it. So it lapses once one of them has written to
//! the logs, and a cloud that has gone on under such a release is not stopped by its upgrade.

use std::collections::BTreeMap;

use object_store::path::Path;
use serde::{Deserialize, Serialize};

use super::Store;
use crate::{Error, Result};

/// It has the copy's [`Ends`].
const MARK: &str = "unrestored-backup";
/// Beside the mark, it says that later slots may be by a release that heeds that. Alone it means
/// nothing, so a write of it that lands late does no harm.
const WRITTEN: &str = "unrestored-writes";

/// How far a store's logs have come.
#[derive(Serialize, Deserialize)]
pub(crate) struct Ends {
    pub control_slot: u64,
    region_slots: BTreeMap<String, u64>,
    /// Even a node that only reads moves this on.
    pub audit_slot: u64,
}

impl Ends {
    pub fn region_slot(&self, region: &str) -> u64 {
        self.region_slots.get(region).copied().unwrap_or(0)
    }

    fn are_past(&self, earlier: &Ends) -> bool {
        self.control_slot > earlier.control_slot
            || self.region_slots.iter().any(|(region, &slot)| slot > earlier.region_slot(region))
    }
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
        if !self.is_written().await? && !self.ends().await?.are_past(&copied) {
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

    /// Where a copy's logs ended when it was made, while its mark says.
    pub async fn copied_ends(&self) -> Result<Option<Ends>> {
        match self.get_value(&MARK.into()).await {
            Err(Error::Damaged(_)) => Ok(None),
            ends => ends,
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
        let mut region_slots = BTreeMap::new();
        for region in self.list_folders(&"regions".into()).await? {
            let slot = self.last_slot(format!("regions/{region}")).await?;
            region_slots.insert(region, slot);
        }
        let control_slot = self.last_slot("control".into()).await?;
        Ok(Ends { control_slot, region_slots, audit_slot: self.last_slot("audit".into()).await? })
    }

    async fn last_slot(&self, log: String) -> Result<u64> {
        Ok(self.list_numbers(&Path::from(format!("{log}/slots"))).await?.pop().unwrap_or(0))
    }
}
