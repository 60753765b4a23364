//! Replicas of regions in the cache folder, for searching. A node keeps them in step as a device
//! keeps its own.
//!
//! Each has a task that does so, so that no search waits for a download or for upkeep.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use cellsync_host::Disk;
use cellsync_protocol::v2::Poll;
use cellsync_protocol::{Next, Resource, Route, Step};
use cellsync_replica::{Provenance, Replica, Sink, Source};
use cellsync_store::{Error, Result};
use parking_lot::Mutex;
use tokio::sync::Notify;

use super::{Publication, Shared};

/// What even an empty replica counts as.
const REPLICA_BYTES: u64 = 8 << 20;
/// Each replica keeps a few files open.
const MOST_REPLICAS: usize = 128;
/// A replica has leaves beside its records, and rewrites some of both.
const DISK_BYTES_PER_RECORD_BYTE: u64 = 2;
/// How long a search waits for a replica that is only behind.
const PATIENCE: Duration = Duration::from_secs(1);
/// The name that a node polls under. It is no device's, so it has no receipts.
const NO_DEVICE: &str = "";

/// Only the task locks it.
type Writer = Arc<Mutex<Replica>>;

/// The replica of one region.
pub(super) struct SearchReplica {
    region: String,
    dir: PathBuf,
    disk: Arc<dyn Disk>,
    state: Mutex<State>,
    changed: Notify,
}

#[derive(Default)]
struct State {
    /// The last whole version that it reached.
    ready: Option<(u64, cellsync_index::Snapshot)>,
    /// The newest version that a search has asked for.
    wanted: u64,
    writer: Option<Writer>,
    has_task: bool,
    is_evicted: bool,
}

impl SearchReplica {
    /// Its version and records, if it has reached `version`.
    pub fn at(&self, version: u64) -> Option<(u64, cellsync_index::Snapshot)> {
        let usable =
            |ready: &(u64, cellsync_index::Snapshot)| ready.0 >= version && !ready.1.is_damaged();
        self.state.lock().ready.clone().filter(usable)
    }
}

impl Shared {
    /// The replicas for one search of some `regions`, each given with the size of its records. Those
    /// searched longest ago make room, and at least one region gets a replica.
    ///
    /// No region displaces another of the same search, or a search of more than fit would make every
    /// replica anew each time.
    pub(super) fn search_replicas(
        &self,
        regions: &[(&str, u64)],
    ) -> Vec<Option<Arc<SearchReplica>>> {
        let mut replicas = self.replicas.lock();
        let has_replica = |name| replicas.iter().any(|(replica, _)| replica.region == name);
        let lacks_any = regions.iter().any(|&(name, _)| !has_replica(name));
        let room = if lacks_any { self.room_for_records(&replicas) } else { u64::MAX };
        let fits = |kept: &[(_, u64)], record_bytes: u64| {
            let sizes = kept.iter().skip(1).map(|(_, bytes)| *bytes).chain([record_bytes]);
            let bytes: u64 = sizes.map(|bytes| bytes + REPLICA_BYTES).sum();
            kept.is_empty() || (kept.len() < MOST_REPLICAS && bytes <= room)
        };
        let (mut others, mut places) = (std::mem::take(&mut *replicas), Vec::new());
        for &(name, record_bytes) in regions {
            let known = others.extract_if(.., |(replica, _)| replica.region == name).next();
            replicas.extend(known.iter().map(|(replica, _)| (replica.clone(), record_bytes)));
            places.push(known.map(|(replica, _)| replica));
        }
        for (place, &(name, record_bytes)) in places.iter_mut().zip(regions) {
            if place.is_none() && fits(&replicas, record_bytes) {
                replicas.push((place.insert(self.new_replica(name)).clone(), record_bytes));
            }
        }
        for (replica, record_bytes) in &others {
            match fits(&replicas, *record_bytes) {
                true => replicas.push((replica.clone(), *record_bytes)),
                false => replica.state.lock().is_evicted = true,
            }
        }
        // The folders of the evicted are removed outside the lock.
        drop((replicas, others));
        places
    }

    /// The size of the records that may have replicas. They leave a quarter of the disk's room.
    fn room_for_records(&self, replicas: &[(Arc<SearchReplica>, u64)]) -> u64 {
        let disk = &self.context.host.disk;
        // The folder itself is made only once it is needed.
        let free = self.dir.ancestors().find_map(|dir| disk.free_bytes(dir).ok()).unwrap_or(0);
        let filled = replicas.iter().filter(|(replica, _)| replica.state.lock().ready.is_some());
        let held: u64 = filled.map(|(_, record_bytes)| record_bytes).sum();
        self.tuning.searched_bytes.min((free / DISK_BYTES_PER_RECORD_BYTE + held) / 4 * 3)
    }

    fn new_replica(&self, region: &str) -> Arc<SearchReplica> {
        let host = &self.context.host;
        let name = format!("{:016x}", u64::from_le_bytes(host.random()));
        let (dir, disk) = (self.dir.join(super::SEARCH_DIR).join(name), host.disk.clone());
        let (state, changed) = Default::default();
        Arc::new(SearchReplica { region: region.into(), dir, disk, state, changed })
    }
}

impl Publication {
    /// This region's place among the replicas.
    pub(super) fn search_replica(&self, record_bytes: u64) -> Arc<SearchReplica> {
        let mut places = self.shared.search_replicas(&[(&self.name, record_bytes)]);
        places.pop().flatten().expect("one region always gets a replica")
    }

