//! Carrying over what a lost store confirmed after the backup was taken: all that tablets wrote,
//! and all that the back office revoked, removed or set.
//!
//! Normally each log of the backup is a prefix of the lost one, and the rest is grafted onto it.
//! Beyond a slot that neither store has, or where the restored store has slots of its own, a
//! region's writes are [salvaged](super::salvage) and the two control states are merged.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use cellsync_admin::{Carried, LeftOut, Restore};
use cellsync_protocol::Digest;
use cellsync_region::{Author, Ticket};
use cellsync_store::log::{ATTEMPTS, Divergence, Tip, is_passed_over};
use cellsync_store::{AUTHORITY, Store, overtaken};
use object_store::path::Path;

use super::Issued;
use super::guards::SWAPPED;
use super::lost_region::LostRegion;
use super::parting::COPY_IS_AHEAD;
use crate::audit::Copied;
use crate::control::{Control, Edit, Entry, Subject};
use crate::node::contents::{Kind, is_note};
use crate::node::verify::short_log;
use crate::node::{Cloud, authority};
use crate::{Error, Result};

/// A lost store, as far as it can be read.
pub(super) struct LostStore<'a> {
    pub cloud: &'a Cloud,
    pub control: Arc<Tip<Control>>,
    /// The last slot that both control logs have, unless they no longer reach back to that.
    pub common: Option<u64>,
    /// How far its audit has read each log.
    pub audited: Copied,
    pub restored: RestoredStore,
    /// Whether a later history has been merged into the restored store, whose settings then stay.
    pub is_superseded: bool,
    /// Whether each store's control log has slots that the other lacks.
    has_forked: bool,
}

/// What the writes are that only the restored store has.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum RestoredStore {
    /// It has taken none since the backup. Any that it alone has are of a history that was replaced.
    Copy,
    /// It was put back in place, and may have taken writes since.
    Snapshot,
    /// It has been restored since the lost store was, and has gone on from there.
    Successor,
}

/// What the restore has done, and whether it may go on past what it can't carry over.
pub(super) struct Report {
    pub carried: Carried,
    pub left_out: Vec<LeftOut>,
    accepts_loss: bool,
}

impl Report {
    fn new(accepts_loss: bool) -> Report {
        Report { carried: Carried::default(), left_out: Vec::new(), accepts_loss }
    }

    /// Takes in the reports of some regions' jobs, and returns their outcomes.
    fn absorb<T>(&mut self, done: Vec<(T, Report)>) -> Vec<T> {
        let absorb = |(outcome, Report { carried, left_out, .. })| {
            self.count(&carried);
            self.carried.kept.extend(carried.kept);
            self.left_out.extend(left_out);
            carried.faults.into_iter().for_each(|fault| self.list(fault));
            outcome
        };
        done.into_iter().map(absorb).collect()
    }

    fn list(&mut self, fault: String) {
        if !self.carried.faults.contains(&fault) {
            self.carried.faults.push(fault);
        }
    }

    /// Notes that some of `what` is lost, and fails unless the operator has accepted that.
    pub fn note_loss(&mut self, what: &str, cause: impl std::fmt::Display) -> Result<()> {
        let fault = format!("{what} can't all be carried over: {cause}");
        self.list(fault);
        self.stop_unless(self.accepts_loss)
    }

    /// Fails for all the losses so far, and for any later one, unless the operator `accepts_loss`.
    fn stop_unless(&mut self, accepts_loss: bool) -> Result<()> {
        self.accepts_loss = accepts_loss;
        if accepts_loss || self.carried.faults.is_empty() {
            return Ok(());
        }
        let faults = self.carried.faults.join(".\n");
        Err(Error::Conflict(format!("{faults}. Give --accept-loss to carry over the rest")))
    }

    pub fn count(&mut self, more: &Carried) {
        self.carried.captures += more.captures;
        self.carried.deletes += more.deletes;
        self.carried.rollbacks += more.rollbacks;
        self.carried.deleted_regions += more.deleted_regions;
    }

    /// The outcome of reading `what`, unless that is damaged or gone.
    pub fn unless_lost<T>(&mut self, what: &str, outcome: Result<T>) -> Result<Option<T>> {
        match outcome {
            Err(error @ (Error::Damaged(_) | Error::Gone(_))) => {
                self.note_loss(what, error).map(|()| None)
            }
            outcome => outcome.map(Some),
        }
    }
}

