//! Groups more records by cell than memory holds.

use std::sync::Arc;

use cellsync_codec::Cell;
use cellsync_host::{File, Host};
use serde::Serialize;
use xxhash_rust::xxh3::xxh3_64;

use super::encode_onto;
use crate::publisher::Shared;
use crate::{Error, Result};

/// Some of one cell's values, for [`super::decode_each`].
pub struct Piece {
    pub cell: Cell,
    pub len: usize,
    place: Place,
}

enum Place {
    Memory(Vec<u8>),
    Disk { file: Arc<dyn File>, offset: u64, checksum: u64 },
}

impl Piece {
    /// Its bytes. This may block on the disk.
    pub fn load(self) -> Result<Vec<u8>> {
        match self.place {
            Place::Memory(bytes) => Ok(bytes),
            Place::Disk { file, offset, checksum } => {
                let mut bytes = vec![0; self.len];
                file.read_at(offset, &mut bytes)?;
                if xxh3_64(&bytes) != checksum {
                    return Err(Error::from(std::io::Error::other("a scratch file is damaged")));
                }
                Ok(bytes)
            }
        }
    }
}

/// Holds values in memory, and past a batch of them in a nameless file in the cache folder.
pub struct Spill {
    shared: Arc<Shared>,
    /// By cell.
    buffers: Vec<Vec<u8>>,
    buffered_bytes: usize,
    file: Option<Arc<dyn File>>,
    file_bytes: u64,
    pieces: Vec<Piece>,
}

impl Spill {
    pub fn new(shared: Arc<Shared>, cells: usize) -> Spill {
        let (buffers, pieces) = (vec![Vec::new(); cells], Vec::new());
        Spill { shared, buffers, buffered_bytes: 0, file: None, file_bytes: 0, pieces }
    }

    /// Adds a value to a cell. This may block on the disk.
    pub fn push(&mut self, cell: Cell, value: &impl Serialize) -> Result<()> {
        let buffer = &mut self.buffers[usize::from(cell)];
        let before = buffer.len();
        encode_onto(buffer, value);
        self.buffered_bytes += buffer.len() - before;
        if self.buffered_bytes >= self.shared.tuning.batch_bytes {
            self.write_out()?;
        }
        Ok(())
    }

    fn write_out(&mut self) -> Result<()> {
        let file = match &self.file {
            Some(file) => file,
            None => self.file.insert(nameless_file(&self.shared.context.host, &self.shared.dir)?),
        };
        for (cell, buffer) in (0..=Cell::MAX).zip(&mut self.buffers) {
            let (bytes, offset) = (std::mem::take(buffer), self.file_bytes);
            if !bytes.is_empty() {
                file.write_at(offset, &bytes)?;
                let place = Place::Disk { file: file.clone(), offset, checksum: xxh3_64(&bytes) };
                self.pieces.push(Piece { cell, len: bytes.len(), place });
                self.file_bytes += bytes.len() as u64;
            }
        }
        self.buffered_bytes = 0;
        Ok(())
    }

    /// All that was added, by rising cell.
    pub fn finish(mut self) -> Vec<Piece> {
        let filled = (0..=Cell::MAX).zip(self.buffers).filter(|(_, bytes)| !bytes.is_empty());
        let piece = |(cell, bytes): (_, Vec<u8>)| Piece {
            cell,
            len: bytes.len(),
            place: Place::Memory(bytes),
        };
        self.pieces.extend(filled.map(piece));
        self.pieces.sort_by_key(|piece| piece.cell);
        self.pieces
    }
}

/// A file whose room comes back when it is closed, however the process ends.
fn nameless_file(host: &Host, dir: &std::path::Path) -> Result<Arc<dyn File>> {
    let path = dir.join(format!("{:016x}", u64::from_le_bytes(host.random())));
    host.disk.create_dir_all(dir)?;
    let file = host.disk.create(&path)?;
    host.disk.remove_file(&path)?;
    Ok(file)
}
