//! Carrying over what a lost store revoked and deleted after the backup was taken.

use std::collections::BTreeSet;
use std::sync::Arc;

use cellsync_protocol::{Digest, split_capture_id};
use cellsync_server::MAX_RECORDS;
use object_store::path::Path;

use super::lost_history::{LostHistory, Plan};
use super::resent::Resent;
use crate::api::{CaptureMode, Carried, Changes};
use crate::audit::Author;
use crate::control::{Control, Edit};
use crate::node::Cloud;
use crate::region::{Batch, Checked, LoggedRun, Region, Replay, Ticket, Upload, Write};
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
            return Err(Error::Conflict(format!(
                "{fault}. Give --accept-loss to carry over the rest"
            )));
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
            carried.deleted_regions += u64::from(plan.region_deleted.is_some());
            let since_slot = self.region(region).head().await?.slot;
            let ticket = Ticket { request: plan.history, since_slot, author };
            if let Some(to) = plan.rollback {
                let expired = || Error::Gone(format!("version {to} expired meanwhile"));
                let version = self.try_roll_back(&control, region, ticket, to).await;
                let version = version.and_then(|version| version.ok_or_else(expired));
                let version = faults.check(&format!("the rollbacks of {region}"), version)?;
                carried.rollbacks += u64::from(version.is_some());
            }
            self.follow_plan(&control, region, plan, &replay, ticket, &mut faults).await?;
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
        let (log, mut lost_history) = (self.region(region), LostHistory::default());
        faults.check(&format!("the deletes in {region}"), lost_history.read(&log, lost).await)?;
        let has_nodes = !self.context.store.is_empty(&"nodes".into()).await?;
        let mut plan = lost_history.plan(has_nodes);
        if !control.regions.contains(region) || control.collection().is_none() {
            // It has no records but those that tablets send again.
            (plan.region_deleted, plan.rollback) = (None, None);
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

    /// Makes the writes of `plan` that come after its rollback.
    async fn follow_plan(
        &self,
        control: &Control,
        region: &str,
        mut plan: Plan,
        lost: &Replay,
        ticket: Ticket,
        faults: &mut Faults,
    ) -> Result<()> {
        let log = self.region(region);
        let planned = Vec::from_iter(plan.deletes.keys().cloned());
        if let Some(settings) = plan.settings {
            log.write(Write::Settings(settings)).await?;
        }
        if !plan.uploads.is_empty() {
            self.prepare(control, region, None).await?;
        }
        let own = Replay { region: log.clone(), collection: lost.collection.clone() };
        let owners = planned.iter().filter_map(|id| Some(split_capture_id(id)?.0.to_owned()));
        let mut resent =
            Resent::new(own, owners.collect(), plan.common_slot.unwrap_or(ticket.since_slot));
        let what = format!("the uploads to {region}");
        'uploads: for (slot, devices) in std::mem::take(&mut plan.uploads) {
            for run in faults.check(&what, lost.runs_of(&devices, slot).await)?.unwrap_or_default()
            {
                self.delete_region_if_due(&log, &mut plan, run.version, ticket).await?;
                let logged = self.upload_again(control, &log, &mut plan, &mut resent, run, ticket);
                // Running nodes have collected what tablets sent again, which no replay may overwrite.
                if faults.check(&what, logged.await)?.is_none() {
                    break 'uploads;
                }
            }
        }
        self.delete_region_if_due(&log, &mut plan, u64::MAX, ticket).await?;
        let spared = spare_newer_captures(&log, lost, &mut resent, &mut plan).await;
        faults.check(&format!("the deletes of captures in {region}"), spared)?;
        delete(&log, ticket, &planned, |id| plan.deletes.contains_key(id)).await
    }

    /// Deletes the region if the lost history had done so by `version`.
    async fn delete_region_if_due(
        &self,
        log: &Arc<Region>,
        plan: &mut Plan,
        version: u64,
        ticket: Ticket,
    ) -> Result<()> {
        let Some(deleted) = plan.region_deleted.take_if(|deleted| *deleted <= version) else {
            return Ok(());
        };
        // First, because any write brings a deleted region back.
        let earlier = plan.deletes.extract_if(.., |_, version| *version < deleted);
        delete(log, ticket, &Vec::from_iter(earlier.map(|(id, _)| id)), |_| true).await?;
        self.require_current_format().await?;
        // The lost history has checked that every held capture was acknowledged.
        let head = log.head().await?;
        let (ticket, captures) = (Ticket { since_slot: head.slot, ..ticket }, head.state.captures);
        let busy =
            || Error::Unavailable("a region that is to be deleted is being written to".into());
        log.submit(Write::Delete { ticket, captures }).await?.version.map(drop).ok_or_else(busy)
    }

    /// Logs a lost upload. Where it uses a deleted key again, the delete has to come before it, and
    /// is dropped if the tablet has sent the new capture already.
    async fn upload_again(
        &self,
        control: &Control,
        log: &Arc<Region>,
        plan: &mut Plan,
        resent: &mut Resent,
        run: LoggedRun,
        ticket: Ticket,
    ) -> Result<()> {
        let head = log.head().await?;
        let holds = head.state.mode == CaptureMode::Hold;
        let logged = log.marks(head, &run.device, &[run.stream]).await?[0];
        resent.catch_up().await?;
        let frames = resent.frames_to_replay(&run, logged)?;
        let LoggedRun { device, version, writes, .. } = run;
        let mut due = Vec::new();
        for (seq, id, is_add) in writes {
            let deleted = plan.deletes.get(&id).copied();
            // A later delete stays as it is. This run's own made the next version, and is marked 0.
            if !is_add && deleted.is_none_or(|deleted| deleted <= version + 1) {
                plan.deletes.insert(id.clone(), 0);
            } else if is_add && deleted.is_some_and(|deleted| deleted <= version) {
                plan.deletes.remove(&id);
                // A shared add replaces the old record anyway, and a tablet's own delete is in its
                // uploads. A needless delete could race the tablet, and land after the new add.
                due.extend((holds && deleted != Some(0) && seq > logged).then(|| id.clone()));
            }
            // It is still to be deleted, though the same version may have had the tablet's own delete.
            if is_add && plan.shared_before_deletion.contains(&(id.clone(), version + 1)) {
                plan.deletes.entry(id).or_insert(version + 1);
            }
        }
        delete(log, ticket, &due, |_| true).await?;
        let vectors = self.vectors(control)?;
        let (checked, _) = Checked::new(&device, frames, &vectors.collection, &vectors.space)?;
        log.upload(Upload::Inline(checked), &[]).await.map(drop)
    }
}

