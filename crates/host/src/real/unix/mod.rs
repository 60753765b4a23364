//! The calls that differ from those of Windows, for Linux, Android and Apple's systems.

#[cfg_attr(any(target_os = "linux", target_os = "android"), path = "linux.rs")]
#[cfg_attr(not(any(target_os = "linux", target_os = "android")), path = "other.rs")]
pub mod hints;

mod flush;
mod lock;
mod mapping;
#[cfg(any(target_os = "linux", target_os = "android"))]
mod memory_limits;
#[cfg(any(test, not(any(target_os = "linux", target_os = "android"))))]
mod page_faults;

pub use std::fs::{read_dir, remove_file, rename};
use std::ops::Range;
use std::os::fd::AsRawFd;
pub use std::os::unix::fs::FileExt;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt, PermissionsExt};
use std::path::Path;
use std::time::Duration;
use std::{fs, io};

pub use rustix::param::page_size;

pub use flush::{can_flush, sync};
pub use lock::FolderLock;
pub use mapping::{Mapping, unreadable_pages};

/// The codes of a sector that the disk refuses, or that the file system finds corrupt.
pub const UNREADABLE: &[i32] = &[
    libc::EIO,
    #[cfg(any(target_os = "linux", target_os = "android"))]
    libc::EBADMSG,
    #[cfg(any(target_os = "linux", target_os = "android"))]
    libc::EUCLEAN,
];
pub const LOOP_OF_LINKS: i32 = libc::ELOOP;
/// The code of a name that belongs to something that can't be opened, such as a socket.
pub const SPECIAL_FILE: i32 = libc::ENXIO;

pub fn uptime() -> Option<Duration> {
    // Apple's monotonic clock counts sleep, and Linux's doesn't.
    #[cfg(any(target_os = "linux", target_os = "android"))]
    let clock = rustix::time::ClockId::Boottime;
    #[cfg(not(any(target_os = "linux", target_os = "android")))]
    let clock = rustix::time::ClockId::Monotonic;
    rustix::time::clock_gettime(clock).try_into().ok()
}

#[cfg(not(target_vendor = "apple"))]
pub fn boot_name() -> Option<String> {
    // A file that is masked reads as empty.
    fs::read_to_string("/proc/sys/kernel/random/boot_id").ok()
}

/// `kern.boottime` won't do, as it moves when the calendar is set. A sandbox may refuse this too.
#[cfg(target_vendor = "apple")]
#[allow(unsafe_code)]
pub fn boot_name() -> Option<String> {
    let (key, mut name) = (c"kern.bootsessionuuid", [0u8; 64]);
    let (mut len, none) = (name.len(), std::ptr::null_mut());
    // SAFETY: the call writes at most `len` bytes to `name`, and sets no value.
    let code =
        unsafe { libc::sysctlbyname(key.as_ptr(), name.as_mut_ptr().cast(), &mut len, none, 0) };
    let name = std::ffi::CStr::from_bytes_until_nul(&name).ok().filter(|_| code == 0)?;
    Some(name.to_string_lossy().into_owned())
}

/// How many files and sockets the process may have open, if the system limits that.
pub fn open_file_limit() -> Option<u64> {
    rustix::process::getrlimit(rustix::process::Resource::Nofile).current
}

/// Has this thread's writes to a cut connection fail, where `SIGPIPE` would end the process.
#[allow(unsafe_code)]
pub fn block_sigpipe() {
    // SAFETY: the set is made empty before it is used, and only this thread's mask changes.
    unsafe {
        let mut signals = std::mem::zeroed();
        libc::sigemptyset(&mut signals);
        libc::sigaddset(&mut signals, libc::SIGPIPE);
        libc::pthread_sigmask(libc::SIG_BLOCK, &signals, std::ptr::null_mut());
    }
}

/// Opens `/dev/null` in the place of each standard stream that the app has closed. The next file or
/// socket would get that descriptor, and with it whatever the app prints. Moving a file to another
/// descriptor afterwards would leave a moment for that.
fn occupy_closed_streams() -> io::Result<()> {
    use rustix::io::fcntl_getfd;
    while fcntl_getfd(io::stdin())
        .and(fcntl_getfd(io::stdout()))
        .and(fcntl_getfd(io::stderr()))
        .is_err()
    {
        let null =
            fs::File::options().read(true).write(true).open("/dev/null").map_err(|error| {
                io::Error::other(format!(
                    "a standard stream is closed, and /dev/null can't take its place: {error}"
                ))
            })?;
        if null.as_raw_fd() > libc::STDERR_FILENO {
            break;
        }
        std::mem::forget(null);
    }
    Ok(())
}

