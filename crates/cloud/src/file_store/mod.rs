//! The store of files, which no log, backup or restore knows of.
//!
//! | Object | Is | Read by |
//! | --- | --- | --- |
//! | `inbox/REGION/COPY` | a tablet's upload to a region that holds its captures | the office |
//! | `shared/REGION/COPY` | any other file, and one that the office has shared | also the region's tablets |
//! | `marks/REGION/NAME.NUMBER` | the state in which one call left a name | nodes |
//! | `identity` | random bytes, of which the store of records has a copy | nodes |
//!
//! The [marks] order each name's calls, and say which of its copies live. A put or a share writes its
//! bytes and then wins a mark. A delete wins a mark and then erases bytes.
//! `journal/order-of-files.md` has the rules.

mod deletes;
mod listing;
mod marks;
mod place;
mod reads;
mod writes;

use std::sync::Arc;

use cellsync_admin::FileName;
use cellsync_store::Store;
use object_store::ObjectStore;
use object_store::path::Path;
pub(crate) use place::{FILES_IDENTITY, Source};
use place::{Identities, Place};
pub(crate) use writes::{Upload, Writer};

use crate::admission::{Budget, DownloadCache};
use crate::node::Cloud;
use crate::{Result, Tuning};

/// The memory for tablets' files on their way up, and again for those on their way down.
const TRANSFER_BYTES: usize = 256 << 20;
/// How many of one request's names are in the store's hands at once.
const NAMES_AT_ONCE: usize = 64;

/// Where a cloud keeps its files. Every node must be given the same place.
pub struct FileStore {
    place: Place,
    pub(crate) uploads: Arc<Budget>,
    pub(crate) downloads: DownloadCache,
}

/// One region's files, in a place that has just been found to be the cloud's.
pub(crate) struct RegionFiles<'a> {
    place: &'a Place,
    store: Store,
    identities: Identities,
    region: &'a str,
}

/// Who can read a copy.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Shelf {
    Inbox,
    Shared,
}

impl Shelf {
    /// In the order in which sharing moves a file, so that a look at each in turn can't miss it.
    const BOTH: [Shelf; 2] = [Shelf::Inbox, Shelf::Shared];
}

impl FileStore {
    /// If `objects` `may_list_in_order`, as S3 does, a page of a list can stop after its own names.
    pub fn new(
        objects: Arc<dyn ObjectStore>,
        may_list_in_order: bool,
        tuning: &Tuning,
    ) -> FileStore {
        FileStore::at(Source::Given(objects), may_list_in_order, tuning)
    }

    pub(crate) fn at(source: Source, may_list_in_order: bool, tuning: &Tuning) -> FileStore {
        FileStore {
            place: Place::new(source, may_list_in_order, tuning.store_timeout),
            uploads: Budget::new(TRANSFER_BYTES),
            downloads: DownloadCache::new(TRANSFER_BYTES),
        }
    }

    /// There are none if this is not the place that the other nodes use.
    pub(crate) async fn of_region<'a>(
        &'a self,
        cloud: &Cloud,
        region: &'a str,
    ) -> Result<Option<RegionFiles<'a>>> {
        let entered = Box::pin(self.place.enter(&cloud.context)).await?;
        let place = &self.place;
        Ok(entered.map(|(store, identities)| RegionFiles { place, store, identities, region }))
    }
}

impl RegionFiles<'_> {
    /// Fails unless the place is still the cloud's. No write is confirmed before this, so whoever has
    /// taken the place's identity away can then copy all that ever will be.
    pub async fn check_place(&self) -> Result<()> {
        self.place.check_not_closed(&self.store).await
    }

    /// Fails if the store has refused a file, and still would.
    pub async fn check_takes_files(&self) -> Result<()> {
        self.place.check_takes_files(&self.store).await
    }

    fn folder(&self, shelf: Shelf) -> Path {
        Path::from_iter([if shelf == Shelf::Inbox { "inbox" } else { "shared" }, self.region])
    }

    fn copy_path(&self, shelf: Shelf, name: FileName, generation: u64) -> Path {
        match generation {
            0 => self.folder(shelf).join(name.to_string()),
            _ => self.folder(shelf).join(format!("{name}.{generation}")),
        }
    }

    /// Erases copies that no mark can make live again, and what killed nodes have left of them.
    async fn erase(&self, copies: Vec<Path>) -> Result<()> {
        self.place.remove_drafts(&copies).await?;
        self.store.delete_all(copies).await
    }
}
