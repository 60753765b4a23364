//! The folder or bucket that has the files. It may be missing, another cloud's, full or silent at any
//! time, so it is opened when it is needed and checked at each call.
//!
//! A node of release 0.5.0 knows no marks, and writes no file unless the place's identity equals the
//! cloud's copy. So the *fence* that keeps it out is a copy with every bit inverted.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use cellsync_protocol::files::MAX_TABLET_FILE_BYTES;
use cellsync_store::backend::{self, GuestFolder};
use cellsync_store::context::{Context, Metrics};
use cellsync_store::{IDENTITY, Store, stored};
use object_store::ObjectStore;
use object_store::path::Path;
use parking_lot::Mutex;
use tokio::time::{Instant, timeout};

use crate::{Error, Result};

/// In the store of records, the identity of the store of files that the cloud first used.
pub(crate) const FILES_IDENTITY: &str = "files-identity";
/// Two identities that differ in no more bytes are one, and its damaged copy. Others differ in about 32.
const MOST_DAMAGED_BYTES: usize = 8;
/// The outcome of a trial write that has failed stands for this long.
const TRIAL_PAUSE: Duration = Duration::from_secs(5);

/// How the place is reached.
pub(crate) enum Source {
    Given(Arc<dyn ObjectStore>),
    Folder(GuestFolder),
    Bucket { location: String, instance_credentials: bool },
}

pub(super) struct Place {
    source: Source,
    timeout: Duration,
    /// With metrics of its own, so that its outage never makes a node seem unfit for captures.
    opened: Mutex<Option<Store>>,
    opening: tokio::sync::Mutex<()>,
    honours_creates: OnceLock<()>,
    may_list_in_order: AtomicBool,
    has_failed_a_write: AtomicBool,
    failed_trial: tokio::sync::Mutex<Option<(Instant, Error)>>,
}

/// The place's identity, and the cloud's copy of it, as they are stored.
pub(super) struct Identities {
    own: Bytes,
    chosen: Bytes,
}

impl Identities {
    /// Keeps the nodes of 0.5.0 from writing files, from now on. They would take a damaged identity for
    /// the right one, so that is replaced.
    pub async fn fence(&self, files: &Store, records: &Store) -> Result<()> {
        match (inverted(&self.own), inverted(&self.chosen)) {
            (Some(fence), _) if fence == self.chosen => Ok(()),
            (Some(fence), _) => records.put(&FILES_IDENTITY.into(), fence).await,
            (None, Some(own)) => files.put(&IDENTITY.into(), own).await,
            (None, None) => Ok(()),
        }
    }

    fn agree(&self) -> bool {
        let is_fenced = |one, other| inverted(one).is_some_and(|it| is_same_identity(&it, other));
        is_same_identity(&self.own, &self.chosen)
            || is_fenced(&self.own, &self.chosen)
            || is_fenced(&self.chosen, &self.own)
    }
}

impl Place {
    pub fn new(source: Source, may_list_in_order: bool, timeout: Duration) -> Place {
        Place {
            source,
            timeout,
            opened: Mutex::default(),
            opening: Default::default(),
            honours_creates: OnceLock::new(),
            may_list_in_order: may_list_in_order.into(),
            has_failed_a_write: false.into(),
            failed_trial: Default::default(),
        }
    }

    /// Its store, if this is the place that the other nodes use. The first that any of them asks about is.
    pub async fn enter(&self, context: &Context) -> Result<Option<(Store, Identities)>> {
        let chosen = context.store.get(&FILES_IDENTITY.into()).await?;
        let mut may_be_stale = self.opened.lock().is_some();
        loop {
            let Some(store) = self.open(chosen.is_none()).await? else { return Ok(None) };
            match read_identities(&store, context, chosen.clone()).await {
                Ok(found) => return Ok(found.filter(Identities::agree).map(|it| (store, it))),
                // Its volume may have been replaced, or its bucket be in another region than it seemed.
                Err(error @ Error::Store(_)) if !matches!(self.source, Source::Given(_)) => {
                    *self.opened.lock() = None;
                    if !std::mem::take(&mut may_be_stale) {
                        return Err(error);
                    }
                }
                Err(error) => return Err(error),
            }
        }
    }

