//! The store of files, which no log, backup or restore knows of.
//!
//! | Object | Is | Read by |
//! | --- | --- | --- |
//! | `inbox/REGION/NAME` | a tablet's upload to a region that holds its captures | the office |
//! | `shared/REGION/NAME` | any other file, and one that the office has shared | also the region's tablets |
//! | `identity` | random bytes, of which the store of records has a copy | nodes |
//!
//! A name is the hash of its bytes, so writes need no order: each has the same bytes, and mends a
//! damaged copy.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use bytes::Bytes;
use cellsync_admin::{DeleteFiles, FileInfo, FileName, FilePage};
use cellsync_store::context::{Context, Metrics};
use cellsync_store::{IDENTITY, Store};
use futures::{StreamExt, TryStreamExt, stream};
use object_store::ObjectStore;
use object_store::path::Path;

use crate::admission::{Budget, DownloadCache};
use crate::{Error, Result, Tuning};

/// The memory for tablets' files on their way up, and again for those on their way down.
const TRANSFER_BYTES: usize = 256 << 20;
/// How many of one request's files are in the store's hands at once.
pub(crate) const FILES_AT_ONCE: usize = 32;
/// How many objects' paths a delete spells out at once.
const DELETED_AT_ONCE: usize = 10_000;
/// In the store of records, the identity of the store of files that the cloud first used.
const FILES_IDENTITY: &str = "files-identity";

/// Where a cloud keeps its files. Every node must be given the same place.
pub struct FileStore {
    /// With metrics of its own, so that its outage never makes a node seem unfit for captures.
    store: Store,
    lists_in_order: bool,
    /// Whether the last look found it to be the cloud's.
    was_the_clouds: AtomicBool,
    pub(crate) uploads: Arc<Budget>,
    pub(crate) downloads: DownloadCache,
}

/// Who can read a file.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Shelf {
    Inbox,
    Shared,
}

impl Shelf {
    /// In the order in which sharing moves a file, so that a look at each in turn can't miss it.
    const BOTH: [Shelf; 2] = [Shelf::Inbox, Shelf::Shared];

    fn folder(self, region: &str) -> Path {
        Path::from_iter([if self == Shelf::Inbox { "inbox" } else { "shared" }, region])
    }

    fn path(self, region: &str, name: FileName) -> Path {
        self.folder(region).join(name.to_string())
    }
}

impl FileStore {
    /// If `objects` `lists_in_order`, as S3 does, a page of a list costs no more than its own names.
    pub fn new(objects: Arc<dyn ObjectStore>, lists_in_order: bool, tuning: &Tuning) -> FileStore {
        FileStore {
            store: Store::new(objects, tuning.store_timeout, Arc::new(Metrics::default())),
            lists_in_order,
            was_the_clouds: AtomicBool::new(false),
            uploads: Budget::new(TRANSFER_BYTES),
            downloads: DownloadCache::new(TRANSFER_BYTES),
        }
    }

    /// Whether this is the place that the other nodes use. The first that any of them asks about is.
    pub(crate) async fn is_the_clouds(&self, context: &Context) -> Result<bool> {
        let (own, copy) = (Path::from(IDENTITY), Path::from(FILES_IDENTITY));
        let compare = async {
            if let Some(known) = context.store.get_value::<[u8; 16]>(&copy).await? {
                return Ok(self.store.get_value(&own).await? == Some(known));
            }
            let identity =
                self.store.get_or_create(&own, || Ok(context.host.random::<16>())).await?;
            Ok(context.store.get_or_create(&copy, || Ok(identity)).await? == identity)
        };
        let is_the_clouds = match compare.await {
            // A flipped bit is no sign of another place, and shouldn't stop every file.
            Err(Error::Damaged(_)) => true,
            outcome => outcome?,
        };
        self.was_the_clouds.store(is_the_clouds, Relaxed);
        Ok(is_the_clouds)
    }

    pub(crate) fn was_the_clouds(&self) -> bool {
        self.was_the_clouds.load(Relaxed)
    }

    /// Stores `bytes`, whose hash is `name`.
    pub(crate) async fn put(
        &self,
        shelf: Shelf,
        region: &str,
        name: FileName,
        bytes: Bytes,
    ) -> Result<()> {
        self.store.put(&shelf.path(region, name), bytes).await
    }

    /// A whole file from one shelf, unless it is missing. It fails if it is damaged.
    pub(crate) async fn get_from(
        &self,
        shelf: Shelf,
        region: &str,
        name: FileName,
    ) -> Result<Option<Bytes>> {
        let Some(bytes) = self.store.get(&shelf.path(region, name)).await? else { return Ok(None) };
        match FileName::of(&bytes) == name {
            true => Ok(Some(bytes)),
            false => Err(Error::damaged(format!(
                "the file {name} of {region} is damaged in the store: put it again, or delete it"
            ))),
        }
    }

    /// The same from either shelf.
    pub(crate) async fn get(&self, region: &str, name: FileName) -> Result<Option<Bytes>> {
        let mut outcome = Ok(None);
        for shelf in Shelf::BOTH {
            match self.get_from(shelf, region, name).await {
                Ok(None) => {}
                Err(damage @ Error::Damaged(_)) => outcome = Err(damage),
                found => return found,
            }
        }
        outcome
    }

