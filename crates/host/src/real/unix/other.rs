//! Stands in for `linux.rs` on iOS, macOS and the other Unix systems.

pub use crate::real::no_hints::*;

pub const COUNTS_DISK_READS: bool = false;

/// A page for each fault of the whole process, since nothing counts one thread's reads.
///
/// Faults that read nothing count too. A page that was fetched in time takes only such a fault, and
/// fetching would otherwise stop as soon as it worked.
#[allow(unsafe_code)]
pub fn loaded_bytes() -> Option<u64> {
    // SAFETY: all zeros are a valid `rusage`, and the call writes only to it.
    let usage = unsafe {
        let mut usage: libc::rusage = std::mem::zeroed();
        (libc::getrusage(libc::RUSAGE_SELF, &mut usage) == 0).then_some(usage)?
    };
    Some(((usage.ru_majflt + usage.ru_minflt) as u64).wrapping_mul(super::page_size() as u64))
}

pub fn page_out(_: &[u8]) {}

pub fn cache_bytes() -> Option<u64> {
    None
}

pub fn lower_priority() {}
