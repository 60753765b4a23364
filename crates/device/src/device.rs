//! An [`Engine`] on the real machine, with the threads that drive it.

#![allow(
    clippy::disallowed_methods,
    reason = "this is the driver that gives an engine its threads"
)]

use std::panic::AssertUnwindSafe;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::thread::{self, JoinHandle};
use std::time::Duration;

use arc_swap::ArcSwapOption;
use cellsync_host::files::insist;
use cellsync_host::{
    Disk, Host, RealDisk, WholeFile, block_sigpipe, is_unreadable, lower_priority,
    with_default_floats,
};
use cellsync_protocol::Collection;
use cellsync_protocol::json_text::names_other_format;
use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use pollster::block_on;
use rayon::{ThreadPool, ThreadPoolBuilder};
use tokio::runtime::Handle;
use tokio::sync::watch;
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;

use crate::{
    Capture, CountRequest, Counted, Engine, Error, Exported, Found, HttpTransport, List, Options,
    Page, Record, Result, Search, SearchRequest, Status, SyncOptions, Watcher,
};

/// Background computation gets half of a tablet's cores, or all for a plain index, within these bounds.
const POOL_THREADS: (usize, usize) = (2, 8);
const TRIM_INTERVAL: Duration = Duration::from_secs(2);
const PAUSE_AFTER_PANIC: Duration = Duration::from_secs(30);

/// One tablet's index. Share it between threads: no call waits for the network but a sync, and a
/// search waits for nothing at all.
#[derive(Debug)]
pub struct Device {
    engine: ArcSwapOption<Engine>,
    collection: Collection,
    runtime: Handle,
    closing: CancellationToken,
    driver: Mutex<Option<JoinHandle<()>>>,
}

impl Device {
    /// Opens a device's folder, or creates it. It doesn't wait for the cloud.
    ///
    /// After it has changed an index, it has glibc hand the whole process's freed memory back to the
    /// system. With a token it also lowers glibc's thresholds. That halves the heap.
    pub fn open(dir: impl AsRef<Path>, options: Options) -> Result<Device> {
        with_default_floats(|| Device::start(dir.as_ref(), options))
    }

    fn start(dir: &Path, options: Options) -> Result<Device> {
        let transport = Arc::new(HttpTransport::new(options.ca_certificate.as_deref())?);
        let is_https = |url: &String| url.trim().to_lowercase().starts_with("https:");
        if cfg!(target_os = "android")
            && options.ca_certificate.is_none()
            && options.cloud.iter().any(is_https)
        {
            // The system's certificates can be reached only through Java.
            return Err(Error::Invalid(
                "on Android, an https:// cloud needs ca_certificate".into(),
            ));
        }
        if options.token.is_some() {
            cellsync_host::return_freed_memory();
        }
        let cores = thread::available_parallelism().map_or(1, usize::from);
        // No search can run before this returns, so seeding and recovery get every core, at the
        // caller's own priority.
        let open = |host| {
            Engine::open_with(host, transport.clone(), dir, &options, Some(pool(cores, || {})?))
        };
        let engine = open(Host::real()).or_else(|error| {
            if !has_disk_stopped(&error, dir) {
                return Err(error);
            }
            tracing::warn!(%error, "the disk fails every change, so this open only reads");
            open(Host::real().read_only()).or(Err(error))
        })?;
        for path in options.seed.iter().chain(&options.more_seeds) {
            engine.seed_from(&RealDisk, path, options.seed_watcher.as_ref())?;
        }

        let background = if options.token.is_some() { cores / 2 } else { cores };
        engine.core.context.pool.store(Some(pool(background, lower_priority)?.into()));

        let runtime = tokio::runtime::Builder::new_current_thread()
            .enable_all()
            .thread_name("cellsync-work")
            .on_thread_start(lower_priority)
            .build()?;
        let (handle, closing) = (runtime.handle().clone(), CancellationToken::new());
        for path in options.seed.iter().chain(&options.more_seeds) {
            // The app may change its working directory.
            let path = std::path::absolute(path).unwrap_or_else(|_| path.clone());
            if let Some(seeding) = engine.seed_after_move(Arc::new(RealDisk), path) {
                runtime.spawn(seeding);
            }
        }
        runtime.spawn(supervise(engine.clone(), |engine| engine.maintain_forever().boxed()));
        runtime.spawn(supervise(engine.clone(), |engine| trim_heap_forever(engine).boxed()));
        if options.auto_sync {
            runtime.spawn(supervise(engine.clone(), |engine| engine.upload_forever().boxed()));
            runtime.spawn(supervise(engine.clone(), |engine| engine.download_forever().boxed()));
            runtime.spawn(supervise(engine.clone(), |engine| engine.move_files_forever().boxed()));
        }
        let closed = closing.clone().cancelled_owned();
        let driver = thread::Builder::new().name("cellsync-sync".into()).spawn(move || {
            lower_priority();
            // All sockets are written here, and a Swift or C app doesn't ignore the signal.
            block_sigpipe();
            runtime.block_on(closed);
            // Dropping it would wait for every blocking call, and a DNS look-up can take a minute.
            runtime.shutdown_background();
        })?;
        Ok(Device {
            collection: engine.collection().clone(),
            engine: ArcSwapOption::from_pointee(engine),
            runtime: handle,
            closing,
            driver: Mutex::new(Some(driver)),
        })
    }

