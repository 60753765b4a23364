//! One node's way to the shared store, which a test can break.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use cellsync_host::Clock;
use cellsync_store::Activity;
use futures::stream::BoxStream;
use futures::{FutureExt, StreamExt, TryStreamExt};
use object_store::client::{HttpError, HttpErrorKind};
use object_store::memory::InMemory;
use object_store::path::Path;
use object_store::{
    CopyOptions, Error, GetOptions, GetResult, ListResult, MultipartUpload, ObjectMeta,
    ObjectStore, ObjectStoreExt, PutMode, PutMultipartOptions, PutOptions, PutPayload, PutResult,
    Result,
};
use parking_lot::Mutex;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio::sync::watch;
use tokio::time::Instant;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::Calendar;

/// A store's own clock, and the dates that it has given its objects.
#[derive(Debug)]
pub struct Dates {
    pub calendar: Calendar,
    pub(super) written_ms: Mutex<BTreeMap<Path, u64>>,
}

impl Dates {
    pub fn note_written(&self, path: impl Into<Path>) {
        self.written_ms.lock().insert(path.into(), self.calendar.unix_ms());
    }
}

fn dated(dates: &Option<Arc<Dates>>, mut object: ObjectMeta) -> ObjectMeta {
    if let Some(dates) = dates {
        let written = Duration::from_millis(dates.written_ms.lock()[&object.location]);
        object.last_modified = (UNIX_EPOCH + written).into();
    }
    object
}

/// What happens to one write.
#[derive(Clone, Copy, Debug)]
pub enum Mishap {
    /// The store has closed the connection that it is sent on.
    Reset,
    /// It sets out only after this long.
    Pause(Duration),
    /// Neither it nor any copy sets out until then, as when the whole node is paused.
    Frozen(Instant),
    /// It lands, and its answer is lost.
    LostReply,
    /// It lands, and is sent again, so the answer is that the name is taken.
    Repeated,
    /// It takes this long, and meanwhile others of its name are told that it is taken, as by S3.
    Contended(Duration),
    /// The task that makes it panics, as a bug in the node would have it.
    Panic,
}

/// Writes take about 50 ms, and 300 ms more for 100 KB. One in fifty takes 2 to 6 s longer.
#[derive(Clone, Copy, Debug)]
pub struct Tail {
    pub seed: u64,
    /// Whether every write of one name is as slow, as when the disk that it hashes to is busy.
    pub by_name: bool,
}

impl Tail {
    fn delay(&mut self, path: &Path, bytes: usize) -> Duration {
        let mut luck =
            ChaCha8Rng::seed_from_u64(xxh3_64_with_seed(path.as_ref().as_bytes(), self.seed));
        self.seed += u64::from(!self.by_name);
        let extra = if luck.random_ratio(1, 50) { luck.random_range(2.0..6.0) } else { 0.0 };
        Duration::from_secs_f64((0.05 + 3e-6 * bytes as f64) * luck.random_range(0.6..1.4) + extra)
    }
}

