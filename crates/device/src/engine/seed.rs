//! A first download from a file.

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
        let (step, standing) = (bundle.step(), region.standing()?);
        let needs_receipts = {
            let book = &region.state().book;
            (book.ledger().offered || book.ledger().confirmed > 0) && book.expects_receipts()
        };
        let held = standing.manifest.map(|manifest| manifest.version);
        if held >= Some(step.target.version) || (held.is_some() && needs_receipts) {
            return Ok(());
        }
        if !needs_receipts {
            region.state().book.edit_ledger().seeded = Some(step.target.version);
            region.save_ledger()?;
        }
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
            self.0.context.room.admit(0)?;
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