pub(super) const TOO_OLD: &str = "the backup is older than the logs' retention";

impl Cloud {
    pub(super) async fn check_is_other_store_of_this_cloud(&self, lost: &Cloud) -> Result<()> {
        let probe = Path::from_iter(["probes", &Digest(self.context.host.random()).to_string()]);
        self.context.store.put_value(&probe, &()).await?;
        let is_shown = lost.context.store.get(&probe).await?.is_some();
        self.context.store.delete(&probe).await?;
        if is_shown {
            return Err(Error::invalid("the lost store is the very one that is being restored"));
        }
        let collection_id = async |cloud: &Cloud| match cloud.control.refresh().await {
            Err(Error::Damaged(_)) => Ok(None),
            tip => tip.map(|tip| tip.state.collection().map(|collection| collection.id)),
        };
        match (collection_id(self).await?, collection_id(lost).await?) {
            (Some(own), Some(theirs)) if own != theirs => Err(other_cloud()),
            _ => Ok(()),
        }
    }

    /// Reads and checks all of the lost logs before it writes anything. The `damage` that is left in
    /// this store counts as a loss. It also returns the
    /// version at which the lost history began, or 0 if all of that could be grafted, and what the audit lacks.
    pub(super) async fn carry_over(
        &self,
        lost: &Cloud,
        damage: &[String],
        Restore { accept_loss: accepts_loss, drill, .. }: Restore,
        author: Author,
        issued: &mut Issued,
    ) -> Result<(Report, u64, Option<String>)> {
        // The examination lists every loss, and only then stops.
        let mut report = Report::new(true);
        // A damaged authority is replaced further down, and notes of requests hold no write.
        damage
            .iter()
            .filter(|fault| !fault.contains(AUTHORITY) && !is_of_notes(fault))
            .filter(|fault| !is_passed_over(fault))
            // Only a rollback needs such a version, and each is checked.
            .filter(|fault| !fault.contains(": in an earlier version, "))
            .try_for_each(|fault| report.note_loss("the backup's records", fault))?;
        let own = self.control.refresh().await?;
        let mut lost = self.examine_control(&own, lost, &mut report).await?;
        let mut regions = self.examine_regions(&own.state, &lost, &mut report).await?;
        if drill && lost.is_behind(own.slot, &regions) && self.may_be_live().await? {
            return Err(Error::Conflict(SWAPPED.into()));
        }
        if self.is_copy_ahead(&own, &lost, &regions).await.map_err(overtaken)? {
            report.note_loss("the latest writes", COPY_IS_AHEAD)?;
            lost.restored = RestoredStore::Snapshot;
            regions = self.examine_regions(&own.state, &lost, &mut report).await?;
        }
        let (lost, theirs) = (&lost, &lost.control.state);
        Box::pin(self.note_old_decisions(&own, lost, &regions, &mut report)).await?;
        let authority = report.unless_lost("the certificates", self.newer_authority(lost).await)?;
        report.stop_unless(accepts_loss)?;

        let is_merged = lost.has_forked || regions.iter().any(LostRegion::needs_salvage);
        if lost.restored == RestoredStore::Snapshot
            || !self.context.store.is_untouched_copy().await?
        {
            self.close_for_restore().await?;
        }
        // Or else what is salvaged would be as old as the backup, once a lost slot has shown the time.
        self.context.clock.reach(lost.cloud.context.steady_unix_ms());
        // The control log comes last, as a name with no log passes for damage.
        self.context.store.copy_missing(&lost.cloud.context.store, &"uploads".into()).await?;
        let (mut versions, mut jobs) = (BTreeMap::new(), Vec::new());
        for region in regions {
            issued.note(&region.head.state);
            versions.extend(
                (region.head.slot > 0).then(|| (region.name.clone(), region.head.state.version)),
            );
            jobs.push((region.name.clone(), async move {
                let mut report = Report::new(accepts_loss);
                Ok((Box::pin(self.carry_region(region, lost, &mut report)).await?, report))
            }));
        }
        report.absorb(lost.cloud.side_by_side(theirs, jobs).await?);
        issued.version = issued.version.max(theirs.restored_version());
        issued.floors.inherit(theirs.history());
        let control = &Box::pin(self.carry_control(lost, &versions, author, &mut report)).await?;
        self.adopt_requests(lost.cloud, damage).await?;
        if let Some(newer) = authority.flatten() {
            authority::set_aside(&self.context.store).await?;
            authority::replace(&self.context.store, newer).await?;
        }
        authority::copy_marks(&lost.cloud.context.store, &self.context.store).await?;
        self.carry_notes(lost).await?;
        let audit_fault = Box::pin(self.adopt_audit(lost.cloud)).await?;
        let mut jobs = Vec::new();
        for (name, &version) in versions.iter().filter(|_| control.collection().is_some()) {
            jobs.push((name.clone(), async move {
                let mut report = Report::new(accepts_loss);
                self.check_rollbacks_were_made(control, name, version, &mut report).await?;
                Ok((self.carry_recoding(control, (lost.cloud, theirs), name).await?, report))
            }));
        }
        report.absorb(self.side_by_side(control, jobs).await?);
        Ok((report, if is_merged { theirs.restored_version() } else { 0 }, audit_fault))
    }

