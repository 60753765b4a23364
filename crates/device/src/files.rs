//! Small files, and names that may be missing.

use std::io;
use std::path::Path;
use std::sync::Arc;

pub use cellsync_host::files::{
    if_found, insist, is_no_folder, is_read_only, open_or_create, unless_read_only,
};
use cellsync_host::{Disk, File, is_unreadable};

/// Whether a write failed for want of room.
pub fn is_full(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded)
}

/// For work that can wait until the disk is neither full nor read-only.
pub fn if_writable(outcome: crate::Result<()>) -> crate::Result<()> {
    outcome.or_else(|error| if error.is_unwritable() { Ok(()) } else { Err(error) })
}

/// Turns the disk's refusal into `None`.
pub fn if_readable<T>(outcome: io::Result<T>) -> io::Result<Option<T>> {
    match outcome {
        Err(error) if is_unreadable(&error) => Ok(None),
        outcome => outcome.map(Some),
    }
}

/// Overwrites a file in place, without syncing it. One with a bad sector is removed, so that the next
/// try makes it anew.
pub fn write(disk: &dyn Disk, path: &Path, bytes: &[u8]) -> io::Result<Arc<dyn File>> {
    let opened = insist(|| open_or_create(disk, path));
    let written = opened.and_then(|it| it.write_at(0, bytes).map(|()| it));
    if written.as_ref().is_err_and(is_unreadable) {
        disk.remove_file(path)?;
    }
    let file = written?;
    if file.size()? > bytes.len() as u64 {
        file.set_size(bytes.len() as u64)?;
    }
    Ok(file)
}

/// What the files under `path` take, as far as the disk says.
pub fn bytes_under(disk: &dyn Disk, path: &Path) -> u64 {
    match disk.list(path) {
        Ok(names) => names.iter().map(|name| bytes_under(disk, &path.join(name))).sum(),
        Err(_) => disk.open(path).and_then(|file| file.size()).unwrap_or(0),
    }
}