    fn with<T>(&self, call: impl FnOnce(&Engine) -> Result<T>) -> Result<T> {
        with_default_floats(|| call(self.engine.load().as_deref().ok_or(Error::Closed)?))
    }

    /// The settings of the vectors that it holds.
    pub fn collection(&self) -> &Collection {
        &self.collection
    }

    /// The `k` records nearest to `vector`, best first.
    pub fn search(&self, vector: &[f32], k: usize) -> Result<Found> {
        self.search_with(Search::new(vector, k))
    }

    /// Runs a [`SearchRequest`] or a [`Search`]. Filters and scopes apply before the top k is chosen.
    pub fn search_with<'a>(&self, search: impl Into<SearchRequest<'a>>) -> Result<Found> {
        self.with(|engine| engine.search(search))
    }

    /// Saves captures, all or none, and returns their ids. From then on they survive a crash, are
    /// found by searches, and reach the cloud exactly once.
    ///
    /// Adding a key again changes nothing if the content is the same, and is a conflict if not.
    pub fn add(&self, captures: &[Capture<'_>]) -> Result<Vec<String>> {
        self.with(|engine| engine.add(captures))
    }

    /// Deletes ids of this device's own, here at once and in the cloud at the next sync. An id that
    /// doesn't exist is no error.
    pub fn delete(&self, ids: &[impl AsRef<str>]) -> Result<()> {
        self.with(|engine| engine.delete(ids))
    }

    /// The record with this id. It is [`Error::Ambiguous`] if two regions have different ones.
    pub fn get(&self, id: &str) -> Result<Option<Record>> {
        self.with(|engine| engine.get(id))
    }

    /// The record with this id in one region, such as that of a [`crate::Hit`].
    pub fn get_in(&self, region: &str, id: &str) -> Result<Option<Record>> {
        self.with(|engine| engine.get_in(region, id))
    }

    /// A page of the records that match a filter, captures included, in an order that never changes.
    pub fn list(&self, list: List<'_>) -> Result<Page> {
        self.with(|engine| engine.list(list))
    }

    /// Counts exactly the records that a search with the same filter and scope would choose from.
    pub fn count(&self, request: CountRequest<'_>) -> Result<Counted> {
        self.with(|engine| engine.count(request))
    }

    /// Saves a file of up to [`crate::MAX_TABLET_FILE_BYTES`], and returns its name for a payload to
    /// mention. From then on it survives a crash, and stays until the cloud has confirmed it.
    pub fn put_file(&self, bytes: &[u8]) -> Result<String> {
        self.with(|engine| engine.put_file(bytes))
    }

    /// A file's bytes, if the device has them and they are sound. It never waits for the network.
    pub fn file(&self, name: &str) -> Result<Option<Vec<u8>>> {
        self.with(|engine| engine.file(name))
    }

    /// Has files fetched into the cache once the link is free, before those of earlier calls. A name
    /// stays wanted through restarts, until one of the device's regions shares its file.
    pub fn want_files(&self, names: &[impl AsRef<str>]) -> Result<()> {
        self.with(|engine| engine.want_files(names))
    }

    /// How the device stands.
    pub fn status(&self) -> Result<Status> {
        self.with(|engine| Ok(engine.status()))
    }

    /// Returns once every earlier write is confirmed, and every write that the cloud had confirmed
    /// is searchable. It retries through cuts until `timeout`.
    pub fn sync(&self, timeout: Duration) -> Result<Status> {
        self.sync_with(SyncOptions::within(timeout))
    }

    /// A sync that can be cancelled, given a budget and watched. The watcher runs on this thread.
    pub fn sync_with(&self, options: SyncOptions) -> Result<Status> {
        block_on(tokio::task::unconstrained(self.sync_async(options)))
    }

    /// [`Device::sync_with`] for any async runtime. The work runs on the device's own threads, and
    /// stops if the future is dropped. The watcher runs in the future.
    pub async fn sync_async(&self, options: SyncOptions) -> Result<Status> {
        self.run_sync(options, |engine, options| engine.sync(options).boxed()).await
    }

    /// A [`Device::sync_with`] that goes on until the cloud has confirmed every file, and has been asked
    /// for every wanted one. With `auto_sync`, files also move without it.
    pub fn sync_files(&self, options: SyncOptions) -> Result<Status> {
        block_on(tokio::task::unconstrained(self.sync_files_async(options)))
    }

    /// [`Device::sync_files`] for any async runtime.
    pub async fn sync_files_async(&self, options: SyncOptions) -> Result<Status> {
        self.run_sync(options, |engine, options| engine.sync_files(options).boxed()).await
    }

    /// Installs a file from `cellsync bundle`, while searches, adds and uploads go on and downloads
    /// wait. If its region isn't the device's, it first asks the cloud whether the device has moved.
    ///
    /// Closing or a wipe stops it. What it has installed stays, for the next call or sync to finish.
    pub fn seed(&self, bundle: impl AsRef<Path>) -> Result<Status> {
        self.seed_with(bundle, SyncOptions::default())
    }

    /// A seeding that can be cancelled, timed and watched as a sync can. It has no use for `max_bytes`.
    pub fn seed_with(&self, bundle: impl AsRef<Path>, options: SyncOptions) -> Result<Status> {
        block_on(tokio::task::unconstrained(self.seed_async(bundle.as_ref(), options)))
    }

    /// [`Device::seed_with`] for any async runtime. It stops if the future is dropped.
    pub async fn seed_async(&self, bundle: &Path, options: SyncOptions) -> Result<Status> {
        let path = bundle.to_owned();
        self.run_sync(options, |engine, options| {
            engine.seed_in_turn(Arc::new(RealDisk), path, options).boxed()
        })
        .await
    }

    async fn run_sync(
        &self,
        mut options: SyncOptions,
        sync: impl FnOnce(&Engine, SyncOptions) -> BoxFuture<'_, Result<Status>> + Send + 'static,
    ) -> Result<Status> {
        // On the device's own thread, a watcher that closes or syncs would wait for itself.
        // Only the newest report waits for it, so that a slow one can't fall ever further behind.
        let (sender, mut reports) = watch::channel(Default::default());
        let relay: Watcher = Arc::new(move |progress| _ = sender.send(progress));
        let watcher = options.watcher.as_mut().map(|watcher| std::mem::replace(watcher, relay));
        let engine = self.with(|engine| Ok(engine.clone()))?;
        let task = self.runtime.spawn(async move { sync(&engine, options).await });
        let task = AbortOnDropHandle::new(task);
        while let Some(watcher) = &watcher
            && reports.changed().await.is_ok()
        {
            let progress = *reports.borrow_and_update();
            watcher(progress);
        }
        match task.await {
            Ok(outcome) => outcome,
            Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
            Err(_) => Err(Error::Closed),
        }
    }

    /// Stops the background work, waits for calls under way and releases the folder. Dropping the
    /// device does the same. No saved write depends on either.
    pub fn close(&self) {
        let mut driver = self.driver.lock();
        let Some(engine) = self.engine.swap(None) else { return };
        self.closing.cancel();
        _ = driver.take().map(JoinHandle::join);
        // Calls under way hold the engine, and blocking work holds its core.
        let core = engine.core.clone();
        drop(engine);
        while Arc::strong_count(&core) > 1 {
            thread::sleep(Duration::from_millis(1));
        }
        if let Err(error) = with_default_floats(|| core.flush()) {
            tracing::warn!(%error, "the next open will have more to work out");
        }
    }

    /// Reads all of a closed device's folder without changing it, and describes each fault.
    pub fn verify(dir: impl AsRef<Path>) -> Result<Vec<String>> {
        with_default_floats(|| Engine::verify(&Host::real(), dir.as_ref()))
    }

    /// Writes a closed device's captures to `out` as JSON Lines, which `cellsync import` reads. It
    /// needs no token, and changes nothing in the folder. The file is written whole or not at all.
    ///
    /// It has every capture that wasn't deleted, overwritten or promoted, and whose original is kept.
    pub fn export(dir: impl AsRef<Path>, out: impl AsRef<Path>) -> Result<Exported> {
        let out = out.as_ref();
        let ending = out.extension().unwrap_or_default().to_string_lossy();
        if names_other_format(&ending) {
            return Err(Error::Invalid(format!(
                "this writes JSON Lines, and not .{ending}: end the name in .jsonl, or use \
                 `cellsync export --device` for Parquet or gzip"
            )));
        }
        let unwritable = |cause| Error::Invalid(format!("cannot write {}: {cause}", out.display()));
        let mut file = WholeFile::create(out).map_err(unwritable)?;
        let exported =
            with_default_floats(|| Engine::export(&Host::real(), dir.as_ref(), &mut file))?;
        file.finish()?;
        Ok(exported)
    }
}

