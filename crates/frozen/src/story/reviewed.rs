//! What the folder `reviewed` holds. Releases before 0.5.0 have none.
//!
//! A tablet saved a photo in `south`, which shares captures, and was moved to `north`, which holds
//! them. Its replacement wrote two of its keys. It has heard of one conflict, and was frozen with the
//! other write unsent, and with files in every state. The last write to `north` was a rollback.
//!
//! | Name | Holds |
//! | --- | --- |
//! | `tablet`, `store` | those two |
//! | `twinned` | a tablet of `west`, which has learnt that its one capture shares its key's hash with a record |
//! | `files` | the store of files |
//! | `reviewer.key` | a reviewer's key |
//! | `sync.json` | the tablet's next sync, with its files |

use std::ops::Range;

use cellsync::FileName;
use cellsync_cloud::Tuning;

/// Written to `north`.
pub const NORTH: Range<u64> = 0..8;
/// Written to it, and rolled back.
pub const UNDONE: Range<u64> = 100..104;
/// Captured by the tablet and then by its replacement. The tablet's arrived second, and is listed.
pub const LISTED: u64 = 3000;
/// Captured by the replacement and then by the tablet, which has yet to send it.
pub const UNSENT: u64 = 3001;

/// The ids of that capture and that record.
pub const TWINS: [&str; 2] = ["t/k-agcaofiakccijnpk", "t/k-olfjacmjmnmkepdh"];

/// Sent from `north`, and so in its inbox and in the tablet's cache.
pub const SENT_PHOTO: u64 = 1;
/// Saved in `south`, and unsent.
pub const PHOTO_TO_SHARE: u64 = 2;
/// Saved in `north`, and unsent.
pub const PHOTO_TO_HOLD: u64 = 3;
/// Put by the office, and in the tablet's cache.
pub const CACHED_MANUAL: u64 = 4;
/// Put by the office. The tablet has a part of it.
pub const CUT_MANUAL: u64 = 5;
/// Put by the office. The tablet has only its name.
pub const WANTED_MANUAL: u64 = 6;

/// Low enough for the story to leave checkpoints.
pub fn tuning() -> Tuning {
    Tuning { checkpoint_slots: 4, ..Default::default() }
}

/// A file's bytes.
pub fn file(number: u64) -> Vec<u8> {
    let values = super::vector(number, if number == CUT_MANUAL { 4500 } else { 50 });
    values.into_iter().flat_map(f32::to_le_bytes).collect()
}

/// A file's name.
pub fn file_name(number: u64) -> String {
    FileName::of(&file(number)).to_string()
}
