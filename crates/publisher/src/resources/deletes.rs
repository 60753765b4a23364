//! Serving the keys that have been deleted since a version, to a device that has no room for later ones.

use std::collections::BTreeSet;

use bytes::Bytes;
use cellsync_codec::Key;
use cellsync_protocol::{DeletesPage, Held, MAX_PAGE_KEYS, PageKeys, seal};
use cellsync_store::{Error, Result};

use super::{IdHash, Publication, Snapshot};
use crate::storage::Removals;

/// About what a page's keys take in the catalog.
const PAGE_BYTES: usize = 32 * MAX_PAGE_KEYS;

impl Publication {
    /// The page from the key `start` on, of the newest version that is published when the log is at `head`.
    pub(super) async fn deletes_page(&self, since: Held, head: u64, start: Key) -> Result<Bytes> {
        let _turn = self.shared.context.jobs.downloads.acquire().await;
        let page = self.reading(head, |newest| async move {
            // A store that has gone back lacks records that nobody has deleted.
            let is_ours = since.version < newest.restored_at
                || self.has_version(since.version, Some(since.digest)).await?;
            if !is_ours || newest.manifest.version <= since.version {
                return Ok(None);
            }
            let (keys, next) = match self.keys_gone(&newest, since, start).await {
                Ok(keys) => paged(keys, PageKeys::Gone),
                Err(Error::Gone(_) | Error::Damaged(_)) => {
                    paged(self.keys_left(&newest, start).await?, PageKeys::Left)
                }
                Err(error) => return Err(error),
            };
            Ok(Some(DeletesPage { through: newest.manifest.held(), next, keys }))
        });
        let page = page.await?.ok_or_else(|| Error::Gone("no version follows that one".into()))?;
        Ok(seal(&page).into())
    }

    /// More than a page of the keys that have gone `since`, or all the rest.
    async fn keys_gone(&self, newest: &Snapshot, since: Held, start: Key) -> Result<BTreeSet<Key>> {
        let earlier = self.snapshot_at(newest, since.version).await?;
        if earlier.manifest.held() != since {
            return Err(Error::Gone("that version is of another history".into()));
        }
        let (catalog, start) = (&newest.trees.catalog, *IdHash::with_key(start).start());
        let bytes = self.shared.tuning.blob_bytes / 8;
        let mut removals = Removals::between(&earlier.trees.catalog, catalog, start, bytes);
        let mut gone = BTreeSet::new();
        while gone.len() <= MAX_PAGE_KEYS
            && let Some(ids) = removals.next(&self.blobs).await?
        {
            for ids in catalog.batches(&self.blobs, &ids).await? {
                // Another id may have the same key.
                let mut keys = BTreeSet::from_iter(ids.iter().map(|&id| IdHash(id).key()));
                let ranges = keys.iter().map(|&key| IdHash::with_key(key)).collect();
                for (id, _) in catalog.read(&self.blobs, ranges).await? {
                    keys.remove(&IdHash(id).key());
                }
                gone.extend(keys);
            }
        }
        Ok(gone)
    }

    /// More than a page of the keys that records have, or all the rest.
    async fn keys_left(&self, newest: &Snapshot, start: Key) -> Result<BTreeSet<Key>> {
        let mut scan = newest.trees.catalog.scan(*IdHash::with_key(start).start(), PAGE_BYTES);
        let mut left = BTreeSet::new();
        while left.len() <= MAX_PAGE_KEYS
            && let Some(entries) = scan.next(&self.blobs).await?
        {
            left.extend(entries.iter().map(|entry| IdHash(entry.0).key()));
        }
        Ok(left)
    }
}

/// The first page of `keys`, and where the next starts.
fn paged(keys: BTreeSet<Key>, kind: fn(Vec<Key>) -> PageKeys) -> (PageKeys, Option<Key>) {
    let mut keys = keys.into_iter();
    (kind(keys.by_ref().take(MAX_PAGE_KEYS).collect()), keys.next())
}
