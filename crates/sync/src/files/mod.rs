//! Sending and fetching files, while the link has nothing better to do.
//!
//! A [`FileSyncer`] only watches its [`Syncer`]. It has a [`Link`] of its own, so that nothing which
//! befalls a file changes the URLs, the deadlines or the held polls of captures and versions.

mod paced;
mod queue;
mod transfer;

use std::sync::Arc;
use std::time::Duration;

use cellsync_protocol::files::FileName;
use cellsync_protocol::{Digest, Token};
use paced::Paced;
use parking_lot::Mutex;
pub use queue::FileQueue;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::backoff::{Backoff, jitter};
use crate::budget::Budget;
use crate::failure::{Attempt, Failure};
use crate::link::Link;
use crate::queue::Goal;
use crate::session::LAST_POLL_TIME;
use crate::syncer::Activity;
use crate::urls::Urls;
use crate::{
    Error, LocalError, Progress, Region, Settings, SyncOptions, Syncer, Tablet, Traffic, Transport,
};

/// How often a file that is under way looks whether it must give way.
const GIVE_WAY_INTERVAL: Duration = Duration::from_millis(50);
/// How often files that wait look whether the link is free. That may take days.
const WAIT_INTERVAL: Duration = Duration::from_millis(500);
/// More waiting writes than this end an upload. Fewer pass beside it, which costs them next to nothing.
const FEW_WRITES: u64 = 32;
/// How long the status names a file that the cloud has confirmed and not kept.
const DROP_SHOWN_FOR: Duration = Duration::from_secs(3600);

/// A file that the cloud has yet to confirm, the region that was the device's first when it was saved,
/// and a number that changes whenever that region has held its captures.
pub type Outgoing = (FileName, Arc<str>, u64);

/// The files that wait. The device adds and removes them, and the sync chooses their order.
#[derive(Debug, Default)]
pub struct FileQueues {
    /// To be sent.
    pub outgoing: Mutex<FileQueue<Outgoing>>,
    /// To be fetched.
    pub wanted: Mutex<FileQueue<FileName>>,
    /// Gets a `notify_waiters` when either has more.
    pub have_grown: Notify,
}

/// What is left to do about a wanted name.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Wanted {
    /// Nothing.
    NoLonger,
    /// To fetch it from this offset on.
    From(u64),
    /// To ask whether the office has deleted it.
    Cached,
}

/// What has come of a wanted file, once a piece of it has been saved.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Arrival {
    /// More of it is to come.
    Part,
    /// It is in the cache.
    Whole,
    /// Its bytes don't have its hash, so they were dropped. It is still wanted.
    Damaged,
    /// It would not fit an empty cache, so it is no longer wanted.
    TooLarge,
}

/// A device's files. As in a [`Tablet`], a call may block unless it is marked as quick.
pub trait FileFolder: Tablet {
    /// Quick.
    fn file_queues(&self) -> &FileQueues;

    /// Whether a region has been in step since the device was opened. Quick.
    fn has_been_in_step(&self, region: &str) -> bool;

    /// Whether its region has held captures at any time since a file was saved, as far as the device has heard.
    fn may_be_held(&self, file: &Outgoing) -> bool;

    /// Reads a file, and checks it. One that is no longer there leaves the queue.
    fn read_outgoing(&self, file: &Outgoing) -> Result<Option<Vec<u8>>, LocalError>;

    /// Takes the cloud's confirmation of a file, which leaves the queue. No copy stays of one that
    /// the office `has_deleted`.
    fn confirm_file(&self, file: &Outgoing, has_deleted: bool) -> Result<(), LocalError>;

    /// Makes room for a piece of a wanted file. One that is no longer wanted leaves the queue.
    fn prepare_piece(&self, name: FileName) -> Result<Wanted, LocalError>;

    /// Takes the cloud's word on a file that is [`Wanted::Cached`], which leaves the queue.
    fn settle_cached(&self, name: FileName, is_deleted: bool) -> Result<(), LocalError>;

    /// Saves a few bytes of that piece. It waits for no lock and no sync.
    fn write_piece(&self, name: FileName, offset: u64, bytes: &[u8]) -> Result<(), LocalError>;

    /// Ends a piece that began at `offset`, of a file with so many bytes in all.
    fn finish_piece(
        &self,
        name: FileName,
        offset: u64,
        file_bytes: u64,
    ) -> Result<Arrival, LocalError>;
}

