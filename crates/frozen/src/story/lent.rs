//! What the folder `lent` holds. Releases before 0.3.0 have none.
//!
//! A tablet captured in `north`, which holds captures, and was then lent to `south`, which shares
//! them. It was frozen there while offline, with a backlog. The store, which is in its second
//! history, was frozen after the tablet had been given `north` back.
//!
//! | Name | Holds |
//! | --- | --- |
//! | `tablet`, `store` | those two |
//! | `sync.json` | the tablet's next sync |
//! | `cursors.json` | the tablet's first page of each of [`paged_searches`] |
//! | `backup` | a backup that was updated before the tablet went offline, and whose next update was interrupted |
//! | `closed` | a snapshot from before the first capture, which the tablet has shown to have gone back |

use std::borrow::Cow;
use std::collections::BTreeSet;
use std::ops::Range;

use cellsync::{Filter, Like, SearchRequest};
use cellsync_cloud::{PublishTuning, Tuning};
use serde_json::json;

use super::{DIM, id, vector, without};

/// Written to `north`.
pub const NORTH: Range<u64> = 20_000..20_040;
/// Written to `south`: enough for the tablet to index their words.
pub const SOUTH: Range<u64> = 21_000..22_030;
/// Written to `south` after the tablet left: too many for a pack, and few enough for a sketch.
pub const SOUTH_LATER: Range<u64> = 22_030..22_070;
/// Captured in `north`, and confirmed.
pub const HELD: Range<u64> = 10_000..10_020;
/// Captured in `south`, and confirmed.
pub const SHARED: Range<u64> = 10_100..10_120;
/// Captured in `south` offline: too many for one upload.
pub const BACKLOG: Range<u64> = 10_200..10_500;
/// Deleted offline: one capture of each kind.
pub const DELETED: [u64; 3] = [HELD.start, SHARED.start, BACKLOG.start];

/// The cloud's limits, low enough for the story to leave checkpoints, several cells, and a
/// gap that no pack bridges.
pub fn tuning() -> Tuning {
    let publish = PublishTuning { cell_records: 100, pack_bytes: 1 << 10, ..Default::default() };
    Tuning { checkpoint_slots: 4, publish, ..Default::default() }
}

/// What the frozen tablet searches.
pub fn on_tablet() -> BTreeSet<u64> {
    without(SOUTH.chain(SHARED).chain(BACKLOG), DELETED.into_iter())
}

/// What `south` has once the tablet has synced with the store.
pub fn south_after_sync() -> BTreeSet<u64> {
    on_tablet().into_iter().chain(SOUTH_LATER).collect()
}

/// What the tablet searches then.
pub fn after_sync() -> BTreeSet<u64> {
    without(south_after_sync().into_iter().chain(NORTH).chain(HELD), DELETED.into_iter())
}

/// Searches that between them use each field that a cursor depends on.
pub fn paged_searches() -> [SearchRequest<'static>; 3] {
    let filter: Filter =
        serde_json::from_value(json!({"n": {"gt": SOUTH.start}})).expect("a valid filter");
    let near = || Some(vector(SOUTH.start, DIM).into());
    let like = Like { id: id(SHARED.end - 1).into(), region: None };
    [
        SearchRequest {
            vector: near(),
            filter: Some(Cow::Owned(filter)),
            region: Some("south".into()),
            ..Default::default()
        },
        SearchRequest { vector: near(), text: Some("pole".into()), ..Default::default() },
        SearchRequest {
            like: Some(like),
            group_by: Some("n".into()),
            own_captures: true,
            ..Default::default()
        },
    ]
}
