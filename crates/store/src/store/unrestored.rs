//! Telling a copy that `backup` has made from a store that is in use.
//!
//! A copy lacks the settings, assignments and deletes that came after it. So it takes no write and
//! serves no device until it is restored, and its logs stay a prefix of the original's.

use super::{Store, stored};
use crate::{Error, Result};

const MARK: &str = "unrestored-backup";
/// Beside the mark, it says that the store may have taken writes. Release 0.2.0 let a copy take them.
const WRITTEN: &str = "unrestored-writes";
/// It says that the store's last restore was a rehearsal.
const DRILL: &str = "restore-drill";

impl Error {
    /// What the nodes of a copy answer to devices and to writes.
    pub fn unrestored() -> Error {
        Error::RestoreNeeded(
            "the cloud's store is a backup, which takes no write and serves no tablet until an \
             operator has run `cellsync restore --store THIS --lost-store OLD`, or `cellsync \
             restore --accept-loss` if the old store is gone"
                .into(),
        )
    }
}

impl Store {
    pub(crate) const UNRESTORED_MARK: &str = MARK;

    pub async fn mark_unrestored(&self) -> Result<()> {
        self.put_value(&MARK.into(), &()).await
    }

    /// Marks a snapshot that was put back in place, so that it awaits the end of its restore.
    pub async fn mark_snapshot_unrestored(&self) -> Result<()> {
        self.put_value(&WRITTEN.into(), &()).await?;
        self.mark_unrestored().await
    }

    /// Whether this is a copy that awaits its restore.
    pub async fn is_unrestored(&self) -> Result<bool> {
        Ok(self.get(&MARK.into()).await?.is_some())
    }

    /// Whether this is a copy that has taken no write, other than from a restore.
    pub async fn is_untouched_copy(&self) -> Result<bool> {
        Ok(self.is_unrestored().await? && self.get(&WRITTEN.into()).await?.is_none())
    }

    /// Notes in the mark of a copy that its restore is about to begin a history.
    pub async fn mark_restore_ending(&self) -> Result<()> {
        if self.is_unrestored().await? { self.put_value(&MARK.into(), &true).await } else { Ok(()) }
    }

    /// Whether this is a copy whose history is still the one that it was copied with.
    pub async fn has_copied_history(&self) -> Result<bool> {
        let ending = stored::seal(&true).0;
        Ok(self.is_untouched_copy().await? && self.get(&MARK.into()).await? != Some(ending))
    }

    pub async fn mark_drill(&self, is_drill: bool) -> Result<()> {
        match is_drill {
            true => self.put_value(&DRILL.into(), &()).await,
            false => self.delete(&DRILL.into()).await,
        }
    }

    /// Whether this is a copy on which a restore was rehearsed, while the live cloud went on.
    pub async fn is_drill(&self) -> Result<bool> {
        Ok(self.get(&DRILL.into()).await?.is_some())
    }

    pub async fn mark_restored(&self) -> Result<()> {
        self.delete(&MARK.into()).await?;
        self.delete(&WRITTEN.into()).await
    }
}
