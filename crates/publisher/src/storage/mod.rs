//! Sorted maps on an object store, where every change makes a new map and leaves the old readable.
//!
//! A [`Tree`] is a few sorted *runs*, newer ones hiding older. A run is an index and *blocks*, and
//! each of those is a checksummed [`Extent`] of an immutable *blob*. One publish writes the small
//! runs of all its trees into one blob, so its cost follows the change and not the region.

mod blobs;
mod damage;
pub(super) mod disk_cache;
mod run;
mod scan;
mod spill;
mod tree;
mod writer;

use bytes::Bytes;
pub(super) use cellsync_store::Cache;
use cellsync_store::{Error, Result};
use serde::{Deserialize, Serialize};

pub(super) use self::blobs::{BlobId, Blobs, Extent};
pub(super) use self::damage::{Damage, Unreadable, unless_damaged};
pub(super) use self::run::{RunWriter, SortedRun};
pub(super) use self::scan::Scan;
pub(super) use self::spill::{Chunk, Spill};
pub(super) use self::tree::{Edits, Entry, Tree};
pub(super) use self::writer::BlobWriter;

/// A value's stored form.
pub(super) fn encode(value: &impl Serialize) -> Bytes {
    postcard::to_stdvec(value).expect("writing to memory can't fail").into()
}

/// Reads what [`encode`] wrote.
pub(super) fn decode<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T> {
    cellsync_store::stored::from_postcard(bytes).map_err(unreadable)
}

/// The stored form of a value that may gain fields. Values from before store format 4 are postcard.
pub(super) fn encode_cbor(value: &impl minicbor::Encode<()>) -> Bytes {
    minicbor::to_vec(value).expect("writing to memory can't fail").into()
}

/// Reads what [`encode_cbor`] wrote.
pub(super) fn decode_cbor<'a, T: minicbor::Decode<'a, ()>>(bytes: &'a [u8]) -> Result<T> {
    minicbor::decode(bytes).map_err(unreadable)
}

/// Reads values that were encoded one after another.
pub(super) fn decode_each<'a, T: Deserialize<'a>>(
    mut bytes: &'a [u8],
) -> impl Iterator<Item = Result<T>> {
    std::iter::from_fn(move || {
        let rest = std::mem::take(&mut bytes);
        let next = (!rest.is_empty()).then(|| postcard::take_from_bytes(rest))?;
        Some(next.map_err(unreadable).map(|(value, rest)| {
            bytes = rest;
            value
        }))
    })
}

/// Appends a value's stored form to `buffer`.
pub(super) fn encode_onto(buffer: &mut Vec<u8>, value: &impl Serialize) {
    postcard::to_io(value, buffer).expect("writing to memory can't fail");
}

fn unreadable(error: impl std::fmt::Display) -> Error {
    Error::damaged(format!("a published value can't be read: {error}"))
}