/// Why a sync of files has given up. Whatever it has done is kept.
#[derive(Debug, thiserror::Error)]
pub enum FileSyncError {
    /// The cloud has no store for files, or is of a release that has none, or won't take one of them.
    #[error("{0}")]
    Refused(String),
    /// An outgoing file can't be read.
    #[error("{0}")]
    Damaged(String),
    /// As any sync may.
    #[error(transparent)]
    Sync(#[from] Error),
}

/// Moves one device's files. Its futures need a tokio runtime, and may be dropped at any await.
#[derive(Debug)]
pub struct FileSyncer<T: FileFolder> {
    syncer: Arc<Syncer<T>>,
    link: Link,
    transport: Arc<Paced>,
    /// Held for one attempt to send. It says whether the last was confirmed.
    sending: tokio::sync::Mutex<bool>,
    /// How many writes may pass beside an upload. It doubles with each that is given up, until one is
    /// confirmed, so that no steady rate of captures can waste more than a few.
    tolerated_writes: Mutex<u64>,
    /// Held for one attempt to fetch. It names the region that the last piece came from.
    fetching: tokio::sync::Mutex<Option<Arc<str>>>,
    /// What is going wrong in each [`Direction`].
    errors: Mutex<[Option<String>; 2]>,
    /// Why an outgoing file was last set aside.
    obstacle: Mutex<Option<Obstacle>>,
    /// The last file that the cloud didn't keep, and when.
    dropped: Mutex<Option<(FileName, Instant)>>,
}

#[derive(Clone, Copy, Debug)]
enum Direction {
    Send,
    Fetch,
}

/// What keeps one outgoing file back, and not the others.
#[derive(Clone, Debug)]
enum Obstacle {
    Unreadable(String),
    Forbidden(String),
}

/// How an attempt has ended, unless it failed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Turn {
    Done,
    GaveWay,
}

impl<T: FileFolder> FileSyncer<T> {
    /// The other arguments are those that `syncer` was made with.
    pub fn new(
        syncer: Arc<Syncer<T>>,
        transport: Arc<dyn Transport>,
        token: &Token,
        settings: &Settings,
    ) -> Result<FileSyncer<T>, Error> {
        let mut urls = settings.checked_urls()?;
        urls.sort_by_cached_key(|url| Digest::of_value(&(settings.folder_id, url)));
        let (transport, urls) = (Arc::new(Paced::new(transport)), Urls::new(urls));
        let stall_timeout = settings.stall_timeout.min(Duration::from_secs(3600));
        Ok(FileSyncer {
            syncer,
            link: Link::new(transport.clone(), urls, token, String::new(), stall_timeout),
            transport,
            sending: Default::default(),
            tolerated_writes: FEW_WRITES.into(),
            fetching: Default::default(),
            errors: Mutex::default(),
            obstacle: Mutex::default(),
            dropped: Mutex::default(),
        })
    }

    /// The bytes that files have taken so far, with those of the [`Syncer`].
    pub fn traffic(&self) -> Traffic {
        let (own, other) = (self.link.traffic(), self.syncer.traffic());
        Traffic { sent: own.sent + other.sent, received: own.received + other.received }
    }

    /// What is going wrong with files.
    pub fn last_error(&self) -> Option<String> {
        let [sending, fetching] = self.errors.lock().clone();
        sending.or_else(|| self.why_some_stay().map(|it| it.to_string())).or(fetching).or_else(
            || {
                let (name, _) = self.dropped.lock().filter(|it| it.1.elapsed() < DROP_SHOWN_FOR)?;
                Some(format!("the office has deleted the file {name}, so the cloud didn't keep it"))
            },
        )
    }

    fn why_some_stay(&self) -> Option<FileSyncError> {
        let obstacle = self.obstacle.lock().clone();
        Some(match obstacle.filter(|_| self.queues().outgoing.lock().has_any_aside())? {
            Obstacle::Unreadable(cause) => FileSyncError::Damaged(cause),
            Obstacle::Forbidden(cause) => FileSyncError::Refused(cause),
        })
    }

    /// Sends and fetches files whenever the link is free. It needs the [`Syncer`]'s own loops.
    pub async fn move_forever(&self) {
        let (send, fetch) = (self.keep_moving(Direction::Send), self.keep_moving(Direction::Fetch));
        tokio::join!(biased; send, fetch);
    }

    async fn keep_moving(&self, direction: Direction) {
        let (host, mut backoff) = (&self.syncer.host, Backoff::default());
        loop {
            let have_grown = self.queues().have_grown.notified();
            match self.next_time(direction) {
                None => have_grown.await,
                Some(Some(time)) if time > Instant::now() => {
                    tokio::select! { biased; () = have_grown => {}, () = sleep_until(time) => {} }
                }
                // A fleet's rounds end together, and its files shouldn't then begin together.
                Some(_) if self.must_give_way() => sleep(jitter(host, WAIT_INTERVAL)).await,
                Some(_) => match self.attempt(direction, &Budget::default()).await {
                    Ok(Turn::Done) => backoff.reset(),
                    Ok(Turn::GaveWay) => {}
                    Err(failure) => sleep(self.pause_after(&mut backoff, &failure)).await,
                },
            }
        }
    }

