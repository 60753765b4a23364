//! A first download from a file.

use cellsync_codec::Key;
use cellsync_protocol::split_capture_id;
use cellsync_replica::Bundle;

use crate::region::Region;
use crate::{Engine, Error, Result};

impl Engine {
    /// Installs a bundle's version of a region, unless the device is already as far. Call it before
    /// any sync. A region whose writes may have reached the cloud needs receipts that a bundle
    /// lacks: it is seeded only if it has no version yet, and claims one only after its next sync.
    pub async fn seed(&self, bundle: &Bundle) -> Result<()> {
        if bundle.collection() != self.collection() {
            return Err(Error::Mismatch("the bundle is of another collection".into()));
        }
        let regions = self.0.regions.load_full();
        let Some(region) =
            regions.assigned().iter().find(|region| *region.name == *bundle.region())
        else {
            let name = bundle.region();
            return Err(Error::Mismatch(format!(
                "the bundle is of region {name}, which is not this device's"
            )));
        };
        let version = Some(bundle.step().target.version);
        let held = region.standing()?.manifest.map(|manifest| manifest.version);
        // The replica may have been lost since a newer bundle, whose deletes were acknowledged.
        let seeded = region.state().table.ledger().seeded;
        if held >= version || seeded > version {
            return Ok(());
        }
        if self.needs_receipts(region, bundle)? {
            return if held.is_none() {
                self.mend_and_install(region, bundle).await
            } else {
                Ok(())
            };
        }
        let outcome = match region.vouch_for(version) {
            Ok(()) => self.mend_and_install(region, bundle).await,
            failure => failure,
        };
        outcome.inspect_err(|_| _ = region.vouch_for(seeded))
    }

    /// Whether any of the region's local writes may have reached the cloud. A disk from a backup may
    /// not know, and then only one of their ids in the bundle can show it.
    fn needs_receipts(&self, region: &Region, bundle: &Bundle) -> Result<bool> {
        let state = region.state();
        let (has_writes, ledger) = (state.table.expects_receipts(), state.table.ledger());
        let has_uploaded = ledger.offered || ledger.confirmed > 0;
        drop(state);
        let is_written = |id: &str| {
            split_capture_id(id).is_some_and(|(owner, _)| owner == self.0.context.device)
                && region.state().table.newest(Key::of(id)).is_some()
        };
        Ok(has_writes && (has_uploaded || bundle.has_id(is_written)?))
    }

    async fn mend_and_install(&self, region: &Region, bundle: &Bundle) -> Result<()> {
        if self.install_bundle(region, bundle).await?.is_err() {
            // The replica, or what an earlier try staged, may have damage that nothing has found yet.
            while !region.scrub_replica(u64::MAX)? {}
            self.install_bundle(region, bundle).await??;
        }
        Ok(())
    }

    async fn install_bundle(
        &self,
        region: &Region,
        bundle: &Bundle,
    ) -> Result<cellsync_replica::Result<()>> {
        let step = bundle.step();
        let mut download = region.begin(step.clone())?;
        loop {
            self.0.context.reserve.admit(0)?;
            let part = match download.next(bundle).await {
                Ok(part) => part,
                Err(error) => return Ok(Err(error)),
            };
            let is_last = part.is_last();
            let outcome = region.install(&step, part, false)?;
            if is_last || outcome.is_err() {
                return Ok(outcome);
            }
        }
    }
}
