//! Where the backup ends in the restored store's log.
//!
//! That is the fork, unless the lost store had itself gone back to an older backup. Then this one
//! has writes that the lost log lacks, and that yet came before all that the lost store did since.
//! Each restore jumps past every version issued before it, so versions order the writes of all
//! histories. Dates tell the backup's slots from those that nodes have added to it. If they
//! contradict each other, what is [`Certain`] has to do.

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
    /// A time after all its slots, if the date of the lost store's restore is none.
    pub corrected_ms: Option<u64>,
}

/// Which of the restored store's writes are the backup's, whatever their dates.
#[derive(Clone, Copy)]
pub(super) enum Certain {
    /// No node has run on it.
    All,
    /// The lost store has carried over the slots up to this one.
    UpTo(u64),
}

impl BackupEnd {
    pub fn at(fork: Fork) -> BackupEnd {
        BackupEnd { slot: fork.slot, version: None, restored_version: 0, corrected_ms: None }
    }

    /// The last of `own` slots from before the lost store was restored, at `restored_ms`. There is
    /// none if it matters, and the dates contradict each other.
    pub async fn find(
        own: &Arc<Region>,
        head: &Head,
        fork: Fork,
        certain: Certain,
        restored_ms: u64,
        now_ms: u64,
    ) -> Result<Option<BackupEnd>> {
        let mut end = BackupEnd::at(fork);
        if restored_ms == 0 || !fork.is_exact {
            return Ok(Some(end));
        }
        let (mut is_past, mut matters, mut walked, mut undated) = (false, false, end, end);
        let (mut is_consistent, mut fork_ms) = (restored_ms <= now_ms, 0);
        let mut slots = own.acts(fork.slot.max(1)..=head.slot);
        while let Some(slot) = slots.try_next().await? {
            if slot.number == fork.slot {
                fork_ms = slot.unix_ms;
                continue;
            }
            (walked.slot, walked.version) = (slot.number, Some(slot.version));
            if matches!(slot.acts[..], [LoggedAct { act: Act::Restore, .. }]) {
                walked.restored_version = slot.version;
            }
            let is_write =
                |logged: &LoggedAct| !matches!(logged.act, Act::Upload(_) | Act::Restore);
            let has_write = !slot.is_carried && slot.acts.iter().any(is_write);
            match certain {
                Certain::All if has_write => {
                    undated = BackupEnd { corrected_ms: Some(u64::MAX), ..walked };
                }
                Certain::UpTo(last) if slot.number <= last => {
                    let corrected_ms = (slot.unix_ms <= now_ms).then_some(slot.unix_ms);
                    undated = BackupEnd { corrected_ms, ..walked };
                }
                _ => matters |= has_write,
            }
            let is_earlier = slot.unix_ms < restored_ms;
            is_past |= !is_earlier;
            is_consistent &= !(is_past && is_earlier)
                && slot.unix_ms.min(restored_ms) + SKEW_MS >= fork_ms
                && slot.unix_ms <= now_ms + SKEW_MS;
            if !is_past {
                end = walked;
            }
        }
        Ok(if is_consistent { Some(end) } else { (!matters).then_some(undated) })
    }

    /// Whether it has an act of the lost log, as its own or as one that it carried over.
    pub fn has(&self, logged: &LoggedAct) -> bool {
        logged.first_version() < self.restored_version
            || logged.origin.is_some_and(|origin| Some(origin) <= self.version)
    }

    /// The last version that a lost rollback undoes here, if it undid those up to `until` there.
    pub fn reach_of_rollback(&self, until: u64, fork: Fork) -> u64 {
        self.version.unwrap_or(until.min(fork.version))
    }
}

#[cfg(test)]
mod tests {
    use cellsync_host::{Clock, Host, MemoryDisk};
    use cellsync_protocol::Digest;
    use object_store::memory::InMemory;

    use super::*;
    use crate::Tuning;
    use crate::api::{Action, Changes, Restore};
    use crate::audit::{Author, KeyId};
    use crate::context::Context;
    use crate::node::{Cloud, back_up};
    use crate::region::{Batch, Ticket, Write};

    #[derive(Debug)]
    struct OnDay(u64);

    impl Clock for OnDay {
        fn unix_ms(&self) -> u64 {
            (20_000 + self.0) * 86_400_000
        }
    }

    fn empty(day: u64) -> Cloud {
        let host =
            Host { clock: Arc::new(OnDay(day)), ..Host::simulated(MemoryDisk::new(day), day) };
        let context = Context::new("command", host, Arc::new(InMemory::new()), Tuning::default());
        Cloud::alone(context, "/cache".into())
    }

    async fn delete(cloud: &Cloud, id: &str) {
        let author = Author { key: KeyId::default(), action: Action::Change };
        let ticket = Ticket { request: Digest::of(id.as_bytes()), since_slot: 0, author };
        let batch = Batch::new(Changes { delete: vec![id.into()], ..Changes::default() }, None);
        cloud.region("north").write(Write::Change(ticket, batch.unwrap())).await.unwrap();
    }

    #[tokio::test(start_paused = true)]
    async fn a_backup_on_which_no_node_has_run_needs_no_dates() {
        let (first, monday, tuesday) = (empty(0), empty(400), empty(2));
        first.prepare(&Default::default(), "north", None).await.unwrap();
        for (backup, id) in [(&monday, "a"), (&tuesday, "b")] {
            back_up(&first.context, &backup.context, &|_| ()).await.unwrap();
            delete(&first, id).await;
        }
        monday.restore_without_key(Restore::default(), Some(&first)).await.unwrap();
        let restored = tuesday.restore_without_key(Restore::default(), Some(&monday)).await;
        assert_eq!(restored.unwrap().carried.unwrap().deletes, 1);
    }
}
