//! A view of a store whose writes stay in memory.

use std::fmt;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use futures::StreamExt;
use futures::stream::BoxStream;
use object_store::memory::InMemory;
use object_store::path::Path;
use object_store::{
    CopyOptions, Error, GetOptions, GetResult, ListResult, MultipartUpload, ObjectMeta,
    ObjectStore, PutMultipartOptions, PutOptions, PutPayload, PutResult, Result,
};

use super::Store;

/// More than the unpublished part of a cloud's logs comes to, unless that has a large import.
const MOST_BYTES: usize = 512 << 20;

#[derive(Debug)]
struct Overlay {
    lower: Arc<dyn ObjectStore>,
    upper: InMemory,
    written_bytes: AtomicUsize,
}

impl Store {
    /// This store's objects, to which more can be added that nobody else sees. It is meant for
    /// objects with new names, and removes only those.
    pub fn overlay(&self) -> Arc<dyn ObjectStore> {
        let (upper, written_bytes) = Default::default();
        Arc::new(Overlay { lower: self.objects.clone(), upper, written_bytes })
    }
}

impl fmt::Display for Overlay {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "an overlay of {}", self.lower)
    }
}

#[async_trait::async_trait]
impl ObjectStore for Overlay {
    async fn put_opts(&self, path: &Path, bytes: PutPayload, how: PutOptions) -> Result<PutResult> {
        let length = bytes.content_length();
        if self.written_bytes.fetch_add(length, Relaxed) + length > MOST_BYTES {
            let source = "a closed cloud has no room to publish more: restore it".into();
            return Err(Error::Generic { store: "memory", source });
        }
        self.upper.put_opts(path, bytes, how).await
    }

    async fn get_opts(&self, path: &Path, options: GetOptions) -> Result<GetResult> {
        match self.upper.get_opts(path, options.clone()).await {
            Err(Error::NotFound { .. }) => self.lower.get_opts(path, options).await,
            found => found,
        }
    }

    fn delete_stream(
        &self,
        paths: BoxStream<'static, Result<Path>>,
    ) -> BoxStream<'static, Result<Path>> {
        self.upper.delete_stream(paths)
    }

    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        self.lower.list(prefix).chain(self.upper.list(prefix)).boxed()
    }

    async fn list_with_delimiter(&self, prefix: Option<&Path>) -> Result<ListResult> {
        let mut all = self.lower.list_with_delimiter(prefix).await?;
        let added = self.upper.list_with_delimiter(prefix).await?;
        all.objects.extend(added.objects);
        all.common_prefixes.extend(added.common_prefixes);
        all.common_prefixes.sort();
        all.common_prefixes.dedup();
        Ok(all)
    }

    async fn put_multipart_opts(
        &self,
        path: &Path,
        options: PutMultipartOptions,
    ) -> Result<Box<dyn MultipartUpload>> {
        self.upper.put_multipart_opts(path, options).await
    }

    async fn copy_opts(&self, from: &Path, to: &Path, options: CopyOptions) -> Result<()> {
        self.upper.copy_opts(from, to, options).await
    }
}
