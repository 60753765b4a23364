//! Small files, and names that may be missing.

use std::io::{self, ErrorKind};
use std::path::Path;
use std::sync::Arc;

use crate::real::system::{LOOP_OF_LINKS, SPECIAL_FILE};
use crate::{Disk, File, is_unreadable};

/// Turns "no such file" into `None`.
pub fn if_found<T>(outcome: io::Result<T>) -> io::Result<Option<T>> {
    match outcome {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        outcome => outcome.map(Some),
    }
}

/// Whether the disk takes no changes at all. Linux does that to one that is failing.
pub fn is_read_only(error: &io::Error) -> bool {
    error.kind() == ErrorKind::ReadOnlyFilesystem
}

/// Excuses a read-only disk from a change or a sync that reading doesn't depend on.
pub fn unless_read_only(outcome: io::Result<()>) -> io::Result<()> {
    outcome.or_else(|error| if is_read_only(&error) { Ok(()) } else { Err(error) })
}

/// Syncs a folder that may not be ours. A sandbox may hide it, and it may lie on another file
/// system, which has no syncs. Neither is an error, but a sync that the disk fails is.
pub fn sync_outer_dir(disk: &dyn Disk, dir: &Path) -> io::Result<()> {
    use ErrorKind::{InvalidInput, NotFound, PermissionDenied, ReadOnlyFilesystem, Unsupported};
    disk.sync_dir(dir).or_else(|error| match error.kind() {
        PermissionDenied | NotFound | InvalidInput | Unsupported | ReadOnlyFilesystem => Ok(()),
        _ => Err(error),
    })
}

/// Opens a file, creating it if need be.
pub fn open_or_create(disk: &dyn Disk, path: &Path) -> io::Result<Arc<dyn File>> {
    if_found(disk.open(path))?.map_or_else(|| disk.create(path), Ok)
}

/// Whether an error lies with one name: what has it is damaged, closed to this user, or of another
/// kind. A lack of memory or of descriptors says nothing of it.
pub fn is_unusable(error: &io::Error) -> bool {
    use ErrorKind::{IsADirectory, NotADirectory, PermissionDenied};
    is_unreadable(error)
        || matches!(error.kind(), IsADirectory | NotADirectory | PermissionDenied)
        || matches!(error.raw_os_error(), Some(LOOP_OF_LINKS | SPECIAL_FILE))
}

/// Errors that come and go don't last through so many tries, unless the disk fails nearly always.
pub const TRIALS: usize = 32;

/// Repeats a call that changes nothing while its error [`is_unusable`], since a caller may then give
/// up what has the name.
pub fn insist<T>(mut look: impl FnMut() -> io::Result<T>) -> io::Result<T> {
    let mut outcomes = (1..TRIALS).map(|_| look());
    outcomes.find(|outcome| !outcome.as_ref().is_err_and(is_unusable)).unwrap_or_else(look)
}

/// Whether a listing has failed because a file or a loop of links has the name.
pub fn is_no_folder(error: &io::Error) -> bool {
    error.kind() == ErrorKind::NotADirectory || error.raw_os_error() == Some(LOOP_OF_LINKS)
}

/// Turns an error that [`is_unusable`] into `None`.
pub fn if_usable<T>(outcome: io::Result<T>) -> io::Result<Option<T>> {
    match outcome {
        Err(error) if is_unusable(&error) => Ok(None),
        outcome => outcome.map(Some),
    }
}

/// [`open_or_create`] for a file that can be made again. An empty one replaces one that is unusable.
pub fn open_or_replace(disk: &dyn Disk, path: &Path) -> io::Result<Arc<dyn File>> {
    let replace = || remove(disk, path).and_then(|()| disk.create(path));
    if_usable(open_or_create(disk, path))?.map_or_else(replace, Ok)
}

/// Removes whatever has this name, if anything does.
pub fn remove(disk: &dyn Disk, path: &Path) -> io::Result<()> {
    match disk.list(path) {
        Ok(_) => disk.remove_dir_all(path),
        Err(_) => match disk.remove_file(path) {
            // A folder that can't be listed.
            Err(error) if error.kind() == ErrorKind::IsADirectory => disk.remove_dir_all(path),
            outcome => if_found(outcome).map(drop),
        },
    }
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
