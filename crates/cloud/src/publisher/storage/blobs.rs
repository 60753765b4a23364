//! A region's immutable objects, and the checksummed extents within them.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use cellsync_protocol::Digest;
use futures::{StreamExt, TryStreamExt, stream};
use object_store::path::Path;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::Cache;
use crate::publisher::Shared;
use crate::store::stored;
use crate::{Error, Result};

/// Starts every blob. Its last byte is the format.
const HEADER: &[u8] = b"CSPB\x01";
/// How many blobs are read or written at once.
const TRANSFERS: usize = 16;
/// A writer caches this much of what it writes: all of a small publish, which the next one reads.
const REMEMBERED_BYTES: usize = 1 << 20;

/// Names a blob. No name is used twice, so deleting one can't race with writing it again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum BlobId {
    /// Written for the edition with this number. Once that number is taken, no other edition can
    /// be the first to refer to it.
    Edition { number: u64, nonce: [u8; 8] },
    /// A staged part of an import.
    Part(Digest),
}

impl BlobId {
    fn name(self) -> String {
        match self {
            BlobId::Edition { number, nonce } => {
                format!("{:016x}-{number}", u64::from_be_bytes(nonce))
            }
            BlobId::Part(part) => format!("{part}-part"),
        }
    }

    fn parse(name: &str) -> Option<BlobId> {
        Some(match name.split_once('-')? {
            (part, "part") => BlobId::Part(part.parse().ok()?),
            (nonce, number) => BlobId::Edition {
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
    fn range(&self) -> Range<u64> {
        u64::from(self.offset)..u64::from(self.offset) + u64::from(self.len)
    }
}

/// One region's blobs.
#[derive(Clone)]
pub struct Blobs {
    pub shared: Arc<Shared>,
    pub cache: Arc<Cache>,
    folder: Path,
}

impl Blobs {
    pub fn new(shared: Arc<Shared>, folder: Path) -> Blobs {
        Blobs { cache: shared.cache.clone(), shared, folder }
    }

    /// The same blobs, with nothing in memory that could hide what the store has lost.
    pub fn unremembered(&self) -> Blobs {
        Blobs { cache: Arc::new(Cache::new(self.shared.tuning.batch_bytes)), ..self.clone() }
    }

    pub fn path(&self, blob: BlobId) -> Path {
        self.folder.clone().join(blob.name())
    }

    /// Every blob in the store.
    pub async fn list(&self) -> Result<Vec<BlobId>> {
        let objects = self.shared.context.store.list(&self.folder).await?;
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
            a.blob == b.blob && b.range().start <= a.range().end + u64::from(a.len)
        };
        let fetches: Vec<_> = missing.chunk_by(adjoins).map(|span| self.fetch(span)).collect();
        let mut fetches = stream::iter(fetches).buffered(TRANSFERS);
        while let Some(fetched) = fetches.try_next().await? {
            for (place, bytes) in fetched {
                if keep {
                    // A copy, as a slice would pin all that was fetched with it.
                    cache.insert(&extents[place], Bytes::copy_from_slice(&bytes), bytes.len());
                }
                found[place] = bytes;
            }
        }
        Ok(found)
    }

    /// Reads neighbouring extents of one blob in one request.
    async fn fetch(&self, span: &[Wanted]) -> Result<Vec<(usize, Bytes)>> {
        let (first, last) = (span[0].1, span[span.len() - 1].1);
        let path = self.path(first.blob);
        let whole =
            self.shared.context.store.get_range(&path, first.range().start..last.range().end);
        let whole = whole.await?.ok_or_else(|| Error::Gone(format!("{path} is no longer kept")))?;
        let cut = |&(place, extent): &Wanted| {
            let start = (extent.offset - first.offset) as usize;
            match whole.get(start..start + extent.len as usize) {
                Some(bytes) if xxh3_64(bytes) == extent.checksum => {
                    Ok((place, whole.slice_ref(bytes)))
                }
                _ => Err(stored::damaged(&path, &format!("is damaged at {:?}", extent.range()))),
            }
        };
        span.iter().map(cut).collect()
    }
}

/// An extent, and its place in the answer.
type Wanted = (usize, Extent);

/// Gathers extents into blobs. An extent can be read once [`BlobWriter::flush`] has returned.
pub struct BlobWriter {
    blobs: Blobs,
    id: BlobId,
    open: Vec<u8>,
    closed: Vec<(BlobId, Vec<u8>)>,
    written_bytes: usize,
}

impl BlobWriter {
    /// Writes for the edition with this number.
    pub fn for_edition(blobs: &Blobs, number: u64) -> BlobWriter {
        BlobWriter::new(
            blobs,
            BlobId::Edition { number, nonce: blobs.shared.context.host.random() },
        )
    }

    /// Writes one blob of any size.
    pub fn for_part(blobs: &Blobs, part: Digest) -> BlobWriter {
        BlobWriter::new(blobs, BlobId::Part(part))
    }

    fn new(blobs: &Blobs, id: BlobId) -> BlobWriter {
        let (open, closed) = (HEADER.to_vec(), Vec::new());
        BlobWriter { blobs: blobs.clone(), id, open, closed, written_bytes: 0 }
    }

    pub fn blobs(&self) -> &Blobs {
        &self.blobs
    }

    pub fn add(&mut self, bytes: &[u8]) -> Extent {
        let bounded = |len: usize| u32::try_from(len).expect("blobs are far smaller than 4 GiB");
        let (offset, len) = (bounded(self.open.len()), bounded(bytes.len()));
        let extent = Extent { blob: self.id, offset, len, checksum: xxh3_64(bytes) };
        self.open.extend_from_slice(bytes);
        self.written_bytes += bytes.len();
        if let BlobId::Edition { .. } = self.id {
            if self.written_bytes <= REMEMBERED_BYTES {
                self.blobs.cache.insert(&extent, Bytes::copy_from_slice(bytes), bytes.len());
            }
            if self.open.len() >= self.blobs.shared.tuning.blob_bytes {
                self.close();
            }
        }
        extent
    }

    fn close(&mut self) {
        self.closed.push((self.id, std::mem::replace(&mut self.open, HEADER.to_vec())));
        if let BlobId::Edition { nonce, .. } = &mut self.id {
            *nonce = u64::from_be_bytes(*nonce).wrapping_add(1).to_be_bytes();
        }
    }

    /// Stores the full blobs, if they have come to take much memory.
    pub async fn relieve(&mut self) -> Result<()> {
        if self.closed.len() < TRANSFERS / 2 { Ok(()) } else { self.store_closed().await }
    }

    /// Stores all that was added.
    pub async fn flush(&mut self) -> Result<()> {
        if self.open.len() > HEADER.len() {
            self.close();
        }
        self.store_closed().await
    }

    async fn store_closed(&mut self) -> Result<()> {
        let blobs = &self.blobs;
        let put = |(id, bytes): (BlobId, Vec<u8>)| async move {
            blobs.shared.context.store.put(&blobs.path(id), bytes).await
        };
        let puts: Vec<_> = self.closed.drain(..).map(put).collect();
        stream::iter(puts).buffered(TRANSFERS).try_collect().await
    }
}
