//! A tablet: its disk, and the device that runs on it.

mod bundles;
mod checks;
mod copies;
mod faults;
mod files;
mod link;
mod observer;
mod outages;
mod queries;
mod scenarios;
mod workload;

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use cellsync::{Engine, ErrorKind, Options, Tuning};
use cellsync_host::{Disk, Host, MemoryDisk};
pub(crate) use checks::SYNC_TIME;
use tracing::{Instrument, info_span};
pub(crate) use workload::add_one;

use crate::env::balancer::BALANCER_URL;
use crate::env::clock::WallClock;
use crate::env::process::Process;
use crate::faults::Fault;
use crate::model::{Batch, Tag};
use crate::pages::Pages;
use crate::tablet::faults::INDEX_FOLDER;
use crate::tablet::link::TabletLink;
use crate::tablet::observer::LinkObserver;
use crate::tablet::outages::Outage;
use crate::world::{REGIONS, World};

const FOLDER: &str = "/tablet";
const RESERVE_BYTES: u64 = 16 << 10;

pub(crate) struct Tablet {
    pub world: Arc<World>,
    pub name: String,
    /// What the back office last asked for. It writes to the first.
    pub regions: Vec<&'static str>,
    former_homes: BTreeSet<&'static str>,
    /// Its token or its regions have changed, or may yet by a request that got no answer.
    pub is_reenrolled: bool,
    /// The highest version of each region that any answer has shown.
    pub acknowledged: BTreeMap<String, u64>,
    /// The indexes in these folders may have damage that no check has reached yet.
    damaged_indexes: BTreeSet<PathBuf>,
    /// Whether a fault that has really struck them since may have hit a record.
    has_damaged_records: bool,
    /// The folders in which a check has met such damage, if no answer has been complete since.
    lost_records_in: BTreeSet<PathBuf>,
    /// The files of records that have had a bad sector. Each open meets that again, until a change
    /// of the index has given the file up.
    bad_record_files: BTreeSet<PathBuf>,
    log_damage: Option<LogDamage>,
    outage: Option<Outage>,
    /// It may not have read its whole log since an outage began.
    may_miss_log: bool,
    /// That outage was under way when it opened, so it may not know the keys that it lacks.
    has_opened_in_outage: bool,
    /// The captures that were out of reach then.
    missed_at_open: BTreeSet<Tag>,
    /// The captures that have been out of reach since it last read its whole log.
    missed: BTreeSet<Tag>,
    pub token: String,
    /// When, in each region, the cloud confirmed that it had revoked `token`.
    revoked_at: Option<[Batch; REGIONS.len()]>,
    pub observer: Arc<LinkObserver>,
    /// When its disk last went back, unless it has synced since.
    pub rolled_back_at: Option<Duration>,
    /// A sync has returned since it last started, and since any restore. So it has its receipts.
    pub has_synced: bool,
    /// Its last answer covered everything, and it still has the same disk.
    was_complete: bool,
    /// The regions and versions of the bundles that it has been given.
    pub seeded: BTreeSet<(String, u64)>,
    /// Its disk has been short of space, so it may have dropped the originals of ended captures.
    pub has_been_full: bool,
    /// It is offered at every start, as by an app that leaves its options alone.
    pub bundle: Option<Bytes>,
    disk: Arc<MemoryDisk>,
    has_small_disk: bool,
    /// Its full disk refuses new folders and empty files too.
    names_need_room: bool,
    has_opened: bool,
    was_emptied: bool,
    /// Its next starts sync and check in the background, at the default intervals.
    has_default_pace: bool,
    backup: Option<Backup>,
    clock: Arc<WallClock>,
    offline: Arc<AtomicBool>,
    /// A disk fault that is waiting for its write, and how many had struck before it.
    armed: Option<(Fault, u64)>,
    /// How many had struck when it last opened.
    faults_at_open: u64,
    running: Option<(Engine, Process)>,
    /// A search whose pages its app is going through.
    pages: Option<Pages>,
}

/// The one time that a file in the capture log's folder was damaged.
struct LogDamage {
    fault: Fault,
    path: PathBuf,
    /// The entries that it has hit, as they were.
    entries: Vec<u8>,
    /// Their captures.
    captures: BTreeSet<Tag>,
    /// Whether a sector of the file can't be read just now.
    is_unreadable: bool,
}

