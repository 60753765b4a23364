//! The object store, reduced to the calls that cellsync relies on.
//!
//! Each has a deadline, which counts from its last [activity](Activity). One that seems [stuck](Progress)
//! or [slow](Hedger) is sent again. So any write may land twice, as it may through the S3 client's own
//! retries.

mod activity;
mod answers;
mod copy;
mod dated;
mod format;
mod hedge;
mod hiding;
mod identity;
mod listing;
mod overlay;
mod probe;
mod progress;
mod retries;
pub mod stored;
#[cfg(test)]
mod tests;
mod trouble;
mod unrestored;
mod versions;

use std::collections::BTreeMap;
use std::future::pending;
use std::ops::Range;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

pub use activity::Activity;
use answers::{Absences, is_broken_connection, repeat_refused_delete};
use backon::{BackoffBuilder, ExponentialBuilder};
use bytes::Bytes;
pub use format::Format;
use futures::{FutureExt, StreamExt, TryFutureExt, TryStreamExt, stream};
use hedge::Hedger;
pub use hiding::Hidden;
pub use identity::IDENTITY;
use identity::Identity;
pub use listing::is_foreign;
use object_store::path::Path;
use object_store::{GetOptions, ObjectMeta, ObjectStore, ObjectStoreExt, PutMode, PutPayload};
pub use probe::probe;
use progress::{Progress, QUICK};
pub use retries::with_retries;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::time::{Instant, sleep, timeout};
use trouble::Trouble;
pub use trouble::{MOST_TRIAL_BYTES, usual_time};
pub use versions::{ERASED, UNVERSIONED, versions_are_kept};

use crate::context::Metrics;
use crate::limits::Budget;
use crate::{Error, Result};

/// The objects that are deleted in one call. S3 takes 1,000, but Ceph works through them one by one.
const DELETE_BATCH: usize = 200;
/// How often a create is sent again if its connection breaks. Some stores close one after each refusal.
const CREATE_REPEATS: usize = 4;
/// The pauses of a create that meets a rival under way, which come to 24 s.
const CONFLICT_PAUSES: ExponentialBuilder = ExponentialBuilder::new()
    .with_min_delay(Duration::from_millis(50))
    .with_max_delay(Duration::from_secs(2))
    .with_max_times(16);
/// The cloud's own certificate authority.
pub const AUTHORITY: &str = "tls/authority";
/// Random bytes that go into each token and key.
pub const SALT: &str = "salt";
/// The calls under way, of each size. A store may throttle any prefix for minutes, and a call keeps its turn
/// meanwhile so as not to add to that. So the reads or the writes under a top folder may take only half of
/// the turns, and those under one of its folders a third.
const SHORT_CALLS: usize = 256;
const LONG_CALLS: usize = 192;
const SHORT_BYTES: u64 = 64 << 10;

/// Where the truth is. It is cheap to clone.
#[derive(Clone, Debug)]
pub struct Store {
    objects: Arc<dyn ObjectStore>,
    timeout: Duration,
    metrics: Arc<Metrics>,
    progress: Arc<Progress>,
    /// Of reads, and of writes.
    trouble: Arc<[Trouble; 2]>,
    hedger: Arc<Hedger>,
    absences: Arc<Absences>,
    identity: Arc<OnceLock<Identity>>,
    hidden: Arc<OnceLock<Box<dyn Hidden>>>,
    stand_ins: Arc<parking_lot::RwLock<BTreeMap<Path, Bytes>>>,
    /// For short calls, and for long ones.
    turns: [Arc<Budget>; 2],
}

impl Store {
    pub fn new(objects: Arc<dyn ObjectStore>, timeout: Duration, metrics: Arc<Metrics>) -> Store {
        let (progress, hedger) = (Arc::new(Progress::new()), Arc::default());
        Store {
            objects,
            timeout,
            metrics,
            progress,
            trouble: Arc::default(),
            hedger,
            absences: Arc::default(),
            identity: Arc::default(),
            hidden: Arc::default(),
            stand_ins: Arc::default(),
            turns: turns(),
        }
    }

    /// A handle with queues of its own, for calls that mustn't wait for the others.
    pub fn with_own_queue(&self) -> Store {
        Store { turns: turns(), ..self.clone() }
    }

    /// Whether calls are failing, or have waited for `patience` while none was answered.
    pub fn is_stalled(&self, patience: Duration) -> bool {
        self.progress.is_stalled(patience)
    }