    /// A note that both stores have is newer in the lost one, unless this one has served.
    async fn carry_notes(&self, lost: &LostStore<'_>) -> Result<()> {
        let (own, theirs) = (&self.context.store, &lost.cloud.context.store);
        for folder in Kind::Notes.names().into_iter().map(Path::from) {
            let names = async |store: &Store| {
                let notes = store.list_where(&folder, is_note).await;
                notes.map(|notes| BTreeSet::from_iter(notes.into_iter().map(|note| note.location)))
            };
            let mut newer = names(theirs).await?;
            if lost.restored != RestoredStore::Copy {
                newer = &newer - &names(own).await?;
            }
            own.copy_from(theirs, newer).await?;
        }
        self.health.merge_from(&lost.cloud.health).await
    }

    async fn examine_regions(
        &self,
        own: &Control,
        lost: &LostStore<'_>,
        report: &mut Report,
    ) -> Result<Vec<LostRegion>> {
        let theirs = &lost.control.state;
        let mut names = BTreeSet::from_iter(&theirs.regions);
        if !report.carried.faults.is_empty() {
            // The slot that named a region may be the one that is lost.
            names.extend(&own.regions);
            names.extend(theirs.devices.values().flat_map(|device| &device.regions));
        }
        let mut jobs = Vec::new();
        for name in names {
            jobs.push((name.clone(), async move {
                let mut report = Report::new(true);
                Ok((Box::pin(self.examine_region(name, lost, &mut report)).await?, report))
            }));
        }
        let regions = report.absorb(lost.cloud.side_by_side(theirs, jobs).await?);
        Ok(regions.into_iter().flatten().collect())
    }

