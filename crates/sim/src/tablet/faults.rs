//! The faults of a tablet's process, disk, link and clock.

use std::collections::BTreeSet;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering::Relaxed;

use anyhow::{Context, Result};
use cellsync_host::{Disk, MemoryDisk};

use super::outages::{Outage, is_segment};
use super::{Backup, FOLDER, LogDamage, RESERVE_BYTES, Tablet};
use crate::faults::Fault;
use crate::model::{Batch, Tag};
use crate::payload::Payload;
use crate::world::REGIONS;

pub(super) const LOG_FOLDER: &str = "/tablet/captures";
pub(super) const INDEX_FOLDER: &str = "/tablet/index";
pub(super) const JOURNAL_FILES: [&str; 2] =
    ["/tablet/captures/@journal.a", "/tablet/captures/@journal.b"];
/// The extensions of the files that a record is read from.
const RECORD_FILES: [&str; 5] = ["anchors", "brief", "records", "tables", "texts"];
/// What one unreadable sector takes with it.
pub(super) const PAGE_BYTES: u64 = 4096;

impl Tablet {
    /// Sets up the next faults.
    pub fn inject_faults(&mut self) -> Result<()> {
        let sim = self.world.sim.clone();
        self.clock.maybe_jump(0.005);
        let is_offline = self.offline.load(Relaxed);
        let stays =
            if is_offline { sim.chance(0.95) } else { !sim.plans(Fault::TabletOffline, 0.03) };
        self.offline.store(is_offline == stays, Relaxed);

        if sim.plans(Fault::TabletDiskFull, 0.015) {
            self.disk.set_capacity(Some(self.disk.used_bytes() + sim.range(0..2 * RESERVE_BYTES)));
            (self.has_small_disk, self.has_been_full) = (true, true);
        } else if sim.chance(0.1) {
            self.disk.set_capacity(None);
            self.has_small_disk = false;
        }
        if !self.is_dead() {
            self.inject_outage()?;
        }
        let disk_faults = [
            (Fault::TabletKilled, cellsync_host::Fault::Kill),
            (Fault::TabletPowerLost, cellsync_host::Fault::PowerLoss),
            (Fault::TabletWriteFailed, cellsync_host::Fault::Error),
            (Fault::TabletSyncFailed, cellsync_host::Fault::SyncError),
        ];
        for (fault, effect) in disk_faults {
            if self.armed.is_none() && sim.plans(fault, 0.04) {
                self.armed = Some((fault, self.disk.counters().faults));
                self.disk.inject(sim.range(0..30), effect);
            }
        }
        let passing = Fault::ReadErrorPasses;
        if sim.favours(passing) && self.armed.is_none() && sim.plans(passing, 0.2) {
            self.armed = Some((passing, self.disk.counters().faults));
            self.disk.inject(sim.range(0..30), cellsync_host::Fault::PassingReadError);
        }
        if let Some((_, process)) = &self.running
            && process.is_mid_call()
            && sim.injects(Fault::TabletPaused, 0.03)
        {
            process.pause(sim.millis(500..20_000));
        }
        for fault in [Fault::OpenIndexBitFlipped, Fault::IndexSectorUnreadable] {
            if self.running.is_some() && !self.is_dead() && sim.plans(fault, 0.01) {
                self.damage_index(fault)?;
            }
        }
        if self.running.is_some()
            && self.armed.is_none()
            && sim.plans(Fault::IndexFileRemoved, 0.005)
        {
            self.damage_index(Fault::IndexFileRemoved)?;
        }
        if self.has_opened
            && self.log_damage.is_none()
            && self.outage.is_none()
            && !self.may_have_index_damage()
            && sim.chance(0.03)
        {
            let taken = REGIONS.map(|region| self.world.model(region).now());
            let (disk, acknowledged) = (self.disk.copy(sim.seed()), self.acknowledged.clone());
            self.backup = Some(Backup { disk, taken, acknowledged });
        }
        if sim.chance(0.02) { self.crash() } else { Ok(()) }
    }

    pub fn set_offline(&self, is_offline: bool) {
        self.offline.store(is_offline, Relaxed);
    }

    /// Ends every fault but a bad sector.
    pub fn heal(&mut self) -> Result<()> {
        self.offline.store(false, Relaxed);
        self.disk.set_capacity(None);
        self.has_small_disk = false;
        if self.armed.is_some() {
            self.stop();
        }
        self.end_outage()
    }

