//! A folder that its node can do without, and that therefore may take neither all of the node's
//! threads nor all of a volume.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::{fmt, io};

use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use object_store::path::Path;
use object_store::{
    CopyOptions, GetOptions, GetResult, GetResultPayload, ListResult, MultipartUpload, ObjectMeta,
    ObjectStore, PutMode, PutMultipartOptions, PutOptions, PutPayload, PutResult, Result,
};
use tokio::runtime::Handle;
use tokio::sync::Semaphore;
use tokio::task::spawn_blocking;

use super::disk::remove_drafts;
use super::{Folder, LISTED_AT_ONCE, failed, unused};

/// Each call takes up to two of the 512 threads that the whole node has for blocking work.
const MOST_CALLS: usize = 64;
/// It leaves one part in so many of its volume free, up to the amounts below.
const SPARED_PART: u64 = 10;
const MOST_SPARED_BYTES: u64 = 2 << 30;
const MOST_SPARED_INODES: u64 = 100_000;

/// Such a folder, whether or not it exists. It is cheap to clone.
#[derive(Clone, Debug)]
pub struct GuestFolder {
    path: PathBuf,
    calls: Arc<Semaphore>,
    /// The bytes of the writes under way, which the volume may have yet to count.
    writing: Arc<AtomicU64>,
}

impl GuestFolder {
    pub fn new(path: PathBuf) -> GuestFolder {
        GuestFolder { path, calls: Arc::new(Semaphore::new(MOST_CALLS)), writing: Arc::default() }
    }

    /// Makes any call of the folder's file system, which may never return.
    pub async fn with_path<T: Send + 'static>(
        &self,
        call: impl FnOnce(&std::path::Path) -> T + Send + 'static,
    ) -> Result<T> {
        // The thread holds it, as that stays taken when the caller gives up.
        let permit = self.calls.clone().acquire_owned().await.expect("it is never closed");
        let path = self.path.clone();
        Ok(spawn_blocking(move || (call(&path), permit).0).await?)
    }

    /// There is no store if the folder is missing and may not be created.
    ///
    /// The store refuses to put an object while the volume is nearly full. It still creates them.
    pub async fn open(&self, may_create: bool) -> Result<Option<Arc<dyn ObjectStore>>> {
        let open = move |path: &std::path::Path| match may_create {
            true => Folder::open(path).map(Some),
            false if path.try_exists().map_err(failed)? => Folder::open_existing(path).map(Some),
            false => Ok(None),
        };
        let folder = self.with_path(open).await??;
        Ok(folder.map(|folder| Arc::new(Guest { folder, host: self.clone() }) as _))
    }

    /// Removes what killed writers have left of these objects. It reads all the names in their folders.
    pub async fn remove_drafts(&self, objects: &[Path]) -> Result<()> {
        let mut by_folder = BTreeMap::<String, BTreeSet<String>>::new();
        for (folder, name) in objects.iter().filter_map(|path| path.as_ref().rsplit_once('/')) {
            by_folder.entry(folder.into()).or_default().insert(name.into());
        }
        let remove = move |root: &std::path::Path| {
            by_folder
                .iter()
                .try_for_each(|(folder, names)| remove_drafts(&root.join(folder), names))
        };
        self.with_path(remove).await?.map_err(failed)
    }

    /// A folder's streams also block outside its own threads, so the whole of each runs on one.
    async fn run<T: Send + 'static>(
        &self,
        call: impl Future<Output = Result<T>> + Send + 'static,
    ) -> Result<T> {
        self.with_path(|_| Handle::current().block_on(call)).await?
    }

    fn run_stream<T: Send + 'static>(
        &self,
        items: BoxStream<'static, Result<T>>,
    ) -> BoxStream<'static, Result<T>> {
        let pages = stream::try_unfold((self.clone(), items.fuse()), |(host, mut rest)| async {
            let read = async move {
                let page: Vec<_> = rest.by_ref().take(LISTED_AT_ONCE).collect().await;
                Ok((page, rest))
            };
            let (page, rest) = host.run(read).await?;
            Result::<_>::Ok((!page.is_empty()).then(|| (stream::iter(page), (host, rest))))
        });
        pages.try_flatten().boxed()
    }

    fn check_room(&self, bytes: u64) -> io::Result<()> {
        let volume = rustix::fs::statvfs(&self.path)?;
        let spared_bytes = MOST_SPARED_BYTES.min(volume.f_blocks * volume.f_frsize / SPARED_PART);
        let spared_inodes = MOST_SPARED_INODES.min(volume.f_files / SPARED_PART);
        // A volume that doesn't know its size or counts no inodes says 0.
        let has_bytes =
            volume.f_blocks == 0 || volume.f_bavail * volume.f_frsize >= spared_bytes + bytes;
        if has_bytes && volume.f_favail >= spared_inodes {
            return Ok(());
        }
        let cause = format!(
            "{:?} is full, as it leaves its volume {} MiB and {spared_inodes} inodes",
            self.path,
            spared_bytes >> 20
        );
        Err(io::Error::new(io::ErrorKind::StorageFull, cause))
    }
}

#[derive(Clone, Debug)]
struct Guest {
    folder: Folder,
    host: GuestFolder,
}

