//! Salvaging a rollback or a deletion of the region, unless it would undo a write that only the
//! restored store has.

use super::{Progress, Salvage};
use crate::Result;
use crate::api::Action;
use crate::node::restore::own_writes::WriteId;
use crate::region::{Act, LoggedAct, Salvaged};

impl Salvage<'_> {
    /// Adds such an act to `commit`, in which it is alone, or else notes it in `progress`.
    pub(super) async fn take_whole(
        &self,
        logged: &LoggedAct,
        commit: &mut Salvaged,
        progress: &mut Progress,
    ) -> Result<()> {
        let origin = logged.first_version();
        let is_logged = self.own.names.contains(&WriteId::Origin(origin));
        match logged.act {
            _ if is_logged => {}
            Act::Rollback { to, until } => {
                let mut undone = progress.origins.range(to + 1..).peekable();
                let fork_version = self.lost.fork_version;
                if fork_version.is_some_and(|fork| to >= fork) && undone.peek().is_none() {
                    return Ok(());
                }
                // Only a restore by release 0.2.0 logged a bound.
                if fork_version.is_none() || until < u64::MAX || self.has_office_written().await? {
                    progress.refused_rollbacks.push(to);
                    return Ok(());
                }
                // What was salvaged has other versions here than it had in the lost store.
                let first_undone = undone.find_map(|(_, origin)| self.own.version_of(*origin));
                let to = Some(to).filter(|&to| Some(to) < fork_version);
                if let Some(to) = to.or(first_undone.map(|version| version - 1)) {
                    commit.roll_back(to, origin);
                    progress.carried.rollbacks += 1;
                }
            }
            _ if self.own.has_more_than(&progress.passed) => progress.is_deletion_refused = true,
            _ => {
                commit.delete_region(logged.timestamps.clone(), origin);
                progress.carried.deleted_regions += 1;
            }
        }
        progress.origins.insert(logged.version, origin);
        Ok(())
    }

    async fn has_office_written(&self) -> Result<bool> {
        let found = self.log.admin_writes(self.fork).await?;
        Ok(!found.is_whole || found.writes.iter().any(|(_, by)| by.action != Action::Restore))
    }
}

/// Whether `act` needs a commit of its own.
pub(super) fn is_whole(act: &Act) -> bool {
    matches!(act, Act::DeleteRegion) || matches!(act, Act::Rollback { to, until } if to < until)
}
