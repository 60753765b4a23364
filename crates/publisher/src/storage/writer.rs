//! Gathering extents into blobs, which are stored while the next ones are made.

use std::collections::VecDeque;

use bytes::Bytes;
use cellsync_protocol::Digest;
use cellsync_store::context::stopped;
use cellsync_store::{Error, Result};
use tokio::sync::oneshot;

use super::{BlobId, Blobs, Extent};

/// Starts every blob. Its last byte is the format.
const HEADER: &[u8] = b"CSPB\x01";
/// How many blobs may be on their way to the store while the writer goes on.
const UNDER_WAY: usize = 8;
/// A writer caches this much of what it writes: all of a small publish, which the next one reads.
const REMEMBERED_BYTES: usize = 1 << 20;
/// A repair holds the blobs that it would replace in memory, until it has proved them right.
const MOST_KEPT_BYTES: usize = 256 << 20;

/// Nothing may refer to its extents in the store until [`BlobWriter::flush`] has returned.
pub struct BlobWriter {
    blobs: Blobs,
    id: BlobId,
    /// The size at which a blob is closed.
    blob_bytes: usize,
    open: Vec<u8>,
    closed: Vec<(BlobId, Bytes)>,
    under_way: VecDeque<(BlobId, oneshot::Receiver<Result<()>>)>,
    written_bytes: usize,
    /// Whether its blobs were stored before, so that it only keeps in memory those that differ.
    is_repair: bool,
}

impl BlobWriter {
    /// Writes for the snapshot with this number.
    pub fn for_snapshot(blobs: &Blobs, number: u64) -> BlobWriter {
        let nonce = blobs.context.host.random();
        BlobWriter::new(blobs, BlobId::Snapshot { number, nonce }.first_of_writer())
    }

    /// Repeats the work of the writer that made `blob`, and stores nothing.
    pub fn again(blobs: &Blobs, blob: BlobId) -> BlobWriter {
        BlobWriter { is_repair: true, ..BlobWriter::new(blobs, blob.first_of_writer()) }
    }

    /// Writes for any later snapshot that still accepts `part`.
    pub fn for_later(blobs: &Blobs, part: Digest) -> BlobWriter {
        BlobWriter::new(blobs, BlobId::Part(part))
    }

    /// The same, as one blob of any size.
    pub fn for_part(blobs: &Blobs, part: Digest) -> BlobWriter {
        BlobWriter { blob_bytes: usize::MAX, ..BlobWriter::for_later(blobs, part) }
    }

    fn new(blobs: &Blobs, id: BlobId) -> BlobWriter {
        let (closed, under_way, unstored) = Default::default();
        let blobs = Blobs { unstored, ..blobs.clone() };
        let (open, blob_bytes) = (HEADER.to_vec(), blobs.tuning.blob_bytes);
        BlobWriter {
            blobs,
            id,
            blob_bytes,
            open,
            closed,
            under_way,
            written_bytes: 0,
            is_repair: false,
        }
    }

    /// These can also read what was [handed over](BlobWriter::upload_all), and is not yet stored.
    pub fn blobs(&self) -> &Blobs {
        &self.blobs
    }

    pub fn add(&mut self, bytes: &[u8]) -> Extent {
        let extent = Extent::new(self.id, self.open.len(), bytes);
        self.open.extend_from_slice(bytes);
        self.written_bytes += bytes.len();
        if matches!(self.id, BlobId::Snapshot { .. }) && self.written_bytes <= REMEMBERED_BYTES {
            self.blobs.cache.insert(&extent, Bytes::copy_from_slice(bytes), bytes.len());
        }
        if self.open.len() >= self.blob_bytes {
            self.close();
        }
        extent
    }

    /// Ends the open blob, so that what follows can't be lost with it.
    pub fn close(&mut self) {
        if self.open.len() > HEADER.len() {
            self.closed.push((self.id, std::mem::replace(&mut self.open, HEADER.to_vec()).into()));
            self.id = self.id.next();
        }
    }

    /// Starts storing the full blobs, and waits only if many are under way.
    pub async fn upload_full(&mut self) -> Result<()> {
        for (id, bytes) in std::mem::take(&mut self.closed) {
            if self.is_repair {
                self.keep_unless_stored(id, bytes).await?;
                continue;
            }
            self.wait_until(UNDER_WAY - 1).await?;
            self.blobs.unstored.lock().insert(id, bytes.clone());
            let (blobs, path) = (self.blobs.clone(), self.blobs.path(id));
            let (sender, stored) = oneshot::channel();
            self.blobs.context.spawn(async move {
                let put = blobs.context.store.put(&path, bytes.clone());
                _ = sender.send(tokio::join!(biased; put, blobs.copy_to_disk(id, 0, bytes)).0);
            });
            self.under_way.push_back((id, stored));
        }
        Ok(())
    }

    async fn keep_unless_stored(&self, id: BlobId, bytes: Bytes) -> Result<()> {
        let Blobs { context, unstored, .. } = &self.blobs;
        let stored = context.store.get_range(&self.blobs.path(id), 0..bytes.len() as u64).await?;
        let mut kept = unstored.lock();
        kept.extend((stored.as_ref() != Some(&bytes)).then_some((id, bytes)));
        match kept.values().map(Bytes::len).sum::<usize>() <= MOST_KEPT_BYTES {
            true => Ok(()),
            false => Err(Error::Damaged(
                "too many of a snapshot's blobs differ from their repair".into(),
            )),
        }
    }

    /// Starts storing all that was added.
    pub async fn upload_all(&mut self) -> Result<()> {
        self.close();
        self.upload_full().await
    }

    /// Stores all that was added.
    pub async fn flush(&mut self) -> Result<()> {
        self.upload_all().await?;
        self.wait_until(0).await
    }

    async fn wait_until(&mut self, under_way: usize) -> Result<()> {
        while self.under_way.len() > under_way
            && let Some((id, stored)) = self.under_way.pop_front()
        {
            stored.await.map_err(|_| stopped())??;
            self.blobs.unstored.lock().remove(&id);
        }
        Ok(())
    }
}