    /// The outcome of `calls`, unless the store answers no read for `patience`, or they take longer in all
    /// than one call may.
    pub async fn while_answering<T>(
        &self,
        patience: Duration,
        calls: impl Future<Output = T>,
    ) -> Option<T> {
        tokio::select! {
            biased;
            outcome = calls => Some(outcome),
            _ = timeout(self.timeout, self.progress.falls_silent(patience)) => None,
        }
    }

    /// Has the store count as stalled, while other nodes would serve clients better.
    pub fn set_unfit(&self, is_unfit: bool) {
        self.progress.set_unfit(is_unfit);
    }

    /// Has no transfer sent again before it has failed, which suits a command. It sends no heartbeats,
    /// so each pause would pass for an outage, and copies would fill its link.
    pub fn make_patient(&self) {
        self.progress.make_patient();
    }

    /// Has every write and delete fail unsent, for as long as the store's checks have yet to be made.
    pub fn set_only_reads(&self, only_reads: bool) {
        self.progress.set_only_reads(only_reads);
    }

    pub fn only_reads(&self) -> bool {
        self.progress.only_reads()
    }

    fn check_may_write(&self) -> Result<()> {
        match self.only_reads() {
            true => Err(Error::Unavailable(
                "this node only reads until the store takes its writes".into(),
            )),
            false => Ok(()),
        }
    }

    /// A whole object, if it exists.
    pub async fn get(&self, path: &Path) -> Result<Option<Bytes>> {
        self.read(path, None).await
    }

    /// What an object has of `range`, if the object exists. One that was cut short gives too few bytes
    /// or none, which fail the caller's checksum like any other damage.
    pub async fn get_range(&self, path: &Path, range: Range<u64>) -> Result<Option<Bytes>> {
        self.read(path, Some(range)).await
    }

    /// When an object was written by the store's own clock, if it exists.
    pub async fn written_ms(&self, path: &Path) -> Result<Option<u64>> {
        Ok(self.head(path).await?.as_ref().map(date_ms))
    }

    async fn head(&self, path: &Path) -> Result<Option<ObjectMeta>> {
        let head = || async {
            match self.objects.head(path).await {
                // Only the answer to a `GET` says what is missing.
                Err(object_store::Error::NotFound { .. }) if self.absences.has_codes() => {
                    self.objects.get(path).await.map(|object| object.meta)
                }
                outcome => outcome,
            }
        };
        self.call("get", path, 0, || self.find(path, head)).await
    }

    /// A value that [`Store::put_value`] wrote, if it exists.
    pub async fn get_value<T: DeserializeOwned>(&self, path: &Path) -> Result<Option<T>> {
        self.get(path).await?.map(|bytes| Ok(stored::open(path, &bytes)?.0)).transpose()
    }

    /// Writes an object, replacing any that has its name.
    pub async fn put(&self, path: &Path, bytes: impl Into<PutPayload>) -> Result<()> {
        self.put_either([path.clone(), path.clone()], bytes).await.map(drop)
    }

    /// Writes an object under the first name, and if that is slow under the second too, which may
    /// be on a disk that is less busy. It returns the place of the name that is certain to have it.
    pub async fn put_either(
        &self,
        paths: [Path; 2],
        bytes: impl Into<PutPayload>,
    ) -> Result<usize> {
        let bytes = bytes.into();
        let put = |copy: usize| {
            self.send(&paths[copy], &bytes, PutMode::Overwrite).map_ok(move |()| copy)
        };
        self.write("put", &paths[0], &bytes, put).await
    }

    /// Writes a value with a format version and a checksum.
    pub async fn put_value(&self, path: &Path, value: &impl Serialize) -> Result<()> {
        self.put(path, stored::seal(value).0).await
    }

    /// Creates an object, and says whether the name was free. Only `true` is certain: a request
    /// that was repeated finds its own write, one that failed may yet land, and S3 also says no
    /// (409) while a rival is under way that may itself fail.
    pub async fn create(&self, path: &Path, bytes: impl Into<PutPayload>) -> Result<bool> {
        let (bytes, under_way) = (&bytes.into(), &Arc::new(()));
        let create = |_| async move {
            let this = under_way.clone();
            let mut outcome = self.send(path, bytes, PutMode::Create).await;
            for _ in 0..CREATE_REPEATS {
                if outcome.as_ref().is_err_and(is_broken_connection) {
                    outcome = self.send(path, bytes, PutMode::Create).await;
                }
            }
            match outcome {
                Err(object_store::Error::AlreadyExists { .. }) => drop(this),
                outcome => return outcome.map(|()| true),
            }
            // The rival may be another copy of this very call, which an answer now would cancel.
            let has_copy = || Arc::strong_count(under_way) > 1;
            if has_copy() {
                match self.objects.head(path).await {
                    Err(object_store::Error::NotFound { .. }) if has_copy() => pending().await,
                    Ok(_) | Err(object_store::Error::NotFound { .. }) => {}
                    Err(error) => return Err(error),
                }
            }
            Ok(false)
        };
        self.write("create", path, bytes, create).await
    }

