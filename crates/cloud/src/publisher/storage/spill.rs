//! Groups more records by cell than memory holds.

use std::ops::Range;
use std::sync::Arc;

use bytes::{Bytes, BytesMut};
use cellsync_codec::Cell;
use cellsync_host::{File, Host};
use serde::Serialize;
use xxhash_rust::xxh3::xxh3_64;

use super::encode_onto;
use crate::Result;
use crate::publisher::Shared;

/// Some of one cell's values, for [`super::decode_each`].
pub struct Piece {
    pub cell: Cell,
    pub len: usize,
    /// How many values it has.
    pub count: usize,
    place: Place,
}

enum Place {
    Memory(Bytes),
    Disk { file: Arc<dyn File>, offset: u64, checksum: u64 },
}

impl Piece {
    /// Each piece's cell and bytes. This may block on the disk.
    pub fn load(pieces: &[Piece]) -> Result<Vec<(Cell, Bytes)>> {
        let mut all = BytesMut::zeroed(pieces.iter().map(|piece| piece.len).sum());
        let load = |piece: &Piece| match &piece.place {
            Place::Memory(bytes) => Ok((piece.cell, bytes.clone())),
            Place::Disk { file, offset, checksum } => {
                let mut bytes = all.split_to(piece.len);
                file.read_at(*offset, &mut bytes)?;
                if xxh3_64(&bytes) != *checksum {
                    return Err(std::io::Error::other("a scratch file is damaged").into());
                }
                Ok((piece.cell, bytes.freeze()))
            }
        };
        pieces.iter().map(load).collect()
    }
}

/// Holds values in memory, and past a batch of them in a nameless file in the cache folder.
///
/// Its buffers are few and large, so that freeing them returns their memory to the system. A buffer
/// for each cell would stay with the allocator's arena of whichever thread had filled it.
pub struct Spill {
    shared: Arc<Shared>,
    buffer: Vec<u8>,
    /// Each buffered value's cell and place.
    values: Vec<(Cell, Range<usize>)>,
    file: Option<Arc<dyn File>>,
    file_bytes: u64,
    pieces: Vec<Piece>,
}

impl Spill {
    pub fn new(shared: Arc<Shared>) -> Spill {
        let (buffer, values, pieces) = Default::default();
        Spill { shared, buffer, values, file: None, file_bytes: 0, pieces }
    }

    /// Adds a value to a cell. This may block on the disk.
    pub fn push(&mut self, cell: Cell, value: &impl Serialize) -> Result<()> {
        let start = self.buffer.len();
        encode_onto(&mut self.buffer, value);
        self.values.push((cell, start..self.buffer.len()));
        if self.buffer.len() >= self.shared.tuning.batch_bytes {
            self.write_out()?;
        }
        Ok(())
    }

    fn write_out(&mut self) -> Result<()> {
        let file = match &self.file {
            Some(file) => file,
            None => self.file.insert(nameless_file(&self.shared.context.host, &self.shared.dir)?),
        };
        for (cell, count, bytes) in by_cell(&self.buffer, &mut self.values) {
            let offset = self.file_bytes;
            file.write_at(offset, &bytes)?;
            let place = Place::Disk { file: file.clone(), offset, checksum: xxh3_64(&bytes) };
            self.pieces.push(Piece { cell, len: bytes.len(), count, place });
            self.file_bytes += bytes.len() as u64;
        }
        self.buffer.clear();
        self.values.clear();
        Ok(())
    }

    /// All that was added, by rising cell. This may block on the disk.
    pub fn finish(mut self) -> Result<Vec<Piece>> {
        if self.file.is_some() {
            self.write_out()?;
        }
        for (cell, count, bytes) in by_cell(&self.buffer, &mut self.values) {
            self.pieces.push(Piece {
                cell,
                len: bytes.len(),
                count,
                place: Place::Memory(bytes.into()),
            });
        }
        self.pieces.sort_by_key(|piece| piece.cell);
        Ok(self.pieces)
    }
}

/// Each cell's count of `values`, and them end to end.
fn by_cell(
    buffer: &[u8],
    values: &mut [(Cell, Range<usize>)],
) -> impl Iterator<Item = (Cell, usize, Vec<u8>)> {
    values.sort_by_key(|value| value.0);
    values.chunk_by(|a, b| a.0 == b.0).map(|values| {
        let bytes = values.iter().map(|(_, place)| &buffer[place.clone()]);
        (values[0].0, values.len(), Vec::from_iter(bytes).concat())
    })
}

/// A file whose room comes back when it is closed, however the process ends.
fn nameless_file(host: &Host, dir: &std::path::Path) -> Result<Arc<dyn File>> {
    let path = dir.join(format!("{:016x}", u64::from_le_bytes(host.random())));
    host.disk.create_dir_all(dir)?;
    let file = host.disk.create(&path)?;
    host.disk.remove_file(&path)?;
    Ok(file)
}
