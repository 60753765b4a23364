//! What the folder `collected` holds. Releases before 0.5.0 have none.
//!
//! | Name | Holds |
//! | --- | --- |
//! | `store` | a store whose logs have floors, and have erased a deleted record |
//! | `backup` | a backup from before that delete |

use std::ops::Range;

/// Written to `north`.
pub const KEPT: Range<u64> = 0..4;
/// Written to it, deleted after the backup, and erased.
pub const ERASED: u64 = 20_000;
