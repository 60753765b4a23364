//! Carrying over what a lost store confirmed after the backup was taken: all that tablets wrote,
//! and all that the back office revoked, removed or set.

use std::collections::BTreeSet;

use cellsync_protocol::Digest;
use object_store::path::Path;

use super::carrier::Carrier;
use super::faults::Faults;
use super::lost_history::{LostHistory, Rollback};
use super::own_writes::OwnWrites;
use crate::api::{Action, Carried};
use crate::audit::Author;
use crate::control::{Control, Edit, Edited, LACKED_TOKENS};
use crate::error::overtaken;
use crate::log::Divergence;
use crate::node::Cloud;
use crate::node::verify::{lacks_log, short_log};
use crate::region::Head;
use crate::store::{AUTHORITY, Format};
use crate::{Error, Result};

impl Cloud {
    /// Reads and checks the lost logs before it writes anything. Returns their highest version too.
    pub(super) async fn carry_over(
        &self,
        lost: &Cloud,
        accept_loss: bool,
        author: Author,
    ) -> Result<(Carried, u64)> {
        if self.shares_store_with(lost).await? {
            return Err(Error::invalid("the lost store is the very one that is being restored"));
        }
        let mut faults = Faults::new(accept_loss);
        let audited = lost.audited_slots().await.unwrap_or_default();
        let Divergence { tip, common, fault } =
            self.control.compare(&lost.control).await.map_err(overtaken)?;
        let (own, theirs) = (&self.control.refresh().await?.state, &tip.state);
        let id = |control: &Control| control.collection().map(|collection| collection.id);
        let may_be_unread = fault.is_some() && id(theirs).is_none();
        if id(own).is_some() && id(own) != id(theirs) && !may_be_unread {
            return Err(Error::Conflict("the lost store belongs to another cloud".into()));
        }
        let mut regions = BTreeSet::from_iter(&theirs.regions);
        if let Some(fault) = fault.or(short_log("control", tip.slot, audited.control_slot)) {
            faults.check::<()>("revocations", Err(fault))?;
            regions.extend(&own.regions);
            regions.extend(theirs.devices.values().flat_map(|device| &device.regions));
        }
        let mut histories = Vec::new();
        for region in regions {
            let history = self.read_lost(own, region, (lost, theirs), &mut faults).await?;
            if let Some(history) = history.as_ref().filter(|history| history.fault.is_none()) {
                let reached = audited.region_slots.get(region).copied().unwrap_or(0);
                let fault = short_log(region, history.head.slot, reached);
                faults.check(&format!("the writes to {region}"), fault.map_or(Ok(()), Err))?;
            }
            histories.extend(history.map(|history| (region, history)));
        }
        let now_ms = self.context.host.clock.unix_ms();
        let restored = histories.iter().filter_map(|(_, history)| {
            history.backup.corrected_ms.or(Some(history.restored_ms).filter(|&date| date <= now_ms))
        });
        let restored_ms = restored.max().unwrap_or(0);
        let edited = match common {
            Some(common) => faults.check("tokens", self.edited_since(common, restored_ms).await)?,
            None => {
                let too_old = Error::Gone("the backup is older than the logs' retention".into());
                faults.check::<()>("tokens", Err(too_old))?;
                faults.check("tokens", self.edited_after_end_of(own, lost, tip.slot).await)?
            }
        };
        let edited = edited.unwrap_or_else(|| Edited::all_of(own));
        for region in own.regions.iter().filter(|region| !edited.regions.contains(*region)) {
            if self.region(region).head().await?.slot == 0 {
                faults.check::<()>("the backup's records", Err(lacks_log(region)))?;
            }
        }
        let versions = histories.iter().map(|(_, history)| history.head.state.version);
        let highest_version = versions.max().unwrap_or(0);

        self.context.store.keep_unrestored().await?;
        self.require_format(Format::Fourth).await?;
        // Before its tablets are let in, so that no capture reaches a region in the wrong mode.
        for (region, history) in histories.iter().filter(|(name, _)| !own.regions.contains(*name)) {
            self.region(region).carry_first_settings(history.settings()).await?;
        }
        let mut carried = Carried::default();
        for edit in own.adopt(theirs, &edited) {
            carried.devices += u64::from(edit.device().is_some());
            carried.keys += u64::from(matches!(edit, Edit::Key(hash, _) if hash != LACKED_TOKENS));
        }
        let mut control = self.edit(Some(author), |own| Ok(own.adopt(theirs, &edited))).await?;
        self.adopt_requests(lost).await?;
        faults.check("the certificates", self.adopt_authority(lost).await)?;
        for (region, history) in histories {
            if !control.regions.contains(region) {
                control = self.prepare(&control, region, None).await?;
            }
            self.carry_region(&control, region, history, &mut carried, &mut faults).await?;
        }
        Ok((Carried { faults: faults.found, ..carried }, highest_version))
    }

