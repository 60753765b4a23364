//! The object store, reduced to the calls that cellsync relies on. Each has a deadline.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt};
use object_store::path::Path;
use object_store::{GetOptions, ObjectMeta, ObjectStore, ObjectStoreExt, PutMode, PutPayload};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::time::{Instant, timeout};

use crate::metrics::Metrics;
use crate::{Error, Result, stored};

/// The objects that S3 lists in one call.
const LIST_PAGE: usize = 1000;

/// Where the truth is. It is cheap to clone.
#[derive(Clone, Debug)]
pub(crate) struct Store {
    objects: Arc<dyn ObjectStore>,
    timeout: Duration,
    metrics: Arc<Metrics>,
}

impl Store {
    pub fn new(objects: Arc<dyn ObjectStore>, timeout: Duration, metrics: Arc<Metrics>) -> Store {
        Store { objects, timeout, metrics }
    }

    /// A whole object, if it exists.
    pub async fn get(&self, path: &Path) -> Result<Option<Bytes>> {
        self.read(path, GetOptions::default()).await
    }

    /// What an object has of `range`, if it exists. The range must start inside it.
    pub async fn get_range(&self, path: &Path, range: Range<u64>) -> Result<Option<Bytes>> {
        self.read(path, GetOptions::default().with_range(Some(range))).await
    }

    /// A value that [`Store::put_value`] wrote, if it exists.
    pub async fn get_value<T: DeserializeOwned>(&self, path: &Path) -> Result<Option<T>> {
        self.get(path).await?.map(|bytes| Ok(stored::open(path, &bytes)?.0)).transpose()
    }

    /// Writes an object, replacing any that has its name.
    pub async fn put(&self, path: &Path, bytes: impl Into<PutPayload>) -> Result<()> {
        self.call("put", self.objects.put(path, self.counted(bytes))).await.map(drop)
    }

    /// Writes a value with a format version and a checksum.
    pub async fn put_value(&self, path: &Path, value: &impl Serialize) -> Result<()> {
        self.put(path, stored::seal(value).0).await
    }

    /// Creates an object, and says whether the name was free. Only `true` is certain: a request
    /// that was repeated finds its own write, and one that failed may yet land.
    pub async fn create(&self, path: &Path, bytes: impl Into<PutPayload>) -> Result<bool> {
        self.call("create", async {
            match self.objects.put_opts(path, self.counted(bytes), PutMode::Create.into()).await {
                Err(object_store::Error::AlreadyExists { .. }) => Ok(false),
                outcome => outcome.map(|_| true),
            }
        })
        .await
    }

    /// Removes an object. A missing one is no error.
    pub async fn delete(&self, path: &Path) -> Result<()> {
        self.call("delete", async { found(self.objects.delete(path).await) }).await.map(drop)
    }

    /// The objects under a folder, sorted by name.
    pub async fn list(&self, folder: &Path) -> Result<Vec<ObjectMeta>> {
        let (mut listing, mut objects) = (self.objects.list(Some(folder)).fuse(), Vec::new());
        while !listing.is_done() {
            let page = listing.by_ref().take(LIST_PAGE).try_collect::<Vec<_>>();
            objects.extend(self.call("list", page).await?);
        }
        objects.sort_by(|a, b| a.location.cmp(&b.location));
        Ok(objects)
    }

    /// Whether a folder has no object.
    pub async fn is_empty(&self, folder: &Path) -> Result<bool> {
        Ok(self.call("list", self.objects.list(Some(folder)).try_next()).await?.is_none())
    }

    /// The numbers that [`numbered`] objects under a folder have, rising.
    pub async fn list_numbers(&self, folder: &Path) -> Result<Vec<u64>> {
        let objects = self.list(folder).await?;
        Ok(objects.iter().filter_map(|object| object.location.filename()?.parse().ok()).collect())
    }

    async fn read(&self, path: &Path, options: GetOptions) -> Result<Option<Bytes>> {
        let read = async { self.objects.get_opts(path, options).await?.bytes().await };
        let bytes = self.call("get", async { found(read.await) }).await?;
        self.metrics.store_read_bytes.inc_by(bytes.as_ref().map_or(0, Bytes::len) as u64);
        Ok(bytes)
    }

    fn counted(&self, bytes: impl Into<PutPayload>) -> PutPayload {
        let bytes = bytes.into();
        self.metrics.store_written_bytes.inc_by(bytes.content_length() as u64);
        bytes
    }

    async fn call<T>(
        &self,
        kind: &str,
        call: impl Future<Output = object_store::Result<T>>,
    ) -> Result<T> {
        let late = |_| {
            Error::Unavailable(format!("the object store gave no answer in {:?}", self.timeout))
        };
        let started = Instant::now();
        let outcome = timeout(self.timeout, call).await.map_err(late).and_then(|done| Ok(done?));
        let timings = self.metrics.store_call_seconds.get_or_create_owned(&[("kind", kind.into())]);
        timings.observe(started.elapsed().as_secs_f64());
        self.metrics.store_failures.inc_by(outcome.is_err().into());
        outcome
    }
}

/// A name in `folder` that sorts by `number`.
pub(crate) fn numbered(folder: &Path, number: u64) -> Path {
    folder.clone().join(format!("{number:016}"))
}

fn found<T>(outcome: object_store::Result<T>) -> object_store::Result<Option<T>> {
    match outcome {
        Err(object_store::Error::NotFound { .. }) => Ok(None),
        outcome => outcome.map(Some),
    }
}
