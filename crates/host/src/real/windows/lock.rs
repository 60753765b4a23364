//! Locks on folders, which end with the process that took them.
//!
//! Windows locks only files, so an empty one in the folder stands for it.

use std::fs;
use std::io::{self, ErrorKind};
use std::path::Path;

use super::names::{LOCK, recover};
use super::{create_private, open};
use crate::files::if_found;

pub struct FolderLock(Option<fs::File>);

impl FolderLock {
    pub fn take(dir: &Path) -> io::Result<FolderLock> {
        let Some(file) = lock_file(&dir.join(LOCK))? else { return Ok(FolderLock(None)) };
        file.try_lock()?;
        let lock = FolderLock(Some(file));
        recover(dir)?;
        Ok(lock)
    }
}

/// `None` for a copy of a folder that has never been locked and can't be written.
fn lock_file(path: &Path) -> io::Result<Option<fs::File>> {
    let refusal = match create_private(path) {
        Ok(file) => return Ok(Some(file)),
        Err(error) => error,
    };
    match refusal.kind() {
        ErrorKind::AlreadyExists => open(path, false).map(Some),
        ErrorKind::PermissionDenied | ErrorKind::ReadOnlyFilesystem => if_found(open(path, false)),
        _ => Err(refusal),
    }
}

impl Drop for FolderLock {
    fn drop(&mut self) {
        // Windows may take its time to free the lock of a handle that was merely closed.
        let _ = self.0.as_ref().map(fs::File::unlock);
    }
}