    /// The length of a file on one shelf, if it is there.
    pub(crate) async fn size(
        &self,
        shelf: Shelf,
        region: &str,
        name: FileName,
    ) -> Result<Option<u64>> {
        self.store.size(&shelf.path(region, name)).await
    }

    /// A shared file's length, and up to `limit` of its bytes from `offset` on. Its reader checks them.
    pub(crate) async fn piece(
        &self,
        region: &str,
        name: FileName,
        offset: u64,
        limit: u64,
    ) -> Result<Option<(u64, Bytes)>> {
        let Some(size) = self.size(Shelf::Shared, region, name).await? else { return Ok(None) };
        let range = offset..offset.saturating_add(limit).min(size);
        if range.is_empty() {
            return Ok(Some((size, Bytes::new())));
        }
        let bytes = self.store.get_range(&Shelf::Shared.path(region, name), range).await?;
        Ok(bytes.map(|bytes| (size, bytes)))
    }

    /// Moves a file out of the inbox, and says whether it is shared now.
    pub(crate) async fn share(&self, region: &str, name: FileName) -> Result<bool> {
        match self.get_from(Shelf::Inbox, region, name).await {
            Ok(Some(bytes)) => {
                self.put(Shelf::Shared, region, name, bytes).await?;
                self.store.delete(&Shelf::Inbox.path(region, name)).await.map(|()| true)
            }
            Ok(None) | Err(Error::Damaged(_)) => {
                Ok(self.size(Shelf::Shared, region, name).await?.is_some())
            }
            Err(error) => Err(error),
        }
    }

    /// Shows `see` each file on a shelf whose name comes `after` one, until that has had enough.
    async fn visit(
        &self,
        shelf: Shelf,
        region: &str,
        after: Option<FileName>,
        mut see: impl FnMut(FileInfo) -> ControlFlow<()>,
    ) -> Result<()> {
        let folder = shelf.folder(region);
        let offset = after.map(|name| shelf.path(region, name));
        let see = |object: object_store::ObjectMeta| {
            let name = object.location.filename().and_then(|name| name.parse().ok());
            match name.filter(|&name| object.location == shelf.path(region, name)) {
                Some(name) => see(FileInfo {
                    name,
                    bytes: object.size,
                    time: object.last_modified,
                    shared: shelf == Shelf::Shared,
                }),
                None => ControlFlow::Continue(()),
            }
        };
        self.store.visit(&folder, offset.as_ref(), see).await
    }

    /// The first `limit` files whose names come `after` one.
    pub(crate) async fn page(
        &self,
        region: &str,
        after: Option<FileName>,
        limit: usize,
    ) -> Result<FilePage> {
        // It keeps one more, which shows that there is a next page.
        let mut first = BTreeMap::<FileName, FileInfo>::new();
        for shelf in Shelf::BOTH {
            let keep = |mut file: FileInfo| {
                let name = file.name;
                file.time = first.get(&name).map_or(file.time, |other| other.time.max(file.time));
                first.insert(name, file);
                let dropped = (first.len() > limit + 1).then(|| first.pop_last()).flatten();
                match self.lists_in_order && dropped.is_some_and(|(last, _)| last == name) {
                    true => ControlFlow::Break(()),
                    false => ControlFlow::Continue(()),
                }
            };
            self.visit(shelf, region, after, keep).await?;
        }
        let has_more = first.len() > limit;
        let files = Vec::from_iter(first.into_values().take(limit));
        Ok(FilePage { next: files.last().map(|last| last.name).filter(|_| has_more), files })
    }

    /// Deletes what is `asked`, and says how many files that was.
    pub(crate) async fn delete(&self, region: &str, asked: &DeleteFiles) -> Result<u64> {
        let shelves = if asked.keep_shared { &Shelf::BOTH[..1] } else { &Shelf::BOTH[..] };
        let (mut doomed, mut spared) = (Vec::new(), BTreeSet::new());
        for &shelf in shelves {
            let Some(before) = asked.before else {
                let look = |name| async move {
                    Ok::<_, Error>(self.size(shelf, region, name).await?.map(|_| (name, shelf)))
                };
                let found = stream::iter(asked.names.clone()).map(look).buffered(FILES_AT_ONCE);
                doomed.extend(found.try_collect::<Vec<_>>().await?.into_iter().flatten());
                continue;
            };
            let note = |file: FileInfo| {
                match file.time < before {
                    true => doomed.push((file.name, shelf)),
                    // A new upload of a shared file shows that it is still in use.
                    false if shelf == Shelf::Inbox => _ = spared.insert(file.name),
                    false => {}
                }
                ControlFlow::Continue(())
            };
            self.visit(shelf, region, None, note).await?;
        }
        doomed.retain(|(name, _)| !spared.contains(name));
        doomed.sort_unstable_by_key(|&(name, _)| name);
        for batch in doomed.chunks(DELETED_AT_ONCE).filter(|_| !asked.dry_run) {
            let paths = batch.iter().map(|&(name, shelf)| shelf.path(region, name));
            self.store.delete_all(paths.collect()).await?;
        }
        Ok(doomed.chunk_by(|one, other| one.0 == other.0).count() as u64)
    }
}
