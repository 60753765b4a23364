//! What Windows lets a process learn and ask about its memory and threads. Every call is a hint.

use std::ops::Range;

use windows_sys::Win32::System::Memory::{
    PrefetchVirtualMemory, VirtualUnlock, WIN32_MEMORY_RANGE_ENTRY,
};
use windows_sys::Win32::System::ProcessStatus::{K32GetProcessMemoryInfo, PROCESS_MEMORY_COUNTERS};
use windows_sys::Win32::System::SystemInformation::{GlobalMemoryStatusEx, MEMORYSTATUSEX};
use windows_sys::Win32::System::Threading::{
    GetCurrentProcess, GetCurrentThread, SetThreadPriority, THREAD_PRIORITY_BELOW_NORMAL,
};

use super::{check, page_size};
pub use crate::real::no_hints::*;

pub const COUNTS_DISK_READS: bool = false;

/// A page for each fault of the whole process, since Windows counts no thread's reads of mapped files.
pub fn loaded_bytes() -> Option<u64> {
    let faults = memory_counters()?.PageFaultCount;
    // No process starts without a fault, so zero means that they aren't counted.
    (faults > 0).then(|| u64::from(faults) * page_size() as u64)
}

fn memory_counters() -> Option<PROCESS_MEMORY_COUNTERS> {
    let mut counters = PROCESS_MEMORY_COUNTERS::default();
    let len = size_of_val(&counters) as u32;
    // SAFETY: the call writes at most `len` bytes.
    check(unsafe { K32GetProcessMemoryInfo(GetCurrentProcess(), &mut counters, len) }).ok()?;
    Some(counters)
}

/// Starts loading whatever files are mapped at these addresses.
pub fn read_ahead(addresses: Range<usize>) {
    let range = WIN32_MEMORY_RANGE_ENTRY {
        VirtualAddress: std::ptr::without_provenance_mut(addresses.start),
        NumberOfBytes: addresses.len(),
    };
    // SAFETY: this advice changes no byte and no mapping, whatever lies at the addresses.
    unsafe { PrefetchVirtualMemory(GetCurrentProcess(), 1, &range, 0) };
}

/// Takes the pages of mapped `bytes` out of the working set, so that Windows can reuse their memory.
pub fn page_out(bytes: &[u8]) {
    // SAFETY: on pages that aren't locked, this is all that the call does.
    unsafe { VirtualUnlock(bytes.as_ptr().cast(), bytes.len()) };
}

/// Windows always notices the reads through a mapping.
pub fn watch_reads(_: &[u8], _: bool) {}

/// How much this process can keep in memory: what is available, and the mapped pages that it has.
pub fn reclaimable_bytes() -> Option<u64> {
    let mut status =
        MEMORYSTATUSEX { dwLength: size_of::<MEMORYSTATUSEX>() as u32, ..Default::default() };
    // SAFETY: the status says how long it is.
    check(unsafe { GlobalMemoryStatusEx(&mut status) }).ok()?;
    let own = memory_counters()?;
    Some(status.ullAvailPhys + own.WorkingSetSize.saturating_sub(own.PagefileUsage) as u64)
}

pub fn lower_priority() {
    // SAFETY: the call changes only how this thread is run.
    unsafe { SetThreadPriority(GetCurrentThread(), THREAD_PRIORITY_BELOW_NORMAL) };
}
