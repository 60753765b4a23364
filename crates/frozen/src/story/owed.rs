//! What the folders `outage` and `moved` hold. Releases before 0.2.0 have neither.
//!
//! Each has a tablet that still owes the cloud a write out of the usual turn, and that cloud's store.
//! `moved` also has a backup from before the move.

use std::ops::Range;

/// Captured in `north` first. In `outage` they are unsent, and their first log file went away for
/// the next open. In `moved` they were confirmed, and the tablet was then moved to `south`.
pub const EARLIER: Range<u64> = 3900..3950;
/// Captured after that, and confirmed.
pub const LATER: Range<u64> = 3950..3960;
/// Of the earlier ones, deleted. In `outage` its file was away, and in `moved` the delete is unsent.
pub const DELETED: u64 = 3901;
