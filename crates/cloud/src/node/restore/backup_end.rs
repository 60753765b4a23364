//! Where the backup ends in the restored store's log.
//!
//! That is the fork, unless the lost store had itself gone back to an older backup. Then this one
//! has writes that the lost log lacks, and that yet came before all that the lost store did since.
//! Each restore jumps past every version issued before it, so versions order the writes of all
//! histories. Only a date tells the backup's slots from those that nodes have added to it.

use std::sync::Arc;

use futures::TryStreamExt;

use super::lost_history::Fork;
use crate::Result;
use crate::region::{Act, Head, LoggedAct, Region};

/// How far calendars may differ without any being wrong.
const SKEW_MS: u64 = 60_000;

#[derive(Clone, Copy)]
pub(super) struct BackupEnd {
    pub slot: u64,
    /// Its version, if it is past the fork.
    version: Option<u64>,
    /// The version that its last restore since the fork led to, or 0.
    restored_version: u64,
}

impl BackupEnd {
    pub fn at(fork: Fork) -> BackupEnd {
        BackupEnd { slot: fork.slot, version: None, restored_version: 0 }
    }

    /// The last of `own` slots from before the lost store was restored, at `restored_ms`. There is
    /// none if it matters, and the dates contradict each other.
    pub async fn find(
        own: &Arc<Region>,
        head: &Head,
        fork: Fork,
        restored_ms: u64,
        now_ms: u64,
    ) -> Result<Option<BackupEnd>> {
        let mut end = BackupEnd::at(fork);
        if restored_ms == 0 || !fork.is_exact {
            return Ok(Some(end));
        }
        let (mut is_past, mut matters) = (false, false);
        let (mut is_consistent, mut fork_ms) = (restored_ms <= now_ms, 0);
        let mut slots = own.acts(fork.slot.max(1)..=head.slot);
        while let Some(slot) = slots.try_next().await? {
            if slot.number == fork.slot {
                fork_ms = slot.unix_ms;
                continue;
            }
            let is_write =
                |logged: &LoggedAct| !matches!(logged.act, Act::Upload(_) | Act::Restore);
            matters |= !slot.is_carried && slot.acts.iter().any(is_write);
            let is_earlier = slot.unix_ms < restored_ms;
            is_past |= !is_earlier;
            is_consistent &= !(is_past && is_earlier)
                && slot.unix_ms.min(restored_ms) + SKEW_MS >= fork_ms
                && slot.unix_ms <= now_ms + SKEW_MS;
            if !is_past {
                (end.slot, end.version) = (slot.number, Some(slot.version));
                if matches!(slot.acts[..], [LoggedAct { act: Act::Restore, .. }]) {
                    end.restored_version = slot.version;
                }
            }
        }
        Ok(if is_consistent { Some(end) } else { (!matters).then(|| BackupEnd::at(fork)) })
    }

    /// Whether it has an act of the lost log, as its own or as one that it carried over.
    pub fn has(&self, logged: &LoggedAct) -> bool {
        logged.version < self.restored_version
            || logged.origin.is_some_and(|origin| Some(origin) <= self.version)
    }

    /// The last version that a lost rollback undoes here, if it undid those up to `until` there.
    pub fn reach_of_rollback(&self, until: u64, fork: Fork) -> u64 {
        self.version.unwrap_or(until.min(fork.version))
    }
}