impl fmt::Display for Guest {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.folder.fmt(f)
    }
}

#[async_trait::async_trait]
impl ObjectStore for Guest {
    async fn get_opts(&self, path: &Path, options: GetOptions) -> Result<GetResult> {
        let (folder, path) = (self.folder.clone(), path.clone());
        let read = move |_: &std::path::Path| {
            let mut found = folder.open_object(&path, &options)?;
            let Range { start, end } = found.range;
            let mut bytes = vec![0; if options.head { 0 } else { (end - start) as usize }];
            if let GetResultPayload::File(file, _) = &found.payload {
                file.read_exact_at(&mut bytes, start).map_err(failed)?;
            }
            found.payload = GetResultPayload::Stream(stream::iter([Ok(bytes.into())]).boxed());
            Ok(found)
        };
        self.host.with_path(read).await?
    }

    async fn put_opts(
        &self,
        path: &Path,
        bytes: PutPayload,
        options: PutOptions,
    ) -> Result<PutResult> {
        let (Guest { folder, host }, path) = (self.clone(), path.clone());
        let write = move |_: &std::path::Path| {
            let len = bytes.content_length() as u64;
            let others = host.writing.fetch_add(len, Relaxed);
            let room = match options.mode {
                PutMode::Create => Ok(()),
                _ => host.check_room(others + len).map_err(failed),
            };
            let outcome = room.and_then(|()| folder.put_durably(&path, &bytes, &options.mode));
            host.writing.fetch_sub(len, Relaxed);
            outcome
        };
        self.host.with_path(write).await?
    }

    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        self.host.run_stream(self.folder.list(prefix))
    }

    fn list_with_offset(
        &self,
        prefix: Option<&Path>,
        offset: &Path,
    ) -> BoxStream<'static, Result<ObjectMeta>> {
        self.host.run_stream(self.folder.list_with_offset(prefix, offset))
    }

    fn delete_stream(
        &self,
        paths: BoxStream<'static, Result<Path>>,
    ) -> BoxStream<'static, Result<Path>> {
        self.host.run_stream(self.folder.delete_stream(paths))
    }

    async fn list_with_delimiter(&self, prefix: Option<&Path>) -> Result<ListResult> {
        let (folder, prefix) = (self.folder.clone(), prefix.cloned());
        self.host.run(async move { folder.list_with_delimiter(prefix.as_ref()).await }).await
    }

    async fn put_multipart_opts(
        &self,
        _: &Path,
        _: PutMultipartOptions,
    ) -> Result<Box<dyn MultipartUpload>> {
        Err(unused())
    }

    async fn copy_opts(&self, _: &Path, _: &Path, _: CopyOptions) -> Result<()> {
        Err(unused())
    }
}

#[cfg(test)]
mod tests {
    use std::fs;
    use std::time::Duration;

    use object_store::ObjectStoreExt;
    use tokio::time::timeout;

    use super::*;

    #[tokio::test]
    async fn a_missing_folder_is_made_only_if_it_may_be() {
        let dir = tempfile::tempdir().unwrap();
        let host = GuestFolder::new(dir.path().join("volume/files"));
        assert!(host.open(false).await.unwrap().is_none());
        assert!(!dir.path().join("volume").exists());
        host.open(true).await.unwrap().unwrap().put(&"a/1".into(), "one".into()).await.unwrap();
        let store = host.open(false).await.unwrap().unwrap();
        assert_eq!(store.get_range(&"a/1".into(), 1..3).await.unwrap(), "ne");
    }

    #[test]
    fn calls_that_hang_leave_threads_for_other_work() {
        let dir = tempfile::tempdir().unwrap();
        let pipe = dir.path().join("pipe");
        rustix::fs::mkfifoat(rustix::fs::CWD, &pipe, 0o600.into()).unwrap();
        let runtime = tokio::runtime::Runtime::new().unwrap();
        let other_work = runtime.block_on(async {
            let store = GuestFolder::new(dir.path().into()).open(false).await.unwrap().unwrap();
            let path = Path::from("pipe");
            for _ in 0..10 {
                let reads = futures::future::join_all((0..100).map(|_| store.get(&path)));
                assert!(timeout(Duration::from_millis(20), reads).await.is_err());
            }
            timeout(Duration::from_secs(60), spawn_blocking(|| ())).await
        });
        runtime.shutdown_background();
        assert!(other_work.is_ok());
    }

    #[tokio::test]
    async fn only_the_abandoned_drafts_of_the_named_objects_are_removed() {
        let dir = tempfile::tempdir().unwrap();
        fs::create_dir(dir.path().join("a")).unwrap();
        let files = ["a/1#7", "a/1#8", "a/1", "a/1.2#7"].map(|name| dir.path().join(name));
        files.iter().for_each(|file| fs::write(file, "").unwrap());
        let writer = fs::File::open(&files[1]).unwrap();
        writer.lock().unwrap();
        let host = GuestFolder::new(dir.path().into());
        host.remove_drafts(&["a/1".into(), "missing/1".into()]).await.unwrap();
        assert_eq!(files.map(|file| file.exists()), [false, true, true, true]);
    }
}
