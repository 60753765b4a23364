//! The machine that this process runs on.

#![allow(clippy::disallowed_methods, reason = "this is the real machine")]

#[cfg_attr(any(target_os = "linux", target_os = "android"), path = "linux.rs")]
#[cfg_attr(not(any(target_os = "linux", target_os = "android")), path = "other.rs")]
pub(crate) mod system;

mod file;
mod flush;
mod lock;
mod mapping;
mod whole_file;

use std::fs;
use std::io;
use std::ops::Range;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;
use std::sync::Arc;
use std::time::SystemTime;

use rustix::param::page_size;

use crate::litter;
use crate::{Clock, Disk, Entropy, File, Lock};
use file::RealFile;
use flush::Flush;
use lock::FolderLock;
pub use mapping::unreadable_pages;
pub use whole_file::WholeFile;

#[derive(Debug)]
pub(crate) struct SystemClock;

impl Clock for SystemClock {
    fn unix_ms(&self) -> u64 {
        SystemTime::UNIX_EPOCH.elapsed().map_or(0, |since| since.as_millis() as u64)
    }

    fn uptime(&self) -> Option<std::time::Duration> {
        // Apple's monotonic clock counts sleep, and Linux's doesn't.
        #[cfg(any(target_os = "linux", target_os = "android"))]
        let clock = rustix::time::ClockId::Boottime;
        #[cfg(not(any(target_os = "linux", target_os = "android")))]
        let clock = rustix::time::ClockId::Monotonic;
        rustix::time::clock_gettime(clock).try_into().ok()
    }

    fn boot(&self) -> Option<(String, std::time::Duration)> {
        let read = |path| std::fs::read_to_string(path).ok();
        let seconds = read("/proc/uptime")?.split('.').next()?.parse().ok()?;
        Some((read("/proc/sys/kernel/random/boot_id")?, std::time::Duration::from_secs(seconds)))
    }
}

#[derive(Debug)]
pub(crate) struct SystemEntropy;

impl Entropy for SystemEntropy {
    fn fill(&self, bytes: &mut [u8]) {
        getrandom::fill(bytes).expect("the operating system gives no random bytes");
    }
}

/// Has the process give large freed blocks back to the system, where the page cache can use them.
///
/// By default glibc raises its thresholds after each large block is freed, and then keeps tens of
/// megabytes for each thread. Other allocators need no telling.
#[allow(unsafe_code)]
pub fn return_freed_memory() {
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    // SAFETY: these calls only set two thresholds, under the allocator's own lock.
    unsafe {
        libc::mallopt(libc::M_MMAP_THRESHOLD, 1 << 20);
        libc::mallopt(libc::M_TRIM_THRESHOLD, 2 << 20);
    }
}

/// Gives the free pages inside the heap back too. It holds each of glibc's arenas for a moment.
#[allow(unsafe_code)]
pub fn trim_heap() {
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    // SAFETY: the call touches only free memory, under the allocator's own locks.
    unsafe {
        libc::malloc_trim(0);
    }
}

/// Frees the memory of mapped bytes that won't be read again. If they are, they come from the disk.
pub fn release(bytes: &[u8]) {
    system::page_out(bytes);
}

