//! What the fuzz targets share.
//!
//! Random bytes would fail the first checksum and reach nothing. So each target starts from valid
//! data, lets the fuzzer edit it, and mends the checksum where a faulty peer would have a good one.

pub mod cloud;

use arbitrary::Arbitrary;
use cellsync_host::{Disk, MemoryDisk};
use cellsync_protocol::HEADER_BYTES;

/// The dimension of every target's collection.
pub const DIM: usize = 6;

/// One change to some bytes.
#[derive(Arbitrary, Debug)]
pub struct Edit {
    at: u16,
    removed: u8,
    inserted: Vec<u8>,
}

/// `bytes` after `edits`.
pub fn edited(bytes: &[u8], edits: &[Edit]) -> Vec<u8> {
    let mut bytes = bytes.to_vec();
    for Edit { at, removed, inserted } in edits {
        let start = usize::from(*at) % (bytes.len() + 1);
        // Most formats survive only edits that keep their length, so half of them do.
        let removed =
            if removed.is_multiple_of(2) { inserted.len() } else { usize::from(removed / 2) };
        bytes.splice(start..bytes.len().min(start + removed), inserted.iter().copied());
    }
    bytes
}

/// Edits the `number`th of a disk's files.
pub fn edit_file(disk: &MemoryDisk, number: u8, edits: &[Edit]) {
    let files = disk.files();
    let (path, size) = &files[usize::from(number) % files.len()];
    let file = disk.open(path).unwrap();
    let bytes = edited(&file.map(0..*size).unwrap(), edits);
    file.set_size(0).and_then(|()| file.write_at(0, &bytes)).unwrap();
}

/// A valid envelope of the same kind as `sealed`, around its edited body.
pub fn resealed(sealed: &[u8], edits: &[Edit]) -> Vec<u8> {
    let body = edited(&sealed[HEADER_BYTES..sealed.len() - 8], edits);
    let mut bytes =
        [&sealed[..HEADER_BYTES - 4], &(body.len() as u32).to_le_bytes(), &body].concat();
    bytes.extend(xxhash_rust::xxh3::xxh3_64(&bytes).to_le_bytes());
    bytes
}

/// The `number`th of a fixed series of vectors.
pub fn vector(number: usize) -> [f32; DIM] {
    std::array::from_fn(|axis| ((number * DIM + axis) as f32 * 12.9898).sin())
}

/// A runtime whose waits take no time.
pub fn runtime() -> tokio::runtime::Runtime {
    tokio::runtime::Builder::new_current_thread().enable_time().start_paused(true).build().unwrap()
}
