//! Files of the capture log that are out of reach for a while, and whose writes must not be lost.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use cellsync::ErrorKind;
use cellsync_host::Disk;
use cellsync_host::files::if_found;

use super::faults::{INDEX_FOLDER, LOG_FOLDER};
use super::{SYNC_TIME, Tablet};
use crate::faults::Fault;
use crate::model::Tag;
use crate::payload::Payload;
use crate::world::REGIONS;

pub(super) enum Outage {
    /// The file has another name, though the device may still append to it. These were its bytes.
    Away(PathBuf, Vec<u8>),
    /// A sector of the file gives read errors. These were its bytes.
    Unreadable(PathBuf, Vec<u8>),
    /// Some reads of any file fail, as through a loose contact.
    LooseContact,
}

pub(super) fn is_segment(path: &Path) -> bool {
    path.extension() == Some("log".as_ref())
}

fn away(path: &Path) -> PathBuf {
    path.with_added_extension("away")
}

impl Tablet {
    /// Begins or ends an outage under the running device.
    pub(super) fn inject_outage(&mut self) -> Result<()> {
        let sim = self.world.sim.clone();
        if let Some(outage) = &self.outage {
            if matches!(outage, Outage::LooseContact) || sim.chance(0.15) {
                self.end_outage()?;
            }
        } else if self.armed.is_some() || self.bad_sector().is_some() {
        } else if sim.plans(Fault::LogOutage, 0.02) {
            self.begin_outage(Fault::LogOutage)?;
        } else if sim.injects(Fault::ReadsFail, 0.01) {
            self.disk.fail_reads(1 << sim.range(0..7));
            self.outage = Some(Outage::LooseContact);
            self.damaged_indexes.insert(INDEX_FOLDER.into());
            self.may_miss_log = true;
        }
        Ok(())
    }

    /// Says whether there was a file to take. The disk must have no fault waiting.
    fn begin_outage(&mut self, fault: Fault) -> Result<bool> {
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
        self.may_miss_log |= is_segment(&path);
        let bytes = self.bytes_of(&path);
        self.missed.extend(Payload::tags_in(&bytes));
        self.outage = Some(if is_away {
            self.rename(&path, &away(&path))?;
            Outage::Away(path, bytes)
        } else {
            self.disk.break_sector(&path, bit / 8)?;
            Outage::Unreadable(path, bytes)
        });
        Ok(true)
    }

    pub(super) fn end_outage(&mut self) -> Result<()> {
        if self.armed.is_some() && matches!(self.outage, Some(Outage::Away(..))) {
            // That fault is meant for the device's own calls.
            return Ok(());
        }
        let Some(outage) = self.outage.take() else { return Ok(()) };
        self.world.sim.trace(format_args!("{} can read its log again", self.name));
        match &outage {
            Outage::Away(path, _) => {
                self.rename(&away(path), path)?;
                self.missed.extend(Payload::tags_in(&self.bytes_of(path)));
            }
            // Upkeep may have removed a file of which it needed nothing.
            Outage::Unreadable(path, _) => {
                if_found(self.disk.mend_sectors(path))?;
                self.missed.extend(Payload::tags_in(&self.bytes_of(path)));
            }
            Outage::LooseContact => {
                self.disk.fail_reads(0);
                self.damaged_indexes.insert(INDEX_FOLDER.into());
                self.missed.extend(self.own_captures());
            }
        }
        Ok(())
    }

    /// Empty if the file is gone.
    fn bytes_of(&self, path: &Path) -> Vec<u8> {
        let disk = if self.is_dead() { self.disk.copy(0) } else { self.disk.clone() };
        let bytes = disk.open(path).and_then(|file| file.map(0..file.size()?));
        bytes.unwrap_or_default().to_vec()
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
        self.log_damage.as_ref().filter(|damage| damage.is_unreadable).map(|damage| &damage.path)
    }

