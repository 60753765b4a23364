//! Searchable copies of regions in the cache folder, kept in step as a device keeps its own.

use std::path::PathBuf;
use std::sync::Arc;

use cellsync_host::Disk;
use cellsync_protocol::{Next, Poll, Resource, Step};
use cellsync_replica::{Replica, Sink, Source, View};

use super::Publication;
use crate::{Error, Result};

/// How often a copy is thrown away and made again before a search gives up.
const ATTEMPTS: usize = 3;
/// What even an empty copy counts as, which bounds their number.
const COPY_BYTES: u64 = 32 << 20;
/// The name that a node polls under. It is no device's, so it has no receipts.
const NO_DEVICE: &str = "";

/// The copy of one region, and whose it is.
pub(super) struct Copy {
    region: String,
    dir: PathBuf,
    disk: Arc<dyn Disk>,
    replica: tokio::sync::Mutex<Option<Replica>>,
}

impl Publication {
    /// A searchable copy of the edition in memory, or of a later one.
    pub async fn view(self: &Arc<Self>) -> Result<View> {
        let (this, edition) = (self.clone(), self.covering(0).await?);
        // The first copy of a large region takes a while, and mustn't start again for each caller.
        let catch_up = async move {
            let (copy, version) = (this.copy(edition.record_bytes), edition.manifest.version);
            let mut replica = copy.replica.lock().await;
            let mut outcome = this.catch_up(&copy, &mut replica, version).await;
            for _ in 1..ATTEMPTS {
                let Err(Error::Cache(error)) = &outcome else { break };
                tracing::warn!(region = this.name, %error, "making a region's searchable copy anew");
                *replica = None;
                outcome = this.catch_up(&copy, &mut replica, version).await;
            }
            outcome
        };
        self.blobs.shared.context.detach(catch_up).await?
    }

    /// This region's place among the copies. Those searched longest ago make room for it.
    fn copy(&self, record_bytes: u64) -> Arc<Copy> {
        let shared = &self.blobs.shared;
        let mut copies = shared.copies.lock();
        let copy = match copies.iter().position(|(copy, _)| copy.region == self.name) {
            Some(place) => copies.remove(place).0,
            None => {
                let name = format!("{:016x}", u64::from_le_bytes(shared.context.host.random()));
                let dir = shared.dir.join("search").join(name);
                let disk = shared.context.host.disk.clone();
                Arc::new(Copy { region: self.name.clone(), dir, disk, replica: Default::default() })
            }
        };
        let mut bytes = 0;
        let fits = |(_, record_bytes): &&(_, u64)| {
            bytes += record_bytes + COPY_BYTES;
            bytes <= shared.tuning.searched_bytes
        };
        let kept = copies.iter().take_while(fits).count();
        let evicted = copies.split_off(kept);
        copies.insert(0, (copy.clone(), record_bytes));
        // Their folders are removed outside the lock.
        drop((copies, evicted));
        copy
    }

    async fn catch_up(
        &self,
        copy: &Copy,
        slot: &mut Option<Replica>,
        version: u64,
    ) -> Result<View> {
        let shared = &self.blobs.shared;
        loop {
            let replica = match slot {
                Some(replica) => replica,
                None => {
                    let (disk, dir, space) =
                        (copy.disk.clone(), copy.dir.clone(), shared.space.clone());
                    let open = move || {
                        disk.remove_dir_all(&dir).map(|()| Replica::open(disk, &dir, space))
                    };
                    slot.insert(shared.offload(open).await?.map_err(broken)?)
                }
            };
            let view = replica.view();
            let holds = view.manifest.as_ref().map(|manifest| manifest.held());
            if view.snapshot.is_damaged() {
                return Err(broken("it is damaged"));
            } else if view.complete && holds.is_some_and(|held| held.version >= version) {
                return Ok(view);
            }
            let poll = Poll { holds, damaged: !view.complete, ..Poll::default() };
            match self.next(NO_DEVICE, &poll, version).await? {
                Next::Step(step) => self.take(slot, step).await?,
                next => return Err(broken(format!("it can't follow the region: {next:?}"))),
            }
        }
    }

    /// Takes one step, and does the upkeep that it leaves.
    async fn take(&self, slot: &mut Option<Replica>, step: Step) -> Result<()> {
        let mut download = self.with(slot, move |replica| replica.begin(step)).await?;
        loop {
            let part = match download.next(self).await {
                Ok(part) => part,
                Err(cellsync_replica::Error::Gone) => return Ok(()),
                Err(cellsync_replica::Error::Source(error)) => {
                    return Err(error.downcast().map_or_else(broken, |error| *error));
                }
                Err(error) => return Err(broken(error)),
            };
            let is_last = part.is_last();
            self.with(slot, move |replica| replica.install(part)).await?;
            if is_last {
                break;
            }
        }
        let maintain = |replica: &mut Replica| {
            while replica.is_busy() {
                replica.maintain()?;
            }
            Ok(())
        };
        self.with(slot, maintain).await
    }

    async fn with<T: Send + 'static>(
        &self,
        slot: &mut Option<Replica>,
        work: impl FnOnce(&mut Replica) -> cellsync_replica::Result<T> + Send + 'static,
    ) -> Result<T> {
        let mut replica = slot.take().ok_or_else(|| broken("it is closed"))?;
        let (outcome, replica) =
            self.blobs.shared.offload(move || (work(&mut replica), replica)).await;
        *slot = Some(replica);
        outcome.map_err(broken)
    }
}

impl Drop for Copy {
    fn drop(&mut self) {
        self.replica.get_mut().take();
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

fn broken(cause: impl std::fmt::Display) -> Error {
    std::io::Error::other(format!("a region's searchable copy failed: {cause}")).into()
}
