//! A cloud of one node, on a store in memory.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use axum::body::{Body, to_bytes};
use bytes::Bytes;
use cellsync_cloud::{FileStore, NoPeers, Node, NodeParts, Tuning};
use cellsync_host::{Host, MemoryDisk};
use futures::TryStreamExt;
use http::{Request, Response};
use object_store::memory::InMemory;
use object_store::{ObjectStore, ObjectStoreExt};
use serde_json::Value;
use tower::ServiceExt;

use crate::Files;

const ADMIN_KEY: &str = "the-public-key-of-these-fixtures";

/// A node. Its clones share it.
#[derive(Clone)]
pub struct Cloud {
    node: Node,
    store: Arc<InMemory>,
    /// Its store of files.
    files: Arc<InMemory>,
}

impl Cloud {
    /// Starts on a store that holds `objects`. It does no background work.
    pub async fn start(objects: Files, tuning: Tuning, seed: u64) -> Result<Cloud> {
        let store = store_of(objects).await?;
        let parts = NodeParts {
            store: store.clone(),
            host: Host::simulated(MemoryDisk::new(seed), seed),
            cache: "/cache".into(),
            url: "https://cloud.example".into(),
            admin_key: ADMIN_KEY.parse()?,
            peers: Arc::new(NoPeers),
            first_captures: cellsync_cloud::api::CaptureMode::Share,
            tuning,
        };
        Ok(Cloud { node: Node::start(parts).await?, store, files: Arc::default() })
    }

    /// Gives it a store of files that holds `objects`, in place of an empty one.
    pub async fn with_files(self, objects: Files) -> Result<Cloud> {
        Ok(Cloud { files: store_of(objects).await?, ..self })
    }

    /// A snapshot of its store of files.
    pub async fn files(&self) -> Result<Files> {
        objects_of(&self.files).await
    }

    /// Does its background work for a while.
    pub async fn work_for(&self, time: Duration) {
        _ = tokio::time::timeout(time, self.node.background()).await;
    }

    /// Stops the node, and returns what its store holds.
    pub async fn stop(self) -> Result<Files> {
        self.node.leave().await?;
        self.objects().await
    }

    /// Makes its store, which was put back from a backup, the successor of the `lost` one.
    pub async fn restore_after(&self, lost: Files) -> Result<()> {
        self.node.restore_after(store_of(lost).await?, Default::default()).await?;
        Ok(())
    }

    /// A snapshot of its store.
    pub async fn objects(&self) -> Result<Files> {
        objects_of(&self.store).await
    }

    /// A copy of its store, as `cellsync backup` makes it.
    pub async fn backup(&self) -> Result<Files> {
        let copy = Arc::new(InMemory::new());
        self.back_up(copy.clone()).await?;
        objects_of(&copy).await
    }

    /// Makes a backup in an empty store, or updates an earlier one.
    pub async fn back_up(&self, to: Arc<dyn ObjectStore>) -> Result<()> {
        Ok(self.node.back_up(to).await?)
    }

    /// The node's answer as soon as it begins, while both bodies still flow.
    pub async fn begin(&self, request: Request<Body>) -> Response<Body> {
        let files = FileStore::new(self.files.clone(), true, &Tuning::default());
        let Ok(reply) = self.node.router_with(Some(files)).oneshot(request).await;
        reply
    }

    /// The node's whole answer to any request.
    pub async fn send(&self, request: Request<Bytes>) -> Result<Response<Bytes>> {
        let (head, body) = self.begin(request.map(Body::from)).await.into_parts();
        Ok(Response::from_parts(head, to_bytes(body, usize::MAX).await?))
    }

    /// The answer to an admin's request, such as `GET /v1/status`, which must succeed.
    pub async fn fetch(&self, route: &str, body: impl Into<Bytes>) -> Result<Bytes> {
        let (method, path) = route.split_once(' ').unwrap_or_default();
        let request = Request::builder().method(method).uri(path);
        let request = request.header("authorization", format!("Bearer {ADMIN_KEY}"));
        let reply = self.send(request.body(body.into())?).await?;
        ensure!(reply.status().is_success(), "{route}: {reply:?}");
        Ok(reply.into_body())
    }

    /// [`Cloud::fetch`] with JSON each way.
    pub async fn call(&self, route: &str, body: Value) -> Result<Value> {
        Ok(serde_json::from_slice(&self.fetch(route, body.to_string()).await?)?)
    }
}

/// Every object of a store.
pub async fn objects_of(store: &InMemory) -> Result<Files> {
    let mut objects = Files::new();
    for object in store.list(None).try_collect::<Vec<_>>().await? {
        let bytes = store.get(&object.location).await?.bytes().await?;
        objects.insert(object.location.into(), bytes);
    }
    Ok(objects)
}

async fn store_of(objects: Files) -> Result<Arc<InMemory>> {
    let store = Arc::new(InMemory::new());
    for (name, bytes) in objects {
        store.put(&name.into(), bytes.into()).await?;
    }
    Ok(store)
}
