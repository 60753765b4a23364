//! Copies of a region's blobs on the node's own disk, for as long as a bulk load lasts.
//!
//! Each publish of a bulk load reads the codes of nearly every cell, and every few of them a recall check
//! reads all the originals. That is more than the cache in memory holds, and mostly what the last publish
//! read or wrote. Each extent has a checksum, so a copy that is lost or damaged only costs a request.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use cellsync_host::File;
use cellsync_store::context::Context;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, sleep_until, timeout};

use super::BlobId;
use super::spill::nameless_file;

/// A publish of this many changes is part of a bulk load.
pub const BULK_CHANGES: usize = 2000;
/// A bulk load is over once the region has had no such publish for this long.
pub const BULK_LOAD_PAUSE: Duration = Duration::from_secs(60);
/// How many of a node's regions keep copies at once.
pub const CACHED_LOADS: usize = 4;
/// A region's copies are dropped and begun again at this size, as most are superseded by then. A full
/// region's live blobs take half as much.
const MOST_BYTES: u64 = 8 << 30;
/// The store is quicker than a disk that takes longer.
const PATIENCE: Duration = Duration::from_secs(1);

/// One region's copies. It keeps none outside a bulk load.
pub struct DiskCache {
    context: Arc<Context>,
    dir: PathBuf,
    /// The node's [`CACHED_LOADS`].
    turns: Arc<Semaphore>,
    load: Mutex<Option<BulkLoad>>,
    /// Alive for as long as a call of the disk that was given up has not returned.
    hanging: Mutex<Weak<()>>,
}

struct BulkLoad {
    ends: Instant,
    copies: Option<Arc<Copies>>,
    _turn: OwnedSemaphorePermit,
}

struct Copies {
    file: Arc<dyn File>,
    file_bytes: AtomicU64,
    /// By its blob and its start there, each copy's length and its start in the file.
    places: Mutex<BTreeMap<(BlobId, u64), (u64, u64)>>,
}

impl DiskCache {
    pub fn new(context: Arc<Context>, dir: PathBuf, turns: Arc<Semaphore>) -> DiskCache {
        DiskCache { context, dir, turns, load: Mutex::default(), hanging: Mutex::default() }
    }

    /// A publish of many `changes` begins a bulk load, or puts off its end.
    pub fn note_publish(self: &Arc<Self>, changes: usize) {
        if changes < BULK_CHANGES {
            return;
        }
        let (ends, mut load) = (Instant::now() + BULK_LOAD_PAUSE, self.load.lock());
        if let Some(load) = &mut *load {
            load.ends = ends;
        } else if let Ok(_turn) = self.turns.clone().try_acquire_owned() {
            *load = Some(BulkLoad { ends, copies: None, _turn });
            self.context.spawn(self.clone().end_when_due());
        }
    }

    async fn end_when_due(self: Arc<Self>) {
        let due = || self.load.lock().as_ref().map(|load| load.ends);
        while let Some(ends) = due() {
            sleep_until(ends).await;
            let ended = self.load.lock().take_if(|load| load.ends <= ends);
            // Closing a large file takes a while.
            self.context.host.offload(move || drop(ended)).await;
        }
    }

    /// During a bulk load, keeps the `bytes` that a blob has from `start` on, if the disk has room.
    pub async fn keep(self: &Arc<Self>, blob: BlobId, start: u64, bytes: Bytes) {
        if self.load.lock().is_none() {
            return;
        }
        let cache = self.clone();
        let write = move || cache.write(blob, start, &bytes);
        if let Some(Err(error)) = self.unless_hanging(write).await {
            tracing::debug!(%error, "couldn't keep a copy of a blob");
        }
    }

    fn write(&self, blob: BlobId, start: u64, bytes: &[u8]) -> io::Result<()> {
        let (host, len) = (&self.context.host, bytes.len() as u64);
        host.disk.create_dir_all(&self.dir)?;
        // Spills and search replicas need the disk more, so all the copies leave as much as they take.
        let room = MOST_BYTES.min(host.disk.free_bytes(&self.dir)? / CACHED_LOADS as u64);
        let copies = match self.copies() {
            Some(copies) if copies.file_bytes.load(Relaxed) + len <= room => copies,
            _ if len > room => {
                self.replace_copies(None);
                return Err(io::ErrorKind::StorageFull.into());
            }
            _ => {
                let (file_bytes, places) = Default::default();
                let file = nameless_file(host, &self.dir)?;
                let copies = Arc::new(Copies { file, file_bytes, places });
                self.replace_copies(Some(copies.clone()));
                copies
            }
        };
        let offset = copies.file_bytes.fetch_add(len, Relaxed);
        copies.file.write_at(offset, bytes)?;
        copies.places.lock().insert((blob, start), (len, offset));
        Ok(())
    }

    fn copies(&self) -> Option<Arc<Copies>> {
        self.load.lock().as_ref()?.copies.clone()
    }

    /// Returns the old copies, so that their file is closed outside the lock.
    fn replace_copies(&self, copies: Option<Arc<Copies>>) -> Option<Arc<Copies>> {
        std::mem::replace(&mut self.load.lock().as_mut()?.copies, copies)
    }

    /// A `range` of a blob, if one copy has it all. The caller must check it.
    pub async fn read(&self, blob: BlobId, range: Range<u64>) -> Option<Bytes> {
        let copies = self.copies()?;
        let offset_in = |(&(_, start), &(len, offset)): (&(BlobId, u64), &(u64, u64))| {
            (range.end <= start + len).then(|| offset + range.start - start)
        };
        let earlier = (blob, 0)..=(blob, range.start);
        let offset = copies.places.lock().range(earlier).rev().find_map(offset_in)?;
        let read = move || {
            let mut bytes = vec![0; (range.end - range.start) as usize];
            copies.file.read_at(offset, &mut bytes).ok().map(|_| bytes.into())
        };
        self.unless_hanging(read).await?
    }

    /// The outcome of a `call` of the disk, unless that or an earlier one takes too long.
    async fn unless_hanging<T: Send + 'static>(
        &self,
        call: impl FnOnce() -> T + Send + 'static,
    ) -> Option<T> {
        if self.hanging.lock().strong_count() > 0 {
            return None;
        }
        let under_way = Arc::new(());
        let watch = Arc::downgrade(&under_way);
        let outcome = timeout(PATIENCE, self.context.host.offload(|| (call(), under_way))).await;
        outcome.map(|(value, _)| value).inspect_err(|_| *self.hanging.lock() = watch).ok()
    }
}
