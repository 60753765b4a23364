//! What the folder `dated` holds. Releases before 0.4.0 have none.
//!
//! A tablet whose calendar is a day fast captured in `north`, which holds captures. The store went
//! back to a snapshot, took a delete, and was restored with a loss. The tablet sent its lost writes
//! again, and was frozen with a backlog that it had dated and begun to upload.
//!
//! | Name | Holds |
//! | --- | --- |
//! | `tablet`, `store` | those two |
//! | `closed` | that snapshot, which the tablet has shown to have gone back, and which has revoked `spare.token` since |

use std::collections::BTreeSet;
use std::ops::Range;

use super::without;

/// Written to `north`.
pub const NORTH: Range<u64> = 20_000..20_040;
/// Captured before the snapshot.
pub const KEPT: Range<u64> = 10_000..10_020;
/// Captured after it, and so sent twice.
pub const RESENT: Range<u64> = 10_100..10_120;
/// Of those, deleted by the back office in the snapshot, before its restore.
pub const DELETED_IN_SNAPSHOT: u64 = RESENT.start;
/// Captured last: too many for the sync that dated them.
pub const BACKLOG: Range<u64> = 10_200..10_500;

/// What the frozen tablet searches.
pub fn on_tablet() -> BTreeSet<u64> {
    without(NORTH.chain(KEPT).chain(RESENT).chain(BACKLOG), [DELETED_IN_SNAPSHOT].into_iter())
}