/// Lets the process's other threads go before this one, where the system has priorities for threads.
pub fn lower_priority() {
    system::lower_priority();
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

/// The operating system's file system.
#[derive(Clone, Copy, Debug)]
pub struct RealDisk;

impl RealDisk {
    /// Opens a file that may be on a read-only medium. Writes to it fail.
    pub fn open_read_only(path: &Path) -> io::Result<Arc<dyn File>> {
        RealFile::open(path, fs::File::options().read(true))
    }
}

fn private_file() -> fs::OpenOptions {
    let mut options = fs::OpenOptions::new();
    options.read(true).write(true).mode(0o600);
    options
}

/// Lets the owner list and change a folder, and each one in it. It follows no link.
fn open_up(path: &Path) -> io::Result<()> {
    if !fs::symlink_metadata(path)?.is_dir() {
        return Ok(());
    }
    fs::set_permissions(path, std::os::unix::fs::PermissionsExt::from_mode(0o700))?;
    fs::read_dir(path)?.try_for_each(|entry| open_up(&entry?.path()))
}

impl Disk for RealDisk {
    fn open(&self, path: &Path) -> io::Result<Arc<dyn File>> {
        RealFile::open(path, &private_file())
    }

    fn open_to_read(&self, path: &Path) -> io::Result<Arc<dyn File>> {
        RealDisk::open_read_only(path)
    }

    fn create(&self, path: &Path) -> io::Result<Arc<dyn File>> {
        RealFile::open(path, private_file().create_new(true))
    }

    fn create_dir_all(&self, dir: &Path) -> io::Result<()> {
        let dir = std::path::absolute(dir)?;
        let missing: Vec<_> = dir.ancestors().take_while(|folder| !folder.exists()).collect();
        // The deepest folder that exists may never have been synced. Its parent may be closed to us.
        if let Some(above) = dir.ancestors().nth(missing.len() + 1) {
            let _ = self.sync_dir(above);
        }
        // One at a time, so that a kill leaves only the deepest in that state.
        for folder in missing.into_iter().rev() {
            fs::create_dir_all(folder)?;
            folder.parent().map_or(Ok(()), |above| self.sync_dir(above))?;
        }
        // It fails if a file has the name.
        fs::create_dir_all(dir)
    }

    fn list(&self, dir: &Path) -> io::Result<Vec<String>> {
        let mut names = Vec::new();
        for entry in fs::read_dir(dir)? {
            let entry = entry?;
            let name = entry.file_name().to_string_lossy().into_owned();
            // A region's folder may have the name of litter.
            let is_stray = litter::is_litter(&name) && entry.file_type()?.is_file();
            if !is_stray && !litter::is_system_folder(&name) {
                names.push(name);
            }
        }
        names.sort();
        Ok(names)
    }

    fn rename(&self, from: &Path, to: &Path) -> io::Result<()> {
        fs::rename(from, to)
    }

    fn remove_file(&self, path: &Path) -> io::Result<()> {
        fs::remove_file(path)
    }

    fn remove_dir_all(&self, dir: &Path) -> io::Result<()> {
        match fs::remove_dir_all(dir) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            Err(error) if error.kind() == io::ErrorKind::PermissionDenied => {
                open_up(dir).map_err(|_| error).and_then(|()| fs::remove_dir_all(dir))
            }
            outcome => outcome,
        }
    }

    fn sync_dir(&self, dir: &Path) -> io::Result<()> {
        fs::File::open(dir)?.sync_all()
    }

    fn free_bytes(&self, dir: &Path) -> io::Result<u64> {
        let volume = rustix::fs::statvfs(dir)?;
        Ok(volume.f_bavail.saturating_mul(volume.f_frsize))
    }

    fn cache_bytes(&self) -> u64 {
        system::cache_bytes().unwrap_or(u64::MAX)
    }

    fn can_flush(&self, dir: &Path) -> bool {
        fs::metadata(dir).map_or(true, |folder| Flush::of(&folder) != Flush::Never)
    }

    fn lock(&self, dir: &Path) -> io::Result<Lock> {
        Ok(Box::new(FolderLock::take(dir)?))
    }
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

/// Starts loading whatever files are mapped at these addresses.
#[allow(unsafe_code)]
pub(crate) fn read_ahead(addresses: Range<usize>) {
    let start = addresses.start / page_size() * page_size();
    let pointer = std::ptr::without_provenance_mut(start);
    // SAFETY: this advice changes no byte and no mapping, whatever lies at the addresses.
    unsafe { libc::madvise(pointer, addresses.end - start, libc::MADV_WILLNEED) };
}
