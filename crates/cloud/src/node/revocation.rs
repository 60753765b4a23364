//! Making sure that no write of a revoked caller lands after its revocation has returned.
//!
//! A commit picks its slot, checks its callers, and then creates the slot, which may take any time.
//! Once the [`LEASE`] is over no check passes, so filling each log's next slot stops all that did.
//!
//! In a closed cloud the next slots have the names of lost ones, which an operator may put back. So there
//! it asks the nodes, and fills only those that a write is on its way to.

use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, stream};
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use super::Cloud;
use super::access::LEASE;
use crate::control::{Control, Entry};
use crate::{Error, Result};

pub(crate) const SLOTS_UNDER_WAY_PATH: &str = "/peer/v2/slots-under-way";
const REGIONS_AT_ONCE: usize = 64;

/// The slots in which one node's writes may land with no further check of their callers.
#[derive(Serialize, Deserialize)]
pub(crate) struct SlotsUnderWay {
    control: BTreeSet<u64>,
    regions: BTreeMap<String, BTreeSet<u64>>,
}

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

    /// No write that is left out can land if the cloud was closed, or its caller revoked, a [`LEASE`] ago.
    pub async fn slots_under_way(&self) -> Result<SlotsUnderWay> {
        self.read_stored_evidence().await?;
        let control = self.control.refresh().await?;
        let slots = |name: &String| (name.clone(), self.region(name).slots_under_way());
        let regions = control.state.regions.iter().map(slots).filter(|(_, it)| !it.is_empty());
        Ok(SlotsUnderWay { control: self.control.slots_under_way(), regions: regions.collect() })
    }

    /// Overtakes any edit of a closed cloud's control log that is under way, and returns the regions
    /// in which a commit is.
    async fn find_stuck_commits(&self) -> Result<BTreeSet<String>> {
        let mut nodes = vec![self.slots_under_way().await?];
        for answer in self.cluster.ask_every(SLOTS_UNDER_WAY_PATH).await? {
            let refused = |_| Error::Unavailable(format!("a node answers {}", answer.status()));
            nodes.push(serde_json::from_slice(answer.body()).map_err(refused)?);
        }
        let tip = self.control.refresh().await?;
        if nodes.iter().any(|node| node.control.contains(&(tip.slot + 1))) {
            self.control.append(&tip, Entry::default(), Default::default()).await?;
        }
        let mut stuck = BTreeSet::new();
        for (name, slots) in Vec::from_iter(nodes.into_iter().flat_map(|node| node.regions)) {
            match self.region(&name).head().await {
                Ok(head) => stuck.extend(slots.contains(&(head.slot + 1)).then_some(name)),
                Err(Error::Damaged(_)) => {}
                Err(error) => return Err(error),
            }
        }
        Ok(stuck)
    }

    async fn shut_out(&self, mut regions: BTreeSet<String>) -> Result<()> {
        sleep(LEASE).await;
        // A node of 0.3.0 can't say what it has under way.
        if self.is_closed().await? && self.cluster.is_of_one_release() {
            let unknown =
                |cause| Error::Unavailable(format!("{cause}, so {}", may_still_land("a write")));
            regions = &regions & &Box::pin(self.find_stuck_commits()).await.map_err(unknown)?;
        }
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
