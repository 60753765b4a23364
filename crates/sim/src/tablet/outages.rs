//! Files of the capture log that are out of reach for a while, and whose writes must not be lost.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use cellsync::ErrorKind;
use cellsync_host::Disk;
use cellsync_host::files::if_found;

use super::faults::LOG_FOLDER;
use super::{SYNC_TIME, Tablet};
use crate::faults::Fault;
use crate::model::Tag;
use crate::payload::Payload;
use crate::world::REGIONS;

/// An add waits for an hour behind an unreadable add of its key, which the feed is owed first.
const WAIT_FOR_EARLIER_ADD: Duration = Duration::from_secs(3601);

pub(super) enum Outage {
    /// The file has another name.
    Away(PathBuf),
    /// A sector of the file gives read errors.
    Unreadable(PathBuf),
}

fn away(path: &Path) -> PathBuf {
    path.with_added_extension("away")
}

impl Tablet {
    /// Says whether there was a file to take. The disk must have no fault waiting.
    pub(super) fn begin_outage(&mut self, fault: Fault) -> Result<bool> {
        let world = self.world.clone();
        if self.outage.is_some() || self.bad_sector().is_some() {
            return Ok(false);
        }
        let is_away = world.sim.chance(0.5);
        let is_target = |path: &str| match is_away {
            true => path.ends_with(".log"),
            false => path.starts_with(LOG_FOLDER),
        };
        let Some((path, bit)) = world.pick_bit(&self.disk, is_target) else { return Ok(false) };
        world.sim.record(fault);
        self.may_miss_log = true;
        self.note_missed(&path)?;
        self.outage = Some(if is_away {
            self.rename(&path, &away(&path))?;
            Outage::Away(path)
        } else {
            self.disk.break_sector(&path, bit / 8)?;
            Outage::Unreadable(path)
        });
        Ok(true)
    }

    pub(super) fn end_outage(&mut self) -> Result<()> {
        if self.armed.is_some() {
            // That fault is meant for the device's own calls.
            return Ok(());
        }
        let Some(outage) = self.outage.take() else { return Ok(()) };
        self.world.sim.trace(format_args!("{} can read its log again", self.name));
        match &outage {
            Outage::Away(path) => self.rename(&away(path), path)?,
            // Upkeep may have removed a file of which it needed nothing.
            Outage::Unreadable(path) => _ = if_found(self.disk.mend_sectors(path))?,
        }
        let (Outage::Away(path) | Outage::Unreadable(path)) = outage;
        self.note_missed(&path)
    }

    fn note_missed(&mut self, path: &Path) -> Result<()> {
        if let Some(file) = if_found(self.disk.open(path))? {
            self.missed.extend(Payload::tags_in(&file.map(0..file.size()?)?));
        }
        Ok(())
    }

    /// Whether the app has deleted a capture that has been out of reach, and has used its key again.
    pub(super) fn is_withdrawn(&self, id: &str, tag: Tag) -> bool {
        let is_replaced = |region: &&str| self.world.model(region).is_added_again(id, tag);
        self.missed.contains(&tag) && REGIONS.iter().any(is_replaced)
    }

    fn rename(&self, from: &Path, to: &Path) -> Result<()> {
        self.disk.rename(from, to)?;
        Ok(self.disk.sync_dir(to.parent().context("a file has a folder")?)?)
    }

    /// Opens the device and runs its upkeep during an outage, and for no longer.
    pub(super) fn live_without_log(&mut self) -> Result<()> {
        if !self.begin_outage(Fault::LogOutOfReach)? {
            return Ok(());
        }
        if let Some(engine) = self.engine()? {
            (0..self.world.sim.range(0..4)).for_each(|_| drop(engine.maintain()));
        }
        self.stop();
        self.end_outage()
    }

    fn bad_sector(&self) -> Option<&PathBuf> {
        self.log_damage.as_ref()?.unreadable.as_ref()
    }

    /// Whether the disk may refuse a write to `id` just now.
    pub(super) fn may_be_unreadable(&self, id: &str) -> bool {
        self.outage.is_some() || (self.bad_sector().is_some() && self.is_near_log_damage(id))
    }

    /// How many writes a sync may leave pending, because the disk doesn't give them.
    pub(super) fn most_unreadable_writes(&self) -> u64 {
        if self.outage.is_some() {
            return u64::MAX;
        }
        let is_hit = |id: &str| self.may_be_unreadable(id);
        REGIONS.iter().map(|region| self.world.model(region).count_writes(is_hit) as u64).sum()
    }

    /// A sector that stays bad may fail one sync, and holds up no write of another key.
    pub async fn sync_past_a_bad_sector(&mut self) -> Result<()> {
        if self.bad_sector().is_none() {
            return Ok(());
        }
        let engine = self.healthy_engine()?;
        if let Err(error) = self.sync(&engine, SYNC_TIME).await? {
            ensure!(error.kind() == ErrorKind::Storage, "{} fails to sync: {error}", self.name);
        }
        self.catch_up().await.context("past a bad sector")?;
        let unsent = self.unsent_ids();
        if !unsent.is_empty() && unsent.iter().all(|id| self.follows_an_unreadable_add(id)) {
            self.finish_upkeep(&engine)?;
            self.world.sim.rest(WAIT_FOR_EARLIER_ADD).await;
            self.finish_upkeep(&engine)?;
            self.catch_up().await.context("an hour past a bad sector")?;
        }
        let unsent = self.unsent_ids();
        ensure!(unsent.is_empty(), "a bad sector holds up {unsent:?}");
        self.end_bad_sector()
    }

    /// Whether an add of `id` lay around the bad sector, and the app has used its key again since.
    fn follows_an_unreadable_add(&self, id: &str) -> bool {
        let mut near = self.log_damage.iter().flat_map(|damage| Payload::tags_in(&damage.around));
        near.any(|tag| {
            REGIONS.iter().any(|region| self.world.model(region).is_added_again(id, tag))
        })
    }

    fn unsent_ids(&self) -> Vec<String> {
        let mut ids = Vec::new();
        for region in REGIONS {
            let model = self.world.model(region);
            ids.extend(model.unsent_captures(&self.name).map(|(id, _)| id.to_owned()));
        }
        ids
    }

    /// The sector can be read again, and then nothing in it may be lost. Or the drive puts a blank
    /// one in its place.
    pub fn end_bad_sector(&mut self) -> Result<()> {
        let Some(damage) = &mut self.log_damage else { return Ok(()) };
        let Some(path) = damage.unreadable.take() else { return Ok(()) };
        let Some(file) = if_found(self.disk.open(&path))? else { return Ok(()) };
        if self.world.sim.chance(0.5) {
            self.missed.extend(Payload::tags_in(&std::mem::take(&mut damage.around)));
            return Ok(self.disk.mend_sectors(&path)?);
        }
        let mut bytes = vec![0; file.size()? as usize];
        file.salvage_at(0, &mut bytes)?;
        if file.has_bad_sectors() {
            file.write_at(0, &bytes)?;
            file.sync()?;
        }
        Ok(())
    }
}
