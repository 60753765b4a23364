//! Searchable copies of regions in the cache folder, kept in step as a device keeps its own.
//!
//! A task of its own tends each copy, so that no search waits for a download or for upkeep.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use cellsync_host::Disk;
use cellsync_protocol::{Features, Next, Poll, Resource, Route, Step};
use cellsync_replica::{Replica, Sink, Source, View};
use parking_lot::Mutex;
use tokio::sync::Notify;

use super::Publication;
use crate::{Error, Result};

/// What even an empty copy counts as, which bounds their number.
const COPY_BYTES: u64 = 32 << 20;
/// How long a search waits for a copy that is only behind.
const PATIENCE: Duration = Duration::from_secs(1);
/// The name that a node polls under. It is no device's, so it has no receipts.
const NO_DEVICE: &str = "";

/// The copy of one region.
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
    /// While it is open and nobody tends it.
    replica: Option<Replica>,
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

impl Publication {
    /// This region's place among the copies. Those searched longest ago make room for it.
    pub(super) fn copy(&self, record_bytes: u64) -> Arc<SearchReplica> {
        let shared = &self.shared;
        let mut copies = shared.copies.lock();
        let copy = match copies.iter().position(|(copy, _)| copy.region == self.name) {
            Some(place) => copies.remove(place).0,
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
            bytes += record_bytes + COPY_BYTES;
            bytes <= shared.tuning.searched_bytes
        };
        let kept = copies.iter().take_while(fits).count();
        let evicted = copies.split_off(kept);
        evicted.iter().for_each(|(copy, _)| copy.state.lock().is_evicted = true);
        copies.insert(0, (copy.clone(), record_bytes));
        // Their folders are removed outside the lock.
        drop((copies, evicted));
        copy
    }

    /// Sets `copy` on its way to `version`, and waits a moment if that is likely to do.
    pub(super) async fn advance_replica(self: &Arc<Self>, copy: &Arc<SearchReplica>, version: u64) {
        if copy.at(version).is_some() {
            return;
        }
        let had_task = {
            let mut state = copy.state.lock();
            state.wanted = state.wanted.max(version);
            std::mem::replace(&mut state.has_task, true)
        };
        if !had_task {
            let (this, copy) = (self.clone(), copy.clone());
            self.shared.context.spawn(async move {
                if let Err(error) = this.keep_in_step(&copy).await {
                    tracing::warn!(region = this.name, %error, "dropped a region's searchable copy");
                    *copy.state.lock() = State::default();
                    copy.changed.notify_waiters();
                }
            });
        }
        let caught_up = async {
            loop {
                let changed = copy.changed.notified();
                if copy.at(0).is_none() || copy.at(version).is_some() {
                    break;
                }
                changed.await;
            }
        };
        _ = tokio::time::timeout(PATIENCE, caught_up).await;
    }

    /// Takes steps up to the wanted version, and does upkeep between them, until neither is left.
    async fn keep_in_step(&self, copy: &SearchReplica) -> Result<()> {
        let idle = copy.state.lock().replica.take();
        let mut replica = match idle {
            Some(replica) => replica,
            None => {
                let (disk, dir) = (copy.disk.clone(), copy.dir.clone());
                let space = self.shared.space.clone();
                let open =
                    move || disk.remove_dir_all(&dir).map(|()| Replica::open(disk, &dir, space));
                self.shared.offload(open).await?.map_err(broken)?
            }
        };
        loop {
            let (View { snapshot: records, manifest, complete }, is_busy) =
                (replica.view(), replica.is_busy());
            let holds = manifest.map(|manifest| manifest.held());
            if holds.is_some() && !complete {
                return Err(broken("it is damaged"));
            }
            let lacks = {
                let mut state = copy.state.lock();
                state.ready = holds.map(|held| (held.version, records));
                copy.changed.notify_waiters();
                let lacks = holds.is_none_or(|held| held.version < state.wanted);
                if state.is_evicted || !(lacks || is_busy) {
                    (state.replica, state.has_task) = (Some(replica), false);
                    return Ok(());
                }
                lacks.then_some(state.wanted)
            };
            let Some(version) = lacks else {
                (replica, ()) = self.with(replica, Replica::maintain).await?;
                continue;
            };
            replica = match self
                .next(NO_DEVICE, &Poll { holds, ..Poll::default() }, Features::ALL, version)
                .await?
            {
                Next::Step(step) => self.take(copy, replica, step).await?,
                next => return Err(broken(format!("it can't follow the region: {next:?}"))),
            };
        }
    }

    /// Takes one step, unless that has been collected or the copy is evicted meanwhile.
    async fn take(&self, copy: &SearchReplica, replica: Replica, step: Step) -> Result<Replica> {
        let _turn = match step.route {
            Route::Compare => self.shared.copying.acquire().await.ok(),
            _ => None,
        };
        let (mut replica, mut download) = self.with(replica, |replica| replica.begin(step)).await?;
        while !copy.state.lock().is_evicted {
            let part = match download.next(self).await {
                Ok(part) => part,
                Err(cellsync_replica::Error::Gone) => break,
                Err(error) => return Err(error.into()),
            };
            let is_last = part.is_last();
            (replica, ()) = self.with(replica, |replica| replica.install(part)).await?;
            if is_last {
                break;
            }
        }
        Ok(replica)
    }

    async fn with<T: Send + 'static>(
        &self,
        mut replica: Replica,
        work: impl FnOnce(&mut Replica) -> cellsync_replica::Result<T> + Send + 'static,
    ) -> Result<(Replica, T)> {
        let work = move || work(&mut replica).map(|outcome| (replica, outcome));
        self.shared.offload(work).await.map_err(broken)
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
        match self.resource(NO_DEVICE, resource).await {
            Ok(envelope) => sink(envelope.get(offset as usize..).unwrap_or_default()),
            Err(Error::Gone(_)) => Err(cellsync_replica::Error::Gone),
            Err(error) => Err(cellsync_replica::Error::Source(error.into())),
        }
    }
}

impl From<cellsync_replica::Error> for Error {
    fn from(error: cellsync_replica::Error) -> Error {
        match error {
            cellsync_replica::Error::Source(error) => {
                error.downcast().map_or_else(broken, |error| *error)
            }
            cellsync_replica::Error::Gone => Error::Gone(error.to_string()),
            error => broken(error),
        }
    }
}

fn broken(cause: impl std::fmt::Display) -> Error {
    std::io::Error::other(format!("a region's searchable copy failed: {cause}")).into()
}
