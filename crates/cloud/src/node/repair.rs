//! Checking a whole store, and making one that was put back from a backup the true history.

use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, TryStreamExt, stream};

use super::Cloud;
use crate::api::{Restore, Restored, Verified};
use crate::control::Control;
use crate::region::Write;
use crate::{Error, Result};

/// A restore jumps to the time in milliseconds, times this. So it passes every version that an
/// earlier restore led to, unless a region made a million a second since. It lasts until 2248.
const VERSIONS_PER_MS: u64 = 1 << 10;
/// No restore has issued a version as high as this, so a device that reports one is wrong.
const IMPLAUSIBLE: u64 = 1 << 52;
/// Two leave a node half of its calls of the store for other work.
const PARALLEL_REGIONS: usize = 2;

impl Cloud {
    /// Writes every region anew, at a version above any that a lost history can have issued.
    pub async fn restore(&self, Restore { above }: Restore) -> Result<Restored> {
        if above >= IMPLAUSIBLE {
            return Err(Error::Invalid(format!("above must be less than {IMPLAUSIBLE}")));
        }
        let control = &self.control.refresh().await?.state;
        // A device may hold a region that began after the backup.
        let assigned = control.devices.values().flat_map(|device| &device.regions);
        let regions: BTreeSet<&String> = control.regions.iter().chain(assigned).collect();
        let reported = self.health.gather().await?.into_values().filter_map(|report| report.holds);
        let held = reported.filter(|&version| version < IMPLAUSIBLE).max().unwrap_or(0);
        let by_time = self.context.host.clock.unix_ms().saturating_mul(VERSIONS_PER_MS);
        let at_least = by_time.max(above.max(held) + 1);

        for region in &regions {
            if let Some(fault) = self.published_past_log(control, region).await? {
                return Err(Error::Conflict(format!(
                    "{fault}, so this copy of the store is not whole"
                )));
            }
        }
        let mut versions = BTreeMap::new();
        for region in regions {
            self.prepare(control, region, None).await?;
            let version = self.region(region).write(Write::Restore { at_least }).await?;
            tracing::warn!(region, version, "restored");
            versions.insert(region.clone(), version);
        }
        if control.collection().is_some() {
            self.publish_regions(control, &Vec::from_iter(versions.keys().cloned()), 0).await?;
        }
        Ok(Restored { versions })
    }

    /// Reads every log and all that is published, from the store and not from memory.
    pub async fn verify(&self) -> Result<Verified> {
        let mut found = Verified::default();
        let Some(tip) = noting_damage(self.control.verify(|_| Vec::new()).await, &mut found)?
        else {
            return Ok(found);
        };
        let (control, slots) = (&tip.0.state, tip.1);
        (found.regions, found.slots) = (control.regions.len() as u64, slots);
        if control.collection().is_some() {
            noting_damage(self.vectors(control)?.publisher.verify_epochs().await, &mut found)?;
        }
        let regions = stream::iter(Vec::from_iter(control.regions.iter().cloned()));
        let mut regions =
            regions.map(|region| self.verify_region(control, region)).buffered(PARALLEL_REGIONS);
        while let Some(Verified { slots, faults, .. }) = regions.try_next().await? {
            found.slots += slots;
            found.faults.extend(faults);
        }
        Ok(found)
    }

    async fn verify_region(&self, control: &Control, region: String) -> Result<Verified> {
        let mut found = Verified::default();
        let slots = noting_damage(self.region(&region).verify().await, &mut found)?;
        found.slots = slots.unwrap_or(0);
        if slots.is_some() && control.collection().is_some() {
            let publication = async {
                let mut faults = self.served(control, &region)?.publication.verify().await?;
                faults.extend(self.published_past_log(control, &region).await?);
                Ok(faults)
            };
            let faults = noting_damage(publication.await, &mut found)?;
            found.faults.extend(faults.into_iter().flatten());
        }
        Ok(found)
    }

    async fn published_past_log(&self, control: &Control, region: &str) -> Result<Option<String>> {
        if control.collection().is_none() {
            return Ok(None);
        }
        let served = self.served(control, region)?;
        let published = served.publication.published(u64::MAX).await?.slot;
        let logged = served.log().head().await?.slot;
        let fault =
            format!("{region} has published slot {published}, but its log ends at {logged}");
        Ok((published > logged).then_some(fault))
    }
}

fn noting_damage<T>(outcome: Result<T>, found: &mut Verified) -> Result<Option<T>> {
    match outcome {
        Err(Error::Damaged(fault)) => {
            found.faults.push(fault);
            Ok(None)
        }
        outcome => outcome.map(Some),
    }
}