struct Backup {
    disk: Arc<MemoryDisk>,
    /// In each of the regions.
    taken: [Batch; REGIONS.len()],
    acknowledged: BTreeMap<String, u64>,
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
            observer: LinkObserver::new(world, &name),
            name,
            regions,
            former_homes: BTreeSet::new(),
            is_reenrolled: false,
            acknowledged: BTreeMap::new(),
            damaged_indexes: BTreeSet::new(),
            has_damaged_records: false,
            lost_records_in: BTreeSet::new(),
            bad_record_files: BTreeSet::new(),
            log_damage: None,
            outage: None,
            may_miss_log: false,
            has_opened_in_outage: false,
            missed_at_open: BTreeSet::new(),
            missed: BTreeSet::new(),
            token,
            revoked_at: None,
            rolled_back_at: None,
            has_synced: false,
            was_complete: false,
            seeded: BTreeSet::new(),
            has_been_full: false,
            bundle: None,
            disk: MemoryDisk::new(world.sim.seed()),
            has_small_disk: false,
            names_need_room: world.sim.chance(0.5),
            has_opened: false,
            was_emptied: false,
            has_default_pace: false,
            backup: None,
            clock: WallClock::new(&world.sim),
            offline: Arc::default(),
            armed: None,
            faults_at_open: 0,
            running: None,
            pages: None,
        }
    }

    /// The running device, started first if it has died. Only a failing disk may keep it down.
    pub fn engine(&mut self) -> Result<Option<Engine>> {
        self.note_read_error();
        if let Some((fault, _)) = self.armed.take_if(|armed| self.disk.counters().faults > armed.1)
        {
            self.world.sim.record(fault);
        }
        if self.is_dead() {
            self.crash()?;
        }
        if self.running.is_none() {
            let before = self.disk.counters();
            match self.start() {
                Ok(running) => (self.running, self.has_opened) = (Some(running), true),
                Err(error) => {
                    // A folder that was never set up has nothing to search or to send.
                    let has_no_room = error.kind() == ErrorKind::DiskFull && !self.has_opened;
                    let after = self.disk.counters();
                    // All that an open can't do without is in two files.
                    let lacks_both_files = matches!(self.outage, Some(Outage::LooseContact))
                        && after.medium_errors >= before.medium_errors + 2
                        && error.to_string().contains("the disk refuses to read");
                    let is_excused =
                        has_no_room || lacks_both_files || after.faults > before.faults;
                    ensure!(is_excused, "{} doesn't open: {error}", self.name);
                }
            }
        }
        Ok(self.running.as_ref().map(|(engine, _)| engine.clone()))
    }

    /// The running device, when no fault can keep it down.
    pub fn healthy_engine(&mut self) -> Result<Engine> {
        self.engine()?.context("a healthy tablet doesn't start")
    }

    fn start(&mut self) -> cellsync::Result<(Engine, Process)> {
        let (world, process) = (self.world.clone(), Process::default());
        let sim = &world.sim;
        if self.names_need_room {
            self.disk.need_room_for_names();
        }
        sim.trace(format_args!("{} starts", self.name));
        let tail_records = sim.range(1..10) as usize;
        let tuning = Tuning {
            tail_records,
            max_tail_records: 2 * tail_records,
            segment_bytes: 256 << sim.range(0..6),
            retention: self.retention(),
            reserve_bytes: RESERVE_BYTES,
            poll_interval: if self.has_default_pace {
                Tuning::default().poll_interval
            } else {
                sim.millis(500..5000)
            },
            frame_writes: sim.range(1..6) as usize,
            // The shorter ones make a stream of any few writes.
            upload_bytes: 1 << sim.range(0..12),
            ..Tuning::default()
        };
        let token = Some(self.token.clone());
        let cloud =
            if world.balancer.is_some() { vec![BALANCER_URL.into()] } else { world.urls.clone() };
        let options = Options { cloud, token, tuning, ..Options::default() };
        let link = TabletLink {
            world: world.clone(),
            process: process.clone(),
            offline: self.offline.clone(),
            observer: self.observer.clone(),
            replies: Default::default(),
            connections: Default::default(),
        };
        let engine = Engine::open(self.host(), Arc::new(link), Path::new(FOLDER), &options)?;
        self.may_miss_log = self.has_unreadable_log();
        self.faults_at_open = self.disk.counters().faults;
        self.has_synced = false;
        self.has_opened_in_outage = self.may_miss_log;
        self.missed_at_open = self.missed_captures();
        // It names no version until it has the receipts of any adds that it finds later.
        self.was_complete &= !self.may_miss_log;
        self.seed(&engine).unwrap_or_else(|error| sim.fail(error));
        if self.has_default_pace || sim.chance(0.8) {
            let engine = engine.clone();
            let loops = async move {
                tokio::join!(biased; engine.upload_forever(), engine.download_forever(), engine.maintain_forever(), engine.move_files_forever());
            };
            process.spawn(loops.instrument(info_span!("", tablet = self.name)));
        }
        *self.observer.engine.lock() = Some(engine.clone());
        self.observer.check_write_ids(self.may_miss_log);
        Ok((engine, process))
    }

    /// How long it keeps a confirmed write.
    pub fn retention(&self) -> Duration {
        if self.world.short_retention {
            Duration::from_secs(5)
        } else {
            Tuning::default().retention
        }
    }

    fn host(&self) -> Host {
        let host = Host::simulated(self.disk.clone(), self.world.sim.seed());
        Host { clock: self.clock.clone(), ..host }
    }

    /// The captures that it has ever sent.
    pub fn uploads(&self) -> BTreeSet<Tag> {
        self.observer.uploads.lock().clone()
    }

    pub fn stop(&mut self) {
        // The disk goes first, so that nothing is saved on the way out.
        self.disk.restart();
        self.note_read_error();
        self.armed = None;
        self.observer.note_departures();
        self.observer.engine.lock().take();
        if let Some((_, process)) = self.running.take() {
            process.kill();
        }
    }

    pub fn is_dead(&self) -> bool {
        self.disk.is_halted()
    }

    /// Makes a write that needs this much `room`, and says whether it returned. Only what the disk
    /// does during the call excuses a failure.
    fn attempt<T>(&self, room: u64, write: impl FnOnce() -> cellsync::Result<T>) -> Result<bool> {
        let (before, spare) = (self.disk.counters(), self.spare_bytes());
        let outcome = write();
        self.observer.check_write_ids(self.may_miss_log);
        let Err(error) = outcome else { return Ok(true) };
        self.world.sim.trace(format_args!("{} fails to write: {error}", self.name));
        let is_excused = match error.kind() {
            ErrorKind::Storage => {
                let after = self.disk.counters();
                self.is_dead()
                    || after.faults > before.faults
                    || (self.outage.is_some() && after.medium_errors > before.medium_errors)
            }
            ErrorKind::DiskFull => {
                self.world.sim.record(Fault::TabletDiskFull);
                self.has_small_disk && spare < room
            }
            _ => false,
        };
        ensure!(
            is_excused,
            "{} refuses a good write with {spare} bytes to spare: {error}",
            self.name
        );
        Ok(false)
    }

    /// The free space, and what the device holds in reserve.
    fn spare_bytes(&self) -> u64 {
        let folder = Path::new(FOLDER);
        let reserve = self.disk.open(&folder.join("reserve")).and_then(|file| file.size());
        self.disk.free_bytes(folder).unwrap_or_default() + reserve.unwrap_or_default()
    }

    /// Whether a search may miss a record for damage that no check has reached yet.
    fn may_have_index_damage(&self) -> bool {
        !self.damaged_indexes.is_empty() || self.has_read_error_struck()
    }

    /// Remembers a passing read error that has struck, before its fault is disarmed.
    fn note_read_error(&mut self) {
        if self.has_read_error_struck() {
            self.damaged_indexes.insert(INDEX_FOLDER.into());
            self.has_damaged_records = true;
        }
    }

    fn has_read_error_struck(&self) -> bool {
        matches!(self.armed, Some((Fault::ReadErrorPasses, before)) if self.disk.counters().faults > before)
    }

    /// Whether the disk may keep a record of an index from being read, and not only its leaves or filters.
    fn may_have_unreadable_records(&self) -> bool {
        let is_refused = |path: &PathBuf| {
            let file = self.disk.open(path);
            file.is_ok_and(|it| {
                it.read_at(0, &mut vec![0; it.size().unwrap_or(0) as usize]).is_err()
            })
        };
        self.has_damaged_records
            || self.has_read_error_struck()
            || self.bad_record_files.iter().any(is_refused)
    }

    /// Whether it can still send every write that it has made, if the cloud loses them.
    pub fn keeps_writes(&self) -> bool {
        !self.world.short_retention && !self.may_be_wiped()
    }

    pub fn may_be_wiped(&self) -> bool {
        self.observer.may_be_wiped.load(Relaxed)
    }
}
