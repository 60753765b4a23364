//! The calls that differ from those of Unix, for Windows 10 and later.

#![allow(unsafe_code)]

pub mod hints;

mod boot;
mod files;
mod lock;
mod mapping;
mod names;
mod others;
mod private;

use std::os::windows::ffi::OsStrExt;
use std::path::Path;
use std::time::Duration;
use std::{io, thread};

use windows_sys::Win32::Foundation as code;
use windows_sys::Win32::System::SystemInformation::GetTickCount64;
use windows_sys::core::BOOL;

pub use boot::boot_name;
pub use files::{FileExt, allocate, free_bytes, is_removed, open, set_size, sync, sync_dir};
pub use hints::{page_out as unmap_pages, read_ahead, watch_reads};
pub use lock::FolderLock;
pub use mapping::{Mapping, unreadable_pages};
pub use names::{is_own_name, read_dir, remove_dir_all, remove_file, rename};
pub use private::create_private;

/// The codes of a sector that the disk refuses, or that the file system finds corrupt.
pub const UNREADABLE: &[i32] = &[
    code::ERROR_CRC as i32,
    code::ERROR_SECTOR_NOT_FOUND as i32,
    code::ERROR_WRITE_FAULT as i32,
    code::ERROR_READ_FAULT as i32,
    code::ERROR_DATA_CHECKSUM_ERROR as i32,
    code::ERROR_DEVICE_HARDWARE_ERROR as i32,
    code::ERROR_IO_DEVICE as i32,
    code::ERROR_FILE_CORRUPT as i32,
    code::ERROR_DISK_CORRUPT as i32,
];
pub const LOOP_OF_LINKS: i32 = code::ERROR_CANT_RESOLVE_FILENAME as i32;
/// The code of a name that belongs to something that can't be opened, such as a socket.
pub const SPECIAL_FILE: i32 = code::ERROR_CANT_ACCESS_FILE as i32;

pub fn page_size() -> usize {
    4096
}

/// This count includes sleep and hibernation.
pub fn uptime() -> Option<Duration> {
    // SAFETY: the call has no arguments.
    Some(Duration::from_millis(unsafe { GetTickCount64() }))
}

/// How many files and sockets the process may have open, if the system limits that.
pub fn open_file_limit() -> Option<u64> {
    None
}

/// A user can turn a drive's flushes off, which no folder shows.
pub fn can_flush(_: &Path) -> bool {
    true
}

/// Does nothing, since on Windows a write to a cut connection only fails.
pub fn block_sigpipe() {}

/// The outcome of a call that returns zero when it fails.
fn check(succeeded: BOOL) -> io::Result<()> {
    if succeeded == 0 { Err(io::Error::last_os_error()) } else { Ok(()) }
}

fn has_code(error: &io::Error, code: code::WIN32_ERROR) -> bool {
    error.raw_os_error() == Some(code as i32)
}

/// Text as Windows takes it: in UTF-16, with a zero at its end.
fn wide(text: impl AsRef<std::ffi::OsStr>) -> Vec<u16> {
    text.as_ref().encode_wide().chain([0]).collect()
}

/// Makes a call on the file or folder at `path`, and gives its error the kind that Unix would.
///
/// A virus scanner or a backup may have a file to itself for a moment, so that is waited out.
fn call_on<T>(path: &Path, call: impl Fn() -> io::Result<T>) -> io::Result<T> {
    const PAUSES: usize = 200;
    const PAUSE: Duration = Duration::from_millis(10);
    let mut pauses = 0..PAUSES;
    loop {
        match call() {
            Err(error)
                if has_code(&error, code::ERROR_SHARING_VIOLATION) && pauses.next().is_some() =>
            {
                thread::sleep(PAUSE)
            }
            outcome => return outcome.map_err(|error| with_true_cause(error, path)),
        }
    }
}

/// Windows says "not found" of a path that leads through a file, which callers must tell apart.
fn with_true_cause(error: io::Error, path: &Path) -> io::Error {
    let is_missing =
        matches!(error.kind(), io::ErrorKind::NotFound | io::ErrorKind::InvalidFilename);
    if is_missing && path.ancestors().skip(1).any(Path::is_file) {
        return io::ErrorKind::NotADirectory.into();
    }
    error
}

/// [`call_on`] for a call that needs a file. Windows says "access denied" of a folder.
fn call_on_file<T>(path: &Path, call: impl Fn() -> io::Result<T>) -> io::Result<T> {
    call_on(path, call).map_err(|error| match error.kind() {
        io::ErrorKind::PermissionDenied if path.is_dir() => io::ErrorKind::IsADirectory.into(),
        _ => error,
    })
}
