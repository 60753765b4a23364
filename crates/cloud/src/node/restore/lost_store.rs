//! Carrying over what a lost store revoked and deleted after the backup was taken.

use std::collections::BTreeSet;
use std::sync::Arc;

use cellsync_protocol::Digest;
use cellsync_server::MAX_RECORDS;
use object_store::path::Path;

use super::sequel::{Plan, Sequel};
use crate::api::{Carried, Changes};
use crate::audit::Author;
use crate::control::{Control, Edit};
use crate::node::Cloud;
use crate::region::{Batch, Region, Replay, Ticket, Write};
use crate::{Error, Result};

/// What can't be read of a lost store.
struct Faults {
    are_accepted: bool,
    found: Vec<String>,
}

impl Faults {
    /// The outcome of reading `what`, unless it is lost and the operator accepts that.
    fn check<T>(&mut self, what: &str, outcome: Result<T>) -> Result<Option<T>> {
        let Err(error @ (Error::Damaged(_) | Error::Gone(_))) = outcome else {
            return outcome.map(Some);
        };
        let fault = format!("{what} can't all be carried over: {error}");
        if !self.are_accepted {
            return Err(Error::Conflict(format!("{fault}. With --accept-loss, the rest is")));
        }
        self.found.push(fault);
        Ok(None)
    }
}

impl Cloud {
    /// Reads and checks the lost logs before it writes anything.
    pub(super) async fn carry_over(
        &self,
        lost: &Cloud,
        accept_loss: bool,
        author: Author,
    ) -> Result<Carried> {
        if self.shares_store_with(lost).await? {
            return Err(Error::invalid("the lost store is the very one that is being restored"));
        }
        let (own, theirs) = (self.control.refresh().await?, lost.control.refresh().await?);
        let (own, theirs) = (&own.state, &theirs.state);
        let id = |control: &Control| control.collection().map(|collection| collection.id);
        if id(own).is_some() && id(own) != id(theirs) {
            return Err(Error::Conflict("the lost store belongs to another cloud".into()));
        }
        let mut faults = Faults { are_accepted: accept_loss, found: Vec::new() };
        faults.check("revocations", lost.control.check_end().await)?;
        let edited = faults.check("tokens", self.devices_edited_apart_from(lost).await)?;
        let edited = edited.unwrap_or_else(|| own.devices.keys().cloned().collect());
        let mut plans = Vec::new();
        for region in theirs.regions.iter().filter(|_| id(theirs).is_some()) {
            let replay = lost.served(theirs, region)?.replay.clone();
            plans.push((region, self.plan(own, region, &replay, &mut faults).await?, replay));
        }

        let mut carried = Carried::default();
        for edit in own.adopt(theirs, &edited) {
            carried.devices += u64::from(edit.device().is_some());
            carried.keys += u64::from(matches!(edit, Edit::Key(..)));
        }
        let control = self.edit(Some(author), |own| Ok(own.adopt(theirs, &edited))).await?;
        for (region, plan, replay) in plans {
            carried.deletes += plan.deletes.len() as u64;
            carried.rollbacks += u64::from(plan.rollback.is_some());
            carried.deleted_regions += u64::from(plan.deletes_region);
            self.follow_plan(&control, region, plan, &replay, author, &mut faults).await?;
        }
        Ok(Carried { faults: faults.found, ..carried })
    }

    /// Whether `other` is this very store under another name: then it shows what is written here.
    async fn shares_store_with(&self, other: &Cloud) -> Result<bool> {
        let probe = Path::from_iter(["probes", &Digest(self.context.host.random()).to_string()]);
        self.context.store.put_value(&probe, &()).await?;
        let is_shown = other.context.store.get(&probe).await?.is_some();
        self.context.store.delete(&probe).await?;
        Ok(is_shown)
    }

    /// The devices that this history has changed since it parted from the `lost` one.
    async fn devices_edited_apart_from(&self, lost: &Cloud) -> Result<BTreeSet<String>> {
        let too_old = || Error::Gone("the backup is older than the logs' retention".into());
        let common = self.control.last_common_slot(&lost.control).await?.ok_or_else(too_old)?;
        let mut edited = BTreeSet::new();
        for number in common + 1..=self.control.refresh().await?.slot {
            for slot in self.control.read(number, number).await? {
                edited.extend(slot.entry.edits.iter().filter_map(Edit::device).cloned());
            }
        }
        Ok(edited)
    }

    async fn plan(
        &self,
        control: &Control,
        region: &str,
        lost: &Replay,
        faults: &mut Faults,
    ) -> Result<Plan> {
        let (log, mut sequel) = (self.region(region), Sequel::default());
        faults.check(&format!("the deletes in {region}"), sequel.read(&log, lost).await)?;
        let mut plan = sequel.plan();
        if !control.regions.contains(region) || control.collection().is_none() {
            // It has no records but those that tablets send again.
            (plan.deletes_region, plan.rollback) = (false, None);
            plan.deletes.retain(|_, _| !plan.uploads.is_empty());
        }
        if let Some(to) = plan.rollback
            && log.head().await?.state.answer_to(plan.history).is_none()
        {
            let served = self.served(control, region)?;
            served.catch_up().await?;
            let check = served.publication.check_rollback(to, &served.replay).await;
            plan.rollback =
                faults.check(&format!("the rollbacks of {region}"), check)?.map(|()| to);
        }
        Ok(plan)
    }

    async fn follow_plan(
        &self,
        control: &Control,
        region: &str,
        mut plan: Plan,
        lost: &Replay,
        author: Author,
        faults: &mut Faults,
    ) -> Result<()> {
        let log = self.region(region);
        let head = log.head().await?;
        let ticket = Ticket { request: plan.history, since_slot: head.slot, author };
        if plan.deletes_region {
            self.require_current_format().await?;
            // The lost history has checked that every held capture was acknowledged.
            let deleted =
                log.submit(Write::Delete { ticket, captures: head.state.captures }).await?;
            let busy = || Error::Unavailable(format!("{region} is being written to"));
            deleted.version.ok_or_else(busy)?;
        }
        if let Some(to) = plan.rollback {
            self.roll_back(control, region, ticket, to).await?;
        }
        if let Some(settings) = plan.settings {
            log.write(Write::Settings(settings)).await?;
        }
        if !plan.uploads.is_empty() {
            self.prepare(control, region, None).await?;
        }
        let space = &self.vectors(control)?.space;
        for (slot, devices) in plan.uploads {
            // In the lost order, as a tablet may have used a deleted key again.
            let version = lost.region.log().read(slot, slot).await?[0].entry.version;
            let due = plan.deletes.extract_if(.., |_, deleted| *deleted <= version);
            delete(&log, ticket, due.map(|(id, _)| id).collect()).await?;
            let copied = lost.copy_uploads(slot, &devices, &log, space).await;
            faults.check(&format!("the uploads to {region}"), copied)?;
        }
        delete(&log, ticket, plan.deletes.into_keys().collect()).await
    }
}

async fn delete(log: &Arc<Region>, of_plan: Ticket, ids: Vec<String>) -> Result<()> {
    for ids in ids.chunks(MAX_RECORDS) {
        let request = Digest::of_value(&(of_plan.request, ids));
        let ticket = Ticket { request, since_slot: log.seen().await?.slot, ..of_plan };
        log.write(Write::Change(ticket, Batch::new(Changes::deletes(ids.into()), None)?)).await?;
    }
    Ok(())
}