    /// Tablets trust the lost store's certificate authority, which may be newer than the backup.
    async fn adopt_authority(&self, lost: &Cloud) -> Result<()> {
        let (store, path) = (&self.context.store, Path::from(AUTHORITY));
        let is_damaged = match store.get_value::<()>(&path).await {
            Ok(Some(())) => return Ok(()),
            Err(Error::Damaged(_)) => true,
            absent => absent.map(|_| false)?,
        };
        let read = async {
            // That checks its digest.
            lost.context.store.get_value::<()>(&path).await?;
            lost.context.store.get(&path).await
        };
        match read.await.map_err(|error| Error::Damaged(error.to_string()))? {
            Some(authority) if is_damaged => store.put(&path, authority).await,
            Some(authority) => store.create(&path, authority).await.map(drop),
            None => Ok(()),
        }
    }

    /// Whether `other` is this very store under another name: then it shows what is written here.
    async fn shares_store_with(&self, other: &Cloud) -> Result<bool> {
        let probe = Path::from_iter(["probes", &Digest(self.context.host.random()).to_string()]);
        self.context.store.put_value(&probe, &()).await?;
        let is_shown = other.context.store.get(&probe).await?.is_some();
        self.context.store.delete(&probe).await?;
        Ok(is_shown)
    }

    /// What operators have changed here after the `common` slot. Edits from before the lost store
    /// was restored are the backup's.
    async fn edited_since(&self, common: u64, restored_ms: u64) -> Result<Edited> {
        let mut edited = Edited::default();
        for number in common + 1..=self.control.refresh().await?.slot {
            let slot = self.control.read(number, number).await?.remove(0);
            let is_carried = slot.entry.author.is_some_and(|by| by.action == Action::Restore);
            if !is_carried && slot.unix_ms >= restored_ms {
                edited.note(&slot.entry);
            }
        }
        Ok(edited)
    }

    /// The same by the date of the `lost` control log's `last` slot, if the two logs no longer meet.
    async fn edited_after_end_of(&self, own: &Control, lost: &Cloud, last: u64) -> Result<Edited> {
        let is_older = self.control.refresh().await?.slot < lost.control.floor().await?;
        if is_older && self.context.store.is_untouched_copy().await? {
            return Ok(Edited::default());
        }
        let (floor, end_ms) =
            (self.control.floor().await?, lost.control.read(last, last).await?[0].unix_ms);
        if floor > 1 && self.control.read(floor, floor).await?[0].unix_ms >= end_ms {
            return Err(Error::Gone("the restored store has run past its log's retention".into()));
        }
        let mut edited = self.edited_since(floor - 1, end_ms).await?;
        // No wrong date may undo a new token. One that the lost store ended still ends.
        if self.context.store.has_had_nodes().await? {
            edited.keep_tokens_of(own);
        }
        Ok(edited)
    }

