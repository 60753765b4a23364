//! A region's immutable objects, and the checksummed extents within them.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use cellsync_protocol::Digest;
use cellsync_store::context::Context;
use cellsync_store::{Error, Fault, Result, stored};
use futures::{StreamExt, TryStreamExt, stream};
use object_store::path::Path;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::Cache;
use super::damage::Damage;
use super::disk_cache::DiskCache;
use crate::PublishTuning;

/// How many requests of one read are under way at once.
const TRANSFERS: usize = 16;
/// The most that one of them asks for. A store gives each connection only so much a second.
const REQUEST_BYTES: u32 = 4 << 20;

/// Names a blob. No name is used twice, so deleting one can't race with writing it again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum BlobId {
    /// Written for the snapshot with this number. Once that number is taken, no other snapshot can
    /// be the first to refer to it.
    Snapshot { number: u64, nonce: [u8; 8] },
    /// Staged before its snapshot was known: a part of an import, or of an erasure.
    Part(Digest),
}

impl BlobId {
    /// The name of a writer's next blob.
    pub(super) fn next(mut self) -> BlobId {
        let nonce = match &mut self {
            BlobId::Snapshot { nonce, .. } => nonce,
            BlobId::Part(part) => part.0.last_chunk_mut().expect("it has 16 bytes"),
        };
        *nonce = u64::from_be_bytes(*nonce).wrapping_add(1).to_be_bytes();
        self
    }

    /// The name of its writer's first blob. A snapshot's writer counts its blobs from 0 in two bytes.
    pub fn first_of_writer(mut self) -> BlobId {
        if let BlobId::Snapshot { nonce, .. } = &mut self {
            nonce[6..].fill(0);
        }
        self
    }

    fn name(self) -> String {
        match self {
            BlobId::Snapshot { number, nonce } => {
                format!("{:016x}-{number}", u64::from_be_bytes(nonce))
            }
            BlobId::Part(part) => format!("{part}-part"),
        }
    }

    fn parse(name: &str) -> Option<BlobId> {
        Some(match name.split_once('-')? {
            (part, "part") => BlobId::Part(part.parse().ok()?),
            (nonce, number) => BlobId::Snapshot {
                number: number.parse().ok()?,
                nonce: u64::from_str_radix(nonce, 16).ok()?.to_be_bytes(),
            },
        })
    }
}

/// Some bytes of a blob.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Extent {
    pub blob: BlobId,
    offset: u32,
    pub len: u32,
    #[serde(with = "postcard::fixint::le")]
    pub checksum: u64,
}

impl Extent {
    pub(super) fn new(blob: BlobId, offset: usize, bytes: &[u8]) -> Extent {
        let bounded = |len: usize| u32::try_from(len).expect("blobs are far smaller than 4 GiB");
        Extent {
            blob,
            offset: bounded(offset),
            len: bounded(bytes.len()),
            checksum: xxh3_64(bytes),
        }
    }

    fn range(&self) -> Range<u64> {
        u64::from(self.offset)..u64::from(self.offset) + u64::from(self.len)
    }
}

/// One region's blobs.
#[derive(Clone)]
pub struct Blobs {
    pub context: Arc<Context>,
    pub tuning: Arc<PublishTuning>,
    pub cache: Arc<Cache>,
    pub disk_cache: Option<Arc<DiskCache>>,
    pub damage: Arc<Damage>,
    pub(super) folder: Path,
    /// One writer's blobs that are on their way to the store.
    pub(super) unstored: Arc<Mutex<BTreeMap<BlobId, Bytes>>>,
}

impl Blobs {
    pub fn new(
        context: Arc<Context>,
        tuning: Arc<PublishTuning>,
        cache: Arc<Cache>,
        folder: Path,
    ) -> Blobs {
        let (disk_cache, damage, unstored) = Default::default();
        Blobs { context, tuning, cache, disk_cache, damage, folder, unstored }
    }

    /// The same blobs, with no cache that could hide what the store has lost. Reading
    /// them starts no repair.
    pub fn uncached(&self) -> Blobs {
        let cache = Arc::new(Cache::new(self.tuning.batch_bytes));
        Blobs { cache, disk_cache: None, damage: Arc::default(), ..self.clone() }
    }

    /// Stores what a [repairing](super::BlobWriter::again) writer has kept, and says which blobs.
    pub async fn store_kept(&self) -> Result<Vec<BlobId>> {
        let kept = std::mem::take(&mut *self.unstored.lock());
        for (&blob, bytes) in &kept {
            self.context.store.put(&self.path(blob), bytes.clone()).await?;
            self.damage.clear(blob);
        }
        Ok(kept.into_keys().collect())
    }

    pub fn path(&self, blob: BlobId) -> Path {
        self.folder.clone().join(blob.name())
    }

