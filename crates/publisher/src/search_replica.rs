//! Replicas of regions in the cache folder, for searching. A node keeps them in step as a device
//! keeps its own.
//!
//! Each has a task that does so, so that no search waits for a download or for upkeep.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use cellsync_host::Disk;
use cellsync_protocol::v1::Poll;
use cellsync_protocol::{Next, Resource, Route, Step};
use cellsync_replica::{Provenance, Replica, Sink, Source};
use cellsync_store::{Error, Result};
use parking_lot::Mutex;
use tokio::sync::Notify;

use super::Publication;

/// What even an empty replica counts as, which bounds their number.
const REPLICA_BYTES: u64 = 32 << 20;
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

    /// Its records once it has reached `version` and made its leaves, unless its task gives up.
    pub async fn settled_at(&self, version: u64) -> Option<cellsync_index::Snapshot> {
        loop {
            let (changed, has_task) = (self.changed.notified(), self.state.lock().has_task);
            let records = self.at(version).map(|(_, records)| records);
            if !has_task || records.as_ref().is_some_and(cellsync_index::Snapshot::is_settled) {
                return records;
            }
            changed.await;
        }
    }
}

impl Publication {
    /// This region's place among the replicas. Those searched longest ago make room for it.
    pub(super) fn search_replica(&self, record_bytes: u64) -> Arc<SearchReplica> {
        let shared = &self.shared;
        let mut replicas = shared.replicas.lock();
        let replica = match replicas.iter().position(|(replica, _)| replica.region == self.name) {
            Some(place) => replicas.remove(place).0,
            None => {
                let name = format!("{:016x}", u64::from_le_bytes(shared.context.host.random()));
                let dir = shared.dir.join("search").join(name);
                let disk = shared.context.host.disk.clone();
                let (state, changed) = Default::default();
                Arc::new(SearchReplica { region: self.name.clone(), dir, disk, state, changed })
            }
        };
        let mut bytes = 0;
        let fits = |(_, record_bytes): &&(_, u64)| {
            bytes += record_bytes + REPLICA_BYTES;
            bytes <= shared.tuning.searched_bytes
        };
        let kept = replicas.iter().take_while(fits).count();
        let evicted = replicas.split_off(kept);
        evicted.iter().for_each(|(replica, _)| replica.state.lock().is_evicted = true);
        replicas.insert(0, (replica.clone(), record_bytes));
        // Their folders are removed outside the lock.
        drop((replicas, evicted));
        replica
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

    /// Until a replica has a version, searches scan the store.
    fn is_urgent(&self) -> bool {
        true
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
        cellsync_replica::Error::Gone => Error::Gone(error.to_string()),
        error => broken(error),
    }
}

fn broken(cause: impl std::fmt::Display) -> Error {
    std::io::Error::other(format!("a region's search replica failed: {cause}")).into()
}
