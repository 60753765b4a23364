//! Copies of a region's blobs on the node's own disk, for as long as a bulk load lasts.
//!
//! Each large publish reads the codes of nearly every cell, and every few of them a recall check reads
//! all the originals. That is more than the cache in memory holds, and mostly what the last publish
//! read or wrote. Each extent has a checksum, so a copy that is lost or damaged only costs a request.

use std::collections::BTreeMap;
use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use cellsync_host::File;
use cellsync_store::context::Context;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};
use xxhash_rust::xxh3::xxh3_64;

use super::spill::nameless_file;
use super::{BlobId, Extent};

/// A bulk load is over once the region has had no large publish for this long.
const BULK_LOAD_PAUSE: Duration = Duration::from_secs(60);
/// The copies are dropped and begun again at this size, as most are superseded by then. A full
/// region's live blobs take half as much.
const MOST_BYTES: u64 = 8 << 30;

/// One region's copies. It keeps none outside a bulk load.
pub struct DiskCache {
    context: Arc<Context>,
    dir: PathBuf,
    load: Mutex<Option<BulkLoad>>,
}

struct BulkLoad {
    ends: Instant,
    copies: Option<Arc<Copies>>,
}

struct Copies {
    file: Arc<dyn File>,
    index: Mutex<Index>,
}

#[derive(Default)]
struct Index {
    file_bytes: u64,
    /// By its blob and its start there, each copy's length and its start in the file.
    places: BTreeMap<(BlobId, u64), (u64, u64)>,
}

impl DiskCache {
    pub fn new(context: Arc<Context>, dir: PathBuf) -> DiskCache {
        DiskCache { context, dir, load: Mutex::default() }
    }

    /// Begins a bulk load, or puts off its end.
    pub fn note_large_publish(self: &Arc<Self>) {
        let (ends, mut load) = (Instant::now() + BULK_LOAD_PAUSE, self.load.lock());
        if load.is_none() {
            self.context.spawn(self.clone().end_when_due(ends));
        }
        load.get_or_insert(BulkLoad { ends, copies: None }).ends = ends;
    }

    async fn end_when_due(self: Arc<Self>, mut ends: Instant) {
        loop {
            sleep_until(ends).await;
            let mut load = self.load.lock();
            match load.take_if(|load| load.ends <= ends) {
                Some(_) => return,
                None => ends = load.as_ref().expect("only this task ends a load").ends,
            }
        }
    }

    /// During a bulk load, keeps the `bytes` that a blob has from `start` on, if the disk has room.
    pub async fn keep(self: &Arc<Self>, blob: BlobId, start: u64, bytes: &Bytes) {
        if self.load.lock().is_some() {
            let (cache, bytes) = (self.clone(), bytes.clone());
            if let Err(error) = self.context.host.offload(move || cache.write(blob, start, &bytes)).await {
                tracing::debug!(%error, "couldn't keep a copy of a blob");
            }
        }
    }

    fn write(&self, blob: BlobId, start: u64, bytes: &[u8]) -> io::Result<()> {
        let (Some(copies), len) = (self.copies_to_add_to()?, bytes.len() as u64) else { return Ok(()) };
        let free_bytes = self.context.host.disk.free_bytes(&self.dir)?;
        let offset = {
            let mut index = copies.index.lock();
            // Spills and search replicas need the disk more, so copies leave more than they take.
            if index.file_bytes + 2 * len > free_bytes {
                return Ok(());
            }
            index.file_bytes += len;
            index.file_bytes - len
        };
        copies.file.write_at(offset, bytes)?;
        copies.index.lock().places.insert((blob, start), (len, offset));
        Ok(())
    }

    fn copies_to_add_to(&self) -> io::Result<Option<Arc<Copies>>> {
        let mut load = self.load.lock();
        let Some(BulkLoad { copies, .. }) = &mut *load else { return Ok(None) };
        if copies.as_ref().is_none_or(|copies| copies.index.lock().file_bytes >= MOST_BYTES) {
            self.context.host.disk.create_dir_all(&self.dir)?;
            let file = nameless_file(&self.context.host, &self.dir)?;
            *copies = Some(Arc::new(Copies { file, index: Mutex::default() }));
        }
        Ok(copies.clone())
    }

    /// Each of `extents` that has a sound copy.
    pub async fn read(&self, extents: Vec<Extent>) -> Vec<Option<Bytes>> {
        let copies = self.load.lock().as_ref().and_then(|load| load.copies.clone());
        let Some(copies) = copies.filter(|_| !extents.is_empty()) else {
            return vec![None; extents.len()];
        };
        self.context.host.offload(move || extents.iter().map(|it| copies.read(it)).collect()).await
    }
}

impl Copies {
    fn read(&self, extent: &Extent) -> Option<Bytes> {
        let wanted = extent.range();
        let offset = {
            let index = self.index.lock();
            let mut earlier = index.places.range((extent.blob, 0)..=(extent.blob, wanted.start));
            let (&(_, start), &(len, offset)) = earlier.next_back()?;
            (wanted.end <= start + len).then(|| offset + wanted.start - start)?
        };
        let mut bytes = vec![0; extent.len as usize];
        self.file.read_at(offset, &mut bytes).ok()?;
        (xxh3_64(&bytes) == extent.checksum).then(|| bytes.into())
    }
}
