//! The object store, reduced to the calls that cellsync relies on. Each has a deadline.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::TryStreamExt;
use object_store::path::Path;
use object_store::{GetOptions, ObjectMeta, ObjectStore, ObjectStoreExt, PutMode, PutPayload};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::{Error, Result, stored};

/// Where the truth is. It is cheap to clone.
#[derive(Clone, Debug)]
pub(crate) struct Store {
    objects: Arc<dyn ObjectStore>,
    timeout: Duration,
}

impl Store {
    pub fn new(objects: Arc<dyn ObjectStore>, timeout: Duration) -> Store {
        Store { objects, timeout }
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
        self.call(self.objects.put(path, bytes.into())).await.map(drop)
    }

    /// Writes a value with a format version and a checksum.
    pub async fn put_value(&self, path: &Path, value: &impl Serialize) -> Result<()> {
        self.put(path, stored::seal(value).0).await
    }

    /// Creates an object, and says whether the name was free. Only `true` is certain: a request
    /// that was repeated finds its own write, and one that failed may yet land.
    pub async fn create(&self, path: &Path, bytes: impl Into<PutPayload>) -> Result<bool> {
        self.call(async {
            match self.objects.put_opts(path, bytes.into(), PutMode::Create.into()).await {
                Err(object_store::Error::AlreadyExists { .. }) => Ok(false),
                outcome => outcome.map(|_| true),
            }
        })
        .await
    }

    /// Removes an object. A missing one is no error.
    pub async fn delete(&self, path: &Path) -> Result<()> {
        self.call(async { found(self.objects.delete(path).await) }).await.map(drop)
    }

    /// The objects under a folder, sorted by name.
    pub async fn list(&self, folder: &Path) -> Result<Vec<ObjectMeta>> {
        let mut listing = self.objects.list(Some(folder));
        let mut objects = Vec::new();
        while let Some(object) = self.call(listing.try_next()).await? {
            objects.push(object);
        }
        objects.sort_by(|a, b| a.location.cmp(&b.location));
        Ok(objects)
    }

    /// The numbers that [`numbered`] objects under a folder have, rising.
    pub async fn list_numbers(&self, folder: &Path) -> Result<Vec<u64>> {
        let objects = self.list(folder).await?;
        Ok(objects.iter().filter_map(|object| object.location.filename()?.parse().ok()).collect())
    }

    async fn read(&self, path: &Path, options: GetOptions) -> Result<Option<Bytes>> {
        let read = async { self.objects.get_opts(path, options).await?.bytes().await };
        self.call(async { found(read.await) }).await
    }

    async fn call<T>(&self, call: impl Future<Output = object_store::Result<T>>) -> Result<T> {
        let late = |_| {
            Error::Unavailable(format!("the object store gave no answer in {:?}", self.timeout))
        };
        Ok(tokio::time::timeout(self.timeout, call).await.map_err(late)??)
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
