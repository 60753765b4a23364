//! Carrying over what a lost store revoked and deleted after the backup was taken.

use std::collections::BTreeSet;

use cellsync_protocol::Digest;
use cellsync_server::MAX_RECORDS;
use object_store::path::Path;

use crate::api::{Carried, Changes, RegionSettings};
use crate::audit::Author;
use crate::control::{Control, Edit};
use crate::node::{Cloud, Command};
use crate::region::history::{Change, History};
use crate::region::{Batch, Head, Ticket, Write};
use crate::{Error, Result};

/// What is carried over to one region from a lost history.
#[derive(Default)]
struct Sequel {
    /// The digest of the lost log's head. It keeps a second restore from doing it all again.
    history: Digest,
    /// The last version that both histories have.
    common_version: u64,
    /// The lost history's, unless they are the same here or may have been set since.
    settings: Option<RegionSettings>,
    /// The back office's deletes, rollbacks and deletions of the region, in order, with their versions.
    removals: Vec<(u64, Change)>,
    device_deletes: BTreeSet<String>,
}

/// What a [`Sequel`]'s removals come to, leaving out those that a later rollback undid.
#[derive(Debug, Default, PartialEq)]
struct Removed {
    is_cleared: bool,
    /// The earliest version that the region went back to.
    rolled_back_to: Option<u64>,
    ids: BTreeSet<String>,
}

impl Sequel {
    /// The request id of one of the writes that carry it over.
    fn request(&self, write: usize) -> Digest {
        Digest::of_value(&(self.history, write))
    }

    fn removed(&self) -> Removed {
        let mut removed = Removed { ids: self.device_deletes.clone(), ..Removed::default() };
        for (version, change) in self.removals.iter().rev() {
            match change {
                _ if removed.rolled_back_to.is_some_and(|to| *version > to) => {}
                Change::Delete(id) => _ = removed.ids.insert(id.clone()),
                Change::Rollback { to } => removed.rolled_back_to = Some(*to),
                _ => return Removed { is_cleared: true, ..Removed::default() },
            }
        }
        removed
    }
}

impl Cloud {
    /// Reads all that is to be carried over before it writes any, so that a refusal changes nothing.
    pub(super) async fn carry_over(
        &self,
        lost: &Cloud,
        accept_loss: bool,
        command: Command,
    ) -> Result<Carried> {
        if self.shares_store_with(lost).await? {
            return Err(Error::invalid("the lost store is the very one that is being restored"));
        }
        let (own, theirs) = (self.control.refresh().await?, lost.control.refresh().await?);
        let id = |control: &Control| control.collection().map(|collection| collection.id);
        if id(&own.state).is_some() && id(&own.state) != id(&theirs.state) {
            return Err(Error::Conflict("the lost store belongs to another cloud".into()));
        }
        let (mut carried, mut plans) = (Carried::default(), Vec::new());
        let mut tolerate = |region: &str, outcome: Result<()>| match outcome {
            Err(error @ (Error::Damaged(_) | Error::Gone(_))) => {
                let fault = format!("not all that was removed from {region} is known: {error}");
                if !accept_loss {
                    let advice = "With --accept-loss, the rest is carried over";
                    return Err(Error::Conflict(format!("{fault}. {advice}")));
                }
                carried.faults.push(fault);
                Ok(false)
            }
            outcome => outcome.map(|()| true),
        };
        for region in theirs.state.regions.iter().filter(|_| id(&theirs.state).is_some()) {
            let (mut sequel, head) = (Sequel::default(), self.region(region).head().await?);
            tolerate(region, self.read_sequel(lost, &theirs.state, region, &mut sequel).await)?;
            let has_records = own.state.regions.contains(region) && id(&own.state).is_some();
            let mut removed = if has_records { sequel.removed() } else { Removed::default() };
            // A rollback to a later version undid only writes that are lost anyway.
            removed.rolled_back_to.take_if(|to| *to >= sequel.common_version);
            if let Some(to) = removed.rolled_back_to
                && head.state.answer_to(sequel.request(0)).is_none()
            {
                let served = self.served(&own.state, region)?;
                served.catch_up().await?;
                if !tolerate(region, served.publication.check_rollback(to, &served.replay).await)? {
                    removed.rolled_back_to = None;
                }
            }
            plans.push((region, sequel, removed));
        }
        let mut edited = BTreeSet::new();
        for number in self.control.last_common_slot(&lost.control).await? + 1..=own.slot {
            for slot in self.control.read(number, number).await? {
                edited.extend(slot.entry.edits.iter().filter_map(Edit::device).cloned());
            }
        }

        let adopt = |control: &Control| control.adopt(&theirs.state, &edited);
        for edit in adopt(&own.state) {
            carried.devices += u64::from(edit.device().is_some());
            carried.keys += u64::from(matches!(edit, Edit::Key(..)));
        }
        let control = self.edit(Some(command.author), |control| Ok(adopt(control))).await?;
        for (region, sequel, removed) in plans {
            carried.deletes += removed.ids.len() as u64;
            carried.rollbacks += u64::from(removed.rolled_back_to.is_some());
            carried.deleted_regions += u64::from(removed.is_cleared);
            self.repeat(&control, region, &sequel, removed, command.author).await?;
        }
        Ok(carried)
    }

