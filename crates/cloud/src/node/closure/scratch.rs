//! Where a closed cloud publishes, and copies into the audit.
//!
//! Its reads need both. But in the store, the new slots would take the names of lost ones, which
//! could then not be put back. So they stay in the node's memory, and are dropped as the cloud opens.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::sync::Arc;

use cellsync_protocol::Digest;
use cellsync_publisher::SEARCH_DIR;
use cellsync_store::context::Context;
use parking_lot::Mutex;

use crate::audit::AuditLog;
use crate::node::{Cloud, Vectors};

tokio::task_local! {
    static IS_READ: ();
}

/// What a closed node uses in place of its own parts of the same names.
pub(crate) struct Scratch {
    pub context: Arc<Context>,
    pub cache: PathBuf,
    pub audit: AuditLog,
    /// The requests of the pending revocations that `audit` has.
    pub audited: tokio::sync::Mutex<BTreeSet<Digest>>,
    pub vectors: Mutex<Option<Arc<Vectors>>>,
}

impl Cloud {
    /// Does a `read`, which may use the scratch. No other work may: a collection or a write would take
    /// for stored what is only in memory.
    pub fn reading<F: Future>(read: F) -> impl Future<Output = F::Output> {
        IS_READ.scope((), read)
    }

    /// There is one for a [read](Cloud::reading), while the node knows the cloud to be closed.
    pub(in crate::node) fn scratch(&self) -> Option<Arc<Scratch>> {
        IS_READ.try_with(|()| self.closure.scratch.lock().clone()).ok().flatten()
    }

    /// Whether the node's last verdict was that lost objects may yet be put back.
    pub(in crate::node) fn awaits_lost_objects(&self) -> bool {
        self.closure.scratch.lock().is_some()
    }

    pub(super) fn begin_scratch(&self) {
        self.closure.scratch.lock().get_or_insert_with(|| {
            let Context { name, host, store, tuning, .. } = &*self.context;
            let context = Context::new(name, host.clone(), store.overlay(), tuning.clone());
            // No region has such a name, and a node clears that folder as it starts.
            let cache = self.cache.join(SEARCH_DIR).join(format!("+{}", Digest(host.random())));
            if let Err(error) = host.disk.create_dir_all(&cache) {
                tracing::warn!(%error, "couldn't make a folder in the cache");
            }
            let audit = AuditLog::new(context.clone());
            Arc::new(Scratch {
                context,
                cache,
                audit,
                audited: Default::default(),
                vectors: Mutex::default(),
            })
        });
    }

    pub(super) fn end_scratch(&self) {
        let Some(scratch) = self.closure.scratch.lock().take() else { return };
        if let Err(error) = self.context.host.disk.remove_dir_all(&scratch.cache) {
            tracing::warn!(%error, "couldn't remove a folder from the cache");
        }
    }
}
