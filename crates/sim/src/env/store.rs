//! The object store as one node sees it: linearizable, but slow and behind a bad network.

use std::collections::BTreeSet;
use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt};
use object_store::memory::InMemory;
use object_store::path::Path;
use object_store::{
    CopyOptions, Error, GetOptions, GetResult, ListResult, MultipartUpload, ObjectMeta,
    ObjectStore, ObjectStoreExt, PutMode, PutMultipartOptions, PutOptions, PutPayload, PutResult,
    Result,
};
use parking_lot::Mutex;

use crate::env::process::Process;
use crate::faults::Fault;
use crate::sim::Sim;

/// The odds of each fault in each call.
const ODDS: f64 = 0.004;
/// Long enough for other nodes to take over, write on and collect what they wrote.
const LONG_MS: std::ops::Range<u64> = 1000..30_000;

/// How a machine that has lost the store sees it.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Outage {
    /// Each call fails at once.
    Refusing,
    /// No call is ever answered.
    Silent,
}

#[derive(Clone, Debug)]
pub(crate) struct FaultyStore {
    pub objects: Arc<InMemory>,
    pub sim: Sim,
    pub process: Process,
    pub outage: Arc<Mutex<Option<Outage>>>,
    pub aged: Aged,
}

/// The tags of the objects that seem a day older than they are.
#[derive(Clone, Debug, Default)]
pub(crate) struct Aged(pub Arc<Mutex<BTreeSet<Option<String>>>>);

impl Aged {
    fn date(&self, mut object: ObjectMeta) -> ObjectMeta {
        if self.0.lock().contains(&object.e_tag) {
            object.last_modified -= Duration::from_hours(24);
        }
        object
    }
}

fn timeout() -> Error {
    Error::Generic { store: "simulated", source: "timed out".into() }
}

impl FaultyStore {
    async fn travel(&self) {
        self.sim.sleep_ms(1..12).await;
    }

    /// Runs a call that has reached the store. A write goes on even if its caller gives up.
    async fn call<T: Send + 'static>(
        &self,
        is_write: bool,
        effect: impl Future<Output = Result<T>> + Send + 'static,
    ) -> Result<T> {
        let _call = self.process.call();
        if is_write && self.sim.injects(Fault::NodePaused, ODDS) {
            self.process.pause(self.sim.millis(LONG_MS));
        }
        self.process.wait_until_running().await;
        let outage = *self.outage.lock();
        if let Some(outage) = outage {
            self.sim.record(Fault::NodeLostStore);
            self.travel().await;
            return match outage {
                Outage::Refusing => Err(timeout()),
                Outage::Silent => std::future::pending().await,
            };
        }
        let is_refused = self.sim.injects(Fault::StoreRefused, ODDS);
        let is_late = is_write && !is_refused && self.sim.injects(Fault::StoreWriteLate, ODDS);
        let delay = self.sim.millis(if is_late { LONG_MS } else { 1..12 });
        let landing = tokio::spawn(async move {
            tokio::time::sleep(delay).await;
            if is_refused { Err(timeout()) } else { effect.await }
        });
        let outcome =
            if is_late { Err(timeout()) } else { landing.await.map_err(|_| timeout())? };
        self.travel().await;
        self.process.wait_until_running().await;
        if is_write && outcome.is_ok() && self.sim.injects(Fault::StoreOutcomeUnknown, ODDS) {
            return Err(timeout());
        }
        outcome
    }
}

impl fmt::Display for FaultyStore {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("the simulated store")
    }
}

#[async_trait::async_trait]
impl ObjectStore for FaultyStore {
    async fn put_opts(
        &self,
        path: &Path,
        bytes: PutPayload,
        options: PutOptions,
    ) -> Result<PutResult> {
        let is_create = options.mode == PutMode::Create;
        let (objects, target) = (self.objects.clone(), path.clone());
        let put = self.call(true, async move {
            let put = objects.put_opts(&target, bytes, options).await;
            tracing::debug!("store: put {target}: {}", put.is_ok());
            put
        });
        let put = put.await?;
        if is_create && self.sim.injects(Fault::StoreCreateRetried, 2. * ODDS) {
            return Err(Error::AlreadyExists { path: path.to_string(), source: "412".into() });
        }
        Ok(put)
    }

    async fn get_opts(&self, path: &Path, options: GetOptions) -> Result<GetResult> {
        let (objects, path) = (self.objects.clone(), path.clone());
        let found = self.call(false, async move { objects.get_opts(&path, options).await }).await?;
        Ok(GetResult { meta: self.aged.date(found.meta), ..found })
    }

    fn delete_stream(
        &self,
        paths: BoxStream<'static, Result<Path>>,
    ) -> BoxStream<'static, Result<Path>> {
        let store = self.clone();
        let delete = move |path: Path| {
            let (store, objects) = (store.clone(), store.objects.clone());
            async move {
                store.sim.injects(Fault::Collected, 1.);
                let delete = async move {
                    tracing::debug!("store: delete {path}");
                    objects.delete(&path).await.map(|()| path)
                };
                store.call(true, delete).await
            }
        };
        paths.and_then(delete).boxed()
    }

    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        let (store, objects, prefix) = (self.clone(), self.objects.clone(), prefix.cloned());
        let listing = async move {
            let list = async move { Ok(objects.list(prefix.as_ref())) };
            store.call(false, list).await
        };
        let aged = self.aged.clone();
        futures::stream::once(listing).try_flatten().map_ok(move |object| aged.date(object)).boxed()
    }

    async fn list_with_delimiter(&self, prefix: Option<&Path>) -> Result<ListResult> {
        let (objects, prefix) = (self.objects.clone(), prefix.cloned());
        self.call(false, async move { objects.list_with_delimiter(prefix.as_ref()).await }).await
    }

    async fn put_multipart_opts(
        &self,
        _: &Path,
        _: PutMultipartOptions,
    ) -> Result<Box<dyn MultipartUpload>> {
        Err(Error::NotSupported { source: "nodes make no multipart uploads".into() })
    }

    async fn copy_opts(&self, _: &Path, _: &Path, _: CopyOptions) -> Result<()> {
        Err(Error::NotSupported { source: "nodes copy no objects".into() })
    }
}
