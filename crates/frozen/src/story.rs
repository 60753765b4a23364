//! What the frozen files hold. Each record has a number, from which its id, payload and vector follow.
//!
//! The tablet searches `north`, which holds captures, and `south`, which shares them. It was frozen
//! while offline, with writes pending. The store was frozen later, after changes and a retrain.

pub mod collected;
pub mod dated;
pub mod lent;
pub mod owed;
pub mod recovery;
pub mod reviewed;
pub mod upgraded;

use std::collections::BTreeSet;
use std::ops::Range;

use serde_json::{Value, json};

/// Not a power of two, so that the rotation has its general form.
pub const DIM: usize = 10;

/// Imported into `north`. The bundle has just these.
pub const IMPORTED: Range<u64> = 0..120;
/// Written to `north` after the tablet left.
pub const LATER: Range<u64> = 1100..1120;
/// Deleted from `north` after the tablet left.
pub const DELETED_LATER: Range<u64> = 0..10;
/// Written to `south`.
pub const SOUTH: Range<u64> = 2000..2030;
/// Written to `south` after the tablet left: too many for a pack, so it must compare cells.
pub const SOUTH_LATER: Range<u64> = 2100..2200;
/// Written to `west`, which was given to the tablet after it left.
pub const WEST: Range<u64> = 2500..2505;
/// Captured by the tablet, and confirmed.
pub const CONFIRMED: Range<u64> = 3000..3048;
/// Of those, deleted by the tablet.
pub const DELETED_BY_TABLET: u64 = 3000;
/// Of those, promoted into `north`.
pub const PROMOTED: u64 = 3001;
/// Of those, deleted by the back office after the tablet left.
pub const DELETED_BY_OFFICE: u64 = 3002;
/// Captured by the tablet offline.
pub const PENDING: Range<u64> = 3100..3140;
/// Deleted by the tablet offline: a confirmed capture, and a pending one.
pub const DELETED_OFFLINE: [u64; 2] = [3003, 3100];

/// What a second tablet holds, from another cloud: enough to fill a page of the index.
pub const PAGED: Range<u64> = 0..1030;
/// What a third holds: enough for many leaves and a stop rule. Release 0.1.0 has no such folder.
pub const CALIBRATED: Range<u64> = 0..6000;

/// The other kinds of collection, as metric, dtype and dim. Each has a bundle of [`SMALL`].
pub const OTHER_COLLECTIONS: [(&str, &str, usize); 3] =
    [("cosine", "f16", 384), ("l2", "f32", 100), ("dot", "f32", 3)];
/// The records of those.
pub const SMALL: Range<u64> = 0..16;

/// The records whose ids are under the tablet's name.
const CAPTURES: Range<u64> = CONFIRMED.start..20_000;
/// Records from this one on have words in their payloads.
const FIRST_WITH_WORDS: u64 = 10_000;

/// A record's id.
pub fn id(number: u64) -> String {
    if CAPTURES.contains(&number) { format!("tablet/{number}") } else { number.to_string() }
}

/// A record's payload.
pub fn payload(number: u64) -> Value {
    match number {
        ..FIRST_WITH_WORDS => json!({"n": number}),
        _ => json!({"n": number, "note": format!("Pole {} in Münster", asset_code(number))}),
    }
}

/// The word that only this record's payload has, if it has words.
pub fn asset_code(number: u64) -> String {
    format!("ARR-{number}")
}

/// A record's vector. They lie in clusters, so that the cloud gives them anchors.
pub fn vector(number: u64, dim: usize) -> Vec<f32> {
    // SplitMix64, which unlike a library's generator can never change.
    let random = |number: u64, place: u64| {
        let mut x = (number << 12 | place).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        x = (x ^ x >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        x = (x ^ x >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
        f32::from((x ^ x >> 31) as i16) / 32768.0
    };
    (1..=dim as u64)
        .map(|place| random(!(number / 40), place) + random(number, place) / 4.0)
        .collect()
}

fn without(all: impl Iterator<Item = u64>, gone: impl Iterator<Item = u64>) -> BTreeSet<u64> {
    &all.collect::<BTreeSet<_>>() - &gone.collect()
}

/// What the frozen tablet searches.
pub fn on_tablet() -> BTreeSet<u64> {
    let all = IMPORTED.chain(SOUTH).chain(CONFIRMED).chain(PENDING);
    without(all, DELETED_OFFLINE.into_iter().chain([DELETED_BY_TABLET]))
}

/// What the frozen store's regions have.
pub fn in_cloud() -> BTreeSet<u64> {
    let north = IMPORTED.chain(LATER).chain([PROMOTED]);
    without(north.chain(SOUTH).chain(SOUTH_LATER).chain(WEST), DELETED_LATER)
}

/// What that tablet searches once it has synced with that store.
pub fn after_sync() -> BTreeSet<u64> {
    without(on_tablet().into_iter().chain(in_cloud()), DELETED_LATER.chain([DELETED_BY_OFFICE]))
}
