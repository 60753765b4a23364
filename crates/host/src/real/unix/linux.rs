//! What Linux lets a process learn and ask about its page cache and threads. Every call is a hint.

use std::fs;
use std::io;
use std::num::NonZeroU64;
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;
use std::path::Path;

use memmap2::MmapOptions;
use rustix::fs::{Advice, fadvise};
use rustix::thread::{CpuSet, Pid, gettid, sched_getaffinity, sched_setaffinity};

pub use super::memory_limits::{heap_bytes, mappable_bytes, reclaimable_bytes};

// The bindings to some C libraries, such as Android's, lack these.
pub const MADV_PAGEOUT: i32 = 21;
const MADV_POPULATE_READ: i32 = 22;
const MADV_COLLAPSE: i32 = 25;
const SCHED_BATCH: i32 = 3;
const RUSAGE_THREAD: i32 = 1;

/// Stops a read from loading more than it asks for.
pub fn read_sparingly(file: &fs::File) {
    let _ = fadvise(file, 0, None, Advice::Random);
}

/// Frees the cached pages inside `range` that are clean and not mapped.
pub fn evict(file: &fs::File, range: Range<u64>) {
    let _ = fadvise(file, range.start, NonZeroU64::new(range.end - range.start), Advice::DontNeed);
}

/// Whether `range` is known to lie in several pieces on the disk.
#[allow(unsafe_code)]
fn is_fragmented(file: &fs::File, range: &Range<u64>) -> bool {
    /// Linux's `struct fiemap`. With no room for extents, the call only counts them.
    #[derive(Default)]
    #[repr(C)]
    struct Request {
        start: u64,
        len: u64,
        flags: u32,
        extents_found: u32,
        room_for_extents: u32,
        reserved: u32,
    }
    const FS_IOC_FIEMAP: u32 = 0xC020_660B;
    let mut request =
        Request { start: range.start, len: range.end - range.start, ..Request::default() };
    // SAFETY: the request has the layout that this call reads and writes.
    unsafe { libc::ioctl(file.as_raw_fd(), FS_IOC_FIEMAP as _, &raw mut request) };
    request.extents_found > 1
}

/// Loads `range` as one huge page, if none of it is cached and the file system has them.
#[allow(unsafe_code)]
pub fn load_huge(file: &fs::File, range: Range<u64>) -> io::Result<()> {
    let len = (range.end - range.start) as usize;
    // SAFETY: the range is inside the file and unchanging, like any that `File::map` hands out.
    let mapping = unsafe { MmapOptions::new().offset(range.start).len(len).map(file)? };
    // This advice can't be on the mapping that searches use: each fault would read 2 MB.
    super::advise_memory(&mapping, libc::MADV_HUGEPAGE)?;
    super::advise_memory(&mapping, libc::MADV_RANDOM)?;
    if is_fragmented(file, &range) {
        // ext4 would read it in 512 requests. Small pages take a few, and can be collapsed.
        return Ok(());
    }
    // If no huge page is free, each further fault would be a request of its own.
    super::advise_memory(&mapping[..1], MADV_POPULATE_READ)
}

/// Evicts the pages that mapped `bytes` lie in.
pub fn page_out(bytes: &[u8]) {
    let _ = super::advise_memory(bytes, MADV_PAGEOUT);
}

/// Copies mapped small pages into huge ones.
pub fn collapse(bytes: &[u8]) {
    let _ = super::advise_memory(bytes, MADV_COLLAPSE);
}

/// Says whether the `bytes` mapped from a file's `offset` are all cached, and if so moves them to
/// the list that is evicted last.
pub fn touch(path: &Path, offset: u64, bytes: &[u8]) -> bool {
    let is_cached = uncached_runs(bytes).is_empty();
    // The first use marks a page, and the second promotes it.
    for _ in 0..if is_cached { 2 } else { 0 } {
        // Populating counts as a use of small pages only, and one read as a use of a huge one.
        let _ = super::advise_memory(bytes, MADV_POPULATE_READ);
        // A second read of a page through the same descriptor would not count.
        let _ = fs::File::open(path).and_then(|file| file.read_at(&mut [0], offset));
    }
    is_cached
}

/// The pages in each stretch of mapped `bytes` that is not in the page cache.
#[allow(unsafe_code)]
pub fn uncached_runs(bytes: &[u8]) -> Vec<usize> {
    let (start, len) = super::pages_of(bytes);
    let mut pages = vec![1u8; len.div_ceil(rustix::param::page_size())];
    // SAFETY: the range is mapped, and `pages` has the byte that the call writes for each page.
    unsafe { libc::mincore(start, len, pages.as_mut_ptr()) };
    pages.chunk_by(|a, b| a & 1 == b & 1).filter(|run| run[0] & 1 == 0).map(<[u8]>::len).collect()
}

/// Gives this thread a tenth of the usual share, and stops it from interrupting another as it wakes.
#[allow(unsafe_code)]
pub fn lower_priority() {
    // SAFETY: all zeros are a valid `sched_param`, and the calls change only how this thread is run.
    unsafe {
        libc::sched_setscheduler(0, SCHED_BATCH, &std::mem::zeroed());
        libc::setpriority(libc::PRIO_PROCESS, 0, 10);
    }
}

/// This thread's scheduling policy and its niceness.
#[allow(unsafe_code)]
pub fn priority() -> [i32; 2] {
    // SAFETY: the calls take no memory, and change nothing.
    unsafe { [libc::sched_getscheduler(0), libc::getpriority(libc::PRIO_PROCESS, 0)] }
}

/// The cores that this thread may run on.
pub fn allowed_cores() -> Vec<usize> {
    let allowed = sched_getaffinity(None).unwrap_or_default();
    (0..CpuSet::MAX_CPU).filter(|&core| allowed.is_set(core)).collect()
}

/// A thread, as the system knows it. It must not be used once the thread has ended.
pub struct SystemThread(Pid);

impl SystemThread {
    pub fn current() -> SystemThread {
        SystemThread(gettid())
    }

    /// Has it run only on these cores.
    pub fn keep_to_cores(&self, cores: &[usize]) {
        let mut set = CpuSet::new();
        cores.iter().filter(|&&core| core < CpuSet::MAX_CPU).for_each(|&core| set.set(core));
        let _ = sched_setaffinity(Some(self.0), &set);
    }
}

/// The core that this thread is running on.
#[allow(unsafe_code)]
pub fn current_core() -> Option<usize> {
    // SAFETY: the call takes nothing, and changes nothing.
    unsafe { libc::sched_getcpu() }.try_into().ok()
}

pub const COUNTS_DISK_READS: bool = true;

/// How many bytes this thread has had read from a disk.
#[allow(unsafe_code)]
pub fn loaded_bytes() -> Option<u64> {
    const BLOCK_BYTES: u64 = 512;
    // SAFETY: all zeros are a valid `rusage`, and the call writes only to it.
    unsafe {
        let mut usage: libc::rusage = std::mem::zeroed();
        libc::getrusage(RUSAGE_THREAD, &mut usage);
        Some(usage.ru_inblock as u64 * BLOCK_BYTES)
    }
}
