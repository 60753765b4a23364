//! Turns each region's log into versions that devices can download.
//!
//! All that a region has published is one [`Snapshot`]: a manifest and a few [trees](storage) in the
//! object store. A [draft] takes the log's next commits into the next snapshot, and snapshots
//! are committed to a chain by create-if-absent. So any node can publish or serve any region, and
//! needs nothing but a cache to do it.
//!
//! ```text
//! published/REGION/editions/  the chain
//! published/REGION/blobs/     the trees' blocks, and staged parts of imports
//! published/REGION/staged/    where each part's index is
//! published/REGION/packs/     merged packs, by digest
//! epochs/                     a chain of centroids
//! ```

#![allow(missing_docs, reason = "only a node's own crates call this one")]

mod collect;
mod diff;
mod draft;
mod epochs;
mod import;
mod jump;
mod listing;
mod merged_packs;
mod metadata;
mod old_snapshot;
mod pending_payloads;
mod progress;
mod proposals;
mod provenance;
mod publish;
mod receipts;
mod receipts_v1;
mod recoding;
mod repair;
mod resources;
mod rollback;
mod search;
mod search_regions;
mod search_replica;
mod snapshot;
mod steps;
mod storage;
mod stored_pack;
mod take_back;
#[cfg(test)]
mod tests;
mod timestamps;
mod turns;
mod verify;

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64};

use cellsync_codec::Space;
use cellsync_protocol::{Collection, Dtype};
use cellsync_store::context::{Context, PublishTuning};
use cellsync_store::log::Log;
use cellsync_store::{Error, Result};
use object_store::path::Path;
use parking_lot::Mutex;
use tokio::sync::{Notify, Semaphore};

use self::epochs::NewestEpoch;
pub use self::epochs::{Epoch, Training};
use self::import::Parts;
pub use self::import::{ImportIds, check_part, dim_of_part};
pub use self::publish::{Goal, Published};
pub use self::recoding::CodesLeft;
pub use self::search_regions::{RoundOutcome, search_regions};
pub use self::search_replica::replica_error;
use self::snapshot::Snapshot;
pub use self::steps::Holdings;
use self::storage::disk_cache::{CACHED_LOADS, DiskCache};
use self::storage::{Blobs, Cache};

const FOLDER: &str = "published";
/// Where in a publisher's folder the search replicas lie.
pub const SEARCH_DIR: &str = "search";

/// Whether a publisher that was killed may have left a file with this name in its folder.
pub fn is_scratch_file(name: &str) -> bool {
    name.len() == 16 && name.bytes().all(|byte| byte.is_ascii_hexdigit())
}

/// The last slot of its log that a `region` has published, for a caller who has no [`Publisher`].
pub async fn published_slot(context: Arc<Context>, region: String) -> Result<u64> {
    let chain = Log::<Snapshot>::new(context, Path::from_iter([FOLDER, &region, "editions"]));
    Ok(chain.refresh().await?.state.slot)
}

/// One for each node.
pub struct Publisher {
    shared: Arc<Shared>,
    regions: Mutex<BTreeMap<String, Arc<Publication>>>,
    training: tokio::sync::Mutex<()>,
}

/// What a node's regions have in common. Its memory is the cache, and a batch for each job.
struct Shared {
    context: Arc<Context>,
    tuning: Arc<PublishTuning>,
    space: Space,
    dtype: Dtype,
    /// For scratch files and search replicas.
    dir: PathBuf,
    cache: Arc<Cache>,
    disk_cache_turns: Arc<Semaphore>,
    epochs: Log<NewestEpoch>,
    /// With their records' sizes. The one searched last comes first.
    replicas: Mutex<Vec<(Arc<search_replica::SearchReplica>, u64)>>,
}

/// One region's published versions.
pub struct Publication {
    shared: Arc<Shared>,
    name: String,
    folder: Path,
    chain: Log<Snapshot>,
    blobs: Blobs,
    parts: Parts,
    /// Says that this node has committed a snapshot.
    committed: Notify,
    /// It only saves work that would be done twice.
    drafting: tokio::sync::Mutex<()>,
    repairing: tokio::sync::Mutex<()>,
    progress: progress::Progress,
    stall: Mutex<Option<progress::Stall>>,
    is_stopped: AtomicBool,
    /// The version of the last import whose caller has waited for this node to publish it.
    awaited_import: AtomicU64,
}

impl Publisher {
    /// `dir` must have nothing of an earlier publisher's.
    pub fn new(
        context: Arc<Context>,
        dir: PathBuf,
        collection: &Collection,
        tuning: PublishTuning,
    ) -> Result<Publisher> {
        let shared = Shared {
            space: collection.space().map_err(Error::invalid)?,
            dtype: collection.dtype,
            dir,
            cache: Arc::new(Cache::new(tuning.cache_bytes)),
            disk_cache_turns: Arc::new(Semaphore::new(CACHED_LOADS)),
            epochs: Log::new(context.clone(), Path::from("epochs")),
            replicas: Mutex::default(),
            context,
            tuning: Arc::new(tuning),
        };
        Ok(Publisher {
            shared: Arc::new(shared),
            regions: Mutex::default(),
            training: Default::default(),
        })
    }

    /// The cache that all regions share.
    pub fn cache(&self) -> Arc<Cache> {
        self.shared.cache.clone()
    }

    /// The regions that have anything published or staged.
    pub async fn stored_regions(&self) -> Result<Vec<String>> {
        self.shared.context.store.list_folders(&FOLDER.into()).await
    }

    /// Any region's publication. One that has published nothing is at version 0.
    pub fn region(&self, name: &str) -> Arc<Publication> {
        let open = || {
            let folder = Path::from(FOLDER).join(name);
            let Shared { context, tuning, cache, dir, disk_cache_turns, .. } = &*self.shared;
            let disk_cache = DiskCache::new(context.clone(), dir.clone(), disk_cache_turns.clone());
            let mut blobs = Blobs::new(
                context.clone(),
                tuning.clone(),
                cache.clone(),
                folder.clone().join("blobs"),
            );
            blobs.disk_cache = Some(Arc::new(disk_cache));
            Arc::new(Publication {
                shared: self.shared.clone(),
                name: name.into(),
                chain: Log::new(self.shared.context.clone(), folder.clone().join("editions")),
                parts: Parts::new(blobs.clone(), folder.clone().join("staged")),
                blobs,
                folder,
                committed: Notify::new(),
                drafting: Default::default(),
                repairing: Default::default(),
                progress: Default::default(),
                stall: Mutex::default(),
                is_stopped: AtomicBool::new(false),
                awaited_import: AtomicU64::new(0),
            })
        };
        self.regions.lock().entry(name.into()).or_insert_with(open).clone()
    }
}

impl Shared {
    async fn offload<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> T {
        self.context.host.offload(work).await
    }
}
