//! A device for Kotlin and Swift. Every call blocks, so make all but `search` off the main thread.

mod error;
mod values;

use std::borrow::Cow;
use std::sync::Arc;
use std::time::Duration;

use cellsync::{
    CancellationToken, CountRequest, Filter, List, SearchRequest, SyncOptions, Watcher,
};

use error::{CellsyncError, Result};
use values::{
    Capture, Counted, Exported, Found, Like, Options, Page, Record, Scope, Status, SyncProgress,
    Vector,
};

uniffi::setup_scaffolding!("cellsync");

/// A tablet's index, in one folder. Threads may share it.
#[derive(uniffi::Object)]
pub struct Device(cellsync::Device);

/// Is told how a sync or a seed is going, on any thread. It must return quickly.
#[uniffi::export(callback_interface)]
pub trait SyncWatcher: Send + Sync {
    /// Called a few times a second while bytes move, and at the end.
    fn on_progress(&self, progress: SyncProgress);
}

/// Stops a sync from another thread, as when the system ends the app's background time.
#[derive(Default, uniffi::Object)]
pub struct Cancellation(CancellationToken);

#[uniffi::export]
impl Cancellation {
    /// One that is not cancelled yet.
    #[uniffi::constructor]
    pub fn new() -> Cancellation {
        Cancellation::default()
    }

    /// Stops every sync that was given this. Their progress is kept.
    pub fn cancel(&self) {
        self.0.cancel();
    }
}

#[uniffi::export]
impl Device {
    /// Opens a folder: with a token as a device that syncs, or with a dim as a plain index.
    /// The watcher is told how much of a bundle has been installed.
    #[uniffi::constructor(default(seed_watcher = None))]
    pub fn open(
        folder: String,
        options: Options,
        seed_watcher: Option<Box<dyn SyncWatcher>>,
    ) -> Result<Device> {
        let options =
            cellsync::Options { seed_watcher: seed_watcher.map(watcher_of), ..options.into() };
        Ok(Device(cellsync::Device::open(folder, options)?))
    }

