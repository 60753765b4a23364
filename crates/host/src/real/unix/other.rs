//! Stands in for `linux.rs` on iOS, macOS and the other Unix systems.

pub use super::page_faults::loaded_bytes;
pub use crate::real::no_hints::*;

pub const COUNTS_DISK_READS: bool = false;

pub fn page_out(_: &[u8]) {}

pub fn reclaimable_bytes() -> Option<u64> {
    None
}

pub fn lower_priority() {}