    /// Sets `replica` on its way to `version`, and waits a moment if that is likely to do.
    pub(super) async fn advance_replica(
        self: &Arc<Self>,
        replica: &Arc<SearchReplica>,
        version: u64,
    ) {
        if replica.at(version).is_some() {
            return;
        }
        let had_task = {
            let mut state = replica.state.lock();
            state.wanted = state.wanted.max(version);
            std::mem::replace(&mut state.has_task, true)
        };
        if !had_task {
            let (this, replica) = (self.clone(), replica.clone());
            self.shared.context.spawn(async move {
                if let Err(error) = this.keep_in_step(&replica).await {
                    tracing::warn!(region = this.name, %error, "dropped a region's search replica");
                    *replica.state.lock() = State::default();
                    replica.changed.notify_waiters();
                }
            });
        }
        let caught_up = async {
            loop {
                let changed = replica.changed.notified();
                if replica.at(0).is_none() || replica.at(version).is_some() {
                    break;
                }
                changed.await;
            }
        };
        _ = tokio::time::timeout(PATIENCE, caught_up).await;
    }

    /// Takes steps up to the wanted version, and does upkeep between them, until neither is left.
    async fn keep_in_step(&self, replica: &SearchReplica) -> Result<()> {
        let known = replica.state.lock().writer.clone();
        let writer = match known {
            Some(writer) => writer,
            None => self.create_writer(replica).await?,
        };
        loop {
            let (view, is_busy) = self
                .with(&writer, |writer| Ok((writer.view(), writer.is_busy())))
                .await
                .map_err(replica_error)?;
            let holds = view.manifest.map(|manifest| manifest.held());
            if holds.is_some() && !view.complete {
                return Err(broken("it is damaged"));
            }
            let lacks = {
                let mut state = replica.state.lock();
                state.ready = holds.map(|held| (held.version, view.snapshot));
                replica.changed.notify_waiters();
                let lacks = holds.is_none_or(|held| held.version < state.wanted);
                if state.is_evicted || !(lacks || is_busy) {
                    (state.writer, state.has_task) = (Some(writer), false);
                    return Ok(());
                }
                lacks.then_some(state.wanted)
            };
            let Some(version) = lacks else {
                self.with(&writer, Replica::maintain).await.map_err(replica_error)?;
                continue;
            };
            let poll = Poll { holds, ..Poll::default() };
            match self.next(NO_DEVICE, &poll, version).await? {
                Next::Step(step) => self.take_step(replica, &writer, step).await?,
                next => return Err(broken(format!("it can't follow the region: {next:?}"))),
            }
        }
    }

    /// An empty replica, if the disk has room to fill it.
    async fn create_writer(&self, replica: &SearchReplica) -> Result<Writer> {
        let needed = DISK_BYTES_PER_RECORD_BYTE * self.covering(0).await?.record_bytes;
        let (disk, dir, space) =
            (replica.disk.clone(), replica.dir.clone(), self.shared.space.clone());
        let create = move || {
            disk.remove_dir_all(&dir)?;
            disk.create_dir_all(&dir)?;
            if disk.free_bytes(&dir)? < needed {
                return Err(broken(format!("the cache folder lacks {needed} bytes of room")));
            }
            Ok(Arc::new(Mutex::new(Replica::open(disk, &dir, space).map_err(replica_error)?)))
        };
        self.shared.offload(create).await
    }

    /// Takes one step, unless that has been collected or the replica is evicted meanwhile.
    async fn take_step(&self, replica: &SearchReplica, writer: &Writer, step: Step) -> Result<()> {
        let _turn = match step.route {
            Route::Compare => self.shared.context.jobs.replica_fills.acquire().await.ok(),
            _ => None,
        };
        let install = |part| async move {
            if replica.state.lock().is_evicted {
                return Err(cellsync_replica::Error::Gone);
            }
            self.with(writer, |writer| writer.install(part)).await
        };
        let download = self.with(writer, |writer| writer.begin(step)).await;
        match download.map_err(replica_error)?.finish(self, install).await {
            Err(cellsync_replica::Error::Gone) => Ok(()),
            outcome => outcome.map_err(replica_error),
        }
    }

    async fn with<T: Send + 'static>(
        &self,
        writer: &Writer,
        work: impl FnOnce(&mut Replica) -> cellsync_replica::Result<T> + Send + 'static,
    ) -> cellsync_replica::Result<T> {
        let writer = writer.clone();
        self.shared.offload(move || work(&mut writer.lock())).await
    }
}

impl Drop for SearchReplica {
    fn drop(&mut self) {
        *self.state.get_mut() = State::default();
        // Searches that are under way keep their mapped files. The next start clears what is left.
        let _ = self.disk.remove_dir_all(&self.dir);
    }
}

#[async_trait::async_trait]
impl Source for Publication {
    async fn read(
        &self,
        resource: &Resource,
        offset: u64,
        sink: &mut Sink<'_>,
    ) -> cellsync_replica::Result<()> {
        let envelope = self.resource(NO_DEVICE, resource).await.map_err(source_error)?;
        sink(envelope.get(offset as usize..).unwrap_or_default())
    }

    async fn provenance(&self, version: u64) -> cellsync_replica::Result<Option<Provenance>> {
        self.past_of(version).await.map(Some).map_err(source_error)
    }
}

fn source_error(error: Error) -> cellsync_replica::Error {
    match error {
        Error::Gone(_) => cellsync_replica::Error::Gone,
        error => cellsync_replica::Error::Source(error.into()),
    }
}

/// A replica's failure as the node's own.
pub fn replica_error(error: cellsync_replica::Error) -> Error {
    match error {
        cellsync_replica::Error::Source(error) => {
            error.downcast().map_or_else(broken, |error| *error)
        }
        cellsync_replica::Error::Gone => Error::gone(error.to_string()),
        error => broken(error),
    }
}

fn broken(cause: impl std::fmt::Display) -> Error {
    std::io::Error::other(format!("a region's search replica failed: {cause}")).into()
}