    /// Reads a region's lost history, and checks that its rollbacks can be made.
    async fn read_lost(
        &self,
        control: &Control,
        region: &str,
        (lost, lost_control): (&Cloud, &Control),
        faults: &mut Faults,
    ) -> Result<Option<LostHistory>> {
        let (what, now_ms) = (format!("the writes to {region}"), self.context.host.clock.unix_ms());
        let published = lost.last_published_slot(lost_control, region).await?;
        for (cloud, control) in [(self, control), (lost, lost_control)] {
            if control.collection().is_some() {
                cloud.served(control, region)?.note_skipped_rollbacks(u64::MAX).await?;
            }
        }
        let (own, has_had_nodes) = (self.region(region), self.context.store.has_had_nodes().await?);
        let history = LostHistory::read(&own, lost.region(region), has_had_nodes, now_ms).await;
        let Some(mut history) = faults.check(&what, history)? else { return Ok(None) };
        // A log that has lost its last slots looks whole.
        let end = history.head.slot;
        if published > end {
            let fault = format!("it has published slot {published}, but its log ends at {end}");
            history.fault.get_or_insert(Error::Damaged(fault));
        } else if end == 0 && lost_control.regions.contains(region) {
            history.fault.get_or_insert(lacks_log(region));
        } else if self.backup_goes_on_from(region, &history.head).await? {
            let fault = format!("its log ends at {end}, before the backup's does");
            history.fault.get_or_insert(Error::Damaged(fault));
        }
        faults.check(&what, history.fault.clone().map_or(Ok(()), Err))?;
        let served = control.collection().map(|_| self.served(control, region)).transpose()?;
        if let (Some(served), Some(rewind)) = (&served, &history.rewind)
            && !faults.check_rollback(region, served, rewind.base, history.fork).await?
        {
            history.rewind = None;
        }
        for (slot, Rollback { to, until }) in history.rollbacks.clone() {
            let can_be_made = match &served {
                _ if until <= to => true,
                Some(served) => faults.check_rollback(region, served, to, history.fork).await?,
                None => false,
            };
            if !can_be_made {
                history.rollbacks.remove(&slot);
            }
        }
        Ok(Some(history))
    }

    /// Whether the backup is known to have a slot that follows `end`. Once a node has run on it,
    /// such a slot may be that node's.
    async fn backup_goes_on_from(&self, region: &str, end: &Head) -> Result<bool> {
        let (log, next) = (self.region(region), end.slot + 1);
        let is_kept = (log.log().floor().await?..=log.head().await?.slot).contains(&next);
        if !is_kept || self.context.store.has_had_nodes().await? {
            return Ok(false);
        }
        let slot = log.log().read(next, next).await?.remove(0);
        Ok(slot.parent == end.digest && slot.writer != self.context.name)
    }

    /// It is 0 if that can't be read.
    async fn last_published_slot(&self, control: &Control, region: &str) -> Result<u64> {
        if control.collection().is_none() {
            return Ok(0);
        }
        match self.served(control, region)?.publication.published(u64::MAX).await {
            Err(Error::Damaged(_)) => Ok(0),
            published => Ok(published?.slot),
        }
    }

    async fn carry_region(
        &self,
        control: &Control,
        region: &str,
        lost: LostHistory,
        counts: &mut Carried,
        faults: &mut Faults,
    ) -> Result<()> {
        if lost.log.reads().await?.count().is_some() {
            self.region(region).note_lost_reader().await?;
        }
        let working = control.devices.iter().filter(|(_, device)| !device.is_revoked());
        let awaited = working.filter(|_| lost.lacks_recent_writes).map(|(name, _)| name.clone());
        let mut carrier = Carrier {
            region,
            log: self.region(region),
            served: control.collection().map(|_| self.served(control, region)).transpose()?,
            own: OwnWrites::after(lost.fork.slot, control.default_captures),
            awaited: awaited.collect(),
            commit_bytes: self.context.tuning.commit_bytes,
            lost,
            counts,
            faults,
        };
        // Running nodes may collect their own writes meanwhile.
        let outcome = carrier.run().await;
        faults.check(&format!("the uploads to {region}"), outcome).map(drop)
    }
}
