//! Which numbers are versions of a region as it is now.

use cellsync_protocol::v2::LogPosition;
use cellsync_store::{Error, Result};

use super::entry::Op;
use super::{Head, Region};

impl Region {
    /// Refuses a `version`, up to `head`'s, that a restore has jumped over, or that is from before
    /// the region was last deleted. Of the slots that have been collected it knows nothing.
    pub async fn check_version(&self, head: &Head, version: u64) -> Result<()> {
        self.check_version_after(head.state.deleted_slot, head, version).await
    }

    /// The same as if the region's last deletion were in `deleted_slot`, or with 0 if there were none.
    async fn check_version_after(
        &self,
        deleted_slot: u64,
        head: &Head,
        version: u64,
    ) -> Result<()> {
        if version >= head.state.version {
            return Ok(());
        }
        let low = self.slot_leaving(head, version).await?;
        let entry = &self.log.read(low, low).await?[0].entry;
        if low <= deleted_slot {
            return Err(Error::gone(format!("version {version} went when the region was deleted")));
        }
        let reached = entry.ops.iter().fold(entry.version, |before, op| match before < version {
            true => op.version_after(before),
            false => before,
        });
        if (entry.version < version && version < reached)
            || head.state.lost_times.has_version(version)
        {
            let cause = format!("version {version} is of a history that was lost in a restore");
            return Err(Error::gone(cause));
        }
        Ok(())
    }

    /// Whether the kept slots have led to `version` by the time of a `position` that they also have.
    pub async fn had_reached(&self, version: u64, position: LogPosition) -> Result<bool> {
        let check = async {
            let (head, floor) = (self.seen().await?, self.log.floor().await?);
            if !(floor..=head.slot).contains(&position.slot) {
                return Ok(false);
            }
            // A version from before a deletion is of this log all the same.
            self.check_version_after(0, &head, version).await?;
            let (first, last) = (self.slot(floor).await?, self.slot(position.slot).await?);
            let after = |before, op: &Op| op.version_after(before);
            let reached = last.entry.ops.iter().fold(last.entry.version, after);
            Ok(last.digest == position.digest && (first.entry.version..=reached).contains(&version))
        };
        match check.await {
            Err(Error::Gone(_)) => Ok(false),
            outcome => outcome,
        }
    }

    /// The slot that made `version`, or else the first that is kept. Damage to the log may hide it.
    pub async fn origin_of(&self, version: u64) -> Result<Option<LogPosition>> {
        let find = async {
            let head = self.seen().await?;
            let slot = self.slot_leaving(&head, version.saturating_sub(1)).await?;
            Ok(LogPosition { slot, digest: self.log.digest_of(slot).await? })
        };
        match find.await {
            Err(Error::Damaged(_) | Error::Gone(_)) => Ok(None),
            found => found.map(Some),
        }
    }

    /// The last kept slot that starts at or below `version`, or else the first that is kept.
    pub async fn slot_leaving(&self, head: &Head, version: u64) -> Result<u64> {
        let (mut low, mut high) = (self.log.floor().await?, head.slot);
        while low < high {
            let middle = (low + high).div_ceil(2);
            match self.log.read(middle, middle).await?[0].entry.version <= version {
                true => low = middle,
                false => high = middle - 1,
            }
        }
        Ok(low)
    }
}