    async fn examine_control<'a>(
        &self,
        Tip { slot, state: own, .. }: &Tip<Control>,
        lost: &'a Cloud,
        report: &mut Report,
    ) -> Result<LostStore<'a>> {
        let audited = lost.audited_slots().await?;
        let Divergence { tip, common, fault } =
            self.control.compare(&lost.control).await.map_err(overtaken)?;
        if own.collection().is_some() && tip.state.collection().is_none() && fault.is_none() {
            return Err(other_cloud());
        }
        if let Some(fault) = fault.or(short_log("control", tip.slot, audited.control_slot)) {
            report.note_loss("revocations", fault)?;
        }
        if common.is_none() {
            report.note_loss("tokens", TOO_OLD)?;
        }
        self.note_signs_of_later_writes(lost, &tip.state, report).await?;
        let restored = if own.restored_version() > tip.state.restored_version() {
            RestoredStore::Successor
        } else if self.context.store.is_untouched_copy().await? {
            RestoredStore::Copy
        } else {
            RestoredStore::Snapshot
        };
        let is_superseded = own.merged_version() > tip.state.restored_version();
        let has_forked = common != Some(tip.slot.min(*slot));
        Ok(LostStore {
            cloud: lost,
            control: tip,
            common,
            audited,
            restored,
            is_superseded,
            has_forked,
        })
    }

    /// Takes the lost store's devices, keys and settings, and names its `regions`.
    async fn carry_control(
        &self,
        lost: &LostStore<'_>,
        regions: &BTreeMap<String, u64>,
        author: Author,
        report: &mut Report,
    ) -> Result<Control> {
        let (log, theirs) = (&lost.cloud.control, &lost.control.state);
        for _ in 0..ATTEMPTS {
            let own = self.control.refresh().await?;
            let common = self.control.compare(log).await.map_err(overtaken)?.common;
            let mut edited = self.edited_since(common, &own, lost).await.map_err(overtaken)?;
            if lost.is_superseded {
                edited.keep_settings_of(&own.state);
            }
            let edits = own.state.adopt(theirs, &edited);
            if common == Some(own.slot) {
                let end = log.leads_on_from(own.clone(), lost.control.slot).await?;
                if end.slot > own.slot
                    && !self.control.graft(&own, log, &end, Entry::default()).await?
                {
                    continue;
                }
            }
            let carried = &mut report.carried;
            for edit in edits {
                carried.devices += u64::from(edit.device().is_some());
                carried.keys += u64::from(matches!(edit, Edit::Key(..)));
            }
            if lost.restored == RestoredStore::Snapshot {
                carried.kept.extend(edited.devices().map(|name| format!("the device {name}")));
            }
            if lost.is_superseded {
                carried.kept.push("the settings and assignments of a later lost store".into());
            }
            let merge = |own: &Control| {
                let unnamed = regions.keys().filter(|name| !own.regions.contains(*name));
                let names = unnamed.filter(|name| theirs.regions.contains(*name)).cloned();
                Ok(own.adopt(theirs, &edited).into_iter().chain(names.map(Edit::Region)).collect())
            };
            let merged = self.edit(Some(author), merge).await?;
            Box::pin(self.carry_verdicts_of_revocations(lost, author)).await?;
            return Ok(merged);
        }
        Err(self.control.contended())
    }

    /// Logs the verdict of each revocation that was merged without its slot. A closed cloud's note of it
    /// may be in a backup, and would otherwise be logged again, against whoever has the name by then.
    async fn carry_verdicts_of_revocations(
        &self,
        lost: &LostStore<'_>,
        author: Author,
    ) -> Result<()> {
        let log = &lost.cloud.control;
        let common = self.control.compare(log).await.map_err(overtaken)?.common.unwrap_or(0);
        for number in log.floor().await?.max(common + 1)..=lost.control.slot {
            // What can't be read has been reported.
            let slots = match log.read(number, number).await {
                Err(Error::Damaged(_) | Error::Gone(_)) => continue,
                slots => slots?,
            };
            let Entry { verdict, subject, confirmed_unix_ms, .. } = &slots[0].entry;
            // Beside a node of 0.3.0, a closed cloud logs it as an open one does.
            let is_by_name =
                matches!(subject, Some(Subject::Revocation { .. } | Subject::KeyName(_)));
            let (Some(verdict), true) = (*verdict, is_by_name || confirmed_unix_ms.is_some())
            else {
                continue;
            };
            let since_slot = self.control.refresh().await?.slot;
            let ticket = Ticket { request: verdict.request, since_slot, author };
            // The time has a later merge carry it on.
            let confirmed_unix_ms = confirmed_unix_ms.or(Some(slots[0].unix_ms));
            let entry = |_: &Control| {
                Ok(Entry { verdict: Some(verdict), confirmed_unix_ms, ..Entry::default() })
            };
            self.append_entry(Some(ticket), entry).await?;
        }
        Ok(())
    }

    /// The lost store's certificate authority, if that is the one that tablets trust.
    async fn newer_authority(&self, lost: &LostStore<'_>) -> Result<Option<bytes::Bytes>> {
        let path = Path::from(AUTHORITY);
        let read = async |cloud: &Cloud| {
            authority::check_not_lost(&cloud.context.store).await?;
            let bytes = cloud.context.store.get(&path).await?;
            bytes
                .map(|bytes| cellsync_store::stored::digest(&path, &bytes).map(|_| bytes))
                .transpose()
        };
        let own = match read(self).await {
            Err(Error::Damaged(_)) => None,
            own => own?,
        };
        // A backup's may have been replaced since, and a node may have made one on a snapshot.
        match (own, read(lost.cloud).await) {
            (Some(_), Err(Error::Damaged(_))) => Ok(None),
            (Some(_), _) if lost.restored == RestoredStore::Successor => Ok(None),
            (own, theirs) => Ok(theirs?.filter(|theirs| own.as_ref() != Some(theirs))),
        }
    }
}

fn other_cloud() -> Error {
    Error::Conflict("the lost store belongs to another cloud".into())
}

/// Whether a fault of `verify` is about the audit, or a note of a request or a job.
fn is_of_notes(fault: &str) -> bool {
    fault
        .split(' ')
        .any(|word| ["audit/", "requests/", "jobs/"].iter().any(|folder| word.starts_with(folder)))
}
