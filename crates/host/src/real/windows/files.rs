//! Opening, reading, writing and flushing files.

use std::fs;
use std::io::{self, ErrorKind, Read, Write};
use std::os::windows::fs::{FileExt as _, OpenOptionsExt};
use std::os::windows::io::AsRawHandle;
use std::path::Path;
use std::ptr::null_mut;

use windows_sys::Win32::Foundation::GENERIC_WRITE;
use windows_sys::Win32::Storage::FileSystem::{
    FILE_ADD_SUBDIRECTORY, FILE_FLAG_BACKUP_SEMANTICS, FILE_STANDARD_INFO, FileStandardInfo,
    GetDiskFreeSpaceExW, GetFileInformationByHandleEx,
};

use super::names::REPLACING;
use super::{call_on, call_on_file, check, wide};

pub fn open(path: &Path, to_write: bool) -> io::Result<fs::File> {
    let _settled = REPLACING.read();
    call_on_file(path, || fs::File::options().read(true).write(to_write).open(path))
}

/// The two methods of Unix's `FileExt` that the one for Windows lacks.
pub trait FileExt {
    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()>;
    fn write_all_at(&self, bytes: &[u8], offset: u64) -> io::Result<()>;
}

impl FileExt for fs::File {
    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        Cursor { file: self, offset }.read_exact(buffer)
    }

    fn write_all_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        Cursor { file: self, offset }.write_all(bytes)
    }
}

/// A position in a file that no other thread can move.
struct Cursor<'a> {
    file: &'a fs::File,
    offset: u64,
}

impl Read for Cursor<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.file.seek_read(buffer, self.offset).inspect(|&len| self.offset += len as u64)
    }
}

impl Write for Cursor<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.file.seek_write(bytes, self.offset).inspect(|&len| self.offset += len as u64)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Windows sets the size of no file that is mapped, but a write may still extend one.
pub fn set_size(file: &fs::File, size: u64) -> io::Result<()> {
    file.set_len(size).or_else(|error| match size.cmp(&file.metadata()?.len()) {
        std::cmp::Ordering::Less => Err(error),
        std::cmp::Ordering::Equal => Ok(()),
        std::cmp::Ordering::Greater => file.write_all_at(&[0], size - 1),
    })
}

/// A file takes up all of its size unless it was marked as sparse.
pub fn allocate(file: &fs::File, size: u64) -> io::Result<()> {
    set_size(file, size.max(file.metadata()?.len()))
}

pub fn is_removed(file: &fs::File) -> io::Result<bool> {
    let mut info = FILE_STANDARD_INFO::default();
    let (handle, len) = (file.as_raw_handle(), size_of_val(&info) as u32);
    // SAFETY: the call writes at most `len` bytes, of the type that its class names.
    check(unsafe {
        GetFileInformationByHandleEx(handle, FileStandardInfo, (&raw mut info).cast(), len)
    })?;
    Ok(info.DeletePending || info.NumberOfLinks == 0)
}

/// Makes the writes to `file`, which is or was at `path`, durable.
pub fn sync(file: &fs::File, path: &Path) -> io::Result<()> {
    match file.sync_all() {
        // Only a handle that may write can flush, and it flushes the writes of every handle.
        Err(error) if error.kind() == ErrorKind::PermissionDenied => open(path, true)?.sync_all(),
        outcome => outcome,
    }
}

pub fn sync_dir(dir: &Path) -> io::Result<()> {
    let open = |access| {
        fs::File::options().access_mode(access).custom_flags(FILE_FLAG_BACKUP_SEMANTICS).open(dir)
    };
    // At the root of the system's drive, a user may add folders and nothing else.
    call_on(dir, || open(GENERIC_WRITE).or_else(|_| open(FILE_ADD_SUBDIRECTORY)))?.sync_all()
}

pub fn free_bytes(dir: &Path) -> io::Result<u64> {
    // A canonical path may be of any length. That of a share must end with a backslash.
    let (name, mut free) = (wide(call_on(dir, || dir.canonicalize())?.join("")), 0);
    // SAFETY: the name ends with a zero, and the last two answers may be left out.
    check(unsafe { GetDiskFreeSpaceExW(name.as_ptr(), &mut free, null_mut(), null_mut()) })?;
    Ok(free)
}
