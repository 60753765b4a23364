//! A lost rollback that goes back past what earlier restores have carried over.
//!
//! The restored store has those removals and rollbacks under later versions than they first made,
//! and lacks the versions in between. So it goes back to before them all, and those that the lost
//! history still has are made again.

use std::sync::Arc;

use futures::TryStreamExt;

use super::backup_end::BackupEnd;
use super::lost_history::{Fork, Rollback};
use crate::Result;
use crate::region::carried::Writer;
use crate::region::{Act, Head, LoggedAct, Region};

#[derive(Clone)]
pub(super) struct Rewind {
    /// The back office's removals that first made a later version than this are made again.
    pub floor: u64,
    /// The last version of the restored store that stays.
    pub base: u64,
    /// In order. Only the first undoes anything here.
    pub rollbacks: Vec<LostRollback>,
}

/// A rollback that holds in the lost history.
#[derive(Clone, Copy)]
pub(super) struct LostRollback {
    pub rollback: Rollback,
    /// The version that it first made.
    pub origin: u64,
}

/// What earlier restores have done to the restored store since the fork.
#[derive(Default)]
pub(super) struct EarlierRestores {
    /// Each is the version before a jump, and the one after.
    jumps: Vec<(u64, u64)>,
    /// The version and the origin of each carried write that a rollback can undo.
    undoable: Vec<(u64, u64)>,
    /// The same of the last carried deletion of the region.
    deletion: Option<(u64, u64)>,
    /// Each is the last version of a backup that took writes before its restore, and the one that
    /// the restore led to.
    early: Vec<(u64, u64)>,
    backup_version: u64,
    /// The version of the back office's first write since the backup, or 0 if it has deleted the region.
    first_write: Option<u64>,
}

impl EarlierRestores {
    pub async fn read(
        own: &Arc<Region>,
        head: &Head,
        fork: Fork,
        backup: BackupEnd,
    ) -> Result<EarlierRestores> {
        let backup_version = backup.reach_of_rollback(u64::MAX, fork);
        let mut found = EarlierRestores { backup_version, ..EarlierRestores::default() };
        let (mut slots, mut before) = (own.acts(fork.slot + 1..=head.slot), fork.version);
        while let Some(slot) = slots.try_next().await? {
            for LoggedAct { act, version, origin, .. } in slot.acts {
                match (act, origin) {
                    (Act::Unreadable(error), _) => return Err(error),
                    (Act::Jump, _) => found.jumps.push((before, version)),
                    (Act::Restore, _) => {
                        found.jumps.push((before, version));
                        found.early.iter_mut().for_each(|(_, end)| *end = version.min(*end));
                    }
                    (Act::BackupEnd(last), _) => found.early.push((last, u64::MAX)),
                    (Act::DeleteRegion, Some(origin)) => found.deletion = Some((version, origin)),
                    (Act::Remove(removal), _) if removal.record != Some(Writer::BackOffice) => {}
                    (Act::Remove(_) | Act::Rollback { .. }, Some(origin)) => {
                        found.undoable.pop_if(|(last, _)| *last == version);
                        found.undoable.push((version, origin));
                    }
                    (Act::Upload(_) | Act::Settings(_), _) => {}
                    _ if slot.number <= backup.slot => {}
                    (Act::DeleteRegion, _) => found.first_write = Some(0),
                    _ => _ = found.first_write.get_or_insert(version),
                }
            }
            before = slot.version;
        }
        Ok(found)
    }

    /// How to make the `new` rollback after those that the store has `had`, unless an ordinary one
    /// does it, or it can't be done.
    pub fn rewind(&self, had: &[LostRollback], new: LostRollback) -> Option<Rewind> {
        let LostRollback { rollback: Rollback { mut to, until }, origin } = new;
        let undone = self.undoable.iter().rfind(|(_, first)| (to + 1..origin).contains(first));
        let last_undone = undone.map_or(0, |&(version, _)| version);
        let until = until.max(last_undone);
        let is_ordinary = to >= until || (self.floor(to) == to && until == new.rollback.until);
        // What the back office has written since lies among what would be undone.
        if is_ordinary || self.first_write.is_some_and(|version| version < until) {
            return None;
        }
        let mut rollbacks = vec![new];
        for earlier in had.iter().rev() {
            if earlier.origin > self.floor(to) {
                to = to.min(earlier.rollback.to);
                rollbacks.insert(0, *earlier);
            }
        }
        if self.has_early_writes_before(to) {
            return None;
        }
        rollbacks.sort_by_key(|lost| lost.rollback.to);
        rollbacks.iter_mut().for_each(|lost| lost.rollback.until = 0);
        let mut base = self.version_up_to(to);
        match self.deletion.filter(|&(version, first)| first <= to && to < version) {
            Some((version, _)) => {
                base = version;
                let rollback = Rollback { to: version, until };
                rollbacks.insert(0, LostRollback { rollback, ..rollbacks[0] });
            }
            None => rollbacks[0].rollback.until = until,
        }
        Some(Rewind { floor: self.floor(to), base, rollbacks })
    }

    /// Whether writes that came after the lost version `to` lie before it here, or have its number.
    pub fn has_early_writes_before(&self, to: u64) -> bool {
        self.early.iter().any(|&(last, end)| last < to && to < end)
    }

    fn version_up_to(&self, to: u64) -> u64 {
        let jump = self.jumps.iter().find(|&&(before, after)| before < to && to < after);
        jump.map_or(to, |&(before, _)| before)
    }

    /// A rollback to version `to` undoes no write here that first made this version, or an earlier.
    fn floor(&self, to: u64) -> u64 {
        let undone = self.undoable.iter().filter(|(version, _)| *version > to);
        let floor = self.version_up_to(to).min(self.backup_version);
        undone.fold(floor, |floor, (_, first)| floor.min(first - 1))
    }
}
