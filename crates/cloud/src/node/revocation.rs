//! Making sure that no write of a revoked caller lands after its revocation has returned.
//!
//! A commit picks its slot, checks its callers, and then creates the slot, which may take any time.
//! Once the [`LEASE`] is over no check passes, so filling each log's next slot stops all that did.
//!
//! A closed cloud does so too, though those slots have the names of lost ones. So then only a restore opens it.

use std::collections::BTreeSet;

use futures::{StreamExt, stream};
use tokio::time::sleep;

use super::Cloud;
use super::access::LEASE;
use crate::control::{Control, Entry};
use crate::{Error, Result};

const REGIONS_AT_ONCE: usize = 64;

impl Cloud {
    /// Completes the revocation of the key with this id or name, which `control` has.
    pub async fn shut_out_key(&self, control: &Control, id_or_name: &str) -> Result<()> {
        self.shut_out(control.regions.iter().cloned().collect()).await?;
        for key in control.revoked_keys(id_or_name).filter(|_| control.collection().is_some()) {
            match self.vectors(control)?.publisher.overtake_proposal(key).await {
                Ok(()) | Err(Error::Damaged(_)) => {}
                Err(error) => {
                    tracing::warn!(%error, "a revocation could not stop a retrain under way");
                    return Err(may_still_land("a retrain"));
                }
            }
        }
        Ok(())
    }

    /// The same for the retired tokens of `devices`.
    pub async fn shut_out_tokens(&self, control: &Control, devices: &[&str]) -> Result<()> {
        let devices = devices.iter().filter_map(|&name| control.devices.get(name));
        let written = devices.flat_map(|device| device.write_regions());
        let existing = written.filter(|&region| control.regions.contains(region));
        self.shut_out(existing.cloned().collect()).await
    }

    /// In an open cloud the revocation's own slot overtakes the control log's edits.
    async fn overtake_closed_clouds_edits(&self) -> Result<()> {
        if self.is_closed().await? {
            let tip = self.control.refresh().await?;
            // If another writer takes the slot, that does as well.
            self.control.append(&tip, Entry::default(), Default::default()).await?;
        }
        Ok(())
    }

    async fn shut_out(&self, regions: BTreeSet<String>) -> Result<()> {
        sleep(LEASE).await;
        let unknown =
            |cause| Error::Unavailable(format!("{cause}, so {}", may_still_land("a write")));
        Box::pin(self.overtake_closed_clouds_edits()).await.map_err(unknown)?;
        let overtake = |region: String| async move {
            let error = self.region(&region).overtake_commits().await.err()?;
            tracing::warn!(region, %error, "a revocation could not stop the writes under way");
            // A damaged log would fail every revocation until it is restored.
            (!matches!(error, Error::Damaged(_))).then_some(region)
        };
        let failed: Vec<_> =
            stream::iter(regions).map(overtake).buffered(REGIONS_AT_ONCE).collect().await;
        match failed.into_iter().flatten().next() {
            None => Ok(()),
            Some(region) => Err(may_still_land(&format!("a write to {region}"))),
        }
    }
}

fn may_still_land(write: &str) -> Error {
    Error::Unavailable(format!(
        "the revocation holds, but {write} that was under way may still land: ask again"
    ))
}
