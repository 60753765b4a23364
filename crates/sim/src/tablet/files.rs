//! An app that saves, wants and reads files, while its disk, its power and its link fail.

use std::sync::atomic::Ordering::Relaxed;

use anyhow::{Result, ensure};
use cellsync::{Engine, FileName, MAX_TABLET_FILE_BYTES, SyncOptions};
use parking_lot::Mutex;

use super::{SYNC_TIME, Tablet};
use crate::faults::Fault;
use crate::model::{FileModel, Mode};

impl Tablet {
    /// Works until the faults end.
    pub async fn work_with_files(&mut self, model: &Mutex<FileModel>) -> Result<()> {
        let (world, sim) = (self.world.clone(), self.world.sim.clone());
        while !world.have_faults_ended() {
            sim.sleep_ms(0..1200).await;
            // Its disk comes back as it was. An empty one would rightly have lost its files.
            if self.is_dead() {
                self.stop();
                if sim.chance(0.3) {
                    sim.trace(format_args!("{} loses its power", self.name));
                    self.disk.lose_power();
                }
            }
            let Some(engine) = self.engine()? else { continue };
            self.strike_files()?;
            let any_name = sim.pick(model.lock().files.keys().copied());
            match (sim.range(0..8), any_name) {
                (0..2, _) => self.save_file(&engine, model)?,
                (2..4, Some(name)) => {
                    sim.trace(format_args!("{} wants {name}", self.name));
                    if self.attempt(0, || engine.want_files(&[name.to_string()]))? {
                        model.lock().wanted.insert((self.name.clone(), name));
                    }
                }
                (4, _) => drop(engine.sync_files(SyncOptions::within(sim.millis(0..4000))).await),
                (5, _) => self.add(&engine, 0.)?,
                (_, Some(name)) => drop(self.check_file(&engine, &mut model.lock(), name)?),
                (_, None) => {}
            }
        }
        Ok(())
    }

    fn strike_files(&mut self) -> Result<()> {
        let sim = self.world.sim.clone();
        let faults = [
            (Fault::TabletKilled, cellsync_host::Fault::Kill),
            (Fault::TabletPowerLost, cellsync_host::Fault::PowerLoss),
            (Fault::TabletWriteFailed, cellsync_host::Fault::Error),
            (Fault::TabletSyncFailed, cellsync_host::Fault::SyncError),
        ];
        if let Some((fault, effect)) = sim.pick(faults).filter(|&(fault, _)| sim.plans(fault, 0.2))
        {
            self.disk.inject(sim.range(0..8), effect);
            self.armed = Some((fault, self.disk.counters().faults));
        }
        self.offline.store(sim.plans(Fault::TabletOffline, 0.1), Relaxed);
        let is_replaceable =
            |path: &str| path.contains("files/cache") || path.contains("files/wanted");
        if sim.plans(Fault::IndexBitFlipped, 0.1)
            && let Some((path, bit)) = self.world.pick_bit(&self.disk, is_replaceable)
        {
            self.disk.flip_bit(&path, bit)?;
        }
        Ok(())
    }

    fn save_file(&mut self, engine: &Engine, model: &Mutex<FileModel>) -> Result<()> {
        let (region, maker) = (self.regions[0], Some(self.name.clone()));
        let (sim, shares) = (&self.world.sim, self.world.model(region).mode == Mode::Shares);
        let (name, bytes) =
            model.lock().invent(sim, MAX_TABLET_FILE_BYTES as u64, region, maker, shares);
        model.lock().file(name).is_saved = self.attempt(0, || engine.put_file(&bytes))?;
        Ok(())
    }

    /// Checks what it has under a name, and says whether it has anything.
    fn check_file(&self, engine: &Engine, model: &mut FileModel, name: FileName) -> Result<bool> {
        let Ok(Some(bytes)) = engine.file(&name.to_string()) else { return Ok(false) };
        let file = model.file(name);
        ensure!(bytes == file.bytes, "{} returns other bytes for {name}", self.name);
        let may_read = file.may_be_shared && self.regions.contains(&file.region);
        let is_own = file.maker.as_ref() == Some(&self.name);
        ensure!(may_read || is_own, "{} has read {name}, which isn't shared with it", self.name);
        Ok(true)
    }

    /// With no more faults, every file must leave it.
    pub async fn send_all_files(&mut self) -> Result<()> {
        let status = self.healthy_engine()?.sync_files(SyncOptions::within(SYNC_TIME)).await?;
        ensure!(status.pending_files == 0, "{} keeps files back: {status:?}", self.name);
        Ok(())
    }

    /// And it must get each file that it has wanted, if that is among those that are `shared` with it.
    pub async fn fetch_wanted_files(
        &mut self,
        model: &Mutex<FileModel>,
        shared: &[FileName],
    ) -> Result<()> {
        let engine = self.healthy_engine()?;
        let mut missing = Vec::new();
        // Damage to a part shows at its end, and damage to a whole file when that is read.
        for _ in 0..3 {
            self.send_all_files().await?;
            let model = &mut *model.lock();
            missing.clear();
            for name in Vec::from_iter(model.files.keys().copied()) {
                let is_due = model.wanted.contains(&(self.name.clone(), name))
                    && shared.contains(&name)
                    && self.regions.contains(&model.file(name).region)
                    // A power loss may take its own file from the cache, once that is confirmed.
                    && model.file(name).maker.as_ref() != Some(&self.name);
                if !self.check_file(&engine, model, name)? && is_due {
                    missing.push(name);
                }
            }
        }
        ensure!(missing.is_empty(), "{} never gets {missing:?}", self.name);
        Ok(())
    }
}