    /// Ends the process, and perhaps harms the disk while it is down.
    pub(super) fn crash(&mut self) -> Result<()> {
        let (world, sim) = (self.world.clone(), self.world.sim.clone());
        sim.trace(format_args!("{} dies", self.name));
        self.stop();
        if sim.chance(0.3) {
            self.disk.lose_power();
        }
        if matches!(self.outage, Some(Outage::LooseContact)) {
            self.end_outage()?;
        }
        if let Some(backup) = self.backup.take_if(|_| sim.injects(Fault::TabletDiskOld, 0.1)) {
            self.forget_writes(backup.taken);
            (self.disk, self.acknowledged, self.outage) = (backup.disk, backup.acknowledged, None);
            self.was_complete = false;
            self.damaged_indexes.clear();
            self.rolled_back_at = Some(sim.elapsed());
        } else if sim.injects(Fault::TabletDiskEmpty, 0.02) {
            self.empty_disk();
        } else if self.has_opened && sim.plans(Fault::LogOutOfReach, 0.1) {
            self.live_without_log()?;
        } else if self.has_opened && sim.injects(Fault::IndexLost, 0.05) {
            self.lose_indexes()?;
        } else if let Some(backup) =
            self.backup.as_ref().filter(|_| sim.injects(Fault::IndexOld, 0.1))
        {
            replace_indexes(&self.disk, &backup.disk)?;
            (self.acknowledged, self.was_complete) = (backup.acknowledged.clone(), false);
            REGIONS.iter().for_each(|region| world.model(region).given_old_replica(&self.name));
        } else if sim.plans(Fault::IndexBitFlipped, 0.2) {
            self.damage_index(Fault::IndexBitFlipped)?;
        } else if self.log_damage.is_none() && self.outage.is_none() {
            if sim.plans(Fault::JournalFileDamaged, 0.1) {
                return self.damage_journal();
            }
            let faults = [(Fault::LogBitFlipped, 0.03), (Fault::LogSectorUnreadable, 0.02)];
            if let Some((fault, _)) =
                faults.into_iter().find(|&(fault, odds)| sim.plans(fault, odds))
            {
                self.damage_log(fault)?;
            }
        }
        Ok(())
    }

    /// Harms one file of the journal. Nothing excuses a loss, as the other file has every write.
    fn damage_journal(&mut self) -> Result<()> {
        let world = self.world.clone();
        // A crash may have left the last writes in one file alone, until an open has copied them.
        if self.has_small_disk || self.engine()?.is_none() {
            return Ok(());
        }
        self.stop();
        let is_journal = |path: &str| JOURNAL_FILES.contains(&path);
        let Some((path, bit)) = world.pick_bit(&self.disk, is_journal) else { return Ok(()) };
        world.sim.record(Fault::JournalFileDamaged);
        match world.sim.range(0..3) {
            0 => self.disk.remove_file(&path)?,
            1 => self.disk.open(&path)?.set_size(bit / 8)?,
            _ => self.disk.flip_bit(&path, bit)?,
        }
        Ok(())
    }

    /// Flips a bit in the capture log's folder, or makes a sector there unreadable.
    fn damage_log(&mut self, fault: Fault) -> Result<()> {
        let world = self.world.clone();
        // A crash in the first save may have left a file missing or blank. The other must then be kept.
        let is_half = |(path, size): &(PathBuf, u64)| {
            let bytes = || self.disk.open(path).and_then(|file| file.map(0..*size));
            JOURNAL_FILES.iter().any(|it| path == Path::new(it))
                && bytes().is_ok_and(|bytes| bytes.iter().any(|&byte| byte != 0))
        };
        let has_both = self.disk.files().into_iter().filter(is_half).count() == JOURNAL_FILES.len();
        let is_target =
            |path: &str| path.starts_with(LOG_FOLDER) && (has_both || is_segment(path.as_ref()));
        let Some((path, bit)) = world.pick_bit(&self.disk, is_target) else { return Ok(()) };
        let length = if fault == Fault::LogBitFlipped { 1 } else { PAGE_BYTES };
        let (file, start) = (self.disk.open(&path)?, bit / 8 / length * length);
        let hit = start as usize..(start + length) as usize;
        let entries = entries_at(&file.map(0..file.size()?)?, hit);
        let captures = Payload::tags_in(&entries);
        match fault {
            Fault::LogBitFlipped => self.disk.flip_bit(&path, bit)?,
            _ => self.disk.break_sector(&path, start)?,
        }
        world.sim.record(fault);
        let is_unreadable = fault == Fault::LogSectorUnreadable;
        (self.log_damage, self.backup) =
            (Some(LogDamage { fault, path, entries, captures, is_unreadable }), None);
        if fault == Fault::LogBitFlipped {
            self.release_damaged_captures();
        } else {
            self.missed.extend(self.captures_near_log_damage());
        }
        Ok(())
    }

