//! Starting a node, also on a store that takes no writes for now.
//!
//! Only writes show that a store keeps its promises, and the store's time must be settled before a node
//! dates anything. So a node that can't write at its start makes no write at all until it has done both.

use std::sync::Arc;

use cellsync_admin::CaptureMode;
use cellsync_store::context::Context;
use cellsync_store::probe;
use object_store::ObjectStore;

use super::backup::check_not_unfinished;
use super::{Cloud, Node, NodeParts, cache, work_dir};
use crate::control::{Control, Edit, Entry, History};
use crate::{Error, Result, Tuning};

impl Node {
    /// Claims the cache, checks that the store keeps its promises, and joins the cluster.
    pub async fn start(parts: NodeParts) -> Result<Node> {
        let NodeParts { store, host, cache, url, admin_key, peers, tuning, first_captures } = parts;
        let lock = cache::claim(&*host.disk, &cache)?;
        let context = Context::new(&url, host, store, tuning);
        let store_now_ms = probe(&context).await?;
        let cloud = Arc::new(Cloud::new(context, work_dir(&cache), &admin_key, peers));
        let is_unrestored = cloud.prepare_store(store_now_ms).await?;
        Box::pin(cloud.look_for_closure()).await?;
        let control = &cloud.control.refresh().await?.state;
        let is_begun = control.history().is_some() && !control.is_blank();
        if !is_begun && !is_unrestored && !Box::pin(cloud.is_closed()).await? {
            cloud.log_beginning(first_captures).await?;
        }
        cloud.cluster.beat().await?;
        cloud.begin_audit().await?;
        Ok(Node { cloud, _cache_lock: Arc::new(lock) })
    }

    /// Starts a node on an existing cloud. It serves reads, and writes nothing until
    /// [`Node::begin_writing`] has succeeded.
    pub async fn start_reading(parts: NodeParts) -> Result<Node> {
        let NodeParts { store, host, cache, url, admin_key, peers, tuning, .. } = parts;
        let lock = cache::claim(&*host.disk, &cache)?;
        let context = Context::new(&url, host, store, tuning);
        context.store.set_only_reads(true);
        let cloud = Arc::new(Cloud::new(context, work_dir(&cache), &admin_key, peers));
        cloud.bind_to_store().await?;
        cloud.read_clock().await?;
        Box::pin(cloud.look_for_closure()).await?;
        cloud.control.refresh().await?;
        cloud.cluster.beat().await?;
        Ok(Node { cloud, _cache_lock: Arc::new(lock) })
    }

    /// Makes the checks and writes that [`Node::start_reading`] has left out, by the node's own `store`
    /// and `tuning`. It may be called again after a failure.
    pub async fn begin_writing(&self, store: Arc<dyn ObjectStore>, tuning: Tuning) -> Result<()> {
        let (cloud, context) = (&self.cloud, &self.cloud.context);
        if context.store.only_reads() {
            context.store.check_identity().await?;
            // It has a handle of its own, as requests must not write yet.
            let checker = Context::new(&context.name, context.host.clone(), store, tuning);
            let store_now_ms = probe(&checker).await?;
            Cloud::alone(checker, cloud.cache.clone()).prepare_store(store_now_ms).await?;
            let shown_ms = context.steady_unix_ms();
            cloud.read_clock().await?;
            context.clock.reach(shown_ms);
            context.store.set_only_reads(false);
        }
        cloud.cluster.beat().await?;
        cloud.begin_audit().await
    }
}

impl Cloud {
    /// Begins a cloud on a store that has none, without joining it.
    pub async fn begin(&self, first_captures: CaptureMode) -> Result<()> {
        self.prepare_store(probe(&self.context).await?).await?;
        self.log_beginning(first_captures).await
    }

    /// Gives the cloud a history, and a blank one its mode. A stored collection that has logged no mode
    /// shares, so a new one's must be in the log.
    async fn log_beginning(&self, first_captures: CaptureMode) -> Result<()> {
        let entry = |control: &Control| {
            let history = control.history().is_none().then(|| History::first(&self.context));
            let mode = control.is_blank().then_some(Edit::DefaultCaptures(first_captures));
            let edits = Vec::from_iter(history.map(Edit::History).into_iter().chain(mode));
            Ok((!edits.is_empty()).then(|| Entry::of(edits)))
        };
        self.control.update(entry).await.map(drop)
    }

    async fn bind_to_store(&self) -> Result<()> {
        check_not_unfinished(&self.context.store).await?;
        Box::pin(self.check_no_node_is_too_old()).await?;
        self.context.store.bind(self.context.host.random()).await
    }

    /// Does all that comes between the probe, which the store has dated `store_now_ms`, and a node's
    /// first write to a log. It says whether the store awaits its restore.
    async fn prepare_store(&self, store_now_ms: Option<u64>) -> Result<bool> {
        self.bind_to_store().await?;
        // A copy stays as `backup` left it until it is restored.
        let is_unrestored = self.is_unrestored().await?;
        if is_unrestored {
            tracing::warn!("{}", Error::unrestored());
        } else {
            self.bar_old_nodes().await?;
        }
        self.start_clock(store_now_ms.filter(|_| self.context.tuning.store_has_own_clock)).await?;
        Ok(is_unrestored)
    }
}