    /// There is no store if its folder is missing and may not be created.
    async fn open(&self, may_create: bool) -> Result<Option<Store>> {
        if let Some(store) = self.opened.lock().clone() {
            return Ok(Some(store));
        }
        let open = async {
            let _turn = self.opening.lock().await;
            if let Some(store) = self.opened.lock().clone() {
                return Ok(Some(store));
            }
            let objects = match &self.source {
                Source::Given(objects) => Some(objects.clone()),
                Source::Folder(folder) => folder.open(may_create).await?,
                Source::Bucket { location, instance_credentials } => {
                    let opened = backend::open(location, *instance_credentials).await;
                    Some(opened.map_err(|error| Error::Unavailable(error.to_string()))?.objects)
                }
            };
            let metrics = Arc::new(Metrics::default());
            let store = objects.map(|objects| Store::new(objects, self.timeout, metrics));
            self.opened.lock().clone_from(&store);
            Ok(store)
        };
        self.in_time(open).await
    }

    async fn in_time<T>(&self, call: impl Future<Output = Result<T>>) -> Result<T> {
        let late =
            |_| Error::Unavailable(format!("the store gave no answer in {:?}", self.timeout));
        timeout(self.timeout, call).await.map_err(late)?
    }

    /// Fails if an operator has taken the identity away since the call was let in.
    pub async fn check_not_closed(&self, store: &Store) -> Result<()> {
        let closed = || Error::Unavailable("the store of files has lost its identity".into());
        store.get(&IDENTITY.into()).await?.map(drop).ok_or_else(closed)
    }

    /// Marks would order nothing on a store that accepts the condition and ignores it.
    pub async fn check_honours_creates(&self, store: &Store) -> Result<()> {
        let probe = Path::from("probes/taken");
        let create = || store.create(&probe, "taken");
        if self.honours_creates.get().is_none() && create().await? && create().await? {
            return Err(Error::Unavailable(
                "the store of files doesn't honour create-if-absent (If-None-Match: *)".into(),
            ));
        }
        _ = self.honours_creates.set(());
        Ok(())
    }

    /// Does a write, and remembers if it fails.
    pub async fn noting_failure<T>(&self, write: impl Future<Output = Result<T>>) -> Result<T> {
        write.await.inspect_err(|_| self.has_failed_a_write.store(true, Relaxed))
    }

    /// After a write has failed it makes a trial, so that no tablet has to send a file to find out.
    pub async fn check_takes_files(&self, store: &Store) -> Result<()> {
        let mut failed = self.failed_trial.lock().await;
        if !self.has_failed_a_write.load(Relaxed) {
            return Ok(());
        }
        if let Some((_, error)) = failed.as_ref().filter(|(at, _)| at.elapsed() < TRIAL_PAUSE) {
            return Err(error.clone());
        }
        let probe = Path::from("probes/room");
        let outcome = store.put(&probe, vec![0; MAX_TABLET_FILE_BYTES]).await;
        *failed = outcome.clone().err().map(|error| (Instant::now(), error));
        outcome?;
        self.has_failed_a_write.store(false, Relaxed);
        store.delete(&probe).await
    }

    /// Removes what killed nodes have left of these objects.
    pub async fn remove_drafts(&self, objects: &[Path]) -> Result<()> {
        let Source::Folder(folder) = &self.source else { return Ok(()) };
        self.in_time(async { Ok(folder.remove_drafts(objects).await?) }).await
    }

    pub fn may_list_in_order(&self) -> bool {
        self.may_list_in_order.load(Relaxed)
    }

    pub fn note_disorder(&self) {
        self.may_list_in_order.store(false, Relaxed);
    }
}

/// They are made if no place has been `chosen` yet.
async fn read_identities(
    store: &Store,
    context: &Context,
    chosen: Option<Bytes>,
) -> Result<Option<Identities>> {
    let path = Path::from(IDENTITY);
    let Some(chosen) = chosen else {
        let own = store.get_or_create(&path, || Ok(context.host.random::<16>())).await?;
        let own = stored::seal(&own).0;
        let chosen = context.store.create_or_get(&FILES_IDENTITY.into(), own.clone()).await?;
        return Ok(Some(Identities { own, chosen }));
    };
    Ok(store.get(&path).await?.map(|own| Identities { own, chosen }))
}

/// A stored identity with every bit inverted, unless it is damaged.
fn inverted(identity: &[u8]) -> Option<Bytes> {
    let (bytes, _) = stored::open::<[u8; 16]>(&IDENTITY.into(), identity).ok()?;
    Some(stored::seal(&bytes.map(|byte| !byte)).0)
}

/// A flipped bit is no sign of another place, and shouldn't stop every file.
fn is_same_identity(own: &[u8], chosen: &[u8]) -> bool {
    let differences = own.iter().zip(chosen).filter(|(own, chosen)| own != chosen).count();
    own.len() == chosen.len() && differences <= MOST_DAMAGED_BYTES
}
