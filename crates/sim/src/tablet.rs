//! A tablet's machine, and what befalls it.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use cellsync::{Engine, Error, ErrorKind, Options, Tuning};
use cellsync_host::{Disk, Host, MemoryDisk};
use cellsync_replica::Bundle;
use futures::executor::block_on;

use crate::fate::{Calendar, Fault};
use crate::model::{Batch, Tag};
use crate::network::TabletLink;
use crate::process::Process;
use crate::witness::Witness;
use crate::world::{Payload, REGIONS, World};

const FOLDER: &str = "/tablet";
const LOG_FOLDER: &str = "/tablet/captures";
const INDEX_FOLDER: &str = "/tablet/index";
const RESERVE_BYTES: u64 = 16 << 10;

pub(crate) struct Tablet {
    pub world: Arc<World>,
    pub name: String,
    /// What the back office last asked for. It writes to the first.
    pub regions: Vec<&'static str>,
    /// Its token or its regions have changed, or may yet by a request that got no answer.
    pub is_reenrolled: bool,
    pub is_reassigned: bool,
    /// The highest version of each region that any answer has shown.
    pub acknowledged: BTreeMap<String, u64>,
    /// An index may have damage that no check has reached yet, so a search may miss a record.
    pub bruised: bool,
    /// What lay around the bit that has flipped in the capture log's folder, if one has.
    scar: Option<Bytes>,
    pub token: String,
    /// The cloud has confirmed that it revoked `token`.
    pub is_revoked: bool,
    pub witness: Arc<Witness>,
    /// When its disk last went back, unless it has synced since.
    pub rolled_back_at: Option<Duration>,
    /// The captures that were sent, though a disk that has gone back doesn't know it.
    pub forgotten_uploads: BTreeSet<Tag>,
    /// The regions and versions of the bundles that it has been given.
    pub seeded: BTreeSet<(String, u64)>,
    /// Its disk has been short of space, so it may have dropped the originals of ended captures.
    pub has_been_full: bool,
    /// It is offered at every start, as by an app that leaves its options alone.
    pub bundle: Option<Bundle>,
    disk: Arc<MemoryDisk>,
    has_small_disk: bool,
    has_opened: bool,
    backup: Option<Backup>,
    calendar: Arc<Calendar>,
    offline: Arc<AtomicBool>,
    /// A disk fault that is waiting for its write, and how many had struck before it.
    armed: Option<(Fault, u64)>,
    running: Option<(Engine, Process)>,
}

struct Backup {
    disk: Arc<MemoryDisk>,
    /// In each of the regions.
    taken: [Batch; REGIONS.len()],
    acknowledged: BTreeMap<String, u64>,
    /// The captures that it knows to have been sent.
    uploads: BTreeSet<Tag>,
}

impl Tablet {
    pub fn new(
        world: &Arc<World>,
        name: String,
        regions: Vec<&'static str>,
        token: String,
    ) -> Tablet {
        Tablet {
            world: world.clone(),
            witness: Witness::new(world, &name),
            name,
            regions,
            is_reenrolled: false,
            is_reassigned: false,
            acknowledged: BTreeMap::new(),
            bruised: false,
            scar: None,
            token,
            is_revoked: false,
            rolled_back_at: None,
            forgotten_uploads: BTreeSet::new(),
            seeded: BTreeSet::new(),
            has_been_full: false,
            bundle: None,
            disk: MemoryDisk::new(world.fate.seed()),
            has_small_disk: false,
            has_opened: false,
            backup: None,
            calendar: Calendar::new(&world.fate),
            offline: Arc::default(),
            armed: None,
            running: None,
        }
    }

    /// The running device, started first if it has died. Only a failing disk may keep it down.
    pub fn engine(&mut self) -> Result<Option<Engine>> {
        if let Some((fault, _)) = self.armed.take_if(|armed| self.disk.counters().faults > armed.1)
        {
            self.world.fate.count(fault);
        }
        if self.is_dead() {
            self.crash()?;
        }
        if self.running.is_none() {
            let faults = self.disk.counters().faults;
            match self.start() {
                Ok(running) => (self.running, self.has_opened) = (Some(running), true),
                Err(error) => {
                    // A folder that was never set up has nothing to search or to send.
                    let has_no_room = error.kind() == ErrorKind::DiskFull && !self.has_opened;
                    let is_excused = has_no_room || self.disk.counters().faults > faults;
                    ensure!(is_excused, "{} doesn't open: {error}", self.name);
                }
            }
        }
        Ok(self.running.as_ref().map(|(engine, _)| engine.clone()))
    }

