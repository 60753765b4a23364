//! Everything that one node holds, and how the collection and its regions come to exist.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::sync::Arc;

use cellsync_admin::RegionSettings;
use cellsync_protocol::{Collection, Digest};
use cellsync_publisher::published_slot;
use cellsync_region::{Head, Region, Write, uploads};
use cellsync_server::Key;
use cellsync_store::context::Context;
use cellsync_store::limits::{DeviceRateLimiter, bounds};
use cellsync_store::log::Log;
use object_store::path::Path;
use parking_lot::Mutex;
use tokio::time::Instant;

use super::Vectors;
use super::closure::Closure;
use super::health::HealthRecords;
use super::move_notes::MoveNotes;
use super::reachability::Reachability;
use super::restore::AwaitedRestore;
use crate::admission::{Budget, ConcurrencyLimit, DownloadCache, Seats};
use crate::audit::AuditLog;
use crate::cluster::{Cluster, Crowds};
use crate::control::{Control, Edit};
use crate::{Error, NoPeers, Peers, Result};

/// One node's state. All of it is a cache of the store.
pub(crate) struct Cloud {
    pub context: Arc<Context>,
    pub control: Log<Control>,
    pub audit: AuditLog,
    pub cluster: Cluster,
    pub crowds: Crowds,
    /// For writes.
    pub budget: Arc<Budget>,
    /// For what requests hold beyond their bodies and replies.
    pub work: Arc<Budget>,
    /// The same for other nodes' searches. It is apart, so that no two nodes wait for each other.
    pub shares: Arc<Budget>,
    pub download_cache: DownloadCache,
    pub upload_writer: Arc<uploads::Writer>,
    /// By device. Those who ask with keys count as one, with the empty name.
    pub requests: ConcurrencyLimit,
    pub uploads: ConcurrencyLimit,
    pub held_polls: ConcurrencyLimit,
    /// Exports and bundles.
    pub streams: ConcurrencyLimit,
    pub device_rates: DeviceRateLimiter,
    pub seats: Arc<Seats>,
    pub reachability: Reachability,
    pub health: HealthRecords,
    pub awaited_restore: AwaitedRestore,
    /// The hash of the admin key that the node was started with.
    pub startup_key: Digest,
    /// When this node last started a retrain unasked.
    pub last_retrain: Mutex<Option<Instant>>,
    /// When the fleet's metrics are next worked out. Whoever does that holds the lock.
    pub(super) fleet_metrics_due: Arc<tokio::sync::Mutex<Option<Instant>>>,
    pub(super) move_notes: MoveNotes,
    pub(super) closure: Closure,
    pub(super) cache: PathBuf,
    logs: Mutex<BTreeMap<String, Arc<Region>>>,
    pub(super) vectors: Mutex<Option<Arc<Vectors>>>,
}

impl Cloud {
    pub fn new(context: Arc<Context>, cache: PathBuf, key: &Key, peers: Arc<dyn Peers>) -> Cloud {
        let seats = Arc::<Seats>::default();
        Cloud {
            control: Log::new(context.clone(), Path::from("control")),
            audit: AuditLog::new(context.clone()),
            cluster: Cluster::new(context.clone(), peers, seats.clone()),
            crowds: Crowds::new(context.tuning.crowded_region_devices),
            budget: Budget::new(context.tuning.write_buffer_bytes),
            work: Budget::new(bounds::WORK),
            shares: Budget::new(bounds::SHARES),
            download_cache: DownloadCache::new(context.tuning.download_buffer_bytes),
            upload_writer: uploads::Writer::new(context.clone()),
            requests: ConcurrencyLimit::default(),
            uploads: ConcurrencyLimit::default(),
            held_polls: ConcurrencyLimit::default(),
            streams: ConcurrencyLimit::default(),
            seats,
            device_rates: DeviceRateLimiter::default(),
            reachability: Reachability::default(),
            health: HealthRecords::new(context.clone()),
            awaited_restore: AwaitedRestore::default(),
            startup_key: Digest::of(key.expose().as_bytes()),
            context,
            last_retrain: Mutex::default(),
            fleet_metrics_due: Arc::default(),
            move_notes: MoveNotes::default(),
            closure: Closure::default(),
            cache,
            logs: Mutex::default(),
            vectors: Mutex::default(),
        }
    }

    /// A view of a store that joins no cluster, and that no key opens.
    pub fn alone(context: Arc<Context>, cache: PathBuf) -> Cloud {
        let key = Key::generate(&context.host);
        Cloud::new(context, cache, &key, Arc::new(NoPeers))
    }

    /// Does a request's decoding, checking or searching, in turn with the others'.
    pub async fn compute<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> T {
        let _turn = self.context.jobs.computing.acquire().await;
        self.context.host.offload(work).await
    }