    /// Whether the disk may refuse some of the log just now. The journal has a second file.
    pub(super) fn has_unreadable_log(&self) -> bool {
        match &self.outage {
            Some(Outage::Away(..) | Outage::LooseContact) => true,
            Some(Outage::Unreadable(path, _)) => is_segment(path),
            None => self.bad_sector().is_some_and(|path| is_segment(path)),
        }
    }

    fn own_captures(&self) -> BTreeSet<Tag> {
        REGIONS.iter().flat_map(|region| self.world.model(region).captures_of(&self.name)).collect()
    }

    /// The captures that it may not have read since an outage. A loose contact fails the reads of any.
    pub(super) fn missed_captures(&self) -> BTreeSet<Tag> {
        match &self.outage {
            Some(Outage::LooseContact) => self.own_captures(),
            Some(Outage::Unreadable(path, _)) => {
                &self.missed | &Payload::tags_in(&self.bytes_of(path))
            }
            Some(Outage::Away(path, _)) => {
                &self.missed | &Payload::tags_in(&self.bytes_of(&away(path)))
            }
            _ if self.may_miss_log => self.missed.clone(),
            _ => BTreeSet::new(),
        }
    }

    /// Whether the disk may refuse a write to `id` just now.
    pub(super) fn may_be_unreadable(&self, id: &str) -> bool {
        match &self.outage {
            Some(Outage::Away(..)) => self.is_in_missing_file(id),
            Some(Outage::Unreadable(path, bytes)) => {
                self.has_key(bytes, id) || self.has_key(&self.bytes_of(path), id)
            }
            Some(Outage::LooseContact) => id.starts_with(&self.name),
            None => self.bad_sector().is_some() && self.is_near_log_damage(id),
        }
    }

    pub(super) fn is_in_missing_file(&self, id: &str) -> bool {
        let Some(Outage::Away(path, bytes)) = &self.outage else { return false };
        self.has_key(bytes, id) || self.has_key(&self.bytes_of(&away(path)), id)
    }

    /// How many writes a sync may leave pending.
    pub(super) fn most_writes_left_behind(&self) -> u64 {
        let is_hit = |id: &str| self.may_be_unreadable(id);
        let writes = REGIONS.iter().map(|region| self.world.model(region).count_writes(is_hit));
        // An end of the log that can't be read counts as one, whatever it has.
        writes.sum::<usize>() as u64 + u64::from(self.has_unreadable_log())
    }

    /// A sector that stays bad may fail one sync, and holds up no capture that lies elsewhere.
    pub async fn sync_past_a_bad_sector(&mut self) -> Result<()> {
        if self.bad_sector().is_none() {
            return Ok(());
        }
        let engine = self.healthy_engine()?;
        if let Err(error) = self.sync(&engine, SYNC_TIME).await? {
            ensure!(error.kind() == ErrorKind::Storage, "{} fails to sync: {error}", self.name);
        }
        self.catch_up().await.context("past a bad sector")?;
        let near = self.captures_near_log_damage();
        for region in REGIONS {
            let model = self.world.model(region);
            let held_up = model.unsent_captures(&self.name).find(|(_, tag)| !near.contains(tag));
            ensure!(held_up.is_none(), "a bad sector holds up {held_up:?}");
        }
        self.end_bad_sector()
    }

    /// The sector can be read again, and then nothing in it may be lost. Or the drive puts a blank
    /// one in its place.
    pub fn end_bad_sector(&mut self) -> Result<()> {
        let Some(damage) = &mut self.log_damage else { return Ok(()) };
        if !std::mem::take(&mut damage.is_unreadable) {
            return Ok(());
        }
        let path = damage.path.clone();
        if let Some(file) = if_found(self.disk.open(&path))? {
            let mut bytes = vec![0; file.size()? as usize];
            file.salvage_at(0, &mut bytes)?;
            if file.has_bad_sectors() && self.world.sim.chance(0.5) {
                self.world.sim.trace(format_args!("{}'s bad sector is blanked", self.name));
                file.write_at(0, &bytes)?;
                file.sync()?;
                self.release_damaged_captures();
                return Ok(());
            }
            self.disk.mend_sectors(&path)?;
        }
        self.log_damage = None;
        Ok(())
    }
}
