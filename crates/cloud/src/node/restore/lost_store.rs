//! Carrying over what a lost store confirmed after the backup was taken: all that tablets wrote,
//! and all that the back office revoked, removed or set.

use std::collections::BTreeSet;

use cellsync_protocol::Digest;
use object_store::path::Path;

use super::carrier::Carrier;
use super::lost_history::LostHistory;
use super::own_writes::OwnWrites;
use crate::api::Carried;
use crate::audit::Author;
use crate::control::{Control, Edit};
use crate::node::Cloud;
use crate::region::Write;
use crate::store::Format;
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
        let mut histories = Vec::new();
        for region in &theirs.regions {
            let history = self.read_lost(own, region, lost, &mut faults).await?;
            histories.extend(history.map(|history| (region, history)));
        }

        self.require_format(Format::Third).await?;
        // Before its tablets are let in, so that no capture reaches a region in the wrong mode.
        for (region, history) in histories.iter().filter(|(name, _)| !own.regions.contains(*name)) {
            let log = self.region(region);
            let state = &log.head().await?.state;
            if state.is_new || state.mode != history.head.state.mode {
                log.write(Write::Settings(history.settings())).await?;
            }
        }
        let mut carried = Carried::default();
        for edit in own.adopt(theirs, &edited) {
            carried.devices += u64::from(edit.device().is_some());
            carried.keys += u64::from(matches!(edit, Edit::Key(..)));
        }
        let mut control = self.edit(Some(author), |own| Ok(own.adopt(theirs, &edited))).await?;
        self.adopt_requests(lost).await?;
        for (region, history) in histories {
            if !control.regions.contains(region) {
                control = self.prepare(&control, region, None).await?;
            }
            self.carry_region(&control, region, history, &mut carried, &mut faults).await?;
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

    /// Reads a region's lost history, and checks that its rollbacks can be made.
    async fn read_lost(
        &self,
        control: &Control,
        region: &str,
        lost: &Cloud,
        faults: &mut Faults,
    ) -> Result<Option<LostHistory>> {
        let (what, now_ms) = (format!("the writes to {region}"), self.context.host.clock.unix_ms());
        let history = LostHistory::read(&self.region(region), lost.region(region), now_ms).await;
        let Some(mut history) = faults.check(&what, history)? else { return Ok(None) };
        faults.check(&what, history.fault.clone().map_or(Ok(()), Err))?;
        for (slot, to) in history.rollbacks.clone() {
            if !self.keeps_version(control, region, to, faults).await? {
                history.rollbacks.remove(&slot);
            }
        }
        Ok(Some(history))
    }

    /// Whether the store has all that a lost rollback to `version` needs. Its age doesn't matter:
    /// the rollback was made in time.
    async fn keeps_version(
        &self,
        control: &Control,
        region: &str,
        version: u64,
        faults: &mut Faults,
    ) -> Result<bool> {
        if control.collection().is_none() {
            return Ok(false);
        }
        let served = self.served(control, region)?;
        served.catch_up().await?;
        let kept = match served.publication.keeps(version, &served.replay).await? {
            true => Ok(()),
            false => Err(Error::Gone(format!("version {version} is no longer kept"))),
        };
        Ok(faults.check(&format!("the rollbacks of {region}"), kept)?.is_some())
    }

    async fn carry_region(
        &self,
        control: &Control,
        region: &str,
        lost: LostHistory,
        counts: &mut Carried,
        faults: &mut Faults,
    ) -> Result<()> {
        let working = control.devices.iter().filter(|(_, device)| !device.is_revoked());
        let awaited = working.filter(|_| lost.lacks_recent_writes).map(|(name, _)| name.clone());
        let rollbacks = Vec::from_iter(lost.rollbacks.values().copied());
        let mut carrier = Carrier {
            log: self.region(region),
            served: control.collection().map(|_| self.served(control, region)).transpose()?,
            own: OwnWrites::after(lost.fork.slot),
            awaited: awaited.collect(),
            commit_bytes: self.context.tuning.commit_bytes,
            lost,
            counts,
        };
        // Running nodes may collect their own writes, or a rollback's version, meanwhile.
        faults.check(&format!("the uploads to {region}"), carrier.run().await)?;
        for version in rollbacks {
            self.keeps_version(control, region, version, faults).await?;
        }
        Ok(())
    }
}
