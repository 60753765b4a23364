//! Groups more records by cell than memory holds.
//!
//! They spill to a file in the cache folder. If that has no room, they spill to the object store,
//! so that any node can publish whatever a region's log holds.

use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::{Bytes, BytesMut};
use cellsync_codec::Cell;
use cellsync_host::{File, Host};
use cellsync_store::Result;
use serde::Serialize;
use xxhash_rust::xxh3::xxh3_64;

use super::{BlobWriter, Blobs, Extent, encode_onto};

/// A spill leaves this many batches of room on the disk for the node's other files.
const SPARE_BATCHES: u64 = 2;

/// Some of one cell's values, for [`super::decode_each`].
pub struct Chunk {
    pub cell: Cell,
    pub len: usize,
    /// How many values it has.
    pub count: usize,
    location: Location,
}

enum Location {
    Memory(Bytes),
    Disk { file: Arc<dyn File>, offset: u64, checksum: u64 },
    Store(Extent),
}

impl Chunk {
    /// Each chunk's cell and bytes.
    pub async fn load(blobs: &Blobs, chunks: Vec<Chunk>) -> Result<Vec<(Cell, Bytes)>> {
        let extent = |chunk: &Chunk| match chunk.location {
            Location::Store(extent) => Some(extent),
            _ => None,
        };
        let extents = Vec::from_iter(chunks.iter().filter_map(extent));
        let mut stored = blobs.read(&extents, false).await?.into_iter();
        let read = move || {
            let on_disk = chunks.iter().filter(|c| matches!(c.location, Location::Disk { .. }));
            let mut room = BytesMut::zeroed(on_disk.map(|chunk| chunk.len).sum());
            let load = |chunk: Chunk| match chunk.location {
                Location::Memory(bytes) => Ok((chunk.cell, bytes)),
                Location::Store(_) => Ok((chunk.cell, stored.next().expect("it was read"))),
                Location::Disk { file, offset, checksum } => {
                    let mut bytes = room.split_to(chunk.len);
                    file.read_at(offset, &mut bytes)?;
                    if xxh3_64(&bytes) != checksum {
                        return Err(std::io::Error::other("a scratch file is damaged").into());
                    }
                    Ok((chunk.cell, bytes.freeze()))
                }
            };
            chunks.into_iter().map(load).collect()
        };
        blobs.context.host.offload(read).await
    }
}

/// Values on their way into [`Chunk`]s.
///
/// Its buffers are few and large, so that freeing them returns their memory to the system. A buffer
/// for each cell would stay with the allocator's arena of whichever thread had filled it.
pub struct Spill {
    /// For what the disk has no room for. No snapshot will refer to its blobs, so they are collected.
    overflow: BlobWriter,
    dir: PathBuf,
    buffer: Vec<u8>,
    /// Each buffered value's cell and place.
    values: Vec<(Cell, Range<usize>)>,
    file: Option<Arc<dyn File>>,
    file_bytes: u64,
    chunks: Vec<Chunk>,
}

impl Spill {
    /// Spills to a file in `dir`, or else to `overflow`.
    pub fn new(dir: PathBuf, overflow: BlobWriter) -> Spill {
        let (buffer, values, chunks) = Default::default();
        Spill { overflow, dir, buffer, values, file: None, file_bytes: 0, chunks }
    }

    /// Adds a value to a cell, in memory.
    pub fn push(&mut self, cell: Cell, value: &impl Serialize) {
        let start = self.buffer.len();
        encode_onto(&mut self.buffer, value);
        self.values.push((cell, start..self.buffer.len()));
    }

    /// Frees the memory of what was added, once that is most of a batch.
    pub async fn flush_if_large(self) -> Result<Spill> {
        let is_large = self.buffer.len() >= self.overflow.blobs().tuning.batch_bytes * 3 / 4;
        if is_large { self.flush().await } else { Ok(self) }
    }

    /// All that was added, by rising cell.
    pub async fn finish(mut self) -> Result<Vec<Chunk>> {
        if self.chunks.is_empty() {
            self = self.cut(|_, bytes| Location::Memory(bytes.into())).await;
        } else {
            self = self.flush().await?;
            self.overflow.flush().await?;
        }
        self.chunks.sort_by_key(|chunk| chunk.cell);
        Ok(self.chunks)
    }

    async fn flush(self) -> Result<Spill> {
        let mut has_room = None;
        let write = move |spill: &mut Spill, bytes: Vec<u8>| {
            let has_room = has_room.get_or_insert_with(|| spill.has_room().unwrap_or(false));
            let on_disk = has_room.then(|| spill.write_to_disk(&bytes).ok()).flatten();
            *has_room = on_disk.is_some();
            on_disk.unwrap_or_else(|| Location::Store(spill.overflow.add(&bytes)))
        };
        let mut spill = self.cut(write).await;
        spill.overflow.upload_full().await?;
        Ok(spill)
    }

    /// Cuts the buffer into a chunk for each cell, which goes where `put` puts it.
    async fn cut(
        mut self,
        mut put: impl FnMut(&mut Spill, Vec<u8>) -> Location + Send + 'static,
    ) -> Spill {
        let context = self.overflow.blobs().context.clone();
        let work = move || {
            let mut values = std::mem::take(&mut self.values);
            values.sort_by_key(|value| value.0);
            for values in values.chunk_by(|a, b| a.0 == b.0) {
                let bytes = values.iter().map(|(_, place)| &self.buffer[place.clone()]);
                let bytes = Vec::from_iter(bytes).concat();
                let (len, location) = (bytes.len(), put(&mut self, bytes));
                self.chunks.push(Chunk { cell: values[0].0, len, count: values.len(), location });
            }
            self.buffer.clear();
            self
        };
        context.host.offload(work).await
    }

    fn has_room(&self) -> std::io::Result<bool> {
        let Blobs { context, tuning, .. } = self.overflow.blobs();
        context.host.disk.create_dir_all(&self.dir)?;
        let needed = self.buffer.len() as u64 + SPARE_BATCHES * tuning.batch_bytes as u64;
        Ok(context.host.disk.free_bytes(&self.dir)? >= needed)
    }

    fn write_to_disk(&mut self, bytes: &[u8]) -> std::io::Result<Location> {
        let host = &self.overflow.blobs().context.host;
        let file = match &self.file {
            Some(file) => file.clone(),
            None => self.file.insert(nameless_file(host, &self.dir)?).clone(),
        };
        let offset = self.file_bytes;
        file.write_at(offset, bytes)?;
        self.file_bytes += bytes.len() as u64;
        Ok(Location::Disk { file, offset, checksum: xxh3_64(bytes) })
    }
}

/// A file whose room comes back when it is closed, however the process ends.
pub(super) fn nameless_file(host: &Host, dir: &Path) -> std::io::Result<Arc<dyn File>> {
    let path = dir.join(format!("{:016x}", u64::from_le_bytes(host.random())));
    let file = host.disk.create(&path)?;
    host.disk.remove_file(&path)?;
    Ok(file)
}