    /// A region's log, whether or not the region exists.
    pub fn region(&self, name: &str) -> Arc<Region> {
        let new = || {
            let (context, owned) = (self.context.clone(), name.to_owned());
            let region = Region::new(context.clone(), name);
            region.guard_end(move || Box::pin(published_slot(context.clone(), owned.clone())));
            Arc::new(region)
        };
        self.logs.lock().entry(name.into()).or_insert_with(new).clone()
    }

    /// The regions whose logs this node has asked for.
    pub(super) fn open_regions(&self) -> Vec<Arc<Region>> {
        self.logs.lock().values().cloned().collect()
    }

    /// The head of a region, unless that doesn't exist.
    pub async fn existing_region(&self, control: &Control, name: &str) -> Result<Head> {
        if control.regions.contains(name) {
            // Another node may be asking on behalf of its caller.
            let head = self.region(name).log().refresh_checking_for_gap().await?;
            if !head.state.is_deleted() {
                return Ok(head);
            }
        }
        Err(Error::no_region(name))
    }

    /// Refuses a new region's name if only its case tells it from a region's, or from one that a tablet
    /// has been given. It is most likely mistyped, and its captures would miss the other's review.
    ///
    /// A name that a tablet has been given isn't new, as that tablet's captures must be taken.
    pub async fn check_spelling(&self, control: &Control, name: &str) -> Result<()> {
        let exists = async |name: &str| -> Result<bool> {
            Ok(control.regions.contains(name)
                && !self.region(name).log().refresh().await?.state.is_deleted())
        };
        let is_twin = |other: &&String| *other != name && other.eq_ignore_ascii_case(name);
        let is_new = !control.regions.contains(name);
        let given = control.devices.values().take_while(|_| is_new).flat_map(|it| &it.regions);
        let twins =
            BTreeSet::from_iter(control.regions.iter().chain(given).filter(is_twin).cloned());
        for other in twins {
            if exists(name).await? || control.is_given_to_a_tablet(name) {
                break;
            }
            if exists(&other).await? || control.is_given_to_a_tablet(&other) {
                return Err(misspelt(name, &other));
            }
        }
        Ok(())
    }

    /// Readies `region` for a write whose vectors, if any, were checked against `draft`: it fixes
    /// the collection and creates the region if `control` shows that to be needed.
    pub async fn prepare(
        &self,
        control: &Control,
        region: &str,
        draft: Option<&Collection>,
    ) -> Result<Control> {
        Box::pin(self.check_spelling(control, region)).await?;
        let edits = |control: &Control| {
            let fix = draft.map(|draft| control.fix(draft)).transpose()?.flatten();
            let create = (!control.regions.contains(region)).then(|| Edit::Region(region.into()));
            Ok(Vec::from_iter(fix.into_iter().chain(create)))
        };
        let is_ready = edits(control)?.is_empty();
        // Before the region exists, so that no capture reaches it in the wrong mode.
        if let Some(mode) = control.default_captures {
            let log = self.region(region);
            let settings = RegionSettings { captures: Some(mode), keep_captures: None };
            // This node may not have seen a deletion yet.
            log.set_first_settings(settings, false);
            if !control.regions.contains(region) || log.seen().await?.state.is_deleted() {
                log.write(Write::FirstSettings(settings)).await?;
            }
        }
        if is_ready {
            return Ok(control.clone());
        }
        if !control.regions.contains(region) {
            self.start_above_lost_versions(control, region).await?;
            // Before its name, as a name with no log is how a copy that has lost one looks.
            self.region(region).begin_log().await?;
        }
        let control = self.edit(None, edits).await?;
        // Now, so that a new region's version doesn't move by itself a moment later.
        self.follow_epoch(region, self.newest_epoch(&control).await?).await?;
        Ok(control)
    }

    /// The seed of the collection's id, unless `control` has that. It is the digest of the oldest
    /// control slot, so that a backup from before the first write arrives at the id that tablets know.
    pub async fn collection_seed(&self, control: &Control) -> Result<Digest> {
        if control.collection().is_none() && self.control.refresh().await?.slot > 0 {
            let oldest = self.control.floor().await?;
            match self.control.read(oldest, oldest).await {
                Err(Error::Damaged(_) | Error::Gone(_)) => {}
                slots => return Ok(slots?[0].digest),
            }
        }
        Ok(Digest(self.context.host.random()))
    }
}

/// The refusal of a new region's `name` that only its case tells from `other`.
pub(crate) fn misspelt(name: &str, other: &str) -> Error {
    Error::Conflict(format!(
        "there is no region {name}, but there is {other}: spell it so, or choose a name that \
         differs by more than case"
    ))
}