    /// Creates an object unless its name is taken, and returns what the name holds for certain.
    /// While the store refuses the write and has no such object either, it pauses and tries again.
    pub async fn create_or_get(&self, path: &Path, bytes: Bytes) -> Result<Bytes> {
        let mut pauses = CONFLICT_PAUSES.build();
        loop {
            if self.create(path, bytes.clone()).await? {
                return Ok(bytes);
            }
            if let Some(taken) = self.get(path).await? {
                return Ok(taken);
            }
            let contended =
                || Error::Unavailable(format!("{path} can be neither created nor read"));
            sleep(pauses.next().ok_or_else(contended)?).await;
        }
    }

    /// The value at `path`, which the first node to ask has made.
    pub async fn get_or_create<T: Serialize + DeserializeOwned>(
        &self,
        path: &Path,
        make: impl Fn() -> Result<T>,
    ) -> Result<T> {
        if let Some(value) = self.get_value(path).await? {
            return Ok(value);
        }
        let bytes = self.create_or_get(path, stored::seal(&make()?).0).await?;
        Ok(stored::open(path, &bytes)?.0)
    }

    /// Removes an object. A missing one is no error.
    pub async fn delete(&self, path: &Path) -> Result<()> {
        self.check_may_write()?;
        let delete = || self.objects.delete(path).map(|outcome| self.absences.found(outcome));
        self.call("delete", path, 0, || repeat_refused_delete(delete)).await.map(drop)
    }

    /// Removes many objects, in no particular order.
    pub async fn delete_all(&self, paths: Vec<Path>) -> Result<()> {
        for batch in paths.chunks(DELETE_BATCH) {
            self.check_may_write()?;
            let delete = || {
                let paths = stream::iter(batch.to_vec()).map(Ok).boxed();
                let outcomes = self.objects.delete_stream(paths);
                outcomes.map(|outcome| self.absences.found(outcome)).try_collect::<Vec<_>>()
            };
            self.timed("delete", Box::pin(repeat_refused_delete(delete))).await?;
        }
        Ok(())
    }

    /// Removes the objects under a folder whose names start with a number below `first_kept`.
    pub async fn delete_numbered_before(&self, folder: &Path, first_kept: u64) -> Result<()> {
        let is_old = |path: &Path| leading_number(path).is_some_and(|number| number < first_kept);
        let old = self.list_where(folder, is_old).await?;
        self.delete_all(old.into_iter().map(|object| object.location).collect()).await
    }

    async fn read(&self, path: &Path, range: Option<Range<u64>>) -> Result<Option<Bytes>> {
        if self.is_hidden(path) {
            return Ok(None);
        }
        if let Some(bytes) = self.stand_in(path, &range) {
            return Ok(Some(bytes));
        }
        // A short range is mostly longer than its object, and cheap to read twice.
        let asked = range.as_ref().map_or(0, |range| range.end - range.start);
        let expected = if asked > SHORT_BYTES { asked } else { 0 };
        let read = || async {
            let options = GetOptions::default().with_range(range.clone());
            match (self.objects.get_opts(path, options).await, &range) {
                (Ok(found), _) => found.bytes().await,
                (Err(error), Some(range)) if self.ends_before(path, range.start, &error).await => {
                    Ok(Bytes::new())
                }
                (Err(error), _) => Err(error),
            }
        };
        let (began, call) =
            (Instant::now(), self.call("get", path, expected, || self.find(path, read)));
        let bytes = Box::pin(self.trouble[0].watch(expected, call)).await?;
        self.progress.read(began);
        self.metrics.store_read_bytes.inc_by(bytes.as_ref().map_or(0, Bytes::len) as u64);
        Ok(bytes)
    }

    /// Whether a read failed because the object has no byte at `offset`. Each kind of store has a
    /// private error for that, so only the object's size tells it from an outage.
    async fn ends_before(&self, path: &Path, offset: u64, error: &object_store::Error) -> bool {
        matches!(error, object_store::Error::Generic { .. })
            && Box::pin(self.objects.head(path)).await.is_ok_and(|object| object.size <= offset)
    }