    /// The k records nearest to `query`, or to the record `like`. It never waits on the network.
    /// `text` finds words and codes in payloads, with a query or without.
    /// The filter is JSON text. `groupBy` gives only the best hit for each value of a field. For the
    /// next page, repeat the call with the answer's `next` as `after`.
    #[uniffi::method(default(
        query = None, k = 10, filter = None, scope = None, text = None, like = None, group_by = None,
        after = None
    ))]
    #[expect(clippy::too_many_arguments, reason = "they are named, and have defaults")]
    pub fn search(
        &self,
        query: Option<Vector>,
        k: u32,
        filter: Option<String>,
        scope: Option<Scope>,
        text: Option<String>,
        like: Option<Like>,
        group_by: Option<String>,
        after: Option<String>,
    ) -> Result<Found> {
        let (region, own_captures) = Scope::fields(scope);
        let request = SearchRequest {
            vector: query.map(|query| query.0.into()),
            like: like.map(Into::into),
            text: text.map(Cow::from),
            k: Some(k as usize),
            filter: parse_filter(filter)?.map(Cow::Owned),
            group_by: group_by.map(Cow::from),
            after: after.map(Cow::from),
            region,
            own_captures,
        };
        Ok(self.0.search_with(request)?.into())
    }

    /// Counts exactly the records that match, and those with each value of the field `by`.
    #[uniffi::method(default(filter = None, by = None, scope = None))]
    pub fn count(
        &self,
        filter: Option<String>,
        by: Option<String>,
        scope: Option<Scope>,
    ) -> Result<Counted> {
        let (filter, by) = (parse_filter(filter)?.map(Cow::Owned), by.map(Cow::from));
        let (region, own_captures) = Scope::fields(scope);
        Ok(self.0.count(CountRequest { filter, by, region, own_captures })?.into())
    }

    /// A page of the records that match, in an order that never changes. Give its `next` as `after`
    /// until a page is empty. `pending` keeps to the captures that the cloud has yet to confirm.
    #[uniffi::method(default(filter = None, limit = 100, after = None, scope = None, pending = false))]
    pub fn list(
        &self,
        filter: Option<String>,
        limit: u32,
        after: Option<String>,
        scope: Option<Scope>,
        // Off by default, as a list usually covers what a search does. It keeps to the captures
        // that the cloud lacks, which is no gain to measure. Turn it on to show what is yet to be
        // uploaded. See journal/bugs/pending-list-left-out-unreadable.md.
        pending: bool,
    ) -> Result<Page> {
        let (filter, scope) =
            (parse_filter(filter)?, scope.as_ref().map(Scope::borrowed).unwrap_or_default());
        let (after, limit) = (after.as_deref(), limit as usize);
        Ok(self.0.list(List { filter: filter.as_ref(), scope, pending, after, limit })?.into())
    }

    /// Saves all the captures or none, and returns their ids once they are durable.
    pub fn add(&self, captures: Vec<Capture>) -> Result<Vec<String>> {
        Ok(self.0.add(&captures.iter().map(Capture::borrowed).collect::<Vec<_>>())?)
    }

    /// Deletes this device's own captures, and returns once that is durable.
    pub fn delete(&self, ids: Vec<String>) -> Result<()> {
        Ok(self.0.delete(&ids)?)
    }

    /// The record with this id, if there is one. Name its region if two may have that id.
    #[uniffi::method(default(region = None))]
    pub fn record(&self, id: String, region: Option<String>) -> Result<Option<Record>> {
        let found = region.map_or_else(|| self.0.get(&id), |region| self.0.get_in(&region, &id));
        Ok(found?.map(Record::from))
    }

    /// Saves a file of up to 256 KiB durably, and returns its name for a payload to mention. It stays
    /// until the cloud has confirmed it.
    pub fn put_file(&self, contents: Vec<u8>) -> Result<String> {
        Ok(self.0.put_file(&contents)?)
    }

    /// A file's bytes, if the device has them and they are sound. It never waits on the network.
    pub fn file(&self, name: String) -> Result<Option<Vec<u8>>> {
        Ok(self.0.file(&name)?)
    }

    /// Has files fetched into the cache once the link is free, before those of earlier calls.
    pub fn want_files(&self, names: Vec<String>) -> Result<()> {
        Ok(self.0.want_files(&names)?)
    }

    /// How the device stands.
    pub fn status(&self) -> Result<Status> {
        Ok(self.0.status()?.into())
    }

    /// Returns once every earlier add is confirmed and the cloud's writes are searchable. If it is
    /// cancelled or runs out of time or bytes, it throws and keeps what it has done. With `files` it
    /// goes on until every file is confirmed, and every wanted one has been asked for.
    #[uniffi::method(default(max_bytes = None, cancellation = None, watcher = None, files = false))]
    pub fn sync(
        &self,
        timeout: Duration,
        max_bytes: Option<u64>,
        cancellation: Option<Arc<Cancellation>>,
        watcher: Option<Box<dyn SyncWatcher>>,
        // `cellsync::SyncRequest::files` says why this is off by default, and when to turn it on.
        files: bool,
    ) -> Result<Status> {
        let mut options = SyncOptions { max_bytes, ..SyncOptions::within(timeout) };
        if let Some(cancellation) = cancellation {
            options.cancel = cancellation.0.clone();
        }
        options.watcher = watcher.map(watcher_of);
        Ok(if files { self.0.sync_files(options)? } else { self.0.sync_with(options)? }.into())
    }

    /// Installs a file from `cellsync bundle`, while searches, adds and uploads go on. If its region
    /// isn't the device's, it first asks the cloud whether the device has moved.
    #[uniffi::method(default(cancellation = None, watcher = None))]
    pub fn seed(
        &self,
        bundle: String,
        cancellation: Option<Arc<Cancellation>>,
        watcher: Option<Box<dyn SyncWatcher>>,
    ) -> Result<Status> {
        let options = SyncOptions {
            cancel: cancellation.map(|it| it.0.clone()).unwrap_or_default(),
            watcher: watcher.map(watcher_of),
            ..SyncOptions::default()
        };
        Ok(self.0.seed_with(bundle, options)?.into())
    }

    /// Stops background work and frees the folder now, rather than when the object is released.
    pub fn shut_down(&self) {
        self.0.close();
    }
}

/// Writes a closed folder's captures to a file of JSON Lines, which `cellsync import` reads.
#[uniffi::export]
pub fn export_captures(folder: String, file: String) -> Result<Exported> {
    Ok(cellsync::Device::export(folder, file)?)
}

fn parse_filter(json: Option<String>) -> Result<Option<Filter>> {
    let filter = json.as_deref().map(serde_json::from_str).transpose();
    filter.map_err(|error| CellsyncError::Invalid(format!("the filter: {error}")))
}

fn watcher_of(watcher: Box<dyn SyncWatcher>) -> Watcher {
    Arc::new(move |progress| watcher.on_progress(progress))
}