/// Drops the deletes of keys that tablets have used again in uploads that the `lost` history never
/// saw. There are such uploads only if nodes have run on the restored store.
async fn spare_newer_captures(
    log: &Region,
    lost: &Replay,
    resent: &mut Resent,
    plan: &mut Plan,
) -> Result<()> {
    resent.catch_up().await?;
    let shares = log.head().await?.state.mode == CaptureMode::Share;
    // A held add replaces no record, so the back office's delete is still needed.
    let needless = plan.deletes.iter().filter(|(_, deleted)| shares || **deleted == 0);
    for id in Vec::from_iter(needless.map(|(id, _)| id.clone())) {
        let Some((device, _)) = split_capture_id(&id) else { continue };
        for add in resent.adds_of(&id) {
            let lost_head = lost.region.seen().await?;
            if add.seq > lost.region.marks(lost_head, device, &[add.stream]).await?[0] {
                plan.deletes.remove(&id);
            }
        }
    }
    Ok(())
}

/// Deletes those of `ids` that are due. A request is named after all of its chunk, so that a second
/// restore repeats none even if it finds fewer due.
async fn delete(
    log: &Arc<Region>,
    of_plan: Ticket,
    ids: &[String],
    is_due: impl Fn(&str) -> bool,
) -> Result<()> {
    for ids in ids.chunks(MAX_RECORDS) {
        let due = Vec::from_iter(ids.iter().filter(|id| is_due(id)).cloned());
        if !due.is_empty() {
            let request = Digest::of_value(&(of_plan.request, ids));
            let ticket = Ticket { request, since_slot: log.seen().await?.slot, ..of_plan };
            log.write(Write::Change(ticket, Batch::new(Changes::deletes(due), None)?)).await?;
        }
    }
    Ok(())
}
