//! Small files, and names that may be missing.

use std::io;
use std::path::Path;
use std::sync::Arc;

use crate::{Disk, File};

/// Turns "no such file" into `None`.
pub fn if_found<T>(outcome: io::Result<T>) -> io::Result<Option<T>> {
    match outcome {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        outcome => outcome.map(Some),
    }
}

/// Opens a file, creating it if need be.
pub fn open_or_create(disk: &dyn Disk, path: &Path) -> io::Result<Arc<dyn File>> {
    if_found(disk.open(path))?.map_or_else(|| disk.create(path), Ok)
}

/// A whole file's bytes, or `None` if there is no such file. A bad sector reads as zeros.
pub fn read(disk: &dyn Disk, path: &Path) -> io::Result<Option<Vec<u8>>> {
    let Some(file) = if_found(disk.open(path))? else { return Ok(None) };
    let mut bytes = vec![0; file.size()? as usize];
    file.salvage_at(0, &mut bytes).map(|()| Some(bytes))
}

/// Where two copies of one length differ, if that is in just one byte. A disk that rots leaves
/// that, and a write that is torn hardly ever does.
pub fn lone_difference(one: &[u8], other: &[u8]) -> Option<usize> {
    let mut differences = (0..one.len().min(other.len())).filter(|&at| one[at] != other[at]);
    differences.next().filter(|_| one.len() == other.len() && differences.next().is_none())
}
