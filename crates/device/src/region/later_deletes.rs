//! The replica's records that were deleted in versions for which the disk has no room.
//!
//! They are only left out of what searches see. The replica stays exactly its version, so every step and
//! every hash works as ever, and each key is forgotten once the replica has passed its delete.

use std::collections::BTreeMap;
use std::io;
use std::path::PathBuf;

use cellsync_codec::Key;
use cellsync_host::files;
use cellsync_index::Snapshot;
use cellsync_protocol::{DeletesPage, Held, PageKeys, Resource};
use cellsync_replica::Replica;
use cellsync_sync::LocalError;
use serde::{Deserialize, Serialize};

use super::Region;
use crate::files::is_full;
use crate::{Error, ErrorKind, Result, sealed};

/// The file's name in the replica's folder, and that of its next contents.
const NAMES: [&str; 2] = ["later-deletes", "later-deletes.new"];
/// More keys than this are saved and shown only when they have grown by a quarter, and after the last page.
const FEW_KEYS: usize = 4096;

#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct LaterDeletes {
    /// Each key, with a version that has no such record.
    keys: BTreeMap<Key, u64>,
    place: Option<Place>,
    /// How many keys there were when they were last saved and shown.
    #[serde(skip)]
    shown: usize,
}

/// How far the deletes have been fetched.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Place {
    /// The replica's version. Only keys that it has are kept, so another version starts afresh.
    base: Held,
    /// The deletes up to this version are all here.
    since: Held,
    /// While later ones are arriving, where the next page starts, and the oldest version of those so far.
    paging: Option<(Key, Held)>,
}

impl LaterDeletes {
    fn place_at(&self, base: Held) -> Place {
        let fresh = Place { base, since: base, paging: None };
        self.place.filter(|place| place.base == base).unwrap_or(fresh)
    }

    /// Takes in the `page` from the key `start` on.
    fn add(&mut self, records: &Snapshot, place: Place, start: Key, page: DeletesPage) {
        let DeletesPage { through, next, keys } = page;
        let gone = match keys {
            PageKeys::Gone(mut keys) => {
                keys.retain(|&key| records.contains(key));
                keys
            }
            PageKeys::Left(left) => {
                let own = records.members().map(|it| it.key).skip_while(|&key| key < start);
                let own = own.take_while(|&key| next.is_none_or(|next| key < next));
                own.filter(|key| left.binary_search(key).is_err()).collect()
            }
        };
        self.keys.extend(gone.into_iter().map(|key| (key, through.version)));
        let earlier = place.paging.map(|it| it.1).filter(|it| it.version < through.version);
        let through = earlier.unwrap_or(through);
        self.place = Some(match next {
            Some(next) => Place { paging: Some((next, through)), ..place },
            None => Place { since: through, paging: None, ..place },
        });
    }
}

/// Whether a step has failed for want of room.
pub(super) fn is_lack_of_room(error: &LocalError) -> bool {
    matches!(error.downcast_ref(), Some(cellsync_replica::Error::TooLarge(_)))
        || error.downcast_ref().is_some_and(cellsync_index::Error::is_disk_full)
        || error.downcast_ref::<Error>().is_some_and(|it| it.kind() == ErrorKind::DiskFull)
        || error.downcast_ref::<io::Error>().is_some_and(is_full)
}

impl Region {
    fn later_deletes_paths(&self) -> [PathBuf; 2] {
        NAMES.map(|name| self.context.folder.replica(&self.name).join(name))
    }

    /// What can't be read is fetched again by the next sync that finds no room.
    pub(super) fn load_later_deletes(&self) {
        let [path, _] = self.later_deletes_paths();
        let bytes = files::read(&*self.context.host.disk, &path).ok().flatten();
        let saved = bytes.and_then(|bytes| sealed::unseal(&bytes, 0).ok().flatten());
        *self.later_deletes.lock() = saved.map(|(saved, _)| saved).unwrap_or_default();
    }

    fn save_later_deletes(&self, deletes: &LaterDeletes) -> Result<()> {
        let (disk, [path, new]) = (&*self.context.host.disk, self.later_deletes_paths());
        let bytes = sealed::seal(deletes);
        let saved = self.context.budget.retry_if_full(|| {
            crate::files::write(disk, &new, &bytes)?.sync()?;
            disk.rename(&new, &path)?;
            Ok(disk.sync_dir(&self.context.folder.replica(&self.name))?)
        });
        if saved.is_err() {
            _ = files::remove(disk, &new);
        }
        self.context.take_back_reserve();
        saved
    }

    /// The replica's `records` without those that later versions have deleted.
    pub(super) fn without_later_deletes(&self, replica: &Replica, records: &Snapshot) -> Snapshot {
        let (mut deletes, version) = (self.later_deletes.lock(), replica.records_version());
        deletes.keys.retain(|_, through| *through > version);
        if !deletes.keys.is_empty() {
            return records.without(deletes.keys.keys().copied());
        }
        if deletes.place.take_if(|place| place.base.version != version).is_some() {
            // One that stays says nothing of this version.
            _ = files::remove(&*self.context.host.disk, &self.later_deletes_paths()[0]);
        }
        records.clone()
    }

    /// The next page of the deletes up to `head`, if it lacks any.
    pub(super) fn next_deletes_page(&self, head: u64) -> Option<Resource> {
        let base = self.replica.lock().as_ref()?.view().manifest?.held();
        let Place { since, paging, .. } = self.later_deletes.lock().place_at(base);
        let start = paging.map_or(Key(0), |(next, _)| next);
        (since.version < head).then_some(Resource::Deletes { since, head, start })
    }

    /// Takes in the `page` that was `asked` for, and says whether more follow.
    pub(super) fn take_deletes_page(&self, asked: &Resource, page: DeletesPage) -> bool {
        let replica = self.replica.lock();
        let (Some(replica), &Resource::Deletes { start, .. }) = (&*replica, asked) else {
            return false;
        };
        let (view, has_more) = (replica.view(), page.next.is_some());
        let Some(base) = view.manifest.as_ref().map(|it| it.held()) else { return false };
        let mut deletes = self.later_deletes.lock();
        let place = deletes.place_at(base);
        let (before, is_only_page) = (deletes.keys.len(), place.paging.is_none() && !has_more);
        deletes.add(&view.snapshot, place, start, page);
        let (count, shown) = (deletes.keys.len(), deletes.shown);
        let is_due = count <= FEW_KEYS || count >= shown + shown / 4 || !has_more;
        // One page with no news is cheaper to fetch again than to save.
        if is_due && !(is_only_page && count == before) {
            // They are left out of searches until a restart even so, and then fetched again.
            _ = self.save_later_deletes(&deletes);
            deletes.shown = count;
            drop(deletes);
            self.show_maintained(replica);
        }
        has_more
    }
}