    /// Every blob in the store.
    pub async fn list(&self) -> Result<Vec<BlobId>> {
        let objects = self.context.store.list(&self.folder).await?;
        Ok(objects.iter().filter_map(|meta| BlobId::parse(meta.location.filename()?)).collect())
    }

    /// One extent, which the caller decodes and caches.
    pub async fn read_one(&self, extent: Extent) -> Result<Bytes> {
        Ok(self.read(&[extent], false).await?.remove(0))
    }

    /// Extents, in the order given. If `keep`, they are cached for the next reader.
    pub async fn read(&self, extents: &[Extent], keep: bool) -> Result<Vec<Bytes>> {
        let cache = &self.cache;
        let mut found = vec![Bytes::new(); extents.len()];
        let mut missing = Vec::new();
        for (place, extent) in extents.iter().enumerate() {
            match cache.get(extent) {
                Some(bytes) => found[place] = bytes,
                None => missing.push((place, *extent)),
            }
        }
        missing.sort_by_key(|(_, extent)| (extent.blob, extent.offset));
        let adjoins = |(_, a): &Wanted, (_, b): &Wanted| {
            (a.blob, a.offset / REQUEST_BYTES) == (b.blob, b.offset / REQUEST_BYTES)
                && b.range().start <= a.range().end + u64::from(a.len)
        };
        let spans = missing.chunk_by(adjoins);
        let fetches: Vec<_> = spans.map(|span| self.fetch_and_keep(span, keep)).collect();
        let mut fetches = stream::iter(fetches).buffered(TRANSFERS);
        while let Some(fetched) = fetches.try_next().await? {
            for (place, bytes) in fetched {
                found[place] = bytes;
            }
        }
        Ok(found)
    }

    /// [`Blobs::fetch`], and then caches the extents if `keep`.
    async fn fetch_and_keep(&self, span: &[Wanted], keep: bool) -> Result<Vec<(usize, Bytes)>> {
        // A copy, as a slice would pin all that was fetched with it.
        let kept = |bytes: &Bytes| (Bytes::copy_from_slice(bytes), bytes.len());
        if keep && let &[(place, extent)] = span {
            // After a takeover, all of a region's polls want the same few blocks at once.
            let load = async { Ok(kept(&self.fetch(span).await?[0].1)) };
            return Ok(vec![(place, self.cache.get_or_load(&extent, load).await?)]);
        }
        let fetched = self.fetch(span).await?;
        for ((_, extent), (_, bytes)) in span.iter().zip(&fetched).filter(|_| keep) {
            let (bytes, len) = kept(bytes);
            self.cache.insert(extent, bytes, len);
        }
        Ok(fetched)
    }

    /// Reads neighbouring extents of one blob in one request.
    async fn fetch(&self, span: &[Wanted]) -> Result<Vec<(usize, Bytes)>> {
        let (first, last) = (span[0].1, span[span.len() - 1].1);
        let (path, range) = (self.path(first.blob), first.range().start..last.range().end);
        if let Some(disk_cache) = &self.disk_cache
            && let Some(copy) = disk_cache.read(first.blob, range.clone()).await
            && let Ok(extents) = cut(span, &copy)
        {
            return Ok(extents);
        }
        let unstored = self.unstored.lock().get(&first.blob).cloned();
        let whole = match unstored {
            Some(blob) => Some(blob.slice(range.start as usize..)),
            None => self.context.store.get_range(&path, range.clone()).await?,
        };
        let Some(whole) = whole else {
            self.damage.suspect(first, true);
            return Err(Error::Gone(Fault::of(&path, "is missing")));
        };
        let extents = cut(span, &whole).map_err(|extent| {
            self.damage.suspect(extent, false);
            stored::damaged(&path, &format!("is damaged at {:?}", extent.range()))
        })?;
        let asked = whole.slice(..(range.end - range.start) as usize);
        self.copy_to_disk(first.blob, range.start, asked).await;
        Ok(extents)
    }

    /// See [`DiskCache::keep`].
    pub(super) async fn copy_to_disk(&self, blob: BlobId, start: u64, bytes: Bytes) {
        if let Some(disk_cache) = &self.disk_cache {
            disk_cache.keep(blob, start, bytes).await;
        }
    }
}

/// Cuts the extents of a `span` out of the `whole` of it, or else names one that is damaged.
fn cut(span: &[Wanted], whole: &Bytes) -> std::result::Result<Vec<(usize, Bytes)>, Extent> {
    let cut_one = |&(place, extent): &Wanted| {
        let start = (extent.offset - span[0].1.offset) as usize;
        let bytes = whole.get(start..start + extent.len as usize);
        let sound = bytes.filter(|bytes| xxh3_64(bytes) == extent.checksum).ok_or(extent)?;
        Ok((place, whole.slice_ref(sound)))
    };
    span.iter().map(cut_one).collect()
}

/// An extent, and its place in the answer.
type Wanted = (usize, Extent);