    fn start(&mut self) -> cellsync::Result<(Engine, Process)> {
        let (world, fate, process) = (&self.world, &self.world.fate, Process::default());
        fate.note(format_args!("{} starts", self.name));
        let tail_records = fate.among(1..10) as usize;
        let tuning = Tuning {
            tail_records,
            max_tail_records: 2 * tail_records,
            segment_bytes: 256 << fate.among(0..6),
            retention: self.retention(),
            reserve_bytes: RESERVE_BYTES,
            poll_interval: fate.millis(500..5000),
            frame_writes: fate.among(1..6) as usize,
            ..Tuning::default()
        };
        let token = Some(self.token.clone());
        let options = Options { cloud: world.urls.clone(), token, tuning, ..Options::default() };
        let link = TabletLink {
            network: world.network.clone(),
            process: process.clone(),
            offline: self.offline.clone(),
            witness: self.witness.clone(),
            replies: Default::default(),
        };
        let engine = Engine::open(self.host(), Arc::new(link), Path::new(FOLDER), &options)?;
        if let Some(bundle) = &self.bundle {
            self.seeded.insert((bundle.region().into(), bundle.step().target.version));
            world.model(bundle.region()).given_old_replica(&self.name);
            let before = engine.status().versions;
            match block_on(engine.seed(bundle)) {
                Ok(()) if engine.status().versions != before => fate.count(Fault::Seeded),
                // It may have been reassigned, and an app that has no room can do without.
                Ok(()) | Err(Error::Mismatch(_) | Error::DiskFull) => {}
                Err(error) => return Err(error),
            }
        }
        if fate.chance(0.8) {
            let engine = engine.clone();
            process.spawn(async move {
                tokio::join!(biased; engine.upload_forever(), engine.download_forever(), engine.maintain_forever());
            });
        }
        *self.witness.engine.lock() = Some(engine.clone());
        Ok((engine, process))
    }

    /// How long it keeps a confirmed write.
    pub fn retention(&self) -> Duration {
        if self.world.forgetful { Duration::from_secs(5) } else { Tuning::default().retention }
    }

    fn host(&self) -> Host {
        let host = Host::simulated(self.disk.clone(), self.world.fate.seed());
        Host { clock: self.calendar.clone(), ..host }
    }

    /// Sets up the next faults.
    pub fn suffer(&mut self) -> Result<()> {
        let fate = self.world.fate.clone();
        self.calendar.maybe_jump(0.005);
        let is_offline = self.offline.load(Relaxed);
        let stays =
            if is_offline { fate.chance(0.95) } else { !fate.wills(Fault::TabletOffline, 0.03) };
        self.offline.store(is_offline == stays, Relaxed);

        if fate.wills(Fault::TabletDiskFull, 0.015) {
            self.disk.set_capacity(Some(self.disk.used_bytes() + fate.among(0..2 * RESERVE_BYTES)));
            (self.has_small_disk, self.has_been_full) = (true, true);
        } else if fate.chance(0.1) {
            self.disk.set_capacity(None);
            self.has_small_disk = false;
        }
        let disk_faults = [
            (Fault::TabletKilled, cellsync_host::Fault::Kill),
            (Fault::TabletPowerLost, cellsync_host::Fault::PowerLoss),
            (Fault::TabletWriteFailed, cellsync_host::Fault::Error),
            (Fault::TabletSyncFailed, cellsync_host::Fault::SyncError),
        ];
        for (fault, effect) in disk_faults {
            if self.armed.is_none() && fate.wills(fault, 0.04) {
                self.armed = Some((fault, self.disk.counters().faults));
                self.disk.inject(fate.among(0..30), effect);
            }
        }
        if let Some((_, process)) = &self.running
            && process.is_mid_call()
            && fate.strikes(Fault::TabletPaused, 0.03)
        {
            process.pause(fate.millis(500..20_000));
        }
        if self.has_opened && self.scar.is_none() && !self.bruised && fate.chance(0.03) {
            let taken = REGIONS.map(|region| self.world.model(region).now());
            let (disk, acknowledged) = (self.disk.copy(fate.seed()), self.acknowledged.clone());
            let uploads = &self.uploads() - &self.forgotten_uploads;
            self.backup = Some(Backup { disk, taken, acknowledged, uploads });
        }
        if fate.chance(0.02) { self.crash() } else { Ok(()) }
    }

    /// The captures that it has ever sent.
    pub fn uploads(&self) -> BTreeSet<Tag> {
        self.witness.uploads.lock().keys().copied().collect()
    }

    pub fn heal(&mut self) {
        self.offline.store(false, Relaxed);
        self.disk.set_capacity(None);
        if self.armed.is_some() {
            self.stop();
        }
    }

    pub fn stop(&mut self) {
        // The disk goes first, so that nothing is saved on the way out.
        self.disk.restart();
        self.armed = None;
        self.witness.note_departures();
        self.witness.engine.lock().take();
        if let Some((_, process)) = self.running.take() {
            process.kill();
        }
    }