pub fn open(path: &Path, to_write: bool) -> io::Result<fs::File> {
    occupy_closed_streams()?;
    fs::File::options().read(true).write(to_write).open(path)
}

/// Creates a file that only its owner can read. It fails if the name is taken.
pub fn create_private(path: &Path) -> io::Result<fs::File> {
    occupy_closed_streams()?;
    fs::File::options().read(true).write(true).create_new(true).mode(0o600).open(path)
}

pub fn set_size(file: &fs::File, size: u64) -> io::Result<()> {
    file.set_len(size)
}

pub fn allocate(file: &fs::File, size: u64) -> io::Result<()> {
    match rustix::fs::fallocate(file, rustix::fs::FallocateFlags::empty(), 0, size) {
        Err(rustix::io::Errno::OPNOTSUPP) => file.set_len(size.max(file.metadata()?.len())),
        outcome => Ok(outcome?),
    }
}

pub fn is_removed(file: &fs::File) -> io::Result<bool> {
    Ok(file.metadata()?.nlink() == 0)
}

/// Only Windows needs files of its own in a folder.
pub fn is_own_name(_: &str) -> bool {
    false
}

pub fn remove_dir_all(dir: &Path) -> io::Result<()> {
    match fs::remove_dir_all(dir) {
        Err(error) if error.kind() == io::ErrorKind::PermissionDenied => {
            open_up(dir).map_err(|_| error).and_then(|()| fs::remove_dir_all(dir))
        }
        outcome => outcome,
    }
}

/// Lets the owner list and change a folder, and each one in it. It follows no link.
fn open_up(path: &Path) -> io::Result<()> {
    if !fs::symlink_metadata(path)?.is_dir() {
        return Ok(());
    }
    fs::set_permissions(path, fs::Permissions::from_mode(0o700))?;
    fs::read_dir(path)?.try_for_each(|entry| open_up(&entry?.path()))
}

pub fn sync_dir(dir: &Path) -> io::Result<()> {
    open(dir, false)?.sync_all()
}

pub fn free_bytes(dir: &Path) -> io::Result<u64> {
    let volume = rustix::fs::statvfs(dir)?;
    Ok(volume.f_bavail.saturating_mul(volume.f_frsize))
}

pub fn free_names(dir: &Path) -> io::Result<u64> {
    let volume = rustix::fs::statvfs(dir)?;
    Ok(if volume.f_files == 0 { u64::MAX } else { volume.f_favail })
}

/// The address and the length of the whole pages that `bytes` lie in.
fn pages_of(bytes: &[u8]) -> (*mut libc::c_void, usize) {
    let skew = bytes.as_ptr().addr() % page_size();
    (bytes.as_ptr().wrapping_sub(skew).cast_mut().cast(), skew + bytes.len())
}

/// Gives advice that changes no byte, about the pages that `bytes` lie in.
#[allow(unsafe_code)]
fn advise_memory(bytes: &[u8], advice: i32) -> io::Result<()> {
    let (start, len) = pages_of(bytes);
    // SAFETY: the pages are mapped for as long as `bytes` lives, and keep their content.
    let failed = unsafe { libc::madvise(start, len, advice) } != 0;
    if failed { Err(io::Error::last_os_error()) } else { Ok(()) }
}

/// Takes the pages of a [`Mapping`] out of the process. A later read finds the same bytes.
pub fn unmap_pages(bytes: &[u8]) {
    let _ = advise_memory(bytes, libc::MADV_DONTNEED);
}

pub fn watch_reads(bytes: &[u8], are_watched: bool) {
    let _ = advise_memory(bytes, if are_watched { libc::MADV_NORMAL } else { libc::MADV_RANDOM });
}

/// Starts loading whatever files are mapped at these addresses.
#[allow(unsafe_code)]
pub fn read_ahead(addresses: Range<usize>) {
    /// The kernel cuts a request down to the device's limit, which lies between these.
    const REQUEST_BYTES: [usize; 2] = [2 << 20, 128 << 10];
    // Long requests are fewer, and the short ones then ask only for what those were denied.
    for (len, skip) in REQUEST_BYTES.into_iter().zip([0, 1]) {
        for start in addresses.clone().step_by(len).skip(skip) {
            let end = addresses.end.min(start.saturating_add(len));
            let page = start / page_size() * page_size();
            let pointer = std::ptr::without_provenance_mut(page);
            // SAFETY: this advice changes no byte and no mapping, whatever lies at the addresses.
            unsafe { libc::madvise(pointer, end - page, libc::MADV_WILLNEED) };
        }
    }
}
