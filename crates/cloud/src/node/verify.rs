//! Checking a whole store.

use cellsync_admin::Verified;
use cellsync_store::log::{Floor, is_passed_over};
use cellsync_store::{AUTHORITY, Fault, SALT};
use serde::de::IgnoredAny;

use super::backup::{editions_of, log_of};
use super::closure::REVOCATIONS;
use super::{Cloud, authority};
use crate::audit::Copied;
use crate::control::Control;
use crate::{Error, Result};

/// What a check has found.
#[derive(Default)]
pub(super) struct Findings {
    regions: u64,
    slots: u64,
    pub faults: Vec<Fault>,
}

impl Cloud {
    /// Reads every log and all that is published, from the store and not from memory.
    pub async fn verify(&self) -> Result<Verified> {
        let Findings { regions, slots, faults } = self.examine_store().await?;
        Ok(Verified { regions, slots, faults: faults.into_iter().map(String::from).collect() })
    }

    /// [`Cloud::verify`], with the objects to blame.
    pub(super) async fn examine_store(&self) -> Result<Findings> {
        let (mut found, audited) = (Findings::default(), &self.audited_slots().await?);
        let Some(tip) = noting_damage(self.control.verify(|_| Vec::new()).await, &mut found)?
        else {
            return Ok(found);
        };
        let (control, slots) = (&tip.0.state, tip.1);
        (found.regions, found.slots) = (control.regions.len() as u64, slots);
        noting_damage(
            short_log("control", tip.0.slot, audited.control_slot).map_or(Ok(()), Err),
            &mut found,
        )?;
        let audit = noting_damage(self.audit.log.verify(|_| Vec::new()).await, &mut found)?;
        // Each release that names a history begins the audit before it takes a write.
        let has_served = control.history().is_some() && control.collection().is_some();
        if has_served && audit.is_some_and(|(tip, _)| tip.slot == 0) {
            found.faults.push("all of audit/ is missing".into());
        }
        noting_damage(self.context.store.verify_identity().await, &mut found)?;
        for name in [SALT, AUTHORITY, crate::file_store::FILES_IDENTITY] {
            // That checks its digest.
            noting_damage(self.context.store.get_value::<()>(&name.into()).await, &mut found)?;
        }
        noting_damage(authority::check_not_lost(&self.context.store).await, &mut found)?;
        for path in self.context.store.list_digests(&REVOCATIONS.into()).await? {
            noting_damage(self.context.store.get_value::<IgnoredAny>(&path).await, &mut found)?;
        }
        found.faults.extend(self.verify_requests().await?);
        for log in ["control", "audit", "epochs"] {
            found.faults.extend(self.damaged_floors(log).await?);
        }
        if control.collection().is_some() {
            noting_damage(self.vectors(control)?.publisher.verify_epochs().await, &mut found)?;
        }
        let job =
            |name: &String| (name.clone(), self.verify_region(control, audited, name.clone()));
        let jobs = control.regions.iter().map(job).collect();
        for Findings { slots, faults, .. } in self.side_by_side(control, jobs).await? {
            found.slots += slots;
            found.faults.extend(faults);
        }
        Ok(found)
    }

    async fn verify_region(
        &self,
        control: &Control,
        audited: &Copied,
        region: String,
    ) -> Result<Findings> {
        let mut found = Findings::default();
        let slots = noting_damage(self.region(&region).verify().await, &mut found)?;
        found.slots = slots.unwrap_or(0);
        if control.collection().is_some() {
            let publication = async {
                let faults = self.served(control, &region)?.publication.verify().await?;
                match slots.is_some() && faults.iter().all(|fault| is_passed_over(fault)) {
                    true => self.check_publishable(control, &region).await.map(|()| faults),
                    false => Ok(faults),
                }
            };
            let faults = noting_damage(publication.await, &mut found)?;
            found.faults.extend(faults.into_iter().flatten());
        }
        if slots.is_some() && found.faults.is_empty() {
            let end = self.region(&region).head().await?.slot;
            let reached = audited.region_slots.get(&region).copied().unwrap_or(0);
            let fault = (end == 0).then(|| lacks_log(&region)).or(short_log(&region, end, reached));
            noting_damage(fault.map_or(Ok(()), Err), &mut found)?;
        }
        found.faults.extend(self.region(&region).verify_conflicts().await?);
        for log in [log_of(&region), editions_of(&region)] {
            found.faults.extend(self.damaged_floors(&log).await?);
        }
        Ok(found)
    }

    async fn damaged_floors(&self, log: &str) -> Result<Vec<Fault>> {
        Floor::new(self.context.store.clone(), &log.into()).verify().await
    }

    /// How far the audit has read each log. A damaged one says nothing.
    pub(super) async fn audited_slots(&self) -> Result<Copied> {
        match self.audit.log.refresh().await {
            Err(Error::Damaged(_)) => Ok(Copied::default()),
            tip => Ok(tip?.state.clone()),
        }
    }

    /// Checks that a region's log and its publication fit together.
    pub(super) async fn check_publishable(&self, control: &Control, region: &str) -> Result<()> {
        if control.collection().is_none() {
            return Ok(());
        }
        let served = self.served(control, region)?;
        let published = served.publication.published(u64::MAX).await?.slot;
        let logged = served.log().head().await?.slot;
        if published > logged {
            return Err(Error::damaged(format!(
                "{region} has published slot {published}, but its log ends at {logged}"
            )));
        }
        served.publication.verify_unpublished(&served.replay, logged).await
    }
}

/// The fault of a log that ends before the slot that the audit has `reached` in it.
pub(super) fn short_log(name: &str, end: u64, reached: u64) -> Option<Error> {
    let fault =
        format!("the audit has read slot {reached} of the {name} log, but that ends at {end}");
    (reached > end).then_some(Error::damaged(fault))
}

/// The fault of a region that the control log names, and whose own log is empty.
pub(super) fn lacks_log(region: &str) -> Error {
    Error::damaged(format!(
        "the log of {region} is missing, unless an earlier release made that region and no write \
         to it has ever succeeded"
    ))
}

fn noting_damage<T>(outcome: Result<T>, found: &mut Findings) -> Result<Option<T>> {
    match outcome {
        Err(Error::Damaged(fault)) => {
            found.faults.push(fault);
            Ok(None)
        }
        outcome => outcome.map(Some),
    }
}
