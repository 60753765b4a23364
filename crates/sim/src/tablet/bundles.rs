//! Seeding from a file on a stick, by the calls that `Device::open` and `Device::seed` make.

use std::path::Path;
use std::sync::Arc;

use anyhow::{Result, ensure};
use cellsync::{Engine, Error, SyncOptions};
use cellsync_host::{Disk, MemoryDisk};
use cellsync_replica::BundleHead;

use super::Tablet;
use crate::faults::Fault;

const FILE: &str = "/stick/bundle";

impl Tablet {
    /// Offers its bundle. Only a folder that has never been used may fail for it, and with a reason.
    pub(super) fn seed(&mut self, engine: &Engine) -> Result<()> {
        let Some(bundle) = &self.bundle else { return Ok(()) };
        let BundleHead { region, manifest, .. } = BundleHead::of(bundle)?;
        let (sim, before) = (&self.world.sim, engine.status());
        let ((stick, is_sound), faults) = (self.stick(bundle)?, self.disk.counters().faults);
        self.seeded.insert((region.clone(), manifest.version));
        self.world.model(&region).given_old_replica(&self.name);
        let outcome = engine.seed_from(&*stick, Path::new(FILE), None);
        let after = engine.status();
        if after.versions != before.versions {
            sim.record(Fault::Seeded);
        }
        let is_foreign =
            !before.regions.contains(&region) || sim.has_injected(Fault::CloudRestored);
        let has_failing_disk = self.disk.counters().faults > faults || self.outage.is_some();
        let Err(error) = outcome else {
            let has_reason = is_foreign || self.has_small_disk || has_failing_disk || !is_sound;
            let is_shown = after.last_error != before.last_error;
            let is_damaged = self.may_have_index_damage() || self.log_damage.is_some();
            ensure!(
                !is_shown || has_reason || is_damaged,
                "{} can't take its bundle: {:?}",
                self.name,
                after.last_error
            );
            return Ok(());
        };
        let has_reason = match error {
            Error::Mismatch(_) => is_foreign,
            Error::DiskFull | Error::RegionTooLarge(_) => self.has_small_disk,
            Error::Invalid(_) => !is_sound,
            _ => has_failing_disk,
        };
        let is_unused = before.pending == 0
            && before.count == 0
            && self.acknowledged.values().all(|&version| version == 0);
        // Then nothing is at stake, and the app does without the bundle.
        ensure!(has_reason && is_unused, "{} doesn't open: {error}", self.name);
        Ok(())
    }

    /// Offers its bundle while its loops run. The checks of its view and its writes judge the result.
    pub(super) async fn seed_while_open(&mut self, engine: &Engine) -> Result<()> {
        let Some(bundle) = &self.bundle else { return Ok(()) };
        let BundleHead { region, manifest, .. } = BundleHead::of(bundle)?;
        let (sim, (stick, is_sound)) = (self.world.sim.clone(), self.stick(bundle)?);
        self.seeded.insert((region.clone(), manifest.version));
        self.world.model(&region).given_old_replica(&self.name);
        let before = engine.status().versions;
        let options = SyncOptions::within(sim.millis(10..5000));
        match engine.seed_in_turn(stick, FILE.into(), options).await {
            Ok(after) if after.versions != before => sim.record(Fault::Seeded),
            Err(Error::Invalid(cause)) => {
                ensure!(!is_sound, "{} can't take its bundle: {cause}", self.name);
            }
            _ => {}
        }
        Ok(())
    }

    /// A stick with the bundle, and whether the file is there and sound.
    fn stick(&self, bundle: &[u8]) -> Result<(Arc<MemoryDisk>, bool)> {
        let (sim, stick, path) = (&self.world.sim, MemoryDisk::new(0), Path::new(FILE));
        if sim.injects(Fault::BundleGone, 0.1) {
            return Ok((stick, false));
        }
        stick.create_dir_all(Path::new("/stick"))?;
        let file = stick.create(path)?;
        file.write_at(0, bundle)?;
        if !sim.injects(Fault::BundleDamaged, 0.1) {
            return Ok((stick, true));
        }
        let bit = sim.range(0..8 * bundle.len() as u64);
        if sim.chance(0.5) {
            file.set_size(bit / 8)?
        } else {
            stick.flip_bit(path, bit)?
        }
        Ok((stick, false))
    }
}
