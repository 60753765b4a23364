//! A store whose calls take time, and which throttles those that a test chooses.

use std::fmt;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use cellsync_store::Activity;
use futures::stream::BoxStream;
use object_store::path::Path;
use object_store::{
    CopyOptions, GetOptions, GetResult, ListResult, MultipartUpload, ObjectMeta, ObjectStore,
    PutMultipartOptions, PutOptions, PutPayload, PutResult, Result,
};
use parking_lot::Mutex;
use tokio::time::sleep;

const CALL_TIME: Duration = Duration::from_millis(30);
const THROTTLE_TIME: Duration = Duration::from_secs(40);

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Calls {
    Reads,
    Writes,
}

/// Which calls are throttled: those whose names have each of the texts.
#[derive(Debug, Default)]
pub struct Throttle {
    chosen: Mutex<Option<(Calls, &'static [&'static str])>>,
    pub throttled_calls: AtomicUsize,
}

impl Throttle {
    pub fn choose(&self, calls: Calls, texts: &'static [&'static str]) {
        *self.chosen.lock() = Some((calls, texts));
    }

    async fn pass(&self, calls: Calls, path: &Path) {
        let is_chosen = |(chosen, texts): (Calls, &[&str])| {
            chosen == calls && texts.iter().all(|text| path.as_ref().contains(text))
        };
        if self.chosen.lock().is_some_and(is_chosen) {
            self.throttled_calls.fetch_add(1, Relaxed);
            // As the S3 client does when it is told to slow down.
            Activity::current().inspect(|call| call.note_throttled(THROTTLE_TIME));
            sleep(THROTTLE_TIME).await;
        }
        sleep(CALL_TIME).await;
    }
}

#[derive(Debug)]
pub struct Bucket(pub Arc<dyn ObjectStore>, pub Arc<Throttle>);

impl fmt::Display for Bucket {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a bucket")
    }
}

#[async_trait::async_trait]
impl ObjectStore for Bucket {
    async fn put_opts(&self, path: &Path, bytes: PutPayload, how: PutOptions) -> Result<PutResult> {
        self.1.pass(Calls::Writes, path).await;
        self.0.put_opts(path, bytes, how).await
    }

    async fn get_opts(&self, path: &Path, options: GetOptions) -> Result<GetResult> {
        self.1.pass(Calls::Reads, path).await;
        self.0.get_opts(path, options).await
    }

    fn delete_stream(
        &self,
        paths: BoxStream<'static, Result<Path>>,
    ) -> BoxStream<'static, Result<Path>> {
        self.0.delete_stream(paths)
    }

    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        self.0.list(prefix)
    }

    async fn list_with_delimiter(&self, prefix: Option<&Path>) -> Result<ListResult> {
        self.0.list_with_delimiter(prefix).await
    }

    async fn put_multipart_opts(
        &self,
        _: &Path,
        _: PutMultipartOptions,
    ) -> Result<Box<dyn MultipartUpload>> {
        unreachable!("nodes make no multipart uploads")
    }

    async fn copy_opts(&self, _: &Path, _: &Path, _: CopyOptions) -> Result<()> {
        unreachable!("nodes copy no objects")
    }
}