    /// Returns once every outgoing file is confirmed, and every wanted one is in the cache or has
    /// been asked for in vain. It calls `sync` first, and again whenever anything else is waiting.
    pub async fn sync<E: From<FileSyncError>, F: Future<Output = Result<(), E>>>(
        &self,
        options: &SyncOptions,
        sync: impl Fn(SyncOptions) -> F,
    ) -> Result<(), E> {
        let call = Call { files: self, options, began: Instant::now(), start: self.traffic() };
        self.queues().outgoing.lock().take_up_all();
        self.queues().wanted.lock().take_up_all();
        loop {
            // A refused capture or a full disk fails each sync, and needn't keep the files back.
            let synced = sync(call.rest()).await;
            if synced.is_err() && self.must_give_way() {
                return synced;
            }
            let timed_out = || Error::Timeout { cause: self.last_error() };
            let outcome = tokio::select! {
                biased;
                () = options.cancel.cancelled() => Err(Error::Cancelled.into()),
                outcome = call.move_all() => outcome,
                () = sleep(call.rest().timeout.unwrap_or(Duration::MAX)) => Err(timed_out().into()),
            };
            call.tell_watcher();
            synced?;
            match outcome? {
                Turn::Done => return Ok(self.why_some_stay().map_or(Ok(()), Err)?),
                Turn::GaveWay => sleep(GIVE_WAY_INTERVAL).await,
            }
        }
    }

    fn queues(&self) -> &FileQueues {
        self.syncer.tablet.file_queues()
    }

    /// Whether any file waits, and if so until when the next is set aside.
    fn next_time(&self, direction: Direction) -> Option<Option<Instant>> {
        match direction {
            Direction::Send => self.queues().outgoing.lock().first().map(|(_, time)| time),
            Direction::Fetch => self.queues().wanted.lock().first().map(|(_, time)| time),
        }
    }

    /// Whether a capture, a delete or a version is waiting, or may be. A region whose download finds no
    /// room holds nothing back, since sending files may be what frees some.
    fn must_give_way(&self) -> bool {
        let (syncer, tablet) = (&self.syncer, &self.syncer.tablet);
        let is_behind = |region: &Arc<T::Region>| {
            if syncer.stuck.lock().contains(region.name()) {
                return false;
            }
            let goal = syncer.goals.lock().get(region.name()).copied();
            !tablet.has_been_in_step(region.name())
                || region.version().is_none_or(|version| Some(version) < goal)
                || syncer.has_download_error(region)
        };
        self.waiting_writes() > 0 || tablet.regions().assigned().iter().any(is_behind)
    }

    fn waiting_writes(&self) -> u64 {
        let streams = self.syncer.sendable(self.syncer.tablet.streams(), &Goal::default());
        streams.iter().flat_map(|stream| stream.unsent.ranges()).map(|it| it.end - it.start).sum()
    }

    /// An upload can't resume, and versions come the other way, so only a backlog of writes ends it.
    fn must_end_upload(&self) -> bool {
        let (waiting, mut tolerated) = (self.waiting_writes(), self.tolerated_writes.lock());
        let must_end = waiting > *tolerated && !self.transport.is_finishing();
        if must_end {
            *tolerated *= 2;
        }
        must_end
    }

    /// Runs a transfer, and drops it as soon as something else needs the link.
    async fn while_link_is_free<V>(
        &self,
        direction: Direction,
        transfer: impl Future<Output = V>,
    ) -> Option<V> {
        let is_needed = async {
            let mut must_end = self.must_give_way();
            while !must_end {
                sleep(GIVE_WAY_INTERVAL).await;
                must_end = match direction {
                    Direction::Send => self.must_end_upload(),
                    Direction::Fetch => self.must_give_way(),
                };
            }
        };
        tokio::select! { biased; () = is_needed => None, outcome = transfer => Some(outcome) }
    }

    async fn attempt(&self, direction: Direction, budget: &Budget) -> Attempt<Turn> {
        let outcome = match direction {
            Direction::Send => Box::pin(self.send_next(budget)).await,
            Direction::Fetch => Box::pin(self.fetch_next(budget)).await,
        };
        match &outcome {
            Ok(_) | Err(Failure::Budget) => {}
            Err(failure) => self.report(direction, Some(describe(failure))),
        }
        outcome
    }

    fn report(&self, direction: Direction, error: Option<String>) {
        let known = &mut self.errors.lock()[direction as usize];
        if let Some(error) = error.as_ref().filter(|_| known.is_none()) {
            tracing::warn!(?direction, "{error}");
        }
        *known = error;
    }