    /// Ends the process, and perhaps harms the disk while it is down.
    fn crash(&mut self) -> Result<()> {
        let (world, fate) = (self.world.clone(), self.world.fate.clone());
        fate.note(format_args!("{} dies", self.name));
        self.stop();
        if fate.chance(0.3) {
            self.disk.lose_power();
        }
        let forget = |name: &str, since: [Batch; REGIONS.len()]| {
            for (region, since) in REGIONS.into_iter().zip(since) {
                world.model(region).forgot(name, since);
            }
        };
        let is_log = |path: &str| path.starts_with(LOG_FOLDER);
        if let Some(backup) = self.backup.take_if(|_| fate.strikes(Fault::TabletDiskOld, 0.1)) {
            forget(&self.name, backup.taken);
            (self.disk, self.acknowledged) = (backup.disk, backup.acknowledged);
            self.rolled_back_at = Some(fate.elapsed());
            self.forgotten_uploads = &self.uploads() - &backup.uploads;
        } else if fate.strikes(Fault::TabletDiskEmpty, 0.02) {
            forget(&self.name, [Batch::FIRST; _]);
            (self.disk, self.backup) = (MemoryDisk::new(fate.seed()), None);
            self.acknowledged.clear();
            self.has_opened = false;
        } else if self.has_opened && fate.strikes(Fault::IndexLost, 0.05) {
            replace_indexes(&self.disk, &MemoryDisk::new(0))?;
        } else if let Some(backup) =
            self.backup.as_ref().filter(|_| fate.strikes(Fault::IndexOld, 0.1))
        {
            replace_indexes(&self.disk, &backup.disk)?;
            self.acknowledged = backup.acknowledged.clone();
            REGIONS.iter().for_each(|region| world.model(region).given_old_replica(&self.name));
        } else if fate.wills(Fault::IndexBitFlipped, 0.2)
            && world.flip_bit(&self.disk, |path| path.starts_with(INDEX_FOLDER))?.is_some()
        {
            fate.count(Fault::IndexBitFlipped);
            self.bruised = true;
        } else if self.scar.is_none()
            && fate.wills(Fault::LogBitFlipped, 0.03)
            && let Some(around) = world.flip_bit(&self.disk, is_log)?
        {
            fate.count(Fault::LogBitFlipped);
            (self.scar, self.backup) = (Some(around), None);
            REGIONS.iter().for_each(|region| world.model(region).damaged(|id| self.is_hit(id)));
        }
        Ok(())
    }

    /// Whether a write to `id` lay around the bit that has flipped in the capture log.
    pub fn is_hit(&self, id: &str) -> bool {
        let Some(key) = id.strip_prefix(&format!("{}/", self.name)) else { return false };
        // The log has each key after its length.
        let key = [&[key.len() as u8], key.as_bytes()].concat();
        self.scar.iter().flat_map(|around| around.windows(key.len())).any(|window| window == key)
    }

    pub fn is_dead(&self) -> bool {
        self.disk.is_halted()
    }

    /// Makes a write, and says whether it returned. Only the disk excuses a failure.
    pub fn attempt<T>(&self, write: impl FnOnce() -> cellsync::Result<T>) -> Result<bool> {
        let faults = self.disk.counters().faults;
        let Err(error) = write() else { return Ok(true) };
        self.world.fate.note(format_args!("{} fails to write: {error}", self.name));
        let is_excused = match error.kind() {
            ErrorKind::Storage => self.is_dead() || self.disk.counters().faults > faults,
            ErrorKind::DiskFull => {
                self.world.fate.count(Fault::TabletDiskFull);
                self.has_small_disk
            }
            _ => false,
        };
        ensure!(is_excused, "{} refuses a good write: {error}", self.name);
        Ok(false)
    }

    /// Checks the tablet's own among `lost` captures. A flipped bit excuses the one that it hit, if
    /// the tablet still reports the damage.
    pub fn check_losses(&self, lost: &BTreeSet<(String, Tag)>) -> Result<()> {
        let own: Vec<_> = lost.iter().filter(|(id, _)| id.starts_with(&self.name)).collect();
        let is_hit =
            |tag| self.scar.as_ref().is_some_and(|around| Payload::tags_in(around).contains(tag));
        let reports = self.running.iter().flat_map(|(engine, _)| engine.status().damage).count();
        match own[..] {
            [] => {}
            [(id, tag)] if is_hit(tag) => ensure!(reports > 0, "the loss of {id} isn't reported"),
            _ => bail!("the cloud never got {own:?}"),
        }
        Ok(())
    }

    /// Stops the device and checks every byte of its folder.
    pub fn verify(&mut self) -> Result<()> {
        self.stop();
        let faults = Engine::verify(&self.host(), Path::new(FOLDER))?;
        let is_excused = |fault: &String| self.scar.is_some() && !fault.starts_with("index/");
        ensure!(faults.iter().all(is_excused), "{}'s folder is unsound: {faults:?}", self.name);
        Ok(())
    }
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
