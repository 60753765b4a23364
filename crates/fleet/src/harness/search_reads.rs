//! What a tablet's searches read from the disk. Unlike their times, a busy machine doesn't disturb it.

use std::fs;

const PAGE_BYTES: u64 = 4096;

/// The threads that a search runs on, and those that help it.
const THREADS: [&str; 2] = ["cellsync-http", "cellsync-search"];

/// How many pages those threads of a process have had read from the disk, if Linux tells.
pub fn pages_read_by_searches(pid: u32) -> Option<u64> {
    let bytes = |thread: fs::DirEntry| {
        let read = |name| fs::read_to_string(thread.path().join(name)).ok();
        read("comm").filter(|name| THREADS.contains(&name.trim()))?;
        read("io")?.lines().find_map(|line| line.strip_prefix("read_bytes: "))?.parse::<u64>().ok()
    };
    let threads = fs::read_dir(format!("/proc/{pid}/task")).ok()?.flatten();
    Some(threads.filter_map(bytes).sum::<u64>() / PAGE_BYTES)
}