/// Whether an open has failed because the file system has stopped. After a fault f2fs doesn't turn
/// read-only as others do, but answers each change and each sync with EIO until it is mounted anew.
fn has_disk_stopped(error: &Error, dir: &Path) -> bool {
    matches!(error, Error::Io(error) if is_unreadable(error))
        && insist(|| RealDisk.sync_dir(dir)).is_err_and(|error| is_unreadable(&error))
}

impl Drop for Device {
    fn drop(&mut self) {
        self.close();
    }
}

/// Threads for work on the indexes.
fn pool(cores: usize, on_start: fn()) -> Result<ThreadPool> {
    let pool = ThreadPoolBuilder::new()
        .num_threads(cores.clamp(POOL_THREADS.0, POOL_THREADS.1))
        .thread_name(|_| "cellsync-index".into())
        .start_handler(move |_| on_start());
    Ok(pool.build().map_err(std::io::Error::other)?)
}

/// Runs a background loop, and again after a panic: a bug in one must not end uploads for good.
async fn supervise(engine: Engine, run: fn(&Engine) -> BoxFuture<'_, ()>) {
    while AssertUnwindSafe(run(&engine)).catch_unwind().await.is_err() {
        tracing::error!("background work has panicked, and will start again");
        tokio::time::sleep(PAUSE_AFTER_PANIC).await;
    }
}

/// Gives back the memory that changes to the indexes have freed, which the page cache needs.
async fn trim_heap_forever(engine: &Engine) {
    loop {
        tokio::time::sleep(TRIM_INTERVAL).await;
        if engine.core.context.has_computed.swap(false, Relaxed) {
            engine.offload(|_| cellsync_host::trim_heap()).await;
        }
    }
}