#[derive(Debug, Default)]
pub struct Link {
    pub objects: Arc<InMemory>,
    pub dates: Option<Arc<Dates>>,
    /// For the next write whose name has this text.
    pub mishap: Mutex<Option<(&'static str, Mishap)>>,
    /// Reads and writes wait while it is true.
    pub cut: watch::Sender<bool>,
    /// Reads and writes of names with this text set out only after this long.
    pub slow_names: Mutex<Option<(&'static str, Duration)>>,
    pub write_delay: Mutex<Duration>,
    pub read_delay: Mutex<Duration>,
    /// A listing whose folder has this text takes this long, and leaves out what has gone meanwhile,
    /// as that of a file system does.
    pub slow_listing: Mutex<Option<(&'static str, Duration)>>,
    pub tail: Mutex<Option<Tail>>,
    /// Every read fails with this text.
    pub complaint: Mutex<Option<&'static str>>,
    /// So many reads of names with the first text get a 404 with the second, whatever is stored.
    pub false_404s: Mutex<Option<(usize, &'static str, &'static str)>>,
    /// Every write whose name has this text is refused.
    pub refused: Mutex<Option<&'static str>>,
    /// A longer write is never answered.
    pub longest_write: Mutex<Option<usize>>,
    pub ignores_conditions: bool,
    /// What it says is the version of every object.
    pub version: Option<&'static str>,
    /// Objects whose names have this text have a version of their own instead.
    pub versioned: Option<&'static str>,
    /// The name that a [`Mishap::Contended`] write is busy with.
    pub contended: Mutex<Option<Path>>,
    /// How long 500 bytes take to write. Writes under way share that fairly.
    pub wire: tokio::sync::Mutex<Duration>,
    /// Whether a write on that wire shows that it is moving, as those of the S3 client do.
    pub shows_progress: Mutex<bool>,
}

impl Link {
    async fn connect(&self, path: &Path) {
        let slow = self.slow_names.lock().filter(|(text, _)| path.as_ref().contains(text));
        if let Some((_, delay)) = slow {
            tokio::time::sleep(delay).await;
        }
        _ = self.cut.subscribe().wait_for(|cut| !cut).await;
    }
}

impl fmt::Display for Link {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a test's store")
    }
}

#[async_trait::async_trait]
impl ObjectStore for Link {
    async fn put_opts(
        &self,
        path: &Path,
        bytes: PutPayload,
        mut options: PutOptions,
    ) -> Result<PutResult> {
        self.connect(path).await;
        if self.refused.lock().is_some_and(|text| path.as_ref().contains(text)) {
            return Err(Error::PermissionDenied { path: path.to_string(), source: "403".into() });
        }
        if self.longest_write.lock().is_some_and(|longest| bytes.content_length() > longest) {
            std::future::pending::<()>().await;
        }
        if self.contended.lock().as_ref() == Some(path) {
            return Err(Error::AlreadyExists { path: path.to_string(), source: "409".into() });
        }
        let mishap = self.mishap.lock().take_if(|(text, _)| path.as_ref().contains(*text));
        let delay = match mishap {
            Some((_, Mishap::Reset)) => {
                let reset = std::io::Error::from(std::io::ErrorKind::ConnectionReset);
                let source = HttpError::new(HttpErrorKind::Interrupted, reset).into();
                return Err(Error::Generic { store: "test", source });
            }
            Some((_, Mishap::Panic)) => panic!("a test's panic"),
            Some((_, Mishap::Pause(pause))) => pause,
            Some((_, Mishap::Contended(pause))) => {
                *self.contended.lock() = Some(path.clone());
                pause
            }
            Some((_, Mishap::Frozen(until))) => {
                *self.mishap.lock() = mishap;
                until - Instant::now()
            }
            _ => *self.write_delay.lock(),
        };
        let tail = self.tail.lock().as_mut().map(|tail| tail.delay(path, bytes.content_length()));
        tokio::time::sleep(delay + tail.unwrap_or_default()).await;
        for slices in 1..=bytes.content_length() as u64 / 500 {
            let slice = self.wire.lock().await;
            tokio::time::sleep(*slice).await;
            if let Some(call) = Activity::current().filter(|_| *self.shows_progress.lock()) {
                call.note_moved(500 * slices);
            }
        }
        if self.ignores_conditions {
            options.mode = PutMode::Overwrite;
        }
        let done = self.objects.put_opts(path, bytes, options).await?;
        if let Some(dates) = &self.dates {
            dates.note_written(path.clone());
        }
        match mishap {
            Some((_, Mishap::LostReply)) => {
                Err(Error::Generic { store: "test", source: "timed out".into() })
            }
            Some((_, Mishap::Repeated)) => {
                Err(Error::AlreadyExists { path: path.to_string(), source: "412".into() })
            }
            _ => Ok(done),
        }
    }

    async fn get_opts(&self, path: &Path, options: GetOptions) -> Result<GetResult> {
        self.connect(path).await;
        let delay = *self.read_delay.lock();
        if !delay.is_zero() {
            tokio::time::sleep(delay).await;
        }
        if let Some(text) = *self.complaint.lock() {
            return Err(Error::Generic { store: "test", source: text.into() });
        }
        if let Some((left @ 1.., text, body)) = &mut *self.false_404s.lock()
            && path.as_ref().contains(*text)
        {
            *left -= 1;
            return Err(Error::NotFound { path: path.to_string(), source: (*body).into() });
        }
        let mut found = self.objects.get_opts(path, options).await?;
        let own = self.versioned.filter(|text| path.as_ref().contains(text));
        found.meta.version = own.or(self.version).map(String::from);
        found.meta = dated(&self.dates, found.meta);
        Ok(found)
    }

    fn delete_stream(
        &self,
        paths: BoxStream<'static, Result<Path>>,
    ) -> BoxStream<'static, Result<Path>> {
        self.objects.delete_stream(paths)
    }

    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        let dates = self.dates.clone();
        let listing = self.objects.list(prefix).map_ok(move |object| dated(&dates, object));
        let is_slow = |(text, _): &(&str, _)| prefix.is_some_and(|at| at.as_ref().contains(text));
        let Some((_, delay)) = self.slow_listing.lock().filter(is_slow) else {
            return listing.boxed();
        };
        let objects = self.objects.clone();
        let if_left = move |object: ObjectMeta| {
            let objects = objects.clone();
            async move { Ok(objects.head(&object.location).await.ok().map(|_| object)) }
        };
        let late = tokio::time::sleep(delay).map(|()| listing.try_filter_map(if_left));
        late.flatten_stream().boxed()
    }

    async fn list_with_delimiter(&self, prefix: Option<&Path>) -> Result<ListResult> {
        self.objects.list_with_delimiter(prefix).await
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
