//! Stand-ins for the hints about the page cache and the cores that only Linux gives and takes.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::path::Path;

pub fn read_sparingly(_: &File) {}

pub fn evict(_: &File, _: Range<u64>) {}

pub fn load_huge(_: &File, _: Range<u64>) -> io::Result<()> {
    Err(io::ErrorKind::Unsupported.into())
}

pub fn collapse(_: &[u8]) {}

pub fn touch(_: &Path, _: u64, _: &[u8]) -> bool {
    true
}

pub fn uncached_runs(_: &[u8]) -> Vec<usize> {
    Vec::new()
}

pub fn allowed_cores() -> Vec<usize> {
    Vec::new()
}

pub fn priority() -> [i32; 2] {
    [0; 2]
}

pub struct SystemThread;

impl SystemThread {
    pub fn current() -> SystemThread {
        SystemThread
    }

    pub fn keep_to_cores(&self, _: &[usize]) {}
}

pub fn current_core() -> Option<usize> {
    None
}

pub fn mappable_bytes() -> Option<u64> {
    None
}

/// Unknown on this system.
pub fn heap_bytes() -> Option<u64> {
    None
}