    async fn send(
        &self,
        path: &Path,
        bytes: &PutPayload,
        mode: PutMode,
    ) -> object_store::Result<()> {
        self.metrics.store_written_bytes.inc_by(bytes.content_length() as u64);
        self.objects.put_opts(path, bytes.clone(), mode.into()).await.map(drop)
    }

    /// The outcome of `write(0)`, or the success of `write(1)` if that is sent and is quicker.
    async fn write<T, F>(
        &self,
        kind: &str,
        path: &Path,
        bytes: &PutPayload,
        write: impl Fn(usize) -> F,
    ) -> Result<T>
    where
        F: Future<Output = object_store::Result<T>>,
    {
        self.check_may_write()?;
        let len = bytes.content_length() as u64;
        let hedged = || async {
            let began = Instant::now();
            let copy = async {
                self.hedger.falls_behind(len).await;
                self.metrics.store_repeats.inc();
                Box::pin(write(1)).await
            };
            let outcome = tokio::select! {
                biased;
                outcome = write(0) => outcome,
                Ok(done) = copy, if self.progress.may_repeat(len) => Ok(done),
            };
            outcome.inspect(|_| self.hedger.wrote(len, began.elapsed()))
        };
        let outcome =
            Box::pin(self.trouble[1].watch(len, self.call(kind, path, len, hedged))).await;
        self.progress.wrote(outcome.is_ok());
        outcome
    }

    /// The first outcome of `attempt`, or of its latest repeat.
    async fn call<T, F>(
        &self,
        kind: &str,
        path: &Path,
        bytes: u64,
        attempt: impl Fn() -> F,
    ) -> Result<T>
    where
        F: Future<Output = object_store::Result<T>>,
    {
        let is_stuck = || async {
            self.progress.passes_by(bytes).await;
            Activity::current().expect("the call is timed").falls_quiet(QUICK).await;
        };
        let repeats = async {
            is_stuck().await;
            loop {
                self.metrics.store_repeats.inc();
                tokio::select! {
                    biased;
                    outcome = Box::pin(attempt()) => break outcome,
                    () = is_stuck() => {}
                }
            }
        };
        let either = async {
            let ([top, folder], is_read) = (prefixes(path), matches!(kind, "get" | "list"));
            let turns = &self.turns[usize::from(bytes > SHORT_BYTES)];
            let _turn = turns.reserve(&format!("{folder} {is_read}"), (top, is_read), 1).await;
            tokio::select! {
                biased;
                outcome = attempt() => outcome,
                outcome = repeats => outcome,
            }
        };
        // Boxed, or every future that might call the store would be kilobytes longer.
        Box::pin(self.timed(kind, either)).await
    }

    async fn timed<T>(
        &self,
        kind: &str,
        call: impl Future<Output = object_store::Result<T>>,
    ) -> Result<T> {
        let late =
            || Error::Unavailable(format!("the object store gave no answer in {:?}", self.timeout));
        let (started, under_way) = (Instant::now(), self.progress.begin());
        let activity = Activity::new(self.metrics.store_failures.clone());
        let outcome = activity.watch(self.timeout, call).await;
        let outcome = outcome.ok_or_else(late).and_then(|done| Ok(done?));
        let timings = self.metrics.store_call_seconds.get_or_create_owned(&[("kind", kind.into())]);
        timings.observe(started.elapsed().as_secs_f64());
        under_way.end(outcome.is_ok());
        if let Err(error) = &outcome {
            self.metrics.store_failures.inc();
            tracing::warn!(kind, %error, "a call of the store failed");
        }
        outcome
    }
}

/// A name in `folder` that sorts by `number`.
pub fn numbered(folder: &Path, number: u64) -> Path {
    folder.clone().join(format!("{number:016}"))
}

/// The number that an object's name starts with, up to any dash.
pub fn leading_number(path: &Path) -> Option<u64> {
    path.filename()?.split('-').next()?.parse().ok()
}

pub fn date_ms(object: &ObjectMeta) -> u64 {
    object.last_modified.timestamp_millis().try_into().unwrap_or(0)
}

fn turns() -> [Arc<Budget>; 2] {
    [SHORT_CALLS, LONG_CALLS].map(Budget::new)
}

/// The first part of a name, and the first two.
fn prefixes(path: &Path) -> [&str; 2] {
    let name = path.as_ref();
    let mut ends = name.match_indices('/').map(|(end, _)| end);
    [(); 2].map(|()| &name[..ends.next().unwrap_or(name.len())])
}
