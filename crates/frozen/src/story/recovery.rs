//! What the folder `recovery` holds. Release 0.1.0 has none.
//!
//! A store was backed up, went on, and was restored from that backup and itself. Its one region,
//! `north`, holds captures. It was frozen while two tablets were in the middle of a download.

use std::collections::BTreeSet;
use std::ops::Range;

use super::{IMPORTED, without};

/// Captured before the backup, in an upload so large that the log only refers to it.
pub const STORED: Range<u64> = 3200..3800;
/// Captured after the backup, and sent again after the restore.
pub const SENT_AGAIN: Range<u64> = 3800..3810;
/// Deleted after the backup.
pub const DELETED: Range<u64> = 0..10;
/// Written and rolled back, once after the backup and once after the restore.
pub const UNDONE: Range<u64> = 1000..1030;
/// A capture that was promoted after the restore.
pub const PROMOTED: u64 = 3200;
/// Written last. The tablets have downloaded a part of these.
pub const LAST: Range<u64> = 1100..2900;

/// What the region had before [`LAST`].
pub fn before_last() -> BTreeSet<u64> {
    without(IMPORTED.chain([PROMOTED]), DELETED)
}

/// What the region has.
pub fn in_cloud() -> BTreeSet<u64> {
    before_last().into_iter().chain(LAST).collect()
}

/// The region's feed.
pub fn captures() -> impl Iterator<Item = u64> {
    STORED.chain(SENT_AGAIN)
}