    fn pause_after(&self, backoff: &mut Backoff, failure: &Failure) -> Duration {
        let asked = failure.retry_after().unwrap_or_default();
        backoff.after(&self.syncer.host, failure).max(asked + jitter(&self.syncer.host, asked / 4))
    }

    /// Runs a call that may block. It keeps the device open until it has finished.
    async fn offload<V: Send + 'static>(&self, work: impl FnOnce(&T) -> V + Send + 'static) -> V {
        let tablet = self.syncer.tablet.clone();
        self.syncer.host.offload(move || work(&tablet)).await
    }
}

fn describe(failure: &Failure) -> String {
    match failure {
        Failure::Status { status: http::StatusCode::NOT_FOUND, .. } => {
            "files wait: the node or its proxy has no routes for them, as up to release 0.4.0"
                .into()
        }
        failure => format!("files wait: {failure}"),
    }
}

/// One call of [`FileSyncer::sync`].
struct Call<'a, T: FileFolder> {
    files: &'a FileSyncer<T>,
    options: &'a SyncOptions,
    began: Instant,
    start: Traffic,
}

impl<T: FileFolder> Call<'_, T> {
    fn traffic(&self) -> Traffic {
        let Traffic { sent, received } = self.files.traffic();
        Traffic { sent: sent - self.start.sent, received: received - self.start.received }
    }

    /// What is left of the call's time and bytes, with a watcher that counts on from here.
    fn rest(&self) -> SyncOptions {
        let (Traffic { sent, received }, mut rest) = (self.traffic(), self.options.clone());
        rest.timeout = rest.timeout.map(|time| time.saturating_sub(self.began.elapsed()));
        rest.max_bytes = rest.max_bytes.map(|bytes| bytes.saturating_sub(sent + received));
        if let Some(watcher) = rest.watcher.take() {
            rest.watcher = Some(Arc::new(move |mut progress: Progress| {
                progress.sent_bytes += sent;
                progress.received_bytes += received;
                watcher(progress);
            }));
        }
        rest
    }

    fn tell_watcher(&self) {
        self.rest().watcher.inspect(|watcher| watcher(self.files.syncer.tablet.progress()));
    }

    /// Sends first, as those files have no other copy. What keeps them back doesn't stop the fetching.
    async fn move_all(&self) -> Result<Turn, FileSyncError> {
        let budget = Budget::new(self.rest().max_bytes);
        let unsent = || self.files.queues().outgoing.lock().count();
        let before = unsent();
        let sent = self.drain(Direction::Send, &budget).await;
        if unsent() < before {
            // The office would otherwise wait for these until the next sync.
            _ = timeout(LAST_POLL_TIME, self.files.syncer.show_versions(&budget)).await;
        }
        if matches!(sent, Ok(Turn::GaveWay)) {
            return sent;
        }
        match self.drain(Direction::Fetch, &budget).await {
            Ok(Turn::GaveWay) => Ok(Turn::GaveWay),
            fetched => sent.and(fetched),
        }
    }

    async fn drain(&self, direction: Direction, budget: &Budget) -> Result<Turn, FileSyncError> {
        let (files, mut backoff, mut refusals) = (self.files, Backoff::default(), 0);
        while files.next_time(direction) == Some(None) {
            let failure = match files.attempt(direction, budget).await {
                Ok(Turn::GaveWay) => return Ok(Turn::GaveWay),
                Ok(Turn::Done) => {
                    (backoff, refusals) = (Backoff::default(), 0);
                    self.tell_watcher();
                    continue;
                }
                Err(Failure::Budget) => return Err(Error::Budget.into()),
                Err(failure) => failure,
            };
            // Each URL has its say, as only some nodes may have been upgraded.
            refusals += usize::from(failure.is_refusal() || matches!(failure, Failure::Local(_)));
            if refusals > files.link.url_count() {
                let refusal = FileSyncError::Refused(describe(&failure));
                let lasting = failure.into_lasting(files.syncer.first_region().name());
                return Err(lasting.map_or(refusal, FileSyncError::Sync));
            }
            sleep(files.pause_after(&mut backoff, &failure)).await;
        }
        Ok(Turn::Done)
    }
}

impl<T: Tablet> Syncer<T> {
    /// Notes whether a fault of the device's own, such as a full disk, keeps a region from its news.
    pub(crate) fn note_for_files<V>(&self, activity: &Activity, outcome: &Attempt<V>) {
        match (activity, outcome) {
            (Activity::Download(region), Ok(_)) => _ = self.stuck.lock().remove(region),
            (Activity::Download(region), Err(Failure::Local(_))) => {
                self.stuck.lock().insert(region.clone());
            }
            _ => {}
        }
    }
}
