//! Everything that one node holds, and how the collection and its regions come to exist.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;

use cellsync_protocol::{Collection, Digest};
use cellsync_server::Key;
use object_store::path::Path;
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::time::Instant;

use super::Vectors;
use super::health::HealthBoard;
use crate::admission::{Budget, Gate, Outbox, Shedder, Throttle};
use crate::cluster::Cluster;
use crate::context::Context;
use crate::control::{Control, Edit};
use crate::log::Log;
use crate::region::Region;
use crate::uploads;
use crate::{Peers, Result};

/// More would only take the processors from the commits and heartbeats.
const COMPUTING_REQUESTS: usize = 8;
const FEED_PAGES: usize = 16;

/// One node's state. All of it is a cache of the store.
pub(crate) struct Cloud {
    pub context: Arc<Context>,
    pub control: Log<Control>,
    pub cluster: Cluster,
    /// For writes.
    pub budget: Arc<Budget>,
    pub outbox: Outbox,
    pub upload_writer: Arc<uploads::Writer>,
    /// By device. Those who ask with keys count as one, with the empty name.
    pub requests: Gate,
    pub uploads: Gate,
    pub held_polls: Gate,
    /// Exports and bundles.
    pub streams: Gate,
    pub throttle: Throttle,
    pub shedder: Shedder,
    /// Turns to put together a page of a feed, which takes tens of megabytes.
    pub feed_pages: Semaphore,
    pub health: HealthBoard,
    /// The hash of the admin key that the node was started with.
    pub startup_key: Digest,
    /// When this node last started a retrain unasked.
    pub last_retrain: Mutex<Option<Instant>>,
    computing: Semaphore,
    pub(super) cache: PathBuf,
    logs: Mutex<BTreeMap<String, Arc<Region>>>,
    pub(super) vectors: Mutex<Option<Arc<Vectors>>>,
}

impl Cloud {
    pub fn new(context: Arc<Context>, cache: PathBuf, key: &Key, peers: Arc<dyn Peers>) -> Cloud {
        Cloud {
            control: Log::new(context.clone(), Path::from("control")),
            cluster: Cluster::new(context.clone(), peers),
            budget: Budget::new(context.tuning.write_buffer_bytes),
            outbox: Outbox::new(context.tuning.download_buffer_bytes),
            upload_writer: uploads::Writer::new(context.clone()),
            requests: Gate::default(),
            uploads: Gate::default(),
            held_polls: Gate::default(),
            streams: Gate::default(),
            shedder: Shedder::default(),
            throttle: Throttle::default(),
            feed_pages: Semaphore::new(FEED_PAGES),
            health: HealthBoard::new(context.clone()),
            startup_key: Digest::of(key.expose().as_bytes()),
            context,
            last_retrain: Mutex::default(),
            computing: Semaphore::new(COMPUTING_REQUESTS),
            cache,
            logs: Mutex::default(),
            vectors: Mutex::default(),
        }
    }

    /// Does a request's decoding, checking or searching, in turn with the others'.
    pub async fn compute<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> T {
        let _turn = self.computing.acquire().await;
        self.context.host.offload(work).await
    }

    /// A region's log, whether or not the region exists.
    pub fn region(&self, name: &str) -> Arc<Region> {
        let new = || Arc::new(Region::new(self.context.clone(), name));
        self.logs.lock().entry(name.into()).or_insert_with(new).clone()
    }

    /// Readies `region` for a write whose vectors, if any, were checked against `draft`: it fixes
    /// the collection and creates the region if `control` shows that to be needed.
    pub async fn prepare(
        &self,
        control: &Control,
        region: &str,
        draft: Option<&Collection>,
    ) -> Result<Control> {
        let edits = |control: &Control| {
            let fix = draft.map(|draft| control.fix(draft)).transpose()?.flatten();
            let create = (!control.regions.contains(region)).then(|| Edit::Region(region.into()));
            let edits: Vec<Edit> = fix.into_iter().chain(create).collect();
            Ok((!edits.is_empty()).then_some(edits))
        };
        if edits(control)?.is_none() {
            return Ok(control.clone());
        }
        let control = self.control.update(edits).await?.state.clone();
        // Now, so that a new region's version doesn't move by itself a moment later.
        self.follow_epoch(region, self.newest_epoch(&control).await?).await?;
        Ok(control)
    }

    /// The collection that a write of vectors with `dim` values should be checked against.
    pub fn draft(&self, control: &Control, dim: Option<usize>) -> Option<Collection> {
        control.draft(u64::from_le_bytes(self.context.host.random()), dim)
    }
}