    pub(super) fn captures_near_log_damage(&self) -> BTreeSet<Tag> {
        self.log_damage.iter().flat_map(|damage| &damage.captures).copied().collect()
    }

    pub(super) fn release_damaged_captures(&self) {
        let near = self.captures_near_log_damage();
        REGIONS.iter().for_each(|region| self.world.model(region).damaged(&near));
    }

    /// Whether a write to `id` is in an entry that the damage in the capture log has hit.
    pub fn is_near_log_damage(&self, id: &str) -> bool {
        self.log_damage.as_ref().is_some_and(|damage| self.has_key(&damage.entries, id))
    }

    /// Whether these bytes of its log have a write to `id`.
    pub(super) fn has_key(&self, bytes: &[u8], id: &str) -> bool {
        let Some(key) = id.strip_prefix(&format!("{}/", self.name)) else { return false };
        // The log has each key after its length.
        let key = [&[key.len() as u8], key.as_bytes()].concat();
        bytes.windows(key.len()).any(|window| window == key)
    }

    pub(super) fn lose_indexes(&mut self) -> Result<()> {
        self.was_complete = false;
        replace_indexes(&self.disk, &MemoryDisk::new(0))
    }

    pub(super) fn empty_disk(&mut self) {
        self.forget_writes([Batch::FIRST; _]);
        (self.disk, self.backup) = (MemoryDisk::new(self.world.sim.seed()), None);
        self.acknowledged.clear();
        self.was_emptied = true;
        (self.has_opened, self.was_complete, self.outage) = (false, false, None);
        self.log_damage.iter_mut().for_each(|damage| damage.is_unreadable = false);
    }

    fn forget_writes(&self, since: [Batch; REGIONS.len()]) {
        for (region, since) in REGIONS.into_iter().zip(since) {
            self.world.model(region).forgot(&self.name, since);
        }
    }

    /// Flips a bit of an index, makes a sector of it unreadable, or removes one of its files.
    pub(super) fn damage_index(&mut self, fault: Fault) -> Result<()> {
        let Some((path, bit)) =
            self.world.pick_bit(&self.disk, |path| path.starts_with(INDEX_FOLDER))
        else {
            return Ok(());
        };
        match fault {
            Fault::IndexSectorUnreadable => self.disk.break_sector(&path, bit / 8)?,
            Fault::IndexFileRemoved => self.disk.remove_file(&path)?,
            _ => self.disk.flip_mapped_bit(&path, bit)?,
        }
        self.world.sim.record(fault);
        // Its path is the root, the device, `index`, the region and the index.
        self.damaged_indexes.insert(path.components().take(5).collect());
        if path.extension().is_some_and(|it| RECORD_FILES.iter().any(|kind| it == *kind)) {
            self.has_damaged_records = true;
            self.bad_record_files.extend((fault == Fault::IndexSectorUnreadable).then_some(path));
        }
        Ok(())
    }
}

/// The bytes of those entries of a `file` of the log that reach into `range`.
fn entries_at(file: &[u8], range: Range<usize>) -> Vec<u8> {
    let entry = |start: usize| {
        let &[b'C', b'S', b'D', _, ref length @ ..] = file[start..].first_chunk::<8>()? else {
            return None;
        };
        let end = file.len().min(start + u32::from_le_bytes(*length) as usize);
        (end > range.start).then(|| &file[start..end])
    };
    (0..file.len().min(range.end)).step_by(8).filter_map(entry).flatten().copied().collect()
}

/// Durably gives `disk` the indexes of `source`.
fn replace_indexes(disk: &MemoryDisk, source: &MemoryDisk) -> Result<()> {
    disk.set_capacity(None);
    disk.remove_dir_all(Path::new(INDEX_FOLDER))?;
    disk.sync_dir(Path::new(FOLDER))?;
    for (path, size) in source.files().into_iter().filter(|file| file.0.starts_with(INDEX_FOLDER)) {
        let folder = path.parent().context("a file has a folder")?;
        disk.create_dir_all(folder)?;
        let file = disk.create(&path)?;
        file.write_at(0, &source.open(&path)?.map(0..size)?)?;
        file.sync()?;
        disk.sync_dir(folder)?;
    }
    Ok(())
}