    /// Whether `other` is this very store under another name: then it shows what is written here.
    async fn shares_store_with(&self, other: &Cloud) -> Result<bool> {
        let probe = Path::from_iter(["probes", &Digest(self.context.host.random()).to_string()]);
        self.context.store.put_value(&probe, &()).await?;
        let is_shown = other.context.store.get(&probe).await?.is_some();
        self.context.store.delete(&probe).await?;
        Ok(is_shown)
    }

    /// Gathers as much as can be read of what `lost` did to `region` since the two parted.
    async fn read_sequel(
        &self,
        lost: &Cloud,
        lost_control: &Control,
        region: &str,
        sequel: &mut Sequel,
    ) -> Result<()> {
        let served = lost.served(lost_control, region)?;
        let (own, theirs) = (self.region(region), served.log());
        let common = own.log().last_common_slot(theirs.log()).await?;
        let (own_head, head) = (own.head().await?, theirs.head().await?);
        let settings = |head: &Head| RegionSettings {
            captures: Some(head.state.mode),
            keep_captures: Some(head.state.keep_captures),
        };
        if own_head.slot == common
            && settings(&own_head) != settings(&head)
            && !head.state.is_deleted()
        {
            sequel.settings = Some(settings(&head));
        }
        let floor = theirs.log().floor().await?;
        let mut slot = common.max(floor - 1);
        sequel.history = head.digest;
        if slot < head.slot {
            let first_version = theirs.log().read(slot + 1, slot + 1).await?[0].entry.version;
            sequel.common_version = first_version.min(own_head.state.version);
        }
        while slot < head.slot {
            for commit in served.replay.after(slot).await? {
                slot = commit.slot;
                for (version, change) in commit.changes {
                    match change {
                        Change::DeviceDelete(id) => _ = sequel.device_deletes.insert(id),
                        Change::Delete(_) | Change::Rollback { .. } | Change::Clear => {
                            sequel.removals.push((version, change));
                        }
                        _ => {}
                    }
                }
            }
        }
        if common + 1 < floor {
            return Err(Error::Gone("the backup is older than the lost log's retention".into()));
        }
        // A missing slot looks like the end of the log.
        theirs.log().check_end().await
    }

    /// Logs here what a lost history did to `region`.
    async fn repeat(
        &self,
        control: &Control,
        region: &str,
        sequel: &Sequel,
        removed: Removed,
        author: Author,
    ) -> Result<()> {
        let log = self.region(region);
        let since_slot = log.head().await?.slot;
        let ticket = |write| Ticket { request: sequel.request(write), since_slot, author };
        if removed.is_cleared {
            self.require_current_format().await?;
            // The lost history has checked that every held capture was acknowledged.
            let delete =
                Write::Delete { ticket: ticket(0), captures: log.head().await?.state.captures };
            let busy = || Error::Unavailable(format!("{region} is being written to"));
            log.submit(delete).await?.version.ok_or_else(busy)?;
        }
        if let Some(to) = removed.rolled_back_to {
            self.roll_back(control, region, ticket(0), to).await?;
        }
        for (at, ids) in Vec::from_iter(removed.ids).chunks(MAX_RECORDS).enumerate() {
            let batch = Batch::new(Changes::deletes(ids.into()), None)?;
            log.write(Write::Change(ticket(1 + at), batch)).await?;
        }
        if let Some(settings) = sequel.settings {
            log.write(Write::Settings(settings)).await?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_delete_counts_unless_a_rollback_that_still_holds_has_undone_it() {
        let delete = |id: &str| Change::Delete(id.into());
        let removals = vec![
            (5, delete("kept")),
            (6, delete("undone, and then redone")),
            (7, Change::Rollback { to: 5 }),
            (8, delete("undone")),
            (9, Change::Rollback { to: 6 }),
        ];
        let ids = ["kept", "undone, and then redone"].map(String::from).into();
        let removed = Sequel { removals, ..Sequel::default() }.removed();
        assert_eq!(removed, Removed { is_cleared: false, rolled_back_to: Some(6), ids });
    }
}
